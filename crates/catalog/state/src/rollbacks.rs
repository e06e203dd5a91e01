//! The gateways that have reported a rollback of the current incarnation. A report cannot be
//! verified, so it affects only the gateway's own hospital (I2).

use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::machine::StateMachine;
use crate::records::{LeaseNumber, LeaseRecord};
use crate::tables::{LEASES, MARKERS, META, OPEN_LEASES, Table, Tables};
use crate::validation::check_not_revoked;
use coravel_types::{CommitIndex, GatewayId, HospitalId, Identity};
use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) const ROLLBACKS_ROW: (Table<RollbackReports>, u8) = (META.with_value_type(), 7);

/// The index of each gateway's last `InternalCommand::RecordRollback`.
pub(crate) type RollbackReports = BTreeMap<GatewayId, CommitIndex>;

impl Tables {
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
        let owner = self
            .get_required(LEASES, &Key::from_integer(lease.0))?
            .gateway;
        Ok(reports
            .keys()
            .any(|gateway| gateway.hospital == owner.hospital))
    }

    /// Returns whether a gateway of `hospital` has not renewed an open lease since the last election.
    pub(crate) fn may_report_rollback(&self, hospital: HospitalId) -> StateResult<bool> {
        let (branches, leases) = (self.read_branches()?, self.list_all_rows(OPEN_LEASES)?);
        Ok(leases.iter().any(|(_, open)| {
            open.lease.gateway.hospital == hospital
                && branches
                    .find_last_start(open.renewed_at..CommitIndex(u64::MAX))
                    .is_some()
        }))
    }

    /// Returns each expired lease whose segments are retained, with the indexes from its opening to
    /// its marker.
    pub(crate) fn list_expired_leases(
        &self,
    ) -> StateResult<Vec<(LeaseRecord, Range<CommitIndex>)>> {
        let prefix = Key::for_expired_lease_prefix();
        let mut leases = Vec::new();
        for (key, marker) in self.list_rows(MARKERS, &prefix, usize::MAX)? {
            let lease_key = Key::from_bytes(&key.as_bytes()[prefix.as_bytes().len()..]);
            let lease = self.get_required(LEASES, &lease_key)?;
            let opened_at = CommitIndex(LEASES.decode_key(&lease_key, |key| key.read_integer())?);
            leases.push((lease, opened_at..marker.recorded_at));
        }
        Ok(leases)
    }

    /// Returns each hospital's last election whose rollback one of its gateways may yet report: one
    /// during an expired lease, or since the last renewal of an open one. For `unconfirmed_hospitals`
    /// that is the last of all, because a rollback can also lose the opening of a lease.
    pub(crate) fn find_unconfirmed_elections(
        &self,
        unconfirmed_hospitals: &[HospitalId],
    ) -> StateResult<BTreeMap<HospitalId, CommitIndex>> {
        let open_leases = self
            .list_all_rows(OPEN_LEASES)?
            .into_iter()
            .map(|(_, open)| (open.lease, open.renewed_at..CommitIndex(u64::MAX)));
        let (branches, mut elections) = (self.read_branches()?, BTreeMap::new());
        for (lease, indexes) in open_leases.chain(self.list_expired_leases()?) {
            if let Some(index) = branches.find_last_start(indexes) {
                let last_index = elections.entry(lease.gateway.hospital).or_insert(index);
                *last_index = index.max(*last_index);
            }
        }
        if let Some(index) = branches.find_last_start(CommitIndex(0)..CommitIndex(u64::MAX)) {
            elections.extend(
                unconfirmed_hospitals
                    .iter()
                    .map(|&hospital| (hospital, index)),
            );
        }
        Ok(elections)
    }
}

impl StateMachine {
    /// Returns the gateways that have reported a rollback, except revoked ones.
    pub fn list_rollback_reporters(&self) -> Result<Vec<GatewayId>, StateError> {
        let reports = self
            .get_view()
            .tables
            .read_rollback_reports()
            .map_err(|error| self.get_faults().resolve_error(error))?;
        let map = self.get_map();
        let is_valid =
            |gateway: &GatewayId| check_not_revoked(&map, Identity::Gateway(*gateway)).is_ok();
        Ok(reports.into_keys().filter(is_valid).collect())
    }
}
