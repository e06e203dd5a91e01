//! The binaries of this release and of the previous one, which upgrades to it under load.

use crate::{TestCluster, TestOptions};
use anyhow::{Context, Result, ensure};
use coravel_devcluster::{ClusterOptions, DevCluster, Role};
use coravel_rpc::CatalogClient;
use coravel_runtime::Executors;
use std::env;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Instant;
use tokio::process::Command;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleaseVersion {
    Current,
    /// Release 0.9.0.
    Previous,
}

impl ReleaseVersion {
    /// Returns the path in the release's environment variable, or else its default in the target
    /// directory of this executable.
    pub fn find_binary(self) -> Result<PathBuf> {
        let (variable, path, command) = match self {
            Self::Current => ("CORAVEL_BINARY", "coravel", "cargo build"),
            Self::Previous => (
                "CORAVEL_0_9_BINARY",
                "tools/release-0.9/coravel",
                "scripts/build-old-release 0.9",
            ),
        };
        if let Some(path) = env::var_os(variable) {
            return Ok(path.into());
        }
        let executable = env::current_exe()?;
        let mut candidates = executable
            .ancestors()
            .skip(1)
            .take(3)
            .map(|ancestor| ancestor.join(path));
        candidates
            .find(|candidate| candidate.is_file())
            .with_context(|| {
                format!("no {path} near {executable:?}: run `{command}` or set {variable}")
            })
    }

    pub(crate) async fn start_cluster(
        self,
        directory: &Path,
        options: &TestOptions,
    ) -> Result<DevCluster> {
        if self != Self::Current {
            return start_old_release(self, directory, options).await;
        }
        let settings = options.settings.iter().map(|setting| setting.parse());
        let cluster_options = ClusterOptions {
            nodes_per_operator: NonZeroU16::new(options.nodes_per_operator),
            gateway_count: NonZeroU16::new(options.gateway_count),
            overrides: (settings.collect::<Result<_, String>>()).map_err(anyhow::Error::msg)?,
            ..ClusterOptions::new(self.find_binary()?)
        };
        Ok(DevCluster::start(directory, &cluster_options).await?)
    }
}

/// `release` writes every file itself. Its processes are then restarted as children, so
/// that they end with the test.
async fn start_old_release(
    release: ReleaseVersion,
    directory: &Path,
    options: &TestOptions,
) -> Result<DevCluster> {
    let output = Command::new(release.find_binary()?)
        .args(["dev", "up", "--detach", "--dir"])
        .arg(directory)
        .arg(format!(
            "--nodes-per-operator={}",
            options.nodes_per_operator
        ))
        .arg(format!("--gateways={}", options.gateway_count))
        .args(
            options
                .settings
                .iter()
                .map(|setting| format!("--set={setting}")),
        )
        .output()
        .await?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "dev up failed: {message}");
    let mut cluster = DevCluster::open(directory)?;
    cluster.stop_cluster()?;
    let processes = cluster.get_description().processes.iter();
    let names: Vec<_> = processes.map(|process| process.name.clone()).collect();
    cluster.start_processes(&names)?;
    cluster.wait_until_ready(&names).await?;
    Ok(cluster)
}

impl TestCluster {
    /// Returns a client with the identity of `gateway0`, to send the requests of another release.
    pub fn connect_as_gateway(&self) -> Result<CatalogClient> {
        let file = coravel_admin::ConfigFile::read(&self.get_process("gateway0")?.config_file)?;
        let (service, _) = file.parse_process::<coravel_s3::GatewayConfig>(Role::Gateway)?;
        let context = service.create_context(Role::Gateway, Executors::from_current_runtime())?;
        Ok(CatalogClient::new(
            context.endpoint,
            context.catalog_addresses,
        ))
    }

    /// Restarts one process at a time with `release`, and waits until it has caught up.
    pub async fn install_release(
        &mut self,
        names: &[impl AsRef<str>],
        release: ReleaseVersion,
    ) -> Result<()> {
        for name in names.iter().map(AsRef::as_ref) {
            self.stop_processes(&[name])?;
            self.set_binary(&[name], &release.find_binary()?)?;
            self.start_and_wait(&[name]).await?;
            let ready_at = Instant::now();
            if self.get_process(name)?.role == Role::Node {
                let waiting = self.wait_for("the writes that the node missed", |status| {
                    status.redundancy_lag_seconds + 0.25 < ready_at.elapsed().as_secs_f64()
                });
                waiting.await?;
            }
        }
        Ok(())
    }
}
