//! Loopback port allocation.
//!
//! A port must stay a cluster's own while its process is down, so a free port is not enough. A
//! cluster claims blocks of ports with symbolic links in a directory that all of a user's clusters
//! share. A claim lapses when the cluster's directory is removed.

use crate::DevClusterError;
use coravel_admin::{DeploymentError, create_private_directory, lock_file};
use serde::{Deserialize, Serialize};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::Path;
use std::{fs, io, os::unix::fs::symlink};
use tokio::net::TcpSocket;

/// Not `$TMPDIR`: clusters with different values of it use the same ports.
const CLAIMS_PARENT: &str = "/tmp";
const BLOCK_SIZE: u16 = 32;
/// Below Linux's default ephemeral range, which outgoing connections use.
const AUTOMATIC_PORTS: Range<u16> = 10_240..32_768;
/// Clusters of different users start their search at different blocks.
const START_BLOCK_COUNT: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PortAllocator {
    pub base_port: Option<u16>,
    unused_ports: Range<u16>,
}

impl PortAllocator {
    pub fn new(base_port: Option<u16>) -> Self {
        Self {
            base_port,
            unused_ports: base_port.map_or(0..0, |port| port..u16::MAX),
        }
    }

    /// `owner` is the cluster's directory.
    pub fn allocate_port(&mut self, owner: &Path) -> Result<u16, DevClusterError> {
        loop {
            match (self.unused_ports.next(), self.base_port) {
                (Some(port), _) if is_port_free(port) => return Ok(port),
                (Some(port), Some(base_port)) if port == base_port => {
                    let reason = format!("--base-port {port} is in use");
                    return Err(DevClusterError::NoFreePort { reason });
                }
                (Some(_), _) => {}
                (None, None) => self.unused_ports = claim_block(owner)?,
                (None, Some(base_port)) => {
                    let reason = format!("too few ports follow --base-port {base_port}");
                    return Err(DevClusterError::NoFreePort { reason });
                }
            }
        }
    }
}

/// Binds without listening, so the probe cannot make another process's bind fail.
fn is_port_free(port: u16) -> bool {
    let bind_port = || -> io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())
    };
    bind_port().is_ok()
}

fn claim_block(owner: &Path) -> Result<Range<u16>, DevClusterError> {
    let user_id = rustix::process::getuid().as_raw();
    let claims_directory = Path::new(CLAIMS_PARENT).join(format!("coravel-ports-{user_id}"));
    create_private_directory(&claims_directory)?;
    let _lock = lock_file(&claims_directory.join("lock"))?;
    let mut first_ports: Vec<u16> = AUTOMATIC_PORTS.step_by(BLOCK_SIZE.into()).collect();
    first_ports[..START_BLOCK_COUNT].rotate_left(rand::random_range(0..START_BLOCK_COUNT));
    for first_port in first_ports {
        let claim = claims_directory.join(first_port.to_string());
        if claim.exists() || !is_port_free(first_port) {
            continue;
        }
        if claim.is_symlink() {
            fs::remove_file(&claim).map_err(DeploymentError::with_path(&claim))?;
        }
        symlink(owner, &claim).map_err(DeploymentError::with_path(&claim))?;
        return Ok(first_port..first_port + BLOCK_SIZE);
    }
    let reason = format!("ports {AUTOMATIC_PORTS:?} are claimed in {claims_directory:?}");
    Err(DevClusterError::NoFreePort { reason })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn concurrent_clusters_get_disjoint_ports() {
        let owner = tempfile::tempdir().unwrap();
        let allocate_ports = || {
            let mut allocator = PortAllocator::new(None);
            [(); 40].map(|()| allocator.allocate_port(owner.path()).unwrap())
        };
        let ports: BTreeSet<u16> = std::thread::scope(|scope| {
            let threads = [(); 30].map(|()| scope.spawn(allocate_ports));
            threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap())
                .collect()
        });
        assert_eq!(ports.len(), 30 * 40);
        assert!(ports.iter().all(|port| AUTOMATIC_PORTS.contains(port)));
    }
}
