//! A restart of the catalog counts as a loss until the hospital's gateways have reported.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use bytes::Bytes;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::{EpochRecord, InternalCommand};
use coravel_protocol::command::{Command, Operation};
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::lifecycle::build_rules_setting_name;
use coravel_protocol::query::{ListKeyPeriods, ListLifecycles, ListRemovals, Verdict};
use coravel_protocol::versions::BucketChange;
use coravel_types::*;
use std::time::{Duration, Instant};

const WRITER: GatewayId = GatewayId {
    index: GATEWAY.index + 1,
    ..GATEWAY
};
/// That of the harness's tickets.
const BRANCH: BranchId = BranchId(1);

fn start_catalog() -> VersionHarness {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.set_versioning(true).unwrap();
    let registration = Command::RegisterSoftware(SoftwareVersion::get_own());
    let caller = Identity::Gateway(WRITER);
    catalog.harness.apply_client(caller, registration).unwrap();
    catalog.harness.catalog.open_lease(WRITER);
    start_epoch(&catalog, 0);
    catalog
}

/// Elects a leader, which writes the record of the next lease epoch.
fn start_epoch(catalog: &VersionHarness, restart_epoch: u32) {
    let (harness, started_unix_ms) = (&catalog.harness, catalog.date_unix_ms);
    let current = harness.machine.get_head_state().record;
    let record = EpochRecord {
        revision: current.map_or(0, |record| record.revision) + 1,
        restart_epoch,
        ..EpochRecord::default()
    };
    let branches = [BranchId(2), BRANCH].map(|id| {
        InternalCommand::StartBranch(Branch {
            id,
            started_unix_ms,
        })
    });
    for command in branches
        .into_iter()
        .chain([InternalCommand::SetEpochRecord(record.into())])
    {
        harness.apply_internal(command).unwrap();
    }
}

fn confirm_history(catalog: &VersionHarness) {
    report_positions(catalog, None);
}

fn report_positions(catalog: &VersionHarness, has_new_record: Option<bool>) {
    let command = InternalCommand::ConfirmHistory {
        gateway: WRITER,
        branch: BRANCH,
        has_new_record,
    };
    catalog.harness.apply_internal(command).unwrap();
}

fn find_lost_period(catalog: &VersionHarness, date_unix_ms: u64) -> Option<(u64, Option<u64>)> {
    let query = ListKeyPeriods {
        bucket: BUCKET.into(),
        date_unix_ms,
        cursor: None,
    };
    catalog
        .harness
        .run_query(CALLER, query)
        .unwrap()
        .lost_period
}

#[test]
fn dates_are_ambiguous_after_a_restart_until_the_gateway_confirms() {
    let mut catalog = start_catalog();
    let get_lost_until = |catalog: &VersionHarness| {
        let response = catalog.harness.run_query(CALLER, build_lookup("old"));
        response.unwrap().lost_until_unix_ms
    };
    catalog.put_version("old");
    let start_unix_ms = catalog.date_unix_ms;
    catalog.advance_clocks(5000);
    start_epoch(&catalog, 0);
    assert_eq!(get_lost_until(&catalog), None);

    start_epoch(&catalog, 1);
    assert_eq!(get_lost_until(&catalog), Some(u64::MAX));
    catalog.put_version("new");
    let end_unix_ms = catalog.date_unix_ms;
    assert_eq!(get_lost_until(&catalog), Some(end_unix_ms));
    let periods = [start_unix_ms, start_unix_ms + 1, end_unix_ms]
        .map(|date| find_lost_period(&catalog, date));
    assert_eq!(
        periods,
        [None, Some((start_unix_ms, Some(end_unix_ms))), None]
    );

    confirm_history(&catalog);
    assert_eq!(get_lost_until(&catalog), None);
    assert_eq!(find_lost_period(&catalog, start_unix_ms + 1), None);

    // The lost period is that of the restart, however late the report is.
    catalog.advance_clocks(5000);
    catalog.put_version("new");
    let report = InternalCommand::RecordRollback(WRITER);
    catalog.harness.apply_internal(report).unwrap();
    assert_eq!(find_lost_period(&catalog, start_unix_ms + 1), periods[1]);
    assert_eq!(find_lost_period(&catalog, end_unix_ms + 1), None);
}

#[test]
fn rules_are_paused_from_the_expiry_of_an_unconfirmed_lease_until_its_gateway_confirms() {
    let mut catalog = start_catalog();
    let operation = Operation::SetSetting {
        name: build_rules_setting_name(BUCKET),
        expected_revision: None,
        sealed: Some(Bytes::from_static(b"sealed")),
    };
    catalog.apply_operation(operation).unwrap();
    let is_paused = || {
        catalog
            .harness
            .run_query(CALLER, ListLifecycles {})
            .unwrap()[0]
            .is_paused
    };
    start_epoch(&catalog, 1);
    assert!(!is_paused());
    let leases = catalog
        .harness
        .machine
        .get_view()
        .list_unclosed_leases()
        .unwrap();
    let leases = leases
        .iter()
        .map(|unclosed| (unclosed.lease.id, unclosed.opened_at));
    let expiry = InternalCommand::ExpireLeases(leases.collect());
    catalog.harness.apply_internal(expiry).unwrap();
    assert!(is_paused());
    confirm_history(&catalog);
    assert!(!is_paused());
}

#[test]
fn successor_of_a_locked_bucket_that_is_deleted_before_the_confirmation_keeps_its_lost_writes() {
    for is_confirmed in [false, true] {
        let mut catalog = start_catalog();
        catalog
            .change_bucket(BucketChange::SetObjectLock(None))
            .unwrap();
        start_epoch(&catalog, 1);
        if is_confirmed {
            confirm_history(&catalog);
        }
        let bucket = BUCKET.to_owned();
        let deletion = Operation::DeleteBucket {
            bucket: bucket.clone(),
        };
        let creation = Operation::CreateBucket {
            bucket: bucket.clone(),
            created_unix_ms: 0,
        };
        for operation in [deletion, creation] {
            catalog.apply_operation(operation).unwrap();
        }
        let query = ListRemovals {
            bucket,
            cursor: None,
        };
        let page = catalog.harness.run_query(CALLER, query).unwrap();
        assert_eq!(page.had_object_lock, (!is_confirmed).then_some(true));
    }
}

#[test]
fn closure_of_a_lease_confirms_no_other_lease_of_its_gateway() {
    let mut catalog = start_catalog();
    catalog.put_version("old");
    catalog.harness.catalog.open_lease(WRITER);
    let is_ambiguous = || {
        let response = catalog.harness.run_query(CALLER, build_lookup("old"));
        response.unwrap().lost_until_unix_ms.is_some()
    };
    start_epoch(&catalog, 1);
    let leases = catalog.harness.machine.get_view().list_unclosed_leases();
    let leases = leases.unwrap().into_iter().rev();
    for unclosed in leases.filter(|unclosed| unclosed.lease.gateway == WRITER) {
        assert!(is_ambiguous());
        let closure = Command::CloseLease {
            lease: unclosed.lease.id,
        };
        let caller = Identity::Gateway(WRITER);
        catalog.harness.apply_client(caller, closure).unwrap();
    }
    assert!(!is_ambiguous());
}

#[test]
fn new_record_confirms_no_lease_that_was_open_at_a_restart() {
    for (restart_epoch, has_new_record, expected) in [
        (1, Some(true), Verdict::Unknown),
        (1, None, Verdict::Dead),
        (0, Some(true), Verdict::Dead),
    ] {
        let mut catalog = start_catalog();
        let mut writer = catalog.harness.catalog.open_lease(WRITER);
        let object = writer.build_manifest(&catalog.harness.machine.get_map(), &[0], 1000);
        let segment = get_first_segment(&object);
        start_epoch(&catalog, restart_epoch);
        report_positions(&catalog, has_new_record);
        // Neither a later restart nor a later report makes the record older.
        start_epoch(&catalog, 2 * restart_epoch);
        confirm_history(&catalog);
        let index = catalog.harness.machine.get_position().index;
        let expiry = InternalCommand::ExpireLeases(vec![(segment.lease, index)]);
        catalog.harness.apply_internal(expiry).unwrap();
        let (config, now) = (MonitorConfig::default(), Instant::now());
        catalog.advance_clocks(config.grace_period.as_millis() as u64);
        let (harness, machine) = (&catalog.harness, &catalog.harness.machine);
        let mut monitor = Monitor::new(config, machine, now).unwrap();
        monitor.handle_position_check(machine, WRITER).unwrap();
        for time in [now, now + Duration::from_secs(86_400)] {
            for command in monitor
                .poll_commands(machine, time, harness.unix_ms)
                .unwrap()
            {
                harness.apply_internal(command).unwrap();
            }
        }
        catalog.check_verdicts(&[segment], expected);
        if expected == Verdict::Dead {
            continue;
        }

        catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
        let erasure = catalog.submit_request(&[segment]);
        catalog.approve_request(Identity::Admin, erasure).unwrap();
        catalog.run_cleanup(0);
        catalog.harness.rotate_lease();
        catalog.run_cleanup(30 * DAY_MS);
        catalog.check_verdicts(&[segment], Verdict::Dead);
    }
}

#[test]
fn restore_of_an_unfinalized_backup_has_a_lost_period_once_its_level_is_raised() {
    let mut catalog = VersionHarness::with_level(FeatureRange::SERVED.min);
    catalog.set_versioning(true).unwrap();
    catalog.put_version("old");
    let start_unix_ms = catalog.date_unix_ms;
    catalog.advance_clocks(5000);
    let backup = catalog.harness.export_snapshot();
    catalog.harness.restore_backup(&backup, 98);
    catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
    for command in [
        InternalCommand::RaiseFeatureLevel(FeatureLevel::GUARDED_ERASURE),
        InternalCommand::AdoptLockDigests(Box::default()),
    ] {
        catalog.harness.apply_internal(command).unwrap();
    }
    catalog.put_version("new");
    let end_unix_ms = catalog.date_unix_ms;
    let periods = [start_unix_ms, start_unix_ms + 1, end_unix_ms]
        .map(|date| find_lost_period(&catalog, date));
    let expected = [None, Some((start_unix_ms, Some(end_unix_ms))), None];
    assert_eq!(periods, expected);
}
