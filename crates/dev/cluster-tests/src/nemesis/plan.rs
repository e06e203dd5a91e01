//! The seeded schedule of faults.
//!
//! It stays within the promises. A round destroys data of at most one operator and one catalog
//! replica, or two replicas while no other fault affects the catalog, and
//! the next round starts only after they have been restored (P1, I14).

use crate::BlockedTraffic;
use coravel_types::{SLOT_COUNT, Slot};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom, seq::SliceRandom};
use std::time::Duration;

/// The processes that a fault applies to. Names are resolved when the round starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Node(Slot),
    Operator(Slot),
    Gateway,
    Leader,
    Follower,
    /// The replica that answers most of the gateways' lookups.
    MostQueriedReplica,
    LeaderAndFollower,
    /// In a partition, the gateway still reaches the deposed leader.
    LeaderAndGateway,
    /// Three followers.
    CatalogMajority,
    AllReplicas,
}

/// A fault that destroys no data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    Kill,
    Pause,
    Partition(BlockedTraffic),
}

/// What is corrupted in a replica that keeps running, and receives no error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Corruption {
    StateFile,
    Log,
    /// A table is emptied during a restart, with valid page checksums.
    Rows,
    /// The replica is wiped, and the snapshot that it receives is changed before the import.
    Snapshot,
    /// Always the same host's, whatever the target.
    Archive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Interrupt(Interruption),
    /// SIGTERM, then a restart.
    Stop,
    /// The node's groups move away during the round, and back after it.
    Drain,
    Wipe,
    /// The data directory reverts to its content at the start of the round.
    RollBack,
    /// Files are damaged: a node's while it runs, a replica's while it is down.
    Corrupt,
    CorruptSilently(Corruption),
    /// A new operator takes over the slot. The old one is wiped, or returns with its data.
    Replace {
        does_return: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    pub target: Target,
    /// Since the previous fault of the round began.
    pub begin_delay: Duration,
    /// Since the previous fault of the round ended, or since the last one began.
    pub end_delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Round {
    /// Faults that overlap. They end in the order in which they began.
    Faults(Vec<Fault>),
    /// Reachable operators go 6, 5, 4, 3 and back.
    QuorumSequence([(Slot, Interruption); 3]),
}

impl FaultKind {
    pub fn destroys_data(self) -> bool {
        !matches!(self, Self::Interrupt(_) | Self::Stop | Self::Drain)
    }
}

/// Returns `round_count` rounds of faults, and one quorum sequence among them.
pub fn generate_plan(random: &mut SmallRng, round_count: usize) -> Vec<Round> {
    let mut rounds: Vec<Round> = (0..round_count).map(|_| generate_round(random)).collect();
    let [first, second, third, ..] = shuffle_slots(random);
    let steps = [first, second, third].map(|slot| {
        if random.random_bool(0.2) {
            (slot, Interruption::Partition(BlockedTraffic::NodeCallers))
        } else {
            (slot, choose_interruption(random))
        }
    });
    rounds.insert(
        random.random_range(0..=round_count),
        Round::QuorumSequence(steps),
    );
    rounds
}

/// Inserts `round_count` rounds of silent corruption, most of them while groups change owners.
pub fn insert_corruption_rounds(plan: &mut Vec<Round>, random: &mut SmallRng, round_count: usize) {
    use Corruption::*;
    for _ in 0..round_count {
        let slot = choose_one(random, &Slot::ALL);
        let replace = FaultKind::Replace {
            does_return: random.random(),
        };
        let mut choices = match random.random_range(0..5) {
            0..2 => vec![(FaultKind::Drain, Target::Node(slot))],
            2..4 => vec![(replace, Target::Operator(slot))],
            _ => Vec::new(),
        };
        let corruption = choose_one(random, &[StateFile, StateFile, Log, Rows, Rows]);
        let target = choose_one(random, &[Target::Leader, Target::MostQueriedReplica]);
        choices.push((FaultKind::CorruptSilently(corruption), target));
        // The corrupt leader is then the source of the snapshot.
        if target == Target::Leader && random.random() {
            choices.push((FaultKind::CorruptSilently(Snapshot), Target::Follower));
        }
        if random.random_bool(0.3) {
            choices.push((FaultKind::CorruptSilently(Archive), Target::Follower));
        }
        let round = schedule_faults(random, choices);
        // Not first, so that the catalog has rows to corrupt.
        plan.insert(random.random_range(1..=plan.len()), round);
    }
}

fn generate_round(random: &mut SmallRng) -> Round {
    let slots = shuffle_slots(random);
    let mut choices = Vec::new();
    while choices.is_empty() {
        if random.random_bool(0.5) {
            choices.push(choose_data_loss(random, slots[0]));
        }
        for (slot, probability) in [(slots[1], 0.45), (slots[2], 0.1)] {
            if random.random_bool(probability) {
                choices.push((
                    choose_storage_fault(random),
                    choose_storage_target(random, slot),
                ));
            }
        }
        if random.random_bool(0.2) {
            choices.push((
                FaultKind::Drain,
                Target::Node(slots[random.random_range(1..4)]),
            ));
        }
        if random.random_bool(0.65) {
            choices.extend(choose_catalog_faults(random));
        }
        if random.random_bool(0.35) {
            choices.push((choose_lossless_kind(random), Target::Gateway));
        }
    }
    schedule_faults(random, choices)
}

fn schedule_faults(random: &mut SmallRng, mut choices: Vec<(FaultKind, Target)>) -> Round {
    choices.shuffle(random);
    let faults = choices
        .into_iter()
        .enumerate()
        .map(|(index, (kind, target))| {
            // The longest delays exceed the timeouts for silence, reports, mark-out and garbage.
            let max_end_ms = match index {
                0 if random.random_bool(0.2) => 5000,
                0 => 1500,
                _ => 400,
            };
            Fault {
                kind,
                target,
                begin_delay: Duration::from_millis(random.random_range(0..500)),
                end_delay: Duration::from_millis(random.random_range(0..max_end_ms)),
            }
        });
    Round::Faults(faults.collect())
}

fn shuffle_slots(random: &mut SmallRng) -> [Slot; SLOT_COUNT] {
    let mut slots = Slot::ALL;
    slots.shuffle(random);
    slots
}

fn choose_one<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(random).expect("choices is not empty")
}

fn choose_interruption(random: &mut SmallRng) -> Interruption {
    let traffic = choose_one(
        random,
        &[
            BlockedTraffic::Inbound,
            BlockedTraffic::Outbound,
            BlockedTraffic::Both,
        ],
    );
    choose_one(
        random,
        &[
            Interruption::Kill,
            Interruption::Pause,
            Interruption::Partition(traffic),
        ],
    )
}

fn choose_lossless_kind(random: &mut SmallRng) -> FaultKind {
    if random.random_bool(0.1) {
        FaultKind::Stop
    } else {
        FaultKind::Interrupt(choose_interruption(random))
    }
}

/// Adds the partitions under which the catalog and the gateways disagree about a node.
fn choose_storage_fault(random: &mut SmallRng) -> FaultKind {
    let traffic = choose_one(
        random,
        &[BlockedTraffic::NodeCallers, BlockedTraffic::CatalogLinks],
    );
    if random.random_bool(0.3) {
        FaultKind::Interrupt(Interruption::Partition(traffic))
    } else {
        choose_lossless_kind(random)
    }
}

fn choose_storage_target(random: &mut SmallRng, slot: Slot) -> Target {
    choose_one(random, &[Target::Node(slot), Target::Operator(slot)])
}

fn choose_disk_fault(random: &mut SmallRng) -> FaultKind {
    choose_one(
        random,
        &[FaultKind::Wipe, FaultKind::RollBack, FaultKind::Corrupt],
    )
}

fn choose_data_loss(random: &mut SmallRng, slot: Slot) -> (FaultKind, Target) {
    if random.random_bool(0.25) {
        (
            FaultKind::Replace {
                does_return: random.random(),
            },
            Target::Operator(slot),
        )
    } else {
        (
            choose_disk_fault(random),
            choose_storage_target(random, slot),
        )
    }
}

fn choose_catalog_faults(random: &mut SmallRng) -> Vec<(FaultKind, Target)> {
    use Target::*;
    let one_replica = choose_one(random, &[Leader, Follower]);
    match random.random_range(0..10) {
        0..2 => vec![(
            FaultKind::Interrupt(Interruption::Partition(BlockedTraffic::Both)),
            LeaderAndGateway,
        )],
        2..7 => {
            let target = choose_one(
                random,
                &[
                    Leader,
                    Leader,
                    LeaderAndFollower,
                    CatalogMajority,
                    AllReplicas,
                ],
            );
            vec![(choose_lossless_kind(random), target)]
        }
        7 => vec![(choose_disk_fault(random), one_replica)],
        _ => vec![
            (choose_disk_fault(random), one_replica),
            (FaultKind::Interrupt(Interruption::Kill), AllReplicas),
        ],
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn round_destroys_data_of_at_most_one_operator_and_one_replica() {
        let generate_rounds = || generate_plan(&mut SmallRng::seed_from_u64(1), 1000);
        assert_eq!(generate_rounds(), generate_rounds());
        for round in generate_rounds() {
            let Round::Faults(faults) = round else {
                continue;
            };
            let targets = faults
                .iter()
                .filter(|fault| fault.kind.destroys_data())
                .map(|fault| fault.target);
            let (operators, replicas): (Vec<_>, Vec<_>) =
                targets.partition(|target| matches!(target, Target::Node(_) | Target::Operator(_)));
            assert!(operators.len() <= 1);
            assert!(matches!(
                replicas[..],
                [] | [Target::Leader | Target::Follower]
            ));
        }
    }
}
