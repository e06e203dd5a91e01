//! A versioned TOML file of records that several processes change.

use crate::{ConfigFile, DeploymentError, lock_file, write_private_file};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::File;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

const VERSION_KEY: &str = "format_version";

pub trait Records: Clone + Default + PartialEq + Serialize + DeserializeOwned {
    /// The version that is written. Every earlier one is read.
    const FORMAT_VERSION: u32;
}

/// `NAME.toml`, and the lock file `NAME.lock` beside it.
pub struct RecordFile<T> {
    path: PathBuf,
    records: PhantomData<fn() -> T>,
}

impl<T: Records> RecordFile<T> {
    pub fn new(directory: &Path, name: &str) -> Self {
        Self {
            path: directory.join(format!("{name}.toml")),
            records: PhantomData,
        }
    }

    pub fn is_created(&self) -> bool {
        self.path.exists()
    }

    /// Creates whichever of the two files is missing, so that both can be given to a service.
    pub fn create_files(&self) -> Result<(), DeploymentError> {
        let _lock = self.lock_records()?;
        if self.is_created() {
            return Ok(());
        }
        self.write_records(&T::default())
    }

    pub fn read_records(&self) -> Result<T, DeploymentError> {
        let mut file = ConfigFile::read(&self.path)?;
        let version = file.table.remove(VERSION_KEY);
        let supported = 1..=i64::from(T::FORMAT_VERSION);
        match version.as_ref().and_then(toml::Value::as_integer) {
            Some(version) if supported.contains(&version) => file.parse_all(),
            _ => Err(DeploymentError::InvalidSetting {
                path: file.path,
                setting: version.map_or(VERSION_KEY.into(), |version| {
                    format!("{VERSION_KEY} = {version}")
                }),
                reason: format!("expected 1 to {}", T::FORMAT_VERSION),
            }),
        }
    }

    /// Runs `update` under the lock, and returns its result once the change is durable. An error
    /// changes nothing.
    pub fn update_records<R, E: From<DeploymentError>>(
        &self,
        update: impl FnOnce(&mut T) -> Result<R, E>,
    ) -> Result<R, E> {
        let _lock = self.lock_records()?;
        let previous = self.read_records()?;
        let mut records = previous.clone();
        let result = update(&mut records)?;
        if records != previous {
            self.write_records(&records)?;
        } else {
            // An earlier writer may have failed between its rename and its sync of the directory.
            let directory = self.path.with_file_name(".");
            File::open(&directory)
                .and_then(|directory| directory.sync_all())
                .map_err(DeploymentError::with_path(directory))?;
        }
        Ok(result)
    }

    fn lock_records(&self) -> Result<File, DeploymentError> {
        lock_file(&self.path.with_extension("lock"))
    }

    fn write_records(&self, records: &T) -> Result<(), DeploymentError> {
        let body = toml::to_string(records).expect("records are representable in TOML");
        let version = T::FORMAT_VERSION;
        write_private_file(&self.path, format!("{VERSION_KEY} = {version}\n{body}"))
    }
}
