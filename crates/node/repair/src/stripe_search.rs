//! Restores a projection whose sources have wrong bytes under valid checksums in different stripes.
//!
//! Only the digest of the whole projection identifies the correct blocks, so the target tests
//! combinations of them. It receives only blocks of its own slot, as in any other attempt.

use crate::stripe_io::{StripeIo, fetch_with_retries, select_fault};
use crate::stripe_repair::restore_by_stripes;
use coravel_chain::{AttributedFault, BatchError, ItemOutcome, Source};
use coravel_types::{Digest, ProjectionHasher, ROW_COUNT, SegmentDescriptor, Slot, SlotSet};

/// Every source is asked for this many stripes before the next ones.
const CHUNK_STRIPE_COUNT: usize = 8;
/// Limits the depth of the recursion, and the number of candidates.
const MAX_AMBIGUOUS_STRIPE_COUNT: usize = 256;
/// A step selects one candidate, or hashes one block's hash.
const MAX_STEP_COUNT: usize = 1 << 21;

/// One of the different blocks that the sources have for a stripe.
struct Candidate {
    hash: Digest,
    /// One bit per source that has this block.
    source_mask: u32,
    /// The slots of those sources.
    slots: SlotSet,
}

/// Keeps only the blocks' hashes during the search, and then fetches the selected blocks again.
/// If no combination within the limits has the writer's digest, it returns the fault of a source
/// that was busy, unreachable or stalled. Otherwise it returns `DigestMismatch` if no combination
/// remains, and `Undecided` if one may.
pub(crate) async fn restore_by_search<Io: StripeIo>(
    io: &Io,
    segment: SegmentDescriptor,
    slot: Slot,
    sources: &[Source],
) -> Result<ItemOutcome, BatchError> {
    let indexes = Vec::from_iter(0..segment.geometry.get_stripe_count() as u16);
    let (mut stripes, mut ambiguous_count, mut failed_sources) = (Vec::new(), 0, Vec::new());
    let (mut expected, mut transient_fault, mut retry_count) = (None, None, 0);
    for chunk in indexes.chunks(CHUNK_STRIPE_COUNT) {
        let mut candidates: Vec<_> = chunk.iter().map(|_| Vec::new()).collect();
        let mut add_block = |stripe: u16, block: Io::Block, source_index: usize, slots| {
            expected = Some(Io::get_projection_digest(&block, slot));
            let candidate = Candidate {
                hash: Io::hash_block(&block),
                source_mask: 1 << source_index,
                slots,
            };
            add_candidate(&mut candidates[usize::from(stripe - chunk[0])], candidate);
        };
        for (source_index, &source) in sources.iter().enumerate() {
            if failed_sources.contains(&source) {
                continue;
            }
            let slots = io.list_source_slots(source);
            let reply = fetch_with_retries(io, source, chunk, &mut retry_count).await?;
            failed_sources.extend(reply.is_aborted.then_some(source));
            transient_fault = select_fault(transient_fault, reply.transient_fault);
            for (stripe, block) in reply.blocks {
                add_block(stripe, block, source_index, slots);
            }
        }
        for &stripe in chunk {
            // The stored copy is one more source, and the others may suffice if it is unreadable.
            if let Ok(Some(block)) = io.read_stored_block(stripe).await {
                add_block(stripe, block, sources.len(), SlotSet::from_iter([slot]));
            }
        }
        for mut candidates in candidates {
            discard_refuted_candidates(&mut candidates);
            ambiguous_count += usize::from(candidates.len() > 1);
            if candidates.is_empty() {
                return build_failure(transient_fault, ItemOutcome::DigestMismatch);
            } else if ambiguous_count > MAX_AMBIGUOUS_STRIPE_COUNT {
                return build_failure(transient_fault, ItemOutcome::Undecided);
            }
            stripes.push(candidates);
        }
    }
    let hasher = ProjectionHasher::new(segment.to_header(slot));
    let expected = expected.expect("every stripe has a candidate");
    let search = io.run_in_background(move || select_blocks(stripes, hasher, expected));
    let selection = match search.await.unwrap_or(Err(ItemOutcome::Undecided)) {
        Ok(selection) => selection,
        Err(outcome) => return build_failure(transient_fault, outcome),
    };
    let hashes = Vec::from_iter(selection.iter().map(|candidate| candidate.hash));
    let source_mask = selection
        .iter()
        .fold(0, |mask, candidate| mask | candidate.source_mask);
    let source_indexes = (0..sources.len()).filter(|index| source_mask & (1 << index) != 0);
    let mut sources = Vec::from_iter(source_indexes.map(|index| sources[index]));
    sources.sort_by_key(|source| failed_sources.contains(source));
    let outcome = restore_by_stripes(io, segment, slot, &sources, Some(&hashes)).await?;
    outcome.map_or_else(
        || build_failure(transient_fault, ItemOutcome::DigestMismatch),
        Ok,
    )
}

fn build_failure(
    transient_fault: Option<AttributedFault>,
    outcome: ItemOutcome,
) -> Result<ItemOutcome, BatchError> {
    transient_fault.map_or(Ok(outcome), |fault| Err(BatchError::Source(fault)))
}

fn add_candidate(candidates: &mut Vec<Candidate>, candidate: Candidate) {
    match candidates
        .iter_mut()
        .find(|known| known.hash == candidate.hash)
    {
        Some(equal) => {
            equal.source_mask |= candidate.source_mask;
            equal.slots = equal.slots.iter().chain(candidate.slots.iter()).collect();
        }
        None => candidates.push(candidate),
    }
}

/// A block with which five slots are consistent is correct, unless two of them have matching errors.
fn discard_refuted_candidates(candidates: &mut Vec<Candidate>) {
    let is_confirmed = |candidate: &Candidate| candidate.slots.count_slots() > ROW_COUNT;
    if candidates.iter().any(is_confirmed) {
        candidates.retain(is_confirmed);
    }
}

/// Returns one candidate per stripe, such that `hasher` yields `expected` for them.
fn select_blocks(
    stripes: Vec<Vec<Candidate>>,
    hasher: ProjectionHasher,
    expected: Digest,
) -> Result<Vec<Candidate>, ItemOutcome> {
    let ambiguous = Vec::from_iter((0..stripes.len()).filter(|&index| stripes[index].len() > 1));
    let mut search = Search {
        stripes: &stripes,
        hasher,
        expected,
        selection: vec![0; stripes.len()],
        step_count: 0,
    };
    // Damage is usually contiguous, so the combinations with few changes of source go first.
    if !(0..=ambiguous.len()).any(|count| search.find_selection(&ambiguous, u32::MAX, count)) {
        return Err(match search.step_count > MAX_STEP_COUNT {
            true => ItemOutcome::Undecided,
            false => ItemOutcome::DigestMismatch,
        });
    }
    let selection = search.selection.into_iter().zip(stripes);
    Ok(selection
        .map(|(index, mut candidates)| candidates.swap_remove(index))
        .collect())
}

struct Search<'a> {
    stripes: &'a [Vec<Candidate>],
    hasher: ProjectionHasher,
    expected: Digest,
    /// The index of a candidate per stripe.
    selection: Vec<usize>,
    step_count: usize,
}

impl Search<'_> {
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
mod tests;
