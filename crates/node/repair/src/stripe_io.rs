//! The I/O of a repair by stripes and of a search over them.

use crate::repairer::RepairContext;
use coravel_chain::{
    AttributedFault, BatchError, BatchEvent, ItemOutcome, ReceiveCallback, ReceivedRange, Source,
};
use coravel_protocol::node::HelperFault;
use coravel_runtime::Priority;
use coravel_types::{
    BatchItem, Digest, ProjectionHasher, SegmentDescriptor, Slot, SlotSet, WorkClass,
};
use futures::StreamExt;
use std::pin::pin;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Doubles with each retry. The sum stays far below the scheduler's `STARVATION_TIMEOUT`.
const FIRST_BUSY_DELAY: Duration = Duration::from_millis(10);
const MAX_BUSY_RETRY_COUNT: u32 = 6;

/// What one source returned for a list of stripes.
pub(crate) struct SourceReply<Block> {
    /// By stripe. Omits those that the source lacks, or did not send before a fault.
    pub blocks: Vec<(u16, Block)>,
    pub is_aborted: bool,
    pub transient_fault: Option<AttributedFault>,
}

/// Gives access to the blocks of one segment in the target's slot.
pub(crate) trait StripeIo {
    type Block;

    fn hash_block(block: &Self::Block) -> Digest;

    /// Returns the writer's digest of the projection of `slot`, which every block carries.
    fn get_projection_digest(block: &Self::Block, slot: Slot) -> Digest;

    fn list_source_slots(&self, source: Source) -> SlotSet;

    /// Fails only if the target is at fault.
    async fn fetch_blocks(
        &self,
        source: Source,
        stripes: &[u16],
    ) -> Result<SourceReply<Self::Block>, BatchError>;

    async fn read_stored_block(&self, stripe: u16) -> Result<Option<Self::Block>, BatchError>;

    /// Stores the projection only if it has the writer's digest.
    async fn commit_blocks(&self, blocks: Vec<Self::Block>) -> Result<ItemOutcome, BatchError>;

    async fn sleep_for(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    /// Returns `None` if the executor has stopped.
    async fn run_in_background<Output: Send + 'static>(
        &self,
        compute: impl FnOnce() -> Output + Send + 'static,
    ) -> Option<Output>;
}

pub(crate) struct ChainIo<'a> {
    pub context: &'a RepairContext,
    pub segment: SegmentDescriptor,
    pub class: WorkClass,
    pub build_callback: &'a (dyn Fn() -> ReceiveCallback + Sync),
}

impl StripeIo for ChainIo<'_> {
    type Block = ReceivedRange;

    fn hash_block(block: &ReceivedRange) -> Digest {
        ProjectionHasher::hash_block(block.get_blocks())
    }

    fn get_projection_digest(block: &ReceivedRange, slot: Slot) -> Digest {
        block.get_digests().get_digest(slot)
    }

    fn list_source_slots(&self, source: Source) -> SlotSet {
        self.context.list_source_slots(source)
    }

    async fn fetch_blocks(
        &self,
        source: Source,
        stripes: &[u16],
    ) -> Result<SourceReply<ReceivedRange>, BatchError> {
        let items = stripes.iter().map(|&stripe| BatchItem {
            segment: self.segment,
            stripes: stripe..stripe + 1,
        });
        let mut reply = SourceReply {
            blocks: Vec::new(),
            is_aborted: false,
            transient_fault: None,
        };
        let RepairContext { chain, config, .. } = self.context;
        let (started_at, callback) = (Instant::now(), (self.build_callback)());
        let mut events = pin!(chain.run_batch(source, items.collect(), self.class, None, callback));
        while let Some(event) = events.next().await {
            match event {
                BatchEvent::ItemFinished {
                    index,
                    outcome: ItemOutcome::Received(block),
                } => reply.blocks.push((stripes[index], block)),
                BatchEvent::ItemFinished { .. } => {}
                BatchEvent::Aborted(BatchError::Source(fault)) => {
                    reply.is_aborted = true;
                    reply.transient_fault =
                        is_transient(fault.fault, started_at.elapsed(), config.stall_timeout)
                            .then_some(fault);
                }
                BatchEvent::Aborted(error) => return Err(error),
            }
        }
        Ok(reply)
    }

    async fn read_stored_block(&self, stripe: u16) -> Result<Option<ReceivedRange>, BatchError> {
        let chain = &self.context.chain;
        chain
            .read_stored_stripe(self.segment, stripe, self.class)
            .await
    }

    async fn commit_blocks(&self, blocks: Vec<ReceivedRange>) -> Result<ItemOutcome, BatchError> {
        let chain = &self.context.chain;
        chain.commit_ranges(self.segment, blocks, self.class).await
    }

    async fn run_in_background<Output: Send + 'static>(
        &self,
        compute: impl FnOnce() -> Output + Send + 'static,
    ) -> Option<Output> {
        let (sender, receiver) = oneshot::channel();
        let task = async move { drop(sender.send(compute())) };
        let _task = self.context.spawn_task(Priority::Background, task);
        receiver.await.ok()
    }
}

/// Repeats the request while `source` is busy, because a search has too many requests to restart
/// after one refusal. `retry_count` counts the retries since any source last served a request.
pub(crate) async fn fetch_with_retries<Io: StripeIo>(
    io: &Io,
    source: Source,
    stripes: &[u16],
    retry_count: &mut u32,
) -> Result<SourceReply<Io::Block>, BatchError> {
    loop {
        let reply = io.fetch_blocks(source, stripes).await?;
        if !reply.is_aborted && !reply.blocks.is_empty() {
            *retry_count = 0;
        }
        let is_busy = reply
            .transient_fault
            .is_some_and(|fault| fault.fault == HelperFault::Busy);
        if !is_busy || *retry_count >= MAX_BUSY_RETRY_COUNT {
            return Ok(reply);
        }
        io.sleep_for(FIRST_BUSY_DELAY * (1 << *retry_count)).await;
        *retry_count += 1;
    }
}

/// Returns whether the `fault` that ended a batch after `duration` may end by itself. A stall is
/// also `Refused`, and only its duration tells it from a refusal.
fn is_transient(fault: HelperFault, duration: Duration, stall_timeout: Duration) -> bool {
    match fault {
        HelperFault::Busy | HelperFault::Unreachable => true,
        HelperFault::Refused => duration >= stall_timeout,
        HelperFault::NoProjection => false,
    }
}

/// Returns the fault to report to the scheduler. `Unreachable` is the last choice, because it makes
/// the segment unrecoverable, which a busy or stalled source may still refute.
pub(crate) fn select_fault(
    earlier: Option<AttributedFault>,
    later: Option<AttributedFault>,
) -> Option<AttributedFault> {
    earlier
        .into_iter()
        .chain(later)
        .max_by_key(|fault| fault.fault != HelperFault::Unreachable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_is_transient_only_if_it_is_a_stall() {
        let timeout = Duration::from_secs(20);
        assert!(!is_transient(HelperFault::Refused, timeout / 100, timeout));
        assert!(is_transient(HelperFault::Refused, timeout, timeout));
        assert!(is_transient(HelperFault::Busy, Duration::ZERO, timeout));
        assert!(!is_transient(HelperFault::NoProjection, timeout, timeout));
    }
}
