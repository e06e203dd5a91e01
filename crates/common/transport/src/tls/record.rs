//! TLS 1.3 record protection (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256, with key updates.
//!
//! From protocol version 3, each direction takes two generations of TLS's key schedule at a time:
//! one for these records, and the next one for large records. Both share one sequence number.

use super::large_record::{LargeRecordCipher, LargeRecordHeader};
use crate::ConnectionError;
use coravel_gcm::{GcmKey, Nonce, TAG_SIZE};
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
}

struct KeyMaterial {
    key: [u8; 16],
    iv: Nonce,
}

impl KeyMaterial {
    fn new(secrets: ConnectionTrafficSecrets) -> Result<Self, Error> {
        let new_error = || Error::General("expected an AES-128-GCM traffic key".into());
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(new_error());
        };
        Ok(Self {
            key: key.as_ref().try_into().map_err(|_| new_error())?,
            iv: iv.as_ref().try_into().map_err(|_| new_error())?,
        })
    }
}

/// The keys of one direction.
struct TrafficKey {
    key: GcmKey,
    iv: Nonce,
    /// `None` unless the handshake has negotiated large records.
    large_record_key: Option<KeyMaterial>,
    sequence_number: u64,
}

impl TrafficKey {
    /// `advance_schedule` returns the generation after `secrets`.
    fn new(
        (sequence_number, secrets): TrafficSecrets,
        has_large_records: bool,
        advance_schedule: impl FnOnce() -> Result<TrafficSecrets, Error>,
    ) -> Result<Self, Error> {
        let KeyMaterial { key, iv } = KeyMaterial::new(secrets)?;
        let large_record_key = has_large_records.then(|| KeyMaterial::new(advance_schedule()?.1));
        Ok(Self {
            key: GcmKey::new(&key),
            iv,
            large_record_key: large_record_key.transpose()?,
            sequence_number,
        })
    }

    fn update_keys(
        &mut self,
        mut advance_schedule: impl FnMut() -> Result<TrafficSecrets, Error>,
    ) -> Result<(), Error> {
        let has_large_records = self.large_record_key.is_some();
        *self = Self::new(advance_schedule()?, has_large_records, advance_schedule)?;
        Ok(())
    }

    fn take_nonce(&mut self) -> Nonce {
        self.sequence_number += 1;
        compute_nonce(self.iv, self.sequence_number - 1)
    }

    /// Returns `None`, and takes no sequence number, unless the content may be a large record.
    fn take_large_record_cipher(&mut self, content_size: usize) -> Option<LargeRecordCipher> {
        let material = self.large_record_key.as_ref();
        let KeyMaterial { key, iv } = material.filter(|_| content_size > MAX_CONTENT_SIZE)?;
        let nonce = compute_nonce(*iv, self.sequence_number);
        self.sequence_number += 1;
        Some(LargeRecordCipher::new(key, nonce))
    }
}

fn compute_nonce(mut iv: Nonce, sequence_number: u64) -> Nonce {
    for (byte, counter_byte) in iv[4..].iter_mut().zip(sequence_number.to_be_bytes()) {
        *byte ^= counter_byte;
    }
    iv
}

pub(super) fn create_record_layer(
    secrets: ExtractedSecrets,
    mut schedule: impl KeySchedule,
    has_large_records: bool,
) -> Result<(Sealer, Opener), Error> {
    let send_key = TrafficKey::new(secrets.tx, has_large_records, || schedule.update_send_key())?;
    let key = TrafficKey::new(secrets.rx, has_large_records, || {
        schedule.update_receive_key()
    })?;
    let shared = Arc::new(SharedKeys {
        schedule: Mutex::new(Box::new(schedule)),
        is_update_requested: AtomicBool::new(false),
    });
    let sealer = Sealer {
        key: send_key,
        sealed_size: 0,
        shared: shared.clone(),
    };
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
            self.key
                .update_keys(|| self.shared.schedule.lock().update_send_key())?;
            self.sealed_size = 0;
        }
        for fragment in content.chunks(MAX_CONTENT_SIZE) {
            size += self.seal_record(APPLICATION_DATA, fragment, &mut output[size..]);
        }
        Ok(size)
    }

    pub fn needs_large_record(&self, content_size: usize) -> bool {
        self.key.large_record_key.is_some() && content_size > MAX_CONTENT_SIZE
    }

    /// Returns the cipher of the next record. Panics unless `needs_large_record` holds. The
    /// `seal_data` call for the chunk's frame must precede this, because only that updates the keys.
    pub fn start_large_record(&mut self, content_size: usize) -> LargeRecordCipher {
        self.sealed_size += content_size as u64;
        let cipher = self.key.take_large_record_cipher(content_size);
        cipher.expect("the caller has checked needs_large_record")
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
        self.sealed_size += content.len() as u64;
        let nonce = self.key.take_nonce();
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
        self.key
            .key
            .open_into(nonce, &record.header, record.body, output)
            .map_err(|_| Error::DecryptError)?;
        self.handle_plaintext(output)
    }

    /// Decrypts `record` and returns its application data.
    pub fn open_in_place<'a>(&mut self, record: Record<'a>) -> Result<&'a [u8], ConnectionError> {
        let nonce = self.key.take_nonce();
        let plaintext = self
            .key
            .key
            .open_in_place(nonce, &record.header, record.body)
            .map_err(|_| Error::DecryptError)?;
        let size = self.handle_plaintext(plaintext)?;
        Ok(&plaintext[..size])
    }

    /// Returns the cipher of the large record that starts with `header`. It must hold
    /// `content_size` bytes, as the preceding frame announced.
    pub fn start_large_record(
        &mut self,
        header: LargeRecordHeader,
        content_size: usize,
    ) -> Result<LargeRecordCipher, Error> {
        let cipher = self.key.take_large_record_cipher(content_size);
        let cipher = cipher.filter(|_| header == LargeRecordHeader::new(content_size));
        cipher.ok_or(Error::DecryptError)
    }

    fn handle_plaintext(&mut self, plaintext: &[u8]) -> Result<usize, ConnectionError> {
        let size = plaintext.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        match (plaintext[size], &plaintext[..size]) {
            (APPLICATION_DATA, _) => Ok(size),
            (HANDSHAKE, [KEY_UPDATE, 0, 0, 1, request @ (0 | 1)]) => {
                self.key
                    .update_keys(|| self.shared.schedule.lock().update_receive_key())?;
                self.shared
                    .is_update_requested
                    .fetch_or(*request == 1, Ordering::Relaxed);
                Ok(0)
            }
            (HANDSHAKE, [NEW_SESSION_TICKET, ..]) => Ok(0),
            (ALERT, [_, 0]) => Err(ConnectionError::ClosedByPeer),
            (ALERT, [_, description]) => Err(Error::AlertReceived((*description).into()).into()),
            _ => Err(Error::from(InvalidMessage::InvalidContentType).into()),
        }
    }
}
