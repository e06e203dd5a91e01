//! The listener and the lifetime of each connection.

use super::RequestHandler;
use super::arrival::{ArrivalClock, StallMonitor};
use super::client_socket::ClientSocket;
use super::client_timer::{ClientTimer, wait_for_client};
use super::connection_limit::{ConnectionLimit, MAX_WAITING_COUNT};
use super::driver_handoff::DriverHandoff;
use super::handler::PendingRequest;
use super::interim_response::{InterimResponse, InterimStream};
use super::rate_guard::{CurrentPermit, GuardedSocket, RateGuard};
use crate::metrics::GatewayMetrics;
use crate::{GatewayError, LimitsConfig};
use arc_swap::ArcSwap;
use coravel_client::{Requester, run_for_requester};
use coravel_runtime::{CpuClass, Executors, switch_cpu_class};
use coravel_service::isolate_panics;
use coravel_transport::{configure_socket, inspect_unread_data, select_congestion_control};
use hyper::body::Body;
use hyper::header::{CONNECTION, DATE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};
use std::{io, pin::pin};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

const ACCEPT_BACKLOG: u32 = 8192;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_HEADER_SIZE: usize = 32 * 1024;
const MAX_HEADER_COUNT: usize = 100;
/// The largest read, and the number of queued response bytes at which hyper stops polling a body.
const MAX_BUFFER_SIZE: usize = 512 * 1024;
/// How long a refused request's body is discarded, so that the client can read the response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an idle connection stays open after a shutdown starts, for a request in transit.
const IDLE_SHUTDOWN_DELAY: Duration = Duration::from_millis(200);
/// A smaller body takes less CPU time than its move to the upload threads would save.
const MIN_UPLOAD_CLASS_SIZE: u64 = 1 << 20;
/// The start of the year 10000.
const MAX_HTTP_DATE_UNIX_MS: u64 = 253_402_300_800_000;

fn needs_upload_class<B: Body>(request: &Request<B>) -> bool {
    let max_size = request.body().size_hint().upper();
    max_size.is_none_or(|size| size >= MIN_UPLOAD_CLASS_SIZE)
        || request.headers().contains_key("x-amz-copy-source")
}

pub(crate) fn bind_listener(listen_address: SocketAddr) -> Result<TcpListener, GatewayError> {
    let bind_socket = || {
        let socket = match listen_address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        configure_socket((&socket).into())?;
        socket.bind(listen_address)?;
        socket.listen(ACCEPT_BACKLOG)
    };
    bind_socket().map_err(|cause| GatewayError::Listen {
        listen_address,
        cause,
    })
}

/// The client of one connection.
struct HttpRequester {
    descriptor: RawFd,
    arrival: Mutex<ArrivalClock>,
    permit: CurrentPermit,
    is_write_blocked: AtomicBool,
    handoff: DriverHandoff,
    /// The catalog's date for the current request.
    date_unix_ms: Mutex<Option<u64>>,
}

impl HttpRequester {
    #[allow(unsafe_code)]
    fn has_unread_data(&self) -> bool {
        // SAFETY: only the connection's service calls this, which ends before the socket closes.
        let socket = unsafe { BorrowedFd::borrow_raw(self.descriptor) };
        inspect_unread_data((&socket).into()).is_some()
    }

    fn record_response(&self) {
        let has_unread_data = self.has_unread_data();
        self.arrival.lock().record_response(has_unread_data);
    }

    /// An error keeps the gateway's own `Date`, against which its client corrects a signature.
    fn add_date_header<B>(&self, response: &mut Response<B>) {
        let date_unix_ms = self.date_unix_ms.lock().take();
        if let Some(unix_ms) = date_unix_ms.filter(|&unix_ms| unix_ms < MAX_HTTP_DATE_UNIX_MS)
            && response.status() < StatusCode::BAD_REQUEST
        {
            let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(unix_ms));
            let value = HeaderValue::try_from(date).expect("an HTTP date is ASCII");
            response.headers_mut().insert(DATE, value);
        }
    }
}

impl Requester for HttpRequester {
    /// Whether the kernel has received neither a FIN nor a reset. hyper learns of them later: after
    /// the reactor's next poll, and after all earlier bytes. Like hyper, this treats a half-close
    /// as a close.
    #[allow(unsafe_code)]
    fn is_connected(&self) -> bool {
        let mut entry = libc::pollfd {
            fd: self.descriptor,
            events: libc::POLLRDHUP,
            revents: 0,
        };
        // SAFETY: the pointer is to one initialized `pollfd`, and `poll` does not retain it.
        unsafe { libc::poll(&raw mut entry, 1, 0) };
        // A signal interrupts the call only if no event is pending.
        entry.revents == 0
    }

    fn get_arrival_interval(&self) -> Range<Instant> {
        self.arrival.lock().get_arrival_interval()
    }

    fn record_date(&self, unix_ms: u64) {
        *self.date_unix_ms.lock() = Some(unix_ms);
    }
}

pub(crate) struct HttpServer {
    pub handler: RequestHandler,
    pub tls_config: Option<Arc<ArcSwap<rustls::ServerConfig>>>,
    pub limits: LimitsConfig,
    pub connection_limit: ConnectionLimit,
    pub metrics: Arc<GatewayMetrics>,
    pub shutdown: CancellationToken,
    pub upload_stalls: Arc<StallMonitor>,
}

impl HttpServer {
    /// Returns after a shutdown, when every connection has ended.
    pub async fn serve_connections(self, listener: TcpListener, executors: &Executors) {
        let server = Arc::new(self);
        let connections = TaskTracker::new();
        let abort = CancellationToken::new();
        let stalls = Arc::new(StallMonitor::new());
        let _heartbeats = [
            (CpuClass::Read, &stalls),
            (CpuClass::Upload, &server.upload_stalls),
        ]
        .map(|(class, monitor)| {
            AbortOnDropHandle::new(executors.spawn(class, monitor.clone().run_heartbeat()))
        });
        let start_connection = |(socket, address): (std::net::TcpStream, _)| {
            if connections.len().saturating_sub(MAX_WAITING_COUNT)
                >= server.limits.max_connection_count.get()
            {
                server.metrics.refused_connections.inc();
                return;
            }
            select_congestion_control((&socket).into());
            let arrival = ArrivalClock::new(stalls.clone());
            let task = server
                .clone()
                .run_connection(socket, address, arrival, abort.child_token());
            executors.spawn_movable(CpuClass::Read, connections.track_future(task));
        };
        while let Some(accepted) = server.shutdown.run_until_cancelled(listener.accept()).await {
            // Deregistering lets the socket join the reactor of the executor that serves it.
            match accepted.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
                Ok(connection) => start_connection(connection),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    let failed_at = Instant::now();
                    sleep(ACCEPT_RETRY_INTERVAL).await;
                    stalls.record_stall(failed_at);
                }
            }
        }
        // Closing the listener would reset the connections in its backlog.
        if let Ok(listener) = listener.into_std() {
            let backlog = std::iter::from_fn(|| listener.accept().ok());
            backlog
                .take(ACCEPT_BACKLOG as usize)
                .for_each(start_connection);
        }
        connections.close();
        if timeout(server.limits.shutdown_timeout, connections.wait())
            .await
            .is_err()
        {
            let connection_count = connections.len();
            tracing::warn!(
                connection_count,
                "aborting connections after shutdown_timeout"
            );
            abort.cancel();
            connections.wait().await;
        }
    }

    async fn run_connection(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        address: SocketAddr,
        arrival: ArrivalClock,
        abort: CancellationToken,
    ) {
        let mut slot = self.connection_limit.try_acquire_slot();
        if slot.is_none() {
            self.metrics.refused_connections.inc();
            slot = self.connection_limit.reclaim_slot().await;
        }
        let Some(_slot) = slot else { return };
        self.metrics.connections.inc();
        // One client's input must not stop the gateway, even if a parser panics on it.
        let serving = isolate_panics(self.serve_socket(socket, address, arrival));
        match abort.run_until_cancelled(serving).await {
            Some(Some(Err(error))) => tracing::debug!(%error, %address, "a connection failed"),
            Some(None) => tracing::error!(%address, "a panic ended a connection"),
            _ => {}
        }
        self.metrics.connections.dec();
    }

    async fn serve_socket(
        &self,
        socket: std::net::TcpStream,
        address: SocketAddr,
        arrival: ArrivalClock,
    ) -> io::Result<()> {
        let mut socket = ClientSocket::new(socket)?;
        let requester = Arc::new(HttpRequester {
            descriptor: socket.as_fd().as_raw_fd(),
            arrival: Mutex::new(arrival),
            permit: CurrentPermit::default(),
            is_write_blocked: AtomicBool::default(),
            handoff: DriverHandoff::default(),
            date_unix_ms: Mutex::default(),
        });
        let guarded = GuardedSocket {
            socket: &mut socket,
            guard: RateGuard::new(&self.limits, requester.permit.clone()),
            arrival: &requester.arrival,
            is_write_blocked: &requester.is_write_blocked,
            handoff: &requester.handoff,
            read_size: 0,
        };
        let needs_linger = match &self.tls_config {
            None => self.serve_http(guarded, &requester, address).await?,
            Some(config) => {
                let acceptor = TlsAcceptor::from(config.load_full());
                let handshake = acceptor.accept_with(guarded, |connection| {
                    connection.set_buffer_limit(Some(MAX_BUFFER_SIZE / 2));
                });
                let stream = tokio::select! {
                    stream = wait_for_client(self.limits.header_timeout, handshake) => stream?,
                    () = self.wait_for_shutdown() => return Ok(()),
                    () = self.connection_limit.wait_for_eviction() => return Ok(()),
                };
                self.serve_http(stream, &requester, address).await?
            }
        };
        if needs_linger {
            // Closing with unread bytes sends a reset, which discards the response.
            let mut sink = tokio::io::sink();
            *requester.permit.lock() = None;
            tokio::select! {
                result = wait_for_client(LINGER_TIMEOUT, tokio::io::copy(&mut socket, &mut sink)) => result?,
                () = self.connection_limit.wait_for_eviction() => 0,
            };
        }
        Ok(())
    }

    async fn wait_for_shutdown(&self) {
        // A child token has a lock of its own, which each poll of the connection takes.
        self.shutdown.child_token().cancelled().await;
        sleep(IDLE_SHUTDOWN_DELAY).await;
    }

    /// Returns whether the client may still be sending a request body.
    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        requester: &Arc<HttpRequester>,
        address: SocketAddr,
    ) -> io::Result<bool> {
        let has_unread_body = AtomicBool::new(false);
        let interim_response = InterimResponse::default();
        let stream = InterimStream {
            stream,
            response: &interim_response,
        };
        let activity = Arc::new(());
        let serve_request = async |pending: PendingRequest<'_>| {
            let activity = activity.clone();
            interim_response
                .send_omitted_continue(pending.get_request())
                .await;
            if needs_upload_class(pending.get_request()) {
                requester
                    .arrival
                    .lock()
                    .record_upload_class(self.upload_stalls.clone());
                switch_cpu_class(CpuClass::Upload).await;
            }
            let handling =
                self.handler
                    .handle_request(pending.into_request(), address, &requester.permit);
            let mut response = run_for_requester(requester.clone(), handling).await;
            requester.record_response();
            requester.add_date_header(&mut response);
            switch_cpu_class(CpuClass::Read).await;
            if response.headers().contains_key(CONNECTION) {
                has_unread_body.store(true, Ordering::Relaxed);
            } else if self.shutdown.is_cancelled() || self.connection_limit.has_waiters() {
                response
                    .headers_mut()
                    .insert(CONNECTION, HeaderValue::from_static("close"));
            }
            // Only a client that withholds its body needs a response without a length.
            let has_body_input = interim_response.take_has_body_input();
            let is_close_delimited = response.body().is_close_delimited
                && !has_body_input
                && !requester.has_unread_data();
            response.body_mut().is_close_delimited = is_close_delimited;
            if is_close_delimited {
                interim_response.start_close_delimited(&mut response).await;
            }
            response.body_mut().activity = Some(activity);
            Ok::<_, Infallible>(response)
        };
        let service = service_fn(|request| {
            serve_request(PendingRequest {
                handler: &self.handler,
                request: Some(request),
                client_address: address,
            })
        });
        let connection = http1::Builder::new()
            .timer(ClientTimer)
            .header_read_timeout(self.limits.header_timeout)
            .max_header_size(MAX_HEADER_SIZE)
            .max_headers(MAX_HEADER_COUNT)
            .max_buf_size(MAX_BUFFER_SIZE)
            .writev(true)
            .serve_connection(TokioIo::new(stream), service);
        let mut connection = pin!(connection);
        let mut eviction = pin!(self.connection_limit.wait_for_eviction());
        let serving = poll_fn(|context| {
            requester.handoff.start_poll();
            let result = connection.as_mut().poll(context);
            let is_idle = Arc::strong_count(&activity) == 1
                && !requester.is_write_blocked.load(Ordering::Relaxed);
            if !is_idle {
                eviction.set(self.connection_limit.wait_for_eviction());
                return result;
            }
            *requester.permit.lock() = None;
            if result.is_pending() && eviction.as_mut().poll(context).is_ready() {
                return Poll::Ready(Ok(()));
            }
            result
        });
        let result = tokio::select! {
            biased;
            result = serving => result,
            () = self.wait_for_shutdown() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        result.map_err(io::Error::other)?;
        Ok(has_unread_body.load(Ordering::Relaxed))
    }
}
