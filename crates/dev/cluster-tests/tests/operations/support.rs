//! Helpers that several test modules share.

use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{SEGMENT_SIZE, TestCluster, generate_content, wait_until};
use coravel_s3_client::{S3Client, S3Error};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::task::JoinSet;

pub const OBJECT_SIZES: [usize; 3] = [0, 1000, 2 * SEGMENT_SIZE + 1];
const CLIENT_COUNT: usize = 4;

/// Runs `coravel` with the words of `command`, in which `DIR` stands for the cluster's directory.
pub async fn run_words(cluster: &TestCluster, command: &str) -> Result<String> {
    let directory = cluster.get_directory().display().to_string();
    let words = command.split(' ').map(|it| it.replace("DIR", &directory));
    let words: Vec<String> = words.collect();
    let arguments: Vec<&str> = words.iter().map(String::as_str).collect();
    cluster.run_command(&arguments).await
}

pub fn list_process_names(cluster: &TestCluster) -> Vec<String> {
    let processes = cluster.get_description().processes.iter();
    processes.map(|it| it.name.clone()).collect()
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
pub struct Traffic {
    tasks: JoinSet<Result<()>>,
    round_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
}

impl Traffic {
    pub fn start(cluster: &TestCluster) -> Self {
        let (round_count, is_stopped) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let mut tasks = JoinSet::new();
        for client_index in 0..CLIENT_COUNT {
            let mut gateways = cluster.s3.clone();
            let (round_count, is_stopped) = (round_count.clone(), is_stopped.clone());
            tasks.spawn(async move {
                let key = format!("traffic{client_index}");
                while !is_stopped.load(Relaxed) {
                    run_round(&mut gateways, &key, round_count.fetch_add(1, Relaxed)).await?;
                }
                Ok(())
            });
        }
        Self {
            tasks,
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
            Some(result) = self.tasks.join_next() => result?,
            result = progress => result,
        }
    }

    pub async fn stop_and_check(mut self) -> Result<()> {
        self.wait_for_progress().await?;
        self.is_stopped.store(true, Relaxed);
        self.tasks.join_all().await.into_iter().collect()
    }
}

async fn run_round(gateways: &mut [S3Client], key: &str, round: u64) -> Result<()> {
    let content = generate_content(round, OBJECT_SIZES[round as usize % OBJECT_SIZES.len()]);
    let mut etag = gateways[0].put_object(key, content.clone()).await;
    gateways.rotate_left(1);
    if matches!(etag, Err(S3Error::Connect { .. })) {
        etag = gateways[0].put_object(key, content.clone()).await;
    }
    etag.with_context(|| format!("PUT {key} in round {round}"))?;
    let mut body = gateways[0].get_object(key).await;
    if matches!(body, Err(S3Error::Connect { .. })) {
        gateways.rotate_left(1);
        body = gateways[0].get_object(key).await;
    }
    let body = body.with_context(|| format!("GET {key} in round {round}"))?;
    ensure!(
        body == content,
        "GET {key} returned other bytes in round {round}"
    );
    Ok(())
}
