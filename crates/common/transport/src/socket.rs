//! TCP connections and their options.

use socket2::{SockRef, TcpKeepalive};
use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpSocket, TcpStream};

/// Unsent bytes in the kernel, which a newly sent small message cannot overtake.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The kernel detects a vanished host without waking the process, and keeps firewall state alive.
const TCP_KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(120))
    .with_interval(Duration::from_secs(20));
/// A new attempt replaces the kernel's exponential backoff, so a healed partition is noticed soon.
const CONNECT_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(700);

/// Sets the options of a socket that connects to, or listens on, `address`. Accepted sockets
/// inherit them from their listener.
pub fn configure_socket(socket: SockRef<'_>, address: SocketAddr) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_keepalive(&TCP_KEEPALIVE)?;
    if address.ip().is_loopback() {
        // Loopback has no congestion, and BBR's pacing timers cost CPU (journal/transport.md).
        // If the system forbids Reno, its default is still correct.
        socket.set_tcp_congestion(b"reno").ok();
    }
    Ok(())
}

async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    configure_socket(SockRef::from(&socket), address)?;
    socket.connect(address).await
}

/// Connects to one of the addresses of `address`. Retries for as long as one of them does not
/// answer, so the caller must set a timeout.
pub(crate) async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let mut candidates: VecDeque<_> = tokio::net::lookup_host(address).await?.collect();
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host name has no address");
    while let Some(candidate) = candidates.pop_front() {
        match tokio::time::timeout(CONNECT_ATTEMPT_TIMEOUT, connect_address(candidate)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => last_error = error,
            Err(_) => candidates.push_back(candidate),
        }
    }
    Err(last_error)
}

/// Registers `socket` with the current runtime, while other threads keep writing to it directly.
#[allow(unsafe_code)]
pub(crate) fn register_socket(
    socket: Arc<std::net::TcpStream>,
) -> io::Result<AsyncFd<Arc<std::net::TcpStream>>> {
    // SAFETY: the `AsyncFd` owns a reference to the stream, so its descriptor stays open and cannot
    // be replaced while it is registered.
    Ok(unsafe { AsyncFd::register(socket) }?)
}
