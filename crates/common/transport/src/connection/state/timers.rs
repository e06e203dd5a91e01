//! The timers of a connection: liveness, the read lease, idleness and certificate expiry.

use super::{EXPIRY_GRACE_PERIOD, IDLE_TIMEOUT, RETIRED_IDLE_TIMEOUT, Role, State};
use crate::connection::MAX_TIMER_DELAY;
use crate::frame::{Frame, StreamId};
use crate::{AbortReason, ConnectionError, TransportError};
use std::time::Duration;
use tokio::time::Instant;

/// For a connection that a pool added under load.
const SPARE_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

impl State {
    /// Makes the connection close sooner when it is idle.
    pub fn mark_as_spare(&mut self, now: Instant) {
        self.is_spare = true;
        self.schedule_timer(now + SPARE_IDLE_TIMEOUT);
    }

    /// Sends a `Ping` or expires streams as needed. Fails if the connection is idle or has expired.
    pub fn handle_timers(&mut self, now: Instant) -> Result<(), ConnectionError> {
        if now < self.next_timer_at {
            return Ok(());
        }
        let expiry_deadline = self.expires_at + EXPIRY_GRACE_PERIOD;
        if now >= expiry_deadline {
            return Err(ConnectionError::Expired);
        }
        if self.lease_end.is_some_and(|end| end <= now) {
            self.end_lease();
        }
        if self.liveness.is_awaiting_pong() && now > self.next_timer_at + MAX_TIMER_DELAY {
            self.liveness.record_ping(now);
        }
        if self.liveness.is_awaiting_pong() {
            self.expire_streams(now);
        } else if self
            .find_liveness_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            self.liveness.record_ping(now);
            self.stage_frame(Frame::Ping);
        }
        if !self.streams.is_empty() {
            self.last_used_at = now;
        }
        let idle_deadline = self.last_used_at + self.get_idle_timeout();
        if idle_deadline <= now {
            // Under this lock, so that no stream opens on the closing connection.
            self.is_closed = true;
            return Err(ConnectionError::ClosedLocally);
        }
        let liveness_deadline = self.find_liveness_deadline().unwrap_or(idle_deadline);
        let deadline = liveness_deadline.min(idle_deadline).min(expiry_deadline);
        self.next_timer_at = self.lease_end.map_or(deadline, |end| end.min(deadline));
        Ok(())
    }

    /// The dialer closes first, because only it knows that no `Open` is in transit.
    fn get_idle_timeout(&self) -> Duration {
        match self.role {
            _ if self.is_retired => RETIRED_IDLE_TIMEOUT,
            Role::Dialer if self.is_spare => SPARE_IDLE_TIMEOUT,
            Role::Dialer => IDLE_TIMEOUT,
            Role::Acceptor => IDLE_TIMEOUT * 2,
        }
    }

    fn list_stream_deadlines(&self) -> impl Iterator<Item = (StreamId, Instant)> {
        let open_streams = self
            .streams
            .iter()
            .filter(|(_, stream)| stream.end.is_none());
        open_streams.map(|(id, stream)| {
            let (timeout, start) = (stream.silence_timeout, stream.silence_timeout_start);
            (*id, self.liveness.compute_stream_deadline(timeout, start))
        })
    }

    fn find_liveness_deadline(&self) -> Option<Instant> {
        let deadlines = self.list_stream_deadlines().map(|(_, deadline)| deadline);
        deadlines.chain(self.liveness.compute_open_deadline()).min()
    }

    fn expire_streams(&mut self, now: Instant) {
        let deadlines = self.list_stream_deadlines();
        let expired: Vec<_> = deadlines.filter(|(_, deadline)| *deadline <= now).collect();
        for (id, _) in expired {
            let (peer, timeout) = (self.peer, self.get_stream(id).silence_timeout);
            let error = TransportError::PeerSilent { peer, timeout };
            self.end_stream(id, Some(AbortReason::TimedOut), error);
        }
    }
}
