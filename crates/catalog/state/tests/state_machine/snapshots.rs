//! Persistence, snapshots and determinism.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_controller::plan_command;
use coravel_catalog_state::{
    Durability, InternalCommand, LogCommand, StateError, StateHash, StateMachine,
};
use coravel_fuzzing::generate_mutants;
use coravel_protocol::command::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

#[test]
fn crash_keeps_the_last_durable_batch_with_its_raft_metadata() {
    let mut harness = Harness::new();
    harness.put_object("durable");
    harness
        .machine
        .apply_batch(&[], b"flushed", Durability::Immediate)
        .unwrap();
    let position = harness.machine.get_position();
    harness.put_object("deferred");
    std::fs::copy(harness.get_path("catalog"), harness.get_path("crashed")).unwrap();
    harness.catalog.machine =
        StateMachine::open(&harness.get_path("crashed"), CACHE_SIZE_BYTES).unwrap();
    assert_eq!(
        harness.machine.get_raft_metadata().unwrap().unwrap(),
        b"flushed"
    );
    assert_eq!(harness.machine.get_position(), position);
    assert!(harness.lookup_object("durable").is_ok());
    assert_eq!(harness.lookup_object("deferred"), Err(Refusal::NoSuchKey));
}

#[test]
fn map_survives_reopening_after_many_changes() {
    let mut harness = Harness::new();
    for node in (3..150).map(|index| build_node_id(index % 6, index)) {
        harness.register_node(node, build_registration(node));
    }
    let map = harness.machine.get_map();
    harness.reopen_database();
    assert_eq!(harness.machine.get_map(), map);
}

#[test]
fn snapshot_is_isolated_and_its_import_is_durable() {
    let mut source = Harness::new();
    let object = source.put_object("a");
    let (snapshot, map) = (
        source.machine.open_snapshot().unwrap(),
        source.machine.get_map(),
    );
    source.put_object("a");
    let mut bytes = Vec::new();
    snapshot.export_to_writer(&mut bytes).unwrap();

    let mut target = Harness::with_size(1, 1);
    target.put_object("replaced");
    target.machine.import_snapshot(bytes.as_slice()).unwrap();
    target.reopen_database();
    assert_eq!(target.machine.get_position(), snapshot.get_position());
    assert_eq!(target.machine.get_map(), map);
    assert_eq!(target.lookup_object("a"), Ok(object.manifest));
    assert_eq!(target.lookup_object("replaced"), Err(Refusal::NoSuchKey));
    assert_eq!(target.export_snapshot(), bytes);
}

#[test]
fn damaged_or_fuzzed_snapshot_changes_nothing() {
    let mut harness = Harness::with_size(1, 1);
    let snapshot = harness.export_snapshot();
    harness.put_object("a");
    let expected = harness.export_snapshot();
    for offset in (0..snapshot.len()).step_by(41).chain([snapshot.len() - 1]) {
        let mut flipped = snapshot.clone();
        flipped[offset] ^= 1;
        for damaged in [&flipped[..], &snapshot[..offset]] {
            let result = harness.machine.import_snapshot(damaged);
            assert!(
                matches!(result, Err(StateError::InvalidSnapshot { .. })),
                "offset={offset}"
            );
        }
    }
    // Bytes after the last frame are not read.
    let mutants = generate_mutants(&snapshot).filter(|mutant| !mutant.starts_with(&snapshot));
    for mutant in mutants {
        assert!(harness.machine.import_snapshot(&mutant[..]).is_err());
    }
    assert!(!harness.get_path("catalog.import").exists());
    harness.reopen_database();
    assert_eq!(harness.export_snapshot(), expected);
}

#[test]
fn other_format_versions_are_refused() {
    let harness = Harness::with_size(1, 1);
    let mut snapshot = harness.export_snapshot();
    snapshot[16] = 3;
    let result = harness.machine.import_snapshot(snapshot.as_slice());
    assert!(matches!(result, Err(StateError::FormatVersion(3))));

    let path = harness.get_path("newer");
    let database = redb::Database::create(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    let table = redb::TableDefinition::<&[u8], &[u8]>::new("META");
    transaction
        .open_table(table)
        .unwrap()
        .insert(&[0][..], &[3][..])
        .unwrap();
    transaction.commit().unwrap();
    drop(database);
    let result = StateMachine::open(&path, CACHE_SIZE_BYTES);
    assert!(matches!(result, Err(StateError::FormatVersion(3))));
}

#[test]
fn state_does_not_depend_on_batch_boundaries() {
    let export_after_batches = |batch_size: usize| {
        let mut harness = Harness::new();
        let leader = Harness::new();
        let mut start = harness.machine.get_position();
        let mut commands = Vec::new();
        for number in 0..40 {
            let object = harness.build_object(&[number % GROUP_COUNT]);
            let put = build_put(&(number % 3).to_string(), &object, Precondition::None);
            let node = build_node_id(0, number.into());
            let register = Command::RegisterNode(Box::new(build_registration(node)));
            let caller = coravel_types::Identity::Node(node);
            let plan = plan_command(&leader.machine, caller, &register, &Default::default());
            let mutation = LogCommand::Client {
                caller: CALLER,
                command: harness.writer.build_mutation(start, put),
                unix_ms: 1,
            };
            let change = plan.unwrap().unwrap().map(|command| LogCommand::Internal {
                command,
                unix_ms: 1,
            });
            let entry = Vec::from_iter([mutation].into_iter().chain(change));
            let outcomes = leader
                .machine
                .apply_batch(&entry, b"", Durability::Deferred);
            assert!(outcomes.unwrap().iter().skip(1).all(Result::is_ok));
            commands.extend(entry);
            start.index.0 += 1;
        }
        for batch in commands.chunks(batch_size) {
            harness
                .machine
                .apply_batch(batch, b"", Durability::Deferred)
                .unwrap();
        }
        harness.export_snapshot()
    };
    assert_eq!(export_after_batches(1), export_after_batches(33));
}

/// Returns overwrites, deletions, refused mutations and cleanups, which `harness` has applied singly,
/// each with its outcome and state hash.
fn apply_random_commands(
    harness: &mut Harness,
    random: &mut StdRng,
) -> Vec<(LogCommand, Outcome, StateHash)> {
    let apply_command = |unix_ms| {
        let key = random.random_range(0..12).to_string();
        let start = harness.machine.get_position();
        let object = harness.build_object(&[random.random_range(0..GROUP_COUNT)]);
        let mut build_mutation = |operation| LogCommand::Client {
            caller: CALLER,
            command: harness.writer.build_mutation(start, operation),
            unix_ms,
        };
        let build_cleanup = |command| LogCommand::Internal { command, unix_ms };
        let through_unix_ms = unix_ms - 10;
        let command = match random.random_range(0..10) {
            0..4 => build_mutation(build_put(&key, &object, Precondition::None)),
            4..6 => build_mutation(build_put(&key, &object, Precondition::Absent)),
            6..8 => build_mutation(build_delete(&key, Precondition::None)),
            8 => build_cleanup(InternalCommand::EndGracePeriods { through_unix_ms }),
            _ => build_cleanup(InternalCommand::Trim { through_unix_ms }),
        };
        let (machine, batch) = (&harness.machine, std::slice::from_ref(&command));
        let outcomes = machine.apply_batch(batch, b"", Durability::Deferred);
        machine.flush_buffer(Durability::Deferred).unwrap();
        let outcome = outcomes.unwrap().remove(0);
        (command, outcome, machine.get_state_hash().1)
    };
    Vec::from_iter((1_000_000..1_000_400).map(apply_command))
}

#[test]
fn state_does_not_depend_on_concurrent_flushes_or_restarts() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut expected, mut actual) = (Harness::new(), Harness::new());
    let initial_snapshot = expected.export_snapshot();
    let steps = apply_random_commands(&mut expected, &mut random);
    assert!(steps.iter().any(|(_, outcome, _)| outcome.is_err()));
    for max_batch_size in [1, 7, 60] {
        let machine = &actual.machine;
        machine.import_snapshot(&initial_snapshot[..]).unwrap();
        for steps in steps.chunks(150) {
            actual.reopen_database();
            let machine = &actual.machine;
            for batch in steps.chunks(random.random_range(1..=max_batch_size)) {
                let commands = Vec::from_iter(batch.iter().map(|step| step.0.clone()));
                let durability =
                    [Durability::Deferred, Durability::Immediate][random.random_range(0..2)];
                let flushes = random.random_bool(0.3);
                let outcomes = std::thread::scope(|scope| {
                    scope.spawn(|| flushes.then(|| machine.flush_buffer(durability).unwrap()));
                    machine.apply_batch(&commands, b"", Durability::Deferred)
                });
                let expected_outcomes = batch.iter().map(|step| step.1.clone());
                assert_eq!(outcomes.unwrap(), Vec::from_iter(expected_outcomes));
                assert_eq!(machine.get_state_hash().1, batch.last().unwrap().2);
                while machine.scrub_next_rows().unwrap().is_continue() {}
            }
        }
        assert_eq!(actual.list_index(3), expected.list_index(3));
        assert_eq!(actual.export_snapshot(), expected.export_snapshot());
    }
}

#[test]
fn deferred_batches_reuse_their_pages() {
    let mut harness = Harness::new();
    for _ in 0..2000 {
        harness.put_object("a");
        harness.machine.flush_buffer(Durability::Deferred).unwrap();
    }
    // Without reuse, each flush would add about ten pages of 4 KiB.
    let size = std::fs::metadata(harness.get_path("catalog"))
        .unwrap()
        .len();
    assert!(size < 8 << 20, "size={size}");
}
