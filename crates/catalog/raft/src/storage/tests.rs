use super::{DataDir, LogFiles, LogStore};
use crate::ReplicaError;
use crate::types::{CommandBatch, Entry, LeaderId, LogId, TypeConfig, Vote, encode_value};
use coravel_fuzzing::generate_mutants;
use coravel_types::CatalogHostId;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, RaftLogReader};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{fs, path::Path};

pub(super) fn build_log_id(term: u64, index: u64) -> LogId {
    LogId::new(
        LeaderId {
            term,
            node_id: Default::default(),
        },
        index,
    )
}

pub(super) fn build_entry(term: u64, index: u64, size: usize) -> Entry {
    let payload = EntryPayload::Normal(CommandBatch(vec![index as u8; size].into()));
    Entry {
        log_id: build_log_id(term, index),
        payload,
    }
}

pub(super) fn open_store(path: &Path, applied: Option<LogId>) -> Result<LogStore, ReplicaError> {
    let directory = DataDir::open(path)?;
    let record = directory.load_record(CatalogHostId(0))?;
    LogStore::open(directory, record, applied)
}

/// Compares the store with a vector, across file boundaries, cache evictions and restarts.
#[tokio::test]
async fn store_matches_a_model_under_random_operations() {
    let directory = tempfile::tempdir().unwrap();
    let mut random = SmallRng::seed_from_u64(1);
    let mut store = open_store(directory.path(), None).unwrap();
    let mut purged: Option<LogId> = None;
    let mut expected: Vec<Entry> = Vec::new();
    for term in 1..150 {
        let start = purged.map_or(0, |log_id| log_id.index + 1);
        let end = start + expected.len() as u64;
        let cut = random.random_range(0..=expected.len());
        let before_cut = cut
            .checked_sub(1)
            .map(|index| expected[index].log_id)
            .or(purged);
        match random.random_range(0..20) {
            0..2 => {
                store.truncate_after(before_cut).await.unwrap();
                expected.truncate(cut);
            }
            2..4 if cut > 0 => {
                purged = before_cut;
                store.purge(before_cut.unwrap()).await.unwrap();
                expected.drain(..cut);
            }
            4 => {
                // A snapshot that is ahead of the log.
                purged = Some(build_log_id(term, end + random.random_range(0..3)));
                store.purge(purged.unwrap()).await.unwrap();
                expected.clear();
            }
            5..8 => {
                store.stop_writer().await;
                store = open_store(directory.path(), purged).unwrap();
            }
            _ => {
                let entries: Vec<_> = (end..end + 4)
                    .map(|index| build_entry(term, index, random.random_range(0..1 << 20)))
                    .collect();
                store.blocking_append(entries.clone()).await.unwrap();
                expected.extend(entries);
            }
        }
        let start = purged.map_or(0, |log_id| log_id.index + 1);
        assert!(
            store.try_get_log_entries(start..).await.unwrap() == expected,
            "term {term}"
        );
        assert_eq!(
            store.get_last_log_id(),
            expected.last().map(|entry| entry.log_id).or(purged),
            "term {term}"
        );
    }
}

#[tokio::test]
async fn log_is_reconciled_with_the_state_machine() {
    let open_with_applied = |applied| {
        let directory = tempfile::tempdir().unwrap();
        open_store(directory.path(), None).unwrap();
        let entries = [5, 6, 7].map(|index| build_entry(1, index, 10));
        LogFiles::open(&directory.path().join("log"))
            .unwrap()
            .append_entries(&entries)
            .unwrap();
        open_store(directory.path(), Some(applied)).map(|store| store.get_last_log_id().unwrap())
    };
    for (applied, expected) in [
        ((1, 4), (1, 7)),
        ((1, 6), (1, 7)),
        ((2, 6), (2, 6)),
        ((1, 9), (1, 9)),
    ] {
        assert_eq!(
            open_with_applied(build_log_id(applied.0, applied.1)).unwrap(),
            build_log_id(expected.0, expected.1)
        );
    }
    let error = open_with_applied(build_log_id(1, 3))
        .unwrap_err()
        .to_string();
    assert!(
        error.ends_with("it starts at entry 5, but the state machine needs entry 4"),
        "{error}"
    );
}

#[test]
fn fuzzed_replica_record_is_unchanged_or_refused() {
    let directory = tempfile::tempdir().unwrap();
    let data_dir = DataDir::open(directory.path()).unwrap();
    let expected = encode_value(&data_dir.load_record(CatalogHostId(0)).unwrap());
    let path = directory.path().join("replica");
    for mutant in generate_mutants(&fs::read(&path).unwrap()) {
        fs::write(&path, mutant).unwrap();
        if let Ok(record) = data_dir.load_record(CatalogHostId(0)) {
            assert_eq!(encode_value(&record), expected);
        }
    }
}

#[tokio::test]
async fn append_is_not_acknowledged_before_its_end_marker_is_durable() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(directory.path(), None).unwrap();
    store.blocking_append([build_entry(1, 0, 1)]).await.unwrap();
    // `fdatasync` fails on this device.
    let marker_path = super::log_end::get_marker_path(&directory.path().join("log"));
    fs::remove_file(&marker_path).unwrap();
    std::os::unix::fs::symlink("/dev/null", &marker_path).unwrap();
    let (sender, receiver) = TypeConfig::oneshot();
    let callback = openraft::storage::IOFlushed::signal(sender);
    store
        .append([build_entry(1, 1, 1)], callback)
        .await
        .unwrap();
    assert!(!matches!(receiver.await, Ok(Ok(()))));
    let error = store.wait_for_failure().await;
    assert!(matches!(error, ReplicaError::SyncFailed { path, .. } if path == marker_path));
}

#[tokio::test]
async fn each_candidate_is_stored_once() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(directory.path(), None).unwrap();
    let data_dir = DataDir::open(directory.path()).unwrap();
    let id = Default::default();
    for (vote, expected) in [
        (Vote::new(1, id), Vote::new(1, id)),
        (Vote::new_committed(1, id), Vote::new(1, id)),
        (Vote::new_committed(2, id), Vote::new_committed(2, id)),
    ] {
        store.save_vote(&vote).await.unwrap();
        assert_eq!(store.read_vote().await.unwrap(), Some(vote));
        let record = data_dir.load_record(CatalogHostId(0)).unwrap();
        assert_eq!(record.vote, Some(expected));
    }
}
