//! What a simulated replica does on each timer and message.

use super::{
    Address, Body, Disk, Host, Process, QUORUM, REPLICA_COUNT, Role, Simulation, Weakening, get_id,
};
use crate::restart::{
    Epoch, LogReport, Phase, ProbeReply, RestartState, Step, find_committable_entry,
};
use crate::types::{LeaderId, LogId, ReplicaId};
use rand::Rng;
use std::collections::BTreeMap;

impl Simulation {
    pub(super) fn start_process(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let mut rule = RestartState::new(get_id(index), host.disk.promised_epoch);
        if self.weakening == Some(Weakening::TrustEveryDisk) {
            rule.activate_replica();
        }
        host.process.get_or_insert(Process {
            boot_id: self.random.random(),
            rule,
            role: Role::Follower,
            commit_count: 0,
            round_id: 0,
            rounds: Default::default(),
            reports: Vec::new(),
            unsynced_entry: None,
            next_promise: Epoch::default(),
        });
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

    pub(super) fn start_election(&mut self, index: usize) {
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

    pub(super) fn replicate_log(&mut self, index: usize) {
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

    /// Sends a heartbeat without entries.
    pub(super) fn announce_commit(&mut self, index: usize) {
        let Host { disk, process, .. } = &self.hosts[index];
        let committed = find_applied_entry(disk, process.as_ref().expect("the leader runs"));
        self.broadcast_message(index, Body::AnnounceCommit(disk.vote, committed));
    }

    /// Every replica probes, since any of them may have lost contact with its leader.
    pub(super) fn finish_probe_round(&mut self, index: usize) {
        if self.former_voter == Some(index) {
            return;
        }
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
        let reports = std::mem::take(&mut process.reports);
        if self.weakening != Some(Weakening::IgnoreLogReports) {
            process.rule.handle_log_reports(reports);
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
        // An entry that it has applied while probing may end its new phase.
        self.apply_entries(index, 0);
        let process = self.hosts[index].process.as_mut().expect("the prober runs");
        let probe = Body::Probe(process.round_id, std::mem::take(&mut process.next_promise));
        self.send_message(index, index, None, probe.clone());
        self.broadcast_message(index, probe);
    }

    /// A real follower sends one only while it is stalled, and a real leader sends no entries.
    fn send_unacknowledged_append(&mut self, index: usize, receiver: Address) {
        let Host { disk, process, .. } = &self.hosts[index];
        if let Some(process) = process.as_ref().filter(|process| process.rule.is_active()) {
            let (vote, commit_count) = match process.role {
                Role::Leader { .. } => (disk.vote, process.commit_count),
                _ => (disk.log[disk.log.len() - 1].0.leader_id, 0),
            };
            let body = Body::UnacknowledgedAppend(vote, disk.log.clone(), commit_count);
            self.send_message(index, receiver.0, Some(receiver.1), body);
        }
    }

    /// Returns the reply.
    pub(super) fn handle_message(
        &mut self,
        index: usize,
        sender: Address,
        body: Body,
    ) -> Option<Body> {
        let Host { disk, process, .. } = &self.hosts[index];
        if let Body::Probe(round_id, _) = body {
            let process = process.as_ref()?;
            let mut report = build_log_report(index, disk, process);
            if self.weakening == Some(Weakening::ReportUnsyncedEntries) {
                report.undecided = report.undecided.max(process.unsynced_entry);
            }
            let report = Body::ReportLog(round_id, report);
            self.send_message(index, sender.0, Some(sender.1), report);
            if self.has_unacknowledged_appends && self.random.random_bool(0.2) {
                self.send_unacknowledged_append(index, sender);
            }
        }
        if self.stalled_host == Some(index) {
            if let Body::Append(_, log, _) = body {
                let process = self.hosts[index].process.as_mut()?;
                process.unsynced_entry = log.last().map(|entry| entry.0);
            }
            return None;
        }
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
                let committed = log[..commit_count].last().map(|entry| entry.0);
                process.rule.handle_commit(committed);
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
            Body::UnacknowledgedAppend(leader, log, commit_count) => {
                let get_log_id =
                    |log: &[super::Entry], count: usize| Some(log.get(count.checked_sub(1)?)?.0);
                let is_extension = log.len() > disk.log.len()
                    && get_log_id(&log, disk.log.len()) == disk.get_last_log_id();
                let is_copy = is_extension && commit_count == 0;
                disk.vote = process
                    .rule
                    .select_append_leader(leader, disk.vote, is_copy)?;
                self.coverage.late_copy_count += usize::from(disk.vote != leader);
                if is_extension {
                    disk.log.extend_from_slice(&log[disk.log.len()..]);
                }
                if get_log_id(&log, commit_count) == get_log_id(&disk.log, commit_count) {
                    self.apply_entries(index, commit_count);
                }
                self.coverage.unacknowledged_append_count += 1;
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
                let mut reply = build_probe_reply(disk, process);
                if self.former_voter == Some(index) {
                    let id = get_id(index);
                    reply.voter_sets[0].remove(&id);
                    reply.voter_sets[0].insert(ReplicaId { disk: 2, ..id });
                    reply.last_log_id = None;
                }
                return Some(Body::AnswerProbe(round_id, reply));
            }
            Body::AnswerProbe(round_id, reply) if round_id == process.round_id => {
                let host = get_id(sender.0).host;
                let id = *reply.voter_sets[0].iter().find(|id| id.host == host)?;
                process.rounds[1].insert(id, reply);
            }
            Body::ReportLog(round_id, report) if round_id == process.round_id => {
                process.reports.push(report)
            }
            Body::AnnounceCommit(vote, committed) if process.rule.permits_replication(&vote) => {
                process.rule.handle_commit(committed)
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
                self.apply_entries(index, 0);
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

fn find_applied_entry(disk: &Disk, process: &Process) -> Option<LogId> {
    let applied = disk.log.iter().take(process.commit_count);
    applied.map(|entry| entry.0).next_back()
}

fn build_log_report(index: usize, disk: &Disk, process: &Process) -> LogReport {
    let undecided = match &process.role {
        Role::Leader { matched, .. } => {
            let followers = (0..REPLICA_COUNT).filter(|&host| host != index);
            let get_matched = |host: usize| disk.log[..matched[host]].last().map(|entry| entry.0);
            find_committable_entry(followers.map(get_matched).collect())
        }
        _ => disk.get_last_log_id(),
    };
    let applied = find_applied_entry(disk, process);
    process.rule.build_log_report(applied, undecided)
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
