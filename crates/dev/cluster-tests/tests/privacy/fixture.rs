//! A test cluster in which every stream of a node passes through a relay.

use crate::relay::Relays;
use anyhow::{Context, Result, bail, ensure};
use coravel_cluster_tests::{
    BUCKET, TestCluster, TestOptions, WAIT_TIMEOUT, retry_until_ok, wait_until,
};
use coravel_devcluster::{ProcessDescription, Role};
use coravel_pki::{Authority, Credentials};
use coravel_protocol::command::ObjectName;
use coravel_protocol::node::{BatchNotice, NodeRequest};
use coravel_protocol::query::{GetPosition, LookupObject};
use coravel_rpc::{CatalogClient, ClusterView, NodeError, receive_reply};
use coravel_runtime::Executors;
use coravel_transport::{Endpoint, Stream, StreamOptions};
use coravel_types::*;
use std::fmt::Display;
use std::net::SocketAddr;
use tokio::time::timeout;

pub struct RelayedCluster {
    pub cluster: TestCluster,
    pub relays: Relays,
    pub view: ClusterView,
    catalog_relays: Vec<(CatalogHostId, SocketAddr)>,
}

impl RelayedCluster {
    /// Starts six operators with two nodes each.
    pub async fn start() -> Result<Self> {
        // `build_lookup` sends the catalog a plain key.
        let options = TestOptions::default().with_plain_names();
        Self::start_with_options(&options.with_nodes_per_operator(2)).await
    }

    pub async fn start_with_options(options: &TestOptions) -> Result<Self> {
        let cluster = TestCluster::start(options).await?;
        let view = cluster.get_administrator().open_view().await?;
        let (mut relays, mut catalog_relays) = (Relays::new(view.clone()), Vec::new());
        for process in &cluster.get_description().processes {
            relays.add_credentials(Credentials::load(&process.credentials_dir)?)?;
            if let Identity::Catalog(host) = process.identity {
                let address = relays.add_relay(process.identity, process.listen_address)?;
                catalog_relays.push((host, address));
            }
        }
        let mut fixture = Self {
            view,
            cluster,
            relays,
            catalog_relays,
        };
        let names = fixture.cluster.list_names(Role::Node);
        fixture.insert_relays(&names).await?;
        // The gateway must not use an address from before the relays.
        fixture.cluster.kill_processes(&["gateway0"])?;
        fixture.cluster.start_and_wait(&["gateway0"]).await?;
        Ok(fixture)
    }

    async fn insert_relays(&mut self, names: &[String]) -> Result<()> {
        self.cluster.kill_processes(names)?;
        let mut addresses = Vec::new();
        for name in names {
            for (host, address) in &self.catalog_relays {
                let key = format!("catalog_addresses.{host}");
                self.cluster
                    .set_config_value(name, &key, address.to_string())?;
            }
            let process = self.cluster.get_process(name)?;
            let address = self
                .relays
                .add_relay(process.identity, process.listen_address)?;
            addresses.push((name.clone(), address.to_string()));
        }
        self.restart_at_addresses(&addresses).await
    }

    /// Restarts each named node with its advertised address, and waits until the map has them.
    pub async fn restart_at_addresses(&mut self, addresses: &[(String, String)]) -> Result<()> {
        for (name, address) in addresses {
            self.cluster
                .set_config_value(name, "node.advertised_address", address.as_str())?;
            self.cluster.restart_process(name)?;
        }
        for (name, address) in addresses {
            self.cluster.wait_until_ready(&[name]).await?;
            let node = self.get_node_id(name)?;
            wait_until("the new address", async || {
                Ok(self
                    .view
                    .get_map()
                    .nodes
                    .get(&node)
                    .map(|record| &record.registration.address)
                    == Some(address))
            })
            .await?;
        }
        Ok(())
    }

    /// Starts an operator without a slot.
    pub async fn add_operator(&mut self, name: &str) -> Result<()> {
        self.cluster.add_operator(name, None).await?;
        let names = self.cluster.list_node_names(name)?;
        for name in &names {
            let directory = &self.cluster.get_process(name)?.credentials_dir;
            self.relays.add_credentials(Credentials::load(directory)?)?;
        }
        self.insert_relays(&names).await
    }

    /// Signs the slot of `old` over to the new operator `new`, and waits for the rebuild.
    pub async fn replace_operator(&mut self, old: &str, new: &str) -> Result<()> {
        self.add_operator(new).await?;
        let administrator = self.cluster.get_administrator();
        retry_until_ok("the replacement", async || {
            Ok(administrator.replace_operator(old, new).await.map(drop)?)
        })
        .await?;
        self.cluster.wait_until_repaired().await?;
        self.fetch_map_version().await.map(drop)
    }

    pub fn kill_operator(&self, name: &str) -> Result<()> {
        Ok(self
            .cluster
            .kill_processes(&self.cluster.list_node_names(name)?)?)
    }

    pub async fn revoke_identity(&self, identity: Identity) -> Result<()> {
        let administrator = self.cluster.get_administrator();
        retry_until_ok("the revocation", async || {
            Ok(administrator.revoke(Revocation::Identity(identity)).await?)
        })
        .await
    }

    /// Returns the current map's version, once `view` has it.
    pub async fn fetch_map_version(&self) -> Result<MapVersion> {
        retry_until_ok("the current map", async || {
            let position = self.view.get_catalog().run_query(GetPosition {}).await?;
            self.view.wait_for_version(position.map_version).await?;
            Ok(position.map_version)
        })
        .await
    }

    pub fn get_node_id(&self, name: &str) -> Result<NodeId> {
        match self.cluster.get_process(name)?.identity {
            Identity::Node(node) => Ok(node),
            identity => bail!("{name} is {identity}, expected a node"),
        }
    }

    pub fn find_process(&self, identity: Identity) -> Result<&ProcessDescription> {
        let mut processes = self.cluster.get_description().processes.iter();
        processes
            .find(|process| process.identity == identity)
            .with_context(|| format!("no process is {identity}"))
    }

    pub fn load_credentials(&self, name: &str) -> Result<Credentials> {
        let directory = &self.cluster.get_process(name)?.credentials_dir;
        Ok(Credentials::load(directory)?)
    }

    pub fn load_node_credentials(&self, node: NodeId) -> Result<Credentials> {
        self.load_credentials(&self.find_process(Identity::Node(node))?.name)
    }

    /// Loads the authority in `directory`, such as `operators/op0`.
    pub fn load_authority(&self, directory: &str) -> Result<Authority> {
        let directory = self.cluster.get_directory().join(directory);
        Ok(Authority::load(&directory)?)
    }

    /// Returns the owners of the segment's group in slot order.
    pub fn list_owners(&self, segment: SegmentId) -> [NodeId; SLOT_COUNT] {
        self.view.get_map().groups[usize::from(segment.group.0)].map(|assignment| assignment.owner)
    }

    pub fn create_catalog_client(&self, credentials: Credentials) -> Result<CatalogClient> {
        let addresses = self.view.get_map().membership.catalog_addresses.clone();
        let endpoint = Endpoint::new(credentials, Executors::from_current_runtime())?;
        Ok(CatalogClient::new(endpoint, addresses))
    }

    /// Stores an object of one segment as the key `object0`, and waits for six projections.
    pub async fn put_segment(&self, size: usize) -> Result<Manifest> {
        self.cluster.put_objects("object", [size]).await?;
        self.cluster.wait_until_repaired().await?;
        self.fetch_manifest("object0").await
    }

    pub async fn fetch_manifest(&self, key: &str) -> Result<Manifest> {
        let mut lookup = build_lookup();
        key.clone_into(&mut lookup.name.key);
        let catalog = self.create_catalog_client(self.load_credentials("gateway0")?)?;
        retry_until_ok("the manifest", async || {
            let response = catalog.run_query(lookup.clone()).await?;
            response.manifest.context("the response has no manifest")
        })
        .await
    }

    /// Sends `request` to the listening address of `node`. Returns the stream after the reply.
    pub async fn send_request(
        &self,
        caller: &Credentials,
        node: NodeId,
        request: &NodeRequest,
    ) -> Result<(Endpoint, Stream)> {
        let endpoint = Endpoint::new(caller.clone(), Executors::from_current_runtime())?;
        let node = Identity::Node(node);
        let address = self.find_process(node)?.listen_address.to_string();
        let mut stream = endpoint
            .open_stream(node, &address, StreamOptions::default())
            .await?;
        stream.send_message(request).await?;
        match request {
            NodeRequest::RepairBatch(_) => receive_reply::<()>(&mut stream).await?,
            _ => drop(receive_reply::<ProjectionDigests>(&mut stream).await?),
        }
        Ok((endpoint, stream))
    }

    /// Returns the size of the data that `request` yields, and the error that ends it early.
    pub async fn receive_data(
        &self,
        caller: &Credentials,
        node: NodeId,
        request: &NodeRequest,
    ) -> (usize, Result<()>) {
        let mut size = 0;
        let transfer = async {
            let (_endpoint, mut stream) = self.send_request(caller, node, request).await?;
            while let Some(blocks) = stream.receive_bytes().await? {
                size += blocks.len();
                if !blocks.is_empty() {
                    continue;
                }
                let notice = match request {
                    NodeRequest::RepairBatch(_) => stream.receive_message().await?,
                    _ => BatchNotice::BatchFailed(stream.receive_message().await?),
                };
                if let BatchNotice::ItemFailed(failure) | BatchNotice::BatchFailed(failure) = notice
                {
                    bail!(NodeError::Failed(failure));
                }
            }
            Ok(())
        };
        let result = timeout(WAIT_TIMEOUT, transfer).await;
        (size, result.context("the node did not answer").flatten())
    }

    /// Checks that `request` yields no data, and an error that contains `expected`.
    pub async fn check_refusal(
        &self,
        caller: &Credentials,
        node: NodeId,
        request: &NodeRequest,
        expected: &str,
    ) -> Result<()> {
        let (size, result) = self.receive_data(caller, node, request).await;
        let identity = caller.get_identity();
        ensure!(
            size == 0,
            "{identity} received {size} bytes for {request:?}"
        );
        check_error(result, expected).with_context(|| format!("{identity} sent {request:?}"))
    }

    /// Waits until `request` yields the whole projection of `header`.
    pub async fn check_acceptance(
        &self,
        caller: &Credentials,
        node: NodeId,
        request: &NodeRequest,
        header: ProjectionHeader,
    ) -> Result<()> {
        wait_until("a valid request to succeed", async || {
            let (size, result) = self.receive_data(caller, node, request).await;
            result.map(|()| size == header.geometry.get_projection_size(header.slot))
        })
        .await
    }
}

pub fn build_lookup() -> LookupObject {
    LookupObject {
        name: ObjectName {
            bucket: BUCKET.to_owned(),
            key: "object0".to_owned(),
        },
        cached_version: None,
        max_segment_count: None,
        version: None,
    }
}

pub fn check_error<T>(result: Result<T, impl Display>, expected: &str) -> Result<()> {
    let Err(error) = result else {
        bail!("expected an error with {expected:?}, got success");
    };
    let message = format!("{error:#}");
    ensure!(
        message.contains(expected),
        "expected an error with {expected:?}, got {message:?}"
    );
    Ok(())
}
