//! Fixtures shared by the unit tests.

use coravel_types::{Assignment, ClusterMap, CommitIndex, NodeId, OperatorId};

pub fn build_node(operator: u32, index: u32) -> NodeId {
    NodeId {
        operator: OperatorId(operator),
        index,
    }
}

/// Returns a map in which slot `s` of group `g` is owned by node `g` of operator `s`.
pub fn build_map(group_count: u32) -> ClusterMap {
    let build_group = |index| {
        std::array::from_fn(|slot| Assignment {
            owner: build_node(slot as u32, index),
            epoch: CommitIndex(1),
        })
    };
    ClusterMap {
        groups: (0..group_count).map(build_group).collect(),
        ..ClusterMap::default()
    }
}
