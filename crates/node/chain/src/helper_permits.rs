//! Bounds a helper's streams and memory, and shares them between operators (I15, I17).
//!
//! A plan is not signed, so a party can name any target and have honest helpers call on its
//! behalf. It cannot leave its own slot out of such a plan. So each omitted slot has a reserve.

use crate::layout::BatchSizes;
use crate::plan::PARTY_COUNT;
use coravel_runtime::Priority;
use coravel_transport::{FairQuota, QuotaPermit};
use coravel_types::{Identity, SLOT_COUNT, Slot};

/// Each of the five reserves that a helper can use has one part in this many.
const RESERVE_DIVISOR: usize = 20;
/// A stream needs one message each for its input, its own blocks and its output.
const MIN_MESSAGE_COUNT: usize = 3;
/// The memory for those messages, at foreground and at background priority.
const MESSAGE_BUDGETS: [usize; 2] = [18 << 20, 34 << 20];
/// `MESSAGE_BUDGETS` grow in proportion to a stream limit above this one.
const DEFAULT_STREAM_COUNT: usize = 512;
/// The memory for receive windows and read-ahead. Without any, a stream is only slower.
/// A sixteenth of it is the Trust's reserve in a `FairQuota`, which no batch uses.
const PREFETCH_BUDGET: usize = 96 << 20;
/// The streams with prefetch memory. Large batches spend `PREFETCH_BUDGET` first. Hundreds of small
/// ones would each hold a whole projection while their chains wait (journal/repair-data-path.md).
const PREFETCH_STREAM_COUNT: usize = 160;
/// What a `FairQuota` grants one calling operator. Chains share one order, so it is often alone.
const LONE_CALLER_BUDGET: usize = PREFETCH_BUDGET / 4 * 3;
/// Equal shares, because a chain runs at the pace of its helper with the smallest one
/// (journal/simulation.md).
const EQUAL_PREFETCH_SIZE: usize = 3 << 20;
/// While few streams run, each reads a whole projection in one disk job, and needs fewer credit
/// frames (journal/repair-data-path.md).
const MAX_PREFETCH_SIZE: usize = 6912 << 10;
/// Beyond `EQUAL_PREFETCH_SIZE`, this replaces `PREFETCH_DIVISOR`.
const SURPLUS_DIVISOR: usize = 8;
/// A stream takes at most one part in this many of what is free in `LONE_CALLER_BUDGET`.
const PREFETCH_DIVISOR: usize = 4;
/// What another operator's stream asks for once `LONE_CALLER_BUDGET` is spent.
const MIN_PREFETCH_SIZE: usize = 256 << 10;
/// The receive window is at most one part in this many of a stream's prefetch memory.
const WINDOW_DIVISOR: usize = 3;

struct ReservedQuota {
    shared: FairQuota,
    /// Indexed by the slot that a plan omits.
    reserves: [FairQuota; SLOT_COUNT],
}

impl ReservedQuota {
    fn new(capacity: usize) -> Self {
        let reserve = capacity / RESERVE_DIVISOR;
        Self {
            shared: FairQuota::new(capacity - PARTY_COUNT * reserve),
            reserves: std::array::from_fn(|_| FairQuota::new(reserve)),
        }
    }

    fn try_acquire(
        &self,
        caller: Identity,
        omitted_slot: Option<Slot>,
        amount: usize,
    ) -> Option<QuotaPermit> {
        let permit = self.shared.try_acquire(caller, amount);
        permit.or_else(|| self.reserves[omitted_slot?.to_index()].try_acquire(caller, amount))
    }
}

pub(crate) struct HelperPermits {
    /// Indexed by priority.
    streams: [ReservedQuota; 2],
    /// Indexed by priority.
    message_bytes: [ReservedQuota; 2],
    prefetch_bytes: FairQuota,
    prefetch_streams: FairQuota,
}

/// The right to serve one batch, and the memory for it.
pub(crate) struct HelperPermit {
    pub window_size: u32,
    pub read_ahead_size: usize,
    _permits: [QuotaPermit; 2],
    _prefetch_permits: Option<(QuotaPermit, QuotaPermit)>,
}

impl HelperPermits {
    pub fn new(stream_count: usize) -> Self {
        Self {
            streams: [stream_count; 2].map(ReservedQuota::new),
            message_bytes: MESSAGE_BUDGETS.map(|budget| {
                ReservedQuota::new(
                    budget / DEFAULT_STREAM_COUNT * stream_count.max(DEFAULT_STREAM_COUNT),
                )
            }),
            prefetch_bytes: FairQuota::new(PREFETCH_BUDGET),
            prefetch_streams: FairQuota::new(PREFETCH_STREAM_COUNT),
        }
    }

    /// A copy has no `omitted_slot`.
    pub fn try_acquire(
        &self,
        caller: Identity,
        priority: Priority,
        omitted_slot: Option<Slot>,
        sizes: BatchSizes,
        max_window_size: u32,
    ) -> Option<HelperPermit> {
        let stream = self.streams[priority as usize].try_acquire(caller, omitted_slot, 1)?;
        let message_bytes = MIN_MESSAGE_COUNT * sizes.max_message_size;
        let messages = self.message_bytes[priority as usize].try_acquire(
            caller,
            omitted_slot,
            message_bytes,
        )?;
        let free_size = LONE_CALLER_BUDGET.saturating_sub(self.prefetch_bytes.get_total_usage());
        let max_share = (free_size / SURPLUS_DIVISOR).clamp(EQUAL_PREFETCH_SIZE, MAX_PREFETCH_SIZE);
        let share = (free_size / PREFETCH_DIVISOR).clamp(MIN_PREFETCH_SIZE, max_share);
        let window_size = (share / WINDOW_DIVISOR)
            .min(sizes.total_size)
            .min(max_window_size as usize);
        let read_ahead_size = (share - window_size).min(sizes.total_size);
        let prefetch = self
            .prefetch_bytes
            .try_acquire(caller, window_size + read_ahead_size)
            .and_then(|bytes| Some((bytes, self.prefetch_streams.try_acquire(caller, 1)?)));
        let (window_size, read_ahead_size) = match prefetch {
            Some(_) => (window_size as u32, read_ahead_size),
            None => (0, 0),
        };
        Some(HelperPermit {
            window_size,
            read_ahead_size,
            _permits: [stream, messages],
            _prefetch_permits: prefetch,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::get_node;
    use crate::plan::tests::certify_parties;
    use coravel_protocol::node::MAX_DATA_MESSAGE_SIZE;

    fn try_acquire(
        permits: &HelperPermits,
        parties: [u32; PARTY_COUNT],
        priority: Priority,
        batch_size: usize,
    ) -> Option<HelperPermit> {
        let slot = certify_parties(parties.map(get_node))
            .unwrap()
            .get_omitted_slot();
        let caller = Identity::Node(get_node(parties[1]));
        let sizes = BatchSizes {
            total_size: batch_size,
            max_message_size: batch_size.min(MAX_DATA_MESSAGE_SIZE),
        };
        permits.try_acquire(caller, priority, Some(slot), sizes, u32::MAX)
    }

    /// The helper has slot 0. Slot 4 is in every plan, and has each other slot call the helper.
    fn acquire_all(
        permits: &HelperPermits,
        priority: Priority,
        batch_size: usize,
    ) -> Vec<HelperPermit> {
        let plans = [
            [0, 1, 2, 4, 5],
            [0, 2, 3, 4, 5],
            [0, 3, 1, 4, 5],
            [0, 4, 1, 2, 5],
        ];
        let acquire = |parties| {
            std::iter::from_fn(move || try_acquire(permits, parties, priority, batch_size))
        };
        plans.into_iter().flat_map(acquire).collect()
    }

    #[test]
    fn plans_with_one_operator_leave_streams_to_the_plans_without_it() {
        for (priority, batch_size, min_count) in [
            (Priority::Background, 4096, 384),
            (Priority::Background, 16 << 20, 28),
            (Priority::Foreground, 16 << 20, 14),
        ] {
            let permits = HelperPermits::new(512);
            let held = acquire_all(&permits, priority, batch_size);
            assert!(held.len() > min_count, "count={}", held.len());
            assert!(try_acquire(&permits, [0, 1, 2, 3, 5], priority, batch_size).is_some());
        }
    }

    #[test]
    fn sixteen_streams_of_one_caller_all_prefetch() {
        let permits = HelperPermits::new(512);
        let held = [(); 16].map(|()| {
            try_acquire(&permits, [0, 1, 2, 3, 5], Priority::Background, 8 << 20).unwrap()
        });
        for permit in held {
            assert!(
                permit.window_size >= 512 << 10,
                "window_size={}",
                permit.window_size
            );
            assert!(
                permit.read_ahead_size >= 1 << 20,
                "read_ahead_size={}",
                permit.read_ahead_size
            );
        }
    }

    #[test]
    fn hundreds_of_small_batches_prefetch_at_most_16_mib() {
        let permits = HelperPermits::new(1024);
        let held = [Priority::Foreground, Priority::Background]
            .map(|priority| acquire_all(&permits, priority, 96 << 10));
        let size: usize = held
            .iter()
            .flatten()
            .map(|permit| permit.read_ahead_size)
            .sum();
        assert!((8 << 20..=16 << 20).contains(&size), "size={size}");
    }

    #[test]
    fn granted_memory_stays_within_144_mib() {
        let permits = HelperPermits::new(512);
        let held = [Priority::Foreground, Priority::Background]
            .map(|priority| acquire_all(&permits, priority, 16 << 20));
        let get_size = |permit: &HelperPermit| {
            MIN_MESSAGE_COUNT * MAX_DATA_MESSAGE_SIZE
                + permit.window_size as usize
                + permit.read_ahead_size
        };
        let size: usize = held.iter().flatten().map(get_size).sum();
        assert!((96 << 20..=144 << 20).contains(&size), "size={size}");
    }
}
