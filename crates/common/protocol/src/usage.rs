//! What each hospital stores, and its quota.

use crate::command::Refusal;
use coravel_types::HospitalId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A segment counts with four times its shortest projection: its data, recovery record and padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HospitalUsage {
    #[n(0)]
    pub hospital: HospitalId,
    /// Of all versions, and of the parts of open uploads.
    #[n(1)]
    pub stored_bytes: u64,
    /// Deleted or overwritten, and kept until the grace period ends.
    #[n(2)]
    pub grace_period_bytes: u64,
    /// Limits the sum of both.
    #[n(3)]
    pub quota_bytes: Option<u64>,
}

impl HospitalUsage {
    pub fn new(hospital: HospitalId) -> Self {
        Self {
            hospital,
            stored_bytes: 0,
            grace_period_bytes: 0,
            quota_bytes: None,
        }
    }

    pub fn check_quota(&self, added_bytes: u64) -> Result<(), Refusal> {
        let total_bytes = (self.stored_bytes + self.grace_period_bytes).saturating_add(added_bytes);
        match self.quota_bytes {
            Some(quota_bytes) if total_bytes > quota_bytes => Err(Refusal::QuotaExceeded {
                quota_bytes,
                stored_bytes: self.stored_bytes,
                grace_period_bytes: self.grace_period_bytes,
            }),
            _ => Ok(()),
        }
    }
}
