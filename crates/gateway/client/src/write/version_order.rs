//! The order and the date of a version of an object or of a part.

use crate::lease::Lease;
use crate::mutation::MAX_TICKET_REPLACEMENT_COUNT;
use crate::tickets::{TicketRequest, convert_commit_error};
use crate::{Client, Result};
use coravel_protocol::command::{ObjectName, Operation, Refusal};
use coravel_protocol::ticket::TicketScope;
use coravel_rpc::{CatalogError, Commit};
use coravel_segment::{RecoveryRecord, SegmentRole};
use coravel_types::{CommitIndex, MapVersion};
use std::sync::Arc;

/// Every method must be called on the requester's task.
pub(super) struct VersionOrder {
    client: Client,
    /// `None` until the last byte has arrived.
    request: Option<Arc<TicketRequest>>,
    /// The map under which the first segment was placed.
    first_map_version: MapVersion,
    replacement_count: u32,
}

fn build_scope(record: &RecoveryRecord) -> TicketScope {
    let name = ObjectName {
        bucket: record.bucket.clone(),
        key: record.key.clone(),
    };
    match record.role {
        SegmentRole::Object => TicketScope::for_key(&name),
        SegmentRole::Part {
            upload,
            part_number,
        } => TicketScope::Part {
            upload,
            part_number,
        },
        SegmentRole::Completion { upload, .. } => TicketScope::Completion(name, upload),
    }
}

impl VersionOrder {
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            request: None,
            first_map_version: MapVersion::default(),
            replacement_count: 0,
        }
    }

    /// Call once the first segment has its owners.
    pub fn record_first_map(&mut self) {
        self.first_map_version = self.client.get_map_version();
    }

    /// Call after the last byte of the request has arrived.
    pub fn request_ticket(&mut self, record: &RecoveryRecord) {
        self.request
            .get_or_insert_with(|| TicketRequest::start(&self.client, build_scope(record)));
    }

    fn get_request(&self) -> &TicketRequest {
        (self.request.as_ref()).expect("complete_record has requested the ticket")
    }

    /// Sets the order and the date in `record`, which is that of the last segment.
    pub async fn complete_record(&mut self, record: &mut RecoveryRecord) -> Result<()> {
        self.request_ticket(record);
        let ticket = self.get_request().wait_for_ticket().await?;
        let grant = ticket.get_grant();
        if grant.position.incarnation != self.first_map_version.incarnation {
            return Err(Refusal::WrongIncarnation.into());
        }
        record.modified_unix_ms = grant.date_unix_ms;
        record.start_incarnation = grant.position.incarnation;
        // The fences of a key's commits ascend like their tickets. Unlike its ticket, the fence
        // of a delayed write also precedes the write that it must not undo.
        record.start_index = CommitIndex(ticket.get_fence().0);
        Ok(())
    }

    /// `build_operation` gets the date to seal.
    pub async fn commit_version(
        &self,
        lease: &Lease,
        build_operation: impl Fn(u64) -> Operation,
    ) -> Result<Result<Commit, CatalogError>> {
        let mut ticket = self.get_request().wait_for_ticket().await?;
        // In these cases the catalog may ask for the segments to be stored again.
        if self.client.get_map_version() != self.first_map_version || !lease.is_valid() {
            ticket.keep_on_refusal();
        }
        let operation = build_operation(ticket.get_grant().date_unix_ms);
        Ok(ticket
            .commit_operation(&self.client, lease, operation)
            .await)
    }

    /// Updates `record` for another attempt if `refusal` concerns only the order of the last one.
    /// Otherwise returns the error for `refusal`.
    pub async fn recover_from_refusal(
        &mut self,
        refusal: Refusal,
        record: &mut RecoveryRecord,
    ) -> Result<()> {
        if refusal != Refusal::StaleTicket || self.replacement_count >= MAX_TICKET_REPLACEMENT_COUNT
        {
            return Err(convert_commit_error(refusal.into()));
        }
        self.get_request().replace_ticket();
        self.replacement_count += 1;
        self.complete_record(record).await
    }
}
