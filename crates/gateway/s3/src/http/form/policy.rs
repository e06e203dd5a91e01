//! The signed policy of a form: when, where and what its holder may upload.

use super::FormFields;
use s3s::{S3Error, S3Result, s3_error};
use serde::Deserialize;
use serde_json::Value;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

/// The fields that need no condition, because they cannot widen the upload.
const UNCONDITIONAL_FIELDS: [&str; 4] =
    ["awsaccesskeyid", "policy", "signature", "x-amz-signature"];
const UNCONDITIONAL_PREFIXES: [&str; 2] = ["x-amz-checksum-", "x-ignore-"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PolicyDocument {
    expiration: String,
    conditions: Vec<Value>,
}

enum Condition<'a> {
    Equal { field: &'a str, value: &'a str },
    Prefix { field: &'a str, prefix: &'a str },
    SizeRange { min_size: u64, max_size: u64 },
}

fn create_document_error(reason: impl std::fmt::Display) -> S3Error {
    s3_error!(InvalidPolicyDocument, "invalid policy: {reason}")
}

impl<'a> Condition<'a> {
    fn parse(condition: &'a Value) -> Option<Self> {
        if let Some(entries) = condition.as_object().filter(|entries| entries.len() == 1) {
            let (field, value) = entries.iter().next()?;
            let value = value.as_str()?;
            return Some(Self::Equal { field, value });
        }
        let [operator, left, right] = condition.as_array()?.as_slice() else {
            return None;
        };
        let parse_field = || left.as_str()?.strip_prefix('$');
        let parse_size = |size: &Value| size.as_u64().or_else(|| size.as_str()?.parse().ok());
        Some(match operator.as_str()?.to_ascii_lowercase().as_str() {
            "eq" => Self::Equal {
                field: parse_field()?,
                value: right.as_str()?,
            },
            "starts-with" => Self::Prefix {
                field: parse_field()?,
                prefix: right.as_str()?,
            },
            "content-length-range" => Self::SizeRange {
                min_size: parse_size(left)?,
                max_size: parse_size(right)?,
            },
            _ => return None,
        })
    }

    fn covers_field(&self, name: &str) -> bool {
        match self {
            Self::Equal { field, .. } | Self::Prefix { field, .. } => {
                field.eq_ignore_ascii_case(name)
            }
            Self::SizeRange { .. } => false,
        }
    }

    /// An absent field counts as empty.
    fn check_form(&self, fields: &FormFields, file_size: u64) -> S3Result {
        let get_value = |name: &str| {
            fields
                .get(&name.to_ascii_lowercase())
                .map_or("", String::as_str)
        };
        let (field, is_met) = match *self {
            Self::Equal { field, value } => (field, get_value(field) == value),
            // A browser uses the last type of a list.
            Self::Prefix { field, prefix } if self.covers_field("content-type") => {
                let mut types = get_value(field).split(',');
                (
                    field,
                    types.all(|name| name.trim_start().starts_with(prefix)),
                )
            }
            Self::Prefix { field, prefix } => (field, get_value(field).starts_with(prefix)),
            Self::SizeRange { min_size, .. } if file_size < min_size => {
                return Err(s3_error!(
                    EntityTooSmall,
                    "the file has {file_size} bytes, and the policy requires {min_size}"
                ));
            }
            Self::SizeRange { max_size, .. } if file_size > max_size => {
                return Err(s3_error!(
                    EntityTooLarge,
                    "the file has {file_size} bytes, and the policy allows {max_size}"
                ));
            }
            Self::SizeRange { .. } => return Ok(()),
        };
        let create_error =
            || s3_error!(AccessDenied, "field {field:?} fails the policy's condition");
        is_met.then_some(()).ok_or_else(create_error)
    }
}

/// Checks that the form meets every condition of its policy, and has no field without one.
pub(super) fn check_policy(fields: &FormFields, file_size: u64, now: OffsetDateTime) -> S3Result {
    let encoded = fields.get("policy").map_or("", String::as_str);
    let text = base64_simd::forgiving_decode_to_vec(encoded.as_bytes())
        .map_err(|_| create_document_error("it is not base64"))?;
    let document: PolicyDocument = serde_json::from_slice(&text).map_err(create_document_error)?;
    let expiration = OffsetDateTime::parse(&document.expiration, &Rfc3339)
        .ok()
        .filter(|_| document.expiration.contains('T'))
        .ok_or_else(|| create_document_error("expiration is not an ISO 8601 time"))?;
    let conditions = document.conditions.iter().map(|condition| {
        Condition::parse(condition)
            .ok_or_else(|| create_document_error(format!("unknown condition {condition}")))
    });
    let conditions: Vec<_> = conditions.collect::<S3Result<_>>()?;
    if expiration <= now {
        return Err(s3_error!(AccessDenied, "the policy has expired"));
    }
    for name in fields.keys() {
        if !UNCONDITIONAL_FIELDS.contains(&name.as_str())
            && !UNCONDITIONAL_PREFIXES
                .iter()
                .any(|prefix| name.starts_with(prefix))
            && !conditions
                .iter()
                .any(|condition| condition.covers_field(name))
        {
            return Err(s3_error!(
                AccessDenied,
                "the policy has no condition for field {name:?}"
            ));
        }
    }
    conditions
        .iter()
        .try_for_each(|condition| condition.check_form(fields, file_size))
}
