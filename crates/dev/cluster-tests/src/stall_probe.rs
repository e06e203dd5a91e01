//! Measures the stalls of the test machine, independently of the code under test.

use crate::TestCluster;
use coravel_devcluster::{ClusterDescription, Role};
use coravel_history::{MIN_STALL_US, Recorder};
use coravel_s3_client::S3Error;
use procfs::process::{Process, Task};
use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const RUN_QUEUE_INTERVAL: Duration = Duration::from_millis(50);

type Stalls = Vec<Range<i64>>;

/// The threads of a gateway that read the requests under test.
#[derive(Clone, Copy)]
pub enum RequestThreads {
    /// For bodies below 1 MiB. The upload threads have a low priority, so their waits would explain
    /// almost any refusal on a busy machine.
    Foreground,
    ForegroundAndUpload,
}

impl RequestThreads {
    fn contains_name(self, name: &str) -> bool {
        name == "foreground" || (name == "upload" && matches!(self, Self::ForegroundAndUpload))
    }
}

/// Reports each delay of a thread that sleeps and syncs one byte on the clusters' file system, and
/// each long wait of one of the `RequestThreads` for a core. Each core has its own queue, so they
/// can wait while the probe's thread does not.
pub struct StallProbe([Sampler; 2]);

struct Sampler {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<io::Result<Stalls>>,
}

impl Sampler {
    /// Calls `find_stall` after each `interval`, and once more at the end.
    fn start(
        interval: Duration,
        mut find_stall: impl FnMut() -> io::Result<Option<Range<i64>>> + Send + 'static,
    ) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let mut stalls = Vec::new();
            loop {
                let signal = stop_receiver.recv_timeout(interval);
                stalls.extend(find_stall()?);
                if signal != Err(mpsc::RecvTimeoutError::Timeout) {
                    return Ok(stalls);
                }
            }
        });
        Self {
            stop_sender,
            thread,
        }
    }

    fn collect_stalls(self) -> io::Result<Stalls> {
        drop(self.stop_sender);
        self.thread.join().expect("the probe does not panic")
    }
}

impl StallProbe {
    pub fn start(cluster: &TestCluster, recorder: Arc<Recorder>, threads: RequestThreads) -> Self {
        Self([
            start_sync_sampler(recorder.clone()),
            start_run_queue_sampler(cluster, recorder, threads),
        ])
    }

    /// Ends the probe, and returns the stalls in the recorder's time.
    pub fn collect_stalls(self) -> io::Result<Stalls> {
        let [sync_stalls, run_queue_stalls] = self.0.map(Sampler::collect_stalls);
        Ok([sync_stalls?, run_queue_stalls?].concat())
    }
}

fn start_sync_sampler(recorder: Arc<Recorder>) -> Sampler {
    let file = tempfile::tempfile().expect("the clusters' file system is writable");
    let mut last_us = recorder.get_time_us();
    Sampler::start(PROBE_INTERVAL, move || {
        file.write_all_at(&[0], 0)?;
        file.sync_data()?;
        let end_us = recorder.get_time_us();
        let start_us = std::mem::replace(&mut last_us, end_us);
        let is_stall = end_us - start_us >= MIN_STALL_US + PROBE_INTERVAL.as_micros() as i64;
        Ok(is_stall.then_some(start_us..end_us))
    })
}

fn start_run_queue_sampler(
    cluster: &TestCluster,
    recorder: Arc<Recorder>,
    threads: RequestThreads,
) -> Sampler {
    let directory = cluster.get_directory().to_owned();
    let mut last_us = recorder.get_time_us();
    let mut waits_us = HashMap::<_, _>::from_iter(read_run_queue_waits(&directory, threads));
    Sampler::start(RUN_QUEUE_INTERVAL, move || {
        let start_us = std::mem::replace(&mut last_us, recorder.get_time_us());
        let increases_us = read_run_queue_waits(&directory, threads)
            .into_iter()
            .map(|(thread_id, wait_us)| wait_us - waits_us.insert(thread_id, wait_us).unwrap_or(0));
        // The kernel adds a wait at its end.
        let wait_us = increases_us
            .max()
            .filter(|&wait_us| wait_us >= MIN_STALL_US);
        Ok(wait_us.map(|wait_us| start_us - wait_us..recorder.get_time_us()))
    })
}

/// Returns the ID of each of the `threads` of the running gateways, and the microseconds for which
/// it has been runnable without a core. A thread that blocks or computes adds nothing.
fn read_run_queue_waits(directory: &Path, threads: RequestThreads) -> Vec<(i32, i64)> {
    let read_wait = |task: Task| {
        let name = task.stat().ok()?.comm;
        threads.contains_name(&name).then_some(())?;
        Some((task.tid, (task.schedstat().ok()?.run_delay / 1000) as i64))
    };
    // A restart changes a gateway's PID.
    let description = ClusterDescription::load(directory);
    let gateways = description
        .iter()
        .flat_map(|description| description.list_processes(Role::Gateway));
    let tasks = gateways.filter_map(|gateway| Process::new(gateway.pid?).ok()?.tasks().ok());
    tasks.flatten().flatten().filter_map(read_wait).collect()
}

/// Returns whether `error` is the refusal that I11 allows after a stall.
pub fn is_order_refusal(error: &S3Error) -> bool {
    let message = error.to_string();
    error.get_status() == Some(503) && message.ends_with("another write may have followed it")
}
