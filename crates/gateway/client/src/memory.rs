//! Process-wide limits on buffer memory.

use crate::{ClientError, Result};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const UNIT_SIZE: usize = 1024;

/// A request reserves its peak usage once, before it holds any buffer, so requests cannot
/// deadlock. Waiters are served in arrival order.
pub(crate) struct MemoryBudget {
    units: Arc<Semaphore>,
    capacity: usize,
    timeout: Duration,
}

/// Returns its bytes to the budget when dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

impl MemoryBudget {
    pub fn new(capacity: usize, timeout: Duration) -> Self {
        Self {
            units: Arc::new(Semaphore::new(capacity.div_ceil(UNIT_SIZE))),
            capacity,
            timeout,
        }
    }

    /// A `size` above the capacity reserves the whole budget.
    pub async fn reserve_bytes(&self, size: usize) -> Result<Reservation> {
        let acquisition = self
            .units
            .clone()
            .acquire_many_owned(self.count_units(size));
        match tokio::time::timeout(self.timeout, acquisition).await {
            Ok(Ok(reservation)) => Ok(reservation),
            _ => Err(ClientError::MemoryExhausted {
                size,
                timeout: self.timeout,
            }),
        }
    }

    pub fn try_reserve_bytes(&self, size: usize) -> Option<Reservation> {
        self.units
            .clone()
            .try_acquire_many_owned(self.count_units(size))
            .ok()
    }

    pub fn is_half_reserved(&self) -> bool {
        self.units.available_permits() * UNIT_SIZE <= self.capacity / 2
    }

    fn count_units(&self, size: usize) -> u32 {
        size.min(self.capacity).div_ceil(UNIT_SIZE) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn oversized_reservation_excludes_others_until_dropped() {
        let budget = MemoryBudget::new(1 << 20, Duration::from_millis(1));
        let reservation = budget.reserve_bytes(1 << 40).await.unwrap();
        assert!(budget.try_reserve_bytes(1).is_none());
        let result = budget.reserve_bytes(1).await;
        assert!(matches!(
            result,
            Err(ClientError::MemoryExhausted { size: 1, .. })
        ));
        assert!(budget.is_half_reserved());
        drop(reservation);
        assert!(!budget.is_half_reserved());
        assert!(budget.try_reserve_bytes(1 << 20).is_some());
    }
}
