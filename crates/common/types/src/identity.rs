//! Certified identities and the signed statements that bind them.

use crate::{CatalogHostId, ClusterId, GatewayId, HospitalId, NodeId, OperatorId, Slot};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The subject of a certificate chain that leads to the Trust's root key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Identity {
    Admin,
    Catalog(CatalogHostId),
    Gateway(GatewayId),
    Node(NodeId),
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Admin => formatter.write_str("admin"),
            Self::Catalog(host) => write!(formatter, "catalog {host}"),
            Self::Gateway(gateway) => write!(formatter, "gateway {gateway}"),
            Self::Node(node) => write!(formatter, "node {node}"),
        }
    }
}

/// Identities that every role refuses, permanently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Revocation {
    Identity(Identity),
    Operator(OperatorId),
    Hospital(HospitalId),
}

impl Revocation {
    pub fn covers_identity(self, identity: Identity) -> bool {
        match (self, identity) {
            (Self::Identity(revoked), _) => revoked == identity,
            (Self::Operator(operator), Identity::Node(node)) => node.operator == operator,
            (Self::Hospital(hospital), Identity::Gateway(gateway)) => gateway.hospital == hospital,
            _ => false,
        }
    }
}

/// DER certificates, leaf first, without the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateChain(pub Vec<Bytes>);

/// A node's certified X25519 public key, from which repair masks are derived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MaskPublicKey(pub [u8; 32]);

/// The Trust's statement that `operator` is bound to `slot` for life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotGrant {
    pub cluster: ClusterId,
    pub operator: OperatorId,
    pub slot: Slot,
    /// The root key's signature over the other fields.
    pub signature: Bytes,
}
