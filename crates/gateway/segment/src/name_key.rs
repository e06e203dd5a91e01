//! Deterministic encryption of object keys, so that the catalog can look up what it cannot read.
//!
//! The cipher is AES-256-GCM-SIV with a zero nonce, which reveals only whether two messages are
//! equal. Its key is random. The catalog stores a copy under the hospital key that sealed at the
//! bucket's creation and under each later one, so any of them opens it, and no earlier one.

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

    /// Returns the copies for a new bucket: under the sealing key of `keyring` and each later key,
    /// newest first. An earlier key may have been disclosed.
    pub fn seal_first_copies(
        &self,
        keyring: &Keyring,
        hospital: HospitalId,
        bucket: &str,
    ) -> Vec<Vec<u8>> {
        let sealing_key_id = keyring.get_sealing_key_id();
        let keys = keyring.keys.iter();
        let keys = keys.skip_while(|key| key.id != sealing_key_id);
        let mut copies = Vec::from_iter(keys.map(|key| self.seal_copy(key, hospital, bucket)));
        copies.reverse();
        copies
    }

    /// Returns the copies that `stored_copies` lacks, newest first, under the keys that follow the
    /// earliest one with a copy. The sealing key of `keyring` does not count, because it may be outdated.
    pub fn seal_missing_copies(
        &self,
        keyring: &Keyring,
        hospital: HospitalId,
        bucket: &str,
        stored_copies: &[&[u8]],
    ) -> Vec<Vec<u8>> {
        let is_missing = |copy: &Vec<u8>| !stored_copies.contains(&copy.as_slice());
        let keys = keyring.keys.iter();
        let copies = keys.map(|key| self.seal_copy(key, hospital, bucket));
        let mut copies = Vec::from_iter(copies.skip_while(is_missing).filter(is_missing));
        copies.reverse();
        copies
    }

    /// Equal arguments give equal copies.
    fn seal_copy(&self, key: &HospitalKey, hospital: HospitalId, bucket: &str) -> Vec<u8> {
        let cipher = create_copy_cipher(key, self.id, hospital, bucket);
        write_envelope(key, &[&cipher.seal_content(&self.secret)]).into()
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
        let copies = name_key.seal_first_copies(&keyring, HOSPITAL, "scans");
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

    #[test]
    fn no_key_before_the_sealing_key_of_the_creation_gets_a_copy() {
        let (mut keyring, name_key) = (Keyring::generate(), NameKey::generate());
        let id = keyring.add_key();
        let mut outdated_keyring = keyring.clone();
        keyring.activate_key(id).unwrap();
        let mut copies = name_key.seal_first_copies(&keyring, HOSPITAL, "scans");
        outdated_keyring.add_key();
        for expected_count in [1, 0] {
            let stored = Vec::from_iter(copies.iter().map(Vec::as_slice));
            let added = name_key.seal_missing_copies(&outdated_keyring, HOSPITAL, "scans", &stored);
            assert_eq!(added.len(), expected_count);
            copies.extend(added);
        }
        let results = outdated_keyring.keys.chunks(1).map(|keys| {
            let keyring = Keyring {
                keys: keys.to_vec(),
                unbacked_original: None,
            };
            let copies = copies.iter().map(Vec::as_slice);
            NameKey::open_copies(&keyring, HOSPITAL, "scans", name_key.id, copies).is_ok()
        });
        assert_eq!(Vec::from_iter(results), [false, true, true]);
    }
}
