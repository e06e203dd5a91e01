//! How long a thread of this process has run, and how long it has waited for a CPU.

use rustix::thread::Pid;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ThreadTimes {
    pub cpu_time: Duration,
    /// The time in the kernel's run queues.
    pub queue_time: Duration,
}

/// Returns `None` if the kernel has no scheduler statistics.
pub(crate) fn read_thread_times(thread_id: Pid) -> Option<ThreadTimes> {
    let path = format!("/proc/self/task/{}/schedstat", thread_id.as_raw_nonzero());
    let text = std::fs::read_to_string(path).ok()?;
    let mut fields = text
        .split(' ')
        .map(|field| field.parse().ok().map(Duration::from_nanos));
    Some(ThreadTimes {
        cpu_time: fields.next()??,
        queue_time: fields.next()??,
    })
}

/// Returns whether the thread runs or waits for a CPU.
pub(crate) fn is_thread_runnable(thread_id: Pid) -> Option<bool> {
    let path = format!("/proc/self/task/{}/stat", thread_id.as_raw_nonzero());
    let text = std::fs::read_to_string(path).ok()?;
    Some(text.rsplit_once(") ")?.1.starts_with('R'))
}
