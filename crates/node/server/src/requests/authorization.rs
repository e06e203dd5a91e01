//! Who may read and write a projection (I2, I7). This module performs no I/O.
//!
//! Identities come from certificates, and slots from grants that the Trust's root key signed.

use coravel_protocol::node::NodeFailure;
use coravel_types::{ClusterMap, Identity, NodeId, ProjectionHeader, SegmentId, Slot};

pub fn deny_request(reason: impl ToString) -> NodeFailure {
    NodeFailure::PermissionDenied {
        reason: reason.to_string(),
    }
}

/// Permits only a gateway of the segment's hospital.
pub fn check_hospital(caller: Identity, segment: SegmentId) -> Result<(), NodeFailure> {
    match caller {
        Identity::Gateway(gateway) if gateway.hospital == segment.hospital => Ok(()),
        _ => Err(deny_request(format!(
            "{caller} is not a gateway of hospital {}",
            segment.hospital
        ))),
    }
}

/// Permits `node`, whose certified slot is `slot`, to receive the projection of `header`: as the
/// destination of an upload, or as the caller of a read.
pub fn check_recipient(
    map: &ClusterMap,
    node: NodeId,
    slot: Slot,
    header: ProjectionHeader,
) -> Result<(), NodeFailure> {
    let group = header.segment.group;
    if slot != header.slot {
        let reason = format!("node {node} has slot {slot}, not slot {}", header.slot);
        return Err(deny_request(reason));
    }
    match map.get_owner(group, slot) == Some(node) {
        true => Ok(()),
        false => Err(deny_request(format!(
            "node {node} does not own group {group}"
        ))),
    }
}
