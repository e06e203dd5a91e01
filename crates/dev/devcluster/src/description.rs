//! `cluster.json`.

use crate::ports::PortAllocator;
use crate::{ConfigOverride, DevClusterError};
use coravel_admin::{DeploymentError, Role, read_text_file, write_private_file};
use coravel_types::Identity;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub(crate) const DESCRIPTION_FILE_NAME: &str = "cluster.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub admin_config: PathBuf,
    pub s3: S3Access,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_hospital_s3: Option<S3Access>,
    pub processes: Vec<ProcessDescription>,
    pub(crate) settings: ClusterSettings,
}

/// The keys are empty until the hospital's first gateway has started.
#[derive(Clone, Serialize, Deserialize)]
pub struct S3Access {
    pub access_key: String,
    pub secret_key: String,
    pub region: String,
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessDescription {
    pub name: String,
    pub role: Role,
    pub identity: Identity,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hospital: Option<String>,
    /// The process that was last started or found running; `None` before the first start.
    pub pid: Option<i32>,
    pub command: Vec<String>,
    pub config_file: PathBuf,
    pub credentials_dir: PathBuf,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    pub listen_address: SocketAddr,
    pub metrics_address: SocketAddr,
    pub metrics_url: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s3_endpoint: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audit_log_file: Option<PathBuf>,
}

/// The choices that also apply to processes that are added later.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClusterSettings {
    pub directory: PathBuf,
    pub binary: PathBuf,
    pub nodes_per_operator: u16,
    pub gateway_count: u16,
    pub overrides: Vec<ConfigOverride>,
    pub ports: PortAllocator,
    pub catalog_ports: Vec<u16>,
    /// Reserved first, so that it equals `--base-port`.
    pub first_s3_port: u16,
}

impl ClusterDescription {
    pub fn load(directory: &Path) -> Result<Self, DevClusterError> {
        let path = directory.join(DESCRIPTION_FILE_NAME);
        let description: Self = serde_json::from_str(&read_text_file(&path)?).map_err(|error| {
            let reason = error.to_string();
            DeploymentError::InvalidFile { path, reason }
        })?;
        // The paths of a copied directory still name the original's processes and data.
        if description.settings.directory != directory {
            return Err(DevClusterError::OptionConflict {
                option: format!("--dir {}", directory.display()),
                existing: format!("paths in {}", description.settings.directory.display()),
            });
        }
        Ok(description)
    }

    pub(crate) fn save(&self) -> Result<(), DevClusterError> {
        let text = serde_json::to_string_pretty(self).expect("every path is valid UTF-8");
        let path = self.settings.directory.join(DESCRIPTION_FILE_NAME);
        Ok(write_private_file(&path, text + "\n")?)
    }

    pub fn get_process(&self, name: &str) -> Result<&ProcessDescription, DevClusterError> {
        let process = self.processes.iter().find(|process| process.name == name);
        let name = name.to_owned();
        process.ok_or(DevClusterError::UnknownProcess { name })
    }

    pub fn list_processes(&self, role: Role) -> impl Iterator<Item = &ProcessDescription> {
        self.processes
            .iter()
            .filter(move |process| process.role == role)
    }

    pub fn list_nodes(&self, operator: &str) -> impl Iterator<Item = &ProcessDescription> {
        self.processes
            .iter()
            .filter(move |process| process.operator.as_deref() == Some(operator))
    }

    pub fn list_gateways(&self, hospital: &str) -> impl Iterator<Item = &ProcessDescription> {
        self.processes
            .iter()
            .filter(move |process| process.hospital.as_deref() == Some(hospital))
    }
}
