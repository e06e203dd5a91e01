//! What a process passes to the role that it runs.

use crate::{MetricsRegistry, Readiness};
use coravel_transport::Endpoint;
use coravel_types::CatalogHostId;
use std::collections::BTreeMap;
use tokio_util::sync::CancellationToken;

#[derive(Clone)]
pub struct ServiceContext {
    pub endpoint: Endpoint,
    /// `host:port` of each catalog host, from the configuration file.
    pub catalog_addresses: BTreeMap<CatalogHostId, String>,
    pub metrics: MetricsRegistry,
    pub readiness: Readiness,
    /// Cancelled when the role must finish its requests and return.
    pub shutdown: CancellationToken,
}

impl ServiceContext {
    pub fn new(endpoint: Endpoint, catalog_addresses: BTreeMap<CatalogHostId, String>) -> Self {
        Self {
            endpoint,
            catalog_addresses,
            metrics: MetricsRegistry::default(),
            readiness: Readiness::default(),
            shutdown: CancellationToken::new(),
        }
    }
}
