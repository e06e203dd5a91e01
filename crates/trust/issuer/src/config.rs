//! The issuer's configuration file.

use coravel_admin::{CatalogAddresses, ConfigFile, DeploymentError};
use coravel_pki::DEFAULT_LEAF_VALIDITY;
use coravel_service::LogConfig;
use coravel_types::HostAndPort;
use serde::Deserialize;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerConfig {
    pub catalog_addresses: CatalogAddresses,
    pub metrics_address: Option<SocketAddr>,
    #[serde(default)]
    pub log: LogConfig,
    pub issuer: IssuerSettings,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerSettings {
    /// The party's key and certificate, and the record of its machines.
    pub authority_dir: PathBuf,
    pub listen_address: SocketAddr,
    /// Where the party's machines reach the issuer. Each token has it.
    pub advertised_address: HostAndPort,
    /// How long each issued certificate lasts.
    #[serde(with = "humantime_serde", default = "get_default_validity")]
    pub validity: Duration,
}

fn get_default_validity() -> Duration {
    DEFAULT_LEAF_VALIDITY
}

impl IssuerConfig {
    pub fn load(path: &Path) -> Result<Self, DeploymentError> {
        ConfigFile::read(path)?.parse_all()
    }
}
