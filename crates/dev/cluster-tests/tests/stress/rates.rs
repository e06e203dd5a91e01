//! The rate of a rebuild: its progress on a machine without idle CPU time, and the limits.

use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{TestCluster, TestOptions, generate_content};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::sync::Arc;
use std::time::Instant;

const OBJECT_SIZE: usize = 4 << 20;
const CORE_COUNT: usize = 2;
const BUSY_THREAD_COUNT: usize = 4 * CORE_COUNT;

fn build_options() -> TestOptions {
    TestOptions::default().with_settings(&[
        "gateway.client.stripe_data_size=262144",
        &format!("gateway.client.segment_size={OBJECT_SIZE}"),
    ])
}

/// Confines this thread, and the threads and processes that it starts, to `CORE_COUNT` cores.
fn confine_current_thread() -> Result<()> {
    let (allowed, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU)
        .rev()
        .filter(|&core| allowed.is_set(core));
    cores.take(CORE_COUNT).for_each(|core| selected.set(core));
    Ok(sched_setaffinity(None, &selected)?)
}

/// Keeps `BUSY_THREAD_COUNT` threads of normal priority runnable until the result is dropped.
fn start_busy_threads() -> Arc<()> {
    let guard = Arc::new(());
    for _ in 0..BUSY_THREAD_COUNT {
        let guard = Arc::downgrade(&guard);
        std::thread::spawn(move || {
            while guard.strong_count() > 0 {
                std::hint::spin_loop();
            }
        });
    }
    guard
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long form: saturates two cores"]
async fn segments_with_four_projections_are_restored_while_background_threads_are_starved()
-> Result<()> {
    rebuild_beside_busy_threads(Some("op0")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long form: saturates two cores"]
async fn rebuild_finishes_while_background_threads_are_starved() {
    rebuild_beside_busy_threads(None).await.unwrap();
}

async fn rebuild_beside_busy_threads(stopped_operator: Option<&str>) -> Result<()> {
    const OBJECT_COUNT: usize = 400;
    confine_current_thread()?;
    let mut cluster = TestCluster::start(&build_options()).await?;
    preload_objects(&cluster, OBJECT_COUNT, OBJECT_SIZE).await?;
    let busy_threads = start_busy_threads();
    let targets = replace_with_ceiling(&mut cluster, 0).await?;
    let stopped_helpers =
        stopped_operator.map_or(Ok(Vec::new()), |operator| cluster.list_node_names(operator))?;
    cluster.kill_processes(&stopped_helpers)?;
    let started_at = Instant::now();
    for percent in [50, 90, 100] {
        let size = OBJECT_COUNT * OBJECT_SIZE / 4 * percent / 100;
        wait_for_metric(&cluster, &targets, "repair_restored_bytes", |sum| {
            sum >= size
        })
        .await
        .with_context(|| format!("the rebuild is too slow to reach {percent}%"))?;
        let rate = size as f64 / started_at.elapsed().as_secs_f64();
        eprintln!("{percent}% restored at {:.1} MB/s", rate / 1e6);
    }
    let prefixes = ["repair_attempts_total{outcome=\"unreachable\""];
    let [interrupted_count] = sum_metrics(&cluster, &targets, prefixes).await?;
    eprintln!(
        "{interrupted_count} attempts found a helper unreachable; load {}",
        read_load_average()
    );
    drop(busy_threads);
    cluster.start_and_wait(&stopped_helpers).await?;
    cluster.wait_until_repaired().await?;
    cluster
        .verify_objects(&(0..OBJECT_COUNT).map(format_key).collect::<Vec<_>>())
        .await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_shows_progress_before_throttled_repairs_commit() -> Result<()> {
    const OBJECT_COUNT: usize = 16;
    let mut cluster = TestCluster::start(&build_options()).await?;
    preload_objects(&cluster, OBJECT_COUNT, OBJECT_SIZE).await?;
    replace_with_ceiling(&mut cluster, 100_000).await?;
    let status = cluster
        .wait_for("a rate", |status| status.repair.bytes_per_second > 0)
        .await?;
    let repair = status.repair;
    ensure!(
        repair.pending_bytes < repair.pending_count * OBJECT_SIZE as u64 / 4,
        "the received bytes are still pending in {repair:?}"
    );
    cluster.finish()
}

/// Returns the bytes that the nodes of `operator` have sent as helpers.
async fn read_helper_bytes(cluster: &TestCluster, operator: &str) -> Result<usize> {
    let names = cluster.list_node_names(operator)?;
    Ok(sum_metrics(cluster, &names, ["repair_helper_sent_bytes"]).await?[0])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rebuild_omits_an_operator_that_has_capped_its_help() -> Result<()> {
    const OBJECT_COUNT: usize = 100;
    const PROJECTION_SIZE: usize = OBJECT_SIZE / 4;
    let mut cluster = TestCluster::start(&build_options()).await?;
    preload_objects(&cluster, OBJECT_COUNT, OBJECT_SIZE).await?;
    let capped = cluster.list_node_names("op2")?;
    cluster.stop_processes(&capped)?;
    for name in &capped {
        cluster.set_config_value(name, "node.repair.max_helper_bytes_per_second", 200_000)?;
    }
    cluster.start_and_wait(&capped).await?;
    cluster.wait_until_repaired().await?;
    let initial_bytes = read_helper_bytes(&cluster, "op2").await?;
    let targets = replace_with_ceiling(&mut cluster, 0).await?;
    let is_complete = |size| size >= OBJECT_COUNT * PROJECTION_SIZE;
    wait_for_metric(&cluster, &targets, "repair_restored_bytes", is_complete).await?;
    let sent_bytes = read_helper_bytes(&cluster, "op2").await? - initial_bytes;
    // Without the cap it sends four fifths of the restored bytes.
    ensure!(
        sent_bytes < OBJECT_COUNT * PROJECTION_SIZE / 5,
        "sent_bytes={sent_bytes}"
    );
    cluster.wait_until_repaired().await?;
    cluster
        .verify_objects(&(0..OBJECT_COUNT).map(format_key).collect::<Vec<_>>())
        .await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_target_fetches_nothing_until_it_has_space() -> Result<()> {
    const OBJECT_COUNT: usize = 8;
    const CAPACITY_KEY: &str = "node.capacity_bytes";
    let mut cluster = TestCluster::start(&build_options()).await?;
    let targets = cluster.list_node_names(OLD_OPERATOR)?;
    cluster.stop_processes(&targets)?;
    run_requests(0..OBJECT_COUNT, async |index| {
        let content = generate_content(index as u64, OBJECT_SIZE);
        Ok(cluster.s3[0]
            .put_object(&format_key(index), content)
            .await
            .map(drop)?)
    })
    .await?;
    cluster.set_config_value(&targets[0], CAPACITY_KEY, OBJECT_SIZE as i64 / 4)?;
    cluster.start_processes(&targets)?;
    let metric = "repair_attempts_total{outcome=\"local_error\"";
    wait_for_metric(&cluster, &targets, metric, |count| {
        count >= 2 * OBJECT_COUNT
    })
    .await?;
    for operator in ["op0", "op1", "op2", "op3", "op4"] {
        let sent_bytes = read_helper_bytes(&cluster, operator).await?;
        ensure!(sent_bytes == 0, "{operator} has sent {sent_bytes} bytes");
    }
    cluster.stop_processes(&targets)?;
    cluster.set_config_value(&targets[0], CAPACITY_KEY, 1_i64 << 30)?;
    cluster.start_and_wait(&targets).await?;
    cluster.wait_until_repaired().await?;
    cluster.finish()
}
