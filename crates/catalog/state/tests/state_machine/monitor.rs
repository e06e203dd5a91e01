//! Status, hints and due commands, in virtual time.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_controller::{ClusterHealth, Monitor, MonitorConfig, ReportStreamId};
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::Verdict;
use coravel_protocol::status::*;
use coravel_types::*;
use std::time::{Duration, Instant};

pub struct Leader {
    pub harness: Harness,
    pub monitor: Monitor,
    pub now: Instant,
    /// The only segment of object "a", in group 0.
    segment: SegmentId,
}

impl Leader {
    pub fn new() -> Self {
        Self::from_harness(Harness::new())
    }

    pub fn from_harness(mut harness: Harness) -> Self {
        let now = Instant::now();
        let segment = get_first_segment(&harness.put_object("a"));
        let monitor = Monitor::new(MonitorConfig::default(), &harness.machine, now).unwrap();
        Self {
            harness,
            monitor,
            now,
            segment,
        }
    }

    pub fn start_new_term(&mut self) {
        let machine = &self.harness.machine;
        self.monitor = Monitor::new(MonitorConfig::default(), machine, self.now).unwrap();
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.harness.catalog.unix_ms += duration.as_millis() as u64;
    }

    /// Sends the report of a complete node, after `edit`.
    pub fn send_report(
        &mut self,
        node: NodeId,
        edit: impl FnOnce(&mut NodeReport),
    ) -> ReportStreamId {
        let machine = &self.harness.machine;
        let mut report = build_report(&machine.get_map(), node, machine.get_position().index);
        edit(&mut report);
        let stream = self.monitor.handle_stream_opened(node, self.now);
        self.monitor
            .handle_report(machine, node, stream, report, self.now);
        stream
    }

    pub fn send_reports_except(&mut self, silent_nodes: &[NodeId]) {
        for &node in self.harness.machine.get_map().nodes.keys() {
            if !silent_nodes.contains(&node) {
                self.send_report(node, |_| {});
            }
        }
    }

    fn send_finding(&mut self, node: NodeId, finding: Finding) {
        let report = FaultReport {
            node,
            segment: self.segment,
            finding,
        };
        let outcome = self
            .monitor
            .handle_fault_report(&self.harness.machine, GATEWAY, report);
        outcome.unwrap().unwrap();
    }

    pub fn get_status(&mut self) -> ClusterStatus {
        compute_status(&mut self.monitor, &self.harness.machine, self.now)
    }

    fn get_hints(&mut self) -> ClusterHints {
        self.monitor.compute_hints(&self.harness.machine, self.now)
    }

    fn poll_commands(&mut self) -> Vec<InternalCommand> {
        let harness = &self.harness;
        self.monitor
            .poll_commands(&harness.machine, self.now, harness.unix_ms)
            .unwrap()
    }

    pub fn apply_due_commands(&mut self) {
        for command in self.poll_commands() {
            self.harness.apply_internal(command).unwrap();
        }
    }

    pub fn count_groups(&self, node: NodeId) -> usize {
        let map = self.harness.machine.get_map();
        map.groups
            .iter()
            .flatten()
            .filter(|assignment| assignment.owner == node)
            .count()
    }

    pub fn get_node_state(&self, node: NodeId) -> NodeState {
        self.harness.machine.get_map().nodes[&node].state
    }

    fn count_previous_owners(&self) -> usize {
        let map = self.harness.machine.get_map();
        map.get_previous_owners(GroupId(0), Slot::ALL[0]).len()
    }
}

fn clear_watermarks(report: &mut NodeReport) {
    for progress in &mut report.groups {
        progress.complete_through = CommitIndex(0);
    }
}

/// Each makes a report no evidence of completeness.
const INVALIDATING_EDITS: [fn(&mut NodeReport); 6] = [
    |report| report.groups.clear(),
    |report| report.groups[0].epoch.0 -= 1,
    |report| report.disk_incarnation.0 += 1,
    |report| report.map_version.incarnation.0 += 1,
    |report| report.disk_health = DiskHealth::Failed,
    clear_watermarks,
];

#[test]
fn redundancy_needs_a_current_report_from_every_owner() {
    let mut leader = Leader::new();
    let status = leader.get_status();
    assert_eq!((status.writable, status.full_redundancy), (false, false));
    assert_eq!(status.repair.pending_count, 6);
    let owner = leader.harness.get_owner(0, 0);
    for edit in INVALIDATING_EDITS {
        leader.send_reports_except(&[]);
        assert!(leader.get_status().full_redundancy);
        leader.send_report(owner, edit);
        let status = leader.get_status();
        assert_eq!((status.writable, status.full_redundancy), (true, false));
    }
    leader.send_report(owner, |report| {
        report.groups[0].complete_through.0 = u64::MAX
    });
    leader.harness.put_object("b");
    leader.send_reports_except(&[owner]);
    assert!(!leader.get_status().full_redundancy);
}

#[test]
fn incomplete_group_lowers_no_other_groups_hinted_watermark() {
    let mut leader = Leader::new();
    let (group, slot) = (GroupId(0), Slot::ALL[0]);
    leader.send_reports_except(&[]);
    leader.send_report(leader.harness.get_owner(0, 0), |report| {
        report.groups[0].complete_through.0 = 0;
        report.incomplete_groups.push(IncompleteGroup {
            group,
            listed_through: None,
            missing_segments: Vec::new(),
            last_lost_at: None,
        });
    });
    let (hints, machine) = (leader.get_hints(), &leader.harness.machine);
    assert_eq!(hints.slot_watermarks[0].0, 0);
    assert_eq!(hints.get_watermark(group, slot).0, 0);
    assert_eq!(
        hints.get_watermark(GroupId(1), slot),
        machine.get_position().index
    );
}

#[test]
fn node_is_down_when_its_current_stream_ends_or_its_report_is_overdue() {
    let mut leader = Leader::new();
    assert_eq!(leader.get_hints(), ClusterHints::default());
    let [first, second] = [0, 1].map(|slot| leader.harness.get_owner(0, slot));
    leader.send_reports_except(&[]);
    let [old, current] = [(); 2].map(|()| leader.send_report(first, |_| {}));
    leader.monitor.handle_stream_closed(first, old, leader.now);
    assert!(leader.get_status().full_redundancy);
    leader
        .monitor
        .handle_stream_closed(first, current, leader.now);
    leader.send_report(second, |report| report.disk_health = DiskHealth::Full);
    let hints = leader.get_hints();
    assert_eq!(
        (hints.down_nodes, hints.unwritable_nodes),
        ([first].into(), [second].into())
    );
    assert_eq!(
        hints.slot_watermarks,
        [leader.harness.machine.get_position().index; SLOT_COUNT]
    );
    assert!(!leader.get_status().full_redundancy);

    leader.advance_time(MonitorConfig::default().report_timeout);
    let silent_nodes: Vec<_> = (0..6)
        .map(|index| build_node_id(index / 3, index % 3))
        .collect();
    leader.send_reports_except(&silent_nodes);
    assert_eq!(Vec::from_iter(leader.get_hints().down_nodes), silent_nodes);
    let status = leader.get_status();
    assert!(!status.writable && !status.operators[1].reachable && status.operators[2].reachable);
}

#[test]
fn rebuild_and_release_wait_for_the_new_owner() {
    let mut leader = Leader::new();
    leader.harness.add_operator(6, None, 1);
    leader.harness.replace_operator(0, 6, 0).unwrap();
    let owner = build_node_id(6, 0);
    for edit in INVALIDATING_EDITS {
        leader.send_report(owner, edit);
        leader.apply_due_commands();
        let operators = leader.get_status().operators;
        assert!(operators[0].replaced && operators[6].rebuilding && !operators[1].rebuilding);
        assert_eq!(leader.count_previous_owners(), 1);
    }
    leader.send_report(owner, |_| {});
    leader.harness.put_object("committed after the replacement");
    assert!(!leader.get_status().operators[6].rebuilding);
    leader.apply_due_commands();
    assert_eq!(leader.count_previous_owners(), 0);
    leader.start_new_term();
    assert!(!leader.get_status().operators[6].rebuilding);
}

#[test]
fn delayed_release_is_ignored_after_a_new_epoch_or_disk() {
    let changes: [fn(&Harness); 2] = [
        |harness| {
            harness.replace_operator(6, 0, 0).unwrap();
            harness.replace_operator(0, 6, 0).unwrap();
        },
        |harness| {
            let (node, disk_incarnation) = (build_node_id(6, 0), DiskIncarnation(2));
            harness.register_node(
                node,
                NodeRegistration {
                    disk_incarnation,
                    ..build_registration(node)
                },
            );
        },
    ];
    for change in changes {
        let mut leader = Leader::new();
        leader.harness.add_operator(6, None, 1);
        leader.harness.replace_operator(0, 6, 0).unwrap();
        leader.send_reports_except(&[]);
        let release = leader.poll_commands().remove(0);
        assert!(matches!(release, InternalCommand::ReleasePreviousOwners(_)));
        change(&leader.harness);
        leader.harness.apply_internal(release).unwrap();
        assert!(leader.count_previous_owners() > 0);
    }
}

#[test]
fn audit_finding_counts_until_it_is_verified_or_obsolete() {
    let mut leader = Leader::new();
    let owner = leader.harness.get_owner(0, 0);
    leader.send_report(owner, clear_watermarks);
    leader.send_finding(owner, Finding::Absent);
    leader.send_reports_except(&[]);
    assert!(leader.get_status().full_redundancy);
    leader.send_finding(owner, Finding::Absent);
    leader.send_reports_except(&[]);
    let status = leader.get_status();
    assert_eq!(
        (
            status.full_redundancy,
            status.operators[0].audit_failure_count
        ),
        (false, 1)
    );
    leader.send_finding(owner, Finding::Verified);
    assert!(leader.get_status().full_redundancy);
    leader.send_finding(owner, Finding::DigestMismatch);
    leader.apply_due_commands();
    assert!(!leader.get_status().full_redundancy);
    leader
        .harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    leader.apply_due_commands();
    assert!(leader.get_status().full_redundancy);
}

#[test]
fn audit_finding_and_its_end_survive_an_election() {
    let mut leader = Leader::new();
    let owner = leader.harness.get_owner(0, 0);
    leader.send_reports_except(&[]);
    for (finding, expected) in [(Finding::DigestMismatch, false), (Finding::Verified, true)] {
        leader.send_finding(owner, finding);
        leader.apply_due_commands();
        leader.start_new_term();
        leader.send_reports_except(&[]);
        assert_eq!(leader.get_status().full_redundancy, expected);
        assert_eq!(leader.poll_commands(), []);
    }
}

#[test]
fn status_names_objects_and_uploads_with_unrecoverable_segments() {
    let mut leader = Leader::new();
    let (upload, part) = (UploadId([1; 16]), (1, leader.harness.build_object(&[0])));
    leader
        .harness
        .mutate_now(build_create_upload("b", upload))
        .unwrap();
    leader
        .harness
        .mutate_now(build_put_part("b", upload, &part))
        .unwrap();
    let segments = vec![leader.segment, get_first_segment(&part.1)];
    leader.send_reports_except(&[]);
    leader.send_report(build_node_id(0, 0), |report| {
        report.repair.unrecoverable_count = 2;
        report.unrecoverable_segments = segments
    });
    let mut expected = ["a", "b"].map(|key| AffectedObject {
        is_upload: key == "b",
        is_key_sealed: false,
        hospital: GATEWAY.hospital,
        bucket: BUCKET.into(),
        key: key.into(),
        version_id: None,
    });
    assert_eq!(leader.get_status().unrecoverable_objects, expected);
    let tail = leader.harness.build_object(&[0]);
    leader
        .harness
        .mutate_now(build_complete("b", upload, &[part], &tail))
        .unwrap();
    leader.harness.put_object("a");
    expected[1].is_upload = false;
    assert_eq!(leader.get_status().unrecoverable_objects, expected[1..]);
}

#[test]
fn single_down_node_is_marked_out_and_in_but_an_outage_moves_nothing() {
    let (mut leader, config) = (Leader::new(), MonitorConfig::default());
    let silent_nodes = [
        build_node_id(0, 0),
        build_node_id(1, 0),
        build_node_id(1, 1),
    ];
    for (duration, expected) in [
        (config.report_timeout, NodeState::In),
        (config.mark_out_timeout, NodeState::Out),
    ] {
        leader.advance_time(duration);
        leader.send_reports_except(&silent_nodes);
        leader.apply_due_commands();
        let states = silent_nodes.map(|node| leader.get_node_state(node));
        assert_eq!(states, [expected, NodeState::In, NodeState::In]);
    }
    let (node, machine) = (silent_nodes[0], leader.harness.machine.clone());
    let stream = leader.monitor.handle_stream_opened(node, leader.now);
    for _ in 0..=config.mark_in_delay.as_secs() {
        assert_eq!(leader.get_node_state(node), NodeState::Out);
        leader.advance_time(Duration::from_secs(1));
        let report = build_empty_report(&machine.get_map(), node);
        leader
            .monitor
            .handle_report(&machine, node, stream, report, leader.now);
        leader.apply_due_commands();
    }
    assert_eq!(leader.get_node_state(node), NodeState::In);
}

#[test]
fn down_nodes_of_a_restored_map_are_marked_out_if_their_operator_offers_groups() {
    for (is_restored, offering_operator, expected) in [
        (true, 1, NodeState::Out),
        (true, 0, NodeState::In),
        (false, 1, NodeState::In),
    ] {
        let mut leader = Leader::new();
        let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY);
        leader.harness.apply_internal(command).unwrap();
        if is_restored {
            leader
                .harness
                .restore_backup(&leader.harness.export_snapshot(), 7);
        }
        leader.start_new_term();
        let retired_nodes = [build_node_id(1, 0), build_node_id(1, 1)];
        leader.send_reports_except(&retired_nodes);
        let timeout = MonitorConfig::default().mark_out_timeout;
        for expected in [NodeState::In, expected] {
            leader.advance_time(timeout / 2);
            for _ in retired_nodes {
                leader.send_reports_except(&retired_nodes);
                leader.send_report(build_node_id(offering_operator, 2), |report| {
                    report.offered_group_count = 1
                });
                leader.apply_due_commands();
            }
            let states = retired_nodes.map(|node| leader.get_node_state(node));
            assert_eq!(states, [expected; 2], "is_restored={is_restored}");
        }
    }
}

#[test]
fn offered_groups_need_no_space_on_the_recipient_that_stores_them() {
    let retired = build_node_id(0, 0);
    // Node `holder_indexes[N]` offers group N of the retired node. Node 0 stands for none.
    for holder_indexes in [[1, 2], [2, 1], [1, 0]] {
        let mut leader = Leader::new();
        leader.put_segments("b", &Vec::from_iter(0..GROUP_COUNT));
        leader.send_reports_except(&[]);
        leader.send_report(retired, |report| report.disk_health = DiskHealth::Failed);
        let groups =
            (0..GROUP_COUNT).filter(|&group| leader.harness.get_owner(group, 0) == retired);
        let offers = Vec::from_iter(groups.zip(holder_indexes));
        for index in [1, 2] {
            leader.send_report(build_node_id(0, index), |report| {
                // Exactly `max_fill_percent`.
                (report.used_bytes, report.free_bytes) = (9 << 20, 1 << 20);
                let offers = offers.iter().filter(|offer| offer.1 == index);
                report.offered_bytes = offers.map(|offer| (GroupId(offer.0), u64::MAX)).collect();
            });
        }
        leader.apply_due_commands();
        let has_space = !holder_indexes.contains(&0);
        assert_eq!(leader.get_node_state(retired) == NodeState::Out, has_space);
        for (group, index) in offers {
            let expected = if has_space {
                build_node_id(0, index)
            } else {
                retired
            };
            assert_eq!(leader.harness.get_owner(group, 0), expected);
        }
    }
}

#[test]
fn failed_disk_is_marked_out_at_once_if_its_data_fits() {
    let mut leader = Leader::new();
    let node = leader.harness.get_owner(0, 0);
    for (free_bytes, expected) in [(100, NodeState::In), (1 << 20, NodeState::Out)] {
        for index in 0..3 {
            leader.send_report(build_node_id(0, index), |report| {
                report.free_bytes = free_bytes
            });
        }
        leader.send_report(node, |report| report.disk_health = DiskHealth::Failed);
        leader.apply_due_commands();
        assert_eq!(leader.get_node_state(node), expected);
    }
}

#[test]
fn mark_out_overfills_no_recipient() {
    let mut leader = Leader::new();
    leader.put_segments("b", &Vec::from_iter(0..GROUP_COUNT));
    let [failed, small, other] = [0, 1, 2].map(|index| build_node_id(0, index));
    for (free_bytes, expected) in [(100, [2, 2, 2]), (1 << 20, [0, 2, 4])] {
        leader.advance_time(Duration::from_secs(30));
        leader.send_reports_except(&[]);
        leader.send_report(small, |report| report.free_bytes = 100);
        leader.send_report(other, |report| report.free_bytes = free_bytes);
        leader.send_report(failed, |report| report.disk_health = DiskHealth::Failed);
        leader.apply_due_commands();
        assert_eq!(
            [failed, small, other].map(|node| leader.count_groups(node)),
            expected
        );
        let is_in = leader.get_node_state(failed) == NodeState::In;
        assert_eq!(is_in, expected[0] > 0);
        assert_eq!(leader.get_status().processes.problem_count > 0, is_in);
    }
}

#[test]
fn leases_expire_and_cleanup_ends() {
    let (mut leader, config) = (Leader::new(), MonitorConfig::default());
    let uncommitted = get_first_segment(&leader.harness.build_object(&[0]));
    leader.harness.put_object("a");
    for _ in 0..3 {
        leader
            .harness
            .apply_client(CALLER, leader.harness.writer.build_renewal())
            .unwrap();
        leader.apply_due_commands();
        leader.advance_time(config.lease_timeout);
        assert_eq!(leader.harness.get_verdict(uncommitted), Verdict::Retained);
    }
    leader.apply_due_commands();
    let verdicts = [uncommitted, leader.segment].map(|id| leader.harness.get_verdict(id));
    assert_eq!(verdicts, [Verdict::Dead, Verdict::Retained]);
    for (duration, entry_count) in [(config.grace_period, 2), (config.tombstone_retention, 1)] {
        leader.advance_time(duration);
        leader.apply_due_commands();
        assert_eq!(leader.harness.list_index(10).len(), entry_count);
    }
    assert_eq!(leader.poll_commands(), []);
}

#[test]
fn run_size_is_bounded_by_the_median_group_and_the_least_free_space() {
    let mut leader = Leader::new();
    let nodes = Vec::from_iter(leader.harness.machine.get_map().nodes.keys().copied());
    for (group_size, expected_size) in [(0, 0), (400_000, 64 << 10), (1 << 30, 256 << 20)] {
        for &node in &nodes {
            let used_bytes = group_size * leader.count_groups(node) as u64;
            leader.send_report(node, |report| {
                (report.used_bytes, report.free_bytes) = (used_bytes, 1 << 40);
            });
        }
        assert_eq!(leader.get_hints().max_run_size, expected_size);
    }
    let owner = leader.harness.get_owner(0, 0);
    for (free_bytes, disk_health, expected_size) in [
        (1 << 40, DiskHealth::Healthy, 256 << 20),
        (16 << 20, DiskHealth::Healthy, 128 << 10),
        (0, DiskHealth::Full, 256 << 20),
    ] {
        leader.send_report(owner, |report| {
            (report.used_bytes, report.free_bytes) = (0, free_bytes);
            report.disk_health = disk_health;
        });
        assert_eq!(leader.get_hints().max_run_size, expected_size);
    }
}

#[test]
fn hints_tell_a_failed_disk_from_a_full_one() {
    let mut leader = Leader::new();
    let [failed, full] = [0, 1].map(|slot| leader.harness.get_owner(0, slot));
    leader.send_report(failed, |report| report.disk_health = DiskHealth::Failed);
    leader.send_report(full, |report| report.disk_health = DiskHealth::Full);
    assert_eq!(leader.get_hints().failed_nodes, [failed].into());
}

#[test]
fn expired_lease_keeps_its_segments_until_its_gateway_closes_it_or_stays_silent() {
    for is_closed in [false, true] {
        let (mut leader, timeout) = (Leader::new(), MonitorConfig::default().lease_timeout);
        let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY);
        leader.harness.apply_internal(command).unwrap();
        let object = leader.harness.build_object(&[0]);
        let segment = get_first_segment(&object);
        let get_verdict_after = |leader: &mut Leader, duration| {
            leader.apply_due_commands();
            leader.advance_time(duration);
            leader.apply_due_commands();
            leader.harness.get_verdict(segment)
        };
        assert_eq!(get_verdict_after(&mut leader, timeout), Verdict::Retained);
        let put = build_put("b", &object, Precondition::None);
        assert_eq!(leader.harness.mutate_now(put), Err(Refusal::LeaseClosed));

        let lease = segment.lease;
        let other_gateway = Identity::Gateway(GatewayId {
            index: 9,
            ..GATEWAY
        });
        let closure = Command::CloseLease { lease };
        leader.harness.apply_client(other_gateway, closure).unwrap();
        for _ in 0..2 {
            let verdict = get_verdict_after(&mut leader, 3 * timeout);
            assert_eq!(verdict, Verdict::Retained);
            let segments = Vec::new();
            let command = Command::AbandonSegments { lease, segments };
            leader.harness.apply_client(CALLER, command).unwrap();
        }
        let mut duration = MonitorConfig::default().grace_period;
        if is_closed {
            leader.harness.close_lease(&leader.harness.writer);
            duration = Duration::ZERO;
        }
        assert_eq!(get_verdict_after(&mut leader, duration), Verdict::Dead);
    }
}

/// Returns a leader that was elected while a lease was open, and an uncommitted segment of that.
fn elect_leader_beside_open_lease() -> (Leader, SegmentId) {
    let mut leader = Leader::new();
    let segment = get_first_segment(&leader.harness.build_object(&[0]));
    let branch = Branch {
        id: BranchId(1),
        started_unix_ms: 0,
    };
    for command in [
        InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY),
        InternalCommand::StartBranch(branch),
    ] {
        leader.harness.apply_internal(command).unwrap();
    }
    (leader, segment)
}

/// Lets ten lease timeouts pass, in which only the gateway with `index` has an open lease.
fn run_gateway(leader: &mut Leader, index: u32) {
    for _ in 0..10 {
        leader
            .harness
            .catalog
            .open_lease(GatewayId { index, ..GATEWAY });
        leader.apply_due_commands();
        leader.advance_time(MonitorConfig::default().lease_timeout);
    }
}

#[test]
fn gateway_that_returns_within_the_grace_period_has_time_to_retain_its_segments() {
    let (mut leader, config) = (Leader::new(), MonitorConfig::default());
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RECOVERY);
    leader.harness.apply_internal(command).unwrap();
    let segment = get_first_segment(&leader.harness.build_object(&[0]));
    run_gateway(&mut leader, GATEWAY.index + 1);
    leader.advance_time(config.grace_period / 2);
    leader.apply_due_commands();
    leader.harness.catalog.open_lease(GATEWAY);
    leader.apply_due_commands();
    assert_eq!(leader.harness.get_verdict(segment), Verdict::Retained);
    run_gateway(&mut leader, GATEWAY.index);
    assert_eq!(leader.harness.get_verdict(segment), Verdict::Dead);
}

#[test]
fn lease_that_spans_an_election_keeps_its_segments_until_its_gateway_reports() {
    for (has_report, expected) in [(false, Verdict::Dead), (true, Verdict::Unknown)] {
        let (mut leader, segment) = elect_leader_beside_open_lease();
        // A command-line tool opens leases too, and makes no complete report.
        run_gateway(&mut leader, GATEWAY.index);
        assert_eq!(leader.harness.get_verdict(segment), Verdict::Retained);
        if has_report {
            let report = InternalCommand::RecordRollback(GATEWAY);
            leader.harness.apply_internal(report).unwrap();
        }
        let registration = Command::RegisterSoftware(SoftwareVersion {
            feature_levels: FeatureRange::READABLE,
            ..SoftwareVersion::get_own()
        });
        leader.harness.apply_client(CALLER, registration).unwrap();
        leader
            .monitor
            .handle_position_check(&leader.harness.machine, GATEWAY)
            .unwrap();
        run_gateway(&mut leader, GATEWAY.index);
        assert_eq!(leader.harness.get_verdict(segment), expected);
    }
}

/// Without the gateway's report, a lost write cannot be told from an unfinished one.
#[test]
fn lost_write_of_a_revoked_gateway_keeps_its_segments() {
    let (mut leader, segment) = elect_leader_beside_open_lease();
    let command = AdminCommand::Revoke(Revocation::Identity(CALLER));
    leader.harness.apply_admin(command).unwrap();
    run_gateway(&mut leader, GATEWAY.index + 1);
    assert_eq!(leader.harness.get_verdict(segment), Verdict::Retained);
}

/// Fills the two groups of each node to `fill_percent` of its capacity, and returns that capacity.
fn fill_nodes(leader: &mut Leader, fill_percent: u64) -> u64 {
    const SEGMENT_SIZE: u32 = 16 << 20;
    let (harness, groups) = (&mut leader.harness, Vec::from_iter(0..GROUP_COUNT));
    let map = harness.machine.get_map();
    let object = harness.writer.build_manifest(&map, &groups, SEGMENT_SIZE);
    let geometry = object.manifest.segments[0].descriptor.geometry;
    let capacity_bytes = 2 * geometry.get_projection_size(Slot::ALL[0]) as u64 * 100 / fill_percent;
    for node in (0..3).map(|index| build_node_id(0, index)) {
        register_with_capacity(harness, node, capacity_bytes);
    }
    harness
        .mutate_now(build_put("b", &object, Precondition::None))
        .unwrap();
    leader.send_reports_except(&[]);
    leader.apply_due_commands();
    capacity_bytes
}

/// Revokes node 0.0 after `fill_nodes`.
fn revoke_filled_node(leader: &mut Leader, fill_percent: u64) -> u64 {
    let capacity_bytes = fill_nodes(leader, fill_percent);
    let revocation = Revocation::Identity(Identity::Node(build_node_id(0, 0)));
    let command = Command::Administer(AdminCommand::Revoke(revocation));
    let health = ClusterHealth {
        max_fill_percent: Some(MonitorConfig::default().max_fill_percent),
        ..ClusterHealth::default()
    };
    leader
        .harness
        .apply_planned(Identity::Admin, &command, &health)
        .unwrap();
    capacity_bytes
}

fn register_with_capacity(harness: &Harness, node: NodeId, capacity_bytes: u64) {
    let registration = NodeRegistration {
        capacity_bytes,
        ..build_registration(node)
    };
    harness.register_node(node, registration);
}

fn count_groups_of_revoked_nodes(leader: &Leader) -> usize {
    let map = leader.harness.machine.get_map();
    let assignments = map.groups.iter().flatten();
    assignments
        .filter(|assignment| map.is_revoked(Identity::Node(assignment.owner)))
        .count()
}

#[test]
fn revoked_node_keeps_its_groups_until_they_fit() {
    for (fill_percent, expected_count) in [(50, 0), (63, 2), (80, 2)] {
        let mut leader = Leader::new();
        let capacity_bytes = revoke_filled_node(&mut leader, fill_percent);
        let group_count = count_groups_of_revoked_nodes(&leader);
        assert_eq!(group_count, expected_count, "fill_percent={fill_percent}");
        register_with_capacity(&leader.harness, build_node_id(0, 3), capacity_bytes);
        assert_eq!(count_groups_of_revoked_nodes(&leader), 0);
    }
}

#[test]
fn groups_of_a_revoked_node_move_after_deletions_and_not_to_a_small_node() {
    let (mut leader, revoked_nodes) = (Leader::new(), [build_node_id(0, 0)]);
    let capacity_bytes = revoke_filled_node(&mut leader, 80);
    register_with_capacity(&leader.harness, build_node_id(0, 3), capacity_bytes / 10);
    for (expected_count, has_problem) in [(2, true), (0, false)] {
        leader.advance_time(MonitorConfig::default().mark_out_timeout);
        leader.send_reports_except(&revoked_nodes);
        leader
            .harness
            .apply_client(CALLER, leader.harness.writer.build_renewal())
            .unwrap();
        leader.apply_due_commands();
        assert_eq!(count_groups_of_revoked_nodes(&leader), expected_count);
        let processes = format!("{:?}", leader.get_status().processes);
        assert_eq!(
            processes.contains("does not fit"),
            has_problem,
            "{processes}"
        );
        leader
            .harness
            .mutate_now(build_delete("b", Precondition::None))
            .unwrap();
    }
}

/// `used_percents` are those of nodes 0.1 and 0.2.
fn build_disk_health(capacity_bytes: u64, used_percents: [u64; 2]) -> ClusterHealth {
    let nodes = (1..).map(|index| build_node_id(0, index));
    ClusterHealth {
        used_bytes: nodes
            .zip(used_percents.map(|percent| capacity_bytes * percent / 100))
            .collect(),
        max_fill_percent: Some(MonitorConfig::default().max_fill_percent),
        ..ClusterHealth::default()
    }
}

fn apply_admin_with_health(leader: &Leader, command: AdminCommand, health: &ClusterHealth) {
    let command = Command::Administer(command);
    leader
        .harness
        .apply_planned(Identity::Admin, &command, health)
        .unwrap();
}

#[test]
fn retry_of_a_revocation_counts_used_bytes() {
    let (mut leader, node) = (Leader::new(), build_node_id(0, 0));
    let capacity_bytes = fill_nodes(&mut leader, 50);
    let command = AdminCommand::Revoke(Revocation::Identity(Identity::Node(node)));
    apply_admin_with_health(
        &leader,
        command,
        &build_disk_health(capacity_bytes, [80; 2]),
    );
    for (used_percent, expected_count) in [(80, 2), (55, 0)] {
        leader.advance_time(MonitorConfig::default().mark_out_timeout);
        leader.send_reports_except(&[node]);
        for index in 1..3 {
            leader.send_report(build_node_id(0, index), |report| {
                report.used_bytes = capacity_bytes * used_percent / 100;
                report.free_bytes = capacity_bytes - report.used_bytes;
            });
        }
        leader.apply_due_commands();
        assert_eq!(count_groups_of_revoked_nodes(&leader), expected_count);
    }
}

#[test]
fn drain_counts_used_bytes() {
    let (mut leader, node) = (Leader::new(), build_node_id(0, 0));
    let capacity_bytes = fill_nodes(&mut leader, 50);
    let command = Command::Administer(AdminCommand::DrainNode { node });
    let drain_node = |used_percent| {
        let health = build_disk_health(capacity_bytes, [used_percent; 2]);
        leader
            .harness
            .apply_planned(Identity::Admin, &command, &health)
    };
    assert_invalid(drain_node(80), "does not fit");
    drain_node(70).unwrap();
}

#[test]
fn drain_does_not_count_released_projections_twice() {
    for is_released in [false, true] {
        let (mut leader, node) = (Leader::new(), build_node_id(0, 0));
        let mut health = build_disk_health(fill_nodes(&mut leader, 50), [80; 2]);
        for recipient in [1, 2].map(|index| build_node_id(0, index)) {
            // An outdated or false report names the recipient's own groups, or absent ones.
            let owner = if is_released { node } else { recipient };
            let groups =
                (0..GROUP_COUNT).filter(|&group| leader.harness.get_owner(group, 0) == owner);
            let offers = groups
                .chain([u16::MAX])
                .map(|group| (GroupId(group), u64::MAX));
            health.offered_bytes.insert(recipient, offers.collect());
        }
        let command = Command::Administer(AdminCommand::DrainNode { node });
        let outcome = leader
            .harness
            .apply_planned(Identity::Admin, &command, &health);
        assert_eq!(outcome.is_ok(), is_released, "{outcome:?}");
    }
}

#[test]
fn restored_catalog_adds_no_estimate_to_used_bytes() {
    for level in [FeatureLevel::STRICT_ORDERING, FeatureLevel::STRICT_RESTORE] {
        let (mut leader, node) = (Leader::new(), build_node_id(0, 0));
        let health = build_disk_health(fill_nodes(&mut leader, 50), [80; 2]);
        let restore = InternalCommand::StartRestoredIncarnation {
            incarnation: CatalogIncarnation(99),
            restored_unix_ms: leader.harness.unix_ms,
        };
        for command in [InternalCommand::RaiseFeatureLevel(level), restore] {
            leader.harness.apply_internal(command).unwrap();
        }
        apply_admin_with_health(&leader, AdminCommand::DrainNode { node }, &health);
    }
}

#[test]
fn second_plan_counts_uncopied_groups_beside_deleted_data() {
    let mut leader = Leader::new();
    let [node, recipient, down] = [0, 1, 2].map(|index| build_node_id(0, index));
    // Each group needs 15%, so only one fits.
    let capacity_bytes = fill_nodes(&mut leader, 30);
    let stream = leader.send_report(down, |_| {});
    leader
        .monitor
        .handle_stream_closed(down, stream, leader.now);
    let send_report = |leader: &mut Leader, pending_percent| {
        leader.send_report(recipient, |report| {
            report.used_bytes = capacity_bytes * 70 / 100;
            report.free_bytes = capacity_bytes - report.used_bytes;
            report.repair.pending_bytes = capacity_bytes * pending_percent / 100;
        });
    };
    let count_groups_after_plan = |leader: &mut Leader| {
        let health = leader
            .monitor
            .summarize_nodes(&leader.harness.machine, leader.now);
        let command = AdminCommand::Revoke(Revocation::Identity(Identity::Node(node)));
        apply_admin_with_health(leader, command, &health);
        count_groups_of_revoked_nodes(leader)
    };
    send_report(&mut leader, 0);
    assert_eq!(count_groups_after_plan(&mut leader), 1);
    assert_eq!(count_groups_after_plan(&mut leader), 1, "before a report");
    send_report(&mut leader, 15);
    assert_eq!(count_groups_after_plan(&mut leader), 1, "after a report");
    // The deleted data has been collected, and the copy has taken its space.
    send_report(&mut leader, 0);
    assert_eq!(count_groups_after_plan(&mut leader), 0);
}

#[test]
fn drain_in_a_restored_catalog_counts_used_bytes() {
    let (mut leader, node) = (Leader::new(), build_node_id(0, 0));
    let restore = InternalCommand::StartRestoredIncarnation {
        incarnation: CatalogIncarnation(99),
        restored_unix_ms: leader.harness.unix_ms,
    };
    leader.harness.apply_internal(restore).unwrap();
    // All data is written after the restore, so `used_bytes` includes none that a recipient gains.
    leader.harness.rotate_lease();
    let health = build_disk_health(fill_nodes(&mut leader, 50), [80; 2]);
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::TICKETS_AND_LEASES);
    leader.harness.apply_internal(command).unwrap();
    let command = Command::Administer(AdminCommand::DrainNode { node });
    let outcome = leader
        .harness
        .apply_planned(Identity::Admin, &command, &health);
    assert_invalid(outcome, "the data does not fit");
}

#[test]
fn small_successor_gets_only_the_groups_that_fit() {
    let mut leader = Leader::new();
    let capacity_bytes = revoke_filled_node(&mut leader, 80);
    for index in 1..3 {
        let revocation = Revocation::Identity(Identity::Node(build_node_id(0, index)));
        leader
            .harness
            .apply_admin(AdminCommand::Revoke(revocation))
            .unwrap();
    }
    register_with_capacity(&leader.harness, build_node_id(0, 3), capacity_bytes);
    assert_eq!(count_groups_of_revoked_nodes(&leader), 4);
}

#[test]
fn reduced_weight_moves_only_the_groups_that_fit() {
    for (fill_percent, expected_count) in [(50, 0), (80, 2)] {
        let (mut leader, node) = (Leader::new(), build_node_id(0, 0));
        let capacity_bytes = fill_nodes(&mut leader, fill_percent) / 100;
        let approval = AdminCommand::ApproveCapacity {
            node,
            capacity_bytes,
        };
        leader.harness.apply_admin(approval.clone()).unwrap();
        register_with_capacity(&leader.harness, node, capacity_bytes);
        leader.harness.apply_admin(approval).unwrap();
        let groups = (0..GROUP_COUNT).filter(|&group| leader.harness.get_owner(group, 0) == node);
        assert_eq!(groups.count(), expected_count);
    }
}

#[test]
fn each_successor_gets_the_groups_of_one_revoked_node() {
    let mut leader = Leader::new();
    let capacity_bytes = revoke_filled_node(&mut leader, 88);
    let revocation = Revocation::Identity(Identity::Node(build_node_id(0, 1)));
    leader
        .harness
        .apply_admin(AdminCommand::Revoke(revocation))
        .unwrap();
    for (index, expected_count) in [(3, 2), (4, 0)] {
        register_with_capacity(&leader.harness, build_node_id(0, index), capacity_bytes);
        assert_eq!(count_groups_of_revoked_nodes(&leader), expected_count);
    }
}

#[test]
fn equal_successors_get_all_groups_although_their_estimate_exceeds_the_capacity() {
    for revoked_count in [1, 3] {
        let mut leader = Leader::new();
        let capacity_bytes = revoke_filled_node(&mut leader, 99);
        for index in 1..revoked_count {
            let revocation = Revocation::Identity(Identity::Node(build_node_id(0, index)));
            leader
                .harness
                .apply_admin(AdminCommand::Revoke(revocation))
                .unwrap();
        }
        for index in 3..3 + revoked_count {
            register_with_capacity(&leader.harness, build_node_id(0, index), capacity_bytes);
        }
        let group_count = count_groups_of_revoked_nodes(&leader);
        assert_eq!(group_count, 0, "revoked_count={revoked_count}");
    }
}
