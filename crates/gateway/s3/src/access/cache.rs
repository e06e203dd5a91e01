//! The gateway's copy of the access keys.

use super::activated_keys::ActivatedKeys;
use super::document::{KeyDocument, KeyRevocations};
use super::keys::{AccessKey, read_document, update_document};
use super::rotation_markers::{find_missing_key, mark_superseded_keys};
use crate::GatewayError;
use crate::error::IntoS3Result;
use crate::safety_record::SafetyRecord;
use arc_swap::ArcSwap;
use coravel_client::{Client, Keyring};
use coravel_runtime::run_with_timeout;
use coravel_segment::KeyId;
use coravel_service::{ProblemKind, Readiness, describe_expiry};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};
use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, watch};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// An older copy may lack a revocation, so a request must wait for a fresh one.
const MAX_AGE: Duration = Duration::from_secs(1);
/// Longer than an election of the catalog.
const READINESS_TIMEOUT: Duration = Duration::from_secs(5);
const READINESS_INTERVAL: Duration = Duration::from_millis(100);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers this gateway's listing as a recipient, another's resealing and the refreshes between them.
const SEALING_TIMEOUT: Duration = Duration::from_secs(10);
const SEALED_SECRET_MESSAGE: &str = "the secret key is not sealed for this gateway yet: \
    start another gateway of the hospital, or create a new access key";

#[derive(Clone)]
pub(crate) struct AccessKeyCache(Arc<Shared>);

struct Shared {
    client: Client,
    record: SafetyRecord,
    snapshot: ArcSwap<Snapshot>,
    /// Limits the catalog's load to one query, however many requests have unknown keys.
    refresh_lock: Mutex<()>,
    /// The snapshot's `read_at`, for the tasks that wait for a newer one.
    read_at: watch::Sender<Option<Instant>>,
    /// Of the last periodic refresh.
    refresh_error: ArcSwap<Option<String>>,
    has_checked_keyring: AtomicBool,
    keyring_file: PathBuf,
    /// The last sealing key whose activation is in the catalog, or the first key, which needs none.
    recorded_key_id: ArcSwap<KeyId>,
    /// Limits the catalog's load to one update, however many writes wait for it.
    activation_lock: Mutex<()>,
}

#[derive(Default)]
struct Snapshot {
    /// When the query started: `keys` reflects every change that was acknowledged earlier.
    read_at: Option<Instant>,
    document: KeyDocument,
    /// Without those that this gateway knows to be revoked.
    keys: HashMap<String, Arc<AccessKey>>,
    /// Since when every snapshot has had a key without its secret.
    unsealed_since: Option<Instant>,
}

impl Snapshot {
    /// True until another gateway has sealed the secrets for this one.
    fn lacks_every_secret(&self) -> bool {
        !self.keys.is_empty() && self.keys.values().all(|key| key.secret.is_none())
    }
}

impl AccessKeyCache {
    pub fn new(client: Client, record: SafetyRecord, keyring_file: PathBuf) -> Self {
        let first_key_id = client.get_keyring().select_first_key().get_sealing_key_id();
        Self(Arc::new(Shared {
            client,
            record,
            snapshot: ArcSwap::default(),
            refresh_lock: Mutex::default(),
            read_at: watch::Sender::default(),
            refresh_error: ArcSwap::default(),
            has_checked_keyring: AtomicBool::default(),
            keyring_file,
            recorded_key_id: ArcSwap::from_pointee(first_key_id),
            activation_lock: Mutex::default(),
        }))
    }

    /// Records the revocations of `document`, and returns all that are known.
    fn merge_revocations(&self, document: &KeyDocument) -> KeyRevocations {
        let record = &self.0.record;
        let known = record.add_key_revocations(&KeyRevocations::default());
        record.add_key_revocations(&document.select_revocations(&known))
    }

    /// Returns once the copy reflects every change that was acknowledged before this call.
    async fn refresh_keys(&self) -> Result<(), GatewayError> {
        self.refresh_keys_since(Instant::now()).await
    }

    /// Returns once the copy reflects every change that was acknowledged before `time`.
    async fn refresh_keys_since(&self, time: Instant) -> Result<(), GatewayError> {
        // One query releases all of its waiters at once. If each took the lock in turn, a busy
        // runtime would keep the periodic refresh behind them until the copy expired again.
        let mut updates = self.0.read_at.subscribe();
        let _guard = tokio::select! {
            biased;
            _ = updates.wait_for(|read_at| *read_at > Some(time)) => return Ok(()),
            guard = self.0.refresh_lock.lock() => guard,
        };
        if self.0.snapshot.load().read_at > Some(time) {
            return Ok(());
        }
        // Every request needs a key, so none is answered before this.
        self.0.client.wait_for_first_map().await;
        let read_at = Some(Instant::now());
        let document = read_document(&self.0.client).await?;
        let revocations = self.merge_revocations(&document);
        let keys = document.open_keys(&self.0.client.get_endpoint().get_credentials());
        let keys: HashMap<_, _> = keys
            .into_iter()
            .filter(|key| !revocations.revoked_ids.contains(&key.id))
            .map(|key| (key.id.clone(), Arc::new(key)))
            .collect();
        let unsealed_since = self
            .0
            .snapshot
            .load()
            .unsealed_since
            .or(Some(Instant::now()));
        let snapshot = Arc::new(Snapshot {
            unsealed_since: unsealed_since
                .filter(|_| keys.values().any(|key| key.secret.is_none())),
            read_at,
            document,
            keys,
        });
        let previous = self.0.snapshot.swap(snapshot.clone());
        self.0.read_at.send_replace(read_at);
        if snapshot.lacks_every_secret() && !previous.lacks_every_secret() {
            tracing::warn!("{SEALED_SECRET_MESSAGE}");
        }
        Ok(())
    }

    /// Gives the catalog the revocations that it has lost, and seals the secrets for the current
    /// gateways. Never returns.
    pub async fn maintain_document(&self) {
        let mut was_failing = false;
        loop {
            let result = self.repair_document().await;
            if let (Err(error), false) = (&result, was_failing) {
                tracing::warn!(%error, "cannot update the access keys");
            }
            was_failing = result.is_err();
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    async fn repair_document(&self) -> Result<(), GatewayError> {
        let add_revocations = |document: &mut KeyDocument| {
            let known = self.merge_revocations(document);
            document.revocations.revoked_ids = known.revoked_ids;
            Ok(())
        };
        let snapshot = self.0.snapshot.load_full();
        let mut expected = snapshot.document.clone();
        add_revocations(&mut expected)?;
        // The setting binds the hospital to this keyring, so only the first access key creates it.
        if expected == KeyDocument::default() {
            return Ok(());
        }
        expected.seal_secrets(self.0.client.get_endpoint())?;
        if snapshot.read_at.is_some() && expected != snapshot.document {
            update_document(&self.0.client, add_revocations).await?;
            self.refresh_keys().await?;
        }
        Ok(())
    }

    /// Reports an outdated keyring, and lets other gateways detect theirs. Never returns.
    pub async fn track_keyring(&self, readiness: &Readiness) {
        let (client, mut marked_ids) = (&self.0.client, BTreeSet::new());
        let (mut version, mut was_failing) = (client.get_map_version(), false);
        loop {
            // A restored catalog may lack the markers.
            let previous = std::mem::replace(&mut version, client.get_map_version());
            if previous.incarnation != version.incarnation {
                marked_ids.clear();
            }
            let result = self.check_keyring(readiness, &mut marked_ids).await;
            if let (Err(error), false) = (&result, was_failing) {
                tracing::warn!(%error, "cannot compare the keyring with the hospital's");
            }
            was_failing = result.is_err();
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    async fn check_keyring(
        &self,
        readiness: &Readiness,
        marked_ids: &mut BTreeSet<KeyId>,
    ) -> Result<(), GatewayError> {
        let client = &self.0.client;
        let activated_keys = ActivatedKeys::read_setting(client).await?;
        activated_keys.activate_pending_keys(client);
        let missing_id = activated_keys.find_missing_key(&client.get_keyring());
        let problem = find_missing_key(client).await?.or(missing_id).map(|id| {
            format!(
                "the keyring lacks key {id}; run `coravel keyring restore` with the latest backup"
            )
        });
        let lost_id =
            activated_keys.find_lost_sealing_key(&client.get_keyring(), &self.0.keyring_file);
        client.set_lost_key(lost_id);
        let loss = client
            .check_sealing_key()
            .err()
            .map(|error| error.to_string());
        readiness.set_problem(ProblemKind::Keyring, loss.or(problem));
        self.0.has_checked_keyring.store(true, Ordering::Release);
        // Only the hospital's own keyring opens its access keys, so a trial keyring marks nothing.
        if !self.0.snapshot.load().keys.is_empty() {
            mark_superseded_keys(client, marked_ids).await?;
            self.record_keyring(&activated_keys, &client.get_keyring())
                .await?;
        }
        Ok(())
    }

    async fn record_keyring(
        &self,
        setting: &ActivatedKeys,
        keyring: &Keyring,
    ) -> Result<(), GatewayError> {
        setting
            .record_keyring(&self.0.client, keyring, &self.0.keyring_file)
            .await?;
        self.0
            .recorded_key_id
            .store(Arc::new(keyring.get_sealing_key_id()));
        Ok(())
    }

    /// Records the activation of the sealing key of `keyring`, which must precede its first use:
    /// if this gateway stopped in between, gateways that lack the key would stay ready. Does
    /// nothing while there is no access key, and so no request.
    pub async fn record_activation(&self, keyring: &Keyring) -> Result<(), GatewayError> {
        self.0.client.check_sealing_key()?;
        let is_recorded = || **self.0.recorded_key_id.load() == keyring.get_sealing_key_id();
        if is_recorded() || self.0.snapshot.load().keys.is_empty() {
            return Ok(());
        }
        let recording = async {
            let _guard = self.0.activation_lock.lock().await;
            if is_recorded() {
                return Ok(());
            }
            let setting = ActivatedKeys::read_setting(&self.0.client).await?;
            self.record_keyring(&setting, keyring).await
        };
        // Boxed, so that the future of every request does not grow by its size.
        Box::pin(recording).await
    }

    /// Keeps the copy younger than `MAX_AGE`, so that requests do not wait. Never returns.
    pub async fn run_refresh_loop(self) {
        let mut was_failing = false;
        loop {
            let result = self.refresh_keys().await;
            if let (Err(error), false) = (&result, was_failing) {
                tracing::warn!(%error, "cannot refresh the access keys");
            }
            let error = result.as_ref().err().map(ToString::to_string);
            self.0.refresh_error.store(Arc::new(error));
            was_failing = result.is_err();
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Reports every `READINESS_INTERVAL` whether the catalog has answered lately. A gateway that is
    /// revoked or cut off can authenticate no request. Never returns.
    pub async fn track_readiness(&self, readiness: &Readiness) {
        loop {
            let snapshot = self.0.snapshot.load_full();
            let is_fresh = snapshot
                .read_at
                .is_some_and(|at| at.elapsed() < READINESS_TIMEOUT);
            let problem = match &**self.0.refresh_error.load() {
                Some(error) if !is_fresh => Some(format!("cannot read the access keys: {error}")),
                _ => snapshot
                    .lacks_every_secret()
                    .then(|| SEALED_SECRET_MESSAGE.to_owned()),
            };
            readiness.set_problem(ProblemKind::Catalog, problem);
            let has_access_keys = is_fresh && self.0.has_checked_keyring.load(Ordering::Acquire);
            readiness.set_ready(has_access_keys);
            tokio::time::sleep(READINESS_INTERVAL).await;
        }
    }

    pub fn get_cached_key(&self, id: &str) -> S3Result<Arc<AccessKey>> {
        let key = self.0.snapshot.load().keys.get(id).cloned();
        key.ok_or_else(|| s3_error!(InvalidAccessKeyId, "the access key does not exist"))
    }

    /// Waits while a running gateway may be about to seal the secret of key `id` for this one.
    async fn wait_for_sealing(&self, id: &str) {
        let is_unsealed = || {
            self.get_cached_key(id)
                .is_ok_and(|key| key.secret.is_none())
        };
        let unsealed_since = self.0.snapshot.load().unsealed_since;
        if let Some(start) = unsealed_since {
            let mut updates = self.0.read_at.subscribe();
            let deadline = (start + SEALING_TIMEOUT).into();
            drop(tokio::time::timeout_at(deadline, updates.wait_for(|_| !is_unsealed())).await);
        }
    }

    fn has_fresh_key(&self, id: &str) -> bool {
        let snapshot = self.0.snapshot.load();
        snapshot.keys.contains_key(id) && snapshot.read_at.is_some_and(|at| at.elapsed() < MAX_AGE)
    }
}

#[async_trait::async_trait]
impl S3Auth for AccessKeyCache {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        if !self.has_fresh_key(id) {
            // An unknown key may have been created just now.
            let is_known = self.0.snapshot.load().keys.contains_key(id);
            let time = Instant::now() - if is_known { MAX_AGE } else { Duration::ZERO };
            run_with_timeout(REFRESH_TIMEOUT, self.refresh_keys_since(time))
                .await
                .ok_or_else(|| {
                    let cause = describe_expiry(self.0.client.get_endpoint());
                    let cause = cause.as_deref().unwrap_or("the catalog does not answer");
                    s3_error!(ServiceUnavailable, "{cause}")
                })?
                .into_s3()?;
        }
        self.wait_for_sealing(id).await;
        let key = self.get_cached_key(id)?;
        let secret = key.secret.as_deref().map(SecretKey::from);
        secret.ok_or_else(|| s3_error!(ServiceUnavailable, "{}", SEALED_SECRET_MESSAGE))
    }
}
