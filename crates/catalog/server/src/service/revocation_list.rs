//! Signs the revocations for a node that hears of the catalog only through a gateway.

use super::reads::prepare_read;
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::revocation::{
    REVOCATION_LIST_DOMAIN, RevocationList, RevocationNonce, SignedRevocationList,
};
use coravel_types::tagged::encode_value;

pub async fn sign_revocation_list(
    replica: &Replica,
    nonce: RevocationNonce,
) -> Result<SignedRevocationList, CatalogFailure> {
    prepare_read(replica).await?;
    replica.map_confirmation.confirm_map(replica).await?;
    let map = replica.state.get_map();
    let payload = encode_value(&RevocationList {
        nonce,
        revocations: map.membership.signed_revocations.clone(),
        incarnation: map.version.incarnation,
    });
    let credentials = replica.endpoint.get_credentials();
    let signature = credentials
        .sign_statement(REVOCATION_LIST_DOMAIN, &payload)
        .map_err(|error| build_unavailable(format!("cannot sign the revocations: {error}")))?;
    Ok(SignedRevocationList {
        payload: payload.into(),
        signer_chain: credentials.get_chain(),
        signature,
    })
}
