//! Errors that end a salvage, and faults that affect only one version.

use crate::{REPORT_FILE_NAME, SalvageSummary};
use coravel_segment::SegmentError;
use coravel_types::SegmentId;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    #[error("output directory {} is not empty", .0.display())]
    OutputNotEmpty(PathBuf),
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("the temporary index failed: {0}")]
    Index(#[source] Box<redb::Error>),
    #[error("the temporary index is corrupt: {0}")]
    IndexEntry(#[from] postcard::Error),
    #[error(
        "{} objects were restored, but objects may be missing or outdated: {} keys are \
         ambiguous and {} writes are incomplete (see {REPORT_FILE_NAME}), {} segments have \
         fewer than 4 projections, {} do not open with this keyring, \
         and {} directories are unreadable",
        .0.restored_count,
        .0.ambiguous_key_count,
        .0.incomplete_count,
        .0.insufficient_segment_count,
        .0.unauthenticated_segment_count,
        .0.unreadable_path_count
    )]
    Incomplete(SalvageSummary),
}

impl SalvageError {
    pub(crate) fn with_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io {
            path: path.into(),
            cause,
        }
    }

    pub(crate) fn from_index(error: impl Into<redb::Error>) -> Self {
        Self::Index(Box::new(error.into()))
    }
}

/// Why one version cannot be restored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum VersionFault {
    #[error("segment {segment} has readable projections of {slot_count} slots, fewer than 4")]
    TooFewProjections {
        segment: SegmentId,
        slot_count: usize,
    },
    #[error(transparent)]
    Undecodable(#[from] SegmentError),
    #[error("the segment at offset {offset} was not found")]
    MissingSegment { offset: u64 },
    #[error("part {part_number}: {cause}")]
    Part {
        part_number: u16,
        cause: Box<VersionFault>,
    },
    #[error("the parts have {actual} bytes, expected {expected}")]
    WrongSize { expected: u64, actual: u64 },
    #[error("the last segment was not found: the write was abandoned, or that segment is lost")]
    Unfinished,
}
