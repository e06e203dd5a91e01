//! Two replicas are behind while a third fails. A snapshot needs three equal state hashes.

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use crate::restarts::list_other_hosts;
use coravel_protocol::command::SettingName;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(20);
/// Holds the entries before `commit_large_entries`, so that no replica needs a snapshot until then.
const SMALL_LOG_BYTES: u64 = 1 << 20;

/// Commits more than socket buffers hold, and waits for several checkpoints.
async fn commit_large_entries(cluster: &Cluster) {
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    for index in 0..12 {
        let name = SettingName {
            bucket: None,
            name: format!("setting{index}"),
        };
        let value = vec![7; 1 << 20].into();
        writer.create_setting(name, value).await.unwrap();
    }
    writer.create_bucket("first").await.unwrap();
    sleep(Duration::from_secs(1)).await;
}

async fn start_with_small_log(max_log_bytes: u64) -> Cluster {
    let mut cluster = Cluster::create();
    cluster.adjust_config = Box::new(move |config| {
        config.storage.retained_log_bytes = SMALL_LOG_BYTES;
        config.storage.max_log_bytes = max_log_bytes;
        config.storage.checkpoint_interval = CHECKPOINT_INTERVAL;
    });
    cluster.start_hosts(&HOSTS).await;
    cluster
}

/// Two replicas miss entries, and start again after a third has lost its disk.
async fn wipe_third_replica(max_log_bytes: u64) -> Cluster {
    let mut cluster = start_with_small_log(max_log_bytes).await;
    let followers = list_other_hosts(&[cluster.find_leader().await]);
    cluster.crash_hosts(&followers[..2]).await;
    commit_large_entries(&cluster).await;
    cluster.crash_hosts(&followers[2..3]).await;
    cluster.wipe_disk(followers[2]);
    for &host in &followers[..3] {
        cluster.spawn_host(host);
    }
    cluster
}

#[tokio::test]
async fn log_is_kept_while_two_replicas_are_down() {
    let mut cluster = wipe_third_replica(1 << 30).await;
    cluster.start_hosts(&[]).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn stopped_replica_catches_up_beside_an_old_disk_and_a_wiped_one() {
    let mut cluster = start_with_small_log(1 << 30).await;
    let followers = list_other_hosts(&[cluster.find_leader().await]);
    cluster.stop_host(followers[1]).await;
    cluster.save_disk(followers[1], "image");
    cluster.start_hosts(&followers[1..2]).await;
    cluster.stop_host(followers[0]).await;
    commit_large_entries(&cluster).await;
    cluster.crash_hosts(&followers[1..3]).await;
    cluster.roll_back_disk(followers[1], "image");
    cluster.wipe_disk(followers[2]);
    cluster.start_hosts(&followers[..3]).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
#[should_panic = "known issue"]
async fn two_replicas_beyond_max_log_bytes_recover_beside_a_wiped_one() {
    let mut cluster = wipe_third_replica(SMALL_LOG_BYTES).await;
    let result = timeout(Duration::from_secs(8), cluster.start_hosts(&[])).await;
    assert!(
        result.is_ok(),
        "known issue: two hashes confirm no snapshot"
    );
}

#[tokio::test]
async fn replica_restarts_beside_two_that_await_a_snapshot() {
    let mut cluster = Cluster::create();
    cluster.adjust_config = Box::new(|config| {
        if !config.data_dir.ends_with("data0") {
            config.storage.retained_log_bytes = SMALL_LOG_BYTES;
            config.storage.max_log_bytes = SMALL_LOG_BYTES;
            config.storage.checkpoint_interval = CHECKPOINT_INTERVAL;
        }
    });
    let state_path = cluster.get_data_dir(0).join("state.redb");
    let checkpoint = std::fs::read(&state_path).unwrap();
    cluster.start_hosts(&HOSTS).await;
    while let leader @ 1.. = cluster.find_leader().await {
        cluster.stop_host(leader).await;
        cluster.start_hosts(&[leader]).await;
    }
    let pauses = [cluster.pause_host(1).await, cluster.pause_host(2).await];
    commit_large_entries(&cluster).await;
    cluster.crash_hosts(&[0]).await;
    // A real crash returns the state to its checkpoint, so host 0 has no recent hash.
    std::fs::write(&state_path, checkpoint).unwrap();
    drop(pauses);
    wait_until("another replica leads", async || {
        cluster
            .describe_host(1)
            .await
            .leader
            .filter(|leader| leader.0 != 0)
    })
    .await;
    let result = timeout(Duration::from_secs(15), cluster.start_hosts(&[0])).await;
    assert!(result.is_ok(), "the active quorum commits no fresh entry");
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
#[should_panic = "known issue"]
async fn two_replicas_restart_beside_one_beyond_max_log_bytes() {
    let mut cluster = start_with_small_log(SMALL_LOG_BYTES).await;
    let followers = list_other_hosts(&[cluster.find_leader().await]);
    for &host in &followers[1..3] {
        cluster.stop_host(host).await;
        cluster.save_disk(host, &format!("image{host}"));
        cluster.start_hosts(&[host]).await;
    }
    let pause = cluster.pause_host(followers[0]).await;
    commit_large_entries(&cluster).await;
    let running_hosts = list_other_hosts(&followers[..1]);
    wait_until("the logs are purged", async || {
        let is_purged = |&host: &u32| cluster.get_metric(host, "log_bytes") < 8e6;
        running_hosts.iter().all(is_purged).then_some(())
    })
    .await;
    cluster.crash_hosts(&followers[1..3]).await;
    // A snapshot that they have confirmed must time out first.
    sleep(Duration::from_secs(35)).await;
    drop(pause);
    cluster.describe_host(followers[0]).await;
    for &host in &followers[1..3] {
        // Its log is old too, so only two replicas can compute the snapshot's hash.
        cluster.roll_back_disk(host, &format!("image{host}"));
        cluster.spawn_host(host);
    }
    let result = timeout(Duration::from_secs(8), cluster.start_hosts(&[])).await;
    assert!(
        result.is_ok(),
        "known issue: the active quorum commits no fresh entry"
    );
}

#[tokio::test]
async fn log_exceeds_max_log_bytes_until_the_receiver_of_a_snapshot_has_caught_up() {
    let cluster = start_with_small_log(SMALL_LOG_BYTES).await;
    let follower = list_other_hosts(&[cluster.find_leader().await])[0];
    let get_log_bytes = || {
        let hosts = list_other_hosts(&[follower]).into_iter();
        hosts
            .map(|host| cluster.get_metric(host, "log_bytes"))
            .fold(0.0, f64::max)
    };
    let wait_for_purge = async |max_bytes| {
        wait_until("the logs are purged", async || {
            (get_log_bytes() < max_bytes).then_some(())
        })
        .await
    };
    let pause = cluster.pause_host(follower).await;
    commit_large_entries(&cluster).await;
    wait_for_purge(8e6).await;
    // The follower accepts the snapshot, and cannot write it.
    let stall = cluster.stall_state_machine(follower).await;
    drop(pause);
    let (writer, mut index) = (Writer::open(cluster.create_client(GATEWAY)).await, 0);
    wait_until("the log grows during the transfer", async || {
        index += 1;
        let name = SettingName {
            bucket: None,
            name: format!("later{index}"),
        };
        writer
            .create_setting(name, vec![7; 1 << 20].into())
            .await
            .unwrap();
        sleep(2 * CHECKPOINT_INTERVAL).await;
        (get_log_bytes() > 24e6).then_some(())
    })
    .await;
    drop(stall);
    wait_until("the follower has caught up", async || {
        cluster.list_buckets_on_host(follower).await.ok()
    })
    .await;
    // The retained suffix can span two files of 8 MiB.
    wait_for_purge(20e6).await;
}
