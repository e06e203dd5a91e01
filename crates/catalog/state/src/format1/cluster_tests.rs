//! A known-answer test of the version 1 cluster commands.

use super::Format1Command;
use super::cluster_map::*;
use super::commands::{AdminCommand, Command, InternalCommand, LogCommand, OwnerRelease};
use crate::{Durability, StateMachine};
use coravel_types::{self as live, ClusterId, DiskIncarnation, NodeId, OperatorId, Slot};
use std::collections::BTreeSet;

const OPERATOR_COUNT: u32 = 9;
const NODES_PER_OPERATOR: u32 = 5;

struct History {
    machine: StateMachine,
    random: blake3::OutputReader,
    digest: blake3::Hasher,
    map_change_count: usize,
}

impl History {
    fn draw_number(&mut self, end: u32) -> u32 {
        let mut bytes = [0; 4];
        self.random.fill(&mut bytes);
        u32::from_be_bytes(bytes) % end
    }

    fn draw_node(&mut self) -> NodeId {
        NodeId {
            operator: OperatorId(self.draw_number(OPERATOR_COUNT)),
            index: self.draw_number(NODES_PER_OPERATOR),
        }
    }

    /// Hashes the outcome and every version 1 field that a cluster command can change.
    fn apply_command(&mut self, command: LogCommand) {
        let command = crate::LogCommand::Format1(Format1Command(Box::new(command)));
        let outcomes = self
            .machine
            .apply_batch(&[command], b"", Durability::Deferred);
        let state = &self.machine.get_view().state;
        let (header, map) = (&state.header, &state.map);
        self.map_change_count += usize::from(map.version.index == header.index);
        let nodes = map.nodes.iter().map(|(id, node)| {
            let registration = &node.registration;
            let capacity_bytes = registration.capacity_bytes;
            (id, node.state as u8, &registration.host, capacity_bytes)
        });
        let operators = map.membership.operators.iter().map(|(id, operator)| {
            (
                id,
                operator.grant.as_ref().map(|grant| grant.slot),
                operator.granted_at,
            )
        });
        let fields = (
            outcomes.unwrap()[0].is_ok(),
            (header.allow_shared_hosts, header.rebuilding_operators),
            (map.version.index, map.membership.slot_operators),
            map.membership.revocations.len(),
            Vec::from_iter(nodes),
            Vec::from_iter(operators),
            Vec::from_iter(
                map.groups
                    .iter()
                    .flatten()
                    .map(|assignment| (assignment.owner, assignment.epoch)),
            ),
            &map.previous_owners,
        );
        self.digest.update(&postcard::to_stdvec(&fields).unwrap());
    }

    fn apply_client(&mut self, caller: Identity, command: Command) {
        self.apply_command(LogCommand::Client {
            caller,
            command,
            unix_ms: 0,
        });
    }

    fn apply_admin(&mut self, command: AdminCommand) {
        self.apply_client(Identity::Admin, Command::Administer(command));
    }

    fn apply_internal(&mut self, command: InternalCommand) {
        let unix_ms = 0;
        self.apply_command(LogCommand::Internal { command, unix_ms });
    }

    fn register_node(&mut self, node: NodeId) {
        let registration = NodeRegistration {
            address: "node:1".into(),
            host: self.draw_number(14).to_string(),
            capacity_bytes: 1 << (20 + 2 * self.draw_number(4)),
            disk_incarnation: DiskIncarnation(1),
            certificate_chain: postcard::from_bytes(&[0]).unwrap(),
        };
        let command = Command::RegisterNode(Box::new(registration));
        self.apply_client(Identity::Node(node), command);
    }

    fn release_owner(&mut self, owner: NodeId) {
        let map = self.machine.get_map();
        let releases = map.list_groups().filter_map(|(group, assignments)| {
            Some(OwnerRelease {
                group,
                owner,
                epoch: assignments
                    .iter()
                    .find(|assignment| assignment.owner == owner)?
                    .epoch,
                disk_incarnation: DiskIncarnation(1),
            })
        });
        self.apply_internal(InternalCommand::ReleasePreviousOwners(releases.collect()));
    }

    fn apply_random_command(&mut self) {
        let (node, other) = (self.draw_node(), self.draw_node());
        match self.draw_number(100) {
            0..25 => self.register_node(node),
            25..35 => self.apply_admin(AdminCommand::DrainNode { node }),
            35..50 => self.apply_admin(AdminCommand::MarkNodeIn { node }),
            50..60 => {
                let index = other.index;
                let unavailable_nodes = BTreeSet::from([node, NodeId { index, ..node }]);
                self.apply_internal(InternalCommand::MarkNodeOut {
                    node,
                    unavailable_nodes,
                });
            }
            60..70 => self.apply_internal(InternalCommand::MarkNodeIn(node)),
            70..80 => self.release_owner(node),
            80..98 => {
                let slot = node.operator.0 % 6;
                let new = [slot, slot + 6, other.operator.0][other.index as usize % 3];
                let (old, grant) = (node.operator, build_grant(new, slot));
                self.apply_admin(AdminCommand::ReplaceOperator { old, grant });
            }
            _ => self.apply_admin(AdminCommand::Revoke(match other.index {
                0 => Revocation::Operator(node.operator),
                _ => Revocation::Identity(Identity::Node(node)),
            })),
        }
    }
}

fn build_grant(operator: u32, slot: u32) -> SlotGrant {
    SlotGrant {
        cluster: ClusterId([0; 16]),
        operator: OperatorId(operator),
        slot: Slot::ALL[slot as usize],
        signature: Default::default(),
    }
}

fn run_history(seed: u8) -> (String, usize) {
    let directory = tempfile::tempdir().unwrap();
    let mut history = History {
        machine: StateMachine::open(&directory.path().join("catalog"), 8 << 20).unwrap(),
        random: blake3::Hasher::new().update(&[seed]).finalize_xof(),
        digest: blake3::Hasher::new(),
        map_change_count: 0,
    };
    for operator in (0..OPERATOR_COUNT).map(OperatorId) {
        history.apply_admin(AdminCommand::EnrolOperator {
            operator,
            name: format!("op{operator}"),
            grant: (operator.0 < 6).then(|| build_grant(operator.0, operator.0)),
        });
        for index in 1..NODES_PER_OPERATOR {
            history.register_node(NodeId { operator, index });
        }
    }
    for step in 0..400 {
        if step % 8 == 0 {
            history.apply_admin(AdminCommand::PlaceGroups {
                group_count: if step % 16 == 0 { 24 } else { 3 },
                allow_shared_hosts: seed == 0 || step > 200,
            });
        }
        history.apply_random_command();
    }
    let map: &live::ClusterMap = &history.machine.get_map();
    assert!(!map.previous_owners.is_empty(), "seed={seed}");
    let digest = history.digest.finalize().to_hex()[..16].to_owned();
    (digest, history.map_change_count)
}

/// The answers come from the code of release 0.1, and never change. If a change of
/// `membership` fails this test, copy the previous code into this module.
#[test]
fn cluster_commands_keep_their_effect() {
    let expected = [
        ("0094f9f40c3e7037", 228),
        ("8a504cb478d6e81e", 209),
        ("99d8239ce1261aad", 218),
        ("ec49b2d899115ebd", 201),
    ];
    let expected = expected.map(|(digest, count)| (digest.to_owned(), count));
    assert_eq!([0, 1, 2, 3].map(run_history), expected);
}
