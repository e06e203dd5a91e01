//! Catalog requests with failover, hedging and bounded retries.

use crate::Acknowledgements;
use crate::Urgency;
use crate::leader_load::LeaderLoad;
use crate::replica_router::{Relay, ReplicaRouter, Route};
use crate::retry_policy::RetryPolicy;
use coravel_protocol::catalog::{
    Acknowledgement, CatalogFailure, CatalogReply, CatalogRequest, CommandOutcome,
    IncarnationFence, IncludedPositions, QueryOutcome,
};
use coravel_protocol::command::{CatalogPosition, Command, Refusal};
use coravel_protocol::head::LeaseStatus;
use coravel_protocol::history::{BranchPosition, CommitHistory};
use coravel_protocol::query::GetProcess;
use coravel_protocol::query::{GetPosition, TypedQuery};
use coravel_protocol::revocation::{RevocationNonce, SignedRevocationList};
use coravel_protocol::status::{
    AffectedObjectCursor, AffectedObjectPage, ClusterStatus, FaultReport,
};
use coravel_runtime::{Priority, SteppedSleep};
use coravel_transport::{Endpoint, Stream, StreamOptions, TransportError, TunnelOpener};
use coravel_types::tagged::Tagged;
use coravel_types::{CatalogHostId, CommitIndex, Identity, NodeId, SegmentId};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Bounds one request, over all its attempts. It covers several elections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Long, because hedging covers a silent replica and a short timeout costs keepalive frames.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection to the leader that takes longer is also attempted through a follower.
const RELAY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    /// The request had no effect and never will.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The request had no effect and never will.
    #[error("the catalog is unavailable: {reason}")]
    Unavailable { reason: String },
    /// The command may have committed, or may commit later.
    #[error("the outcome of the catalog command is unknown: {reason}")]
    OutcomeUnknown { reason: String },
}

#[derive(Debug, thiserror::Error)]
enum AttemptError {
    #[error(transparent)]
    Failure(#[from] CatalogFailure),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

pub(crate) fn decode_outcome<Q: TypedQuery>(
    outcome: QueryOutcome,
) -> Result<Q::Response, CatalogError> {
    Q::decode_response(&outcome?).map_err(|error| CatalogError::Unavailable {
        reason: format!("cannot decode the query's response: {error}"),
    })
}

/// Returns whether the number of such requests grows with the hospital's writes.
fn is_part_of_write(request: &CatalogRequest) -> bool {
    matches!(
        request,
        CatalogRequest::Command(Command::Mutate(_), ..)
            | CatalogRequest::AcquireTicket(..)
            | CatalogRequest::RenewTicket(_)
            | CatalogRequest::ReleaseTicket(_)
    )
}

fn build_stream_options() -> StreamOptions {
    StreamOptions {
        silence_timeout: SILENCE_TIMEOUT,
        ..Default::default()
    }
}

/// A client of the five catalog replicas.
#[derive(Clone)]
pub struct CatalogClient {
    endpoint: Endpoint,
    router: Arc<Mutex<ReplicaRouter>>,
    leader_load: Arc<Mutex<LeaderLoad>>,
    acknowledgements: Arc<Acknowledgements>,
}

impl CatalogClient {
    pub fn new(endpoint: Endpoint, addresses: BTreeMap<CatalogHostId, String>) -> Self {
        let router = ReplicaRouter::new(addresses, rand::random::<u32>() as usize);
        Self {
            endpoint,
            router: Arc::new(Mutex::new(router)),
            leader_load: Arc::default(),
            acknowledgements: Arc::default(),
        }
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn get_acknowledgements(&self) -> Arc<Acknowledgements> {
        self.acknowledgements.clone()
    }

    /// Returns when the leader last signalled that this hospital's writes have a standing queue.
    pub fn get_overload_time(&self) -> Option<Instant> {
        self.leader_load.lock().overloaded_at
    }

    pub(crate) fn record_queue_age(&self, queue_age_ms: Option<u32>) {
        if queue_age_ms.is_some() {
            self.leader_load.lock().overloaded_at = Some(Instant::now());
        }
    }

    pub async fn run_query<Q: TypedQuery>(&self, query: Q) -> Result<Q::Response, CatalogError> {
        let route = if self.is_node() {
            Route::Any
        } else {
            Route::PreferLeader
        };
        let request = CatalogRequest::Query(query.into(), self.get_fence());
        decode_outcome::<Q>(self.send_idempotent(route, &request).await?.0)
    }

    /// Makes one attempt on `host`, without a timeout of its own.
    pub async fn run_query_on_host<Q: TypedQuery>(
        &self,
        host: CatalogHostId,
        query: Q,
    ) -> Result<Q::Response, CatalogError> {
        let build_error = |cause: &dyn std::fmt::Display| CatalogError::Unavailable {
            reason: format!("catalog {host}: {cause}"),
        };
        let address = self.router.lock().get_address(host);
        let address = address.ok_or_else(|| build_error(&"its address is unknown"))?;
        let request = CatalogRequest::Query(query.into(), self.get_fence());
        let result = self
            .run_attempt(host, &address, &request, &AtomicUsize::new(0))
            .await;
        decode_outcome::<Q>(result.map_err(|error| build_error(&error))?.0)
    }

    /// Returns the responses of two replicas, for a decision that one corrupt disk must not make.
    /// A catalog with a single host answers both.
    pub async fn run_query_twice<Q: TypedQuery>(
        &self,
        query: Q,
    ) -> Result<[Q::Response; 2], CatalogError> {
        let (first, second) = self.run_query_twice_if(query, |_| true).await?;
        Ok([first, second.expect("needs_second always holds")])
    }

    /// Like `run_query_twice`, but asks again only if `needs_second` holds for the first response.
    pub async fn run_query_twice_if<Q: TypedQuery>(
        &self,
        query: Q,
        needs_second: impl FnOnce(&Q::Response) -> bool,
    ) -> Result<(Q::Response, Option<Q::Response>), CatalogError> {
        let request = CatalogRequest::Query(query.into(), self.get_fence());
        let (first, stream) = self.send_idempotent(Route::Any, &request).await?;
        let first = decode_outcome::<Q>(first)?;
        if !needs_second(&first) {
            return Ok((first, None));
        }
        let route = match stream.get_peer() {
            Identity::Catalog(host) if self.router.lock().count_replicas() > 1 => {
                Route::Except(host)
            }
            _ => Route::Any,
        };
        let (second, _) = self.send_idempotent(route, &request).await?;
        Ok((first, Some(decode_outcome::<Q>(second)?)))
    }

    /// Retries `command` unchanged, so a mutation keeps its request ID.
    pub async fn run_command(&self, command: Command) -> Result<(), CatalogError> {
        self.commit_command(command, || true).await.map(drop)
    }

    /// Sends a mutation again after `QueueTimeout`, while `may_wait` holds or an attempt is undecided,
    /// as a hedge to a slow follower is.
    pub(crate) async fn commit_command(
        &self,
        command: Command,
        may_wait: impl Fn() -> bool,
    ) -> Result<Acknowledgement, CatalogError> {
        // Nodes delete the segments of a closed lease, also those whose commit was lost.
        let positions = matches!(command, Command::CloseLease { .. })
            .then(|| self.list_reportable_positions())
            .filter(|positions| positions.iter().any(|position| position.branch.is_some()));
        if positions.is_some() {
            // A leader of release 0.9.0 ignores the positions of a command.
            Box::pin(self.report_positions(false)).await?;
        }
        let min_position = self.compute_min_position(&command);
        let is_mutation = min_position.is_some();
        if is_mutation && self.acknowledgements.is_record_new() {
            // With this mutation's position, the record would not be new after a restart.
            Box::pin(self.report_positions(true)).await?;
        }
        let request = CatalogRequest::Command(command, self.get_fence(), positions);
        let undecided_count = AtomicUsize::new(0);
        let result = loop {
            let result = self.send_request::<Result<Acknowledgement, Refusal>>(
                Route::Leader,
                &request,
                &undecided_count,
            );
            match result.await {
                Ok((Err(Refusal::QueueTimeout), _))
                    if undecided_count.load(Relaxed) > 0 || may_wait() => {}
                result => break result,
            }
        };
        let may_have_applied = undecided_count.into_inner() > 0;
        match result {
            Ok((Err(refusal), _))
                if is_mutation && may_have_applied && !refusal.is_outcome_recorded() =>
            {
                Err(CatalogError::OutcomeUnknown {
                    reason: refusal.to_string(),
                })
            }
            Ok((outcome, _)) => {
                let acknowledgement = outcome?;
                self.record_queue_age(acknowledgement.queue_age_ms);
                if let Some(position) = acknowledgement.position.or(min_position) {
                    self.acknowledgements.record_position(position).await;
                }
                Ok(acknowledgement)
            }
            Err(reason) if may_have_applied => Err(CatalogError::OutcomeUnknown { reason }),
            Err(reason) => Err(CatalogError::Unavailable { reason }),
        }
    }

    /// Returns the earliest position at which `command` can commit, if it is a mutation.
    fn compute_min_position(&self, command: &Command) -> Option<BranchPosition> {
        let Command::Mutate(mutation) = command else {
            return None;
        };
        let CatalogPosition { incarnation, index } = mutation.start;
        let index = index.max(self.acknowledgements.get_lower_bound(incarnation));
        Some(BranchPosition {
            incarnation,
            index: CommitIndex(index.0.saturating_add(1)),
            branch: None,
        })
    }

    fn list_reportable_positions(&self) -> Vec<BranchPosition> {
        let superseded = self.endpoint.get_superseded_incarnations();
        let mut positions = self.acknowledgements.list_positions();
        positions.retain(|position| {
            position.branch.is_some() || superseded.contains(&position.incarnation)
        });
        positions
    }

    /// Lets the leader check that it has this client's last acknowledged mutations. `is_complete`
    /// asserts that they include those of the gateway's earlier runs.
    pub(crate) async fn report_positions(&self, is_complete: bool) -> Result<(), CatalogError> {
        let positions = self.list_reportable_positions();
        if is_complete || !positions.is_empty() {
            let is_new = is_complete && self.acknowledgements.is_record_new();
            let [complete_flag, new_flag] = [is_complete, is_new].map(|flag| flag.then_some(true));
            let request = CatalogRequest::ReportPositions(positions, complete_flag, new_flag);
            let (IncludedPositions(included), _) =
                self.send_idempotent(Route::Leader, &request).await?;
            if is_new {
                self.acknowledgements.mark_record_reported();
            }
            self.acknowledgements
                .remove_implied_positions(&included.unwrap_or_default());
        }
        Ok(())
    }

    /// Returns once no catalog that lacks this client's mutations can serve. A process without a
    /// record of its acknowledgements calls it before it reports success, because nothing else
    /// would reveal their loss.
    pub async fn settle_mutations(&self) -> Result<(), CatalogError> {
        let mut positions = self.acknowledgements.list_positions();
        positions.retain(|position| position.branch.is_some());
        // A repeated command may have found its changes made, and made none.
        let query = self.run_settled_query(GetProcess::FROM_THIS_RELEASE, Urgency::Immediate);
        query.await?;
        if positions.is_empty() {
            return Ok(());
        }
        // A rollback may have preceded the settlement.
        let request = CatalogRequest::ReportPositions(positions.clone(), None, None);
        let (IncludedPositions(included), _) =
            self.send_idempotent(Route::Leader, &request).await?;
        if included.unwrap_or_default() == positions {
            return Ok(());
        }
        let reason = "a restore or a rollback has lost some of the changes".to_owned();
        Err(CatalogError::OutcomeUnknown { reason })
    }

    pub async fn get_commit_history(&self) -> Result<CommitHistory, CatalogError> {
        let request = CatalogRequest::GetCommitHistory(self.get_fence());
        Ok(self.send_idempotent(Route::Any, &request).await?.0)
    }

    pub async fn get_status(&self) -> Result<ClusterStatus, CatalogError> {
        Ok(self
            .send_idempotent(Route::Leader, &CatalogRequest::GetStatus)
            .await?
            .0)
    }

    pub async fn get_lease_status(&self) -> Result<LeaseStatus, CatalogError> {
        let request = CatalogRequest::GetLeaseStatus;
        Ok(self.send_idempotent(Route::Leader, &request).await?.0)
    }

    /// Sends `CatalogRequest::AcceptLostHead`.
    pub async fn accept_lost_head(
        &self,
        position: Option<CatalogPosition>,
        is_unfenced: bool,
    ) -> Result<(), CatalogError> {
        let request = CatalogRequest::AcceptLostHead {
            position,
            is_unfenced,
        };
        let reply = self.send_idempotent::<CommandOutcome>(Route::Leader, &request);
        reply.await?.0.map_err(CatalogError::Refused)
    }

    pub async fn list_affected_objects(
        &self,
        cursor: AffectedObjectCursor,
    ) -> Result<AffectedObjectPage, CatalogError> {
        let request = CatalogRequest::ListAffectedObjects(cursor);
        Ok(self.send_idempotent(Route::Leader, &request).await?.0)
    }

    pub async fn report_fault(&self, report: FaultReport) -> Result<(), CatalogError> {
        let request = CatalogRequest::ReportFault(report);
        self.send_idempotent::<()>(Route::Leader, &request).await?;
        Ok(())
    }

    pub async fn list_findings(&self) -> Result<Vec<(NodeId, SegmentId)>, CatalogError> {
        let request = CatalogRequest::ListFindings;
        Ok(self.send_idempotent(Route::Leader, &request).await?.0)
    }

    pub(crate) async fn fetch_revocation_list(
        &self,
        nonce: RevocationNonce,
    ) -> Result<SignedRevocationList, CatalogError> {
        let request = CatalogRequest::SignRevocationList(nonce);
        Ok(self.send_idempotent(Route::Any, &request).await?.0)
    }

    /// Returns a stream to the leader on which the node sends `NodeReport`s.
    pub async fn open_report_stream(&self) -> Result<Stream, CatalogError> {
        Ok(self
            .send_idempotent::<()>(Route::Leader, &CatalogRequest::ReportNode)
            .await?
            .1)
    }

    pub(crate) fn get_router(&self) -> &Mutex<ReplicaRouter> {
        &self.router
    }

    pub(crate) fn get_fence(&self) -> IncarnationFence {
        Some(self.endpoint.get_superseded_incarnations()).filter(|fence| !fence.is_empty())
    }

    pub(crate) fn is_node(&self) -> bool {
        matches!(self.endpoint.get_identity(), Identity::Node(_))
    }

    pub(crate) async fn send_idempotent<T: Tagged>(
        &self,
        route: Route,
        request: &CatalogRequest,
    ) -> Result<(T, Stream), CatalogError> {
        let result = self
            .send_request(route, request, &AtomicUsize::new(0))
            .await;
        result.map_err(|reason| CatalogError::Unavailable { reason })
    }

    /// Tries replicas until one answers, with at most one attempt in flight per replica. Returns
    /// the last error's text after `REQUEST_TIMEOUT`.
    ///
    /// A redirect adds one attempt and leaves the rotation where it is. A replica that is cut off
    /// names its last leader indefinitely, and must not keep the request from the other replicas.
    async fn send_request<T: Tagged>(
        &self,
        route: Route,
        request: &CatalogRequest,
        undecided_count: &AtomicUsize,
    ) -> Result<(T, Stream), String> {
        let (started_at, policy) = (Instant::now(), self.get_retry_policy());
        let mut next_attempt_at = started_at;
        let mut expiry = SteppedSleep::new(REQUEST_TIMEOUT);
        let mut next_host = self.router.lock().get_first_host(route);
        let mut redirect = None;
        let mut attempts = FuturesUnordered::new();
        let mut hosts_in_flight = Vec::from_iter(route.get_excluded_host());
        let mut failure_count = 0_usize;
        let (mut answered_hosts, mut last_redirect) = (Vec::new(), None);
        let mut last_error = format!("no replica answered within {REQUEST_TIMEOUT:?}");
        loop {
            let now = Instant::now();
            let is_retry = failure_count > 0 || !attempts.is_empty();
            let exceeds_budget = || {
                is_retry
                    && is_part_of_write(request)
                    && !self.leader_load.lock().admit_retry(&hosts_in_flight, now)
            };
            if now >= next_attempt_at
                && redirect.is_none()
                && (self.is_receiving_large_reply(route, &hosts_in_flight) || exceeds_budget())
            {
                next_attempt_at = now + policy.hedge_delay;
            }
            if now >= next_attempt_at {
                next_attempt_at = now + policy.hedge_delay;
                let is_redirected = redirect.is_some();
                let start = redirect.take().unwrap_or(next_host);
                let replica = self.router.lock().find_host(start, &hosts_in_flight);
                if let Some((host, address)) = replica {
                    hosts_in_flight.push(host);
                    if !is_redirected {
                        next_host = CatalogHostId(host.0.wrapping_add(1));
                    }
                    attempts.push(async move {
                        let attempt = self.run_attempt(host, &address, request, undecided_count);
                        (host, is_redirected, attempt.await)
                    });
                }
            }
            let (host, is_redirected, result) = tokio::select! {
                biased;
                Some(finished) = attempts.next() => finished,
                () = &mut expiry => break,
                () = sleep_until(next_attempt_at) => continue,
            };
            let error = match result {
                Ok(answer) => {
                    self.router.lock().record_answer(route, host);
                    if route == Route::Leader {
                        self.leader_load.lock().record_answer(host, Instant::now());
                    }
                    return Ok(answer);
                }
                Err(error) => error,
            };
            hosts_in_flight.retain(|other| *other != host);
            if matches!(error, AttemptError::Failure(_)) && !answered_hosts.contains(&host) {
                answered_hosts.push(host);
            }
            if matches!(error, AttemptError::Transport(_)) {
                self.router.lock().release_relay(host);
            }
            failure_count += 1;
            let retry_count = failure_count.saturating_sub(self.router.lock().count_replicas());
            let mut retry_delay = policy.compute_retry_delay(retry_count);
            if let AttemptError::Failure(CatalogFailure::NotLeader {
                leader: Some(leader),
            }) = error
            {
                last_redirect = Some((host, leader));
                self.router.lock().record_relay(Relay {
                    leader,
                    follower: host,
                    is_in_use: false,
                });
                if hosts_in_flight.contains(&leader) {
                    // The leader is slow or about to be replaced. If it is overloaded, frequent
                    // attempts by every waiting request would keep it so.
                    retry_delay = started_at.elapsed().min(REQUEST_TIMEOUT) / 4;
                } else if !is_redirected {
                    redirect = Some(leader);
                }
            }
            last_error = format!("catalog {host}: {error}");
            next_attempt_at = Instant::now() + retry_delay;
        }
        if let Some((follower, leader)) = last_redirect
            && !answered_hosts.contains(&leader)
        {
            // A leader that answers other requests is busy, and its successor would be too.
            let recent_time = started_at + REQUEST_TIMEOUT / 2;
            if !(self.leader_load.lock()).has_answered_since(leader, recent_time) {
                self.report_unreachable_leader(follower, leader);
            }
            return Err(format!(
                "the leader, catalog {leader}, did not answer within {REQUEST_TIMEOUT:?}"
            ));
        }
        Err(last_error)
    }

    /// Returns whether a replica with an attempt in flight is sending a large reply. The awaited
    /// reply is that one or queued behind it, and a hedge would add a copy to the same link.
    fn is_receiving_large_reply(&self, route: Route, hosts_in_flight: &[CatalogHostId]) -> bool {
        let since = Instant::now() - self.get_retry_policy().hedge_delay;
        hosts_in_flight.iter().any(|&host| {
            route.get_excluded_host() != Some(host)
                && self
                    .endpoint
                    .has_large_input_since(Identity::Catalog(host), since)
        })
    }

    /// On a gateway or node, asks `follower` for another leader, and does not await the reply.
    fn report_unreachable_leader(&self, follower: CatalogHostId, leader: CatalogHostId) {
        let address = self.router.lock().get_address(follower);
        if let (Identity::Gateway(_) | Identity::Node(_), Some(address)) =
            (self.endpoint.get_identity(), address)
        {
            let client = self.clone();
            let report = async move {
                let mut stream = client.open_stream(follower, &address).await?;
                stream
                    .send_message(&CatalogRequest::ReportUnreachableLeader(leader))
                    .await?;
                stream.receive_message::<CatalogReply<()>>().await
            };
            self.endpoint
                .get_executors()
                .spawn(Priority::Foreground, async {
                    drop(timeout(REQUEST_TIMEOUT, report).await)
                });
        }
    }

    pub(crate) fn get_retry_policy(&self) -> RetryPolicy {
        RetryPolicy::new(self.endpoint.get_identity(), self.router.lock().node_count)
    }

    /// `undecided_count` counts this attempt from its first byte until a reply decides it.
    async fn run_attempt<T: Tagged>(
        &self,
        host: CatalogHostId,
        address: &str,
        request: &CatalogRequest,
        undecided_count: &AtomicUsize,
    ) -> Result<(T, Stream), AttemptError> {
        if request.get_fence().is_none()
            && let fence @ Some(_) = self.get_fence()
        {
            Box::pin(self.check_incarnation(host, address, fence)).await?;
        }
        let mut stream = self.open_stream(host, address).await?;
        undecided_count.fetch_add(1, Relaxed);
        stream.send_message(request).await?;
        let reply: CatalogReply<T> = stream.receive_message().await?;
        if !matches!(reply, Err(CatalogFailure::OutcomeUnknown { .. })) {
            undecided_count.fetch_sub(1, Relaxed);
        }
        if let Err(CatalogFailure::NotLeader {
            leader: Some(leader),
        }) = reply
            && self.router.lock().get_address(leader).is_none()
        {
            Box::pin(self.refresh_addresses(host, address)).await?;
        }
        Ok((reply?, stream))
    }

    /// Fails if the incarnation of `host` is in `fence`, before a request that does not carry it.
    async fn check_incarnation(
        &self,
        host: CatalogHostId,
        address: &str,
        fence: IncarnationFence,
    ) -> Result<(), AttemptError> {
        if self.fetch_addresses(host, address).await?.is_ok() {
            return Ok(());
        }
        // A replica of release 0.6.0 refuses that request, and one without a lease refuses this one.
        let mut stream = self.open_stream(host, address).await?;
        let request = CatalogRequest::Query(GetPosition {}.into(), fence);
        stream.send_message(&request).await?;
        let reply: CatalogReply<QueryOutcome> = stream.receive_message().await?;
        Ok(reply.map(drop)?)
    }

    async fn fetch_addresses(
        &self,
        host: CatalogHostId,
        address: &str,
    ) -> Result<CatalogReply<BTreeMap<CatalogHostId, String>>, TransportError> {
        let mut stream = self.open_stream(host, address).await?;
        let request = CatalogRequest::GetCatalogAddresses(self.get_fence());
        stream.send_message(&request).await?;
        stream.receive_message().await
    }

    /// Reads the catalog's hosts from the map of `host`. A client without a `ClusterView` has no
    /// other way to reach a leader that joined after its configuration was written.
    async fn refresh_addresses(
        &self,
        host: CatalogHostId,
        address: &str,
    ) -> Result<(), AttemptError> {
        let addresses = self.fetch_addresses(host, address).await??;
        self.router.lock().add_addresses(&addresses);
        Ok(())
    }

    /// Prefers a direct connection. While a relay is in use, each call also dials `host` in the
    /// background, so that streams return to the direct route once it works.
    async fn open_stream(
        &self,
        host: CatalogHostId,
        address: &str,
    ) -> Result<Stream, TransportError> {
        let direct = async {
            let (peer, options) = (Identity::Catalog(host), build_stream_options());
            let result = self.endpoint.open_stream(peer, address, options).await;
            result.inspect(|_| self.router.lock().release_relay(host))
        };
        let open_relayed_stream = || Box::pin(self.open_relayed_stream(host));
        let relayed = async {
            if !(self.router.lock().find_relay(host)).is_some_and(|relay| relay.is_in_use) {
                sleep(RELAY_DELAY).await;
            }
            loop {
                if let Some(stream) = open_relayed_stream().await {
                    return stream;
                }
                // The request's hedged attempts bring a redirect from another follower.
                self.router.lock().release_relay(host);
                sleep(self.get_retry_policy().hedge_delay).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = direct => result,
            stream = relayed => Ok(stream),
        };
        match result {
            Err(error @ TransportError::Connect { .. }) => open_relayed_stream().await.ok_or(error),
            result => result,
        }
    }

    /// Returns `None` unless a follower has named `host` as its leader, and relays to it.
    async fn open_relayed_stream(&self, host: CatalogHostId) -> Option<Stream> {
        let relay = self.router.lock().find_relay(host)?;
        let address = self.router.lock().get_address(relay.follower)?;
        let [leader, follower] = [host, relay.follower].map(Identity::Catalog);
        let (endpoint, options) = (self.endpoint.clone(), build_stream_options());
        let tunnel: TunnelOpener = Arc::new(move || {
            let (endpoint, address) = (endpoint.clone(), address.clone());
            let opening = async move {
                let mut stream = endpoint.open_stream(follower, &address, options).await?;
                stream
                    .send_message(&CatalogRequest::OpenTunnel(host))
                    .await?;
                stream.receive_message::<CatalogReply<()>>().await??;
                Ok::<_, AttemptError>(stream)
            };
            Box::pin(opening.map(|result| result.map_err(io::Error::other)))
        });
        let opening = self
            .endpoint
            .open_relayed_stream(leader, follower, &tunnel, options);
        let stream = opening.await.ok()?;
        self.router.lock().record_relay(Relay {
            is_in_use: true,
            ..relay
        });
        Some(stream)
    }
}
