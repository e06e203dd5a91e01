//! Object Lock, and the order of the mutations that can lift a protection.

use crate::version_harness::*;
use coravel_protocol::command::Refusal;
use coravel_protocol::versions::DeletionOutcome::{Deleted, Locked};
use coravel_protocol::versions::RetentionMode::{Compliance, Governance};
use coravel_protocol::versions::*;
use coravel_types::FeatureLevel;

type Outcome = Result<(), Refusal>;

impl VersionHarness {
    fn build_retention(&self, mode: RetentionMode, day_count: u64) -> Option<Retention> {
        let until_unix_ms = self.date_unix_ms + day_count * DAY_MS;
        Some(Retention {
            mode,
            until_unix_ms,
        })
    }

    fn put_retained(&mut self, mode: RetentionMode, day_count: u64) -> VersionName {
        let lock = VersionLock {
            retention: self.build_retention(mode, day_count),
            legal_hold: None,
        };
        self.put_locked("a", Some(lock)).unwrap().0
    }

    fn set_retention(
        &mut self,
        retention: Option<Retention>,
        bypasses_governance: bool,
    ) -> Outcome {
        let change = VersionChange::SetRetention {
            bypasses_governance,
            retention,
        };
        self.change_version("a", None, change)
    }

    fn set_legal_hold(&mut self, version: Option<VersionName>, is_on: bool) -> Outcome {
        self.change_version("a", version, VersionChange::SetLegalHold { is_on })
    }

    fn set_default_retention(&mut self, day_count: Option<u32>) -> Outcome {
        let retention = day_count.map(|count| DefaultRetention {
            mode: Compliance,
            period: RetentionPeriod::Days(count),
        });
        self.change_bucket(BucketChange::SetObjectLock(retention))
    }
}

#[test]
fn lock_needs_versioning_and_keeps_it_enabled() {
    let mut catalog = VersionHarness::new();
    assert_eq!(
        catalog.set_default_retention(None),
        Err(Refusal::InvalidBucketState)
    );
    catalog.set_versioning(true).unwrap();
    let result = catalog.put_locked("a", Some(VersionLock::default()));
    assert_eq!(result, Err(Refusal::LockNotEnabled));
    catalog.put_version("a");
    assert_eq!(
        catalog.set_legal_hold(None, true),
        Err(Refusal::LockNotEnabled)
    );
    catalog.set_default_retention(None).unwrap();
    assert_eq!(
        catalog.set_versioning(false),
        Err(Refusal::InvalidBucketState)
    );
    catalog.set_legal_hold(None, true).unwrap();
}

#[test]
fn only_governance_yields_to_a_bypass_and_never_a_legal_hold() {
    let mut catalog = VersionHarness::with_object_lock();
    let [compliance, governance] =
        [Compliance, Governance].map(|mode| catalog.put_retained(mode, 1));
    assert_eq!(catalog.remove_version(compliance, true), Ok(Locked));
    assert_eq!(catalog.remove_version(governance, false), Ok(Locked));
    catalog.set_legal_hold(None, true).unwrap();
    assert_eq!(catalog.remove_version(governance, true), Ok(Locked));
    catalog.set_legal_hold(Some(governance), false).unwrap();
    let deletions = [compliance, governance].map(|name| Deletion {
        bypasses_governance: true,
        ..build_deletion("a", Some(name))
    });
    let outcome = catalog.delete_versions(deletions.into()).unwrap();
    assert_eq!(outcome.deletions, [Locked, Deleted]);
    assert_eq!(catalog.remove_version(compliance, true), Ok(Locked));
}

#[test]
fn retention_in_force_can_only_be_extended() {
    for (mode, other_mode) in [(Compliance, Governance), (Governance, Compliance)] {
        let mut catalog = VersionHarness::with_object_lock();
        catalog.put_retained(mode, 2);
        let changes = [
            None,
            catalog.build_retention(mode, 1),
            catalog.build_retention(other_mode, 9),
        ];
        for retention in changes {
            let result = catalog.set_retention(retention, mode == Compliance);
            assert_eq!(result, Err(Refusal::VersionLocked));
        }
        catalog
            .set_retention(catalog.build_retention(mode, 3), false)
            .unwrap();
        assert_eq!(
            catalog.set_retention(None, true).is_ok(),
            mode == Governance
        );
    }
}

#[test]
fn default_retention_ends_once_both_clocks_have_passed_it() {
    let mut catalog = VersionHarness::with_object_lock();
    catalog.set_default_retention(Some(2)).unwrap();
    let name = catalog.put_version("a");
    catalog.set_default_retention(None).unwrap();
    catalog.advance_clocks(DAY_MS);
    catalog.date_unix_ms += 100 * DAY_MS;
    assert_eq!(catalog.remove_version(name, true), Ok(Locked));
    catalog.advance_clocks(DAY_MS);
    assert_eq!(catalog.remove_version(name, false), Ok(Deleted));
}

#[test]
fn fast_date_clock_at_the_write_does_not_shorten_a_retention() {
    let mut catalog = VersionHarness::with_object_lock();
    let retention = catalog.build_retention(Compliance, 10);
    catalog.date_unix_ms += 9 * DAY_MS;
    let lock = VersionLock {
        retention,
        legal_hold: None,
    };
    let (name, _) = catalog.put_locked("a", Some(lock)).unwrap();
    catalog.date_unix_ms -= 9 * DAY_MS;
    catalog.advance_clocks(9 * DAY_MS);
    assert_eq!(catalog.remove_version(name, false), Ok(Locked));
    catalog.advance_clocks(DAY_MS);
    assert_eq!(catalog.remove_version(name, false), Ok(Deleted));
}

#[test]
fn retention_lasts_its_duration_on_the_slower_of_the_date_clock_and_the_gateways() {
    for (date_step_days, gateway_step_days) in [(40, 0), (9, 0), (0, 9)] {
        for is_set_later in [false, true] {
            let mut catalog = VersionHarness::with_object_lock();
            catalog.raise_level(FeatureLevel::GUARDED_ERASURE);
            let retention = catalog.build_retention(Compliance, 10);
            catalog.step_date_clock(date_step_days);
            catalog.gateway_lead_ms += gateway_step_days * DAY_MS as i64;
            let lock = VersionLock {
                retention: retention.filter(|_| !is_set_later),
                legal_hold: None,
            };
            let (name, _) = catalog.put_locked("a", Some(lock)).unwrap();
            if is_set_later {
                catalog.set_retention(retention, false).unwrap();
            }
            catalog.advance_clocks(10 * DAY_MS - 1000);
            // Only the duration protects the version from these clocks.
            catalog.date_unix_ms += 100 * DAY_MS;
            assert_eq!(catalog.remove_version(name, false), Ok(Locked));
            catalog.advance_clocks(1000);
            assert_eq!(catalog.remove_version(name, false), Ok(Deleted));
        }
    }
}

#[test]
fn gateways_clock_protects_an_older_retention_from_feature_level_10() {
    for (level, expected) in [
        (FeatureLevel::LIFECYCLE_AND_ERASURE, Deleted),
        (FeatureLevel::GUARDED_ERASURE, Locked),
    ] {
        let mut catalog = VersionHarness::with_object_lock();
        let lock = VersionLock {
            retention: catalog.build_retention(Compliance, 10),
            legal_hold: None,
        };
        catalog.step_date_clock(40);
        let (name, _) = catalog.put_locked("a", Some(lock)).unwrap();
        catalog.raise_level(level);
        assert_eq!(catalog.remove_version(name, false), Ok(expected));
    }
}

#[test]
fn default_replaces_a_retention_that_has_passed_on_both_clocks() {
    for (elapsed_days, date_step_days, expected_mode) in [(2, 0, Compliance), (0, 2, Governance)] {
        let mut catalog = VersionHarness::with_object_lock();
        catalog.raise_level(FeatureLevel::GUARDED_ERASURE);
        catalog.set_default_retention(Some(5)).unwrap();
        let lock = VersionLock {
            retention: catalog.build_retention(Governance, 1),
            legal_hold: None,
        };
        catalog.advance_clocks(elapsed_days * DAY_MS);
        catalog.step_date_clock(date_step_days);
        let (name, _) = catalog.put_locked("a", Some(lock)).unwrap();
        let retention = catalog.list_all_versions(1)[0].lock.retention;
        assert_eq!(retention.unwrap().mode, expected_mode);
        assert_eq!(catalog.remove_version(name, false), Ok(Locked));
    }
}

#[test]
fn delayed_request_does_not_undo_a_later_one() {
    /// The name is that of the key's noncurrent version.
    type Request = fn(&mut VersionHarness, VersionName) -> Outcome;
    let retain: Request =
        |catalog, _| catalog.set_retention(catalog.build_retention(Governance, 9), false);
    let release: Request = |catalog, _| catalog.set_retention(None, true);
    let remove_old: Request = |catalog, old| catalog.remove_version(old, true).map(drop);
    let cases: [(&str, Request, Request); 7] = [
        (
            "legal hold",
            |catalog, old| catalog.set_legal_hold(Some(old), true),
            |catalog, old| catalog.set_legal_hold(Some(old), false),
        ),
        ("retention", retain, release),
        (
            "retention of a new version",
            |catalog, _| catalog.put_locked("a", None).map(drop),
            release,
        ),
        (
            "retention by removal",
            |catalog, old| {
                let change = VersionChange::SetRetention {
                    bypasses_governance: false,
                    retention: catalog.build_retention(Governance, 9),
                };
                catalog.change_version("a", Some(old), change)
            },
            remove_old,
        ),
        (
            "promotion by removal",
            |catalog, old| catalog.promote_version("a", old),
            remove_old,
        ),
        (
            "promotion by release",
            |catalog, old| catalog.promote_version("a", old),
            release,
        ),
        (
            "default retention",
            |catalog, _| catalog.set_default_retention(Some(9)),
            |catalog, _| catalog.set_default_retention(None),
        ),
    ];
    for (case, send_later, send_delayed) in cases {
        let mut catalog = VersionHarness::with_object_lock();
        let [old, _] = [(); 2].map(|()| catalog.put_version("a"));
        let fence = catalog.read_fence();
        catalog.signed_unix_s = Some(103);
        send_later(&mut catalog, old).unwrap();
        catalog.next_fence = Some(fence);
        assert_eq!(
            send_delayed(&mut catalog, old),
            Err(Refusal::Conflict),
            "{case}"
        );
        catalog.signed_unix_s = Some(100);
        assert_eq!(
            send_delayed(&mut catalog, old),
            Err(Refusal::SignedTooEarly),
            "{case}"
        );
        catalog.signed_unix_s = Some(104);
        assert_eq!(send_delayed(&mut catalog, old), Ok(()), "{case}");
    }
}

#[test]
fn delayed_suspension_does_not_undo_a_later_enabling() {
    let mut catalog = VersionHarness::new();
    let fence = catalog.read_fence();
    catalog.set_versioning(true).unwrap();
    catalog.next_fence = Some(fence);
    assert_eq!(catalog.set_versioning(false), Err(Refusal::Conflict));
}
