//! The event log, losses and standbys, in virtual time.

use crate::fixture::*;
use crate::monitor::Leader;
use coravel_catalog_controller::plan_command;
use coravel_catalog_state::{InternalCommand, describe_action};
use coravel_protocol::command::{AdminCommand, Command};
use coravel_protocol::events::*;
use coravel_protocol::query::ListEvents;
use coravel_types::*;
use std::time::Duration;

impl Leader {
    pub fn with_event_log() -> Self {
        Self::with_feature_level(EVENT_LOG_LEVEL)
    }

    pub fn with_feature_level(level: FeatureLevel) -> Self {
        let mut leader = Self::new();
        let command = InternalCommand::RaiseFeatureLevel(level);
        leader.harness.apply_internal(command).unwrap();
        leader.send_reports_except(&[]);
        leader
    }

    /// Advances the time, receives the reports, and applies what is then due.
    pub fn run_for(&mut self, seconds: u64, silent_nodes: &[NodeId]) {
        self.advance_time(Duration::from_secs(seconds));
        self.send_reports_except(silent_nodes);
        self.apply_due_commands();
        self.apply_dated_commands();
    }

    pub fn apply_dated_commands(&mut self) {
        let (machine, unix_ms) = (&self.harness.machine, self.harness.unix_ms);
        let commands =
            self.monitor
                .poll_dated_commands(machine, CatalogHostId(0), self.now, unix_ms);
        for command in commands.unwrap() {
            self.harness.apply_internal(command).unwrap();
        }
    }

    pub fn list_events(&self, caller: Identity) -> (Vec<Event>, u64) {
        let (mut events, mut cursor) = (Vec::new(), None);
        loop {
            let page = self
                .harness
                .run_query(caller, ListEvents { cursor })
                .unwrap();
            events.extend(page.events);
            cursor = page.next_cursor;
            if cursor.is_none() {
                events.sort_by_key(|(index, _)| *index);
                let events = events.into_iter().map(|(_, event)| event);
                return (events.collect(), page.removed_count);
            }
        }
    }

    pub fn list_event_kinds(&self, caller: Identity) -> Vec<EventKind> {
        let (events, _) = self.list_events(caller);
        events.into_iter().map(|event| event.kind).collect()
    }
}

pub fn list_operator_nodes(operator: u32) -> Vec<NodeId> {
    Vec::from_iter((0..3).map(|index| build_node_id(operator, index)))
}

pub fn build_event(actor: Identity, action: Action) -> Event {
    Event {
        unix_ms: 1,
        actor,
        actor_key: None,
        kind: EventKind::Action(action),
    }
}

#[test]
fn loss_keeps_its_start_across_an_election_until_the_rebuild_ends() {
    let mut leader = Leader::with_event_log();
    let (lost_nodes, start_unix_ms) = (list_operator_nodes(3), leader.harness.unix_ms);
    let loss = Loss::Operator {
        operator: OperatorId(3),
    };
    leader.run_for(59, &lost_nodes);
    assert_eq!(leader.list_event_kinds(Identity::Admin), []);
    assert_eq!(leader.get_status().losses[0].elapsed_seconds, 59);
    leader.run_for(1, &lost_nodes);
    assert_eq!(
        leader.list_events(Identity::Admin).0[0].unix_ms,
        start_unix_ms
    );

    leader.start_new_term();
    leader.run_for(40, &lost_nodes);
    leader.harness.add_operator(6, None, 3);
    let expected = [LossStatus {
        loss,
        elapsed_seconds: 100,
    }];
    assert_eq!(leader.get_status().losses, expected);

    leader.harness.replace_operator(3, 6, 3).unwrap();
    leader.run_for(0, &[lost_nodes.clone(), list_operator_nodes(6)].concat());
    assert_eq!(leader.get_status().losses[0], expected[0]);
    leader.run_for(1, &lost_nodes);
    assert_eq!(leader.get_status().losses, []);
    let expected = [EventKind::LossStarted(loss), EventKind::LossEnded(loss)];
    assert_eq!(leader.list_event_kinds(Identity::Admin), expected);
}

#[test]
fn each_lost_operator_gets_another_standby_that_has_the_space() {
    let mut leader = Leader::with_event_log();
    (6..9).for_each(|operator| leader.harness.add_operator(operator, None, 1));
    let mut silent_nodes = [list_operator_nodes(1), list_operator_nodes(2)].concat();
    silent_nodes.push(build_node_id(8, 0));
    leader.run_for(10, &silent_nodes);
    let list_suggestions = |leader: &mut Leader| {
        let status = leader.get_status();
        let lost = status.list_lost_operators();
        Vec::from_iter(lost.map(|(operator, _)| operator.suggested_standby.clone()))
    };
    assert_eq!(
        list_suggestions(&mut leader),
        [Some("op7".into()), Some("op6".into())]
    );
    leader.send_report(build_node_id(7, 0), |report| report.free_bytes = 1);
    assert_eq!(list_suggestions(&mut leader), [Some("op6".into()), None]);
}

#[test]
fn event_is_logged_only_with_its_command() {
    let leader = Leader::with_event_log();
    let (harness, node) = (&leader.harness, build_node_id(0, 0));
    let drain = Command::Administer(AdminCommand::DrainNode { node });
    let plan = plan_command(
        &harness.machine,
        Identity::Admin,
        &drain,
        &Default::default(),
    );
    let event = build_event(Identity::Admin, Action::DrainNode { node });
    let command = InternalCommand::ApplyWithEvent {
        command: Box::new(plan.unwrap().unwrap().unwrap()),
        event: Box::new(event.clone()),
    };
    harness.apply_internal(command.clone()).unwrap();
    // The map is no longer the one of the plan.
    harness.apply_internal(command).unwrap_err();
    assert_eq!(
        leader.list_events(Identity::Admin),
        (vec![event.clone()], 0)
    );

    let command = InternalCommand::RecordEvents(vec![event]);
    Leader::new().harness.apply_internal(command).unwrap_err();
}

#[test]
fn operator_displaces_only_its_own_events() {
    let leader = Leader::with_event_log();
    let node = build_node_id(0, 0);
    let first = build_event(Identity::Admin, Action::PlaceGroups { group_count: 6 });
    let mut events = vec![first.clone()];
    events.resize(
        5001,
        build_event(Identity::Node(node), Action::AddNode { node }),
    );
    leader
        .harness
        .apply_internal(InternalCommand::RecordEvents(events))
        .unwrap();
    let (events, removed_count) = leader.list_events(Identity::Admin);
    assert_eq!((events.len(), removed_count), (4097, 904));
    assert_eq!(events[0], first);
}

#[test]
fn restore_keeps_the_events_of_its_backup_and_adds_its_own() {
    let leader = Leader::with_event_log();
    let harness = &leader.harness;
    let event = build_event(Identity::Admin, Action::ServeUnfenced);
    let record_event =
        || harness.apply_internal(InternalCommand::RecordEvents(vec![event.clone()]));
    record_event().unwrap();
    let (backup, position) = (harness.export_snapshot(), harness.machine.get_position());
    record_event().unwrap();
    harness.restore_backup(&backup, 77);
    let restore = Action::RestoreCatalog {
        incarnation: position.incarnation,
        last_index: position.index,
    };
    let expected = [event.kind.clone(), EventKind::Action(restore)];
    assert_eq!(leader.list_event_kinds(Identity::Admin), expected);
}

#[test]
fn operator_sees_the_drain_of_its_host() {
    let leader = Leader::with_feature_level(FeatureLevel::GUARDED_ERASURE);
    let nodes = [build_node_id(1, 0), build_node_id(2, 0)];
    let host = build_registration(nodes[0]).host;
    let drain = Command::Administer(AdminCommand::DrainHost { host: host.clone() });
    let describe_drain = |leader: &Leader| {
        describe_action(&leader.harness.machine.get_map(), Identity::Admin, &drain).unwrap()
    };
    let event = build_event(Identity::Admin, describe_drain(&leader));
    let command = InternalCommand::RecordEvents(vec![event]);
    leader.harness.apply_internal(command).unwrap();
    let counts = nodes.map(|node| leader.list_event_kinds(Identity::Node(node)).len());
    assert_eq!(counts, [1, 0]);

    // Replicas of release 0.9.0 must store the same bytes.
    let encoding = minicbor::to_vec(describe_drain(&Leader::with_event_log()));
    assert_eq!(encoding.unwrap(), minicbor::to_vec((8, host)).unwrap());
}
