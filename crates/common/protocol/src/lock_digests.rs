//! Lets a restored catalog detect that it has lost a lock (journal/lost-locks.md).

use coravel_types::{FeatureLevel, HospitalId};
use minicbor::{Decode, Encode};

pub const LOCK_DIGEST_LEVEL: FeatureLevel = FeatureLevel::GUARDED_ERASURE;
/// Bounds the size of a head. Changing it needs a feature level.
const DIGEST_COUNT: usize = 32;

/// Identifies each hospital's last commits that may have added a lock, or is 0. Hospitals whose IDs are
/// equal modulo `DIGEST_COUNT` share their digests, so a loss of one of them counts for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LockDigests {
    #[n(0)]
    any_lock: [u32; DIGEST_COUNT],
    /// Of the commits that may have enabled Object Lock for a bucket.
    #[n(1)]
    bucket_lock: [u32; DIGEST_COUNT],
}

/// What a commit has locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockScope {
    Version,
    Bucket,
}

impl LockDigests {
    /// Returns the digests after a commit that may have added every kind of lock for every hospital.
    pub fn from_digest(digest: u32) -> Self {
        Self {
            any_lock: [digest; _],
            bucket_lock: [digest; _],
        }
    }

    /// Returns the index of the digests of `hospital`.
    pub fn get_index(hospital: HospitalId) -> usize {
        usize::from(hospital.0) % DIGEST_COUNT
    }

    /// Yields the indexes at which `other` has other digests, with the widest scope that differs.
    pub fn list_differences(self, other: Self) -> impl Iterator<Item = (usize, LockScope)> {
        (0..DIGEST_COUNT).filter_map(move |index| {
            if self.bucket_lock[index] != other.bucket_lock[index] {
                return Some((index, LockScope::Bucket));
            }
            (self.any_lock[index] != other.any_lock[index]).then_some((index, LockScope::Version))
        })
    }

    pub fn set_digest(&mut self, hospital: HospitalId, scope: LockScope, digest: u32) {
        let index = Self::get_index(hospital);
        self.any_lock[index] = digest;
        if scope == LockScope::Bucket {
            self.bucket_lock[index] = digest;
        }
    }
}
