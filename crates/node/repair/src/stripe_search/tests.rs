//! Repairs of slot 0 from simulated helpers. Operator `n` has slot `n`.

use super::*;
use crate::stripe_io::SourceReply;
use coravel_protocol::node::HelperFault::{self, Busy, Refused, Unreachable};
use coravel_types::{Geometry, NodeId, OperatorId, SegmentId};
use futures::FutureExt;
use std::cell::Cell;
use std::time::Duration;

const STRIPE_COUNT: u8 = 64;
const TARGET_SLOT: Slot = Slot::ALL[0];
/// The requests to five chains before the selection.
const SEARCH_REQUEST_COUNT: usize = 5 * STRIPE_COUNT as usize / CHUNK_STRIPE_COUNT;

/// The stripe's index, and an error that is 0 in the writer's block.
type Block = [u8; 2];

struct MockIo<'a> {
    empty_slot: Option<usize>,
    /// Takes a stripe and a slot.
    is_wrong: &'a dyn Fn(u8, usize) -> bool,
    /// Takes a request's index and its chain's slots, and returns a transient fault.
    get_fault: &'a dyn Fn(usize, &[usize]) -> Option<HelperFault>,
    request_count: Cell<usize>,
    total_delay: Cell<Duration>,
}

fn build_segment() -> SegmentDescriptor {
    let mut geometries = (1..).map(|count| Geometry::from_sizes(4096, count * 1024, 1).unwrap());
    SegmentDescriptor {
        id: SegmentId::from_bytes([0; _]),
        geometry: geometries
            .find(|geometry| geometry.get_stripe_count() == usize::from(STRIPE_COUNT))
            .unwrap(),
        digest_root: Digest([0; _]),
    }
}

fn list_slots(source: Source) -> Vec<usize> {
    Vec::from_iter(
        source
            .list_nodes()
            .iter()
            .map(|node| node.operator.0 as usize),
    )
}

impl<'a> MockIo<'a> {
    fn new(empty_slot: Option<usize>, is_wrong: &'a dyn Fn(u8, usize) -> bool) -> Self {
        Self {
            empty_slot,
            is_wrong,
            get_fault: &|_, _| None,
            request_count: Cell::new(0),
            total_delay: Cell::default(),
        }
    }

    /// Each set of `slots` turns a wrong block into a different error.
    fn compute_block(&self, stripe: u16, slots: &[usize]) -> Option<Block> {
        let is_wrong = slots
            .iter()
            .any(|&slot| (self.is_wrong)(stripe as u8, slot));
        let error = slots.iter().map(|slot| u8::from(is_wrong) << slot).sum();
        self.empty_slot
            .is_none_or(|slot| !slots.contains(&slot))
            .then_some([stripe as u8, error])
    }

    fn compute_outcome(&self) -> Result<ItemOutcome, BatchError> {
        let sources = list_chains();
        let search = restore_by_search(self, build_segment(), TARGET_SLOT, &sources);
        search.now_or_never().unwrap()
    }

    fn run_search(&self) -> Result<bool, HelperFault> {
        match self.compute_outcome() {
            Ok(outcome) => Ok(matches!(outcome, ItemOutcome::Stored)),
            Err(BatchError::Source(fault)) => Err(fault.fault),
            Err(error) => panic!("{error}"),
        }
    }
}

fn list_chains() -> [Source; 5] {
    [1, 2, 3, 4, 5].map(|omitted| {
        let operators = (1..6)
            .filter(|&operator| operator != omitted)
            .map(OperatorId);
        let nodes = Vec::from_iter(operators.map(|operator| NodeId { operator, index: 0 }));
        Source::Chain(nodes.try_into().unwrap())
    })
}

impl StripeIo for MockIo<'_> {
    type Block = Block;

    fn hash_block(block: &Block) -> Digest {
        ProjectionHasher::hash_block(block)
    }

    fn get_projection_digest(_: &Block, slot: Slot) -> Digest {
        let mut hasher = ProjectionHasher::new(build_segment().to_header(slot));
        (0..STRIPE_COUNT).for_each(|stripe| hasher.add_block(&[stripe, 0]));
        hasher.compute_digest()
    }

    fn list_source_slots(&self, source: Source) -> SlotSet {
        list_slots(source)
            .iter()
            .map(|&index| Slot::ALL[index])
            .collect()
    }

    async fn fetch_blocks(
        &self,
        source: Source,
        stripes: &[u16],
    ) -> Result<SourceReply<Block>, BatchError> {
        let slots = list_slots(source);
        let fault = (self.get_fault)(self.request_count.get(), &slots);
        self.request_count.set(self.request_count.get() + 1);
        let blocks = stripes
            .iter()
            .filter(|_| fault.is_none())
            .filter_map(|&stripe| Some((stripe, self.compute_block(stripe, &slots)?)));
        Ok(SourceReply {
            blocks: blocks.collect(),
            is_aborted: fault.is_some(),
            transient_fault: fault.map(|fault| AttributedFault {
                node: source.list_nodes()[0],
                fault,
                is_reported: false,
            }),
        })
    }

    async fn read_stored_block(&self, stripe: u16) -> Result<Option<Block>, BatchError> {
        Ok(self.compute_block(stripe, &[0]))
    }

    async fn commit_blocks(&self, mut blocks: Vec<Block>) -> Result<ItemOutcome, BatchError> {
        blocks.sort_unstable();
        assert_eq!(
            blocks,
            Vec::from_iter((0..STRIPE_COUNT).map(|stripe| [stripe, 0]))
        );
        Ok(ItemOutcome::Stored)
    }

    async fn sleep_for(&self, duration: Duration) {
        self.total_delay.set(self.total_delay.get() + duration);
    }

    async fn run_in_background<Output: Send + 'static>(
        &self,
        compute: impl FnOnce() -> Output + Send + 'static,
    ) -> Option<Output> {
        Some(compute())
    }
}

/// Returns whether slot 0 is restored. `get_wrong_slot` returns the slot with wrong bytes in a stripe.
fn run_search(empty_slot: Option<usize>, get_wrong_slot: impl Fn(u8) -> Option<usize>) -> bool {
    let is_wrong = |stripe, slot| get_wrong_slot(stripe) == Some(slot);
    MockIo::new(empty_slot, &is_wrong).run_search().unwrap()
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

#[test]
fn search_is_undecided_only_if_combinations_remain() {
    // Each stripe has four intact blocks.
    let is_wrong = |stripe, slot| usize::from(stripe) % 2 == slot;
    let outcome = MockIo::new(Some(5), &is_wrong).compute_outcome();
    assert!(matches!(outcome, Ok(ItemOutcome::Undecided)), "{outcome:?}");
    // Stripe 9 has three.
    let outcome = MockIo::new(Some(5), &|stripe, slot| stripe == 9 && slot < 2).compute_outcome();
    let is_mismatch = matches!(outcome, Ok(ItemOutcome::DigestMismatch));
    assert!(is_mismatch, "{outcome:?}");
}

#[test]
fn six_candidates_in_most_stripes_do_not_end_the_search() {
    let is_wrong = |stripe, slot| matches!((stripe, slot), (..59, 0 | 1) | (59, 2));
    assert_eq!(MockIo::new(None, &is_wrong).run_search(), Ok(true));
}

#[test]
fn transient_fault_of_any_request_is_no_digest_mismatch() {
    for fault in [Busy, Unreachable, Refused] {
        let run_with_fault = |failed_index| {
            let io = MockIo {
                get_fault: &|index, _| (index == failed_index).then_some(fault),
                ..MockIo::new(Some(0), &|stripe, slot| {
                    matches!((stripe, slot), (9, 1) | (60, 2))
                })
            };
            io.run_search()
        };
        let results = Vec::from_iter((0..SEARCH_REQUEST_COUNT + 4).map(run_with_fault));
        assert!(!results.contains(&Ok(false)), "{results:?}");
        let (search, fetch) = results.split_at(SEARCH_REQUEST_COUNT);
        assert_eq!(search.contains(&Err(fault)), fault != Busy);
        assert_eq!(fetch.contains(&Err(fault)), fault != Busy);
    }
}

#[test]
fn helper_that_is_always_busy_does_not_block_a_search_without_it() {
    let io = MockIo {
        get_fault: &|_, slots| slots.contains(&5).then_some(Busy),
        ..MockIo::new(None, &|stripe, slot| usize::from(stripe) == slot)
    };
    assert_eq!(io.run_search(), Ok(true));
    assert!(io.total_delay.get() < Duration::from_secs(1));
}

#[test]
fn helper_that_sends_wrong_bytes_only_after_the_selection_is_bypassed() {
    let is_selected = Cell::new(false);
    let is_wrong = |_, slot| slot == 3 && is_selected.get();
    let io = MockIo {
        get_fault: &|index, _| {
            is_selected.set(index >= SEARCH_REQUEST_COUNT);
            None
        },
        ..MockIo::new(Some(0), &is_wrong)
    };
    assert_eq!(io.run_search(), Ok(true));
    assert!(is_selected.get());
}

#[test]
fn unreachable_spare_does_not_hide_a_busy_helper() {
    for spare in 1..6 {
        let io = MockIo {
            get_fault: &|_, slots| Some([Busy, Unreachable][usize::from(slots.contains(&spare))]),
            ..MockIo::new(Some(0), &|_, _| false)
        };
        let sources = list_chains();
        let repair = restore_by_stripes(&io, build_segment(), TARGET_SLOT, &sources, None);
        let result = repair.now_or_never().unwrap();
        assert!(matches!(result, Err(BatchError::Source(it)) if it.fault == Busy));
        assert_eq!(io.run_search(), Err(Busy));
    }
}
