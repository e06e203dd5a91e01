//! The catalog's lease: signed heads, rosters and quorums, and the stream that carries them.
//!
//! The leader signs its position as a *head*, and the nodes store it durably. A head that a lease
//! quorum has stored is *settled*, and grants the catalog a lease. A restored or restarted catalog
//! first obtains promises from a fence quorum, which reveals every settled head and ends the
//! renewals of any other catalog. `docs/internals/catalog.md` has the argument.

use crate::history::BranchPosition;
use crate::lock_digests::LockDigests;
use crate::placement_parts::{PartFingerprint, PartUpdate, apply_updates};
use crate::roster::Rosters;
use bytes::Bytes;
use coravel_types::tagged::{self, Tagged, decode_value, encode_value};
use coravel_types::{
    CertificateChain, ClusterMap, CommitIndex, Digest, DiskIncarnation, FeatureLevel, MapDelta,
};
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use std::sync::Arc;
use std::time::Duration;

/// The leader sends a `HeadRequest` at least this often.
pub const HEAD_INTERVAL: Duration = Duration::from_secs(1);
/// The size limit on each message of the reply to `HeadAction::SendPlacement`.
pub const PLACEMENT_CHUNK_SIZE: usize = 1 << 20;

/// Returns whether a catalog at `level` issues heads.
pub fn has_catalog_lease(level: FeatureLevel) -> bool {
    level >= FeatureLevel::TICKETS_AND_LEASES
}

/// The heads between two fences, which all belong to one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct LeaseEpoch {
    #[n(0)]
    pub counter: u64,
    /// Random, so that concurrent fences have different epochs.
    #[n(1)]
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Head {
    #[n(0)]
    pub epoch: LeaseEpoch,
    #[n(1)]
    pub position: BranchPosition,
    /// `PlacementMap::compute_digest` of the placement at `position`.
    #[n(2)]
    pub placement: Digest,
    /// The duration of the lease that the head grants. It is constant within `epoch`.
    #[n(3)]
    pub lease_ms: u64,
    /// Those at `position`. `None` below `LOCK_DIGEST_LEVEL`.
    #[n(4)]
    pub lock_digests: Option<LockDigests>,
}

impl Head {
    /// Returns the key that orders heads.
    pub fn get_order(&self) -> (LeaseEpoch, CommitIndex) {
        (self.epoch, self.position.index)
    }
}

/// A value that a catalog host can sign.
pub trait Statement: Tagged {
    /// Separates the signatures of different types.
    const DOMAIN: &'static str;
}

impl Statement for Head {
    const DOMAIN: &'static str = "head";
}

impl Statement for LeaseEpoch {
    const DOMAIN: &'static str = "lease epoch";
}

/// The encoding of a statement, which keeps fields that this release does not know, and its signer.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Envelope {
    #[cbor(n(0), with = "tagged::bytes")]
    pub payload: Bytes,
    #[n(1)]
    pub chain: CertificateChain,
    #[cbor(n(2), with = "tagged::bytes")]
    pub signature: Bytes,
}

/// A statement with an unverified signature. A node receives it from an authenticated catalog host,
/// so only the leader verifies it, when a node reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed<T> {
    value: Arc<T>,
    envelope: Arc<Envelope>,
}

impl<T: Statement> Signed<T> {
    /// `sign_payload` receives the encoding of `value`, and returns its signature.
    pub fn sign_value<E>(
        value: T,
        chain: CertificateChain,
        sign_payload: impl FnOnce(&[u8]) -> Result<Bytes, E>,
    ) -> Result<Self, E> {
        let payload = Bytes::from(encode_value(&value));
        let signature = sign_payload(&payload)?;
        let envelope = Arc::new(Envelope {
            payload,
            chain,
            signature,
        });
        let value = Arc::new(value);
        Ok(Self { value, envelope })
    }

    pub fn get_value(&self) -> &T {
        &self.value
    }

    pub fn get_envelope(&self) -> &Envelope {
        &self.envelope
    }
}

impl<C, T> Encode<C> for Signed<T> {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.encode(&*self.envelope)?.ok()
    }
}

impl<C, T: Statement> Decode<'_, C> for Signed<T> {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let envelope: Envelope = decoder.decode()?;
        Ok(Self {
            value: Arc::new(decode_value(&envelope.payload)?),
            envelope: Arc::new(envelope),
        })
    }
}

/// What a restored catalog adopts from the nodes. `map` has every owner and operator of the head
/// that names it, and the hosts of the operators with a slot grant. Its other fields may be older than that head.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct PlacementMap {
    #[n(0)]
    pub map: ClusterMap,
    #[n(1)]
    pub rosters: Rosters,
    #[n(2)]
    pub allow_shared_hosts: bool,
}

impl PlacementMap {
    /// Returns the digest of an encoded `PlacementMap`.
    pub fn compute_digest(encoding: &[u8]) -> Digest {
        Digest(blake3::derive_key("coravel 1 placement map", encoding))
    }
}

/// Replaces a node's stored `PlacementMap`.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum PlacementUpdate {
    /// The encoded `PlacementMap`.
    #[n(0)]
    Whole(#[cbor(n(0), with = "tagged::bytes")] Bytes),
    /// The changes since the placement that the node has reported.
    #[n(1)]
    Delta {
        #[n(0)]
        delta: Box<MapDelta>,
        #[n(1)]
        rosters: Box<Rosters>,
        #[n(2)]
        allow_shared_hosts: bool,
    },
    /// From `FeatureLevel::VERSIONS_AND_NODE_MAPS`.
    #[n(250)]
    Parts(#[n(0)] Vec<PartUpdate>),
}

impl PlacementUpdate {
    /// Returns the encoding of the new placement, if it has the digest `expected`. `stored` is the
    /// encoding of the node's current one. After a failure the leader sends `Whole`.
    pub fn build_encoding(self, stored: &[u8], expected: Digest) -> Option<Bytes> {
        let encoding = match self {
            Self::Whole(encoding) => encoding,
            Self::Parts(updates) => apply_updates(stored, &updates)?.into(),
            Self::Delta {
                delta,
                rosters,
                allow_shared_hosts,
            } => {
                let mut map = decode_value::<PlacementMap>(stored).ok()?.map;
                map.apply_delta(*delta).ok()?;
                let placement = PlacementMap {
                    map,
                    rosters: *rosters,
                    allow_shared_hosts,
                };
                encode_value(&placement).into()
            }
        };
        (PlacementMap::compute_digest(&encoding) == expected).then_some(encoding)
    }
}

/// What a node stores durably. Each method returns whether the record has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct HeadRecord {
    /// The node stores no head of an earlier epoch.
    #[n(0)]
    pub promise: Option<Signed<LeaseEpoch>>,
    #[n(1)]
    pub head: Option<Signed<Head>>,
}

impl HeadRecord {
    pub fn get_head(&self) -> Option<Head> {
        self.head.as_ref().map(|head| *head.get_value())
    }

    pub fn get_promise(&self) -> Option<LeaseEpoch> {
        self.promise.as_ref().map(|promise| *promise.get_value())
    }

    /// Returns whether `head` is below neither the promise nor the stored head.
    pub fn accepts_head(&self, head: &Head) -> bool {
        self.get_promise() <= Some(head.epoch)
            && self
                .get_head()
                .is_none_or(|stored| stored.get_order() <= head.get_order())
    }

    /// Returns whether a report of this record renews the lease of `head`.
    pub fn acknowledges_head(&self, head: &Head) -> bool {
        self.accepts_head(head) && self.get_head().as_ref() == Some(head)
    }

    /// The caller has synced the placement map that `head` names.
    pub fn store_head(&mut self, head: Signed<Head>) -> bool {
        let value = head.get_value();
        let is_new = self.accepts_head(value) && !self.acknowledges_head(value);
        if is_new {
            self.head = Some(head);
        }
        is_new
    }

    pub fn store_promise(&mut self, promise: Signed<LeaseEpoch>) -> bool {
        let is_new = self.get_promise() < Some(*promise.get_value());
        if is_new {
            self.promise = Some(promise);
        }
        is_new
    }
}

/// A node's first message after `CatalogRequest::ExchangeHeads`, and its reply to each `HeadRequest`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HeadReport {
    #[n(0)]
    pub disk_incarnation: DiskIncarnation,
    /// What the disk holds. After a failed write it is the previous record.
    #[n(1)]
    pub record: HeadRecord,
    /// The monotonic time since the process started, or last replied to a `HeadAction::StoreHead`
    /// with a record that acknowledges it. A fence need not wait for a lease that has expired.
    #[n(2)]
    pub idle_ms: u64,
    /// The digest of the stored placement map, or `None` if that is absent or corrupt.
    #[n(3)]
    pub placement: Option<Digest>,
    /// The parts of that placement map.
    #[cbor(n(4), default)]
    pub placement_parts: Vec<PartFingerprint>,
}

/// The leader sends the next one only after the node's `HeadReport`.
#[derive(Clone, Debug, Encode, Decode)]
pub struct HeadRequest {
    #[n(0)]
    pub action: HeadAction,
    /// The last settled head that the leader knows.
    #[n(1)]
    pub settled: Option<Head>,
    /// Whether the leader has a lease or needs none. Otherwise the node soon reopens the stream,
    /// starting at another host, which may lead another catalog.
    #[n(2)]
    pub has_lease: bool,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum HeadAction {
    /// Changes nothing.
    #[n(0)]
    Report,
    /// `HeadRecord::store_promise`.
    #[n(1)]
    StorePromise(#[n(0)] Signed<LeaseEpoch>),
    /// If the record accepts the head, the node syncs its placement map and then calls
    /// `HeadRecord::store_head`. The update is absent if the node has reported that placement.
    #[n(2)]
    StoreHead(
        #[n(0)] Signed<Head>,
        #[cbor(n(1), decode_with = "tagged::decode_strictly")] Option<PlacementUpdate>,
    ),
    /// Before its report, the node sends the encoded placement map of its stored head as raw
    /// messages of at most `PLACEMENT_CHUNK_SIZE` bytes, and then an empty message.
    #[n(3)]
    SendPlacement,
}

/// The reply to `CatalogRequest::GetLeaseStatus`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LeaseStatus {
    /// Why the catalog refuses requests. `None` while it has a lease or needs none.
    #[n(0)]
    pub problem: Option<String>,
    /// The last settled head that the leader knows.
    #[n(1)]
    pub settled: Option<Head>,
    /// The highest reported head that the catalog's history lacks, unless its loss is accepted.
    #[n(2)]
    pub lost_head: Option<Head>,
}
