//! Decodes and opens a segment's stripes, in any order.

use crate::cipher::{KEY_STRIPE_SIZE, SegmentCipher, allocate_key_stripe};
use crate::{Keyring, RecoveryRecord, SegmentError};
use coravel_mojette::{decode_grid, encode_grid};
use coravel_types::{
    COLUMN_SIZE, Geometry, ROW_COUNT, SLOT_COUNT, STRIPE_TAG_SIZE, SegmentId, Slot, SlotSet,
};
use std::fmt;
use std::sync::Arc;
use zeroize::Zeroizing;

type Block<'a> = (Slot, &'a [u8]);

/// Holds one segment's authenticated key. Clones share it.
#[derive(Clone)]
pub struct SegmentDecoder {
    pub(crate) cipher: Arc<SegmentCipher>,
    wrong_key_slots: SlotSet,
}

impl SegmentDecoder {
    /// Recovers the segment key from the stripe 0 blocks of 4 to 6 slots. It succeeds if any four
    /// of them are correct and `keyring` has the key that sealed the segment.
    pub fn new(
        keyring: &Keyring,
        segment: SegmentId,
        geometry: Geometry,
        key_blocks: &[(Slot, &[u8])],
    ) -> Result<Self, SegmentError> {
        let mut key_stripe = allocate_key_stripe();
        let cipher = try_subsets(key_blocks, |subset| {
            decode_grid(subset, &mut key_stripe)?;
            SegmentCipher::recover(keyring, segment, geometry, &key_stripe)
        })?;
        let wrong_key_slots = find_wrong_slots(&key_stripe, key_blocks);
        Ok(Self {
            cipher: Arc::new(cipher),
            wrong_key_slots,
        })
    }

    /// Like `new`, for the result of `get_key_stripe`.
    pub fn from_key_stripe(
        keyring: &Keyring,
        segment: SegmentId,
        geometry: Geometry,
        bytes: &[u8],
    ) -> Result<Self, SegmentError> {
        if bytes.len() != KEY_STRIPE_SIZE {
            return Err(SegmentError::KeyStripeAuthentication { segment });
        }
        let cipher =
            SegmentCipher::recover(keyring, segment, geometry, &Zeroizing::new(bytes.to_vec()))?;
        Ok(Self {
            cipher: Arc::new(cipher),
            wrong_key_slots: SlotSet::default(),
        })
    }

    /// Returns stripe 0, which yields the segment key only together with the keyring.
    pub fn get_key_stripe(&self) -> &[u8] {
        &self.cipher.key_stripe
    }

    /// Returns the slots whose key blocks differed from the writer's.
    pub fn get_wrong_key_slots(&self) -> SlotSet {
        self.wrong_key_slots
    }

    pub fn get_geometry(&self) -> Geometry {
        self.cipher.geometry
    }

    /// Returns the buffer size that decoding the stripe needs.
    pub fn get_grid_size(&self, stripe_index: usize) -> usize {
        self.cipher.get_grid_size(stripe_index)
    }

    /// Writes the stripe's authenticated plaintext and its zero padding to the start of `grid`, and
    /// returns their total size. After an error the contents of `grid` are unspecified.
    ///
    /// # Panics
    /// If `stripe_index` is outside the geometry, or `grid` is shorter than `get_grid_size`.
    pub fn decode_stripe(
        &self,
        stripe_index: usize,
        blocks: [(Slot, &[u8]); ROW_COUNT],
        grid: &mut [u8],
    ) -> Result<usize, SegmentError> {
        let grid = &mut grid[..self.get_grid_size(stripe_index)];
        decode_grid(blocks, grid)?;
        self.cipher.open_stripe(stripe_index, grid)
    }

    /// Returns the sealed stripe from which `decode_stripe` or `recover_stripe` has produced
    /// `grid`. Any other plaintext would reuse the nonce, so the result is then `None`.
    pub fn reseal_stripe(&self, stripe_index: usize, grid: &[u8]) -> Option<Vec<u8>> {
        let grid = grid.get(..self.get_grid_size(stripe_index))?;
        let (plaintext, tag) = grid.split_last_chunk::<STRIPE_TAG_SIZE>()?;
        let mut sealed = vec![0; grid.len()];
        self.cipher
            .seal_stripe(stripe_index, plaintext, &mut sealed);
        sealed.ends_with(tag).then_some(sealed)
    }

    /// Like `decode_stripe`, for a `grid` that holds the result of `reseal_stripe`.
    pub fn open_stripe(&self, stripe_index: usize, grid: &mut [u8]) -> Result<usize, SegmentError> {
        self.cipher.open_stripe(stripe_index, grid)
    }

    /// Like `decode_stripe`, but tries every subset of the blocks of 4 to 6 slots. Returns the
    /// slots whose blocks differ from the writer's.
    pub fn recover_stripe(
        &self,
        stripe_index: usize,
        blocks: &[(Slot, &[u8])],
        grid: &mut [u8],
    ) -> Result<SlotSet, SegmentError> {
        let mut sealed_grid = vec![0; self.get_grid_size(stripe_index)];
        let grid = &mut grid[..sealed_grid.len()];
        try_subsets(blocks, |subset| {
            decode_grid(subset, &mut sealed_grid)?;
            grid.copy_from_slice(&sealed_grid);
            self.cipher.open_stripe(stripe_index, grid)
        })?;
        Ok(find_wrong_slots(&sealed_grid, blocks))
    }

    /// Decodes the recovery record from the last stripe's blocks of 4 to 6 slots.
    pub fn decode_record(&self, blocks: &[(Slot, &[u8])]) -> Result<RecoveryRecord, SegmentError> {
        let stripe_index = self.get_geometry().get_record_stripe();
        let mut grid = vec![0; self.get_grid_size(stripe_index)];
        let size = try_subsets(blocks, |subset| {
            self.decode_stripe(stripe_index, subset, &mut grid)
        })?;
        RecoveryRecord::from_bytes(&grid[..size])
    }
}

impl fmt::Debug for SegmentDecoder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SegmentDecoder")
            .field("segment", &self.cipher.segment)
            .finish_non_exhaustive()
    }
}

/// Returns the first success of `decode_subset` on four of `blocks`, or its last error.
fn try_subsets<'a, T>(
    blocks: &[Block<'a>],
    mut decode_subset: impl FnMut([Block<'a>; ROW_COUNT]) -> Result<T, SegmentError>,
) -> Result<T, SegmentError> {
    let mut result = Err(SegmentError::BlockCount(blocks.len()));
    if blocks.len() > SLOT_COUNT {
        return result;
    }
    for mut mask in (0..1_u32 << blocks.len()).filter(|mask| mask.count_ones() == ROW_COUNT as u32)
    {
        result = decode_subset(std::array::from_fn(|_| {
            let index = mask.trailing_zeros();
            mask ^= 1 << index;
            blocks[index as usize]
        }));
        if result.is_ok() {
            break;
        }
    }
    result
}

/// Returns the slots of `blocks` that are not projections of the authenticated `grid`.
fn find_wrong_slots(grid: &[u8], blocks: &[Block<'_>]) -> SlotSet {
    let column_count = grid.len() / COLUMN_SIZE;
    let mut expected =
        Slot::ALL.map(|slot| Zeroizing::new(vec![0; slot.get_block_size(column_count)]));
    encode_grid(grid, expected.each_mut().map(|block| block.as_mut_slice()));
    let wrong_blocks = blocks
        .iter()
        .filter(|(slot, block)| **block != **expected[slot.to_index()]);
    wrong_blocks.map(|(slot, _)| *slot).collect()
}
