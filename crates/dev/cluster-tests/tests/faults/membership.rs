//! Nodes and operators that fail, join, leave and return (I9).

use crate::support::*;
use anyhow::Result;
use coravel_cluster_tests::{TestCluster, TestOptions, wait_until};
use coravel_protocol::status::NodeStatus;
use coravel_types::NodeState;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_node_is_marked_out_and_rebuilt_across_its_operator() -> Result<()> {
    let options = TestOptions::default().with_nodes_per_operator(3);
    let cluster =
        TestCluster::start(&options.with_settings(&["catalog.monitor.mark_out_timeout=2s"]))
            .await?;
    let objects = preload_objects(&cluster, "object", 80).await?;
    let survivors = ["op2-node1", "op2-node2"];
    let earlier_counts = survivors.map(|name| count_projections(&cluster, &[name]));

    cluster.wipe_processes(&["op2-node0"])?;
    wait_for_node(&cluster, "op2-node0", "mark-out", |node| {
        node.state == NodeState::Out
    })
    .await?;
    let status = cluster.wait_until_repaired().await?;
    for (name, earlier_count) in survivors.into_iter().zip(earlier_counts) {
        assert!(
            count_projections(&cluster, &[name])? > earlier_count?,
            "{name}"
        );
    }
    assert_eq!(
        count_projections(&cluster, &survivors)? as u64,
        status.segment_count
    );
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_are_added_and_drained_without_a_failed_request() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default().with_gateways(2)).await?;
    let objects = preload_objects(&cluster, "object", 60).await?;
    let load = Load::start(&cluster);
    for operator in ["op1", "op4"] {
        let new_node = cluster.add_node(operator).await?;
        wait_until("data on the new node", async || {
            Ok(count_projections(&cluster, &[&new_node])? > 0)
        })
        .await?;
        cluster
            .run_command(&["node", "drain", &format!("{operator}.0")])
            .await?;
        let old_node = format!("{operator}-node0");
        wait_for_node(&cluster, &old_node, "the release", |node| {
            node.group_count + node.unreleased_group_count == 0
        })
        .await?;
        cluster.wipe_processes(&[old_node])?;
    }
    load.stop_and_check(&cluster).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_operator_that_returns_is_a_source_until_it_is_released() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 20).await?;
    let projection_count = count_projections(&cluster, &["op0-node0"])?;

    // Three helpers cannot rebuild anything, so only the replaced operator can supply slot 0.
    cluster.kill_processes(&["op0-node0", "op1-node0", "op2-node0"])?;
    cluster.replace_operator("op0", "successor").await?;
    let status = cluster
        .wait_for("parked repairs", |status| {
            status.repair.unrecoverable_count > 0
        })
        .await?;
    assert!(find_operator(&status, "successor").rebuilding && !status.full_redundancy);

    cluster.kill_processes(&["successor-node0"])?;
    cluster.start_and_wait(&["op0-node0"]).await?;
    wait_until("reads through the replaced operator", async || {
        cluster.check_objects(&objects).await.map(|()| true)
    })
    .await?;
    assert_eq!(
        count_projections(&cluster, &["op0-node0"])?,
        projection_count
    );

    cluster.start_processes(&["successor-node0"])?;
    cluster
        .wait_for("the rebuild", |status| {
            !find_operator(status, "successor").rebuilding
        })
        .await?;
    assert_eq!(
        count_projections(&cluster, &["successor-node0"])?,
        projection_count
    );
    wait_until("the release", async || {
        Ok(count_projections(&cluster, &["op0-node0"])? == 0)
    })
    .await?;
    cluster.start_and_wait(&["op1-node0", "op2-node0"]).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stated_capacity_raises_a_share_only_when_it_is_approved() -> Result<()> {
    let options = TestOptions::default().with_nodes_per_operator(2);
    let mut cluster =
        TestCluster::start(&options.with_settings(&["node.capacity_bytes=1000000000"])).await?;
    let name = "op0-node0";
    let wait_for_group_counts = async |cluster: &TestCluster| {
        let nodes = cluster.wait_for("the status", |_| true).await?.nodes;
        anyhow::Ok([nodes[0].group_count, nodes[1].group_count])
    };
    let [share, _] = wait_for_group_counts(&cluster).await?;
    cluster.stop_processes(&[name])?;
    cluster.set_config_value(name, "node.capacity_bytes", 10_i64.pow(18))?;
    cluster.start_and_wait(&[name]).await?;
    wait_until("the registration", async || {
        Ok(cluster
            .read_log(name)?
            .contains("only the approved capacity"))
    })
    .await?;
    assert_eq!(wait_for_group_counts(&cluster).await?, [share, share]);
    cluster
        .run_command(&["node", "approve", "op0.0", "--capacity", "3GB"])
        .await?;
    assert_eq!(
        wait_for_group_counts(&cluster).await?,
        [share * 3 / 2, share / 2]
    );
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_that_is_too_small_is_refused_and_stays_unbound() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 20).await?;
    cluster.add_operator("small", None).await?;
    let name = "small-node0";
    let restart_with_capacity = async |cluster: &mut TestCluster, capacity_bytes: i64| {
        cluster.stop_processes(&[name])?;
        cluster.set_config_value(name, "node.capacity_bytes", capacity_bytes)?;
        cluster.start_and_wait(&[name]).await?;
        let has_capacity = |node: &NodeStatus| {
            node.disk_health.is_some() && (node.free_bytes > 50_000) == (capacity_bytes > 50_000)
        };
        wait_for_node(cluster, name, "the new capacity", has_capacity)
            .await
            .map(drop)
    };
    restart_with_capacity(&mut cluster, 50_000).await?;
    let arguments = ["operator", "replace", "op0", "--with", "small"];
    let error = format!("{:#}", cluster.run_command(&arguments).await.unwrap_err());
    let node = cluster.get_process(name)?.identity;
    assert!(
        error.contains(&format!("the data does not fit: {node} would need")),
        "{error}"
    );

    // The refusal signed nothing, so the operator can still take another slot.
    restart_with_capacity(&mut cluster, 1 << 30).await?;
    cluster
        .run_command(&["operator", "replace", "op1", "--with", "small"])
        .await?;
    finish_with_objects(cluster, &objects).await
}
