//! Finds the stored projections, and indexes their recovery records by version and by name.

use crate::error::VersionFault;
use crate::index::{Index, IndexBuilder};
use crate::segment_files::{OpenSegment, SegmentFiles};
use crate::{SalvageError, SalvageSummary};
use coravel_segment::{Keyring, RecoveryRecord, SegmentRole};
use coravel_store::OfflineLocation;
use coravel_types::HospitalId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

/// One segment of an object or of a part.
#[derive(Serialize, Deserialize)]
pub(crate) struct Extent {
    pub files: SegmentFiles,
    pub data_offset: u64,
    pub data_size: u32,
    /// The size of the whole object or part.
    pub version_size: u64,
}

pub(crate) struct Inventory {
    /// By version, then offset. A retried segment has several entries for one offset.
    pub extents: Index<Extent>,
    /// By name. Per write, the records of its last segment and at most one other record.
    pub records: Index<RecoveryRecord>,
}

/// Returns the start of the index keys of every name in `bucket` that starts with `key_prefix`.
pub(crate) fn encode_name_prefix(bucket: &str, key_prefix: &str) -> Vec<u8> {
    // UTF-8 has no byte 0xff.
    [bucket.as_bytes(), &[0xff], key_prefix.as_bytes()].concat()
}

/// Returns whether `record` ends a write of a whole object.
pub(crate) fn is_final_record(record: &RecoveryRecord) -> bool {
    record.segment_index + 1 == record.segment_count
        && !matches!(record.role, SegmentRole::Part { .. })
}

impl Inventory {
    pub fn build(
        keyring: &Keyring,
        input_directories: &[PathBuf],
        scratch_directory: &Path,
        summary: &mut SalvageSummary,
    ) -> Result<Self, SalvageError> {
        let files = index_files(input_directories, scratch_directory, summary)?;
        let mut extents = IndexBuilder::create(scratch_directory)?;
        let mut records = IndexBuilder::create(scratch_directory)?;
        let mut hospitals = BTreeMap::<HospitalId, SegmentCounts>::new();
        let index_segment = |group: Vec<SegmentFiles>| {
            let segment = group[0].segment;
            let files = SegmentFiles {
                segment,
                locations: group.into_iter().flat_map(|file| file.locations).collect(),
            };
            summary.segment_count += 1;
            let counts = hospitals.entry(segment.hospital).or_default();
            match OpenSegment::open(keyring, &files).and_then(|segment| segment.read_record()) {
                Ok(record) => {
                    counts.opened += 1;
                    index_record(&mut extents, &mut records, files, &record)?;
                }
                Err(VersionFault::TooFewProjections { .. }) => counts.insufficient += 1,
                Err(_) => counts.unauthenticated += 1,
            }
            Ok(())
        };
        files.visit_groups(|first, other| first.segment == other.segment, index_segment)?;
        add_failure_counts(summary, &hospitals);
        Ok(Self {
            extents: extents.finish()?,
            records: records.finish()?,
        })
    }
}

/// How many of one hospital's segments had each outcome.
#[derive(Default)]
struct SegmentCounts {
    opened: u64,
    insufficient: u64,
    unauthenticated: u64,
}

/// A keyring does not name its hospital, so the segments that it opens identify it.
fn add_failure_counts(
    summary: &mut SalvageSummary,
    hospitals: &BTreeMap<HospitalId, SegmentCounts>,
) {
    let is_hospital_known = hospitals.values().any(|counts| counts.opened > 0);
    for counts in hospitals.values() {
        if is_hospital_known && counts.opened == 0 {
            summary.foreign_segment_count += counts.insufficient + counts.unauthenticated;
        } else {
            summary.insufficient_segment_count += counts.insufficient;
            summary.unauthenticated_segment_count += counts.unauthenticated;
        }
    }
}

fn index_files(
    input_directories: &[PathBuf],
    scratch_directory: &Path,
    summary: &mut SalvageSummary,
) -> Result<Index<SegmentFiles>, SalvageError> {
    let mut files = IndexBuilder::create(scratch_directory)?;
    for directory in input_directories {
        for entry in WalkDir::new(directory) {
            let Ok(entry) = entry else {
                summary.unreadable_path_count += 1;
                continue;
            };
            if !entry.file_type().is_file() {
                continue;
            }
            let Ok(locations) = OfflineLocation::find_in_file(entry.path()) else {
                summary.unreadable_path_count += 1;
                continue;
            };
            for location in locations {
                summary.projection_count += 1;
                let segment = location.segment;
                let file = SegmentFiles {
                    segment,
                    locations: vec![location],
                };
                files.insert_entry(
                    &[&segment.to_bytes(), &summary.projection_count.to_be_bytes()],
                    &file,
                )?;
            }
        }
    }
    files.finish()
}

fn index_record(
    extents: &mut IndexBuilder<Extent>,
    records: &mut IndexBuilder<RecoveryRecord>,
    files: SegmentFiles,
    record: &RecoveryRecord,
) -> Result<(), SalvageError> {
    let RecoveryRecord {
        version,
        data_offset,
        data_size,
        size,
        ..
    } = *record;
    let segment = files.segment.to_bytes();
    let extent = Extent {
        files,
        data_offset,
        data_size,
        version_size: size,
    };
    extents.insert_entry(&[&version.0, &data_offset.to_be_bytes(), &segment], &extent)?;
    let name = encode_name_prefix(&record.bucket, &record.key);
    // A write whose order has changed stores its last segment again, with another position (I11).
    let final_index = is_final_record(record).then(|| record.start_index.0.to_be_bytes());
    records.insert_entry(
        &[
            &name,
            &[0xff],
            &get_write_id(record),
            final_index.as_ref().map_or(&[], |bytes| bytes),
        ],
        record,
    )
}

/// Identifies the PUT or the multipart upload that `record` belongs to.
pub(crate) fn get_write_id(record: &RecoveryRecord) -> [u8; 16] {
    match record.role {
        SegmentRole::Part { upload, .. } => upload.0,
        SegmentRole::Object | SegmentRole::Completion { .. } => record.version.0,
    }
}
