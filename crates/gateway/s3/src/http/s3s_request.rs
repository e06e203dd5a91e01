//! The part of a request that s3s receives. The gateway interprets the rest itself.

use crate::operations::STORED_HEADERS;
use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use hyper::{HeaderMap, Uri};
use s3s::{S3Error, S3Result};

/// Either would make s3s verify the signature again, by its own rules.
const SIGNATURE_PARAMETERS: [&str; 2] = ["Signature", "X-Amz-Signature"];

/// s3s refuses conditions, ranges and `STORED_HEADERS` that RFC 9110 tells a server to accept.
const WITHHELD_HEADERS: &[&str] = &[
    "authorization",
    "if-match",
    "if-modified-since",
    "if-none-match",
    "if-unmodified-since",
    "range",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-unmodified-since",
];

fn is_withheld_parameter(pair: &str) -> bool {
    let mut names = form_urlencoded::parse(pair.as_bytes()).map(|(name, _)| name);
    names.any(|name| SIGNATURE_PARAMETERS.contains(&&*name) || name.starts_with("response-"))
}

/// Whether `word` is an RFC 2047 encoded word whose bytes are UTF-8.
fn is_utf8_word(word: &str) -> bool {
    let fields = word
        .strip_prefix("=?")
        .and_then(|fields| fields.strip_suffix("?="));
    let charset = fields
        .and_then(|fields| fields.split('?').next())
        .unwrap_or_default();
    ["UTF-8", "UTF8", "US-ASCII"]
        .iter()
        .any(|name| name.eq_ignore_ascii_case(charset))
}

/// s3s decodes every encoded word as UTF-8, whatever its charset, and trims Unicode white space
/// from other values. So each value that must be stored unchanged becomes one encoded word.
pub(super) fn encode_literal_metadata(headers: &mut HeaderMap) {
    for (name, value) in headers {
        if name.as_str().starts_with("x-amz-meta-")
            && let Ok(text) = str::from_utf8(value.as_bytes().trim_ascii())
            && !text.split_ascii_whitespace().all(is_utf8_word)
        {
            let word = format!(
                "=?UTF-8?B?{}?=",
                base64_simd::STANDARD.encode_to_string(text)
            );
            *value = HeaderValue::try_from(word).expect("an encoded word is printable ASCII");
        }
    }
}

/// In Amazon S3, a `+` in the copy source is a space. s3s decodes only percent escapes.
pub(super) fn encode_copy_source_spaces(headers: &mut HeaderMap) {
    if let Some(value) = headers.get_mut("x-amz-copy-source") {
        let bytes = Vec::from_iter(value.as_bytes().split(|&byte| byte == b'+')).join(&b"%20"[..]);
        *value = HeaderValue::try_from(bytes).expect("only printable ASCII was added");
    }
}

pub(super) fn remove_withheld_fields(request: &mut Parts) -> S3Result {
    for name in WITHHELD_HEADERS.iter().chain(&STORED_HEADERS) {
        request.headers.remove(*name);
    }
    let pairs = request.uri.query().unwrap_or_default().split('&');
    if pairs.clone().any(is_withheld_parameter) {
        let query = Vec::from_iter(pairs.filter(|pair| !is_withheld_parameter(pair))).join("&");
        let target = format!("{}?{query}", request.uri.path());
        let uri = Uri::builder().path_and_query(target).build();
        request.uri = uri.map_err(S3Error::internal_error)?;
    }
    Ok(())
}
