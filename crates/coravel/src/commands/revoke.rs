//! `coravel revoke`.

use super::admin::{AdminArguments, ProcessReference};
use crate::terminal::print_line;
use anyhow::{Context, Error, Result};
use clap::{Args, ValueEnum};
use coravel_admin::Administrator;
use coravel_protocol::command::AdminCommand;
use coravel_types::{CatalogHostId, GatewayId, HospitalId, Identity, Revocation};

#[derive(Args)]
pub struct RevokeArguments {
    kind: RevokedKind,
    /// An operator's or hospital's name; for a node or gateway, OWNER.INDEX; a catalog host's
    /// number
    name: String,
    #[command(flatten)]
    admin: AdminArguments,
}

#[derive(Clone, Copy, ValueEnum)]
enum RevokedKind {
    Node,
    Gateway,
    Operator,
    Hospital,
    Catalog,
}

impl RevokeArguments {
    pub async fn run_command(self) -> Result<()> {
        let (administrator, name) = (self.admin.create_administrator()?, &self.name);
        let parse_reference = || name.parse::<ProcessReference>().map_err(Error::msg);
        let revocation = match self.kind {
            RevokedKind::Node => {
                let node = parse_reference()?.resolve_node(&administrator).await?;
                Revocation::Identity(Identity::Node(node))
            }
            RevokedKind::Gateway => {
                let ProcessReference { owner, index } = parse_reference()?;
                let hospital = resolve_hospital(&administrator, &owner)?;
                Revocation::Identity(Identity::Gateway(GatewayId { hospital, index }))
            }
            RevokedKind::Catalog => {
                let host = (name.parse())
                    .with_context(|| format!("expected a host number, got {name:?}"))?;
                Revocation::Identity(Identity::Catalog(CatalogHostId(host)))
            }
            RevokedKind::Operator => Revocation::Operator(administrator.find_operator(name).await?),
            RevokedKind::Hospital => Revocation::Hospital(resolve_hospital(&administrator, name)?),
        };
        administrator
            .run_command(AdminCommand::Revoke(revocation))
            .await?;
        Ok(print_line(format_args!("Revoked {name}."))?)
    }
}

/// Only the Trust's records have hospitals' names, so a name needs `root_dir` and a number does
/// not.
fn resolve_hospital(administrator: &Administrator, name: &str) -> Result<HospitalId> {
    match name.parse() {
        Ok(id) => Ok(HospitalId(id)),
        Err(_) => Ok(administrator.open_trust()?.find_hospital(name)?),
    }
}
