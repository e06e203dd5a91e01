//! Multipart uploads.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::*;
use coravel_types::*;
use std::time::{Duration, Instant};

const UPLOAD: UploadId = UploadId([1; 16]);

/// Creates an upload of key "a" with parts 1 to 3, then closes their lease.
fn create_upload() -> (Harness, Vec<(u16, StoredManifest)>) {
    let mut harness = Harness::new();
    harness
        .mutate_now(build_create_upload("a", UPLOAD))
        .unwrap();
    let parts: Vec<_> = (1..=3)
        .map(|number| (number, harness.build_object(&[0, 1])))
        .collect();
    for part in &parts {
        harness
            .mutate_now(build_put_part("a", UPLOAD, part))
            .unwrap();
    }
    harness.rotate_lease();
    (harness, parts)
}

fn complete_upload(harness: &mut Harness, parts: &[(u16, StoredManifest)]) -> Outcome {
    let tail = harness.build_object(&[2]);
    harness.mutate_now(build_complete("a", UPLOAD, parts, &tail))
}

fn build_abort() -> Operation {
    Operation::AbortUpload {
        name: build_name("a"),
        upload: UPLOAD,
    }
}

#[test]
fn completion_keeps_listed_parts_and_is_never_undone() {
    let (mut harness, mut parts) = create_upload();
    let unlisted = parts.remove(1);
    complete_upload(&mut harness, &parts).unwrap();
    let manifest = harness.lookup_object("a").unwrap();
    assert_eq!(manifest.segments.len(), 5);
    assert_eq!(
        harness.get_verdict(get_first_segment(&unlisted.1)),
        Verdict::Retained
    );

    let late_part = (1, harness.build_object(&[0]));
    for operation in [build_abort(), build_put_part("a", UPLOAD, &late_part)] {
        assert_eq!(harness.mutate_now(operation), Err(Refusal::NoSuchUpload));
    }
    assert_eq!(complete_upload(&mut harness, &parts), Ok(()));
    assert_eq!(
        complete_upload(&mut harness, &parts[..1]),
        Err(Refusal::NoSuchUpload)
    );
    harness
        .apply_internal(InternalCommand::AbortUploads {
            through_unix_ms: u64::MAX,
        })
        .unwrap();
    assert_eq!(harness.lookup_object("a"), Ok(manifest));

    let newer = harness.put_object("a");
    assert_eq!(
        complete_upload(&mut harness, &parts),
        Err(Refusal::NoSuchUpload)
    );
    assert_eq!(harness.lookup_object("a"), Ok(newer.manifest));
    assert_eq!(harness.list_index(10).len(), 1);
}

#[test]
fn every_kind_of_abort_supersedes_the_parts() {
    let aborts: [fn(&mut Harness) -> Outcome; 3] = [
        |harness| harness.mutate_now(build_abort()),
        |harness| {
            harness.mutate_now(Operation::DeleteBucket {
                bucket: BUCKET.into(),
            })
        },
        |harness| {
            let through_unix_ms = harness.unix_ms;
            harness.apply_internal(InternalCommand::AbortUploads { through_unix_ms })
        },
    ];
    for abort in aborts {
        let (mut harness, parts) = create_upload();
        let through_unix_ms = harness.unix_ms - 1;
        harness
            .apply_internal(InternalCommand::AbortUploads { through_unix_ms })
            .unwrap();
        assert_eq!(harness.list_index(10).len(), 6);
        abort(&mut harness).unwrap();
        assert!(complete_upload(&mut harness, &parts).is_err());
        assert_eq!(harness.list_index(10), []);
        assert_eq!(
            harness.get_verdict(get_first_segment(&parts[0].1)),
            Verdict::Retained
        );
    }
}

#[test]
fn completion_needs_the_current_parts_with_five_projections_each() {
    let (mut harness, mut parts) = create_upload();
    let start = harness.machine.get_position();
    let mut altered = parts.clone();
    altered[0].1.manifest.segments[0].descriptor.digest_root = Digest([0; 32]);
    assert_invalid(complete_upload(&mut harness, &altered), "does not begin");
    altered = parts.clone();
    altered[1].1.acknowledgements[1].truncate(4);
    let outcome = complete_upload(&mut harness, &altered);
    assert!(matches!(
        outcome,
        Err(Refusal::TooFewAcknowledgements { .. })
    ));

    let [newer, stalled] = [(); 2].map(|()| (2, harness.build_object(&[3])));
    harness
        .mutate_now(build_put_part("a", UPLOAD, &newer))
        .unwrap();
    harness
        .mutate_from(start, build_put_part("a", UPLOAD, &stalled))
        .unwrap();
    assert_eq!(
        complete_upload(&mut harness, &parts),
        Err(Refusal::InvalidPart { part_number: 2 })
    );
    parts[1] = newer;
    complete_upload(&mut harness, &parts).unwrap();
    assert_eq!(harness.list_index(10).len(), 6);
}

#[test]
fn uploads_and_parts_are_listed_in_pages() {
    let (mut harness, parts) = create_upload();
    let expected = [
        ("a", UPLOAD),
        ("a", UploadId([0xff; 16])),
        ("a\0", UploadId([0; 16])),
    ];
    for (key, upload) in &expected[1..] {
        harness
            .mutate_now(build_create_upload(key, *upload))
            .unwrap();
    }
    let mut query = ListUploads {
        bucket: BUCKET.into(),
        range: ListRange {
            max_count: 1,
            ..ListRange::default()
        },
        after_upload: None,
    };
    for (index, (key, upload)) in expected.into_iter().enumerate() {
        let page = harness.run_query(CALLER, query.clone()).unwrap();
        assert_eq!(
            (page.entries[0].key.as_str(), page.entries[0].upload),
            (key, upload)
        );
        assert_eq!(page.is_truncated, index < 2);
        (query.range.start_after, query.after_upload) = (Some(key.into()), Some(upload));
    }
    let query = ListParts {
        name: build_name("a"),
        upload: UPLOAD,
        after_part_number: 1,
        max_count: 1,
    };
    let page = harness.run_query(CALLER, query).unwrap();
    assert_eq!(
        (page.parts, page.is_truncated),
        (vec![(2, parts[1].1.manifest.clone())], true)
    );
}

/// Returns the verdict of a part that precedes a rollback report of `reporter`, after `end_upload`.
fn get_verdict_after_report(reporter: GatewayId, end_upload: impl FnOnce(&mut Harness)) -> Verdict {
    let (mut harness, parts) = create_upload();
    for command in [
        InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY),
        InternalCommand::RecordRollback(reporter),
    ] {
        harness.apply_internal(command).unwrap();
    }
    end_upload(&mut harness);
    harness.end_grace_periods(u64::MAX);
    harness.get_verdict(get_first_segment(&parts[0].1))
}

#[test]
fn abort_after_a_reported_rollback_keeps_the_earlier_parts() {
    let abort_upload = |harness: &mut Harness| {
        harness.mutate_now(build_abort()).unwrap();
    };
    assert_eq!(
        get_verdict_after_report(GATEWAY, abort_upload),
        Verdict::Unknown
    );
}

#[test]
fn rollback_report_keeps_the_parts_that_are_in_their_grace_period() {
    let (mut harness, parts) = create_upload();
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY);
    harness.apply_internal(command).unwrap();
    let overwritten = get_first_segment(&harness.put_object("b"));
    harness.put_object("b");
    harness.mutate_now(build_abort()).unwrap();
    harness
        .apply_internal(InternalCommand::RecordRollback(GATEWAY))
        .unwrap();
    harness.end_grace_periods(u64::MAX);
    assert_eq!(harness.get_verdict(overwritten), Verdict::Dead);
    let verdict = harness.get_verdict(get_first_segment(&parts[0].1));
    assert_eq!(verdict, Verdict::Unknown);
}

#[test]
fn restore_after_a_rollback_report_keeps_the_parts_that_are_in_their_grace_period() {
    let (mut harness, parts) = create_upload();
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RESTORE);
    harness.apply_internal(command).unwrap();
    let overwritten = get_first_segment(&harness.put_object("b"));
    harness.put_object("b");
    harness.mutate_now(build_abort()).unwrap();
    harness
        .apply_internal(InternalCommand::RecordRollback(GATEWAY))
        .unwrap();
    harness.restore_backup(&harness.export_snapshot(), 7);
    harness.end_grace_periods(u64::MAX);
    let verdicts =
        [overwritten, get_first_segment(&parts[0].1)].map(|segment| harness.get_verdict(segment));
    assert_eq!(verdicts, [Verdict::Dead, Verdict::Unknown]);
}

const STOPPED_GATEWAY: GatewayId = GatewayId {
    index: GATEWAY.index + 1,
    ..GATEWAY
};

/// Aborts an upload that spans an election, before which `STOPPED_GATEWAY` has run and left no
/// lease. Returns the new leader's monitor and a segment of the upload.
fn abort_upload_beside_stopped_gateway() -> (Harness, Monitor, SegmentId) {
    let (mut harness, parts) = create_upload();
    let registration = Command::RegisterSoftware(SoftwareVersion {
        release: "0.6.0".to_owned(),
        feature_levels: FeatureRange::READABLE,
    });
    harness
        .apply_client(Identity::Gateway(STOPPED_GATEWAY), registration)
        .unwrap();
    let branch = Branch {
        id: BranchId(1),
        started_unix_ms: 0,
    };
    for command in [
        InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RESTORE),
        InternalCommand::StartBranch(branch),
    ] {
        harness.apply_internal(command).unwrap();
    }
    harness.rotate_lease();
    harness.mutate_now(build_abort()).unwrap();
    let config = MonitorConfig {
        grace_period: Duration::ZERO,
        ..MonitorConfig::default()
    };
    let monitor = Monitor::new(config, &harness.machine, Instant::now()).unwrap();
    (harness, monitor, get_first_segment(&parts[0].1))
}

fn apply_due_commands(harness: &Harness, monitor: &mut Monitor) {
    let commands = monitor.poll_commands(&harness.machine, Instant::now(), harness.unix_ms);
    for command in commands.unwrap() {
        harness.apply_internal(command).unwrap();
    }
}

#[test]
fn late_rollback_report_of_a_lost_lease_keeps_the_parts() {
    for (has_report, expected) in [(true, Verdict::Unknown), (false, Verdict::Dead)] {
        let (harness, mut monitor, segment) = abort_upload_beside_stopped_gateway();
        apply_due_commands(&harness, &mut monitor);
        assert_eq!(harness.get_verdict(segment), Verdict::Retained);
        if has_report {
            harness
                .apply_internal(InternalCommand::RecordRollback(STOPPED_GATEWAY))
                .unwrap();
        }
        monitor
            .handle_position_check(&harness.machine, STOPPED_GATEWAY)
            .unwrap();
        apply_due_commands(&harness, &mut monitor);
        assert_eq!(harness.get_verdict(segment), expected);
    }
}

#[test]
fn stopped_gateway_keeps_only_parts_from_before_an_election_until_its_revocation() {
    let (mut harness, mut monitor, segment) = abort_upload_beside_stopped_gateway();
    let part = (1, harness.build_object(&[0]));
    for operation in [
        build_create_upload("a", UPLOAD),
        build_put_part("a", UPLOAD, &part),
        build_abort(),
    ] {
        harness.mutate_now(operation).unwrap();
    }
    apply_due_commands(&harness, &mut monitor);
    let verdicts =
        [segment, get_first_segment(&part.1)].map(|segment| harness.get_verdict(segment));
    assert_eq!(verdicts, [Verdict::Retained, Verdict::Dead]);
    let revocation = Revocation::Identity(Identity::Gateway(STOPPED_GATEWAY));
    harness
        .apply_admin(AdminCommand::Revoke(revocation))
        .unwrap();
    apply_due_commands(&harness, &mut monitor);
    assert_eq!(harness.get_verdict(segment), Verdict::Dead);
}

/// Aborts an upload after an election since which `stopped_gateway` has been silent. Returns that
/// gateway's lease and a segment of the upload.
fn abort_upload_after_election(stopped_gateway: GatewayId) -> (Harness, LeaseId, SegmentId) {
    let (mut harness, parts) = create_upload();
    let lease = LeaseId([0xee; _]);
    let incarnation = harness.machine.get_position().incarnation;
    let renewal = Command::RenewLease { lease, incarnation };
    harness
        .apply_client(Identity::Gateway(stopped_gateway), renewal)
        .unwrap();
    let branch = Branch {
        id: BranchId(1),
        started_unix_ms: 0,
    };
    for command in [
        InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY),
        InternalCommand::StartBranch(branch),
    ] {
        harness.apply_internal(command).unwrap();
    }
    harness
        .apply_client(CALLER, harness.writer.build_renewal())
        .unwrap();
    harness.mutate_now(build_abort()).unwrap();
    harness.end_grace_periods(u64::MAX);
    (harness, lease, get_first_segment(&parts[0].1))
}

#[test]
fn rollback_report_after_the_grace_period_keeps_the_parts() {
    let gateway = GatewayId {
        index: GATEWAY.index + 1,
        ..GATEWAY
    };
    for (has_report, expected) in [(true, Verdict::Unknown), (false, Verdict::Dead)] {
        let (harness, lease, segment) = abort_upload_after_election(gateway);
        assert_eq!(harness.get_verdict(segment), Verdict::Retained);
        let get_verdict_after_expiry = || {
            let leases = vec![(lease, harness.machine.get_position().index)];
            harness
                .apply_internal(InternalCommand::ExpireLeases(leases))
                .unwrap();
            harness.end_grace_periods(u64::MAX);
            harness.get_verdict(segment)
        };
        assert_eq!(get_verdict_after_expiry(), Verdict::Retained);
        if has_report {
            harness
                .apply_internal(InternalCommand::RecordRollback(gateway))
                .unwrap();
        }
        // The second expiry follows the gateway's return.
        assert_eq!(get_verdict_after_expiry(), expected);
    }
}

#[test]
fn stopped_gateway_keeps_no_parts_of_another_hospital() {
    let hospital = HospitalId(GATEWAY.hospital.0 + 1);
    let (harness, _, segment) = abort_upload_after_election(GatewayId { hospital, index: 0 });
    assert_eq!(harness.get_verdict(segment), Verdict::Dead);
}

#[test]
fn rollback_report_stops_the_expiry_of_only_its_own_hospitals_uploads() {
    let expire_uploads = |harness: &mut Harness| {
        let through_unix_ms = u64::MAX;
        harness
            .apply_internal(InternalCommand::AbortUploads { through_unix_ms })
            .unwrap();
    };
    let verdict = get_verdict_after_report(GATEWAY, expire_uploads);
    assert!(matches!(verdict, Verdict::Live(_)), "{verdict:?}");
    let hospital = HospitalId(GATEWAY.hospital.0 + 1);
    let other = GatewayId {
        hospital,
        ..GATEWAY
    };
    assert_eq!(
        get_verdict_after_report(other, expire_uploads),
        Verdict::Dead
    );
}

#[test]
fn parts_of_an_upload_whose_completion_a_restore_lost_never_become_dead() {
    let (mut harness, parts) = create_upload();
    let level = FeatureLevel::BATCHED_REPAIR;
    harness
        .apply_internal(InternalCommand::RaiseFeatureLevel(level))
        .unwrap();
    let backup = harness.export_snapshot();
    complete_upload(&mut harness, &parts).unwrap();
    harness.restore_backup(&backup, 7);
    harness.rotate_lease();
    let through_unix_ms = u64::MAX;
    harness
        .apply_internal(InternalCommand::AbortUploads { through_unix_ms })
        .unwrap();
    assert_eq!(harness.list_index(10).len(), 6);

    let new_part = (1, harness.build_object(&[0]));
    harness
        .mutate_now(build_put_part("a", UPLOAD, &new_part))
        .unwrap();
    harness.mutate_now(build_abort()).unwrap();
    harness
        .apply_internal(InternalCommand::EndGracePeriods { through_unix_ms })
        .unwrap();
    assert_eq!(
        harness.get_verdict(get_first_segment(&new_part.1)),
        Verdict::Dead
    );
    for (_, part) in &parts {
        assert_eq!(
            harness.get_verdict(get_first_segment(part)),
            Verdict::Unknown
        );
    }
}

#[test]
fn bounded_query_loads_no_manifest_above_its_limit() {
    let mut harness = Harness::new();
    let object = harness.build_object(&[0; 3]);
    harness
        .mutate_now(build_put("a", &object, Precondition::None))
        .unwrap();
    for (key, cached_version, max_segment_count, is_answered) in [
        ("a", None, 3, true),
        ("a", None, 2, false),
        ("a", Some(object.manifest.summary.version), 2, true),
        ("b", None, 2, true),
    ] {
        let mut lookup = build_lookup(key);
        lookup.cached_version = cached_version;
        let (machine, query) = (&harness.machine, lookup.into());
        let expected = is_answered.then(|| machine.run_query(CALLER, &query).unwrap());
        let outcome = machine.run_bounded_query(CALLER, &query, max_segment_count);
        assert_eq!(outcome.unwrap(), expected);
    }
}
