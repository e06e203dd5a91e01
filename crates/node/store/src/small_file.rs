//! The encoding of the small files in a data directory: magic number, format version, postcard
//! body, checksum.

use crate::format::compute_checksum;
use serde::{Serialize, de::DeserializeOwned};

const MAGIC: [u8; 8] = *b"CORAVELR";

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidSmallFile {
    #[error("it is corrupt")]
    Corrupt,
    #[error("it has format version {actual}, expected at most {max}")]
    Version { actual: u16, max: u16 },
}

pub fn encode_small_file(body: &impl Serialize, version: u16) -> Vec<u8> {
    let prefix = [&MAGIC[..], &version.to_be_bytes()].concat();
    let mut bytes = postcard::to_extend(body, prefix).expect("the body is serializable");
    bytes.extend(compute_checksum(&bytes).to_be_bytes());
    bytes
}

/// Returns the body and the version. Every version through `max_version` has the same body.
pub fn decode_small_file<T: DeserializeOwned>(
    bytes: &[u8],
    max_version: u16,
) -> Result<(T, u16), InvalidSmallFile> {
    let (version, body) = bytes
        .split_last_chunk()
        .filter(|(covered, checksum)| compute_checksum(covered).to_be_bytes() == **checksum)
        .and_then(|(covered, _)| covered.strip_prefix(&MAGIC)?.split_first_chunk())
        .ok_or(InvalidSmallFile::Corrupt)?;
    let version = u16::from_be_bytes(*version);
    if !(1..=max_version).contains(&version) {
        return Err(InvalidSmallFile::Version {
            actual: version,
            max: max_version,
        });
    }
    let body = postcard::from_bytes(body).map_err(|_| InvalidSmallFile::Corrupt)?;
    Ok((body, version))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_or_modified_file_is_refused() {
        let bytes = encode_small_file(&vec![7u64, 8, 9], 2);
        assert_eq!(decode_small_file(&bytes, 2), Ok((vec![7u64, 8, 9], 2)));
        assert_eq!(
            decode_small_file::<Vec<u64>>(&bytes, 1),
            Err(InvalidSmallFile::Version { actual: 2, max: 1 })
        );
        for offset in 0..bytes.len() {
            let mut modified = bytes.clone();
            modified[offset] ^= 1;
            for input in [&modified, &bytes[..offset]] {
                assert_eq!(
                    decode_small_file::<Vec<u64>>(input, 2),
                    Err(InvalidSmallFile::Corrupt)
                );
            }
        }
    }
}
