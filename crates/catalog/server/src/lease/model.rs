//! A seeded model of catalogs and nodes around the real `LeaseTracker`, `LeaseDeadline` and
//! `HeadRecord`. A Raft group is one log with two replicas, and every signature is valid.

use super::deadline::{LeaseDeadline, LeaseTransfer};
use super::tracker::{CatalogState, LeaseTracker, Step, VerifiedReport, build_accepting_record};
use coravel_catalog_state::EpochRecord;
use coravel_protocol::head::{Head, HeadRecord, LeaseEpoch, Signed, Statement};
use coravel_protocol::history::{BranchId, BranchPosition};
use coravel_protocol::roster::{Roster, Rosters};
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

const TICK_MS: u64 = 100;
const NODES_PER_SLOT: usize = 4;
const NODE_COUNT: usize = SLOT_COUNT * NODES_PER_SLOT;
const FAULT_TICK_COUNT: usize = 600;
const RECOVERY_TICK_COUNT: usize = 300;
const SEED_COUNT: u64 = 400;

/// A simpler protocol, or a fault beyond the tolerated ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    NoFenceAfterRestart,
    NoHistoryCheck,
    NoExpiryDelay,
    IgnoredPromise,
    CountedWipedDisk,
    NoJointRosters,
    FenceOfBackupRosters,
    TransferFromReplyTime,
    ExcessiveDrift,
    TwoLyingOperators,
}

/// The state after one command.
#[derive(Clone)]
struct Entry {
    id: BranchId,
    record: Option<EpochRecord>,
    roster: Roster,
    accepted_order: Option<(LeaseEpoch, CommitIndex)>,
}

#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "the model copies requests")]
enum Request {
    Report,
    Promise(LeaseEpoch),
    Round(u64, Head),
}

enum Message {
    Request(usize, Request),
    Report(VerifiedReport),
    TransferRequest(usize, Instant),
    Transfer(usize, Instant, LeaseTransfer),
}

struct Catalog {
    incarnation: CatalogIncarnation,
    log: Vec<Entry>,
    restart_epoch: u32,
    /// Each replica's lease, and the rate of its clock.
    replicas: [(LeaseDeadline, f64); 2],
    leader: usize,
    tracker: LeaseTracker,
    configured_lease: Duration,
    broadcast: Request,
    lost_head: Option<Head>,
    is_reachable: [bool; NODE_COUNT],
    is_awaited: [bool; NODE_COUNT],
    /// With their delivery times. Each node's stream has one message at most.
    messages: Vec<(u64, Message)>,
}

struct Node {
    disk: DiskIncarnation,
    record: HeadRecord,
    clock_rate: f64,
    idle_since_ms: u64,
}

struct Model {
    variant: Variant,
    rng: StdRng,
    origin: Instant,
    now_ms: u64,
    nodes: Vec<Node>,
    lying_slot_count: usize,
    catalogs: Vec<Catalog>,
    backups: Vec<Vec<Entry>>,
    /// The rosters that each placement digest names.
    placements: BTreeMap<Digest, Rosters>,
    /// The highest settled head of each epoch.
    settled_heads: BTreeMap<LeaseEpoch, Head>,
}

fn get_node_id(index: usize) -> NodeId {
    NodeId {
        operator: OperatorId((index / NODES_PER_SLOT) as u32),
        index: index as u32,
    }
}

fn sign_value<T: Statement>(value: T) -> Signed<T> {
    let sign_payload = |_: &[u8]| Ok::<_, Infallible>(Default::default());
    let Ok(signed) = Signed::sign_value(value, CertificateChain::default(), sign_payload);
    signed
}

fn includes_position(log: &[Entry], position: BranchPosition) -> bool {
    log.get(position.index.0 as usize).map(|entry| entry.id) == position.branch
}

impl Catalog {
    fn get_state(&self) -> &Entry {
        self.log.last().unwrap()
    }

    fn is_enforced(&self) -> bool {
        self.get_state()
            .record
            .as_ref()
            .is_some_and(|record| record.is_enforced)
    }

    fn commit_command(&mut self, rng: &mut impl Rng, edit: impl FnOnce(&mut Entry)) {
        let mut entry = self.get_state().clone();
        entry.id = BranchId(rng.random());
        edit(&mut entry);
        self.log.push(entry);
    }

    fn elect_leader(&mut self, rng: &mut impl Rng) {
        self.leader = rng.random_range(0..2);
        self.tracker = LeaseTracker::new(rng.random());
        self.configured_lease = Duration::from_secs(rng.random_range(2..=6));
        (self.broadcast, self.lost_head) = (Request::Report, None);
        self.is_awaited = [false; NODE_COUNT];
        self.messages
            .retain(|(_, message)| matches!(message, Message::Transfer(..)));
        self.commit_command(rng, |_| ());
    }
}

impl Model {
    fn new(variant: Variant, seed: u64) -> Self {
        let mut model = Self {
            variant,
            rng: StdRng::seed_from_u64(seed),
            origin: Instant::now(),
            now_ms: 0,
            nodes: Vec::new(),
            lying_slot_count: 1 + usize::from(variant == Variant::TwoLyingOperators),
            catalogs: Vec::new(),
            backups: Vec::new(),
            placements: BTreeMap::new(),
            settled_heads: BTreeMap::new(),
        };
        for _ in 0..NODE_COUNT {
            let clock_rate = model.generate_clock_rate();
            model.nodes.push(Node {
                disk: DiskIncarnation(0),
                record: HeadRecord::default(),
                clock_rate,
                idle_since_ms: 0,
            });
        }
        // The state after `upgrade finalize`, and a backup from before the first epoch.
        let log = vec![Entry {
            id: BranchId(1),
            record: None,
            roster: model.generate_roster(),
            accepted_order: None,
        }];
        model.backups.push(log.clone());
        model.start_catalog(log);
        model
    }

    fn generate_clock_rate(&mut self) -> f64 {
        let is_excessive = self.variant == Variant::ExcessiveDrift;
        let drift = if is_excessive { 0.4 } else { 0.045 };
        [1.0 - drift, 1.0 + drift][self.rng.random_range(0..2)]
    }

    fn generate_roster(&mut self) -> Roster {
        let range = [0..2, 2..4, 0..3, 0..4][self.rng.random_range(0..4)].clone();
        Roster(std::array::from_fn(|slot| {
            let indexes = range.clone().map(|index| slot * NODES_PER_SLOT + index);
            indexes
                .map(|index| (get_node_id(index), self.nodes[index].disk))
                .collect()
        }))
    }

    fn start_catalog(&mut self, log: Vec<Entry>) {
        let mut catalog = Catalog {
            incarnation: CatalogIncarnation(self.rng.random()),
            log,
            restart_epoch: 1,
            replicas: [(); 2].map(|()| (LeaseDeadline::default(), self.generate_clock_rate())),
            leader: 0,
            tracker: LeaseTracker::new(0),
            configured_lease: Duration::ZERO,
            broadcast: Request::Report,
            lost_head: None,
            is_reachable: [true; NODE_COUNT],
            is_awaited: [false; NODE_COUNT],
            messages: Vec::new(),
        };
        catalog.elect_leader(&mut self.rng);
        self.catalogs.push(catalog);
    }

    fn read_clock(&self, rate: f64) -> Instant {
        self.origin + Duration::from_millis(self.now_ms).mul_f64(rate)
    }

    /// Returns the network of one catalog: the given slots, or the same half of every slot.
    fn generate_partition(&mut self) -> [bool; NODE_COUNT] {
        let mut slots = Vec::from_iter(self.lying_slot_count..SLOT_COUNT);
        slots.shuffle(&mut self.rng);
        slots.truncate([2, 3, 3, 5, 5][self.rng.random_range(0..5)]);
        let mask = [0b1111, 0b1111, 0b0011, 0b1100, 0b0111, 0b1010][self.rng.random_range(0..6)];
        std::array::from_fn(|index| {
            let slot = index / NODES_PER_SLOT;
            slot < self.lying_slot_count
                || (slots.contains(&slot) && mask >> (index % NODES_PER_SLOT) & 1 == 1)
        })
    }

    fn inject_fault(&mut self, wipes_disks: bool) {
        let index = self.rng.random_range(0..self.catalogs.len());
        let (roster, partition) = (self.generate_roster(), self.generate_partition());
        let (catalog_count, catalog) = (self.catalogs.len(), &mut self.catalogs[index]);
        match self.rng.random_range(0..100) {
            0..25 => catalog.is_reachable = partition,
            25..33 => catalog.is_reachable = [true; NODE_COUNT],
            33..40 => catalog.elect_leader(&mut self.rng),
            40..52 if catalog.is_enforced() => {
                catalog.commit_command(&mut self.rng, |entry| entry.roster = roster);
            }
            52..58 => self.backups.push(catalog.log.clone()),
            58..66 => {
                if catalog_count == 3 {
                    self.catalogs.remove(index);
                }
                let backup = self.rng.random_range(0..self.backups.len());
                self.start_catalog(self.backups[backup].clone());
                self.catalogs.last_mut().unwrap().is_reachable = partition;
            }
            // A restart that may lose commits. One replica's process, and its lease, survives.
            66..70 => {
                let lost_count = self.rng.random_range(0..8).min(catalog.log.len() - 1);
                catalog.log.truncate(catalog.log.len() - lost_count);
                catalog.replicas[0].0 = LeaseDeadline::default();
                catalog.restart_epoch += u32::from(self.variant != Variant::NoFenceAfterRestart);
                catalog.elect_leader(&mut self.rng);
                catalog.is_reachable = partition;
            }
            70..76 if wipes_disks => {
                let nodes = self.nodes.iter_mut().zip(partition);
                for (node, _) in nodes.filter(|(_, is_selected)| *is_selected) {
                    (node.record, node.idle_since_ms) = (HeadRecord::default(), self.now_ms);
                    node.disk.0 += u64::from(self.variant != Variant::CountedWipedDisk);
                }
            }
            _ => (0..catalog_count).for_each(|index| self.accept_lost_head(index)),
        }
    }

    fn accept_lost_head(&mut self, index: usize) {
        let catalog = &mut self.catalogs[index];
        let is_foreign = |head: &mut Head| head.position.incarnation != catalog.incarnation;
        let Some(head) = catalog.lost_head.take_if(is_foreign) else {
            return;
        };
        let mut rosters = self.placements[&head.placement].clone();
        catalog.commit_command(&mut self.rng, |entry| {
            if let (Variant::FenceOfBackupRosters, Some(record)) = (self.variant, &entry.record) {
                rosters = record.rosters.clone();
            }
            entry.roster = rosters.list_rosters().last().unwrap().clone();
            entry.record = Some(build_accepting_record(
                entry.record.as_ref(),
                &head,
                rosters,
            ));
            entry.accepted_order = Some(head.get_order());
        });
    }

    fn handle_request(&mut self, index: usize, request: Request) -> VerifiedReport {
        let node = &mut self.nodes[index];
        let mut round_number = None;
        let is_lying = index / NODES_PER_SLOT < self.lying_slot_count;
        match request {
            Request::Report => {}
            // It confirms whatever it is asked, and reports no head.
            Request::Promise(epoch) if is_lying => node.record.promise = Some(sign_value(epoch)),
            Request::Round(number, _) if is_lying => round_number = Some(number),
            Request::Promise(epoch) => drop(node.record.store_promise(sign_value(epoch))),
            Request::Round(number, head) => {
                if self.variant == Variant::IgnoredPromise {
                    node.record.promise = None;
                }
                node.record.store_head(sign_value(head));
                if node.record.acknowledges_head(&head) {
                    (round_number, node.idle_since_ms) = (Some(number), self.now_ms);
                }
            }
        }
        let mut idle_time = Duration::from_millis(self.now_ms - node.idle_since_ms);
        if is_lying || self.variant == Variant::NoExpiryDelay {
            idle_time = Duration::from_hours(1);
        }
        VerifiedReport {
            node: get_node_id(index),
            disk_incarnation: node.disk,
            promise: node.record.get_promise(),
            head: node.record.get_head(),
            round_number,
            idle_time: idle_time.mul_f64(node.clock_rate),
            received_at: self.origin,
        }
    }

    fn send_message(&mut self, catalog: &mut Catalog, message: Message) {
        let is_late =
            self.now_ms < FAULT_TICK_COUNT as u64 * TICK_MS && self.rng.random_ratio(1, 100);
        let delay_ms = self.rng.random_range(0..if is_late { 5000 } else { 100 });
        catalog.messages.push((self.now_ms + delay_ms, message));
    }

    fn deliver_messages(&mut self, catalog: &mut Catalog) {
        let due = catalog
            .messages
            .extract_if(.., |(time_ms, _)| *time_ms <= self.now_ms);
        for (_, message) in Vec::from_iter(due) {
            let clocks = catalog.replicas.map(|(_, rate)| self.read_clock(rate));
            match message {
                Message::Request(index, request) => {
                    let report = self.handle_request(index, request);
                    self.send_message(catalog, Message::Report(report));
                }
                Message::Report(mut report) => {
                    catalog.is_awaited[report.node.index as usize] = false;
                    report.received_at = clocks[catalog.leader];
                    catalog.tracker.handle_report(report);
                }
                Message::TransferRequest(index, requested_at) => {
                    let transfer = catalog.replicas[1 - index]
                        .0
                        .build_transfer(clocks[1 - index]);
                    self.send_message(catalog, Message::Transfer(index, requested_at, transfer));
                }
                Message::Transfer(index, mut requested_at, transfer) => {
                    if self.variant == Variant::TransferFromReplyTime {
                        requested_at = clocks[index];
                    }
                    catalog.replicas[index]
                        .0
                        .handle_transfer(transfer, requested_at);
                }
            }
        }
    }

    fn run_leader_step(&mut self, catalog: &mut Catalog) {
        let now = self.read_clock(catalog.replicas[catalog.leader].1);
        let entry = catalog.log.last().unwrap();
        let position = BranchPosition {
            incarnation: catalog.incarnation,
            index: CommitIndex(catalog.log.len() as u64 - 1),
            branch: Some(entry.id),
        };
        let step = catalog.tracker.decide_step(&CatalogState {
            confirmed_at: now,
            position,
            restart_epoch: catalog.restart_epoch,
            record: entry.record.as_ref(),
            roster: Some(&entry.roster),
            configured_lease: catalog.configured_lease,
            includes_position: &|position| {
                self.variant == Variant::NoHistoryCheck || includes_position(&catalog.log, position)
            },
        });
        let lease = &mut catalog.replicas[catalog.leader].0;
        if let Some(round) = catalog.tracker.get_settled_round() {
            lease.extend_deadline(catalog.restart_epoch, round.get_lease_deadline());
            self.settled_heads.insert(round.head.epoch, round.head);
        }
        catalog.lost_head = None;
        match step {
            Step::ReportLoss(head) => {
                lease.record_lost_head(
                    catalog.restart_epoch,
                    entry.record.as_ref().map_or(0, |record| record.revision),
                );
                (catalog.lost_head, catalog.broadcast) = (Some(*head), Request::Report);
            }
            Step::Idle | Step::AwaitNodes => catalog.broadcast = Request::Report,
            Step::RequestPromises(epoch) => catalog.broadcast = Request::Promise(epoch),
            Step::AwaitExpiry(_) => {}
            Step::CommitRecord(mut record) => {
                let is_direct = self.variant == Variant::NoJointRosters;
                if let Some(next) = record.rosters.next.take_if(|_| is_direct) {
                    record.rosters.current = next;
                }
                catalog.commit_command(&mut self.rng, |entry| entry.record = Some(*record));
            }
            Step::IssueHeads if catalog.tracker.is_round_due(now, false) => {
                let record = entry.record.as_ref().unwrap();
                let head = Head {
                    lock_digests: None,
                    epoch: record.epoch,
                    position,
                    placement: Digest(self.rng.random()),
                    lease_ms: record.lease_ms,
                };
                self.placements
                    .insert(head.placement, record.rosters.clone());
                let number = catalog.tracker.start_round(head, now).number;
                catalog.broadcast = Request::Round(number, head);
            }
            Step::IssueHeads => {}
        }
    }

    /// Returns whether a replica of `catalog` serves under an enforced lease.
    fn is_serving(&self, catalog: &Catalog) -> bool {
        let record = catalog.get_state().record.as_ref();
        let record = record.filter(|record| record.is_enforced);
        record.is_some_and(|record| {
            catalog.replicas.iter().any(|&(lease, rate)| {
                let now = self.read_clock(rate);
                lease.may_serve(catalog.restart_epoch, now, || (record.revision, true))
            })
        })
    }

    fn run_tick(&mut self) -> Result<(), &'static str> {
        self.now_ms += TICK_MS;
        let mut catalogs = std::mem::take(&mut self.catalogs);
        for catalog in &mut catalogs {
            self.deliver_messages(catalog);
            self.run_leader_step(catalog);
            for index in 0..NODE_COUNT {
                if catalog.is_reachable[index] && !catalog.is_awaited[index] {
                    catalog.is_awaited[index] = true;
                    self.send_message(catalog, Message::Request(index, catalog.broadcast));
                }
            }
            let follower = 1 - catalog.leader;
            let requested_at = self.read_clock(catalog.replicas[follower].1);
            self.send_message(catalog, Message::TransferRequest(follower, requested_at));
            if self.is_serving(catalog) && self.rng.random_ratio(1, 8) {
                catalog.commit_command(&mut self.rng, |_| ());
            }
        }
        self.catalogs = catalogs;
        self.check_invariants()
    }

    fn check_invariants(&self) -> Result<(), &'static str> {
        let mut serving = self
            .catalogs
            .iter()
            .filter(|catalog| self.is_serving(catalog));
        let Some(catalog) = serving.next() else {
            return Ok(());
        };
        if serving.next().is_some() {
            return Err("two catalogs serve");
        }
        let is_lost = |head: &Head| {
            !includes_position(&catalog.log, head.position)
                && catalog.get_state().accepted_order < Some(head.get_order())
        };
        if self.settled_heads.values().any(is_lost) {
            return Err("a catalog serves without a settled head whose loss nobody has accepted");
        }
        Ok(())
    }

    /// The administrator keeps one catalog and follows its status.
    fn recover_catalog(&mut self) -> Result<(), &'static str> {
        self.catalogs.truncate(1);
        self.catalogs[0].is_reachable = [true; NODE_COUNT];
        for _ in 0..RECOVERY_TICK_COUNT {
            self.run_tick()?;
            self.accept_lost_head(0);
            if self.catalogs[0].lost_head.is_some() {
                let log = self.catalogs.remove(0).log;
                self.start_catalog(log);
            }
        }
        self.is_serving(&self.catalogs[0])
            .then_some(())
            .ok_or("no catalog serves")
    }
}

/// Returns the number of epochs with a settled head.
fn run_seed(variant: Variant, seed: u64) -> Result<usize, &'static str> {
    let mut model = Model::new(variant, seed);
    // Wiped disks can leave no quorum, which only `accept-loss --unfenced` overcomes.
    let wipes_disks = seed.is_multiple_of(4);
    for _ in 0..FAULT_TICK_COUNT {
        if model.rng.random_ratio(1, 6) {
            model.inject_fault(wipes_disks);
        }
        model.run_tick()?;
    }
    if !wipes_disks {
        model.recover_catalog()?;
    }
    Ok(model.settled_heads.len())
}

#[test]
fn one_catalog_serves_and_has_every_settled_head() {
    let run_correct_seed = |seed| {
        run_seed(Variant::Correct, seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"))
    };
    let epoch_count: usize = (0..SEED_COUNT).map(run_correct_seed).sum();
    assert!(epoch_count as u64 > 2 * SEED_COUNT, "{epoch_count} epochs");
}

#[test]
fn every_weaker_variant_violates_an_invariant() {
    use Variant::*;
    let variants = [
        NoFenceAfterRestart,
        NoHistoryCheck,
        NoExpiryDelay,
        IgnoredPromise,
        CountedWipedDisk,
        NoJointRosters,
        FenceOfBackupRosters,
        TransferFromReplyTime,
        ExcessiveDrift,
        TwoLyingOperators,
    ];
    let is_safe = |&variant: &Variant| {
        let mut violations = (0..4 * SEED_COUNT).filter_map(|seed| {
            let error = run_seed(variant, seed).err()?;
            (error != "no catalog serves").then_some((seed, error))
        });
        let violation = violations.next();
        println!("{variant:?}: {violation:?}");
        violation.is_none()
    };
    assert_eq!(Vec::from_iter(variants.into_iter().filter(is_safe)), []);
}
