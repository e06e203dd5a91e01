//! Begins and ends the faults of one round.

use super::Run;
use super::plan::{BlockedTraffic, Fault, FaultKind};
use crate::cluster::{DISK_CAPACITY_BYTES, get_host_name};
use crate::engine::{HostId, HostModel, get_elapsed_time, with_world};
use anyhow::Result;
use coravel_disk::Fault as DiskFault;
use coravel_history::Action;
use coravel_protocol::command::AdminCommand;
use coravel_types::OperatorId;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};

const SLOWDOWN_FACTOR: u32 = 100;
const MAX_CORRUPT_BYTE_COUNT: usize = 30;
/// The most writes and syncs that succeed before an injected fault.
const MAX_SKIPPED_CHANGE_COUNT: u64 = 40;

impl Run {
    /// Returns once every fault has ended, and the administrator has taken the necessary steps.
    pub(super) fn run_faults(&mut self, faults: &[Fault]) -> Result<()> {
        let mut steps = Vec::new();
        for fault in faults {
            steps.extend([
                (fault.begin_time, false, fault),
                (fault.end_time, true, fault),
            ]);
            self.prepare_fault(fault)?;
        }
        steps.sort_by_key(|&(time, is_end, _)| (time, is_end));
        let start_time = get_elapsed_time();
        let mut unreachable_hosts = BTreeSet::new();
        let mut outage_starts_us = BTreeMap::new();
        for (time, is_end, fault) in steps {
            let delay = (start_time + time).saturating_sub(get_elapsed_time());
            self.cluster.processes.advance_time(delay);
            self.cluster.check_processes()?;
            let names = Vec::from_iter(fault.hosts.iter().map(|&host| get_host_name(host)));
            let verb = if is_end { "end" } else { "begin" };
            self.log_step(format!("{verb} {:?} on {}", fault.kind, names.join(", ")));
            if let Some(&start_us) = outage_starts_us.values().min() {
                self.recorder
                    .record_event(start_us, "", Action::Outage, String::new());
            }
            if is_end {
                self.end_fault(fault)?;
                unreachable_hosts.retain(|host| !fault.hosts.contains(host));
            } else {
                self.begin_fault(fault)?;
                unreachable_hosts.extend(fault.hosts.iter().filter(|_| fault.kind.is_total()));
            }
            let operators = self.cluster.operators.iter();
            let lost_operators = operators.filter(|operator| {
                operator
                    .hosts
                    .iter()
                    .all(|host| unreachable_hosts.contains(host))
            });
            let lost_ids = Vec::from_iter(lost_operators.map(|operator| operator.id));
            update_outages(
                &mut outage_starts_us,
                &lost_ids,
                self.recorder.get_time_us(),
            );
        }
        self.drain_slow_disks(faults);
        faults
            .iter()
            .try_for_each(|fault| self.administer_recovery(fault))
    }

    /// A request's completion is scheduled when it is queued, so a disk stays slow until it has
    /// served the requests from the time of its fault.
    fn drain_slow_disks(&mut self, faults: &[Fault]) {
        let slow_faults = faults.iter().filter(|fault| fault.kind == FaultKind::Slow);
        let hosts = slow_faults.flat_map(|fault| &fault.hosts);
        let end_time =
            with_world(|world| hosts.map(|&host| world.hosts[host].disk_idle_time).max());
        let delay = end_time
            .unwrap_or_default()
            .saturating_sub(get_elapsed_time());
        if !delay.is_zero() {
            self.log_step(format!("wait {delay:?} for the queues of slow disks"));
            self.cluster.processes.advance_time(delay);
        }
    }

    fn prepare_fault(&mut self, fault: &Fault) -> Result<()> {
        match fault.kind {
            FaultKind::RollBack => fault
                .hosts
                .iter()
                .try_for_each(|&host| self.cluster.save_disk(host)),
            FaultKind::Drain => {
                let node = self.cluster.get_node_id(fault.hosts[0]);
                // It is refused while the operator's other nodes are marked out.
                let result = self
                    .cluster
                    .run_admin_command(AdminCommand::DrainNode { node });
                self.log_step(format!("drain {node}: {result:?}"));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn begin_fault(&mut self, fault: &Fault) -> Result<()> {
        if fault.kind == FaultKind::Stop {
            return self.cluster.stop_processes(&fault.hosts);
        }
        for &host in &fault.hosts {
            match fault.kind {
                FaultKind::Kill
                | FaultKind::Replace {
                    does_return: true, ..
                } => self.cluster.kill_process(host),
                FaultKind::Pause => self.cluster.processes.set_paused(host, true),
                FaultKind::PowerLoss => self.cluster.cut_power(host),
                FaultKind::Partition(traffic) => self.isolate_host(host, &fault.hosts, traffic),
                FaultKind::Slow => {
                    let model = with_world(|world| world.hosts[host].model);
                    self.cluster.set_host_model(host, slow_down_model(model));
                }
                FaultKind::Wipe | FaultKind::Replace { .. } => self.cluster.wipe_process(host)?,
                FaultKind::RollBack => self.cluster.roll_back_disk(host)?,
                FaultKind::DiskErrors | FaultKind::DiskFull | FaultKind::DiskCrash => {
                    self.begin_disk_failure(host, fault.kind)
                }
                FaultKind::Corrupt => {
                    let count = self.random.random_range(1..=MAX_CORRUPT_BYTE_COUNT);
                    self.cluster.corrupt_disk(host, count, &mut self.random)?;
                    self.corrupt_hosts.push(host);
                    if self.random.random() {
                        self.cluster.kill_process(host);
                    }
                }
                FaultKind::Stop | FaultKind::Drain => {}
            }
        }
        Ok(())
    }

    fn end_fault(&mut self, fault: &Fault) -> Result<()> {
        for &host in &fault.hosts {
            match fault.kind {
                FaultKind::Pause => self.cluster.processes.set_paused(host, false),
                FaultKind::Partition(_) => with_world(|world| world.unblock_paths(host)),
                FaultKind::Slow => {
                    let model = self.cluster.get_default_model(host);
                    self.cluster.set_host_model(host, model);
                }
                FaultKind::DiskErrors | FaultKind::DiskFull | FaultKind::DiskCrash => {
                    self.end_disk_failure(host, fault.kind)?
                }
                FaultKind::Drain | FaultKind::Replace { .. } => {}
                _ => self.cluster.start_process(host)?,
            }
        }
        Ok(())
    }

    fn begin_disk_failure(&mut self, host: HostId, kind: FaultKind) {
        let disk = self.cluster.get_disk(host).expect("the host is a node");
        let mut inject_fault =
            |fault| disk.inject_fault(fault, self.random.random_range(0..MAX_SKIPPED_CHANGE_COUNT));
        match kind {
            FaultKind::DiskFull => disk.set_capacity(0),
            FaultKind::DiskCrash => inject_fault(DiskFault::Crash),
            _ => {
                [DiskFault::IoError, DiskFault::IoError, DiskFault::NoSpace]
                    .into_iter()
                    .for_each(inject_fault);
                if self.random.random() {
                    disk.inject_sync_failure();
                }
            }
        }
        self.cluster.set_may_exit(host, kind != FaultKind::DiskFull);
    }

    fn end_disk_failure(&mut self, host: HostId, kind: FaultKind) -> Result<()> {
        let disk = self.cluster.get_disk(host).expect("the host is a node");
        disk.clear_faults();
        disk.set_capacity(DISK_CAPACITY_BYTES);
        // After I/O errors, a node may report a failed disk until it is restarted.
        if kind != FaultKind::DiskFull {
            if self.random.random() {
                self.cluster.kill_process(host);
            } else {
                self.cluster.cut_power(host);
            }
        }
        self.cluster.set_may_exit(host, false);
        self.cluster.start_process(host)
    }

    fn isolate_host(&mut self, host: HostId, side: &[HostId], traffic: BlockedTraffic) {
        let host_count = with_world(|world| world.hosts.len());
        for peer in (0..host_count).filter(|peer| !side.contains(peer)) {
            let paths: &[_] = match traffic {
                BlockedTraffic::Inbound => &[(peer, host)],
                BlockedTraffic::Outbound => &[(host, peer)],
                BlockedTraffic::Partial if self.random.random() => &[],
                BlockedTraffic::Both | BlockedTraffic::Partial => &[(peer, host), (host, peer)],
            };
            with_world(|world| world.block_paths(host, paths));
        }
    }

    fn administer_recovery(&mut self, fault: &Fault) -> Result<()> {
        match fault.kind {
            FaultKind::Drain => {
                let node = self.cluster.get_node_id(fault.hosts[0]);
                self.cluster
                    .run_admin_command(AdminCommand::MarkNodeIn { node })
            }
            FaultKind::Replace { slot, does_return } => {
                let operator = self.cluster.add_operator(slot)?;
                self.log_step(format!(
                    "replace the operator of slot {slot} with {}",
                    operator.id
                ));
                self.cluster.replace_operator(slot, operator)?;
                let mut returning_hosts = fault.hosts.iter().filter(|_| does_return);
                returning_hosts.try_for_each(|&host| self.cluster.start_process(host))
            }
            _ => Ok(()),
        }
    }
}

/// Keeps the time since which each pair of operators has been unreachable. A write that spans no
/// single pair's outage can reach five operators in turn.
fn update_outages(
    starts_us: &mut BTreeMap<[OperatorId; 2], i64>,
    lost_ids: &[OperatorId],
    now_us: i64,
) {
    starts_us.retain(|pair, _| pair.iter().all(|id| lost_ids.contains(id)));
    for (index, &first) in lost_ids.iter().enumerate() {
        for &second in &lost_ids[index + 1..] {
            starts_us.entry([first, second]).or_insert(now_us);
        }
    }
}

fn slow_down_model(model: HostModel) -> HostModel {
    HostModel {
        link_bytes_per_second: model.link_bytes_per_second / u64::from(SLOWDOWN_FACTOR),
        disk_requests_per_second: model.disk_requests_per_second / SLOWDOWN_FACTOR,
        disk_bytes_per_second: model.disk_bytes_per_second / u64::from(SLOWDOWN_FACTOR),
        ..model
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_dates_from_the_oldest_pair_that_is_still_unreachable() {
        let mut starts_us = BTreeMap::new();
        let steps: [(&[_], _); 5] = [
            (&[3], None),
            (&[2, 3], Some(1)),
            (&[2, 3, 4], Some(1)),
            (&[3, 4], Some(2)),
            (&[4], None),
        ];
        for (now_us, (lost_ids, expected)) in (0..).zip(steps) {
            let lost_ids = Vec::from_iter(lost_ids.iter().copied().map(OperatorId));
            update_outages(&mut starts_us, &lost_ids, now_us);
            assert_eq!(starts_us.values().min().copied(), expected);
        }
    }
}
