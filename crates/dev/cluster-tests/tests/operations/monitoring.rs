//! The alert rules and the dashboard in `deploy/`, against the metrics of a running cluster.

use crate::support::*;
use anyhow::{Result, ensure};
use coravel_cluster_tests::{TestCluster, TestOptions, retry_until_ok};
use coravel_devcluster::Role;
use std::collections::BTreeSet;

const ALERT_RULES: &str = include_str!("../../../../../deploy/prometheus/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../../deploy/grafana/dashboard.json");
const MANUAL: &str = include_str!("../../../../../docs/reference/metrics.md");

/// Omits prefixes such as `coravel_node_`.
fn find_metric_names(text: &str) -> BTreeSet<&str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
        .filter(|word| word.starts_with("coravel_") || word.starts_with("process_"))
        .filter(|word| !word.ends_with('_'))
        .collect()
}

/// Returns the sample lines of `names`, without comments.
async fn scrape_samples(cluster: &TestCluster, names: &[String]) -> Result<String> {
    let mut samples = String::new();
    for name in names {
        let text = cluster.scrape_metrics(name).await?;
        samples.extend(
            text.split_inclusive('\n')
                .filter(|line| !line.starts_with('#')),
        );
    }
    Ok(samples)
}

/// Waits until exactly one of `replicas` exports each of `expected`.
async fn wait_for_samples(
    cluster: &TestCluster,
    replicas: &[String],
    expected: &[&str],
) -> Result<()> {
    retry_until_ok("the cluster's metrics", async || {
        let samples = scrape_samples(cluster, replicas).await?;
        for sample in expected {
            let sample = format!("coravel_cluster_{sample}.0");
            let count = samples.lines().filter(|line| *line == sample).count();
            ensure!(count == 1, "{count} replicas export {sample}");
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_named_metric_is_exported() -> Result<()> {
    serde_json::from_str::<serde_json::Value>(DASHBOARD)?;
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    // A labelled metric has no sample before its first event.
    cluster
        .check_objects(&cluster.put_objects("key", OBJECT_SIZES).await?)
        .await?;
    cluster.wipe_processes(&["op0-node0"])?;
    cluster.start_and_wait(&["op0-node0"]).await?;
    retry_until_ok("every metric", async || {
        let samples = scrape_samples(&cluster, &list_process_names(&cluster)).await?;
        let exported = find_metric_names(&samples);
        for named in [ALERT_RULES, DASHBOARD, MANUAL].map(find_metric_names) {
            let missing: Vec<_> = named.difference(&exported).collect();
            ensure!(
                !named.is_empty() && missing.is_empty(),
                "not exported: {missing:?}"
            );
        }
        Ok(())
    })
    .await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_metrics_follow_an_outage_and_end_with_the_quorum() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut replicas = cluster.list_names(Role::Catalog);
    cluster.put_objects("key", [1000]).await?;
    let healthy = [
        "writable 1",
        "full_redundancy 1",
        "readable 1",
        "redundancy_lag_seconds 0",
        "objects 1",
        "catalog_voters_up 5",
    ];
    wait_for_samples(&cluster, &replicas, &healthy).await?;

    cluster.kill_processes(&["op0-node0", "op1-node0"])?;
    let degraded = [
        "writable 0",
        "full_redundancy 0",
        "segments_by_reachable_projections{projections=\"4\"} 1",
        "unreachable_slots 2",
        "repair_pending_segments 2",
        "operator_nodes_up{operator=\"op0\"} 0",
    ];
    wait_for_samples(&cluster, &replicas, &degraded).await?;

    let leader = cluster.find_leader().await?;
    replicas.retain(|name| *name != leader);
    cluster.kill_processes(&replicas)?;
    retry_until_ok("no cluster metric", async || {
        ensure!(
            !cluster
                .scrape_metrics(&leader)
                .await?
                .contains("coravel_cluster_")
        );
        Ok(())
    })
    .await?;
    cluster.finish()
}
