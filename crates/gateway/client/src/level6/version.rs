//! Estimates the position and the date of a version of an object or of a part.

use super::ordering::{MutationOrdering, MutationStart};
use super::positions::SAMPLING_INTERVAL;
use super::slow_clock::get_signer_clock;
use crate::lease::Lease;
use crate::requester::check_requester;
use crate::{Client, ClientError, Result};
use coravel_protocol::command::{Operation, Refusal};
use coravel_rpc::CatalogError;
use coravel_segment::{RecoveryRecord, SegmentRole};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// The earliest modification time that the catalog accepts changes at most once per second.
/// One correction may be for a delay.
const MAX_TIME_CORRECTION_COUNT: u32 = 5;

/// Reads the catalog's position during the transfer of a version.
pub(crate) struct TransferEstimator {
    start: AbortOnDropHandle<Result<MutationStart>>,
    /// Supplies a position from the time of the last byte, which is known only in retrospect.
    position_sampler: AbortOnDropHandle<()>,
}

/// The order of a version whose last byte has arrived.
pub(crate) struct EstimatedOrdering {
    client: Client,
    ordering: MutationOrdering,
    _position_sampler: AbortOnDropHandle<()>,
    _catalog_advancer: AbortOnDropHandle<Option<()>>,
}

impl TransferEstimator {
    /// Must be called on the requester's task.
    pub fn start(client: &Client) -> Self {
        let state = client.0.clone();
        let sampler = async move {
            let catalog = state.monitor.get_view().get_catalog();
            let positions = &state.level6.positions;
            positions.sample_positions(catalog, SAMPLING_INTERVAL).await;
        };
        Self {
            start: AbortOnDropHandle::new(tokio::spawn(client.read_transfer_start())),
            position_sampler: AbortOnDropHandle::new(tokio::spawn(sampler)),
        }
    }

    /// Call after the last byte. Sets the position and the date in `record`.
    pub async fn finish(
        self,
        client: &Client,
        record: &mut RecoveryRecord,
    ) -> Result<EstimatedOrdering> {
        let advancing_client = client.clone();
        let advancer = async move { advancing_client.advance_idle_catalog().await };
        let advancer = AbortOnDropHandle::new(tokio::spawn(advancer));
        let start = self
            .start
            .await
            .unwrap_or(Err(ClientError::AlreadyFailed))?;
        let start = client.select_timely_start(start).await?;
        let mut ordering = MutationOrdering::new(client, start)?;
        ordering.may_be_overtaken = matches!(record.role, SegmentRole::Object);
        let estimate = EstimatedOrdering {
            client: client.clone(),
            ordering,
            _position_sampler: self.position_sampler,
            _catalog_advancer: advancer,
        };
        estimate.update_record(record).await?;
        Ok(estimate)
    }
}

impl EstimatedOrdering {
    /// Sets the position by which salvage orders the version, unless the requester has gone: a
    /// position that was read after that could follow the requester's next write (I11).
    async fn update_record(&self, record: &mut RecoveryRecord) -> Result<()> {
        record.modified_unix_ms = self.read_modified_unix_ms().await?;
        check_requester()?;
        let position = self.ordering.get_position();
        (record.start_incarnation, record.start_index) = (position.incarnation, position.index);
        Ok(())
    }

    async fn read_modified_unix_ms(&self) -> Result<u64> {
        let (view, state) = (self.client.0.monitor.get_view(), &self.client.0.level6);
        if let Some(signer) = get_signer_clock() {
            Box::pin(state.slow_clock_check.check_wall_clock(view, signer)).await?;
        }
        state
            .positions
            .require_clock_check(view.get_catalog())
            .await?;
        Ok(state.positions.read_modified_unix_ms())
    }

    /// Returns the date of the committed version. Calls `build_operation` with another date if this
    /// gateway's clock is behind the key's modification time, or once if the commit was delayed.
    pub async fn commit_version(
        &self,
        lease: &Lease,
        build_operation: impl Fn(u64) -> Operation,
    ) -> Result<Result<u64, CatalogError>> {
        // The catalog takes the commit for the start of the version's age, and nodes may have been slow.
        let (first_unix_ms, dated_at) = (self.read_modified_unix_ms().await?, Instant::now());
        let (mut modified_unix_ms, mut correction_count) = (first_unix_ms, 0);
        loop {
            let operation = build_operation(modified_unix_ms);
            check_requester()?;
            let positions = &self.client.0.level6.positions;
            let sent_unix_ms = positions
                .estimate_replica_clock_ms()
                .filter(|_| correction_count == 0);
            let commit =
                self.client
                    .commit_mutation(lease, &self.ordering, operation, sent_unix_ms);
            match commit.await {
                Err(CatalogError::Refused(Refusal::ModifiedTimeTooEarly { min_unix_ms }))
                    if correction_count < MAX_TIME_CORRECTION_COUNT =>
                {
                    // The wall clock may have stepped since it was compared with the replicas'.
                    let unix_ms = first_unix_ms + dated_at.elapsed().as_millis() as u64;
                    modified_unix_ms = min_unix_ms.max(unix_ms);
                    correction_count += 1;
                }
                result => return Ok(result.map(|()| modified_unix_ms)),
            }
        }
    }

    /// Prepares another attempt after a `Conflict`, and updates `record` for it. Otherwise returns
    /// the error for `refusal`.
    pub async fn recover_from_refusal(
        &mut self,
        refusal: Refusal,
        record: &mut RecoveryRecord,
    ) -> Result<()> {
        self.ordering
            .recover_from_refusal(&self.client, refusal)
            .await?;
        self.update_record(record).await
    }
}
