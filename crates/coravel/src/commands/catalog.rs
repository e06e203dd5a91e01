//! `coravel catalog`.

use super::admin::AdminArguments;
use crate::{server::run_server, terminal::print_line};
use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use coravel_admin::{
    AdminConfig, Administrator, ConfigFile, OutputFile, OutputKind, Role, ServiceConfig,
};
use coravel_catalog::{
    CatalogAdmin, CatalogConfig, ReplicaError, RestoreOptions, initialize_data_dir,
    restore_data_dir,
};
use coravel_pki::Credentials;
use coravel_protocol::command::{CatalogPosition, Command};
use coravel_protocol::head::LeaseStatus;
use coravel_runtime::Executors;
use coravel_transport::Endpoint;
use coravel_types::{CatalogHostId, CatalogIncarnation, CommitIndex, HostAndPort, Identity};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct CatalogArguments {
    /// Run the replica that this file configures
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<CatalogCommand>,
}

#[derive(Subcommand)]
enum CatalogCommand {
    /// Initialize a replica of a new cluster. Never run it on a replica of an existing one
    Init {
        /// The replica's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Show each replica's own state. This needs no quorum
    Replicas {
        #[command(flatten)]
        admin: AdminArguments,
    },
    /// Give a catalog host's membership to a new host, which starts with an empty data directory
    ReplaceHost {
        /// The number of the host that leaves
        old: u32,
        /// The number in the new host's certificate
        #[arg(long, value_name = "NEW")]
        with: u32,
        /// The new host's address
        #[arg(long, value_name = "HOST:PORT")]
        address: HostAndPort,
        #[command(flatten)]
        admin: AdminArguments,
    },
    /// Assert that a replica's disk is neither an old copy nor an abandoned restore, when only three
    /// replicas remain. A false assertion can lose acknowledged writes
    ConfirmDisk {
        /// The host's number
        host: u32,
        #[command(flatten)]
        admin: AdminArguments,
    },
    /// Accept that a restore lost commits. With --through the restored catalog starts to serve, and
    /// without it `status` no longer reports them
    AcceptLoss {
        /// The earlier incarnation that `status` names
        #[arg(required_unless_present = "unfenced")]
        incarnation: Option<u64>,
        /// The last lost commit that `status` names. The catalog adopts the nodes' placement map
        #[arg(long, value_name = "INDEX", requires = "incarnation")]
        through: Option<u64>,
        /// Serve although too few nodes answer. Asserts that no other catalog runs, and may forget
        /// where groups are stored
        #[arg(long)]
        unfenced: bool,
        /// Accept an incarnation that only an archive has, such as an abandoned restore
        #[arg(long, conflicts_with_all = ["through", "unfenced"])]
        force: bool,
        #[command(flatten)]
        admin: AdminArguments,
    },
    /// Write a backup that includes every acknowledged write
    Backup {
        /// The new file that receives the backup
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        admin: AdminArguments,
    },
    /// Start a new catalog incarnation from a backup, on one stopped replica with an empty data
    /// directory. The other replicas then start with empty data directories
    Restore {
        /// A backup file, an archive directory, a host-N directory in it, or one generation.
        /// Repeat it to combine archives, so that one supplies what is damaged in another
        #[arg(long, value_name = "PATH", required = true)]
        from: Vec<PathBuf>,
        /// Restore even if archived commits are unreadable, or belong to another incarnation
        #[arg(long)]
        accept_loss: bool,
        /// The replica's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl CatalogArguments {
    pub async fn run_command(self) -> Result<()> {
        let Some(command) = self.command else {
            let path = self.config.context("--config is required")?;
            return run_server(&path, Role::Catalog, coravel_catalog::run_catalog).await;
        };
        let message = match command {
            CatalogCommand::Init { config } => initialize_replica(&config).await?,
            CatalogCommand::Replicas { admin } => describe_replicas(&create_admin(&admin)?).await,
            CatalogCommand::ReplaceHost {
                old,
                with,
                address,
                admin,
            } => {
                let (old, new) = (CatalogHostId(old), CatalogHostId(with));
                create_admin(&admin)?
                    .replace_host(old, new, address.0)
                    .await?;
                format!("Catalog {new} replaces catalog {old} once it has caught up.")
            }
            CatalogCommand::ConfirmDisk { host, admin } => {
                create_admin(&admin)?
                    .confirm_disk(CatalogHostId(host))
                    .await?;
                format!("Catalog {host} may vote.")
            }
            CatalogCommand::AcceptLoss {
                incarnation,
                through,
                unfenced,
                force,
                admin,
            } => {
                let administrator = admin.create_administrator()?;
                match (
                    incarnation.map(CatalogIncarnation),
                    through.map(CommitIndex),
                ) {
                    (Some(incarnation), None) if unfenced => {
                        bail!("--unfenced with incarnation {incarnation} needs --through INDEX")
                    }
                    (Some(incarnation), None) => {
                        accept_incarnation_loss(&administrator, incarnation, force).await?
                    }
                    (incarnation, index) => {
                        let position = incarnation
                            .zip(index)
                            .map(|(incarnation, index)| CatalogPosition { incarnation, index });
                        accept_lost_head(&administrator, position, unfenced).await?
                    }
                }
            }
            CatalogCommand::Backup { output, admin } => {
                OutputFile::check_path(&output, OutputKind::Other)?;
                let position = create_admin(&admin)?.write_backup(&output).await?;
                format!(
                    "Wrote {} at commit index {}.",
                    output.display(),
                    position.index
                )
            }
            CatalogCommand::Restore {
                from,
                accept_loss,
                config,
            } => restore_replica(from, accept_loss, &config).await?,
        };
        Ok(print_line(message)?)
    }
}

async fn accept_lost_head(
    administrator: &Administrator,
    position: Option<CatalogPosition>,
    is_unfenced: bool,
) -> Result<String> {
    let catalog = administrator.get_catalog();
    let was_serving = catalog.get_lease_status().await?.problem.is_none();
    catalog.accept_lost_head(position, is_unfenced).await?;
    if was_serving {
        return Ok(
            "The catalog already serves and awaits no acceptance, so nothing changed.".into(),
        );
    }
    let acceptance = position.map_or(String::new(), |CatalogPosition { incarnation, index }| {
        format!("Accepted the loss of commits through {index} of incarnation {incarnation}.\n")
    });
    let progress = if is_unfenced {
        "The catalog serves without having fenced the nodes."
    } else {
        "The catalog serves once it has fenced the nodes, and any earlier lease has expired."
    };
    Ok(format!("{acceptance}{progress}"))
}

async fn accept_incarnation_loss(
    administrator: &Administrator,
    incarnation: CatalogIncarnation,
    is_forced: bool,
) -> Result<String> {
    let catalog = administrator.get_catalog();
    // The requests below would time out. A catalog of release 0.6.0 refuses this one.
    if let Ok(LeaseStatus {
        problem: Some(problem),
        lost_head: Some(_),
        ..
    }) = catalog.get_lease_status().await
    {
        bail!("{problem}");
    }
    if !is_forced {
        check_known_incarnation(administrator, incarnation).await?;
    }
    catalog
        .run_command(Command::AcceptLoss(incarnation))
        .await?;
    Ok(format!(
        "Accepted the loss of commits of incarnation {incarnation}."
    ))
}

/// Fails unless `incarnation` is an ancestor, or is named in the status.
async fn check_known_incarnation(
    administrator: &Administrator,
    incarnation: CatalogIncarnation,
) -> Result<()> {
    let view = administrator.open_view().await?;
    if view
        .get_endpoint()
        .get_superseded_incarnations()
        .contains(&incarnation)
    {
        return Ok(());
    }
    let advice = format!("`coravel catalog accept-loss {incarnation}`");
    let problems = administrator.get_status().await?.processes.problems;
    if !problems
        .iter()
        .any(|problem| problem.description.contains(&advice))
    {
        bail!(
            "{incarnation} is no earlier incarnation of this catalog, and `coravel status` reports \
             no lost commits of it. Pass --force if only an archive has it"
        );
    }
    Ok(())
}

fn load_replica_config(path: &Path) -> Result<(CatalogHostId, ServiceConfig, CatalogConfig)> {
    let (service, config) =
        ConfigFile::read(path)?.parse_process::<CatalogConfig>(Role::Catalog)?;
    let identity = Credentials::load(&service.credentials_dir)?.get_identity();
    let Identity::Catalog(host) = identity else {
        bail!(
            "{}: credentials_dir certifies {identity}, not a catalog host",
            path.display()
        );
    };
    Ok((host, service, config))
}

pub(super) fn create_admin(arguments: &AdminArguments) -> Result<CatalogAdmin> {
    let config = AdminConfig::load(&arguments.config)?;
    let addresses = config.catalog_addresses.0.clone();
    let endpoint = Administrator::new(config)?
        .get_catalog()
        .get_endpoint()
        .clone();
    Ok(CatalogAdmin::new(endpoint, addresses))
}

async fn describe_replicas(admin: &CatalogAdmin) -> String {
    let format_option = |value: Option<u64>| value.map_or("-".into(), |value| value.to_string());
    let mut text = "HOST  PHASE        READY  VOTER  LEADER  LAST INDEX  APPLIED".to_owned();
    for (host, result) in admin.describe_replicas().await {
        let columns = match result {
            Ok(replica) => format!(
                "{:11}  {:5}  {:5}  {:6}  {:10}  {}",
                replica.phase,
                replica.is_ready,
                replica.is_voter,
                format_option(replica.leader.map(|host| host.0.into())),
                format_option(replica.last_log_index),
                format_option(replica.applied_log_index),
            ),
            Err(error) => error.to_string(),
        };
        text += &format!("\n{host:<4}  {columns}");
    }
    text
}

/// Returns the other hosts that run with data, and for each whether its catalog has started.
async fn probe_other_hosts(
    host: CatalogHostId,
    service: &ServiceConfig,
) -> Result<BTreeMap<CatalogHostId, bool>> {
    let credentials = Credentials::load(&service.credentials_dir)?;
    let endpoint = Endpoint::new(credentials, Executors::from_current_runtime())?;
    let admin = CatalogAdmin::new(endpoint, service.catalog_addresses.0.clone());
    Ok(admin.probe_other_hosts(host).await)
}

/// In an existing catalog, an initialized directory would be a voter that has lost its log (I14).
async fn initialize_replica(config_path: &Path) -> Result<String> {
    let (host, service, config) = load_replica_config(config_path)?;
    let other_hosts = probe_other_hosts(host, &service).await?;
    if let Some((other, _)) = other_hosts.iter().find(|(_, has_started)| **has_started) {
        return Ok(format!(
            "The catalog already exists on host {other}, so nothing was initialized. \
             Start catalog {host}: it joins by itself."
        ));
    }
    initialize_data_dir(&config.data_dir, host, &service.catalog_addresses.0)?;
    Ok(format!("Initialized catalog {host}."))
}

async fn restore_replica(
    paths: Vec<PathBuf>,
    accepts_loss: bool,
    config_path: &Path,
) -> Result<String> {
    let (host, service, config) = load_replica_config(config_path)?;
    if let Some(other) = probe_other_hosts(host, &service).await?.keys().next() {
        bail!(
            "catalog {other} is running with data, so a restore would create a second catalog. \
             To refill this replica, start it with an empty data directory. To go back to the \
             backup, first stop every replica"
        );
    }
    let credentials = Credentials::load(&service.credentials_dir)?;
    let options = RestoreOptions {
        paths,
        accepts_loss,
        trust_anchor: Some(credentials.get_trust_anchor().clone()),
        requires_placement: true,
    };
    let result = restore_data_dir(
        &config.data_dir,
        host,
        &service.catalog_addresses.0,
        &options,
    );
    if let Err(error @ ReplicaError::IncompleteBackup { .. }) = &result {
        bail!(
            "{error}\nAdd another host's archive with --from, or name only intact archives. \
             If there is none, --accept-loss restores the commits before the damage."
        );
    }
    if let Err(error @ ReplicaError::OmittedCommits { .. }) = &result {
        bail!(
            "{error}\nOnly one incarnation can be restored. Name its generations with --from, or \
             pass --accept-loss to restore the first one above."
        );
    }
    if let Err(error @ ReplicaError::BackupBeforePlacement { .. }) = &result {
        bail!(
            "{error}\nRestore a later backup, or an archive directory, whose logs continue its \
             snapshots. If there is none, keep the nodes' disks for `coravel salvage`, and create \
             a new cluster."
        );
    }
    let summary = result?;
    let mut warnings = String::new();
    for damage in &summary.damage {
        warnings += &format!("Warning: {damage}\n");
    }
    if let Some(lost_entries) = summary.lost_entries {
        warnings += &format!("Warning: the restored catalog lacks {lost_entries}.\n");
    }
    for omission in &summary.omissions {
        warnings += &format!("Warning: the restored catalog lacks commits of {omission}.\n");
    }
    let commit_time = UNIX_EPOCH + Duration::from_millis(summary.last_commit_unix_ms.unwrap_or(0));
    Ok(format!(
        "{warnings}Restored {} and {} log entries, through commit index {}.\n\
         The last commit is from {}. If the catalog ran after that, \
         restore again with every host's archive.\n\
         Start this replica, and every other one with an empty data directory.",
        summary.snapshot_path.display(),
        summary.replayed_entry_count,
        summary.restored_position.index,
        humantime::format_rfc3339_seconds(commit_time),
    ))
}
