//! Backups and restores of the catalog, and the state of its lease.

use super::{Cluster, FIRST_OTHER_SITE};
use crate::engine::{HostId, HostModel, get_address, run_with_host_clock};
use anyhow::{Result, bail};
use coravel_catalog::{CatalogAdmin, RestoreOptions, restore_data_dir};
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::head::{Head, LeaseStatus};
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_types::{CatalogHostId, ClusterMap, Identity, MapVersion};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// In simulated time. It covers a fence and the expiry of an earlier lease.
const LEASE_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub fn list_addresses(hosts: impl IntoIterator<Item = HostId>) -> BTreeMap<CatalogHostId, String> {
    let format_entry = |host| (CatalogHostId(host as u32), get_address(host).to_string());
    hosts.into_iter().map(format_entry).collect()
}

impl Cluster {
    /// Adds a host with an empty disk, and does not start its replica.
    pub fn add_catalog_host(&mut self) -> HostId {
        let model = HostModel {
            site: FIRST_OTHER_SITE,
            ..self.options.server_model
        };
        let name = format!("catalog-spare{}", self.members.len());
        let host = self.processes.add_host(name, model);
        self.register_member(host, Identity::Catalog(CatalogHostId(host as u32)));
        host
    }

    pub fn write_backup(&mut self, name: &str) -> Result<PathBuf> {
        let path = self.directory.path().join(name);
        let endpoint = self.catalog.get_endpoint().clone();
        let addresses = self.members[&0].catalog_addresses.clone();
        self.processes.run_task(self.admin_host, async move {
            CatalogAdmin::new(endpoint, addresses)
                .write_backup(&path)
                .await?;
            Ok(path)
        })
    }

    /// Empties the disk of `host`, and restores `backup` to it for a catalog on `hosts`.
    pub fn restore_backup(&mut self, host: HostId, hosts: &[HostId], backup: &Path) -> Result<()> {
        self.wipe_process(host)?;
        let (data_dir, addresses) = (self.get_data_dir(host), list_addresses(hosts.to_vec()));
        let options = RestoreOptions {
            requires_placement: true,
            ..RestoreOptions::from_path(backup)
        };
        let id = CatalogHostId(host as u32);
        run_with_host_clock(host, || {
            restore_data_dir(&data_dir, id, &addresses, &options)
        })?;
        Ok(())
    }

    /// Replaces the replicas of `hosts` with a restored catalog, which the administrator then uses.
    pub fn start_restored_catalog(&mut self, hosts: &[HostId], backup: &Path) -> Result<()> {
        for &host in hosts {
            std::fs::create_dir_all(self.get_data_dir(host))?;
            self.wipe_process(host)?;
            self.get_member(host).catalog_addresses = list_addresses(hosts.to_vec());
        }
        self.restore_backup(hosts[0], hosts, backup)?;
        self.catalog = self.create_catalog_client(hosts);
        hosts.iter().try_for_each(|&host| self.start_process(host))
    }

    /// Returns an administrator's client of `hosts`. Only tasks of `admin_host` may use it.
    pub fn create_catalog_client(&mut self, hosts: &[HostId]) -> CatalogClient {
        let endpoint = self.catalog.get_endpoint().clone();
        CatalogClient::new(endpoint, list_addresses(hosts.to_vec()))
    }

    /// Uses an endpoint of its own, because one that has seen a map refuses other incarnations.
    pub fn fetch_map(&mut self) -> Result<Arc<ClusterMap>> {
        let credentials = self.pki.issue_credentials(Identity::Admin);
        let addresses = self.members[&0].catalog_addresses.clone();
        self.processes.run_task(self.admin_host, async move {
            let endpoint = super::create_endpoint(credentials)?;
            let view = ClusterView::start(CatalogClient::new(endpoint, addresses));
            let mut maps = view.subscribe_map();
            let map = maps.wait_for(|map| map.version != MapVersion::default());
            Ok(map.await?.clone())
        })
    }

    fn wait_for_lease_status<T: 'static>(
        &mut self,
        condition: &'static str,
        get_result: impl Fn(&LeaseStatus) -> Option<T> + 'static,
    ) -> Result<T> {
        let catalog = self.catalog.clone();
        self.processes.run_task(self.admin_host, async move {
            let start_time = Instant::now();
            loop {
                let status = catalog.get_lease_status().await;
                if let Some(result) = status.as_ref().ok().and_then(&get_result) {
                    return Ok(result);
                }
                if start_time.elapsed() > LEASE_TIMEOUT {
                    bail!("waited {LEASE_TIMEOUT:?} for {condition}; status: {status:?}");
                }
                sleep(POLL_INTERVAL).await;
            }
        })
    }

    pub fn wait_for_lost_head(&mut self) -> Result<Head> {
        self.wait_for_lease_status("a lost head", |status| status.lost_head)
    }

    /// Accepts each lost head that the status names, until the catalog has a lease.
    pub fn accept_losses(&mut self) -> Result<()> {
        let catalog = self.catalog.clone();
        let acceptance = async move { accept_lost_heads(&catalog).await };
        let acceptance = self.processes.spawn_task(self.admin_host, acceptance);
        let result = self.wait_for_lease_status("a lease", |status| {
            (status.problem.is_none() && status.settled.is_some()).then_some(())
        });
        acceptance.abort();
        result
    }
}

/// Never returns.
pub async fn accept_lost_heads(catalog: &CatalogClient) {
    loop {
        if let Ok(LeaseStatus {
            lost_head: Some(Head { position, .. }),
            ..
        }) = catalog.get_lease_status().await
        {
            let (incarnation, index) = (position.incarnation, position.index);
            let position = CatalogPosition { incarnation, index };
            let result = catalog.accept_lost_head(Some(position), false).await;
            tracing::info!("accept the loss through {position:?}: {result:?}");
        }
        sleep(POLL_INTERVAL).await;
    }
}
