//! The threads that perform a real disk's system calls.
//!
//! A thread that finishes a step asks the scheduler for the next itself, so a job of any number of
//! steps costs two wakeups, and a busy disk one per job.

use crate::backend::{Dispatcher, Job, Request};
use crate::scheduler::{DispatchedRequest, Scheduler, SchedulerStatus};
use coravel_runtime::CpuClass;
use coravel_types::WorkClass;
use parking_lot::{Mutex, MutexGuard};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Submitted jobs run to their end, also after the pool is dropped.
pub(crate) struct ThreadPool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    scheduler: Scheduler,
    /// By `CpuClass`.
    groups: [ThreadGroup; 3],
    is_closed: bool,
}

/// A thread inherits its creator's CPU class and cannot rise, so each group starts its own threads,
/// and always has one that is not running a job. The scheduler's limits bound their number.
#[derive(Default)]
struct ThreadGroup {
    ready_jobs: VecDeque<(DispatchedRequest, Job)>,
    /// The last one has the warmest cache.
    parked_threads: Vec<Thread>,
    /// Threads that are not running a job, parked or not.
    available_count: usize,
}

impl ThreadPool {
    pub fn start() -> io::Result<Self> {
        let pool = Self(Arc::default());
        for cpu_class in CpuClass::ALL {
            start_thread(&pool.0, cpu_class)?;
        }
        Ok(pool)
    }
}

impl Dispatcher for ThreadPool {
    fn submit_job(&self, class: WorkClass, job: Job) {
        let mut state = self.0.lock();
        state.scheduler.push_job(class, job);
        let threads = state.assign_jobs(None);
        drop(state);
        threads.iter().for_each(Thread::unpark);
    }

    fn get_status(&self) -> SchedulerStatus {
        self.0.lock().scheduler.get_status(Instant::now())
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        state
            .groups
            .iter()
            .flat_map(|group| &group.parked_threads)
            .for_each(Thread::unpark);
    }
}

impl PoolState {
    /// Moves every job that may start to its group. Returns the threads to unpark after unlocking.
    /// A caller of `caller_class` takes one job itself.
    fn assign_jobs(&mut self, mut caller_class: Option<CpuClass>) -> Vec<Thread> {
        let mut threads = Vec::new();
        while let Some((ticket, job)) = self.scheduler.pop_job(Instant::now()) {
            let cpu_class = select_cpu_class(ticket.class, job.request);
            let group = &mut self.groups[cpu_class as usize];
            group.ready_jobs.push_back((ticket, job));
            if caller_class.take_if(|class| *class == cpu_class).is_none() {
                threads.extend(group.parked_threads.pop());
            }
        }
        threads
    }
}

fn select_cpu_class(class: WorkClass, request: Request) -> CpuClass {
    match (class.into(), request) {
        // Uploads wait for these, which hold a group's lock or the file system's journal.
        (CpuClass::Background, Request::Write(_) | Request::Flush | Request::Metadata) => {
            CpuClass::Upload
        }
        (cpu_class, _) => cpu_class,
    }
}

fn start_thread(pool: &Arc<Mutex<PoolState>>, cpu_class: CpuClass) -> io::Result<()> {
    let name = match cpu_class {
        CpuClass::Read => "disk-read",
        CpuClass::Upload => "disk-upload",
        CpuClass::Background => "disk-background",
    };
    pool.lock().groups[cpu_class as usize].available_count += 1;
    let thread_pool = pool.clone();
    let result = thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || run_thread(&thread_pool, cpu_class));
    result
        .map(drop)
        .inspect_err(|_| pool.lock().groups[cpu_class as usize].available_count -= 1)
}

fn run_thread(pool: &Arc<Mutex<PoolState>>, cpu_class: CpuClass) {
    cpu_class.lower_current_thread();
    let mut state = pool.lock();
    let mut woken_threads = Vec::new();
    while let Some((ticket, job)) = wait_for_job(&mut state, cpu_class, &mut woken_threads) {
        let needs_spare_thread = state.groups[cpu_class as usize].available_count == 0;
        drop(state);
        woken_threads.iter().for_each(Thread::unpark);
        if needs_spare_thread && let Err(error) = start_thread(pool, cpu_class) {
            tracing::warn!(?cpu_class, %error, "cannot start another disk thread");
        }
        if let Some(start_time) = ticket.start_time {
            thread::sleep(start_time.saturating_duration_since(Instant::now()));
        }
        let (start_time, start_usage) = (Instant::now(), ThreadUsage::read_current());
        let request = job.request;
        let remainder = job.run_step();
        let elapsed = start_time.elapsed();
        let device_time = if ThreadUsage::read_current().has_waited_for_device(start_usage, request)
        {
            elapsed
        } else {
            Duration::ZERO
        };
        state = pool.lock();
        state.groups[cpu_class as usize].available_count += 1;
        state
            .scheduler
            .complete_request(ticket, device_time, remainder, Instant::now());
        woken_threads = state.assign_jobs(Some(cpu_class));
    }
}

/// Makes the calling thread unavailable, and returns its next job or `None` if it should exit.
/// Unparks `woken_threads` before it parks.
fn wait_for_job(
    state: &mut MutexGuard<PoolState>,
    cpu_class: CpuClass,
    woken_threads: &mut Vec<Thread>,
) -> Option<(DispatchedRequest, Job)> {
    let idle_since = Instant::now();
    loop {
        // After the pool is closed, the remaining jobs of other groups may still release some.
        let is_finished = state.is_closed && state.scheduler.is_queue_empty();
        let group = &mut state.groups[cpu_class as usize];
        let is_surplus = group.available_count > 1 && idle_since.elapsed() >= IDLE_TIMEOUT;
        if !group.ready_jobs.is_empty() || (woken_threads.is_empty() && (is_finished || is_surplus))
        {
            group.available_count -= 1;
            return group.ready_jobs.pop_front();
        }
        let current = thread::current();
        group.parked_threads.push(current.clone());
        MutexGuard::unlocked(state, || {
            woken_threads.drain(..).for_each(|thread| thread.unpark());
            thread::park_timeout(IDLE_TIMEOUT);
        });
        let group = &mut state.groups[cpu_class as usize];
        group
            .parked_threads
            .retain(|thread| thread.id() != current.id());
    }
}

#[derive(Clone, Copy)]
struct ThreadUsage {
    /// Voluntary context switches.
    sleep_count: libc::c_long,
    /// Blocks read from a device or written to one.
    block_count: libc::c_long,
}

impl ThreadUsage {
    #[allow(unsafe_code)]
    fn read_current() -> Self {
        // SAFETY: `rusage` consists of integers, and getrusage writes only to it.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
            usage
        };
        Self {
            sleep_count: usage.ru_nvcsw,
            block_count: usage.ru_inblock + usage.ru_oublock,
        }
    }

    /// A thread that never slept spent its time on the CPU or waiting for it. One that transferred
    /// no block slept on a lock or in a page fault (journal/performance.md), except in a flush,
    /// whose blocks the journal's thread writes.
    fn has_waited_for_device(self, start: Self, request: Request) -> bool {
        self.sleep_count != start.sleep_count
            && (self.block_count != start.block_count || matches!(request, Request::Flush))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backend::Transfer;

    #[test]
    fn background_writes_run_in_the_upload_class() {
        let transfer = Transfer {
            inode: 1,
            offset: 0,
            size: 4096,
        };
        let classes = [Request::Write(transfer), Request::Read(transfer)]
            .map(|request| select_cpu_class(WorkClass::Maintenance, request));
        assert_eq!(classes, [CpuClass::Upload, CpuClass::Background]);
    }
}
