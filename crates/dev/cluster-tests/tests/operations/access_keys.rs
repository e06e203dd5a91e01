//! The `access-key` commands, and the gateway's record of revocations.

use crate::support::*;
use anyhow::{Context, Result};
use coravel_cluster_tests::{TestCluster, TestOptions};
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
