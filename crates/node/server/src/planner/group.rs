//! The reconciliation state of one placement group of which the node is a source.

use super::record::{Backlog, GapRecord, Schedule};
use coravel_protocol::gaps::IndexPosition;
use coravel_protocol::query::GroupPage;
use coravel_types::CommitIndex;

/// The node's role in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupRole {
    /// Of the current owner's assignment.
    pub epoch: CommitIndex,
    /// A previous owner keeps its record through `epoch`, and repairs nothing.
    pub is_owner: bool,
}

pub struct GroupState {
    pub role: GroupRole,
    /// Every live segment through this index is stored or in `record`.
    pub listed_through: CommitIndex,
    pub record: GapRecord,
    /// Whether a listing has been applied since the process started (I14).
    pub is_reconciled: bool,
    /// Whether the index is known or presumed to have entries after `listed_through`.
    pub is_behind: bool,
    /// See `GroupGaps::last_lost_at`.
    pub last_lost_at: CommitIndex,
    /// The highest watermark before a loss lowered it. A restart of the process forgets it.
    pub max_lowered_watermark: CommitIndex,
    /// An estimate of the live segments after `listed_through`.
    pub unlisted: Backlog,
    /// Live segments through `listed_through`, if the listing started at index 0.
    listed_count: Option<u64>,
    /// The next pass waits for the attempts through this index, and not for later commits.
    pass_end: Option<CommitIndex>,
}

impl GroupState {
    pub fn new(role: GroupRole, watermark: CommitIndex) -> Self {
        Self {
            role,
            listed_through: watermark,
            record: GapRecord::default(),
            is_reconciled: false,
            is_behind: true,
            last_lost_at: CommitIndex(0),
            max_lowered_watermark: CommitIndex(0),
            unlisted: Backlog::default(),
            listed_count: (watermark.0 == 0).then_some(0),
            pass_end: None,
        }
    }

    /// The node holds every live segment of the group committed at or before the result.
    pub fn get_watermark(&self) -> CommitIndex {
        let first_gap = self.record.list_gaps().next();
        first_gap.map_or(self.listed_through, |gap| {
            gap.start.get_previous_index().min(self.listed_through)
        })
    }

    /// Returns an index before which the node lacked none of the projections that it lacks now.
    pub fn get_backlog_start(&self) -> CommitIndex {
        self.get_watermark()
            .max(self.max_lowered_watermark)
            .max(self.role.epoch)
    }

    pub fn is_complete(&self) -> bool {
        !self.is_behind && self.record.list_gaps().next().is_none()
    }

    /// Returns whether the index can gain an entry that concerns the node.
    pub fn follows_index(&self) -> bool {
        self.role.is_owner || self.listed_through < self.role.epoch || self.is_behind
    }

    /// Makes the deferred gaps due, unless the current pass has a gap that awaits its attempt.
    /// Repairs run in commit order, so they would precede that gap, and could starve it.
    pub fn start_next_pass(&mut self, first_active: Option<IndexPosition>) {
        let end = *self.pass_end.get_or_insert(self.listed_through);
        let first_due =
            [Schedule::Due, Schedule::RetryDue].map(|schedule| self.record.find_first(schedule));
        let mut unattempted = first_due.into_iter().flatten().chain(first_active);
        if unattempted.all(|position| position.index > end) {
            self.pass_end = None;
            self.record.update_all_gaps(|state| {
                if state.schedule == Schedule::Deferred {
                    state.schedule = Schedule::RetryDue;
                }
            });
        }
    }

    /// Records a listing from `listed_through` through `end`, which had `live_count` segments.
    pub fn advance_listing(
        &mut self,
        page: Option<&GroupPage>,
        end: CommitIndex,
        live_count: u64,
        catalog_index: CommitIndex,
    ) {
        self.is_reconciled = true;
        self.listed_through = self.listed_through.max(end);
        let has_remainder = self.role.is_owner || end < self.role.epoch;
        let page = page.filter(|page| page.is_truncated && has_remainder);
        self.is_behind = page.is_some();
        let Some(page) = page else {
            (self.unlisted, self.listed_count) = (Backlog::default(), None);
            return;
        };
        self.listed_count = self.listed_count.map(|count| count + live_count);
        let listed_count = self.listed_count.unwrap_or_else(|| {
            let fraction = end.0 as f64 / catalog_index.0.max(1) as f64;
            (page.live_count as f64 * fraction) as u64
        });
        let count = page.live_count.saturating_sub(listed_count);
        self.unlisted = Backlog {
            count,
            bytes: count * (page.live_bytes / page.live_count.max(1)),
        };
    }

    /// Makes the next listing start at index 0, because any projection may be lost.
    pub fn restart_listing(&mut self) {
        self.last_lost_at = self.last_lost_at.max(self.listed_through);
        self.rewind_listing(CommitIndex(0));
    }

    /// Forgets the commits after `index`.
    pub fn discard_commits(&mut self, index: CommitIndex) {
        self.record
            .truncate_gaps(IndexPosition::from_commit_end(index));
        self.last_lost_at = self.last_lost_at.min(index);
        self.rewind_listing(index);
    }

    fn rewind_listing(&mut self, index: CommitIndex) {
        self.listed_through = self.listed_through.min(index);
        self.listed_count = (self.listed_through.0 == 0).then_some(0);
        self.is_behind = true;
    }
}
