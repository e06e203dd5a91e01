//! `coravel dev`.

use crate::server::run_until_interrupted;
use crate::terminal::{print_diagnostic, print_line};
use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use coravel_devcluster::{ClusterOptions, ConfigOverride, DevCluster, Role};
use coravel_service::TerminationSignals;
use std::io;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

const EXIT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum DevCommand {
    /// Create or reopen a cluster on loopback, and start every process that is not running
    Up(UpArguments),
    /// Enrol and start an operator that has no slot, as a replacement
    AddOperator {
        #[command(flatten)]
        cluster: ClusterDirectory,
        /// The new operator's name
        #[arg(long)]
        name: String,
        /// The number of its nodes [default: as many as each initial operator has]
        #[arg(long, value_name = "N")]
        nodes: Option<NonZeroU16>,
    },
    /// Add one node to an operator
    AddNode {
        #[command(flatten)]
        cluster: ClusterDirectory,
        /// An existing operator, such as op3
        #[arg(long, value_name = "NAME")]
        operator: String,
    },
    /// End the cluster's processes and keep its data
    Down(ClusterDirectory),
    /// When standard input closes, kill a temporary cluster's processes and remove its directory
    #[command(hide = true)]
    Watchdog(ClusterDirectory),
}

#[derive(Args)]
pub struct ClusterDirectory {
    /// Holds the cluster's keys, configuration, data and logs
    #[arg(long)]
    dir: PathBuf,
}

impl ClusterDirectory {
    /// New processes run this executable. The one that started the cluster may be gone or too old.
    fn open_for_new_processes(&self) -> Result<DevCluster> {
        let mut cluster = DevCluster::open(&self.dir)?;
        cluster.set_binary(&[""; 0], &build_cluster_options()?.binary)?;
        Ok(cluster)
    }
}

#[derive(Args)]
pub struct UpArguments {
    #[command(flatten)]
    cluster: ClusterDirectory,
    /// Storage nodes of each of the six operators [default: 1]
    #[arg(long, value_name = "N")]
    nodes_per_operator: Option<NonZeroU16>,
    /// Gateways of the first hospital [default: 1]
    #[arg(long, value_name = "N")]
    gateways: Option<NonZeroU16>,
    /// The first gateway's S3 port; all other ports follow it [default: free ports]
    #[arg(long, value_name = "PORT")]
    base_port: Option<NonZeroU16>,
    /// Serve S3 over HTTPS
    #[arg(long)]
    s3_tls: bool,
    /// Add a hospital with its own keys and one gateway
    #[arg(long)]
    second_hospital: bool,
    /// Override a dotted configuration key on every process that has it
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<ConfigOverride>,
    /// Exit once the cluster accepts writes, and leave it running
    #[arg(long)]
    detach: bool,
}

/// Returns the defaults for a cluster that runs this executable.
pub fn build_cluster_options() -> Result<ClusterOptions> {
    let binary = std::env::current_exe().context("cannot find the path of this executable")?;
    Ok(ClusterOptions::new(binary))
}

impl DevCommand {
    pub async fn run_command(self) -> Result<()> {
        let message = match self {
            Self::Up(arguments) => return arguments.run_command().await,
            Self::AddOperator {
                cluster,
                name,
                nodes,
            } => {
                let mut cluster = cluster.open_for_new_processes()?;
                run_until_interrupted(async { Ok(cluster.add_operator(&name, nodes).await?) })
                    .await?;
                warn_of_scheduling_groups(&cluster)?;
                cluster.detach_processes();
                format!("Operator {name} is up and has no slot.")
            }
            Self::AddNode { cluster, operator } => {
                let mut cluster = cluster.open_for_new_processes()?;
                let name =
                    run_until_interrupted(async { Ok(cluster.add_node(&operator).await?) }).await?;
                warn_of_scheduling_groups(&cluster)?;
                cluster.detach_processes();
                format!("Node {name} is up.")
            }
            Self::Watchdog(cluster) => {
                io::copy(&mut io::stdin(), &mut io::sink())?;
                return Ok(DevCluster::open(&cluster.dir)?.destroy_cluster()?);
            }
            Self::Down(cluster) => {
                DevCluster::open(&cluster.dir)?.stop_cluster()?;
                "The cluster is down.".to_owned()
            }
        };
        Ok(print_line(message)?)
    }
}

impl UpArguments {
    async fn run_command(self) -> Result<()> {
        let mut signals = TerminationSignals::install()?;
        let options = ClusterOptions {
            nodes_per_operator: self.nodes_per_operator,
            gateway_count: self.gateways,
            base_port: self.base_port,
            s3_tls: self.s3_tls,
            second_hospital: self.second_hospital,
            overrides: self.overrides,
            ..build_cluster_options()?
        };
        let starting = async { Ok(DevCluster::start(&self.cluster.dir, &options).await?) };
        let mut cluster = run_until_interrupted(starting).await?;
        warn_of_scheduling_groups(&cluster)?;
        let summary = format_cluster(&cluster);
        if self.detach {
            cluster.detach_processes();
            return Ok(print_line(summary)?);
        }
        print_line(format_args!("{summary}\nPress Ctrl-C to stop it."))?;
        tokio::select! {
            () = signals.wait_for_signal() => Ok(cluster.stop_cluster()?),
            result = wait_for_cluster_exit(&cluster) => result,
        }
    }
}

fn warn_of_scheduling_groups(cluster: &DevCluster) -> Result<()> {
    let groups = Vec::from_iter(cluster.list_scheduling_groups()?);
    if groups.len() > 1 {
        print_diagnostic(format_args!(
            "warning: the processes run in {}, so reads do not precede repair on the CPU; \
             to measure latency, run `dev down` and then `dev up`",
            groups.join(" and ")
        ));
    }
    Ok(())
}

/// Returns when no process is left, as after `dev down`.
async fn wait_for_cluster_exit(cluster: &DevCluster) -> Result<()> {
    let processes = cluster.get_description().processes.iter();
    let names: Vec<_> = processes.map(|process| &process.name).collect();
    while cluster.is_any_running(&names)? {
        tokio::time::sleep(EXIT_CHECK_INTERVAL).await;
    }
    Ok(())
}

fn format_cluster(cluster: &DevCluster) -> String {
    let description = cluster.get_description();
    let gateways = description.list_processes(Role::Gateway);
    let endpoints: Vec<_> = gateways
        .filter_map(|gateway| gateway.s3_endpoint.as_deref())
        .collect();
    format!(
        "The cluster accepts writes.\n  \
         S3 endpoint: {}\n  \
         Access key:  see \"s3\" in {}\n  \
         Status:      coravel status --config {}",
        endpoints.join(" "),
        cluster.get_directory().join("cluster.json").display(),
        description.admin_config.display(),
    )
}
