//! A seeded simulation of five Raft replicas that run `RestartState`.
//!
//! The Raft model orders votes as openraft does. It has no leases and no pre-vote, and a leader
//! never lowers a match index, so it allows more than the real one. Messages are lost, delayed and
//! reordered, the network partitions, and replicas crash and restart on any earlier disk image.

use super::{Epoch, Phase, ProbeReply, ProbeRound, RestartState, Step};
use crate::raft_types::{LeaderId, LogId, ReplicaId};
use coravel_types::CatalogHostId;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};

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
}

#[derive(Debug, PartialEq, Eq)]
pub enum Violation {
    ConflictingCommit,
    NoRecovery,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub commit_count: usize,
    pub rollback_count: usize,
    pub fresh_entry_count: usize,
    pub epoch_count: usize,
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
}

fn get_id(host: usize) -> ReplicaId {
    ReplicaId::from_founding_host(CatalogHostId(host as u32))
}

impl Simulation {
    pub fn run_seed(seed: u64, weakening: Option<Weakening>) -> Result<Coverage, Violation> {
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
        let mut simulation = Self {
            random: SmallRng::seed_from_u64(seed),
            weakening,
            hosts: (0..REPLICA_COUNT).map(build_host).collect(),
            messages: Vec::new(),
            is_blocked: Default::default(),
            committed: disk.log.clone(),
            has_conflict: false,
            coverage: Coverage::default(),
        };
        // Each run has its own mix, so that some are mostly calm and others mostly concurrent.
        let fault_rate = simulation.random.random_range(0.01..0.1);
        let max_delivery_count = simulation.random.random_range(6..40);
        for _ in 0..FAULT_STEP_COUNT {
            simulation.run_step(fault_rate);
            let delivery_count = simulation.random.random_range(0..max_delivery_count);
            let _ = (0..delivery_count).all(|_| simulation.deliver_message());
        }
        let has_recovered = simulation.recover_with_one_host_down();
        match (simulation.has_conflict, has_recovered) {
            (true, _) => Err(Violation::ConflictingCommit),
            (false, false) => Err(Violation::NoRecovery),
            (false, true) => Ok(simulation.coverage),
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

    fn inject_fault(&mut self, host: usize) {
        match self.random.random_range(0..26) {
            0..4 => {
                let sides: [bool; REPLICA_COUNT] = self.random.random();
                self.is_blocked = sides.map(|side| sides.map(|other| side != other));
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
            (host.has_old_disk, host.process) = (true, None);
            self.coverage.rollback_count += 1;
            self.start_process(index);
        }
    }

    /// Heals the network, stops one host for good, and requires the others to commit an entry.
    fn recover_with_one_host_down(&mut self) -> bool {
        let dead_host = self.random.random_range(0..REPLICA_COUNT);
        self.hosts[dead_host].process = None;
        self.is_blocked = Default::default();
        let live_hosts: Vec<_> = (0..REPLICA_COUNT)
            .filter(|&host| host != dead_host)
            .collect();
        live_hosts.iter().for_each(|&host| self.start_process(host));
        let initial_count = self.committed.len();
        for round in 0..MAX_RECOVERY_ROUND_COUNT {
            // The first attempt only learns the current term, as a pre-vote would.
            if round % 8 < 2 {
                self.start_election(live_hosts[round / 8 % live_hosts.len()]);
            }
            for &host in &live_hosts {
                while self.deliver_message() {}
                self.replicate_log(host);
                self.finish_probe_round(host);
            }
            let processes = self.hosts.iter().filter_map(|host| host.process.as_ref());
            if processes
                .clone()
                .all(|process| process.rule.is_active() && process.commit_count > initial_count)
            {
                return true;
            }
        }
        false
    }

    fn start_process(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let mut rule = RestartState::new(get_id(index), host.disk.promised_epoch);
        if self.weakening == Some(Weakening::TrustEveryDisk) {
            rule.confirm_disk();
        }
        host.process.get_or_insert(Process {
            boot_id: self.random.random(),
            rule,
            role: Role::Follower,
            commit_count: 0,
            round_id: 0,
            rounds: Default::default(),
            next_promise: Epoch::default(),
        });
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

    fn permits_vote(&self, index: usize, candidate: &LeaderId, last_log_id: Option<LogId>) -> bool {
        let rule = &self.hosts[index]
            .process
            .as_ref()
            .expect("the voter runs")
            .rule;
        match (self.weakening, rule.get_phase()) {
            (Some(Weakening::IgnoreMinLog), Phase::Electing { .. }) => {
                rule.permits_replication(candidate)
            }
            _ => rule.permits_vote(candidate, last_log_id),
        }
    }

    fn start_election(&mut self, index: usize) {
        let Host {
            disk,
            process: Some(process),
            ..
        } = &self.hosts[index]
        else {
            return;
        };
        let vote = LeaderId {
            term: disk.vote.term + 1,
            node_id: get_id(index),
        };
        let last_log_id = disk.get_last_log_id();
        if !matches!(process.role, Role::Leader { .. })
            && self.permits_vote(index, &vote, last_log_id)
        {
            let host = &mut self.hosts[index];
            host.disk.vote = vote;
            host.process.as_mut().expect("the candidate runs").role = Role::Candidate {
                voters: [index].into(),
            };
            self.broadcast_message(index, Body::RequestVote(vote, last_log_id));
        }
    }

    fn append_entry(&mut self, index: usize) {
        let disk = &mut self.hosts[index].disk;
        disk.log.push((
            LogId::new(disk.vote, disk.log.len() as u64),
            self.random.random(),
        ));
    }

    fn replicate_log(&mut self, index: usize) {
        let Host {
            disk,
            process: Some(process),
            ..
        } = &self.hosts[index]
        else {
            return;
        };
        if matches!(process.role, Role::Leader { .. })
            && process.rule.permits_replication(&disk.vote)
        {
            let commit_count = process.commit_count;
            self.append_entry(index);
            let disk = &self.hosts[index].disk;
            self.broadcast_message(
                index,
                Body::Append(disk.vote, disk.log.clone(), commit_count),
            );
        }
    }

    fn finish_probe_round(&mut self, index: usize) {
        let Host {
            disk,
            process: Some(process),
            ..
        } = &mut self.hosts[index]
        else {
            return;
        };
        let [previous, current] = std::mem::take(&mut process.rounds);
        process.round_id += 1;
        if !process.rule.needs_probes(disk.vote.term)
            && disk.promised_epoch <= Epoch::from_term(disk.vote.term)
        {
            return;
        }
        let step = process.rule.handle_probe_rounds(&previous, &current);
        process.rounds[0] = current;
        match step {
            Step::Wait => {}
            Step::RequestPromises(epoch) => process.next_promise = epoch,
            Step::EnterEpoch(epoch) if disk.vote < epoch.get_first_leader_id() => {
                (disk.vote, process.role) = (epoch.get_first_leader_id(), Role::Follower);
                self.coverage.epoch_count += 1;
            }
            Step::EnterEpoch(_) => {}
            Step::RequestFreshEntry(leader) => {
                self.send_message(index, leader.host.0 as usize, None, Body::Join)
            }
        }
        let process = self.hosts[index].process.as_mut().expect("the prober runs");
        let probe = Body::Probe(process.round_id, std::mem::take(&mut process.next_promise));
        self.send_message(index, index, None, probe.clone());
        self.broadcast_message(index, probe);
    }

    /// Returns the reply.
    fn handle_message(&mut self, index: usize, sender: Address, body: Body) -> Option<Body> {
        let is_vote_permitted = match &body {
            Body::RequestVote(vote, last_log_id) => self.permits_vote(index, vote, *last_log_id),
            Body::GrantVote(vote) => {
                self.permits_vote(index, vote, self.hosts[index].disk.get_last_log_id())
            }
            _ => false,
        };
        let Host { disk, process, .. } = &mut self.hosts[index];
        let process = process.as_mut()?;
        match body {
            Body::RequestVote(vote, last_log_id) if is_vote_permitted => {
                if vote < disk.vote || last_log_id < disk.get_last_log_id() {
                    return Some(Body::Reject(disk.vote));
                }
                (disk.vote, process.role) = (vote, Role::Follower);
                return Some(Body::GrantVote(vote));
            }
            Body::GrantVote(vote) if is_vote_permitted && vote == disk.vote => {
                if let Role::Candidate { voters } = &mut process.role
                    && voters.insert(sender.0)
                    && voters.len() >= QUORUM
                {
                    process.role = Role::Leader {
                        matched: [0; REPLICA_COUNT],
                        joins: Vec::new(),
                    };
                    self.replicate_log(index);
                }
            }
            Body::Append(vote, log, commit_count) if process.rule.permits_replication(&vote) => {
                if vote < disk.vote {
                    return Some(Body::Reject(disk.vote));
                }
                (disk.vote, process.role) = (vote, Role::Follower);
                let common_count = disk
                    .log
                    .iter()
                    .zip(&log)
                    .take_while(|(own, sent)| own.0 == sent.0)
                    .count();
                if common_count < log.len() {
                    disk.log
                        .splice(common_count.., log[common_count..].iter().copied());
                }
                self.apply_entries(index, commit_count);
                return Some(Body::Acknowledge(vote, log.len()));
            }
            Body::Acknowledge(vote, count)
                if vote == disk.vote && process.rule.permits_replication(&vote) =>
            {
                self.handle_acknowledgement(index, sender.0, count);
            }
            Body::Reject(vote) if vote > disk.vote => {
                (disk.vote, process.role) = (vote, Role::Follower)
            }
            Body::Probe(round_id, epoch) => {
                disk.promised_epoch = disk.promised_epoch.max(epoch);
                process.rule.promise_epoch(epoch);
                return Some(Body::AnswerProbe(
                    round_id,
                    build_probe_reply(disk, process),
                ));
            }
            Body::AnswerProbe(round_id, reply) if round_id == process.round_id => {
                process.rounds[1].insert(get_id(sender.0), reply);
            }
            Body::Join => {
                let Role::Leader { joins, .. } = &mut process.role else {
                    return None;
                };
                if self.weakening == Some(Weakening::ReuseCommittedEntry) {
                    return Some(Body::Admit(
                        disk.log[process.commit_count.checked_sub(1)?].0,
                    ));
                }
                joins.push((sender, disk.log.len()));
                self.append_entry(index);
            }
            Body::Admit(fresh_entry) => {
                process.rule.handle_fresh_entry(fresh_entry);
                self.coverage.fresh_entry_count += 1;
            }
            _ => {}
        }
        None
    }

    fn handle_acknowledgement(&mut self, index: usize, follower: usize, count: usize) {
        let Host {
            disk,
            process:
                Some(Process {
                    role: Role::Leader { matched, joins },
                    ..
                }),
            ..
        } = &mut self.hosts[index]
        else {
            return;
        };
        (matched[follower], matched[index]) = (matched[follower].max(count), disk.log.len());
        let mut sorted = *matched;
        sorted.sort_unstable();
        let commit_count = sorted[REPLICA_COUNT - QUORUM];
        if commit_count == 0 || disk.log[commit_count - 1].0.leader_id != disk.vote {
            return;
        }
        let admitted = joins.extract_if(.., |(_, entry_index)| *entry_index < commit_count);
        let admitted: BTreeMap<_, _> = admitted
            .map(|(address, entry_index)| (address, disk.log[entry_index].0))
            .collect();
        self.apply_entries(index, commit_count);
        for ((host, boot_id), fresh_entry) in admitted {
            self.send_message(index, host, Some(boot_id), Body::Admit(fresh_entry));
        }
    }

    /// The safety check: every replica applies a prefix of one sequence.
    fn apply_entries(&mut self, index: usize, commit_count: usize) {
        let host = &mut self.hosts[index];
        let process = host.process.as_mut().expect("the replica runs");
        process.commit_count = process
            .commit_count
            .max(commit_count)
            .min(host.disk.log.len());
        let applied = &host.disk.log[..process.commit_count];
        self.has_conflict |= applied
            .iter()
            .zip(&self.committed)
            .any(|(own, committed)| own != committed);
        self.committed
            .extend(applied.iter().skip(self.committed.len()));
        self.coverage.commit_count = self.committed.len();
        if let Some((log_id, _)) = applied.last() {
            process.rule.handle_applied_entry(*log_id);
            host.has_old_disk &= !process.rule.is_active();
        }
    }
}

fn build_probe_reply(disk: &Disk, process: &Process) -> ProbeReply {
    let vote_epoch = Epoch::from_term(disk.vote.term);
    ProbeReply {
        boot_id: process.boot_id,
        is_active: process.rule.is_active(),
        is_leader: matches!(process.role, Role::Leader { .. }),
        vote_epoch,
        promised_epoch: disk.promised_epoch.max(vote_epoch),
        last_log_id: disk.get_last_log_id(),
        voter_sets: vec![(0..REPLICA_COUNT).map(get_id).collect()],
    }
}
