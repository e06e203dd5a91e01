//! Garbage is deleted, and only on positive evidence (I13).

use crate::support::*;
use anyhow::Result;
use coravel_cluster_tests::{
    BlockedTraffic, SEGMENT_SIZE, TestCluster, TestOptions, generate_content, wait_until,
};
use coravel_devcluster::Role;
use coravel_s3_client::S3Error;
use std::{fs, time::Duration};
use tokio::{sync::oneshot, task::JoinHandle};

const SETTINGS: [&str; 3] = [
    "catalog.monitor.grace_period=200ms",
    "catalog.monitor.tombstone_retention=500ms",
    "node.sweep_interval=300ms",
];

/// Waits until each node holds exactly the catalog's number of live segments.
async fn wait_for_collection(cluster: &TestCluster, segment_count: usize) -> Result<()> {
    cluster
        .wait_for("the segment count", |status| {
            status.segment_count == segment_count as u64
        })
        .await?;
    for name in cluster.list_names(Role::Node) {
        wait_until(
            &format!("{segment_count} projections on {name}"),
            async || Ok(count_projections(cluster, &[&name])? == segment_count),
        )
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn superseded_deleted_and_aborted_data_is_collected_also_on_a_node_that_was_down()
-> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default().with_settings(&SETTINGS)).await?;
    let s3 = cluster.s3[0].clone();
    cluster
        .put_objects("overwritten", [2 * SEGMENT_SIZE; 5])
        .await?;
    let deleted = cluster.put_objects("deleted", [1000; 5]).await?;
    let upload_id = s3.create_upload("aborted").await?;
    for seed in 0..2 {
        s3.upload_part("aborted", &upload_id, 1, generate_content(seed, 1000))
            .await?;
    }
    cluster.wait_until_repaired().await?;

    cluster.kill_processes(&["op3-node0"])?;
    let objects = cluster.put_objects("overwritten", [1000; 5]).await?;
    for key in deleted.keys() {
        s3.delete_object(key).await?;
    }
    s3.abort_upload("aborted", &upload_id).await?;
    wait_until("the collection", async || {
        Ok(count_projections(&cluster, &["op0-node0"])? == 5)
    })
    .await?;
    cluster.start_and_wait(&["op3-node0"]).await?;
    wait_for_collection(&cluster, 5).await?;
    assert_eq!(s3.list_objects("", None).await?.objects.len(), 5);
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn data_of_a_killed_gateway_and_of_an_expired_upload_is_collected() -> Result<()> {
    let options = TestOptions::default()
        .with_settings(&SETTINGS)
        .with_settings(&[
            "catalog.monitor.lease_timeout=15s",
            "catalog.monitor.upload_timeout=10s",
        ]);
    let mut cluster = TestCluster::start(&options).await?;
    let s3 = cluster.s3[0].clone();
    let objects = cluster.put_objects("kept", [1000; 3]).await?;
    let upload_id = s3.create_upload("expired").await?;
    s3.upload_part("expired", &upload_id, 1, generate_content(1, 1000))
        .await?;
    cluster.wait_until_repaired().await?;

    let (sender, put) = start_partial_put(&s3, "abandoned", generate_content(2, 4 * SEGMENT_SIZE));
    wait_until("uncommitted projections", async || {
        Ok(count_projections(&cluster, &["op0-node0"])? > 4)
    })
    .await?;
    cluster.restart_process("gateway0")?;
    drop(sender);
    assert!(put.await?.is_err());
    wait_for_collection(&cluster, 3).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn data_of_a_put_that_breaks_off_is_collected_with_default_settings() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = cluster.put_objects("kept", [1000; 3]).await?;
    let content = generate_content(2, 4 * SEGMENT_SIZE);
    let (_sender, put) = start_partial_put(&cluster.s3[0], "abandoned", content);
    wait_until("uncommitted projections", async || {
        Ok(count_projections(&cluster, &["op0-node0"])? > 4)
    })
    .await?;
    put.abort();
    wait_for_collection(&cluster, 3).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn catalog_outage_and_failed_scan_delete_nothing() -> Result<()> {
    let options = TestOptions::default()
        .with_proxies()
        .with_settings(&SETTINGS)
        .with_settings(&["catalog.monitor.grace_period=1h"]);
    let mut cluster = TestCluster::start(&options).await?;
    let objects = preload_objects(&cluster, "object", 40).await?;
    let nodes = cluster.list_names(Role::Node);
    let live_segment_count = count_projections(&cluster, &nodes[..1])? as u64;
    // A sweep lists a group again only while it has a projection that is not live.
    preload_objects(&cluster, "deleted", 1).await?;
    let path = cluster.find_projections(&nodes[0], "deleted0").await?[0].find_file()?;
    cluster.s3[0].delete_object("deleted0").await?;
    let projection_count = count_projections(&cluster, &nodes)?;

    // One node cannot list a group, one receives no responses, and then the catalog is unreachable
    // for all.
    let group_directory = path.parent().expect("a projection is in a directory");
    let moved_directory = cluster.get_directory().join("moved-group");
    fs::rename(group_directory, &moved_directory)?;
    fs::write(group_directory, "")?;
    wait_for_failed_sweep(&cluster, &nodes[0]).await?;
    fs::remove_file(group_directory)?;
    fs::rename(&moved_directory, group_directory)?;

    cluster
        .network
        .isolate_processes(&nodes[1..2], BlockedTraffic::Inbound);
    let replicas = cluster.list_names(Role::Catalog);
    cluster.kill_processes(&replicas)?;
    for name in &nodes[1..] {
        wait_for_failed_sweep(&cluster, name).await?;
    }
    assert_eq!(count_projections(&cluster, &nodes)?, projection_count);

    cluster.network.heal_processes(&nodes);
    cluster.start_and_wait(&replicas).await?;
    cluster.wait_until_repaired().await?;
    // The long grace period would hide a segment that the catalog has wrongly superseded.
    cluster
        .wait_for("the segment count", |status| {
            status.segment_count == live_segment_count
        })
        .await?;
    assert_eq!(count_projections(&cluster, &nodes)?, projection_count);
    for name in &nodes {
        assert_eq!(
            cluster
                .read_metric(name, "node_deleted_projections")
                .await?,
            0.0,
            "{name}"
        );
    }
    finish_with_objects(cluster, &objects).await
}

async fn wait_for_failed_sweep(cluster: &TestCluster, name: &str) -> Result<()> {
    wait_until(&format!("a failed sweep on {name}"), async || {
        Ok(cluster.read_log(name)?.contains("the orphan sweep failed"))
    })
    .await
}

/// Starts a PUT of four segments, and returns when every node has stored the first three.
async fn start_slow_put(
    cluster: &TestCluster,
    key: &str,
) -> Result<(oneshot::Sender<()>, JoinHandle<Result<String, S3Error>>)> {
    let nodes = cluster.list_names(Role::Node);
    let expected_count = count_projections(cluster, &nodes)? + 3 * nodes.len();
    let put = start_partial_put(&cluster.s3[0], key, generate_content(2, 4 * SEGMENT_SIZE));
    wait_until("uncommitted projections", async || {
        Ok(count_projections(cluster, &nodes)? == expected_count)
    })
    .await?;
    Ok(put)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn put_that_breaks_off_is_collected_beside_a_slow_one() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let (slow_sender, slow_put) = start_slow_put(&cluster, "slow").await?;
    let (_sender, put) = start_slow_put(&cluster, "abandoned").await?;
    put.abort();
    let nodes = cluster.list_names(Role::Node);
    wait_until("the collection", async || {
        Ok(count_projections(&cluster, &nodes)? == 3 * nodes.len())
    })
    .await?;
    drop(slow_sender);
    slow_put.await??;
    wait_for_collection(&cluster, 4).await?;
    let content = cluster.s3[0].get_object("slow").await?;
    assert!(content == generate_content(2, 4 * SEGMENT_SIZE));
    cluster.finish()
}

/// The lease expires before each renewal, and the nodes ask for verdicts at every sweep.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn put_succeeds_after_its_lease_has_expired() -> Result<()> {
    let settings = [
        "catalog.monitor.lease_timeout=6s",
        "node.sweep_interval=300ms",
    ];
    let cluster = TestCluster::start(&TestOptions::default().with_settings(&settings)).await?;
    let (sender, put) = start_slow_put(&cluster, "slow").await?;
    tokio::time::sleep(Duration::from_secs(11)).await;
    drop(sender);
    put.await??;
    let retry_count = cluster
        .read_metric("gateway0", "client_segment_retries")
        .await?;
    assert!(retry_count >= 3.0, "the lease did not expire");
    wait_for_collection(&cluster, 4).await?;
    let content = cluster.s3[0].get_object("slow").await?;
    assert!(content == generate_content(2, 4 * SEGMENT_SIZE));
    cluster.finish()
}
