//! A process's copy of the cluster map, and the verification of its signed claims.

use crate::CatalogClient;
use crate::map_watcher::{GroupLister, MapWatcher};
use crate::revocations::return_lost_revocations;
use coravel_pki::{PkiError, list_public_keys};
use coravel_protocol::status::ClusterHints;
use coravel_runtime::{Priority, run_with_timeout};
use coravel_transport::Endpoint;
use coravel_types::{
    ClusterMap, GroupId, Identity, MapVersion, MaskPublicKey, NodeId, NodeRecord, OperatorId,
    PublicKey, Slot, UnsupportedLevel,
};
use parking_lot::RwLock;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const VERSION_TIMEOUT: Duration = Duration::from_secs(3);
const POSITION_REPORT_INTERVAL: Duration = Duration::from_secs(1);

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
    watcher: Arc<MapWatcher>,
    /// Never changes for an operator, whatever later maps claim.
    slots: RwLock<HashMap<OperatorId, Slot>>,
    node_keys: RwLock<HashMap<NodeId, Arc<NodeKeys>>>,
    _task: AbortOnDropHandle<()>,
}

/// The verified keys of the certificate chain in `record`.
struct NodeKeys {
    record: Arc<NodeRecord>,
    mask_key: MaskPublicKey,
    chain_keys: Vec<PublicKey>,
}

impl ClusterView {
    pub fn start(catalog: CatalogClient) -> Self {
        Self::start_watcher(catalog, None)
    }

    /// Follows only a node's part of the map, if the catalog's feature level has node maps.
    pub fn start_for_node(
        catalog: CatalogClient,
        list_stored_groups: impl Fn() -> BTreeSet<GroupId> + Send + Sync + 'static,
    ) -> Self {
        Self::start_watcher(catalog, Some(Box::new(list_stored_groups)))
    }

    fn start_watcher(catalog: CatalogClient, list_stored_groups: Option<GroupLister>) -> Self {
        let watcher = Arc::new(MapWatcher::new(catalog.clone(), list_stored_groups));
        let (map, hints) = (watcher.subscribe_map(), watcher.subscribe_hints());
        let executors = catalog.get_endpoint().get_executors();
        let revocations = return_lost_revocations(catalog.clone(), map.clone());
        let positions = report_positions(catalog.clone(), map.clone());
        let updates = watcher.clone().watch_catalog();
        let task = executors.spawn(Priority::Foreground, async {
            tokio::join!(updates, revocations, positions);
        });
        Self(Arc::new(ViewState {
            catalog,
            map,
            hints,
            watcher,
            slots: RwLock::default(),
            node_keys: RwLock::default(),
            _task: AbortOnDropHandle::new(task),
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

    /// Returns when a replica last sent an update, or else when the view started.
    pub fn get_last_update_time(&self) -> Instant {
        self.0.watcher.get_last_update_time()
    }

    /// Returns a receiver for which the current map counts as seen.
    pub fn subscribe_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        let mut receiver = self.0.map.clone();
        receiver.mark_unchanged();
        receiver
    }

    /// Returns the error once the catalog has sent a map of an unsupported feature level.
    pub fn get_level_error(&self) -> Option<coravel_types::UnsupportedLevel> {
        self.0.watcher.get_level_error()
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
        let hedge_delay = self.0.catalog.get_retry_policy().version_hedge_delay;
        let arrival = async {
            loop {
                let arrival = receiver.wait_for(|map| map.version.includes_version(expected));
                match timeout(hedge_delay, arrival).await {
                    Ok(result) => return result.map(|map| map.clone()),
                    Err(_) => self.0.watcher.report_overdue_version(),
                }
            }
        };
        match run_with_timeout(VERSION_TIMEOUT, arrival).await {
            Some(Ok(map)) => Ok(map),
            _ if let Some(error) = self.0.watcher.get_level_error() => {
                Err(StaleMap::Unsupported(error))
            }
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
        let grant = map
            .get_grant(operator)
            .filter(|grant| grant.operator == operator)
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
        if self
            .get_endpoint()
            .is_revoked(Identity::Node(id), &keys.chain_keys)
        {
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
    if catalog.is_node() {
        return std::future::pending().await;
    }
    loop {
        sleep(POSITION_REPORT_INTERVAL).await;
        let has_map = maps.borrow().version != MapVersion::default();
        // A command-line tool has a gateway's identity, but not its record.
        let is_complete = catalog.get_acknowledgements().has_record();
        if has_map && let Err(error) = catalog.report_positions(is_complete).await {
            tracing::debug!(%error, "cannot report the last acknowledged mutations");
        }
    }
}
