//! Starts, finds and signals operating-system processes.

use crate::{DevClusterError, ProcessDescription};
use coravel_admin::Role;
use procfs::process::{Process, Stat, all_processes};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{io, thread};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(1);
const KILL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

/// One process. The start time distinguishes it from a later process with the same PID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessHandle {
    pub pid: i32,
    start_ticks: u64,
}

impl ProcessHandle {
    /// Starts the process in its own process group, so a terminal's Ctrl-C does not reach it. It
    /// stays in this session: with scheduler autogroups, thread priorities apply only within one.
    pub fn spawn(description: &ProcessDescription) -> Result<Self, DevClusterError> {
        let spawn_child = || -> io::Result<Self> {
            let log = File::options()
                .create(true)
                .append(true)
                .open(&description.log_file)?;
            let child = Command::new(&description.command[0])
                .args(&description.command[1..])
                .current_dir("/")
                .stdin(Stdio::null())
                .stdout(log.try_clone()?)
                .stderr(log)
                .process_group(0)
                .spawn()?;
            let process = Process::new(child.id() as i32);
            process
                .and_then(|process| Self::from_process(&process))
                .map_err(io::Error::other)
        };
        spawn_child().map_err(|error| DevClusterError::Spawn {
            name: description.name.clone(),
            error,
        })
    }

    fn from_process(process: &Process) -> procfs::ProcResult<Self> {
        Ok(Self {
            pid: process.pid,
            start_ticks: process.stat()?.starttime,
        })
    }

    fn read_stat(self) -> Option<Stat> {
        let stat = Process::new(self.pid).ok()?.stat().ok()?;
        (stat.starttime == self.start_ticks).then_some(stat)
    }

    /// Also reaps the process if it is a child that has exited.
    pub fn is_running(self) -> bool {
        let Some(stat) = self.read_stat() else {
            return false;
        };
        // The main thread is a zombie while other threads still hold sockets and file locks.
        let has_exited = stat.state == 'Z' && stat.num_threads <= 1;
        if has_exited {
            // Fails with ECHILD if the process has another parent.
            let _ = waitpid(Pid::from_raw(self.pid), WaitOptions::NOHANG);
        }
        !has_exited
    }

    pub fn is_paused(self) -> bool {
        self.read_stat().is_some_and(|stat| stat.state == 'T')
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(self, signal: Signal) -> Result<(), DevClusterError> {
        let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.is_running()) else {
            return Ok(());
        };
        match kill_process(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(DevClusterError::Signal {
                pid: self.pid,
                error: error.into(),
            }),
        }
    }

    /// Returns a value that is equal for processes among which thread priorities apply: their CPU
    /// cgroup or, in the root cgroup, their autogroup.
    pub fn read_scheduling_group(self) -> Option<String> {
        let process = Process::new(self.pid).ok()?;
        let cgroups = process.cgroups().ok()?.0;
        let legacy_cgroup = cgroups
            .iter()
            .find(|cgroup| cgroup.controllers.iter().any(|name| name == "cpu"));
        let has_cpu_controller = |path: &&Path| {
            Path::new(&format!("/sys/fs/cgroup{}/cpu.weight", path.display())).exists()
        };
        let cgroup = match legacy_cgroup {
            Some(cgroup) => Path::new(&cgroup.pathname),
            None => Path::new(&cgroups.last()?.pathname)
                .ancestors()
                .find(has_cpu_controller)
                .unwrap_or(Path::new("/")),
        };
        let has_autogroups = fs::read_to_string("/proc/sys/kernel/sched_autogroup_enabled")
            .is_ok_and(|text| text.trim() == "1");
        if cgroup == "/" && has_autogroups {
            return Some(format!("session {}", self.read_stat()?.session));
        }
        Some(format!("cgroup {}", cgroup.display()))
    }

    pub fn get_usage(self) -> Option<ResourceUsage> {
        let stat = self.read_stat()?;
        let status = Process::new(self.pid).ok()?.status().ok()?;
        let rss_bytes = stat.rss * procfs::page_size();
        Some(ResourceUsage {
            cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            rss_bytes,
            peak_rss_bytes: status.vmhwm.map_or(rss_bytes, |kibibytes| kibibytes * 1024),
        })
    }
}

/// Returns every process that runs `coravel ROLE --config FILE`, with the canonical path of FILE.
pub(crate) fn scan_server_processes() -> Result<Vec<(PathBuf, ProcessHandle)>, DevClusterError> {
    let inspect_process = |process: Process| {
        let arguments = process.cmdline().ok()?;
        let (role, config_file) = match arguments.as_slice() {
            [_, role, flag, file] if flag == "--config" => (role, file.as_str()),
            [_, role, flag] => (role, flag.strip_prefix("--config=")?),
            _ => return None,
        };
        Role::ALL
            .iter()
            .find(|candidate| candidate.get_name() == role)?;
        let config_file = process.cwd().unwrap_or_default().join(config_file);
        let handle = ProcessHandle::from_process(&process).ok()?;
        Some((config_file.canonicalize().unwrap_or(config_file), handle))
    };
    Ok(all_processes()?
        .flatten()
        .filter_map(inspect_process)
        .collect())
}

/// Sends SIGTERM, and SIGKILL to those that remain after `timeout`. Blocks until all have exited.
pub(crate) fn terminate_processes(
    handles: &[ProcessHandle],
    timeout: Duration,
) -> Result<(), DevClusterError> {
    for handle in handles {
        handle.send_signal(Signal::TERM)?;
        handle.send_signal(Signal::CONT)?;
    }
    wait_for_exit(handles, timeout).or_else(|_| kill_processes(handles))
}

/// Sends SIGKILL and blocks until all have exited.
pub(crate) fn kill_processes(handles: &[ProcessHandle]) -> Result<(), DevClusterError> {
    for handle in handles {
        handle.send_signal(Signal::KILL)?;
    }
    wait_for_exit(handles, KILL_TIMEOUT)
}

fn wait_for_exit(handles: &[ProcessHandle], timeout: Duration) -> Result<(), DevClusterError> {
    let deadline = Instant::now() + timeout;
    for handle in handles {
        while handle.is_running() {
            if Instant::now() > deadline {
                return Err(DevClusterError::Timeout {
                    timeout,
                    condition: format!("the exit of process {}", handle.pid),
                    last_state: "running".to_owned(),
                });
            }
            thread::sleep(EXIT_POLL_INTERVAL);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_that_reuses_a_pid_is_not_signalled() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let process = Process::new(child.id() as i32).unwrap();
        let handle = ProcessHandle::from_process(&process).unwrap();
        let earlier_handle = ProcessHandle {
            start_ticks: handle.start_ticks - 1,
            ..handle
        };
        kill_processes(&[earlier_handle]).unwrap();
        assert!(child.try_wait().unwrap().is_none());
        handle.send_signal(Signal::STOP).unwrap();
        terminate_processes(&[handle], KILL_TIMEOUT).unwrap();
        assert!(child.wait().is_err(), "the child has been reaped");
    }
}
