//! `coravel bench load`: verified requests to one bucket of a running S3 endpoint.

use super::content::ContentGenerator;
use super::load::{RequestKind, Workload};
use super::parse_rate;
use crate::terminal::print_line;
use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use coravel_s3_client::{S3Client, S3Config};
use futures::future::try_join_all;
use std::num::{NonZeroU16, NonZeroU64};
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum LoadMode {
    /// Create the bucket, and write each object once
    Preload,
    /// Read each object once
    Verify,
    /// Read objects with Zipf popularity, until standard input ends
    Read,
    /// Write objects from index --object-count on, until standard input ends
    Write,
}

#[derive(Args)]
pub struct LoadArguments {
    #[arg(value_enum)]
    mode: LoadMode,
    /// Such as http://127.0.0.1:9000
    #[arg(long, value_name = "URL")]
    endpoint: String,
    #[arg(long, value_name = "NAME")]
    bucket: String,
    #[arg(long, env = "AWS_ACCESS_KEY_ID")]
    access_key: String,
    #[arg(long, env = "AWS_SECRET_ACCESS_KEY", hide_env_values = true)]
    secret_key: String,
    /// The only trusted root for HTTPS
    #[arg(long, value_name = "FILE", env = "AWS_CA_BUNDLE")]
    ca_file: Option<PathBuf>,
    #[arg(long, value_name = "BYTES", default_value = "60MB", value_parser = coravel_admin::parse_size)]
    object_size: u64,
    /// The bucket has the objects with indexes below this
    #[arg(long, value_name = "N")]
    object_count: NonZeroU64,
    /// Preload or verify only the objects from this index on
    #[arg(long, value_name = "N", default_value = "0")]
    first_index: u64,
    /// Requests in flight while preloading or verifying
    #[arg(long, value_name = "N", default_value = "4")]
    concurrency: NonZeroU16,
    /// Poisson arrivals while reading or writing
    #[arg(long, value_name = "PER_SECOND", default_value = "1", value_parser = parse_rate)]
    rate: f64,
    /// Determines the objects' content, together with their indexes
    #[arg(long, value_name = "N", default_value = "1")]
    seed: u64,
}

impl LoadArguments {
    pub async fn run_command(self) -> Result<()> {
        let config = S3Config {
            endpoint: self.endpoint.clone(),
            access_key: self.access_key.clone(),
            secret_key: self.secret_key.clone(),
            region: "us-east-1".to_owned(),
            ca_file: self.ca_file.clone(),
        };
        let client = S3Client::new(&config, &self.bucket)?;
        if self.mode == LoadMode::Preload && self.first_index == 0 {
            // The bucket may exist. Any other cause fails the writes too.
            drop(client.create_bucket().await);
        }
        let content = ContentGenerator::new(self.seed, self.object_size);
        let workload = Workload::new(vec![client], content, self.object_count.get());
        let kind = match self.mode {
            LoadMode::Preload | LoadMode::Write => RequestKind::Write,
            LoadMode::Verify | LoadMode::Read => RequestKind::Read,
        };
        let (started_at, start_time) = (Instant::now(), SystemTime::now());
        let samples = if matches!(self.mode, LoadMode::Read | LoadMode::Write) {
            let (stop, seed) = (cancel_at_end_of_input(), rand::random());
            workload
                .run_open_loop(kind, self.rate, seed, started_at, stop)
                .await?
        } else {
            let concurrency = self.concurrency.get();
            let run_worker = async |worker_index: u64| {
                let mut samples = Vec::new();
                let indexes =
                    self.first_index.saturating_add(worker_index)..self.object_count.get();
                for index in indexes.step_by(concurrency.into()) {
                    let request = workload
                        .clone()
                        .measure_request(kind, index, Instant::now());
                    samples.push(tokio::spawn(request).await?);
                }
                anyhow::Ok(samples)
            };
            try_join_all((0..concurrency.into()).map(run_worker))
                .await?
                .concat()
        };
        let mut failure_durations = Vec::new();
        for sample in samples {
            let time =
                (start_time + (sample.scheduled_at - started_at)).duration_since(UNIX_EPOCH)?;
            let (index, latency_ms) = (sample.object_index, sample.latency_ms);
            print_line(format_args!(
                "{:.3},{index},{latency_ms:.1}",
                time.as_secs_f64()
            ))?;
            failure_durations.extend(latency_ms.is_infinite().then_some(sample.duration));
        }
        failure_durations.sort();
        let error_count = failure_durations.len();
        let get_percentile_ms = |percent: usize| {
            failure_durations[(error_count * percent).div_ceil(100) - 1].as_millis()
        };
        ensure!(
            error_count == 0,
            "{error_count} requests failed, after p50_ms={} p99_ms={}",
            get_percentile_ms(50),
            get_percentile_ms(99)
        );
        Ok(())
    }
}

fn cancel_at_end_of_input() -> CancellationToken {
    let stop = CancellationToken::new();
    let guard = stop.clone().drop_guard();
    // The runtime would wait for a blocking task at its shutdown.
    std::thread::spawn(move || {
        drop(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()));
        drop(guard);
    });
    stop
}
