//! The requests that concern the catalog's lease: the guard of irreversible actions, and the stream
//! on which a node stores heads.

use crate::catalog_client::decode_outcome;
use crate::replica_router::Route;
use crate::{CatalogClient, CatalogError};
use coravel_protocol::catalog::{CatalogReply, CatalogRequest, QueryOutcome};
use coravel_protocol::command::Command;
use coravel_protocol::head::has_catalog_lease;
use coravel_protocol::query::{GetProcess, GetVerdicts, TypedQuery, Verdict};
use coravel_transport::Stream;
use coravel_types::{CatalogHostId, SegmentId, SoftwareVersion};
use std::time::Duration;
use tokio::time::timeout;

/// Covers several heads.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether a settled query justifies an additional head, which costs an fsync on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Waits for the next periodic head.
    Background,
    /// A user's request may be waiting.
    Immediate,
}

fn build_unavailable(cause: impl std::fmt::Display) -> CatalogError {
    CatalogError::Unavailable {
        reason: format!("the nodes have not stored its last commits: {cause}"),
    }
}

impl CatalogClient {
    /// Guards every irreversible action. Like `run_query`, but returns only once the state that
    /// `query` has read is settled: no catalog that lacks it can serve, unless an administrator
    /// accepts its loss. Requires a feature level for which `has_catalog_lease` holds.
    pub async fn run_settled_query<Q: TypedQuery>(
        &self,
        query: Q,
        urgency: Urgency,
    ) -> Result<Q::Response, CatalogError> {
        let request = CatalogRequest::SettledQuery {
            query: query.into(),
            fence: self.get_fence(),
            is_urgent: urgency == Urgency::Immediate,
        };
        let ((), mut stream) = self.send_idempotent(Route::Leader, &request).await?;
        let reply = stream.receive_message::<CatalogReply<QueryOutcome>>();
        let reply = timeout(SETTLEMENT_TIMEOUT, reply)
            .await
            .map_err(build_unavailable)?;
        decode_outcome::<Q>(
            reply
                .map_err(build_unavailable)?
                .map_err(build_unavailable)?,
        )
    }

    /// Precedes a gateway's first mutation in each incarnation. A catalog that has lost commits
    /// waits for the report of each registered gateway, so it must not lose the registration too.
    pub async fn settle_registration(&self) -> Result<(), CatalogError> {
        // A command-line tool has a gateway's identity, but reports nothing after it has exited.
        if !self.get_acknowledgements().has_record() {
            return Ok(());
        }
        let process = self.run_query(GetProcess::FROM_THIS_RELEASE).await?;
        if !has_catalog_lease(process.feature_level) {
            return Ok(());
        }
        if process.record.is_none() {
            self.run_command(Command::RegisterSoftware(SoftwareVersion::get_own()))
                .await?;
        }
        let process = self.run_settled_query(GetProcess::FROM_THIS_RELEASE, Urgency::Immediate);
        match process.await?.record {
            Some(_) => Ok(()),
            None => Err(build_unavailable("it has lost this gateway's registration")),
        }
    }

    /// Returns whether a settled state has the open lease of the uncommitted `segment`. No rollback can
    /// then hide that nodes may store the lease's uploads.
    pub async fn settle_lease(
        &self,
        segment: SegmentId,
        urgency: Urgency,
    ) -> Result<bool, CatalogError> {
        if self.get_acknowledgements().is_settlement_deferred() {
            return Ok(true);
        }
        let process = self.run_query(GetProcess::FROM_THIS_RELEASE).await?;
        if !has_catalog_lease(process.feature_level) {
            return Ok(true);
        }
        let query = GetVerdicts {
            segments: vec![segment],
        };
        Ok(self.run_settled_query(query, urgency).await? == [Verdict::Retained])
    }

    /// Returns a stream to the leader on which the node sends `HeadReport`s.
    pub async fn open_head_stream(&self) -> Result<Stream, CatalogError> {
        let request = CatalogRequest::ExchangeHeads;
        let ((), stream) = self.send_idempotent(Route::Leader, &request).await?;
        Ok(stream)
    }

    /// Starts the next search for the leader at the host after `cursor`, and returns that host.
    /// The hosts may belong to different catalogs, each with its own leader.
    pub fn redirect_leader_search(&self, cursor: CatalogHostId) -> CatalogHostId {
        let mut router = self.get_router().lock();
        let next = router.find_host(cursor, &[cursor]);
        let host = next.map_or(cursor, |(host, _)| host);
        router.record_answer(Route::Leader, host);
        host
    }
}
