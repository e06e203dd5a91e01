//! The file in a credentials directory that names the process's issuer.
//!
//! It is not a configuration key, so joining edits no existing file and needs no restart.

use crate::IssuanceError;
use coravel_runtime::private_file::{ExistingFile, write_file};
use coravel_types::HostAndPort;
use std::fmt::Display;
use std::path::Path;
use std::{fs, io};

const FILE_NAME: &str = "issuer-address";

/// Returns `None` for a process whose certificate is renewed manually.
pub fn read_issuer_address(credentials_dir: &Path) -> Result<Option<String>, IssuanceError> {
    let path = credentials_dir.join(FILE_NAME);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| build_error(&path, error))?,
    };
    match text.trim_start_matches('\u{feff}').trim().parse() {
        Ok(HostAndPort(address)) => Ok(Some(address)),
        Err(reason) => Err(build_error(&path, reason)),
    }
}

pub fn write_issuer_address(credentials_dir: &Path, address: &str) -> Result<(), IssuanceError> {
    let (path, text) = (credentials_dir.join(FILE_NAME), format!("{address}\n"));
    write_file(&path, text.as_bytes(), ExistingFile::Replace)
        .map_err(|error| build_error(&path, error))
}

fn build_error(path: &Path, reason: impl Display) -> IssuanceError {
    IssuanceError::AddressFile {
        path: path.to_owned(),
        reason: reason.to_string(),
    }
}
