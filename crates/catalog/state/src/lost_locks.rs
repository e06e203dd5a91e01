//! Guards what a lost commit may have protected (journal/lost-locks.md).
//!
//! A protection is acknowledged only once it is settled, so no catalog loses it unnoticed. After the
//! loss of a lock, the hospital's older data cannot be destroyed until `Command::ConfirmLocks`.

use crate::error::StateResult;
use crate::keys::Key;
use crate::records::BucketNumber;
use crate::tables::{META, Table, Tables};
use coravel_protocol::lock_digests::LockDigests;
use coravel_types::{CommitIndex, HospitalId};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) const LOCK_HISTORY_ROW: (Table<LockHistory>, u8) = (META.with_value_type(), 45);

/// Empty below `LOCK_DIGEST_LEVEL`.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct LockHistory {
    #[n(0)]
    pub digests: LockDigests,
    /// By the index of a digest, the commit that recorded its last loss. The catalog may have lost every
    /// trace of a hospital that it concerns.
    #[n(1)]
    pub losses: BTreeMap<usize, CommitIndex>,
    /// The last of those commits that each hospital has confirmed.
    #[n(2)]
    pub confirmations: BTreeMap<HospitalId, CommitIndex>,
    /// The deleted buckets that had Object Lock during a restore or a rollback. A later bucket of the
    /// same name says nothing about the locks of their lost writes.
    #[n(3)]
    pub deleted_buckets: Option<BTreeSet<(HospitalId, String)>>,
    /// By the index of a digest, the commit that recorded its first loss of a bucket's Object Lock. Any
    /// later bucket may have the name of one that was lost whole.
    #[n(4)]
    pub bucket_losses: Option<BTreeMap<usize, CommitIndex>>,
}

impl LockHistory {
    /// Returns whether an earlier bucket of this name may have had Object Lock and lost writes.
    /// `number` is that of the current one.
    pub fn may_have_locked_predecessor(
        &self,
        hospital: HospitalId,
        bucket: &str,
        number: Option<BucketNumber>,
    ) -> bool {
        let lost_at = (self.bucket_losses.as_ref())
            .and_then(|losses| losses.get(&LockDigests::get_index(hospital)));
        lost_at
            .zip(number)
            .is_some_and(|(lost_at, number)| lost_at.0 < number.0)
            || (self.deleted_buckets.as_ref())
                .is_some_and(|buckets| buckets.contains(&(hospital, bucket.to_owned())))
    }

    /// Returns the commit that recorded a loss which `hospital` has not confirmed.
    pub fn find_unconfirmed_loss(&self, hospital: HospitalId) -> Option<CommitIndex> {
        let lost_at = self.losses.get(&LockDigests::get_index(hospital));
        lost_at
            .filter(|_| self.confirmations.get(&hospital) != lost_at)
            .copied()
    }

    /// Returns whether data of `hospital` that existed at the commit `index` may have a lost lock.
    pub fn may_have_lost_lock(&self, hospital: HospitalId, index: CommitIndex) -> bool {
        self.find_unconfirmed_loss(hospital)
            .is_some_and(|lost_at| index < lost_at)
    }
}

impl Tables {
    pub(crate) fn read_lock_history(&self) -> StateResult<LockHistory> {
        let row = self.get(LOCK_HISTORY_ROW.0, &Key::from_integer(LOCK_HISTORY_ROW.1))?;
        Ok(row.unwrap_or_default())
    }
}
