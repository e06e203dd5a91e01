//! The client's shared state and its lifecycle.

use crate::admission::Admission;
use crate::audit::{
    Auditor, DECODE_FAILURE_QUEUE_SIZE, DecodeFailure, SUSPICION_QUEUE_SIZE, SuspectProjection,
};
use crate::cache::StripeCache;
use crate::health::NodeMonitor;
use crate::lease::LeaseManager;
use crate::level6::EstimatorState;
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
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const INCARNATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the delay of a client's start, and of the next check, while nodes are silent.
const SHORT_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// On a congested link, every reply takes longer than `SHORT_REPLY_TIMEOUT`.
const LONG_REPLY_TIMEOUT: Duration = Duration::from_secs(20);
/// Checks with `LONG_REPLY_TIMEOUT` run while the last confirmation is older than this.
const LONG_CHECK_THRESHOLD: Duration = Duration::from_secs(5);
/// Shorter than the time that an administrator needs to restore a catalog.
const MAX_INCARNATION_CONFIRMATION_AGE: Duration = Duration::from_secs(60);
/// Covers one more check, as after a pause of the process.
const INCARNATION_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
const STRAGGLER_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// One hospital's access to a cluster. Clones share all state.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub config: ClientConfig,
    pub hospital: HospitalId,
    pub monitor: NodeMonitor,
    pub leases: Arc<LeaseManager>,
    pub level6: EstimatorState,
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
    /// Cancelled after the first `NodeClient::check_incarnation` with a map.
    first_incarnation_check: CancellationToken,
    /// The start of the last such check that enough nodes answered.
    incarnation_confirmed_at: watch::Sender<Option<Instant>>,
    lease_maintenance: TaskTracker,
    shutdown: CancellationToken,
}

/// Calls `check` with a reply timeout, and records the start of each call that returns true. Cancels
/// `first_check` after the first call. Never returns.
async fn run_incarnation_checks<F: Future<Output = bool>>(
    check: impl Fn(Duration) -> F,
    confirmed_at: &watch::Sender<Option<Instant>>,
    first_check: &CancellationToken,
) {
    let run_check = async |reply_timeout| {
        let start = Instant::now();
        if check(reply_timeout).await {
            confirmed_at.send_modify(|time| *time = (*time).max(Some(start)));
        }
    };
    let short_checks = async {
        loop {
            run_check(SHORT_REPLY_TIMEOUT).await;
            first_check.cancel();
            tokio::time::sleep(INCARNATION_CHECK_INTERVAL).await;
        }
    };
    let long_checks = async {
        first_check.cancelled().await;
        loop {
            let time = *confirmed_at.borrow();
            if time.is_none_or(|time| time.elapsed() > LONG_CHECK_THRESHOLD) {
                run_check(LONG_REPLY_TIMEOUT).await;
            }
            tokio::time::sleep(INCARNATION_CHECK_INTERVAL).await;
        }
    };
    tokio::join!(short_checks, long_checks);
}

impl Drop for ClientState {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

fn is_confirmation_recent(confirmed_at: &Option<Instant>) -> bool {
    confirmed_at.is_some_and(|time| time.elapsed() < MAX_INCARNATION_CONFIRMATION_AGE)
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
            level6: EstimatorState::default(),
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
            first_incarnation_check: CancellationToken::new(),
            incarnation_confirmed_at: watch::Sender::default(),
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
        state.monitor.spawn_task(nodes.clone().relay_revocations());
        let first_check = state.first_incarnation_check.clone();
        let confirmed_at = state.incarnation_confirmed_at.clone();
        state.monitor.spawn_task(async move {
            let mut maps = nodes.get_view().subscribe_map();
            drop(
                maps.wait_for(|map| map.version != MapVersion::default())
                    .await,
            );
            let check = |reply_timeout| nodes.check_incarnation(reply_timeout);
            run_incarnation_checks(check, &confirmed_at, &first_check).await;
        });
    }

    /// Waits, without a bound, until the client has a map and has asked nodes whether a restore has
    /// superseded its catalog. An earlier query may be answered by such a catalog.
    pub async fn wait_for_incarnation_check(&self) {
        self.0.first_incarnation_check.cancelled().await;
    }

    /// Returns whether `confirm_incarnation` succeeds without waiting.
    pub fn is_incarnation_confirmed(&self) -> bool {
        is_confirmation_recent(&self.0.incarnation_confirmed_at.borrow())
    }

    /// Fails unless enough nodes have recently answered whether a restore has superseded the catalog.
    /// A client that reaches neither them nor the restored catalog cannot know of the restore.
    pub async fn confirm_incarnation(&self) -> Result<()> {
        if self.is_incarnation_confirmed() {
            return Ok(());
        }
        let mut receiver = self.0.incarnation_confirmed_at.subscribe();
        let confirmation = Box::pin(receiver.wait_for(is_confirmation_recent));
        match coravel_runtime::run_with_timeout(INCARNATION_CONFIRMATION_TIMEOUT, confirmation)
            .await
        {
            Some(_) => Ok(()),
            None => Err(ClientError::CatalogUnavailable {
                reason: "the nodes of fewer than 3 operators confirm that no restore has \
                         superseded it"
                    .into(),
            }),
        }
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
        let check = || Box::pin(self.wait_for_incarnation_check());
        if coravel_runtime::run_with_timeout(INCARNATION_CONFIRMATION_TIMEOUT, check())
            .await
            .is_none()
        {
            report_cause(
                "too few nodes have answered whether a restore has superseded the catalog"
                    .to_owned(),
            );
            check().await;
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

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::timeout;

    #[tokio::test(start_paused = true)]
    async fn slow_replies_keep_the_incarnation_confirmed() {
        let (confirmed_at, first_check) = (watch::Sender::default(), CancellationToken::new());
        let check = async |reply_timeout| {
            let reply = tokio::time::sleep(Duration::from_secs(8));
            timeout(reply_timeout, reply).await.is_ok()
        };
        let checks = run_incarnation_checks(check, &confirmed_at, &first_check);
        timeout(5 * MAX_INCARNATION_CONFIRMATION_AGE, checks)
            .await
            .unwrap_err();
        let age = confirmed_at.borrow().unwrap().elapsed();
        assert!(age < MAX_INCARNATION_CONFIRMATION_AGE / 2, "{age:?}");
    }
}
