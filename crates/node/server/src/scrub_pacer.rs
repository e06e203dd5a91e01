//! The rate of the background scrub. No I/O.

use crate::NodeConfig;
use std::num::NonZeroU64;
use std::time::Duration;
use tokio::time::Instant;

/// Bounds the index entries that small projections request from the catalog at the least rate.
const MIN_CHARGED_BYTES: u64 = 256 << 10;
/// A scrub that other work has delayed catches up by at most this time.
const MAX_LAG: Duration = Duration::from_secs(1);

pub struct ScrubPacer {
    min_bytes_per_second: NonZeroU64,
    max_duration: Duration,
    next_start_time: Instant,
}

impl ScrubPacer {
    pub fn new(config: &NodeConfig, now: Instant) -> Self {
        Self {
            min_bytes_per_second: config.scrub_bytes_per_second,
            max_duration: config.max_scrub_duration,
            next_start_time: now,
        }
    }

    /// Counts a projection of `size` bytes on a disk that stores `used_bytes`, and returns when the
    /// next may start. Each gets at most its share of `max_duration`, including its own reading.
    pub fn schedule_next(&mut self, size: u64, used_bytes: u64, now: Instant) -> Instant {
        let seconds = size.max(MIN_CHARGED_BYTES) as f64 / self.min_bytes_per_second.get() as f64;
        let share = size as f64 / used_bytes.max(size).max(1) as f64;
        let seconds = seconds.min(share * self.max_duration.as_secs_f64());
        let lag = now.saturating_duration_since(self.next_start_time);
        self.next_start_time += lag.saturating_sub(MAX_LAG) + Duration::from_secs_f64(seconds);
        self.next_start_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_SECONDS: f64 = 86_400.0;

    /// Extrapolates from 1,000 projections, each of which takes 5 ms to read.
    fn compute_pass_days(size: u64, used_bytes: u64) -> f64 {
        let config = NodeConfig::new("data".into(), ([127, 0, 0, 1], 0).into());
        let start_time = Instant::now();
        let (mut pacer, mut now) = (ScrubPacer::new(&config, start_time), start_time);
        for _ in 0..1000 {
            now += Duration::from_millis(5);
            now = now.max(pacer.schedule_next(size, used_bytes, now));
        }
        (now - start_time).as_secs_f64() / 1000.0 * (used_bytes / size) as f64 / DAY_SECONDS
    }

    #[test]
    fn pass_runs_at_the_least_rate_unless_that_exceeds_the_duration() {
        for (size, used_terabytes, expected_days) in [
            (4_000_000, 2, 2.3),
            (4_000_000, 20, 21.0),
            (80_000, 2, 7.6),
            (80_000, 20, 21.0),
        ] {
            let days = compute_pass_days(size, used_terabytes * 1_000_000_000_000);
            assert!(
                (days - expected_days).abs() < 0.1,
                "size={size} days={days}"
            );
        }
    }

    #[test]
    fn delayed_scrub_catches_up_by_at_most_the_lag() {
        let config = NodeConfig::new("data".into(), ([127, 0, 0, 1], 0).into());
        let mut pacer = ScrubPacer::new(&config, Instant::now());
        let now = Instant::now() + Duration::from_hours(1);
        let is_due = |_: &u32| pacer.schedule_next(3_000_000, 1 << 30, now) <= now;
        assert_eq!((0..100).take_while(is_due).count(), 3);
    }
}
