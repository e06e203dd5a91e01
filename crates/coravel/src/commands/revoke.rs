//! `coravel revoke`.

use super::admin::{AdminArguments, ProcessReference};
use super::revocation_check::check_revocation;
use crate::terminal::print_line;
use anyhow::{Context, Error, Result};
use clap::{Args, ValueEnum};
use coravel_protocol::command::AdminCommand;
use coravel_types::{CatalogHostId, GatewayId, HospitalId, Identity, Revocation};

#[derive(Args)]
pub struct RevokeArguments {
    kind: RevokedKind,
    /// An operator's or hospital's name; for a node or gateway, OWNER.INDEX; a catalog host's
    /// number
    name: String,
    /// Revoke even a name that the catalog does not know, or if that ends service
    #[arg(long)]
    force: bool,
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
        let resolve_hospital = |name: &str| match name.parse() {
            Ok(id) if self.force => Ok(HospitalId(id)),
            _ => administrator.open_trust()?.find_hospital(name),
        };
        let revocation = match self.kind {
            RevokedKind::Node => {
                let node = parse_reference()?.resolve_node(&administrator).await?;
                Revocation::Identity(Identity::Node(node))
            }
            RevokedKind::Gateway => {
                let ProcessReference { owner, index } = parse_reference()?;
                let hospital = resolve_hospital(&owner)?;
                Revocation::Identity(Identity::Gateway(GatewayId { hospital, index }))
            }
            RevokedKind::Catalog => {
                let host = (name.parse())
                    .with_context(|| format!("expected a host number, got {name:?}"))?;
                Revocation::Identity(Identity::Catalog(CatalogHostId(host)))
            }
            RevokedKind::Operator => Revocation::Operator(administrator.find_operator(name).await?),
            RevokedKind::Hospital => Revocation::Hospital(resolve_hospital(name)?),
        };
        if !self.force {
            check_revocation(&administrator, revocation).await?;
        }
        administrator
            .run_command(AdminCommand::Revoke(revocation))
            .await?;
        Ok(print_line(format_args!("Revoked {name}."))?)
    }
}
