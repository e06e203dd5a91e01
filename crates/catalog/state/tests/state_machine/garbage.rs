//! Verdicts, the group index and restores (I13).

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::VersionHarness;
use coravel_catalog_state::{Durability, InternalCommand};
use coravel_protocol::command::*;
use coravel_protocol::query::*;
use coravel_types::*;

#[test]
fn superseded_segment_is_retained_then_dead_for_good() {
    let mut harness = Harness::new();
    let segment = get_first_segment(&harness.put_object("a"));
    assert!(matches!(harness.get_verdict(segment), Verdict::Live(_)));
    harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    harness.rotate_lease();
    harness.end_grace_periods(harness.unix_ms - 1);
    harness.trim_tables();
    assert_eq!(
        (harness.get_verdict(segment), harness.list_index(1)),
        (Verdict::Retained, vec![])
    );
    harness.end_grace_periods(harness.unix_ms);
    assert_eq!(harness.get_verdict(segment), Verdict::Dead);
    assert_eq!(harness.list_index(1), [IndexEntry::Dead(segment)]);
    harness.rotate_lease();
    harness.trim_tables();
    assert_eq!(
        (harness.get_verdict(segment), harness.list_index(1)),
        (Verdict::Dead, vec![])
    );
}

#[test]
fn uncommitted_segment_is_dead_only_after_its_lease_closes() {
    let mut harness = Harness::new();
    let object = harness.build_object(&[0]);
    let segment = get_first_segment(&object);
    let expire_lease = |harness: &Harness, renewed_at| {
        let command = InternalCommand::ExpireLeases(vec![(segment.lease, renewed_at)]);
        harness.apply_internal(command).unwrap();
    };
    let opened_at = harness.machine.get_position().index;
    harness
        .apply_client(CALLER, harness.writer.build_renewal())
        .unwrap();
    expire_lease(&harness, opened_at);
    assert_eq!(harness.get_verdict(segment), Verdict::Retained);
    expire_lease(&harness, harness.machine.get_position().index);
    assert_eq!(harness.get_verdict(segment), Verdict::Dead);
    let put = build_put("a", &object, Precondition::None);
    assert_eq!(harness.mutate_now(put), Err(Refusal::LeaseClosed));
    let lease = LeaseId([9; 16]);
    assert_eq!(
        harness.get_verdict(SegmentId { lease, ..segment }),
        Verdict::Unknown
    );
}

#[test]
fn deleted_segment_from_before_a_restore_or_rollback_stays_dead() {
    for is_restored in [true, false] {
        let mut harness = Harness::with_level(FeatureLevel::STRICT_RESTORE);
        let segment = get_first_segment(&harness.put_object("a"));
        if is_restored {
            harness.restore_backup(&harness.export_snapshot(), 7)
        } else {
            harness
                .apply_internal(InternalCommand::RecordRollback(GATEWAY))
                .unwrap()
        }
        delete_and_trim_object(&mut harness, "a");
        assert_eq!(harness.get_verdict(segment), Verdict::Dead);
    }
}

#[test]
fn segment_that_was_trimmed_before_a_restore_or_rollback_stays_dead() {
    for is_restored in [true, false] {
        let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
        let [trimmed, live] = ["a", "b"].map(|key| catalog.put_segments(key, 1)[0]);
        catalog.delete_key("a");
        let harness = &mut catalog.harness;
        harness.end_grace_periods(u64::MAX);
        harness.rotate_lease();
        harness.trim_tables();
        assert!(!harness.list_index(10).contains(&IndexEntry::Dead(trimmed)));
        let lost = get_first_segment(&harness.build_object(&[0]));
        if is_restored {
            harness.restore_backup(&harness.export_snapshot(), 7);
        } else {
            let report = InternalCommand::RecordRollback(GATEWAY);
            harness.apply_internal(report).unwrap();
            harness.rotate_lease();
        }
        assert_eq!(harness.get_verdict(trimmed), Verdict::Dead);
        assert_eq!(harness.get_verdict(lost), Verdict::Unknown);
        assert!(matches!(harness.get_verdict(live), Verdict::Live(_)));
    }
}

fn delete_and_trim_object(harness: &mut Harness, key: &str) {
    harness.rotate_lease();
    harness
        .mutate_now(build_delete(key, Precondition::None))
        .unwrap();
    harness.end_grace_periods(u64::MAX);
    harness.rotate_lease();
    harness.trim_tables();
    assert_eq!(harness.list_index(10), []);
}

#[test]
fn restore_keeps_the_segments_of_the_lost_history() {
    let mut harness = Harness::new();
    let saved = harness.put_object("saved");
    let backup = harness.export_snapshot();
    let mut lost_objects = vec![harness.put_object("under a saved lease")];
    harness.rotate_lease();
    lost_objects.push(harness.put_object("under a lost lease"));
    let old_position = harness.machine.get_position();
    harness.restore_backup(&backup, 7);

    let outcome = harness.apply_client(CALLER, harness.writer.build_renewal());
    assert_eq!(outcome, Err(Refusal::WrongIncarnation));
    harness.rotate_lease();
    let outcome = harness.mutate_from(old_position, build_delete("saved", Precondition::None));
    assert_eq!(outcome, Err(Refusal::WrongIncarnation));
    for object in &lost_objects {
        assert_eq!(
            harness.get_verdict(get_first_segment(object)),
            Verdict::Unknown
        );
    }
    assert_eq!(harness.lookup_object("saved"), Ok(saved.manifest));
    let map = harness.machine.get_map();
    assert_eq!(map.version.incarnation, CatalogIncarnation(7));
    assert!(
        map.groups
            .iter()
            .flatten()
            .all(|item| item.epoch == map.version.index)
    );
    let query = ListGroupChanges {
        incarnation: old_position.incarnation,
        cursors: vec![(GroupId(0), IndexCursor::default())],
        max_count: 10,
    };
    let changes = harness
        .run_query(Identity::Node(build_node_id(0, 0)), query)
        .unwrap();
    assert_eq!(changes.pages, []);
}

#[test]
fn cursor_resumes_inside_a_command_and_covers_only_listed_entries() {
    let mut harness = Harness::new();
    let object = harness.build_object(&[0, 0, 0]);
    harness
        .mutate_now(build_put("a", &object, Precondition::None))
        .unwrap();
    let committed_at = harness.machine.get_position().index;
    let read_page = |cursor| {
        harness
            .list_changes(vec![(GroupId(0), cursor)], 2)
            .pages
            .pop()
    };
    let first = read_page(IndexCursor::default()).unwrap();
    assert_eq!(
        (first.entries.len(), first.is_truncated, first.live_count),
        (2, true, 3)
    );
    assert!(first.next_cursor.complete_through < committed_at);
    let second = read_page(first.next_cursor).unwrap();
    assert_eq!((second.entries.len(), second.is_truncated), (1, false));
    assert_eq!(second.next_cursor.complete_through, committed_at);
    assert_eq!(read_page(second.next_cursor), None);
}

#[test]
fn cleanup_returns_the_state_to_its_earlier_size() {
    let mut harness = Harness::new();
    let initial_size = harness.export_snapshot().len();
    for key in (0..300).map(|number| number.to_string()) {
        harness.put_object(&key);
        harness.put_object(&key);
        harness
            .mutate_now(build_delete(&key, Precondition::None))
            .unwrap();
    }
    harness.end_grace_periods(u64::MAX);
    assert!(
        harness.list_index(100).len() < 600,
        "one command's work is bounded"
    );
    harness.end_grace_periods(u64::MAX);
    assert_eq!(harness.list_index(100).len(), 600);
    harness.rotate_lease();
    harness.trim_tables();
    harness.trim_tables();
    // One closed lease and one group summary remain.
    assert!(harness.export_snapshot().len() < initial_size + 200);
}

#[test]
fn command_with_an_earlier_time_does_not_shorten_the_grace_period() {
    let mut harness = Harness::new();
    let segment = get_first_segment(&harness.put_object("a"));
    let unix_ms = harness.unix_ms;
    harness.restore_backup(&harness.export_snapshot(), 7);
    harness.catalog.unix_ms = 0;
    harness.writer = harness.catalog.open_lease(GATEWAY);
    harness.put_object("a");
    harness.end_grace_periods(unix_ms - 1);
    assert_eq!(harness.get_verdict(segment), Verdict::Retained);
    assert_eq!(harness.machine.get_unix_ms(), Some(unix_ms));
}

#[test]
fn abandoned_segment_is_dead_and_never_commits_and_a_committed_one_stays() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    let committed = get_first_segment(&harness.put_object("committed"));
    let object = harness.build_object(&[0]);
    let abandoned = get_first_segment(&object);
    let running = get_first_segment(&harness.build_object(&[0]));
    let build_command = |segments: &[SegmentId]| Command::AbandonSegments {
        lease: abandoned.lease,
        segments: segments.iter().map(|id| (id.group, id.counter)).collect(),
    };
    let other_gateway = Identity::Gateway(GatewayId {
        index: 9,
        ..GATEWAY
    });
    let outcome = harness.apply_client(other_gateway, build_command(&[running]));
    assert!(matches!(outcome, Err(Refusal::PermissionDenied { .. })));
    let unplaced = SegmentId {
        group: GroupId(u16::MAX),
        ..running
    };
    let outcome = harness.apply_client(CALLER, build_command(&[running, unplaced]));
    assert_invalid(outcome, "group must be below");

    for _ in 0..2 {
        let command = build_command(&[committed, abandoned]);
        harness.apply_client(CALLER, command).unwrap();
    }
    harness.trim_tables();
    assert!(matches!(harness.get_verdict(committed), Verdict::Live(_)));
    assert_eq!(harness.get_verdict(running), Verdict::Retained);
    assert_eq!(harness.get_verdict(abandoned), Verdict::Dead);
    assert!(harness.list_index(9).contains(&IndexEntry::Dead(abandoned)));
    let put = build_put("a", &object, Precondition::None);
    assert_invalid(harness.mutate_now(put), "already been committed");

    harness.rotate_lease();
    harness.trim_tables();
    assert_eq!(harness.get_verdict(abandoned), Verdict::Dead);
    assert!(!harness.list_index(9).contains(&IndexEntry::Dead(abandoned)));
}

#[test]
fn freed_bytes_are_the_distance_from_the_peak_and_survive_a_restart() {
    let mut harness = Harness::new();
    let keys = Vec::from_iter((0..20).map(|number| format!("{number:01000}")));
    let put_objects =
        |harness: &mut Harness| keys.iter().for_each(|key| drop(harness.put_object(key)));
    put_objects(&mut harness);
    assert_eq!(harness.machine.get_freed_bytes(), 0);
    for key in &keys {
        harness
            .mutate_now(build_delete(key, Precondition::None))
            .unwrap();
    }
    harness.rotate_lease();
    harness.trim_tables();
    let freed_bytes = harness.machine.get_freed_bytes();
    assert!(freed_bytes > 20_000, "{freed_bytes}");
    let checkpoint = harness.machine.apply_batch(&[], &[], Durability::Immediate);
    checkpoint.unwrap();
    let freed_bytes = harness.machine.get_freed_bytes();
    harness.reopen_database();
    assert_eq!(harness.machine.get_freed_bytes(), freed_bytes);
    put_objects(&mut harness);
    assert_eq!(harness.machine.get_freed_bytes(), 0);
}

#[test]
fn deletion_of_long_keys_frees_their_rows() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    let keys = Vec::from_iter((0..20).map(|number| format!("{number:01000}")));
    keys.iter().for_each(|key| drop(harness.put_object(key)));
    for key in &keys {
        harness
            .mutate_now(build_delete(key, Precondition::None))
            .unwrap();
    }
    let freed_bytes = harness.machine.get_freed_bytes();
    assert!(freed_bytes > 20_000, "freed_bytes={freed_bytes}");
}

#[test]
fn deletion_overtakes_an_older_write_with_either_form_of_its_marker() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_ORDERING);
    let delete_keys = |harness: &mut Harness, keys: [&str; 2]| {
        let start = harness.machine.get_position();
        for key in keys {
            harness
                .mutate_now(build_delete(key, Precondition::None))
                .unwrap();
        }
        start
    };
    let first_start = delete_keys(&mut harness, ["level 4", "both"]);
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY);
    harness.apply_internal(command).unwrap();
    let second_start = delete_keys(&mut harness, ["level 5", "both"]);
    for (key, start, expected) in [
        ("level 4", first_start, false),
        ("level 5", second_start, false),
        ("both", second_start, false),
        ("neither", first_start, true),
    ] {
        let put = build_put(key, &harness.build_object(&[0]), Precondition::None);
        harness.mutate_from(start, put).unwrap();
        assert_eq!(harness.lookup_object(key).is_ok(), expected, "key={key}");
    }
}
