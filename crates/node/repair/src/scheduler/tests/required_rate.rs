//! The rate that the deadline requires, beside reads and uploads that leave no spare capacity.

use super::*;

fn count_priority_plans(model: &Model) -> usize {
    let plans = model.plans.iter();
    plans
        .filter(|plan| plan.class == WorkClass::PriorityRepair)
        .count()
}

#[test]
fn saturated_cluster_restores_the_required_rate_and_no_more() {
    for seed in SEEDS {
        for deadline_rate in [0, 20_000_000, 70_000_000] {
            let mut model = build_model(seed);
            model.is_saturated = true;
            model.scheduler.set_deadline_rate(deadline_rate);
            model.add_segments(2000, LARGE_SIZE, GROUP_COUNT);
            model.run_for(20.0);
            let start_bytes = model.restored_bytes;
            model.run_for(60.0);
            let rate = (model.restored_bytes - start_bytes) / 60.0;
            let ratio = rate / deadline_rate.max(MIN_REQUIRED_BYTES_PER_SECOND) as f64;
            assert!(
                (0.95..1.05).contains(&ratio),
                "deadline_rate={deadline_rate} rate={rate}"
            );
        }
    }
}

#[test]
fn last_segments_of_a_saturated_cluster_keep_the_required_rate() {
    for segment_count in [1, 5, 40] {
        let mut model = build_model(0);
        model.is_saturated = true;
        model.add_segments(segment_count, LARGE_SIZE, GROUP_COUNT);
        let seconds = model.run_to_completion();
        let expected = model.restored_bytes / MIN_REQUIRED_BYTES_PER_SECOND as f64;
        assert!(
            seconds < expected + 5.0,
            "segment_count={segment_count} seconds={seconds}"
        );
    }
}

#[test]
fn spare_capacity_above_the_required_rate_needs_no_priority() {
    let mut model = build_model(0);
    model.scheduler.set_deadline_rate(70_000_000);
    model.add_segments(1000, LARGE_SIZE, GROUP_COUNT);
    model.run_to_completion();
    assert_eq!(count_priority_plans(&model), 0);
}

#[test]
fn priority_ends_when_spare_capacity_returns() {
    let mut model = build_model(0);
    model.is_saturated = true;
    model.add_segments(1000, LARGE_SIZE, GROUP_COUNT);
    model.run_for(30.0);
    model.is_saturated = false;
    model.run_for(2.0);
    let count = count_priority_plans(&model);
    model.run_to_completion();
    assert!(
        count > 0 && count_priority_plans(&model) == count,
        "count={count}"
    );
}

#[test]
fn priority_batches_keep_the_rate_limit() {
    let config = RepairConfig {
        max_bytes_per_second: 1_000_000,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    model.is_saturated = true;
    model.scheduler.set_deadline_rate(70_000_000);
    model.add_segments(100, LARGE_SIZE, GROUP_COUNT);
    model.run_for(10.0);
    assert_eq!(count_priority_plans(&model), 1);
    assert!(model.plans.iter().all(|plan| plan.is_rate_limited));
}

#[test]
fn only_a_lag_behind_the_deadline_gives_priority_to_all_batches() {
    for (deadline_rate, expected_count) in [(0, 3), (3_000_000, 16)] {
        let mut model = build_model(0);
        model.is_saturated = true;
        model.set_behavior(&[TARGET], Behavior::Serving(1e6));
        model.scheduler.set_deadline_rate(deadline_rate);
        model.add_segments(1000, LARGE_SIZE, GROUP_COUNT);
        model.run_for(150.0);
        let plans = model.list_running_plans();
        let plans = plans.filter(|plan| plan.class == WorkClass::PriorityRepair);
        assert_eq!(
            plans.count(),
            expected_count,
            "deadline_rate={deadline_rate}"
        );
    }
}
