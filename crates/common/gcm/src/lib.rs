//! AES-GCM for bulk data, from the library that is faster on this processor.
//!
//! AWS-LC uses the vector AES instructions only with AVX-512, and ring only with AVX2. Both produce
//! standard AES-GCM, so the choice affects no format. journal/performance.md has the measurements.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring_aead;

pub const TAG_SIZE: usize = 16;
pub type Nonce = [u8; 12];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the AES-GCM tag does not match")]
pub struct AuthenticationError;

/// The caller must never seal two different messages with one key and nonce.
pub struct GcmKey(LibraryKey);

enum LibraryKey {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring_aead::LessSafeKey>),
}

fn is_ring_faster() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f")
        }
        _ => false,
    }
}

impl GcmKey {
    /// Selects AES-128 or AES-256 by the size of `key`.
    pub fn new<const SIZE: usize>(key: &[u8; SIZE]) -> Self {
        Self::with_library(key, is_ring_faster())
    }

    fn with_library<const SIZE: usize>(key: &[u8; SIZE], uses_ring: bool) -> Self {
        const { assert!(SIZE == 16 || SIZE == 32) };
        let (aws_lc_algorithm, ring_algorithm) = match SIZE {
            16 => (&aws_lc::AES_128_GCM, &ring_aead::AES_128_GCM),
            _ => (&aws_lc::AES_256_GCM, &ring_aead::AES_256_GCM),
        };
        Self(if uses_ring {
            let key = ring_aead::UnboundKey::new(ring_algorithm, key).expect("SIZE is valid");
            LibraryKey::Ring(Box::new(ring_aead::LessSafeKey::new(key)))
        } else {
            let key = aws_lc::UnboundKey::new(aws_lc_algorithm, key).expect("SIZE is valid");
            LibraryKey::AwsLc(aws_lc::LessSafeKey::new(key))
        })
    }

    /// Fills `output` with the ciphertext of `plaintext` and `suffix`, followed by the tag.
    /// Panics unless `output` has exactly that size.
    pub fn seal_into(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        plaintext: &[u8],
        suffix: &[u8],
        output: &mut [u8],
    ) {
        assert_eq!(output.len(), plaintext.len() + suffix.len() + TAG_SIZE);
        match &self.0 {
            LibraryKey::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let aad = aws_lc::Aad::from(associated_data);
                let (ciphertext, trailer) = output.split_at_mut(plaintext.len());
                key.seal_out_of_place_scatter(nonce, aad, plaintext, ciphertext, suffix, trailer)
                    .expect("each output has the size of its input");
            }
            LibraryKey::Ring(key) => {
                let nonce = ring_aead::Nonce::assume_unique_for_key(nonce);
                let aad = ring_aead::Aad::from(associated_data);
                let (message, tag_output) = output.split_at_mut(output.len() - TAG_SIZE);
                message[..plaintext.len()].copy_from_slice(plaintext);
                message[plaintext.len()..].copy_from_slice(suffix);
                let tag = key
                    .seal_in_place_separate_tag(nonce, aad, message)
                    .expect("a message is below AES-GCM's limit of 64 GiB");
                tag_output.copy_from_slice(tag.as_ref());
            }
        }
    }

    /// Decrypts `sealed`, a ciphertext and its tag, into `output`, which has the ciphertext's size.
    pub fn open_into(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        sealed: &[u8],
        output: &mut [u8],
    ) -> Result<(), AuthenticationError> {
        let (ciphertext, tag) =
            (sealed.split_last_chunk::<TAG_SIZE>()).ok_or(AuthenticationError)?;
        match &self.0 {
            LibraryKey::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let aad = aws_lc::Aad::from(associated_data);
                key.open_separate_gather(nonce, aad, ciphertext, tag, output)
                    .ok()
            }
            LibraryKey::Ring(key) => {
                let nonce = ring_aead::Nonce::assume_unique_for_key(nonce);
                let aad = ring_aead::Aad::from(associated_data);
                output.copy_from_slice(ciphertext);
                let result = key.open_in_place_separate_tag(nonce, aad, (*tag).into(), output, 0..);
                result.ok().map(drop)
            }
        }
        .ok_or(AuthenticationError)
    }

    /// Decrypts `sealed`, a ciphertext and its tag, and returns the plaintext at its start.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        associated_data: &[u8],
        sealed: &'a mut [u8],
    ) -> Result<&'a mut [u8], AuthenticationError> {
        match &self.0 {
            LibraryKey::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, aws_lc::Aad::from(associated_data), sealed)
                    .ok()
            }
            LibraryKey::Ring(key) => {
                let nonce = ring_aead::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, ring_aead::Aad::from(associated_data), sealed)
                    .ok()
            }
        }
        .ok_or(AuthenticationError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: Nonce = [9; 12];

    fn create_keys<const SIZE: usize>() -> [GcmKey; 2] {
        [false, true].map(|uses_ring| GcmKey::with_library(&[7; SIZE], uses_ring))
    }

    fn seal_message(key: &GcmKey, plaintext: &[u8], suffix: &[u8]) -> Vec<u8> {
        let mut sealed = vec![0; plaintext.len() + suffix.len() + TAG_SIZE];
        key.seal_into(NONCE, b"header", plaintext, suffix, &mut sealed);
        sealed
    }

    /// Opens `sealed` both ways, and checks that they agree.
    fn open_message(key: &GcmKey, header: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut output = vec![0; sealed.len().saturating_sub(TAG_SIZE)];
        let result = key.open_into(NONCE, header, sealed, &mut output);
        let plaintext = result.ok().map(|()| output);
        let mut copy = sealed.to_vec();
        let in_place = key.open_in_place(NONCE, header, &mut copy).ok();
        assert_eq!(in_place.as_deref(), plaintext.as_deref());
        plaintext
    }

    #[test]
    fn both_libraries_seal_the_same_bytes_and_open_them() {
        let content: Vec<u8> = (0..20_000_u32).map(|index| (index % 251) as u8).collect();
        for keys in [create_keys::<16>(), create_keys::<32>()] {
            for size in [0, 1, 15, 16, 17, 255, 4096, 16_384] {
                for suffix_size in [0, 1, 2000] {
                    let message = &content[..size + suffix_size];
                    let (plaintext, suffix) = message.split_at(size);
                    let sealed = seal_message(&keys[0], plaintext, suffix);
                    assert_eq!(seal_message(&keys[1], plaintext, suffix), sealed);
                    for key in &keys {
                        assert_eq!(open_message(key, b"header", &sealed).unwrap(), message);
                    }
                }
            }
        }
    }

    #[test]
    fn modified_or_truncated_input_is_refused() {
        for key in create_keys::<32>() {
            let sealed = seal_message(&key, b"content", b"!");
            assert_eq!(open_message(&key, b"other", &sealed), None);
            for index in 0..sealed.len() {
                let mut modified = sealed.clone();
                modified[index] ^= 1;
                assert_eq!(open_message(&key, b"header", &modified), None);
                assert_eq!(open_message(&key, b"header", &sealed[..index]), None);
            }
        }
    }
}
