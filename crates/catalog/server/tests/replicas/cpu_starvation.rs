//! A leader whose other threads leave its state machine little CPU time.

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer};
use coravel_protocol::command::{Operation, Precondition};
use coravel_types::MAX_DELETED_KEY_COUNT;
use parking_lot::Mutex;
use rustix::thread::{CpuSet, gettid, sched_getcpu, sched_setaffinity};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::RwLock;
use tokio::task::spawn_blocking;

/// The stall detector needs twice this.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(1500);
const SPINNING_THREAD_COUNT: usize = 6;
const MAX_NICE_VALUE: i32 = 19;
/// Exceeds the blocking threads of a replica.
const JOB_COUNT: usize = 1000;

fn pin_current_thread(cpu: usize) {
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    sched_setaffinity(None, &cpus).unwrap();
}

/// Pins all blocking threads of `runtime` to `cpu`, at the lowest priority.
async fn lower_blocking_threads(runtime: &Handle, cpu: usize) {
    let lock = Arc::new(RwLock::new(()));
    let guard = lock.write().await;
    let spawn_job = |_| {
        let lock = lock.clone();
        runtime.spawn_blocking(move || {
            // Each job keeps its thread until the pool has started all threads.
            drop(lock.blocking_read());
            pin_current_thread(cpu);
            rustix::process::setpriority_process(Some(gettid()), MAX_NICE_VALUE).unwrap();
        })
    };
    let jobs = Vec::from_iter((0..JOB_COUNT).map(spawn_job));
    drop(guard);
    futures::future::try_join_all(jobs).await.unwrap();
}

#[tokio::test]
async fn leader_whose_state_machine_waits_for_a_cpu_does_not_hand_over() {
    let (mut cluster, runtimes) = (Cluster::create(), Arc::new(Mutex::new(Vec::new())));
    let started_runtimes = runtimes.clone();
    cluster.adjust_config = Box::new(move |config| {
        config.replication.election_timeout = ELECTION_TIMEOUT;
        started_runtimes.lock().push(Handle::current());
    });
    cluster.start_hosts(&HOSTS).await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("scans").await.unwrap();
    let (leader, cpu) = (cluster.find_leader().await, sched_getcpu());
    let runtime = runtimes.lock()[leader as usize].clone();
    lower_blocking_threads(&runtime, cpu).await;

    let deadline = Instant::now() + 3 * ELECTION_TIMEOUT;
    let spin_until_deadline = move || {
        pin_current_thread(cpu);
        while Instant::now() < deadline {
            std::hint::spin_loop();
        }
    };
    let spinners = [(); SPINNING_THREAD_COUNT].map(|()| spawn_blocking(spin_until_deadline));
    let deletion = Operation::DeleteObjects {
        bucket: "scans".into(),
        keys: Vec::from_iter((0..MAX_DELETED_KEY_COUNT).map(|index| format!("{index:01000}"))),
        precondition: Precondition::None,
    };
    // On a busy machine the entry can miss the commit timeout.
    drop(writer.run_operation(deletion).await);
    futures::future::try_join_all(spinners).await.unwrap();
    assert_eq!(cluster.find_leader().await, leader);
}
