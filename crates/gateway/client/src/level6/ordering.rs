//! Orders a mutation by the arrival of its request's last byte (I11, journal/writes.md).
//!
//! A requester may abandon its request unnoticed and write the key through another gateway. So a
//! mutation supersedes only what precedes a position that was known by its deadline, which is
//! `ORDERING_TOLERANCE` after that arrival. Its row stores a position whose query began at most
//! `ORDERING_TOLERANCE` before that arrival, so that no abandoned mutation supersedes it.

use super::positions::{KnownPosition, SAMPLING_INTERVAL};
use crate::requester::{build_signature, get_arrival_interval};
use crate::{Client, ClientError, Result};
use coravel_protocol::command::{CatalogPosition, MutationOrder, MutationSignature, Refusal};
use coravel_types::CommitIndex;
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Requests that arrive within this duration of each other may take effect in either order. It is
/// far below any client's timeout, and above a normal catalog query.
const ORDERING_TOLERANCE: Duration = Duration::from_millis(100);
/// Bounds the attempts of a mutation that has no deadline.
const MAX_CONFLICT_COUNT: u32 = 8;

/// A position that was read after the first byte of the request arrived.
#[derive(Clone, Copy)]
pub(super) struct MutationStart {
    position: CatalogPosition,
    queried_at: Instant,
    received_at: Instant,
    /// Stands in for the history, which a long transfer outlasts.
    saved_position: Option<KnownPosition>,
}

/// The start and the order of a mutation's next attempt.
pub(super) struct MutationOrdering {
    pub start: CatalogPosition,
    pub order: MutationOrder,
    pub signature: Option<MutationSignature>,
    /// When the last byte of the request arrived. `None` without a requester.
    arrival: Option<Range<Instant>>,
    /// Whether the attempt must take effect at a position that was known by the deadline.
    is_backdated: bool,
    /// False for tags and parts, whose records do not show whether a backdated mutation wrote them,
    /// for a deletion of several keys, which could be overtaken in only some of them, and for a
    /// completion, which removes its upload only at its commit.
    pub may_be_overtaken: bool,
    conflict_count: u32,
    saved_position: Option<KnownPosition>,
}

impl Client {
    pub(super) async fn read_start(&self) -> Result<MutationStart> {
        let queried_at = Instant::now();
        Ok(MutationStart {
            position: self.query_position().await?.position,
            queried_at,
            received_at: Instant::now(),
            saved_position: None,
        })
    }

    /// Like `read_start`, for a write whose transfer follows. Must be called on the requester's
    /// task; the result may be spawned.
    pub(super) fn read_transfer_start(
        &self,
    ) -> impl Future<Output = Result<MutationStart>> + use<> {
        let (client, arrival) = (self.clone(), get_arrival_interval());
        async move {
            let start = client.read_start().await?;
            let deadline = arrival.map(|arrival| arrival.start + ORDERING_TOLERANCE);
            Ok(MutationStart {
                saved_position: deadline
                    .and_then(|time| client.0.level6.positions.find_position(time)),
                ..start
            })
        }
    }

    /// Reads the catalog's position, so that a write whose preparation takes long can still be
    /// ordered by its arrival. A failure can only cause that write's refusal.
    pub async fn sample_position(&self) {
        if !self.uses_tickets() {
            drop(self.query_position().await);
        }
    }

    /// Keeps the known position recent between writes, so that a write which meets a stall at its
    /// arrival can supersede what other gateways have acknowledged before. Never returns.
    pub async fn track_positions(self) {
        let (view, positions) = (self.0.monitor.get_view(), &self.0.level6.positions);
        let mut maps = view.subscribe_map();
        loop {
            // The restore of an old backup lowers the level.
            tokio::select! {
                () = positions.sample_positions(view.get_catalog(), ORDERING_TOLERANCE),
                    if !self.uses_tickets() => {}
                result = maps.changed() => result.expect("the view keeps the sender"),
            }
        }
    }

    /// Replaces a `start` that was read long before the request's last byte, or after its deadline.
    /// Only for writes of a whole version: the catalog orders those by the start alone.
    pub(super) async fn select_timely_start(&self, start: MutationStart) -> Result<MutationStart> {
        let Some(arrival) = get_arrival_interval() else {
            return Ok(start);
        };
        let deadline = arrival.start + ORDERING_TOLERANCE;
        let is_outdated = start.queried_at + ORDERING_TOLERANCE < arrival.end;
        let min_queried_at = if is_outdated {
            arrival.end - ORDERING_TOLERANCE
        } else if deadline < start.received_at {
            arrival.end
        } else {
            return Ok(start);
        };
        let replacement = match self.0.level6.positions.find_position(deadline) {
            Some(known) if known.queried_at >= Some(min_queried_at) => MutationStart {
                position: known.position,
                queried_at: min_queried_at,
                received_at: deadline,
                ..start
            },
            _ if is_outdated => MutationStart {
                saved_position: start.saved_position,
                ..self.read_start().await?
            },
            _ => start,
        };
        if replacement.position.incarnation != start.position.incarnation {
            return Err(Refusal::WrongIncarnation.into());
        }
        Ok(replacement)
    }

    /// Call when a request's last byte has been read. If the request takes long and nothing else
    /// commits, this renews the lease, so that the request does not tie with an older one.
    pub(super) async fn advance_idle_catalog(&self) -> Option<()> {
        let (positions, started_at) = (&self.0.level6.positions, Instant::now());
        sleep(SAMPLING_INTERVAL).await;
        let mut position = positions.find_position(Instant::now())?.position;
        if !positions.is_reached_after(position.index, started_at - ORDERING_TOLERANCE / 2) {
            let lease = self.0.leases.acquire_lease().await.ok()?;
            self.0.leases.renew_lease(&lease).await.ok()?;
            position.index.0 += 1;
            positions.record_position(position, None);
        }
        Some(())
    }
}

impl MutationOrdering {
    /// Must be called on the requester's task, after the last byte of the request has been read.
    pub fn new(client: &Client, start: MutationStart) -> Result<Self> {
        let mut ordering = Self {
            start: start.position,
            order: MutationOrder::StartOrConflict,
            signature: build_signature(),
            arrival: get_arrival_interval(),
            is_backdated: false,
            may_be_overtaken: true,
            conflict_count: 0,
            saved_position: start.saved_position,
        };
        if let Some(deadline) = ordering.find_missed_deadline(start.received_at) {
            // The operation may rest on a lookup that was late too, so it is never merely overtaken.
            let index = ordering.find_position(client, deadline)?.position.index;
            if index < start.position.index {
                ordering.set_backdated_index(index);
            }
        }
        Ok(ordering)
    }

    /// Returns the position before which the attempt supersedes every mutation.
    pub fn get_position(&self) -> CatalogPosition {
        let index = match self.order {
            MutationOrder::Index(index) | MutationOrder::Backdated(index) => index,
            MutationOrder::Start | MutationOrder::StartOrConflict | MutationOrder::Ticket(_) => {
                self.start.index
            }
        };
        CatalogPosition {
            index,
            ..self.start
        }
    }

    /// Prepares another attempt after a `Conflict`. Otherwise returns the error for `refusal`.
    pub async fn recover_from_refusal(&mut self, client: &Client, refusal: Refusal) -> Result<()> {
        let is_first_attempt = self.order == MutationOrder::StartOrConflict;
        match refusal {
            Refusal::Conflict if self.is_backdated => return self.advance_backdating(client).await,
            // The bucket may have been created after the backdated start.
            Refusal::NoSuchBucket if self.is_backdated && is_first_attempt => {
                return Err(ClientError::OrderUnknown);
            }
            Refusal::Conflict if self.conflict_count < MAX_CONFLICT_COUNT => {}
            refusal => return Err(refusal.into()),
        }
        self.conflict_count += 1;
        let current = client.read_start().await?;
        let missed_deadline = self.find_missed_deadline(current.received_at);
        if !is_first_attempt {
            // A conditional or backdated mutation has committed, which this one must supersede.
            if missed_deadline.is_some() || current.position.incarnation != self.start.incarnation {
                return Err(Refusal::Conflict.into());
            }
            self.order = MutationOrder::Index(current.position.index);
            return Ok(());
        }
        let Some(deadline) = missed_deadline else {
            return self.order_at_index(client, current.position.index);
        };
        let known = self.find_position(client, deadline)?;
        let index = known.position.index;
        if self.follows_arrival(known) {
            return self.order_at_index(client, index);
        }
        self.backdate_attempt(index)
    }

    /// Returns the latest index that the catalog is known to have reached by the deadline.
    pub async fn read_latest_index(&self, client: &Client) -> Result<CommitIndex> {
        let current = client.read_start().await?;
        Ok(match self.find_missed_deadline(current.received_at) {
            Some(deadline) => self.find_position(client, deadline)?.position.index,
            None => current.position.index,
        })
    }

    /// Lets writes at `index` or later overtake the attempt, if they are concurrent with it. An
    /// idle catalog stays at one index, so a write at `index` may have been abandoned long ago.
    fn order_at_index(&mut self, client: &Client, index: CommitIndex) -> Result<()> {
        let is_recent = self.arrival.as_ref().is_none_or(|arrival| {
            let earliest_time = arrival.end - ORDERING_TOLERANCE;
            client
                .0
                .level6
                .positions
                .is_reached_after(index, earliest_time)
        });
        if is_recent && self.may_be_overtaken {
            self.order = MutationOrder::Index(index);
            return Ok(());
        }
        self.backdate_attempt(index)
    }

    /// Prepares another backdated attempt, if a later index was known by the deadline.
    async fn advance_backdating(&mut self, client: &Client) -> Result<()> {
        if self.conflict_count >= MAX_CONFLICT_COUNT {
            return Err(ClientError::OrderUnknown);
        }
        self.conflict_count += 1;
        let index = self.read_latest_index(client).await?;
        self.backdate_attempt(index)
    }

    /// Makes the attempt supersede what precedes `index`, and fail if anything else has committed.
    fn backdate_attempt(&mut self, index: CommitIndex) -> Result<()> {
        if index <= self.get_position().index {
            return Err(ClientError::OrderUnknown);
        }
        self.set_backdated_index(index);
        Ok(())
    }

    fn set_backdated_index(&mut self, index: CommitIndex) {
        (self.is_backdated, self.order) = (true, MutationOrder::Backdated(index));
    }

    fn find_missed_deadline(&self, time: Instant) -> Option<Instant> {
        Some(self.arrival.as_ref()?.start + ORDERING_TOLERANCE).filter(|&deadline| deadline < time)
    }

    /// If so, a write beyond `known` was acknowledged after the last byte arrived, and the mutation
    /// may be ordered before it.
    fn follows_arrival(&self, known: KnownPosition) -> bool {
        known.queried_at >= self.arrival.as_ref().map(|arrival| arrival.end)
    }

    fn find_position(&self, client: &Client, deadline: Instant) -> Result<KnownPosition> {
        let saved = self
            .saved_position
            .filter(|saved| saved.known_at <= deadline);
        match client.0.level6.positions.find_position(deadline).or(saved) {
            Some(known) if known.position.incarnation == self.start.incarnation => Ok(known),
            _ => Err(ClientError::OrderUnknown),
        }
    }
}
