//! Returns the keys under a prefix to a point in time. Nothing is copied or removed, so a restore
//! to another time corrects it (journal/versions.md).

use crate::{Client, ClientError, ListedVersion, Result};
use coravel_protocol::command::{ObjectName, Precondition, Refusal};
use coravel_protocol::query::{GetBucket, ListKeyPeriods, ListRange};
use coravel_protocol::versions::{VersionChange, VersionName};
use coravel_runtime::read_wall_clock_ms;
use coravel_types::FeatureLevel;
use futures::{StreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const CONCURRENCY: usize = 32;
const PAGE_SIZE: u16 = 1000;

#[derive(Clone, Debug)]
pub struct RestoreRequest {
    pub bucket: String,
    pub prefix: String,
    /// On the catalog's date clock, like `Last-Modified`.
    pub time_unix_ms: u64,
    /// Leaves the keys that were absent at that time unchanged.
    pub keeps_new_keys: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreOutcome {
    Unchanged,
    /// This version is current again.
    Restored(VersionName),
    /// The key was absent at that time, and now has a delete marker.
    Deleted,
    /// No remaining version is known to have been the latest at that time. The key is unchanged.
    VersionMissing,
    /// The version of that time fails authentication. The key is unchanged.
    Unauthentic,
    /// The key was changed during the restore, and keeps that change.
    ChangedConcurrently,
    /// The key needs a delete marker, and has a null version. Below feature level 10, a suspension of
    /// versioning could make the marker replace that version. The key is unchanged.
    UpgradeRequired,
}

/// What a restore will do with one key.
#[derive(Clone, Debug)]
pub struct KeyPlan {
    pub key: String,
    pub outcome: RestoreOutcome,
    /// `None` if the key has no version left.
    latest: Option<ListedVersion>,
}

/// The versions of one key that decide its restore.
struct KeyHistory {
    latest: ListedVersion,
    /// The latest version at the requested time.
    target: Option<ListedVersion>,
    has_null_version: bool,
}

/// A restore in progress. Call `plan_page` until it returns `None`, and `apply_plans` for each page.
pub struct Restore<'a> {
    client: &'a Client,
    request: &'a RestoreRequest,
    /// The `KeyPeriod::version` of each key under the prefix whose period contains the time.
    periods: BTreeMap<String, Option<VersionName>>,
    /// The keys of `periods` that a page has included.
    planned_keys: BTreeSet<String>,
    history_start_unix_ms: Option<u64>,
    lost_period: Option<(u64, Option<u64>)>,
    date_lead: Duration,
    /// Whether the cluster's feature level has `VersionChange::AddDeleteMarker`.
    has_marker_command: bool,
    stage: Stage,
    /// The last listed key, which may continue on the next page.
    unfinished: Option<KeyHistory>,
}

enum Stage {
    Versions {
        cursor: Option<(String, VersionName)>,
    },
    RemovedKeys,
    Finished,
}

fn was_latest_at(version: &ListedVersion, time_unix_ms: u64) -> bool {
    let mut periods = version.history.ended_periods.iter();
    (version.is_latest && version.object.info.modified_unix_ms <= time_unix_ms)
        || periods.any(|&(start, end)| (start..end).contains(&time_unix_ms))
}

impl KeyHistory {
    fn plan_outcome(&self, restore: &Restore, has_period: bool) -> RestoreOutcome {
        let request = restore.request;
        let existed = has_period || self.latest.history.key_created_unix_ms <= request.time_unix_ms;
        match &self.target {
            None if existed => RestoreOutcome::VersionMissing,
            Some(target) if !target.is_delete_marker && target.is_latest => {
                RestoreOutcome::Unchanged
            }
            Some(target) if !target.object.is_authentic => RestoreOutcome::Unauthentic,
            Some(target) if !target.is_delete_marker => RestoreOutcome::Restored(target.name),
            _ if self.latest.is_delete_marker || request.keeps_new_keys => {
                RestoreOutcome::Unchanged
            }
            _ if self.has_null_version && !restore.has_marker_command => {
                RestoreOutcome::UpgradeRequired
            }
            _ => RestoreOutcome::Deleted,
        }
    }
}

impl<'a> Restore<'a> {
    pub async fn start(client: &'a Client, request: &'a RestoreRequest) -> Result<Self> {
        let bucket = request.bucket.clone();
        let query = client.0.translator.run_query(GetBucket { bucket }, true);
        let (entry, catalog_unix_ms, _) = query.await?;
        // The time may be a version's date, or a reading of this host's clock.
        let own_unix_ms = read_wall_clock_ms();
        let now_unix_ms = own_unix_ms.max(catalog_unix_ms.unwrap_or(0));
        if request.time_unix_ms / 1000 > now_unix_ms / 1000 {
            let reason = "the time of the restore is in the future".into();
            return Err(Refusal::InvalidRequest { reason }.into());
        }
        if !entry.versioning.is_some_and(|state| state.is_enabled) {
            let reason = "a restore needs the bucket's versioning to be enabled".into();
            return Err(Refusal::InvalidRequest { reason }.into());
        }
        let level = client.refresh_map().await?.membership.feature_level;
        let mut restore = Self {
            client,
            request,
            periods: BTreeMap::new(),
            planned_keys: BTreeSet::new(),
            history_start_unix_ms: None,
            lost_period: None,
            date_lead: Duration::from_millis(now_unix_ms - own_unix_ms),
            has_marker_command: level >= FeatureLevel::GUARDED_ERASURE,
            stage: Stage::Versions { cursor: None },
            unfinished: None,
        };
        restore.load_periods().await?;
        Ok(restore)
    }

    /// Returns the date before which the bucket may have had keys that no plan names, or `None` if
    /// the cluster's feature level records no removed key.
    pub fn get_history_start(&self) -> Option<u64> {
        self.history_start_unix_ms
    }

    /// Returns `KeyPeriodPage::lost_period`. If there is one, the plans may be wrong.
    pub fn get_lost_period(&self) -> Option<(u64, Option<u64>)> {
        self.lost_period
    }

    /// Returns how far the catalog's dates are ahead of this host's clock.
    pub fn get_date_lead(&self) -> Duration {
        self.date_lead
    }

    async fn load_periods(&mut self) -> Result<()> {
        let (request, mut cursor) = (self.request, None);
        loop {
            let query = ListKeyPeriods {
                bucket: request.bucket.clone(),
                date_unix_ms: request.time_unix_ms,
                cursor,
            };
            let (page, form) = self.client.run_key_query(query).await?;
            self.lost_period = page.lost_period;
            for period in page.periods {
                let key = form.open_key(&period.key)?;
                if key.starts_with(&request.prefix) {
                    let version = self.periods.entry(key).or_default();
                    *version = version.or(period.version);
                }
            }
            self.history_start_unix_ms = Some(page.history_start_unix_ms);
            cursor = page.cursor;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns the keys that have versions in order, and then those that have lost all of them.
    pub async fn plan_page(&mut self) -> Result<Option<Vec<KeyPlan>>> {
        match std::mem::replace(&mut self.stage, Stage::Finished) {
            Stage::Versions { cursor } => self.plan_versions(cursor).await.map(Some),
            Stage::RemovedKeys => self.plan_removed_keys().await.map(Some),
            Stage::Finished => Ok(None),
        }
    }

    async fn plan_versions(
        &mut self,
        cursor: Option<(String, VersionName)>,
    ) -> Result<Vec<KeyPlan>> {
        let request = self.request;
        let (start_after, after_version) = cursor.unzip();
        let range = ListRange {
            prefix: request.prefix.clone(),
            delimiter: None,
            start_after,
            max_count: PAGE_SIZE,
        };
        let listing = self
            .client
            .list_versions(&request.bucket, range, after_version);
        let page = listing.await?;
        let last = page.entries.last().filter(|_| page.is_truncated);
        let cursor = last.map(|last| (last.object.key.clone(), last.build_cursor()));
        let mut histories = Vec::from_iter(self.unfinished.take());
        for version in page.entries {
            // A later null version has the name of the one in the period.
            let has_period = self.periods.get(&version.object.key) == Some(&Some(version.name))
                && version.get_written_unix_ms() <= request.time_unix_ms;
            let is_target = has_period || was_latest_at(&version, request.time_unix_ms);
            let has_null_version = version.name == VersionName::Null;
            let target = is_target.then(|| version.clone());
            match histories.last_mut() {
                Some(history) if history.latest.object.key == version.object.key => {
                    history.target = history.target.take().or(target);
                    history.has_null_version |= has_null_version;
                }
                _ => histories.push(KeyHistory {
                    latest: version,
                    target,
                    has_null_version,
                }),
            }
        }
        self.unfinished = histories.pop_if(|_| cursor.is_some());
        self.stage = match cursor {
            Some(_) => Stage::Versions { cursor },
            None => Stage::RemovedKeys,
        };
        let plans = histories.into_iter().map(|history| {
            let key = history.latest.object.key.clone();
            let has_period = self.periods.contains_key(&key);
            if has_period {
                self.planned_keys.insert(key.clone());
            }
            KeyPlan {
                key,
                outcome: history.plan_outcome(self, has_period),
                latest: Some(history.latest),
            }
        });
        Ok(plans.collect())
    }

    async fn plan_removed_keys(&mut self) -> Result<Vec<KeyPlan>> {
        // A key may have lost its versions before the listing reached it.
        if self.history_start_unix_ms.is_some() {
            self.load_periods().await?;
        }
        let plans = std::mem::take(&mut self.periods)
            .into_iter()
            .filter(|(key, _)| !self.planned_keys.contains(key))
            .map(|(key, version)| KeyPlan {
                key,
                outcome: version.map_or(RestoreOutcome::VersionMissing, |_| {
                    RestoreOutcome::ChangedConcurrently
                }),
                latest: None,
            });
        Ok(plans.collect())
    }

    /// Carries out `plans`, and calls `report_outcome` for each, in order. An error ends the page.
    pub async fn apply_plans(
        &self,
        plans: &[KeyPlan],
        mut report_outcome: impl FnMut(&str, RestoreOutcome),
    ) -> Result<()> {
        let mut results = stream::iter(plans)
            .map(|plan| async move { (self.apply_plan(plan).await, plan) })
            .buffered(CONCURRENCY);
        while let Some((result, plan)) = results.next().await {
            report_outcome(&plan.key, result?);
        }
        Ok(())
    }

    async fn apply_plan(&self, plan: &KeyPlan) -> Result<RestoreOutcome> {
        let name = ObjectName {
            bucket: self.request.bucket.clone(),
            key: plan.key.clone(),
        };
        let result = match (plan.outcome, &plan.latest) {
            (RestoreOutcome::Deleted, Some(latest)) if self.has_marker_command => {
                let change = VersionChange::AddDeleteMarker {
                    expected_position: latest.position,
                };
                self.client
                    .change_version(&name, Some(latest.name), change)
                    .await
            }
            (RestoreOutcome::Deleted, Some(latest)) => {
                let precondition = Precondition::Version(latest.object.info.version);
                let deletion =
                    self.client
                        .delete_objects(&name.bucket, vec![name.key], precondition);
                deletion.await
            }
            (RestoreOutcome::Restored(version), Some(latest)) => {
                let change = VersionChange::Promote {
                    expected_position: latest.position,
                };
                self.client
                    .change_version(&name, Some(version), change)
                    .await
            }
            _ => Ok(()),
        };
        match result {
            Err(
                ClientError::OrderUnknown
                | ClientError::Refused(
                    Refusal::PreconditionFailed
                    | Refusal::NoSuchVersion
                    | Refusal::DeleteMarker { .. },
                ),
            ) => Ok(RestoreOutcome::ChangedConcurrently),
            result => result.map(|()| plan.outcome),
        }
    }
}
