//! Decides changes of the cluster map on the leader.
//!
//! Only the resulting [`MapChange`] enters the log, so a release may change any rule or limit here
//! without making replicas diverge.

mod adoption;
mod capacity;
mod consequences;
mod group_size;
mod health;
mod hosts;
mod membership;
mod nodes;
mod registrations;
mod space;
mod tail;
mod turns;

pub use health::ClusterHealth;
pub use hosts::plan_maintenance;
pub use registrations::{RegistrationPlan, plan_registrations};
pub(crate) use tail::{RebuildTarget, TailPlanner};

use crate::placement::Placement;
use coravel_catalog_state::membership::enrol_operator;
use coravel_catalog_state::{
    Header, InternalCommand, MapChange, RequestResult, StateError, StateMachine, View,
    ensure_valid, extract_outcome, require_node, validate_command,
};
use coravel_protocol::command::{AdminCommand, Command, Refusal};
use coravel_protocol::head::{PlacementMap, has_catalog_lease};
use coravel_types::{CatalogHostId, ClusterMap, CommitIndex, Identity, NodeId, SignedRevocation};
use group_size::StripeSample;
use std::cell::OnceCell;
use std::collections::BTreeSet;

/// The command to log, or `None` if the map already is as requested.
pub type PlanOutcome = Result<Option<InternalCommand>, Refusal>;

/// Returns whether the leader passes `command` to [`plan_command`], and does not log
/// it.
pub fn is_planned_command(command: &Command) -> bool {
    matches!(
        command,
        Command::RegisterNode(_) | Command::Administer(_) | Command::Revoke(_)
    )
}

/// Decides a command for which [`is_planned_command`] holds. Signatures are not verified here.
pub fn plan_command(
    machine: &StateMachine,
    caller: Identity,
    command: &Command,
    health: &ClusterHealth,
) -> Result<PlanOutcome, StateError> {
    plan_change(machine, |map_edit| {
        map_edit.run_command(caller, command, health)
    })
}

/// Decides the replacement of catalog host `old` by `new`.
pub fn plan_host_replacement(
    machine: &StateMachine,
    old: CatalogHostId,
    new: CatalogHostId,
    address: String,
    health: &ClusterHealth,
) -> Result<PlanOutcome, StateError> {
    plan_change(machine, |map_edit| {
        Ok(map_edit.replace_catalog_host(old, new, address, health)?)
    })
}

/// Decides the adoption of `placement`, which the highest head names. The catalog's history
/// lacks that head.
pub fn plan_adoption(
    machine: &StateMachine,
    placement: &PlacementMap,
) -> Result<PlanOutcome, StateError> {
    let view = machine.get_view();
    // The current map then also has the later releases and approvals, which no head names.
    if view.has_stored_map(&placement.map)? {
        return Ok(Ok(None));
    }
    let mut map_edit = MapEdit::new(&view, view.read_maintenance_nodes()?);
    let epoch = map_edit.get_placement().epoch;
    let map = adoption::merge_maps(&view.state.map, &placement.map, epoch);
    Ok(map.map(|map| {
        map_edit.map = map;
        map_edit.header.allow_shared_hosts = placement.allow_shared_hosts;
        map_edit.into_change().map(InternalCommand::AdoptMap)
    }))
}

fn plan_change(
    machine: &StateMachine,
    edit: impl FnOnce(&mut MapEdit) -> RequestResult<()>,
) -> Result<PlanOutcome, StateError> {
    let view = machine.get_view();
    let mut map_edit = MapEdit::new(&view, view.read_maintenance_nodes()?);
    let result = edit(&mut map_edit).and_then(|()| Ok(map_edit.check_stopping_owners()?));
    extract_outcome(result.map(|()| map_edit.into_command()))
}

/// Returns whether a restore may have lost assignments, so that nodes list the groups that they
/// store in the map. A catalog with a lease adopts the nodes' placement map instead.
pub(crate) fn tracks_unassigned_groups(view: &View) -> bool {
    view.state.header.is_restored() && !has_catalog_lease(view.state.map.membership.feature_level)
}

/// A copy of the map under edit. After a refusal it may be half edited, and must be discarded.
#[derive(Clone)]
pub(crate) struct MapEdit<'a> {
    view: &'a View,
    map: ClusterMap,
    header: Header,
    maintenance_nodes: BTreeSet<NodeId>,
    stripe_sample: OnceCell<StripeSample>,
}

impl<'a> MapEdit<'a> {
    pub fn new(view: &'a View, maintenance_nodes: BTreeSet<NodeId>) -> Self {
        Self {
            view,
            map: ClusterMap::clone(&view.state.map),
            header: view.state.header,
            maintenance_nodes,
            stripe_sample: OnceCell::new(),
        }
    }

    pub fn get_map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn into_command(self) -> Option<InternalCommand> {
        self.into_change().map(InternalCommand::ChangeMap)
    }

    fn into_change(self) -> Option<Box<MapChange>> {
        let base = &*self.view.state.map;
        (self.map != *base).then(|| {
            Box::new(MapChange {
                delta: base.compute_delta(&self.map),
                allow_shared_hosts: self.header.allow_shared_hosts,
            })
        })
    }

    /// The epoch is provisional: apply replaces it by the index of the logged command.
    fn get_placement(&self) -> Placement<'a> {
        Placement {
            epoch: CommitIndex(self.header.index.0 + 1),
            allow_shared_hosts: self.header.allow_shared_hosts,
            summaries: &self.view.state.groups,
        }
    }

    fn run_command(
        &mut self,
        caller: Identity,
        command: &Command,
        health: &ClusterHealth,
    ) -> RequestResult<()> {
        validate_command(&self.map, caller, command)?;
        match command {
            Command::RegisterNode(registration) => {
                Ok(self.register_node(require_node(caller)?, registration, health)?)
            }
            Command::Administer(command) => self.run_admin_command(command, health),
            Command::Revoke(signed) => {
                self.add_revocation(signed, health);
                Ok(())
            }
            _ => Err(build_invalid("the command does not change the cluster map").into()),
        }
    }

    fn run_admin_command(
        &mut self,
        command: &AdminCommand,
        health: &ClusterHealth,
    ) -> RequestResult<()> {
        let placement = self.get_placement();
        match command {
            AdminCommand::EnrolOperator {
                operator,
                name,
                grant,
            } => {
                let grant = grant.as_ref();
                enrol_operator(&mut self.map, *operator, name, grant, placement.epoch)?
            }
            AdminCommand::PlaceGroups {
                group_count,
                allow_shared_hosts,
            } => self.place_groups(*group_count as usize, *allow_shared_hosts)?,
            AdminCommand::ReplaceOperator { old, grant } => {
                self.replace_operator(*old, grant, health)?
            }
            AdminCommand::CheckReplacement { old, new } => {
                self.clone().check_replacement(*old, *new, health)?
            }
            AdminCommand::DrainNode { node } => self.drain_node(*node, health)?,
            AdminCommand::DrainHost { host } => self.drain_host(host, health)?,
            AdminCommand::MarkNodeIn { node } => self.mark_nodes_in(&[*node], health)?,
            AdminCommand::ApproveCapacity {
                node,
                capacity_bytes,
            } => self.approve_capacity(*node, *capacity_bytes, health)?,
            AdminCommand::CheckRevocation {
                revocations,
                signed,
            } => {
                let known = &self.map.membership.revocations;
                // A repetition ends no service, and must not be reported as a refusal.
                if !(signed.as_ref()).is_some_and(|signed| known.contains(&signed.revocation)) {
                    consequences::check_revocations(self.view, revocations, health)?;
                }
                if let Some(signed) = signed {
                    self.add_revocation(signed, health);
                }
            }
            AdminCommand::Revoke(revocation) => self.apply_revocation(*revocation, health),
        }
        Ok(())
    }

    fn add_revocation(&mut self, signed: &SignedRevocation, health: &ClusterHealth) {
        if self
            .map
            .membership
            .signed_revocations
            .insert(signed.clone())
        {
            self.apply_revocation(signed.revocation, health);
        }
    }

    fn place_groups(
        &mut self,
        group_count: usize,
        allow_shared_hosts: bool,
    ) -> Result<(), Refusal> {
        let (current_count, is_allowed) = (self.map.groups.len(), self.header.allow_shared_hosts);
        if current_count > 0 {
            ensure_valid!(
                current_count == group_count,
                "group_count is fixed at {current_count}, got {group_count}"
            );
            ensure_valid!(
                is_allowed == allow_shared_hosts,
                "allow_shared_hosts is fixed at {is_allowed}, got {allow_shared_hosts}"
            );
            return Ok(());
        }
        for operator in self.map.membership.slot_operators.into_iter().flatten() {
            let node_count = self.list_nodes_in(operator).count();
            ensure_valid!(
                node_count <= group_count,
                "group_count is permanent, and {group_count} would leave some of the {node_count} \
                 nodes of operator {operator} without a group"
            );
            self.approve_initial_capacities(operator);
        }
        self.header.allow_shared_hosts = allow_shared_hosts;
        self.get_placement()
            .create_groups(&mut self.map, group_count)
    }
}

fn build_invalid(reason: impl Into<String>) -> Refusal {
    let reason = reason.into();
    Refusal::InvalidRequest { reason }
}
