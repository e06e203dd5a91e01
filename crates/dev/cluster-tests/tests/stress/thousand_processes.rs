//! A cluster of 996 nodes on one machine: start, idle cost, a rebuild under load, and restarts.

use crate::support::*;
use anyhow::{Result, ensure};
use coravel_cluster_tests::{TestCluster, TestOptions, generate_content};
use coravel_devcluster::Role;
use futures::FutureExt;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const OBJECT_COUNT: usize = 2000;
const OBJECT_SIZE: usize = 1_000_000;
const IDLE_DURATION: Duration = Duration::from_secs(10);
const MIN_LOAD_DURATION: Duration = Duration::from_secs(5);
/// 83 reads and 17 writes a second.
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const REQUESTS_PER_WRITE: usize = 6;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "long form: 1,168 processes and 25 GB of memory"]
async fn thousand_nodes_rebuild_an_operator_and_restart() -> Result<()> {
    let options = TestOptions {
        settings: vec!["node.reserve_bytes=0".to_owned()],
        ..TestOptions::default().with_nodes_per_operator(166)
    };
    let started_at = Instant::now();
    let mut cluster = TestCluster::start(&options).await?;
    eprintln!(
        "writable after {:.1?}; load {}",
        started_at.elapsed(),
        read_load_average()
    );
    preload_objects(&cluster, OBJECT_COUNT, OBJECT_SIZE).await?;
    measure_cost(&cluster, "idle", sleep(IDLE_DURATION).map(Ok)).await?;
    run_under_load(&cluster, "healthy", async { Ok(()) }).await?;
    cluster.add_operator(NEW_OPERATOR, None).await?;
    let rebuild = run_under_load(&cluster, "rebuild", rebuild_operator(&cluster));
    cluster.wipe_processes(&cluster.list_node_names(OLD_OPERATOR)?)?;
    measure_cost(&cluster, "rebuild", rebuild).await?;
    cluster.wait_until_repaired().await?;
    restart_all_nodes(&mut cluster, Shutdown::Graceful).await?;
    // The nodes' checkpoints will not cover these writes.
    run_under_load(&cluster, "rebuilt", async { Ok(()) }).await?;
    restart_all_nodes(&mut cluster, Shutdown::Kill).await?;
    cluster
        .verify_objects(&(0..OBJECT_COUNT).map(format_key).collect::<Vec<_>>())
        .await?;
    cluster.finish()
}

/// Prints the CPU time and the memory of each role's processes while `phase` runs.
async fn measure_cost(
    cluster: &TestCluster,
    label: &str,
    phase: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (initial_usage, started_at) = (cluster.list_usage(), Instant::now());
    phase.await?;
    let (final_usage, seconds) = (cluster.list_usage(), started_at.elapsed().as_secs_f64());
    ensure!(
        initial_usage.len() == final_usage.len(),
        "a process has exited"
    );
    for role in Role::ALL {
        let pairs = initial_usage
            .iter()
            .zip(&final_usage)
            .filter(|((process, _), _)| process.role == role);
        let (percentages, megabytes): (Vec<_>, Vec<_>) = pairs
            .map(|((_, before), (_, after))| {
                let percentage = (after.cpu_seconds - before.cpu_seconds) / seconds * 100.0;
                (percentage, after.rss_bytes as f64 / 1e6)
            })
            .unzip();
        let [cpu, memory] = [percentages, megabytes].map(|values| {
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            format!(
                "mean {mean:.2}, max {:.2}",
                values.into_iter().fold(0.0, f64::max)
            )
        });
        eprintln!("{label}, {role}: % of a core {cpu}; resident MB {memory}");
    }
    Ok(())
}

async fn rebuild_operator(cluster: &TestCluster) -> Result<()> {
    let started_at = Instant::now();
    sign_slot_over(cluster).await?;
    cluster
        .wait_for("a restored byte", |status| status.repair.restored_bytes > 0)
        .await?;
    let first_byte_time = started_at.elapsed();
    cluster
        .wait_for("the rebuild", |status| {
            let mut operators = status.operators.iter();
            operators.any(|operator| {
                operator.name == NEW_OPERATOR && operator.slot.is_some() && !operator.rebuilding
            })
        })
        .await?;
    eprintln!(
        "first restored byte after {first_byte_time:.2?}, last after {:.2?}",
        started_at.elapsed()
    );
    Ok(())
}

/// Sends requests on a fixed schedule while `phase` runs. Fails if a request fails.
async fn run_under_load(
    cluster: &TestCluster,
    label: &str,
    phase: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (mut reads, mut writes) = (JoinSet::new(), JoinSet::new());
    let load = async {
        let (mut random, mut scheduled_at) = (SmallRng::seed_from_u64(1), Instant::now());
        for request_index in 0usize.. {
            scheduled_at += REQUEST_INTERVAL;
            sleep_until(scheduled_at).await;
            let (s3, index) = (cluster.s3[0].clone(), random.random_range(0..OBJECT_COUNT));
            let generate_body = move || generate_content(index as u64, OBJECT_SIZE);
            if request_index.is_multiple_of(REQUESTS_PER_WRITE) {
                let key = format!("{label}{request_index}");
                writes.spawn(async move { s3.put_object(&key, generate_body()).await });
                continue;
            }
            reads.spawn(async move {
                let body = s3.get_object(&format_key(index)).await?;
                let latency = scheduled_at.elapsed();
                ensure!(body == generate_body(), "object {index} has other bytes");
                Ok(latency)
            });
        }
    };
    tokio::select! {
        () = load => {}
        (result, ()) = async { tokio::join!(phase, sleep(MIN_LOAD_DURATION)) } => result?,
    }
    let etags = writes
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>, _>>()?;
    let mut latencies = reads
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    latencies.sort();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    eprintln!(
        "{label}: {} writes, {} reads with p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}; load {}",
        etags.len(),
        latencies.len(),
        read_load_average()
    );
    Ok(())
}

#[derive(Clone, Copy, Debug)]
enum Shutdown {
    Graceful,
    Kill,
}

async fn restart_all_nodes(cluster: &mut TestCluster, shutdown: Shutdown) -> Result<()> {
    let (nodes, replicas) = (
        list_current_nodes(cluster)?,
        cluster.list_names(Role::Catalog),
    );
    let election_metric = ["catalog_leader_changes_total"];
    let initial_election_count = sum_metrics(cluster, &replicas, election_metric).await?;
    match shutdown {
        Shutdown::Graceful => cluster.stop_processes(&nodes)?,
        Shutdown::Kill => cluster.kill_processes(&nodes)?,
    }
    cluster
        .wait_for("a cluster without nodes", |status| !status.writable)
        .await?;
    let started_at = Instant::now();
    cluster.start_and_wait(&nodes).await?;
    let status = cluster.wait_until_repaired().await?;
    let duration = started_at.elapsed();
    let mut listed_count = 0;
    for names in nodes.chunks(64) {
        listed_count += sum_metrics(cluster, names, ["node_listed_segments"]).await?[0];
    }
    let projection_count = 6 * status.segment_count as usize;
    eprintln!(
        "restart, {shutdown:?}: redundant after {duration:.1?}; listed {listed_count} of {projection_count} projections"
    );
    ensure!(
        listed_count < projection_count / 10,
        "the nodes listed {listed_count} index entries"
    );
    let election_count = sum_metrics(cluster, &replicas, election_metric).await?;
    ensure!(
        election_count == initial_election_count,
        "the catalog elected another leader"
    );
    Ok(())
}
