//! What the leader reads to keep protections from being lost unnoticed (journal/lost-locks.md).

use crate::error::StateError;
use crate::machine::StateMachine;
use coravel_protocol::command::Operation;
use coravel_protocol::lifecycle::build_rules_setting_name;
use coravel_protocol::versions::{VersionChange, VersionOperation};
use coravel_types::{GatewayId, HospitalId};

impl StateMachine {
    /// Returns whether the loss of `operation` could let a deletion or a lifecycle rule destroy data,
    /// so that its reply must wait for a settled head.
    pub fn needs_settlement(
        &self,
        hospital: HospitalId,
        operation: &Operation,
    ) -> Result<bool, StateError> {
        match operation {
            Operation::SetTags { name, .. }
            | Operation::Versions(VersionOperation::ChangeVersion {
                name,
                change: VersionChange::SetTags { .. },
                ..
            }) => self.run_guarded(|| {
                let view = self.get_view();
                let rules =
                    view.tables
                        .find_lifecycle(&view.state.header, hospital, &name.bucket)?;
                Ok(rules.is_some())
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
