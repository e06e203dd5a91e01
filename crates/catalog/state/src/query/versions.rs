//! Finds and lists the versions of a key.

use super::listing::ListedRecord;
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{BucketNumber, BucketRecord, NameRecord, ObjectRecord};
use crate::tables::{KEY_PERIODS, OBJECTS, Tables, VERSION_POSITIONS, VERSIONS};
use crate::view::View;
use coravel_protocol::command::Refusal;
use coravel_protocol::query::{ListKeyPeriods, ListPage, ListVersions};
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::versions::{
    KeyPeriodPage, VersionEntry, VersionLock, VersionName, VersionState,
};
use coravel_types::HospitalId;
use itertools::Itertools;

const MAX_SCANNED_PERIOD_COUNT: usize = 2000;

impl Tables {
    /// Returns the version or delete marker `selector`, or the latest one for `None`.
    pub fn find_version(
        &self,
        bucket: &BucketRecord,
        key: &str,
        selector: Option<VersionName>,
    ) -> StateResult<Option<ObjectRecord>> {
        let Some(name) = selector else {
            return match self.get(OBJECTS, &Key::for_object(bucket.number, key))? {
                None if bucket.versioning.is_some() => {
                    self.find_newest_row(bucket.number, key, None)
                }
                current => Ok(current),
            };
        };
        self.find_version_by_name(bucket.number, key, name)
    }

    fn find_version_by_name(
        &self,
        bucket: BucketNumber,
        key: &str,
        name: VersionName,
    ) -> StateResult<Option<ObjectRecord>> {
        match self.get(OBJECTS, &Key::for_object(bucket, key))? {
            Some(current) if current.get_name() == name => Ok(Some(current)),
            _ => self.find_version_row(bucket, key, name),
        }
    }

    /// Returns the row of `VERSIONS` that has `name`.
    pub fn find_version_row(
        &self,
        bucket: BucketNumber,
        key: &str,
        name: VersionName,
    ) -> StateResult<Option<ObjectRecord>> {
        let position_key = Key::for_version_position(bucket, key, name);
        let position = match (self.get(VERSION_POSITIONS, &position_key)?, name) {
            (Some(position), _) => position,
            (None, VersionName::Unique { ticket, .. }) => ticket,
            (None, VersionName::Null) => return Ok(None),
        };
        let record = self.get(VERSIONS, &Key::for_version(bucket, key, position))?;
        Ok(record.filter(|record| record.get_name() == name))
    }

    /// Returns the key's newest row of `VERSIONS` whose position is below `end`.
    pub fn find_newest_row(
        &self,
        bucket: BucketNumber,
        key: &str,
        end: Option<TicketTime>,
    ) -> StateResult<Option<ObjectRecord>> {
        let prefix = Key::for_object(bucket, key);
        let prefix_end = prefix.to_prefix_end();
        let start = end.map_or(prefix, |end| {
            Key::for_version(bucket, key, end).to_prefix_end()
        });
        let row = self.scan_range(VERSIONS, &start, &prefix_end)?.next();
        Ok(row.transpose()?.map(|(_, record)| record))
    }

    /// Like `find_version`, and refuses an absent version and a delete marker.
    pub fn require_object_version(
        &self,
        bucket: &BucketRecord,
        key: &str,
        selector: Option<VersionName>,
    ) -> RequestResult<ObjectRecord> {
        let refusal = match self.find_version(bucket, key, selector)? {
            Some(record) if !record.is_delete_marker() => return Ok(record),
            Some(marker) => Refusal::DeleteMarker {
                version_id: marker.get_name().to_string(),
                date_unix_ms: marker.summary.get_date_unix_ms(),
            },
            None if selector.is_none() => Refusal::NoSuchKey,
            None => Refusal::NoSuchVersion,
        };
        Err(refusal.into())
    }

    /// Returns the version that `name` refers to. For the name of an upload it is the key's current
    /// object, which has another `named_at`.
    pub fn find_named_version(&self, name: &NameRecord) -> StateResult<Option<ObjectRecord>> {
        match name.version {
            None => self.get(OBJECTS, &Key::for_object(name.bucket, &name.key)),
            Some(version) => self.find_version_by_name(name.bucket, &name.key, version),
        }
    }
}

impl ObjectRecord {
    pub(super) fn build_state(&self) -> VersionState {
        let fields = self.get_fields();
        VersionState {
            name: fields.name,
            lock: VersionLock {
                retention: fields.retention.map(|record| record.retention),
                legal_hold: fields.legal_hold,
            },
            date_unix_ms: self.summary.get_date_unix_ms(),
            first_date_unix_ms: fields.history.get_first_start(),
        }
    }
}

impl ListedRecord for ObjectRecord {
    type Entry = VersionEntry;

    fn get_sealed_size(&self) -> usize {
        self.summary.sealed_attributes.len()
            + self.sealed_tags.as_ref().map_or(0, |tags| tags.len())
    }

    fn into_entry(self, key: String, _suffix: &[u8]) -> Option<VersionEntry> {
        let fields = self.get_fields().into_owned();
        Some(VersionEntry {
            key,
            name: fields.name,
            is_delete_marker: self.is_delete_marker(),
            is_latest: fields.is_latest,
            position: fields.position,
            history: fields.history,
            lock: self.build_state().lock,
            // `list_versions` converts it from the catalog's time.
            retention_end_unix_ms: fields.retention.map(|record| record.expires_unix_ms),
            tags_revision: self.tags_start,
            sealed_tags: self.sealed_tags,
            summary: self.summary,
        })
    }
}

impl View {
    pub(super) fn list_versions(
        &self,
        hospital: HospitalId,
        query: &ListVersions,
    ) -> RequestResult<ListPage<VersionEntry>> {
        let bucket = self.tables.require_bucket(hospital, &query.bucket)?.number;
        let start = match (&query.range.start_after, query.after_version) {
            (Some(key), Some(name)) => Some(self.find_listing_start(bucket, key, name)?),
            _ => None,
        };
        let scan_rows = |start: &Key, end: &Key| self.scan_versions(start, end);
        let mut page: ListPage<VersionEntry> =
            self.list_keys(VERSIONS, scan_rows, bucket, &query.range, start)?;
        let offset_ms = self.state.header.wall_clock_offset_ms.unwrap_or(0);
        for entry in &mut page.entries {
            let end_unix_ms = entry.retention_end_unix_ms;
            entry.retention_end_unix_ms =
                end_unix_ms.map(|end| end.saturating_add_signed(offset_ms));
        }
        Ok(page)
    }

    pub(super) fn list_key_periods(
        &self,
        hospital: HospitalId,
        query: &ListKeyPeriods,
    ) -> RequestResult<KeyPeriodPage> {
        let bucket = self.tables.require_bucket(hospital, &query.bucket)?.number;
        let prefix = Key::from_integer(bucket.0);
        let cursor = query.cursor.as_ref().map_or(&[][..], |cursor| cursor);
        let start = prefix.clone().add_bytes(cursor).add_bytes(&[0]);
        let rows = self
            .tables
            .scan_range(KEY_PERIODS, &start, &prefix.to_prefix_end())?;
        let mut page = KeyPeriodPage {
            periods: Vec::new(),
            cursor: None,
            history_start_unix_ms: self.tables.get_history_start(bucket)?,
            lost_period: (self.tables).find_lost_period(
                &self.state.header,
                hospital,
                query.date_unix_ms,
            )?,
        };
        for (row_count, row) in (1..=MAX_SCANNED_PERIOD_COUNT).zip(rows) {
            let (key, period) = row?;
            if (period.start_unix_ms..period.end_unix_ms).contains(&query.date_unix_ms) {
                page.periods.push(period);
            }
            if row_count == MAX_SCANNED_PERIOD_COUNT {
                page.cursor = Some(key.as_bytes()[prefix.as_bytes().len()..].to_vec().into());
            }
        }
        Ok(page)
    }

    /// The key of a current object is a prefix of those of its other versions.
    pub(super) fn scan_versions<'a>(
        &'a self,
        start: &Key,
        end: &Key,
    ) -> StateResult<impl Iterator<Item = StateResult<(Key, ObjectRecord)>> + use<'a>> {
        let current_rows = self.tables.scan_range(OBJECTS, start, end)?;
        let other_rows = self.tables.scan_range(VERSIONS, start, end)?;
        Ok(
            current_rows.merge_by(other_rows, |left, right| match (left, right) {
                (Ok(left), Ok(right)) => left.0 < right.0,
                _ => left.is_err(),
            }),
        )
    }

    /// Returns a bound behind the version `name`. The position of a removed null version is
    /// unknown, so the key's versions are then listed again.
    pub(super) fn find_listing_start(
        &self,
        bucket: BucketNumber,
        key: &str,
        name: VersionName,
    ) -> StateResult<Key> {
        let record = self.tables.find_version_by_name(bucket, key, name)?;
        let position = match (record, name) {
            (Some(record), _) => record.get_position(),
            (None, VersionName::Unique { ticket, .. }) => {
                let position_key = Key::for_version_position(bucket, key, name);
                let position = self.tables.get(VERSION_POSITIONS, &position_key)?;
                position.unwrap_or(ticket)
            }
            (None, VersionName::Null) => return Ok(Key::for_object(bucket, key)),
        };
        // An older version becomes current, and so moves to `OBJECTS`, when the newer ones are removed.
        let object_key = Key::for_object(bucket, key);
        Ok(match self.tables.get(OBJECTS, &object_key)? {
            Some(current) if current.get_position() < position => object_key,
            _ => Key::for_version(bucket, key, position).to_prefix_end(),
        })
    }
}
