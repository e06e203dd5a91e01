//! A rebuild whose targets restore their groups in rotation, in virtual time.

use crate::fixture::*;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_protocol::command::Precondition;
use coravel_types::*;
use std::collections::BTreeMap;
use std::time::Duration;

const TARGET_COUNT: u32 = 8;
const GROUP_COUNT: u16 = 128;
const STEP: Duration = Duration::from_secs(10);
/// A target at full speed restores its share of the groups in this many steps.
const IDEAL_STEP_COUNT: u64 = 100;

struct Rebuild {
    step_count: u64,
    max_group_count: usize,
    leader: Leader,
}

/// Target 0 has `slow_percent` of the others' speed. Each target has space for `capacity_group_count`.
fn run_rebuild(slow_percent: u64, capacity_group_count: u64) -> Rebuild {
    let mut harness = Harness::with_size(1, GROUP_COUNT.into());
    let groups = Vec::from_iter(0..GROUP_COUNT);
    let object =
        harness
            .writer
            .build_manifest(&harness.catalog.machine.get_map(), &groups, 16 << 20);
    let geometry = object.manifest.segments[0].descriptor.geometry;
    let group_bytes = geometry.get_projection_size(Slot::ALL[0]) as u64;
    harness
        .mutate_now(build_put("b", &object, Precondition::None))
        .unwrap();
    harness.add_operator(6, None, 0);
    let targets = Vec::from_iter((0..TARGET_COUNT).map(|index| build_node_id(6, index)));
    for &node in &targets {
        let registration = NodeRegistration {
            capacity_bytes: capacity_group_count * group_bytes,
            ..build_registration(node)
        };
        harness.register_node(node, registration);
    }
    harness.replace_operator(0, 6, 0).unwrap();
    let mut leader = Leader::from_harness(harness);
    let (mut missing_bytes, mut max_group_count) = (BTreeMap::new(), 0);
    let machine = leader.harness.machine.clone();
    let streams = Vec::from_iter(
        targets
            .iter()
            .map(|&id| (id, leader.monitor.handle_stream_opened(id, leader.now))),
    );
    let share_bytes = group_bytes * u64::from(GROUP_COUNT) / u64::from(TARGET_COUNT);
    for step_count in 1..=100 * IDEAL_STEP_COUNT {
        leader.advance_time(STEP);
        let (map, mut total_bytes) = (machine.get_map(), 0);
        for &(node, stream) in &streams {
            let speed_percent = if node.index == 0 { slow_percent } else { 100 };
            let step_bytes = share_bytes / IDEAL_STEP_COUNT * speed_percent / 100;
            let mut report = build_report(&map, node, machine.get_position().index);
            max_group_count = max_group_count.max(report.groups.len());
            let mut incomplete = Vec::from_iter(report.groups.iter_mut().filter(|progress| {
                *missing_bytes
                    .entry((node, progress.group))
                    .or_insert(group_bytes)
                    > 0
            }));
            let bytes_per_group = step_bytes.div_ceil(incomplete.len().max(1) as u64);
            for progress in &mut incomplete {
                let bytes = missing_bytes.get_mut(&(node, progress.group)).unwrap();
                *bytes = bytes.saturating_sub(bytes_per_group);
                if *bytes > 0 {
                    progress.complete_through = CommitIndex(0);
                }
                report.repair.pending_bytes += *bytes;
            }
            report.repair.bytes_per_second = step_bytes / STEP.as_secs();
            total_bytes += report.repair.pending_bytes;
            leader
                .monitor
                .handle_report(&machine, node, stream, report, leader.now);
        }
        leader.apply_due_commands();
        if total_bytes == 0 {
            return Rebuild {
                step_count,
                max_group_count,
                leader,
            };
        }
    }
    panic!("the rebuild did not end");
}

#[test]
fn equal_targets_exchange_no_group() {
    let rebuild = run_rebuild(100, 64);
    assert_eq!(
        (rebuild.step_count, rebuild.max_group_count),
        (IDEAL_STEP_COUNT, 16)
    );
}

#[test]
fn target_at_a_fifth_of_the_speed_delays_the_rebuild_little_and_regains_its_share() {
    let rebuild = run_rebuild(20, 64);
    // Without moves it takes 500 steps, and with an ideal division of the work 111.
    assert!(
        rebuild.step_count <= 125,
        "step_count={}",
        rebuild.step_count
    );
    crate::placement::run_monitor(&rebuild.leader.harness, &[]);
    assert_eq!(rebuild.leader.count_groups(build_node_id(6, 0)), 16);
}

#[test]
fn late_groups_move_only_within_the_fill_limit() {
    // 90% of this capacity holds 17 groups.
    assert_eq!(run_rebuild(20, 20).max_group_count, 17);
}
