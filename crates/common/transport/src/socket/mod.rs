//! TCP connections and their options.

mod memory;
mod splice;
mod tcp;

pub(crate) use memory::create_socket_pair;
pub(crate) use tcp::MAX_LOCAL_ROUND_TRIP;
pub use tcp::{
    UnreadData, configure_socket, grow_receive_buffer, inspect_unread_data, read_peer_window,
    select_congestion_control,
};

use coravel_runtime::simulator::{RoundTrips, SimulatedSocket, get_simulator};
use socket2::SockRef;
use std::future::poll_fn;
use std::io::{IoSlice, IoSliceMut, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::task::{Context, Poll};
use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::io::unix::{AsyncFd, AsyncFdReadyGuard};
use tokio::net::{TcpSocket, TcpStream};

/// A new attempt replaces the kernel's exponential backoff, so a healed partition is noticed soon.
const CONNECT_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(700);

async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    configure_socket(SockRef::from(&socket))?;
    socket.connect(address).await
}

/// Connects to one of the addresses of `address`. Retries for as long as one of them does not
/// answer, so the caller must set a timeout.
pub(crate) async fn connect_socket(address: &str) -> io::Result<Socket> {
    if let Some(connection) = get_simulator().map(|simulator| simulator.connect_socket(address)) {
        return connection.await.map(Socket::Simulated);
    }
    let mut candidates: VecDeque<_> = tokio::net::lookup_host(address).await?.collect();
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host name has no address");
    while let Some(candidate) = candidates.pop_front() {
        match tokio::time::timeout(CONNECT_ATTEMPT_TIMEOUT, connect_address(candidate)).await {
            Ok(Ok(socket)) => return socket.into_std().map(Socket::Tcp),
            Ok(Err(error)) => last_error = error,
            Err(_) => candidates.push_back(candidate),
        }
    }
    Err(last_error)
}

/// A non-blocking socket that is not registered with any runtime.
pub(crate) enum Socket {
    Tcp(std::net::TcpStream),
    /// In a simulation, or the dialer's end of a tunnel.
    Simulated(Box<dyn SimulatedSocket>),
}

impl Socket {
    pub fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(socket) => (&*socket).read(buffer),
            Self::Simulated(socket) => socket.read_bytes(buffer),
        }
    }

    /// Fills `first` and then `second`. A short read means that the socket is empty.
    pub fn read_slices(&self, first: &mut [u8], second: &mut [u8]) -> io::Result<usize> {
        match self {
            _ if first.is_empty() => self.read_bytes(second),
            Self::Tcp(socket) => {
                (&*socket).read_vectored(&mut [first, second].map(IoSliceMut::new))
            }
            Self::Simulated(socket) => match socket.read_bytes(first)? {
                size if size < first.len() => Ok(size),
                // The next read repeats an error.
                size => Ok(size + socket.read_bytes(second).unwrap_or(0)),
            },
        }
    }

    pub fn write_slices(&self, slices: &[IoSlice]) -> io::Result<usize> {
        match self {
            Self::Tcp(socket) => (&*socket).write_vectored(slices),
            Self::Simulated(socket) => socket.write_slices(slices),
        }
    }

    pub fn can_splice(&self) -> bool {
        matches!(self, Self::Tcp(_)) && splice::is_splice_supported()
    }

    /// Writes without a copy, so the accepted bytes must not change until the peer has read them.
    pub fn splice_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(socket) => splice::splice_bytes(socket, bytes),
            Self::Simulated(socket) => socket.write_slices(&[IoSlice::new(bytes)]),
        }
    }

    pub fn has_unread_input(&self) -> bool {
        match self {
            Self::Tcp(socket) => socket.peek(&mut [0]).is_ok_and(|size| size > 0),
            Self::Simulated(socket) => socket.has_unread_input(),
        }
    }

    pub fn read_round_trips(&self) -> Option<RoundTrips> {
        match self {
            Self::Tcp(socket) => tcp::read_round_trips(&socket.into()),
            Self::Simulated(socket) => Some(socket.read_round_trips()),
        }
    }

    pub fn is_waiting_for_link(&self) -> bool {
        match self {
            Self::Tcp(socket) => tcp::is_waiting_for_link(&socket.into()),
            Self::Simulated(socket) => socket.is_waiting_for_link(),
        }
    }

    pub fn set_max_pacing_rate(&self, rate: Option<u64>) {
        match self {
            Self::Tcp(socket) => log_failure(tcp::set_max_pacing_rate(&socket.into(), rate)),
            Self::Simulated(socket) => socket.set_max_pacing_rate(rate),
        }
    }

    pub fn grow_receive_buffer(&self, size: u32) {
        if let Self::Tcp(socket) = self {
            log_failure(tcp::grow_receive_buffer(&socket.into(), size));
        }
    }

    pub fn set_wakeup_threshold(&self, size: u32) -> io::Result<()> {
        match self {
            Self::Tcp(socket) => tcp::set_wakeup_threshold(&socket.into(), size),
            Self::Simulated(_) => Ok(()),
        }
    }

    pub fn select_congestion_control(&self) {
        if let Self::Tcp(socket) = self {
            select_congestion_control(socket.into());
        }
    }

    pub fn shut_down(&self) {
        match self {
            // This fails only if the connection has already ended.
            Self::Tcp(socket) => drop(socket.shutdown(std::net::Shutdown::Both)),
            Self::Simulated(socket) => socket.shut_down(),
        }
    }
}

/// For options that only affect speed.
fn log_failure(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::debug!(%error, "cannot set a socket option");
    }
}

/// A socket's registration with the current runtime. Other threads keep writing to it directly.
pub(crate) struct RegisteredSocket {
    /// `None` for a simulated socket. Declared first, so that it is dropped before `socket`.
    descriptor: Option<AsyncFd<RawFd>>,
    socket: Arc<Socket>,
}

pub(crate) struct ReadyGuard<'a>(Option<AsyncFdReadyGuard<'a, RawFd>>);

impl ReadyGuard<'_> {
    pub fn clear_ready(&mut self) {
        if let Some(guard) = &mut self.0 {
            guard.clear_ready();
        }
    }
}

#[allow(unsafe_code)]
pub(crate) fn register_socket(socket: Arc<Socket>) -> io::Result<RegisteredSocket> {
    let descriptor = match &*socket {
        // SAFETY: the result owns a reference to the stream, so its descriptor stays open and
        // cannot be replaced while it is registered.
        Socket::Tcp(stream) => Some(unsafe { AsyncFd::register(stream.as_raw_fd()) }?),
        Socket::Simulated(_) => None,
    };
    Ok(RegisteredSocket { descriptor, socket })
}

impl RegisteredSocket {
    fn get_descriptor(&self) -> &AsyncFd<RawFd> {
        self.descriptor
            .as_ref()
            .expect("a TCP socket has a descriptor")
    }

    pub fn poll_read_ready(&self, context: &mut Context) -> Poll<io::Result<ReadyGuard<'_>>> {
        match &*self.socket {
            Socket::Tcp(_) => self.get_descriptor().poll_read_ready(context).map_ok(Some),
            Socket::Simulated(socket) => socket.poll_readable(context).map(|()| Ok(None)),
        }
        .map_ok(ReadyGuard)
    }

    pub fn poll_write_ready(&self, context: &mut Context) -> Poll<io::Result<ReadyGuard<'_>>> {
        match &*self.socket {
            Socket::Tcp(_) => self.get_descriptor().poll_write_ready(context).map_ok(Some),
            Socket::Simulated(socket) => socket.poll_writable(context).map(|()| Ok(None)),
        }
        .map_ok(ReadyGuard)
    }

    /// Waits for at least one byte. Returns 0 at the end of the input.
    pub async fn read_available_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let mut guard = poll_fn(|context| self.poll_read_ready(context)).await?;
            match self.socket.read_bytes(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => guard.clear_ready(),
                result => return result,
            }
        }
    }

    pub async fn read_exact(&self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            match self.read_available_bytes(buffer).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                size => buffer = &mut buffer[size..],
            }
        }
        Ok(())
    }

    pub async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let mut guard = poll_fn(|context| self.poll_write_ready(context)).await?;
            match self.socket.write_slices(&[IoSlice::new(bytes)]) {
                Ok(size) => bytes = &bytes[size..],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => guard.clear_ready(),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
