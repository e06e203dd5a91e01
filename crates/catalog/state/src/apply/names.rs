//! Sealed buckets: their name keys, and the feed from which gateways keep their indexes.

use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::records::{BucketNumber, BucketRecord, FeedRecord, MutationRecord, WriteOrder};
use crate::tables::{BUCKETS, FEED, MARKER_QUEUE, NAME_KEYS, Tables};
use coravel_protocol::command::{Mutation, Operation, Refusal};
use coravel_protocol::names::{MAX_NAME_KEY_COPY_COUNT, SealedNameKey, SealedNames};
use coravel_protocol::versions::BucketChange;
use coravel_types::{CommitIndex, FeatureLevel, HospitalId, NameKeyId};

impl ApplyTransaction {
    pub(super) fn create_sealed_bucket(
        &mut self,
        request: &Request,
        bucket: &str,
        name_key: &SealedNameKey,
        is_locked: bool,
    ) -> RequestResult<()> {
        if is_locked {
            self.change_bucket(request, bucket, &BucketChange::CreateLocked)?;
        } else {
            self.create_bucket(request, bucket, request.proposed_unix_ms, None)?;
        }
        let key = Key::for_bucket(request.hospital, bucket);
        let mut record = self.tables.get_required(BUCKETS, &key)?;
        record.sealed_names = Some(SealedNames {
            name_key_id: name_key.id,
            change_count: 0,
        });
        if record.inherited_marker_number.is_some() && self.get_rules().records_shared_seconds {
            // A plain predecessor has stored no date, and had none later than this.
            (record.predecessor_unix_ms).get_or_insert(request.proposed_unix_ms);
        }
        self.tables.insert(BUCKETS, &key, &record)?;
        let number_key = Key::from_integer(record.number.0);
        Ok(self
            .tables
            .insert(NAME_KEYS, &number_key, &name_key.copies)?)
    }

    /// Applies the operation of `mutation` if its keys have the form of their bucket.
    pub(super) fn apply_checked_operation(
        &mut self,
        request: &Request,
        mutation: &Mutation,
    ) -> RequestResult<MutationRecord> {
        self.date_last_loss(request)?;
        let operation = &mutation.operation;
        let Some((bucket, keys)) = operation.get_keys() else {
            return self.apply_operation(request, operation);
        };
        let (hospital, name_key_id) = (request.hospital, mutation.name_key_id);
        let Some(record) = self.tables.check_key_form(hospital, bucket, name_key_id)? else {
            return self.apply_operation(request, operation);
        };
        self.check_inherited_date(request, &record)?;
        let outcome = self.apply_operation(request, operation)?;
        self.advance_inheritable_date(request, &record)?;
        let keeps_key_kinds = matches!(
            operation,
            Operation::PutPart { .. } | Operation::SetTags { .. }
        );
        if name_key_id.is_some() && !keeps_key_kinds {
            self.append_to_feed(&Key::for_bucket(hospital, bucket), keys)?;
        }
        Ok(outcome)
    }

    /// No command replaces a copy, because that would hide the bucket's locked versions.
    pub(super) fn add_name_key_copies(
        &mut self,
        hospital: HospitalId,
        bucket: &str,
        name_key: &SealedNameKey,
    ) -> RequestResult<()> {
        let record = self.tables.require_bucket(hospital, bucket)?;
        record.check_key_form(Some(name_key.id))?;
        let key = Key::from_integer(record.number.0);
        let mut copies = self.tables.get_required(NAME_KEYS, &key)?;
        for copy in &name_key.copies {
            if !copies.contains(copy) {
                copies.push(copy.clone());
            }
        }
        ensure_valid!(
            copies.len() <= MAX_NAME_KEY_COPY_COUNT,
            "the name key would have {} copies, and the limit is {MAX_NAME_KEY_COPY_COUNT}",
            copies.len()
        );
        Ok(self.tables.insert(NAME_KEYS, &key, &copies)?)
    }

    fn append_to_feed(&mut self, bucket_key: &Key, keys: Vec<&String>) -> StateResult<()> {
        let mut record = self.tables.get_required(BUCKETS, bucket_key)?;
        let Some(names) = &mut record.sealed_names else {
            return Ok(());
        };
        let recorded_at = self.get_index();
        for key in keys {
            let row_key = Key::for_feed_entry(record.number, names.change_count);
            let queue_key = Key::from_integer(self.unix_ms).add_bytes(row_key.as_bytes());
            self.tables.insert(MARKER_QUEUE, &queue_key, &recorded_at)?;
            let row = FeedRecord {
                order: WriteOrder::default(),
                recorded_at,
                key: key.clone(),
            };
            self.tables.insert(FEED, &row_key, &row)?;
            names.change_count += 1;
        }
        self.tables.insert(BUCKETS, bucket_key, &record)
    }

    /// The entries in `MARKER_QUEUE` contain no object key, and stay until `InternalCommand::Trim`.
    pub(super) fn trim_feeds(
        &mut self,
        bucket_numbers: &[u64],
        through_index: CommitIndex,
    ) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::GUARDED_ERASURE)?;
        let mut remaining_count = self.state.header.limits.cleanup_batch_size;
        for &number in bucket_numbers {
            let bucket = BucketNumber(number);
            for key in self
                .tables
                .list_feed_entries(bucket, through_index, remaining_count)?
            {
                self.tables.remove(FEED, &key)?;
                remaining_count -= 1;
            }
        }
        Ok(())
    }
}

impl Tables {
    /// Returns the row keys of the first changes in a feed that were recorded by `through_index`.
    pub(crate) fn list_feed_entries(
        &self,
        bucket: BucketNumber,
        through_index: CommitIndex,
        max_count: usize,
    ) -> StateResult<Vec<Key>> {
        let start = Key::for_feed(bucket);
        let mut keys = Vec::new();
        for row in self
            .scan_range(FEED, &start, &start.to_prefix_end())?
            .take(max_count)
        {
            let (key, record) = row?;
            if record.recorded_at > through_index {
                break;
            }
            keys.push(key);
        }
        Ok(keys)
    }
}

impl BucketRecord {
    /// `name_key_id` is that of a request's keys, or `None` if they are plain.
    pub(crate) fn check_key_form(&self, name_key_id: Option<NameKeyId>) -> Result<(), Refusal> {
        let expected_id = self.sealed_names.map(|names| names.name_key_id);
        (name_key_id == expected_id)
            .then_some(())
            .ok_or(Refusal::WrongKeyForm)
    }
}
