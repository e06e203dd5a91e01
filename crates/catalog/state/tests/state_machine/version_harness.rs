//! A catalog with versions, and shorthands for their mutations and queries.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::*;
use coravel_protocol::ticket::{Ticket, TicketOrder, TicketTime};
use coravel_protocol::versions::*;
use coravel_types::{FeatureLevel, NameKeyId};

pub const DAY_MS: u64 = 86_400_000;
const BRANCH: BranchId = BranchId(1);

/// Each mutation advances the catalog's time and the date clock by a millisecond.
pub struct VersionHarness {
    pub harness: Harness,
    pub date_unix_ms: u64,
    /// How far the gateway's clock is ahead of the date clock.
    pub gateway_lead_ms: i64,
    /// Replaces the fence of the next mutation.
    pub next_fence: Option<TicketTime>,
    /// The signed date of the following mutations.
    pub signed_unix_s: Option<u64>,
    /// The name key of the following mutations.
    pub name_key_id: Option<NameKeyId>,
}

impl VersionHarness {
    pub fn new() -> Self {
        Self::with_level(FeatureLevel::VERSIONS_AND_NODE_MAPS)
    }

    pub fn with_level(level: FeatureLevel) -> Self {
        Self::from_harness(Harness::with_level(level))
    }

    pub fn from_harness(harness: Harness) -> Self {
        let branch = Branch {
            id: BRANCH,
            ..Branch::default()
        };
        let command = InternalCommand::StartBranch(branch);
        harness.apply_internal(command).unwrap();
        Self {
            harness,
            date_unix_ms: 1_900_000_000_000,
            gateway_lead_ms: 0,
            next_fence: None,
            signed_unix_s: None,
            name_key_id: None,
        }
    }

    pub fn with_versioning() -> Self {
        let mut catalog = Self::new();
        catalog.set_versioning(true).unwrap();
        catalog
    }

    pub fn with_object_lock() -> Self {
        let mut catalog = Self::with_versioning();
        catalog
            .change_bucket(BucketChange::SetObjectLock(None))
            .unwrap();
        catalog
    }

    pub fn advance_clocks(&mut self, duration_ms: u64) {
        self.harness.catalog.unix_ms += duration_ms;
        self.date_unix_ms += duration_ms;
    }

    /// Steps the date clock, and not the gateway's.
    pub fn step_date_clock(&mut self, day_count: i64) {
        let step_ms = day_count * DAY_MS as i64;
        self.date_unix_ms = self.date_unix_ms.strict_add_signed(step_ms);
        self.gateway_lead_ms -= step_ms;
    }

    pub fn raise_level(&mut self, level: FeatureLevel) {
        let command = InternalCommand::RaiseFeatureLevel(level);
        self.harness.apply_internal(command).unwrap();
    }

    /// Returns a fence that follows all earlier mutations and precedes all later ones.
    pub fn read_fence(&mut self) -> TicketTime {
        self.advance_clocks(1);
        TicketTime::from_unix_ms(self.harness.unix_ms)
    }

    pub fn apply_operation(&mut self, operation: Operation) -> Result<VersionOutcome, Refusal> {
        let time = self.read_fence();
        let start = self.harness.machine.get_position();
        let Command::Mutate(mut mutation) = self.harness.writer.build_mutation(start, operation)
        else {
            unreachable!("build_mutation returns a mutation");
        };
        mutation.order = MutationOrder::Ticket(TicketOrder {
            ticket: Ticket {
                branch: BRANCH,
                time,
            },
            fence: self.next_fence.take().unwrap_or(time),
            is_kept_on_refusal: false,
        });
        mutation.name_key_id = self.name_key_id;
        mutation.proposed_unix_ms = Some(self.date_unix_ms);
        mutation.sent_unix_ms = self.date_unix_ms.checked_add_signed(self.gateway_lead_ms);
        mutation.signature = self.signed_unix_s.map(|unix_s| MutationSignature {
            date: SignatureDate { signer: 1, unix_s },
            deadline_unix_s: unix_s + 1,
            max_unix_s: u64::MAX,
        });
        let (request_id, order) = (mutation.request_id, mutation.order);
        self.harness
            .apply_client(CALLER, Command::Mutate(mutation))?;
        let reply = self
            .harness
            .machine
            .build_acknowledgement(request_id, order);
        Ok(reply.unwrap().unwrap().versions.unwrap_or_default())
    }

    pub fn change_bucket(&mut self, change: BucketChange) -> Outcome {
        let bucket = BUCKET.into();
        let operation = VersionOperation::ChangeBucket { bucket, change };
        self.apply_operation(Operation::Versions(operation))
            .map(drop)
    }

    pub fn set_versioning(&mut self, is_enabled: bool) -> Outcome {
        self.change_bucket(BucketChange::SetVersioning { is_enabled })
    }

    /// Returns the name of the new version, and its manifest.
    pub fn put_locked(
        &mut self,
        key: &str,
        lock: Option<VersionLock>,
    ) -> Result<(VersionName, StoredManifest), Refusal> {
        let object = self.harness.build_object(&[0]);
        let outcome = self.apply_operation(Operation::PutObject {
            name: build_name(key),
            object: object.clone(),
            sealed_tags: None,
            precondition: Precondition::None,
            lock,
        })?;
        Ok((outcome.name.unwrap_or(VersionName::Null), object))
    }

    pub fn put_version(&mut self, key: &str) -> VersionName {
        self.put_locked(key, None).unwrap().0
    }

    pub fn delete_versions(&mut self, deletions: Vec<Deletion>) -> Result<VersionOutcome, Refusal> {
        let bucket = BUCKET.into();
        let operation = VersionOperation::DeleteVersions {
            bucket,
            deletions,
            keeps_locked_keys: None,
        };
        self.apply_operation(Operation::Versions(operation))
    }

    pub fn remove_version(
        &mut self,
        name: VersionName,
        bypasses_governance: bool,
    ) -> Result<DeletionOutcome, Refusal> {
        let deletion = Deletion {
            bypasses_governance,
            ..build_deletion("a", Some(name))
        };
        Ok(self.delete_versions(vec![deletion])?.deletions[0])
    }

    pub fn change_version(
        &mut self,
        key: &str,
        version: Option<VersionName>,
        change: VersionChange,
    ) -> Outcome {
        let operation = VersionOperation::ChangeVersion {
            name: build_name(key),
            version,
            change,
        };
        self.apply_operation(Operation::Versions(operation))
            .map(drop)
    }

    pub fn promote_version(&mut self, key: &str, name: VersionName) -> Outcome {
        let versions = self.list_all_versions(1000);
        let latest = versions.iter().find(|entry| entry.key == key);
        let expected_position = latest.map(|entry| entry.position).unwrap_or_default();
        self.change_version(
            key,
            Some(name),
            VersionChange::Promote { expected_position },
        )
    }

    pub fn lookup_version(
        &self,
        key: &str,
        version: Option<VersionName>,
    ) -> Result<LookupResponse, Refusal> {
        let query = LookupObject {
            version,
            ..build_lookup(key)
        };
        self.harness.run_query(CALLER, query)
    }

    pub fn list_page(
        &self,
        after: Option<(&str, VersionName)>,
        max_count: u16,
    ) -> ListPage<VersionEntry> {
        let query = ListVersions {
            bucket: BUCKET.into(),
            range: ListRange {
                start_after: after.map(|(key, _)| key.into()),
                max_count,
                ..ListRange::default()
            },
            after_version: after.map(|(_, name)| name),
        };
        self.harness.run_query(CALLER, query).unwrap()
    }

    pub fn list_all_versions(&self, page_size: u16) -> Vec<VersionEntry> {
        let mut entries: Vec<VersionEntry> = Vec::new();
        loop {
            let after = entries.last().map(|last| (last.key.as_str(), last.name));
            let page = self.list_page(after, page_size);
            entries.extend(page.entries);
            if !page.is_truncated {
                return entries;
            }
        }
    }
}

pub fn build_deletion(key: &str, version: Option<VersionName>) -> Deletion {
    Deletion {
        key: key.into(),
        version,
        precondition: Precondition::None,
        bypasses_governance: false,
    }
}
