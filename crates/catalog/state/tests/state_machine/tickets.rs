//! The order and dates of mutations with tickets (I11).

use crate::fixture::*;
use crate::harness::*;
use bytes::Bytes;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::{GetSetting, LookupResponse};
use coravel_protocol::ticket::{Ticket, TicketOrder, TicketTime};
use coravel_types::{FeatureLevel, UploadId, VersionId};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

const UPLOAD: UploadId = UploadId([1; 16]);
const CONFLICT: Outcome = Err(Refusal::Conflict);

/// A catalog at feature level 7. The times of its tickets are microseconds since the upgrade.
struct Leader {
    harness: Harness,
    branch: BranchId,
    upgrade_time: TicketTime,
    /// The date clock.
    date_unix_ms: u64,
}

impl Leader {
    fn new() -> Self {
        Self::upgrade_harness(Harness::with_level(FeatureLevel::STRICT_RESTORE))
    }

    fn upgrade_harness(mut harness: Harness) -> Self {
        let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::TICKETS_AND_LEASES);
        harness.apply_internal(command).unwrap();
        let upgrade_time = TicketTime::from_unix_ms(harness.unix_ms);
        harness.catalog.unix_ms += 1000;
        let mut leader = Self {
            harness,
            branch: BranchId(0),
            upgrade_time,
            date_unix_ms: 0,
        };
        leader.start_branch();
        leader
    }

    fn start_branch(&mut self) {
        self.branch.0 += 1;
        let branch = Branch {
            id: self.branch,
            ..Branch::default()
        };
        let command = InternalCommand::StartBranch(branch);
        self.harness.apply_internal(command).unwrap();
    }

    fn build_mutation(&mut self, fence: i64, ticket: i64, operation: Operation) -> Mutation {
        let get_time = |offset| TicketTime(self.upgrade_time.0.strict_add_signed(offset));
        let order = MutationOrder::Ticket(TicketOrder {
            ticket: Ticket {
                branch: self.branch,
                time: get_time(ticket),
            },
            fence: get_time(fence),
            is_kept_on_refusal: false,
        });
        let start = self.harness.machine.get_position();
        let Command::Mutate(mutation) = self.harness.writer.build_mutation(start, operation) else {
            unreachable!("build_mutation returns a mutation");
        };
        Mutation {
            order,
            proposed_unix_ms: Some(self.date_unix_ms),
            ..*mutation
        }
    }

    fn apply_mutation(&self, mutation: &Mutation) -> Outcome {
        let command = Command::Mutate(Box::new(mutation.clone()));
        self.harness.apply_client(CALLER, command)
    }

    fn apply_late(&mut self, fence: i64, ticket: i64, operation: Operation) -> Outcome {
        let mutation = self.build_mutation(fence, ticket, operation);
        self.apply_mutation(&mutation)
    }

    fn apply_timely(&mut self, ticket: i64, operation: Operation) -> Outcome {
        self.apply_late(ticket, ticket, operation)
    }

    fn build_put(&mut self) -> Operation {
        build_put("a", &self.harness.build_object(&[0]), Precondition::None)
    }

    fn build_part(&mut self, part_number: u16) -> Operation {
        build_put_part("a", UPLOAD, &(part_number, self.harness.build_object(&[0])))
    }

    fn build_tags(&self) -> Operation {
        Operation::SetTags {
            name: build_name("a"),
            version: self.harness.lookup_object("a").unwrap().summary.version,
            sealed_tags: Some(Bytes::from_static(b"tags")),
        }
    }

    fn build_setting(&self, sealed: Option<&'static [u8]>) -> Operation {
        let name = SettingName {
            bucket: Some(BUCKET.into()),
            name: "cors".into(),
        };
        let current = self
            .harness
            .run_query(CALLER, GetSetting { name: name.clone() });
        Operation::SetSetting {
            name,
            expected_revision: current.unwrap().map(|setting| setting.revision),
            sealed: sealed.map(Bytes::from_static),
        }
    }

    /// Returns the lookup of a version with the sealed date `sealed_unix_ms`.
    fn put_version(&mut self, sealed_unix_ms: u64, date_unix_ms: u64) -> LookupResponse {
        let mut object = self.harness.build_object(&[0]);
        object.manifest.summary.modified_unix_ms = sealed_unix_ms;
        object.manifest.summary.date_offset_ms = Some(12_345);
        self.date_unix_ms = date_unix_ms;
        let ticket = self.harness.machine.get_position().index.0 as i64;
        let operation = build_put("a", &object, Precondition::None);
        let mutation = self.build_mutation(ticket, ticket, operation);
        self.apply_mutation(&mutation).unwrap();
        let response = self.harness.run_query(CALLER, build_lookup("a")).unwrap();
        let recorded = self
            .harness
            .machine
            .build_acknowledgement(mutation.request_id, mutation.order)
            .unwrap();
        assert_eq!(recorded.unwrap().date_unix_ms, Some(get_date(&response)));
        response
    }
}

fn get_date(response: &LookupResponse) -> u64 {
    response
        .manifest
        .as_ref()
        .unwrap()
        .summary
        .get_date_unix_ms()
}

fn build_create_bucket() -> Operation {
    Operation::CreateBucket {
        bucket: BUCKET.into(),
        created_unix_ms: 0,
    }
}

fn build_delete_bucket() -> Operation {
    Operation::DeleteBucket {
        bucket: BUCKET.into(),
    }
}

/// The leader reads a mutation's outcome after its commit, when later commands may have been applied.
#[test]
fn outcome_that_is_trimmed_before_the_acknowledgement_is_unknown() {
    let mut leader = Leader::new();
    let date_unix_ms = leader.harness.unix_ms + 5000;
    leader.date_unix_ms = date_unix_ms;
    let operation = leader.build_put();
    let mutation = leader.build_mutation(1, 1, operation);
    leader.apply_mutation(&mutation).unwrap();
    let read_date = |harness: &Harness| {
        let machine = &harness.machine;
        let reply = machine.build_acknowledgement(mutation.request_id, mutation.order);
        reply.unwrap().map(|reply| reply.date_unix_ms)
    };
    leader.harness.trim_tables();
    assert_eq!(read_date(&leader.harness), Ok(Some(date_unix_ms)));
    leader.harness.rotate_lease();
    assert_eq!(read_date(&leader.harness), Ok(Some(date_unix_ms)));
    leader.harness.trim_tables();
    let reply = read_date(&leader.harness);
    let is_unknown = matches!(reply, Err(CatalogFailure::OutcomeUnknown { .. }));
    assert!(is_unknown, "reply={reply:?}");
}

type Builder = fn(&mut Leader) -> Operation;

#[test]
fn mutation_takes_effect_only_if_what_it_discards_precedes_its_fence() {
    let (put, tags): (Builder, Builder) = (Leader::build_put, |leader| leader.build_tags());
    let delete: Builder = |_| build_delete("a", Precondition::None);
    let create_upload: Builder = |_| build_create_upload("a", UPLOAD);
    let part: Builder = |leader| leader.build_part(1);
    let abort: Builder = |_| Operation::AbortUpload {
        name: build_name("a"),
        upload: UPLOAD,
    };
    let set: Builder = |leader| leader.build_setting(Some(b"rules"));
    let unset: Builder = |leader| leader.build_setting(None);
    let create_bucket: Builder = |_| build_create_bucket();
    let delete_bucket: Builder = |_| build_delete_bucket();
    // The last of the earlier mutations writes what the final one discards.
    let cases: [(&str, &[Builder], Builder); 17] = [
        ("version by version", &[put], put),
        ("version by deletion", &[put], delete),
        ("deletion by version", &[put, delete], put),
        ("version by its tags", &[put], tags),
        ("tags by tags", &[put, tags], tags),
        ("tags by version", &[put, tags], put),
        ("tags by deletion", &[put, tags], delete),
        ("part by part", &[create_upload, part], part),
        ("part by abort", &[create_upload, part], abort),
        ("part by bucket", &[create_upload, part], delete_bucket),
        ("upload by bucket", &[create_upload], delete_bucket),
        ("setting by setting", &[set], set),
        ("removal by setting", &[set, unset], set),
        ("setting by bucket", &[set], delete_bucket),
        ("deleted bucket by bucket", &[delete_bucket], create_bucket),
        (
            "bucket by deletion",
            &[delete_bucket, create_bucket],
            delete_bucket,
        ),
        ("trimmed deletion by version", &[put, delete], |leader| {
            leader.harness.rotate_lease();
            leader.harness.trim_tables();
            leader.build_put()
        }),
    ];
    for (name, earlier, last) in cases {
        let mut leader = Leader::new();
        for (build_operation, ticket) in earlier.iter().zip(1..) {
            let operation = build_operation(&mut leader);
            leader.apply_timely(ticket, operation).unwrap();
        }
        let stamp = earlier.len() as i64;
        for (fence, expected) in [(stamp, CONFLICT), (stamp + 1, Ok(()))] {
            let operation = last(&mut leader);
            assert_eq!(leader.apply_late(fence, 100, operation), expected, "{name}");
        }
    }
}

#[test]
fn completion_must_follow_the_version_and_the_parts_that_it_omits() {
    for (version_ticket, omitted_ticket) in [(5, 3), (3, 5)] {
        let mut leader = Leader::new();
        leader
            .apply_timely(1, build_create_upload("a", UPLOAD))
            .unwrap();
        let parts = [(1, leader.harness.build_object(&[0]))];
        leader
            .apply_timely(9, build_put_part("a", UPLOAD, &parts[0]))
            .unwrap();
        let (omitted, put) = (leader.build_part(2), leader.build_put());
        leader.apply_timely(omitted_ticket, omitted).unwrap();
        leader.apply_timely(version_ticket, put).unwrap();
        let complete = build_complete("a", UPLOAD, &parts, &leader.harness.build_object(&[0]));
        assert_eq!(leader.apply_late(5, 10, complete.clone()), CONFLICT);
        leader.apply_late(6, 10, complete).unwrap();
    }
}

#[test]
fn late_write_enters_a_newer_bucket_only_if_none_was_deleted_since_its_fence() {
    let mut leader = Leader::new();
    leader.apply_timely(10, build_delete_bucket()).unwrap();
    leader.apply_timely(20, build_create_bucket()).unwrap();
    for (fence, expected) in [(10, CONFLICT), (11, Ok(()))] {
        let put = leader.build_put();
        assert_eq!(leader.apply_late(fence, 30, put), expected);
    }
}

#[test]
fn last_acknowledged_write_is_current_in_every_commit_order() {
    for seed in 0..50 {
        let (mut random, mut leader) = (StdRng::seed_from_u64(seed), Leader::new());
        let mut tickets = Vec::from_iter(10..30);
        tickets.partial_shuffle(&mut random, seed as usize % 8);
        let mut current: (i64, Option<VersionId>) = (0, None);
        for ticket in tickets {
            let fence = ticket - random.random_range(0..3);
            let object = leader.harness.build_object(&[0]);
            let (operation, version) = if random.random_bool(0.3) {
                (build_delete("a", Precondition::None), None)
            } else {
                let version = object.manifest.summary.version;
                (build_put("a", &object, Precondition::None), Some(version))
            };
            let expected = if current.0 < fence { Ok(()) } else { CONFLICT };
            assert_eq!(
                leader.apply_late(fence, ticket, operation),
                expected,
                "seed={seed}"
            );
            if expected.is_ok() {
                current = (ticket, version);
            }
            let manifest = leader.harness.lookup_object("a").ok();
            assert_eq!(manifest.map(|manifest| manifest.summary.version), current.1);
        }
    }
}

#[test]
fn ticket_of_another_branch_is_refused_unless_its_request_has_an_outcome() {
    let mut leader = Leader::new();
    let [committed, delayed] = [1, 2].map(|ticket| {
        let put = leader.build_put();
        leader.build_mutation(ticket, ticket, put)
    });
    leader.apply_mutation(&committed).unwrap();
    leader.start_branch();
    assert_eq!(leader.apply_mutation(&committed), Ok(()));
    assert_eq!(leader.apply_mutation(&delayed), Err(Refusal::StaleTicket));
}

#[test]
fn ticket_from_the_future_and_fence_above_its_ticket_are_invalid() {
    let mut leader = Leader::new();
    let put = leader.build_put();
    assert_invalid(
        leader.apply_timely(1_001_000, put.clone()),
        "ticket time must be below",
    );
    assert_invalid(
        leader.apply_late(2, 1, put.clone()),
        "fence must be at most",
    );
    leader.apply_timely(1_000_999, put).unwrap();
}

#[test]
fn rows_from_before_the_upgrade_count_as_written_at_the_upgrade() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RESTORE);
    harness.put_object("a");
    let mut leader = Leader::upgrade_harness(harness);
    let object = leader.harness.build_object(&[0]);
    leader
        .apply_late(-1, 1, build_put("new", &object, Precondition::None))
        .unwrap();
    for (fence, expected) in [(-1, CONFLICT), (0, Ok(()))] {
        let put = leader.build_put();
        assert_eq!(leader.apply_late(fence, 2, put), expected);
    }
}

#[test]
fn overwrite_is_dated_in_the_second_of_its_commit() {
    let mut leader = Leader::new();
    leader.put_version(500_000, 500_000);
    for (sealed_unix_ms, leader_unix_ms) in [(510_900, 511_300), (520_000, 522_000)] {
        let response = leader.put_version(sealed_unix_ms, leader_unix_ms);
        assert_eq!(get_date(&response), leader_unix_ms);
    }
}

#[test]
fn version_is_never_dated_before_its_predecessor_or_its_ticket() {
    let mut leader = Leader::new();
    let day_ms = 86_400_000;
    for (sealed_unix_ms, leader_unix_ms, expected) in [
        (500_000, 500_000, 500_000),
        (510_900, 511_300, 511_300),
        (505_000, 505_010, 511_300),
        (520_000, 519_000, 520_000),
        (2 * day_ms, 2 * day_ms, 2 * day_ms),
        (530_000, 530_010, 530_010),
    ] {
        let response = leader.put_version(sealed_unix_ms, leader_unix_ms);
        assert_eq!(get_date(&response), expected);
        assert_eq!(
            response.manifest.unwrap().summary.modified_unix_ms,
            sealed_unix_ms
        );
    }
    let ticket = leader.harness.machine.get_position().index.0 as i64;
    leader
        .apply_timely(ticket, build_delete("a", Precondition::None))
        .unwrap();
    assert_eq!(get_date(&leader.put_version(1000, 1000)), 530_010);
}

#[test]
fn date_in_the_second_of_a_concurrent_predecessor_is_weak() {
    let mut leader = Leader::new();
    for (sealed_unix_ms, leader_unix_ms, is_shared, is_weak) in [
        (500_100, 500_200, false, false),
        (500_200, 500_300, true, false),
        (500_299, 500_400, true, true),
        (500_500, 500_600, true, true),
        (500_550, 501_000, false, false),
    ] {
        let response = leader.put_version(sealed_unix_ms, leader_unix_ms);
        let flags = [response.is_date_shared, response.is_date_weak];
        assert_eq!(
            flags.map(|flag| flag.is_some()),
            [is_shared, is_weak],
            "{leader_unix_ms}"
        );
    }
    leader.start_branch();
    assert_eq!(
        leader.put_version(501_100, 501_200).is_date_weak,
        Some(true)
    );
}
