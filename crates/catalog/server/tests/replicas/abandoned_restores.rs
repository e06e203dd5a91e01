//! A restored directory that no majority has joined, beside hosts that were emptied.

use crate::backups::{confirm_restore, restore_host};
use crate::cluster::{Cluster, HOSTS, wait_until};
use crate::identity::start_single_voter;
use crate::restarts::wait_for_voters;
use std::path::PathBuf;
use std::time::Duration;
use tokio::time::timeout;

/// An empty replica joins within two probe rounds.
const JOIN_TIMEOUT: Duration = Duration::from_secs(4);

/// Restores a backup on host 0, which stays stopped.
async fn restore_first_host(cluster: &mut Cluster) -> PathBuf {
    let backup = cluster.get_path("backup");
    cluster.create_admin().write_backup(&backup).await.unwrap();
    cluster.crash_hosts(&[0]).await;
    cluster.wipe_disk(0);
    restore_host(cluster, 0, &backup).unwrap();
    backup
}

/// Commits a bucket, and returns once host 4 has applied it.
async fn commit_on_last_host(cluster: &Cluster) {
    cluster.create_bucket("later").await;
    let list_buckets = async || cluster.list_buckets_on_host(4).await.ok();
    wait_until("host 4 answers", list_buckets).await;
}

/// Empties hosts 1 and 2, stops host 3 and starts host 0.
async fn start_on_three_hosts(cluster: &mut Cluster) {
    cluster.crash_hosts(&[1, 2, 3]).await;
    for host in [1, 2] {
        cluster.wipe_disk(host);
        cluster.spawn_host(host);
    }
    start_single_voter(cluster, 0).await;
}

/// Returns whether a confirmed restore on three hosts answers within `limit`.
async fn start_beside_empty_hosts(cluster: &mut Cluster, limit: Duration) -> bool {
    start_on_three_hosts(cluster).await;
    confirm_restore(cluster, 0).await;
    is_restore_serving(cluster, limit).await
}

async fn is_restore_serving(cluster: &Cluster, limit: Duration) -> bool {
    let list_buckets = async || cluster.list_buckets_on_host(0).await.ok();
    timeout(limit, wait_until("host 0 answers", list_buckets))
        .await
        .is_ok()
}

#[tokio::test]
async fn restore_gains_no_replica_beside_a_restore_that_it_does_not_supersede() {
    let mut cluster = Cluster::start().await;
    let backup = restore_first_host(&mut cluster).await;
    cluster.crash_hosts(&HOSTS[1..]).await;
    HOSTS[1..].iter().for_each(|&host| cluster.wipe_disk(host));
    restore_host(&cluster, 1, &backup).unwrap();
    cluster.start_hosts(&HOSTS[1..]).await;
    commit_on_last_host(&cluster).await;
    assert!(!start_beside_empty_hosts(&mut cluster, JOIN_TIMEOUT).await);
    cluster.crash_hosts(&[4]).await;
    cluster.wipe_disk(4);
    cluster.start_hosts(&[4]).await;
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn abandoned_restore_gains_no_replica_of_its_ancestor() {
    let mut cluster = Cluster::start().await;
    restore_first_host(&mut cluster).await;
    commit_on_last_host(&cluster).await;
    assert!(!start_beside_empty_hosts(&mut cluster, 5 * JOIN_TIMEOUT).await);
}

#[tokio::test]
async fn restarted_replica_of_the_ancestor_blocks_a_restore_until_it_stops() {
    let mut cluster = Cluster::start().await;
    restore_first_host(&mut cluster).await;
    commit_on_last_host(&cluster).await;
    cluster.crash_hosts(&[1, 2, 3]).await;
    cluster.stop_host(4).await;
    cluster.spawn_host(4);
    cluster.describe_host(4).await;
    assert!(!start_beside_empty_hosts(&mut cluster, JOIN_TIMEOUT).await);
    cluster.crash_hosts(&[4]).await;
    let list_buckets = async || cluster.list_buckets_on_host(0).await.ok();
    wait_until("host 0 answers", list_buckets).await;
}

#[tokio::test]
async fn abandoned_restore_gains_no_replica_while_two_hosts_are_down() {
    let mut cluster = Cluster::start().await;
    restore_first_host(&mut cluster).await;
    commit_on_last_host(&cluster).await;
    cluster.crash_hosts(&[4]).await;
    start_on_three_hosts(&mut cluster).await;
    assert!(!is_restore_serving(&cluster, 5 * JOIN_TIMEOUT).await);
    confirm_restore(&cluster, 0).await;
    let list_buckets = async || cluster.list_buckets_on_host(0).await.ok();
    wait_until("host 0 answers", list_buckets).await;
}

/// Returns once host 0 counts its restore as abandoned, and the others are stopped and empty.
async fn start_restore_beside_old_quorum() -> Cluster {
    let mut cluster = Cluster::start().await;
    restore_first_host(&mut cluster).await;
    cluster.spawn_host(0);
    cluster.describe_host(0).await;
    wait_until("the restore counts as abandoned", async || {
        let failure = cluster.list_buckets_on_host(0).await.unwrap_err();
        failure.to_string().contains("superseded").then_some(())
    })
    .await;
    cluster.crash_hosts(&HOSTS[1..]).await;
    HOSTS[1..].iter().for_each(|&host| cluster.wipe_disk(host));
    cluster
}

#[tokio::test]
async fn restore_that_has_met_the_old_quorum_resumes_once_the_other_hosts_are_empty() {
    let mut cluster = start_restore_beside_old_quorum().await;
    cluster.start_hosts(&HOSTS[1..]).await;
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn repeated_restore_gains_replicas_beside_a_replica_of_the_earlier_one() {
    let mut cluster = Cluster::start().await;
    let backup = restore_first_host(&mut cluster).await;
    cluster.crash_hosts(&HOSTS[1..]).await;
    HOSTS[1..].iter().for_each(|&host| cluster.wipe_disk(host));
    cluster.start_hosts(&HOSTS).await;
    wait_for_voters(&cluster, &HOSTS).await;
    cluster.create_bucket("abandoned").await;
    cluster.crash_hosts(&HOSTS).await;
    HOSTS[..4].iter().for_each(|&host| cluster.wipe_disk(host));
    restore_host(&cluster, 0, &backup).unwrap();
    cluster.spawn_host(4);
    cluster.describe_host(4).await;
    HOSTS[..4].iter().for_each(|&host| cluster.spawn_host(host));
    let are_ready = async || {
        HOSTS[..4]
            .iter()
            .all(|&host| cluster.is_host_ready(host))
            .then_some(())
    };
    wait_until("the replicas of the second restore are ready", are_ready).await;
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn restore_that_has_met_the_old_quorum_resumes_while_a_host_is_down() {
    let mut cluster = start_restore_beside_old_quorum().await;
    cluster.start_hosts(&HOSTS[1..4]).await;
    cluster.create_bucket("first").await;
}
