//! The leader's end of each node's `CatalogRequest::ExchangeHeads` stream.

use super::holder::may_serve;
use super::leader::Broadcast;
use super::signatures::StatementCache;
use super::tracker::VerifiedReport;
use crate::error::{RequestError, build_unavailable};
use crate::replica::Replica;
use crate::service::{Leadership, confirm_leadership, get_leadership, send_reply};
use coravel_protocol::head::{
    HEAD_INTERVAL, Head, HeadAction, HeadReport, HeadRequest, LeaseEpoch, PlacementMap,
};
use coravel_transport::Stream;
use coravel_types::{Digest, NodeId};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

/// Covers the write of a placement map to a busy hard disk.
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
/// After a node has failed to store a whole placement map.
const PLACEMENT_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The nodes receive a new placement map at random times within this duration per node. At once, its
/// writes would saturate a machine with many nodes, and its parts the leader's link.
const PLACEMENT_SPREAD_PER_NODE: Duration = Duration::from_micros(500);
/// Fewer nodes receive it at once.
const MIN_SPREAD_NODE_COUNT: u32 = 100;
const PLACEMENT_FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Ten times the map of 1,000 nodes and 65,536 groups.
const MAX_PLACEMENT_SIZE: usize = 64 << 20;

type PlacementReply = oneshot::Sender<Vec<u8>>;

/// The last stream of each node, which ends when its entry is replaced.
#[derive(Default)]
pub struct HeadStreams(Mutex<BTreeMap<NodeId, StreamEntry>>);

struct StreamEntry {
    placement: Option<Digest>,
    reported_at: Instant,
    fetches: mpsc::Sender<PlacementReply>,
}

impl HeadStreams {
    /// Returns the nodes whose open stream has delivered a report within `report_timeout`.
    pub(super) fn list_running_nodes(&self, report_timeout: Duration) -> BTreeSet<NodeId> {
        let entries = self.0.lock();
        let running = entries.iter().filter(|(_, entry)| {
            !entry.fetches.is_closed() && entry.reported_at.elapsed() < report_timeout
        });
        running.map(|(&node, _)| node).collect()
    }

    /// Asks the nodes that have reported the placement `digest`, until one of them sends it.
    pub async fn fetch_placement(&self, digest: Digest) -> Option<PlacementMap> {
        let mut senders: Vec<_> = self
            .0
            .lock()
            .values()
            .filter(|entry| entry.placement == Some(digest) && !entry.fetches.is_closed())
            .map(|entry| entry.fetches.clone())
            .collect();
        senders.shuffle(&mut rand::rng());
        for sender in senders {
            let (reply, receiver) = oneshot::channel();
            if sender.try_send(reply).is_ok()
                && let Ok(Ok(encoding)) = timeout(PLACEMENT_FETCH_TIMEOUT, receiver).await
                && PlacementMap::compute_digest(&encoding) == digest
            {
                return PlacementMap::from_encoding(&encoding);
            }
        }
        None
    }
}

pub async fn serve_head_stream(
    replica: &Replica,
    stream: &mut Stream,
    node: NodeId,
) -> Result<(), RequestError> {
    let leadership = get_leadership(replica)?;
    // A deposed leader that does not know it yet must not keep the node from its successor.
    confirm_leadership(replica, &leadership).await?;
    send_reply(stream, ()).await?;
    let exchange = HeadExchange {
        replica,
        leadership: &leadership,
        node,
        heads: StatementCache::default(),
        promises: StatementCache::default(),
        placement_failure_count: 0,
        last_placement_time: Instant::now(),
    };
    let exchange = exchange.exchange_messages(stream);
    leadership
        .ended
        .run_until_cancelled(exchange)
        .await
        .unwrap_or(Ok(()))
}

struct HeadExchange<'a> {
    replica: &'a Replica,
    leadership: &'a Leadership,
    node: NodeId,
    heads: StatementCache<Head>,
    promises: StatementCache<LeaseEpoch>,
    /// The placement updates that the node has not stored, since the last that it has.
    placement_failure_count: u32,
    last_placement_time: Instant,
}

impl HeadExchange<'_> {
    async fn exchange_messages(mut self, stream: &mut Stream) -> Result<(), RequestError> {
        let lease = &self.leadership.lease;
        let mut broadcasts = lease.broadcast.subscribe();
        let mut settled_heads = lease.settled.subscribe();
        let (sender, mut fetches) = mpsc::channel(1);
        let entry = StreamEntry {
            placement: None,
            reported_at: Instant::now(),
            fetches: sender,
        };
        lease.streams.0.lock().insert(self.node, entry);
        let mut sent_round: Option<(u64, Head)> = None;
        let mut sent_settled = None;
        broadcasts.mark_changed();
        loop {
            let report: HeadReport = timeout(REPLY_TIMEOUT, stream.receive_message()).await??;
            let round = sent_round.filter(|(_, head)| report.record.acknowledges_head(head));
            self.submit_report(&report, round.map(|(number, _)| number))
                .await;
            // Nodes wait for a settled placement before their first write to a group.
            let placement_change = async {
                let is_new = |settled: &Option<Head>| {
                    let [settled, sent] = [settled, &sent_settled]
                        .map(|head| head.map(|head| (head.epoch, head.placement)));
                    settled != sent
                };
                drop(settled_heads.wait_for(is_new).await);
            };
            let reply = tokio::select! {
                _ = broadcasts.changed() => None,
                () = placement_change => None,
                () = sleep(HEAD_INTERVAL) => None,
                reply = fetches.recv() => match reply {
                    None => return Ok(()),
                    reply => reply,
                },
            };
            sent_round = None;
            let action = if reply.is_some() {
                HeadAction::SendPlacement
            } else {
                let broadcast = broadcasts.borrow_and_update().clone();
                if let Broadcast::Round { number, head, .. } = &broadcast {
                    sent_round = Some((*number, *head.get_value()));
                }
                self.select_action(broadcast, &report)
            };
            sent_round = sent_round.filter(|_| matches!(action, HeadAction::StoreHead(..)));
            if matches!(action, HeadAction::StoreHead(_, Some(_))) {
                let node_count = lease.streams.0.lock().len() as u32;
                if node_count >= MIN_SPREAD_NODE_COUNT {
                    sleep(PLACEMENT_SPREAD_PER_NODE * rand::random_range(0..node_count)).await;
                }
            }
            sent_settled = *settled_heads.borrow();
            let request = HeadRequest {
                action,
                settled: sent_settled,
                has_lease: may_serve(self.replica),
            };
            timeout(REPLY_TIMEOUT, stream.send_message(&request)).await??;
            if let Some(reply) = reply {
                let _ = reply.send(timeout(REPLY_TIMEOUT, receive_placement(stream)).await??);
            }
        }
    }

    async fn submit_report(&mut self, report: &HeadReport, round_number: Option<u64>) {
        let (endpoint, lease) = (&self.replica.endpoint, &self.leadership.lease);
        if let Some(entry) = lease.streams.0.lock().get_mut(&self.node) {
            (entry.placement, entry.reported_at) = (report.placement, Instant::now());
        }
        if round_number.is_some() {
            self.placement_failure_count = 0;
        }
        let (head, promise) = (report.record.head.as_ref(), report.record.promise.as_ref());
        let report = VerifiedReport {
            node: self.node,
            disk_incarnation: report.disk_incarnation,
            promise: promise.and_then(|promise| self.promises.verify_statement(endpoint, promise)),
            head: head.and_then(|head| self.heads.verify_statement(endpoint, head)),
            round_number,
            idle_time: Duration::from_millis(report.idle_ms),
            received_at: Instant::now(),
        };
        lease.submit_report(report).await;
    }

    fn select_action(&mut self, broadcast: Broadcast, report: &HeadReport) -> HeadAction {
        match broadcast {
            Broadcast::Promise(epoch) if report.record.get_promise() < Some(*epoch.get_value()) => {
                self.promises.add_own_statement(&epoch);
                HeadAction::StorePromise(epoch)
            }
            Broadcast::Round {
                head, placement, ..
            } if report.record.accepts_head(head.get_value()) => {
                let mut update = None;
                if report.placement != Some(placement.get_digest()) {
                    if self.placement_failure_count > 1
                        && self.last_placement_time.elapsed() < PLACEMENT_RETRY_DELAY
                    {
                        return HeadAction::Report;
                    }
                    let base = Some(report).filter(|_| self.placement_failure_count == 0);
                    update = Some(placement.build_update(base));
                    self.placement_failure_count += 1;
                    self.last_placement_time = Instant::now();
                }
                self.heads.add_own_statement(&head);
                HeadAction::StoreHead(head, update)
            }
            _ => HeadAction::Report,
        }
    }
}

async fn receive_placement(stream: &mut Stream) -> Result<Vec<u8>, RequestError> {
    let mut encoding = Vec::new();
    while let Some(chunk) = stream
        .receive_bytes()
        .await?
        .filter(|chunk| !chunk.is_empty())
    {
        encoding.extend_from_slice(&chunk);
        if encoding.len() > MAX_PLACEMENT_SIZE {
            let reason = format!("the placement map exceeds {MAX_PLACEMENT_SIZE} bytes");
            return Err(build_unavailable(reason).into());
        }
    }
    Ok(encoding)
}
