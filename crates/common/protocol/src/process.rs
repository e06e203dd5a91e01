//! What replicas, nodes and gateways state about themselves, and the status derived from it.

use crate::scope::StatusScope;
use coravel_types::{FeatureLevel, Identity, SoftwareVersion};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub const MAX_PROBLEM_COUNT: usize = 8;
/// In bytes of UTF-8.
pub const MAX_PROBLEM_SIZE: usize = 512;
const MAX_LISTED_PROBLEM_COUNT: usize = 64;

/// The last statements of one process. They stay while it is down.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ProcessRecord {
    #[n(0)]
    pub identity: Identity,
    #[n(1)]
    pub software: SoftwareVersion,
    /// Needs `FeatureLevel::HEALTH_REPORTS`.
    #[n(2)]
    pub health: Option<ProcessHealth>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ProcessHealth {
    #[n(0)]
    pub certificate_expiry_unix_seconds: u64,
    /// Why the process fails some or all of its requests.
    #[n(1)]
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ProcessResponse {
    #[n(0)]
    pub feature_level: FeatureLevel,
    #[cbor(n(1), decode_with = "coravel_types::tagged::decode_strictly")]
    pub record: Option<ProcessRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ProcessSummary {
    #[n(0)]
    pub feature_level: FeatureLevel,
    /// The highest level that every process supports.
    #[n(1)]
    pub available_feature_level: FeatureLevel,
    #[n(2)]
    pub releases: Vec<ReleaseStatus>,
    /// Some of the problems that processes have reported, and expired certificates.
    #[n(3)]
    pub problems: Vec<ProcessProblem>,
    #[n(4)]
    pub problem_count: u32,
    /// The processes whose problems and certificates the catalog knows.
    #[n(5)]
    pub health_report_count: u32,
    /// The party whose processes the releases and the problems are limited to.
    #[cbor(n(6), default)]
    #[serde(default)]
    pub scope: StatusScope,
}

impl ProcessSummary {
    /// Ignores a process outside `scope`, so that no party's problems displace another's. The catalog's
    /// come first and the nodes' last, because the list is cut.
    pub fn add_problem(&mut self, identity: Identity, description: String) {
        self.insert_problem(identity, description, |problems, problem| {
            problems.partition_point(|listed| listed.get_rank() <= problem.get_rank())
        });
    }

    /// Lists a problem about lost commits directly after the catalog's own, or last if its
    /// `description` is already listed. Only the catalog's problems may be added afterwards.
    pub fn add_lost_commit_problem(&mut self, identity: Identity, description: String) {
        self.insert_problem(identity, description, |problems, problem| {
            let is_repeated = |listed: &ProcessProblem| listed.description == problem.description;
            match problems.iter().any(is_repeated) {
                true => problems.len(),
                false => problems.partition_point(|listed| listed.get_rank() == 0),
            }
        });
    }

    fn insert_problem(
        &mut self,
        identity: Identity,
        description: String,
        select_index: impl FnOnce(&[ProcessProblem], &ProcessProblem) -> usize,
    ) {
        if !self.scope.includes_process(identity) {
            return;
        }
        self.problem_count += 1;
        let problem = ProcessProblem {
            process: identity.to_string(),
            description,
        };
        let index = select_index(&self.problems, &problem);
        self.problems.insert(index, problem);
        self.problems.truncate(MAX_LISTED_PROBLEM_COUNT);
    }
}

impl ProcessProblem {
    fn get_rank(&self) -> usize {
        let roles = ["catalog ", "gateway "];
        let index = roles.iter().position(|role| self.process.starts_with(role));
        index.unwrap_or(roles.len())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ReleaseStatus {
    /// `None` for replicas and nodes of the cluster map that have never stated it.
    #[n(0)]
    pub software: Option<SoftwareVersion>,
    #[n(1)]
    pub replica_count: u32,
    #[n(2)]
    pub node_count: u32,
    #[n(3)]
    pub gateway_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ProcessProblem {
    /// Such as `gateway 0.1`.
    #[n(0)]
    pub process: String,
    #[n(1)]
    pub description: String,
}

#[test]
fn problems_of_many_nodes_hide_no_other() {
    use coravel_types::{CatalogHostId, GatewayId, HospitalId, NodeId, OperatorId};
    let (operator, hospital) = (OperatorId(0), HospitalId(1));
    let nodes = (0..100).map(|index| Identity::Node(NodeId { operator, index }));
    let gateway = Identity::Gateway(GatewayId { hospital, index: 0 });
    let mut summary = ProcessSummary::default();
    for identity in nodes.chain([gateway, Identity::Catalog(CatalogHostId(2))]) {
        summary.add_problem(identity, String::new());
    }
    let names = Vec::from_iter(summary.problems.iter().map(|problem| &problem.process));
    assert_eq!(names[..3], ["catalog 2", "gateway 1.0", "node 0.0"]);
    assert_eq!(
        (names.len(), summary.problem_count),
        (MAX_LISTED_PROBLEM_COUNT, 102)
    );
}

#[test]
fn problems_of_many_gateways_hide_no_lost_commit() {
    use coravel_types::{CatalogHostId, GatewayId, HospitalId};
    let hospital = HospitalId(1);
    let gateways = || (0..100).map(|index| Identity::Gateway(GatewayId { hospital, index }));
    let mut summary = ProcessSummary::default();
    gateways().for_each(|gateway| summary.add_problem(gateway, "no issuer".into()));
    for description in ["lost writes", "lost locks"] {
        gateways().for_each(|id| summary.add_lost_commit_problem(id, description.into()));
    }
    summary.add_problem(Identity::Catalog(CatalogHostId(2)), "no lease".into());
    let descriptions = Vec::from_iter(summary.problems.iter().map(|problem| &problem.description));
    let expected = ["no lease", "lost locks", "lost writes", "no issuer"];
    assert_eq!(descriptions[..4], expected);
}
