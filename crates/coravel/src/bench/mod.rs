//! `coravel bench rebuild`: the rate of a private rebuild, and read latency during it.

mod content;
mod endpoint;
mod load;
mod report;

use crate::commands::dev::build_cluster_options;
use crate::server::run_until_interrupted;
use crate::terminal::{format_bytes, print_line};
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use content::ContentGenerator;
use coravel_admin::{OutputFile, OutputKind};
use coravel_devcluster::{ClusterOptions, ConfigOverride, DevCluster, Role};
use coravel_types::{ROW_COUNT, SLOT_COUNT};
use load::{RequestKind, RequestSample, Workload};
use report::{RoundMeasurement, format_timeline, summarize_rounds};
use std::env;
use std::num::NonZeroU16;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

/// The load runs this long before each loss.
const WARMUP_DURATION: Duration = Duration::from_secs(1);
const REBUILD_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_RATE_PER_SECOND: f64 = 1e6;

#[derive(Subcommand)]
pub enum BenchCommand {
    /// Destroy and rebuild operators under open-loop load. The last line is a JSON summary
    Rebuild(RebuildArguments),
    /// Send verified requests to an S3 endpoint. Prints each one's time, object index and latency in ms
    Load(endpoint::LoadArguments),
}

#[derive(Args)]
pub struct RebuildArguments {
    /// Create the temporary cluster under this directory [default: the system's]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Bytes to preload, such as 24000000000 or 24GB; the cluster stores 1.5 times as much
    #[arg(long, value_name = "BYTES", default_value = "3GB", value_parser = coravel_admin::parse_size)]
    data_size: u64,
    #[arg(long, value_name = "BYTES", default_value = "60MB", value_parser = coravel_admin::parse_size)]
    object_size: u64,
    #[arg(long, value_name = "N", default_value = "2")]
    nodes_per_operator: NonZeroU16,
    #[arg(long, value_name = "N", default_value = "2")]
    gateways: NonZeroU16,
    /// Reads of whole preloaded objects, with Zipf popularity
    #[arg(long, value_name = "PER_SECOND", default_value = "5", value_parser = parse_rate)]
    read_rate: f64,
    /// Uploads of new objects
    #[arg(long, value_name = "PER_SECOND", default_value = "1", value_parser = parse_rate)]
    write_rate: f64,
    /// Each round destroys the operator of another slot
    #[arg(long, value_name = "N", default_value = "3")]
    rounds: NonZeroU16,
    #[arg(long, value_name = "N", default_value = "1")]
    seed: u64,
    /// Write the rebuild rate and read latency of every 100 ms as CSV
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// Override a configuration key, as in `dev up`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<ConfigOverride>,
}

fn parse_rate(text: &str) -> Result<f64> {
    let rate: f64 = text.parse()?;
    let is_valid = rate == 0.0 || (1.0 / MAX_RATE_PER_SECOND..=MAX_RATE_PER_SECOND).contains(&rate);
    ensure!(is_valid, "expected 0, or a rate from 1e-6 to 1e6");
    Ok(rate)
}

impl BenchCommand {
    pub async fn run_command(self) -> Result<()> {
        let arguments = match self {
            Self::Rebuild(arguments) => arguments,
            Self::Load(arguments) => return arguments.run_command().await,
        };
        run_until_interrupted(async {
            RebuildBenchmark::start(arguments).await?.run_rounds().await
        })
        .await
    }
}

struct RebuildBenchmark {
    arguments: RebuildArguments,
    timeline: Option<OutputFile>,
    cluster: DevCluster,
    workload: Arc<Workload>,
    /// The name of each slot's current operator.
    operators: [String; SLOT_COUNT],
    stored_indexes: Vec<u64>,
}

impl RebuildBenchmark {
    async fn start(arguments: RebuildArguments) -> Result<Self> {
        let (data_size, object_size) = (arguments.data_size, arguments.object_size);
        ensure!(
            (1..=data_size).contains(&object_size),
            "--object-size must be from 1 to --data-size {data_size}, got {object_size}"
        );
        let check_path = |path| OutputFile::check_path(path, OutputKind::Report("round,"));
        let timeline = arguments.timeline.as_deref().map(check_path).transpose()?;
        let options = ClusterOptions {
            nodes_per_operator: Some(arguments.nodes_per_operator),
            gateway_count: Some(arguments.gateways),
            overrides: arguments.overrides.clone(),
            ..build_cluster_options()?
        };
        let parent = arguments.dir.clone().unwrap_or_else(env::temp_dir);
        let cluster = DevCluster::start_temporary(&parent, &options).await?;
        let clients = cluster.create_s3_clients("bench")?;
        clients[0].create_bucket().await?;
        let object_count = data_size / object_size;
        let content = ContentGenerator::new(arguments.seed, object_size);
        let workload = Workload::new(clients, content, object_count);
        print_line(format_args!(
            "Preloading {object_count} objects of {} in {}",
            format_bytes(object_size),
            cluster.get_directory().display(),
        ))?;
        workload
            .run_closed_loop(RequestKind::Write, 0..object_count)
            .await?;
        let error_count = workload.get_error_count();
        ensure!(
            error_count == 0,
            "{error_count} uploads of the preload failed"
        );
        Ok(Self {
            arguments,
            timeline,
            cluster,
            workload,
            operators: std::array::from_fn(|slot| format!("op{slot}")),
            stored_indexes: (0..object_count).collect(),
        })
    }

    async fn run_rounds(mut self) -> Result<()> {
        let mut rounds = Vec::new();
        for index in 0..usize::from(self.arguments.rounds.get()) {
            rounds.push(self.run_round(index).await?);
            let summary = summarize_rounds(&rounds[index..], 0);
            print_line(format_args!(
                "Round {}: {} in {:.2} s, {}/s; {} reads, p99 {:.0} ms",
                index + 1,
                format_bytes(summary.restored_bytes),
                summary.rebuild_seconds,
                format_bytes(summary.restored_bytes_per_second as u64),
                summary.read_count,
                summary.read_p99_ms.unwrap_or(0.0),
            ))?;
        }
        self.verify_objects(rounds.len() - 1).await?;
        let error_count = self.workload.get_error_count();
        let timeline_result = self.timeline.as_ref().map_or(Ok(()), |output| {
            Ok(output.write_content(format_timeline(&rounds))?)
        });
        print_line(serde_json::to_string(&summarize_rounds(
            &rounds,
            error_count,
        ))?)?;
        ensure!(error_count == 0, "{error_count} requests failed");
        timeline_result
    }

    async fn run_round(&mut self, index: usize) -> Result<RoundMeasurement> {
        let new_name = format!("replacement{index}");
        self.cluster.add_operator(&new_name, None).await?;
        self.cluster.wait_for_redundancy(REBUILD_TIMEOUT).await?;
        let old_name = std::mem::replace(&mut self.operators[choose_slot(index)], new_name.clone());
        let old_nodes = self.cluster.list_node_names(&old_name)?;

        let (load_start, stop) = (Instant::now(), CancellationToken::new());
        let loss_time = load_start + WARMUP_DURATION;
        let (read_rate, write_rate) = (self.arguments.read_rate, self.arguments.write_rate);
        let [reads, writes] = [
            (RequestKind::Read, read_rate),
            (RequestKind::Write, write_rate),
        ]
        .map(|(kind, rate)| {
            let seed = self.arguments.seed.rotate_left(32) ^ (2 * index + kind as usize) as u64;
            let load =
                self.workload
                    .clone()
                    .run_open_loop(kind, rate, seed, loss_time, stop.clone());
            AbortOnDropHandle::new(tokio::spawn(load))
        });
        let earlier_peak_rss_bytes = self.get_peak_node_rss_bytes();
        sleep_until(loss_time).await;
        block_in_place(|| self.cluster.wipe_processes(&old_nodes))?;

        let start_cpu_seconds = self.get_cpu_seconds();
        let mut reported_rates = Vec::new();
        let rebuild_interval = self
            .rebuild_operator(&old_name, &new_name, &mut reported_rates)
            .await?;
        let cpu_seconds = self.get_cpu_seconds() - start_cpu_seconds;
        stop.cancel();
        let requests = [reads.await??, writes.await??].concat();
        let restored_count = self.record_writes(&requests, rebuild_interval.start);
        Ok(RoundMeasurement {
            load_interval: load_start..rebuild_interval.end,
            loss_time,
            rebuild_interval,
            restored_bytes: restored_count * self.arguments.object_size / ROW_COUNT as u64,
            cpu_seconds,
            peak_node_rss_bytes: earlier_peak_rss_bytes.max(self.get_peak_node_rss_bytes()),
            requests,
            reported_rates,
        })
    }

    async fn rebuild_operator(
        &self,
        old_name: &str,
        new_name: &str,
        reported_rates: &mut Vec<(Instant, u64)>,
    ) -> Result<Range<Instant>> {
        let start = Instant::now();
        self.cluster
            .get_administrator()
            .replace_operator(old_name, new_name)
            .await?;
        let waiting = self
            .cluster
            .wait_for_status("the rebuild", REBUILD_TIMEOUT, |status| {
                reported_rates.push((Instant::now(), status.repair.bytes_per_second));
                status
                    .operators
                    .iter()
                    .any(|operator| operator.name == new_name && !operator.rebuilding)
            });
        waiting.await?;
        Ok(start..Instant::now())
    }

    /// Returns the number of objects that were acknowledged before `rebuild_start`.
    fn record_writes(&mut self, requests: &[RequestSample], rebuild_start: Instant) -> u64 {
        let mut earlier_count = self.stored_indexes.len() as u64;
        for write in requests
            .iter()
            .filter(|request| request.kind == RequestKind::Write)
        {
            if let Ok(latency) = Duration::try_from_secs_f64(write.latency_ms / 1e3) {
                self.stored_indexes.push(write.object_index);
                earlier_count += u64::from(write.scheduled_at + latency < rebuild_start);
            }
        }
        earlier_count
    }

    /// Stops two operators that come after the last round's, so that every read needs the
    /// projections that were restored last, and reads every stored object.
    async fn verify_objects(&self, last_index: usize) -> Result<()> {
        self.cluster.wait_for_redundancy(REBUILD_TIMEOUT).await?;
        for index in [last_index + 1, last_index + 2] {
            let nodes = self
                .cluster
                .list_node_names(&self.operators[choose_slot(index)])?;
            self.cluster.kill_processes(&nodes)?;
        }
        let object_count = self.stored_indexes.len();
        print_line(format_args!(
            "Verifying {object_count} objects with two other operators stopped"
        ))?;
        self.workload
            .run_closed_loop(RequestKind::Read, self.stored_indexes.iter().copied())
            .await
    }

    fn get_cpu_seconds(&self) -> f64 {
        self.cluster
            .list_usage()
            .iter()
            .map(|(_, usage)| usage.cpu_seconds)
            .sum()
    }

    fn get_peak_node_rss_bytes(&self) -> u64 {
        let usages = self.cluster.list_usage().into_iter();
        let nodes = usages.filter(|(process, _)| process.role == Role::Node);
        nodes
            .map(|(_, usage)| usage.peak_rss_bytes)
            .fold(0, u64::max)
    }
}

/// Returns the slot that round `index` destroys: 5, 4, 3 and so on.
fn choose_slot(index: usize) -> usize {
    SLOT_COUNT - 1 - index % SLOT_COUNT
}
