//! `coravel upgrade`.

use super::admin::AdminArguments;
use super::catalog::create_admin;
use crate::terminal::print_line;
use anyhow::{Context, Result, bail};
use clap::Subcommand;
use coravel_protocol::command::{Command, Refusal};
use coravel_protocol::query::GetProcess;
use coravel_rpc::CatalogError;
use coravel_types::{FeatureLevel, FeatureRange};

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Turn on the features of the release that every process runs. No roll-back follows this
    ///
    /// A catalog below feature level 9, from an older release's disks or backup, serves nothing
    /// until this command has raised it to that level.
    Finalize {
        #[command(flatten)]
        admin: AdminArguments,
    },
}

impl UpgradeCommand {
    pub async fn run_command(self) -> Result<()> {
        let Self::Finalize { admin } = self;
        let administrator = admin.create_administrator()?;
        let catalog = administrator.get_catalog();
        let old_level = catalog
            .run_query(GetProcess::FROM_THIS_RELEASE)
            .await?
            .feature_level;
        if old_level < FeatureRange::SERVED.min {
            return raise_to_served_level(&admin, old_level).await;
        }
        let min_level = FeatureRange::SERVED.max;
        match catalog
            .run_command(Command::FinalizeUpgrade { min_level })
            .await
        {
            Err(CatalogError::Refused(refusal @ Refusal::OutdatedProcesses { .. })) => bail!(
                "{refusal}\nUpgrade and start them. If one is gone for good, use `coravel revoke` \
                 for a node or gateway, and `coravel catalog replace-host` for a replica."
            ),
            result => result?,
        }
        let level = catalog
            .run_query(GetProcess::FROM_THIS_RELEASE)
            .await?
            .feature_level;
        Ok(print_line(if level == old_level {
            format!("Feature level {level} is already on.")
        } else {
            format!("Raised the feature level from {old_level} to {level}.")
        })?)
    }
}

/// The processes cannot register their releases before this, so a higher level needs another run.
async fn raise_to_served_level(admin: &AdminArguments, old_level: FeatureLevel) -> Result<()> {
    let FeatureRange { min, max } = FeatureRange::SERVED;
    let result = create_admin(admin)?.raise_to_served_level().await;
    result.with_context(|| {
        format!(
            "cannot raise the feature level from {old_level} to {min}, which needs this release \
             on every running process: either run release 0.9.0 everywhere and then its `coravel \
             upgrade finalize`, or stop every process, start them with this release and repeat \
             this command"
        )
    })?;
    Ok(print_line(format!(
        "Raised the feature level from {old_level} to {min}, and the catalog now serves. Once every \
         process is ready, repeat this command to turn on level {max}."
    ))?)
}
