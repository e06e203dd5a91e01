//! The crate's errors.

use crate::MAX_MESSAGE_SIZE;
use crate::dialer::REVOKED_ALERT;
use coravel_types::{Identity, tagged::DecodeError};
use std::{io, sync::Arc, time::Duration};

/// The failure of one stream.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    /// The peer received nothing of the stream.
    #[error("cannot connect to {peer} at {address}: {cause}")]
    Connect {
        peer: Identity,
        address: String,
        cause: ConnectionError,
    },
    /// The peer is paused, partitioned or powered off.
    #[error("{peer} sent nothing for {timeout:?}")]
    PeerSilent { peer: Identity, timeout: Duration },
    #[error("the connection to {peer} ended: {cause}")]
    ConnectionLost {
        peer: Identity,
        cause: ConnectionError,
    },
    /// The peer dropped its end of the stream.
    #[error("{peer} closed the stream")]
    StreamClosed { peer: Identity },
    #[error("the stream to {peer} was aborted: {reason}")]
    StreamAborted { peer: Identity, reason: AbortReason },
    #[error("{peer} is revoked")]
    Revoked { peer: Identity },
    #[error("message size must be at most {MAX_MESSAGE_SIZE} bytes, got {size}")]
    MessageTooLarge { size: usize },
    #[error("cannot decode a message of {size} bytes from {peer}: {error}")]
    Decode {
        peer: Identity,
        size: usize,
        error: Arc<DecodeError>,
    },
    #[error("cannot use the credentials: {reason}")]
    InvalidCredentials { reason: String },
}

impl TransportError {
    /// Returns whether the peer has refused this process as revoked.
    pub fn is_own_revocation(&self) -> bool {
        let (Self::Connect { cause, .. } | Self::ConnectionLost { cause, .. }) = self else {
            return false;
        };
        matches!(cause, ConnectionError::Tls(error) if *error == REVOKED_ALERT)
    }
}

/// Why a stream ended before either end had finished with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AbortReason {
    #[error("the peer's silence timeout expired")]
    TimedOut,
    #[error("the connection or the caller's party is at its stream limit")]
    Refused,
    #[error("a send was cancelled in the middle of a message")]
    Truncated,
    #[error("a message exceeds the receiver's size limit for this role and request")]
    TooLarge,
    #[error("the application gave code {0}")]
    Application(u32),
}

/// The failure of a whole connection.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("{0}")]
    Io(Arc<io::Error>),
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    #[error("protocol violation: {0}")]
    Protocol(#[from] ProtocolViolation),
    #[error("the certificate at that address is for {actual}")]
    WrongPeer { actual: Identity },
    #[error("the peer is revoked")]
    Revoked,
    #[error("a certificate of its handshake has expired")]
    Expired,
    #[error("the handshake did not finish within {0:?}")]
    HandshakeTimeout(Duration),
    #[error("the limit of {limit} {resource} is exceeded")]
    LimitExceeded {
        resource: &'static str,
        limit: usize,
    },
    #[error("the peer exceeds its share of the memory for unread messages")]
    BufferQuotaExceeded,
    #[error("closed by the peer")]
    ClosedByPeer,
    #[error("closed by this process")]
    ClosedLocally,
}

impl From<io::Error> for ConnectionError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::ClosedByPeer,
            _ => Self::Io(Arc::new(error)),
        }
    }
}

/// A frame that no correct peer sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolViolation {
    #[error("invalid frame header {0:02x?}")]
    InvalidHeader([u8; crate::frame::HEADER_SIZE]),
    #[error("stream {0} was opened out of order or by the accepting end")]
    UnexpectedOpen(u64),
    #[error("stream {0} started a message without credit")]
    CreditExceeded(u64),
    #[error("the chunk sizes of a message on stream {0} are inconsistent")]
    InconsistentChunk(u64),
    #[error("stream {0} continued after its Close frame")]
    DataAfterClose(u64),
    #[error("a receipt for {0} chunks exceeds those that await one")]
    UnexpectedReceipt(u32),
}
