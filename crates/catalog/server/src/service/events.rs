//! Logs the actions of callers as events.

use super::commit::run_internal_commands;
use crate::clock::CatalogClock;
use crate::replica::Replica;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::events::{Action, EVENT_LOG_LEVEL, Event, EventKind};
use coravel_runtime::read_wall_clock_ms;
use coravel_transport::Stream;
use coravel_types::{Identity, PublicKey};

/// The authenticated sender of a request.
#[derive(Clone, Copy)]
pub struct Caller {
    pub identity: Identity,
    key: Option<PublicKey>,
}

impl Caller {
    /// An administrator whose request a follower has forwarded.
    pub const FORWARDED_ADMIN: Self = Self {
        identity: Identity::Admin,
        key: None,
    };

    pub fn from_stream(stream: &Stream) -> Self {
        Self {
            identity: stream.get_peer(),
            key: stream.get_peer_key(),
        }
    }

    /// Returns `None` below `EVENT_LOG_LEVEL`.
    pub(super) fn build_event(self, replica: &Replica, action: Action) -> Option<Event> {
        let level = replica.state.get_map().membership.feature_level;
        (level >= EVENT_LOG_LEVEL).then(|| Event {
            unix_ms: read_wall_clock_ms(),
            actor: self.identity,
            actor_key: self.key,
            kind: EventKind::Action(action),
        })
    }

    /// Logs an action that has already taken effect, so a failure is not the caller's.
    pub async fn record_action(self, replica: &Replica, clock: CatalogClock, action: Action) {
        let Some(event) = self.build_event(replica, action) else {
            return;
        };
        let commands = vec![InternalCommand::RecordEvents(vec![event.clone()])];
        let result = run_internal_commands(replica, clock, commands).await;
        if result != Ok(Ok(())) {
            tracing::warn!(?event, ?result, "the event log may lack an action");
        }
    }
}
