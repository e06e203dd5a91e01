//! The open tickets of one leader's term.

use crate::ticket_queue::{Resource, TicketQueue};
use coravel_catalog_state::StateMachine;
use coravel_protocol::catalog::CommandOutcome;
use coravel_protocol::command::Refusal;
use coravel_protocol::history::BranchId;
use coravel_protocol::ticket::{Ticket, TicketTime};
use coravel_types::GatewayId;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A mutation is refused with `QueueTimeout` after this wait, and its gateway sends it again. It is
/// below `TICKET_TIMEOUT`, so the ticket of a waiting mutation stays open.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(2);

/// The tickets of one leadership.
pub struct Tickets {
    pub branch: BranchId,
    pub created_at: Instant,
    pub queue: Mutex<TicketQueue<oneshot::Sender<()>>>,
}

impl Tickets {
    /// `state` includes every command of earlier leaders.
    pub fn new(branch: BranchId, state: &StateMachine) -> Self {
        let last_time = TicketTime::after_unix_ms(state.get_unix_ms().unwrap_or(0));
        let created_at = Instant::now();
        Self {
            branch,
            created_at,
            queue: Mutex::new(TicketQueue::new(last_time, created_at)),
        }
    }

    pub fn renew_ticket(&self, gateway: GatewayId, ticket: Ticket) {
        if ticket.branch == self.branch {
            let mut queue = self.queue.lock();
            queue.renew_ticket(gateway, ticket.time, Instant::now());
        }
    }

    pub fn release_ticket(&self, gateway: GatewayId, ticket: Ticket) {
        if ticket.branch == self.branch {
            self.queue.lock().release_ticket(gateway, ticket.time);
        }
    }

    pub fn suspend_ticket(&self, gateway: GatewayId, ticket: Ticket) {
        if ticket.branch == self.branch {
            self.queue.lock().suspend_ticket(gateway, ticket.time);
        }
    }

    /// Keeps later mutations behind one that its gateway sends again.
    pub fn resume_ticket(&self, gateway: GatewayId, ticket: Ticket) {
        if ticket.branch == self.branch {
            let mut queue = self.queue.lock();
            queue.resume_ticket(gateway, ticket.time, Instant::now());
        }
    }

    /// Returns `QueueTimeout` if a lower ticket still covers `resources` after `MAX_QUEUE_DURATION`.
    pub async fn wait_for_predecessors(
        &self,
        gateway: GatewayId,
        time: TicketTime,
        resources: &[Resource],
    ) -> CommandOutcome {
        let deadline = Instant::now() + MAX_QUEUE_DURATION;
        loop {
            let (now, mut release) = (Instant::now(), None);
            let create_watcher = || {
                let (sender, receiver) = oneshot::channel();
                release = Some(receiver);
                sender
            };
            let expires_at =
                self.queue
                    .lock()
                    .poll_mutation(gateway, time, resources, now, create_watcher);
            let Some((expires_at, release)) = expires_at.zip(release) else {
                return Ok(());
            };
            if now >= deadline {
                return Err(Refusal::QueueTimeout);
            }
            drop(timeout(expires_at.min(deadline) - now, release).await);
        }
    }
}
