//! `coravel trust`.

use super::admin::AdminArguments;
use crate::terminal::print_line;
use anyhow::{Error, Result};
use clap::Subcommand;
use coravel_admin::{CatalogAddresses, choose_group_count, initialize_trust};
use coravel_pki::ClusterPurpose;
use coravel_protocol::command::AdminCommand;
use std::path::PathBuf;

/// The count is permanent, so a pilot gets 24 groups for each of the 166 nodes to which an operator
/// may grow. A development cluster does not grow, and has fewer.
const MIN_DEFAULT_GROUP_COUNT: u32 = 4096;

#[derive(Subcommand)]
pub enum TrustCommand {
    /// Create the root key, the administrator's credentials and admin.toml
    Init {
        /// Receives root/, admin/ and admin.toml
        #[arg(long)]
        dir: PathBuf,
        /// The address of each catalog host, which are numbered from 0 in this order
        #[arg(
            long = "catalog",
            value_name = "HOST:PORT",
            required = true,
            value_delimiter = ','
        )]
        catalogs: Vec<String>,
    },
    /// Create the placement groups, once the nodes of all six slots are up
    PlaceGroups {
        /// Fixed for the life of the cluster [default: 16 per node, from 4096 to 16384]
        #[arg(long)]
        group_count: Option<u32>,
        /// Allow two nodes of a group on one machine, whose loss then costs two projections
        #[arg(long)]
        allow_shared_hosts: bool,
        #[command(flatten)]
        admin: AdminArguments,
    },
}

impl TrustCommand {
    pub async fn run_command(self) -> Result<()> {
        match self {
            Self::Init { dir, catalogs } => {
                let addresses = CatalogAddresses::from_list(catalogs).map_err(Error::msg)?;
                let path = initialize_trust(&dir, addresses, ClusterPurpose::Production)?;
                print_line(format_args!("Created the root key and {}.", path.display()))?;
            }
            Self::PlaceGroups {
                group_count,
                allow_shared_hosts,
                admin,
            } => {
                let administrator = admin.create_administrator()?;
                let node_count = administrator.get_status().await?.nodes.len() as u32;
                let group_count = group_count
                    .unwrap_or(choose_group_count(node_count).max(MIN_DEFAULT_GROUP_COUNT));
                let command = AdminCommand::PlaceGroups {
                    group_count,
                    allow_shared_hosts,
                };
                administrator.run_command(command).await?;
                print_line(format_args!("Placed {group_count} groups."))?;
            }
        }
        Ok(())
    }
}
