//! What handlers pass to the periodic check of the leader's reachability.

use coravel_types::CatalogHostId;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// Each handover restarts the monitor's timers, so requests must not cause frequent ones (I17).
const MIN_REQUESTED_HANDOVER_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Default)]
pub struct Reachability {
    ping_senders: Mutex<BTreeSet<CatalogHostId>>,
    /// The leader, while this replica cannot reach it but exchanges pings with a quorum.
    replaceable_leader: Mutex<Option<CatalogHostId>>,
    is_handover_requested: AtomicBool,
    /// When this replica last handed over on request, outside the interval of an earlier handover.
    handover_time: Mutex<Option<Instant>>,
}

impl Reachability {
    pub fn record_ping(&self, sender: CatalogHostId) {
        self.ping_senders.lock().insert(sender);
    }

    /// Returns the hosts whose pings have arrived since the last call.
    pub fn take_ping_senders(&self) -> BTreeSet<CatalogHostId> {
        take(&mut self.ping_senders.lock())
    }

    pub fn set_replaceable_leader(&self, leader: Option<CatalogHostId>) {
        *self.replaceable_leader.lock() = leader;
    }

    pub fn can_replace_leader(&self, leader: CatalogHostId) -> bool {
        *self.replaceable_leader.lock() == Some(leader)
    }

    /// Records that a gateway or two operators have failed to reach this replica.
    pub fn request_handover(&self) {
        self.is_handover_requested.store(true, Relaxed);
    }

    pub fn take_handover_request(&self) -> bool {
        self.is_handover_requested.swap(false, Relaxed)
    }

    pub fn record_handover(&self) {
        *self.handover_time.lock() = Some(Instant::now());
    }

    pub fn has_recent_handover(&self) -> bool {
        let time = *self.handover_time.lock();
        time.is_some_and(|time| time.elapsed() < MIN_REQUESTED_HANDOVER_INTERVAL)
    }
}
