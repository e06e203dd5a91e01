//! Dead, busy and Byzantine helpers, and damaged projections.

use super::*;
use coravel_protocol::node::HelperFault;
use rand::{Rng, SeedableRng, rngs::SmallRng};

#[test]
fn segments_without_four_helpers_hold_nothing_and_resume_with_the_helper() {
    let mut model = build_model(0);
    model.set_behavior(&[list_nodes(0), list_nodes(1)].concat(), Behavior::Paused);
    model.add_segments(300, LARGE_SIZE, GROUP_COUNT);
    model.run_for(30.0);
    assert_eq!(model.count_running_segments(), 0);
    assert!(model.pending.values().all(|outcome| *outcome
        == Some(RepairOutcome::Unrecoverable {
            has_source_failure: false,
            is_undecided: false
        })));
    model.set_behavior(&list_nodes(0), Behavior::Serving(HELPER_SPEED));
    model.run_for(0.3);
    assert!(model.received_bytes > 0.0);
    model.run_to_completion();
}

#[test]
fn helper_that_is_reported_down_is_a_last_resort() {
    for is_needed in [false, true] {
        let mut model = build_model(0);
        model.edit_cluster(|_, hints| hints.down_nodes.extend(list_nodes(0)));
        if is_needed {
            model.set_behavior(&list_nodes(1), Behavior::Dead);
        }
        model.add_segments(100, SMALL_SIZE, GROUP_COUNT);
        model.run_to_completion();
        let mut nodes = model.plans.iter().flat_map(list_source_nodes);
        assert_eq!(nodes.any(|node| node.operator.0 == 0), is_needed);
    }
}

#[test]
fn busy_helpers_slow_the_requests_down() {
    let mut model = build_model(0);
    model.set_behavior(&[list_nodes(0), list_nodes(1)].concat(), Behavior::Busy);
    model.add_segments(1000, LARGE_SIZE, GROUP_COUNT);
    model.run_for(1.0);
    assert!(model.plans.len() < 400, "batch_count={}", model.plans.len());
    model.behaviors.clear();
    model.run_to_completion();
}

#[test]
fn byzantine_helper_cannot_block_repairs_even_if_the_spare_is_slow() {
    use HelperFault::*;
    let reports = [NoProjection, Refused, Unreachable, Busy].map(Behavior::ReportsFalsely);
    for behavior in reports.into_iter().chain([Behavior::SendsWrongBytes]) {
        for seed in SEEDS {
            let mut model = build_model(seed);
            model.set_behavior(&list_nodes(3), behavior);
            model.set_behavior(&list_nodes(1), Behavior::Serving(HELPER_SPEED / 5.0));
            model.add_segments(100, LARGE_SIZE, GROUP_COUNT);
            let seconds = model.run_to_completion();
            // The slow operator alone needs 15 s.
            assert!(seconds < 120.0, "{behavior:?}, seed={seed}: {seconds} s");
        }
    }
}

#[test]
fn false_report_of_an_unreachable_helper_makes_no_segment_urgent() {
    let config = RepairConfig {
        max_bytes_per_second: 1,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    model.set_behavior(
        &list_nodes(3),
        Behavior::ReportsFalsely(HelperFault::Unreachable),
    );
    model.add_segments(100, LARGE_SIZE, GROUP_COUNT);
    model.run_for(5.0);
    assert!(model.plans.len() > 16 && model.received_bytes == 0.0);
}

#[test]
fn helper_that_sends_wrong_bytes_is_avoided_after_a_success_without_it() {
    let mut model = build_model(0);
    model.set_behavior(&list_nodes(3), Behavior::SendsWrongBytes);
    model.add_segments(1200, LARGE_SIZE, GROUP_COUNT);
    model.run_to_completion();
    assert!(
        model.received_bytes < 1.2 * model.restored_bytes,
        "{}",
        model.received_bytes / model.restored_bytes
    );
}

#[test]
fn irreparable_segment_stops_no_batch_and_disjoint_damage_is_repaired_by_stripes() {
    let mut model = build_model(0);
    let segments = model.add_segments(2000, SMALL_SIZE, 1);
    let (irreparable, repairable) = (segments[0], segments[5]);
    for slot_index in 0..3 {
        let node = model.get_helper(irreparable, slot_index);
        model.damage.insert((irreparable, node), [1].into());
        model.damage.insert((repairable, node), [slot_index].into());
    }
    model.run_for(10.0);
    assert_eq!(
        Vec::from_iter(model.pending),
        [(
            irreparable,
            Some(RepairOutcome::Unrecoverable {
                has_source_failure: true,
                is_undecided: false
            })
        )]
    );
    let items = model.plans.iter().flat_map(|plan| &plan.segments);
    let intact_items =
        items.filter(|item| ![irreparable, repairable].contains(&item.descriptor.id));
    assert_eq!(intact_items.count(), 1998);
}

#[test]
fn segment_is_urgent_once_a_helper_lacks_a_block() {
    let mut model = build_model(0);
    let segment = model.add_segments(1, SMALL_SIZE, 1)[0];
    for slot_index in 0..5 {
        let node = model.get_helper(segment, slot_index);
        model.damage.insert((segment, node), [slot_index].into());
    }
    model.run_for(0.1);
    let classes: Vec<_> = model.plans.iter().map(|plan| plan.class).collect();
    assert_eq!(
        classes[..3],
        [
            WorkClass::Repair,
            WorkClass::PriorityRepair,
            WorkClass::PriorityRepair
        ]
    );
    let by_stripes = model
        .plans
        .iter()
        .find(|plan| matches!(plan.method, RepairMethod::Stripes(_)));
    assert_eq!(by_stripes.unwrap().class, WorkClass::PriorityRepair);
}

#[test]
fn requested_retry_ends_and_resets_the_backoff() {
    for seed in SEEDS {
        let mut model = build_model(seed);
        let segment = model.add_segments(1, SMALL_SIZE, 1)[0];
        for slot_index in 0..2 {
            let node = model.get_helper(segment, slot_index);
            model.damage.insert((segment, node), [1].into());
        }
        model.run_for(60.0);
        let plan_count = model.plans.len();
        model.send_event(RepairEvent::RetryRequested(segment));
        model.run_for(0.1);
        assert!(model.plans.len() > plan_count, "seed={seed}");
        model.damage.clear();
        assert!(model.run_to_completion() < 1.0, "seed={seed}");
    }
}

#[test]
fn every_segment_is_stored_after_random_faults_end() {
    for seed in 0..20 {
        let (mut model, mut rng) = (build_model(seed), SmallRng::seed_from_u64(seed));
        for _ in 0..30 {
            let data_size = [LARGE_SIZE, SMALL_SIZE][rng.random_range(0..2)];
            let segments = model.add_segments(20, data_size, GROUP_COUNT);
            let behaviors = [
                Behavior::Serving(HELPER_SPEED),
                Behavior::Serving(HELPER_SPEED / 50.0),
                Behavior::Paused,
                Behavior::Dead,
                Behavior::Busy,
                Behavior::SendsWrongBytes,
                Behavior::ReportsFalsely(HelperFault::Unreachable),
            ];
            let node = get_node(
                rng.random_range(0..5),
                rng.random_range(0..NODES_PER_OPERATOR),
            );
            model.set_behavior(&[node], behaviors[rng.random_range(0..behaviors.len())]);
            model.run_for(rng.random_range(0.01..0.5));
            model.send_event(RepairEvent::SegmentCancelled(segments[0]));
            model.run_for(0.01);
            model.pending.remove(&segments[0]);
        }
        model.behaviors.clear();
        model.run_to_completion();
        assert!(model.scheduler.is_idle(), "seed={seed}");
    }
}

#[test]
fn helper_without_a_route_to_the_target_serves_earlier_in_the_chain() {
    let mut model = build_model(0);
    model.set_behavior(&list_nodes(4), Behavior::Dead);
    model.edit_cluster(|_, hints| hints.down_nodes.extend(list_nodes(4)));
    model.set_behavior(&list_nodes(3), Behavior::PartitionedFromTarget);
    model.add_segments(10, SMALL_SIZE, 1);
    assert!(model.run_to_completion() < 90.0);
}

#[test]
fn previous_owner_that_is_down_does_not_count_as_a_projection() {
    let mut model = build_model(0);
    let segment = model.add_segments(1, SMALL_SIZE, 1)[0];
    let empty_owner = get_node(5, 1);
    model.damage.insert((segment, empty_owner), [0].into());
    let helper = model.get_helper(segment, 0);
    model.edit_cluster(|map, hints| {
        let owners = vec![empty_owner, PREVIOUS_OWNER];
        map.previous_owners
            .insert((segment.group, Slot::ALL[5]), owners);
        hints.down_nodes.extend([PREVIOUS_OWNER, helper]);
    });
    model.run_to_completion();
    let classes: Vec<_> = model.plans.iter().map(|plan| plan.class).collect();
    assert_eq!(classes, [WorkClass::Repair, WorkClass::PriorityRepair]);
}

#[test]
fn previous_owner_that_returns_beside_an_empty_owner_resets_the_failures() {
    let mut model = build_model(0);
    let segment = model.add_segments(1, SMALL_SIZE, 1)[0];
    let previous_owners = [0, 1].map(|operator| get_node(operator, NODES_PER_OPERATOR));
    for (slot, node) in Slot::ALL.into_iter().zip(previous_owners) {
        let owner = model.get_helper(segment, slot.to_index());
        for node in [owner, node] {
            model.damage.insert((segment, node), [0].into());
        }
        model.edit_cluster(|map, hints| {
            map.previous_owners
                .insert((segment.group, slot), vec![node]);
            hints.down_nodes.insert(node);
        });
    }
    model.set_behavior(&previous_owners, Behavior::Dead);
    model.run_for(5.0);
    assert!(matches!(
        model.pending[&segment],
        Some(RepairOutcome::Unrecoverable { .. })
    ));
    assert!(model.reset_groups.is_empty());
    model.behaviors.clear();
    model.edit_cluster(|_, hints| hints.down_nodes.clear());
    model.run_for(0.02);
    assert_eq!(model.reset_groups, [segment.group].into());
}

#[test]
fn repair_finds_its_sources_behind_over_16_empty_owners() {
    for seed in SEEDS {
        let mut model = build_model(seed);
        let segment = model.add_segments(1, SMALL_SIZE, 1)[0];
        for (index, &slot) in Slot::ALL[..5].iter().enumerate() {
            let previous_owners =
                [0, 1, 2, 3].map(|offset| get_node(index as u32, NODES_PER_OPERATOR + offset));
            let owner = model.get_helper(segment, index);
            for &node in previous_owners[..3].iter().chain([&owner]) {
                model.damage.insert((segment, node), [0].into());
            }
            model.edit_cluster(|map, _| {
                map.previous_owners
                    .insert((segment.group, slot), previous_owners.into());
            });
        }
        let empty_copies = [1, 2, 3].map(|index| get_node(5, index));
        model
            .damage
            .extend(empty_copies.map(|node| ((segment, node), [0].into())));
        model.edit_cluster(|map, _| {
            map.previous_owners
                .insert((segment.group, Slot::ALL[5]), empty_copies.into());
        });
        assert!(model.run_to_completion() < 2.0, "seed={seed}");
    }
}

#[test]
fn segment_is_not_unrecoverable_if_a_helper_returns_during_its_repair_by_stripes() {
    let mut model = build_model(0);
    let segment = model.add_segments(1, SMALL_SIZE, 1)[0];
    let [empty_node, dead_node] = [0, 1].map(|index| model.get_helper(segment, index));
    model.damage.insert((segment, empty_node), [0].into());
    model.set_behavior(&[dead_node], Behavior::Dead);
    model.suspends_stripe_repairs = true;
    model.run_for(1.0);
    let plan = model.plans.pop().unwrap();
    assert!(matches!(plan.method, RepairMethod::Stripes(_)));
    model.behaviors.clear();
    model.run_for(0.1);
    model.send_event(RepairEvent::BatchFinished {
        batch: plan.id,
        failure: Some(AttemptFailure::MissingStripe),
    });
    model.run_for(0.01);
    assert_eq!(model.pending[&segment], None);
    assert!(model.run_to_completion() < 0.1);
}

#[test]
fn release_of_a_previous_owner_resets_the_failures() {
    let mut model = build_model(0);
    let segment = model.add_segments(1, SMALL_SIZE, 1)[0];
    let previous_owner = get_node(0, NODES_PER_OPERATOR);
    let [empty_node, dead_node] = [0, 1].map(|index| model.get_helper(segment, index));
    for node in [empty_node, previous_owner] {
        model.damage.insert((segment, node), [0].into());
    }
    model.set_behavior(&[dead_node, previous_owner], Behavior::Dead);
    model.edit_cluster(|map, _| {
        map.previous_owners
            .insert((segment.group, Slot::ALL[0]), vec![previous_owner]);
    });
    model.run_for(5.0);
    model.edit_cluster(|_, _| {});
    model.run_for(1.0);
    assert!(model.reset_groups.is_empty());
    model.edit_cluster(|map, _| map.previous_owners.clear());
    model.run_for(0.01);
    assert_eq!(model.reset_groups, [segment.group].into());
}
