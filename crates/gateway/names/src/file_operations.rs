//! Tracks the running system calls on the index file, so that a hung disk is detected.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

#[derive(Debug, Default)]
pub(crate) struct FileOperations {
    /// From the oldest.
    start_times: Mutex<Vec<Instant>>,
}

impl FileOperations {
    pub fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        self.start_times.lock().push(started_at);
        let result = operation();
        let mut start_times = self.start_times.lock();
        if let Some(index) = start_times.iter().position(|time| *time == started_at) {
            start_times.remove(index);
        }
        result
    }

    /// Returns whether a running operation has exceeded `timeout`.
    pub fn is_stalled(&self, timeout: Duration) -> bool {
        let start_times = self.start_times.lock();
        start_times
            .first()
            .is_some_and(|time| time.elapsed() > timeout)
    }
}
