//! The segment cipher, the hospital keyring and sealed metadata.
//!
//! Only gateways link this crate (I1). It performs no I/O except on the keyring file. The formats
//! are specified in `docs/reference/format.md`.

mod attributes;
mod cipher;
mod decoder;
mod document;
mod encoder;
mod error;
mod keyring;
mod keyring_file;
mod manifest;
mod name_key;
mod record;

pub use attributes::{Checksum, ChecksumAlgorithm, ETag, ObjectAttributes, ObjectMetadata};
pub use decoder::SegmentDecoder;
pub use document::{open_document, seal_document};
pub use encoder::SegmentEncoder;
pub use error::{SealError, SegmentError};
pub use keyring::{KeyId, KeyInfo, Keyring};
pub use keyring_file::KeyringError;
pub use manifest::{ManifestContext, open_manifest, open_summary, seal_manifest};
pub use name_key::NameKey;
pub use record::{RecoveryRecord, SegmentRole};

/// Returns the postcard encoding of `value`.
fn serialize_value(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard encodes every value of known length")
}

fn fill_random(bytes: &mut [u8]) {
    aws_lc_rs::rand::fill(bytes).expect("AWS-LC aborts rather than fail to produce random bytes");
}
