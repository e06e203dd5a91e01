//! Exponential backoff with jitter.

use rand::Rng;
use std::time::Duration;

/// A retry policy. The caller counts its failures, so one constant serves any number of operations.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self {
            min_delay,
            max_delay,
        }
    }

    /// Returns `min_delay` doubled `retry_index` times, at most `max_delay`, less up to a quarter.
    pub fn compute_delay(&self, retry_index: u32, rng: &mut impl Rng) -> Duration {
        let delay = self.min_delay.saturating_mul(1 << retry_index.min(31));
        delay
            .min(self.max_delay)
            .mul_f64(rng.random_range(0.75..1.0))
    }

    /// Sleeps for the delay of `retry_index`, and increments it.
    pub async fn wait_before_retry(&self, retry_index: &mut u32) {
        let delay = self.compute_delay(*retry_index, &mut rand::rng());
        *retry_index = retry_index.saturating_add(1);
        tokio::time::sleep(delay).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::SmallRng};

    #[test]
    fn delay_doubles_up_to_the_maximum() {
        let backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
        let mut rng = SmallRng::seed_from_u64(0);
        for (retry_index, limit_ms) in [(0, 100), (1, 200), (3, 800), (4, 1000), (u32::MAX, 1000)] {
            let delay_ms = backoff.compute_delay(retry_index, &mut rng).as_millis();
            assert!(
                (limit_ms * 3 / 4..=limit_ms).contains(&delay_ms),
                "{delay_ms}"
            );
        }
    }
}
