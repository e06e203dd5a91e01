//! Deterministic encryption of object keys, so that the catalog can look up what it cannot read.
//!
//! The cipher is AES-256-GCM-SIV with a zero nonce, which reveals only whether two messages are
//! equal. Its key is random, and the catalog stores a copy under each hospital key, so a bucket
//! depends on no single one of them.

use crate::document::{EnvelopeCipher, parse_envelope, write_envelope};
use crate::keyring::{HospitalKey, KEY_SIZE};
use crate::{Keyring, SealError};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64_simd::URL_SAFE_NO_PAD as ENCODING;
use coravel_types::{HospitalId, NameKeyId};
use zeroize::Zeroizing;

/// Object keys are padded to a multiple of this size.
const PADDING_BLOCK_SIZE: usize = 16;
/// No UTF-8 text contains it.
const PADDING_BYTE: u8 = 0xff;

/// Seals and opens the object keys of one bucket.
pub struct NameKey {
    id: NameKeyId,
    secret: Zeroizing<Vec<u8>>,
    cipher: LessSafeKey,
}

fn create_copy_cipher(
    key: &HospitalKey,
    id: NameKeyId,
    hospital: HospitalId,
    bucket: &str,
) -> EnvelopeCipher {
    EnvelopeCipher::new(key, &id.0, b"coravel 1 name key copy", &(hospital, bucket))
}

impl NameKey {
    pub fn generate() -> Self {
        let mut secret = Zeroizing::new(vec![0; KEY_SIZE]);
        crate::fill_random(&mut secret);
        Self::from_secret(secret)
    }

    fn from_secret(secret: Zeroizing<Vec<u8>>) -> Self {
        let id = blake3::derive_key("coravel 1 name key ID", &secret);
        let material = Zeroizing::new(blake3::derive_key("coravel 1 name cipher", &secret));
        let key = UnboundKey::new(&AES_256_GCM_SIV, &*material).expect("material has 256 bits");
        Self {
            id: NameKeyId(std::array::from_fn(|index| id[index])),
            secret,
            cipher: LessSafeKey::new(key),
        }
    }

    /// Returns the key `id` from the first of `copies` that `keyring` opens.
    pub fn open_copies<'a>(
        keyring: &Keyring,
        hospital: HospitalId,
        bucket: &str,
        id: NameKeyId,
        copies: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<Self, SealError> {
        let open_copy = |copy| {
            let (key, ciphertext) = parse_envelope(keyring, copy).ok()?;
            let secret = create_copy_cipher(key, id, hospital, bucket).open_content(ciphertext);
            Some(Self::from_secret(Zeroizing::new(secret.ok()?))).filter(|key| key.id == id)
        };
        let name_key = copies.into_iter().find_map(open_copy);
        name_key.ok_or(SealError::UnknownNameKey)
    }

    /// Yields a copy under each key of `keyring`, newest first. Equal arguments give equal copies.
    pub fn seal_copies(
        &self,
        keyring: &Keyring,
        hospital: HospitalId,
        bucket: &str,
    ) -> impl Iterator<Item = Vec<u8>> {
        keyring.keys.iter().rev().map(move |key| {
            let cipher = create_copy_cipher(key, self.id, hospital, bucket);
            write_envelope(key, &[&cipher.seal_content(&self.secret)]).into()
        })
    }

    pub fn get_id(&self) -> NameKeyId {
        self.id
    }

    pub fn seal_key(&self, key: &str) -> String {
        let padded_size = key.len().next_multiple_of(PADDING_BLOCK_SIZE);
        let mut buffer = Vec::with_capacity(padded_size + AES_256_GCM_SIV.tag_len());
        buffer.extend_from_slice(key.as_bytes());
        buffer.resize(padded_size, PADDING_BYTE);
        self.cipher
            .seal_in_place_append_tag(Nonce::from(&[0; NONCE_LEN]), Aad::empty(), &mut buffer)
            .expect("a key is below the message limit of GCM-SIV");
        ENCODING.encode_to_string(buffer)
    }

    pub fn open_key(&self, sealed_key: &str) -> Result<String, SealError> {
        self.decrypt_key(sealed_key)
            .ok_or(SealError::Authentication)
    }

    fn decrypt_key(&self, sealed_key: &str) -> Option<String> {
        let mut buffer = ENCODING.decode_to_vec(sealed_key).ok()?;
        let nonce = Nonce::from(&[0; NONCE_LEN]);
        let padded = self.cipher.open_in_place(nonce, Aad::empty(), &mut buffer);
        let last_index = padded.ok()?.iter().rposition(|&byte| byte != PADDING_BYTE);
        buffer.truncate(last_index.map_or(0, |index| index + 1));
        String::from_utf8(buffer).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{MAX_OBJECT_KEY_SIZE, MAX_SEALED_KEY_SIZE};

    const HOSPITAL: HospitalId = HospitalId(7);

    #[test]
    fn sealed_keys_keep_their_format_and_open() {
        let name_key = NameKey::from_secret(Zeroizing::new(vec![0x11; KEY_SIZE]));
        assert_eq!(
            name_key.get_id().to_string(),
            "622c3843f1cc1fb3a8e6f3a27dbd1c1f"
        );
        assert_eq!(
            name_key.seal_key("study/é.dcm"),
            "tZ0OvsQTV80guSiKNFYxDJkGR43I4n-jW-HaqqKoa2Y"
        );
        let longest_key = "é".repeat(MAX_OBJECT_KEY_SIZE / 2);
        assert_eq!(name_key.seal_key(&longest_key).len(), MAX_SEALED_KEY_SIZE);
        for key in ["\0", "a\0", "0123456789abcdef", "\u{10ffff}", &longest_key] {
            let sealed_key = name_key.seal_key(key);
            assert_eq!(name_key.open_key(&sealed_key).as_deref(), Ok(key));
            assert!(NameKey::generate().open_key(&sealed_key).is_err());
        }
    }

    #[test]
    fn any_hospital_key_opens_the_name_key_of_its_own_bucket() {
        let (mut keyring, name_key) = (Keyring::generate(), NameKey::generate());
        keyring.add_key();
        let copies = Vec::from_iter(name_key.seal_copies(&keyring, HOSPITAL, "scans"));
        let open_id = |keys: &[HospitalKey], bucket| {
            let keyring = Keyring {
                keys: keys.to_vec(),
                unbacked_original: None,
            };
            let copies = copies.iter().map(Vec::as_slice);
            NameKey::open_copies(&keyring, HOSPITAL, bucket, name_key.id, copies).map(|key| key.id)
        };
        for keys in keyring.keys.chunks(1) {
            assert_eq!(open_id(keys, "scans"), Ok(name_key.id));
            assert_eq!(open_id(keys, "other"), Err(SealError::UnknownNameKey));
        }
        assert!(open_id(&Keyring::generate().keys, "scans").is_err());
    }
}
