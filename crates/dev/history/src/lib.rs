//! A record of what S3 clients sent and received, the workload that produces it, and its checker.

mod checker;
mod content;
mod object_client;
mod recorder;
mod register;
#[cfg(test)]
mod tests;
pub mod versions;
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
use std::ops::Range;
use std::path::Path;
use workload::MAX_LAST_BYTE_DELAY;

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

/// The gateway's tolerance at feature level 6, which is half of that with tickets, less the resolution
/// of the kernel's arrival times.
pub const MIN_STALL_US: i64 = 90_000;

/// The causes of I11's refusal that lie outside the code under test.
#[derive(Debug, Default)]
pub struct RefusalCauses {
    /// The intervals in which the test machine's CPU or disk stalled, by an independent measurement.
    pub machine_stalls: Vec<Range<i64>>,
}

/// Returns a request that failed although the cluster should have served it.
///
/// I11 refuses a write of a contended key if the gateway or the catalog stalls for 100 ms at its
/// arrival. That refusal is accepted for a write that met a stall of the machine. Otherwise it is
/// accepted for 1 in 100 writes, and only if the write, or an overlapping one of its key, took that
/// long.
pub fn find_failure<'a>(events: &'a [Event], causes: &RefusalCauses) -> Option<&'a Event> {
    let is_write = |event: &&Event| matches!(event.action, Action::Write { .. });
    let is_order_refusal = |event: &Event| {
        is_write(&event) && event.detail.ends_with("another write may have followed it")
    };
    let has_met_machine_stall = |event: &Event| {
        // A gateway attributes a stall to the requests that arrive within its tolerance after it,
        // and may resume later than the probe. The event of a slow PUT starts at its last byte.
        let mut start_us = event.start_us - 2 * MIN_STALL_US;
        if event.detail.contains("slow PUT") {
            start_us -= MAX_LAST_BYTE_DELAY.as_micros() as i64;
        }
        let writes = events.iter().filter(is_write);
        let key_write_count = writes
            .filter(|write| write.key == event.key && write.start_us <= event.end_us)
            .count();
        key_write_count > 1
            && causes
                .machine_stalls
                .iter()
                .any(|stall| stall.start <= event.end_us && start_us <= stall.end)
    };
    let is_explained = |event: &Event| {
        // Includes `event`.
        let overlapping_writes = Vec::from_iter(events.iter().filter(is_write).filter(|other| {
            other.key == event.key
                && other.start_us <= event.end_us
                && event.start_us <= other.end_us
        }));
        is_order_refusal(event)
            && overlapping_writes
                .iter()
                .any(|write| write.end_us - write.start_us >= MIN_STALL_US)
    };
    let max_refusal_count = events.iter().filter(is_write).count() / 100;
    let failures = || {
        let failures = events.iter().filter(|event| event.is_unavailable());
        failures.filter(|event| !(is_order_refusal(event) && has_met_machine_stall(event)))
    };
    failures()
        .find(|event| !is_explained(event))
        .or_else(|| failures().nth(max_refusal_count))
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
