//! Measures five replica processes on loopback: commits, lookups and failover, or with the
//! argument `nodes`, the reports and map streams of 996 nodes.
//!
//! `TMPDIR=/dev/shm cargo bench -p coravel-catalog --bench replication` puts their data on tmpfs.
//! Arrivals are open-loop, and latency counts from the scheduled time.

use coravel_catalog::{CatalogConfig, initialize_data_dir, run_catalog};
use coravel_pki::{Credentials, TestCluster};
use coravel_protocol::catalog::CatalogRequest;
use coravel_protocol::command::{
    Acknowledgement, AdminCommand, Command, Mutation, MutationOrder, ObjectName, Operation,
    Precondition, RequestId, StoredManifest,
};
use coravel_protocol::query::{GetPosition, IndexCursor, ListGroupChanges, LookupObject};
use coravel_protocol::status::{GroupProgress, NodeReport};
use coravel_protocol::ticket::TicketScope;
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_runtime::{Executors, Priority};
use coravel_service::ServiceContext;
use coravel_transport::Endpoint;
use coravel_types::DiskHealth;
use coravel_types::*;
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Child, Command as ProcessCommand};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, net::TcpListener};

type Addresses = BTreeMap<CatalogHostId, String>;

const HOSPITAL: HospitalId = HospitalId(1);
const GROUP_COUNT: u32 = 256;
const PHASE_DURATION: Duration = Duration::from_secs(3);
const REPLICA_THREAD_COUNT: usize = 4;

struct ReplicaProcess(Child);

impl Drop for ReplicaProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl ReplicaProcess {
    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn read_cpu_seconds(&self) -> f64 {
        let text = fs::read_to_string(format!("/proc/{}/stat", self.0.id())).unwrap();
        let fields = text.rsplit_once(") ").unwrap().1.split(' ');
        fields
            .skip(11)
            .take(2)
            .map(|ticks| ticks.parse::<f64>().unwrap() / 100.0)
            .sum()
    }
}

async fn run_replica(directory: &Path, addresses: Addresses) {
    let credentials = Credentials::load(&directory.join("credentials")).unwrap();
    let Identity::Catalog(host) = credentials.get_identity() else {
        unreachable!()
    };
    let executors = Executors::new(REPLICA_THREAD_COUNT, 1).unwrap();
    let config = CatalogConfig::new(directory.join("data"), addresses[&host].parse().unwrap());
    let context = ServiceContext::new(
        Endpoint::new(credentials, executors.clone()).unwrap(),
        addresses,
    );
    executors
        .spawn(Priority::Foreground, run_catalog(context, config))
        .await
        .unwrap()
        .unwrap();
}

fn start_replicas(pki: &TestCluster, directory: &Path) -> (Addresses, Vec<ReplicaProcess>) {
    let listeners = [(); 5].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap().to_string());
    let addresses: Addresses = (0..).map(CatalogHostId).zip(addresses).collect();
    let start_replica = |&host: &CatalogHostId| {
        let directory = directory.join(host.to_string());
        initialize_data_dir(&directory.join("data"), host, &addresses).unwrap();
        pki.issue_credentials(Identity::Catalog(host))
            .save(&directory.join("credentials"))
            .unwrap();
        let mut command = ProcessCommand::new(env::current_exe().unwrap());
        ReplicaProcess(
            command
                .arg("replica")
                .arg(directory)
                .args(addresses.values())
                .spawn()
                .unwrap(),
        )
    };
    let processes = addresses.keys().map(start_replica).collect();
    (addresses, processes)
}

fn get_node(slot: Slot, index: u32) -> NodeId {
    NodeId {
        operator: OperatorId(slot.to_index() as u32),
        index,
    }
}

async fn place_groups(
    pki: &TestCluster,
    create_client: &impl Fn(Identity) -> CatalogClient,
    nodes_per_operator: u32,
    group_count: u32,
) -> Vec<(NodeId, CatalogClient)> {
    let admin = create_client(Identity::Admin);
    let mut nodes = Vec::new();
    for slot in Slot::ALL {
        let operator = get_node(slot, 0).operator;
        let grant = Some(pki.sign_slot_grant(operator, slot));
        let enrolment = AdminCommand::EnrolOperator {
            operator,
            name: format!("op{operator}"),
            grant,
        };
        admin
            .run_command(Command::Administer(enrolment))
            .await
            .unwrap();
        let ids = (0..nodes_per_operator).map(|index| get_node(slot, index));
        nodes.extend(ids.map(|node| (node, create_client(Identity::Node(node)))));
    }
    let register_node = async |(node, client): &(NodeId, CatalogClient)| {
        let registration = NodeRegistration {
            address: "127.0.0.1:1".into(),
            host: format!("host{node}"),
            capacity_bytes: 1 << 40,
            disk_incarnation: DiskIncarnation(1),
            mount_point: None,
            unassigned_groups: None,
            certificate_chain: client.get_endpoint().get_credentials().get_chain(),
        };
        client
            .run_command(Command::RegisterNode(Box::new(registration)))
            .await
            .unwrap();
    };
    join_all(nodes.iter().map(register_node)).await;
    let placement = AdminCommand::PlaceGroups {
        group_count,
        allow_shared_hosts: false,
    };
    admin
        .run_command(Command::Administer(placement))
        .await
        .unwrap();
    nodes
}

/// Watches the map, and reports and lists its groups once per second, as an idle node does.
async fn simulate_node(node: NodeId, client: CatalogClient, map: Arc<ClusterMap>) {
    let host = CatalogHostId(node.index % 5);
    let address = &map.membership.catalog_addresses[&host];
    let watch =
        client
            .get_endpoint()
            .open_stream(Identity::Catalog(host), address, Default::default());
    let mut watch = watch.await.unwrap();
    watch
        .send_message(&CatalogRequest::WatchCluster {
            feature_levels: None,
            known_version: None,
            node_scope: None,
        })
        .await
        .unwrap();
    tokio::spawn(async move { while let Ok(Some(_)) = watch.receive_bytes().await {} });
    let owned = map
        .list_groups()
        .map(|(group, owners)| (group, owners[node.operator.0 as usize]));
    let owned: Vec<_> = owned
        .filter(|(_, assignment)| assignment.owner == node)
        .collect();
    let mut stream = client.open_report_stream().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1).mul_f32(rand::random())).await;
    let mut complete_through = CommitIndex(0);
    loop {
        let cursor = IndexCursor {
            complete_through,
            partial: None,
        };
        let cursors = owned.iter().map(|(group, _)| (*group, cursor)).collect();
        let query = ListGroupChanges {
            incarnation: map.version.incarnation,
            cursors,
            max_count: 1000,
        };
        let Ok(changes) = client.run_query(query).await else {
            return;
        };
        complete_through = changes.position.index;
        let groups = owned
            .iter()
            .map(|&(group, Assignment { epoch, .. })| GroupProgress {
                group,
                epoch,
                complete_through,
            });
        let report = NodeReport {
            map_version: map.version,
            disk_incarnation: DiskIncarnation(1),
            disk_health: DiskHealth::Healthy,
            used_bytes: 0,
            free_bytes: 1 << 40,
            groups: groups.collect(),
            repair: Default::default(),
            unrecoverable_segments: Vec::new(),
            unattempted_segments: Vec::new(),
            incomplete_groups: Vec::new(),
            boot_id: 0,
            offered_group_count: 0,
            offered_bytes: Vec::new(),
            moving_groups: Vec::new(),
            gaps: Some(Vec::new()),
            max_feature_level: Default::default(),
            seen_indexes: Vec::new(),
        };
        if stream.send_message(&report).await.is_err() {
            return;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn measure_nodes(
    admin: CatalogClient,
    nodes: Vec<(NodeId, CatalogClient)>,
    replicas: &[ReplicaProcess],
) {
    let version = admin.run_query(GetPosition {}).await.unwrap().map_version;
    let map = ClusterView::start(admin.clone())
        .wait_for_version(version)
        .await
        .unwrap();
    for (node, client) in nodes {
        tokio::spawn(simulate_node(node, client, map.clone()));
    }
    for _ in 0..4 {
        let cpu_before: Vec<_> = replicas
            .iter()
            .map(ReplicaProcess::read_cpu_seconds)
            .collect();
        tokio::time::sleep(PHASE_DURATION).await;
        let cpu = replicas
            .iter()
            .zip(cpu_before)
            .map(|(replica, before)| replica.read_cpu_seconds() - before);
        let cores: Vec<_> = cpu
            .map(|seconds| seconds / PHASE_DURATION.as_secs_f64())
            .collect();
        let start = Instant::now();
        let status = admin.get_status().await.unwrap();
        let up_count: u32 = status
            .operators
            .iter()
            .map(|operator| operator.up_node_count)
            .sum();
        let (leader, duration) = (status.catalog.leader, start.elapsed());
        println!(
            "{up_count} nodes up, leader {leader}, cores {cores:.2?}, status in {duration:.1?}"
        );
    }
}

struct Gateway {
    client: CatalogClient,
    lease: LeaseId,
    object_count: AtomicU32,
}

/// Spreads consecutive objects over the key space.
fn get_name(index: u32) -> ObjectName {
    ObjectName {
        bucket: "scans".into(),
        key: format!("studies/{:08x}/image.dcm", index.wrapping_mul(0x9e37_79b1)),
    }
}

impl Gateway {
    async fn run_operation(&self, sequence: u64, operation: Operation) {
        let scope = TicketScope::for_operation(&operation);
        let ticket = self.client.acquire_ticket(scope).await.unwrap();
        let request_id = RequestId {
            lease: self.lease,
            sequence,
        };
        let order = MutationOrder::Ticket(ticket.build_order(None));
        let mutation = Mutation::new(request_id, ticket.get_grant().position, operation, order);
        ticket.commit_mutation(&mutation).await.unwrap();
    }

    async fn put_object(&self) {
        let counter = self.object_count.fetch_add(1, Ordering::Relaxed);
        let group = GroupId((counter % GROUP_COUNT) as u16);
        let descriptor = SegmentDescriptor {
            id: SegmentId {
                group,
                shard: 0,
                hospital: HOSPITAL,
                lease: self.lease,
                counter,
            },
            geometry: Geometry::from_sizes(256 << 10, counter as usize, 200).unwrap(),
            digest_root: Digest(rand::random()),
        };
        let summary = ManifestSummary {
            version: VersionId(rand::random()),
            size: counter.into(),
            modified_unix_ms: 0,
            sealed_attributes: vec![7; 120].into(),
            date_offset_ms: None,
        };
        let acknowledge = |slot| Acknowledgement {
            node: get_node(slot, 0),
            disk_incarnation: DiskIncarnation(1),
        };
        let object = StoredManifest {
            manifest: Manifest {
                summary,
                segments: vec![ManifestSegment {
                    descriptor,
                    data_size: counter,
                }],
            },
            acknowledgements: vec![Slot::ALL.map(acknowledge).into()],
        };
        let put = Operation::PutObject {
            name: get_name(counter),
            object,
            sealed_tags: None,
            precondition: Precondition::None,
            lock: None,
        };
        self.run_operation(u64::from(counter) + 1, put).await;
    }

    async fn look_up_object(&self) {
        let object_count = self.object_count.load(Ordering::Relaxed);
        let index = (rand::random::<f64>().powi(4) * f64::from(object_count)) as u32;
        let response = self
            .client
            .run_query(LookupObject {
                name: get_name(index),
                cached_version: None,
                max_segment_count: None,
                version: None,
            })
            .await;
        assert_eq!(
            response.unwrap().manifest.unwrap().summary.size,
            u64::from(index)
        );
    }
}

async fn measure_phase(
    gateway: &Arc<Gateway>,
    replicas: &[ReplicaProcess],
    is_put: bool,
    rate: u32,
) {
    let cpu_before: Vec<_> = replicas
        .iter()
        .map(ReplicaProcess::read_cpu_seconds)
        .collect();
    let (gateway, runtime) = (gateway.clone(), tokio::runtime::Handle::current());
    let count = rate * PHASE_DURATION.as_secs() as u32;
    let start = Instant::now();
    // The runtime's timer has a resolution of one millisecond, so a thread schedules the arrivals.
    let schedule = move |index: u32| {
        let (gateway, scheduled_time) = (gateway.clone(), start + PHASE_DURATION * index / count);
        std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
        runtime.spawn(async move {
            if is_put {
                gateway.put_object().await
            } else {
                gateway.look_up_object().await
            }
            scheduled_time.elapsed()
        })
    };
    let requests: Vec<_> = tokio::task::spawn_blocking(move || (0..count).map(schedule).collect())
        .await
        .unwrap();
    let mut latencies = futures::future::try_join_all(requests).await.unwrap();
    let seconds = start.elapsed().as_secs_f64();
    latencies.sort();
    let cpu = replicas
        .iter()
        .zip(cpu_before)
        .map(|(replica, before)| replica.read_cpu_seconds() - before);
    let cpu: Vec<_> = cpu.collect();
    println!(
        "{:6} offered {rate:5}/s, served {:5.0}/s: p50 {:8.2?}, p99 {:8.2?}; busiest replica {:.2} cores, all {:.0} us of CPU per request",
        if is_put { "put" } else { "lookup" },
        f64::from(count) / seconds,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        cpu.iter().copied().fold(0.0, f64::max) / seconds,
        cpu.iter().sum::<f64>() * 1e6 / f64::from(count),
    );
}

async fn run_benchmark(has_many_nodes: bool) {
    let (pki, directory) = (TestCluster::new(), tempfile::tempdir().unwrap());
    let (addresses, replicas) = start_replicas(&pki, directory.path());
    let create_client = |identity| {
        let endpoint = Endpoint::new(
            pki.issue_credentials(identity),
            Executors::from_current_runtime(),
        );
        CatalogClient::new(endpoint.unwrap(), addresses.clone())
    };
    if has_many_nodes {
        let nodes = place_groups(&pki, &create_client, 166, 16_384).await;
        return measure_nodes(create_client(Identity::Admin), nodes, &replicas).await;
    }
    place_groups(&pki, &create_client, 1, GROUP_COUNT).await;
    let client = create_client(Identity::Gateway(GatewayId {
        hospital: HOSPITAL,
        index: 0,
    }));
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
    let gateway = Arc::new(Gateway {
        client,
        lease,
        object_count: AtomicU32::new(0),
    });
    gateway
        .run_operation(
            0,
            Operation::CreateBucket {
                bucket: "scans".into(),
                created_unix_ms: 0,
            },
        )
        .await;
    for (is_put, rates) in [
        (true, [200, 5_000, 10_000, 20_000]),
        (false, [200, 7_000, 20_000, 50_000]),
    ] {
        for rate in rates {
            measure_phase(&gateway, &replicas, is_put, rate).await;
        }
    }
    let admin = create_client(Identity::Admin);
    for signal in [
        Signal::STOP,
        Signal::STOP,
        Signal::STOP,
        Signal::KILL,
        Signal::KILL,
    ] {
        let leader = &replicas[admin.get_status().await.unwrap().catalog.leader.0 as usize];
        let start = Instant::now();
        leader.send_signal(signal);
        tokio::time::sleep(Duration::from_millis(1)).await;
        gateway.look_up_object().await;
        println!(
            "a lookup succeeded {:.0?} after the leader received {signal:?}",
            start.elapsed()
        );
        leader.send_signal(Signal::CONT);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    coravel_service::raise_open_file_limit().unwrap();
    match env::args().skip(1).collect::<Vec<_>>().as_slice() {
        [role, directory, addresses @ ..] if role == "replica" => {
            let addresses = (0..)
                .map(CatalogHostId)
                .zip(addresses.iter().cloned())
                .collect();
            run_replica(Path::new(directory), addresses).await;
        }
        arguments => run_benchmark(arguments.contains(&"nodes".into())).await,
    }
}
