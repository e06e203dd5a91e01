//! Maintains the `LockHistory`.

use super::ApplyTransaction;
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::lost_locks::{LOCK_HISTORY_ROW, LockHistory};
use crate::records::{BucketRecord, LeaseNumber};
use crate::tables::{BUCKETS, LEASES};
use coravel_protocol::command::Operation;
use coravel_protocol::lock_digests::{LOCK_DIGEST_LEVEL, LockDigests, LockScope};
use coravel_protocol::versions::VersionOperation;
use coravel_types::tagged::encode_value;
use coravel_types::{CommitIndex, HospitalId};
use std::sync::Arc;

impl ApplyTransaction {
    fn edit_lock_history(&mut self, edit: impl FnOnce(&mut LockHistory)) -> StateResult<()> {
        let history = Arc::make_mut(&mut self.state.lock_history);
        edit(history);
        let (table, key) = LOCK_HISTORY_ROW;
        self.tables.insert(table, &Key::from_integer(key), history)
    }

    /// Call it for every operation that has succeeded.
    pub(super) fn record_added_lock(
        &mut self,
        hospital: HospitalId,
        operation: &Operation,
    ) -> StateResult<()> {
        match operation {
            _ if !operation.may_add_lock() => Ok(()),
            Operation::Versions(VersionOperation::ChangeVersion { .. }) => {
                self.advance_lock_digest(hospital, LockScope::Version)
            }
            _ => self.advance_lock_digest(hospital, LockScope::Bucket),
        }
    }

    /// Identifies the current command. Indexes repeat after a loss, so it covers the branch too.
    fn compute_lock_digest(&self) -> u32 {
        let position = (self.state.header.get_position(), self.state.branch);
        let hash = blake3::hash(&encode_value(&position));
        u32::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    fn advance_lock_digest(&mut self, hospital: HospitalId, scope: LockScope) -> StateResult<()> {
        if !self.get_rules().records_lock_digests {
            return Ok(());
        }
        let digest = self.compute_lock_digest();
        self.edit_lock_history(|history| history.digests.set_digest(hospital, scope, digest))
    }

    /// Call it when the feature level starts to record digests. An older backup may lack any lock
    /// that exists by then.
    pub(super) fn start_recording_lock_digests(&mut self) -> StateResult<()> {
        if !self.get_rules().records_lock_digests {
            return Ok(());
        }
        for (key, bucket) in self.tables.list_all_rows(BUCKETS)? {
            if bucket.require_object_lock().is_ok() {
                let hospital = BUCKETS.decode_key(&key, |key| key.read_integer())?;
                self.advance_lock_digest(HospitalId(hospital), LockScope::Bucket)?;
            }
        }
        Ok(())
    }

    /// Takes over `digests`, so that a second restore of the same backup detects the loss again. Unknown
    /// ones are replaced by new ones, which differ from those of every backup.
    pub(super) fn adopt_lock_digests(&mut self, digests: Option<LockDigests>) -> RequestResult<()> {
        self.require_feature_level(LOCK_DIGEST_LEVEL)?;
        let digests =
            digests.unwrap_or_else(|| LockDigests::from_digest(self.compute_lock_digest()));
        let lost_at = self.get_index();
        Ok(self.edit_lock_history(|history| {
            for (index, scope) in history.digests.list_differences(digests) {
                history.losses.insert(index, lost_at);
                if scope == LockScope::Bucket {
                    let losses = history.bucket_losses.get_or_insert_default();
                    losses.entry(index).or_insert(lost_at);
                }
            }
            history.digests = digests;
        })?)
    }

    /// Call it for every deleted bucket. It records those that may have lost a write with a lock.
    pub(super) fn record_deleted_object_lock(
        &mut self,
        hospital: HospitalId,
        bucket: &str,
        record: &BucketRecord,
    ) -> StateResult<()> {
        if !self.get_rules().records_lock_digests || record.require_object_lock().is_err() {
            return Ok(());
        }
        let lost_at = (self.tables).find_last_possible_loss(&self.state.header, hospital)?;
        if record.number.0 >= lost_at.0 {
            return Ok(());
        }
        self.edit_lock_history(|history| {
            let buckets = history.deleted_buckets.get_or_insert_default();
            buckets.insert((hospital, bucket.to_owned()));
        })
    }

    pub(super) fn confirm_locks(
        &mut self,
        hospital: HospitalId,
        lost_at: CommitIndex,
    ) -> RequestResult<()> {
        if self.state.lock_history.find_unconfirmed_loss(hospital) == Some(lost_at) {
            self.edit_lock_history(|history| {
                history.confirmations.insert(hospital, lost_at);
            })?;
        }
        Ok(())
    }

    pub(super) fn require_confirmed_locks(&self, hospital: HospitalId) -> RequestResult<()> {
        ensure_valid!(
            self.state
                .lock_history
                .find_unconfirmed_loss(hospital)
                .is_none(),
            "a restore of the catalog has lost locks of hospital {hospital}: set them again, and \
             run `coravel object confirm-locks`"
        );
        Ok(())
    }

    /// Returns whether a lost commit may have locked a version with segments of `lease`.
    pub(super) fn may_have_lost_segment_lock(&self, lease: LeaseNumber) -> StateResult<bool> {
        let history = &self.state.lock_history;
        if history.losses.is_empty() {
            return Ok(false);
        }
        let record = self
            .tables
            .get_required(LEASES, &Key::from_integer(lease.0))?;
        Ok(history.may_have_lost_lock(record.gateway.hospital, CommitIndex(lease.0)))
    }
}
