//! The check of a hospital's quota that precedes an upload.

use crate::{Client, Result};
use coravel_protocol::query::GetUsage;

/// For a smaller body, the query costs more than the refusals at the commit would.
const MIN_QUOTA_CHECK_SIZE: u64 = 4 << 20;

impl Client {
    /// Refuses a large body of `size` bytes whose commit the catalog would refuse now.
    pub async fn check_quota(&self, size: u64) -> Result<()> {
        if size < MIN_QUOTA_CHECK_SIZE {
            return Ok(());
        }
        Ok(Box::pin(self.run_query(GetUsage {}))
            .await?
            .check_quota(size)?)
    }
}
