//! The hospitals' usage and quotas.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::{InternalCommand, Limits};
use coravel_protocol::command::*;
use coravel_protocol::query::GetUsage;
use coravel_types::*;
use std::time::Instant;

fn get_usage(catalog: &VersionHarness) -> (u64, u64) {
    let usage = catalog.harness.run_query(CALLER, GetUsage {}).unwrap();
    (usage.stored_bytes, usage.grace_period_bytes)
}

fn set_quota(catalog: &VersionHarness, caller: Identity, quota_bytes: u64) -> Outcome {
    let command = Command::SetQuota {
        hospital: GATEWAY.hospital,
        quota_bytes: Some(quota_bytes),
    };
    catalog.harness.apply_client(caller, command)
}

#[test]
fn quota_counts_versions_parts_and_deleted_data_until_the_grace_period_ends() {
    let mut catalog = VersionHarness::with_versioning();
    let old = catalog.put_version("a");
    let (charge, _) = get_usage(&catalog);
    assert!(charge >= 1000, "charge={charge}");
    let outcome = set_quota(&catalog, CALLER, u64::MAX);
    assert!(matches!(outcome, Err(Refusal::PermissionDenied { .. })));
    set_quota(&catalog, Identity::Admin, 3 * charge).unwrap();
    let upload = UploadId([1; 16]);
    catalog
        .apply_operation(build_create_upload("b", upload))
        .unwrap();
    let [first, second] = [1, 2].map(|number| (number, catalog.harness.build_object(&[0])));
    catalog
        .apply_operation(build_put_part("b", upload, &first))
        .unwrap();
    catalog.put_version("a");
    assert_eq!(get_usage(&catalog), (3 * charge, 0));

    catalog.remove_version(old, false).unwrap();
    let outcome = catalog.put_locked("c", None);
    assert!(matches!(outcome, Err(Refusal::QuotaExceeded { .. })));
    let outcome = catalog.apply_operation(build_put_part("b", upload, &second));
    assert!(matches!(outcome, Err(Refusal::QuotaExceeded { .. })));
    assert_eq!(catalog.harness.lookup_object("c"), Err(Refusal::NoSuchKey));
    let name = build_name("b");
    catalog
        .apply_operation(Operation::AbortUpload { name, upload })
        .unwrap();
    assert_eq!(get_usage(&catalog), (charge, 2 * charge));

    // Until the renewal, the harness's election extends the grace period of the part.
    let renewal = catalog.harness.writer.build_renewal();
    catalog.harness.apply_client(CALLER, renewal).unwrap();
    catalog.harness.end_grace_periods(catalog.harness.unix_ms);
    catalog.put_version("c");
    assert_eq!(get_usage(&catalog), (2 * charge, 0));
}

#[test]
fn hospital_at_its_quota_deletes_objects_but_adds_no_marker_to_an_absent_key() {
    for (level, is_refused) in [
        (FeatureLevel::LIFECYCLE_AND_ERASURE, false),
        (FeatureLevel::GUARDED_ERASURE, true),
    ] {
        let mut catalog = VersionHarness::with_level(level);
        catalog.set_versioning(true).unwrap();
        let [_, _, third] = ["a", "b", "c"].map(|key| catalog.put_version(key));
        set_quota(&catalog, Identity::Admin, 1).unwrap();
        let mark_keys =
            |keys: &[&str]| Vec::from_iter(keys.iter().map(|key| build_deletion(key, None)));
        catalog.delete_versions(mark_keys(&["a"])).unwrap();
        let removal = vec![
            build_deletion("absent", None),
            build_deletion("c", Some(third)),
        ];
        let outcomes = [
            catalog.delete_versions(mark_keys(&["absent", "b"])),
            catalog.delete_versions(removal),
            catalog.delete_versions(mark_keys(&["a", "other"])),
            catalog.apply_operation(Operation::DeleteObjects {
                bucket: build_name("").bucket,
                keys: vec!["other".into()],
                precondition: Precondition::None,
            }),
        ];
        for outcome in outcomes {
            let exceeds_quota = matches!(outcome, Err(Refusal::QuotaExceeded { .. }));
            assert_eq!((exceeds_quota, outcome.is_ok()), (is_refused, !is_refused));
        }
    }
}

#[test]
fn delete_markers_use_the_quota_until_they_are_removed() {
    const CHARGE: u64 = 513;
    let mut catalog = VersionHarness::with_level(FeatureLevel::LIFECYCLE_AND_ERASURE);
    catalog.set_versioning(true).unwrap();
    set_quota(&catalog, Identity::Admin, 3 * CHARGE).unwrap();
    let add_marker = |catalog: &mut VersionHarness| {
        let outcome = catalog.apply_operation(build_delete("a", Precondition::None));
        outcome.map(|outcome| outcome.name.unwrap())
    };
    let uncounted = add_marker(&mut catalog).unwrap();
    catalog.raise_level(FeatureLevel::GUARDED_ERASURE);
    let [first, second, third] = [(); 3].map(|()| add_marker(&mut catalog).unwrap());
    let outcome = add_marker(&mut catalog);
    assert!(matches!(outcome, Err(Refusal::QuotaExceeded { .. })));
    for (name, marker_count) in [(third, 2), (first, 1), (uncounted, 1), (second, 0)] {
        catalog.remove_version(name, false).unwrap();
        assert_eq!(get_usage(&catalog), (marker_count * CHARGE, 0));
    }
    catalog.set_versioning(false).unwrap();
    for _ in 0..5 {
        add_marker(&mut catalog).unwrap();
    }
    assert_eq!(get_usage(&catalog), (CHARGE, 0));
}

#[test]
fn scan_counts_older_segments_once_while_they_change() {
    const SCAN_BATCH_SIZE: u64 = 2048;
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RESTORE);
    for key in ["scanned", "kept", "unscanned"] {
        let object = harness.build_object(&[0; 1500]);
        harness
            .mutate_now(build_put(key, &object, Precondition::None))
            .unwrap();
    }
    let raise = InternalCommand::RaiseFeatureLevel(FeatureLevel::VERSIONS_AND_NODE_MAPS);
    harness.apply_internal(raise).unwrap();
    let mut catalog = VersionHarness::from_harness(harness);
    let charge = get_usage(&catalog).0 / SCAN_BATCH_SIZE;
    for key in ["scanned", "unscanned"] {
        catalog
            .apply_operation(build_delete(key, Precondition::None))
            .unwrap();
    }
    catalog.put_version("new");

    let (harness, now) = (&catalog.harness, Instant::now());
    let mut monitor = Monitor::new(MonitorConfig::default(), &harness.machine, now).unwrap();
    assert!(compute_status(&mut monitor, &harness.machine, now).is_counting_usage);
    let commands = monitor.poll_commands(&harness.machine, now, harness.unix_ms);
    for command in commands.unwrap() {
        if command == InternalCommand::CountUsage {
            harness.apply_internal(command).unwrap();
        }
    }
    assert!(!compute_status(&mut monitor, &harness.machine, now).is_counting_usage);
    assert_eq!(get_usage(&catalog), (1501 * charge, 1500 * charge));
    for _ in 0..3000usize.div_ceil(Limits::CURRENT.cleanup_batch_size) {
        harness.end_grace_periods(harness.unix_ms);
    }
    assert_eq!(get_usage(&catalog), (1501 * charge, 0));
}
