//! Stores the cluster map as a bounded chain of deltas, and derives facts from it.

use crate::error::StateResult;
use crate::keys::Key;
use crate::tables::{FirstField, MAP_DELTAS, Tables, WriteTables};
use coravel_types::{ClusterMap, MapVersion, OperatorId, Slot};

pub(crate) fn load_map(tables: &Tables) -> StateResult<ClusterMap> {
    let mut map = ClusterMap::default();
    for (_, delta) in tables.list_all_rows(MAP_DELTAS)? {
        map.apply_delta(delta)
            .map_err(|error| MAP_DELTAS.build_corruption_error(error))?;
    }
    Ok(map)
}

/// Returns whether `expected` is one of the versions that the stored deltas still describe.
pub(crate) fn has_stored_version(tables: &Tables, expected: &ClusterMap) -> StateResult<bool> {
    let mut map = ClusterMap::default();
    for (_, delta) in tables.list_all_rows(MAP_DELTAS)? {
        map.apply_delta(delta)
            .map_err(|error| MAP_DELTAS.build_corruption_error(error))?;
        // A rollback reuses version numbers.
        if map.version == expected.version {
            return Ok(map == *expected);
        }
    }
    Ok(false)
}

pub(crate) fn store_map(
    tables: &mut WriteTables,
    older: &ClusterMap,
    newer: &ClusterMap,
    max_delta_count: usize,
) -> StateResult<()> {
    let stored_deltas =
        tables.list_all_rows(MAP_DELTAS.with_value_type::<FirstField<MapVersion>>())?;
    let (sequence, delta) = if stored_deltas.len() < max_delta_count {
        (stored_deltas.len() as u64, older.compute_delta(newer))
    } else {
        tables.remove_rows(MAP_DELTAS, &Key::default())?;
        (0, ClusterMap::default().compute_delta(newer))
    };
    tables.insert(MAP_DELTAS, &Key::from_integer(sequence), &delta)
}

/// Returns the slot that `operator` holds at present.
pub fn find_held_slot(map: &ClusterMap, operator: OperatorId) -> Option<Slot> {
    let holders = &map.membership.slot_operators;
    Slot::ALL
        .into_iter()
        .find(|slot| holders[slot.to_index()] == Some(operator))
}
