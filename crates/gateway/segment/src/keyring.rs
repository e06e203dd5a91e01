//! A hospital's keys, and key derivation.

use crate::KeyringError;
use aws_lc_rs::hkdf;
use coravel_runtime::read_wall_clock_ms;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

pub(crate) const KEY_SIZE: usize = 32;

const FIRST_KEY_ID: KeyId = KeyId(1);
/// Every manifest stores a key ID as a varint, which has at most 3 bytes in this range.
const ADDED_KEY_IDS: Range<u32> = 2..1 << 21;

/// 1 for a keyring's first key. Later IDs are random, so that keys added to two copies of a
/// keyring can be merged.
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
    pub is_pending: bool,
    /// Boxed, so that moving the key leaves no copy of the secret behind.
    pub secret: Box<Zeroizing<[u8; KEY_SIZE]>>,
}

/// The public fields of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyInfo {
    pub id: KeyId,
    pub created_unix_ms: u64,
    pub is_pending: bool,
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

/// An append-only list of a hospital's keys. Every key opens. The newest key that is not pending
/// seals, so a new key can reach every gateway before any data depends on it.
#[derive(Clone)]
pub struct Keyring {
    /// Oldest first. IDs are distinct, and at least one key is not pending.
    pub(crate) keys: Vec<HospitalKey>,
    /// The file that the keyring was created as, until its first backup. Copies inherit it.
    pub(crate) unbacked_original: Option<PathBuf>,
}

impl Keyring {
    /// Returns a keyring with one random key, which seals.
    pub fn generate() -> Self {
        let mut keyring = Self {
            keys: Vec::new(),
            unbacked_original: None,
        };
        keyring.append_key(FIRST_KEY_ID, false);
        keyring
    }

    /// Records that the keyring exists only as the file `original`, until `confirm_backup`.
    pub fn require_backup(&mut self, original: PathBuf) {
        self.unbacked_original = Some(original);
    }

    pub fn confirm_backup(&mut self) {
        self.unbacked_original = None;
    }

    /// Returns the argument of `require_backup`, or `None` once the keyring has a backup.
    pub fn get_unbacked_original(&self) -> Option<&Path> {
        self.unbacked_original.as_deref()
    }

    /// Appends a random key, which is pending until `activate_key`.
    pub fn add_key(&mut self) -> KeyId {
        let draw_id = || {
            let mut bytes = [0; 4];
            crate::fill_random(&mut bytes);
            KeyId(u32::from_be_bytes(bytes) % ADDED_KEY_IDS.end)
        };
        let id = std::iter::repeat_with(draw_id)
            .find(|&id| ADDED_KEY_IDS.contains(&id.0) && self.find_key(id).is_none())
            .expect("the iterator is infinite");
        self.append_key(id, true);
        id
    }

    /// Lets key `id` seal, unless a newer key does. A key never becomes pending again.
    pub fn activate_key(&mut self, id: KeyId) -> Result<(), KeyringError> {
        let key = self.keys.iter_mut().find(|key| key.id == id);
        key.ok_or(KeyringError::UnknownKey { id })?.is_pending = false;
        Ok(())
    }

    /// Returns the union of two copies of one keyring. A key that either has activated is active.
    pub fn merge_keyring(mut self, other: &Self) -> Result<Self, KeyringError> {
        for key in &other.keys {
            match self.keys.iter_mut().find(|own| own.id == key.id) {
                Some(own) if own.secret == key.secret => own.is_pending &= key.is_pending,
                Some(_) => return Err(KeyringError::ConflictingKey { id: key.id }),
                None => self.keys.push(key.clone()),
            }
        }
        if other.unbacked_original.is_none() {
            self.confirm_backup();
        }
        self.keys.sort_by_key(|key| (key.created_unix_ms, key.id));
        Ok(self)
    }

    /// Returns a keyring with only the first key, which every copy of this keyring has.
    pub fn select_first_key(&self) -> Self {
        let first_key = HospitalKey {
            is_pending: false,
            ..self.keys[0].clone()
        };
        Self {
            keys: vec![first_key],
            unbacked_original: self.unbacked_original.clone(),
        }
    }

    pub fn get_sealing_key_id(&self) -> KeyId {
        self.get_sealing_key().id
    }

    /// Yields the keys, oldest first.
    pub fn list_keys(&self) -> impl ExactSizeIterator<Item = KeyInfo> {
        self.keys.iter().map(|key| KeyInfo {
            id: key.id,
            created_unix_ms: key.created_unix_ms,
            is_pending: key.is_pending,
        })
    }

    /// Returns whether this keyring has every key of `older` under the same ID.
    pub fn includes_keyring(&self, older: &Self) -> bool {
        older.keys.iter().all(|key| {
            self.find_key(key.id)
                .is_some_and(|own| own.secret == key.secret)
        })
    }

    pub(crate) fn get_sealing_key(&self) -> &HospitalKey {
        let key = self.keys.iter().rfind(|key| !key.is_pending);
        key.expect("a keyring has a key that is not pending")
    }

    pub(crate) fn find_key(&self, id: KeyId) -> Option<&HospitalKey> {
        self.keys.iter().find(|key| key.id == id)
    }

    fn append_key(&mut self, id: KeyId, is_pending: bool) {
        let mut secret = Box::new(Zeroizing::new([0; KEY_SIZE]));
        crate::fill_random(secret.as_mut_slice());
        // A merge orders keys by this time, so it must increase even if the clock went back.
        let min_unix_ms = self
            .keys
            .last()
            .map_or(0, |key| key.created_unix_ms.saturating_add(1));
        self.keys.push(HospitalKey {
            id,
            created_unix_ms: min_unix_ms.max(read_wall_clock_ms()),
            is_pending,
            secret,
        });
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
