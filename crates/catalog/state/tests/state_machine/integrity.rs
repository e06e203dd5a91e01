//! Page checksums and the state hash.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_state::tampering::{StoredHash, remove_all_rows};
use coravel_catalog_state::{
    Durability, InternalCommand, LogCommand, RowRanges, StateError, StateMachine, StorageFault,
};
use coravel_protocol::command::Precondition;
use coravel_protocol::query::{GetPosition, ListBuckets, LookupObject, Query};
use coravel_types::CommitIndex;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

fn assert_corrupt<T>(result: Result<T, StateError>, expected: &str) {
    match result.map(drop) {
        Err(StateError::Fault(StorageFault::Corrupt(reason))) if reason.contains(expected) => {}
        other => panic!("expected corruption with {expected:?}, got {other:?}"),
    }
}

/// Returns the number of steps.
fn scrub_rows(machine: &StateMachine, mut between_steps: impl FnMut()) -> Result<u32, StateError> {
    let mut step_count = 1;
    while machine.scrub_next_rows()?.is_continue() {
        between_steps();
        step_count += 1;
    }
    Ok(step_count)
}

fn open_tampered_copy(harness: &Harness, table: &str, stored_hash: StoredHash) -> StateMachine {
    let path = harness.get_path(&format!("copy-{}", rand::random::<u64>()));
    let copy = StateMachine::open(&path, 0).unwrap();
    copy.import_snapshot(&harness.export_snapshot()[..])
        .unwrap();
    drop(copy);
    remove_all_rows(&path, table, stored_hash).unwrap();
    StateMachine::open(&path, 0).unwrap()
}

#[test]
fn flipped_key_in_an_open_file_fails_the_lookup_and_every_later_request() {
    let mut harness = Harness::new();
    let key = "the-key-of-a-scan";
    harness.put_object(key);
    // redb keeps the root page of a table in memory.
    for number in 0..100 {
        harness.put_object(&number.to_string());
    }
    let path = harness.get_path("uncached");
    let machine = StateMachine::open(&path, 0).unwrap();
    machine
        .import_snapshot(&harness.export_snapshot()[..])
        .unwrap();
    let query = Query::from(LookupObject {
        name: build_name(key),
        cached_version: None,
        max_segment_count: None,
        version: None,
    });
    machine.run_query(CALLER, &query).unwrap().unwrap();

    let stored_key = Vec::from_iter(key.bytes().map(|byte| byte + 1));
    let file = File::options().write(true).open(&path).unwrap();
    for (offset, window) in (0..).zip(fs::read(&path).unwrap().windows(key.len())) {
        if window == stored_key {
            file.write_all_at(&[window[0] ^ 1], offset).unwrap();
        }
    }
    assert_corrupt(machine.run_query(CALLER, &query), "fails its checksum");
    assert_corrupt(
        machine.run_query(CALLER, &GetPosition {}.into()),
        "checksum",
    );
    assert_corrupt(
        machine.apply_batch(&[], b"", Durability::Deferred),
        "checksum",
    );
}

#[test]
fn truncated_or_locked_file_does_not_open() {
    let harness = Harness::with_size(1, 1);
    let (path, copy_path) = (harness.get_path("catalog"), harness.get_path("copy"));
    let result = StateMachine::open(&path, 0);
    assert!(matches!(result, Err(StateError::Database(_))));
    let checkpoint = harness.machine.apply_batch(&[], &[], Durability::Immediate);
    checkpoint.unwrap();
    let bytes = fs::read(path).unwrap();
    for size in [1, 9000, 20_000, bytes.len() / 2, bytes.len() - 4096] {
        fs::write(&copy_path, &bytes[..size]).unwrap();
        assert_corrupt(StateMachine::open(&copy_path, 0), "");
    }
}

#[test]
fn scrub_follows_concurrent_writes() {
    let mut harness = Harness::new();
    for number in 0..500 {
        harness.put_object(&number.to_string());
    }
    let machine = harness.machine.clone();
    let mut numbers = (0..).step_by(37);
    let change_rows = || {
        for number in numbers.by_ref().take(20) {
            harness.put_object(&(number % 600).to_string());
        }
        harness.rotate_lease();
        harness.end_grace_periods(harness.unix_ms);
        harness.trim_tables();
    };
    assert!(scrub_rows(&machine, change_rows).unwrap() > 3);
    assert!(scrub_rows(&machine, || ()).unwrap() > 3);
}

#[test]
fn rows_without_the_stored_hash_fail_the_scrub_and_the_export() {
    let mut harness = Harness::new();
    harness.put_object("a");
    let machine = open_tampered_copy(&harness, "OBJECTS", StoredHash::Stale);
    assert_corrupt(scrub_rows(&machine, || ()), "have the hash");

    let machine = open_tampered_copy(&harness, "OBJECTS", StoredHash::Stale);
    let mut bytes = Vec::new();
    let result = machine
        .open_snapshot()
        .unwrap()
        .export_to_writer(&mut bytes);
    assert_corrupt(result, "have the hash");
    let error = harness.machine.import_snapshot(&bytes[..]).unwrap_err();
    assert!(error.to_string().contains("truncated"), "{error}");

    let machine = open_tampered_copy(&harness, "OBJECTS", StoredHash::Updated);
    scrub_rows(&machine, || ()).unwrap();
    assert_ne!(machine.get_state_hash(), harness.machine.get_state_hash());
}

#[test]
fn import_refuses_a_changed_row_in_valid_frames() {
    let mut harness = Harness::with_size(1, 1);
    let root = harness.put_object("a").manifest.segments[0]
        .descriptor
        .digest_root;
    let mut bytes = harness.export_snapshot();
    let offset = bytes
        .windows(root.0.len())
        .position(|window| window == root.0);
    bytes[offset.unwrap()] ^= 1;
    let (mut hasher, mut offset) = (blake3::Hasher::new(), 20);
    hasher.update(&bytes[..offset]);
    while offset < bytes.len() {
        let size = u32::from_le_bytes(bytes[offset + 4..][..4].try_into().unwrap());
        let end = offset + 8 + size as usize;
        hasher.update(&bytes[offset..end]);
        offset = end + blake3::OUT_LEN;
        bytes[end..offset].copy_from_slice(hasher.finalize().as_bytes());
    }
    let error = harness.machine.import_snapshot(&bytes[..]).unwrap_err();
    assert!(
        error.to_string().contains("its rows have the hash"),
        "{error}"
    );
}

#[test]
fn hash_of_each_command_does_not_depend_on_batch_boundaries() {
    let list_hashes = |batch_size| {
        let harness = Harness::with_size(1, 1);
        let commands = [1, 2, 3].map(|unix_ms| LogCommand::Internal {
            command: InternalCommand::ExpireLeases(Vec::new()),
            unix_ms,
        });
        for batch in commands.chunks(batch_size) {
            let machine = &harness.machine;
            machine
                .apply_batch(batch, b"", Durability::Deferred)
                .unwrap();
        }
        let (last_index, last_hash) = harness.machine.get_state_hash();
        let find_hash = |index| harness.machine.find_state_hash(CommitIndex(index));
        assert_eq!(find_hash(last_index.0), Some(last_hash));
        assert_eq!(find_hash(last_index.0 + 1), None);
        Vec::from_iter((0..=last_index.0).map(|index| find_hash(index).unwrap()))
    };
    let hashes = list_hashes(1);
    assert_eq!(hashes, list_hashes(3));
    assert!(hashes.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn absent_row_that_a_command_needs_is_a_fault() {
    let mut harness = Harness::new();
    harness.put_object("key");
    let machine = open_tampered_copy(&harness, "SEGMENTS", StoredHash::Updated);
    let deletion = build_delete("key", Precondition::None);
    let command = LogCommand::Client {
        caller: CALLER,
        command: harness
            .writer
            .build_mutation(machine.get_position(), deletion),
        unix_ms: harness.unix_ms,
    };
    let result = machine.apply_batch(&[command], &[], Durability::Deferred);
    assert_corrupt(result, "a referenced row is absent");
    assert_corrupt(machine.get_faults().check_faults(), "table SEGMENTS");
}

fn record_lookup(machine: &StateMachine, key: &str) -> RowRanges {
    let query = Query::from(LookupObject {
        name: build_name(key),
        cached_version: None,
        max_segment_count: None,
        version: None,
    });
    RowRanges::record_reads(|| machine.run_query(CALLER, &query)).1
}

#[test]
fn hash_of_the_read_rows_differs_only_if_one_of_them_is_wrong() {
    let mut harness = Harness::new();
    harness.put_object("scan");
    for (table, is_read) in [
        ("OBJECTS", true),
        ("GROUP_SUMMARIES", true),
        ("GROUP_INDEX", false),
    ] {
        let copy = open_tampered_copy(&harness, table, StoredHash::Stale);
        let ranges = record_lookup(&copy, "scan");
        let [own, other] =
            [&copy, &harness.machine].map(|machine| machine.hash_rows(&ranges).unwrap());
        assert_eq!(own != other, is_read, "{table}");
    }
    // A scan that finds no row depends on its whole range.
    let copy = open_tampered_copy(&harness, "BUCKETS", StoredHash::Stale);
    let (_, ranges) = RowRanges::record_reads(|| copy.run_query(CALLER, &ListBuckets {}.into()));
    let [own, other] = [&copy, &harness.machine].map(|machine| machine.hash_rows(&ranges).unwrap());
    assert_ne!(own, other);
}

#[test]
fn tracker_has_the_hash_of_its_rows_after_every_later_command() {
    let mut harness = Harness::new();
    harness.put_object("scan");
    let ranges = record_lookup(&harness.machine, "scan");
    let tracker = harness.machine.track_rows(ranges.clone()).unwrap();
    let mut history = vec![harness.machine.hash_rows(&ranges).unwrap()];
    for key in ["scan", "sca", "scan0", "scan"] {
        harness.put_object(key);
        history.push(harness.machine.hash_rows(&ranges).unwrap());
    }
    for hashes in history {
        assert_eq!(tracker.find_hashes(hashes.index), Some(hashes));
    }
}
