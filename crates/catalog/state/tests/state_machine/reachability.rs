//! Counts by reachable projections, the list of affected objects and the redundancy lag. Incomplete
//! nodes report as release 0.6.0 does.

use crate::fixture::*;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_protocol::command::*;
use coravel_protocol::status::*;
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;
use std::time::Duration;

impl Leader {
    pub fn put_segments(&mut self, key: &str, groups: &[u16]) -> StoredManifest {
        let object = self.harness.build_object(groups);
        let operation = build_put(key, &object, Precondition::None);
        self.harness.mutate_now(operation).unwrap();
        object
    }

    pub fn list_owners(&self, group: u16, slots: &[usize]) -> Vec<NodeId> {
        let owners = slots
            .iter()
            .map(|&slot| self.harness.get_owner(group, slot));
        owners.collect()
    }

    /// Reports that only `down_nodes` are down.
    pub fn stop_nodes(&mut self, down_nodes: &[NodeId]) {
        self.send_reports_except(down_nodes);
        for &node in down_nodes {
            let stream = self.send_report(node, |_| {});
            self.monitor.handle_stream_closed(node, stream, self.now);
        }
    }

    /// Returns the sorted keys, and the number of pages.
    pub fn list_affected_keys(&mut self) -> (Vec<String>, usize) {
        let (mut keys, mut page_count) = (Vec::new(), 0);
        let mut next_cursor = Some(AffectedObjectCursor::default());
        while let Some(cursor) = next_cursor {
            let machine = &self.harness.machine;
            let page = self
                .monitor
                .list_affected_objects(machine, cursor, self.now)
                .unwrap();
            keys.extend(page.objects.into_iter().map(|object| object.key));
            (next_cursor, page_count) = (page.next_cursor, page_count + 1);
        }
        keys.sort();
        (keys, page_count)
    }
}

#[test]
fn handover_needs_recent_reports_of_two_operators_without_a_reporting_node() {
    let mut leader = Leader::new();
    let owners = leader.list_owners(0, &[0, 1, 2]);
    let [first, second, reporting] = [0, 1, 2].map(|index| owners[index].operator);
    let mut down_nodes = Vec::from_iter(leader.harness.machine.get_map().nodes.keys().copied());
    down_nodes.retain(|node| [first, second].contains(&node.operator));
    leader.stop_nodes(&down_nodes);
    for (operator, elapsed_s, expected) in [
        (first, 0, false),
        (first, 10, false),
        (reporting, 10, false),
        (second, 40, false),
        (first, 50, true),
    ] {
        let now = leader.now + Duration::from_secs(elapsed_s);
        let needs_handover = leader.monitor.handle_cut_off_report(operator, now);
        assert_eq!(
            needs_handover, expected,
            "operator={operator} elapsed_s={elapsed_s}"
        );
    }
}

#[test]
fn third_down_owner_makes_a_segment_unreadable_at_once() {
    let mut leader = Leader::new();
    for down_count in 0..=SLOT_COUNT {
        leader.stop_nodes(&leader.list_owners(0, &[0, 1, 2, 3, 4, 5][..down_count]));
        let status = leader.get_status();
        let counts = status.segments_by_reachable_projections;
        assert_eq!(counts[SLOT_COUNT - down_count], 1, "counts={counts:?}");
        assert_eq!(status.readable, down_count <= 2);
        assert_eq!(status.repair.unrecoverable_count, u64::from(down_count > 2));
        let expected = usize::from(down_count > 2);
        assert_eq!(status.unrecoverable_objects.len(), expected);
        assert_eq!(leader.list_affected_keys().0.len(), expected);
    }
}

/// Each node lists the index up to a random commit, and lacks the projections that it did not
/// acknowledge after it, and random ones before it.
#[test]
fn counts_and_list_equal_the_contents_of_the_reachable_disks() {
    let mut affected_count = 0;
    for seed in 0..20 {
        let (mut leader, mut random) = (Leader::new(), StdRng::seed_from_u64(seed));
        let delete = build_delete("a", Precondition::None);
        leader.harness.mutate_now(delete).unwrap();
        let first_index = leader.harness.machine.get_position().index.0;
        // The key, the ID, the commit index and the nodes that hold each segment.
        let mut segments = Vec::new();
        for key in (0..30).map(|index| format!("key{index:02}")) {
            let groups = [(); 3].map(|()| random.random_range(0..GROUP_COUNT));
            let mut object = leader.harness.build_object(&groups);
            for acknowledgements in &mut object.acknowledgements {
                acknowledgements.remove(random.random_range(0..SLOT_COUNT));
            }
            let operation = build_put(&key, &object, Precondition::None);
            leader.harness.mutate_now(operation).unwrap();
            let index = leader.harness.machine.get_position().index;
            for (id, acknowledgements) in
                list_segments(&object.manifest).zip(&object.acknowledgements)
            {
                let holders: BTreeSet<_> = acknowledgements
                    .iter()
                    .map(|acknowledgement| acknowledgement.node)
                    .collect();
                segments.push((key.clone(), id, index, holders));
            }
        }
        for &node in leader.harness.machine.get_map().nodes.keys() {
            if random.random_bool(0.2) {
                segments
                    .iter_mut()
                    .for_each(|segment| _ = segment.3.remove(&node));
                continue;
            }
            let listed_through = CommitIndex(first_index + random.random_range(0..=30));
            leader.send_report(node, |report| {
                for progress in &mut report.groups {
                    progress.complete_through = listed_through;
                    let mut missing_segments = Vec::new();
                    for (_, id, index, holders) in &mut segments {
                        if id.group != progress.group || *index > listed_through {
                            continue;
                        } else if random.random_bool(0.95) {
                            holders.insert(node);
                            continue;
                        }
                        holders.remove(&node);
                        missing_segments.push(*id);
                        progress.complete_through.0 = progress.complete_through.0.min(index.0 - 1);
                    }
                    if !missing_segments.is_empty() {
                        report.incomplete_groups.push(IncompleteGroup {
                            group: progress.group,
                            listed_through: Some(listed_through),
                            missing_segments,
                            last_lost_at: None,
                        });
                    }
                }
            });
        }
        let mut expected_counts = [0; SLOT_COUNT + 1];
        segments
            .iter()
            .for_each(|segment| expected_counts[segment.3.len()] += 1);
        segments.retain(|segment| segment.3.len() < ROW_COUNT);
        let expected_keys: BTreeSet<_> = segments.iter().map(|segment| segment.0.clone()).collect();
        let status = leader.get_status();
        let counts = status.segments_by_reachable_projections;
        assert_eq!(counts, expected_counts, "seed={seed}");
        let count = status.unreadable_segment_count + status.unverified_segment_count;
        assert_eq!(count, segments.len() as u64);
        assert_eq!(leader.list_affected_keys().0, Vec::from_iter(expected_keys));
        affected_count += segments.len();
    }
    assert!(affected_count > 100);
}

#[test]
fn node_that_is_behind_counts_only_for_what_it_acknowledged_since_it_started() {
    let mut leader = Leader::new();
    leader.stop_nodes(&leader.list_owners(0, &[0, 1]));
    leader.send_report(leader.harness.get_owner(0, 2), |report| {
        report.groups[0].complete_through = CommitIndex(0);
        report.incomplete_groups.push(IncompleteGroup {
            group: GroupId(0),
            listed_through: None,
            missing_segments: Vec::new(),
            last_lost_at: None,
        });
    });
    leader.harness.put_object("b");
    let counts = leader.get_status().segments_by_reachable_projections;
    assert_eq!(counts, [0, 0, 0, 1, 1, 0, 0]);
    assert_eq!(leader.list_affected_keys().0, ["a"]);
}

#[test]
fn list_spans_pages_and_names_each_object_and_upload_once() {
    let mut leader = Leader::new();
    let mut expected = vec!["a".to_owned()];
    let groups: Vec<_> = (0..GROUP_COUNT).rev().cycle().take(300).collect();
    for key in (0..20).map(|index| format!("key{index:02}")) {
        leader.put_segments(&key, &groups);
        expected.push(key);
    }
    let upload = UploadId([1; 16]);
    let creation = build_create_upload("upload", upload);
    leader.harness.mutate_now(creation).unwrap();
    for number in 1..=2 {
        let part = (number, leader.harness.build_object(&[1, 2]));
        let operation = build_put_part("upload", upload, &part);
        leader.harness.mutate_now(operation).unwrap();
    }
    expected.push("upload".to_owned());
    let down_nodes: Vec<_> = (0..9)
        .map(|index| build_node_id(index / 3, index % 3))
        .collect();
    leader.stop_nodes(&down_nodes);
    let (keys, page_count) = leader.list_affected_keys();
    assert_eq!(keys, expected);
    assert!(page_count > 1);
    assert_eq!(leader.get_status().repair.unrecoverable_count, 6005);
}

#[test]
fn burst_of_writes_beyond_the_row_limit_raises_no_alarm() {
    let mut leader = Leader::new();
    leader.stop_nodes(&leader.list_owners(0, &[0]));
    leader.put_segments("large", &[0; 5000]);
    let status = leader.get_status();
    assert!(status.readable && status.repair.unrecoverable_count == 0);
}

#[test]
fn lag_is_the_age_of_the_oldest_commit_that_an_owner_may_lack() {
    let mut leader = Leader::new();
    let owner = leader.harness.get_owner(0, 0);
    let second = Duration::from_secs(1);
    leader.advance_time(100 * second);
    leader.send_reports_except(&[]);
    assert_eq!(leader.get_status().redundancy_lag_seconds, 0.0);
    for (key, expected) in [("b", 1.0), ("c", 2.0)] {
        leader.harness.put_object(key);
        assert!(leader.get_status().redundancy_lag_seconds > 0.0);
        leader.advance_time(second);
        leader.send_reports_except(&[owner]);
        assert_eq!(leader.get_status().redundancy_lag_seconds, expected);
    }
    let delete = build_delete("b", Precondition::None);
    leader.harness.mutate_now(delete).unwrap();
    assert_eq!(leader.get_status().redundancy_lag_seconds, 1.0);

    leader.start_new_term();
    leader.stop_nodes(&[owner]);
    assert_eq!(leader.get_status().redundancy_lag_seconds, 102.0);
}

#[test]
fn node_without_space_for_a_pending_projection_is_named() {
    let mut leader = Leader::new();
    let owner = leader.harness.get_owner(0, 0);
    for (disk_health, free_bytes, pending_count, is_blocked) in [
        (DiskHealth::Full, 0, 0, false),
        (DiskHealth::Full, 2000, 2, true),
        (DiskHealth::Healthy, 999, 2, true),
        (DiskHealth::Healthy, 1000, 2, false),
    ] {
        leader.send_report(owner, |report| {
            (report.disk_health, report.free_bytes) = (disk_health, free_bytes);
            report.repair.pending_count = pending_count;
            report.repair.pending_bytes = 1000 * pending_count;
        });
        let expected = Vec::from_iter(is_blocked.then_some(owner));
        assert_eq!(leader.get_status().repair_blocking_nodes, expected);
    }
}

/// Gives `slot` to a new operator, whose node reports that it has copied nothing.
fn start_replacement(leader: &mut Leader, slot: u8, unrecoverable_count: u64) {
    let (old, new) = (u32::from(slot), u32::from(slot) + 6);
    leader.harness.add_operator(new, None, 1);
    leader
        .harness
        .replace_operator(old, new, slot.into())
        .unwrap();
    leader.send_report(build_node_id(new, 0), |report| {
        for progress in &mut report.groups {
            progress.complete_through = CommitIndex(0);
            report.incomplete_groups.push(IncompleteGroup {
                group: progress.group,
                listed_through: None,
                missing_segments: Vec::new(),
                last_lost_at: None,
            });
        }
        report.repair.unrecoverable_count = unrecoverable_count;
    });
}

#[test]
fn previous_owner_does_not_count_while_unnamed_repairs_of_its_successor_fail() {
    for (unrecoverable_count, expected) in [(0, &[][..]), (100, &["a"])] {
        let mut leader = Leader::new();
        leader.stop_nodes(&leader.list_owners(0, &[1, 2]));
        leader.send_report(leader.harness.get_owner(0, 0), |report| {
            report.used_bytes = 1000
        });
        start_replacement(&mut leader, 0, unrecoverable_count);
        assert_eq!(leader.list_affected_keys().0, expected);
        assert_eq!(leader.get_status().readable, expected.is_empty());
    }
}

#[test]
fn moves_of_a_group_beyond_the_row_limit_raise_no_alarm() {
    for (down_slots, is_readable) in [(&[][..], true), (&[3], true), (&[3, 4, 5], false)] {
        let mut leader = Leader::new();
        leader.put_segments("large", &[0; 5000]);
        leader.stop_nodes(&leader.list_owners(0, down_slots));
        for slot in 0..3 {
            let owner = leader.harness.get_owner(0, usize::from(slot));
            leader.send_report(owner, |report| report.used_bytes = 1000);
            start_replacement(&mut leader, slot, 0);
        }
        let status = leader.get_status();
        assert_eq!(status.readable, is_readable, "down_slots={down_slots:?}");
        assert_eq!(status.repair.unrecoverable_count == 0, is_readable);
    }
}

#[test]
fn segment_that_several_operators_cannot_repair_counts_once() {
    let mut leader = Leader::new();
    leader.send_reports_except(&[]);
    for (operator, index) in [(0, 0), (0, 1), (1, 0), (2, 0)] {
        let node = build_node_id(operator, index);
        leader.send_report(node, |report| report.repair.unrecoverable_count = 1);
    }
    assert_eq!(leader.get_status().repair.unrecoverable_count, 2);
}

/// Reports the check of group 0 in slot 0 by `node`, which has listed every commit.
fn send_check(leader: &mut Leader, node: NodeId, lost_index: Option<CommitIndex>) {
    let map = leader.harness.machine.get_map();
    let listed_through = leader.harness.machine.get_position().index;
    let check = MovingGroup {
        group: GroupId(0),
        epoch: map.get_assignment(GroupId(0), Slot::ALL[0]).unwrap().epoch,
        listed_through,
        complete_through: lost_index.map_or(listed_through, |index| CommitIndex(index.0 - 1)),
        lost_range: lost_index.map(|index| (index, index)),
    };
    leader.send_report(node, |report| {
        report.groups.clear();
        (report.used_bytes, report.moving_groups) = (1000, vec![check]);
    });
}

#[test]
fn previous_owner_does_not_count_for_what_it_has_lost() {
    let mut leader = Leader::new();
    let previous_owner = leader.harness.get_owner(0, 0);
    leader.harness.put_object("lost");
    let lost_index = leader.harness.machine.get_position().index;
    leader.harness.put_object("recent");
    leader.harness.add_operator(6, None, 1);
    leader.harness.replace_operator(0, 6, 0).unwrap();
    leader.stop_nodes(&leader.list_owners(0, &[0, 1, 2]));
    send_check(&mut leader, previous_owner, Some(lost_index));
    assert_eq!(leader.list_affected_keys().0, ["lost"]);
    assert_eq!(leader.count_affected_segments(), (0, 1));
}

#[test]
fn object_above_the_watermarks_is_listed_as_unverified() {
    let mut leader = Leader::new();
    leader.send_reports_except(&[]);
    let behind_nodes = leader.list_owners(0, &[0, 1, 2]);
    for &node in &behind_nodes {
        leader.send_report(node, |report| {
            report.groups[0].complete_through = CommitIndex(0);
            report.incomplete_groups.push(IncompleteGroup {
                group: GroupId(0),
                listed_through: None,
                missing_segments: Vec::new(),
                last_lost_at: None,
            });
        });
    }
    assert_eq!(leader.get_status().unrecoverable_objects, []);
    assert_eq!(leader.count_affected_segments(), (0, 1));
    assert_eq!(
        leader.list_affected_objects(),
        [("a".to_owned(), true)].into()
    );
    let hints = leader
        .monitor
        .compute_hints(&leader.harness.machine, leader.now);
    assert_eq!(
        Vec::from_iter(hints.refilling_nodes.into_keys()),
        behind_nodes
    );
}
