//! Finds the operators that could take a slot, and suggests one for each lost operator.

use super::Monitor;
use coravel_catalog_state::View;
use coravel_protocol::status::ClusterStatus;
use coravel_types::{NodeState, OperatorId};

impl Monitor {
    /// The suggestion is an estimate from the sums. `operator replace` plans the placement.
    pub(super) fn suggest_standbys(&self, view: &View, status: &mut ClusterStatus) {
        let groups = view.state.map.list_groups();
        let slot_bytes: u64 = groups
            .map(|(group, _)| view.state.groups.get(group).live_bytes)
            .sum();
        let mut standbys = Vec::new();
        for operator in status
            .operators
            .iter_mut()
            .filter(|operator| operator.slot.is_none())
        {
            let free_bytes = operator.id.map_or(0, |id| self.sum_free_bytes(id, view));
            operator.is_usable_standby = free_bytes > slot_bytes;
            if operator.is_usable_standby {
                standbys.push((free_bytes, operator.name.clone()));
            }
        }
        // A replacement cannot commit without a lease.
        if status.lacks_lease {
            return;
        }
        standbys.sort();
        let lost_ids = Vec::from_iter(
            status
                .list_lost_operators()
                .map(|(operator, _)| operator.id),
        );
        for operator in &mut status.operators {
            if lost_ids.contains(&operator.id) {
                operator.suggested_standby = standbys.pop().map(|(_, name)| name);
            }
        }
    }

    /// The sum saturates, because reports are not trusted.
    fn sum_free_bytes(&self, operator: OperatorId, view: &View) -> u64 {
        let sizes = self.list_operator_nodes(operator).filter_map(|(id, node)| {
            let is_usable =
                node.has_working_disk() && view.state.map.nodes.get(&id)?.state == NodeState::In;
            Some(node.report.as_ref()?.free_bytes).filter(|_| is_usable)
        });
        sizes.fold(0, u64::saturating_add)
    }
}
