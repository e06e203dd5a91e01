//! Has a process of its own, because other tests would change the size of the address space.

use coravel_runtime::{Buffer, PlaintextBuffer};
use std::collections::BTreeSet;

fn read_mapped_page_count() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap();
    text.split(' ').next().unwrap().parse().unwrap()
}

#[test]
fn growing_pools_map_memory_once_for_many_buffers() {
    const BUFFER_SIZE: usize = 256 << 10;
    let (mut buffers, mut page_counts) = (Vec::new(), BTreeSet::new());
    for _ in 0..300 {
        buffers.push((
            Buffer::allocate(BUFFER_SIZE),
            Buffer::allocate_page_aligned(BUFFER_SIZE),
            PlaintextBuffer::allocate(BUFFER_SIZE),
        ));
        page_counts.insert(read_mapped_page_count());
    }
    let change_count = page_counts.len();
    assert!(
        change_count <= 10,
        "the address space grew {change_count} times for 900 buffers"
    );
}
