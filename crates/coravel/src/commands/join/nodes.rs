//! The part of `coravel join` that sets up one node per disk.

use super::{JoinArguments, PlannedProcess, create_signing_requests, install_certificates};
use crate::install::{Installer, format_path};
use crate::terminal::print_diagnostic;
use anyhow::{Context, Error, Result, bail, ensure};
use clap::Args;
use coravel_admin::{ConfigFile, DeploymentError, Role};
use coravel_issuance::{IssuanceError, IssuerClient, IssuerRequest, read_issuer_address};
use coravel_node::NodeConfig;
use coravel_pki::{Credentials, Subject};
use coravel_types::HostAndPort;
use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, thread};
use toml::{Table, toml};

pub const OPTION_NAMES: &str = "--disk, --address, --host and --like";
/// A longer one does not fit in the name of the node's user.
const MAX_INSTANCE_LENGTH: usize = 18;

#[derive(Args)]
pub struct NodeOptions {
    /// The mount point of each disk, such as /srv/coravel/*. Its last component names the node
    #[arg(long = "disk", value_name = "DIR", num_args = 1..)]
    disks: Vec<PathBuf>,
    /// The name or IP address at which gateways and other operators reach this machine
    #[arg(long, value_name = "HOST", requires = "any_token")]
    address: Option<String>,
    /// The physical machine, equal for every operator on it [default: --address]
    #[arg(long, value_name = "NAME", requires = "any_token")]
    host: Option<String>,
    /// Without a token, the node whose operator and settings a new disk takes [default: the first]
    #[arg(long, value_name = "NAME", conflicts_with = "any_token")]
    like: Option<String>,
}

impl NodeOptions {
    pub fn is_set(&self) -> bool {
        !self.disks.is_empty() || self.address.is_some() || self.host.is_some()
    }

    pub fn get_host(&self) -> String {
        self.host
            .clone()
            .or(self.address.clone())
            .unwrap_or_else(coravel_node::read_host_name)
    }
}

/// A node of this machine with a valid certificate, through which further ones are certified.
struct JoinedNode {
    file: ConfigFile,
    credentials: Credentials,
    issuer_address: String,
}

impl JoinArguments {
    /// `has_index` says that the token names the node, so it may take over a disk with data.
    pub(super) fn plan_nodes(
        &self,
        installer: &Installer,
        mut template: Table,
        has_index: bool,
    ) -> Result<Vec<PlannedProcess>> {
        let address = self
            .nodes
            .address
            .as_ref()
            .context("a storage machine needs --address")?;
        let advertised_address = match address.parse::<Ipv6Addr>() {
            Ok(address) => format!("[{address}]:7100"),
            Err(_) if address.contains(':') => bail!("--address {address}: expected no port"),
            Err(_) => format!("{address}:7100"),
        };
        let listen_address = advertised_address
            .parse::<HostAndPort>()
            .or_else(|_| bail!("--address {address:?}: expected a host name or an IP address"))?
            .to_wildcard_address()
            .to_string();
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count.div_ceil(self.nodes.disks.len().max(1)) as i64;
        let host = self.nodes.get_host();
        template.extend(toml! {
            credentials_dir = "node"
            metrics_address = "127.0.0.1:9800"
            [runtime]
            foreground_thread_count = thread_count
            background_thread_count = thread_count
            [node]
            data_dir = "data"
            listen_address = listen_address
            advertised_address = advertised_address
            host = host
        });
        let template = installer.build_config("node", template, &[]);
        self.plan_disks(installer, &template, has_index)
    }

    pub(super) async fn add_disks(&self, installer: &Installer) -> Result<Vec<PlannedProcess>> {
        ensure!(self.nodes.is_set(), "expected a TOKEN, or --disk");
        let joined_nodes = self.list_joined_nodes(installer)?;
        let mut template = joined_nodes[0].file.clone();
        // Another disk's size says nothing about this one.
        template.table["node"]
            .as_table_mut()
            .map(|section| section.remove("capacity_bytes"));
        let processes = self.plan_disks(installer, &template, false)?;
        let uncertified = Vec::from_iter(
            processes
                .iter()
                .filter(|process| !process.has_certificate()),
        );
        if uncertified.is_empty() {
            return Ok(processes);
        }
        let signing_requests = create_signing_requests(uncertified.iter().copied())?;
        let request = IssuerRequest::AddNodes { signing_requests };
        let mut refusal = Error::msg("no node of this machine has joined");
        for node in &joined_nodes {
            let address = &node.issuer_address;
            let client = IssuerClient::from_credentials(address, &node.credentials)?;
            match self.request_certificates(&client, &request).await {
                Ok(reply) => {
                    install_certificates(uncertified.into_iter(), &reply, address)?;
                    return Ok(processes);
                }
                Err(error) if error.downcast_ref().is_none_or(IssuanceError::is_transient) => {
                    return Err(error);
                }
                // A node may have been revoked together with its failed disk.
                Err(error) => refusal = error,
            }
        }
        Err(refusal)
    }

    /// Returns at least one node. All are of one operator.
    fn list_joined_nodes(&self, installer: &Installer) -> Result<Vec<JoinedNode>> {
        let (mut joined_nodes, mut operators) = (Vec::new(), BTreeSet::new());
        for (name, file) in installer.list_configs()? {
            let Some(instance) = name.strip_prefix("node-") else {
                continue;
            };
            let (common, _) = file.parse_process::<NodeConfig>(Role::Node)?;
            if let Ok(credentials) = Credentials::load(&common.credentials_dir)
                && self
                    .nodes
                    .like
                    .as_ref()
                    .is_none_or(|template| *template == instance || *template == name)
            {
                operators.insert(Subject::Leaf(credentials.get_identity()).get_issuer());
                let address = read_issuer_address(&common.credentials_dir)?;
                joined_nodes.extend(address.map(|issuer_address| JoinedNode {
                    file,
                    credentials,
                    issuer_address,
                }));
            }
        }
        ensure!(
            operators.len() <= 1,
            "{} operators have nodes on this machine; name a node of yours with --like",
            operators.len()
        );
        ensure!(
            !joined_nodes.is_empty(),
            "found no node that has joined and has a valid certificate, so a TOKEN is required"
        );
        Ok(joined_nodes)
    }

    fn plan_disks(
        &self,
        installer: &Installer,
        template: &ConfigFile,
        has_index: bool,
    ) -> Result<Vec<PlannedProcess>> {
        ensure!(
            !self.nodes.disks.is_empty(),
            "a storage machine needs --disk"
        );
        let mut used_ports = list_used_ports(installer)?;
        let mut processes = Vec::<PlannedProcess>::new();
        for disk in &self.nodes.disks {
            let instance = get_instance_name(disk)?;
            let (name, label) = (format!("node-{instance}"), disk.display());
            let data_dir = std::path::absolute(disk)?.join("data");
            let file = match installer.read_config(&name)? {
                Some(file) => file,
                None => {
                    let table =
                        self.build_node_table(template, &name, &data_dir, &mut used_ports)?;
                    installer.build_config(&name, table, &self.install.overrides)
                }
            };
            let mut process = PlannedProcess::new(Role::Node, Some(instance.clone()), file)?;
            ensure!(
                process.data_dir == data_dir
                    && processes
                        .iter()
                        .all(|other| other.service.get_name() != name),
                "--disk {label}: another disk has the name {instance:?}"
            );
            ensure!(
                has_index || process.has_certificate() || !has_entries(&data_dir),
                "--disk {label} has another node's data. Use a token with that node's --index and --reuse-index, or \
                 an empty disk. Never give a used disk to another operator"
            );
            if data_dir != Path::new("/srv/coravel").join(&instance).join("data") {
                process.service.extra_paths.push(data_dir);
            }
            processes.push(process);
        }
        Ok(processes)
    }

    /// Returns `template` with the paths and ports of the new node `name`.
    fn build_node_table(
        &self,
        template: &ConfigFile,
        name: &str,
        data_dir: &Path,
        used_ports: &mut BTreeSet<u16>,
    ) -> Result<Table> {
        let (common, config) = template.parse_process::<NodeConfig>(Role::Node)?;
        let mut table = template.table.clone();
        table.insert("credentials_dir".into(), name.into());
        if let Some(first_address) = self.metrics.or(common.metrics_address) {
            let address = allocate_address(first_address, used_ports)?;
            table.insert("metrics_address".into(), address.to_string().into());
        }
        let address = allocate_address(self.listen.unwrap_or(config.listen_address), used_ports)?;
        let section = &mut table["node"];
        section["data_dir"] = format_path(data_dir)?.into();
        section["listen_address"] = address.to_string().into();
        if let Some(advertised) = section.get_mut("advertised_address")
            && let Some((host, _)) = advertised
                .as_str()
                .and_then(|address| address.rsplit_once(':'))
        {
            *advertised = format!("{host}:{}", address.port()).into();
        }
        Ok(table)
    }
}

/// Fails unless `disk` is a directory whose name can be that of a unit's instance.
fn get_instance_name(disk: &Path) -> Result<String> {
    let metadata = fs::metadata(disk).map_err(DeploymentError::with_path(disk))?;
    let name = disk.file_name().unwrap_or_default().to_string_lossy();
    let is_valid = (1..=MAX_INSTANCE_LENGTH).contains(&name.len())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    ensure!(
        metadata.is_dir() && is_valid,
        "--disk {}: expected a directory whose name has 1 to {MAX_INSTANCE_LENGTH} letters, \
         digits, '-' or '_'",
        disk.display()
    );
    if fs::metadata("/").is_ok_and(|root| root.dev() == metadata.dev()) {
        print_diagnostic(format_args!(
            "warning: --disk {} is on the root file system; is the disk mounted?",
            disk.display()
        ));
    }
    Ok(name.into_owned())
}

fn has_entries(directory: &Path) -> bool {
    fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some())
}

fn list_used_ports(installer: &Installer) -> Result<BTreeSet<u16>> {
    let mut ports = BTreeSet::new();
    for (_, file) in installer.list_configs()? {
        let sections = file.table.values();
        let addresses = sections.filter_map(|section| section.get("listen_address"));
        let addresses = addresses.chain(file.table.get("metrics_address"));
        let addresses = addresses.filter_map(|value| value.as_str()?.parse::<SocketAddr>().ok());
        ports.extend(addresses.map(|address| address.port()));
    }
    Ok(ports)
}

fn allocate_address(first: SocketAddr, used_ports: &mut BTreeSet<u16>) -> Result<SocketAddr> {
    let port = (first.port().max(1)..=u16::MAX).find(|port| used_ports.insert(*port));
    let port = port.with_context(|| format!("no port from {first} on is unused"))?;
    Ok(SocketAddr::new(first.ip(), port))
}
