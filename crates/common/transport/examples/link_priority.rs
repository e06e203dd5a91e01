//! Measures reads beside saturating streams of another class, on a link that the caller shapes.
//!
//! Both ends run in this process. Start it in a network namespace, for example after
//! `tc qdisc add dev lo root tbf rate 1gbit burst 64k latency 50ms`.

use anyhow::{Result, ensure};
use clap::Parser;
use coravel_pki::TestCluster;
use coravel_runtime::Executors;
use coravel_transport::{BULK_WINDOW, Endpoint, Stream, StreamOptions};
use coravel_types::{Identity, NodeId, OperatorId, WorkClass};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const MESSAGE_SIZE: usize = 256 << 10;
/// About one projection.
const READ_MESSAGE_COUNT: u32 = 12;
const LOAD_MESSAGE_COUNT: u32 = 64;
static MESSAGE: [u8; MESSAGE_SIZE] = [1; MESSAGE_SIZE];

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "127.0.0.1")]
    listen_ip: IpAddr,
    /// The address by which the client reaches `listen_ip`.
    #[arg(long, default_value = "127.0.0.1")]
    dial_ip: IpAddr,
    /// The number of saturating streams.
    #[arg(long, default_value_t = 8)]
    load_count: usize,
    /// Makes the saturating streams uploads instead of repairs.
    #[arg(long)]
    uploads: bool,
    /// Sends the load from a second server, so that only the path is shared.
    #[arg(long)]
    separate_servers: bool,
    /// Reads per second.
    #[arg(long, default_value_t = 10)]
    read_rate: u32,
    #[arg(long, default_value_t = 6)]
    seconds: u32,
}

#[derive(Clone)]
struct Route {
    client: Endpoint,
    server: Identity,
    address: String,
    received_size: Arc<AtomicU64>,
}

fn create_endpoint(cluster: &TestCluster, identity: Identity) -> Result<Endpoint> {
    Ok(Endpoint::new(
        cluster.issue_credentials(identity),
        Executors::new(2, 2)?,
    )?)
}

async fn send_messages(mut stream: Stream) -> Result<()> {
    let (class, message_count): (WorkClass, u32) = stream.receive_message().await?;
    stream.set_class(class);
    for _ in 0..message_count {
        stream.send_bytes(&MESSAGE).await?;
    }
    Ok(())
}

impl Route {
    fn start(
        cluster: &TestCluster,
        client: &Endpoint,
        index: u32,
        arguments: &Arguments,
    ) -> Result<Self> {
        let server = Identity::Node(NodeId {
            operator: OperatorId(0),
            index,
        });
        let endpoint = create_endpoint(cluster, server)?;
        let listener = TcpListener::bind((arguments.listen_ip, 0))?;
        let address = SocketAddr::new(arguments.dial_ip, listener.local_addr()?.port());
        let handler = |stream| async { drop(send_messages(stream).await) };
        tokio::spawn(async move { endpoint.serve_streams(listener, handler).await });
        Ok(Self {
            client: client.clone(),
            server,
            address: address.to_string(),
            received_size: Arc::default(),
        })
    }

    async fn fetch_messages(&self, class: WorkClass, message_count: u32) -> Result<()> {
        let options = StreamOptions {
            class,
            is_bulk: true,
            receive_window: BULK_WINDOW,
            ..StreamOptions::default()
        };
        let mut stream = self
            .client
            .open_stream(self.server, &self.address, options)
            .await?;
        stream.send_message(&(class, message_count)).await?;
        for _ in 0..message_count {
            let message = stream.receive_bytes().await?;
            ensure!(
                message.is_some_and(|bytes| bytes[..] == MESSAGE),
                "wrong message"
            );
            if class != WorkClass::Read {
                self.received_size.fetch_add(MESSAGE_SIZE as u64, Relaxed);
            }
        }
        Ok(())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let (arguments, cluster) = (Arguments::parse(), TestCluster::new());
    let client = create_endpoint(&cluster, Identity::Admin)?;
    let read_route = Route::start(&cluster, &client, 0, &arguments)?;
    let load_route = if arguments.separate_servers {
        Route::start(&cluster, &client, 1, &arguments)?
    } else {
        read_route.clone()
    };
    let load_class = if arguments.uploads {
        WorkClass::Upload
    } else {
        WorkClass::Repair
    };
    for _ in 0..3 {
        read_route
            .fetch_messages(WorkClass::Read, READ_MESSAGE_COUNT)
            .await?;
    }
    for route in vec![load_route.clone(); arguments.load_count] {
        tokio::spawn(async move {
            while route
                .fetch_messages(load_class, LOAD_MESSAGE_COUNT)
                .await
                .inspect_err(|error| eprintln!("{error}"))
                .is_ok()
            {}
        });
    }
    let start = Instant::now();
    let read_count = arguments.read_rate * arguments.seconds;
    let reads = (0..read_count).map(|index| {
        let scheduled_at = start + Duration::from_secs(index.into()) / arguments.read_rate;
        let route = read_route.clone();
        tokio::spawn(async move {
            sleep_until(scheduled_at).await;
            route
                .fetch_messages(WorkClass::Read, READ_MESSAGE_COUNT)
                .await?;
            anyhow::Ok((scheduled_at.elapsed(), route.client.get_queueing_delay()))
        })
    });
    let reads = Vec::from_iter(reads);
    print!("{load_class:?} MB/s by second:");
    for second in 1..=arguments.seconds {
        sleep_until(start + Duration::from_secs(second.into())).await;
        print!(" {}", load_route.received_size.swap(0, Relaxed) / 1_000_000);
    }
    let results = futures::future::try_join_all(reads).await?;
    let (latencies, delays): (Vec<_>, Vec<_>) = results.into_iter().collect::<Result<_>>()?;
    for (name, mut values) in [("read", latencies), ("queueing delay", delays)] {
        values.sort();
        if let Some(max) = values.last() {
            let [p50, p90] = [50, 90].map(|percent| values[values.len() * percent / 100]);
            print!("; {name} p50 {p50:.0?}, p90 {p90:.0?}, max {max:.0?}");
        }
    }
    println!();
    std::process::exit(0)
}
