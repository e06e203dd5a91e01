//! Checks of a request's query and headers that precede authentication.

use crate::access::{SignatureClaim, is_signature_parameter};
use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, Uri};
use s3s::{S3Result, s3_error};
use std::collections::BTreeMap;

/// Decoded query parameters.
pub(crate) type Query = BTreeMap<String, String>;

pub(crate) fn get_header_text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Whether a parameter is a header that an SDK moved into a presigned URL.
pub(crate) fn is_header_parameter(name: &str) -> bool {
    let prefix = name.get(..6);
    let has_amz_prefix = prefix.is_some_and(|prefix| prefix.eq_ignore_ascii_case("x-amz-"));
    matches!(name, "content-md5" | "content-type")
        || (has_amz_prefix && !is_signature_parameter(name))
}

/// Refuses a repeated parameter, which s3s would treat as absent in places.
pub(super) fn parse_query(uri: &Uri) -> S3Result<Query> {
    let mut query = Query::new();
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        if query.insert(name.to_string(), value.into_owned()).is_some() {
            return Err(s3_error!(InvalidArgument, "parameter {name:?} is repeated"));
        }
    }
    Ok(query)
}

/// Copies header parameters into `headers`, where s3s looks for them. They are signed either way:
/// as part of the query in version 4, and as headers in version 2.
pub(super) fn copy_header_parameters(query: &Query, headers: &mut HeaderMap) -> S3Result {
    for (name, value) in query.iter().filter(|(name, _)| is_header_parameter(name)) {
        let (Ok(name), Ok(value)) = (HeaderName::try_from(name), HeaderValue::try_from(value))
        else {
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

pub(super) fn check_headers(
    method: &Method,
    headers: &HeaderMap,
    claim: SignatureClaim,
) -> S3Result {
    for name in headers.keys() {
        // s3s omits a repeated or non-UTF-8 header from the signature in places.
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
    let content_type = headers.get("content-type").map(HeaderValue::as_bytes);
    let type_prefix = content_type.and_then(|value| value.get(..10));
    if method == Method::POST
        && type_prefix.is_some_and(|text| text.eq_ignore_ascii_case(b"multipart/"))
    {
        // s3s would buffer the whole form before authentication.
        return Err(s3_error!(
            NotImplemented,
            "POST form uploads are not supported"
        ));
    }
    check_chunk_framing(headers, claim)
}

/// s3s decodes a metadata value that starts with `=?` and ends with `?=` by RFC 2047. It discards
/// the words that are not encoded, and panics on the word `=?=`.
fn check_encoded_words(name: &HeaderName, value: &HeaderValue) -> S3Result {
    let text = str::from_utf8(value.as_bytes()).unwrap_or_default().trim();
    let is_encoded = |word: &str| (word.strip_prefix("=?")).is_some_and(|it| it.ends_with("?="));
    if text.starts_with("=?") && text.ends_with("?=") && !text.split_whitespace().all(is_encoded) {
        return Err(s3_error!(
            InvalidArgument,
            "header {name} starts with =? and ends with ?=, but is not a list of RFC 2047 words"
        ));
    }
    Ok(())
}

/// Refuses a body that has aws-chunked framing which s3s would not remove.
fn check_chunk_framing(headers: &HeaderMap, claim: SignatureClaim) -> S3Result {
    let payload_hash = get_header_text(headers, "x-amz-content-sha256").unwrap_or_default();
    let is_streaming = payload_hash.starts_with("STREAMING-");
    let encodings = headers.get_all("content-encoding").iter();
    let mut encodings = encodings.filter_map(|value| value.to_str().ok());
    let has_framing = is_streaming
        || headers.contains_key("x-amz-decoded-content-length")
        || headers.contains_key("x-amz-trailer")
        || encodings.any(|value| value.contains("aws-chunked"));
    if has_framing && !(is_streaming && matches!(claim, SignatureClaim::V4Header(_))) {
        return Err(s3_error!(
            InvalidRequest,
            "an aws-chunked body needs a version 4 Authorization header and \
             a STREAMING value in x-amz-content-sha256"
        ));
    }
    Ok(())
}
