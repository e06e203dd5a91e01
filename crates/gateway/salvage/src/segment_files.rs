//! Decodes one segment from its stored projections.

use crate::error::VersionFault;
use coravel_segment::{Keyring, RecoveryRecord, SegmentDecoder, SegmentError};
use coravel_store::{OfflineLocation, OfflineProjection};
use coravel_types::{ROW_COUNT, SegmentId, Slot, SlotSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// Bounds the time that false copies cost. It covers every subset of 24 different blocks.
const MAX_SUBSET_COUNT: usize = 10_626;

/// Every projection that was found for one segment.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SegmentFiles {
    pub segment: SegmentId,
    pub locations: Vec<OfflineLocation>,
}

pub(crate) struct OpenSegment {
    blocks: BlockSource,
    decoder: SegmentDecoder,
}

/// Projections of one segment that have the same geometry.
struct BlockSource {
    segment: SegmentId,
    projections: Vec<OfflineProjection>,
}

impl BlockSource {
    fn count_slots(&self) -> usize {
        SlotSet::from_iter(
            self.projections
                .iter()
                .map(|projection| projection.get_header().slot),
        )
        .count_slots()
    }

    /// Returns the first success of `decode_subset` on checksummed blocks of four slots. Every copy
    /// is tried, because an operator can state a false slot. A block is read only if it is needed.
    fn try_subsets<T>(
        &self,
        stripe_index: usize,
        mut decode_subset: impl FnMut([(Slot, &[u8]); ROW_COUNT]) -> Result<T, SegmentError>,
    ) -> Result<T, VersionFault> {
        let mut blocks: Vec<(Slot, Vec<u8>)> = Vec::new();
        let (mut last_error, mut remaining_count) = (None, MAX_SUBSET_COUNT);
        for projection in &self.projections {
            let Ok(bytes) = projection.read_block(stripe_index) else {
                continue;
            };
            let block = (projection.get_header().slot, bytes);
            if blocks.contains(&block) {
                continue;
            }
            let others = blocks.iter().filter(|other| other.0 != block.0);
            for [first, second, third] in others.array_combinations().take(remaining_count) {
                remaining_count -= 1;
                let subset =
                    [first, second, third, &block].map(|(slot, block)| (*slot, &block[..]));
                if SlotSet::from_iter(subset.map(|(slot, _)| slot)).count_slots() == ROW_COUNT {
                    match decode_subset(subset) {
                        Ok(value) => return Ok(value),
                        Err(error) => last_error = Some(error),
                    }
                }
            }
            blocks.push(block);
            if remaining_count == 0 {
                break;
            }
        }
        let shortage = VersionFault::TooFewProjections {
            segment: self.segment,
            slot_count: SlotSet::from_iter(blocks.iter().map(|block| block.0)).count_slots(),
        };
        Err(last_error.map_or(shortage, VersionFault::from))
    }
}

impl OpenSegment {
    /// An operator can state a false geometry, so each is tried. The key stripe authenticates it.
    pub fn open(keyring: &Keyring, files: &SegmentFiles) -> Result<Self, VersionFault> {
        let segment = files.segment;
        let open_projection = |location| OfflineProjection::open(location).ok();
        let sources = files
            .locations
            .iter()
            .filter_map(open_projection)
            .into_group_map_by(|projection| projection.get_header().geometry)
            .into_iter()
            .map(|(geometry, projections)| {
                (
                    geometry,
                    BlockSource {
                        segment,
                        projections,
                    },
                )
            });
        let mut first_fault = None;
        for (geometry, blocks) in sources.sorted_by_key(|(_, blocks)| Reverse(blocks.count_slots()))
        {
            let result = blocks.try_subsets(0, |subset| {
                SegmentDecoder::new(keyring, segment, geometry, &subset)
            });
            match result {
                Ok(decoder) => return Ok(Self { blocks, decoder }),
                Err(fault) => first_fault = first_fault.or(Some(fault)),
            }
        }
        Err(first_fault.unwrap_or(VersionFault::TooFewProjections {
            segment,
            slot_count: 0,
        }))
    }

    pub fn read_record(&self) -> Result<RecoveryRecord, VersionFault> {
        let stripe_index = self.decoder.get_geometry().get_record_stripe();
        self.blocks
            .try_subsets(stripe_index, |subset| self.decoder.decode_record(&subset))
    }

    /// Yields the segment's first `data_size` bytes, one authenticated stripe at a time.
    pub fn read_data(
        &self,
        data_size: usize,
    ) -> impl Iterator<Item = Result<Vec<u8>, VersionFault>> {
        let geometry = self.decoder.get_geometry();
        let stripe_size = geometry.get_stripe_data_size();
        let offsets = (0..data_size).step_by(stripe_size);
        geometry
            .get_data_stripes()
            .zip(offsets)
            .map(move |(stripe_index, offset)| {
                let mut grid = self.read_stripe(stripe_index)?;
                grid.truncate(stripe_size.min(data_size - offset));
                Ok(grid)
            })
    }

    fn read_stripe(&self, stripe_index: usize) -> Result<Vec<u8>, VersionFault> {
        let mut grid = vec![0; self.decoder.get_grid_size(stripe_index)];
        self.blocks.try_subsets(stripe_index, |subset| {
            self.decoder.decode_stripe(stripe_index, subset, &mut grid)
        })?;
        Ok(grid)
    }
}
