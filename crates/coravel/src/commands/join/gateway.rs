//! The part of `coravel join` that sets up a gateway.

use super::{JoinArguments, PlannedProcess};
use crate::commands::keyring::merge_into_file;
use crate::install::{Installer, format_path};
use anyhow::{Context, Result, ensure};
use clap::Args;
use coravel_admin::{Role, create_private_directory, read_text_file, write_private_file};
use coravel_s3::{GatewayConfig, TlsConfig, load_tls_config};
use coravel_segment::Keyring;
use std::path::PathBuf;
use toml::{Table, toml};

pub const OPTION_NAMES: &str = "--keyring, --s3-certificate, --s3-key and --plain-http";

#[derive(Args)]
pub struct GatewayOptions {
    /// A backup of the hospital's keyring, unless /etc/coravel/keyring exists
    #[arg(long, value_name = "FILE")]
    keyring: Option<PathBuf>,
    /// The HTTPS certificate, unless /etc/coravel/s3-certificate.pem exists
    #[arg(long, value_name = "FILE", requires = "s3_key")]
    s3_certificate: Option<PathBuf>,
    /// Its key, unless /etc/coravel/s3-key.pem exists
    #[arg(long, value_name = "FILE", requires = "s3_certificate")]
    s3_key: Option<PathBuf>,
    /// Serve S3 without TLS, as behind a proxy that adds it
    #[arg(long, conflicts_with = "s3_certificate")]
    plain_http: bool,
}

impl GatewayOptions {
    pub fn is_set(&self) -> bool {
        self.keyring.is_some() || self.s3_certificate.is_some() || self.plain_http
    }
}

impl JoinArguments {
    pub(super) fn plan_gateway(
        &self,
        installer: &Installer,
        mut table: Table,
    ) -> Result<PlannedProcess> {
        let data_dir = format_path(&installer.get_path("/var/lib/coravel-gateway"))?;
        let audit_log_file = format_path(&installer.get_path("/var/log/coravel/audit.jsonl"))?;
        let listen_address = self
            .listen
            .map_or("0.0.0.0:443".into(), |address| address.to_string());
        let mut section = toml! {
            listen_address = listen_address
            data_dir = data_dir
            keyring_file = "keyring"
            audit_log_file = audit_log_file
        };
        section.extend(if self.gateway.plain_http {
            toml! { allow_plain_http = true }
        } else {
            toml! {
                [tls]
                certificate_file = "s3-certificate.pem"
                private_key_file = "s3-key.pem"
            }
        });
        table.insert("gateway".into(), section.into());
        let metrics_address = self
            .metrics
            .map_or("127.0.0.1:9701".into(), |address| address.to_string());
        table.extend(toml! {
            credentials_dir = "gateway"
            metrics_address = metrics_address
        });
        let new_file = installer.build_config("gateway", table, &self.install.overrides);
        let file = installer.read_config("gateway")?.unwrap_or(new_file);
        let process = PlannedProcess::new(Role::Gateway, None, file)?;
        let (_, config) = process.file.parse_process::<GatewayConfig>(Role::Gateway)?;
        self.gateway.install_files(&config)?;
        let log_directory = config.audit_log_file.parent().context("no directory")?;
        installer.create_public_directory(&log_directory.with_file_name(""))?;
        create_private_directory(log_directory)?;
        Ok(process)
    }
}

impl GatewayOptions {
    fn install_files(&self, config: &GatewayConfig) -> Result<()> {
        if let Some(source) = &self.keyring {
            merge_into_file(Keyring::load(source)?, source, &config.keyring_file)?;
        }
        let keyring = Keyring::load(&config.keyring_file)
            .context("a gateway needs the hospital's keyring; pass its backup with --keyring")?;
        ensure!(
            keyring.get_unbacked_original().is_none(),
            "the keyring has no backup; run `coravel keyring backup` first"
        );
        let Some(tls) = &config.tls else {
            return Ok(());
        };
        // A pair that does not load must not replace the installed one.
        if let (Some(certificate_file), Some(private_key_file)) =
            (self.s3_certificate.clone(), self.s3_key.clone())
        {
            load_tls_config(&TlsConfig {
                certificate_file,
                private_key_file,
            })?;
        }
        for (source, destination) in [
            (&self.s3_certificate, &tls.certificate_file),
            (&self.s3_key, &tls.private_key_file),
        ] {
            if let Some(source) = source {
                write_private_file(destination, read_text_file(source)?)?;
            }
            ensure!(
                destination.exists(),
                "{} does not exist; pass --s3-certificate and --s3-key, or --plain-http",
                destination.display()
            );
        }
        load_tls_config(tls)?;
        Ok(())
    }
}
