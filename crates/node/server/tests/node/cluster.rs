//! Nodes of one operator, and the requests that tests send to them.

use crate::mock_catalog::MockCatalog;
use coravel_disk::SimulatedDisk;
use coravel_node::{NodeConfig, NodeRunError, run_node};
use coravel_pki::TestCluster;
use coravel_protocol::node::{NodeReply, NodeRequest, ScrubSummary, StoredProjections};
use coravel_protocol::query::Verdict;
use coravel_protocol::status::NodeReport;
use coravel_runtime::Executors;
use coravel_service::ServiceContext;
use coravel_store::testing::StoredProjection;
use coravel_transport::{Endpoint, PermanentRevocations, Stream, StreamOptions};
use coravel_types::tagged::Tagged;
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::net::TcpListener;
use std::ops::Range;
use std::time::Duration;
use tokio::net::TcpSocket;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

pub const SLOT: Slot = Slot::ALL[1];
pub const GROUP: GroupId = GroupId(0);
pub const HOSPITAL: HospitalId = HospitalId(3);
pub const GATEWAY: Identity = Identity::Gateway(GatewayId {
    hospital: HOSPITAL,
    index: 0,
});

/// Operator N has slot N.
pub const fn get_node_id(operator: u32, index: u32) -> NodeId {
    NodeId {
        operator: OperatorId(operator),
        index,
    }
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout: {description}");
        sleep(Duration::from_millis(5)).await;
    }
}

pub struct Projection {
    pub header: ProjectionHeader,
    pub digests: ProjectionDigests,
    pub blocks: Vec<u8>,
}

impl Projection {
    pub fn generate(counter: u32, slot: Slot) -> Self {
        Self::generate_in_group(GROUP, counter, slot, 1_500_000)
    }

    pub fn generate_in_group(group: GroupId, counter: u32, slot: Slot, data_size: usize) -> Self {
        let lease = LeaseId([9; _]);
        let segment = SegmentId {
            group,
            shard: 0,
            hospital: HOSPITAL,
            lease,
            counter,
        };
        let geometry = Geometry::from_sizes(256 << 10, data_size, 100).unwrap();
        let header = ProjectionHeader {
            segment,
            slot,
            geometry,
        };
        let mut blocks = vec![0; geometry.get_projection_size(slot)];
        StdRng::seed_from_u64(counter.into()).fill(&mut blocks[..]);
        let mut hasher = ProjectionHasher::new(header);
        geometry
            .locate_blocks(slot, 0..geometry.get_stripe_count())
            .for_each(|(_, range)| hasher.add_block(&blocks[range]));
        Self {
            header,
            digests: ProjectionDigests([hasher.compute_digest(); _]),
            blocks,
        }
    }

    pub fn get_id(&self) -> SegmentId {
        self.header.segment
    }

    pub fn get_descriptor(&self) -> SegmentDescriptor {
        SegmentDescriptor {
            id: self.get_id(),
            geometry: self.header.geometry,
            digest_root: self.digests.compute_root(),
        }
    }

    pub fn get_all_stripes(&self) -> Range<u16> {
        0..self.header.geometry.get_stripe_count() as u16
    }
}

pub struct Cluster {
    pub catalog: MockCatalog,
    catalog_address: String,
    pub pki: TestCluster,
    directory: tempfile::TempDir,
}

impl Cluster {
    /// Node 0 of each operator owns the only group.
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let cluster = Self {
            catalog: MockCatalog::default(),
            catalog_address: listener.local_addr().unwrap().to_string(),
            pki: TestCluster::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        cluster.catalog.update_state(|state| {
            state.map.version.incarnation = CatalogIncarnation(1);
            state.map.membership.feature_level = FeatureRange::SERVED.min;
            let epoch = state.advance_map_version();
            let owners = Slot::ALL.map(|slot| get_node_id(slot.to_index() as u32, 0));
            state
                .map
                .groups
                .push(owners.map(|owner| Assignment { owner, epoch }));
            for (owner, slot) in owners.into_iter().zip(Slot::ALL) {
                state.map.membership.slot_operators[slot.to_index()] = Some(owner.operator);
                let grant = Some(cluster.pki.sign_slot_grant(owner.operator, slot));
                let record = OperatorRecord {
                    name: slot.to_string(),
                    grant,
                    granted_at: epoch,
                };
                state
                    .map
                    .membership
                    .operators
                    .insert(owner.operator, record);
            }
        });
        let endpoint = cluster.create_endpoint(Identity::Catalog(CatalogHostId(0)));
        let catalog = cluster.catalog.clone();
        let handle_stream = move |stream| {
            let serving = catalog.clone().serve_stream(stream);
            async { drop(serving.await) }
        };
        tokio::spawn(async move { endpoint.serve_streams(listener, handle_stream).await });
        cluster
    }

    pub fn create_endpoint(&self, identity: Identity) -> Endpoint {
        Endpoint::new(
            self.pki.issue_credentials(identity),
            Executors::from_current_runtime(),
        )
        .unwrap()
    }

    pub async fn start_node(
        &self,
        index: u32,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> Node<'_> {
        let id = get_node_id(1, index);
        let data_dir = self.directory.path().join(id.to_string());
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut config = NodeConfig::new(data_dir, socket.local_addr().unwrap());
        configure(&mut config);
        let credentials = self.pki.issue_credentials(Identity::Node(id));
        let endpoint = Endpoint::new(credentials, Executors::from_current_runtime()).unwrap();
        let mut node = Node {
            cluster: self,
            id,
            config,
            endpoint,
            process: None,
            simulated_disk: None,
            _port_reservation: socket,
        };
        node.start_process();
        node.wait_for_report("the first report", |_| true).await;
        node
    }

    pub fn commit_segment(&self, projection: &Projection) {
        let descriptor = projection.get_descriptor();
        self.catalog
            .update_state(|state| state.commit_segment(descriptor));
    }

    pub fn assign_group(&self, owner: NodeId, previous_owners: &[NodeId]) {
        self.catalog.update_state(|state| {
            let epoch = state.advance_map_version();
            state.map.groups[0][SLOT.to_index()] = Assignment { owner, epoch };
            state
                .map
                .previous_owners
                .insert((GROUP, SLOT), previous_owners.to_vec());
        });
    }

    pub fn release_previous_owners(&self) {
        self.catalog.update_state(|state| {
            state.map.previous_owners.clear();
            state.advance_map_version();
        });
    }

    pub fn get_map_version(&self) -> MapVersion {
        self.catalog.get_state().map.version
    }
}

pub struct Node<'a> {
    cluster: &'a Cluster,
    pub id: NodeId,
    pub config: NodeConfig,
    /// Replaces the data directory from the next start on.
    pub simulated_disk: Option<SimulatedDisk>,
    endpoint: Endpoint,
    process: Option<(ServiceContext, oneshot::Receiver<Result<(), NodeRunError>>)>,
    /// Bound but not listening, so that no other socket gets the port while the node is stopped.
    _port_reservation: TcpSocket,
}

impl Node<'_> {
    /// Runs the node on its own runtime, whose end closes everything that the node opened.
    pub fn start_process(&mut self) {
        self.cluster
            .catalog
            .update_state(|state| state.record_node_start(self.id));
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        let executors = (runtime.enter(), Executors::from_current_runtime()).1;
        let credentials = (*self.endpoint.get_credentials()).clone();
        let addresses = [(CatalogHostId(0), self.cluster.catalog_address.clone())].into();
        let service =
            ServiceContext::new(Endpoint::new(credentials, executors).unwrap(), addresses);
        let running = run_node(service.clone(), self.config.clone());
        let (sender, receiver) = oneshot::channel();
        let (disk, data_dir) = (self.simulated_disk.clone(), self.config.data_dir.clone());
        std::thread::spawn(move || {
            let _mount = disk.map(|disk| disk.mount(&data_dir));
            let result = runtime.block_on(running);
            if let Err(error) = &result {
                eprintln!("the node with data_dir={data_dir:?} exited: {error}");
            }
            drop(runtime);
            drop(sender.send(result));
        });
        self.process = Some((service, receiver));
    }

    pub fn list_problems(&self) -> Vec<String> {
        let (service, _) = self.process.as_ref().unwrap();
        service.readiness.list_problems()
    }

    pub fn add_superseded_incarnation(&self, incarnation: CatalogIncarnation) {
        let (service, _) = self.process.as_ref().unwrap();
        service
            .endpoint
            .add_permanent_revocations(&PermanentRevocations {
                superseded_incarnations: [incarnation].into(),
                ..Default::default()
            });
    }

    pub async fn wait_for_exit(&mut self) -> Result<(), NodeRunError> {
        let (service, result) = self.process.take().unwrap();
        let _shutdown_guard = service.shutdown.clone().drop_guard();
        let result = tokio::time::timeout(Duration::from_secs(30), result).await;
        let result = result.expect("the node is still running").unwrap();
        drop(service);
        self.wait_until_unlocked().await;
        result
    }

    pub async fn stop_process(&mut self) {
        let (service, result) = self.process.take().unwrap();
        service.shutdown.cancel();
        result.await.unwrap().unwrap();
        drop(service);
        self.wait_until_unlocked().await;
    }

    /// The disk's threads can hold the lock after the node's runtime has ended.
    async fn wait_until_unlocked(&self) {
        let is_unlocked = || match std::fs::File::open(&self.config.data_dir) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => true,
            result => result.unwrap().try_lock().is_ok(),
        };
        wait_until("the data directory is unlocked", is_unlocked).await;
    }

    pub fn get_metrics_text(&self) -> String {
        self.process.as_ref().unwrap().0.metrics.encode_text()
    }

    pub fn find_stored(&self, projection: &Projection) -> StoredProjection {
        StoredProjection::new(&self.config.data_dir, projection.get_id())
    }

    pub async fn wait_for_report(
        &self,
        description: &str,
        condition: impl Fn(&NodeReport) -> bool,
    ) {
        let is_reported = || {
            let report = self
                .cluster
                .catalog
                .get_state()
                .reports
                .get(&self.id)
                .cloned();
            report.is_some_and(|report| condition(&report))
        };
        wait_until(description, is_reported).await;
    }

    pub async fn wait_until_complete(&self) {
        let index = self.cluster.catalog.get_state().get_index();
        self.wait_for_report("the group is complete", |report| {
            report
                .groups
                .first()
                .is_some_and(|group| group.complete_through >= index)
        })
        .await;
    }

    /// Makes the catalog lose the commit of `projection`, its last one, and declare it dead. The
    /// node then deletes nothing.
    pub async fn roll_back_catalog(&self, projection: &Projection) {
        self.wait_until_complete().await;
        self.cluster.catalog.update_state(|state| {
            state.log.pop();
            state.verdicts.insert(projection.get_id(), Verdict::Dead);
        });
        wait_until("the node detects the rollback", || {
            self.get_metrics_text()
                .contains("node_catalog_rolled_back 1\n")
        })
        .await;
    }

    pub async fn send_request(&self, caller: Identity, request: &NodeRequest) -> Stream {
        let (endpoint, address) = (
            self.cluster.create_endpoint(caller),
            self.config.listen_address,
        );
        let (peer, address) = (Identity::Node(self.id), address.to_string());
        let mut stream = endpoint
            .open_stream(peer, &address, StreamOptions::default())
            .await
            .unwrap();
        stream.send_message(request).await.unwrap();
        // The connection lives as long as its endpoint.
        let closed = stream.wait_until_closed();
        tokio::spawn(async move { (closed.await, endpoint) });
        stream
    }

    /// Returns whether the node answers a probe of `caller`.
    pub async fn accepts_caller(&self, caller: Identity) -> bool {
        let endpoint = self.cluster.create_endpoint(caller);
        let (peer, address) = (
            Identity::Node(self.id),
            self.config.listen_address.to_string(),
        );
        let probe = async {
            let options = StreamOptions::default();
            let mut stream = endpoint.open_stream(peer, &address, options).await?;
            stream.send_message(&NodeRequest::Probe).await?;
            stream.receive_message::<NodeReply<DiskIncarnation>>().await
        };
        probe.await.is_ok()
    }

    pub async fn call_node<T: Tagged>(
        &self,
        caller: Identity,
        request: NodeRequest,
    ) -> NodeReply<T> {
        self.send_request(caller, &request)
            .await
            .receive_message()
            .await
            .unwrap()
    }

    pub async fn start_upload(&self, caller: Identity, projection: &Projection) -> Stream {
        let (header, map_version) = (projection.header, self.cluster.get_map_version());
        self.send_request(
            caller,
            &NodeRequest::PutProjection {
                header,
                map_version,
                open_upload_count: None,
            },
        )
        .await
    }

    pub async fn put_projection(
        &self,
        caller: Identity,
        projection: &Projection,
    ) -> NodeReply<DiskIncarnation> {
        finish_upload(self.start_upload(caller, projection).await, projection).await
    }

    /// Uploads and commits a new projection.
    pub async fn store_segment(&self, counter: u32) -> Projection {
        let projection = Projection::generate(counter, SLOT);
        self.put_projection(GATEWAY, &projection).await.unwrap();
        self.cluster.commit_segment(&projection);
        projection
    }

    pub async fn read_ranges(
        &self,
        caller: Identity,
        header: ProjectionHeader,
        stripes: &[Range<u16>],
    ) -> NodeReply<Vec<u8>> {
        let (stripes, map_version) = (stripes.to_vec(), self.cluster.get_map_version());
        let request = NodeRequest::ReadProjection {
            header,
            stripes,
            map_version,
        };
        let mut stream = self.send_request(caller, &request).await;
        stream
            .receive_message::<NodeReply<ProjectionDigests>>()
            .await
            .unwrap()?;
        let mut blocks = Vec::new();
        while let Some(message) = stream.receive_bytes().await.unwrap() {
            blocks.extend_from_slice(&message);
        }
        Ok(blocks)
    }

    pub async fn has_projection(&self, projection: &Projection) -> bool {
        let segments = vec![projection.get_id()];
        let reply =
            self.call_node::<StoredProjections>(GATEWAY, NodeRequest::StatProjections { segments });
        reply.await.unwrap().is_stored[0]
    }

    pub async fn assert_stored(&self, projection: &Projection) {
        let stripes = [projection.get_all_stripes()];
        assert!(
            self.read_ranges(GATEWAY, projection.header, &stripes)
                .await
                .unwrap()
                == projection.blocks
        );
    }

    pub async fn run_scrub(&self) -> ScrubSummary {
        let mut stream = self
            .send_request(Identity::Admin, &NodeRequest::Scrub)
            .await;
        stream
            .receive_message::<NodeReply<()>>()
            .await
            .unwrap()
            .unwrap();
        stream.receive_message().await.unwrap()
    }
}

impl Drop for Node<'_> {
    fn drop(&mut self) {
        self.process
            .iter()
            .for_each(|(service, _)| service.shutdown.cancel());
    }
}

pub async fn finish_upload(
    mut stream: Stream,
    projection: &Projection,
) -> NodeReply<DiskIncarnation> {
    // A send fails if the node has already refused the upload.
    drop(stream.send_bytes(&projection.blocks).await);
    drop(stream.send_message(&projection.digests).await);
    stream.receive_message().await.unwrap()
}

#[tokio::test]
async fn port_of_a_stopped_node_stays_reserved() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    node.stop_process().await;
    let (socket, address) = (TcpSocket::new_v4().unwrap(), node.config.listen_address);
    socket.bind(address).unwrap_err();
    std::net::TcpStream::connect(address).unwrap_err();
}
