//! The seeded faults of one round.
//!
//! They stay within the promises: a round destroys data of at most one operator and one catalog
//! replica (P1, I14). Power loss and failing writes destroy nothing that was acknowledged, so they
//! may strike every host at once.

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::engine::HostId;
use coravel_types::Slot;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom, seq::SliceRandom};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockedTraffic {
    Inbound,
    Outbound,
    Both,
    /// Both directions, but only to and from a random half of the other hosts.
    Partial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Kill,
    /// As SIGTERM.
    Stop,
    Pause,
    PowerLoss,
    /// The hosts are cut off from the others, and still reach each other.
    Partition(BlockedTraffic),
    /// The links and the disk become a hundred times as slow.
    Slow,
    /// Some writes and syncs of a node fail with `EIO` or `ENOSPC`.
    DiskErrors,
    DiskFull,
    /// A node's disk stops in the middle of a write or a sync. The node later loses power or is
    /// killed.
    DiskCrash,
    /// Random bytes of a node's disk are inverted. A scrub follows.
    Corrupt,
    /// The node's groups move away during the fault, and back after the round.
    Drain,
    Wipe,
    /// The disk reverts to its content at the start of the round.
    RollBack,
    /// A new operator takes over the slot. The old one is wiped, or returns with its data.
    Replace {
        slot: Slot,
        does_return: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub hosts: Vec<HostId>,
    /// Since the start of the round.
    pub begin_time: Duration,
    pub end_time: Duration,
}

impl Fault {
    pub fn is_storage_loss(&self) -> bool {
        self.kind.destroys_data() && self.hosts[0] >= REPLICA_COUNT
    }
}

impl FaultKind {
    pub fn destroys_data(self) -> bool {
        matches!(
            self,
            Self::Corrupt | Self::Wipe | Self::RollBack | Self::Replace { .. }
        )
    }

    /// Whether a node under this fault answers no gateway.
    pub fn is_total(self) -> bool {
        use FaultKind::*;
        !matches!(
            self,
            Partition(BlockedTraffic::Partial)
                | Slow
                | Drain
                | DiskErrors
                | DiskFull
                | DiskCrash
                | Corrupt
        )
    }
}

struct Planner<'a> {
    cluster: &'a Cluster,
    random: &'a mut SmallRng,
    faults: Vec<Fault>,
}

/// A host has at most one fault.
pub fn generate_round(cluster: &Cluster, leader: HostId, random: &mut SmallRng) -> Vec<Fault> {
    let mut planner = Planner {
        cluster,
        random,
        faults: Vec::new(),
    };
    while planner.faults.is_empty() {
        planner.add_storage_faults();
        planner.add_catalog_faults(leader);
        if planner.random.random_bool(0.3) {
            let (kind, gateway) = (
                planner.choose_interruption(),
                planner.choose_one(&cluster.gateways),
            );
            planner.add_fault(kind, vec![gateway]);
        }
        if planner.random.random_bool(0.3) {
            let all_hosts = (0..REPLICA_COUNT).chain(cluster.list_nodes()).collect();
            let hosts = planner.choose_one(&[all_hosts, cluster.list_nodes()]);
            planner.add_fault(FaultKind::PowerLoss, hosts);
        } else if planner.random.random_bool(0.2) {
            let kind = planner.choose_disk_failure();
            planner.add_fault(kind, cluster.list_nodes());
        }
    }
    planner.faults
}

impl Planner<'_> {
    fn choose_one<T: Clone>(&mut self, choices: &[T]) -> T {
        choices
            .choose(self.random)
            .expect("choices is not empty")
            .clone()
    }

    fn add_fault(&mut self, kind: FaultKind, mut hosts: Vec<HostId>) {
        hosts.retain(|host| !self.faults.iter().any(|fault| fault.hosts.contains(host)));
        // The longest exceed the timeouts for silence, reports, mark-out, garbage and leases.
        let max_duration = self.choose_one(&[100, 1500, 1500, 5000, 5000, 20_000]);
        let begin_time = Duration::from_secs(2).mul_f64(self.random.random());
        let end_time =
            begin_time + Duration::from_millis(max_duration).mul_f64(self.random.random());
        if !hosts.is_empty() {
            self.faults.push(Fault {
                kind,
                hosts,
                begin_time,
                end_time,
            });
        }
    }

    fn choose_interruption(&mut self) -> FaultKind {
        use {BlockedTraffic::*, FaultKind::*};
        let partition = Partition(self.choose_one(&[Inbound, Outbound, Both, Partial]));
        self.choose_one(&[
            Kill, Stop, Pause, Pause, PowerLoss, PowerLoss, partition, partition, partition, Slow,
        ])
    }

    fn choose_disk_failure(&mut self) -> FaultKind {
        self.choose_one(&[
            FaultKind::DiskErrors,
            FaultKind::DiskFull,
            FaultKind::DiskCrash,
        ])
    }

    /// Returns one node or all nodes of `slot`.
    fn choose_nodes(&mut self, slot: Slot) -> Vec<HostId> {
        let hosts = self.cluster.operators[slot.to_index()].hosts.clone();
        let host = self.choose_one(&hosts);
        self.choose_one(&[vec![host], hosts])
    }

    fn add_storage_faults(&mut self) {
        let mut slots = Slot::ALL;
        slots.shuffle(self.random);
        let [slot, ..] = slots;
        match self.random.random_range(0..10) {
            0..3 => {
                let kind = FaultKind::Replace {
                    slot,
                    does_return: self.random.random(),
                };
                self.add_fault(kind, self.cluster.operators[slot.to_index()].hosts.clone());
            }
            3..6 => {
                let kind =
                    self.choose_one(&[FaultKind::Wipe, FaultKind::RollBack, FaultKind::Corrupt]);
                let hosts = self.choose_nodes(slot);
                self.add_fault(kind, hosts);
            }
            _ => {}
        }
        for (slot, probability) in [(slots[1], 0.6), (slots[2], 0.3), (slots[3], 0.1)] {
            if self.random.random_bool(probability) {
                let kinds = [
                    self.choose_interruption(),
                    self.choose_interruption(),
                    self.choose_disk_failure(),
                ];
                let (kind, hosts) = (self.choose_one(&kinds), self.choose_nodes(slot));
                self.add_fault(kind, hosts);
            }
        }
        let hosts = &self.cluster.operators[slots[4].to_index()].hosts;
        if hosts.len() > 1 && self.random.random_bool(0.25) {
            let host = self.choose_one(hosts);
            self.add_fault(FaultKind::Drain, vec![host]);
        }
    }

    fn add_catalog_faults(&mut self, leader: HostId) {
        let mut replicas = Vec::from_iter(0..REPLICA_COUNT);
        replicas.shuffle(self.random);
        if self.random.random_bool(0.7) {
            replicas.sort_by_key(|host| *host != leader);
        }
        if self.random.random_bool(0.25) {
            let kind = self.choose_one(&[FaultKind::Wipe, FaultKind::RollBack]);
            self.add_fault(kind, vec![replicas.remove(0)]);
        }
        if self.random.random_bool(0.6) {
            replicas.truncate(self.choose_one(&[1, 1, 2, 3, REPLICA_COUNT]));
            let kind = self.choose_interruption();
            // A gateway then still reaches a deposed leader.
            if matches!(kind, FaultKind::Partition(_)) && self.random.random() {
                replicas.push(self.cluster.gateways[0]);
            }
            self.add_fault(kind, replicas);
        }
    }
}
