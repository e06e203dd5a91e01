//! Pushes the cluster map and the leader's hints to watchers. An update of the whole map is encoded
//! once, and one of a node map for each node.

use super::{
    admission::RequestPermits,
    leadership::get_leadership,
    reads::{check_started, prepare_read, wait_for_commits},
    reply::send_reply,
};
use crate::error::RequestError;
use crate::internal::PeerRequest;
use crate::lease::may_serve;
use crate::replica::Replica;
use bytes::Bytes;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_state::{StateError, StateMachine};
use coravel_protocol::catalog::{ClusterUpdate, IncarnationFence, NodeScope};
use coravel_protocol::status::ClusterHints;
use coravel_runtime::Priority;
use coravel_transport::Stream;
use coravel_types::tagged::encode_value;
use coravel_types::{CatalogHostId, ChangedKeys, ClusterMap, Identity, MapVersion, NodeMapFilter};
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const MAX_DELTA_COUNT: usize = 1024;
const MAX_HISTORY_BYTES: usize = 16 << 20;
/// Watchers expect an update every second.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(900);
/// After an update, the next waits this long per watcher. That bounds the CPU spent on sending
/// when changes come in bursts, and delays no change that comes alone.
const PAUSE_PER_WATCHER: Duration = Duration::from_micros(100);
/// Until the groups are placed, all nodes register at once and no request waits for the map.
const FIRST_START_PAUSE_FACTOR: u32 = 20;
/// A node receives changed hints at most once in this time per node of the cluster. Gateways, whose
/// reads avoid the hinted nodes, receive them at once.
const HINT_PAUSE_PER_NODE: Duration = Duration::from_micros(500);
/// An estimate for the encoding of one node's record.
const RECORD_SIZE: usize = 1536;
/// While the node's party has no memory for an update.
const QUOTA_RETRY_DELAY: Duration = Duration::from_millis(100);
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

struct PublishedMap {
    map: Arc<ClusterMap>,
    ancestors: IncarnationFence,
    encoding: OnceLock<Bytes>,
    /// Consecutive deltas that end at `map`, each with its base version.
    deltas: VecDeque<(MapVersion, Bytes, Arc<ChangedKeys>)>,
}

impl PublishedMap {
    fn new(map: Arc<ClusterMap>, state: &StateMachine) -> Result<Arc<Self>, StateError> {
        Ok(Arc::new(Self {
            map,
            ancestors: Some(state.read_lineage()?.list_incarnations()),
            encoding: OnceLock::new(),
            deltas: VecDeque::new(),
        }))
    }

    fn advance_to(&self, map: Arc<ClusterMap>) -> Arc<Self> {
        let delta = self.map.compute_delta(&map);
        let keys = Arc::new(ChangedKeys::from_delta(&delta, &self.map, &map));
        let encoding = encode_value(&ClusterUpdate::Delta(Box::new(delta)));
        let mut deltas = self.deltas.clone();
        deltas.push_back((self.map.version, encoding.into(), keys));
        let mut size_bytes: usize = deltas.iter().map(|(_, delta, _)| delta.len()).sum();
        while (deltas.len() > MAX_DELTA_COUNT || size_bytes > MAX_HISTORY_BYTES)
            && let Some((_, delta, _)) = deltas.pop_front()
        {
            size_bytes -= delta.len();
        }
        Arc::new(Self {
            map,
            ancestors: self.ancestors.clone(),
            encoding: OnceLock::new(),
            deltas,
        })
    }

    /// Returns the updates that bring a watcher from `known_version` to this map.
    fn list_updates(&self, known_version: Option<MapVersion>) -> Vec<Bytes> {
        if known_version == Some(self.map.version) {
            return Vec::new();
        }
        if let Some(start) = self.find_delta(known_version) {
            return self
                .deltas
                .range(start..)
                .map(|(_, delta, _)| delta.clone())
                .collect();
        }
        let encode_map = || {
            encode_value(&ClusterUpdate::Map(
                Box::new(ClusterMap::clone(&self.map)),
                self.ancestors.clone(),
            ))
            .into()
        };
        vec![self.encoding.get_or_init(encode_map).clone()]
    }

    fn find_delta(&self, base_version: Option<MapVersion>) -> Option<usize> {
        self.deltas
            .iter()
            .rposition(|(base, ..)| Some(*base) == base_version)
    }

    /// Returns the update that brings a node map from `known_version` to this version.
    fn build_node_update(
        &self,
        filter: &mut NodeMapFilter,
        known_version: Option<MapVersion>,
    ) -> Option<Bytes> {
        if known_version == Some(self.map.version) {
            return None;
        }
        let update = match self.find_delta(known_version) {
            Some(start) => {
                let changes = self.deltas.range(start..).map(|(.., keys)| &**keys);
                ClusterUpdate::NodeDelta(Box::new(filter.build_delta(changes, &self.map)))
            }
            None => {
                let map = Box::new(filter.build_map(&self.map));
                ClusterUpdate::Map(map, self.ancestors.clone())
            }
        };
        Some(encode_value(&update).into())
    }
}

/// What one stream has sent.
struct Watcher {
    known_version: Option<MapVersion>,
    /// `None` while the stream carries the whole map.
    filter: Option<NodeMapFilter>,
}

impl Watcher {
    fn new(
        caller: Identity,
        known_version: Option<MapVersion>,
        node_scope: Option<NodeScope>,
    ) -> Self {
        match (caller, node_scope) {
            (Identity::Node(node), Some(scope)) => Self {
                known_version: scope.known_version,
                filter: Some(NodeMapFilter::new(node, scope.groups.to_bounded())),
            },
            _ => Self {
                known_version,
                filter: None,
            },
        }
    }

    /// Returns the updates to `published`, and counts them as sent. A node's update belongs to this
    /// stream alone, so its party is charged (I17). Returns `None` if that exceeds its share.
    fn advance_to(
        &mut self,
        published: &PublishedMap,
        permits: &mut RequestPermits,
    ) -> Option<(Vec<Bytes>, usize)> {
        let result = match self.filter.clone() {
            None => (published.list_updates(self.known_version), 0),
            Some(mut filter) => {
                // A whole node map is charged before it is built, so that a refusal costs no CPU.
                let is_whole = self.known_version != Some(published.map.version)
                    && published.find_delta(self.known_version).is_none();
                let estimate = usize::from(is_whole) * RECORD_SIZE * published.map.nodes.len();
                if estimate > 0 {
                    permits.add_memory(estimate).ok()?;
                    permits.subtract_memory(estimate);
                }
                let update = published.build_node_update(&mut filter, self.known_version);
                let size = update.as_ref().map_or(0, Bytes::len);
                if size > 0 {
                    permits.add_memory(size).ok()?;
                }
                self.filter = Some(filter);
                (Vec::from_iter(update), size)
            }
        };
        self.known_version = Some(published.map.version);
        Some(result)
    }
}

pub struct ClusterFeed {
    map: watch::Sender<Arc<PublishedMap>>,
    /// An encoded `ClusterUpdate::Hints`.
    hints: watch::Sender<Bytes>,
    pub(super) issuer_streams: super::issuers::IssuerStreams,
}

impl ClusterFeed {
    pub fn new(state: &StateMachine) -> Result<Self, StateError> {
        Ok(Self {
            map: watch::Sender::new(PublishedMap::new(state.get_map(), state)?),
            hints: watch::Sender::new(encode_hints(ClusterHints::default())),
            issuer_streams: Default::default(),
        })
    }

    pub fn publish_hints(&self, hints: ClusterHints) -> bool {
        self.publish_encoded_hints(encode_hints(hints))
    }

    fn publish_encoded_hints(&self, encoding: Bytes) -> bool {
        self.hints
            .send_if_modified(|current| std::mem::replace(current, encoding.clone()) != encoding)
    }

    pub fn get_publication_pause(&self) -> Duration {
        PAUSE_PER_WATCHER * self.map.receiver_count() as u32
    }
}

fn encode_hints(hints: ClusterHints) -> Bytes {
    encode_value(&ClusterUpdate::Hints(hints)).into()
}

pub fn apply_map(replica: &Replica, map: &ClusterMap) {
    replica
        .dialer
        .update_addresses(&map.membership.catalog_addresses);
    replica
        .endpoint
        .set_revocations(map.membership.revocations.clone());
}

/// Publishes each new map of the state machine.
pub async fn watch_map(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let mut applied = replica.applied.clone();
    let mut published = replica.feed.map.borrow().clone();
    loop {
        let map = replica.state.get_map();
        if map.version != published.map.version {
            if map.membership != published.map.membership {
                apply_map(&replica, &map);
            }
            let has_groups = !map.groups.is_empty();
            published = if map.version.incarnation == published.map.version.incarnation {
                published.advance_to(map)
            } else {
                PublishedMap::new(map, &replica.state)?
            };
            replica.feed.map.send_replace(published.clone());
            if let Some(leadership) = &*replica.leadership.borrow() {
                leadership.lease.handle_map_change();
            }
            let factor = if has_groups {
                1
            } else {
                FIRST_START_PAUSE_FACTOR
            };
            sleep(replica.feed.get_publication_pause() * factor).await;
        } else if applied.changed().await.is_err() {
            return std::future::pending().await; // `follow_raft_state` reports the cause.
        }
    }
}

/// Nodes and gateways leave their incarnation for that of the map, so it must have a lease. An
/// administrator needs the map to recover a catalog without one.
fn needs_lease(stream: &Stream) -> bool {
    stream.get_peer() != Identity::Admin
}

/// The stream ends once the replica is not current, so that the watcher moves to another.
pub async fn serve_watch(
    replica: &Replica,
    stream: &mut Stream,
    known_version: Option<MapVersion>,
    node_scope: Option<NodeScope>,
    permits: &mut RequestPermits,
) -> Result<(), RequestError> {
    if needs_lease(stream) {
        prepare_read(replica).await?;
    } else {
        wait_for_commits(replica).await?;
        check_started(replica)?;
    }
    replica.map_confirmation.confirm_map(replica).await?;
    let min_version = replica.state.get_map().version;
    let mut maps = replica.feed.map.subscribe();
    let is_current = maps.wait_for(|published| published.map.version.includes_version(min_version));
    drop(timeout(SEND_TIMEOUT, is_current).await?);
    send_reply(stream, ()).await?;
    replica.metrics.map_watchers.inc();
    let watcher = Watcher::new(stream.get_peer(), known_version, node_scope);
    let result = push_updates(replica, stream, maps, watcher, permits).await;
    replica.metrics.map_watchers.dec();
    result
}

async fn push_updates(
    replica: &Replica,
    stream: &mut Stream,
    mut maps: watch::Receiver<Arc<PublishedMap>>,
    mut watcher: Watcher,
    permits: &mut RequestPermits,
) -> Result<(), RequestError> {
    let mut hints = replica.feed.hints.subscribe();
    let (mut are_hints_due, mut next_hint_time) = (true, Instant::now());
    loop {
        let published = maps.borrow_and_update().clone();
        let result = watcher.advance_to(&published, permits);
        let node_count = published.map.nodes.len() as u32;
        drop(published);
        let Some((mut updates, charged_size)) = result else {
            match timeout(QUOTA_RETRY_DELAY, stream.wait_until_closed()).await {
                Ok(()) => return Ok(()),
                Err(_) => continue,
            }
        };
        if are_hints_due {
            updates.push(hints.borrow_and_update().clone());
            if watcher.filter.is_some() {
                next_hint_time = Instant::now() + HINT_PAUSE_PER_NODE * node_count;
            }
        }
        for update in updates {
            timeout(SEND_TIMEOUT, stream.send_bytes(&update)).await??;
        }
        permits.subtract_memory(charged_size);
        let hint_change = async {
            // A clone, so that the change stays unseen if a new map ends this wait.
            drop(hints.clone().changed().await);
            if Instant::now() < next_hint_time {
                sleep_until(next_hint_time).await;
            }
        };
        are_hints_due = tokio::select! {
            _ = maps.changed() => false,
            () = hint_change => true,
            () = sleep(KEEPALIVE_INTERVAL) => true,
            // A stopped issuer must not delay a finalization.
            () = stream.wait_until_closed() => return Ok(()),
        };
        if watcher.filter.is_some() {
            // Each lookup of a gateway waits for its map, so gateways go before the many nodes.
            tokio::task::yield_now().await;
        }
        if !replica.health.current.is_set() || (needs_lease(stream) && !may_serve(replica)) {
            return Ok(());
        }
    }
}

/// Sends the leader's hints to another replica.
pub async fn serve_hints(replica: &Replica, stream: &mut Stream) -> Result<(), RequestError> {
    let leadership = get_leadership(replica)?;
    send_reply(stream, ()).await?;
    let mut hints = replica.feed.hints.subscribe();
    loop {
        let encoding = hints.borrow_and_update().clone();
        timeout(SEND_TIMEOUT, stream.send_bytes(&encoding)).await??;
        tokio::select! {
            _ = hints.changed() => {}
            () = stream.wait_until_closed() => return Ok(()),
            () = leadership.ended.cancelled() => return Ok(()),
        }
    }
}

/// Republishes the hints of `leader` until its stream ends.
pub async fn relay_hints(replica: &Replica, leader: CatalogHostId) -> Result<(), RequestError> {
    let request = replica.wrap_request(PeerRequest::WatchHints);
    let ((), mut stream) = replica
        .dialer
        .call_host(leader, Priority::Foreground, &request)
        .await?;
    while let Some(encoding) = stream.receive_bytes().await? {
        replica
            .feed
            .publish_encoded_hints(Bytes::copy_from_slice(&encoding));
    }
    Ok(())
}
