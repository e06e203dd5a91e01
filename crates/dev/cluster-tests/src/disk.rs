//! Inspects, damages and copies data directories.

use anyhow::{Context, Result};
pub use coravel_store::testing::{StoredProjection, list_projections};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    FlipBit,
    Truncate,
    Empty,
    Zero,
    Remove,
}

impl Damage {
    pub const ALL: [Self; 5] = [
        Self::FlipBit,
        Self::Truncate,
        Self::Empty,
        Self::Zero,
        Self::Remove,
    ];

    /// Damages the file in place, at `offset` modulo its size. An absent file is left absent.
    pub fn apply_to_file(self, path: &Path, offset: u64) -> Result<()> {
        let damage_file = || {
            let file = File::options().read(true).write(true).open(path)?;
            let size = file.metadata()?.len();
            let Some(offset) = offset.checked_rem(size) else {
                return Ok(());
            };
            match self {
                Self::FlipBit => {
                    let mut byte = [0];
                    file.read_exact_at(&mut byte, offset)?;
                    file.write_all_at(&[byte[0] ^ 1], offset)
                }
                Self::Truncate => file.set_len(offset),
                Self::Empty => file.set_len(0),
                Self::Zero => file.write_all_at(&vec![0; size as usize], 0),
                Self::Remove => fs::remove_file(path),
            }
        };
        match damage_file() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("{self:?} on {path:?}")),
        }
    }

    /// Like `apply_to_file`, for one projection in any disk format.
    pub fn apply_to_projection(self, projection: &StoredProjection, offset: u64) -> Result<()> {
        let result = match self {
            Self::Remove => projection.remove().map(drop),
            _ => projection.change_contents(|contents| {
                let Some(offset) = (offset as usize).checked_rem(contents.len()) else {
                    return;
                };
                match self {
                    Self::FlipBit => contents[offset] ^= 1,
                    Self::Truncate => contents.truncate(offset),
                    Self::Empty => contents.clear(),
                    Self::Zero | Self::Remove => contents.fill(0),
                }
            }),
        };
        match result {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("{self:?} on {projection:?}")),
        }
    }
}

/// Returns the regular files under `directory`, sorted. Entries that vanish are skipped.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .flatten();
    entries
        .filter(|entry| entry.file_type().is_file())
        .map(|entry| entry.into_path())
        .collect()
}

/// Replaces `destination` with a copy of `source`, which no process may be changing.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        match entry.file_type().is_dir() {
            true => fs::create_dir_all(&path),
            false => fs::copy(entry.path(), &path).map(drop),
        }
        .with_context(|| format!("cannot copy {:?}", entry.path()))?;
    }
    Ok(())
}
