//! Outages that span elections or a missing lease, in virtual time.

use crate::events::list_operator_nodes;
use crate::fixture::*;
use crate::monitor::Leader;
use coravel_catalog_controller::{MissingLease, MonitorConfig};
use coravel_protocol::events::{EventKind, LOSS_TIMER_LEVEL, Loss};
use coravel_types::*;
use std::time::Duration;

fn start_leader() -> Leader {
    Leader::with_feature_level(LOSS_TIMER_LEVEL)
}

fn list_nodes(operators: std::ops::Range<u32>) -> Vec<NodeId> {
    operators.flat_map(list_operator_nodes).collect()
}

fn get_mark_out_seconds() -> u64 {
    MonitorConfig::default().mark_out_timeout.as_secs()
}

impl Leader {
    /// Of `running_nodes`, those outside `silent_nodes` report.
    fn run_without_lease(
        &mut self,
        seconds: u64,
        running_nodes: &[NodeId],
        silent_nodes: &[NodeId],
        is_fenced: bool,
    ) {
        let missing_lease = MissingLease {
            running_nodes: running_nodes.iter().copied().collect(),
            is_fenced,
        };
        for elapsed_seconds in [0, seconds] {
            self.advance_time(Duration::from_secs(elapsed_seconds));
            self.send_reports_except(silent_nodes);
            self.monitor
                .observe_lease(Some(missing_lease.clone()), self.now);
            self.get_status();
            self.apply_dated_commands();
        }
    }

    fn run_with_lease(&mut self, seconds: u64, silent_nodes: &[NodeId]) {
        self.monitor.observe_lease(None, self.now);
        self.run_for(seconds, silent_nodes);
        self.monitor.observe_lease(None, self.now);
        self.get_status();
    }
}

#[test]
fn nodes_that_await_the_lease_are_not_lost() {
    let (mut leader, nodes) = (start_leader(), list_nodes(0..6));
    leader.start_new_term();
    leader.run_without_lease(100, &nodes, &nodes, true);
    let status = leader.get_status();
    assert!(status.lacks_lease && !status.readable && status.losses.is_empty());
    let counts = [
        status.unreadable_segment_count,
        status.unverified_segment_count,
    ];
    assert_eq!(counts, [0, 1]);

    leader.run_with_lease(1, &nodes);
    assert_eq!(leader.get_status().unreadable_segment_count, 0);
    leader.run_with_lease(1, &[]);
    assert!(leader.get_status().readable);
    assert_eq!(leader.list_event_kinds(Identity::Admin), []);
}

#[test]
fn outage_is_listed_and_logged_without_a_lease() {
    // A catalog that has not fenced the nodes may not know where the projections are.
    for is_fenced in [true, false] {
        let (mut leader, lost_nodes) = (start_leader(), list_nodes(0..3));
        leader.start_new_term();
        leader.run_without_lease(100, &list_nodes(3..6), &lost_nodes, is_fenced);
        let operators = (0..3).map(OperatorId);
        let mut losses = Vec::from_iter(operators.map(|operator| Loss::Operator { operator }));
        losses.extend(is_fenced.then_some(Loss::UnreadableSegments));
        let status = leader.get_status();
        let listed_losses = Vec::from_iter(status.losses.iter().map(|status| status.loss));
        assert_eq!(listed_losses, losses);
        assert_eq!(status.unreadable_segment_count, u64::from(is_fenced));
        assert_eq!(status.unrecoverable_objects.len(), usize::from(is_fenced));

        leader.run_without_lease(1, &list_nodes(0..6), &lost_nodes, is_fenced);
        let starts = losses.iter().copied().map(EventKind::LossStarted);
        let ends = losses.iter().copied().map(EventKind::LossEnded);
        let expected = Vec::from_iter(starts.chain(ends));
        assert_eq!(leader.list_event_kinds(Identity::Admin), expected);
    }
}

#[test]
fn mark_out_timeout_restarts_at_a_restore() {
    let (mut leader, node) = (start_leader(), build_node_id(0, 0));
    leader.run_with_lease(get_mark_out_seconds() - 30, &[node]);
    let backup = leader.harness.export_snapshot();
    leader.harness.restore_backup(&backup, 2);
    leader.start_new_term();
    leader.run_with_lease(get_mark_out_seconds() - 30, &[node]);
    assert_eq!(leader.get_node_state(node), NodeState::In);
    leader.run_with_lease(60, &[node]);
    assert_eq!(leader.get_node_state(node), NodeState::Out);
}

#[test]
fn mark_out_timeout_continues_across_elections() {
    let (mut leader, node) = (start_leader(), build_node_id(0, 0));
    for _ in 0..get_mark_out_seconds() / 30 {
        assert_eq!(leader.get_node_state(node), NodeState::In);
        leader.start_new_term();
        leader.run_with_lease(30, &[node]);
    }
    assert_eq!(leader.get_node_state(node), NodeState::Out);
}

#[test]
fn outage_is_logged_although_no_term_lasts_a_minute() {
    let (mut leader, lost_nodes) = (start_leader(), list_nodes(0..3));
    let start_unix_ms = leader.harness.unix_ms;
    for _ in 0..3 {
        leader.start_new_term();
        leader.run_with_lease(0, &lost_nodes);
        leader.run_with_lease(25, &lost_nodes);
    }
    let (events, _) = leader.list_events(Identity::Admin);
    let times = Vec::from_iter(events.iter().map(|event| event.unix_ms));
    assert_eq!(times, [start_unix_ms; 4], "{events:?}");
}

#[test]
fn new_leader_awaits_the_report_of_a_node_that_was_down() {
    let (mut leader, node) = (start_leader(), build_node_id(0, 0));
    leader.run_with_lease(get_mark_out_seconds() - 1, &[node]);
    leader.start_new_term();
    leader.run_with_lease(2, &[node]);
    assert_eq!(leader.get_node_state(node), NodeState::In);

    // The report also ends the stored timer.
    leader.run_with_lease(1, &[]);
    leader.start_new_term();
    leader.run_with_lease(30, &[node]);
    assert_eq!(leader.get_node_state(node), NodeState::In);
}

#[test]
fn time_without_a_lease_does_not_count_towards_a_mark_out() {
    let (mut leader, node) = (start_leader(), build_node_id(0, 0));
    let timeout_seconds = get_mark_out_seconds();
    leader.run_with_lease(100, &[node]);
    leader.run_without_lease(timeout_seconds, &[], &[node], true);
    leader.run_with_lease(10, &[node]);
    leader.start_new_term();
    leader.run_with_lease(timeout_seconds - 111, &[node]);
    assert_eq!(leader.get_node_state(node), NodeState::In);
    leader.run_with_lease(1, &[node]);
    assert_eq!(leader.get_node_state(node), NodeState::Out);
}

#[test]
fn long_outage_stops_adding_commands() {
    let (mut leader, lost_nodes) = (start_leader(), list_nodes(0..1));
    leader.run_with_lease(get_mark_out_seconds(), &lost_nodes);
    let index = leader.harness.machine.get_position().index;
    leader.advance_time(Duration::from_secs(30));
    leader.send_reports_except(&lost_nodes);
    leader.apply_dated_commands();
    assert_eq!(leader.harness.machine.get_position().index, index);
}
