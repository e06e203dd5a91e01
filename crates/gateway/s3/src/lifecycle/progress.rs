//! The sealed setting in which a hospital's gateways share the progress of their scans.
//!
//! Its lease only saves work. Two gateways may scan at once, because each deletion is conditional.

use super::rule_cache::RulesByBucket;
use crate::GatewayError;
use coravel_client::{Client, SettingName};
use coravel_types::CommitIndex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const SETTING_NAME: &str = "lifecycle-scans";
/// The progress of release 0.9.0. It can contain keys, so it is removed.
const OBSOLETE_SETTING_NAME: &str = "lifecycle-progress";
/// With the most buckets that a hospital can have, this many cursors still fit in a setting.
const MAX_CURSOR_COUNT: usize = 64;

/// Every date is the catalog's, so that no gateway's clock can delay the others. The revision of a
/// bucket's rules identifies the bucket too, because a commit changes one setting.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ScanProgress {
    /// The random ID of the scanning process.
    pub owner: Option<u64>,
    pub renewed_unix_ms: u64,
    /// By revision, the start of the last complete scan.
    completed_scans: BTreeMap<u64, u64>,
    /// By revision, the start and the cursor.
    unfinished_scans: BTreeMap<u64, (u64, Cursor)>,
}

/// A scan lists the uploads, and then the versions. The key is the last one that it has finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Cursor {
    Uploads(Option<String>),
    Versions(Option<String>),
}

/// The buckets that `ScanProgress::list_due_scans` selects.
#[derive(Debug, Default, PartialEq)]
pub(super) struct DueScans<'a> {
    /// Those whose rules have had no complete scan, from the latest change.
    pub changed: Vec<&'a str>,
    /// The unfinished scans, then the others from the oldest.
    pub periodic: Vec<&'a str>,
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

    /// Drops the progress of replaced rules. `rules` must have been read after `self`.
    pub fn retain_rules(&mut self, rules: &RulesByBucket) {
        let revisions = BTreeSet::from_iter(rules.values().map(|rules| rules.revision.0));
        self.completed_scans
            .retain(|revision, _| revisions.contains(revision));
        self.unfinished_scans
            .retain(|revision, _| revisions.contains(revision));
    }

    pub fn list_due_scans<'a>(
        &self,
        rules: &'a RulesByBucket,
        date_unix_ms: u64,
        interval_ms: u64,
    ) -> DueScans<'a> {
        let (mut changed, mut periodic) = (Vec::new(), Vec::new());
        for (bucket, rules) in rules {
            let revision = rules.revision.0;
            let is_finished = !self.unfinished_scans.contains_key(&revision);
            match self.completed_scans.get(&revision) {
                _ if rules.is_paused || rules.document.is_none() => {}
                None => changed.push((revision, bucket.as_str())),
                Some(start) if is_finished && start.abs_diff(date_unix_ms) < interval_ms => {}
                Some(&start) => periodic.push((is_finished, start, bucket.as_str())),
            }
        }
        changed.sort_unstable();
        periodic.sort_unstable();
        DueScans {
            changed: changed.iter().rev().map(|scan| scan.1).collect(),
            periodic: periodic.iter().map(|scan| scan.2).collect(),
        }
    }

    /// Returns the start and the cursor of the unfinished scan, or those of a new one.
    pub fn get_scan_position(&self, revision: CommitIndex) -> (u64, Cursor) {
        let position = self.unfinished_scans.get(&revision.0).cloned();
        position.unwrap_or((self.renewed_unix_ms, Cursor::Uploads(None)))
    }

    /// `cursor` is `None` if the scan is complete. Beyond `MAX_CURSOR_COUNT` it is dropped, so another
    /// gateway would repeat that scan from its start.
    pub fn record_scan(
        &mut self,
        revision: CommitIndex,
        started_unix_ms: u64,
        cursor: Option<Cursor>,
    ) {
        let CommitIndex(revision) = revision;
        self.unfinished_scans.remove(&revision);
        match cursor {
            None => drop(self.completed_scans.insert(revision, started_unix_ms)),
            Some(cursor) if self.unfinished_scans.len() < MAX_CURSOR_COUNT => {
                self.unfinished_scans
                    .insert(revision, (started_unix_ms, cursor));
            }
            Some(_) => {}
        }
    }
}

fn build_setting_name(name: &str) -> SettingName {
    SettingName {
        bucket: None,
        name: name.to_owned(),
    }
}

pub(super) async fn remove_obsolete_progress(client: &Client) -> Result<(), GatewayError> {
    let name = build_setting_name(OBSOLETE_SETTING_NAME);
    if let Some((revision, _)) = client.try_open_setting(&name).await? {
        client
            .set_setting(&name, Some(revision), None, &client.get_keyring())
            .await?;
    }
    Ok(())
}

impl StoredProgress {
    /// An unreadable document counts as empty, which only repeats scans.
    pub async fn load(client: &Client) -> Result<Self, GatewayError> {
        let (revision, content) = client
            .try_open_setting(&build_setting_name(SETTING_NAME))
            .await?
            .unzip();
        let content = content.and_then(|bytes| serde_json::from_slice(&bytes.ok()?).ok());
        Ok(Self {
            content: content.unwrap_or_default(),
            revision,
        })
    }

    /// Fails with `PreconditionFailed` if another gateway has stored its own progress meanwhile.
    /// A cursor is a plain key, so a keyring from before a rotation must not open it.
    pub async fn store(&mut self, client: &Client) -> Result<(), GatewayError> {
        let (name, keyring) = (build_setting_name(SETTING_NAME), client.get_keyring());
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lifecycle::rule_cache::BucketRules;

    #[test]
    fn progress_of_the_most_buckets_fits_in_a_setting() {
        let mut progress = ScanProgress::default();
        // JSON escapes each of these bytes with six.
        let cursor = Cursor::Versions(Some("\u{1}".repeat(1024)));
        for index in 0..10_000 {
            for cursor in [None, Some(cursor.clone())] {
                progress.record_scan(CommitIndex(u64::MAX - index), u64::MAX, cursor);
            }
        }
        let size_bytes = serde_json::to_vec(&progress).unwrap().len();
        assert!(size_bytes < 1_000_000, "size_bytes={size_bytes}");
    }

    #[test]
    fn changed_unfinished_and_old_scans_are_due() {
        let buckets = ["a", "b", "c", "d", "e", "f", "paused"];
        let rules = RulesByBucket::from_iter((0..).zip(buckets).map(|(revision, bucket)| {
            let rules = BucketRules {
                revision: CommitIndex(revision),
                is_paused: bucket == "paused",
                document: Some(Default::default()),
            };
            (bucket.to_owned(), rules)
        }));
        let mut progress = ScanProgress::default();
        for (revision, started_unix_ms) in [(2, 20), (3, 10), (4, 99), (5, 99), (7, 0)] {
            progress.record_scan(CommitIndex(revision), started_unix_ms, None);
        }
        progress.record_scan(CommitIndex(5), 99, Some(Cursor::Versions(None)));
        progress.retain_rules(&rules);
        assert_eq!(progress.completed_scans.len(), 4);
        let expected = DueScans {
            changed: vec!["b", "a"],
            periodic: vec!["f", "d", "c"],
        };
        assert_eq!(progress.list_due_scans(&rules, 100, 50), expected);
    }
}
