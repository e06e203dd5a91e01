//! Expected failures, which the README's known issues describe.

use crate::harness::{Harness, build_delete};
use coravel_protocol::command::Precondition;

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
