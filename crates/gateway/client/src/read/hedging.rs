//! When a read requests a fifth projection, and the budget for that. No I/O and no clock.

use coravel_peers::Latency;
use std::time::Duration;
use tokio::time::Instant;

const BUDGET_DIVISOR: usize = 20;
const MAX_BUDGET: usize = 64 << 20;
/// Exploration leaves the rest of the budget to hedges.
const MIN_EXPLORATION_BUDGET: usize = MAX_BUDGET / 2;
const EXPLORATION_INTERVAL: Duration = Duration::from_secs(2);
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(10);
const UNMEASURED_TIMEOUT: Duration = Duration::from_millis(50);
/// Without budget, a source is replaced after this many timeouts of silence.
const OVER_BUDGET_FACTOR: u32 = 4;
/// A source that still sends is replaced if the spare needs less than this share of its time.
const SPARE_ADVANTAGE: u32 = 2;

/// The bytes that may be received twice: 5% of those read. It is never negative, so the hedges of
/// an outage do not delay later ones.
pub(crate) struct HedgeBudget {
    available_size: usize,
    explored_at: Option<Instant>,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self {
            available_size: MAX_BUDGET,
            explored_at: None,
        }
    }
}

impl HedgeBudget {
    pub(super) fn record_read(&mut self, size: usize) {
        self.refund_bytes(size.div_ceil(BUDGET_DIVISOR));
    }

    pub(super) fn has_bytes(&self, size: usize) -> bool {
        self.available_size >= size.min(MAX_BUDGET)
    }

    /// Returns the part of `size` that was available.
    pub(super) fn charge_bytes(&mut self, size: usize) -> usize {
        let charged_size = size.min(self.available_size);
        self.available_size -= charged_size;
        charged_size
    }

    pub(super) fn refund_bytes(&mut self, size: usize) {
        self.available_size = (self.available_size + size).min(MAX_BUDGET);
    }

    /// Returns whether a fifth source of `size` bytes is due, and charges it if so.
    pub(super) fn start_exploration(&mut self, size: usize, now: Instant) -> bool {
        let explored_at = self.explored_at.get_or_insert(now);
        let is_due = now >= *explored_at + EXPLORATION_INTERVAL
            && self.available_size >= MIN_EXPLORATION_BUDGET + size;
        if is_due {
            *explored_at = now;
            self.available_size -= size;
        }
        is_due
    }
}

/// Returns the silence that is unusual for an operator with `latency`.
pub(super) fn compute_timeout(latency: Option<Latency>) -> Duration {
    latency.map_or(UNMEASURED_TIMEOUT, |Latency { mean, deviation }| {
        mean + (4 * deviation).max(MIN_TIMEOUT_MARGIN)
    })
}

/// What is known of a source that is behind two others.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lag {
    pub timeout: Duration,
    pub silence: Duration,
    /// The time spent waiting for the received bytes.
    pub transfer_time: Duration,
    pub received_size: usize,
    pub remaining_size: usize,
}

impl Lag {
    /// `spare_time` is the time that the best spare is expected to need.
    pub fn needs_hedge(&self, spare_time: Duration, has_budget: bool) -> bool {
        if !has_budget {
            return self.silence >= OVER_BUDGET_FACTOR * self.timeout;
        }
        self.silence >= self.timeout
            || self.estimate_remaining_time() > Some(SPARE_ADVANTAGE * spare_time + self.timeout)
    }

    fn estimate_remaining_time(&self) -> Option<Duration> {
        (self.transfer_time >= MIN_TIMEOUT_MARGIN && self.received_size > 0).then(|| {
            let ratio = self.remaining_size as f64 / self.received_size as f64;
            self.transfer_time.mul_f64(ratio)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn hedges_of_an_outage_leave_no_debt() {
        let mut budget = HedgeBudget::default();
        let charged_size: usize = (0..1000).map(|_| budget.charge_bytes(4 << 20)).sum();
        assert_eq!(charged_size, MAX_BUDGET);
        budget.record_read(19 << 20);
        assert!(!budget.has_bytes(1 << 20));
        budget.record_read(1 << 20);
        assert!(budget.has_bytes(1 << 20));
    }

    #[test]
    fn exploration_is_periodic_and_yields_to_hedges() {
        let (mut budget, start) = (HedgeBudget::default(), Instant::now());
        let results = [0, 1, 2, 3, 4]
            .map(|seconds| budget.start_exploration(1, start + Duration::from_secs(seconds)));
        assert_eq!(results, [false, false, true, false, true]);
        budget.charge_bytes(MAX_BUDGET / 2);
        assert!(!budget.start_exploration(1, start + 100 * EXPLORATION_INTERVAL));
    }

    #[test]
    fn silent_source_is_hedged_later_without_budget_and_a_slow_one_only_for_a_faster_spare() {
        let slow = Lag {
            timeout: 20 * MILLISECOND,
            silence: MILLISECOND,
            transfer_time: 30 * MILLISECOND,
            received_size: 1,
            remaining_size: 9,
        };
        assert!(slow.needs_hedge(100 * MILLISECOND, true));
        assert!(!slow.needs_hedge(200 * MILLISECOND, true));
        assert!(!slow.needs_hedge(MILLISECOND, false));
        let needs_hedge = |silence, has_budget| {
            Lag { silence, ..slow }.needs_hedge(1000 * MILLISECOND, has_budget)
        };
        assert!(needs_hedge(slow.timeout, true) && !needs_hedge(slow.timeout, false));
        assert!(needs_hedge(OVER_BUDGET_FACTOR * slow.timeout, false));
    }
}
