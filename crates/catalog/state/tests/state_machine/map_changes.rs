//! What apply does with the leader's decisions, whichever release made them.

use crate::harness::*;
use coravel_catalog_controller::Monitor;
use coravel_catalog_state::{InternalCommand, Limits, MapChange};
use coravel_protocol::command::*;
use coravel_types::*;
use std::sync::Arc;
use std::time::Instant;

const FIRST_KEY: (GroupId, Slot) = (GroupId(0), Slot::ALL[0]);

fn build_change(harness: &Harness, edit: impl FnOnce(&mut ClusterMap)) -> InternalCommand {
    let base = harness.machine.get_map();
    let mut map = ClusterMap::clone(&base);
    edit(&mut map);
    InternalCommand::ChangeMap(Box::new(MapChange {
        delta: base.compute_delta(&map),
        allow_shared_hosts: false,
    }))
}

/// Gives slot 0 of group 0 to another node of its operator.
fn move_first_group(map: &mut ClusterMap) -> NodeId {
    let assignment = &mut map.groups[0][0];
    map.previous_owners
        .insert(FIRST_KEY, vec![assignment.owner]);
    assignment.owner.index = (assignment.owner.index + 1) % 3;
    assignment.owner
}

#[test]
fn change_applies_once_and_takes_its_epoch_from_the_log() {
    let mut harness = Harness::new();
    let base = harness.machine.get_map();
    let change = build_change(&harness, |map| _ = move_first_group(map));
    harness.put_object("committed after the plan");
    harness.apply_internal(change.clone()).unwrap();
    let (map, index) = (
        harness.machine.get_map(),
        harness.machine.get_position().index,
    );
    assert_ne!(map.groups[0][0].owner, base.groups[0][0].owner);
    assert_eq!((map.groups[0][0].epoch, map.version.index), (index, index));
    assert_eq!(map.groups[1..], base.groups[1..]);
    assert_eq!(harness.apply_internal(change), Err(Refusal::Conflict));
    harness.reopen_database();
    assert_eq!(harness.machine.get_map(), map);
}

#[test]
fn change_that_breaks_an_invariant_is_refused() {
    type Edit = fn(&mut ClusterMap);
    let edits: [(Edit, &str); _] = [
        (|map| map.groups.push(map.groups[0]), "group count"),
        (|map| map.groups[0].swap(0, 1), "another operator"),
        (|map| _ = map.nodes.pop_first(), "removes a node"),
        (|map| map.membership = Membership::default(), "revocation"),
        (|map| _ = map.membership.operators.pop_first(), "slot grant"),
        (
            |map| map.membership.slot_operators.swap(0, 1),
            "without its grant",
        ),
        (
            |map| {
                move_first_group(map);
                map.previous_owners.clear();
            },
            "without a release",
        ),
        (
            |map| {
                move_first_group(map);
                map.groups[0][0].owner.index = 9;
            },
            "unregistered",
        ),
        (
            |map| {
                let owner = move_first_group(map);
                let host = map.nodes[&map.groups[0][1].owner].registration.host.clone();
                Arc::make_mut(map.nodes.get_mut(&owner).unwrap())
                    .registration
                    .host = host;
            },
            "two slots",
        ),
    ];
    let harness = Harness::new();
    let revocation = Revocation::Hospital(HospitalId(9));
    harness
        .apply_admin(AdminCommand::Revoke(revocation))
        .unwrap();
    let base = harness.machine.get_map();
    for (edit, expected_text) in edits {
        assert_invalid(
            harness.apply_internal(build_change(&harness, edit)),
            expected_text,
        );
        assert_eq!(harness.machine.get_map(), base);
    }
}

#[test]
fn logged_limits_hold_until_a_leader_logs_its_own() {
    let mut harness = Harness::new();
    let limits = Limits {
        max_buckets_per_hospital: 1,
        ..Limits::CURRENT
    };
    harness
        .apply_internal(InternalCommand::SetLimits(limits))
        .unwrap();
    harness.reopen_database();
    let operation = Operation::CreateBucket {
        bucket: "second".into(),
        created_unix_ms: 0,
    };
    assert_invalid(
        harness.mutate_now(operation.clone()),
        "already has 1 buckets",
    );
    let now = Instant::now();
    let mut monitor = Monitor::new(Default::default(), &harness.machine, now).unwrap();
    for command in monitor.poll_commands(&harness.machine, now, 0).unwrap() {
        harness.apply_internal(command).unwrap();
    }
    harness.mutate_now(operation).unwrap();
}
