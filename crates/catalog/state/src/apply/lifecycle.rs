//! `Expire`: checks each condition of a gateway's decision again, and deletes as a client would.

use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult, extract_outcome};
use crate::keys::Key;
use crate::records::BucketRecord;
use crate::tables::{UPLOADS, VERSIONS};
use coravel_protocol::command::{ObjectName, Precondition, Refusal};
use coravel_protocol::lifecycle::{Expiry, ExpiryTarget, MAX_RETAINED_VERSION_COUNT};
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::versions::{Deletion, DeletionOutcome, VersionOutcome};
use coravel_types::{CommitIndex, UploadId};
use std::collections::BTreeSet;

/// Bounds the search for a key's newest noncurrent versions among its delete markers.
const MAX_SCANNED_VERSION_COUNT: usize = 1000;

impl Request {
    /// An age starts by the later of the catalog's clock and a gateway's, and ends by the earlier.
    /// `gateway_start_unix_ms` is the gateway's clock at `expiry.start_unix_ms`.
    fn is_expiry_due(&self, expiry: &Expiry, gateway_start_unix_ms: Option<u64>) -> bool {
        let start_unix_ms = gateway_start_unix_ms.unwrap_or(0);
        let delay_ms = start_unix_ms.saturating_sub(expiry.start_unix_ms);
        let late_age_ms = expiry
            .late_write_age_ms
            .filter(|_| start_unix_ms >= expiry.due_unix_ms);
        let due_unix_ms = late_age_ms
            .map_or(expiry.due_unix_ms.saturating_add(delay_ms), |age_ms| {
                start_unix_ms.saturating_add(age_ms)
            });
        due_unix_ms <= self.get_earliest_date()
    }
}

impl ApplyTransaction {
    pub(super) fn expire_entries(
        &mut self,
        request: &Request,
        bucket_name: &str,
        rules_revision: CommitIndex,
        expiries: &[Expiry],
    ) -> RequestResult<VersionOutcome> {
        let bucket = self.require_bucket(request, bucket_name)?;
        let (tables, hospital) = (&self.tables, request.hospital);
        let rules = tables.find_lifecycle(&self.state.header, hospital, bucket_name)?;
        if !rules.is_some_and(|rules| rules.revision == rules_revision && !rules.is_paused)
            || rules_revision < tables.find_last_possible_loss(&self.state.header, hospital)?
            || tables.may_report_rollback(&self.state, hospital)?
        {
            return Err(Refusal::PreconditionFailed.into());
        }
        let mut outcomes = Vec::new();
        for group in expiries.chunk_by(|left, right| left.key == right.key) {
            outcomes.extend(self.expire_key(request, bucket_name, &bucket, group)?);
        }
        Ok(VersionOutcome {
            name: request.build_version_name(&bucket, request.derive_marker_version()),
            deletions: outcomes,
        })
    }

    /// `expiries` have one key. A refusal skips only them.
    fn expire_key(
        &mut self,
        request: &Request,
        bucket_name: &str,
        bucket: &BucketRecord,
        expiries: &[Expiry],
    ) -> StateResult<Vec<DeletionOutcome>> {
        let mut outcomes = vec![DeletionOutcome::PreconditionFailed; expiries.len()];
        let (mut indexes, mut deletions) = (Vec::new(), Vec::new());
        let newest_positions = self.list_newest_positions(bucket, expiries)?;
        for (index, expiry) in expiries.iter().enumerate() {
            if let ExpiryTarget::Upload(upload) = expiry.target {
                outcomes[index] =
                    self.expire_upload(request, bucket_name, bucket, expiry, upload)?;
            } else if let Some(deletion) =
                self.build_deletion(request, bucket, expiry, &newest_positions)?
            {
                indexes.push(index);
                deletions.push(deletion);
            }
        }
        if let Ok(result) = extract_outcome(self.delete_versions(request, bucket_name, &deletions))?
        {
            for (index, outcome) in indexes.into_iter().zip(result.deletions) {
                outcomes[index] = outcome;
            }
        }
        Ok(outcomes)
    }

    /// Returns `None` unless the version is due, and as `expiry` describes it.
    fn build_deletion(
        &self,
        request: &Request,
        bucket: &BucketRecord,
        expiry: &Expiry,
        newest_positions: &BTreeSet<TicketTime>,
    ) -> StateResult<Option<Deletion>> {
        let (ExpiryTarget::Current(version)
        | ExpiryTarget::Noncurrent { version, .. }
        | ExpiryTarget::OnlyMarker(version)) = expiry.target
        else {
            return Ok(None);
        };
        let key = &expiry.key;
        let record = self.tables.find_version(bucket, key, Some(version.name))?;
        let Some(record) = record.filter(|record| {
            record.summary.version == version.version
                && version
                    .tags_revision
                    .is_none_or(|revision| revision == record.tags_start)
        }) else {
            return Ok(None);
        };
        let fields = record.get_fields();
        let date_unix_ms = Some(record.summary.get_date_unix_ms());
        let (has_role, start_unix_ms, removed) = match expiry.target {
            ExpiryTarget::Noncurrent { retained_count, .. } => {
                let positions = newest_positions.iter();
                let newer_count = positions.filter(|&&newer| newer > fields.position).count();
                let has_role = !fields.is_latest && newer_count >= retained_count as usize;
                (has_role, fields.history.get_last_end(), Some(version.name))
            }
            ExpiryTarget::OnlyMarker(_) => {
                let older =
                    self.tables
                        .find_newest_row(bucket.number, key, Some(fields.position))?;
                let has_role = record.is_delete_marker() && fields.is_latest && older.is_none();
                (has_role, date_unix_ms, Some(version.name))
            }
            _ => (record.is_current_object(), date_unix_ms, None),
        };
        let is_valid = has_role
            && start_unix_ms == Some(expiry.start_unix_ms)
            && request.is_expiry_due(expiry, record.gateway_unix_ms);
        Ok(is_valid.then(|| Deletion {
            key: key.clone(),
            version: removed,
            precondition: Precondition::None,
            bypasses_governance: false,
        }))
    }

    /// Returns the positions of the newest noncurrent versions that are not delete markers, if one of
    /// `expiries` retains any. They have one key.
    fn list_newest_positions(
        &self,
        bucket: &BucketRecord,
        expiries: &[Expiry],
    ) -> StateResult<BTreeSet<TicketTime>> {
        let retains_versions = |expiry: &&Expiry| {
            matches!(
                expiry.target,
                ExpiryTarget::Noncurrent {
                    retained_count: 1..,
                    ..
                }
            )
        };
        let Some(Expiry { key, .. }) = expiries.iter().find(retains_versions) else {
            return Ok(BTreeSet::new());
        };
        let prefix = Key::for_object(bucket.number, key);
        let rows = self
            .tables
            .scan_range(VERSIONS, &prefix, &prefix.to_prefix_end())?;
        let max_count = MAX_RETAINED_VERSION_COUNT as usize;
        let mut positions = rows
            .take(MAX_SCANNED_VERSION_COUNT)
            .filter(|row| {
                !row.as_ref()
                    .is_ok_and(|(_, record)| record.is_delete_marker())
            })
            .take(max_count)
            .map(|row| Ok(row?.1.get_position()))
            .collect::<StateResult<BTreeSet<_>>>()?;
        if self.get_rules().counts_named_retained_versions {
            let lists = expiries.iter().flat_map(|expiry| &expiry.retained_versions);
            for &name in lists.flatten().take(max_count) {
                let record = self.tables.find_version_row(bucket.number, key, name)?;
                let record = record.filter(|record| !record.is_delete_marker());
                positions.extend(record.map(|record| record.get_position()));
            }
        }
        Ok(positions)
    }

    fn expire_upload(
        &mut self,
        request: &Request,
        bucket_name: &str,
        bucket: &BucketRecord,
        expiry: &Expiry,
        upload: UploadId,
    ) -> StateResult<DeletionOutcome> {
        let name = ObjectName {
            bucket: bucket_name.to_owned(),
            key: expiry.key.clone(),
        };
        let record = self
            .tables
            .get(UPLOADS, &Key::for_upload(bucket.number, &name.key, upload))?;
        let is_aborted = record.is_some_and(|record| {
            record.created_unix_ms == expiry.start_unix_ms
                && request.is_expiry_due(expiry, record.gateway_unix_ms)
        }) && extract_outcome(self.abort_upload(request, &name, upload))?.is_ok();
        Ok(if is_aborted {
            DeletionOutcome::Deleted
        } else {
            DeletionOutcome::PreconditionFailed
        })
    }
}
