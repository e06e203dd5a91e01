//! What the status says, against what clients get.

use crate::support::*;
use anyhow::Result;
use coravel_cluster_tests::{BUCKET, TestCluster, TestOptions};
use coravel_protocol::status::AffectedObject;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_lists_exactly_the_objects_that_cannot_be_read() -> Result<()> {
    let options = TestOptions::default()
        .with_plain_names()
        .with_nodes_per_operator(2);
    let mut cluster = TestCluster::start(&options).await?;
    let objects = preload_objects(&cluster, "object", 60).await?;
    let names = ["op0-node0", "op0-node1", "op1-node0", "op2-node1"];
    cluster.kill_processes(&names)?;
    let status = cluster
        .wait_for("four nodes down", |status| {
            let nodes = status.nodes.iter();
            nodes.filter(|node| node.disk_health.is_none()).count() == names.len()
        })
        .await?;
    let counts = status.segments_by_reachable_projections;
    assert!(!status.readable && counts[3] > 0, "counts={counts:?}");
    assert_eq!(status.repair.unrecoverable_count, counts[3]);
    assert_eq!(counts[3..6].iter().sum::<u64>(), status.segment_count);
    let text = cluster.run_command(&["status"]).await?;
    assert!(
        text.contains(&format!("FAILING for {}", counts[3])),
        "{text}"
    );

    let reads = objects.keys().map(async |key| {
        let is_unreadable = cluster.s3[0].get_object(key).await.is_err();
        is_unreadable.then(|| key.clone())
    });
    let unreadable_keys = futures::future::join_all(reads).await;
    let unreadable_keys: BTreeSet<_> = unreadable_keys.into_iter().flatten().collect();
    let arguments = ["status", "--unrecoverable", "--json"];
    let mut listed_keys = Vec::new();
    for line in cluster.run_command(&arguments).await?.lines() {
        let object: AffectedObject = serde_json::from_str(line)?;
        assert_eq!(object.bucket, BUCKET);
        listed_keys.push(object.key);
    }
    listed_keys.sort();
    assert!(listed_keys.len() < objects.len());
    assert_eq!(listed_keys, Vec::from_iter(unreadable_keys));

    cluster.start_and_wait(&names).await?;
    assert!(cluster.wait_until_repaired().await?.readable);
    assert_eq!(cluster.run_command(&arguments).await?, "");
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn healthy_cluster_under_load_is_readable_with_a_short_lag() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let load = Load::start(&cluster);
    let (start, mut max_lag_seconds) = (Instant::now(), 0.0f64);
    while start.elapsed() < Duration::from_secs(7) {
        let status = cluster.wait_for("a status", |_| true).await?;
        let counts = status.segments_by_reachable_projections;
        assert!(
            status.readable && counts[..5] == [0; 5],
            "counts={counts:?}"
        );
        assert_eq!(status.full_redundancy, status.redundancy_lag_seconds == 0.0);
        max_lag_seconds = max_lag_seconds.max(status.redundancy_lag_seconds);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(
        max_lag_seconds > 0.0 && max_lag_seconds < 5.0,
        "lag={max_lag_seconds}"
    );
    load.stop_and_check(&cluster).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_full_disk_that_stalls_a_rebuild() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 60).await?;
    let name = "op3-node0";
    cluster.wipe_processes(&[name])?;
    cluster.set_config_value(name, "node.capacity_bytes", 1 << 20)?;
    cluster.start_and_wait(&[name]).await?;
    cluster
        .wait_for("a blocked repair", |status| {
            status.repair_blocking_nodes.len() == 1
        })
        .await?;
    let text = cluster.run_command(&["status"]).await?;
    assert!(
        text.contains("BLOCKED by full disks on 1 nodes: 3.0"),
        "{text}"
    );

    cluster.stop_processes(&[name])?;
    cluster.set_config_value(name, "node.capacity_bytes", 1 << 30)?;
    cluster.start_and_wait(&[name]).await?;
    finish_with_objects(cluster, &objects).await
}
