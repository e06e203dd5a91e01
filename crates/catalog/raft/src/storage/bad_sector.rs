//! Tells an unreadable sector of a data directory from a transient error and from a failed device.

use super::DataDir;
use super::record::evict_cached_pages;
use crate::error::{PathContext, ReplicaError};
use rustix::io::Errno;
use std::{fs, io::Write, thread::sleep, time::Duration};
use tempfile::NamedTempFile;

const ATTEMPT_COUNT: usize = 6;
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) fn is_media_error(error: &ReplicaError) -> bool {
    let error = match error {
        ReplicaError::Io { error, .. } => Some(error),
        ReplicaError::State(error) => error.get_io_error(),
        _ => None,
    };
    error.and_then(Errno::from_io_error) == Some(Errno::IO)
}

impl DataDir {
    /// Repeats `read` after `EIO`. The result is `Corrupt` only if every attempt fails in that way,
    /// while the device stores and returns a new file after each.
    pub fn detect_bad_sector<T>(
        &self,
        mut read: impl FnMut() -> Result<T, ReplicaError>,
    ) -> Result<T, ReplicaError> {
        let mut attempt_count = 0;
        loop {
            let error = match read() {
                Err(error) if is_media_error(&error) => error,
                result => return result,
            };
            attempt_count += 1;
            if self.probe_device().is_err() {
                return Err(error);
            }
            if attempt_count == ATTEMPT_COUNT {
                let reason = format!("a sector is unreadable: {error}");
                return Err(ReplicaError::from_corruption(self.get_path(), reason));
            }
            sleep(RETRY_DELAY);
        }
    }

    fn probe_device(&self) -> Result<(), ReplicaError> {
        let directory = self.get_path();
        let mut file = NamedTempFile::new_in(directory).with_path(directory)?;
        file.write_all(&[1; 4096]).with_path(directory)?;
        file.as_file().sync_all().with_path(directory)?;
        evict_cached_pages(file.path())?;
        fs::read(file.path()).map(drop).with_path(directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_with_errors(directory: &DataDir, error_count: usize) -> Result<(), ReplicaError> {
        let mut errors = std::iter::repeat_n(Errno::IO, error_count);
        directory.detect_bad_sector(|| {
            let result = errors.next().map_or(Ok(()), |error| Err(error.into()));
            result.with_path(directory.get_path())
        })
    }

    #[test]
    fn only_a_persistent_error_of_a_working_device_is_corruption() {
        let parent = tempfile::tempdir().unwrap();
        let directory = DataDir::open(parent.path()).unwrap();
        read_with_errors(&directory, ATTEMPT_COUNT - 1).unwrap();
        let error = read_with_errors(&directory, usize::MAX).unwrap_err();
        assert!(matches!(error, ReplicaError::Corrupt { .. }), "{error}");
        drop(parent);
        let error = read_with_errors(&directory, usize::MAX).unwrap_err();
        assert!(matches!(error, ReplicaError::Io { .. }), "{error}");
    }
}
