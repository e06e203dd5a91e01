//! What the leader reads to class a command by its effect on disk space.

use crate::error::StateError;
use crate::keys::Key;
use crate::machine::StateMachine;
use crate::tables::BUCKETS;
use coravel_protocol::versions::VersionName;
use coravel_types::HospitalId;

impl StateMachine {
    /// Returns whether the deletion of one of `keys`, without a version ID, would add a delete
    /// marker that replaces no version.
    pub fn adds_delete_marker(
        &self,
        hospital: HospitalId,
        bucket: &str,
        keys: &[String],
    ) -> Result<bool, StateError> {
        self.run_guarded(|| {
            let tables = &self.get_view().tables;
            let Some(bucket) = tables.get(BUCKETS, &Key::for_bucket(hospital, bucket))? else {
                return Ok(false);
            };
            let Some(versioning) = bucket.versioning else {
                return Ok(false);
            };
            for key in keys {
                let selector = Some(VersionName::Null);
                if versioning.is_enabled || tables.find_version(&bucket, key, selector)?.is_none() {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }
}
