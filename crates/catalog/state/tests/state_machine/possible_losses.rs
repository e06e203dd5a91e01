//! The segments of a lease whose commits an election may have lost.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::Verdict;
use coravel_types::*;
use std::time::Instant;

const STOPPED_GATEWAY: GatewayId = GatewayId {
    index: GATEWAY.index + 1,
    ..GATEWAY
};

/// Returns a catalog, and an uncommitted segment of an open lease of `STOPPED_GATEWAY`.
fn start_upload() -> (VersionHarness, SegmentId) {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    let mut writer = catalog.harness.catalog.open_lease(STOPPED_GATEWAY);
    let object = writer.build_manifest(&catalog.harness.machine.get_map(), &[0], 1000);
    (catalog, get_first_segment(&object))
}

/// Only `GATEWAY` renews its lease afterwards.
fn elect_leader(harness: &Harness, number: u64) {
    let branch = Branch {
        id: BranchId(number),
        started_unix_ms: harness.unix_ms,
    };
    harness
        .apply_internal(InternalCommand::StartBranch(branch))
        .unwrap();
    harness
        .apply_client(CALLER, harness.writer.build_renewal())
        .unwrap();
}

fn expire_lease(harness: &Harness, lease: LeaseId) {
    let leases = vec![(lease, harness.machine.get_position().index)];
    harness
        .apply_internal(InternalCommand::ExpireLeases(leases))
        .unwrap();
}

fn needs_sweep(catalog: &VersionHarness) -> bool {
    let cause = catalog.get_coverage().sweep_cause;
    cause.is_some_and(|cause| cause.unconfirmed_lease_index.is_some())
}

fn confirm_history(harness: &Harness, branch: u64) {
    let command = InternalCommand::ConfirmHistory {
        gateway: STOPPED_GATEWAY,
        branch: BranchId(branch),
        has_new_record: None,
    };
    harness.apply_internal(command).unwrap();
}

#[test]
fn receipt_waits_for_an_unconfirmed_lease_and_an_erasure_reaches_its_segments() {
    let (mut catalog, segment) = start_upload();
    elect_leader(&catalog.harness, 1);
    assert!(catalog.get_coverage().has_rollback_leases);
    expire_lease(&catalog.harness, segment.lease);
    assert!(!catalog.get_coverage().has_rollback_leases);
    assert!(needs_sweep(&catalog));
    catalog.run_cleanup(30 * DAY_MS);
    catalog.check_verdicts(&[segment], Verdict::Unknown);

    let erasure = catalog.submit_request(&[segment]);
    catalog.approve_request(Identity::Admin, erasure).unwrap();
    catalog.run_cleanup(0);
    catalog.harness.rotate_lease();
    catalog.run_cleanup(30 * DAY_MS);
    catalog.check_verdicts(&[segment], Verdict::Dead);
}

#[test]
fn only_a_report_to_the_current_leader_confirms_a_lease() {
    let (catalog, segment) = start_upload();
    elect_leader(&catalog.harness, 1);
    elect_leader(&catalog.harness, 2);
    expire_lease(&catalog.harness, segment.lease);
    confirm_history(&catalog.harness, 1);
    catalog.check_verdicts(&[segment], Verdict::Unknown);
    confirm_history(&catalog.harness, 2);
    elect_leader(&catalog.harness, 3);
    catalog.check_verdicts(&[segment], Verdict::Retained);
    assert!(!needs_sweep(&catalog));
}

#[test]
fn election_that_is_no_longer_listed_still_awaits_its_report() {
    let (catalog, segment) = start_upload();
    elect_leader(&catalog.harness, 1);
    expire_lease(&catalog.harness, segment.lease);
    (2..1100).for_each(|number| elect_leader(&catalog.harness, number));
    catalog.check_verdicts(&[segment], Verdict::Unknown);
}

#[test]
fn deleted_segment_of_an_expired_lease_stays_dead() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    let segments = catalog.put_segments("a", 1);
    expire_lease(&catalog.harness, segments[0].lease);
    catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
    catalog.delete_key("a");
    catalog.harness.end_grace_periods(u64::MAX);
    catalog.harness.rotate_lease();
    catalog.harness.trim_tables();
    assert_eq!(catalog.harness.list_index(10), []);
    catalog.check_verdicts(&segments, Verdict::Dead);
}

#[test]
fn new_leader_does_not_restart_the_retention_of_an_expired_lease() {
    let (mut catalog, segment) = start_upload();
    expire_lease(&catalog.harness, segment.lease);
    let config = MonitorConfig::default();
    let half_period_ms = config.grace_period.as_millis() as u64 / 2;
    for (number, expected) in [(1, Verdict::Retained), (2, Verdict::Dead)] {
        catalog.advance_clocks(half_period_ms);
        let (harness, now) = (&catalog.harness, Instant::now());
        elect_leader(harness, number);
        let mut monitor = Monitor::new(config.clone(), &harness.machine, now).unwrap();
        let commands = monitor.poll_commands(&harness.machine, now, harness.unix_ms);
        for command in commands.unwrap() {
            harness.apply_internal(command).unwrap();
        }
        catalog.check_verdicts(&[segment], expected);
    }
}

#[test]
fn renewal_does_not_reopen_a_lease_that_a_rollback_has_lost() {
    let mut harness = Harness::with_level(FeatureLevel::GUARDED_ERASURE);
    let image = harness.export_snapshot();
    harness.rotate_lease();
    let segment = get_first_segment(&harness.build_object(&[0]));
    let renewal = Command::RenewOpenLease {
        lease: segment.lease,
    };
    harness.apply_client(CALLER, renewal.clone()).unwrap();
    harness.machine.import_snapshot(&image[..]).unwrap();
    harness
        .apply_internal(InternalCommand::RecordRollback(GATEWAY))
        .unwrap();
    assert_eq!(
        harness.apply_client(CALLER, renewal),
        Err(Refusal::LeaseClosed)
    );
    harness.close_lease(&harness.writer);
    assert_eq!(harness.get_verdict(segment), Verdict::Unknown);
}

/// Returns a part and its abort, beside an open lease of `STOPPED_GATEWAY`. `from_harness` elects a leader.
fn put_part_before_election() -> (Harness, SegmentId, Operation) {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RESTORE);
    harness.catalog.open_lease(STOPPED_GATEWAY);
    let (upload, part) = (UploadId([1; 16]), (1, harness.build_object(&[0])));
    for operation in [
        build_create_upload("a", upload),
        build_put_part("a", upload, &part),
    ] {
        harness.mutate_now(operation).unwrap();
    }
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::GUARDED_ERASURE);
    harness.apply_internal(command).unwrap();
    let name = build_name("a");
    (
        harness,
        get_first_segment(&part.1),
        Operation::AbortUpload { name, upload },
    )
}

#[test]
fn discarded_part_is_unknown_until_every_gateway_has_confirmed_the_election() {
    let (harness, segment, abort) = put_part_before_election();
    let mut catalog = VersionHarness::from_harness(harness);
    catalog.apply_operation(abort).unwrap();
    catalog.check_verdicts(&[segment], Verdict::Unknown);
    catalog.run_cleanup(2 * DAY_MS);
    catalog.check_verdicts(&[segment], Verdict::Unknown);
    confirm_history(&catalog.harness, 1);
    catalog.run_cleanup(2 * DAY_MS);
    catalog.check_verdicts(&[segment], Verdict::Dead);
}

#[test]
fn discarded_part_of_an_open_lease_from_before_a_rollback_is_unknown() {
    let (harness, segment, abort) = put_part_before_election();
    let mut catalog = VersionHarness::from_harness(harness);
    let report = InternalCommand::RecordRollback(STOPPED_GATEWAY);
    catalog.harness.apply_internal(report).unwrap();
    catalog.apply_operation(abort).unwrap();
    catalog.check_verdicts(&[segment], Verdict::Unknown);
    let erasure = catalog.submit_request(&[segment]);
    catalog.approve_request(Identity::Admin, erasure).unwrap();
    catalog.run_cleanup(0);
    catalog.check_verdicts(&[segment], Verdict::Dead);
}
