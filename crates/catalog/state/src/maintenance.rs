//! The nodes whose hosts have announced that they stop.
//!
//! Such a node is not marked out, and counts as down in each check of whether others may stop.

use crate::error::StateResult;
use crate::keys::Key;
use crate::tables::{META, RawTable, Table, Tables, WriteTables};
use coravel_types::NodeId;
use std::collections::BTreeMap;

const MAINTENANCE_ROW: (Table<MaintenanceEnds>, u8) = (META.with_value_type(), 21);

/// The wall clock at which each node's maintenance ends. The leader then removes its entry.
pub(crate) type MaintenanceEnds = BTreeMap<NodeId, u64>;

impl<T: RawTable> Tables<T> {
    pub(crate) fn read_maintenance(&self) -> StateResult<MaintenanceEnds> {
        let row = self.get(MAINTENANCE_ROW.0, &Key::from_integer(MAINTENANCE_ROW.1))?;
        Ok(row.unwrap_or_default())
    }
}

impl WriteTables<'_> {
    pub(crate) fn set_maintenance(
        &mut self,
        nodes: &[NodeId],
        end_unix_ms: Option<u64>,
    ) -> StateResult<()> {
        let mut ends = self.read_maintenance()?;
        for &node in nodes {
            match end_unix_ms {
                Some(end_unix_ms) => ends.insert(node, end_unix_ms),
                None => ends.remove(&node),
            };
        }
        self.insert(
            MAINTENANCE_ROW.0,
            &Key::from_integer(MAINTENANCE_ROW.1),
            &ends,
        )
    }
}
