//! Buckets, and the sealed settings that a hospital's gateways share.

use crate::{Client, ClientError, Result};
use coravel_protocol::command::{Operation, Refusal, SettingName};
use coravel_protocol::query::{BucketEntry, GetBucket, ListBuckets};
use coravel_protocol::ticket::TicketScope;
use coravel_protocol::versions::BucketChange;
use coravel_segment::{Keyring, open_document, seal_document};
use coravel_types::{CommitIndex, FeatureLevel};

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
            .await?;
        self.0.translator.insert_form(bucket, None);
        Ok(())
    }

    /// Refused while the bucket has a version or a delete marker. Aborts its uploads and removes its settings.
    pub async fn delete_bucket(&self, bucket: &str) -> Result<()> {
        let operation = Operation::DeleteBucket {
            bucket: bucket.into(),
        };
        self.run_bucket_deletion(bucket, self.run_operation(operation))
            .await
    }

    /// The leader admits plain keys until it has applied `deletion`. The ticket lasts as long, so no
    /// such key is logged after the creation of a sealed successor.
    async fn run_bucket_deletion(
        &self,
        bucket: &str,
        deletion: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let scope = TicketScope::Bucket(bucket.into());
        self.run_with_ticket(scope, Box::pin(deletion)).await?;
        self.0.translator.remove_form(bucket);
        Ok(())
    }

    /// Like `delete_bucket`, but refused with `BucketConfigured` if versioning is enabled, if the
    /// bucket has a setting other than `ignored_settings`, or if it is sealed and `requires_plain_names`.
    pub async fn delete_unconfigured_bucket(
        &self,
        bucket: &str,
        ignored_settings: &[&str],
        requires_plain_names: bool,
    ) -> Result<()> {
        let level = self.refresh_map().await?.membership.feature_level;
        let build_change = |requires_plain_names| BucketChange::DeleteUnconfigured {
            ignored_settings: Vec::from_iter(ignored_settings.iter().map(|&name| name.into())),
            requires_plain_names,
        };
        if level >= FeatureLevel::GUARDED_ERASURE {
            let change = build_change(requires_plain_names.then_some(true));
            return self
                .run_bucket_deletion(bucket, self.change_bucket(bucket, change))
                .await;
        }
        // The ticket makes a change that arrives after this request wait for the deletion.
        let deletion = async {
            let entry = self.get_bucket(bucket).await?;
            if requires_plain_names && entry.sealed_names.is_some() {
                return Err(ClientError::Refused(Refusal::BucketConfigured));
            }
            self.change_bucket(bucket, build_change(None)).await
        };
        self.run_bucket_deletion(bucket, deletion).await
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
        let setting = self.read_sealed_setting(name).await?;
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
