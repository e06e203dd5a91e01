//! What a catalog protects after a restore that has lost a lock.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use bytes::Bytes;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::lifecycle::build_rules_setting_name;
use coravel_protocol::lock_digests::{LOCK_DIGEST_LEVEL, LockDigests, LockScope};
use coravel_protocol::query::{ListRemovals, Verdict};
use coravel_protocol::versions::*;
use coravel_types::*;

const HOLD: VersionChange = VersionChange::SetLegalHold { is_on: true };

impl VersionHarness {
    fn with_lock_digests() -> Self {
        let mut catalog = Self::with_level(LOCK_DIGEST_LEVEL);
        catalog.set_versioning(true).unwrap();
        catalog
    }

    fn enable_object_lock(&mut self) {
        self.change_bucket(BucketChange::SetObjectLock(None))
            .unwrap();
    }

    fn get_lock_digests(&self) -> LockDigests {
        self.harness.machine.get_head_state().lock_digests.unwrap()
    }

    /// Restores `backup`, and accepts the loss of a head with `digests`.
    fn accept_lost_head(&mut self, backup: &[u8], incarnation: u64, digests: LockDigests) {
        self.harness.restore_backup(backup, incarnation);
        for command in [
            InternalCommand::RaiseFeatureLevel(LOCK_DIGEST_LEVEL),
            InternalCommand::AdoptLockDigests(digests.into()),
        ] {
            self.harness.apply_internal(command).unwrap();
        }
        self.harness.reopen_database();
        self.harness.writer = self.harness.catalog.open_lease(GATEWAY);
    }

    fn lose_commits_after(&mut self, backup: &[u8], incarnation: u64) {
        self.accept_lost_head(backup, incarnation, self.get_lock_digests());
    }

    fn confirm_locks(&self, lost_at: CommitIndex) {
        self.harness
            .apply_client(CALLER, Command::ConfirmLocks { lost_at })
            .unwrap();
    }
}

#[test]
fn older_data_survives_every_deletion_until_the_locks_are_confirmed() {
    let mut catalog = VersionHarness::with_level(LOCK_DIGEST_LEVEL);
    let [kept, overwritten, requested] = ["a", "b", "c"].map(|key| catalog.put_segments(key, 1));
    catalog.delete_key("c");
    let erasure = catalog.submit_request(&requested);
    let backup = catalog.harness.export_snapshot();
    catalog.set_versioning(true).unwrap();
    catalog.enable_object_lock();
    catalog.lose_commits_after(&backup, 99);

    let outcome = catalog.remove_version(VersionName::Null, true);
    assert_eq!(outcome, Ok(DeletionOutcome::Locked));
    let newer = catalog.put_segments("b", 1);
    catalog.delete_key("b");
    assert_invalid(
        catalog.add_chunk(ErasureId([1; 16]), 0, &overwritten),
        "confirm-locks",
    );
    assert_invalid(
        catalog.approve_request(Identity::Admin, erasure),
        "confirm-locks",
    );
    let lost_at = catalog.get_coverage().locks_lost_at.unwrap();
    catalog.confirm_locks(CommitIndex(lost_at.0 - 1));
    catalog.run_cleanup(10 * DAY_MS);
    catalog.check_verdicts(&overwritten, Verdict::Retained);
    catalog.check_verdicts(&newer, Verdict::Dead);

    catalog.confirm_locks(lost_at);
    let outcome = catalog.remove_version(VersionName::Null, false);
    assert_eq!(outcome, Ok(DeletionOutcome::Deleted));
    catalog.run_cleanup(DAY_MS);
    catalog.check_verdicts(&[kept, overwritten].concat(), Verdict::Dead);
}

#[test]
fn only_the_loss_of_a_lock_needs_a_confirmation() {
    let retention = Retention {
        mode: RetentionMode::Compliance,
        until_unix_ms: 4_000_000_000_000,
    };
    let set_retention = VersionChange::SetRetention {
        bypasses_governance: false,
        retention: Some(retention),
    };
    let release = VersionChange::SetLegalHold { is_on: false };
    for (change, expected) in [(HOLD, true), (set_retention, true), (release, false)] {
        let mut catalog = VersionHarness::with_lock_digests();
        catalog.enable_object_lock();
        catalog.put_version("a");
        let backup = catalog.harness.export_snapshot();
        catalog.put_version("b");
        catalog.change_version("a", None, change).unwrap();
        catalog.lose_commits_after(&backup, 99);
        assert_eq!(catalog.get_coverage().locks_lost_at.is_some(), expected);
    }
}

#[test]
fn lost_lock_of_another_hospital_needs_no_confirmation() {
    let mut catalog = VersionHarness::with_lock_digests();
    catalog.enable_object_lock();
    let (backup, mut digests) = (
        catalog.harness.export_snapshot(),
        catalog.get_lock_digests(),
    );
    digests.set_digest(HospitalId(GATEWAY.hospital.0 + 1), LockScope::Bucket, 7);
    catalog.accept_lost_head(&backup, 99, digests);
    assert_eq!(catalog.get_coverage().locks_lost_at, None);
}

#[test]
fn loss_counts_for_a_hospital_without_a_bucket_in_the_backup() {
    let mut catalog = VersionHarness::with_lock_digests();
    let bucket = BUCKET.into();
    catalog
        .apply_operation(Operation::DeleteBucket { bucket })
        .unwrap();
    let backup = catalog.harness.export_snapshot();
    catalog.change_bucket(BucketChange::CreateLocked).unwrap();
    let lost = catalog.put_segments("a", 1);
    catalog.lose_commits_after(&backup, 99);
    assert_invalid(
        catalog.add_chunk(ErasureId([1; 16]), 0, &lost),
        "confirm-locks",
    );
}

#[test]
fn bucket_that_follows_a_lost_object_lock_may_have_a_locked_predecessor() {
    for is_bucket_lock_lost in [true, false] {
        let mut catalog = VersionHarness::with_lock_digests();
        let early_backup = catalog.harness.export_snapshot();
        catalog.enable_object_lock();
        catalog.put_version("a");
        let late_backup = catalog.harness.export_snapshot();
        catalog.change_version("a", None, HOLD).unwrap();
        let backup = if is_bucket_lock_lost {
            early_backup
        } else {
            late_backup
        };
        catalog.lose_commits_after(&backup, 99);
        catalog.confirm_locks(catalog.get_coverage().locks_lost_at.unwrap());
        let creation = Operation::CreateBucket {
            bucket: "later".into(),
            created_unix_ms: 0,
        };
        catalog.apply_operation(creation).unwrap();
        let answers = [BUCKET, "later"].map(|bucket| {
            let query = ListRemovals {
                bucket: bucket.into(),
                cursor: None,
            };
            catalog
                .harness
                .run_query(CALLER, query)
                .unwrap()
                .had_object_lock
        });
        assert_eq!(answers, [None, is_bucket_lock_lost.then_some(true)]);
    }
}

#[test]
fn second_restore_of_a_backup_detects_the_loss_again() {
    let mut catalog = VersionHarness::with_lock_digests();
    let backup = catalog.harness.export_snapshot();
    catalog.enable_object_lock();
    for incarnation in [98, 99] {
        catalog.lose_commits_after(&backup, incarnation);
        catalog.confirm_locks(catalog.get_coverage().locks_lost_at.unwrap());
        assert_eq!(catalog.get_coverage().locks_lost_at, None);
    }
}

#[test]
fn restore_after_an_unfenced_one_detects_the_possible_loss_again() {
    let mut catalog = VersionHarness::with_lock_digests();
    let backup = catalog.harness.export_snapshot();
    catalog.harness.restore_backup(&backup, 98);
    let command = InternalCommand::AssumeLostLocks;
    catalog.harness.apply_internal(command).unwrap();
    catalog.lose_commits_after(&backup, 99);
    assert!(catalog.get_coverage().locks_lost_at.is_some());
}

#[test]
fn backup_from_before_the_upgrade_may_lack_any_lock() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::LIFECYCLE_AND_ERASURE);
    catalog.set_versioning(true).unwrap();
    let backup = catalog.harness.export_snapshot();
    catalog.enable_object_lock();
    assert_eq!(catalog.harness.machine.get_head_state().lock_digests, None);
    let command = InternalCommand::RaiseFeatureLevel(LOCK_DIGEST_LEVEL);
    catalog.harness.apply_internal(command).unwrap();
    catalog.lose_commits_after(&backup, 99);
    assert!(catalog.get_coverage().locks_lost_at.is_some());
}

#[test]
fn tags_wait_for_a_settled_head_only_in_a_bucket_with_rules() {
    let mut catalog = VersionHarness::with_lock_digests();
    let [tagged, plain] = ["a", "b"].map(|key| catalog.put_locked(key, None).unwrap().1);
    let set_tags = Operation::SetTags {
        name: build_name("a"),
        version: tagged.manifest.summary.version,
        sealed_tags: Some(Bytes::from_static(b"tags")),
    };
    catalog.apply_operation(set_tags.clone()).unwrap();
    let copy = catalog.harness.build_object(&[0]);
    let [replace_tagged, replace_plain] = [("a", tagged), ("b", plain)].map(|(key, object)| {
        build_put(
            key,
            &copy,
            Precondition::Version(object.manifest.summary.version),
        )
    });
    let set_rules = Operation::SetSetting {
        name: build_rules_setting_name(BUCKET),
        expected_revision: None,
        sealed: Some(Bytes::from_static(b"rules")),
    };
    let operations = [
        set_tags,
        set_rules.clone(),
        build_delete("a", Precondition::None),
        replace_tagged,
        replace_plain,
    ];
    let list_answers = |catalog: &VersionHarness| {
        let machine = &catalog.harness.machine;
        operations.each_ref().map(|operation| {
            machine
                .needs_settlement(GATEWAY.hospital, operation)
                .unwrap()
        })
    };
    assert_eq!(list_answers(&catalog), [false, true, false, false, false]);
    catalog.apply_operation(set_rules).unwrap();
    assert_eq!(list_answers(&catalog), [true, true, false, true, false]);
}

#[test]
fn undeletions_wait_for_a_settled_head_only_in_a_bucket_with_rules() {
    let mut catalog = VersionHarness::with_lock_digests();
    let build_deletions = |version| VersionOperation::DeleteVersions {
        bucket: BUCKET.into(),
        deletions: vec![build_deletion("a", version)],
        keeps_locked_keys: None,
    };
    let operations = [
        build_deletions(None),
        build_deletions(Some(VersionName::Null)),
        VersionOperation::ChangeVersion {
            name: build_name("a"),
            version: Some(VersionName::Null),
            change: VersionChange::Promote {
                expected_position: Default::default(),
            },
        },
        VersionOperation::ChangeBucket {
            bucket: BUCKET.into(),
            change: BucketChange::SetVersioning { is_enabled: true },
        },
    ];
    let list_answers = |catalog: &VersionHarness| {
        let machine = &catalog.harness.machine;
        operations.clone().map(|operation| {
            let answer =
                machine.needs_settlement(GATEWAY.hospital, &Operation::Versions(operation));
            answer.unwrap()
        })
    };
    assert_eq!(list_answers(&catalog), [false, false, false, true]);
    let set_rules = Operation::SetSetting {
        name: build_rules_setting_name(BUCKET),
        expected_revision: None,
        sealed: Some(Bytes::from_static(b"rules")),
    };
    catalog.apply_operation(set_rules).unwrap();
    assert_eq!(list_answers(&catalog), [false, true, true, true]);
}
