//! A client's socket, whose registration follows its task from one runtime to another.
//!
//! Every arriving packet wakes a thread of the runtime with which a socket is registered. An upload
//! would otherwise wake a read thread for each one (journal/upload-cost.md).

use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::{self, Handle};
use tokio::task::coop;

/// Only one task may use it.
pub(super) struct ClientSocket {
    /// Declared first, so that it is dropped before `socket`.
    registration: Option<(AsyncFd<RawFd>, runtime::Id)>,
    socket: TcpStream,
}

#[derive(Clone, Copy)]
enum Direction {
    Read,
    Write,
}

impl ClientSocket {
    pub fn new(socket: TcpStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        Ok(Self {
            registration: None,
            socket,
        })
    }

    #[allow(unsafe_code)]
    fn register_socket(&mut self) -> io::Result<()> {
        // SAFETY: `socket` is never replaced, and is dropped after the registration.
        let descriptor = unsafe { AsyncFd::register(self.socket.as_raw_fd()) }?;
        self.registration = Some((descriptor, Handle::current().id()));
        Ok(())
    }

    /// Calls `transfer`, which moves at most `max_size` bytes, once the socket may be ready.
    fn poll_transfer(
        &mut self,
        context: &mut Context<'_>,
        direction: Direction,
        max_size: usize,
        mut transfer: impl FnMut(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        let has_moved = |(_, runtime): &mut (_, runtime::Id)| *runtime != Handle::current().id();
        if self.registration.take_if(has_moved).is_some() {
            // The registration may have held the waker of the other direction.
            context.waker().wake_by_ref();
        }
        loop {
            let readiness = match (&self.registration, direction) {
                (Some((it, _)), Direction::Read) => Some(ready!(it.poll_read_ready(context))?),
                (Some((it, _)), Direction::Write) => Some(ready!(it.poll_write_ready(context))?),
                (None, _) => {
                    ready!(coop::poll_proceed(context)).made_progress();
                    None
                }
            };
            match (transfer(&self.socket), readiness) {
                (Err(error), Some(mut readiness)) if error.kind() == ErrorKind::WouldBlock => {
                    readiness.clear_ready();
                }
                (Err(error), None) if error.kind() == ErrorKind::WouldBlock => {
                    self.register_socket()?;
                }
                // A partial transfer has exhausted the socket, which saves a system call.
                (Ok(size), Some(mut readiness)) if (1..max_size).contains(&size) => {
                    readiness.clear_ready();
                    return Poll::Ready(Ok(size));
                }
                (result, _) => return Poll::Ready(result),
            }
        }
    }
}

impl AsFd for ClientSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsyncRead for ClientSocket {
    #[allow(unsafe_code)]
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // SAFETY: `read` only stores initialized bytes.
        let unfilled = unsafe { buffer.unfilled_mut() };
        let max_size = unfilled.len();
        let read = |socket: &TcpStream| Ok(rustix::io::read(socket, &mut *unfilled)?.0.len());
        let size = ready!(self.poll_transfer(context, Direction::Read, max_size, read))?;
        // SAFETY: the kernel has written the first `size` unfilled bytes.
        unsafe { buffer.assume_init(size) };
        buffer.advance(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // The kernel takes at most this many slices, so more would look like a partial write.
        let buffers = &buffers[..buffers.len().min(libc::UIO_MAXIOV as usize)];
        let max_size = buffers.iter().map(|buffer| buffer.len()).sum();
        let write = |mut socket: &TcpStream| socket.write_vectored(buffers);
        self.poll_transfer(context, Direction::Write, max_size, write)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(match self.socket.shutdown(Shutdown::Write) {
            Err(error) if error.kind() == ErrorKind::NotConnected => Ok(()),
            result => result,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;
    use std::net::TcpListener;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::runtime::Builder;

    fn connect_sockets() -> (TcpStream, ClientSocket) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (
            client,
            ClientSocket::new(listener.accept().unwrap().0).unwrap(),
        )
    }

    #[tokio::test]
    async fn large_exchanges_arrive_unchanged() {
        let (mut client, mut socket) = connect_sockets();
        let request = Vec::from_iter((0..16_000_000).map(|index| (index % 251) as u8));
        let mut body = vec![0; request.len()];
        let client = std::thread::spawn(move || {
            let mut response = vec![0; request.len()];
            for _ in 0..3 {
                client.write_all(&request).unwrap();
                client.read_exact(&mut response).unwrap();
                assert!(response == request);
            }
        });
        for _ in 0..3 {
            socket.read_exact(&mut body).await.unwrap();
            socket.write_all(&body).await.unwrap();
        }
        assert_eq!(socket.read(&mut body).await.unwrap(), 0);
        client.join().unwrap();
    }

    #[test]
    fn socket_does_not_depend_on_the_runtime_that_its_task_has_left() {
        let (mut client, mut socket) = connect_sockets();
        let runtimes = [(); 2].map(|()| Builder::new_current_thread().enable_io().build().unwrap());
        for (value, runtime) in (0..).zip(&runtimes) {
            runtime.block_on(async {
                let mut read = std::pin::pin!(socket.read_u8());
                assert!(futures::poll!(&mut read).is_pending());
                client.write_all(&[value]).unwrap();
                assert_eq!(read.await.unwrap(), value);
            });
        }
    }
}
