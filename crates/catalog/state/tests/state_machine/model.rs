//! Compares random histories with a plain in-memory model that never trims anything.

use crate::fixture::*;
use crate::harness::*;
use coravel_protocol::command::*;
use coravel_protocol::query::*;
use coravel_types::*;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestError, TestRunner};
use std::collections::{BTreeMap, BTreeSet};

const KEYS: [&str; 7] = ["a", "a\0", "a/", "a/b", "a/b/c", "a0", "é/b"];
const PREFIXES: [&str; 5] = ["", "a", "a/", "a/b/", "é"];

#[derive(Clone, Debug)]
enum Step {
    Mutate {
        key: &'static str,
        kind: MutationKind,
        /// How many commands earlier the mutation started, but not before its lease opened.
        start_lag: u64,
        condition: Condition,
    },
    RetryLastMutation,
    RotateLeaseAndCollectGarbage,
    ReopenDatabase,
    List(ListRange),
}

#[derive(Clone, Copy, Debug)]
enum MutationKind {
    Put,
    Multipart,
    Delete,
}

#[derive(Clone, Copy, Debug)]
enum Condition {
    None,
    Absent,
    CurrentVersion,
    WrongVersion,
}

fn generate_step() -> impl Strategy<Value = Step> {
    use prop::{option, sample::select};
    use {Condition as C, MutationKind::*};
    let conditions = select(&[
        C::None,
        C::None,
        C::None,
        C::Absent,
        C::CurrentVersion,
        C::WrongVersion,
    ]);
    let mutation = (
        select(&KEYS),
        select(&[Put, Put, Multipart, Delete]),
        0..10u64,
        conditions,
    )
        .prop_map(|(key, kind, start_lag, condition)| Step::Mutate {
            key,
            kind,
            start_lag,
            condition,
        });
    let start_after = option::of(prop_oneof![select(&KEYS), select(&PREFIXES)]);
    let range = (
        select(&PREFIXES),
        option::of(select(&["/", "/b"])),
        start_after,
        1..5u16,
    )
        .prop_map(|(prefix, delimiter, start_after, max_count)| ListRange {
            prefix: prefix.into(),
            delimiter: delimiter.map(String::from),
            start_after: start_after.map(String::from),
            max_count,
        });
    prop_oneof![
        20 => mutation,
        2 => Just(Step::RetryLastMutation),
        2 => Just(Step::RotateLeaseAndCollectGarbage),
        1 => Just(Step::ReopenDatabase),
        8 => range.prop_map(Step::List),
    ]
}

#[derive(Clone, Default)]
struct KeyState {
    manifest: Option<Manifest>,
    start: u64,
    is_conditional: bool,
}

#[derive(Default)]
struct Model {
    keys: BTreeMap<&'static str, KeyState>,
    /// Segments of the parts of uploads whose completion was refused.
    part_segments: Vec<SegmentId>,
    /// The injected fault: a deletion forgets its start.
    forgets_deletions: bool,
}

impl Model {
    fn apply_mutation(
        &mut self,
        key: &'static str,
        new: KeyState,
        precondition: Precondition,
    ) -> Outcome {
        let state = self.keys.entry(key).or_default();
        let version = state
            .manifest
            .as_ref()
            .map(|manifest| manifest.summary.version);
        let is_satisfied = match precondition {
            Precondition::None => true,
            Precondition::Absent => version.is_none(),
            Precondition::Version(expected) => version == Some(expected),
            Precondition::Unmodified { .. } => unreachable!("the model has no tags"),
        };
        if !is_satisfied {
            return Err(Refusal::PreconditionFailed);
        } else if new.start > state.start {
            let is_forgotten = self.forgets_deletions && new.manifest.is_none();
            *state = if is_forgotten {
                KeyState::default()
            } else {
                new
            };
        } else if new.is_conditional || state.is_conditional {
            return Err(Refusal::Conflict);
        }
        Ok(())
    }

    fn get_manifest(&self, key: &str) -> Option<Manifest> {
        self.keys.get(key)?.manifest.clone()
    }

    fn list_objects(&self, range: &ListRange) -> ListPage<ObjectEntry> {
        let mut items = BTreeMap::new();
        for (key, state) in &self.keys {
            if let (Some(rest), Some(manifest)) = (key.strip_prefix(&range.prefix), &state.manifest)
            {
                match range
                    .delimiter
                    .as_ref()
                    .and_then(|text| Some((rest.split_once(text)?.0, text)))
                {
                    Some((head, text)) => {
                        items.insert(format!("{}{head}{text}", range.prefix), None)
                    }
                    None => items.insert(key.to_string(), Some(manifest.summary.clone())),
                };
            }
        }
        items.retain(|name, _| Some(name) > range.start_after.as_ref());
        let mut page = ListPage {
            entries: Vec::new(),
            common_prefixes: Vec::new(),
            is_truncated: items.len() > range.max_count.into(),
        };
        for (key, summary) in items.into_iter().take(range.max_count.into()) {
            match summary {
                Some(summary) => page.entries.push(ObjectEntry { key, summary }),
                None => page.common_prefixes.push(key),
            }
        }
        page
    }
}

struct Comparison {
    harness: Harness,
    model: Model,
    lease_opened_at: CommitIndex,
    last_mutation: Option<(Command, Outcome)>,
}

impl Comparison {
    /// Returns the operation, the manifest that it stores, and the segments of its parts.
    fn prepare_operation(
        &mut self,
        key: &str,
        kind: MutationKind,
        precondition: Precondition,
    ) -> (Operation, Option<Manifest>, Vec<SegmentId>) {
        let harness = &mut self.harness;
        let index = harness.machine.get_position().index.0;
        let object = harness.build_object(&[0, index as u16 % GROUP_COUNT]);
        match kind {
            MutationKind::Put => (
                build_put(key, &object, precondition),
                Some(object.manifest),
                vec![],
            ),
            MutationKind::Delete => (build_delete(key, precondition), None, vec![]),
            MutationKind::Multipart => {
                let upload = UploadId(u128::from(index).to_be_bytes());
                let part = (1, harness.build_object(&[1]));
                harness
                    .mutate_now(build_create_upload(key, upload))
                    .unwrap();
                harness
                    .mutate_now(build_put_part(key, upload, &part))
                    .unwrap();
                let part_segments = vec![get_first_segment(&part.1)];
                let mut operation = build_complete(key, upload, &[part], &object);
                let Operation::CompleteUpload {
                    object,
                    precondition: field,
                    ..
                } = &mut operation
                else {
                    unreachable!("build_complete returns CompleteUpload");
                };
                *field = precondition;
                let manifest = object.manifest.clone();
                (operation, Some(manifest), part_segments)
            }
        }
    }

    fn apply_mutation(
        &mut self,
        key: &'static str,
        kind: MutationKind,
        start_lag: u64,
        condition: Condition,
    ) -> Result<(), TestCaseError> {
        let precondition = match (condition, self.model.get_manifest(key)) {
            (Condition::None, _) => Precondition::None,
            (Condition::Absent, _) => Precondition::Absent,
            (Condition::CurrentVersion, Some(current)) => {
                Precondition::Version(current.summary.version)
            }
            _ => Precondition::Version(VersionId([0; 16])),
        };
        let (operation, manifest, part_segments) = self.prepare_operation(key, kind, precondition);
        let mut start = self.harness.machine.get_position();
        start.index = CommitIndex(start.index.0 - start_lag).max(self.lease_opened_at);
        let new = KeyState {
            manifest,
            start: start.index.0,
            is_conditional: precondition != Precondition::None,
        };
        let expected = self.model.apply_mutation(key, new, precondition);
        if expected.is_err() {
            self.model.part_segments.extend(part_segments);
        }
        let command = self.harness.writer.build_mutation(start, operation);
        self.last_mutation = Some((command, expected));
        self.check_last_mutation()
    }

    fn check_last_mutation(&self) -> Result<(), TestCaseError> {
        if let Some((command, expected)) = self.last_mutation.clone() {
            prop_assert_eq!(self.harness.apply_client(CALLER, command), expected);
        }
        Ok(())
    }

    fn apply_step(&mut self, step: Step) -> Result<(), TestCaseError> {
        match step {
            Step::Mutate {
                key,
                kind,
                start_lag,
                condition,
            } => {
                self.apply_mutation(key, kind, start_lag, condition)?;
            }
            Step::RetryLastMutation => self.check_last_mutation()?,
            Step::RotateLeaseAndCollectGarbage => {
                self.harness.rotate_lease();
                self.lease_opened_at = self.harness.machine.get_position().index;
                self.harness.trim_tables();
                self.harness.end_grace_periods(u64::MAX);
                if let Some((_, expected)) = &mut self.last_mutation {
                    *expected = Err(Refusal::LeaseClosed);
                }
            }
            Step::ReopenDatabase => self.harness.reopen_database(),
            Step::List(range) => {
                let expected = self.model.list_objects(&range);
                let query = ListObjects {
                    bucket: BUCKET.into(),
                    range,
                };
                prop_assert_eq!(self.harness.run_query(CALLER, query), Ok(expected));
            }
        }
        self.check_contents()
    }

    fn check_contents(&self) -> Result<(), TestCaseError> {
        let mut expected_segments = BTreeSet::from_iter(self.model.part_segments.clone());
        for key in KEYS {
            let expected = self.model.get_manifest(key);
            expected_segments.extend(expected.iter().flat_map(list_segments));
            prop_assert_eq!(
                self.harness.lookup_object(key),
                expected.ok_or(Refusal::NoSuchKey)
            );
        }
        for entry in self.harness.list_index(5) {
            match entry {
                IndexEntry::Live(live) => {
                    prop_assert!(expected_segments.remove(&live.descriptor.id))
                }
                IndexEntry::Dead(id) => {
                    prop_assert_eq!(self.harness.get_verdict(id), Verdict::Dead)
                }
            }
        }
        prop_assert_eq!(expected_segments, BTreeSet::new());
        Ok(())
    }
}

fn compare_histories(forgets_deletions: bool) -> Result<(), TestError<Vec<Step>>> {
    let mut runner = TestRunner::new(Config {
        cases: 48,
        max_shrink_iters: if forgets_deletions { 0 } else { 500 },
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    });
    runner.run(&prop::collection::vec(generate_step(), 1..120), |steps| {
        let harness = Harness::with_size(1, GROUP_COUNT.into());
        let mut comparison = Comparison {
            lease_opened_at: harness.machine.get_position().index,
            harness,
            model: Model {
                forgets_deletions,
                ..Model::default()
            },
            last_mutation: None,
        };
        steps
            .into_iter()
            .try_for_each(|step| comparison.apply_step(step))
    })
}

#[test]
fn state_machine_agrees_with_the_model() {
    compare_histories(false).unwrap();
}

#[test]
fn comparison_detects_a_model_without_delete_markers() {
    assert!(matches!(compare_histories(true), Err(TestError::Fail(..))));
}
