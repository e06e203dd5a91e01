//! The order and dates of mutations below feature level 7, which gateways estimated.
//!
//! Logs of those levels must replay identically, so these rules never change.

use super::ApplyTransaction;
use super::rules::ApplyRules;
use super::version_dates::MAX_CLOCK_SKEW_MS;
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::query::ambiguous_dates::HTTP_DATE_RESOLUTION_MS;
use crate::records::{ObjectRecord, VersionTimes, WriteOrder};
use crate::tables::OBJECTS;
use coravel_protocol::command::{Mutation, MutationOrder, Refusal};
use coravel_types::CommitIndex;

/// Far above a commit's normal way to the leader, and above the skew of synchronized clocks.
const MAX_COMMIT_DELAY_MS: u64 = 500;
/// Covers the backoff of an SDK's first retry.
const TAGS_LOCK_DURATION_MS: u64 = 2000;

pub(super) struct IndexOrder {
    /// Orders the mutation among those of its key.
    index: CommitIndex,
    must_take_effect: bool,
    /// The index of `MutationOrder::Backdated`.
    backdated_index: Option<CommitIndex>,
    tags_index: Option<CommitIndex>,
    sent_unix_ms: Option<u64>,
}

impl IndexOrder {
    pub fn new(mutation: &Mutation, rules: ApplyRules) -> Self {
        let start = mutation.start.index;
        let (index, backdated_index) = match mutation.order {
            MutationOrder::Index(index) => (index, None),
            MutationOrder::Backdated(index) => (index.max(start), Some(index)),
            _ => (start, None),
        };
        Self {
            index,
            must_take_effect: mutation.order == MutationOrder::StartOrConflict,
            backdated_index,
            tags_index: mutation.tags_index,
            sent_unix_ms: mutation
                .sent_unix_ms
                .filter(|_| rules.refuses_delayed_versions),
        }
    }

    pub fn get_index(&self) -> CommitIndex {
        self.index
    }

    /// A backdated mutation may be older than those that it would overtake.
    pub fn is_backdated(&self) -> bool {
        self.backdated_index.is_some()
    }

    /// Returns an index that the catalog had reached by the mutation's deadline. A mutation with
    /// this or a greater order index may have been sent after this one was abandoned.
    fn get_checked_index(&self) -> CommitIndex {
        self.backdated_index.unwrap_or(self.index)
    }

    pub fn check_follows_mutation(&self, order_index: CommitIndex) -> Result<(), Refusal> {
        (order_index < self.get_checked_index())
            .then_some(())
            .ok_or(Refusal::Conflict)
    }

    /// Returns whether the mutation is ordered before the last change of what it writes, which has
    /// the order index `last_index`. Refuses it instead if it must take effect.
    pub fn check_overtaken(&self, last_index: CommitIndex) -> Result<bool, Refusal> {
        self.check_backdated_index(last_index)?;
        let is_overtaken = self.index <= last_index;
        if is_overtaken && self.must_take_effect {
            return Err(Refusal::Conflict);
        }
        Ok(is_overtaken)
    }

    /// Like `check_overtaken`, for the change of a key from `last` to `order`.
    pub fn check_key_overtaken(
        &self,
        last: WriteOrder,
        order: WriteOrder,
    ) -> Result<bool, Refusal> {
        let is_overtaken = self.check_overtaken(last.start)?;
        // Either precondition was evaluated in the order of application, and might not hold in
        // the reverse order.
        if is_overtaken && (last.is_conditional || order.is_conditional) {
            return Err(Refusal::Conflict);
        }
        Ok(is_overtaken)
    }

    /// Refuses a backdated mutation unless it follows the change with the order index `last_index`.
    pub fn check_backdated_index(&self, last_index: CommitIndex) -> Result<(), Refusal> {
        match self.backdated_index {
            Some(index) if index <= last_index => Err(Refusal::Conflict),
            _ => Ok(()),
        }
    }

    /// Refuses a version whose `Last-Modified` precedes the last version's, or equals it although
    /// that second has ended on the clock that dated the last version. A date condition would take
    /// one for the other. Always requiring a later second would move a busy key into the future.
    /// Also refuses a delayed version, whose date may precede reads of the last one.
    pub fn check_modified_time(
        &self,
        last: VersionTimes,
        modified_unix_ms: u64,
        proposed_unix_ms: u64,
    ) -> Result<(), Refusal> {
        let elapsed_ms = proposed_unix_ms.saturating_sub(last.committed_unix_ms);
        let unix_ms = last
            .modified_unix_ms
            .saturating_add(elapsed_ms.min(HTTP_DATE_RESOLUTION_MS));
        let delay_ms =
            (unix_ms - unix_ms % HTTP_DATE_RESOLUTION_MS).saturating_sub(modified_unix_ms);
        if (1..=MAX_CLOCK_SKEW_MS).contains(&delay_ms) {
            // A rounded time would lose the elapsed fraction of a second at each overwrite.
            return Err(Refusal::ModifiedTimeTooEarly {
                min_unix_ms: unix_ms,
            });
        }
        // A leader whose clock is behind cannot exclude a delay.
        let is_delayed = |sent_ms: u64| sent_ms.abs_diff(proposed_unix_ms) > MAX_COMMIT_DELAY_MS;
        if self.sent_unix_ms.is_some_and(is_delayed) {
            // Only the gateway's clock can date it.
            return Err(Refusal::ModifiedTimeTooEarly {
                min_unix_ms: modified_unix_ms,
            });
        }
        Ok(())
    }
}

impl ApplyTransaction {
    pub(super) fn are_tags_locked(&self, record: &ObjectRecord) -> bool {
        Some(self.unix_ms) < record.tags_locked_until_unix_ms
    }

    /// Refuses a write that would discard later tags of the object at `key`, and keeps them unchanged
    /// for its retry. Tags that change faster than a write commits would refuse every attempt.
    pub(super) fn check_or_lock_tags(
        &mut self,
        order: &IndexOrder,
        key: &Key,
        tags_start: CommitIndex,
    ) -> RequestResult<()> {
        if Some(tags_start) < order.tags_index.max(Some(order.get_checked_index())) {
            return Ok(());
        }
        self.lock_tags(key)?;
        Err(Refusal::TagsConflict.into())
    }

    fn lock_tags(&mut self, key: &Key) -> StateResult<()> {
        let mut record = self.tables.get_required(OBJECTS, key)?;
        if self.get_rules().locks_tags && !self.are_tags_locked(&record) {
            record.tags_locked_until_unix_ms = Some(self.unix_ms + TAGS_LOCK_DURATION_MS);
            self.tables.insert(OBJECTS, key, &record)?;
        }
        Ok(())
    }
}
