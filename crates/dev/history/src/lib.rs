//! A record of what S3 clients sent and received, the workload that produces it, and its checker.

mod checker;
mod content;
mod object_client;
mod recorder;
mod register;
#[cfg(test)]
mod tests;
mod waiting;
mod workload;

pub use checker::{Summary, Violation, check_history};
pub use content::generate_content;
pub use object_client::{ObjectClient, OpenObject};
pub use recorder::{Recorder, Upload};
pub use waiting::{WAIT_TIMEOUT, retry_until_ok, wait_until};
pub use workload::{SEGMENT_SIZE, STRIPE_SIZE, Workload, WorkloadOptions};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

/// An ETag without quotes, which identifies a body. `None` is an absent key.
pub type Version = Option<String>;

/// Times are microseconds on the recorder's monotonic clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub start_us: i64,
    pub end_us: i64,
    /// Empty for an event that concerns no key.
    pub key: String,
    pub action: Action,
    /// The gateway, the method and any error, for debugging.
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// PUT, CompleteMultipartUpload, or DELETE if `version` is `None`.
    Write {
        version: Version,
        /// The version that `If-Match` or `If-None-Match: *` requires.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        condition: Option<Condition>,
        outcome: Outcome,
    },
    /// GET, HEAD, or one key of a listing.
    Read { version: Version },
    /// A request that failed, and neither changed nor revealed a key's version.
    Failure,
    /// A response that is wrong whatever else happened, such as a body that contradicts its ETag.
    WrongResponse,
    /// Fewer than five operators were reachable throughout the event.
    Outage,
    /// A step of the nemesis.
    Fault,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Absent,
    Matches(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Acknowledged,
    /// 412, or 404 for `If-Match`.
    ConditionFailed,
    /// 503 or 409, or the request was never sent.
    Refused,
    /// 500, a timeout or a broken connection: it may take effect later, but not after an
    /// acknowledged write that started after its end (I11).
    Unknown,
}

impl Event {
    /// Returns whether a fault made the request fail. A conflict with another request is no fault.
    fn is_unavailable(&self) -> bool {
        /// The conflict for which a conditional request gets 409, and an unconditional one 503.
        const CONFLICT_MESSAGE: &str = "a mutation that is ordered later has committed";
        match self.action {
            Action::Failure => true,
            Action::Write {
                outcome: Outcome::Refused | Outcome::Unknown,
                ..
            } => {
                !(self.detail.contains("HTTP 409")
                    || self.detail.contains("HTTP 503") && self.detail.ends_with(CONFLICT_MESSAGE))
            }
            _ => false,
        }
    }
}

/// Returns a request that failed although the cluster should have served it.
///
/// I11 refuses a write of a contended key if the gateway or the catalog stalls for 100 ms at its
/// arrival, which a busy machine can cause. That refusal is accepted for 1 in 100 writes, and only if
/// the write, or an overlapping one of its key, took that long.
pub fn find_failure(events: &[Event]) -> Option<&Event> {
    /// The gateway's tolerance, less the resolution of the kernel's arrival times.
    const MIN_STALL_US: i64 = 90_000;
    let is_write = |event: &&Event| matches!(event.action, Action::Write { .. });
    let is_explained = |event: &&Event| {
        let is_overlapping_stall = |other: &Event| {
            other.key == event.key
                && other.end_us - other.start_us >= MIN_STALL_US
                && other.start_us <= event.end_us
                && event.start_us <= other.end_us
        };
        is_write(event)
            && event.detail.ends_with("another write may have followed it")
            && events.iter().filter(is_write).any(is_overlapping_stall)
    };
    let max_refusal_count = events.iter().filter(is_write).count() / 100;
    let failures = || events.iter().filter(|event| event.is_unavailable());
    (failures().find(|event| !is_explained(event))).or_else(|| failures().nth(max_refusal_count))
}

/// Writes one JSON line per event.
pub fn write_history(path: &Path, events: &[Event]) -> Result<()> {
    let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
    let mut writer = BufWriter::new(file);
    for event in events {
        writeln!(writer, "{}", serde_json::to_string(event)?)?;
    }
    Ok(writer.flush()?)
}

pub fn read_history(path: &Path) -> Result<Vec<Event>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let events = (1..).zip(text.lines()).map(|(line_number, line)| {
        serde_json::from_str(line).with_context(|| format!("{path:?}, line {line_number}"))
    });
    events.collect()
}
