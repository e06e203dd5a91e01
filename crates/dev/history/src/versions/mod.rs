//! Histories of a bucket with versioning and Object Lock: their events, workload and checker.

mod model;
#[cfg(test)]
mod tests;
mod workload;

pub use model::find_illegal_keys;
pub use workload::{VersionClient, VersionWorkload};

/// Every retention of a history ends at the start of the year 2100.
pub const RETAIN_UNTIL_UNIX_MS: u64 = 4_102_444_800_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RetentionMode {
    Governance,
    Compliance,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lock {
    pub retention: Option<RetentionMode>,
    pub has_legal_hold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Remove,
    SetRetention(Option<RetentionMode>),
    SetLegalHold(bool),
    /// Makes the version current again, as `object restore` does.
    Promote,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// The body is `generate_content(seed, size)`.
    Put {
        seed: u64,
        size: usize,
        lock: Lock,
    },
    /// Adds a delete marker.
    Delete,
    Change {
        id: String,
        change: Change,
        bypasses_governance: bool,
    },
    /// Reads a version that is not a delete marker, or the current object for `None`.
    Read(Option<String>),
    List,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedVersion {
    pub id: String,
    /// `None` for a delete marker.
    pub etag: Option<String>,
    pub is_latest: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The ID of the new version or delete marker.
    Created(String),
    Changed,
    Locked,
    /// The version or the current object does not exist.
    Absent,
    /// `etag` is computed from the received bytes.
    Object {
        id: String,
        etag: String,
        lock: Lock,
    },
    /// Newest first.
    Listing(Vec<ListedVersion>),
    /// The mutation may take effect later, but not after one that started after its end and whose
    /// effect it would undo (I11).
    Unknown,
    /// An error that no fault explains.
    Unexpected(String),
}

/// A refused request has no effect, and no event. Times are microseconds.
#[derive(Clone, Debug)]
pub struct VersionEvent {
    pub start_us: i64,
    pub end_us: i64,
    pub key: String,
    pub request: Request,
    pub response: Response,
}
