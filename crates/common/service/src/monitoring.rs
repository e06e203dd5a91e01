//! The HTTP server for `/metrics`, `/health/live` and `/health/ready`.

use crate::process::ProcessCollector;
use crate::{MetricsRegistry, Readiness};
use http_body_util::Full;
use hyper::body::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use std::convert::Infallible;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

const MAX_CONNECTION_COUNT: usize = 64;
const MAX_REQUEST_SIZE: usize = 16 * 1024;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Adds the process metrics to `metrics` and serves `listener` until the future is dropped.
pub async fn serve_monitoring(
    listener: TcpListener,
    metrics: MetricsRegistry,
    readiness: Readiness,
) {
    metrics.register_collector(ProcessCollector);
    let gauge_readiness = readiness.clone();
    metrics.register_gauge_function("ready", "Whether the process is ready", move || {
        f64::from(gauge_readiness.is_ready())
    });
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => {
                let Ok((socket, _)) = accepted else {
                    // The usual cause, exhausted file descriptors, persists for some time.
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                connections.spawn(serve_connection(socket, metrics.clone(), readiness.clone()));
            }
        }
    }
}

async fn serve_connection(socket: TcpStream, metrics: MetricsRegistry, readiness: Readiness) {
    let service = service_fn(|request: hyper::Request<_>| {
        let response = build_response(request.uri().path(), &metrics, &readiness);
        async { Ok::<_, Infallible>(response) }
    });
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(MAX_REQUEST_SIZE)
        .serve_connection(TokioIo::new(socket), service);
    if let Ok(Err(error)) = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await {
        tracing::debug!(%error, "a monitoring connection failed");
    }
}

fn build_response(
    path: &str,
    metrics: &MetricsRegistry,
    readiness: &Readiness,
) -> Response<Full<Bytes>> {
    let (status, body) = match path {
        "/metrics" => (StatusCode::OK, metrics.encode_text().into()),
        "/health/live" => (StatusCode::OK, "live\n".into()),
        "/health/ready" => {
            let (status, verdict) = if readiness.is_ready() {
                (StatusCode::OK, "ready")
            } else {
                (StatusCode::SERVICE_UNAVAILABLE, "not ready")
            };
            let lines = [verdict.to_owned()]
                .into_iter()
                .chain(readiness.list_problems());
            (
                status,
                lines.map(|line| line + "\n").collect::<String>().into(),
            )
        }
        _ => (StatusCode::NOT_FOUND, "not found\n".into()),
    };
    let content_type = match path {
        "/metrics" => OPENMETRICS_TYPE,
        _ => "text/plain",
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

#[cfg(test)]
mod tests {
    use super::*;
    use prometheus_client::metrics::counter::Counter;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    #[tokio::test]
    async fn endpoints_report_readiness_and_metrics() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (metrics, readiness) = (MetricsRegistry::default(), Readiness::default());
        let counter = Counter::<u64>::default();
        metrics.register("requests", "Requests", counter.clone());
        counter.inc_by(3);
        tokio::spawn(serve_monitoring(listener, metrics, readiness.clone()));
        let send_get = async |path: &str| {
            let mut socket = TcpStream::connect(address).await.unwrap();
            let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n");
            socket.write_all(request.as_bytes()).await.unwrap();
            let mut response = String::new();
            socket.read_to_string(&mut response).await.unwrap();
            response
        };

        assert!(send_get("/health/live").await.starts_with("HTTP/1.1 200"));
        assert!(send_get("/health/ready").await.starts_with("HTTP/1.1 503"));
        assert!(send_get("/other").await.starts_with("HTTP/1.1 404"));
        readiness.set_ready(true);
        assert!(send_get("/health/ready").await.starts_with("HTTP/1.1 200"));
        let response = send_get("/metrics").await;
        for expected in [
            "\ncoravel_requests_total 3\n",
            "\ncoravel_ready 1.0\n",
            "\nprocess_cpu_seconds_total ",
        ] {
            assert!(response.contains(expected), "{response}");
        }
    }
}
