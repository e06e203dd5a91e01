//! Many repairs are in flight while their helpers are paused, their callers leave or their
//! segments are deleted.

use crate::memory::measure_node_memory;
use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::{STRIPE_SIZE, TestCluster, TestOptions, retry_until_ok};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const DEFAULT_SEGMENT_SIZE: usize = 16 << 20;

#[derive(Clone, Copy)]
struct Scale {
    /// Each pause starts with at least this many repairs in flight.
    repair_count: usize,
    object_size: usize,
    stripe_size: usize,
    nodes_per_operator: u16,
    min_pause_duration: Duration,
    /// Whether the memory per repair has a limit. A backlog that fills each node's budgets with
    /// few repairs exceeds it.
    has_repair_limit: bool,
    /// Whether the memory per node has a limit. Each running repair adds a message to its budgets.
    has_node_limit: bool,
}

impl Scale {
    /// A few repairs finish early, when a busy machine makes a helper look unreachable.
    fn get_object_count(self) -> usize {
        self.repair_count * 21 / 20
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hundreds_of_repairs_survive_paused_helpers() -> Result<()> {
    run_scenarios(Scale {
        repair_count: 500,
        object_size: 384 << 10,
        stripe_size: STRIPE_SIZE,
        nodes_per_operator: 2,
        min_pause_duration: Duration::ZERO,
        has_repair_limit: true,
        has_node_limit: true,
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "long form: 13 GB of projections"]
async fn twenty_thousand_repairs_survive_paused_helpers() -> Result<()> {
    run_scenarios(Scale {
        repair_count: 20_000,
        object_size: 384 << 10,
        stripe_size: STRIPE_SIZE,
        nodes_per_operator: 24,
        min_pause_duration: Duration::from_secs(30),
        has_repair_limit: true,
        has_node_limit: true,
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "long form: 13 GB of projections"]
async fn five_thousand_repairs_per_target_survive_paused_helpers() -> Result<()> {
    run_scenarios(Scale {
        repair_count: 20_000,
        object_size: 384 << 10,
        stripe_size: STRIPE_SIZE,
        nodes_per_operator: 4,
        min_pause_duration: Duration::from_secs(30),
        has_repair_limit: true,
        has_node_limit: false,
    })
    .await
}

/// Each target's projections are four times its `max_buffer_bytes`.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "long form: 7 GB of projections"]
async fn repairs_of_default_stripes_survive_paused_helpers() -> Result<()> {
    run_scenarios(Scale {
        repair_count: 1000,
        object_size: 4 << 20,
        stripe_size: 256 << 10,
        nodes_per_operator: 2,
        min_pause_duration: Duration::ZERO,
        has_repair_limit: true,
        has_node_limit: true,
    })
    .await
}

/// Each target and each helper has its share of 20,000 full segments on 166 nodes per operator.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "long form: 7 GB of projections"]
async fn repairs_of_full_segments_survive_paused_helpers() -> Result<()> {
    run_scenarios(Scale {
        repair_count: 2 * 20_000_usize.div_ceil(166),
        object_size: DEFAULT_SEGMENT_SIZE,
        stripe_size: 256 << 10,
        nodes_per_operator: 2,
        min_pause_duration: Duration::from_secs(30),
        has_repair_limit: false,
        has_node_limit: true,
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "long form: 5 GB of projections"]
async fn full_segments_with_default_settings_survive_paused_helpers() -> Result<()> {
    run_backlog_scenario(180, DEFAULT_SEGMENT_SIZE).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "long form: 7 GB of projections"]
async fn twenty_thousand_segments_with_default_settings_survive_paused_helpers() -> Result<()> {
    run_backlog_scenario(20_000, 160 << 10).await
}

/// Each target's backlog is more than twice `max_buffer_bytes`. The rate ceiling, which keeps
/// repairs in flight until the pause, is the only repair setting that is not the default.
async fn run_backlog_scenario(repair_count: usize, object_size: usize) -> Result<()> {
    let scale = Scale {
        repair_count,
        object_size,
        stripe_size: 256 << 10,
        nodes_per_operator: 2,
        min_pause_duration: Duration::from_secs(30),
        has_repair_limit: false,
        has_node_limit: true,
    };
    let options = TestOptions::default().with_settings(&[&format!(
        "gateway.client.segment_size={DEFAULT_SEGMENT_SIZE}"
    )]);
    let rebuild = HeldRebuild::start(scale, options).await?;
    let (cluster, targets) = (&rebuild.cluster, &rebuild.targets);
    // Each target runs up to 16 batches of at least one projection.
    wait_for_metric(cluster, targets, "repair_receiving_attempts", |count| {
        count >= 32
    })
    .await?;
    let paused = ["op2-node0", "op2-node1", "op3-node0"].map(String::from);
    let (urgent_count, blocked_count) = rebuild.count_affected_segments(&paused)?;
    ensure!(
        urgent_count > 50 && blocked_count > 50,
        "urgent_count={urgent_count} blocked_count={blocked_count}"
    );
    let mut peak_memory = measure_node_memory(cluster)?;
    let mut wait_until_restored = async |expected_count| {
        let started_at = Instant::now();
        retry_until_ok("the repairs with four live helpers", async || {
            peak_memory = peak_memory.select_larger(measure_node_memory(cluster)?);
            let counters = rebuild.read_counters().await?;
            let stored_count = list_segments(cluster, targets)?.len();
            // A segment with three live helpers is stored too if its blocks had left the paused ones.
            ensure!(
                counters.in_flight_count == 0
                    && stored_count >= expected_count
                    && rebuild.count_affected_segments(&paused)?.0 == 0,
                "stored_count={stored_count} expected_count={expected_count} {counters:?}"
            );
            Ok(())
        })
        .await?;
        let duration = started_at.elapsed();
        let stored_count = list_segments(cluster, targets)?.len();
        eprintln!(
            "  {stored_count} of at least {expected_count} projections are stored after {duration:.2?}"
        );
        ensure!(duration < scale.min_pause_duration, "duration={duration:?}");
        Ok(())
    };
    cluster.pause_processes(&paused)?;
    let paused_at = Instant::now();
    wait_until_restored(scale.get_object_count() - blocked_count).await?;
    wait_until_drained(cluster, &exclude_names(&rebuild.helpers, &paused)).await?;
    sleep_until(paused_at + scale.min_pause_duration).await;
    cluster.resume_processes(&paused[2..])?;
    wait_until_restored(scale.get_object_count()).await?;
    cluster.resume_processes(&paused[..2])?;
    rebuild
        .wait_for_helpers_to_drain("resumed the helpers")
        .await?;
    peak_memory.check_size_per_node()?;
    cluster.wait_until_repaired().await?;
    let keys: Vec<_> = (0..scale.get_object_count()).map(format_key).collect();
    cluster.verify_objects(&keys).await?;
    rebuild.cluster.finish()
}

async fn run_scenarios(scale: Scale) -> Result<()> {
    let options = build_holding_options(scale.get_object_count(), scale.object_size);
    let mut rebuild = HeldRebuild::start(scale, options).await?;
    let whole_operator = rebuild.cluster.list_node_names("op1")?;
    let two_operators = ["op2-node0", "op2-node1", "op3-node0"].map(String::from);
    for paused in [
        &["op0-node0".to_owned()][..],
        &two_operators,
        &whole_operator,
    ] {
        let result = rebuild.pause_helpers(paused).await;
        result.with_context(|| format!("with {paused:?} paused"))?;
        if paused == whole_operator {
            rebuild.cluster.wait_until_repaired().await?;
            let keys: Vec<_> = (0..scale.get_object_count()).map(format_key).collect();
            rebuild.cluster.verify_objects(&keys).await?;
        }
        rebuild.wipe_targets().await?;
    }
    rebuild.stop_helpers(&whole_operator).await?;
    rebuild.pause_targets().await?;
    rebuild.delete_objects().await?;
    rebuild.cluster.finish()
}

/// The sums of the targets' counters.
#[derive(Clone, Copy, Debug)]
struct TargetCounters {
    in_flight_count: usize,
    receiving_count: usize,
    restored_count: usize,
    interrupted_count: usize,
    received_bytes: usize,
}

/// An operator's rebuild, in which the rate ceiling keeps every repair in flight.
struct HeldRebuild {
    cluster: TestCluster,
    scale: Scale,
    targets: Vec<String>,
    helpers: Vec<String>,
    /// The memory of the nodes of the empty cluster.
    idle_bytes: u64,
}

impl HeldRebuild {
    async fn start(scale: Scale, options: TestOptions) -> Result<Self> {
        let options = options
            .with_nodes_per_operator(scale.nodes_per_operator)
            .with_settings(&[&format!(
                "gateway.client.stripe_data_size={}",
                scale.stripe_size
            )]);
        let mut cluster = TestCluster::start(&options).await?;
        let idle_bytes = measure_node_memory(&cluster)?.resident_bytes;
        preload_objects(&cluster, scale.get_object_count(), scale.object_size).await?;
        let targets = replace_with_ceiling(&mut cluster, HOLDING_CEILING).await?;
        let helpers = exclude_names(&list_current_nodes(&cluster)?, &targets);
        Ok(Self {
            cluster,
            scale,
            targets,
            helpers,
            idle_bytes,
        })
    }

    async fn read_counters(&self) -> Result<TargetCounters> {
        let prefixes = [
            "repair_attempts_in_flight",
            "repair_receiving_attempts",
            "repair_attempts_total{outcome=\"restored\"",
            "repair_attempts_total{outcome=\"unreachable\"",
            "repair_received_bytes",
        ];
        let [
            in_flight_count,
            receiving_count,
            restored_count,
            interrupted_count,
            received_bytes,
        ] = sum_metrics(&self.cluster, &self.targets, prefixes).await?;
        Ok(TargetCounters {
            in_flight_count,
            receiving_count,
            restored_count,
            interrupted_count,
            received_bytes,
        })
    }

    /// Returns whether `counters` or the targets' disks show `expected_count` projections. No
    /// counter includes the commit of an attempt that was aborted as slow while it wrote.
    fn has_restored(&self, counters: TargetCounters, expected_count: usize) -> Result<bool> {
        Ok(counters.restored_count >= expected_count
            || list_segments(&self.cluster, &self.targets)?.len() >= expected_count)
    }

    /// Waits until every repair has received a block, and no helper can send more.
    async fn wait_until_held(&self) -> Result<TargetCounters> {
        let mut previous_sent_bytes = 0;
        let (counters, stream_count) = retry_until_ok("held repairs", async || {
            let prefixes = ["repair_helper_streams", "repair_helper_sent_bytes"];
            let [stream_count, sent_bytes] =
                sum_metrics(&self.cluster, &self.helpers, prefixes).await?;
            let counters = self.read_counters().await?;
            ensure!(
                std::mem::replace(&mut previous_sent_bytes, sent_bytes) == sent_bytes
                    && counters.receiving_count + counters.restored_count
                        == self.scale.get_object_count()
                    && counters.receiving_count >= self.scale.repair_count
                    && stream_count >= 4 * self.scale.repair_count,
                "{counters:?} and {stream_count} helper streams"
            );
            Ok((counters, stream_count))
        })
        .await?;
        eprintln!(
            "held: {counters:?}, {stream_count} helper streams, load {}",
            read_load_average()
        );
        Ok(counters)
    }

    /// Returns the numbers of segments with exactly one, and with more than one, `paused` helper.
    fn count_affected_segments(&self, paused: &[String]) -> Result<(usize, usize)> {
        let mut paused_counts = BTreeMap::new();
        for name in paused {
            for segment in list_segments(&self.cluster, std::slice::from_ref(name))?.into_keys() {
                *paused_counts.entry(segment).or_insert(0) += 1;
            }
        }
        let restored = list_segments(&self.cluster, &self.targets)?;
        paused_counts.retain(|segment, _| !restored.contains_key(segment));
        let urgent_count = paused_counts.values().filter(|count| **count == 1).count();
        Ok((urgent_count, paused_counts.len() - urgent_count))
    }

    /// A segment with four live helpers is exempt from the ceiling, so it must be restored during
    /// the pause. One with three must release its chain, and start again after the pause.
    async fn pause_helpers(&self, paused: &[String]) -> Result<()> {
        let held = self.wait_until_held().await?;
        let (urgent_count, blocked_count) = self.count_affected_segments(paused)?;
        eprintln!(
            "pausing {paused:?}: {urgent_count} repairs keep four helpers, {blocked_count} do not"
        );
        let unaffected_count = held
            .receiving_count
            .saturating_sub(urgent_count + blocked_count);
        let mut peak_memory = measure_node_memory(&self.cluster)?;
        self.cluster.pause_processes(paused)?;
        let paused_at = Instant::now();
        let mut samples = Vec::new();
        retry_until_ok("the repairs with four live helpers", async || {
            let counters = self.read_counters().await?;
            samples.push((paused_at.elapsed(), counters));
            if samples.len().is_multiple_of(8) {
                peak_memory = peak_memory.select_larger(measure_node_memory(&self.cluster)?);
            }
            ensure!(
                counters.in_flight_count <= unaffected_count
                    && (counters.restored_count >= held.restored_count + urgent_count
                        || self.count_affected_segments(paused)?.0 == 0),
                "{counters:?}"
            );
            Ok(())
        })
        .await?;
        let (unrestored_count, _) = self.count_affected_segments(paused)?;
        ensure!(
            unrestored_count == 0,
            "{unrestored_count} segments with four helpers are missing"
        );
        let live_helpers = exclude_names(&self.helpers, paused);
        let is_released = |count| count <= 4 * unaffected_count;
        wait_for_metric(
            &self.cluster,
            &live_helpers,
            "repair_helper_streams",
            is_released,
        )
        .await?;
        print_pause_timings(
            held,
            &samples,
            self.scale.get_object_count() - blocked_count,
        );
        print_late_rate(&samples);
        if self.scale.has_repair_limit {
            peak_memory.check_size_per_repair(self.idle_bytes, held.receiving_count)?;
        }
        if self.scale.has_node_limit {
            peak_memory.check_size_per_node()?;
        }

        sleep_until(paused_at + self.scale.min_pause_duration).await;
        self.cluster.resume_processes(paused)?;
        self.wait_for_resumption(blocked_count).await
    }

    /// Prints the time that `pause_helpers` is to be compared with.
    async fn stop_helpers(&mut self, stopped: &[String]) -> Result<()> {
        self.wait_until_held().await?;
        self.cluster.kill_processes(stopped)?;
        let stopped_at = Instant::now();
        let mut samples = Vec::new();
        retry_until_ok("every repair", async || {
            let counters = self.read_counters().await?;
            samples.push((stopped_at.elapsed(), counters));
            ensure!(
                counters.in_flight_count == 0
                    && self.has_restored(counters, self.scale.get_object_count())?,
                "{counters:?}"
            );
            Ok(())
        })
        .await?;
        eprintln!(
            "after SIGKILL of one operator: last commit {:.2?}",
            stopped_at.elapsed()
        );
        print_late_rate(&samples);
        self.cluster.start_and_wait(stopped).await?;
        self.wipe_targets().await
    }

    async fn wait_for_resumption(&self, blocked_count: usize) -> Result<()> {
        let resumed_at = Instant::now();
        retry_until_ok("a block for every repair", async || {
            let counters = self.read_counters().await?;
            let expected_count = self
                .scale
                .get_object_count()
                .saturating_sub(counters.receiving_count);
            ensure!(
                counters.in_flight_count == counters.receiving_count
                    && self.has_restored(counters, expected_count)?,
                "{counters:?}"
            );
            Ok(())
        })
        .await?;
        if blocked_count > 0 {
            eprintln!(
                "  after SIGCONT: all {blocked_count} had a block at {:.2?}",
                resumed_at.elapsed()
            );
        }
        Ok(())
    }

    async fn wait_for_helpers_to_drain(&self, event: &str) -> Result<()> {
        let started_at = Instant::now();
        wait_until_drained(&self.cluster, &self.helpers).await?;
        eprintln!(
            "{event}: the helpers drained in {:.2?}",
            started_at.elapsed()
        );
        Ok(())
    }

    async fn wipe_targets(&mut self) -> Result<()> {
        wait_for_helper_hints(&self.cluster).await?;
        self.cluster.wipe_processes(&self.targets)?;
        self.wait_for_helpers_to_drain("killed the targets").await?;
        self.cluster.start_and_wait(&self.targets).await
    }

    async fn pause_targets(&mut self) -> Result<()> {
        self.wait_until_held().await?;
        self.cluster.pause_processes(&self.targets)?;
        self.wait_for_helpers_to_drain("paused the targets").await?;
        self.cluster.resume_processes(&self.targets)?;
        self.wipe_targets().await
    }

    async fn delete_objects(&self) -> Result<()> {
        self.wait_until_held().await?;
        run_requests(0..self.scale.get_object_count(), async |index| {
            Ok(self.cluster.s3[0].delete_object(&format_key(index)).await?)
        })
        .await?;
        self.wait_for_helpers_to_drain("deleted the objects")
            .await?;
        wait_until_drained(&self.cluster, &self.targets).await
    }
}

/// Prints the rate of commits from 3 s after a signal, if any follow.
fn print_late_rate(samples: &[(Duration, TargetCounters)]) {
    let mut late_samples = samples.iter().skip_while(|(time, _)| time.as_secs() < 3);
    if let (Some((start, first)), Some((end, last))) = (late_samples.next(), late_samples.last()) {
        let count = last.restored_count - first.restored_count;
        let rate = count as f64 / (*end - *start).as_secs_f64();
        eprintln!("  {rate:.0} commits per second from {start:.2?}");
    }
}

/// `runnable_count` is the number of segments that have at least four live helpers.
fn print_pause_timings(
    held: TargetCounters,
    samples: &[(Duration, TargetCounters)],
    runnable_count: usize,
) {
    let Some(&(end, last)) = samples.last() else {
        return;
    };
    let find_time = |is_reached: &dyn Fn(&TargetCounters) -> bool| {
        samples
            .iter()
            .find(|(_, counters)| is_reached(counters))
            .map_or(end, |(time, _)| *time)
    };
    let is_every_chain_replaced = |counters: &TargetCounters| {
        counters.interrupted_count == last.interrupted_count
            && counters.receiving_count + counters.restored_count >= runnable_count
    };
    eprintln!(
        "  after SIGSTOP: first block {:.2?}, first commit {:.2?}, every repair on a live chain {:.2?}, \
         last commit {end:.2?}; {} attempts interrupted",
        find_time(&|counters| counters.received_bytes > held.received_bytes),
        find_time(&|counters| counters.restored_count > held.restored_count),
        find_time(&is_every_chain_replaced),
        last.interrupted_count - held.interrupted_count,
    );
}
