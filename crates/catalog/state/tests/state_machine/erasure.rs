//! Removals, and the requests for an immediate erasure.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::erasure::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::*;
use coravel_protocol::versions::*;
use coravel_types::*;
use std::time::Instant;

impl VersionHarness {
    fn with_removals() -> Self {
        Self::with_level(ERASURE_LEVEL)
    }

    fn list_removed_segments(&self, prefix: &str) -> Vec<SegmentId> {
        let mut query = ListRemovals {
            bucket: BUCKET.into(),
            cursor: None,
        };
        let mut segments = Vec::new();
        loop {
            let page = self.harness.run_query(CALLER, query.clone()).unwrap();
            segments.extend(
                page.removals
                    .into_iter()
                    .filter(|removal| removal.key.starts_with(prefix))
                    .flat_map(|removal| removal.segments),
            );
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return segments;
            }
        }
    }

    pub fn put_segments(&mut self, key: &str, count: usize) -> Vec<SegmentId> {
        let object = self.harness.build_object(&vec![0; count]);
        self.apply_operation(build_put(key, &object, Precondition::None))
            .unwrap();
        list_segments(&object.manifest).collect()
    }

    pub fn delete_key(&mut self, key: &str) {
        self.apply_operation(build_delete(key, Precondition::None))
            .unwrap();
    }

    fn run_erasure_command(&self, caller: Identity, command: ErasureCommand) -> Outcome {
        self.harness.apply_client(caller, Command::Erasure(command))
    }

    pub fn add_chunk(
        &self,
        erasure: ErasureId,
        chunk_index: u32,
        segments: &[SegmentId],
    ) -> Outcome {
        let command = ErasureCommand::AddSegments {
            erasure,
            chunk_index,
            segments: segments.to_vec(),
        };
        self.run_erasure_command(CALLER, command)
    }

    pub fn submit_request(&self, segments: &[SegmentId]) -> ErasureId {
        let chunks = || segments.chunks(MAX_CHUNK_SEGMENT_COUNT);
        let erasure = chunks()
            .fold(None, |hash, chunk| Some(hash_erasure_chunk(hash, chunk)))
            .unwrap();
        for (index, chunk) in (0..).zip(chunks()) {
            self.add_chunk(erasure, index, chunk).unwrap();
        }
        self.run_erasure_command(CALLER, ErasureCommand::Submit { erasure })
            .unwrap();
        erasure
    }

    pub fn approve_request(&self, caller: Identity, erasure: ErasureId) -> Outcome {
        let hospital = GATEWAY.hospital;
        self.run_erasure_command(caller, ErasureCommand::Approve { hospital, erasure })
    }

    /// Advances the clocks, and applies the default monitor's cleanup until none is due.
    pub fn run_cleanup(&mut self, duration_ms: u64) {
        self.advance_clocks(duration_ms);
        let harness = &self.harness;
        harness
            .apply_client(CALLER, harness.writer.build_renewal())
            .unwrap();
        let mut monitor =
            Monitor::new(MonitorConfig::default(), &harness.machine, Instant::now()).unwrap();
        for _ in 0..100 {
            let commands = monitor
                .poll_commands(&harness.machine, Instant::now(), harness.unix_ms)
                .unwrap();
            if commands.is_empty() {
                return;
            }
            commands
                .into_iter()
                .for_each(|command| harness.apply_internal(command).unwrap());
        }
        panic!("the cleanup does not end");
    }

    pub fn check_verdicts(&self, segments: &[SegmentId], expected: Verdict) {
        let segments = segments.to_vec();
        let verdicts = self
            .harness
            .run_query(CALLER, GetVerdicts { segments })
            .unwrap();
        assert_eq!(verdicts.iter().find(|&&verdict| verdict != expected), None);
    }

    pub fn get_coverage(&self) -> RemovalCoverage {
        self.harness
            .run_query(CALLER, GetRemovalCoverage {})
            .unwrap()
    }
}

#[test]
fn every_discarded_segment_is_listed_until_two_days_after_its_grace_period() {
    let mut catalog = VersionHarness::with_removals();
    let mut expected = catalog.put_segments("p/overwritten", 1);
    expected.extend(catalog.put_segments("p/overwritten", 5000));
    catalog.delete_key("p/overwritten");
    let (upload, key) = (UploadId([1; 16]), "p/parts");
    catalog
        .apply_operation(build_create_upload(key, upload))
        .unwrap();
    let parts = [1, 1, 2].map(|number| (number, catalog.harness.build_object(&[0])));
    for part in &parts {
        catalog
            .apply_operation(build_put_part(key, upload, part))
            .unwrap();
        expected.push(get_first_segment(&part.1));
    }
    let other = catalog.put_segments("q", 1);
    catalog.delete_key("q");
    let bucket = String::from(BUCKET);
    catalog
        .apply_operation(Operation::DeleteBucket { bucket })
        .unwrap();
    catalog.change_bucket(BucketChange::CreateLocked).unwrap();
    let (old, object) = catalog.put_locked("p/versions", None).unwrap();
    catalog.put_version("p/versions");
    catalog
        .delete_versions(vec![build_deletion("p/versions", Some(old))])
        .unwrap();
    expected.push(get_first_segment(&object));

    for duration_ms in [0, DAY_MS, 2 * DAY_MS - 1000] {
        catalog.run_cleanup(duration_ms);
        assert_eq!(catalog.list_removed_segments("p/"), expected);
        assert_eq!(catalog.list_removed_segments("q"), other);
    }
    catalog.check_verdicts(&expected, Verdict::Dead);
    catalog.run_cleanup(1000);
    assert_eq!(catalog.list_removed_segments(""), []);
}

#[test]
fn deletion_shrinks_the_catalog_despite_its_removal() {
    for key_size in [36, 1024] {
        let mut catalog = VersionHarness::with_removals();
        let keys = Vec::from_iter((0..200).map(|index| format!("{index:key_size$}")));
        for key in &keys {
            catalog.put_segments(key, 1);
        }
        let initial_size = catalog.harness.export_snapshot().len();
        let (bucket, precondition) = (BUCKET.into(), Precondition::None);
        catalog
            .apply_operation(Operation::DeleteObjects {
                bucket,
                keys,
                precondition,
            })
            .unwrap();
        let size = catalog.harness.export_snapshot().len();
        assert!(
            size < initial_size,
            "key_size={key_size}: {initial_size} to {size} bytes"
        );
    }
}

#[test]
fn removal_outlasts_a_grace_period_that_has_not_ended() {
    let mut catalog = VersionHarness::with_removals();
    let segments = catalog.put_segments("a", 1);
    catalog.delete_key("a");
    catalog
        .apply_operation(Operation::DeleteBucket {
            bucket: BUCKET.into(),
        })
        .unwrap();
    let through_unix_ms = catalog.harness.unix_ms;
    catalog
        .harness
        .apply_internal(InternalCommand::TrimRemovals { through_unix_ms })
        .unwrap();
    assert_eq!(catalog.list_removed_segments(""), segments);
}

#[test]
fn only_an_approval_ends_the_grace_period_and_only_of_the_submitted_segments() {
    let mut catalog = VersionHarness::with_removals();
    let [erased, other, live] =
        [("a", 1200), ("b", 1), ("c", 1)].map(|(key, count)| catalog.put_segments(key, count));
    catalog.delete_key("a");
    catalog.delete_key("b");
    assert_invalid(catalog.add_chunk(ErasureId([1; 16]), 0, &live), "is live");
    let forged = hash_erasure_chunk(None, &erased[..1]);
    catalog.add_chunk(forged, 0, &other).unwrap();
    assert_invalid(
        catalog.run_erasure_command(CALLER, ErasureCommand::Submit { erasure: forged }),
        "not the hash",
    );
    assert_invalid(
        catalog.approve_request(Identity::Admin, forged),
        "has not submitted",
    );

    let erasure = catalog.submit_request(&erased);
    assert_eq!(catalog.submit_request(&erased), erasure);
    assert_invalid(catalog.add_chunk(erasure, 3, &other), "is closed");
    assert!(matches!(
        catalog.approve_request(CALLER, erasure),
        Err(Refusal::PermissionDenied { .. })
    ));
    catalog.run_cleanup(1000);
    catalog.check_verdicts(&erased, Verdict::Retained);

    let get_grace_bytes = |catalog: &VersionHarness| {
        catalog
            .harness
            .run_query(CALLER, GetUsage {})
            .unwrap()
            .grace_period_bytes
    };
    let charge = get_grace_bytes(&catalog) / 1201;
    catalog.approve_request(Identity::Admin, erasure).unwrap();
    catalog.run_cleanup(1000);
    catalog.check_verdicts(&erased, Verdict::Dead);
    catalog.check_verdicts(&other, Verdict::Retained);
    assert_eq!(get_grace_bytes(&catalog), charge);

    catalog.run_cleanup(DAY_MS - 1000);
    let entries = catalog.harness.list_index(10_000);
    assert_eq!(
        entries
            .iter()
            .filter(|entry| matches!(entry, IndexEntry::Dead(_)))
            .count(),
        1201
    );
    assert_eq!(get_grace_bytes(&catalog), 0);
    catalog.run_cleanup(3 * DAY_MS);
    assert_eq!(
        catalog
            .harness
            .run_query(Identity::Admin, ListErasureRequests {}),
        Ok(Vec::new())
    );
}

#[test]
fn request_reaches_neither_an_uncommitted_segment_nor_another_hospital() {
    let mut catalog = VersionHarness::with_removals();
    let object = catalog.harness.build_object(&[0]);
    let segment = get_first_segment(&object);
    let foreign = SegmentId {
        hospital: HospitalId(segment.hospital.0 + 1),
        ..segment
    };
    let outcome = catalog.add_chunk(ErasureId([1; 16]), 0, &[foreign]);
    assert!(matches!(outcome, Err(Refusal::PermissionDenied { .. })));
    let erasure = catalog.submit_request(&[segment]);
    catalog
        .apply_operation(build_put("a", &object, Precondition::None))
        .unwrap();
    catalog.delete_key("a");
    catalog.approve_request(Identity::Admin, erasure).unwrap();
    catalog.run_cleanup(1000);
    catalog.check_verdicts(&[segment], Verdict::Retained);
}

#[test]
fn approval_erases_a_part_that_is_kept_for_salvage() {
    let mut catalog = VersionHarness::with_removals();
    let (upload, part) = (UploadId([1; 16]), (1, catalog.harness.build_object(&[0])));
    catalog
        .apply_operation(build_create_upload("a", upload))
        .unwrap();
    catalog
        .apply_operation(build_put_part("a", upload, &part))
        .unwrap();
    catalog
        .harness
        .restore_backup(&catalog.harness.export_snapshot(), 99);
    catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
    let name = build_name("a");
    catalog
        .apply_operation(Operation::AbortUpload { name, upload })
        .unwrap();
    let segments = catalog.list_removed_segments("a");
    assert_eq!(segments, [get_first_segment(&part.1)]);
    catalog.check_verdicts(&segments, Verdict::Unknown);
    assert_eq!(
        catalog
            .get_coverage()
            .sweep_cause
            .unwrap()
            .restored_incarnation,
        Some(CatalogIncarnation(99))
    );
    catalog
        .approve_request(Identity::Admin, catalog.submit_request(&segments))
        .unwrap();
    catalog.run_cleanup(1000);
    catalog.check_verdicts(&segments, Verdict::Dead);
}

#[test]
fn approval_erases_only_the_named_writes_that_a_restore_has_lost() {
    let mut catalog = VersionHarness::with_removals();
    let backup = catalog.harness.export_snapshot();
    let of_known_lease = catalog.put_segments("a", 2);
    catalog.harness.rotate_lease();
    let of_lost_lease = catalog.put_segments("b", 2);
    catalog.harness.restore_backup(&backup, 99);
    catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
    let [erased, kept] = [0, 1].map(|index| [of_known_lease[index], of_lost_lease[index]]);
    let erasure = catalog.submit_request(&erased);
    catalog.run_cleanup(1000);
    catalog.check_verdicts(&erased, Verdict::Unknown);
    catalog.approve_request(Identity::Admin, erasure).unwrap();
    for duration_ms in [1000, 10 * DAY_MS] {
        catalog.run_cleanup(duration_ms);
        catalog.check_verdicts(&erased, Verdict::Dead);
        catalog.check_verdicts(&kept, Verdict::Unknown);
    }
}

#[test]
fn lease_from_before_a_rollback_is_reported_and_its_end_needs_another_sweep() {
    let mut catalog = VersionHarness::with_removals();
    catalog
        .harness
        .apply_internal(InternalCommand::RecordRollback(GATEWAY))
        .unwrap();
    let before = catalog.get_coverage();
    catalog.harness.rotate_lease();
    let after = catalog.get_coverage();
    assert!(before.has_rollback_leases && !after.has_rollback_leases);
    assert_ne!(before.sweep_cause.unwrap(), after.sweep_cause.unwrap());
}

#[test]
fn deletion_before_the_upgrade_is_reported_until_its_grace_period_ends() {
    let mut catalog = VersionHarness::new();
    catalog.put_segments("a", 5000);
    catalog.delete_key("a");
    catalog
        .harness
        .apply_internal(InternalCommand::RaiseFeatureLevel(ERASURE_LEVEL))
        .unwrap();
    assert_eq!(catalog.list_removed_segments(""), []);
    // The queued segments start their grace period a second after the upgrade.
    for duration_ms in [1000, DAY_MS - 1] {
        assert!(catalog.get_coverage().has_unlisted_grace_periods);
        catalog.run_cleanup(duration_ms);
    }
    assert!(catalog.get_coverage().has_unlisted_grace_periods);
    catalog.run_cleanup(1);
    let coverage = catalog.get_coverage();
    assert!(!coverage.has_unlisted_grace_periods && coverage.sweep_cause.is_some());
    catalog.run_cleanup(2 * DAY_MS);
    assert_eq!(catalog.get_coverage().sweep_cause, None);
}

#[test]
fn unconfigured_deletion_is_refused_for_any_other_setting() {
    let mut catalog = VersionHarness::with_removals();
    let name = SettingName {
        bucket: Some(BUCKET.into()),
        name: "new".into(),
    };
    let setting = Operation::SetSetting {
        name,
        expected_revision: None,
        sealed: Some("sealed".into()),
    };
    catalog.apply_operation(setting).unwrap();
    for (ignored, expected) in [("ne", Err(Refusal::BucketConfigured)), ("new", Ok(()))] {
        let ignored_settings = vec![ignored.into()];
        assert_eq!(
            catalog.change_bucket(BucketChange::DeleteUnconfigured {
                ignored_settings,
                requires_plain_names: None
            }),
            expected
        );
    }
}

#[test]
fn removal_of_a_last_version_frees_its_key_and_outlives_its_period() {
    let mut catalog = VersionHarness::with_removals();
    catalog.set_versioning(true).unwrap();
    let keys = Vec::from_iter((0..20).map(|number| format!("{number:01000}")));
    let versions = Vec::from_iter(
        keys.iter()
            .map(|key| catalog.put_locked(key, None).unwrap()),
    );
    let pairs = || keys.iter().zip(&versions);
    let deletions = pairs().map(|(key, (name, _))| build_deletion(key, Some(*name)));
    catalog.delete_versions(deletions.collect()).unwrap();
    let freed_bytes = catalog.harness.machine.get_freed_bytes();
    assert!(freed_bytes > 20_000, "freed_bytes={freed_bytes}");
    let check_removals = |catalog: &VersionHarness| {
        for (key, (_, object)) in pairs() {
            assert_eq!(
                catalog.list_removed_segments(key),
                [get_first_segment(object)]
            );
        }
    };
    check_removals(&catalog);
    let command = InternalCommand::TrimKeyPeriods {
        through_unix_ms: catalog.harness.unix_ms,
    };
    catalog.harness.apply_internal(command).unwrap();
    check_removals(&catalog);
    for _ in 0..2 {
        catalog.run_cleanup(4 * DAY_MS);
    }
    assert_eq!(catalog.list_removed_segments(""), []);
}

#[test]
fn lock_that_follows_the_inventory_keeps_its_key_whole() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.set_versioning(true).unwrap();
    catalog
        .change_bucket(BucketChange::SetObjectLock(None))
        .unwrap();
    let versions = ["a", "a", "a", "b"].map(|key| (key, catalog.put_version(key)));
    let hold = VersionChange::SetLegalHold { is_on: true };
    catalog
        .change_version("a", Some(versions[1].1), hold)
        .unwrap();
    let operation = VersionOperation::DeleteVersions {
        bucket: BUCKET.into(),
        deletions: versions
            .map(|(key, name)| build_deletion(key, Some(name)))
            .into(),
        keeps_locked_keys: Some(true),
    };
    let outcome = catalog.apply_operation(Operation::Versions(operation));
    use DeletionOutcome::{Deleted, Locked, PreconditionFailed};
    let expected = [PreconditionFailed, Locked, PreconditionFailed, Deleted];
    assert_eq!(outcome.unwrap().deletions, expected);
    let keys = catalog
        .list_all_versions(10)
        .into_iter()
        .map(|entry| entry.key);
    assert_eq!(Vec::from_iter(keys), ["a"; 3]);
}

#[test]
fn listing_has_the_end_of_a_retention_that_an_outage_has_extended() {
    let mut catalog = VersionHarness::with_object_lock();
    let until_unix_ms = catalog.date_unix_ms + DAY_MS;
    let retention = Retention {
        mode: RetentionMode::Compliance,
        until_unix_ms,
    };
    let lock = VersionLock {
        retention: Some(retention),
        legal_hold: None,
    };
    catalog.put_locked("a", Some(lock)).unwrap();
    let outage_ms = 5000;
    let branch = Branch {
        id: BranchId(2),
        started_unix_ms: catalog.date_unix_ms + outage_ms,
    };
    let command = InternalCommand::StartBranch(branch);
    catalog.harness.apply_internal(command).unwrap();
    let end_unix_ms = catalog.list_all_versions(10)[0].retention_end_unix_ms;
    assert_eq!(end_unix_ms, Some(until_unix_ms + outage_ms));
}

#[test]
fn removal_of_a_part_that_is_kept_for_salvage_stays_until_its_erasure() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    let (upload, part) = (UploadId([1; 16]), (1, catalog.harness.build_object(&[0])));
    for operation in [
        build_create_upload("a", upload),
        build_put_part("a", upload, &part),
    ] {
        catalog.apply_operation(operation).unwrap();
    }
    catalog
        .harness
        .restore_backup(&catalog.harness.export_snapshot(), 7);
    catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
    let name = build_name("a");
    catalog
        .apply_operation(Operation::AbortUpload { name, upload })
        .unwrap();
    catalog.run_cleanup(10 * DAY_MS);
    let segments = [get_first_segment(&part.1)];
    assert_eq!(catalog.list_removed_segments("a"), segments);

    let erasure = catalog.submit_request(&segments);
    catalog.approve_request(Identity::Admin, erasure).unwrap();
    catalog.run_cleanup(0);
    catalog.run_cleanup(10 * DAY_MS);
    assert_eq!(catalog.list_removed_segments("a"), []);
}

#[test]
fn restore_does_not_keep_the_removal_of_a_segment_whose_dead_row_is_trimmed() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.put_segments("a", 1);
    catalog.delete_key("a");
    catalog.harness.end_grace_periods(u64::MAX);
    catalog.harness.rotate_lease();
    catalog.harness.trim_tables();
    catalog
        .harness
        .restore_backup(&catalog.harness.export_snapshot(), 7);
    catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
    catalog.run_cleanup(10 * DAY_MS);
    assert_eq!(catalog.list_removed_segments("a"), []);
}
