//! Silent corruption of a catalog replica, and its recovery without an administrator (I16).

use super::Nemesis;
use super::plan::Corruption;
use crate::disk::{Damage, list_files};
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use coravel_catalog_state::tampering::{StoredHash, remove_all_rows};
use coravel_devcluster::Role;
use futures::future::try_join_all;
use rand::{Rng, seq::IndexedRandom};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

const STATE_NAME: &str = "state.redb";
/// The prefix of the workload's keys.
const KEY_PREFIX: &[u8] = b"history/";
const RANDOM_FLIP_COUNT: usize = 8;
/// The tables from which absences and garbage verdicts are derived.
const TAMPERED_TABLES: [&str; 3] = ["OBJECTS", "SEGMENTS", "GROUP_INDEX"];
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(3);
const SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_micros(50);
/// One exit reports the corruption, and a damaged snapshot can cause another.
const MAX_EXIT_COUNT: usize = 3;

impl Nemesis<'_> {
    pub(super) fn begin_corruption(&mut self, corruption: Corruption, name: &str) -> Result<()> {
        let data_dir = self.cluster.get_process(name)?.data_dir.clone();
        match corruption {
            Corruption::StateFile => self.flip_state_bits(&data_dir.join(STATE_NAME)),
            Corruption::Log => self.damage_one_file(&data_dir.join("log")),
            Corruption::Rows => {
                let table = TAMPERED_TABLES[self.random.random_range(0..TAMPERED_TABLES.len())];
                let hash = [StoredHash::Stale, StoredHash::Updated][self.random.random_range(0..2)];
                self.log_step(format!("remove the rows of {table}, hash {hash:?}"));
                self.cluster.stop_processes(&[name])?;
                remove_all_rows(&data_dir.join(STATE_NAME), table, hash)?;
                Ok(self.cluster.start_processes(&[name])?)
            }
            Corruption::Snapshot => {
                self.cluster.wipe_processes(&[name])?;
                self.cluster.start_processes(&[name])?;
                let pid = self.cluster.get_process(name)?.pid.context("no pid")?;
                let offset = self.random.random();
                let is_flipped = tokio::task::block_in_place(|| flip_received_bit(pid, offset));
                self.log_step(format!(
                    "flipped a bit of a received snapshot: {is_flipped}"
                ));
                Ok(())
            }
            Corruption::Archive => self.damage_archive(),
        }
    }

    pub(super) async fn find_most_queried_replica(&self) -> Result<String> {
        let names = self.cluster.list_names(Role::Catalog);
        let read_counts = || {
            let metric = "catalog_query_duration_seconds_count";
            try_join_all(
                names
                    .iter()
                    .map(|name| self.cluster.read_metric(name, metric)),
            )
        };
        let earlier_counts = read_counts().await?;
        self.workload.read_all_keys().await?;
        let counts = read_counts().await?;
        let index =
            (0..names.len()).max_by_key(|&index| (counts[index] - earlier_counts[index]) as u64);
        Ok(names[index.context("the catalog has no replica")?].clone())
    }

    /// Changes object keys, which would make a lookup miss, and other bytes that are in use.
    fn flip_state_bits(&mut self, path: &Path) -> Result<()> {
        let bytes = fs::read(path)?;
        let key_offsets =
            (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(KEY_PREFIX));
        let mut offsets: Vec<_> = key_offsets
            .map(|offset| offset + KEY_PREFIX.len())
            .collect();
        let share = self.random.random_range(0.0..0.2);
        offsets.retain(|_| self.random.random_bool(share));
        let used_offsets: Vec<_> = (0..bytes.len())
            .filter(|&offset| bytes[offset] != 0)
            .collect();
        let count = self.random.random_range(0..=RANDOM_FLIP_COUNT);
        offsets.extend(used_offsets.choose_multiple(&mut self.random, count));
        self.log_step(format!("flip {} bits of {path:?}", offsets.len()));
        offsets
            .into_iter()
            .try_for_each(|offset| Damage::FlipBit.apply_to_file(path, offset as u64))
    }

    pub(super) fn damage_one_file(&mut self, directory: &Path) -> Result<()> {
        let paths = list_files(directory);
        let path = paths.choose(&mut self.random);
        path.map_or(Ok(()), |path| self.damage_file(path))
    }

    pub(super) fn damage_file(&mut self, path: &Path) -> Result<()> {
        let damage = Damage::ALL[self.random.random_range(0..Damage::ALL.len())];
        self.log_step(format!("{damage:?} on {path:?}"));
        damage.apply_to_file(path, self.random.random())
    }

    /// Reads every key while the corruption may still be undetected. Then restarts the replicas, so
    /// that they check all their files and no corruption remains for the next round.
    pub(super) async fn recover_from_corruption(&mut self, names: &[String]) -> Result<()> {
        self.workload.read_all_keys().await?;
        self.cluster.stop_processes(names)?;
        ensure!(
            self.supervise_replicas(names).await?,
            "{names:?} exited {MAX_EXIT_COUNT} times instead of refilling"
        );
        Ok(())
    }

    /// Starts `names`, and again after each exit as a service manager does, until they have
    /// verified their state. Returns false if they keep exiting.
    pub(super) async fn supervise_replicas(&mut self, names: &[String]) -> Result<bool> {
        let metrics = [
            "catalog_is_ready",
            "catalog_state_scrubs_total",
            "catalog_state_hash_confirmations_total",
        ];
        for _ in 0..MAX_EXIT_COUNT {
            self.cluster.start_processes(names)?;
            let mut has_exited = false;
            wait_until("a verified state or an exit", async || {
                for name in names {
                    has_exited |= !self.cluster.is_any_running(&[name])?;
                }
                for name in names.iter().filter(|_| !has_exited) {
                    let values = self.cluster.read_metrics(name, metrics).await?;
                    ensure!(!values.contains(&0.0), "{name} has {metrics:?} {values:?}");
                }
                Ok(true)
            })
            .await?;
            if !has_exited {
                return Ok(true);
            }
            self.log_step(format!("one of {names:?} has exited"));
        }
        Ok(false)
    }
}

/// A replica stores a snapshot in an unlinked file before it imports it. Returns whether the file
/// was found in time.
fn flip_received_bit(pid: i32, offset: u64) -> bool {
    let deadline = Instant::now() + SNAPSHOT_TIMEOUT;
    let is_received_file = |path: &PathBuf| {
        fs::read_link(path).is_ok_and(|target| target.to_string_lossy().ends_with(" (deleted)"))
            && fs::metadata(path).is_ok_and(|metadata| metadata.len() > 0)
    };
    while Instant::now() < deadline {
        let entries = fs::read_dir(format!("/proc/{pid}/fd"))
            .into_iter()
            .flatten();
        if let Some(path) = entries
            .flatten()
            .map(|entry| entry.path())
            .find(is_received_file)
        {
            return Damage::FlipBit.apply_to_file(&path, offset).is_ok();
        }
        thread::sleep(SNAPSHOT_POLL_INTERVAL);
    }
    false
}
