//! Deletions and overwrites of more segments than one command supersedes (I15, I17).

use crate::fixture::*;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_catalog_controller::MonitorConfig;
use coravel_catalog_state::{DiscardList, InternalCommand, Limits};
use coravel_protocol::command::*;
use coravel_protocol::query::{GetVerdicts, Verdict};
use coravel_types::*;

const MAX_SUPERSEDED_COUNT: usize = 4096;
const OBJECT_COUNT: usize = 20;
const SEGMENTS_PER_OBJECT: usize = 600;

fn create_leader(level: FeatureLevel) -> Leader {
    let leader = Leader::new();
    let command = InternalCommand::RaiseFeatureLevel(level);
    leader.harness.apply_internal(command).unwrap();
    leader
}

/// Writes `OBJECT_COUNT` objects, deletes them with one command, and returns their segments.
fn delete_large_objects(leader: &mut Leader) -> Vec<SegmentId> {
    let keys = Vec::from_iter((0..OBJECT_COUNT).map(|index| format!("scan{index}")));
    let mut segments = Vec::new();
    for key in &keys {
        let object = leader.put_segments(key, &[0; SEGMENTS_PER_OBJECT]);
        segments.extend(list_segments(&object.manifest));
    }
    let deletion = Operation::DeleteObjects {
        bucket: BUCKET.into(),
        keys: keys.clone(),
        precondition: Precondition::None,
    };
    leader.harness.mutate_now(deletion).unwrap();
    for key in &keys {
        assert_eq!(leader.harness.lookup_object(key), Err(Refusal::NoSuchKey));
    }
    segments
}

fn count_verdicts(leader: &Leader, segments: &[SegmentId], expected: Verdict) -> usize {
    let segments = segments.to_vec();
    let verdicts = leader.harness.run_query(CALLER, GetVerdicts { segments });
    verdicts
        .unwrap()
        .iter()
        .filter(|&&verdict| verdict == expected)
        .count()
}

#[test]
fn deletion_of_many_objects_supersedes_a_bounded_number_of_segments() {
    let mut leader = create_leader(FeatureLevel::STRICT_RECOVERY);
    let segments = delete_large_objects(&mut leader);
    let first_count = count_verdicts(&leader, &segments, Verdict::Retained);
    assert!(
        first_count <= MAX_SUPERSEDED_COUNT,
        "first_count={first_count}"
    );

    let command = InternalCommand::SupersedeQueuedSegments;
    leader.harness.apply_internal(command).unwrap();
    assert_eq!(
        count_verdicts(&leader, &segments, Verdict::Retained),
        first_count + Limits::CURRENT.cleanup_batch_size
    );

    let backup = leader.harness.export_snapshot();
    leader.harness.restore_backup(&backup, 7);
    leader.start_new_term();
    (0..4).for_each(|_| leader.apply_due_commands());
    assert_eq!(
        count_verdicts(&leader, &segments, Verdict::Retained),
        segments.len()
    );
    assert_eq!(leader.get_status().segment_count, 1);
    leader.harness.lookup_object("a").unwrap();

    leader.advance_time(MonitorConfig::default().grace_period);
    (0..3).for_each(|_| leader.apply_due_commands());
    assert_eq!(
        count_verdicts(&leader, &segments, Verdict::Dead),
        segments.len()
    );
}

#[test]
fn deletion_queues_no_segment_at_feature_level_4() {
    let mut leader = create_leader(FeatureLevel::STRICT_ORDERING);
    let segments = delete_large_objects(&mut leader);
    assert_eq!(
        count_verdicts(&leader, &segments, Verdict::Retained),
        segments.len()
    );
}

#[test]
fn queued_segments_name_no_object_after_an_overwrite_or_the_deletion_of_their_bucket() {
    let mut leader = create_leader(FeatureLevel::STRICT_RECOVERY);
    leader
        .harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    leader.put_segments("scan", &[0; MAX_SUPERSEDED_COUNT + 1]);
    leader.put_segments("scan", &[1]);
    leader.start_new_term();
    leader.stop_nodes(&leader.list_owners(0, &[0, 1, 2]));
    assert_eq!(
        leader.get_status().segment_count as usize,
        MAX_SUPERSEDED_COUNT + 2
    );
    assert_eq!(leader.list_affected_keys().0, [""; 0]);

    let bucket = BUCKET.into();
    for operation in [
        build_delete("scan", Precondition::None),
        Operation::DeleteBucket { bucket },
    ] {
        leader.harness.mutate_now(operation).unwrap();
    }
    assert_eq!(leader.list_affected_keys().0, [""; 0]);
    (0..2).for_each(|_| leader.apply_due_commands());
    let status = leader.get_status();
    assert_eq!((status.segment_count, status.readable), (0, true));
}

#[test]
fn queued_segments_of_an_aborted_upload_survive_a_later_rollback_report() {
    for (has_report, expected) in [(false, Verdict::Dead), (true, Verdict::Unknown)] {
        let mut leader = create_leader(FeatureLevel::STRICT_RECOVERY);
        let segments = abort_large_upload(&mut leader, |_| {});
        let report = has_report.then_some(InternalCommand::RecordRollback(GATEWAY));
        for command in [InternalCommand::SupersedeQueuedSegments]
            .into_iter()
            .chain(report)
        {
            leader.harness.apply_internal(command).unwrap();
        }
        leader.apply_due_commands();
        leader.advance_time(MonitorConfig::default().grace_period);
        (0..2).for_each(|_| leader.apply_due_commands());
        assert_eq!(count_verdicts(&leader, &segments, expected), segments.len());
    }
}

#[test]
fn leader_can_count_the_segments_that_a_deletion_or_an_abort_will_discard() {
    let (mut leader, upload) = (Leader::new(), UploadId([1; 16]));
    leader.put_segments("scan", &[0; 600]);
    let harness = &mut leader.harness;
    let part = (1, harness.build_object(&[0; 70]));
    for operation in [
        build_create_upload("scan", upload),
        build_put_part("scan", upload, &part),
    ] {
        harness.mutate_now(operation).unwrap();
    }
    let name = build_name("scan");
    let counts = [
        build_delete("scan", Precondition::None),
        build_delete("absent", Precondition::None),
        Operation::AbortUpload { name, upload },
    ]
    .map(|operation| {
        let (machine, list) = (
            &harness.catalog.machine,
            DiscardList::for_operation(&operation),
        );
        machine
            .count_discarded_segments(GATEWAY.hospital, &list.unwrap())
            .unwrap()
    });
    assert_eq!(counts, [600, 0, 70]);
}

/// Returns the segments, which are queued.
fn abort_large_upload(leader: &mut Leader, before_abort: fn(&mut Harness)) -> Vec<SegmentId> {
    let (harness, upload) = (&mut leader.harness, UploadId([1; 16]));
    let part = (1, harness.build_object(&[0; MAX_SUPERSEDED_COUNT + 1]));
    for operation in [
        build_create_upload("scan", upload),
        build_put_part("scan", upload, &part),
    ] {
        harness.mutate_now(operation).unwrap();
    }
    before_abort(harness);
    let name = build_name("scan");
    harness
        .mutate_now(Operation::AbortUpload { name, upload })
        .unwrap();
    let segments = Vec::from_iter(list_segments(&part.1.manifest));
    assert_eq!(count_verdicts(leader, &segments, Verdict::Retained), 0);
    segments
}

#[test]
fn queued_segments_of_an_upload_are_kept_only_if_its_abort_follows_a_restore_or_a_rollback() {
    let restore_catalog = |harness: &mut Harness| {
        harness.restore_backup(&harness.export_snapshot(), 7);
        harness.rotate_lease();
    };
    let report_rollback = |harness: &mut Harness| {
        harness
            .apply_internal(InternalCommand::RecordRollback(GATEWAY))
            .unwrap();
    };
    let cases: [(fn(&mut Harness), _); 3] = [
        (|_| {}, Verdict::Dead),
        (restore_catalog, Verdict::Unknown),
        (report_rollback, Verdict::Unknown),
    ];
    for (before_abort, expected) in cases {
        let mut leader = create_leader(FeatureLevel::STRICT_RECOVERY);
        let segments = abort_large_upload(&mut leader, before_abort);
        let backup = leader.harness.export_snapshot();
        leader.harness.restore_backup(&backup, 8);
        leader.start_new_term();
        (0..2).for_each(|_| leader.apply_due_commands());
        leader.advance_time(MonitorConfig::default().grace_period);
        (0..2).for_each(|_| leader.apply_due_commands());
        assert_eq!(count_verdicts(&leader, &segments, expected), segments.len());
    }
}

/// Completes the upload `scan` with its first part. Returns the segments of the object, which are
/// in group 1, and those of the omitted part, which are in group 0.
fn complete_without_large_part(leader: &mut Leader) -> [Vec<SegmentId>; 2] {
    let (harness, upload) = (&mut leader.harness, UploadId([1; 16]));
    let kept = (1, harness.build_object(&[1; MAX_SUPERSEDED_COUNT + 1]));
    let omitted = (2, harness.build_object(&[0; MAX_SUPERSEDED_COUNT + 1]));
    let tail = harness.build_object(&[1]);
    for operation in [
        build_delete("a", Precondition::None),
        build_create_upload("scan", upload),
        build_put_part("scan", upload, &kept),
        build_put_part("scan", upload, &omitted),
        build_complete("scan", upload, std::slice::from_ref(&kept), &tail),
    ] {
        harness.mutate_now(operation).unwrap();
    }
    [kept, omitted].map(|(_, part)| Vec::from_iter(list_segments(&part.manifest)))
}

#[test]
fn completion_queues_its_omitted_parts_from_feature_level_6() {
    for (level, expected) in [
        (FeatureLevel::STRICT_RECOVERY, MAX_SUPERSEDED_COUNT + 1),
        (FeatureLevel::STRICT_RESTORE, 0),
    ] {
        let mut leader = create_leader(level);
        let [kept, omitted] = complete_without_large_part(&mut leader);
        assert_eq!(
            count_verdicts(&leader, &omitted, Verdict::Retained),
            expected
        );
        (0..2).for_each(|_| leader.apply_due_commands());
        assert_eq!(
            count_verdicts(&leader, &omitted, Verdict::Retained),
            omitted.len()
        );
        assert_eq!(leader.get_status().segment_count as usize, kept.len() + 1);
        leader.harness.lookup_object("scan").unwrap();
    }
}

#[test]
fn queued_parts_neither_name_the_completed_object_nor_collide_with_its_deletion() {
    let mut leader = create_leader(FeatureLevel::STRICT_RESTORE);
    let segments = complete_without_large_part(&mut leader).concat();
    leader.start_new_term();
    leader.stop_nodes(&leader.list_owners(0, &[0, 1, 2]));
    assert_eq!(leader.list_affected_keys().0, [""; 0]);

    let deletion = build_delete("scan", Precondition::None);
    leader.harness.mutate_now(deletion).unwrap();
    for _ in 0..3 {
        assert_eq!(leader.list_affected_keys().0, [""; 0]);
        leader.apply_due_commands();
    }
    assert_eq!(
        count_verdicts(&leader, &segments, Verdict::Retained),
        segments.len()
    );
    assert_eq!(leader.get_status().segment_count, 0);
}
