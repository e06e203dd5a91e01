//! When a read replaces a source that lags. No I/O and no clock.

use crate::HedgeConfig;
use coravel_types::ROW_COUNT;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const HEDGE_COST: u32 = 100;
/// Covers the reads in flight when an operator pauses.
const MAX_CREDIT: u32 = 64 * HEDGE_COST;
/// Up to two operators may be paused, so two delivered blocks show that the network and this
/// process are making progress.
const MIN_READY_COUNT: usize = ROW_COUNT - 2;
const LONG_DELAY_FACTOR: u32 = 5;

/// A source is judged against the other sources of the same stripe, and only while the consumer
/// waits. A busy machine or a slow consumer delays all sources alike and starts no hedge.
pub(crate) struct HedgePolicy {
    config: HedgeConfig,
    credit: AtomicU32,
}

impl HedgePolicy {
    pub fn new(config: HedgeConfig) -> Self {
        Self {
            config,
            credit: AtomicU32::new(MAX_CREDIT),
        }
    }

    pub fn record_segment_read(&self) {
        self.update_credit(|credit| (credit + self.config.budget_percent).min(MAX_CREDIT));
    }

    pub fn record_hedge(&self) {
        self.update_credit(|credit| credit.saturating_sub(HEDGE_COST));
    }

    fn update_credit(&self, update: impl Fn(u32) -> u32) {
        let _ = self
            .credit
            .fetch_update(Relaxed, Relaxed, |credit| Some(update(credit)));
    }

    /// Returns how far a source may lag behind `ready_count` others, or `None` if they are too
    /// few to compare with.
    pub fn get_lag_limit(&self, ready_count: usize) -> Option<Duration> {
        (ready_count >= MIN_READY_COUNT).then(|| match self.credit.load(Relaxed) >= HEDGE_COST {
            true => self.config.min_delay,
            false => self.config.max_delay,
        })
    }

    /// Returns the wait after which a read tries any other node, whatever is known of it.
    pub fn get_long_delay(&self, round_trip: Duration) -> Duration {
        LONG_DELAY_FACTOR * self.config.max_delay + 2 * round_trip
    }

    /// Returns whether a source that is late by a little at every stripe must be replaced.
    /// `own_lag` is the total time for which it alone was missing; `other_lag` is the sum of that
    /// time over the other sources.
    pub fn is_persistently_slow(&self, own_lag: Duration, other_lag: Duration) -> bool {
        own_lag > other_lag + self.config.max_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spent_budget_lengthens_the_delay_until_reads_refill_it() {
        let config = HedgeConfig::default();
        let policy = HedgePolicy::new(config.clone());
        assert_eq!(policy.get_lag_limit(1), None);
        assert_eq!(policy.get_lag_limit(2), Some(config.min_delay));
        (0..64).for_each(|_| policy.record_hedge());
        (0..9).for_each(|_| policy.record_segment_read());
        assert_eq!(policy.get_lag_limit(3), Some(config.max_delay));
        policy.record_segment_read();
        assert_eq!(policy.get_lag_limit(3), Some(config.min_delay));
    }

    #[test]
    fn lag_shared_by_all_sources_is_not_persistent_slowness() {
        let policy = HedgePolicy::new(HedgeConfig::default());
        let lag = Duration::from_millis(300);
        assert!(!policy.is_persistently_slow(lag, 3 * lag));
        assert!(policy.is_persistently_slow(lag, lag / 10));
    }
}
