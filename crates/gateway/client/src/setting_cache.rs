//! Reads settings, and transfers a large one only when it has changed.
//!
//! Every gateway polls the access keys, whose size is proportional to the number of keys times the
//! number of gateways (journal/where-the-time-goes.md).

use crate::{Client, Result};
use coravel_protocol::command::SettingName;
use coravel_protocol::query::{GetSetting, GetSettingDigest, Setting};
use coravel_types::{Digest, FeatureLevel};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// A smaller setting shares a packet with its reply.
const MIN_CACHED_SIZE: usize = 1024;

/// Holds the settings of the whole hospital, whose number does not grow with its buckets.
#[derive(Default)]
pub(crate) struct SettingCache(Mutex<BTreeMap<SettingName, (Digest, Setting)>>);

impl SettingCache {
    /// Returns the catalog's current setting. A digest, unlike a revision, also identifies it after a
    /// restore.
    async fn read_setting(
        &self,
        name: &SettingName,
        fetch_digest: impl Future<Output = Result<Option<Digest>>>,
        fetch_setting: impl Future<Output = Result<Option<Setting>>>,
    ) -> Result<Option<Setting>> {
        let cached = self.0.lock().get(name).cloned();
        if let Some((digest, setting)) = cached
            && fetch_digest.await? == Some(digest)
        {
            return Ok(Some(setting));
        }
        let setting = fetch_setting.await?;
        match &setting {
            Some(setting) if name.bucket.is_none() && setting.sealed.len() >= MIN_CACHED_SIZE => {
                let entry = (setting.compute_digest(), setting.clone());
                self.0.lock().insert(name.clone(), entry)
            }
            _ => self.0.lock().remove(name),
        };
        Ok(setting)
    }
}

impl Client {
    /// Linearizable.
    pub(crate) async fn read_sealed_setting(&self, name: &SettingName) -> Result<Option<Setting>> {
        let fetch_setting = Box::pin(self.run_query(GetSetting { name: name.clone() }));
        let level = self.0.monitor.get_view().get_map().membership.feature_level;
        if level < FeatureLevel::GUARDED_ERASURE {
            return fetch_setting.await;
        }
        let fetch_digest = Box::pin(self.run_query(GetSettingDigest { name: name.clone() }));
        let cache = &self.0.settings;
        cache.read_setting(name, fetch_digest, fetch_setting).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::CommitIndex;
    use futures::FutureExt;

    fn build_setting(revision: u64, value: u8, size: usize) -> Option<Setting> {
        Some(Setting {
            revision: CommitIndex(revision),
            sealed: vec![value; size].into(),
            ticket: None,
        })
    }

    /// Asserts that the result is `stored`, and returns whether it was transferred.
    fn check_read(cache: &SettingCache, bucket: Option<&str>, stored: &Option<Setting>) -> bool {
        let name = SettingName {
            bucket: bucket.map(Into::into),
            name: "access-keys".into(),
        };
        let mut is_transferred = false;
        let fetch_digest = async { Ok(stored.as_ref().map(Setting::compute_digest)) };
        let fetch_setting = async {
            is_transferred = true;
            Ok(stored.clone())
        };
        let result = cache.read_setting(&name, fetch_digest, fetch_setting);
        assert_eq!(&result.now_or_never().unwrap().unwrap(), stored);
        is_transferred
    }

    #[test]
    fn large_setting_is_transferred_once_per_change() {
        let cache = SettingCache::default();
        // The third has the revision of the second, as after a restore.
        for (revision, value) in [(1, 0), (2, 0), (2, 1)] {
            let stored = build_setting(revision, value, MIN_CACHED_SIZE);
            assert!(check_read(&cache, None, &stored));
            assert!(!check_read(&cache, None, &stored));
        }
        assert!(check_read(&cache, None, &None));
        assert!(cache.0.lock().is_empty());
    }

    #[test]
    fn small_settings_and_those_of_buckets_are_not_cached() {
        let cache = SettingCache::default();
        check_read(&cache, None, &build_setting(1, 0, MIN_CACHED_SIZE - 1));
        check_read(&cache, Some("scans"), &build_setting(1, 0, MIN_CACHED_SIZE));
        assert!(cache.0.lock().is_empty());
    }
}
