//! Each party's status and events, the maintenance of hosts, and the replacement by a standby.

use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{TestCluster, TestOptions, retry_until_ok};
use coravel_devcluster::Role;

async fn run_as_party(cluster: &TestCluster, process: &str, command: &str) -> Result<String> {
    let config_file = cluster.get_process(process)?.config_file.display();
    run_words(cluster, &format!("{command} --config {config_file}")).await
}

#[track_caller]
fn assert_failure(result: Result<String>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operators_take_turns_at_maintenance_and_see_only_their_own_nodes() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let nodes = cluster.list_names(Role::Node);
    for name in &nodes {
        cluster.set_config_value(name, "node.host", format!("host-{name}"))?;
        cluster.stop_processes(&[name])?;
        cluster.start_and_wait(&[name]).await?;
    }
    let objects = cluster.put_objects("key", OBJECT_SIZES).await?;
    cluster.wait_until_repaired().await?;

    let commands = Vec::from_iter(
        nodes
            .iter()
            .map(|name| format!("host maintenance host-{name}")),
    );
    let requests = (0..3).map(|index| run_as_party(&cluster, &nodes[index], &commands[index]));
    let results = futures::future::join_all(requests).await;
    let admitted = Vec::from_iter((0..3).filter(|&index| results[index].is_ok()));
    assert_eq!(admitted.len(), 1, "{results:?}");
    let result = run_as_party(&cluster, "op5-node0", &commands[4]).await;
    assert_failure(result, "has no node that the caller administers");

    let stopped = [&nodes[admitted[0]], &nodes[3]];
    cluster.stop_processes(&stopped[..1])?;
    let status = run_words(&cluster, "status").await?;
    assert!(
        status.contains("is in maintenance until") && !status.contains("will not return"),
        "{status}"
    );
    cluster.stop_processes(&stopped[1..])?;
    cluster.check_objects(&objects).await?;
    cluster
        .wait_for("two down nodes", |status| {
            let nodes = status.nodes.iter();
            nodes.filter(|node| node.disk_health.is_none()).count() == 2
        })
        .await?;
    assert_failure(
        run_words(&cluster, "host drain host-op5-node0").await,
        "fewer than 4",
    );
    let output = run_words(&cluster, &commands[admitted[0]]).await?;
    assert!(output.contains("writes fail"), "{output}");
    cluster.start_and_wait(&stopped).await?;
    cluster.wait_until_repaired().await?;
    run_words(&cluster, &format!("{} --end", commands[admitted[0]])).await?;
    let output = run_as_party(&cluster, "op5-node0", &commands[5]).await?;
    assert!(!output.contains("writes fail"), "{output}");

    for command in ["status --nodes", "events"] {
        let output = run_as_party(&cluster, "op5-node0", command).await?;
        assert!(output.contains("host-op5-node0"), "{output}");
        assert_eq!(
            output.matches("host-op").count(),
            output.matches("host-op5").count()
        );
        let output = run_as_party(&cluster, "gateway0", command).await?;
        assert!(
            output.contains("op5") && !output.contains("host-op"),
            "{output}"
        );
    }
    let output = run_as_party(&cluster, "gateway0", "status --json").await?;
    assert!(
        output.contains("\"hospital\"") && !output.contains("object_count"),
        "{output}"
    );
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_command_that_replaces_a_lost_operator() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = cluster.put_objects("key", OBJECT_SIZES).await?;
    cluster.add_operator("omega", None).await?;
    cluster.kill_processes(&["op2-node0"])?;
    let command = retry_until_ok("the suggestion", async || {
        let status = run_words(&cluster, "status").await?;
        let command = status
            .lines()
            .find_map(|line| line.split_once("run: coravel "));
        Ok(command.context(status.clone())?.1.to_owned())
    })
    .await?;
    assert_eq!(command, "operator replace op2 --with omega");
    retry_until_ok("the alert's metric", async || {
        let samples = cluster
            .scrape_metrics(&cluster.find_leader().await?)
            .await?;
        ensure!(samples.contains("lost_seconds{operator=\"op2\",standby=\"omega\"}"));
        Ok(())
    })
    .await?;

    run_words(&cluster, &command).await?;
    cluster.wait_until_repaired().await?;
    cluster.verify_objects(objects.keys()).await?;
    cluster
        .wait_for("the end of the loss", |status| status.losses.is_empty())
        .await?;
    let key = run_words(&cluster, "certificate show --dir DIR/admin").await?;
    let key = &key.split_once("key ").context("no key")?.1[..8];
    let events = run_words(&cluster, "events --since 1h").await?;
    assert!(
        events.contains(&format!("{key}  replaced operator op2 with omega")),
        "{events}"
    );
    assert!(events.contains("added node omega.0"), "{events}");
    cluster.finish()
}
