//! Compares random sequences of operations on versions with a list of versions for each key.

use crate::harness::*;
use crate::version_harness::*;
use coravel_protocol::command::{Precondition, Refusal};
use coravel_protocol::query::Verdict;
use coravel_protocol::versions::*;
use coravel_types::SegmentId;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::BTreeMap;

const KEYS: [&str; 3] = ["a", "a/b", "b"];

#[derive(Clone, Copy, Debug)]
struct ModelVersion {
    name: VersionName,
    /// `None` for a delete marker.
    segment: Option<SegmentId>,
}

#[derive(Default)]
struct Model {
    /// Newest first.
    keys: BTreeMap<&'static str, Vec<ModelVersion>>,
    is_enabled: Option<bool>,
    written_segments: Vec<SegmentId>,
}

impl Model {
    fn add_version(&mut self, key: &'static str, name: VersionName, segment: Option<SegmentId>) {
        assert_eq!(name != VersionName::Null, self.is_enabled == Some(true));
        self.remove_version(key, name);
        self.written_segments.extend(segment);
        if segment.is_some() || self.is_enabled.is_some() {
            self.get_versions(key)
                .insert(0, ModelVersion { name, segment });
        }
    }

    fn get_versions(&mut self, key: &'static str) -> &mut Vec<ModelVersion> {
        self.keys.entry(key).or_default()
    }

    fn remove_version(&mut self, key: &'static str, name: VersionName) -> Option<ModelVersion> {
        let versions = self.get_versions(key);
        let index = versions.iter().position(|version| version.name == name)?;
        Some(versions.remove(index))
    }

    fn draw_name(&mut self, key: &'static str, random: &mut StdRng) -> VersionName {
        let version = self.get_versions(key).choose(random);
        let version = version.filter(|_| random.random_bool(0.9));
        version.map_or(VersionName::Null, |version| version.name)
    }

    fn apply_random_deletions(&mut self, catalog: &mut VersionHarness, random: &mut StdRng) {
        let targets = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
            let key = *KEYS.choose(random).unwrap();
            (
                key,
                Some(self.draw_name(key, random)).filter(|_| random.random_bool(0.8)),
            )
        }));
        let expected = Vec::from_iter(targets.iter().map(|&(key, name)| {
            let mut versions = self.get_versions(key).iter();
            match versions.find(|version| Some(version.name) == name) {
                Some(ModelVersion { segment: None, .. }) => DeletionOutcome::MarkerRemoved,
                _ => DeletionOutcome::Deleted,
            }
        }));
        let deletions = targets.iter().map(|&(key, name)| build_deletion(key, name));
        let outcome = catalog.delete_versions(deletions.collect()).unwrap();
        assert_eq!(outcome.deletions, expected);
        for &(key, name) in &targets {
            name.map(|name| self.remove_version(key, name));
        }
        for (key, _) in targets.iter().filter(|(_, name)| name.is_none()) {
            self.add_version(key, outcome.name.unwrap_or(VersionName::Null), None);
        }
    }

    fn apply_random_operation(&mut self, catalog: &mut VersionHarness, random: &mut StdRng) {
        let key = *KEYS.choose(random).unwrap();
        match random.random_range(0..20) {
            0..2 => {
                let is_enabled = *self.is_enabled.insert(random.random_bool(0.7));
                catalog.set_versioning(is_enabled).unwrap();
            }
            2..10 => {
                let (name, object) = catalog.put_locked(key, None).unwrap();
                self.add_version(key, name, Some(get_first_segment(&object)));
            }
            10..12 => {
                let outcome = catalog.apply_operation(build_delete(key, Precondition::None));
                self.add_version(
                    key,
                    outcome.unwrap().name.unwrap_or(VersionName::Null),
                    None,
                );
            }
            12..15 => {
                let name = self.draw_name(key, random);
                let mut versions = self.get_versions(key).iter();
                let is_object =
                    versions.any(|version| version.name == name && version.segment.is_some());
                let is_allowed = is_object && self.is_enabled == Some(true);
                assert_eq!(catalog.promote_version(key, name).is_ok(), is_allowed);
                if is_allowed && let Some(version) = self.remove_version(key, name) {
                    self.get_versions(key).insert(0, version);
                }
            }
            _ => self.apply_random_deletions(catalog, random),
        }
    }

    fn check_catalog(&self, catalog: &VersionHarness, page_size: u16) {
        let mut expected_entries = Vec::new();
        let mut live_segments = Vec::new();
        for (&key, versions) in &self.keys {
            let lookup_segment = |selector| match catalog.lookup_version(key, selector) {
                Ok(response) => Some(response.manifest.unwrap().segments[0].descriptor.id),
                Err(Refusal::DeleteMarker { .. } | Refusal::NoSuchKey) => None,
                Err(refusal) => panic!("key={key}, selector={selector:?}: {refusal}"),
            };
            assert_eq!(
                lookup_segment(None),
                versions.first().and_then(|latest| latest.segment)
            );
            for (index, version) in versions.iter().enumerate() {
                assert_eq!(lookup_segment(Some(version.name)), version.segment);
                expected_entries.push((key, version.name, index == 0, version.segment.is_none()));
                live_segments.extend(version.segment);
            }
        }
        let entries = catalog.list_all_versions(page_size);
        let actual_entries = entries.iter().map(|entry| {
            (
                entry.key.as_str(),
                entry.name,
                entry.is_latest,
                entry.is_delete_marker,
            )
        });
        assert_eq!(Vec::from_iter(actual_entries), expected_entries);
        for &segment in &self.written_segments {
            let is_live = matches!(catalog.harness.get_verdict(segment), Verdict::Live(_));
            assert_eq!(is_live, live_segments.contains(&segment));
        }
    }
}

#[test]
fn versions_match_the_model() {
    for seed in 0..12 {
        let (mut catalog, mut model) = (VersionHarness::new(), Model::default());
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..100 {
            model.apply_random_operation(&mut catalog, &mut random);
            model.check_catalog(&catalog, random.random_range(1..5));
        }
        let snapshot = catalog.harness.export_snapshot();
        catalog
            .harness
            .machine
            .import_snapshot(&snapshot[..])
            .unwrap();
        model.check_catalog(&catalog, 1000);
    }
}
