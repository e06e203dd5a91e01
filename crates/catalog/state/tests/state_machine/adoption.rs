//! A restored catalog adopts the placement map of the head that it lacks.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_controller::{ClusterHealth, Monitor, MonitorConfig, plan_adoption};
use coravel_catalog_state::{InternalCommand, OwnerRelease};
use coravel_protocol::command::{AdminCommand, Command, Precondition, Refusal};
use coravel_protocol::head::PlacementMap;
use coravel_protocol::query::Verdict;
use coravel_types::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::time::Instant;

const LEVEL: FeatureLevel = FeatureLevel::TICKETS_AND_LEASES;
const GROUPS: std::ops::Range<u16> = 0..12;

fn raise_level(catalog: &Catalog) {
    catalog
        .apply_internal(InternalCommand::RaiseFeatureLevel(LEVEL))
        .unwrap();
}

/// Returns a catalog with one segment in each group, and those segments. It is below `LEVEL`.
fn build_filled_catalog(nodes_per_operator: u32) -> (Harness, Vec<SegmentId>) {
    let mut harness = Harness::with_size(nodes_per_operator, GROUPS.end.into());
    let object = harness.build_object(&Vec::from_iter(GROUPS));
    harness
        .mutate_now(build_put("a", &object, Precondition::None))
        .unwrap();
    (harness, list_segments(&object.manifest).collect())
}

fn get_placement(catalog: &Catalog) -> PlacementMap {
    PlacementMap {
        map: ClusterMap::clone(&catalog.machine.get_map()),
        ..PlacementMap::default()
    }
}

fn adopt_placement(catalog: &Catalog, placement: &PlacementMap) -> Outcome {
    raise_level(catalog);
    if let Some(command) = plan_adoption(&catalog.machine, placement).unwrap()? {
        catalog.apply_internal(command).unwrap();
    }
    Ok(())
}

/// Restores `backup`, and adopts the map that `harness` had.
fn restore_and_adopt(harness: &Harness, backup: &[u8]) {
    let placement = get_placement(harness);
    harness.restore_backup(backup, 7);
    adopt_placement(harness, &placement).unwrap();
}

fn register_on_host(harness: &Harness, node: NodeId, host: &str) -> Outcome {
    let registration = NodeRegistration {
        host: host.into(),
        ..build_registration(node)
    };
    let command = Command::RegisterNode(Box::new(registration));
    let health = ClusterHealth {
        stable_nodes: [node].into(),
        ..ClusterHealth::default()
    };
    harness.apply_planned(Identity::Node(node), &command, &health)
}

fn list_stored_groups(map: &ClusterMap, node: NodeId) -> BTreeSet<u16> {
    let slot = map.get_grant(node.operator).unwrap().slot;
    let is_source = |&group: &u16| {
        map.list_sources(GroupId(group), slot)
            .any(|source| source == node)
    };
    GROUPS.filter(is_source).collect()
}

fn list_all_sources(map: &ClusterMap) -> Vec<Vec<NodeId>> {
    let positions = GROUPS.flat_map(|group| Slot::ALL.map(|slot| (GroupId(group), slot)));
    Vec::from_iter(positions.map(|(group, slot)| map.list_sources(group, slot).collect()))
}

fn release_previous_owners(harness: &Harness, mut is_released: impl FnMut() -> bool) {
    let map = harness.machine.get_map();
    let positions = map.previous_owners.keys().filter(|_| is_released());
    let releases = positions.map(|&(group, slot)| {
        let Assignment { owner, epoch } = map.get_assignment(group, slot).unwrap();
        OwnerRelease {
            group,
            owner,
            epoch,
            disk_incarnation: map.nodes[&owner].registration.disk_incarnation,
        }
    });
    let command = InternalCommand::ReleasePreviousOwners(releases.collect());
    harness.apply_internal(command).unwrap();
}

/// The catalog may refuse the change.
fn apply_random_change(harness: &Harness, random: &mut StdRng) {
    let map = harness.machine.get_map();
    let node = *map.nodes.keys().choose(random).unwrap();
    let host = format!("shared-{}", random.random_range(0..8));
    let revoke = |identity| AdminCommand::Revoke(Revocation::Identity(identity));
    let command = match random.random_range(0..9) {
        0 | 1 => {
            let node = build_node_id(node.operator.0, random.random_range(0..5));
            return drop(register_on_host(harness, node, &host));
        }
        2 => return release_previous_owners(harness, || random.random_bool(0.7)),
        3 => return harness.add_operator(map.membership.operators.len() as u32, None, 2),
        4 => AdminCommand::DrainNode { node },
        5 => AdminCommand::MarkNodeIn { node },
        // The harness queries verdicts as this node.
        6 if node == build_node_id(0, 0) => return,
        6 => revoke(Identity::Node(node)),
        7 => revoke(Identity::Gateway(GatewayId {
            hospital: HospitalId(2),
            index: random.random(),
        })),
        _ => {
            let slot = Slot::ALL.choose(random).unwrap().to_index();
            let new = map.membership.operators.keys().choose(random).unwrap();
            AdminCommand::ReplaceOperator {
                old: map.membership.slot_operators[slot].unwrap(),
                grant: build_grant(new.0, slot),
            }
        }
    };
    drop(harness.apply_admin(command));
}

/// Runs a new leader's monitor with one report of each node. Returns the operators in a rebuild.
fn report_watermarks(harness: &Harness, complete_through: CommitIndex) -> BTreeSet<OperatorId> {
    let (machine, now) = (&harness.machine, Instant::now());
    let mut monitor = Monitor::new(MonitorConfig::default(), machine, now).unwrap();
    let map = machine.get_map();
    for &node in map.nodes.keys() {
        let stream = monitor.handle_stream_opened(node, now);
        let report = build_report(&map, node, complete_through);
        monitor.handle_report(machine, node, stream, report, now);
    }
    for command in monitor
        .poll_commands(machine, now, harness.unix_ms)
        .unwrap()
    {
        harness.apply_internal(command).unwrap();
    }
    let operators = compute_status(&mut monitor, machine, now).operators;
    let is_rebuilding = |name: &str| {
        operators
            .iter()
            .any(|status| status.rebuilding && status.name == name)
    };
    let records = map.membership.operators.iter();
    records
        .filter_map(|(&id, record)| is_rebuilding(&record.name).then_some(id))
        .collect()
}

#[test]
fn restored_catalog_gets_every_source_and_no_index_of_the_lost_history() {
    let (mut move_count, mut replacement_count) = (0, 0);
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut harness, segments) = build_filled_catalog(2);
        for _ in 0..random.random_range(0..12) {
            apply_random_change(&harness, &mut random);
        }
        let backup = harness.export_snapshot();
        // The backup knows neither this hospital nor its lease.
        let mut writer = harness.catalog.open_lease(GatewayId {
            hospital: HospitalId(3),
            index: 0,
        });
        let lost_object = writer.build_manifest(&harness.machine.get_map(), &[0], 1000);
        for _ in 0..random.random_range(1..30) {
            apply_random_change(&harness, &mut random);
        }
        let placement = get_placement(&harness);
        harness.restore_backup(&backup, 7);
        let restored = harness.machine.get_map();
        adopt_placement(&harness, &placement).unwrap();

        let (map, lost) = (harness.machine.get_map(), &placement.map);
        let index = harness.machine.get_position().index;
        assert_eq!(
            list_all_sources(&map),
            list_all_sources(lost),
            "seed {seed}"
        );
        assert!(map.nodes.keys().eq(lost.nodes.keys()), "seed {seed}");
        for (&id, node) in &map.nodes {
            let mut expected = NodeRecord::clone(&lost.nodes[&id]);
            // A drain changes the state of a revoked node too.
            if map.is_revoked(Identity::Node(id)) && expected.state == NodeState::Draining {
                expected.state = node.state;
            }
            assert_eq!(**node, expected, "seed {seed}");
        }
        let (membership, expected) = (&map.membership, &lost.membership);
        assert_eq!(membership.slot_operators, expected.slot_operators);
        assert_eq!(membership.revocations, expected.revocations);
        assert!(membership.operators.keys().eq(expected.operators.keys()));
        assert!(
            membership
                .operators
                .values()
                .all(|record| record.granted_at <= index)
        );
        let sources = list_all_sources(&restored).into_iter();
        let assignments = restored
            .groups
            .iter()
            .flatten()
            .zip(map.groups.iter().flatten());
        for ((old, new), (old_assignment, assignment)) in
            sources.zip(list_all_sources(&map)).zip(assignments)
        {
            let expected = if old == new {
                old_assignment.epoch
            } else {
                index
            };
            assert_eq!(assignment.epoch, expected, "seed {seed}");
        }
        assert_eq!(
            plan_adoption(&harness.machine, &placement).unwrap(),
            Ok(None)
        );
        assert_eq!(
            harness.get_verdict(get_first_segment(&lost_object)),
            Verdict::Unknown
        );
        let manifest = harness.lookup_object("a").unwrap();
        assert!(list_segments(&manifest).eq(segments), "seed {seed}");

        // A move or a rebuild ends only when its owners have the segments of older assignments.
        let old_holders = restored.membership.slot_operators;
        let holders = membership.slot_operators.into_iter();
        let successors = BTreeSet::from_iter(
            holders
                .filter(|holder| !old_holders.contains(holder))
                .flatten(),
        );
        let rebuilding = report_watermarks(&harness, CommitIndex(0));
        assert!(rebuilding.is_superset(&successors), "seed {seed}");
        assert_eq!(
            harness.machine.get_map().previous_owners,
            map.previous_owners
        );
        report_watermarks(&harness, harness.machine.get_position().index);
        for (&(group, slot), nodes) in &harness.machine.get_map().previous_owners {
            let owner = map.get_owner(group, slot).unwrap();
            assert!(
                map.is_revoked(Identity::Node(owner)),
                "seed {seed}: {nodes:?}"
            );
        }
        move_count += map.previous_owners.len();
        replacement_count += successors.len();
        let map = harness.machine.get_map();
        harness.reopen_database();
        assert_eq!(harness.machine.get_map(), map);
    }
    assert!(
        move_count > 100 && replacement_count > 5,
        "{move_count} {replacement_count}"
    );
}

#[test]
fn host_of_an_absent_holder_receives_no_other_slot() {
    let (harness, _) = build_filled_catalog(1);
    let (backup, [holder, other]) = (
        harness.export_snapshot(),
        [0, 1].map(|operator| build_node_id(operator, 1)),
    );
    register_on_host(&harness, holder, "shared").unwrap();
    let stored_groups = list_stored_groups(&harness.machine.get_map(), holder);
    restore_and_adopt(&harness, &backup);
    register_on_host(&harness, other, "shared").unwrap();
    let groups = list_stored_groups(&harness.machine.get_map(), other);
    assert_eq!((stored_groups.len(), groups.len()), (6, 6));
    assert!(groups.is_disjoint(&stored_groups), "{groups:?}");
}

#[test]
fn drained_holder_cannot_move_to_the_host_of_another_slot() {
    let (harness, _) = build_filled_catalog(1);
    let (backup, holder) = (harness.export_snapshot(), build_node_id(0, 1));
    register_on_host(&harness, holder, "new").unwrap();
    harness
        .apply_admin(AdminCommand::DrainNode { node: holder })
        .unwrap();
    restore_and_adopt(&harness, &backup);
    let host = build_registration(build_node_id(1, 0)).host;
    assert_invalid(
        register_on_host(&harness, holder, &host),
        "holds another slot",
    );
}

#[test]
fn catalog_addresses_stay_and_revocations_are_merged() {
    let (harness, _) = build_filled_catalog(2);
    let set_hosts = |hosts: [u32; 2]| {
        let addresses = hosts.map(|host| (CatalogHostId(host), format!("host-{host}:7000")));
        let command = InternalCommand::SetCatalogAddresses(addresses.into());
        harness.apply_internal(command).unwrap();
    };
    let revoke_node = |node| {
        let revocation = Revocation::Identity(Identity::Node(node));
        harness
            .apply_admin(AdminCommand::Revoke(revocation))
            .unwrap();
    };
    let (backup, nodes) = (
        harness.export_snapshot(),
        [0, 1].map(|operator| build_node_id(operator, 0)),
    );
    set_hosts([0, 1]);
    revoke_node(nodes[0]);
    harness
        .apply_admin(AdminCommand::DrainNode { node: nodes[1] })
        .unwrap();
    let placement = get_placement(&harness);
    harness.restore_backup(&backup, 7);
    set_hosts([0, 2]);
    revoke_node(nodes[1]);
    harness.add_operator(6, None, 1);
    let restored = harness.machine.get_map();
    adopt_placement(&harness, &placement).unwrap();

    let map = harness.machine.get_map();
    assert_eq!(
        map.membership.catalog_addresses,
        restored.membership.catalog_addresses
    );
    assert_eq!(map.membership.feature_level, LEVEL);
    assert!(map.nodes.contains_key(&build_node_id(6, 0)));
    for node in nodes {
        assert!(map.is_revoked(Identity::Node(node)));
        assert_eq!(map.nodes[&node].state, NodeState::Out);
        assert_eq!(list_stored_groups(&map, node), [].into());
    }
}

#[test]
fn map_that_the_backup_includes_undoes_no_later_release() {
    let (harness, _) = build_filled_catalog(2);
    let node = build_node_id(0, 0);
    harness
        .apply_admin(AdminCommand::DrainNode { node })
        .unwrap();
    let placement = get_placement(&harness);
    release_previous_owners(&harness, || true);
    harness.restore_backup(&harness.export_snapshot(), 7);
    adopt_placement(&harness, &placement).unwrap();
    assert_eq!(harness.machine.get_map().previous_owners, [].into());
}

#[test]
fn map_of_another_history_with_the_version_of_the_backup_is_adopted() {
    let (harness, _) = build_filled_catalog(2);
    let image = harness.export_snapshot();
    let [placement, replaced] = [0, 1].map(|index| {
        harness.machine.import_snapshot(&image[..]).unwrap();
        let node = build_node_id(0, index);
        harness
            .apply_admin(AdminCommand::DrainNode { node })
            .unwrap();
        get_placement(&harness)
    });
    assert_eq!(placement.map.version, replaced.map.version);
    harness.restore_backup(&harness.export_snapshot(), 7);
    adopt_placement(&harness, &placement).unwrap();
    let map = harness.machine.get_map();
    assert_eq!(list_all_sources(&map), list_all_sources(&placement.map));
}

#[test]
fn backup_from_before_the_first_placement_gets_the_groups() {
    let mut placement = get_placement(&build_filled_catalog(2).0);
    placement.allow_shared_hosts = true;
    let directory = tempfile::tempdir().unwrap();
    let catalog = Catalog::open(&directory.path().join("catalog"), CACHE_SIZE_BYTES);
    adopt_placement(&catalog, &placement).unwrap();
    let map = catalog.machine.get_map();
    assert_eq!(list_all_sources(&map), list_all_sources(&placement.map));
    assert!(catalog.machine.allows_shared_hosts());
}

#[test]
fn incompatible_map_is_refused_and_changes_nothing() {
    let harness = Harness::with_level(LEVEL);
    let expected = harness.machine.get_map();
    let other_count = get_placement(&Harness::with_size(1, 7));
    assert_invalid(adopt_placement(&harness, &other_count), "has 7 groups");
    let mut placement = get_placement(&harness);
    placement.map.membership.feature_level = FeatureLevel(u32::MAX);
    assert_invalid(adopt_placement(&harness, &placement), "install a release");
    let mut placement = get_placement(&harness);
    let record = placement.map.membership.operators.get_mut(&OperatorId(0));
    record.unwrap().grant = Some(build_grant(0, 1));
    assert_invalid(adopt_placement(&harness, &placement), "operator 0 has slot");
    assert_eq!(harness.machine.get_map(), expected);
}

#[test]
fn logged_adoption_needs_its_level_its_base_and_registered_sources() {
    let (harness, _) = build_filled_catalog(1);
    let (backup, node) = (harness.export_snapshot(), build_node_id(0, 1));
    register_on_host(&harness, node, "new").unwrap();
    let mut placement = get_placement(&harness);
    harness.restore_backup(&backup, 7);
    let plan = |placement: &_| {
        plan_adoption(&harness.machine, placement)
            .unwrap()
            .unwrap()
            .unwrap()
    };
    let outdated = plan(&placement);
    assert!(harness.apply_internal(outdated.clone()).is_err());
    raise_level(&harness);
    assert_eq!(harness.apply_internal(outdated), Err(Refusal::Conflict));
    placement.map.nodes.remove(&node);
    assert_invalid(
        harness.apply_internal(plan(&placement)),
        "unregistered node",
    );
}

#[test]
fn periodic_rebalancing_converges() {
    let mut changed_count = 0;
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let (harness, _) = build_filled_catalog(2);
        raise_level(&harness);
        for _ in 0..30 {
            apply_random_change(&harness, &mut random);
        }
        let list_owners = || {
            let map = harness.machine.get_map();
            Vec::from_iter(
                map.groups
                    .iter()
                    .flatten()
                    .map(|assignment| assignment.owner),
            )
        };
        let initial_owners = list_owners();
        crate::placement::run_monitor(&harness, &[]);
        crate::placement::run_monitor(&harness, &[]);
        changed_count += usize::from(list_owners() != initial_owners);
        let map = harness.machine.get_map();
        crate::placement::run_monitor(&harness, &[]);
        assert_eq!(harness.machine.get_map().groups, map.groups, "seed {seed}");
    }
    assert!(changed_count > 0);
}
