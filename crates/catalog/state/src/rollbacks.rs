//! The gateways that have reported a rollback of the current incarnation. A report cannot be
//! verified, so it affects only the gateway's own hospital (I2).

use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::machine::StateMachine;
use crate::records::LeaseNumber;
use crate::tables::{LEASES, META, RawTable, Table, Tables};
use crate::validation::check_not_revoked;
use coravel_types::{CommitIndex, GatewayId, Identity};
use std::collections::BTreeMap;

pub(crate) const ROLLBACKS_ROW: (Table<RollbackReports>, u8) = (META.with_value_type(), 7);

/// The index of each gateway's last `InternalCommand::RecordRollback`.
pub(crate) type RollbackReports = BTreeMap<GatewayId, CommitIndex>;

impl<T: RawTable> Tables<T> {
    pub(crate) fn read_rollback_reports(&self) -> StateResult<RollbackReports> {
        let row = self.get(ROLLBACKS_ROW.0, &Key::from_integer(ROLLBACKS_ROW.1))?;
        Ok(row.unwrap_or_default())
    }

    /// Returns whether a rollback may have lost commits that refer to the segments of `lease`.
    pub(crate) fn precedes_rollback_report(&self, lease: LeaseNumber) -> StateResult<bool> {
        let mut reports = self.read_rollback_reports()?;
        reports.retain(|_, index| lease.0 < index.0);
        if reports.is_empty() {
            return Ok(false);
        }
        let owner = (self.get_required(LEASES, &Key::from_integer(lease.0))?).gateway;
        Ok(reports.keys().any(|it| it.hospital == owner.hospital))
    }
}

impl StateMachine {
    /// Returns the gateways that have reported a rollback, except revoked ones.
    pub fn list_rollback_reporters(&self) -> Result<Vec<GatewayId>, StateError> {
        let reports = (self.get_view().tables.read_rollback_reports())
            .map_err(|error| self.get_faults().resolve_error(error))?;
        let map = self.get_map();
        let is_valid = |it: &GatewayId| check_not_revoked(&map, Identity::Gateway(*it)).is_ok();
        Ok(reports.into_keys().filter(is_valid).collect())
    }
}
