//! Revocations that a gateway relays to a node that is cut off from the catalog.

use bytes::Bytes;
use coravel_types::{CatalogIncarnation, CertificateChain, SignedRevocation, tagged};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;
use std::time::Duration;

/// The domain of a replica's signature over an encoded `RevocationList`.
pub const REVOCATION_LIST_DOMAIN: &str = "revocation list";

/// A node's random value. A list that contains it is newer than the node's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct RevocationNonce(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RevocationChallenge {
    #[n(0)]
    pub nonce: RevocationNonce,
    /// How long the node serves gateways after it has received a list.
    #[n(1)]
    pub max_revocation_age: Duration,
}

/// Every signed revocation that committed before the catalog received `nonce`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RevocationList {
    #[n(0)]
    pub nonce: RevocationNonce,
    #[n(1)]
    pub revocations: BTreeSet<SignedRevocation>,
    /// A catalog that a restore has superseded lacks later revocations.
    #[n(2)]
    pub incarnation: CatalogIncarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SignedRevocationList {
    /// An encoded `RevocationList`.
    #[cbor(n(0), with = "tagged::bytes")]
    pub payload: Bytes,
    #[n(1)]
    pub signer_chain: CertificateChain,
    #[cbor(n(2), with = "tagged::bytes")]
    pub signature: Bytes,
}
