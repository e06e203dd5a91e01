//! A hospital's keys, and key derivation.

use aws_lc_rs::hkdf;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};
use zeroize::Zeroizing;

pub(crate) const KEY_SIZE: usize = 32;

/// A key's position in its keyring, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(pub u32);

impl fmt::Display for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone)]
pub(crate) struct HospitalKey {
    pub id: KeyId,
    pub created_unix_ms: u64,
    /// Boxed, so that moving the key leaves no copy of the secret behind.
    pub secret: Box<Zeroizing<[u8; KEY_SIZE]>>,
}

struct OutputSize(usize);

impl hkdf::KeyType for OutputSize {
    fn len(&self) -> usize {
        self.0
    }
}

impl HospitalKey {
    /// Returns `N` bytes of HKDF-SHA256 with the concatenation of `info`.
    pub fn derive_bytes<const N: usize>(&self, salt: &[u8], info: &[&[u8]]) -> Zeroizing<[u8; N]> {
        let mut output = Zeroizing::new([0; N]);
        hkdf::Salt::new(hkdf::HKDF_SHA256, salt)
            .extract(self.secret.as_slice())
            .expand(info, OutputSize(N))
            .and_then(|material| material.fill(output.as_mut_slice()))
            .expect("N is within the output limit of HKDF");
        output
    }
}

/// An append-only list of a hospital's keys. The newest key seals; every key opens.
#[derive(Clone)]
pub struct Keyring {
    /// Never empty. IDs are consecutive from 1.
    pub(crate) keys: Vec<HospitalKey>,
}

impl Keyring {
    /// Returns a keyring with one random key.
    pub fn generate() -> Self {
        let mut keyring = Self { keys: Vec::new() };
        keyring.add_key();
        keyring
    }

    /// Appends a random key, which seals from now on.
    pub fn add_key(&mut self) -> KeyId {
        let id = KeyId(self.keys.last().map_or(1, |key| key.id.0 + 1));
        let mut secret = Box::new(Zeroizing::new([0; KEY_SIZE]));
        crate::fill_random(secret.as_mut_slice());
        let unix_time = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        self.keys.push(HospitalKey {
            id,
            created_unix_ms: unix_time.as_millis() as u64,
            secret,
        });
        id
    }

    pub fn get_newest_key_id(&self) -> KeyId {
        self.get_newest_key().id
    }

    /// Yields each key's ID and creation time in Unix milliseconds, oldest first.
    pub fn list_keys(&self) -> impl Iterator<Item = (KeyId, u64)> {
        self.keys.iter().map(|key| (key.id, key.created_unix_ms))
    }

    /// Returns whether this keyring has every key of `older` under the same ID.
    pub fn includes_keyring(&self, older: &Self) -> bool {
        (older.keys.iter()).all(|key| {
            self.find_key(key.id)
                .is_some_and(|own| own.secret == key.secret)
        })
    }

    pub(crate) fn get_newest_key(&self) -> &HospitalKey {
        self.keys.last().expect("a keyring is never empty")
    }

    pub(crate) fn find_key(&self, id: KeyId) -> Option<&HospitalKey> {
        self.keys.get(id.0.checked_sub(1)? as usize)
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Keyring")
            .field("key_count", &self.keys.len())
            .finish_non_exhaustive()
    }
}
