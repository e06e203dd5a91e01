//! The status, the list of affected objects and the revocation check, from nodes' records of gaps.

use crate::fixture::*;
use crate::guards::check_operator_revocation;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_protocol::command::*;
use coravel_protocol::gaps::CopyState::{Absent, Damaged, Suspect, Undurable};
use coravel_protocol::gaps::*;
use coravel_protocol::query::{LiveSegment, Verdict};
use coravel_protocol::status::*;
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};

impl Leader {
    /// Returns the object's segments in the order of their positions.
    fn put_live_segments(&mut self, key: &str, groups: &[u16]) -> Vec<LiveSegment> {
        let object = self.put_segments(key, groups);
        self.find_live_segments(&object)
    }

    fn find_live_segments(&self, object: &StoredManifest) -> Vec<LiveSegment> {
        let segments =
            list_segments(&object.manifest).map(|id| match self.harness.get_verdict(id) {
                Verdict::Live(segment) => segment,
                verdict => panic!("verdict={verdict:?}"),
            });
        let mut segments = Vec::from_iter(segments);
        segments.sort_by_key(IndexPosition::from_segment);
        segments
    }

    /// Reports that `node` has listed group 0, and lacks `ranges` of it.
    fn send_ranges(&mut self, node: NodeId, slot: usize, ranges: &[GapRange]) {
        let gaps = self.build_gaps(GroupId(0), slot, ranges);
        self.send_report(node, |report| add_gaps(report, gaps));
    }

    fn send_owner_ranges(&mut self, slot: usize, ranges: &[GapRange]) {
        self.send_ranges(self.harness.get_owner(0, slot), slot, ranges);
    }

    fn build_gaps(&self, group: GroupId, slot: usize, ranges: &[GapRange]) -> GroupGaps {
        let machine = &self.harness.machine;
        GroupGaps {
            group,
            epoch: machine
                .get_map()
                .get_assignment(group, Slot::ALL[slot])
                .unwrap()
                .epoch,
            listed_through: machine.get_position().index,
            is_behind: false,
            missing_count: ranges.len() as u64,
            last_lost_at: CommitIndex(0),
            has_omitted_failure: false,
            edits: ranges.iter().copied().map(GapEdit::Add).collect(),
        }
    }

    /// Returns the numbers of unreadable and of unverified segments.
    pub fn count_affected_segments(&mut self) -> (u64, u64) {
        let status = self.get_status();
        let counts = (
            status.unreadable_segment_count,
            status.unverified_segment_count,
        );
        assert_eq!(status.readable, counts == (0, 0));
        let total: u64 = status.segments_by_reachable_projections.iter().sum();
        assert_eq!(total, status.segment_count);
        counts
    }

    /// Returns each listed key, and whether it is unverified.
    pub fn list_affected_objects(&mut self) -> BTreeMap<String, bool> {
        let (mut objects, mut next_cursor) = (BTreeMap::new(), Some(Default::default()));
        while let Some(cursor) = next_cursor {
            let page = self
                .monitor
                .list_affected_objects(&self.harness.machine, cursor, self.now);
            let page = page.unwrap();
            for (object, segments) in page.objects.into_iter().zip(page.unverified_segments) {
                assert_eq!(objects.insert(object.key, !segments.is_empty()), None);
            }
            next_cursor = page.next_cursor;
        }
        objects
    }
}

fn add_gaps(report: &mut NodeReport, gaps: GroupGaps) {
    let first_gap = gaps.edits.iter().find_map(|edit| match edit {
        GapEdit::Add(range) => Some(range.start.get_previous_index()),
        _ => None,
    });
    for progress in report
        .groups
        .iter_mut()
        .filter(|progress| progress.group == gaps.group)
    {
        progress.complete_through = first_gap.unwrap_or(gaps.listed_through);
    }
    report.gaps.get_or_insert_default().push(gaps);
}

/// `segments` must be consecutive.
fn build_range(segments: &[LiveSegment], copy: CopyState) -> GapRange {
    GapRange {
        start: IndexPosition::from_segment(&segments[0]),
        end: IndexPosition::from_segment(segments.last().unwrap()).get_successor(),
        copy,
        has_source_failure: false,
        is_undecided: None,
    }
}

fn add_source_failure(range: GapRange) -> GapRange {
    GapRange {
        has_source_failure: true,
        ..range
    }
}

fn build_listing<const N: usize>(objects: [(&str, bool); N]) -> BTreeMap<String, bool> {
    objects
        .map(|(key, is_unverified)| (key.to_owned(), is_unverified))
        .into()
}

/// A model of one projection with four stripes.
#[derive(Clone, Copy)]
struct StoredCopy {
    /// One bit for each stripe that can be read correctly.
    intact_stripes: u8,
    state: Option<CopyState>,
}

fn generate_copy(random: &mut StdRng, has_damage: bool) -> StoredCopy {
    let (intact_stripes, state) = match random.random_range(0..if has_damage { 24 } else { 20 }) {
        0..16 => (15, None),
        16..19 => (0, Some(Absent)),
        19 => (15, Some(Undurable)),
        20..22 => (random.random_range(0..16), Some(Suspect)),
        _ => (random.random_range(0..15), Some(Damaged)),
    };
    StoredCopy {
        intact_stripes,
        state,
    }
}

fn is_readable(copies: &[StoredCopy]) -> bool {
    let count_blocks = |stripe: u8| {
        copies
            .iter()
            .filter(|copy| copy.intact_stripes >> stripe & 1 == 1)
            .count()
    };
    (0..4).all(|stripe| count_blocks(stripe) >= ROW_COUNT)
}

/// With odd seeds, copies have damaged stripes and nodes are behind, so a result may be unverified.
#[test]
fn results_agree_with_a_model_of_the_disks() {
    let (mut totals, mut revocation_outcomes) = ([0; 2], BTreeSet::new());
    for seed in 0..40 {
        let (mut leader, mut random) = (Leader::new(), StdRng::seed_from_u64(seed));
        let is_exact = seed % 2 == 0;
        leader
            .harness
            .mutate_now(build_delete("a", Precondition::None))
            .unwrap();
        let first_index = leader.harness.machine.get_position().index.0;
        let (object_count, mut segments) = (if seed < 20 { 40 } else { 1 }, Vec::new());
        for key in (0..object_count).map(|index| format!("key{index:02}")) {
            let groups = [(); 3].map(|()| random.random_range(0..GROUP_COUNT));
            for segment in leader.put_live_segments(&key, &groups) {
                let copies = [(); SLOT_COUNT].map(|()| generate_copy(&mut random, !is_exact));
                segments.push((key.clone(), segment, copies));
            }
        }
        let map = leader.harness.machine.get_map();
        for &node in map.nodes.keys() {
            let (slot, is_down) = (node.operator.0 as usize, random.random_bool(0.1));
            let mut groups = Vec::new();
            for (group, _) in map
                .list_groups()
                .filter(|(_, assignments)| assignments[slot].owner == node)
            {
                let mut gaps = leader.build_gaps(group, slot, &[]);
                if !is_exact && random.random_bool(0.2) {
                    gaps.listed_through.0 = first_index + random.random_range(0..=object_count);
                    gaps.is_behind = true;
                }
                let mut copies = Vec::new();
                for (_, segment, all) in segments
                    .iter_mut()
                    .filter(|segment| segment.1.descriptor.id.group == group)
                {
                    if is_down {
                        all[slot] = StoredCopy {
                            intact_stripes: 0,
                            state: Some(Absent),
                        };
                    }
                    copies.extend(
                        (segment.committed_at <= gaps.listed_through)
                            .then_some((*segment, all[slot].state)),
                    );
                }
                for run in copies.chunk_by(|left, right| left.1 == right.1) {
                    let bounds = [run[0].0, run[run.len() - 1].0];
                    gaps.edits.extend(
                        run[0]
                            .1
                            .map(|copy| GapEdit::Add(build_range(&bounds, copy))),
                    );
                }
                groups.push(gaps);
            }
            if !is_down {
                leader.send_report(node, |report| {
                    groups.into_iter().for_each(|gaps| add_gaps(report, gaps))
                });
            }
        }
        let unreadable = Vec::from_iter(segments.iter().filter(|segment| !is_readable(&segment.2)));
        let unreadable_keys = BTreeSet::from_iter(unreadable.iter().map(|segment| &segment.0));
        let (unreadable_count, unverified_count) = leader.count_affected_segments();
        let objects = leader.list_affected_objects();
        let bounds = unreadable_count..=unreadable_count + unverified_count;
        assert!(bounds.contains(&(unreadable.len() as u64)), "seed={seed}");
        assert!(
            unreadable_keys.iter().all(|key| objects.contains_key(*key)),
            "seed={seed}"
        );
        for (key, &is_unverified) in &objects {
            assert!(
                is_unverified || unreadable_keys.contains(key),
                "seed={seed} key={key}"
            );
            assert!(!(is_exact && is_unverified), "seed={seed} key={key}");
        }
        if is_exact {
            let mut expected = [0; SLOT_COUNT + 1];
            for (_, _, copies) in &segments {
                expected[copies
                    .iter()
                    .filter(|copy| copy.intact_stripes == 15)
                    .count()] += 1;
            }
            assert_eq!(
                leader.get_status().segments_by_reachable_projections,
                expected,
                "seed={seed}"
            );
            assert_eq!(unverified_count, 0, "seed={seed}");
        }
        totals = [totals[0] + unreadable_count, totals[1] + unverified_count];

        let down_nodes = leader
            .get_status()
            .nodes
            .into_iter()
            .filter(|node| node.disk_health.is_none());
        for node in down_nodes {
            let stream = leader.send_report(node.id, |_| {});
            leader
                .monitor
                .handle_stream_closed(node.id, stream, leader.now);
        }
        let is_allowed = check_operator_revocation(&mut leader, 0).is_ok();
        let has_quorum = |copies: &[StoredCopy]| {
            copies.iter().filter(|copy| copy.state.is_none()).count() >= ROW_COUNT
        };
        assert!(
            !is_allowed || segments.iter().all(|segment| has_quorum(&segment.2[1..])),
            "seed={seed}"
        );
        revocation_outcomes.insert(is_allowed);
    }
    assert!(totals.iter().all(|&count| count > 100), "totals={totals:?}");
    assert_eq!(revocation_outcomes.len(), 2);
}

/// Each owner lacks 1,000 segments, and at most two lack the same ones.
#[test]
fn segments_inside_disjoint_gaps_count_as_readable() {
    let mut leader = Leader::new();
    let segments = leader.put_live_segments("large", &[0; 4000]);
    let ranges = Vec::from_iter(segments.chunks(1000).map(|run| build_range(run, Absent)));
    for (slot, index) in [0, 0, 1, 1, 2, 3].into_iter().enumerate() {
        leader.send_owner_ranges(slot, &[ranges[index]]);
    }
    assert_eq!(leader.count_affected_segments(), (0, 0));
    assert_eq!(leader.list_affected_objects(), build_listing([]));

    leader.send_owner_ranges(5, &[build_range(&segments[1990..2010], Absent)]);
    assert_eq!(leader.count_affected_segments(), (10, 0));
    assert_eq!(
        leader.list_affected_objects(),
        build_listing([("large", false)])
    );
}

#[test]
fn segments_beyond_the_row_limit_are_unverified_until_a_later_status_counts_them() {
    let mut leader = Leader::new();
    let objects = ["b", "c", "d", "e"].map(|key| leader.put_live_segments(key, &[0; 5000]));
    leader.stop_nodes(&leader.list_owners(0, &[0, 1]));
    leader.send_owner_ranges(2, &[build_range(&objects.concat(), Absent)]);
    let (unreadable_count, unverified_count) = leader.count_affected_segments();
    assert!(unreadable_count > 0 && unreadable_count + unverified_count == 20_001);
    assert!(unverified_count > 0);
    assert_eq!(leader.count_affected_segments(), (20_000, 0));

    leader
        .harness
        .mutate_now(build_delete("c", Precondition::None))
        .unwrap();
    leader.apply_due_commands();
    assert_eq!(
        leader.count_affected_segments().0 + 1,
        leader.get_status().segment_count
    );
}

/// The sources deny their damage, and the failures exceed what a report of release 0.6.0 names.
#[test]
fn every_object_whose_repair_has_a_source_failure_is_listed() {
    let mut leader = Leader::new();
    let keys = Vec::from_iter((0..200).map(|index| format!("key{index:03}")));
    let segments = Vec::from_iter(
        keys.iter()
            .flat_map(|key| leader.put_live_segments(key, &[0])),
    );
    leader.send_reports_except(&[]);
    leader.send_owner_ranges(0, &[add_source_failure(build_range(&segments, Absent))]);
    assert_eq!(leader.count_affected_segments(), (0, 200));
    let expected = BTreeMap::from_iter(keys.into_iter().map(|key| (key, true)));
    assert_eq!(leader.list_affected_objects(), expected);
    assert_invalid(check_operator_revocation(&mut leader, 1), "fewer than 4");
    // A node's claims cannot prevent its own revocation.
    check_operator_revocation(&mut leader, 0).unwrap();
}

#[test]
fn status_names_a_node_while_it_reports_a_source_failure() {
    let mut leader = Leader::new();
    let range = build_range(&leader.put_live_segments("b", &[0]), Absent);
    let node = leader.harness.get_owner(0, 0);
    leader.send_reports_except(&[]);
    leader.send_owner_ranges(1, &[range]);
    leader.send_owner_ranges(0, &[add_source_failure(range)]);
    assert_eq!(leader.count_affected_segments(), (0, 1));
    assert_eq!(leader.get_status().repair_failing_nodes, [node]);

    leader.stop_nodes(&[node]);
    assert_eq!(leader.get_status().repair_failing_nodes, []);
    leader.send_owner_ranges(0, &[range]);
    assert_eq!(leader.get_status().repair_failing_nodes, []);
}

#[test]
fn undurable_copy_counts_for_reads_but_not_for_a_revocation() {
    let mut leader = Leader::new();
    let segments = leader.put_live_segments("b", &[0]);
    leader.stop_nodes(&leader.list_owners(0, &[0, 1]));
    for (copy, expected) in [(Undurable, (0, 0)), (Suspect, (0, 1)), (Damaged, (1, 0))] {
        leader.send_owner_ranges(2, &[build_range(&segments, copy)]);
        assert_eq!(leader.count_affected_segments(), expected, "copy={copy:?}");
    }
    leader.stop_nodes(&leader.list_owners(0, &[0]));
    leader.send_owner_ranges(2, &[build_range(&segments, Undurable)]);
    assert_invalid(check_operator_revocation(&mut leader, 1), "slots [3, 4, 5]");
}

/// The same reports describe a readable segment, one with a damaged key stripe, and one with
/// wrong bytes under valid checksums. Only the repair tells them apart.
#[test]
fn segment_with_three_damaged_copies_is_unverified_until_its_repair_ends() {
    let mut leader = Leader::new();
    let range = build_range(&leader.put_live_segments("b", &[0]), Damaged);
    leader.send_reports_except(&[]);
    (0..3).for_each(|slot| leader.send_owner_ranges(slot, &[range]));
    assert_eq!(leader.count_affected_segments(), (0, 1));
    assert_eq!(leader.get_status().repair.unrecoverable_count, 0);
    assert_eq!(leader.list_affected_objects(), build_listing([("b", true)]));

    leader.send_owner_ranges(0, &[add_source_failure(range)]);
    assert_eq!(leader.count_affected_segments(), (1, 0));
    assert_eq!(
        leader.list_affected_objects(),
        build_listing([("b", false)])
    );
    leader.send_owner_ranges(0, &[]);
    assert_eq!(leader.count_affected_segments(), (0, 0));
}

#[test]
fn segment_is_unverified_while_its_repairs_are_undecided() {
    let mut leader = Leader::new();
    let segments = leader.put_live_segments("b", &[0]);
    leader.send_reports_except(&[]);
    for (slot, copy) in [(0, Damaged), (1, Damaged), (5, Absent)] {
        let range = GapRange {
            is_undecided: Some(true),
            ..add_source_failure(build_range(&segments, copy))
        };
        leader.send_owner_ranges(slot, &[range]);
    }
    assert_eq!(leader.list_affected_objects(), build_listing([("b", true)]));
    leader.send_owner_ranges(5, &[add_source_failure(build_range(&segments, Absent))]);
    assert_eq!(leader.count_affected_segments(), (1, 0));
}

#[test]
fn audit_finding_overrides_a_nodes_record() {
    let mut leader = Leader::new();
    let segments = leader.put_live_segments("b", &[0]);
    leader.stop_nodes(&leader.list_owners(0, &[0, 1]));
    let report = FaultReport {
        node: leader.harness.get_owner(0, 2),
        segment: segments[0].descriptor.id,
        finding: Finding::DigestMismatch,
    };
    let outcome = leader
        .monitor
        .handle_fault_report(&leader.harness.machine, GATEWAY, report);
    outcome.unwrap().unwrap();
    for ranges in [&[][..], &[build_range(&segments, Undurable)]] {
        leader.send_owner_ranges(2, ranges);
        assert_eq!(
            leader.list_affected_objects(),
            build_listing([("b", false)])
        );
    }
}

#[test]
fn previous_owner_counts_for_what_its_record_shows() {
    let mut leader = Leader::new();
    let previous_owner = leader.harness.get_owner(0, 0);
    let lost = leader.put_live_segments("lost", &[0]);
    leader.put_segments("large", &[0; 5000]);
    leader.stop_nodes(&leader.list_owners(0, &[1, 2]));
    leader.harness.put_object("unlisted");
    leader.harness.add_operator(6, None, 1);
    leader.harness.replace_operator(0, 6, 0).unwrap();
    // Its last report as the owner still counts.
    assert_eq!(leader.count_affected_segments(), (0, 0));
    leader.send_ranges(previous_owner, 0, &[build_range(&lost, Absent)]);
    assert_eq!(
        leader.list_affected_objects(),
        build_listing([("lost", false)])
    );
    // After a restart, it has listed nothing.
    leader.send_report(previous_owner, |_| {});
    assert_eq!(leader.count_affected_segments(), (0, 5003));
}

#[test]
fn move_raises_no_alarm_after_an_election_with_two_operators_down() {
    for segment_count in [1, 5000] {
        let mut leader = Leader::new();
        let previous_owner = leader.harness.get_owner(0, 0);
        let before = leader.put_live_segments("before", &vec![0; segment_count]);
        leader.harness.add_operator(6, None, 1);
        leader.harness.replace_operator(0, 6, 0).unwrap();
        let after = leader.put_live_segments("after", &vec![0; segment_count]);
        leader.start_new_term();
        leader.stop_nodes(&leader.list_owners(0, &[1, 2]));
        leader.send_ranges(previous_owner, 0, &[]);
        let ranges = [&before[..], &after[..1]].map(|segments| build_range(segments, Absent));
        leader.send_owner_ranges(0, &ranges[..1]);
        assert_eq!(leader.count_affected_segments(), (0, 0));
        assert_eq!(leader.list_affected_objects(), build_listing([]));

        leader.send_owner_ranges(0, &ranges);
        assert_eq!(leader.count_affected_segments(), (1, 0));
        assert_eq!(
            leader.list_affected_objects(),
            build_listing([("after", false)])
        );
    }
}

#[test]
fn edits_apply_to_the_previous_report_of_the_same_stream_and_invalid_ones_prove_nothing() {
    let mut leader = Leader::new();
    let segments = leader.put_live_segments("b", &[0; 3]);
    let [first, second, third] =
        [0, 1, 2].map(|index| build_range(&segments[index..=index], Absent));
    let too_many = (1..=MAX_RANGE_COUNT as u64 + 1).map(|index| GapRange {
        start: IndexPosition::from_commit(CommitIndex(index)),
        end: IndexPosition::from_commit_end(CommitIndex(index)),
        ..first
    });
    leader.stop_nodes(&leader.list_owners(0, &[0, 1]));
    let node = leader.harness.get_owner(0, 2);
    let stream = leader.send_report(node, |_| {});
    for (edits, expected) in [
        (vec![GapEdit::Add(first), GapEdit::Add(second)], (2, 0)),
        (vec![GapEdit::Keep(2), GapEdit::Add(third)], (3, 0)),
        (vec![GapEdit::Remove(1), GapEdit::Keep(1)], (1, 0)),
        (vec![GapEdit::Keep(2)], (0, 4)),
        (vec![GapEdit::Add(second), GapEdit::Add(first)], (0, 4)),
        (
            vec![GapEdit::Add(GapRange {
                end: first.start,
                ..first
            })],
            (0, 4),
        ),
        (too_many.map(GapEdit::Add).collect(), (0, 4)),
        (vec![], (0, 0)),
    ] {
        let machine = &leader.harness.machine;
        let mut report = build_report(&machine.get_map(), node, machine.get_position().index);
        report.gaps = Some(vec![GroupGaps {
            edits,
            ..leader.build_gaps(GroupId(0), 2, &[])
        }]);
        leader
            .monitor
            .handle_report(machine, node, stream, report, leader.now);
        assert_eq!(leader.count_affected_segments(), expected);
    }
}

#[test]
fn previous_owner_is_released_if_the_owner_lacks_only_segments_that_exist_nowhere() {
    let mut leader = Leader::new();
    let previous_owner = leader.harness.get_owner(0, 0);
    let lost = leader.put_live_segments("lost", &[0; 3000]);
    let intact = leader.put_live_segments("intact", &[0]);
    leader.harness.add_operator(6, None, 1);
    leader.harness.replace_operator(0, 6, 0).unwrap();
    let [lost_range, intact_range] = [&lost, &intact].map(|segments| build_range(segments, Absent));
    let (shorter_range, damaged_range) =
        (build_range(&lost[1..], Absent), build_range(&lost, Damaged));
    // The ranges of the owner, of the previous owner unless it is down, and of the other slots.
    let cases: [(&[_], Option<_>, &[_], bool); 6] = [
        (&[lost_range], Some(lost_range), &[], false),
        (
            &[lost_range, intact_range],
            Some(lost_range),
            &[lost_range],
            false,
        ),
        (&[lost_range], Some(shorter_range), &[lost_range], false),
        (&[lost_range], Some(damaged_range), &[lost_range], false),
        (&[lost_range], None, &[lost_range], false),
        (&[lost_range], Some(lost_range), &[lost_range], true),
    ];
    for (index, (owner_ranges, previous_range, other_ranges, expected)) in
        cases.into_iter().enumerate()
    {
        match previous_range {
            Some(range) => leader.send_ranges(previous_owner, 0, &[range]),
            None => leader.stop_nodes(&[previous_owner]),
        }
        leader.send_owner_ranges(0, owner_ranges);
        (1..6).for_each(|slot| leader.send_owner_ranges(slot, other_ranges));
        leader.apply_due_commands();
        let map = leader.harness.machine.get_map();
        let is_released = map.get_previous_owners(GroupId(0), Slot::ALL[0]).is_empty();
        assert_eq!(is_released, expected, "case {index}");
    }
}

/// Returns a leader whose operator 6 replaces operator 0, and the range of segments of group 0 that
/// every source reports as absent.
fn replace_operator_beside_lost_segments() -> (Leader, GapRange) {
    let mut leader = Leader::new();
    let previous_owner = leader.harness.get_owner(0, 0);
    let lost = build_range(&leader.put_live_segments("lost", &[0; 3000]), Absent);
    leader.harness.add_operator(6, None, 1);
    leader.harness.replace_operator(0, 6, 0).unwrap();
    leader.send_reports_except(&[]);
    leader.send_ranges(previous_owner, 0, &[lost]);
    (0..6).for_each(|slot| leader.send_owner_ranges(slot, &[lost]));
    (leader, lost)
}

/// Each edit makes one more slot a possible holder of the `lost` segments.
const POSSIBLE_HOLDER_EDITS: [fn(&mut Leader, usize, GapRange); 3] = [
    |leader, slot, _| {
        let node = leader.harness.get_owner(0, slot);
        let stream = leader.send_report(node, |_| {});
        leader
            .monitor
            .handle_stream_closed(node, stream, leader.now);
    },
    |leader, slot, lost| {
        let gaps = leader.build_gaps(GroupId(0), slot, &[lost]);
        leader.send_report(leader.harness.get_owner(0, slot), |report| {
            add_gaps(report, gaps);
            report.offered_group_count = 1;
        });
    },
    |leader, slot, _| leader.send_owner_ranges(slot, &[]),
];

#[test]
fn rebuild_ends_beside_segments_that_fewer_than_four_slots_may_have() {
    for (index, edit) in POSSIBLE_HOLDER_EDITS.into_iter().enumerate() {
        for holder_count in [0, 3, 4] {
            let (mut leader, lost) = replace_operator_beside_lost_segments();
            (1..=holder_count).for_each(|slot| edit(&mut leader, slot, lost));
            leader.apply_due_commands();
            assert_eq!(
                leader.get_status().operators[6].rebuilding,
                holder_count == 4,
                "edit={index} holder_count={holder_count}"
            );
        }
    }
}

#[test]
fn revocation_ignores_only_segments_that_exist_nowhere() {
    let [stop_owner, offer_group, store_segments] = POSSIBLE_HOLDER_EDITS;
    let cases: [(_, &[_], _); 7] = [
        (stop_owner, &[], true),
        (stop_owner, &[1], true),
        (offer_group, &[1, 2, 3], true),
        (offer_group, &[1, 2, 3, 4], false),
        (store_segments, &[1], false),
        (store_segments, &[2], false),
        (store_segments, &[1, 2, 3, 4], false),
    ];
    for (index, (edit, slots, expected)) in cases.into_iter().enumerate() {
        let (mut leader, lost) = replace_operator_beside_lost_segments();
        slots.iter().for_each(|&slot| edit(&mut leader, slot, lost));
        let is_allowed = check_operator_revocation(&mut leader, 1).is_ok();
        assert_eq!(is_allowed, expected, "case {index}");
    }
}

#[test]
fn lost_segments_hide_no_shortage_and_no_pending_repair() {
    let mut leader = Leader::new();
    let [lost, pending] = [3000, 1].map(|count| {
        let segments = leader.put_live_segments(&format!("key{count}"), &vec![0; count]);
        build_range(&segments, Absent)
    });
    let previous_owner = leader.harness.get_owner(0, 0);
    leader.harness.add_operator(6, None, 1);
    leader.harness.replace_operator(0, 6, 0).unwrap();
    leader.send_reports_except(&[]);
    leader.send_ranges(previous_owner, 0, &[lost, pending]);
    for slot in 0..6 {
        leader.send_owner_ranges(slot, &[lost, pending][..if slot < 2 { 2 } else { 1 }]);
    }
    leader.apply_due_commands();
    assert!(leader.get_status().operators[6].rebuilding);
    assert_invalid(check_operator_revocation(&mut leader, 2), "slots [3, 4, 5]");
    check_operator_revocation(&mut leader, 1).unwrap();
}
