//! Frame headers. Only `Data` has a payload.

use crate::{AbortReason, ProtocolViolation};

pub const MAX_MESSAGE_SIZE: usize = 32 << 20;
pub(crate) const MAX_CHUNK_SIZE: usize = 312 << 10;
pub(crate) const HEADER_SIZE: usize = 17;
/// The opener's credit before the accepting end sets a window.
pub(crate) const INITIAL_WINDOW: u32 = 1 << 20;
/// Credit that a message uses beyond its size, so that empty messages are bounded too.
const MESSAGE_OVERHEAD: usize = 128;

pub(crate) fn compute_message_cost(size: usize) -> i64 {
    (size + MESSAGE_OVERHEAD) as i64
}

/// Chosen by the connection's dialer, in ascending order from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct StreamId(pub u64);

/// The part of a message that one `Data` frame carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Chunk {
    pub size: usize,
    /// Bytes of the message in later chunks.
    pub following_size: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    /// Holds the accepting end's initial credit.
    Open(StreamId, u32),
    Data(StreamId, Chunk),
    Credit(StreamId, u32),
    Close(StreamId, Option<AbortReason>),
    Ping,
    Pong,
    /// The number of large chunks that the sender has read since its previous receipt.
    Receipt(u32),
}

/// Indexed by the code of a `Close` frame.
const CLOSE_REASONS: [Option<AbortReason>; 5] = [
    None,
    Some(AbortReason::TimedOut),
    Some(AbortReason::Refused),
    Some(AbortReason::Truncated),
    Some(AbortReason::TooLarge),
];
const APPLICATION_CLOSE_CODE: u32 = CLOSE_REASONS.len() as u32;

impl Frame {
    pub fn encode_header(self) -> [u8; HEADER_SIZE] {
        let (kind, StreamId(id), first, second) = match self {
            Self::Open(id, window) => (1, id, window, 0),
            Self::Data(id, chunk) => (2, id, chunk.size as u32, chunk.following_size as u32),
            Self::Credit(id, increment) => (3, id, increment, 0),
            Self::Close(id, Some(AbortReason::Application(code))) => {
                (4, id, APPLICATION_CLOSE_CODE, code)
            }
            Self::Close(id, reason) => {
                let code = CLOSE_REASONS.iter().take_while(|known| **known != reason);
                (4, id, code.count() as u32, 0)
            }
            Self::Ping => (5, StreamId(0), 0, 0),
            Self::Pong => (6, StreamId(0), 0, 0),
            Self::Receipt(chunk_count) => (7, StreamId(0), chunk_count, 0),
        };
        let mut header = [kind; HEADER_SIZE];
        header[1..9].copy_from_slice(&id.to_be_bytes());
        header[9..13].copy_from_slice(&first.to_be_bytes());
        header[13..].copy_from_slice(&second.to_be_bytes());
        header
    }

    pub fn decode_header(header: [u8; HEADER_SIZE]) -> Result<Self, ProtocolViolation> {
        let [kind, id @ .., a0, a1, a2, a3, b0, b1, b2, b3] = header;
        let id = StreamId(u64::from_be_bytes(id));
        let first = u32::from_be_bytes([a0, a1, a2, a3]);
        let second = u32::from_be_bytes([b0, b1, b2, b3]);
        let frame = match (kind, id.0, first, second) {
            (1, 1.., window, 0) => Some(Self::Open(id, window)),
            (2, 1.., size, following_size) => Chunk::new(size as usize, following_size as usize)
                .map(|chunk| Self::Data(id, chunk)),
            (3, 1.., increment, 0) => Some(Self::Credit(id, increment)),
            (4, 1.., APPLICATION_CLOSE_CODE, code) => {
                Some(Self::Close(id, Some(AbortReason::Application(code))))
            }
            (4, 1.., code, 0) => CLOSE_REASONS
                .get(code as usize)
                .map(|reason| Self::Close(id, *reason)),
            (5, 0, 0, 0) => Some(Self::Ping),
            (6, 0, 0, 0) => Some(Self::Pong),
            (7, 0, chunk_count @ 1.., 0) => Some(Self::Receipt(chunk_count)),
            _ => None,
        };
        frame.ok_or(ProtocolViolation::InvalidHeader(header))
    }
}

impl Chunk {
    fn new(size: usize, following_size: usize) -> Option<Self> {
        let is_valid = size <= MAX_CHUNK_SIZE
            && following_size <= MAX_MESSAGE_SIZE - size
            && (size > 0 || following_size == 0);
        is_valid.then_some(Self {
            size,
            following_size,
        })
    }

    pub fn get_unsent_size(self) -> usize {
        self.size + self.following_size
    }
}
