//! Follows the announced maintenance of nodes, and ends it when its time has passed.

use super::Monitor;
use super::node_state::NodeObservation;
use crate::planner::MapEdit;
use coravel_catalog_state::{InternalCommand, StateResult, View};

impl NodeObservation {
    pub fn is_in_maintenance(&self) -> bool {
        self.maintenance_end_unix_ms.is_some()
    }
}

impl Monitor {
    pub(super) fn load_maintenance(&mut self, view: &View) -> StateResult<()> {
        let ends = view.read_maintenance()?;
        for (id, node) in &mut self.nodes {
            node.maintenance_end_unix_ms = ends.get(id).copied();
        }
        Ok(())
    }

    /// Expects that `load_maintenance` has seen `view`.
    pub(super) fn create_map_edit<'a>(&self, view: &'a View) -> MapEdit<'a> {
        let nodes = self.nodes.iter();
        let nodes = nodes.filter_map(|(&id, node)| node.is_in_maintenance().then_some(id));
        MapEdit::new(view, nodes.collect())
    }

    /// `unix_ms` is the catalog's time.
    pub(super) fn find_expired_maintenance(
        &self,
        view: &View,
        unix_ms: u64,
    ) -> Option<InternalCommand> {
        let now_ms = view.convert_to_maintenance_time(unix_ms);
        let nodes = Vec::from_iter(
            self.nodes
                .iter()
                .filter_map(|(&id, node)| (node.maintenance_end_unix_ms? <= now_ms).then_some(id)),
        );
        (!nodes.is_empty()).then_some(InternalCommand::SetMaintenance {
            nodes,
            end_unix_ms: None,
            turns: None,
        })
    }
}
