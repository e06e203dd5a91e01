//! The part of a request that s3s receives. The gateway interprets the rest itself.

use hyper::Uri;
use hyper::http::request::Parts;
use s3s::{S3Error, S3Result};

/// Either would make s3s verify the signature again, by its own rules.
const SIGNATURE_PARAMETERS: [&str; 2] = ["Signature", "X-Amz-Signature"];

fn is_withheld_parameter(pair: &str) -> bool {
    let mut names = form_urlencoded::parse(pair.as_bytes()).map(|(name, _)| name);
    names.any(|name| SIGNATURE_PARAMETERS.contains(&&*name))
}

pub(super) fn remove_withheld_fields(request: &mut Parts) -> S3Result {
    request.headers.remove("authorization");
    let pairs = request.uri.query().unwrap_or_default().split('&');
    if pairs.clone().any(is_withheld_parameter) {
        let query = Vec::from_iter(pairs.filter(|pair| !is_withheld_parameter(pair))).join("&");
        let target = format!("{}?{query}", request.uri.path());
        let uri = Uri::builder().path_and_query(target).build();
        request.uri = uri.map_err(S3Error::internal_error)?;
    }
    Ok(())
}
