//! The header and digests of a projection.

use crate::{
    Digest, Geometry, InvalidGeometry, SLOT_COUNT, SegmentFormat, SegmentId, Slot,
    UnknownSegmentFormat,
};
use coravel_reprojection::InvalidSlot;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Identifies a projection and gives the size of each of its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ProjectionHeader {
    #[n(0)]
    pub segment: SegmentId,
    #[n(1)]
    pub slot: Slot,
    #[n(2)]
    pub geometry: Geometry,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidHeader {
    #[error(transparent)]
    Version(#[from] UnknownSegmentFormat),
    #[error(transparent)]
    Slot(#[from] InvalidSlot),
    #[error(transparent)]
    Geometry(#[from] InvalidGeometry),
}

impl ProjectionHeader {
    pub const SIZE: usize = 3 + SegmentId::SIZE + Geometry::SIZE;

    /// Returns the format version, slot, segment ID and geometry, big-endian.
    pub fn to_bytes(self) -> [u8; Self::SIZE] {
        let mut bytes = [0; Self::SIZE];
        bytes[..2].copy_from_slice(&u16::from(self.geometry.get_format()).to_be_bytes());
        bytes[2] = self.slot.into();
        bytes[3..][..SegmentId::SIZE].copy_from_slice(&self.segment.to_bytes());
        bytes[3 + SegmentId::SIZE..].copy_from_slice(&self.geometry.to_bytes());
        bytes
    }

    pub fn from_bytes(bytes: [u8; Self::SIZE]) -> Result<Self, InvalidHeader> {
        let [v0, v1, slot, segment @ .., g0, g1, g2, g3, g4, g5, g6, g7] = bytes;
        match u16::from_be_bytes([v0, v1]).try_into()? {
            SegmentFormat::Version1 => Ok(Self {
                segment: SegmentId::from_bytes(segment),
                slot: slot.try_into()?,
                geometry: Geometry::from_bytes([g0, g1, g2, g3, g4, g5, g6, g7])?,
            }),
        }
    }
}

/// Computes a projection's digest: BLAKE3 of its header followed by the BLAKE3 of each block.
///
/// Hashing each block separately keeps BLAKE3's input aligned to its widest vector path.
#[derive(Clone)]
pub struct ProjectionHasher(blake3::Hasher);

impl ProjectionHasher {
    pub fn new(header: ProjectionHeader) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("coravel 1 projection digest");
        hasher.update(&header.to_bytes());
        Self(hasher)
    }

    /// Adds exactly one block. Blocks must be added in stripe order.
    pub fn add_block(&mut self, block: &[u8]) {
        self.add_block_hash(Self::hash_block(block));
    }

    pub fn hash_block(block: &[u8]) -> Digest {
        Digest(blake3::hash(block).into())
    }

    /// Like `add_block`, with the result of `hash_block`.
    pub fn add_block_hash(&mut self, hash: Digest) {
        self.0.update(&hash.0);
    }

    pub fn compute_digest(&self) -> Digest {
        Digest(self.0.finalize().into())
    }
}

/// Checks the blocks of one projection against the catalog's descriptor of its segment.
pub struct ProjectionVerifier {
    header: ProjectionHeader,
    hasher: ProjectionHasher,
}

impl ProjectionVerifier {
    pub fn new(header: ProjectionHeader) -> Self {
        Self {
            header,
            hasher: ProjectionHasher::new(header),
        }
    }

    /// Adds exactly one block. Blocks must be added in stripe order.
    pub fn add_block(&mut self, block: &[u8]) {
        self.hasher.add_block(block);
    }

    /// Returns whether the header and the added blocks are those that the writer of `descriptor`
    /// encoded. `digests` may come from an untrusted node.
    #[must_use]
    pub fn matches_descriptor(
        &self,
        descriptor: &SegmentDescriptor,
        digests: &ProjectionDigests,
    ) -> bool {
        let slot = self.header.slot;
        self.header == descriptor.to_header(slot)
            && descriptor.has_digests(digests)
            && digests.get_digest(slot) == self.hasher.compute_digest()
    }
}

/// The digests of a segment's six projections, in slot order. Each projection stores all six.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct ProjectionDigests(#[n(0)] pub [Digest; SLOT_COUNT]);

impl ProjectionDigests {
    pub fn get_digest(&self, slot: Slot) -> Digest {
        self.0[slot.to_index()]
    }

    /// Returns the hash that the catalog records in place of the six digests.
    pub fn compute_root(&self) -> Digest {
        let mut hasher = blake3::Hasher::new_derive_key("coravel 1 digest root");
        for digest in &self.0 {
            hasher.update(&digest.0);
        }
        Digest(hasher.finalize().into())
    }
}

/// What a node needs to restore and verify a segment's projection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SegmentDescriptor {
    #[n(0)]
    pub id: SegmentId,
    #[n(1)]
    pub geometry: Geometry,
    /// `ProjectionDigests::compute_root` of the writer's projections.
    #[n(2)]
    pub digest_root: Digest,
}

impl SegmentDescriptor {
    /// Returns whether `digests` hash to the digest root.
    pub fn has_digests(&self, digests: &ProjectionDigests) -> bool {
        digests.compute_root() == self.digest_root
    }

    pub fn to_header(self, slot: Slot) -> ProjectionHeader {
        ProjectionHeader {
            segment: self.id,
            slot,
            geometry: self.geometry,
        }
    }
}

/// A set of slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct SlotSet(#[n(0)] u8);

impl SlotSet {
    pub fn insert(&mut self, slot: Slot) {
        self.0 |= 1 << slot.to_index();
    }

    pub fn contains(self, slot: Slot) -> bool {
        self.0 & (1 << slot.to_index()) != 0
    }

    pub fn iter(self) -> impl Iterator<Item = Slot> {
        Slot::ALL
            .into_iter()
            .filter(move |&slot| self.contains(slot))
    }

    pub fn count_slots(self) -> usize {
        self.iter().count()
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        Self(
            slots
                .into_iter()
                .fold(0, |bits, slot| bits | 1 << slot.to_index()),
        )
    }
}
