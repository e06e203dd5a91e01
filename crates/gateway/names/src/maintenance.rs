//! A gateway's background work for sealed buckets. No request and no readiness waits for it.

use crate::translator::SealedBucket;
use crate::{Lister, NameError, Result};
use coravel_protocol::names::SealedNames;
use coravel_protocol::query::{BucketEntry, ListBuckets};
use coravel_types::{CatalogIncarnation, NameKeyId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_secs(1);
/// Between two readings of the hospital's buckets.
const REFRESH_INTERVAL: Duration = Duration::from_secs(3);
/// Instead of `REFRESH_INTERVAL`, while no bucket is known to be sealed.
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(30);

type BucketList = Vec<(Arc<SealedBucket>, SealedNames)>;
/// For each name key, the incarnation and the number of hospital keys at its last check.
type CopyChecks = BTreeMap<NameKeyId, (CatalogIncarnation, usize)>;

impl Lister {
    /// Gives each name key a copy under each hospital key, and keeps the indexes current. Never returns.
    pub async fn maintain_buckets(&self) {
        let (sender, mut receiver) = watch::channel(BucketList::new());
        // A long scan must not delay the copies.
        let update_indexes = async {
            let mut has_database = self.indexer.database.has_file();
            while receiver.changed().await.is_ok() {
                let buckets = receiver.borrow_and_update().clone();
                has_database |= !buckets.is_empty();
                if has_database && let Err(error) = self.update_indexes(&buckets).await {
                    tracing::debug!(%error, "cannot update the name indexes");
                }
            }
        };
        tokio::join!(self.track_buckets(sender), update_indexes);
    }

    async fn track_buckets(&self, sender: watch::Sender<BucketList>) {
        let (translator, mut checks) = (&self.translator, CopyChecks::new());
        let mut refreshed_at = None::<Instant>;
        loop {
            let interval = if translator.has_sealed_form() {
                REFRESH_INTERVAL
            } else {
                IDLE_REFRESH_INTERVAL
            };
            if translator.supports_sealed_names() == Some(true)
                && refreshed_at.is_none_or(|time| time.elapsed() >= interval)
                && let Ok(entries) = translator.get_catalog().run_query(ListBuckets {}).await
            {
                translator.retain_forms(&entries);
                if let Ok(buckets) = self.open_buckets(&entries, &mut checks).await {
                    sender.send_replace(buckets);
                }
                refreshed_at = Some(Instant::now());
            }
            sleep(TICK).await;
        }
    }

    /// Returns the sealed buckets among `entries` that the keyring opens.
    async fn open_buckets(
        &self,
        entries: &[BucketEntry],
        checks: &mut CopyChecks,
    ) -> Result<BucketList> {
        let translator = &self.translator;
        let incarnation = translator.view.get_map().version.incarnation;
        let check = (incarnation, translator.keyring.load().list_keys().len());
        let (mut buckets, mut next_checks) = (BucketList::new(), CopyChecks::new());
        for entry in entries {
            let Some(names) = entry.sealed_names else {
                continue;
            };
            let is_checked = checks.get(&names.name_key_id) == Some(&check);
            let bucket = match translator.get_form(&entry.bucket).await {
                Ok(form) if form.get_name_key_id() == Some(names.name_key_id) => form.0,
                Err(NameError::Unauthentic(error)) if !is_checked => {
                    tracing::warn!(%error, name_key_id = %names.name_key_id, "a sealed bucket is unavailable");
                    None
                }
                Err(NameError::Unauthentic(_)) => None,
                Err(error) if error.get_refusal().is_none() => return Err(error),
                // The bucket has been deleted since the listing.
                _ => continue,
            };
            let has_failed = match &bucket {
                Some(bucket) if !is_checked => translator.add_missing_copies(bucket).await.is_err(),
                _ => false,
            };
            next_checks.extend((!has_failed).then_some((names.name_key_id, check)));
            buckets.extend(bucket.map(|bucket| (bucket, names)));
        }
        *checks = next_checks;
        Ok(buckets)
    }

    /// A bucket that fails does not stop the others.
    async fn update_indexes(&self, buckets: &BucketList) -> Result<()> {
        let database = &self.indexer.database;
        let mut states =
            BTreeMap::from_iter(database.run_job(|indexes| indexes.list_states()).await?);
        let incarnation = self.translator.view.get_map().version.incarnation;
        let mut outdated_buckets = Vec::new();
        for (bucket, names) in buckets {
            let is_current = states.remove(&names.name_key_id).is_some_and(|state| {
                state.scan.is_none()
                    && state.cursor.sequence == names.change_count
                    && state.cursor.position.incarnation == incarnation
            });
            outdated_buckets.extend((!is_current).then_some(bucket));
        }
        // The bucket of a remaining index is deleted, or is newer than `buckets` and has a form.
        for id in states
            .into_keys()
            .filter(|&id| !self.translator.has_name_key(id))
        {
            database
                .run_job(move |indexes| indexes.remove_index(id))
                .await?;
        }
        let mut result = Ok(());
        for bucket in outdated_buckets {
            result = result.and(self.indexer.update_index(bucket).await);
        }
        database.run_job(|indexes| indexes.flush_updates()).await?;
        result
    }
}
