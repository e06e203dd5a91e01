//! Appends to the event log.

use super::ApplyTransaction;
use crate::error::RequestResult;
use crate::log_command::InternalCommand;
use coravel_protocol::events::{
    Action, EVENT_LOG_LEVEL, Event, EventKind, LOSS_TIMER_LEVEL, LossTimers,
};
use coravel_types::{CommitIndex, Identity};

impl ApplyTransaction {
    pub(super) fn record_events(&mut self, events: &[Event]) -> RequestResult<()> {
        self.require_feature_level(EVENT_LOG_LEVEL)?;
        Ok(self.tables.append_events(self.get_index(), events)?)
    }

    pub(super) fn set_loss_timers(&mut self, timers: &LossTimers) -> RequestResult<()> {
        self.require_feature_level(LOSS_TIMER_LEVEL)?;
        Ok(self.tables.set_loss_timers(timers)?)
    }

    pub(super) fn apply_with_event(
        &mut self,
        command: &InternalCommand,
        event: &Event,
    ) -> RequestResult<()> {
        self.require_feature_level(EVENT_LOG_LEVEL)?;
        self.apply_internal_command(command)?;
        self.record_events(std::slice::from_ref(event))
    }

    /// A restore is applied offline, so no leader logs it. Precedes the change of incarnation.
    pub(super) fn record_restore(&mut self, unix_ms: u64) -> RequestResult<()> {
        if self.state.map.membership.feature_level < EVENT_LOG_LEVEL {
            return Ok(());
        }
        // A lost commit may have ended any of these outages.
        if self.state.map.membership.feature_level >= LOSS_TIMER_LEVEL {
            self.tables.set_loss_timers(&LossTimers::new())?;
        }
        let action = Action::RestoreCatalog {
            incarnation: self.state.header.incarnation,
            last_index: CommitIndex(self.get_index().0 - 1),
        };
        self.record_events(&[Event {
            unix_ms,
            actor: Identity::Admin,
            actor_key: None,
            kind: EventKind::Action(action),
        }])
    }
}
