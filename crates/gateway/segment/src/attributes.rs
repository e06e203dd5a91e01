//! The S3 attributes of an object or of a part. They leave the gateway only in sealed form.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The attributes that are known before the body is read. Each list keeps its order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectMetadata {
    /// Stored HTTP headers, such as `content-type`.
    pub headers: Vec<(String, String)>,
    /// Names are without the `x-amz-meta-` prefix.
    pub user_metadata: Vec<(String, String)>,
}

/// An S3 entity tag. It is displayed without quotes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ETag {
    /// The MD5 of the content or, with `part_count`, of the parts' concatenated MD5s.
    pub md5: [u8; 16],
    pub part_count: Option<u16>,
}

impl fmt::Display for ETag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.md5))?;
        self.part_count
            .map_or(Ok(()), |count| write!(formatter, "-{count}"))
    }
}

/// The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ChecksumAlgorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

/// An `x-amz-checksum-*` value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: ChecksumAlgorithm,
    /// Whether `value` covers the parts' concatenated checksums instead of the content.
    pub is_composite: bool,
    /// Raw bytes, not base64. Empty for a multipart upload that is in progress.
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectAttributes {
    pub metadata: ObjectMetadata,
    pub etag: ETag,
    pub checksum: Option<Checksum>,
    /// At most `MAX_PART_COUNT` sizes. Empty unless the object is a completed multipart upload.
    #[serde(with = "run_length")]
    pub part_sizes: Vec<u64>,
}

/// Stores part sizes as `(size, count)` runs, because clients use one size for all but the last.
mod run_length {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(sizes: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
        let runs = sizes.chunk_by(u64::eq).map(|run| (run[0], run.len()));
        runs.collect::<Vec<_>>().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
        let mut sizes = Vec::new();
        for (size, count) in Vec::<(u64, usize)>::deserialize(deserializer)? {
            if count > coravel_types::MAX_PART_COUNT - sizes.len() {
                return Err(D::Error::custom("part_sizes is longer than MAX_PART_COUNT"));
            }
            sizes.resize(sizes.len() + count, size);
        }
        Ok(sizes)
    }
}
