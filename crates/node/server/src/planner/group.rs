//! The reconciliation state of one owned placement group.

use coravel_protocol::query::{GroupPage, IndexCursor, IndexEntry};
use coravel_protocol::status::SegmentSetDigest;
use coravel_types::{CommitIndex, SegmentId};
use std::collections::BTreeSet;

/// A number of projections and their total size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub count: u64,
    pub bytes: u64,
}

pub struct GroupState {
    pub epoch: CommitIndex,
    /// Every live segment before the cursor is stored, pending or deferred.
    pub cursor: IndexCursor,
    /// Whether a listing has been applied since the process started (I14).
    pub is_reconciled: bool,
    /// Whether the index is known or presumed to have entries after the cursor.
    pub is_behind: bool,
    pub pending: BTreeSet<(CommitIndex, SegmentId)>,
    /// See `IncompleteGroup::last_lost_at`.
    pub last_lost_at: Option<CommitIndex>,
    /// The index just before the earliest deferred segment: one that failed when the pending set
    /// had no capacity to keep it. A later pass from this index finds it again.
    pub deferred_floor: Option<CommitIndex>,
    /// Whether the cursor is in another pass over deferred segments, which have failed with the
    /// present helpers.
    pub is_retrying: bool,
    /// Whether a helper has returned since the last such pass started.
    has_returned_helper: bool,
    /// The next pass waits for the active segments up to this index, and not for later commits.
    pass_end: Option<CommitIndex>,
    pub deferred: Backlog,
    pub deferred_digest: SegmentSetDigest,
    /// Whether damage was left to the next pass, so that `deferred_digest` may lack a segment.
    pub has_uncounted_damage: bool,
    pub deferred_unrecoverable_count: u64,
    /// The same count at the end of the previous pass, while the next pass is in progress.
    previous_unrecoverable_count: u64,
    /// An estimate of the live segments after the cursor.
    pub unlisted: Backlog,
    /// Live segments before the cursor, if this pass started at index 0.
    listed_count: Option<u64>,
}

/// Returns the highest watermark that does not cover a segment committed at `committed_at`.
pub fn get_index_before(committed_at: CommitIndex) -> CommitIndex {
    CommitIndex(committed_at.0.saturating_sub(1))
}

fn create_cursor(complete_through: CommitIndex) -> IndexCursor {
    IndexCursor {
        complete_through,
        partial: None,
    }
}

impl GroupState {
    pub fn new(epoch: CommitIndex, watermark: CommitIndex) -> Self {
        Self {
            epoch,
            cursor: create_cursor(watermark),
            is_reconciled: false,
            is_behind: true,
            pending: BTreeSet::new(),
            last_lost_at: None,
            deferred_floor: None,
            is_retrying: false,
            has_returned_helper: false,
            pass_end: None,
            deferred: Backlog::default(),
            deferred_digest: SegmentSetDigest::default(),
            has_uncounted_damage: false,
            deferred_unrecoverable_count: 0,
            previous_unrecoverable_count: 0,
            unlisted: Backlog::default(),
            listed_count: (watermark.0 == 0).then_some(0),
        }
    }

    /// The node holds every live segment of the group committed at or before the result.
    pub fn get_watermark(&self) -> CommitIndex {
        let pending_floor = self
            .pending
            .first()
            .map(|&(index, _)| get_index_before(index));
        (pending_floor.into_iter().chain(self.deferred_floor))
            .fold(self.cursor.complete_through, CommitIndex::min)
    }

    /// Returns the unrecoverable segments that are not parked. A new pass does not reset it.
    pub fn estimate_unrecoverable_count(&self) -> u64 {
        let known_count = self.deferred.count + self.unlisted.count + self.pending.len() as u64;
        (self.previous_unrecoverable_count.min(known_count)).max(self.deferred_unrecoverable_count)
    }

    pub fn reset_failures(&mut self) {
        (
            self.deferred_unrecoverable_count,
            self.previous_unrecoverable_count,
        ) = (0, 0);
        (self.is_retrying, self.has_returned_helper) = (false, true);
    }

    pub fn is_complete(&self) -> bool {
        !self.is_behind && self.pending.is_empty() && self.deferred_floor.is_none()
    }

    /// Moves the cursor past `page`, or to `position` if the listing had no page for the group.
    pub fn advance_cursor(&mut self, page: Option<&GroupPage>, position: CommitIndex) {
        self.is_reconciled = true;
        self.is_behind = page.is_some_and(|page| page.is_truncated);
        let Some(page) = page.filter(|page| page.is_truncated) else {
            self.cursor = create_cursor(position.max(self.cursor.complete_through));
            (self.unlisted, self.listed_count) = (Backlog::default(), None);
            self.previous_unrecoverable_count = 0;
            self.is_retrying = false;
            return;
        };
        self.cursor = page.next_cursor;
        let live_entries =
            (page.entries.iter()).filter(|entry| matches!(entry, IndexEntry::Live(_)));
        self.listed_count = self
            .listed_count
            .map(|count| count + live_entries.count() as u64);
        let listed_count = self.listed_count.unwrap_or_else(|| {
            let fraction = self.cursor.complete_through.0 as f64 / position.0.max(1) as f64;
            (page.live_count as f64 * fraction) as u64
        });
        let count = page.live_count.saturating_sub(listed_count);
        self.unlisted = Backlog {
            count,
            bytes: count * (page.live_bytes / page.live_count.max(1)),
        };
    }

    /// Makes the next listing include every entry after `index`.
    pub fn rewind_cursor(&mut self, index: CommitIndex) {
        self.is_behind = true;
        if index <= self.cursor.complete_through {
            self.cursor = create_cursor(index);
            self.listed_count = (index.0 == 0).then_some(0);
        }
    }

    /// Returns whether the next pass may start. Repairs run in commit order, so its segments would
    /// precede the active ones of this pass, and could starve them.
    pub fn check_pass_end(&mut self, is_active: impl Fn(SegmentId) -> bool) -> bool {
        if self.is_behind {
            return false;
        }
        let end = *self.pass_end.get_or_insert(self.cursor.complete_through);
        let mut segments = self.pending.iter().take_while(|(index, _)| *index <= end);
        self.has_returned_helper || !segments.any(|&(_, id)| is_active(id))
    }

    /// Starts another pass over the deferred segments.
    pub fn rewind_to_deferred(&mut self) {
        if let Some(floor) = self.deferred_floor.take() {
            self.rewind_cursor(floor);
            (self.pass_end, self.has_uncounted_damage) = (None, false);
            self.is_retrying = !std::mem::take(&mut self.has_returned_helper);
            self.unlisted = std::mem::take(&mut self.deferred);
            self.deferred_digest = SegmentSetDigest::default();
            self.previous_unrecoverable_count =
                std::mem::take(&mut self.deferred_unrecoverable_count);
        }
    }
}
