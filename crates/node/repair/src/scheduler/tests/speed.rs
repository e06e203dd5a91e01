//! The rebuild rate with slow and paused helpers. Times are simulated.

use super::*;
use coravel_types::NodeId;

/// Returns the seconds to restore 4.5 GB.
fn time_rebuild(seed: u64, data_size: usize, nodes: &[NodeId], behavior: Behavior) -> f64 {
    let mut model = build_model(seed);
    if nodes == [PREVIOUS_OWNER] {
        add_previous_owner(&mut model);
    }
    model.set_behavior(nodes, behavior);
    model.add_segments((18_000_000_000 / data_size) as u32, data_size, GROUP_COUNT);
    model.run_to_completion()
}

#[test]
fn party_at_a_fifth_of_the_speed_costs_at_most_a_tenth_more_than_a_stopped_one() {
    for (nodes, speed) in [
        (list_nodes(2), HELPER_SPEED),
        (vec![get_node(2, 1)], HELPER_SPEED),
        (vec![PREVIOUS_OWNER], TARGET_SPEED),
    ] {
        for (seed, data_size) in SEEDS
            .map(|seed| (seed, LARGE_SIZE))
            .chain([(0, 4 * SMALL_SIZE)])
        {
            let [slow, stopped] = [Behavior::Serving(speed / 5.0), Behavior::Dead]
                .map(|behavior| time_rebuild(seed, data_size, &nodes, behavior));
            assert!(
                stopped >= 0.9 * slow,
                "{nodes:?}, seed={seed}: {slow} s against {stopped} s"
            );
        }
    }
}

#[test]
fn healthy_operators_share_the_load_and_few_bytes_are_wasted() {
    for seed in SEEDS {
        let mut model = build_model(seed);
        model.add_segments(2400, LARGE_SIZE, GROUP_COUNT);
        model.run_to_completion();
        assert!(
            model.received_bytes < 1.01 * model.restored_bytes,
            "seed={seed}"
        );
        let nodes = model.plans.iter().flat_map(list_source_nodes);
        for operator in 0..5 {
            let count = nodes
                .clone()
                .filter(|node| node.operator.0 == operator)
                .count();
            let share = count as f64 / model.plans.len() as f64;
            assert!(
                (0.6..0.95).contains(&share),
                "seed={seed} operator={operator} share={share}"
            );
        }
    }
}

#[test]
fn fast_previous_owner_serves_nearly_every_batch() {
    let mut model = build_model(0);
    add_previous_owner(&mut model);
    model.add_segments(2400, LARGE_SIZE, GROUP_COUNT);
    model.run_to_completion();
    let chains = model
        .plans
        .iter()
        .filter(|plan| list_source_nodes(plan).len() > 1);
    let chained_count: usize = chains.map(|plan| plan.segments.len()).sum();
    assert!(chained_count < 2400 / 50, "chained_count={chained_count}");
}

#[test]
fn operator_that_recovers_its_speed_is_used_again() {
    let mut model = build_model(0);
    model.set_behavior(&list_nodes(2), Behavior::Serving(HELPER_SPEED / 5.0));
    model.add_segments(2400, LARGE_SIZE, GROUP_COUNT);
    model.run_for(10.0);
    model.behaviors.clear();
    model.run_for(35.0);
    let mut nodes = model.list_running_plans().flat_map(list_source_nodes);
    assert!(nodes.any(|node| node.operator.0 == 2));
}

#[test]
fn rate_recovers_within_three_seconds_of_a_pause() {
    for (nodes, seed) in [list_nodes(2), vec![get_node(2, 1)]]
        .iter()
        .flat_map(|nodes| SEEDS.map(move |seed| (nodes, seed)))
    {
        let [paused, stopped] = [Behavior::Paused, Behavior::Dead].map(|behavior| {
            let mut model = build_model(seed);
            model.add_segments(2400, LARGE_SIZE, GROUP_COUNT);
            model.run_for(5.0);
            model.set_behavior(nodes, behavior);
            model.run_for(3.0);
            let initial_bytes = model.received_bytes;
            model.run_for(3.0);
            model.received_bytes - initial_bytes
        });
        assert!(
            paused >= 0.9 * stopped,
            "{nodes:?}, seed={seed}: {paused} against {stopped} bytes"
        );
    }
}

#[test]
fn target_with_a_slow_disk_forms_long_batches_to_the_end() {
    let mut model = build_model(0);
    model.scheduler.set_disk_slow(true);
    model.add_segments(8 * 400, SMALL_SIZE, 8);
    model.run_to_completion();
    assert_eq!(model.plans.len(), 8 * 2);
}

#[test]
fn batch_is_restarted_for_a_slow_helper_but_not_for_its_reported_queue() {
    let count_restarts = |is_disk_slow, delays_ms: [u64; 2]| {
        let mut model = build_model(0);
        model.scheduler.set_disk_slow(is_disk_slow);
        model.add_segments(800, LARGE_SIZE, GROUP_COUNT);
        let delays = delays_ms.map(Duration::from_millis).into();
        model.disk_delays = list_nodes(2)
            .into_iter()
            .map(|node| (node, delays))
            .collect();
        model.run_to_completion();
        let counts = model.plans.iter().map(|plan| plan.segments.len());
        counts.sum::<usize>() - 800
    };
    for is_disk_slow in [false, true] {
        assert_eq!(count_restarts(is_disk_slow, [1000, 1000]), 0);
        assert_eq!(count_restarts(is_disk_slow, [2000, 300]), 0);
        assert!(count_restarts(is_disk_slow, [1000, 0]) > 16);
        assert!(count_restarts(is_disk_slow, [10_000, 1000]) > 16);
    }
}

#[test]
fn chains_omit_the_helper_with_the_longest_reported_delay() {
    let mut model = build_model(0);
    let delays = (Duration::ZERO, Duration::from_millis(900));
    model.disk_delays = list_nodes(2)
        .into_iter()
        .map(|node| (node, delays))
        .collect();
    model.add_segments(800, LARGE_SIZE, GROUP_COUNT);
    model.run_to_completion();
    let nodes = model.plans.iter().flat_map(list_source_nodes);
    let share = nodes.filter(|node| node.operator.0 == 2).count() as f64 / model.plans.len() as f64;
    assert!(share < 0.5, "share={share}");
}

#[test]
fn helper_that_reports_far_less_than_its_delay_is_omitted() {
    let [understated, stopped] = [false, true].map(|is_stopped| {
        let mut model = build_model(0);
        let delays = (Duration::from_millis(3500), Duration::from_millis(1));
        model.disk_delays = list_nodes(2)
            .into_iter()
            .map(|node| (node, delays))
            .collect();
        if is_stopped {
            model.set_behavior(&list_nodes(2), Behavior::Dead);
        }
        model.add_segments(1200, LARGE_SIZE, GROUP_COUNT);
        model.run_to_completion()
    });
    assert!(
        stopped >= 0.9 * understated,
        "{understated} s against {stopped} s"
    );
}

/// Returns the longest of 300 short rebuilds onto a slow disk, beside an operator with `behavior`.
fn time_slowest_short_rebuild(behavior: Behavior) -> f64 {
    let time_rebuild = |seed| {
        let mut model = build_model(seed);
        model.scheduler.set_disk_slow(true);
        model.set_behavior(&list_nodes(2), behavior);
        model.add_segments(28, LARGE_SIZE, GROUP_COUNT);
        model.run_to_completion()
    };
    (0..300).map(time_rebuild).fold(0.0, f64::max)
}

#[test]
fn target_with_a_slow_disk_always_leaves_a_capped_operator_in_a_short_rebuild() {
    let seconds = time_slowest_short_rebuild(Behavior::Serving(200e3));
    assert!(seconds < 10.0, "seconds={seconds}");
}

#[test]
fn operator_that_reports_its_cap_delays_a_short_rebuild_like_a_stopped_one() {
    let [capped, stopped] =
        [Behavior::Capped(200e3), Behavior::Dead].map(time_slowest_short_rebuild);
    assert!(capped < stopped + 0.25, "{capped} s against {stopped} s");
}

#[test]
fn equally_capped_operators_share_the_load_without_restarts() {
    let mut model = build_model(0);
    for operator in 0..5 {
        model.set_behavior(&list_nodes(operator), Behavior::Capped(HELPER_SPEED));
    }
    model.add_segments(2400, LARGE_SIZE, GROUP_COUNT);
    let capped_seconds = model.run_to_completion();
    assert!(model.received_bytes < 1.01 * model.restored_bytes);
    let mut model = build_model(0);
    model.add_segments(2400, LARGE_SIZE, GROUP_COUNT);
    let seconds = model.run_to_completion();
    assert!(
        capped_seconds < 1.05 * seconds,
        "{capped_seconds} s against {seconds} s"
    );
}

#[test]
fn group_with_slow_helpers_does_not_collect_the_batches() {
    let mut model = build_model(0);
    let segments = model.add_segments(2400, LARGE_SIZE, 16);
    let slow_nodes = [0, 1, 2, 3, 4].map(|slot| model.get_helper(segments[0], slot));
    model.set_behavior(&slow_nodes, Behavior::Serving(HELPER_SPEED / 4.0));
    for _ in 0..20 {
        model.run_for(0.5);
        let get_group = |plan: &BatchPlan| plan.segments[0].descriptor.id.group;
        let groups = model.list_running_plans().map(get_group);
        let batch_count = groups.filter(|group| *group == segments[0].group).count();
        assert!(batch_count <= 1, "batch_count={batch_count}");
    }
}
