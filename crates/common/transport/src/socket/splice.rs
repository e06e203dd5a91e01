//! Sends user pages to a TCP socket by reference, through a pipe (journal/zero-copy-sends.md).

use parking_lot::Mutex;
use rustix::pipe::{self, IoSliceRaw, PipeFlags, SpliceFlags};
use std::fs::File;
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::LazyLock;

/// Holds the pages of the largest chunk.
const PIPE_SIZE: usize = 512 << 10;
/// A user's pipes may hold 64 MiB by default.
const MAX_FREE_PIPE_COUNT: usize = 16;

/// Every pipe here is empty.
static FREE_PIPES: Mutex<Vec<Pipe>> = Mutex::new(Vec::new());
/// Takes what a socket has refused. `None` if this process cannot splice.
static NULL_DEVICE: LazyLock<Option<File>> = LazyLock::new(|| {
    let probe_support = || {
        let (device, pipe) = (
            File::options().write(true).open("/dev/null")?,
            Pipe::create()?,
        );
        let size = pipe.add_pages(&[0])?;
        pipe.move_pages(&device, size)?;
        Ok::<_, io::Error>(device)
    };
    let log_error =
        |error: &_| tracing::info!(%error, "cannot use vmsplice, so sends copy their data");
    probe_support().inspect_err(log_error).ok()
});

struct Pipe {
    reader: OwnedFd,
    writer: OwnedFd,
}

impl Pipe {
    fn create() -> io::Result<Self> {
        let (reader, writer) = pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        pipe::fcntl_setpipe_size(&writer, PIPE_SIZE)?;
        Ok(Self { reader, writer })
    }

    #[allow(unsafe_code)]
    fn add_pages(&self, bytes: &[u8]) -> io::Result<usize> {
        let slices = [IoSliceRaw::from_slice(bytes)];
        // SAFETY: with a pipe's write end the kernel only reads `bytes`, and it takes its own
        // references to their pages.
        Ok(unsafe { pipe::vmsplice(&self.writer, &slices, SpliceFlags::NONBLOCK) }?)
    }

    fn move_pages(&self, destination: impl AsFd, size: usize) -> io::Result<usize> {
        let flags = SpliceFlags::NONBLOCK;
        Ok(pipe::splice(
            &self.reader,
            None,
            destination,
            None,
            size,
            flags,
        )?)
    }
}

pub(super) fn is_splice_supported() -> bool {
    NULL_DEVICE.is_some()
}

/// Like `write`, but the kernel reads the accepted bytes at any time until the peer's process has
/// read them. Copies them if no pipe is available.
pub(super) fn splice_bytes(mut socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let free_pipe = FREE_PIPES.lock().pop();
    let (Some(null_device), Ok(pipe)) = (&*NULL_DEVICE, free_pipe.map_or_else(Pipe::create, Ok))
    else {
        return socket.write(bytes);
    };
    let Ok(size) = pipe.add_pages(bytes) else {
        return socket.write(bytes);
    };
    let result = pipe.move_pages(socket, size);
    let unsent_size = size - result.as_ref().unwrap_or(&0);
    if unsent_size == 0 || pipe.move_pages(null_device, unsent_size).ok() == Some(unsent_size) {
        let mut free_pipes = FREE_PIPES.lock();
        if free_pipes.len() < MAX_FREE_PIPE_COUNT {
            free_pipes.push(pipe);
        }
    }
    result
}
