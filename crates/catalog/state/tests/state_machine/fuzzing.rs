//! Mutated messages. A command that panics or fails would stop every replica at the same entry.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::InternalCommand;
use coravel_fuzzing::generate_values;
use coravel_protocol::command::*;
use coravel_protocol::query::*;
use coravel_types::*;
use std::time::Instant;

const UPLOAD: UploadId = UploadId([1; 16]);

type Part = (u16, StoredManifest);

/// Returns a cluster with an object and an upload, and the upload's part.
fn create_harness() -> (Harness, Part) {
    let mut harness = Harness::new();
    harness.put_object("a/b");
    let part = (1, harness.build_object(&[1, 2]));
    harness
        .mutate_now(build_create_upload("c", UPLOAD))
        .unwrap();
    harness
        .mutate_now(build_put_part("c", UPLOAD, &part))
        .unwrap();
    (harness, part)
}

/// Reads every record that refers to another, and then collects all garbage.
fn check_references(harness: &mut Harness) {
    let live_count = harness
        .list_index(100)
        .iter()
        .filter(|entry| matches!(entry, IndexEntry::Live(_)))
        .count();
    let (machine, now) = (&harness.machine, Instant::now());
    let mut monitor = Monitor::new(MonitorConfig::default(), machine, now).unwrap();
    let status = compute_status(&mut monitor, machine, now);
    assert_eq!(status.segment_count, live_count as u64);
    let through_unix_ms = harness.unix_ms;
    harness
        .apply_internal(InternalCommand::AbortUploads { through_unix_ms })
        .unwrap();
    harness.end_grace_periods(through_unix_ms);
    harness.trim_tables();
    let map = harness.machine.get_map();
    harness.reopen_database();
    assert_eq!(harness.machine.get_map(), map);
}

#[test]
fn fuzzed_mutations_are_applied_or_refused() {
    let operation_builders: [fn(&StoredManifest, Part) -> Operation; _] = [
        |object, _| build_put("a/b", object, Precondition::None),
        |object, _| build_put_part("c", UPLOAD, &(1, object.clone())),
        |object, part| build_complete("c", UPLOAD, &[part], object),
        |_, _| build_delete("a/b", Precondition::None),
        |_, _| build_create_upload("a/b", UPLOAD),
    ];
    for build_operation in operation_builders {
        let (mut harness, part) = create_harness();
        let operation = build_operation(&harness.build_object(&[0]), part);
        let outcomes = generate_values(&operation).map(|mutant| harness.mutate_now(mutant));
        let applied_count = outcomes.filter(Result::is_ok).count();
        assert!(applied_count > 0, "operation={operation:?}");
        let start = harness.machine.get_position();
        for command in generate_values(&harness.writer.build_mutation(start, operation)) {
            harness.apply_client(CALLER, command).ok();
        }
        check_references(&mut harness);
    }
}

#[test]
fn fuzzed_map_commands_keep_each_slot_with_one_operator() {
    let node = build_node_id(0, 0);
    let registration = Command::RegisterNode(Box::new(build_registration(node)));
    let replacement = AdminCommand::ReplaceOperator {
        old: OperatorId(1),
        grant: build_grant(6, 1),
    };
    let revocation = AdminCommand::Revoke(Revocation::Identity(Identity::Node(node)));
    let admin_commands = [replacement, revocation, AdminCommand::DrainNode { node }]
        .map(|command| (Identity::Admin, Command::Administer(command)));
    for (caller, command) in [(Identity::Node(node), registration)]
        .into_iter()
        .chain(admin_commands)
    {
        let (mut harness, _) = create_harness();
        harness.add_operator(6, None, 2);
        for mutant in generate_values(&command) {
            harness.apply_client(caller, mutant).ok();
            let map = harness.machine.get_map();
            for group in &map.groups {
                let operators = group.map(|assignment| Some(assignment.owner.operator));
                assert_eq!(operators, map.membership.slot_operators);
            }
        }
        check_references(&mut harness);
    }
}

#[test]
fn fuzzed_queries_are_answered_or_refused() {
    let (harness, (_, part)) = create_harness();
    let (node, segment) = (
        Identity::Node(build_node_id(0, 0)),
        get_first_segment(&part),
    );
    let range = ListRange {
        prefix: "a".into(),
        delimiter: Some("/".into()),
        start_after: Some("a".into()),
        max_count: 10,
    };
    let cursor = IndexCursor {
        complete_through: CommitIndex(1),
        partial: Some((CommitIndex(2), segment)),
    };
    let queries: [(Identity, Query); _] = [
        (CALLER, build_lookup("a/b").into()),
        (
            CALLER,
            ListObjects {
                bucket: BUCKET.into(),
                range: range.clone(),
            }
            .into(),
        ),
        (
            CALLER,
            ListUploads {
                bucket: BUCKET.into(),
                range,
                after_upload: Some(UPLOAD),
            }
            .into(),
        ),
        (
            CALLER,
            ListParts {
                name: build_name("c"),
                upload: UPLOAD,
                after_part_number: 0,
                max_count: 10,
            }
            .into(),
        ),
        (
            CALLER,
            SampleSegments {
                seed: 1,
                max_count: 2,
            }
            .into(),
        ),
        (
            node,
            GetVerdicts {
                segments: vec![segment],
            }
            .into(),
        ),
        (
            node,
            ListGroupChanges {
                incarnation: harness.machine.get_position().incarnation,
                cursors: vec![(segment.group, cursor)],
                max_count: 1,
            }
            .into(),
        ),
    ];
    for (caller, query) in queries {
        let outcomes = generate_values(&query)
            .map(|mutant| harness.machine.run_query(caller, &mutant).unwrap());
        assert!(
            outcomes.filter(Result::is_ok).count() > 0,
            "query={query:?}"
        );
    }
}

#[test]
fn fuzzed_reports_of_one_node_do_not_give_full_redundancy() {
    let (harness, (_, part)) = create_harness();
    let (machine, node, now) = (&harness.machine, build_node_id(0, 0), Instant::now());
    let mut report = build_report(&machine.get_map(), node, machine.get_position().index);
    report.unrecoverable_segments.push(get_first_segment(&part));
    let mut monitor = Monitor::new(MonitorConfig::default(), machine, now).unwrap();
    let stream = monitor.handle_stream_opened(node, now);
    for mutant in generate_values(&report) {
        monitor.handle_report(machine, node, stream, mutant, now);
        monitor.compute_hints(machine, now);
        monitor
            .poll_commands(machine, now, harness.unix_ms)
            .unwrap();
        assert!(!compute_status(&mut monitor, machine, now).full_redundancy);
    }
}

#[test]
fn fuzzed_map_deltas_apply_wholly_or_not_at_all() {
    let harness = Harness::with_size(2, 2);
    let base = harness.machine.get_map();
    let node = harness.get_owner(0, 0);
    harness
        .apply_admin(AdminCommand::DrainNode { node })
        .unwrap();
    for delta in generate_values(&base.compute_delta(&harness.machine.get_map())) {
        let (mut map, version) = (ClusterMap::clone(&base), delta.version);
        match map.apply_delta(delta) {
            Ok(()) => assert_eq!(map.version, version),
            Err(_) => assert_eq!(map, *base),
        }
    }
}
