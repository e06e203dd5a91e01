//! Passes lines to the one thread that writes them, so that a blocked log stops no other.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

const MAX_QUEUED_LINE_COUNT: usize = 4096;

enum Message {
    Line(Vec<u8>),
    /// The sender is dropped once every earlier line is written.
    Flush(SyncSender<()>),
}

pub(super) struct LogQueue {
    sender: SyncSender<Message>,
    dropped_count: AtomicU64,
}

pub(super) struct LogReceiver(Receiver<Message>);

impl LogQueue {
    pub fn new() -> (Self, LogReceiver) {
        let (sender, receiver) = sync_channel(MAX_QUEUED_LINE_COUNT);
        let dropped_count = AtomicU64::new(0);
        (
            Self {
                sender,
                dropped_count,
            },
            LogReceiver(receiver),
        )
    }

    /// Drops `line` if the queue is full.
    pub fn push_line(&self, line: Vec<u8>) {
        if self.sender.try_send(Message::Line(line)).is_err() {
            self.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn take_dropped_count(&self) -> u64 {
        self.dropped_count.swap(0, Ordering::Relaxed)
    }

    /// Waits at most `timeout` for the queued lines to be written, and not at all if the queue is full.
    pub fn flush_lines(&self, timeout: Duration) {
        let (sender, receiver) = sync_channel(0);
        let _ = self.sender.try_send(Message::Flush(sender));
        let _ = receiver.recv_timeout(timeout);
    }
}

/// The formatter writes each event with one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl LogReceiver {
    /// Writes lines to `output` until `deadline` has passed and the queue is empty.
    pub fn write_lines(&self, output: &mut impl Write, deadline: Instant) {
        let get_timeout = || deadline.saturating_duration_since(Instant::now());
        while let Ok(message) = self.0.recv_timeout(get_timeout()) {
            match message {
                // There is nowhere to report a failure, such as a full disk.
                Message::Line(line) => drop(output.write_all(&line)),
                Message::Flush(sender) => drop(sender),
            }
        }
    }
}

#[test]
fn full_queue_drops_and_counts_the_newest_lines() {
    let (queue, receiver) = LogQueue::new();
    (0..MAX_QUEUED_LINE_COUNT).for_each(|_| queue.push_line(b"a".to_vec()));
    (0..3).for_each(|_| queue.push_line(b"b".to_vec()));
    queue.flush_lines(Duration::MAX);
    let mut output = Vec::new();
    receiver.write_lines(&mut output, Instant::now());
    assert_eq!(output, [b'a'; MAX_QUEUED_LINE_COUNT]);
    assert_eq!([(); 2].map(|()| queue.take_dropped_count()), [3, 0]);
}
