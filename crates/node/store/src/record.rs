//! The encoding of the small files in a data directory: magic number, format version, postcard
//! body, checksum.

use crate::format::compute_checksum;
use serde::{Serialize, de::DeserializeOwned};

const MAGIC: [u8; 8] = *b"CORAVELR";
const FORMAT_VERSION: u16 = 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidRecord {
    #[error("it is corrupt")]
    Corrupt,
    #[error("it has format version {0}, expected {FORMAT_VERSION}")]
    Version(u16),
}

pub fn encode_record(body: &impl Serialize) -> Vec<u8> {
    let prefix = [&MAGIC[..], &FORMAT_VERSION.to_be_bytes()].concat();
    let mut bytes = postcard::to_extend(body, prefix).expect("records are serializable");
    bytes.extend(compute_checksum(&bytes).to_be_bytes());
    bytes
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, InvalidRecord> {
    let (version, body) = (bytes.split_last_chunk())
        .filter(|(covered, checksum)| compute_checksum(covered).to_be_bytes() == **checksum)
        .and_then(|(covered, _)| covered.strip_prefix(&MAGIC)?.split_first_chunk())
        .ok_or(InvalidRecord::Corrupt)?;
    match u16::from_be_bytes(*version) {
        FORMAT_VERSION => postcard::from_bytes(body).map_err(|_| InvalidRecord::Corrupt),
        version => Err(InvalidRecord::Version(version)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_or_modified_record_is_refused() {
        let bytes = encode_record(&vec![7u64, 8, 9]);
        assert_eq!(decode_record(&bytes), Ok(vec![7u64, 8, 9]));
        for offset in 0..bytes.len() {
            let mut modified = bytes.clone();
            modified[offset] ^= 1;
            for input in [&modified, &bytes[..offset]] {
                assert_eq!(
                    decode_record::<Vec<u64>>(input),
                    Err(InvalidRecord::Corrupt)
                );
            }
        }
    }
}
