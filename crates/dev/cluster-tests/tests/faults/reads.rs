//! Reads while two operators are silent.

use crate::support::*;
use anyhow::Result;
use coravel_cluster_tests::{TestCluster, TestOptions, wait_until};

/// The state after a write that one operator missed: until it has restored its projection, only
/// three are reachable. The test restores the projection itself, because a repair needs four helpers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_read_uses_a_projection_that_appears_later() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 1).await?;
    let projections = cluster.find_projections("op2-node0", "object0").await?;
    let silent_nodes = ["op0-node0", "op1-node0"];
    cluster.pause_processes(&silent_nodes)?;
    cluster.wait_until_paused(&silent_nodes).await?;
    let removed = projections[0].remove()?;

    let restore_projection = async {
        wait_until("two answers without the projection", async || {
            let failure_count = cluster.read_metric("gateway0", "client_source_failures");
            Ok(failure_count.await? >= 2.0)
        })
        .await?;
        Ok(removed.restore()?)
    };
    tokio::try_join!(cluster.check_objects(&objects), restore_projection)?;
    cluster.resume_processes(&silent_nodes)?;
    finish_with_objects(cluster, &objects).await
}
