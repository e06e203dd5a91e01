//! Decides which task reads a connection's socket.
//!
//! The driver reads, unless the consumer of the connection's only stream holds the read lease.
//! The consumer then handles each message on the thread that decrypted it, without a wakeup, and
//! what it has not asked for yet stays in the kernel. While it works, the socket is muted:
//! otherwise every arriving packet would wake the runtime's polling thread for nothing.

use super::Connection;
use super::record_reader::RecordReader;
use crate::frame::StreamId;
use crate::socket::RegisteredSocket;
use crate::tls::Opener;
use crate::{ConnectionError, TransportError};
use coravel_runtime::{Buffer, CpuClass};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use tokio::sync::Notify;
use tokio::time::Instant;

pub(super) struct Reader {
    records: RecordReader,
    /// Notified when a suspect connection becomes responsive again.
    pool_changes: Option<Arc<Notify>>,
    /// The first failure of a read, with which the driver closes the connection.
    pub error: Option<ConnectionError>,
    /// Whether the socket's readiness ignores input. Only a consumer with the lease sets this.
    is_muted: bool,
}

impl Connection {
    pub fn poll_message(
        &self,
        id: StreamId,
        context: &mut Context<'_>,
    ) -> Poll<Result<Buffer, TransportError>> {
        loop {
            let mut state = self.state.lock();
            if let Poll::Ready(result) = state.poll_message(id, context) {
                let has_credit_frame = state.is_bulk_stream(id) && state.has_staged_frames();
                drop(state);
                if has_credit_frame {
                    self.write_frames_now();
                }
                return Poll::Ready(result);
            }
            let Some(socket) = self.registration.get().filter(|_| state.can_lease()) else {
                return Poll::Pending;
            };
            drop(state);
            ready!(self.poll_leased_read(id, socket, context));
        }
    }

    /// Reads once. A socket has one waker for reading, so the lease is checked and the waker is
    /// set under the reader's lock, here and in the driver.
    fn poll_leased_read(
        &self,
        id: StreamId,
        socket: &RegisteredSocket,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        let (mut reader, now) = (self.reader.lock(), Instant::now());
        if reader.error.is_some() || !self.state.lock().renew_lease(now) {
            return Poll::Pending;
        }
        // A muted socket counts as ready, because its readiness is cleared only when it is unmuted.
        let readiness = ready!(socket.poll_read_ready(context));
        self.state.lock().clear_stream_waker(id);
        let result = readiness.map_err(Into::into).and_then(|mut readiness| {
            if reader.read_socket(self, now)? || self.state.lock().has_message(id) {
                reader.mute_socket(self)?;
            } else {
                readiness.clear_ready();
                reader.unmute_socket(self)?;
            }
            Ok(())
        });
        if let Err(error) = result {
            reader.error = Some(error);
            self.state.lock().end_lease();
        }
        Poll::Ready(())
    }
}

impl Reader {
    pub fn new(opener: Opener, pool_changes: Option<Arc<Notify>>) -> Self {
        Self {
            records: RecordReader::new(opener),
            pool_changes,
            error: None,
            is_muted: false,
        }
    }

    /// Call before waiting for the socket's readiness.
    pub fn unmute_socket(&mut self, connection: &Connection) -> io::Result<()> {
        if std::mem::take(&mut self.is_muted) {
            connection.socket.set_wakeup_threshold(1)?;
        }
        Ok(())
    }

    /// Does nothing in a lower class, whose keepalive task must notice a `Ping` while its driver starves.
    fn mute_socket(&mut self, connection: &Connection) -> io::Result<()> {
        if connection.class == CpuClass::Read && !std::mem::replace(&mut self.is_muted, true) {
            // A larger threshold would grow the receive buffer.
            let size = connection.receive_buffer_size.load(Ordering::Relaxed);
            connection.socket.set_wakeup_threshold(size.max(1))?;
        }
        Ok(())
    }

    /// Returns whether the socket may hold more data. An error is permanent: a consumer can read
    /// before the driver closes the connection, and must not continue after a rejected record.
    pub fn read_socket(
        &mut self,
        connection: &Connection,
        now: Instant,
    ) -> Result<bool, ConnectionError> {
        if let Some(error) = &self.error {
            return Err(error.clone());
        }
        let result = self.read_records(connection, now);
        result.inspect_err(|error| self.error = Some(error.clone()))
    }

    fn read_records(
        &mut self,
        connection: &Connection,
        now: Instant,
    ) -> Result<bool, ConnectionError> {
        let was_in_large_record = self.records.is_in_large_record();
        let may_have_input = self.read_once(connection, now)?;
        if may_have_input && !was_in_large_record && self.records.is_in_large_record() {
            // The first read only found the record's destination.
            return self.read_once(connection, now);
        }
        Ok(may_have_input)
    }

    fn read_once(
        &mut self,
        connection: &Connection,
        now: Instant,
    ) -> Result<bool, ConnectionError> {
        let input = match self.records.read_input(&connection.socket) {
            Ok(input) if input.size == 0 => return Err(ConnectionError::ClosedByPeer),
            Ok(input) => input,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(true),
            Err(error) => return Err(error.into()),
        };
        let was_suspect = {
            let mut state = connection.state.lock();
            let was_suspect = state.is_suspect(now);
            state.record_input(input.size, now);
            was_suspect
        };
        let is_full = input.is_full;
        let result = self.records.handle_input(input, &connection.state, now);
        if let Some(changes) = self.pool_changes.as_ref().filter(|_| was_suspect) {
            changes.notify_waiters();
        }
        connection.report_probe(now);
        result.map(|()| is_full)
    }
}
