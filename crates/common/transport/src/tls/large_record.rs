//! The format and the cipher of a large record, which carries one chunk of more than 16 KiB.
//!
//! The cipher is AEGIS-128X2, an AEAD of AES rounds that takes under a third of AES-GCM's time with
//! 256-bit vectors (journal/large-records.md). There is no inner content type, so a buffer is sealed
//! and opened in place.

use aegis::aegis128x2::Aegis128X2;
use coravel_gcm::{Nonce, TAG_SIZE};
use coravel_runtime::CiphertextBuffer;
use rustls::Error;

/// The first byte of a large record. TLS assigns no such content type.
const RECORD_TYPE: u8 = 128;

pub(crate) type Tag = [u8; TAG_SIZE];

/// `RECORD_TYPE`, and the size of the ciphertext and the tag. It is the associated data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LargeRecordHeader(pub [u8; Self::SIZE]);

impl LargeRecordHeader {
    pub const SIZE: usize = 5;

    pub fn new(content_size: usize) -> Self {
        let mut header = [RECORD_TYPE; Self::SIZE];
        header[1..].copy_from_slice(&((content_size + TAG_SIZE) as u32).to_be_bytes());
        Self(header)
    }

    /// Returns `None` unless `input` starts with the whole header of a large record.
    pub fn parse_prefix(input: &[u8]) -> Option<Self> {
        let header = Self(*input.first_chunk()?);
        (header.0[0] == RECORD_TYPE).then_some(header)
    }
}

/// Protects exactly one record, so each method consumes it.
pub(crate) struct LargeRecordCipher(Aegis128X2<TAG_SIZE>);

impl LargeRecordCipher {
    pub(super) fn new(key: &[u8; 16], nonce: Nonce) -> Self {
        let mut padded_nonce = [0; 16];
        padded_nonce[..nonce.len()].copy_from_slice(&nonce);
        Self(Aegis128X2::new(key, &padded_nonce))
    }

    /// Panics unless `ciphertext` has the size of `content`.
    pub fn seal_into(self, content: &[u8], ciphertext: &mut [u8]) -> Tag {
        let mut encryptor = self.0.encryptor(&LargeRecordHeader::new(content.len()).0);
        encryptor.update(content, ciphertext);
        encryptor.finalize()
    }

    /// Like `seal_into`, for `output` from `offset`, which this core will not read.
    pub fn seal_uncached(
        self,
        content: &[u8],
        output: &mut CiphertextBuffer,
        offset: usize,
    ) -> Tag {
        let mut encryptor = self.0.encryptor(&LargeRecordHeader::new(content.len()).0);
        output.stream_bytes(offset, content.len(), |start, piece| {
            encryptor.update(&content[start..][..piece.len()], piece);
        });
        encryptor.finalize()
    }

    pub fn seal_in_place(self, content: &mut [u8]) -> Tag {
        let header = LargeRecordHeader::new(content.len());
        self.0.encrypt_in_place(content, &header.0)
    }

    /// Decrypts `body`, a ciphertext and its tag. A failure erases the content.
    pub fn open_in_place(self, body: &mut [u8]) -> Result<(), Error> {
        let (content, tag) = body.split_last_chunk_mut().ok_or(Error::DecryptError)?;
        let header = LargeRecordHeader::new(content.len());
        let result = self.0.decrypt_in_place(content, tag, &header.0);
        result.map_err(|_| Error::DecryptError)
    }
}
