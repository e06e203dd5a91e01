//! Conversion between an object's stored attributes and their S3 form.

use crate::checksum::{format_checksum, get_header_name, get_type_name};
use crate::http::get_header_text;
use coravel_client::{ObjectAttributes, ObjectMetadata, ObjectName};
use coravel_segment::ChecksumAlgorithm;
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use s3s::dto::{ETag, Metadata, Owner, Timestamp};
use s3s::{S3Error, S3Result, s3_error};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Request headers that are stored with an object and returned when it is read.
pub(crate) const STORED_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
pub(super) const STORAGE_CLASS_HEADER: &str = "x-amz-storage-class";
const DEFAULT_STORAGE_CLASS: &str = "STANDARD";
/// Classes whose API behaviour is that of the default. They are stored as labels.
const ONLINE_STORAGE_CLASSES: [&str; 5] = [
    "GLACIER_IR",
    "INTELLIGENT_TIERING",
    "ONEZONE_IA",
    "REDUCED_REDUNDANCY",
    "STANDARD_IA",
];
const MAX_USER_METADATA_SIZE: usize = 2048;
const MAX_STORED_HEADERS_SIZE: usize = 4096;

/// Returns a key for a response that only repeats it, unless XML 1.0 cannot represent it.
pub(super) fn filter_xml_key(key: String) -> Option<String> {
    crate::http::is_xml_text(&key).then_some(key)
}

pub(super) fn create_name(bucket: &str, key: &str) -> ObjectName {
    ObjectName {
        bucket: bucket.to_owned(),
        key: key.to_owned(),
    }
}

/// Returns the entry to add to the stored headers, unless the class is the default.
pub(super) fn parse_storage_class(headers: &HeaderMap) -> S3Result<Option<(String, String)>> {
    match get_header_text(headers, STORAGE_CLASS_HEADER) {
        None | Some("" | DEFAULT_STORAGE_CLASS) => Ok(None),
        Some(name) if ONLINE_STORAGE_CLASSES.contains(&name) => {
            Ok(Some((STORAGE_CLASS_HEADER.to_owned(), name.to_owned())))
        }
        Some(name) => Err(s3_error!(
            NotImplemented,
            "storage class {name:?} is not supported"
        )),
    }
}

pub(super) fn get_storage_class(attributes: &ObjectAttributes) -> String {
    let mut headers = attributes.metadata.headers.iter();
    let entry = headers.find(|(name, _)| name == STORAGE_CLASS_HEADER);
    entry
        .map_or(DEFAULT_STORAGE_CLASS, |(_, value)| value)
        .to_owned()
}

pub(super) fn parse_metadata(
    headers: &HeaderMap,
    user_metadata: Option<Metadata>,
) -> S3Result<ObjectMetadata> {
    let mut metadata = ObjectMetadata {
        headers: Vec::from_iter(parse_storage_class(headers)?),
        user_metadata: user_metadata.into_iter().flatten().collect(),
    };
    metadata.user_metadata.sort();
    for (name, value) in &mut metadata.user_metadata {
        // s3s returns ASCII as it is, so the client would trim this value, or decode it again.
        let needs_encoding =
            value.trim() != value || (value.starts_with("=?") && value.ends_with("?="));
        if needs_encoding
            && value.is_ascii()
            && let Some(encoded) = get_header_text(headers, &format!("x-amz-meta-{name}"))
        {
            *value = encoded.trim().to_owned();
        }
    }
    for name in STORED_HEADERS {
        let values = Vec::from_iter(headers.get_all(name).iter().map(HeaderValue::as_bytes));
        let mut value = String::from_utf8(values.join(&b','))
            .map_err(|_| s3_error!(InvalidArgument, "header {name} is not UTF-8"))?;
        if name == "content-encoding" {
            let encodings = value.split(',').filter(|name| name.trim() != "aws-chunked");
            value = Vec::from_iter(encodings).join(",").trim().to_owned();
        }
        if !value.is_empty() {
            metadata.headers.push((name.to_owned(), value));
        }
    }
    for (kind, entries, max_size) in [
        (
            "user metadata",
            &metadata.user_metadata,
            MAX_USER_METADATA_SIZE,
        ),
        ("stored headers", &metadata.headers, MAX_STORED_HEADERS_SIZE),
    ] {
        let size: usize = entries
            .iter()
            .map(|(name, value)| name.len() + value.len())
            .sum();
        if size > max_size {
            return Err(s3_error!(
                MetadataTooLarge,
                "{size} bytes of {kind} exceed {max_size}"
            ));
        }
    }
    Ok(metadata)
}

pub(super) fn insert_header(
    headers: &mut HeaderMap,
    name: &'static str,
    value: impl AsRef<str>,
) -> S3Result {
    let value = HeaderValue::from_bytes(value.as_ref().as_bytes());
    let value = value.map_err(|_| s3_error!(InvalidArgument, "invalid value for header {name}"))?;
    headers
        .try_insert(name, value)
        .map_err(S3Error::internal_error)?;
    Ok(())
}

pub(super) fn create_checksum_headers(attributes: &ObjectAttributes) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    if let Some(checksum) = &attributes.checksum {
        let value = format_checksum(checksum, attributes.etag.part_count);
        insert_header(&mut headers, get_header_name(checksum.algorithm), value)?;
        insert_header(&mut headers, "x-amz-checksum-type", get_type_name(checksum))?;
    }
    Ok(headers)
}

/// Returns the checksum of `attributes` if its algorithm is `algorithm`.
pub(super) fn find_checksum(
    attributes: &ObjectAttributes,
    algorithm: ChecksumAlgorithm,
) -> Option<String> {
    let checksum = attributes
        .checksum
        .as_ref()
        .filter(|checksum| checksum.algorithm == algorithm);
    checksum.map(|checksum| format_checksum(checksum, attributes.etag.part_count))
}

/// Builds an s3s structure that has an ETag and one field per checksum algorithm.
macro_rules! create_with_checksums {
    ($attributes:expr, $type:ident { $($fields:tt)* }) => {{
        use coravel_segment::ChecksumAlgorithm as Algorithm;
        use $crate::operations::attributes::{convert_etag, find_checksum};
        $type {
            e_tag: Some(convert_etag($attributes)),
            checksum_crc32: find_checksum($attributes, Algorithm::Crc32),
            checksum_crc32c: find_checksum($attributes, Algorithm::Crc32c),
            checksum_crc64nvme: find_checksum($attributes, Algorithm::Crc64Nvme),
            checksum_sha1: find_checksum($attributes, Algorithm::Sha1),
            checksum_sha256: find_checksum($attributes, Algorithm::Sha256),
            $($fields)*
        }
    }};
}
pub(super) use create_with_checksums;

pub(super) fn convert_checksum_type(
    attributes: &ObjectAttributes,
) -> Option<s3s::dto::ChecksumType> {
    attributes
        .checksum
        .as_ref()
        .map(get_type_name)
        .map(s3s::dto::ChecksumType::from_static)
}

pub(super) fn convert_algorithm(
    attributes: &ObjectAttributes,
) -> Option<s3s::dto::ChecksumAlgorithm> {
    let name = crate::checksum::get_algorithm_name(attributes.checksum.as_ref()?.algorithm);
    Some(s3s::dto::ChecksumAlgorithm::from_static(name))
}

pub(super) fn convert_etag(attributes: &ObjectAttributes) -> ETag {
    ETag::Strong(attributes.etag.to_string())
}

fn convert_system_time(unix_ms: u64) -> SystemTime {
    const END_OF_YEAR_9999_MS: u64 = 253_402_300_799_999;
    UNIX_EPOCH + Duration::from_millis(unix_ms.min(END_OF_YEAR_9999_MS))
}

pub(super) fn convert_exact_time(unix_ms: u64) -> Timestamp {
    convert_system_time(unix_ms).into()
}

/// Clients print a whole second without its fraction, and `object restore` reads that as the end of the
/// second. A key's versions are 2 ms apart, so the next millisecond selects the same one.
pub(super) fn get_listed_date(unix_ms: u64) -> u64 {
    unix_ms + u64::from(unix_ms.is_multiple_of(1000))
}

/// Truncates to seconds, so that listings agree with `Last-Modified` and with conditions.
pub(super) fn convert_time(unix_ms: u64) -> Timestamp {
    convert_exact_time(unix_ms - unix_ms % 1000)
}

pub(crate) fn format_http_date(unix_ms: u64) -> String {
    httpdate::fmt_http_date(convert_system_time(unix_ms))
}

/// Every object belongs to the hospital, whichever key wrote it.
pub(super) fn create_owner() -> Option<Owner> {
    Some(Owner {
        display_name: Some("hospital".to_owned()),
        id: Some("hospital".to_owned()),
    })
}

#[test]
fn listed_date_of_a_version_always_has_a_fraction() {
    assert_eq!([1999, 2000, 2002].map(get_listed_date), [1999, 2001, 2002]);
}
