//! The log of a child process.

use coravel_service::{LogConfig, flush_log, initialize_logging, install_panic_hook};
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const CHILD_VARIABLE: &str = "CORAVEL_TEST_LOGGING_CHILD";

/// Runs the test `name` in a child process. In that process, starts the log and returns `None`.
fn start_child(name: &str) -> Option<Child> {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let (current, maximum) = (Some(0), Some(0));
        setrlimit(Resource::Core, Rlimit { current, maximum }).unwrap();
        install_panic_hook();
        let config = LogConfig {
            level: "debug".to_owned(),
            ..LogConfig::default()
        };
        initialize_logging(&config).unwrap();
        return None;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command
        .args(["--nocapture", "--exact", name])
        .env(CHILD_VARIABLE, "1");
    Some(
        command
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    )
}

#[test]
fn repeated_warning_is_limited_and_counted() {
    let Some(child) = start_child("repeated_warning_is_limited_and_counted") else {
        for _ in 0..1000 {
            tracing::warn!("frequent warning");
            tracing::debug!("frequent detail");
        }
        tracing::warn!("rare warning");
        return flush_log();
    };
    let log = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    let count_lines = |text| log.matches(text).count();
    let warning_count = count_lines("frequent warning");
    assert!((50..60).contains(&warning_count), "{log}");
    assert!(
        log.contains(&format!("suppressed_count={}", 1000 - warning_count)),
        "{log}"
    );
    assert_eq!(
        ["frequent detail", "rare warning"].map(count_lines),
        [1000, 1]
    );
}

#[test]
fn unread_log_blocks_neither_logging_nor_an_abort() {
    let Some(mut child) = start_child("unread_log_blocks_neither_logging_nor_an_abort") else {
        (0..100_000).for_each(|index| tracing::debug!(index, "more than a pipe holds"));
        panic!("the end of the child");
    };
    let deadline = Instant::now() + Duration::from_secs(60);
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    child.kill().unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(Signal::ABORT.as_raw()));
}

#[test]
fn abort_writes_the_queued_lines_and_the_panic() {
    let Some(child) = start_child("abort_writes_the_queued_lines_and_the_panic") else {
        tracing::error!("last line");
        panic!("the end of the child");
    };
    let log = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    let (_, remainder) = log.split_once("last line").unwrap();
    assert!(
        remainder.contains("panicked at") && remainder.contains("the end of the child"),
        "{log}"
    );
}
