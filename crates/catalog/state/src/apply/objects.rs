//! Writes and deletions of objects, and changes of their tags.

use super::signed_dates::{KeyDates, StoredDates};
use super::usage::compute_marker_charge;
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{
    BucketNumber, BucketRecord, MarkerRecord, MutationRecord, NameRecord, ObjectRecord, SegmentKey,
    UnnamedSegments, VersionTimes, WriteOrder,
};
use crate::tables::{MARKER_QUEUE, MARKERS, NAMES, OBJECTS};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Precondition, Refusal, StoredManifest};
use coravel_protocol::versions::{VersionLock, VersionName};
use coravel_types::{CommitIndex, VersionId};

/// The fields that `PutObject` and `CompleteUpload` share.
pub(super) struct ObjectWrite<'a> {
    pub name: &'a ObjectName,
    pub object: &'a StoredManifest,
    pub sealed_tags: &'a Option<Bytes>,
    pub precondition: &'a Precondition,
    pub lock: Option<VersionLock>,
}

/// An accepted write or deletion of one key.
pub(super) struct KeyChange<'a> {
    pub bucket: BucketRecord,
    pub key: &'a str,
    pub order: WriteOrder,
    /// The current object, or a delete marker.
    pub latest: Option<ObjectRecord>,
    /// Whether `latest` is removed even if the bucket keeps versions.
    pub discards_latest: bool,
    /// Whether it has no effect, because it precedes the key's last change. Never with a ticket.
    is_overtaken: bool,
    /// The times of the key's last version, which may have been deleted. `None` below feature level 4.
    pub last_times: Option<VersionTimes>,
    /// The date of `latest`, if a new version must have a later one.
    pub latest_unix_ms: Option<u64>,
    /// As in `ApplyRules`.
    pub keeps_shared_null_dates: bool,
    /// What a delete marker of the key adds to the usage. `None` if it adds no row, or is not counted.
    pub marker_charge: Option<u32>,
    /// The stamp of the tags that a replacement under `Unmodified` carries over.
    kept_tags_start: Option<CommitIndex>,
    dates: KeyDates,
}

impl KeyChange<'_> {
    /// Checks the date that a gateway without a ticket has given to `object`.
    pub fn check_modified_time(
        &self,
        request: &Request,
        object: &StoredManifest,
    ) -> Result<(), Refusal> {
        match (request.get_index_order(), self.last_times) {
            (Some(order), Some(last)) if !self.is_overtaken => {
                let modified_unix_ms = object.manifest.summary.modified_unix_ms;
                order.check_modified_time(last, modified_unix_ms, request.proposed_unix_ms)
            }
            _ => Ok(()),
        }
    }
}

impl ApplyTransaction {
    pub(super) fn put_object(
        &mut self,
        request: &Request,
        write: &ObjectWrite,
    ) -> RequestResult<MutationRecord> {
        let name = write.name;
        let bucket = self.require_bucket(request, &name.bucket)?;
        let change = self.check_object_write(request, bucket, write)?;
        let new_segments = self.check_segments(request, write.object, 0)?;
        change.check_modified_time(request, write.object)?;
        let named_at = self.get_index();
        self.add_name(request, bucket.number, &name.key)?;
        let segments = self.add_segments(new_segments, named_at)?;
        let record = self.build_record(request, write, &change, named_at, segments);
        let outcome = record.build_outcome();
        self.set_current_version(request, change, Some(record))?;
        Ok(outcome)
    }

    pub(super) fn check_object_write<'w>(
        &mut self,
        request: &Request,
        bucket: BucketRecord,
        write: &ObjectWrite<'w>,
    ) -> RequestResult<KeyChange<'w>> {
        let key = &write.name.key;
        if write.lock.is_some() {
            bucket.require_object_lock()?;
        }
        // A write that requires absence discards no data, not even a null version behind a marker.
        if *write.precondition == Precondition::Absent
            && bucket.versioning.is_some_and(|state| !state.is_enabled)
            && let Some(null) =
                self.tables
                    .find_version_row(bucket.number, key, VersionName::Null)?
            && !null.is_delete_marker()
        {
            return Err(Refusal::PreconditionFailed.into());
        }
        self.check_key_change(request, bucket, key, *write.precondition)
    }

    pub(super) fn build_record(
        &self,
        request: &Request,
        write: &ObjectWrite,
        change: &KeyChange,
        named_at: CommitIndex,
        segments: Vec<SegmentKey>,
    ) -> ObjectRecord {
        let summary = change.date_version(request, &write.object.manifest.summary);
        let mut record = ObjectRecord {
            sealed_tags: write.sealed_tags.clone(),
            tags_start: change.kept_tags_start.unwrap_or_default(),
            fields: change.build_version_fields(request, &summary),
            ..ObjectRecord::new(summary, change.order, named_at, segments)
        };
        let lock = write.lock.unwrap_or_default();
        self.add_initial_lock(request, &change.bucket, lock, &mut record);
        record
    }

    /// Deletes every key or, after a refusal, none.
    pub(super) fn delete_objects(
        &mut self,
        request: &Request,
        bucket: &str,
        keys: &[String],
        precondition: Precondition,
    ) -> RequestResult<MutationRecord> {
        let bucket = self.require_bucket(request, bucket)?;
        let mut changes = std::collections::BTreeMap::new();
        for key in keys {
            changes.insert(
                key,
                self.check_key_change(request, bucket, key, precondition)?,
            );
        }
        self.check_marker_quota(request, changes.values())?;
        for change in changes.into_values() {
            self.delete_key(request, change)?;
        }
        let name = bucket
            .versioning
            .and_then(|_| request.build_version_name(&bucket, request.derive_marker_version()));
        Ok(MutationRecord::new(request.proposed_unix_ms, name))
    }

    pub(super) fn delete_key(&mut self, request: &Request, change: KeyChange) -> StateResult<()> {
        let marker = change.build_delete_marker(request);
        self.set_current_version(request, change, marker)
    }

    pub(super) fn set_tags(
        &mut self,
        request: &Request,
        name: &ObjectName,
        version: VersionId,
        sealed_tags: &Option<Bytes>,
    ) -> RequestResult<()> {
        let bucket = self.require_bucket(request, &name.bucket)?;
        let key = Key::for_object(bucket.number, &name.key);
        let mut record = self.tables.get(OBJECTS, &key)?.ok_or(Refusal::NoSuchKey)?;
        if record.summary.version != version {
            return Err(Refusal::PreconditionFailed.into());
        }
        // The gateway may have looked up `version` long after the request arrived.
        request.check_late_request(record.order.start)?;
        if record.get_fields().changed_at.is_some() {
            // Its tags may have been changed while it was noncurrent.
            self.check_follows_version(request, &bucket, &name.key, &record)?;
        }
        let stored = StoredDates {
            last: record.order.signature,
            before_tags: record.date_before_tags,
        };
        let build_key =
            |signer| Key::for_date_marker(bucket.get_marker_number(), &name.key, signer);
        let dates = self.check_signature_date(request, build_key, stored, false)?;
        if request.get_index_order().is_some() && self.are_tags_locked(&record) {
            return Err(Refusal::TagsLocked.into());
        }
        if !request.check_overtaken(record.tags_start)? {
            record.tags_start = request.get_stamp();
            record.sealed_tags = sealed_tags.clone();
            record.order.signature = dates.last;
            if let Some(previous) = dates.previous
                && record
                    .date_before_tags
                    .is_none_or(|date| date.signer != previous.signer)
            {
                record.date_before_tags = Some(previous);
            }
            self.save_replaced_date(&dates)?;
            self.tables.insert(OBJECTS, &key, &record)?;
        }
        Ok(())
    }

    /// Writes nothing, except that `TagsConflict` locks the tags.
    pub(super) fn check_key_change<'k>(
        &mut self,
        request: &Request,
        bucket: BucketRecord,
        key: &'k str,
        precondition: Precondition,
    ) -> RequestResult<KeyChange<'k>> {
        let object_key = Key::for_object(bucket.number, key);
        let current = self.tables.get(OBJECTS, &object_key)?;
        check_precondition(precondition, current.as_ref())?;
        let (last_order, last_times) = match &current {
            Some(current) => (Some(current.order), Some(current.get_times())),
            None => self
                .find_object_marker(request, bucket.get_marker_number(), key)?
                .map_or((None, None), |marker| {
                    (Some(marker.order), marker.version_times)
                }),
        };
        let keeps_tags = matches!(precondition, Precondition::Unmodified { .. });
        let stored = StoredDates {
            last: last_order.and_then(|last| last.signature),
            before_tags: current
                .as_ref()
                .and_then(|current| current.date_before_tags),
        };
        let build_key = |signer| Key::for_date_marker(bucket.get_marker_number(), key, signer);
        let dates = self.check_signature_date(request, build_key, stored, keeps_tags)?;
        let index_order = request.get_index_order();
        let order = WriteOrder {
            start: request.get_stamp(),
            is_conditional: index_order
                .is_some_and(|order| precondition != Precondition::None || order.is_backdated()),
            signature: dates.last,
        };
        let is_overtaken = match (last_order, index_order) {
            (None, _) => false,
            (Some(last), None) => request.check_overtaken(last.start)?,
            (Some(last), Some(index_order)) => index_order.check_key_overtaken(last, order)?,
        };
        let rules = self.get_rules();
        let tags_start = current.as_ref().map(|current| current.tags_start);
        let tags_start = tags_start.filter(|_| rules.orders_all_discarded_rows && !is_overtaken);
        match (tags_start.filter(|_| !keeps_tags), index_order) {
            (None, _) => {}
            (Some(stamp), None) => request.check_follows_mutation(stamp)?,
            (Some(stamp), Some(order)) => self.check_or_lock_tags(order, &object_key, stamp)?,
        }
        let latest = match current {
            None if bucket.versioning.is_some() => {
                self.tables.find_newest_row(bucket.number, key, None)?
            }
            current => current,
        };
        let change = KeyChange {
            bucket,
            key,
            kept_tags_start: tags_start.filter(|_| keeps_tags),
            order,
            dates,
            latest_unix_ms: (latest.as_ref())
                .filter(|_| rules.separates_version_dates && bucket.versioning.is_some())
                .map(|latest| latest.summary.get_date_unix_ms()),
            latest,
            discards_latest: false,
            keeps_shared_null_dates: rules.keeps_shared_null_dates,
            marker_charge: (bucket.versioning.is_some() && rules.checks_quota_of_markers)
                .then(|| compute_marker_charge(key)),
            is_overtaken,
            last_times: last_times.filter(|_| rules.compares_version_dates),
        };
        change.check_unused_date(request)?;
        Ok(change)
    }

    /// Makes `version`, which may be a delete marker, the latest version of the key of `change`.
    /// `None` leaves the key without a version. No other function changes which one is the latest.
    pub(super) fn set_current_version(
        &mut self,
        request: &Request,
        mut change: KeyChange,
        mut version: Option<ObjectRecord>,
    ) -> StateResult<()> {
        if change.is_overtaken {
            return version.map_or(Ok(()), |record| {
                self.supersede_object(request, &change.bucket, change.key, &record)
            });
        }
        if let Some(record) = &mut version {
            record.gateway_unix_ms = request.find_later_gateway_date();
        }
        let (bucket, key) = (change.bucket, change.key);
        let object_key = Key::for_object(bucket.number, key);
        let had_object = change
            .latest
            .as_ref()
            .is_some_and(ObjectRecord::is_current_object);
        self.replace_latest_version(request, &mut change, version.as_ref())?;
        self.state.header.object_count -= u64::from(had_object);
        self.save_replaced_date(&change.dates)?;
        match version {
            Some(mut record) if !record.is_delete_marker() => {
                self.flag_version_date(request, change.last_times, &mut record)?;
                self.state.header.object_count += 1;
                self.tables.insert(OBJECTS, &object_key, &record)
            }
            marker => {
                if had_object {
                    self.tables.remove(OBJECTS, &object_key)?;
                }
                if let Some(marker) = marker {
                    self.insert_version_row(&bucket, key, &marker)?;
                }
                self.add_object_marker(&change)
            }
        }
    }

    /// Discards or demotes the latest version, and discards the null version if `next` is one.
    /// The caller replaces or removes the row in `OBJECTS`.
    fn replace_latest_version(
        &mut self,
        request: &Request,
        change: &mut KeyChange,
        next: Option<&ObjectRecord>,
    ) -> StateResult<()> {
        let (bucket, key) = (change.bucket, change.key);
        let Some(mut latest) = change.latest.take() else {
            return Ok(());
        };
        if latest.is_delete_marker() {
            self.remove_version_row(&bucket, key, &latest)?;
        }
        if bucket.versioning.is_some()
            && next.is_some_and(|next| next.get_name() == VersionName::Null)
            && let Some(null) =
                self.tables
                    .find_version_row(bucket.number, key, VersionName::Null)?
        {
            self.discard_version(request, &bucket, key, &null)?;
        }
        if bucket.versioning.is_some() && next.is_none() {
            self.record_removed_key(change, &latest, request.proposed_unix_ms)?;
            self.remove_version_positions(&bucket, key)?;
        }
        match next {
            Some(next) if !change.discards_latest && next.get_name() != latest.get_name() => {
                latest.gateway_unix_ms = request.find_later_gateway_date();
                self.demote_version(request, change, latest, next.summary.get_date_unix_ms())
            }
            Some(_) => self.supersede_version(request, &bucket, key, &latest),
            None => self.supersede_object(request, &bucket, key, &latest),
        }
    }

    /// Orders later mutations of the key after `change`, which leaves its latest version as it is.
    pub(super) fn advance_key_stamp(&mut self, mut change: KeyChange) -> StateResult<()> {
        self.save_replaced_date(&change.dates)?;
        let Some(mut record) = change.latest.take().filter(ObjectRecord::is_current_object) else {
            return self.add_object_marker(&change);
        };
        record.order = change.order;
        self.update_version_row(&change.bucket, change.key, &record)
    }

    fn add_object_marker(&mut self, deletion: &KeyChange) -> StateResult<()> {
        let marker = MarkerRecord {
            version_times: deletion.last_times,
            ..self.build_marker(deletion.order)
        };
        let number = deletion.bucket.get_marker_number();
        let key = if self.get_rules().hashes_object_markers {
            Key::for_hashed_object_marker(number, deletion.key)
        } else {
            Key::for_object_marker(number, deletion.key)
        };
        self.insert_marker(&key, &marker)
    }

    pub(super) fn supersede_object(
        &mut self,
        request: &Request,
        bucket: &BucketRecord,
        key: &str,
        record: &ObjectRecord,
    ) -> StateResult<()> {
        if record.is_delete_marker() {
            return Ok(());
        }
        let name_key = Key::for_name(request.hospital, record.named_at);
        self.tables.remove(NAMES, &name_key)?;
        self.record_removal(bucket.number, key, &record.segments)?;
        let unnamed = UnnamedSegments {
            is_listed: self.get_rules().records_removals.then_some(true),
            segments: record.segments.clone(),
            is_upload: false,
            is_kept: false,
        };
        self.supersede_or_queue_segments(&name_key, &unnamed)
    }

    /// Records the name of the current command's object or upload.
    pub(super) fn add_name(
        &mut self,
        request: &Request,
        bucket: BucketNumber,
        key: &str,
    ) -> StateResult<()> {
        let name_key = Key::for_name(request.hospital, self.get_index());
        let name = NameRecord {
            bucket,
            key: key.to_owned(),
            version: None,
        };
        self.tables.insert(NAMES, &name_key, &name)
    }

    /// A hashed marker is later than one from before feature level 5, and is trimmed after it.
    fn find_object_marker(
        &self,
        request: &Request,
        bucket: BucketNumber,
        key: &str,
    ) -> RequestResult<Option<MarkerRecord>> {
        let hashed_key = Key::for_hashed_object_marker(bucket, key);
        match self.tables.get(MARKERS, &hashed_key)? {
            None => self.find_marker(request, &Key::for_object_marker(bucket, key)),
            marker => Ok(marker),
        }
    }

    /// Returns the deletion at `key`. A marker outlives the leases that were open when it was
    /// recorded, so the refusal reaches only a request that is older than its lease.
    pub(super) fn find_marker(
        &self,
        request: &Request,
        key: &Key,
    ) -> RequestResult<Option<MarkerRecord>> {
        let marker = self.tables.get(MARKERS, key)?;
        if marker.is_none() {
            request.check_follows_mutation(self.state.header.marker_horizon)?;
        }
        Ok(marker)
    }

    pub(super) fn add_marker(&mut self, key: &Key, order: WriteOrder) -> StateResult<()> {
        self.insert_marker(key, &self.build_marker(order))
    }

    pub(super) fn build_marker(&self, order: WriteOrder) -> MarkerRecord {
        MarkerRecord {
            order,
            recorded_at: self.get_index(),
            version_times: None,
            marker_number: None,
            date_before_tags: None,
            recorded_unix_ms: None,
        }
    }

    pub(super) fn insert_marker(&mut self, key: &Key, marker: &MarkerRecord) -> StateResult<()> {
        let queue_key = Key::from_integer(self.unix_ms).add_bytes(key.as_bytes());
        self.tables
            .insert(MARKER_QUEUE, &queue_key, &marker.recorded_at)?;
        self.tables.insert(MARKERS, key, marker)
    }
}

pub(super) fn check_precondition(
    precondition: Precondition,
    current: Option<&ObjectRecord>,
) -> Result<(), Refusal> {
    match (precondition, current) {
        (Precondition::None, _) | (Precondition::Absent, None) => Ok(()),
        (Precondition::Version(version), Some(record)) if record.summary.version == version => {
            Ok(())
        }
        (
            Precondition::Unmodified {
                version,
                tags_revision,
            },
            Some(record),
        ) if record.summary.version == version && record.tags_start == tags_revision => Ok(()),
        _ => Err(Refusal::PreconditionFailed),
    }
}
