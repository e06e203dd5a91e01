//! Balance, host separation, movement and operator replacement.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_controller::{ClusterHealth, Monitor, MonitorConfig};
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::{AdminCommand, Command, Precondition};
use coravel_protocol::status::NodeReport;
use coravel_types::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

fn count_groups(map: &ClusterMap, slot: usize) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    for group in &map.groups {
        *counts.entry(group[slot].owner).or_default() += 1;
    }
    counts
}

#[track_caller]
fn assert_balanced(map: &ClusterMap, slot: usize, node_count: usize) {
    let counts = count_groups(map, slot);
    assert_eq!(counts.len(), node_count);
    let spread = counts.values().max().unwrap() - counts.values().min().unwrap();
    assert!(spread <= 1, "counts={counts:?}");
}

/// Returns the old and new owner of every changed assignment.
fn list_moves(older: &ClusterMap, newer: &ClusterMap) -> Vec<(NodeId, NodeId)> {
    let pairs = older
        .groups
        .iter()
        .flatten()
        .zip(newer.groups.iter().flatten());
    pairs
        .filter(|(old, new)| old != new)
        .map(|(old, new)| (old.owner, new.owner))
        .collect()
}

/// Returns a catalog in which every operator has one node on each of `host_count` hosts.
fn build_shared_hosts(directory: &tempfile::TempDir, host_count: u32) -> Catalog {
    let catalog = Catalog::open(&directory.path().join("catalog"), CACHE_SIZE_BYTES);
    for operator in 0..6 {
        catalog.add_operator(operator, Some(operator as usize), 0);
        for node in (0..host_count).map(|index| build_node_id(operator, index)) {
            let host = node.index.to_string();
            catalog.register_node(
                node,
                NodeRegistration {
                    host,
                    ..build_registration(node)
                },
            );
        }
    }
    catalog
}

#[test]
fn full_size_table_is_balanced_and_spreads_a_rebuild() {
    let map = Harness::with_size(166, 16_384).machine.get_map();
    for slot in 0..SLOT_COUNT {
        assert_balanced(&map, slot, 166);
    }
    for node in (0..166).map(|index| build_node_id(0, index)) {
        let groups = map.groups.iter().filter(|group| group[0].owner == node);
        let helpers: BTreeSet<_> = groups.flatten().map(|item| item.owner).collect();
        // 98 independent draws from 166 nodes give 74 different ones per slot on average.
        assert!(helpers.len() > 5 * 65, "helper_count={}", helpers.len());
    }
}

#[test]
fn groups_are_proportional_to_capacity() {
    let harness = Harness::with_size(3, 600);
    let node = build_node_id(0, 0);
    let capacity_bytes = 4 * CAPACITY_BYTES;
    harness.register_node(
        node,
        NodeRegistration {
            capacity_bytes,
            ..build_registration(node)
        },
    );
    let approval = AdminCommand::ApproveCapacity {
        node,
        capacity_bytes,
    };
    harness.apply_admin(approval).unwrap();
    let counts = count_groups(&harness.machine.get_map(), 0);
    assert_eq!(Vec::from_iter(counts.into_values()), [400, 100, 100]);
}

#[test]
fn node_cannot_raise_its_own_share() {
    let harness = Harness::with_size(4, 1000);
    let (node, added) = (build_node_id(0, 0), build_node_id(0, 4));
    let register_node = |node, capacity_bytes, host: &str| {
        let registration = NodeRegistration {
            capacity_bytes,
            host: host.into(),
            ..build_registration(node)
        };
        harness.register_node(node, registration);
        count_groups(&harness.machine.get_map(), 0)[&node]
    };
    assert_eq!(register_node(node, 1 << 60, "a"), 250);
    assert_eq!(register_node(node, CAPACITY_BYTES / 3, "b"), 100);
    assert_eq!(register_node(node, u64::MAX, "c"), 250);
    // Twice the median: 2 parts of 6.
    assert!(register_node(added, u64::MAX, "d").abs_diff(333) <= 1);
}

#[test]
fn capacity_stated_before_placement_is_bounded() {
    let directory = tempfile::tempdir().unwrap();
    let catalog = Catalog::open(&directory.path().join("catalog"), CACHE_SIZE_BYTES);
    for operator in 0..7 {
        catalog.add_operator(operator, (operator < 6).then_some(operator as usize), 2);
        let node = build_node_id(operator, 0);
        let registration = NodeRegistration {
            capacity_bytes: u64::MAX,
            ..build_registration(node)
        };
        catalog.register_node(node, registration);
    }
    assert_invalid(catalog.place_groups(1), "without a group");
    catalog.place_groups(300).unwrap();
    catalog.replace_operator(5, 6, 5).unwrap();
    for slot in [0, 5] {
        let counts = count_groups(&catalog.machine.get_map(), slot);
        assert_eq!(Vec::from_iter(counts.into_values()), [200, 100]);
    }
}

#[test]
fn no_host_holds_two_slots_through_moves_and_host_changes() {
    let directory = tempfile::tempdir().unwrap();
    let catalog = build_shared_hosts(&directory, 16);
    catalog.place_groups(16).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut accepted_counts = [0; 3];
    for _ in 0..600 {
        let node = build_node_id(random.random_range(0..6), random.random_range(0..16));
        let kind = random.random_range(0..3);
        let outcome = match kind {
            0 => catalog.apply_admin(AdminCommand::DrainNode { node }),
            1 => catalog.apply_admin(AdminCommand::MarkNodeIn { node }),
            _ => {
                let registration = NodeRegistration {
                    host: random.random_range(0..16).to_string(),
                    ..build_registration(node)
                };
                let command = Command::RegisterNode(Box::new(registration));
                let groups = catalog.machine.get_map().groups.clone();
                let outcome = catalog.apply_client(Identity::Node(node), command);
                assert_eq!(catalog.machine.get_map().groups, groups);
                outcome
            }
        };
        accepted_counts[kind] += usize::from(outcome.is_ok());
        let map = catalog.machine.get_map();
        for (group, _) in map.list_groups() {
            let mut slots = BTreeMap::new();
            for slot in Slot::ALL {
                for source in map.list_sources(group, slot) {
                    let host = &map.nodes[&source].registration.host;
                    assert_eq!(*slots.entry(host).or_insert(slot), slot, "group={group}");
                }
            }
        }
    }
    assert!(
        accepted_counts.iter().all(|&count| count > 20),
        "{accepted_counts:?}"
    );
}

#[test]
fn each_group_is_on_six_hosts_unless_waived() {
    for host_count in [6, 7, 12] {
        let directory = tempfile::tempdir().unwrap();
        let catalog = build_shared_hosts(&directory, host_count);
        catalog.place_groups(840).unwrap();
        let outcome = catalog.apply_admin(AdminCommand::DrainNode {
            node: build_node_id(3, 0),
        });
        assert_eq!(outcome.is_ok(), host_count > 6);
        let map = catalog.machine.get_map();
        assert_balanced(&map, 5, host_count as usize);
        for group in &map.groups {
            assert_eq!(
                BTreeSet::from(group.map(|item| item.owner.index)).len(),
                SLOT_COUNT
            );
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let catalog = build_shared_hosts(&directory, 5);
    assert_invalid(catalog.place_groups(8), "six hosts");
    let command = AdminCommand::PlaceGroups {
        group_count: 8,
        allow_shared_hosts: true,
    };
    catalog.apply_admin(command).unwrap();
    assert_invalid(catalog.place_groups(9), "fixed at 8");
}

#[test]
fn adding_and_removing_a_node_moves_only_its_groups() {
    let harness = Harness::with_size(10, 1000);
    let (initial, added) = (harness.machine.get_map(), build_node_id(2, 10));
    harness.register_node(added, build_registration(added));
    let grown = harness.machine.get_map();
    assert_balanced(&grown, 2, 11);
    assert!(
        list_moves(&initial, &grown)
            .iter()
            .all(|&(_, new)| new == added)
    );
    harness.register_node(added, build_registration(added));
    assert_eq!(harness.machine.get_map(), grown);

    let node = build_node_id(2, 0);
    harness
        .apply_admin(AdminCommand::DrainNode { node })
        .unwrap();
    let drained = harness.machine.get_map();
    assert_balanced(&drained, 2, 10);
    assert!(
        list_moves(&grown, &drained)
            .iter()
            .all(|&(old, _)| old == node)
    );

    let (node, unavailable) = (build_node_id(2, 1), build_node_id(2, 2));
    let health = ClusterHealth {
        unavailable_nodes: BTreeSet::from([node, unavailable]),
        ..ClusterHealth::default()
    };
    let drain = Command::Administer(AdminCommand::DrainNode { node });
    harness
        .apply_planned(Identity::Admin, &drain, &health)
        .unwrap();
    let moves = list_moves(&drained, &harness.machine.get_map());
    assert_eq!(moves.len(), 100);
    assert!(
        moves
            .iter()
            .all(|&(old, new)| old == node && new != unavailable)
    );
}

#[test]
fn last_node_of_a_slot_cannot_be_drained() {
    let harness = Harness::with_size(1, 1);
    let (map, node) = (harness.machine.get_map(), build_node_id(0, 0));
    assert_invalid(
        harness.apply_admin(AdminCommand::DrainNode { node }),
        "0 eligible nodes",
    );
    assert_eq!(harness.machine.get_map(), map);
}

#[test]
fn repeated_replacement_keeps_every_source_until_it_is_revoked() {
    let harness = Harness::new();
    let mut expected_sources = vec![harness.get_owner(0, 0)];
    for (old, new) in [(0, 6), (6, 7), (7, 8)] {
        harness.add_operator(new, None, 2);
        harness.replace_operator(old, new, 0).unwrap();
        let map = harness.machine.get_map();
        harness.replace_operator(old, new, 0).unwrap();
        assert_eq!(harness.machine.get_map(), map);
        assert_balanced(&map, 0, 2);
        expected_sources.insert(0, harness.get_owner(0, 0));
    }
    let list_sources = || {
        Vec::from_iter(
            harness
                .machine
                .get_map()
                .list_sources(GroupId(0), Slot::ALL[0]),
        )
    };
    assert_eq!(list_sources(), expected_sources);
    harness
        .apply_admin(AdminCommand::Revoke(Revocation::Operator(OperatorId(6))))
        .unwrap();
    expected_sources.remove(2);
    assert_eq!(list_sources(), expected_sources);
}

#[test]
fn operator_never_gets_a_second_slot() {
    let harness = Harness::new();
    harness.add_operator(6, None, 0);
    assert_invalid(harness.replace_operator(0, 6, 0), "0 eligible nodes");
    harness.add_operator(6, None, 1);
    assert_invalid(harness.replace_operator(0, 6, 1), "does not hold slot 1");
    harness.replace_operator(0, 6, 0).unwrap();
    for operator in [0, 2, 6] {
        assert_invalid(harness.replace_operator(1, operator, 1), "is bound to slot");
    }
    let command = AdminCommand::EnrolOperator {
        operator: OperatorId(7),
        name: "op7".into(),
        grant: Some(build_grant(7, 1)),
    };
    assert_invalid(harness.apply_admin(command), "not vacant");
}

#[test]
fn revoked_nodes_lose_their_groups_and_are_no_sources() {
    let harness = Harness::new();
    let node = build_node_id(1, 0);
    for revocation in [
        Revocation::Identity(Identity::Node(node)),
        Revocation::Operator(OperatorId(0)),
    ] {
        harness
            .apply_admin(AdminCommand::Revoke(revocation))
            .unwrap();
    }
    harness.add_operator(6, None, 1);
    harness.replace_operator(0, 6, 0).unwrap();
    assert_invalid(
        harness.apply_admin(AdminCommand::MarkNodeIn { node }),
        "revoked",
    );
    let map = harness.machine.get_map();
    assert_balanced(&map, 1, 2);
    assert_eq!(map.previous_owners, BTreeMap::new());
}

#[test]
fn mount_point_is_stored() {
    let (harness, node) = (Harness::new(), build_node_id(0, 0));
    let expected = NodeRegistration {
        mount_point: Some("/srv/coravel/0".into()),
        ..build_registration(node)
    };
    harness.register_node(node, expected.clone());
    assert_eq!(
        harness.machine.get_map().nodes[&node].registration,
        expected
    );
}

/// Returns a catalog with one node per operator, and one segment in each of its 40 groups.
fn build_filled_catalog(is_restored: bool) -> Harness {
    let mut harness = Harness::with_size(1, 40);
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY);
    harness.apply_internal(command).unwrap();
    let object = harness.build_object(&Vec::from_iter(0..40));
    harness
        .mutate_now(build_put("a", &object, Precondition::None))
        .unwrap();
    if is_restored {
        harness.restore_backup(&harness.export_snapshot(), 7);
    }
    harness
}

fn register_holder(harness: &Harness, node: NodeId, host: &str, groups: &[u16]) {
    let registration = NodeRegistration {
        host: host.into(),
        unassigned_groups: Some(groups.iter().map(|&group| (GroupId(group), 1)).collect()),
        ..build_registration(node)
    };
    harness.register_node(node, registration);
}

/// Runs a new leader's monitor for twice `mark_in_delay`.
pub fn run_monitor(harness: &Harness, down_nodes: &[NodeId]) {
    run_monitor_with_reports(harness, down_nodes, |_, _| {});
}

fn run_monitor_with_reports(
    harness: &Harness,
    down_nodes: &[NodeId],
    edit_report: impl Fn(NodeId, &mut NodeReport),
) {
    let (machine, config, start) = (&harness.machine, MonitorConfig::default(), Instant::now());
    let mut monitor = Monitor::new(config.clone(), machine, start).unwrap();
    let (mut now, mut streams) = (start, BTreeMap::new());
    while now < start + 2 * config.mark_in_delay {
        let map = machine.get_map();
        for &node in map.nodes.keys().filter(|node| !down_nodes.contains(node)) {
            let stream = *streams
                .entry(node)
                .or_insert_with(|| monitor.handle_stream_opened(node, now));
            let mut report = build_report(&map, node, machine.get_position().index);
            edit_report(node, &mut report);
            monitor.handle_report(machine, node, stream, report, now);
        }
        for command in monitor
            .poll_commands(machine, now, harness.unix_ms)
            .unwrap()
        {
            harness.apply_internal(command).unwrap();
        }
        now += Duration::from_millis(250);
    }
}

fn add_empty_node(harness: &Harness, node: NodeId, host: &str) {
    register_holder(harness, node, host, &[]);
    run_monitor(harness, &[]);
}

fn list_owned_groups(harness: &Harness, node: NodeId, slot: usize) -> Vec<u16> {
    Vec::from_iter((0..40).filter(|&group| harness.get_owner(group, slot) == node))
}

/// Also fails if `node` had a group that has moved away again.
#[track_caller]
fn assert_stores_no_group(harness: &Harness, node: NodeId) {
    let map = harness.machine.get_map();
    let slot = map.get_grant(node.operator).unwrap().slot;
    for (group, _) in map.list_groups() {
        let is_source = map.list_sources(group, slot).any(|source| source == node);
        assert!(!is_source, "node {node} stores {group:?}");
    }
}

#[test]
fn nodes_get_the_groups_that_they_store_from_before_a_restore() {
    for operator in [0, 6] {
        let harness = build_filled_catalog(true);
        harness.add_operator(6, None, 0);
        let holders = [0, 1, 2, 3].map(|index| {
            let groups = Vec::from_iter(index * 10..index * 10 + 10);
            (build_node_id(operator, u32::from(index) + 1), groups)
        });
        for (node, groups) in &holders {
            register_holder(&harness, *node, "new", groups);
        }
        if operator == 6 {
            harness.replace_operator(0, 6, 0).unwrap();
        }
        for (node, expected) in holders {
            assert_eq!(list_owned_groups(&harness, node, 0), expected);
        }
    }
}

#[test]
fn group_from_before_a_restore_keeps_its_other_slots_off_the_host() {
    let harness = build_filled_catalog(true);
    let [holder, other] = [0, 1].map(|operator| build_node_id(operator, 1));
    add_empty_node(&harness, holder, "shared");
    // 20 groups become twice the holder's share, so it gets none of those that it lists.
    let down_nodes = [2, 3].map(|index| build_node_id(0, index));
    for node in down_nodes {
        register_holder(&harness, node, "new", &[]);
    }
    register_holder(&harness, holder, "shared", &Vec::from_iter(0..100));
    assert_eq!(list_owned_groups(&harness, holder, 0).len(), 20);
    register_holder(&harness, other, "shared", &[]);
    assert_stores_no_group(&harness, other);
    run_monitor(&harness, &down_nodes);
    assert_eq!(list_owned_groups(&harness, holder, 0).len(), 20);
    assert_stores_no_group(&harness, other);
}

#[test]
fn holder_gets_a_partly_stored_group_only_if_the_rest_fits() {
    for (segment_count, used_bytes, expected_count) in [
        (0, 0, 0),
        (1, 0, 1),
        (1, CAPACITY_BYTES, 0),
        (2, CAPACITY_BYTES, 1),
    ] {
        let (mut harness, holder) = (build_filled_catalog(true), build_node_id(0, 1));
        harness.rotate_lease();
        let object = harness.build_object(&Vec::from_iter(0..40));
        harness
            .mutate_now(build_put("b", &object, Precondition::None))
            .unwrap();
        add_empty_node(&harness, holder, "new");
        let group = list_owned_groups(&harness, build_node_id(0, 0), 0)[0];
        let command = Command::RegisterNode(Box::new(NodeRegistration {
            host: "new".into(),
            unassigned_groups: Some([(GroupId(group), segment_count)].into()),
            ..build_registration(holder)
        }));
        let health = ClusterHealth {
            used_bytes: [(holder, used_bytes)].into(),
            ..ClusterHealth::default()
        };
        harness
            .apply_planned(Identity::Node(holder), &command, &health)
            .unwrap();
        assert_eq!(
            list_owned_groups(&harness, holder, 0).len(),
            20 + expected_count,
            "segment_count={segment_count} used_bytes={used_bytes}"
        );
    }
}

#[test]
fn outdated_segment_count_moves_no_group_to_a_full_holder() {
    for is_restored in [true, false] {
        let (mut harness, holder) = (build_filled_catalog(is_restored), build_node_id(0, 1));
        register_holder(&harness, holder, "new", &[]);
        harness
            .apply_admin(AdminCommand::DrainNode { node: holder })
            .unwrap();
        run_monitor(&harness, &[]);
        assert_stores_no_group(&harness, holder);
        harness.rotate_lease();
        let object = harness.build_object(&Vec::from_iter(0..40));
        harness
            .mutate_now(build_put("a", &object, Precondition::None))
            .unwrap();
        let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::TICKETS_AND_LEASES);
        harness.apply_internal(command).unwrap();
        // The overwrite has deleted every segment that the holder counts.
        register_holder(&harness, holder, "new", &Vec::from_iter(0..40));
        let registration = &harness.machine.get_map().nodes[&holder].registration;
        assert_eq!(registration.unassigned_groups, None);
        let health = ClusterHealth {
            used_bytes: [(holder, CAPACITY_BYTES)].into(),
            ..ClusterHealth::default()
        };
        let command = Command::Administer(AdminCommand::MarkNodeIn { node: holder });
        harness
            .apply_planned(Identity::Admin, &command, &health)
            .unwrap();
        let count_groups = || list_owned_groups(&harness, holder, 0).len();
        assert_eq!(count_groups(), 0, "is_restored={is_restored}");
        run_monitor_with_reports(&harness, &[], |node, report| {
            if node == holder {
                (report.used_bytes, report.free_bytes) = (CAPACITY_BYTES, 0);
            }
        });
        assert_eq!(count_groups(), 0, "is_restored={is_restored}");
        // The holder has collected the deleted segments.
        run_monitor(&harness, &[]);
        assert_eq!(count_groups(), 20, "is_restored={is_restored}");
    }
}

#[test]
fn drained_holder_keeps_other_slots_off_its_host() {
    let harness = build_filled_catalog(true);
    let [holder, other] = [0, 1].map(|operator| build_node_id(operator, 1));
    register_holder(&harness, holder, "shared", &[]);
    harness
        .apply_admin(AdminCommand::DrainNode { node: holder })
        .unwrap();
    register_holder(&harness, holder, "shared", &Vec::from_iter(0..100));
    add_empty_node(&harness, other, "shared");
    assert_stores_no_group(&harness, other);
}

#[test]
fn holder_that_registers_late_keeps_other_slots_off_its_host() {
    let harness = build_filled_catalog(true);
    let [holder, other] = [0, 1].map(|operator| build_node_id(operator, 1));
    add_empty_node(&harness, other, "shared");
    assert_eq!(list_owned_groups(&harness, other, 1).len(), 20);
    register_holder(&harness, holder, "shared", &Vec::from_iter(0..40));
    let groups = list_owned_groups(&harness, other, 1);
    assert!(groups.is_empty(), "two slots of {groups:?}");
}

#[test]
fn stated_groups_at_most_double_a_share_and_only_after_a_restore() {
    for (is_restored, expected) in [(false, 10), (true, 20)] {
        let harness = build_filled_catalog(is_restored);
        for index in 1..3 {
            add_empty_node(&harness, build_node_id(0, index), "new");
        }
        let node = build_node_id(0, 3);
        register_holder(&harness, node, "new", &Vec::from_iter(0..40));
        assert_eq!(list_owned_groups(&harness, node, 0).len(), expected);
    }
}

/// Returns a restored catalog in which the returned nodes are drained, and have never had a group.
fn build_catalog_with_drained_nodes() -> (Harness, [NodeId; 2]) {
    let harness = build_filled_catalog(true);
    harness.add_operator(6, None, 3);
    let nodes = [1, 2].map(|index| build_node_id(6, index));
    for node in nodes {
        harness
            .apply_admin(AdminCommand::DrainNode { node })
            .unwrap();
    }
    harness.replace_operator(0, 6, 0).unwrap();
    (harness, nodes)
}

#[test]
fn nodes_that_are_marked_in_get_the_groups_that_they_store() {
    let (harness, nodes) = build_catalog_with_drained_nodes();
    for (node, expected) in nodes.into_iter().zip([0..13, 13..26].map(Vec::from_iter)) {
        register_holder(&harness, node, &build_registration(node).host, &expected);
        harness
            .apply_admin(AdminCommand::MarkNodeIn { node })
            .unwrap();
        assert_eq!(list_owned_groups(&harness, node, 0), expected);
    }
}

#[test]
fn mark_in_before_the_registration_assigns_the_stored_groups() {
    let (harness, [node, _]) = build_catalog_with_drained_nodes();
    harness
        .apply_admin(AdminCommand::MarkNodeIn { node })
        .unwrap();
    let expected = Vec::from_iter(0..20);
    register_holder(&harness, node, &build_registration(node).host, &expected);
    let groups = list_owned_groups(&harness, node, 0);
    assert_eq!(groups, expected);
}

#[test]
fn changed_weight_moves_the_groups_that_the_recipient_stores() {
    let harness = build_filled_catalog(true);
    let [node, holder] = [0, 1].map(|index| build_node_id(0, index));
    add_empty_node(&harness, holder, "new");
    let groups = list_owned_groups(&harness, node, 0);
    let (stored_groups, expected) = groups.split_at(10);
    register_holder(&harness, holder, "new", stored_groups);
    let approval = AdminCommand::ApproveCapacity {
        node,
        capacity_bytes: CAPACITY_BYTES / 3,
    };
    harness.apply_admin(approval).unwrap();
    assert_eq!(list_owned_groups(&harness, node, 0), expected);
}

#[test]
fn partly_stored_group_keeps_its_other_slots_off_the_host() {
    let mut harness = build_filled_catalog(true);
    harness.rotate_lease();
    for key in ["b", "c"] {
        let object = harness.build_object(&Vec::from_iter(0..40));
        harness
            .mutate_now(build_put(key, &object, Precondition::None))
            .unwrap();
    }
    let [holder, other] = [0, 1].map(|operator| build_node_id(operator, 1));
    register_holder(&harness, holder, "shared", &Vec::from_iter(0..40));
    add_empty_node(&harness, other, "shared");
    assert_stores_no_group(&harness, other);
}

#[test]
fn revocation_before_the_registration_assigns_the_stored_groups() {
    let harness = build_filled_catalog(true);
    let [holder, node] = [1, 2].map(|index| build_node_id(0, index));
    add_empty_node(&harness, holder, "new");
    add_empty_node(&harness, node, "new");
    let groups = list_owned_groups(&harness, node, 0);
    let revocation = Revocation::Identity(Identity::Node(node));
    harness
        .apply_admin(AdminCommand::Revoke(revocation))
        .unwrap();
    register_holder(&harness, holder, "new", &groups);
    for group in groups {
        assert_eq!(harness.get_owner(group, 0), holder);
    }
}

#[test]
fn node_with_few_stored_groups_gets_its_share_when_it_is_marked_in() {
    let (harness, [first, last]) = build_catalog_with_drained_nodes();
    for (node, stored_groups, expected_count) in [(first, 0..3, 20), (last, 3..13, 13)] {
        let stored_groups = Vec::from_iter(stored_groups);
        register_holder(
            &harness,
            node,
            &build_registration(node).host,
            &stored_groups,
        );
        harness
            .apply_admin(AdminCommand::MarkNodeIn { node })
            .unwrap();
        run_monitor(&harness, &[]);
        let groups = list_owned_groups(&harness, node, 0);
        assert_eq!(groups.len(), expected_count);
        assert!(stored_groups.iter().all(|group| groups.contains(group)));
    }
}

#[test]
fn joining_node_with_few_stored_groups_gets_its_share() {
    let (harness, node) = (build_filled_catalog(true), build_node_id(0, 1));
    register_holder(&harness, node, "new", &[0, 1, 2]);
    run_monitor(&harness, &[]);
    let group_count = list_owned_groups(&harness, node, 0).len();
    assert_eq!(group_count, 20);
}

#[test]
fn restored_catalog_copies_data_only_to_a_node_that_stays_healthy() {
    let (harness, node) = (build_filled_catalog(true), build_node_id(0, 1));
    register_holder(&harness, node, "shared", &[]);
    for (down_nodes, expected_count) in [(&[node][..], 0), (&[], 20)] {
        run_monitor(&harness, down_nodes);
        assert_eq!(list_owned_groups(&harness, node, 0).len(), expected_count);
    }
    let map = harness.machine.get_map();
    run_monitor(&harness, &[]);
    assert_eq!(harness.machine.get_map(), map);
}

#[test]
fn joining_holder_gets_empty_groups_without_a_delay() {
    let (mut harness, node) = (build_filled_catalog(true), build_node_id(0, 1));
    harness.rotate_lease();
    harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    harness.put_object("b");
    register_holder(&harness, node, "new", &[0]);
    assert_eq!(list_owned_groups(&harness, node, 0).len(), 20);
}

#[test]
fn owner_in_the_backup_leaves_the_host_of_a_holder_once_a_sibling_is_up() {
    let harness = build_filled_catalog(false);
    let [holder, owner] = [0, 1].map(|operator| build_node_id(operator, 1));
    register_holder(&harness, owner, "shared", &[]);
    harness.restore_backup(&harness.export_snapshot(), 7);
    let (group, sibling) = (
        list_owned_groups(&harness, owner, 1)[0],
        build_node_id(1, 0),
    );
    let command = Command::RegisterNode(Box::new(NodeRegistration {
        host: "shared".into(),
        unassigned_groups: Some([(GroupId(group), 1)].into()),
        ..build_registration(holder)
    }));
    let health = ClusterHealth {
        unavailable_nodes: [sibling].into(),
        ..ClusterHealth::default()
    };
    harness
        .apply_planned(Identity::Node(holder), &command, &health)
        .unwrap();
    assert_eq!(harness.get_owner(group, 1), owner);
    run_monitor(&harness, &[]);
    assert_eq!(harness.get_owner(group, 1), sibling);
}

#[test]
fn revocation_moves_no_group_to_a_node_that_is_down() {
    let harness = Harness::with_size(3, 60);
    let [revoked, down, available] = [0, 1, 2].map(|index| build_node_id(0, index));
    let (machine, now) = (&harness.machine, Instant::now());
    let mut monitor = Monitor::new(MonitorConfig::default(), machine, now).unwrap();
    let stream = monitor.handle_stream_opened(down, now);
    monitor.handle_stream_closed(down, stream, now);
    let health = monitor.summarize_nodes(machine, now);
    let revocation = Revocation::Identity(Identity::Node(revoked));
    let command = Command::Administer(AdminCommand::Revoke(revocation));
    harness
        .apply_planned(Identity::Admin, &command, &health)
        .unwrap();
    let expected = [(down, 20), (available, 40)].into();
    assert_eq!(count_groups(&machine.get_map(), 0), expected);
}

#[test]
fn node_that_was_down_during_a_revocation_gets_its_share_once_it_is_healthy() {
    let harness = Harness::with_size(3, 60);
    let [revoked, down, available] = [0, 1, 2].map(|index| build_node_id(0, index));
    let health = ClusterHealth {
        unavailable_nodes: [down].into(),
        ..ClusterHealth::default()
    };
    let revocation = Revocation::Identity(Identity::Node(revoked));
    let command = Command::Administer(AdminCommand::Revoke(revocation));
    harness
        .apply_planned(Identity::Admin, &command, &health)
        .unwrap();
    for (down_nodes, counts) in [(&[revoked, down][..], [20, 40]), (&[revoked], [30, 30])] {
        run_monitor(&harness, down_nodes);
        let expected = BTreeMap::from_iter([down, available].into_iter().zip(counts));
        assert_eq!(count_groups(&harness.machine.get_map(), 0), expected);
    }
    let map = harness.machine.get_map();
    run_monitor(&harness, &[revoked]);
    assert_eq!(harness.machine.get_map(), map);
}
