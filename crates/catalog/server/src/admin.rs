//! The administrator's requests about the catalog's own replicas.

use crate::consensus::receive_export;
use crate::error::{RequestError, build_unavailable};
use crate::internal::{
    Addresses, AdminRequest, Dialer, HostProbe, InternalRequest, PeerRequest, ReplicaDescription,
};
use coravel_catalog_raft::storage::{PendingFile, run_blocking};
use coravel_protocol::catalog::CommandOutcome;
use coravel_protocol::command::{CatalogPosition, Refusal};
use coravel_runtime::Priority;
use coravel_transport::{Endpoint, Stream};
use coravel_types::CatalogHostId;
use coravel_types::tagged::Tagged;
use futures::future::join_all;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct CatalogAdmin(Dialer);

impl CatalogAdmin {
    /// `endpoint` has an administrator's credentials.
    pub fn new(endpoint: Endpoint, catalog_addresses: Addresses) -> Self {
        Self(Dialer::new(endpoint, catalog_addresses))
    }

    /// Asks every host about itself. This works without a quorum.
    pub async fn describe_replicas(
        &self,
    ) -> BTreeMap<CatalogHostId, Result<ReplicaDescription, RequestError>> {
        let request = &InternalRequest::Admin(AdminRequest::Describe);
        let describe_host = async |host| {
            (
                host,
                self.call_host(host, request).await.map(|(reply, _)| reply),
            )
        };
        join_all(self.0.list_hosts().into_iter().map(describe_host))
            .await
            .into_iter()
            .collect()
    }

    /// Puts `new` in the cluster map instead of `old`. The replica of `new` starts with an empty
    /// directory, and takes over the vote of `old` when it has caught up.
    pub async fn replace_host(
        &self,
        old: CatalogHostId,
        new: CatalogHostId,
        address: String,
    ) -> Result<(), RequestError> {
        let request = AdminRequest::ReplaceHost { old, new, address };
        Ok(self.call_any_host::<CommandOutcome>(request).await?.0?)
    }

    /// Asserts that the disk of `host` has not been rolled back, so that it votes at once. A false
    /// assertion can lose acknowledged commands, so it is refused while the catalog serves.
    pub async fn confirm_disk(&self, host: CatalogHostId) -> Result<(), RequestError> {
        let replicas = self.describe_replicas().await;
        let is_ready = matches!(replicas.get(&host), Some(Ok(replica)) if replica.is_ready);
        if !is_ready && has_quorum(&replicas) {
            let reason = format!(
                "the catalog has a quorum, so host {host} catches up without a confirmation"
            );
            return Ok(CommandOutcome::Err(Refusal::InvalidRequest { reason })?);
        }
        let request = InternalRequest::Admin(AdminRequest::ConfirmDisk);
        Ok(self.call_host::<CommandOutcome>(host, &request).await?.0?)
    }

    /// Raises a catalog of an older release to the lowest feature level that this release serves,
    /// which is irreversible. Does nothing at that level or above.
    pub async fn raise_to_served_level(&self) -> Result<(), RequestError> {
        let request = AdminRequest::RaiseToServedLevel;
        self.call_any_host::<()>(request).await.map(drop)
    }

    /// Returns the hosts other than `own_host` that answer and belong to a Raft group, and for each
    /// whether its catalog has started. The endpoint has the credentials of `own_host`.
    pub async fn probe_other_hosts(
        &self,
        own_host: CatalogHostId,
    ) -> BTreeMap<CatalogHostId, bool> {
        let promise = Default::default();
        let request = &InternalRequest::Peer {
            group: None,
            request: PeerRequest::Probe { promise },
        };
        let probe_host = async |host| {
            let (probe, _) = self.call_host::<HostProbe>(host, request).await.ok()?;
            probe.group.map(|_| (host, !probe.addresses.is_empty()))
        };
        let hosts = self
            .0
            .list_hosts()
            .into_iter()
            .filter(|&host| host != own_host);
        join_all(hosts.map(probe_host))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// Writes a backup with every command acknowledged before the call. `path` is replaced only by
    /// a complete backup.
    pub async fn write_backup(&self, path: &Path) -> Result<CatalogPosition, RequestError> {
        let file = PendingFile::create(path)?;
        let (position, mut stream) = self.call_any_host(AdminRequest::Backup).await?;
        receive_export(&mut stream, file.get_file(), path).await?;
        run_blocking(move || file.commit()).await?;
        Ok(position)
    }

    async fn call_host<T: Tagged>(
        &self,
        host: CatalogHostId,
        request: &InternalRequest,
    ) -> Result<(T, Stream), RequestError> {
        let priority = match request {
            InternalRequest::Admin(AdminRequest::Backup) => Priority::Background,
            _ => Priority::Foreground,
        };
        timeout(ATTEMPT_TIMEOUT, self.0.call_host(host, priority, request)).await?
    }

    /// Tries the hosts in turn. The request must be idempotent.
    async fn call_any_host<T: Tagged>(
        &self,
        request: AdminRequest,
    ) -> Result<(T, Stream), RequestError> {
        let request = InternalRequest::Admin(request);
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        loop {
            let mut errors = Vec::new();
            for host in self.0.list_hosts() {
                match self.call_host(host, &request).await {
                    Ok(reply) => return Ok(reply),
                    Err(error) => errors.push(format!("catalog {host}: {error}")),
                }
            }
            if Instant::now() >= deadline {
                return Err(build_unavailable(errors.join("; ")).into());
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// A follower is ready while it receives heartbeats, also from a leader without a quorum.
fn has_quorum(
    replicas: &BTreeMap<CatalogHostId, Result<ReplicaDescription, RequestError>>,
) -> bool {
    let mut ready = replicas.iter().filter_map(|(&host, result)| {
        Some((
            host,
            result.as_ref().ok().filter(|replica| replica.is_ready)?,
        ))
    });
    ready.clone().count() > replicas.len() / 2
        || ready.any(|(host, replica)| replica.leader == Some(host))
}

#[test]
fn disk_is_confirmed_beside_one_ready_follower() {
    for (ready_hosts, expected) in [(&[1][..], false), (&[0], true), (&[1, 2, 3], true)] {
        let describe_host = |host| ReplicaDescription {
            raft_id: String::new(),
            phase: "active".into(),
            is_ready: ready_hosts.contains(&host),
            is_voter: true,
            leader: Some(CatalogHostId(0)),
            term: 1,
            last_log_index: None,
            applied_log_index: None,
            public_key: None,
        };
        let replicas = (0..5).map(|host| (CatalogHostId(host), Ok(describe_host(host))));
        assert_eq!(has_quorum(&replicas.collect()), expected, "{ready_hosts:?}");
    }
}
