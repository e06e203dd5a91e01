//! A seeded simulation of owner release (I9) and garbage collection (I13).
//!
//! The state machine and the monitor are real. Gateways and nodes are models whose maps, reports
//! and commits are arbitrarily late, as are the leader's commands. `SIMULATION_SEED_COUNT` sets
//! the number of seeds.

mod nodes;

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_types::*;
use nodes::SimulatedNode;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const STEP_COUNT: usize = 6000;
const GRACE_PERIOD: Duration = Duration::from_secs(30);
const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedFault {
    /// A node reports a watermark under an epoch or disk for which it has not reconciled.
    StaleWatermark,
    /// A delayed release is rewritten to name the current epoch.
    ReleaseWithoutEpoch,
    /// The leader ends grace periods at once.
    NoGracePeriod,
    /// A gateway renews its lease under a restored catalog's incarnation.
    LeaseCrossesIncarnations,
    /// A node deletes on the verdict `Retained`.
    DeleteRetained,
}

#[derive(Debug, PartialEq, Eq)]
enum Violation {
    ReleasedBeforeComplete,
    DeletedNeededSegment,
    CommittedWithoutQuorum,
    OverstatedRedundancy,
}

/// What the catalog has promised, tracked outside it.
#[derive(Clone, Default)]
struct History {
    live_segments: BTreeMap<&'static str, (SegmentId, CommitIndex)>,
    superseded_unix_ms: BTreeMap<SegmentId, u64>,
}

struct Simulation {
    harness: Harness,
    monitor: Monitor,
    random: StdRng,
    now: Instant,
    fault: Option<PlantedFault>,
    nodes: BTreeMap<NodeId, SimulatedNode>,
    pending_writes: Vec<(&'static str, SegmentId, Command)>,
    pending_commands: Vec<InternalCommand>,
    history: History,
    backup: Option<(Vec<u8>, History)>,
    /// Segments that were live when a restore lost their commit.
    salvage_segments: BTreeSet<SegmentId>,
    event_counts: BTreeMap<&'static str, u64>,
}

type StepResult = Result<(), Violation>;

fn check_invariant(holds: bool, violation: Violation) -> StepResult {
    if holds { Ok(()) } else { Err(violation) }
}

fn build_monitor(harness: &Harness, now: Instant) -> Monitor {
    let config = MonitorConfig {
        report_timeout: Duration::from_secs(20),
        mark_out_timeout: Duration::from_secs(25),
        mark_in_delay: Duration::from_secs(5),
        lease_timeout: Duration::from_secs(10),
        grace_period: GRACE_PERIOD,
        tombstone_retention: Duration::from_secs(10),
        ..MonitorConfig::default()
    };
    Monitor::new(config, &harness.machine, now).unwrap()
}

impl Simulation {
    fn new(seed: u64, fault: Option<PlantedFault>) -> Self {
        let (harness, now) = (Harness::with_size(2, 2), Instant::now());
        harness.add_operator(6, None, 2);
        let map = harness.machine.get_map();
        Self {
            monitor: build_monitor(&harness, now),
            harness,
            random: StdRng::seed_from_u64(seed),
            now,
            fault,
            nodes: map
                .nodes
                .keys()
                .map(|&id| (id, SimulatedNode::new(map.clone())))
                .collect(),
            pending_writes: Vec::new(),
            pending_commands: Vec::new(),
            history: History::default(),
            backup: None,
            salvage_segments: BTreeSet::new(),
            event_counts: BTreeMap::new(),
        }
    }

    fn count_event(&mut self, event: &'static str) {
        *self.event_counts.entry(event).or_default() += 1;
    }

    fn run_step(&mut self) -> StepResult {
        let index = self.random.random_range(0..self.nodes.len());
        let node = *self.nodes.keys().nth(index).unwrap();
        match self.random.random_range(0..1000) {
            0..40 => self.start_write(),
            40..80 => self.commit_write()?,
            80..90 => self.renew_lease(),
            90..93 => self.harness.rotate_lease(),
            93..130 => self.poll_monitor(),
            130..200 => self.apply_pending_command()?,
            200..220 => self.move_groups(node),
            220..223 => self.wipe_disk(node),
            223..225 => self.backup = Some((self.harness.export_snapshot(), self.history.clone())),
            225..226 => self.restore_backup(),
            226..228 => self.monitor = build_monitor(&self.harness, self.now),
            228..300 => self.advance_time(),
            300..400 => self.refresh_map(node),
            400..700 => self.reconcile_node(node)?,
            700..750 => self.scrub_node(node)?,
            _ => self.send_report(node),
        }
        self.check_status()
    }

    fn advance_time(&mut self) {
        self.now += Duration::from_secs(1);
        self.harness.catalog.unix_ms += 1000;
    }

    fn start_write(&mut self) {
        let start = self.harness.machine.get_position();
        let key = KEYS[self.random.random_range(0..KEYS.len())];
        let mut object = self.harness.build_object(&[self.random.random_range(0..2)]);
        let segment = get_first_segment(&object);
        if self.random.random_bool(0.5) {
            object.acknowledgements[0].remove(self.random.random_range(0..SLOT_COUNT));
        }
        for acknowledgement in &object.acknowledgements[0] {
            self.store_projection(acknowledgement.node, segment);
        }
        let command = self
            .harness
            .writer
            .build_mutation(start, build_put(key, &object, Precondition::None));
        self.pending_writes.push((key, segment, command));
    }

    fn commit_write(&mut self) -> StepResult {
        let Some((key, segment, command)) = take_random(&mut self.pending_writes, &mut self.random)
        else {
            return Ok(());
        };
        if self.harness.apply_client(CALLER, command).is_err() {
            return Ok(());
        }
        let manifest = self.harness.lookup_object(key).unwrap();
        if list_segments(&manifest).eq([segment]) {
            let committed_at = self.harness.machine.get_position().index;
            if let Some((old, _)) = self
                .history
                .live_segments
                .insert(key, (segment, committed_at))
            {
                self.history
                    .superseded_unix_ms
                    .insert(old, self.harness.unix_ms);
            }
        }
        self.count_event("commit");
        let has_quorum = self.count_holding_owners(segment) >= WRITE_QUORUM;
        check_invariant(has_quorum, Violation::CommittedWithoutQuorum)
    }

    fn renew_lease(&mut self) {
        if self.fault == Some(PlantedFault::LeaseCrossesIncarnations) {
            self.harness.writer.incarnation = self.harness.machine.get_position().incarnation;
        }
        if let Err(refusal) = self
            .harness
            .apply_client(CALLER, self.harness.writer.build_renewal())
        {
            if refusal == Refusal::LeaseClosed {
                self.count_event("lease expiry");
            }
            self.harness.rotate_lease();
        }
    }

    fn poll_monitor(&mut self) {
        let (machine, unix_ms) = (&self.harness.machine, self.harness.unix_ms);
        self.pending_commands.extend(
            self.monitor
                .poll_commands(machine, self.now, unix_ms)
                .unwrap(),
        );
        if self.fault == Some(PlantedFault::NoGracePeriod) {
            self.harness.end_grace_periods(unix_ms);
        }
    }

    /// I9: a release leaves the owner with every live segment from before its assignment.
    fn apply_pending_command(&mut self) -> StepResult {
        let Some(mut command) = take_random(&mut self.pending_commands, &mut self.random) else {
            return Ok(());
        };
        let before = self.harness.machine.get_map();
        if let InternalCommand::ReleasePreviousOwners(releases) = &mut command
            && self.fault == Some(PlantedFault::ReleaseWithoutEpoch)
        {
            for release in releases {
                let slot = before.get_grant(release.owner.operator).unwrap().slot;
                let current = before.get_assignment(release.group, slot).unwrap();
                (release.owner, release.epoch) = (current.owner, current.epoch);
            }
        }
        self.harness.apply_internal(command).ok();
        let after = self.harness.machine.get_map();
        for &(group, slot) in before.previous_owners.keys() {
            if after.get_previous_owners(group, slot).is_empty() {
                self.count_event("release");
                let Assignment { owner, epoch } = after.get_assignment(group, slot).unwrap();
                let is_complete = self
                    .history
                    .live_segments
                    .values()
                    .filter(|(id, committed_at)| id.group == group && *committed_at <= epoch)
                    .all(|(id, _)| self.nodes[&owner].projections.contains(id));
                check_invariant(is_complete, Violation::ReleasedBeforeComplete)?;
            }
        }
        Ok(())
    }

    /// Tries a drain, a return or a replacement. Many are refused, which changes nothing.
    fn move_groups(&mut self, node: NodeId) {
        let outcome = match self.random.random_range(0..5) {
            0 => self.harness.replace_operator(0, 6, 0),
            1 => self.harness.replace_operator(6, 0, 0),
            2 => self.harness.apply_admin(AdminCommand::DrainNode { node }),
            _ => self.harness.apply_admin(AdminCommand::MarkNodeIn { node }),
        };
        if outcome.is_ok() {
            self.count_event("administration");
        }
    }

    fn restore_backup(&mut self) {
        let Some((backup, history)) = self.backup.take() else {
            return;
        };
        self.harness.restore_backup(&backup, self.random.random());
        let lost_history = std::mem::replace(&mut self.history, history);
        for (key, (segment, _)) in lost_history.live_segments {
            if self.history.live_segments.get(key).map(|saved| saved.0) != Some(segment) {
                self.salvage_segments.insert(segment);
            }
        }
        self.monitor = build_monitor(&self.harness, self.now);
        self.pending_commands.clear();
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.register_disk(node);
        }
        self.count_event("restore");
    }

    /// I13: a dead segment is not live, not in its grace period, and not needed for salvage.
    fn check_deletion(&mut self, segment: SegmentId) -> StepResult {
        self.count_event("deletion");
        let grace_start_unix_ms = self.harness.unix_ms - GRACE_PERIOD.as_millis() as u64;
        let is_needed = self
            .history
            .live_segments
            .values()
            .any(|live| live.0 == segment)
            || self.history.superseded_unix_ms.get(&segment) > Some(&grace_start_unix_ms)
            || self.salvage_segments.contains(&segment);
        check_invariant(!is_needed, Violation::DeletedNeededSegment)
    }

    fn count_holding_owners(&self, segment: SegmentId) -> usize {
        let owners = (0..SLOT_COUNT).map(|slot| self.harness.get_owner(segment.group.0, slot));
        owners
            .filter(|owner| self.nodes[owner].projections.contains(&segment))
            .count()
    }

    fn check_status(&mut self) -> StepResult {
        if !compute_status(&mut self.monitor, &self.harness.machine, self.now).full_redundancy {
            return Ok(());
        }
        if !self.history.live_segments.is_empty() {
            self.count_event("full redundancy");
        }
        let mut segments = self.history.live_segments.values();
        let is_redundant = segments.all(|&(id, _)| self.count_holding_owners(id) == SLOT_COUNT);
        check_invariant(is_redundant, Violation::OverstatedRedundancy)
    }
}

fn take_random<T>(items: &mut Vec<T>, random: &mut StdRng) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(random.random_range(0..items.len())))
}

#[test]
fn invariants_hold_for_every_seed() {
    let seed_count =
        std::env::var("SIMULATION_SEED_COUNT").map_or(12, |text| text.parse().unwrap());
    let mut totals = BTreeMap::<_, u64>::new();
    for seed in 0..seed_count {
        let mut simulation = Simulation::new(seed, None);
        for step in 0..STEP_COUNT {
            assert_eq!(simulation.run_step(), Ok(()), "seed={seed} step={step}");
        }
        for (event, count) in simulation.event_counts {
            *totals.entry(event).or_default() += count;
        }
    }
    println!("event_counts={totals:?}");
    for event in [
        "commit",
        "release",
        "deletion",
        "lease expiry",
        "restore",
        "full redundancy",
    ] {
        assert!(
            totals.get(event) >= Some(&seed_count),
            "event_counts={totals:?}"
        );
    }
}

#[test]
fn each_planted_fault_is_detected() {
    for (fault, expected) in [
        (
            PlantedFault::StaleWatermark,
            Violation::ReleasedBeforeComplete,
        ),
        (
            PlantedFault::StaleWatermark,
            Violation::OverstatedRedundancy,
        ),
        (
            PlantedFault::ReleaseWithoutEpoch,
            Violation::ReleasedBeforeComplete,
        ),
        (PlantedFault::NoGracePeriod, Violation::DeletedNeededSegment),
        (
            PlantedFault::LeaseCrossesIncarnations,
            Violation::DeletedNeededSegment,
        ),
        (
            PlantedFault::DeleteRetained,
            Violation::CommittedWithoutQuorum,
        ),
    ] {
        let is_detected = (0..40).any(|seed| {
            let mut simulation = Simulation::new(seed, Some(fault));
            (0..STEP_COUNT).any(|_| simulation.run_step().err().as_ref() == Some(&expected))
        });
        assert!(is_detected, "fault={fault:?} expected={expected:?}");
    }
}
