//! What the leader reads to keep protections from being lost unnoticed (journal/lost-locks.md).

use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::machine::StateMachine;
use crate::tables::BUCKETS;
use crate::view::View;
use coravel_protocol::command::{ObjectName, Operation, Precondition};
use coravel_protocol::lifecycle::build_rules_setting_name;
use coravel_protocol::versions::{BucketChange, VersionChange, VersionOperation};
use coravel_types::{GatewayId, HospitalId, VersionId};

impl View {
    fn has_rules(&self, hospital: HospitalId, bucket: &str) -> StateResult<bool> {
        let rules = self
            .tables
            .find_lifecycle(&self.state.header, hospital, bucket)?;
        Ok(rules.is_some())
    }

    /// A retry finds `new_version` current, and cannot see whether its predecessor had tags.
    fn may_replace_tags(
        &self,
        hospital: HospitalId,
        name: &ObjectName,
        new_version: VersionId,
    ) -> StateResult<bool> {
        let Some(bucket) = self
            .tables
            .get(BUCKETS, &Key::for_bucket(hospital, &name.bucket))?
        else {
            return Ok(false);
        };
        let current = self.tables.find_version(&bucket, &name.key, None)?;
        Ok(current.is_some_and(|record| {
            record.sealed_tags.is_some() || record.summary.version == new_version
        }))
    }
}

impl StateMachine {
    /// Returns whether the loss of `operation` could let a deletion or a lifecycle rule destroy data,
    /// so that its reply must wait for a settled head.
    pub fn needs_settlement(
        &self,
        hospital: HospitalId,
        operation: &Operation,
    ) -> Result<bool, StateError> {
        let has_rules = |bucket| self.run_guarded(|| self.get_view().has_rules(hospital, bucket));
        match operation {
            Operation::SetTags { name, .. }
            | Operation::Versions(VersionOperation::ChangeVersion {
                name,
                change: VersionChange::SetTags { .. },
                ..
            }) => has_rules(&name.bucket),
            // A rule would remove the version that these have made current, or one of those retained.
            Operation::Versions(VersionOperation::ChangeVersion {
                name,
                change: VersionChange::Promote { .. },
                ..
            }) => has_rules(&name.bucket),
            Operation::Versions(VersionOperation::DeleteVersions {
                bucket, deletions, ..
            }) if deletions.iter().any(|deletion| deletion.version.is_some()) => has_rules(bucket),
            // Without it, an overwrite, a deletion or an expiry would remove the current version.
            Operation::Versions(VersionOperation::ChangeBucket {
                change: BucketChange::SetVersioning { is_enabled: true },
                ..
            }) => Ok(true),
            // A copy of an object onto itself can replace its tags.
            Operation::PutObject {
                name,
                object,
                precondition: Precondition::Version(_),
                ..
            } => self.run_guarded(|| {
                let view = self.get_view();
                Ok(view.has_rules(hospital, &name.bucket)?
                    && view.may_replace_tags(hospital, name, object.manifest.summary.version)?)
            }),
            Operation::SetSetting { name, .. } => {
                let rules_name = name.bucket.as_deref().map(build_rules_setting_name);
                Ok(rules_name.as_ref() == Some(name))
            }
            // A deletion removes the bucket's rules, and its retry cannot see that it had any.
            Operation::DeleteBucket { .. } => Ok(true),
            _ => Ok(operation.is_unconfigured_bucket_deletion() || operation.may_add_lock()),
        }
    }

    /// Returns the unrevoked gateways of the hospitals that must confirm their locks.
    pub fn list_gateways_with_lost_locks(&self) -> Result<Vec<GatewayId>, StateError> {
        let view = self.get_view();
        let history = &view.state.lock_history;
        if history.losses.is_empty() {
            return Ok(Vec::new());
        }
        let mut gateways = self.run_guarded(|| view.tables.list_gateways(&view.state.map))?;
        gateways.retain(|gateway| history.find_unconfirmed_loss(gateway.hospital).is_some());
        Ok(gateways)
    }
}
