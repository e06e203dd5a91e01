//! A process's copy of the cluster map, and the verification of its signed claims.

use crate::revocations::return_lost_revocations;
use crate::{CatalogClient, replica_router::Route};
use coravel_pki::{PkiError, list_public_keys};
use coravel_protocol::catalog::ClusterUpdate;
use coravel_protocol::status::ClusterHints;
use coravel_runtime::Priority;
use coravel_transport::Endpoint;
use coravel_types::{
    ClusterMap, DeltaMismatch, FeatureLevel, FeatureRange, Identity, MapDelta, MapVersion,
    MaskPublicKey, NodeId, NodeRecord, OperatorId, PublicKey, Slot, UnsupportedLevel,
};
use parking_lot::RwLock;
use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const VERSION_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica sends an update every second. The first one can be a whole map.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(15);
const POSITION_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// How often a process that has failed over tries its own replica again. Otherwise a rolling
/// restart would leave every process on one replica.
const HOME_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// A node whose slot and mask key are bound to it by signatures that lead to the root key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertifiedNode {
    pub id: NodeId,
    pub slot: Slot,
    pub mask_public_key: MaskPublicKey,
}

#[derive(Debug, thiserror::Error)]
pub enum CertificationError {
    #[error("node {0} is not in the cluster map")]
    UnknownNode(NodeId),
    #[error("node {0} is revoked")]
    Revoked(NodeId),
    #[error("operator {0} has no slot grant")]
    NoGrant(OperatorId),
    #[error("the map's certificate for node {expected} is that of node {actual}")]
    WrongCertificate { expected: NodeId, actual: NodeId },
    #[error("node {node} is certified for slot {actual}, not slot {expected}")]
    WrongSlot {
        node: NodeId,
        expected: Slot,
        actual: Slot,
    },
    #[error(transparent)]
    Signature(#[from] PkiError),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StaleMap {
    #[error(
        "the cluster map is at {current:?}, and {expected:?} did not arrive in {VERSION_TIMEOUT:?}"
    )]
    Timeout {
        current: MapVersion,
        expected: MapVersion,
    },
    #[error(transparent)]
    Unsupported(UnsupportedLevel),
}

/// Follows the cluster map until the last clone is dropped. The map starts empty.
#[derive(Clone)]
pub struct ClusterView(Arc<ViewState>);

struct ViewState {
    catalog: CatalogClient,
    map: watch::Receiver<Arc<ClusterMap>>,
    hints: watch::Receiver<Arc<ClusterHints>>,
    level_error: Arc<OnceLock<UnsupportedLevel>>,
    /// Never changes for an operator, whatever later maps claim.
    slots: RwLock<HashMap<OperatorId, Slot>>,
    node_keys: RwLock<HashMap<NodeId, Arc<NodeKeys>>>,
    _watcher: AbortOnDropHandle<()>,
}

/// The verified keys of the certificate chain in `record`.
struct NodeKeys {
    record: Arc<NodeRecord>,
    mask_key: MaskPublicKey,
    chain_keys: Vec<PublicKey>,
}

impl ClusterView {
    pub fn start(catalog: CatalogClient) -> Self {
        let (map_sender, map) = watch::channel(Arc::default());
        let (hints_sender, hints) = watch::channel(Arc::default());
        let level_error = Arc::<OnceLock<_>>::default();
        let watcher = MapWatcher {
            level_error: level_error.clone(),
            catalog: catalog.clone(),
            map: map_sender,
            hints: hints_sender,
        };
        let executors = catalog.get_endpoint().get_executors();
        let revocations = return_lost_revocations(catalog.clone(), map.clone());
        let positions = report_positions(catalog.clone(), map.clone());
        let watcher = executors.spawn(Priority::Foreground, async {
            tokio::join!(watcher.follow_catalog(), revocations, positions);
        });
        Self(Arc::new(ViewState {
            catalog,
            map,
            hints,
            level_error,
            slots: RwLock::default(),
            node_keys: RwLock::default(),
            _watcher: AbortOnDropHandle::new(watcher),
        }))
    }

    pub fn get_catalog(&self) -> &CatalogClient {
        &self.0.catalog
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        self.0.catalog.get_endpoint()
    }

    /// Do not keep the result across a long wait: a change meanwhile has to copy the map.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.0.map.borrow().clone()
    }

    pub fn get_hints(&self) -> Arc<ClusterHints> {
        self.0.hints.borrow().clone()
    }

    /// Returns a receiver for which the current map counts as seen.
    pub fn subscribe_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        let mut receiver = self.0.map.clone();
        receiver.mark_unchanged();
        receiver
    }

    /// Returns a map that includes `expected`.
    pub async fn wait_for_version(
        &self,
        expected: MapVersion,
    ) -> Result<Arc<ClusterMap>, StaleMap> {
        let map = self.get_map();
        if map.version.includes_version(expected) {
            return Ok(map);
        }
        let mut receiver = self.subscribe_map();
        let arrival = receiver.wait_for(|map| map.version.includes_version(expected));
        match timeout(VERSION_TIMEOUT, arrival).await {
            Ok(Ok(map)) => Ok(map.clone()),
            _ if let Some(&error) = self.0.level_error.get() => Err(StaleMap::Unsupported(error)),
            _ => Err(StaleMap::Timeout {
                current: self.get_map().version,
                expected,
            }),
        }
    }

    pub fn get_certified_slot(&self, operator: OperatorId) -> Result<Slot, CertificationError> {
        if let Some(slot) = self.0.slots.read().get(&operator) {
            return Ok(*slot);
        }
        let map = self.get_map();
        let grant = (map
            .get_grant(operator)
            .filter(|grant| grant.operator == operator))
        .ok_or(CertificationError::NoGrant(operator))?;
        self.get_endpoint()
            .get_credentials()
            .get_trust_anchor()
            .verify_slot_grant(grant)?;
        // A node's store checks its own slot, and stops the node if that has changed.
        let endpoint = self.get_endpoint();
        let is_own =
            matches!(endpoint.get_identity(), Identity::Node(it) if it.operator == operator);
        let first_grant = endpoint.find_slot_grant(operator).filter(|_| !is_own);
        let slot = first_grant.map_or(grant.slot, |first| first.slot);
        Ok(*self.0.slots.write().entry(operator).or_insert(slot))
    }

    pub fn get_certified_node(&self, id: NodeId) -> Result<CertifiedNode, CertificationError> {
        let map = self.get_map();
        let record = map
            .nodes
            .get(&id)
            .ok_or(CertificationError::UnknownNode(id))?;
        let keys = self.verify_keys(id, record)?;
        if (self.get_endpoint()).is_revoked(Identity::Node(id), &keys.chain_keys) {
            return Err(CertificationError::Revoked(id));
        }
        Ok(CertifiedNode {
            id,
            slot: self.get_certified_slot(id.operator)?,
            mask_public_key: keys.mask_key,
        })
    }

    fn verify_keys(
        &self,
        id: NodeId,
        record: &Arc<NodeRecord>,
    ) -> Result<Arc<NodeKeys>, CertificationError> {
        if let Some(keys) = self.0.node_keys.read().get(&id)
            && Arc::ptr_eq(&keys.record, record)
        {
            return Ok(keys.clone());
        }
        let credentials = self.get_endpoint().get_credentials();
        let chain = &record.registration.certificate_chain;
        let (actual, mask_key) = credentials.get_trust_anchor().verify_node_chain(chain)?;
        if actual != id {
            return Err(CertificationError::WrongCertificate {
                expected: id,
                actual,
            });
        }
        let keys = Arc::new(NodeKeys {
            record: record.clone(),
            mask_key,
            chain_keys: list_public_keys(chain)?,
        });
        self.0.node_keys.write().insert(id, keys.clone());
        Ok(keys)
    }
}

/// Reveals the loss of the catalog's last second of writes, which no node has listed. Never returns.
async fn report_positions(catalog: CatalogClient, maps: watch::Receiver<Arc<ClusterMap>>) {
    loop {
        sleep(POSITION_REPORT_INTERVAL).await;
        let level = maps.borrow().membership.feature_level;
        // A command-line tool has a gateway's identity, but not its record.
        let is_complete =
            level >= FeatureLevel::STRICT_RESTORE && catalog.get_acknowledgements().has_record();
        if level >= FeatureLevel::STRICT_ORDERING
            && let Err(error) = catalog.report_positions(is_complete).await
        {
            tracing::debug!(%error, "cannot report the last acknowledged mutations");
        }
    }
}

struct MapWatcher {
    level_error: Arc<OnceLock<UnsupportedLevel>>,
    catalog: CatalogClient,
    map: watch::Sender<Arc<ClusterMap>>,
    hints: watch::Sender<Arc<ClusterHints>>,
}

impl MapWatcher {
    async fn follow_catalog(self) {
        let mut route = Route::Home;
        loop {
            let Err(error) = self.follow_replica(route).await else {
                route = Route::Home;
                continue;
            };
            tracing::debug!(%error, "the cluster map stream ended");
            route = Route::Any;
            self.catalog.get_router().lock().rotate_preferred();
            sleep(RECONNECT_DELAY).await;
        }
    }

    /// Succeeds when it is time to return to the home replica.
    async fn follow_replica(
        &self,
        route: Route,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let version = self.map.borrow().version;
        let known_version = (version != MapVersion::default()).then_some(version);
        let mut stream = self.catalog.open_watch_stream(route, known_version).await?;
        let retry_time = Instant::now() + HOME_RETRY_INTERVAL;
        loop {
            let update = timeout(UPDATE_TIMEOUT, stream.receive_message()).await??;
            self.adopt_incarnation(&update)?;
            match update {
                ClusterUpdate::Map(map, _) => {
                    self.check_level(map.membership.feature_level)?;
                    self.publish_map(*map);
                }
                ClusterUpdate::Delta(delta) => {
                    (delta.get_feature_level()).map_or(Ok(()), |it| self.check_level(it))?;
                    self.apply_delta(*delta)?;
                }
                ClusterUpdate::Hints(hints) => drop(self.hints.send_replace(Arc::new(hints))),
            }
            let router = self.catalog.get_router();
            if Instant::now() >= retry_time && !router.lock().is_using_home(stream.get_peer()) {
                return Ok(());
            }
        }
    }

    /// Fails if `update` is from a superseded incarnation. That of the current map can become one,
    /// because gateways on one machine share their record.
    fn adopt_incarnation(&self, update: &ClusterUpdate) -> Result<(), String> {
        let (incarnation, ancestors) = match update {
            ClusterUpdate::Map(map, ancestors) => (map.version.incarnation, ancestors.clone()),
            _ => (self.map.borrow().version.incarnation, None),
        };
        let endpoint = self.catalog.get_endpoint();
        (endpoint.adopt_incarnation(incarnation, &ancestors.unwrap_or_default()))
            .then_some(())
            .ok_or_else(|| format!("a restore has superseded catalog incarnation {incarnation}"))
    }

    /// A process serves nothing without a current map, so it never acts at an unsupported level.
    fn check_level(&self, level: FeatureLevel) -> Result<(), UnsupportedLevel> {
        let result = FeatureRange::SUPPORTED.check_level(level);
        result.map_err(|error| *self.level_error.get_or_init(|| error))
    }

    fn publish_map(&self, map: ClusterMap) {
        if !self.map.borrow().version.includes_version(map.version) {
            self.apply_membership(&map);
            self.map.send_replace(Arc::new(map));
        }
    }

    /// Copies the map, which can be megabytes, only if another task holds it.
    fn apply_delta(&self, delta: MapDelta) -> Result<(), DeltaMismatch> {
        // A replica that lags behind this process sends deltas that it already has.
        if self.map.borrow().version.includes_version(delta.version) {
            return Ok(());
        }
        let mut result = Ok(());
        self.map.send_if_modified(|map| {
            result = Arc::make_mut(map).apply_delta(delta);
            self.apply_membership(map);
            result.is_ok()
        });
        result
    }

    fn apply_membership(&self, map: &ClusterMap) {
        (self.catalog.get_endpoint()).apply_map_revocations(&map.membership);
        self.catalog
            .get_router()
            .lock()
            .add_addresses(&map.membership.catalog_addresses);
    }
}
