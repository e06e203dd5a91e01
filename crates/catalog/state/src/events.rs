//! The event log, and the losses that have not ended.
//!
//! Each source has a partition with its own bound, so that no party can displace another's events,
//! or its own losses by its actions (I17).

use crate::error::StateResult;
use crate::keys::Key;
use crate::tables::{EVENTS, META, Table, Tables, WriteTables};
use crate::view::View;
use coravel_protocol::command::{AdminCommand, Command};
use coravel_protocol::erasure::ErasureCommand;
use coravel_protocol::events::{Action, Event, EventKind, EventPage, Loss, LossTimers};
use coravel_protocol::query::ListEvents;
use coravel_protocol::scope::StatusScope;
use coravel_types::{ClusterMap, CommitIndex, Identity, NodeId};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

const EVENT_LOG_ROW: (Table<EventLogState>, u8) = (META.with_value_type(), 20);
const LOSS_TIMERS_ROW: (Table<LossTimers>, u8) = (META.with_value_type(), 23);
/// Changing it needs a feature level.
const MAX_EVENTS_PER_PARTITION: u64 = 4096;
const DISK_PARTITION_CLASS: u32 = 4;
const MAX_PAGE_ROW_COUNT: usize = 1024;

/// A class of events, and a number within the class.
type Partition = (u32, u32);

#[derive(Default, Encode, Decode)]
struct EventLogState {
    /// The number of events that each partition has ever had.
    #[n(0)]
    event_counts: BTreeMap<Partition, u64>,
    /// The wall clock at the start of each.
    #[n(1)]
    open_losses: BTreeMap<Loss, u64>,
}

fn select_partition(event: &Event) -> Partition {
    match (&event.kind, event.actor) {
        // A disk that keeps returning empty must not displace its operator's actions.
        (EventKind::Action(Action::ReplaceDisk { node }), _) => {
            (DISK_PARTITION_CLASS, node.operator.0)
        }
        (EventKind::Action(_), Identity::Node(node)) => (1, node.operator.0),
        (
            EventKind::Action(
                Action::StartErasure { hospital, .. } | Action::RequestErasure { hospital, .. },
            ),
            _,
        ) => (6, hospital.0.into()),
        (EventKind::Action(_), _) => (0, 0),
        (EventKind::LossStarted(loss) | EventKind::LossEnded(loss), _) => match loss {
            Loss::Operator { operator } => (2, operator.0),
            Loss::Node { node } | Loss::Disk { node } => (3, node.operator.0),
            Loss::CatalogHost { .. } => (5, 0),
            Loss::UnreadableSegments => (5, 1),
        },
    }
}

fn build_event_key((class, number): Partition, sequence: u64) -> Key {
    Key::from_integer(class)
        .add_integer(number)
        .add_integer(sequence)
}

impl WriteTables {
    /// Ignores the start of a loss that is open, and the end of one that is not.
    pub fn append_events(&mut self, index: CommitIndex, events: &[Event]) -> StateResult<()> {
        let mut state = self.read_event_log_state()?;
        for event in events {
            match event.kind {
                EventKind::LossStarted(loss) if state.open_losses.contains_key(&loss) => continue,
                EventKind::LossEnded(loss) if !state.open_losses.contains_key(&loss) => continue,
                EventKind::LossStarted(loss) => drop(state.open_losses.insert(loss, event.unix_ms)),
                EventKind::LossEnded(loss) => drop(state.open_losses.remove(&loss)),
                EventKind::Action(_) => {}
            }
            let partition = select_partition(event);
            let count = state.event_counts.entry(partition).or_default();
            if let Some(oldest) = count.checked_sub(MAX_EVENTS_PER_PARTITION) {
                self.remove(EVENTS, &build_event_key(partition, oldest))?;
            }
            let key = build_event_key(partition, *count);
            self.insert(EVENTS, &key, &(index, event.clone()))?;
            *count += 1;
        }
        self.insert(EVENT_LOG_ROW.0, &Key::from_integer(EVENT_LOG_ROW.1), &state)
    }

    pub fn set_loss_timers(&mut self, timers: &LossTimers) -> StateResult<()> {
        let key = Key::from_integer(LOSS_TIMERS_ROW.1);
        self.insert(LOSS_TIMERS_ROW.0, &key, timers)
    }
}

impl Tables {
    fn read_event_log_state(&self) -> StateResult<EventLogState> {
        let row = self.get(EVENT_LOG_ROW.0, &Key::from_integer(EVENT_LOG_ROW.1))?;
        Ok(row.unwrap_or_default())
    }

    /// Returns the index of the last `ReplaceDisk` of `node` that the log still has.
    pub fn find_disk_replacement(&self, node: NodeId) -> StateResult<Option<CommitIndex>> {
        let prefix = Key::from_integer(DISK_PARTITION_CLASS).add_integer(node.operator.0);
        let expected = EventKind::Action(Action::ReplaceDisk { node });
        let rows = self.list_rows(EVENTS, &prefix, usize::MAX)?.into_iter();
        let mut events = rows.rev().map(|(_, row)| row);
        Ok(events.find_map(|(index, event)| (event.kind == expected).then_some(index)))
    }

    /// Returns each loss with the wall clock at its start.
    pub fn list_open_losses(&self) -> StateResult<BTreeMap<Loss, u64>> {
        Ok(self.read_event_log_state()?.open_losses)
    }
}

impl View {
    pub fn read_loss_timers(&self) -> StateResult<LossTimers> {
        let key = Key::from_integer(LOSS_TIMERS_ROW.1);
        Ok(self
            .tables
            .get(LOSS_TIMERS_ROW.0, &key)?
            .unwrap_or_default())
    }

    pub fn list_events(&self, caller: Identity, query: &ListEvents) -> StateResult<EventPage> {
        let (scope, mut page) = (StatusScope::from_identity(caller), EventPage::default());
        if scope == StatusScope::Trust {
            let counts = self.tables.read_event_log_state()?.event_counts;
            let excess = counts
                .values()
                .map(|count| count.saturating_sub(MAX_EVENTS_PER_PARTITION));
            page.removed_count = excess.sum();
        }
        let start = query.cursor.as_ref().map(|cursor| Key::from_bytes(cursor));
        let (start, end) = (start.unwrap_or_default(), Key::default().to_prefix_end());
        for (row_index, row) in self.tables.scan_range(EVENTS, &start, &end)?.enumerate() {
            let (key, (index, event)) = row?;
            if row_index == MAX_PAGE_ROW_COUNT {
                page.next_cursor = Some(key.as_bytes().to_vec().into());
                break;
            } else if scope.includes_event(&event) {
                page.events.push((index, event));
            }
        }
        Ok(page)
    }
}

/// Returns what to log if `command` succeeds on `map`.
pub fn describe_action(map: &ClusterMap, caller: Identity, command: &Command) -> Option<Action> {
    match (command, caller) {
        (Command::Administer(command), _) => describe_admin_action(map, command),
        (Command::RegisterNode(registration), Identity::Node(node)) => match map.nodes.get(&node) {
            None => Some(Action::AddNode { node }),
            Some(record) => (record.registration.disk_incarnation != registration.disk_incarnation)
                .then_some(Action::ReplaceDisk { node }),
        },
        (Command::Revoke(signed), _) => Some(Action::Revoke {
            revocation: signed.revocation,
        }),
        (
            &Command::SetQuota {
                hospital,
                quota_bytes,
            },
            _,
        ) => Some(Action::SetQuota {
            hospital,
            quota_bytes,
        }),
        (&Command::Erasure(ErasureCommand::Approve { hospital, erasure }), _) => {
            Some(Action::ApproveErasure { hospital, erasure })
        }
        (&Command::AcceptLoss(incarnation), _) => Some(Action::AcceptLoss { incarnation }),
        _ => None,
    }
}

fn describe_admin_action(map: &ClusterMap, command: &AdminCommand) -> Option<Action> {
    Some(match *command {
        AdminCommand::EnrolOperator {
            operator,
            ref grant,
            ..
        } => Action::EnrolOperator {
            operator,
            slot: grant.as_ref().map(|grant| grant.slot),
        },
        AdminCommand::PlaceGroups { group_count, .. } => Action::PlaceGroups { group_count },
        AdminCommand::ReplaceOperator { old, ref grant } => Action::ReplaceOperator {
            old,
            new: grant.operator,
        },
        AdminCommand::DrainNode { node } => Action::DrainNode { node },
        AdminCommand::DrainHost { ref host } => Action::DrainHost {
            host: host.clone(),
            operators: StatusScope::Trust.list_host_operators(map, host),
        },
        AdminCommand::MarkNodeIn { node } => Action::MarkNodeIn { node },
        AdminCommand::ApproveCapacity {
            node,
            capacity_bytes,
        } => Action::ApproveCapacity {
            node,
            capacity_bytes,
        },
        AdminCommand::Revoke(revocation) => Action::Revoke { revocation },
        AdminCommand::CheckRevocation { ref signed, .. } => Action::Revoke {
            revocation: signed.as_ref()?.revocation,
        },
        AdminCommand::CheckReplacement { .. } => return None,
    })
}
