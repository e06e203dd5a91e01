//! A cluster for unit tests, in which operator `n` has slot `n`.

use coravel_types::{
    Assignment, ClusterMap, CommitIndex, Digest, Geometry, NodeId, OperatorId, SegmentDescriptor,
    SegmentId,
};

pub fn get_node(slot_index: u32) -> NodeId {
    NodeId {
        operator: OperatorId(slot_index),
        index: 0,
    }
}

pub fn build_map() -> ClusterMap {
    let assign_slot = |index| Assignment {
        owner: get_node(index as u32),
        epoch: CommitIndex(1),
    };
    ClusterMap {
        groups: vec![std::array::from_fn(assign_slot); 100],
        ..ClusterMap::default()
    }
}

pub fn build_segment() -> SegmentDescriptor {
    SegmentDescriptor {
        id: SegmentId::from_bytes([0; SegmentId::SIZE]),
        geometry: Geometry::from_sizes(4096, 10_000, 100).unwrap(),
        digest_root: Digest([0; 32]),
    }
}
