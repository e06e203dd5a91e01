//! Keeps a long download from delaying the other tasks of its runtime.
//!
//! A tokio worker that an I/O event has woken runs the task itself, and wakes no other worker. Until
//! the task yields, nobody polls sockets or timers, and the last task that it has woken waits too.
//! A download yields only every few milliseconds (journal/zero-copy-sends.md).

use std::sync::atomic::{AtomicUsize, Ordering};

/// A smaller response is not worth the wakeup.
const MIN_WRITTEN_SIZE: usize = 512 << 10;

#[derive(Default)]
pub(super) struct DriverHandoff {
    /// Since the start of the connection's current poll.
    written_size: AtomicUsize,
}

impl DriverHandoff {
    pub fn start_poll(&self) {
        self.written_size.store(0, Ordering::Relaxed);
    }

    /// Wakes another worker once per poll, at `MIN_WRITTEN_SIZE` bytes.
    pub fn record_write(&self, size: usize) {
        let previous_size = self.written_size.fetch_add(size, Ordering::Relaxed);
        if previous_size < MIN_WRITTEN_SIZE && previous_size + size >= MIN_WRITTEN_SIZE {
            // The second task moves the first from the LIFO slot to the run queue, which wakes a
            // worker. tokio's `enable_eager_driver_handoff` is unstable, and applies to every task.
            for _ in 0..2 {
                tokio::spawn(async {});
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn woken_task_and_timers_run_while_a_download_holds_its_worker() {
        let download = tokio::spawn(async {
            let (sender, receiver) = std::sync::mpsc::channel();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(1)).await;
                sender.send(())
            });
            DriverHandoff::default().record_write(MIN_WRITTEN_SIZE);
            receiver.recv_timeout(Duration::from_secs(30))
        });
        download.await.unwrap().unwrap();
    }
}
