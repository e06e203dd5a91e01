//! One request, from its header to its response: admission, audit and CORS around s3s.

use super::documents::{
    add_request_id, clear_empty_etags, escape_control_characters, find_error_code,
    rename_delete_markers, unquote_etag,
};
use super::form::{convert_form, is_form_upload};
use super::headers::{
    check_content_type, check_headers, copy_header_parameters, join_attribute_lines, parse_framing,
    parse_query,
};
use super::interim_response::expects_continue;
use super::keep_alive::{is_sealed_listing, run_with_keep_alive};
use super::rate_guard::{CurrentPermit, RateGuard};
use super::refusal_pacer::RefusalPacer;
use super::request_state::{BodySource, RequestBody, RequestHead, ResponseBody};
use super::s3s_request::{
    encode_copy_source_spaces, encode_literal_metadata, remove_withheld_fields,
};
use super::{HostParser, RequestState, get_header_text};
use crate::access::SignatureClaim;
use crate::audit::{AuditLog, AuditRecord, MAX_CLAIM_SIZE, ResponseFailure, truncate_text};
use crate::error::IntoS3Result;
use crate::metrics::GatewayMetrics;
use crate::{GatewayConfig, LimitsConfig, cors};
use coravel_client::{Client, Direction, SignedHeader, VersionName, run_with_signed_header};
use coravel_runtime::CpuClass;
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use s3s::service::S3Service;
use s3s::{HttpResponse, S3Error, S3ErrorCode, S3Result, s3_error};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;
use time::OffsetDateTime;
use tokio::sync::{Notify, SetOnce};

const MAX_COPY_SOURCE_SIZE: usize = 4096;
/// A response of at most this size gets its audit record before its status line.
const MAX_BUFFERED_RESPONSE_SIZE: u64 = 64 << 10;
const ENCRYPTION_HEADER: HeaderName = HeaderName::from_static("x-amz-server-side-encryption");
/// The operations that store or return an object's bytes, which are always encrypted.
const ENCRYPTED_OPERATIONS: [&str; 9] = [
    "GetObject",
    "HeadObject",
    "PutObject",
    "PostObject",
    "CopyObject",
    "CreateMultipartUpload",
    "UploadPart",
    "UploadPartCopy",
    "CompleteMultipartUpload",
];

pub(crate) struct RequestHandler {
    s3_service: S3Service,
    client: Client,
    host_parser: HostParser,
    audit_log: AuditLog,
    metrics: Arc<GatewayMetrics>,
    limits: LimitsConfig,
    refusal_pacer: RefusalPacer,
    checks_signed_dates: bool,
}

/// A request before `handle_request`. Dropping it writes the request's audit record, because hyper
/// drops the future of a request whose client has left, even before its first poll.
pub(super) struct PendingRequest<'a> {
    pub handler: &'a RequestHandler,
    pub request: Option<Request<Incoming>>,
    pub client_address: SocketAddr,
}

impl PendingRequest<'_> {
    pub fn get_request(&self) -> &Request<Incoming> {
        self.request.as_ref().expect("only into_request takes it")
    }

    pub fn into_request(mut self) -> Request<Incoming> {
        self.request.take().expect("only into_request takes it")
    }
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        if let Some((mut parts, body)) = self.request.take().map(Request::into_parts) {
            let permit = CurrentPermit::default();
            drop(
                self.handler
                    .admit_request(&mut parts, body, self.client_address, &permit),
            );
        }
    }
}

impl RequestHandler {
    pub fn new(
        config: &GatewayConfig,
        s3_service: S3Service,
        client: Client,
        audit_log: AuditLog,
        metrics: &Arc<GatewayMetrics>,
    ) -> Self {
        let thread_count = client
            .get_endpoint()
            .get_executors()
            .get_thread_count(CpuClass::Read);
        Self {
            refusal_pacer: RefusalPacer::new(thread_count),
            s3_service,
            client,
            host_parser: HostParser::new(&config.virtual_host_domains),
            audit_log,
            metrics: metrics.clone(),
            limits: config.limits.clone(),
            checks_signed_dates: config.check_signed_dates,
        }
    }

    /// The response has a `Connection` header only if the connection cannot be reused.
    pub(super) async fn handle_request(
        &self,
        request: Request<Incoming>,
        client_address: SocketAddr,
        current_permit: &CurrentPermit,
    ) -> Response<ResponseBody> {
        let expects_continue = expects_continue(&request);
        let is_head = request.method() == Method::HEAD;
        let (mut parts, body) = request.into_parts();
        let (mut state, mut admission) =
            self.admit_request(&mut parts, body, client_address, current_permit);
        if admission.is_ok() && is_form_upload(&parts) {
            let state = Arc::get_mut(&mut state).expect("the state is not shared before routing");
            admission = Box::pin(convert_form(&parts, &self.host_parser, state)).await;
        }
        let routing = async {
            buffer_small_body(self.route_request(parts, &state, admission).await?, is_head).await
        };
        let signature = state
            .head
            .signature
            .as_ref()
            .filter(|_| self.checks_signed_dates);
        let signed_header = signature.and_then(|signature| {
            Some(SignedHeader {
                date: signature.build_signature_date(&state.head.headers, client_address.ip())?,
                received_at: state.started_at.into(),
            })
        });
        let result = run_with_signed_header(signed_header, routing).await;
        if let Some(permit) = state.permit.get() {
            permit.finish_processing();
        }
        let response = result.unwrap_or_else(create_error_response);
        let error_code = find_error_code(&response);
        let is_refusal = error_code.as_deref() == Some("SlowDown");
        if is_refusal && !expects_continue {
            state.discard_small_body().await;
        }
        let response = complete_response(response, error_code, &state);
        if is_refusal {
            let delay = self
                .refusal_pacer
                .schedule_refusal(state.direction, Instant::now().into());
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
        }
        let response = audit_small_response(response, &state, is_head).await;
        let size = get_body_size(&response, is_head);
        let is_close_delimited = expects_continue && state.has_unread_body();
        response.map(|inner| ResponseBody::new(inner, state, size, is_close_delimited))
    }

    fn admit_request(
        &self,
        parts: &mut Parts,
        body: Incoming,
        client_address: SocketAddr,
        current_permit: &CurrentPermit,
    ) -> (Arc<RequestState>, S3Result) {
        let now = OffsetDateTime::now_utc();
        let method = truncate_text(parts.method.as_str(), MAX_CLAIM_SIZE);
        let mut record = AuditRecord::new(now, Some(client_address), method);
        if let Some(target) = self.host_parser.parse_target(parts) {
            record.bucket = target.get_bucket_name().map(str::to_owned);
            record.key = target.get_object_key().map(str::to_owned);
        }
        let direction = match parts.method {
            Method::GET | Method::HEAD => Direction::Read,
            _ => Direction::Write,
        };
        let (head, result) = match self.parse_head(parts, direction, &mut record, now) {
            Ok(head) => (head, Ok(())),
            Err(error) => (RequestHead::default(), Err(error)),
        };
        let copy_source = get_header_text(&parts.headers, "x-amz-copy-source");
        record.copy_source = copy_source.map(|text| truncate_text(text, MAX_COPY_SOURCE_SIZE));

        let guard = RateGuard::new(&self.limits, current_permit.clone());
        self.metrics.active_requests.inc();
        let state = Arc::new(RequestState {
            head,
            metrics: self.metrics.clone(),
            started_at: Instant::now(),
            record: Mutex::new(record),
            audit_permit: Mutex::new(self.audit_log.reserve_record()),
            direction,
            permit: SetOnce::new(),
            current_permit: current_permit.clone(),
            body: Mutex::new(BodySource::new(body, guard)),
        });
        let result = self.check_audit_permit(&state).and(result);
        (state, result)
    }

    /// Header parameters are copied first, so that the signature's checks and the operation see the
    /// same headers.
    fn parse_head(
        &self,
        parts: &mut Parts,
        direction: Direction,
        record: &mut AuditRecord,
        now: OffsetDateTime,
    ) -> S3Result<RequestHead> {
        // The signature in a preflight's URL is that of the request which follows it.
        if parts.method == Method::OPTIONS {
            return Ok(RequestHead::default());
        }
        let query = parse_query(&parts.uri)?;
        copy_header_parameters(&parts.method, &query, &mut parts.headers)?;
        join_attribute_lines(&mut parts.headers);
        let claim = SignatureClaim::parse(&parts.headers, &query)?;
        let access_key = claim.as_ref().map(SignatureClaim::get_access_key_id);
        if let Some(access_key) = access_key {
            record.set_access_key(access_key);
            // A refusal at this point costs neither the canonical request nor routing.
            let admission = self.client.check_admission(access_key, direction);
            admission.into_s3()?;
        }
        check_headers(&parts.headers)?;
        if !is_form_upload(parts) {
            check_content_type(&parts.method, &query, &parts.headers)?;
        }
        let (mut signature, mut framing) = (None, None);
        if let Some(claim) = claim {
            let host_bucket = self.host_parser.find_host_bucket(parts);
            signature = Some(claim.check_request(parts, &query, host_bucket.as_deref(), now)?);
            framing = parse_framing(&parts.headers, &claim)?;
        }
        Ok(RequestHead {
            query,
            headers: parts.headers.clone(),
            signature,
            framing,
            form: None,
        })
    }

    fn check_audit_permit(&self, state: &RequestState) -> S3Result {
        if state.audit_permit.lock().is_none() {
            self.metrics.unaudited_refusals.inc();
            return Err(create_audit_error(S3ErrorCode::ServiceUnavailable));
        }
        Ok(())
    }

    async fn route_request(
        &self,
        parts: Parts,
        state: &Arc<RequestState>,
        admission: S3Result,
    ) -> S3Result<HttpResponse> {
        let is_preflight = parts.method == Method::OPTIONS;
        if !is_preflight && !parts.headers.contains_key("origin") {
            admission?;
            return Ok(self.call_s3_service(parts, state).await);
        }
        let bucket = state.record.lock().bucket.clone();
        let unauthenticated_lookup =
            cors::find_rules_unauthenticated(&self.client, bucket.as_deref());
        if is_preflight {
            admission?;
            state.update_record(|record| record.operation = Some("Preflight".into()));
            let mut response = HttpResponse::default();
            let rules = unauthenticated_lookup.await?;
            *response.headers_mut() = cors::answer_preflight(&rules, &parts.headers)?;
            return Ok(response);
        }
        let origin = get_header_text(&parts.headers, "origin")
            .unwrap_or_default()
            .to_owned();
        let method = parts.method.clone();
        let completion = Notify::new();
        let operation = async {
            let response = match admission {
                Ok(()) => self.call_s3_service(parts, state).await,
                Err(error) => create_error_response(error),
            };
            completion.notify_one();
            response
        };
        let lookup = async {
            tokio::select! {
                biased;
                _ = state.permit.wait() => cors::find_rules(&self.client, bucket.as_deref()).await,
                () = completion.notified() => unauthenticated_lookup.await,
            }
        };
        let (mut response, rules) = tokio::join!(operation, lookup);
        // The operation may have taken effect, so a failure to read the rules cannot replace its
        // status. Without the headers, a browser withholds the response.
        let headers = cors::get_response_headers(&rules.unwrap_or_default(), &origin, &method);
        response.headers_mut().extend(headers);
        Ok(response)
    }

    async fn call_s3_service(&self, parts: Parts, state: &Arc<RequestState>) -> HttpResponse {
        // An HTTP/1.0 response has no chunks, so an aborted one would look complete.
        if parts.method != Method::GET
            || parts.version == hyper::Version::HTTP_10
            || state.record.lock().key.is_some()
        {
            return run_operation(&self.s3_service, parts, state).await;
        }
        let (service, owned_state) = (self.s3_service.clone(), state.clone());
        let operation = Box::pin(async move { run_operation(&service, parts, &owned_state).await });
        run_with_keep_alive(operation, || is_sealed_listing(&self.client, state)).await
    }
}

async fn run_operation(
    service: &S3Service,
    mut parts: Parts,
    state: &Arc<RequestState>,
) -> HttpResponse {
    if let Some(form) = &state.head.form {
        form.convert_request(&mut parts, &state.head.headers);
    }
    if let Err(error) = remove_withheld_fields(&mut parts) {
        return create_error_response(error);
    }
    encode_literal_metadata(&mut parts.headers);
    encode_copy_source_spaces(&mut parts.headers);
    parts.extensions.insert(state.clone());
    let body = s3s::Body::http_body(RequestBody(state.clone()));
    let result = service.call(Request::from_parts(parts, body)).await;
    let mut response = result.unwrap_or_else(|_| create_error_response(s3_error!(InternalError)));
    if let Some(form) = &state.head.form
        && response.status().is_success()
    {
        form.convert_response(&mut response);
    }
    escape_control_characters(response.body_mut());
    if state.head.query.contains_key("attributes") {
        unquote_etag(response.body_mut());
    }
    if state.head.query.contains_key("versions") {
        rename_delete_markers(response.body_mut());
    }
    let version_id = get_header_text(response.headers(), "x-amz-version-id").or(state
        .head
        .query
        .get("versionId")
        .map(String::as_str));
    if let Some(name) = version_id.and_then(|id| id.parse::<VersionName>().ok()) {
        state.update_record(|record| record.version_id = Some(name.to_string()));
    }
    if !state.record.lock().unauthentic_keys.is_empty() {
        clear_empty_etags(response.body_mut());
    }
    let is_encrypted = |name: &str| ENCRYPTED_OPERATIONS.contains(&name);
    if response.status().is_success()
        && state
            .record
            .lock()
            .operation
            .as_deref()
            .is_some_and(is_encrypted)
    {
        let algorithm = HeaderValue::from_static("AES256");
        response.headers_mut().insert(ENCRYPTION_HEADER, algorithm);
    }
    // s3s drops the status of a HeadObject response.
    if response.status() == StatusCode::OK && response.headers().contains_key("content-range") {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    response
}

/// Adds the fields that every response has, and copies the outcome to the audit record.
fn complete_response(
    mut response: HttpResponse,
    error_code: Option<String>,
    state: &RequestState,
) -> HttpResponse {
    if !state.body.lock().is_finished() {
        response
            .headers_mut()
            .insert(CONNECTION, HeaderValue::from_static("close"));
    }
    state.update_record(|record| {
        record.status = Some(response.status().as_u16());
        record.error = error_code;
        if record.error.is_some() {
            add_request_id(response.body_mut(), &record.request_id);
        }
        if let Ok(id) = HeaderValue::try_from(&record.request_id) {
            response.headers_mut().insert("x-amz-request-id", id);
        }
    });
    response
}

/// Returns the number of body bytes that hyper will send, if it is known.
fn get_body_size(response: &HttpResponse, is_head: bool) -> Option<u64> {
    if is_head
        || matches!(
            response.status(),
            StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED
        )
    {
        return Some(0);
    }
    let declared_size = get_header_text(response.headers(), "content-length");
    let exact_size = Body::size_hint(response.body()).exact();
    exact_size.or_else(|| declared_size?.parse().ok())
}

/// Returns a small `response` once the audit log has its record, or an error if that fails.
/// `ResponseBody` writes the record of a larger one.
async fn audit_small_response(
    response: HttpResponse,
    state: &RequestState,
    is_head: bool,
) -> HttpResponse {
    let Some(size @ ..=MAX_BUFFERED_RESPONSE_SIZE) = get_body_size(&response, is_head) else {
        return response;
    };
    // A write may have taken effect, which 503 would deny.
    let (code, error) = match state.direction {
        Direction::Read => (S3ErrorCode::ServiceUnavailable, "ServiceUnavailable"),
        Direction::Write => (S3ErrorCode::InternalError, "InternalError"),
    };
    let status = code.status_code().map(u16::from);
    let failure = ResponseFailure {
        status,
        error,
        sent_bytes: 0,
    };
    if let Some(confirmation) = state.write_record(size, failure)
        && !confirmation.await
    {
        let response = create_error_response(create_audit_error(code));
        return complete_response(response, Some(error.to_owned()), state);
    }
    response
}

/// Reads a small object to its end, so that its response cannot fail after the audit record.
async fn buffer_small_body(mut response: HttpResponse, is_head: bool) -> S3Result<HttpResponse> {
    if let Some(size @ 1..=MAX_BUFFERED_RESPONSE_SIZE) = get_body_size(&response, is_head) {
        let result = response.body_mut().store_all_limited(size as usize).await;
        result.map_err(|error| s3_error!(ServiceUnavailable, "{error}"))?;
    }
    Ok(response)
}

fn create_audit_error(code: S3ErrorCode) -> S3Error {
    S3Error::with_message(code, "the audit log cannot be written")
}

fn create_error_response(error: S3Error) -> HttpResponse {
    error.to_http_response().unwrap_or_else(|_| {
        let mut response = HttpResponse::default();
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        response
    })
}
