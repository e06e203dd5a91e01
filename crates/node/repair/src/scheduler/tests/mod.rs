//! Seeded tests against a model of slow, paused, dead and Byzantine helpers.

mod buffers;
mod faults;
mod isolation;
mod model;
mod required_rate;
mod speed;

use crate::RepairConfig;
use crate::scheduler::*;
use coravel_chain::Source;
use coravel_types::{GroupId, Slot, WorkClass};
use model::*;
use std::time::Duration;

const LARGE_SIZE: usize = 15_000_000;
const SMALL_SIZE: usize = 300_000;
const SEEDS: std::ops::Range<u64> = 0..5;

fn build_model(seed: u64) -> Model {
    Model::new(RepairConfig::default(), seed)
}

fn add_previous_owner(model: &mut Model) {
    model.edit_cluster(|map, _| {
        let groups = (0..GROUP_COUNT).map(|group| (GroupId(group as _), Slot::ALL[5]));
        map.previous_owners
            .extend(groups.map(|key| (key, vec![PREVIOUS_OWNER])));
    });
}

fn list_source_nodes(plan: &BatchPlan) -> &[coravel_types::NodeId] {
    match &plan.method {
        RepairMethod::WholeProjections(source) => source.list_nodes(),
        RepairMethod::Stripes(_) | RepairMethod::StripeSearch(_) => &[],
    }
}

#[test]
fn batches_are_long_at_first_and_shrink_at_the_end() {
    let mut model = build_model(0);
    model.add_segments(6000, SMALL_SIZE, 8);
    model.run_to_completion();
    let counts: Vec<_> = model.plans.iter().map(|plan| plan.segments.len()).collect();
    assert!(
        counts[0] > 100 && counts[counts.len() - 8..].iter().all(|&count| count < 64),
        "{counts:?}"
    );
    assert!(model.scheduler.is_idle() && model.scheduler.get_next_wakeup().is_none());
}

#[test]
fn five_targets_start_their_chains_at_five_different_slots() {
    let mut cluster = build_model(0).scheduler.get_cluster().clone();
    for slot in Slot::ALL {
        let mut first_slots = Vec::from_iter((0..5).map(|index| {
            (cluster.slot, cluster.target.index) = (slot, index);
            Scheduler::new(RepairConfig::default(), cluster.clone(), 0).slot_order[0]
        }));
        first_slots.push(slot);
        first_slots.sort();
        assert_eq!(first_slots, Slot::ALL);
    }
}

#[test]
fn equal_seeds_give_equal_batches() {
    let list_plans = |seed| {
        let mut model = build_model(seed);
        model.set_behavior(&[get_node(0, 0)], Behavior::Paused);
        model.add_segments(200, LARGE_SIZE, GROUP_COUNT);
        model.run_to_completion();
        model.plans
    };
    assert!(list_plans(1) == list_plans(1) && list_plans(1) != list_plans(2));
}

#[test]
fn delayed_segment_starts_when_its_delay_ends_or_expires() {
    for ends_delay in [false, true] {
        let mut model = build_model(0);
        let id = model.add_segments(1, SMALL_SIZE, 1)[0];
        model.run_to_completion();
        let (segment, delay) = (model.plans[0].segments[0], Duration::from_secs(5));
        model.pending.insert(id, None);
        model.send_event(RepairEvent::SegmentAdded { segment, delay });
        model.edit_cluster(|_, _| {});
        model.run_for(1.0);
        if ends_delay {
            model.send_event(RepairEvent::DelayEnded(id));
        }
        assert_eq!(
            model.run_to_completion() as u64,
            if ends_delay { 0 } else { 4 }
        );
    }
}

#[test]
fn batch_is_aborted_when_its_last_segment_is_cancelled() {
    let config = RepairConfig {
        max_in_flight: 1.try_into().unwrap(),
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    let segments = model.add_segments(4, LARGE_SIZE, 1);
    for &segment in segments.iter().rev() {
        model.run_for(0.01);
        assert_eq!(model.count_running_segments(), 2);
        model.send_event(RepairEvent::SegmentCancelled(segment));
    }
    model.run_for(0.01);
    assert!(model.count_running_segments() == 0 && model.scheduler.is_idle());
}

#[test]
fn segments_with_four_projections_go_first_with_priority_and_without_the_rate_limit() {
    let config = RepairConfig {
        max_bytes_per_second: 1,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    let segments = model.add_segments(300, LARGE_SIZE, GROUP_COUNT);
    model.run_for(1.0);
    assert!(
        model
            .list_running_plans()
            .all(|plan| plan.is_rate_limited && plan.class == WorkClass::Repair)
    );
    let (down_node, plan_count) = (get_node(0, 0), model.plans.len());
    model.edit_cluster(|_, hints| hints.down_nodes.extend([down_node]));
    model.run_for(20.0);
    for segment in segments {
        let is_urgent = model.get_helper(segment, 0) == down_node;
        assert_eq!(model.pending.contains_key(&segment), !is_urgent);
    }
    assert_eq!(model.plans[plan_count].class, WorkClass::PriorityRepair);
}

#[test]
fn saturated_cluster_restores_segments_with_four_projections_beyond_the_required_rate() {
    let mut model = build_model(0);
    model.is_saturated = true;
    model.add_segments(100, LARGE_SIZE, GROUP_COUNT);
    model.run_for(10.0);
    assert!(model.received_bytes < 10.0 * MIN_REQUIRED_BYTES_PER_SECOND as f64);
    model.edit_cluster(|_, hints| hints.down_nodes.extend(list_nodes(0)));
    assert!(model.run_to_completion() < 30.0);
}

#[test]
fn offered_source_serves_a_segment_without_four_helpers() {
    let mut model = build_model(0);
    model.set_behavior(&[list_nodes(0), list_nodes(1)].concat(), Behavior::Dead);
    let group = model.add_segments(1, SMALL_SIZE, 1)[0].group;
    model.run_for(30.0);
    model.send_event(RepairEvent::SourceOffered {
        group,
        node: PREVIOUS_OWNER,
    });
    assert!(model.run_to_completion() < 0.5);
    let copy = RepairMethod::WholeProjections(Source::PreviousOwner(PREVIOUS_OWNER));
    assert_eq!(model.plans.last().unwrap().method, copy);
}

#[test]
fn helper_that_lags_in_one_group_makes_no_other_group_urgent() {
    let mut model = build_model(0);
    model.add_segments(2, SMALL_SIZE, 2);
    model.run_to_completion();
    model.edit_cluster(|_, hints| {
        hints.slot_progress[0].watermark.0 = 100;
        hints.slot_progress[0].lagging_groups.insert(GroupId(1));
    });
    for plan in std::mem::take(&mut model.plans) {
        let (mut segment, delay) = (plan.segments[0], Duration::ZERO);
        segment.acknowledged_slots = Slot::ALL[1..].iter().copied().collect();
        model.send_event(RepairEvent::SegmentAdded { segment, delay });
    }
    model.run_for(0.01);
    let classes = model
        .plans
        .iter()
        .map(|plan| (plan.segments[0].descriptor.id.group.0, plan.class));
    assert_eq!(
        Vec::from_iter(classes),
        [(1, WorkClass::PriorityRepair), (0, WorkClass::Repair)]
    );
}
