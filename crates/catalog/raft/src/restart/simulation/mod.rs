//! A seeded simulation of five Raft replicas that run `RestartState`.
//!
//! The Raft model orders votes as openraft does. It has no leases and no pre-vote, and a leader
//! never lowers a match index, so it allows more than the real one. Messages are lost, delayed and
//! reordered, the network partitions, and replicas crash and restart on any earlier disk image.

mod model;
mod restored_groups;
pub mod wrong_states;

use super::{Epoch, LogReport, ProbeReply, ProbeRound, RestartState};
use crate::types::{LeaderId, LogId, ReplicaId};
use coravel_types::CatalogHostId;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::BTreeSet;

const REPLICA_COUNT: usize = 5;
const QUORUM: usize = 3;
const FAULT_STEP_COUNT: usize = 1000;
const MAX_RECOVERY_ROUND_COUNT: usize = 200;
const MAX_MESSAGE_COUNT: usize = 150;

/// A part of the rule, or of its assumptions, that a run leaves out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// Plain Raft: a restarted replica votes at once.
    TrustEveryDisk,
    /// The leader answers with an entry that it committed earlier.
    ReuseCommittedEntry,
    /// A replica in a new epoch votes for any log that reaches its own.
    IgnoreMinLog,
    /// Two replicas have old disks at the same time.
    AllowTwoOldDisks,
    /// A restarted replica ignores every `LogReport`.
    IgnoreLogReports,
    /// A follower's `LogReport` includes an entry whose write has not ended.
    ReportUnsyncedEntries,
    /// A majority of the replicas that answer decides about a state hash.
    IgnoreAbsentVoters,
    /// A snapshot is sent unless a voter disputes its hash.
    CopyUnconfirmedState,
    /// A replica with a corruption marker waits for a quorum, and never starts on its files.
    TrustEveryMarker,
}

/// Why the only replica with every commit answers no probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    StalledLeader,
    /// The leader is one of the two that are rolled back, and has not announced the last commit.
    StalledFollower,
    /// Its last heartbeat has reached a lagging follower.
    PartitionedLeader,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Violation {
    ConflictingCommit,
    NoRecovery,
    WrongAnswer,
    WrongStateCopied,
    RightStateOutvoted,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub commit_count: usize,
    pub rollback_count: usize,
    pub fresh_entry_count: usize,
    pub epoch_count: usize,
    pub unacknowledged_append_count: usize,
    /// Those appends that were stored under a leader that does not exist.
    pub late_copy_count: usize,
}

/// A log ID and a value that is unique in the run, which exposes a reused ID.
type Entry = (LogId, u64);

#[derive(Clone)]
struct Disk {
    vote: LeaderId,
    promised_epoch: Epoch,
    log: Vec<Entry>,
}

impl Disk {
    fn get_last_log_id(&self) -> Option<LogId> {
        self.log.last().map(|entry| entry.0)
    }
}

enum Role {
    Follower,
    Candidate {
        voters: BTreeSet<usize>,
    },
    Leader {
        matched: [usize; REPLICA_COUNT],
        joins: Vec<(Address, usize)>,
    },
}

struct Process {
    boot_id: u64,
    rule: RestartState,
    role: Role,
    commit_count: usize,
    round_id: u64,
    rounds: [ProbeRound; 2],
    reports: Vec<LogReport>,
    /// The last entry that arrived while the disk was stalled.
    unsynced_entry: Option<LogId>,
    next_promise: Epoch,
}

struct Host {
    disk: Disk,
    images: Vec<Disk>,
    /// From a rollback until the replica is next active.
    has_old_disk: bool,
    process: Option<Process>,
}

/// A host and a boot ID: a reply reaches only the process that sent the request.
type Address = (usize, u64);

#[derive(Clone)]
enum Body {
    RequestVote(LeaderId, Option<LogId>),
    GrantVote(LeaderId),
    Append(LeaderId, Vec<Entry>, usize),
    Acknowledge(LeaderId, usize),
    Reject(LeaderId),
    Probe(u64, Epoch),
    AnswerProbe(u64, ProbeReply),
    ReportLog(u64, LogReport),
    /// The sender's log, and the number of its entries that it has applied.
    UnacknowledgedAppend(LeaderId, Vec<Entry>, usize),
    AnnounceCommit(LeaderId, Option<LogId>),
    Join,
    Admit(LogId),
}

struct Message {
    sender: Address,
    receiver: usize,
    receiver_boot_id: Option<u64>,
    body: Body,
}

pub struct Simulation {
    random: SmallRng,
    weakening: Option<Weakening>,
    hosts: Vec<Host>,
    messages: Vec<Message>,
    /// By sender and receiver. Messages on a blocked link wait.
    is_blocked: [[bool; REPLICA_COUNT]; REPLICA_COUNT],
    committed: Vec<Entry>,
    has_conflict: bool,
    coverage: Coverage,
    /// The host that runs on an image from before a refill, and so only answers probes.
    former_voter: Option<usize>,
    /// The host that handles no message, except that it answers a probe with its `LogReport`.
    stalled_host: Option<usize>,
    /// Whether active replicas answer some probes with an `UnacknowledgedAppend`. Those update old
    /// disks, which can hide an error of the rule, so most runs lose them all.
    has_unacknowledged_appends: bool,
}

fn get_id(host: usize) -> ReplicaId {
    ReplicaId::from_founding_host(CatalogHostId(host as u32))
}

impl Simulation {
    fn new(seed: u64, weakening: Option<Weakening>) -> Self {
        let vote = Epoch::default().get_first_leader_id();
        let disk = Disk {
            vote,
            promised_epoch: Epoch::default(),
            log: vec![(LogId::new(vote, 0), 0)],
        };
        let build_host = |_| Host {
            disk: disk.clone(),
            images: vec![disk.clone()],
            has_old_disk: false,
            process: None,
        };
        Self {
            random: SmallRng::seed_from_u64(seed),
            weakening,
            hosts: (0..REPLICA_COUNT).map(build_host).collect(),
            messages: Vec::new(),
            is_blocked: Default::default(),
            committed: disk.log.clone(),
            has_conflict: false,
            coverage: Coverage::default(),
            former_voter: None,
            stalled_host: None,
            has_unacknowledged_appends: false,
        }
    }

    pub fn run_seed(seed: u64, weakening: Option<Weakening>) -> Result<Coverage, Violation> {
        Self::run_faults(seed, weakening, FAULT_STEP_COUNT)
    }

    pub fn run_with_unacknowledged_appends(seed: u64) -> Result<Coverage, Violation> {
        let mut simulation = Self::new(seed, None);
        simulation.has_unacknowledged_appends = true;
        simulation.run_steps(FAULT_STEP_COUNT)
    }

    /// From `former_voter_step` on, once no disk is old, one host gets an image with a former Raft ID.
    /// It counts as the dead host, so another disk may be rolled back.
    pub fn run_faults(
        seed: u64,
        weakening: Option<Weakening>,
        former_voter_step: usize,
    ) -> Result<Coverage, Violation> {
        Self::new(seed, weakening).run_steps(former_voter_step)
    }

    /// Hosts 0, 3 and 4 commit an entry. Host 3 then dies, host 0 is rolled back, and host 4 gets an
    /// image from before a refill. Returns whether the others commit another entry in its place.
    pub fn run_with_two_images(seed: u64) -> bool {
        let mut simulation = Self::new(seed, None);
        assert!(simulation.recover_hosts(&[0, 1, 2, 3, 4]));
        simulation.hosts[0].images = vec![simulation.hosts[0].disk.clone()];
        (simulation.hosts[1].process, simulation.hosts[2].process) = (None, None);
        // The first round may only commit entries of the image.
        assert!((0..2).all(|_| simulation.recover_hosts(&[0, 3, 4])));
        simulation.hosts[3].process = None;
        simulation.former_voter = Some(4);
        simulation.roll_back_disk(4);
        simulation.roll_back_disk(0);
        simulation.recover_hosts(&[0, 1, 2, 4]);
        simulation.has_conflict
    }

    /// Hosts 0, 1 and 2 commit an entry while hosts 3 and 4 lag. Hosts 1 and 2 are then rolled back,
    /// and host 0 is absent for a while.
    pub fn run_with_absent_replica(
        seed: u64,
        weakening: Option<Weakening>,
        absence: Absence,
    ) -> Result<Coverage, Violation> {
        let mut simulation = Self::new(seed, weakening);
        assert!(simulation.recover_hosts(&[0, 1, 2, 3, 4]));
        let leader = usize::from(absence == Absence::StalledFollower);
        while simulation.deliver_message() {}
        simulation.start_election(leader);
        while simulation.deliver_message() {}
        for host in &mut simulation.hosts {
            host.images = vec![host.disk.clone()];
        }
        let initial_count = simulation.committed.len();
        simulation.replicate_log(leader);
        simulation.messages.retain(|message| message.receiver < 3);
        while simulation.deliver_message() {}
        assert!(simulation.committed.len() > initial_count);
        if absence == Absence::PartitionedLeader {
            simulation.announce_commit(leader);
            simulation.messages.retain(|message| message.receiver == 3);
            while simulation.deliver_message() {}
            simulation.partition_hosts([true, false, false, false, false]);
        } else {
            simulation.stalled_host = Some(0);
        }
        simulation.roll_back_disk(1);
        simulation.hosts[1].has_old_disk = false;
        simulation.roll_back_disk(2);
        simulation.recover_hosts(&[1, 2, 3, 4]);
        (simulation.stalled_host, simulation.is_blocked) = Default::default();
        let has_recovered = simulation.recover_hosts(&[0, 1, 2, 3, 4]);
        simulation.build_result(has_recovered)
    }

    /// Host 0 stalls in the write of an entry that only it and the leader have. The other four then
    /// restart, the leader on an old disk.
    pub fn run_with_unsynced_entry(
        seed: u64,
        weakening: Option<Weakening>,
    ) -> Result<Coverage, Violation> {
        let mut simulation = Self::new(seed, weakening);
        assert!(simulation.recover_hosts(&[0, 1, 2, 3, 4]));
        while simulation.deliver_message() {}
        simulation.start_election(1);
        while simulation.deliver_message() {}
        simulation.hosts[1].images = vec![simulation.hosts[1].disk.clone()];
        (2..REPLICA_COUNT).for_each(|host| simulation.hosts[host].process = None);
        simulation.stalled_host = Some(0);
        simulation.replicate_log(1);
        while simulation.deliver_message() {}
        simulation.roll_back_disk(1);
        let initial_count = simulation.committed.len();
        simulation.recover_hosts(&[1, 2, 3, 4]);
        let has_committed = simulation.committed.len() > initial_count;
        simulation.stalled_host = None;
        let has_recovered = simulation.recover_hosts(&[0, 1, 2, 3, 4]);
        simulation.build_result(has_committed && has_recovered)
    }

    /// Host 0 syncs an entry and then stalls. The other four restart, the leader on an old disk. If
    /// the entry `is_committed`, host 2 has acknowledged it, and gets an old disk too.
    pub fn run_with_synced_entry(
        seed: u64,
        is_committed: bool,
        has_unacknowledged_appends: bool,
        has_later_votes: bool,
    ) -> Result<Coverage, Violation> {
        let mut simulation = Self::new(seed, None);
        assert!(simulation.recover_hosts(&[0, 1, 2, 3, 4]));
        while simulation.deliver_message() {}
        simulation.start_election(1);
        while simulation.deliver_message() {}
        for host in &mut simulation.hosts {
            host.images = vec![host.disk.clone()];
        }
        let running_count = 2 + usize::from(is_committed);
        (running_count..REPLICA_COUNT).for_each(|host| simulation.hosts[host].process = None);
        simulation.replicate_log(1);
        while simulation.deliver_message() {}
        simulation.stalled_host = Some(0);
        simulation.has_unacknowledged_appends = has_unacknowledged_appends;
        for host in 1..running_count {
            simulation.roll_back_disk(host);
            simulation.hosts[host].has_old_disk = false;
        }
        for host in &mut simulation.hosts[running_count..] {
            if has_later_votes {
                host.disk.vote.term += 1;
                host.disk.vote.node_id = get_id(REPLICA_COUNT - 1);
            }
        }
        let initial_count = simulation.committed.len();
        simulation.recover_hosts(&[1, 2, 3, 4]);
        let has_committed = simulation.committed.len() > initial_count;
        simulation.stalled_host = None;
        let has_recovered = simulation.recover_hosts(&[0, 1, 2, 3, 4]);
        simulation.build_result(has_committed && has_recovered)
    }

    fn run_steps(self, former_voter_step: usize) -> Result<Coverage, Violation> {
        let mut simulation = self;
        // Each run has its own mix, so that some are mostly sequential and others mostly
        // concurrent.
        let fault_rate = simulation.random.random_range(0.01..0.1);
        let max_delivery_count = simulation.random.random_range(6..40);
        for step in 0..FAULT_STEP_COUNT {
            if step >= former_voter_step
                && simulation.former_voter.is_none()
                && simulation.hosts.iter().all(|host| !host.has_old_disk)
            {
                let host = simulation.random.random_range(0..REPLICA_COUNT);
                simulation.former_voter = Some(host);
                simulation.roll_back_disk(host);
            }
            simulation.run_step(fault_rate);
            let delivery_count = simulation.random.random_range(0..max_delivery_count);
            let _ = (0..delivery_count).all(|_| simulation.deliver_message());
        }
        let has_recovered = simulation.recover_with_one_host_down();
        simulation.build_result(has_recovered)
    }

    fn build_result(&self, has_recovered: bool) -> Result<Coverage, Violation> {
        match (self.has_conflict, has_recovered) {
            (true, _) => Err(Violation::ConflictingCommit),
            (false, false) => Err(Violation::NoRecovery),
            (false, true) => Ok(self.coverage),
        }
    }

    fn run_step(&mut self, fault_rate: f64) {
        let host = self.random.random_range(0..REPLICA_COUNT);
        if self.random.random_bool(fault_rate) {
            return self.inject_fault(host);
        }
        match self.random.random_range(0..100) {
            0..10 => self.start_process(host),
            10..18 => self.start_election(host),
            18..50 => (0..REPLICA_COUNT).for_each(|host| self.replicate_log(host)),
            _ => self.finish_probe_round(host),
        }
    }

    fn partition_hosts(&mut self, sides: [bool; REPLICA_COUNT]) {
        self.is_blocked = sides.map(|side| sides.map(|other| side != other));
    }

    fn inject_fault(&mut self, host: usize) {
        match self.random.random_range(0..26) {
            0..4 => {
                let sides = self.random.random();
                self.partition_hosts(sides);
            }
            4..7 => {
                self.is_blocked = self
                    .is_blocked
                    .map(|row| row.map(|_| self.random.random_bool(0.3)))
            }
            7..11 => self.is_blocked = Default::default(),
            11 => self.hosts[host].process = None,
            12 => {
                for host in 0..REPLICA_COUNT {
                    if self.random.random_bool(0.7) {
                        self.hosts[host].process = None;
                        self.start_process(host);
                    }
                }
            }
            13..21 => self.move_host(host),
            21..24 => {
                let host = &mut self.hosts[host];
                host.images.push(host.disk.clone());
            }
            _ => self.roll_back_disk(host),
        }
    }

    /// Gives `host` the links of a host that it cannot reach, and may roll it back on the way. That
    /// lets it serve two leaders in turn.
    fn move_host(&mut self, host: usize) {
        let unreachable: Vec<_> = (0..REPLICA_COUNT)
            .filter(|&other| self.is_blocked[host][other])
            .collect();
        let Some(&neighbor) = unreachable.choose(&mut self.random) else {
            return;
        };
        for other in 0..REPLICA_COUNT {
            self.is_blocked[host][other] = self.is_blocked[neighbor][other];
            self.is_blocked[other][host] = self.is_blocked[other][neighbor];
        }
        for other in [host, neighbor] {
            (self.is_blocked[host][other], self.is_blocked[other][host]) = (false, false);
        }
        if self.random.random_bool(0.7) {
            self.roll_back_disk(host);
        }
    }

    fn roll_back_disk(&mut self, index: usize) {
        let max_count = if self.weakening == Some(Weakening::AllowTwoOldDisks) {
            2
        } else {
            1
        };
        let other_count = (0..REPLICA_COUNT)
            .filter(|&other| other != index && self.hosts[other].has_old_disk)
            .count();
        if other_count < max_count {
            let host = &mut self.hosts[index];
            host.disk = host
                .images
                .choose(&mut self.random)
                .expect("an image exists")
                .clone();
            (host.has_old_disk, host.process) = (self.former_voter != Some(index), None);
            self.coverage.rollback_count += 1;
            self.start_process(index);
        }
    }

    /// Heals the network, stops one host permanently, and requires the others to commit an entry.
    fn recover_with_one_host_down(&mut self) -> bool {
        let dead_host = self.random.random_range(0..REPLICA_COUNT);
        let dead_host = self.former_voter.unwrap_or(dead_host);
        self.hosts[dead_host].process = None;
        self.is_blocked = Default::default();
        let live_hosts: Vec<_> = (0..REPLICA_COUNT)
            .filter(|&host| host != dead_host)
            .collect();
        self.recover_hosts(&live_hosts)
    }

    /// Starts `live_hosts`, and returns whether all of them apply a new entry.
    fn recover_hosts(&mut self, live_hosts: &[usize]) -> bool {
        live_hosts.iter().for_each(|&host| self.start_process(host));
        let initial_count = self.committed.len();
        for round in 0..MAX_RECOVERY_ROUND_COUNT {
            // The first attempt only learns the current term, as a pre-vote would.
            if round % 8 < 2 {
                self.start_election(live_hosts[round / 8 % live_hosts.len()]);
            }
            for &host in live_hosts {
                while self.deliver_message() {}
                self.replicate_log(host);
                self.finish_probe_round(host);
            }
            let voters = (0..REPLICA_COUNT).filter(|&host| self.former_voter != Some(host));
            let processes = voters.filter_map(|host| self.hosts[host].process.as_ref());
            if processes
                .clone()
                .all(|process| process.rule.is_active() && process.commit_count > initial_count)
            {
                return true;
            }
        }
        false
    }

    fn send_message(
        &mut self,
        sender: usize,
        receiver: usize,
        receiver_boot_id: Option<u64>,
        body: Body,
    ) {
        if self.messages.len() >= MAX_MESSAGE_COUNT {
            self.messages
                .swap_remove(self.random.random_range(0..MAX_MESSAGE_COUNT));
        }
        let boot_id = self.hosts[sender]
            .process
            .as_ref()
            .expect("the sender runs")
            .boot_id;
        self.messages.push(Message {
            sender: (sender, boot_id),
            receiver,
            receiver_boot_id,
            body,
        });
    }

    fn broadcast_message(&mut self, sender: usize, body: Body) {
        for receiver in (0..REPLICA_COUNT).filter(|&receiver| receiver != sender) {
            self.send_message(sender, receiver, None, body.clone());
        }
    }

    /// Returns false if no message can be delivered.
    fn deliver_message(&mut self) -> bool {
        let count = self.messages.len();
        let start = self.random.random_range(0..count.max(1));
        let is_deliverable =
            |message: &Message| !self.is_blocked[message.sender.0][message.receiver];
        let Some(index) = (start..count)
            .chain(0..start)
            .find(|&index| is_deliverable(&self.messages[index]))
        else {
            return false;
        };
        let Message {
            sender,
            receiver,
            receiver_boot_id,
            body,
        } = self.messages.swap_remove(index);
        let boot_id = self.hosts[receiver]
            .process
            .as_ref()
            .map(|process| process.boot_id);
        if boot_id.is_some()
            && receiver_boot_id.is_none_or(|expected| boot_id == Some(expected))
            && let Some(reply) = self.handle_message(receiver, sender, body)
        {
            self.send_message(receiver, sender.0, Some(sender.1), reply);
        }
        true
    }
}
