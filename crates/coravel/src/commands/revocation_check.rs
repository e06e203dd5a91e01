//! Revokes a party, unless it is unknown or service would end without it.

use anyhow::{Result, bail, ensure};
use coravel_admin::{Administrator, DeploymentError};
use coravel_catalog::CatalogAdmin;
use coravel_pki::list_public_keys;
use coravel_protocol::command::{AdminCommand, Refusal};
use coravel_rpc::CatalogError;
use coravel_types::{Identity, PublicKey, Revocation, SignedRevocation};
use std::collections::BTreeSet;

/// The catalog checks twice: before `revocation` is signed, because whoever has the signature can
/// make it take effect, and in the decision that adds it.
pub async fn revoke_with_check(
    administrator: &Administrator,
    revocation: Revocation,
) -> Result<()> {
    let revocations = match revocation {
        Revocation::Key(key) => {
            let identities = find_key_users(administrator, key).await?;
            identities.into_iter().map(Revocation::Identity).collect()
        }
        _ => BTreeSet::from([revocation]),
    };
    run_check(administrator, &revocations, None).await?;
    let signed = administrator
        .open_trust()?
        .get_root()
        .sign_revocation(revocation)?;
    run_check(administrator, &revocations, Some(signed)).await
}

async fn run_check(
    administrator: &Administrator,
    revocations: &BTreeSet<Revocation>,
    signed: Option<SignedRevocation>,
) -> Result<()> {
    let revocations = revocations.clone();
    let check = AdminCommand::CheckRevocation {
        revocations,
        signed,
    };
    match administrator.run_command(check).await {
        Err(DeploymentError::Catalog(CatalogError::Refused(Refusal::InvalidRequest {
            reason,
        }))) => {
            bail!(
                "nothing was revoked: {reason}. A revocation is permanent; --force skips this check"
            )
        }
        result => Ok(result?),
    }
}

/// Returns the nodes and the catalog hosts that depend, or may depend, on `key`. An administrator's
/// key is harmless, because the root key can certify another.
async fn find_key_users(administrator: &Administrator, key: PublicKey) -> Result<Vec<Identity>> {
    let endpoint = administrator.get_catalog().get_endpoint();
    let credentials = endpoint.get_credentials();
    ensure!(
        !credentials.get_trust_anchor().is_root_key(key),
        "nothing was revoked: {key} is the root key, on which every process depends"
    );
    let map = administrator.open_view_without_lease().await?.get_map();
    let mut identities = Vec::new();
    for (&id, node) in &map.nodes {
        if list_public_keys(&node.registration.certificate_chain)?.contains(&key) {
            identities.push(Identity::Node(id));
        }
    }
    let catalog = CatalogAdmin::new(endpoint.clone(), administrator.list_catalog_addresses(&map));
    // A replaced host can still be a voter, and has no address in the map.
    let mut unknown_hosts = map.membership.former_catalog_hosts.clone();
    for (host, description) in catalog.describe_replicas().await {
        match description.ok().and_then(|replica| replica.public_key) {
            Some(host_key) => {
                unknown_hosts.remove(&host);
                identities.extend((host_key == key).then_some(Identity::Catalog(host)));
            }
            None => drop(unknown_hosts.insert(host)),
        }
    }
    if identities.is_empty() {
        identities.extend(unknown_hosts.into_iter().map(Identity::Catalog));
    }
    Ok(identities)
}
