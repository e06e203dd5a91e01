//! The checks of a signed request that s3s omits. s3s verifies the signature itself.

use crate::http::{Query, get_header_text};
use hyper::HeaderMap;
use s3s::{S3Result, s3_error};
use time::format_description::well_known::Rfc2822;
use time::{Duration, OffsetDateTime};

const MAX_PRESIGNED_LIFETIME: Duration = Duration::days(7);
const MAX_CLOCK_SKEW: Duration = Duration::minutes(15);

/// Whether a query parameter belongs to a presigned URL's signature.
pub(crate) fn is_signature_parameter(name: &str) -> bool {
    const NAMES: [&str; 10] = [
        "AWSAccessKeyId",
        "Expires",
        "Signature",
        "X-Amz-Algorithm",
        "X-Amz-Content-Sha256",
        "X-Amz-Credential",
        "X-Amz-Date",
        "X-Amz-Expires",
        "X-Amz-Signature",
        "X-Amz-SignedHeaders",
    ];
    NAMES.contains(&name)
}

/// What a request says about its signature, before verification.
#[derive(Clone, Copy)]
pub(crate) enum SignatureClaim<'a> {
    Anonymous,
    V2Header(&'a str),
    V2Query(&'a Query),
    V4Header(&'a str),
    V4Query(&'a Query),
}

impl<'a> SignatureClaim<'a> {
    /// Selects a mode with the precedence that s3s uses.
    pub fn from_request(headers: &'a HeaderMap, query: &'a Query) -> Self {
        let authorization = headers.get("authorization");
        let authorization = authorization.and_then(|value| str::from_utf8(value.as_bytes()).ok());
        if query.contains_key("Signature") {
            Self::V2Query(query)
        } else if let Some(fields) = authorization.and_then(|text| text.strip_prefix("AWS ")) {
            Self::V2Header(fields)
        } else if query.contains_key("X-Amz-Signature") {
            Self::V4Query(query)
        } else {
            authorization.map_or(Self::Anonymous, Self::V4Header)
        }
    }

    pub fn get_access_key_id(self) -> Option<&'a str> {
        match self {
            Self::Anonymous => None,
            Self::V2Header(fields) => fields.split(':').next(),
            Self::V2Query(query) => query.get("AWSAccessKeyId").map(String::as_str),
            Self::V4Header(text) => find_field(text, "Credential=")?.split('/').next(),
            Self::V4Query(query) => query.get("X-Amz-Credential")?.split('/').next(),
        }
    }

    /// Whether s3s checks the body against a hash in `x-amz-content-sha256`.
    pub fn is_version_4(self) -> bool {
        matches!(self, Self::V4Header(_) | Self::V4Query(_))
    }

    pub fn check_request(self, headers: &HeaderMap, now: OffsetDateTime) -> S3Result {
        match self {
            Self::Anonymous => Ok(()),
            Self::V2Header(_) => check_date(headers, now),
            Self::V2Query(query) => {
                let expiry = parse_seconds(query, "Expires")?;
                let lifetime = Duration::seconds(expiry.saturating_sub(now.unix_timestamp()));
                check_lifetime(lifetime.saturating_sub(MAX_CLOCK_SKEW))
            }
            Self::V4Header(text) => {
                check_signed_headers(headers, find_field(text, "SignedHeaders="))
            }
            Self::V4Query(query) => {
                check_lifetime(Duration::seconds(parse_seconds(query, "X-Amz-Expires")?))?;
                let signed_names = query.get("X-Amz-SignedHeaders");
                check_signed_headers(headers, signed_names.map(String::as_str))
            }
        }
    }
}

fn find_field<'a>(authorization: &'a str, prefix: &str) -> Option<&'a str> {
    let mut fields = authorization.split([',', ' ', '\t']);
    fields.find_map(|field| field.strip_prefix(prefix))
}

fn parse_seconds(query: &Query, name: &str) -> S3Result<i64> {
    let value = query.get(name).and_then(|text| text.parse().ok());
    value.ok_or_else(|| {
        s3_error!(
            AuthorizationQueryParametersError,
            "{name} must be an integer"
        )
    })
}

fn check_lifetime(lifetime: Duration) -> S3Result {
    if lifetime > MAX_PRESIGNED_LIFETIME {
        return Err(s3_error!(
            AuthorizationQueryParametersError,
            "a presigned URL must expire within 7 days"
        ));
    }
    Ok(())
}

fn check_date(headers: &HeaderMap, now: OffsetDateTime) -> S3Result {
    // Date is not signed if x-amz-date is present.
    let name = match headers.contains_key("x-amz-date") {
        true => "x-amz-date",
        false => "date",
    };
    let date = get_header_text(headers, name)
        .and_then(|text| OffsetDateTime::parse(&text.replace(" UTC", " GMT"), &Rfc2822).ok())
        .ok_or_else(|| s3_error!(AccessDenied, "header {name} must be an RFC 2822 date"))?;
    if (now - date).abs() > MAX_CLOCK_SKEW {
        return Err(s3_error!(
            RequestTimeTooSkewed,
            "header {name} is more than 15 minutes from the gateway's clock"
        ));
    }
    Ok(())
}

fn check_signed_headers(headers: &HeaderMap, signed_names: Option<&str>) -> S3Result {
    let signed_names = signed_names
        .ok_or_else(|| s3_error!(AuthorizationHeaderMalformed, "SignedHeaders is missing"))?;
    // The payload hash is signed as a separate line of the canonical request.
    let needs_signature =
        |name: &&str| name.starts_with("x-amz-") && *name != "x-amz-content-sha256";
    let names = headers.keys().map(|name| name.as_str());
    let mut names = names.filter(needs_signature).chain(["host"]);
    match names.find(|name| !signed_names.split(';').any(|signed| signed == *name)) {
        Some(name) => Err(s3_error!(AccessDenied, "header {name} is not signed")),
        None => Ok(()),
    }
}
