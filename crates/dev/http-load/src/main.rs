//! The load generator of `tests/s3/measure_admission.py` and `measure_overload.py`.

mod exchange;

use anyhow::Result;
use clap::Parser;
use exchange::{HttpClient, Response};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::io::{BufWriter, Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const CLIENT_START_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Below the gateway's default limit. The wait for a connection counts as latency.
const MAX_CONNECTION_COUNT: usize = 6000;
const FAILED_STATUS: u16 = 0;
const UNFINISHED_STATUS: u16 = 1;

/// Prints one line per request: its scheduled time and its end in seconds, its status and any error.
/// Status 0 is a timeout or a failed connection, and 1 a closed-loop request that the end cut off.
#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    address: SocketAddr,
    /// Has one presigned path and query per line, which the requests use in turn
    #[arg(long)]
    targets_file: PathBuf,
    #[arg(long)]
    content_file: PathBuf,
    #[arg(long)]
    upload: bool,
    /// Sends an upload's body with its header, without `Expect: 100-continue`
    #[arg(long)]
    no_expect: bool,
    /// Of an open-loop request
    #[arg(long, default_value_t = 20)]
    timeout_seconds: u64,
    /// Of the arrival times
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The duration of each phase
    #[arg(long, required = true, value_delimiter = ',')]
    seconds: Vec<f64>,
    /// Poisson arrivals per second in each phase
    #[arg(long, value_delimiter = ',')]
    rates: Vec<f64>,
    /// Closed-loop clients during all phases
    #[arg(long, default_value_t = 0)]
    client_count: u32,
    /// Limits the speed of each body
    #[arg(long)]
    bytes_per_second: Option<f64>,
}

struct Load {
    client: HttpClient,
    targets: Vec<String>,
    request_count: AtomicUsize,
    connection_permits: Semaphore,
}

type Outcome = (Instant, Instant, Response);

impl Load {
    /// Returns `None` at `deadline`.
    async fn send_request(&self, deadline: Instant) -> Option<Response> {
        let index = self.request_count.fetch_add(1, Relaxed);
        let request = async {
            let _permit = self.connection_permits.acquire().await;
            self.client
                .send_request(&self.targets[index % self.targets.len()])
                .await
        };
        let result = timeout_at(deadline, request).await.ok()?;
        Some(result.unwrap_or_else(|error| Response {
            status: FAILED_STATUS,
            error: error.to_string(),
        }))
    }

    async fn run_client(self: Arc<Self>, index: u32, ends_at: Instant) -> Vec<Outcome> {
        sleep(CLIENT_START_INTERVAL * index).await;
        let mut outcomes = Vec::new();
        while Instant::now() < ends_at {
            let started_at = Instant::now();
            let response = self.send_request(ends_at).await;
            let has_failed = response.as_ref().is_some_and(|it| it.status != 200);
            let response = response.unwrap_or(Response::from_status(UNFINISHED_STATUS));
            outcomes.push((started_at, Instant::now(), response));
            if has_failed {
                sleep(RETRY_DELAY).await;
            }
        }
        outcomes
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let targets = std::fs::read_to_string(&arguments.targets_file)?;
    let load = Arc::new(Load {
        targets: targets.lines().map(str::to_owned).collect(),
        request_count: AtomicUsize::new(0),
        connection_permits: Semaphore::new(MAX_CONNECTION_COUNT),
        client: HttpClient {
            address: arguments.address,
            is_upload: arguments.upload,
            expects_continue: !arguments.no_expect,
            content: std::fs::read(&arguments.content_file)?,
            bytes_per_second: arguments.bytes_per_second,
            idle_connections: Default::default(),
        },
    });
    let (started_at, mut tasks) = (Instant::now(), JoinSet::new());
    let ends_at = started_at + Duration::from_secs_f64(arguments.seconds.iter().sum());
    for index in 0..arguments.client_count {
        tasks.spawn(load.clone().run_client(index, ends_at));
    }
    let (mut random, mut phase_start) = (StdRng::seed_from_u64(arguments.seed), 0.0);
    for (seconds, rate) in arguments.seconds.iter().zip(&arguments.rates) {
        let mut offset = 0.0;
        loop {
            offset -= (1.0 - random.random::<f64>()).ln() / rate;
            if offset >= *seconds {
                break;
            }
            let scheduled_at = started_at + Duration::from_secs_f64(phase_start + offset);
            if scheduled_at > Instant::now() {
                sleep_until(scheduled_at).await;
            }
            let load = load.clone();
            let deadline = scheduled_at + Duration::from_secs(arguments.timeout_seconds);
            tasks.spawn(async move {
                let response = load.send_request(deadline).await;
                let response = response.unwrap_or(Response::from_status(FAILED_STATUS));
                vec![(scheduled_at, Instant::now(), response)]
            });
        }
        phase_start += seconds;
    }
    let outcomes = tasks.join_all().await;
    let mut output = BufWriter::new(stdout().lock());
    for (scheduled_at, ended_at, Response { status, error }) in outcomes.into_iter().flatten() {
        let [start, end] = [scheduled_at, ended_at].map(|time| (time - started_at).as_secs_f64());
        writeln!(output, "{start:.5} {end:.5} {status} {error}")?;
    }
    Ok(output.flush()?)
}
