//! The supported operations, with the right, parameters and headers of each.
//!
//! These are allowlists because s3s routes an unknown subresource to the plain operation:
//! `DELETE /bucket?unknown` would delete the bucket.

use super::activated_keys::ActivatedKeys;
use super::append::AppendOnly;
use super::{AccessKeyCache, Caller, Resource, Right, is_signature_parameter};
use crate::error::IntoS3Result;
use crate::http::{
    ConnectionShares, Query, RequestHead, RequestState, get_header_text, is_header_parameter,
    parse_http_date,
};
use Target::{AnyPart, ListedPrefix};
use coravel_client::Client;
use hyper::HeaderMap;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::S3Auth;
use s3s::dto::DeleteObjectsInput;
use s3s::path::S3Path;
use s3s::{S3Request, S3Result, s3_error};

/// The resource on which an operation needs its right.
#[derive(Clone, Copy)]
enum Target {
    /// The object or the bucket in the path.
    Path,
    /// The keys that start with the `prefix` parameter.
    ListedPrefix,
    /// Any part of the bucket. The operation checks the rest, or reveals no key.
    AnyPart,
}

struct OperationRule {
    name: &'static str,
    /// One of them suffices.
    rights: &'static [Right],
    target: Target,
    parameters: &'static [&'static str],
    /// Groups of header names. A trailing `*` matches any suffix.
    headers: &'static [&'static [&'static str]],
}

const COMMON_HEADERS: &[&str] = &[
    "x-amz-api-version",
    "x-amz-content-sha256",
    "x-amz-date",
    // A hospital can address only its own buckets, and pays for all requests.
    "x-amz-expected-bucket-owner",
    "x-amz-request-payer",
    "x-amz-source-expected-bucket-owner",
    "x-amz-te",
    "x-amz-user-agent",
];
const CHECKSUM_HEADERS: &[&str] = &[
    "x-amz-checksum-algorithm",
    "x-amz-checksum-crc32",
    "x-amz-checksum-crc32c",
    "x-amz-checksum-crc64nvme",
    "x-amz-checksum-sha1",
    "x-amz-checksum-sha256",
    "x-amz-sdk-checksum-algorithm",
];
const STREAM_HEADERS: &[&str] = &["x-amz-decoded-content-length", "x-amz-trailer"];
const CREATE_HEADERS: &[&str] = &[
    "x-amz-acl",
    "x-amz-meta-*",
    // Without a copy source, both directives mean the request's own metadata.
    "x-amz-metadata-directive",
    "x-amz-object-lock-legal-hold",
    "x-amz-object-lock-mode",
    "x-amz-object-lock-retain-until-date",
    "x-amz-server-side-encryption",
    "x-amz-storage-class",
    "x-amz-tagging",
    // `s3cmd modify` sends the response headers of HeadObject back. These request nothing.
    "x-amz-expiration",
    "x-amz-tagging-count",
    "x-amz-version-id",
];
/// mc repeats this header of CreateMultipartUpload in the later requests of the upload.
const ENCRYPTION_HEADERS: &[&str] = &["x-amz-server-side-encryption"];
const COPY_HEADERS: &[&str] = &[
    "x-amz-copy-source",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-unmodified-since",
];
/// Headers that narrow what a write may change or copy.
const CONDITION_HEADERS: &[&str] = &[
    "if-*",
    "x-amz-copy-source-if-*",
    "x-amz-copy-source-range",
    "x-amz-if-*",
];
const BYPASS_HEADERS: &[&str] = &["x-amz-bypass-governance-retention"];
const DELETE_CONDITIONS: &[&str] = &[
    "if-match",
    "x-amz-if-match-last-modified-time",
    "x-amz-if-match-size",
];
const WRITE_CONDITIONS: &[&str] = &["if-match", "if-none-match"];
/// With the directive, mc asks MinIO for the tags in the response. S3 ignores it.
const READ_HEADERS: &[&str] = &["if-*", "x-amz-checksum-mode", "x-amz-tagging-directive"];
/// A read changes nothing, so an unknown parameter, such as one that bypasses a cache, is harmless.
const READ_PARAMETERS: &[&str] = &["*"];
/// Parameters that select another S3 operation, so that the object's bytes would be a wrong answer.
#[rustfmt::skip]
const SUBRESOURCES: &[&str] = &[
    "abac", "accelerate", "acl", "analytics", "annotation*", "attributes", "cors", "delete",
    "encryption", "intelligent-tiering", "inventory", "legal-hold", "lifecycle", "list-type",
    "location", "logging", "metadataAnnotationTable", "metadataConfiguration",
    "metadataInventoryTable", "metadataJournalTable", "metadataTable", "metrics",
    "notification", "object-lock",
    "ownershipControls", "policy", "policyStatus", "publicAccessBlock", "renameObject",
    "replication", "requestPayment", "restore", "retention", "select", "session", "tagging",
    "torrent", "uploadId", "uploads", "versioning", "versions", "website",
];

const fn define_rule(
    name: &'static str,
    rights: &'static [Right],
    parameters: &'static [&'static str],
    headers: &'static [&'static [&'static str]],
) -> OperationRule {
    OperationRule {
        name,
        rights,
        target: Target::Path,
        parameters,
        headers,
    }
}

const READ: &[Right] = &[Right::Read];
const APPEND: &[Right] = &[Right::Append];
const WRITE: &[Right] = &[Right::Write];
const CONFIGURE: &[Right] = &[Right::Configure];
const READ_OR_CONFIGURE: &[Right] = &[Right::Read, Right::Configure];
const WRITE_OR_CONFIGURE: &[Right] = &[Right::Write, Right::Configure];
const ANY: &[Right] = &[Right::Read, Right::Append, Right::Configure];
/// The operations that replace the key's current object, if it has one.
const REPLACING_OPERATIONS: &[&str] = &["PutObject", "CopyObject", "CompleteMultipartUpload"];

#[rustfmt::skip]
const RULES: &[OperationRule] = &[
    define_rule("GetObject", READ, READ_PARAMETERS, &[READ_HEADERS]),
    define_rule("HeadObject", READ, READ_PARAMETERS, &[READ_HEADERS]),
    define_rule("PutObject", APPEND, &[],
        &[CREATE_HEADERS, CHECKSUM_HEADERS, STREAM_HEADERS, WRITE_CONDITIONS]),
    define_rule("CopyObject", APPEND, &[],
        &[CREATE_HEADERS, COPY_HEADERS, WRITE_CONDITIONS,
          &["x-amz-checksum-algorithm", "x-amz-tagging-directive",
            "x-amz-object-annotation-directive"]]),
    define_rule("DeleteObject", WRITE, &["versionId"], &[BYPASS_HEADERS, DELETE_CONDITIONS]),
    define_rule("DeleteObjects", WRITE, &["delete"], &[CHECKSUM_HEADERS, BYPASS_HEADERS])
        .with_target(AnyPart),
    // `metadata` asks MinIO for more fields. Its clients also work with S3, which ignores it.
    define_rule("ListObjects", READ,
        &["delimiter", "encoding-type", "marker", "max-keys", "metadata", "prefix"], &[]).with_target(ListedPrefix),
    define_rule("ListObjectsV2", READ,
        &["continuation-token", "delimiter", "encoding-type", "fetch-owner", "list-type",
          "max-keys", "metadata", "prefix", "start-after"], &[]).with_target(ListedPrefix),
    define_rule("ListObjectVersions", READ,
        &["delimiter", "encoding-type", "key-marker", "max-keys", "metadata", "prefix",
          "version-id-marker", "versions"], &[]).with_target(ListedPrefix),
    define_rule("GetObjectRetention", READ, &["retention", "versionId"], &[]),
    define_rule("PutObjectRetention", WRITE, &["retention", "versionId"],
        &[CHECKSUM_HEADERS, BYPASS_HEADERS]),
    define_rule("GetObjectLegalHold", READ, &["legal-hold", "versionId"], &[]),
    define_rule("PutObjectLegalHold", WRITE, &["legal-hold", "versionId"], &[CHECKSUM_HEADERS]),
    define_rule("GetObjectAttributes", READ, &["attributes", "versionId"],
        &[&["x-amz-max-parts", "x-amz-object-attributes", "x-amz-part-number-marker"]]),
    define_rule("GetObjectAcl", READ, &["acl", "versionId"], &[]),
    define_rule("PutObjectAcl", APPEND, &["acl", "versionId"], &[CHECKSUM_HEADERS, &["x-amz-acl"]]),
    define_rule("GetObjectTagging", READ, &["tagging", "versionId"], &[]),
    define_rule("PutObjectTagging", WRITE, &["tagging", "versionId"], &[CHECKSUM_HEADERS]),
    define_rule("DeleteObjectTagging", WRITE, &["tagging", "versionId"], &[]),
    define_rule("CreateMultipartUpload", APPEND, &["uploads"],
        &[CREATE_HEADERS, &["x-amz-checksum-algorithm", "x-amz-checksum-type"]]),
    define_rule("UploadPart", APPEND, &["partNumber", "uploadId"],
        &[CHECKSUM_HEADERS, STREAM_HEADERS, ENCRYPTION_HEADERS]),
    define_rule("UploadPartCopy", APPEND, &["partNumber", "uploadId"],
        &[COPY_HEADERS, ENCRYPTION_HEADERS, &["x-amz-copy-source-range"]]),
    define_rule("CompleteMultipartUpload", APPEND, &["uploadId"],
        &[CHECKSUM_HEADERS, WRITE_CONDITIONS, ENCRYPTION_HEADERS,
          &["x-amz-checksum-type", "x-amz-mp-object-size"]]),
    define_rule("AbortMultipartUpload", APPEND, &["uploadId"], &[]),
    define_rule("ListParts", &[Right::Read, Right::Append], &["max-parts", "part-number-marker", "uploadId"], &[]),
    define_rule("ListMultipartUploads", READ,
        &["delimiter", "encoding-type", "key-marker", "max-uploads", "prefix", "upload-id-marker",
          "uploads"], &[]).with_target(ListedPrefix),
    define_rule("ListBuckets", ANY,
        &["bucket-region", "continuation-token", "max-buckets", "prefix"], &[]),
    define_rule("CreateBucket", &[Right::Append, Right::Configure], &[],
        &[CHECKSUM_HEADERS,
          &["x-amz-acl", "x-amz-bucket-object-lock-enabled", "x-amz-object-ownership"]]).with_target(AnyPart),
    define_rule("DeleteBucket", WRITE, &[], &[]),
    define_rule("HeadBucket", ANY, &[], &[]).with_target(AnyPart),
    define_rule("GetBucketLocation", ANY, &["location"], &[]).with_target(AnyPart),
    define_rule("GetBucketVersioning", ANY, &["versioning"], &[]).with_target(AnyPart),
    define_rule("GetBucketAcl", ANY, &["acl"], &[]).with_target(AnyPart),
    define_rule("GetBucketPolicy", ANY, &["policy"], &[]).with_target(AnyPart),
    define_rule("GetObjectLockConfiguration", ANY, &["object-lock"], &[]).with_target(AnyPart),
    define_rule("GetBucketEncryption", ANY, &["encryption"], &[]).with_target(AnyPart),
    define_rule("PutBucketEncryption", CONFIGURE, &["encryption"], &[CHECKSUM_HEADERS]),
    define_rule("DeleteBucketEncryption", CONFIGURE, &["encryption"], &[]),
    // `withUpdatedAt` asks MinIO for one more header. mc also works without it.
    define_rule("GetBucketLifecycleConfiguration", READ_OR_CONFIGURE, &["lifecycle", "withUpdatedAt"], &[]),
    define_rule("PutBucketLifecycleConfiguration", CONFIGURE, &["lifecycle"],
        &[CHECKSUM_HEADERS, &["x-amz-transition-default-minimum-object-size"]]),
    define_rule("DeleteBucketLifecycle", CONFIGURE, &["lifecycle"], &[]),
    define_rule("GetBucketTagging", READ_OR_CONFIGURE, &["tagging"], &[]),
    define_rule("PutBucketTagging", CONFIGURE, &["tagging"], &[CHECKSUM_HEADERS]),
    define_rule("DeleteBucketTagging", CONFIGURE, &["tagging"], &[]),
    define_rule("PutBucketVersioning", CONFIGURE, &["versioning"], &[CHECKSUM_HEADERS]),
    define_rule("PutObjectLockConfiguration", CONFIGURE, &["object-lock"],
        &[CHECKSUM_HEADERS, &["x-amz-bucket-object-lock-token"]]),
    define_rule("GetPublicAccessBlock", READ_OR_CONFIGURE, &["publicAccessBlock"], &[]),
    define_rule("PutPublicAccessBlock", CONFIGURE, &["publicAccessBlock"], &[CHECKSUM_HEADERS]),
    define_rule("DeletePublicAccessBlock", CONFIGURE, &["publicAccessBlock"], &[]),
    define_rule("GetBucketPolicyStatus", ANY, &["policyStatus"], &[]).with_target(AnyPart),
    define_rule("PutBucketAcl", CONFIGURE, &["acl"], &[CHECKSUM_HEADERS, &["x-amz-acl"]]),
    define_rule("GetBucketCors", READ_OR_CONFIGURE, &["cors"], &[]),
    define_rule("PutBucketCors", WRITE_OR_CONFIGURE, &["cors"], &[CHECKSUM_HEADERS]),
    define_rule("DeleteBucketCors", WRITE_OR_CONFIGURE, &["cors"], &[]),
];

/// Headers and parameters of which only the values that describe Coravel's behaviour are accepted.
const FIXED_VALUES: &[(&str, &[&str])] = &[
    (
        "x-amz-acl",
        &["private", "bucket-owner-full-control", "bucket-owner-read"],
    ),
    ("x-amz-object-annotation-directive", &["EXCLUDE"]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced"]),
    ("x-amz-server-side-encryption", &["AES256"]),
];

fn match_name(patterns: &[&str], name: &str) -> bool {
    patterns
        .iter()
        .any(|pattern| match pattern.strip_suffix('*') {
            Some(prefix) => name.starts_with(prefix),
            None => *pattern == name,
        })
}

/// Whether ignoring the header could store other data than its sender intends.
fn is_significant_header(name: &str, value: &[u8]) -> bool {
    match_name(&["x-amz-*", "if-*", "content-range"], name) && !value.is_empty()
}

/// Checks the HTTP headers of a form. Its policy does not sign them, so none may affect the write.
pub(crate) fn check_form_headers(headers: &HeaderMap) -> S3Result {
    for (name, value) in headers {
        let name = name.as_str();
        if name == "content-md5"
            || is_significant_header(name, value.as_bytes()) && !match_name(COMMON_HEADERS, name)
        {
            return Err(s3_error!(
                NotImplemented,
                "PostObject does not support the header {name}; only the form's fields apply"
            ));
        }
    }
    Ok(())
}

fn check_fixed_value(name: &str, value: &[u8]) -> S3Result {
    let is_equal = |expected: &&str| expected.as_bytes().eq_ignore_ascii_case(value);
    match FIXED_VALUES.iter().find(|(fixed, _)| *fixed == name) {
        Some((_, expected)) if !expected.iter().any(is_equal) => Err(s3_error!(
            NotImplemented,
            "{name} is supported only as {}",
            expected.join(" or ")
        )),
        _ => Ok(()),
    }
}

/// Such a header is a client's mistake, and ignoring it would make the write unconditional.
fn check_write_condition(headers: &HeaderMap, name: &str) -> S3Result {
    if headers[name].is_empty() || headers.get_all(name).iter().count() > 1 {
        return Err(s3_error!(
            InvalidArgument,
            "header {name} is empty or repeated"
        ));
    }
    if name.ends_with("-since")
        && get_header_text(headers, name)
            .and_then(parse_http_date)
            .is_none()
    {
        return Err(s3_error!(InvalidArgument, "header {name} is not a date"));
    }
    Ok(())
}

impl OperationRule {
    const fn with_target(self, target: Target) -> Self {
        Self { target, ..self }
    }

    fn is_mutation(&self) -> bool {
        !self.rights.contains(&Right::Read)
    }

    fn check_parameters(&self, query: &Query) -> S3Result {
        for (name, value) in query {
            // S3 reserves `x-` for parameters that have no effect, such as the SDKs' `x-id`.
            let is_common =
                is_signature_parameter(name) || is_header_parameter(name) || name.starts_with("x-");
            let is_supported = if match_name(SUBRESOURCES, name) {
                self.parameters.contains(&name.as_str())
            } else {
                is_common || match_name(self.parameters, name)
            };
            if !is_supported {
                return Err(s3_error!(
                    NotImplemented,
                    "{} does not support the parameter {name:?}",
                    self.name
                ));
            }
            check_fixed_value(name, value.as_bytes())?;
        }
        Ok(())
    }

    fn check_headers(&self, headers: &HeaderMap) -> S3Result {
        for (name, value) in headers {
            let name = name.as_str();
            if self.is_mutation() && match_name(CONDITION_HEADERS, name) {
                check_write_condition(headers, name)?;
            }
            if !is_significant_header(name, value.as_bytes()) {
                continue;
            }
            let mut groups = self.headers.iter().chain([&COMMON_HEADERS]);
            // A browser revalidates any GET; ignoring that only costs a full response.
            let is_revalidation = !self.is_mutation() && name.starts_with("if-");
            if !is_revalidation && !groups.any(|group| match_name(group, name)) {
                return Err(s3_error!(
                    NotImplemented,
                    "{} does not support the header {name}",
                    self.name
                ));
            }
            check_fixed_value(name, value.as_bytes())?;
        }
        Ok(())
    }

    /// Returns `AppendOnly` if the request must not replace an object.
    fn check_caller(
        &self,
        caller: &Caller,
        path: &S3Path,
        head: &RequestHead,
    ) -> S3Result<Option<AppendOnly>> {
        let Some(bucket) = path.get_bucket_name() else {
            return Ok(None);
        };
        let resource = match self.target {
            Target::Path => path
                .get_object_key()
                .map_or(Resource::Bucket, Resource::Key),
            ListedPrefix => Resource::Key(head.query.get("prefix").map_or("", String::as_str)),
            AnyPart => Resource::Any,
        };
        let has_right = |&right: &Right| caller.has_right(right, bucket, resource);
        if !self.rights.iter().any(has_right) {
            caller.check_right(self.rights[0], bucket, resource)?;
        }
        if !self.is_mutation() {
            return Ok(None);
        }
        for right in list_header_rights(&head.headers) {
            caller.check_right(right, bucket, resource)?;
        }
        let is_replacing = REPLACING_OPERATIONS.contains(&self.name);
        Ok((is_replacing && !has_right(&Right::Write)).then_some(AppendOnly))
    }
}

/// Returns the rights that a mutation needs because of its `headers`.
fn list_header_rights(headers: &HeaderMap) -> impl Iterator<Item = Right> {
    let is_enabled = |name| {
        let value = headers.get(name).map(|value| value.as_bytes());
        value.is_some_and(|value| !value.is_empty() && !value.eq_ignore_ascii_case(b"false"))
    };
    let legal_holds = headers.get_all("x-amz-object-lock-legal-hold");
    let has_legal_hold = legal_holds.iter().any(|value| value == "ON");
    let has_if_match = DELETE_CONDITIONS
        .iter()
        .any(|name| headers.contains_key(*name));
    [
        // The response tells whether a guess of the content's MD5 is right.
        (has_if_match, Right::Read),
        (has_if_match, Right::Write),
        // As for PutObjectLegalHold. A hold has no end, so `--max-retention` cannot limit it.
        (has_legal_hold, Right::Write),
        (
            is_enabled("x-amz-bucket-object-lock-enabled"),
            Right::Configure,
        ),
        (
            is_enabled("x-amz-bypass-governance-retention"),
            Right::BypassGovernance,
        ),
    ]
    .into_iter()
    .filter_map(|(is_needed, right)| is_needed.then_some(right))
}

pub(crate) struct AccessPolicy {
    pub keys: AccessKeyCache,
    pub client: Client,
    pub connections: ConnectionShares,
}

impl AccessPolicy {
    async fn authenticate_caller(&self, state: &RequestState) -> S3Result<Caller> {
        let signature = state.head.signature.as_ref();
        let signature =
            signature.ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?;
        let secret = self.keys.get_secret_key(&signature.access_key_id).await?;
        if let Some(verifier) = signature.verify_signature(secret.expose())? {
            state.start_decoding(verifier);
        }
        state.update_record(|record| record.is_authenticated = true);
        let key = self.keys.get_cached_key(&signature.access_key_id)?;
        state.update_record(|record| record.access_key_description.clone_from(&key.description));
        if key.grants.has_expired() {
            return Err(s3_error!(AccessDenied, "the access key has expired"));
        }
        Ok(Caller(key))
    }
}

#[async_trait::async_trait]
impl S3Access for AccessPolicy {
    /// Runs after s3s has routed the request, and before it reads the body.
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result {
        let state = RequestState::from_extensions(context.extensions_mut())?;
        let operation = context.s3_op().name();
        let rule = RULES.iter().find(|rule| rule.name == operation);
        state.update_record(|record| {
            // A form has its name already.
            record.operation.get_or_insert_with(|| match rule {
                Some(rule) => rule.name.into(),
                None => operation.to_owned().into(),
            });
        });
        let caller = self.authenticate_caller(&state).await?;
        let rule = rule.ok_or_else(|| s3_error!(NotImplemented, "{operation} is not supported"))?;
        if let Some(marker) = rule.check_caller(&caller, context.s3_path(), &state.head)? {
            context.extensions_mut().insert(marker);
        }
        rule.check_parameters(&state.head.query)?;
        rule.check_headers(&state.head.headers)?;
        let has_object_body = matches!(rule.name, "PutObject" | "UploadPart");
        state
            .wait_for_admission(
                &self.client,
                &self.connections,
                &caller.0.id,
                !has_object_body,
            )
            .await?;
        if rule.is_mutation() {
            // Another gateway may have activated it, because the sealing key has been disclosed.
            if self
                .client
                .get_keyring()
                .list_keys()
                .any(|key| key.is_pending)
            {
                let lookup = ActivatedKeys::read_setting(&self.client);
                let setting = Box::pin(lookup).await;
                setting.into_s3()?.activate_pending_keys(&self.client);
            }
            // The key may have been activated before this process started.
            let keyring = self.client.get_keyring();
            self.keys.record_activation(&keyring).await.into_s3()?;
        }
        // With an object's metadata but no body, as in a copy, `Content-MD5` describes the object.
        let has_document = state.has_unread_body()
            || (rule.is_mutation() && !rule.headers.contains(&CREATE_HEADERS));
        if has_document && !has_object_body {
            // The checksum headers of CompleteMultipartUpload describe the object.
            let has_body_checksum = rule.name != "CompleteMultipartUpload";
            state.buffer_document(has_body_checksum).await?;
        }
        context.extensions_mut().insert(caller);
        Ok(())
    }

    /// The keys are in the body, which `check` has not parsed. One refused key refuses the request.
    async fn delete_objects(&self, request: &mut S3Request<DeleteObjectsInput>) -> S3Result {
        let (caller, input) = (Caller::from_request(request)?, &request.input);
        let state = RequestState::from_extensions(&request.extensions)?;
        state.update_record(|record| record.set_deletions(&input.delete.objects));
        let rights = Vec::from_iter(list_header_rights(&state.head.headers).chain([Right::Write]));
        for object in &input.delete.objects {
            // The outcome of a condition describes the object.
            let is_conditional = object.e_tag.is_some()
                || object.size.is_some()
                || object.last_modified_time.is_some();
            for &right in rights.iter().chain(is_conditional.then_some(&Right::Read)) {
                caller.check_right(right, &input.bucket, Resource::Key(&object.key))?;
            }
        }
        Ok(())
    }
}
