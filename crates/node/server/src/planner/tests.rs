//! Seeded simulation of the planner against a model of the catalog and the disk.

use super::*;
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::gaps::{EditBudget, GapRange, MAX_RANGE_COUNT, apply_edits};
use coravel_protocol::query::{GroupChanges, GroupPage, IndexCursor, IndexEntry};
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
    roles: BTreeMap<GroupId, GroupRole>,
    live: BTreeMap<SegmentId, LiveSegment>,
    stored: BTreeSet<SegmentId>,
    irreparable: BTreeSet<SegmentId>,
    repaired: BTreeSet<SegmentId>,
    /// A listing whose response and disk check have not been applied yet.
    listing_in_flight: Option<(Listing, GroupChanges, BTreeMap<SegmentId, CopyState>)>,
    reported_ranges: ReportedRanges,
    /// What the leader has received.
    leader_ranges: BTreeMap<GroupId, Vec<GapRange>>,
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
            roles: (0..GROUP_COUNT)
                .map(|group| {
                    (
                        GroupId(group),
                        GroupRole {
                            epoch: CommitIndex(1),
                            is_owner: true,
                        },
                    )
                })
                .collect(),
            reported_ranges: ReportedRanges::default(),
            leader_ranges: BTreeMap::new(),
            live: BTreeMap::new(),
            stored: BTreeSet::new(),
            irreparable: BTreeSet::new(),
            repaired: BTreeSet::new(),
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
            .apply_map(version, Some(Slot::ALL[0]), &self.roles, get_saved);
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
        let mut keys: Vec<_> = segments()
            .map(|live| (live.committed_at, live.descriptor.id))
            .filter(|key| key.0 > cursor.complete_through && Some(*key) > cursor.partial)
            .collect();
        keys.sort();
        // As `fetch_whole_commits` does, a page that has entries includes its whole first commit.
        let first_count = keys.partition_point(|key| key.0 == keys[0].0);
        let count = if max_count > 0 {
            max_count.max(first_count)
        } else {
            0
        };
        let listed = &keys[..count.min(keys.len())];
        (!keys.is_empty()).then(|| GroupPage {
            group,
            entries: listed
                .iter()
                .map(|(_, id)| IndexEntry::Live(self.live[id]))
                .collect(),
            next_cursor: IndexCursor {
                complete_through: keys
                    .get(listed.len())
                    .map_or(self.position.index, |next| CommitIndex(next.0.0 - 1)),
                partial: None,
            },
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
        let (mut remaining_count, mut missing) =
            (listing.query.max_count as usize, BTreeMap::new());
        for &(group, cursor) in &listing.query.cursors {
            let Some(page) = self.list_page(group, cursor, remaining_count) else {
                continue;
            };
            remaining_count = remaining_count.saturating_sub(page.entries.len());
            missing.extend(page.entries.iter().filter_map(|entry| match entry {
                IndexEntry::Live(live) if !self.stored.contains(&live.descriptor.id) => {
                    Some((live.descriptor.id, CopyState::Absent))
                }
                _ => None,
            }));
            changes.pages.push(page);
        }
        self.listing_in_flight = Some((listing, changes, missing));
    }

    fn advance_listing(&mut self) {
        use ListingScope::*;
        let scope = [AllGroups, GroupsBehind, DueGaps, FailedGaps][self.random.random_range(0..4)];
        match self.listing_in_flight.take() {
            Some((listing, changes, missing)) => {
                self.planner
                    .apply_listing(&listing, &changes, missing, |_| ());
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
                .record_failure(id, RepairFailure::Unrecoverable, true);
        } else {
            self.stored.insert(id);
            self.repaired.insert(id);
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
        match (self.random.random_range(0..24), segment) {
            (0..3, Some(segment)) => drop(self.live.remove(&segment.descriptor.id)),
            (3..7, Some(segment)) => {
                self.stored.remove(&segment.descriptor.id);
                self.planner
                    .add_damaged_segment(segment, CopyState::Absent, |_| ());
            }
            (7, Some(segment)) => self.reassign_group(segment.descriptor.id.group),
            (8, _) => self.restart_node(),
            (20, Some(segment)) => {
                self.stored.remove(&segment.descriptor.id);
                self.planner.rewind_group(segment.descriptor.id.group);
            }
            (21, Some(segment)) => self.planner.reset_failures(segment.descriptor.id.group),
            (23, Some(segment)) => self.planner.discard_commits(segment.committed_at),
            (22, Some(segment)) => self.planner.relist_segment(segment.descriptor.id),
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
        let is_owner = !self.roles[&group].is_owner || self.random.random();
        self.roles.insert(
            group,
            GroupRole {
                epoch: self.position.index,
                is_owner,
            },
        );
        self.stored.retain(|id| id.group != group || !is_owner);
        self.apply_map(&BTreeMap::new());
    }

    fn restart_node(&mut self) {
        let groups = self.planner.list_owned_groups();
        let saved = groups
            .map(|progress| (progress.group, progress.complete_through))
            .collect();
        (self.planner, self.listing_in_flight) = (Planner::new(LIMITS), None);
        (self.reported_ranges, self.leader_ranges) = Default::default();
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
        complete.count() == self.roles.len() && !self.planner.has_pending()
    }

    /// Applies a report to `leader_ranges`, which must then equal the disk as far as it is listed.
    fn check_report(&mut self, budget: EditBudget) {
        let previous = std::mem::take(&mut self.leader_ranges);
        for gaps in self
            .planner
            .build_group_gaps(&mut self.reported_ranges, budget)
        {
            let old_ranges = previous.get(&gaps.group).map_or(&[][..], Vec::as_slice);
            let ranges = apply_edits(old_ranges, &gaps.edits, MAX_RANGE_COUNT).unwrap();
            let is_owner = self.roles[&gaps.group].is_owner;
            let end = if is_owner {
                gaps.listed_through
            } else {
                gaps.listed_through.min(gaps.epoch)
            };
            let mut missing_count = 0;
            for (id, segment) in self
                .live
                .iter()
                .filter(|(id, segment)| id.group == gaps.group && segment.committed_at <= end)
            {
                let position = IndexPosition::from_segment(segment);
                let is_missing = ranges
                    .iter()
                    .any(|range| (range.start..range.end).contains(&position));
                // A listing may have checked the disk before a repair ended.
                let state = self.planner.groups[&id.group]
                    .record
                    .find_gap(position)
                    .map(|gap| gap.state);
                let is_repeated = state.is_some_and(|state| state.failure.is_none())
                    && self.repaired.contains(id);
                assert!(
                    is_missing != self.stored.contains(id) || (is_missing && is_repeated),
                    "{segment:?}"
                );
                missing_count += u64::from(is_missing);
            }
            assert!(gaps.missing_count >= missing_count);
            self.leader_ranges.insert(gaps.group, ranges);
        }
    }

    fn check_invariants(&mut self) {
        assert!(!self.has_false_watermark());
        let max_pending_count = LIMITS.active_count + LIMITS.page_size + LIMITS.parked_count;
        assert!(self.planner.pending.len() <= max_pending_count);
        let gaps = self
            .planner
            .groups
            .values()
            .flat_map(|group| group.record.list_gaps());
        let pending = gaps.filter(|gap| matches!(gap.state.schedule, Schedule::Pending(_)));
        assert_eq!(pending.count(), self.planner.pending.len());
        for group in self.planner.groups.values() {
            let bounds = group
                .record
                .list_gaps()
                .flat_map(|gap| [gap.start, gap.end]);
            assert!(bounds.is_sorted());
        }
        if self.random.random_ratio(1, 8) {
            let [range_count, edit_count] = [40, 8].map(|max| self.random.random_range(0..max));
            self.check_report(EditBudget {
                range_count,
                edit_count,
            });
        }
    }

    /// Lists and repairs until nothing but a new pass would change the planner.
    fn run_pass(&mut self) {
        for _ in 0..2000 {
            self.advance_listing();
            self.finish_repair();
        }
    }

    fn count_gaps(&self) -> usize {
        let groups = self.planner.groups.values();
        groups.map(|group| group.record.list_gaps().count()).sum()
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
fn watermarks_and_ranges_are_true_and_irreparable_segments_stop_no_others() {
    for seed in 0..100 {
        let mut simulation = Simulation::new(seed);
        for _ in 0..600 {
            if simulation.random.random_ratio(1, 8) {
                simulation.run_external_step()
            } else {
                simulation.run_node_step()
            }
            simulation.check_invariants();
        }
        for (group, role) in simulation.roles.clone() {
            if !role.is_owner {
                simulation.reassign_group(group);
            }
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
    simulation.irreparable = (0..100)
        .flat_map(|_| simulation.commit_segments(1))
        .collect();
    simulation.start_listing(ListingScope::AllGroups);
    simulation.advance_listing();
    assert_eq!(simulation.planner.summarize_backlog().pending_count, 100);
    simulation.run_pass();
    for _ in 0..1000 {
        let backlog = simulation.planner.summarize_backlog();
        assert_eq!(
            (backlog.pending_count, backlog.unrecoverable_count),
            (100, 100)
        );
        simulation.run_node_step();
    }
}

#[test]
fn wiped_disk_is_one_range_per_group() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = (0..200)
        .flat_map(|_| simulation.commit_segments(3))
        .collect();
    let max_gap_count = usize::from(GROUP_COUNT) + LIMITS.active_count + LIMITS.page_size;
    while !simulation.planner.has_listed_all_groups() {
        simulation.advance_listing();
        assert!(simulation.count_gaps() <= max_gap_count);
    }
    for _ in 0..2 {
        simulation.check_report(EditBudget::PER_REPORT);
        let range_counts = Vec::from_iter(simulation.leader_ranges.values().map(Vec::len));
        assert_eq!(range_counts, [1; GROUP_COUNT as usize]);
        assert_eq!(simulation.planner.summarize_backlog().pending_count, 600);
        simulation.run_pass();
        assert!(simulation.count_gaps() <= max_gap_count);
    }
}

#[test]
fn ranges_beyond_one_reports_budget_follow_in_later_reports() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = (0..200)
        .flat_map(|_| simulation.commit_segments(1))
        .collect();
    simulation.stored = simulation.irreparable.iter().step_by(2).copied().collect();
    simulation.run_pass();
    let budget = EditBudget {
        edit_count: 4,
        ..EditBudget::PER_REPORT
    };
    let build_gaps = |simulation: &mut Simulation| {
        simulation
            .planner
            .build_group_gaps(&mut simulation.reported_ranges, budget)
    };
    let groups = build_gaps(&mut simulation);
    assert!(
        groups
            .iter()
            .all(|gaps| gaps.is_behind && gaps.has_omitted_failure)
    );
    (0..25).for_each(|_| drop(build_gaps(&mut simulation)));
    for gaps in build_gaps(&mut simulation) {
        assert_eq!(
            (gaps.listed_through, gaps.edits.len()),
            (simulation.position.index, 1)
        );
    }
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
        .apply_listing(&listing, &changes, BTreeMap::new(), |_| ());
    assert_eq!(simulation.planner.list_reconciled_groups().count(), 0);
}

#[test]
fn damage_and_completion_are_signalled_at_once() {
    let mut simulation = Simulation::new(4);
    let id = simulation.commit_segments(1)[0];
    simulation.run_until(Simulation::is_complete);
    simulation.planner.take_pending_actions();
    simulation
        .planner
        .add_damaged_segment(simulation.live[&id], CopyState::Absent, |_| ());
    let signals = simulation.planner.take_pending_actions();
    assert!(signals.needs_report && signals.needs_checkpoint);
    simulation.planner.remove_pending(id);
    assert!(simulation.planner.take_pending_actions().needs_report);
}

#[test]
fn urgent_groups_are_listed_while_no_other_repair_ends() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed);
        (0..200).for_each(|_| drop(simulation.commit_segments(1)));
        let list_until_full = |simulation: &mut Simulation| {
            (0..40).for_each(|_| simulation.advance_listing());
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
            let pending = simulation.planner.pending.keys().copied();
            for id in Vec::from_iter(pending.filter(|id| id.group == urgent_group)) {
                simulation.repaired.insert(id);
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
    let id = simulation.commit_segments(1)[0];
    simulation.start_listing(ListingScope::AllGroups);
    simulation.advance_listing();
    for (has_source_failure, expected) in [(false, false), (true, true), (false, true)] {
        simulation
            .planner
            .record_failure(id, RepairFailure::Unrecoverable, has_source_failure);
        simulation.check_report(EditBudget::PER_REPORT);
        assert_eq!(
            simulation.leader_ranges[&id.group][0].has_source_failure,
            expected
        );
    }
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
        (0..100).for_each(|_| simulation.advance_listing());
        let planner = &mut simulation.planner;
        assert!(planner.plan_listing(ListingScope::DueGaps).is_none());
        planner.set_urgent_groups([GroupId(1)].into());
        assert!(planner.plan_listing(ListingScope::DueGaps).is_some());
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
        simulation
            .planner
            .add_damaged_segment(segment, CopyState::Absent, |_| ());
        for (id, group) in &simulation.planner.groups {
            assert_eq!(
                group.last_lost_at,
                expected.get(id).copied().unwrap_or_default()
            );
        }
    }
    simulation.run_until(Simulation::is_complete);
    assert!(
        simulation
            .planner
            .groups
            .values()
            .all(|group| group.last_lost_at.0 == 0)
    );
}

#[test]
fn deferred_segment_awaits_one_attempt_per_scrub() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = simulation.commit_segments(100).into_iter().collect();
    let segments = Vec::from_iter(simulation.live.values().copied());
    let count_awaited = |simulation: &Simulation| {
        segments
            .iter()
            .filter(|segment| simulation.planner.awaits_attempt(segment))
            .count()
    };
    simulation.run_pass();
    for _ in 0..2 {
        for segment in &segments {
            simulation.planner.expect_attempt(segment.descriptor.id);
        }
        simulation.planner.request_attempts(&segments);
        assert_eq!(count_awaited(&simulation), 100);
        simulation.run_pass();
        assert_eq!(count_awaited(&simulation), 0);
        assert!(simulation.planner.retry_deferred());
        assert_eq!(count_awaited(&simulation), 0);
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
            let active = planner
                .pending
                .iter()
                .filter(|(id, pending)| id.group == group && !pending.is_parked);
            match active
                .min_by_key(|(_, repair)| repair.position)
                .map(|(&id, _)| id)
            {
                Some(id) if simulation.irreparable.contains(&id) => {
                    planner.record_failure(id, RepairFailure::Unrecoverable, false)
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
    simulation.run_pass();
    simulation.stored.clear();
    for &segment in simulation.live.values() {
        simulation
            .planner
            .add_damaged_segment(segment, CopyState::Suspect, |_| ());
    }
    assert_eq!(simulation.planner.count_active(), 1);
    simulation.run_pass();
    assert_eq!(
        simulation.planner.summarize_backlog().unrecoverable_count,
        100
    );
    assert_eq!(simulation.stored, [repairable].into());
}

#[test]
fn every_suspect_copy_is_verified_although_few_are_parked() {
    let mut simulation = Simulation::new(2);
    simulation.irreparable = simulation.commit_segments(30).into_iter().collect();
    let suspects = BTreeMap::from_iter(simulation.live.keys().map(|&id| (id, CopyState::Suspect)));
    let mut verified = BTreeSet::new();
    for step in 0..30_000 {
        if let Some((_, _, missing)) = &mut simulation.listing_in_flight {
            missing.clone_from(&suspects);
        }
        simulation.run_node_step();
        if step % 100 == 0 {
            for id in simulation.planner.list_copies_to_verify().into_keys() {
                simulation
                    .planner
                    .record_verification(id, CopyState::Undurable);
                verified.insert(id);
            }
            simulation.planner.rotate_parked_segments();
        }
        assert_eq!(
            simulation.planner.summarize_backlog().unrecoverable_count,
            0
        );
    }
    assert_eq!(verified.len(), 30);
}

#[test]
fn backlog_of_a_damaged_segment_starts_at_its_detection_and_not_at_its_commit() {
    let mut simulation = Simulation::new(0);
    let id = simulation.commit_segments(1)[0];
    let list_start_indexes = |simulation: &Simulation| {
        Vec::from_iter(simulation.planner.sum_backlog_by_start_index().into_keys())
    };
    simulation.start_listing(ListingScope::AllGroups);
    simulation.advance_listing();
    assert_eq!(list_start_indexes(&simulation), [CommitIndex(1)]);

    simulation.finish_repair();
    simulation.position.index = CommitIndex(100);
    simulation.start_listing(ListingScope::AllGroups);
    simulation.advance_listing();
    assert_eq!(list_start_indexes(&simulation), []);

    let segment = simulation.live[&id];
    simulation
        .planner
        .add_damaged_segment(segment, CopyState::Absent, |_| ());
    assert_eq!(list_start_indexes(&simulation), [CommitIndex(100)]);
    simulation
        .planner
        .record_failure(id, RepairFailure::Unrecoverable, true);
    assert_eq!(list_start_indexes(&simulation), []);
}
