//! The open connections of an endpoint, for revocation.

use crate::ConnectionError;
use crate::connection::Connection;
use coravel_types::{Identity, PublicKey, Revocation};
use parking_lot::RwLock;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::time::Instant;

const MAX_CONNECTIONS_PER_PEER: usize = 1024;

#[derive(Default)]
pub(crate) struct Registry(RwLock<Entries>);

#[derive(Default)]
struct Entries {
    revocations: BTreeSet<Revocation>,
    /// Keyed by peer and registration number.
    connections: BTreeMap<(Identity, u64), Arc<Connection>>,
    registration_count: u64,
}

/// Unregisters its connection when dropped.
pub(crate) struct Registration {
    registry: Arc<Registry>,
    key: (Identity, u64),
}

impl Entries {
    fn is_revoked(&self, peer: Identity, keys: &[PublicKey]) -> bool {
        self.revocations
            .iter()
            .any(|revocation| revocation.covers_identity(peer))
            || keys
                .iter()
                .any(|&key| self.revocations.contains(&Revocation::Key(key)))
    }

    fn check_admission(&self, connection: &Connection) -> Result<(), ConnectionError> {
        let peer = connection.peer;
        let peer_connections = self.connections.range((peer, 0)..=(peer, u64::MAX));
        let (resource, limit) = if self.is_revoked(peer, &connection.peer_keys) {
            return Err(ConnectionError::Revoked);
        } else if peer_connections.count() >= MAX_CONNECTIONS_PER_PEER {
            ("connections per peer", MAX_CONNECTIONS_PER_PEER)
        } else {
            return Ok(());
        };
        Err(ConnectionError::LimitExceeded { resource, limit })
    }
}

impl Registry {
    /// Admits `connection`, or closes it. The check and the insertion are atomic, so a concurrent
    /// revocation cannot miss a connection.
    pub fn register_connection(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
    ) -> Result<Registration, ConnectionError> {
        let mut entries = self.0.write();
        entries
            .check_admission(connection)
            .inspect_err(|cause| connection.close(cause.clone()))?;
        entries.registration_count += 1;
        let key = (connection.peer, entries.registration_count);
        entries.connections.insert(key, connection.clone());
        let registry = self.clone();
        Ok(Registration { registry, key })
    }

    pub fn is_revoked(&self, peer: Identity, keys: &[PublicKey]) -> bool {
        self.0.read().is_revoked(peer, keys)
    }

    pub fn has_large_input_since(&self, peer: Identity, time: Instant) -> bool {
        let entries = self.0.read();
        let mut connections = entries.connections.range((peer, 0)..=(peer, u64::MAX));
        connections.any(|(_, connection)| connection.state.lock().has_large_input_since(time))
    }

    pub fn get_connection_count(&self) -> usize {
        self.0.read().connections.len()
    }

    pub fn set_revocations(&self, revocations: BTreeSet<Revocation>) {
        let mut entries = self.0.write();
        if entries.revocations == revocations {
            return;
        }
        entries.revocations = revocations;
        for connection in entries.connections.values() {
            if entries.is_revoked(connection.peer, &connection.peer_keys) {
                connection.close(ConnectionError::Revoked);
            }
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.0.write().connections.remove(&self.key);
    }
}
