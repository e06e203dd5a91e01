//! `coravel catalog`.

use crate::{server::run_server, terminal::print_line};
use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use coravel_catalog::CatalogConfig;
use coravel_deployment::{ConfigFile, Role};
use coravel_pki::Credentials;
use coravel_types::Identity;
use std::path::{Path, PathBuf};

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
}

impl CatalogArguments {
    pub async fn run(self) -> Result<()> {
        match self.command {
            None => {
                let path = self.config.context("--config is required")?;
                run_server(&path, Role::Catalog, coravel_catalog::run_catalog).await
            }
            Some(CatalogCommand::Init { config }) => initialize_replica(&config),
        }
    }
}

fn initialize_replica(path: &Path) -> Result<()> {
    let (service, config) =
        ConfigFile::read(path)?.parse_process::<CatalogConfig>(Role::Catalog)?;
    let identity = Credentials::load(&service.credentials_dir)?.get_identity();
    let Identity::Catalog(host) = identity else {
        bail!(
            "{}: credentials_dir certifies {identity}, not a catalog host",
            path.display()
        );
    };
    coravel_catalog::initialize_data_dir(&config.data_dir, host, &service.catalog_addresses.0)?;
    Ok(print_line(format_args!("Initialized {identity}."))?)
}
