//! The configuration file of each process.

use crate::description::ClusterSettings;
use crate::provisioning::{CATALOG_COUNT, S3_CERTIFICATE_FILE_NAME, S3_KEY_FILE_NAME};
use crate::{ClusterDescription, ConfigOverride, DevClusterError, ProcessDescription};
use coravel_admin::{CatalogAddresses, ConfigFile, DeploymentError, Role};
use coravel_catalog::CatalogConfig;
use coravel_node::NodeConfig;
use coravel_s3::GatewayConfig;
use coravel_types::SLOT_COUNT;
use std::path::Path;
use std::{fs, thread};
use toml::{Table, Value, toml};

/// A role's processes together get this many threads per core.
const FOREGROUND_THREADS_PER_CORE: usize = 2;
/// More only add wakeups to a rebuild (journal/where-the-time-goes-one-machine.md).
const BACKGROUND_THREADS_PER_CORE: usize = 1;
const MAX_CATALOG_THREAD_COUNT: usize = 8;

pub(crate) fn build_catalog_addresses(ports: &[u16]) -> CatalogAddresses {
    let addresses = ports.iter().map(|port| format!("127.0.0.1:{port}"));
    CatalogAddresses::from_list(addresses).expect("allocated ports are not 0")
}

/// Writes the file of a new process, with every override applied.
pub(crate) fn write_config(
    cluster: &ClusterDescription,
    process: &ProcessDescription,
) -> Result<(), DevClusterError> {
    let settings = &cluster.settings;
    let metrics_address = process.metrics_address.to_string();
    let catalog_addresses = Value::try_from(build_catalog_addresses(&settings.catalog_ports))
        .expect("addresses are representable in TOML");
    let [foreground_count, background_count] =
        [FOREGROUND_THREADS_PER_CORE, BACKGROUND_THREADS_PER_CORE].map(|threads_per_core| {
            choose_thread_count(settings, process.role, threads_per_core) as i64
        });
    let mut table = toml! {
        credentials_dir = "credentials"
        metrics_address = metrics_address
        catalog_addresses = catalog_addresses
        [runtime]
        foreground_thread_count = foreground_count
        background_thread_count = background_count
    };
    let mut section = build_section(process.role, &process.listen_address.to_string());
    if let Some(hospital) = &process.hospital {
        let keyring_file = format!("../hospitals/{hospital}/keyring");
        section.insert("keyring_file".to_owned(), keyring_file.into());
        if cluster.s3.ca_file.is_some() {
            section.insert("tls".to_owned(), build_tls_section().into());
        }
    }
    table.insert(process.role.to_string(), section.into());
    let path = process.config_file.clone();
    save_config(
        ConfigFile { path, table },
        process.role,
        &settings.overrides,
    )
}

/// Applies `overrides` to the file of an existing process, and keeps its other keys.
pub(crate) fn update_config(
    process: &ProcessDescription,
    overrides: &[ConfigOverride],
) -> Result<(), DevClusterError> {
    let file = ConfigFile::read(&process.config_file)?;
    save_config(file, process.role, overrides)
}

/// Fails if an override has an unknown key or an invalid value for a role that it applies to.
pub(crate) fn check_overrides(overrides: &[ConfigOverride]) -> Result<(), DevClusterError> {
    for role in Role::ALL {
        let mut table = toml! {
            credentials_dir = "credentials"
            catalog_addresses = { "0" = "127.0.0.1:1" }
        };
        let section = build_section(role, "127.0.0.1:1");
        table.insert(role.to_string(), section.into());
        let path = Path::new("--set").to_owned();
        apply_overrides(&mut ConfigFile { path, table }, role, overrides)?;
    }
    Ok(())
}

fn build_section(role: Role, listen_address: &str) -> Table {
    match role {
        Role::Catalog | Role::Node => toml! {
            listen_address = listen_address
            data_dir = "data"
        },
        Role::Gateway => toml! {
            listen_address = listen_address
            data_dir = "data"
            keyring_file = "keyring"
            audit_log_file = "audit.jsonl"
        },
    }
}

fn build_tls_section() -> Table {
    let certificate_file = format!("../{S3_CERTIFICATE_FILE_NAME}");
    let private_key_file = format!("../{S3_KEY_FILE_NAME}");
    toml! {
        certificate_file = certificate_file
        private_key_file = private_key_file
    }
}

fn choose_thread_count(settings: &ClusterSettings, role: Role, threads_per_core: usize) -> usize {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let (process_count, max_thread_count) = match role {
        Role::Catalog => (CATALOG_COUNT, core_count.min(MAX_CATALOG_THREAD_COUNT)),
        Role::Node => (
            SLOT_COUNT * usize::from(settings.nodes_per_operator),
            core_count,
        ),
        Role::Gateway => (settings.gateway_count.into(), core_count),
    };
    (threads_per_core * core_count)
        .div_ceil(process_count)
        .min(max_thread_count)
}

fn apply_overrides(
    file: &mut ConfigFile,
    role: Role,
    overrides: &[ConfigOverride],
) -> Result<(), DeploymentError> {
    for config_override in overrides {
        config_override.apply_to_table(role, &mut file.table);
    }
    match role {
        Role::Catalog => file.parse_process::<CatalogConfig>(role).map(drop),
        Role::Node => file.parse_process::<NodeConfig>(role).map(drop),
        Role::Gateway => file.parse_process::<GatewayConfig>(role).map(drop),
    }
}

fn save_config(
    mut file: ConfigFile,
    role: Role,
    overrides: &[ConfigOverride],
) -> Result<(), DevClusterError> {
    apply_overrides(&mut file, role, overrides)?;
    let result = fs::write(&file.path, file.table.to_string());
    Ok(result.map_err(DeploymentError::with_path(file.path))?)
}
