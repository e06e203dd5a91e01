//! `coravel revoke`.

use super::admin::{AdminArguments, ProcessReference};
use super::revocation_check::revoke_with_check;
use crate::terminal::{print_diagnostic, print_line};
use anyhow::{Context, Error, Result};
use clap::{Args, ValueEnum};
use coravel_admin::{AdminConfig, Administrator, read_text_file};
use coravel_pki::CertificateBundle;
use coravel_protocol::node::NodeRequest;
use coravel_rpc::NodeClient;
use coravel_transport::StreamOptions;
use coravel_types::{
    CatalogHostId, GatewayId, HospitalId, Identity, PublicKey, Revocation, SignedRevocation,
};
use futures::{StreamExt, stream};
use std::path::Path;
use std::time::Duration;

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_DELIVERY_COUNT: usize = 256;

#[derive(Args)]
pub struct RevokeArguments {
    kind: RevokedKind,
    /// An operator's or hospital's name; for a node or gateway, OWNER.INDEX; a catalog host's
    /// number; for a key, the hexadecimal text that `certificate show` prints, or a certificate file
    name: String,
    /// Revoke even a name that the catalog does not know, a hospital that stores objects, or
    /// a party without which service ends
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

#[derive(Clone, Copy, ValueEnum)]
enum RevokedKind {
    Node,
    Gateway,
    Operator,
    Hospital,
    Catalog,
    Key,
}

impl RevokeArguments {
    pub async fn run_command(self) -> Result<()> {
        let administrator = Administrator::from_root_key(AdminConfig::load(&self.admin.config)?)?;
        let name = &self.name;
        let parse_reference = || name.parse::<ProcessReference>().map_err(Error::msg);
        let resolve_hospital = |name: &str| match name.parse() {
            Ok(id) if self.force => Ok(HospitalId(id)),
            _ => administrator.open_trust()?.find_hospital(name),
        };
        let revocation = match self.kind {
            RevokedKind::Node => {
                let node = parse_reference()?.resolve_node(&administrator).await?;
                Revocation::Identity(Identity::Node(node))
            }
            RevokedKind::Gateway => {
                let ProcessReference { owner, index } = parse_reference()?;
                let hospital = resolve_hospital(&owner)?;
                Revocation::Identity(Identity::Gateway(GatewayId { hospital, index }))
            }
            RevokedKind::Catalog => {
                let host = name
                    .parse()
                    .with_context(|| format!("expected a host number, got {name:?}"))?;
                Revocation::Identity(Identity::Catalog(CatalogHostId(host)))
            }
            RevokedKind::Operator => Revocation::Operator(administrator.find_operator(name).await?),
            RevokedKind::Hospital => Revocation::Hospital(resolve_hospital(name)?),
            RevokedKind::Key => Revocation::Key(resolve_key(name)?),
        };
        let nodes = NodeClient::new(administrator.open_view_without_lease().await?);
        if self.force {
            administrator.revoke(revocation).await?;
        } else {
            revoke_with_check(&administrator, revocation).await?;
        }
        let signed = administrator
            .open_trust()?
            .get_root()
            .sign_revocation(revocation)?;
        deliver_revocation(&nodes, signed).await;
        Ok(print_line(format_args!("Revoked {name}."))?)
    }
}

/// A node that is cut off from the catalog still serves reads, so each node is told directly.
async fn deliver_revocation(client: &NodeClient, signed: SignedRevocation) {
    let (map, revocation) = (client.get_view().get_map(), signed.revocation);
    let request = &NodeRequest::Revoke(Box::new(signed));
    let is_revoked = |identity| map.is_revoked(identity) || revocation.covers_identity(identity);
    let targets = map
        .nodes
        .keys()
        .filter(|&&node| !is_revoked(Identity::Node(node)))
        .filter_map(|&node| Some((node, map.get_grant(node.operator)?.slot)));
    let deliver = |(node, slot)| async move {
        let call = client.call_node::<()>(node, slot, request, StreamOptions::default());
        let reason = match tokio::time::timeout(DELIVERY_TIMEOUT, call).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no reply within {DELIVERY_TIMEOUT:?}"),
        };
        print_diagnostic(format_args!(
            "warning: node {node} learns of the revocation only from the catalog: {reason:?}"
        ));
    };
    stream::iter(targets)
        .for_each_concurrent(MAX_CONCURRENT_DELIVERY_COUNT, deliver)
        .await;
}

fn resolve_key(text: &str) -> Result<PublicKey> {
    if let Ok(key) = text.parse() {
        return Ok(key);
    }
    let read_key = || {
        Ok::<_, Error>(
            CertificateBundle::from_pem(&read_text_file(Path::new(text))?)?.get_public_key()?,
        )
    };
    read_key().with_context(|| {
        format!("expected 64 hexadecimal digits or a certificate file, got {text:?}")
    })
}
