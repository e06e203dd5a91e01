//! Tells a state machine that lacks CPU time from one that waits for its disk (journal/overload.md).

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use std::sync::Arc;

/// The threads that apply entries or flush their changes. Clones share the set.
#[derive(Clone, Default)]
pub struct WriterThreads(Arc<Mutex<Vec<Pid>>>);

impl WriterThreads {
    /// The calling thread is in the set while `operation` runs.
    pub(super) fn run_as_writer<T>(&self, operation: impl FnOnce() -> T) -> T {
        let thread_id = gettid();
        self.0.lock().push(thread_id);
        let output = operation();
        self.0.lock().retain(|&other| other != thread_id);
        output
    }

    /// Returns whether one of the threads runs or waits for a CPU, and false without `/proc`.
    pub fn has_runnable_thread(&self) -> bool {
        let thread_ids = self.0.lock().clone();
        thread_ids.into_iter().any(|thread_id| {
            let path = format!("/proc/self/task/{}/stat", thread_id.as_raw_nonzero());
            let text = std::fs::read_to_string(path).unwrap_or_default();
            // The state follows the thread's name, which is in parentheses.
            text.rsplit_once(") ")
                .is_some_and(|(_, fields)| fields.starts_with('R'))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::channel;

    #[test]
    fn only_a_writer_that_is_not_blocked_is_runnable() {
        let threads = WriterThreads::default();
        assert!(threads.run_as_writer(|| threads.has_runnable_thread()));
        assert!(!threads.has_runnable_thread());

        let ((start_sender, start), (end_sender, end)) = (channel(), channel::<()>());
        let writer_threads = threads.clone();
        let block_thread = move || start_sender.send(()).map(|()| end.recv());
        let writer = std::thread::spawn(move || writer_threads.run_as_writer(block_thread));
        start.recv().unwrap();
        while threads.has_runnable_thread() {
            std::thread::yield_now();
        }
        drop(end_sender);
        writer.join().unwrap().unwrap().unwrap_err();
    }
}
