//! Turns the measurements of each round into the summary and the timeline.

use super::load::{RequestKind, RequestSample};
use serde::Serialize;
use std::ops::Range;
use std::time::Duration;
use tokio::time::Instant;

const TIMELINE_INTERVAL: Duration = Duration::from_millis(100);

pub struct RoundMeasurement {
    /// While the load ran.
    pub load_interval: Range<Instant>,
    pub loss_time: Instant,
    /// From the replacement command to the status that reports the last segment.
    pub rebuild_interval: Range<Instant>,
    pub restored_bytes: u64,
    /// Of every process of the cluster during the rebuild, foreground work included.
    pub cpu_seconds: f64,
    pub peak_node_rss_bytes: u64,
    pub requests: Vec<RequestSample>,
    /// The repair rate that each status reported.
    pub reported_rates: Vec<(Instant, u64)>,
}

/// JSON has no infinity, so a latency is `null` if it is a failed request's or there was no read.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub restored_bytes_per_second: f64,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub read_count: usize,
    pub error_count: u64,
    pub cpu_seconds_per_restored_gb: f64,
    pub peak_node_rss_bytes: u64,
    pub restored_bytes: u64,
    pub rebuild_seconds: f64,
}

impl RoundMeasurement {
    fn list_read_latencies(&self, interval: Range<Instant>) -> impl Iterator<Item = f64> {
        self.requests
            .iter()
            .filter(move |request| {
                request.kind == RequestKind::Read && interval.contains(&request.scheduled_at)
            })
            .map(|request| request.latency_ms)
    }
}

pub fn summarize_rounds(rounds: &[RoundMeasurement], error_count: u64) -> Summary {
    let mut latencies: Vec<f64> = rounds
        .iter()
        .flat_map(|round| round.list_read_latencies(round.loss_time..round.rebuild_interval.end))
        .collect();
    let restored_bytes: u64 = rounds.iter().map(|round| round.restored_bytes).sum();
    let durations = rounds
        .iter()
        .map(|round| round.rebuild_interval.end - round.rebuild_interval.start);
    let rebuild_seconds = durations.sum::<Duration>().as_secs_f64();
    let cpu_seconds: f64 = rounds.iter().map(|round| round.cpu_seconds).sum();
    Summary {
        restored_bytes_per_second: restored_bytes as f64 / rebuild_seconds,
        read_p50_ms: compute_percentile(&mut latencies, 50),
        read_p99_ms: compute_percentile(&mut latencies, 99),
        read_count: latencies.len(),
        error_count,
        cpu_seconds_per_restored_gb: cpu_seconds * 1e9 / restored_bytes as f64,
        peak_node_rss_bytes: rounds
            .iter()
            .map(|round| round.peak_node_rss_bytes)
            .fold(0, u64::max),
        restored_bytes,
        rebuild_seconds,
    }
}

/// Returns CSV with one row per `TIMELINE_INTERVAL` of each round.
pub fn format_timeline(rounds: &[RoundMeasurement]) -> String {
    let mut csv = "round,seconds_since_loss,is_rebuilding,reported_bytes_per_second,\
                   read_count,read_p50_ms,read_max_ms\n"
        .to_owned();
    for (number, round) in (1..).zip(rounds) {
        let loss_offset = (round.loss_time - round.load_interval.start).as_secs_f64();
        let offsets = (0..).map(|index| TIMELINE_INTERVAL * index);
        let duration = round.load_interval.end - round.load_interval.start;
        for offset in offsets.take_while(|offset| *offset < duration) {
            let start = round.load_interval.start + offset;
            let end = start + TIMELINE_INTERVAL;
            let mut latencies: Vec<f64> = round.list_read_latencies(start..end).collect();
            let [p50, max] = [50, 100].map(|percent| {
                compute_percentile(&mut latencies, percent)
                    .map_or(String::new(), |latency| format!("{latency:.1}"))
            });
            let is_rebuilding =
                start < round.rebuild_interval.end && round.rebuild_interval.start < end;
            let last_rate = round.reported_rates.iter().rfind(|(time, _)| *time < end);
            let rate = last_rate
                .filter(|_| is_rebuilding)
                .map_or(0, |(_, rate)| *rate);
            let (seconds, read_count) = (offset.as_secs_f64() - loss_offset, latencies.len());
            csv +=
                &format!("{number},{seconds:.1},{is_rebuilding},{rate},{read_count},{p50},{max}\n");
        }
    }
    csv
}

/// Uses the nearest-rank method. Sorts `values`.
fn compute_percentile(values: &mut [f64], percent: usize) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values
        .get((values.len() * percent).div_ceil(100).checked_sub(1)?)
        .copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_counts_failures_between_loss_and_end_of_rebuild() {
        let origin = Instant::now();
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        let reads = [
            (0, 900.0),
            (1, 10.0),
            (2, 20.0),
            (3, f64::INFINITY),
            (4, 900.0),
        ];
        let round = RoundMeasurement {
            load_interval: get_time(0)..get_time(5),
            loss_time: get_time(1),
            rebuild_interval: get_time(2)..get_time(4),
            restored_bytes: 4_000_000_000,
            cpu_seconds: 20.0,
            peak_node_rss_bytes: 1,
            requests: Vec::from(reads.map(|(seconds, latency_ms)| RequestSample {
                kind: RequestKind::Read,
                object_index: 0,
                scheduled_at: get_time(seconds),
                latency_ms,
                duration: Duration::ZERO,
            })),
            reported_rates: Vec::new(),
        };
        let summary = summarize_rounds(&[round], 1);
        assert_eq!(summary.read_count, 3);
        assert_eq!(summary.read_p50_ms, Some(20.0));
        assert_eq!(summary.read_p99_ms, Some(f64::INFINITY));
        assert_eq!(summary.restored_bytes_per_second, 2e9);
        assert_eq!(summary.cpu_seconds_per_restored_gb, 5.0);
    }
}
