//! Seals, projects and hashes a segment, one stripe at a time.

use crate::cipher::SegmentCipher;
use crate::{Keyring, SegmentDecoder, SegmentError};
use coravel_mojette::encode_grid;
use coravel_types::{
    Geometry, ProjectionDigests, ProjectionHasher, ProjectionHeader, SLOT_COUNT, STRIPE_TAG_SIZE,
    SYMBOL_SIZE, SegmentId, Slot,
};
use std::cell::RefCell;
use std::sync::Arc;

thread_local! {
    /// Holds the sealed grid between its two stages. One buffer per thread, instead of one per
    /// encoder, stays in that core's cache. It never holds plaintext and is at most one stripe.
    static GRID_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Encodes one segment: the key stripe, each data stripe in order, then the recovery record.
///
/// The `blocks` of each call are in slot order, have the sizes given by
/// `Geometry::get_block_size`, and are overwritten completely.
pub struct SegmentEncoder {
    cipher: Arc<SegmentCipher>,
    hashers: Box<[ProjectionHasher; SLOT_COUNT]>,
    next_stripe: usize,
}

impl SegmentEncoder {
    /// Returns an encoder with a fresh key stripe, under the sealing key of `keyring`.
    pub fn new(keyring: &Keyring, segment: SegmentId, geometry: Geometry) -> Self {
        Self::from_cipher(Arc::new(SegmentCipher::generate(
            keyring, segment, geometry,
        )))
    }

    /// Returns an encoder that reproduces the stored segment byte for byte from its plaintext.
    ///
    /// It reuses the segment's key and nonces, so its blocks are only for comparison: with any
    /// other plaintext they must not leave the process.
    pub fn from_decoder(decoder: &SegmentDecoder) -> Self {
        Self::from_cipher(Arc::clone(&decoder.cipher))
    }

    fn from_cipher(cipher: Arc<SegmentCipher>) -> Self {
        let (segment, geometry) = (cipher.segment, cipher.geometry);
        let hashers = Slot::ALL.map(|slot| {
            ProjectionHasher::new(ProjectionHeader {
                segment,
                slot,
                geometry,
            })
        });
        Self {
            cipher,
            hashers: Box::new(hashers),
            next_stripe: 0,
        }
    }

    pub fn get_geometry(&self) -> Geometry {
        self.cipher.geometry
    }

    /// Returns the index of the stripe that the next call encodes.
    pub fn get_next_stripe(&self) -> usize {
        self.next_stripe
    }

    /// # Panics
    /// If this is not the first call, or a block has the wrong size.
    pub fn encode_key_stripe(&mut self, blocks: [&mut [u8]; SLOT_COUNT]) {
        assert_eq!(self.next_stripe, 0, "the key stripe is already encoded");
        project_grid(&self.cipher.key_stripe, blocks, &mut self.hashers);
        self.next_stripe += 1;
    }

    /// Encodes the next data stripe or, after the last one, `RecoveryRecord::to_bytes`.
    /// `plaintext` may include the zero padding that `SegmentDecoder::decode_stripe` returns.
    ///
    /// # Panics
    /// If the key stripe is not encoded yet, no stripe remains, or a block has the wrong size.
    pub fn encode_stripe(
        &mut self,
        plaintext: &[u8],
        blocks: [&mut [u8]; SLOT_COUNT],
    ) -> Result<(), SegmentError> {
        let (geometry, stripe_index) = (self.cipher.geometry, self.next_stripe);
        assert_ne!(stripe_index, 0, "the key stripe must be encoded first");
        let grid_size = self.cipher.get_grid_size(stripe_index);
        let is_full_stripe = stripe_index + 1 < geometry.get_record_stripe();
        let min_size = if is_full_stripe {
            geometry.get_stripe_data_size()
        } else {
            0
        };
        let (size, max_size) = (plaintext.len(), grid_size - STRIPE_TAG_SIZE);
        if !(min_size..=max_size).contains(&size) {
            return Err(SegmentError::PlaintextSize {
                stripe_index,
                size,
                min_size,
                max_size,
            });
        }
        GRID_BUFFER.with_borrow_mut(|buffer| {
            if buffer.len() < grid_size + SYMBOL_SIZE {
                *buffer = vec![0; grid_size + SYMBOL_SIZE];
            }
            let aligned_start = buffer.as_ptr().addr().wrapping_neg() % SYMBOL_SIZE;
            let grid = &mut buffer[aligned_start..][..grid_size];
            self.cipher.seal_stripe(stripe_index, plaintext, grid);
            project_grid(grid, blocks, &mut self.hashers);
        });
        self.next_stripe += 1;
        Ok(())
    }

    /// Returns the digests of the six projections.
    ///
    /// # Panics
    /// If a stripe is not encoded yet.
    pub fn finish(self) -> ProjectionDigests {
        assert_eq!(
            self.next_stripe,
            self.cipher.geometry.get_stripe_count(),
            "encoded stripe count"
        );
        ProjectionDigests(
            self.hashers
                .each_ref()
                .map(ProjectionHasher::compute_digest),
        )
    }
}

fn project_grid(
    grid: &[u8],
    mut blocks: [&mut [u8]; SLOT_COUNT],
    hashers: &mut [ProjectionHasher; SLOT_COUNT],
) {
    encode_grid(grid, blocks.each_mut().map(|block| &mut **block));
    for (hasher, block) in hashers.iter_mut().zip(blocks) {
        hasher.add_block(block);
    }
}
