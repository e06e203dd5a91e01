//! Disks and quorums of other catalogs: superseded, abandoned, foreign or rolled back.

use crate::backups::{destroy_catalog, restore_host};
use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, copy_directory, wait_until};
use crate::proxy::Proxy;
use crate::restarts::wait_for_voters;
use coravel_catalog::{ReplicaError, initialize_data_dir};
use coravel_catalog_raft::storage::DataDir;
use coravel_catalog_state::tampering::{StoredHash, remove_all_rows};
use coravel_protocol::command::{Command, Operation, Refusal};
use coravel_protocol::query::{GetPosition, ListBuckets};
use coravel_rpc::{CatalogError, ClusterView};
use coravel_types::{CatalogHostId, CatalogIncarnation, Identity, LeaseId, Revocation};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Sender;
use std::time::Duration;

const OLD_HOSTS: [u32; 3] = [2, 3, 4];
const RESTARTED_HOSTS: [u32; 4] = [0, 1, 3, 4];
const NEW_HOSTS: [u32; 5] = [0, 1, 5, 6, 7];

/// Starts a restored replica, and returns once it leads its own Raft group.
pub async fn start_single_voter(cluster: &mut Cluster, host: u32) {
    cluster.spawn_host(host);
    wait_until("the restored replica leads", async || {
        cluster.describe_host(host).await.leader
    })
    .await;
}

async fn write_backup(cluster: &Cluster, name: &str) -> PathBuf {
    let path = cluster.get_path(name);
    cluster.create_admin().write_backup(&path).await.unwrap();
    path
}

/// Restores onto `NEW_HOSTS`. `OLD_HOSTS` stay paused until the senders are dropped.
async fn restore_beside_old_quorum(
    cluster: &mut Cluster,
    backup: &Path,
) -> (CatalogIncarnation, Vec<Sender<()>>) {
    let mut pauses = Vec::new();
    for host in OLD_HOSTS {
        pauses.push(cluster.pause_host(host).await);
    }
    cluster.crash_hosts(&[0, 1]).await;
    [0, 1].into_iter().for_each(|host| cluster.wipe_disk(host));
    let old_addresses = cluster.addresses.split_off(&CatalogHostId(2));
    for host in [5, 6, 7] {
        cluster.add_address(host);
    }
    let incarnation = restore_host(cluster, 0, backup).unwrap().new_incarnation;
    NEW_HOSTS
        .into_iter()
        .for_each(|host| cluster.spawn_host(host));
    wait_for_voters(cluster, &NEW_HOSTS).await;
    cluster.addresses.extend(old_addresses);
    (incarnation, pauses)
}

async fn wait_for_incarnation(view: &ClusterView, expected: CatalogIncarnation) {
    wait_until("the map has the incarnation", async || {
        (view.get_map().version.incarnation == expected).then_some(())
    })
    .await;
}

/// Resumes `OLD_HOSTS` after the restored catalog has stopped, so that only the client knows of it.
async fn assert_old_quorum_is_refused(
    cluster: &mut Cluster,
    view: &ClusterView,
    (restored, pauses): (CatalogIncarnation, Vec<Sender<()>>),
) {
    wait_for_incarnation(view, restored).await;
    cluster.crash_hosts(&NEW_HOSTS).await;
    drop(pauses);
    cluster.create_bucket("old").await;
    let response = cluster
        .create_client(GATEWAY)
        .run_query(GetPosition {})
        .await;
    let lease = LeaseId([1; 16]);
    let command = Command::RenewLease {
        lease,
        incarnation: response.unwrap().position.incarnation,
    };
    let client = view.get_catalog();
    let (query, command, findings) = tokio::join!(
        client.run_query(ListBuckets {}),
        client.run_command(command),
        client.list_findings()
    );
    for result in [query.map(drop), findings.map(drop)] {
        assert!(
            matches!(result, Err(CatalogError::Unavailable { .. })),
            "{result:?}"
        );
    }
    // The outcome is unknown to the client if an attempt is in flight at the request's timeout.
    assert!(
        matches!(
            command,
            Err(CatalogError::Unavailable { .. } | CatalogError::OutcomeUnknown { .. })
        ),
        "{command:?}"
    );
    assert_lease_is_not_open(cluster, lease).await;
    assert_eq!(view.get_map().version.incarnation, restored);
}

async fn assert_lease_is_not_open(cluster: &Cluster, lease: LeaseId) {
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    let operation = Operation::CreateBucket {
        bucket: "refused".into(),
        created_unix_ms: 0,
    };
    let mut command = writer.build_mutation(operation).await.unwrap();
    if let Command::Mutate(mutation) = &mut command {
        mutation.request_id.lease = lease;
    }
    let error = writer.client.run_command(command).await.unwrap_err();
    let expected = Refusal::LeaseClosed.to_string();
    assert!(error.to_string().ends_with(&expected), "{error}");
}

#[tokio::test]
async fn new_client_refuses_an_ancestor_until_that_is_restored_again() {
    let mut cluster = Cluster::start().await;
    let backup = write_backup(&cluster, "backup").await;
    let restore = restore_beside_old_quorum(&mut cluster, &backup).await;
    let view = ClusterView::start(cluster.create_client(GATEWAY));
    assert_old_quorum_is_refused(&mut cluster, &view, restore).await;

    cluster.addresses.split_off(&CatalogHostId(5));
    let backup = write_backup(&cluster, "second backup").await;
    destroy_catalog(&mut cluster).await;
    let summary = restore_host(&cluster, 0, &backup).unwrap();
    cluster.start_hosts(&HOSTS).await;
    wait_for_incarnation(&view, summary.new_incarnation).await;
    let writer = Writer::open(view.get_catalog().clone()).await;
    writer.create_bucket("new").await.unwrap();
    cluster.assert_buckets(&["new", "old"]).await;
}

#[tokio::test]
async fn client_refuses_an_earlier_restore_of_the_same_backup() {
    let mut cluster = Cluster::start().await;
    let backup = write_backup(&cluster, "backup").await;
    destroy_catalog(&mut cluster).await;
    let first = restore_host(&cluster, 0, &backup).unwrap();
    cluster.start_hosts(&HOSTS).await;
    wait_for_voters(&cluster, &HOSTS).await;
    cluster.create_bucket("first").await;
    let view = ClusterView::start(cluster.create_client(GATEWAY));
    wait_for_incarnation(&view, first.new_incarnation).await;
    let restore = restore_beside_old_quorum(&mut cluster, &backup).await;
    assert_old_quorum_is_refused(&mut cluster, &view, restore).await;
}

#[tokio::test]
async fn old_quorum_stops_answering_when_it_finds_the_restored_catalog() {
    let mut cluster = Cluster::start().await;
    let backup = write_backup(&cluster, "backup").await;
    drop(restore_beside_old_quorum(&mut cluster, &backup).await);
    for host in OLD_HOSTS {
        wait_until("the old replica refuses queries", async || {
            let failure = cluster.list_buckets_on_host(host).await.err()?;
            (failure.to_string().contains("superseded") && !cluster.is_host_ready(host))
                .then_some(())
        })
        .await;
    }
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn old_quorum_stops_answering_when_the_restored_catalog_has_revoked_it() {
    let mut cluster = Cluster::start().await;
    let backup = write_backup(&cluster, "backup").await;
    let (_, pauses) = restore_beside_old_quorum(&mut cluster, &backup).await;
    let root = cluster.pki.get_authority(coravel_pki::Subject::Root);
    let admin = cluster.create_client(Identity::Admin);
    for host in OLD_HOSTS {
        let revocation = Revocation::Identity(Identity::Catalog(CatalogHostId(host)));
        let command = Command::Revoke(root.sign_revocation(revocation).unwrap());
        admin.run_command(command).await.unwrap();
    }
    cluster.create_bucket("first").await;
    for host in [0, 1] {
        let list_buckets = async || cluster.list_buckets_on_host(host).await.ok();
        wait_until("the host has applied the revocations", list_buckets).await;
    }
    drop(pauses);
    for host in OLD_HOSTS {
        wait_until("the old replica refuses queries", async || {
            let failure = cluster.list_buckets_on_host(host).await.err()?;
            failure.to_string().contains("revoked").then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn abandoned_restore_answers_nothing_and_gains_no_replica() {
    let mut cluster = Cluster::start().await;
    let backup = write_backup(&cluster, "backup").await;
    destroy_catalog(&mut cluster).await;
    restore_host(&cluster, 0, &backup).unwrap();
    let expected = restore_host(&cluster, 1, &backup).unwrap().new_incarnation;
    cluster.start_hosts(&[1, 2, 3, 4]).await;
    cluster.create_bucket("first").await;
    cluster.spawn_host(0);
    cluster.describe_host(0).await;
    assert!(cluster.list_buckets_on_host(0).await.is_err());
    assert!(!cluster.is_host_ready(0));
    let position = cluster.create_admin().write_backup(&backup).await.unwrap();
    assert_eq!(position.incarnation, expected);
    wait_until("the restore is known to be abandoned", async || {
        let failure = cluster.list_buckets_on_host(0).await.unwrap_err();
        failure.to_string().contains("superseded").then_some(())
    })
    .await;

    cluster.crash_hosts(&[4]).await;
    cluster.wipe_disk(4);
    let pauses = futures::future::join_all([1, 2, 3].map(|host| cluster.pause_host(host))).await;
    cluster.spawn_host(4);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.describe_host(4).await.phase, "probing");
    drop(pauses);
    let list_buckets = async || cluster.list_buckets_on_host(4).await.ok();
    let buckets = wait_until("host 4 answers", list_buckets).await;
    assert_eq!(buckets, ["first".to_owned()].into());
}

#[tokio::test]
async fn empty_replicas_join_a_restore_beside_the_old_leader() {
    let mut cluster = Cluster::start().await;
    for index in 0..8 {
        cluster.create_bucket(&format!("bucket{index}")).await;
    }
    let backup = write_backup(&cluster, "backup").await;
    let leader = cluster.find_leader().await;
    let hosts = Vec::from_iter(HOSTS.into_iter().filter(|&host| host != leader));
    cluster.crash_hosts(&hosts).await;
    hosts.iter().for_each(|&host| cluster.wipe_disk(host));
    restore_host(&cluster, hosts[0], &backup).unwrap();
    start_single_voter(&mut cluster, hosts[0]).await;
    // The old leader answers each probe first.
    let address = cluster.addresses.get_mut(&CatalogHostId(hosts[0])).unwrap();
    *address = Proxy::start(address.clone(), Duration::from_millis(50))
        .await
        .address;
    hosts[1..].iter().for_each(|&host| cluster.spawn_host(host));
    wait_until("the restored catalog's replicas are ready", async || {
        hosts
            .iter()
            .all(|&host| cluster.is_host_ready(host))
            .then_some(())
    })
    .await;
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn directory_of_another_cluster_is_refused_and_left_usable() {
    let mut other = Cluster::start().await;
    other.create_bucket("other").await;
    other.stop_host(2).await;
    let mut cluster = Cluster::create();
    cluster.wipe_disk(2);
    copy_directory(&other.get_data_dir(2), &cluster.get_data_dir(2));
    cluster.spawn_host(2);
    let result = cluster.wait_for_exit(2).await;
    assert!(
        matches!(result, Err(ReplicaError::ForeignDirectory { .. })),
        "{result:?}"
    );
    other.wipe_disk(2);
    copy_directory(&cluster.get_data_dir(2), &other.get_data_dir(2));
    other.start_hosts(&[2]).await;
    other.assert_buckets(&["other"]).await;
}

#[tokio::test]
async fn directory_of_an_earlier_catalog_with_the_same_root_key_is_ignored() {
    let cluster = start_beside_trial_directory(true).await;
    assert_eq!(cluster.describe_host(2).await.phase, "probing");
    check_commits_without_trial_host(cluster).await;
}

#[tokio::test]
async fn directory_of_an_earlier_catalog_without_a_checkpoint_is_not_elected() {
    check_commits_without_trial_host(start_beside_trial_directory(false).await).await;
}

async fn check_commits_without_trial_host(mut cluster: Cluster) {
    cluster.crash_hosts(&[2]).await;
    cluster.assert_buckets(&["first", "second"]).await;
}

/// Restarts a catalog with host 2 on the directory of an earlier one, whose log has higher terms.
async fn start_beside_trial_directory(has_checkpoint: bool) -> Cluster {
    let mut cluster = Cluster::create();
    let initial_state = std::fs::read(cluster.get_data_dir(2).join("state.redb")).unwrap();
    cluster.start_hosts(&HOSTS).await;
    for _ in 0..2 {
        cluster.crash_hosts(&HOSTS).await;
        cluster.start_hosts(&HOSTS).await;
    }
    cluster.stop_host(2).await;
    if !has_checkpoint {
        std::fs::write(cluster.get_data_dir(2).join("state.redb"), initial_state).unwrap();
    }
    cluster.save_disk(2, "trial");
    destroy_catalog(&mut cluster).await;
    for host in HOSTS {
        let path = cluster.get_data_dir(host);
        initialize_data_dir(&path, CatalogHostId(host), &cluster.addresses).unwrap();
    }
    cluster.start_hosts(&HOSTS).await;
    cluster.create_bucket("first").await;
    for host in HOSTS {
        cluster.stop_host(host).await;
    }
    cluster.roll_back_disk(2, "trial");
    cluster.spawn_host(2);
    cluster.describe_host(2).await;
    [0, 1, 3, 4]
        .into_iter()
        .for_each(|host| cluster.spawn_host(host));
    cluster.create_bucket("second").await;
    cluster
}

/// Commits a bucket on hosts 0 to 2 only, after saving images of hosts 0 and 1.
async fn prepare_lost_commit() -> Cluster {
    let mut cluster = Cluster::start().await;
    for host in [0, 1] {
        cluster.stop_host(host).await;
        cluster.save_disk(host, &format!("image{host}"));
        cluster.start_hosts(&[host]).await;
    }
    cluster.crash_hosts(&[3, 4]).await;
    cluster.create_bucket("lost").await;
    cluster.assert_buckets(&["lost"]).await;
    cluster
}

async fn restart_on_two_old_disks(cluster: &mut Cluster) {
    cluster.crash_hosts(&[0, 1]).await;
    for host in [0, 1] {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    RESTARTED_HOSTS
        .into_iter()
        .for_each(|host| cluster.spawn_host(host));
    wait_until("the restarted replicas are ready", async || {
        RESTARTED_HOSTS
            .iter()
            .all(|&host| cluster.is_host_ready(host))
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn paused_replica_with_lost_commits_accepts_no_entry() {
    let mut cluster = prepare_lost_commit().await;
    let pause = cluster.pause_host(2).await;
    restart_on_two_old_disks(&mut cluster).await;
    cluster.create_bucket("later").await;
    drop(pause);
    let result = cluster.wait_for_exit(2).await;
    assert!(
        matches!(result, Err(ReplicaError::LostCommits { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn corrupt_replica_with_lost_commits_is_not_refilled() {
    for damaged_name in ["state.redb", "log/0.end", "replica"] {
        let mut cluster = prepare_lost_commit().await;
        cluster.stop_host(2).await;
        let path = cluster.get_data_dir(2).join(damaged_name);
        if damaged_name == "state.redb" {
            remove_all_rows(&path, "BUCKETS", StoredHash::Stale).unwrap();
            cluster.spawn_host(2);
            let result = cluster.wait_for_exit(2).await;
            assert!(matches!(result, Err(ReplicaError::Corrupt { .. })));
        } else {
            let mut bytes = std::fs::read(&path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            std::fs::write(&path, bytes).unwrap();
        }
        restart_on_two_old_disks(&mut cluster).await;
        cluster.spawn_host(2);
        let result = cluster.wait_for_exit(2).await;
        assert!(
            matches!(result, Err(ReplicaError::LostCommits { .. })),
            "{damaged_name}: {result:?}"
        );
    }
}

#[tokio::test]
async fn state_file_damaged_while_stopped_is_not_refilled_over_lost_commits() {
    let mut cluster = prepare_lost_commit().await;
    cluster.stop_host(2).await;
    let path = cluster.get_data_dir(2).join("state.redb");
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    restart_on_two_old_disks(&mut cluster).await;
    for _ in 0..2 {
        cluster.spawn_host(2);
        let result = cluster.wait_for_exit(2).await;
        assert!(
            matches!(result, Err(ReplicaError::LostCommits { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn history_reveals_lost_commits_and_their_last_replica_keeps_its_files() {
    let mut cluster = prepare_lost_commit().await;
    let client = cluster.create_client(GATEWAY);
    let position = client
        .get_commit_history()
        .await
        .unwrap()
        .get_last_position();
    cluster.stop_host(2).await;
    restart_on_two_old_disks(&mut cluster).await;
    for index in 0..position.index {
        cluster.create_bucket(&format!("bucket{index}")).await;
    }
    assert!(
        client
            .get_commit_history()
            .await
            .unwrap()
            .has_lost_position(position)
    );
    for _ in 0..2 {
        cluster.spawn_host(2);
        let result = cluster.wait_for_exit(2).await;
        assert!(
            matches!(result, Err(ReplicaError::LostCommits { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn status_reports_a_lost_write_that_only_its_gateway_has_seen() {
    let mut cluster = Cluster::start().await;
    let view = ClusterView::start(cluster.create_client(GATEWAY));
    let writer = Writer::open(view.get_catalog().clone()).await;
    let backup = write_backup(&cluster, "backup").await;
    writer.create_bucket("lost").await.unwrap();
    destroy_catalog(&mut cluster).await;
    let summary = restore_host(&cluster, 0, &backup).unwrap();
    let incarnation = summary.restored_position.incarnation;
    cluster.start_hosts(&HOSTS).await;
    let admin = cluster.create_client(Identity::Admin);
    let find_problem = async || admin.get_status().await.unwrap().processes.problems.pop();
    let problem = wait_until("the status has a problem", find_problem).await;
    assert!(
        problem
            .description
            .contains(&format!("accept-loss {incarnation}"))
    );
    admin
        .run_command(Command::AcceptLoss(incarnation))
        .await
        .unwrap();
    assert_eq!(find_problem().await, None);
}

#[tokio::test]
async fn first_incarnation_is_durable_before_the_first_periodic_checkpoint() {
    let mut cluster = Cluster::create();
    cluster.adjust_config =
        Box::new(|config| config.storage.checkpoint_interval = Duration::from_hours(1));
    cluster.start_hosts(&HOSTS).await;
    wait_until("a copy of the state file has the incarnation", async || {
        let copy = tempfile::tempdir().unwrap();
        let source = cluster.get_data_dir(0).join("state.redb");
        std::fs::copy(source, copy.path().join("state.redb")).unwrap();
        let state = DataDir::open(copy.path())
            .unwrap()
            .open_offline_state()
            .ok()?;
        (state.get_position().incarnation != CatalogIncarnation::default()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn replica_with_a_revoked_key_resumes_under_a_new_one() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    let host = (cluster.find_leader().await + 1) % 5;
    let key = cluster.describe_host(host).await.public_key.unwrap();
    let command = Command::Revoke(cluster.pki.sign_revocation(Revocation::Key(key)));
    let admin = cluster.create_client(Identity::Admin);
    admin.run_command(command).await.unwrap();
    wait_until("the replica knows of the revocation", async || {
        let failure = cluster.list_buckets_on_host(host).await.err()?;
        failure.to_string().contains("revoked").then_some(())
    })
    .await;
    cluster.replace_host_key(host);
    cluster.start_hosts(&[]).await;
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn other_catalog_with_a_damaged_record_is_not_deleted() {
    let mut other = Cluster::start().await;
    other.stop_host(2).await;
    let mut cluster = Cluster::start().await;
    cluster.crash_hosts(&[2]).await;
    cluster.wipe_disk(2);
    copy_directory(&other.get_data_dir(2), &cluster.get_data_dir(2));
    cluster.create_bucket("first").await;
    let record_path = cluster.get_data_dir(2).join("replica");
    let mut record = std::fs::read(&record_path).unwrap();
    *record.last_mut().unwrap() ^= 1;
    std::fs::write(&record_path, &record).unwrap();
    cluster.spawn_host(2);
    // A refill starts within one probe round.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(std::fs::read(&record_path).unwrap() == record);
}
