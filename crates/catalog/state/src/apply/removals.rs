//! Records which segments each key has lost, so that an erasure finds those of earlier deletions.

use super::ApplyTransaction;
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{BucketNumber, BucketRecord, RemovalRecord, SegmentKey, SegmentRecord};
use crate::tables::{KEY_PERIODS, LEASES, META, REMOVAL_QUEUE, REMOVALS, SEGMENTS, Table, Tables};
use coravel_protocol::erasure::ERASURE_LEVEL;
use coravel_types::HospitalId;

/// The last time at which a grace period may have started without a row in `REMOVALS`.
const UNLISTED_ROW: (Table<u64>, u8) = (META.with_value_type(), 30);
/// Bounds the work for one row. A change needs a new feature level.
const MAX_ROW_SEGMENT_COUNT: usize = 512;

impl Tables {
    pub fn find_last_unlisted_time(&self) -> StateResult<Option<u64>> {
        self.get(UNLISTED_ROW.0, &Key::from_integer(UNLISTED_ROW.1))
    }

    /// Returns the key that has lost the segments of `record`, whose row is `row_key`.
    pub fn read_removed_key(&self, row_key: &Key, record: &RemovalRecord) -> StateResult<String> {
        if !record.key.is_empty() {
            return Ok(record.key.clone());
        }
        let period_key = REMOVALS.decode_key(row_key, |key| key.read_period_key())?;
        Ok(self.get_required(KEY_PERIODS, &period_key)?.key)
    }
}

impl ApplyTransaction {
    /// Call it for every committed segment that leaves its object or upload.
    pub(super) fn record_removal(
        &mut self,
        bucket: BucketNumber,
        key: &str,
        segments: &[SegmentKey],
    ) -> StateResult<()> {
        if !self.get_rules().records_removals {
            return Ok(());
        }
        // An object's rows have two copies of its key, so its deletion may leave only one.
        let period_key = Key::for_key_periods(bucket, key).add_integer(self.get_index().0);
        let (prefix, key) = match self.tables.get(KEY_PERIODS, &period_key)? {
            Some(_) => (period_key, ""),
            None => (
                Key::from_integer(bucket.0).add_integer(self.get_index().0),
                key,
            ),
        };
        for chunk in segments.chunks(MAX_ROW_SEGMENT_COUNT) {
            let row_key = prefix.clone().add_integer(self.removal_count);
            self.removal_count += 1;
            let record = RemovalRecord {
                key: key.to_owned(),
                segments: chunk.to_vec(),
                name_key: None,
            };
            self.tables.insert(REMOVALS, &row_key, &record)?;
            self.queue_removal(&row_key)?;
        }
        Ok(())
    }

    /// Call it before removing a period. A long grace period lets its removals outlive it.
    pub(super) fn copy_key_to_removals(&mut self, period_key: &Key) -> StateResult<()> {
        for (row_key, mut record) in self.tables.list_rows(REMOVALS, period_key, usize::MAX)? {
            record.key = self.tables.read_removed_key(&row_key, &record)?;
            self.tables.insert(REMOVALS, &row_key, &record)?;
        }
        Ok(())
    }

    /// Keeps the removals of a deleted bucket reachable by its name.
    pub(super) fn record_deleted_bucket(
        &mut self,
        hospital: HospitalId,
        bucket: &str,
        record: &BucketRecord,
    ) -> StateResult<()> {
        if !self.has_removals(record.number)? {
            return Ok(());
        }
        let row_key = Key::for_deleted_buckets(hospital, bucket).add_integer(record.number.0);
        let row = RemovalRecord {
            name_key: self.tables.find_name_key(record)?,
            ..RemovalRecord::default()
        };
        self.tables.insert(REMOVALS, &row_key, &row)?;
        self.queue_removal(&row_key)
    }

    fn has_removals(&self, bucket: BucketNumber) -> StateResult<bool> {
        let prefix = Key::from_integer(bucket.0);
        Ok(!self.tables.list_rows(REMOVALS, &prefix, 1)?.is_empty())
    }

    fn queue_removal(&mut self, row_key: &Key) -> StateResult<()> {
        let queue_key = Key::from_integer(self.unix_ms).add_bytes(row_key.as_bytes());
        self.tables.insert(REMOVAL_QUEUE, &queue_key, &())
    }

    /// Call it when the feature level starts to record removals.
    pub(super) fn start_recording_removals(&mut self) -> StateResult<()> {
        if !self.get_rules().records_removals
            || self
                .tables
                .list_rows(LEASES, &Key::default(), 1)?
                .is_empty()
        {
            return Ok(());
        }
        self.mark_unlisted_grace_period()
    }

    /// Records that a segment which no removal lists starts a grace period now.
    pub(super) fn mark_unlisted_grace_period(&mut self) -> StateResult<()> {
        let key = Key::from_integer(UNLISTED_ROW.1);
        self.tables.insert(UNLISTED_ROW.0, &key, &self.unix_ms)
    }

    /// A row whose segments or whose bucket's rows are still needed is queued again.
    pub(super) fn trim_removals(&mut self, through_unix_ms: u64) -> RequestResult<()> {
        self.require_feature_level(ERASURE_LEVEL)?;
        let unlisted_time = self.tables.find_last_unlisted_time()?;
        if unlisted_time.is_some_and(|time| time <= through_unix_ms) {
            self.tables
                .remove(UNLISTED_ROW.0, &Key::from_integer(UNLISTED_ROW.1))?;
        }
        let (batch_size, mut segment_count) = (self.state.header.limits.cleanup_batch_size, 0);
        for entry in self
            .tables
            .list_due_entries(REMOVAL_QUEUE, through_unix_ms, batch_size)?
        {
            let record = self.tables.get_required(REMOVALS, &entry.target_key)?;
            self.tables.remove(REMOVAL_QUEUE, &entry.queue_key)?;
            if self.is_removal_needed(&entry.target_key, &record)? {
                self.queue_removal(&entry.target_key)?;
            } else {
                self.tables.remove(REMOVALS, &entry.target_key)?;
            }
            segment_count += record.segments.len();
            if segment_count >= batch_size {
                break;
            }
        }
        Ok(())
    }

    fn is_removal_needed(&self, row_key: &Key, record: &RemovalRecord) -> StateResult<bool> {
        if record.segments.is_empty() {
            let number = REMOVALS.decode_key(row_key, |key| {
                key.read_integer::<u8>()?;
                key.read_name()?;
                key.read_integer()
            })?;
            return self.has_removals(BucketNumber(number));
        }
        for &segment in &record.segments {
            let row = self.tables.get(SEGMENTS, &Key::for_segment(segment))?;
            if !matches!(row, None | Some(SegmentRecord::Dead)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
