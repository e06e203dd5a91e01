//! What the catalog checks before it applies a gateway's expiry.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use bytes::Bytes;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::{Operation, Precondition, Refusal};
use coravel_protocol::lifecycle::*;
use coravel_protocol::query::{ListLifecycles, Verdict};
use coravel_protocol::versions::DeletionOutcome::{
    Deleted, Locked, MarkerRemoved, PreconditionFailed,
};
use coravel_protocol::versions::*;
use coravel_types::{CommitIndex, FeatureLevel, GatewayId, HospitalId, UploadId};

impl VersionHarness {
    fn with_rules() -> Self {
        let mut catalog = Self::with_level(FeatureLevel::LIFECYCLE_AND_ERASURE);
        catalog.set_versioning(true).unwrap();
        catalog.store_rules(Some(Bytes::from_static(b"sealed")));
        catalog.renew_lease();
        catalog
    }

    fn renew_lease(&self) {
        let renewal = self.harness.writer.build_renewal();
        self.harness.apply_client(CALLER, renewal).unwrap();
    }

    fn find_rules(&self) -> Option<LifecycleEntry> {
        self.harness
            .run_query(CALLER, ListLifecycles {})
            .unwrap()
            .pop()
    }

    fn store_rules(&mut self, sealed: Option<Bytes>) {
        let operation = Operation::SetSetting {
            name: build_rules_setting_name(BUCKET),
            expected_revision: self.find_rules().map(|rules| rules.revision),
            sealed,
        };
        self.apply_operation(operation).unwrap();
    }

    /// Returns a due expiry of the listed version `name`, in its present role.
    fn plan_expiry(&self, name: VersionName, retained_count: u32) -> Expiry {
        let mut entries = self.list_all_versions(100).into_iter();
        let entry = entries.find(|entry| entry.name == name).unwrap();
        let version = ExpiredVersion {
            name,
            version: entry.summary.version,
            tags_revision: Some(entry.tags_revision),
        };
        let date_unix_ms = entry.summary.get_date_unix_ms();
        let (target, start_unix_ms) = match (entry.is_latest, entry.is_delete_marker) {
            (true, false) => (ExpiryTarget::Current(version), date_unix_ms),
            (true, true) => (ExpiryTarget::OnlyMarker(version), date_unix_ms),
            (false, _) => (
                ExpiryTarget::Noncurrent {
                    version,
                    retained_count,
                },
                entry.history.get_last_end().unwrap(),
            ),
        };
        Expiry {
            key: entry.key,
            target,
            start_unix_ms,
            due_unix_ms: self.date_unix_ms,
            retained_versions: None,
            late_write_age_ms: None,
        }
    }

    fn expire_by_revision(
        &mut self,
        rules_revision: CommitIndex,
        expiries: &[Expiry],
    ) -> Result<Vec<DeletionOutcome>, Refusal> {
        let operation = VersionOperation::Expire {
            bucket: BUCKET.into(),
            rules_revision,
            expiries: expiries.to_vec(),
        };
        Ok(self
            .apply_operation(Operation::Versions(operation))?
            .deletions)
    }

    fn expire_entry(&mut self, expiry: &Expiry) -> Result<DeletionOutcome, Refusal> {
        let revision = self.find_rules().unwrap().revision;
        Ok(self.expire_by_revision(revision, std::slice::from_ref(expiry))?[0])
    }

    fn add_marker(&mut self, key: &str) -> VersionName {
        let outcome = self.apply_operation(build_delete(key, Precondition::None));
        outcome.unwrap().name.unwrap()
    }
}

#[test]
fn expiry_is_refused_below_its_feature_level() {
    let result = VersionHarness::with_versioning().expire_by_revision(CommitIndex(1), &[]);
    assert_invalid(result.map(drop), "upgrade finalize");
}

#[test]
fn version_that_was_noncurrent_before_the_upgrade_expires() {
    let mut catalog = VersionHarness::with_versioning();
    let [old, current] = [(); 2].map(|()| catalog.put_version("a"));
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::LIFECYCLE_AND_ERASURE);
    catalog.harness.apply_internal(command).unwrap();
    catalog.store_rules(Some(Bytes::from_static(b"sealed")));
    catalog.renew_lease();
    let expiry = catalog.plan_expiry(old, 0);
    assert!(matches!(expiry.target, ExpiryTarget::Noncurrent { .. }));
    assert_eq!(catalog.expire_entry(&expiry), Ok(Deleted));
    let versions = catalog.list_all_versions(10);
    let names = Vec::from_iter(versions.iter().map(|entry| entry.name));
    assert_eq!(names, [current]);
}

#[test]
fn versions_of_one_key_expire_together_and_keep_their_grace_period() {
    let mut catalog = VersionHarness::with_rules();
    let (old, object) = catalog.put_locked("a", None).unwrap();
    let current = catalog.put_version("a");
    let expiries = [current, old].map(|name| catalog.plan_expiry(name, 0));
    let revision = catalog.find_rules().unwrap().revision;
    for expected in [Deleted, PreconditionFailed] {
        assert_eq!(
            catalog.expire_by_revision(revision, &expiries),
            Ok(vec![expected; 2])
        );
    }
    let versions = catalog.list_all_versions(10);
    assert_eq!(
        Vec::from_iter(versions.iter().map(|entry| entry.is_delete_marker)),
        [true, false]
    );
    assert_eq!(
        catalog.harness.get_verdict(get_first_segment(&object)),
        Verdict::Retained
    );
}

#[test]
fn replaced_or_removed_rules_expire_nothing() {
    for sealed in [None, Some(Bytes::from_static(b"narrower"))] {
        let mut catalog = VersionHarness::with_rules();
        let name = catalog.put_version("a");
        let (revision, expiry) = (
            catalog.find_rules().unwrap().revision,
            catalog.plan_expiry(name, 0),
        );
        catalog.store_rules(sealed);
        assert_eq!(
            catalog.expire_by_revision(revision, &[expiry]),
            Err(Refusal::PreconditionFailed)
        );
    }
}

#[test]
fn entry_waits_for_the_date_clock() {
    let mut catalog = VersionHarness::with_rules();
    let name = catalog.put_version("a");
    let mut expiry = catalog.plan_expiry(name, 0);
    expiry.due_unix_ms += DAY_MS;
    assert_eq!(catalog.expire_entry(&expiry), Ok(PreconditionFailed));
    catalog.date_unix_ms += DAY_MS;
    assert_eq!(catalog.expire_entry(&expiry), Ok(Deleted));
}

#[test]
fn age_that_starts_under_a_slow_date_clock_counts_from_the_gateways() {
    /// Starts the age of an entry, after the two versions have been written.
    type Start = fn(&mut VersionHarness, [VersionName; 2]) -> Expiry;
    let cases: [Start; 6] = [
        |catalog, _| {
            let name = catalog.put_version("a");
            catalog.plan_expiry(name, 0)
        },
        |catalog, [_, current]| {
            catalog.put_version("a");
            catalog.plan_expiry(current, 0)
        },
        |catalog, [old, _]| {
            catalog.promote_version("a", old).unwrap();
            catalog.plan_expiry(old, 0)
        },
        |catalog, [old, current]| {
            catalog.remove_version(current, false).unwrap();
            catalog.plan_expiry(old, 0)
        },
        |catalog, _| {
            let name = catalog.add_marker("b");
            catalog.plan_expiry(name, 0)
        },
        |catalog, _| {
            let (upload, start_unix_ms) = (UploadId([1; 16]), catalog.date_unix_ms);
            let creation = Operation::CreateUpload {
                name: build_name("a"),
                upload,
                created_unix_ms: start_unix_ms,
                sealed_attributes: Bytes::new(),
            };
            catalog.apply_operation(creation).unwrap();
            Expiry {
                key: "a".into(),
                target: ExpiryTarget::Upload(upload),
                start_unix_ms,
                due_unix_ms: start_unix_ms,
                retained_versions: None,
                late_write_age_ms: None,
            }
        },
    ];
    for (case_index, start_age) in cases.into_iter().enumerate() {
        let mut catalog = VersionHarness::with_rules();
        catalog.raise_level(FeatureLevel::GUARDED_ERASURE);
        catalog.renew_lease();
        let names = [(); 2].map(|()| catalog.put_version("a"));
        catalog.step_date_clock(-40);
        let mut expiry = start_age(&mut catalog, names);
        expiry.due_unix_ms += 30 * DAY_MS;
        catalog.step_date_clock(40);
        catalog.advance_clocks(30 * DAY_MS - 1000);
        let outcome = catalog.expire_entry(&expiry).unwrap();
        assert_eq!(outcome, PreconditionFailed, "case_index={case_index}");
        catalog.advance_clocks(1000);
        let outcome = catalog.expire_entry(&expiry).unwrap();
        assert_ne!(outcome, PreconditionFailed, "case_index={case_index}");
    }
}

#[test]
fn change_after_the_listing_prevents_the_expiry() {
    type Change = fn(&mut VersionHarness, [VersionName; 3]);
    fn set_tags(catalog: &mut VersionHarness, name: VersionName) {
        let VersionName::Unique { version, .. } = name else {
            unreachable!("versioning is enabled");
        };
        let change = VersionChange::SetTags {
            version,
            sealed_tags: None,
        };
        catalog.change_version("a", Some(name), change).unwrap();
    }
    fn promote_and_demote(catalog: &mut VersionHarness, names: [VersionName; 3]) {
        catalog.promote_version("a", names[0]).unwrap();
        catalog.promote_version("a", names[1]).unwrap();
        catalog.promote_version("a", names[2]).unwrap();
    }
    // Each case has the index of the expiring version, from the oldest to the current one.
    let cases: [(usize, Change); 8] = [
        (2, |catalog, _| _ = catalog.put_version("a")),
        (2, |catalog, names| set_tags(catalog, names[2])),
        (2, promote_and_demote),
        (0, |catalog, names| set_tags(catalog, names[0])),
        (0, |catalog, names| {
            catalog.promote_version("a", names[0]).unwrap()
        }),
        (0, promote_and_demote),
        (0, |catalog, names| {
            _ = catalog.remove_version(names[1], false).unwrap()
        }),
        (0, |catalog, names| {
            _ = catalog.remove_version(names[2], false).unwrap()
        }),
    ];
    for (case_index, (index, apply_change)) in cases.into_iter().enumerate() {
        for (is_changed, expected) in [(false, Deleted), (true, PreconditionFailed)] {
            let mut catalog = VersionHarness::with_rules();
            let names = [(); 3].map(|()| catalog.put_version("a"));
            let expiry = catalog.plan_expiry(names[index], 1);
            if is_changed {
                apply_change(&mut catalog, names);
            }
            assert_eq!(
                catalog.expire_entry(&expiry),
                Ok(expected),
                "case_index={case_index}"
            );
        }
    }
}

#[test]
fn delete_markers_are_not_retained_versions_and_expire_only_alone() {
    let mut catalog = VersionHarness::with_rules();
    let object = catalog.put_version("a");
    let markers = [(); 2].map(|()| catalog.add_marker("a"));
    for (name, retained_count, expected) in [
        (object, 1, PreconditionFailed),
        (markers[1], 0, PreconditionFailed),
        (object, 0, Deleted),
        (markers[1], 0, PreconditionFailed),
        (markers[0], 0, MarkerRemoved),
        (markers[1], 0, MarkerRemoved),
    ] {
        assert_eq!(
            catalog.expire_entry(&catalog.plan_expiry(name, retained_count)),
            Ok(expected)
        );
    }
}

#[test]
fn lock_that_follows_the_listing_holds() {
    let retention = Retention {
        mode: RetentionMode::Governance,
        until_unix_ms: u64::MAX / 2,
    };
    let set_retention = VersionChange::SetRetention {
        bypasses_governance: false,
        retention: Some(retention),
    };
    for change in [VersionChange::SetLegalHold { is_on: true }, set_retention] {
        let mut catalog = VersionHarness::with_rules();
        catalog
            .change_bucket(BucketChange::SetObjectLock(None))
            .unwrap();
        let [old, _] = [(); 2].map(|()| catalog.put_version("a"));
        let expiry = catalog.plan_expiry(old, 0);
        catalog.change_version("a", Some(old), change).unwrap();
        assert_eq!(catalog.expire_entry(&expiry), Ok(Locked));
    }
}

#[test]
fn completed_upload_is_not_aborted() {
    let (mut catalog, upload) = (VersionHarness::with_rules(), UploadId([1; 16]));
    let creation = build_create_upload("a", upload);
    let Operation::CreateUpload {
        created_unix_ms, ..
    } = creation
    else {
        unreachable!("build_create_upload returns a creation");
    };
    let expiry = Expiry {
        key: "a".into(),
        target: ExpiryTarget::Upload(upload),
        start_unix_ms: created_unix_ms,
        due_unix_ms: 0,
        retained_versions: None,
        late_write_age_ms: None,
    };
    catalog.apply_operation(creation.clone()).unwrap();
    assert_eq!(catalog.expire_entry(&expiry), Ok(Deleted));
    catalog.apply_operation(creation).unwrap();
    let part = (1, catalog.harness.build_object(&[0]));
    catalog
        .apply_operation(build_put_part("a", upload, &part))
        .unwrap();
    let completion = build_complete("a", upload, &[part], &catalog.harness.build_object(&[1]));
    catalog.apply_operation(completion).unwrap();
    assert_eq!(catalog.expire_entry(&expiry), Ok(PreconditionFailed));
    assert!(catalog.lookup_version("a", None).is_ok());
}

#[test]
fn rollback_report_pauses_the_rules_of_its_hospital_until_they_are_stored_again() {
    let gateway = GatewayId {
        hospital: HospitalId(GATEWAY.hospital.0 + 1),
        ..GATEWAY
    };
    for (reporter, is_paused) in [(gateway, false), (GATEWAY, true)] {
        let mut catalog = VersionHarness::with_rules();
        let names = ["a", "b"].map(|key| catalog.put_version(key));
        let command = InternalCommand::RecordRollback(reporter);
        catalog.harness.apply_internal(command).unwrap();
        assert_eq!(catalog.find_rules().unwrap().is_paused, is_paused);
        assert_eq!(
            catalog
                .expire_entry(&catalog.plan_expiry(names[0], 0))
                .is_err(),
            is_paused
        );
        catalog.store_rules(Some(Bytes::from_static(b"sealed")));
        assert_eq!(
            catalog.expire_entry(&catalog.plan_expiry(names[1], 0)),
            Ok(Deleted)
        );
    }
}

#[test]
fn expiry_waits_until_each_gateway_has_renewed_its_lease_after_an_election() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::LIFECYCLE_AND_ERASURE);
    catalog.store_rules(Some(Bytes::from_static(b"sealed")));
    catalog.put_version("a");
    let expiry = catalog.plan_expiry(VersionName::Null, 0);
    assert_eq!(
        catalog.expire_entry(&expiry),
        Err(Refusal::PreconditionFailed)
    );
    catalog.renew_lease();
    assert_eq!(catalog.expire_entry(&expiry), Ok(Deleted));
    assert_eq!(catalog.list_all_versions(10), []);
}

#[test]
fn named_versions_are_counted_below_many_delete_markers() {
    let mut catalog = VersionHarness::with_rules();
    let [oldest, older, newest] = [(); 3].map(|()| catalog.put_version("a"));
    let markers = Vec::from_iter((0..1000).map(|_| catalog.add_marker("a")));
    let current = catalog.put_version("a");
    let planned = catalog.plan_expiry(oldest, 2);
    let build_expiry = |names: &[VersionName]| Expiry {
        retained_versions: Some(names.to_vec()),
        ..planned.clone()
    };
    let valid = build_expiry(&[newest, older]);
    assert_eq!(catalog.expire_entry(&valid), Ok(PreconditionFailed));
    catalog.raise_level(FeatureLevel::GUARDED_ERASURE);
    for second in [newest, oldest, markers[0], current, VersionName::Null] {
        let outcome = catalog.expire_entry(&build_expiry(&[newest, second]));
        assert_eq!(outcome, Ok(PreconditionFailed), "{second:?}");
    }
    assert_eq!(catalog.expire_entry(&valid), Ok(Deleted));
}

#[test]
fn slow_date_clock_leaves_a_day_to_a_write_after_the_date_of_a_rule() {
    let mut catalog = VersionHarness::with_rules();
    catalog.raise_level(FeatureLevel::GUARDED_ERASURE);
    catalog.step_date_clock(-1);
    let name = catalog.put_version("a");
    let expiry = Expiry {
        due_unix_ms: catalog.date_unix_ms + 30_000,
        late_write_age_ms: Some(DAY_MS),
        ..catalog.plan_expiry(name, 0)
    };
    catalog.step_date_clock(1);
    for expected in [PreconditionFailed, Deleted] {
        catalog.advance_clocks(DAY_MS / 2);
        assert_eq!(catalog.expire_entry(&expiry), Ok(expected));
    }
}
