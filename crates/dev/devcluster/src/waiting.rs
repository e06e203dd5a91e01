//! Bounded waits for a cluster's status and for its processes' readiness.

use crate::{DevCluster, DevClusterError};
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::head::{Head, LeaseStatus};
use coravel_protocol::status::ClusterStatus;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

pub(crate) const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const LOG_TAIL_LINE_COUNT: usize = 10;
/// Covers the expiry of an earlier lease of the default duration.
const LEASE_TIMEOUT: Duration = Duration::from_secs(150);

impl DevCluster {
    /// Polls the status until `is_satisfied` accepts it. `condition` names it in the error.
    pub async fn wait_for_status(
        &self,
        condition: &str,
        wait_timeout: Duration,
        mut is_satisfied: impl FnMut(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus, DevClusterError> {
        let mut last_result = None;
        let polling = async {
            loop {
                match self.administrator.get_status().await {
                    Ok(status) if is_satisfied(&status) => return status,
                    result => last_result = Some(result),
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let result = timeout(wait_timeout, polling).await;
        result.map_err(|_| DevClusterError::Timeout {
            timeout: wait_timeout,
            condition: condition.to_owned(),
            last_state: match last_result {
                Some(Ok(status)) => format!(
                    "{:?}, {:?}, {:?}",
                    status.processes.problems, status.operators, status.repair
                ),
                Some(Err(error)) => error.to_string(),
                None => "the catalog has not answered".to_owned(),
            },
        })
    }

    /// Accepts each head that a restored catalog lacks, until it has a lease. Returns the last one.
    pub async fn accept_lost_heads(&self) -> Result<Option<CatalogPosition>, DevClusterError> {
        let catalog = self.administrator.get_catalog();
        let (mut accepted, mut last_state) = (None, "the catalog has not answered".to_owned());
        let polling = async {
            loop {
                match catalog.get_lease_status().await {
                    Ok(status) if status.problem.is_none() && status.settled.is_some() => return,
                    Ok(LeaseStatus {
                        lost_head: Some(Head { position, .. }),
                        ..
                    }) => {
                        let (incarnation, index) = (position.incarnation, position.index);
                        accepted = Some(CatalogPosition { incarnation, index });
                        let result = catalog.accept_lost_head(accepted, false).await;
                        last_state = format!("the acceptance of {accepted:?} gave {result:?}");
                    }
                    result => last_state = format!("{result:?}"),
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        match timeout(LEASE_TIMEOUT, polling).await {
            Ok(()) => Ok(accepted),
            Err(_) => Err(DevClusterError::Timeout {
                timeout: LEASE_TIMEOUT,
                condition: "the catalog's lease".to_owned(),
                last_state,
            }),
        }
    }

    pub async fn wait_for_redundancy(
        &self,
        wait_timeout: Duration,
    ) -> Result<ClusterStatus, DevClusterError> {
        self.wait_for_status("full redundancy", wait_timeout, |status| {
            status.full_redundancy
        })
        .await
    }

    /// Waits until each process reports that it is ready. Fails if one exits first.
    pub async fn wait_until_ready(&self, names: &[impl AsRef<str>]) -> Result<(), DevClusterError> {
        let polling = async {
            for name in names {
                let address = self.description.get_process(name.as_ref())?.metrics_address;
                while !probe_readiness(address).await.unwrap_or(false) {
                    sleep(POLL_INTERVAL).await;
                }
            }
            Ok(())
        };
        self.supervise_startup(names, "readiness", polling).await
    }

    /// Runs `waiting` under `STARTUP_TIMEOUT`, and fails early if a child among `names` exits.
    pub(crate) async fn supervise_startup<T>(
        &self,
        names: &[impl AsRef<str>],
        condition: &str,
        waiting: impl Future<Output = Result<T, DevClusterError>>,
    ) -> Result<T, DevClusterError> {
        let has_exited = |name: &&str| {
            self.children
                .get(*name)
                .is_some_and(|child| !child.is_running())
        };
        let watching = async {
            loop {
                sleep(EXIT_CHECK_INTERVAL).await;
                if let Some(name) = names.iter().map(AsRef::as_ref).find(has_exited) {
                    return name;
                }
            }
        };
        tokio::select! {
            result = timeout(STARTUP_TIMEOUT, waiting) => result.unwrap_or_else(|_| {
                Err(DevClusterError::Timeout {
                    timeout: STARTUP_TIMEOUT,
                    condition: condition.to_owned(),
                    last_state: format!("see the logs in {}", self.get_directory().display()),
                })
            }),
            name = watching => {
                let log_file = self.description.get_process(name)?.log_file.clone();
                let log_tail = read_log_tail(&log_file);
                Err(DevClusterError::ProcessExited { name: name.to_owned(), log_file, log_tail })
            }
        }
    }
}

async fn probe_readiness(address: SocketAddr) -> io::Result<bool> {
    const EXPECTED: &[u8] = b"HTTP/1.1 200";
    let mut socket = TcpStream::connect(address).await?;
    let request = b"GET /health/ready HTTP/1.1\r\nHost: localhost\r\n\r\n";
    socket.write_all(request).await?;
    let mut status_line = [0; EXPECTED.len()];
    socket.read_exact(&mut status_line).await?;
    Ok(status_line == EXPECTED)
}

fn read_log_tail(path: &Path) -> String {
    let log = fs::read(path).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}
