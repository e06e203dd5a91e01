//! The conditions under which a replica may serve. Each has one task that writes it.

use super::flag::Flag;
use parking_lot::Mutex;
use std::sync::atomic::AtomicU64;
use tokio::time::Instant;

pub struct ReplicaHealth {
    /// The time of the last message from a leader or, on the leader, from a quorum.
    pub last_contact: Mutex<Instant>,
    /// The first log index that the leader's last message did not declare committed.
    pub leader_commit_end: AtomicU64,
    /// The replica is active and in recent contact with a leader.
    pub connected: Flag,
    /// A majority has confirmed the state hash, and no voter has disputed it since.
    pub trusted: Flag,
    /// The replica is connected, is trusted and applies the leader's commits, so it may push its
    /// state to clients.
    pub current: Flag,
    /// False while its certificate or its clock keeps clients from connecting.
    pub eligible: Flag,
    /// The replica has a leader or a quorum, but receives no ping.
    pub unreachable: Flag,
    /// An entry of the log has been uncommitted for `STALL_TIMEOUT`.
    pub commit_stalled: Flag,
}

impl ReplicaHealth {
    pub fn new() -> Self {
        Self {
            last_contact: Instant::now().into(),
            leader_commit_end: AtomicU64::new(0),
            connected: Flag::default(),
            trusted: Flag::default(),
            current: Flag::default(),
            eligible: Flag::new(true),
            unreachable: Flag::default(),
            commit_stalled: Flag::default(),
        }
    }

    pub fn can_serve_clients(&self) -> bool {
        self.current.is_set() && self.eligible.is_set() && !self.unreachable.is_set()
    }
}
