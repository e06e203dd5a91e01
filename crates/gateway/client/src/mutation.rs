//! Commits mutations at most once, and keeps an unknown outcome apart from a refusal (I11).

use crate::lease::Lease;
use crate::ordering::MutationOrdering;
use crate::positions::SAMPLING_INTERVAL;
use crate::requester::check_requester;
use crate::{Client, Result};
use coravel_protocol::command::{CatalogPosition, Command, Mutation, Operation, Refusal};
use coravel_protocol::query::PositionResponse;
use coravel_rpc::CatalogError;
use coravel_types::{ClusterMap, CommitIndex, MapVersion};
use futures::future::join;
use std::sync::Arc;
use std::time::Duration;

/// Each attempt includes the catalog client's own failover and retries.
const MAX_ATTEMPT_COUNT: u32 = 2;
const MAX_TAGS_CONFLICT_COUNT: u32 = 32;
const TAGS_LOCK_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Outlasts two of the catalog's locks.
const MAX_TAGS_LOCK_RETRY_COUNT: u32 = 100;

impl Client {
    pub(crate) async fn query_position(&self) -> Result<PositionResponse> {
        let catalog = self.0.monitor.get_view().get_catalog();
        Ok(self.0.positions.query_position(catalog).await?)
    }

    /// Returns a map that includes every change committed before the call, if one arrives in time.
    pub(crate) async fn refresh_map(&self) -> Result<Arc<ClusterMap>> {
        let version = self.query_position().await?.map_version;
        Ok(self.wait_for_map(version).await)
    }

    /// An older map is safe, because it can only make requests to nodes fail.
    pub(crate) async fn wait_for_map(&self, version: MapVersion) -> Arc<ClusterMap> {
        let view = self.0.monitor.get_view();
        view.wait_for_version(version)
            .await
            .unwrap_or_else(|_| view.get_map())
    }

    /// Commits an operation on a bucket or a setting.
    pub(crate) async fn run_mutation(&self, operation: Operation) -> Result<()> {
        let start = self.read_start().await?;
        let ordering = MutationOrdering::new(self, start)?;
        self.commit_under_any_lease(ordering, operation).await
    }

    /// Commits an operation on objects that stores no segment, if five operators answer (I10).
    pub(crate) async fn run_object_mutation(&self, operation: Operation) -> Result<()> {
        let catalog = self.0.monitor.get_view().get_catalog();
        let track_positions = join(
            self.0
                .positions
                .sample_positions(catalog, SAMPLING_INTERVAL),
            self.advance_idle_catalog(),
        );
        tokio::select! {
            result = self.commit_with_operator_quorum(operation) => result,
            _ = track_positions => unreachable!("sampling never ends"),
        }
    }

    async fn commit_with_operator_quorum(&self, operation: Operation) -> Result<()> {
        let (start, ()) =
            tokio::try_join!(self.read_start(), self.0.monitor.confirm_operator_quorum())?;
        let ordering = MutationOrdering::new(self, start)?;
        self.commit_under_any_lease(ordering, operation).await
    }

    async fn commit_under_any_lease(
        &self,
        mut ordering: MutationOrdering,
        operation: Operation,
    ) -> Result<()> {
        ordering.may_be_overtaken =
            matches!(&operation, Operation::DeleteObjects { keys, .. } if keys.len() == 1);
        if let Operation::SetTags { .. } | Operation::SetSetting { .. } = operation {
            ordering.check_lookup_order()?;
        }
        let (mut has_replaced_lease, mut lock_retry_count) = (false, 0);
        loop {
            let lease = self.0.leases.acquire_lease().await?;
            check_requester()?;
            match self
                .commit_mutation(&lease, &ordering, operation.clone(), None)
                .await
            {
                Err(CatalogError::Refused(Refusal::LeaseClosed)) if !has_replaced_lease => {
                    has_replaced_lease = true;
                }
                Err(CatalogError::Refused(Refusal::TagsLocked))
                    if lock_retry_count < MAX_TAGS_LOCK_RETRY_COUNT =>
                {
                    lock_retry_count += 1;
                    tokio::time::sleep(TAGS_LOCK_RETRY_DELAY).await;
                }
                Err(CatalogError::Refused(refusal)) => {
                    ordering.recover_from_refusal(self, refusal).await?;
                }
                result => return Ok(result?),
            }
        }
    }

    /// Sends `operation`, and repeats it while only tags from before its deadline conflict with it.
    pub(crate) async fn commit_mutation(
        &self,
        lease: &Lease,
        ordering: &MutationOrdering,
        operation: Operation,
        sent_unix_ms: Option<u64>,
    ) -> Result<(), CatalogError> {
        let mut tags_index = None;
        for _ in 0..MAX_TAGS_CONFLICT_COUNT {
            match self
                .send_mutation(lease, ordering, &operation, tags_index, sent_unix_ms)
                .await
            {
                Err(CatalogError::Refused(Refusal::TagsConflict)) => {}
                result => return result,
            }
            let index = ordering.read_latest_index(self).await.ok();
            if index <= tags_index || check_requester().is_err() {
                break;
            }
            tags_index = index;
        }
        Err(Refusal::TagsConflict.into())
    }

    /// Sends `operation` under one new request ID until the catalog decides it.
    async fn send_mutation(
        &self,
        lease: &Lease,
        ordering: &MutationOrdering,
        operation: &Operation,
        tags_index: Option<CommitIndex>,
        sent_unix_ms: Option<u64>,
    ) -> Result<(), CatalogError> {
        let mutation = Mutation {
            request_id: lease.allocate_request_id(),
            start: ordering.start,
            operation: operation.clone(),
            order: ordering.order,
            tags_index,
            signature: ordering.signature,
            proposed_unix_ms: None,
            sent_unix_ms,
        };
        let catalog = self.0.monitor.get_view().get_catalog();
        let mut outcome = Ok(());
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            let result = catalog
                .run_command(Command::Mutate(Box::new(mutation.clone())))
                .await;
            if let Err(CatalogError::Refused(Refusal::LeaseClosed | Refusal::WrongIncarnation)) =
                result
            {
                self.0.leases.invalidate_lease(lease);
            }
            if result.is_ok() {
                // The commit follows both positions. The key's next write may need to know that.
                let index = ordering.start.index.max(ordering.get_position().index);
                let position = CatalogPosition {
                    index: CommitIndex(index.0 + 1),
                    ..ordering.start
                };
                self.0.positions.record_position(position, None);
            }
            outcome = if attempt_index == 0 {
                result
            } else {
                interpret_retry(result)
            };
            if !matches!(outcome, Err(CatalogError::OutcomeUnknown { .. })) {
                return outcome;
            }
        }
        self.0.metrics.unknown_outcomes.inc();
        outcome
    }
}

/// Returns what the retry of a request with an unknown outcome proves about that request. Only an
/// answer from the catalog's record of request IDs proves anything.
fn interpret_retry(result: Result<(), CatalogError>) -> Result<(), CatalogError> {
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
            |error| ClientError::from(interpret_retry(Err(error)).unwrap_err()).get_kind();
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
