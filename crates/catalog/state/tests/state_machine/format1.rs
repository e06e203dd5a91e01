//! Replays and upgrades a history that release 0.1.0 recorded.
//!
//! Replicas are upgraded at different positions of the log, so upgrading a state and then applying
//! version 1 commands must give the same rows as applying them in release 0.1.0 and then upgrading.

use crate::harness::CACHE_SIZE_BYTES;
use coravel_catalog_state::{Durability, Format1Command, LogCommand, StateError, StateMachine};
use coravel_types::tagged::{decode_value, encode_value};
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const HISTORY: &[u8] = include_bytes!("../fixtures/format-1-history.bin");
const RAFT_METADATA: &[u8] = b"raft";
const TABLE_NAMES: &str = "META MAP_DELTAS GROUP_SUMMARIES LEASE_NUMBERS LEASES OPEN_LEASES \
    OUTCOMES BUCKETS SETTINGS OBJECTS UPLOADS PARTS NAMES SEGMENTS GROUP_INDEX MARKERS GRACE_QUEUE \
    DEAD_QUEUE MARKER_QUEUE UPLOAD_QUEUE FINDINGS";

#[derive(serde::Deserialize)]
struct Interval {
    /// Each command's encoding, and whether it succeeded.
    commands: Vec<(Vec<u8>, bool)>,
    /// The state after the commands.
    snapshot: Vec<u8>,
}

/// The table index, the key and the value.
type Row = (u32, Vec<u8>, Vec<u8>);

fn load_history() -> Vec<Interval> {
    postcard::from_bytes(HISTORY).unwrap()
}

fn take_integer(bytes: &mut &[u8]) -> u32 {
    u32::from_le_bytes(bytes.split_off(..4).unwrap().try_into().unwrap())
}

fn take_field<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let size = take_integer(bytes) as usize;
    bytes.split_off(..size).unwrap()
}

fn parse_snapshot(snapshot: &[u8]) -> BTreeSet<Row> {
    let (mut frames, mut rows) = (&snapshot[20..], BTreeSet::new());
    loop {
        let table_index = take_integer(&mut frames);
        if table_index == u32::MAX {
            return rows;
        }
        let mut payload = take_field(&mut frames);
        frames = &frames[blake3::OUT_LEN..];
        while !payload.is_empty() {
            let (key, value) = (take_field(&mut payload), take_field(&mut payload));
            rows.insert((table_index, key.to_vec(), value.to_vec()));
        }
    }
}

fn export_rows(machine: &StateMachine) -> BTreeSet<Row> {
    let mut bytes = Vec::new();
    let snapshot = machine.open_snapshot().unwrap();
    snapshot.export_to_writer(&mut bytes).unwrap();
    parse_snapshot(&bytes)
}

fn import_snapshot(path: &Path, snapshot: &[u8]) -> StateMachine {
    let machine = StateMachine::open(path, CACHE_SIZE_BYTES).unwrap();
    machine.import_snapshot(snapshot).unwrap();
    machine
}

/// Writes a database file as release 0.1.0 did.
fn write_format1_file(path: &Path, rows: &BTreeSet<Row>) {
    let database = redb::Database::create(path).unwrap();
    let transaction = database.begin_write().unwrap();
    for (table_index, name) in (0..).zip(TABLE_NAMES.split(' ')) {
        let definition = redb::TableDefinition::<&[u8], &[u8]>::new(name);
        let mut table = transaction.open_table(definition).unwrap();
        for (_, key, value) in rows.iter().filter(|row| row.0 == table_index) {
            table.insert(&key[..], &value[..]).unwrap();
        }
    }
    transaction.commit().unwrap();
}

fn replay_interval(machine: &StateMachine, interval: &Interval) {
    for (bytes, is_ok) in &interval.commands {
        let command = Format1Command::decode_batch(bytes).unwrap().remove(0);
        let replicated = encode_value(&LogCommand::Format1(command));
        let commands = [decode_value(&replicated).unwrap()];
        let outcomes = machine.apply_batch(&commands, RAFT_METADATA, Durability::Deferred);
        let outcome = outcomes.unwrap().remove(0);
        assert_eq!(
            outcome.is_ok(),
            *is_ok,
            "commands={commands:?} outcome={outcome:?}"
        );
    }
}

#[track_caller]
fn assert_same_rows(actual: &StateMachine, expected: &StateMachine) {
    assert_eq!(actual.get_position(), expected.get_position());
    assert_eq!(actual.get_map(), expected.get_map());
    let (actual, expected) = (export_rows(actual), export_rows(expected));
    let unexpected_rows: Vec<_> = actual.difference(&expected).take(3).collect();
    let missing_rows: Vec<_> = expected.difference(&actual).take(3).collect();
    assert!(
        actual == expected,
        "unexpected_rows={unexpected_rows:02x?} missing_rows={missing_rows:02x?}"
    );
}

#[test]
fn history_has_rows_of_every_table() {
    let rows = load_history()
        .into_iter()
        .flat_map(|step| parse_snapshot(&step.snapshot));
    let table_indexes: BTreeSet<_> = rows.map(|row| row.0).collect();
    assert_eq!(table_indexes.len(), TABLE_NAMES.split(' ').count());
}

#[test]
fn replicas_that_are_upgraded_at_different_positions_agree() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |index: usize| directory.path().join(index.to_string());
    let mut replicas = vec![StateMachine::open(&get_path(0), CACHE_SIZE_BYTES).unwrap()];
    for interval in load_history() {
        let upgraded = import_snapshot(&get_path(replicas.len()), &interval.snapshot);
        for replica in &replicas {
            replay_interval(replica, &interval);
            assert_same_rows(replica, &upgraded);
        }
        replicas.push(upgraded);
    }
}

/// Before the rename, a crash leaves the old file and any part of the new one. After it, the old
/// file is gone and the new one has not been closed.
#[test]
fn file_upgrade_survives_a_crash_at_each_step() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    let snapshot = load_history().pop().unwrap().snapshot;
    let expected = import_snapshot(&get_path("expected"), &snapshot);
    write_format1_file(&get_path("old"), &parse_snapshot(&snapshot));
    let old_file = fs::read(get_path("old")).unwrap();
    let running = StateMachine::open(&get_path("old"), CACHE_SIZE_BYTES).unwrap();
    assert_same_rows(&running, &expected);
    let new_file = fs::read(get_path("old")).unwrap();

    let sizes = [0, 1, 4096, new_file.len() / 2, new_file.len()];
    let before_rename = sizes.map(|size| (&old_file, Some(&new_file[..size])));
    for (state_file, import_file) in before_rename.into_iter().chain([(&new_file, None)]) {
        fs::write(get_path("state"), state_file).unwrap();
        if let Some(bytes) = import_file {
            fs::write(get_path("state.import"), bytes).unwrap();
        }
        let machine = StateMachine::open(&get_path("state"), CACHE_SIZE_BYTES).unwrap();
        assert_same_rows(&machine, &expected);
        assert_eq!(machine.get_raft_metadata().unwrap().unwrap(), RAFT_METADATA);
        assert!(!get_path("state.import").exists());
    }
}

#[test]
fn failed_file_upgrade_names_the_table_and_keeps_the_old_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    let mut rows = parse_snapshot(&load_history().pop().unwrap().snapshot);
    rows.insert((13, vec![0], vec![0xff]));
    write_format1_file(&path, &rows);
    for _ in 0..2 {
        let error = StateMachine::open(&path, CACHE_SIZE_BYTES).err().unwrap();
        assert!(
            matches!(
                error,
                StateError::Corrupt {
                    table: "SEGMENTS",
                    ..
                }
            ),
            "error={error}"
        );
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}
