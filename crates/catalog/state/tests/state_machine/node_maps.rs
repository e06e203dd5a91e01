//! Node maps and the parts of the placement map, through changes of the whole map.

use crate::fixture::*;
use crate::harness::*;
use crate::placement::run_monitor;
use coravel_protocol::command::AdminCommand;
use coravel_protocol::head::{PlacementMap, PlacementUpdate};
use coravel_protocol::placement_parts::{PlacementParts, list_fingerprints};
use coravel_protocol::roster::{Roster, Rosters};
use coravel_types::tagged::encode_value;
use coravel_types::*;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Returns the maps of a growth, a drain, a release, a replacement and a revocation.
fn record_maps() -> Vec<Arc<ClusterMap>> {
    let harness = Harness::with_size(8, 64);
    let [added, drained] = [8, 0].map(|index| build_node_id(0, index));
    let revocation = Revocation::Identity(Identity::Node(build_node_id(2, 0)));
    let registration = NodeRegistration {
        certificate_chain: CertificateChain(vec!["node".into(), "operator".into()]),
        ..build_registration(added)
    };
    let steps: [&dyn Fn(); _] = [
        &|| harness.register_node(added, registration.clone()),
        &|| {
            harness
                .apply_admin(AdminCommand::DrainNode { node: drained })
                .unwrap()
        },
        &|| run_monitor(&harness, &[]),
        &|| harness.add_operator(6, None, 3),
        &|| harness.replace_operator(1, 6, 1).unwrap(),
        &|| {
            harness
                .apply_admin(AdminCommand::Revoke(revocation))
                .unwrap()
        },
        &|| run_monitor(&harness, &[]),
    ];
    let mut maps = vec![harness.machine.get_map()];
    for step in steps {
        step();
        maps.push(harness.machine.get_map());
    }
    maps
}

#[test]
fn node_map_has_exactly_the_stored_groups_and_those_of_which_the_node_was_a_source() {
    let maps = record_maps();
    let changes =
        Vec::from_iter(maps.windows(2).map(|pair| {
            ChangedKeys::from_delta(&pair[0].compute_delta(&pair[1]), &pair[0], &pair[1])
        }));
    for &node in maps.last().unwrap().nodes.keys() {
        for changes_per_delta in [1, 3] {
            let (mut expected_groups, mut stored) =
                (BTreeSet::from([GroupId(9)]), GroupSet::default());
            stored.extend([GroupId(9), GroupId(64)]);
            let mut filter = NodeMapFilter::new(node, stored);
            let mut node_map = filter.build_map(&maps[0]);
            for (index, map) in maps.iter().enumerate() {
                expected_groups.extend(map.list_groups().map(|(group, _)| group).filter(
                    |&group| {
                        Slot::ALL
                            .iter()
                            .any(|&slot| map.list_sources(group, slot).any(|id| id == node))
                    },
                ));
                if index == 0 || index % changes_per_delta != 0 {
                    continue;
                }
                let delta = filter.build_delta(&changes[index - changes_per_delta..index], map);
                node_map.apply_delta(delta).unwrap();
                assert_eq!(node_map, filter.clone().build_map(map));
                let groups = node_map.list_groups().map(|(group, _)| group);
                assert_eq!(BTreeSet::from_iter(groups), expected_groups);
                for (&group, slot) in expected_groups
                    .iter()
                    .flat_map(|group| Slot::ALL.map(|slot| (group, slot)))
                {
                    assert!(
                        node_map
                            .list_sources(group, slot)
                            .eq(map.list_sources(group, slot))
                    );
                    assert_eq!(
                        node_map.get_assignment(group, slot),
                        map.get_assignment(group, slot)
                    );
                }
                assert_eq!(node_map.nodes.get(&node), map.nodes.get(&node));
            }
        }
    }
}

#[test]
fn first_map_of_an_empty_node_has_the_groups_of_which_it_is_an_owner_or_a_previous_owner() {
    let maps = record_maps();
    assert!(maps.iter().any(|map| !map.previous_owners.is_empty()));
    for map in maps {
        for &node in map.nodes.keys() {
            let is_source = |&group: &GroupId| {
                Slot::ALL
                    .iter()
                    .any(|&slot| map.list_sources(group, slot).any(|id| id == node))
            };
            let expected_groups = map.list_groups().map(|(group, _)| group).filter(is_source);
            let node_map = NodeMapFilter::new(node, GroupSet::default()).build_map(&map);
            let groups = node_map.list_groups().map(|(group, _)| group);
            assert_eq!(Vec::from_iter(groups), Vec::from_iter(expected_groups));
        }
    }
}

/// Returns the encoding of `map`, and the size of the update from `stored` to it.
fn update_placement(stored: &[u8], map: &ClusterMap, previous: &ClusterMap) -> (Vec<u8>, usize) {
    let (current, next) = (Roster::from_map(previous), Roster::from_map(map));
    let next = Some(next).filter(|next| *next != current);
    let expected = PlacementMap {
        map: map.clone(),
        rosters: Rosters { current, next },
        allow_shared_hosts: true,
    };
    let parts = PlacementParts::new(map, &expected.rosters, true);
    let update = PlacementUpdate::Parts(parts.build_update(&list_fingerprints(stored)));
    let size = encode_value(&update).len();
    let digest = PlacementMap::compute_digest(&parts.to_encoding());
    let encoding = update.build_encoding(stored, digest).unwrap();
    for encoding in [&encoding[..], &encode_value(&expected)] {
        assert_eq!(
            PlacementMap::from_encoding(encoding).as_ref(),
            Some(&expected)
        );
    }
    (encoding.into(), size)
}

#[test]
fn parts_reproduce_each_placement_map_from_the_previous_one() {
    let maps = record_maps();
    let mut stored = encode_value(&PlacementMap::default());
    for pair in maps.windows(2) {
        (stored, _) = update_placement(&stored, &pair[1], &pair[0]);
    }
    let parts = PlacementParts::new(&maps[0], &Rosters::default(), false);
    let digest = PlacementMap::compute_digest(&parts.to_encoding());
    let update = PlacementUpdate::Parts(parts.build_update(&list_fingerprints(&stored)));
    assert_eq!(update.build_encoding(&[], digest), None);
}

#[test]
fn replacement_among_996_nodes_sends_each_node_less_than_a_tenth_of_the_whole_deltas() {
    let harness = Harness::with_size(166, 16_384);
    harness.add_operator(6, None, 166);
    let older = harness.machine.get_map();
    harness.replace_operator(0, 6, 0).unwrap();
    let newer = harness.machine.get_map();
    let delta = older.compute_delta(&newer);
    let mut filter = NodeMapFilter::new(build_node_id(1, 0), GroupSet::default());
    filter.build_map(&older);
    let node_delta = filter.build_delta([&ChangedKeys::from_delta(&delta, &older, &newer)], &newer);
    let (stored, _) = update_placement(&[], &older, &older);
    let sizes = [
        encode_value(&node_delta).len(),
        update_placement(&stored, &newer, &older).1,
    ];
    let whole_size = 2 * encode_value(&delta).len();
    assert!(
        10 * (sizes[0] + sizes[1]) < whole_size,
        "sizes={sizes:?} whole_size={whole_size}"
    );
}
