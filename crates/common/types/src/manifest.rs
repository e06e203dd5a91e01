//! What the catalog stores for one version of an object or of a part.

use crate::tagged;
use crate::{SegmentDescriptor, VersionId};
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// Bounds a manifest at about 10 MB.
pub const MAX_SEGMENTS_PER_OBJECT: usize = 131_072;

/// One segment of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ManifestSegment {
    #[n(0)]
    pub descriptor: SegmentDescriptor,
    /// Object bytes in this segment; may be 0.
    #[n(1)]
    pub data_size: u32,
}

/// The part of a manifest that a listing returns.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ManifestSummary {
    #[n(0)]
    pub version: VersionId,
    #[n(1)]
    pub size: u64,
    /// The sealed date: that of the write's ticket, or below feature level 7 the writing gateway's
    /// clock. Clients see `get_date_unix_ms`.
    #[n(2)]
    pub modified_unix_ms: u64,
    /// ETag, checksums, user metadata and a hash of the segment list, sealed under the hospital's
    /// key with the bucket, the key and the other fields as associated data.
    #[cbor(n(3), with = "tagged::bytes")]
    pub sealed_attributes: Bytes,
    /// From the sealed date to the date of the commit. The catalog sets it from feature level 7.
    /// It is not sealed, so a catalog can postdate a version but cannot backdate it.
    #[n(4)]
    pub date_offset_ms: Option<u64>,
}

impl ManifestSummary {
    /// Returns the `Last-Modified` of the version.
    pub fn get_date_unix_ms(&self) -> u64 {
        let offset_ms = self.date_offset_ms.unwrap_or(0);
        self.modified_unix_ms.saturating_add(offset_ms)
    }
}

/// One version of an object or of a part.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Manifest {
    #[n(0)]
    pub summary: ManifestSummary,
    /// In byte order. An empty object has one segment with no data.
    #[n(1)]
    pub segments: Vec<ManifestSegment>,
}
