//! `coravel keyring`. No command overwrites a file that has a key which its replacement lacks.

use super::gateway::{GatewayArguments, finish_client};
use crate::terminal::print_line;
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use coravel_devcluster::DevCluster;
use coravel_runtime::find_backup_defect;
use coravel_s3::accept_key_loss;
use coravel_segment::{KeyId, Keyring};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

#[derive(Subcommand)]
pub enum KeyringCommand {
    /// Create a keyring with one key. A gateway refuses it until `keyring backup` has run
    Create(KeyringFile),
    /// Append a pending key, which seals nothing until it is activated
    AddKey(KeyringFile),
    /// Seal new data with a pending key. Every gateway of the hospital must have it already
    ActivateKey {
        /// The ID that add-key printed
        id: u32,
        #[command(flatten)]
        keyring: KeyringFile,
        /// A backup that has the key. It is updated too
        #[arg(long, value_name = "FILE")]
        backup: PathBuf,
        #[command(flatten)]
        policy: BackupPolicy,
    },
    /// List the keys' IDs, creation times and states
    List(KeyringFile),
    /// Verify the keyring and copy it. The copy is as secret as the keyring
    Backup {
        #[command(flatten)]
        keyring: KeyringFile,
        /// The backup to create or update, on another file system
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        policy: BackupPolicy,
    },
    /// Verify a backup or another gateway's copy, and merge it into the keyring
    Restore {
        #[command(flatten)]
        keyring: KeyringFile,
        /// The backup or copy to read
        #[arg(long, value_name = "FILE")]
        from: PathBuf,
    },
    /// Let gateways be ready without a key that is lost. Objects sealed under it get status 500
    AcceptLoss {
        /// The key's ID. This asserts that no backup and no stopped gateway has it
        id: u32,
        #[command(flatten)]
        gateway: GatewayArguments,
    },
}

#[derive(Args)]
pub struct KeyringFile {
    /// The keyring: `keyring_file` in a gateway's configuration
    #[arg(long)]
    file: PathBuf,
}

#[derive(Args)]
pub struct BackupPolicy {
    /// Accept a backup on the keyring's file system or on a tmpfs. This asserts that you copy it
    /// to another machine before the keyring seals data
    #[arg(long)]
    allow_local_copy: bool,
}

impl BackupPolicy {
    fn check_location(&self, option: &str, backup_path: &Path, path: &Path) -> Result<()> {
        let (path, label) = (path.canonicalize()?, backup_path.display());
        let location = backup_path
            .canonicalize()
            .or_else(|_| std::path::absolute(backup_path).map(|file| file.with_file_name("")))?;
        ensure!(location != path, "{option} {label} is the keyring itself");
        let is_dev_cluster = path
            .ancestors()
            .any(|ancestor| DevCluster::open(ancestor).is_ok());
        if !self.allow_local_copy
            && !is_dev_cluster
            && let Some(defect) = find_backup_defect(&path, &location)
                .with_context(|| format!("cannot access {option} {label}"))?
        {
            bail!(
                "{option} {label} {defect}, so it is no backup. Name a file on other storage, or \
                 pass --allow-local-copy and copy it to another machine"
            );
        }
        Ok(())
    }
}

impl KeyringCommand {
    pub async fn run_command(self) -> Result<()> {
        let message = match self {
            Self::Create(KeyringFile { file }) => {
                ensure!(!file.exists(), "{} already exists", file.display());
                let mut keyring = Keyring::generate();
                keyring.require_backup(std::path::absolute(&file)?);
                keyring.save(&file)?;
                format!(
                    "Created {}. Run `keyring backup` before a gateway starts: data sealed under a \
                     lost key cannot be read.",
                    file.display()
                )
            }
            Self::AddKey(KeyringFile { file }) => {
                let mut keyring = Keyring::load(&file)?;
                let id = keyring.add_key();
                keyring.save(&file)?;
                format!(
                    "Added key {id} as pending. Run `keyring backup`, then `keyring restore` on \
                     every other gateway, then `keyring activate-key {id}`."
                )
            }
            Self::ActivateKey {
                id,
                keyring,
                backup,
                policy,
            } => activate_key(KeyId(id), &keyring.file, &backup, &policy)?,
            Self::List(KeyringFile { file }) => format_keys(&Keyring::load(&file)?),
            Self::Backup {
                keyring,
                output,
                policy,
            } => back_up_keyring(&keyring.file, &output, &policy)?,
            Self::Restore { keyring, from } => {
                merge_into_file(Keyring::load(&from)?, &from, &keyring.file)?
            }
            Self::AcceptLoss { id, gateway } => {
                let client = gateway.start_client().await?;
                let result = accept_key_loss(&client, KeyId(id)).await;
                finish_client(&client, result.is_ok()).await?;
                result?;
                format!(
                    "Declared key {id} lost. If it was the newest key, the gateways are ready after \
                     a rotation."
                )
            }
        };
        Ok(print_line(message)?)
    }
}

fn activate_key(
    id: KeyId,
    path: &Path,
    backup_path: &Path,
    policy: &BackupPolicy,
) -> Result<String> {
    let (mut keyring, backup) = (Keyring::load(path)?, Keyring::load(backup_path)?);
    keyring.activate_key(id)?;
    policy.check_location("--backup", backup_path, path)?;
    ensure!(
        backup.includes_keyring(&keyring),
        "--backup {} lacks a key of {}; run `keyring backup` first",
        backup_path.display(),
        path.display()
    );
    let mut keyring = keyring.merge_keyring(&backup)?;
    keyring.confirm_backup();
    keyring.save(backup_path)?;
    keyring.save(path)?;
    Ok(format!(
        "Key {} seals new data. Run `keyring restore` on every other gateway again.",
        keyring.get_sealing_key_id()
    ))
}

/// The keyring records its first backup only after that backup is durable.
fn back_up_keyring(path: &Path, backup_path: &Path, policy: &BackupPolicy) -> Result<String> {
    let mut keyring = Keyring::load(path)?;
    policy.check_location("--output", backup_path, path)?;
    let is_first_backup = keyring.get_unbacked_original().is_some();
    keyring.confirm_backup();
    let message = merge_into_file(keyring.clone(), path, backup_path)?;
    if is_first_backup {
        keyring.save(path)?;
    }
    Ok(message)
}

pub fn merge_into_file(mut keyring: Keyring, source: &Path, destination: &Path) -> Result<String> {
    if destination.exists() {
        let merged =
            Keyring::load(destination).and_then(|existing| keyring.merge_keyring(&existing));
        keyring = merged.with_context(|| {
            format!(
                "cannot merge {} into {} (if that file is damaged or another keyring, rename it, \
                 keep it, and repeat the command)",
                source.display(),
                destination.display()
            )
        })?;
    }
    keyring.save(destination)?;
    Ok(format!(
        "Wrote {}:\n{}",
        destination.display(),
        format_keys(&keyring)
    ))
}

fn format_keys(keyring: &Keyring) -> String {
    let lines = keyring.list_keys().map(|key| {
        let created = UNIX_EPOCH + Duration::from_millis(key.created_unix_ms);
        let state = match key.is_pending {
            true => "pending",
            false if key.id == keyring.get_sealing_key_id() => "sealing",
            false => "read-only",
        };
        let created = humantime::format_rfc3339_seconds(created);
        format!("key {}, created {created}, {state}", key.id)
    });
    lines.collect::<Vec<_>>().join("\n")
}
