//! Runs the simulation's binary, because its overrides of the C library apply to a whole process.

use serde_json::Value;
use std::process::{Command, Output};

fn run_simulation(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_coravel-simulation"));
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
