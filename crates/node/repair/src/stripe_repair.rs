//! Restores a projection stripe by stripe, when no four whole projections are intact.

use crate::stripe_io::{StripeIo, fetch_with_retries, select_fault};
use coravel_chain::{BatchError, ItemOutcome, MAX_BATCH_ITEM_COUNT, MAX_BATCH_SIZE, Source};
use coravel_types::{Digest, SegmentDescriptor, Slot};
use std::collections::BTreeSet;

/// Takes each stripe from the first of `sources` that has it, or else from the target's damaged
/// copy, and commits the projection. Returns `None` if some stripe is in neither, and the fault if a
/// source that may have it was busy, unreachable or stalled. With `expected_hashes`, one per stripe,
/// a block with another hash counts as missing, and a busy source is retried.
pub(crate) async fn restore_by_stripes<Io: StripeIo>(
    io: &Io,
    segment: SegmentDescriptor,
    slot: Slot,
    sources: &[Source],
    expected_hashes: Option<&[Digest]>,
) -> Result<Option<ItemOutcome>, BatchError> {
    let geometry = segment.geometry;
    let stripe_count = geometry.get_stripe_count();
    let block_sizes = (0..stripe_count).map(|stripe| geometry.get_block_size(slot, stripe));
    let chunk_size = MAX_BATCH_SIZE as usize / block_sizes.max().unwrap_or(1);
    let later_stripes: Vec<u16> = (1..stripe_count as u16).collect();
    // The small first stripe goes alone: most segments that get here lack whole projections.
    let chunks =
        std::iter::once(&[0][..]).chain(later_stripes.chunks(chunk_size.min(MAX_BATCH_ITEM_COUNT)));
    let is_expected = |stripe: u16, block: &Io::Block| {
        expected_hashes.is_none_or(|hashes| hashes[usize::from(stripe)] == Io::hash_block(block))
    };
    let (mut ranges, mut retry_count) = (Vec::new(), 0);
    for chunk in chunks {
        let mut missing: BTreeSet<u16> = chunk.iter().copied().collect();
        let mut transient_fault = None;
        for &source in sources {
            if missing.is_empty() {
                break;
            }
            let stripes = Vec::from_iter(missing.iter().copied());
            let reply = match expected_hashes {
                Some(_) => fetch_with_retries(io, source, &stripes, &mut retry_count).await?,
                None => io.fetch_blocks(source, &stripes).await?,
            };
            transient_fault = select_fault(transient_fault, reply.transient_fault);
            for (stripe, range) in reply.blocks {
                if is_expected(stripe, &range) {
                    missing.remove(&stripe);
                    ranges.push(range);
                }
            }
        }
        // The stored copy is the last resort, because it may be wrong under valid checksums.
        for stripe in missing {
            match io.read_stored_block(stripe).await? {
                Some(range) if is_expected(stripe, &range) => ranges.push(range),
                _ => {
                    return transient_fault
                        .map_or(Ok(None), |fault| Err(BatchError::Source(fault)));
                }
            }
        }
    }
    io.commit_blocks(ranges).await.map(Some)
}
