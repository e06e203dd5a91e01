//! Who may send which request (I2, I7). A request takes no permit before it is authorized (I17).
//!
//! Identities come from certificates, and slots from grants that the Trust's root key signed.

use super::revocation_age::check_revocation_age;
use crate::context::NodeContext;
use coravel_protocol::node::{NodeFailure, NodeRequest};
use coravel_types::{
    Assignment, ClusterMap, GroupId, Identity, NodeId, ProjectionHeader, SegmentId, Slot,
};

pub async fn authorize_request(
    context: &NodeContext,
    caller: Identity,
    request: &NodeRequest,
) -> Result<(), NodeFailure> {
    let wait_for_map = |version| context.map_waiter.wait_for_map(caller, version);
    let get_slot = |node: NodeId| {
        context
            .view
            .get_certified_slot(node.operator)
            .map_err(deny_request)
    };
    match (request, caller) {
        (NodeRequest::Probe, _)
        | (
            NodeRequest::Scrub
            | NodeRequest::Revoke(_)
            | NodeRequest::FindSlotGrant(_)
            | NodeRequest::FindProjections { .. },
            Identity::Admin,
        )
        | (NodeRequest::RelayRevocations, Identity::Gateway(_)) => Ok(()),
        _ if let Err(failure) = check_revocation_age(context, caller) => Err(failure),
        (NodeRequest::ConfirmSweep { .. }, Identity::Gateway(_)) => Ok(()),
        (NodeRequest::EraseProjections { segments }, Identity::Gateway(_)) => segments
            .iter()
            .try_for_each(|segment| check_hospital(caller, *segment)),
        (
            NodeRequest::RelayRevocations
            | NodeRequest::ConfirmSweep { .. }
            | NodeRequest::EraseProjections { .. },
            _,
        ) => Err(deny_request(format!("{caller} is not a gateway"))),
        (
            &NodeRequest::PutProjection {
                header,
                map_version,
                ..
            },
            _,
        ) => {
            check_hospital(caller, header.segment)?;
            let map = wait_for_map(map_version).await?;
            if crate::registration::is_listed_on_other_host(context, &map) {
                let reason = format!("the node is not registered on host {:?}", context.host);
                return Err(NodeFailure::Unavailable { reason });
            }
            check_recipient(&map, context.id, get_slot(context.id)?, header)
        }
        (
            &NodeRequest::ReadProjection {
                header,
                map_version,
                ..
            },
            Identity::Node(node),
        ) => {
            let map = wait_for_map(map_version).await?;
            check_recipient(&map, node, get_slot(node)?, header)
        }
        // A gateway's right does not depend on the map, so its reads never wait for the catalog.
        (NodeRequest::ReadProjection { header, .. }, _) => check_hospital(caller, header.segment),
        (NodeRequest::CheckProjection { segment }, _) => check_hospital(caller, *segment),
        (NodeRequest::VerifyProjection { segment }, Identity::Node(node)) => check_owner(
            &context.view.get_map(),
            node,
            get_slot(node)?,
            segment.group,
        ),
        (NodeRequest::StatProjections { segments }, _) => segments
            .iter()
            .try_for_each(|segment| check_hospital(caller, *segment)),
        (
            &NodeRequest::ConfirmProjections {
                group,
                epoch,
                ref headers,
                map_version,
            },
            Identity::Node(node),
        ) => {
            let map = wait_for_map(map_version).await?;
            let assignment = Assignment {
                owner: context.id,
                epoch,
            };
            let slot = get_slot(context.id)?;
            if get_slot(node)? != slot {
                return Err(deny_request(format!(
                    "node {node} does not have slot {slot}"
                )));
            }
            check_assignment(&map, group, slot, assignment, headers)
        }
        (
            NodeRequest::Scrub
            | NodeRequest::Revoke(_)
            | NodeRequest::FindSlotGrant(_)
            | NodeRequest::FindProjections { .. },
            _,
        ) => Err(deny_request(format!("{caller} is not an administrator"))),
        (NodeRequest::ConfirmProjections { .. } | NodeRequest::VerifyProjection { .. }, _) => {
            Err(deny_request(format!("{caller} is not a node")))
        }
        (NodeRequest::RepairBatch(_), _) => {
            unreachable!("the chain authorizes repair requests")
        }
    }
}

pub fn deny_request(reason: impl ToString) -> NodeFailure {
    NodeFailure::PermissionDenied {
        reason: reason.to_string(),
    }
}

/// Permits only a gateway of the segment's hospital.
fn check_hospital(caller: Identity, segment: SegmentId) -> Result<(), NodeFailure> {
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
fn check_recipient(
    map: &ClusterMap,
    node: NodeId,
    slot: Slot,
    header: ProjectionHeader,
) -> Result<(), NodeFailure> {
    if slot != header.slot {
        let reason = format!("node {node} has slot {slot}, not slot {}", header.slot);
        return Err(deny_request(reason));
    }
    check_owner(map, node, slot, header.segment.group)
}

fn check_owner(
    map: &ClusterMap,
    node: NodeId,
    slot: Slot,
    group: GroupId,
) -> Result<(), NodeFailure> {
    if map.get_owner(group, slot) == Some(node) {
        Ok(())
    } else {
        Err(deny_request(format!(
            "node {node} does not own group {group}"
        )))
    }
}

/// Permits a confirmation of `headers` only under the assignment that the caller expects.
fn check_assignment(
    map: &ClusterMap,
    group: GroupId,
    slot: Slot,
    expected: Assignment,
    headers: &[ProjectionHeader],
) -> Result<(), NodeFailure> {
    let actual = map.get_assignment(group, slot);
    if actual != Some(expected) {
        let reason = format!("group {group} has assignment {actual:?}, expected {expected:?}");
        return Err(deny_request(reason));
    }
    match headers
        .iter()
        .find(|header| (header.segment.group, header.slot) != (group, slot))
    {
        Some(header) => Err(deny_request(format!(
            "{header:?} is not of group {group} and slot {slot}"
        ))),
        None => Ok(()),
    }
}
