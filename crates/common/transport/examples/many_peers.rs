//! Counts the connections and the memory of 996 endpoints, which all run in this process.

use anyhow::{Result, ensure};
use coravel_pki::TestCluster;
use coravel_runtime::Executors;
use coravel_transport::{BULK_WINDOW, Endpoint, Stream, StreamOptions};
use coravel_types::{Identity, NodeId, OperatorId, WorkClass};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::net::TcpListener;
use std::time::Instant;

const NODE_COUNT: u32 = 996;
const TARGET_COUNT: usize = 166;
const REPAIR_COUNT: usize = 20_000;
/// Both ends of every connection must fit an open-file limit of 20,000.
const HELPERS_PER_TARGET: usize = 40;
static MESSAGE: [u8; 256 << 10] = [1; 256 << 10];

struct Node {
    endpoint: Endpoint,
    address: String,
}

/// Answers each count with that many messages.
async fn serve_stream(mut stream: Stream) -> Result<()> {
    loop {
        for _ in 0..stream.receive_message::<u32>().await? {
            stream.send_bytes(&MESSAGE).await?;
        }
    }
}

fn start_node(cluster: &TestCluster, executors: &Executors, index: u32) -> Result<Node> {
    let identity = Identity::Node(NodeId {
        operator: OperatorId(index % 6),
        index,
    });
    let endpoint = Endpoint::new(cluster.issue_credentials(identity), executors.clone())?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (address, server) = (listener.local_addr()?.to_string(), endpoint.clone());
    let handler = |stream| async { drop(serve_stream(stream).await) };
    tokio::spawn(async move { server.serve_streams(listener, handler).await });
    Ok(Node { endpoint, address })
}

async fn fetch_messages(
    client: &Endpoint,
    node: &Node,
    class: WorkClass,
    count: u32,
) -> Result<Stream> {
    let options = StreamOptions {
        class,
        is_bulk: true,
        receive_window: BULK_WINDOW,
        ..StreamOptions::default()
    };
    let mut stream = client
        .open_stream(node.endpoint.get_identity(), &node.address, options)
        .await?;
    stream.send_message(&count).await?;
    for _ in 0..count {
        let message = stream.receive_bytes().await?;
        ensure!(
            message.is_some_and(|bytes| bytes[..] == MESSAGE),
            "wrong message"
        );
    }
    Ok(stream)
}

fn print_usage(phase: &str, endpoints: &[&Endpoint]) -> Result<()> {
    let process = procfs::process::Process::myself()?;
    let counts = endpoints
        .iter()
        .map(|endpoint| endpoint.get_connection_count());
    println!(
        "{phase}: at most {} connections per endpoint; {} descriptors and {} MiB in the process",
        counts.max().unwrap_or(0),
        process.fd_count()?,
        process.status()?.vmrss.unwrap_or(0) >> 10,
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (cluster, executors) = (TestCluster::new(), Executors::new(4, 4)?);
    let nodes = (0..NODE_COUNT).map(|index| start_node(&cluster, &executors, index));
    let nodes = nodes.collect::<Result<Vec<_>>>()?;
    let gateway = Endpoint::new(
        cluster.issue_credentials(Identity::Admin),
        executors.clone(),
    )?;
    print_usage("idle", &[&gateway])?;
    for phase in ["first read", "second read"] {
        let mut latencies = Vec::new();
        for sources in nodes.chunks(4) {
            let start = Instant::now();
            try_join_all(
                sources
                    .iter()
                    .map(|node| fetch_messages(&gateway, node, WorkClass::Read, 1)),
            )
            .await?;
            latencies.push(start.elapsed());
        }
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        print_usage(
            &format!("{phase}, p50 {p50:.1?}, p99 {p99:.1?}"),
            &[&gateway],
        )?;
    }
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..20 {
        let sources = (0..100).filter_map(|_| nodes.choose(&mut random));
        try_join_all(sources.map(|node| fetch_messages(&gateway, node, WorkClass::Read, 12)))
            .await?;
    }
    print_usage("2,000 projections, 100 at a time", &[&gateway])?;
    let (targets, helpers) = nodes.split_at(TARGET_COUNT);
    let mut streams = Vec::new();
    while streams.len() < REPAIR_COUNT {
        let pairs = targets.iter().enumerate().map(|(index, target)| {
            let offset = random.random_range(0..HELPERS_PER_TARGET);
            (
                target,
                &helpers[(index * HELPERS_PER_TARGET + offset) % helpers.len()],
            )
        });
        let repairs = pairs
            .map(|(target, helper)| fetch_messages(&target.endpoint, helper, WorkClass::Repair, 1));
        streams.extend(try_join_all(repairs).await?);
    }
    let endpoints = Vec::from_iter(nodes.iter().map(|node| &node.endpoint));
    print_usage(
        &format!("{} open repair streams", streams.len()),
        &endpoints,
    )
}
