//! The data set, and open-loop reads whose every byte is checked.

use crate::cluster::Cluster;
use crate::cluster::build_object_name;
use anyhow::{Result, ensure};
use bytes::Bytes;
use coravel_client::{Client, Precondition};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use std::time::Duration;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

const CHUNK_SIZE: usize = 256 << 10;
const UPLOAD_BYTES_IN_FLIGHT: usize = 8 << 20;

/// Each object is another window of one random buffer.
#[derive(Clone)]
pub struct DataSet {
    pub object_count: usize,
    pub object_size: usize,
    buffer: Bytes,
}

impl DataSet {
    pub fn generate(object_count: usize, object_size: usize) -> Self {
        let mut buffer = vec![0; object_size + object_count];
        rand::rng().fill_bytes(&mut buffer);
        Self {
            object_count,
            object_size,
            buffer: buffer.into(),
        }
    }

    pub fn list_keys(&self) -> Vec<String> {
        (0..self.object_count).map(|it| it.to_string()).collect()
    }

    fn get_content(&self, index: usize) -> Bytes {
        self.buffer.slice(index..index + self.object_size)
    }

    pub async fn put_objects(self, client: Client) -> Result<()> {
        let concurrency = UPLOAD_BYTES_IN_FLIGHT.div_ceil(self.object_size).min(32);
        let puts = stream::iter(0..self.object_count).map(|index| self.put_object(&client, index));
        puts.buffer_unordered(concurrency).try_collect().await
    }

    async fn put_object(&self, client: &Client, index: usize) -> Result<()> {
        let (name, content) = (
            build_object_name(&index.to_string()),
            self.get_content(index),
        );
        let size = content.len() as u64;
        let mut writer = client.start_put(&name, size, &Default::default()).await?;
        for chunk in content.chunks(CHUNK_SIZE) {
            writer.write_chunk(content.slice_ref(chunk)).await?;
        }
        writer
            .commit(&Default::default(), &Vec::new(), Precondition::None)
            .await?;
        Ok(())
    }

    /// Returns the latency from `start_time`, or `Duration::MAX` if the read fails. A wrong byte
    /// is an error.
    pub async fn read_object(
        self,
        client: Client,
        index: usize,
        start_time: Instant,
    ) -> Result<Duration> {
        let mut expected = self.get_content(index);
        let mut is_correct = true;
        let read = async {
            let (name, range) = (
                build_object_name(&index.to_string()),
                0..self.object_size as u64,
            );
            let object = client.open_object(&name, |_| Some(range.clone())).await?;
            let mut reader = object.into_reader(range)?;
            while let Some(chunk) = reader.read_chunk().await? {
                is_correct &= expected.split_to(chunk.len().min(expected.len())) == chunk;
            }
            is_correct &= expected.is_empty();
            Ok::<_, coravel_client::ClientError>(start_time.elapsed())
        };
        let latency = read.await.unwrap_or_else(|error| {
            tracing::error!(%error, "the read of object {index} failed");
            Duration::MAX
        });
        ensure!(
            is_correct,
            "the read of object {index} returned wrong bytes"
        );
        Ok(latency)
    }
}

/// Poisson reads at every gateway.
pub struct ReadLoad {
    stop: CancellationToken,
    tasks: Vec<JoinHandle<Result<Vec<Duration>>>>,
}

impl ReadLoad {
    /// `rate` is in reads per second and gateway. `random` fixes the arrivals and the objects.
    pub fn start(
        cluster: &mut Cluster,
        data_set: &DataSet,
        rate: f64,
        random: &mut SmallRng,
    ) -> Self {
        let stop = CancellationToken::new();
        let gateways = cluster.gateways.clone().into_iter().filter(|_| rate > 0.0);
        let tasks = gateways.map(|gateway| {
            let (data_set, stop) = (data_set.clone(), stop.clone());
            let random = SmallRng::from_rng(random);
            cluster.spawn_client(gateway, move |client| {
                run_reads(client, data_set, rate, random, stop)
            })
        });
        Self {
            tasks: tasks.collect(),
            stop,
        }
    }

    /// Waits for the reads in flight, and returns the latency of every read.
    pub fn finish(self, cluster: &mut Cluster) -> Result<Vec<Duration>> {
        self.stop.cancel();
        let mut latencies = Vec::new();
        for task in self.tasks {
            latencies.extend(cluster.processes.wait_for_task(task)??);
        }
        Ok(latencies)
    }
}

async fn run_reads(
    client: Client,
    data_set: DataSet,
    rate: f64,
    mut random: SmallRng,
    stop: CancellationToken,
) -> Result<Vec<Duration>> {
    let (mut reads, mut start_time) = (JoinSet::new(), Instant::now());
    loop {
        start_time += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
        sleep_until(start_time).await;
        if stop.is_cancelled() {
            return reads.join_all().await.into_iter().collect();
        }
        // Squaring makes the first tenth of the objects receive a third of the reads.
        let index = (random.random::<f64>().powi(2) * data_set.object_count as f64) as usize;
        reads.spawn(
            data_set
                .clone()
                .read_object(client.clone(), index, start_time),
        );
    }
}
