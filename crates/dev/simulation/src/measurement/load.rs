//! The data set, and open-loop uploads and reads. Every byte that is read is checked.

use super::MeasureOptions;
use crate::cluster::Cluster;
use crate::cluster::build_object_name;
use anyhow::{Result, ensure};
use bytes::Bytes;
use coravel_client::{Client, Precondition};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use std::ops::Range;
use std::time::Duration;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

const CHUNK_SIZE: usize = 256 << 10;
const UPLOAD_BYTES_IN_FLIGHT: usize = 8 << 20;
const MAX_CONCURRENCY: usize = 32;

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
        (0..self.object_count)
            .map(|index| index.to_string())
            .collect()
    }

    fn get_content(&self, index: usize) -> Bytes {
        self.buffer.slice(index..index + self.object_size)
    }

    pub async fn put_objects(self, client: Client) -> Result<()> {
        let indexes = 0..self.object_count;
        self.put_range(client, String::new(), indexes).await
    }

    async fn put_range(self, client: Client, prefix: String, indexes: Range<usize>) -> Result<()> {
        let concurrency = UPLOAD_BYTES_IN_FLIGHT
            .div_ceil(self.object_size)
            .min(MAX_CONCURRENCY);
        let puts = stream::iter(indexes).map(|index| self.put_object(&client, &prefix, index));
        puts.buffer_unordered(concurrency).try_collect().await
    }

    pub async fn put_object(&self, client: &Client, prefix: &str, index: usize) -> Result<()> {
        let (name, content) = (
            build_object_name(&format!("{prefix}{index}")),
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

    /// Like `read_object`, for the last of `indexes` to arrive.
    async fn read_range(
        self,
        client: Client,
        indexes: Range<usize>,
        start_time: Instant,
    ) -> Result<Duration> {
        let read = |index| self.clone().read_object(client.clone(), index, start_time);
        let latencies = stream::iter(indexes)
            .map(read)
            .buffer_unordered(MAX_CONCURRENCY);
        let keep_max = async |max: Duration, latency| Ok(max.max(latency));
        latencies.try_fold(Duration::ZERO, keep_max).await
    }
}

/// Poisson reads and uploads at every gateway.
pub struct ClientLoad {
    stop: CancellationToken,
    /// Only reads have latencies.
    tasks: Vec<JoinHandle<Result<Vec<Option<Duration>>>>>,
}

impl ClientLoad {
    /// `random` fixes the arrivals and the objects.
    pub fn start(
        cluster: &mut Cluster,
        data_set: &DataSet,
        options: &MeasureOptions,
        random: &mut SmallRng,
    ) -> Self {
        let (stop, mut tasks) = (CancellationToken::new(), Vec::new());
        let rates = [
            (Operation::Read, options.read_rate),
            (Operation::Upload, options.write_rate),
        ];
        for (operation, rate) in rates.into_iter().filter(|(_, rate)| *rate > 0.0) {
            for gateway in cluster.gateways.clone() {
                let arrivals = Arrivals {
                    operation,
                    rate,
                    study_size: options.study_size as usize,
                    data_set: data_set.clone(),
                    random: SmallRng::from_rng(random),
                    stop: stop.clone(),
                };
                tasks.push(cluster.spawn_client(gateway, |client| arrivals.run_requests(client)));
            }
        }
        Self { stop, tasks }
    }

    /// Waits for the requests in flight, and returns the latency of every read.
    pub fn finish(self, cluster: &mut Cluster) -> Result<Vec<Duration>> {
        self.stop.cancel();
        let mut latencies = Vec::new();
        for task in self.tasks {
            latencies.extend(
                cluster
                    .processes
                    .wait_for_task(task)??
                    .into_iter()
                    .flatten(),
            );
        }
        Ok(latencies)
    }
}

#[derive(Clone, Copy)]
enum Operation {
    Read,
    Upload,
}

/// One kind of request at one gateway.
struct Arrivals {
    operation: Operation,
    /// Per second.
    rate: f64,
    study_size: usize,
    data_set: DataSet,
    random: SmallRng,
    stop: CancellationToken,
}

impl Arrivals {
    async fn run_requests(mut self, client: Client) -> Result<Vec<Option<Duration>>> {
        let (mut requests, mut start_time) = (JoinSet::new(), Instant::now());
        let study_count = self.data_set.object_count / self.study_size;
        loop {
            let delay_s = -(1.0 - self.random.random::<f64>()).ln() / self.rate;
            start_time += Duration::from_secs_f64(delay_s);
            sleep_until(start_time).await;
            if self.stop.is_cancelled() {
                return requests.join_all().await.into_iter().collect();
            }
            // Squaring makes the first tenth of the objects receive a third of the reads.
            let study = (self.random.random::<f64>().powi(2) * study_count as f64) as usize;
            let indexes = study * self.study_size..(study + 1) * self.study_size;
            let (data_set, client) = (self.data_set.clone(), client.clone());
            match self.operation {
                Operation::Read => requests.spawn(
                    data_set
                        .read_range(client, indexes, start_time)
                        .map_ok(Some),
                ),
                Operation::Upload => {
                    let prefix = format!("{:x}/", self.random.random::<u64>());
                    requests.spawn(
                        data_set
                            .put_range(client, prefix, indexes)
                            .map_ok(|()| None),
                    )
                }
            };
        }
    }
}
