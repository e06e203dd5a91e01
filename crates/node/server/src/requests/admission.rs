//! Admits reads and uploads by queue age, with a fair share for each hospital and operator (I17).

use coravel_admission::{FairQueue, MemoryPool, QueueLimits, QueuePermit, Reservation, Tenant};
use coravel_protocol::node::NodeFailure;
use coravel_types::{Identity, SegmentId};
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
/// A waiting upload of the lowest priority needs this part of the memory to spare. A fast node fills
/// its memory before its queue is old, and must then refuse the same uploads as the other nodes.
const PRIORITY_MARGIN_DIVISOR: usize = 4;

/// The queue and the memory of one kind of transfer.
pub(super) struct TransferQueue {
    queue: FairQueue,
    memory: MemoryPool,
    max_priority_margin: usize,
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
            max_priority_margin: memory_bytes / PRIORITY_MARGIN_DIVISOR,
        }
    }

    pub async fn admit_read(&self, caller: Identity) -> Result<TransferPermit, NodeFailure> {
        self.admit_transfer(caller, 0, 0, 0).await
    }

    /// `open_count` is the number of uploads that the caller attributes to the same access key.
    /// Returns `None` if `closure` completes while the upload waits, as its stream's does.
    pub async fn admit_upload(
        &self,
        caller: Identity,
        segment: SegmentId,
        open_count: u32,
        closure: impl Future<Output = ()>,
    ) -> Result<Option<TransferPermit>, NodeFailure> {
        let priority = compute_upload_priority(segment);
        let margin =
            self.max_priority_margin / usize::from(u8::MAX) * usize::from(u8::MAX - priority);
        tokio::select! {
            biased;
            result = self.admit_transfer(caller, priority, margin, open_count) => result.map(Some),
            () = closure => Ok(None),
        }
    }

    /// A transfer that has to wait is refused unless `margin` more bytes could be reserved.
    async fn admit_transfer(
        &self,
        caller: Identity,
        priority: u8,
        margin: usize,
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
        let queue_permit = self
            .queue
            .try_admit_with_priority(&tenant, priority, Instant::now());
        let queue_permit = queue_permit.map_err(|_| NodeFailure::Busy)?;
        if !queue_permit.has_started() && self.memory.try_reserve(&tenant, margin).is_err() {
            return Err(NodeFailure::Busy);
        }
        let start = timeout(QUEUE_TIMEOUT, queue_permit.wait_for_start());
        let Ok(Ok(())) = start.await else {
            return Err(NodeFailure::Busy);
        };
        Ok(TransferPermit {
            queue_permit,
            _memory: memory,
        })
    }
}

/// An upload needs five of its six nodes, so all must derive the same priority. A multiplicative hash
/// spreads the consecutive counters of a lease evenly.
fn compute_upload_priority(segment: SegmentId) -> u8 {
    const GOLDEN_RATIO: u32 = 0x9e37_79b9;
    segment.counter.wrapping_mul(GOLDEN_RATIO).to_be_bytes()[0] ^ segment.lease.0[0]
}

impl TransferPermit {
    /// While the caller sets the transfer's speed, the transfer holds only memory.
    pub fn set_caller_bound(&mut self, is_bound: bool) {
        self.queue_permit.set_suspended(is_bound);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{GatewayId, HospitalId};
    use futures::FutureExt;
    use futures::future::{BoxFuture, pending};
    use std::future::ready;

    const CALLER: Identity = Identity::Gateway(GatewayId {
        hospital: HospitalId(1),
        index: 0,
    });

    type Admission<'a> = BoxFuture<'a, Result<Option<TransferPermit>, NodeFailure>>;

    fn build_segment_id(counter: u32) -> SegmentId {
        SegmentId {
            counter,
            ..SegmentId::from_bytes([0; _])
        }
    }

    fn start_upload(queue: &TransferQueue, counter: u32) -> Admission<'_> {
        let admission = queue.admit_upload(CALLER, build_segment_id(counter), 0, pending());
        tokio::task::unconstrained(admission).boxed()
    }

    /// Returns the running uploads, and `waiting_count` others.
    fn fill_queue(
        queue: &TransferQueue,
        waiting_count: usize,
    ) -> (Vec<TransferPermit>, Vec<Admission<'_>>) {
        let (mut running, mut waiting) = (Vec::new(), Vec::new());
        while running.len() + waiting.len() < QUEUE_LIMITS.capacity + waiting_count {
            let mut admission = start_upload(queue, 0);
            match (&mut admission).now_or_never() {
                Some(result) => running.extend(result.unwrap()),
                None => waiting.push(admission),
            }
        }
        (running, waiting)
    }

    #[tokio::test(start_paused = true)]
    async fn longer_queue_refuses_a_superset_of_the_same_uploads() {
        let list_refusals = async |waiting_count| {
            let queue = TransferQueue::new(1 << 30);
            let _uploads = fill_queue(&queue, waiting_count);
            tokio::time::advance(Duration::from_secs(1)).await;
            let is_refused =
                |&counter: &u32| start_upload(&queue, counter).now_or_never().is_some();
            Vec::from_iter((0..1000).filter(is_refused))
        };
        assert_eq!(list_refusals(255).await, [0_u32; 0]);
        let (shorter, longer) = (list_refusals(500).await, list_refusals(524).await);
        assert!((450..500).contains(&shorter.len()), "{}", shorter.len());
        assert!((500..550).contains(&longer.len()), "{}", longer.len());
        assert!(shorter.iter().all(|counter| longer.contains(counter)));
    }

    #[tokio::test(start_paused = true)]
    async fn young_queue_that_fills_the_memory_refuses_by_priority() {
        let queue = TransferQueue::new(1 << 30);
        let _running = fill_queue(&queue, 0);
        let mut waiting = Vec::new();
        let mut list_refusals = |waiting_count| {
            for counter in (0..).filter(|&it| compute_upload_priority(build_segment_id(it)) > 250) {
                if waiting.len() == waiting_count {
                    break;
                }
                waiting.push(start_upload(&queue, counter));
                assert!(waiting.last_mut().unwrap().now_or_never().is_none());
            }
            let is_refused =
                |&counter: &u32| start_upload(&queue, counter).now_or_never().is_some();
            Vec::from_iter((0..1000).filter(is_refused))
        };
        assert_eq!(list_refusals(800), [0_u32; 0]);
        let (shorter, longer) = (list_refusals(1100), list_refusals(1150));
        assert!((400..500).contains(&shorter.len()), "{}", shorter.len());
        assert!((500..600).contains(&longer.len()), "{}", longer.len());
        assert!(shorter.iter().all(|counter| longer.contains(counter)));
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_upload_is_dropped_only_if_it_has_to_wait() {
        let queue = TransferQueue::new(1 << 30);
        let admit_abandoned = || queue.admit_upload(CALLER, build_segment_id(0), 0, ready(()));
        assert!(matches!(admit_abandoned().await, Ok(Some(_))));
        let _uploads = fill_queue(&queue, 0);
        assert!(matches!(admit_abandoned().await, Ok(None)));
    }
}
