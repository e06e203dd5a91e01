//! When a read replaces a source that lags. No I/O and no clock.

use crate::HedgeConfig;
use coravel_types::ROW_COUNT;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::Duration;

const HEDGE_COST: i32 = 100;
/// Covers the reads in flight when an operator pauses. It also bounds the debt.
const MAX_CREDIT: i32 = 32 * HEDGE_COST;
/// Up to two operators may be paused, so two delivered blocks show that the network and this
/// process are making progress.
const MIN_READY_COUNT: usize = ROW_COUNT - 2;
const LONG_DELAY_FACTOR: u32 = 5;
/// At the full debt no delay is short enough for overload alone to start a hedge.
const MAX_DEBT_FACTOR: u32 = 15;

/// What is known of a source whose block is missing.
#[derive(Clone, Copy, Default)]
pub(super) struct Lag {
    /// Slots that have delivered their block of the same stripe.
    pub ready_count: usize,
    /// Whether the node has failed another request and has not answered since.
    pub is_suspect: bool,
    /// The total time for which this source alone was missing.
    pub own_total: Duration,
    /// The sum of that time over the segment's other sources.
    pub other_total: Duration,
}

/// A source is compared with the other sources of the same stripe, and only while the consumer
/// waits, so a slow consumer starts no hedge. Hedges beyond the budget lengthen the delay, because
/// on an overloaded machine every source lags in turn and a hedge only adds load.
pub(crate) struct HedgePolicy {
    config: HedgeConfig,
    credit: AtomicI32,
}

impl HedgePolicy {
    pub fn new(config: HedgeConfig) -> Self {
        Self {
            config,
            credit: AtomicI32::new(MAX_CREDIT),
        }
    }

    pub fn record_segment_read(&self) {
        self.add_credit(self.config.budget_percent as i32);
    }

    pub fn record_hedge(&self) {
        self.add_credit(-HEDGE_COST);
    }

    fn add_credit(&self, amount: i32) {
        let add_amount = |credit: i32| Some((credit + amount).clamp(-MAX_CREDIT, MAX_CREDIT));
        let _ = self.credit.fetch_update(Relaxed, Relaxed, add_amount);
    }

    /// Returns how long to wait for the source before a hedge, or `None` if too few others have
    /// delivered to compare it with.
    pub(super) fn get_lag_limit(&self, lag: Lag) -> Option<Duration> {
        let HedgeConfig {
            min_delay,
            max_delay,
            ..
        } = self.config;
        let is_always_late = lag.own_total > lag.other_total + max_delay;
        let limit = match self.credit.load(Relaxed) {
            HEDGE_COST.. if lag.is_suspect || is_always_late => Duration::ZERO,
            HEDGE_COST.. => min_delay,
            _ if lag.is_suspect => max_delay,
            _ => self.scale_by_debt(max_delay),
        };
        (lag.ready_count >= MIN_READY_COUNT).then_some(limit)
    }

    /// Returns the wait after which a read tries any other node, whatever is known of it.
    pub fn get_long_delay(&self, round_trip: Duration) -> Duration {
        self.scale_by_debt(LONG_DELAY_FACTOR * self.config.max_delay) + 2 * round_trip
    }

    /// Returns `delay` without debt, and up to `MAX_DEBT_FACTOR` times as much with it.
    fn scale_by_debt(&self, delay: Duration) -> Duration {
        let debt = self.credit.load(Relaxed).min(0).unsigned_abs();
        delay + delay * (MAX_DEBT_FACTOR - 1) * debt / MAX_CREDIT as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_lag(ready_count: usize) -> Lag {
        Lag {
            ready_count,
            ..Lag::default()
        }
    }

    #[test]
    fn hedges_beyond_the_budget_lengthen_the_delay_until_reads_refill_it() {
        let config = HedgeConfig::default();
        let policy = HedgePolicy::new(config.clone());
        assert_eq!(policy.get_lag_limit(build_lag(1)), None);
        assert_eq!(policy.get_lag_limit(build_lag(2)), Some(config.min_delay));
        (0..32).for_each(|_| policy.record_hedge());
        assert_eq!(policy.get_lag_limit(build_lag(3)), Some(config.max_delay));
        (0..1000).for_each(|_| policy.record_hedge());
        assert_eq!(
            policy.get_lag_limit(build_lag(3)),
            Some(15 * config.max_delay)
        );
        assert_eq!(policy.get_long_delay(Duration::ZERO), 75 * config.max_delay);
        assert_eq!(
            policy.get_lag_limit(Lag {
                is_suspect: true,
                ..build_lag(3)
            }),
            Some(config.max_delay)
        );
        (0..330).for_each(|_| policy.record_segment_read());
        assert_eq!(policy.get_lag_limit(build_lag(3)), Some(config.min_delay));
    }

    #[test]
    fn source_that_is_always_late_is_replaced_at_once_but_shared_lag_is_not() {
        let policy = HedgePolicy::new(HedgeConfig::default());
        let own_total = Duration::from_millis(300);
        let get_limit = |other_total| {
            policy.get_lag_limit(Lag {
                own_total,
                other_total,
                ..build_lag(3)
            })
        };
        assert_eq!(get_limit(own_total / 10), Some(Duration::ZERO));
        assert_eq!(
            get_limit(own_total * 3),
            Some(HedgeConfig::default().min_delay)
        );
    }
}
