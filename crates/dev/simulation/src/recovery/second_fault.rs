//! A second fault during the loss or the rebuild of an operator, under uploads and reads.

use super::Run;
use crate::cluster::ClusterOptions;
use crate::engine::HostId;
use crate::measurement::DataSet;
use anyhow::{Result, ensure};
use coravel_client::{Client, ClientConfig};
use coravel_history::SEGMENT_SIZE;
use coravel_types::Slot;
use rand::{Rng, seq::IndexedRandom};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const REQUEST_COUNT: usize = 300;
/// Half of them have a projection on each node.
const LARGE_SEGMENT_COUNT: usize = 64;
const MAX_UPLOAD_LATENCY: Duration = Duration::from_secs(2);
const MAX_READ_P99: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub(super) enum SecondFault {
    PausedNode,
    KilledNode,
    PausedFollower,
    KilledFollower,
}

/// Each operator needs a second node, or no group would keep five owners.
pub(super) fn configure_cluster(options: &mut ClusterOptions) {
    (options.nodes_per_operator, options.group_count) = (2, 16);
    options.round_trips = [Duration::from_millis(5), Duration::from_millis(10)];
    for model in [&mut options.node_model, &mut options.server_model] {
        // The uploads send 1.3 Gbit/s.
        model.link_bytes_per_second = 1_250_000_000;
        model.disk_requests_per_second = 20_000;
    }
    options.client_config.audit = ClientConfig::default().audit;
    options.configure_catalog = Box::new(|_| {});
    options.configure_node = Box::new(|_| {});
}

/// Returns the sorted latencies of the uploads and of the reads.
async fn run_load(client: Client, objects: DataSet) -> Result<[Vec<Duration>; 2]> {
    let uploads = DataSet::generate(REQUEST_COUNT, 4 * SEGMENT_SIZE);
    let (mut puts, mut reads) = (JoinSet::new(), JoinSet::new());
    for index in 0..REQUEST_COUNT {
        let start_time = Instant::now();
        let read_index = index % objects.object_count;
        reads.spawn(
            objects
                .clone()
                .read_object(client.clone(), read_index, start_time),
        );
        let (client, uploads) = (client.clone(), uploads.clone());
        puts.spawn(async move {
            uploads.put_object(&client, "upload", index).await?;
            Ok(start_time.elapsed())
        });
        sleep(REQUEST_INTERVAL).await;
    }
    let collect_latencies = async |tasks: JoinSet<Result<Duration>>| {
        let mut latencies = Result::<Vec<_>>::from_iter(tasks.join_all().await)?;
        latencies.sort();
        anyhow::Ok(latencies)
    };
    Ok([
        collect_latencies(puts).await?,
        collect_latencies(reads).await?,
    ])
}

impl Run {
    /// Loses an operator, and pauses a node during an upload for which it then has no substitute.
    pub(super) fn pause_node_during_large_upload(&mut self) -> Result<()> {
        for host in self.cluster.operators[5].hosts.clone() {
            self.cluster.kill_process(host);
        }
        let hosts = &self.cluster.operators[self.random.random_range(0..5)].hosts;
        let host = *hosts
            .choose(&mut self.random)
            .expect("an operator has nodes");
        self.objects = DataSet::generate(1, LARGE_SEGMENT_COUNT * SEGMENT_SIZE);
        let start_upload = |run: &mut Self| {
            let objects = run.objects.clone();
            run.cluster
                .spawn_client(run.cluster.gateways[0], async |client| {
                    let start_time = Instant::now();
                    objects.put_objects(client).await?;
                    anyhow::Ok(start_time.elapsed())
                })
        };
        let upload = start_upload(self);
        let usual_latency = self.cluster.processes.wait_for_task(upload)??;
        // The second pause ends before the gateway could have moved the node's segments.
        for pause_duration in [Duration::from_secs(10), Duration::from_millis(700)] {
            let upload = start_upload(self);
            let progress = self.random.random_range(0.7..0.95);
            self.cluster
                .processes
                .advance_time(usual_latency.mul_f64(progress));
            self.cluster.processes.set_paused(host, true);
            self.cluster.processes.advance_time(pause_duration);
            self.cluster.processes.set_paused(host, false);
            let latency = self.cluster.processes.wait_for_task(upload)??;
            let delay = latency.saturating_sub(usual_latency);
            tracing::info!(?usual_latency, ?pause_duration, ?delay);
            ensure!(
                delay < MAX_UPLOAD_LATENCY,
                "delay={delay:?} with pause_duration={pause_duration:?}, expected less than {MAX_UPLOAD_LATENCY:?}"
            );
            self.read_objects()?;
            self.cluster.processes.advance_time(Duration::from_secs(15));
        }
        Ok(())
    }

    /// The fault comes before the lost operator's replacement, or just after it.
    pub(super) fn inject_second_fault(&mut self, fault: SecondFault) -> Result<()> {
        let slot = Slot::ALL[5];
        let replacement = self.cluster.add_operator(slot)?;
        let leader = self
            .cluster
            .wait_for_status("a leader", |_| true)?
            .catalog
            .leader;
        let host = match fault {
            SecondFault::PausedNode | SecondFault::KilledNode => {
                let hosts = &self.cluster.operators[self.random.random_range(0..5)].hosts;
                *hosts
                    .choose(&mut self.random)
                    .expect("an operator has nodes")
            }
            _ => (leader.0 as HostId + self.random.random_range(1..5)) % 5,
        };
        let objects = self.objects.clone();
        let load = self
            .cluster
            .spawn_client(self.cluster.gateways[0], |client| run_load(client, objects));
        self.cluster
            .processes
            .advance_time(Duration::from_millis(500));
        for host in self.cluster.operators[slot.to_index()].hosts.clone() {
            self.cluster.kill_process(host);
        }
        self.advance_randomly(Duration::from_millis(500));
        let mut replacement = Some(replacement);
        if let Some(operator) = replacement.take_if(|_| self.random.random()) {
            self.cluster.replace_operator(slot, operator)?;
            self.advance_randomly(Duration::from_millis(50));
        }
        match fault {
            SecondFault::PausedNode | SecondFault::PausedFollower => {
                self.cluster.processes.set_paused(host, true);
            }
            _ => self.cluster.kill_process(host),
        }
        if let Some(operator) = replacement {
            self.advance_randomly(Duration::from_secs(2));
            self.cluster.replace_operator(slot, operator)?;
        }
        let [uploads, reads] = self.cluster.processes.wait_for_task(load)??;
        let (upload_max, read_p99) = (uploads[REQUEST_COUNT - 1], reads[REQUEST_COUNT * 99 / 100]);
        tracing::info!(?upload_max, ?read_p99);
        ensure!(reads[REQUEST_COUNT - 1] < Duration::MAX, "a read failed");
        ensure!(
            upload_max < MAX_UPLOAD_LATENCY && read_p99 < MAX_READ_P99,
            "upload_max={upload_max:?} and read_p99={read_p99:?}, expected less than \
            {MAX_UPLOAD_LATENCY:?} and {MAX_READ_P99:?}"
        );
        Ok(())
    }
}
