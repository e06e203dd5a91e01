//! A catalog replica whose disk corrupts data or has failed an fsync (I16).

use crate::support::*;
use anyhow::Result;
use coravel_cluster_tests::{TestCluster, TestOptions};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

const DETECTION_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flipped_keys_on_the_running_leader_hide_no_object() -> Result<()> {
    let options = TestOptions::default().with_settings(&["catalog.storage.cache_size_bytes=0"]);
    let mut cluster = TestCluster::start(&options).await?;
    // More than one page, because redb keeps a table's root page in memory.
    let objects = cluster.put_objects("patient-scan", [100; 60]).await?;
    let leader = cluster.find_leader().await?;
    let path = cluster.get_process(&leader)?.data_dir.join("state.redb");
    let file = File::options().read(true).write(true).open(&path)?;
    let stored_prefix = b"patient-scan".map(|byte| byte + 1);
    // The rows leave the write buffer at the next checkpoint. A flipped key matches no more.
    let deadline = Instant::now() + DETECTION_TIMEOUT;
    while !cluster.read_log(&leader)?.contains("fails its checksum") {
        assert!(
            Instant::now() < deadline,
            "no fault within {DETECTION_TIMEOUT:?}"
        );
        let mut contents = vec![0; file.metadata()?.len() as usize];
        let size = file.read_at(&mut contents, 0)?;
        for (offset, window) in (0..).zip(contents[..size].windows(stored_prefix.len())) {
            if window == stored_prefix {
                file.write_all_at(&[window[0] ^ 1], offset)?;
            }
        }
        cluster.check_objects(&objects).await?;
    }

    cluster.stop_processes(&[&leader])?;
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
