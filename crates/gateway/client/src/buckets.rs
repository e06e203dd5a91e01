//! Buckets, and the sealed settings that a hospital's gateways share.

use crate::{Client, Result};
use coravel_protocol::command::{Operation, SettingName};
use coravel_protocol::query::{BucketEntry, GetBucket, GetSetting, ListBuckets};
use coravel_protocol::ticket::TicketScope;
use coravel_segment::{Keyring, open_document, seal_document};
use coravel_types::CommitIndex;

const SETTING_LABEL: &str = "setting";

#[derive(Clone, PartialEq, Eq)]
pub struct SettingDocument {
    pub revision: CommitIndex,
    pub content: Vec<u8>,
}

impl Client {
    pub async fn create_bucket(&self, bucket: &str) -> Result<()> {
        let build_operation = |created_unix_ms| Operation::CreateBucket {
            bucket: bucket.into(),
            created_unix_ms,
        };
        self.run_mutation(TicketScope::Bucket(bucket.into()), build_operation)
            .await
            .map(drop)
    }

    /// Refused while the bucket has a version or a delete marker. Aborts its uploads and removes its settings.
    pub async fn delete_bucket(&self, bucket: &str) -> Result<()> {
        self.run_operation(Operation::DeleteBucket {
            bucket: bucket.into(),
        })
        .await
    }

    pub async fn get_bucket(&self, bucket: &str) -> Result<BucketEntry> {
        self.run_query(GetBucket {
            bucket: bucket.into(),
        })
        .await
    }

    pub async fn list_buckets(&self) -> Result<Vec<BucketEntry>> {
        let find_latest_date =
            |buckets: &Vec<BucketEntry>| buckets.iter().map(|bucket| bucket.created_unix_ms).max();
        self.run_dated_query(ListBuckets {}, find_latest_date).await
    }

    pub async fn get_setting(&self, name: &SettingName) -> Result<Option<SettingDocument>> {
        let Some((revision, content)) = self.try_open_setting(name).await? else {
            return Ok(None);
        };
        let content = content?;
        Ok(Some(SettingDocument { revision, content }))
    }

    /// Like `get_setting`, but also returns the revision of a setting that the keyring does not open.
    pub async fn try_open_setting(
        &self,
        name: &SettingName,
    ) -> Result<Option<(CommitIndex, Result<Vec<u8>>)>> {
        let setting = self.run_query(GetSetting { name: name.clone() }).await?;
        let (keyring, context) = (self.get_keyring(), (self.0.hospital, name));
        Ok(setting.map(|setting| {
            let content = open_document(&keyring, SETTING_LABEL, &context, &setting.sealed);
            (setting.revision, content.map_err(Into::into))
        }))
    }

    /// Replaces the setting with `content`, sealed by `keyring`, or removes it if `content` is
    /// `None`. Refused with `PreconditionFailed` unless its revision is `expected_revision`; `None`
    /// expects no setting.
    pub async fn set_setting(
        &self,
        name: &SettingName,
        expected_revision: Option<CommitIndex>,
        content: Option<&[u8]>,
        keyring: &Keyring,
    ) -> Result<()> {
        let context = (self.0.hospital, name);
        let sealed =
            content.map(|content| seal_document(keyring, SETTING_LABEL, &context, content));
        self.run_operation(Operation::SetSetting {
            name: name.clone(),
            expected_revision,
            sealed,
        })
        .await
    }
}
