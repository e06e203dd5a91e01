//! The recovery record, from which objects can be reassembled without the catalog.

use crate::{ObjectAttributes, SegmentError, serialize_value};
use coravel_types::{CatalogIncarnation, CommitIndex, UploadId, VersionId};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 1;
/// Bounds the growth of the fields that are set late: three varints of up to 10 bytes, the ETag's
/// part count, and a checksum of up to 64 bytes with its algorithm and length.
const LATE_FIELDS_SIZE: usize = 128;

/// What a segment's `version` is a version of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentRole {
    /// An object written by one request.
    Object,
    /// One attempt to upload a part.
    Part { upload: UploadId, part_number: u16 },
    /// The segment without data that completes a multipart upload. `parts` has the number and the
    /// version of each chosen part, in byte order.
    Completion {
        upload: UploadId,
        parts: Vec<(u16, VersionId)>,
    },
}

/// The plaintext of a segment's last stripe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryRecord {
    pub bucket: String,
    pub key: String,
    pub version: VersionId,
    pub role: SegmentRole,
    /// The size of the whole object or part.
    pub size: u64,
    /// This segment's index among the `segment_count` segments written under `version`.
    pub segment_index: u32,
    pub segment_count: u32,
    /// The offset of this segment's data in the object or part.
    pub data_offset: u64,
    pub data_size: u32,
    pub modified_unix_ms: u64,
    /// With `start_index`, the catalog position that orders the versions of a key (I11).
    pub start_incarnation: CatalogIncarnation,
    pub start_index: CommitIndex,
    /// The ETag and the checksum are valid only in the last segment of `version`.
    pub attributes: ObjectAttributes,
}

impl RecoveryRecord {
    /// Returns the `record_size` for `Geometry::from_sizes`. It still bounds the encoding after any
    /// change to `modified_unix_ms`, the start, the ETag and the checksum.
    pub fn compute_max_size(&self) -> usize {
        self.to_bytes().len() + LATE_FIELDS_SIZE
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        serialize_value(&(FORMAT_VERSION, self))
    }

    /// Parses the plaintext of a record stripe, ignoring its padding.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, SegmentError> {
        match postcard::take_from_bytes(bytes).map_err(SegmentError::MalformedRecord)? {
            (FORMAT_VERSION, body) => {
                postcard::from_bytes(body).map_err(SegmentError::MalformedRecord)
            }
            (version, _) => Err(SegmentError::RecordVersion(version)),
        }
    }
}
