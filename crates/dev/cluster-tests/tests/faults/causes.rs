//! Readiness, the status and the S3 error name the cause of a failure.

use crate::support::*;
use anyhow::{Result, ensure};
use coravel_cluster_tests::{TestCluster, TestOptions, retry_until_ok};
use std::fs;
use std::net::TcpListener;
use std::process::Stdio;

/// Waits until the readiness of `name` and the status both contain `cause`.
async fn wait_for_cause(
    cluster: &TestCluster,
    name: &str,
    is_ready: bool,
    cause: &str,
) -> Result<()> {
    let identity = cluster.get_process(name)?.identity.to_string();
    retry_until_ok(cause, async || {
        let response = cluster.request_monitoring(name, "/health/ready").await?;
        let has_verdict = response.contains("not ready") != is_ready;
        ensure!(has_verdict && response.contains(cause), "{response}");
        let text = cluster.run_command(&["status"]).await?;
        let is_named = |line: &str| line.contains(&identity) && line.contains(cause);
        ensure!(text.lines().any(is_named), "{text}");
        ensure!(!text.contains("accepted\n"), "{text}");
        Ok(())
    })
    .await
}

async fn wait_for_put_error(cluster: &TestCluster, cause: &str) -> Result<()> {
    retry_until_ok(cause, async || {
        let result = cluster.s3[0].put_object("refused", vec![1; 1000]).await;
        let message = result.err().map(|error| error.to_string());
        ensure!(
            message
                .as_ref()
                .is_some_and(|message| message.contains(cause)),
            "{message:?}"
        );
        Ok(())
    })
    .await
}

async fn finish_without_problems(cluster: TestCluster) -> Result<()> {
    let objects = preload_objects(&cluster, "object", 4).await?;
    cluster
        .wait_for("no problem", |status| status.processes.problem_count == 0)
        .await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn advertised_ports_that_do_not_answer() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let names = ["op0-node0", "op1-node0"];
    // It accepts no connection, like a port behind a firewall.
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    cluster.kill_processes(&names)?;
    for name in names {
        cluster.set_config_value(name, "node.advertised_address", address.as_str())?;
    }
    cluster.start_and_wait(&names).await?;
    wait_for_put_error(&cluster, "a write needs 5: node ").await?;
    wait_for_put_error(&cluster, &address).await?;
    wait_for_cause(&cluster, "gateway0", true, &format!("0.0 at {address}")).await?;

    cluster.kill_processes(&names)?;
    for name in names {
        let address = cluster.get_process(name)?.listen_address.to_string();
        cluster.set_config_value(name, "node.advertised_address", address)?;
    }
    cluster.start_and_wait(&names).await?;
    finish_without_problems(cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_audit_log() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    for (path, is_full) in [("/dev/full", true), ("audit.jsonl", false)] {
        cluster.kill_processes(&["gateway0"])?;
        cluster.set_config_value("gateway0", "gateway.audit_log_file", path)?;
        cluster.start_and_wait(&["gateway0"]).await?;
        if is_full {
            wait_for_put_error(&cluster, "audit log").await?;
            wait_for_cause(&cluster, "gateway0", false, "audit log").await?;
        }
    }
    finish_without_problems(cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_keyring() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let other = cluster
        .get_directory()
        .join("other-keyring")
        .display()
        .to_string();
    cluster
        .run_command(&["keyring", "create", "--file", &other])
        .await?;
    let backup = format!("{other}.backup");
    cluster
        .run_command(&["keyring", "backup", "--file", &other, "--output", &backup])
        .await?;
    cluster.kill_processes(&["gateway0"])?;
    let config_file = cluster.get_process("gateway0")?.config_file.clone();
    let config = fs::read(&config_file)?;
    cluster.set_config_value("gateway0", "gateway.keyring_file", other)?;
    cluster.start_processes(&["gateway0"])?;
    wait_for_put_error(&cluster, "keyring").await?;
    wait_for_cause(&cluster, "gateway0", false, "keyring").await?;

    cluster.kill_processes(&["gateway0"])?;
    fs::write(&config_file, config)?;
    cluster.start_and_wait(&["gateway0"]).await?;
    finish_without_problems(cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let names = ["op0-node0", "op1-node0"];
    preload_objects(&cluster, "stored", 4).await?;
    for capacity_bytes in [1, 1 << 30] {
        cluster.kill_processes(&names)?;
        for name in names {
            cluster.set_config_value(name, "node.capacity_bytes", capacity_bytes)?;
        }
        cluster.start_and_wait(&names).await?;
        if capacity_bytes == 1 {
            // A repeated request finds the nodes excluded, and sends them nothing.
            let cause = "a write needs 5: node 0.0: the node&apos;s disk is full";
            wait_for_put_error(&cluster, cause).await?;
            wait_for_cause(&cluster, names[0], true, "disk is full").await?;
            assert!(
                cluster
                    .run_command(&["status"])
                    .await?
                    .contains("(2 disks full)")
            );
        }
    }
    finish_without_problems(cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn duplicate_of_a_node_is_reported_and_the_original_returns() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 8).await?;
    let original = cluster.get_process("op2-node0")?;
    let mut config = coravel_admin::ConfigFile::read(&original.config_file)?.table;
    config.remove("metrics_address");
    config["node"]["listen_address"] = "127.0.0.1:0".into();
    let data_dir = original.data_dir.with_extension("duplicate");
    fs::create_dir(&data_dir)?;
    config["node"]["data_dir"] = data_dir.display().to_string().into();
    let config_file = original.config_file.with_extension("duplicate");
    fs::write(&config_file, config.to_string())?;
    let mut command = tokio::process::Command::new(&original.command[0]);
    command.args(["node", "--config"]).arg(config_file);
    let mut duplicate = command.stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    let status = cluster
        .wait_for("the report", |status| status.processes.problem_count > 0)
        .await?;
    let problem = &status.processes.problems[0];
    assert_eq!(problem.process, original.identity.to_string());
    assert!(problem.description.contains("two processes"), "{problem:?}");
    duplicate.kill().await?;
    wait_for_node(&cluster, "op2-node0", "the original", |node| {
        node.disk_health.is_some()
    })
    .await?;
    let address = original.listen_address.to_string();
    retry_until_ok("the original's address", async || {
        let map = cluster.get_administrator().open_view().await?.get_map();
        ensure!(
            map.nodes
                .values()
                .any(|node| node.registration.address == address)
        );
        cluster.verify_objects(objects.keys()).await
    })
    .await?;
    finish_with_objects(cluster, &objects).await
}
