//! What the peer of one connection may use.

use crate::{FairQuota, MAX_MESSAGE_SIZE, QuotaPermit};
use coravel_types::Identity;

/// Bounds the unread messages of a dialed connection.
const MAX_DIALED_BUFFER_SIZE: usize = 2 << 30;

pub(crate) struct PeerLimits {
    /// Bytes of messages that are arriving or unread.
    pub buffered_size: QuotaPermit,
    pub stream_count: QuotaPermit,
    /// For the streams that the peer opens.
    pub max_message_size: usize,
}

/// A dialer chooses its own streams and windows, so its connections share no quota.
impl Default for PeerLimits {
    fn default() -> Self {
        let create_permit =
            |capacity| FairQuota::new(capacity).create_empty_permit(Identity::Admin);
        Self {
            buffered_size: create_permit(MAX_DIALED_BUFFER_SIZE),
            stream_count: create_permit(usize::MAX),
            max_message_size: MAX_MESSAGE_SIZE,
        }
    }
}
