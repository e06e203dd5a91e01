//! Restores a projection stripe by stripe, when no four whole projections are intact.

use crate::repairer::RepairContext;
use coravel_chain::{
    BatchError, BatchEvent, ItemOutcome, MAX_BATCH_ITEM_COUNT, MAX_BATCH_SIZE, ReceiveCallback,
    Source,
};
use coravel_protocol::node::HelperFault;
use coravel_types::{BatchItem, SegmentDescriptor, Slot, WorkClass};
use futures::StreamExt;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;
use tokio::time::Instant;

/// Returns whether the `fault` that ended a batch after `duration` may end by itself. A stall is
/// also `Refused`, and only its duration tells it from a refusal.
fn is_transient(fault: HelperFault, duration: Duration, stall_timeout: Duration) -> bool {
    match fault {
        HelperFault::Busy | HelperFault::Unreachable => true,
        HelperFault::Refused => duration >= stall_timeout,
        HelperFault::NoProjection => false,
    }
}

/// Takes each stripe from the first of `sources` that has it, or else from the target's damaged
/// copy, and commits the projection. Returns `None` if some stripe is in neither, and the fault if a
/// source that may have it was busy, unreachable or stalled.
pub(crate) async fn restore_by_stripes(
    context: &RepairContext,
    segment: SegmentDescriptor,
    slot: Slot,
    sources: &[Source],
    class: WorkClass,
    build_callback: impl Fn() -> ReceiveCallback,
) -> Result<Option<ItemOutcome>, BatchError> {
    let (geometry, stall_timeout) = (segment.geometry, context.config.stall_timeout);
    let stripe_count = geometry.get_stripe_count();
    let block_sizes = (0..stripe_count).map(|stripe| geometry.get_block_size(slot, stripe));
    let chunk_size = MAX_BATCH_SIZE as usize / block_sizes.max().unwrap_or(1);
    let later_stripes: Vec<u16> = (1..stripe_count as u16).collect();
    // The small first stripe goes alone: most segments that get here lack whole projections.
    let chunks =
        std::iter::once(&[0][..]).chain(later_stripes.chunks(chunk_size.min(MAX_BATCH_ITEM_COUNT)));
    let mut ranges = Vec::new();
    for chunk in chunks {
        let mut missing: BTreeSet<u16> = chunk.iter().copied().collect();
        let mut transient_fault = None;
        for &source in sources {
            if missing.is_empty() {
                break;
            }
            let stripes = Vec::from_iter(missing.iter().copied());
            let items = stripes.iter().map(|&stripe| BatchItem {
                segment,
                stripes: stripe..stripe + 1,
            });
            let started_at = Instant::now();
            let mut events = pin!(context.chain.run_batch(
                source,
                items.collect(),
                class,
                build_callback()
            ));
            while let Some(event) = events.next().await {
                match event {
                    BatchEvent::ItemFinished {
                        index,
                        outcome: ItemOutcome::Received(range),
                    } => {
                        missing.remove(&stripes[index]);
                        ranges.push(range);
                    }
                    BatchEvent::Aborted(BatchError::Source(fault))
                        if is_transient(fault.fault, started_at.elapsed(), stall_timeout) =>
                    {
                        transient_fault = Some(BatchError::Source(fault))
                    }
                    BatchEvent::ItemFinished { .. }
                    | BatchEvent::Aborted(BatchError::Source(_)) => {}
                    BatchEvent::Aborted(error) => return Err(error),
                }
            }
        }
        // The stored copy is the last resort, because it may be wrong under valid checksums.
        for stripe in missing {
            match context
                .chain
                .read_stored_stripe(segment, stripe, class)
                .await?
            {
                Some(range) => ranges.push(range),
                None => return transient_fault.map_or(Ok(None), Err),
            }
        }
    }
    context
        .chain
        .commit_ranges(segment, ranges, class)
        .await
        .map(Some)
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
