//! Shares `max_buffer_bytes` between the batches that have data to receive.
//!
//! A batch asks for its buffer once its first message has arrived. One that waits for a helper
//! therefore holds no memory, and one that waits for memory holds one message, because its link
//! grants no further credit. Helpers never wait for memory, so a granted batch can always end.

use super::batches::{BatchPool, RepairBatch};
use super::{BatchId, RepairAction, Scheduler};
use coravel_types::WorkClass;
use std::collections::{BTreeMap, BTreeSet};

/// In the order of the grants. The first batch of each tier always fits, because those of a later
/// tier may be starved or throttled for any time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum BufferTier {
    Priority,
    Unlimited,
    RateLimited,
}

impl BufferTier {
    const ALL: [Self; 3] = [Self::Priority, Self::Unlimited, Self::RateLimited];

    fn from_batch(batch: &RepairBatch) -> Self {
        match batch.class {
            WorkClass::PriorityRepair => Self::Priority,
            _ if batch.is_rate_limited => Self::RateLimited,
            _ => Self::Unlimited,
        }
    }
}

#[derive(Default)]
pub(super) struct BufferTable {
    waiting: BTreeSet<(BufferTier, BatchId)>,
    granted: BTreeMap<BatchId, (BufferTier, u64)>,
    /// Indexed by tier.
    granted_sizes: [u64; BufferTier::ALL.len()],
}

impl BufferTable {
    pub fn is_waiting(&self, id: BatchId) -> bool {
        let mut tiers = BufferTier::ALL.into_iter();
        tiers.any(|tier| self.waiting.contains(&(tier, id)))
    }

    pub fn lift_rate_limit(&mut self, id: BatchId) {
        if self.waiting.remove(&(BufferTier::RateLimited, id)) {
            self.waiting.insert((BufferTier::Unlimited, id));
        }
    }

    pub fn remove_batch(&mut self, id: BatchId) {
        for tier in BufferTier::ALL {
            self.waiting.remove(&(tier, id));
        }
        if let Some((tier, size)) = self.granted.remove(&id) {
            self.granted_sizes[tier as usize] -= size;
        }
    }
}

impl Scheduler {
    /// The urgent pool is small, and has its memory beside `max_buffer_bytes`.
    pub(super) fn request_buffer(&mut self, id: BatchId) {
        let Some(batch) = self.batches.get_batch(id) else {
            return;
        };
        if batch.pool == BatchPool::Urgent {
            return self.actions.push_back(RepairAction::GrantBuffer(id));
        }
        let tier = BufferTier::from_batch(batch);
        self.batches.buffers.waiting.insert((tier, id));
    }

    pub(super) fn grant_buffers(&mut self) {
        while let Some(&(tier, id)) = self.batches.buffers.waiting.first() {
            let size = self.batches.get_batch(id).map_or(0, |batch| batch.size);
            let buffers = &mut self.batches.buffers;
            let total_size = buffers.granted_sizes.iter().sum::<u64>() + size;
            if total_size > self.config.max_buffer_bytes && buffers.granted_sizes[tier as usize] > 0
            {
                return;
            }
            buffers.waiting.pop_first();
            buffers.granted.insert(id, (tier, size));
            buffers.granted_sizes[tier as usize] += size;
            self.actions.push_back(RepairAction::GrantBuffer(id));
        }
    }
}
