//! A bucket's versioning settings, and Object Lock.
//!
//! A retention holds until its date has passed on the date clock and on the gateway's, and its
//! duration on the catalog's time, which no wall clock moves. The duration counts from the earlier of
//! the same two clocks, so neither of them alone ends a retention early (I15).

use super::{ApplyTransaction, Request};
use crate::error::RequestResult;
use crate::keys::Key;
use crate::records::{BucketRecord, ObjectRecord, RetentionRecord};
use crate::tables::BUCKETS;
use coravel_protocol::command::Refusal;
use coravel_protocol::versions::{
    BucketChange, BucketVersioning, Retention, RetentionMode, VersionLock,
};

impl BucketRecord {
    pub(super) fn require_object_lock(&self) -> Result<(), Refusal> {
        let is_enabled = self.versioning.is_some_and(|state| state.is_lock_enabled);
        is_enabled.then_some(()).ok_or(Refusal::LockNotEnabled)
    }
}

impl ApplyTransaction {
    pub(super) fn change_bucket(
        &mut self,
        request: &Request,
        bucket: &str,
        change: &BucketChange,
    ) -> RequestResult<()> {
        match *change {
            BucketChange::CreateLocked => {
                let versioning = BucketVersioning {
                    is_enabled: true,
                    is_lock_enabled: true,
                    default_retention: None,
                };
                self.create_bucket(request, bucket, request.proposed_unix_ms, Some(versioning))
            }
            BucketChange::SetVersioning { is_enabled } => {
                self.edit_versioning(request, bucket, |state| state.is_enabled = is_enabled)
            }
            BucketChange::SetObjectLock(default_retention) => {
                self.edit_versioning(request, bucket, |state| {
                    state.is_lock_enabled = true;
                    state.default_retention = default_retention;
                })
            }
            BucketChange::DeleteUnconfigured {
                ref ignored_settings,
                requires_plain_names,
            } => self.delete_unconfigured_bucket(
                request,
                bucket,
                ignored_settings,
                requires_plain_names == Some(true),
            ),
        }
    }

    fn edit_versioning(
        &mut self,
        request: &Request,
        bucket: &str,
        edit: impl FnOnce(&mut BucketVersioning),
    ) -> RequestResult<()> {
        let mut record = self.require_bucket(request, bucket)?;
        let key = Key::for_bucket(request.hospital, bucket);
        request.check_follows_date(self.find_signed_date(request, &key)?)?;
        request.check_late_request(record.get_last_stamp())?;
        let had_versioning = record.versioning.is_some();
        let versioning = record.versioning.get_or_insert_default();
        edit(versioning);
        // While versioning is suspended, a write would replace a locked null version.
        if versioning.is_lock_enabled && !versioning.is_enabled {
            return Err(Refusal::InvalidBucketState.into());
        }
        if !had_versioning {
            self.set_history_start(record.number, request.proposed_unix_ms)?;
        }
        record.versioning_ticket = request.get_ticket_time();
        self.advance_signed_date(request, &key)?;
        Ok(self.tables.insert(BUCKETS, &key, &record)?)
    }

    /// Gives a new version `lock`, and the default retention of `bucket` if `lock` has no retention
    /// or one that has passed, as it can during a multipart upload.
    pub(super) fn add_initial_lock(
        &self,
        request: &Request,
        bucket: &BucketRecord,
        lock: VersionLock,
        record: &mut ObjectRecord,
    ) {
        let Some(versioning) = bucket.versioning else {
            return;
        };
        let date_unix_ms = record.summary.get_date_unix_ms();
        let default_retention = versioning.default_retention.map(|default| {
            let retention = Retention {
                mode: default.mode,
                until_unix_ms: date_unix_ms.saturating_add(default.period.to_milliseconds()),
            };
            self.convert_retention(retention, request.proposed_unix_ms)
        });
        let start_unix_ms = request.get_earliest_date();
        let retention = lock
            .retention
            .map(|retention| self.convert_retention(retention, start_unix_ms));
        let is_replaced = self.get_rules().replaces_passed_retentions
            && lock
                .retention
                .is_some_and(|retention| retention.until_unix_ms <= start_unix_ms);
        let fields = record.edit_fields();
        fields.retention = if is_replaced {
            default_retention.or(retention)
        } else {
            retention.or(default_retention)
        };
        fields.legal_hold = lock.legal_hold;
    }

    pub(super) fn change_retention(
        &self,
        request: &Request,
        record: &mut ObjectRecord,
        retention: Option<Retention>,
        bypasses_governance: bool,
    ) -> Result<(), Refusal> {
        let start_unix_ms = request.get_earliest_date();
        let mut new = retention.map(|retention| self.convert_retention(retention, start_unix_ms));
        if let Some(old) = self.find_binding_retention(request, record, bypasses_governance) {
            let extension = new.as_mut().filter(|new| {
                new.retention.mode == old.retention.mode
                    && new.retention.until_unix_ms >= old.retention.until_unix_ms
            });
            let extension = extension.ok_or(Refusal::VersionLocked)?;
            // The date clock may have stepped, so a later date does not prove a later expiry.
            extension.expires_unix_ms = extension.expires_unix_ms.max(old.expires_unix_ms);
        }
        record.edit_fields().retention = new;
        Ok(())
    }

    pub(super) fn is_version_locked(
        &self,
        request: &Request,
        record: &ObjectRecord,
        bypasses_governance: bool,
    ) -> bool {
        let history = &self.state.lock_history;
        record.get_fields().legal_hold == Some(true)
            || (!record.is_delete_marker()
                && history.may_have_lost_lock(request.hospital, record.named_at))
            || self
                .find_binding_retention(request, record, bypasses_governance)
                .is_some()
    }

    fn find_binding_retention(
        &self,
        request: &Request,
        record: &ObjectRecord,
        bypasses_governance: bool,
    ) -> Option<RetentionRecord> {
        let stored = record.get_fields().retention?;
        let has_expired = stored.expires_unix_ms <= self.unix_ms
            && stored.retention.until_unix_ms <= request.get_earliest_date();
        let is_bypassed = bypasses_governance && stored.retention.mode == RetentionMode::Governance;
        (!has_expired && !is_bypassed).then_some(stored)
    }

    /// The duration counts from the date `start_unix_ms`.
    fn convert_retention(&self, retention: Retention, start_unix_ms: u64) -> RetentionRecord {
        let duration_ms = retention.until_unix_ms.saturating_sub(start_unix_ms);
        RetentionRecord {
            retention,
            expires_unix_ms: self.unix_ms.saturating_add(duration_ms),
        }
    }
}
