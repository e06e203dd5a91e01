//! Installs services on this machine: their configuration files, users and systemd units.

mod start;

use crate::terminal::print_line;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use coravel_admin::{ConfigFile, ConfigOverride, DeploymentError};
use coravel_runtime::private_file::{ExistingFile, write_file};
use std::fs::{self, DirBuilder};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use toml::Table;

/// Embedded, so that the binary alone can install a service.
const CREATE_USER_SCRIPT: &str = include_str!("../../../../deploy/debian/coravel-create-user");
pub const CONFIG_DIRECTORY: &str = "/etc/coravel";

#[derive(Args)]
pub struct InstallArguments {
    /// Set a dotted key in each new configuration file
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<ConfigOverride>,
    /// Use DIR/etc, DIR/var and DIR/run, and create no user or unit. This needs no privileges
    #[arg(long, value_name = "DIR", env = "CORAVEL_ROOT")]
    root: Option<PathBuf>,
    /// Write the files, and start nothing
    #[arg(long)]
    no_start: bool,
}

/// One process of this machine.
pub struct Service {
    /// The subcommand that runs it.
    pub role: &'static str,
    /// Distinguishes the nodes of a machine.
    pub instance: Option<String>,
    /// What the service's user must own, beyond the standard locations.
    pub extra_paths: Vec<PathBuf>,
    /// Accepts connections once the service has started.
    pub listen_address: SocketAddr,
}

impl Service {
    /// Returns the name of its configuration file and credentials directory, such as `node-0`.
    pub fn get_name(&self) -> String {
        self.format_name('-')
    }

    fn get_unit(&self) -> String {
        format!("coravel-{}.service", self.format_name('@'))
    }

    fn get_user(&self) -> String {
        format!("coravel-{}", self.get_name())
    }

    fn format_name(&self, separator: char) -> String {
        let suffix = self
            .instance
            .as_ref()
            .map(|instance| format!("{separator}{instance}"));
        format!("{}{}", self.role, suffix.unwrap_or_default())
    }
}

pub struct Installer {
    /// `None` installs system services.
    root: Option<PathBuf>,
    starts_services: bool,
}

impl Installer {
    pub fn new(arguments: &InstallArguments) -> Result<Self> {
        ensure!(
            arguments.root.is_some() || rustix::process::geteuid().is_root(),
            "installing a service needs root; --root DIR installs it for this user"
        );
        let installer = Self {
            root: arguments.root.as_ref().map(path::absolute).transpose()?,
            starts_services: !arguments.no_start,
        };
        // Every service's user traverses it, whatever this command's umask.
        let directory = installer.get_path(CONFIG_DIRECTORY);
        installer.create_public_directory(&directory)?;
        Ok(installer)
    }

    /// Returns the location of the absolute `path` in this installation.
    pub fn get_path(&self, path: &str) -> PathBuf {
        match &self.root {
            Some(root) => root.join(path.trim_start_matches('/')),
            None => path.into(),
        }
    }

    pub fn get_config_path(&self, name: &str) -> PathBuf {
        self.get_path(&format!("{CONFIG_DIRECTORY}/{name}.toml"))
    }

    /// Returns the configuration of the service `name`, if it has one.
    pub fn read_config(&self, name: &str) -> Result<Option<ConfigFile>> {
        let path = self.get_config_path(name);
        Ok(path.exists().then(|| ConfigFile::read(&path)).transpose()?)
    }

    /// Returns the name and the content of every configuration file, in the order of their names.
    pub fn list_configs(&self) -> Result<Vec<(String, ConfigFile)>> {
        let directory = self.get_path(CONFIG_DIRECTORY);
        let mut configs = Vec::new();
        for entry in fs::read_dir(&directory).map_err(DeploymentError::with_path(directory))? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".toml") {
                configs.push((name.to_owned(), ConfigFile::read(&entry.path())?));
            }
        }
        configs.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(configs)
    }

    /// Returns an unsaved configuration of the service `name`.
    pub fn build_config(
        &self,
        name: &str,
        mut table: Table,
        overrides: &[ConfigOverride],
    ) -> ConfigFile {
        overrides
            .iter()
            .for_each(|setting| setting.set_key(&mut table));
        let path = self.get_config_path(name);
        ConfigFile { path, table }
    }

    /// Never replaces a file.
    pub fn save_config(&self, file: &ConfigFile) -> Result<()> {
        let text = format!("# configuration.md describes every key.\n{}", file.table);
        write_file(&file.path, text.as_bytes(), ExistingFile::Refuse)
            .map_err(DeploymentError::with_path(&file.path))?;
        Ok(print_line(format_args!("Wrote {}.", file.path.display()))?)
    }

    /// Gives each service its user and files, and starts it unless it runs. Safe to repeat.
    pub async fn install_services(&self, services: &[Service]) -> Result<()> {
        let uses_systemd = self.root.is_none() && Path::new("/run/systemd/system").is_dir();
        if uses_systemd {
            services.iter().try_for_each(start::check_visible_paths)?;
        }
        if self.root.is_none() {
            for service in services {
                let mut command = Command::new("sh");
                command.args(["-c", CREATE_USER_SCRIPT, "coravel-create-user"]);
                run_program(command.arg(service.get_name()).args(&service.extra_paths))?;
            }
        }
        if uses_systemd {
            self.enable_units(services).await
        } else {
            self.spawn_processes(services).await
        }
    }

    /// Creates `path` and its missing parents with mode 0755. Changes no existing directory.
    pub fn create_public_directory(&self, path: &Path) -> Result<()> {
        let previous_mask = rustix::process::umask(0o022.into());
        let result = DirBuilder::new().recursive(true).mode(0o755).create(path);
        rustix::process::umask(previous_mask);
        Ok(result.map_err(DeploymentError::with_path(path))?)
    }
}

/// Returns `path` as the value of a configuration key.
pub fn format_path(path: &Path) -> Result<String> {
    let text = path
        .to_str()
        .filter(|text| !text.contains(char::is_control));
    let text = text.with_context(|| format!("{path:?}: expected a path of printable UTF-8"))?;
    Ok(text.to_owned())
}

fn run_program(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let output = command
        .output()
        .with_context(|| format!("cannot run {program}"))?;
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr);
        bail!("{program} failed: {}", message.trim_end());
    }
    Ok(())
}
