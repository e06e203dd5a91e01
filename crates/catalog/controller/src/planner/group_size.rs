//! Estimates the space that one slot of a group occupies, from the size of its shortest slot.

use coravel_catalog_state::View;
use coravel_protocol::query::IndexCursor;
use coravel_types::{CommitIndex, MIN_COLUMN_COUNT, Slot};
use std::collections::BTreeMap;

/// The most that a record's header and its rounding to a block add to a projection.
const RECORD_OVERHEAD_BYTES: u128 = 384 + 4095;
/// The key stripe, the last data stripe and the recovery record, which even one byte needs.
const MIN_STRIPE_COUNT: usize = 3;
/// The least that further stripes add to `live_bytes`. Default stripes add 0.9% to the longest slot.
const MIN_EXCESS_PERCENT: u128 = 2;
const PROBE_COUNT: usize = 64;
const ROWS_PER_PROBE: usize = 16;

/// Totals of some live segments. Gateways choose the stripe size, and groups do not count stripes.
#[derive(Clone, Default)]
pub(super) struct StripeSample {
    /// Beyond `MIN_STRIPE_COUNT` per segment.
    further_stripe_count: u128,
    shortest_slot_bytes: u128,
}

impl StripeSample {
    /// The probes are spread evenly over the groups, and over the commits.
    pub fn read(view: &View) -> Self {
        let groups = view.state.map.list_groups();
        let groups = groups.map(|(group, _)| (group, view.state.groups.get(group)));
        let groups = Vec::from_iter(groups.filter(|(_, summary)| summary.live_count > 0));
        let mut geometries = BTreeMap::new();
        for probe in 0..PROBE_COUNT {
            let Some((group, summary)) = groups.get(probe * groups.len() / PROBE_COUNT) else {
                break;
            };
            let index = u128::from(summary.last_live_at.0) * probe as u128 / PROBE_COUNT as u128;
            let cursor = IndexCursor {
                complete_through: CommitIndex(index as u64),
                partial: None,
            };
            // A row that cannot be read makes the sample smaller.
            let scan = view.scan_live_segments(*group, cursor, ROWS_PER_PROBE);
            let segments = scan.into_iter().flat_map(|scan| scan.segments);
            geometries.extend(segments.map(|live| (live.descriptor.id, live.descriptor.geometry)));
        }
        let mut sample = Self::default();
        for geometry in geometries.into_values() {
            let sizes = Slot::ALL.map(|slot| geometry.get_projection_size(slot));
            sample.shortest_slot_bytes += sizes.into_iter().min().unwrap_or_default() as u128;
            sample.further_stripe_count +=
                geometry.get_stripe_count().saturating_sub(MIN_STRIPE_COUNT) as u128;
        }
        sample
    }

    /// Returns the space in `slot` of `live_count` segments that have `live_bytes` in the shortest slot.
    pub fn estimate_stored_bytes(&self, live_count: u64, live_bytes: u64, slot: Slot) -> u128 {
        // A slot's blocks exceed the shortest slot's by a constant, not by a share.
        let sizes = Slot::ALL.map(|slot| slot.get_block_size(MIN_COLUMN_COUNT));
        let block_excess = sizes[slot.to_index()] - sizes.into_iter().min().unwrap_or_default();
        let (live_bytes, block_excess) = (u128::from(live_bytes), block_excess as u128);
        let further_stripe_count =
            live_bytes * self.further_stripe_count / self.shortest_slot_bytes.max(1);
        let record_overhead = RECORD_OVERHEAD_BYTES + MIN_STRIPE_COUNT as u128 * block_excess;
        live_bytes
            + (further_stripe_count * block_excess).max(live_bytes * MIN_EXCESS_PERCENT / 100)
            + u128::from(live_count) * record_overhead
    }
}
