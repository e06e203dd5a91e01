//! Garbage collection in bounded steps (I13). The monitor uses the same listings to find due work.

use super::ApplyTransaction;
use crate::error::StateResult;
use crate::keys::Key;
use crate::records::{IndexRecord, LeaseNumber, SegmentKey, SegmentRecord};
use crate::rollbacks::{LEASE_ROWS, PossibleLoss};
use crate::tables::*;
use coravel_protocol::query::Verdict;
use coravel_types::{CommitIndex, HospitalId};

/// From feature level 5, ends the key in `GRACE_QUEUE` of a discarded part's segment. The report of
/// a rollback that has lost the upload's completion may follow the discard.
pub(super) const PART_SUFFIX: &[u8] = &[1];

/// A row of a queue, whose key is a time followed by the key of a row in another table.
pub(crate) struct QueueEntry<V> {
    pub queue_key: Key,
    pub target_key: Key,
    value: V,
    pub unix_ms: u64,
}

impl Tables {
    /// Returns the first entries of `queue` whose time is at most `through_unix_ms`.
    pub fn list_due_entries<V: Row>(
        &self,
        queue: Table<V>,
        through_unix_ms: u64,
        max_count: usize,
    ) -> StateResult<Vec<QueueEntry<V>>> {
        let end = Key::from_integer(through_unix_ms).to_prefix_end();
        let rows = self.scan_range(queue, &Key::default(), &end)?;
        let entries = rows.take(max_count).map(|row| {
            let (queue_key, value) = row?;
            let (unix_ms, target_key) = queue.decode_key(&queue_key, |key| {
                Some((key.read_integer()?, Key::from_bytes(key.0)))
            })?;
            Ok(QueueEntry {
                queue_key,
                target_key,
                value,
                unix_ms,
            })
        });
        entries.collect()
    }

    /// Returns the first due entries that were recorded before every open lease was opened. Until
    /// then, a lease could commit an older mutation, or commit a dead segment's ID again.
    pub fn list_trimmable_entries(
        &self,
        queue: Table<CommitIndex>,
        through_unix_ms: u64,
        max_count: usize,
    ) -> StateResult<Vec<QueueEntry<CommitIndex>>> {
        let opened_at = match self.list_rows(OPEN_LEASES, &Key::default(), 1)?.first() {
            Some((key, _)) => OPEN_LEASES.decode_key(key, |key| key.read_integer())?,
            None => u64::MAX,
        };
        let mut entries = self.list_due_entries(queue, through_unix_ms, max_count)?;
        let trimmable = entries.iter().take_while(|entry| entry.value.0 < opened_at);
        entries.truncate(trimmable.count());
        Ok(entries)
    }

    /// Returns keys of the outcomes of closed leases.
    pub fn list_expired_outcomes(&self, max_count: usize) -> StateResult<Vec<Key>> {
        let mut keys = Vec::new();
        let mut start = Key::default();
        let open_leases = self.list_all_rows(OPEN_LEASES)?.into_iter();
        for end in open_leases
            .map(|(key, _)| key)
            .chain([start.to_prefix_end()])
        {
            for row in self
                .scan_range(OUTCOMES, &start, &end)?
                .take(max_count - keys.len())
            {
                keys.push(row?.0);
            }
            start = end.to_prefix_end();
        }
        Ok(keys)
    }
}

impl ApplyTransaction {
    pub(super) fn end_grace_periods(
        &mut self,
        through_unix_ms: u64,
        unconfirmed_hospitals: &[HospitalId],
    ) -> StateResult<()> {
        let batch_size = self.state.header.limits.cleanup_batch_size;
        let elections = self
            .tables
            .find_unconfirmed_elections(&self.state, unconfirmed_hospitals)?;
        for entry in self
            .tables
            .list_due_entries(GRACE_QUEUE, through_unix_ms, batch_size)?
        {
            let key = &entry.target_key;
            self.tables.remove(GRACE_QUEUE, &entry.queue_key)?;
            let (segment, is_part) = GRACE_QUEUE
                .decode_key(key, |key| Some((key.read_segment()?, key.0 == PART_SUFFIX)))?;
            if self.get_rules().records_removals {
                let row = self.tables.get(SEGMENTS, &Key::for_segment(segment))?;
                // An immediate erasure leaves the entry, whose time it does not know.
                if !row.is_some_and(|row| row.is_retained()) {
                    continue;
                }
            }
            let awaits_report =
                is_part && self.tables.precedes_election(segment.lease, &elections)?;
            let is_lost = || -> StateResult<bool> {
                let loss = self.tables.find_possible_loss(&self.state, segment.lease)?;
                // A restore removes the rollback reports, and the leases that show which may follow.
                let counts_restore = self.get_rules().keeps_retained_parts_after_restore;
                Ok(loss == Some(PossibleLoss::Rollback)
                    || (loss == Some(PossibleLoss::Restore) && counts_restore))
            };
            if is_part && is_lost()? {
                self.keep_part_for_salvage(segment)?;
            } else if awaits_report || self.may_have_lost_segment_lock(segment.lease)? {
                if awaits_report && self.get_rules().marks_unknown_parts {
                    self.mark_unknown_part(segment)?;
                }
                let queue_key = Key::from_integer(self.unix_ms).add_bytes(key.as_bytes());
                self.tables.insert(GRACE_QUEUE, &queue_key, &())?;
                if self.tables.find_last_unlisted_time()? >= Some(entry.unix_ms) {
                    self.mark_unlisted_grace_period()?;
                }
            } else {
                self.count_released_segment(segment)?;
                self.add_dead_segment(segment)?;
            }
        }
        Ok(())
    }

    pub(super) fn add_dead_segment(&mut self, segment: SegmentKey) -> StateResult<()> {
        let (key, index) = (Key::for_segment(segment), self.get_index());
        self.tables.insert(SEGMENTS, &key, &SegmentRecord::Dead)?;
        self.add_index_entry(segment, IndexRecord::Dead)?;
        let queue_key = Key::from_integer(self.unix_ms).add_bytes(key.as_bytes());
        self.tables.insert(DEAD_QUEUE, &queue_key, &index)
    }

    pub(super) fn trim_tables(&mut self, through_unix_ms: u64) -> StateResult<()> {
        let batch_size = self.state.header.limits.cleanup_batch_size;
        self.trim_dead_segments(through_unix_ms)?;
        self.trim_markers(through_unix_ms)?;
        // Outcomes are adjacent rows, so many cost as much as one row of the other tables.
        for key in self.tables.list_expired_outcomes(8 * batch_size)? {
            self.tables.remove(OUTCOMES, &key)?;
        }
        Ok(())
    }

    fn trim_dead_segments(&mut self, through_unix_ms: u64) -> StateResult<()> {
        let batch_size = self.state.header.limits.cleanup_batch_size;
        for entry in self
            .tables
            .list_trimmable_entries(DEAD_QUEUE, through_unix_ms, batch_size)?
        {
            let segment = DEAD_QUEUE.decode_key(&entry.target_key, |key| key.read_segment())?;
            // Otherwise a node that returns later would keep the segment.
            let rules = self.get_rules();
            let is_row_kept = if rules.keeps_dead_rows_of_expired_leases {
                self.tables
                    .get_default_verdict(&self.state, segment.lease)?
                    != Verdict::Dead
            } else {
                rules.keeps_dead_rows_after_lost_commits
                    && self.may_have_lost_completion(segment.lease)?
            };
            if !is_row_kept && rules.flags_trimmed_leases {
                self.flag_trimmed_lease(segment.lease)?;
            }
            let tables = &mut self.tables;
            tables.remove(DEAD_QUEUE, &entry.queue_key)?;
            if !is_row_kept {
                tables.remove(SEGMENTS, &entry.target_key)?;
            }
            tables.remove(GROUP_INDEX, &Key::for_index_entry(entry.value, segment))?;
        }
        Ok(())
    }

    fn flag_trimmed_lease(&mut self, number: LeaseNumber) -> StateResult<()> {
        let key = Key::from_integer(number.0);
        let mut row = self.tables.get_required(LEASE_ROWS, &key)?;
        if row.has_trimmed_rows.replace(true).is_none() {
            self.tables.insert(LEASE_ROWS, &key, &row)?;
        }
        Ok(())
    }

    fn trim_markers(&mut self, through_unix_ms: u64) -> StateResult<()> {
        let batch_size = self.state.header.limits.cleanup_batch_size;
        let tables = &mut self.tables;
        for entry in tables.list_trimmable_entries(MARKER_QUEUE, through_unix_ms, batch_size)? {
            tables.remove(MARKER_QUEUE, &entry.queue_key)?;
            // A marker that was recorded again has a later queue entry.
            if let Some(marker) = tables.get(MARKERS, &entry.target_key)?
                && marker.recorded_at == entry.value
            {
                tables.remove(MARKERS, &entry.target_key)?;
                let horizon = &mut self.state.header.marker_horizon;
                *horizon = marker.order.start.max(*horizon);
            }
        }
        Ok(())
    }

    pub(super) fn abort_abandoned_uploads(&mut self, through_unix_ms: u64) -> StateResult<()> {
        let batch_size = self.state.header.limits.cleanup_batch_size;
        let mut segment_count = 0;
        for entry in self
            .tables
            .list_due_entries(UPLOAD_QUEUE, through_unix_ms, batch_size)?
        {
            let upload = self.tables.get_required(UPLOADS, &entry.target_key)?;
            self.discard_upload(entry.value, &entry.target_key, &upload)?;
            segment_count += upload.segment_count as usize;
            if segment_count >= batch_size {
                break;
            }
        }
        Ok(())
    }
}
