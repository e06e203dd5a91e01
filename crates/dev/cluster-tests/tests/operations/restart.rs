//! The upgrade procedure: SIGTERM one process, start it, and wait until it is ready.

use crate::support::*;
use anyhow::{Context, Result};
use coravel_cluster_tests::{TestCluster, TestOptions};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn rolling_restart_of_every_process_fails_no_request() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default().with_gateways(2)).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    let mut traffic = Traffic::start(&cluster);
    for name in list_process_names(&cluster) {
        cluster.stop_processes(&[&name])?;
        traffic
            .wait_for_progress()
            .await
            .with_context(|| format!("{name} has stopped"))?;
        cluster.start_and_wait(&[&name]).await?;
    }
    traffic.stop_and_check().await?;
    cluster.wait_until_repaired().await?;
    cluster.check_objects(&objects).await?;
    cluster.finish()
}
