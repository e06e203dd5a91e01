//! Typed clients of the catalog and of storage nodes, and the verified view of the cluster map.

mod acknowledgements;
mod catalog_client;
mod cluster_view;
mod leader_load;
mod map_watcher;
mod node_client;
mod replica_router;
mod retry_policy;
mod revocation_relay;
mod revocations;
mod settlement;
mod tickets;

pub use acknowledgements::Acknowledgements;
pub use catalog_client::{CatalogClient, CatalogError};
pub use cluster_view::{CertificationError, CertifiedNode, ClusterView, StaleMap};
pub use node_client::{NodeClient, NodeError, receive_reply};
pub use settlement::Urgency;
pub use tickets::{Commit, HeldTicket};
