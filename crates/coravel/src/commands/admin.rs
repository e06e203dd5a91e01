//! Arguments that the Trust's administration commands share.

use anyhow::Result;
use clap::Args;
use coravel_admin::{AdminConfig, Administrator};
use coravel_types::{NodeId, OperatorId};
use std::path::PathBuf;
use std::str::FromStr;

#[derive(Args)]
pub struct AdminArguments {
    /// The admin configuration that `trust init` or `dev up` wrote
    #[arg(long, value_name = "ADMIN_CONFIG", env = "CORAVEL_ADMIN_CONFIG")]
    pub config: PathBuf,
}

impl AdminArguments {
    pub fn create_administrator(&self) -> Result<Administrator> {
        Ok(Administrator::new(AdminConfig::load(&self.config)?)?)
    }
}

#[derive(Args)]
pub struct PartyArguments {
    /// The Trust's admin configuration, or a node's, gateway's or issuer's, to act as its party
    #[arg(long, value_name = "FILE", env = "CORAVEL_ADMIN_CONFIG")]
    pub config: PathBuf,
}

impl PartyArguments {
    pub fn create_administrator(&self) -> Result<Administrator> {
        Ok(Administrator::from_party_config(&self.config)?)
    }
}

/// A node or gateway as `OWNER.INDEX`, where the owner is a name or a number.
#[derive(Clone)]
pub struct ProcessReference {
    pub owner: String,
    pub index: u32,
}

impl FromStr for ProcessReference {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.rsplit_once('.');
        let reference = parts.and_then(|(owner, index)| Some((owner, index.parse().ok()?)));
        let (owner, index) = reference.ok_or("expected OWNER.INDEX, such as op3.17 or 3.17")?;
        let owner = owner.to_owned();
        Ok(Self { owner, index })
    }
}

impl ProcessReference {
    pub async fn resolve_node(&self, administrator: &Administrator) -> Result<NodeId> {
        let operator = match self.owner.parse() {
            Ok(id) => OperatorId(id),
            Err(_) => administrator.find_operator(&self.owner).await?,
        };
        let index = self.index;
        Ok(NodeId { operator, index })
    }
}
