//! More running repairs than `max_buffer_bytes` holds. The model checks that limit at every step.

use super::*;

#[test]
fn target_runs_120_full_segments_through_a_pause_in_the_default_buffers() {
    for seed in SEEDS {
        let config = RepairConfig {
            max_in_flight: 60.try_into().unwrap(),
            ..RepairConfig::default()
        };
        let mut model = Model::new(config, seed);
        model.add_segments(1200, 16 << 20, GROUP_COUNT);
        model.run_for(5.0);
        let running_count = model.count_running_segments();
        assert!(running_count >= 116, "running_count={running_count}");
        model.set_behavior(&list_nodes(2), Behavior::Paused);
        let start_bytes = model.restored_bytes;
        model.run_for(30.0);
        let rate = (model.restored_bytes - start_bytes) / 30.0;
        assert!(rate > TARGET_SPEED / 2.0, "seed={seed} rate={rate}");
        model.behaviors.clear();
        model.run_to_completion();
        let wasted_size = model.received_bytes - model.restored_bytes;
        assert!(
            wasted_size < (128 << 20) as f64,
            "seed={seed} wasted_size={wasted_size}"
        );
    }
}

#[test]
fn batches_that_wait_for_a_helper_hold_no_buffer() {
    let config = RepairConfig {
        max_buffer_bytes: 8 << 20,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    let delay = Duration::from_secs(1);
    model.disk_delays = (0..5)
        .flat_map(list_nodes)
        .map(|node| (node, (delay, delay)))
        .collect();
    model.add_segments(16, LARGE_SIZE, GROUP_COUNT);
    // Two fit in the buffers, so eight consecutive waits would take 8 s.
    let seconds = model.run_to_completion();
    assert!(seconds < 3.0, "seconds={seconds}");
    assert_eq!(model.plans.len(), 16);
}

#[test]
fn late_batches_with_priority_share_the_buffers() {
    let config = RepairConfig {
        max_buffer_bytes: 20 << 20,
        ..RepairConfig::default()
    };
    let mut model = Model::new(config, 0);
    model.is_saturated = true;
    model.scheduler.set_deadline_rate(10 * TARGET_SPEED as u64);
    model.add_segments(2000, LARGE_SIZE, GROUP_COUNT);
    model.run_for(20.0);
    let plans = model.list_running_plans();
    let priority_count = plans
        .filter(|plan| plan.class == WorkClass::PriorityRepair)
        .count();
    assert!(priority_count > 10, "priority_count={priority_count}");
}
