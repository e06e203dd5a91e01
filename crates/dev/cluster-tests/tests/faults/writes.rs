//! Writes that meet a fault between their start and their commit (I10, I11).

use crate::support::*;
use anyhow::{Result, ensure};
use bytes::Bytes;
use coravel_client::FENCE_TOLERANCE;
use coravel_cluster_tests::history::Recorder;
use coravel_cluster_tests::{
    Objects, RequestThreads, SEGMENT_SIZE, StallProbe, TestCluster, TestOptions, generate_content,
    is_order_refusal, wait_until,
};
use std::sync::Arc;
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn object_written_during_an_outage_reaches_six_projections_without_a_read() -> Result<()> {
    let options = TestOptions::default().with_settings(&["gateway.client.audit.segment_count=0"]);
    let mut cluster = TestCluster::start(&options).await?;
    cluster.kill_processes(&["op2-node0"])?;
    let objects = cluster.put_objects("object", [1000; 20]).await?;
    assert!(
        !cluster
            .wait_for("a status", |_| true)
            .await?
            .full_redundancy
    );
    cluster.kill_processes(&["gateway0"])?;
    cluster.start_processes(&["op2-node0"])?;
    cluster.wait_until_repaired().await?;
    assert_eq!(count_projections(&cluster, &["op2-node0"])?, objects.len());
    cluster.start_and_wait(&["gateway0"]).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_write_supersedes_one_that_was_acknowledged_before_its_last_byte() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default().with_gateways(2)).await?;
    let mut objects = Objects::new();
    for key in ["overwritten", "deleted"] {
        cluster.s3[0].put_object(key, "first").await?;
        let content = generate_content(1, 4 * SEGMENT_SIZE);
        let mut refusal_count = 0;
        while !send_overlapping_writes(&cluster, key, content.clone()).await? {
            refusal_count += 1;
            ensure!(refusal_count < 5, "the machine stalled in each attempt");
        }
        objects.insert(key.to_owned(), content);
    }
    finish_with_objects(cluster, &objects).await
}

/// Changes `key` before the last byte of a PUT of `content`. Returns false if that PUT got I11's
/// refusal beside a measured stall of the machine.
async fn send_overlapping_writes(cluster: &TestCluster, key: &str, content: Bytes) -> Result<bool> {
    cluster.wait_until_repaired().await?;
    let recorder = Arc::new(Recorder::new(cluster.s3.clone()));
    let stall_probe = StallProbe::start(cluster, recorder, RequestThreads::ForegroundAndUpload);
    // A stall that ends shortly before a connection opens counts for its requests.
    sleep(2 * FENCE_TOLERANCE).await;
    let projection_count = count_projections(cluster, &["op0-node0"])?;
    let (sender, slow_put) = start_partial_put(&cluster.s3[1], key, content);
    wait_until("stored segments", async || {
        Ok(count_projections(cluster, &["op0-node0"])? > projection_count + 1)
    })
    .await?;
    if key == "deleted" {
        cluster.s3[0].delete_object(key).await?;
    } else {
        cluster.s3[0].put_object(key, "earlier").await?;
    }
    drop(sender);
    let result = slow_put.await?;
    let has_stalled = !stall_probe.collect_stalls()?.is_empty();
    match result {
        Ok(_) => Ok(true),
        Err(error) if has_stalled && is_order_refusal(&error) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// The write has five acknowledgements, and one of the five disks is lost before its commit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledgement_of_a_lost_disk_does_not_count() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let name = "op0-node0";
    cluster.kill_processes(&["op5-node0"])?;
    for (key, is_wiped) in [("wiped", true), ("rolled-back", false)] {
        let content = generate_content(1, 4 * SEGMENT_SIZE + 1);
        cluster.put_objects(key, [10]).await?;
        cluster.save_disk(name).await?;
        let count_writes = async || {
            cluster
                .read_metric("gateway0", "client_segment_writes")
                .await
        };
        let write_count = count_writes().await?;
        let (sender, put) = start_partial_put(&cluster.s3[0], key, content.clone());
        wait_until("four acknowledged segments", async || {
            Ok(count_writes().await? == write_count + 4.0)
        })
        .await?;
        if is_wiped {
            cluster.wipe_processes(&[name])?
        } else {
            cluster.roll_back_disk(name)?
        }
        cluster.start_and_wait(&[name]).await?;
        cluster.put_objects(key, [10]).await?;
        let retry_count = cluster
            .read_metric("gateway0", "client_segment_retries")
            .await?;
        drop(sender);
        put.await??;
        let new_retry_count = cluster
            .read_metric("gateway0", "client_segment_retries")
            .await?;
        assert!(
            new_retry_count > retry_count,
            "{key}: no segment was written again"
        );
        assert!(cluster.s3[0].get_object(key).await? == content);
    }
    cluster.finish()
}
