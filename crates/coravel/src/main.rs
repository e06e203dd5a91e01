//! The `coravel` executable: the three server roles, administration, and local clusters.

mod bench;
mod commands;
mod demo;
mod install;
mod server;
mod terminal;
mod timestamp;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use commands::*;
use coravel_catalog::ReplicaError;
use std::io::{self, Write};
use std::process::ExitCode;
use tokio::runtime::Builder;

/// An S3 object store that repairs a lost operator without revealing any file
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Store DICOM files on a temporary cluster, lose an operator and rebuild it
    Demo(demo::DemoArguments),
    /// Run a cluster on this machine
    #[command(subcommand)]
    Dev(dev::DevCommand),
    /// Measure a temporary cluster, or an S3 endpoint
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    /// Run a storage node, or drain one
    Node(node::NodeArguments),
    /// Run or administer a catalog replica
    Catalog(catalog::CatalogArguments),
    /// Run an S3 gateway
    Gateway(gateway::GatewayArguments),
    /// Show operators, redundancy and repair progress
    Status(status::StatusArguments),
    /// List the administrative actions and the losses
    Events(events::EventArguments),
    /// Stop or retire a storage machine safely
    #[command(subcommand)]
    Host(host::HostCommand),
    /// Initialize a cluster as the Trust
    #[command(subcommand)]
    Trust(trust::TrustCommand),
    /// Enrol or replace an operator
    #[command(subcommand)]
    Operator(enrolment::OperatorCommand),
    /// Enrol a hospital, or set its quota
    #[command(subcommand)]
    Hospital(enrolment::HospitalCommand),
    /// Run or set up the service with which an operator or a hospital certifies its machines
    Issuer(issuer::IssuerArguments),
    /// Set up this machine's nodes or gateway with a token, or add a disk to it
    Join(Box<join::JoinArguments>),
    /// Request, issue, install and renew certificates
    #[command(subcommand)]
    Certificate(certificate::CertificateCommand),
    /// Permanently refuse a node, gateway, operator, hospital, catalog host or key
    Revoke(revoke::RevokeArguments),
    /// Manage a hospital's encryption keys
    #[command(subcommand)]
    Keyring(keyring::KeyringCommand),
    /// Manage a hospital's S3 access keys
    #[command(subcommand)]
    AccessKey(access_key::AccessKeyCommand),
    /// Search the gateways' audit logs
    #[command(subcommand)]
    Audit(commands::audit::AuditCommand),
    /// Verify every stored projection
    #[command(subcommand)]
    Scrub(scrub::ScrubCommand),
    /// Finish an upgrade of the cluster
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Inspect or verify one object's stored projections
    #[command(subcommand)]
    Object(object::ObjectCommand),
    /// Fill a gateway's cache
    #[command(subcommand)]
    Cache(cache::CacheCommand),
    /// Restore files from a keyring and four operators' disks, without a catalog
    Salvage(salvage::SalvageArguments),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    async fn run_command(self) -> Result<()> {
        match self {
            Self::Demo(arguments) => arguments.run_command().await,
            Self::Dev(command) => command.run_command().await,
            Self::Bench(command) => command.run_command().await,
            Self::Node(arguments) => arguments.run_command().await,
            Self::Catalog(arguments) => arguments.run_command().await,
            Self::Gateway(arguments) => arguments.run_command().await,
            Self::Status(arguments) => arguments.run_command().await,
            Self::Events(arguments) => arguments.run_command().await,
            Self::Host(command) => command.run_command().await,
            Self::Trust(command) => command.run_command().await,
            Self::Operator(command) => command.run_command().await,
            Self::Hospital(command) => command.run_command().await,
            Self::Issuer(arguments) => arguments.run_command().await,
            Self::Join(arguments) => arguments.run_command().await,
            Self::Certificate(command) => command.run_command(),
            Self::Revoke(arguments) => arguments.run_command().await,
            Self::Keyring(command) => command.run_command().await,
            Self::AccessKey(command) => command.run_command().await,
            Self::Audit(command) => command.run_command(),
            Self::Scrub(command) => command.run_command().await,
            Self::Upgrade(command) => command.run_command().await,
            Self::Object(command) => command.run_command().await,
            Self::Cache(command) => command.run_command().await,
            Self::Salvage(arguments) => arguments.run_command(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Arguments::command(), "coravel", &mut script);
                Ok(io::stdout().write_all(&script)?)
            }
        }
    }

    /// Servers create their own executors, and administration commands start faster without any.
    fn needs_worker_threads(&self) -> bool {
        matches!(self, Self::Demo(_) | Self::Bench(_))
    }
}

fn run_in_runtime(command: Command) -> Result<()> {
    coravel_service::disable_core_dumps()?;
    coravel_service::raise_open_file_limit()?;
    let mut builder = if command.needs_worker_threads() {
        Builder::new_multi_thread()
    } else {
        Builder::new_current_thread()
    };
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(command.run_command());
    runtime.shutdown_background();
    coravel_service::flush_log();
    result
}

/// `EX_IOERR`. The catalog's unit does not restart a replica that exits with it.
const IO_ERROR_STATUS: u8 = 74;
/// `EX_TEMPFAIL`.
const TEMPORARY_FAILURE_STATUS: u8 = 75;

fn main() -> ExitCode {
    coravel_service::install_panic_hook();
    let Err(error) = run_in_runtime(Arguments::parse().command) else {
        return ExitCode::SUCCESS;
    };
    let io_error = error.downcast_ref::<io::Error>();
    if io_error.is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        terminal::print_diagnostic(format_args!("error: {error:#}"));
    }
    if error.is::<commands::erasure::ErasurePending>() {
        return ExitCode::from(TEMPORARY_FAILURE_STATUS);
    }
    match error.downcast_ref() {
        Some(ReplicaError::NeedsReboot { .. } | ReplicaError::SyncFailed { .. }) => {
            ExitCode::from(IO_ERROR_STATUS)
        }
        _ => ExitCode::FAILURE,
    }
}

#[test]
fn arguments_are_consistent() {
    Arguments::command().debug_assert();
}

#[test]
fn no_option_reads_a_thousands_point_as_a_decimal_point() {
    let (mut commands, mut checked_count) = (vec![Arguments::command()], 0);
    while let Some(command) = commands.pop() {
        commands.extend(command.get_subcommands().cloned());
        for argument in command.get_arguments() {
            let parser = argument.get_value_parser().clone();
            let command = clap::Command::new("").arg(clap::Arg::new("value").value_parser(parser));
            let is_accepted = |text| command.clone().try_get_matches_from(["", text]).is_ok();
            for (valid, ambiguous) in [("1.5GB", "1.500GB"), ("1.5h", "1.500h")] {
                if is_accepted(valid) && !is_accepted("text") {
                    assert!(!is_accepted(ambiguous), "{}", argument.get_id());
                    checked_count += 1;
                }
            }
        }
    }
    assert!(checked_count > 10, "checked_count={checked_count}");
}
