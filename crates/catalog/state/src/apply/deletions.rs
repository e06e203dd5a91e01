//! `DeleteVersions`: deletes keys and removes versions in one command.

use super::objects::{KeyChange, check_precondition};
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult};
use crate::records::{BucketRecord, ObjectRecord};
use coravel_protocol::command::Precondition;
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::versions::{Deletion, DeletionOutcome, VersionName, VersionOutcome};
use std::collections::BTreeMap;

/// The accepted deletions of one key.
#[derive(Default)]
struct KeyDeletions<'a> {
    /// `None` if they remove only noncurrent versions with unique names, which no write can replace.
    change: Option<KeyChange<'a>>,
    noncurrent_versions: BTreeMap<TicketTime, ObjectRecord>,
    removes_latest: bool,
    deletes_key: bool,
}

impl ApplyTransaction {
    pub(super) fn delete_versions(
        &mut self,
        request: &Request,
        bucket: &str,
        deletions: &[Deletion],
    ) -> RequestResult<VersionOutcome> {
        let bucket = self.require_bucket(request, bucket)?;
        let (mut keys, mut outcomes) = (BTreeMap::new(), Vec::new());
        for deletion in deletions {
            let accepted = keys.entry(&deletion.key).or_default();
            outcomes.push(self.check_deletion(request, bucket, deletion, accepted)?);
        }
        for (key, accepted) in keys {
            self.apply_deletions(request, &bucket, key, accepted)?;
        }
        Ok(VersionOutcome {
            name: request.build_version_name(&bucket, request.derive_marker_version()),
            deletions: outcomes,
        })
    }

    /// Adds `deletion` to `accepted`, unless a lock or its precondition prevents it.
    fn check_deletion<'a>(
        &mut self,
        request: &Request,
        bucket: BucketRecord,
        deletion: &'a Deletion,
        accepted: &mut KeyDeletions<'a>,
    ) -> RequestResult<DeletionOutcome> {
        let key = &deletion.key;
        let target = self.tables.find_version(&bucket, key, deletion.version)?;
        let object = target.as_ref().filter(|record| !record.is_delete_marker());
        if check_precondition(deletion.precondition, object).is_err() {
            return Ok(DeletionOutcome::PreconditionFailed);
        }
        let removed = target.filter(|_| deletion.version.is_some());
        let mut outcome = DeletionOutcome::Deleted;
        accepted.deletes_key |= deletion.version.is_none();
        if let Some(record) = removed {
            if self.is_version_locked(request, &record, deletion.bypasses_governance) {
                return Ok(DeletionOutcome::Locked);
            }
            self.check_follows_version(request, &bucket, key, &record)?;
            if record.is_delete_marker() {
                outcome = DeletionOutcome::MarkerRemoved;
            }
            if record.get_fields().is_latest {
                accepted.removes_latest = true;
            } else {
                let position = record.get_position();
                accepted.noncurrent_versions.insert(position, record);
            }
        }
        let is_unique = matches!(deletion.version, Some(VersionName::Unique { .. }));
        if accepted.change.is_none() && (accepted.removes_latest || !is_unique) {
            let change = self.check_key_change(request, bucket, key, Precondition::None)?;
            accepted.change = Some(change);
        }
        Ok(outcome)
    }

    fn apply_deletions(
        &mut self,
        request: &Request,
        bucket: &BucketRecord,
        key: &str,
        accepted: KeyDeletions,
    ) -> StateResult<()> {
        for record in accepted.noncurrent_versions.values() {
            self.discard_version(request, bucket, key, record)?;
        }
        let Some(mut change) = accepted.change else {
            return Ok(());
        };
        change.discards_latest = accepted.removes_latest;
        if accepted.deletes_key {
            return self.delete_key(request, change);
        }
        if !accepted.removes_latest {
            // A delayed write must not create the null version after its removal.
            return self.advance_key_stamp(change);
        }
        let position = change.latest.as_ref().map(ObjectRecord::get_position);
        let older = self.tables.find_newest_row(bucket.number, key, position)?;
        if let Some(record) = &older {
            self.remove_version_row(bucket, key, record)?;
        }
        let older = older.map(|record| record.renew_version(request, &change));
        self.set_current_version(request, change, older)
    }
}
