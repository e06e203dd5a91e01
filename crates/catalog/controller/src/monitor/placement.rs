//! The leader's periodic plan: it marks nodes in and out, and balances each slot.

use super::Monitor;
use super::node_state::{MarkOutRefusal, NodeObservation};
use crate::planner::{MapEdit, tracks_unassigned_groups};
use coravel_catalog_state::{InternalCommand, View};
use coravel_types::{DiskHealth, Identity, NodeId, NodeState, OperatorId, Slot};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const MARK_OUT_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const REBALANCE_INTERVAL: Duration = Duration::from_secs(5);

type Observed<'a> = (NodeId, &'a NodeObservation);

impl Monitor {
    /// Changes each slot by at most one step, so that the next sees the reports about it.
    pub(super) fn plan_placement(&mut self, view: &View, now: Instant) -> Option<InternalCommand> {
        let mut map_edit = None;
        for slot in Slot::ALL {
            if let Some(operator) = view.state.map.membership.slot_operators[slot.to_index()] {
                let edited = self
                    .plan_mark_in(operator, view, map_edit.as_ref(), now)
                    .or_else(|| self.plan_mark_out(operator, view, map_edit.as_ref(), now))
                    .or_else(|| self.plan_tail_moves(slot, view, map_edit.as_ref(), now));
                map_edit = edited.or(map_edit);
            }
        }
        if let Some(operator) = self.find_operator_to_rebalance(view, now) {
            self.rebalance_times.insert(operator, now);
            let map_edit = map_edit.get_or_insert_with(|| self.create_map_edit(view));
            map_edit.rebalance_operator(operator, &self.summarize_observations(now));
        }
        map_edit?.into_command()
    }

    /// An event can leave a slot unbalanced, because a node was down or lacked space. So a slot whose
    /// disks work, even if one is full, is rebalanced periodically. A restored catalog defers moves,
    /// so it does not wait for that. The moves that shorten a rebuild are undone only after it.
    fn find_operator_to_rebalance(&self, view: &View, now: Instant) -> Option<OperatorId> {
        let delay = self.config.mark_in_delay;
        let operators = view.state.map.membership.slot_operators.into_iter();
        operators.flatten().find(|&operator| {
            let time = self
                .rebalance_times
                .get(&operator)
                .unwrap_or(&self.started_at);
            let age = now.saturating_duration_since(*time);
            let mut nodes = self.list_nodes_in_state(operator, NodeState::In, view);
            age >= REBALANCE_INTERVAL
                && (tracks_unassigned_groups(view)
                    || (age >= delay
                        && !self.is_tail_planned(operator, view)
                        && nodes.all(|(_, node)| node.is_working_for(delay, now))))
        })
    }

    pub(super) fn list_nodes_in_state(
        &self,
        operator: OperatorId,
        state: NodeState,
        view: &View,
    ) -> impl Iterator<Item = Observed<'_>> {
        self.list_operator_nodes(operator).filter(move |(id, _)| {
            view.state
                .map
                .nodes
                .get(id)
                .is_some_and(|node| node.state == state)
        })
    }

    /// The nodes of a host that returns share one plan. Otherwise the first would receive groups
    /// only to pass them on.
    fn plan_mark_in<'a>(
        &self,
        operator: OperatorId,
        view: &'a View,
        map_edit: Option<&MapEdit<'a>>,
        now: Instant,
    ) -> Option<MapEdit<'a>> {
        let delay = self.config.mark_in_delay;
        let list_nodes = |delay| {
            let nodes = self.list_nodes_in_state(operator, NodeState::Out, view);
            nodes.filter_map(move |(id, node)| node.is_healthy_for(delay, now).then_some(id))
        };
        list_nodes(delay).next()?;
        let nodes = Vec::from_iter(list_nodes(delay / 2));
        let mut map_edit = map_edit
            .cloned()
            .unwrap_or_else(|| self.create_map_edit(view));
        map_edit
            .mark_nodes_in(&nodes, &self.summarize_observations(now))
            .ok()?;
        Some(map_edit)
    }

    /// Marks out one failure, which is a node or all nodes of a host, or records why it cannot.
    fn plan_mark_out<'a>(
        &mut self,
        operator: OperatorId,
        view: &'a View,
        map_edit: Option<&MapEdit<'a>>,
        now: Instant,
    ) -> Option<MapEdit<'a>> {
        let (working, unavailable): (Vec<_>, Vec<_>) = self
            .list_nodes_in_state(operator, NodeState::In, view)
            .partition(|(_, node)| node.has_working_disk());
        if working.is_empty() {
            return None;
        }
        let reports = working.iter().flat_map(|(_, node)| &node.report);
        let free_bytes = reports.map(|report| u128::from(report.free_bytes)).sum();
        let failures = group_failures(&working, &unavailable, view);
        let outage = self.describe_outage(&working, &failures, view);
        let retry_interval = MARK_OUT_RETRY_INTERVAL.min(self.config.mark_out_timeout);
        let is_due = |failure: &[Observed], timeout, is_outage| {
            let refusal = failure[0].1.mark_out_refusal.as_ref();
            refusal.is_none_or(|refusal| {
                now.saturating_duration_since(refusal.time) >= retry_interval
                    || refusal.is_outage != is_outage
                    || free_bytes > refusal.free_bytes + refusal.free_bytes / 8
            }) && failure.iter().all(|(_, node)| {
                node.get_disk_health() == Some(DiskHealth::Failed)
                    || (self.are_reports_due(now)
                        && node.get_downtime_with_lease(now) >= timeout
                        && !node.is_in_maintenance())
            })
        };
        // A revoked node keeps the groups that could not move at its revocation.
        let timeout = self.config.mark_out_timeout;
        let revoked = self.list_operator_nodes(operator).find(|&(id, node)| {
            !node.groups.is_empty()
                && view.state.map.is_revoked(Identity::Node(id))
                && is_due(&[(id, node)], self.config.mark_in_delay.min(timeout), false)
        });
        let failure = failures
            .iter()
            .find(|failure| is_due(failure, timeout, outage.is_some()));
        let (nodes, outage) = match (revoked, failure) {
            (Some((id, _)), _) => (vec![id], None),
            (None, failure) => (failure?.iter().map(|&(id, _)| id).collect(), outage),
        };
        let is_outage = outage.is_some();
        let outcome = outage.map_or(Ok(()), Err).and_then(|()| {
            let mut map_edit = map_edit
                .cloned()
                .unwrap_or_else(|| self.create_map_edit(view));
            let outcome = map_edit.mark_nodes_out(&nodes, &self.summarize_disks());
            outcome
                .map(|()| map_edit)
                .map_err(|refusal| refusal.to_string())
        });
        let subject = match nodes.len() {
            1 => "it is".to_owned(),
            node_count => format!("the {node_count} nodes of its host are"),
        };
        let first = self.nodes.get_mut(&nodes[0]).expect("the node was listed");
        first.mark_out_refusal = outcome.as_ref().err().map(|reason| MarkOutRefusal {
            description: format!("{subject} not rebuilt on other nodes: {reason}"),
            time: now,
            free_bytes,
            is_outage,
        });
        outcome.ok()
    }

    /// Returns why too many nodes are unavailable for a mark-out. The largest lost host does not
    /// count, because an operator may have only two.
    fn describe_outage(
        &self,
        working: &[Observed],
        failures: &[Vec<Observed>],
        view: &View,
    ) -> Option<String> {
        let down_count: usize = failures.iter().map(Vec::len).sum();
        let host_sizes = failures.iter().map(Vec::len).filter(|&size| size > 1);
        let counted_count = down_count - host_sizes.max().unwrap_or(0);
        let percent = self.config.max_down_percent;
        let max_count = (working.len() + counted_count) * usize::from(percent) / 100;
        // A restored map can name retired nodes. Offers of their groups go only to the owner.
        let has_outdated_owners = view.state.header.restored_unix_ms.is_some()
            && working.iter().any(|(_, node)| node.has_offered_groups());
        (counted_count > max_count.max(1) && !has_outdated_owners).then(|| {
            format!(
                "{down_count} of its operator's {} nodes are down or have failed disks, which \
                 exceeds max_down_percent={percent}; drain those that will not return",
                working.len() + down_count
            )
        })
    }
}

/// Returns the nodes of each host that has no working node as one failure, and each other of
/// `unavailable` as its own.
fn group_failures<'a>(
    working: &[Observed],
    unavailable: &[Observed<'a>],
    view: &View,
) -> Vec<Vec<Observed<'a>>> {
    let get_host = |id: &NodeId| &view.state.map.nodes[id].registration.host;
    let mut failures = BTreeMap::<_, Vec<_>>::new();
    for &(id, node) in unavailable {
        let is_host_up = working
            .iter()
            .any(|(other, _)| get_host(other) == get_host(&id));
        let key = (get_host(&id), is_host_up.then_some(id));
        failures.entry(key).or_default().push((id, node));
    }
    failures.into_values().collect()
}
