//! Bounds the number of connections, without letting those of one client lock out the others.

use coravel_admission::{MemoryPool, Reservation, Tenant};
use s3s::{S3Result, s3_error};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

/// Connections beyond the limit that wait for a slot. They have no buffers yet.
pub(super) const MAX_WAITING_COUNT: usize = 256;
const SLOT_TIMEOUT: Duration = Duration::from_secs(2);
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
/// A connection that was used more recently is likely to have a request in transit.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

/// A lone access key gets four fifths of the connections.
const MAX_USAGE_TO_FREE_RATIO: usize = 4;

/// Shares the connections that have a request in progress, which cannot be evicted, among the
/// access keys (I17). Clones share it.
#[derive(Clone)]
pub(crate) struct ConnectionShares(MemoryPool);

impl ConnectionShares {
    pub fn new(max_connection_count: usize) -> Self {
        // The pool never grants its last unit.
        let capacity = max_connection_count.min(u32::MAX as usize) + 1;
        Self(MemoryPool::new(capacity, MAX_USAGE_TO_FREE_RATIO))
    }

    pub(super) fn reserve_connection(&self, access_key: &str) -> S3Result<Reservation> {
        let reservation = self.0.try_reserve(&Tenant::AccessKey(access_key.into()), 1);
        reservation.map_err(|_| {
            s3_error!(
                SlowDown,
                "the access key's requests exceed its share of max_connection_count"
            )
        })
    }
}

pub(crate) struct ConnectionLimit {
    slots: Semaphore,
    waiting_slots: Semaphore,
    /// Wakes its waiters in order, so the connection that has been idle longest is evicted.
    evictions: Notify,
}

impl ConnectionLimit {
    pub fn new(max_connection_count: usize) -> Self {
        Self {
            slots: Semaphore::new(max_connection_count.min(Semaphore::MAX_PERMITS)),
            waiting_slots: Semaphore::new(MAX_WAITING_COUNT),
            evictions: Notify::new(),
        }
    }

    pub(super) fn try_acquire_slot(&self) -> Option<SemaphorePermit<'_>> {
        self.slots.try_acquire().ok()
    }

    /// Takes the slot of a connection that is idle or ends a response within `SLOT_TIMEOUT`.
    pub(super) async fn reclaim_slot(&self) -> Option<SemaphorePermit<'_>> {
        let _waiting_slot = self.waiting_slots.try_acquire().ok()?;
        let mut acquisition = std::pin::pin!(timeout(SLOT_TIMEOUT, self.slots.acquire()));
        loop {
            self.evictions.notify_one();
            if let Ok(result) = timeout(EVICTION_INTERVAL, &mut acquisition).await {
                return result.ok()?.ok();
            }
        }
    }

    pub(super) fn has_waiters(&self) -> bool {
        self.waiting_slots.available_permits() < MAX_WAITING_COUNT
    }

    /// Returns when a connection that has been idle since this call must close.
    pub(super) async fn wait_for_eviction(&self) {
        sleep(MIN_IDLE_DURATION).await;
        loop {
            self.evictions.notified().await;
            if self.has_waiters() {
                return;
            }
        }
    }
}
