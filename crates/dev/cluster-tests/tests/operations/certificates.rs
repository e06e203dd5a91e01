//! Renewal, the expiry warning and revocation.

use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{BUCKET, TestCluster, TestOptions, wait_until};
use coravel_s3_client::S3Client;
use coravel_types::Identity;
use rustix::process::{Pid, Signal, kill_process};
use std::time::{SystemTime, UNIX_EPOCH};

const EXPIRY_METRIC: &str = "certificate_expiry_timestamp_seconds";

/// Returns the Unix time at which the new certificate expires, once the process uses it.
pub async fn renew_certificate(cluster: &TestCluster, name: &str, validity: &str) -> Result<f64> {
    let process = cluster.get_process(name)?;
    let owner = process
        .operator
        .as_ref()
        .or(process.hospital.as_ref())
        .map_or("", String::as_str);
    let (index, authority) = match process.identity {
        Identity::Node(id) => (id.index, format!("operators/{owner}")),
        Identity::Gateway(id) => (id.index, format!("hospitals/{owner}")),
        Identity::Catalog(host) => (host.0, "root".to_owned()),
        Identity::Admin => unreachable!("no server is an administrator"),
    };
    let command = format!(
        "certificate issue {} {index} --authority DIR/{authority} --dir DIR/{name}/credentials --validity {validity}",
        process.role
    );
    let output = run_words(cluster, &command).await?;
    let expiry = humantime::parse_rfc3339(output.trim().rsplit(' ').next().context("no expiry")?)?;
    let expiry = expiry.duration_since(UNIX_EPOCH)?.as_secs_f64();
    let pid = process.pid.and_then(Pid::from_raw).context("no PID")?;
    kill_process(pid, Signal::HUP)?;
    wait_for_metric(cluster, name, EXPIRY_METRIC, expiry).await?;
    Ok(expiry)
}

async fn wait_until_expired(expiry_unix_seconds: f64) -> Result<()> {
    wait_until("the expiry", async || {
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        Ok(now.as_secs_f64() > expiry_unix_seconds + 1.0)
    })
    .await
}

async fn wait_until_unwritable(client: &S3Client) -> Result<()> {
    wait_until("a refused write", async || {
        let result = client.put_object("probe", "probe").await;
        Ok(result.is_err_and(|error| error.get_status().is_some()))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_with_an_expired_certificate_is_replaced() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let leader = cluster.find_leader().await?;
    wait_until_expired(renew_certificate(&cluster, &leader, "2s").await?).await?;
    // The old leader answers over existing connections until its next check.
    wait_until("another leader", async || {
        Ok(cluster.find_leader().await? != leader)
    })
    .await?;
    let objects = cluster.put_objects("after", OBJECT_SIZES).await?;
    renew_certificate(&cluster, &leader, "1day").await?;
    cluster.wait_until_ready(&[&leader]).await?;
    cluster.check_objects(&objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_certificate_is_renewed_under_load() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    let traffic = Traffic::start(&cluster);
    for command in [
        "certificate request --dir DIR/operators/op0 --output DIR/request",
        "operator enrol op0 --request DIR/request --output DIR/reply",
        "certificate install DIR/reply --dir DIR/operators/op0",
        "certificate request --dir DIR/hospitals/hospital0 --output DIR/request",
        "hospital enrol hospital0 --request DIR/request --output DIR/reply",
        "certificate install DIR/reply --dir DIR/hospitals/hospital0",
        "certificate issue admin --authority DIR/root --dir DIR/admin",
    ] {
        run_words(&cluster, command).await?;
    }
    for name in list_process_names(&cluster) {
        renew_certificate(&cluster, &name, "2years").await?;
    }
    traffic.stop_and_check().await?;

    // A new process makes new connections, on which its peers present the new certificates.
    cluster.wait_until_repaired().await?;
    cluster.wipe_processes(&["op1-node0"])?;
    cluster.start_and_wait(&["op1-node0"]).await?;
    cluster.wait_until_repaired().await?;
    cluster.verify_objects(objects.keys()).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expiring_certificate_is_warned_about_and_its_renewal_outlives_it() -> Result<()> {
    let (name, warning) = ("op0-node0", "the certificate needs renewal");
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    cluster.wait_until_repaired().await?;
    renew_certificate(&cluster, name, "29days").await?;
    cluster.restart_process(name)?;
    wait_until("the warning", async || {
        Ok(cluster.read_log(name)?.contains(warning))
    })
    .await?;
    ensure!(!cluster.read_log("op1-node0")?.contains(warning));

    cluster.wait_until_ready(&[name]).await?;
    let expiry = renew_certificate(&cluster, name, "10s").await?;
    renew_certificate(&cluster, name, "2years").await?;
    wait_until_expired(expiry).await?;
    cluster.stop_processes(&["op1-node0", "op2-node0", "gateway0"])?;
    cluster.start_and_wait(&["gateway0"]).await?;
    cluster.check_objects(&objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_from_before_a_renewal_are_replaced_without_a_failed_request() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut last_expiry = 0.0;
    for name in ["gateway0", "op0-node0", "catalog0"] {
        last_expiry = renew_certificate(&cluster, name, "20s").await?;
        cluster.stop_processes(&[name])?;
        cluster.start_and_wait(&[name]).await?;
        cluster.put_objects(name, OBJECT_SIZES).await?;
        renew_certificate(&cluster, name, "2years").await?;
    }
    let traffic = Traffic::start(&cluster);
    wait_until_expired(last_expiry).await?;
    traffic.stop_and_check().await?;
    cluster.wait_until_repaired().await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_node_is_rebuilt_and_revoked_operator_is_replaced() -> Result<()> {
    let mut cluster =
        TestCluster::start(&TestOptions::default().with_nodes_per_operator(2)).await?;
    let objects = cluster
        .put_objects("before", OBJECT_SIZES.repeat(6))
        .await?;
    cluster.wait_until_repaired().await?;
    let revoked = cluster.get_process("op0-node0")?.identity;
    run_words(&cluster, "revoke node op0.0").await?;
    cluster
        .wait_for("the revoked node to lose its groups", |status| {
            let mut nodes = status.nodes.iter();
            nodes.all(|node| Identity::Node(node.id) != revoked || node.group_count == 0)
        })
        .await?;
    cluster.wait_until_repaired().await?;
    cluster.verify_objects(objects.keys()).await?;

    run_words(&cluster, "revoke operator op1").await?;
    cluster
        .wait_for("an unreachable operator", |status| {
            !status.full_redundancy
                && status
                    .operators
                    .iter()
                    .any(|operator| operator.name == "op1" && !operator.reachable)
        })
        .await?;
    // The revoked nodes still run. If they counted, five operators would remain.
    let stopped = cluster.list_node_names("op2")?;
    cluster.stop_processes(&stopped)?;
    wait_until_unwritable(&cluster.s3[0]).await?;
    cluster.check_objects(&objects).await?;
    cluster.start_and_wait(&stopped).await?;
    cluster.replace_operator("op1", "successor").await?;
    cluster.wait_until_repaired().await?;
    cluster.verify_objects(objects.keys()).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_gateway_and_hospital_lose_access() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default().with_gateways(2)).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    let refusal = run_words(&cluster, "revoke hospital hospital0").await;
    assert!(format!("{:#}", refusal.unwrap_err()).contains("stores objects"));
    for (command, name) in [
        ("revoke gateway hospital0.1", "gateway1"),
        ("revoke hospital hospital0 --force", "gateway0"),
    ] {
        let client = S3Client::new(&cluster.get_s3_config(name)?, BUCKET)?;
        cluster.check_objects(&objects).await?;
        client.get_object("before1").await?;
        run_words(&cluster, command).await?;
        let (read, write) = tokio::join!(
            client.get_object("before1"),
            client.put_object("new", "new")
        );
        ensure!(
            read.is_err() && write.is_err(),
            "{name} has access after {command}"
        );
        wait_for_metric(&cluster, name, "ready", 0.0).await?;
    }
    assert_eq!(
        cluster.wait_for("the status", |_| true).await?.object_count,
        objects.len() as u64
    );
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_catalog_leader_is_succeeded() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let leader = cluster.wait_for_catalog_voters().await?.catalog.leader;
    let mut objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    run_words(&cluster, &format!("revoke catalog {leader}")).await?;
    cluster
        .wait_for("another leader", |status| {
            let mut replicas = status.catalog.replicas.iter();
            status.catalog.leader != leader
                && replicas.all(|replica| replica.is_up == (replica.host != leader))
        })
        .await?;
    objects.extend(cluster.put_objects("after", OBJECT_SIZES).await?);
    cluster.check_objects(&objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_certificate_is_named_by_readiness_status_and_the_s3_error() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let (names, cause) = (["op0-node0", "gateway0"], "has expired");
    for name in names {
        renew_certificate(&cluster, name, "10s").await?;
        // A connection lasts as long as the certificate of its handshake.
        cluster.restart_process(name)?;
    }
    cluster
        .wait_for("two problems", |status| status.processes.problem_count == 2)
        .await?;
    let text = cluster.run_command(&["status"]).await?;
    assert_eq!(text.matches(cause).count(), 2, "{text}");
    for name in names {
        wait_until("the cause in the readiness", async || {
            let response = cluster.request_monitoring(name, "/health/ready").await?;
            Ok(response.contains("not ready") && response.contains(cause))
        })
        .await?;
    }
    wait_until("the cause in the S3 error", async || {
        let result = cluster.s3[0].put_object("refused", "body").await;
        Ok(result.is_err_and(|error| error.to_string().contains(cause)))
    })
    .await?;
    for name in names {
        renew_certificate(&cluster, name, "2years").await?;
    }
    cluster.wait_until_ready(&names).await?;
    cluster
        .wait_for("no problem", |status| status.processes.problem_count == 0)
        .await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_with_expired_certificates_count_as_down() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    cluster.put_objects("before", [1]).await?;
    cluster.wait_until_repaired().await?;
    for (validity, is_readable) in [("2s", false), ("1day", true)] {
        for name in ["op0-node0", "op1-node0", "op2-node0"] {
            renew_certificate(&cluster, name, validity).await?;
        }
        cluster
            .wait_for("the expected readability", |status| {
                status.readable == is_readable
            })
            .await?;
    }
    cluster.finish()
}
