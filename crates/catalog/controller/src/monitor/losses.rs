//! Detects losses, dates them, and decides when the event log gets their start and end.

use super::Monitor;
use super::node_state::NodeObservation;
use coravel_catalog_state::{
    InternalCommand, StateError, StateMachine, StateResult, View, find_held_slot,
};
use coravel_protocol::events::{EVENT_LOG_LEVEL, Event, EventKind, Loss, LossStatus};
use coravel_protocol::status::CatalogStatus;
use coravel_types::{CatalogHostId, DiskHealth, Identity, NodeId, OperatorId, Slot};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A shorter outage, such as a restart, is in the status and not in the event log.
pub(super) const MIN_LOGGED_OUTAGE: Duration = Duration::from_secs(60);
const MAX_EVENTS_PER_POLL: usize = 256;

/// For each loss, how long it has lasted.
type LossAges = BTreeMap<Loss, Duration>;

impl Monitor {
    /// Returns the commands that bring the stored losses and their timers up to date.
    pub fn poll_dated_commands(
        &mut self,
        machine: &StateMachine,
        leader: CatalogHostId,
        now: Instant,
        wall_clock_ms: u64,
    ) -> Result<Vec<InternalCommand>, StateError> {
        let view = self.refresh_observations(machine, now);
        if view.state.map.membership.feature_level < EVENT_LOG_LEVEL {
            return Ok(Vec::new());
        }
        self.load_maintenance(&view)?;
        let open_losses = view.list_open_losses()?;
        let is_new_leader =
            now.saturating_duration_since(self.started_at) < self.config.report_timeout;
        let ends = open_losses
            .keys()
            .filter(|&&loss| self.has_loss_ended(loss, &view))
            .map(|&loss| (EventKind::LossEnded(loss), Duration::ZERO));
        let starts = self
            .observe_losses(&view, now)
            .into_iter()
            .filter_map(|(loss, age)| {
                let is_due = match loss {
                    _ if open_losses.contains_key(&loss) => false,
                    Loss::Disk { .. } => true,
                    Loss::Operator { operator }
                        if find_held_slot(&view.state.map, operator).is_none() =>
                    {
                        true
                    }
                    _ => age >= MIN_LOGGED_OUTAGE && !is_new_leader,
                };
                is_due.then_some((EventKind::LossStarted(loss), age))
            });
        let events = ends.chain(starts).map(|(kind, age)| Event {
            unix_ms: wall_clock_ms.saturating_sub(age.as_millis() as u64),
            actor: Identity::Catalog(leader),
            actor_key: None,
            kind,
        });
        let events = Vec::from_iter(events.take(MAX_EVENTS_PER_POLL));
        let command = (!events.is_empty()).then_some(InternalCommand::RecordEvents(events));
        let update = self.build_timers_update(&view, now)?;
        Ok(command.into_iter().chain(update).collect())
    }

    /// Records the losses that only the computation of a status reveals.
    pub(super) fn record_status_losses(
        &mut self,
        view: &View,
        catalog: &CatalogStatus,
        has_unreadable_segments: bool,
        now: Instant,
    ) -> StateResult<()> {
        let down_hosts = catalog.replicas.iter().filter(|replica| !replica.is_up);
        let losses = down_hosts
            .map(|replica| Loss::CatalogHost { host: replica.host })
            .chain(has_unreadable_segments.then_some(Loss::UnreadableSegments));
        let earlier = match self.status_losses.take() {
            Some(earlier) => earlier,
            None => (view.read_loss_timers()?.into_iter())
                .map(|(loss, timer)| (loss, (self.started_at, timer.elapsed)))
                .collect(),
        };
        let get_start = |loss| earlier.get(&loss).copied().unwrap_or((now, Duration::ZERO));
        self.status_losses = Some(losses.map(|loss| (loss, get_start(loss))).collect());
        Ok(())
    }

    /// Returns `None` before this term's first status.
    pub(super) fn list_status_loss_ages(&self, now: Instant) -> Option<LossAges> {
        let losses = self.status_losses.as_ref()?.iter();
        let ages = losses
            .map(|(&loss, &(seen_at, age))| (loss, age + now.saturating_duration_since(seen_at)));
        Some(ages.collect())
    }

    /// A stored start takes precedence, because this leader's observations begin with its term.
    pub(super) fn list_losses(
        &self,
        view: &View,
        now: Instant,
        wall_clock_ms: u64,
    ) -> StateResult<Vec<LossStatus>> {
        let mut ages = self.observe_losses(view, now);
        for (loss, unix_ms) in view.list_open_losses()? {
            if !self.has_loss_ended(loss, view) {
                ages.insert(
                    loss,
                    Duration::from_millis(wall_clock_ms.saturating_sub(unix_ms)),
                );
            }
        }
        let statuses = ages.into_iter().map(|(loss, age)| LossStatus {
            loss,
            elapsed_seconds: age.as_secs(),
        });
        Ok(statuses.collect())
    }

    fn observe_losses(&self, view: &View, now: Instant) -> LossAges {
        let (map, mut ages) = (&view.state.map, LossAges::new());
        if map.groups.is_empty() {
            return ages;
        }
        for (slot, holder) in Slot::ALL.into_iter().zip(map.membership.slot_operators) {
            let Some(holder) = holder else { continue };
            if view.state.header.rebuilding_operators[slot.to_index()].is_some()
                && let Some(operator) = find_predecessor(view, slot, holder)
            {
                let age = self.measure_outage(operator, now).unwrap_or_default();
                ages.insert(Loss::Operator { operator }, age);
            }
            if let Some(age) = self.measure_outage(holder, now) {
                ages.insert(Loss::Operator { operator: holder }, age);
                continue;
            }
            for (id, node) in self
                .list_operator_nodes(holder)
                .filter(|(_, node)| is_source(node))
            {
                if !node.is_running() && !node.is_in_maintenance() {
                    ages.insert(Loss::Node { node: id }, node.get_downtime(now));
                } else if node.get_disk_health() == Some(DiskHealth::Failed) {
                    ages.insert(Loss::Disk { node: id }, Duration::ZERO);
                }
            }
        }
        ages.extend(self.list_status_loss_ages(now).unwrap_or_default());
        ages
    }

    /// Needs positive evidence, so that a new leader without reports ends no loss.
    fn has_loss_ended(&self, loss: Loss, view: &View) -> bool {
        let (map, header) = (&view.state.map, &view.state.header);
        let has_recovered = |id: NodeId, is_working: fn(&NodeObservation) -> bool| {
            let node = self.nodes.get(&id);
            node.is_none_or(|node| is_working(node) || !is_source(node))
        };
        match loss {
            Loss::Operator { operator } => map.get_grant(operator).is_none_or(|grant| {
                let index = grant.slot.to_index();
                let holder = map.membership.slot_operators[index];
                let holders = holder.into_iter();
                let mut nodes = holders.flat_map(|holder| self.list_operator_nodes(holder));
                (holder == Some(operator) || header.rebuilding_operators[index].is_none())
                    && nodes.any(|(_, node)| node.is_running())
            }),
            Loss::Node { node } => has_recovered(node, NodeObservation::is_running),
            Loss::Disk { node } => has_recovered(node, NodeObservation::has_working_disk),
            Loss::UnreadableSegments if self.may_have_outdated_map() => false,
            Loss::CatalogHost { .. } | Loss::UnreadableSegments => {
                let losses = self.status_losses.as_ref();
                losses.is_some_and(|losses| !losses.contains_key(&loss))
            }
        }
    }

    /// Returns the time since a node of `operator` last ran. `None` if one runs, or if every
    /// node that stores data is in maintenance.
    fn measure_outage(&self, operator: OperatorId, now: Instant) -> Option<Duration> {
        let list_nodes = || self.list_operator_nodes(operator).map(|(_, node)| node);
        let is_announced = list_nodes().any(NodeObservation::is_in_maintenance)
            && list_nodes().all(|node| node.is_in_maintenance() || !is_source(node));
        if is_announced || list_nodes().any(NodeObservation::is_running) {
            return None;
        }
        list_nodes().map(|node| node.get_downtime(now)).min()
    }
}

fn is_source(node: &NodeObservation) -> bool {
    !node.groups.is_empty() || node.unreleased_group_count > 0
}

fn find_predecessor(view: &View, slot: Slot, holder: OperatorId) -> Option<OperatorId> {
    let operators = view.state.map.membership.operators.iter();
    let predecessors = operators.filter(|&(&id, record)| {
        id != holder
            && record
                .grant
                .as_ref()
                .is_some_and(|grant| grant.slot == slot)
    });
    let (&id, _) = predecessors.max_by_key(|(_, record)| record.granted_at)?;
    Some(id)
}
