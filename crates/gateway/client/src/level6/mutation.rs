//! Commits a mutation at an estimated position.

use super::ordering::MutationOrdering;
use super::positions::SAMPLING_INTERVAL;
use crate::lease::Lease;
use crate::requester::check_requester;
use crate::{Client, ObjectName, Result, StoredObject};
use coravel_protocol::command::{CatalogPosition, Command, Mutation, Operation, Refusal};
use coravel_protocol::query::PositionResponse;
use coravel_protocol::versions::VersionName;
use coravel_rpc::CatalogError;
use coravel_types::CommitIndex;
use futures::future::join;
use std::time::Duration;

const MAX_TAGS_CONFLICT_COUNT: u32 = 32;
const TAGS_LOCK_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Outlasts two of the catalog's locks.
const MAX_TAGS_LOCK_RETRY_COUNT: u32 = 100;

impl Client {
    pub(super) async fn query_position(&self) -> Result<PositionResponse> {
        let catalog = self.0.monitor.get_view().get_catalog();
        Ok(self.0.level6.positions.query_position(catalog).await?)
    }

    /// Like `lookup_version`, for a caller that will write. It reads a position meanwhile, because
    /// the write's own may then be too late to order it.
    pub async fn lookup_version_for_write(
        &self,
        name: &ObjectName,
        version: Option<VersionName>,
    ) -> Result<StoredObject> {
        tokio::join!(self.lookup_version(name, version), self.sample_position()).0
    }

    /// Commits an operation that stores no segment.
    pub(crate) async fn run_estimated_mutation(&self, operation: Operation) -> Result<()> {
        let (Operation::CreateBucket { .. }
        | Operation::DeleteBucket { .. }
        | Operation::SetSetting { .. }) = operation
        else {
            return self.run_object_mutation(operation).await;
        };
        let start = self.read_start().await?;
        let ordering = MutationOrdering::new(self, start)?;
        self.commit_under_any_lease(ordering, operation).await
    }

    /// Commits an operation on objects that stores no segment, if five operators answer (I10).
    async fn run_object_mutation(&self, operation: Operation) -> Result<()> {
        let catalog = self.0.monitor.get_view().get_catalog();
        let track_positions = join(
            self.0
                .level6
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
    pub(super) async fn commit_mutation(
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
        // The request has started before the first map, and its bucket may be sealed.
        if self.0.translator.supports_sealed_names() == Some(true) {
            return Err(Refusal::StaleTicket.into());
        }
        let mutation = Mutation {
            request_id: lease.allocate_request_id(),
            start: ordering.start,
            operation: operation.clone(),
            order: ordering.order,
            tags_index,
            signature: ordering.signature,
            proposed_unix_ms: None,
            sent_unix_ms,
            name_key_id: None,
        };
        let catalog = self.0.monitor.get_view().get_catalog();
        let send = || catalog.run_command(Command::Mutate(Box::new(mutation.clone())));
        self.send_until_decided(lease, send).await?;
        // The commit follows both positions. The key's next write may need to know that.
        let index = ordering.start.index.max(ordering.get_position().index);
        let position = CatalogPosition {
            index: CommitIndex(index.0 + 1),
            ..ordering.start
        };
        self.0.level6.positions.record_position(position, None);
        Ok(())
    }
}
