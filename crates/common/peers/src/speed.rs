//! A moving average of transfer speed that expires.

use crate::ESTIMATE_LIFETIME;
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_WEIGHT: f64 = 1.0 / 8.0;

/// The bytes that one transfer received in an interval, as measured by their receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferSample {
    pub size: u64,
    pub duration: Duration,
}

/// Averages sizes and durations separately, so that a short sample has a small effect.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SpeedEstimate {
    size: f64,
    seconds: f64,
    expires_at: Option<Instant>,
}

impl SpeedEstimate {
    pub fn add_sample(&mut self, sample: TransferSample, now: Instant) {
        let retained = match self.get_speed(now) {
            Some(_) => 1.0 - SAMPLE_WEIGHT,
            None => 0.0,
        };
        self.size = self.size * retained + sample.size as f64;
        self.seconds = self.seconds * retained + sample.duration.as_secs_f64();
        self.expires_at = Some(now + ESTIMATE_LIFETIME);
    }

    /// Returns bytes per second.
    pub fn get_speed(&self, now: Instant) -> Option<f64> {
        (self.expires_at? > now && self.seconds > 0.0).then(|| self.size / self.seconds)
    }
}
