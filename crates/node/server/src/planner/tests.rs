//! Seeded simulation of the planner against a model of the catalog and the disk.

use super::*;
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::query::{GroupPage, IndexEntry};
use coravel_protocol::status::SegmentSetDigest;
use coravel_types::{CatalogIncarnation, Digest, Geometry, SegmentDescriptor, SlotSet};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

const GROUP_COUNT: u16 = 3;
const LIMITS: PlannerLimits = PlannerLimits {
    active_count: 4,
    parked_count: 3,
    page_size: 5,
    verdict_count: 4,
};

struct Simulation {
    random: StdRng,
    planner: Planner<()>,
    position: CatalogPosition,
    epochs: BTreeMap<GroupId, CommitIndex>,
    live: BTreeMap<SegmentId, LiveSegment>,
    stored: BTreeSet<SegmentId>,
    irreparable: BTreeSet<SegmentId>,
    /// A listing whose response and disk check have not been applied yet.
    listing_in_flight: Option<(Listing, GroupChanges, Vec<LiveSegment>)>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut simulation = Self {
            random: StdRng::seed_from_u64(seed),
            planner: Planner::new(LIMITS),
            position: CatalogPosition {
                incarnation: CatalogIncarnation(1),
                index: CommitIndex(1),
            },
            epochs: (0..GROUP_COUNT)
                .map(|group| (GroupId(group), CommitIndex(1)))
                .collect(),
            live: BTreeMap::new(),
            stored: BTreeSet::new(),
            irreparable: BTreeSet::new(),
            listing_in_flight: None,
        };
        simulation.apply_map(&BTreeMap::new());
        simulation
    }

    fn apply_map(&mut self, saved: &BTreeMap<GroupId, CommitIndex>) {
        let CatalogPosition { incarnation, index } = self.position;
        let get_saved = |group, _| saved.get(&group).copied().unwrap_or_default();
        let version = MapVersion { incarnation, index };
        self.planner
            .apply_map(version, Some(Slot::ALL[0]), &self.epochs, get_saved);
    }

    /// Commits `count` segments in one command.
    fn commit_segments(&mut self, count: usize) -> Vec<SegmentId> {
        self.position.index.0 += 1;
        let commit_segment = |_| {
            let group = GroupId(self.random.random_range(0..GROUP_COUNT));
            let id = SegmentId {
                group,
                ..SegmentId::from_bytes(self.random.random())
            };
            let geometry = Geometry::from_sizes(4096, 1, 1).unwrap();
            let segment = LiveSegment {
                descriptor: SegmentDescriptor {
                    id,
                    geometry,
                    digest_root: Digest([0; _]),
                },
                committed_at: self.position.index,
                acknowledged_slots: SlotSet::default(),
            };
            self.live.insert(id, segment);
            id
        };
        (0..count).map(commit_segment).collect()
    }

    fn list_page(
        &self,
        group: GroupId,
        cursor: IndexCursor,
        max_count: usize,
    ) -> Option<GroupPage> {
        let segments = || {
            self.live
                .values()
                .filter(|live| live.descriptor.id.group == group)
        };
        let mut keys: Vec<_> = (segments().map(|live| (live.committed_at, live.descriptor.id)))
            .filter(|key| key.0 > cursor.complete_through && Some(*key) > cursor.partial)
            .collect();
        keys.sort();
        let listed = &keys[..max_count.min(keys.len())];
        (!keys.is_empty()).then(|| GroupPage {
            group,
            entries: listed
                .iter()
                .map(|(_, id)| IndexEntry::Live(self.live[id]))
                .collect(),
            next_cursor: listed.last().map_or(cursor, |last| IndexCursor {
                complete_through: get_index_before(last.0),
                partial: Some(*last),
            }),
            is_truncated: listed.len() < keys.len(),
            live_count: segments().count() as u64,
            live_bytes: segments().count() as u64 * 1000,
        })
    }

    fn start_listing(&mut self, scope: ListingScope) {
        let Some(listing) = self.planner.plan_listing(scope) else {
            return;
        };
        let mut changes = GroupChanges {
            position: self.position,
            pages: Vec::new(),
        };
        let (mut remaining_count, mut missing) = (listing.query.max_count as usize, Vec::new());
        for &(group, cursor) in &listing.query.cursors {
            let Some(page) = self.list_page(group, cursor, remaining_count) else {
                continue;
            };
            remaining_count -= page.entries.len();
            missing.extend(page.entries.iter().filter_map(|entry| match entry {
                IndexEntry::Live(live) if !self.stored.contains(&live.descriptor.id) => Some(*live),
                _ => None,
            }));
            changes.pages.push(page);
        }
        self.listing_in_flight = Some((listing, changes, missing));
    }

    fn advance_listing(&mut self) {
        let scopes = [ListingScope::AllGroups, ListingScope::GroupsBehind];
        let scope = scopes[self.random.random_range(0..2)];
        match self.listing_in_flight.take() {
            Some((listing, changes, missing)) => {
                self.planner
                    .apply_listing(&listing, &changes, &missing, |_| ());
            }
            None => self.start_listing(scope),
        }
    }

    fn finish_repair(&mut self) {
        let Some(&id) = self.planner.pending.keys().choose(&mut self.random) else {
            return;
        };
        if self.irreparable.contains(&id) || !self.live.contains_key(&id) {
            self.planner
                .record_failure(id, RepairFailure::Unrecoverable);
        } else {
            self.stored.insert(id);
            self.planner.remove_pending(id);
        }
    }

    fn check_verdicts(&mut self) {
        let mut segments = self.planner.take_newly_parked();
        segments.extend(self.planner.plan_verdict_round());
        for id in segments
            .into_iter()
            .filter(|id| !self.live.contains_key(id))
        {
            self.planner.remove_pending(id);
        }
    }

    fn run_node_step(&mut self) {
        match self.random.random_range(0..20) {
            0 => self.check_verdicts(),
            1 => drop(self.planner.retry_deferred()),
            2..8 => self.advance_listing(),
            _ => self.finish_repair(),
        }
    }

    fn run_external_step(&mut self) {
        let segment = self.live.values().choose(&mut self.random).copied();
        match (self.random.random_range(0..20), segment) {
            (0..3, Some(segment)) => drop(self.live.remove(&segment.descriptor.id)),
            (3..7, Some(segment)) => {
                self.stored.remove(&segment.descriptor.id);
                self.planner.add_damaged_segment(segment, |_| ());
            }
            (7, Some(segment)) => self.reassign_group(segment.descriptor.id.group),
            (8, _) => self.restart_node(),
            (kind, _) => {
                let count = self.random.random_range(1..8);
                let segments = self.commit_segments(count);
                match kind {
                    9..12 => self.irreparable.extend(segments),
                    12..16 => self.stored.extend(segments),
                    _ => {}
                }
            }
        }
    }

    fn reassign_group(&mut self, group: GroupId) {
        self.position.index.0 += 1;
        self.epochs.insert(group, self.position.index);
        self.stored.retain(|id| id.group != group);
        self.apply_map(&BTreeMap::new());
    }

    fn restart_node(&mut self) {
        let groups = self.planner.list_owned_groups();
        let saved = groups
            .map(|progress| (progress.group, progress.complete_through))
            .collect();
        (self.planner, self.listing_in_flight) = (Planner::new(LIMITS), None);
        self.apply_map(&saved);
        assert_eq!(self.planner.list_reconciled_groups().count(), 0, "I14");
    }

    fn list_missing(&self) -> impl Iterator<Item = &LiveSegment> {
        self.live
            .values()
            .filter(|live| !self.stored.contains(&live.descriptor.id))
    }

    fn has_false_watermark(&self) -> bool {
        self.list_missing().any(|live| {
            self.planner.get_watermark(live.descriptor.id.group) >= Some(live.committed_at)
        })
    }

    fn is_complete(&self) -> bool {
        let progress = self.planner.list_reconciled_groups();
        let complete = progress.filter(|group| group.complete_through == self.position.index);
        complete.count() == self.epochs.len() && !self.planner.has_pending()
    }

    fn check_invariants(&self) {
        assert!(!self.has_false_watermark());
        let max_pending_count = LIMITS.active_count + LIMITS.page_size + LIMITS.parked_count;
        assert!(self.planner.pending.len() <= max_pending_count);
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..100_000 {
            if is_done(self) {
                return;
            }
            self.run_node_step();
            self.check_invariants();
        }
        panic!(
            "the planner did not converge: {:?}",
            self.planner.summarize_backlog()
        );
    }
}

#[test]
fn watermarks_are_true_and_irreparable_segments_stop_no_others() {
    for seed in 0..100 {
        let mut simulation = Simulation::new(seed);
        for _ in 0..600 {
            match simulation.random.random_ratio(1, 8) {
                true => simulation.run_external_step(),
                false => simulation.run_node_step(),
            }
            simulation.check_invariants();
        }
        simulation.run_until(|simulation| {
            let is_irreparable =
                |live: &LiveSegment| simulation.irreparable.contains(&live.descriptor.id);
            simulation.list_missing().all(is_irreparable)
        });
        // The rest disappear by deletion or become repairable.
        for id in std::mem::take(&mut simulation.irreparable) {
            if simulation.random.random() {
                simulation.live.remove(&id);
            }
        }
        simulation.run_until(Simulation::is_complete);
        assert_eq!(
            simulation.planner.summarize_backlog(),
            RepairProgress::default(),
            "seed={seed}"
        );
    }
}

#[test]
fn checker_detects_an_unreported_loss() {
    let mut simulation = Simulation::new(1);
    simulation.commit_segments(10);
    simulation.run_until(Simulation::is_complete);
    simulation.stored.pop_first();
    assert!(simulation.has_false_watermark());
}

#[test]
fn backlog_counts_unlisted_and_deferred_segments() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = simulation.commit_segments(100).into_iter().collect();
    simulation.advance_listing();
    simulation.advance_listing();
    assert_eq!(simulation.planner.summarize_backlog().pending_count, 100);
    for _ in 0..1000 {
        simulation.advance_listing();
        simulation.finish_repair();
    }
    let backlog = simulation.planner.summarize_backlog();
    assert_eq!(
        (backlog.pending_count, backlog.unrecoverable_count),
        (100, 100)
    );
    assert_eq!(
        simulation.planner.sample_unrecoverable_segments().len(),
        LIMITS.parked_count
    );
    assert!(simulation.planner.retry_deferred());
    assert_eq!(
        simulation.planner.summarize_backlog().unrecoverable_count,
        100
    );
}

#[test]
fn response_of_another_incarnation_completes_nothing() {
    let mut simulation = Simulation::new(3);
    let listing = simulation
        .planner
        .plan_listing(ListingScope::AllGroups)
        .unwrap();
    let position = CatalogPosition {
        incarnation: CatalogIncarnation(2),
        index: CommitIndex(50),
    };
    let changes = GroupChanges {
        position,
        pages: Vec::new(),
    };
    simulation
        .planner
        .apply_listing(&listing, &changes, &[], |_| ());
    assert_eq!(simulation.planner.list_reconciled_groups().count(), 0);
}

#[test]
fn damage_and_completion_are_signalled_at_once() {
    let mut simulation = Simulation::new(4);
    let id = simulation.commit_segments(1)[0];
    simulation.run_until(Simulation::is_complete);
    simulation.planner.take_signals();
    simulation
        .planner
        .add_damaged_segment(simulation.live[&id], |_| ());
    let signals = simulation.planner.take_signals();
    assert!(signals.needs_report && signals.needs_checkpoint);
    simulation.planner.remove_pending(id);
    assert!(simulation.planner.take_signals().needs_report);
}

#[test]
fn urgent_groups_are_listed_while_no_other_repair_ends() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed);
        (0..200).for_each(|_| drop(simulation.commit_segments(1)));
        let list_until_full = |simulation: &mut Simulation| {
            (0..20).for_each(|_| simulation.advance_listing());
            assert!(!simulation.has_false_watermark());
            assert!(simulation.planner.pending.len() <= LIMITS.active_count + 3 * LIMITS.page_size);
        };
        list_until_full(&mut simulation);
        // This group fills the additional capacity, and then is no longer urgent.
        simulation.planner.set_urgent_groups([GroupId(1)].into());
        list_until_full(&mut simulation);
        let urgent_group = GroupId(2);
        simulation.planner.set_urgent_groups([urgent_group].into());
        for _ in 0..100 {
            list_until_full(&mut simulation);
            for (_, id) in simulation.planner.groups[&urgent_group].pending.clone() {
                simulation.stored.insert(id);
                simulation.planner.remove_pending(id);
            }
        }
        assert!(
            simulation.planner.groups[&urgent_group].is_complete(),
            "seed={seed}"
        );
        simulation.run_until(Simulation::is_complete);
    }
}

#[test]
fn source_failure_outlasts_later_repairs_that_reach_no_helper() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = simulation.commit_segments(2).into_iter().collect();
    for _ in 0..100 {
        simulation.advance_listing();
        simulation.finish_repair();
    }
    let planner = &mut simulation.planner;
    let segments = planner.sample_unrecoverable_segments();
    assert_eq!(planner.sample_unattempted_segments(), segments);
    planner.record_source_failure(segments[0]);
    planner.record_failure(segments[0], RepairFailure::Unrecoverable);
    assert_eq!(planner.sample_unattempted_segments(), [segments[1]]);
}

#[test]
fn returned_helper_ends_the_unrecoverable_count_and_permits_urgent_listings() {
    for is_in_next_pass in [false, true] {
        let mut simulation = Simulation::new(2);
        simulation.irreparable = simulation.commit_segments(100).into_iter().collect();
        for _ in 0..1000 {
            simulation.advance_listing();
            simulation.finish_repair();
        }
        let planner = &mut simulation.planner;
        if is_in_next_pass {
            planner.retry_deferred();
        }
        (0..GROUP_COUNT).for_each(|group| planner.reset_failures(GroupId(group)));
        planner.retry_deferred();
        assert_eq!(planner.summarize_backlog().unrecoverable_count, 0);
        (0..20).for_each(|_| simulation.advance_listing());
        assert!(
            simulation
                .planner
                .plan_listing(ListingScope::AllGroups)
                .is_none()
        );
        simulation.planner.set_urgent_groups([GroupId(1)].into());
        assert!(
            simulation
                .planner
                .plan_listing(ListingScope::AllGroups)
                .is_some()
        );
    }
}

#[test]
fn gap_summaries_cover_pending_and_deferred_segments_in_every_pass() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = simulation.commit_segments(300).into_iter().collect();
    for _ in 0..2 {
        for _ in 0..3000 {
            simulation.advance_listing();
            simulation.finish_repair();
        }
        let mut summarized_count = 0;
        for incomplete in simulation.planner.list_incomplete_groups() {
            if incomplete.listed_through.is_some() {
                continue;
            }
            let missing = incomplete.gap_summary.unwrap().missing;
            let segments =
                (simulation.irreparable.iter()).filter(|id| id.group == incomplete.group);
            let expected =
                segments.fold(SegmentSetDigest::default(), |sum, &id| sum.add_segment(id));
            assert_eq!(missing, expected);
            summarized_count += missing.count;
        }
        assert!(
            summarized_count > 128,
            "summarized_count={summarized_count}"
        );
        assert!(simulation.planner.retry_deferred());
        let groups = simulation.planner.list_incomplete_groups();
        assert!(
            groups
                .iter()
                .any(|it| it.listed_through.is_none() && it.gap_summary.is_none())
        );
    }
}

#[test]
fn report_has_the_last_acknowledged_segment_that_is_missing() {
    let mut simulation = Simulation::new(0);
    let mut expected = BTreeMap::new();
    // The later segments exceed `active_count`.
    for index in 0..20 {
        let id = simulation.commit_segments(1)[0];
        let mut segment = simulation.live[&id];
        if index % 2 == 1 {
            segment.acknowledged_slots.insert(Slot::ALL[0]);
            expected.insert(id.group, segment.committed_at);
        }
        simulation.planner.add_damaged_segment(segment, |_| ());
        for incomplete in simulation.planner.list_incomplete_groups() {
            assert_eq!(
                incomplete.last_lost_at.as_ref(),
                expected.get(&incomplete.group)
            );
        }
    }
    for &id in simulation.live.keys() {
        simulation.stored.insert(id);
        simulation.planner.remove_pending(id);
    }
    while !simulation.planner.has_listed_all_groups() {
        simulation.advance_listing();
    }
    assert!((simulation.planner.groups.values()).all(|it| it.last_lost_at.is_none()));
}

#[test]
fn deferred_segment_awaits_one_outcome_per_scrub() {
    let mut simulation = Simulation::new(2);
    let segments = BTreeSet::from_iter(simulation.commit_segments(100));
    simulation.irreparable = segments.clone();
    let count_awaited_in_pass = |simulation: &mut Simulation| {
        let mut awaited = BTreeSet::<SegmentId>::new();
        for _ in 0..1000 {
            simulation.advance_listing();
            let planner = &simulation.planner;
            awaited.extend(segments.iter().filter(|&&id| planner.awaits_outcome(id)));
            simulation.finish_repair();
        }
        awaited.len()
    };
    for _ in 0..2 {
        simulation.planner.expect_outcomes(segments.clone());
        for expected_count in [100, 0] {
            assert_eq!(count_awaited_in_pass(&mut simulation), expected_count);
            (0..GROUP_COUNT).for_each(|group| simulation.planner.reset_failures(GroupId(group)));
            assert!(simulation.planner.retry_deferred());
        }
    }
}

#[test]
fn passes_over_deferred_segments_do_not_starve_a_later_segment() {
    let mut simulation = Simulation::new(2);
    simulation.planner.limits.active_count = 100;
    let commit_segment = |simulation: &mut Simulation| simulation.commit_segments(1)[0];
    let irreparable: Vec<_> = (0..60).map(|_| commit_segment(&mut simulation)).collect();
    simulation.irreparable.extend(&irreparable);
    let repairable = commit_segment(&mut simulation);
    // Between two passes, only the first active segment of each group gets an attempt.
    let run_pass = |simulation: &mut Simulation| {
        (0..100).for_each(|_| simulation.advance_listing());
        let planner = &mut simulation.planner;
        for group in (0..GROUP_COUNT).map(GroupId) {
            let mut segments = planner.groups[&group].pending.iter().map(|it| it.1);
            match segments.find(|id| planner.pending[id].failure.is_none()) {
                Some(id) if simulation.irreparable.contains(&id) => {
                    planner.record_failure(id, RepairFailure::Unrecoverable)
                }
                Some(id) => {
                    simulation.stored.insert(id);
                    planner.remove_pending(id);
                }
                None => {}
            }
        }
        planner.retry_deferred();
    };
    (0..100).for_each(|_| run_pass(&mut simulation));
    assert!(simulation.stored.contains(&repairable));

    // New segments keep every group active, and must not prevent the next pass.
    simulation.irreparable.clear();
    simulation.planner.limits.active_count = 1000;
    for _ in 0..100 {
        simulation.commit_segments(6);
        run_pass(&mut simulation);
    }
    let missing = irreparable
        .iter()
        .filter(|id| !simulation.stored.contains(id));
    assert_eq!(missing.count(), LIMITS.parked_count);
}

#[test]
fn damage_report_does_not_readmit_a_deferred_segment() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = simulation.commit_segments(100).into_iter().collect();
    let repairable = simulation.commit_segments(1)[0];
    simulation.stored.insert(repairable);
    let run_pass = |simulation: &mut Simulation| {
        for _ in 0..1000 {
            simulation.advance_listing();
            simulation.finish_repair();
        }
    };
    run_pass(&mut simulation);
    simulation.stored.clear();
    for &segment in simulation.live.values() {
        simulation.planner.add_damaged_segment(segment, |_| ());
    }
    run_pass(&mut simulation);
    assert_eq!(
        simulation.planner.summarize_backlog().unrecoverable_count,
        100
    );
    simulation.planner.retry_deferred();
    run_pass(&mut simulation);
    assert_eq!(simulation.stored, [repairable].into());
}
