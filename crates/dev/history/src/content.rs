//! Reproducible object bodies and their ETags.

use bytes::Bytes;
use md5::{Digest, Md5};
use rand::{RngCore, SeedableRng, rngs::SmallRng};

/// Returns `size` pseudorandom bytes. Those of a smaller size are a prefix of them.
pub fn generate_content(seed: u64, size: usize) -> Bytes {
    let mut content = vec![0; size.next_multiple_of(size_of::<u64>())];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut content);
    content.truncate(size);
    content.into()
}

/// Returns the ETag of a single PUT, without quotes.
pub(crate) fn compute_etag(content: &[u8]) -> String {
    hex::encode(Md5::digest(content))
}

/// Returns the ETag of a multipart upload, without quotes.
pub(crate) fn compute_multipart_etag(parts: &[Bytes]) -> String {
    let digests: Vec<u8> = parts.iter().flat_map(Md5::digest).collect();
    format!("{}-{}", compute_etag(&digests), parts.len())
}
