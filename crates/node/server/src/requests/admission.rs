//! Admits reads and uploads by queue age, with a fair share for each hospital and operator (I17).

use coravel_admission::{FairQueue, MemoryPool, QueueLimits, QueuePermit, Reservation, Tenant};
use coravel_protocol::node::NodeFailure;
use coravel_types::Identity;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Bounds the requests that wait for the disk. Each weighs 1.
const QUEUE_LIMITS: QueueLimits = QueueLimits {
    capacity: 256,
    max_age: Duration::from_millis(250),
    min_waiting_count: 256,
};
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// The buffers of one transfer.
const TRANSFER_MEMORY_SIZE: usize = 512 << 10;

/// The queue and the memory of one kind of transfer.
pub(super) struct TransferQueue {
    queue: FairQueue,
    memory: MemoryPool,
}

pub(super) struct TransferPermit {
    queue_permit: QueuePermit,
    _memory: Reservation,
}

impl TransferQueue {
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            queue: FairQueue::new(QUEUE_LIMITS),
            memory: MemoryPool::new(memory_bytes, 4),
        }
    }

    /// `open_count` is the number of transfers that the caller attributes to the same access key.
    pub async fn admit_transfer(
        &self,
        caller: Identity,
        open_count: u32,
    ) -> Result<TransferPermit, NodeFailure> {
        let (tenant, key_usage) = (
            Tenant::from(caller),
            open_count as usize * TRANSFER_MEMORY_SIZE,
        );
        let memory = self
            .memory
            .try_reserve_for_member(&tenant, TRANSFER_MEMORY_SIZE, key_usage);
        let memory = memory.map_err(|_| NodeFailure::Busy)?;
        let queue_permit = self.queue.try_admit(&tenant, 1, Instant::now());
        let queue_permit = queue_permit.map_err(|_| NodeFailure::Busy)?;
        let start = timeout(QUEUE_TIMEOUT, queue_permit.wait_for_start());
        start.await.map_err(|_| NodeFailure::Busy)?;
        Ok(TransferPermit {
            queue_permit,
            _memory: memory,
        })
    }
}

impl TransferPermit {
    /// While the caller sets the transfer's speed, the transfer holds only memory.
    pub fn set_caller_bound(&mut self, is_bound: bool) {
        self.queue_permit.set_suspended(is_bound);
    }
}
