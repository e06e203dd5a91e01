//! Splits the decrypted byte stream into frames, wherever record boundaries fall.

use super::State;
use super::message::PartialMessage;
use crate::ConnectionError;
use crate::frame::{Frame, HEADER_SIZE, StreamId};
use coravel_gcm::TAG_SIZE;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Deframer {
    header: [u8; HEADER_SIZE],
    header_size: usize,
    payload: Option<Payload>,
}

/// The `Data` frame being received. Its message is filled here, without the state's lock.
struct Payload {
    stream: StreamId,
    missing_size: usize,
    /// `None` if the stream has ended at this end; the payload is then discarded.
    message: Option<PartialMessage>,
}

impl Deframer {
    /// Returns `size` bytes of message buffer, if `size - 1` bytes all belong to the current payload.
    pub fn get_payload_destination(&mut self, size: usize) -> Option<&mut [u8]> {
        let payload = self.payload.as_mut()?;
        let message = payload.message.as_mut()?;
        (size <= payload.missing_size + 1).then(|| &mut message.get_spare_bytes()[..size])
    }

    /// Returns the bytes that the current payload lacks, or 0 between payloads.
    pub fn get_missing_size(&self) -> usize {
        self.payload
            .as_ref()
            .map_or(0, |payload| payload.missing_size)
    }

    /// Returns message buffer for the rest of the payload and a tag, unless it is discarded.
    pub fn get_sealed_destination(&mut self) -> Option<&mut [u8]> {
        let payload = self.payload.as_mut()?;
        let message = payload.message.as_mut()?;
        Some(&mut message.get_spare_bytes()[..payload.missing_size + TAG_SIZE])
    }

    /// Accounts for `size` bytes that were written to the payload's destination.
    pub fn advance_payload(
        &mut self,
        size: usize,
        state: &Mutex<State>,
    ) -> Result<(), ConnectionError> {
        if let Some(payload) = &mut self.payload {
            payload.missing_size -= size;
            if let Some(message) = &mut payload.message {
                message.advance(size);
            }
        }
        match self.payload.take_if(|payload| payload.missing_size == 0) {
            Some(Payload {
                stream,
                message: Some(message),
                ..
            }) => state.lock().finish_chunk(stream, message),
            _ => Ok(()),
        }
    }

    pub fn handle_bytes(
        &mut self,
        mut bytes: &[u8],
        state: &Mutex<State>,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        while !bytes.is_empty() {
            let size = match &mut self.payload {
                Some(payload) => {
                    let size = payload.missing_size.min(bytes.len());
                    if let Some(message) = &mut payload.message {
                        message.get_spare_bytes()[..size].copy_from_slice(&bytes[..size]);
                    }
                    self.advance_payload(size, state)?;
                    size
                }
                None => self.handle_header_bytes(bytes, state, now)?,
            };
            bytes = &bytes[size..];
        }
        Ok(())
    }

    /// Returns the number of bytes used.
    fn handle_header_bytes(
        &mut self,
        bytes: &[u8],
        state: &Mutex<State>,
        now: Instant,
    ) -> Result<usize, ConnectionError> {
        let size = (HEADER_SIZE - self.header_size).min(bytes.len());
        self.header[self.header_size..][..size].copy_from_slice(&bytes[..size]);
        self.header_size = (self.header_size + size) % HEADER_SIZE;
        if self.header_size == 0 {
            let frame = Frame::decode_header(self.header)?;
            let message = state.lock().handle_frame(frame, now)?;
            if let Frame::Data(stream, chunk) = frame {
                self.payload = Some(Payload {
                    stream,
                    missing_size: chunk.size,
                    message,
                });
                self.advance_payload(0, state)?;
            }
        }
        Ok(size)
    }
}
