//! The catalog's lease ends without a quorum of the nodes, and returns with one.

use crate::catalog::{format_path, start_restored_catalog};
use crate::support::*;
use anyhow::{Result, ensure};
use coravel_cluster_tests::{TestCluster, TestOptions, retry_until_ok, wait_until};
use coravel_devcluster::Role;
use std::time::Duration;

const THREE_NODES: [&str; 3] = ["op0-node0", "op2-node0", "op5-node0"];

async fn start_with_short_lease() -> Result<TestCluster> {
    let settings = ["catalog.replication.lease_duration=10s"];
    let cluster = TestCluster::start(&TestOptions::default().with_settings(&settings)).await?;
    wait_for_replica_metric(&cluster, "catalog_lease_remaining_seconds", true).await?;
    Ok(cluster)
}

async fn wait_for_replica_metric(cluster: &TestCluster, name: &str, is_set: bool) -> Result<()> {
    for replica in cluster.list_names(Role::Catalog) {
        let has_value = async || Ok((cluster.read_metric(&replica, name).await? > 0.0) == is_set);
        wait_until(name, has_value).await?;
    }
    Ok(())
}

/// Waits until no replica is ready and the status contains `cause`, and checks that a deletion,
/// which needs no node, fails.
async fn wait_for_missing_lease(cluster: &TestCluster, cause: &str) -> Result<()> {
    wait_for_replica_metric(cluster, "catalog_is_ready", false).await?;
    retry_until_ok(cause, async || {
        let status = cluster.run_command(&["status"]).await?;
        ensure!(status.contains(cause), "{status}");
        Ok(())
    })
    .await?;
    ensure!(
        cluster.s3[0].delete_object("absent").await.is_err(),
        "the catalog answered"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lease_expires_without_three_operators_and_returns_with_them() -> Result<()> {
    let mut cluster = start_with_short_lease().await?;
    let objects = preload_objects(&cluster, "object", 4).await?;
    cluster.kill_processes(&THREE_NODES)?;
    wait_for_missing_lease(&cluster, "3 are absent or have a new disk [0.0, 2.0, 5.0]").await?;
    cluster.start_and_wait(&THREE_NODES).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn processes_that_start_without_a_lease_say_so() -> Result<()> {
    let mut cluster = start_with_short_lease().await?;
    let output = cluster
        .run_command(&["catalog", "accept-loss", "--unfenced"])
        .await?;
    assert!(output.contains("nothing changed"), "{output}");

    cluster.put_objects("intact", [1000]).await?;
    let nodes = cluster.list_names(Role::Node);
    cluster.kill_processes(&["gateway0"])?;
    cluster.kill_processes(&nodes)?;
    // Until the catalog's lease expires, a gateway can finish its start and open an upload lease.
    wait_for_replica_metric(&cluster, "catalog_lease_remaining_seconds", false).await?;
    wait_for_replica_metric(&cluster, "catalog_is_ready", false).await?;
    cluster.start_processes(&["gateway0"])?;
    retry_until_ok("the gateway's cause", async || {
        let response = cluster
            .request_monitoring("gateway0", "/health/ready")
            .await?;
        let causes = ["cannot open an upload lease", "has sent no cluster map"];
        ensure!(
            causes.iter().any(|cause| response.contains(cause)),
            "{response}"
        );
        Ok(())
    })
    .await?;

    cluster.start_processes(&nodes[..2])?;
    retry_until_ok("two waiting operators", async || {
        let status = cluster.run_command(&["status"]).await?;
        let counts = [
            "waiting for the catalog's lease",
            "UNREACHABLE",
            "not verified",
            "fewer than four",
            "UNKNOWN until the catalog has its lease",
        ]
        .map(|text| status.matches(text).count());
        ensure!(counts == [2, 4, 0, 0, 1], "{status}");
        Ok(())
    })
    .await?;
    cluster.start_and_wait(&nodes).await?;
    cluster.wait_until_ready(&["gateway0"]).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_catalog_counts_no_new_disk_until_it_starts_unfenced() -> Result<()> {
    let mut cluster = start_with_short_lease().await?;
    let replicas = cluster.list_names(Role::Catalog);
    cluster.kill_processes(&replicas)?;
    cluster.kill_processes(&THREE_NODES)?;
    cluster.wipe_processes(&THREE_NODES)?;
    cluster.start_processes(&THREE_NODES)?;
    cluster.start_processes(&replicas)?;
    wait_for_missing_lease(&cluster, "after its restore or restart").await?;
    cluster
        .run_command(&["catalog", "accept-loss", "--unfenced"])
        .await?;
    cluster.wait_until_ready(&THREE_NODES).await?;
    wait_for_replica_metric(&cluster, "catalog_lease_remaining_seconds", true).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_an_unfenced_catalog_needs_a_fence_after_its_restore() -> Result<()> {
    let mut cluster = start_with_short_lease().await?;
    cluster.kill_processes(&THREE_NODES)?;
    wait_for_missing_lease(&cluster, "3 are absent").await?;
    cluster.accept_unfenced_restore().await?;
    let backup_file = format_path(&cluster.get_directory().join("backup"));
    cluster
        .run_command(&["catalog", "backup", "--output", &backup_file])
        .await?;
    cluster.start_and_wait(&THREE_NODES).await?;
    wait_for_replica_metric(&cluster, "catalog_lease_remaining_seconds", true).await?;

    let nodes = cluster.list_names(Role::Node);
    cluster.kill_processes(&nodes)?;
    start_restored_catalog(&mut cluster, &backup_file).await?;
    wait_for_missing_lease(&cluster, "after its restore or restart").await?;
    cluster.accept_unfenced_restore().await?;
    cluster.finish()
}

/// A fast clock on the old replica's host looks the same to the empty replicas.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_gains_replicas_beside_an_old_replica_with_later_commits() -> Result<()> {
    let mut cluster = start_with_short_lease().await?;
    let objects = preload_objects(&cluster, "object", 4).await?;
    let backup_file = format_path(&cluster.get_directory().join("backup"));
    cluster
        .run_command(&["catalog", "backup", "--output", &backup_file])
        .await?;
    cluster.wipe_processes(&["catalog0"])?;
    // A restore refuses while an old replica answers.
    let old_replicas = ["catalog1", "catalog2", "catalog3", "catalog4"];
    cluster.pause_processes(&old_replicas)?;
    cluster.wait_until_paused(&old_replicas).await?;
    let config_file = format_path(&cluster.get_process("catalog0")?.config_file);
    let arguments = [
        "catalog",
        "restore",
        "--from",
        &backup_file,
        "--config",
        &config_file,
    ];
    cluster.run_command(&arguments).await?;
    cluster.resume_processes(&old_replicas)?;
    // For 2 s after a pause, a replica does not record the time of a commit.
    tokio::time::sleep(Duration::from_secs(4)).await;
    retry_until_ok("a commit after the restore", async || {
        Ok(cluster.s3[0].put_object("lost", vec![1; 1000]).await?)
    })
    .await?;

    cluster.wipe_processes(&["catalog1", "catalog3", "catalog4"])?;
    let restored_replicas = ["catalog0", "catalog1", "catalog3", "catalog4"];
    cluster.start_processes(&restored_replicas)?;
    cluster.accept_lost_heads().await?;
    cluster.wait_until_ready(&restored_replicas).await?;
    retry_until_ok("the objects", async || {
        cluster.check_objects(&objects).await
    })
    .await?;
    cluster.finish()
}
