//! `coravel keyring`. No command overwrites a file that has a key which its replacement lacks.

use crate::terminal::print_line;
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use coravel_segment::Keyring;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

#[derive(Subcommand)]
pub enum KeyringCommand {
    /// Create a keyring with one key
    Create(KeyringFile),
    /// Append a key, which seals new data once a gateway has loaded it
    AddKey(KeyringFile),
    /// List the keys' numbers and creation times
    List(KeyringFile),
    /// Verify the keyring and copy it. The copy is as secret as the keyring
    Backup {
        #[command(flatten)]
        keyring: KeyringFile,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Verify a backup and install it
    Restore {
        #[command(flatten)]
        keyring: KeyringFile,
        #[arg(long, value_name = "FILE")]
        from: PathBuf,
    },
}

#[derive(Args)]
pub struct KeyringFile {
    /// The keyring: `keyring_file` in a gateway's configuration
    #[arg(long)]
    file: PathBuf,
}

impl KeyringCommand {
    pub fn run(self) -> Result<()> {
        let reminder = "Back it up now: data sealed under a lost key cannot be read.";
        let message = match self {
            Self::Create(KeyringFile { file }) => {
                ensure!(!file.exists(), "{} already exists", file.display());
                Keyring::generate().save(&file)?;
                format!("Created {}. {reminder}", file.display())
            }
            Self::AddKey(KeyringFile { file }) => {
                let mut keyring = Keyring::load(&file)?;
                let id = keyring.add_key();
                keyring.save(&file)?;
                format!("Added key {id}. {reminder} Then copy it to every gateway.")
            }
            Self::List(KeyringFile { file }) => format_keys(&Keyring::load(&file)?),
            Self::Backup { keyring, output } => copy_keyring(&keyring.file, &output)?,
            Self::Restore { keyring, from } => copy_keyring(&from, &keyring.file)?,
        };
        Ok(print_line(message)?)
    }
}

fn copy_keyring(source: &Path, destination: &Path) -> Result<String> {
    let keyring = Keyring::load(source)?;
    keyring.save(destination)?;
    let newest = keyring.get_newest_key_id();
    Ok(format!(
        "Wrote keys 1 to {newest} to {}.",
        destination.display()
    ))
}

fn format_keys(keyring: &Keyring) -> String {
    let lines = keyring.list_keys().map(|(id, unix_ms)| {
        let created = UNIX_EPOCH + Duration::from_millis(unix_ms);
        format!(
            "key {id}, created {}",
            humantime::format_rfc3339_seconds(created)
        )
    });
    lines.collect::<Vec<_>>().join("\n")
}
