//! Encrypts and writes, and keeps what the socket has not taken yet.

use crate::tls::{Sealer, compute_sealed_size};
use crate::{Buffer, ConnectionError};
use rustls::AlertDescription;
use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::net::{Shutdown, TcpStream};
use tokio::sync::OwnedSemaphorePermit;

/// Less output than this waits until the sending task yields, in case more follows.
const MIN_WRITE_SIZE: usize = 200_000;

const MAX_BACKLOG_LENGTH: usize = 16;

pub(super) struct Writer {
    /// `None` after a failure or `close`; all later output is discarded.
    sealer: Option<Sealer>,
    /// At most `MIN_WRITE_SIZE` bytes, one batch of staged frames and one chunk.
    backlog: VecDeque<Buffer>,
    /// The part of the first buffer that the socket has taken.
    written_size: usize,
    /// Held while the backlog is at least `MIN_WRITE_SIZE`.
    permit: Option<OwnedSemaphorePermit>,
}

impl Writer {
    pub fn new(sealer: Sealer) -> Self {
        Self {
            sealer: Some(sealer),
            backlog: VecDeque::new(),
            written_size: 0,
            permit: None,
        }
    }

    /// Encrypts `frames` and `payload` into separate records, which lets the receiver decrypt the
    /// payload directly into its message buffer.
    pub fn enqueue_output(&mut self, frames: &[u8], payload: &[u8]) {
        let Some(sealer) = &mut self.sealer else {
            return;
        };
        let capacity = compute_sealed_size(frames.len()) + compute_sealed_size(payload.len());
        let mut records = Buffer::allocate(capacity);
        let result = [frames, payload].into_iter().try_fold(0, |size, content| {
            (sealer.seal_data(content, &mut records[size..])).map(|added_size| size + added_size)
        });
        match result {
            Ok(size) => {
                records.truncate(size);
                self.backlog.push_back(records);
            }
            Err(error) => {
                tracing::error!(%error, "cannot encrypt a TLS record");
                self.sealer = None;
            }
        }
    }

    /// Returns whether the backlog is large enough to write, and too large to add to.
    pub fn is_backlog_full(&self) -> bool {
        let size: usize = self.backlog.iter().map(|records| records.len()).sum();
        size - self.written_size >= MIN_WRITE_SIZE || self.backlog.len() >= MAX_BACKLOG_LENGTH
    }

    /// Keeps `permit` until the backlog is empty.
    pub fn hold_permit(&mut self, permit: OwnedSemaphorePermit) {
        self.permit = Some(permit);
    }

    fn discard_written_bytes(&mut self, size: usize) {
        self.written_size += size;
        while let Some(records) = self
            .backlog
            .pop_front_if(|records| records.len() <= self.written_size)
        {
            self.written_size -= records.len();
        }
    }

    fn clear_backlog(&mut self) {
        (self.backlog, self.written_size, self.permit) = (VecDeque::new(), 0, None);
    }

    /// Writes until the socket is full. Returns whether the backlog is empty.
    ///
    /// An error only shuts the socket down. The driver then delivers what the peer had already
    /// sent, such as a reply that explains the failure, before it closes the connection.
    pub fn write_backlog(&mut self, mut socket: &TcpStream) -> bool {
        while !self.backlog.is_empty() && self.sealer.is_some() {
            let mut slices: Vec<_> = self
                .backlog
                .iter()
                .map(|records| IoSlice::new(records))
                .collect();
            slices[0].advance(self.written_size);
            match socket.write_vectored(&slices) {
                Ok(size) => self.discard_written_bytes(size),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(_) => self.sealer = None,
            }
        }
        if self.sealer.is_none() {
            socket.shutdown(Shutdown::Both).ok();
        }
        self.clear_backlog();
        true
    }

    /// Sends an alert for `cause` if the socket takes it at once, and discards the backlog.
    pub fn close(&mut self, mut socket: &TcpStream, cause: &ConnectionError) {
        let alert = match cause {
            ConnectionError::Revoked => AlertDescription::CertificateRevoked,
            ConnectionError::WrongPeer { .. } => AlertDescription::BadCertificate,
            ConnectionError::LimitExceeded { .. } => AlertDescription::AccessDenied,
            ConnectionError::Protocol(_) => AlertDescription::DecodeError,
            ConnectionError::Tls(rustls::Error::DecryptError) => AlertDescription::BadRecordMac,
            ConnectionError::Tls(_) => AlertDescription::UnexpectedMessage,
            _ => AlertDescription::CloseNotify,
        };
        if let Some(mut sealer) = self.sealer.take()
            && self.backlog.is_empty()
            && let Ok(record) = sealer.seal_alert(alert)
        {
            socket.write_all(&record).ok();
        }
        self.clear_backlog();
    }
}
