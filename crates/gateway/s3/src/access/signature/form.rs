//! The signature of a POST form, which covers its policy.

use super::{SignedMessage, SignedRequest, version2, version4};
use crate::http::FormFields;
use s3s::{S3Result, s3_error};

impl SignedRequest {
    pub fn from_form(fields: &FormFields) -> S3Result<Self> {
        let require_field = |name| {
            let value = fields.get(name).map(String::as_str);
            value.ok_or_else(|| s3_error!(InvalidArgument, "the form needs the field {name}"))
        };
        let Some(policy) = fields.get("policy") else {
            return Err(s3_error!(AccessDenied, "the form has no signed policy"));
        };
        let (access_key_id, message) = match fields.get("x-amz-algorithm") {
            None => {
                let message = version2::Message::from_policy(policy, require_field("signature")?);
                (
                    require_field("awsaccesskeyid")?,
                    SignedMessage::Version2(message),
                )
            }
            Some(algorithm) if algorithm == version4::ALGORITHM => {
                let credential = version4::split_credential(require_field("x-amz-credential")?);
                let (access_key_id, scope) = credential.ok_or_else(|| {
                    s3_error!(
                        InvalidArgument,
                        "field x-amz-credential must be ACCESS_KEY/DATE/REGION/s3/aws4_request"
                    )
                })?;
                let message = version4::PolicyMessage {
                    scope: scope.to_owned(),
                    policy: policy.clone(),
                    signature: require_field("x-amz-signature")?.to_owned(),
                };
                (access_key_id, SignedMessage::Version4Policy(message))
            }
            Some(_) => {
                return Err(s3_error!(
                    InvalidArgument,
                    "field x-amz-algorithm must be AWS4-HMAC-SHA256"
                ));
            }
        };
        Ok(Self {
            access_key_id: access_key_id.to_owned(),
            date: None,
            message,
        })
    }
}
