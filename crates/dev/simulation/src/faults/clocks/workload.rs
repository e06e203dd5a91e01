//! Starts retentions and lifecycle ages, keeps trying to end them, and overwrites stalled writes.
//! It runs on the administrator's host, whose clock shows the true time.

use super::checker::{Interval, Observation};
use crate::engine::get_true_unix_ms;
use crate::faults::gateway::{Gateway, build_attributes, convert_error};
use coravel_client::{
    Client, CommitOptions, Deletion, DeletionOutcome, ExpiredVersion, Expiry, ExpiryTarget,
    FENCE_TOLERANCE, ListRange, ObjectInfo, ObjectName, Precondition, Retention, RetentionMode,
    VersionChange, VersionLock, VersionName, build_rules_setting_name,
};
use coravel_history::retry_until_ok;
use coravel_runtime::read_wall_clock_ms;
use coravel_s3_client::S3Error;
use coravel_types::{CommitIndex, VersionId};
use futures::{StreamExt, future::join_all, stream};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::time::Duration;
use tokio::sync::RwLock;
use tokio::time::sleep;

pub const PLAIN_BUCKET: &str = "expiring";
pub const LOCKED_BUCKET: &str = "retained";
const CLIENT_COUNT: u64 = 4;
const MAX_CLIENT_DELAY: Duration = Duration::from_millis(300);
const MAX_CONCURRENT_REMOVAL_COUNT: usize = 16;
/// Of retentions and lifecycle ages. The last one outlasts the run.
const DURATIONS_MS: [i64; 4] = [2000, 5000, 30_000, 1_800_000];
/// The margin covers a slew of the gateway's clock.
const OVERWRITE_DELAY: Duration = FENCE_TOLERANCE.saturating_add(Duration::from_millis(50));

#[derive(Clone, Copy, Debug)]
enum Period {
    Retention {
        version: Option<VersionName>,
        until_unix_ms: i64,
    },
    /// Of the key's oldest version, since it was written or became noncurrent.
    Age { age_ms: i64 },
}

/// A version that may be removed only after `period`.
struct PendingRemoval {
    name: ObjectName,
    period: Period,
    write: Interval,
    /// The start of the first attempt whose outcome is unknown.
    unknown_since_unix_ms: Option<i64>,
}

pub struct ClockWorkload {
    gateways: Vec<Gateway>,
    pending_removals: Mutex<Vec<PendingRemoval>>,
    /// The version that each of these keys must keep.
    overwrites: Mutex<Vec<(ObjectName, VersionId)>>,
    pub observations: Mutex<Vec<(String, Observation)>>,
    /// A client holds it for reading during each operation.
    pub stop_flag: RwLock<bool>,
}

async fn put_empty_object(
    client: Client,
    name: ObjectName,
    retention: Option<Retention>,
) -> coravel_client::Result<ObjectInfo> {
    let options = CommitOptions {
        precondition: Precondition::None,
        lock: retention.map(|retention| VersionLock {
            retention: Some(retention),
            legal_hold: None,
        }),
    };
    let writer = client.start_put(&name, 0, &Default::default()).await?;
    let attributes = build_attributes(Md5::digest([]), None);
    writer.commit(&attributes, &Vec::new(), options).await
}

/// Returns the rules' revision and the date of a scan, or `None` if it had to store the rules.
async fn prepare_scan(
    client: &Client,
    bucket: &str,
) -> coravel_client::Result<Option<(CommitIndex, u64)>> {
    let (entries, date_unix_ms) = client.list_lifecycles().await?;
    let rules = entries.iter().find(|entry| entry.bucket == bucket);
    if let Some(rules) = rules.filter(|rules| !rules.is_paused) {
        let date_unix_ms = date_unix_ms.unwrap_or(0).min(read_wall_clock_ms());
        return Ok(Some((rules.revision, date_unix_ms)));
    }
    let (name, revision) = (
        build_rules_setting_name(bucket),
        rules.map(|rules| rules.revision),
    );
    client
        .set_setting(&name, revision, Some(b"rules"), &client.get_keyring())
        .await?;
    Ok(None)
}

/// Decides as the S3 layer's scan does, without rounding to days. Returns whether the version is gone.
async fn expire_version(
    client: Client,
    name: ObjectName,
    age_ms: i64,
) -> coravel_client::Result<bool> {
    let range = ListRange {
        prefix: name.key.clone(),
        max_count: 2,
        ..ListRange::default()
    };
    let versions = client.list_versions(&name.bucket, range, None).await?;
    let is_noncurrent = name.bucket == LOCKED_BUCKET;
    let Some(listed) = versions.entries.get(usize::from(is_noncurrent)) else {
        return Ok(true);
    };
    let version = ExpiredVersion {
        name: listed.name,
        version: listed.object.info.version,
        tags_revision: None,
    };
    let (target, start_unix_ms) = match listed.history.get_last_end().filter(|_| is_noncurrent) {
        Some(end_unix_ms) => {
            let target = ExpiryTarget::Noncurrent {
                version,
                retained_count: 0,
            };
            (target, end_unix_ms)
        }
        None => (
            ExpiryTarget::Current(version),
            listed.object.info.modified_unix_ms,
        ),
    };
    let expiry = Expiry {
        key: name.key,
        target,
        start_unix_ms,
        due_unix_ms: start_unix_ms.saturating_add_signed(age_ms),
        retained_versions: None,
        late_write_age_ms: None,
    };
    match prepare_scan(&client, &name.bucket).await? {
        Some((revision, date_unix_ms)) if expiry.due_unix_ms <= date_unix_ms => {
            let outcomes = client.expire_entries(&name.bucket, revision, vec![expiry]);
            Ok(outcomes.await? == [DeletionOutcome::Deleted])
        }
        _ => Ok(false),
    }
}

/// Returns whether the version is gone.
async fn remove_version(
    client: Client,
    name: ObjectName,
    period: Period,
) -> coravel_client::Result<bool> {
    let version = match period {
        Period::Age { age_ms } => return expire_version(client, name, age_ms).await,
        Period::Retention { version, .. } => version,
    };
    let deletion = Deletion {
        key: name.key,
        version,
        precondition: Precondition::None,
        bypasses_governance: true,
    };
    let outcome = client.delete_versions(&name.bucket, vec![deletion]).await?;
    Ok(outcome.deletions == [DeletionOutcome::Deleted])
}

/// Returns the response, and the true interval of the request.
async fn send_timed_request<T, F>(
    gateway: &Gateway,
    handle_request: impl FnOnce(Client) -> F,
) -> Result<(T, Interval), S3Error>
where
    T: Send + 'static,
    F: Future<Output = coravel_client::Result<T>> + Send + 'static,
{
    let start_unix_ms = get_true_unix_ms();
    let response = gateway.send_request(|client| {
        let response = handle_request(client);
        async { response.await.map_err(convert_error) }
    });
    Ok((response.await?, start_unix_ms..=get_true_unix_ms()))
}

impl ClockWorkload {
    pub fn new(mut gateways: Vec<Gateway>) -> Self {
        for gateway in &mut gateways {
            gateway.hides_disconnects = true;
        }
        Self {
            gateways,
            pending_removals: Mutex::default(),
            overwrites: Mutex::default(),
            observations: Mutex::default(),
            stop_flag: RwLock::default(),
        }
    }

    /// Returns once `stop_flag` is set.
    pub async fn run_clients(&self, seed: u64) {
        let run_client = async |index: u64| {
            let mut random = SmallRng::seed_from_u64(seed.wrapping_add(index));
            for operation_index in 0.. {
                sleep(MAX_CLIENT_DELAY.mul_f64(random.random())).await;
                let must_stop = self.stop_flag.read().await;
                if *must_stop {
                    return;
                }
                // No key is a prefix of another.
                let key = format!("{index}/{operation_index}/object");
                if let Err(error) = self.run_operation(key, &mut random).await {
                    tracing::debug!("an operation of the clock workload failed: {error}");
                }
            }
        };
        join_all((0..CLIENT_COUNT).map(run_client)).await;
    }

    async fn run_operation(&self, key: String, random: &mut SmallRng) -> Result<(), S3Error> {
        let index = random.random_range(0..self.gateways.len());
        let gateway = &self.gateways[index];
        let duration_ms = *DURATIONS_MS.choose(random).expect("it is not empty");
        let build_name = |bucket: &str| ObjectName {
            bucket: bucket.into(),
            key,
        };
        match random.random_range(0..12) {
            0..2 => {
                let name = build_name(LOCKED_BUCKET);
                self.start_retention(gateway, name, duration_ms, random.random())
                    .await
            }
            choice @ 2..4 => {
                let name = build_name([PLAIN_BUCKET, LOCKED_BUCKET][choice - 2]);
                self.start_age(gateway, name, duration_ms).await
            }
            4..7 => self.overwrite_key(index, build_name(PLAIN_BUCKET)).await,
            _ => {
                let removal = self.take_pending_removal(random);
                match removal {
                    Some(removal) => self.attempt_removal(gateway, removal).await,
                    None => Ok(()),
                }
            }
        }
    }

    fn record_observation(&self, name: &ObjectName, observation: Observation) {
        let subject = format!("{}/{}", name.bucket, name.key);
        self.observations.lock().push((subject, observation));
    }

    async fn create_object(
        &self,
        gateway: &Gateway,
        name: &ObjectName,
        retention: Option<Retention>,
    ) -> Result<(ObjectInfo, Interval), S3Error> {
        let put_object = |client| put_empty_object(client, name.clone(), retention);
        let (info, write) = send_timed_request(gateway, put_object).await?;
        let observation = Observation::Date {
            write: write.clone(),
            unix_ms: info.modified_unix_ms as i64,
        };
        self.record_observation(name, observation);
        Ok((info, write))
    }

    fn add_pending_removal(&self, name: ObjectName, period: Period, write: Interval) {
        self.pending_removals.lock().push(PendingRemoval {
            name,
            period,
            write,
            unknown_since_unix_ms: None,
        });
    }

    /// The retention is part of the write if `is_initial`, and otherwise a request of its own.
    async fn start_retention(
        &self,
        gateway: &Gateway,
        name: ObjectName,
        duration_ms: i64,
        is_initial: bool,
    ) -> Result<(), S3Error> {
        let until_unix_ms = get_true_unix_ms() + duration_ms;
        let retention = Some(Retention {
            mode: RetentionMode::Compliance,
            until_unix_ms: until_unix_ms as u64,
        });
        let creation = self.create_object(gateway, &name, retention.filter(|_| is_initial));
        let (ObjectInfo { name: version, .. }, mut write) = creation.await?;
        if !is_initial {
            let change = VersionChange::SetRetention {
                bypasses_governance: false,
                retention,
            };
            let name = name.clone();
            let set_retention =
                async move |client: Client| client.change_version(&name, version, change).await;
            ((), write) = send_timed_request(gateway, set_retention).await?;
        }
        let period = Period::Retention {
            version,
            until_unix_ms,
        };
        self.add_pending_removal(name, period, write);
        Ok(())
    }

    /// In `LOCKED_BUCKET`, which has versions, a second write starts the age of a noncurrent one.
    async fn start_age(
        &self,
        gateway: &Gateway,
        name: ObjectName,
        age_ms: i64,
    ) -> Result<(), S3Error> {
        let (_, mut write) = self.create_object(gateway, &name, None).await?;
        if name.bucket == LOCKED_BUCKET {
            let put_object = |client| put_empty_object(client, name.clone(), None);
            (_, write) = send_timed_request(gateway, put_object).await?;
        }
        self.add_pending_removal(name, Period::Age { age_ms }, write);
        Ok(())
    }

    /// Writes through the gateway `index`, and after `OVERWRITE_DELAY` through another.
    async fn overwrite_key(&self, index: usize, name: ObjectName) -> Result<(), S3Error> {
        let first_write = self.create_object(&self.gateways[index], &name, None);
        let second_write = async {
            sleep(OVERWRITE_DELAY).await;
            let gateway = &self.gateways[(index + 1) % self.gateways.len()];
            let put_object = |client| put_empty_object(client, name.clone(), None);
            send_timed_request(gateway, put_object).await
        };
        let (first_result, second_result) = tokio::join!(first_write, second_write);
        let (info, write) = second_result?;
        let was_stalled = !first_result.is_ok_and(|(_, first)| first.end() < write.start());
        if was_stalled {
            self.overwrites.lock().push((name, info.version));
        }
        Ok(())
    }

    /// Prefers a recent one, because a clock that was wrong at its start may soon be corrected.
    fn take_pending_removal(&self, random: &mut SmallRng) -> Option<PendingRemoval> {
        let mut removals = self.pending_removals.lock();
        let last_index = removals.len().checked_sub(1)?;
        let distance = (removals.len() as f64 * random.random::<f64>().powi(2)) as usize;
        Some(removals.remove(last_index - distance))
    }

    async fn attempt_removal(
        &self,
        gateway: &Gateway,
        mut pending: PendingRemoval,
    ) -> Result<(), S3Error> {
        let start_unix_ms = pending
            .unknown_since_unix_ms
            .unwrap_or_else(get_true_unix_ms);
        let remove = |client| remove_version(client, pending.name.clone(), pending.period);
        let result = send_timed_request(gateway, remove).await;
        if !matches!(result, Ok((true, _))) {
            if result.is_err() {
                pending.unknown_since_unix_ms = Some(start_unix_ms);
            }
            let mut removals = self.pending_removals.lock();
            let index = removals.partition_point(|other| other.write.end() <= pending.write.end());
            removals.insert(index, pending);
            return result.map(drop);
        }
        let (write, removal) = (pending.write, start_unix_ms..=get_true_unix_ms());
        let observation = match pending.period {
            Period::Retention { until_unix_ms, .. } => Observation::RetentionEnd {
                write,
                until_unix_ms,
                removal,
            },
            Period::Age { age_ms } => Observation::Expiry {
                write,
                age_ms,
                removal,
            },
        };
        self.record_observation(&pending.name, observation);
        Ok(())
    }

    /// Looks up the overwritten keys, and attempts every pending removal once.
    pub async fn observe_all_keys(&self) -> anyhow::Result<()> {
        let gateway = &self.gateways[0];
        let overwrites = std::mem::take(&mut *self.overwrites.lock());
        for (name, version) in overwrites {
            let (object, _) = retry_until_ok("a lookup of an overwritten key", async || {
                let name = name.clone();
                let lookup = async move |client: Client| client.lookup_object(&name).await;
                Ok(send_timed_request(gateway, lookup).await?)
            })
            .await?;
            let is_undone = object.get_info().version != version;
            self.record_observation(&name, Observation::Overwrite { is_undone });
        }
        let removals = std::mem::take(&mut *self.pending_removals.lock());
        stream::iter(removals)
            .for_each_concurrent(MAX_CONCURRENT_REMOVAL_COUNT, async |removal| {
                // A removal that fails stays pending.
                _ = self.attempt_removal(gateway, removal).await;
            })
            .await;
        Ok(())
    }
}
