//! Requests to nodes, with a record of how each node answered.

use crate::{ClientError, Result};
use coravel_peers::{PeerTable, Reachability};
use coravel_protocol::node::{NodeFailure, NodeRequest};
use coravel_rpc::{ClusterView, NodeClient, NodeError};
use coravel_runtime::{Priority, run_with_timeout};
use coravel_transport::{Stream, StreamOptions};
use coravel_types::tagged::Tagged;
use coravel_types::{DiskIncarnation, NodeId, Slot, WRITE_QUORUM};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

const FIRST_MAP_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// `check_silence` waits this long, and for the round trips of a new connection.
const SILENCE_CHECK_TIMEOUT: Duration = Duration::from_millis(400);
const SILENCE_CHECK_ROUND_TRIP_COUNT: u32 = 4;
/// On a full link, a probe waits behind the data of a connection that is not silent.
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// An operator's next node is probed when the previous one has not answered in this time.
const PROBE_HEDGE_DELAY: Duration = Duration::from_millis(100);
const MAX_PROBES_PER_OPERATOR: usize = 8;
/// Reads avoid a node for this long after it lacked a projection.
const LACKED_DATA_AVOIDANCE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Observation {
    /// The node answered a request within this time.
    Answered(Duration),
    /// The node made a projection durable, or stated that it can.
    Writable,
    /// The node sent nothing while a hedge overtook it, or its disk does not respond.
    Silent,
    /// The node answered, but did not have valid data.
    LackedData,
    /// The node answered, but cannot store projections.
    RefusedWrite,
    /// The connection failed or timed out.
    Unreachable,
}

/// A node in the slot that its operator must be certified for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SlotNode {
    pub slot: Slot,
    pub node: NodeId,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum TransferError {
    #[error(transparent)]
    Node(NodeError),
    #[error("no progress within {0:?}")]
    Stalled(Duration),
    #[error("the stream ended before stripe {stripe_index}")]
    Truncated { stripe_index: usize },
    #[error("a data message of {size} bytes at stripe {stripe_index} does not hold whole blocks")]
    WrongSize { size: usize, stripe_index: usize },
    #[error("the projection's digests do not match the digest root")]
    WrongDigests,
    #[error("its unsent data exceeded the write's share of memory_bytes")]
    BacklogExceeded,
}

impl<E: Into<NodeError>> From<E> for TransferError {
    fn from(error: E) -> Self {
        Self::Node(error.into())
    }
}

impl TransferError {
    pub fn get_failure(&self) -> Option<&NodeFailure> {
        match self {
            Self::Node(NodeError::Failed(failure)) => Some(failure),
            _ => None,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.get_failure() == Some(&NodeFailure::Busy)
    }

    /// Returns whether the node gave no answer at all.
    pub fn is_unreachable(&self) -> bool {
        matches!(
            self,
            Self::Stalled(_) | Self::Node(NodeError::Transport(_) | NodeError::Uncertified(_))
        )
    }
}

/// Fails `transfer` if it takes longer than `limit`.
pub(crate) async fn limit_transfer<T>(
    limit: Duration,
    transfer: impl Future<Output = Result<T, TransferError>>,
) -> Result<T, TransferError> {
    run_with_timeout(limit, transfer)
        .await
        .unwrap_or(Err(TransferError::Stalled(limit)))
}

/// Sends requests to nodes, and probes the nodes that have failed until they answer again.
#[derive(Clone)]
pub(crate) struct NodeMonitor(Arc<MonitorState>);

struct MonitorState {
    nodes: NodeClient,
    table: Mutex<PeerTable>,
    /// The nodes that have a prober. Locked after `table`.
    probed_nodes: Mutex<BTreeSet<NodeId>>,
    options: StreamOptions,
    shutdown: CancellationToken,
}

impl NodeMonitor {
    pub fn new(view: ClusterView, silence_timeout: Duration, shutdown: CancellationToken) -> Self {
        Self(Arc::new(MonitorState {
            nodes: NodeClient::new(view),
            table: Mutex::default(),
            probed_nodes: Mutex::default(),
            options: StreamOptions {
                silence_timeout,
                ..StreamOptions::default()
            },
            shutdown,
        }))
    }

    pub fn get_view(&self) -> &ClusterView {
        self.0.nodes.get_view()
    }

    pub fn get_table(&self) -> &Mutex<PeerTable> {
        &self.0.table
    }

    pub fn get_options(&self) -> StreamOptions {
        self.0.options
    }

    /// Runs `task` on the foreground executor until it ends or the client shuts down.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.0.shutdown.clone().run_until_cancelled_owned(task);
        self.get_view()
            .get_endpoint()
            .get_executors()
            .spawn(Priority::Foreground, task);
    }

    pub async fn send_request(
        &self,
        target: SlotNode,
        request: &NodeRequest,
        options: StreamOptions,
    ) -> Result<Stream, NodeError> {
        self.0
            .nodes
            .send_request(target.node, target.slot, request, options)
            .await
    }

    /// Sends a request that has a single, small reply, and records whether the node answered.
    pub async fn call_node<T: Tagged>(
        &self,
        target: SlotNode,
        request: &NodeRequest,
        limit: Duration,
    ) -> Result<T, TransferError> {
        self.call_with_options(target, request, limit, self.0.options)
            .await
    }

    async fn call_with_options<T: Tagged>(
        &self,
        target: SlotNode,
        request: &NodeRequest,
        limit: Duration,
        options: StreamOptions,
    ) -> Result<T, TransferError> {
        let started_at = Instant::now();
        let call = self
            .0
            .nodes
            .call_node(target.node, target.slot, request, options);
        let result = limit_transfer(limit, async { Ok(call.await?) }).await;
        let observation = match &result {
            Err(error) if error.is_unreachable() => Observation::Unreachable,
            Err(error) if matches!(request, NodeRequest::Probe) && error.is_busy() => {
                Observation::Silent
            }
            _ => Observation::Answered(started_at.elapsed()),
        };
        self.record_observation(target, observation);
        result
    }

    pub fn record_observation(&self, target: SlotNode, observation: Observation) {
        let (mut table, node, now) = (self.0.table.lock(), target.node, Instant::now());
        let has_answered = !matches!(observation, Observation::Silent | Observation::Unreachable);
        match observation {
            Observation::Answered(time) => table.record_round_trip(node.operator, time, now),
            Observation::Writable => table.set_writable(node, true, now),
            Observation::RefusedWrite => table.set_writable(node, false, now),
            Observation::LackedData => table.avoid_node(node, now + LACKED_DATA_AVOIDANCE),
            Observation::Silent => table.mark_silent(node, now),
            Observation::Unreachable => table.extend_unreachability(node, now),
        }
        if has_answered {
            table.mark_reachable(node);
        } else if self.0.probed_nodes.lock().insert(node) {
            drop(table);
            self.spawn_task(Box::pin(self.clone().probe_until_reachable(target)));
        }
    }

    async fn probe_until_reachable(self, target: SlotNode) {
        let mut interval = MIN_PROBE_INTERVAL;
        loop {
            // `call_node` records the result.
            let _ = self.probe_node(target).await;
            let map = self.get_view().get_map();
            // The nodes of a replaced operator stay in the map after their release.
            let is_in_use = map
                .membership
                .slot_operators
                .contains(&Some(target.node.operator))
                || map
                    .previous_owners
                    .values()
                    .any(|owners| owners.contains(&target.node));
            drop(map);
            if !self.continue_probing(target.node, is_in_use) {
                return;
            }
            sleep(interval).await;
            interval = (2 * interval).min(MAX_PROBE_INTERVAL);
        }
    }

    /// The failure of a node that no request would choose is cleared.
    fn continue_probing(&self, node: NodeId, is_in_use: bool) -> bool {
        let mut table = self.0.table.lock();
        if !is_in_use {
            table.mark_reachable(node);
        }
        let is_responsive = table.is_responsive(node, Instant::now());
        if is_responsive {
            self.0.probed_nodes.lock().remove(&node);
        }
        !is_responsive
    }

    /// Succeeds if `target` can store projections, even if its disk is stalled at present.
    pub async fn probe_node(&self, target: SlotNode) -> Result<(), TransferError> {
        let started_at = Instant::now();
        let options = StreamOptions {
            silence_timeout: PROBE_SILENCE_TIMEOUT.min(self.0.options.silence_timeout),
            ..self.0.options
        };
        let result = self
            .call_with_options::<DiskIncarnation>(
                target,
                &NodeRequest::Probe,
                PROBE_TIMEOUT,
                options,
            )
            .await;
        if result.is_ok() {
            self.record_observation(target, Observation::Writable);
            let (mut table, now) = (self.0.table.lock(), Instant::now());
            // A probe needs no disk access, so it only substitutes for the samples of reads.
            if table.estimate_latency(target.node, now).is_none() {
                table.record_latency(target.node, now - started_at, now);
            }
        }
        match result {
            Err(error) if !error.is_busy() => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns whether `target` is known not to answer, leaves a probe unanswered for a moment, or
    /// has a stalled disk.
    pub async fn check_silence(&self, target: SlotNode) -> bool {
        let is_silent = || {
            !self
                .0
                .table
                .lock()
                .is_responsive(target.node, Instant::now())
        };
        if !is_silent() {
            let round_trip = self.0.table.lock().get_min_round_trip(target.node.operator);
            let limit = SILENCE_CHECK_TIMEOUT
                + round_trip.unwrap_or_default() * SILENCE_CHECK_ROUND_TRIP_COUNT;
            let probe =
                self.call_node::<DiskIncarnation>(target, &NodeRequest::Probe, PROBE_TIMEOUT);
            if run_with_timeout(limit, Box::pin(probe)).await.is_none() {
                self.record_observation(target, Observation::Silent);
            }
        }
        is_silent()
    }

    /// Returns whether the map has placement groups, after a bounded wait for the first map.
    pub async fn wait_for_placement(&self) -> bool {
        let mut receiver = self.get_view().subscribe_map();
        let arrival = receiver.wait_for(|map| !map.groups.is_empty());
        timeout(FIRST_MAP_TIMEOUT, arrival)
            .await
            .is_ok_and(|result| result.is_ok())
    }

    /// Succeeds as soon as a node of each of five operators has answered a new probe (I10). A
    /// full disk counts as an answer, so that objects can be deleted from a full cluster.
    pub async fn confirm_operator_quorum(&self) -> Result<()> {
        self.wait_for_placement().await;
        let mut answers: FuturesUnordered<_> = Slot::ALL
            .into_iter()
            .map(|slot| self.probe_operator(slot))
            .collect();
        let (mut count, mut failures) = (0, Vec::new());
        while let Some(answer) = answers.next().await {
            count += usize::from(answer.is_ok());
            failures.extend(answer.err());
            if count == WRITE_QUORUM {
                return Ok(());
            }
        }
        let reason = failures.join("; ");
        Err(ClientError::TooFewOperators { count, reason })
    }

    /// Names the address too, unless the node answered.
    pub fn describe_failure(&self, node: NodeId, error: &TransferError) -> String {
        match (error, self.get_view().get_map().nodes.get(&node)) {
            (_, Some(record)) if error.is_unreachable() => {
                format!("node {node} at {}: {error}", record.registration.address)
            }
            _ => format!("node {node}: {error}"),
        }
    }

    /// Returns the nodes that do not answer although the catalog has their reports.
    pub fn list_unreachable_nodes(&self) -> Vec<(NodeId, String)> {
        let (map, hints) = (self.get_view().get_map(), self.get_view().get_hints());
        let (table, now) = (self.0.table.lock(), Instant::now());
        let nodes = map.nodes.iter().filter(|(id, _)| {
            table.get_reachability(**id, now) == Reachability::Unreachable
                && !hints.down_nodes.contains(id)
        });
        nodes
            .map(|(&id, record)| (id, record.registration.address.clone()))
            .collect()
    }

    /// Returns the last failure if none of the operator's nodes answers.
    async fn probe_operator(&self, slot: Slot) -> Result<(), String> {
        let mut failure = format!("slot {slot} has no node");
        let mut nodes = self
            .rank_operator_nodes(slot)
            .into_iter()
            .take(MAX_PROBES_PER_OPERATOR);
        let mut probes = FuturesUnordered::new();
        loop {
            probes.extend(
                nodes.next().map(|node| async move {
                    (node, self.probe_node(SlotNode { slot, node }).await)
                }),
            );
            match timeout(PROBE_HEDGE_DELAY, probes.next()).await {
                Ok(None) => return Err(failure),
                Ok(Some((_, Ok(_)))) => return Ok(()),
                Ok(Some((_, Err(error))))
                    if error.get_failure() == Some(&NodeFailure::DiskFull) =>
                {
                    return Ok(());
                }
                Ok(Some((node, Err(error)))) => failure = self.describe_failure(node, &error),
                Err(_) => {}
            }
        }
    }

    /// Returns the nodes of the slot's current operator, those most likely to answer first.
    fn rank_operator_nodes(&self, slot: Slot) -> Vec<NodeId> {
        let (map, hints) = (self.get_view().get_map(), self.get_view().get_hints());
        let Some(operator) = map.membership.slot_operators[slot.to_index()] else {
            return Vec::new();
        };
        let ids = NodeId { operator, index: 0 }..=NodeId {
            operator,
            index: u32::MAX,
        };
        let mut nodes: Vec<_> = map.nodes.range(ids).map(|(id, _)| *id).collect();
        nodes.shuffle(&mut rand::rng());
        let (table, now) = (self.0.table.lock(), Instant::now());
        nodes.sort_by_cached_key(|node| {
            (
                table.get_reachability(*node, now),
                hints.down_nodes.contains(node),
            )
        });
        nodes
    }
}
