//! Reads of 60 MB objects from sites that are 5 to 20 ms away. The proxies add delay, but no loss,
//! slow start or limit on bandwidth.

use crate::support::*;
use anyhow::{Result, ensure};
use bytes::Bytes;
use coravel_cluster_tests::{TestCluster, TestOptions, generate_content};
use coravel_s3_client::S3Client;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const OBJECT_SIZE: usize = 60_000_000;
const OBJECT_COUNT: usize = 12;
const READS_PER_SECOND: f64 = 8.0;
const PHASE_DURATION: Duration = Duration::from_secs(15);

/// The first digit of a name is its operator or its catalog host.
fn get_round_trip(name: &str) -> Duration {
    let site_index = name
        .chars()
        .find_map(|character| character.to_digit(10))
        .unwrap_or(0);
    Duration::from_millis(5 + 3 * u64::from(site_index.min(5)))
}

/// Returns the latencies of open-loop reads, each counted from its scheduled time.
async fn run_reads(
    s3: S3Client,
    contents: Vec<Bytes>,
    stop: oneshot::Sender<()>,
) -> Result<Vec<Duration>> {
    let (mut reads, mut start_time) = (JoinSet::new(), Instant::now());
    let mut random = StdRng::seed_from_u64(1);
    while !stop.is_closed() {
        start_time +=
            Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / READS_PER_SECOND);
        sleep_until(start_time).await;
        let index = (random.random::<f64>().powi(2) * OBJECT_COUNT as f64) as usize;
        let (s3, mut expected) = (s3.clone(), contents[index].clone());
        reads.spawn(async move {
            let mut response = s3.open_object(&format_key(index)).await?;
            while let Some(chunk) = response.read_chunk().await? {
                let is_equal = expected.split_to(chunk.len().min(expected.len())) == chunk;
                ensure!(is_equal, "object {index} has wrong bytes");
            }
            ensure!(expected.is_empty(), "object {index} is truncated");
            Ok(start_time.elapsed())
        });
    }
    reads.join_all().await.into_iter().collect()
}

async fn measure_reads(
    description: &str,
    s3: S3Client,
    contents: &[Bytes],
    activity: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (stop, guard) = oneshot::channel();
    let reads = tokio::spawn(run_reads(s3, contents.to_vec(), stop));
    activity.await?;
    drop(guard);
    let mut latencies = reads.await??;
    latencies.sort();
    let count = latencies.len();
    let [p50, p99] = [50, 99].map(|percent| latencies[(count * percent).div_ceil(100) - 1]);
    let load = read_load_average();
    eprintln!("{description}: {count} reads, p50 {p50:.0?}, p99 {p99:.0?}; load {load}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "long form: a measurement"]
async fn distant_reads_are_correct_through_a_pause_and_a_rebuild() -> Result<()> {
    let options = TestOptions {
        get_round_trip,
        settings: vec!["node.reserve_bytes=0".to_owned()],
        ..TestOptions::default().with_proxies()
    };
    let mut cluster = TestCluster::start(&options).await?;
    preload_objects(&cluster, OBJECT_COUNT, OBJECT_SIZE).await?;
    let seeds = 0..OBJECT_COUNT as u64;
    let contents = Vec::from_iter(seeds.map(|seed| generate_content(seed, OBJECT_SIZE)));
    let s3 = cluster.s3[0].clone();
    let wait_for = async |duration| {
        sleep(duration).await;
        Ok(())
    };
    measure_reads(
        "warm-up",
        s3.clone(),
        &contents,
        wait_for(PHASE_DURATION / 3),
    )
    .await?;
    measure_reads("healthy", s3.clone(), &contents, wait_for(PHASE_DURATION)).await?;

    let nearest_nodes = cluster.list_node_names("op0")?;
    let pause = async {
        sleep(PHASE_DURATION / 10).await;
        cluster.pause_processes(&nearest_nodes)?;
        sleep(PHASE_DURATION).await;
        Ok(cluster.resume_processes(&nearest_nodes)?)
    };
    measure_reads("nearest operator paused", s3.clone(), &contents, pause).await?;

    cluster.wait_until_repaired().await?;
    cluster.wipe_processes(&nearest_nodes)?;
    let rebuild = async {
        cluster.replace_operator("op0", NEW_OPERATOR).await?;
        cluster.wait_until_repaired().await.map(drop)
    };
    measure_reads("rebuild", s3, &contents, rebuild).await?;
    cluster.finish()
}
