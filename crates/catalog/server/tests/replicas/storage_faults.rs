//! Damaged and failing data directories.

use crate::cluster::{Cluster, HOSTS};
use coravel_catalog::{ReplicaError, initialize_data_dir};
use coravel_types::CatalogHostId;
use std::fs;

async fn collect_start_error(cluster: &mut Cluster, host: u32) -> ReplicaError {
    cluster.spawn_host(host);
    cluster.wait_for_exit(host).await.unwrap_err()
}

#[tokio::test]
async fn unusable_directory_is_refused_with_its_path() {
    let mut cluster = Cluster::create();
    let error = initialize_data_dir(
        &cluster.get_data_dir(0),
        CatalogHostId(0),
        &cluster.addresses,
    );
    assert!(matches!(error, Err(ReplicaError::NotEmpty { .. })));

    cluster.save_disk(0, "image");
    cluster.roll_back_disk(1, "image");
    let error = collect_start_error(&mut cluster, 1).await;
    assert!(matches!(error, ReplicaError::WrongHost { .. }), "{error}");

    // Without a state file, the directory may not be a replica's.
    cluster.wipe_disk(3);
    fs::create_dir_all(cluster.get_data_dir(3).join("log")).unwrap();
    let error = collect_start_error(&mut cluster, 3).await.to_string();
    assert!(error.contains("data3/replica: No such file"), "{error}");

    cluster.adjust_config = Box::new(|config| config.archive.snapshot_count = 0);
    let error = collect_start_error(&mut cluster, 4).await.to_string();
    assert!(
        error.ends_with("archive.snapshot_count is 0, expected at least 1"),
        "{error}"
    );
}

#[tokio::test]
async fn file_of_a_later_format_is_refused_and_kept() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    cluster.stop_host(0).await;
    let data_dir = cluster.get_data_dir(0);
    // Not even a marker from an earlier start leads to a refill.
    fs::write(data_dir.join("corrupt-0-1"), "an earlier fault").unwrap();
    // A later release raises the end marker's version first, under a valid checksum.
    let marker_path = data_dir.join("log/0.end");
    let current_marker = fs::read(&marker_path).unwrap();
    let mut later_marker = [b"CVREND03", &current_marker[8..16]].concat();
    later_marker.extend(crc_fast::crc32_iscsi(&later_marker).to_le_bytes());
    for (name, version_offsets) in [
        ("state.redb", &[14, 4096 + 14][..]),
        ("log/00000000000000000001.log", &[7]),
        ("log/0.end", &[]),
        ("replica", &[7]),
    ] {
        if name != "state.redb" {
            fs::write(&marker_path, &later_marker).unwrap();
        }
        let path = data_dir.join(name);
        let original_bytes = fs::read(&path).unwrap();
        let mut bytes = original_bytes.clone();
        version_offsets
            .iter()
            .for_each(|&offset| bytes[offset] += 1);
        fs::write(&path, &bytes).unwrap();
        let error = collect_start_error(&mut cluster, 0).await.to_string();
        assert!(
            error.contains(&format!("{name} has an unknown format")),
            "{error}"
        );
        assert!(fs::read(&path).unwrap() == bytes, "{name}");
        fs::write(&path, original_bytes).unwrap();
    }
}

#[tokio::test]
async fn write_error_stops_the_replica_and_loses_nothing() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    let leader = cluster.find_leader().await;
    let host = (leader + 1) % 5;
    // The next vote cannot be stored, because the directory was removed.
    fs::rename(cluster.get_data_dir(host), cluster.get_path("moved")).unwrap();
    cluster.crash_hosts(&[leader]).await;
    let error = cluster.wait_for_exit(host).await.unwrap_err().to_string();
    assert!(
        error.contains(&format!("data{host}")) && error.contains("No such file"),
        "{error}"
    );
    cluster.create_bucket("second").await;
    fs::rename(cluster.get_path("moved"), cluster.get_data_dir(host)).unwrap();
    cluster.start_hosts(&[host, leader]).await;
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn leader_with_a_stalled_state_machine_hands_over() {
    let cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    let leader = cluster.find_leader().await;
    let stall = cluster.stall_state_machine(leader).await;
    cluster.create_bucket("second").await;
    assert_ne!(cluster.find_leader().await, leader);
    drop(stall);
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn interrupted_log_write_is_discarded() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    cluster.assert_buckets(&["first"]).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        let path = fs::read_dir(cluster.get_data_dir(host).join("log"))
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .find(|path| path.extension() == Some("log".as_ref()))
            .unwrap();
        fs::write(
            &path,
            [fs::read(&path).unwrap(), vec![200, 0, 0, 0, 1, 2, 3, 4, 5]].concat(),
        )
        .unwrap();
    }
    cluster.start_hosts(&HOSTS).await;
    cluster.create_bucket("second").await;
    cluster.crash_hosts(&HOSTS).await;
    cluster.start_hosts(&HOSTS).await;
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn damaged_record_or_state_file_is_refilled() {
    type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;
    let cases: [(&str, Damage); 7] = [
        ("replica", |_| None),
        ("replica", |bytes| Some(bytes[..bytes.len() - 1].to_vec())),
        ("state.redb", |_| None),
        ("state.redb", |_| Some(Vec::new())),
        ("state.redb", |bytes| Some(bytes[..16384].to_vec())),
        ("state.redb", |bytes| {
            Some(bytes[..bytes.len() - 4096].to_vec())
        }),
        // A power loss during the file's creation.
        ("state.redb", |bytes| Some(vec![0; bytes.len()])),
    ];
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    for (host, (name, damage)) in HOSTS.into_iter().cycle().zip(cases) {
        cluster.assert_buckets(&["first"]).await;
        cluster.crash_hosts(&[host]).await;
        let path = cluster.get_data_dir(host).join(name);
        match damage(fs::read(&path).unwrap()) {
            Some(bytes) => fs::write(&path, bytes).unwrap(),
            None => fs::remove_file(&path).unwrap(),
        }
        cluster.start_hosts(&[host]).await;
        assert_eq!(cluster.get_metric(host, "refills_total"), 1.0, "{name}");
    }
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn unreadable_record_or_log_file_is_refilled() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    cluster.assert_buckets(&["first"]).await;
    for (host, name) in [(0, "replica"), (1, "log/0.end")] {
        cluster.crash_hosts(&[host]).await;
        let path = cluster.get_data_dir(host).join(name);
        fs::remove_file(&path).unwrap();
        // Address 0 is not mapped, so a read of this file fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        cluster.start_hosts(&[host]).await;
        assert_eq!(cluster.get_metric(host, "refills_total"), 1.0, "{name}");
    }
    cluster.assert_buckets(&["first"]).await;
}
