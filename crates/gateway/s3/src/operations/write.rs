//! PutObject, and the path from a body to a writer that all writes share.

use super::attributes::{convert_etag, create_checksum_headers, create_name, parse_metadata};
use super::conditions::{convert_commit_result, resolve_precondition};
use super::lifecycle::describe_expiration;
use super::object_lock::resolve_lock;
use super::tagging::parse_tag_header;
use super::versioning::get_new_version_id;
use super::{Operations, Reply};
use crate::checksum::BodyVerifier;
use crate::error::IntoS3Result;
use crate::http::{RequestState, get_header_text};
use bytes::Bytes;
use coravel_client::{
    ClientError, CommitOptions, ObjectAttributes, ObjectMetadata, ObjectName, ObjectWriter,
    PartWriter,
};
use coravel_segment::ETag;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use md5_many::Md5State;
use s3s::dto::{PutObjectInput, PutObjectOutput, StreamingBlob};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use std::sync::Arc;

const MAX_BODY_SIZE: u64 = 5 << 30;
/// Smaller bodies are hashed on the request's task, because they rarely share a SIMD vector.
const MIN_POOLED_MD5_SIZE: u64 = 1 << 20;
/// For a larger body, a catalog query costs less than sending the body to a missing bucket.
const MIN_BUCKET_CHECK_SIZE: u64 = 4 << 20;

pub(super) trait ChunkWriter: Send {
    fn add_chunk(
        &mut self,
        chunk: &[u8],
        share_stripe: impl FnMut(&Bytes) + Send,
    ) -> impl Future<Output = Result<usize, ClientError>> + Send;

    fn record_last_byte(&mut self);
}

impl ChunkWriter for ObjectWriter {
    fn add_chunk(
        &mut self,
        chunk: &[u8],
        share_stripe: impl FnMut(&Bytes) + Send,
    ) -> impl Future<Output = Result<usize, ClientError>> + Send {
        self.write_shared_chunk(chunk, share_stripe)
    }

    fn record_last_byte(&mut self) {
        self.request_ticket();
    }
}

impl ChunkWriter for PartWriter {
    fn add_chunk(
        &mut self,
        chunk: &[u8],
        share_stripe: impl FnMut(&Bytes) + Send,
    ) -> impl Future<Output = Result<usize, ClientError>> + Send {
        self.write_shared_chunk(chunk, share_stripe)
    }

    fn record_last_byte(&mut self) {
        self.request_ticket();
    }
}

/// The bytes of a new object or part, with the checks that they must pass.
pub(super) struct Content {
    pub size: u64,
    pub verifier: BodyVerifier,
    chunks: BoxStream<'static, S3Result<Bytes>>,
    /// The request whose body this is, unless it is a copy.
    request: Option<Arc<RequestState>>,
}

impl Content {
    pub fn new(size: u64, chunks: BoxStream<'static, S3Result<Bytes>>) -> S3Result<Self> {
        if size > MAX_BODY_SIZE {
            return Err(s3_error!(
                EntityTooLarge,
                "{size} bytes exceed the limit of {MAX_BODY_SIZE} for one request"
            ));
        }
        Ok(Self {
            size,
            verifier: BodyVerifier::default(),
            chunks,
            request: None,
        })
    }

    pub fn from_request<T>(body: Option<StreamingBlob>, request: &S3Request<T>) -> S3Result<Self> {
        let headers = &request.headers;
        let size = get_header_text(headers, "x-amz-decoded-content-length")
            .or_else(|| get_header_text(headers, "content-length"))
            .and_then(|text| text.parse().ok())
            .ok_or_else(|| s3_error!(MissingContentLength, "Content-Length is required"))?;
        let state = RequestState::from_extensions(&request.extensions)?;
        let mut verifier = BodyVerifier::from_headers(headers)?;
        verifier.expect_checksum(headers)?;
        let request = Some(state.clone());
        let chunks = stream::iter(body)
            .flatten()
            .map_err(move |error| state.convert_body_error(&error));
        Ok(Self {
            verifier,
            request,
            ..Self::new(size, chunks.boxed())?
        })
    }

    /// Streams the content to `writer`. Returns its ETag and checksum if it passes every check.
    pub async fn transfer_chunks(
        mut self,
        operations: &Operations,
        writer: &mut impl ChunkWriter,
    ) -> S3Result<ObjectAttributes> {
        let is_pooled = self.size >= MIN_POOLED_MD5_SIZE;
        let mut pooled_md5 = is_pooled.then(|| operations.md5_pool.open_stream());
        // These wait for the last byte, so that their hashing overlaps the ticket's round trip.
        let (mut inline_md5, mut unhashed_stripes) = (Md5State::new(), Vec::new());
        let (declared_size, mut received_size) = (self.size, 0);
        let mut has_ended = false;
        while !has_ended && let Some(chunk) = self.chunks.try_next().await? {
            received_size += chunk.len() as u64;
            // The ticket follows the trailers, but waits for neither the nodes nor the digests.
            while received_size == declared_size && !has_ended {
                match self.chunks.try_next().await? {
                    Some(excess) => received_size += excess.len() as u64,
                    None => has_ended = true,
                }
            }
            if received_size > declared_size {
                break;
            }
            if has_ended {
                writer.record_last_byte();
            }
            self.verifier.add_bytes(&chunk);
            let hash_stripe = |stripe: &Bytes| match &mut pooled_md5 {
                Some(stream) => stream.add_chunk(stripe.clone()),
                None => unhashed_stripes.push(stripe.clone()),
            };
            let shared_size = writer.add_chunk(&chunk, hash_stripe).await.into_s3()?;
            drop(chunk);
            if let Some(stream) = &pooled_md5 {
                stream.limit_backlog(shared_size).await;
            } else if has_ended || received_size > shared_size as u64 {
                unhashed_stripes
                    .drain(..)
                    .for_each(|stripe| inline_md5.update(&stripe));
            }
        }
        if received_size != declared_size {
            return Err(s3_error!(
                IncompleteBody,
                "received {received_size} bytes, but the declared length is {declared_size}"
            ));
        }
        let md5 = match pooled_md5 {
            Some(stream) => stream.compute_digest().await,
            None => inline_md5.finalize(),
        };
        let trailers = self.request.map(|request| request.take_trailers());
        Ok(ObjectAttributes {
            etag: ETag {
                md5,
                part_count: None,
            },
            checksum: self
                .verifier
                .verify_body(md5, &trailers.unwrap_or_default())?,
            ..Default::default()
        })
    }
}

/// Streams `content` to the nodes. Returns the writer, and the attributes for its commit.
pub(super) async fn transfer_object(
    operations: &Operations,
    name: &ObjectName,
    content: Content,
    metadata: ObjectMetadata,
) -> S3Result<(ObjectWriter, ObjectAttributes)> {
    let client = &operations.client;
    if content.size >= MIN_BUCKET_CHECK_SIZE {
        let (bucket, quota) = (
            client.get_bucket(&name.bucket),
            client.check_quota(content.size),
        );
        tokio::try_join!(bucket, quota).into_s3()?;
    }
    let mut writer = client
        .start_put(name, content.size, &metadata)
        .await
        .into_s3()?;
    let attributes = ObjectAttributes {
        metadata,
        ..content.transfer_chunks(operations, &mut writer).await?
    };
    Ok((writer, attributes))
}

pub(super) async fn put_object(
    operations: &Operations,
    mut request: S3Request<PutObjectInput>,
) -> Reply<PutObjectOutput> {
    let content = Content::from_request(request.input.body.take(), &request)?;
    let lock = resolve_lock(&operations.client, &request, &request.input.bucket).await?;
    let S3Request { input, headers, .. } = request;
    let name = create_name(&input.bucket, &input.key);
    let metadata = parse_metadata(&headers, input.metadata)?;
    let tags = parse_tag_header(input.tagging.as_deref())?;
    let precondition = resolve_precondition(&operations.client, &name, &headers).await?;
    let (writer, attributes) = transfer_object(operations, &name, content, metadata).await?;
    let result = writer
        .commit(&attributes, &tags, CommitOptions { precondition, lock })
        .await;
    let info = convert_commit_result(result, precondition)?;
    let output = PutObjectOutput {
        e_tag: Some(convert_etag(&info.attributes)),
        version_id: get_new_version_id(&info),
        expiration: describe_expiration(operations, &name, &info, &tags),
        ..Default::default()
    };
    Ok(S3Response::with_headers(
        output,
        create_checksum_headers(&info.attributes)?,
    ))
}
