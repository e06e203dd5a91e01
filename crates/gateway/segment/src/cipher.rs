//! The key stripe, the segment key and the sealing of stripes.

use crate::keyring::{HospitalKey, KEY_SIZE};
use crate::{Keyring, SegmentError};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use coravel_gcm::{GcmKey, Nonce};
use coravel_types::{
    COLUMN_SIZE, Geometry, KEY_STRIPE_COLUMN_COUNT, MIN_COLUMN_COUNT, STRIPE_TAG_SIZE, SegmentId,
};
use zeroize::Zeroizing;

pub(crate) const KEY_STRIPE_SIZE: usize = KEY_STRIPE_COLUMN_COUNT * COLUMN_SIZE;
/// The key stripe is this many random bytes followed by a tag. The tag is in the last symbol, and
/// any three projections with that symbol still leave a whole random symbol undetermined.
const RANDOM_SIZE: usize = KEY_STRIPE_SIZE - STRIPE_TAG_SIZE;
/// Covers the padding of every stripe whose geometry was computed from its plaintext size.
static PADDING: [u8; MIN_COLUMN_COUNT * COLUMN_SIZE] = [0; _];

pub(crate) type KeyStripe = Zeroizing<Vec<u8>>;

pub(crate) fn allocate_key_stripe() -> KeyStripe {
    Zeroizing::new(vec![0; KEY_STRIPE_SIZE])
}

/// One segment's key, with the key stripe that it was derived from.
pub(crate) struct SegmentCipher {
    pub segment: SegmentId,
    pub geometry: Geometry,
    pub key_stripe: KeyStripe,
    key: GcmKey,
    associated_data: Vec<u8>,
}

impl SegmentCipher {
    /// Returns a cipher with a fresh key stripe, under the sealing key of `keyring`.
    pub fn generate(keyring: &Keyring, segment: SegmentId, geometry: Geometry) -> Self {
        let mut key_stripe = allocate_key_stripe();
        crate::fill_random(&mut key_stripe[..RANDOM_SIZE]);
        let (mut cipher, tag) =
            Self::derive_key(keyring.get_sealing_key(), segment, geometry, key_stripe);
        cipher.key_stripe[RANDOM_SIZE..].copy_from_slice(&tag);
        cipher
    }

    /// Returns the cipher of a decoded `key_stripe`, if a key of `keyring` reproduces its tag.
    pub fn recover(
        keyring: &Keyring,
        segment: SegmentId,
        geometry: Geometry,
        key_stripe: &KeyStripe,
    ) -> Result<Self, SegmentError> {
        keyring
            .keys
            .iter()
            .rev()
            .map(|key| Self::derive_key(key, segment, geometry, key_stripe.clone()))
            .find(|(_, tag)| verify_slices_are_equal(tag, &key_stripe[RANDOM_SIZE..]).is_ok())
            .map(|(cipher, _)| cipher)
            .ok_or(SegmentError::KeyStripeAuthentication { segment })
    }

    /// Returns the cipher and the tag for the random bytes of `key_stripe`.
    fn derive_key(
        hospital_key: &HospitalKey,
        segment: SegmentId,
        geometry: Geometry,
        key_stripe: KeyStripe,
    ) -> (Self, [u8; STRIPE_TAG_SIZE]) {
        let version = u16::from(geometry.get_format()).to_be_bytes();
        let associated_data = [&version[..], &segment.to_bytes(), &geometry.to_bytes()].concat();
        let salt = Zeroizing::new(<[u8; 32]>::from(blake3::hash(&key_stripe[..RANDOM_SIZE])));
        let material = hospital_key.derive_bytes::<{ KEY_SIZE + STRIPE_TAG_SIZE }>(
            salt.as_slice(),
            &[b"coravel 1 segment key", &associated_data],
        );
        let key = material.first_chunk::<KEY_SIZE>();
        let cipher = Self {
            segment,
            geometry,
            key_stripe,
            key: GcmKey::new(key.expect("the material starts with the key")),
            associated_data,
        };
        (
            cipher,
            std::array::from_fn(|index| material[KEY_SIZE + index]),
        )
    }

    pub fn get_grid_size(&self, stripe_index: usize) -> usize {
        self.geometry.get_column_count(stripe_index) * COLUMN_SIZE
    }

    /// Fills `grid` with the ciphertext of `plaintext` and of zero padding, followed by the tag.
    pub fn seal_stripe(&self, stripe_index: usize, plaintext: &[u8], grid: &mut [u8]) {
        let padded_size = grid.len() - STRIPE_TAG_SIZE;
        let Some(padding) = PADDING.get(..padded_size - plaintext.len()) else {
            let mut padded = plaintext.to_vec();
            padded.resize(padded_size, 0);
            return self.seal_stripe(stripe_index, &padded, grid);
        };
        let nonce = compute_nonce(stripe_index);
        self.key
            .seal_into(nonce, &self.associated_data, plaintext, padding, grid);
    }

    /// Decrypts `grid` in place and returns the size of the plaintext with its padding.
    pub fn open_stripe(&self, stripe_index: usize, grid: &mut [u8]) -> Result<usize, SegmentError> {
        self.key
            .open_in_place(compute_nonce(stripe_index), &self.associated_data, grid)
            .map(|plaintext| plaintext.len())
            .map_err(|_| SegmentError::StripeAuthentication {
                segment: self.segment,
                stripe_index,
            })
    }
}

/// The nonce is unique because each segment has its own key and each stripe has one plaintext.
fn compute_nonce(stripe_index: usize) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[4..].copy_from_slice(&(stripe_index as u64).to_be_bytes());
    nonce
}
