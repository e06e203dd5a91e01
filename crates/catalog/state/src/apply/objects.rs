//! Writes and deletions of objects, in the order of their order indexes (I11).

use super::{Batch, Request};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{
    BucketNumber, BucketRecord, MarkerRecord, NameRecord, ObjectRecord, SegmentKey,
    UnnamedSegments, VersionTimes, WriteOrder,
};
use crate::tables::{MARKER_QUEUE, MARKERS, NAMES, OBJECTS};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Precondition, Refusal, SignatureDate, StoredManifest};
use coravel_types::{CommitIndex, FeatureLevel, VersionId};

/// The resolution of `Last-Modified` and of the date conditions.
const HTTP_DATE_RESOLUTION_MS: u64 = 1000;
/// The documented limit of a day. A version that is dated further ahead does not date its successors.
const MAX_CLOCK_SKEW_MS: u64 = 86_400_000;
/// Far above a commit's normal way to the leader, and above the skew of synchronized clocks.
const MAX_COMMIT_DELAY_MS: u64 = 500;
/// Covers the backoff of an SDK's first retry.
const TAGS_LOCK_DURATION_MS: u64 = 2000;
/// Twice the clock skew that a signature may have. No gateway accepts a date that precedes an
/// accepted one by more.
const MAX_DATE_DIFFERENCE_S: u64 = 1800;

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
        order: WriteOrder,
        named_at: CommitIndex,
        segments: Vec<SegmentKey>,
    ) -> ObjectRecord {
        ObjectRecord {
            summary: self.object.manifest.summary.clone(),
            order,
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
pub(super) struct KeyChange {
    pub order: WriteOrder,
    current: Option<ObjectRecord>,
    /// Whether it is ordered just before the key's last change, so that it has no effect.
    is_overtaken: bool,
    /// The times of the key's last version, which may have been deleted. `None` below feature level 4.
    last_times: Option<VersionTimes>,
    /// The order index of the tags that a replacement under `Unmodified` carries over.
    kept_tags_start: Option<CommitIndex>,
    dates: KeyDates,
}

/// The signed dates in the row of a key or a part.
pub(super) struct StoredDates {
    pub last: Option<SignatureDate>,
    pub before_tags: Option<SignatureDate>,
}

/// The signed dates of a key or a part after a mutation.
#[derive(Default)]
pub(super) struct KeyDates {
    /// The date for its row.
    pub last: Option<SignatureDate>,
    /// The signer's date before the mutation and its latest changes of the tags, with a `unix_s` of
    /// 0 if it had none.
    previous: Option<SignatureDate>,
    /// The marker for the date of another signer that `last` replaces.
    replaced: Option<(Key, MarkerRecord)>,
}

impl Request {
    /// Returns an index that the catalog had reached by the mutation's deadline. A mutation with
    /// this or a greater order index may have been sent after this one was abandoned.
    fn get_checked_index(&self) -> CommitIndex {
        self.backdated_index.unwrap_or(self.order_index)
    }

    /// Refuses the mutation unless it follows the one with `order_index`, whose effect it discards.
    pub(super) fn check_follows_mutation(&self, order_index: CommitIndex) -> Result<(), Refusal> {
        (order_index < self.get_checked_index())
            .then_some(())
            .ok_or(Refusal::Conflict)
    }

    /// Like `check_follows_mutation`, for a row that stores only the index of its commit.
    pub(super) fn check_follows_commit(&self, commit_index: CommitIndex) -> Result<(), Refusal> {
        self.check_follows_mutation(CommitIndex(commit_index.0.saturating_sub(1)))
    }

    /// Refuses the mutation if its signer signed `date`, whose effect it discards, after its deadline.
    pub(super) fn check_follows_date(&self, date: Option<SignatureDate>) -> Result<(), Refusal> {
        if let (Some(signature), Some(date)) = (self.signature, date)
            && date.signer == signature.date.signer
            && date.unix_s > signature.deadline_unix_s
            && date.unix_s <= signature.max_unix_s
        {
            return Err(Refusal::SignedTooEarly);
        }
        Ok(())
    }

    /// Returns whether the mutation is ordered before the last change of what it writes, which has
    /// the order index `last_index`. Refuses it instead if it must take effect.
    pub(super) fn check_overtaken(&self, last_index: CommitIndex) -> Result<bool, Refusal> {
        self.check_backdated_index(last_index)?;
        let is_overtaken = self.order_index <= last_index;
        if is_overtaken && self.must_take_effect {
            return Err(Refusal::Conflict);
        }
        Ok(is_overtaken)
    }

    /// Refuses a version whose `Last-Modified` precedes the last version's, or equals it although
    /// that second has ended on the clock that dated the last version. A date condition would take
    /// one for the other. Always requiring a later second would move a busy key into the future.
    /// Also refuses a delayed version, whose date may precede reads of the last one.
    pub(super) fn check_modified_time(
        &self,
        change: &KeyChange,
        object: &StoredManifest,
    ) -> Result<(), Refusal> {
        let Some(last) = change.last_times.filter(|_| !change.is_overtaken) else {
            return Ok(());
        };
        let elapsed_ms = self.proposed_unix_ms.saturating_sub(last.committed_unix_ms);
        let unix_ms = last
            .modified_unix_ms
            .saturating_add(elapsed_ms.min(HTTP_DATE_RESOLUTION_MS));
        let delay_ms = (unix_ms - unix_ms % HTTP_DATE_RESOLUTION_MS)
            .saturating_sub(object.manifest.summary.modified_unix_ms);
        if (1..=MAX_CLOCK_SKEW_MS).contains(&delay_ms) {
            // A rounded time would lose the elapsed fraction of a second at each overwrite.
            return Err(Refusal::ModifiedTimeTooEarly {
                min_unix_ms: unix_ms,
            });
        }
        // A leader whose clock is behind cannot exclude a delay.
        if (self.sent_unix_ms)
            .is_some_and(|it| it.abs_diff(self.proposed_unix_ms) > MAX_COMMIT_DELAY_MS)
        {
            // Only the gateway's clock can date it.
            let min_unix_ms = object.manifest.summary.modified_unix_ms;
            return Err(Refusal::ModifiedTimeTooEarly { min_unix_ms });
        }
        Ok(())
    }

    /// Refuses a backdated mutation unless it follows the change with the order index `last_index`.
    pub(super) fn check_backdated_index(&self, last_index: CommitIndex) -> Result<(), Refusal> {
        match self.backdated_index {
            Some(index) if index <= last_index => Err(Refusal::Conflict),
            _ => Ok(()),
        }
    }
}

impl Batch<'_> {
    pub(super) fn has_strict_ordering(&self) -> bool {
        self.state.map.membership.feature_level >= FeatureLevel::STRICT_ORDERING
    }

    pub(super) fn has_strict_recovery(&self) -> bool {
        self.state.map.membership.feature_level >= FeatureLevel::STRICT_RECOVERY
    }

    pub(super) fn has_strict_restore(&self) -> bool {
        self.state.map.membership.feature_level >= FeatureLevel::STRICT_RESTORE
    }

    /// Returns the date that an upload, a part, a bucket or a setting stores for `request`.
    pub(super) fn get_storable_date(&self, request: &Request) -> Option<SignatureDate> {
        let signature = request.signature?;
        self.has_strict_restore().then_some(signature.date)
    }

    pub(super) fn put_object(
        &mut self,
        request: &Request,
        write: &ObjectWrite,
    ) -> RequestResult<()> {
        let name = write.name;
        let bucket = self.require_bucket(request, &name.bucket)?;
        let change = self.check_key_change(request, bucket, &name.key, *write.precondition)?;
        let new_segments = self.check_segments(request, write.object, 0)?;
        request.check_modified_time(&change, write.object)?;
        let named_at = self.get_index();
        self.add_name(request, bucket.number, &name.key)?;
        let segments = self.add_segments(new_segments, named_at)?;
        let record = write.build_record(change.order, named_at, segments);
        let key = Key::for_object(bucket.number, &name.key);
        Ok(self.store_object(request, &key, change, record)?)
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
        for (key, change) in changes {
            if change.is_overtaken {
                continue;
            }
            if let Some(current) = change.current {
                self.tables
                    .remove(OBJECTS, &Key::for_object(bucket.number, key))?;
                self.supersede_object(request, &current)?;
                self.state.header.object_count -= 1;
            }
            self.save_replaced_date(&change.dates)?;
            let marker = MarkerRecord {
                version_times: change.last_times,
                ..self.build_marker(change.order)
            };
            let marker_key = match self.has_strict_recovery() {
                true => Key::for_hashed_object_marker(bucket.get_marker_number(), key),
                false => Key::for_object_marker(bucket.get_marker_number(), key),
            };
            self.insert_marker(&marker_key, &marker)?;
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
        request.check_backdated_index(record.order.start)?;
        let stored = StoredDates {
            last: record.order.signature,
            before_tags: record.date_before_tags,
        };
        let build_key =
            |signer| Key::for_date_marker(bucket.get_marker_number(), &name.key, signer);
        let dates = self.check_signature_date(request, build_key, stored, false)?;
        if self.are_tags_locked(&record) {
            return Err(Refusal::TagsLocked.into());
        }
        if !request.check_overtaken(record.tags_start)? {
            record.tags_start = request.order_index;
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

    /// Refuses the mutation if its signer signed a change of the row after its deadline. Changes of
    /// the tags are ignored if it `keeps_tags`. The clocks of different signers are not comparable.
    /// `build_key` returns the key of a signer's marker for the row.
    pub(super) fn check_signature_date(
        &self,
        request: &Request,
        build_key: impl Fn(u32) -> Key,
        stored: StoredDates,
        keeps_tags: bool,
    ) -> RequestResult<KeyDates> {
        let Some(signature) = request.signature else {
            return Ok(KeyDates {
                last: stored.last,
                ..KeyDates::default()
            });
        };
        let mut date = signature.date;
        let (previous, before_tags) = match stored.last {
            Some(last) if last.signer != date.signer => {
                let marker = self.tables.get(MARKERS, &build_key(date.signer))?;
                marker.map_or((None, None), |it| (it.order.signature, it.date_before_tags))
            }
            last => (last, stored.before_tags),
        };
        let previous = previous
            .filter(|it| it.unix_s <= signature.max_unix_s)
            .unwrap_or(SignatureDate { unix_s: 0, ..date });
        let before_tags = before_tags
            .filter(|it| it.signer == date.signer && it.unix_s <= previous.unix_s)
            .unwrap_or(previous);
        request.check_follows_date(Some(if keeps_tags { before_tags } else { previous }))?;
        date.unix_s = date.unix_s.max(previous.unix_s);
        let min_unix_s = signature.date.unix_s.saturating_sub(MAX_DATE_DIFFERENCE_S);
        let replaced =
            (stored.last).filter(|last| last.signer != date.signer && last.unix_s >= min_unix_s);
        let replaced = replaced.map(|replaced| {
            let marker = MarkerRecord {
                date_before_tags: stored.before_tags.filter(|_| self.has_strict_restore()),
                ..self.build_date_marker(replaced)
            };
            (build_key(replaced.signer), marker)
        });
        Ok(KeyDates {
            last: Some(date),
            previous: Some(before_tags),
            replaced,
        })
    }

    pub(super) fn save_replaced_date(&mut self, dates: &KeyDates) -> StateResult<()> {
        match &dates.replaced {
            Some((key, marker)) => self.insert_marker(key, marker),
            None => Ok(()),
        }
    }

    pub(super) fn build_date_marker(&self, date: SignatureDate) -> MarkerRecord {
        // A start of 0 leaves the marker horizon, which concerns deletions, unchanged.
        self.build_marker(WriteOrder {
            signature: Some(date),
            ..WriteOrder::default()
        })
    }

    fn are_tags_locked(&self, record: &ObjectRecord) -> bool {
        Some(self.unix_ms) < record.tags_locked_until_unix_ms
    }

    /// Keeps the tags unchanged for the retry of a write that they have refused. Tags that change
    /// faster than a write commits would otherwise refuse every attempt.
    fn lock_tags(&mut self, key: &Key) -> StateResult<()> {
        let mut record = self.tables.get_required(OBJECTS, key)?;
        if self.has_strict_recovery() && !self.are_tags_locked(&record) {
            record.tags_locked_until_unix_ms = Some(self.unix_ms + TAGS_LOCK_DURATION_MS);
            self.tables.insert(OBJECTS, key, &record)?;
        }
        Ok(())
    }

    /// Writes nothing, except that `TagsConflict` locks the tags.
    pub(super) fn check_key_change(
        &mut self,
        request: &Request,
        bucket: BucketRecord,
        key: &str,
        precondition: Precondition,
    ) -> RequestResult<KeyChange> {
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
        let order = WriteOrder {
            start: request.order_index,
            // A backdated mutation may be older than those that it would overtake.
            is_conditional: precondition != Precondition::None || request.backdated_index.is_some(),
            signature: dates.last,
        };
        let overtaking_order = match last_order {
            Some(last) if request.check_overtaken(last.start)? => Some(last),
            _ => None,
        };
        // Either precondition was evaluated in the order of application, and might not hold in
        // the reverse order.
        if overtaking_order.is_some_and(|last| last.is_conditional || order.is_conditional) {
            return Err(Refusal::Conflict.into());
        }
        let tags_start = current.as_ref().map(|current| current.tags_start);
        let tags_start =
            tags_start.filter(|_| self.has_strict_ordering() && overtaking_order.is_none());
        let tags_index = request.tags_index.max(Some(request.get_checked_index()));
        if !keeps_tags && tags_start >= tags_index {
            self.lock_tags(&object_key)?;
            return Err(Refusal::TagsConflict.into());
        }
        Ok(KeyChange {
            kept_tags_start: tags_start.filter(|_| keeps_tags),
            order,
            dates,
            current,
            is_overtaken: overtaking_order.is_some(),
            last_times: last_times.filter(|_| self.has_strict_ordering()),
        })
    }

    /// Returns whether the key's last version, whose second a new version shares, may have been
    /// current for a second or more. Only sequential commits of one leader exclude that.
    fn has_weak_date(&self, request: &Request, last: VersionTimes) -> StateResult<bool> {
        let Some(last_index) = last
            .committed_at
            .filter(|&index| index <= request.order_index)
        else {
            return Ok(true);
        };
        Ok(last.is_date_weak == Some(true)
            || (self.tables.read_branches()?).has_start_within(last_index..self.get_index()))
    }

    /// Makes `record` current, or supersedes it at once if `change` is overtaken.
    pub(super) fn store_object(
        &mut self,
        request: &Request,
        key: &Key,
        change: KeyChange,
        mut record: ObjectRecord,
    ) -> StateResult<()> {
        if change.is_overtaken {
            return self.supersede_object(request, &record);
        }
        match change.current {
            Some(current) => self.supersede_object(request, &current)?,
            None => self.state.header.object_count += 1,
        }
        self.save_replaced_date(&change.dates)?;
        record.tags_start = change.kept_tags_start.unwrap_or_default();
        record.committed_unix_ms = self
            .has_strict_ordering()
            .then_some(request.proposed_unix_ms);
        record.committed_at = self.has_strict_recovery().then(|| self.get_index());
        if let Some(last) = change.last_times
            && self.has_strict_recovery()
            && last.modified_unix_ms / HTTP_DATE_RESOLUTION_MS
                == record.summary.modified_unix_ms / HTTP_DATE_RESOLUTION_MS
        {
            record.is_date_weak = self.has_weak_date(request, last)?.then_some(true);
            record.is_date_shared = self.has_strict_restore().then_some(true);
        }
        self.tables.insert(OBJECTS, key, &record)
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
    /// recorded, so the refusal reaches only a start that is older than the request's lease.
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
