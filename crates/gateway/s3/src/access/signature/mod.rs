//! Verification of request signatures. The gateway is their only parser: s3s never receives one,
//! so no two layers can disagree on what is signed (journal/gateway.md).

mod client_host;
mod form;
#[cfg(test)]
mod tests;
mod version2;
mod version4;

pub(crate) use version4::ChunkVerifier;

use crate::http::{Query, get_header_text};
use aws_lc_rs::digest;
use client_host::identify_client_host;
use coravel_client::SignatureDate;
use hyper::HeaderMap;
use hyper::http::request::Parts;
use s3s::{S3Error, S3Result, s3_error};
use std::net::IpAddr;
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
pub(crate) enum SignatureClaim<'a> {
    Version2(version2::Claim<'a>),
    Version4(version4::Claim<'a>),
}

/// A request that meets every condition on its signature that does not depend on the secret key.
pub(crate) struct SignedRequest {
    pub access_key_id: String,
    /// `None` for a presigned URL or a form, which may be used long after its date.
    date: Option<OffsetDateTime>,
    message: SignedMessage,
}

enum SignedMessage {
    Version2(version2::Message),
    Version4(version4::Message),
    Version4Policy(version4::PolicyMessage),
}

impl<'a> SignatureClaim<'a> {
    /// Returns `None` for an anonymous request.
    pub fn parse(headers: &'a HeaderMap, query: &'a Query) -> S3Result<Option<Self>> {
        let authorization = headers.get("authorization").map(|value| value.to_str());
        let is_presigned = ["Signature", "X-Amz-Signature"].map(|name| query.contains_key(name));
        Ok(Some(match (authorization, is_presigned) {
            (None, [false, false]) => return Ok(None),
            (None, [true, false]) => Self::Version2(version2::Claim::from_query(query)?),
            (None, [false, true]) => Self::Version4(version4::Claim::from_query(query)?),
            (Some(text), [false, false]) => match text.unwrap_or_default().split_once(' ') {
                Some(("AWS", fields)) => Self::Version2(version2::Claim::from_header(fields)?),
                Some((version4::ALGORITHM, fields)) => {
                    Self::Version4(version4::Claim::from_header(fields)?)
                }
                _ => {
                    return Err(s3_error!(
                        AccessDenied,
                        "the algorithm in Authorization must be AWS4-HMAC-SHA256 or AWS"
                    ));
                }
            },
            _ => {
                return Err(s3_error!(
                    InvalidArgument,
                    "a request may have only one signature"
                ));
            }
        }))
    }

    pub fn get_access_key_id(&self) -> &'a str {
        match self {
            Self::Version2(claim) => claim.access_key_id,
            Self::Version4(claim) => claim.access_key_id,
        }
    }

    /// Whether the request may have an aws-chunked body.
    pub fn is_version_4_header(&self) -> bool {
        matches!(self, Self::Version4(claim) if !claim.is_presigned())
    }

    /// Checks the time and the set of signed headers. `request` must be what the operation will
    /// see. `host_bucket` is the bucket of a virtual-host request.
    pub fn check_request(
        &self,
        request: &Parts,
        query: &Query,
        host_bucket: Option<&str>,
        now: OffsetDateTime,
    ) -> S3Result<SignedRequest> {
        let message = match self {
            Self::Version2(claim) => {
                SignedMessage::Version2(claim.build_message(request, query, host_bucket, now)?)
            }
            Self::Version4(claim) => {
                SignedMessage::Version4(claim.build_message(request, query, now)?)
            }
        };
        let has_header = request.headers.contains_key("authorization");
        let date = has_header.then(|| check_date(&request.headers, version4::parse_date, now));
        Ok(SignedRequest {
            date: date.transpose()?,
            access_key_id: self.get_access_key_id().to_owned(),
            message,
        })
    }
}

impl SignedRequest {
    /// Identifies the signer as narrowly as the request allows, because two hosts that count as one
    /// signer cause refusals if their clocks differ. SDKs vary the rest of `User-Agent` by operation.
    pub fn build_signature_date(
        &self,
        headers: &HeaderMap,
        peer_address: IpAddr,
    ) -> Option<SignatureDate> {
        let unix_s = self.date?.unix_timestamp().try_into().ok()?;
        let address = identify_client_host(headers, peer_address);
        let user_agent = get_header_text(headers, "user-agent").unwrap_or_default();
        let product = user_agent.split(' ').next()?;
        let text = [&self.access_key_id, &address, product].join("\n");
        let hash = digest::digest(&digest::SHA256, text.as_bytes());
        let signer = u32::from_be_bytes(*hash.as_ref().first_chunk()?);
        Some(SignatureDate { signer, unix_s })
    }

    /// Compares the signature in constant time. For version 4, returns the verifier of the chunk
    /// signatures that may follow it.
    pub fn verify_signature(&self, secret: &str) -> S3Result<Option<ChunkVerifier>> {
        let verifier = match &self.message {
            SignedMessage::Version2(message) => message.is_signed_by(secret).then_some(None),
            SignedMessage::Version4(message) => message.verify_signature(secret).map(Some),
            SignedMessage::Version4Policy(message) => message.is_signed_by(secret).then_some(None),
        };
        verifier.ok_or_else(|| {
            s3_error!(
                SignatureDoesNotMatch,
                "the signature does not match the request and the key"
            )
        })
    }
}

fn create_parameter_error(name: &str, expected: &str) -> S3Error {
    s3_error!(
        AuthorizationQueryParametersError,
        "parameter {name} must be {expected}"
    )
}

fn require_parameter<'a>(query: &'a Query, name: &str) -> S3Result<&'a str> {
    let value = query.get(name).map(String::as_str);
    value.ok_or_else(|| create_parameter_error(name, "present"))
}

fn parse_seconds(name: &str, text: &str) -> S3Result<Duration> {
    let seconds = text
        .parse()
        .map_err(|_| create_parameter_error(name, "an integer"))?;
    Ok(Duration::seconds(seconds))
}

fn check_expiry(lifetime: Duration, remaining_time: Duration) -> S3Result {
    if lifetime > MAX_PRESIGNED_LIFETIME {
        return Err(s3_error!(
            AuthorizationQueryParametersError,
            "a presigned URL must expire within 7 days"
        ));
    }
    if remaining_time.is_negative() {
        return Err(s3_error!(AccessDenied, "the presigned URL has expired"));
    }
    Ok(())
}

/// Returns the time at which a request with an `Authorization` header was signed.
fn check_date(
    headers: &HeaderMap,
    parse_date: impl Fn(&str) -> Option<OffsetDateTime>,
    now: OffsetDateTime,
) -> S3Result<OffsetDateTime> {
    // Date need not be signed if x-amz-date is present.
    let name = if headers.contains_key("x-amz-date") {
        "x-amz-date"
    } else {
        "date"
    };
    let date = get_header_text(headers, name)
        .and_then(parse_date)
        .ok_or_else(|| s3_error!(AccessDenied, "header {name} must be a valid date"))?;
    check_skew((now - date).abs())?;
    Ok(date)
}

fn check_skew(skew: Duration) -> S3Result {
    if skew > MAX_CLOCK_SKEW {
        return Err(s3_error!(
            RequestTimeTooSkewed,
            "the request's date is more than 15 minutes from the gateway's clock"
        ));
    }
    Ok(())
}
