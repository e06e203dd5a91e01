//! The sealed setting in which a hospital's gateways share the progress of their scans.
//!
//! Its lease only saves work. Two gateways may scan at once, because each deletion is conditional.

use super::rule_cache::RulesByBucket;
use crate::GatewayError;
use coravel_client::{Client, SettingName};
use coravel_types::CommitIndex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Every date is the catalog's, so that no gateway's clock can delay the others.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ScanProgress {
    /// The random ID of the scanning process.
    pub owner: Option<u64>,
    pub renewed_unix_ms: u64,
    pub buckets: BTreeMap<String, BucketProgress>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BucketProgress {
    pub rules_revision: CommitIndex,
    pub started_unix_ms: u64,
    /// `None` if the scan is complete.
    pub cursor: Option<Cursor>,
}

/// A scan lists the uploads, and then the versions. The key is the last one that it has finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Cursor {
    Uploads(Option<String>),
    Versions(Option<String>),
}

/// A `ScanProgress` with the revision that its next replacement expects.
pub(super) struct StoredProgress {
    pub content: ScanProgress,
    revision: Option<CommitIndex>,
}

impl ScanProgress {
    /// A date in the future, after a correction of the catalog's clocks, holds no lease for long.
    pub fn is_leased_to_other(&self, owner: u64, date_unix_ms: u64, lease_ms: u64) -> bool {
        self.owner.is_some_and(|holder| holder != owner)
            && self.renewed_unix_ms.abs_diff(date_unix_ms) < lease_ms
    }

    /// Starts the scans that are due, and returns the buckets with an unfinished scan, oldest first.
    pub fn plan_scans(
        &mut self,
        rules: &RulesByBucket,
        date_unix_ms: u64,
        interval_ms: u64,
    ) -> Vec<String> {
        self.buckets.retain(|bucket, _| rules.contains_key(bucket));
        let mut scans = Vec::new();
        for (bucket, rules) in rules {
            if rules.is_paused || rules.document.is_none() {
                continue;
            }
            let last = self.buckets.get(bucket).filter(|last| {
                last.rules_revision == rules.revision
                    && (last.cursor.is_some()
                        || last.started_unix_ms.abs_diff(date_unix_ms) < interval_ms)
            });
            let progress = last.cloned().unwrap_or(BucketProgress {
                rules_revision: rules.revision,
                started_unix_ms: date_unix_ms,
                cursor: Some(Cursor::Uploads(None)),
            });
            if progress.cursor.is_some() {
                scans.push((progress.started_unix_ms, bucket.clone()));
            }
            self.buckets.insert(bucket.clone(), progress);
        }
        scans.sort_unstable();
        scans.into_iter().map(|(_, bucket)| bucket).collect()
    }
}

impl StoredProgress {
    fn build_setting_name() -> SettingName {
        SettingName {
            bucket: None,
            name: "lifecycle-progress".to_owned(),
        }
    }

    /// An unreadable document counts as empty, which only repeats scans.
    pub async fn load(client: &Client) -> Result<Self, GatewayError> {
        let (revision, content) = client
            .try_open_setting(&Self::build_setting_name())
            .await?
            .unzip();
        let content = content.and_then(|bytes| serde_json::from_slice(&bytes.ok()?).ok());
        Ok(Self {
            content: content.unwrap_or_default(),
            revision,
        })
    }

    /// Fails with `PreconditionFailed` if another gateway has stored its own progress meanwhile.
    pub async fn store(&mut self, client: &Client) -> Result<(), GatewayError> {
        let (name, keyring) = (
            Self::build_setting_name(),
            client.get_keyring().select_first_key(),
        );
        let bytes = serde_json::to_vec(&self.content).expect("the progress is serializable");
        client
            .set_setting(&name, self.revision, Some(&bytes), &keyring)
            .await?;
        // If it is already another gateway's, the old revision makes the next call fail.
        if let Some(stored) = client.get_setting(&name).await?
            && stored.content == bytes
        {
            self.revision = Some(stored.revision);
        }
        Ok(())
    }
}
