//! GetObject and HeadObject.

use super::attributes::{
    STORAGE_CLASS_HEADER, STORED_HEADERS, convert_etag, create_checksum_headers, create_name,
    format_http_date, insert_header,
};
use super::conditions::{allow_range, check_read_conditions};
use super::lifecycle::describe_expiration;
use super::object_lock::format_lock;
use super::part_checksums::create_part_checksum_headers;
use super::versioning::{convert_version_error, get_version_id, lookup_version, parse_version_id};
use super::{Operations, Reply};
use crate::error::{IntoS3Result, create_custom_error};
use crate::http::{RequestState, get_header_text};
use bytes::Bytes;
use coravel_client::{ClientError, ObjectInfo, ObjectName, ObjectReader, StoredObject};
use coravel_runtime::switch_to_dedicated_thread;
use futures::{Stream, StreamExt, stream};
use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use s3s::dto::{
    GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, Metadata,
    Range as RangeHeader, StreamingBlob,
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use std::ops::Range;
use sync_wrapper::SyncStream;

const DEFAULT_CONTENT_TYPE: &str = "binary/octet-stream";
/// A smaller download ends within its first few polls.
const MIN_DEDICATED_THREAD_SIZE: u64 = 4 << 20;

pub(super) async fn get_object(
    operations: &Operations,
    request: S3Request<GetObjectInput>,
) -> Reply<GetObjectOutput> {
    let input = &request.input;
    let name = create_name(&input.bucket, &input.key);
    let predict_range = |info: &ObjectInfo| {
        let (headers, part_number) = (&request.headers, input.part_number);
        let is_unmodified = check_read_conditions(headers, "", info, None, part_number).ok()?;
        let selection = select_range(headers, info, part_number).ok()?;
        (!is_unmodified).then(|| selection.unwrap_or(0..info.size))
    };
    let version = parse_version_id(input.version_id.as_deref())?;
    let opening = operations
        .client
        .open_version(&name, version, predict_range);
    let opened = opening
        .await
        .map_err(|error| convert_version_error(error, version))?;
    let (range, mut headers) = plan_response(&request, opened.get_object(), input.part_number)?;
    let metadata = split_user_metadata(opened.get_object().get_info(), &mut headers);
    let expiration = find_expiration(
        operations,
        &name,
        input.version_id.as_deref(),
        opened.get_object(),
    );
    let size = range.end - range.start;
    let mut reader = opened.into_reader(range).into_s3()?;
    // An unreadable object gets an error status instead of a truncated body.
    let first_chunk = reader.read_chunk().await.into_s3()?;
    let chunks = stream::iter(first_chunk.map(Ok)).chain(stream_chunks(reader, size));
    let output = GetObjectOutput {
        body: Some(StreamingBlob::wrap(SyncStream::new(chunks))),
        metadata,
        expiration,
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

/// Yields the remaining chunks of a response of `size` bytes. A large one moves the connection's
/// task to a dedicated thread until the body is dropped.
fn stream_chunks(
    reader: ObjectReader,
    size: u64,
) -> impl Stream<Item = Result<Bytes, ClientError>> {
    stream::try_unfold((reader, None), move |(mut reader, mut guard)| async move {
        if guard.is_none() && size >= MIN_DEDICATED_THREAD_SIZE {
            guard = Some(switch_to_dedicated_thread().await);
        }
        Ok(reader
            .read_chunk()
            .await?
            .map(|chunk| (chunk, (reader, guard))))
    })
}

pub(super) async fn head_object(
    operations: &Operations,
    request: S3Request<HeadObjectInput>,
) -> Reply<HeadObjectOutput> {
    let input = &request.input;
    let name = create_name(&input.bucket, &input.key);
    let object = lookup_version(&operations.client, &name, input.version_id.as_deref()).await?;
    let (_, mut headers) = plan_response(&request, &object, input.part_number)?;
    let output = HeadObjectOutput {
        metadata: split_user_metadata(object.get_info(), &mut headers),
        expiration: find_expiration(operations, &name, input.version_id.as_deref(), &object),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

/// A version that is selected by its ID may be noncurrent, so it gets no `x-amz-expiration`.
fn find_expiration(
    operations: &Operations,
    name: &ObjectName,
    version_id: Option<&str>,
    object: &StoredObject,
) -> Option<String> {
    let tags = object.get_tags().ok().filter(|_| version_id.is_none())?;
    describe_expiration(operations, name, object.get_info(), tags)
}

/// Returns the entries for s3s to write. It would encode an ASCII value that contains a tab, so
/// those go into `headers`.
fn split_user_metadata(info: &ObjectInfo, headers: &mut HeaderMap) -> Option<Metadata> {
    let mut metadata = Metadata::default();
    for (name, value) in &info.attributes.metadata.user_metadata {
        if value.contains('\t')
            && value.is_ascii()
            && value.trim() == value
            && let Ok(name) = HeaderName::try_from(format!("x-amz-meta-{name}"))
            && let Ok(value) = HeaderValue::try_from(value)
        {
            headers.insert(name, value);
        } else {
            metadata.insert(name.clone(), value.clone());
        }
    }
    Some(metadata)
}

/// Fails with 412 or 304 if a condition of `request` does not hold.
pub(super) fn enforce_read_conditions<T>(
    request: &S3Request<T>,
    object: &StoredObject,
    part_number: Option<i32>,
) -> S3Result {
    let info = object.get_info();
    if check_read_conditions(&request.headers, "", info, Some(object), part_number)? {
        let mut error = S3Error::new(S3ErrorCode::NotModified);
        error.set_headers(create_object_headers(request, info)?);
        return Err(error);
    }
    Ok(())
}

/// Returns the bytes to send, and the headers that GET and HEAD share.
fn plan_response<T>(
    request: &S3Request<T>,
    object: &StoredObject,
    part_number: Option<i32>,
) -> S3Result<(Range<u64>, HeaderMap)> {
    let info = object.get_info();
    let mut headers = create_object_headers(request, info)?;
    enforce_read_conditions(request, object, part_number)?;
    let selection = select_range(&request.headers, info, part_number)?;
    let range = selection.clone().unwrap_or(0..info.size);
    if selection.is_some() && !range.is_empty() {
        let value = format!("bytes {}-{}/{}", range.start, range.end - 1, info.size);
        insert_header(&mut headers, "content-range", value)?;
    }
    headers.insert("content-length", (range.end - range.start).into());
    insert_header(&mut headers, "accept-ranges", "bytes")?;
    if let (Some(_), Some(part_count)) = (part_number, info.attributes.etag.part_count) {
        headers.insert("x-amz-mp-parts-count", part_count.into());
    }
    if let Ok(tags) = object.get_tags()
        && !tags.is_empty()
    {
        headers.insert("x-amz-tagging-count", tags.len().into());
    }
    for (name, value) in format_lock(object.get_lock()) {
        insert_header(&mut headers, name, value)?;
    }
    // A client checks the bytes that it receives against this value.
    if get_header_text(&request.headers, "x-amz-checksum-mode") == Some("ENABLED") {
        if let Some(part_headers) = create_part_checksum_headers(&info.attributes, part_number)? {
            headers.extend(part_headers);
        } else if range == (0..info.size) {
            headers.extend(create_checksum_headers(&info.attributes)?);
        }
    }
    Ok((range, headers))
}

fn create_object_headers<T>(request: &S3Request<T>, info: &ObjectInfo) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::with_capacity(12);
    let etag = convert_etag(&info.attributes).to_http_header();
    headers.insert("etag", etag.map_err(S3Error::internal_error)?);
    insert_header(
        &mut headers,
        "last-modified",
        format_http_date(info.modified_unix_ms),
    )?;
    if let Some(version_id) = get_version_id(info) {
        insert_header(&mut headers, "x-amz-version-id", version_id)?;
    }
    insert_header(&mut headers, "content-type", DEFAULT_CONTENT_TYPE)?;
    let state = RequestState::from_extensions(&request.extensions)?;
    let stored = info.attributes.metadata.headers.iter();
    let stored = stored.map(|(name, value)| (name.as_str(), value));
    let overrides = state.head.query.iter();
    let overrides =
        overrides.filter_map(|(name, value)| Some((name.strip_prefix("response-")?, value)));
    let overrides = overrides.filter(|(name, _)| STORED_HEADERS.contains(name));
    for (name, value) in stored.chain(overrides) {
        let mut known_names = STORED_HEADERS.into_iter().chain([STORAGE_CLASS_HEADER]);
        if let Some(name) = known_names.find(|known| *known == name) {
            insert_header(&mut headers, name, value)?;
        }
    }
    Ok(headers)
}

/// Returns `None` if the request is for the whole object.
fn select_range(
    headers: &HeaderMap,
    info: &ObjectInfo,
    part_number: Option<i32>,
) -> S3Result<Option<Range<u64>>> {
    // RFC 9110 lets a server ignore an invalid range or several ranges, as S3 does.
    let ranges = Vec::from_iter(headers.get_all("range"));
    let range_header = match ranges[..] {
        [text] if allow_range(headers, info) => text
            .to_str()
            .ok()
            .and_then(|text| RangeHeader::parse(text).ok()),
        _ => None,
    };
    match (range_header, part_number) {
        (None, None) => Ok(None),
        (Some(range), None) => range.check(info.size).map(Some).or_else(|_| {
            let mut error = s3_error!(InvalidRange, "the object has {} bytes", info.size);
            let mut headers = HeaderMap::new();
            insert_header(
                &mut headers,
                "content-range",
                format!("bytes */{}", info.size),
            )?;
            insert_header(&mut headers, "content-type", "application/xml")?;
            error.set_headers(headers);
            Err(error)
        }),
        (None, Some(part_number)) => {
            let index = usize::from(super::multipart::parse_part_number(part_number)?) - 1;
            let sizes = match info.attributes.part_sizes.as_slice() {
                [] => &[info.size],
                sizes => sizes,
            };
            let size = sizes.get(index).ok_or_else(|| {
                let message = "partNumber exceeds the object's part count";
                create_custom_error(
                    "InvalidPartNumber",
                    StatusCode::RANGE_NOT_SATISFIABLE,
                    message,
                )
            })?;
            let start: u64 = sizes[..index].iter().sum();
            Ok(Some(start..start + size))
        }
        (Some(_), Some(_)) => Err(s3_error!(
            InvalidRequest,
            "Range and partNumber exclude each other"
        )),
    }
}
