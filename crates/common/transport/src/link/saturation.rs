//! Measures the rate of a process's outbound link while that link has a queue.

use super::delay_window::COMMON_TARGET_DELAY;
use std::num::NonZeroU64;
use std::time::Duration;
use tokio::time::Instant;

const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// A longer interval includes idle time. A rate also expires after this long.
const MAX_INTERVAL: Duration = Duration::from_secs(2);

struct Interval {
    started_at: Instant,
    initial_sent_size: u64,
    total_delay: Duration,
    sample_count: u32,
}

#[derive(Default)]
pub(crate) struct SaturationMonitor {
    interval: Option<Interval>,
    /// Of the interval before `interval`.
    rate: Option<NonZeroU64>,
}

impl SaturationMonitor {
    /// `sent_size` counts all bytes that the process has sent.
    pub fn record_sample(&mut self, common_delay: Duration, sent_size: u64, now: Instant) {
        if let Some(interval) = &mut self.interval {
            interval.total_delay += common_delay;
            interval.sample_count += 1;
            let duration = now - interval.started_at;
            if duration < MIN_INTERVAL {
                return;
            }
            let has_queue = interval.total_delay / interval.sample_count >= COMMON_TARGET_DELAY / 2;
            let size = sent_size.saturating_sub(interval.initial_sent_size);
            let rate = NonZeroU64::new((size as f64 / duration.as_secs_f64()) as u64);
            self.rate = rate.filter(|_| has_queue && duration <= MAX_INTERVAL);
        }
        self.interval = Some(Interval {
            started_at: now,
            initial_sent_size: sent_size,
            total_delay: Duration::ZERO,
            sample_count: 0,
        });
    }

    /// Returns bytes per second.
    pub fn get_rate(&self, now: Instant) -> Option<NonZeroU64> {
        let ended_at = self.interval.as_ref()?.started_at;
        self.rate.filter(|_| now < ended_at + MAX_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_known_only_after_a_recent_busy_interval_with_a_queue() {
        let (mut monitor, start) = (SaturationMonitor::default(), Instant::now());
        for (time_ms, delay_ms, expected) in [
            (0, 5, None),
            (250, 5, None),
            (500, 1, Some(1_000_000)),
            (750, 0, Some(1_000_000)),
            (1000, 2, None),
            (4000, 5, None),
            (4500, 5, Some(1_000_000)),
        ] {
            let now = start + Duration::from_millis(time_ms);
            monitor.record_sample(Duration::from_millis(delay_ms), 1000 * time_ms, now);
            assert_eq!(
                monitor.get_rate(now).map(u64::from),
                expected,
                "time_ms={time_ms}"
            );
            assert_eq!(monitor.get_rate(now + MAX_INTERVAL), None);
        }
    }
}
