//! Enrols, replaces and revokes operators and catalog hosts.

use super::consequences::check_catalog_majority;
use super::health::ClusterHealth;
use super::space::FillLimit;
use super::{MapEdit, build_invalid};
use coravel_catalog_state::ensure_valid;
use coravel_catalog_state::membership::{revoke_identities, transfer_slot};
use coravel_protocol::command::Refusal;
use coravel_types::*;
use std::sync::Arc;

const MAX_ADDRESS_LENGTH: usize = 260;

impl MapEdit<'_> {
    /// Successor nodes that are unavailable start marked out.
    pub(super) fn replace_operator(
        &mut self,
        old: OperatorId,
        grant: &SlotGrant,
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        let (new, placement) = (grant.operator, self.get_placement());
        if !transfer_slot(&mut self.map, old, grant, placement.epoch)? || self.map.groups.is_empty()
        {
            return Ok(());
        }
        self.approve_initial_capacities(new);
        for (id, node) in &mut self.map.nodes {
            if id.operator == new
                && node.state == NodeState::In
                && health.unavailable_nodes.contains(id)
            {
                Arc::make_mut(node).state = NodeState::Out;
            }
        }
        self.evacuate_slot(new, health, FillLimit::Capacity, |_| true)
    }

    /// A revoked node keeps the groups that do not fit on the available nodes of its operator.
    pub(super) fn apply_revocation(&mut self, revocation: Revocation, health: &ClusterHealth) {
        revoke_identities(&mut self.map, revocation);
        if let Revocation::Identity(Identity::Node(node)) = revocation {
            self.rebalance_available_nodes(node.operator, health, &health.unavailable_nodes);
        }
    }

    /// Tries the replacement with an unsigned grant.
    pub(super) fn check_replacement(
        mut self,
        old: OperatorId,
        new: OperatorId,
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        let old_grant = self.map.get_grant(old).cloned();
        let old_grant =
            old_grant.ok_or_else(|| build_invalid(format!("operator {old} holds no slot")))?;
        let grant = SlotGrant {
            operator: new,
            ..old_grant
        };
        self.replace_operator(old, &grant, health)
    }

    /// Succeeds without a change if the replacement has already been made.
    pub(super) fn replace_catalog_host(
        &mut self,
        old: CatalogHostId,
        new: CatalogHostId,
        address: String,
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        let has_port = address
            .rsplit_once(':')
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
        ensure_valid!(
            has_port && address.len() <= MAX_ADDRESS_LENGTH,
            "the address is {address:?}, expected HOST:PORT"
        );
        let addresses = &self.map.membership.catalog_addresses;
        if !addresses.contains_key(&old) && addresses.get(&new) == Some(&address) {
            return Ok(());
        }
        ensure_valid!(
            addresses.contains_key(&old),
            "host {old} is not a catalog host"
        );
        ensure_valid!(
            !addresses.contains_key(&new),
            "host {new} is already a catalog host"
        );
        ensure_valid!(
            !self.map.is_revoked(Identity::Catalog(new)),
            "host {new} is revoked"
        );
        for (host, existing) in addresses {
            ensure_valid!(
                *host == old || *existing != address,
                "{address} is the address of host {host}"
            );
        }
        // A replaced host cannot rejoin after a restart. With fewer hosts, no order is safer.
        if addresses.len() >= 3 && !health.unavailable_hosts.contains(&old) {
            check_catalog_majority(&self.map, |host| host == old, health)?;
        }
        let membership = &mut self.map.membership;
        membership.catalog_addresses.remove(&old);
        membership.catalog_addresses.insert(new, address);
        membership.former_catalog_hosts.insert(old);
        let successors = membership.catalog_successors.get_or_insert_default();
        successors.remove(&new);
        // `old` may not have taken over its predecessor's vote yet.
        for successor in successors.values_mut().filter(|host| **host == old) {
            *successor = new;
        }
        successors.insert(old, new);
        Ok(())
    }
}
