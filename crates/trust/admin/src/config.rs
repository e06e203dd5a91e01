//! The configuration keys that do not belong to one role.

use crate::{ConfigFile, DeploymentError};
use coravel_pki::{Credentials, PkiError, Subject};
use coravel_runtime::Executors;
use coravel_service::{LogConfig, ServiceContext};
use coravel_transport::Endpoint;
use coravel_types::{CatalogHostId, HostAndPort, Identity};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::{fmt, thread};

/// The kind of a server process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Catalog,
    Node,
    Gateway,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Catalog, Self::Node, Self::Gateway];

    /// Returns the name of the role's subcommand and configuration section.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Catalog => "catalog",
            Self::Node => "node",
            Self::Gateway => "gateway",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

/// The top-level keys of a server process's file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceConfig {
    pub credentials_dir: PathBuf,
    pub catalog_addresses: CatalogAddresses,
    /// Serves metrics and health checks. `None` disables both.
    pub metrics_address: Option<SocketAddr>,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub runtime: RuntimeConfig,
}

impl ServiceConfig {
    /// Loads the credentials, which must certify a process of `role`.
    pub fn create_context(
        &self,
        role: Role,
        executors: Executors,
    ) -> Result<ServiceContext, DeploymentError> {
        let credentials = load_credentials(&self.credentials_dir, Some(role))?;
        let endpoint = Endpoint::new(credentials, executors)?;
        Ok(ServiceContext::new(
            endpoint,
            self.catalog_addresses.0.clone(),
        ))
    }
}

/// Loads the credentials of a process of `role`, or of an administrator for `None`.
pub(crate) fn load_credentials(
    directory: &Path,
    role: Option<Role>,
) -> Result<Credentials, PkiError> {
    let credentials = Credentials::load(directory)?;
    match (role, credentials.get_identity()) {
        (None, Identity::Admin)
        | (Some(Role::Catalog), Identity::Catalog(_))
        | (Some(Role::Node), Identity::Node(_))
        | (Some(Role::Gateway), Identity::Gateway(_)) => Ok(credentials),
        (_, identity) => Err(PkiError::File {
            path: directory.to_owned(),
            error: Box::new(PkiError::WrongSubject {
                expected: role.map_or("admin".to_owned(), |role| format!("a {role}")),
                actual: Subject::Leaf(identity),
            }),
        }),
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RuntimeConfig {
    pub foreground_thread_count: NonZeroUsize,
    /// Threads with low CPU priority, which run repair and scrub.
    pub background_thread_count: NonZeroUsize,
    /// Ignored, so that a file of release 0.2.0 still loads.
    #[serde(rename = "thread_model")]
    _thread_model: IgnoredAny,
}

impl Default for RuntimeConfig {
    fn default() -> Self {
        let core_count = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self {
            foreground_thread_count: core_count,
            background_thread_count: core_count,
            _thread_model: IgnoredAny,
        }
    }
}

/// The file that administration commands read.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    pub credentials_dir: PathBuf,
    /// The root key and the Trust's records. Enrolment, replacement and revocation need them.
    pub root_dir: Option<PathBuf>,
    pub catalog_addresses: CatalogAddresses,
}

impl AdminConfig {
    pub fn load(path: &Path) -> Result<Self, DeploymentError> {
        ConfigFile::read(path)?.parse_all()
    }
}

/// `host:port` of each catalog host. In TOML, a table keyed by host number.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "AddressTable", into = "AddressTable")]
pub struct CatalogAddresses(pub BTreeMap<CatalogHostId, String>);

type AddressTable = BTreeMap<String, HostAndPort>;

impl CatalogAddresses {
    /// Numbers `addresses` from 0.
    pub fn from_list(addresses: impl IntoIterator<Item = String>) -> Result<Self, String> {
        let entries = (0u32..).zip(addresses).map(|(host, address)| {
            let address = HostAndPort::try_from(address.clone())
                .map_err(|reason| format!("catalog address {address:?}: {reason}"))?;
            Ok((host.to_string(), address))
        });
        entries
            .collect::<Result<AddressTable, String>>()?
            .try_into()
    }
}

impl TryFrom<AddressTable> for CatalogAddresses {
    type Error = String;

    fn try_from(table: AddressTable) -> Result<Self, String> {
        if table.is_empty() {
            return Err("expected at least one address".to_owned());
        }
        let entries = table.into_iter().map(|(key, address)| match key.parse() {
            Ok(host) => Ok((CatalogHostId(host), address.0)),
            Err(_) => Err(format!("expected a host number as key, got {key:?}")),
        });
        entries.collect::<Result<_, _>>().map(Self)
    }
}

impl From<CatalogAddresses> for AddressTable {
    fn from(addresses: CatalogAddresses) -> Self {
        let entries = addresses.0.into_iter();
        entries
            .map(|(host, address)| (host.to_string(), HostAndPort(address)))
            .collect()
    }
}
