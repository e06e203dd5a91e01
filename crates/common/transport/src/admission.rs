//! What a listener grants to connections, before and after their peers are authenticated (I17).

use crate::connection::{Connection, PeerLimits};
use crate::{ConnectionError, FairQuota, QuotaPermit};
use coravel_types::Identity;
use rustix::process::{Resource, getrlimit};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const MAX_CONNECTION_COUNT: usize = 16_384;
const MAX_STREAM_COUNT: usize = 131_072;
const MAX_BUFFERED_SIZE: usize = 2 << 30;
const MAX_HANDSHAKE_COUNT: usize = 2048;
/// A handshake may be evicted at this age, which a responsive peer's does not reach.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);
const HANDSHAKE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Returns the size limit on the messages of the streams that a peer opens.
pub type MessageSizeLimit = fn(Identity) -> usize;

/// Connections and handshakes leave an eighth of the descriptors to files and dialed connections.
pub(crate) fn get_descriptor_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.map_or(usize::MAX, |limit| limit as usize)
}

pub(crate) struct ListenerQuotas {
    max_connection_count: usize,
    connections: FairQuota,
    streams: FairQuota,
    buffers: FairQuota,
    get_max_message_size: MessageSizeLimit,
}

impl ListenerQuotas {
    pub fn new(get_max_message_size: MessageSizeLimit) -> Self {
        let max_connection_count = MAX_CONNECTION_COUNT.min(get_descriptor_limit() / 4 * 3);
        Self {
            max_connection_count,
            connections: FairQuota::new(max_connection_count),
            streams: FairQuota::new(MAX_STREAM_COUNT),
            buffers: FairQuota::new(MAX_BUFFERED_SIZE),
            get_max_message_size,
        }
    }

    /// Charges `connection` to its peer's party, or closes it. Call before its first frame.
    pub fn admit_connection(
        &self,
        connection: &Connection,
    ) -> Result<QuotaPermit, ConnectionError> {
        let peer = connection.peer;
        let Some(permit) = self.connections.try_acquire(peer, 1) else {
            let cause = ConnectionError::LimitExceeded {
                resource: "shared connections",
                limit: self.max_connection_count,
            };
            connection.close(cause.clone());
            return Err(cause);
        };
        connection.state.lock().set_limits(PeerLimits {
            buffered_size: self.buffers.create_empty_permit(peer),
            stream_count: self.streams.create_empty_permit(peer),
            max_message_size: (self.get_max_message_size)(peer),
        });
        Ok(permit)
    }
}

/// The handshakes in progress. Their parties are unknown, so they can have no quota. A full table
/// evicts its oldest entry instead, and peers that stall cannot keep a responsive one out.
pub(crate) struct HandshakeTable {
    capacity: usize,
    /// Start times in ascending order. A token is cancelled when its handshake ends or must end.
    entries: VecDeque<(Instant, CancellationToken)>,
}

impl HandshakeTable {
    pub fn new() -> Self {
        Self {
            capacity: (get_descriptor_limit() / 8).clamp(1, MAX_HANDSHAKE_COUNT),
            entries: VecDeque::new(),
        }
    }

    /// Waits for capacity, and adds the handshake of `token`.
    pub async fn add_handshake(&mut self, token: CancellationToken) {
        while self.entries.len() >= self.capacity {
            self.entries.retain(|(_, token)| !token.is_cancelled());
            match self
                .entries
                .front()
                .filter(|_| self.entries.len() >= self.capacity)
            {
                Some((start, oldest)) if start.elapsed() >= MIN_EVICTION_AGE => oldest.cancel(),
                Some(_) => sleep(HANDSHAKE_POLL_INTERVAL).await,
                None => {}
            }
        }
        self.entries.push_back((Instant::now(), token));
    }
}
