//! Decides when an attempt starts, and at which priority.

use crate::config::RepairConfig;
use coravel_runtime::Priority;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

/// Attempts that may run at foreground priority to hold the minimum rate.
const FLOOR_PERMIT_COUNT: usize = 4;
/// A pacer's schedule stays within this interval of the present, which bounds a burst.
const MAX_PACER_OFFSET: Duration = Duration::from_millis(250);
/// Under the adaptive limit, a target makes up for this much time in which helpers were late.
/// Otherwise it would stay below the minimum rate (journal/separate-machines.md).
const MAX_ADAPTIVE_LAG: Duration = Duration::from_secs(2);
const UNLIMITED_RATE: u64 = u64::MAX;
/// Background attempts that together receive less than this share of the minimum rate are starved.
const STARVED_RATE_RATIO: f64 = 0.25;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One semaphore per priority.
struct Permits {
    foreground: Arc<Semaphore>,
    background: Arc<Semaphore>,
}

impl Permits {
    fn new(foreground_count: usize, background_count: usize) -> Self {
        Self {
            foreground: Arc::new(Semaphore::new(foreground_count)),
            background: Arc::new(Semaphore::new(background_count)),
        }
    }

    fn get_semaphore(&self, priority: Priority) -> Arc<Semaphore> {
        match priority {
            Priority::Foreground => self.foreground.clone(),
            Priority::Background => self.background.clone(),
        }
    }

    fn try_acquire(&self, priority: Priority) -> Option<OwnedSemaphorePermit> {
        self.get_semaphore(priority).try_acquire_owned().ok()
    }

    async fn acquire(&self, priority: Priority) -> (Priority, OwnedSemaphorePermit) {
        let permit = self.get_semaphore(priority).acquire_owned().await;
        (priority, permit.expect("the semaphore is never closed"))
    }
}

/// Tracks the time at which a byte count is due at a given rate.
struct Pacer {
    bytes_per_second: AtomicU64,
    due_at: Mutex<Instant>,
}

impl Pacer {
    fn is_limited(&self) -> bool {
        self.bytes_per_second.load(Ordering::Relaxed) != UNLIMITED_RATE
    }

    fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second.into(),
            due_at: Mutex::new(Instant::now()),
        }
    }

    /// Adds `size` bytes to the schedule.
    fn add_bytes(&self, size: u64) {
        self.add_bytes_with_lag(size, MAX_PACER_OFFSET);
    }

    /// Like `add_bytes`, for a schedule that may be up to `max_lag` behind the present.
    fn add_bytes_with_lag(&self, size: u64, max_lag: Duration) {
        let mut due_at = self.due_at.lock();
        let now = Instant::now();
        let start = now.checked_sub(max_lag).unwrap_or(now).max(*due_at);
        let bytes_per_second = self.bytes_per_second.load(Ordering::Relaxed);
        *due_at = start + Duration::from_secs_f64(size as f64 / bytes_per_second as f64);
    }

    async fn wait_until_due(&self) {
        loop {
            let due_at = *self.due_at.lock();
            if due_at <= Instant::now() {
                return;
            }
            sleep_until(due_at).await;
        }
    }
}

pub(crate) struct Admission {
    permits: Permits,
    /// Held while a segment that is not urgent waits for a permit, so that an urgent one queues
    /// behind at most one of them.
    routine_queue: tokio::sync::Mutex<()>,
    /// Due whenever background attempts have restored less than the minimum rate.
    floor: Pacer,
    /// Includes the bytes of attempts that are in flight.
    background_received_bytes: AtomicU64,
    /// Longer than `silence_timeout`, so that a paused helper does not look like starvation.
    starvation_interval: Duration,
    /// Runs at the lower of `max_bytes_per_second` and the adaptive limit.
    ceiling: Pacer,
    max_bytes_per_second: u64,
    /// Spaces the starts of attempts at the adaptive limit.
    starts: Pacer,
    /// Only its holder adds to `ceiling`, so that a cancelled wait delays no other attempt.
    ceiling_queue: tokio::sync::Mutex<()>,
}

impl Admission {
    pub fn new(config: &RepairConfig) -> Self {
        let max_bytes_per_second = match config.max_bytes_per_second {
            0 => UNLIMITED_RATE,
            limit => limit,
        };
        Self {
            permits: Permits::new(FLOOR_PERMIT_COUNT, config.max_in_flight.get() as usize),
            routine_queue: tokio::sync::Mutex::default(),
            ceiling_queue: tokio::sync::Mutex::default(),
            floor: Pacer::new(config.min_bytes_per_second.get()),
            background_received_bytes: AtomicU64::new(0),
            starvation_interval: config.silence_timeout.saturating_mul(3) / 2,
            ceiling: Pacer::new(max_bytes_per_second),
            max_bytes_per_second,
            starts: Pacer::new(UNLIMITED_RATE),
        }
    }

    /// Waits until an attempt to restore `size` bytes may start.
    pub async fn admit_attempt(
        &self,
        size: u64,
        is_urgent: bool,
    ) -> (Priority, OwnedSemaphorePermit) {
        let _queue_head = if is_urgent {
            None
        } else {
            Some(self.routine_queue.lock().await)
        };
        if !is_urgent && self.starts.is_limited() {
            // Keeps only as many attempts in flight as the limit needs: each one adds a receive
            // window and a read-ahead to its helpers' queues.
            self.starts.wait_until_due().await;
            while self.ceiling_queue.try_lock().is_err() {
                drop(self.ceiling_queue.lock().await);
            }
            // At a limit equal to the minimum rate, the floor would otherwise take every attempt.
            if let Some(permit) = self.permits.try_acquire(Priority::Background) {
                self.starts.add_bytes_with_lag(size, MAX_ADAPTIVE_LAG);
                return (Priority::Background, permit);
            }
        }
        tokio::select! {
            biased;
            permit = self.acquire_floor_permit(size, is_urgent) => permit,
            permit = self.permits.acquire(Priority::Background) => permit,
        }
    }

    async fn acquire_floor_permit(
        &self,
        size: u64,
        is_urgent: bool,
    ) -> (Priority, OwnedSemaphorePermit) {
        if !is_urgent {
            self.floor.wait_until_due().await;
        }
        let permit = self.permits.acquire(Priority::Foreground).await;
        if !is_urgent {
            self.floor.add_bytes(size);
        }
        permit
    }

    /// Returns a foreground permit for restarting a background attempt, once those attempts are
    /// starved and no waiting segment is left to hold the minimum rate.
    pub async fn promote_starved_attempt(&self, size: u64) -> (Priority, OwnedSemaphorePermit) {
        let min_bytes_per_second = self.floor.bytes_per_second.load(Ordering::Relaxed);
        if self.max_bytes_per_second < min_bytes_per_second {
            return std::future::pending().await;
        }
        let min_size = min_bytes_per_second as f64
            * STARVED_RATE_RATIO
            * self.starvation_interval.as_secs_f64();
        let get_received_bytes = || self.background_received_bytes.load(Ordering::Relaxed);
        let mut initial_bytes = get_received_bytes();
        sleep(self.starvation_interval).await;
        loop {
            let is_starved = ((get_received_bytes() - initial_bytes) as f64) < min_size;
            initial_bytes = get_received_bytes();
            let started_at = Instant::now();
            while started_at.elapsed() < self.starvation_interval {
                if is_starved && self.routine_queue.try_lock().is_ok() {
                    return self.acquire_floor_permit(size, false).await;
                }
                sleep(if is_starved {
                    QUEUE_POLL_INTERVAL
                } else {
                    self.starvation_interval
                })
                .await;
            }
        }
    }

    pub fn record_received_bytes(&self, priority: Priority, size: u64) {
        if priority == Priority::Background {
            (self.background_received_bytes).fetch_add(size, Ordering::Relaxed);
        }
    }

    /// Counts bytes that a background attempt restored towards the minimum rate.
    pub fn record_background_bytes(&self, size: u64) {
        if *self.floor.due_at.lock() < Instant::now() + MAX_PACER_OFFSET {
            self.floor.add_bytes(size);
        }
    }

    /// Lowers the maximum rate to `bytes_per_second`, or with `None` restores the configured one.
    pub fn set_adaptive_limit(&self, bytes_per_second: Option<u64>) {
        let limit = bytes_per_second.unwrap_or(UNLIMITED_RATE);
        if !self.starts.is_limited() {
            // The time before the limit is no lag.
            self.starts.add_bytes(0);
            self.ceiling.add_bytes(0);
        }
        self.starts.bytes_per_second.store(limit, Ordering::Relaxed);
        let limit = limit.min(self.max_bytes_per_second);
        (self.ceiling.bytes_per_second).store(limit, Ordering::Relaxed);
    }

    pub fn is_rate_limited(&self) -> bool {
        self.ceiling.is_limited()
    }

    /// Waits until `size` more bytes fit under the maximum rate.
    pub async fn pace_bytes(&self, size: u64) {
        let _queue_head = self.ceiling_queue.lock().await;
        self.ceiling.wait_until_due().await;
        if self.starts.bytes_per_second.load(Ordering::Relaxed) < self.max_bytes_per_second {
            self.ceiling.add_bytes_with_lag(size, MAX_ADAPTIVE_LAG);
        } else {
            self.ceiling.add_bytes(size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::num::NonZeroU32;
    use tokio::time::timeout;

    fn build_admission() -> Arc<Admission> {
        let config = RepairConfig {
            max_in_flight: NonZeroU32::MIN,
            min_bytes_per_second: 1000.try_into().unwrap(),
            max_bytes_per_second: 2000,
            ..RepairConfig::default()
        };
        Arc::new(Admission::new(&config))
    }

    #[tokio::test(start_paused = true)]
    async fn starved_background_attempts_leave_the_minimum_rate() {
        let admission = build_admission();
        let _starved = admission.permits.acquire(Priority::Background).await;
        let start = Instant::now();
        for _ in 0..=10 {
            assert_eq!(
                admission.admit_attempt(1000, false).await.0,
                Priority::Foreground
            );
        }
        assert_eq!(start.elapsed().as_secs(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_starved_attempt_without_waiting_segments_is_promoted() {
        for (bytes_per_second, has_waiting_segment, is_expected) in
            [(200, false, true), (400, false, false), (200, true, false)]
        {
            let admission = build_admission();
            let _queue_head = has_waiting_segment.then(|| admission.routine_queue.try_lock());
            let receive_blocks = async {
                for _ in 0..100 {
                    admission.record_received_bytes(Priority::Background, bytes_per_second / 10);
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let is_promoted = tokio::select! {
                _ = admission.promote_starved_attempt(1000) => true,
                () = receive_blocks => false,
            };
            assert_eq!(is_promoted, is_expected, "{bytes_per_second} bytes/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn urgent_attempt_overtakes_the_routine_queue() {
        let admission = build_admission();
        admission.floor.add_bytes(1_000_000);
        let _running = admission.admit_attempt(1, false).await;
        for _ in 0..10 {
            let admission = admission.clone();
            tokio::spawn(async move { admission.admit_attempt(1, false).await });
        }
        tokio::task::yield_now().await;
        assert!(
            timeout(Duration::from_secs(1), admission.admit_attempt(1, false))
                .await
                .is_err()
        );
        assert!(
            timeout(Duration::ZERO, admission.admit_attempt(1, true))
                .await
                .is_ok()
        );
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waits_do_not_count_against_the_ceiling() {
        let (admission, start) = (build_admission(), Instant::now());
        for _ in 0..100 {
            drop(timeout(Duration::ZERO, admission.pace_bytes(2000)).await);
        }
        admission.pace_bytes(2000).await;
        assert_eq!(start.elapsed().as_secs(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn ceiling_limits_the_rate() {
        let (admission, start) = (build_admission(), Instant::now());
        for _ in 0..=10 {
            admission.pace_bytes(1000).await;
        }
        assert_eq!(start.elapsed().as_secs(), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn adaptive_limit_spaces_background_attempts() {
        let (admission, start) = (build_admission(), Instant::now());
        admission.set_adaptive_limit(Some(1000));
        for _ in 0..=10 {
            let (priority, _permit) = admission.admit_attempt(1000, false).await;
            assert_eq!(priority, Priority::Background);
        }
        assert_eq!(start.elapsed().as_secs(), 10);
        let urgent_attempt = admission.admit_attempt(1000, true);
        assert!(timeout(Duration::ZERO, urgent_attempt).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn adaptive_limit_makes_up_for_late_helpers() {
        let admission = build_admission();
        sleep(Duration::from_secs(60)).await;
        let start = Instant::now();
        admission.set_adaptive_limit(Some(1000));
        for index in 0..=100 {
            let _permit = admission.admit_attempt(100, false).await;
            if index % 20 == 5 {
                sleep(Duration::from_secs(1)).await;
            }
            admission.pace_bytes(100).await;
        }
        assert_eq!(start.elapsed(), Duration::from_secs(10) - MAX_PACER_OFFSET);
    }

    #[tokio::test(start_paused = true)]
    async fn adaptive_limit_only_lowers_the_ceiling() {
        for (limit, expected_seconds) in [(Some(1000), 10), (Some(9000), 5), (None, 5)] {
            let (admission, start) = (build_admission(), Instant::now());
            admission.set_adaptive_limit(Some(1));
            admission.set_adaptive_limit(limit);
            for _ in 0..=10 {
                admission.pace_bytes(1000).await;
            }
            assert_eq!(start.elapsed().as_secs(), expected_seconds);
        }
    }
}
