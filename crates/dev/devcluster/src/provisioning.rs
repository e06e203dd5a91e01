//! Creates the keys, certificates and directories of parties and processes. Starts nothing.

use crate::description::ClusterSettings;
use crate::ports::PortAllocator;
use crate::process_config::{build_catalog_addresses, write_config};
use crate::{ClusterDescription, ClusterOptions, DevClusterError, ProcessDescription, S3Access};
use coravel_admin::{AdminConfig, Administrator, Enrolment, Role, Trust};
use coravel_admin::{OutputFile, OutputKind, issue_into_directory};
use coravel_admin::{create_private_directory, initialize_trust};
use coravel_pki::{Authority, ClusterPurpose, DEFAULT_LEAF_VALIDITY, directory};
use coravel_segment::Keyring;
use coravel_types::{CatalogHostId, GatewayId, Identity, NodeId, Slot};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

pub(crate) const CATALOG_COUNT: usize = 5;
pub(crate) const FIRST_HOSPITAL: &str = "hospital0";
pub(crate) const SECOND_HOSPITAL: &str = "hospital1";
pub(crate) const S3_CERTIFICATE_FILE_NAME: &str = "s3-certificate.pem";
pub(crate) const S3_KEY_FILE_NAME: &str = "s3-key.pem";

impl ClusterDescription {
    /// Initializes the Trust and the catalog replicas.
    pub(crate) fn create(
        directory: &Path,
        options: &ClusterOptions,
    ) -> Result<Self, DevClusterError> {
        let mut ports = PortAllocator::new(options.base_port.map(u16::from));
        let first_s3_port = ports.allocate_port(directory)?;
        let catalog_ports = (0..CATALOG_COUNT).map(|_| ports.allocate_port(directory));
        let catalog_ports = catalog_ports.collect::<Result<Vec<_>, _>>()?;
        let addresses = build_catalog_addresses(&catalog_ports);
        let mut cluster = Self {
            admin_config: initialize_trust(
                directory,
                addresses.clone(),
                ClusterPurpose::Development,
            )?,
            s3: S3Access {
                access_key: String::new(),
                secret_key: String::new(),
                region: "us-east-1".to_owned(),
                ca_file: options
                    .s3_tls
                    .then(|| create_s3_certificate(directory))
                    .transpose()?,
            },
            second_hospital_s3: None,
            processes: Vec::new(),
            settings: ClusterSettings {
                directory: directory.to_owned(),
                binary: options.binary.clone(),
                nodes_per_operator: 1,
                gateway_count: 1,
                overrides: options.overrides.clone(),
                ports,
                catalog_ports: catalog_ports.clone(),
                first_s3_port,
            },
        };
        let trust = cluster.open_trust()?;
        for (host, port) in (0..).map(CatalogHostId).zip(catalog_ports) {
            let process = cluster.describe_process(
                format!("catalog{host}"),
                Role::Catalog,
                Identity::Catalog(host),
                port,
            )?;
            coravel_catalog::initialize_data_dir(&process.data_dir, host, &addresses.0)?;
            cluster.add_process(process, trust.get_root())?;
        }
        Ok(cluster)
    }

    /// Enrols the operator unless it has a certificate, and adds nodes until it has `node_count`.
    pub(crate) async fn provision_operator(
        &mut self,
        administrator: &Administrator,
        name: &str,
        slot: Option<Slot>,
        node_count: usize,
    ) -> Result<(), DevClusterError> {
        let directory = self.settings.directory.join("operators").join(name);
        if !directory.join(directory::CERTIFICATE_FILE_NAME).exists() {
            let request = directory::create_signing_request(&directory)?;
            let enrolment = Enrolment::new(name, &request);
            let bundle = administrator.enrol_operator(&enrolment, slot).await?;
            directory::install_certificates(&directory, &bundle)?;
        }
        let authority = Authority::load(&directory)?;
        let (operator, _) = self.open_trust()?.find_operator(name)?;
        for index in self.list_nodes(name).count() as u32..node_count as u32 {
            let (id, port) = (NodeId { operator, index }, self.allocate_port()?);
            let process = ProcessDescription {
                operator: Some(name.to_owned()),
                ..self.describe_process(
                    format!("{name}-node{index}"),
                    Role::Node,
                    Identity::Node(id),
                    port,
                )?
            };
            self.add_process(process, &authority)?;
        }
        Ok(())
    }

    /// Enrols the hospital unless it has a keyring, and adds gateways until it has `gateway_count`.
    pub(crate) fn provision_hospital(
        &mut self,
        name: &str,
        gateway_count: usize,
    ) -> Result<(), DevClusterError> {
        let directory = self.settings.directory.join("hospitals").join(name);
        let (trust, keyring_file) = (self.open_trust()?, directory.join("keyring"));
        if !directory.join(directory::CERTIFICATE_FILE_NAME).exists() {
            let request = directory::create_signing_request(&directory)?;
            let bundle = trust.enrol_hospital(&Enrolment::new(name, &request))?;
            Keyring::generate().save(&keyring_file)?;
            directory::install_certificates(&directory, &bundle)?;
        }
        let (authority, hospital) = (Authority::load(&directory)?, trust.find_hospital(name)?);
        let scheme = self.s3.ca_file.as_ref().map_or("http", |_| "https");
        for index in self.list_gateways(name).count() as u32..gateway_count as u32 {
            let (process_name, port) = match (name, index) {
                (FIRST_HOSPITAL, 0) => ("gateway0".to_owned(), self.settings.first_s3_port),
                (FIRST_HOSPITAL, _) => (format!("gateway{index}"), self.allocate_port()?),
                _ => (format!("{name}-gateway{index}"), self.allocate_port()?),
            };
            let identity = Identity::Gateway(GatewayId { hospital, index });
            let process = self.describe_process(process_name, Role::Gateway, identity, port)?;
            let process = ProcessDescription {
                hospital: Some(name.to_owned()),
                s3_endpoint: Some(format!("{scheme}://{}", process.listen_address)),
                audit_log_file: Some(process.config_file.with_file_name("audit.jsonl")),
                ..process
            };
            self.add_process(process, &authority)?;
        }
        Ok(())
    }

    fn open_trust(&self) -> Result<Trust, DevClusterError> {
        Ok(Trust::open(&AdminConfig::load(&self.admin_config)?)?)
    }

    fn allocate_port(&mut self) -> Result<u16, DevClusterError> {
        self.settings.ports.allocate_port(&self.settings.directory)
    }

    fn describe_process(
        &mut self,
        name: String,
        role: Role,
        identity: Identity,
        port: u16,
    ) -> Result<ProcessDescription, DevClusterError> {
        let directory = self.settings.directory.join(&name);
        let config_file = directory.join("config.toml");
        let metrics_address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.allocate_port()?));
        Ok(ProcessDescription {
            name,
            role,
            operator: None,
            identity,
            hospital: None,
            pid: None,
            command: vec![
                self.settings.binary.display().to_string(),
                role.to_string(),
                "--config".to_owned(),
                config_file.display().to_string(),
            ],
            config_file,
            credentials_dir: directory.join("credentials"),
            data_dir: directory.join("data"),
            log_file: directory.join("log"),
            listen_address: (Ipv4Addr::LOCALHOST, port).into(),
            metrics_address,
            metrics_url: format!("http://{metrics_address}/metrics"),
            s3_endpoint: None,
            audit_log_file: None,
        })
    }

    fn add_process(
        &mut self,
        process: ProcessDescription,
        authority: &Authority,
    ) -> Result<(), DevClusterError> {
        create_private_directory(&process.data_dir)?;
        let directory = &process.credentials_dir;
        issue_into_directory(
            authority,
            process.identity,
            DEFAULT_LEAF_VALIDITY,
            directory,
        )?;
        write_config(self, &process)?;
        self.processes.push(process);
        Ok(())
    }
}

/// Writes the gateways' HTTPS certificate and key. Returns the file of the CA that signed it.
fn create_s3_certificate(directory: &Path) -> Result<PathBuf, DevClusterError> {
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, "Coravel development CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    let issuer = CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?;

    let names = ["127.0.0.1", "localhost", "s3.localhost", "*.s3.localhost"];
    let mut parameters = CertificateParams::new(names.map(String::from))?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, "localhost");
    parameters.extended_key_usages = vec![rcgen::ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    let certificate = parameters.signed_by(&key, &issuer)?;

    let ca_file = directory.join("s3-ca.pem");
    for (path, content) in [
        (&directory.join(S3_KEY_FILE_NAME), key.serialize_pem()),
        (&directory.join(S3_CERTIFICATE_FILE_NAME), certificate.pem()),
        (&ca_file, issuer.pem()),
    ] {
        OutputFile::check_path(path, OutputKind::Other)?.write_content(content)?;
    }
    Ok(ca_file)
}
