//! The part of a request that s3s receives. The gateway interprets the rest itself.

use crate::operations::STORED_HEADERS;
use hyper::Uri;
use hyper::http::request::Parts;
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
