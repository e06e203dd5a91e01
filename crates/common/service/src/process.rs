//! Signals, resource limits and resource metrics of this process.

use crate::ServiceError;
use procfs::process::Process;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit,
};
use std::fmt;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Raises the soft limit on open file descriptors to the hard limit.
pub fn raise_open_file_limit() -> Result<(), ServiceError> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).map_err(|error| ServiceError::OpenFileLimit(error.into()))
}

/// A core dump would contain keys and plaintext. Linux ignores a limit of 0 bytes if it pipes the
/// dump to a program, and starts no dump at a limit of 1 byte. Below a hard limit of 0, as in the
/// systemd units, the process becomes non-dumpable, which also closes its `/proc` files to its user.
pub fn disable_core_dumps() -> Result<(), ServiceError> {
    let limit = Rlimit {
        current: Some(1),
        maximum: Some(1),
    };
    match getrlimit(Resource::Core).maximum {
        Some(0) => set_dumpable_behavior(DumpableBehavior::NotDumpable),
        _ => setrlimit(Resource::Core, limit),
    }
    .map_err(|error| ServiceError::CoreDumps(error.into()))
}

/// SIGTERM and SIGINT. After `install`, neither ends the process by itself.
pub struct TerminationSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl TerminationSignals {
    pub fn install() -> Result<Self, ServiceError> {
        Ok(Self {
            terminate: install_handler(SignalKind::terminate())?,
            interrupt: install_handler(SignalKind::interrupt())?,
        })
    }

    /// Cancel-safe.
    pub async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

pub(crate) fn install_handler(kind: SignalKind) -> Result<Signal, ServiceError> {
    signal(kind).map_err(ServiceError::SignalHandler)
}

/// The standard `process_*` metrics, read from `/proc` at each scrape.
#[derive(Debug)]
pub(crate) struct ProcessCollector;

impl Collector for ProcessCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Ok((stat, fd_count)) =
            Process::myself().and_then(|process| Ok((process.stat()?, process.fd_count()?)))
        else {
            return Ok(());
        };
        let to_seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        let cpu_seconds = ConstCounter::new(to_seconds(stat.utime + stat.stime));
        encode_metric(&mut encoder, "cpu_seconds", "CPU time.", cpu_seconds)?;
        let boot_seconds = procfs::boot_time_secs().unwrap_or(0) as f64;
        let max_fd_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let resident_bytes = (stat.rss * procfs::page_size()) as f64;
        let start_seconds = boot_seconds + to_seconds(stat.starttime);
        for (name, help, value) in [
            ("resident_memory_bytes", "Resident set.", resident_bytes),
            ("open_fds", "Open file descriptors.", fd_count as f64),
            ("max_fds", "File descriptor limit.", max_fd_count as f64),
            ("threads", "Threads.", stat.num_threads as f64),
            ("start_time_seconds", "Unix start time.", start_seconds),
        ] {
            encode_metric(&mut encoder, name, help, ConstGauge::new(value))?;
        }
        Ok(())
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    let name = format!("process_{name}");
    metric.encode(encoder.encode_descriptor(&name, help, None, metric.metric_type())?)
}

#[test]
fn process_with_a_hard_core_limit_of_zero_becomes_non_dumpable() {
    let limit = Rlimit {
        current: Some(0),
        maximum: Some(0),
    };
    setrlimit(Resource::Core, limit).unwrap();
    disable_core_dumps().unwrap();
    let behavior = rustix::process::dumpable_behavior().unwrap();
    assert_eq!(behavior, DumpableBehavior::NotDumpable);
}
