//! Segments that cannot be restored at present must not block the others.

use super::*;
use coravel_types::{NodeId, SegmentId};

const DOWN_NODE: NodeId = get_node(0, 0);

/// Returns the segments that have `DOWN_NODE` as a helper.
fn add_segments_with_down_node(model: &mut Model, count: u32) -> Vec<SegmentId> {
    model.set_behavior(&[DOWN_NODE], Behavior::Dead);
    model.edit_cluster(|_, hints| hints.down_nodes.extend([DOWN_NODE]));
    let mut segments = model.add_segments(count, LARGE_SIZE, GROUP_COUNT);
    segments.retain(|&segment| model.get_helper(segment, 0) == DOWN_NODE);
    segments
}

fn damage_second_helper(model: &mut Model, segments: &[SegmentId]) {
    for &segment in segments {
        let node = model.get_helper(segment, 1);
        model.damage.insert((segment, node), [0].into());
    }
}

#[test]
fn retries_of_irreparable_segments_do_not_starve_other_segments() {
    for seed in SEEDS {
        let mut model = build_model(seed);
        let irreparable = add_segments_with_down_node(&mut model, 3000);
        damage_second_helper(&mut model, &irreparable);
        // One attempt for each segment takes at least 90 s.
        model.run_for(200.0);
        assert_eq!(model.pending.len(), irreparable.len(), "seed={seed}");
    }
}

#[test]
fn failed_segments_are_retried_while_other_segments_are_ready() {
    let config = RepairConfig {
        max_bytes_per_second: 1,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    let damaged = add_segments_with_down_node(&mut model, 300);
    damage_second_helper(&mut model, &damaged);
    model.run_for(30.0);
    model.damage.clear();
    model.run_for(30.0);
    assert_eq!(model.pending.len(), 300 - damaged.len());
}

#[test]
fn stalled_helper_does_not_block_segments_with_four_other_helpers() {
    for seed in SEEDS {
        let [stalled_seconds, dead_seconds] = [Behavior::Stalled, Behavior::Dead].map(|behavior| {
            let mut model = build_model(seed);
            model.set_behavior(&list_nodes(1)[..2], behavior);
            let mut blocked = add_segments_with_down_node(&mut model, 2000);
            blocked.retain(|&segment| model.get_helper(segment, 1).index < 2);
            let start = model.now;
            while model.pending.len() > blocked.len() && (model.now - start).as_secs() < 300 {
                model.run_for(1.0);
            }
            let seconds = (model.now - start).as_secs_f64();
            // A segment without an outcome counts against the node's listing limit.
            let active_count = model
                .pending
                .values()
                .filter(|outcome| outcome.is_none())
                .count();
            assert!(
                active_count <= model.count_running_segments(),
                "seed={seed}"
            );
            model.behaviors.clear();
            model.run_to_completion();
            seconds
        });
        assert!(
            stalled_seconds < 1.3 * dead_seconds,
            "seed={seed}: {stalled_seconds} s against {dead_seconds} s"
        );
    }
}

#[test]
fn groups_with_four_helpers_are_reported_as_urgent_unless_they_stall() {
    let mut model = build_model(0);
    let segments = add_segments_with_down_node(&mut model, 1000);
    model.run_for(0.1);
    assert_eq!(
        model.urgent_groups,
        segments.iter().map(|segment| segment.group).collect()
    );
    model.set_behavior(&list_nodes(1), Behavior::Stalled);
    model.run_for(10.0);
    assert_eq!(model.urgent_groups, [].into());
}

#[test]
fn groups_that_have_stalled_precede_retries_of_irreparable_segments() {
    let mut model = build_model(0);
    let irreparable = add_segments_with_down_node(&mut model, 1000);
    damage_second_helper(&mut model, &irreparable);
    model.run_for(80.0);
    model.is_saturated = true;
    let urgent = add_segments_with_down_node(&mut model, 1000);
    for segment in urgent {
        model.send_event(RepairEvent::SegmentCancelled(segment));
    }
    model.plans.clear();
    model.run_for(30.0);
    let mut plans = model
        .plans
        .iter()
        .filter(|plan| plan.class == WorkClass::Repair);
    assert!(plans.clone().count() >= 15);
    assert!(plans.all(|plan| !irreparable.contains(&plan.segments[0].descriptor.id)));
}

#[test]
fn batches_that_queue_beyond_the_stall_timeout_are_reduced_and_not_unrecoverable() {
    for (seed, delay_seconds) in SEEDS.zip([1.5, 3.0, 6.0, 9.0, 15.0]) {
        let mut model = build_model(seed);
        model.queue_delay = Duration::from_secs_f64(delay_seconds);
        model.add_segments(300, LARGE_SIZE, GROUP_COUNT);
        for _ in 0..400 {
            model.run_for(1.0);
            let mut outcomes = model.pending.values().flatten();
            assert!(
                outcomes.all(|outcome| !matches!(outcome, RepairOutcome::Unrecoverable { .. }))
            );
        }
        // One batch of two segments per `queue_delay` is the highest possible rate.
        let (restored_count, max_count) = (300 - model.pending.len(), 800.0 / delay_seconds);
        assert!(
            restored_count as f64 > max_count / 2.0,
            "delay_seconds={delay_seconds} restored_count={restored_count}"
        );
        model.queue_delay = Duration::ZERO;
        assert!(model.run_to_completion() < 30.0);
    }
}

#[test]
fn slow_urgent_groups_keep_all_batches_of_class_read() {
    let mut model = build_model(0);
    model.queue_delay = Duration::from_millis(250);
    model.edit_cluster(|_, hints| hints.down_nodes.extend(list_nodes(0)));
    model.add_segments(1000, LARGE_SIZE, GROUP_COUNT);
    let list_read_batches = |model: &mut Model, seconds| {
        model.run_for(seconds);
        let plans = model
            .list_running_plans()
            .filter(|plan| plan.class == WorkClass::PriorityRepair);
        Vec::from_iter(plans.map(|plan| plan.id))
    };
    assert_eq!(
        list_read_batches(&mut model, 1.0),
        list_read_batches(&mut model, 3.0)
    );
    assert_eq!(list_read_batches(&mut model, 30.0).len(), 4);
}

#[test]
fn helper_with_a_failed_disk_counts_as_lost_for_urgency() {
    let config = RepairConfig {
        max_bytes_per_second: 1,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    model.set_behavior(&list_nodes(0), Behavior::Stalled);
    model.edit_cluster(|_, hints| hints.failed_nodes.extend(list_nodes(0)));
    model.add_segments(100, LARGE_SIZE, GROUP_COUNT);
    model.run_for(15.0);
    assert_eq!(model.pending.len(), 0);
}

#[test]
fn groups_with_unrecoverable_segments_are_reported_when_a_helper_returns() {
    let mut model = build_model(0);
    model.set_behavior(&[list_nodes(0), list_nodes(1)].concat(), Behavior::Dead);
    let segments = model.add_segments(100, LARGE_SIZE, GROUP_COUNT);
    model.run_for(20.0);
    assert_eq!(model.reset_groups, [].into());
    model.behaviors.clear();
    model.run_for(1.0);
    assert_eq!(
        model.reset_groups,
        segments.iter().map(|segment| segment.group).collect()
    );
}

#[test]
fn segments_that_a_refilling_helper_lacks_are_urgent() {
    let index = coravel_types::CommitIndex(u64::MAX);
    assert_refill_is_urgent(|node, _, hints| hints.refilling_nodes.extend([(node, index)]));
}

#[test]
fn segments_that_precede_the_assignment_of_a_standby_are_urgent() {
    use coravel_types::CommitIndex;
    assert_refill_is_urgent(|node, map, hints| {
        hints.refilling_nodes.insert(node, CommitIndex(0));
        let assignments = map.groups.iter_mut().flatten();
        for assignment in assignments.filter(|assignment| assignment.owner == node) {
            assignment.epoch = CommitIndex(u64::MAX);
        }
    });
}

/// `start_refill` makes the node lack every segment.
fn assert_refill_is_urgent(
    start_refill: impl FnOnce(
        coravel_types::NodeId,
        &mut coravel_types::ClusterMap,
        &mut coravel_protocol::status::ClusterHints,
    ),
) {
    let config = RepairConfig {
        max_bytes_per_second: 1,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    let refilling_node = get_node(0, 0);
    model.edit_cluster(|map, hints| start_refill(refilling_node, map, hints));
    let mut urgent = model.add_segments(100, LARGE_SIZE, GROUP_COUNT);
    urgent.retain(|&segment| model.get_helper(segment, 0) == refilling_node);
    model.run_for(15.0);
    assert_eq!(
        model.urgent_groups,
        urgent.iter().map(|segment| segment.group).collect()
    );
    assert_eq!(model.pending.len(), 100 - urgent.len());
}

#[test]
fn stalled_groups_regain_all_batches_under_a_rate_limit() {
    const SEGMENT_COUNT: u32 = 200;
    let config = RepairConfig {
        max_in_flight: SEGMENT_COUNT.try_into().unwrap(),
        max_bytes_per_second: 1,
        ..RepairConfig::default()
    };
    for throttled_count in [0, SEGMENT_COUNT / 2] {
        let mut model = Model::new(config.clone(), 0);
        model.delivers_first_block = true;
        model.add_segments(throttled_count, SMALL_SIZE, GROUP_COUNT);
        model.run_for(1.0);
        model.is_saturated = true;
        model.add_segments(SEGMENT_COUNT - throttled_count, SMALL_SIZE, GROUP_COUNT);
        model.run_for(12.0);
        assert_eq!(model.count_running_segments() as u32, throttled_count + 1);
        model.is_saturated = false;
        model.run_for(0.6);
        assert!(model.count_running_segments() as u32 <= throttled_count + 8);
        model.run_for(5.0);
        assert_eq!(model.count_running_segments() as u32, SEGMENT_COUNT);
    }
}

#[test]
fn target_restores_its_half_of_the_groups_first_beside_another_replacement() {
    use coravel_types::{CommitIndex, OperatorId, OperatorRecord};
    let mut model = Model::new(RepairConfig::default(), 0);
    model.edit_cluster(|map, hints| {
        let record = OperatorRecord {
            name: "replacement".into(),
            grant: None,
            granted_at: CommitIndex(1),
        };
        map.membership.operators.insert(OperatorId(0), record);
        let nodes = list_nodes(0).into_iter();
        hints
            .refilling_nodes
            .extend(nodes.map(|node| (node, CommitIndex(u64::MAX))));
    });
    model.add_segments(640, LARGE_SIZE, GROUP_COUNT);
    let is_odd = |group: &coravel_types::GroupId| group.0 % 2 == 1;
    while model.pending.keys().any(|segment| is_odd(&segment.group)) {
        model.run_for(0.1);
    }
    assert_eq!(model.urgent_groups.len() as u32, GROUP_COUNT / 2);
    assert!(model.urgent_groups.iter().all(is_odd));
    assert!(
        model.pending.len() >= 280,
        "pending_count={}",
        model.pending.len()
    );
    model.run_for(60.0);
    assert!(model.pending.is_empty());
}

#[test]
fn stalled_groups_keep_their_reserved_batch_beside_two_other_batches() {
    for has_previous_owner in [false, true] {
        let config = RepairConfig {
            max_in_flight: 3.try_into().unwrap(),
            ..RepairConfig::default()
        };
        let mut model = Model::new(config, 0);
        if has_previous_owner {
            add_previous_owner(&mut model);
        }
        model.is_saturated = true;
        let stalled = model.add_segments(40, LARGE_SIZE, 1);
        model.run_for(8.0);
        let others = model.add_segments(3000, LARGE_SIZE, GROUP_COUNT);
        model.run_for(0.6);
        model.is_saturated = false;
        model.run_for(30.0);
        let count_pending = |ids: &[SegmentId]| {
            let pending = ids.iter().filter(|id| model.pending.contains_key(id));
            pending.count()
        };
        assert!(count_pending(&stalled) <= 35);
        assert!((1000..2800).contains(&count_pending(&others)));
    }
}
