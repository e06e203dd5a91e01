//! Backup, the archive and restore.

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, copy_directory, wait_until};
use crate::identity::start_single_voter;
use crate::restarts::wait_for_voters;
use coravel_catalog::{ReplicaError, RestoreOptions, RestoreSummary, restore_data_dir};
use coravel_protocol::catalog::{CatalogFailure, CatalogRequest, CommandOutcome};
use coravel_protocol::command::{Command, Refusal};
use coravel_protocol::query::GetPosition;
use coravel_types::{CatalogHostId, LeaseId};
use std::{fs, path::Path, time::Duration};

pub fn restore_host(
    cluster: &Cluster,
    host: u32,
    source: &Path,
) -> Result<RestoreSummary, ReplicaError> {
    restore_data_dir(
        &cluster.get_data_dir(host),
        CatalogHostId(host),
        &cluster.addresses,
        &RestoreOptions::from_path(source),
    )
}

pub async fn destroy_catalog(cluster: &mut Cluster) {
    cluster.crash_hosts(&HOSTS).await;
    HOSTS.into_iter().for_each(|host| cluster.wipe_disk(host));
}

pub async fn start_with_archive(snapshot_interval: Duration) -> Cluster {
    let mut cluster = create_with_archive(snapshot_interval);
    cluster.start_hosts(&HOSTS).await;
    cluster
}

pub fn create_with_archive(snapshot_interval: Duration) -> Cluster {
    let mut cluster = Cluster::create();
    let directory = cluster.get_path("archive");
    cluster.adjust_config = Box::new(move |config| {
        config.archive.directory = Some(directory.clone());
        config.archive.log_interval = Duration::from_millis(10);
        config.archive.snapshot_interval = snapshot_interval;
    });
    cluster
}

/// Waits until a restore from the archive of `host` includes every acknowledged command.
pub async fn wait_for_archive(cluster: &Cluster, host: u32) -> RestoreSummary {
    let expected = cluster
        .create_client(GATEWAY)
        .run_query(GetPosition {})
        .await
        .unwrap()
        .position;
    let source = cluster.get_path(&format!("archive/host-{host}"));
    wait_until("the archive is current", async || {
        let directory = tempfile::tempdir().unwrap();
        let summary = restore_data_dir(
            directory.path(),
            CatalogHostId(0),
            &cluster.addresses,
            &RestoreOptions::from_path(&source),
        );
        summary
            .ok()
            .filter(|summary| summary.restored_position.index >= expected.index)
    })
    .await
}

/// Lets the running restore of `host` admit replicas while two hosts are down.
pub async fn confirm_restore(cluster: &Cluster, host: u32) {
    wait_until("the restored replica is active", async || {
        (cluster.describe_host(host).await.phase == "active").then_some(())
    })
    .await;
    let admin = cluster.create_admin();
    let confirm_disk = async || admin.confirm_disk(CatalogHostId(host)).await.ok();
    wait_until("the restore is confirmed", confirm_disk).await;
}

#[tokio::test]
async fn backup_restores_into_a_new_incarnation() {
    let mut cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("first").await.unwrap();
    let backup = cluster.get_path("backup");
    let position = cluster.create_admin().write_backup(&backup).await.unwrap();
    writer.create_bucket("lost").await.unwrap();
    cluster.stop_host(4).await;
    cluster.save_disk(4, "image");
    assert!(matches!(
        restore_host(&cluster, 4, &backup),
        Err(ReplicaError::NotEmpty { .. })
    ));
    destroy_catalog(&mut cluster).await;

    let summary = restore_host(&cluster, 2, &backup).unwrap();
    assert_eq!(summary.restored_position, position);
    assert_ne!(summary.new_incarnation, position.incarnation);
    start_single_voter(&mut cluster, 2).await;
    assert!(cluster.list_buckets_on_host(2).await.is_err());
    confirm_restore(&cluster, 2).await;
    cluster.start_hosts(&[0, 1]).await;
    cluster.assert_buckets(&["first"]).await;
    let request = CatalogRequest::Command(
        Command::RenewLease {
            lease: LeaseId([1; 16]),
            incarnation: summary.new_incarnation,
        },
        None,
        None,
    );
    let (reply, _) = cluster
        .call_host::<CommandOutcome>(&cluster.create_endpoint(GATEWAY), 2, &request)
        .await;
    assert!(
        matches!(reply, Err(CatalogFailure::Unavailable { .. })),
        "three voters acknowledged {reply:?}"
    );

    // Host 4 returns with a disk of the old incarnation, whose log is more recent.
    cluster.start_hosts(&[3]).await;
    fs::rename(cluster.get_path("image"), cluster.get_data_dir(4)).unwrap();
    cluster.spawn_host(4);
    assert_eq!(cluster.describe_host(4).await.phase, "probing");
    cluster.create_bucket("second").await;
    assert!(cluster.list_buckets_on_host(4).await.is_err());
    cluster.crash_hosts(&[4]).await;
    cluster.wipe_disk(4);
    cluster.start_hosts(&[4]).await;
    wait_for_voters(&cluster, &HOSTS).await;
    cluster.assert_buckets(&["first", "second"]).await;
    assert_eq!(
        writer.create_bucket("third").await,
        Err(Refusal::LeaseClosed.into())
    );
}

#[tokio::test]
async fn archive_continues_across_a_restart_and_restores_its_log() {
    let mut cluster = start_with_archive(Duration::from_secs(3600)).await;
    wait_for_archive(&cluster, 1).await;
    cluster.create_bucket("first").await;
    cluster.crash_hosts(&[1]).await;
    cluster.create_bucket("second").await;
    cluster.start_hosts(&[1]).await;
    assert!(wait_for_archive(&cluster, 1).await.replayed_entry_count >= 4);
    let archive = cluster.get_path("archive/host-1");
    assert_eq!(fs::read_dir(&archive).unwrap().count(), 1);
    destroy_catalog(&mut cluster).await;
    restore_host(&cluster, 0, &archive).unwrap();
    cluster.start_hosts(&HOSTS).await;
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn archive_of_a_wiped_replica_starts_a_new_generation() {
    let mut cluster = start_with_archive(Duration::from_secs(3600)).await;
    let before = wait_for_archive(&cluster, 1).await;
    cluster.crash_hosts(&[1]).await;
    cluster.wipe_disk(1);
    cluster.create_bucket("first").await;
    cluster.start_hosts(&[1]).await;
    assert_ne!(
        wait_for_archive(&cluster, 1).await.snapshot_path,
        before.snapshot_path
    );
}

#[tokio::test]
async fn old_generations_are_removed() {
    let cluster = start_with_archive(Duration::from_millis(300)).await;
    let first = wait_for_archive(&cluster, 1).await.snapshot_path;
    wait_until("the first generation is removed", async || {
        (!first.exists()).then_some(())
    })
    .await;
    assert!(
        fs::read_dir(cluster.get_path("archive/host-1"))
            .unwrap()
            .count()
            >= 2
    );
}

#[tokio::test]
async fn damaged_backup_is_refused_and_leaves_the_directory_empty() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    let (backup, damaged) = (cluster.get_path("backup"), cluster.get_path("damaged"));
    cluster.create_admin().write_backup(&backup).await.unwrap();
    destroy_catalog(&mut cluster).await;
    let bytes = fs::read(&backup).unwrap();
    let mut flipped = bytes.clone();
    flipped[bytes.len() / 2] ^= 1;
    for contents in [&flipped[..], &bytes[..bytes.len() - 1], b""] {
        fs::write(&damaged, contents).unwrap();
        assert!(matches!(
            restore_host(&cluster, 0, &damaged),
            Err(ReplicaError::NoIntactSnapshot { .. })
        ));
    }
    assert!(matches!(
        restore_host(&cluster, 0, &cluster.get_path("")),
        Err(ReplicaError::BackupFileAmongPaths { .. })
    ));
    assert!(matches!(
        restore_host(&cluster, 0, tempfile::tempdir().unwrap().path()),
        Err(ReplicaError::NoBackup { .. })
    ));
    restore_host(&cluster, 0, &backup).unwrap();
}

#[tokio::test]
async fn interrupted_restore_can_be_repeated() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    let (backup, pipe) = (cluster.get_path("backup"), cluster.get_path("pipe"));
    cluster.create_admin().write_backup(&backup).await.unwrap();
    destroy_catalog(&mut cluster).await;
    let status = std::process::Command::new("mkfifo").arg(&pipe).status();
    assert!(status.unwrap().success());
    let (data_dir, addresses) = (cluster.get_data_dir(0), cluster.addresses.clone());
    let options = RestoreOptions::from_path(&pipe);
    let restore = std::thread::spawn(move || {
        restore_data_dir(&data_dir, CatalogHostId(0), &addresses, &options)
    });
    // The restore opens the pipe after it has created its state file, and then blocks.
    let pipe = fs::File::options().write(true).open(pipe).unwrap();
    copy_directory(&cluster.get_data_dir(0), &cluster.get_path("interrupted"));
    assert!(restore_host(&cluster, 0, &backup).is_err());
    drop(pipe);
    restore.join().unwrap().unwrap_err();
    cluster.roll_back_disk(0, "interrupted");
    restore_host(&cluster, 0, &backup).unwrap();
    cluster.start_hosts(&HOSTS).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn restore_refuses_catalog_addresses_from_before_a_replacement() {
    let mut cluster = Cluster::start().await;
    let (old_addresses, old) = (cluster.addresses.clone(), CatalogHostId(4));
    cluster.crash_hosts(&[4]).await;
    cluster.addresses.remove(&old);
    let address = cluster.add_address(5);
    let admin = cluster.create_admin();
    let replace = async || {
        let replacement = admin.replace_host(old, CatalogHostId(5), address.clone());
        replacement.await.ok()
    };
    wait_until("the replacement is accepted", replace).await;
    cluster.start_hosts(&[5]).await;
    let (backup, data_dir) = (cluster.get_path("backup"), cluster.get_path("restored"));
    admin.write_backup(&backup).await.unwrap();
    let options = RestoreOptions::from_path(&backup);
    let restore = |addresses| restore_data_dir(&data_dir, CatalogHostId(0), addresses, &options);
    let error = restore(&old_addresses).unwrap_err().to_string();
    assert!(error.contains("omits host 5"), "{error}");
    restore(&cluster.addresses).unwrap();
}
