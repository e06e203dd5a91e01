//! Finds a party's credentials in any of its configuration files.

use crate::{AdminConfig, Administrator, CatalogAddresses, ConfigFile, DeploymentError, Role};
use coravel_pki::Authority;
use coravel_types::AUTHORITY_INDEX;
use serde::Deserialize;
use std::path::{Path, PathBuf};

#[derive(Deserialize)]
struct ProcessFile {
    credentials_dir: PathBuf,
    catalog_addresses: CatalogAddresses,
}

#[derive(Deserialize)]
struct IssuerFile {
    catalog_addresses: CatalogAddresses,
    issuer: IssuerSection,
}

#[derive(Deserialize)]
struct IssuerSection {
    authority_dir: PathBuf,
}

impl Administrator {
    /// Acts as the party of an administrator's, node's, gateway's or issuer's file. The catalog
    /// decides what that party may see and do. An issuer certifies a key that is never stored.
    pub fn from_party_config(path: &Path) -> Result<Self, DeploymentError> {
        let file = ConfigFile::read(path)?;
        if file.table.contains_key("issuer") {
            return Self::from_issuer_file(file.parse_all()?);
        }
        let mut roles = [Role::Node, Role::Gateway].into_iter();
        let Some(role) = roles.find(|role| file.table.contains_key(role.get_name())) else {
            return Self::new(file.parse_all()?);
        };
        let process: ProcessFile = file.parse_all()?;
        let credentials = crate::config::load_credentials(&process.credentials_dir, Some(role))?;
        let config = AdminConfig {
            credentials_dir: process.credentials_dir,
            root_dir: None,
            catalog_addresses: process.catalog_addresses,
        };
        Self::with_credentials(config, credentials)
    }

    fn from_issuer_file(file: IssuerFile) -> Result<Self, DeploymentError> {
        let directory = file.issuer.authority_dir;
        let authority = Authority::load(&directory)?;
        let identity = authority.get_subject().get_process(AUTHORITY_INDEX);
        let identity = identity.ok_or(DeploymentError::RootIssuer)?;
        let config = AdminConfig {
            credentials_dir: directory,
            root_dir: None,
            catalog_addresses: file.catalog_addresses,
        };
        Self::with_credentials(config, authority.issue_credentials(identity)?)
    }
}
