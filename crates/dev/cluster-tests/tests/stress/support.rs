//! Loads objects, holds their repairs in flight, and reads the nodes' counters.

use anyhow::{Result, ensure};
use coravel_cluster_tests::disk::{StoredProjection, list_projections};
use coravel_cluster_tests::{TestCluster, TestOptions, generate_content, retry_until_ok};
use coravel_devcluster::Role;
use coravel_protocol::query::GetPosition;
use coravel_types::SegmentId;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::ops::Range;

pub const OLD_OPERATOR: &str = "op5";
pub const NEW_OPERATOR: &str = "op6";
/// In bytes per second. It stops each repair after its first block.
pub const HOLDING_CEILING: i64 = 1;
const CEILING_KEY: &str = "node.repair.max_bytes_per_second";
/// `OLD_OPERATOR` has the last slot.
const HELPER_SLOT_COUNT: usize = 5;
const REQUEST_CONCURRENCY: usize = 32;

/// Lets each node run `repair_count` repairs at once, as a target and as a helper.
pub fn build_holding_options(repair_count: usize, object_size: usize) -> TestOptions {
    TestOptions::default().with_settings(&[
        &format!("gateway.client.segment_size={}", object_size.max(1 << 20)),
        "gateway.client.audit.segment_count=0",
        &format!("node.repair.max_in_flight={repair_count}"),
        &format!("node.repair.max_helper_streams={}", 2 * repair_count),
        // The smallest window, so that a projection does not fit in the buffers of its chain.
        "node.repair.max_in_flight_bytes=0",
    ])
}

pub fn format_key(index: usize) -> String {
    format!("object{index}")
}

/// Runs `request` for each of `indexes`, and retries it until it succeeds.
pub async fn run_requests(
    indexes: Range<usize>,
    request: impl AsyncFn(usize) -> Result<()>,
) -> Result<()> {
    let retry_request =
        async |index| retry_until_ok(&format_key(index), async || request(index).await).await;
    let requests = stream::iter(indexes).map(retry_request);
    requests
        .buffer_unordered(REQUEST_CONCURRENCY)
        .try_collect()
        .await
}

/// Stores `object_count` objects, each with its index as the seed, and waits for six projections.
pub async fn preload_objects(
    cluster: &TestCluster,
    object_count: usize,
    size: usize,
) -> Result<()> {
    run_requests(0..object_count, async |index| {
        let (key, content) = (format_key(index), generate_content(index as u64, size));
        Ok(cluster.s3[0].put_object(&key, content).await.map(drop)?)
    })
    .await?;
    cluster.wait_until_repaired().await.map(drop)
}

/// Destroys `OLD_OPERATOR`, and replaces it with nodes whose `max_bytes_per_second` is `ceiling`.
/// Returns their names.
pub async fn replace_with_ceiling(cluster: &mut TestCluster, ceiling: i64) -> Result<Vec<String>> {
    cluster.add_operator(NEW_OPERATOR, None).await?;
    let names = cluster.list_node_names(NEW_OPERATOR)?;
    cluster.stop_processes(&names)?;
    for name in &names {
        cluster.set_config_value(name, CEILING_KEY, ceiling)?;
    }
    cluster.start_and_wait(&names).await?;
    wait_for_helper_hints(cluster).await?;
    cluster.wipe_processes(&cluster.list_node_names(OLD_OPERATOR)?)?;
    sign_slot_over(cluster).await?;
    Ok(names)
}

/// Waits until the hints show that the five helping operators are up and have every segment. Until
/// then a target takes some segments for urgent, and exempts them from the ceiling.
pub async fn wait_for_helper_hints(cluster: &TestCluster) -> Result<()> {
    let (view, position) = retry_until_ok("the catalog's position", async || {
        let view = cluster.get_administrator().open_view().await?;
        let response = view.get_catalog().run_query(GetPosition {}).await?;
        Ok((view, response.position))
    })
    .await?;
    let slot_operators = view.get_map().membership.slot_operators;
    retry_until_ok("hints that confirm every helper", async || {
        let hints = view.get_hints();
        for (operator, watermark) in slot_operators[..HELPER_SLOT_COUNT]
            .iter()
            .zip(hints.slot_watermarks)
        {
            let mut down_operators = hints.down_nodes.iter().map(|node| node.operator);
            ensure!(
                watermark >= position.index
                    && !down_operators.any(|down_operator| Some(down_operator) == *operator),
                "{hints:?} at {position:?}"
            );
        }
        Ok(())
    })
    .await
}

pub async fn sign_slot_over(cluster: &TestCluster) -> Result<()> {
    retry_until_ok("the replacement", async || {
        let administrator = cluster.get_administrator();
        Ok(administrator
            .replace_operator(OLD_OPERATOR, NEW_OPERATOR)
            .await
            .map(drop)?)
    })
    .await
}

/// Returns the names of all nodes but those of `OLD_OPERATOR`.
pub fn list_current_nodes(cluster: &TestCluster) -> Result<Vec<String>> {
    let old_nodes = cluster.list_node_names(OLD_OPERATOR)?;
    Ok(exclude_names(&cluster.list_names(Role::Node), &old_nodes))
}

pub fn exclude_names(names: &[String], excluded: &[String]) -> Vec<String> {
    names
        .iter()
        .filter(|name| !excluded.contains(name))
        .cloned()
        .collect()
}

/// Returns the projections of `names`, by segment ID.
pub fn list_segments(
    cluster: &TestCluster,
    names: &[String],
) -> Result<BTreeMap<SegmentId, StoredProjection>> {
    let mut segments = BTreeMap::new();
    for name in names {
        for projection in list_projections(&cluster.get_process(name)?.data_dir) {
            segments.insert(projection.segment, projection);
        }
    }
    Ok(segments)
}

/// Returns the sum over `names` of each metric.
pub async fn sum_metrics<const COUNT: usize>(
    cluster: &TestCluster,
    names: &[String],
    prefixes: [&str; COUNT],
) -> Result<[usize; COUNT]> {
    let samples = try_join_all(
        names
            .iter()
            .map(|name| cluster.read_metrics(name, prefixes)),
    )
    .await?;
    Ok(std::array::from_fn(|index| {
        samples.iter().map(|sample| sample[index] as usize).sum()
    }))
}

/// Waits until the sum of a metric over `names` satisfies `is_expected`, and returns that sum.
pub async fn wait_for_metric(
    cluster: &TestCluster,
    names: &[String],
    prefix: &str,
    is_expected: impl Fn(usize) -> bool,
) -> Result<usize> {
    retry_until_ok(prefix, async || {
        let [sum] = sum_metrics(cluster, names, [prefix]).await?;
        ensure!(is_expected(sum), "the sum is {sum}");
        Ok(sum)
    })
    .await
}

/// Waits until `names` have no attempt, as targets or as helpers, and no backlog.
pub async fn wait_until_drained(cluster: &TestCluster, names: &[String]) -> Result<()> {
    for prefix in [
        "repair_attempts_in_flight",
        "repair_helper_streams",
        "repair_uncommitted_bytes",
        "repair_pending_segments",
    ] {
        wait_for_metric(cluster, names, prefix, |sum| sum == 0).await?;
    }
    Ok(())
}

pub fn read_load_average() -> String {
    let text = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    text.split(' ').next().unwrap_or_default().to_owned()
}
