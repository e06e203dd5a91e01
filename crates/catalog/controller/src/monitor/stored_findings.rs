//! The replicated copy of the audit findings, which keeps them across elections.

use super::Monitor;
use super::node_state::NodeObservation;
use coravel_catalog_state::{InternalCommand, Limits, StateError, StateMachine, StateResult};
use coravel_types::{NodeId, SegmentId};
use std::collections::BTreeSet;

type Findings = BTreeSet<(NodeId, SegmentId)>;

impl Monitor {
    pub(super) fn load_findings(&mut self, machine: &StateMachine) -> StateResult<()> {
        for (node, segment) in machine.get_view().read_findings()? {
            let create_observation = || NodeObservation::new(self.started_at);
            let observation = self.nodes.entry(node).or_insert_with(create_observation);
            observation.findings.insert(segment);
        }
        Ok(())
    }

    pub(super) fn list_all_findings(&self) -> impl Iterator<Item = (NodeId, SegmentId)> {
        self.nodes
            .iter()
            .flat_map(|(&id, node)| node.findings.iter().map(move |&segment| (id, segment)))
    }

    /// Returns a command that brings the stored findings closer to the monitor's, if they differ.
    pub fn build_findings_update(
        &self,
        machine: &StateMachine,
    ) -> Result<Option<InternalCommand>, StateError> {
        let stored = machine.get_view().read_findings()?;
        let current: Findings = self.list_all_findings().collect();
        let subtract = |left: &Findings, right: &Findings| {
            let difference = left.difference(right).copied();
            difference
                .take(Limits::CURRENT.cleanup_batch_size)
                .collect()
        };
        Ok(
            (stored != current).then(|| InternalCommand::UpdateFindings {
                added: subtract(&current, &stored),
                removed: subtract(&stored, &current),
            }),
        )
    }
}
