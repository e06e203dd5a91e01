//! The `access-key` commands, and the gateway's record of revocations.

use crate::support::*;
use anyhow::{Context, Result};
use coravel_cluster_tests::{TestCluster, TestOptions, wait_until};
use std::fs;
use std::path::PathBuf;

async fn run_access_key(cluster: &TestCluster, arguments: &str) -> Result<String> {
    let command = format!("access-key {arguments} --config DIR/gateway0/config.toml");
    run_words(cluster, &command).await
}

/// Returns the paths of the two copies and of the lock.
fn find_record_files(cluster: &TestCluster) -> Result<[PathBuf; 3]> {
    let entries = fs::read_dir(cluster.get_directory().join("gateway0/data"))?.flatten();
    let mut paths = entries.map(|entry| entry.path());
    let lock = paths.find(|path| path.to_string_lossy().contains("/safety-"));
    let lock = lock.context("gateway0 has no record")?;
    Ok(["0", "1", "lock"].map(|extension| lock.with_extension(extension)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_follow_no_link_and_a_listing_writes_nothing() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    cluster.stop_processes(&["gateway0"])?;
    let [copy, _, lock] = find_record_files(&cluster)?;
    fs::remove_file(&copy)?;
    run_access_key(&cluster, "list").await?;
    assert!(!copy.exists());

    let target = cluster.get_directory().join("unrelated");
    fs::write(&target, "unrelated")?;
    std::os::unix::fs::symlink(&target, &copy)?;
    run_access_key(&cluster, "list").await?;
    let revoke = format!("revoke {}", cluster.get_description().s3.access_key);
    let message = format!("{:?}", run_access_key(&cluster, &revoke).await);
    assert!(message.contains("got a symbolic link"), "{message}");
    assert_eq!(fs::read(&target)?, b"unrelated");
    assert_eq!(run_access_key(&cluster, "list").await?, "");

    fs::rename(&copy, &lock)?;
    let message = format!("{:?}", run_access_key(&cluster, "list").await);
    assert!(message.contains("got a symbolic link"), "{message}");
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_gateway_rewrites_a_record_whose_copies_are_truncated() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let id = cluster.get_description().s3.access_key.clone();
    run_access_key(&cluster, &format!("revoke {id}")).await?;
    wait_until("403", async || {
        let error = cluster.s3[0].get_object("absent").await.err();
        Ok(error.and_then(|error| error.get_status()) == Some(403))
    })
    .await?;
    let [copies @ .., lock] = find_record_files(&cluster)?;
    let lock = fs::File::open(lock)?;
    lock.lock()?;
    copies.iter().try_for_each(|copy| fs::write(copy, ""))?;
    drop(lock);
    for copy in &copies {
        wait_until("the revoked key in the record", async || {
            Ok(String::from_utf8_lossy(&fs::read(copy)?).contains(&id))
        })
        .await?;
    }
    cluster.stop_processes(&["gateway0"])?;
    cluster.start_and_wait(&["gateway0"]).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_with_a_trial_keyring_binds_the_hospital_to_nothing() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    cluster.stop_processes(&["gateway0"])?;
    for command in [
        "certificate request --dir DIR/north --output DIR/request",
        "hospital enrol north --request DIR/request --output DIR/answer",
        "certificate install DIR/answer --dir DIR/north",
    ] {
        run_words(&cluster, command).await?;
    }
    fs::remove_dir_all(&cluster.get_process("gateway0")?.credentials_dir)?;
    let issue = "certificate issue gateway 0 --authority DIR/north --dir DIR/gateway0/credentials";
    run_words(&cluster, issue).await?;
    for name in ["trial", "final"] {
        let path = cluster.get_directory().join("gateway0").join(name);
        coravel_client::Keyring::generate().save(&path)?;
        cluster.set_config_value("gateway0", "gateway.keyring_file", name)?;
        cluster.start_and_wait(&["gateway0"]).await?;
        // Longer than the interval at which a gateway updates the access keys.
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        cluster.stop_processes(&["gateway0"])?;
    }
    run_access_key(&cluster, "create --read *").await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_reaches_the_catalog_while_a_paused_gateway_holds_the_lock() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let [.., lock] = find_record_files(&cluster)?;
    let lock = fs::File::open(lock)?;
    lock.lock()?;
    let revoke = format!("revoke {}", cluster.get_description().s3.access_key);
    let message = format!("{:?}", run_access_key(&cluster, &revoke).await);
    assert!(message.contains("revoked in the catalog only"), "{message}");
    assert!(message.contains("has held its lock"), "{message}");
    drop(lock);
    assert_eq!(run_access_key(&cluster, "list").await?, "");
    run_access_key(&cluster, &revoke).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_waits_until_another_gateway_has_sealed_its_secret() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default().with_gateways(2)).await?;
    cluster.stop_processes(&["gateway0", "gateway1"])?;
    // Like a certificate of release 0.1.0, this one has no key in common with gateway0.
    fs::remove_dir_all(&cluster.get_process("gateway1")?.credentials_dir)?;
    for command in [
        "certificate request --dir DIR/new --output DIR/request",
        "hospital enrol hospital0 --new-key --request DIR/request --output DIR/answer",
        "certificate install DIR/answer --dir DIR/new",
        "certificate issue gateway 1 --authority DIR/new --dir DIR/gateway1/credentials",
    ] {
        run_words(&cluster, command).await?;
    }
    cluster.start_processes(&["gateway1"])?;
    wait_until("gateway1 lacks the secrets", async || {
        Ok(cluster.read_log("gateway1")?.contains("not sealed"))
    })
    .await?;
    cluster.start_processes(&["gateway0"])?;
    let error = cluster.s3[1].get_object("absent").await.err();
    assert_eq!(error.and_then(|error| error.get_status()), Some(404));
    cluster.finish()
}
