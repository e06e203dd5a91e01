//! The time from a request to its first byte: a mean and a deviation, as in RFC 6298.

use crate::ESTIMATE_LIFETIME;
use std::time::Duration;
use tokio::time::Instant;

const MAX_SAMPLE: Duration = Duration::from_secs(1);
/// A mean above this is the residue of an outage if a sample is `RESET_RATIO` times shorter.
const MIN_RESET_MEAN: Duration = Duration::from_millis(100);
const RESET_RATIO: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latency {
    pub mean: Duration,
    pub deviation: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LatencyEstimate(Option<(Latency, Instant)>);

impl LatencyEstimate {
    pub fn add_sample(&mut self, sample: Duration, now: Instant) {
        let sample = sample.min(MAX_SAMPLE);
        let latency = match self.get_latency(now) {
            Some(Latency { mean, deviation })
                if mean < MIN_RESET_MEAN || mean < sample * RESET_RATIO =>
            {
                Latency {
                    mean: (mean * 7 + sample) / 8,
                    deviation: (deviation * 3 + mean.abs_diff(sample)) / 4,
                }
            }
            _ => Latency {
                mean: sample,
                deviation: sample / 4,
            },
        };
        self.0 = Some((latency, now));
    }

    pub fn get_latency(&self, now: Instant) -> Option<Latency> {
        let (latency, sampled_at) = self.0?;
        (now < sampled_at + ESTIMATE_LIFETIME).then_some(latency)
    }

    pub fn get_sample_time(&self) -> Option<Instant> {
        Some(self.0?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_sample_ends_the_effect_of_an_outage_but_not_of_a_slow_disk() {
        let (mut estimate, now) = (LatencyEstimate::default(), Instant::now());
        let mut add_samples = |sample_ms, count| {
            (0..count).for_each(|_| estimate.add_sample(Duration::from_millis(sample_ms), now));
            estimate.get_latency(now).unwrap().mean.as_millis()
        };
        assert_eq!(add_samples(40, 10), 40);
        assert_eq!(add_samples(0, 1), 35);
        assert!((990..=1000).contains(&add_samples(5000, 50)));
        assert_eq!(add_samples(20, 1), 20);
        assert_eq!(estimate.get_latency(now + ESTIMATE_LIFETIME), None);
    }
}
