//! Estimates the rows that a deletion changes beyond those that it names, for the leader's scheduler.

use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::machine::StateMachine;
use crate::tables::{BUCKETS, UPLOADS};
use crate::view::View;
use coravel_protocol::command::Operation;
use coravel_protocol::lifecycle::{Expiry, ExpiryTarget};
use coravel_protocol::versions::{VersionName, VersionOperation};
use coravel_types::{HospitalId, UploadId};

enum DiscardTarget {
    /// `None` is the latest version.
    Version(Option<VersionName>),
    Upload(UploadId),
}

/// The objects and uploads that one operation discards.
pub struct DiscardList {
    bucket: String,
    targets: Vec<(String, DiscardTarget)>,
}

impl DiscardList {
    /// Returns `None` unless `operation` is a deletion, an abort or an expiry.
    pub fn for_operation(operation: &Operation) -> Option<Self> {
        use DiscardTarget::{Upload, Version};
        let convert_expiry = |expiry: &Expiry| {
            let target = match expiry.target {
                ExpiryTarget::Current(version)
                | ExpiryTarget::Noncurrent { version, .. }
                | ExpiryTarget::OnlyMarker(version) => Version(Some(version.name)),
                ExpiryTarget::Upload(upload) => Upload(upload),
            };
            (expiry.key.clone(), target)
        };
        let (bucket, targets) = match operation {
            Operation::DeleteObjects { bucket, keys, .. } => {
                let targets = keys.iter().map(|key| (key.clone(), Version(None)));
                (bucket, targets.collect())
            }
            Operation::Versions(VersionOperation::DeleteVersions {
                bucket, deletions, ..
            }) => {
                let targets = deletions
                    .iter()
                    .map(|it| (it.key.clone(), Version(it.version)));
                (bucket, targets.collect())
            }
            Operation::Versions(VersionOperation::Expire {
                bucket, expiries, ..
            }) => (bucket, expiries.iter().map(convert_expiry).collect()),
            Operation::AbortUpload { name, upload } => {
                (&name.bucket, vec![(name.key.clone(), Upload(*upload))])
            }
            _ => return None,
        };
        let bucket = bucket.clone();
        Some(Self { bucket, targets })
    }
}

impl View {
    fn count_discarded_segments(
        &self,
        hospital: HospitalId,
        list: &DiscardList,
    ) -> StateResult<usize> {
        let bucket_key = Key::for_bucket(hospital, &list.bucket);
        let Some(bucket) = self.tables.get(BUCKETS, &bucket_key)? else {
            return Ok(0);
        };
        let count_segments = |(key, target): &(String, DiscardTarget)| {
            Ok(match *target {
                DiscardTarget::Version(name) => {
                    let record = self.tables.find_version(&bucket, key, name)?;
                    record.map_or(0, |record| record.segments.len())
                }
                DiscardTarget::Upload(upload) => {
                    let upload_key = Key::for_upload(bucket.number, key, upload);
                    let record = self.tables.get(UPLOADS, &upload_key)?;
                    record.map_or(0, |record| record.segment_count as usize)
                }
            })
        };
        list.targets.iter().map(count_segments).sum()
    }
}

impl StateMachine {
    /// Returns the segments that the objects and uploads of `list` have now. May wait for the disk.
    pub fn count_discarded_segments(
        &self,
        hospital: HospitalId,
        list: &DiscardList,
    ) -> Result<usize, StateError> {
        self.run_guarded(|| self.get_view().count_discarded_segments(hospital, list))
    }
}
