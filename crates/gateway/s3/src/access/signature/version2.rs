//! Signature Version 2.

use super::{MAX_CLOCK_SKEW, check_date, check_expiry, parse_seconds, require_parameter};
use crate::http::{Query, parse_http_date};
use aws_lc_rs::hmac;
use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use s3s::{S3Result, s3_error};
use time::OffsetDateTime;

/// The only parameters that version 2 signs.
#[rustfmt::skip]
const SUBRESOURCES: &[&str] = &[
    "accelerate", "acl", "analytics", "cors", "defaultObjectAcl", "delete", "inventory", "lifecycle",
    "location", "logging", "metrics", "notification", "object-lock", "partNumber", "policy",
    "replication", "requestPayment", "response-cache-control", "response-content-disposition",
    "response-content-encoding", "response-content-language", "response-content-type",
    "response-expires", "restore", "select", "select-type", "storageClass", "tagging", "torrent",
    "uploadId", "uploads", "versionId", "versioning", "versions", "website",
    // boto3 omits these. Unsigned, they would let a URL that was signed for a PUT change a lock.
    "legal-hold", "retention",
];

pub(crate) struct Claim<'a> {
    pub(super) access_key_id: &'a str,
    signature: &'a str,
    /// The `Expires` parameter of a presigned URL.
    expires: Option<&'a str>,
}

pub(super) struct Message {
    /// One for each accepted form of the path.
    strings_to_sign: Vec<Vec<u8>>,
    signature: Vec<u8>,
}

impl<'a> Claim<'a> {
    pub(super) fn from_header(fields: &'a str) -> S3Result<Self> {
        let (access_key_id, signature) = fields.split_once(':').ok_or_else(|| {
            s3_error!(
                AuthorizationHeaderMalformed,
                "expected AWS ACCESS_KEY:SIGNATURE"
            )
        })?;
        Ok(Self {
            access_key_id,
            signature,
            expires: None,
        })
    }

    pub(super) fn from_query(query: &'a Query) -> S3Result<Self> {
        Ok(Self {
            access_key_id: require_parameter(query, "AWSAccessKeyId")?,
            signature: require_parameter(query, "Signature")?,
            expires: Some(require_parameter(query, "Expires")?),
        })
    }

    pub(super) fn build_message(
        &self,
        request: &Parts,
        query: &Query,
        host_bucket: Option<&str>,
        now: OffsetDateTime,
    ) -> S3Result<Message> {
        let headers = &request.headers;
        let get_value = |name| headers.get(name).map_or(&[][..], HeaderValue::as_bytes);
        let date = if let Some(expires) = self.expires {
            let now = now - OffsetDateTime::UNIX_EPOCH;
            let remaining_time = parse_seconds("Expires", expires)?.saturating_sub(now);
            check_expiry(
                remaining_time.saturating_sub(MAX_CLOCK_SKEW),
                remaining_time,
            )?;
            expires.as_bytes()
        } else {
            check_date(headers, parse_http_date, now)?;
            if headers.contains_key("x-amz-date") {
                &[]
            } else {
                get_value("date")
            }
        };
        let method = request.method.as_str().as_bytes();
        let lines = [
            method,
            get_value("content-md5"),
            get_value("content-type"),
            date,
            b"",
        ];
        let mut text = lines.join(&b'\n');
        let names = headers.keys().map(|name| name.as_str());
        let mut names: Vec<_> = names.filter(|name| name.starts_with("x-amz-")).collect();
        names.sort_unstable();
        for name in names {
            text.extend([name.as_bytes(), b":", get_value(name).trim_ascii(), b"\n"].concat());
        }
        if let Some(bucket) = host_bucket {
            text.extend(format!("/{bucket}").bytes());
        }
        let path = request.uri.path();
        text.extend(path.bytes());
        let path_end = text.len();
        let subresources = query
            .iter()
            .filter(|(name, _)| SUBRESOURCES.contains(&name.as_str()));
        for (index, (name, value)) in subresources.enumerate() {
            let separator = if index == 0 { "?" } else { "&" };
            let equals_sign = if value.is_empty() { "" } else { "=" };
            text.extend(format!("{separator}{name}{equals_sign}{value}").bytes());
        }
        // boto3 requests `/BUCKET`, and signs `/BUCKET/`. Both address the bucket.
        let is_bucket_path = host_bucket.is_none() && path.len() > 1 && path.rfind('/') == Some(0);
        let with_slash =
            is_bucket_path.then(|| [&text[..path_end], b"/", &text[path_end..]].concat());
        let signature = base64_simd::STANDARD.decode_to_vec(self.signature);
        Ok(Message {
            strings_to_sign: [text].into_iter().chain(with_slash).collect(),
            signature: signature.unwrap_or_default(),
        })
    }
}

impl Message {
    pub fn from_policy(policy: &str, signature: &str) -> Self {
        Self {
            strings_to_sign: vec![policy.into()],
            signature: base64_simd::STANDARD
                .decode_to_vec(signature)
                .unwrap_or_default(),
        }
    }

    pub fn is_signed_by(&self, secret: &str) -> bool {
        let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, secret.as_bytes());
        let mut texts = self.strings_to_sign.iter();
        texts.any(|text| hmac::verify(&key, text, &self.signature).is_ok())
    }
}
