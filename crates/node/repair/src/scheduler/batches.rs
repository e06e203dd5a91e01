//! The batches in flight, and the capacity that they use.

use super::BatchId;
use super::buffers::BufferTable;
use coravel_chain::Source;
use coravel_types::{GroupId, SLOT_COUNT, SegmentId, Slot, WorkClass};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// The capacity that a batch uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BatchPool {
    /// `MAX_URGENT_BATCH_COUNT` batches of urgent segments.
    Urgent,
    /// `max_in_flight` batches, which share `max_buffer_bytes`.
    Regular,
}

pub(super) struct RepairBatch {
    pub group: GroupId,
    /// Whether this is the one batch of its pool that demoted segments get in any case.
    pub is_reserved: bool,
    /// Whether the segments have failed with the same helpers before.
    pub is_retry: bool,
    /// `None` in a repair by stripes.
    pub source: Option<Source>,
    pub omitted_slot: Option<Slot>,
    /// The segments that have neither finished nor been cancelled.
    pub segments: BTreeSet<SegmentId>,
    pub pool: BatchPool,
    pub class: WorkClass,
    /// The memory that the batch may use.
    pub size: u64,
    pub is_rate_limited: bool,
    /// As in the last `BatchProgressed`.
    pub is_throttled: bool,
    /// False if a rate limit has applied, or the batch has no single source.
    pub measures_speed: bool,
    pub started_at: Instant,
    /// Until then the lack of a first byte is the reported queue of a helper.
    pub queued_until: Instant,
    /// The time in that queue and in the wait for a buffer, which shows no helper's speed.
    pub queued_duration: Duration,
    /// The time and the received bytes of the last speed sample.
    pub last_sample: (Instant, u64),
    pub last_progress_at: Instant,
    /// The longest time without progress.
    pub max_idle_duration: Duration,
}

/// The totals of the batches of one pool.
#[derive(Clone, Copy, Default)]
pub(super) struct PoolUsage {
    pub batch_count: usize,
    pub reserved_count: usize,
    pub size: u64,
}

#[derive(Default)]
pub(super) struct BatchTable {
    pub buffers: BufferTable,
    batches: BTreeMap<BatchId, RepairBatch>,
    last_id: BatchId,
    usages: [PoolUsage; 2],
    priority_count: usize,
    omission_counts: [u32; SLOT_COUNT],
    /// No count is 0.
    group_counts: BTreeMap<GroupId, u32>,
}

impl BatchTable {
    pub fn add_batch(&mut self, batch: RepairBatch) -> BatchId {
        let usage = &mut self.usages[batch.pool as usize];
        usage.batch_count += 1;
        usage.reserved_count += usize::from(batch.is_reserved);
        usage.size += batch.size;
        self.priority_count += usize::from(batch.class == WorkClass::PriorityRepair);
        if let Some(slot) = batch.omitted_slot {
            self.omission_counts[slot.to_index()] += 1;
        }
        *self.group_counts.entry(batch.group).or_default() += 1;
        self.last_id.0 += 1;
        self.batches.insert(self.last_id, batch);
        self.last_id
    }

    pub fn remove_batch(&mut self, id: BatchId) -> Option<RepairBatch> {
        let batch = self.batches.remove(&id)?;
        self.buffers.remove_batch(id);
        let usage = &mut self.usages[batch.pool as usize];
        usage.batch_count -= 1;
        usage.reserved_count -= usize::from(batch.is_reserved);
        usage.size -= batch.size;
        self.priority_count -= usize::from(batch.class == WorkClass::PriorityRepair);
        if let Some(slot) = batch.omitted_slot {
            self.omission_counts[slot.to_index()] -= 1;
        }
        match self.count_group_batches(batch.group) {
            1 => self.group_counts.remove(&batch.group),
            count => self.group_counts.insert(batch.group, count - 1),
        };
        Some(batch)
    }

    pub fn count_group_batches(&self, group: GroupId) -> u32 {
        self.group_counts.get(&group).copied().unwrap_or(0)
    }

    pub fn get_batch(&self, id: BatchId) -> Option<&RepairBatch> {
        self.batches.get(&id)
    }

    pub fn get_batch_mut(&mut self, id: BatchId) -> Option<&mut RepairBatch> {
        self.batches.get_mut(&id)
    }

    /// Returns whether a batch runs that retries would take the helpers' bandwidth from.
    pub fn has_unlimited_first_attempt(&self) -> bool {
        self.batches
            .values()
            .any(|batch| !batch.is_retry && !batch.is_rate_limited)
    }

    pub fn are_all_batches_throttled(&self) -> bool {
        self.batches
            .values()
            .all(|batch| batch.is_rate_limited && batch.is_throttled)
    }

    /// Returns whether a batch runs, and none waits for `max_bytes_per_second`.
    pub fn is_running_unthrottled(&self) -> bool {
        !self.batches.is_empty() && self.batches.values().all(|batch| !batch.is_throttled)
    }

    pub fn count_priority_batches(&self) -> usize {
        self.priority_count
    }

    pub fn get_usage(&self, pool: BatchPool) -> PoolUsage {
        self.usages[pool as usize]
    }

    /// Returns the number of chains that omit each slot.
    pub fn get_omission_counts(&self) -> [u32; SLOT_COUNT] {
        self.omission_counts
    }
}
