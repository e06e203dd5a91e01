//! The fixture: a development cluster with a bucket, optional proxies and kept logs.

use crate::disk::copy_directory;
use crate::{
    Network, ReleaseVersion, SEGMENT_SIZE, STRIPE_SIZE, WAIT_TIMEOUT, retry_until_ok, wait_until,
};
use anyhow::{Context, Result, ensure};
use coravel_admin::ConfigFile;
use coravel_devcluster::{DevCluster, ProcessDescription, Role};
use coravel_protocol::status::ClusterStatus;
use coravel_s3_client::S3Client;
use coravel_types::Identity;
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use toml::Value;

/// Exists once `TestCluster::start` returns.
pub const BUCKET: &str = "tests";
/// A seeded history uses three cores on average.
const CORES_PER_CLUSTER: usize = 4;

#[derive(Clone, Debug)]
pub struct TestOptions {
    pub nodes_per_operator: u16,
    pub gateway_count: u16,
    /// Routes internal connections through `TestCluster::network`.
    pub has_proxies: bool,
    /// Returns the round trip that a proxy adds before the process of the given name.
    pub get_round_trip: fn(&str) -> Duration,
    /// `KEY=VALUE`, as for `dev up --set`. A later one overrides an earlier one.
    pub settings: Vec<String>,
    /// Creates the cluster, and runs its processes.
    pub release: ReleaseVersion,
}

impl Default for TestOptions {
    /// Small segments and few threads, so that many clusters fit on one machine.
    fn default() -> Self {
        Self {
            nodes_per_operator: 1,
            gateway_count: 1,
            has_proxies: false,
            get_round_trip: |_| Duration::ZERO,
            release: ReleaseVersion::Current,
            settings: vec![
                format!("gateway.client.stripe_data_size={STRIPE_SIZE}"),
                format!("gateway.client.segment_size={SEGMENT_SIZE}"),
                "node.reserve_bytes=0".to_owned(),
                "runtime.foreground_thread_count=2".to_owned(),
                "runtime.background_thread_count=1".to_owned(),
            ],
        }
    }
}

impl TestOptions {
    pub fn with_settings(mut self, settings: &[&str]) -> Self {
        self.settings
            .extend(settings.iter().map(|setting| setting.to_string()));
        self
    }

    /// For a test that finds keys in the catalog's files or in the Trust's reports.
    pub fn with_plain_names(self) -> Self {
        self.with_settings(&["gateway.seal_new_buckets=false"])
    }

    pub fn with_nodes_per_operator(self, nodes_per_operator: u16) -> Self {
        Self {
            nodes_per_operator,
            ..self
        }
    }

    pub fn with_gateways(self, gateway_count: u16) -> Self {
        Self {
            gateway_count,
            ..self
        }
    }

    pub fn with_release(self, release: ReleaseVersion) -> Self {
        Self { release, ..self }
    }

    pub fn with_proxies(self) -> Self {
        Self {
            has_proxies: true,
            ..self
        }
    }
}

/// Dropping it kills the processes. The directory, with every log, is kept unless `finish` succeeded.
pub struct TestCluster {
    processes: DevCluster,
    directory: TempDir,
    pub network: Network,
    has_proxies: bool,
    get_round_trip: fn(&str) -> Duration,
    /// One client of `BUCKET` for each gateway.
    pub s3: Vec<S3Client>,
    _permit: OwnedSemaphorePermit,
}

impl Deref for TestCluster {
    type Target = DevCluster;

    fn deref(&self) -> &DevCluster {
        &self.processes
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut DevCluster {
        &mut self.processes
    }
}

impl TestCluster {
    /// Starts a cluster in a new temporary directory. Requires a multi-threaded Tokio runtime,
    /// because ending a process blocks the calling thread.
    pub async fn start(options: &TestOptions) -> Result<Self> {
        let permit = acquire_cluster_permit().await?;
        let mut directory = TempDir::with_prefix("coravel-test-")?;
        directory.disable_cleanup(true);
        eprintln!("cluster directory: {}", directory.path().display());
        let processes = options
            .release
            .start_cluster(directory.path(), options)
            .await?;
        let mut cluster = Self {
            s3: processes.create_s3_clients(BUCKET)?,
            processes,
            directory,
            network: Network::default(),
            has_proxies: options.has_proxies,
            get_round_trip: options.get_round_trip,
            _permit: permit,
        };
        cluster.s3[0].create_bucket().await?;
        let names = Role::ALL.map(|role| cluster.list_names(role)).concat();
        cluster.insert_proxies(&names).await?;
        Ok(cluster)
    }

    /// Fails if a process has panicked. Otherwise removes the cluster.
    pub fn finish(mut self) -> Result<()> {
        for process in &self.get_description().processes {
            let log = self.read_log(&process.name)?;
            let panic = log.lines().find(|line| line.contains("panicked at"));
            ensure!(panic.is_none(), "{} has panicked: {panic:?}", process.name);
        }
        self.directory.disable_cleanup(false);
        Ok(())
    }

    pub fn list_names(&self, role: Role) -> Vec<String> {
        let processes = self.get_description().list_processes(role);
        processes.map(|process| process.name.clone()).collect()
    }

    /// Returns the names of all nodes of `operators`.
    pub fn list_operator_nodes(&self, operators: &[impl AsRef<str>]) -> Result<Vec<String>> {
        let lists = operators
            .iter()
            .map(|operator| self.list_node_names(operator.as_ref()));
        Ok(lists.collect::<Result<Vec<_>, _>>()?.concat())
    }

    pub fn get_process(&self, name: &str) -> Result<&ProcessDescription> {
        Ok(self.get_description().get_process(name)?)
    }

    pub fn read_log(&self, name: &str) -> Result<String> {
        let log = fs::read(&self.get_process(name)?.log_file)?;
        Ok(String::from_utf8_lossy(&log).into_owned())
    }

    /// Sets a dotted key in one process's file. It applies from the process's next start.
    pub fn set_config_value(&self, name: &str, key: &str, value: impl Into<Value>) -> Result<()> {
        let mut file = ConfigFile::read(&self.get_process(name)?.config_file)?;
        let mut parts: Vec<&str> = key.split('.').collect();
        let last_part = parts.pop().context("the key is empty")?;
        let mut table = &mut file.table;
        for part in parts {
            let child = table.entry(part).or_insert(toml::Table::new().into());
            table = child
                .as_table_mut()
                .with_context(|| format!("{part} is not a table"))?;
        }
        table.insert(last_part.to_owned(), value.into());
        Ok(fs::write(&file.path, file.table.to_string())?)
    }

    /// Starts those of `names` that are not running, and waits until all are ready.
    pub async fn start_and_wait(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        self.start_processes(names)?;
        Ok(self.wait_until_ready(names).await?)
    }

    /// Lets a restored catalog serve although its nodes are down.
    pub async fn accept_unfenced_restore(&self) -> Result<()> {
        let arguments = ["catalog", "accept-loss", "--unfenced"];
        retry_until_ok("accept-loss", async || self.run_command(&arguments).await).await?;
        self.wait_for_catalog_voters().await.map(drop)
    }

    /// Starts the operator `new` and signs the slot of `old` over to it.
    pub async fn replace_operator(&mut self, old: &str, new: &str) -> Result<()> {
        self.add_operator(new, None).await?;
        self.insert_proxies(&self.list_node_names(new)?).await?;
        retry_until_ok("the replacement", async || {
            Ok(self
                .get_administrator()
                .replace_operator(old, new)
                .await
                .map(drop)?)
        })
        .await
    }

    pub async fn wait_for(
        &self,
        condition: &str,
        is_satisfied: impl FnMut(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus> {
        Ok(self
            .wait_for_status(condition, WAIT_TIMEOUT, is_satisfied)
            .await?)
    }

    /// Waits until the status shows full redundancy and an empty backlog.
    pub async fn wait_until_repaired(&self) -> Result<ClusterStatus> {
        self.wait_for("full redundancy and an empty backlog", |status| {
            let repair = status.repair;
            status.full_redundancy && repair.pending_count + repair.in_flight_count == 0
        })
        .await
    }

    /// Waits until every replica is ready and votes, and no other replica does.
    pub async fn wait_for_catalog_voters(&self) -> Result<ClusterStatus> {
        let names = self.list_names(Role::Catalog);
        self.wait_until_ready(&names).await?;
        self.wait_for("all catalog voters", |status| {
            let replicas = &status.catalog.replicas;
            replicas.len() == names.len()
                && replicas
                    .iter()
                    .all(|replica| replica.is_voter && replica.is_up)
        })
        .await
    }

    /// Returns the process name of the catalog's leader.
    pub async fn find_leader(&self) -> Result<String> {
        let leader = self.wait_for("a leader", |_| true).await?.catalog.leader;
        let mut processes = self.get_description().processes.iter();
        let process = processes.find(|process| process.identity == Identity::Catalog(leader));
        Ok(process.context("the leader has no process")?.name.clone())
    }

    /// SIGSTOP is asynchronous: waits until no thread of `names` runs.
    pub async fn wait_until_paused(&self, names: &[impl AsRef<str>]) -> Result<()> {
        for name in names {
            let pid = self
                .get_process(name.as_ref())?
                .pid
                .context("no process has started")?;
            let tasks = PathBuf::from(format!("/proc/{pid}/task"));
            wait_until("every thread to stop", async || are_threads_stopped(&tasks)).await?;
        }
        Ok(())
    }

    /// Copies the data directory of a running process, which is paused meanwhile.
    pub async fn save_disk(&self, name: &str) -> Result<()> {
        let process = self.get_process(name)?;
        self.pause_processes(&[name])?;
        self.wait_until_paused(&[name]).await?;
        copy_directory(&process.data_dir, &process.data_dir.with_extension("saved"))?;
        Ok(self.resume_processes(&[name])?)
    }

    /// Kills the process and replaces its data directory with the copy that `save_disk` made.
    pub fn roll_back_disk(&self, name: &str) -> Result<()> {
        self.kill_processes(&[name])?;
        let data_dir = &self.get_process(name)?.data_dir;
        copy_directory(&data_dir.with_extension("saved"), data_dir)
    }

    /// Runs `coravel ARGUMENTS`. Returns its standard output, or an error with all its output.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(ReleaseVersion::Current.find_binary()?);
        command.args(arguments).kill_on_drop(true);
        command.env("CORAVEL_ADMIN_CONFIG", &self.get_description().admin_config);
        let output = timeout(WAIT_TIMEOUT, command.output())
            .await
            .with_context(|| format!("coravel {arguments:?} ran for {WAIT_TIMEOUT:?}"))??;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(
            output.status.success(),
            "coravel {arguments:?}: {}: {stdout}{stderr}",
            output.status
        );
        Ok(stdout.into_owned())
    }

    /// Returns the process's HTTP response for `/metrics`.
    pub async fn scrape_metrics(&self, name: &str) -> Result<String> {
        self.request_monitoring(name, "/metrics").await
    }

    /// Returns the HTTP response of the process's monitoring server for `path`.
    pub async fn request_monitoring(&self, name: &str, path: &str) -> Result<String> {
        let mut socket = TcpStream::connect(self.get_process(name)?.metrics_address).await?;
        let request = format!("GET {path} HTTP/1.0\r\n\r\n");
        socket.write_all(request.as_bytes()).await?;
        let mut text = String::new();
        timeout(WAIT_TIMEOUT, socket.read_to_string(&mut text)).await??;
        Ok(text)
    }

    /// Returns the sum of the samples whose name and labels start with `coravel_` and `prefix`.
    pub async fn read_metric(&self, name: &str, prefix: &str) -> Result<f64> {
        let [sum] = self.read_metrics(name, [prefix]).await?;
        Ok(sum)
    }

    /// Like `read_metric`, for several `prefixes` in one request.
    pub async fn read_metrics<const COUNT: usize>(
        &self,
        name: &str,
        prefixes: [&str; COUNT],
    ) -> Result<[f64; COUNT]> {
        let text = self.scrape_metrics(name).await?;
        let mut sums = [0.0; COUNT];
        for sample in text
            .lines()
            .filter_map(|line| line.strip_prefix("coravel_"))
        {
            for (prefix, sum) in prefixes.iter().zip(&mut sums) {
                if sample.starts_with(prefix) {
                    *sum += sample.rsplit(' ').next().unwrap_or(sample).parse::<f64>()?;
                }
            }
        }
        Ok(sums)
    }

    /// Restarts `names` with a proxy before each catalog host, and before each node among them.
    async fn insert_proxies(&mut self, names: &[String]) -> Result<()> {
        if !self.has_proxies {
            return Ok(());
        }
        self.kill_processes(names)?;
        for name in names {
            for replica in self.get_description().list_processes(Role::Catalog) {
                let Identity::Catalog(host) = replica.identity else {
                    continue;
                };
                let proxy = self.network.add_proxy(
                    Some(name),
                    &replica.name,
                    replica.listen_address,
                    (self.get_round_trip)(&replica.name),
                );
                let key = format!("catalog_addresses.{host}");
                self.set_config_value(name, &key, proxy.await?.to_string())?;
            }
            let process = self.get_process(name)?;
            if process.role == Role::Node {
                let proxy = self.network.add_proxy(
                    None,
                    name,
                    process.listen_address,
                    (self.get_round_trip)(name),
                );
                self.set_config_value(name, "node.advertised_address", proxy.await?.to_string())?;
            }
        }
        self.start_and_wait(names).await
    }
}

/// Limits the clusters of one test executable, whatever its number of test threads.
async fn acquire_cluster_permit() -> Result<OwnedSemaphorePermit> {
    static PERMITS: std::sync::LazyLock<Arc<Semaphore>> = std::sync::LazyLock::new(|| {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Semaphore::new(
            core_count.div_ceil(CORES_PER_CLUSTER).max(2),
        ))
    });
    Ok(PERMITS.clone().acquire_owned().await?)
}

fn are_threads_stopped(task_directory: &Path) -> Result<bool> {
    for task in fs::read_dir(task_directory)? {
        if !fs::read_to_string(task?.path().join("status"))?.contains("State:\tT") {
            return Ok(false);
        }
    }
    Ok(true)
}
