//! A recent copy of the hospital's rules. A request reads it without a query, and the catalog
//! refuses a deletion by an outdated rule.

use super::RuleDocument;
use crate::GatewayError;
use crate::setting::read_setting;
use arc_swap::ArcSwap;
use coravel_client::{
    Client, ClientError, ObjectInfo, ObjectName, Refusal, Tags, build_rules_setting_name,
};
use coravel_types::CommitIndex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::Mutex;

#[derive(Clone)]
pub(super) struct BucketRules {
    pub revision: CommitIndex,
    pub is_paused: bool,
    /// `None` if the keyring does not open it, or this release does not understand it.
    pub document: Option<Arc<RuleDocument>>,
}

pub(super) type RulesByBucket = BTreeMap<String, BucketRules>;

#[derive(Default)]
pub(crate) struct RuleCache {
    buckets: ArcSwap<RulesByBucket>,
    /// Keeps an earlier refresh from replacing the result of a later one.
    refresh_lock: Mutex<()>,
}

impl RuleCache {
    pub(super) fn get_rules(&self) -> Arc<RulesByBucket> {
        self.buckets.load_full()
    }

    /// Reads the rules that have changed, and returns the catalog's date.
    pub async fn refresh_rules(&self, client: &Client) -> Result<Option<u64>, ClientError> {
        let _guard = self.refresh_lock.lock().await;
        let (previous, mut buckets) = (self.get_rules(), RulesByBucket::new());
        let (entries, date_unix_ms) = client.list_lifecycles().await?;
        for entry in entries {
            // A restored catalog can use a revision again, and pauses the rules before that.
            let cached = previous.get(&entry.bucket).filter(|rules| {
                (rules.revision, rules.is_paused) == (entry.revision, entry.is_paused)
            });
            let (revision, document) = match cached.and_then(|rules| rules.document.clone()) {
                Some(document) => (entry.revision, Some(document)),
                None => {
                    match read_setting(client, &build_rules_setting_name(&entry.bucket)).await {
                        Ok(Some((revision, document))) => (revision, Some(Arc::new(document))),
                        Ok(None)
                        | Err(GatewayError::Client(ClientError::Refused(Refusal::NoSuchBucket))) => {
                            continue;
                        }
                        Err(GatewayError::Client(error))
                            if !matches!(error, ClientError::Unauthentic(_)) =>
                        {
                            return Err(error);
                        }
                        Err(_) => (entry.revision, None),
                    }
                }
            };
            let rules = BucketRules {
                revision,
                is_paused: entry.is_paused && revision == entry.revision,
                document,
            };
            buckets.insert(entry.bucket, rules);
        }
        self.buckets.store(Arc::new(buckets));
        Ok(date_unix_ms)
    }

    /// Reads the rules of a bucket that this gateway has just changed, which ends their pause.
    pub async fn refresh_bucket(&self, client: &Client, bucket: &str) -> Result<(), GatewayError> {
        let _guard = self.refresh_lock.lock().await;
        let setting = read_setting(client, &build_rules_setting_name(bucket)).await?;
        let rules = setting.map(|(revision, document)| BucketRules {
            revision,
            is_paused: false,
            document: Some(Arc::new(document)),
        });
        self.replace_bucket(bucket, rules);
        Ok(())
    }

    fn replace_bucket(&self, bucket: &str, rules: Option<BucketRules>) {
        self.buckets.rcu(|buckets| {
            let mut buckets = RulesByBucket::clone(buckets);
            buckets.remove(bucket);
            buckets.extend(rules.clone().map(|rules| (bucket.to_owned(), rules)));
            buckets
        });
    }

    /// Drops the rules of a bucket that this gateway has deleted.
    pub fn remove_bucket(&self, bucket: &str) {
        self.replace_bucket(bucket, None);
    }

    /// Returns the first expiry of a current version in Unix milliseconds, and the ID of its rule.
    pub fn predict_expiry(
        &self,
        name: &ObjectName,
        info: &ObjectInfo,
        tags: &Tags,
    ) -> Option<(u64, String)> {
        let buckets = self.buckets.load();
        let rules = buckets.get(&name.bucket)?.document.as_ref()?.rules.iter();
        let expiries =
            rules.filter_map(|rule| Some((rule.predict_expiry(&name.key, info, tags)?, &rule.id)));
        expiries.min().map(|(unix_ms, id)| (unix_ms, id.clone()))
    }
}
