//! Buckets and settings.

use super::order::compute_row_stamp;
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::records::{BucketNumber, BucketRecord, MarkerRecord, WriteOrder};
use crate::tables::{BUCKETS, MARKERS, NAME_KEYS, OBJECTS, SETTINGS, UPLOADS};
use bytes::Bytes;
use coravel_protocol::command::{Refusal, SettingName, SignatureDate};
use coravel_protocol::query::Setting;
use coravel_protocol::versions::BucketVersioning;
use coravel_types::CommitIndex;
use std::collections::btree_map::Entry;
use std::sync::Arc;

impl BucketRecord {
    fn get_stamp(&self) -> CommitIndex {
        compute_row_stamp(CommitIndex(self.number.0), self.ticket)
    }

    /// Returns the stamp of the creation, or of the last change of `versioning`.
    pub(super) fn get_last_stamp(&self) -> CommitIndex {
        let ticket = self.versioning_ticket.or(self.ticket);
        compute_row_stamp(CommitIndex(self.number.0), ticket)
    }
}

impl ApplyTransaction {
    /// Keeps a delayed request out of a later bucket of the same name.
    pub(super) fn require_bucket(
        &self,
        request: &Request,
        bucket: &str,
    ) -> RequestResult<BucketRecord> {
        let record = self.tables.require_bucket(request.hospital, bucket)?;
        if request.get_index_order().is_some() && request.start.0 < record.number.0 {
            return Err(Refusal::NoSuchBucket.into());
        }
        match request.check_late_request(record.get_stamp()) {
            // Without a later deletion, the request cannot have been meant for another bucket.
            Err(_) if self.get_rules().orders_all_discarded_rows => {
                self.check_follows_marker(
                    request,
                    &Key::for_bucket_marker(request.hospital, bucket),
                )?;
            }
            result => result?,
        }
        if record.inherited_marker_number.is_some() && self.get_rules().orders_bucket_successors {
            let marker_key = Key::for_bucket_marker(request.hospital, bucket);
            request.check_follows_date(self.find_signed_date(request, &marker_key)?)?;
        }
        Ok(record)
    }

    pub(super) fn create_bucket(
        &mut self,
        request: &Request,
        bucket: &str,
        created_unix_ms: u64,
        versioning: Option<BucketVersioning>,
    ) -> RequestResult<()> {
        let hospital = request.hospital;
        let key = Key::for_bucket(hospital, bucket);
        let marker_key = Key::for_bucket_marker(hospital, bucket);
        if self.tables.get(BUCKETS, &key)?.is_some() {
            // S3 reports this refusal as a success, which an older deletion must not undo.
            if self.get_rules().orders_all_discarded_rows {
                self.advance_marker(request, &marker_key)?;
            }
            self.advance_signed_date(request, &key)?;
            return Err(Refusal::BucketExists.into());
        }
        request.check_follows_date(self.find_signed_date(request, &key)?)?;
        let marker = self.find_marker(request, &marker_key)?;
        if let Some(deletion) = marker.map(|marker| marker.order) {
            request.check_late_request(deletion.start)?;
            if request.get_marker_stamp() <= deletion.start {
                return Err(Refusal::Conflict.into());
            }
        }
        let hospital_key = Key::from_integer(hospital.0);
        let bucket_count = match Arc::make_mut(&mut self.state.bucket_counts).entry(hospital) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => *entry.insert(
                self.tables
                    .list_rows(BUCKETS, &hospital_key, usize::MAX)?
                    .len(),
            ),
        };
        ensure_valid!(
            bucket_count < self.state.header.limits.max_buckets_per_hospital,
            "hospital {hospital} already has {bucket_count} buckets"
        );
        let record = BucketRecord {
            number: BucketNumber(self.get_index().0),
            created_unix_ms,
            inherited_marker_number: marker.and_then(|marker| marker.marker_number),
            ticket: request.get_ticket_time(),
            versioning,
            versioning_ticket: None,
            sealed_names: None,
            predecessor_unix_ms: marker
                .and_then(|marker| marker.version_times)
                .map(|times| times.modified_unix_ms),
        };
        if versioning.is_some() {
            self.set_history_start(record.number, created_unix_ms)?;
        }
        Arc::make_mut(&mut self.state.bucket_counts).insert(hospital, bucket_count + 1);
        self.advance_signed_date(request, &key)?;
        Ok(self.tables.insert(BUCKETS, &key, &record)?)
    }

    pub(super) fn delete_bucket(&mut self, request: &Request, bucket: &str) -> RequestResult<()> {
        let record = self.require_bucket(request, bucket)?;
        let number = record.number;
        request.check_late_request(record.get_last_stamp())?;
        let prefix = Key::from_integer(number.0);
        let limits = self.state.header.limits;
        let uploads =
            self.tables
                .list_rows(UPLOADS, &prefix, limits.max_aborted_upload_count + 1)?;
        let segment_count: usize = uploads
            .iter()
            .map(|(_, upload)| upload.segment_count as usize)
            .sum();
        if !self.tables.list_rows(OBJECTS, &prefix, 1)?.is_empty()
            || self.has_version_rows(&record)?
            || uploads.len() > limits.max_aborted_upload_count
            || segment_count > limits.max_upload_segment_count
        {
            return Err(Refusal::BucketNotEmpty.into());
        }
        let key = Key::for_bucket(request.hospital, bucket);
        let marker_key = Key::for_bucket_marker(request.hospital, bucket);
        if self.get_rules().orders_all_discarded_rows {
            self.check_follows_marker(request, &marker_key)?;
            request.check_follows_date(self.find_signed_date(request, &key)?)?;
            for (_, upload) in &uploads {
                request.check_follows_date(upload.signature)?;
                request.check_follows_commit(upload.created_at, upload.ticket)?;
                self.check_discarded_parts(request, upload, &[])?;
            }
            for (_, setting) in self.tables.list_rows(SETTINGS, &key, usize::MAX)? {
                request.check_follows_commit(setting.revision, setting.ticket)?;
            }
        }
        for (key, upload) in uploads {
            self.discard_upload(request.hospital, &key, &upload)?;
        }
        self.record_deleted_bucket(request.hospital, bucket, &record)?;
        self.record_deleted_object_lock(request.hospital, bucket, &record)?;
        self.tables.remove(BUCKETS, &key)?;
        self.remove_history_start(number)?;
        self.tables.remove(NAME_KEYS, &prefix)?;
        self.advance_signed_date(request, &key)?;
        if self.get_rules().orders_bucket_successors {
            self.advance_signed_date(request, &marker_key)?;
        }
        let bucket_counts = Arc::make_mut(&mut self.state.bucket_counts);
        bucket_counts
            .entry(request.hospital)
            .and_modify(|count| *count -= 1);
        self.tables.remove_rows(SETTINGS, &key)?;
        let order = WriteOrder {
            start: request.get_marker_stamp(),
            is_conditional: false,
            signature: None,
        };
        let marker = MarkerRecord {
            marker_number: self
                .get_rules()
                .inherits_object_markers
                .then(|| record.get_marker_number()),
            version_times: self.build_deleted_bucket_times(request, &record),
            ..self.build_marker(order)
        };
        Ok(self.insert_marker(&marker_key, &marker)?)
    }

    pub(super) fn delete_unconfigured_bucket(
        &mut self,
        request: &Request,
        bucket: &str,
        ignored_settings: &[String],
        requires_plain_names: bool,
    ) -> RequestResult<()> {
        let record = self.require_bucket(request, bucket)?;
        let key = Key::for_bucket(request.hospital, bucket);
        let ignored_keys = Vec::from_iter(
            ignored_settings
                .iter()
                .map(|name| key.clone().add_text(name)),
        );
        let settings = self
            .tables
            .list_rows(SETTINGS, &key, ignored_keys.len() + 1)?;
        if record.versioning.is_some_and(|state| state.is_enabled)
            || (requires_plain_names && record.sealed_names.is_some())
            || settings.iter().any(|(key, _)| !ignored_keys.contains(key))
        {
            return Err(Refusal::BucketConfigured.into());
        }
        self.delete_bucket(request, bucket)
    }

    /// Records a mutation that leaves no row, unless the marker at `key` has a later one.
    fn advance_marker(&mut self, request: &Request, key: &Key) -> StateResult<()> {
        let marker = self.tables.get(MARKERS, key)?;
        if marker.is_some_and(|marker| marker.order.start >= request.get_marker_stamp()) {
            return Ok(());
        }
        let order = WriteOrder {
            start: request.get_marker_stamp(),
            is_conditional: false,
            signature: None,
        };
        self.add_marker(key, order)
    }

    /// Returns the latest date of the request's signer for the bucket, setting or version at `row_key`.
    pub(super) fn find_signed_date(
        &self,
        request: &Request,
        row_key: &Key,
    ) -> StateResult<Option<SignatureDate>> {
        let Some(signature) = request.signature else {
            return Ok(None);
        };
        let key = Key::for_bucket_date_marker(row_key, signature.date.signer);
        let date = self
            .tables
            .get(MARKERS, &key)?
            .and_then(|marker| marker.order.signature);
        Ok(date.filter(|date| date.unix_s <= signature.max_unix_s))
    }

    pub(super) fn advance_signed_date(
        &mut self,
        request: &Request,
        row_key: &Key,
    ) -> StateResult<()> {
        if let Some(date) = self.get_storable_date(request)
            && self
                .find_signed_date(request, row_key)?
                .is_none_or(|signed_date| signed_date.unix_s < date.unix_s)
        {
            let key = Key::for_bucket_date_marker(row_key, date.signer);
            self.insert_marker(&key, &self.build_date_marker(date))?;
        }
        Ok(())
    }

    fn check_follows_marker(&self, request: &Request, key: &Key) -> RequestResult<()> {
        if let Some(marker) = self.find_marker(request, key)? {
            request.check_follows_mutation(marker.order.start)?;
        }
        Ok(())
    }

    pub(super) fn set_setting(
        &mut self,
        request: &Request,
        name: &SettingName,
        expected_revision: Option<CommitIndex>,
        sealed: &Option<Bytes>,
    ) -> RequestResult<()> {
        if let Some(bucket) = &name.bucket {
            self.require_bucket(request, bucket)?;
            let bucket_key = Key::for_bucket(request.hospital, bucket);
            request.check_follows_date(self.find_signed_date(request, &bucket_key)?)?;
        }
        let key = Key::for_setting(request.hospital, name);
        let current = self.tables.get(SETTINGS, &key)?;
        if current.as_ref().map(|setting| setting.revision) != expected_revision {
            return Err(Refusal::PreconditionFailed.into());
        }
        request.check_follows_date(self.find_signed_date(request, &key)?)?;
        let revision = self.get_index();
        if self.get_rules().orders_all_discarded_rows {
            let marker_key = Key::for_setting_marker(request.hospital, name);
            match current {
                Some(last) => request.check_follows_commit(last.revision, last.ticket)?,
                None => self.check_follows_marker(request, &marker_key)?,
            }
            if sealed.is_none() {
                self.advance_marker(request, &marker_key)?;
            }
        } else {
            // A removed setting leaves no marker, so its removal may be the latest commit.
            request.check_late_request(expected_revision.unwrap_or(revision))?;
        }
        self.advance_signed_date(request, &key)?;
        if let Some(bucket) = &name.bucket {
            self.advance_signed_date(request, &Key::for_bucket(request.hospital, bucket))?;
        }
        match sealed.clone() {
            Some(sealed) => self.tables.insert(
                SETTINGS,
                &key,
                &Setting {
                    revision,
                    sealed,
                    ticket: request.get_ticket_time(),
                },
            )?,
            None => self.tables.remove(SETTINGS, &key)?,
        }
        Ok(())
    }
}
