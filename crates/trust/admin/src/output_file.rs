//! The file that a command's `--output` names. It never replaces a key, a backup or a record.

use crate::DeploymentError;
use coravel_pki::directory::{CERTIFICATE_FILE_NAME, KEY_FILE_NAME};
use coravel_runtime::private_file::{ExistingFile, write_file};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Far above the size of a signing request, a certificate bundle, or of a report.
const MAX_REPLACED_SIZE: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub enum OutputKind {
    /// Replaces an earlier signing request, as a renewal does.
    SigningRequest,
    /// Replaces an earlier answer to a signing request, as a renewal does.
    Certificates,
    /// Replaces an earlier report, which starts with this text.
    Report(&'static str),
    /// Replaces nothing.
    Other,
}

impl OutputKind {
    fn can_replace(self, content: &[u8]) -> bool {
        let expected_label = match self {
            Self::SigningRequest => "CERTIFICATE REQUEST",
            Self::Certificates => "CERTIFICATE",
            Self::Report(header) => return content.starts_with(header.as_bytes()),
            Self::Other => return false,
        };
        pem::parse_many(content).is_ok_and(|blocks| {
            !blocks.is_empty() && blocks.iter().all(|block| block.tag() == expected_label)
        })
    }
}

/// A path that was checked before the command had any effect.
pub struct OutputFile {
    path: PathBuf,
    kind: OutputKind,
}

impl OutputFile {
    /// Fails unless `path` is absent, an empty file, or an earlier output that `kind` replaces.
    pub fn check_path(path: &Path, kind: OutputKind) -> Result<Self, DeploymentError> {
        let path = path.to_owned();
        let output = Self { path, kind };
        output.check_existing_file()?;
        Ok(output)
    }

    /// Writes the file atomically and durably, with mode 0600.
    pub fn write_content(&self, content: impl AsRef<[u8]>) -> Result<(), DeploymentError> {
        write_file(&self.path, content.as_ref(), self.check_existing_file()?)
            .map_err(DeploymentError::with_path(&self.path))
    }

    fn check_existing_file(&self) -> Result<ExistingFile, DeploymentError> {
        let path = &self.path;
        let metadata = match fs::symlink_metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(ExistingFile::Refuse);
            }
            result => result.map_err(DeploymentError::with_path(path))?,
        };
        let is_installed =
            path.ends_with(CERTIFICATE_FILE_NAME) && path.with_file_name(KEY_FILE_NAME).exists();
        if metadata.is_file() && metadata.len() <= MAX_REPLACED_SIZE && !is_installed {
            let content = fs::read(path).map_err(DeploymentError::with_path(path))?;
            if content.is_empty() || self.kind.can_replace(&content) {
                return Ok(ExistingFile::Replace);
            }
        }
        Err(DeploymentError::OutputExists { path: path.clone() })
    }
}
