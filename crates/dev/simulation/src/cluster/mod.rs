//! The real catalog replicas, nodes and clients on simulated hosts.

mod administration;
mod disks;
mod restores;

pub use administration::{build_object_name, find_operator, format_operator_name};
pub use disks::{DISK_CAPACITY_BYTES, has_projection_bytes};
pub use restores::accept_lost_heads;

use crate::engine::{
    HostClock, HostId, HostModel, Processes, get_address, run_with_clock, start_engine,
    wake_process, with_world,
};
use anyhow::{Context, Result, anyhow, ensure};
use coravel_catalog::CatalogConfig;
use coravel_client::{BucketChange, Client, ClientConfig, Keyring};
use coravel_node::NodeConfig;
use coravel_pki::{Credentials, TestCluster};
use coravel_rpc::CatalogClient;
use coravel_runtime::Executors;
use coravel_service::{ProcessRecorder, ServiceContext};
use coravel_transport::Endpoint;
use coravel_types::{CatalogHostId, GatewayId, HospitalId, Identity, NodeId, OperatorId, Slot};
use disks::MountedDisk;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

pub const BUCKET: &str = "scans";
/// The replicas are hosts 0 to 4, and each host's ID is its `CatalogHostId`.
pub const REPLICA_COUNT: usize = 5;
/// Sites 0 to 5 hold the operators of each slot. Each replica and gateway has a site of its own.
const FIRST_OTHER_SITE: usize = Slot::ALL.len();
const NODE_CAPACITY_BYTES: u64 = 8 << 30;

pub struct ClusterOptions {
    pub seed: u64,
    pub nodes_per_operator: u32,
    pub gateway_count: u32,
    pub group_count: u32,
    /// The least and the greatest round trip between two sites.
    pub round_trips: [Duration; 2],
    /// The greatest difference between two wall clocks.
    pub max_clock_skew: Duration,
    /// How long before their first use certificates are issued.
    pub certificate_age: Duration,
    pub may_lose_power: bool,
    /// Whether each gateway keeps the positions of its last mutations in a file.
    pub records_acknowledgements: bool,
    /// Whether the buckets of the workloads have sealed names.
    pub seals_names: bool,
    pub node_model: HostModel,
    /// Of replicas and gateways.
    pub server_model: HostModel,
    pub configure_catalog: Box<dyn Fn(&mut CatalogConfig)>,
    pub configure_node: Box<dyn Fn(&mut NodeConfig)>,
    pub client_config: ClientConfig,
}

/// The client of a gateway while its process runs. Only that process may use it.
pub type SharedClient = Arc<Mutex<Option<Client>>>;

pub struct Operator {
    pub id: OperatorId,
    pub hosts: Vec<HostId>,
}

struct Member {
    identity: Identity,
    credentials: Credentials,
    catalog_addresses: BTreeMap<CatalogHostId, String>,
    shutdown: CancellationToken,
    /// Finishes with the role's result. `None` while the process is down.
    main_task: Option<JoinHandle<Result<()>>>,
    client: SharedClient,
    disk: Option<MountedDisk>,
    /// While its disk fails, a process may exit.
    may_exit: bool,
}

pub struct Cluster {
    pub processes: Processes,
    /// The current operator of each slot.
    pub operators: Vec<Operator>,
    pub gateways: Vec<HostId>,
    /// Is never faulty.
    pub admin_host: HostId,
    /// Only tasks of `admin_host` may use it.
    pub catalog: CatalogClient,
    pub pki: TestCluster,
    pub options: ClusterOptions,
    members: BTreeMap<HostId, Member>,
    operator_count: u32,
    keyring: Keyring,
    directory: TempDir,
}

fn list_catalog_addresses() -> BTreeMap<CatalogHostId, String> {
    restores::list_addresses(0..REPLICA_COUNT)
}

fn create_endpoint(credentials: Credentials) -> Result<Endpoint> {
    Ok(Endpoint::new(
        credentials,
        Executors::from_current_runtime(),
    )?)
}

impl ClusterOptions {
    /// Runs `issue` under a clock that is `certificate_age` behind.
    fn backdate_certificates<T>(&self, issue: impl FnOnce() -> T) -> T {
        let mut clock = HostClock::TRUE_TIME;
        clock.step_wall_clock(-(self.certificate_age.as_nanos() as i64));
        run_with_clock(clock, issue)
    }
}

pub fn get_host_name(host: HostId) -> String {
    with_world(|world| world.hosts[host].name.clone())
}

impl Cluster {
    /// Returns once every gateway can write to `BUCKET`. Can be called once per OS process.
    pub fn start(options: ClusterOptions) -> Result<Self> {
        // On another thread, so that its name is random and this thread's seeds remain unused.
        let directory = std::thread::spawn(|| TempDir::with_prefix("coravel-simulation-")).join();
        let directory = directory.map_err(|_| anyhow!("cannot create a temporary directory"))??;
        let mut processes = start_engine(options.seed);
        with_world(|world| world.network.site_round_trips = options.round_trips);
        let mut add_server = |name: String, index| {
            let site = FIRST_OTHER_SITE + index;
            processes.add_host(
                name,
                HostModel {
                    site,
                    ..options.server_model
                },
            )
        };
        for host in 0..REPLICA_COUNT {
            add_server(format!("catalog{host}"), host);
        }
        let admin_host = add_server("admin".to_owned(), 0);
        let gateways = (0..options.gateway_count as usize)
            .map(|index| add_server(format!("gateway{index}"), REPLICA_COUNT + index))
            .collect();
        let pki = options.backdate_certificates(TestCluster::new);
        let credentials = options.backdate_certificates(|| pki.issue_credentials(Identity::Admin));
        let catalog = processes.run_task(admin_host, async {
            Ok(CatalogClient::new(
                create_endpoint(credentials)?,
                list_catalog_addresses(),
            ))
        })?;
        let mut cluster = Self {
            processes,
            operators: Vec::new(),
            gateways,
            admin_host,
            catalog,
            pki,
            options,
            members: BTreeMap::new(),
            operator_count: 0,
            keyring: Keyring::generate(),
            directory,
        };
        cluster.start_members()?;
        Ok(cluster)
    }

    fn start_members(&mut self) -> Result<()> {
        for host in 0..REPLICA_COUNT {
            let (id, data_dir) = (CatalogHostId(host as u32), self.get_data_dir(host));
            coravel_catalog::initialize_data_dir(&data_dir, id, &list_catalog_addresses())?;
            self.add_member(host, Identity::Catalog(id))?;
        }
        for slot in Slot::ALL {
            let operator = self.add_operator(slot)?;
            self.operators.push(operator);
        }
        self.place_groups()?;
        for (index, host) in (0..).zip(self.gateways.clone()) {
            let hospital = HospitalId(1);
            self.add_member(host, Identity::Gateway(GatewayId { hospital, index }))?;
        }
        for host in self.gateways.clone() {
            self.run_client(host, async |_| Ok(()))?;
        }
        self.create_bucket(BUCKET, false)
    }

    pub fn create_bucket(&mut self, bucket: &'static str, is_locked: bool) -> Result<()> {
        let seals_names = self.options.seals_names;
        self.run_client(self.gateways[0], async move |client| {
            Ok(match (seals_names, is_locked) {
                (true, _) => client.create_sealed_bucket(bucket, is_locked).await,
                (false, true) => {
                    client
                        .change_bucket(bucket, BucketChange::CreateLocked)
                        .await
                }
                (false, false) => client.create_bucket(bucket).await,
            }?)
        })
    }

    /// Enrols an operator at the site of `slot`, which it receives if that is vacant, and waits
    /// until its nodes are up.
    pub fn add_operator(&mut self, slot: Slot) -> Result<Operator> {
        let id = OperatorId(self.operator_count);
        self.operator_count += 1;
        self.enrol_operator(
            id,
            (slot.to_index() >= self.operators.len()).then_some(slot),
        )?;
        let model = HostModel {
            site: slot.to_index(),
            ..self.options.node_model
        };
        let mut hosts = Vec::new();
        for index in 0..self.options.nodes_per_operator {
            let host = self
                .processes
                .add_host(format!("op{}.{index}", id.0), model);
            self.add_member(
                host,
                Identity::Node(NodeId {
                    operator: id,
                    index,
                }),
            )?;
            hosts.push(host);
        }
        let operator = Operator { id, hosts };
        self.wait_until_up(&operator)?;
        Ok(operator)
    }

    /// Starts a gateway that has never run.
    pub fn add_gateway(&mut self) -> Result<HostId> {
        let (hospital, index) = (HospitalId(1), self.gateways.len());
        let model = HostModel {
            site: FIRST_OTHER_SITE + REPLICA_COUNT + index,
            ..self.options.server_model
        };
        let host = self.processes.add_host(format!("gateway{index}"), model);
        self.gateways.push(host);
        let index = index as u32;
        self.add_member(host, Identity::Gateway(GatewayId { hospital, index }))?;
        Ok(host)
    }

    fn add_member(&mut self, host: HostId, identity: Identity) -> Result<()> {
        self.register_member(host, identity);
        self.start_process(host)
    }

    fn register_member(&mut self, host: HostId, identity: Identity) {
        let member = Member {
            identity,
            credentials: self
                .options
                .backdate_certificates(|| self.pki.issue_credentials(identity)),
            catalog_addresses: list_catalog_addresses(),
            shutdown: CancellationToken::new(),
            main_task: None,
            client: SharedClient::default(),
            disk: matches!(identity, Identity::Node(_))
                .then(|| MountedDisk::create(&self.get_data_dir(host), self.options.node_model)),
            may_exit: false,
        };
        self.members.insert(host, member);
        let offset = self.options.max_clock_skew.mul_f64(rand::random());
        with_world(|world| {
            world.hosts[host]
                .clock
                .step_wall_clock(offset.as_nanos() as i64);
            world.hosts[host].page_cache.is_enabled = self.options.may_lose_power;
        });
    }

    fn get_member(&mut self, host: HostId) -> &mut Member {
        self.members.get_mut(&host).expect("the host has a role")
    }

    pub fn get_data_dir(&self, host: HostId) -> PathBuf {
        self.directory.path().join(get_host_name(host))
    }

    /// Does nothing if the process runs.
    pub fn start_process(&mut self, host: HostId) -> Result<()> {
        if self.members[&host].main_task.is_some() {
            return Ok(());
        }
        let data_dir = self.get_data_dir(host);
        fs::create_dir_all(&data_dir)?;
        let mut catalog_config = CatalogConfig::new(data_dir.clone(), get_address(host));
        catalog_config.storage.reserved_bytes = Some(1 << 20);
        (self.options.configure_catalog)(&mut catalog_config);
        let acknowledgements_path = self
            .options
            .records_acknowledgements
            .then(|| data_dir.join("acknowledged"));
        let mut node_config = NodeConfig::new(data_dir, get_address(host));
        node_config.host = Some(get_host_name(host));
        node_config.capacity_bytes = Some(NODE_CAPACITY_BYTES);
        (self.options.configure_node)(&mut node_config);
        let (client_config, keyring) = (self.options.client_config.clone(), self.keyring.clone());
        let member = self.get_member(host);
        member.shutdown = CancellationToken::new();
        let (identity, credentials) = (member.identity, member.credentials.clone());
        let (shutdown, shared_client) = (member.shutdown.clone(), member.client.clone());
        let catalog_addresses = member.catalog_addresses.clone();
        let main_task = self.processes.spawn_task(host, async move {
            let endpoint = create_endpoint(credentials)?;
            let mut context = ServiceContext::new(endpoint, catalog_addresses);
            context.shutdown = shutdown;
            tokio::spawn(ProcessRecorder::new(&context).maintain_record());
            match identity {
                Identity::Catalog(_) => {
                    coravel_catalog::run_catalog(context, catalog_config).await?
                }
                Identity::Node(_) => coravel_node::run_node(context, node_config).await?,
                _ => {
                    let client = Client::start(&context, client_config, keyring)?;
                    if let Some(path) = acknowledgements_path {
                        client.record_acknowledgements(path).await?;
                    }
                    client.wait_until_ready().await;
                    *shared_client.lock() = Some(client.clone());
                    context.shutdown.cancelled().await;
                    client.shut_down().await;
                }
            }
            Ok(())
        });
        self.get_member(host).main_task = Some(main_task);
        Ok(())
    }

    pub fn kill_process(&mut self, host: HostId) {
        self.get_disk(host).inspect(|disk| disk.crash_process());
        self.processes.kill_process(host);
        let member = self.get_member(host);
        member.main_task = None;
        *member.client.lock() = None;
    }

    /// Shuts the processes down as SIGTERM does, and waits for them.
    pub fn stop_processes(&mut self, hosts: &[HostId]) -> Result<()> {
        for &host in hosts {
            self.members[&host].shutdown.cancel();
            wake_process(host);
        }
        for &host in hosts {
            if let Some(task) = self.get_member(host).main_task.take() {
                let result = self.processes.wait_for_task(task).flatten();
                result.with_context(|| format!("{} did not shut down", get_host_name(host)))?;
            }
            self.kill_process(host);
        }
        Ok(())
    }

    pub fn set_may_exit(&mut self, host: HostId, may_exit: bool) {
        self.get_member(host).may_exit = may_exit;
    }

    /// Returns an error if a task has panicked, or a process has exited without cause.
    pub fn check_processes(&mut self) -> Result<()> {
        for host in Vec::from_iter(self.members.keys().copied()) {
            if let Some(task) = self
                .get_member(host)
                .main_task
                .take_if(|task| task.is_finished())
            {
                let error = self.processes.wait_for_task(task).flatten().err();
                let message = format!(
                    "{} exited: {:#}",
                    get_host_name(host),
                    error.unwrap_or(anyhow!("no error"))
                );
                ensure!(self.members[&host].may_exit, message);
                tracing::info!("{message}");
                self.kill_process(host);
            }
        }
        self.processes.check_errors()
    }

    pub fn get_client(&self, gateway: HostId) -> SharedClient {
        self.members[&gateway].client.clone()
    }

    /// Returns the nodes of the current operators.
    pub fn list_nodes(&self) -> Vec<HostId> {
        self.operators
            .iter()
            .flat_map(|operator| operator.hosts.clone())
            .collect()
    }

    pub fn get_node_id(&self, host: HostId) -> NodeId {
        match self.members[&host].identity {
            Identity::Node(id) => id,
            identity => panic!("{identity} is not a node"),
        }
    }

    pub fn get_default_model(&self, host: HostId) -> HostModel {
        match self.members[&host].identity {
            Identity::Node(_) => self.options.node_model,
            _ => self.options.server_model,
        }
    }

    /// Runs `task` in the process of `gateway`, once its client is ready.
    pub fn spawn_client<T: 'static, F: Future<Output = Result<T>> + 'static>(
        &mut self,
        gateway: HostId,
        task: impl FnOnce(Client) -> F + 'static,
    ) -> JoinHandle<Result<T>> {
        let shared_client = self.get_client(gateway);
        self.processes.spawn_task(gateway, async move {
            loop {
                let client = shared_client.lock().clone();
                match client {
                    Some(client) => return task(client).await,
                    None => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        })
    }

    pub fn run_client<T: 'static, F: Future<Output = Result<T>> + 'static>(
        &mut self,
        gateway: HostId,
        task: impl FnOnce(Client) -> F + 'static,
    ) -> Result<T> {
        let task = self.spawn_client(gateway, task);
        self.processes.wait_for_task(task)?
    }
}
