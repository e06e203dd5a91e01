//! `coravel issuer`.

use crate::install::{InstallArguments, Installer, Service, format_path};
use crate::server::start_monitoring;
use crate::terminal::print_line;
use crate::timestamp::format_unix_seconds;
use anyhow::{Context, Error, Result, ensure};
use clap::{Args, Subcommand};
use coravel_admin::{CatalogAddresses, DeploymentError};
use coravel_issuer::{IssuerConfig, MachineRecord, MachineRegistry, TokenOptions, run_issuer};
use coravel_pki::{Authority, Subject};
use coravel_service::{CredentialsReloader, MetricsRegistry, Readiness};
use coravel_service::{TerminationSignals, initialize_logging};
use coravel_types::HostAndPort;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use toml::{Value, toml};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct IssuerArguments {
    /// Run the issuer that this file configures
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<IssuerCommand>,
}

#[derive(Subcommand)]
enum IssuerCommand {
    /// Install and start this party's issuer, on the machine that has its key
    Init(InitArguments),
    /// Print single-use tokens for `coravel join`, one per line
    Token {
        /// The number of machines
        #[arg(long, value_name = "N", default_value_t = 1,
              value_parser = clap::value_parser!(u32).range(1..=10_000))]
        count: u32,
        /// Certify one process per token, with consecutive indexes from N. Required for gateways
        #[arg(long, value_name = "N")]
        index: Option<u32>,
        /// Accept an index that is in use, to certify that process or its replacement again
        #[arg(long, requires = "index")]
        reuse_index: bool,
        /// How long an unused token is valid
        #[arg(long, value_name = "DURATION", default_value = "1day",
              value_parser = coravel_admin::parse_duration)]
        lifetime: Duration,
        #[command(flatten)]
        issuer: IssuerFile,
    },
    /// Make every token invalid. Machines that have joined are not affected
    CancelTokens(IssuerFile),
    /// List the machines that have joined, and the unused tokens
    List(IssuerFile),
}

#[derive(Args)]
struct IssuerFile {
    /// The issuer's configuration [default: /etc/coravel/issuer.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The --root of `issuer init`
    #[arg(long, value_name = "DIR", env = "CORAVEL_ROOT", default_value = "/")]
    root: PathBuf,
}

impl IssuerFile {
    fn load_config(&self) -> Result<IssuerConfig> {
        let default_path = self.root.join("etc/coravel/issuer.toml");
        Ok(IssuerConfig::load(
            self.config.as_ref().unwrap_or(&default_path),
        )?)
    }

    fn open_registry(&self) -> Result<MachineRegistry> {
        Ok(MachineRegistry::new(
            &self.load_config()?.issuer.authority_dir,
        ))
    }
}

#[derive(Args)]
struct InitArguments {
    /// The directory of the operator's or hospital's key and certificate
    #[arg(long, value_name = "DIR")]
    authority: PathBuf,
    /// Where the party's machines reach the issuer
    #[arg(long, value_name = "HOST:PORT")]
    address: HostAndPort,
    /// The catalog hosts, numbered from 0 in this order
    #[arg(
        long = "catalog",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        required = true
    )]
    catalogs: Vec<String>,
    #[command(flatten)]
    install: InstallArguments,
}

impl IssuerArguments {
    pub async fn run_command(self) -> Result<()> {
        match self.command {
            None => serve_issuer(&self.config.context("--config is required")?).await,
            Some(IssuerCommand::Init(arguments)) => arguments.install_issuer().await,
            Some(IssuerCommand::Token {
                count,
                index,
                reuse_index,
                lifetime,
                issuer,
            }) => {
                let config = issuer.load_config()?;
                let options = TokenOptions {
                    token_count: count,
                    first_index: index,
                    reuses_index: reuse_index,
                    lifetime,
                };
                let registry = MachineRegistry::new(&config.issuer.authority_dir);
                let tokens = registry.create_tokens(&config, &options)?;
                Ok(tokens.iter().try_for_each(print_line)?)
            }
            Some(IssuerCommand::CancelTokens(issuer)) => {
                let count = issuer.open_registry()?.cancel_tokens()?;
                Ok(print_line(format_args!(
                    "Cancelled {count} unused tokens."
                ))?)
            }
            Some(IssuerCommand::List(issuer)) => {
                let machines = issuer.open_registry()?.list_machines()?;
                Ok(machines
                    .iter()
                    .filter_map(describe_machine)
                    .try_for_each(print_line)?)
            }
        }
    }
}

/// Runs until a failure, SIGTERM or SIGINT. There is nothing to drain, because each decision is
/// durable before its reply.
async fn serve_issuer(config_path: &Path) -> Result<()> {
    let mut signals = TerminationSignals::install()?;
    // Like the other servers, it outlives the terminal that started it.
    let _hangup = CredentialsReloader::install_signal_handler()?;
    let config = IssuerConfig::load(config_path)?;
    let describe_file = || config_path.display().to_string();
    initialize_logging(&config.log).with_context(describe_file)?;
    let (metrics, readiness) = (MetricsRegistry::default(), Readiness::default());
    start_monitoring(config_path, config.metrics_address, &metrics, &readiness).await?;
    tokio::select! {
        Err(error) = run_issuer(config, metrics, readiness) => Err(error).with_context(describe_file),
        () = signals.wait_for_signal() => Ok(()),
    }
}

impl InitArguments {
    async fn install_issuer(self) -> Result<()> {
        let subject = Authority::load(&self.authority)?.get_subject();
        ensure!(subject != Subject::Root, DeploymentError::RootIssuer);
        let directory = self
            .authority
            .canonicalize()
            .map_err(DeploymentError::with_path(&self.authority))?;
        check_no_subdirectory(&directory)?;
        let installer = Installer::new(&self.install)?;
        let existing_file = installer.read_config("issuer")?;
        let file = match existing_file.clone() {
            Some(file) => file,
            None => {
                let table = self.build_table(&directory)?;
                installer.build_config("issuer", table, &self.install.overrides)
            }
        };
        let settings = file.parse_all::<IssuerConfig>()?.issuer;
        ensure!(
            settings.authority_dir == directory && settings.advertised_address.0 == self.address.0,
            "{} has authority_dir = {:?} and advertised_address = {:?}; edit or remove the file",
            file.path.display(),
            settings.authority_dir,
            settings.advertised_address.0
        );
        MachineRegistry::new(&directory).create_files()?;
        if existing_file.is_none() {
            installer.save_config(&file)?;
        }
        let service = Service {
            role: "issuer",
            instance: None,
            extra_paths: vec![directory],
            listen_address: settings.listen_address,
        };
        installer.install_services(&[service]).await
    }

    fn build_table(&self, directory: &Path) -> Result<toml::Table> {
        let catalog_addresses =
            CatalogAddresses::from_list(self.catalogs.clone()).map_err(Error::msg)?;
        let catalog_addresses = Value::try_from(catalog_addresses)?;
        let authority_dir = format_path(directory)?;
        let listen_address = self.address.to_wildcard_address().to_string();
        let advertised_address = self.address.0.clone();
        Ok(toml! {
            metrics_address = "127.0.0.1:9702"
            catalog_addresses = catalog_addresses
            [issuer]
            authority_dir = authority_dir
            listen_address = listen_address
            advertised_address = advertised_address
        })
    }
}

/// The service's user becomes the owner of everything in `directory`.
fn check_no_subdirectory(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory).map_err(DeploymentError::with_path(directory))? {
        let entry = entry?;
        ensure!(
            !entry.file_type()?.is_dir(),
            "the service would own {}, which also holds {:?}; give the key a directory of its own",
            directory.display(),
            entry.file_name()
        );
    }
    Ok(())
}

fn describe_machine(machine: &MachineRecord) -> Option<String> {
    let Some(host) = &machine.host else {
        let expiry = format_unix_seconds(machine.token_expiry_unix_seconds);
        return (!machine.is_token_expired()).then(|| format!("unused token, expires {expiry}"));
    };
    let mut indexes = Vec::from_iter(machine.indexes.values());
    indexes.sort();
    let indexes = Vec::from_iter(indexes.iter().map(ToString::to_string));
    (!indexes.is_empty()).then(|| format!("{host}: {}", indexes.join(" ")))
}
