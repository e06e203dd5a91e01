//! Catalog replicas with empty or old disks, a new host, and a restored backup (I13, I14).

use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{Objects, TestCluster, TestOptions, retry_until_ok, wait_until};
use coravel_devcluster::Role;
use coravel_protocol::query::GetPosition;
use coravel_protocol::status::OperatorStatus;
use coravel_types::CatalogHostId;
use std::path::Path;

/// A restored catalog waits for the expiry of the previous lease.
const SHORT_LEASE: &str = "catalog.replication.lease_duration=6s";

fn build_restore_options() -> TestOptions {
    TestOptions::default().with_settings(&[SHORT_LEASE])
}

/// Only the loss of a settled commit stops a restored catalog.
async fn wait_until_settled(cluster: &TestCluster) -> Result<()> {
    let catalog = cluster.get_administrator().get_catalog();
    let index = catalog.run_query(GetPosition {}).await?.position.index;
    wait_until("a settled head", async || {
        let head = catalog.get_lease_status().await?.settled;
        Ok(head.is_some_and(|head| head.position.index >= index))
    })
    .await
}

pub fn format_path(path: &Path) -> String {
    path.display().to_string()
}

/// Three replicas commit a write and one of them loses it. With the two that never received the
/// write it is a majority, which must not serve.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_with_an_old_or_empty_disk_cannot_outvote_a_commit() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let replicas = cluster.list_names(Role::Catalog);
    let (up_to_date, reverted, lagging) = (&replicas[..2], &replicas[2], &replicas[3..]);
    let mut objects = Objects::new();
    for (prefix, is_wiped) in [("rolled-back", false), ("wiped", true)] {
        cluster.save_disk(reverted).await?;
        cluster.kill_processes(lagging)?;
        objects.extend(cluster.put_objects(prefix, [1000]).await?);
        cluster.kill_processes(up_to_date)?;
        if is_wiped {
            cluster.wipe_processes(&[reverted])?
        } else {
            cluster.roll_back_disk(reverted)?
        }
        cluster.start_processes(&replicas[2..])?;
        check_refusal(cluster.s3[0].get_object(&format!("{prefix}0")).await)?;

        cluster.start_processes(up_to_date)?;
        cluster.wait_for_catalog_voters().await?;
        cluster.check_objects(&objects).await?;
    }
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dead_host_is_replaced_and_the_new_one_votes() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut objects = preload_objects(&cluster, "before", 8).await?;
    // The process entry of host 4 is reused for host 5, with new credentials and an empty disk.
    let name = "catalog4";
    cluster.wipe_processes(&[name])?;
    let [root, credentials] =
        ["root", "host5"].map(|name| format_path(&cluster.get_directory().join(name)));
    let address = cluster.get_process(name)?.listen_address.to_string();
    cluster
        .run_command(&[
            "certificate",
            "issue",
            "catalog",
            "5",
            "--authority",
            &root,
            "--dir",
            &credentials,
        ])
        .await?;
    cluster.set_config_value(name, "credentials_dir", credentials)?;
    cluster.set_config_value(name, "catalog_addresses.5", address.clone())?;
    cluster
        .run_command(&[
            "catalog",
            "replace-host",
            "4",
            "--with",
            "5",
            "--address",
            &address,
        ])
        .await?;
    cluster.start_processes(&[name])?;
    let status = cluster.wait_for_catalog_voters().await?;
    assert!(
        status
            .catalog
            .replicas
            .iter()
            .any(|replica| replica.host == CatalogHostId(5))
    );

    // The administrator's configuration does not name the new host, and must still find it as
    // leader.
    wait_until("the new host to lead", async || {
        let leader = cluster
            .get_administrator()
            .get_status()
            .await?
            .catalog
            .leader;
        if leader != CatalogHostId(5) {
            let paused = [leader.0, (leader.0 + 1) % 4].map(|host| format!("catalog{host}"));
            cluster.pause_processes(&paused)?;
            let election = cluster.get_administrator().get_status().await;
            cluster.resume_processes(&paused)?;
            election?;
        }
        Ok(leader == CatalogHostId(5))
    })
    .await?;
    cluster.run_command(&["status"]).await?;

    // The remaining majority includes the new host.
    cluster.kill_processes(&["catalog0", "catalog1"])?;
    objects.extend(cluster.put_objects("after", [1000; 4]).await?);
    cluster.start_and_wait(&["catalog0", "catalog1"]).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_backup_serves_its_objects_and_keeps_later_data_for_salvage() -> Result<()> {
    let settings = [
        "catalog.monitor.grace_period=200ms",
        "node.sweep_interval=300ms",
    ];
    let mut cluster = TestCluster::start(&build_restore_options().with_settings(&settings)).await?;
    let mut objects = preload_objects(&cluster, "backed-up", 8).await?;
    let backup_file = format_path(&cluster.get_directory().join("backup"));
    cluster
        .run_command(&["catalog", "backup", "--output", &backup_file])
        .await?;
    let later_objects = preload_objects(&cluster, "later", 8).await?;
    let later_projections = cluster.find_projections("op0-node0", "later3").await?;

    restore_catalog(&mut cluster, &backup_file).await?;
    retry_until_ok("reads", async || cluster.check_objects(&objects).await).await?;
    check_absence(&cluster, "later0").await?;

    // Repair and garbage collection work in the new incarnation, and keep unknown segments.
    cluster.wipe_processes(&["op1-node0"])?;
    cluster.start_processes(&["op1-node0"])?;
    objects.extend(preload_objects(&cluster, "restored", 4).await?);
    let dead_projections = cluster.find_projections("op0-node0", "restored0").await?;
    cluster.s3[0].delete_object("restored0").await?;
    objects.remove("restored0");
    wait_until("the collection", async || Ok(!dead_projections[0].exists())).await?;
    cluster.run_command(&["scrub", "start", "--wait"]).await?;
    assert!(
        later_projections
            .iter()
            .all(|projection| projection.exists())
    );

    cluster.verify_objects(objects.keys()).await?;
    cluster.stop_cluster()?;
    objects.extend(later_objects);
    check_salvage(&cluster, &objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_reports_the_commits_that_a_restore_lost_until_they_are_restored_or_accepted()
-> Result<()> {
    let mut cluster = TestCluster::start(&build_restore_options()).await?;
    let directory = cluster.get_directory().to_owned();
    let [stale, complete] = ["stale", "complete"].map(|name| format_path(&directory.join(name)));
    cluster
        .run_command(&["catalog", "backup", "--output", &stale])
        .await?;
    let objects = preload_objects(&cluster, "later", 4).await?;
    cluster.wait_until_repaired().await?;
    wait_until_settled(&cluster).await?;
    let nodes = cluster.list_names(Role::Node);
    cluster.stop_processes(&nodes)?;
    cluster
        .run_command(&["catalog", "backup", "--output", &complete])
        .await?;

    start_restored_catalog(&mut cluster, &stale).await?;
    cluster.start_processes(&nodes)?;
    let text = retry_until_ok("the advice to accept the loss", async || {
        let text = cluster.run_command(&["status"]).await?;
        ensure!(text.contains("--through"), "{text}");
        Ok(text)
    })
    .await?;
    let first_words = Vec::from_iter(text.split_whitespace().take(2));
    assert_eq!(first_words, ["Reads:", "REFUSED:"], "{text}");
    cluster.accept_lost_heads().await?;
    let first_incarnation = wait_for_lost_incarnation(&cluster).await?;
    // An empty catalog has full redundancy before any node has listed this incarnation.
    preload_objects(&cluster, "lost", 1).await?;
    cluster.wait_until_repaired().await?;

    // Now only the commits of the incarnation that the first restore started are lost.
    restore_catalog(&mut cluster, &complete).await?;
    retry_until_ok("reads", async || cluster.check_objects(&objects).await).await?;
    let second_incarnation = wait_for_lost_incarnation(&cluster).await?;
    assert_ne!(second_incarnation, first_incarnation);
    let result = cluster.run_command(&["catalog", "accept-loss", "1"]).await;
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains("1 is no earlier incarnation"), "{error}");
    cluster
        .run_command(&["catalog", "accept-loss", "1", "--force"])
        .await?;
    // Only the status names this incarnation, and a new leader's does so after the nodes' reports.
    let arguments = ["catalog", "accept-loss", &second_incarnation];
    retry_until_ok("accept-loss", async || {
        cluster.run_command(&arguments).await
    })
    .await?;
    assert_eq!(cluster.wait_until_repaired().await?.processes.problems, []);
    cluster
        .run_command(&["catalog", "accept-loss", &first_incarnation])
        .await?;
    cluster.finish()
}

/// The restored catalog stops, so the old replicas find it no more than across a partition.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_that_missed_a_restore_refuses_the_old_quorum() -> Result<()> {
    let mut cluster = TestCluster::start(&build_restore_options().with_gateways(2)).await?;
    let backup_file = format_path(&cluster.get_directory().join("backup"));
    cluster
        .run_command(&["catalog", "backup", "--output", &backup_file])
        .await?;
    cluster.kill_processes(&["gateway1"])?;
    let replicas = cluster.list_names(Role::Catalog);
    for name in &replicas {
        cluster.save_disk(name).await?;
    }
    restore_catalog(&mut cluster, &backup_file).await?;
    let put_object = async || Ok(cluster.s3[0].put_object("study", vec![1; 1000]).await?);
    retry_until_ok("a write", put_object).await?;
    cluster.wait_until_repaired().await?;
    cluster.kill_processes(&replicas)?;
    for name in &replicas {
        cluster.roll_back_disk(name)?;
    }
    cluster.start_processes(&replicas)?;
    cluster.start_processes(&["gateway1"])?;
    let get_status = async || {
        let result = cluster.s3[1].get_object("study").await;
        let status = result.err().and_then(|error| error.get_status());
        status.context("the gateway does not listen")
    };
    assert_eq!(retry_until_ok("a response", get_status).await?, 503);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_remember_a_grant_that_the_trust_and_the_catalog_have_lost() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    cluster.put_objects("study", [1000]).await?;
    cluster.add_operator("standby", None).await?;
    let records_path = cluster.get_directory().join("root/records.toml");
    let records = std::fs::read(&records_path)?;
    let backup_file = format_path(&cluster.get_directory().join("backup"));
    cluster
        .run_command(&["catalog", "backup", "--output", &backup_file])
        .await?;
    let replace_operator = async |cluster: &TestCluster, old| {
        let is_up =
            |operator: &OperatorStatus| operator.name == "standby" && operator.up_node_count > 0;
        cluster
            .wait_for("the standby", |status| status.operators.iter().any(is_up))
            .await?;
        cluster
            .run_command(&["operator", "replace", old, "--with", "standby"])
            .await
    };
    replace_operator(&cluster, "op0").await?;
    cluster.wait_until_repaired().await?;
    let nodes = cluster.list_names(Role::Node);
    cluster.stop_processes(&nodes)?;

    std::fs::write(&records_path, records)?;
    start_restored_catalog(&mut cluster, &backup_file).await?;
    // A fence would return the grant with the nodes' placement map.
    cluster.accept_unfenced_restore().await?;
    cluster.start_and_wait(&nodes).await?;
    let error = replace_operator(&cluster, "op1").await.unwrap_err();
    assert!(error.to_string().contains("bound to slot 0"), "{error}");
    replace_operator(&cluster, "op0").await?;
    cluster.finish()
}

async fn restore_catalog(cluster: &mut TestCluster, source: &str) -> Result<()> {
    start_restored_catalog(cluster, source).await?;
    cluster.accept_lost_heads().await?;
    cluster.wait_for_catalog_voters().await.map(drop)
}

pub async fn start_restored_catalog(cluster: &mut TestCluster, source: &str) -> Result<()> {
    let replicas = cluster.list_names(Role::Catalog);
    cluster.wipe_processes(&replicas)?;
    let config_file = format_path(&cluster.get_process(&replicas[2])?.config_file);
    let arguments = [
        "catalog",
        "restore",
        "--from",
        source,
        "--config",
        &config_file,
    ];
    assert!(
        cluster
            .run_command(&arguments)
            .await?
            .contains("The last commit is from 20")
    );
    Ok(cluster.start_processes(&replicas)?)
}

/// Returns the incarnation that the status advises to pass to `catalog accept-loss`.
async fn wait_for_lost_incarnation(cluster: &TestCluster) -> Result<String> {
    let find_incarnation = |status: &coravel_protocol::status::ClusterStatus| {
        status.processes.problems.iter().find_map(|problem| {
            let node_report = problem.description.strip_prefix("it has seen")?;
            let (_, argument) = node_report.split_once("accept-loss ")?;
            Some(argument.trim_end_matches('`').to_owned())
        })
    };
    let status = cluster
        .wait_for("lost commits", |status| find_incarnation(status).is_some())
        .await?;
    Ok(find_incarnation(&status).expect("the wait has ended"))
}

/// Salvages from four operators, and looks for each body among the restored files.
async fn check_salvage(cluster: &TestCluster, objects: &Objects) -> Result<()> {
    let output_directory = cluster.get_directory().join("salvaged");
    let keyring_file = cluster.get_directory().join("hospitals/hospital0/keyring");
    let mut arguments = [
        "salvage",
        "--keyring",
        &format_path(&keyring_file),
        "--output",
        &format_path(&output_directory),
    ]
    .map(String::from)
    .to_vec();
    for name in cluster.list_operator_nodes(&["op0", "op2", "op3", "op5"])? {
        arguments.push(format_path(&cluster.get_process(&name)?.data_dir));
    }
    cluster
        .run_command(&Vec::from_iter(arguments.iter().map(String::as_str)))
        .await?;
    let paths = coravel_cluster_tests::disk::list_files(&output_directory);
    for (key, content) in objects {
        let path = paths.iter().find(|path| path.ends_with(key));
        assert!(std::fs::read(path.expect(key))? == *content, "{key}");
    }
    Ok(())
}
