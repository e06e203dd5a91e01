//! `coravel join`. Every check precedes the use of the token, and the command is safe to repeat.

mod gateway;
mod nodes;

use crate::install::{CONFIG_DIRECTORY, InstallArguments, Installer, Service};
use crate::terminal::{print_diagnostic, print_line};
use anyhow::{Context, Error, Result, ensure};
use clap::{ArgGroup, Args};
use coravel_admin::{CatalogAddresses, ConfigFile, Role, ServiceConfig};
use coravel_admin::{create_private_directory, read_text_file};
use coravel_issuance::write_issuer_address;
use coravel_issuance::{IssuedCertificates, IssuerClient, IssuerRequest, JoinToken};
use coravel_node::NodeConfig;
use coravel_pki::{CertificateBundle, Subject, directory};
use coravel_runtime::Backoff;
use coravel_s3::GatewayConfig;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use toml::{Value, toml};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(5));

#[derive(Args)]
#[command(group(ArgGroup::new("any_token").args(["token", "token_file"])))]
pub struct JoinArguments {
    /// From `coravel issuer token`. Omit it to add or replace a disk on a machine that has joined
    #[arg(env = "CORAVEL_JOIN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Read the token from a file, so that no process list shows it
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The address to listen on. Nodes take the next ports that no configuration file has
    /// [default: 0.0.0.0:7100 for nodes, 0.0.0.0:443 for a gateway]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Like --listen, for metrics and health checks [default: 127.0.0.1:9800 for nodes, port 9701
    /// for a gateway]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// How long to retry while the issuer is unreachable or unavailable
    #[arg(long, value_name = "DURATION", default_value = "1min",
          value_parser = coravel_admin::parse_duration)]
    retry_for: Duration,
    #[command(flatten)]
    install: InstallArguments,
    #[command(flatten, next_help_heading = "Storage machine")]
    nodes: nodes::NodeOptions,
    #[command(flatten, next_help_heading = "Gateway")]
    gateway: gateway::GatewayOptions,
}

/// A process that this command sets up.
struct PlannedProcess {
    service: Service,
    file: ConfigFile,
    /// `file` is not on the disk yet.
    is_new: bool,
    credentials_dir: PathBuf,
    data_dir: PathBuf,
}

impl PlannedProcess {
    /// Fails unless `file` is a valid configuration of `role`.
    fn new(role: Role, instance: Option<String>, file: ConfigFile) -> Result<Self> {
        let (common, listen_address, data_dir): (ServiceConfig, _, _) = match role {
            Role::Node => {
                let (common, config) = file.parse_process::<NodeConfig>(role)?;
                (common, config.listen_address, config.data_dir)
            }
            _ => {
                let (common, config) = file.parse_process::<GatewayConfig>(role)?;
                let log_directory = config.audit_log_file.with_file_name("");
                let data_dir = config.data_dir.unwrap_or(log_directory);
                (common, config.listen_address, data_dir)
            }
        };
        Ok(Self {
            service: Service {
                role: role.get_name(),
                instance,
                extra_paths: Vec::new(),
                listen_address,
            },
            is_new: !file.path.exists(),
            file,
            credentials_dir: common.credentials_dir,
            data_dir,
        })
    }

    fn has_certificate(&self) -> bool {
        self.credentials_dir
            .join(directory::CERTIFICATE_FILE_NAME)
            .exists()
    }
}

impl JoinArguments {
    pub async fn run_command(self) -> Result<()> {
        let token = self.read_token()?;
        let role = match token.as_ref().map(|token| token.authority) {
            Some(Subject::Hospital(_)) => Role::Gateway,
            _ => Role::Node,
        };
        self.check_options(role)?;
        let installer = Installer::new(&self.install)?;
        // A concurrent command would choose the same ports. Saving a keyring locks the directory itself.
        let _lock =
            coravel_admin::lock_file(&installer.get_path(CONFIG_DIRECTORY).join(".join.lock"))?;
        let processes = match &token {
            Some(token) => self.join_with_token(&installer, role, token).await?,
            None => self.add_disks(&installer).await?,
        };
        for process in &processes {
            installer.create_public_directory(&process.data_dir.with_file_name(""))?;
            create_private_directory(&process.data_dir)?;
            if process.is_new {
                installer.save_config(&process.file)?;
            }
        }
        let services = Vec::from_iter(processes.into_iter().map(|process| process.service));
        installer.install_services(&services).await
    }

    fn read_token(&self) -> Result<Option<JoinToken>> {
        let Some(path) = &self.token_file else {
            let token = self.token.as_deref().map(str::parse);
            return token.transpose().map_err(Error::msg);
        };
        let token = read_text_file(path)?.parse().map_err(Error::msg);
        token.map(Some).with_context(|| path.display().to_string())
    }

    fn check_options(&self, role: Role) -> Result<()> {
        for (options, is_set, expected_role) in [
            (nodes::OPTION_NAMES, self.nodes.is_set(), Role::Node),
            (gateway::OPTION_NAMES, self.gateway.is_set(), Role::Gateway),
        ] {
            ensure!(
                !is_set || role == expected_role,
                "only a {expected_role} takes {options}, and this command sets up a {role}"
            );
        }
        Ok(())
    }

    async fn join_with_token(
        &self,
        installer: &Installer,
        role: Role,
        token: &JoinToken,
    ) -> Result<Vec<PlannedProcess>> {
        // The reply has the catalog's addresses. The placeholder lets the file be checked first.
        let common = toml! {
            catalog_addresses = { "0" = "127.0.0.1:1" }
        };
        let mut processes = match role {
            Role::Node => self.plan_nodes(installer, common, token.index.is_some())?,
            _ => vec![self.plan_gateway(installer, common)?],
        };
        for process in processes.iter().filter(|process| process.has_certificate()) {
            let actual = directory::load_certificates(&process.credentials_dir)?.get_subject();
            ensure!(
                actual.get_issuer() == token.authority
                    && token
                        .index
                        .is_none_or(|index| Some(index) == actual.get_index()),
                "{} certifies {actual}, which the token is not for",
                process.credentials_dir.display()
            );
        }
        let request = IssuerRequest::Join {
            secret: token.secret,
            host: self.nodes.get_host(),
            signing_requests: create_signing_requests(processes.iter())?,
        };
        let client = IssuerClient::from_token(token)?;
        let reply = self.request_certificates(&client, &request).await?;
        install_certificates(processes.iter(), &reply, &token.issuer_address)?;
        let addresses = Value::try_from(CatalogAddresses(reply.catalog_addresses))?;
        for process in processes.iter_mut().filter(|process| process.is_new) {
            let table = &mut process.file.table;
            table.insert("catalog_addresses".into(), addresses.clone());
            for config_override in &self.install.overrides {
                config_override.set_key(table);
            }
        }
        Ok(processes)
    }

    async fn request_certificates(
        &self,
        client: &IssuerClient,
        request: &IssuerRequest,
    ) -> Result<IssuedCertificates> {
        let (start, mut retry_index) = (Instant::now(), 0);
        loop {
            match client.send_request(request).await {
                Err(error) if error.is_transient() && start.elapsed() < self.retry_for => {
                    print_diagnostic(format_args!("warning: {error}; retrying"));
                    RETRY_BACKOFF.wait_before_retry(&mut retry_index).await;
                }
                result => return Ok(result?),
            }
        }
    }
}

/// Generates the keys that are missing.
fn create_signing_requests<'a>(
    processes: impl Iterator<Item = &'a PlannedProcess>,
) -> Result<Vec<String>> {
    processes
        .map(|process| Ok(directory::create_signing_request(&process.credentials_dir)?.to_pem()))
        .collect()
}

fn install_certificates<'a>(
    processes: impl Iterator<Item = &'a PlannedProcess>,
    reply: &IssuedCertificates,
    issuer_address: &str,
) -> Result<()> {
    let mut bundles = reply.bundles.iter();
    for process in processes {
        let bundle = bundles.next().context("the reply lacks a certificate")?;
        let bundle = CertificateBundle::from_pem(bundle)?;
        // First, so that no interruption leaves a certificate that nothing renews.
        write_issuer_address(&process.credentials_dir, issuer_address)?;
        directory::install_certificates(&process.credentials_dir, &bundle)?;
        let (name, subject) = (process.service.get_name(), bundle.get_subject());
        print_line(format_args!("Certified {name} as {subject}."))?;
    }
    Ok(())
}
