//! Writes and deletions of objects, and changes of their tags.

use super::signed_dates::{KeyDates, StoredDates};
use super::{Batch, Request};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{
    BucketNumber, BucketRecord, MarkerRecord, NameRecord, ObjectRecord, SegmentKey,
    UnnamedSegments, VersionTimes, WriteOrder,
};
use crate::tables::{MARKER_QUEUE, MARKERS, NAMES, OBJECTS};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Precondition, Refusal, StoredManifest};
use coravel_types::{CommitIndex, VersionId};

/// The fields that `PutObject` and `CompleteUpload` share.
pub(super) struct ObjectWrite<'a> {
    pub name: &'a ObjectName,
    pub object: &'a StoredManifest,
    pub sealed_tags: &'a Option<Bytes>,
    pub precondition: &'a Precondition,
}

impl ObjectWrite<'_> {
    pub fn build_record(
        &self,
        request: &Request,
        change: &KeyChange,
        named_at: CommitIndex,
        segments: Vec<SegmentKey>,
    ) -> ObjectRecord {
        ObjectRecord {
            summary: request.date_summary(&self.object.manifest.summary, change.last_times),
            order: change.order,
            named_at,
            noncurrent_version_count: 0,
            completion: None,
            sealed_tags: self.sealed_tags.clone(),
            tags_start: CommitIndex(0),
            segments,
            committed_unix_ms: None,
            tags_locked_until_unix_ms: None,
            committed_at: None,
            is_date_weak: None,
            date_before_tags: None,
            is_date_shared: None,
        }
    }
}

/// An accepted write or deletion of one key.
pub(super) struct KeyChange<'a> {
    bucket: BucketRecord,
    key: &'a str,
    order: WriteOrder,
    current: Option<ObjectRecord>,
    /// Whether it has no effect, because it precedes the key's last change. Never with a ticket.
    is_overtaken: bool,
    /// The times of the key's last version, which may have been deleted. `None` below feature level 4.
    last_times: Option<VersionTimes>,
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

impl Batch<'_> {
    /// Returns the date of the new version.
    pub(super) fn put_object(
        &mut self,
        request: &Request,
        write: &ObjectWrite,
    ) -> RequestResult<u64> {
        let name = write.name;
        let bucket = self.require_bucket(request, &name.bucket)?;
        let change = self.check_key_change(request, bucket, &name.key, *write.precondition)?;
        let new_segments = self.check_segments(request, write.object, 0)?;
        change.check_modified_time(request, write.object)?;
        let named_at = self.get_index();
        self.add_name(request, bucket.number, &name.key)?;
        let segments = self.add_segments(new_segments, named_at)?;
        let record = write.build_record(request, &change, named_at, segments);
        let date_unix_ms = record.summary.get_date_unix_ms();
        self.set_current_version(request, change, Some(record))?;
        Ok(date_unix_ms)
    }

    /// Deletes every key or, after a refusal, none.
    pub(super) fn delete_objects(
        &mut self,
        request: &Request,
        bucket: &str,
        keys: &[String],
        precondition: Precondition,
    ) -> RequestResult<()> {
        let bucket = self.require_bucket(request, bucket)?;
        let mut changes = std::collections::BTreeMap::new();
        for key in keys {
            changes.insert(
                key,
                self.check_key_change(request, bucket, key, precondition)?,
            );
        }
        for change in changes.into_values() {
            self.set_current_version(request, change, None)?;
        }
        Ok(())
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
                && (record.date_before_tags).is_none_or(|date| date.signer != previous.signer)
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
            before_tags: current.as_ref().and_then(|it| it.date_before_tags),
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
        Ok(KeyChange {
            bucket,
            key,
            kept_tags_start: tags_start.filter(|_| keeps_tags),
            order,
            dates,
            current,
            is_overtaken,
            last_times: last_times.filter(|_| rules.compares_version_dates),
        })
    }

    /// Makes `version` the current version of the key of `change`, or deletes the key for `None`.
    /// No other function adds, replaces or removes a version.
    pub(super) fn set_current_version(
        &mut self,
        request: &Request,
        change: KeyChange,
        version: Option<ObjectRecord>,
    ) -> StateResult<()> {
        if change.is_overtaken {
            return version.map_or(Ok(()), |record| self.supersede_object(request, &record));
        }
        let object_key = Key::for_object(change.bucket.number, change.key);
        if let Some(current) = &change.current {
            self.supersede_object(request, current)?;
            self.state.header.object_count -= 1;
        }
        self.save_replaced_date(&change.dates)?;
        let Some(mut record) = version else {
            if change.current.is_some() {
                self.tables.remove(OBJECTS, &object_key)?;
            }
            return self.add_object_marker(&change);
        };
        record.tags_start = change.kept_tags_start.unwrap_or_default();
        self.flag_version_date(request, change.last_times, &mut record)?;
        self.state.header.object_count += 1;
        self.tables.insert(OBJECTS, &object_key, &record)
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

    fn supersede_object(&mut self, request: &Request, record: &ObjectRecord) -> StateResult<()> {
        let name_key = Key::for_name(request.hospital, record.named_at);
        self.tables.remove(NAMES, &name_key)?;
        let unnamed = UnnamedSegments {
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
        let key = key.to_owned();
        self.tables
            .insert(NAMES, &name_key, &NameRecord { bucket, key })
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
        }
    }

    pub(super) fn insert_marker(&mut self, key: &Key, marker: &MarkerRecord) -> StateResult<()> {
        let queue_key = Key::from_integer(self.unix_ms).add_bytes(key.as_bytes());
        self.tables
            .insert(MARKER_QUEUE, &queue_key, &marker.recorded_at)?;
        self.tables.insert(MARKERS, key, marker)
    }
}

fn check_precondition(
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
