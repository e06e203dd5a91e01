//! Bounds the background I/O that a foreground read can find queued at the device.
//!
//! I/O priorities do not: a device's own queue ignores them (journal/performance.md).

use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Two projections of the default segment size: 40 ms of a spinning disk's time.
const BUDGET_BYTES: u64 = 9 << 20;
/// The cost of a small transfer, for its seek.
const MIN_COST_BYTES: u64 = 512 << 10;

pub(crate) struct IoBudget(Arc<Semaphore>);

impl Default for IoBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES as usize)))
    }
}

impl IoBudget {
    /// Waits, in order of arrival, until `size` bytes fit. A larger transfer runs alone.
    pub async fn reserve_bytes(&self, size: u64) -> OwnedSemaphorePermit {
        let cost = size.clamp(MIN_COST_BYTES, BUDGET_BYTES) as u32;
        let permit = self.0.clone().acquire_many_owned(cost).await;
        permit.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn concurrency_follows_the_transfer_size_within_its_limits() {
        for (size, expected_count) in [(0, 18), (75_000, 18), (4_200_000, 2), (1 << 30, 1)] {
            let budget = IoBudget::default();
            let reserve_now = || budget.reserve_bytes(size).now_or_never();
            let mut permits: Vec<_> = std::iter::from_fn(reserve_now).take(100).collect();
            assert_eq!(permits.len(), expected_count, "size={size}");
            permits.pop();
            assert!(reserve_now().is_some());
        }
    }
}
