//! What the layers of one request share: its body, its audit record and its permits.

use super::chunk_decoder::{ChunkDecoder, Framing};
use super::documents::prepare_request_document;
use super::form::{FileDecoder, FormUpload};
use super::rate_guard::{CurrentPermit, RateGuard};
use super::{ConnectionShares, Query};
use crate::access::{ChunkVerifier, SignedRequest};
use crate::audit::{AuditPermit, AuditRecord, Confirmation, ResponseFailure};
use crate::checksum::verify_document;
use crate::error::IntoS3Result;
use crate::metrics::GatewayMetrics;
use bytes::Bytes;
use coravel_client::{Client, Direction, RequestPermit, Reservation};
use http_body::{Body, Frame, SizeHint};
use hyper::HeaderMap;
use hyper::body::Incoming;
use hyper::http::Extensions;
use parking_lot::Mutex;
use s3s::{S3Error, S3Result, StdError, s3_error};
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::sync::SetOnce;
use tokio::time::timeout;

/// Fits a CompleteMultipartUpload of 10,000 parts with checksums.
const MAX_DOCUMENT_SIZE: u64 = 4 << 20;
/// The memory of a document, its copies and its parsed form, as a multiple of its size.
const DOCUMENT_MEMORY_FACTOR: usize = 6;
/// Discarding this much of a refused body costs less than a new connection.
const MAX_DISCARDED_BODY_SIZE: u64 = 64 << 10;
/// Such a body follows its header at once, or its connection is closed.
const DISCARD_TIMEOUT: Duration = Duration::from_millis(50);
const ABORTED_ERROR: &str = "ResponseAborted";

/// What the gateway parses from a request's header before s3s routes it.
#[derive(Default)]
pub(crate) struct RequestHead {
    pub query: Query,
    /// Includes the headers that s3s does not receive.
    pub headers: HeaderMap,
    /// `None` for an anonymous request.
    pub signature: Option<SignedRequest>,
    pub(super) framing: Option<Framing>,
    /// Set if `headers` are those of the PutObject that replaces a form.
    pub(super) form: Option<Box<FormUpload>>,
}

/// Dropping it writes the audit record, if the response has not reached its last byte.
pub(crate) struct RequestState {
    pub head: RequestHead,
    pub metrics: Arc<GatewayMetrics>,
    pub(super) started_at: Instant,
    pub(super) record: Mutex<AuditRecord>,
    pub(super) audit_permit: Mutex<Option<AuditPermit>>,
    pub(super) direction: Direction,
    /// Set once the request is authorized and admitted.
    pub(super) permit: SetOnce<RequestPermit>,
    pub(super) current_permit: CurrentPermit,
    pub(super) body: Mutex<BodySource>,
}

pub(super) struct BodySource {
    incoming: Incoming,
    guard: RateGuard,
    decoder: Option<ChunkDecoder>,
    form_file: Option<Box<FileDecoder>>,
    trailers: HeaderMap,
    is_finished: bool,
    received_bytes: u64,
    document: Option<Bytes>,
    document_memory: Option<Reservation>,
    /// s3s hides the cause of a body error in private types.
    failure: Option<S3Error>,
}

impl BodySource {
    pub fn new(incoming: Incoming, guard: RateGuard) -> Self {
        Self {
            decoder: None,
            form_file: None,
            trailers: HeaderMap::new(),
            is_finished: incoming.is_end_stream(),
            incoming,
            guard,
            received_bytes: 0,
            document: None,
            document_memory: None,
            failure: None,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Whether there is a body, of which no byte has been received.
    pub fn is_unread(&self) -> bool {
        !self.is_finished && self.received_bytes == 0
    }

    pub async fn read_chunk(&mut self) -> S3Result<Option<Bytes>> {
        poll_fn(|context| self.poll_chunk(context)).await
    }

    /// Makes the body the file of a form whose fields have been read.
    pub fn start_form_file(&mut self, decoder: FileDecoder) {
        self.form_file = Some(Box::new(decoder));
    }

    fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<S3Result<Option<Bytes>>> {
        while let Some(decoder) = &mut self.form_file {
            let input = match decoder.first_input.take() {
                None => ready!(self.poll_incoming(context))?,
                input => input,
            };
            if let (Some(input), Some(decoder)) = (input, &mut self.form_file) {
                let output = decoder.decode_chunk(input)?;
                if !output.is_empty() {
                    return Poll::Ready(Ok(Some(output)));
                }
            } else if let Some(decoder) = self.form_file.take() {
                decoder.check_ending()?;
            }
        }
        while let Some(decoder) = &mut self.decoder {
            if let Some(output) = decoder.take_output()? {
                return Poll::Ready(Ok(Some(output)));
            }
            let input = ready!(self.poll_incoming(context))?;
            if let (Some(input), Some(decoder)) = (input, &mut self.decoder) {
                decoder.set_input(input);
            } else if let Some(decoder) = self.decoder.take() {
                self.trailers = decoder.finish()?;
            }
        }
        self.poll_incoming(context)
    }

    fn poll_incoming(&mut self, context: &mut Context<'_>) -> Poll<S3Result<Option<Bytes>>> {
        if self.is_finished {
            return Poll::Ready(Ok(self.document.take()));
        }
        let Poll::Ready(frame) = Pin::new(&mut self.incoming).poll_frame(context) else {
            ready!(self.guard.poll_expiry(context));
            let error = s3_error!(RequestTimeout, "the body arrived too slowly");
            return Poll::Ready(Err(error));
        };
        let frame = frame.transpose();
        let frame = frame.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        let chunk = frame.and_then(|frame| frame.into_data().ok());
        let size = chunk.as_ref().map_or(0, Bytes::len);
        self.is_finished = chunk.is_none() || self.incoming.is_end_stream();
        self.guard.record_progress(size);
        self.received_bytes += size as u64;
        Poll::Ready(Ok(chunk))
    }
}

impl RequestState {
    pub fn from_extensions(extensions: &Extensions) -> S3Result<Arc<Self>> {
        let state = extensions.get().cloned();
        state.ok_or_else(|| s3_error!(InternalError, "the request has no state"))
    }

    pub fn update_record(&self, update: impl FnOnce(&mut AuditRecord)) {
        update(&mut self.record.lock());
    }

    /// Writes the record of a response that ends with `final_size` more bytes, unless it has been
    /// written. See `AuditPermit::confirm_record`.
    pub(super) fn write_record(
        &self,
        final_size: u64,
        failure: ResponseFailure,
    ) -> Option<Confirmation> {
        let permit = self.audit_permit.lock().take()?;
        let mut record = self.record.lock().clone();
        record.duration_us = self.started_at.elapsed().as_micros() as u64;
        record.received_bytes = self.body.lock().received_bytes;
        record.sent_bytes += final_size;
        Some(permit.confirm_record(record, failure))
    }

    /// Waits in the queue of `access_key`, which must be authenticated. `has_document` is whether the
    /// body is XML instead of an object's bytes.
    pub async fn wait_for_admission(
        &self,
        client: &Client,
        connections: &ConnectionShares,
        access_key: &str,
        has_document: bool,
    ) -> S3Result {
        // A pipelined request finds the reservation of its predecessor.
        let previous = self.current_permit.lock().take();
        drop(previous);
        let connection = connections.reserve_connection(access_key)?;
        let body_size = self.body.lock().incoming.size_hint().lower();
        let document_size = if has_document { body_size } else { 0 };
        let admission = client.admit_weighted_request(access_key, self.direction, document_size);
        let permit = admission.await.into_s3()?;
        *self.current_permit.lock() = Some((permit.clone(), connection));
        let result = self.permit.set(permit);
        result.map_err(|_| s3_error!(InternalError, "the request was admitted twice"))
    }

    pub fn get_permit(&self) -> S3Result<&RequestPermit> {
        let permit = self.permit.get();
        permit.ok_or_else(|| s3_error!(InternalError, "the request has not been admitted"))
    }

    /// Call once the signature is verified, before the body is read.
    pub fn start_decoding(&self, verifier: ChunkVerifier) {
        let decoder = self
            .head
            .framing
            .map(|framing| ChunkDecoder::new(framing, verifier));
        self.body.lock().decoder = decoder;
    }

    /// Returns the trailers of an aws-chunked body that has been read to its end.
    pub fn take_trailers(&self) -> HeaderMap {
        std::mem::take(&mut self.body.lock().trailers)
    }

    /// Returns the S3 error for a failure of the body stream that s3s gives to an operation.
    pub fn convert_body_error(&self, error: &StdError) -> S3Error {
        let failure = self.body.lock().failure.take();
        failure.unwrap_or_else(|| s3_error!(IncompleteBody, "cannot read the body: {error}"))
    }

    pub fn has_unread_body(&self) -> bool {
        self.body.lock().is_unread()
    }

    /// Reads the rest of a small body, so that the connection can be reused after a refusal.
    pub(super) async fn discard_small_body(&self) {
        let size = self.body.lock().incoming.size_hint().exact();
        if size.is_some_and(|size| size <= MAX_DISCARDED_BODY_SIZE) {
            let read_chunk = || poll_fn(|context| self.body.lock().poll_incoming(context));
            let discard = async { while let Ok(Some(_)) = read_chunk().await {} };
            drop(timeout(DISCARD_TIMEOUT, discard).await);
        }
    }

    /// Reads and verifies an XML body, which s3s then parses.
    pub async fn buffer_document(&self, has_checksum: bool) -> S3Result {
        let size = match self.body.lock().incoming.size_hint().exact() {
            Some(size @ ..=MAX_DOCUMENT_SIZE) => size,
            Some(size) => {
                return Err(s3_error!(
                    MaxMessageLengthExceeded,
                    "the body has {size} bytes, more than {MAX_DOCUMENT_SIZE}"
                ));
            }
            None => {
                return Err(s3_error!(
                    MissingContentLength,
                    "Content-Length is required"
                ));
            }
        };
        let permit = self.get_permit()?;
        let memory = permit
            .reserve_memory(size as usize * DOCUMENT_MEMORY_FACTOR)
            .into_s3()?;
        let mut document = Vec::with_capacity(size as usize);
        while let Some(chunk) = poll_fn(|context| self.body.lock().poll_chunk(context)).await? {
            document.extend_from_slice(&chunk);
        }
        permit.admit_document(document.len()).await.into_s3()?;
        verify_document(&self.head.headers, has_checksum, &document)?;
        let document = prepare_request_document(&document)?;
        let mut body = self.body.lock();
        body.document = Some(document.into());
        body.document_memory = Some(memory);
        Ok(())
    }
}

impl Drop for RequestState {
    fn drop(&mut self) {
        let duration = self.started_at.elapsed();
        let record = self.record.get_mut();
        record.duration_us = duration.as_micros() as u64;
        record.received_bytes = self.body.get_mut().received_bytes;
        self.metrics.observe_request(record, duration);
        self.metrics.active_requests.dec();
        if let Some(permit) = self.audit_permit.get_mut().take() {
            permit.write_record(record.clone());
        }
    }
}

/// The request body that s3s reads.
pub(super) struct RequestBody(pub Arc<RequestState>);

impl Body for RequestBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let mut body = self.0.body.lock();
        Poll::Ready(match ready!(body.poll_chunk(context)) {
            Ok(chunk) => chunk.map(|chunk| Ok(Frame::data(chunk))),
            Err(error) => {
                body.failure = Some(error);
                Some(Err(io::ErrorKind::InvalidData.into()))
            }
        })
    }

    fn size_hint(&self) -> SizeHint {
        let body = self.0.body.lock();
        match &body.document {
            Some(document) => SizeHint::with_exact(document.len() as u64),
            None if body.form_file.is_some() => SizeHint::new(),
            None => body.incoming.size_hint(),
        }
    }
}

/// A response body that counts its bytes, keeps the request's state, and withholds its last frame
/// until the audit log has the record.
pub(crate) struct ResponseBody {
    inner: s3s::Body,
    state: Arc<RequestState>,
    /// `None` if it is unknown.
    size: Option<u64>,
    /// Its clones tell the connection that a response is unfinished.
    pub(super) activity: Option<Arc<()>>,
    withheld_frame: Option<(Option<Frame<Bytes>>, Confirmation)>,
    /// The end of the connection ends the body, which has no `Content-Length`.
    pub(super) is_close_delimited: bool,
}

impl ResponseBody {
    pub(super) fn new(
        inner: s3s::Body,
        state: Arc<RequestState>,
        size: Option<u64>,
        is_close_delimited: bool,
    ) -> Self {
        Self {
            inner,
            state,
            size,
            activity: None,
            withheld_frame: None,
            is_close_delimited,
        }
    }

    fn poll_audited_frame(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        loop {
            if let Some((frame, confirmation)) = &mut self.withheld_frame {
                let result = ready!(confirmation.as_mut().poll(context)).then(|| frame.take());
                self.withheld_frame = None;
                return Poll::Ready(
                    result
                        .ok_or_else(|| "the audit log cannot be written".into())
                        .transpose(),
                );
            }
            let frame = ready!(Pin::new(&mut self.inner).poll_frame(context)?);
            let frame_size = frame.as_ref().map_or(0, get_frame_size);
            let failure = {
                let record = self.state.record.lock();
                ResponseFailure {
                    status: record.status,
                    error: ABORTED_ERROR,
                    sent_bytes: record.sent_bytes,
                }
            };
            let is_last = frame.is_none() || self.size == Some(failure.sent_bytes + frame_size);
            if is_last && let Some(confirmation) = self.state.write_record(frame_size, failure) {
                self.withheld_frame = Some((frame, confirmation));
            } else {
                return Poll::Ready(frame.map(Ok));
            }
        }
    }
}

fn get_frame_size(frame: &Frame<Bytes>) -> u64 {
    frame.data_ref().map_or(0, Bytes::len) as u64
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = StdError;

    /// An error makes hyper close the connection short of the declared length.
    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let frame = ready!(self.poll_audited_frame(context));
        match &frame {
            Some(Ok(frame)) => self.state.record.lock().sent_bytes += get_frame_size(frame),
            Some(Err(error)) => {
                tracing::warn!(%error, "aborting a response");
                self.state.metrics.aborted_responses.inc();
                self.state.record.lock().error = Some(ABORTED_ERROR.to_owned());
            }
            None => {}
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.withheld_frame.is_none() && self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.is_close_delimited {
            return SizeHint::new();
        }
        self.inner.size_hint()
    }
}
