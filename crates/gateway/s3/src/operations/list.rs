//! Listings of objects and of multipart uploads.

use super::attributes::{
    convert_algorithm, convert_checksum_type, convert_etag, convert_time, create_owner,
    get_storage_class,
};
use super::{Operations, Reply};
use crate::error::IntoS3Result;
use crate::http::{ESCAPED_PATH_BYTES, RequestState};
use base64_simd::URL_SAFE_NO_PAD as TOKEN_ENCODING;
use coravel_client::{ListPage, ListRange, ListedObject};
use hyper::http::Extensions;
use percent_encoding::utf8_percent_encode;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

const MAX_PAGE_SIZE: u16 = 1000;

pub(super) fn parse_page_size(requested: Option<i32>) -> S3Result<u16> {
    match requested {
        None => Ok(MAX_PAGE_SIZE),
        Some(count @ 0..) => Ok(count.min(MAX_PAGE_SIZE.into()) as u16),
        Some(count) => Err(s3_error!(InvalidArgument, "page size {count} is negative")),
    }
}

pub(super) fn create_range(
    prefix: &Option<String>,
    delimiter: &Option<String>,
    start_after: &Option<String>,
    page_size: Option<i32>,
) -> S3Result<ListRange> {
    Ok(ListRange {
        prefix: prefix.clone().unwrap_or_default(),
        delimiter: delimiter.clone().filter(|text| !text.is_empty()),
        start_after: start_after.clone().filter(|text| !text.is_empty()),
        max_count: parse_page_size(page_size)?,
    })
}

/// Applies `encoding-type`, which lets a response carry names that XML cannot.
#[derive(Clone, Copy)]
pub(super) struct NameEncoder {
    is_url: bool,
}

impl NameEncoder {
    pub(super) fn new(encoding: &Option<EncodingType>) -> S3Result<Self> {
        match encoding.as_ref().map(EncodingType::as_str) {
            name @ (None | Some("url")) => Ok(Self {
                is_url: name.is_some(),
            }),
            Some(name) => Err(s3_error!(
                InvalidArgument,
                "encoding-type {name:?} is not url"
            )),
        }
    }

    pub(super) fn encode_name(self, name: impl Into<Option<String>>) -> Option<String> {
        name.into().map(|name| {
            if self.is_url {
                utf8_percent_encode(&name, ESCAPED_PATH_BYTES).to_string()
            } else {
                name
            }
        })
    }

    pub(super) fn convert_prefixes(self, prefixes: Vec<String>) -> Option<Vec<CommonPrefix>> {
        let prefixes = prefixes.into_iter().map(|prefix| self.encode_name(prefix));
        Some(prefixes.map(|prefix| CommonPrefix { prefix }).collect())
    }

    /// Returns the entry without an owner.
    pub(super) fn convert_object(self, object: ListedObject) -> Object {
        let ListedObject {
            key,
            info,
            is_authentic,
        } = object;
        Object {
            key: self.encode_name(key),
            size: Some(info.size as i64),
            e_tag: Some(if is_authentic {
                convert_etag(&info.attributes)
            } else {
                ETag::Strong(String::new())
            }),
            last_modified: Some(convert_time(info.modified_unix_ms)),
            checksum_algorithm: convert_algorithm(&info.attributes).map(|name| vec![name]),
            checksum_type: convert_checksum_type(&info.attributes),
            storage_class: is_authentic.then(|| get_storage_class(&info.attributes).into()),
            owner: None,
            restore_status: None,
        }
    }

    fn convert_objects(
        self,
        objects: Vec<ListedObject>,
        owner: Option<Owner>,
    ) -> Option<Vec<Object>> {
        let objects = objects.into_iter().map(|object| Object {
            owner: owner.clone(),
            ..self.convert_object(object)
        });
        Some(objects.collect())
    }
}

/// Returns the name after which the next page starts, if there is one. A page of size 0 has none.
pub(super) fn get_next_marker<T>(
    page: &ListPage<T>,
    get_key: impl Fn(&T) -> &String,
) -> Option<String> {
    let last_name = page
        .entries
        .last()
        .map(get_key)
        .max(page.common_prefixes.last());
    last_name.filter(|_| page.is_truncated).cloned()
}

/// Names the keys in the audit record, because no other log may hold them.
pub(super) fn report_unauthentic_keys<'a>(
    extensions: &Extensions,
    entries: impl Iterator<Item = (&'a String, bool)>,
) -> S3Result {
    let keys = entries.filter(|(_, is_authentic)| !is_authentic);
    let keys: Vec<_> = keys.map(|(key, _)| key.clone()).collect();
    if !keys.is_empty() {
        RequestState::from_extensions(extensions)?.update_record(|record| {
            tracing::warn!(
                request_id = record.request_id,
                key_count = keys.len(),
                "listed metadata failed authentication: it is corrupt, or the keyring lacks its \
                 key; see unauthentic_keys in the audit log"
            );
            record.unauthentic_keys = keys;
        });
    }
    Ok(())
}

pub(super) async fn list_objects(
    operations: &Operations,
    request: S3Request<ListObjectsInput>,
) -> Reply<ListObjectsOutput> {
    let input = request.input;
    let encoder = NameEncoder::new(&input.encoding_type)?;
    let range = create_range(
        &input.prefix,
        &input.delimiter,
        &input.marker,
        input.max_keys,
    )?;
    let page = operations
        .client
        .list_objects(&input.bucket, range.clone())
        .await
        .into_s3()?;
    report_unauthentic_keys(
        &request.extensions,
        page.entries
            .iter()
            .map(|entry| (&entry.key, entry.is_authentic)),
    )?;
    let next_marker = get_next_marker(&page, |object| &object.key);
    Ok(S3Response::new(ListObjectsOutput {
        name: Some(input.bucket),
        prefix: encoder.encode_name(range.prefix),
        delimiter: encoder.encode_name(range.delimiter),
        marker: encoder.encode_name(input.marker.unwrap_or_default()),
        max_keys: Some(range.max_count.into()),
        is_truncated: Some(next_marker.is_some()),
        next_marker: encoder.encode_name(next_marker),
        contents: encoder.convert_objects(page.entries, create_owner()),
        common_prefixes: encoder.convert_prefixes(page.common_prefixes),
        encoding_type: input.encoding_type,
        request_charged: None,
    }))
}

fn decode_token(token: &str) -> S3Result<String> {
    let bytes = TOKEN_ENCODING.decode_to_vec(token).ok();
    let marker = bytes.and_then(|bytes| String::from_utf8(bytes).ok());
    marker.ok_or_else(|| s3_error!(InvalidArgument, "continuation-token is not valid"))
}

pub(super) async fn list_objects_v2(
    operations: &Operations,
    request: S3Request<ListObjectsV2Input>,
) -> Reply<ListObjectsV2Output> {
    let input = request.input;
    let encoder = NameEncoder::new(&input.encoding_type)?;
    let marker = input
        .continuation_token
        .as_deref()
        .map(decode_token)
        .transpose()?;
    let marker = marker.max(input.start_after.clone());
    let range = create_range(&input.prefix, &input.delimiter, &marker, input.max_keys)?;
    let page = operations
        .client
        .list_objects(&input.bucket, range.clone())
        .await
        .into_s3()?;
    report_unauthentic_keys(
        &request.extensions,
        page.entries
            .iter()
            .map(|entry| (&entry.key, entry.is_authentic)),
    )?;
    let next_marker = get_next_marker(&page, |object| &object.key);
    let owner = create_owner().filter(|_| input.fetch_owner == Some(true));
    Ok(S3Response::new(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: encoder.encode_name(range.prefix),
        delimiter: encoder.encode_name(range.delimiter),
        start_after: encoder.encode_name(input.start_after),
        continuation_token: input.continuation_token,
        max_keys: Some(range.max_count.into()),
        key_count: Some((page.entries.len() + page.common_prefixes.len()) as i32),
        is_truncated: Some(next_marker.is_some()),
        next_continuation_token: next_marker.map(|name| TOKEN_ENCODING.encode_to_string(name)),
        contents: encoder.convert_objects(page.entries, owner),
        common_prefixes: encoder.convert_prefixes(page.common_prefixes),
        encoding_type: input.encoding_type,
        request_charged: None,
    }))
}

pub(super) async fn list_multipart_uploads(
    operations: &Operations,
    request: S3Request<ListMultipartUploadsInput>,
) -> Reply<ListMultipartUploadsOutput> {
    let input = request.input;
    let encoder = NameEncoder::new(&input.encoding_type)?;
    let range = create_range(
        &input.prefix,
        &input.delimiter,
        &input.key_marker,
        input.max_uploads,
    )?;
    let after_upload = input.upload_id_marker.as_deref();
    let after_upload = after_upload.filter(|id| !id.is_empty() && range.start_after.is_some());
    let after_upload = after_upload.map(str::parse).transpose();
    let after_upload =
        after_upload.map_err(|_| s3_error!(InvalidArgument, "upload-id-marker is not valid"))?;
    let page = operations
        .client
        .list_uploads(&input.bucket, range.clone(), after_upload);
    let page = page.await.into_s3()?;
    report_unauthentic_keys(
        &request.extensions,
        page.entries
            .iter()
            .map(|entry| (&entry.key, entry.is_authentic)),
    )?;
    let next_marker = get_next_marker(&page, |upload| &upload.key);
    let last_upload = page
        .entries
        .last()
        .filter(|upload| Some(&upload.key) == next_marker.as_ref());
    let next_upload_id_marker = last_upload.map(|upload| upload.upload.to_string());
    let uploads = page.entries.into_iter().map(|upload| MultipartUpload {
        checksum_algorithm: convert_algorithm(&upload.attributes),
        checksum_type: convert_checksum_type(&upload.attributes),
        initiated: Some(convert_time(upload.created_unix_ms)),
        initiator: None,
        key: encoder.encode_name(upload.key),
        owner: create_owner(),
        storage_class: upload
            .is_authentic
            .then(|| get_storage_class(&upload.attributes).into()),
        upload_id: Some(upload.upload.to_string()),
    });
    Ok(S3Response::new(ListMultipartUploadsOutput {
        bucket: Some(input.bucket),
        prefix: encoder.encode_name(range.prefix),
        delimiter: encoder.encode_name(range.delimiter),
        key_marker: encoder.encode_name(input.key_marker),
        upload_id_marker: input.upload_id_marker,
        max_uploads: Some(range.max_count.into()),
        is_truncated: Some(next_marker.is_some()),
        next_key_marker: encoder.encode_name(next_marker),
        next_upload_id_marker,
        uploads: Some(uploads.collect()),
        common_prefixes: encoder.convert_prefixes(page.common_prefixes),
        encoding_type: input.encoding_type,
        request_charged: None,
    }))
}
