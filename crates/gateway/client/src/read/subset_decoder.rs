//! Decodes a stripe from whichever four of the received blocks authenticate. No I/O.

use bytes::Bytes;
use coravel_runtime::PlaintextBuffer;
use coravel_segment::{Keyring, SegmentDecoder, SegmentError};
use coravel_types::{Geometry, ROW_COUNT, SegmentId, Slot, SlotSet};
use std::sync::Arc;

/// What one source has sent for the current stripe.
pub(super) struct SourceBlocks<'a> {
    pub slot: Slot,
    pub key_block: &'a [u8],
    pub block: &'a [u8],
}

pub(super) struct DecodedStripe {
    pub plaintext: Bytes,
    /// Indexes of the sources whose blocks were proved to differ from the writer's.
    pub corrupt_indexes: Vec<usize>,
}

pub(super) struct SubsetDecoder {
    keyring: Arc<Keyring>,
    segment: SegmentId,
    geometry: Geometry,
    /// Present once the key stripe has authenticated.
    decoder: Option<SegmentDecoder>,
    /// Slots with a wrong key block that have not been returned in `corrupt_indexes`.
    wrong_key_slots: SlotSet,
    /// Whether a subset has failed at the current stripe, so that some source is wrong.
    has_failed: bool,
}

impl SubsetDecoder {
    pub fn new(keyring: Arc<Keyring>, segment: SegmentId, geometry: Geometry) -> Self {
        let wrong_key_slots = SlotSet::default();
        Self {
            keyring,
            segment,
            geometry,
            decoder: None,
            wrong_key_slots,
            has_failed: false,
        }
    }

    /// Returns `None` until the key stripe has authenticated.
    pub fn get_decoder(&self) -> Option<&SegmentDecoder> {
        self.decoder.as_ref()
    }

    /// `sources` must cover four slots. If a slot has several, its first and last are tried.
    pub fn decode_stripe(
        &mut self,
        stripe_index: usize,
        sources: &[SourceBlocks<'_>],
    ) -> Result<DecodedStripe, SegmentError> {
        let first_indexes = select_distinct_slots(sources, 0..sources.len());
        self.decode_selection(stripe_index, sources, &first_indexes)
            .or_else(|error| {
                if first_indexes.len() == sources.len() {
                    return Err(error);
                }
                let last_indexes = select_distinct_slots(sources, (0..sources.len()).rev());
                self.decode_selection(stripe_index, sources, &last_indexes)
            })
    }

    fn decode_selection(
        &mut self,
        stripe_index: usize,
        sources: &[SourceBlocks<'_>],
        indexes: &[usize],
    ) -> Result<DecodedStripe, SegmentError> {
        let selection = indexes.iter().map(|&index| &sources[index]);
        let decoder = match &self.decoder {
            Some(decoder) => decoder,
            None => {
                let key_blocks = selection
                    .clone()
                    .map(|source| (source.slot, source.key_block));
                let key_blocks: Vec<_> = key_blocks.collect();
                let decoder =
                    SegmentDecoder::new(&self.keyring, self.segment, self.geometry, &key_blocks)?;
                self.wrong_key_slots = decoder.get_wrong_key_slots();
                self.decoder.insert(decoder)
            }
        };
        let blocks: Vec<_> = selection
            .map(|source| (source.slot, source.block))
            .collect();
        let mut grid = PlaintextBuffer::allocate(decoder.get_grid_size(stripe_index));
        if !self.has_failed {
            let subset = blocks
                .first_chunk::<ROW_COUNT>()
                .ok_or(SegmentError::BlockCount(blocks.len()))?;
            self.has_failed = decoder
                .decode_stripe(stripe_index, *subset, &mut grid)
                .is_err();
        }
        let wrong_slots = if self.has_failed {
            decoder.recover_stripe(stripe_index, &blocks, &mut grid)?
        } else {
            SlotSet::default()
        };
        self.has_failed = false;
        let wrong_key_slots = std::mem::take(&mut self.wrong_key_slots);
        let is_wrong = |slot| wrong_slots.contains(slot) || wrong_key_slots.contains(slot);
        let corrupt_indexes = indexes
            .iter()
            .copied()
            .filter(|&index| is_wrong(sources[index].slot));
        Ok(DecodedStripe {
            plaintext: grid.into_bytes(),
            corrupt_indexes: corrupt_indexes.collect(),
        })
    }
}

/// Returns the first of `indexes` for each slot.
fn select_distinct_slots(
    sources: &[SourceBlocks<'_>],
    indexes: impl Iterator<Item = usize>,
) -> Vec<usize> {
    let mut slots = SlotSet::default();
    let is_first = |index: &usize| {
        let was_present = slots.contains(sources[*index].slot);
        slots.insert(sources[*index].slot);
        !was_present
    };
    indexes.filter(is_first).collect()
}
