//! The versions of a key in a bucket with `BucketVersioning`.
//!
//! `OBJECTS` holds the latest version if it is an object, and `VERSIONS` holds all others. The key's
//! stamp is in the former row or in `MARKERS`, as without versioning, and is at least the position
//! of every version. So the fence of a new version proves that its position is unused.

use super::objects::KeyChange;
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::records::{BucketRecord, NameRecord, ObjectRecord, VersionFields};
use crate::tables::{NAMES, VERSION_POSITIONS, VERSIONS};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Precondition, Refusal};
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::versions::{
    KeyPeriod, VersionChange, VersionHistory, VersionName, VersionOperation, VersionOutcome,
};
use coravel_types::{CommitIndex, ManifestSummary, VersionId};

/// Bounds the row of a version that becomes current very often.
const MAX_PERIOD_COUNT: usize = 16;

impl Request {
    pub(super) fn get_position(&self) -> TicketTime {
        TicketTime(self.get_stamp().0)
    }

    /// Returns `None` if `bucket` has no `BucketVersioning`.
    pub(super) fn build_version_name(
        &self,
        bucket: &BucketRecord,
        version: VersionId,
    ) -> Option<VersionName> {
        let ticket = self.get_position();
        Some(if bucket.versioning?.is_enabled {
            VersionName::Unique { ticket, version }
        } else {
            VersionName::Null
        })
    }

    /// With the ticket, it makes the name of the request's delete markers unique.
    pub(super) fn derive_marker_version(&self) -> VersionId {
        let mut version = VersionId([0; 16]);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.lease.0);
        hasher.finalize_xof().fill(&mut version.0);
        version
    }
}

impl KeyChange<'_> {
    /// Returns the fields of a new version without a lock, or `None` in a bucket without versioning.
    pub fn build_version_fields(
        &self,
        request: &Request,
        summary: &ManifestSummary,
    ) -> Option<Box<VersionFields>> {
        let name = request.build_version_name(&self.bucket, summary.version)?;
        let key_created_unix_ms = match &self.latest {
            Some(latest) => latest.get_fields().history.key_created_unix_ms,
            None => summary.get_date_unix_ms(),
        };
        Some(Box::new(VersionFields {
            history: VersionHistory {
                ended_periods: Vec::new(),
                key_created_unix_ms,
            },
            ..VersionFields::new(name, request.get_position())
        }))
    }

    /// Returns the version with which a deletion replaces the current object, if it keeps that.
    pub fn build_delete_marker(&self, request: &Request) -> Option<ObjectRecord> {
        self.bucket.versioning?;
        let summary = ManifestSummary {
            version: request.derive_marker_version(),
            size: 0,
            modified_unix_ms: request.proposed_unix_ms,
            sealed_attributes: Bytes::new(),
            date_offset_ms: None,
        };
        let summary = self.date_version(request, &summary);
        Some(ObjectRecord {
            fields: self.build_version_fields(request, &summary),
            marker_charge: self.marker_charge,
            ..ObjectRecord::new(summary, self.order, CommitIndex(0), Vec::new())
        })
    }
}

impl ObjectRecord {
    /// Gives a noncurrent version the order of `change`, and a date that follows the last version's.
    /// With its former date, a date condition would take it for that version.
    pub(super) fn renew_version(mut self, request: &Request, change: &KeyChange) -> Self {
        self.edit_fields().is_latest = true;
        // A deletion can name the null version by the date of its write, which no ID supports.
        let keeps_flag = change.keeps_shared_null_dates && self.get_name() == VersionName::Null;
        Self {
            summary: change.date_version(request, &self.summary),
            order: change.order,
            is_date_weak: None,
            is_date_shared: self.is_date_shared.filter(|_| keeps_flag),
            date_before_tags: None,
            ..self
        }
    }
}

impl ApplyTransaction {
    pub(super) fn apply_version_operation(
        &mut self,
        request: &Request,
        operation: &VersionOperation,
    ) -> RequestResult<Option<VersionOutcome>> {
        match operation {
            VersionOperation::ChangeBucket { bucket, change } => {
                self.change_bucket(request, bucket, change)?;
            }
            VersionOperation::DeleteVersions {
                bucket,
                deletions,
                keeps_locked_keys: Some(true),
            } => {
                return self
                    .delete_unlocked_keys(request, bucket, deletions)
                    .map(Some);
            }
            VersionOperation::DeleteVersions {
                bucket, deletions, ..
            } => {
                return self.delete_versions(request, bucket, deletions).map(Some);
            }
            VersionOperation::Expire {
                bucket,
                rules_revision,
                expiries,
            } => {
                return self
                    .expire_entries(request, bucket, *rules_revision, expiries)
                    .map(Some);
            }
            VersionOperation::ChangeVersion {
                name,
                version,
                change,
            } => self.change_version(request, name, *version, change)?,
        }
        Ok(None)
    }

    fn change_version(
        &mut self,
        request: &Request,
        name: &ObjectName,
        selector: Option<VersionName>,
        change: &VersionChange,
    ) -> RequestResult<()> {
        let (bucket, key) = (self.require_bucket(request, &name.bucket)?, &name.key);
        if let VersionChange::SetRetention { .. } | VersionChange::SetLegalHold { .. } = change {
            bucket.require_object_lock()?;
        }
        let mut record = self.tables.require_object_version(&bucket, key, selector)?;
        match change {
            VersionChange::SetTags {
                version,
                sealed_tags,
            } if record.is_current_object() => {
                return self.set_tags(request, name, *version, sealed_tags);
            }
            VersionChange::SetTags { version, .. } if *version != record.summary.version => {
                return Err(Refusal::PreconditionFailed.into());
            }
            VersionChange::SetTags { sealed_tags, .. } => {
                request.check_follows_mutation(record.tags_start)?;
                record.tags_start = request.get_stamp();
                record.sealed_tags.clone_from(sealed_tags);
            }
            &VersionChange::SetRetention {
                bypasses_governance,
                retention,
            } => self.change_retention(request, &mut record, retention, bypasses_governance)?,
            &VersionChange::SetLegalHold { is_on } => record.edit_fields().legal_hold = Some(is_on),
            &VersionChange::Promote { expected_position } => {
                return self.promote_version(request, bucket, key, record, expected_position);
            }
            &VersionChange::AddDeleteMarker { expected_position } => {
                let change = self.check_key_restore(request, bucket, key, expected_position)?;
                self.check_marker_quota(request, std::iter::once(&change))?;
                return Ok(self.delete_key(request, change)?);
            }
        }
        self.check_follows_version(request, &bucket, key, &record)?;
        if !matches!(selector, Some(VersionName::Unique { .. })) {
            // A delayed request may have been meant for the version that this one has replaced.
            self.check_key_change(request, bucket, key, Precondition::None)?;
        }
        let date_key = Key::for_version_dates(bucket.number, key, record.summary.version);
        self.advance_signed_date(request, &date_key)?;
        record.edit_fields().changed_at = Some(request.get_position());
        Ok(self.update_version_row(&bucket, key, &record)?)
    }

    /// Refuses a request that precedes the write, the promotion or the last change of `record`.
    pub(super) fn check_follows_version(
        &self,
        request: &Request,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> RequestResult<()> {
        let fields = record.get_fields();
        let last_time = fields.position.max(fields.changed_at.unwrap_or_default());
        request.check_follows_mutation(CommitIndex(last_time.0))?;
        request.check_follows_date(record.order.signature)?;
        let date_key = Key::for_version_dates(bucket.number, key, record.summary.version);
        Ok(request.check_follows_date(self.find_signed_date(request, &date_key)?)?)
    }

    /// Checks the conditions under which a restore has planned its change of `key`.
    fn check_key_restore<'k>(
        &mut self,
        request: &Request,
        bucket: BucketRecord,
        key: &'k str,
        expected_position: TicketTime,
    ) -> RequestResult<KeyChange<'k>> {
        let is_enabled = bucket.versioning.is_some_and(|state| state.is_enabled);
        ensure_valid!(is_enabled, "the bucket's versioning is not enabled");
        let change = self.check_key_change(request, bucket, key, Precondition::None)?;
        let position = change.latest.as_ref().map(ObjectRecord::get_position);
        if position != Some(expected_position) {
            return Err(Refusal::PreconditionFailed.into());
        }
        Ok(change)
    }

    fn promote_version(
        &mut self,
        request: &Request,
        bucket: BucketRecord,
        key: &str,
        record: ObjectRecord,
        expected_position: TicketTime,
    ) -> RequestResult<()> {
        let change = self.check_key_restore(request, bucket, key, expected_position)?;
        if record.is_current_object() {
            return Ok(());
        }
        self.remove_version_row(&bucket, key, &record)?;
        let mut record = record.renew_version(request, &change);
        record.edit_fields().position = request.get_position();
        Ok(self.set_current_version(request, change, Some(record))?)
    }

    /// Keeps `record`, which was the latest version until `date_unix_ms`, as a noncurrent one.
    pub(super) fn demote_version(
        &mut self,
        request: &Request,
        change: &KeyChange,
        mut record: ObjectRecord,
        date_unix_ms: u64,
    ) -> StateResult<()> {
        let period = (record.summary.get_date_unix_ms(), date_unix_ms);
        let fields = record.edit_fields();
        fields.is_latest = false;
        let periods = &mut fields.history.ended_periods;
        if periods.len() == MAX_PERIOD_COUNT {
            let (start_unix_ms, end_unix_ms) = periods.remove(1);
            let displaced = KeyPeriod {
                key: change.key.to_owned(),
                start_unix_ms,
                end_unix_ms,
                version: Some(fields.name),
            };
            self.add_key_period(change.bucket.number, &displaced)?;
        }
        periods.push(period);
        if !record.is_delete_marker() {
            let name = NameRecord {
                bucket: change.bucket.number,
                key: change.key.to_owned(),
                version: Some(record.get_name()),
            };
            let name_key = Key::for_name(request.hospital, record.named_at);
            self.tables.insert(NAMES, &name_key, &name)?;
        }
        self.insert_version_row(&change.bucket, change.key, &record)
    }

    /// Removes a version that is not the current object, and supersedes its segments.
    pub(super) fn discard_version(
        &mut self,
        request: &Request,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> StateResult<()> {
        self.remove_version_row(bucket, key, record)?;
        self.supersede_version(request, bucket, key, record)
    }

    /// `supersede_object` for a key that keeps another version. A listing can continue from the name
    /// of `record`, so its position stays until `remove_version_positions`.
    pub(super) fn supersede_version(
        &mut self,
        request: &Request,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> StateResult<()> {
        if self.get_rules().keeps_removed_positions && record.get_name() != VersionName::Null {
            self.insert_version_position(bucket, key, record)?;
        }
        self.supersede_object(request, bucket, key, record)
    }

    /// Call it when `key` loses its last version.
    pub(super) fn remove_version_positions(
        &mut self,
        bucket: &BucketRecord,
        key: &str,
    ) -> StateResult<()> {
        if !self.get_rules().keeps_removed_positions {
            return Ok(());
        }
        let prefix = Key::for_object(bucket.number, key);
        self.tables.remove_rows(VERSION_POSITIONS, &prefix)
    }

    fn insert_version_position(
        &mut self,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> StateResult<()> {
        let Some(position_key) = build_position_key(bucket, key, record) else {
            return Ok(());
        };
        self.tables
            .insert(VERSION_POSITIONS, &position_key, &record.get_position())
    }

    pub(super) fn insert_version_row(
        &mut self,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> StateResult<()> {
        self.insert_version_position(bucket, key, record)?;
        self.count_version_row(record, 1);
        self.update_version_row(bucket, key, record)
    }

    /// Undoes `insert_version_row`. The segments stay live.
    pub(super) fn remove_version_row(
        &mut self,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> StateResult<()> {
        if let Some(position_key) = build_position_key(bucket, key, record) {
            self.tables.remove(VERSION_POSITIONS, &position_key)?;
        }
        self.count_version_row(record, -1);
        let (table, row_key) = record.locate_row(bucket.number, key);
        self.tables.remove(table, &row_key)
    }

    /// Rewrites the row of a version whose name, position and table have not changed.
    pub(super) fn update_version_row(
        &mut self,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> StateResult<()> {
        let (table, row_key) = record.locate_row(bucket.number, key);
        self.tables.insert(table, &row_key, record)
    }

    pub(super) fn has_version_rows(&self, bucket: &BucketRecord) -> StateResult<bool> {
        let prefix = Key::from_integer(bucket.number.0);
        Ok(!self.tables.list_rows(VERSIONS, &prefix, 1)?.is_empty())
    }

    fn count_version_row(&mut self, record: &ObjectRecord, difference: i64) {
        self.marker_bytes_change += difference * i64::from(record.marker_charge.unwrap_or(0));
        if !record.is_delete_marker() {
            let count = &mut self.state.header.noncurrent_version_count;
            *count = Some(count.unwrap_or(0).strict_add_signed(difference));
        }
    }
}

/// Returns the key in `VERSION_POSITIONS`, unless the version's name contains its position.
fn build_position_key(bucket: &BucketRecord, key: &str, record: &ObjectRecord) -> Option<Key> {
    match record.get_name() {
        VersionName::Unique { ticket, .. } if ticket == record.get_position() => None,
        name => Some(Key::for_version_position(bucket.number, key, name)),
    }
}
