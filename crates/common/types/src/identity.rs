//! Certified identities and the signed statements that bind them.

use crate::tagged;
use crate::{CatalogHostId, ClusterId, GatewayId, HospitalId, NodeId, OperatorId, Slot};
use bytes::Bytes;
use minicbor::bytes::{ByteSlice, ByteVec};
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The index under which an operator's or hospital's own key acts. No process has it.
pub const AUTHORITY_INDEX: u32 = u32::MAX;

/// The subject of a certificate chain that leads to the Trust's root key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(flat)]
pub enum Identity {
    #[n(0)]
    Admin,
    #[n(1)]
    Catalog(#[n(0)] CatalogHostId),
    #[n(2)]
    Gateway(#[n(0)] GatewayId),
    #[n(3)]
    Node(#[n(0)] NodeId),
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

/// Identities or a key that every role refuses, permanently.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(flat)]
pub enum Revocation {
    #[n(0)]
    Identity(#[n(0)] Identity),
    #[n(1)]
    Operator(#[n(0)] OperatorId),
    #[n(2)]
    Hospital(#[n(0)] HospitalId),
    /// Every certificate chain that has this key. Its party can continue under another key.
    #[n(3)]
    Key(#[n(0)] PublicKey),
}

/// A revocation that anyone can pass on, and only the Trust can make.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct SignedRevocation {
    #[n(0)]
    pub revocation: Revocation,
    /// The root key's signature over the cluster ID and `revocation`.
    #[cbor(n(1), with = "tagged::bytes")]
    pub signature: Bytes,
}

/// The Ed25519 key of a certificate. Its text form is hexadecimal.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
#[serde(transparent)]
pub struct PublicKey(
    #[cbor(n(0), with = "minicbor::bytes")]
    #[serde(with = "hex")]
    pub [u8; 32],
);

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::str::FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CertificateChain(pub Vec<Bytes>);

impl<C> Encode<C> for CertificateChain {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder
            .encode(
                self.0
                    .iter()
                    .map(|der| <&ByteSlice>::from(&der[..]))
                    .collect::<Vec<_>>(),
            )?
            .ok()
    }
}

impl<C> Decode<'_, C> for CertificateChain {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let certificates: Vec<ByteVec> = decoder.decode()?;
        Ok(Self(
            certificates
                .into_iter()
                .map(|der| Vec::from(der).into())
                .collect(),
        ))
    }
}

/// A node's certified X25519 public key, from which repair masks are derived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct MaskPublicKey(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

/// The Trust's statement that `operator` is bound to `slot` for life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SlotGrant {
    #[n(0)]
    pub cluster: ClusterId,
    #[n(1)]
    pub operator: OperatorId,
    #[n(2)]
    pub slot: Slot,
    /// The root key's signature over the other fields.
    #[cbor(n(3), with = "tagged::bytes")]
    pub signature: Bytes,
}
