//! Estimates the queueing delay of the inbound link from the round trips of `Ping` frames.

use std::time::Duration;
use tokio::time::Instant;

/// Each interval has at most `SAMPLE_COUNT` probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(12);
/// The estimate is the minimum of this many samples, so that a slow peer does not raise it.
const SAMPLE_COUNT: usize = 3;
const SAMPLE_LIFETIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct QueueMonitor {
    interval_end: Option<Instant>,
    /// Probes in the current interval.
    probe_count: usize,
    /// Arrival times and delays, newest first.
    samples: [Option<(Instant, Duration)>; SAMPLE_COUNT],
}

impl QueueMonitor {
    /// Returns whether a probe is due, which the caller must then send.
    pub fn start_probe(&mut self, now: Instant) -> bool {
        if self.interval_end.is_none_or(|end| now >= end) {
            (self.interval_end, self.probe_count) = (Some(now + PROBE_INTERVAL), 0);
        }
        self.probe_count += 1;
        self.probe_count <= SAMPLE_COUNT
    }

    /// `delay` is the excess of a round trip over its connection's minimum.
    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        self.samples.rotate_right(1);
        self.samples[0] = Some((now, delay));
    }

    /// Returns zero without a recent sample.
    pub fn estimate_delay(&self, now: Instant) -> Duration {
        let samples = self.samples.iter().flatten();
        let recent_samples = samples.filter(|(time, _)| now < *time + SAMPLE_LIFETIME);
        recent_samples
            .map(|(_, delay)| *delay)
            .min()
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_is_the_delay_common_to_recent_samples() {
        let (mut monitor, now) = (QueueMonitor::default(), Instant::now());
        for (delay_ms, expected_ms) in [(90, 90), (8, 8), (9, 8), (70, 8), (12, 9), (1, 1)] {
            monitor.record_delay(Duration::from_millis(delay_ms), now);
            assert_eq!(monitor.estimate_delay(now).as_millis(), expected_ms);
        }
        assert_eq!(
            monitor.estimate_delay(now + SAMPLE_LIFETIME),
            Duration::ZERO
        );
    }
}
