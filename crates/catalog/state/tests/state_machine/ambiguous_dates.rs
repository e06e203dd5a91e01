//! Dates that a lost version, or one of a replaced bucket, may have had.

use crate::fixture::*;
use crate::harness::*;
use crate::names::ID;
use crate::version_harness::*;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::{Operation, Precondition};
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::{LookupObject, SealedQuery, TypedQuery};
use coravel_types::{FeatureLevel, GatewayId, HospitalId};

impl VersionHarness {
    /// Returns whether the date of `key` is shared, and its `lost_until_unix_ms`.
    fn get_ambiguity(&self, key: &str) -> (bool, Option<u64>) {
        let query = Box::new(build_lookup(key).into());
        let query = match self.name_key_id {
            Some(name_key_id) => SealedQuery { name_key_id, query }.into(),
            None => *query,
        };
        let bytes = self.harness.machine.run_query(CALLER, &query);
        let response = LookupObject::decode_response(&bytes.unwrap().unwrap()).unwrap();
        let is_shared = response.is_date_shared == Some(true);
        (is_shared, response.lost_until_unix_ms)
    }

    /// Writes "old", and a second later "last".
    fn with_two_seconds() -> Self {
        let mut catalog = Self::with_level(FeatureLevel::GUARDED_ERASURE);
        for key in ["old", "last"] {
            catalog.advance_clocks(1000);
            catalog.put_version(key);
        }
        catalog.advance_clocks(5000);
        catalog
    }

    /// The last branch has the ID of the harness's tickets.
    fn restart_branch(&self) {
        for id in [BranchId(2), BranchId(1)] {
            let started_unix_ms = self.date_unix_ms;
            let command = InternalCommand::StartBranch(Branch {
                id,
                started_unix_ms,
            });
            self.harness.apply_internal(command).unwrap();
        }
    }

    fn recreate_bucket(&mut self, is_sealed: bool) {
        self.name_key_id = None;
        if is_sealed {
            self.recreate_sealed_bucket().unwrap();
            self.name_key_id = Some(ID);
            return;
        }
        let deletion = Operation::DeleteBucket {
            bucket: BUCKET.into(),
        };
        let creation = Operation::CreateBucket {
            bucket: BUCKET.into(),
            created_unix_ms: self.date_unix_ms,
        };
        for operation in [deletion, creation] {
            self.apply_operation(operation).unwrap();
        }
    }
}

#[test]
fn restore_makes_the_dates_since_an_older_version_ambiguous() {
    let mut catalog = VersionHarness::with_two_seconds();
    let harness = &catalog.harness;
    harness.restore_backup(&harness.export_snapshot(), 2);
    catalog.restart_branch();
    assert_eq!(catalog.get_ambiguity("old"), (false, Some(u64::MAX)));
    catalog.harness.writer = catalog.harness.catalog.open_lease(GATEWAY);
    // Neither the restore nor the election has a date on which the clocks agree.
    catalog.date_unix_ms += 600_000;
    catalog.put_version("new");
    let end_unix_ms = Some(catalog.date_unix_ms);
    catalog.put_version("new");
    assert_eq!(catalog.get_ambiguity("old"), (false, end_unix_ms));
    assert_eq!(catalog.get_ambiguity("last"), (true, end_unix_ms));
}

#[test]
fn restore_below_level_10_is_dated_by_its_host() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::LIFECYCLE_AND_ERASURE);
    catalog.put_version("old");
    let harness = &catalog.harness;
    harness.restore_backup(&harness.export_snapshot(), 2);
    assert_eq!(catalog.get_ambiguity("old"), (false, Some(harness.unix_ms)));
}

#[test]
fn rollback_makes_dates_ambiguous_only_for_older_versions_of_its_hospital() {
    let mut catalog = VersionHarness::with_two_seconds();
    catalog.restart_branch();
    let other_gateway = GatewayId {
        hospital: HospitalId(GATEWAY.hospital.0 + 1),
        ..GATEWAY
    };
    for gateway in [other_gateway, GATEWAY] {
        assert_eq!(catalog.get_ambiguity("last"), (false, None));
        let command = InternalCommand::RecordRollback(gateway);
        catalog.harness.apply_internal(command).unwrap();
    }
    catalog.put_version("new");
    let end_unix_ms = Some(catalog.date_unix_ms);
    assert_eq!(catalog.get_ambiguity("old"), (false, end_unix_ms));
    assert_eq!(catalog.get_ambiguity("last"), (true, end_unix_ms));
    assert_eq!(catalog.get_ambiguity("new"), (false, None));
}

#[test]
fn second_of_a_replacement_is_shared_unless_all_buckets_were_plain() {
    for form_bits in 0..8 {
        let forms = [1, 2, 4].map(|bit| form_bits & bit != 0);
        let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
        catalog.recreate_bucket(forms[0]);
        catalog.advance_clocks(1000);
        for is_sealed in &forms[1..] {
            catalog.recreate_bucket(*is_sealed);
        }
        catalog.put_version("a");
        catalog.advance_clocks(1000);
        catalog.put_version("b");
        let flags = ["a", "b"].map(|key| catalog.get_ambiguity(key).0);
        assert_eq!(flags, [forms.contains(&true), false], "forms={forms:?}");
    }
}

#[test]
fn undeleted_null_version_keeps_the_shared_second_of_its_write() {
    for write_count in [1, 2] {
        let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
        for _ in 0..write_count {
            catalog.put_version("a");
        }
        catalog.set_versioning(true).unwrap();
        catalog.advance_clocks(5000);
        let marker = catalog.apply_operation(build_delete("a", Precondition::None));
        catalog
            .remove_version(marker.unwrap().name.unwrap(), false)
            .unwrap();
        assert_eq!(catalog.get_ambiguity("a").0, write_count == 2);
    }
}
