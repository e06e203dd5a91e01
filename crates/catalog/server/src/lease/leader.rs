//! The leader's task that fences the nodes, issues heads and renews the lease.

use super::holder::{get_restart_epoch, may_serve, update_lease};
use super::placement::PublishedPlacement;
use super::restore_gate::{CLOSED_GATE_PROBLEM, is_gate_closed, open_gate};
use super::signatures::sign_statement;
use super::streams::HeadStreams;
use super::tracker::{CatalogState, LeaseTracker, Step, VerifiedReport};
use crate::error::build_unavailable;
use crate::replica::Replica;
use crate::service::{Leadership, confirm_leadership, get_leadership, run_internal_commands};
use coravel_catalog_controller::MissingLease;
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::{Branches, EpochRecord, HeadState, InternalCommand, Lineage};
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::head::{
    HEAD_INTERVAL, Head, LeaseEpoch, LeaseStatus, Signed, has_catalog_lease,
};
use coravel_protocol::history::BranchPosition;
use coravel_protocol::roster::{QuorumKind, Roster};
use coravel_types::{ClusterMap, CommitIndex, MapVersion, NodeId};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, Notify, mpsc, watch};
use tokio::time::{sleep, sleep_until, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Collects the reports of one round into a few steps.
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(5);
const MAX_QUEUED_REPORT_COUNT: usize = 4096;
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_LISTED_NODE_COUNT: usize = 20;

/// What the leader asks of every node.
#[derive(Clone, Default)]
pub(super) enum Broadcast {
    #[default]
    Report,
    Promise(Signed<LeaseEpoch>),
    Round {
        number: u64,
        head: Signed<Head>,
        placement: Arc<PublishedPlacement>,
    },
}

/// The result of the last step.
#[derive(Clone)]
pub(super) struct Progress {
    pub step: Step,
    /// Listed only while the catalog refuses requests.
    absent_nodes: Vec<NodeId>,
}

/// The part of a leadership that connects `maintain_lease` to the request handlers.
pub struct LeaderLease {
    pub(super) broadcast: watch::Sender<Broadcast>,
    pub(super) settled: watch::Sender<Option<Head>>,
    pub(super) progress: watch::Sender<Progress>,
    pub(super) streams: HeadStreams,
    report_sender: mpsc::Sender<VerifiedReport>,
    report_receiver: Mutex<mpsc::Receiver<VerifiedReport>>,
    /// The highest index for which a caller wants a head at once.
    urgent_index: watch::Sender<CommitIndex>,
    pub(super) wakeup: Notify,
}

impl Default for LeaderLease {
    fn default() -> Self {
        let (report_sender, report_receiver) = mpsc::channel(MAX_QUEUED_REPORT_COUNT);
        Self {
            broadcast: Default::default(),
            settled: Default::default(),
            progress: watch::Sender::new(Progress {
                step: Step::Idle,
                absent_nodes: Vec::new(),
            }),
            streams: HeadStreams::default(),
            report_sender,
            report_receiver: report_receiver.into(),
            urgent_index: Default::default(),
            wakeup: Notify::new(),
        }
    }
}

impl LeaderLease {
    pub(super) async fn submit_report(&self, report: VerifiedReport) {
        // The receiver lives as long as `self`.
        let _ = self.report_sender.send(report).await;
        self.wakeup.notify_one();
    }

    /// Returns what the monitor needs while the catalog has no lease.
    pub fn build_missing_lease(&self, replica: &Replica) -> MissingLease {
        let report_timeout = HEAD_INTERVAL + replica.config.monitor.report_timeout;
        MissingLease {
            running_nodes: self.streams.list_running_nodes(report_timeout),
            is_fenced: self.progress.borrow().step == Step::IssueHeads && !is_gate_closed(replica),
        }
    }

    /// Makes the next head, which includes a changed cluster map, start at once.
    pub fn handle_map_change(&self) {
        self.wakeup.notify_one();
    }
}

fn issues_heads(map: &ClusterMap) -> bool {
    has_catalog_lease(map.membership.feature_level) && !map.groups.is_empty()
}

/// Returns once a settled head includes every command that was applied before the call, or at once
/// if the catalog issues no heads. `is_urgent` starts a head without waiting for the next interval.
pub async fn wait_until_settled(
    replica: &Replica,
    leadership: &Leadership,
    is_urgent: bool,
) -> Result<(), CatalogFailure> {
    if !issues_heads(&replica.state.get_map()) {
        return Ok(());
    }
    let (lease, index) = (&leadership.lease, replica.state.get_position().index);
    if is_urgent {
        lease
            .urgent_index
            .send_modify(|urgent_index| *urgent_index = index.max(*urgent_index));
        lease.wakeup.notify_one();
    }
    let mut heads = lease.settled.subscribe();
    let settlement = heads.wait_for(|head| head.is_some_and(|head| head.position.index >= index));
    let settlement = leadership.ended.run_until_cancelled(settlement);
    match timeout(SETTLEMENT_TIMEOUT, settlement).await {
        Ok(Some(Ok(_))) => Ok(()),
        _ => Err(build_unavailable(format!(
            "no lease quorum of the nodes has stored a head with commit {index}"
        ))),
    }
}

/// Runs for the whole of `leadership`.
pub async fn maintain_lease(replica: &Replica, leadership: &Leadership) {
    let mut receiver = leadership.lease.report_receiver.lock().await;
    let mut leader = LeaseLeader {
        replica,
        leadership,
        tracker: LeaseTracker::new(rand::random()),
        roster: Default::default(),
        history: None,
        placement: None,
    };
    let mut has_reports = false;
    loop {
        for _ in 0..receiver.len() {
            if let Ok(report) = receiver.try_recv() {
                leader.tracker.handle_report(report);
                has_reports = true;
            }
        }
        let mut next_time = Instant::now() + POLL_INTERVAL;
        if has_reports || is_gate_closed(replica) || issues_heads(&replica.state.get_map()) {
            match leader.run_step().await {
                Ok(time) => next_time = next_time.min(time.unwrap_or(next_time)),
                Err(failure) => tracing::debug!(%failure, "a step of the lease failed"),
            }
        }
        sleep(MIN_STEP_INTERVAL).await;
        tokio::select! {
            () = sleep_until(next_time.into()) => {}
            () = leadership.lease.wakeup.notified() => {}
        }
    }
}

struct LeaseLeader<'a> {
    replica: &'a Replica,
    leadership: &'a Leadership,
    tracker: LeaseTracker,
    /// `Roster::from_map` for one version of the map.
    roster: (MapVersion, Roster),
    /// The rows that locate the earlier leaders' commits, which one leadership does not change.
    history: Option<(Branches, Lineage)>,
    placement: Option<Arc<PublishedPlacement>>,
}

impl LeaseLeader<'_> {
    /// Returns when the next step is due, if that is known.
    async fn run_step(&mut self) -> Result<Option<Instant>, CatalogFailure> {
        let (replica, lease) = (self.replica, &self.leadership.lease);
        let (confirmed_at, restart_epoch) = (Instant::now(), get_restart_epoch(replica));
        // A deposed leader would take its successor's heads for lost ones, and would renew the
        // lease from a roster that its successor has left.
        confirm_leadership(replica, self.leadership).await?;
        let state = replica.state.get_head_state();
        let step = self
            .decide_step(&state, confirmed_at, restart_epoch)
            .await?;
        self.publish_progress(&state, &step, restart_epoch);
        // A lost head is recorded by now, so opening the gate then serves no request.
        if is_gate_closed(replica) && self.has_fence_quorum_reported() {
            open_gate(replica);
        }
        match (step, &state.record) {
            (Step::CommitRecord(record), _) => {
                commit_record(replica, self.leadership, *record).await?;
                return Ok(Some(confirmed_at));
            }
            (Step::IssueHeads, Some(record)) => {
                return self.issue_head(&state, record, confirmed_at).await;
            }
            (Step::AwaitExpiry(expiry), _) => return Ok(Some(expiry)),
            (Step::RequestPromises(epoch), _) => {
                let is_sent = matches!(&*lease.broadcast.borrow(),
                    Broadcast::Promise(sent) if *sent.get_value() == epoch);
                if !is_sent {
                    let promise = sign_statement(replica, epoch);
                    let promise = promise.map_err(|error| replica.stop_with_error(error))?;
                    lease.broadcast.send_replace(Broadcast::Promise(promise));
                }
            }
            _ => drop(lease.broadcast.send_if_modified(|broadcast| {
                !matches!(std::mem::take(broadcast), Broadcast::Report)
            })),
        }
        Ok(None)
    }

    async fn decide_step(
        &mut self,
        state: &HeadState,
        confirmed_at: Instant,
        restart_epoch: u32,
    ) -> Result<Step, CatalogFailure> {
        let (replica, position) = (self.replica, state.position);
        if self.roster.0 != state.map.version {
            self.roster = (state.map.version, Roster::from_map(&state.map));
        }
        let (branches, lineage) = match &mut self.history {
            Some(history) => &*history,
            absent => {
                let machine = replica.state.clone();
                let read_rows = move || {
                    let branches = machine.read_branches();
                    branches.and_then(|branches| Ok((branches, machine.read_lineage()?)))
                };
                let rows = run_blocking(read_rows).await;
                absent.insert(rows.map_err(|error| replica.stop_with_error(error))?)
            }
        };
        let includes_position = |other: BranchPosition| {
            let last_index = if other.incarnation == position.incarnation {
                position.index
            } else {
                lineage.get_last_index(other.incarnation)
            };
            let branch = other.branch.unwrap_or_default();
            other.index <= last_index && !branches.conflicts_with_commit(branch, other.index)
        };
        Ok(self.tracker.decide_step(&CatalogState {
            confirmed_at,
            position,
            restart_epoch,
            record: state.record.as_deref(),
            roster: issues_heads(&state.map).then_some(&self.roster.1),
            configured_lease: replica.config.replication.lease_duration,
            includes_position: &includes_position,
        }))
    }

    fn has_fence_quorum_reported(&self) -> bool {
        let find_report = |node, _| self.tracker.has_report(node).then_some(());
        self.roster
            .1
            .find_quorum_value(QuorumKind::Fence, find_report)
            .is_some()
    }

    fn publish_progress(&self, state: &HeadState, step: &Step, restart_epoch: u32) {
        let (replica, lease) = (self.replica, &self.leadership.lease);
        if let Step::ReportLoss(head) = step {
            let revision = state.record.as_ref().map_or(0, |record| record.revision);
            update_lease(replica, |lease| {
                lease.record_lost_head(restart_epoch, revision)
            });
            if lease.progress.borrow().step != *step {
                tracing::error!(position = ?head.position, "the nodes store a head that the catalog lacks");
            }
        } else if let Some(round) = self.tracker.get_settled_round() {
            let deadline = round.get_lease_deadline();
            update_lease(replica, |lease| {
                lease.extend_deadline(restart_epoch, deadline)
            });
            let head = Some(round.head);
            lease
                .settled
                .send_if_modified(|settled| std::mem::replace(settled, head) != head);
        }
        let record = state.record.as_ref().filter(|_| !may_serve(replica));
        let absent_nodes = record.map_or(Vec::new(), |record| {
            self.tracker
                .list_absent_nodes(&record.rosters, Instant::now())
        });
        let step = step.clone();
        lease.progress.send_replace(Progress { step, absent_nodes });
    }

    async fn issue_head(
        &mut self,
        state: &HeadState,
        record: &EpochRecord,
        confirmed_at: Instant,
    ) -> Result<Option<Instant>, CatalogFailure> {
        let (replica, lease) = (self.replica, &self.leadership.lease);
        let current = self
            .placement
            .clone()
            .filter(|placement| !placement.is_outdated(&state.map, &record.rosters));
        let last_index = self
            .tracker
            .get_last_round()
            .map(|round| round.head.position.index);
        let is_urgent = current.is_none() || last_index < Some(*lease.urgent_index.borrow());
        if !self.tracker.is_round_due(confirmed_at, is_urgent) {
            return Ok(self.tracker.get_next_round_time(is_urgent));
        }
        let placement = match current {
            Some(placement) => placement,
            None => self.publish_placement(state, record).await?,
        };
        let head = Head {
            epoch: record.epoch,
            position: state.position,
            placement: placement.get_digest(),
            lease_ms: record.lease_ms,
            lock_digests: state.lock_digests,
        };
        let signed = sign_statement(replica, head);
        lease.broadcast.send_replace(Broadcast::Round {
            head: signed.map_err(|error| replica.stop_with_error(error))?,
            number: self.tracker.start_round(head, confirmed_at).number,
            placement,
        });
        Ok(self.tracker.get_next_round_time(false))
    }

    async fn publish_placement(
        &mut self,
        state: &HeadState,
        record: &EpochRecord,
    ) -> Result<Arc<PublishedPlacement>, CatalogFailure> {
        let (map, rosters) = (state.map.clone(), record.rosters.clone());
        let allow_shared_hosts = state.allow_shared_hosts;
        let build_placement = move || PublishedPlacement::new(map, rosters, allow_shared_hosts);
        let placement = coravel_runtime::run_blocking(build_placement).await;
        let placement = Arc::new(placement.map_err(build_unavailable)?);
        Ok(self.placement.insert(placement).clone())
    }
}

pub(super) async fn commit_record(
    replica: &Replica,
    leadership: &Leadership,
    record: EpochRecord,
) -> Result<(), CatalogFailure> {
    let (epoch, is_joint) = (record.epoch.counter, record.rosters.next.is_some());
    let commands = vec![InternalCommand::SetEpochRecord(Box::new(record))];
    let outcome = run_internal_commands(replica, leadership.clock, commands).await?;
    outcome.map_err(|refusal| build_unavailable(format!("the epoch record: {refusal}")))?;
    tracing::debug!(epoch, is_joint, "committed the epoch record");
    Ok(())
}

pub async fn get_lease_status(replica: &Replica) -> Result<LeaseStatus, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    confirm_leadership(replica, &leadership).await?;
    let progress = leadership.lease.progress.borrow().clone();
    let settled = *leadership.lease.settled.borrow();
    let lost_head = match progress.step {
        Step::ReportLoss(ref head) => Some(**head),
        _ => None,
    };
    let problem = match lost_head {
        Some(head) => Some(super::lost_heads::describe_lost_head(replica, &head).await?),
        None if is_gate_closed(replica) => Some(CLOSED_GATE_PROBLEM.to_owned()),
        None => (!may_serve(replica)).then(|| describe_missing_lease(&progress)),
    };
    Ok(LeaseStatus {
        problem,
        settled,
        lost_head,
    })
}

fn describe_missing_lease(progress: &Progress) -> String {
    let requirement = match progress.step {
        Step::AwaitExpiry(expiry) => {
            let seconds = (expiry - Instant::now()).as_secs() + 1;
            return format!(
                "the catalog refuses requests for another {seconds} s, until the lease of the \
                 previous incarnation has expired"
            );
        }
        Step::AwaitNodes | Step::RequestPromises(_) => {
            "after its restore or restart until more than half"
        }
        _ => "until at least half",
    };
    let nodes = &progress.absent_nodes;
    let listed = nodes.iter().take(MAX_LISTED_NODE_COUNT);
    let listed = Vec::from_iter(listed.map(NodeId::to_string)).join(", ");
    format!(
        "the catalog has no lease, and refuses requests {requirement} of the nodes of each of four \
         operators answer and can write; {} are absent or have a new disk [{listed}]: start them, \
         or if their disks are lost, copied or read-only run `coravel catalog accept-loss --unfenced`",
        nodes.len()
    )
}
