//! Tickets, with which the leader assigns each mutation its order (I11).

use crate::command::{CatalogPosition, ObjectName, Operation, SettingName};
use crate::history::BranchId;
use coravel_types::{FeatureLevel, MapVersion, UploadId};
use minicbor::{Decode, Encode};
use std::time::Duration;

/// Requests that arrive within this duration of each other may take effect in either order.
pub const FENCE_TOLERANCE: Duration = Duration::from_millis(200);
/// A ticket delays later mutations for this long after its issue or its last renewal.
pub const TICKET_TIMEOUT: Duration = Duration::from_secs(5);
/// No renewal extends a ticket beyond this age, which is half of the AWS SDKs' read timeout.
pub const MAX_TICKET_AGE: Duration = Duration::from_secs(30);

/// Returns whether gateways order mutations by tickets, and the catalog refuses all others.
pub fn uses_tickets(level: FeatureLevel) -> bool {
    level >= FeatureLevel::TICKETS_AND_LEASES
}

/// The catalog's time in microseconds. It exceeds every commit index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct TicketTime(#[n(0)] pub u64);

impl TicketTime {
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self(unix_ms.saturating_mul(1000))
    }

    /// Returns the first time after the millisecond `unix_ms` of the catalog's time.
    pub fn after_unix_ms(unix_ms: u64) -> Self {
        Self::from_unix_ms(unix_ms.saturating_add(1))
    }

    pub fn to_unix_ms(self) -> u64 {
        self.0 / 1000
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Ticket {
    /// The branch of the leader that issued it. No other branch accepts it.
    #[n(0)]
    pub branch: BranchId,
    /// Unique in `branch`, and greater than that of every committed mutation.
    #[n(1)]
    pub time: TicketTime,
}

/// What the mutation of a ticket can discard, in the caller's hospital.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum TicketScope {
    /// The versions of `keys`, with their tags and locks.
    #[n(0)]
    Keys {
        #[n(0)]
        bucket: String,
        #[n(1)]
        keys: Vec<String>,
    },
    #[n(1)]
    Part {
        #[n(0)]
        upload: UploadId,
        #[n(1)]
        part_number: u16,
    },
    /// An upload and its parts.
    #[n(2)]
    Upload(#[n(0)] UploadId),
    /// An upload, its parts and the current version of its key.
    #[n(3)]
    Completion(#[n(0)] ObjectName, #[n(1)] UploadId),
    #[n(4)]
    Setting(#[n(0)] SettingName),
    /// A bucket with its settings and uploads.
    #[n(5)]
    Bucket(#[n(0)] String),
}

impl TicketScope {
    pub fn for_key(name: &ObjectName) -> Self {
        Self::Keys {
            bucket: name.bucket.clone(),
            keys: vec![name.key.clone()],
        }
    }

    /// Returns whether `other` is this scope, or has some of its keys in the same order.
    pub fn includes_scope(&self, other: &Self) -> bool {
        match (self, other) {
            (
                Self::Keys { bucket, keys },
                Self::Keys {
                    bucket: other_bucket,
                    keys: other_keys,
                },
            ) => {
                let mut keys = keys.iter();
                bucket == other_bucket
                    && other_keys
                        .iter()
                        .all(|other_key| keys.any(|key| key == other_key))
            }
            _ => self == other,
        }
    }

    pub fn for_operation(operation: &Operation) -> Self {
        match operation {
            Operation::CreateBucket { bucket, .. }
            | Operation::CreateSealedBucket { bucket, .. }
            | Operation::DeleteBucket { bucket } => Self::Bucket(bucket.clone()),
            Operation::PutObject { name, .. } | Operation::SetTags { name, .. } => {
                Self::for_key(name)
            }
            Operation::DeleteObjects { bucket, keys, .. } => Self::Keys {
                bucket: bucket.clone(),
                keys: keys.clone(),
            },
            Operation::CreateUpload { upload, .. } | Operation::AbortUpload { upload, .. } => {
                Self::Upload(*upload)
            }
            &Operation::PutPart {
                upload,
                part_number,
                ..
            } => Self::Part {
                upload,
                part_number,
            },
            Operation::CompleteUpload { name, upload, .. } => {
                Self::Completion(name.clone(), *upload)
            }
            Operation::SetSetting { name, .. } => Self::Setting(name.clone()),
            Operation::Versions(operation) => operation.build_scope(),
        }
    }
}

/// The reply to `CatalogRequest::AcquireTicket`. No quorum has confirmed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TicketGrant {
    #[n(0)]
    pub ticket: Ticket,
    /// The leader's last applied command, for `Mutation::start`.
    #[n(1)]
    pub position: CatalogPosition,
    #[n(2)]
    pub map_version: MapVersion,
    /// The date clock, for the dates that the gateway seals or sends in the operation.
    #[n(3)]
    pub date_unix_ms: u64,
    /// As in `catalog::Acknowledgement`.
    #[n(4)]
    pub queue_age_ms: Option<u32>,
}

/// The order of a mutation from feature level 7. The rows that it writes store its ticket's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TicketOrder {
    #[n(0)]
    pub ticket: Ticket,
    /// The mutation is refused with `Conflict` unless everything that it discards has a ticket
    /// below this time. At most `ticket.time`.
    #[n(1)]
    pub fence: TicketTime,
    /// Whether the ticket stays open after a refusal, so that the gateway can repeat an outdated
    /// lookup and send another mutation before any later ticket's.
    #[n(2)]
    pub is_kept_on_refusal: bool,
}

impl TicketOrder {
    /// `age` runs from the request's arrival to the ticket's receipt.
    pub fn new(ticket: Ticket, age: Duration) -> Self {
        let delay_us = age.saturating_sub(FENCE_TOLERANCE).as_micros() as u64;
        Self {
            ticket,
            fence: TicketTime(ticket.time.0.saturating_sub(delay_us)),
            is_kept_on_refusal: false,
        }
    }
}
