//! The restart rule (I14) and changes of membership.

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::command::Command;
use coravel_types::{CatalogHostId, Identity, Revocation};

pub fn list_other_hosts(excluded: &[u32]) -> Vec<u32> {
    HOSTS
        .into_iter()
        .filter(|host| !excluded.contains(host))
        .collect()
}

/// Commits the bucket `second` on hosts 0, 1 and 2 only, then stops them and rolls host 2 back.
async fn prepare_minimal_commit_with_rollback() -> Cluster {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    cluster.stop_host(2).await;
    cluster.save_disk(2, "image");
    cluster.start_hosts(&[2]).await;
    cluster.crash_hosts(&[3, 4]).await;
    cluster.create_bucket("second").await;
    cluster.crash_hosts(&[0, 1, 2]).await;
    cluster.roll_back_disk(2, "image");
    cluster
}

pub async fn assert_unavailable(cluster: &Cluster, hosts: &[u32]) {
    for &host in hosts {
        cluster.describe_host(host).await;
    }
    // A replica that wrongly takes part would win an election within a few timeouts.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    for &host in hosts {
        assert_eq!(cluster.describe_host(host).await.phase, "probing");
        let reply = cluster.list_buckets_on_host(host).await;
        assert!(
            matches!(reply, Err(CatalogFailure::Unavailable { .. })),
            "{reply:?}"
        );
    }
}

#[tokio::test]
async fn catalog_is_created_with_one_host_down() {
    let mut cluster = Cluster::create();
    cluster.start_hosts(&[1, 2, 3, 4]).await;
    cluster.create_bucket("first").await;
    cluster.start_hosts(&[0]).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn empty_directories_never_form_a_catalog() {
    let mut cluster = Cluster::create();
    for host in HOSTS {
        cluster.wipe_disk(host);
        cluster.spawn_host(host);
    }
    assert_unavailable(&cluster, &HOSTS).await;
}

#[tokio::test]
async fn commits_survive_a_crash_of_all_replicas_and_of_a_majority() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    cluster.crash_hosts(&HOSTS).await;
    cluster.start_hosts(&HOSTS).await;
    cluster.create_bucket("second").await;
    let leader = cluster.find_leader().await;
    let majority = &list_other_hosts(&[leader])[..3];
    cluster.crash_hosts(majority).await;
    cluster.start_hosts(majority).await;
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn majority_with_an_old_disk_waits_for_a_fourth_replica() {
    let mut cluster = prepare_minimal_commit_with_rollback().await;
    [2, 3, 4]
        .into_iter()
        .for_each(|host| cluster.spawn_host(host));
    assert_unavailable(&cluster, &[2, 3, 4]).await;
    cluster.start_hosts(&[1]).await;
    cluster.assert_buckets(&["first", "second"]).await;
    cluster.start_hosts(&[0]).await;
    cluster.assert_buckets(&["first", "second"]).await;
}

/// The control for the previous test: without the rule, the same faults lose a commit.
#[tokio::test]
async fn false_disk_confirmation_loses_a_commit() {
    let mut cluster = prepare_minimal_commit_with_rollback().await;
    for host in [2, 3, 4] {
        cluster.spawn_host(host);
        cluster.describe_host(host).await;
        cluster
            .create_admin()
            .confirm_disk(CatalogHostId(host))
            .await
            .unwrap();
    }
    cluster.start_hosts(&[]).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn rolled_back_follower_and_leader_catch_up() {
    let mut cluster = Cluster::create();
    HOSTS
        .into_iter()
        .for_each(|host| cluster.save_disk(host, &format!("image{host}")));
    cluster.start_hosts(&HOSTS).await;
    cluster.create_bucket("first").await;
    let leader = cluster.find_leader().await;
    for host in [list_other_hosts(&[leader])[0], leader] {
        cluster.crash_hosts(&[host]).await;
        cluster.roll_back_disk(host, &format!("image{host}"));
        cluster.start_hosts(&[host]).await;
        cluster.assert_buckets(&["first"]).await;
    }
}

#[tokio::test]
async fn every_disk_is_wiped_in_turn() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    for host in HOSTS {
        let old_id = cluster.describe_host(host).await.raft_id;
        cluster.crash_hosts(&[host]).await;
        cluster.wipe_disk(host);
        cluster.start_hosts(&[host]).await;
        assert_ne!(cluster.describe_host(host).await.raft_id, old_id);
        assert_eq!(cluster.get_metric(host, "snapshots_installed_total"), 1.0);
    }
    wait_for_voters(&cluster, &HOSTS).await;
    cluster.crash_hosts(&HOSTS).await;
    cluster.start_hosts(&[0, 1, 2, 3]).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn disk_from_before_a_wipe_rejoins_under_its_removed_id() {
    let mut cluster = Cluster::start().await;
    cluster.stop_host(1).await;
    cluster.save_disk(1, "image");
    cluster.wipe_disk(1);
    cluster.start_hosts(&[1]).await;
    wait_for_voters(&cluster, &HOSTS).await;
    cluster.create_bucket("first").await;
    cluster.crash_hosts(&[1]).await;
    cluster.roll_back_disk(1, "image");
    cluster.start_hosts(&[1]).await;
    wait_for_voters(&cluster, &HOSTS).await;
    cluster.crash_hosts(&[0, 2]).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn restart_of_all_replicas_recovers_with_one_disk_wiped() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    cluster.crash_hosts(&HOSTS).await;
    cluster.wipe_disk(3);
    cluster.start_hosts(&HOSTS).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn replica_behind_the_purged_log_receives_a_snapshot() {
    let mut cluster = Cluster::create();
    cluster.adjust_config = Box::new(|config| {
        config.storage.retained_log_bytes = 0;
        config.storage.max_log_bytes = 0;
        config.storage.checkpoint_interval = std::time::Duration::from_millis(20);
    });
    cluster.start_hosts(&HOSTS).await;
    cluster.crash_hosts(&[4]).await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("first").await.unwrap();
    // More than one log file, and more than one chunk of the snapshot.
    for index in 0..200 {
        let name = coravel_protocol::command::SettingName {
            bucket: None,
            name: format!("setting{index}"),
        };
        writer
            .create_setting(name, vec![7; 50_000].into())
            .await
            .unwrap();
    }
    let is_purged = |host| cluster.get_metric(host, "log_bytes") < 4e6;
    wait_until("the logs are purged", async || {
        (0..4).all(is_purged).then_some(())
    })
    .await;
    cluster.start_hosts(&[4]).await;
    assert!(cluster.get_metric(4, "snapshots_installed_total") >= 1.0);
    cluster.crash_hosts(&HOSTS).await;
    cluster.start_hosts(&HOSTS).await;
    cluster.assert_buckets(&["first"]).await;
}

/// Two replicas that needed a snapshot would leave no majority to confirm its state hash.
#[tokio::test]
async fn two_lagging_followers_catch_up_from_a_new_leader() {
    let mut cluster = Cluster::create();
    cluster.adjust_config = Box::new(|config| {
        config.storage.retained_log_bytes = 0;
        config.storage.checkpoint_interval = std::time::Duration::from_millis(20);
        config.replication.election_timeout = std::time::Duration::from_secs(4);
    });
    cluster.start_hosts(&HOSTS).await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    let leader = cluster.find_leader().await;
    let pauses = [
        cluster.pause_host((leader + 1) % 5).await,
        cluster.pause_host((leader + 2) % 5).await,
    ];
    // More than the leader sends without an answer.
    for index in 0..4 {
        let name = coravel_protocol::command::SettingName {
            bucket: None,
            name: format!("setting{index}"),
        };
        let value = vec![7; 1 << 20].into();
        writer.create_setting(name, value).await.unwrap();
    }
    writer.create_bucket("first").await.unwrap();
    // Several checkpoints.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    cluster.crash_hosts(&[leader]).await;
    drop(pauses);
    cluster.assert_buckets(&["first"]).await;
}

/// Wipes a replica of a catalog with `size_mib` of settings, and compares its copy of each.
async fn check_large_snapshot(size_mib: usize) {
    use coravel_protocol::catalog::{CatalogRequest, QueryOutcome};
    use coravel_protocol::command::SettingName;
    use coravel_protocol::query::{GetSetting, TypedQuery};
    let build_name = |index: usize| SettingName {
        bucket: None,
        name: format!("setting{index}"),
    };
    let build_value = |index: usize| index.to_le_bytes().repeat((1 << 20) / size_of::<usize>());
    let mut cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    for index in 0..size_mib {
        writer
            .create_setting(build_name(index), build_value(index).into())
            .await
            .unwrap();
    }
    cluster.crash_hosts(&[4]).await;
    cluster.wipe_disk(4);
    cluster.start_hosts(&[4]).await;
    assert!(cluster.get_metric(4, "snapshots_installed_total") >= 1.0);
    cluster.crash_hosts(&[4]).await;
    cluster.start_hosts(&[4]).await;
    let endpoint = cluster.create_endpoint(GATEWAY);
    for index in 0..size_mib {
        let request = CatalogRequest::Query(
            GetSetting {
                name: build_name(index),
            }
            .into(),
            None,
        );
        let outcome = wait_until("the replica answers", async || {
            cluster
                .call_host::<QueryOutcome>(&endpoint, 4, &request)
                .await
                .0
                .ok()
        })
        .await;
        let setting = GetSetting::decode_response(&outcome.unwrap()).unwrap();
        assert!(
            setting.unwrap().sealed == build_value(index),
            "index={index}"
        );
    }
}

#[tokio::test]
async fn snapshot_larger_than_a_message_is_installed() {
    check_large_snapshot(40).await;
}

#[tokio::test]
#[ignore = "writes several GB"]
async fn snapshot_larger_than_an_import_transaction_is_installed() {
    check_large_snapshot(270).await;
}

pub async fn wait_for_voters(cluster: &Cluster, expected: &[u32]) {
    let client = cluster.create_client(Identity::Admin);
    wait_until("the membership is as expected", async || {
        let replicas = client.get_status().await.ok()?.catalog.replicas;
        let is_current = replicas
            .iter()
            .all(|replica| replica.is_voter && replica.is_up && replica.lag == 0);
        (is_current
            && replicas
                .iter()
                .map(|replica| replica.host.0)
                .eq(expected.iter().copied()))
        .then_some(())
    })
    .await;
}

#[tokio::test]
async fn dead_host_is_replaced_by_a_new_one() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    cluster.crash_hosts(&[2]).await;
    let admin = cluster.create_admin();
    let address = cluster.add_address(7);
    let replace_host = async |old, new, address: &str| {
        admin
            .replace_host(CatalogHostId(old), CatalogHostId(new), address.into())
            .await
    };
    for (old, new, address, expected) in [
        (9, 7, &address[..], "host 9 is not a catalog host"),
        (2, 3, &address[..], "host 3 is already a catalog host"),
        (2, 7, "no-port", "expected HOST:PORT"),
    ] {
        let error = replace_host(old, new, address)
            .await
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
    replace_host(2, 7, &address).await.unwrap();
    replace_host(2, 7, &address).await.unwrap();
    cluster.start_hosts(&[7]).await;
    wait_for_voters(&cluster, &[0, 1, 3, 4, 7]).await;
    cluster.crash_hosts(&[0, 1]).await;
    cluster.create_bucket("second").await;
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn revoked_voters_do_not_block_a_restart_of_the_others() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    let client = cluster.create_client(Identity::Admin);
    for host in [3, 4] {
        let revocation = Revocation::Identity(Identity::Catalog(CatalogHostId(host)));
        let command = Command::Revoke(cluster.pki.sign_revocation(revocation));
        client.run_command(command).await.unwrap();
    }
    wait_until("three voters", async || {
        let replicas = client.get_status().await.ok()?.catalog.replicas;
        (replicas.iter().filter(|replica| replica.is_voter).count() == 3).then_some(())
    })
    .await;
    cluster.crash_hosts(&[0, 1, 2]).await;
    (0..3).for_each(|host| cluster.spawn_host(host));
    for host in 0..3 {
        wait_until("the replica is ready", async || {
            cluster.describe_host(host).await.is_ready.then_some(())
        })
        .await;
    }
    cluster.create_bucket("second").await;
}

#[tokio::test]
async fn disk_confirmation_is_refused_while_a_quorum_serves() {
    let mut cluster = Cluster::start().await;
    cluster.crash_hosts(&[4]).await;
    cluster.create_bucket("first").await;
    cluster.start_hosts(&[]).await;
    let result = cluster.create_admin().confirm_disk(CatalogHostId(4)).await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("the catalog has a quorum"), "{error}");
}
