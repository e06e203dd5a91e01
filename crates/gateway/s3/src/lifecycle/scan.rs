//! Lists one bucket page by page, and deletes what is due.

use super::metrics::LifecycleMetrics;
use super::progress::Cursor;
use super::rules::{Candidate, Rule, RuleDocument};
use crate::audit::AuditLog;
use crate::{AuditedAction, GatewayError};
use coravel_client::{
    Client, ClientError, DeletionOutcome, Expiry, ExpiryTarget, ListPage, ListRange, ListedVersion,
    MAX_RETAINED_VERSION_COUNT, UploadInfo, VersionName,
};
use coravel_types::{CommitIndex, UploadId};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

const VERSION_PAGE_SIZE: u16 = 1000;
/// The abort of an upload can remove 10,000 rows.
const UPLOAD_PAGE_SIZE: u16 = 16;
/// A longer listing, as while a sealed bucket's index is built, continues beside the other scans.
const LISTING_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

enum Page {
    Uploads(ListPage<UploadInfo>),
    Versions(ListPage<ListedVersion>),
}

type Listing = AbortOnDropHandle<Result<Page, ClientError>>;

/// What the scans of a gateway share.
pub(super) struct ScanContext {
    pub client: Client,
    pub audit_log: AuditLog,
    pub metrics: LifecycleMetrics,
    pub day_ms: u64,
}

pub(super) struct BucketScan<'a> {
    context: &'a ScanContext,
    bucket: String,
    document: Arc<RuleDocument>,
    rules_revision: CommitIndex,
    /// The remaining listings, each with its prefix.
    upload_prefixes: VecDeque<String>,
    version_prefixes: VecDeque<String>,
    finished_upload_key: Option<String>,
    finished_version_key: Option<String>,
    /// The last entry of a truncated page.
    last_upload: Option<(String, UploadId)>,
    last_version: Option<(String, VersionName)>,
    /// The newest noncurrent versions of the key of `last_version` that have been listed and kept.
    retained_versions: Vec<VersionName>,
    /// The listing of the next page, if it has exceeded `LISTING_WAIT_TIMEOUT`. Its result may
    /// become outdated, because the catalog checks the conditions of each expiry.
    slow_listing: Option<Listing>,
}

/// Returns the last of `keys` that is followed by another key.
fn find_finished_key<'a>(mut keys: impl DoubleEndedIterator<Item = &'a String>) -> Option<String> {
    let last = keys.next_back()?;
    keys.rfind(|key| *key != last).cloned()
}

impl<'a> BucketScan<'a> {
    pub fn new(
        context: &'a ScanContext,
        bucket: &str,
        document: Arc<RuleDocument>,
        rules_revision: CommitIndex,
        cursor: Cursor,
    ) -> Self {
        let (upload_prefixes, finished_upload_key, finished_version_key) = match cursor {
            Cursor::Uploads(key) => (
                document.list_prefixes(|rule| rule.upload_days.is_some()),
                key,
                None,
            ),
            Cursor::Versions(key) => (Vec::new(), None, key),
        };
        let has_version_action =
            |rule: &Rule| rule.expiration.is_some() || rule.noncurrent_expiration.is_some();
        let version_prefixes = document.list_prefixes(has_version_action);
        Self {
            context,
            bucket: bucket.to_owned(),
            rules_revision,
            upload_prefixes: upload_prefixes.into_iter().map(String::from).collect(),
            version_prefixes: version_prefixes.into_iter().map(String::from).collect(),
            document,
            finished_upload_key,
            finished_version_key,
            last_upload: None,
            last_version: None,
            retained_versions: Vec::new(),
            slow_listing: None,
        }
    }

    /// Returns where another process can continue, or `None` if the scan is complete.
    pub fn get_cursor(&self) -> Option<Cursor> {
        if !self.upload_prefixes.is_empty() {
            return Some(Cursor::Uploads(self.finished_upload_key.clone()));
        }
        let cursor = Cursor::Versions(self.finished_version_key.clone());
        (!self.version_prefixes.is_empty()).then_some(cursor)
    }

    /// Returns whether the listing of the next page is still running.
    pub fn is_waiting(&self) -> bool {
        let listing = self.slow_listing.as_ref();
        listing.is_some_and(|listing| !listing.is_finished())
    }

    /// Expires what is due at `date_unix_ms` on the next page, and returns the number of its entries.
    /// Returns `None` while that page is being listed.
    pub async fn scan_page(&mut self, date_unix_ms: u64) -> Result<Option<usize>, GatewayError> {
        if self.is_waiting() {
            return Ok(None);
        }
        let Some(mut listing) = self.slow_listing.take().or_else(|| self.start_listing()) else {
            return Ok(Some(0));
        };
        let Ok(result) = timeout(LISTING_WAIT_TIMEOUT, &mut listing).await else {
            self.slow_listing = Some(listing);
            return Ok(None);
        };
        let page = result.map_err(|error| ClientError::CatalogUnavailable {
            reason: format!("the task of a listing has ended without a result: {error}"),
        })?;
        let entry_count = match page? {
            Page::Uploads(page) => self.scan_uploads(page, date_unix_ms).await?,
            Page::Versions(page) => self.scan_versions(page, date_unix_ms).await?,
        };
        self.context
            .metrics
            .scanned_entries
            .inc_by(entry_count as u64);
        Ok(Some(entry_count))
    }

    /// Returns `None` if no page remains.
    fn start_listing(&self) -> Option<Listing> {
        let (client, bucket) = (self.context.client.clone(), self.bucket.clone());
        let task = if let Some(prefix) = self.upload_prefixes.front() {
            let (last_key, after_upload) = self.last_upload.clone().unzip();
            let range = ListRange {
                prefix: prefix.clone(),
                delimiter: None,
                start_after: last_key.or(self.finished_upload_key.clone()),
                max_count: UPLOAD_PAGE_SIZE,
            };
            tokio::spawn(async move {
                let page = client.list_uploads(&bucket, range, after_upload).await?;
                Ok(Page::Uploads(page))
            })
        } else {
            let (last_key, after_version) = self.last_version.clone().unzip();
            let range = ListRange {
                prefix: self.version_prefixes.front()?.clone(),
                delimiter: None,
                start_after: last_key.or(self.finished_version_key.clone()),
                max_count: VERSION_PAGE_SIZE,
            };
            tokio::spawn(async move {
                let page = client.list_versions(&bucket, range, after_version).await?;
                Ok(Page::Versions(page))
            })
        };
        Some(AbortOnDropHandle::new(task))
    }

    async fn scan_uploads(
        &mut self,
        page: ListPage<UploadInfo>,
        date_unix_ms: u64,
    ) -> Result<usize, GatewayError> {
        let expiries = page.entries.iter().filter_map(|upload| {
            self.find_due_expiry(date_unix_ms, |rule| {
                rule.plan_upload_expiry(upload, self.context.day_ms)
            })
        });
        self.expire_entries("ExpireUploads", expiries.collect())
            .await?;
        let finished_key = find_finished_key(page.entries.iter().map(|upload| &upload.key));
        self.finished_upload_key = finished_key.or(self.finished_upload_key.take());
        let last = page.entries.last().filter(|_| page.is_truncated);
        self.last_upload = last.map(|upload| (upload.key.clone(), upload.upload));
        self.upload_prefixes.pop_front_if(|_| last.is_none());
        Ok(page.entries.len())
    }

    async fn scan_versions(
        &mut self,
        page: ListPage<ListedVersion>,
        date_unix_ms: u64,
    ) -> Result<usize, GatewayError> {
        let last_key = self.last_version.take().map(|(key, _)| key);
        let (mut previous_key, mut expiries) = (last_key.as_ref(), Vec::new());
        let mut needs_names = true;
        for (index, version) in page.entries.iter().enumerate() {
            let key = &version.object.key;
            if previous_key.replace(key) != Some(key) {
                self.retained_versions.clear();
            }
            // At the end of a page it is unknown, and the catalog decides.
            let has_older_version = page
                .entries
                .get(index + 1)
                .is_some_and(|next| next.object.key == *key);
            match self.plan_version(version, has_older_version, date_unix_ms) {
                Some(mut expiry) => {
                    // Only a key that an earlier page has started can exceed the catalog's search.
                    if needs_names
                        && last_key.as_ref() == Some(key)
                        && let ExpiryTarget::Noncurrent {
                            retained_count: 1..,
                            ..
                        } = expiry.target
                    {
                        expiry.retained_versions = Some(self.retained_versions.clone());
                        needs_names = false;
                    }
                    expiries.push(expiry);
                }
                None if version.is_latest || version.is_delete_marker => {}
                None => {
                    self.retained_versions.push(version.name);
                    self.retained_versions
                        .truncate(MAX_RETAINED_VERSION_COUNT as usize);
                }
            }
        }
        self.expire_entries("ExpireObjects", expiries).await?;
        let finished_key =
            find_finished_key(page.entries.iter().map(|version| &version.object.key));
        self.finished_version_key = finished_key.or(self.finished_version_key.take());
        let last = page.entries.last().filter(|_| page.is_truncated);
        self.last_version =
            last.map(|version| (version.object.key.clone(), version.build_cursor()));
        self.version_prefixes.pop_front_if(|_| last.is_none());
        Ok(page.entries.len())
    }

    fn plan_version(
        &self,
        version: &ListedVersion,
        has_older_version: bool,
        date_unix_ms: u64,
    ) -> Option<Expiry> {
        // Tags that the keyring does not open match no filter.
        let tags = self.context.client.open_listed_tags(&self.bucket, version);
        let candidate = Candidate {
            version,
            tags: &tags.unwrap_or_default(),
            newer_noncurrent_count: self.retained_versions.len() as u32,
            has_older_version,
        };
        self.find_due_expiry(date_unix_ms, |rule| {
            rule.plan_version_expiry(&candidate, self.context.day_ms)
        })
    }

    fn find_due_expiry(
        &self,
        date_unix_ms: u64,
        plan_expiry: impl Fn(&Rule) -> Option<Expiry>,
    ) -> Option<Expiry> {
        let mut expiries = self.document.rules.iter().filter_map(plan_expiry);
        expiries.find(|expiry| expiry.due_unix_ms <= date_unix_ms)
    }

    async fn expire_entries(
        &self,
        operation: &'static str,
        expiries: Vec<Expiry>,
    ) -> Result<(), GatewayError> {
        if expiries.is_empty() {
            return Ok(());
        }
        let action = AuditedAction {
            operation,
            bucket: self.bucket.clone(),
            keys: expiries.iter().map(describe_expiry).collect(),
            ..AuditedAction::default()
        };
        let ScanContext {
            client,
            audit_log,
            metrics,
            ..
        } = self.context;
        let run = audit_log.run_action(action, |mut action| async move {
            let result = client
                .expire_entries(&self.bucket, self.rules_revision, expiries.clone())
                .await;
            if !matches!(result, Err(ClientError::OutcomeUnknown { .. })) {
                action.keys.clear();
            }
            for (expiry, outcome) in expiries.iter().zip(result.iter().flatten()) {
                if matches!(
                    outcome,
                    DeletionOutcome::Deleted | DeletionOutcome::MarkerRemoved
                ) {
                    action.keys.push(describe_expiry(expiry));
                    metrics.count_expiry(expiry.target);
                }
            }
            (action, result.map(drop))
        });
        Ok(run.await??)
    }
}

/// Returns the entry of an audit record. As in DeleteObjects, it names a version that is removed.
fn describe_expiry(expiry: &Expiry) -> (String, Option<String>) {
    let version_id = match expiry.target {
        ExpiryTarget::Noncurrent { version, .. } | ExpiryTarget::OnlyMarker(version) => {
            Some(version.name.to_string())
        }
        ExpiryTarget::Current(_) | ExpiryTarget::Upload(_) => None,
    };
    (expiry.key.clone(), version_id)
}
