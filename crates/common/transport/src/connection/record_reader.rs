//! Reads records from a socket, decrypts them and passes their content to the deframer.
//!
//! The kernel copies a large record straight into its message buffer, where it is decrypted. The
//! same system call reads a little further, to learn the destination of the next one.

use super::State;
use super::deframer::Deframer;
use super::receipts::needs_receipt;
use crate::ConnectionError;
use crate::socket::Socket;
use crate::tls::{LargeRecordCipher, LargeRecordHeader, Opener, split_record};
use coravel_gcm::TAG_SIZE;
use coravel_runtime::Buffer;
use parking_lot::Mutex;
use std::io;
use tokio::time::Instant;

/// Holds a whole chunk. The buffer is taken from the pool for each read, and not kept.
const READ_SIZE: usize = 320 << 10;
/// Holds the frames between two large records. What it takes of the second one is copied.
const LOOKAHEAD_SIZE: usize = 768;

pub(super) struct RecordReader {
    opener: Opener,
    deframer: Deframer,
    /// The start of a record or of a large record's header, whose remainder has not arrived.
    partial_record: Vec<u8>,
    /// That of the current large record.
    cipher: Option<LargeRecordCipher>,
    /// The bytes that the body of the current large record lacks, or 0 if there is none.
    missing_body_size: usize,
    /// Set by a large record, and cleared when the lookahead is too short to reach another one.
    expects_large_record: bool,
}

/// The result of one system call.
pub(super) struct Input {
    /// The bytes that went to the body of the current large record.
    body_size: usize,
    /// The partial record of earlier reads, and the other bytes.
    records: Buffer,
    pub size: usize,
    /// Whether the socket may hold more data.
    pub is_full: bool,
}

impl RecordReader {
    pub fn new(opener: Opener) -> Self {
        Self {
            opener,
            deframer: Deframer::default(),
            partial_record: Vec::new(),
            cipher: None,
            missing_body_size: 0,
            expects_large_record: false,
        }
    }

    pub fn is_in_large_record(&self) -> bool {
        self.missing_body_size > 0
    }

    /// The caller must pass the result to `handle_input`.
    pub fn read_input(&mut self, socket: &Socket) -> io::Result<Input> {
        let start = self.partial_record.len();
        let body = self.deframer.get_sealed_destination().unwrap_or_default();
        let body_start = body.len().saturating_sub(self.missing_body_size);
        let body = &mut body[body_start..];
        let is_discarding = body.len() < self.missing_body_size;
        let mut records = Buffer::allocate(if self.expects_large_record && !is_discarding {
            start + LOOKAHEAD_SIZE
        } else {
            READ_SIZE
        });
        let size = socket.read_slices(body, &mut records[start..])?;
        let body_size = size.min(body.len());
        let records_size = start + size - body_size;
        let is_full = records_size == records.len();
        records[..start].copy_from_slice(&self.partial_record);
        records.truncate(records_size);
        Ok(Input {
            body_size,
            records,
            size,
            is_full,
        })
    }

    pub fn handle_input(
        &mut self,
        mut input: Input,
        state: &Mutex<State>,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        self.expects_large_record &= !input.is_full;
        self.advance_body(input.body_size, state)?;
        let mut bytes = &mut input.records[..];
        while !bytes.is_empty() {
            if self.is_in_large_record() {
                let part;
                (part, bytes) = bytes.split_at_mut(bytes.len().min(self.missing_body_size));
                if let Some(body) = self.deframer.get_sealed_destination() {
                    let start = body.len() - self.missing_body_size;
                    body[start..][..part.len()].copy_from_slice(part);
                }
                self.advance_body(part.len(), state)?;
            } else if let Some(header) = LargeRecordHeader::parse_prefix(bytes) {
                bytes = &mut bytes[LargeRecordHeader::SIZE..];
                let payload_size = self.deframer.get_missing_size();
                self.cipher = Some(self.opener.start_large_record(header, payload_size)?);
                self.missing_body_size = payload_size + TAG_SIZE;
                self.expects_large_record = true;
            } else if let Some(record) = split_record(&mut bytes)? {
                let plaintext_size = record.get_plaintext_size();
                if let Some(destination) = self.deframer.get_payload_destination(plaintext_size) {
                    let size = self.opener.open_into(&record, destination)?;
                    self.deframer.advance_payload(size, state)?;
                } else {
                    let content = self.opener.open_in_place(record)?;
                    self.deframer.handle_bytes(content, state, now)?;
                }
            } else {
                break;
            }
        }
        self.partial_record = bytes.to_vec();
        Ok(())
    }

    /// Accounts for `size` bytes of the current large record, and delivers it if it is complete.
    fn advance_body(&mut self, size: usize, state: &Mutex<State>) -> Result<(), ConnectionError> {
        self.missing_body_size -= size;
        let Some(cipher) = self.cipher.take_if(|_| self.missing_body_size == 0) else {
            return Ok(());
        };
        // The payload of a stream that has ended has no destination, and is not decrypted.
        if let Some(body) = self.deframer.get_sealed_destination() {
            cipher.open_in_place(body)?;
        }
        let payload_size = self.deframer.get_missing_size();
        if needs_receipt(payload_size) {
            state.lock().record_read_chunk();
        }
        self.deframer.advance_payload(payload_size, state)
    }
}
