//! Named scenarios: measurements that run in child processes and are compared.

use super::Figures;
use anyhow::{Context, Result, ensure};
use clap::{Args, builder::PossibleValuesParser};
use std::process::{Command, Stdio};

/// The nodes' links are the bottleneck, and each carries 1.6 times its design load of reads.
const SLOW_LINKS: &str =
    "rebuild --node-mbit 500 --object-size 16000000 --objects 96 --gateways 2 --read-rate 3";
const LONG_ROUND_TRIP: &str = "--min-round-trip 40ms --max-round-trip 40ms --gateways 2 --objects 16 --node-mbit 1000000 --gateway-mbit 1000000 --node-cores 10000 --disk-mb 1000000";
const LONG_ROUND_TRIP_MS: f64 = 40.0;

struct Scenario {
    name: &'static str,
    target: &'static str,
    common_arguments: &'static str,
    /// The name and the further arguments of each run.
    runs: &'static [(&'static str, &'static str)],
    summary: Summary,
}

enum Summary {
    None,
    /// Each run relative to the first.
    Ratios,
    RoundTrips,
}

const fn build_slow_scenario(
    name: &'static str,
    runs: &'static [(&'static str, &'static str)],
) -> Scenario {
    Scenario {
        name,
        target: "rate at least 0.9, and p99 at most 1.25, times those of `stopped`",
        common_arguments: SLOW_LINKS,
        runs,
        summary: Summary::Ratios,
    }
}

#[rustfmt::skip]
const SCENARIOS: &[Scenario] = &[
    build_slow_scenario("slow-node", &[
        ("stopped", "--party node --impairment stopped"),
        ("slow", "--party node --impairment slow"),
    ]),
    build_slow_scenario("slow-operator", &[
        ("stopped", "--impairment stopped"),
        ("slow", "--impairment slow"),
        ("paused", "--impairment paused"),
    ]),
    build_slow_scenario("slow-previous-owner", &[
        ("stopped", "--party previous-owner --impairment stopped"),
        ("slow", "--party previous-owner --impairment slow"),
    ]),
    Scenario {
        name: "paused-operator",
        target: "p99 of a 60 MB read at most 1.25 times that of `healthy`",
        common_arguments: "read --objects 12",
        runs: &[
            ("healthy", ""),
            ("paused", "--impairment paused"),
            ("after an outage", "--impairment paused-after-outage"),
        ],
        summary: Summary::Ratios,
    },
    Scenario {
        name: "round-trips",
        target: "3 for 60 MB; for a small read with a cached manifest 1, plus the catalog's quorum",
        common_arguments: LONG_ROUND_TRIP,
        runs: &[
            ("60 MB", "cold-read"),
            ("60 MB, cached", "cached-read"),
            ("0.3 MB", "cold-read --object-size 300000"),
            ("0.3 MB, cached", "cached-read --object-size 300000"),
        ],
        summary: Summary::RoundTrips,
    },
    Scenario {
        name: "rebuild",
        target: "p99 of a 60 MB read under 200 ms; sites 5 to 20 ms apart, 10 Gbit/s",
        common_arguments: "",
        runs: &[("no rebuild", "read --objects 12"), ("rebuild", "rebuild --gateways 8")],
        summary: Summary::Ratios,
    },
    Scenario {
        name: "iops",
        target: "at least 35 MB/s per node at 150 IOPS and 180 MB/s",
        common_arguments: "rebuild --disk-iops 150 --disk-mb 180 --gateways 1 --min-reads 0",
        runs: &[
            ("0.3 MB", "--object-size 300000 --objects 4000 --groups 8 --read-rate 20"),
            ("60 MB", "--read-rate 1"),
        ],
        summary: Summary::None,
    },
];

#[derive(Debug, Args)]
pub struct TableOptions {
    /// Default: all.
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|scenario| scenario.name)))]
    scenarios: Vec<String>,
    /// Runs of a scenario that execute at once. Each needs a core and up to 3 GB of memory.
    #[arg(long, default_value = "2")]
    jobs: std::num::NonZeroUsize,
    /// Options of `measure` that override those of every run.
    #[arg(last = true)]
    measure_options: Vec<String>,
}

pub fn print_table(options: &TableOptions) -> Result<()> {
    let is_selected = |name| {
        options.scenarios.is_empty() || options.scenarios.iter().any(|selected| selected == name)
    };
    for scenario in SCENARIOS
        .iter()
        .filter(|scenario| is_selected(scenario.name))
    {
        println!("{} (simulated). Target: {}", scenario.name, scenario.target);
        let mut results = Vec::new();
        for runs in scenario.runs.chunks(options.jobs.get()) {
            std::thread::scope(|scope| {
                let threads = runs.iter().map(|(_, arguments)| {
                    let arguments = [
                        scenario.common_arguments,
                        arguments,
                        &options.measure_options.join(" "),
                    ]
                    .join(" ");
                    scope.spawn(move || run_child(&arguments))
                });
                for ((name, _), thread) in runs.iter().zip(Vec::from_iter(threads)) {
                    results.push(thread.join().expect("run_child does not panic")?);
                    println!("  {name:16}{}", format_figures(&scenario.summary, &results));
                }
                anyhow::Ok(())
            })?;
        }
    }
    Ok(())
}

fn run_child(arguments: &str) -> Result<Figures> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("measure").args(arguments.split_whitespace());
    let output = command.stderr(Stdio::inherit()).output()?;
    ensure!(
        output.status.success(),
        "`measure {arguments}` failed: {}",
        output.status
    );
    serde_json::from_slice(&output.stdout).context("cannot parse the output of `measure`")
}

/// Formats the last of `results`.
fn format_figures(summary: &Summary, results: &[Figures]) -> String {
    let (first, figures) = (&results[0], &results[results.len() - 1]);
    let format_ratio = |value: f64, base: Option<f64>| match (summary, base) {
        (Summary::Ratios, Some(base)) if results.len() > 1 => format!(" ({:.2}x)", value / base),
        _ => String::new(),
    };
    let mut fields = Vec::new();
    if let Some(rate) = figures.rebuild_mb_per_second {
        let ratio = format_ratio(rate, first.rebuild_mb_per_second);
        fields.push(format!("{rate:.1} MB/s per node{ratio}"));
    }
    let Figures {
        read_p50_ms,
        read_p99_ms,
        read_max_ms,
        read_count,
        failed_read_count,
        ..
    } = *figures;
    fields.push(match summary {
        Summary::RoundTrips => {
            let [median, max] = [read_p50_ms, read_max_ms].map(|latency_ms| latency_ms / LONG_ROUND_TRIP_MS);
            format!("{median:.1} round trips in the median, {max:.1} at most")
        }
        _ => {
            let ratio = format_ratio(read_p99_ms, Some(first.read_p99_ms));
            format!("read p50 {read_p50_ms:.0} ms, p99 {read_p99_ms:.0} ms{ratio}, max {read_max_ms:.0} ms")
        }
    });
    fields.push(format!("{read_count} reads, {failed_read_count} failed"));
    fields.join("; ")
}
