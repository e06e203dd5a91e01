//! The mark-out of an operator's whole machine.

use crate::fixture::*;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_catalog_controller::MonitorConfig;
use coravel_protocol::command::Precondition;
use coravel_types::*;
use std::ops::Range;
use std::time::Duration;

const NODES_PER_HOST: u32 = 4;
const GROUPS_PER_NODE: u32 = 6;

fn list_nodes(indexes: Range<u32>) -> Vec<NodeId> {
    indexes.map(|index| build_node_id(0, index)).collect()
}

/// Fills the nodes of operator 0, which has `host_count` hosts, to `fill_percent`.
fn build_leader(host_count: u32, fill_percent: u64) -> Leader {
    let node_count = host_count * NODES_PER_HOST;
    let mut harness = Harness::with_size(node_count, node_count * GROUPS_PER_NODE);
    let groups = Vec::from_iter(0..(node_count * GROUPS_PER_NODE) as u16);
    let object =
        harness
            .writer
            .build_manifest(&harness.catalog.machine.get_map(), &groups, 16 << 20);
    let geometry = object.manifest.segments[0].descriptor.geometry;
    let node_bytes = u64::from(GROUPS_PER_NODE) * geometry.get_projection_size(Slot::ALL[0]) as u64;
    for node in list_nodes(0..node_count) {
        let registration = NodeRegistration {
            host: format!("machine{}", node.index / NODES_PER_HOST),
            capacity_bytes: node_bytes * 100 / fill_percent,
            ..build_registration(node)
        };
        harness.register_node(node, registration);
    }
    harness
        .mutate_now(build_put("b", &object, Precondition::None))
        .unwrap();
    let mut leader = Leader::from_harness(harness);
    leader.send_reports_except(&[]);
    leader.apply_due_commands();
    leader
}

/// Returns the number of `down_nodes` that are marked out after `duration`, and the problems.
fn run_outage(leader: &mut Leader, down_nodes: &[NodeId], duration: Duration) -> (usize, String) {
    leader.advance_time(duration);
    for _ in 0..=NODES_PER_HOST {
        leader.send_reports_except(down_nodes);
        leader.apply_due_commands();
    }
    let states = down_nodes.iter().map(|&node| leader.get_node_state(node));
    let out_count = states.filter(|&state| state == NodeState::Out).count();
    (out_count, format!("{:?}", leader.get_status().processes))
}

#[test]
fn one_of_two_hosts_is_rebuilt_on_the_other_and_regains_its_share_in_one_plan() {
    let (mut leader, config, lost) = (
        build_leader(2, 40),
        MonitorConfig::default(),
        list_nodes(0..4),
    );
    assert_eq!(
        run_outage(&mut leader, &lost, config.mark_out_timeout / 2).0,
        0
    );
    assert_eq!(
        run_outage(&mut leader, &lost, config.mark_out_timeout / 2).0,
        4
    );
    let count_groups = |leader: &Leader| {
        Vec::from_iter(list_nodes(0..8).iter().map(|&id| leader.count_groups(id)))
    };
    assert_eq!(count_groups(&leader), [0, 0, 0, 0, 12, 12, 12, 12]);
    let machine = leader.harness.machine.clone();
    let streams = Vec::from_iter(
        lost.iter()
            .map(|&id| (id, leader.monitor.handle_stream_opened(id, leader.now))),
    );
    for _ in 0..=config.mark_in_delay.as_secs() {
        assert_eq!(leader.count_groups(lost[0]), 0);
        leader.advance_time(Duration::from_secs(1));
        leader.send_reports_except(&lost);
        for &(id, stream) in &streams {
            let report = build_empty_report(&machine.get_map(), id);
            leader
                .monitor
                .handle_report(&machine, id, stream, report, leader.now);
        }
        leader.apply_due_commands();
    }
    assert_eq!(count_groups(&leader), [6; 8]);
}

#[test]
fn host_whose_data_does_not_fit_keeps_all_its_groups_and_is_reported() {
    let mut leader = build_leader(2, 50);
    let groups = leader.harness.machine.get_map().groups.clone();
    let timeout = MonitorConfig::default().mark_out_timeout;
    let (out_count, problems) = run_outage(&mut leader, &list_nodes(0..4), timeout);
    assert_eq!(out_count, 0);
    assert_eq!(leader.harness.machine.get_map().groups, groups);
    let expected = "the 4 nodes of its host are not rebuilt on other nodes";
    assert!(
        problems.contains(expected) && problems.contains("does not fit"),
        "{problems}"
    );
}

#[test]
fn outage_beyond_one_host_moves_nothing_and_is_reported() {
    let timeout = MonitorConfig::default().mark_out_timeout;
    for (host_count, indexes) in [(3, 0..8), (2, 2..6), (2, 0..6)] {
        let mut leader = build_leader(host_count, 10);
        let (out_count, problems) = run_outage(&mut leader, &list_nodes(indexes), timeout);
        assert_eq!(out_count, 0);
        assert!(
            problems.contains("exceeds max_down_percent=25"),
            "{problems}"
        );
    }
}
