//! Upgrades from the previous release, whose real binary these tests run.

use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::history::check_history;
use coravel_cluster_tests::{ReleaseVersion, TestCluster, TestOptions, wait_until};
use coravel_devcluster::Role;
use coravel_protocol::catalog::CatalogReply;
use coravel_protocol::command::Command;
use coravel_protocol::node::NodeReply;
use coravel_types::{FeatureLevel, LeaseId};

const FINALIZE: [&str; 2] = ["upgrade", "finalize"];

async fn start_old_cluster() -> Result<TestCluster> {
    let options = TestOptions::default().with_gateways(2);
    TestCluster::start(&options.with_release(ReleaseVersion::Previous)).await
}

/// Checks that `upgrade finalize` fails and names exactly the processes `expected`.
async fn check_blockers(cluster: &TestCluster, expected: &[impl AsRef<str>]) -> Result<()> {
    let error = cluster.run_command(&FINALIZE).await.err();
    let message = error.context("finalize succeeded")?.to_string();
    for process in &cluster.get_description().processes {
        let is_expected = expected.iter().any(|name| name.as_ref() == process.name);
        let is_named = message.contains(&process.identity.to_string());
        ensure!(is_named == is_expected, "{}: {message}", process.name);
    }
    Ok(())
}

/// Checks that the leader refuses a command of level 10.
async fn check_level_10_refusal(cluster: &TestCluster) -> Result<()> {
    let catalog = cluster.connect_as_gateway()?;
    let command = Command::RenewOpenLease {
        lease: LeaseId([1; _]),
    };
    let error = catalog.run_command(command).await.err();
    let message = error.context("the command succeeded")?.to_string();
    ensure!(message.contains("needs feature level 10"), "{message}");
    Ok(())
}

/// Returns the numbers of replicas, nodes and gateways of each release, in the order of `status`.
async fn count_releases(cluster: &TestCluster) -> Result<Vec<[u32; 3]>> {
    let releases = cluster.wait_for_catalog_voters().await?.processes.releases;
    let counts = releases.iter().map(|release| {
        [
            release.replica_count,
            release.node_count,
            release.gateway_count,
        ]
    });
    Ok(counts.collect())
}

/// Upgrades one process at a time. Checks that no request fails before the gateways' turn.
async fn upgrade_processes(cluster: &mut TestCluster, load: &mut Load) -> Result<()> {
    let [replicas, nodes, gateways] = Role::ALL.map(|role| cluster.list_names(role));
    cluster
        .install_release(&nodes[..3], ReleaseVersion::Current)
        .await?;
    // No replica is upgraded yet, so the old release leads.
    assert_eq!(count_releases(cluster).await?, [[5, 3, 2], [0, 3, 0]]);
    for names in [&replicas, &nodes[3..]] {
        cluster
            .install_release(names, ReleaseVersion::Current)
            .await?;
    }
    check_blockers(cluster, &gateways).await?;
    // A request is recorded when it ends, and a gateway retries a failing lookup for seconds.
    drop(load.workload.suspend_clients().await);
    load.check_availability()?;
    // The workload has no load balancer, so the requests to a stopped gateway fail.
    cluster
        .install_release(&gateways, ReleaseVersion::Current)
        .await
}

async fn stop_load_and_check_history(cluster: &TestCluster, load: &Load) -> Result<()> {
    load.workload.stop_clients().await;
    let keys = load.workload.read_all_keys().await?;
    assert_eq!(check_history(&load.recorder.list_events()), []);
    cluster.wait_until_repaired().await?;
    cluster.verify_objects(&keys).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn previous_release_upgrades_finalizes_and_rebuilds_under_load() -> Result<()> {
    let mut cluster = start_old_cluster().await?;
    let objects = preload_objects(&cluster, "object", 8).await?;
    let mut load = Load::start(&cluster);
    upgrade_processes(&mut cluster, &mut load).await?;

    let summary = cluster.wait_for("a status", |_| true).await?.processes;
    let levels = [summary.feature_level, summary.available_feature_level];
    assert_eq!(levels, [9, 10].map(FeatureLevel));
    let text = cluster.run_command(&["status"]).await?;
    assert!(
        text.contains("`coravel upgrade finalize` turns on level 10"),
        "{text}"
    );
    for expected in ["from 9 to 10", "level 10 is already on"] {
        let text = cluster.run_command(&FINALIZE).await?;
        assert!(text.contains(expected), "{text}");
    }
    let process_count = cluster.get_description().processes.len() as u32;
    let condition = "a health report of every process";
    cluster
        .wait_for(condition, |status| {
            status.processes.health_report_count == process_count
        })
        .await?;

    cluster.wipe_processes(&cluster.list_node_names("op1")?)?;
    cluster.replace_operator("op1", "op6").await?;
    stop_load_and_check_history(&cluster, &load).await?;
    cluster.verify_objects(objects.keys()).await?;
    // Every read now needs the rebuilt operator.
    cluster.kill_processes(&["op2-node0", "op3-node0"])?;
    cluster.check_objects(&objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn unfinalized_cluster_rolls_back_under_load() -> Result<()> {
    let mut cluster = start_old_cluster().await?;
    let mut objects = preload_objects(&cluster, "before-upgrade", 4).await?;
    let mut load = Load::start(&cluster);
    upgrade_processes(&mut cluster, &mut load).await?;
    // Every process supports level 10, and none may use it. This replica receives the following
    // entries as release 0.9.0, which would stop at one of level 10.
    cluster.stop_processes(&["catalog1"])?;
    check_level_10_refusal(&cluster).await?;
    objects.extend(
        cluster
            .put_objects("after-upgrade", [1000, 300_000])
            .await?,
    );

    let first_names = ["op2-node0", "catalog1", "catalog3", "gateway1"];
    cluster
        .install_release(&first_names, ReleaseVersion::Previous)
        .await?;
    let snapshot_count = cluster
        .read_metric("catalog1", "catalog_snapshots_installed")
        .await?;
    assert_eq!(snapshot_count, 0.0);
    // An emptied replica of release 0.9.0 refills from the others.
    cluster.wipe_processes(&["catalog3"])?;
    cluster.start_and_wait(&["catalog3"]).await?;
    check_blockers(&cluster, &first_names).await?;
    assert_eq!(count_releases(&cluster).await?, [[2, 1, 1], [3, 5, 1]]);

    let mut other_names = Role::ALL.map(|role| cluster.list_names(role)).concat();
    other_names.retain(|name| !first_names.contains(&name.as_str()));
    cluster
        .install_release(&other_names, ReleaseVersion::Previous)
        .await?;
    stop_load_and_check_history(&cluster, &load).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn process_that_is_down_blocks_finalize_until_it_is_upgraded_or_revoked() -> Result<()> {
    let mut cluster = start_old_cluster().await?;
    let names = Role::ALL.map(|role| cluster.list_names(role)).concat();
    let old_names = ["catalog4", "op5-node0", "gateway1"];
    cluster.kill_processes(&old_names)?;
    let new_names: Vec<_> = names
        .iter()
        .filter(|name| !old_names.contains(&name.as_str()))
        .collect();
    cluster.set_binary(&new_names, &ReleaseVersion::Current.find_binary()?)?;
    cluster.stop_processes(&new_names)?;
    cluster.start_and_wait(&new_names).await?;
    check_blockers(&cluster, &old_names).await?;

    cluster
        .install_release(&old_names[..2], ReleaseVersion::Current)
        .await?;
    check_blockers(&cluster, &old_names[2..]).await?;
    let identity = cluster.get_process("gateway1")?.identity.to_string();
    let (role, name) = identity
        .split_once(' ')
        .context("the identity has no role")?;
    cluster.run_command(&["revoke", role, name]).await?;
    // A process that is down with a sufficient release blocks nothing.
    cluster.kill_processes(&["op0-node0"])?;
    assert!(
        cluster
            .run_command(&FINALIZE)
            .await?
            .contains("from 9 to 10")
    );
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn process_that_is_too_old_for_the_cluster_exits_and_says_why() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 4).await?;
    assert!(
        cluster
            .run_command(&FINALIZE)
            .await?
            .contains("level 10 is already on")
    );
    let names = ["catalog2", "op1-node0", "op2-node0", "gateway0"];
    cluster.stop_processes(&names)?;
    cluster.wipe_processes(&["op1-node0"])?;
    let projection_count = count_projections(&cluster, &["op2-node0"])?;
    cluster.set_binary(&names, &ReleaseVersion::Previous.find_binary()?)?;
    cluster.start_processes(&names)?;
    wait_until("the exits", async || Ok(!cluster.is_any_running(&names)?)).await?;
    for name in names {
        let log = cluster.read_log(name)?;
        // In that release, another thread can still log an event after the error.
        let is_event = |line: &str| line.contains(" INFO ") || line.contains(" WARN ");
        let last_line = log
            .lines()
            .rfind(|line| !is_event(line))
            .unwrap_or_default();
        let expected = ["feature level 10 is required", " to 9: install"];
        ensure!(
            expected.iter().all(|text| last_line.contains(text)),
            "{name}: {last_line}"
        );
    }
    assert_eq!(
        count_projections(&cluster, &["op2-node0"])?,
        projection_count
    );
    cluster.set_binary(&names, &ReleaseVersion::Current.find_binary()?)?;
    cluster.start_and_wait(&names).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_of_a_later_release_gets_an_error_reply() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let endpoint = cluster.connect_as_gateway()?.get_endpoint().clone();
    for name in ["catalog0", "op0-node0"] {
        let process = cluster.get_process(name)?;
        let address = process.listen_address.to_string();
        let opening = endpoint.open_stream(process.identity, &address, Default::default());
        let mut stream = opening.await?;
        stream
            .send_message(&(999, "a field of variant 999"))
            .await?;
        let message = match process.role {
            Role::Node => (stream.receive_message::<NodeReply<()>>().await?)
                .map_err(|error| error.to_string()),
            _ => (stream.receive_message::<CatalogReply<()>>().await?)
                .map_err(|error| error.to_string()),
        };
        let message = message.unwrap_err();
        let expected = ["feature levels 9 to 10", "does not know the request", "999"];
        assert!(
            expected.iter().all(|text| message.contains(text)),
            "{message}"
        );
    }
    cluster.finish()
}
