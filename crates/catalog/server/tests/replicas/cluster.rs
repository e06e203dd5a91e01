//! Five replicas in one process, on loopback sockets and real files.

use bytes::Bytes;
use coravel_catalog::{
    CatalogAdmin, CatalogConfig, ReplicaDescription, ReplicaError, initialize_data_dir, run_catalog,
};
use coravel_pki::TestCluster;
use coravel_protocol::catalog::{CatalogReply, CatalogRequest};
use coravel_protocol::command::{
    Command, Mutation, MutationOrder, Operation, Refusal, RequestId, SettingName,
};
use coravel_protocol::query::{GetPosition, ListBuckets};
use coravel_protocol::ticket::{TicketOrder, TicketScope};
use coravel_rpc::{CatalogClient, CatalogError, HeldTicket};
use coravel_runtime::Executors;
use coravel_service::{CancellationToken, ServiceContext};
use coravel_transport::{Endpoint, Stream, StreamOptions};
use coravel_types::tagged::Tagged;
use coravel_types::{CatalogHostId, GatewayId, HospitalId, Identity, LeaseId};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, time::Duration};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

pub const HOSTS: [u32; 5] = [0, 1, 2, 3, 4];
pub const GATEWAY: Identity = Identity::Gateway(GatewayId {
    hospital: HospitalId(1),
    index: 0,
});
const BLOCKING_THREAD_COUNT: usize = 128;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A replica on a runtime of its own, so that ending the runtime stops it as a crash does.
struct Process {
    runtime: Option<Runtime>,
    shutdown: CancellationToken,
    result: JoinHandle<Result<(), ReplicaError>>,
    context: ServiceContext,
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

pub struct Cluster {
    pub pki: TestCluster,
    pub addresses: BTreeMap<CatalogHostId, String>,
    pub adjust_config: Box<dyn Fn(&mut CatalogConfig) + Send + Sync>,
    processes: BTreeMap<u32, Process>,
    /// Bound and not listening: they keep the ports from other tests while a replica is down.
    reservations: Vec<TcpSocket>,
    directory: TempDir,
}

pub async fn wait_until<T>(description: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match check().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(WAIT_TIMEOUT, poll)
        .await
        .unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = destination.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

impl Cluster {
    /// Initializes five data directories, and starts nothing.
    pub fn create() -> Self {
        Self::create_in(TempDir::new().unwrap())
    }

    pub fn create_in(directory: TempDir) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env()
            .add_directive("openraft=off".parse().unwrap());
        let _ = tracing_subscriber::fmt().with_env_filter(filter).try_init();
        let mut cluster = Self {
            pki: TestCluster::new(),
            addresses: BTreeMap::new(),
            adjust_config: Box::new(|_| ()),
            processes: BTreeMap::new(),
            reservations: Vec::new(),
            directory,
        };
        for host in HOSTS {
            cluster.add_address(host);
        }
        for host in HOSTS {
            initialize_data_dir(
                &cluster.get_data_dir(host),
                CatalogHostId(host),
                &cluster.addresses,
            )
            .unwrap();
        }
        cluster
    }

    pub async fn start() -> Self {
        let mut cluster = Self::create();
        cluster.start_hosts(&HOSTS).await;
        cluster
    }

    pub fn add_address(&mut self, host: u32) -> String {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        self.reservations.push(socket);
        self.addresses.insert(CatalogHostId(host), address.clone());
        address
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_data_dir(&self, host: u32) -> PathBuf {
        self.get_path(&format!("data{host}"))
    }

    pub fn create_endpoint(&self, identity: Identity) -> Endpoint {
        Endpoint::new(
            self.pki.issue_credentials(identity),
            Executors::from_current_runtime(),
        )
        .unwrap()
    }

    pub fn create_client(&self, identity: Identity) -> CatalogClient {
        CatalogClient::new(self.create_endpoint(identity), self.addresses.clone())
    }

    pub fn create_admin(&self) -> CatalogAdmin {
        CatalogAdmin::new(
            self.create_endpoint(Identity::Admin),
            self.addresses.clone(),
        )
    }

    pub fn spawn_host(&mut self, host: u32) {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()
            .unwrap();
        let guard = runtime.enter();
        let id = CatalogHostId(host);
        let context = ServiceContext::new(
            self.create_endpoint(Identity::Catalog(id)),
            self.addresses.clone(),
        );
        let mut config = CatalogConfig::new(
            self.get_data_dir(host),
            self.addresses[&id].parse().unwrap(),
        );
        (self.adjust_config)(&mut config);
        let result = runtime.spawn(run_catalog(context.clone(), config));
        drop(guard);
        let shutdown = context.shutdown.clone();
        self.processes.insert(
            host,
            Process {
                runtime: Some(runtime),
                shutdown,
                result,
                context,
            },
        );
    }

    /// Returns when every running replica is a ready voter.
    pub async fn start_hosts(&mut self, hosts: &[u32]) {
        hosts.iter().for_each(|&host| self.spawn_host(host));
        wait_until("every replica is ready", async || {
            for (host, process) in &mut self.processes {
                if process.result.is_finished() {
                    panic!("host {host} stopped: {:?}", (&mut process.result).await);
                }
            }
            self.processes
                .values()
                .all(|process| process.context.readiness.is_ready())
                .then_some(())
        })
        .await;
    }

    pub async fn crash_hosts(&mut self, hosts: &[u32]) {
        let take_runtime = |host| {
            self.processes
                .remove(host)
                .and_then(|mut process| process.runtime.take())
        };
        let stops: Vec<_> = hosts
            .iter()
            .filter_map(take_runtime)
            .map(|runtime| spawn_blocking(|| drop(runtime)))
            .collect();
        futures::future::try_join_all(stops).await.unwrap();
    }

    pub async fn stop_host(&mut self, host: u32) {
        self.processes[&host].shutdown.cancel();
        self.wait_for_exit(host).await.unwrap();
    }

    pub async fn wait_for_exit(&mut self, host: u32) -> Result<(), ReplicaError> {
        let result = &mut self.processes.get_mut(&host).unwrap().result;
        let result = timeout(WAIT_TIMEOUT, result)
            .await
            .expect("the replica exits")
            .unwrap();
        self.crash_hosts(&[host]).await;
        result
    }

    /// Blocks the replica's only worker thread, as SIGSTOP does, until the sender is dropped.
    pub async fn pause_host(&self, host: u32) -> std::sync::mpsc::Sender<()> {
        let (resume, resumed) = std::sync::mpsc::channel();
        let (pause, paused) = tokio::sync::oneshot::channel();
        self.processes[&host]
            .runtime
            .as_ref()
            .unwrap()
            .spawn(async move {
                pause.send(()).unwrap();
                resumed.recv().unwrap_err();
            });
        paused.await.unwrap();
        resume
    }

    pub fn replace_host_key(&self, host: u32) {
        let credentials = self
            .pki
            .issue_credentials(Identity::Catalog(CatalogHostId(host)));
        let endpoint = &self.processes[&host].context.endpoint;
        endpoint.replace_credentials(credentials).unwrap();
    }

    /// Returns whether the process reports that it is ready.
    pub fn is_host_ready(&self, host: u32) -> bool {
        self.processes[&host].context.readiness.is_ready()
    }

    /// Occupies the threads on which the replica uses its state machine, as a slow disk does, until
    /// the guard is dropped. Its log and its network continue.
    pub async fn stall_state_machine(&self, host: u32) -> OwnedRwLockWriteGuard<()> {
        let lock = Arc::new(RwLock::new(()));
        let guard = lock.clone().write_owned().await;
        let runtime = self.processes[&host].runtime.as_ref().unwrap();
        for _ in 0..BLOCKING_THREAD_COUNT {
            let lock = lock.clone();
            runtime.spawn_blocking(move || drop(lock.blocking_read()));
        }
        guard
    }

    pub fn wipe_disk(&self, host: u32) {
        fs::remove_dir_all(self.get_data_dir(host)).unwrap();
    }

    pub fn save_disk(&self, host: u32, image_name: &str) {
        copy_directory(&self.get_data_dir(host), &self.get_path(image_name));
    }

    pub fn roll_back_disk(&self, host: u32, image_name: &str) {
        self.wipe_disk(host);
        copy_directory(&self.get_path(image_name), &self.get_data_dir(host));
    }

    pub fn get_metric(&self, host: u32, name: &str) -> f64 {
        let text = self.processes[&host].context.metrics.encode_text();
        let prefix = format!("coravel_catalog_{name} ");
        text.lines()
            .find_map(|line| line.strip_prefix(&prefix))
            .unwrap()
            .parse()
            .unwrap()
    }

    pub async fn describe_host(&self, host: u32) -> ReplicaDescription {
        let id = CatalogHostId(host);
        let admin = CatalogAdmin::new(
            self.create_endpoint(Identity::Admin),
            [(id, self.addresses[&id].clone())].into(),
        );
        wait_until("the replica describes itself", async || {
            admin.describe_replicas().await.remove(&id)?.ok()
        })
        .await
    }

    pub async fn find_leader(&self) -> u32 {
        self.create_client(Identity::Admin)
            .get_status()
            .await
            .unwrap()
            .catalog
            .leader
            .0
    }

    /// Sends one request to one replica, without failover.
    pub async fn call_host<T: Tagged>(
        &self,
        endpoint: &Endpoint,
        host: u32,
        request: &CatalogRequest,
    ) -> (CatalogReply<T>, Stream) {
        let id = CatalogHostId(host);
        let stream = endpoint.open_stream(
            Identity::Catalog(id),
            &self.addresses[&id],
            StreamOptions::default(),
        );
        let mut stream = stream.await.unwrap();
        stream.send_message(request).await.unwrap();
        (stream.receive_message().await.unwrap(), stream)
    }

    pub async fn list_buckets_on_host(&self, host: u32) -> CatalogReply<BTreeSet<String>> {
        use coravel_protocol::{catalog::QueryOutcome, query::TypedQuery};
        let request = CatalogRequest::Query(ListBuckets {}.into(), None);
        let (reply, _) = self
            .call_host::<QueryOutcome>(&self.create_endpoint(GATEWAY), host, &request)
            .await;
        let buckets = ListBuckets::decode_response(&reply?.unwrap()).unwrap();
        Ok(buckets.into_iter().map(|entry| entry.bucket).collect())
    }

    /// Checks the buckets on every running replica.
    pub async fn assert_buckets(&self, expected: &[&str]) {
        let expected: BTreeSet<_> = expected.iter().map(|&name| name.to_owned()).collect();
        for &host in self.processes.keys() {
            let buckets = wait_until("the replica answers", async || {
                self.list_buckets_on_host(host).await.ok()
            })
            .await;
            assert_eq!(buckets, expected, "host {host}");
        }
    }

    pub async fn create_bucket(&self, bucket: &str) {
        Writer::open(self.create_client(GATEWAY))
            .await
            .create_bucket(bucket)
            .await
            .unwrap();
    }
}

/// A gateway's open lease.
pub struct Writer {
    pub client: CatalogClient,
    lease: LeaseId,
    next_sequence: AtomicU64,
}

impl Writer {
    pub async fn open(client: CatalogClient) -> Self {
        let lease = LeaseId(rand::random());
        let incarnation = client
            .run_query(GetPosition {})
            .await
            .unwrap()
            .position
            .incarnation;
        client
            .run_command(Command::RenewLease { lease, incarnation })
            .await
            .unwrap();
        Self {
            client,
            lease,
            next_sequence: AtomicU64::new(0),
        }
    }

    /// Gets another ticket after an election, as a gateway does.
    pub async fn run_operation(&self, operation: Operation) -> Result<(), CatalogError> {
        loop {
            let result = match self.prepare_mutation(operation.clone()).await {
                Ok((ticket, mutation)) => ticket.commit_mutation(&mutation).await.map(drop),
                Err(error) => Err(error),
            };
            if result != Err(Refusal::StaleTicket.into()) {
                return result;
            }
        }
    }

    fn allocate_request_id(&self) -> RequestId {
        RequestId {
            lease: self.lease,
            sequence: self.next_sequence.fetch_add(1, Ordering::Relaxed),
        }
    }

    /// Returns a mutation whose ticket is released.
    pub async fn build_mutation(&self, operation: Operation) -> Result<Command, CatalogError> {
        let (_, mutation) = self.prepare_mutation(operation).await?;
        Ok(Command::Mutate(Box::new(mutation)))
    }

    pub async fn prepare_mutation(
        &self,
        operation: Operation,
    ) -> Result<(HeldTicket, Mutation), CatalogError> {
        let scope = TicketScope::for_operation(&operation);
        let ticket = self.client.acquire_ticket(scope).await?;
        let mutation = self.build_ticket_mutation(&ticket, ticket.build_order(None), operation);
        Ok((ticket, mutation))
    }

    pub fn build_ticket_mutation(
        &self,
        ticket: &HeldTicket,
        order: TicketOrder,
        operation: Operation,
    ) -> Mutation {
        let request_id = self.allocate_request_id();
        let start = ticket.get_grant().position;
        Mutation::new(request_id, start, operation, MutationOrder::Ticket(order))
    }

    pub async fn create_bucket(&self, bucket: &str) -> Result<(), CatalogError> {
        self.run_operation(Operation::CreateBucket {
            bucket: bucket.into(),
            created_unix_ms: 0,
        })
        .await
    }

    pub async fn create_setting(
        &self,
        name: SettingName,
        sealed: Bytes,
    ) -> Result<(), CatalogError> {
        self.run_operation(Operation::SetSetting {
            name,
            expected_revision: None,
            sealed: Some(sealed),
        })
        .await
    }
}
