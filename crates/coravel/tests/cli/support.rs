//! Runs the executable in a temporary working directory.

use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_coravel");
const CONDITION_TIMEOUT: Duration = Duration::from_secs(120);

/// On drop, stops the cluster in `cluster/` if there is one.
pub struct Workspace(TempDir);

impl Drop for Workspace {
    fn drop(&mut self) {
        self.execute_command("dev down --dir cluster");
    }
}

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// `arguments` is split at spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command
            .args(arguments.split(' '))
            .current_dir(self.0.path());
        command
    }

    fn execute_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Asserts success and returns the standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let output = self.execute_command(arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "coravel {arguments}: {stderr}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_message: &str) {
        let output = self.execute_command(arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(
            output.status.code(),
            Some(1),
            "coravel {arguments}: {stderr}"
        );
        assert!(
            stderr.contains(expected_message),
            "coravel {arguments}: {stderr}"
        );
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.get_path(name)).unwrap()).unwrap()
    }

    pub fn get_status(&self, admin_config: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("status --json --config {admin_config}")))
            .unwrap()
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting for {description}"
        );
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the number of processes whose command line has `path` in it.
pub fn count_processes(path: &Path) -> usize {
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let command_lines =
        entries.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    command_lines
        .filter(|line| line.contains(path.to_str().unwrap()))
        .count()
}
