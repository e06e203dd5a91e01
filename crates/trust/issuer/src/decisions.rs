//! Decides each request, and signs what it grants.

use crate::machines::KnownIndexes;
use crate::{IssuerConfig, IssuerError, MachineRegistry};
use coravel_admin::{AUTHORITY_INDEX, DeploymentError};
use coravel_issuance::{IssuedCertificates, IssuerRequest, TokenSecret};
use coravel_pki::{Authority, Credentials, DEFAULT_LEAF_VALIDITY, PrivateKeys};
use coravel_pki::{SigningRequest, Subject, list_public_keys};
use coravel_protocol::query::{GetPosition, GetProcess};
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_runtime::Executors;
use coravel_transport::Endpoint;
use coravel_types::{CertificateChain, ClusterMap, Identity, PublicKey, Revocation};
use std::sync::Arc;
use std::time::SystemTime;

/// Reads and writes its small files without leaving the runtime: it serves nothing else.
pub(crate) struct Issuer {
    config: IssuerConfig,
    registry: MachineRegistry,
    /// Follows the cluster map under a key that is never stored.
    view: ClusterView,
}

/// The keys to certify.
struct RequestedKeys {
    requests: Vec<SigningRequest>,
    keys: Vec<PublicKey>,
}

impl RequestedKeys {
    fn parse_requests(texts: &[String]) -> Result<Self, IssuerError> {
        let (mut requests, mut keys) = (Vec::new(), Vec::new());
        for text in texts {
            let request = SigningRequest::from_pem(text);
            let request = request.map_err(IssuerError::InvalidSigningRequest)?;
            keys.push(request.get_public_key()?);
            requests.push(request);
        }
        Ok(Self { requests, keys })
    }
}

impl Issuer {
    pub fn new(config: IssuerConfig, authority: &Authority) -> Result<Self, IssuerError> {
        let credentials = certify_issuer(authority, PrivateKeys::generate()?)?;
        let catalog = connect_to_catalog(&config, credentials)?;
        let registry = MachineRegistry::new(&config.issuer.authority_dir);
        registry.list_machines()?;
        Ok(Self {
            config,
            registry,
            view: ClusterView::start(catalog),
        })
    }

    /// Reads the directory each time, so that a renewed certificate needs no restart.
    pub fn load_authority(&self) -> Result<Authority, IssuerError> {
        Ok(Authority::load(&self.config.issuer.authority_dir)?)
    }

    /// Fails once the issuer cannot read the revocations because of the cluster's feature level.
    pub fn check_feature_level(&self) -> Result<(), IssuerError> {
        Ok(self.view.get_level_error().map_or(Ok(()), Err)?)
    }

    pub fn renew_own_certificate(&self) -> Result<(), IssuerError> {
        let endpoint = self.view.get_endpoint();
        let keys = endpoint.get_credentials().get_private_keys().clone();
        Ok(endpoint.replace_credentials(certify_issuer(&self.load_authority()?, keys)?)?)
    }

    pub async fn decide_request(
        &self,
        authority: &Authority,
        caller: &CertificateChain,
        request: IssuerRequest,
    ) -> Result<IssuedCertificates, IssuerError> {
        let bundles = match request {
            IssuerRequest::Join {
                secret,
                host,
                signing_requests,
            } => {
                self.join_machine(authority, secret, &host, &signing_requests)
                    .await?
            }
            IssuerRequest::AddNodes { signing_requests } => {
                self.add_nodes(authority, caller, &signing_requests).await?
            }
            IssuerRequest::Renew { signing_request } => {
                self.renew_certificate(authority, caller, signing_request)
                    .await?
            }
        };
        Ok(IssuedCertificates {
            bundles,
            catalog_addresses: self.config.catalog_addresses.0.clone(),
        })
    }

    async fn join_machine(
        &self,
        authority: &Authority,
        secret: TokenSecret,
        host: &str,
        signing_requests: &[String],
    ) -> Result<Vec<String>, IssuerError> {
        let token_index = self.registry.0.read_records()?.find_token_index(secret)?;
        let requested = RequestedKeys::parse_requests(signing_requests)?;
        let mut known = find_known_indexes(&*self.fetch_map().await?, authority.get_subject());
        if let Some(index) = token_index
            && self.has_gateway_started(authority, index).await?
        {
            known.used.insert(index);
        }
        self.registry.0.update_records(|records| {
            let indexes = records.join_machine(secret, host, &requested.keys, &known)?;
            self.sign_certificates(authority, &requested, &indexes)
        })
    }

    /// The map lists no gateways, and the catalog shows a process's record only to its identity.
    async fn has_gateway_started(
        &self,
        authority: &Authority,
        index: u32,
    ) -> Result<bool, IssuerError> {
        let Some(identity @ Identity::Gateway(_)) = authority.get_subject().get_process(index)
        else {
            return Ok(false);
        };
        self.check_not_revoked(identity, &[])?;
        let catalog = connect_to_catalog(&self.config, authority.issue_credentials(identity)?)?;
        let response = catalog.run_query(GetProcess::FROM_THIS_RELEASE).await;
        let response = response.map_err(|error| IssuerError::NoProcessRecord {
            identity,
            reason: error.to_string(),
        })?;
        Ok(response.record.is_some())
    }

    async fn add_nodes(
        &self,
        authority: &Authority,
        caller: &CertificateChain,
        signing_requests: &[String],
    ) -> Result<Vec<String>, IssuerError> {
        let (identity, caller_key) = self.authenticate_caller(authority, caller).await?;
        if !matches!(identity, Identity::Node(_)) {
            return Err(IssuerError::WrongCaller { identity });
        }
        let requested = RequestedKeys::parse_requests(signing_requests)?;
        let known = find_known_indexes(&self.view.get_map(), authority.get_subject());
        self.registry.0.update_records(|records| {
            let indexes = records.add_nodes(caller_key, &requested.keys, &known);
            let indexes = indexes.ok_or(IssuerError::UnknownMachine { identity })??;
            self.sign_certificates(authority, &requested, &indexes)
        })
    }

    async fn renew_certificate(
        &self,
        authority: &Authority,
        caller: &CertificateChain,
        signing_request: String,
    ) -> Result<Vec<String>, IssuerError> {
        let (identity, key) = self.authenticate_caller(authority, caller).await?;
        let requested = RequestedKeys::parse_requests(&[signing_request])?;
        match Subject::Leaf(identity).get_index() {
            Some(index) if requested.keys == [key] => {
                self.sign_certificates(authority, &requested, &[index])
            }
            _ => Err(IssuerError::WrongCaller { identity }),
        }
    }

    /// Accepts an unexpired and unrevoked certificate of the authority's current key. Whoever has
    /// an earlier, disclosed key could otherwise exchange forged certificates for lasting ones.
    async fn authenticate_caller(
        &self,
        authority: &Authority,
        chain: &CertificateChain,
    ) -> Result<(Identity, PublicKey), IssuerError> {
        let identity = authority
            .get_trust_anchor()
            .verify_chain(chain, SystemTime::now());
        let identity = identity.map_err(IssuerError::InvalidCaller)?;
        if !authority.has_issued(chain) {
            return Err(IssuerError::WrongCaller { identity });
        }
        self.fetch_map().await?;
        let keys = list_public_keys(chain)?;
        self.check_not_revoked(identity, &keys)?;
        Ok((identity, keys[0]))
    }

    fn sign_certificates(
        &self,
        authority: &Authority,
        requested: &RequestedKeys,
        indexes: &[u32],
    ) -> Result<Vec<String>, IssuerError> {
        let mut bundles = Vec::new();
        for (request, &index) in requested.requests.iter().zip(indexes) {
            let identity = authority.get_subject().get_process(index);
            let identity = identity.ok_or(IssuerError::InvalidIndex)?;
            self.check_not_revoked(identity, &[request.get_public_key()?])?;
            let validity = self.config.issuer.validity;
            bundles.push(
                authority
                    .issue_certificate(request, identity.into(), validity)?
                    .to_pem(),
            );
            tracing::info!(%identity, "signed a certificate");
        }
        Ok(bundles)
    }

    fn check_not_revoked(&self, identity: Identity, keys: &[PublicKey]) -> Result<(), IssuerError> {
        if self.view.get_endpoint().is_revoked(identity, keys) {
            return Err(IssuerError::Revoked { identity });
        }
        Ok(())
    }

    /// Returns a map with every revocation that was committed before this call.
    async fn fetch_map(&self) -> Result<Arc<ClusterMap>, IssuerError> {
        let new_error = |error: &dyn ToString| IssuerError::NoRevocations {
            reason: error.to_string(),
        };
        let position = self.view.get_catalog().run_query(GetPosition {}).await;
        let version = position.map_err(|error| new_error(&error))?.map_version;
        self.view
            .wait_for_version(version)
            .await
            .map_err(|error| new_error(&error))
    }
}

fn connect_to_catalog(
    config: &IssuerConfig,
    credentials: Credentials,
) -> Result<CatalogClient, IssuerError> {
    let endpoint = Endpoint::new(credentials, Executors::from_current_runtime())?;
    Ok(CatalogClient::new(
        endpoint,
        config.catalog_addresses.0.clone(),
    ))
}

/// The catalog serves its map to any certified process, so the issuer acts as one of its party's.
fn certify_issuer(authority: &Authority, keys: PrivateKeys) -> Result<Credentials, IssuerError> {
    let identity = authority.get_subject().get_process(AUTHORITY_INDEX);
    let identity = identity.ok_or(DeploymentError::RootIssuer)?;
    let request = keys.create_signing_request()?;
    let bundle = authority.issue_certificate(&request, identity.into(), DEFAULT_LEAF_VALIDITY)?;
    Ok(Credentials::new(keys, bundle)?)
}

fn find_known_indexes(map: &ClusterMap, authority: Subject) -> KnownIndexes {
    let mut known = KnownIndexes::default();
    let Subject::Operator(operator) = authority else {
        return known;
    };
    for (id, node) in map.list_operator_nodes(operator) {
        known.used.insert(id.index);
        let keys = list_public_keys(&node.registration.certificate_chain).unwrap_or_default();
        known
            .by_key
            .extend(keys.first().map(|key| (*key, id.index)));
    }
    for revocation in &map.membership.revocations {
        if let Revocation::Identity(Identity::Node(id)) = revocation
            && id.operator == operator
        {
            known.used.insert(id.index);
        }
    }
    known
}
