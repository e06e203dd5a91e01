//! `DeleteVersions`: deletes keys and removes versions in one command.

use super::objects::{KeyChange, check_precondition};
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult};
use crate::records::{BucketRecord, ObjectRecord};
use coravel_protocol::command::Precondition;
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::versions::{Deletion, DeletionOutcome, VersionName, VersionOutcome};
use std::collections::{BTreeMap, BTreeSet};

/// The accepted deletions of one key.
#[derive(Default)]
struct KeyDeletions<'a> {
    /// `None` if they remove only noncurrent versions with unique names, which no write can replace.
    change: Option<KeyChange<'a>>,
    noncurrent_versions: BTreeMap<TicketTime, ObjectRecord>,
    removes_latest: bool,
    deletes_key: bool,
}

/// Returns the keys with a locked version, and marks their other deletions as skipped.
fn skip_locked_keys<'a>(
    deletions: &'a [Deletion],
    outcomes: &mut [DeletionOutcome],
) -> BTreeSet<&'a String> {
    let pairs = deletions.iter().zip(&*outcomes);
    let locked = pairs.filter(|(_, outcome)| **outcome == DeletionOutcome::Locked);
    let locked_keys = BTreeSet::from_iter(locked.map(|(deletion, _)| &deletion.key));
    for (deletion, outcome) in deletions.iter().zip(outcomes) {
        if locked_keys.contains(&deletion.key) && *outcome != DeletionOutcome::Locked {
            *outcome = DeletionOutcome::PreconditionFailed;
        }
    }
    locked_keys
}

impl ApplyTransaction {
    pub(super) fn delete_versions(
        &mut self,
        request: &Request,
        bucket: &str,
        deletions: &[Deletion],
    ) -> RequestResult<VersionOutcome> {
        self.run_deletions(request, bucket, deletions, false)
    }

    /// Like `delete_versions`, but leaves each key whole for which a lock prevents a deletion.
    pub(super) fn delete_unlocked_keys(
        &mut self,
        request: &Request,
        bucket: &str,
        deletions: &[Deletion],
    ) -> RequestResult<VersionOutcome> {
        self.run_deletions(request, bucket, deletions, true)
    }

    fn run_deletions(
        &mut self,
        request: &Request,
        bucket: &str,
        deletions: &[Deletion],
        keeps_locked_keys: bool,
    ) -> RequestResult<VersionOutcome> {
        let bucket = self.require_bucket(request, bucket)?;
        let (mut keys, mut outcomes) = (BTreeMap::new(), Vec::new());
        for deletion in deletions {
            let accepted = keys.entry(&deletion.key).or_default();
            outcomes.push(self.check_deletion(request, bucket, deletion, accepted)?);
        }
        if keeps_locked_keys {
            let locked_keys = skip_locked_keys(deletions, &mut outcomes);
            keys.retain(|key, _| !locked_keys.contains(key));
        }
        let marked_keys = keys
            .values()
            .filter(|key| key.deletes_key && !key.removes_latest);
        self.check_marker_quota(request, marked_keys.flat_map(|key| &key.change))?;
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
