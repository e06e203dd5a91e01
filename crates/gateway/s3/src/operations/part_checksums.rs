//! The checksums of a completed object's parts, stored as an entry of its headers.

use super::attributes::{create_checksum_headers, insert_header};
use crate::checksum::{format_checksum, get_header_name};
use base64_simd::STANDARD_NO_PAD as BASE64;
use coravel_client::ObjectAttributes;
use coravel_segment::Checksum;
use hyper::HeaderMap;
use s3s::S3Result;

const ENTRY_NAME: &str = "part-checksums";
/// Every lookup and listing of the object carries the entry. An object with more bytes of
/// checksums has none.
const MAX_CHECKSUMS_SIZE: usize = 6 << 10;

/// `values` has each part's checksum and size.
pub(super) fn create_checksum_entry(values: &[(&[u8], u64)]) -> Option<(String, String)> {
    let bytes = Vec::from_iter(values.iter().flat_map(|(value, _)| value.iter().copied()));
    (bytes.len() <= MAX_CHECKSUMS_SIZE)
        .then(|| (ENTRY_NAME.to_owned(), BASE64.encode_to_string(bytes)))
}

/// Returns the base64 checksum of each part, in the object's algorithm, or none if they are not stored.
pub(super) fn list_part_checksums(attributes: &ObjectAttributes) -> Vec<String> {
    let mut headers = attributes.metadata.headers.iter();
    let entry = headers.find(|(name, _)| name == ENTRY_NAME);
    let (Some((_, text)), Some(checksum)) = (entry, &attributes.checksum) else {
        return Vec::new();
    };
    let bytes = BASE64.decode_to_vec(text).unwrap_or_default();
    let values = bytes.chunks_exact(checksum.value.len().max(1));
    let format_value = |value: &[u8]| {
        let value = value.to_vec();
        format_checksum(&Checksum { value, ..*checksum }, None)
    };
    values.map(format_value).collect()
}

/// Returns the checksum headers for a read of one part, if its checksum is stored.
pub(super) fn create_part_checksum_headers(
    attributes: &ObjectAttributes,
    part_number: Option<i32>,
) -> S3Result<Option<HeaderMap>> {
    let index = part_number.and_then(|number| usize::try_from(number).ok()?.checked_sub(1));
    let value = index.and_then(|index| list_part_checksums(attributes).into_iter().nth(index));
    let (Some(value), Some(checksum)) = (value, &attributes.checksum) else {
        return Ok(None);
    };
    let mut headers = create_checksum_headers(attributes)?;
    insert_header(&mut headers, get_header_name(checksum.algorithm), value)?;
    Ok(Some(headers))
}
