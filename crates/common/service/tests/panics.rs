//! The panic hook, in a child process.

use coravel_service::{install_panic_hook, isolate_panics};
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

const CHILD_VARIABLE: &str = "CORAVEL_TEST_PANIC_CHILD";

#[tokio::test]
async fn only_a_panic_outside_isolation_aborts() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let (current, maximum) = (Some(0), Some(0));
        setrlimit(Resource::Core, Rlimit { current, maximum }).unwrap();
        install_panic_hook();
        assert_eq!(isolate_panics(async { 7 }).await, Some(7));
        let result: Option<()> = isolate_panics(async { panic!("isolated") }).await;
        println!("isolated result: {result:?}");
        // A task does not inherit the isolation of the task that spawned it.
        isolate_panics(async { tokio::spawn(async { panic!("not isolated") }).await }).await;
        return;
    }
    let output = Command::new(std::env::current_exe().unwrap())
        .arg("--nocapture")
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("isolated result: None"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("not isolated"));
    assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()));
}
