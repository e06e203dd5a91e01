//! How long a set of threads has run, and how long it has waited for a CPU.

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use std::collections::HashMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThreadTimes {
    pub cpu_time: Duration,
    /// The time in the kernel's run queues.
    pub queue_time: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct ThreadSet(Mutex<SetState>);

#[derive(Debug, Default)]
struct SetState {
    /// Each thread's times when they were last added to `total`.
    threads: HashMap<Pid, ThreadTimes>,
    total: ThreadTimes,
}

impl ThreadSet {
    pub fn add_current_thread(&self) {
        self.0
            .lock()
            .threads
            .insert(gettid(), ThreadTimes::default());
    }

    pub fn remove_current_thread(&self) {
        self.0.lock().threads.remove(&gettid());
    }

    /// Returns sums that never decrease, or `None` if the kernel has no scheduler statistics.
    pub fn read_times(&self) -> Option<ThreadTimes> {
        let SetState { threads, total } = &mut *self.0.lock();
        for (&thread_id, previous) in threads {
            let times = read_thread_times(thread_id)?;
            total.cpu_time += times.cpu_time.saturating_sub(previous.cpu_time);
            total.queue_time += times.queue_time.saturating_sub(previous.queue_time);
            *previous = times;
        }
        Some(*total)
    }
}

fn read_thread_times(thread_id: Pid) -> Option<ThreadTimes> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn total_keeps_the_cpu_time_of_a_removed_thread() {
        let threads = ThreadSet::default();
        threads.add_current_thread();
        let Some(start) = threads.read_times() else {
            return assert!(!std::fs::exists("/proc/self/schedstat").unwrap());
        };
        let expected = start.cpu_time + Duration::from_millis(5);
        while threads.read_times().unwrap().cpu_time < expected {}
        let total = threads.read_times();
        threads.remove_current_thread();
        assert_eq!(threads.read_times(), total);
    }
}
