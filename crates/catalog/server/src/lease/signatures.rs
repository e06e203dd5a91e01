//! Signs heads and epochs, and verifies those that nodes report.

use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_pki::list_public_keys;
use coravel_protocol::head::{Envelope, Signed, Statement};
use coravel_transport::Endpoint;
use coravel_types::Identity;

pub fn sign_statement<T: Statement>(
    replica: &Replica,
    value: T,
) -> Result<Signed<T>, ReplicaError> {
    let credentials = replica.endpoint.get_credentials();
    let sign_payload = |payload: &[u8]| credentials.sign_statement(T::DOMAIN, payload);
    Signed::sign_value(value, credentials.get_chain(), sign_payload)
        .map_err(ReplicaError::from_cause)
}

/// Remembers the last statement of one node, so that a repeated one costs no verification.
pub struct StatementCache<T>(Option<(Signed<T>, bool)>);

impl<T> Default for StatementCache<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Statement + Copy + Eq> StatementCache<T> {
    /// Takes a statement that this replica has signed.
    pub fn add_own_statement(&mut self, signed: &Signed<T>) {
        self.0 = Some((signed.clone(), true));
    }

    /// Returns the value of `signed` if a catalog host has signed it.
    pub fn verify_statement(&mut self, endpoint: &Endpoint, signed: &Signed<T>) -> Option<T> {
        let is_valid = match &self.0 {
            Some((cached, is_valid)) if cached == signed => *is_valid,
            _ => is_signed_by_catalog(endpoint, T::DOMAIN, signed.get_envelope()),
        };
        self.0 = Some((signed.clone(), is_valid));
        is_valid.then_some(*signed.get_value())
    }
}

/// A revoked signer does not count. A history that has the revocation includes every head that the
/// signer issued as the leader, so any other one is from a stolen key.
fn is_signed_by_catalog(endpoint: &Endpoint, domain: &str, envelope: &Envelope) -> bool {
    let Envelope {
        payload,
        chain,
        signature,
    } = envelope;
    let credentials = endpoint.get_credentials();
    let anchor = credentials.get_trust_anchor();
    match anchor.verify_statement(domain, payload, chain, signature) {
        Ok(signer @ Identity::Catalog(_)) => {
            list_public_keys(chain).is_ok_and(|keys| !endpoint.is_revoked(signer, &keys))
        }
        _ => false,
    }
}
