//! The replicated copy of the losses' timers, which keeps them across elections.

use super::Monitor;
use super::losses::MIN_LOGGED_OUTAGE;
use coravel_catalog_state::{InternalCommand, StateResult, View};
use coravel_protocol::events::{LOSS_TIMER_LEVEL, Loss, LossTimer, LossTimers};
use std::time::{Duration, Instant};

/// An election sets a timer back by at most this much.
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

impl Monitor {
    pub(super) fn load_node_timers(&mut self, view: &View) -> StateResult<()> {
        self.update_assignments(&view.state.map, self.started_at);
        for (loss, timer) in view.read_loss_timers()? {
            if let Loss::Node { node } = loss
                && let Some(observation) = self.nodes.get_mut(&node)
            {
                observation.earlier_downtime = timer.elapsed;
                observation.downtime_without_lease = timer.without_lease;
            }
        }
        Ok(())
    }

    /// Returns a command if a stored timer has ended, or lags by `UPDATE_INTERVAL`.
    pub(super) fn build_timers_update(
        &self,
        view: &View,
        now: Instant,
    ) -> StateResult<Option<InternalCommand>> {
        if view.state.map.membership.feature_level < LOSS_TIMER_LEVEL {
            return Ok(None);
        }
        let stored = view.read_loss_timers()?;
        let current = self.list_timers(&stored, now);
        let is_due = stored.keys().any(|loss| !current.contains_key(loss))
            || current.iter().any(|(&loss, &timer)| {
                let stored_timer = stored.get(&loss).copied().unwrap_or_default();
                let [old, new] = [stored_timer, timer].map(|timer| self.limit_timer(loss, timer));
                std::iter::zip(old, new).any(|(old, new)| new >= old + UPDATE_INTERVAL)
            });
        Ok(is_due.then_some(InternalCommand::SetLossTimers(current)))
    }

    fn list_timers(&self, stored: &LossTimers, now: Instant) -> LossTimers {
        let mut timers = LossTimers::new();
        match self.list_status_loss_ages(now) {
            Some(ages) => timers.extend(ages.into_iter().map(|(loss, elapsed)| {
                let timer = LossTimer {
                    elapsed,
                    ..LossTimer::default()
                };
                (loss, timer)
            })),
            None => {
                timers.extend(stored);
                timers.retain(|loss, _| !matches!(loss, Loss::Node { .. }));
            }
        }
        for (&id, node) in self.nodes.iter().filter(|(_, node)| !node.is_running()) {
            let timer = LossTimer {
                elapsed: node.get_downtime(now),
                without_lease: node.downtime_without_lease,
            };
            timers.insert(Loss::Node { node: id }, timer);
        }
        timers
    }

    /// Returns the progress towards the event and towards the mark-out. Further time changes no
    /// decision, so a long outage adds no commands.
    fn limit_timer(&self, loss: Loss, timer: LossTimer) -> [Duration; 2] {
        let mark_out_timeout = match loss {
            Loss::Node { .. } => self.config.mark_out_timeout,
            _ => Duration::ZERO,
        };
        [
            timer.elapsed.min(MIN_LOGGED_OUTAGE),
            (timer.elapsed.saturating_sub(timer.without_lease)).min(mark_out_timeout),
        ]
    }
}
