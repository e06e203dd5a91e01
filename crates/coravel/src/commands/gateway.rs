//! `coravel gateway`, and the argument of commands that act as one of a hospital's gateways.

use crate::server::run_server;
use anyhow::{Context, Result, ensure};
use clap::Args;
use coravel_admin::{ConfigFile, Role};
use coravel_client::Client;
use coravel_runtime::Executors;
use coravel_s3::{CommandAudit, GatewayConfig};
use coravel_service::ServiceContext;
use std::path::PathBuf;
use std::time::Duration;

const READY_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct GatewayArguments {
    /// The gateway's configuration
    #[arg(long, value_name = "GATEWAY_CONFIG")]
    pub config: PathBuf,
}

impl GatewayArguments {
    pub async fn run_command(self) -> Result<()> {
        run_server(&self.config, Role::Gateway, coravel_s3::run_gateway).await
    }

    /// Loads the gateway's configuration and credentials into this process.
    pub fn create_context(&self) -> Result<(ServiceContext, GatewayConfig)> {
        let (service, config) = ConfigFile::read(&self.config)?.parse_process(Role::Gateway)?;
        let context = service.create_context(Role::Gateway, Executors::from_current_runtime())?;
        Ok((context, config))
    }

    pub fn read_config(&self) -> Result<GatewayConfig> {
        Ok(ConfigFile::read(&self.config)?
            .parse_process(Role::Gateway)?
            .1)
    }

    pub fn open_audit_log(&self) -> Result<CommandAudit> {
        Ok(CommandAudit::open(&self.read_config()?)?)
    }

    /// Returns a client with the gateway's identity and keyring. Call `finish_client` after use.
    pub async fn start_client(&self) -> Result<Client> {
        let (context, config) = self.create_context()?;
        let client = coravel_s3::start_client(&context, &config).await?;
        client.defer_settlement();
        ensure!(
            tokio::time::timeout(READY_TIMEOUT, client.wait_until_ready())
                .await
                .is_ok(),
            "no upload lease within {READY_TIMEOUT:?}: the catalog is unreachable, has no \
             placement groups yet, has revoked this gateway, or serves a feature level that this \
             release does not"
        );
        Ok(client)
    }
}

/// With `has_changes`, fails unless they are settled.
pub async fn finish_client(client: &Client, has_changes: bool) -> Result<()> {
    if !has_changes {
        client.shut_down().await;
        return Ok(());
    }
    let result = client.settle_and_shut_down().await;
    result.context("the changes are made, but a rollback could still lose them; repeat the command")
}
