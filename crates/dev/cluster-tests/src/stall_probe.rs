//! Measures the stalls of the test machine, independently of the cluster's processes.

use coravel_history::{MIN_STALL_US, Recorder};
use coravel_s3_client::S3Error;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// A thread that sleeps and syncs one byte on the clusters' file system, in a loop.
pub struct StallProbe {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<io::Result<Vec<Range<i64>>>>,
}

impl StallProbe {
    pub fn start(recorder: Arc<Recorder>) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let mut start_us = recorder.get_time_us();
        let thread = std::thread::spawn(move || {
            let (file, mut stalls) = (tempfile::tempfile()?, Vec::new());
            loop {
                let signal = stop_receiver.recv_timeout(PROBE_INTERVAL);
                file.write_all_at(&[0], 0)?;
                file.sync_data()?;
                let end_us = recorder.get_time_us();
                if end_us - start_us >= MIN_STALL_US + PROBE_INTERVAL.as_micros() as i64 {
                    stalls.push(start_us..end_us);
                }
                if signal != Err(mpsc::RecvTimeoutError::Timeout) {
                    return Ok(stalls);
                }
                start_us = end_us;
            }
        });
        Self {
            stop_sender,
            thread,
        }
    }

    /// Ends the probe, and returns its delayed iterations in the recorder's time.
    pub fn collect_stalls(self) -> io::Result<Vec<Range<i64>>> {
        drop(self.stop_sender);
        self.thread.join().expect("the probe does not panic")
    }
}

/// Returns whether `error` is the refusal that I11 allows after a stall.
pub fn is_order_refusal(error: &S3Error) -> bool {
    let message = error.to_string();
    error.get_status() == Some(503) && message.ends_with("another write may have followed it")
}
