//! The store's errors.

use coravel_types::{InvalidHeader, SegmentId, Slot};
use rustix::io::Errno;
use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The disk has no record of the projection, or only zeros in its place. No other failure is reported as this one.
    #[error("the projection is not stored")]
    NotFound,
    #[error("the projection of segment {segment} is corrupt: {cause}")]
    Corrupt {
        segment: SegmentId,
        cause: Corruption,
    },
    #[error("the disk is full, or the node's capacity is used up")]
    DiskFull,
    #[error("the process has no free file descriptor; raise its open-file limit")]
    TooManyOpenFiles,
    #[error("disk I/O failed: {0}")]
    Io(io::Error),
    /// The disk has stored the write, but in a file that no longer has the extent's name.
    #[error("another program has deleted or replaced the extent {path}")]
    DetachedExtent { path: String },
    #[error("the disk accepts no writes until the node restarts: {reason}")]
    DiskFailed { reason: String },
    #[error("a different projection of segment {segment} is already stored")]
    Conflict { segment: SegmentId },
    #[error("the disk stores projections of slot {stored}, not of slot {requested}")]
    WrongSlot { stored: Slot, requested: Slot },
    #[error("invalid argument: {reason}")]
    InvalidArgument { reason: String },
    #[error("cannot use data directory {}: {reason}", path.display())]
    DataDirectory { path: PathBuf, reason: String },
}

/// The check that a stored projection failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Corruption {
    #[error("the record's prefix is invalid")]
    RecordPrefix,
    #[error("it is truncated")]
    Truncated,
    #[error("it does not start with the magic number")]
    Magic,
    #[error("it has unsupported format version {0}")]
    Version(u16),
    #[error(transparent)]
    Header(#[from] InvalidHeader),
    #[error("the metadata checksum does not match")]
    MetadataChecksum,
    #[error("it holds segment {0}")]
    OtherSegment(SegmentId),
    #[error("it has {actual} bytes, expected {expected}")]
    Size { expected: u64, actual: u64 },
    #[error("the checksum of the block of stripe {0} does not match")]
    BlockChecksum(usize),
    #[error("the digest does not match")]
    Digest,
}

impl StoreError {
    /// Returns whether the error shows that a stored projection is wrong or unreadable.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. }) || self.is_media_error()
    }

    /// Returns an equivalent error for another request of a failed commit.
    pub(crate) fn duplicate(&self) -> Self {
        match self {
            Self::DiskFull => Self::DiskFull,
            Self::TooManyOpenFiles => Self::TooManyOpenFiles,
            Self::DiskFailed { reason } => Self::DiskFailed {
                reason: reason.clone(),
            },
            Self::Io(error) => Self::Io(io::Error::new(error.kind(), error.to_string())),
            error => Self::Io(io::Error::other(error.to_string())),
        }
    }

    /// Returns whether the device or the file system reported unreadable data.
    pub fn is_media_error(&self) -> bool {
        matches!(self, Self::Io(error) if is_media_error(error))
    }
}

pub(crate) fn is_media_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO) || is_file_system_corruption(error)
}

/// ext4 and XFS report their own invalid metadata with these numbers.
pub(crate) fn is_file_system_corruption(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::BADMSG | Errno::UCLEAN)
    )
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match Errno::from_io_error(&error) {
            Some(Errno::NOSPC | Errno::DQUOT) => Self::DiskFull,
            Some(Errno::MFILE | Errno::NFILE) => Self::TooManyOpenFiles,
            _ => Self::Io(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_errno(errno: Errno) -> StoreError {
        io::Error::from(errno).into()
    }

    #[test]
    fn system_errors_are_distinct_and_never_absence() {
        assert!(matches!(convert_errno(Errno::NOSPC), StoreError::DiskFull));
        assert!(matches!(
            convert_errno(Errno::MFILE),
            StoreError::TooManyOpenFiles
        ));
        assert!(convert_errno(Errno::IO).is_media_error());
        for errno in [Errno::IO, Errno::MFILE, Errno::NOENT, Errno::ACCESS] {
            let error = convert_errno(errno);
            assert!(matches!(
                error,
                StoreError::Io(_) | StoreError::TooManyOpenFiles
            ));
        }
    }
}
