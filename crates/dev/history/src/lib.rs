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
        match self.action {
            Action::Failure => true,
            Action::Write {
                outcome: Outcome::Refused | Outcome::Unknown,
                ..
            } => !self.detail.contains("HTTP 409"),
            _ => false,
        }
    }
}

/// Returns a request that failed although the cluster should have served it.
///
/// I11 refuses a write of a contended key if the gateway or the catalog stalls for 100 ms at its
/// arrival, which a busy machine can cause. That refusal counts only beyond 1 in 100 writes.
pub fn find_failure(events: &[Event]) -> Option<&Event> {
    let is_write = |event: &&Event| matches!(event.action, Action::Write { .. });
    let is_order_unknown = |event: &&Event| {
        is_write(event) && event.detail.ends_with("another write may have followed it")
    };
    let max_refusal_count = events.iter().filter(is_write).count() / 100;
    let failures = || events.iter().filter(|event| event.is_unavailable());
    (failures().find(|event| !is_order_unknown(event)))
        .or_else(|| failures().nth(max_refusal_count))
}

#[test]
fn only_rare_refusals_for_an_unknown_order_are_no_failure() {
    let build_write = |outcome, detail: &str| Event {
        start_us: 0,
        end_us: 1,
        key: "key".into(),
        action: Action::Write {
            version: None,
            condition: None,
            outcome,
        },
        detail: detail.into(),
    };
    let order_unknown = || build_write(Outcome::Refused, "another write may have followed it");
    let mut events = Vec::from_iter((0..150).map(|_| build_write(Outcome::Acknowledged, "")));
    events.push(order_unknown());
    assert!(find_failure(&events).is_none());
    for failure in [order_unknown(), build_write(Outcome::Refused, "HTTP 503")] {
        events.push(failure);
        assert!(find_failure(&events).is_some());
        events.pop();
    }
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
