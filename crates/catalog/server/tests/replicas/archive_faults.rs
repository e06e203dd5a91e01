//! Damaged, frozen and missing archives (I16).

use crate::archive_identity::start_at_level;
use crate::backups::{start_with_archive, wait_for_archive};
use crate::cluster::{Cluster, GATEWAY, HOSTS, copy_directory, wait_until};
use coravel_catalog::{ReplicaError, RestoreOptions, RestoreSummary, restore_data_dir};
use coravel_catalog_raft::storage::{AppliedState, LogFiles, LogRecord};
use coravel_catalog_raft::types::{CommandBatch, Entry, LogId, ReplicaId};
use coravel_catalog_state::{InternalCommand, LogCommand, StateMachine};
use coravel_protocol::catalog::CatalogRequest;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::GetPosition;
use coravel_protocol::status::ClusterStatus;
use coravel_types::{CatalogHostId, CommitIndex, FeatureLevel, Identity};
use openraft::EntryPayload;
use std::path::{Path, PathBuf};
use std::{fs, process::Command, time::Duration};

pub const NEVER: Duration = Duration::from_secs(3600);

pub fn restore_paths(
    cluster: &Cluster,
    paths: &[&Path],
    accepts_loss: bool,
) -> Result<RestoreSummary, ReplicaError> {
    let directory = tempfile::tempdir().unwrap();
    let options = RestoreOptions {
        paths: paths.iter().map(PathBuf::from).collect(),
        accepts_loss,
        trust_anchor: Some(cluster.pki.get_trust_anchor().clone()),
        requires_placement: false,
    };
    let host = CatalogHostId(0);
    restore_data_dir(directory.path(), host, &cluster.addresses, &options).inspect_err(|_| {
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    })
}

pub fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Calls `check` once for each kind of damage to `path`, and then restores the file.
fn for_each_damage(path: &Path, mut check: impl FnMut(&str)) {
    let bytes = fs::read(path).unwrap();
    for offset in [0, 8, bytes.len() / 4, bytes.len() / 2, bytes.len() - 1] {
        let mut flipped = bytes.clone();
        flipped[offset] ^= 1;
        for (kind, contents) in [("flipped", &flipped[..]), ("truncated", &bytes[..offset])] {
            fs::write(path, contents).unwrap();
            check(&format!("{path:?} {kind} at {offset}"));
        }
    }
    fs::remove_file(path).unwrap();
    check(&format!("{path:?} removed"));
    fs::write(path, bytes).unwrap();
}

/// Returns the commit index that the archives of `hosts` include.
pub async fn commit_and_archive(cluster: &Cluster, prefix: &str, hosts: &[u32]) -> CommitIndex {
    for index in 0..4 {
        cluster.create_bucket(&format!("{prefix}{index}")).await;
    }
    let client = cluster.create_client(GATEWAY);
    let position = client.run_query(GetPosition {}).await.unwrap().position;
    for &host in hosts {
        wait_for_archive(cluster, host).await;
    }
    position.index
}

#[tokio::test]
async fn damaged_archive_fails_unless_another_host_covers_it_or_the_loss_is_accepted() {
    let mut cluster = start_with_archive(NEVER).await;
    wait_for_archive(&cluster, 1).await;
    let expected = commit_and_archive(&cluster, "bucket", &[1, 2]).await;
    cluster.crash_hosts(&HOSTS).await;
    let [damaged, intact] = ["archive/host-1", "archive/host-2"].map(|name| cluster.get_path(name));
    let generation = list_paths(&damaged).remove(0);
    let [marker_path, log_path] = &list_paths(&generation.join("log"))[..] else {
        panic!("expected an end marker and one log file");
    };
    let check_coverage = |case: &str| {
        for paths in [&[&*damaged, &intact][..], &[&cluster.get_path("archive")]] {
            let summary = restore_paths(&cluster, paths, false).expect(case);
            assert!(summary.restored_position.index >= expected, "{case}");
        }
    };
    let whole = restore_paths(&cluster, &[&damaged], false).unwrap();
    for_each_damage(log_path, |case| {
        let error = restore_paths(&cluster, &[&damaged], false).expect_err(case);
        let prefix = restore_paths(&cluster, &[&damaged], true).unwrap();
        let lost = prefix.lost_entries.expect(case);
        let lost_count = lost.end_index.unwrap() - lost.first_index;
        assert_eq!(
            prefix.replayed_entry_count + lost_count,
            whole.replayed_entry_count
        );
        let message = format!("a restore would lose log entries {} to ", lost.first_index);
        assert!(error.to_string().starts_with(&message), "{case}: {error}");
        check_coverage(case);
    });
    for_each_damage(&generation.join("snapshot"), |case| {
        let result = restore_paths(&cluster, &[&damaged], true);
        assert!(matches!(result, Err(ReplicaError::NoIntactSnapshot { .. })));
        check_coverage(case);
    });
    let check_unknown_end = |case: &str| {
        let error = restore_paths(&cluster, &[&damaged], false).expect_err(case);
        assert!(error.to_string().contains("any log entries from"), "{case}");
    };
    for_each_damage(marker_path, check_unknown_end);
    fs::remove_dir_all(generation.join("log")).unwrap();
    check_unknown_end("no log directory");
}

#[tokio::test]
async fn earlier_generation_replaces_a_damaged_snapshot() {
    let mut cluster = start_with_archive(Duration::from_millis(300)).await;
    let archive = cluster.get_path("archive/host-1");
    let first = wait_for_archive(&cluster, 1).await.snapshot_path;
    let mut round = 0;
    let expected = wait_until("two later generations exist", async || {
        round += 1;
        let index = commit_and_archive(&cluster, &format!("round{round}-"), &[1]).await;
        (!first.exists()).then_some(index)
    })
    .await;
    cluster.crash_hosts(&HOSTS).await;
    let latest = restore_paths(&cluster, &[&archive], false).unwrap();
    for_each_damage(&latest.snapshot_path, |case| {
        let summary = restore_paths(&cluster, &[&archive], false).expect(case);
        assert_ne!(summary.snapshot_path, latest.snapshot_path);
        assert!(summary.restored_position.index >= expected, "{case}");
        assert_eq!(summary.damage.len(), 1, "{case}");
    });
}

#[tokio::test]
async fn archives_of_different_catalogs_are_not_combined() {
    let mut clusters = Vec::new();
    for prefix in ["first", "second"] {
        let mut cluster = start_with_archive(NEVER).await;
        wait_for_archive(&cluster, 1).await;
        commit_and_archive(&cluster, prefix, &[1]).await;
        cluster.crash_hosts(&HOSTS).await;
        clusters.push(cluster);
    }
    let [first, second] = [0, 1].map(|index| clusters[index].get_path("archive/host-1"));
    let error = restore_paths(&clusters[0], &[&first, &second], false).unwrap_err();
    assert!(error.to_string().contains("would omit commits"), "{error}");
}

#[tokio::test]
async fn archiver_starts_a_generation_when_its_log_file_is_removed() {
    let cluster = start_with_archive(NEVER).await;
    let first = wait_for_archive(&cluster, 1).await.snapshot_path;
    commit_and_archive(&cluster, "before", &[1]).await;
    fs::remove_file(&list_paths(&first.with_file_name("log"))[1]).unwrap();
    commit_and_archive(&cluster, "after", &[1]).await;
    assert_ne!(wait_for_archive(&cluster, 1).await.snapshot_path, first);
    assert!(cluster.get_metric(1, "archive_errors_total") > 0.0);
}

async fn wait_for_backup_age(cluster: &Cluster, is_expected: impl Fn(Option<u64>) -> bool) {
    let endpoint = cluster.create_endpoint(Identity::Admin);
    wait_until("status has the expected backup age", async || {
        let (leader, request) = (cluster.find_leader().await, CatalogRequest::GetStatus);
        let (reply, _) = cluster
            .call_host::<ClusterStatus>(&endpoint, leader, &request)
            .await;
        is_expected(reply.ok()?.catalog.backup_age_seconds).then_some(())
    })
    .await
}

/// Opening a FIFO blocks as a call on a frozen file system does.
#[tokio::test]
async fn frozen_archive_has_a_growing_age_and_blocks_no_replica() {
    let mut cluster = Cluster::create_in(tempfile::tempdir_in("/dev/shm").unwrap());
    let storage = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let directory = cluster.get_path("archive");
    std::os::unix::fs::symlink(storage.path(), &directory).unwrap();
    cluster.adjust_config = Box::new(move |config| {
        config.archive.directory = config
            .data_dir
            .ends_with("data1")
            .then(|| directory.clone());
        config.archive.log_interval = Duration::from_millis(10);
    });
    cluster.start_hosts(&HOSTS).await;
    let snapshot_path = wait_for_archive(&cluster, 1).await.snapshot_path;
    wait_for_backup_age(&cluster, |age| age.is_some()).await;

    let fifo_path = storage.path().join("fifo");
    let status = Command::new("mkfifo").arg(&fifo_path).status().unwrap();
    assert!(status.success());
    fs::rename(fifo_path, snapshot_path.with_file_name("log/0.end")).unwrap();
    wait_for_backup_age(&cluster, |age| age >= Some(2)).await;
    // The quorum now needs the replica whose archive is frozen.
    cluster.crash_hosts(&[3, 4]).await;
    cluster.create_bucket("first").await;
    wait_until("the metrics show the frozen archive", async || {
        let metrics = [
            (1, "archive_age_seconds"),
            (1, "archive_lag_entries"),
            (2, "backup_age_seconds"),
        ];
        let is_raised = |&(host, name)| cluster.get_metric(host, name) >= 2.0;
        metrics.iter().all(is_raised).then_some(())
    })
    .await;
}

#[tokio::test]
async fn unusable_archive_directory_stops_no_replica_and_shows_no_backup() {
    let mut cluster = Cluster::create();
    let mount_path = cluster.get_path("mount");
    fs::write(&mount_path, "").unwrap();
    cluster.adjust_config =
        Box::new(move |config| config.archive.directory = Some(mount_path.join("archive")));
    cluster.start_hosts(&HOSTS).await;
    cluster.create_bucket("first").await;
    wait_until("the metrics show the missing archive", async || {
        let names = ["archive_errors_total", "backup_age_seconds"];
        let is_raised = |name| cluster.get_metric(0, name) > 0.0;
        names.into_iter().all(is_raised).then_some(())
    })
    .await;
    wait_for_backup_age(&cluster, |age| age.is_none()).await;
}

#[tokio::test]
async fn archive_on_the_file_system_of_the_data_dir_is_no_backup() {
    let cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "first", &HOSTS).await;
    commit_and_archive(&cluster, "second", &HOSTS).await;
    wait_for_backup_age(&cluster, |age| age.is_none()).await;
}

pub async fn wait_for_generation_after(archive: &Path, generation: &Path) -> PathBuf {
    wait_until("a new generation starts", async || {
        let mut paths = list_paths(archive).into_iter();
        paths.rfind(|path| path.as_path() > generation && !path.ends_with("pending"))
    })
    .await
}

/// Returns a cluster, the archive of its host 1, and the only generation in that.
pub async fn start_with_generation() -> (Cluster, PathBuf, PathBuf) {
    let cluster = start_with_archive(NEVER).await;
    wait_for_archive(&cluster, 1).await;
    commit_and_archive(&cluster, "before", &[1]).await;
    let archive = cluster.get_path("archive/host-1");
    let generation = list_paths(&archive).remove(0);
    (cluster, archive, generation)
}

/// Like `start_with_generation`, with more commits and with stopped replicas.
async fn write_generation() -> (Cluster, PathBuf, PathBuf) {
    let (mut cluster, archive, generation) = start_with_generation().await;
    commit_and_archive(&cluster, "after", &[1]).await;
    cluster.crash_hosts(&HOSTS).await;
    (cluster, archive, generation)
}

/// Like `start_with_generation`, at feature level 6, at which the catalog commits no command.
pub async fn start_with_unchained_generation() -> (Cluster, PathBuf, PathBuf) {
    let cluster = start_at_level(FeatureLevel::STRICT_RESTORE).await;
    let archive = cluster.get_path("archive/host-1");
    let generation = wait_until("the first generation exists", async || {
        let mut paths = archive.exists().then(|| list_paths(&archive))?.into_iter();
        paths.find(|path| !path.ends_with("pending"))
    })
    .await;
    (cluster, archive, generation)
}

/// Like `write_generation`, with the log that a release which serves feature level 6 writes.
async fn write_unchained_generation() -> (Cluster, PathBuf, PathBuf) {
    let (mut cluster, archive, generation) = start_with_unchained_generation().await;
    cluster.crash_hosts(&HOSTS).await;
    let directory = tempfile::tempdir().unwrap();
    let state = StateMachine::open(&directory.path().join("state"), 1 << 20).unwrap();
    let snapshot = fs::File::open(generation.join("snapshot")).unwrap();
    state.import_snapshot(snapshot).unwrap();
    let applied = AppliedState::decode(state.get_raft_metadata().unwrap().as_deref()).unwrap();
    let mut log_id = applied.last_applied.unwrap();
    let unix_ms = coravel_runtime::read_wall_clock_ms();
    let start = InternalCommand::StartBranch(Branch {
        id: BranchId(2),
        started_unix_ms: unix_ms,
    });
    let change = InternalCommand::SetCatalogAddresses(cluster.addresses.clone());
    let commands = std::iter::once(start).chain(std::iter::repeat_n(change, 8));
    let records = commands.map(|command| {
        log_id.index += 1;
        let batch = CommandBatch::encode_commands(&[LogCommand::Internal { command, unix_ms }]);
        let payload = EntryPayload::Normal(batch);
        LogRecord {
            entry: Entry { log_id, payload },
            previous_hash: None,
        }
    });
    write_log(&generation, Some(2), &Vec::from_iter(records));
    (cluster, archive, generation)
}

#[tokio::test]
async fn archiver_starts_a_generation_after_a_failed_fsync() {
    let (cluster, archive, generation) = start_with_generation().await;
    let [marker, original, link] =
        ["log/0.end", "original", "link"].map(|name| generation.join(name));
    fs::hard_link(&marker, &original).unwrap();
    // An fsync of /dev/null fails.
    std::os::unix::fs::symlink("/dev/null", &link).unwrap();
    fs::rename(link, &marker).unwrap();
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    // It does not sleep, so that the marker is intact again before the archiver's next pass.
    while cluster.get_metric(1, "archive_errors_total") == 0.0 {
        assert!(std::time::Instant::now() < deadline, "no fsync failed");
        tokio::task::yield_now().await;
    }
    fs::rename(original, marker).unwrap();
    wait_for_generation_after(&archive, &generation).await;
    commit_and_archive(&cluster, "after", &[1]).await;
}

#[tokio::test]
async fn archiver_starts_a_generation_when_a_file_is_altered() {
    let (cluster, archive, mut generation) = start_with_generation().await;
    for name in ["log", "snapshot"] {
        let path = match name {
            "log" => list_paths(&generation.join(name)).remove(1),
            _ => generation.join(name),
        };
        let file = fs::File::options().write(true).open(path).unwrap();
        let offset = file.metadata().unwrap().len() - 8;
        std::os::unix::fs::FileExt::write_all_at(&file, b"altered!", offset).unwrap();
        generation = wait_for_generation_after(&archive, &generation).await;
        commit_and_archive(&cluster, name, &[1]).await;
    }
}

#[tokio::test]
async fn generation_whose_log_starts_late_is_not_resumed() {
    let (mut cluster, archive, generation) = start_with_generation().await;
    cluster.crash_hosts(&[1]).await;
    let log_path = generation.join("log");
    let log = LogFiles::open(&log_path).unwrap();
    let last_entry = log.read_entry(log.get_indexes().end - 1).unwrap().unwrap();
    fs::remove_dir_all(&log_path).unwrap();
    let mut log = LogFiles::open(&log_path).unwrap();
    log.append_entries(&[last_entry]).unwrap();
    cluster.start_hosts(&[1]).await;
    wait_for_generation_after(&archive, &generation).await;
    commit_and_archive(&cluster, "after", &[1]).await;
}

#[tokio::test]
async fn generation_with_a_future_time_is_succeeded() {
    let (mut cluster, archive, generation) = start_with_generation().await;
    cluster.crash_hosts(&[1]).await;
    let renamed = archive.join(format!("1{}", generation.file_name().unwrap().display()));
    fs::rename(generation, &renamed).unwrap();
    cluster.start_hosts(&[1]).await;
    wait_for_generation_after(&archive, &renamed).await;
}

#[tokio::test]
async fn restore_finds_an_archive_under_any_directory_name_and_depth() {
    let mut cluster = start_with_archive(NEVER).await;
    commit_and_archive(&cluster, "first", &[0, 1]).await;
    cluster.crash_hosts(&[0]).await;
    let expected = commit_and_archive(&cluster, "second", &[1]).await;
    cluster.crash_hosts(&HOSTS[1..]).await;
    for name in ["2027-01-08", "a/b/c", "pending"] {
        let directory = tempfile::tempdir().unwrap();
        let parent = directory.path().join(name);
        fs::create_dir_all(&parent).unwrap();
        for (host, parent) in [("host-0", directory.path()), ("host-1", &parent)] {
            copy_directory(&cluster.get_path("archive").join(host), &parent.join(host));
        }
        for path in [directory.path(), &parent] {
            let summary = restore_paths(&cluster, &[path], false).expect(name);
            assert!(summary.restored_position.index >= expected, "{name}");
        }
        std::os::unix::fs::symlink("unmounted", parent.join("host-2")).unwrap();
        let error = restore_paths(&cluster, &[directory.path()], false).unwrap_err();
        assert!(error.to_string().contains("host-2"), "{error}");
    }
}

#[tokio::test]
async fn unreadable_generation_stops_neither_the_archive_nor_a_restore() {
    let (mut cluster, archive, generation) = start_with_generation().await;
    cluster.crash_hosts(&[1]).await;
    fs::remove_dir_all(generation.join("log")).unwrap();
    // Every access fails with ELOOP.
    std::os::unix::fs::symlink("log", generation.join("log")).unwrap();
    cluster.start_hosts(&[1]).await;
    wait_for_generation_after(&archive, &generation).await;
    commit_and_archive(&cluster, "after", &[1]).await;
}

#[tokio::test]
async fn archives_with_damage_at_different_entries_of_one_log_file_are_combined() {
    let mut cluster = start_with_archive(NEVER).await;
    for host in [1, 2] {
        wait_for_archive(&cluster, host).await;
    }
    let archives = ["archive/host-1", "archive/host-2"].map(|name| cluster.get_path(name));
    let log_directories = archives
        .each_ref()
        .map(|name| list_paths(name)[0].join("log"));
    let mut offsets = Vec::new();
    for (prefix, directory) in ["first", "second"].into_iter().zip(&log_directories) {
        commit_and_archive(&cluster, prefix, &[1, 2]).await;
        let path = list_paths(directory).pop().unwrap();
        offsets.push((fs::metadata(&path).unwrap().len() as usize - 1, path));
    }
    let expected = commit_and_archive(&cluster, "third", &[1, 2]).await;
    cluster.crash_hosts(&HOSTS).await;
    for (offset, path) in offsets {
        let mut bytes = fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let summary = restore_paths(&cluster, &[&archives[0], &archives[1]], false).unwrap();
    assert!(summary.restored_position.index >= expected);
    assert_eq!(summary.damage.len(), 2);
}

/// Returns a log file whose only entry starts another branch. Its log ID is that of the first entry
/// of `generation`, after `edit_log_id`.
fn build_foreign_log(generation: &Path, salt: Option<u64>, edit_log_id: fn(&mut LogId)) -> Vec<u8> {
    let mut record = read_records(generation).remove(0);
    edit_log_id(&mut record.entry.log_id);
    let command = InternalCommand::StartBranch(Branch {
        id: BranchId(1),
        started_unix_ms: u64::MAX,
    });
    let commands = [LogCommand::Internal {
        command,
        unix_ms: 0,
    }];
    record.entry.payload = EntryPayload::Normal(CommandBatch::encode_commands(&commands));
    let directory = tempfile::tempdir().unwrap();
    write_log(directory.path(), salt, &[record]);
    fs::read(list_paths(&directory.path().join("log")).pop().unwrap()).unwrap()
}

pub fn read_records(generation: &Path) -> Vec<LogRecord> {
    let log = LogFiles::open(&generation.join("log")).unwrap();
    let extent = log.locate_entries(log.get_indexes(), u64::MAX).unwrap();
    extent.unwrap().read_records().unwrap()
}

/// Replaces the log of `generation`. Each record keeps its `previous_hash`.
pub fn write_log(generation: &Path, salt: Option<u64>, records: &[LogRecord]) {
    let path = generation.join("log");
    if path.exists() {
        fs::remove_dir_all(&path).unwrap();
    }
    let mut log = LogFiles::open(&path).unwrap();
    if let Some(salt) = salt {
        log.set_initial_salt(salt);
    }
    for record in records {
        let entries = std::slice::from_ref(&record.entry);
        match record.previous_hash {
            Some(hash) => drop(log.append_chained_entries(entries, hash).unwrap()),
            None => log.append_entries(entries).unwrap(),
        }
    }
}

/// Rewrites the log of `generation` with the checksums of feature level 5.
fn remove_salts(generation: &Path) {
    write_log(generation, None, &read_records(generation));
}

#[tokio::test]
async fn first_block_of_another_log_changes_no_restore() {
    let (cluster, damaged, generation) = write_unchained_generation().await;
    remove_salts(&generation);
    let intact = cluster.get_path("intact");
    copy_directory(&generation, &intact);
    let expected = restore_paths(&cluster, &[&intact], false).unwrap();
    let path = list_paths(&generation.join("log")).pop().unwrap();
    let own_bytes = fs::read(&path).unwrap();
    let check_restore = |edit_log_id| {
        let block = [build_foreign_log(&intact, None, edit_log_id), vec![0xff; 4]].concat();
        fs::write(&path, [&block, &own_bytes[block.len()..]].concat()).unwrap();
        for accepts_loss in [false, true] {
            let summary = restore_paths(&cluster, &[&damaged, &intact], accepts_loss).unwrap();
            assert_eq!(summary.restored_position, expected.restored_position);
            assert_eq!(summary.damage.len(), 1);
        }
    };
    // Two catalogs that have never been restored have the same replica IDs.
    let edits: [fn(&mut LogId); 3] = [
        |_| {},
        |log_id| log_id.leader_id.node_id = ReplicaId::generate(CatalogHostId(1)),
        |log_id| log_id.index += 1,
    ];
    check_restore(edits[0]);
    for &edit_log_id in &edits[1..] {
        check_restore(edit_log_id);
        let summary = restore_paths(&cluster, &[&generation], true).unwrap();
        assert_eq!(summary.replayed_entry_count, 0);
    }
}

#[tokio::test]
async fn foreign_block_without_later_entries_changes_no_restore() {
    check_foreign_block_without_later_entries(write_generation().await, |_| 1);
    check_foreign_block_without_later_entries(write_unchained_generation().await, |_| 1);
}

#[tokio::test]
async fn foreign_block_in_a_log_without_salts_changes_no_restore() {
    check_foreign_block_without_later_entries(write_generation().await, |generation| {
        remove_salts(generation);
        1
    });
}

#[tokio::test]
async fn foreign_block_from_before_a_rollback_changes_no_restore() {
    check_foreign_block_without_later_entries(write_generation().await, read_salt);
}

/// Such a file equals the damaged log of a real rollback.
#[tokio::test]
async fn foreign_block_without_a_chain_is_reported_as_another_history() {
    let (cluster, damaged, generation) = write_unchained_generation().await;
    let intact = cluster.get_path("intact");
    copy_directory(&generation, &intact);
    let block = build_foreign_log(&intact, Some(read_salt(&generation)), |_| {});
    let path = list_paths(&generation.join("log")).pop().unwrap();
    fs::write(&path, [block, vec![0xff; 4]].concat()).unwrap();
    let error = restore_paths(&cluster, &[&damaged, &intact], false).unwrap_err();
    assert!(
        error.to_string().contains(path.to_str().unwrap()),
        "{error}"
    );
    let summary = restore_paths(&cluster, &[&damaged, &intact], true).unwrap();
    assert_eq!(
        (summary.replayed_entry_count, summary.omissions.len()),
        (1, 1)
    );
    restore_paths(&cluster, &[&intact], false).unwrap();
}

pub fn read_salt(generation: &Path) -> u64 {
    let path = list_paths(&generation.join("log")).pop().unwrap();
    let (_, salt) = path
        .file_stem()
        .unwrap()
        .to_str()
        .unwrap()
        .split_once('-')
        .unwrap();
    u64::from_str_radix(salt, 16).unwrap()
}

/// `edit_generation` returns the salt of the foreign block.
fn check_foreign_block_without_later_entries(
    (cluster, damaged, generation): (Cluster, PathBuf, PathBuf),
    edit_generation: fn(&Path) -> u64,
) {
    let foreign_salt = edit_generation(&generation);
    let intact = cluster.get_path("intact");
    copy_directory(&generation, &intact);
    let expected = restore_paths(&cluster, &[&intact], false).unwrap();
    let path = list_paths(&generation.join("log")).pop().unwrap();
    for salt in [None, Some(foreign_salt)] {
        let block = [build_foreign_log(&intact, salt, |_| {}), vec![0xff; 4]].concat();
        fs::write(&path, block).unwrap();
        for accepts_loss in [true, false] {
            let summary = restore_paths(&cluster, &[&damaged, &intact], accepts_loss).unwrap();
            assert_eq!(
                summary.restored_position, expected.restored_position,
                "salt={salt:?}"
            );
        }
    }
}

#[tokio::test]
async fn log_file_beyond_the_end_marker_is_not_replayed() {
    check_log_file_beyond_the_end_marker(write_generation().await);
    check_log_file_beyond_the_end_marker(write_unchained_generation().await);
}

fn check_log_file_beyond_the_end_marker((cluster, _, generation): (Cluster, PathBuf, PathBuf)) {
    let log = LogFiles::open(&generation.join("log")).unwrap();
    let (first_index, end_index) = (log.get_indexes().start, log.get_indexes().end);
    let copy_generation = |name: &str, indexes: std::ops::Range<u64>| {
        let copy = cluster.get_path(name);
        let mut records = read_records(&generation);
        records.retain(|record| indexes.contains(&record.entry.log_id.index));
        write_log(&copy, None, &records);
        fs::copy(generation.join("snapshot"), copy.join("snapshot")).unwrap();
        copy
    };
    let stale_index = end_index - 1;
    let stale = copy_generation("stale", stale_index..end_index);
    let stale_file = list_paths(&stale.join("log")).pop().unwrap();
    let current = copy_generation("current", first_index..stale_index);
    let expected = restore_paths(&cluster, &[&current], false).unwrap();
    // With a gap, only the log of `current` ends where the stale file starts.
    for gap_count in [0, 1] {
        let copy = copy_generation(
            &format!("copy{gap_count}"),
            first_index..stale_index - gap_count,
        );
        let path = copy.join("log").join(stale_file.file_name().unwrap());
        fs::copy(&stale_file, &path).unwrap();
        let error = restore_paths(&cluster, &[&copy, &current], false).unwrap_err();
        assert!(
            error.to_string().contains(path.to_str().unwrap()),
            "{error}"
        );
        let summary = restore_paths(&cluster, &[&copy, &current], true).unwrap();
        assert_eq!(summary.restored_position, expected.restored_position);
        let summary = restore_paths(&cluster, &[&copy, &generation], false).unwrap();
        assert_eq!(summary.replayed_entry_count, end_index - first_index);
        if gap_count == 0 {
            // A crash can leave a new file without entries.
            fs::write(&path, "CVRLOG02").unwrap();
            assert_eq!(
                restore_paths(&cluster, &[&copy], false).unwrap().damage,
                [""; 0]
            );
            fs::copy(&stale_file, &path).unwrap();
            fs::remove_file(copy.join("log/0.end")).unwrap();
            let summary = restore_paths(&cluster, &[&copy], true).unwrap();
            assert_eq!(summary.replayed_entry_count, end_index - first_index);
        }
    }
}

#[tokio::test]
async fn restore_names_a_backup_file_in_its_directory_whose_commits_it_lacks() {
    let (mut cluster, archive, generation) = start_with_generation().await;
    let [older, newer] = ["older", "files/newer"].map(|name| archive.join(name));
    fs::create_dir(archive.join("files")).unwrap();
    cluster.create_admin().write_backup(&older).await.unwrap();
    commit_and_archive(&cluster, "after", &[1]).await;
    cluster.crash_hosts(&[1]).await;
    cluster.create_bucket("unarchived").await;
    let admin = cluster.create_admin();
    wait_until("the backup is written", async || {
        admin.write_backup(&newer).await.ok()
    })
    .await;
    cluster.crash_hosts(&[0, 2, 3, 4]).await;
    for path in [&archive, &archive.join("files")] {
        let error = restore_paths(&cluster, &[path], false).unwrap_err();
        assert!(error.to_string().contains("files/newer"), "{error}");
    }
    let summary = restore_paths(&cluster, &[&archive], true).unwrap();
    assert_eq!(summary.omissions.len(), 1);

    // The archiver's incomplete snapshot and unrelated files are no backups.
    fs::create_dir_all(archive.join("pending")).unwrap();
    fs::rename(newer, archive.join("pending/.tmp123456")).unwrap();
    fs::write(generation.join("notes"), "text").unwrap();
    let summary = restore_paths(&cluster, &[&archive], false).unwrap();
    assert_eq!(summary.damage, [""; 0]);
    fs::write(&older, &fs::read(&older).unwrap()[..30]).unwrap();
    let summary = restore_paths(&cluster, &[&archive], false).unwrap();
    assert_eq!(summary.damage.len(), 1);
}
