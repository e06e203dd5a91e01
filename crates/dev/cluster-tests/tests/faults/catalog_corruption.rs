//! A catalog replica whose disk corrupts data or has failed an fsync (I16).

use crate::support::*;
use anyhow::Result;
use coravel_cluster_tests::{Objects, TestCluster, TestOptions, wait_until};
use coravel_devcluster::Role;
use memchr::memmem;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

fn get_state_path(cluster: &TestCluster, name: &str) -> Result<PathBuf> {
    Ok(cluster.get_process(name)?.data_dir.join("state.redb"))
}

/// Returns `key` as the state file stores it.
fn encode_key(key: &str) -> Vec<u8> {
    key.bytes().map(|byte| byte + 1).collect()
}

/// Waits until the state file of every replica has the keys of `objects`.
async fn wait_for_stored_keys(cluster: &TestCluster, objects: &Objects) -> Result<()> {
    for name in cluster.list_names(Role::Catalog) {
        wait_until(&format!("the keys in the file of {name}"), async || {
            let contents = fs::read(get_state_path(cluster, &name)?)?;
            let mut keys = objects.keys().map(|key| encode_key(key));
            Ok(keys.all(|key| memmem::find(&contents, &key).is_some()))
        })
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flipped_keys_on_the_running_leader_hide_no_object() -> Result<()> {
    let options = TestOptions::default().with_settings(&["catalog.storage.cache_size_bytes=0"]);
    let mut cluster = TestCluster::start(&options.with_plain_names()).await?;
    // More than one page, because redb keeps a table's root page in memory.
    let objects = cluster.put_objects("patient-scan", [100; 60]).await?;
    wait_for_stored_keys(&cluster, &objects).await?;
    // A later flush shows that the first has ended, so the rows have left the write buffer.
    wait_for_stored_keys(&cluster, &cluster.put_objects("marker", [100]).await?).await?;
    let leader = cluster.find_leader().await?;
    let path = get_state_path(&cluster, &leader)?;
    let file = File::options().write(true).open(&path)?;
    let stored_prefix = encode_key("patient-scan");
    for (offset, window) in (0..).zip(fs::read(&path)?.windows(stored_prefix.len())) {
        if window == stored_prefix {
            file.write_all_at(&[window[0] ^ 1], offset)?;
        }
    }
    cluster.check_objects(&objects).await?;

    cluster.stop_processes(&[&leader])?;
    assert!(cluster.read_log(&leader)?.contains("fails its checksum"));
    cluster.start_and_wait(&[&leader]).await?;
    cluster.wait_for_catalog_voters().await?;
    let refill_count = cluster.read_metric(&leader, "catalog_refills_total");
    assert_eq!(refill_count.await?, 1.0);
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn marker_in_the_runtime_directory_gives_the_status_that_prevents_a_restart() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    cluster.stop_processes(&["catalog2"])?;
    let runtime_directory = cluster.get_directory();
    fs::write(runtime_directory.join("fsync-failed-2-1"), "fsync failed")?;
    let command = &cluster.get_process("catalog2")?.command;
    let output = Command::new(&command[0])
        .args(&command[1..])
        .env("RUNTIME_DIRECTORY", runtime_directory)
        .output()?;
    assert_eq!(output.status.code(), Some(74), "{output:?}");
    cluster.finish()
}
