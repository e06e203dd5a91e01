//! File operations whose errors name the path.

use crate::DeploymentError;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{self, Path};

pub fn read_text_file(path: &Path) -> Result<String, DeploymentError> {
    fs::read_to_string(path).map_err(DeploymentError::with_path(path))
}

/// Creates `path` and its missing parents with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<(), DeploymentError> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.map_err(DeploymentError::with_path(path))
}

/// Replaces `path` atomically and durably with a file of mode 0600.
pub fn write_private_file(path: &Path, content: impl AsRef<[u8]>) -> Result<(), DeploymentError> {
    let write_and_rename = || -> io::Result<()> {
        let path = path::absolute(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(content.as_ref())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write_and_rename().map_err(DeploymentError::with_path(path))
}

/// Waits for an exclusive lock on `path`, which is held until the returned file is dropped.
pub fn lock_file(path: &Path) -> Result<File, DeploymentError> {
    let open_and_lock = || -> io::Result<File> {
        let file = (File::options().create(true).append(true).mode(0o600)).open(path)?;
        file.lock()?;
        Ok(file)
    };
    open_and_lock().map_err(DeploymentError::with_path(path))
}
