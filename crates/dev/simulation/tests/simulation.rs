//! Runs the simulation's binary, because its overrides of the C library apply to a whole process.

use serde_json::Value;
use std::process::{Command, Output};

fn run_simulation(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_coravel-simulation"));
    // A corrupt replica logs its cause while it waits for a refill, and does not exit.
    command.env("RUST_LOG", "error");
    command.args(arguments.split(' ')).output().unwrap()
}

fn run_for_report(arguments: &str) -> Value {
    let output = run_simulation(arguments);
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "`{arguments}` failed: {errors}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn measurement_replays_and_is_bounded_by_its_links() {
    let arguments = "measure rebuild --objects 10 --object-size 1000000 --node-mbit 8 --min-reads 0 --read-rate 0.2";
    let figures = run_for_report(arguments);
    assert_eq!(figures, run_for_report(arguments));
    let rate = figures["rebuild_mb_per_second"].as_f64().unwrap();
    assert!(rate > 0.0 && rate < 1.0, "{rate} MB/s on links of 1 MB/s");
    assert_eq!(figures["failed_read_count"], 0);
}

/// The first message of each batch takes longer than `stall_timeout` to cross its chain.
#[test]
fn repair_on_slow_links_does_not_time_out() {
    let figures = run_for_report(
        "measure rebuild --node-mbit 1 --nodes-per-operator 1 --gateways 1 --groups 8 --objects 24 --object-size 1000000 --read-rate 0",
    );
    let rate = figures["rebuild_mb_per_second"].as_f64().unwrap();
    assert!(rate > 0.04, "{rate} MB/s on links of 0.125 MB/s");
}

/// A link gives priority repairs only TCP's share (journal/repair-deadline.md).
#[test]
#[ignore = "expected to fail; long form"]
#[should_panic = "known issue"]
fn repair_keeps_its_minimum_rate_on_overloaded_links() {
    let figures = run_for_report(
        "measure rebuild --node-mbit 200 --nodes-per-operator 1 --gateways 2 --groups 16 --objects 60 --object-size 8000000 --read-rate 8 --min-reads 0",
    );
    let rate = figures["rebuild_mb_per_second"].as_f64().unwrap();
    assert!(rate > 4.5, "known issue: {rate} MB/s");
}

#[test]
fn seeds_pass_and_replay() {
    let reports = std::thread::scope(|scope| {
        let runs = [1, 1, 2, 2, 3, 3]
            .map(|seed| scope.spawn(move || run_for_report(&format!("seed {seed}"))));
        runs.map(|run| run.join().unwrap())
    });
    for [first, second] in reports.as_chunks().0 {
        assert_eq!(first, second);
        assert!(first["acknowledged_count"].as_u64() > Some(20), "{first}");
        assert!(first["verified_object_count"].as_u64() > Some(0), "{first}");
    }
    assert_ne!(reports[0]["trace_hash"], reports[2]["trace_hash"]);
}

#[test]
fn versions_and_locks_survive_faults() {
    let reports = std::thread::scope(|scope| {
        let runs = [1, 2]
            .map(|seed| scope.spawn(move || run_for_report(&format!("seed {seed} --versions"))));
        runs.map(|run| run.join().unwrap())
    });
    for report in reports {
        assert!(
            report["verified_version_count"].as_u64() > Some(5),
            "{report}"
        );
    }
}

#[test]
fn sealed_buckets_survive_faults() {
    let report = run_for_report("seed 3 --versions --sealed-names");
    for name in ["verified_object_count", "verified_version_count"] {
        assert!(report[name].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn node_that_confirms_an_erasure_has_no_copy() {
    let count_confirmations = |seed| {
        let report = run_for_report(&format!("seed {seed} --erasure"));
        report["verified_confirmation_count"].as_u64().unwrap()
    };
    assert!((1..=3).map(count_confirmations).sum::<u64>() > 20);
}

#[test]
fn wrong_clocks_misdate_nothing_and_end_no_period_early() {
    // Most catalog clocks slow; a slewing leader's handover; a restore on a fast host; a restart
    // with two slow hosts; most catalog clocks fast.
    let reports = std::thread::scope(|scope| {
        let runs = [30, 32, 36, 37, 43].map(|seed| {
            scope.spawn(move || run_for_report(&format!("seed {seed} --clocks --rounds 1")))
        });
        runs.map(|run| run.join().unwrap())
    });
    for kind in ["date", "retention", "expiry", "overwrite"] {
        let name = format!("verified_{kind}_count");
        let counts = reports.iter().map(|report| report[&name].as_u64().unwrap());
        assert!(counts.sum::<u64>() > 5, "{name}: {reports:?}");
    }
}

#[test]
fn expiry_under_a_step_of_all_clocks_is_detected() {
    let output = run_simulation("seed 30 --clocks --rounds 1 --plant shared-clock-steps");
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(errors.contains("a version expired early"), "{errors}");
}

fn run_recovery_script(script: &str) {
    for seed in 1..=3 {
        run_for_report(&format!("recovery {script} {seed}"));
    }
}

#[test]
fn lease_survives_a_lost_operator_a_paused_one_and_an_election() {
    run_recovery_script("lost-operators");
}

#[test]
fn restored_catalog_adopts_the_groups_of_absent_nodes() {
    run_recovery_script("restore");
}

#[test]
fn old_quorum_never_serves_after_a_restored_catalog() {
    run_recovery_script("old-quorum");
}

#[test]
fn abandoned_restore_beside_three_empty_hosts_serves_no_stale_read() {
    run_recovery_script("abandoned-restore");
}

#[test]
fn rollback_cannot_lose_the_registration_of_a_first_run() {
    run_recovery_script("rollback");
}

#[test]
fn receipt_lists_an_upload_whose_lease_a_rollback_has_lost() {
    run_recovery_script("lost-lease");
}

#[test]
fn second_fault_during_a_rebuild_delays_no_upload_by_two_seconds() {
    for script in [
        "paused-node",
        "killed-node",
        "paused-follower",
        "killed-follower",
    ] {
        run_recovery_script(script);
    }
}

#[test]
fn paused_node_delays_no_upload_of_many_segments_by_two_seconds() {
    run_recovery_script("paused-large-upload");
}

/// Asserts that one of the first seeds fails with `bug`, with one of `expected_messages`.
fn assert_bug_is_detected(bug: &str, expected_messages: &[&str]) {
    let is_detected = (1..=12).any(|seed| {
        let output = run_simulation(&format!("seed {seed} --plant {bug}"));
        let errors = String::from_utf8_lossy(&output.stderr);
        !output.status.success()
            && expected_messages
                .iter()
                .any(|message| errors.contains(message))
    });
    assert!(is_detected, "no seed detects {bug}");
}

#[test]
fn stale_lookups_are_detected() {
    assert_bug_is_detected("stale-lookups", &["not linearizable"]);
}

#[test]
fn bypassed_locks_are_detected() {
    assert_bug_is_detected("bypassed-locks --versions", &["the versions of key"]);
}

#[test]
fn missing_node_syncs_are_detected() {
    assert_bug_is_detected("no-node-syncs", &["for full redundancy", "is not intact"]);
}

#[test]
fn missing_catalog_syncs_are_detected() {
    assert_bug_is_detected("no-catalog-syncs", &["is corrupt", "for five voters"]);
}
