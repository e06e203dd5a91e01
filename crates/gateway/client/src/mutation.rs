//! Commits mutations at most once, and keeps an unknown outcome apart from a refusal (I11).

use crate::lease::Lease;
use crate::tickets::{TicketRequest, convert_commit_error};
use crate::{Client, Result};
use coravel_protocol::command::{Operation, Refusal};
use coravel_protocol::query::GetPosition;
use coravel_protocol::ticket::TicketScope;
use coravel_protocol::versions::VersionOutcome;
use coravel_rpc::CatalogError;
use coravel_types::{ClusterMap, MapVersion};
use std::sync::Arc;

/// Each attempt includes the catalog client's own failover and retries.
const MAX_ATTEMPT_COUNT: u32 = 2;
/// Each replacement follows an election.
pub(crate) const MAX_TICKET_REPLACEMENT_COUNT: u32 = 4;

impl Client {
    /// Returns a map that includes every change committed before the call, if one arrives in time.
    pub(crate) async fn refresh_map(&self) -> Result<Arc<ClusterMap>> {
        let version = self.run_query(GetPosition {}).await?.map_version;
        Ok(self.wait_for_map(version).await)
    }

    /// An older map is safe, because it can only make requests to nodes fail.
    pub(crate) async fn wait_for_map(&self, version: MapVersion) -> Arc<ClusterMap> {
        let view = self.0.monitor.get_view();
        view.wait_for_version(version)
            .await
            .unwrap_or_else(|_| view.get_map())
    }

    /// Commits an operation that stores no segment. `build_operation` gets the current date.
    pub(crate) async fn run_mutation(
        &self,
        scope: TicketScope,
        build_operation: impl Fn(u64) -> Operation,
    ) -> Result<VersionOutcome> {
        let needs_operator_quorum =
            !matches!(scope, TicketScope::Bucket(_) | TicketScope::Setting(_));
        let request = TicketRequest::start(self, scope);
        if needs_operator_quorum {
            self.0.monitor.confirm_operator_quorum().await?;
        }
        let (mut has_replaced_lease, mut replacement_count) = (false, 0);
        loop {
            let lease = self.0.leases.acquire_lease().await?;
            let ticket = request.wait_for_ticket().await?;
            let operation = build_operation(ticket.get_grant().date_unix_ms);
            match ticket.commit_operation(self, &lease, operation).await {
                Ok(commit) => return Ok(commit.versions),
                Err(CatalogError::Refused(Refusal::LeaseClosed)) if !has_replaced_lease => {
                    has_replaced_lease = true;
                }
                Err(CatalogError::Refused(Refusal::StaleTicket))
                    if replacement_count < MAX_TICKET_REPLACEMENT_COUNT =>
                {
                    replacement_count += 1;
                    request.replace_ticket();
                }
                Err(error) => return Err(convert_commit_error(error)),
            }
        }
    }

    /// Like `run_mutation`, for an operation without a date.
    pub(crate) async fn run_operation(&self, operation: Operation) -> Result<()> {
        let scope = TicketScope::for_operation(&operation);
        self.run_mutation(scope, |_| operation.clone())
            .await
            .map(drop)
    }

    /// Calls `send`, which must always send the same request ID of `lease`, until the catalog
    /// decides the mutation.
    pub(crate) async fn send_until_decided<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        lease: &Lease,
        send: impl Fn() -> F,
    ) -> Result<T, CatalogError> {
        self.0.admission.record_prepared_write();
        let mut attempt_count = 0;
        loop {
            let mut result = send().await;
            if let Err(CatalogError::Refused(Refusal::LeaseClosed | Refusal::WrongIncarnation)) =
                result
            {
                self.0.leases.invalidate_lease(lease);
            }
            if attempt_count > 0 {
                result = interpret_retry(result);
            }
            attempt_count += 1;
            if !matches!(result, Err(CatalogError::OutcomeUnknown { .. })) {
                return result;
            }
            if attempt_count == MAX_ATTEMPT_COUNT {
                self.0.metrics.unknown_outcomes.inc();
                return result;
            }
        }
    }
}

/// Returns what the retry of a request with an unknown outcome proves about that request. Only an
/// answer from the catalog's record of request IDs proves anything.
fn interpret_retry<T>(result: Result<T, CatalogError>) -> Result<T, CatalogError> {
    result.map_err(|error| match &error {
        CatalogError::Refused(refusal) if refusal.is_outcome_recorded() => error,
        CatalogError::OutcomeUnknown { .. } => error,
        CatalogError::Refused(_) | CatalogError::Unavailable { .. } => {
            CatalogError::OutcomeUnknown {
                reason: error.to_string(),
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientError, ErrorKind};

    #[test]
    fn retry_is_a_refusal_only_if_the_catalog_recorded_one() {
        let get_kind =
            |error| ClientError::from(interpret_retry::<()>(Err(error)).unwrap_err()).get_kind();
        assert_eq!(interpret_retry(Ok(())), Ok(()));
        assert_eq!(
            get_kind(Refusal::PreconditionFailed.into()),
            ErrorKind::Refused
        );
        for error in [
            Refusal::LeaseClosed.into(),
            Refusal::WrongIncarnation.into(),
            CatalogError::Unavailable {
                reason: String::new(),
            },
        ] {
            assert_eq!(get_kind(error), ErrorKind::OutcomeUnknown);
        }
    }
}
