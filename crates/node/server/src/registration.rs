//! Keeps the node's record in the cluster map equal to what the node is.

use crate::NodeRunError;
use crate::context::NodeContext;
use crate::mount_check::DataMount;
use coravel_protocol::command::Command;
use coravel_protocol::query::GetPosition;
use coravel_rpc::CatalogError;
use coravel_service::{ProblemKind, Readiness};
use coravel_types::{ClusterMap, MapVersion, NodeRegistration};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Without a map from a reachable catalog by then, the node registers without comparing its record.
const FIRST_MAP_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the delay until renewed credentials are registered.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns only if the node's disk is not mounted.
pub async fn maintain_registration(
    context: &NodeContext,
    address: String,
    readiness: Readiness,
) -> NodeRunError {
    let host = &context.host;
    let mut maps = context.view.subscribe_map();
    let mount = DataMount::from_directory(&context.config.data_dir);
    wait_for_first_map(context).await;
    let (mut last_error, mut last_weight) = (None, None);
    loop {
        let map = maps.borrow_and_update().clone();
        let (record, has_map) = (
            map.nodes.get(&context.id).cloned(),
            map.version != MapVersion::default(),
        );
        drop(map);
        let registration = NodeRegistration {
            address: address.clone(),
            host: host.clone(),
            capacity_bytes: context.store.get_status().capacity_bytes,
            disk_incarnation: context.store.get_disk_incarnation(),
            unassigned_groups: None,
            certificate_chain: context.view.get_endpoint().get_credentials().get_chain(),
            mount_point: mount.as_ref().and_then(DataMount::format_mount_point),
        };
        if let (Some(mount), Some(record)) = (&mount, &record)
            && let Err(error) =
                mount.check_registered_mount(registration.disk_incarnation, &record.registration)
        {
            return error;
        }
        if let Some(record) = record.filter(|record| record.registration == registration) {
            readiness.set_problem(ProblemKind::RefusedNode, None);
            let (weight, capacity_bytes) = (record.get_weight(), registration.capacity_bytes);
            if last_weight.replace(weight) != Some(weight) && weight < capacity_bytes {
                tracing::warn!(
                    approved_bytes = weight,
                    capacity_bytes,
                    "placement counts only the approved capacity; the Trust can raise it with \
                     `coravel node approve`"
                );
            }
            drop(timeout(RECHECK_INTERVAL, maps.changed()).await);
            continue;
        }
        let command = Command::RegisterNode(Box::new(registration));
        let (catalog, mut error) = (context.view.get_catalog(), None);
        if !has_map {
            // A catalog that returns must send its map before the command replaces the record.
            match catalog.run_query(GetPosition {}).await {
                Ok(_) if wait_for_first_map(context).await => continue,
                Ok(_) | Err(CatalogError::Refused(_)) => {}
                Err(cause) => error = Some(cause),
            }
        }
        if error.is_none() {
            error = catalog.run_command(command).await.err();
        }
        match &error {
            None => tracing::info!(address, host, "registered the node"),
            Some(_) if error == last_error => {}
            Some(error) => tracing::warn!(%error, "cannot register the node; retrying"),
        }
        if let Some(CatalogError::Refused(refusal)) = &error {
            let problem = format!("the catalog refuses its registration: {refusal}");
            readiness.set_problem(ProblemKind::RefusedNode, Some(problem));
        }
        last_error = error;
        sleep(RETRY_DELAY).await;
    }
}

/// Returns false after `FIRST_MAP_TIMEOUT`.
async fn wait_for_first_map(context: &NodeContext) -> bool {
    let mut maps = context.view.subscribe_map();
    let first_map = maps.wait_for(|map| map.version != MapVersion::default());
    timeout(FIRST_MAP_TIMEOUT, first_map).await.is_ok()
}

pub fn read_host_name() -> String {
    let system = rustix::system::uname();
    system.nodename().to_string_lossy().into_owned()
}

/// While this holds, the node's host may have another slot of its groups, so it stores nothing.
pub fn is_listed_on_other_host(context: &NodeContext, map: &ClusterMap) -> bool {
    map.nodes
        .get(&context.id)
        .is_some_and(|record| record.registration.host != context.host)
}

pub async fn wait_until_host_is_accepted(context: &NodeContext) {
    let mut maps = context.view.subscribe_map();
    let accepting_map = maps.wait_for(|map| {
        map.version != MapVersion::default() && !is_listed_on_other_host(context, map)
    });
    drop(accepting_map.await);
}

/// Waits until the cluster map lists this node with its current host and disk.
pub async fn wait_until_registered(context: &NodeContext) {
    wait_until_host_is_accepted(context).await;
    let disk_incarnation = context.store.get_disk_incarnation();
    let mut maps = context.view.subscribe_map();
    let registered_map = maps.wait_for(|map| {
        let record = map.nodes.get(&context.id);
        record.is_some_and(|record| record.registration.disk_incarnation == disk_incarnation)
    });
    // The sender lives as long as `context.view`.
    drop(registered_map.await);
}
