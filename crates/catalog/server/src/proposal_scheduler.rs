//! Decides which waiting commands form the next log entry (I17). No I/O.
//!
//! An entry is applied in one transaction, for which reads wait, so its rows are bounded. The
//! Trust's commands go first. The other queues get equal numbers of rows, and each keeps its order.

use coravel_catalog_state::LogCommand;
use coravel_protocol::command::{Command, Operation};
use coravel_protocol::erasure::ErasureCommand;
use coravel_protocol::versions::VersionOperation;
use coravel_transport::Party;
use coravel_types::HospitalId;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// An entry takes no more commands once it has this many rows, or `MAX_ENTRY_SIZE_BYTES`.
pub const MAX_ENTRY_ROW_COUNT: usize = 1000;
const MAX_ENTRY_SIZE_BYTES: usize = 512 << 10;
/// A longer queue is an excess. Slow disks commit the two pending entries together, and the next two
/// must still be full after the gateways have lowered their limits.
const MAX_WAITING_WEIGHT: u64 = 2500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueueId {
    /// All of a party's commands but its mutations, such as the renewals of upload leases.
    Control(Party),
    /// In one queue, because the order of their tickets must stay.
    Mutations(HospitalId),
}

impl QueueId {
    pub const TRUST: Self = Self::Control(Party::Trust);

    pub fn for_command(command: &LogCommand) -> Self {
        let LogCommand::Client {
            caller, command, ..
        } = command
        else {
            return Self::TRUST;
        };
        match (Party::from(*caller), command) {
            (Party::Hospital(hospital), Command::Mutate(_)) => Self::Mutations(hospital),
            (party, _) => Self::Control(party),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ProposalCost {
    pub row_count: usize,
    pub size_bytes: usize,
    /// The gateway that a mutation is charged to, and 0 for other commands.
    pub gateway_index: u32,
}

impl ProposalCost {
    /// Bytes count as rows in the proportion of an entry's two limits.
    fn compute_weight(self) -> u64 {
        let row_count = self.size_bytes * MAX_ENTRY_ROW_COUNT / MAX_ENTRY_SIZE_BYTES;
        row_count.max(self.row_count).max(1) as u64
    }
}

/// Returns the keys, versions or segments that `command` names, and at least 1.
pub fn count_command_rows(command: &LogCommand) -> usize {
    let LogCommand::Client { command, .. } = command else {
        return 1;
    };
    match command {
        Command::Mutate(mutation) => count_operation_rows(&mutation.operation),
        Command::AbandonSegments { segments, .. } => segments.len().max(1),
        Command::Erasure(ErasureCommand::AddSegments { segments, .. }) => segments.len().max(1),
        _ => 1,
    }
}

pub fn count_operation_rows(operation: &Operation) -> usize {
    let row_count = match operation {
        Operation::DeleteObjects { keys, .. } => keys.len(),
        Operation::Versions(VersionOperation::DeleteVersions { deletions, .. }) => deletions.len(),
        Operation::Versions(VersionOperation::Expire { expiries, .. }) => expiries.len(),
        Operation::PutObject { object, .. }
        | Operation::CompleteUpload { object, .. }
        | Operation::PutPart { part: object, .. } => object.manifest.segments.len(),
        _ => 1,
    };
    row_count.max(1)
}

struct Queue<T> {
    id: QueueId,
    /// Each has the time of its arrival.
    proposals: VecDeque<(Instant, ProposalCost, T)>,
    /// The sum of their weights.
    weight: u64,
    /// The same by `ProposalCost::gateway_index`. No entry is zero.
    gateway_weights: BTreeMap<u32, u64>,
    /// The virtual time at which the first of `proposals` is due.
    due_time: u64,
}

/// Start-time fair queueing, whose virtual time advances by `ProposalCost::compute_weight`.
pub struct ProposalScheduler<T> {
    /// An empty queue stays until it is due, so that a party gains nothing by sending in turns.
    queues: Vec<Queue<T>>,
    virtual_time: u64,
}

impl<T> Default for ProposalScheduler<T> {
    fn default() -> Self {
        Self {
            queues: Vec::new(),
            virtual_time: 0,
        }
    }
}

impl<T> ProposalScheduler<T> {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.proposals.is_empty())
    }

    pub fn push_proposal(&mut self, id: QueueId, cost: ProposalCost, proposal: T, now: Instant) {
        let index = self.queues.iter().position(|queue| queue.id == id);
        let index = index.unwrap_or_else(|| {
            self.queues.push(Queue {
                id,
                proposals: VecDeque::new(),
                weight: 0,
                gateway_weights: BTreeMap::new(),
                due_time: self.virtual_time,
            });
            self.queues.len() - 1
        });
        let queue = &mut self.queues[index];
        queue.proposals.push_back((now, cost, proposal));
        queue.weight += cost.compute_weight();
        *queue.gateway_weights.entry(cost.gateway_index).or_default() += cost.compute_weight();
    }

    /// Returns the age of the queue's oldest proposal if the queues together exceed
    /// `MAX_WAITING_WEIGHT`, and this one exceeds its share of an entry.
    /// A shorter queue is old only because a commit is slow.
    /// Returns `None` for a gateway with less than the average of the queue's weight, because fewer
    /// of its writes would not shorten the queue.
    pub fn find_excess_age(
        &self,
        id: QueueId,
        gateway_index: u32,
        now: Instant,
    ) -> Option<Duration> {
        let queue = self.queues.iter().find(|queue| queue.id == id)?;
        let gateway_weight = queue.gateway_weights.get(&gateway_index)?;
        if gateway_weight * (queue.gateway_weights.len() as u64) < queue.weight {
            return None;
        }
        let weights = self.queues.iter().map(|queue| queue.weight);
        let waiting_count = weights.clone().filter(|&weight| weight > 0).count() as u64;
        let entry_weight = MAX_ENTRY_ROW_COUNT as u64;
        let (queued_at, ..) = queue.proposals.front()?;
        (weights.sum::<u64>() > MAX_WAITING_WEIGHT && queue.weight * waiting_count > entry_weight)
            .then(|| now - *queued_at)
    }

    /// Removes the proposals of the next entry, in the order of the log.
    pub fn take_entry(&mut self) -> Vec<T> {
        let (mut proposals, mut row_count, mut size_bytes) = (Vec::new(), 0, 0);
        while row_count < MAX_ENTRY_ROW_COUNT
            && size_bytes < MAX_ENTRY_SIZE_BYTES
            && let Some((cost, proposal)) = self.pop_proposal()
        {
            row_count += cost.row_count;
            size_bytes += cost.size_bytes;
            proposals.push(proposal);
        }
        self.queues
            .retain(|queue| !queue.proposals.is_empty() || queue.due_time > self.virtual_time);
        proposals
    }

    fn pop_proposal(&mut self) -> Option<(ProposalCost, T)> {
        let queues = self.queues.iter_mut();
        let queue = queues
            .filter(|queue| !queue.proposals.is_empty())
            .min_by_key(|queue| (queue.id != QueueId::TRUST, queue.due_time))?;
        let (_, cost, proposal) = queue.proposals.pop_front()?;
        queue.weight -= cost.compute_weight();
        let gateway_weight =
            queue.gateway_weights.remove(&cost.gateway_index)? - cost.compute_weight();
        if gateway_weight > 0 {
            queue
                .gateway_weights
                .insert(cost.gateway_index, gateway_weight);
        }
        if queue.id != QueueId::TRUST {
            self.virtual_time = self.virtual_time.max(queue.due_time);
            queue.due_time = self.virtual_time + cost.compute_weight();
        }
        Some((cost, proposal))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: QueueId = QueueId::Mutations(HospitalId(1));
    const SECOND: QueueId = QueueId::Mutations(HospitalId(2));

    type Scheduler = ProposalScheduler<(QueueId, usize)>;

    fn push_proposals(scheduler: &mut Scheduler, id: QueueId, count: usize, row_count: usize) {
        let cost = ProposalCost {
            row_count,
            size_bytes: 15 * row_count,
            gateway_index: 0,
        };
        for index in 0..count {
            scheduler.push_proposal(id, cost, (id, index), Instant::now());
        }
    }

    #[test]
    fn entry_is_bounded_by_rows_and_by_bytes() {
        for (row_count, size_bytes, expected_count) in [
            (1000, 15_000, 1),
            (5000, 15_000, 1),
            (1, 100, 1000),
            (1, 64 << 10, 8),
        ] {
            let mut scheduler = ProposalScheduler::default();
            let cost = ProposalCost {
                row_count,
                size_bytes,
                gateway_index: 0,
            };
            (0..2000).for_each(|index| scheduler.push_proposal(FIRST, cost, index, Instant::now()));
            assert_eq!(scheduler.take_entry(), Vec::from_iter(0..expected_count));
        }
    }

    #[test]
    fn control_commands_and_another_hospital_pass_a_backlog() {
        let mut scheduler = Scheduler::default();
        push_proposals(&mut scheduler, FIRST, 128, 1000);
        assert_eq!(scheduler.take_entry(), [(FIRST, 0)]);
        let renewals = QueueId::Control(Party::Hospital(HospitalId(1)));
        for id in [SECOND, renewals, QueueId::TRUST] {
            push_proposals(&mut scheduler, id, 1, 1);
        }
        let expected = [(QueueId::TRUST, 0), (SECOND, 0), (renewals, 0), (FIRST, 1)];
        assert_eq!(scheduler.take_entry(), expected);
    }

    #[test]
    fn backlogged_hospitals_get_equal_rows_in_their_own_order() {
        let mut scheduler = Scheduler::default();
        push_proposals(&mut scheduler, FIRST, 20, 1000);
        push_proposals(&mut scheduler, SECOND, 20_000, 1);
        let mut next_indexes = [0_usize; 2];
        while !scheduler.is_empty() {
            for (id, index) in scheduler.take_entry() {
                let next_index = &mut next_indexes[usize::from(id == SECOND)];
                assert_eq!(index, *next_index);
                *next_index += 1;
            }
            assert!((1000 * next_indexes[0]).abs_diff(next_indexes[1]) <= 1000);
        }
        assert_eq!(next_indexes, [20, 20_000]);
    }

    #[test]
    fn only_a_large_share_of_a_long_queue_is_an_excess() {
        let mut scheduler = Scheduler::default();
        let list_excesses = |scheduler: &Scheduler| {
            let later = Instant::now() + Duration::from_secs(60);
            [FIRST, SECOND].map(|id| scheduler.find_excess_age(id, 0, later).is_some())
        };
        push_proposals(&mut scheduler, FIRST, 2400, 1);
        push_proposals(&mut scheduler, SECOND, 100, 1);
        assert_eq!(list_excesses(&scheduler), [false, false]);
        push_proposals(&mut scheduler, FIRST, 100, 1);
        assert_eq!(list_excesses(&scheduler), [true, false]);
        scheduler.take_entry();
        assert_eq!(list_excesses(&scheduler), [false, false]);
    }

    #[test]
    fn only_the_gateway_that_fills_a_queue_has_an_excess() {
        let (mut scheduler, now) = (Scheduler::default(), Instant::now());
        push_proposals(&mut scheduler, FIRST, 5, 1000);
        let cost = ProposalCost {
            row_count: 1,
            size_bytes: 100,
            gateway_index: 1,
        };
        (0..4000).for_each(|index| scheduler.push_proposal(FIRST, cost, (FIRST, index), now));
        let list_excesses = |scheduler: &Scheduler| {
            [0, 1, 2].map(|index| scheduler.find_excess_age(FIRST, index, now).is_some())
        };
        assert_eq!(list_excesses(&scheduler), [true, false, false]);
        (0..5).for_each(|_| drop(scheduler.take_entry()));
        assert_eq!(list_excesses(&scheduler), [false, true, false]);
    }

    #[test]
    fn hospital_that_empties_its_queue_gets_no_more_rows() {
        let mut scheduler = Scheduler::default();
        push_proposals(&mut scheduler, SECOND, 100_000, 1);
        let (mut large_count, mut small_count) = (0, 0);
        push_proposals(&mut scheduler, FIRST, 1, 5000);
        for _ in 0..60 {
            for (id, _) in scheduler.take_entry() {
                small_count += usize::from(id == SECOND);
                if id == FIRST {
                    large_count += 1;
                    push_proposals(&mut scheduler, FIRST, 1, 5000);
                }
            }
        }
        assert!(small_count.abs_diff(5000 * large_count) <= 5000);
    }
}
