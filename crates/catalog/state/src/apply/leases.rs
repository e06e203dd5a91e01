//! Upload leases and the recorded outcomes of their requests (I11, I13).

use super::structure::check_operation_structure;
use super::{Batch, Request};
use crate::error::{RequestResult, StateResult, ensure_valid, extract_outcome};
use crate::keys::Key;
use crate::records::{LeaseNumber, LeaseRecord, OpenLease};
use crate::tables::{LEASE_NUMBERS, LEASES, OPEN_LEASES, OUTCOMES};
use crate::validation::build_denial;
use coravel_protocol::command::{Mutation, MutationOrder, Refusal};
use coravel_types::{CatalogIncarnation, CommitIndex, GatewayId, LeaseId};

impl Batch<'_> {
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
        let renewed_at = self.get_index();
        let record = OpenLease { lease, renewed_at };
        Ok((self.tables).insert(OPEN_LEASES, &Key::from_integer(number.0), &record)?)
    }

    fn open_lease(&mut self, lease: LeaseRecord) -> RequestResult<LeaseNumber> {
        let hospital = lease.gateway.hospital;
        let open_count = (self.tables.list_all_rows(OPEN_LEASES)?.iter())
            .filter(|(_, open)| open.lease.gateway.hospital == hospital)
            .count();
        ensure_valid!(
            open_count < self.state.header.limits.max_open_leases_per_hospital,
            "hospital {hospital} already has {open_count} open leases"
        );
        let number = LeaseNumber(self.get_index().0);
        (self.tables).insert(LEASE_NUMBERS, &Key::from_bytes(&lease.id.0), &number)?;
        (self.tables).insert(LEASES, &Key::from_integer(number.0), &lease)?;
        Ok(number)
    }

    pub(super) fn close_lease(&mut self, gateway: GatewayId, id: LeaseId) -> RequestResult<()> {
        match extract_outcome(self.require_open_lease(gateway, id))? {
            Ok(number) => Ok((self.tables).remove(OPEN_LEASES, &Key::from_integer(number.0))?),
            Err(Refusal::LeaseClosed) => Ok(()),
            Err(refusal) => Err(refusal.into()),
        }
    }

    pub(super) fn expire_leases(&mut self, leases: &[(LeaseId, CommitIndex)]) -> StateResult<()> {
        for &(id, renewed_at) in leases {
            if let Some((number, open)) = self.find_open_lease(id)?
                && open.renewed_at <= renewed_at
            {
                (self.tables).remove(OPEN_LEASES, &Key::from_integer(number.0))?;
            }
        }
        Ok(())
    }

    /// Applies the mutation unless its request ID already has an outcome.
    pub(super) fn apply_mutation(
        &mut self,
        gateway: GatewayId,
        mutation: &Mutation,
    ) -> RequestResult<()> {
        check_operation_structure(&mutation.operation)?;
        self.check_incarnation(mutation.start.incarnation)?;
        let request = Request {
            hospital: gateway.hospital,
            lease: mutation.request_id.lease,
            lease_number: self.require_open_lease(gateway, mutation.request_id.lease)?,
            start: mutation.start.index,
            order_index: match mutation.order {
                MutationOrder::Start | MutationOrder::StartOrConflict => mutation.start.index,
                MutationOrder::Index(index) => index,
                MutationOrder::Backdated(index) => index.max(mutation.start.index),
            },
            backdated_index: match mutation.order {
                MutationOrder::Backdated(index) => Some(index),
                _ => None,
            },
            tags_index: mutation.tags_index,
            signature: mutation.signature.filter(|_| self.has_strict_recovery()),
            must_take_effect: mutation.order == MutationOrder::StartOrConflict,
        };
        let key =
            Key::from_integer(request.lease_number.0).add_integer(mutation.request_id.sequence);
        if let Some(outcome) = self.tables.get(OUTCOMES, &key)? {
            return Ok(outcome?);
        }
        let result = (self.check_start(request.start.max(request.order_index)))
            .and_then(|()| self.apply_operation(&request, &mutation.operation));
        let outcome = extract_outcome(result)?;
        self.tables.insert(OUTCOMES, &key, &outcome)?;
        Ok(outcome?)
    }

    /// A start in the future would make every write of the key until then lose its effect.
    fn check_start(&self, start: CommitIndex) -> RequestResult<()> {
        let index = self.get_index();
        ensure_valid!(start < index, "start must be below {index}, got {start}");
        Ok(())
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
