//! The segments to restore, and the order in which they start.

use super::BatchId;
use super::history::AttemptHistory;
use coravel_protocol::query::LiveSegment;
use coravel_types::{CommitIndex, GroupId, SegmentId, SlotSet};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use tokio::time::Instant;

/// Identifies one of the six queues of ready segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ReadyQueue {
    pub is_urgent: bool,
    pub demotion: Option<Demotion>,
}

/// Why a segment is unlikely to be restored at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Demotion {
    GroupStalled,
    /// It has failed with the helpers that it has now.
    SegmentFailed,
}

impl Demotion {
    /// In the order of priority.
    pub const ALL: [Self; 2] = [Self::GroupStalled, Self::SegmentFailed];
}

impl ReadyQueue {
    pub const COUNT: usize = 6;

    pub fn to_index(self) -> usize {
        2 * self.demotion.map_or(0, |demotion| demotion as usize + 1) + usize::from(self.is_urgent)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SegmentState {
    Ready(ReadyQueue),
    InBatch(BatchId),
    /// `earliest` replaces `due_at` when a helper returns or the map changes.
    Waiting {
        due_at: Instant,
        earliest: Instant,
    },
}

pub(super) struct QueuedSegment {
    pub segment: LiveSegment,
    pub size: u64,
    pub history: AttemptHistory,
    /// How often the segment has been parked.
    pub failure_count: u32,
    /// The slots that were reachable when the segment was last parked for a source's failure.
    pub failed_slots: Option<SlotSet>,
    state: SegmentState,
}

impl QueuedSegment {
    pub fn get_state(&self) -> SegmentState {
        self.state
    }
}

type ReadyGroups = BTreeMap<GroupId, BTreeSet<(CommitIndex, SegmentId)>>;

#[derive(Default)]
pub(super) struct SegmentQueue {
    segments: BTreeMap<SegmentId, QueuedSegment>,
    /// Indexed by `ReadyQueue::to_index`. No set is empty.
    ready: [ReadyGroups; ReadyQueue::COUNT],
    waiting: BTreeSet<(Instant, SegmentId)>,
    /// The size of the segments that are not waiting.
    active_bytes: u64,
}

impl SegmentQueue {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn get_active_bytes(&self) -> u64 {
        self.active_bytes
    }

    pub fn get_segment(&self, id: SegmentId) -> Option<&QueuedSegment> {
        self.segments.get(&id)
    }

    pub fn get_segment_mut(&mut self, id: SegmentId) -> Option<&mut QueuedSegment> {
        self.segments.get_mut(&id)
    }

    pub fn list_segments(&self) -> impl Iterator<Item = &QueuedSegment> {
        self.segments.values()
    }

    /// The segment must not be in the queue.
    pub fn add_segment(&mut self, segment: LiveSegment, size: u64, state: SegmentState) {
        self.insert_entry(QueuedSegment {
            segment,
            size,
            history: AttemptHistory::default(),
            failure_count: 0,
            failed_slots: None,
            state,
        });
    }

    pub fn set_state(&mut self, id: SegmentId, state: SegmentState) {
        if let Some(entry) = self.remove_segment(id) {
            self.insert_entry(QueuedSegment { state, ..entry });
        }
    }

    fn insert_entry(&mut self, entry: QueuedSegment) {
        let id = entry.segment.descriptor.id;
        match entry.state {
            SegmentState::Ready(queue) => {
                let group = self.ready[queue.to_index()].entry(id.group);
                group.or_default().insert((entry.segment.committed_at, id));
                self.active_bytes += entry.size;
            }
            SegmentState::InBatch(_) => self.active_bytes += entry.size,
            SegmentState::Waiting { due_at, .. } => drop(self.waiting.insert((due_at, id))),
        }
        let previous = self.segments.insert(id, entry);
        assert!(previous.is_none(), "segment {id} was queued twice");
    }

    pub fn remove_segment(&mut self, id: SegmentId) -> Option<QueuedSegment> {
        let entry = self.segments.remove(&id)?;
        match entry.state {
            SegmentState::Ready(queue) => {
                let groups = &mut self.ready[queue.to_index()];
                let group = groups.entry(id.group).or_default();
                group.remove(&(entry.segment.committed_at, id));
                if group.is_empty() {
                    groups.remove(&id.group);
                }
                self.active_bytes -= entry.size;
            }
            SegmentState::InBatch(_) => self.active_bytes -= entry.size,
            SegmentState::Waiting { due_at, .. } => drop(self.waiting.remove(&(due_at, id))),
        }
        Some(entry)
    }

    /// Yields each group of `queue` once, starting after `previous`. Each group has other helpers,
    /// so the rotation spreads the load.
    pub fn list_rotation(
        &self,
        previous: GroupId,
        queue: ReadyQueue,
    ) -> impl Iterator<Item = GroupId> {
        let groups = &self.ready[queue.to_index()];
        let later_groups = groups.range((Excluded(previous), Unbounded));
        later_groups
            .chain(groups.range(..=previous))
            .map(|(group, _)| *group)
    }

    pub fn has_ready(&self, queue: ReadyQueue) -> bool {
        !self.ready[queue.to_index()].is_empty()
    }

    /// Yields ready segments in commit order.
    pub fn list_ready(
        &self,
        group: GroupId,
        queue: ReadyQueue,
    ) -> impl Iterator<Item = &QueuedSegment> {
        let keys = self.ready[queue.to_index()].get(&group).into_iter();
        keys.flatten().map(|(_, id)| &self.segments[id])
    }

    /// Returns the waiting segment that is due first.
    pub fn get_first_waiting(&self) -> Option<(Instant, SegmentId)> {
        self.waiting.first().copied()
    }

    /// Makes each waiting segment due at its earliest time.
    pub fn shorten_waits(&mut self) {
        for (_, id) in std::mem::take(&mut self.waiting) {
            if let Some(QueuedSegment {
                state: SegmentState::Waiting { due_at, earliest },
                ..
            }) = self.segments.get_mut(&id)
            {
                *due_at = *earliest.min(due_at);
                self.waiting.insert((*due_at, id));
            }
        }
    }
}
