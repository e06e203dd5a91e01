//! The catalog's part of lifecycle rules. The gateway stores and evaluates the rules.

use crate::{Client, Result};
use coravel_protocol::lifecycle::{Expiry, LifecycleEntry};
use coravel_protocol::query::ListLifecycles;
use coravel_protocol::versions::{DeletionOutcome, VersionOperation};
use coravel_types::CommitIndex;

impl Client {
    /// Returns the buckets that have rules, and the catalog's date.
    pub async fn list_lifecycles(&self) -> Result<(Vec<LifecycleEntry>, Option<u64>)> {
        let query = self.0.translator.run_query(ListLifecycles {}, true);
        let (entries, date_unix_ms, _) = query.await?;
        Ok((entries, date_unix_ms))
    }

    /// Performs those of `expiries` whose conditions still hold, and returns an outcome for each.
    /// Refused with `PreconditionFailed` unless the rules of `rules_revision` may be applied.
    pub async fn expire_entries(
        &self,
        bucket: &str,
        rules_revision: CommitIndex,
        expiries: Vec<Expiry>,
    ) -> Result<Vec<DeletionOutcome>> {
        let expected_count = expiries.len();
        let operation = VersionOperation::Expire {
            bucket: bucket.into(),
            rules_revision,
            expiries,
        };
        Ok(self
            .run_deletions(operation, expected_count)
            .await?
            .deletions)
    }
}
