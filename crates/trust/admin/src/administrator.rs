//! The Trust's administrator: signs with the root key and sends commands to the catalog.

use crate::config::load_credentials;
use crate::{AdminConfig, DeploymentError, Enrolment, Trust};
use coravel_pki::{CertificateBundle, Credentials, find_operator_keys};
use coravel_protocol::command::{AdminCommand, Command};
use coravel_protocol::node::NodeRequest;
use coravel_protocol::query::GetPosition;
use coravel_protocol::status::ClusterStatus;
use coravel_rpc::{CatalogClient, ClusterView, NodeClient};
use coravel_runtime::Executors;
use coravel_transport::Endpoint;
use coravel_types::{CatalogHostId, ClusterMap, Identity, OperatorId, Revocation, Slot, SlotGrant};
use futures::future::join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;

const GROUPS_PER_NODE: u32 = 16;
const MIN_DEFAULT_GROUP_COUNT: u32 = 64;
const MAX_DEFAULT_GROUP_COUNT: u32 = 16_384;
const QUERIED_NODES_PER_OPERATOR: usize = 4;
const NODE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a placement group count that spreads a failed disk over its operator's other nodes.
pub fn choose_group_count(node_count: u32) -> u32 {
    let group_count = node_count.saturating_mul(GROUPS_PER_NODE);
    group_count
        .clamp(MIN_DEFAULT_GROUP_COUNT, MAX_DEFAULT_GROUP_COUNT)
        .next_power_of_two()
}

#[derive(Clone)]
pub struct Administrator {
    config: AdminConfig,
    catalog: CatalogClient,
}

impl Administrator {
    /// Loads the credentials. Requires a Tokio runtime; connects on first use.
    pub fn new(config: AdminConfig) -> Result<Self, DeploymentError> {
        let credentials = load_credentials(&config.credentials_dir, None)?;
        Self::with_credentials(config, credentials)
    }

    /// Uses a key that the root key certifies now and that is never stored. This works while the
    /// key in `credentials_dir` is disclosed or revoked.
    pub fn from_root_key(config: AdminConfig) -> Result<Self, DeploymentError> {
        let credentials = Trust::open(&config)?
            .get_root()
            .issue_credentials(Identity::Admin)?;
        Self::with_credentials(config, credentials)
    }

    pub(crate) fn with_credentials(
        config: AdminConfig,
        credentials: Credentials,
    ) -> Result<Self, DeploymentError> {
        let endpoint = Endpoint::new(credentials, Executors::from_current_runtime())?;
        let catalog = CatalogClient::new(endpoint, config.catalog_addresses.0.clone());
        Ok(Self { config, catalog })
    }

    pub fn get_catalog(&self) -> &CatalogClient {
        &self.catalog
    }

    /// Returns the hosts of `map`. A configured address takes precedence over the map's.
    pub fn list_catalog_addresses(&self, map: &ClusterMap) -> BTreeMap<CatalogHostId, String> {
        let configured = &self.config.catalog_addresses.0;
        map.membership
            .catalog_addresses
            .iter()
            .map(|(host, address)| (*host, configured.get(host).unwrap_or(address).clone()))
            .collect()
    }

    pub fn open_trust(&self) -> Result<Trust, DeploymentError> {
        Trust::open(&self.config)
    }

    /// Lists the releases from the oldest to the newest.
    pub async fn get_status(&self) -> Result<ClusterStatus, DeploymentError> {
        let mut status = self.catalog.get_status().await?;
        // The leader, whatever its release, orders them as text, in which 0.10.0 precedes 0.9.0.
        status.processes.releases.sort_by_key(|release| {
            let software = release.software.as_ref();
            software.map(|software| software.feature_levels.max)
        });
        Ok(status)
    }

    /// Returns a view whose map includes every change committed before this call.
    pub async fn open_view(&self) -> Result<ClusterView, DeploymentError> {
        let view = ClusterView::start(self.catalog.clone());
        self.wait_for_current_map(&view).await?;
        Ok(view)
    }

    /// Like `open_view`, but the catalog needs no lease, so a restore may have superseded the map.
    pub async fn open_view_without_lease(&self) -> Result<ClusterView, DeploymentError> {
        let view = ClusterView::start(self.catalog.clone());
        let mut maps = view.subscribe_map();
        // A stream's first map includes every committed change. The query names a failure's cause.
        tokio::select! {
            Ok(_) = maps.wait_for(|map| map.version != Default::default()) => {}
            result = self.wait_for_current_map(&view) => result?,
        }
        Ok(view)
    }

    async fn wait_for_current_map(&self, view: &ClusterView) -> Result<(), DeploymentError> {
        let position = self.catalog.run_query(GetPosition {}).await?;
        view.wait_for_version(position.map_version).await?;
        Ok(())
    }

    pub async fn run_command(&self, command: AdminCommand) -> Result<(), DeploymentError> {
        let command = Command::Administer(command);
        Ok(self.catalog.run_command(command).await?)
    }

    /// Signs `revocation` with the root key and sends it to the catalog. Nothing undoes it.
    pub async fn revoke(&self, revocation: Revocation) -> Result<(), DeploymentError> {
        let signed = self.open_trust()?.get_root().sign_revocation(revocation)?;
        Ok(self.catalog.run_command(Command::Revoke(signed)).await?)
    }

    /// Certifies an operator and adds it to the cluster map. Repeating it renews the certificate.
    pub async fn enrol_operator(
        &self,
        enrolment: &Enrolment<'_>,
        slot: Option<Slot>,
    ) -> Result<CertificateBundle, DeploymentError> {
        let (trust, name) = (self.open_trust()?, enrolment.name);
        let map = self.open_view().await?.get_map();
        check_enrolment(&map, enrolment, slot)?;
        let bundle = trust.enrol_operator(enrolment, slot, &map)?;
        let (operator, _) = trust.find_operator(name)?;
        let record = map.membership.operators.get(&operator);
        if record.is_none_or(|record| record.grant.is_none() && slot.is_some()) {
            let grant = slot.map(|slot| trust.grant_slot(name, slot)).transpose()?;
            let command = AdminCommand::EnrolOperator {
                operator,
                name: name.to_owned(),
                grant,
            };
            self.run_command(command).await?;
        }
        Ok(bundle)
    }

    /// Signs the slot of `old_name` over to `new_name`, which starts the rebuild.
    pub async fn replace_operator(
        &self,
        old_name: &str,
        new_name: &str,
    ) -> Result<Slot, DeploymentError> {
        let trust = self.open_trust()?;
        let view = self.open_view().await?;
        let map = view.get_map();
        let (old, slot) = trust.reconcile_operator(old_name, &map)?;
        let slot = slot.ok_or_else(|| DeploymentError::NoSlot {
            name: old_name.to_owned(),
        })?;
        let name = new_name.to_owned();
        match trust.find_operator(new_name)? {
            (new, _) if new == old => return Err(DeploymentError::SelfReplacement { name }),
            // A grant is permanent, so it is not signed for a command that is bound to be refused.
            (new, None) => {
                check_replacement(&self.get_status().await?, old_name, new_name)?;
                // The records and the catalog may both be from before an earlier grant.
                let earlier_slots = fetch_granted_slots(view, new).await;
                if let Some(&earlier) = earlier_slots.iter().find(|&&earlier| earlier != slot) {
                    trust.grant_slot(new_name, earlier)?;
                    return Err(DeploymentError::SecondSlot {
                        name,
                        slot: earlier,
                    });
                }
                self.run_command(AdminCommand::CheckReplacement { old, new })
                    .await?;
            }
            (_, Some(_)) => {}
        }
        let grant = trust.grant_slot(new_name, slot)?;
        let command = AdminCommand::ReplaceOperator { old, grant };
        self.run_command(command).await?;
        Ok(slot)
    }

    /// Looks `name` up in the cluster map, so the root key is not needed.
    pub async fn find_operator(&self, name: &str) -> Result<OperatorId, DeploymentError> {
        let map = self.open_view_without_lease().await?.get_map();
        let mut operators = map.membership.operators.iter();
        let operator = operators.find_map(|(id, record)| (record.name == name).then_some(*id));
        operator.ok_or_else(|| DeploymentError::UnknownParty {
            kind: "operator",
            name: name.to_owned(),
        })
    }
}

/// Returns the slots for which nodes have recorded a valid grant to `operator`.
async fn fetch_granted_slots(view: ClusterView, operator: OperatorId) -> Vec<Slot> {
    let (map, credentials) = (view.get_map(), view.get_endpoint().get_credentials());
    let (client, request) = (NodeClient::new(view), NodeRequest::FindSlotGrant(operator));
    let targets = map.membership.operators.keys().flat_map(|&owner| {
        let nodes = map.nodes.keys().filter(move |node| node.operator == owner);
        let slot = map.get_grant(owner).map(|grant| grant.slot);
        nodes
            .take(QUERIED_NODES_PER_OPERATOR)
            .filter_map(move |&node| Some((node, slot?)))
    });
    let fetch_slot = async |(node, slot)| {
        let call = client.call_node::<Option<SlotGrant>>(node, slot, &request, Default::default());
        let grant = timeout(NODE_TIMEOUT, call).await.ok()?.ok()??;
        let is_signed = credentials
            .get_trust_anchor()
            .verify_slot_grant(&grant)
            .is_ok();
        (is_signed && grant.operator == operator).then_some(grant.slot)
    };
    let slots = join_all(targets.map(fetch_slot)).await;
    slots.into_iter().flatten().collect()
}

/// Checks against the catalog what the Trust's records miss if they are old, before they change.
fn check_enrolment(
    map: &ClusterMap,
    enrolment: &Enrolment,
    slot: Option<Slot>,
) -> Result<(), DeploymentError> {
    let operators = &map.membership.operators;
    let find_other_name = |id| {
        let name = &operators.get(&id)?.name;
        (name != enrolment.name).then(|| name.clone())
    };
    let has_grant = operators
        .values()
        .any(|operator| operator.name == enrolment.name && operator.grant.is_some());
    if let Some(slot) = slot.filter(|_| !has_grant)
        && let Some(holder) =
            map.membership.slot_operators[slot.to_index()].and_then(find_other_name)
    {
        return Err(DeploymentError::SlotTaken { slot, holder });
    }
    let key = enrolment.request.get_public_key()?;
    for (used_key, operator) in find_operator_keys(map) {
        if let Some(name) = find_other_name(operator).filter(|_| used_key == key) {
            let kind = "operator";
            return Err(DeploymentError::KeyInUse { kind, name });
        }
    }
    Ok(())
}

fn check_replacement(status: &ClusterStatus, old: &str, new: &str) -> Result<(), DeploymentError> {
    let find_operator = |name: &str| {
        status
            .operators
            .iter()
            .find(|operator| operator.name == name)
    };
    if find_operator(old).is_none_or(|operator| operator.replaced) {
        let name = old.to_owned();
        return Err(DeploymentError::NoSlot { name });
    }
    let name = new.to_owned();
    match find_operator(new) {
        Some(operator) if operator.slot.is_some() => Err(DeploymentError::OutdatedRecords { name }),
        Some(operator) if operator.up_node_count > 0 => Ok(()),
        _ => Err(DeploymentError::NoUpNodes { name }),
    }
}
