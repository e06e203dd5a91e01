//! Names parties and processes as commands take them: `alpha.1`, not `48271931.1`.

use coravel_admin::AUTHORITY_INDEX;
use coravel_protocol::events::Loss;
use coravel_protocol::status::ClusterStatus;
use coravel_types::{HospitalId, Identity, NodeId, OperatorId};
use std::collections::BTreeMap;

/// A party without a known name keeps its number, which commands take too.
pub struct PartyNames {
    operators: BTreeMap<OperatorId, String>,
    /// Only the Trust's records have these.
    pub hospitals: BTreeMap<HospitalId, String>,
}

impl PartyNames {
    pub fn from_status(status: &ClusterStatus) -> Self {
        let operators = status
            .operators
            .iter()
            .filter_map(|operator| Some((operator.id?, operator.name.escape_debug().to_string())));
        Self {
            operators: operators.collect(),
            hospitals: BTreeMap::new(),
        }
    }

    pub fn format_operator(&self, id: OperatorId) -> String {
        self.operators.get(&id).cloned().unwrap_or(id.to_string())
    }

    pub fn format_hospital(&self, id: HospitalId) -> String {
        self.hospitals.get(&id).cloned().unwrap_or(id.to_string())
    }

    pub fn format_node(&self, node: NodeId) -> String {
        format!("{}.{}", self.format_operator(node.operator), node.index)
    }

    pub fn format_process(&self, identity: Identity) -> String {
        match identity {
            Identity::Node(node) if node.index == AUTHORITY_INDEX => {
                format!("operator {}", self.format_operator(node.operator))
            }
            Identity::Node(node) => format!("node {}", self.format_node(node)),
            Identity::Gateway(gateway) => {
                format!(
                    "gateway {}.{}",
                    self.format_hospital(gateway.hospital),
                    gateway.index
                )
            }
            Identity::Admin | Identity::Catalog(_) => identity.to_string(),
        }
    }

    pub fn format_loss(&self, loss: Loss) -> String {
        match loss {
            Loss::Operator { operator } => format!("operator {}", self.format_operator(operator)),
            Loss::Node { node } => format!("node {}", self.format_node(node)),
            Loss::Disk { node } => format!("the disk of node {}", self.format_node(node)),
            Loss::CatalogHost { host } => format!("catalog {host}"),
            Loss::UnreadableSegments => "segments without four reachable projections".to_owned(),
        }
    }
}
