//! Orders a mutation by a ticket from the catalog's leader (I11, journal/write-order-gateway.md).
//!
//! A requester may abandon its request unnoticed, and write the key through another gateway. So the
//! ticket is requested after the request's last byte, and the mutation's fence precedes it by any
//! delay beyond `FENCE_TOLERANCE`. The catalog refuses a mutation that would discard a later one.

use crate::admission::{Admission, is_delaying_own_tenant};
use crate::inline_task::InlineTask;
use crate::lease::Lease;
use crate::requester::{build_signature, check_requester, get_arrival_interval, record_date};
use crate::ticket_times::TicketTimes;
use crate::{Client, ClientError, Result};
use coravel_admission::Overloaded;
use coravel_names::{KeyForm, NameError, Translator};
use coravel_protocol::command::{Mutation, MutationOrder, MutationSignature, Operation, Refusal};
use coravel_protocol::ticket::{
    FENCE_TOLERANCE, MAX_TICKET_AGE, TicketGrant, TicketOrder, TicketScope, TicketTime,
};
use coravel_rpc::{CatalogError, Commit, HeldTicket};
use coravel_runtime::read_wall_clock_ms;
use coravel_transport::batch_writes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

/// Far below `TICKET_TIMEOUT`, because the ticket is not renewed meanwhile.
const FENCE_SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

tokio::task_local! {
    static RESERVED_REQUEST: Arc<TicketRequest>;
}

/// The ticket of one request. It is renewed until this is dropped, which releases it.
pub(crate) struct TicketRequest {
    translator: Arc<Translator>,
    admission: Arc<Admission>,
    times: Arc<Mutex<TicketTimes>>,
    scope: TicketScope,
    /// `None` without a requester.
    arrived_at: Option<Instant>,
    signature: Option<MutationSignature>,
    /// Whether `Client::run_with_ticket` has started it.
    is_reserved: bool,
    acquisition: Mutex<Acquisition>,
}

type AcquisitionResult = Result<(Arc<HeldTicket>, TicketOrder, Option<KeyForm>), NameError>;

/// A task of its own receives the ticket, so that the requester's work does not move the fence.
struct Acquisition {
    result: Shared<oneshot::Receiver<AcquisitionResult>>,
    _task: InlineTask,
}

/// A ticket that was issued while its requester was connected.
pub(crate) struct RequestTicket {
    held: Arc<HeldTicket>,
    order: TicketOrder,
    /// That of the scope's keys, if it has any. The mutation's keys must have it too.
    form: Option<KeyForm>,
    signature: Option<MutationSignature>,
}

impl Client {
    /// Runs `future`, whose one mutation of `scope` is ordered as of this call. Later mutations of
    /// the scope wait for it, so that a lookup which a refusal proves outdated is right when it is
    /// repeated. Call it after the request's last byte.
    pub fn run_with_ticket<F: Future>(
        &self,
        scope: TicketScope,
        future: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        RESERVED_REQUEST.scope(TicketRequest::new(self, scope, true), future)
    }
}

/// The fence assumes that the leader issued the ticket at its receipt. After a stall of the reply
/// it could precede a write that was acknowledged before the request arrived, so the leader's time
/// is then read again. Both fences are lower bounds of the same time.
async fn acquire_ticket(
    translator: &Translator,
    times: &Mutex<TicketTimes>,
    mut scope: TicketScope,
    arrived_at: Option<Instant>,
) -> AcquisitionResult {
    let (catalog, started_at) = (translator.get_catalog(), Instant::now());
    let mut form = None;
    if let Some((bucket, _)) = scope.get_keys() {
        form.insert(translator.get_form(bucket).await?)
            .seal_keys(scope.get_keys_mut());
    }
    let build_order = |held: &HeldTicket| {
        let time = held.get_grant().ticket.time;
        held.build_order(times.lock().record_ticket(time, arrived_at, Instant::now()))
    };
    let held = catalog.acquire_ticket(scope.clone()).await?;
    let mut order = build_order(&held);
    // In the leader's queue the request waits, not the reply, and a sample would lengthen that queue.
    if order.fence < order.ticket.time
        && held.get_grant().queue_age_ms.is_none()
        && started_at.elapsed() > FENCE_TOLERANCE / 2
        && let Ok(Ok(sample)) = timeout(FENCE_SAMPLE_TIMEOUT, catalog.acquire_ticket(scope)).await
        && sample.get_grant().ticket.branch == order.ticket.branch
    {
        let fence = build_order(&sample).fence;
        order.fence = fence.clamp(order.fence, order.ticket.time);
    }
    Ok((Arc::new(held), order, form))
}

impl Acquisition {
    fn start(
        translator: Arc<Translator>,
        admission: Arc<Admission>,
        times: Arc<Mutex<TicketTimes>>,
        scope: TicketScope,
        arrived_at: Option<Instant>,
    ) -> Self {
        let (sender, receiver) = oneshot::channel();
        let task = async move {
            let result = acquire_ticket(&translator, &times, scope, arrived_at).await;
            drop(sender.send(result.clone()));
            if let Ok((held, ..)) = result {
                admission.record_ticket(&held.get_grant());
                held.renew_periodically().await;
            }
        };
        let task = InlineTask::spawn(task);
        // The request leaves now, so its round trip overlaps what the requester computes next.
        batch_writes(|| task.poll_now());
        Self {
            result: receiver.shared(),
            _task: task,
        }
    }
}

impl TicketRequest {
    /// Must be called on the requester's task, after the last byte of the request has been read.
    pub fn start(client: &Client, scope: TicketScope) -> Arc<Self> {
        match RESERVED_REQUEST.try_get() {
            Ok(request) if request.scope.includes_scope(&scope) => request,
            _ => Self::new(client, scope, false),
        }
    }

    fn new(client: &Client, scope: TicketScope, is_reserved: bool) -> Arc<Self> {
        let (translator, times) = (client.0.translator.clone(), client.0.ticket_times.clone());
        let arrived_at = get_arrival_interval().map(|arrival| arrival.start);
        Arc::new(Self {
            acquisition: Mutex::new(Acquisition::start(
                translator.clone(),
                client.0.admission.clone(),
                times.clone(),
                scope.clone(),
                arrived_at,
            )),
            arrived_at,
            signature: build_signature(),
            translator,
            admission: client.0.admission.clone(),
            times,
            scope,
            is_reserved,
        })
    }

    /// Fails if the requester has disconnected, because the ticket may follow its next write.
    pub async fn wait_for_ticket(&self) -> Result<RequestTicket> {
        let result = self.acquisition.lock().result.clone();
        let (held, order, form) = result.await.map_err(|_| ClientError::AlreadyFailed)??;
        check_requester()?;
        Ok(RequestTicket {
            order: TicketOrder {
                is_kept_on_refusal: self.is_reserved,
                ..order
            },
            signature: self.signature,
            held,
            form,
        })
    }

    /// Call after `StaleTicket`. The arrival stays, so the new fence is no later than the old one
    /// could have been.
    pub fn replace_ticket(&self) {
        *self.acquisition.lock() = Acquisition::start(
            self.translator.clone(),
            self.admission.clone(),
            self.times.clone(),
            self.scope.clone(),
            self.arrived_at,
        );
    }
}

impl RequestTicket {
    pub fn get_grant(&self) -> TicketGrant {
        self.held.get_grant()
    }

    pub fn get_fence(&self) -> TicketTime {
        self.order.fence
    }

    /// Makes later mutations wait for another attempt after a refusal, at the cost of their waiting
    /// for this one's commit.
    pub fn keep_on_refusal(&mut self) {
        self.order.is_kept_on_refusal = true;
    }

    /// Sends `operation`, whose keys are plain, under a new request ID. If its bucket has been
    /// replaced by one of another form, the ticket covers other keys, and counts as stale.
    pub async fn commit_operation(
        &self,
        client: &Client,
        lease: &Lease,
        operation: Operation,
    ) -> Result<Commit, CatalogError> {
        let bucket = operation.get_keys().map(|(bucket, _)| bucket.to_owned());
        match (self.send_operation(client, lease, operation).await, bucket) {
            (Err(CatalogError::Refused(Refusal::WrongKeyForm)), Some(bucket)) => {
                client.0.translator.fetch_form(&bucket).await?;
                Err(Refusal::StaleTicket.into())
            }
            (result, _) => result,
        }
    }

    async fn send_operation(
        &self,
        client: &Client,
        lease: &Lease,
        mut operation: Operation,
    ) -> Result<Commit, CatalogError> {
        let translator = &client.0.translator;
        let form = match (&self.form, operation.get_keys()) {
            (_, None) => KeyForm::default(),
            (Some(form), _) => form.clone(),
            (None, Some((bucket, _))) => translator.get_form(bucket).await?,
        };
        let branch = self.order.ticket.branch;
        translator
            .seal_operation(&form, &mut operation, branch)
            .await?;
        let mut mutation = Mutation {
            request_id: lease.allocate_request_id(),
            start: self.get_grant().position,
            operation,
            order: MutationOrder::Ticket(self.order),
            tags_index: None,
            signature: self.signature,
            proposed_unix_ms: None,
            sent_unix_ms: Some(read_wall_clock_ms()),
            name_key_id: form.get_name_key_id(),
        };
        // The writes of one key behind a long copy must not occupy their access key's whole queue.
        let may_wait = || !is_delaying_own_tenant();
        let mut date_wait = DateWait::default();
        loop {
            let send = || self.held.commit_mutation_while(&mutation, may_wait);
            match client.send_until_decided(lease, send).await {
                Ok(commit) => {
                    record_date(commit.date_unix_ms);
                    return Ok(commit);
                }
                Err(error) => sleep(date_wait.compute_retry_delay(error)?).await,
            }
            mutation.request_id = lease.allocate_request_id();
            mutation.sent_unix_ms = Some(read_wall_clock_ms());
        }
    }
}

/// A mutation that is refused with `DatesExhausted` is sent again with the same ticket, which the
/// leader keeps open.
#[derive(Default)]
struct DateWait {
    retry_count: u64,
}

impl DateWait {
    /// Returns the final error if the ticket permits no further attempt.
    fn compute_retry_delay(&mut self, error: CatalogError) -> Result<Duration, CatalogError> {
        match error {
            CatalogError::Refused(Refusal::DatesExhausted { delay_ms }) => {
                self.retry_count += 1;
                // Each attempt is in a later second.
                if self.retry_count > MAX_TICKET_AGE.as_secs() {
                    return Err(Refusal::QueueTimeout.into());
                }
                Ok(Duration::from_millis(delay_ms))
            }
            // A later ticket's mutation was logged in the next second before the refusal was applied.
            CatalogError::Refused(Refusal::Conflict) if self.retry_count > 0 => {
                Err(Refusal::StaleTicket.into())
            }
            error => Err(error),
        }
    }
}

/// Converts the final error of a mutation with a ticket. No attempt can pass its fence.
pub(crate) fn convert_commit_error(error: CatalogError) -> ClientError {
    match error {
        CatalogError::Refused(Refusal::Conflict) => ClientError::OrderUnknown,
        CatalogError::Refused(Refusal::QueueTimeout) => Overloaded::BlockedWrite.into(),
        CatalogError::Refused(refusal @ Refusal::StaleTicket) => ClientError::CatalogUnavailable {
            reason: refusal.to_string(),
        },
        error => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticket_is_replaced_only_after_a_conflict_that_follows_a_date_wait() {
        let mut wait = DateWait::default();
        let mut get_delay = |refusal: Refusal| wait.compute_retry_delay(refusal.into());
        let exhaustion = || Refusal::DatesExhausted { delay_ms: 900 };
        assert_eq!(get_delay(Refusal::Conflict), Err(Refusal::Conflict.into()));
        for _ in 0..MAX_TICKET_AGE.as_secs() {
            assert_eq!(get_delay(exhaustion()), Ok(Duration::from_millis(900)));
        }
        assert_eq!(get_delay(exhaustion()), Err(Refusal::QueueTimeout.into()));
        let expected = Err(Refusal::StaleTicket.into());
        assert_eq!(get_delay(Refusal::Conflict), expected);
    }
}
