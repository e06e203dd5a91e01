//! Starts installed services, under systemd or as background processes.

use super::{Installer, Service, format_path, run_program};
use crate::terminal::{print_diagnostic, print_line};
use anyhow::{Context, Result, bail};
use coravel_admin::DeploymentError;
use coravel_runtime::private_file::open_file;
use std::fs::{self, File};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout_at};

const START_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// `ProtectHome` and `PrivateTmp` hide these from a unit, and `ReadWritePaths` cannot undo that.
const HIDDEN_DIRECTORIES: [&str; 5] = ["/home", "/root", "/run/user", "/tmp", "/var/tmp"];

impl Installer {
    pub(super) async fn enable_units(&self, services: &[Service]) -> Result<()> {
        for service in services
            .iter()
            .filter(|service| !service.extra_paths.is_empty())
        {
            let directory = PathBuf::from(format!("/etc/systemd/system/{}.d", service.get_unit()));
            self.create_public_directory(&directory)?;
            let path = directory.join("paths.conf");
            fs::write(&path, format_drop_in(service)?).map_err(DeploymentError::with_path(path))?;
        }
        run_program(Command::new("systemctl").arg("daemon-reload"))?;
        let mut command = Command::new("systemctl");
        command.arg("enable");
        command.args(self.starts_services.then_some("--now"));
        run_program(command.args(services.iter().map(Service::get_unit)))
            .context("cannot enable the units, which the package or deploy/systemd provides")?;
        let deadline = Instant::now() + START_TIMEOUT;
        for service in services {
            let unit = service.get_unit();
            if self.starts_services {
                wait_until_listening(service, deadline, || {
                    run_program(Command::new("systemctl").args(["is-active", "--quiet", &unit]))
                        .or_else(|_| bail!("{unit} has failed; see `journalctl --unit {unit}`"))
                })
                .await?;
            }
            print_line(format_args!("Enabled {unit}."))?;
        }
        Ok(())
    }

    /// Nothing restarts these processes, except the command that installed them.
    pub(super) async fn spawn_processes(&self, services: &[Service]) -> Result<()> {
        let mut children = Vec::new();
        for service in services {
            let (name, mut command) = (service.get_name(), self.build_command(service)?);
            if !self.starts_services {
                print_line(format_args!("To start {name}, run: {command:?}"))?;
            } else if self.is_running(&name) {
                print_line(format_args!("{name} is already running."))?;
            } else {
                children.push((service, self.spawn_process(&name, &mut command)?));
            }
        }
        let deadline = Instant::now() + START_TIMEOUT;
        for (service, mut child) in children {
            let name = service.get_name();
            let log_path = self.get_log_path(&name);
            wait_until_listening(service, deadline, || {
                let Some(status) = child.try_wait()? else {
                    return Ok(());
                };
                let log = fs::read_to_string(&log_path).unwrap_or_default();
                let last_line = log.lines().last().unwrap_or_default();
                bail!("{name} has ended with {status}: {last_line}")
            })
            .await?;
            print_line(format_args!(
                "Started {name} as process {}, without systemd. It logs to {}.",
                child.id(),
                log_path.display()
            ))?;
        }
        Ok(())
    }

    fn build_command(&self, service: &Service) -> Result<Command> {
        let binary = std::env::current_exe().context("cannot find the path of this executable")?;
        let mut command = Command::new(&binary);
        if self.root.is_none() {
            let user = service.get_user();
            command = Command::new("setpriv");
            command.args(["--reuid", &user, "--regid", &user]);
            command.args(["--clear-groups", "--no-new-privs"]);
            if service.listen_address.port() < 1024 {
                command.args(["--inh-caps", "+net_bind_service"]);
                command.args(["--ambient-caps", "+net_bind_service"]);
            }
            command.arg(binary);
        }
        command.args([service.role, "--config"]);
        command.arg(self.get_config_path(&service.get_name()));
        Ok(command)
    }

    fn spawn_process(&self, name: &str, command: &mut Command) -> Result<Child> {
        let (log_path, pid_path) = (self.get_log_path(name), self.get_pid_path(name));
        for path in [&log_path, &pid_path] {
            self.create_public_directory(&path.with_file_name(""))?;
        }
        let log = open_file(&log_path, File::options().create(true).append(true))
            .map_err(DeploymentError::with_path(log_path))?;
        command.current_dir("/").process_group(0);
        command
            .env_remove("CORAVEL_JOIN_TOKEN")
            .stdin(Stdio::null());
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.with_context(|| format!("cannot run {:?}", command.get_program()))?;
        fs::write(&pid_path, format!("{}\n", child.id()))
            .map_err(DeploymentError::with_path(pid_path))?;
        Ok(child)
    }

    /// A recorded PID counts only while its command line names the service's configuration.
    fn is_running(&self, name: &str) -> bool {
        let pid = fs::read_to_string(self.get_pid_path(name)).unwrap_or_default();
        let command_line = fs::read_to_string(format!("/proc/{}/cmdline", pid.trim()));
        let path = self.get_config_path(name);
        command_line.is_ok_and(|line| line.split('\0').any(|word| Path::new(word) == path))
    }

    fn get_log_path(&self, name: &str) -> PathBuf {
        self.get_path(&format!("/var/log/coravel-{name}.log"))
    }

    fn get_pid_path(&self, name: &str) -> PathBuf {
        self.get_path(&format!("/run/coravel-{name}.pid"))
    }
}

/// systemd would fail the unit with "Failed to set up mount namespacing".
pub(super) fn check_visible_paths(service: &Service) -> Result<()> {
    for path in &service.extra_paths {
        if let Some(directory) = HIDDEN_DIRECTORIES
            .iter()
            .find(|prefix| path.starts_with(prefix))
        {
            bail!(
                "{} cannot use {}, because its unit hides {directory}. Move it to /etc/coravel or \
                 /srv, remove /etc/coravel/{}.toml and repeat the command",
                service.get_unit(),
                path.display(),
                service.get_name()
            );
        }
    }
    Ok(())
}

/// Lets the unit write the service's `extra_paths`, and makes it wait for their file systems.
fn format_drop_in(service: &Service) -> Result<String> {
    let mut paths = Vec::new();
    for path in &service.extra_paths {
        let text = format_path(path)?.replace('\\', r"\\").replace('"', "\\\"");
        paths.push(format!("\"{}\"", text.replace('%', "%%")));
    }
    let paths = paths.join(" ");
    // A node's unit names the standard data directory, which then does not exist.
    let replaced_paths = match service.role {
        "node" => "ReadWritePaths=\nReadWritePaths=-/etc/coravel/node-%i\n",
        _ => "",
    };
    Ok(format!(
        "[Unit]\nRequiresMountsFor={paths}\n\n[Service]\n{replaced_paths}ReadWritePaths={paths}\n"
    ))
}

/// Fails as soon as `check_process` does. A slow start, as with a full disk, is only a warning.
async fn wait_until_listening(
    service: &Service,
    deadline: Instant,
    mut check_process: impl FnMut() -> Result<()>,
) -> Result<()> {
    loop {
        let connecting = TcpStream::connect(convert_to_local_address(service.listen_address));
        let is_listening = matches!(timeout_at(deadline, connecting).await, Ok(Ok(_)));
        // If another program has the port, the service exits during this delay.
        sleep(POLL_INTERVAL).await;
        check_process()?;
        if is_listening {
            return Ok(());
        }
        if Instant::now() >= deadline {
            let name = service.get_name();
            print_diagnostic(format_args!(
                "warning: {name} accepts no connection after {START_TIMEOUT:?}; see its log"
            ));
            return Ok(());
        }
    }
}

fn convert_to_local_address(address: SocketAddr) -> SocketAddr {
    match address {
        _ if !address.ip().is_unspecified() => address,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, address.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, address.port()).into(),
    }
}

#[test]
fn drop_in_quotes_the_data_directory_and_keeps_the_credentials_writable() {
    let service = Service {
        role: "node",
        instance: Some("a".to_owned()),
        extra_paths: vec!["/mnt/100% full/a/data".into()],
        listen_address: (Ipv4Addr::LOCALHOST, 1).into(),
    };
    assert_eq!(service.get_unit(), "coravel-node@a.service");
    let expected = "[Unit]\nRequiresMountsFor=\"/mnt/100%% full/a/data\"\n\n[Service]\n\
        ReadWritePaths=\nReadWritePaths=-/etc/coravel/node-%i\n\
        ReadWritePaths=\"/mnt/100%% full/a/data\"\n";
    assert_eq!(format_drop_in(&service).unwrap(), expected);
}

#[test]
fn path_that_the_unit_hides_is_refused() {
    let check_path = |path: &str| {
        check_visible_paths(&Service {
            role: "issuer",
            instance: None,
            extra_paths: vec![path.into()],
            listen_address: (Ipv4Addr::LOCALHOST, 1).into(),
        })
    };
    let message = check_path("/root/authority").unwrap_err().to_string();
    assert!(message.contains("its unit hides /root"), "{message}");
    check_path("/homes/authority").unwrap();
}
