//! Restores a projection whose sources have wrong bytes under valid checksums in different stripes.
//!
//! Only the digest of the whole projection identifies the correct blocks, so the target tests
//! combinations of them. It receives only blocks of its own slot, as in any other attempt.

use crate::repairer::RepairContext;
use coravel_chain::{BatchError, BatchEvent, ItemOutcome, ReceiveCallback, ReceivedRange, Source};
use coravel_runtime::Priority;
use coravel_types::{
    BatchItem, Digest, ProjectionHasher, ROW_COUNT, SegmentDescriptor, Slot, SlotSet, WorkClass,
};
use futures::StreamExt;
use std::pin::pin;
use tokio::sync::oneshot;

/// Every source is asked for this many stripes before the next ones.
const CHUNK_STRIPE_COUNT: usize = 8;
/// Limit on the blocks beyond one per stripe. It holds a projection of the default segment size.
const MAX_ALTERNATIVE_BYTES: usize = 4608 << 10;
/// Limits the depth of the recursion.
const MAX_AMBIGUOUS_STRIPE_COUNT: usize = 256;
/// A step selects one candidate, or hashes one block's hash.
const MAX_STEP_COUNT: usize = 1 << 21;

/// One of the different blocks that the sources have for a stripe.
struct Candidate<Block> {
    block: Block,
    hash: Digest,
    /// One bit per source that has this block.
    source_mask: u32,
    /// The slots of those sources.
    slots: SlotSet,
}

/// Returns `DigestMismatch` if no combination within the limits has the writer's digest.
pub(crate) async fn restore_by_search(
    context: &RepairContext,
    segment: SegmentDescriptor,
    slot: Slot,
    sources: &[Source],
    class: WorkClass,
    build_callback: impl Fn() -> ReceiveCallback,
) -> Result<ItemOutcome, BatchError> {
    let indexes = Vec::from_iter(0..segment.geometry.get_stripe_count() as u16);
    let (mut stripes, mut alternative_bytes, mut failed_sources) = (Vec::new(), 0, Vec::new());
    for chunk in indexes.chunks(CHUNK_STRIPE_COUNT) {
        let mut candidates: Vec<_> = chunk.iter().map(|_| Vec::new()).collect();
        let mut add_block = |index: usize, block: ReceivedRange, source_index: usize, slots| {
            let candidate = Candidate {
                hash: ProjectionHasher::hash_block(block.get_blocks()),
                block,
                source_mask: 1 << source_index,
                slots,
            };
            add_candidate(&mut candidates[index], candidate);
        };
        for (source_index, &source) in sources.iter().enumerate() {
            if failed_sources.contains(&source) {
                continue;
            }
            let slots = context.list_source_slots(source);
            let items = chunk.iter().map(|&stripe| BatchItem {
                segment,
                stripes: stripe..stripe + 1,
            });
            let chain = &context.chain;
            let mut events =
                pin!(chain.run_batch(source, items.collect(), class, build_callback()));
            while let Some(event) = events.next().await {
                match event {
                    BatchEvent::ItemFinished {
                        index,
                        outcome: ItemOutcome::Received(block),
                    } => add_block(index, block, source_index, slots),
                    BatchEvent::ItemFinished { .. } => {}
                    BatchEvent::Aborted(BatchError::Source(_)) => failed_sources.push(source),
                    BatchEvent::Aborted(error) => return Err(error),
                }
            }
        }
        for (index, &stripe) in chunk.iter().enumerate() {
            // The stored copy is one more source, and the others may suffice if it is unreadable.
            if let Ok(Some(block)) = context
                .chain
                .read_stored_stripe(segment, stripe, class)
                .await
            {
                add_block(index, block, sources.len(), SlotSet::from_iter([slot]));
            }
        }
        for mut candidates in candidates {
            discard_refuted_candidates(&mut candidates);
            let alternatives = candidates.iter().skip(1);
            alternative_bytes += alternatives
                .map(|it| it.block.get_blocks().len())
                .sum::<usize>();
            if candidates.is_empty() || alternative_bytes > MAX_ALTERNATIVE_BYTES {
                return Ok(ItemOutcome::DigestMismatch);
            }
            stripes.push(candidates);
        }
    }
    let expected = stripes[0][0].block.get_digests().get_digest(slot);
    let hasher = ProjectionHasher::new(segment.to_header(slot));
    let (sender, receiver) = oneshot::channel();
    let _task = context.spawn_task(Priority::Background, async move {
        drop(sender.send(select_blocks(stripes, hasher, expected)));
    });
    match receiver.await {
        Ok(Some(blocks)) => context.chain.commit_ranges(segment, blocks, class).await,
        Ok(None) | Err(_) => Ok(ItemOutcome::DigestMismatch),
    }
}

fn add_candidate<Block>(candidates: &mut Vec<Candidate<Block>>, candidate: Candidate<Block>) {
    match candidates.iter_mut().find(|it| it.hash == candidate.hash) {
        Some(equal) => {
            equal.source_mask |= candidate.source_mask;
            equal.slots = equal.slots.iter().chain(candidate.slots.iter()).collect();
        }
        None => candidates.push(candidate),
    }
}

/// A block with which five slots are consistent is correct, unless two of them have matching errors.
fn discard_refuted_candidates<Block>(candidates: &mut Vec<Candidate<Block>>) {
    let is_confirmed = |it: &Candidate<Block>| it.slots.count_slots() > ROW_COUNT;
    if candidates.iter().any(is_confirmed) {
        candidates.retain(is_confirmed);
    }
}

/// Returns one block per stripe, such that `hasher` yields `expected` for them.
fn select_blocks<Block>(
    stripes: Vec<Vec<Candidate<Block>>>,
    hasher: ProjectionHasher,
    expected: Digest,
) -> Option<Vec<Block>> {
    let ambiguous = Vec::from_iter((0..stripes.len()).filter(|&index| stripes[index].len() > 1));
    if ambiguous.len() > MAX_AMBIGUOUS_STRIPE_COUNT {
        return None;
    }
    let mut search = Search {
        stripes: &stripes,
        hasher,
        expected,
        selection: vec![0; stripes.len()],
        step_count: 0,
    };
    // Damage is usually contiguous, so the combinations with few changes of source go first.
    (0..=ambiguous.len()).find(|&count| search.find_selection(&ambiguous, u32::MAX, count))?;
    let selection = search.selection.into_iter().zip(stripes);
    Some(
        selection
            .map(|(index, mut it)| it.swap_remove(index).block)
            .collect(),
    )
}

struct Search<'a, Block> {
    stripes: &'a [Vec<Candidate<Block>>],
    hasher: ProjectionHasher,
    expected: Digest,
    /// The index of a candidate per stripe.
    selection: Vec<usize>,
    step_count: usize,
}

impl<Block> Search<'_, Block> {
    /// Tests the selections for the stripes in `remaining` that continue with a source in
    /// `source_mask` and change the source `change_count` times.
    fn find_selection(
        &mut self,
        remaining: &[usize],
        source_mask: u32,
        change_count: usize,
    ) -> bool {
        self.step_count += 1;
        if self.step_count > MAX_STEP_COUNT || change_count > remaining.len() {
            return false;
        }
        let Some((&stripe, remaining)) = remaining.split_first() else {
            self.step_count += self.stripes.len();
            let mut hasher = self.hasher.clone();
            for (candidates, &index) in self.stripes.iter().zip(&self.selection) {
                hasher.add_block_hash(candidates[index].hash);
            }
            return hasher.compute_digest() == self.expected;
        };
        let mut candidates = self.stripes[stripe].iter().enumerate();
        candidates.any(|(index, candidate)| {
            self.selection[stripe] = index;
            match source_mask & candidate.source_mask {
                0 if change_count == 0 => false,
                0 => self.find_selection(remaining, candidate.source_mask, change_count - 1),
                common_mask => self.find_selection(remaining, common_mask, change_count),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{Geometry, ProjectionHeader, SegmentId};

    /// Returns whether slot 0 restores its 64 stripes. `get_wrong_slot` returns the slot with wrong
    /// bytes in a stripe.
    fn run_search(empty_slot: Option<usize>, get_wrong_slot: impl Fn(u8) -> Option<usize>) -> bool {
        let chains = (1..6).map(|omitted| (1..6).filter(|&it| it != omitted).collect());
        let mut sources: Vec<Vec<usize>> = chains.chain([vec![0]]).collect();
        sources.retain(|slots| empty_slot.is_none_or(|it| !slots.contains(&it)));
        let hasher = ProjectionHasher::new(ProjectionHeader {
            segment: SegmentId::from_bytes([0; _]),
            slot: Slot::ALL[0],
            geometry: Geometry::from_sizes(4096, 1, 1).unwrap(),
        });
        let (mut writer, mut stripes) = (hasher.clone(), Vec::new());
        for stripe in 0..64 {
            writer.add_block(&[stripe, 0]);
            let mut candidates = Vec::new();
            for (index, slots) in sources.iter().enumerate() {
                let is_wrong = get_wrong_slot(stripe).is_some_and(|it| slots.contains(&it));
                let block = [stripe, u8::from(is_wrong) * (index as u8 + 1)];
                let candidate = Candidate {
                    block,
                    hash: ProjectionHasher::hash_block(&block),
                    source_mask: 1 << index,
                    slots: slots.iter().map(|&it| Slot::ALL[it]).collect(),
                };
                add_candidate(&mut candidates, candidate);
            }
            discard_refuted_candidates(&mut candidates);
            stripes.push(candidates);
        }
        select_blocks(stripes, hasher, writer.compute_digest())
            .inspect(|blocks| assert_eq!(*blocks, Vec::from_iter((0..64).map(|it| [it, 0]))))
            .is_some()
    }

    #[test]
    fn empty_target_combines_the_chains_that_omit_each_wrong_block() {
        assert!(run_search(Some(0), |stripe| (stripe < 6)
            .then_some(1 + stripe as usize % 2)));
    }

    #[test]
    fn damaged_target_combines_its_copy_with_the_only_chain() {
        assert!(run_search(Some(5), |stripe| (stripe < 14)
            .then_some(stripe as usize % 2)));
        assert!(run_search(Some(5), |stripe| Some(
            (20..45).contains(&stripe).into()
        )));
    }

    #[test]
    fn six_projections_identify_one_wrong_block_in_every_stripe() {
        assert!(run_search(None, |stripe| Some(stripe as usize % 6)));
    }

    #[test]
    #[should_panic = "known issue"]
    fn many_interleaved_wrong_stripes_are_restored() {
        let is_restored = run_search(Some(5), |stripe| Some(stripe as usize % 2));
        assert!(
            is_restored,
            "known issue: the search ends at MAX_STEP_COUNT"
        );
    }
}
