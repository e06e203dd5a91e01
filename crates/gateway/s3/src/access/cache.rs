//! The gateway's copy of the access keys.

use super::keys::{AccessKey, list_access_keys};
use crate::GatewayError;
use crate::error::IntoS3Result;
use arc_swap::ArcSwap;
use coravel_client::Client;
use coravel_service::Readiness;
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// An older copy may lack a revocation, so a request must wait for a fresh one.
const MAX_AGE: Duration = Duration::from_secs(1);
/// Longer than an election of the catalog.
const READINESS_TIMEOUT: Duration = Duration::from_secs(5);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct AccessKeyCache(Arc<Shared>);

struct Shared {
    client: Client,
    snapshot: ArcSwap<Snapshot>,
    /// Limits the catalog's load to one query, however many requests have unknown keys.
    refresh_lock: Mutex<()>,
}

#[derive(Default)]
struct Snapshot {
    /// When the query started: `keys` reflects every change that was acknowledged earlier.
    read_at: Option<Instant>,
    keys: HashMap<String, Arc<AccessKey>>,
}

impl AccessKeyCache {
    pub fn new(client: Client) -> Self {
        Self(Arc::new(Shared {
            client,
            snapshot: ArcSwap::default(),
            refresh_lock: Mutex::default(),
        }))
    }

    /// Returns once the copy reflects every change that was acknowledged before this call.
    async fn refresh_keys(&self) -> Result<(), GatewayError> {
        let requested_at = Instant::now();
        let _guard = self.0.refresh_lock.lock().await;
        if self.0.snapshot.load().read_at > Some(requested_at) {
            return Ok(());
        }
        let read_at = Some(Instant::now());
        let keys = list_access_keys(&self.0.client).await?.into_iter();
        let keys = keys.map(|key| (key.id.clone(), Arc::new(key))).collect();
        self.0.snapshot.store(Arc::new(Snapshot { read_at, keys }));
        Ok(())
    }

    /// Keeps the copy younger than `MAX_AGE`, so that requests do not wait. Never returns.
    pub async fn run_refresh_loop(self) {
        let mut was_failing = false;
        loop {
            let result = self.refresh_keys().await;
            if let (Err(error), false) = (&result, was_failing) {
                tracing::warn!(%error, "cannot refresh the access keys");
            }
            was_failing = result.is_err();
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Reports every `REFRESH_INTERVAL` whether the catalog has answered lately. A gateway that is
    /// revoked or cut off can authenticate no request. Never returns.
    pub async fn track_readiness(&self, readiness: &Readiness) {
        let start = Instant::now();
        loop {
            let read_at = self.0.snapshot.load().read_at.unwrap_or(start);
            readiness.set_ready(read_at.elapsed() < READINESS_TIMEOUT);
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    pub fn get_cached_key(&self, id: &str) -> S3Result<Arc<AccessKey>> {
        let key = self.0.snapshot.load().keys.get(id).cloned();
        key.ok_or_else(|| s3_error!(InvalidAccessKeyId, "the access key does not exist"))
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
            tokio::time::timeout(REFRESH_TIMEOUT, self.refresh_keys())
                .await
                .map_err(|_| s3_error!(ServiceUnavailable, "the catalog does not answer"))?
                .into_s3()?;
        }
        Ok(self.get_cached_key(id)?.secret.as_str().into())
    }
}
