//! Measures the CPU cost of streams between separate processes on loopback.
//!
//! `cargo run --release -p coravel-transport --example link_benchmark -- chain`

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use coravel_pki::{Credentials, TestCluster};
use coravel_runtime::{Executors, Priority};
use coravel_transport::{Endpoint, Stream, StreamOptions};
use coravel_types::{Identity, NodeId, OperatorId};
use minicbor::{Decode, Encode};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

const SERVER_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Topology {
    /// One server.
    Pair,
    /// Four servers; each XORs its own data into its predecessor's, as a repair does.
    Chain,
    /// Four servers read in step, as a GET does.
    FanIn,
}

#[derive(Clone, Debug, Parser)]
struct Arguments {
    topology: Topology,
    #[arg(long, default_value_t = 4)]
    thread_count: usize,
    /// Concurrent transfers.
    #[arg(long, default_value_t = 8)]
    concurrency: usize,
    #[arg(long, default_value_t = 256 << 10)]
    message_size: usize,
    /// Messages per stream.
    #[arg(long, default_value_t = 16)]
    message_count: usize,
    #[arg(long, default_value_t = 1 << 20)]
    window: u32,
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// Runs as a server with the credentials in this directory, until standard input closes.
    #[arg(long, hide = true)]
    credentials_directory: Option<PathBuf>,
}

#[derive(Clone, Encode, Decode)]
struct Server {
    #[n(0)]
    identity: Identity,
    #[n(1)]
    address: String,
}

#[derive(Encode, Decode)]
#[cbor(flat)]
enum Request {
    #[n(0)]
    GetCpuTime,
    #[n(1)]
    Transfer {
        #[n(0)]
        upstream_servers: Vec<Server>,
    },
}

struct Benchmark {
    endpoint: Endpoint,
    arguments: Arguments,
    message: Vec<u8>,
}

fn get_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl Benchmark {
    fn new(credentials: Credentials, arguments: Arguments) -> Result<Arc<Self>> {
        let executors = Executors::new(arguments.thread_count, 1)?;
        Ok(Arc::new(Self {
            endpoint: Endpoint::new(credentials, executors)?,
            message: vec![1; arguments.message_size],
            arguments,
        }))
    }

    async fn send_request(&self, server: &Server, request: Request) -> Result<Stream> {
        let options = StreamOptions {
            is_bulk: self.arguments.message_size * self.arguments.message_count >= 256 << 10,
            receive_window: self.arguments.window,
            ..StreamOptions::default()
        };
        let mut stream = self
            .endpoint
            .open_stream(server.identity, &server.address, options)
            .await?;
        stream.send_message(&request).await?;
        Ok(stream)
    }

    async fn open_chain(&self, servers: &[Server]) -> Result<Stream> {
        let upstream_servers = servers[1..].to_vec();
        self.send_request(&servers[0], Request::Transfer { upstream_servers })
            .await
    }

    async fn handle_stream(&self, mut stream: Stream) -> Result<()> {
        let Request::Transfer { upstream_servers } = stream.receive_message().await? else {
            return Ok(stream.send_message(&get_cpu_seconds()).await?);
        };
        if upstream_servers.is_empty() {
            for _ in 0..self.arguments.message_count {
                stream.send_bytes(&self.message).await?;
            }
            return Ok(());
        }
        let mut upstream = self.open_chain(&upstream_servers).await?;
        while let Some(mut sum) = upstream.receive_bytes().await? {
            sum.iter_mut()
                .zip(&self.message)
                .for_each(|(byte, own_byte)| *byte ^= own_byte);
            stream.send_bytes(&sum).await?;
        }
        Ok(())
    }

    /// Reads one stream from each chain, and checks every byte.
    async fn run_transfer(&self, servers: &[Server]) -> Result<()> {
        let is_chain = self.arguments.topology == Topology::Chain;
        let chain_length = if is_chain { servers.len() } else { 1 };
        let expected = (chain_length % 2) as u8;
        let mut streams = Vec::new();
        for chain in servers.chunks(chain_length) {
            streams.push(self.open_chain(chain).await?);
        }
        for _ in 0..self.arguments.message_count {
            for stream in &mut streams {
                let message = stream
                    .receive_bytes()
                    .await?
                    .context("the stream ended early")?;
                let wrong_bits = message
                    .iter()
                    .fold(0, |bits, byte| bits | (byte ^ expected));
                ensure!(
                    wrong_bits == 0 && message.len() == self.message.len(),
                    "wrong message"
                );
            }
        }
        Ok(())
    }

    /// Returns the sorted duration of each transfer.
    async fn run_load(
        self: &Arc<Self>,
        servers: &[Server],
        duration: Duration,
    ) -> Result<Vec<Duration>> {
        let deadline = Instant::now() + duration;
        let tasks = (0..self.arguments.concurrency).map(|_| {
            let (benchmark, servers) = (self.clone(), servers.to_vec());
            self.endpoint
                .get_executors()
                .spawn(Priority::Foreground, async move {
                    let mut latencies = Vec::new();
                    while Instant::now() < deadline {
                        let started_at = Instant::now();
                        benchmark.run_transfer(&servers).await?;
                        latencies.push(started_at.elapsed());
                    }
                    anyhow::Ok(latencies)
                })
        });
        let results = futures::future::try_join_all(tasks).await?;
        let mut latencies = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
        latencies.sort();
        Ok(latencies)
    }

    async fn sum_cpu_seconds(&self, servers: &[Server]) -> Result<f64> {
        let mut seconds = get_cpu_seconds();
        for server in servers {
            let mut stream = self.send_request(server, Request::GetCpuTime).await?;
            seconds += stream.receive_message::<f64>().await?;
        }
        Ok(seconds)
    }

    async fn measure(self: &Arc<Self>, servers: &[Server]) -> Result<()> {
        let duration = Duration::from_secs_f64(self.arguments.seconds);
        self.run_load(servers, duration / 4).await?;
        let (initial_cpu_seconds, started_at) =
            (self.sum_cpu_seconds(servers).await?, Instant::now());
        let latencies = self.run_load(servers, duration).await?;
        let seconds = started_at.elapsed().as_secs_f64();
        let cpu_seconds = self.sum_cpu_seconds(servers).await? - initial_cpu_seconds;
        let stream_count = (latencies.len() * servers.len()) as f64;
        let gigabytes =
            stream_count * (self.arguments.message_count * self.message.len()) as f64 / 1e9;
        println!(
            "{:.3} CPU-s per GB and link, {:.1} CPU-us per stream, {:.2} GB/s on all links, p50 {:.2?}, p99 {:.2?}",
            cpu_seconds / gigabytes,
            cpu_seconds / stream_count * 1e6,
            gigabytes / seconds,
            latencies[latencies.len() / 2],
            latencies[latencies.len() * 99 / 100],
        );
        Ok(())
    }
}

async fn run_server(directory: &Path, arguments: Arguments) -> Result<()> {
    let benchmark = Benchmark::new(Credentials::load(directory)?, arguments)?;
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    println!("{}", listener.local_addr()?);
    let endpoint = benchmark.endpoint.clone();
    let serving = endpoint.serve_streams(listener, move |stream| {
        let benchmark = benchmark.clone();
        async move {
            if let Err(error) = benchmark.handle_stream(stream).await {
                eprintln!("{error}");
            }
        }
    });
    let input_end = tokio::task::spawn_blocking(|| std::io::stdin().lines().count());
    tokio::select! {
        result = serving => Ok(result?),
        _ = input_end => Ok(()),
    }
}

fn start_server(credentials: &Credentials) -> Result<(Child, Server)> {
    let directory = tempfile::tempdir()?;
    credentials.save(directory.path())?;
    let mut child = Command::new(std::env::current_exe()?)
        .args(std::env::args().skip(1))
        .arg("--credentials-directory")
        .arg(directory.path())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("no standard output")?).lines();
    let address = lines.next().context("the server exited")??;
    let identity = credentials.get_identity();
    Ok((child, Server { identity, address }))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(directory) = &arguments.credentials_directory {
        return run_server(directory, arguments.clone()).await;
    }
    let cluster = TestCluster::new();
    let server_count = if arguments.topology == Topology::Pair {
        1
    } else {
        SERVER_COUNT
    };
    let operator = OperatorId(0);
    let (_children, servers): (Vec<_>, Vec<_>) = (0..server_count)
        .map(|index| {
            start_server(&cluster.issue_credentials(Identity::Node(NodeId { operator, index })))
        })
        .collect::<Result<_>>()?;
    let benchmark = Benchmark::new(cluster.issue_credentials(Identity::Admin), arguments)?;
    benchmark.measure(&servers).await
}
