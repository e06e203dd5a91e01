//! Begins and ends the faults of one round.

use super::Nemesis;
use super::plan::{Corruption, Fault, FaultKind, Interruption, Target};
use crate::disk::{Damage, list_files, list_projections};
use crate::retry_until_ok;
use anyhow::{Context, Result, ensure};
use coravel_devcluster::Role;
use rand::{Rng, seq::IndexedRandom, seq::SliceRandom};
use tokio::time::sleep;

const DAMAGED_PROJECTION_SHARE: f64 = 0.3;

impl Nemesis<'_> {
    pub(super) async fn run_faults(&mut self, faults: &[Fault]) -> Result<()> {
        let leader = self.cluster.find_leader().await?;
        let mut resolved_faults = Vec::new();
        for fault in faults {
            let names = self.resolve_target(fault.target, &leader).await?;
            if fault.kind == FaultKind::RollBack {
                for name in &names {
                    self.cluster.save_disk(name).await?;
                }
            }
            if fault.kind == FaultKind::Drain {
                self.administer_node("drain", &names[0]).await?;
            }
            resolved_faults.push((fault, names));
        }
        for (fault, names) in &resolved_faults {
            sleep(fault.begin_delay).await;
            self.log_step(format!(
                "begin {:?} on {:?} {names:?}",
                fault.kind, fault.target
            ));
            self.begin_fault(fault.kind, names)?;
        }
        for (fault, names) in &resolved_faults {
            sleep(fault.end_delay).await;
            self.log_step(format!("end {:?} on {names:?}", fault.kind));
            self.end_fault(fault.kind, names)?;
        }
        let mut corrupt_replicas = Vec::new();
        for (fault, names) in &resolved_faults {
            self.administer_recovery(fault, names).await?;
            if matches!(fault.kind, FaultKind::CorruptSilently(it) if it != Corruption::Archive) {
                corrupt_replicas.extend_from_slice(names);
            }
        }
        if !corrupt_replicas.is_empty() {
            self.recover_from_corruption(&corrupt_replicas).await?;
        }
        self.cluster
            .wait_until_ready(&self.list_expected_processes()?)
            .await?;
        self.cluster.wait_for_catalog_voters().await?;
        let storage_loss = faults.iter().find(|fault| {
            fault.kind.destroys_data()
                && matches!(fault.target, Target::Node(_) | Target::Operator(_))
        });
        match storage_loss {
            Some(fault) => {
                self.restore_redundancy(fault.kind == FaultKind::Corrupt)
                    .await
            }
            None => Ok(()),
        }
    }

    async fn resolve_target(&mut self, target: Target, leader: &str) -> Result<Vec<String>> {
        let mut replicas = self.cluster.list_names(Role::Catalog);
        replicas.shuffle(&mut self.random);
        replicas.sort_by_key(|name| name != leader);
        let mut candidates = match target {
            Target::MostQueriedReplica => vec![self.find_most_queried_replica().await?],
            Target::Leader => return Ok(replicas[..1].to_vec()),
            Target::Follower => return Ok(replicas[1..2].to_vec()),
            Target::LeaderAndFollower => return Ok(replicas[..2].to_vec()),
            Target::LeaderAndGateway => {
                let gateways = Box::pin(self.resolve_target(Target::Gateway, leader)).await?;
                return Ok([&replicas[..1], &gateways].concat());
            }
            Target::CatalogMajority => return Ok(replicas[1..4].to_vec()),
            Target::AllReplicas => return Ok(replicas),
            Target::Operator(slot) => return self.list_slot_nodes(slot),
            Target::Node(slot) => self.list_slot_nodes(slot)?,
            Target::Gateway => self.cluster.list_names(Role::Gateway),
        };
        Ok(vec![candidates.swap_remove(
            self.random.random_range(0..candidates.len()),
        )])
    }

    pub(super) fn begin_fault(&mut self, kind: FaultKind, names: &[String]) -> Result<()> {
        let cluster = &*self.cluster;
        match kind {
            FaultKind::Interrupt(Interruption::Kill) | FaultKind::Replace { does_return: true } => {
                cluster.kill_processes(names)?
            }
            FaultKind::Interrupt(Interruption::Pause) => cluster.pause_processes(names)?,
            FaultKind::Interrupt(Interruption::Partition(direction)) => {
                cluster.network.isolate_processes(names, direction)
            }
            FaultKind::Drain => {}
            FaultKind::Stop => cluster.stop_processes(names)?,
            FaultKind::Wipe | FaultKind::Replace { does_return: false } => {
                cluster.wipe_processes(names)?
            }
            FaultKind::RollBack => names
                .iter()
                .try_for_each(|name| cluster.roll_back_disk(name))?,
            FaultKind::Corrupt => names.iter().try_for_each(|name| self.corrupt_disk(name))?,
            FaultKind::CorruptSilently(it) => self.begin_corruption(it, &names[0])?,
        }
        Ok(())
    }

    pub(super) fn end_fault(&mut self, kind: FaultKind, names: &[String]) -> Result<()> {
        match kind {
            FaultKind::Interrupt(Interruption::Pause) => self.cluster.resume_processes(names)?,
            FaultKind::Interrupt(Interruption::Partition(_)) => {
                self.cluster.network.heal_processes(names)
            }
            FaultKind::Drain | FaultKind::Replace { .. } => {}
            _ => self.cluster.start_processes(names)?,
        }
        Ok(())
    }

    fn corrupt_disk(&mut self, name: &str) -> Result<()> {
        let process = self.cluster.get_process(name)?;
        if process.role == Role::Node {
            for projection in list_projections(&process.data_dir) {
                if self.random.random_bool(DAMAGED_PROJECTION_SHARE) {
                    self.choose_damage()
                        .apply_to_projection(&projection, self.random.random())?;
                }
            }
            return Ok(());
        }
        self.cluster.kill_processes(&[name])?;
        if let Some(path) = list_files(&process.data_dir).choose(&mut self.random) {
            let damage = self.choose_damage();
            self.log_step(format!("{damage:?} on {path:?}"));
            damage.apply_to_file(path, self.random.random())?;
        }
        Ok(())
    }

    fn choose_damage(&mut self) -> Damage {
        Damage::ALL[self.random.random_range(0..Damage::ALL.len())]
    }

    /// Performs the steps that the fault requires of an administrator.
    async fn administer_recovery(&mut self, fault: &Fault, names: &[String]) -> Result<()> {
        match (fault.kind, fault.target) {
            (FaultKind::Drain, _) => self.administer_node("mark-in", &names[0]).await?,
            (FaultKind::Corrupt, Target::Leader | Target::Follower) => {
                let has_recovered = self.supervise_replicas(names).await?;
                ensure!(has_recovered, "{names:?} did not refill its data directory");
            }
            (FaultKind::Replace { does_return }, Target::Operator(slot)) => {
                let old = self.operators[slot.to_index()].clone();
                let new = format!("{old}r");
                self.log_step(format!("replace {old} with {new}"));
                self.cluster.replace_operator(&old, &new).await?;
                self.operators[slot.to_index()] = new;
                if does_return {
                    self.cluster.start_processes(names)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Runs `coravel node VERB`, unless the node is its operator's only one.
    async fn administer_node(&self, verb: &str, name: &str) -> Result<()> {
        let (operator, index) = name.split_once("-node").context("not a node's name")?;
        if self.cluster.list_node_names(operator)?.len() == 1 {
            return Ok(());
        }
        let arguments = ["node", verb, &format!("{operator}.{index}")];
        self.log_step(arguments.join(" "));
        retry_until_ok(verb, async || {
            self.cluster.run_command(&arguments).await.map(drop)
        })
        .await
    }

    /// Waits for full redundancy, then checks that the status was accurate.
    pub(super) async fn restore_redundancy(&mut self, needs_scrub: bool) -> Result<()> {
        if needs_scrub {
            self.log_step("scrub".to_owned());
            let arguments = ["scrub", "start", "--wait"];
            self.wait_for_all_nodes().await?;
            retry_until_ok("a scrub", async || {
                self.cluster.run_command(&arguments).await
            })
            .await?;
        }
        // Under a stream of writes, some sixth projection is always in transit.
        let _guard = self.workload.suspend_clients().await;
        self.log_step("wait for full redundancy".to_owned());
        self.wait_for_stable_placement().await?;
        self.cluster
            .verify_objects(&self.workload.list_write_once_keys())
            .await
    }
}
