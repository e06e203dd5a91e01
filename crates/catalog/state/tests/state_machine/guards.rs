//! Administrative commands that would destroy data or end service.

use crate::fixture::*;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_catalog_controller::{ClusterHealth, Monitor, MonitorConfig, plan_host_replacement};
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::status::IncompleteGroup;
use coravel_types::*;
use std::time::Instant;

fn run_admin_command(harness: &Harness, command: AdminCommand, health: &ClusterHealth) -> Outcome {
    harness.apply_planned(Identity::Admin, &Command::Administer(command), health)
}

fn check_revocation(harness: &Harness, revocation: Revocation, health: &ClusterHealth) -> Outcome {
    let position = harness.machine.get_position();
    let revocations = [revocation].into();
    let outcome = run_admin_command(
        harness,
        AdminCommand::CheckRevocation {
            revocations,
            signed: None,
        },
        health,
    );
    assert_eq!(harness.machine.get_position(), position);
    outcome
}

/// Returns the monitor's view when every node reports but those of `down_operators`, and the nodes
/// of `empty_operator` have restored nothing.
fn observe_cluster(
    harness: &Harness,
    down_operators: &[u32],
    empty_operator: Option<u32>,
) -> ClusterHealth {
    let (machine, config, start) = (&harness.machine, MonitorConfig::default(), Instant::now());
    let (map, now) = (machine.get_map(), start + config.report_timeout);
    let mut monitor = Monitor::new(config, machine, start).unwrap();
    assert!(monitor.compute_health(machine, start).is_none());
    for &node in map
        .nodes
        .keys()
        .filter(|node| !down_operators.contains(&node.operator.0))
    {
        let report = if empty_operator == Some(node.operator.0) {
            build_empty_report(&map, node)
        } else {
            build_report(&map, node, machine.get_position().index)
        };
        let stream = monitor.handle_stream_opened(node, now);
        monitor.handle_report(machine, node, stream, report, now);
    }
    monitor.compute_health(machine, now).unwrap()
}

fn create_catalog_hosts() -> Harness {
    let harness = Harness::new();
    let addresses = (0..5).map(|host| (CatalogHostId(host), format!("catalog{host}:1")));
    let command = InternalCommand::SetCatalogAddresses(addresses.collect());
    harness.apply_internal(command).unwrap();
    harness
}

fn build_host_revocation(host: u32) -> Revocation {
    Revocation::Identity(Identity::Catalog(CatalogHostId(host)))
}

#[test]
fn revocation_that_leaves_a_group_under_four_slots_is_refused() {
    let mut harness = Harness::new();
    harness.put_object("a");
    let operator = Revocation::Operator(OperatorId(2));
    let node = Revocation::Identity(Identity::Node(harness.get_owner(0, 2)));
    let check = |revocation, down_operators: &[u32], empty_operator| {
        let health = observe_cluster(&harness, down_operators, empty_operator);
        check_revocation(&harness, revocation, &health)
    };
    check(operator, &[0], None).unwrap();
    check(operator, &[0, 2], None).unwrap();
    assert_invalid(check(operator, &[0, 1], None), "6 of 6 placement groups");
    assert_invalid(check(operator, &[0, 1, 2], None), "slots [3, 4, 5]");
    assert_invalid(check(node, &[0, 1], None), "2 of 6 placement groups");

    // A successor counts once it has rebuilt. Its predecessor does not report what it stores.
    harness.add_operator(6, None, 1);
    harness.replace_operator(0, 6, 0).unwrap();
    check(operator, &[0, 1], None).unwrap();
    check(operator, &[], Some(6)).unwrap();
    assert_invalid(check(operator, &[1], Some(6)), "1 of 6");
    assert_invalid(check(operator, &[0, 1], Some(6)), "1 of 6");
    let predecessor = Revocation::Operator(OperatorId(0));
    assert_invalid(check(predecessor, &[1, 2], Some(6)), "1 of 6");
}

#[test]
fn revocation_of_an_unknown_party_or_the_administrator_is_refused() {
    let (harness, health) = (create_catalog_hosts(), ClusterHealth::default());
    let unknown_gateway = GatewayId {
        index: 9,
        ..GATEWAY
    };
    for (revocation, expected_text) in [
        (Revocation::Operator(OperatorId(9)), "not enrolled"),
        (
            Revocation::Identity(Identity::Node(build_node_id(0, 9))),
            "not registered",
        ),
        (
            Revocation::Identity(Identity::Gateway(unknown_gateway)),
            "never connected",
        ),
        (build_host_revocation(9), "not a catalog host"),
        (Revocation::Identity(Identity::Admin), "no administrator"),
    ] {
        assert_invalid(
            check_revocation(&harness, revocation, &health),
            expected_text,
        );
    }
    harness.close_lease(&harness.writer);
    check_revocation(&harness, Revocation::Identity(CALLER), &health).unwrap();
}

#[test]
fn catalog_keeps_a_voting_majority_of_its_hosts() {
    let harness = create_catalog_hosts();
    let mut health = ClusterHealth::default();
    let replace_host = |old, new, address: &str, health: &ClusterHealth| {
        let (old, new) = (CatalogHostId(old), CatalogHostId(new));
        let plan = plan_host_replacement(&harness.machine, old, new, address.into(), health);
        harness.apply_internal(plan.unwrap()?.unwrap())
    };
    for host in [0, 7] {
        let command = AdminCommand::Revoke(build_host_revocation(host));
        harness.apply_admin(command).unwrap();
    }
    check_revocation(&harness, build_host_revocation(2), &health).unwrap();
    health.unavailable_hosts.insert(CatalogHostId(1));
    let outcome = check_revocation(&harness, build_host_revocation(2), &health);
    assert_invalid(outcome, "only 2 of 5 catalog hosts");
    assert_invalid(replace_host(2, 5, "new:1", &health), "only 2 of 5");
    assert_invalid(replace_host(1, 7, "new:1", &health), "revoked");
    assert_invalid(
        replace_host(1, 5, "catalog2:1", &health),
        "address of host 2",
    );
    replace_host(1, 5, "new:1", &health).unwrap();
    check_revocation(&harness, build_host_revocation(1), &health).unwrap();
}

#[test]
fn replaced_host_counts_while_it_is_a_voter() {
    let harness = create_catalog_hosts();
    let (old, new) = (CatalogHostId(0), CatalogHostId(5));
    let mut health = ClusterHealth {
        voter_sets: vec![(0..5).map(CatalogHostId).collect()],
        ..ClusterHealth::default()
    };
    let plan = plan_host_replacement(&harness.machine, old, new, "new:1".into(), &health);
    harness
        .apply_internal(plan.unwrap().unwrap().unwrap())
        .unwrap();
    health.unavailable_hosts = [1, 5].map(CatalogHostId).into();
    check_revocation(&harness, build_host_revocation(0), &health).unwrap();
    health.unavailable_hosts.insert(CatalogHostId(2));
    let outcome = check_revocation(&harness, build_host_revocation(0), &health);
    assert_invalid(outcome, "only 2 of 5 catalog hosts");
}

#[test]
fn data_moves_only_to_nodes_that_are_up_and_large_enough() {
    let mut harness = Harness::with_size(2, 2);
    let object =
        harness
            .writer
            .build_manifest(&harness.catalog.machine.get_map(), &[0, 1], 8 << 20);
    harness
        .mutate_now(build_put("a", &object, Precondition::None))
        .unwrap();
    harness.add_operator(6, None, 2);
    let (old, new, map) = (OperatorId(0), OperatorId(6), harness.machine.get_map());
    let replacement = AdminCommand::ReplaceOperator {
        old,
        grant: build_grant(6, 0),
    };
    let dry_run = AdminCommand::CheckReplacement { old, new };
    let drain = AdminCommand::DrainNode {
        node: build_node_id(1, 0),
    };
    // Each node has room for one projection of 2 MiB.
    let mut health = ClusterHealth {
        disk_bytes: map.nodes.keys().map(|&node| (node, 3 << 20)).collect(),
        ..ClusterHealth::default()
    };
    run_admin_command(&harness, dry_run.clone(), &health).unwrap();
    health.unavailable_nodes.insert(build_node_id(6, 1));
    for command in [replacement.clone(), dry_run, drain.clone()] {
        assert_invalid(
            run_admin_command(&harness, command, &health),
            "has a capacity of 3145728",
        );
    }
    health.disk_bytes.clear();
    health.unavailable_nodes.insert(build_node_id(1, 1));
    assert_invalid(
        run_admin_command(&harness, drain, &health),
        "0 eligible nodes",
    );
    assert_eq!(harness.machine.get_map(), map);

    run_admin_command(&harness, replacement, &health).unwrap();
    assert_eq!(
        [0, 1].map(|group| harness.get_owner(group, 0)),
        [build_node_id(6, 0); 2]
    );
    assert_eq!(
        harness.machine.get_map().nodes[&build_node_id(6, 1)].state,
        NodeState::Out
    );
}

pub fn check_operator_revocation(leader: &mut Leader, operator: u32) -> Outcome {
    let health = leader
        .monitor
        .compute_health(&leader.harness.machine, leader.now);
    let revocation = Revocation::Operator(OperatorId(operator));
    check_revocation(&leader.harness, revocation, &health.unwrap())
}

#[test]
fn revocation_does_not_count_a_refilling_owner() {
    let mut leader = Leader::new();
    leader.stop_nodes(&leader.list_owners(0, &[0]));
    check_operator_revocation(&mut leader, 2).unwrap();
    leader.send_report(leader.harness.get_owner(0, 1), |report| {
        report.groups[0].complete_through = report.groups[0].epoch;
        report.incomplete_groups.push(IncompleteGroup {
            group: GroupId(0),
            listed_through: None,
            missing_segments: Vec::new(),
            last_lost_at: None,
        });
    });
    assert_invalid(check_operator_revocation(&mut leader, 2), "slots [3, 4, 5]");
}

#[test]
fn revocation_counts_the_projections_of_each_missing_segment() {
    let mut leader = Leader::new();
    let complete_through = leader.harness.machine.get_position().index;
    let object = leader.put_segments("b", &[0, 0]);
    let segments = Vec::from_iter(list_segments(&object.manifest));
    leader.send_reports_except(&[]);
    for (slot, segment, is_allowed) in [(0, 0, true), (1, 1, true), (1, 0, false)] {
        leader.send_report(leader.harness.get_owner(0, slot), |report| {
            report.incomplete_groups.push(IncompleteGroup {
                group: GroupId(0),
                listed_through: Some(report.groups[0].complete_through),
                missing_segments: vec![segments[segment]],
                last_lost_at: None,
            });
            report.groups[0].complete_through = complete_through;
        });
        let outcome = check_operator_revocation(&mut leader, 2);
        assert_eq!(outcome.is_ok(), is_allowed, "{outcome:?}");
    }
}

#[test]
fn revocation_counts_only_the_acknowledgements_of_an_unlisted_segment() {
    for (unacknowledged_slot, is_allowed) in [(0, true), (1, false)] {
        let mut leader = Leader::new();
        leader.stop_nodes(&leader.list_owners(0, &[0]));
        let mut object = leader.harness.build_object(&[0]);
        object.acknowledgements[0].remove(unacknowledged_slot);
        let operation = build_put("b", &object, Precondition::None);
        leader.harness.mutate_now(operation).unwrap();
        let outcome = check_operator_revocation(&mut leader, 2);
        assert_eq!(outcome.is_ok(), is_allowed, "{outcome:?}");
    }
}

#[test]
fn drain_counts_the_unreleased_groups_of_its_recipients() {
    let mut harness = Harness::with_size(3, 3);
    let object =
        harness
            .writer
            .build_manifest(&harness.catalog.machine.get_map(), &[0, 1, 2], 8 << 20);
    let operation = build_put("a", &object, Precondition::None);
    harness.mutate_now(operation).unwrap();
    // Two nodes have exchanged their groups, and neither is released yet.
    let [drained, first, second] = [0, 1, 2].map(|group| harness.get_owner(group, 0));
    let base = harness.machine.get_map();
    let mut map = ClusterMap::clone(&base);
    for (group, node) in [(1, second), (2, first)] {
        map.previous_owners
            .insert((GroupId(group), Slot::ALL[0]), vec![node]);
    }
    let change = Box::new(coravel_catalog_state::MapChange {
        delta: base.compute_delta(&map),
        allow_shared_hosts: false,
    });
    harness
        .apply_internal(InternalCommand::ChangeMap(change))
        .unwrap();
    // A projection has 2 MiB.
    for (disk_bytes, is_allowed) in [(5 << 20, false), (7 << 20, true)] {
        let health = ClusterHealth {
            disk_bytes: [(first, disk_bytes), (second, disk_bytes)].into(),
            ..ClusterHealth::default()
        };
        let outcome =
            run_admin_command(&harness, AdminCommand::DrainNode { node: drained }, &health);
        assert_eq!(outcome.is_ok(), is_allowed, "{outcome:?}");
    }
}

#[test]
fn replacement_needs_space_for_the_longer_projections_of_its_slot() {
    let mut harness = Harness::with_size(1, 1);
    let object = harness
        .writer
        .build_manifest(&harness.catalog.machine.get_map(), &[0], 32 << 20);
    let operation = build_put("a", &object, Precondition::None);
    harness.mutate_now(operation).unwrap();
    harness.add_operator(6, None, 1);
    let geometry = object.manifest.segments[0].descriptor.geometry;
    let size = geometry.get_projection_size(Slot::ALL[5]) as u64;
    for (disk_bytes, is_allowed) in [(size - 1, false), (size + size / 20, true)] {
        let health = ClusterHealth {
            disk_bytes: [(build_node_id(6, 0), disk_bytes)].into(),
            ..ClusterHealth::default()
        };
        let (old, new) = (OperatorId(5), OperatorId(6));
        let outcome = run_admin_command(
            &harness,
            AdminCommand::CheckReplacement { old, new },
            &health,
        );
        assert_eq!(outcome.is_ok(), is_allowed, "{outcome:?}");
    }
}

#[test]
fn replacement_needs_space_for_the_whole_records_of_small_objects() {
    for object_size in (1..30_000).step_by(1000) {
        let mut harness = Harness::with_size(1, 1);
        let map = harness.catalog.machine.get_map();
        let object = harness.writer.build_manifest(&map, &[0], object_size);
        let operation = build_put("a", &object, Precondition::None);
        harness.mutate_now(operation).unwrap();
        harness.add_operator(6, None, 1);
        let geometry = object.manifest.segments[0].descriptor.geometry;
        let size = (geometry.get_projection_size(Slot::ALL[5]) as u64).next_multiple_of(4096);
        let health = ClusterHealth {
            disk_bytes: [(build_node_id(6, 0), size - 1)].into(),
            ..ClusterHealth::default()
        };
        let (old, new) = (OperatorId(5), OperatorId(6));
        let command = AdminCommand::CheckReplacement { old, new };
        let outcome = run_admin_command(&harness, command, &health);
        assert!(outcome.is_err(), "object_size={object_size}");
    }
}

#[test]
fn replacement_needs_space_for_the_blocks_of_small_stripes() {
    // The small stripes are in the oldest objects, in the newest, or in all.
    for small_indexes in [0..40, 40..80, 0..80] {
        let (mut harness, mut size) = (Harness::with_size(1, 1), 0);
        let map = harness.catalog.machine.get_map();
        for index in 0..80 {
            let mut object = harness.writer.build_manifest(&map, &[0], 4 << 20);
            let geometry = &mut object.manifest.segments[0].descriptor.geometry;
            if small_indexes.contains(&index) {
                *geometry = Geometry::from_sizes(4096, 4 << 20, 300).unwrap();
            }
            size += geometry.get_projection_size(Slot::ALL[5]) as u64;
            let operation = build_put(&format!("{index}"), &object, Precondition::None);
            harness.mutate_now(operation).unwrap();
        }
        harness.add_operator(6, None, 1);
        for (disk_bytes, expected) in [(size, false), (size + size / 20, true)] {
            let health = ClusterHealth {
                disk_bytes: [(build_node_id(6, 0), disk_bytes)].into(),
                ..ClusterHealth::default()
            };
            let (old, new) = (OperatorId(5), OperatorId(6));
            let command = AdminCommand::CheckReplacement { old, new };
            let outcome = run_admin_command(&harness, command, &health);
            assert_eq!(outcome.is_ok(), expected, "{small_indexes:?} {outcome:?}");
        }
    }
}

#[test]
fn node_that_may_offer_the_fourth_slot_is_not_revoked() {
    let mut leader = Leader::new();
    leader.send_reports_except(&[]);
    let owners = leader.list_owners(0, &[0, 1, 2]);
    let holder = build_node_id(0, (owners[0].index + 1) % 3);
    leader.send_report(holder, |report| report.offered_group_count = 1);
    let mut nodes = leader.get_status().nodes.into_iter();
    assert!(nodes.all(
        |node_status| node_status.unreleased_group_count == u32::from(node_status.id == holder)
    ));
    for (owner, is_allowed) in owners.into_iter().zip([true, true, false]) {
        leader.send_report(owner, |report| report.groups.clear());
        let health = leader
            .monitor
            .compute_health(&leader.harness.machine, leader.now);
        let revocation = Revocation::Identity(Identity::Node(holder));
        let outcome = check_revocation(&leader.harness, revocation, &health.unwrap());
        assert_eq!(outcome.is_ok(), is_allowed, "{outcome:?}");
    }
}

#[test]
fn drain_returns_groups_to_previous_owners_if_nothing_else_fits() {
    let mut harness = Harness::with_size(2, 60);
    let (map, groups) = (harness.machine.get_map(), Vec::from_iter(0..60));
    let object = harness.writer.build_manifest(&map, &groups, 8 << 20);
    let operation = build_put("a", &object, Precondition::None);
    harness.mutate_now(operation).unwrap();
    let list_owners = || Vec::from_iter(groups.iter().map(|&group| harness.get_owner(group, 0)));
    let (expected, node) = (list_owners(), build_node_id(0, 2));
    harness.register_node(node, map.nodes[&expected[0]].registration.clone());
    assert!(list_owners().contains(&node));
    // Each of the other two nodes stores 30 projections of 2 MiB.
    let health = ClusterHealth {
        disk_bytes: expected.iter().map(|&owner| (owner, 63 << 20)).collect(),
        unavailable_nodes: [node].into(),
        ..ClusterHealth::default()
    };
    run_admin_command(&harness, AdminCommand::DrainNode { node }, &health).unwrap();
    assert_eq!(list_owners(), expected);
}
