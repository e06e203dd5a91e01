//! Helpers that several test modules share.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coravel_cluster_tests::history::{MIN_STALL_US, Recorder};
use coravel_cluster_tests::{
    RequestThreads, SEGMENT_SIZE, StallProbe, TestCluster, generate_content, is_order_refusal,
    wait_until,
};
use coravel_s3_client::{S3Client, S3Error};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::task::JoinSet;

pub const OBJECT_SIZES: [usize; 3] = [0, 1000, 2 * SEGMENT_SIZE + 1];
const CLIENT_COUNT: usize = 4;

/// Runs `coravel` with the words of `command`, in which `DIR` stands for the cluster's directory.
pub async fn run_words(cluster: &TestCluster, command: &str) -> Result<String> {
    let directory = cluster.get_directory().display().to_string();
    let words = command
        .split(' ')
        .map(|word| word.replace("DIR", &directory));
    let words: Vec<String> = words.collect();
    let arguments: Vec<&str> = words.iter().map(String::as_str).collect();
    cluster.run_command(&arguments).await
}

pub fn list_process_names(cluster: &TestCluster) -> Vec<String> {
    let processes = cluster.get_description().processes.iter();
    processes.map(|process| process.name.clone()).collect()
}

pub async fn wait_for_metric(
    cluster: &TestCluster,
    name: &str,
    metric: &str,
    expected: f64,
) -> Result<()> {
    let condition = format!("{metric} = {expected} on {name}");
    wait_until(&condition, async || {
        Ok(cluster.read_metric(name, metric).await? == expected)
    })
    .await
}

/// Clients that write through one gateway and read back through the next. Like a load balancer,
/// they use another gateway if a connection is refused. They retry nothing else.
///
/// No request may fail, except for I11's refusal of a write that meets a stall of the machine.
pub struct Traffic {
    /// Each returns the intervals of its writes that got that refusal.
    tasks: JoinSet<Result<Vec<Range<i64>>>>,
    stall_probe: StallProbe,
    round_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
}

impl Traffic {
    pub fn start(cluster: &TestCluster) -> Self {
        let (round_count, is_stopped) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let recorder = Arc::new(Recorder::new(cluster.s3.clone()));
        let stall_probe = StallProbe::start(cluster, recorder.clone(), RequestThreads::Foreground);
        let mut tasks = JoinSet::new();
        for client_index in 0..CLIENT_COUNT {
            let mut client = TrafficClient {
                gateways: cluster.s3.clone(),
                key: format!("traffic{client_index}"),
                recorder: recorder.clone(),
                stored_content: None,
                refusals: Vec::new(),
            };
            let (round_count, is_stopped) = (round_count.clone(), is_stopped.clone());
            tasks.spawn(async move {
                while !is_stopped.load(Relaxed) {
                    client.run_round(round_count.fetch_add(1, Relaxed)).await?;
                }
                Ok(client.refusals)
            });
        }
        Self {
            tasks,
            stall_probe,
            round_count,
            is_stopped,
        }
    }

    /// Waits for a few more rounds. Fails if a request has failed.
    pub async fn wait_for_progress(&mut self) -> Result<()> {
        let target_count = self.round_count.load(Relaxed) + 2 * CLIENT_COUNT as u64;
        let progress = wait_until("requests", async || {
            Ok(self.round_count.load(Relaxed) >= target_count)
        });
        tokio::select! {
            biased;
            Some(result) = self.tasks.join_next() => result?.map(drop),
            result = progress => result,
        }
    }

    pub async fn stop_and_check(mut self) -> Result<()> {
        self.wait_for_progress().await?;
        self.is_stopped.store(true, Relaxed);
        let results = self.tasks.join_all().await;
        let stalls = self.stall_probe.collect_stalls()?;
        for refusal in results.into_iter().collect::<Result<Vec<_>>>()?.concat() {
            // A gateway attributes a stall to the requests that arrive within its tolerance after
            // it, and may resume later than the probe.
            let start_us = refusal.start - 2 * MIN_STALL_US;
            ensure!(
                stalls
                    .iter()
                    .any(|stall| stall.start <= refusal.end && start_us <= stall.end),
                "a PUT was refused as delayed during {refusal:?} us, with stalls={stalls:?}"
            );
        }
        Ok(())
    }
}

struct TrafficClient {
    gateways: Vec<S3Client>,
    key: String,
    /// The clock of `refusals` and of the probe.
    recorder: Arc<Recorder>,
    /// The body of the last acknowledged PUT.
    stored_content: Option<Bytes>,
    refusals: Vec<Range<i64>>,
}

impl TrafficClient {
    async fn run_round(&mut self, round: u64) -> Result<()> {
        let (gateways, key) = (&mut self.gateways, &self.key);
        let content = generate_content(round, OBJECT_SIZES[round as usize % OBJECT_SIZES.len()]);
        let start_us = self.recorder.get_time_us();
        let mut etag = gateways[0].put_object(key, content.clone()).await;
        gateways.rotate_left(1);
        if matches!(etag, Err(S3Error::Connect { .. })) {
            etag = gateways[0].put_object(key, content.clone()).await;
        }
        if etag.as_ref().is_err_and(is_order_refusal) {
            self.refusals.push(start_us..self.recorder.get_time_us());
        } else {
            etag.with_context(|| format!("PUT {key} in round {round}"))?;
            self.stored_content = Some(content);
        }
        let Some(expected) = &self.stored_content else {
            return Ok(());
        };
        let mut body = gateways[0].get_object(key).await;
        if matches!(body, Err(S3Error::Connect { .. })) {
            gateways.rotate_left(1);
            body = gateways[0].get_object(key).await;
        }
        let body = body.with_context(|| format!("GET {key} in round {round}"))?;
        ensure!(
            body == expected,
            "GET {key} returned other bytes in round {round}"
        );
        Ok(())
    }
}
