//! Multipart uploads.

use super::objects::ObjectWrite;
use super::signed_dates::{KeyDates, StoredDates};
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::records::{
    BucketNumber, MutationRecord, ObjectRecord, PartRecord, SegmentKey, UnnamedSegments,
    UploadRecord,
};
use crate::tables::{NAMES, OBJECTS, PARTS, UPLOAD_QUEUE, UPLOADS};
use crate::validation::check_range;
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Refusal, StoredManifest};
use coravel_types::{HospitalId, UploadId, VersionId};

/// Follows the name in the keys of `SUPERSEDE_QUEUE` for the parts that a completion omits. It exceeds
/// every chunk index, because a deletion of the object queues its chunks under the same name.
const OMITTED_PARTS_INDEX: u32 = u32::MAX;

impl ApplyTransaction {
    pub(super) fn create_upload(
        &mut self,
        request: &Request,
        name: &ObjectName,
        id: UploadId,
        created_unix_ms: u64,
        sealed_attributes: &Bytes,
    ) -> RequestResult<()> {
        let bucket = self.require_bucket(request, &name.bucket)?.number;
        let key = Key::for_upload(bucket, &name.key, id);
        let is_new = self.tables.get(UPLOADS, &key)?.is_none();
        ensure_valid!(is_new, "upload {id} already exists");
        let upload = UploadRecord {
            created_at: self.get_index(),
            queued_unix_ms: self.unix_ms,
            created_unix_ms,
            sealed_attributes: sealed_attributes.clone(),
            segment_count: 0,
            signature: self.get_storable_date(request),
            ticket: request.get_ticket_time(),
            gateway_unix_ms: request.find_later_gateway_date(),
        };
        self.add_name(request, bucket, &name.key)?;
        let queue_key = build_queue_key(&key, &upload);
        self.tables
            .insert(UPLOAD_QUEUE, &queue_key, &request.hospital)?;
        Ok(self.tables.insert(UPLOADS, &key, &upload)?)
    }

    /// Returns the date of the new part.
    pub(super) fn put_part(
        &mut self,
        request: &Request,
        name: &ObjectName,
        id: UploadId,
        part_number: u16,
        part: &StoredManifest,
    ) -> RequestResult<u64> {
        let (upload_key, mut upload) = self.require_upload(request, name, id)?;
        let new_segments = self.check_segments(request, part, 0)?;
        let part_key = Key::for_part(upload.created_at, part_number);
        let current = self.tables.get(PARTS, &part_key)?;
        let dates = if self.get_rules().stores_all_signed_dates {
            let stored = StoredDates {
                last: current.as_ref().and_then(|current| current.signature),
                before_tags: None,
            };
            let build_key = |signer| Key::for_part_date_marker(&part_key, signer);
            self.check_signature_date(request, build_key, stored, false)?
        } else {
            KeyDates::default()
        };
        let is_overtaken = match &current {
            Some(current) => request.check_overtaken(current.start)?,
            None => false,
        };
        let replaced_segments = current.map_or(Vec::new(), |current| current.segments);
        let segment_count =
            upload.segment_count as usize + new_segments.len() - replaced_segments.len();
        check_range(
            "segment count of the upload",
            segment_count,
            0..=self.state.header.limits.max_upload_segment_count,
        )?;

        let segments = self.add_segments(new_segments, upload.created_at)?;
        let summary = request.date_summary(&part.manifest.summary, None);
        let date_unix_ms = summary.get_date_unix_ms();
        if is_overtaken {
            self.supersede_segments(&segments)?;
            return Ok(date_unix_ms);
        }
        self.record_part_removal(&upload_key, &replaced_segments)?;
        self.discard_part_segments(&replaced_segments)?;
        upload.segment_count = segment_count as u32;
        self.tables.insert(UPLOADS, &upload_key, &upload)?;
        let record = PartRecord {
            summary,
            start: request.get_stamp(),
            segments,
            signature: dates.last,
        };
        self.save_replaced_date(&dates)?;
        self.tables.insert(PARTS, &part_key, &record)?;
        Ok(date_unix_ms)
    }

    /// As in S3, repeating a completion succeeds without effect while its object is current.
    pub(super) fn complete_upload(
        &mut self,
        request: &Request,
        write: &ObjectWrite,
        id: UploadId,
        parts: &[(u16, VersionId)],
    ) -> RequestResult<MutationRecord> {
        let name = write.name;
        let bucket = self.require_bucket(request, &name.bucket)?;
        let object_key = Key::for_object(bucket.number, &name.key);
        let upload_key = Key::for_upload(bucket.number, &name.key, id);
        let completion = Some(hash_completion(id, parts));
        let Some(upload) = self.tables.get(UPLOADS, &upload_key)? else {
            return match self.tables.get(OBJECTS, &object_key)? {
                Some(current) if current.completion == completion => Ok(current.build_outcome()),
                _ => Err(Refusal::NoSuchUpload.into()),
            };
        };
        let mut segments = self.check_parts(&upload, parts, write.object)?;
        let change = self.check_object_write(request, bucket, write)?;
        let new_segments = self.check_segments(request, write.object, segments.len())?;
        self.check_discarded_parts(request, &upload, parts)?;
        change.check_modified_time(request, write.object)?;

        for &(part_number, _) in parts {
            self.tables
                .remove(PARTS, &Key::for_part(upload.created_at, part_number))?;
        }
        let unused_segments = self.remove_upload(&upload_key, &upload)?;
        if self.get_rules().queues_omitted_parts {
            let name_key = Key::for_name(request.hospital, upload.created_at);
            let prefix = name_key.add_integer(OMITTED_PARTS_INDEX);
            self.discard_or_queue_part_segments(&prefix, &unused_segments)?;
        } else {
            self.discard_part_segments(&unused_segments)?;
        }
        segments.extend(self.add_segments(new_segments, upload.created_at)?);
        let record = ObjectRecord {
            completion,
            ..self.build_record(request, write, &change, upload.created_at, segments)
        };
        let outcome = record.build_outcome();
        self.set_current_version(request, change, Some(record))?;
        Ok(outcome)
    }

    /// Returns the segments of `parts`, with which the manifest of `object` must begin.
    fn check_parts(
        &self,
        upload: &UploadRecord,
        parts: &[(u16, VersionId)],
        object: &StoredManifest,
    ) -> RequestResult<Vec<SegmentKey>> {
        let mut segments = Vec::new();
        for &(part_number, version) in parts {
            let part = self
                .tables
                .get(PARTS, &Key::for_part(upload.created_at, part_number))?
                .filter(|part| part.summary.version == version)
                .ok_or(Refusal::InvalidPart { part_number })?;
            segments.extend(part.segments);
        }
        let expected_segments = self.tables.load_manifest_segments(&segments)?;
        ensure_valid!(
            object.manifest.segments.starts_with(&expected_segments),
            "the manifest does not begin with the {} segments of its parts",
            segments.len()
        );
        Ok(segments)
    }

    pub(super) fn abort_upload(
        &mut self,
        request: &Request,
        name: &ObjectName,
        id: UploadId,
    ) -> RequestResult<()> {
        let (key, upload) = self.require_upload(request, name, id)?;
        self.check_discarded_parts(request, &upload, &[])?;
        Ok(self.discard_upload(request.hospital, &key, &upload)?)
    }

    /// Refuses a mutation that would discard a part that may be newer than it. `kept_parts` is in
    /// ascending order.
    pub(super) fn check_discarded_parts(
        &self,
        request: &Request,
        upload: &UploadRecord,
        kept_parts: &[(u16, VersionId)],
    ) -> RequestResult<()> {
        if !self.get_rules().orders_all_discarded_rows {
            return Ok(());
        }
        let mut kept_versions = kept_parts.iter().map(|(_, version)| *version).peekable();
        let prefix = Key::from_integer(upload.created_at.0);
        for (_, part) in self.tables.list_rows(PARTS, &prefix, usize::MAX)? {
            if kept_versions.next_if_eq(&part.summary.version).is_none() {
                request.check_follows_mutation(part.start)?;
                request.check_follows_date(part.signature)?;
            }
        }
        Ok(())
    }

    pub(super) fn discard_upload(
        &mut self,
        hospital: HospitalId,
        key: &Key,
        upload: &UploadRecord,
    ) -> StateResult<()> {
        let name_key = Key::for_name(hospital, upload.created_at);
        self.tables.remove(NAMES, &name_key)?;
        let segments = self.remove_upload(key, upload)?;
        self.discard_or_queue_part_segments(&name_key, &segments)
    }

    fn discard_or_queue_part_segments(
        &mut self,
        prefix: &Key,
        segments: &[SegmentKey],
    ) -> StateResult<()> {
        let mut lists = [false, true].map(|is_kept| UnnamedSegments {
            segments: Vec::new(),
            is_upload: true,
            is_kept,
            is_listed: self.get_rules().records_removals.then_some(true),
        });
        for run in segments.chunk_by(|left, right| left.lease == right.lease) {
            let is_kept = self.may_have_lost_completion(run[0].lease)?;
            lists[usize::from(is_kept)].segments.extend(run);
        }
        lists
            .iter()
            .try_for_each(|list| self.supersede_or_queue_segments(prefix, list))
    }

    /// Removes the upload and the parts that it still has, and returns their segments.
    fn remove_upload(&mut self, key: &Key, upload: &UploadRecord) -> StateResult<Vec<SegmentKey>> {
        let (prefix, mut segments) = (Key::from_integer(upload.created_at.0), Vec::new());
        for (part_key, part) in self.tables.list_rows(PARTS, &prefix, usize::MAX)? {
            segments.extend(part.segments);
            self.tables.remove(PARTS, &part_key)?;
        }
        self.tables
            .remove(UPLOAD_QUEUE, &build_queue_key(key, upload))?;
        self.tables.remove(UPLOADS, key)?;
        self.record_part_removal(key, &segments)?;
        Ok(segments)
    }

    fn record_part_removal(
        &mut self,
        upload_key: &Key,
        segments: &[SegmentKey],
    ) -> StateResult<()> {
        let (bucket, key) = UPLOADS.decode_key(upload_key, |key| {
            Some((key.read_integer()?, key.read_text()?))
        })?;
        self.record_removal(BucketNumber(bucket), &key, segments)
    }

    fn require_upload(
        &self,
        request: &Request,
        name: &ObjectName,
        id: UploadId,
    ) -> RequestResult<(Key, UploadRecord)> {
        let bucket = self.require_bucket(request, &name.bucket)?;
        let key = Key::for_upload(bucket.number, &name.key, id);
        let upload = self
            .tables
            .get(UPLOADS, &key)?
            .ok_or(Refusal::NoSuchUpload)?;
        Ok((key, upload))
    }
}

fn build_queue_key(key: &Key, upload: &UploadRecord) -> Key {
    Key::from_integer(upload.queued_unix_ms).add_bytes(key.as_bytes())
}

fn hash_completion(id: UploadId, parts: &[(u16, VersionId)]) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&id.0);
    for (part_number, version) in parts {
        hasher.update(&part_number.to_be_bytes()).update(&version.0);
    }
    let mut hash = [0; 16];
    hasher.finalize_xof().fill(&mut hash);
    hash
}
