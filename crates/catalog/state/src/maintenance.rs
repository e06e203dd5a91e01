//! The nodes whose hosts have announced that they stop.
//!
//! Such a node is not marked out, and counts as down in each check of whether others may stop.
//! It receives no placement group.

use crate::error::StateResult;
use crate::keys::Key;
use crate::tables::{META, Table, Tables, WriteTables};
use crate::view::View;
use coravel_types::{ClusterMap, Identity, NodeId, OperatorId};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

const MAINTENANCE_ROW: (Table<MaintenanceEnds>, u8) = (META.with_value_type(), 21);
const TURNS_ROW: (Table<MaintenanceTurns>, u8) = (META.with_value_type(), 22);

/// The maintenance time at which each node's maintenance ends. The leader then removes its entry.
pub(crate) type MaintenanceEnds = BTreeMap<NodeId, u64>;

/// The last turn of each operator that has started a maintenance itself.
pub type MaintenanceTurns = BTreeMap<OperatorId, MaintenanceTurn>;

/// A period of maintenance time in which one operator's maintenance may exclude the others'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MaintenanceTurn {
    #[n(0)]
    pub start_unix_ms: u64,
    #[n(1)]
    pub end_unix_ms: u64,
}

/// Returns the nodes of every operator on each host that has an unrevoked node of `announced_nodes`.
pub fn list_stopping_nodes(
    map: &ClusterMap,
    announced_nodes: &BTreeSet<NodeId>,
) -> BTreeSet<NodeId> {
    let hosts = BTreeSet::from_iter(announced_nodes.iter().filter_map(|&id| {
        let node = map.nodes.get(&id)?;
        (!map.is_revoked(Identity::Node(id))).then_some(&node.registration.host)
    }));
    let nodes = map.nodes.iter();
    nodes
        .filter_map(|(&id, node)| hosts.contains(&node.registration.host).then_some(id))
        .collect()
}

impl View {
    /// Converts the catalog's time to the **maintenance time**, which no step of a clock moves. Its
    /// offset continues the leaders' wall clocks, by which releases before 0.10.0 store the ends.
    pub fn convert_to_maintenance_time(&self, unix_ms: u64) -> u64 {
        let header = &self.state.header;
        let offset_ms = header.maintenance_offset_ms.or(header.wall_clock_offset_ms);
        unix_ms.saturating_add_signed(offset_ms.unwrap_or(0))
    }
}

impl Tables {
    pub(crate) fn read_maintenance_nodes(&self) -> StateResult<BTreeSet<NodeId>> {
        Ok(self.read_maintenance()?.into_keys().collect())
    }

    pub(crate) fn read_maintenance_turns(&self) -> StateResult<MaintenanceTurns> {
        let row = self.get(TURNS_ROW.0, &Key::from_integer(TURNS_ROW.1))?;
        Ok(row.unwrap_or_default())
    }

    pub(crate) fn read_maintenance(&self) -> StateResult<MaintenanceEnds> {
        let row = self.get(MAINTENANCE_ROW.0, &Key::from_integer(MAINTENANCE_ROW.1))?;
        Ok(row.unwrap_or_default())
    }
}

impl WriteTables {
    pub(crate) fn set_maintenance_turns(&mut self, turns: &MaintenanceTurns) -> StateResult<()> {
        self.insert(TURNS_ROW.0, &Key::from_integer(TURNS_ROW.1), turns)
    }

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
