//! Only an interrupted append is dropped from a log. Other damage names the lost entries (I16).

use super::log_end::get_marker_path;
use super::tests::{build_entry, open_store};
use super::{DataDir, LogFiles};
use crate::ReplicaError;
use crate::types::Vote;
use coravel_fuzzing::generate_mutants;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

const MAGIC_SIZE: usize = 8;

fn get_file_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format!("{first_index:020}.log"))
}

/// Appends entries 0 to 2, one at a time.
fn create_log(entry_size: usize) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut files = LogFiles::open(directory.path()).unwrap();
    for index in 0..3 {
        let entry = build_entry(1, index, entry_size);
        files.append_entries(&[entry]).unwrap();
    }
    directory
}

fn assert_lost(directory: &Path, expected: &str) {
    let error = LogFiles::open(directory).err().expect(expected);
    assert!(matches!(error, ReplicaError::Corrupt { .. }), "{error}");
    let suffix = format!("; lost: {expected}");
    assert!(error.to_string().ends_with(&suffix), "{error}");
}

fn flip_bit(bytes: &[u8], bit_index: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    bytes
}

#[test]
fn every_flipped_bit_and_truncation_of_the_last_file_names_the_lost_entries() {
    let directory = create_log(5);
    let path = get_file_path(directory.path(), 0);
    let bytes = fs::read(&path).unwrap();
    let record_size = (bytes.len() - MAGIC_SIZE) / 3;
    for offset in 0..bytes.len() {
        let first_index = offset.saturating_sub(MAGIC_SIZE) / record_size;
        let flipped = (0..8).map(|bit| flip_bit(&bytes, offset * 8 + bit));
        for contents in flipped.chain([bytes[..offset].to_vec()]) {
            fs::write(&path, contents).unwrap();
            assert_lost(directory.path(), &format!("log entries {first_index} to 2"));
        }
    }
}

#[test]
fn missing_or_damaged_file_names_the_lost_entries() {
    let directory = create_log(8 << 20);
    let directory = directory.path();
    let path = get_file_path(directory, 1);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, flip_bit(&bytes, 8000)).unwrap();
    assert_lost(directory, "log entries 1 to 1");
    let (files, _) = LogFiles::open_damaged(directory, true, |_| true).unwrap();
    let is_readable = [0, 1, 2].map(|index| files.read_entry(index).unwrap().is_some());
    assert_eq!(is_readable, [true, false, true]);

    for (index, expected) in [(1, "1 to 1"), (2, "1 to 2"), (0, "0 to 2")] {
        fs::remove_file(get_file_path(directory, index)).unwrap();
        assert_lost(directory, &format!("log entries {expected}"));
    }
}

#[test]
fn damaged_end_marker_leaves_the_end_unknown() {
    let directory = create_log(5);
    let path = get_marker_path(directory.path());
    let bytes = fs::read(&path).unwrap();
    for bit_index in 0..bytes.len() * 8 {
        fs::write(&path, flip_bit(&bytes, bit_index)).unwrap();
        assert_lost(directory.path(), "any log entries from 3 on");
    }
    fs::remove_file(&path).unwrap();
    assert_lost(directory.path(), "any log entries from 3 on");
}

#[test]
fn interrupted_append_is_dropped_whatever_it_left() {
    let directory = create_log(5);
    let directory = directory.path();
    let (path, marker_path) = (get_file_path(directory, 0), get_marker_path(directory));
    let (durable, marker) = (fs::read(&path).unwrap(), fs::read(&marker_path).unwrap());
    let entries = [3, 4].map(|index| build_entry(1, index, 5));
    let append = || LogFiles::open(directory).unwrap().append_entries(&entries);
    append().unwrap();
    let complete = fs::read(&path).unwrap();
    let record_size = (complete.len() - durable.len()) / 2;
    let mut with_hole = complete.clone();
    with_hole[durable.len()..][..record_size].fill(0);
    // A crash can leave zeros where the file had grown, also before sectors that were written.
    let tails = (durable.len()..durable.len() + record_size).flat_map(|size| {
        let prefix = &complete[..size];
        [prefix.to_vec(), [prefix, &[0xff], &[0; 16]].concat()]
    });
    for contents in tails.chain([with_hole]) {
        fs::write(&path, contents).unwrap();
        fs::write(&marker_path, &marker).unwrap();
        assert_eq!(LogFiles::open(directory).unwrap().get_indexes(), 0..3);
        append().unwrap();
        assert!(fs::read(&path).unwrap() == complete);
    }
}

/// Without an end marker, only the prefix of a record counts as an interrupted append.
#[test]
fn version_1_log_is_verified_and_continued() {
    let directory = create_log(5);
    let directory = directory.path();
    fs::remove_file(get_marker_path(directory)).unwrap();
    let path = get_file_path(directory, 0);
    let bytes = [b"CVRLOG01", &fs::read(&path).unwrap()[MAGIC_SIZE..]].concat();
    let record_size = (bytes.len() - MAGIC_SIZE) / 3;
    for bit_index in MAGIC_SIZE * 8..bytes.len() * 8 {
        fs::write(&path, flip_bit(&bytes, bit_index)).unwrap();
        let first_index = (bit_index / 8 - MAGIC_SIZE) / record_size;
        assert_lost(directory, &format!("any log entries from {first_index} on"));
    }
    for size in MAGIC_SIZE..=bytes.len() {
        fs::write(&path, &bytes[..size]).unwrap();
        let count = ((size - MAGIC_SIZE) / record_size) as u64;
        let mut files = LogFiles::open(directory).unwrap();
        assert_eq!(files.get_indexes(), 0..count);
        files.append_entries(&[build_entry(2, count, 5)]).unwrap();
        assert_eq!(
            LogFiles::open(directory).unwrap().get_indexes(),
            0..count + 1
        );
        fs::remove_file(get_marker_path(directory)).unwrap();
        assert_lost(directory, &format!("any log entries from {} on", count + 1));
        fs::remove_file(get_file_path(directory, count)).unwrap();
    }
}

#[tokio::test]
async fn replica_that_has_voted_needs_its_log_directory() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(directory.path(), None).unwrap();
    store
        .save_vote(&Vote::new(1, Default::default()))
        .await
        .unwrap();
    store.stop_writer().await;
    fs::remove_dir_all(directory.path().join("log")).unwrap();
    let result = open_store(directory.path(), None);
    assert!(matches!(result, Err(ReplicaError::Corrupt { .. })));
}

#[test]
fn fuzzed_log_file_is_whole_or_refused() {
    let directory = create_log(5);
    let path = get_file_path(directory.path(), 0);
    for mutant in generate_mutants(&fs::read(&path).unwrap()) {
        fs::write(&path, mutant).unwrap();
        let Ok(files) = LogFiles::open(directory.path()) else {
            continue;
        };
        for index in 0..3 {
            if let Ok(entry) = files.read_entry(index) {
                assert!(entry == Some(build_entry(1, index, 5)), "index={index}");
            }
        }
    }
}

#[tokio::test]
async fn damage_that_a_read_finds_stops_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(directory.path(), None).unwrap();
    let entries = [0, 1, 2].map(|index| build_entry(1, index, 5));
    store.blocking_append(entries).await.unwrap();
    store.stop_writer().await;
    let mut store = open_store(directory.path(), None).unwrap();
    let path = get_file_path(&directory.path().join("log"), 0);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();

    assert!(store.read_entries(0..3).await.is_err());
    let error = store.wait_for_failure().await;
    assert!(matches!(error, ReplicaError::Corrupt { .. }), "{error}");
    assert!(error.to_string().ends_with("log entries 2 to 2"), "{error}");
    assert!(store.blocking_append([build_entry(1, 3, 5)]).await.is_err());
    assert!(open_store(directory.path(), None).is_err());
}

#[test]
fn read_error_loses_only_the_entries_that_it_hides() {
    for (name, expected) in [
        (format!("{:020}.log", 1), [true, false, true]),
        ("0.end".to_owned(), [true; 3]),
    ] {
        let directory = create_log(8 << 20);
        let path = directory.path().join(name);
        fs::remove_file(&path).unwrap();
        // Address 0 is not mapped, so a read there fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        let (files, damage) = LogFiles::open_damaged(directory.path(), true, |_| true).unwrap();
        let is_readable = [0, 1, 2].map(|index| files.read_entry(index).unwrap().is_some());
        assert_eq!(is_readable, expected);
        assert_eq!(
            Vec::from_iter(damage.iter().map(|damage| &damage.path)),
            [&path]
        );
        let error = LogFiles::open(directory.path()).err().unwrap();
        assert!(matches!(error, ReplicaError::Io { .. }), "{error}");
    }
}

#[test]
fn entries_after_damage_in_the_same_file_stay_readable() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let entries = Vec::from_iter((0..7).map(|index| build_entry(1, index, 100)));
    let mut files = LogFiles::open(directory).unwrap();
    files.append_entries(&entries).unwrap();
    let path = get_file_path(directory, 0);
    let mut bytes = fs::read(&path).unwrap();
    let record_size = (bytes.len() - MAGIC_SIZE) / entries.len();
    bytes[MAGIC_SIZE + record_size..][..record_size + 8].fill(0);
    fs::write(&path, bytes).unwrap();
    let (files, damage) = LogFiles::open_damaged(directory, true, |_| true).unwrap();
    assert_eq!(damage.len(), 1);
    for (index, entry) in (0..).zip(entries) {
        let expected = [0, 3, 4, 5, 6].contains(&index).then_some(entry);
        assert!(
            files.read_entry(index).unwrap() == expected,
            "index={index}"
        );
    }
    assert_lost(directory, "log entries 1 to 6");
}

#[test]
fn flipped_bit_in_a_format_version_is_damage_and_no_later_format() {
    let log = create_log(5);
    let directory = tempfile::tempdir().unwrap();
    let data_dir = DataDir::open(directory.path()).unwrap();
    let log_path = directory.path().join("log");
    std::os::unix::fs::symlink(log.path(), &log_path).unwrap();
    for path in [get_marker_path(&log_path), get_file_path(&log_path, 0)] {
        let bytes = fs::read(&path).unwrap();
        for bit_index in 0..MAGIC_SIZE * 8 {
            fs::write(&path, flip_bit(&bytes, bit_index)).unwrap();
            data_dir.check_formats().unwrap();
            let error = LogFiles::open(&log_path).err().unwrap();
            assert!(matches!(error, ReplicaError::Corrupt { .. }), "{error}");
        }
        fs::write(path, bytes).unwrap();
    }
    fs::write(directory.path().join("replica"), "CVREPL03").unwrap();
    data_dir.check_formats().unwrap();
}

#[test]
fn records_of_another_log_inside_damage_are_not_adopted() {
    let write_log = |term, count| {
        let directory = tempfile::tempdir().unwrap();
        let entries = Vec::from_iter((0..count).map(|index| build_entry(term, index, 100)));
        let mut files = LogFiles::open(directory.path()).unwrap();
        files.append_entries(&entries).unwrap();
        let bytes = fs::read(get_file_path(directory.path(), 0)).unwrap();
        (directory, bytes)
    };
    let ((directory, own_bytes), (_, foreign_bytes)) = (write_log(1, 10), write_log(2, 20));
    for offset in 0..foreign_bytes.len() - 400 {
        let mut bytes = own_bytes.clone();
        bytes[200..204].fill(0xff);
        bytes[204..604].copy_from_slice(&foreign_bytes[offset..][..400]);
        bytes[604..608].fill(0xff);
        fs::write(get_file_path(directory.path(), 0), bytes).unwrap();
        let (files, _) = LogFiles::open_damaged(directory.path(), true, |_| true).unwrap();
        assert_eq!(files.get_indexes(), 0..10, "offset={offset}");
        for index in 0..10 {
            let entry = files.read_entry(index).unwrap();
            let is_own = entry.is_none_or(|entry| entry == build_entry(1, index, 100));
            assert!(is_own, "offset={offset} index={index}");
        }
    }
}
