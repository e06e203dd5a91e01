//! Encrypts and writes, and keeps what the socket has not taken yet.

use crate::tls::{Sealer, compute_sealed_size};
use crate::{Buffer, ConnectionError};
use rustls::AlertDescription;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use tokio::sync::OwnedSemaphorePermit;

pub(super) struct Writer {
    /// `None` after a failure or `close`; all later output is discarded.
    sealer: Option<Sealer>,
    /// At most one batch of staged frames from the driver, and one chunk.
    backlog: VecDeque<Output>,
}

struct Output {
    records: Buffer,
    written_size: usize,
    /// Released once the kernel has the whole chunk.
    _permit: Option<OwnedSemaphorePermit>,
}

impl Writer {
    pub fn new(sealer: Sealer) -> Self {
        Self {
            sealer: Some(sealer),
            backlog: VecDeque::new(),
        }
    }

    /// Encrypts `frames` and `payload` into separate records, which lets the receiver decrypt the
    /// payload directly into its message buffer.
    pub fn enqueue_output(
        &mut self,
        frames: &[u8],
        payload: &[u8],
        permit: Option<OwnedSemaphorePermit>,
    ) {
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
                self.backlog.push_back(Output {
                    records,
                    written_size: 0,
                    _permit: permit,
                });
            }
            Err(error) => {
                tracing::error!(%error, "cannot encrypt a TLS record");
                self.sealer = None;
            }
        }
    }

    /// Writes until the socket is full. Returns whether the backlog is empty.
    ///
    /// An error only shuts the socket down. The driver then delivers what the peer had already
    /// sent, such as a reply that explains the failure, before it closes the connection.
    pub fn write_backlog(&mut self, mut socket: &TcpStream) -> bool {
        while let Some(output) = self.backlog.front_mut() {
            match socket.write(&output.records[output.written_size..]) {
                Ok(size) => output.written_size += size,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(_) => {
                    self.sealer = None;
                    break;
                }
            }
            if output.written_size == output.records.len() {
                self.backlog.pop_front();
            }
        }
        if self.sealer.is_none() {
            self.backlog.clear();
            socket.shutdown(Shutdown::Both).ok();
        }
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
        self.backlog.clear();
    }
}
