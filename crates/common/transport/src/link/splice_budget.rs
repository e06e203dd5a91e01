//! Bounds the buffers of an endpoint's spliced chunks, which stay allocated until their receipt.

use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The capacity of the largest chunk's buffer.
const CHUNK_BUFFER_SIZE: usize = 320 << 10;
/// 160 MiB, or 130 MiB of default data messages.
const MAX_CHUNK_COUNT: usize = 512;

/// One permit per chunk. A chunk without one is copied into the socket.
pub(crate) struct SpliceBudget(Arc<Semaphore>);

impl Default for SpliceBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_CHUNK_COUNT)))
    }
}

impl SpliceBudget {
    pub fn try_acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_owned().ok()
    }

    /// Lowers the unused budget to at most `max_size` bytes, and returns the remaining bytes.
    pub fn limit_size(&self, max_size: usize) -> usize {
        let max_count = max_size / CHUNK_BUFFER_SIZE;
        let excess_count = self.0.available_permits().saturating_sub(max_count);
        self.0.forget_permits(excess_count);
        self.0.available_permits() * CHUNK_BUFFER_SIZE
    }
}
