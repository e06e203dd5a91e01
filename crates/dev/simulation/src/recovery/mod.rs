//! Scripts of restores, rollbacks and old catalogs. A seed chooses the cluster, the affected nodes
//! and the timing of each.

mod probe;
mod second_fault;

use crate::cluster::{Cluster, accept_lost_heads, build_object_name};
use crate::engine::{HostId, get_elapsed_time, with_world};
use crate::faults::choose_cluster_options;
use crate::measurement::DataSet;
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use coravel_client::{Client, ErasureSelection, KeyFilter, Outstanding};
use coravel_history::retry_until_ok;
use coravel_protocol::command::AdminCommand;
use coravel_types::Slot;
use probe::Probe;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use second_fault::SecondFault;
use std::time::Duration;
use tokio::time::Instant;

const REPLICAS: [HostId; 5] = [0, 1, 2, 3, 4];
const OBJECT_COUNT: usize = 12;
const OBJECT_SIZE: usize = 5000;
/// Exceeds the lease, and the wait of a fence for its expiry.
const OBSERVATION_TIME: Duration = Duration::from_secs(100);
const PAUSE_DURATION: Duration = Duration::from_secs(30);
const MAX_ELECTION_OUTAGE: Duration = Duration::from_secs(4);

#[derive(Debug, Args)]
pub struct RecoveryOptions {
    pub script: Script,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Script {
    /// The lease survives a lost operator, a paused one and an election together.
    LostOperators,
    /// A restored catalog adopts the groups that moved after its backup.
    Restore,
    /// Three old replicas keep running, and some nodes reach only those.
    OldQuorum,
    /// A host starts on an abandoned restore, beside three empty ones.
    AbandonedRestore,
    /// Every replica's disk is rolled back just after a new gateway's first write.
    Rollback,
    /// The same after the first upload of a command-line tool, which never reports the loss.
    LostLease,
    /// Requests stay fast when a node pauses around the replacement of a lost operator.
    PausedNode,
    /// The same when a node is killed.
    KilledNode,
    /// The same when a catalog follower pauses.
    PausedFollower,
    /// The same when a catalog follower is killed.
    KilledFollower,
    /// A large upload is delayed little when a node pauses while an operator is lost.
    PausedLargeUpload,
}

struct Run {
    cluster: Cluster,
    random: SmallRng,
    objects: DataSet,
}

/// Returns the trace hash.
pub fn run_script(options: &RecoveryOptions) -> Result<String> {
    let mut random = SmallRng::seed_from_u64(options.seed);
    let mut cluster_options = choose_cluster_options(&mut random);
    cluster_options.records_acknowledgements = !matches!(options.script, Script::LostLease);
    if matches!(
        options.script,
        Script::PausedNode
            | Script::KilledNode
            | Script::PausedFollower
            | Script::KilledFollower
            | Script::PausedLargeUpload
    ) {
        second_fault::configure_cluster(&mut cluster_options);
    }
    let mut run = Run {
        cluster: Cluster::start(cluster_options)?,
        random,
        objects: DataSet::generate(OBJECT_COUNT, OBJECT_SIZE),
    };
    run.put_objects(run.cluster.gateways[0])?;
    run.cluster.wait_for_full_redundancy()?;
    match options.script {
        Script::LostOperators => run.lose_operators(),
        Script::Restore => run.restore_moved_groups(),
        Script::OldQuorum => run.restore_beside_old_quorum(),
        Script::AbandonedRestore => run.start_abandoned_restore(),
        Script::Rollback => run.roll_back_first_write(),
        Script::LostLease => run.roll_back_lease_opening(),
        Script::PausedNode => run.inject_second_fault(SecondFault::PausedNode),
        Script::KilledNode => run.inject_second_fault(SecondFault::KilledNode),
        Script::PausedFollower => run.inject_second_fault(SecondFault::PausedFollower),
        Script::KilledFollower => run.inject_second_fault(SecondFault::KilledFollower),
        Script::PausedLargeUpload => run.pause_node_during_large_upload(),
    }?;
    run.cluster.check_processes()?;
    Ok(with_world(|world| world.get_trace_hash()))
}

fn block_traffic(hosts: &[HostId], peers: &[HostId]) {
    for &host in hosts {
        let paths = peers.iter().flat_map(|&peer| [(host, peer), (peer, host)]);
        with_world(|world| world.block_paths(host, &Vec::from_iter(paths)));
    }
}

impl Run {
    /// Returns the nodes of each operator, in a random order.
    fn shuffle_operators(&mut self) -> Vec<Vec<HostId>> {
        let operators = self.cluster.operators.iter();
        let mut operators = Vec::from_iter(operators.map(|operator| operator.hosts.clone()));
        operators.shuffle(&mut self.random);
        operators
    }

    /// Returns the time that has passed.
    fn advance_randomly(&mut self, max_duration: Duration) -> Duration {
        let duration = max_duration.mul_f64(self.random.random());
        self.cluster.processes.advance_time(duration);
        duration
    }

    fn put_objects(&mut self, gateway: HostId) -> Result<()> {
        let objects = self.objects.clone();
        self.cluster.run_client(gateway, async move |client| {
            let put_objects = async || objects.clone().put_objects(client.clone()).await;
            retry_until_ok("the writes", put_objects).await
        })
    }

    fn read_objects(&mut self) -> Result<()> {
        let (objects, gateway) = (self.objects.clone(), self.cluster.gateways[0]);
        self.cluster.run_client(gateway, async move |client| {
            for index in 0..objects.object_count {
                let read = objects
                    .clone()
                    .read_object(client.clone(), index, Instant::now());
                ensure!(
                    read.await? < Duration::MAX,
                    "the read of object {index} failed"
                );
            }
            Ok(())
        })
    }

    /// Starts every node, and checks all projections, then new writes.
    fn check_recovery(&mut self) -> Result<()> {
        for host in self.cluster.list_nodes() {
            self.cluster.start_process(host)?;
        }
        // Covers the gateway's reconnection, and the marking in of the nodes, which moves groups.
        self.cluster.processes.advance_time(Duration::from_secs(15));
        self.cluster.wait_for_full_redundancy()?;
        self.read_objects()?;
        self.cluster.verify_objects(self.objects.list_keys())?;
        self.put_objects(self.cluster.gateways[0])
    }

    fn lose_operators(&mut self) -> Result<()> {
        let operators = self.shuffle_operators();
        let probe = Probe::start(&mut self.cluster, &REPLICAS);
        for &host in &operators[0] {
            self.cluster.cut_power(host);
        }
        self.advance_randomly(OBSERVATION_TIME);
        let status = self.cluster.wait_for_status("a leader", |_| true)?;
        for &host in &operators[1] {
            self.cluster.processes.set_paused(host, true);
        }
        let elapsed_time = self.advance_randomly(PAUSE_DURATION);
        self.cluster.cut_power(status.catalog.leader.0 as HostId);
        self.cluster
            .processes
            .advance_time(PAUSE_DURATION - elapsed_time);
        self.read_objects()?;
        for &host in &operators[1] {
            self.cluster.processes.set_paused(host, false);
        }
        self.cluster.processes.advance_time(OBSERVATION_TIME);
        let outage = probe.get_longest_outage().context("no replica answered")?;
        ensure!(
            outage < MAX_ELECTION_OUTAGE,
            "no replica answered for {outage:?}"
        );
        self.put_objects(self.cluster.gateways[0])
    }

    fn restore_moved_groups(&mut self) -> Result<()> {
        let backup = self.cluster.write_backup("backup")?;
        let old_map = self.cluster.fetch_map()?;
        let slot = Slot::ALL[self.random.random_range(0..Slot::ALL.len())];
        let hosts = self.cluster.operators[slot.to_index()].hosts.clone();
        if hosts.len() > 1 && self.random.random() {
            // Only a node that owns a group has one to move.
            let node = old_map.groups[0][slot.to_index()].owner;
            self.cluster
                .run_admin_command(AdminCommand::DrainNode { node })?;
        } else {
            let operator = self.cluster.add_operator(slot)?;
            self.cluster.replace_operator(slot, operator)?;
            hosts
                .iter()
                .try_for_each(|&host| self.cluster.wipe_process(host))?;
        }
        self.cluster.wait_for_full_redundancy()?;
        self.cluster.processes.advance_time(Duration::from_secs(5));
        let moved_map = self.cluster.fetch_map()?;
        ensure!(moved_map.groups != old_map.groups, "no group has moved");

        // The new owners, whom the backup does not know, are among the nodes that stay down.
        let mut absent_hosts = self.cluster.operators[slot.to_index()].hosts.clone();
        absent_hosts.extend(self.shuffle_operators().remove(0));
        REPLICAS
            .iter()
            .for_each(|&host| self.cluster.kill_process(host));
        for host in self.cluster.list_nodes() {
            if absent_hosts.contains(&host) || self.random.random() {
                self.cluster.cut_power(host);
            }
            if !absent_hosts.contains(&host) {
                self.cluster.start_process(host)?;
            }
        }
        self.cluster.start_restored_catalog(&REPLICAS, &backup)?;
        let probe = Probe::start(&mut self.cluster, &REPLICAS);
        self.cluster.wait_for_lost_head()?;
        self.advance_randomly(OBSERVATION_TIME);
        ensure!(
            probe.get_first_answer_time().is_none(),
            "the catalog served before the loss was accepted"
        );
        self.cluster.accept_losses()?;
        let restored_map = self.cluster.fetch_map()?;
        for (group, assignments) in moved_map.list_groups() {
            let owner = assignments[slot.to_index()].owner;
            let is_source = restored_map
                .list_sources(group, slot)
                .any(|source| source == owner);
            ensure!(
                is_source,
                "the restored map has forgotten that {owner} stores group {group}"
            );
        }
        self.check_recovery()
    }

    fn restore_beside_old_quorum(&mut self) -> Result<()> {
        let backup = self.cluster.write_backup("backup")?;
        let old_hosts = [2, 3, 4];
        let new_hosts = Vec::from_iter(
            [0, 1]
                .into_iter()
                .chain([(); 3].map(|()| self.cluster.add_catalog_host())),
        );
        let old_probe = Probe::start(&mut self.cluster, &old_hosts);
        self.cluster.processes.advance_time(Duration::from_secs(1));
        block_traffic(&old_hosts, &new_hosts);
        let mut split_count = 0;
        let old_probability = [0.0, 0.3, 0.5, 0.7, 1.0][self.random.random_range(0..5)];
        for hosts in self.shuffle_operators() {
            // Whole operators on each side are the more likely to give both sides a quorum.
            let is_old = self.random.random_bool(old_probability);
            for host in hosts {
                match self.random.random_range(0..8) {
                    0 => continue,
                    choice if is_old == (choice > 1) => block_traffic(&[host], &new_hosts),
                    _ => block_traffic(&[host], &old_hosts),
                }
                split_count += 1;
            }
        }
        tracing::info!("{split_count} nodes reach only one catalog");
        self.advance_randomly(Duration::from_secs(5));
        self.cluster.start_restored_catalog(&new_hosts, &backup)?;
        let new_probe = Probe::start(&mut self.cluster, &new_hosts);
        let catalog = self.cluster.catalog.clone();
        let acceptance = async move { accept_lost_heads(&catalog).await };
        let acceptance = self
            .cluster
            .processes
            .spawn_task(self.cluster.admin_host, acceptance);
        self.cluster.processes.advance_time(2 * OBSERVATION_TIME);
        for host in self.cluster.list_nodes() {
            with_world(|world| world.unblock_paths(host));
        }
        self.cluster.processes.advance_time(OBSERVATION_TIME);
        acceptance.abort();
        if new_probe.get_first_answer_time().is_none() {
            tracing::info!("stop the old replicas");
            old_hosts
                .iter()
                .for_each(|&host| self.cluster.kill_process(host));
        }
        self.cluster.accept_losses()?;
        self.check_recovery()?;
        old_hosts
            .iter()
            .try_for_each(|&host| self.cluster.start_process(host))?;
        self.cluster.processes.advance_time(OBSERVATION_TIME);
        let new_time = new_probe
            .get_first_answer_time()
            .context("the restored catalog never served")?;
        let old_time = old_probe
            .get_last_query_time()
            .context("the old catalog never served")?;
        ensure!(
            old_time < new_time,
            "the old catalog served at {old_time:?}, and the restored one at {new_time:?}"
        );
        self.read_objects()
    }

    fn start_abandoned_restore(&mut self) -> Result<()> {
        let backup = self.cluster.write_backup("backup")?;
        self.cluster.restore_backup(0, &REPLICAS, &backup)?;
        self.objects = DataSet::generate(OBJECT_COUNT, OBJECT_SIZE);
        self.put_objects(self.cluster.gateways[0])?;
        self.cluster.processes.advance_time(Duration::from_secs(3));
        self.cluster.kill_process(4);
        (1..4).try_for_each(|host| self.cluster.wipe_process(host))?;
        (0..4).try_for_each(|host| self.cluster.start_process(host))?;
        let probe = Probe::start(&mut self.cluster, &REPLICAS);
        let head = self.cluster.wait_for_lost_head()?;
        self.cluster.processes.advance_time(OBSERVATION_TIME);
        ensure!(
            probe.get_first_answer_time().is_none(),
            "the abandoned restore served without {head:?}"
        );
        Ok(())
    }

    /// Runs `write` on a new gateway, which then stops for good, and rolls every replica back to
    /// before its start. Returns whether the catalog serves.
    fn roll_back_new_gateway<F: Future<Output = Result<()>> + 'static>(
        &mut self,
        write: impl FnOnce(Client) -> F + 'static,
    ) -> Result<bool> {
        self.cluster.processes.advance_time(Duration::from_secs(3));
        self.advance_randomly(Duration::from_secs(1));
        REPLICAS
            .iter()
            .try_for_each(|&host| self.cluster.save_disk(host))?;
        let snapshot_time = get_elapsed_time();
        let gateway = self.cluster.add_gateway()?;
        self.cluster.run_client(gateway, write)?;
        tracing::info!("roll back by {:?}", get_elapsed_time() - snapshot_time);
        self.cluster.cut_power(gateway);
        REPLICAS
            .iter()
            .try_for_each(|&host| self.cluster.roll_back_disk(host))?;
        REPLICAS
            .iter()
            .try_for_each(|&host| self.cluster.start_process(host))?;
        let probe = Probe::start(&mut self.cluster, &REPLICAS);
        self.cluster.processes.advance_time(OBSERVATION_TIME);
        Ok(probe.get_first_answer_time().is_some())
    }

    fn accept_rollback(&mut self) -> Result<()> {
        self.cluster.wait_for_lost_head()?;
        let backup = self.cluster.write_backup("backup")?;
        self.cluster.start_restored_catalog(&REPLICAS, &backup)?;
        self.cluster.accept_losses()?;
        self.check_recovery()
    }

    fn roll_back_first_write(&mut self) -> Result<()> {
        let create_bucket = async |client: Client| Ok(client.create_bucket("first").await?);
        ensure!(
            !self.roll_back_new_gateway(create_bucket)?,
            "the catalog served without the gateway's registration"
        );
        self.accept_rollback()
    }

    fn roll_back_lease_opening(&mut self) -> Result<()> {
        let objects = self.objects.clone();
        let put_object = async move |client: Client| objects.put_object(&client, "lost", 0).await;
        if !self.roll_back_new_gateway(put_object)? {
            self.accept_rollback()?;
        }
        let name = build_object_name("lost0");
        let selection = ErasureSelection {
            bucket: name.bucket,
            filter: KeyFilter::Keys([name.key].into()),
        };
        let collect_receipt = async move |client: Client| {
            let list_outstanding = async || {
                let inventory = client.list_inventory(&selection).await?;
                let receipt = client.collect_erasure_receipt(&selection, &inventory);
                let outstanding = receipt.await?.outstanding;
                let is_pending = |item: &_| matches!(item, Outstanding::UnconfirmedNode { .. });
                ensure!(!outstanding.iter().any(is_pending), "{outstanding:?}");
                Ok(outstanding)
            };
            retry_until_ok("the receipt", list_outstanding).await
        };
        let gateway = self.cluster.gateways[0];
        let outstanding = self.cluster.run_client(gateway, collect_receipt)?;
        ensure!(
            outstanding == [Outstanding::KeptForSalvage { segment_count: 1 }],
            "the receipt must list the lost upload, got {outstanding:?}"
        );
        Ok(())
    }
}
