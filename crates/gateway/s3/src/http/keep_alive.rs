//! Keeps a listing's client from timing out while the gateway builds a sealed bucket's index.
//!
//! As S3 does for a slow CompleteMultipartUpload, the response starts with 200 and the XML
//! declaration, and continues with whitespace. A later failure aborts it, because clients would
//! take an error document for an empty listing.

use super::RequestState;
use super::documents::find_error_code;
use bytes::Bytes;
use coravel_client::Client;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use s3s::HttpResponse;
use std::io;
use std::time::Duration;
use tokio::time::timeout;

/// Above the timeout of a catalog query, so that an unavailable catalog still gives 503, and below
/// the usual read timeouts of S3 clients, 30 to 60 s.
const START_DELAY: Duration = Duration::from_secs(15);
const PADDING_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds the minimum rate of the AWS SDKs, one byte per second.
const PADDING: &[u8] = &[b' '; 64];
const DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;
const LISTING_OPERATIONS: [&str; 4] = [
    "ListObjects",
    "ListObjectsV2",
    "ListObjectVersions",
    "ListMultipartUploads",
];

/// Returns whether the request is an authorized listing of a sealed bucket.
pub(super) fn is_sealed_listing(client: &Client, state: &RequestState) -> bool {
    let record = state.record.lock();
    let (Some(operation), Some(bucket)) = (record.operation.as_deref(), &record.bucket) else {
        return false;
    };
    state.permit.initialized()
        && LISTING_OPERATIONS.contains(&operation)
        && client.is_known_sealed(bucket)
}

/// Returns the response of `operation`, or starts it early if `may_start` holds after a delay.
pub(super) async fn run_with_keep_alive(
    mut operation: BoxFuture<'static, HttpResponse>,
    may_start: impl Fn() -> bool,
) -> HttpResponse {
    loop {
        match timeout(START_DELAY, &mut operation).await {
            Ok(response) => return response,
            Err(_) if may_start() => break,
            Err(_) => {}
        }
    }
    let chunks = stream::unfold(Some(operation), async |operation| {
        let mut operation = operation?;
        Some(match timeout(PADDING_INTERVAL, &mut operation).await {
            Ok(response) => (extract_root_element(&response), None),
            Err(_) => (Ok(Bytes::from_static(PADDING)), Some(operation)),
        })
    });
    let chunks = stream::iter([Ok(Bytes::from_static(DECLARATION))]).chain(chunks);
    let body = StreamBody::new(chunks.map(|chunk| chunk.map(Frame::data)).fuse());
    let mut response = HttpResponse::new(s3s::Body::http_body_unsync(body));
    let content_type = HeaderValue::from_static("application/xml");
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    response
}

fn extract_root_element(response: &HttpResponse) -> io::Result<Bytes> {
    match response.body().bytes() {
        Some(document) if response.status().is_success() && document.starts_with(DECLARATION) => {
            Ok(document.slice(DECLARATION.len()..))
        }
        _ => Err(io::Error::other(format!(
            "the listing failed after its response had started: status={} code={}",
            response.status().as_u16(),
            find_error_code(response).unwrap_or_default()
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use s3s::s3_error;
    use tokio::time::{Instant, sleep};

    const DURATION: Duration = Duration::from_secs(600);

    async fn run_slow_operation(response: HttpResponse, may_start: bool) -> HttpResponse {
        let operation = async {
            sleep(DURATION).await;
            response
        };
        run_with_keep_alive(Box::pin(operation), || may_start).await
    }

    #[tokio::test(start_paused = true)]
    async fn slow_listing_sends_whitespace_before_its_root_element() {
        let document = HttpResponse::new([DECLARATION, b"<Result/>"].concat().into());
        let started_at = Instant::now();
        let mut body = run_slow_operation(document, true).await.into_body();
        assert_eq!(started_at.elapsed(), START_DELAY);
        let mut bytes = Vec::new();
        while let Some(chunk) = timeout(2 * PADDING_INTERVAL, body.next()).await.unwrap() {
            bytes.extend(chunk.unwrap());
        }
        let rest = bytes.strip_prefix(DECLARATION).unwrap();
        assert_eq!(rest.trim_ascii_start(), b"<Result/>");
    }

    #[tokio::test(start_paused = true)]
    async fn late_failure_aborts_a_started_response_and_no_other() {
        let create_failure = || s3_error!(ServiceUnavailable).to_http_response().unwrap();
        let response = run_slow_operation(create_failure(), false).await;
        assert_eq!(response.status(), 503);
        let mut body = run_slow_operation(create_failure(), true).await.into_body();
        let error = body.store_all_limited(1 << 20).await.unwrap_err();
        assert!(error.to_string().contains("code=ServiceUnavailable"));
    }
}
