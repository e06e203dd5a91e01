//! Decides whether a target is behind the rate that its rebuild's deadline needs. No I/O.

use std::time::Duration;
use tokio::time::Instant;

const REBUILD_DEADLINE: Duration = Duration::from_hours(24);
/// The backlog is spread over at least this time, also after the deadline.
const MIN_REMAINING_TIME: Duration = Duration::from_hours(1);
/// Bytes per second that restore 500 TB on 166 nodes within `REBUILD_DEADLINE`.
const MIN_RATE: f64 = 35e6;
/// Covers the bytes of attempts that fail.
const RATE_MARGIN: f64 = 1.2;
/// A shorter lag is a burst of reads, which repair should not delay.
const TOLERATED_LAG_SECONDS: f64 = 2.0;
/// A longer outage is not caught up at once. It raises the minimum rate instead.
const MAX_LAG_SECONDS: f64 = 10.0;

/// Lasts while the target has segments to restore.
pub(crate) struct MinRateTracker {
    started_at: Instant,
    updated_at: Instant,
    /// The target's cumulative counter at `updated_at`.
    received_bytes: u64,
    /// How far the target is behind the minimum rate. Being ahead does not count.
    lag_seconds: f64,
}

impl MinRateTracker {
    pub fn new(received_bytes: u64, now: Instant) -> Self {
        Self {
            started_at: now,
            updated_at: now,
            received_bytes,
            lag_seconds: 0.0,
        }
    }

    pub fn is_behind(&self) -> bool {
        self.lag_seconds > TOLERATED_LAG_SECONDS
    }

    /// `backlog_bytes` remain to be restored on this node.
    pub fn update_lag(&mut self, received_bytes: u64, backlog_bytes: u64, now: Instant) {
        let size = received_bytes - std::mem::replace(&mut self.received_bytes, received_bytes);
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let remaining_time = REBUILD_DEADLINE
            .saturating_sub(now - self.started_at)
            .max(MIN_REMAINING_TIME);
        let min_rate =
            RATE_MARGIN * (backlog_bytes as f64 / remaining_time.as_secs_f64()).max(MIN_RATE);
        let lag_seconds = self.lag_seconds + elapsed.as_secs_f64() - size as f64 / min_rate;
        self.lag_seconds = lag_seconds.clamp(0.0, MAX_LAG_SECONDS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(250);
    const STEP_COUNT: u32 = 4000;

    /// Returns the mean rate, and the fraction of the time in which the target was behind. It
    /// receives `spare_rate` in spare CPU time, and 300 MB/s with a minimum share.
    fn simulate_rebuild(elapsed: Duration, backlog_bytes: u64, spare_rate: f64) -> (f64, f64) {
        let mut now = Instant::now();
        let mut tracker = MinRateTracker::new(0, now);
        now += elapsed;
        let (mut received_bytes, mut behind_count) = (0, 0);
        for _ in 0..STEP_COUNT {
            behind_count += u32::from(tracker.is_behind());
            let rate = if tracker.is_behind() {
                300e6
            } else {
                spare_rate
            };
            received_bytes += (rate * STEP.as_secs_f64()) as u64;
            now += STEP;
            tracker.update_lag(received_bytes, backlog_bytes, now);
        }
        (
            received_bytes as f64 / (STEP * STEP_COUNT).as_secs_f64(),
            f64::from(behind_count) / f64::from(STEP_COUNT),
        )
    }

    #[test]
    fn target_above_its_minimum_rate_is_never_behind() {
        assert_eq!(simulate_rebuild(Duration::ZERO, 0, 50e6), (50e6, 0.0));
    }

    #[test]
    fn saturated_cpus_leave_the_rate_that_meets_the_deadline() {
        const TERABYTE: u64 = 1_000_000_000_000;
        for (elapsed_hours, backlog_bytes, expected_rate) in [
            (0, 0, 35e6),
            (0, 8 * TERABYTE, 92e6),
            (12, 4 * TERABYTE, 92e6),
            (30, TERABYTE / 3, 92e6),
        ] {
            let elapsed = Duration::from_hours(elapsed_hours);
            let (rate, _) = simulate_rebuild(elapsed, backlog_bytes, 0.0);
            assert!(
                (expected_rate..1.5 * expected_rate).contains(&rate),
                "elapsed_hours={elapsed_hours}, rate={rate}"
            );
        }
    }
}
