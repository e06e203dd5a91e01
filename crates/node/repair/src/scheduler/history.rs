//! What the attempts for one segment have shown since it was added or last parked.

use coravel_chain::{AttributedFault, Source};
use coravel_protocol::node::HelperFault;
use coravel_types::NodeId;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct AttemptHistory {
    pub attempt_count: u32,
    /// Refusals as "busy", of which only some count as attempts.
    pub busy_count: u32,
    /// Whether a source has reached `stall_timeout`, which does not show that it lacks a block.
    pub has_timed_out: bool,
    /// Nodes that lacked a block, by their own or another helper's report. They may have the others.
    pub incomplete_nodes: Vec<NodeId>,
    /// The nodes that were usable when the last repair by stripes listed its sources.
    pub stripe_nodes: BTreeSet<NodeId>,
    /// Whether a repair by stripes has had the wrong digest.
    pub has_stripe_mismatch: bool,
    /// Whether the last repair by stripes ended with `AttemptFailure::Undecided`.
    pub is_undecided: bool,
    /// Nodes that cannot serve this segment.
    excluded_nodes: Vec<NodeId>,
    /// Sources whose result had the wrong digest.
    mismatches: Vec<Source>,
    /// Chains in which a helper reported that an earlier one cannot serve this segment.
    reported_failures: Vec<(Source, NodeId)>,
}

impl AttemptHistory {
    /// On another helper's report alone, only the chain is ruled out: excluding the named node
    /// would put a Byzantine reporter in every other chain.
    pub fn record_fault(&mut self, source: Source, fault: AttributedFault) {
        if fault.fault == HelperFault::NoProjection && !self.incomplete_nodes.contains(&fault.node)
        {
            self.incomplete_nodes.push(fault.node);
        }
        if matches!(fault.fault, HelperFault::Unreachable | HelperFault::Busy) {
            return;
        }
        if fault.is_reported {
            self.reported_failures.push((source, fault.node));
        } else {
            self.excluded_nodes.push(fault.node);
        }
    }

    pub fn record_mismatch(&mut self, source: Source) {
        self.mismatches.push(source);
    }

    /// Returns whether only `RepairMethod::StripeSearch` remains once no whole source does.
    pub fn needs_stripe_search(&self) -> bool {
        self.has_stripe_mismatch
            || (self.incomplete_nodes.is_empty() && !self.mismatches.is_empty())
    }

    /// Returns whether a source has failed for another reason than being busy or unreachable.
    pub fn has_source_failure(&self) -> bool {
        !(self.excluded_nodes.is_empty()
            && self.mismatches.is_empty()
            && self.reported_failures.is_empty())
    }

    pub fn is_node_excluded(&self, node: NodeId) -> bool {
        self.excluded_nodes.contains(&node)
    }

    pub fn is_node_reported(&self, node: NodeId) -> bool {
        self.reported_failures
            .iter()
            .any(|(_, failed_node)| *failed_node == node)
    }

    /// Returns whether the nodes of `source` have failed together, in any order.
    pub fn has_failed(&self, source: Source) -> bool {
        let failed_chains = self.reported_failures.iter().map(|(chain, _)| chain);
        self.mismatches.iter().chain(failed_chains).any(|failure| {
            let mut nodes = source.list_nodes().iter();
            nodes.all(|node| failure.list_nodes().contains(node))
        })
    }

    /// Returns the nodes that took part in every mismatch and not in `success`.
    pub fn list_implicated_nodes(&self, success: Source) -> Vec<NodeId> {
        let first = self.mismatches.first().map_or(&[][..], Source::list_nodes);
        let is_implicated = |node: &&NodeId| {
            let mut mismatches = self.mismatches.iter();
            !success.list_nodes().contains(node)
                && mismatches.all(|mismatch| mismatch.list_nodes().contains(node))
        };
        first.iter().filter(is_implicated).copied().collect()
    }
}
