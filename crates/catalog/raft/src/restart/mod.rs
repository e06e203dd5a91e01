//! The restart rule (I14), without I/O or clocks.
//!
//! A replica cannot tell that its disk is old, so it starts outside Raft and leaves that phase in
//! one of two ways.
//!
//! 1. While a quorum is active, the leader commits a fresh entry. The replica refuses every Raft
//!    message until then, so the quorum is one without it. It then follows leaders from that one
//!    on, and votes once it has applied the entry.
//! 2. Otherwise the replicas move to a new *epoch*, the high half of a term. Enough of them to
//!    contain a majority of current disks promise to ignore earlier epochs, and the most
//!    up-to-date log among them is the least that a candidate must have. No replica votes in an
//!    epoch before those promises are durable, so a new epoch is beyond every forgotten vote.
//!    They wait while a `LogReport` names an entry that all their logs lack.
//!
//! During either wait a replica may extend its log and apply commits, but acknowledges nothing.
//!
//! `docs/internals/catalog.md` has the argument and the tolerated faults.

pub mod groups;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;

use crate::types::{LeaderId, LogId, ReplicaId};
use coravel_types::tagged;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Old disks that may be among the restarted replicas when no quorum is active.
const MAX_OLD_DISK_COUNT: usize = 1;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct Epoch(#[n(0)] pub u32);

impl Epoch {
    pub fn from_term(term: u64) -> Self {
        Self((term >> 32) as u32)
    }

    /// Returns a leader ID that precedes every candidate's in this epoch.
    pub fn get_first_leader_id(self) -> LeaderId {
        LeaderId {
            term: u64::from(self.0) << 32,
            node_id: ReplicaId::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Takes no part in Raft.
    Probing,
    /// Accepts entries from the leader of `fresh_entry` and its successors, and does not vote.
    CatchingUp { fresh_entry: LogId },
    /// Takes part from `epoch` on, and votes only for logs that reach `min_log_id`.
    Electing {
        epoch: Epoch,
        min_log_id: Option<LogId>,
    },
    /// The disk is known to be current.
    Active,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ProbeReply {
    /// Random for each start of the process.
    #[n(0)]
    pub boot_id: u64,
    #[n(1)]
    pub is_active: bool,
    #[n(2)]
    pub is_leader: bool,
    /// The epoch of the durable vote.
    #[n(3)]
    pub vote_epoch: Epoch,
    /// Durable, and at least `vote_epoch`.
    #[n(4)]
    pub promised_epoch: Epoch,
    /// Read after the promise took effect.
    #[cbor(n(5), with = "tagged::named")]
    pub last_log_id: Option<LogId>,
    /// The last membership in the log: two sets during a change.
    #[n(6)]
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
}

/// Entries that a new epoch must keep. A process reports them from memory, so one with a stalled
/// disk, which is no witness, still exposes a second old disk among the witnesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LogReport {
    /// The last entry that the process knows to be committed. Its own log may lack that entry.
    #[cbor(n(0), with = "tagged::named")]
    pub committed: Option<LogId>,
    /// The last entry that may be committed, or may commit without another acknowledgement.
    #[cbor(n(1), with = "tagged::named")]
    pub undecided: Option<LogId>,
}

/// Returns the last entry that a leader commits once its own write ends. `matched` has the last
/// acknowledged entry of each other voter.
pub fn find_committable_entry(mut matched: Vec<Option<LogId>>) -> Option<LogId> {
    matched.sort_unstable();
    matched.get(matched.len() / 2).copied().flatten()
}

/// The replies to one probe of every host, the prober's own included.
pub type ProbeRound = BTreeMap<ReplicaId, ProbeReply>;

/// What a replica does after a probe round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Probe again later.
    Wait,
    /// Ask this leader for a fresh entry, and pass it to `handle_fresh_entry`.
    RequestFreshEntry(ReplicaId),
    /// Probe again at once, with a request to promise this epoch.
    RequestPromises(Epoch),
    /// Raise the Raft vote to the start of this epoch.
    EnterEpoch(Epoch),
}

/// One process's state under the rule. Only the promised epoch survives a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestartState {
    id: ReplicaId,
    phase: Phase,
    promised_epoch: Epoch,
    /// An epoch in which no earlier process of this replica can have taken part.
    first_unused_epoch: Option<Epoch>,
    /// The last commit that this process has learned of.
    committed: Option<LogId>,
    /// From the last round only, because the entry may be lost with the process that reported it.
    undecided: Option<LogId>,
    is_disk_confirmed: bool,
}

impl RestartState {
    pub fn new(id: ReplicaId, promised_epoch: Epoch) -> Self {
        Self {
            id,
            phase: Phase::Probing,
            promised_epoch,
            first_unused_epoch: None,
            committed: None,
            undecided: None,
            is_disk_confirmed: false,
        }
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn is_active(&self) -> bool {
        self.phase == Phase::Active
    }

    /// Returns whether a replica whose vote has `term` must run probe rounds. One without a
    /// leader or a quorum runs them too.
    pub fn needs_probes(&self, term: u64) -> bool {
        !self.is_active() || Epoch::from_term(term) < self.promised_epoch
    }

    /// Returns whether `leader` may replicate to or from this replica. The check applies to a
    /// request and again to its reply.
    pub fn permits_replication(&self, leader: &LeaderId) -> bool {
        let leader_epoch = Epoch::from_term(leader.term);
        leader_epoch >= self.promised_epoch
            && match self.phase {
                Phase::Probing => false,
                Phase::CatchingUp { fresh_entry } => *leader >= fresh_entry.leader_id,
                Phase::Electing { epoch, .. } => leader_epoch >= epoch,
                Phase::Active => true,
            }
    }

    /// Returns whether this replica may vote for `candidate`, which may be itself. The check
    /// applies to a request and again to its reply.
    pub fn permits_vote(&self, candidate: &LeaderId, last_log_id: Option<LogId>) -> bool {
        self.permits_replication(candidate)
            && match self.phase {
                Phase::Probing | Phase::CatchingUp { .. } => false,
                Phase::Electing { min_log_id, .. } => {
                    last_log_id >= min_log_id
                        && (self.is_disk_confirmed || last_log_id >= self.committed)
                }
                Phase::Active => true,
            }
    }

    /// Returns the leader ID under which this replica may store an append of `leader` that truncates
    /// nothing, without acknowledging it. No commit then depends on this disk, so that breaks no promise.
    ///
    /// Raft refuses a `leader` before `vote`, and an append of this replica's earlier process would make
    /// it the leader again. An append that `is_copy`, with entries and no commit, then gets a later
    /// leader that does not exist.
    pub fn select_append_leader(
        &self,
        leader: LeaderId,
        vote: LeaderId,
        is_copy: bool,
    ) -> Option<LeaderId> {
        if self.phase != Phase::Probing {
            return None;
        }
        if leader >= vote && leader.node_id != self.id {
            return Some(leader);
        }
        is_copy.then(|| LeaderId {
            term: leader.term.max(vote.term) + 1,
            node_id: ReplicaId::default(),
        })
    }

    /// Ignores epochs before `epoch` from now on. The caller makes that durable before it replies.
    pub fn promise_epoch(&mut self, epoch: Epoch) {
        self.promised_epoch = self.promised_epoch.max(epoch);
    }

    /// Takes the committed entry that `Step::RequestFreshEntry` produced.
    pub fn handle_fresh_entry(&mut self, fresh_entry: LogId) {
        if self.phase == Phase::Probing {
            self.phase = Phase::CatchingUp { fresh_entry };
        }
    }

    pub fn handle_applied_entry(&mut self, applied: LogId) {
        let is_current = match self.phase {
            Phase::Probing => false,
            Phase::CatchingUp { fresh_entry } => applied >= fresh_entry,
            Phase::Electing { epoch, .. } => Epoch::from_term(applied.leader_id.term) >= epoch,
            Phase::Active => true,
        };
        if is_current {
            self.phase = Phase::Active;
        }
    }

    /// Takes a commit that a leader has announced.
    pub fn handle_commit(&mut self, committed: Option<LogId>) {
        self.committed = self.committed.max(committed);
    }

    /// Takes the reports of the round that `handle_probe_rounds` receives next.
    pub fn handle_log_reports(&mut self, reports: impl IntoIterator<Item = LogReport>) {
        self.undecided = None;
        for report in reports {
            self.handle_commit(report.committed);
            self.undecided = self.undecided.max(report.undecided);
        }
    }

    /// `undecided` is a follower's last synced entry, or the result of `find_committable_entry`. No
    /// commit depends on an entry that the follower is still writing.
    pub fn build_log_report(&self, applied: Option<LogId>, undecided: Option<LogId>) -> LogReport {
        LogReport {
            committed: self.committed.max(applied.filter(|_| self.is_active())),
            undecided: undecided.filter(|_| self.is_active()),
        }
    }

    /// Returns the entry that a witness must have before this replica starts an epoch.
    pub fn get_required_log_id(&self) -> Option<LogId> {
        self.committed.max(self.undecided)
    }

    /// Takes an administrator's assertion that the disk has not been rolled back. A majority of
    /// witnesses then suffices for a new epoch. The replica votes in no earlier one, because only a
    /// new epoch fences the nodes, which exposes a false assertion.
    pub fn confirm_disk(&mut self) {
        self.is_disk_confirmed = true;
    }

    #[cfg(test)]
    fn activate_replica(&mut self) {
        self.phase = Phase::Active;
    }

    fn has_pending_confirmation(&self) -> bool {
        self.is_disk_confirmed && !self.is_active()
    }

    fn get_max_old_disk_count(&self) -> usize {
        if self.has_pending_confirmation() {
            0
        } else {
            MAX_OLD_DISK_COUNT
        }
    }

    /// Decides the next step. Both rounds were sent by this process, and `current` was sent after
    /// the last reply of `previous` arrived.
    pub fn handle_probe_rounds(&mut self, previous: &ProbeRound, current: &ProbeRound) -> Step {
        let Some(own_reply) = current.get(&self.id) else {
            return Step::Wait;
        };
        let witnesses = Witnesses::from_rounds(previous, current, Epoch::default());
        let max_promise = current.values().map(|reply| reply.promised_epoch).max();
        let max_promise = max_promise.unwrap_or_default();
        if witnesses.is_sufficient(self.get_max_old_disk_count()) {
            let next_epoch = Epoch(max_promise.0.saturating_add(1));
            self.first_unused_epoch.get_or_insert(next_epoch);
        }

        let has_open_promise = own_reply.promised_epoch > own_reply.vote_epoch;
        let is_restarted_voter = !self.is_active() && witnesses.includes_voter(self.id);
        // An active quorum is awaited however slow it is: two of the witnesses may have old disks.
        let needs_epoch = (has_open_promise || is_restarted_voter)
            && self.accepts_witnesses(&witnesses)
            && (self.has_pending_confirmation()
                || !has_active_quorum(current, own_reply.promised_epoch));
        if needs_epoch {
            let min_epoch = self.first_unused_epoch.filter(|_| !self.is_active());
            let epoch = max_promise.max(min_epoch.unwrap_or_default());
            return self.advance_to_epoch(epoch, &Witnesses::from_rounds(previous, current, epoch));
        }
        // Replicas of a later epoch ignore this one, so no Raft reply would tell it of that epoch.
        let vote_epochs = current.values().map(|reply| reply.vote_epoch);
        let latest_epoch = vote_epochs.max().unwrap_or_default();
        if self.is_active() && latest_epoch > own_reply.vote_epoch {
            return Step::EnterEpoch(latest_epoch);
        }
        match find_leader(current, own_reply.promised_epoch) {
            Some(leader) if self.phase == Phase::Probing => Step::RequestFreshEntry(leader),
            _ => Step::Wait,
        }
    }

    /// An active replica sets no minimum log, so the required entry does not concern it.
    fn accepts_witnesses(&self, witnesses: &Witnesses) -> bool {
        witnesses.is_sufficient(self.get_max_old_disk_count())
            && (self.is_active()
                || self.is_disk_confirmed
                || witnesses.get_max_log_id() >= self.get_required_log_id())
    }

    fn advance_to_epoch(&mut self, epoch: Epoch, witnesses: &Witnesses) -> Step {
        if !self.accepts_witnesses(witnesses) {
            return Step::RequestPromises(epoch);
        }
        if !self.is_active() {
            // An earlier epoch of this process stays valid, and is the first that it voted in.
            let first_epoch = match self.phase {
                Phase::Electing { epoch: earlier, .. } => earlier,
                _ => epoch,
            };
            self.phase = Phase::Electing {
                epoch: first_epoch,
                min_log_id: witnesses.get_max_log_id(),
            };
        }
        Step::EnterEpoch(epoch)
    }
}

/// Returns the active leader with the most up-to-date log, in `min_epoch` or later.
pub fn find_leader(round: &ProbeRound, min_epoch: Epoch) -> Option<ReplicaId> {
    round
        .iter()
        .filter(|(_, reply)| reply.is_leader && can_vote(reply, min_epoch))
        .max_by_key(|(_, reply)| reply.last_log_id)
        .map(|(id, _)| *id)
}

/// Returns whether active replicas can elect a leader in `min_epoch` or later by themselves.
pub fn has_active_quorum(round: &ProbeRound, min_epoch: Epoch) -> bool {
    let is_counted = |id: &&ReplicaId| {
        round
            .get(id)
            .is_some_and(|reply| can_vote(reply, min_epoch))
    };
    let has_majority =
        |voters: &BTreeSet<ReplicaId>| voters.iter().filter(is_counted).count() > voters.len() / 2;
    let voter_sets = get_latest_voter_sets(round.values());
    !voter_sets.is_empty() && voter_sets.iter().all(has_majority)
}

fn can_vote(reply: &ProbeReply, min_epoch: Epoch) -> bool {
    reply.is_active && reply.vote_epoch >= reply.promised_epoch.max(min_epoch)
}

/// Returns the voter sets of the most up-to-date log.
pub fn get_latest_voter_sets<'a>(
    replies: impl Iterator<Item = &'a ProbeReply>,
) -> &'a [BTreeSet<ReplicaId>] {
    let latest = replies.max_by_key(|reply| reply.last_log_id);
    latest.map_or(&[], |reply| &reply.voter_sets)
}

/// The processes that answered two consecutive rounds, so that all of them were running at one
/// instant between the rounds. One round is not enough: its replies could come from several old
/// disks that never existed at the same time.
struct Witnesses<'a> {
    /// Whether the process was active before that instant, and its reply after it.
    replies: BTreeMap<ReplicaId, (bool, &'a ProbeReply)>,
    voter_sets: &'a [BTreeSet<ReplicaId>],
}

impl<'a> Witnesses<'a> {
    /// Selects the processes that had promised `epoch` before the instant.
    fn from_rounds(previous: &ProbeRound, current: &'a ProbeRound, epoch: Epoch) -> Self {
        let select_witness = |(id, reply): (&ReplicaId, &'a ProbeReply)| {
            let earlier = previous.get(id)?;
            let is_witness = earlier.boot_id == reply.boot_id && earlier.promised_epoch >= epoch;
            is_witness.then_some((*id, (earlier.is_active, reply)))
        };
        let replies: BTreeMap<_, _> = current.iter().filter_map(select_witness).collect();
        let voter_sets = get_latest_voter_sets(replies.values().map(|(_, reply)| *reply));
        Self {
            replies,
            voter_sets,
        }
    }

    /// Returns whether the witnesses include a majority of current disks in every voter set. An image
    /// from before a refill has a former Raft ID, and shows nothing about the other disks.
    fn is_sufficient(&self, max_old_disk_count: usize) -> bool {
        let has_current_majority = |voters: &BTreeSet<ReplicaId>| {
            let witnesses = voters.iter().filter_map(|id| self.replies.get(id));
            let count = witnesses.clone().count();
            let restarted_count = witnesses.filter(|(is_active, _)| !is_active).count();
            count == voters.len()
                || count - restarted_count.min(max_old_disk_count) > voters.len() / 2
        };
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(has_current_majority)
    }

    fn includes_voter(&self, id: ReplicaId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&id))
    }

    /// Learners are left out: they cannot be elected, and no commit depends on them.
    fn get_max_log_id(&self) -> Option<LogId> {
        let voters = self
            .replies
            .iter()
            .filter(|(id, _)| self.includes_voter(**id));
        voters.filter_map(|(_, (_, reply))| reply.last_log_id).max()
    }
}
