//! The handle of a cluster, and the faults that it injects.

use crate::description::DESCRIPTION_FILE_NAME;
use crate::priority::run_with_role_priority;
use crate::process::{ProcessHandle, kill_processes, scan_server_processes, terminate_processes};
use crate::provisioning::{FIRST_HOSPITAL, SECOND_HOSPITAL};
use crate::temporary::TemporaryDirectory;
use crate::{ClusterDescription, DevClusterError, ProcessDescription, ResourceUsage};
use coravel_admin::{AdminConfig, Administrator, DeploymentError, Role, lock_file};
use coravel_s3_client::{S3Client, S3Config};
use rustix::process::Signal;
use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// How long a process may take to shut down before it is killed.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Dropping the handle kills the processes that it started, unless it was detached.
///
/// Methods that end processes block the thread until they have exited.
pub struct DevCluster {
    pub(crate) description: ClusterDescription,
    pub(crate) administrator: Administrator,
    /// By process name.
    pub(crate) children: HashMap<String, ProcessHandle>,
    pub(crate) temporary_directory: Option<TemporaryDirectory>,
}

impl Drop for DevCluster {
    fn drop(&mut self) {
        let children: Vec<_> = self.children.values().copied().collect();
        if let Err(error) = kill_processes(&children) {
            eprintln!("warning: {error}");
        }
    }
}

impl DevCluster {
    /// Opens an existing cluster without starting anything. Requires a Tokio runtime.
    pub fn open(directory: &Path) -> Result<Self, DevClusterError> {
        if !directory.join(DESCRIPTION_FILE_NAME).exists() {
            let directory = directory.to_owned();
            return Err(DevClusterError::NoCluster { directory });
        }
        Self::from_description(ClusterDescription::load(&canonicalize_path(directory)?)?)
    }

    pub(crate) fn from_description(
        description: ClusterDescription,
    ) -> Result<Self, DevClusterError> {
        Ok(Self {
            administrator: Administrator::new(AdminConfig::load(&description.admin_config)?)?,
            description,
            children: HashMap::new(),
            temporary_directory: None,
        })
    }

    /// Leaves the processes running and the directory in place.
    pub fn detach_processes(mut self) {
        self.children.clear();
        if let Some(directory) = &mut self.temporary_directory {
            directory.disable_cleanup();
        }
    }

    pub fn get_directory(&self) -> &Path {
        &self.description.settings.directory
    }

    pub fn get_description(&self) -> &ClusterDescription {
        &self.description
    }

    pub fn get_administrator(&self) -> &Administrator {
        &self.administrator
    }

    /// Returns the endpoint of the gateway process `name`, with its hospital's access key.
    pub fn get_s3_config(&self, name: &str) -> Result<S3Config, DevClusterError> {
        let process = self.description.get_process(name)?;
        let access = match process.hospital.as_deref() {
            Some(SECOND_HOSPITAL) => self.description.second_hospital_s3.as_ref(),
            _ => Some(&self.description.s3),
        };
        let (Some(endpoint), Some(access)) = (process.s3_endpoint.clone(), access.cloned()) else {
            let name = name.to_owned();
            return Err(DevClusterError::UnknownProcess { name });
        };
        Ok(S3Config {
            endpoint,
            access_key: access.access_key,
            secret_key: access.secret_key,
            region: access.region,
            ca_file: access.ca_file,
        })
    }

    /// Returns one client for each gateway of the first hospital.
    pub fn create_s3_clients(&self, bucket: &str) -> Result<Vec<S3Client>, DevClusterError> {
        let gateways = self.description.list_gateways(FIRST_HOSPITAL);
        gateways
            .map(|gateway| Ok(S3Client::new(&self.get_s3_config(&gateway.name)?, bucket)?))
            .collect()
    }

    /// Returns the process names of the operator's nodes.
    pub fn list_node_names(&self, operator: &str) -> Result<Vec<String>, DevClusterError> {
        let names = collect_names(self.description.list_nodes(operator));
        if names.is_empty() {
            let name = operator.to_owned();
            return Err(DevClusterError::UnknownOperator { name });
        }
        Ok(names)
    }

    /// Starts those of `names` that are not running. Does not wait for readiness.
    pub fn start_processes(&mut self, names: &[impl AsRef<str>]) -> Result<(), DevClusterError> {
        let _lock = self.lock_description()?;
        self.spawn_processes(names)
    }

    /// Makes `names` run `binary` from their next start, and so processes that are added later.
    pub fn set_binary(
        &mut self,
        names: &[impl AsRef<str>],
        binary: &Path,
    ) -> Result<(), DevClusterError> {
        let _lock = self.lock_description()?;
        self.description.settings.binary = canonicalize_path(binary)?;
        for process in &mut self.description.processes {
            if names.iter().any(|name| name.as_ref() == process.name) {
                process.command[0] = self.description.settings.binary.display().to_string();
            }
        }
        self.description.save()
    }

    /// Returns the scheduling groups of the running processes. Reads precede uploads and repair on
    /// the CPU only among the processes of one group.
    pub fn list_scheduling_groups(&self) -> Result<BTreeSet<String>, DevClusterError> {
        let handles = self.find_handles(&collect_names(self.description.processes.iter()))?;
        Ok(handles
            .into_iter()
            .filter_map(ProcessHandle::read_scheduling_group)
            .collect())
    }

    /// Kills the process and starts it again. Does not wait for readiness.
    pub fn restart_process(&mut self, name: &str) -> Result<(), DevClusterError> {
        self.kill_processes(&[name])?;
        self.start_processes(&[name])
    }

    /// Sends SIGKILL.
    pub fn kill_processes(&self, names: &[impl AsRef<str>]) -> Result<(), DevClusterError> {
        kill_processes(&self.find_handles(names)?)
    }

    /// Requests a graceful shutdown, also of paused processes.
    pub fn stop_processes(&self, names: &[impl AsRef<str>]) -> Result<(), DevClusterError> {
        terminate_processes(&self.find_handles(names)?, SHUTDOWN_TIMEOUT)
    }

    /// Sends SIGSTOP.
    pub fn pause_processes(&self, names: &[impl AsRef<str>]) -> Result<(), DevClusterError> {
        self.find_handles(names)?
            .iter()
            .try_for_each(|handle| handle.send_signal(Signal::STOP))
    }

    /// Sends SIGCONT.
    pub fn resume_processes(&self, names: &[impl AsRef<str>]) -> Result<(), DevClusterError> {
        self.find_handles(names)?
            .iter()
            .try_for_each(|handle| handle.send_signal(Signal::CONT))
    }

    /// Kills the processes and empties their data directories.
    pub fn wipe_processes(&self, names: &[impl AsRef<str>]) -> Result<(), DevClusterError> {
        self.kill_processes(names)?;
        for name in names {
            let path = &self.description.get_process(name.as_ref())?.data_dir;
            let result = fs::remove_dir_all(path).and_then(|()| fs::create_dir(path));
            result.map_err(DeploymentError::with_path(path))?;
        }
        Ok(())
    }

    /// Stops gateways, then nodes, then catalog replicas, whoever started them.
    pub fn stop_cluster(&mut self) -> Result<(), DevClusterError> {
        let _lock = self.lock_description()?;
        for role in [Role::Gateway, Role::Node, Role::Catalog] {
            self.stop_processes(&collect_names(self.description.list_processes(role)))?;
        }
        Ok(())
    }

    /// Kills every process of the cluster, whoever started it, and removes its directory.
    pub fn destroy_cluster(self) -> Result<(), DevClusterError> {
        self.kill_processes(&collect_names(self.description.processes.iter()))?;
        let path = self.get_directory();
        Ok(fs::remove_dir_all(path).map_err(DeploymentError::with_path(path))?)
    }

    pub fn is_any_running(&self, names: &[impl AsRef<str>]) -> Result<bool, DevClusterError> {
        Ok(!self.find_handles(names)?.is_empty())
    }

    /// Returns the usage of each running process that this handle started.
    pub fn list_usage(&self) -> Vec<(&ProcessDescription, ResourceUsage)> {
        let processes = self.description.processes.iter();
        processes
            .filter_map(|process| Some((process, self.children.get(&process.name)?.get_usage()?)))
            .collect()
    }

    /// Returns those of `names` that are not paused.
    pub(crate) fn exclude_paused(&self, names: &[String]) -> Result<Vec<String>, DevClusterError> {
        let processes = names.iter().zip(self.find_processes(names)?);
        let unpaused =
            processes.filter(|(_, handles)| !handles.iter().any(|handle| handle.is_paused()));
        Ok(unpaused.map(|(name, _)| name.clone()).collect())
    }

    /// Excludes other commands on this cluster, and loads the changes that they made.
    pub(crate) fn lock_description(&mut self) -> Result<File, DevClusterError> {
        let lock = lock_directory(self.get_directory())?;
        self.description = ClusterDescription::load(self.get_directory())?;
        Ok(lock)
    }

    /// The caller holds the lock.
    pub(crate) fn spawn_processes(
        &mut self,
        names: &[impl AsRef<str>],
    ) -> Result<(), DevClusterError> {
        for (name, handles) in names.iter().zip(self.find_processes(names)?) {
            let name = name.as_ref();
            let handle = match handles.first() {
                Some(handle) => *handle,
                None => {
                    let process = self.description.get_process(name)?;
                    let spawn_child = || ProcessHandle::spawn(process);
                    let settings = &self.description.settings;
                    let handle = run_with_role_priority(settings, process.role, spawn_child)?;
                    self.children.insert(name.to_owned(), handle);
                    handle
                }
            };
            let mut processes = self.description.processes.iter_mut();
            if let Some(process) = processes.find(|process| process.name == name) {
                process.pid = Some(handle.pid);
            }
        }
        self.description.save()
    }

    fn find_handles(
        &self,
        names: &[impl AsRef<str>],
    ) -> Result<Vec<ProcessHandle>, DevClusterError> {
        Ok(self.find_processes(names)?.concat())
    }

    /// Returns the running processes of each name. A recorded PID is never trusted: a process is
    /// this handle's child, or it names the configuration file on its command line.
    fn find_processes(
        &self,
        names: &[impl AsRef<str>],
    ) -> Result<Vec<Vec<ProcessHandle>>, DevClusterError> {
        let get_child = |name: &str| {
            self.children
                .get(name)
                .copied()
                .filter(|handle| handle.is_running())
        };
        let children: Vec<_> = names.iter().map(|name| get_child(name.as_ref())).collect();
        let servers = if children.contains(&None) {
            scan_server_processes()?
        } else {
            Vec::new()
        };
        let results = names.iter().zip(children).map(|(name, child)| {
            let config_file = &self.description.get_process(name.as_ref())?.config_file;
            let matches = servers.iter().filter(|(path, _)| path == config_file);
            Ok(child.map_or_else(
                || matches.map(|entry| entry.1).collect(),
                |child| vec![child],
            ))
        });
        results.collect()
    }
}

pub(crate) fn collect_names<'a>(
    processes: impl Iterator<Item = &'a ProcessDescription>,
) -> Vec<String> {
    processes.map(|process| process.name.clone()).collect()
}

pub(crate) fn lock_directory(directory: &Path) -> Result<File, DevClusterError> {
    Ok(lock_file(&directory.join("cluster.lock"))?)
}

pub(crate) fn canonicalize_path(path: &Path) -> Result<PathBuf, DevClusterError> {
    let path = path
        .canonicalize()
        .map_err(DeploymentError::with_path(path))?;
    match path.to_str() {
        Some(_) => Ok(path),
        None => Err(DevClusterError::InvalidPath { path }),
    }
}
