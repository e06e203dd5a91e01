//! The client's shared state and its lifecycle.

use crate::admission::Admission;
use crate::audit::{
    Auditor, DECODE_FAILURE_QUEUE_SIZE, DecodeFailure, SUSPICION_QUEUE_SIZE, SuspectProjection,
};
use crate::cache::StripeCache;
use crate::health::NodeMonitor;
use crate::lease::LeaseManager;
use crate::lookup_limiter::LookupLimiter;
use crate::metrics::ClientMetrics;
use crate::objects::{ManifestCache, create_manifest_cache};
use crate::read::{HedgeBudget, RecentSources};
use crate::setting_cache::SettingCache;
use crate::{ClientConfig, ClientError, Result};
use arc_swap::ArcSwap;
use bytes::Bytes;
use coravel_names::{Lister, Translator};
use coravel_rpc::{CatalogClient, ClusterView, NodeClient};
use coravel_runtime::Priority;
use coravel_segment::{Keyring, SealError, open_document, seal_document};
use coravel_service::ServiceContext;
use coravel_transport::Endpoint;
use coravel_types::{HospitalId, Identity, MapVersion};
use futures::future::Either;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, path::PathBuf};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const STRAGGLER_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// One hospital's access to a cluster. Clones share all state.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub config: ClientConfig,
    pub hospital: HospitalId,
    pub monitor: NodeMonitor,
    pub leases: Arc<LeaseManager>,
    pub manifests: ManifestCache,
    pub settings: SettingCache,
    pub cache: OnceLock<Arc<StripeCache>>,
    pub lookup_limiter: LookupLimiter,
    pub recent_sources: parking_lot::Mutex<RecentSources>,
    pub hedge_budget: parking_lot::Mutex<HedgeBudget>,
    pub placement_run: parking_lot::Mutex<crate::write::PlacementRun>,
    pub ticket_times: Arc<parking_lot::Mutex<crate::ticket_times::TicketTimes>>,
    pub metrics: Arc<ClientMetrics>,
    pub admission: Arc<Admission>,
    /// Sixth transfers that outlive their write.
    pub stragglers: TaskTracker,
    pub suspicions: mpsc::Sender<SuspectProjection>,
    /// Separate from `suspicions`, which the reads during a rebuild can keep full.
    pub decode_failures: mpsc::Sender<DecodeFailure>,
    pub translator: Arc<Translator>,
    pub lister: Lister,
    keyring: Arc<ArcSwap<Keyring>>,
    /// The sealing key, while it is declared lost and only this process has it.
    lost_key_id: ArcSwap<Option<coravel_segment::KeyId>>,
    lease_maintenance: TaskTracker,
    shutdown: CancellationToken,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

impl Client {
    /// Starts the background tasks. `context` must have a gateway's credentials. Its shutdown
    /// token does not stop the client, so that requests can finish; call `shut_down` after them.
    pub fn start(context: &ServiceContext, config: ClientConfig, keyring: Keyring) -> Result<Self> {
        config.check_limits()?;
        let hospital = match context.endpoint.get_identity() {
            Identity::Gateway(gateway) => gateway.hospital,
            identity => {
                let (expected, value) = ("a gateway's".into(), format!("those of {identity}"));
                return Err(ClientError::InvalidConfig {
                    key: "credentials",
                    expected,
                    value,
                });
            }
        };
        let view = ClusterView::start(CatalogClient::new(
            context.endpoint.clone(),
            context.catalog_addresses.clone(),
        ));
        let metrics = Arc::new(ClientMetrics::default());
        metrics.register_counters(&context.metrics);
        let shutdown = CancellationToken::new();
        let (suspicions, suspicion_receiver) = mpsc::channel(SUSPICION_QUEUE_SIZE);
        let (decode_failures, decode_failure_receiver) = mpsc::channel(DECODE_FAILURE_QUEUE_SIZE);
        let keyring = Arc::new(ArcSwap::from_pointee(keyring));
        let translator = Arc::new(Translator::new(view.clone(), hospital, keyring.clone()));
        let client = Self(Arc::new(ClientState {
            hospital,
            monitor: NodeMonitor::new(view.clone(), config.silence_timeout, shutdown.clone()),
            leases: Arc::new(LeaseManager::new(view, hospital)),
            lookup_limiter: LookupLimiter::default(),
            manifests: create_manifest_cache(config.manifest_cache_bytes),
            settings: SettingCache::default(),
            cache: OnceLock::new(),
            recent_sources: Default::default(),
            hedge_budget: Default::default(),
            placement_run: Default::default(),
            ticket_times: Arc::default(),
            metrics,
            admission: Arc::new(Admission::new(
                config.memory_bytes,
                context.endpoint.clone(),
            )),
            stragglers: TaskTracker::new(),
            suspicions,
            decode_failures,
            lister: Lister::new(translator.clone(), shutdown.clone()),
            translator,
            keyring,
            lost_key_id: ArcSwap::default(),
            lease_maintenance: TaskTracker::new(),
            shutdown,
            config,
        }));
        client.spawn_background_tasks(suspicion_receiver, decode_failure_receiver);
        Ok(client)
    }

    /// The tasks hold no reference to the client, so dropping its last clone ends them.
    fn spawn_background_tasks(
        &self,
        suspicions: mpsc::Receiver<SuspectProjection>,
        decode_failures: mpsc::Receiver<DecodeFailure>,
    ) {
        let state = &self.0;
        let executors = state.monitor.get_view().get_endpoint().get_executors();
        let (leases, shutdown) = (state.leases.clone(), state.shutdown.clone());
        let maintenance = async move { leases.maintain_leases(shutdown).await };
        executors.spawn(
            Priority::Foreground,
            state.lease_maintenance.track_future(maintenance),
        );
        let auditor = Auditor::new(
            state.monitor.clone(),
            state.metrics.clone(),
            state.config.clone(),
        );
        let audits = state
            .shutdown
            .clone()
            .run_until_cancelled_owned(auditor.run_audits(suspicions, decode_failures));
        executors.spawn(Priority::Background, audits);
        let nodes = NodeClient::new(state.monitor.get_view().clone());
        state.monitor.spawn_task(nodes.relay_revocations());
    }

    /// Waits, without a bound, until the client has a map. Until then it knows neither whether it
    /// supports the catalog's feature level, nor which incarnations that catalog supersedes.
    pub async fn wait_for_first_map(&self) {
        let mut maps = self.0.monitor.get_view().subscribe_map();
        let first_map = maps.wait_for(|map| map.version != MapVersion::default());
        // The view keeps the sender.
        drop(first_map.await);
    }

    /// Keeps the positions of the last acknowledged mutations in the file `path`, so that their
    /// loss by the catalog is reported after a restart too. Call it before the first mutation.
    /// After an error, the client opens the file in the background as soon as it can.
    pub async fn record_acknowledgements(&self, path: PathBuf) -> io::Result<()> {
        let catalog = self.0.monitor.get_view().get_catalog();
        let acknowledgements = catalog.get_acknowledgements();
        let (writer, result) = match acknowledgements.clone().open_record(path.clone()).await {
            Ok(writer) => (Either::Left(writer), Ok(())),
            Err(error) => (
                Either::Right(acknowledgements.retry_open_record(path)),
                Err(error),
            ),
        };
        let writer = self.0.shutdown.clone().run_until_cancelled_owned(writer);
        catalog
            .get_endpoint()
            .get_executors()
            .spawn(Priority::Foreground, writer);
        result
    }

    /// Waits, without a bound, until the cluster has placement groups and a lease is open.
    pub async fn wait_until_ready(&self) {
        self.wait_until_ready_with(drop).await
    }

    /// Like `wait_until_ready`, and passes the cause of each failed attempt to `report_cause`.
    pub async fn wait_until_ready_with(&self, report_cause: impl Fn(String)) {
        loop {
            let cause = if self.0.monitor.wait_for_placement().await {
                match self.0.leases.acquire_lease().await {
                    Ok(_) => break,
                    Err(error) => format!("cannot open an upload lease: {error}"),
                }
            } else if self.get_map_version() == MapVersion::default() {
                "the catalog has sent no cluster map: it is unreachable, or has no lease".to_owned()
            } else {
                "the Trust has not placed the groups".to_owned()
            };
            tracing::info!(cause, "waiting for the catalog and its placement groups");
            report_cause(cause);
        }
        // The probes measure the latencies by which the first read selects its sources.
        let monitor = self.0.monitor.clone();
        self.0
            .monitor
            .spawn_task(async move { drop(monitor.confirm_operator_quorum().await) });
    }

    /// Waits briefly for sixth transfers, then closes the leases. Later writes fail.
    pub async fn shut_down(&self) {
        self.0.stragglers.close();
        // Reconciliation restores any projection whose transfer is cut off.
        let _ = tokio::time::timeout(STRAGGLER_DRAIN_TIMEOUT, self.0.stragglers.wait()).await;
        self.0.shutdown.cancel();
        self.0.lease_maintenance.close();
        self.0.lease_maintenance.wait().await;
    }

    /// Lets this client use upload leases that are not settled. It must then upload nothing, and end
    /// with `settle_and_shut_down` if it has changed anything.
    pub fn defer_settlement(&self) {
        let catalog = self.0.monitor.get_view().get_catalog();
        catalog.get_acknowledgements().defer_settlement();
    }

    /// Like `shut_down`, for a process that keeps no record of its acknowledged mutations. Fails
    /// unless they are settled.
    pub async fn settle_and_shut_down(&self) -> Result<()> {
        let result = self
            .0
            .monitor
            .get_view()
            .get_catalog()
            .settle_mutations()
            .await;
        self.shut_down().await;
        Ok(result?)
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        self.0.monitor.get_view().get_endpoint()
    }

    /// Returns the default version until the first cluster map has arrived.
    pub fn get_map_version(&self) -> MapVersion {
        self.0.monitor.get_view().get_map().version
    }

    /// New segments and documents are sealed under the sealing key of `keyring`. A key that this
    /// client has activated does not become pending again.
    pub fn replace_keyring(&self, keyring: Keyring) {
        self.0.keyring.rcu(|current| {
            let mut keyring = keyring.clone();
            for key in current.list_keys().filter(|key| !key.is_pending) {
                drop(keyring.activate_key(key.id));
            }
            keyring
        });
    }

    pub fn set_lost_key(&self, id: Option<coravel_segment::KeyId>) {
        self.0.lost_key_id.store(Arc::new(id));
    }

    /// Fails if nobody could open what this client seals after its exit.
    pub fn check_sealing_key(&self) -> Result<()> {
        (self.0.lost_key_id.load()).map_or(Ok(()), |id| Err(ClientError::SealingKeyLost { id }))
    }

    /// Activates key `id` in this client's keyring, if that has the key.
    pub fn activate_key(&self, id: coravel_segment::KeyId) {
        self.0.keyring.rcu(|current| {
            let mut keyring = Keyring::clone(current);
            drop(keyring.activate_key(id));
            keyring
        });
    }

    /// Returns the nodes that are up and do not answer this client, with their addresses.
    pub fn list_unreachable_nodes(&self) -> Vec<(coravel_types::NodeId, String)> {
        self.0.monitor.list_unreachable_nodes()
    }

    pub fn get_keyring(&self) -> Arc<Keyring> {
        self.0.keyring.load_full()
    }

    pub(crate) fn seal_value(
        &self,
        label: &str,
        context: &impl Serialize,
        value: &impl Serialize,
    ) -> Bytes {
        let content =
            postcard::to_stdvec(value).expect("postcard encodes every value of known length");
        seal_document(&self.get_keyring(), label, context, &content)
    }

    pub(crate) fn open_value<T: DeserializeOwned>(
        &self,
        label: &str,
        context: &impl Serialize,
        sealed: &[u8],
    ) -> Result<T> {
        let content = open_document(&self.get_keyring(), label, context, sealed)?;
        Ok(postcard::from_bytes(&content).map_err(SealError::from)?)
    }
}
