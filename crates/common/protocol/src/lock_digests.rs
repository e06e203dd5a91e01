//! Lets a restored catalog detect that it has lost a lock (journal/lost-locks.md).

use coravel_types::{FeatureLevel, HospitalId};
use minicbor::{Decode, Encode};

pub const LOCK_DIGEST_LEVEL: FeatureLevel = FeatureLevel::GUARDED_ERASURE;
/// Bounds the size of a head. Changing it needs a feature level.
const DIGEST_COUNT: usize = 32;

/// Identifies each hospital's last commit that may have added a lock, or is 0. Hospitals whose IDs are
/// equal modulo `DIGEST_COUNT` share a digest, so a loss of one of them counts for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct LockDigests(#[n(0)] [u32; DIGEST_COUNT]);

impl LockDigests {
    /// Returns the index of the digest of `hospital`.
    pub fn get_index(hospital: HospitalId) -> usize {
        usize::from(hospital.0) % DIGEST_COUNT
    }

    /// Yields the indexes at which `other` has another digest.
    pub fn list_differences(self, other: Self) -> impl Iterator<Item = usize> {
        (0..DIGEST_COUNT).filter(move |&index| self.0[index] != other.0[index])
    }

    pub fn set_digest(&mut self, hospital: HospitalId, digest: u32) {
        self.0[Self::get_index(hospital)] = digest;
    }
}
