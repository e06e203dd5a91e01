//! Concurrent clients that write, lock, remove and promote the versions of a few keys.

use super::{Change, ListedVersion, Lock, Request, Response, RetentionMode, VersionEvent};
use crate::recorder::is_expected_error;
use crate::{SEGMENT_SIZE, retry_until_ok};
use anyhow::{Context, Result};
use coravel_s3_client::S3Error;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tokio::sync::RwLock;
use tokio::time::sleep;

const CLIENT_COUNT: usize = 4;
const MAX_CLIENT_DELAY: Duration = Duration::from_millis(300);
/// The key changes this often, which bounds the search for each key's linearization.
const KEY_LIFETIME_US: i64 = 4_000_000;
/// Changes concern the newest versions, so that those of different clients conflict.
const CANDIDATE_COUNT: usize = 3;

/// A bucket with Object Lock at one gateway.
pub trait VersionClient {
    fn send_version_request(
        &self,
        key: &str,
        request: Request,
    ) -> impl Future<Output = Result<Response, S3Error>>;
}

pub struct VersionWorkload<C> {
    clients: Vec<C>,
    start_time: Instant,
    events: Mutex<Vec<VersionEvent>>,
    /// Whether the clients must stop. Each holds a read guard during an operation.
    pub stop_flag: RwLock<bool>,
}

impl<C: VersionClient> VersionWorkload<C> {
    /// `clients` address one empty bucket, each through another gateway.
    pub fn new(clients: Vec<C>) -> Self {
        Self {
            clients,
            start_time: Instant::now(),
            events: Mutex::default(),
            stop_flag: RwLock::default(),
        }
    }

    pub fn list_events(&self) -> Vec<VersionEvent> {
        self.events.lock().clone()
    }

    /// Returns once `stop_flag` is set.
    pub async fn run_clients(&self, seed: u64) {
        let run_client = async |index: usize| {
            let mut random = SmallRng::seed_from_u64(seed.wrapping_add(index as u64));
            loop {
                sleep(MAX_CLIENT_DELAY.mul_f64(random.random())).await;
                let must_stop = self.stop_flag.read().await;
                if *must_stop {
                    return;
                }
                self.run_operation(index, &mut random).await;
            }
        };
        join_all((0..CLIENT_COUNT).map(run_client)).await;
    }

    /// Lists and reads every version, with retries. Returns the key and the ID of each object.
    pub async fn read_all_versions(&self) -> Result<Vec<(String, String)>> {
        let keys = BTreeSet::from_iter(self.list_events().into_iter().map(|event| event.key));
        let mut versions = Vec::new();
        for key in keys {
            let list_versions = async || self.list_versions(0, &key).await.context("no listing");
            let listing = retry_until_ok(&format!("the versions of {key}"), list_versions).await?;
            for version in listing.into_iter().filter(|version| version.etag.is_some()) {
                retry_until_ok(&format!("a read of {key}, {version:?}"), async || {
                    let request = Request::Read(Some(version.id.clone()));
                    self.record_request(1, &key, request)
                        .await
                        .context("no response")
                })
                .await?;
                versions.push((key.clone(), version.id));
            }
        }
        Ok(versions)
    }

    fn get_time_us(&self) -> i64 {
        self.start_time.elapsed().as_micros() as i64
    }

    /// Returns `None` if the request had no effect and revealed nothing.
    async fn record_request(&self, index: usize, key: &str, request: Request) -> Option<Response> {
        let (client, start_us) = (
            &self.clients[index % self.clients.len()],
            self.get_time_us(),
        );
        let response = match client.send_version_request(key, request.clone()).await {
            Ok(response) => response,
            Err(error) if !is_expected_error(&error) => Response::Unexpected(error.to_string()),
            Err(
                S3Error::Connect { .. }
                | S3Error::Status {
                    status: 409 | 503, ..
                },
            ) => return None,
            Err(_) if matches!(request, Request::Read(_) | Request::List) => return None,
            Err(_) => Response::Unknown,
        };
        self.events.lock().push(VersionEvent {
            start_us,
            end_us: self.get_time_us(),
            key: key.to_owned(),
            request,
            response: response.clone(),
        });
        Some(response)
    }

    async fn list_versions(&self, index: usize, key: &str) -> Option<Vec<ListedVersion>> {
        match self.record_request(index, key, Request::List).await? {
            Response::Listing(versions) => Some(versions),
            _ => None,
        }
    }

    async fn run_operation(&self, index: usize, random: &mut SmallRng) -> Option<Response> {
        let key = format!("{:06}", self.get_time_us() / KEY_LIFETIME_US);
        let request = match random.random_range(0..20) {
            0..5 => Request::Put {
                seed: random.random(),
                size: random.random_range(16..SEGMENT_SIZE * 5 / 4),
                lock: Lock {
                    retention: choose_retention(random),
                    has_legal_hold: random.random_bool(0.25),
                },
            },
            5..7 => Request::Delete,
            7..10 => Request::Read(None),
            _ => return self.change_listed_version(index, &key, random).await,
        };
        self.record_request(index, &key, request).await
    }

    /// Reads the version afterwards, through the next gateway.
    async fn change_listed_version(
        &self,
        index: usize,
        key: &str,
        random: &mut SmallRng,
    ) -> Option<Response> {
        let mut versions = self.list_versions(index, key).await?;
        versions.truncate(CANDIDATE_COUNT);
        let ListedVersion { id, etag, .. } = versions.choose(random)?.clone();
        let change = match random.random_range(0..10) {
            _ if etag.is_none() => Change::Remove,
            0..2 => Change::SetRetention(choose_retention(random)),
            2..5 => Change::SetLegalHold(random.random()),
            5..7 => Change::Promote,
            _ => Change::Remove,
        };
        let request = Request::Change {
            id: id.clone(),
            change,
            bypasses_governance: random.random_bool(0.3),
        };
        self.record_request(index, key, request).await;
        self.record_request(index + 1, key, Request::Read(etag.map(|_| id)))
            .await
    }
}

fn choose_retention(random: &mut SmallRng) -> Option<RetentionMode> {
    match random.random_range(0..4) {
        0 => Some(RetentionMode::Governance),
        1 => Some(RetentionMode::Compliance),
        _ => None,
    }
}
