//! A pair of connected sockets inside one process.

use super::Socket;
use coravel_runtime::simulator::{RoundTrips, SimulatedSocket};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

const PIPE_CAPACITY: usize = 64 << 10;

#[derive(Default)]
struct Pipe {
    bytes: VecDeque<u8>,
    is_closed: bool,
    read_waker: Option<Waker>,
    write_waker: Option<Waker>,
}

impl Pipe {
    fn wake_tasks(&mut self) {
        let wakers = [self.read_waker.take(), self.write_waker.take()];
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}

struct MemorySocket {
    input: Arc<Mutex<Pipe>>,
    output: Arc<Mutex<Pipe>>,
}

pub(crate) fn create_socket_pair() -> [Socket; 2] {
    let pipes: [Arc<Mutex<Pipe>>; 2] = Default::default();
    [0, 1].map(|index| {
        let (input, output) = (pipes[index].clone(), pipes[1 - index].clone());
        Socket::Simulated(Box::new(MemorySocket { input, output }))
    })
}

impl SimulatedSocket for MemorySocket {
    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut pipe = self.input.lock();
        if pipe.bytes.is_empty() && !pipe.is_closed {
            return Err(ErrorKind::WouldBlock.into());
        }
        pipe.wake_tasks();
        // A short read must mean that the pipe is empty, also if its bytes wrap around.
        let size = pipe.bytes.read(buffer)?;
        Ok(size + pipe.bytes.read(&mut buffer[size..])?)
    }

    fn write_slices(&self, slices: &[IoSlice]) -> io::Result<usize> {
        let mut pipe = self.output.lock();
        let initial_size = pipe.bytes.len();
        if pipe.is_closed {
            return Err(ErrorKind::BrokenPipe.into());
        } else if initial_size == PIPE_CAPACITY {
            return Err(ErrorKind::WouldBlock.into());
        }
        for slice in slices {
            let size = slice.len().min(PIPE_CAPACITY - pipe.bytes.len());
            pipe.bytes.extend(&slice[..size]);
        }
        pipe.wake_tasks();
        Ok(pipe.bytes.len() - initial_size)
    }

    fn poll_readable(&self, context: &mut Context) -> Poll<()> {
        let mut pipe = self.input.lock();
        if pipe.is_closed || !pipe.bytes.is_empty() {
            return Poll::Ready(());
        }
        pipe.read_waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn poll_writable(&self, context: &mut Context) -> Poll<()> {
        let mut pipe = self.output.lock();
        if pipe.is_closed || pipe.bytes.len() < PIPE_CAPACITY {
            return Poll::Ready(());
        }
        pipe.write_waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn has_unread_input(&self) -> bool {
        !self.input.lock().bytes.is_empty()
    }

    fn read_round_trips(&self) -> RoundTrips {
        RoundTrips::default()
    }

    fn is_waiting_for_link(&self) -> bool {
        false
    }

    fn set_max_pacing_rate(&self, _: Option<u64>) {}

    fn shut_down(&self) {
        for pipe in [&self.input, &self.output] {
            let mut pipe = pipe.lock();
            pipe.is_closed = true;
            pipe.wake_tasks();
        }
    }
}

impl Drop for MemorySocket {
    fn drop(&mut self) {
        self.shut_down();
    }
}
