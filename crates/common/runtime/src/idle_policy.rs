//! Runs the background threads under `SCHED_IDLE` while that starves nothing (journal/idle-repair.md).
//!
//! The kernel counts a CPU with only such threads as idle, so a waking read takes it at once. Their
//! weight is too low to guarantee progress, so a watchdog of the read class restores their normal
//! policy when they starve. Without the permission to restore it, it is never changed.

use crate::CpuClass;
use crate::cpu_class::{can_leave_idle_policy, set_idle_policy};
use crate::thread_times::{ThreadTimes, is_thread_runnable, read_thread_times};
use rustix::thread::{Pid, gettid};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;
use tokio::runtime::Handle;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Starved threads keep their normal policy for this many checks.
const RECOVERY_CHECK_COUNT: u32 = 5;
/// The ratio of queue time to CPU time of a background thread that shares a CPU with one read.
const MAX_QUEUE_RATIO: u32 = 30;

/// How much CPU time a piece of background work needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CpuDemand {
    /// Only what other work leaves.
    SpareTime,
    /// The share of `CpuClass::Background`. It overrides every `SpareTime` of its process.
    MinimumShare,
}

/// States a demand until it is dropped.
#[must_use]
pub struct CpuDemandGuard(Option<(Arc<IdlePolicy>, CpuDemand)>);

impl CpuDemandGuard {
    pub(crate) const NONE: Self = Self(None);
}

impl Drop for CpuDemandGuard {
    fn drop(&mut self) {
        if let Some((policy, demand)) = &self.0 {
            policy.demand_counts[*demand as usize].fetch_sub(1, SeqCst);
        }
    }
}

/// Has no lock, because the watchdog must never wait for a starved thread.
#[derive(Debug)]
pub(crate) struct IdlePolicy {
    /// The worker threads' IDs, or 0.
    thread_ids: Box<[AtomicI32]>,
    started_thread_count: AtomicUsize,
    /// Indexed by `CpuDemand`.
    demand_counts: [AtomicUsize; 2],
    /// Whether there has been a demand for `SpareTime` since the last check.
    has_new_demand: AtomicBool,
    has_watchdog: AtomicBool,
}

impl IdlePolicy {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_ids: (0..thread_count).map(|_| AtomicI32::new(0)).collect(),
            started_thread_count: AtomicUsize::new(0),
            demand_counts: Default::default(),
            has_new_demand: AtomicBool::new(false),
            has_watchdog: AtomicBool::new(false),
        }
    }

    /// The workers start first. Later threads run blocking calls, and keep their policy.
    pub fn add_current_thread(&self) {
        let index = self.started_thread_count.fetch_add(1, SeqCst);
        if let Some(thread_id) = self.thread_ids.get(index) {
            thread_id.store(gettid().as_raw_pid(), SeqCst);
        }
    }

    pub fn remove_current_thread(&self) {
        let current_id = gettid().as_raw_pid();
        for thread_id in &self.thread_ids {
            let _ = thread_id.compare_exchange(current_id, 0, SeqCst, SeqCst);
        }
    }

    /// The watchdog inherits its class from a thread of `read_runtime`.
    pub fn add_demand(
        self: &Arc<Self>,
        demand: CpuDemand,
        read_runtime: &Handle,
    ) -> CpuDemandGuard {
        self.demand_counts[demand as usize].fetch_add(1, SeqCst);
        if demand == CpuDemand::SpareTime {
            self.has_new_demand.store(true, SeqCst);
            if !self.has_watchdog.swap(true, SeqCst) {
                let policy = self.clone();
                read_runtime.spawn(async move { policy.start_watchdog() });
            }
        }
        CpuDemandGuard(Some((self.clone(), demand)))
    }

    fn start_watchdog(self: Arc<Self>) {
        let (policy, builder) = (self.clone(), thread::Builder::new());
        let builder = builder.name("cpu-watchdog".to_owned());
        if let Err(error) = builder.spawn(move || policy.run_watchdog()) {
            tracing::warn!(%error, "cannot start the watchdog of the background threads");
            self.has_watchdog.store(false, SeqCst);
        }
    }

    /// Returns after a whole interval without a demand for `SpareTime`.
    fn run_watchdog(&self) {
        // `has_watchdog` stays set, so no other watchdog starts.
        if !is_idle_policy_usable() {
            return;
        }
        // A single small repair ends before the first check, and so is never delayed.
        let (mut is_idle, mut recovery_check_count) = (false, 1_u32);
        let mut samples = self.sample_threads();
        loop {
            let has_spare_time_demand = self.has_new_demand.swap(false, SeqCst)
                || self.count_demands(CpuDemand::SpareTime) > 0;
            let should_be_idle = has_spare_time_demand
                && recovery_check_count == 0
                && self.count_demands(CpuDemand::MinimumShare) == 0;
            if std::mem::replace(&mut is_idle, should_be_idle) != should_be_idle {
                self.set_policies(is_idle);
            }
            if !has_spare_time_demand {
                self.has_watchdog.store(false, SeqCst);
                // A demand just before the store above did not start a watchdog.
                if !self.has_new_demand.load(SeqCst) || self.has_watchdog.swap(true, SeqCst) {
                    return;
                }
            }
            thread::sleep(CHECK_INTERVAL);
            let previous = std::mem::replace(&mut samples, self.sample_threads());
            recovery_check_count = if are_threads_starved(&previous, &samples) {
                RECOVERY_CHECK_COUNT
            } else {
                recovery_check_count.saturating_sub(1)
            };
        }
    }

    fn count_demands(&self, demand: CpuDemand) -> usize {
        self.demand_counts[demand as usize].load(SeqCst)
    }

    fn list_threads(&self) -> impl Iterator<Item = Option<Pid>> {
        let thread_ids = self.thread_ids.iter();
        thread_ids.map(|thread_id| Pid::from_raw(thread_id.load(SeqCst)))
    }

    fn sample_threads(&self) -> Vec<ThreadSample> {
        let sample_thread = |thread_id: Option<Pid>| {
            Some(ThreadSample {
                times: read_thread_times(thread_id?)?,
                is_runnable: is_thread_runnable(thread_id?)?,
            })
        };
        let samples = self.list_threads().map(sample_thread);
        samples.map(Option::unwrap_or_default).collect()
    }

    fn set_policies(&self, is_idle: bool) {
        tracing::debug!(is_idle, "changed the policy of the background threads");
        for thread_id in self.list_threads().flatten() {
            if let Err(error) = set_idle_policy(thread_id, is_idle) {
                tracing::warn!(is_idle, %error, "cannot change a background thread's policy");
            }
        }
    }
}

/// Tests on a temporary thread that the kernel allows the return and has scheduler statistics.
fn is_idle_policy_usable() -> bool {
    static IS_USABLE: OnceLock<bool> = OnceLock::new();
    *IS_USABLE.get_or_init(|| {
        let probe = thread::Builder::new().spawn(|| {
            CpuClass::Background.lower_current_thread();
            read_thread_times(gettid()).is_some() && can_leave_idle_policy()
        });
        let is_usable = probe.is_ok_and(|probe| probe.join().unwrap_or(false));
        if !is_usable {
            tracing::info!(
                "repair does not use SCHED_IDLE, and can delay reads: that needs an RLIMIT_NICE \
                 of 5 (LimitNICE=+15) and /proc/self/schedstat"
            );
        }
        is_usable
    })
}

#[derive(Clone, Copy, Debug, Default)]
struct ThreadSample {
    times: ThreadTimes,
    is_runnable: bool,
}

/// Returns whether the threads got less than their normal policy guarantees. The kernel adds a
/// thread's queue time only when it runs, so one that has not run at all is a case of its own.
fn are_threads_starved(previous: &[ThreadSample], current: &[ThreadSample]) -> bool {
    let mut total = ThreadTimes::default();
    for (start, end) in previous.iter().zip(current) {
        let cpu_time = end.times.cpu_time.saturating_sub(start.times.cpu_time);
        if start.is_runnable && end.is_runnable && cpu_time.is_zero() {
            return true;
        }
        total.cpu_time += cpu_time;
        total.queue_time += end.times.queue_time.saturating_sub(start.times.queue_time);
    }
    total.queue_time > (MAX_QUEUE_RATIO * total.cpu_time).max(CHECK_INTERVAL / 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Executors;
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
    use std::time::Instant;

    fn read_policy(thread_id: Pid) -> i32 {
        let path = format!("/proc/self/task/{}/stat", thread_id.as_raw_pid());
        let text = std::fs::read_to_string(path).unwrap();
        let mut fields = text.rsplit_once(") ").unwrap().1.split(' ');
        fields.nth(38).unwrap().parse().unwrap()
    }

    fn wait_for_policy(thread_id: Pid, expected: i32) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while read_policy(thread_id) != expected {
            assert!(Instant::now() < deadline, "expected policy {expected}");
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// Returns the ID of the one background thread, and its policy in spare time.
    async fn start_executors() -> (Executors, Pid, i32) {
        let executors = Executors::new(1, 1).unwrap();
        let task = executors.spawn(CpuClass::Background, async { gettid() });
        let spare_policy = if is_idle_policy_usable() {
            libc::SCHED_IDLE
        } else {
            libc::SCHED_BATCH
        };
        (executors, task.await.unwrap(), spare_policy)
    }

    #[tokio::test]
    async fn threads_are_idle_only_while_every_demand_is_for_spare_time() {
        let (executors, thread_id, spare_policy) = start_executors().await;
        // The second round needs a new watchdog.
        for _ in 0..2 {
            let spare_time = executors.add_background_demand(CpuDemand::SpareTime);
            wait_for_policy(thread_id, spare_policy);
            let minimum_share = executors.add_background_demand(CpuDemand::MinimumShare);
            wait_for_policy(thread_id, libc::SCHED_BATCH);
            drop(minimum_share);
            wait_for_policy(thread_id, spare_policy);
            drop(spare_time);
            wait_for_policy(thread_id, libc::SCHED_BATCH);
        }
    }

    #[tokio::test]
    async fn new_threads_do_not_keep_the_idle_policy() {
        let (executors, thread_id, spare_policy) = start_executors().await;
        let _spare_time = executors.add_background_demand(CpuDemand::SpareTime);
        wait_for_policy(thread_id, spare_policy);
        for class in CpuClass::ALL {
            let handle = executors.get_handle(class).clone();
            let task = executors.spawn(CpuClass::Background, async move {
                handle.spawn_blocking(|| read_policy(gettid())).await
            });
            assert_eq!(task.await.unwrap().unwrap(), libc::SCHED_BATCH);
        }
    }

    #[tokio::test]
    async fn starved_thread_regains_its_normal_policy() {
        let (executors, thread_id, spare_policy) = start_executors().await;
        let _spare_time = executors.add_background_demand(CpuDemand::SpareTime);
        wait_for_policy(thread_id, spare_policy);
        let mut cpus = CpuSet::new();
        cpus.set(sched_getcpu());
        let is_running = Arc::new(AtomicBool::new(true));
        let build_busy_loop = || {
            let is_running = is_running.clone();
            move || {
                sched_setaffinity(None, &cpus).unwrap();
                while is_running.load(SeqCst) {}
            }
        };
        let (read_thread, busy_loop) = (thread::spawn(build_busy_loop()), build_busy_loop());
        executors.spawn(CpuClass::Background, async move { busy_loop() });
        wait_for_policy(thread_id, libc::SCHED_BATCH);
        is_running.store(false, SeqCst);
        read_thread.join().unwrap();
        wait_for_policy(thread_id, spare_policy);
    }

    #[test]
    fn threads_are_starved_only_below_their_normal_share() {
        let build_sample = |cpu_ms, queue_ms, is_runnable| ThreadSample {
            times: ThreadTimes {
                cpu_time: Duration::from_millis(cpu_ms),
                queue_time: Duration::from_millis(queue_ms),
            },
            is_runnable,
        };
        for (cpu_ms, queue_ms, was_runnable, expected) in [
            (0, 0, true, true),
            (0, 0, false, false),
            (20, 180, true, false),
            (2, 190, false, true),
            (1, 50, true, false),
        ] {
            let start = [build_sample(0, 0, was_runnable)];
            let actual = are_threads_starved(&start, &[build_sample(cpu_ms, queue_ms, true)]);
            assert_eq!(actual, expected, "cpu_ms={cpu_ms} queue_ms={queue_ms}");
        }
    }
}
