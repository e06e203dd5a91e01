//! What the delay windows of one process learn from each other.

use coravel_runtime::simulator::RoundTrips;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

const MAX_START_RATE: f64 = 64e6;
pub(super) const START_RATE_LIFETIME: Duration = Duration::from_secs(10);
const MAX_SAMPLE_COUNT: usize = 32;
/// Covers two updates of each window.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(100);
/// One sample in this many may be below the common delay. A connection that was opened behind a
/// queue counts it in its minimum round trip, and reports no delay.
const OUTLIER_DIVISOR: usize = 4;

struct WindowSample {
    changed_at: Instant,
    rate: f64,
    /// The smoothed round trip less the minimum. A new connection has not measured it yet.
    excess_time: Duration,
}

#[derive(Default)]
pub(crate) struct BackgroundPaths {
    latest_window: Option<WindowSample>,
    /// Arrival times and queueing delays, oldest first.
    samples: VecDeque<(Instant, Duration)>,
    common_delay: Duration,
}

impl BackgroundPaths {
    /// Returns the size that gives a new window the rate of the one that changed last. A node talks
    /// to hundreds of others, so most batches would otherwise end before their windows open.
    pub fn compute_start_size(&self, min_round_trip: Duration, now: Instant) -> f64 {
        let latest = self.latest_window.as_ref();
        let recent = latest.filter(|window| now < window.changed_at + START_RATE_LIFETIME);
        recent.map_or(0.0, |window| {
            window.rate.min(MAX_START_RATE) * (min_round_trip + window.excess_time).as_secs_f64()
        })
    }

    pub fn record_window(&mut self, size: f64, round_trips: RoundTrips, now: Instant) {
        self.latest_window = Some(WindowSample {
            changed_at: now,
            rate: size / round_trips.smoothed.as_secs_f64(),
            excess_time: round_trips.smoothed.saturating_sub(round_trips.min),
        });
    }

    /// Adds one path's `delay`, and returns the delay that nearly all paths have. That queue is at
    /// this host or at its site's uplink.
    pub fn update_common_delay(&mut self, delay: Duration, now: Instant) -> Duration {
        self.samples
            .retain(|(time, _)| now < *time + SAMPLE_LIFETIME);
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((now, delay));
        let mut delays = Vec::from_iter(self.samples.iter().map(|(_, delay)| *delay));
        self.common_delay = *delays
            .select_nth_unstable(self.samples.len() / OUTLIER_DIVISOR)
            .1;
        self.common_delay
    }

    /// Returns the last result of `update_common_delay`.
    pub fn get_common_delay(&self) -> Duration {
        self.common_delay
    }
}
