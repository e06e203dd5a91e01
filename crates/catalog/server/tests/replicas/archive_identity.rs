//! Archives that hold several catalogs, incarnations or histories.

use crate::archive_faults::{
    NEVER, commit_and_archive, list_paths, restore_paths, wait_for_generation_after,
};
use crate::backups::{
    create_with_archive, destroy_catalog, restore_host, start_with_archive, wait_for_archive,
};
use crate::cluster::{Cluster, HOSTS, copy_directory};
use coravel_catalog::ReplicaError;
use coravel_catalog_raft::storage::{AppliedState, DataDir};
use coravel_catalog_raft::types::{RaftGroupId, ReplicaId, encode_value};
use coravel_catalog_state::{Durability, InternalCommand, LogCommand};
use coravel_protocol::command::{AdminCommand, Command};
use coravel_types::{
    CatalogHostId, CatalogIncarnation, CommitIndex, FeatureLevel, OperatorId, Slot,
};
use std::path::{Path, PathBuf};
use std::{fs, io::ErrorKind, time::Duration};

#[tokio::test]
async fn new_catalog_does_not_continue_the_archive_of_a_removed_one() {
    let mut removed = start_with_archive(NEVER).await;
    let grant = removed.pki.sign_slot_grant(OperatorId(1), Slot::ALL[0]);
    let command = Command::Administer(AdminCommand::EnrolOperator {
        operator: OperatorId(1),
        name: "first".into(),
        grant: Some(grant),
    });
    let admin = removed.create_client(coravel_types::Identity::Admin);
    admin.run_command(command).await.unwrap();
    let old_generation = wait_for_archive(&removed, 1)
        .await
        .snapshot_path
        .with_file_name("");
    removed.crash_hosts(&HOSTS).await;
    let old_summary = restore_paths(&removed, &[&old_generation], false).unwrap();

    let mut cluster = Cluster::create();
    let directory = removed.get_path("archive");
    cluster.adjust_config = Box::new(move |config| {
        config.archive.directory = Some(directory.clone());
        config.archive.log_interval = Duration::from_millis(10);
    });
    cluster.start_hosts(&HOSTS).await;
    let archive = removed.get_path("archive/host-1");
    commit_and_archive(&cluster, "new", &[]).await;
    crate::cluster::wait_until("the new catalog has its own generation", async || {
        restore_paths(&cluster, &[&archive], true).ok()
    })
    .await;
    let summary = restore_paths(&removed, &[&old_generation], false).unwrap();
    assert_eq!(summary.restored_position, old_summary.restored_position);
    let result = restore_paths(&cluster, &[&old_generation], true);
    assert!(
        matches!(result, Err(ReplicaError::ForeignBackup { .. })),
        "{result:?}"
    );
    let result = restore_paths(&cluster, &[&archive], false);
    assert!(
        matches!(result, Err(ReplicaError::OmittedCommits { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn catalog_that_has_lost_commits_does_not_continue_their_log() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "shared", &[1]).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    commit_and_archive(&cluster, "lost", &[1]).await;
    destroy_catalog(&mut cluster).await;
    let archive = cluster.get_path("archive/host-1");
    let generation_count = list_paths(&archive).len();
    for host in HOSTS {
        let image = cluster.get_path(&format!("image{host}"));
        fs::rename(image, cluster.get_data_dir(host)).unwrap();
    }
    cluster.start_hosts(&HOSTS).await;
    crate::cluster::wait_until("a new generation starts", async || {
        (list_paths(&archive).len() > generation_count).then_some(())
    })
    .await;
}

#[tokio::test]
async fn renamed_generation_of_a_restored_catalog_is_used_beside_a_stale_archive() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "first", &[1]).await;
    destroy_catalog(&mut cluster).await;
    let archive = cluster.get_path("archive");
    restore_host(&cluster, 0, &archive).unwrap();
    cluster.start_hosts(&HOSTS).await;
    commit_and_archive(&cluster, "second", &[0, 1]).await;
    cluster.crash_hosts(&[0]).await;
    let expected = commit_and_archive(&cluster, "third", &[1]).await;
    let generation = wait_for_archive(&cluster, 1)
        .await
        .snapshot_path
        .with_file_name("");
    cluster.crash_hosts(&HOSTS[1..]).await;
    let (stale, renamed) = (archive.join("host-0"), cluster.get_path("renamed"));
    copy_directory(&generation, &renamed);
    let summary = restore_paths(&cluster, &[&renamed, &stale], false).unwrap();
    assert!(summary.restored_position.index >= expected);
    fs::rename(renamed, stale.join("renamed")).unwrap();
    let summary = restore_paths(&cluster, &[&stale], false).unwrap();
    assert!(summary.restored_position.index >= expected);
}

#[tokio::test]
async fn restore_fails_if_another_incarnation_has_commits_that_it_omits() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "first", &[0, 1]).await;
    cluster.crash_hosts(&[0]).await;
    let expected = commit_and_archive(&cluster, "omitted", &[1]).await;
    cluster.crash_hosts(&HOSTS[1..]).await;
    HOSTS.into_iter().for_each(|host| cluster.wipe_disk(host));
    let complete = cluster.get_path("archive/host-1");
    let generation = list_paths(&complete).remove(0);
    let first = restore_host(&cluster, 0, &cluster.get_path("archive/host-0")).unwrap();
    cluster.start_hosts(&HOSTS).await;
    commit_and_archive(&cluster, "second", &[0]).await;
    let error = crate::cluster::wait_until("the new incarnation is archived", async || {
        restore_paths(&cluster, &[&complete], false).err()
    })
    .await;
    cluster.crash_hosts(&HOSTS).await;
    let summary = restore_paths(&cluster, &[&generation], false).unwrap();
    let last = summary.restored_position;
    assert!(last.index >= expected && summary.last_commit_unix_ms > first.last_commit_unix_ms);
    let omission = format!(
        "incarnation {} through commit index {},",
        last.incarnation, last.index
    );
    assert!(error.to_string().contains(&omission), "{error}");
    let summary = restore_paths(&cluster, &[&complete], true).unwrap();
    assert_eq!(summary.restored_position.incarnation, first.new_incarnation);
    assert_eq!(summary.omissions.len(), 1);
}

#[tokio::test]
async fn generation_with_lost_commits_survives_rotation_and_is_named_by_a_restore() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "shared", &[1]).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    let lost_index = commit_and_archive(&cluster, "lost", &[1]).await;
    destroy_catalog(&mut cluster).await;
    for host in HOSTS {
        let image = cluster.get_path(&format!("image{host}"));
        fs::rename(image, cluster.get_data_dir(host)).unwrap();
    }
    let archive = cluster.get_path("archive/host-1");
    let generation = list_paths(&archive).remove(0);
    let set_archive = std::mem::replace(&mut cluster.adjust_config, Box::new(|_| {}));
    cluster.adjust_config = Box::new(move |config| {
        set_archive(config);
        config.archive.snapshot_interval = Duration::from_millis(300);
    });
    cluster.start_hosts(&HOSTS).await;
    let mut seen_paths = std::collections::BTreeSet::new();
    crate::cluster::wait_until("rotation removes a generation", async || {
        let paths = list_paths(&archive).into_iter();
        seen_paths.extend(paths.filter(|path| !path.ends_with("pending")));
        seen_paths.iter().any(|path| !path.exists()).then_some(())
    })
    .await;
    cluster.crash_hosts(&HOSTS).await;
    let summary = restore_paths(&cluster, &[&generation], false).unwrap();
    assert!(summary.restored_position.index >= lost_index);
    let error = restore_paths(&cluster, &[&archive], false).unwrap_err();
    let ReplicaError::OmittedCommits { omissions, .. } = &error else {
        panic!("{error}");
    };
    assert!(
        omissions[0].ends_with(generation.to_str().unwrap()),
        "{error}"
    );
    restore_paths(&cluster, &[&archive], true).unwrap();
}

#[tokio::test]
async fn archive_of_a_host_that_missed_the_rollback_counts_as_diverged() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "shared", &HOSTS).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    commit_and_archive(&cluster, "lost", &HOSTS).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    let [marked, unmarked] = ["archive/host-1", "unmarked"].map(|name| cluster.get_path(name));
    fs::rename(cluster.get_path("archive/host-4"), &unmarked).unwrap();
    let old_generation = list_paths(&marked).remove(0);
    cluster.start_hosts(&HOSTS).await;
    let generation = wait_for_generation_after(&marked, &old_generation).await;
    cluster.crash_hosts(&HOSTS).await;
    let result = restore_paths(&cluster, &[&marked, &unmarked], false);
    assert!(
        matches!(result, Err(ReplicaError::OmittedCommits { .. })),
        "{result:?}"
    );
    let expected = restore_paths(&cluster, &[&generation], false).unwrap();
    let summary = restore_paths(&cluster, &[&marked, &unmarked], true).unwrap();
    assert_eq!(summary.restored_position, expected.restored_position);
}

/// The archive is absent if its replica has not yet created it.
fn remove_archive(path: &Path) {
    if let Err(error) = fs::remove_dir_all(path) {
        assert_eq!(error.kind(), ErrorKind::NotFound, "{path:?}: {error}");
    }
}

/// Runs the catalog from the disks `imageN`. Returns an archive whose log starts after
/// `commit_count` more buckets, and its last commit index.
async fn archive_history(
    cluster: &mut Cluster,
    name: &str,
    commit_count: usize,
) -> (PathBuf, CommitIndex) {
    for host in HOSTS {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    for index in 0..commit_count {
        cluster.create_bucket(&format!("{name}{index}")).await;
    }
    cluster.crash_hosts(&[1]).await;
    let (archive, copy) = (cluster.get_path("archive/host-1"), cluster.get_path(name));
    remove_archive(&archive);
    cluster.start_hosts(&[1]).await;
    wait_for_archive(cluster, 1).await;
    cluster.crash_hosts(&HOSTS).await;
    fs::rename(archive, &copy).unwrap();
    let summary = restore_paths(cluster, &[&copy], false).unwrap();
    (copy, summary.restored_position.index)
}

#[tokio::test]
async fn unmarked_histories_are_distinguished_without_an_overlap_of_their_logs() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "shared", &[1]).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
    }
    let shared = cluster.get_path("shared");
    copy_directory(&cluster.get_path("archive/host-1"), &shared);
    let (lost, lost_index) = archive_history(&mut cluster, "lost", 30).await;
    let (current, expected) = archive_history(&mut cluster, "current", 1).await;
    assert!(expected < lost_index);
    restore_paths(&cluster, &[&shared, &lost], false).unwrap();
    let paths = [&*shared, &lost, &current];
    let result = restore_paths(&cluster, &paths, false);
    assert!(
        matches!(result, Err(ReplicaError::OmittedCommits { .. })),
        "{result:?}"
    );
    for is_marked in [false, true] {
        if is_marked {
            fs::write(list_paths(&shared)[0].join("diverged"), "").unwrap();
        }
        let summary = restore_paths(&cluster, &paths, true).unwrap();
        assert_eq!(summary.restored_position.index, expected);
    }
}

/// Starts a catalog with an archive at feature level `level`.
pub async fn start_at_level(level: FeatureLevel) -> Cluster {
    let mut cluster = create_with_archive(NEVER);
    let voters = HOSTS.map(|host| ReplicaId::from_founding_host(CatalogHostId(host)));
    let commands = [
        InternalCommand::StartIncarnation(CatalogIncarnation(7)),
        InternalCommand::RaiseFeatureLevel(level),
        InternalCommand::SetCatalogAddresses(cluster.addresses.clone()),
    ];
    let unix_ms = coravel_runtime::read_wall_clock_ms();
    let commands = commands.map(|command| LogCommand::Internal { command, unix_ms });
    let metadata = encode_value(&AppliedState::default());
    for id in voters {
        cluster.wipe_disk(id.host.0);
        let directory = DataDir::open_empty(&cluster.get_data_dir(id.host.0)).unwrap();
        let state = directory.open_offline_state().unwrap();
        state
            .apply_batch(&commands, &metadata, Durability::Deferred)
            .unwrap();
        directory
            .create_group(&state, RaftGroupId::FOUNDING, id, voters.into())
            .unwrap();
    }
    cluster.start_hosts(&HOSTS).await;
    cluster
}

/// `write_branchless_archives.py`, beside the fixture, describes its histories.
#[test]
fn archives_without_branches_are_combined_only_if_their_logs_overlap() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../dev/cluster-tests/fixtures/branchless-archives-0.4.0.tar.xz");
    let mut tar = std::process::Command::new("tar");
    tar.current_dir(root)
        .args(["--extract", "--no-same-owner", "--file"])
        .arg(fixture);
    assert!(tar.status().unwrap().success());
    let addresses = HOSTS
        .map(|host| (CatalogHostId(host), format!("127.0.0.1:{host}")))
        .into();
    let restore_fixture = |paths: &[&Path], accepts_loss| {
        let options = coravel_catalog::RestoreOptions {
            paths: paths.iter().map(PathBuf::from).collect(),
            accepts_loss,
            trust_anchor: None,
            requires_placement: false,
        };
        let data_dir = tempfile::tempdir().unwrap();
        coravel_catalog::restore_data_dir(data_dir.path(), CatalogHostId(0), &addresses, &options)
    };
    let restore_index = |name| {
        let summary = restore_fixture(&[&root.join(name)], false).unwrap();
        summary.restored_position.index
    };
    assert!(restore_index("shared/host-4") < restore_index("shared/host-1"));
    assert!(restore_index("shared") >= restore_index("shared/host-1"));

    let (lost, lost_index) = (root.join("lost"), restore_index("lost"));
    let (current, expected) = (root.join("current"), restore_index("current"));
    assert!(expected < lost_index);
    let result = restore_fixture(&[&lost, &current], false);
    assert!(
        matches!(result, Err(ReplicaError::OmittedCommits { .. })),
        "{result:?}"
    );
    let summary = restore_fixture(&[&lost, &current], true).unwrap();
    assert_eq!(summary.restored_position.index, expected);

    // Renamed generations have no date, so one directory does not make them a sequence.
    let copies = root.join("copies");
    fs::create_dir(&copies).unwrap();
    copy_directory(&list_paths(&lost)[0], &copies.join("first"));
    copy_directory(&list_paths(&current)[0], &copies.join("second"));
    let result = restore_fixture(&[&copies], false);
    assert!(
        matches!(result, Err(ReplicaError::OmittedCommits { .. })),
        "{result:?}"
    );

    // Without both dates, the greater index decides.
    let (first, second) = (copies.join("first"), copies.join("second"));
    for paths in [[&*first, &second], [&*second, &first], [&*first, &current]] {
        let summary = restore_fixture(&paths, true).unwrap();
        assert_eq!(summary.restored_position.index, lost_index);
    }

    // A damaged generation lends its date to no other history.
    let damaged = root.join("damaged");
    copy_directory(&current, &damaged);
    let generation = list_paths(&damaged).remove(0);
    fs::write(generation.join("snapshot"), "").unwrap();
    for paths in [[&*lost, &current, &damaged], [&*damaged, &current, &lost]] {
        let summary = restore_fixture(&paths, true).unwrap();
        assert_eq!(summary.restored_position.index, expected);
    }
}

#[tokio::test]
async fn accepted_loss_does_not_cover_an_incarnation_that_ran_again_later() {
    let mut cluster = start_with_archive(Duration::from_millis(300)).await;
    commit_and_archive(&cluster, "first", &[1]).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
        cluster.wipe_disk(host);
    }
    let [archive, old, abandoned] =
        ["archive/host-1", "old", "abandoned"].map(|name| cluster.get_path(name));
    fs::rename(&archive, &old).unwrap();
    let summary = restore_host(&cluster, 0, &old).unwrap();
    let incarnation = summary.restored_position.incarnation;
    cluster.start_hosts(&HOSTS).await;
    cluster.create_bucket("abandoned").await;
    let admin = cluster.create_client(coravel_types::Identity::Admin);
    admin
        .run_command(Command::AcceptLoss(incarnation))
        .await
        .unwrap();
    // The next snapshot has the accepted loss.
    cluster.crash_hosts(&[1]).await;
    remove_archive(&archive);
    cluster.start_hosts(&[1]).await;
    wait_for_archive(&cluster, 1).await;
    cluster.crash_hosts(&HOSTS).await;
    fs::rename(&archive, &abandoned).unwrap();
    restore_paths(&cluster, &[&old, &abandoned], false).unwrap();

    let (current, expected) = archive_history(&mut cluster, "current", 1).await;
    let result = restore_paths(&cluster, &[&current, &abandoned], false);
    assert!(
        matches!(result, Err(ReplicaError::OmittedCommits { .. })),
        "{result:?}"
    );
    let summary = restore_paths(&cluster, &[&current, &abandoned], true).unwrap();
    let position = summary.restored_position;
    assert_eq!(
        (position.incarnation, position.index),
        (incarnation, expected)
    );
}

#[tokio::test]
async fn restore_passes_over_an_abandoned_one_whose_loss_is_accepted_in_the_log() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "first", &[0, 1]).await;
    let backup = cluster.get_path("backup");
    cluster.create_admin().write_backup(&backup).await.unwrap();
    cluster.crash_hosts(&[0]).await;
    // Under other addresses, so that the two catalogs do not meet.
    let mut other = create_with_archive(NEVER);
    other.wipe_disk(0);
    let abandoned = restore_host(&other, 0, &backup).unwrap().new_incarnation;
    other.spawn_host(0);
    crate::cluster::wait_until("the abandoned restore has a generation", async || {
        restore_paths(&other, &[&other.get_path("archive")], false).ok()
    })
    .await;
    other.crash_hosts(&[0]).await;

    let admin = cluster.create_client(coravel_types::Identity::Admin);
    admin
        .run_command(Command::AcceptLoss(abandoned))
        .await
        .unwrap();
    let expected = commit_and_archive(&cluster, "later", &[1]).await;
    cluster.crash_hosts(&HOSTS).await;
    let paths = [&cluster, &other].map(|cluster| cluster.get_path("archive"));
    let summary = restore_paths(&cluster, &[&paths[0], &paths[1]], false).unwrap();
    let position = summary.restored_position;
    assert!(position.incarnation != abandoned && position.index >= expected);
}
