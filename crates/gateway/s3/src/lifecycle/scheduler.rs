//! Keeps the copy of the rules fresh, and runs the scans that are due under the hospital's lease.

use super::RuleCache;
use super::metrics::LifecycleMetrics;
use super::progress::StoredProgress;
use super::rule_cache::{BucketRules, RulesByBucket};
use super::rules::DAY_MS;
use super::scan::{BucketScan, ScanContext};
use crate::audit::AuditLog;
use crate::{GatewayError, LifecycleConfig};
use coravel_client::{Client, ClientError, Refusal};
use coravel_runtime::read_wall_clock_ms;
use coravel_service::{ProblemKind, Readiness, ServiceContext};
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

/// A held lease.
struct Lease {
    progress: StoredProgress,
    renewed_at: Instant,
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
            loop {
                sleep(self.poll_interval).await;
                let failure_count = self.context.metrics.failed_scans.get();
                if let Err(error) = self.run_due_scans().await {
                    self.report_failure(&error);
                }
                // Each attempt can add a page of keys to the audit log.
                if self.context.metrics.failed_scans.get() > failure_count {
                    sleep(self.poll_interval * POLL_COUNT_PER_LEASE).await;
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

    fn report_failure(&self, error: &GatewayError) {
        if !is_superseded(error) {
            self.context.metrics.failed_scans.inc();
            tracing::warn!(%error, "cannot apply lifecycle rules; retrying");
        }
    }

    async fn read_catalog_date(&self) -> Result<u64, GatewayError> {
        let (_, date_unix_ms) = self.context.client.list_lifecycles().await?;
        let reason = "the catalog has sent no date".to_owned();
        Ok(date_unix_ms.ok_or(ClientError::CatalogUnavailable { reason })?)
    }

    async fn run_due_scans(&self) -> Result<(), GatewayError> {
        if self.cache.get_rules().is_empty() {
            return Ok(());
        }
        let mut progress = StoredProgress::load(&self.context.client).await?;
        // Rules that are older than `progress` would discard the cursors of their successors.
        self.cache.refresh_rules(&self.context.client).await?;
        let rules = self.cache.get_rules();
        let date_unix_ms = self.read_catalog_date().await?;
        let lease_duration = MIN_LEASE_DURATION.max(self.poll_interval * POLL_COUNT_PER_LEASE);
        let interval_ms = u64::try_from(self.scan_interval.as_millis()).unwrap_or(u64::MAX);
        let buckets = progress
            .content
            .plan_scans(&rules, date_unix_ms, interval_ms);
        if buckets.is_empty()
            || progress.content.is_leased_to_other(
                self.owner,
                date_unix_ms,
                lease_duration.as_millis() as u64,
            )
        {
            return Ok(());
        }
        progress.content.owner = Some(self.owner);
        let mut lease = Lease {
            progress,
            renewed_at: Instant::now(),
        };
        self.renew_lease(&mut lease).await?;
        for bucket in buckets {
            self.scan_bucket(&mut lease, &bucket, &rules[&bucket])
                .await?;
        }
        lease.progress.content.owner = None;
        lease.progress.store(&self.context.client).await
    }

    async fn renew_lease(&self, lease: &mut Lease) -> Result<(), GatewayError> {
        lease.progress.content.renewed_unix_ms = self.read_catalog_date().await?;
        lease.progress.store(&self.context.client).await?;
        lease.renewed_at = Instant::now();
        Ok(())
    }

    /// Fails only if the lease is lost. Any other error leaves the bucket to the next poll.
    async fn scan_bucket(
        &self,
        lease: &mut Lease,
        bucket: &str,
        rules: &BucketRules,
    ) -> Result<(), GatewayError> {
        let cursor = lease.progress.content.buckets[bucket].cursor.clone();
        let (Some(document), Some(cursor)) = (&rules.document, cursor) else {
            return Ok(());
        };
        let mut scan = BucketScan::new(&self.context, bucket, document, rules.revision, cursor);
        loop {
            if lease.renewed_at.elapsed() >= self.poll_interval {
                self.renew_lease(lease).await?;
            }
            // An entry must be due on both clocks, so one wrong clock expires nothing early.
            let date_unix_ms = lease
                .progress
                .content
                .renewed_unix_ms
                .min(read_wall_clock_ms());
            match scan.scan_page(date_unix_ms).await {
                Ok(entry_count) => sleep(DELAY_PER_ENTRY * entry_count as u32).await,
                Err(error) => {
                    self.report_failure(&error);
                    return Ok(());
                }
            }
            let progress = lease.progress.content.buckets.get_mut(bucket);
            let progress = progress.expect("plan_scans has added the bucket");
            progress.cursor = scan.get_cursor();
            if progress.cursor.is_none() {
                self.context.metrics.completed_scans.inc();
                return Ok(());
            }
        }
    }
}
