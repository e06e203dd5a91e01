//! The output directory: restored files at safe paths, and the report.

use crate::SalvageError;
use crate::ordering::Rank;
use coravel_segment::RecoveryRecord;
use serde::Serialize;
use std::fs::{self, DirBuilder, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

pub const REPORT_FILE_NAME: &str = "report.jsonl";
const OBJECTS_DIRECTORY: &str = "objects";
/// Holds the objects whose keys are not usable as paths.
const RENAMED_DIRECTORY: &str = "renamed";
/// Holds one directory for each rank, with the layout of the output directory.
const CANDIDATES_DIRECTORY: &str = "candidates";
const MAX_COMPONENT_SIZE: usize = 255;

#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(crate) enum Outcome {
    /// `path` is relative to the output directory.
    Restored {
        path: PathBuf,
    },
    /// One of several versions of the key. The newest has rank 1.
    Ambiguous {
        rank: usize,
        path: PathBuf,
    },
    Incomplete {
        reason: String,
    },
}

#[derive(Serialize)]
struct ReportLine<'a> {
    #[serde(flatten)]
    outcome: Outcome,
    bucket: &'a str,
    key: &'a str,
    version: String,
    size: u64,
    modified_unix_ms: u64,
    etag: Option<String>,
    headers: &'a [(String, String)],
    user_metadata: &'a [(String, String)],
}

pub(crate) struct OutputDirectory {
    path: PathBuf,
    report: BufWriter<File>,
}

impl OutputDirectory {
    pub fn create(path: &Path) -> Result<Self, SalvageError> {
        create_directory(path)?;
        if fs::read_dir(path)
            .map_err(SalvageError::with_path(path))?
            .next()
            .is_some()
        {
            return Err(SalvageError::OutputNotEmpty(path.into()));
        }
        let report = create_private_file(path)?.persist_noclobber(path.join(REPORT_FILE_NAME));
        let report = report.map_err(|error| SalvageError::with_path(path)(error.error))?;
        Ok(Self {
            path: path.into(),
            report: BufWriter::new(report),
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn create_temporary_file(&self) -> Result<NamedTempFile, SalvageError> {
        create_private_file(&self.path)
    }

    /// Gives a complete `file` its name, and returns that path relative to the output directory.
    /// `is_directory_name` states that other keys continue this one with a slash.
    pub fn publish_file(
        &self,
        mut file: NamedTempFile,
        record: &RecoveryRecord,
        is_directory_name: bool,
        candidate_rank: Option<Rank>,
    ) -> Result<PathBuf, SalvageError> {
        let root = candidate_rank.map_or_else(PathBuf::new, |rank| {
            Path::new(CANDIDATES_DIRECTORY).join(rank.number.to_string())
        });
        let is_rank_shared = candidate_rank.is_some_and(|rank| rank.is_shared);
        file.as_file()
            .sync_all()
            .map_err(SalvageError::with_path(file.path()))?;
        let plain_path = convert_to_path(&record.bucket, &record.key)
            .filter(|_| !is_directory_name && !is_rank_shared)
            .map(|path| root.join(path));
        // The file system may still refuse the name, for example if it ignores case.
        if let Some(path) = plain_path.filter(|path| self.create_parent(path).is_ok()) {
            match file.persist_noclobber(self.path.join(&path)) {
                Ok(_) => return Ok(path),
                Err(error) => file = error.file,
            }
        }
        let hash = blake3::hash(&crate::inventory::encode_name_prefix(
            &record.bucket,
            &record.key,
        ));
        let name = if is_rank_shared {
            format!("{hash}-{}", record.version)
        } else {
            hash.to_string()
        };
        let path = root.join(RENAMED_DIRECTORY).join(name);
        self.create_parent(&path)?;
        let result = file.persist_noclobber(self.path.join(&path));
        result.map_err(|error| SalvageError::with_path(&self.path.join(&path))(error.error))?;
        Ok(path)
    }

    fn create_parent(&self, relative_path: &Path) -> Result<(), SalvageError> {
        create_directory(
            &self
                .path
                .join(relative_path.parent().unwrap_or(relative_path)),
        )
    }

    pub fn report_outcome(
        &mut self,
        record: &RecoveryRecord,
        outcome: Outcome,
    ) -> Result<(), SalvageError> {
        let line = ReportLine {
            etag: (!matches!(outcome, Outcome::Incomplete { .. }))
                .then(|| record.attributes.etag.to_string()),
            outcome,
            bucket: &record.bucket,
            key: &record.key,
            version: record.version.to_string(),
            size: record.size,
            modified_unix_ms: record.modified_unix_ms,
            headers: &record.attributes.metadata.headers,
            user_metadata: &record.attributes.metadata.user_metadata,
        };
        serde_json::to_writer(&mut self.report, &line)
            .map_err(Into::into)
            .and_then(|()| self.report.write_all(b"\n"))
            .map_err(SalvageError::with_path(&self.path.join(REPORT_FILE_NAME)))
    }

    /// Makes the report and every name durable. A file's own `fsync` does not cover its name.
    pub fn finish(mut self) -> Result<(), SalvageError> {
        self.report
            .flush()
            .and_then(|()| Ok(rustix::fs::syncfs(self.report.get_ref())?))
            .map_err(SalvageError::with_path(&self.path.join(REPORT_FILE_NAME)))
    }
}

fn create_directory(path: &Path) -> Result<(), SalvageError> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .map_err(SalvageError::with_path(path))
}

/// The file has mode 0600.
fn create_private_file(directory: &Path) -> Result<NamedTempFile, SalvageError> {
    NamedTempFile::new_in(directory).map_err(SalvageError::with_path(directory))
}

/// Returns `objects/BUCKET/KEY` if every component is an ordinary file name.
fn convert_to_path(bucket: &str, key: &str) -> Option<PathBuf> {
    let components = [OBJECTS_DIRECTORY, bucket]
        .into_iter()
        .chain(key.split('/'));
    let is_ordinary = |component: &str| {
        !matches!(component, "" | "." | "..")
            && component.len() <= MAX_COMPONENT_SIZE
            && !component.contains(|character: char| character == '/' || character.is_control())
    };
    components
        .map(|component| is_ordinary(component).then_some(component))
        .collect()
}
