//! Upload leases and the recorded outcomes of their requests (I11, I13).

use super::ApplyTransaction;
use super::structure::check_operation_structure;
use crate::error::{RequestResult, StateResult, ensure_valid, extract_outcome};
use crate::keys::Key;
use crate::records::{LeaseNumber, LeaseRecord, MarkerRecord, OpenLease, SegmentKey, WriteOrder};
use crate::tables::{LEASE_NUMBERS, LEASES, MARKERS, OPEN_LEASES, OUTCOMES, SEGMENTS};
use crate::validation::build_denial;
use coravel_protocol::command::{Mutation, Refusal};
use coravel_types::{CatalogIncarnation, CommitIndex, GatewayId, GroupId, LeaseId};

impl ApplyTransaction {
    pub(super) fn renew_lease(
        &mut self,
        gateway: GatewayId,
        id: LeaseId,
        incarnation: CatalogIncarnation,
    ) -> RequestResult<()> {
        self.check_incarnation(incarnation)?;
        let lease = LeaseRecord { id, gateway };
        let number = match self.tables.find_lease_number(id)? {
            Some(_) => self.require_open_lease(gateway, id)?,
            None => self.open_lease(lease)?,
        };
        self.record_renewal(number, lease)
    }

    pub(super) fn renew_open_lease(
        &mut self,
        gateway: GatewayId,
        id: LeaseId,
    ) -> RequestResult<()> {
        let number = self.require_open_lease(gateway, id)?;
        self.record_renewal(number, LeaseRecord { id, gateway })
    }

    fn record_renewal(&mut self, number: LeaseNumber, lease: LeaseRecord) -> RequestResult<()> {
        let renewed_at = self.get_index();
        let record = OpenLease { lease, renewed_at };
        Ok(self
            .tables
            .insert(OPEN_LEASES, &Key::from_integer(number.0), &record)?)
    }

    fn open_lease(&mut self, lease: LeaseRecord) -> RequestResult<LeaseNumber> {
        let hospital = lease.gateway.hospital;
        let open_count = self
            .tables
            .list_all_rows(OPEN_LEASES)?
            .iter()
            .filter(|(_, open)| open.lease.gateway.hospital == hospital)
            .count();
        ensure_valid!(
            open_count < self.state.header.limits.max_open_leases_per_hospital,
            "hospital {hospital} already has {open_count} open leases"
        );
        let number = LeaseNumber(self.get_index().0);
        self.tables
            .insert(LEASE_NUMBERS, &Key::from_bytes(&lease.id.0), &number)?;
        self.tables
            .insert(LEASES, &Key::from_integer(number.0), &lease)?;
        Ok(number)
    }

    pub(super) fn close_lease(&mut self, gateway: GatewayId, id: LeaseId) -> RequestResult<()> {
        if let Some(number) = self.find_expired_lease(gateway, id)? {
            return Ok(self
                .tables
                .remove(MARKERS, &Key::for_expired_lease_marker(number))?);
        }
        match extract_outcome(self.require_open_lease(gateway, id))? {
            Ok(number) => {
                self.confirm_restarts(|lease, _| lease.0 == number.0)?;
                Ok(self
                    .tables
                    .remove(OPEN_LEASES, &Key::from_integer(number.0))?)
            }
            Err(Refusal::LeaseClosed) => Ok(()),
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// A dead row refuses a later commit of its segment, and is not trimmed while the lease is open.
    pub(super) fn abandon_segments(
        &mut self,
        gateway: GatewayId,
        id: LeaseId,
        segments: &[(GroupId, u32)],
    ) -> RequestResult<()> {
        let group_count = self.state.map.groups.len();
        for &(GroupId(group), _) in segments {
            ensure_valid!(
                usize::from(group) < group_count,
                "group must be below {group_count}, got {group}"
            );
        }
        let lease = match self.find_expired_lease(gateway, id)? {
            Some(number) => self.retain_expired_lease(number).map(|()| number)?,
            None => self.require_open_lease(gateway, id)?,
        };
        for &(group, counter) in segments {
            let segment = SegmentKey {
                lease,
                counter,
                group,
            };
            if self
                .tables
                .get(SEGMENTS, &Key::for_segment(segment))?
                .is_none()
            {
                self.add_dead_segment(segment)?;
            }
        }
        Ok(())
    }

    /// From feature level 5, a lease's first expiry keeps its uncommitted segments, so that a
    /// gateway that was only cut off can store them again. Its second expiry frees them.
    pub(super) fn expire_leases(&mut self, leases: &[(LeaseId, CommitIndex)]) -> StateResult<()> {
        for &(id, renewed_at) in leases {
            let Some(number) = self.tables.find_lease_number(id)? else {
                continue;
            };
            let key = Key::from_integer(number.0);
            let marker_key = Key::for_expired_lease_marker(number);
            if let Some(open) = self.tables.get(OPEN_LEASES, &key)?
                && open.renewed_at <= renewed_at
            {
                self.tables.remove(OPEN_LEASES, &key)?;
                if self.get_rules().retains_expired_leases {
                    self.retain_expired_lease(number)?;
                }
            } else if let Some(marker) = self.tables.get(MARKERS, &marker_key)?
                && marker.recorded_at <= renewed_at
            {
                self.tables.remove(MARKERS, &marker_key)?;
            }
        }
        Ok(())
    }

    fn retain_expired_lease(&mut self, number: LeaseNumber) -> StateResult<()> {
        let marker = MarkerRecord {
            recorded_unix_ms: self
                .get_rules()
                .dates_expired_leases
                .then_some(self.unix_ms),
            ..self.build_marker(WriteOrder::default())
        };
        self.tables
            .insert(MARKERS, &Key::for_expired_lease_marker(number), &marker)
    }

    /// Returns the number of an expired lease of `gateway` whose segments are retained.
    fn find_expired_lease(
        &self,
        gateway: GatewayId,
        id: LeaseId,
    ) -> StateResult<Option<LeaseNumber>> {
        let Some(number) = self.tables.find_lease_number(id)? else {
            return Ok(None);
        };
        let marker = self
            .tables
            .get(MARKERS, &Key::for_expired_lease_marker(number))?;
        let lease = self
            .tables
            .get_required(LEASES, &Key::from_integer(number.0))?;
        let is_current = number.0 >= self.state.header.incarnation_started_at.0;
        Ok((marker.is_some() && is_current && lease.gateway == gateway).then_some(number))
    }

    /// Applies the mutation unless its request ID already has an outcome.
    pub(super) fn apply_mutation(
        &mut self,
        gateway: GatewayId,
        mutation: &Mutation,
    ) -> RequestResult<()> {
        check_operation_structure(&mutation.operation)?;
        self.check_incarnation(mutation.start.incarnation)?;
        let lease_number = self.require_open_lease(gateway, mutation.request_id.lease)?;
        let key = Key::for_outcome(lease_number, mutation.request_id.sequence);
        if let Some(outcome) = self.tables.get(OUTCOMES, &key)? {
            return Ok(outcome.map(drop)?);
        }
        let outcome = extract_outcome(self.apply_new_mutation(gateway, lease_number, mutation))?;
        self.tables.insert(OUTCOMES, &key, &outcome)?;
        Ok(outcome.map(drop)?)
    }

    fn check_incarnation(&self, incarnation: CatalogIncarnation) -> Result<(), Refusal> {
        (incarnation == self.state.header.incarnation)
            .then_some(())
            .ok_or(Refusal::WrongIncarnation)
    }

    fn find_open_lease(&self, id: LeaseId) -> StateResult<Option<(LeaseNumber, OpenLease)>> {
        let Some(number) = self.tables.find_lease_number(id)? else {
            return Ok(None);
        };
        let open = self.tables.get(OPEN_LEASES, &Key::from_integer(number.0))?;
        Ok(open.map(|open| (number, open)))
    }

    fn require_open_lease(&self, gateway: GatewayId, id: LeaseId) -> RequestResult<LeaseNumber> {
        let (number, open) = self.find_open_lease(id)?.ok_or(Refusal::LeaseClosed)?;
        if open.lease.gateway != gateway {
            let reason = format!("lease {id} does not belong to gateway {gateway}");
            return Err(build_denial(reason).into());
        }
        Ok(number)
    }
}
