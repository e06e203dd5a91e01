//! Drains and maintenance of whole machines, and the revocation of a hospital.

use crate::events::list_operator_nodes;
use crate::fixture::*;
use crate::harness::CALLER;
use crate::monitor::Leader;
use coravel_catalog_controller::{ClusterHealth, plan_maintenance};
use coravel_catalog_state::{InternalCommand, MapChange, validate_command};
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_types::*;

const HOUR_SECONDS: u64 = 3600;

impl Leader {
    /// Moves `nodes` to the machine `host`.
    fn set_host(&mut self, nodes: &[NodeId], host: &str) {
        for &node in nodes {
            let mut registration = build_registration(node);
            registration.host = host.to_owned();
            self.harness.register_node(node, registration);
        }
        self.send_reports_except(&[]);
    }

    fn get_health(&mut self) -> ClusterHealth {
        self.monitor
            .compute_health(&self.harness.machine, self.now)
            .unwrap()
    }

    fn with_shared_hosts() -> Self {
        let mut leader = Self::with_event_log();
        let harness = &leader.harness;
        let change = MapChange {
            delta: harness
                .machine
                .get_map()
                .compute_delta(&harness.machine.get_map()),
            allow_shared_hosts: true,
        };
        let command = InternalCommand::ChangeMap(Box::new(change));
        harness.apply_internal(command).unwrap();
        leader.send_reports_except(&[]);
        leader
    }

    fn with_turns() -> Self {
        let mut leader = Self::with_event_log();
        let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::LIFECYCLE_AND_ERASURE);
        leader.harness.apply_internal(command).unwrap();
        leader.send_reports_except(&[]);
        leader
    }

    fn set_maintenance(&mut self, caller: Identity, host: &str, duration_seconds: u32) -> Outcome {
        let (health, harness) = (self.get_health(), &self.harness);
        let machine = &harness.machine;
        let plan = plan_maintenance(
            machine,
            caller,
            host,
            duration_seconds,
            harness.unix_ms,
            &health,
        );
        harness.apply_internal(plan.unwrap()?.unwrap())
    }

    fn start_maintenance(&mut self, caller: Identity, host: &str) -> Outcome {
        self.set_maintenance(caller, host, HOUR_SECONDS as u32)
    }

    fn run_admin_command(&mut self, command: AdminCommand) -> Outcome {
        let (health, command) = (self.get_health(), Command::Administer(command));
        self.harness
            .apply_planned(Identity::Admin, &command, &health)
    }

    fn drain_host(&mut self, host: &str) -> Outcome {
        self.run_admin_command(AdminCommand::DrainHost { host: host.into() })
    }

    fn revoke_party(&mut self, revocation: Revocation) -> Outcome {
        self.run_admin_command(AdminCommand::CheckRevocation {
            revocations: [revocation].into(),
            signed: None,
        })
    }

    /// Returns the host of the owner of the stored segment in `slot`.
    fn get_owner_host(&self, slot: usize) -> String {
        build_registration(self.harness.get_owner(0, slot)).host
    }
}

#[track_caller]
fn assert_refusal(outcome: Outcome, expected: &str) {
    let reason = outcome.unwrap_err().to_string();
    assert!(reason.contains(expected), "{reason}");
}

#[test]
fn hosts_in_maintenance_count_as_down_while_they_still_report() {
    let mut leader = Leader::with_event_log();
    let hosts = [0, 1, 2].map(|slot| leader.get_owner_host(slot));
    let down_nodes = list_operator_nodes(0);
    leader.run_for(10, &down_nodes);
    leader
        .start_maintenance(Identity::Admin, &hosts[1])
        .unwrap();
    let expected = "1 nodes in maintenance count as down";
    assert_refusal(
        leader.start_maintenance(Identity::Admin, &hosts[2]),
        expected,
    );
    assert_refusal(leader.drain_host(&hosts[2]), expected);
    assert_refusal(
        leader.revoke_party(Revocation::Operator(OperatorId(2))),
        expected,
    );
    leader
        .start_maintenance(Identity::Admin, &hosts[1])
        .unwrap();

    leader.run_for(HOUR_SECONDS, &[]);
    leader
        .start_maintenance(Identity::Admin, &hosts[2])
        .unwrap();
}

#[test]
fn placement_group_has_one_host_in_maintenance_at_a_time() {
    let mut leader = Leader::with_event_log();
    let hosts = [0, 1].map(|slot| leader.get_owner_host(slot));
    leader
        .start_maintenance(Identity::Admin, &hosts[0])
        .unwrap();
    let outcome = leader.start_maintenance(Identity::Admin, &hosts[1]);
    assert_refusal(outcome, "with another host in maintenance");
    // The machines of one operator share no group.
    for node in list_operator_nodes(0) {
        let host = build_registration(node).host;
        leader.start_maintenance(Identity::Admin, &host).unwrap();
    }
}

#[test]
fn maintenance_of_a_shared_host_accounts_for_every_operator_on_it() {
    let mut leader = Leader::with_event_log();
    let mut empty_node_registration = build_registration(build_node_id(1, 3));
    (
        empty_node_registration.host,
        empty_node_registration.capacity_bytes,
    ) = ("shared".into(), 1);
    leader
        .harness
        .register_node(build_node_id(1, 3), empty_node_registration);
    leader.set_host(&[leader.harness.get_owner(0, 0)], "shared");
    let caller = Identity::Node(build_node_id(1, 3));
    leader.start_maintenance(caller, "shared").unwrap();
    let outcome = leader.start_maintenance(Identity::Admin, &leader.get_owner_host(2));
    assert_refusal(outcome, "with another host in maintenance");
}

#[test]
fn host_with_two_slots_of_a_group_is_refused() {
    let mut leader = Leader::with_shared_hosts();
    let owners = [0, 1].map(|slot| leader.harness.get_owner(0, slot));
    leader.set_host(&owners, "shared");
    for caller in [Identity::Admin, Identity::Node(owners[0])] {
        let outcome = leader.start_maintenance(caller, "shared");
        assert_refusal(outcome, "the host owns several slots of placement group");
    }
}

#[test]
fn node_cannot_bring_a_second_slot_to_a_host_in_maintenance() {
    let mut leader = Leader::with_shared_hosts();
    let (host, node) = (leader.get_owner_host(0), leader.harness.get_owner(0, 1));
    leader.start_maintenance(Identity::Admin, &host).unwrap();
    let command = Command::RegisterNode(Box::new(NodeRegistration {
        host,
        ..build_registration(node)
    }));
    let outcome = leader.harness.apply_client(Identity::Node(node), command);
    assert_refusal(outcome, "several owners on hosts in maintenance");
}

#[test]
fn no_group_moves_to_a_host_in_maintenance() {
    let mut leader = Leader::with_event_log();
    let [stopping_node, drained_node, failed_node] = list_operator_nodes(0)[..] else {
        panic!("expected three nodes");
    };
    let host = build_registration(stopping_node).host;
    leader.start_maintenance(Identity::Admin, &host).unwrap();
    let group_count = leader.count_groups(stopping_node);

    let command = AdminCommand::DrainNode { node: drained_node };
    leader.run_admin_command(command).unwrap();
    assert_eq!(leader.count_groups(stopping_node), group_count);
    for _ in 0..3 {
        leader.run_for(600, &[failed_node]);
    }
    let added_node = build_node_id(0, 3);
    let registration = NodeRegistration {
        host,
        ..build_registration(added_node)
    };
    assert_eq!(leader.count_groups(stopping_node), group_count);
    leader.harness.register_node(added_node, registration);
    assert_eq!(leader.count_groups(added_node), 0);

    for _ in 0..6 {
        leader.run_for(600, &[failed_node]);
    }
    assert_eq!(leader.count_groups(failed_node), 0);
    assert!(leader.count_groups(added_node) > 0);
}

#[test]
fn operator_cannot_hold_its_turn_for_more_than_a_day() {
    let mut leader = Leader::with_turns();
    let nodes = list_operator_nodes(0);
    let caller = Identity::Node(nodes[0]);
    let get_host = |hour: usize| build_registration(nodes[hour % nodes.len()]).host;
    for hour in 0..24 {
        // Neither another host, nor an early end, nor another leader starts a new turn.
        leader.start_maintenance(caller, &get_host(hour)).unwrap();
        leader.run_for(HOUR_SECONDS - 1, &[]);
        leader.set_maintenance(caller, &get_host(hour), 0).unwrap();
        leader.start_new_term();
        leader.run_for(1, &[]);
    }
    for hour in 0..24 {
        let outcome = leader.start_maintenance(caller, &get_host(hour));
        assert_refusal(outcome, "turn");
        let (other, other_host) = (leader.harness.get_owner(0, 1), leader.get_owner_host(1));
        leader
            .start_maintenance(Identity::Node(other), &other_host)
            .unwrap();
        leader.run_for(HOUR_SECONDS, &[]);
    }
    leader.start_maintenance(caller, &get_host(0)).unwrap();
}

#[test]
fn turn_ends_with_the_last_maintenance_and_does_not_bind_the_trust() {
    let mut leader = Leader::with_turns();
    let host = leader.get_owner_host(0);
    let (caller, day_seconds) = (Identity::Node(leader.harness.get_owner(0, 0)), 24 * 3600);
    for ending_caller in [caller, Identity::Admin] {
        leader.set_maintenance(caller, &host, day_seconds).unwrap();
        leader.run_for(600, &[]);
        assert_refusal(leader.set_maintenance(caller, &host, day_seconds), "turn");
        leader.set_maintenance(ending_caller, &host, 0).unwrap();
        leader.run_for(599, &[]);
        assert_refusal(leader.set_maintenance(caller, &host, day_seconds), "turn");
        leader.run_for(1, &[]);
    }
    leader.set_maintenance(caller, &host, day_seconds).unwrap();
    leader.run_for(600, &[]);
    let outcome = leader.set_maintenance(Identity::Admin, &host, day_seconds);
    outcome.unwrap();
}

#[test]
fn unverified_projection_counts_as_absent() {
    let mut leader = Leader::with_event_log();
    leader.run_for(10, &list_operator_nodes(0));
    let (host, unverified_node) = (leader.get_owner_host(1), leader.harness.get_owner(0, 2));
    leader.send_report(unverified_node, |report| report.groups.clear());
    assert!(leader.get_status().readable);
    let expected = "fewer than 4 complete and reachable slots";
    assert_refusal(leader.start_maintenance(Identity::Admin, &host), expected);
    assert_refusal(leader.drain_host(&host), expected);
    leader.send_report(unverified_node, |_| {});
    leader.start_maintenance(Identity::Admin, &host).unwrap();
}

#[test]
fn maintenance_keeps_the_lease_quorum() {
    let mut leader = Leader::with_event_log();
    // These nodes own no group, and are still half of their operators' rosters.
    let mut empty_nodes = Vec::new();
    for operator in 0..3 {
        for node in (3..7).map(|index| build_node_id(operator, index)) {
            let mut registration = build_registration(node);
            (registration.host, registration.capacity_bytes) = (format!("empty-{operator}"), 1);
            leader.harness.register_node(node, registration);
            empty_nodes.push(node);
        }
    }
    leader.send_reports_except(&[]);
    leader.run_for(10, &empty_nodes[..8]);
    assert_refusal(
        leader.start_maintenance(Identity::Admin, "empty-2"),
        "lose its lease",
    );
}

#[test]
fn node_in_maintenance_is_marked_out_only_after_its_end() {
    let mut leader = Leader::with_event_log();
    let (node, host) = (leader.harness.get_owner(0, 0), leader.get_owner_host(0));
    leader
        .start_maintenance(Identity::Node(node), &host)
        .unwrap();
    leader.run_for(HOUR_SECONDS - 1, &[node]);
    let get_state = |leader: &Leader| leader.harness.machine.get_map().nodes[&node].state;
    assert_eq!(get_state(&leader), NodeState::In);
    assert_eq!(leader.get_status().losses, []);
    leader.run_for(1, &[node]);
    leader.run_for(1, &[node]);
    assert_eq!(get_state(&leader), NodeState::Out);
}

#[test]
fn maintenance_keeps_its_duration_across_the_upgrade_and_a_leader_with_a_wrong_clock() {
    let mut leader = Leader::with_turns();
    let start_branch = |leader: &Leader, id, lead_hours: u64| {
        let command = InternalCommand::StartBranch(Branch {
            id: BranchId(id),
            started_unix_ms: leader.harness.unix_ms + lead_hours * HOUR_SECONDS * 1000,
        });
        leader.harness.apply_internal(command).unwrap();
    };
    let list_ends = |leader: &Leader| {
        let ends = leader.harness.machine.get_view().read_maintenance();
        Vec::from_iter(ends.unwrap().into_values())
    };
    start_branch(&leader, 1, 5);
    let host = leader.get_owner_host(0);
    leader.start_maintenance(Identity::Admin, &host).unwrap();
    // Release 0.9.0 compares the end with its wall clock.
    let expected = [leader.harness.unix_ms + 6 * HOUR_SECONDS * 1000];
    assert_eq!(list_ends(&leader), expected);
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::GUARDED_ERASURE);
    leader.harness.apply_internal(command).unwrap();
    start_branch(&leader, 2, 50);
    leader.run_for(HOUR_SECONDS - 1, &[]);
    assert_eq!(list_ends(&leader), expected);
    leader.run_for(1, &[]);
    assert!(list_ends(&leader).is_empty());
}

#[test]
fn only_the_trust_and_the_operator_of_a_host_start_its_maintenance() {
    let mut leader = Leader::with_event_log();
    let (host, other_node) = (
        leader.get_owner_host(0),
        Identity::Node(build_node_id(1, 0)),
    );
    assert_refusal(leader.start_maintenance(other_node, &host), "has no node");
    assert_refusal(
        leader.start_maintenance(Identity::Admin, "unknown"),
        "has no node",
    );
    let map = leader.harness.machine.get_map();
    for (caller, duration_seconds, expected) in [
        (CALLER, 1, "is not a node"),
        (other_node, MAX_MAINTENANCE_SECONDS + 1, "duration"),
    ] {
        let command = Command::SetMaintenance {
            host: host.clone(),
            duration_seconds,
        };
        assert_refusal(validate_command(&map, caller, &command), expected);
    }
}

#[test]
fn drain_moves_every_group_off_the_host_or_none() {
    let mut leader = Leader::with_event_log();
    let nodes = list_operator_nodes(0);
    leader.set_host(&nodes, "whole");
    let map = leader.harness.machine.get_map();
    leader.drain_host("whole").unwrap_err();
    assert_eq!(leader.harness.machine.get_map(), map);

    leader.set_host(&nodes[2..], "other");
    leader.drain_host("whole").unwrap();
    let map = leader.harness.machine.get_map();
    for (group, assignments) in map.list_groups() {
        assert_eq!(assignments[0].owner, nodes[2]);
        assert!(map.get_previous_owners(group, Slot::ALL[0]).len() <= 1);
    }
    assert!(
        nodes[..2]
            .iter()
            .all(|id| map.nodes[id].state == NodeState::Draining)
    );
}

#[test]
fn hospital_is_revoked_only_without_objects() {
    let mut leader = Leader::with_event_log();
    let revocation = Revocation::Hospital(GATEWAY.hospital);
    assert_refusal(leader.revoke_party(revocation), "stores objects");
    leader
        .revoke_party(Revocation::Hospital(HospitalId(0)))
        .unwrap();

    let mut leader = Leader::new();
    leader.send_reports_except(&[]);
    assert_refusal(leader.revoke_party(revocation), "stores objects");
    let deletion = Operation::DeleteObjects {
        bucket: BUCKET.into(),
        keys: vec!["a".into()],
        precondition: Precondition::None,
    };
    leader.harness.mutate_now(deletion).unwrap();
    leader.revoke_party(revocation).unwrap();
}

#[test]
fn node_that_joins_in_a_maintenance_receives_groups_beside_a_full_node() {
    let mut leader = Leader::with_event_log();
    let (full_node, new_node) = (build_node_id(0, 0), build_node_id(0, 3));
    let host = build_registration(full_node).host;
    leader.start_maintenance(Identity::Admin, &host).unwrap();
    let mut registration = build_registration(new_node);
    registration.host = host.clone();
    leader.harness.register_node(new_node, registration);
    leader.send_reports_except(&[]);
    leader.set_maintenance(Identity::Admin, &host, 0).unwrap();
    assert_eq!(leader.count_groups(new_node), 0);
    let nodes = [list_operator_nodes(0), vec![new_node]].concat();
    let streams = Vec::from_iter(nodes.iter().map(|&node| leader.send_report(node, |_| {})));
    for _ in 0..70 {
        leader.advance_time(std::time::Duration::from_secs(1));
        let machine = &leader.harness.machine;
        for (&node, &stream) in nodes.iter().zip(&streams) {
            let mut report = build_report(&machine.get_map(), node, machine.get_position().index);
            if node == full_node {
                report.disk_health = DiskHealth::Full;
            }
            (leader.monitor).handle_report(machine, node, stream, report, leader.now);
        }
        leader.apply_due_commands();
    }
    assert!(leader.count_groups(new_node) > 0);
}
