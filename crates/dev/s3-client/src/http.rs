//! One HTTP exchange under a deadline.

use crate::S3Error;
use crate::error::describe_error;
use bytes::Bytes;
use futures::stream::{self, BoxStream, Stream, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::CONTENT_LENGTH;
use hyper::{Request, Response};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

type FrameStream = BoxStream<'static, Result<Frame<Bytes>, Infallible>>;

pub struct RequestBody {
    size: u64,
    frames: FrameStream,
}

impl RequestBody {
    /// Declares `size` as the content length and pulls `chunks` while the request is sent.
    pub fn from_chunks(size: u64, chunks: impl Iterator<Item = Bytes> + Send + 'static) -> Self {
        Self::from_stream(size, stream::iter(chunks))
    }

    /// Like `from_chunks`, for a caller that decides when each chunk is sent.
    pub fn from_stream(size: u64, chunks: impl Stream<Item = Bytes> + Send + 'static) -> Self {
        let frames = chunks.map(|chunk| Ok(Frame::data(chunk))).boxed();
        Self { size, frames }
    }
}

impl<T: Into<Bytes>> From<T> for RequestBody {
    fn from(content: T) -> Self {
        let content = content.into();
        Self::from_chunks(content.len() as u64, std::iter::once(content))
    }
}

/// A 2xx response. The request's timeout also covers reading the body.
#[derive(Debug)]
pub struct S3Response {
    response: Response<Incoming>,
    deadline: Instant,
    timeout: Duration,
}

impl S3Response {
    pub fn get_status(&self) -> u16 {
        self.response.status().as_u16()
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.response.headers().get(name)?.to_str().ok()
    }

    /// Returns `None` at the end of the body. A truncated body is an error.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, S3Error> {
        let timeout = self.timeout;
        let frame = timeout_at(self.deadline, self.response.body_mut().frame()).await;
        let frame = frame.map_err(|_| S3Error::Timeout { timeout })?.transpose();
        let frame = frame.map_err(|error| S3Error::Transport {
            reason: describe_error(&error),
        })?;
        Ok(frame.and_then(|frame| frame.into_data().ok()))
    }

    pub async fn read_body(mut self) -> Result<Bytes, S3Error> {
        let mut body = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            body.extend_from_slice(&chunk);
        }
        Ok(body.into())
    }

    pub(crate) async fn read_text(self) -> Result<String, S3Error> {
        String::from_utf8(self.read_body().await?.into()).map_err(S3Error::from_response_error)
    }
}

#[derive(Clone)]
pub(crate) struct HttpClient(Client<HttpsConnector<HttpConnector>, StreamBody<FrameStream>>);

impl HttpClient {
    pub fn new(ca_file: Option<&Path>) -> Result<Self, S3Error> {
        let mut tcp_connector = HttpConnector::new();
        tcp_connector.set_nodelay(true);
        tcp_connector.enforce_http(false);
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(build_tls_config(ca_file)?)
            .https_or_http()
            .enable_http1()
            .wrap_connector(tcp_connector);
        // The pool resends only a request of which it wrote no byte to a closed connection.
        Ok(Self(Client::builder(TokioExecutor::new()).build(connector)))
    }

    pub async fn send_request(
        &self,
        request: hyper::http::request::Builder,
        body: RequestBody,
        timeout: Duration,
    ) -> Result<S3Response, S3Error> {
        let deadline = Instant::now() + timeout;
        let request: Request<_> = request
            .header(CONTENT_LENGTH, body.size)
            .body(StreamBody::new(body.frames))
            .map_err(S3Error::from_config_error)?;
        let response = timeout_at(deadline, self.0.request(request)).await;
        let response = response.map_err(|_| S3Error::Timeout { timeout })?;
        let response = response.map_err(|error| {
            let reason = describe_error(&error);
            if error.is_connect() {
                S3Error::Connect { reason }
            } else {
                S3Error::Transport { reason }
            }
        })?;
        let (status, is_success) = (response.status().as_u16(), response.status().is_success());
        let response = S3Response {
            response,
            deadline,
            timeout,
        };
        if is_success {
            return Ok(response);
        }
        let document = response.read_text().await.unwrap_or_default();
        Err(S3Error::from_error_document(status, &document))
    }
}

fn build_tls_config(ca_file: Option<&Path>) -> Result<rustls::ClientConfig, S3Error> {
    let mut roots = rustls::RootCertStore::empty();
    if let Some(path) = ca_file {
        let certificate =
            CertificateDer::from_pem_file(path).map_err(|error| S3Error::InvalidConfig {
                reason: match error {
                    pem::Error::Io(error) => format!("ca_file {path:?}: {error}"),
                    // The parser's message quotes the file, which can contain a key.
                    _ => format!("ca_file {path:?} has no valid PEM certificate"),
                },
            })?;
        roots.add(certificate).map_err(S3Error::from_config_error)?;
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    Ok(rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(S3Error::from_config_error)?
        .with_root_certificates(roots)
        .with_no_client_auth())
}
