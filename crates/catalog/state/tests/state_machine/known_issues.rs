//! Expected failures, which the README's known issues describe.

use crate::harness::{Harness, build_delete};
use coravel_catalog_state::{InternalCommand, Limits};
use coravel_protocol::command::{Operation, Precondition};
use coravel_protocol::query::{IndexCursor, ListGroupChanges, TypedQuery};
use coravel_types::{GroupId, Identity};

#[test]
#[should_panic = "known issue"]
fn closed_leases_do_not_grow_the_state() {
    let mut harness = Harness::new();
    let [first_size, second_size] = [(); 2].map(|()| {
        (0..100).for_each(|_| harness.rotate_lease());
        harness.trim_tables();
        harness.export_snapshot().len()
    });
    assert!(
        second_size < first_size + 1000,
        "known issue: 100 closed leases grew the state from {first_size} to {second_size} bytes"
    );
}

#[test]
#[should_panic = "known issue"]
fn deletion_of_many_objects_supersedes_a_bounded_number_of_segments() {
    let mut harness = Harness::new();
    let limits = Limits {
        max_upload_segment_count: 4,
        ..Limits::CURRENT
    };
    (harness.apply_internal(InternalCommand::SetLimits(limits))).unwrap();
    let keys = Vec::from_iter((0..20).map(|number| format!("scan{number}")));
    keys.iter().for_each(|key| drop(harness.put_object(key)));
    let mut deletion = build_delete(&keys[0], Precondition::None);
    if let Operation::DeleteObjects { keys: deleted, .. } = &mut deletion {
        *deleted = keys.clone();
    }
    harness.mutate_now(deletion).unwrap();
    let query = ListGroupChanges {
        incarnation: harness.machine.get_position().incarnation,
        cursors: vec![(GroupId(0), IndexCursor::default())],
        max_count: 1,
    };
    let response = harness
        .machine
        .run_query(Identity::Node(harness.get_owner(0, 0)), &query.into());
    let changes = ListGroupChanges::decode_response(&response.unwrap().unwrap()).unwrap();
    let live_count = changes.pages.first().map_or(0, |page| page.live_count);
    let superseded_count = keys.len() - live_count as usize;
    assert!(
        superseded_count <= limits.max_upload_segment_count,
        "known issue: one command superseded {superseded_count} segments"
    );
}

#[test]
#[should_panic = "known issue"]
fn deletion_of_long_keys_frees_their_rows() {
    let mut harness = Harness::new();
    let keys = Vec::from_iter((0..20).map(|number| format!("{number:01000}")));
    keys.iter().for_each(|key| drop(harness.put_object(key)));
    for key in &keys {
        (harness.mutate_now(build_delete(key, Precondition::None))).unwrap();
    }
    let freed_bytes = harness.machine.get_freed_bytes();
    assert!(
        freed_bytes > 20_000,
        "known issue: the markers leave only {freed_bytes} bytes freed"
    );
}
