//! Concurrent clients that choose seeded operations on a few hot keys and on write-once keys.

use crate::{Condition, ObjectClient, Outcome, Recorder, Upload, retry_until_ok};
use anyhow::{Context, Result};
use coravel_s3_client::S3Client;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{RwLock, RwLockWriteGuard};
use tokio::task::JoinSet;
use tokio::time::sleep;

/// The geometry of test clusters, around whose boundaries the workload chooses its sizes.
pub const STRIPE_SIZE: usize = 16 << 10;
pub const SEGMENT_SIZE: usize = 256 << 10;
const HOT_KEY_COUNT: usize = 4;
/// The hot keys change this often, which bounds the search for each key's linearization.
const HOT_KEY_LIFETIME_US: i64 = 10_000_000;
/// Shorter bodies could be equal by chance.
const MIN_UNIQUE_SIZE: usize = 16;
/// Long enough for other clients to write the same key.
pub(crate) const MAX_LAST_BYTE_DELAY: Duration = Duration::from_millis(400);
const TWO_PART_SIZE: usize = (5 << 20) + 1000;

#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    pub seed: u64,
    /// No key with this prefix may exist at the start.
    pub key_prefix: String,
    pub client_count: usize,
    /// The longest delay between two operations of one client.
    pub max_delay: Duration,
    /// The gateways' `segment_size`. Objects have up to three segments.
    pub segment_size: usize,
}

impl WorkloadOptions {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            key_prefix: "history/".to_owned(),
            client_count: 8,
            max_delay: Duration::from_millis(60),
            segment_size: SEGMENT_SIZE,
        }
    }
}

pub struct Workload<C = S3Client> {
    recorder: Arc<Recorder<C>>,
    key_prefix: String,
    /// Whether the clients must stop. Each holds a read guard during an operation.
    stop_flag: Arc<RwLock<bool>>,
    clients: Mutex<JoinSet<()>>,
}

impl<C: ObjectClient> Workload<C> {
    pub fn start(recorder: Arc<Recorder<C>>, options: &WorkloadOptions) -> Self {
        let stop_flag = Arc::new(RwLock::new(false));
        let mut seeds = SmallRng::seed_from_u64(options.seed);
        let clients = (0..options.client_count).map(|index| {
            let client = WorkloadClient {
                index,
                recorder: recorder.clone(),
                options: options.clone(),
                random: SmallRng::from_rng(&mut seeds),
                last_etags: HashMap::new(),
                write_once_keys: Vec::new(),
            };
            client.run_operations(stop_flag.clone())
        });
        let clients = Mutex::new(clients.collect());
        Self {
            recorder,
            key_prefix: options.key_prefix.clone(),
            stop_flag,
            clients,
        }
    }

    /// Waits for the operations in flight. No other starts until the guard is dropped.
    pub async fn suspend_clients(&self) -> RwLockWriteGuard<'_, bool> {
        self.stop_flag.write().await
    }

    /// Returns the acknowledged keys that are never overwritten or deleted.
    pub fn list_write_once_keys(&self) -> BTreeSet<String> {
        let prefix = format!("{}once/", self.key_prefix);
        let mut keys = self
            .recorder
            .list_written_keys(|outcome| outcome == Outcome::Acknowledged);
        keys.retain(|key| key.starts_with(&prefix));
        keys
    }

    pub async fn stop_clients(&self) {
        *self.suspend_clients().await = true;
        let clients = std::mem::take(&mut *self.clients.lock());
        clients.join_all().await;
    }

    /// Reads every key that any write named, with retries. Returns the keys that exist.
    pub async fn read_all_keys(&self) -> Result<Vec<String>> {
        let recorder = &self.recorder;
        let keys = Vec::from_iter(recorder.list_written_keys(|_| true));
        let choose_gateway = || rand::random_range(0..recorder.get_gateway_count());
        let reads = keys.iter().map(async |key| {
            retry_until_ok(&format!("the final read of {key}"), async || {
                let version = recorder.get_object(choose_gateway(), key, None).await;
                version.map(drop).context("the history has the error")
            })
            .await
        });
        stream::iter(reads)
            .buffer_unordered(8)
            .try_collect::<()>()
            .await?;
        retry_until_ok("the final listing", async || {
            let listed_keys = recorder
                .list_objects(choose_gateway(), &self.key_prefix, &keys)
                .await;
            listed_keys.context("the history has the error")
        })
        .await
    }
}

struct WorkloadClient<C> {
    index: usize,
    recorder: Arc<Recorder<C>>,
    options: WorkloadOptions,
    random: SmallRng,
    /// What this client last read, by key, for `If-Match`.
    last_etags: HashMap<String, Option<String>>,
    write_once_keys: Vec<String>,
}

impl<C: ObjectClient> WorkloadClient<C> {
    async fn run_operations(mut self, stop_flag: Arc<RwLock<bool>>) {
        loop {
            sleep(self.options.max_delay.mul_f64(self.random.random())).await;
            let must_stop = stop_flag.read().await;
            if *must_stop {
                return;
            }
            self.run_operation().await;
        }
    }

    async fn run_operation(&mut self) {
        let recorder = self.recorder.clone();
        // A client keeps its gateway, so that one stalled gateway does not stall all clients.
        let gateway = self.index % recorder.get_gateway_count();
        let generation = recorder.get_time_us() / HOT_KEY_LIFETIME_US;
        let prefix = format!("{}hot/{generation}/", self.options.key_prefix);
        let hot_keys: Vec<String> = (0..HOT_KEY_COUNT)
            .map(|index| format!("{prefix}{index}"))
            .collect();
        let key = &hot_keys[self.random.random_range(0..HOT_KEY_COUNT)];
        match self.random.random_range(0..100) {
            0..4 => self.put_slowly(gateway, key).await,
            4..22 => {
                _ = recorder
                    .put_object(gateway, key, self.choose_upload(), None)
                    .await
            }
            22..32 => self.put_conditionally(gateway, key).await,
            32..38 => _ = recorder.delete_object(gateway, key).await,
            38..44 => self.put_write_once_key(gateway).await,
            44..70 => _ = self.read_version(gateway, key).await,
            70..80 => {
                let start = self.choose_size() / 2;
                let range = start..start + 1 + self.choose_size();
                recorder.get_object(gateway, key, Some(range)).await;
            }
            80..84 => recorder.head_object(gateway, key).await,
            84..90 => _ = recorder.list_objects(gateway, &prefix, &hot_keys).await,
            _ => {
                let key = self.write_once_keys.choose(&mut self.random).unwrap_or(key);
                recorder.get_object(gateway, key, None).await;
            }
        }
    }

    async fn read_version(&mut self, gateway: usize, key: &str) {
        if let Some(version) = self.recorder.get_object(gateway, key, None).await {
            self.last_etags.insert(key.to_owned(), version);
        }
    }

    /// The read shows whether the upload superseded the writes that it overlapped.
    async fn put_slowly(&mut self, gateway: usize, key: &str) {
        let upload = Upload {
            seed: self.random.random(),
            size: self.choose_size(),
            is_multipart: false,
        };
        let delay = MAX_LAST_BYTE_DELAY.mul_f64(self.random.random());
        self.recorder
            .put_object_slowly(gateway, key, upload, delay)
            .await;
        self.read_version(gateway, key).await;
    }

    async fn put_conditionally(&mut self, gateway: usize, key: &str) {
        if self.random.random_bool(0.7) {
            self.read_version(gateway, key).await;
        }
        let etag = self.last_etags.get(key).cloned().flatten();
        let condition = etag.map_or(Condition::Absent, Condition::Matches);
        let upload = self.choose_upload();
        self.recorder
            .put_object(gateway, key, upload, Some(condition))
            .await;
    }

    async fn put_write_once_key(&mut self, gateway: usize) {
        let (prefix, key_count) = (&self.options.key_prefix, self.write_once_keys.len());
        let key = format!("{prefix}once/{}-{key_count}", self.index);
        let upload = self.choose_upload();
        self.recorder.put_object(gateway, &key, upload, None).await;
        self.write_once_keys.push(key);
    }

    fn choose_upload(&mut self) -> Upload {
        let (size, is_multipart) = match self.random.random_range(0..100) {
            0 => (TWO_PART_SIZE, true),
            1..15 => (self.choose_size(), true),
            15..18 => (0, false),
            _ => (self.choose_size(), false),
        };
        Upload {
            seed: self.random.random(),
            size,
            is_multipart,
        }
    }

    /// Sizes repeat, so that overwrites of equal length are common.
    fn choose_size(&mut self) -> usize {
        let segment_size = self.options.segment_size;
        match self.random.random_range(0..10) {
            0..4 => self.random.random_range(MIN_UNIQUE_SIZE..2 * STRIPE_SIZE),
            4..6 => 3 * STRIPE_SIZE,
            6 => segment_size - 1 + self.random.random_range(0..3),
            7 => 2 * segment_size + 1,
            _ => self.random.random_range(MIN_UNIQUE_SIZE..=3 * segment_size),
        }
    }
}
