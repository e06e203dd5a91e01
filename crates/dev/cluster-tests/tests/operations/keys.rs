//! Rotation of the hospital's key, and a gateway that is rebuilt from the keyring's backup.

use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{TestCluster, TestOptions, wait_until};
use std::fs;

const FIRST_KEYRING: &str = "DIR/hospitals/hospital0/keyring";

/// Returns the new key's ID.
async fn add_key(cluster: &TestCluster, keyring: &str) -> Result<f64> {
    let output = run_words(cluster, &format!("keyring add-key --file {keyring}")).await?;
    Ok(output.split(' ').nth(2).context("no key ID")?.parse()?)
}

async fn back_up_keyring(cluster: &TestCluster, keyring: &str) -> Result<String> {
    run_words(
        cluster,
        &format!("keyring backup --file {keyring} --output DIR/backup"),
    )
    .await
}

async fn restore_keyring(cluster: &TestCluster, keyring: &str) -> Result<String> {
    run_words(
        cluster,
        &format!("keyring restore --file {keyring} --from DIR/backup"),
    )
    .await
}

async fn activate_key(cluster: &TestCluster, id: f64) -> Result<()> {
    let command = format!("keyring activate-key {id} --file {FIRST_KEYRING} --backup DIR/backup");
    run_words(cluster, &command).await?;
    wait_for_metric(cluster, "gateway0", "keyring_sealing_key_id", id).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rotation_fails_no_request_although_both_copies_got_a_key() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default().with_gateways(2)).await?;
    let second_keyring = "DIR/gateway1/keyring";
    back_up_keyring(&cluster, FIRST_KEYRING).await?;
    restore_keyring(&cluster, second_keyring).await?;
    cluster.set_config_value("gateway1", "gateway.keyring_file", "keyring")?;
    cluster.stop_processes(&["gateway1"])?;
    cluster.start_and_wait(&["gateway1"]).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    let mut traffic = Traffic::start(&cluster);

    add_key(&cluster, second_keyring).await?;
    let id = add_key(&cluster, FIRST_KEYRING).await?;
    for name in ["gateway0", "gateway1"] {
        wait_for_metric(&cluster, name, "keyring_keys", 2.0).await?;
    }
    traffic.wait_for_progress().await?;

    back_up_keyring(&cluster, FIRST_KEYRING).await?;
    restore_keyring(&cluster, second_keyring).await?;
    wait_for_metric(&cluster, "gateway1", "keyring_keys", 3.0).await?;
    activate_key(&cluster, id).await?;
    traffic.wait_for_progress().await?;

    restore_keyring(&cluster, second_keyring).await?;
    wait_for_metric(&cluster, "gateway1", "keyring_sealing_key_id", id).await?;
    traffic.stop_and_check().await?;
    cluster.check_objects(&objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_gateway_is_replaced_from_the_backup() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut objects = cluster.put_objects("first-key", OBJECT_SIZES).await?;
    let command = format!("keyring backup --file {FIRST_KEYRING} --output DIR/stale");
    run_words(&cluster, &command).await?;
    let id = add_key(&cluster, FIRST_KEYRING).await?;
    back_up_keyring(&cluster, FIRST_KEYRING).await?;
    activate_key(&cluster, id).await?;
    objects.extend(cluster.put_objects("second-key", OBJECT_SIZES).await?);
    wait_until("the first key's marker", async || {
        Ok(cluster.read_log("gateway0")?.contains("key as superseded"))
    })
    .await?;

    cluster.kill_processes(&["gateway0"])?;
    fs::remove_file(cluster.get_directory().join("hospitals/hospital0/keyring"))?;
    fs::remove_dir_all(&cluster.get_process("gateway0")?.credentials_dir)?;
    for command in [
        "revoke gateway hospital0.0",
        "certificate issue gateway 7 --authority DIR/hospitals/hospital0 --dir DIR/gateway0/credentials",
        &format!("keyring restore --file {FIRST_KEYRING} --from DIR/stale"),
    ] {
        run_words(&cluster, command).await?;
    }
    cluster.start_processes(&["gateway0"])?;
    // With a backup from before the rotation, it is not ready, and opens the older objects only.
    wait_until("the keyring's problem", async || {
        let response = cluster
            .request_monitoring("gateway0", "/health/ready")
            .await;
        let response = response.unwrap_or_default();
        assert!(!response.contains(" 200 "), "{response}");
        Ok(response.contains(" 503 ") && response.contains(&format!("lacks key {id}")))
    })
    .await?;
    assert_eq!(
        cluster.s3[0].get_object("first-key1").await?,
        objects["first-key1"]
    );
    let result = cluster.s3[0].get_object("second-key1").await.map(drop);
    ensure!(
        result
            .as_ref()
            .is_err_and(|error| error.get_status() >= Some(500)),
        "expected 5xx, got {result:?}"
    );

    restore_keyring(&cluster, FIRST_KEYRING).await?;
    cluster.start_and_wait(&["gateway0"]).await?;
    wait_until("every object", async || {
        cluster.check_objects(&objects).await.map(|()| true)
    })
    .await?;
    cluster
        .check_objects(&cluster.put_objects("after", OBJECT_SIZES).await?)
        .await?;
    cluster.finish()
}
