//! Damages one host's archive, and checks that a restore gives every commit or an error (I16).

use super::Nemesis;
use crate::disk::{copy_directory, list_files};
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use coravel_devcluster::Role;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// The host whose archive is damaged.
const DAMAGED_HOST: usize = 0;
/// Covers the rounding and the update interval of the age metric.
const AGE_MARGIN_SECONDS: f64 = 3.0;

impl Nemesis<'_> {
    fn get_archive_path(&self, host: usize) -> PathBuf {
        let directory = self.cluster.get_directory();
        directory.join(format!("archive/host-{host}"))
    }

    pub(super) fn damage_archive(&mut self) -> Result<()> {
        self.has_damaged_archive = true;
        self.damage_one_file(&self.get_archive_path(DAMAGED_HOST))
    }

    /// Replaces the catalog with a restored one. No write has been acknowledged since `stop_time`,
    /// so the history's later reads must find every one.
    pub(super) async fn restore_catalog(&mut self, stop_time: Instant) -> Result<()> {
        let replicas = self.cluster.list_names(Role::Catalog);
        for name in &replicas {
            wait_until("a current archive", async || {
                let elapsed_seconds = stop_time.elapsed().as_secs_f64();
                let age = self
                    .cluster
                    .read_metric(name, "catalog_archive_age_seconds");
                Ok(age.await? + AGE_MARGIN_SECONDS <= elapsed_seconds)
            })
            .await?;
        }
        self.cluster.wipe_processes(&replicas)?;
        let paths = Vec::from_iter((0..replicas.len()).map(|host| self.get_archive_path(host)));
        self.check_damaged_copies(&paths[DAMAGED_HOST + 1]).await?;

        self.damage_archive()?;
        // The first that succeeds is used: the damaged archive, all archives, the intact ones.
        let mut restored_index = None;
        for sources in [&paths[..=DAMAGED_HOST], &paths, &paths[DAMAGED_HOST + 1..]] {
            if restored_index.is_none() {
                restored_index = self.run_restore(sources).await?;
            }
        }
        restored_index.context("the intact archives were refused")?;
        self.cluster.start_processes(&replicas)?;
        // The archives may lack the last renewals of upload leases.
        self.cluster.accept_lost_heads().await?;
        self.cluster.wait_for_catalog_voters().await?;
        self.workload.read_all_keys().await.map(drop)
    }

    /// Damages each file of the generation with the longest log in turn, in a copy. No other
    /// generation can then conceal a restore that ends early.
    async fn check_damaged_copies(&mut self, archive_path: &Path) -> Result<()> {
        let log_path = list_files(archive_path)
            .into_iter()
            .filter(|path| path.extension().is_some_and(|extension| extension == "log"))
            .max_by_key(|path| fs::metadata(path).map_or(0, |metadata| metadata.len()));
        let generation_path = log_path.as_ref().and_then(|path| path.ancestors().nth(2));
        let generation_path = generation_path.context("the archive has no log file")?;
        let name = generation_path.file_name().context("no generation name")?;
        let copy_paths = [self.cluster.get_directory().join("archive-copy").join(name)];
        let expected = self.run_restore(&[generation_path.to_owned()]).await?;
        ensure!(
            expected.is_some(),
            "the intact {generation_path:?} was refused"
        );
        for path in list_files(generation_path) {
            copy_directory(generation_path, &copy_paths[0])?;
            self.damage_file(&copy_paths[0].join(path.strip_prefix(generation_path)?))?;
            let actual = self.run_restore(&copy_paths).await?;
            ensure!(
                actual.is_none() || actual == expected,
                "with damage in {path:?}, a restore reached commit index {actual:?}, expected {expected:?}"
            );
        }
        Ok(())
    }

    /// Restores into the first replica. Returns the commit index, or `None` if damage was reported.
    async fn run_restore(&self, paths: &[PathBuf]) -> Result<Option<u64>> {
        let name = &self.cluster.list_names(Role::Catalog)[0];
        self.cluster.wipe_processes(&[name])?;
        let config_file = &self.cluster.get_process(name)?.config_file;
        let mut options = vec![format!("--config={}", config_file.display())];
        options.extend(
            paths
                .iter()
                .map(|path| format!("--from={}", path.display())),
        );
        let mut arguments = vec!["catalog", "restore"];
        arguments.extend(options.iter().map(String::as_str));
        let result = self.cluster.run_command(&arguments).await;
        self.log_step(format!("restore: {result:?}"));
        let refusals = ["a restore would lose", "no snapshot is intact"];
        let output = match result {
            Err(error)
                if refusals
                    .iter()
                    .any(|refusal| error.to_string().contains(refusal)) =>
            {
                return Ok(None);
            }
            result => result?,
        };
        let index = output
            .split_once("through commit index ")
            .and_then(|(_, rest)| rest.split_once('.'));
        Ok(Some(
            index.context("the output has no commit index")?.0.parse()?,
        ))
    }
}
