//! The effect of offered groups, and of failed repairs in reports of release 0.6.0, on the list of
//! affected objects.

use crate::fixture::build_report;
use crate::monitor::Leader;
use coravel_protocol::status::*;
use coravel_types::*;

fn read_first_page(leader: &mut Leader) -> AffectedObjectPage {
    let (machine, cursor) = (&leader.harness.machine, AffectedObjectCursor::default());
    let page = leader
        .monitor
        .list_affected_objects(machine, cursor, leader.now);
    page.unwrap()
}

/// Element `n` of `has_source_failures` describes the failed repair of the owner of slot `n`.
fn report_failed_repairs(has_source_failures: &[bool], down_slots: &[usize]) -> Leader {
    let mut leader = Leader::new();
    let segment = crate::harness::get_first_segment(&leader.harness.put_object("a"));
    leader.stop_nodes(&leader.list_owners(0, down_slots));
    for (slot, &has_source_failure) in has_source_failures.iter().enumerate() {
        leader.send_report(leader.harness.get_owner(0, slot), |report| {
            report.repair.unrecoverable_count = 1;
            report.unrecoverable_segments = vec![segment];
            report
                .unattempted_segments
                .extend((!has_source_failure).then_some(segment));
        });
    }
    leader
}

#[test]
fn failed_repair_makes_a_stored_object_unverified_only_after_a_source_failure() {
    for failures in [&[false][..], &[true], &[false, true], &[true, false]] {
        let mut leader = report_failed_repairs(failures, &[]);
        let has_source_failure = failures.contains(&true);
        let named_count = leader.get_status().unrecoverable_objects.len();
        assert_eq!(named_count, usize::from(has_source_failure), "{failures:?}");
        let expected = has_source_failure.then(|| ("a".to_owned(), true));
        assert_eq!(
            leader.list_affected_objects(),
            expected.into_iter().collect()
        );
    }
}

#[test]
fn unattempted_repair_does_not_hide_an_object_with_three_sources() {
    let mut leader = report_failed_repairs(&[false], &[3, 4, 5]);
    assert_eq!(leader.get_status().unrecoverable_objects.len(), 1);
    assert_eq!(read_first_page(&mut leader).unverified_segments, [[]]);
}

#[test]
fn page_names_the_nodes_that_offer_groups() {
    let mut leader = Leader::new();
    leader.stop_nodes(&leader.list_owners(0, &[3, 4, 5]));
    assert_eq!(read_first_page(&mut leader).offering_nodes, []);
    let node = leader.harness.get_owner(0, 0);
    leader.send_report(node, |report| report.offered_group_count = 1);
    assert_eq!(read_first_page(&mut leader).offering_nodes, [node]);
}

#[test]
fn unnamed_repair_failures_make_every_segment_above_the_watermark_unverified() {
    let mut leader = Leader::new();
    let watermark = leader.harness.machine.get_position().index;
    let named = crate::harness::get_first_segment(&leader.harness.put_object("named"));
    leader.harness.put_object("unnamed");
    leader.send_reports_except(&[]);
    for (unrecoverable_count, named_count, expected) in
        [(1, 1, 1), (2, 1, 2), (16, 16, 1), (17, 17, 2)]
    {
        leader.send_report(leader.harness.get_owner(0, 0), |report| {
            report.groups[0].complete_through = watermark;
            report.incomplete_groups.push(IncompleteGroup {
                group: GroupId(0),
                listed_through: None,
                missing_segments: Vec::new(),
                last_lost_at: None,
            });
            report.repair.unrecoverable_count = unrecoverable_count;
            report.unrecoverable_segments = vec![named; named_count];
        });
        assert_eq!(leader.count_affected_segments(), (0, expected));
        assert_eq!(leader.list_affected_objects().len() as u64, expected);
    }
}

#[test]
fn acknowledgement_does_not_count_for_a_node_that_has_lost_unnamed_segments() {
    let mut leader = Leader::new();
    leader.stop_nodes(&leader.list_owners(0, &[0, 1]));
    let node = leader.harness.get_owner(0, 2);
    let stream = leader.send_report(node, |_| {});
    let watermark = leader.harness.machine.get_position().index;
    leader.put_segments("lost", &[0]);
    let last_lost_at = Some(leader.harness.machine.get_position().index);
    leader.put_segments("later", &[0]);
    let machine = &leader.harness.machine;
    let mut report = build_report(&machine.get_map(), node, machine.get_position().index);
    report.groups[0].complete_through = watermark;
    report.incomplete_groups.push(IncompleteGroup {
        group: GroupId(0),
        listed_through: None,
        missing_segments: Vec::new(),
        last_lost_at,
    });
    leader
        .monitor
        .handle_report(machine, node, stream, report, leader.now);
    let objects = read_first_page(&mut leader).objects;
    assert_eq!(
        Vec::from_iter(objects.iter().map(|object| &object.key)),
        ["lost"]
    );
    assert!(!leader.get_status().readable);
}
