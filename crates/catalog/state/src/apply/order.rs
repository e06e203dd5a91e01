//! Decides whether a mutation may discard a row (I11).
//!
//! A row or marker stores the *stamp* of the mutation that wrote it: the time of its ticket, or
//! below feature level 7 its order index. A mutation with a ticket takes effect if everything that
//! it discards has a stamp below its fence, and is refused otherwise.

use super::index_order::IndexOrder;
use super::{ApplyTransaction, Request};
use crate::error::ensure_valid;
use coravel_protocol::command::{Mutation, MutationOrder, Refusal};
use coravel_protocol::ticket::{TicketOrder, TicketTime};
use coravel_types::CommitIndex;

pub(super) enum RequestOrder {
    Ticket(Fence),
    Index(IndexOrder),
}

pub(super) struct Fence {
    order: TicketOrder,
    /// `Header::first_ticket`.
    first_ticket: TicketTime,
    /// The gateway's wall clock, from feature level 10. It dates nothing that a client sees.
    gateway_unix_ms: Option<u64>,
}

impl Fence {
    /// The stamp 0 stands for no mutation. An order index counts as the time of the upgrade.
    fn check_stamp(&self, stamp: CommitIndex) -> Result<(), Refusal> {
        let min_fence = TicketTime(stamp.0.saturating_add(1)).max(self.first_ticket);
        (stamp.0 == 0 || min_fence <= self.order.fence)
            .then_some(())
            .ok_or(Refusal::Conflict)
    }
}

impl Request {
    pub(super) fn get_ticket_time(&self) -> Option<TicketTime> {
        match &self.order {
            RequestOrder::Ticket(fence) => Some(fence.order.ticket.time),
            RequestOrder::Index(_) => None,
        }
    }

    /// Returns a date that both the catalog's clock and the gateway's have reached.
    pub(super) fn get_earliest_date(&self) -> u64 {
        self.proposed_unix_ms
            .min(self.get_gateway_date().unwrap_or(u64::MAX))
    }

    pub(super) fn find_later_gateway_date(&self) -> Option<u64> {
        self.get_gateway_date()
            .filter(|&unix_ms| unix_ms > self.proposed_unix_ms)
    }

    fn get_gateway_date(&self) -> Option<u64> {
        match &self.order {
            RequestOrder::Ticket(fence) => fence.gateway_unix_ms,
            RequestOrder::Index(_) => None,
        }
    }

    pub(super) fn get_index_order(&self) -> Option<&IndexOrder> {
        match &self.order {
            RequestOrder::Ticket(_) => None,
            RequestOrder::Index(order) => Some(order),
        }
    }

    /// Returns the stamp for a version, a part, tags or the marker of a key.
    pub(super) fn get_stamp(&self) -> CommitIndex {
        match &self.order {
            RequestOrder::Ticket(fence) => CommitIndex(fence.order.ticket.time.0),
            RequestOrder::Index(order) => order.get_index(),
        }
    }

    /// Returns the stamp for the marker of a bucket or a setting.
    pub(super) fn get_marker_stamp(&self) -> CommitIndex {
        self.get_ticket_time()
            .map_or(self.start, |time| CommitIndex(time.0))
    }

    /// Refuses the mutation unless it follows the one with `stamp`, whose effect it discards.
    pub(super) fn check_follows_mutation(&self, stamp: CommitIndex) -> Result<(), Refusal> {
        match &self.order {
            RequestOrder::Ticket(fence) => fence.check_stamp(stamp),
            RequestOrder::Index(order) => order.check_follows_mutation(stamp),
        }
    }

    /// Like `check_follows_mutation`, for a bucket, an upload or a setting. Below feature level 7
    /// its row stores only `commit_index`.
    pub(super) fn check_follows_commit(
        &self,
        commit_index: CommitIndex,
        ticket: Option<TicketTime>,
    ) -> Result<(), Refusal> {
        self.check_follows_mutation(compute_row_stamp(commit_index, ticket))
    }

    /// Like `check_follows_mutation`, but checks an order index only if it is backdated.
    pub(super) fn check_late_request(&self, stamp: CommitIndex) -> Result<(), Refusal> {
        match &self.order {
            RequestOrder::Ticket(fence) => fence.check_stamp(stamp),
            RequestOrder::Index(order) => order.check_backdated_index(stamp),
        }
    }

    /// Returns whether the mutation succeeds without effect, because it precedes the one with
    /// `stamp`. A mutation with a ticket is refused instead.
    pub(super) fn check_overtaken(&self, stamp: CommitIndex) -> Result<bool, Refusal> {
        match &self.order {
            RequestOrder::Ticket(fence) => fence.check_stamp(stamp).map(|()| false),
            RequestOrder::Index(order) => order.check_overtaken(stamp),
        }
    }
}

/// Returns the greatest stamp that the mutation which committed at `commit_index` can have had.
pub(super) fn compute_row_stamp(
    commit_index: CommitIndex,
    ticket: Option<TicketTime>,
) -> CommitIndex {
    CommitIndex(ticket.map_or(commit_index.0.saturating_sub(1), |time| time.0))
}

impl ApplyTransaction {
    /// An order in the future would refuse or overtake every write of its key until then.
    pub(super) fn build_order(&self, mutation: &Mutation) -> Result<RequestOrder, Refusal> {
        let (order, start) = match mutation.order {
            MutationOrder::Ticket(order) => {
                let fence = self.build_fence(order, mutation.sent_unix_ms)?;
                (RequestOrder::Ticket(fence), mutation.start.index)
            }
            _ if self.get_rules().requires_tickets => return Err(Refusal::StaleTicket),
            _ => {
                let order = IndexOrder::new(mutation, self.get_rules());
                let start = mutation.start.index.max(order.get_index());
                (RequestOrder::Index(order), start)
            }
        };
        let index = self.get_index();
        ensure_valid!(start < index, "start must be below {index}, got {start}");
        Ok(order)
    }

    fn build_fence(&self, order: TicketOrder, sent_unix_ms: Option<u64>) -> Result<Fence, Refusal> {
        if order.ticket.branch != self.state.branch {
            return Err(Refusal::StaleTicket);
        }
        let (TicketTime(time), TicketTime(fence)) = (order.ticket.time, order.fence);
        let TicketTime(end) = TicketTime::after_unix_ms(self.unix_ms);
        ensure_valid!(time < end, "ticket time must be below {end}, got {time}");
        ensure_valid!(fence <= time, "fence must be at most {time}, got {fence}");
        Ok(Fence {
            order,
            first_ticket: self.state.header.first_ticket.unwrap_or_default(),
            gateway_unix_ms: sent_unix_ms.filter(|_| self.get_rules().checks_gateway_dates),
        })
    }
}
