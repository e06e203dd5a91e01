//! Restores a hospital's objects from its keyring and the data directories of any four operators.
//!
//! It needs no catalog, no network and no credentials, and only reads its inputs. Without the
//! catalog it cannot know of a deletion or of a refused commit: where it finds several versions of
//! a key, it writes each as a candidate. `docs/operations/salvage.md` describes the output.

mod error;
mod index;
mod inventory;
mod ordering;
mod output;
mod segment_files;

pub use error::SalvageError;
pub use output::REPORT_FILE_NAME;

use coravel_segment::{Keyring, RecoveryRecord, SegmentRole};
use coravel_types::VersionId;
use error::VersionFault;
use inventory::{Extent, Inventory, encode_name_prefix, get_write_id, is_final_record};
use ordering::Rank;
use output::{Outcome, OutputDirectory};
use segment_files::OpenSegment;
use serde::Serialize;
use std::collections::BTreeSet;
use std::io::{Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SalvageSummary {
    pub restored_count: u64,
    pub restored_bytes: u64,
    /// Keys with several versions, of which only the catalog knew the current one.
    pub ambiguous_key_count: u64,
    /// Writes that could not be restored and may be their key's current version.
    pub incomplete_count: u64,
    pub projection_count: u64,
    pub segment_count: u64,
    /// Segments of other hospitals: those of which the keyring opens no segment, if it opens any.
    pub foreign_segment_count: u64,
    /// Segments with fewer than four readable projections. Their names are unknown.
    pub insufficient_segment_count: u64,
    /// Segments that no key of the keyring opens: it is outdated, or they were altered.
    pub unauthenticated_segment_count: u64,
    /// Directories under the inputs that could not be listed.
    pub unreadable_path_count: u64,
}

impl SalvageSummary {
    /// Returns an error if an object may be missing from the output, or its version is not known.
    pub fn check_completeness(&self) -> Result<(), SalvageError> {
        let fault_count = self.ambiguous_key_count
            + self.incomplete_count
            + self.insufficient_segment_count
            + self.unauthenticated_segment_count
            + self.unreadable_path_count;
        if self.restored_count > 0 && fault_count == 0 {
            Ok(())
        } else {
            Err(SalvageError::Incomplete(self.clone()))
        }
    }
}

/// The outer error ends the salvage; the inner one concerns one version.
type Restoration<T> = Result<Result<T, VersionFault>, SalvageError>;

/// Searches `input_directories` recursively for projection files, and restores objects into
/// `output_directory`, which must be empty or absent. Blocks until it is done.
pub fn salvage_objects(
    keyring: &Keyring,
    input_directories: &[PathBuf],
    output_directory: &Path,
) -> Result<SalvageSummary, SalvageError> {
    for directory in input_directories {
        std::fs::read_dir(directory).map_err(SalvageError::with_path(directory))?;
    }
    let output = OutputDirectory::create(output_directory)?;
    let mut summary = SalvageSummary::default();
    let inventory = Inventory::build(keyring, input_directories, output.get_path(), &mut summary)?;
    let mut restorer = Restorer {
        keyring,
        inventory: &inventory,
        output,
        summary,
    };
    inventory.records.visit_groups(
        |first, other| (&first.bucket, &first.key) == (&other.bucket, &other.key),
        |records| restorer.restore_key(records),
    )?;
    restorer.output.finish()?;
    Ok(restorer.summary)
}

struct Restorer<'a> {
    keyring: &'a Keyring,
    inventory: &'a Inventory,
    output: OutputDirectory,
    summary: SalvageSummary,
}

impl Restorer<'_> {
    /// Writes every complete version. The commit of any version may have been refused, so the
    /// newest is not known to be the current one.
    fn restore_key(&mut self, records: Vec<RecoveryRecord>) -> Result<(), SalvageError> {
        let (mut final_records, other_records): (Vec<_>, Vec<_>) =
            records.into_iter().partition(is_final_record);
        ordering::sort_newest_first(&mut final_records);
        let is_ambiguous = final_records.len() > 1;
        self.summary.ambiguous_key_count += u64::from(is_ambiguous);
        let mut restored_unix_ms = None;
        for (rank, record) in ordering::rank_records(&final_records) {
            match self.assemble_object(record)? {
                Ok(file) => {
                    self.publish_object(record, file, is_ambiguous.then_some(rank))?;
                    restored_unix_ms = Some(record.modified_unix_ms);
                }
                Err(fault) => self.report_fault(record, fault)?,
            }
        }
        let get_finished_id = |record: &RecoveryRecord| match record.role {
            SegmentRole::Completion { upload, .. } => upload.0,
            _ => record.version.0,
        };
        let finished_ids: BTreeSet<_> = final_records.iter().map(get_finished_id).collect();
        for record in &other_records {
            if !finished_ids.contains(&get_write_id(record))
                && Some(record.modified_unix_ms) >= restored_unix_ms
            {
                self.report_fault(record, VersionFault::Unfinished)?;
            }
        }
        Ok(())
    }

    fn publish_object(
        &mut self,
        record: &RecoveryRecord,
        file: NamedTempFile,
        candidate_rank: Option<Rank>,
    ) -> Result<(), SalvageError> {
        let child_prefix = encode_name_prefix(&record.bucket, &format!("{}/", record.key));
        let is_directory_name = self
            .inventory
            .records
            .scan_prefix(&child_prefix)?
            .next()
            .is_some();
        let path = self
            .output
            .publish_file(file, record, is_directory_name, candidate_rank)?;
        if let Some(Rank { number: rank, .. }) = candidate_rank {
            return self
                .output
                .report_outcome(record, Outcome::Ambiguous { rank, path });
        }
        self.summary.restored_count += 1;
        self.summary.restored_bytes += record.size;
        self.output
            .report_outcome(record, Outcome::Restored { path })
    }

    fn report_fault(
        &mut self,
        record: &RecoveryRecord,
        fault: VersionFault,
    ) -> Result<(), SalvageError> {
        self.summary.incomplete_count += 1;
        self.output.report_outcome(
            record,
            Outcome::Incomplete {
                reason: fault.to_string(),
            },
        )
    }

    fn assemble_object(&self, record: &RecoveryRecord) -> Restoration<NamedTempFile> {
        let mut file = self.output.create_temporary_file()?;
        let SegmentRole::Completion { parts, .. } = &record.role else {
            return Ok(self
                .copy_version(record.version, &mut file, 0)?
                .map(|_| file));
        };
        let mut size = 0;
        for &(part_number, version) in parts {
            match self.copy_version(version, &mut file, size)? {
                Ok(part_size) => size += part_size,
                Err(cause) => {
                    return Ok(Err(VersionFault::Part {
                        part_number,
                        cause: cause.into(),
                    }));
                }
            }
        }
        Ok(if size == record.size {
            Ok(file)
        } else {
            Err(VersionFault::WrongSize {
                expected: record.size,
                actual: size,
            })
        })
    }

    /// Writes the data of an object or of a part at `file_offset`, and returns its size.
    fn copy_version(
        &self,
        version: VersionId,
        file: &mut NamedTempFile,
        file_offset: u64,
    ) -> Restoration<u64> {
        let (mut offset, mut last_fault) = (0, None);
        for extent in self.inventory.extents.scan_prefix(&version.0)? {
            let extent = extent?;
            if extent.data_offset != offset {
                continue;
            }
            last_fault = self.copy_extent(&extent, file, file_offset + offset)?.err();
            if last_fault.is_none() {
                offset += u64::from(extent.data_size);
                if offset == extent.version_size {
                    return Ok(Ok(offset));
                }
            }
        }
        Ok(Err(
            last_fault.unwrap_or(VersionFault::MissingSegment { offset })
        ))
    }

    fn copy_extent(
        &self,
        extent: &Extent,
        file: &mut NamedTempFile,
        file_offset: u64,
    ) -> Restoration<()> {
        let segment = match OpenSegment::open(self.keyring, &extent.files) {
            Ok(segment) => segment,
            Err(fault) => return Ok(Err(fault)),
        };
        let output_path = self.output.get_path();
        file.seek(SeekFrom::Start(file_offset))
            .map_err(SalvageError::with_path(output_path))?;
        for stripe in segment.read_data(extent.data_size as usize) {
            match stripe {
                Ok(bytes) => file
                    .write_all(&bytes)
                    .map_err(SalvageError::with_path(output_path))?,
                Err(fault) => return Ok(Err(fault)),
            }
        }
        Ok(Ok(()))
    }
}
