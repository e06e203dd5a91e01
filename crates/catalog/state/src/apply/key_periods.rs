//! The parts of a key's history that no version's row holds, for a restore to a point in time.
//!
//! A named period is kept for `KEY_PERIOD_RETENTION`. The row of a bucket itself has the date before
//! which its history is incomplete, and that of `ALL_BUCKETS` stands in for a missing one.

use super::ApplyTransaction;
use super::objects::KeyChange;
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{BucketNumber, ObjectRecord};
use crate::tables::{KEY_PERIOD_QUEUE, KEY_PERIODS, Table, Tables};
use coravel_protocol::versions::KeyPeriod;
use coravel_types::FeatureLevel;
use std::time::Duration;

pub const KEY_PERIOD_RETENTION: Duration = Duration::from_hours(30 * 24);
/// No command has this index.
const ALL_BUCKETS: BucketNumber = BucketNumber(0);
const HISTORY_STARTS: Table<u64> = KEY_PERIODS.with_value_type();

impl Tables {
    /// Returns the date before which `bucket` may have had keys that no row names.
    pub fn get_history_start(&self, bucket: BucketNumber) -> StateResult<u64> {
        let find_start =
            |bucket: BucketNumber| self.get(HISTORY_STARTS, &Key::from_integer(bucket.0));
        Ok(find_start(bucket)?
            .or(find_start(ALL_BUCKETS)?)
            .unwrap_or(0))
    }
}

impl ApplyTransaction {
    /// Call when the feature level starts to record key periods. Earlier removals are unknown.
    pub(super) fn start_recording_key_periods(&mut self) -> StateResult<()> {
        match self.state.header.last_date_unix_ms {
            Some(date_unix_ms) => self.set_history_start(ALL_BUCKETS, date_unix_ms),
            None => Ok(()),
        }
    }

    pub(super) fn set_history_start(
        &mut self,
        bucket: BucketNumber,
        date_unix_ms: u64,
    ) -> StateResult<()> {
        if !self.get_rules().records_key_periods {
            return Ok(());
        }
        let key = Key::from_integer(bucket.0);
        self.tables.insert(HISTORY_STARTS, &key, &date_unix_ms)
    }

    /// The named periods of a deleted bucket stay until they are trimmed.
    pub(super) fn remove_history_start(&mut self, bucket: BucketNumber) -> StateResult<()> {
        self.tables
            .remove(HISTORY_STARTS, &Key::from_integer(bucket.0))
    }

    /// Records that the key of `change` loses `last`, its only remaining version, at `date_unix_ms`.
    pub(super) fn record_removed_key(
        &mut self,
        change: &KeyChange,
        last: &ObjectRecord,
        date_unix_ms: u64,
    ) -> StateResult<()> {
        let last_date_unix_ms = last.summary.get_date_unix_ms();
        let end_unix_ms = if last.is_delete_marker() {
            last_date_unix_ms
        } else {
            last_date_unix_ms.max(date_unix_ms)
        };
        let period = KeyPeriod {
            key: change.key.to_owned(),
            start_unix_ms: last.get_fields().history.key_created_unix_ms,
            end_unix_ms,
            version: None,
        };
        self.add_key_period(change.bucket.number, &period)
    }

    /// A command adds at most one period per key.
    pub(super) fn add_key_period(
        &mut self,
        bucket: BucketNumber,
        period: &KeyPeriod,
    ) -> StateResult<()> {
        if !self.get_rules().records_key_periods || period.end_unix_ms <= period.start_unix_ms {
            return Ok(());
        }
        // Trimming advances this row, and takes its absence for the bucket's deletion.
        self.set_history_start(bucket, self.tables.get_history_start(bucket)?)?;
        let key = Key::for_key_periods(bucket, &period.key).add_integer(self.get_index().0);
        let queue_key = Key::from_integer(self.unix_ms).add_bytes(key.as_bytes());
        self.tables.insert(KEY_PERIOD_QUEUE, &queue_key, &())?;
        self.tables.insert(KEY_PERIODS, &key, period)
    }

    pub(super) fn trim_key_periods(&mut self, through_unix_ms: u64) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::LIFECYCLE_AND_ERASURE)?;
        let batch_size = self.state.header.limits.cleanup_batch_size;
        for entry in self
            .tables
            .list_due_entries(KEY_PERIOD_QUEUE, through_unix_ms, batch_size)?
        {
            let key = &entry.target_key;
            self.copy_key_to_removals(key)?;
            let tables = &mut self.tables;
            let bucket: u64 = KEY_PERIODS.decode_key(key, |key| key.read_integer())?;
            let bucket_key = Key::from_integer(bucket);
            // The key of a period with a version still has rows, by which a restore reports it.
            if let Some(period) = tables.get(KEY_PERIODS, key)?
                && period.version.is_none()
                && let Some(start) = tables.get(HISTORY_STARTS, &bucket_key)?
            {
                tables.insert(HISTORY_STARTS, &bucket_key, &start.max(period.end_unix_ms))?;
            }
            tables.remove(KEY_PERIODS, key)?;
            tables.remove(KEY_PERIOD_QUEUE, &entry.queue_key)?;
        }
        Ok(())
    }
}
