//! The catalog requests with which the leader orders and dates mutations (I11).

use crate::catalog_client::decode_outcome;
use crate::replica_router::Route;
use crate::{CatalogClient, CatalogError};
use coravel_protocol::catalog::{CatalogRequest, DatedOutcome};
use coravel_protocol::command::{Command, Mutation, Refusal};
use coravel_protocol::query::TypedQuery;
use coravel_protocol::ticket::{TICKET_TIMEOUT, TicketGrant, TicketOrder, TicketScope};
use coravel_protocol::versions::VersionOutcome;
use coravel_runtime::{Priority, read_wall_clock_ms};
use futures::future::BoxFuture;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Several renewals can fail within `TICKET_TIMEOUT`.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A replica before release 0.10.0 sends no date until it has sampled a new leader's, once a second.
const MISSING_DATE_TIMEOUT: Duration = Duration::from_secs(5);
const MISSING_DATE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A ticket that delays later mutations of its scope. Dropping it releases it, unless its
/// mutation has succeeded.
pub struct HeldTicket {
    catalog: CatalogClient,
    grant: TicketGrant,
    received_at: Instant,
    is_open: AtomicBool,
}

/// The reply to a mutation with a ticket.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// As in `Acknowledgement`, like `versions`.
    pub date_unix_ms: u64,
    pub versions: VersionOutcome,
}

/// Finishes an acquisition whose caller was cancelled, so that its ticket is released.
struct Acquisition<'a> {
    catalog: &'a CatalogClient,
    future: Option<BoxFuture<'static, Result<HeldTicket, CatalogError>>>,
}

impl CatalogClient {
    /// Call after the request's last byte has arrived.
    pub async fn acquire_ticket(&self, scope: TicketScope) -> Result<HeldTicket, CatalogError> {
        let catalog = self.clone();
        let mut acquisition = Acquisition {
            catalog: self,
            future: None,
        };
        let future = acquisition.future.insert(Box::pin(async move {
            let unix_ms = Some(read_wall_clock_ms());
            let request = CatalogRequest::AcquireTicket(scope, catalog.get_fence(), unix_ms);
            let reply = catalog.send_idempotent(Route::Leader, &request).await?;
            let outcome: Result<TicketGrant, Refusal> = reply.0;
            let grant = outcome?;
            catalog.record_queue_age(grant.queue_age_ms);
            Ok(HeldTicket {
                grant,
                catalog,
                received_at: Instant::now(),
                is_open: AtomicBool::new(true),
            })
        }));
        let result = future.await;
        acquisition.future = None;
        result
    }

    /// Like `run_query`, from feature level 7. Also returns `DatedOutcome::date_unix_ms`.
    pub async fn run_dated_query<Q: TypedQuery>(
        &self,
        query: Q,
    ) -> Result<(Q::Response, u64), CatalogError> {
        let request = CatalogRequest::DatedQuery(query.into(), self.get_fence());
        let deadline = Instant::now() + MISSING_DATE_TIMEOUT;
        loop {
            let (reply, _): (DatedOutcome, _) =
                self.send_idempotent(Route::PreferLeader, &request).await?;
            let response = decode_outcome::<Q>(reply.outcome)?;
            if let Some(date_unix_ms) = reply.date_unix_ms {
                return Ok((response, date_unix_ms));
            }
            if Instant::now() >= deadline {
                let reason = format!("no replica sent a date within {MISSING_DATE_TIMEOUT:?}");
                return Err(CatalogError::Unavailable { reason });
            }
            sleep(MISSING_DATE_RETRY_DELAY).await;
        }
    }

    fn spawn_ticket_task(&self, future: impl Future + Send + 'static) {
        let task = async { drop(timeout(TICKET_TIMEOUT, future).await) };
        let executors = self.get_endpoint().get_executors();
        executors.spawn(Priority::Foreground, task);
    }
}

impl Drop for Acquisition<'_> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take()
            && !std::thread::panicking()
        {
            self.catalog.spawn_ticket_task(future);
        }
    }
}

impl HeldTicket {
    pub fn get_grant(&self) -> TicketGrant {
        self.grant
    }

    /// `arrival` is `None` for a mutation without a requester that could have abandoned it.
    pub fn build_order(&self, arrival: Option<Instant>) -> TicketOrder {
        let age = self.received_at - arrival.unwrap_or(self.received_at);
        TicketOrder::new(self.grant.ticket, age)
    }

    /// Keeps the ticket open while it is polled, up to `MAX_TICKET_AGE`. It sends nothing in its
    /// first second.
    pub async fn renew_periodically(&self) -> Infallible {
        let request = CatalogRequest::RenewTicket(self.grant.ticket);
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let renewal = self.catalog.send_idempotent::<()>(Route::Leader, &request);
            drop(Box::pin(renewal).await);
        }
    }

    /// Like `CatalogClient::run_command`, for a `mutation` with this ticket. Waits for the lower
    /// tickets that cover it, and returns `Acknowledgement::date_unix_ms`.
    pub async fn commit_mutation(&self, mutation: &Mutation) -> Result<u64, CatalogError> {
        let commit = self.commit_mutation_while(mutation, || true).await?;
        Ok(commit.date_unix_ms)
    }

    /// Like `commit_mutation`, but may return `QueueTimeout` once `may_wait` is false.
    pub async fn commit_mutation_while(
        &self,
        mutation: &Mutation,
        may_wait: impl Fn() -> bool,
    ) -> Result<Commit, CatalogError> {
        let command = Command::Mutate(Box::new(mutation.clone()));
        let result = self.catalog.commit_command(command, may_wait).await;
        self.is_open.store(result.is_err(), Relaxed);
        let reply = result?;
        Ok(Commit {
            date_unix_ms: reply.date_unix_ms.unwrap_or(self.grant.date_unix_ms),
            versions: reply.versions.unwrap_or_default(),
        })
    }
}

impl Drop for HeldTicket {
    fn drop(&mut self) {
        if *self.is_open.get_mut() {
            let catalog = self.catalog.clone();
            let request = CatalogRequest::ReleaseTicket(self.grant.ticket);
            self.catalog.spawn_ticket_task(async move {
                catalog.send_idempotent::<()>(Route::Leader, &request).await
            });
        }
    }
}
