//! Signature Version 4, of a request and of the chunks of its body.

use super::{
    check_date, check_expiry, check_skew, create_parameter_error, parse_seconds, require_parameter,
};
use crate::http::{ESCAPED_PATH_BYTES, Query, is_header_parameter, parse_http_date};
use aws_lc_rs::{digest, hmac};
use hyper::HeaderMap;
use hyper::http::request::Parts;
use percent_encoding::{AsciiSet, percent_decode_str, percent_encode, utf8_percent_encode};
use s3s::{S3Result, s3_error};
use time::format_description::well_known::Iso8601;
use time::{Duration, OffsetDateTime};

pub(super) const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const ESCAPED_QUERY_BYTES: &AsciiSet = &ESCAPED_PATH_BYTES.add(b'/');
const EMPTY_SHA256: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

pub(crate) struct Claim<'a> {
    pub(super) access_key_id: &'a str,
    /// `DATE/REGION/s3/aws4_request`, with any region.
    scope: &'a str,
    signed_names: Vec<&'a str>,
    signature: &'a str,
    /// The date and the lifetime of a presigned URL.
    validity: Option<(OffsetDateTime, Duration)>,
}

pub(super) struct Message {
    timestamp: String,
    scope: String,
    /// One for each accepted form of the path.
    request_hashes: Vec<String>,
    signature: String,
}

/// The policy of a form.
pub(super) struct PolicyMessage {
    pub scope: String,
    pub policy: String,
    pub signature: String,
}

/// Verifies a chain of signatures that starts at a request's own.
pub(crate) struct ChunkVerifier {
    key: hmac::Key,
    /// The two lines that follow the algorithm in every string to sign.
    timestamp_and_scope: String,
    previous_signature: String,
}

fn parse_timestamp(text: &str) -> Option<OffsetDateTime> {
    OffsetDateTime::parse(text, &Iso8601::DEFAULT).ok()
}

pub(super) fn parse_date(text: &str) -> Option<OffsetDateTime> {
    parse_timestamp(text).or_else(|| parse_http_date(text))
}

/// Returns the access key's ID and the scope.
pub(super) fn split_credential(credential: &str) -> Option<(&str, &str)> {
    let fields = credential.split_once('/');
    fields.filter(|(_, scope)| scope.split('/').skip(2).eq(["s3", "aws4_request"]))
}

impl<'a> Claim<'a> {
    pub(super) fn from_header(fields: &'a str) -> S3Result<Self> {
        let mut fields = fields.split(',').map(str::trim_ascii);
        let values = ["Credential=", "SignedHeaders=", "Signature="]
            .map(|prefix| fields.next()?.strip_prefix(prefix));
        let claim = match (values, fields.next()) {
            ([Some(credential), Some(names), Some(signature)], None) => {
                Self::new(credential, names, signature)
            }
            _ => None,
        };
        claim.ok_or_else(|| {
            s3_error!(
                AuthorizationHeaderMalformed,
                "expected Credential=ACCESS_KEY/DATE/REGION/s3/aws4_request, SignedHeaders=NAMES, \
                 Signature=SIGNATURE"
            )
        })
    }

    pub(super) fn from_query(query: &'a Query) -> S3Result<Self> {
        let get_value = |name| require_parameter(query, name);
        if get_value("X-Amz-Algorithm")? != ALGORITHM {
            return Err(create_parameter_error("X-Amz-Algorithm", ALGORITHM));
        }
        let date = parse_timestamp(get_value("X-Amz-Date")?)
            .ok_or_else(|| create_parameter_error("X-Amz-Date", "YYYYMMDDTHHMMSSZ"))?;
        let lifetime = parse_seconds("X-Amz-Expires", get_value("X-Amz-Expires")?)?;
        let claim = Self::new(
            get_value("X-Amz-Credential")?,
            get_value("X-Amz-SignedHeaders")?,
            get_value("X-Amz-Signature")?,
        );
        let claim = claim.ok_or_else(|| {
            create_parameter_error("X-Amz-Credential", "ACCESS_KEY/DATE/REGION/s3/aws4_request")
        })?;
        Ok(Self {
            validity: Some((date, lifetime)),
            ..claim
        })
    }

    fn new(credential: &'a str, signed_names: &'a str, signature: &'a str) -> Option<Self> {
        let (access_key_id, scope) = split_credential(credential)?;
        let mut signed_names: Vec<_> = signed_names.split(';').collect();
        signed_names.sort_unstable();
        // A repeated name would multiply the size of the canonical request.
        signed_names.dedup();
        Some(Self {
            access_key_id,
            scope,
            signed_names,
            signature,
            validity: None,
        })
    }

    pub(super) fn is_presigned(&self) -> bool {
        self.validity.is_some()
    }

    pub(super) fn build_message(
        &self,
        request: &Parts,
        query: &Query,
        now: OffsetDateTime,
    ) -> S3Result<Message> {
        let timestamp = self.check_time(&request.headers, now)?;
        self.check_signed_names(&request.headers, query)?;
        let payload_hash = match request.headers.get("x-amz-content-sha256") {
            _ if self.is_presigned() => b"UNSIGNED-PAYLOAD",
            Some(value) => value.as_bytes(),
            None => {
                return Err(s3_error!(
                    InvalidRequest,
                    "header x-amz-content-sha256 is missing"
                ));
            }
        };
        let (query, headers) = (
            canonicalize_query(query),
            self.canonicalize_headers(&request.headers)?,
        );
        let names = self.signed_names.join(";");
        // Some clients sign the path as they send it. Both forms decode to the same name.
        let raw_path = request.uri.path();
        let decoded_path: Vec<u8> = percent_decode_str(raw_path).collect();
        let encoded_path = percent_encode(&decoded_path, ESCAPED_PATH_BYTES).to_string();
        let mut paths = vec![encoded_path.as_str(), raw_path];
        paths.dedup();
        let hash_request = |path: &str| {
            let method = request.method.as_str().as_bytes();
            let lines = [
                method,
                path.as_bytes(),
                query.as_bytes(),
                &headers,
                names.as_bytes(),
                payload_hash,
            ];
            hex::encode(digest::digest(&digest::SHA256, &lines.join(&b'\n')))
        };
        Ok(Message {
            timestamp,
            scope: self.scope.to_owned(),
            request_hashes: paths.into_iter().map(hash_request).collect(),
            signature: self.signature.to_owned(),
        })
    }

    /// Returns the timestamp of the string to sign, so the checked time is the signed one.
    fn check_time(&self, headers: &HeaderMap, now: OffsetDateTime) -> S3Result<String> {
        let date = if let Some((date, lifetime)) = self.validity {
            check_expiry(lifetime, lifetime.saturating_sub(now - date))?;
            check_skew(date - now)?;
            date
        } else {
            check_date(headers, parse_date, now)?
        };
        let date = date.to_utc();
        let day = format!(
            "{:04}{:02}{:02}",
            date.year(),
            u8::from(date.month()),
            date.day()
        );
        if self.scope.split('/').next() != Some(&day) {
            return Err(s3_error!(
                SignatureDoesNotMatch,
                "the credential's date must be {day}"
            ));
        }
        let (hour, minute, second) = date.as_hms();
        Ok(format!("{day}T{hour:02}{minute:02}{second:02}Z"))
    }

    fn check_signed_names(&self, headers: &HeaderMap, query: &Query) -> S3Result {
        // The payload hash has its own line, and a header that came from a parameter equals it.
        let needs_signature = |name: &&str| {
            name.starts_with("x-amz-")
                && *name != "x-amz-content-sha256"
                && !query
                    .keys()
                    .any(|key| key.eq_ignore_ascii_case(name) && is_header_parameter(key))
        };
        let names = headers.keys().map(|name| name.as_str());
        let mut names = names.filter(needs_signature).chain(["host"]);
        match names.find(|name| self.signed_names.binary_search(name).is_err()) {
            Some(name) => Err(s3_error!(AccessDenied, "header {name} is not signed")),
            None => Ok(()),
        }
    }

    fn canonicalize_headers(&self, headers: &HeaderMap) -> S3Result<Vec<u8>> {
        let mut text = Vec::with_capacity(512);
        for &name in &self.signed_names {
            if !headers.contains_key(name) || name.bytes().any(|byte| byte.is_ascii_uppercase()) {
                return Err(s3_error!(
                    SignatureDoesNotMatch,
                    "the signed header {name:?} is missing"
                ));
            }
            text.extend(name.bytes());
            for (index, value) in headers.get_all(name).iter().enumerate() {
                text.push(if index == 0 { b':' } else { b',' });
                let words = value.as_bytes().split(u8::is_ascii_whitespace);
                text.extend(Vec::from_iter(words.filter(|word| !word.is_empty())).join(&b' '));
            }
            text.push(b'\n');
        }
        Ok(text)
    }
}

fn canonicalize_query(query: &Query) -> String {
    let encode_text = |text| utf8_percent_encode(text, ESCAPED_QUERY_BYTES).to_string();
    let pairs = query.iter().filter(|(name, _)| *name != "X-Amz-Signature");
    let mut pairs: Vec<_> = pairs
        .map(|(name, value)| [encode_text(name), encode_text(value)])
        .collect();
    pairs.sort_unstable();
    Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&")
}

fn derive_signing_key(secret: &str, scope: &str) -> hmac::Key {
    let key = hmac::Key::new(hmac::HMAC_SHA256, format!("AWS4{secret}").as_bytes());
    scope.split('/').fold(key, |key, field| {
        hmac::Key::new(
            hmac::HMAC_SHA256,
            hmac::sign(&key, field.as_bytes()).as_ref(),
        )
    })
}

impl PolicyMessage {
    pub fn is_signed_by(&self, secret: &str) -> bool {
        let key = derive_signing_key(secret, &self.scope);
        let tag = hex::decode(&self.signature).unwrap_or_default();
        hmac::verify(&key, self.policy.as_bytes(), &tag).is_ok()
    }
}

impl Message {
    pub fn verify_signature(&self, secret: &str) -> Option<ChunkVerifier> {
        let mut verifier = ChunkVerifier {
            key: derive_signing_key(secret, &self.scope),
            timestamp_and_scope: format!("{}\n{}", self.timestamp, self.scope),
            previous_signature: String::new(),
        };
        let mut hashes = self.request_hashes.iter();
        let is_valid = hashes.any(|hash| verifier.verify_next("", hash, &self.signature));
        is_valid.then_some(verifier)
    }
}

impl ChunkVerifier {
    pub fn verify_chunk(&mut self, data_hash: digest::Digest, signature: &str) -> bool {
        let lines = [
            &self.previous_signature,
            EMPTY_SHA256,
            &hex::encode(data_hash),
        ]
        .join("\n");
        self.verify_next("-PAYLOAD", &lines, signature)
    }

    /// `trailers` is one line `name:value` per trailer.
    pub fn verify_trailers(&mut self, trailers: &str, signature: &str) -> bool {
        let hash = hex::encode(digest::digest(&digest::SHA256, trailers.as_bytes()));
        self.verify_next(
            "-TRAILER",
            &format!("{}\n{hash}", self.previous_signature),
            signature,
        )
    }

    fn verify_next(&mut self, algorithm_suffix: &str, lines: &str, signature: &str) -> bool {
        let text = format!(
            "{ALGORITHM}{algorithm_suffix}\n{}\n{lines}",
            self.timestamp_and_scope
        );
        let tag = hex::decode(signature).unwrap_or_default();
        let is_valid = hmac::verify(&self.key, text.as_bytes(), &tag).is_ok();
        if is_valid {
            self.previous_signature = hex::encode(tag);
        }
        is_valid
    }
}
