//! Receives the cluster map and the leader's hints from one replica at a time.

use crate::{CatalogClient, replica_router::Route};
use coravel_protocol::catalog::{CatalogRequest, ClusterUpdate, NodeScope};
use coravel_protocol::status::ClusterHints;
use coravel_transport::Stream;
use coravel_types::{
    ClusterMap, FeatureLevel, FeatureRange, GroupId, GroupSet, Identity, MapDelta, MapVersion,
    UnsupportedLevel,
};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A replica sends an update every second. The first one can be a whole map.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(15);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// How often a process that has failed over tries its own replica again. Otherwise a rolling
/// restart would leave every process on one replica.
const HOME_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the streams that a peer causes by naming a version that does not exist.
const MIN_HEDGE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) type GroupLister = Box<dyn Fn() -> BTreeSet<GroupId> + Send + Sync>;
type WatchError = Box<dyn std::error::Error + Send + Sync>;

/// A stream of updates, and the first of them.
struct Subscription {
    stream: Stream,
    first_update: ClusterUpdate,
}

pub(crate) struct MapWatcher {
    catalog: CatalogClient,
    /// `None` asks for the whole map.
    list_stored_groups: Option<GroupLister>,
    map: watch::Sender<Arc<ClusterMap>>,
    hints: watch::Sender<Arc<ClusterHints>>,
    level_error: OnceLock<UnsupportedLevel>,
    overdue_version: Notify,
    last_update_time: Mutex<Instant>,
}

impl MapWatcher {
    pub fn new(catalog: CatalogClient, list_stored_groups: Option<GroupLister>) -> Self {
        Self {
            catalog,
            list_stored_groups,
            map: watch::Sender::default(),
            hints: watch::Sender::default(),
            level_error: OnceLock::new(),
            overdue_version: Notify::new(),
            last_update_time: Mutex::new(Instant::now()),
        }
    }

    pub fn subscribe_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    pub fn subscribe_hints(&self) -> watch::Receiver<Arc<ClusterHints>> {
        self.hints.subscribe()
    }

    pub fn get_level_error(&self) -> Option<UnsupportedLevel> {
        self.level_error.get().copied()
    }

    pub fn get_last_update_time(&self) -> Instant {
        *self.last_update_time.lock()
    }

    /// Hedges the stream on another replica. The call is not stored: repeat it while waiting.
    pub fn report_overdue_version(&self) {
        self.overdue_version.notify_waiters();
    }

    /// Never returns.
    pub async fn watch_catalog(self: Arc<Self>) {
        let mut route = Route::Home;
        loop {
            let Err(error) = self.watch_replicas(route).await;
            tracing::debug!(%error, "the cluster map stream ended");
            route = Route::Any;
            self.catalog.get_router().lock().rotate_preferred();
            sleep(RECONNECT_DELAY).await;
        }
    }

    /// A stream is closed only after its replacement has delivered an update, so neither a paused
    /// replica nor a slow transfer of a whole map interrupts the updates.
    async fn watch_replicas(&self, route: Route) -> Result<Infallible, WatchError> {
        let mut stream = self.open_stream(route).await?;
        let mut next_hedge_time = Instant::now();
        loop {
            let peer = stream.get_peer();
            let replacement = tokio::select! {
                Err(error) = self.apply_updates(&mut stream) => return Err(error),
                replacement = self.open_replacement(peer, next_hedge_time) => replacement,
            };
            self.apply_update(replacement.first_update)?;
            stream = replacement.stream;
            next_hedge_time = Instant::now() + MIN_HEDGE_INTERVAL;
        }
    }

    async fn open_stream(&self, route: Route) -> Result<Stream, WatchError> {
        let request = self.build_request();
        Ok(self.catalog.send_idempotent::<()>(route, &request).await?.1)
    }

    fn build_request(&self) -> CatalogRequest {
        let map = self.map.borrow();
        let version = (map.version != MapVersion::default()).then_some(map.version);
        let node_scope = self.list_stored_groups.as_ref().map(|list_groups| {
            let (stored, mut groups) = (list_groups(), GroupSet::default());
            let is_complete = stored
                .iter()
                .all(|&group| map.get_assignments(group).is_some());
            groups.extend(stored);
            groups.extend(map.node_groups.iter().flatten().map(|(&group, _)| group));
            NodeScope {
                groups,
                known_version: version.filter(|_| map.is_node_map() && is_complete),
            }
        });
        CatalogRequest::WatchCluster {
            known_version: version.filter(|_| !map.is_node_map()),
            node_scope,
            feature_levels: Some(FeatureRange::SERVED),
        }
    }

    async fn open_subscription(&self, route: Route) -> Result<Subscription, WatchError> {
        let mut stream = self.open_stream(route).await?;
        let first_update = timeout(UPDATE_TIMEOUT, stream.receive_message()).await??;
        Ok(Subscription {
            stream,
            first_update,
        })
    }

    /// Subscribes to another replica than `peer` once a version is overdue, and to the home
    /// replica once `HOME_RETRY_INTERVAL` has passed.
    async fn open_replacement(&self, peer: Identity, next_hedge_time: Instant) -> Subscription {
        let mut home_retry_time = Instant::now() + HOME_RETRY_INTERVAL;
        loop {
            let overdue_version = async {
                sleep_until(next_hedge_time).await;
                self.overdue_version.notified().await;
            };
            let route = tokio::select! {
                () = overdue_version => match peer {
                    Identity::Catalog(host) => Route::Except(host),
                    _ => unreachable!("{peer} has answered as a catalog replica"),
                },
                () = sleep_until(home_retry_time) => {
                    home_retry_time = Instant::now() + HOME_RETRY_INTERVAL;
                    if self.catalog.get_router().lock().is_using_home(peer) {
                        continue;
                    }
                    Route::Home
                }
            };
            let mut maps = self.subscribe_map();
            tokio::select! {
                biased;
                // The replacement's deltas would start at an outdated version.
                _ = maps.changed() => {}
                result = self.open_subscription(route) => match result {
                    Ok(subscription) => return subscription,
                    Err(error) => tracing::debug!(%error, "cannot replace the cluster map stream"),
                },
            }
        }
    }

    async fn apply_updates(&self, stream: &mut Stream) -> Result<Infallible, WatchError> {
        loop {
            self.apply_update(timeout(UPDATE_TIMEOUT, stream.receive_message()).await??)?;
        }
    }

    fn apply_update(&self, update: ClusterUpdate) -> Result<(), WatchError> {
        self.adopt_incarnation(&update)?;
        match update {
            ClusterUpdate::Map(map, _) => {
                self.check_level(map.membership.feature_level)?;
                self.publish_map(*map);
            }
            ClusterUpdate::Delta(delta) => self.apply_delta(*delta, false)?,
            ClusterUpdate::NodeDelta(delta) => self.apply_delta(*delta, true)?,
            ClusterUpdate::Hints(hints) => drop(self.hints.send_replace(Arc::new(hints))),
        }
        *self.last_update_time.lock() = Instant::now();
        Ok(())
    }

    /// Fails if `update` is from a superseded incarnation. That of the current map can become one,
    /// because gateways on one machine share their record.
    fn adopt_incarnation(&self, update: &ClusterUpdate) -> Result<(), String> {
        let (incarnation, ancestors) = match update {
            ClusterUpdate::Map(map, ancestors) => (map.version.incarnation, ancestors.clone()),
            _ => (self.map.borrow().version.incarnation, None),
        };
        let endpoint = self.catalog.get_endpoint();
        endpoint
            .adopt_incarnation(incarnation, &ancestors.unwrap_or_default())
            .then_some(())
            .ok_or_else(|| format!("a restore has superseded catalog incarnation {incarnation}"))
    }

    /// A process serves nothing without a current map, so it never acts at an unsupported level.
    fn check_level(&self, level: FeatureLevel) -> Result<(), UnsupportedLevel> {
        let result = FeatureRange::SERVED.check_level(level);
        result.map_err(|error| *self.level_error.get_or_init(|| error))
    }

    fn publish_map(&self, map: ClusterMap) {
        let version = self.map.borrow().version;
        // A node map of the same version can have more groups.
        if !version.includes_version(map.version) || (version == map.version && map.is_node_map()) {
            self.apply_membership(&map);
            self.map.send_replace(Arc::new(map));
        }
    }

    /// Copies the map, which can be megabytes, only if another task holds it.
    fn apply_delta(&self, delta: MapDelta, is_node_delta: bool) -> Result<(), WatchError> {
        delta
            .get_feature_level()
            .map_or(Ok(()), |level| self.check_level(level))?;
        // A replica that lags behind this process sends deltas that it already has.
        if self.map.borrow().version.includes_version(delta.version) {
            return Ok(());
        }
        if self.map.borrow().is_node_map() != is_node_delta {
            return Err("the delta is for the other form of the cluster map".into());
        }
        let mut result = Ok(());
        self.map.send_if_modified(|map| {
            result = Arc::make_mut(map).apply_delta(delta);
            self.apply_membership(map);
            result.is_ok()
        });
        Ok(result?)
    }

    fn apply_membership(&self, map: &ClusterMap) {
        self.catalog
            .get_endpoint()
            .apply_map_revocations(&map.membership);
        let mut router = self.catalog.get_router().lock();
        router.add_addresses(&map.membership.catalog_addresses);
        router.node_count = map.nodes.len();
    }
}
