//! The leader's decisions about fences, heads and rosters, without I/O or clocks.

use coravel_catalog_state::EpochRecord;
use coravel_protocol::head::{HEAD_INTERVAL, Head, LeaseEpoch};
use coravel_protocol::history::BranchPosition;
use coravel_protocol::roster::{QuorumKind, Roster, Rosters};
use coravel_types::{DiskIncarnation, NodeId};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// A node without a report for this long counts as disconnected.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the nodes' writes when callers wait for heads.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(50);
const MIN_ROUNDS_PER_LEASE: u32 = 8;

/// The catalog's state, read after a quorum confirmed the leader. The confirmation started at
/// `confirmed_at`, and after every report that the tracker has received.
pub struct CatalogState<'a> {
    pub confirmed_at: Instant,
    pub position: BranchPosition,
    pub restart_epoch: u32,
    pub record: Option<&'a EpochRecord>,
    /// The roster of the cluster map. `None` while the catalog issues no heads.
    pub roster: Option<&'a Roster>,
    /// The lease of an epoch that no earlier lease outlasts.
    pub configured_lease: Duration,
    pub includes_position: &'a dyn Fn(BranchPosition) -> bool,
}

/// A node's report, without the statements whose signatures are invalid.
#[derive(Clone, Copy, Debug)]
pub struct VerifiedReport {
    pub node: NodeId,
    pub disk_incarnation: DiskIncarnation,
    pub promise: Option<LeaseEpoch>,
    pub head: Option<Head>,
    /// The round whose head the report acknowledges.
    pub round_number: Option<u64>,
    pub idle_time: Duration,
    pub received_at: Instant,
}

/// One request to the nodes to store a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    pub number: u64,
    pub head: Head,
    pub started_at: Instant,
}

impl Round {
    pub fn get_lease_deadline(&self) -> Instant {
        self.started_at + Duration::from_millis(self.head.lease_ms)
    }
}

/// What the leader does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The catalog issues no heads.
    Idle,
    /// The history lacks this head. The catalog gives up its lease.
    ReportLoss(Box<Head>),
    /// Too few nodes are connected to start a fence.
    AwaitNodes,
    RequestPromises(LeaseEpoch),
    /// The fence is complete, and another incarnation's lease may last until then.
    AwaitExpiry(Instant),
    CommitRecord(Box<EpochRecord>),
    /// Call `start_round` whenever `is_round_due`.
    IssueHeads,
}

/// The soft state of one leader.
pub struct LeaseTracker {
    /// Random for each leader.
    nonce: u64,
    reports: BTreeMap<NodeId, VerifiedReport>,
    max_head: Option<Head>,
    max_promise: LeaseEpoch,
    fence_epoch: Option<LeaseEpoch>,
    /// The revision of the record on which `rounds` are based.
    revision: u64,
    /// Consecutive rounds, from the last settled one on.
    rounds: VecDeque<Round>,
    round_count: u64,
    settled: Option<Round>,
}

/// Returns how long a fence waits for a lease. The margin covers clock rates that differ by 10%.
fn get_expiry_delay(lease_ms: u64) -> Duration {
    Duration::from_millis(lease_ms + lease_ms / 10)
}

impl LeaseTracker {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            reports: BTreeMap::new(),
            max_head: None,
            max_promise: LeaseEpoch::default(),
            fence_epoch: None,
            revision: 0,
            rounds: VecDeque::new(),
            round_count: 0,
            settled: None,
        }
    }

    pub fn handle_report(&mut self, mut report: VerifiedReport) {
        let heads = self.max_head.into_iter().chain(report.head);
        self.max_head = heads.max_by_key(Head::get_order);
        self.max_promise = self.max_promise.max(report.promise.unwrap_or_default());
        if let Some(previous) = self.reports.get(&report.node)
            && previous.disk_incarnation == report.disk_incarnation
        {
            report.round_number = report.round_number.max(previous.round_number);
        }
        self.reports.insert(report.node, report);
    }

    /// Returns the last round that a lease quorum has acknowledged under an enforced record.
    pub fn get_settled_round(&self) -> Option<Round> {
        self.settled
    }

    pub fn decide_step(&mut self, state: &CatalogState) -> Step {
        if let Some(head) = self.find_lost_head(state) {
            return Step::ReportLoss(Box::new(head));
        }
        let Some(roster) = state.roster else {
            return Step::Idle;
        };
        let rosters = Rosters {
            current: roster.clone(),
            next: None,
        };
        let Some(record) = state.record else {
            return self.advance_fence(state, &rosters);
        };
        // Until the lease is enforced, nothing depends on a quorum of the earlier roster.
        if !record.is_enforced && record.rosters != rosters {
            return replace_record(record, |record| record.rosters = rosters);
        }
        let is_own_epoch = is_own_epoch(record, state);
        if !is_own_epoch
            || self.max_promise.max(self.fence_epoch.unwrap_or_default()) > record.epoch
        {
            let step = self.advance_fence(state, &record.rosters);
            // The nodes without the higher promise may still be a lease quorum.
            if step != Step::AwaitNodes || !is_own_epoch {
                return step;
            }
        }
        let is_settled = self.settle_rounds(record);
        match &record.rosters.next {
            _ if is_settled && !record.is_enforced => {
                replace_record(record, |record| record.is_enforced = true)
            }
            Some(next) if is_settled => replace_record(record, |record| {
                record.rosters.current = next.clone();
                record.rosters.next = None;
            }),
            None if record.rosters != rosters
                && self.is_connected(&rosters, QuorumKind::Lease, state.confirmed_at) =>
            {
                replace_record(record, |record| record.rosters.next = Some(rosters.current))
            }
            _ => Step::IssueHeads,
        }
    }

    /// Heads of an earlier epoch than the record's were checked by the fence that started it.
    fn find_lost_head(&self, state: &CatalogState) -> Option<Head> {
        self.max_head.filter(|head| {
            state.record.is_none_or(|record| {
                let is_known = head.epoch == record.epoch
                    && (Some(head.position.index) <= record.accepted_index
                        || (state.includes_position)(head.position));
                head.epoch >= record.epoch && !is_known
            })
        })
    }

    fn advance_fence(&mut self, state: &CatalogState, rosters: &Rosters) -> Step {
        let last_epoch = state.record.map(|record| record.epoch).unwrap_or_default();
        let epoch = match self.fence_epoch {
            Some(epoch) if epoch >= self.max_promise && epoch > last_epoch => epoch,
            _ if !self.is_connected(rosters, QuorumKind::Fence, state.confirmed_at) => {
                return Step::AwaitNodes;
            }
            _ => *self.fence_epoch.insert(LeaseEpoch {
                counter: self.max_promise.max(last_epoch).counter.saturating_add(1),
                nonce: self.nonce,
            }),
        };
        let foreign_record = state
            .record
            .filter(|record| record.incarnation != state.position.incarnation);
        let delay = get_expiry_delay(foreign_record.map_or(0, |record| record.lease_ms));
        // Each fence quorum has an honest node that acknowledged the last round of the old lease.
        let expiry = self.find_quorum_value(rosters, QuorumKind::Fence, |report| {
            let expiry = report.received_at + delay.saturating_sub(report.idle_time);
            (report.promise == Some(epoch)).then_some(Reverse(expiry))
        });
        match expiry {
            None => Step::RequestPromises(epoch),
            Some(Reverse(expiry)) if expiry > state.confirmed_at => Step::AwaitExpiry(expiry),
            Some(_) => Step::CommitRecord(Box::new(build_epoch_record(state, epoch, rosters))),
        }
    }

    /// Returns whether a round of `record` is settled.
    fn settle_rounds(&mut self, record: &EpochRecord) -> bool {
        if std::mem::replace(&mut self.revision, record.revision) != record.revision {
            self.rounds.clear();
        }
        let get_round_number = |report: &VerifiedReport| report.round_number;
        let number = self.find_quorum_value(&record.rosters, QuorumKind::Lease, get_round_number);
        let mut rounds = self.rounds.iter();
        let Some(index) = rounds.position(|round| Some(round.number) == number) else {
            return false;
        };
        self.rounds.drain(..index);
        if record.is_enforced {
            self.settled = self.rounds.front().copied();
        }
        true
    }

    /// `is_urgent` is whether a caller waits for a head after `get_last_round`.
    pub fn is_round_due(&self, now: Instant, is_urgent: bool) -> bool {
        self.get_next_round_time(is_urgent)
            .is_none_or(|time| time <= now)
    }

    pub fn get_next_round_time(&self, is_urgent: bool) -> Option<Instant> {
        let last = self.get_last_round()?;
        let interval = if is_urgent {
            MIN_ROUND_INTERVAL
        } else {
            HEAD_INTERVAL.min(Duration::from_millis(last.head.lease_ms) / MIN_ROUNDS_PER_LEASE)
        };
        Some(last.started_at + interval)
    }

    pub fn get_last_round(&self) -> Option<Round> {
        self.rounds.back().copied()
    }

    /// `head` describes the `CatalogState` with `confirmed_at`, for which the step was `IssueHeads`.
    pub fn start_round(&mut self, head: Head, confirmed_at: Instant) -> Round {
        self.rounds
            .retain(|round| round.get_lease_deadline() > confirmed_at);
        self.round_count += 1;
        let round = Round {
            number: self.round_count,
            head,
            started_at: confirmed_at,
        };
        self.rounds.push_back(round);
        round
    }

    /// Returns the members of `rosters` that have no recent report from their listed disk.
    pub fn list_absent_nodes(&self, rosters: &Rosters, now: Instant) -> Vec<NodeId> {
        let members = rosters
            .list_rosters()
            .flat_map(|roster| roster.0.iter().flatten());
        let absent = members.filter(|&(&node, &disk)| {
            !(self.find_report(node, disk)).is_some_and(|report| is_recent(report, now))
        });
        let mut nodes = Vec::from_iter(absent.map(|(&node, _)| node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// Returns whether `node` has sent a report to this leader, from any disk.
    pub fn has_report(&self, node: NodeId) -> bool {
        self.reports.contains_key(&node)
    }

    fn is_connected(&self, rosters: &Rosters, kind: QuorumKind, now: Instant) -> bool {
        let get_value = |report: &VerifiedReport| is_recent(report, now).then_some(());
        self.find_quorum_value(rosters, kind, get_value).is_some()
    }

    fn find_quorum_value<T: Ord + Copy>(
        &self,
        rosters: &Rosters,
        kind: QuorumKind,
        get_value: impl Fn(&VerifiedReport) -> Option<T>,
    ) -> Option<T> {
        rosters.find_quorum_value(kind, |node, disk| get_value(self.find_report(node, disk)?))
    }

    fn find_report(&self, node: NodeId, disk: DiskIncarnation) -> Option<&VerifiedReport> {
        let report = self.reports.get(&node);
        report.filter(|report| report.disk_incarnation == disk)
    }
}

fn is_recent(report: &VerifiedReport, now: Instant) -> bool {
    now < report.received_at + REPORT_TIMEOUT
}

/// Returns whether the catalog has been neither restored nor restarted since it started the epoch.
fn is_own_epoch(record: &EpochRecord, state: &CatalogState) -> bool {
    record.incarnation == state.position.incarnation && record.restart_epoch == state.restart_epoch
}

fn replace_record(record: &EpochRecord, edit: impl FnOnce(&mut EpochRecord)) -> Step {
    let mut record = Box::new(record.clone());
    record.revision += 1;
    edit(&mut record);
    Step::CommitRecord(record)
}

fn build_epoch_record(state: &CatalogState, epoch: LeaseEpoch, rosters: &Rosters) -> EpochRecord {
    // Replicas keep the lease of their own epoch, and a later fence waits only for this duration.
    let own_record = state.record.filter(|record| is_own_epoch(record, state));
    let configured_ms = state.configured_lease.as_millis() as u64;
    EpochRecord {
        revision: state.record.map_or(0, |record| record.revision) + 1,
        epoch,
        incarnation: state.position.incarnation,
        restart_epoch: state.restart_epoch,
        lease_ms: own_record.map_or(configured_ms, |record| record.lease_ms),
        rosters: rosters.clone(),
        is_enforced: state.record.is_some_and(|record| record.is_enforced),
        accepted_index: None,
    }
}

/// Returns the record that accepts the loss of `head`, which is of another incarnation and names
/// `rosters`. The catalog then fences those.
pub fn build_accepting_record(
    record: Option<&EpochRecord>,
    head: &Head,
    rosters: Rosters,
) -> EpochRecord {
    EpochRecord {
        revision: record.map_or(0, |record| record.revision) + 1,
        epoch: head.epoch,
        incarnation: head.position.incarnation,
        restart_epoch: 0,
        lease_ms: head.lease_ms,
        rosters,
        is_enforced: true,
        accepted_index: Some(head.position.index),
    }
}
