//! Keeps the copy of the rules fresh, and runs the scans that are due under the hospital's lease.

use super::RuleCache;
use super::metrics::LifecycleMetrics;
use super::progress::{ScanProgress, StoredProgress, remove_obsolete_progress};
use super::rule_cache::{BucketRules, RulesByBucket};
use super::rules::DAY_MS;
use super::scan::{BucketScan, ScanContext};
use crate::audit::AuditLog;
use crate::{GatewayError, LifecycleConfig};
use coravel_client::{Client, ClientError, Refusal};
use coravel_runtime::read_wall_clock_ms;
use coravel_service::{ProblemKind, Readiness, ServiceContext};
use coravel_types::CommitIndex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(10);
const MIN_LEASE_DURATION: Duration = Duration::from_secs(3);
const POLL_COUNT_PER_LEASE: u32 = 6;
/// Limits a scan to 20,000 entries a second.
const DELAY_PER_ENTRY: Duration = Duration::from_micros(50);
const MAX_NAMED_BUCKET_COUNT: usize = 4;

pub(crate) struct Scheduler {
    context: ScanContext,
    cache: Arc<RuleCache>,
    readiness: Readiness,
    /// Identifies this process in the lease.
    owner: u64,
    scan_interval: Duration,
    /// Also the interval between two renewals of the lease, which store the cursor.
    poll_interval: Duration,
}

/// A scan that this process has started under the current lease, and has not completed.
struct RunningScan<'a> {
    scan: BucketScan<'a>,
    started_unix_ms: u64,
}

/// What a gateway remembers while it holds the lease. Rules are identified by their revisions.
#[derive(Default)]
struct Session<'a> {
    running_scans: BTreeMap<CommitIndex, RunningScan<'a>>,
    /// The last turn of the first scan of some rules, or for `None` that of the periodic scans.
    turn_times: BTreeMap<Option<CommitIndex>, Instant>,
}

/// By the revision of their rules, when failed scans may run again. It outlasts the lease.
type RetryTimes = BTreeMap<CommitIndex, Instant>;

impl Session<'_> {
    /// Returns once a running scan can continue, or at `deadline`.
    async fn wait_for_listing(&self, deadline: Instant) {
        let scans = || self.running_scans.values();
        while Instant::now() < deadline && scans().all(|running| running.scan.is_waiting()) {
            sleep(MIN_POLL_INTERVAL).await;
        }
    }
}

/// Whether `error` means that the rules, the bucket or the lease have changed during a scan.
fn is_superseded(error: &GatewayError) -> bool {
    matches!(
        error,
        GatewayError::Client(ClientError::Refused(
            Refusal::PreconditionFailed | Refusal::Conflict | Refusal::NoSuchBucket
        ))
    )
}

fn describe_buckets(
    rules: &RulesByBucket,
    is_included: fn(&BucketRules) -> bool,
) -> Option<String> {
    let buckets = rules.iter().filter(|(_, rules)| is_included(rules));
    let names = Vec::from_iter(buckets.map(|(bucket, _)| bucket.as_str()));
    let (named, others) = names.split_at(names.len().min(MAX_NAMED_BUCKET_COUNT));
    let suffix = (!others.is_empty()).then(|| format!(" and {} more buckets", others.len()));
    (!named.is_empty()).then(|| named.join(", ") + &suffix.unwrap_or_default())
}

impl Scheduler {
    pub fn new(
        service: &ServiceContext,
        config: &LifecycleConfig,
        client: Client,
        audit_log: AuditLog,
        cache: Arc<RuleCache>,
    ) -> Self {
        let day = config
            .test_day_duration
            .unwrap_or(Duration::from_millis(DAY_MS));
        if config.test_day_duration.is_some() {
            tracing::warn!(
                ?day,
                "lifecycle.test_day_duration is set, so objects expire at other times than their rules state"
            );
        }
        let scan_interval = config.interval.unwrap_or(day);
        Self {
            context: ScanContext {
                client,
                audit_log,
                metrics: LifecycleMetrics::new(&service.metrics),
                day_ms: u64::try_from(day.as_millis()).unwrap_or(u64::MAX),
            },
            cache,
            readiness: service.readiness.clone(),
            owner: rand::random(),
            scan_interval,
            poll_interval: (scan_interval / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL),
        }
    }

    /// Never returns.
    pub async fn run_tasks(self) {
        self.context.client.wait_until_ready().await;
        let refresh_loop = async {
            loop {
                // Requests and readiness already report an unavailable catalog.
                drop(self.cache.refresh_rules(&self.context.client).await);
                self.report_inactive_rules();
                sleep(self.poll_interval).await;
            }
        };
        let scan_loop = async {
            let mut retry_times = RetryTimes::new();
            loop {
                sleep(self.poll_interval).await;
                if let Err(error) = self.run_due_scans(&mut retry_times).await {
                    sleep(self.report_failure(&error)).await;
                }
            }
        };
        tokio::join!(refresh_loop, scan_loop);
    }

    fn report_inactive_rules(&self) {
        let rules = self.cache.get_rules();
        let paused_count = rules.values().filter(|rules| rules.is_paused).count();
        self.context.metrics.paused_buckets.set(paused_count as i64);
        let paused = describe_buckets(&rules, |rules| rules.is_paused).map(|names| {
            format!(
                "the lifecycle rules of {names} are paused, because the catalog was restored or has \
                 lost commits: check them, and put them again"
            )
        });
        let unreadable = describe_buckets(&rules, |rules| rules.document.is_none()).map(|names| {
            format!(
                "cannot read the lifecycle rules of {names}: check the keyring, or put them again"
            )
        });
        self.readiness
            .set_problem(ProblemKind::Lifecycle, paused.or(unreadable));
    }

    /// Returns the delay of the retry. Each attempt can add a page of keys to the audit log.
    fn report_failure(&self, error: &GatewayError) -> Duration {
        if is_superseded(error) {
            return Duration::ZERO;
        }
        self.context.metrics.failed_scans.inc();
        tracing::warn!(%error, "cannot apply lifecycle rules; retrying");
        self.poll_interval * POLL_COUNT_PER_LEASE
    }

    fn get_lease_duration(&self) -> Duration {
        MIN_LEASE_DURATION.max(self.poll_interval * POLL_COUNT_PER_LEASE)
    }

    /// Plans again at each renewal of the lease. Each first scan of changed rules takes turns with the
    /// others, and with the periodic scans as a whole, so no large bucket delays a change. A scan
    /// that waits for a listing or has failed is skipped.
    async fn run_due_scans(&self, retry_times: &mut RetryTimes) -> Result<(), GatewayError> {
        if self.cache.get_rules().is_empty() {
            return Ok(());
        }
        let client = &self.context.client;
        let interval_ms = u64::try_from(self.scan_interval.as_millis()).unwrap_or(u64::MAX);
        let lease_ms = self.get_lease_duration().as_millis() as u64;
        let (mut stored, mut session) = (StoredProgress::load(client).await?, Session::default());
        'renewal: loop {
            // Rules that are older than `stored` would discard the cursors of their successors.
            let date_unix_ms = self.cache.refresh_rules(client).await?.ok_or_else(|| {
                let reason = "the catalog has sent no date".to_owned();
                ClientError::CatalogUnavailable { reason }
            })?;
            let (rules, progress) = (self.cache.get_rules(), &mut stored.content);
            progress.retain_rules(&rules);
            let mut due = progress.list_due_scans(&rules, date_unix_ms, interval_ms);
            retry_times.retain(|_, time| *time > Instant::now());
            for buckets in [&mut due.changed, &mut due.periodic] {
                buckets.retain(|&bucket| !retry_times.contains_key(&rules[bucket].revision));
            }
            let buckets = due.changed.iter().chain(&due.periodic);
            let revisions = BTreeSet::from_iter(buckets.map(|&bucket| rules[bucket].revision));
            session
                .running_scans
                .retain(|revision, _| revisions.contains(revision));
            if (revisions.is_empty() && progress.owner != Some(self.owner))
                || progress.is_leased_to_other(self.owner, date_unix_ms, lease_ms)
            {
                return Ok(());
            }
            (progress.owner, progress.renewed_unix_ms) = (Some(self.owner), date_unix_ms);
            stored.store(client).await?;
            let deadline = Instant::now() + self.poll_interval;
            let changed = due.changed.chunks(1);
            let mut turns =
                Vec::from_iter(changed.map(|buckets| (Some(rules[buckets[0]].revision), buckets)));
            turns.push((None, &due.periodic));
            turns.sort_by_key(|(id, _)| session.turn_times.get(id).copied());
            for (id, buckets) in turns {
                session.turn_times.insert(id, Instant::now());
                for &bucket in buckets {
                    let (progress, rules) = (&mut stored.content, &rules[bucket]);
                    let scan = self.continue_scan(&mut session, progress, bucket, rules, deadline);
                    if let Err(error) = scan.await {
                        let delay = self.report_failure(&error).max(self.poll_interval);
                        retry_times.insert(rules.revision, Instant::now() + delay);
                    }
                    if Instant::now() >= deadline {
                        continue 'renewal;
                    }
                }
            }
            if !session.running_scans.is_empty() {
                session.wait_for_listing(deadline).await;
                continue;
            }
            stored.content.owner = None;
            stored.store(client).await?;
            return remove_obsolete_progress(client).await;
        }
    }

    /// Returns when the scan is complete or waits for a listing, or after the page that passes `deadline`.
    async fn continue_scan<'a>(
        &'a self,
        session: &mut Session<'a>,
        progress: &mut ScanProgress,
        bucket: &str,
        rules: &BucketRules,
        deadline: Instant,
    ) -> Result<(), GatewayError> {
        let (revision, Some(document)) = (rules.revision, rules.document.clone()) else {
            return Ok(());
        };
        let mut running = session.running_scans.remove(&revision).unwrap_or_else(|| {
            let (started_unix_ms, cursor) = progress.get_scan_position(revision);
            RunningScan {
                scan: BucketScan::new(&self.context, bucket, document, revision, cursor),
                started_unix_ms,
            }
        });
        loop {
            // An entry must be due on both clocks, so one wrong clock expires nothing early.
            let date_unix_ms = progress.renewed_unix_ms.min(read_wall_clock_ms());
            match running.scan.scan_page(date_unix_ms).await? {
                None => break,
                Some(0) => {}
                Some(entry_count) => sleep(DELAY_PER_ENTRY * entry_count as u32).await,
            }
            let cursor = running.scan.get_cursor();
            let is_complete = cursor.is_none();
            progress.record_scan(revision, running.started_unix_ms, cursor);
            if is_complete {
                self.context.metrics.completed_scans.inc();
                return Ok(());
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        session.running_scans.insert(revision, running);
        Ok(())
    }
}
