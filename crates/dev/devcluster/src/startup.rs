//! Brings a cluster, an operator or a node up.

use crate::cluster::{canonicalize_path, collect_names, lock_directory};
use crate::description::DESCRIPTION_FILE_NAME;
use crate::process_config::{check_overrides, update_config};
use crate::provisioning::{FIRST_HOSPITAL, SECOND_HOSPITAL};
use crate::temporary::TemporaryDirectory;
use crate::waiting::{POLL_INTERVAL, STARTUP_TIMEOUT};
use crate::{ClusterDescription, ClusterOptions, DevCluster, DevClusterError, S3Access};
use coravel_admin::{AdminConfig, ConfigFile, Role};
use coravel_admin::{check_party_name, choose_group_count, create_private_directory};
use coravel_catalog::CatalogAdmin;
use coravel_protocol::command::AdminCommand;
use coravel_protocol::query::GetProcess;
use coravel_runtime::Executors;
use coravel_s3::{GatewayConfig, Grants};
use coravel_types::{FeatureRange, Identity, Slot};
use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::path::Path;

impl DevCluster {
    /// Creates or reopens the cluster in `directory`, starts each process that is not running,
    /// and returns once the cluster accepts writes.
    pub async fn start(
        directory: &Path,
        options: &ClusterOptions,
    ) -> Result<Self, DevClusterError> {
        check_overrides(&options.overrides)?;
        let mut options = options.clone();
        options.binary = canonicalize_path(&options.binary)?;
        create_private_directory(directory)?;
        let directory = canonicalize_path(directory)?;
        let _lock = lock_directory(&directory)?;
        let mut description = if directory.join(DESCRIPTION_FILE_NAME).exists() {
            reopen_description(&directory, &options)?
        } else {
            ClusterDescription::create(&directory, &options)?
        };
        let settings = &mut description.settings;
        grow_count(
            "--nodes-per-operator",
            &mut settings.nodes_per_operator,
            options.nodes_per_operator,
        )?;
        grow_count(
            "--gateways",
            &mut settings.gateway_count,
            options.gateway_count,
        )?;
        description
            .provision_hospital(FIRST_HOSPITAL, description.settings.gateway_count.into())?;
        if options.second_hospital {
            description.provision_hospital(SECOND_HOSPITAL, 1)?;
        }
        description.save()?;

        let mut cluster = Self::from_description(description)?;
        cluster.start_catalog().await?;
        cluster.start_operators().await?;
        cluster.start_gateways().await?;
        Ok(cluster)
    }

    /// Starts a cluster in a new directory under `parent`, which is removed with its processes on
    /// drop, or when this process dies.
    pub async fn start_temporary(
        parent: &Path,
        options: &ClusterOptions,
    ) -> Result<Self, DevClusterError> {
        let directory = TemporaryDirectory::create(parent, &options.binary)?;
        let mut cluster = Self::start(directory.get_path(), options).await?;
        cluster.temporary_directory = Some(directory);
        Ok(cluster)
    }

    /// Enrols an operator without a slot and returns once its nodes are up. `None` gives it as
    /// many nodes as each initial operator has.
    pub async fn add_operator(
        &mut self,
        name: &str,
        node_count: Option<NonZeroU16>,
    ) -> Result<(), DevClusterError> {
        check_party_name(name)?;
        let _lock = self.lock_description()?;
        if self.list_node_names(name).is_ok() {
            let name = name.to_owned();
            return Err(DevClusterError::OperatorExists { name });
        }
        let default_count = self.description.settings.nodes_per_operator;
        let node_count = node_count.map_or(default_count, u16::from);
        self.add_nodes(name, 0, node_count.into()).await.map(drop)
    }

    /// Adds one node to an existing operator. Returns its process name once it is up.
    pub async fn add_node(&mut self, operator: &str) -> Result<String, DevClusterError> {
        let _lock = self.lock_description()?;
        let existing_count = self.list_node_names(operator)?.len();
        Ok(self.add_nodes(operator, existing_count, 1).await?.remove(0))
    }

    async fn start_catalog(&mut self) -> Result<(), DevClusterError> {
        let names = collect_names(self.description.list_processes(Role::Catalog));
        self.spawn_processes(&names)?;
        let raising = async {
            while self.raise_to_served_level().await.is_none() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            std::future::pending().await
        };
        // A restarted catalog answers no query until its nodes run, but it has a status.
        let waiting = async {
            tokio::select! {
                result = self.wait_for_status("the catalog", STARTUP_TIMEOUT, |_| true) => result,
                result = raising => result,
            }
        };
        self.supervise_startup(&names, "the catalog", waiting)
            .await
            .map(drop)
    }

    /// Acts as the administrator of a directory that is below `FeatureRange::SERVED`. Returns
    /// `None` if the catalog is not available yet.
    async fn raise_to_served_level(&self) -> Option<()> {
        let catalog = self.administrator.get_catalog();
        let response = catalog
            .run_query(GetProcess::FROM_THIS_RELEASE)
            .await
            .ok()?;
        if response.feature_level >= FeatureRange::SERVED.min {
            return Some(());
        }
        let config = AdminConfig::load(&self.description.admin_config).ok()?;
        let admin = CatalogAdmin::new(catalog.get_endpoint().clone(), config.catalog_addresses.0);
        admin.raise_to_served_level().await.ok()
    }

    async fn start_operators(&mut self) -> Result<(), DevClusterError> {
        let node_count = self.description.settings.nodes_per_operator.into();
        for slot in Slot::ALL {
            let name = format!("op{slot}");
            self.description
                .provision_operator(&self.administrator, &name, Some(slot), node_count)
                .await?;
        }
        let names = self.list_unrevoked_names(Role::Node).await?;
        self.start_nodes(&names).await?;
        if self
            .administrator
            .open_view()
            .await?
            .get_map()
            .groups
            .is_empty()
        {
            let command = AdminCommand::PlaceGroups {
                group_count: choose_group_count(names.len() as u32),
                allow_shared_hosts: true,
            };
            self.administrator.run_command(command).await?;
        }
        Ok(())
    }

    async fn start_gateways(&mut self) -> Result<(), DevClusterError> {
        let names = self.list_unrevoked_names(Role::Gateway).await?;
        self.spawn_processes(&names)?;
        self.wait_until_ready(&self.exclude_paused(&names)?).await?;
        self.wait_for_status("writable", STARTUP_TIMEOUT, |status| status.writable)
            .await?;
        if self.description.s3.access_key.is_empty() {
            self.description.s3 = self.create_access_key("gateway0").await?;
        }
        let second_gateway = collect_names(self.description.list_gateways(SECOND_HOSPITAL)).pop();
        if let (Some(name), None) = (second_gateway, &self.description.second_hospital_s3) {
            self.description.second_hospital_s3 = Some(self.create_access_key(&name).await?);
        }
        self.description.save()
    }

    async fn add_nodes(
        &mut self,
        operator: &str,
        existing_count: usize,
        added_count: usize,
    ) -> Result<Vec<String>, DevClusterError> {
        let node_count = existing_count + added_count;
        self.description
            .provision_operator(&self.administrator, operator, None, node_count)
            .await?;
        let names = self.list_node_names(operator)?.split_off(existing_count);
        self.start_nodes(&names).await?;
        Ok(names)
    }

    async fn start_nodes(&mut self, names: &[String]) -> Result<(), DevClusterError> {
        // If this process dies while it spawns, `dev down` must know the new nodes.
        self.description.save()?;
        self.spawn_processes(names)?;
        let names = &self.exclude_paused(names)?;
        let get_id = |name: &String| Some(self.description.get_process(name).ok()?.identity);
        let expected: BTreeSet<Identity> = names.iter().filter_map(get_id).collect();
        let waiting = self.wait_for_status("the nodes", STARTUP_TIMEOUT, |status| {
            let up_nodes = status
                .nodes
                .iter()
                .filter(|node| node.disk_health.is_some());
            up_nodes
                .filter(|node| expected.contains(&Identity::Node(node.id)))
                .count()
                == expected.len()
        });
        self.supervise_startup(names, "the nodes", waiting)
            .await
            .map(drop)
    }

    /// A revoked process can never become ready, so it is not started.
    async fn list_unrevoked_names(&self, role: Role) -> Result<Vec<String>, DevClusterError> {
        let view = self.administrator.open_view_without_lease().await?;
        let map = view.get_map();
        let processes = self.description.list_processes(role);
        Ok(collect_names(
            processes.filter(|process| !map.is_revoked(process.identity)),
        ))
    }

    async fn create_access_key(&self, gateway: &str) -> Result<S3Access, DevClusterError> {
        let file = ConfigFile::read(&self.description.get_process(gateway)?.config_file)?;
        let (service, config) = file.parse_process::<GatewayConfig>(Role::Gateway)?;
        let context = service.create_context(Role::Gateway, Executors::from_current_runtime())?;
        let client = coravel_s3::start_client(&context, &config).await?;
        let creating = async {
            client.wait_until_ready().await;
            Ok(coravel_s3::create_access_key(&client, "dev up", Grants::allow_all()).await?)
        };
        let key = self
            .supervise_startup(&[gateway], "an access key", creating)
            .await;
        client.shut_down().await;
        let key = key?;
        Ok(S3Access {
            access_key: key.id,
            secret_key: key.secret.expect("a new key has its secret"),
            ..self.description.s3.clone()
        })
    }
}

/// Applies the binary and the overrides of `options` to an existing cluster.
fn reopen_description(
    directory: &Path,
    options: &ClusterOptions,
) -> Result<ClusterDescription, DevClusterError> {
    let mut description = ClusterDescription::load(directory)?;
    let settings = &mut description.settings;
    if options.s3_tls && description.s3.ca_file.is_none() {
        let (option, existing) = ("--s3-tls".to_owned(), "plain HTTP".to_owned());
        return Err(DevClusterError::OptionConflict { option, existing });
    }
    if let Some(port) = options
        .base_port
        .filter(|port| port.get() != settings.first_s3_port)
    {
        return Err(DevClusterError::OptionConflict {
            option: format!("--base-port {port}"),
            existing: format!("ports from {}", settings.first_s3_port),
        });
    }
    settings.binary = options.binary.clone();
    settings
        .overrides
        .retain(|existing| !options.overrides.contains(existing));
    settings.overrides.extend(options.overrides.iter().cloned());
    for process in &mut description.processes {
        process.command[0] = options.binary.display().to_string();
        if !options.overrides.is_empty() {
            update_config(process, &options.overrides)?;
        }
    }
    Ok(description)
}

fn grow_count(
    flag: &str,
    count: &mut u16,
    requested: Option<NonZeroU16>,
) -> Result<(), DevClusterError> {
    let requested = requested.map_or(*count, u16::from);
    if requested < *count {
        return Err(DevClusterError::OptionConflict {
            option: format!("{flag} {requested}"),
            existing: count.to_string(),
        });
    }
    *count = requested;
    Ok(())
}
