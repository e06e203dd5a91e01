//! Replays the version 1 commands from which every replica computed a change of the cluster map.
//!
//! Their rules and limits are frozen here. The membership edits are shared
//! with the planner for as long as the known answers of `cluster_tests` hold.

use super::Upgrade;
use super::commands::{AdminCommand, Command, InternalCommand, LogCommand};
use super::placement::Placement;
use crate::error::ensure_valid;
use crate::map_store::find_held_slot;
use crate::membership::{enrol_operator, get_node_mut, revoke_identities, transfer_slot};
use crate::records::Header;
use crate::validation::check_not_revoked;
use crate::view::CachedState;
use coravel_protocol::command::Refusal;
use coravel_types::{
    ClusterMap, Identity, NodeId, NodeRecord, NodeRegistration, NodeState, Revocation,
};
use std::collections::BTreeSet;
use std::sync::Arc;

const MAX_NODES_PER_OPERATOR: usize = 4096;

type Outcome = Result<(), Refusal>;

/// Returns the time of `command` if `replay_command` must apply it.
pub(crate) fn find_replay_time(command: &LogCommand) -> Option<u64> {
    match command {
        LogCommand::Client {
            command: Command::RegisterNode(_) | Command::Administer(_),
            unix_ms,
            ..
        }
        | LogCommand::Internal {
            command: InternalCommand::MarkNodeOut { .. } | InternalCommand::MarkNodeIn(_),
            unix_ms,
        } => Some(*unix_ms),
        _ => None,
    }
}

/// Returns the map and the header after `command`, whose index is that of `state`. The leader
/// logged it only if the caller's role and the bounds of its fields were valid.
pub(crate) fn replay_command(
    state: &CachedState,
    command: LogCommand,
) -> Result<(ClusterMap, Header), Refusal> {
    let mut replay = Replay {
        state,
        map: ClusterMap::clone(&state.map),
        header: state.header,
    };
    match command {
        LogCommand::Client {
            caller, command, ..
        } => {
            let caller = caller.upgrade();
            check_not_revoked(&state.map, caller)?;
            match (caller, command) {
                (Identity::Node(id), Command::RegisterNode(registration)) => {
                    replay.register_node(id, *registration.upgrade())?
                }
                (Identity::Admin, Command::Administer(command)) => {
                    replay.apply_admin_command(command)?
                }
                _ => {
                    return Err(crate::validation::build_denial(format!(
                        "{caller} has another role"
                    )));
                }
            }
        }
        LogCommand::Internal { command, .. } => replay.change_node_state(command)?,
    }
    Ok((replay.map, replay.header))
}

struct Replay<'a> {
    state: &'a CachedState,
    map: ClusterMap,
    header: Header,
}

impl Replay<'_> {
    fn get_placement(&self) -> Placement {
        Placement {
            epoch: self.header.index,
            allow_shared_hosts: self.header.allow_shared_hosts,
        }
    }

    fn register_node(&mut self, id: NodeId, registration: NodeRegistration) -> Outcome {
        let current = self.map.nodes.get(&id);
        let node_count = self.map.list_operator_nodes(id.operator).count();
        ensure_valid!(
            current.is_some() || node_count < MAX_NODES_PER_OPERATOR,
            "operator {} already has {node_count} nodes",
            id.operator
        );
        let changes_placement = current.is_none_or(|node| {
            node.registration.host != registration.host
                || node.registration.capacity_bytes != registration.capacity_bytes
        });
        let record = NodeRecord {
            registration,
            state: current.map_or(NodeState::In, |node| node.state),
            approved_bytes: None,
        };
        self.map.nodes.insert(id, Arc::new(record));
        if changes_placement {
            self.get_placement()
                .rebalance_operator(&mut self.map, id.operator);
        }
        Ok(())
    }

    fn apply_admin_command(&mut self, command: AdminCommand) -> Outcome {
        let placement = self.get_placement();
        match command {
            AdminCommand::EnrolOperator {
                operator,
                name,
                grant,
            } => {
                let grant = grant.upgrade();
                enrol_operator(
                    &mut self.map,
                    operator,
                    &name,
                    grant.as_ref(),
                    placement.epoch,
                )
            }
            AdminCommand::PlaceGroups {
                group_count,
                allow_shared_hosts,
            } => {
                let (current_count, group_count) = (self.map.groups.len(), group_count as usize);
                if current_count == group_count {
                    return Ok(());
                }
                ensure_valid!(
                    current_count == 0,
                    "group_count is fixed at {current_count}"
                );
                self.header.allow_shared_hosts = allow_shared_hosts;
                self.get_placement()
                    .create_groups(&mut self.map, group_count)
            }
            AdminCommand::ReplaceOperator { old, grant } => {
                let grant = grant.upgrade();
                if transfer_slot(&mut self.map, old, &grant, placement.epoch)? {
                    placement.evacuate_nodes(&mut self.map, grant.operator, &BTreeSet::new())?;
                    self.header.rebuilding_operators[grant.slot.to_index()] = Some(grant.operator);
                }
                Ok(())
            }
            AdminCommand::DrainNode { node } => self.drain_node(node),
            AdminCommand::MarkNodeIn { node } => self.mark_node_in(node),
            AdminCommand::Revoke(revocation) => {
                let revocation = revocation.upgrade();
                revoke_identities(&mut self.map, revocation);
                if let Revocation::Identity(Identity::Node(node)) = revocation {
                    placement.rebalance_operator(&mut self.map, node.operator);
                }
                Ok(())
            }
        }
    }

    fn change_node_state(&mut self, command: InternalCommand) -> Outcome {
        let get_state = |id| self.state.map.nodes.get(&id).map(|node| node.state);
        match command {
            InternalCommand::MarkNodeIn(id) if get_state(id) == Some(NodeState::Out) => {
                self.mark_node_in(id)
            }
            InternalCommand::MarkNodeOut {
                node,
                unavailable_nodes,
            } if get_state(node) == Some(NodeState::In) => {
                get_node_mut(&mut self.map, node)?.state = NodeState::Out;
                self.get_placement().evacuate_nodes(
                    &mut self.map,
                    node.operator,
                    &unavailable_nodes,
                )
            }
            _ => Ok(()),
        }
    }

    fn mark_node_in(&mut self, id: NodeId) -> Outcome {
        let is_revoked = self.map.is_revoked(Identity::Node(id));
        ensure_valid!(!is_revoked, "node {id} is revoked");
        get_node_mut(&mut self.map, id)?.state = NodeState::In;
        self.get_placement()
            .rebalance_operator(&mut self.map, id.operator);
        Ok(())
    }

    fn drain_node(&mut self, id: NodeId) -> Outcome {
        get_node_mut(&mut self.map, id)?.state = NodeState::Draining;
        self.get_placement()
            .evacuate_nodes(&mut self.map, id.operator, &BTreeSet::new())?;
        let live_bytes: u128 = self
            .map
            .list_groups()
            .map(|(group, _)| u128::from(self.state.groups.get(group).live_bytes))
            .sum();
        let capacity_bytes: u128 = self
            .map
            .list_operator_nodes(id.operator)
            .filter(|(_, node)| node.state == NodeState::In)
            .map(|(_, node)| u128::from(node.registration.capacity_bytes))
            .sum();
        ensure_valid!(
            find_held_slot(&self.map, id.operator).is_none() || live_bytes <= capacity_bytes,
            "the operator stores {live_bytes} bytes, and its other nodes hold {capacity_bytes}"
        );
        Ok(())
    }
}
