//! The cluster map's deltas, and the identities in them.

use super::Upgrade;
use bytes::Bytes;
use coravel_types::{
    self as live, CatalogHostId, CatalogIncarnation, ClusterId, CommitIndex, DiskIncarnation,
    GatewayId, GroupId, HospitalId, NodeId, OperatorId, Slot,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

type Changes<K, V> = Vec<(K, Option<V>)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CertificateChain(Vec<Bytes>);

impl Upgrade for CertificateChain {
    type Current = live::CertificateChain;

    fn upgrade(self) -> Self::Current {
        live::CertificateChain(self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RevocationSet(Vec<Revocation>);

impl Upgrade for RevocationSet {
    type Current = BTreeSet<live::Revocation>;

    fn upgrade(self) -> Self::Current {
        self.0.upgrade().into_iter().collect()
    }
}

define_frozen! {
    enum Identity => live::Identity {
        Admin,
        Catalog(host: CatalogHostId),
        Gateway(gateway: GatewayId),
        Node(node: NodeId),
    }

    enum Revocation => live::Revocation {
        Identity(identity: Identity),
        Operator(operator: OperatorId),
        Hospital(hospital: HospitalId),
    }

    struct SlotGrant => live::SlotGrant {
        cluster: ClusterId,
        operator: OperatorId,
        slot: Slot,
        signature: Bytes,
    }

    struct MapVersion => live::MapVersion {
        incarnation: CatalogIncarnation,
        index: CommitIndex,
    }

    struct OperatorRecord => live::OperatorRecord {
        name: String,
        grant: Option<SlotGrant>,
        granted_at: CommitIndex,
    }

    enum NodeState => live::NodeState { In, Draining, Out }

    struct NodeRegistration => live::NodeRegistration {
        address: String,
        host: String,
        capacity_bytes: u64,
        disk_incarnation: DiskIncarnation,
        certificate_chain: CertificateChain,
    } with { mount_point: None, unassigned_groups: None }

    struct NodeRecord => live::NodeRecord {
        registration: NodeRegistration,
        state: NodeState,
    } with { approved_bytes: None }

    struct Assignment => live::Assignment {
        owner: NodeId,
        epoch: CommitIndex,
    }

    struct Membership => live::Membership {
        operators: BTreeMap<OperatorId, OperatorRecord>,
        slot_operators: [Option<OperatorId>; 6],
        catalog_addresses: BTreeMap<CatalogHostId, String>,
        revocations: RevocationSet,
    } with {
        former_catalog_hosts: BTreeSet::new(),
        catalog_successors: None,
        signed_revocations: BTreeSet::new(),
        feature_level: live::FeatureLevel::INITIAL
    }

    struct MapDelta => live::MapDelta {
        base: MapVersion,
        version: MapVersion,
        membership: Option<Membership>,
        nodes: Changes<NodeId, NodeRecord>,
        groups: Vec<(GroupId, [Assignment; 6])>,
        previous_owners: Changes<(GroupId, Slot), Vec<NodeId>>,
    }
}
