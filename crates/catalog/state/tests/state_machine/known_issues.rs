//! Expected failures, which `docs/known-issues.md` describes.

use crate::harness::Harness;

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
