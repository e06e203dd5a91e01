//! File operations whose errors name the path.

use crate::DeploymentError;
use coravel_runtime::private_file::{ExistingFile, create_directory, open_file, write_file};
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Reads UTF-8, or the encoding that the file's byte order mark names.
pub fn read_text_file(path: &Path) -> Result<String, DeploymentError> {
    let bytes = fs::read(path).map_err(DeploymentError::with_path(path))?;
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed {
        return Err(DeploymentError::InvalidFile {
            path: path.to_owned(),
            reason: format!(
                "the file is not valid {}; save it as UTF-8",
                encoding.name()
            ),
        });
    }
    Ok(text.into_owned())
}

/// Creates `path` and its missing parents with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<(), DeploymentError> {
    create_directory(path).map_err(DeploymentError::with_path(path))
}

/// Replaces `path` atomically and durably with a file of mode 0600.
pub fn write_private_file(path: &Path, content: impl AsRef<[u8]>) -> Result<(), DeploymentError> {
    write_file(path, content.as_ref(), ExistingFile::Replace)
        .map_err(DeploymentError::with_path(path))
}

/// Waits for an exclusive lock on `path`, which is held until the returned file is dropped.
pub fn lock_file(path: &Path) -> Result<File, DeploymentError> {
    let open_and_lock = || -> io::Result<File> {
        let file = open_file(path, File::options().create(true).append(true))?;
        file.lock()?;
        Ok(file)
    };
    open_and_lock().map_err(DeploymentError::with_path(path))
}
