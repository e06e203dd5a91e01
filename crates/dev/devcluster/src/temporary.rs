//! The directory of a temporary cluster, which is cleaned up however its owner exits.

use crate::DevClusterError;
use coravel_admin::{DeploymentError, create_private_directory};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use tempfile::TempDir;

/// No destructor runs after SIGKILL or an abort, so a `coravel dev watchdog` process does the
/// cleanup. It acts when its standard input closes, which the kernel does for a dead owner.
pub(crate) struct TemporaryDirectory {
    directory: TempDir,
    watchdog: Child,
}

impl TemporaryDirectory {
    pub fn create(parent: &Path, binary: &Path) -> Result<Self, DevClusterError> {
        create_private_directory(parent)?;
        let directory = TempDir::with_prefix_in("coravel-", parent)
            .map_err(DeploymentError::with_path(parent))?;
        let watchdog = Command::new(binary)
            .args(["dev", "watchdog", "--dir"])
            .arg(directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .map_err(|error| DevClusterError::Spawn {
                name: binary.display().to_string(),
                error,
            })?;
        Ok(Self {
            directory,
            watchdog,
        })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn disable_cleanup(&mut self) {
        self.directory.disable_cleanup(true);
        // The only possible failure is that the watchdog has exited already.
        let _ = self.watchdog.kill();
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        // `wait` closes the pipe first. If the watchdog failed, `TempDir` removes the directory.
        let _ = self.watchdog.wait();
    }
}
