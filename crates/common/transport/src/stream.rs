//! One end of a stream of messages.

use crate::connection::{Connection, Payload};
use crate::frame::{Chunk, INITIAL_WINDOW, MAX_CHUNK_SIZE, StreamId};
use crate::{AbortReason, MAX_MESSAGE_SIZE, TransportError};
use coravel_runtime::{Buffer, CpuClass, Priority};
use coravel_types::tagged::{Tagged, decode_value, encode_value};
use coravel_types::{Identity, WorkClass};
use minicbor::Encode;
use std::{fmt, future::poll_fn, sync::Arc, time::Duration};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

/// A receive window that covers the largest projection, so that its sender never waits for credit.
pub const BULK_WINDOW: u32 = 4608 << 10;
/// A stream of this many bytes should set `is_bulk`. Smaller ones gain more by sharing system calls.
pub const MIN_BULK_SIZE: usize = 256 << 10;
/// A message up to this size is copied, and written together with other small frames.
const MAX_STAGED_MESSAGE_SIZE: usize = 8 << 10;
/// The chunk size of a message that needs several.
const CHUNK_SIZE: usize = 256 << 10;
/// Bytes sent per unit of tokio's cooperative budget, which is 128 units between yields.
const BYTES_PER_BUDGET_UNIT: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamOptions {
    /// Selects the connections and threads, and the stream's rank at this process's link.
    pub class: WorkClass,
    /// Set for a stream of large messages. It takes an idle connection if there is one, and the task
    /// that receives from it then reads the socket itself.
    pub is_bulk: bool,
    /// Asks the peer to serve a small upload on its serial thread, which takes less CPU time.
    pub prefers_serial_thread: bool,
    /// The peer may start a message while fewer bytes than this are in transit or unread.
    pub receive_window: u32,
    /// The stream fails with `PeerSilent` when the peer's process sends nothing at all for this
    /// long. It does not limit the time that a responsive peer takes to reply.
    pub silence_timeout: Duration,
    /// A larger message from the peer aborts the stream before any of it is buffered.
    pub max_message_size: usize,
}

/// An accepted stream starts with the default window and timeout.
impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            class: WorkClass::Read,
            is_bulk: false,
            prefers_serial_thread: false,
            receive_window: INITIAL_WINDOW,
            silence_timeout: Duration::from_secs(10),
            max_message_size: MAX_MESSAGE_SIZE,
        }
    }
}

impl StreamOptions {
    /// A small upload takes less CPU time than its move to the upload threads would save.
    pub(crate) fn select_connection_class(&self) -> ConnectionClass {
        match self.class {
            WorkClass::Upload if !self.is_bulk && self.prefers_serial_thread => {
                ConnectionClass::Serial
            }
            WorkClass::Upload if !self.is_bulk => ConnectionClass::Parallel(CpuClass::Read),
            class => ConnectionClass::Parallel(class.into()),
        }
    }
}

/// The threads that serve a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ConnectionClass {
    Parallel(CpuClass),
    /// The read class, of which the acceptor uses only `Executors::get_serial_handle`.
    Serial,
}

impl From<ConnectionClass> for CpuClass {
    fn from(class: ConnectionClass) -> Self {
        match class {
            ConnectionClass::Parallel(class) => class,
            ConnectionClass::Serial => Self::Read,
        }
    }
}

/// An ordered, bidirectional sequence of whole messages.
///
/// Dropping a stream ends it without closing the connection: the peer still receives what was
/// sent, then `None`, and its sends fail.
pub struct Stream {
    connection: Arc<Connection>,
    id: StreamId,
    class: WorkClass,
    opened_at: Instant,
}

impl Stream {
    pub(crate) fn new(connection: Arc<Connection>, id: StreamId, opened_at: Instant) -> Self {
        Self {
            class: match connection.class {
                CpuClass::Read => WorkClass::Read,
                CpuClass::Upload => WorkClass::Upload,
                CpuClass::Background => WorkClass::Repair,
            },
            connection,
            id,
            opened_at,
        }
    }

    pub fn get_peer(&self) -> Identity {
        self.connection.peer
    }

    /// Returns the key of the peer's own certificate.
    pub fn get_peer_key(&self) -> Option<coravel_types::PublicKey> {
        self.connection.peer_keys.first().copied()
    }

    pub fn get_priority(&self) -> Priority {
        match self.connection.class {
            CpuClass::Read | CpuClass::Upload => Priority::Foreground,
            CpuClass::Background => Priority::Background,
        }
    }

    /// An accepted stream starts as `Read`, `Upload` or `Repair`, by the class of its connection.
    pub fn get_class(&self) -> WorkClass {
        self.class
    }

    /// Applies to what this end sends. The stream keeps its connection and priority.
    pub fn set_class(&mut self, class: WorkClass) {
        self.class = class;
    }

    /// Returns the time since the connection last received anything, or since the stream opened
    /// if that is later. A responsive peer keeps it near or below a fifth of the silence timeout.
    pub fn get_peer_silence(&self) -> Duration {
        self.connection.get_silence_start(self.opened_at).elapsed()
    }

    /// A smaller window takes effect once the peer has used the credit that it already has.
    pub fn set_receive_window(&mut self, window: u32) {
        self.connection
            .state
            .lock()
            .set_receive_window(self.id, window);
    }

    /// Restarts the timeout.
    pub fn set_silence_timeout(&mut self, timeout: Duration) {
        self.connection
            .state
            .lock()
            .set_silence_timeout(self.id, timeout, Instant::now());
    }

    /// Waits for credit and sends one message. If the future is dropped between two chunks of a
    /// large message, the stream is aborted; the peer never sees part of a message.
    pub async fn send_bytes(&mut self, message: &[u8]) -> Result<(), TransportError> {
        self.send_payload(Payload::Borrowed(message)).await
    }

    /// Like `send_bytes`, but a message of 16 to 312 KiB that is not spliced is encrypted in place.
    pub async fn send_buffer(&mut self, message: Buffer) -> Result<(), TransportError> {
        self.send_payload(Payload::Owned(message)).await
    }

    /// Completes when the peer accepts another message, so that the caller need not hold one
    /// meanwhile. Cancel-safe.
    pub async fn wait_for_credit(&self) -> Result<(), TransportError> {
        poll_fn(|context| {
            let mut state = self.connection.state.lock();
            state.abort_truncated_stream(self.id);
            state.poll_credit(self.id, context)
        })
        .await
    }

    /// One call may run beside one of `receive_buffer`.
    pub(crate) async fn send_payload(&self, message: Payload<'_>) -> Result<(), TransportError> {
        let size = message.len();
        if size > MAX_MESSAGE_SIZE {
            return Err(TransportError::MessageTooLarge { size });
        }
        let (id, state) = (self.id, &self.connection.state);
        for _ in 0..=size.min(MAX_CHUNK_SIZE) / BYTES_PER_BUDGET_UNIT {
            tokio::task::coop::consume_budget().await;
        }
        self.wait_for_credit().await?;
        if size <= MAX_STAGED_MESSAGE_SIZE && state.lock().stage_message(id, &message)? {
            // The woken driver may wait on this thread until the reading task yields, which it does
            // only when its earlier streams are empty.
            if self.class == WorkClass::Read && state.lock().is_bulk_stream(id) {
                self.connection.write_frames_now();
            }
            return Ok(());
        }
        if size <= MAX_CHUNK_SIZE {
            return self.send_chunk(message, 0).await;
        }
        let mut unsent = &message[..];
        while unsent.len() > MAX_CHUNK_SIZE {
            let (payload, following) = unsent.split_at(CHUNK_SIZE);
            self.send_chunk(Payload::Borrowed(payload), following.len())
                .await?;
            unsent = following;
            tokio::task::yield_now().await;
        }
        self.send_chunk(Payload::Borrowed(unsent), 0).await
    }

    async fn send_chunk(
        &self,
        payload: Payload<'_>,
        following_size: usize,
    ) -> Result<(), TransportError> {
        let chunk = Chunk {
            size: payload.len(),
            following_size,
        };
        self.connection
            .link
            .outbound_gate
            .wait_for_turn(self.class, payload.len())
            .await;
        let permit = self.acquire_write_permit().await?;
        self.connection
            .write_chunk(permit, self.class, payload, |state| {
                state.stage_chunk_header(self.id, chunk)
            })
    }

    async fn acquire_write_permit(&self) -> Result<OwnedSemaphorePermit, TransportError> {
        let end = poll_fn(|context| self.connection.state.lock().poll_end(self.id, context));
        tokio::select! {
            biased;
            Ok(permit) = self.connection.write_permit.clone().acquire_owned() => Ok(permit),
            error = end => Err(error),
        }
    }

    /// Returns the next message, or `None` once the peer has dropped the stream. Cancel-safe.
    pub async fn receive_bytes(&mut self) -> Result<Option<Buffer>, TransportError> {
        match self.receive_buffer().await {
            Err(TransportError::StreamClosed { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    pub(crate) async fn receive_buffer(&self) -> Result<Buffer, TransportError> {
        let message = poll_fn(|context| self.connection.poll_message(self.id, context));
        tokio::task::coop::cooperative(message).await
    }

    /// Sends `message` in its tagged encoding.
    pub async fn send_message<T: Encode<()> + ?Sized>(
        &mut self,
        message: &T,
    ) -> Result<(), TransportError> {
        self.send_bytes(&encode_value(message)).await
    }

    /// Decodes the next message. The end of the stream is `StreamClosed`. Cancel-safe.
    pub async fn receive_message<T: Tagged>(&mut self) -> Result<T, TransportError> {
        let buffer = self.receive_buffer().await?;
        decode_value(&buffer).map_err(|error| TransportError::Decode {
            peer: self.get_peer(),
            size: buffer.len(),
            error: Arc::new(error),
        })
    }

    /// Completes when either end drops the stream, or the peer goes silent or disconnects.
    /// Messages may still be waiting to be received.
    pub fn wait_until_closed(&self) -> impl Future<Output = ()> + Send + use<> {
        let token = self.connection.state.lock().get_end_token(self.id);
        token.cancelled_owned()
    }

    /// Like `wait_until_closed`, but never completes if the peer ended the stream regularly.
    pub async fn wait_until_failed(&self) -> TransportError {
        let end = poll_fn(|context| self.connection.state.lock().poll_end(self.id, context));
        match end.await {
            TransportError::StreamClosed { .. } => std::future::pending().await,
            error => error,
        }
    }

    /// Fails the stream at both ends with `AbortReason::Application(code)`. Needs no credit.
    pub fn abort_stream(&mut self, code: u32) {
        self.connection
            .state
            .lock()
            .abort_stream(self.id, AbortReason::Application(code));
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.connection
            .state
            .lock()
            .remove_stream(self.id, Instant::now());
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Stream({} with {})", self.id.0, self.get_peer())
    }
}
