//! Answers between a replica's start and the end of its first scrub (I16).

use crate::backups::{confirm_restore, destroy_catalog, restore_host};
use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use bytes::Bytes;
use coravel_catalog_state::tampering::{StoredHash, add_filler_rows, edit_map, remove_all_rows};
use coravel_protocol::catalog::{CatalogRequest, CommandOutcome};
use coravel_protocol::command::{AdminCommand, Command, SettingName};
use coravel_protocol::status::ClusterStatus;
use coravel_rpc::CatalogError;
use coravel_types::{CatalogHostId, Identity, NodeId, OperatorId, SoftwareVersion, tagged::Tagged};
use std::{fmt::Debug, path::Path, time::Duration};

/// A scrub of this many rows takes over 15 s.
const FILLER_ROW_COUNT: u64 = 2_000_000;

fn build_setting_name() -> SettingName {
    SettingName {
        bucket: None,
        name: "keys".into(),
    }
}

/// Stores a bucket and a setting, and restarts the catalog with host 0 as its leader. That host
/// has the damage of `damage_state`, which only its scrub can find.
async fn restart_with_damage(damage_state: impl FnOnce(&Path)) -> (Cluster, Writer) {
    let mut cluster = Cluster::create();
    cluster.adjust_config = Box::new(|config| {
        if !config.data_dir.ends_with("data0") {
            config.replication.election_timeout = Duration::from_secs(20);
        }
    });
    cluster.start_hosts(&HOSTS).await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("scans").await.unwrap();
    let registration = Command::RegisterSoftware(SoftwareVersion::get_own());
    writer.client.run_command(registration).await.unwrap();
    let creation = writer.create_setting(build_setting_name(), Bytes::from("first"));
    creation.await.unwrap();
    cluster.assert_buckets(&["scans"]).await;
    for host in HOSTS.into_iter().rev() {
        cluster.stop_host(host).await;
        cluster.save_disk(host, &format!("image{host}"));
    }
    // A new epoch appends entries that the images lack.
    cluster.start_hosts(&HOSTS).await;
    for host in HOSTS.into_iter().rev() {
        cluster.stop_host(host).await;
    }
    let path = cluster.get_data_dir(0).join("state.redb");
    damage_state(&path);
    add_filler_rows(&path, FILLER_ROW_COUNT).unwrap();
    // Only host 0 keeps them, and it answers the first probe, so no other can be elected.
    cluster.spawn_host(0);
    cluster.describe_host(0).await;
    for &host in &HOSTS[1..] {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS[1..]).await;
    assert_eq!(
        cluster.describe_host(0).await.leader,
        Some(CatalogHostId(0))
    );
    (cluster, writer)
}

async fn restart_without_rows(table: &str) -> (Cluster, Writer) {
    restart_with_damage(|path| remove_all_rows(path, table, StoredHash::Stale).unwrap()).await
}

async fn restart_with_wrong_map() -> (Cluster, Writer) {
    restart_with_damage(|path| {
        edit_map(path, |map| {
            drop(map.membership.catalog_addresses.pop_last())
        })
        .unwrap()
    })
    .await
}

#[tokio::test]
async fn unverified_map_is_not_sent() {
    let (cluster, _) = restart_with_wrong_map().await;
    let endpoint = cluster.create_endpoint(GATEWAY);
    let request = CatalogRequest::WatchCluster {
        feature_levels: None,
        known_version: None,
        node_scope: None,
    };
    let (reply, _) = cluster.call_host::<()>(&endpoint, 0, &request).await;
    let error = reply.unwrap_err().to_string();
    assert!(error.contains("the same cluster map"), "{error}");
}

#[tokio::test]
async fn query_does_not_return_an_unverified_row() {
    let (cluster, _) = restart_without_rows("BUCKETS").await;
    let buckets = cluster.list_buckets_on_host(0).await.unwrap();
    assert_eq!(Vec::from_iter(buckets), ["scans"]);
}

#[tokio::test]
async fn command_that_the_majority_refuses_is_not_acknowledged() {
    let (_cluster, writer) = restart_without_rows("SETTINGS").await;
    let creation = writer.create_setting(build_setting_name(), Bytes::from("second"));
    let error = creation.await.unwrap_err();
    let is_proposed = matches!(
        error,
        CatalogError::Refused(_) | CatalogError::OutcomeUnknown { .. }
    );
    assert!(is_proposed, "{error}");
}

async fn assert_rows_are_unconfirmed<T: Tagged + Debug>(
    cluster: &Cluster,
    request: CatalogRequest,
) {
    let endpoint = cluster.create_endpoint(Identity::Admin);
    let error = wait_until("the leader has computed its answer", async || {
        let call = cluster.call_host::<T>(&endpoint, 0, &request);
        let error = call.await.0.unwrap_err().to_string();
        error.contains("its first scrub").then_some(error)
    })
    .await;
    assert!(error.contains("the rows of this answer"), "{error}");
}

#[tokio::test]
async fn status_does_not_come_from_an_unverified_row() {
    let (cluster, _) = restart_without_rows("PROCESSES").await;
    assert_rows_are_unconfirmed::<ClusterStatus>(&cluster, CatalogRequest::GetStatus).await;
}

#[tokio::test]
async fn drain_is_not_decided_from_an_unverified_map() {
    let (cluster, _) = restart_with_wrong_map().await;
    let node = NodeId {
        operator: OperatorId(1),
        index: 0,
    };
    let command = Command::Administer(AdminCommand::DrainNode { node });
    let request = CatalogRequest::Command(command, None, None);
    assert_rows_are_unconfirmed::<CommandOutcome>(&cluster, request).await;
}

#[tokio::test]
async fn status_is_served_beside_commands_before_the_first_scrub_ends() {
    let (cluster, writer) = restart_with_damage(|_| ()).await;
    let endpoint = cluster.create_endpoint(Identity::Admin);
    cluster.create_bucket("first").await;
    let run_commands = async {
        for number in 0.. {
            writer.create_bucket(&format!("{number}")).await.ok();
        }
    };
    let check_statuses = async {
        for _ in 0..10 {
            let call = cluster.call_host::<ClusterStatus>(&endpoint, 0, &CatalogRequest::GetStatus);
            let releases = call.await.0.unwrap().processes.releases;
            assert_eq!(
                releases
                    .iter()
                    .map(|release| release.gateway_count)
                    .sum::<u32>(),
                1
            );
        }
    };
    tokio::select! {
        () = run_commands => {}
        () = check_statuses => {}
    }
}

#[tokio::test]
async fn restored_catalog_gains_its_voters_before_the_first_scrub_ends() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("scans").await;
    let backup = cluster.get_path("backup");
    cluster.create_admin().write_backup(&backup).await.unwrap();
    destroy_catalog(&mut cluster).await;
    restore_host(&cluster, 0, &backup).unwrap();
    // A learner joins only beside a third host. That one has a wrong address, and so stays empty.
    let addresses = cluster.addresses.clone();
    let stopped_address = addresses[&CatalogHostId(3)].clone();
    cluster.addresses.insert(CatalogHostId(0), stopped_address);
    cluster.spawn_host(4);
    cluster.addresses = addresses;
    // An export would find the filler rows, so the learners copy the state first. One is not promoted.
    for host in [1, 2] {
        [0, host]
            .into_iter()
            .for_each(|host| cluster.spawn_host(host));
        confirm_restore(&cluster, 0).await;
        wait_until("the learner has caught up", async || {
            (cluster.describe_host(host).await.phase == "active").then_some(())
        })
        .await;
        cluster.stop_host(host).await;
        cluster.stop_host(0).await;
    }
    cluster.stop_host(4).await;
    let path = cluster.get_data_dir(0).join("state.redb");
    add_filler_rows(&path, FILLER_ROW_COUNT).unwrap();
    // The restart has ended the confirmation, which learners need while two hosts are down.
    cluster.spawn_host(0);
    confirm_restore(&cluster, 0).await;
    // It fails if host 0 exits, which it does at the end of its scrub.
    cluster.start_hosts(&[1, 2]).await;
    cluster.assert_buckets(&["scans"]).await;
}
