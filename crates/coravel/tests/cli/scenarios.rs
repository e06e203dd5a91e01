//! `demo` and `bench`.

use crate::support::{Workspace, count_processes, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::{ExitStatus, Stdio};
use std::{fs, path::Path};

#[track_caller]
fn assert_cleaned_up(temporary_directory: &Path) {
    assert_eq!(count_processes(temporary_directory), 0);
    let entries: Vec<_> = fs::read_dir(temporary_directory).unwrap().collect();
    assert!(entries.is_empty(), "{entries:?}");
}

#[test]
fn demo_passes_and_cleans_up() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("tmp");
    let output = workspace
        .build_command("demo")
        .env("TMPDIR", &directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("all 44 files are identical"));
    assert_cleaned_up(&directory);
}

/// Starts a benchmark under `tmp` and sends it `signal` once its cluster is up.
fn signal_benchmark(workspace: &Workspace, signal: Signal) -> ExitStatus {
    let mut command = workspace
        .build_command("bench rebuild --dir tmp --data-size 1MB --object-size 1MB --rounds 999");
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("Preloading"));
    kill_process(Pid::from_child(&child), signal).unwrap();
    wait_until("the exit", || child.try_wait().unwrap().is_some());
    child.wait().unwrap()
}

#[test]
fn interrupted_benchmark_cleans_up_before_it_exits() {
    let workspace = Workspace::new();
    assert_eq!(signal_benchmark(&workspace, Signal::INT).code(), Some(1));
    assert_cleaned_up(&workspace.get_path("tmp"));
}

#[test]
fn killed_benchmark_is_cleaned_up() {
    let workspace = Workspace::new();
    assert_eq!(signal_benchmark(&workspace, Signal::KILL).code(), None);
    let directory = workspace.get_path("tmp");
    wait_until("the cleanup", || count_processes(&directory) == 0);
    assert_cleaned_up(&directory);
}

#[test]
fn benchmark_reports_every_field() {
    let workspace = Workspace::new();
    let output = workspace.run_command(
        "bench rebuild --dir tmp --data-size 20000000 --object-size 1000000 --rounds 2 \
         --nodes-per-operator 1 --read-rate 20 --write-rate 5 --seed 7 --timeline timeline.csv",
    );
    let summary: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!(summary["error_count"], 0);
    assert!(summary["restored_bytes"].as_u64().unwrap() >= 10_000_000);
    assert!(summary["cpu_seconds_per_restored_gb"].is_number());
    for field in [
        "restored_bytes_per_second",
        "read_p50_ms",
        "read_p99_ms",
        "read_count",
        "peak_node_rss_bytes",
    ] {
        assert!(
            summary[field].as_f64().unwrap() > 0.0,
            "{field} in {summary}"
        );
    }
    let timeline = fs::read_to_string(workspace.get_path("timeline.csv")).unwrap();
    assert!(
        timeline.lines().any(|line| line.starts_with("2,0.0,")),
        "{timeline}"
    );
    assert_cleaned_up(&workspace.get_path("tmp"));
}
