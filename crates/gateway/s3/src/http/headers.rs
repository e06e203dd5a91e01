//! Checks of a request's query and headers that precede authentication.

use super::chunk_decoder::Framing;
use crate::access::{SignatureClaim, is_signature_parameter};
use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, Uri};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode};
use s3s::{S3Result, s3_error};
use std::collections::BTreeMap;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

/// All but the unreserved characters of RFC 3986 and `/`.
pub(crate) const ESCAPED_PATH_BYTES: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'-')
    .remove(b'_')
    .remove(b'.')
    .remove(b'~');

/// Omits `Expires`, which is a parameter of a version 2 signature.
const HEADER_PARAMETERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-md5",
    "content-type",
];

/// Decoded query parameters.
pub(crate) type Query = BTreeMap<String, String>;

pub(crate) fn get_header_text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Accepts the three formats of RFC 9110, and those of RFC 2822, which some clients send.
pub(crate) fn parse_http_date(text: &str) -> Option<OffsetDateTime> {
    let date = OffsetDateTime::parse(&text.replace(" UTC", " GMT"), &Rfc2822).ok();
    date.or_else(|| httpdate::parse_http_date(text).ok().map(Into::into))
}

/// Whether a parameter is a header that an SDK moved into a presigned URL.
pub(crate) fn is_header_parameter(name: &str) -> bool {
    let prefix = name.get(..6);
    let has_amz_prefix = prefix.is_some_and(|prefix| prefix.eq_ignore_ascii_case("x-amz-"));
    HEADER_PARAMETERS
        .iter()
        .any(|parameter| parameter.eq_ignore_ascii_case(name))
        || (has_amz_prefix && !is_signature_parameter(name))
}

/// `form_urlencoded` would replace other bytes with U+FFFD.
fn is_percent_encoded_utf8(bytes: &[u8]) -> bool {
    percent_decode(bytes).decode_utf8().is_ok()
}

/// Refuses a repeated parameter, which s3s would treat as absent in places.
pub(crate) fn parse_query(uri: &Uri) -> S3Result<Query> {
    let encoded = uri.query().unwrap_or_default().as_bytes();
    if !is_percent_encoded_utf8(encoded) {
        return Err(s3_error!(
            InvalidArgument,
            "the query is not percent-encoded UTF-8"
        ));
    }
    let mut query = Query::new();
    for (name, value) in form_urlencoded::parse(encoded) {
        if query.insert(name.to_string(), value.into_owned()).is_some() {
            return Err(s3_error!(InvalidArgument, "parameter {name:?} is repeated"));
        }
    }
    Ok(query)
}

/// The JavaScript SDK presigns an upload without its body, and adds the CRC32 of no bytes.
/// `x-amz-sdk-checksum-algorithm` still makes the gateway compute and store the body's CRC32.
fn is_placeholder_checksum(query: &Query, name: &str, value: &str) -> bool {
    (name, value) == ("x-amz-checksum-crc32", "AAAAAA==")
        && query.contains_key("x-amz-sdk-checksum-algorithm")
        && query.contains_key("X-Amz-Signature")
}

/// Copies header parameters into `headers`, where s3s looks for them. Version 4 signs them as
/// part of the query. Version 2 signs those that it signs as headers.
pub(super) fn copy_header_parameters(
    method: &hyper::Method,
    query: &Query,
    headers: &mut HeaderMap,
) -> S3Result {
    for (name, value) in query {
        // `UNSIGNED-PAYLOAD` in a URL leaves its sender free to give a hash in the header.
        let is_payload_hash = name == "X-Amz-Content-Sha256" && value != "UNSIGNED-PAYLOAD";
        if !is_payload_hash && !is_header_parameter(name) {
            continue;
        }
        // A read stores no header, and a browser's reload sends its own `Cache-Control`. Version 2
        // signs the two lowercase parameters.
        if method.is_safe()
            && !matches!(name.as_str(), "content-md5" | "content-type")
            && HEADER_PARAMETERS
                .iter()
                .any(|parameter| parameter.eq_ignore_ascii_case(name))
        {
            continue;
        }
        if is_placeholder_checksum(query, name, value) && !headers.contains_key(name) {
            continue;
        }
        let (Ok(name), Ok(value)) = (
            HeaderName::try_from(name),
            HeaderValue::from_bytes(value.as_bytes()),
        ) else {
            return Err(s3_error!(
                InvalidArgument,
                "parameter {name:?} is not a valid header"
            ));
        };
        if *headers.entry(&name).or_insert(value.clone()) != value {
            return Err(s3_error!(
                InvalidArgument,
                "parameter {name} differs from the header"
            ));
        }
    }
    Ok(())
}

/// Joins the lines of the one `x-amz-*` header that is a list, as both signature versions do.
pub(super) fn join_attribute_lines(headers: &mut HeaderMap) {
    const NAME: &str = "x-amz-object-attributes";
    let lines = Vec::from_iter(headers.get_all(NAME).iter().map(HeaderValue::as_bytes));
    if lines.len() > 1
        && let Ok(list) = HeaderValue::from_bytes(&lines.join(&b','))
    {
        headers.insert(NAME, list);
    }
}

pub(super) fn check_headers(headers: &HeaderMap) -> S3Result {
    for name in headers.keys() {
        // Only the first value of these is read, and in version 2 signed.
        let is_signed = name.as_str().starts_with("x-amz-")
            || matches!(
                name.as_str(),
                "authorization" | "content-md5" | "content-type" | "date" | "host"
            );
        let mut values = headers.get_all(name).iter();
        let is_text = |value: &HeaderValue| str::from_utf8(value.as_bytes()).is_ok();
        if is_signed && !(values.next().is_some_and(is_text) && values.next().is_none()) {
            return Err(s3_error!(
                InvalidArgument,
                "header {name} is repeated or is not UTF-8"
            ));
        }
        if name.as_str().starts_with("x-amz-meta-") {
            check_encoded_words(name, &headers[name])?;
        }
    }
    let tags = headers.get("x-amz-tagging").map(HeaderValue::as_bytes);
    if !tags.is_none_or(is_percent_encoded_utf8) {
        return Err(s3_error!(
            InvalidTag,
            "header x-amz-tagging is not percent-encoded UTF-8"
        ));
    }
    Ok(())
}

/// s3s would parse such a request as a form. Call it only for one that is not a form upload.
pub(super) fn check_content_type(method: &Method, query: &Query, headers: &HeaderMap) -> S3Result {
    let content_type = headers.get("content-type").map(HeaderValue::as_bytes);
    let type_prefix = content_type.and_then(|value| value.get(..10));
    // In a multipart upload, the header describes the object.
    if method == Method::POST
        && !query.contains_key("uploads")
        && !query.contains_key("uploadId")
        && type_prefix.is_some_and(|text| text.eq_ignore_ascii_case(b"multipart/"))
    {
        return Err(s3_error!(
            InvalidRequest,
            "a form upload is multipart/form-data, and its URL has no query"
        ));
    }
    Ok(())
}

/// s3s decodes a metadata value that starts with `=?` and ends with `?=` by RFC 2047. It discards
/// the words that are not encoded, and panics on the word `=?=`.
fn check_encoded_words(name: &HeaderName, value: &HeaderValue) -> S3Result {
    let text = str::from_utf8(value.as_bytes()).unwrap_or_default().trim();
    let is_encoded = |word: &str| {
        word.strip_prefix("=?")
            .is_some_and(|fields| fields.ends_with("?="))
    };
    if text.starts_with("=?") && text.ends_with("?=") && !text.split_whitespace().all(is_encoded) {
        return Err(s3_error!(
            InvalidArgument,
            "header {name} starts with =? and ends with ?=, but is not a list of RFC 2047 words"
        ));
    }
    Ok(())
}

/// Returns the body's aws-chunked framing, and refuses headers that disagree on whether it has one.
/// `Content-Encoding: aws-chunked` says nothing: clients send and omit it in both cases.
pub(super) fn parse_framing(
    headers: &HeaderMap,
    claim: &SignatureClaim,
) -> S3Result<Option<Framing>> {
    let framing = match headers
        .get("x-amz-content-sha256")
        .map(HeaderValue::as_bytes)
    {
        None | Some(b"UNSIGNED-PAYLOAD") => None,
        Some(hash) if hash.len() == 64 && hash.iter().all(u8::is_ascii_hexdigit) => None,
        Some(b"STREAMING-UNSIGNED-PAYLOAD-TRAILER") => Some(Framing::UnsignedChunks),
        Some(
            b"STREAMING-AWS4-HMAC-SHA256-PAYLOAD" | b"STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER",
        ) => Some(Framing::SignedChunks),
        Some(_) => {
            return Err(s3_error!(
                InvalidArgument,
                "x-amz-content-sha256 must be a SHA-256 in hexadecimal, UNSIGNED-PAYLOAD or a \
                 supported STREAMING value"
            ));
        }
    };
    let has_decoded_length = headers.contains_key("x-amz-decoded-content-length");
    let is_consistent = match framing {
        Some(_) => has_decoded_length && claim.is_version_4_header(),
        None => !has_decoded_length && !headers.contains_key("x-amz-trailer"),
    };
    if !is_consistent {
        return Err(s3_error!(
            InvalidRequest,
            "an aws-chunked body needs a version 4 Authorization header, \
             x-amz-decoded-content-length and a STREAMING value in x-amz-content-sha256"
        ));
    }
    Ok(framing)
}
