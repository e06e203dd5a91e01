//! TLS 1.3 record protection (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256, with key updates.
//!
//! From protocol version 3, a *large record* carries one chunk of more than 16 KiB. It takes the
//! traffic key and the next sequence number like any other record, and its header is its associated
//! data. It has a 32-bit length and no inner content type, so a buffer is sealed and opened in place.

use crate::ConnectionError;
use coravel_gcm::{GcmKey, Nonce, TAG_SIZE, Tag};
use parking_lot::Mutex;
use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub(super) const RECORD_HEADER_SIZE: usize = 5;
const MAX_CONTENT_SIZE: usize = 1 << 14;
const MAX_BODY_SIZE: usize = MAX_CONTENT_SIZE + 256;
/// The header, the inner content type and the tag.
const RECORD_OVERHEAD: usize = RECORD_HEADER_SIZE + 1 + TAG_SIZE;
/// RFC 8446, section 5.5, allows 2^24.5 full records under one AES-GCM key.
pub(super) const MAX_RECORDS_PER_KEY: u64 = 1 << 23;
/// The same limit for records of any size.
pub(super) const MAX_BYTES_PER_KEY: u64 = MAX_RECORDS_PER_KEY * MAX_CONTENT_SIZE as u64;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// The first byte of a large record. TLS assigns no such content type.
const LARGE_RECORD: u8 = 128;
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;
/// A KeyUpdate message that does not request an update in return.
const KEY_UPDATE_MESSAGE: [u8; 5] = [KEY_UPDATE, 0, 0, 1, 0];

/// A sequence number and the key that it belongs to.
type TrafficSecrets = (u64, ConnectionTrafficSecrets);

/// rustls's key schedule, for either end of a connection.
pub(super) trait KeySchedule: Send + 'static {
    fn update_send_key(&mut self) -> Result<TrafficSecrets, Error>;
    fn update_receive_key(&mut self) -> Result<TrafficSecrets, Error>;
}

impl<Side: Send + 'static> KeySchedule for KernelConnection<Side> {
    fn update_send_key(&mut self) -> Result<TrafficSecrets, Error> {
        self.update_tx_secret()
    }

    fn update_receive_key(&mut self) -> Result<TrafficSecrets, Error> {
        self.update_rx_secret()
    }
}

struct SharedKeys {
    schedule: Mutex<Box<dyn KeySchedule>>,
    is_update_requested: AtomicBool,
    /// Whether the handshake has negotiated large records.
    has_large_records: bool,
}

struct TrafficKey {
    key: GcmKey,
    iv: Nonce,
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): TrafficSecrets) -> Result<Self, Error> {
        let new_error = || Error::General("expected an AES-128-GCM traffic key".into());
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(new_error());
        };
        let key: &[u8; 16] = key.as_ref().try_into().map_err(|_| new_error())?;
        Ok(Self {
            key: GcmKey::new(key),
            iv: iv.as_ref().try_into().map_err(|_| new_error())?,
            sequence_number,
        })
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, counter_byte) in nonce[4..]
            .iter_mut()
            .zip(self.sequence_number.to_be_bytes())
        {
            *byte ^= counter_byte;
        }
        self.sequence_number += 1;
        nonce
    }
}

pub(super) fn create_record_layer(
    secrets: ExtractedSecrets,
    schedule: impl KeySchedule,
    has_large_records: bool,
) -> Result<(Sealer, Opener), Error> {
    let shared = Arc::new(SharedKeys {
        schedule: Mutex::new(Box::new(schedule)),
        is_update_requested: AtomicBool::new(false),
        has_large_records,
    });
    let sealer = Sealer {
        key: TrafficKey::new(secrets.tx)?,
        sealed_size: 0,
        shared: shared.clone(),
    };
    let key = TrafficKey::new(secrets.rx)?;
    Ok((sealer, Opener { key, shared }))
}

/// Returns an upper bound on the output of one `seal_data` or `seal_alert` call.
pub(crate) fn compute_sealed_size(content_size: usize) -> usize {
    let record_count = content_size.div_ceil(MAX_CONTENT_SIZE) + 1;
    content_size + KEY_UPDATE_MESSAGE.len() + record_count * RECORD_OVERHEAD
}

/// Encrypts outgoing records.
pub(crate) struct Sealer {
    key: TrafficKey,
    /// Bytes of content sealed under `key`.
    pub(super) sealed_size: u64,
    shared: Arc<SharedKeys>,
}

impl Sealer {
    /// Writes `content` as records at the start of `output`, and returns their size.
    pub fn seal_data(&mut self, content: &[u8], output: &mut [u8]) -> Result<usize, Error> {
        let mut size = 0;
        if self
            .shared
            .is_update_requested
            .swap(false, Ordering::Relaxed)
            || self.key.sequence_number >= MAX_RECORDS_PER_KEY
            || self.sealed_size >= MAX_BYTES_PER_KEY
        {
            size += self.seal_record(HANDSHAKE, &KEY_UPDATE_MESSAGE, output);
            self.key = TrafficKey::new(self.shared.schedule.lock().update_send_key()?)?;
            self.sealed_size = 0;
        }
        for fragment in content.chunks(MAX_CONTENT_SIZE) {
            size += self.seal_record(APPLICATION_DATA, fragment, &mut output[size..]);
        }
        Ok(size)
    }

    pub fn needs_large_record(&self, content_size: usize) -> bool {
        self.shared.has_large_records && content_size > MAX_CONTENT_SIZE
    }

    /// Fills `body` with the ciphertext of `content` and its tag. The `seal_data` call for the
    /// chunk's frame header must precede this, because only that updates the key.
    pub fn seal_large_record(&mut self, content: &[u8], body: &mut [u8]) -> LargeRecordHeader {
        let header = LargeRecordHeader::new(content.len());
        let nonce = self.take_nonce(content.len());
        self.key.key.seal_into(nonce, &header.0, content, &[], body);
        header
    }

    /// Like `seal_large_record`, but replaces `content` with its ciphertext.
    pub fn seal_large_record_in_place(&mut self, content: &mut [u8]) -> (LargeRecordHeader, Tag) {
        let header = LargeRecordHeader::new(content.len());
        let nonce = self.take_nonce(content.len());
        (
            header,
            self.key.key.seal_in_place(nonce, &header.0, content),
        )
    }

    fn take_nonce(&mut self, content_size: usize) -> Nonce {
        self.sealed_size += content_size as u64;
        self.key.take_nonce()
    }

    pub fn seal_alert(&mut self, alert: AlertDescription) -> Vec<u8> {
        let level = if alert == AlertDescription::CloseNotify {
            1
        } else {
            2
        };
        let mut record = vec![0; 2 + RECORD_OVERHEAD];
        self.seal_record(ALERT, &[level, alert.into()], &mut record);
        record
    }

    fn seal_record(&mut self, kind: u8, content: &[u8], output: &mut [u8]) -> usize {
        let record_size = content.len() + RECORD_OVERHEAD;
        let [high, low] = ((record_size - RECORD_HEADER_SIZE) as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        output[..RECORD_HEADER_SIZE].copy_from_slice(&header);
        let body = &mut output[RECORD_HEADER_SIZE..record_size];
        let nonce = self.take_nonce(content.len());
        self.key
            .key
            .seal_into(nonce, &header, content, &[kind], body);
        record_size
    }
}

#[cfg(test)]
impl Sealer {
    /// Returns the number of records sealed under the current key.
    pub(super) fn get_sequence_number(&self) -> u64 {
        self.key.sequence_number
    }
}

/// `LARGE_RECORD`, and the size of the ciphertext and the tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LargeRecordHeader(pub [u8; RECORD_HEADER_SIZE]);

impl LargeRecordHeader {
    pub const SIZE: usize = RECORD_HEADER_SIZE;

    pub fn new(content_size: usize) -> Self {
        let mut header = [LARGE_RECORD; RECORD_HEADER_SIZE];
        header[1..].copy_from_slice(&((content_size + TAG_SIZE) as u32).to_be_bytes());
        Self(header)
    }
}

/// One whole encrypted record.
pub(crate) struct Record<'a> {
    header: [u8; RECORD_HEADER_SIZE],
    body: &'a mut [u8],
}

impl Record<'_> {
    /// Returns the size of the content, the content type and any padding.
    pub fn get_plaintext_size(&self) -> usize {
        self.body.len() - TAG_SIZE
    }
}

pub(super) fn parse_body_size(header: &[u8; RECORD_HEADER_SIZE]) -> Result<usize, Error> {
    let [20..=APPLICATION_DATA, _, _, high, low] = *header else {
        return Err(InvalidMessage::InvalidContentType.into());
    };
    match usize::from(u16::from_be_bytes([high, low])) {
        size @ ..=MAX_BODY_SIZE => Ok(size),
        _ => Err(Error::PeerSentOversizedRecord),
    }
}

/// Removes the first record from `input`, if it is complete.
pub(crate) fn split_record<'a>(input: &mut &'a mut [u8]) -> Result<Option<Record<'a>>, Error> {
    let Some(&header) = input.first_chunk() else {
        return Ok(None);
    };
    let body_size = parse_body_size(&header)?;
    if header[0] != APPLICATION_DATA || body_size <= TAG_SIZE {
        return Err(Error::DecryptError);
    }
    if body_size > MAX_CONTENT_SIZE + 1 + TAG_SIZE {
        return Err(Error::PeerSentOversizedRecord);
    }
    let record = input.split_off_mut(..RECORD_HEADER_SIZE + body_size);
    Ok(record.map(|record| Record {
        header,
        body: &mut record[RECORD_HEADER_SIZE..],
    }))
}

/// Decrypts incoming records.
pub(crate) struct Opener {
    key: TrafficKey,
    shared: Arc<SharedKeys>,
}

impl Opener {
    /// Decrypts `record` into `output`, which has its plaintext size. Returns the number of bytes
    /// of application data at the start of `output`.
    pub fn open_into(
        &mut self,
        record: &Record<'_>,
        output: &mut [u8],
    ) -> Result<usize, ConnectionError> {
        let nonce = self.key.take_nonce();
        (self
            .key
            .key
            .open_into(nonce, &record.header, record.body, output))
        .map_err(|_| Error::DecryptError)?;
        self.handle_plaintext(output)
    }

    /// Decrypts `record` and returns its application data.
    pub fn open_in_place<'a>(&mut self, record: Record<'a>) -> Result<&'a [u8], ConnectionError> {
        let nonce = self.key.take_nonce();
        let plaintext = (self
            .key
            .key
            .open_in_place(nonce, &record.header, record.body))
        .map_err(|_| Error::DecryptError)?;
        let size = self.handle_plaintext(plaintext)?;
        Ok(&plaintext[..size])
    }

    /// Removes the header of a large record from `input`, if `input` starts with one, and returns
    /// whether it did. The record must hold `content_size` bytes, as the preceding frame announced.
    pub fn split_large_header(
        &self,
        input: &mut &mut [u8],
        content_size: usize,
    ) -> Result<bool, Error> {
        let Some(&header @ [LARGE_RECORD, ..]) = input.first_chunk::<RECORD_HEADER_SIZE>() else {
            return Ok(false);
        };
        if !self.shared.has_large_records
            || content_size <= MAX_CONTENT_SIZE
            || LargeRecordHeader(header) != LargeRecordHeader::new(content_size)
        {
            return Err(Error::DecryptError);
        }
        Ok(input.split_off_mut(..RECORD_HEADER_SIZE).is_some())
    }

    /// Decrypts `body`, the ciphertext and the tag of a large record, in place.
    pub fn open_large_record(&mut self, body: &mut [u8]) -> Result<(), Error> {
        let header = LargeRecordHeader::new(body.len() - TAG_SIZE);
        let nonce = self.key.take_nonce();
        let result = self.key.key.open_in_place(nonce, &header.0, body);
        result.map(drop).map_err(|_| Error::DecryptError)
    }

    /// Consumes the sequence number of a large record that is discarded without decryption.
    pub fn skip_large_record(&mut self) {
        self.key.take_nonce();
    }

    fn handle_plaintext(&mut self, plaintext: &[u8]) -> Result<usize, ConnectionError> {
        let size = plaintext.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        match (plaintext[size], &plaintext[..size]) {
            (APPLICATION_DATA, _) => Ok(size),
            (HANDSHAKE, [KEY_UPDATE, 0, 0, 1, request @ (0 | 1)]) => {
                self.key = TrafficKey::new(self.shared.schedule.lock().update_receive_key()?)?;
                (self.shared.is_update_requested).fetch_or(*request == 1, Ordering::Relaxed);
                Ok(0)
            }
            (HANDSHAKE, [NEW_SESSION_TICKET, ..]) => Ok(0),
            (ALERT, [_, 0]) => Err(ConnectionError::ClosedByPeer),
            (ALERT, [_, description]) => Err(Error::AlertReceived((*description).into()).into()),
            _ => Err(Error::from(InvalidMessage::InvalidContentType).into()),
        }
    }
}
