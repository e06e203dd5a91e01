//! `coravel certificate`. These commands work on files and contact no process.

use crate::terminal::print_line;
use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand, ValueEnum};
use coravel_admin::{OutputFile, OutputKind, issue_into_directory, read_text_file};
use coravel_issuer::MachineRegistry;
use coravel_pki::{Authority, CertificateBundle, DEFAULT_LEAF_VALIDITY};
use coravel_pki::{SigningRequest, Subject, directory};
use coravel_types::{CatalogHostId, GatewayId, Identity, NodeId};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Subcommand)]
pub enum CertificateCommand {
    /// Write a signing request for the keys in DIR, and generate them if there are none
    Request {
        /// The directory of key.pem
        #[arg(long)]
        dir: PathBuf,
        /// Where to write the request
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Issue or renew the certificate of a node, gateway, catalog host or administrator
    Issue(IssueArguments),
    /// Store the answer to a signing request beside the keys in DIR
    Install {
        /// The output of `certificate issue`, `operator enrol` or `hospital enrol`
        file: PathBuf,
        /// The directory that `certificate request` used
        #[arg(long)]
        dir: PathBuf,
    },
    /// Print the subject, cluster, expiry and public key of the certificate in DIR
    Show {
        /// The directory of certificates.pem
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum LeafKind {
    Node,
    Gateway,
    Catalog,
    Admin,
}

#[derive(Args)]
pub struct IssueArguments {
    kind: LeafKind,
    /// The number of the node, gateway or catalog host, unique within the authority
    index: Option<u32>,
    /// The issuer's directory: an operator's for a node, a hospital's for a gateway, else the root
    #[arg(long, value_name = "DIR")]
    authority: PathBuf,
    /// Certify the keys in this directory, and generate them if there are none
    #[arg(long, required_unless_present = "request", conflicts_with = "request")]
    dir: Option<PathBuf>,
    /// Certify keys that stay on another machine
    #[arg(long, value_name = "FILE", requires = "output")]
    request: Option<PathBuf>,
    /// Where to write the answer to --request
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    output: Option<PathBuf>,
    /// Such as 90days [default: 1year]
    #[arg(long, value_name = "DURATION", value_parser = coravel_admin::parse_duration)]
    validity: Option<Duration>,
}

impl CertificateCommand {
    pub fn run_command(self) -> Result<()> {
        match self {
            Self::Request { dir, output } => {
                OutputFile::check_path(&output, OutputKind::SigningRequest)?
                    .write_content(directory::create_signing_request(&dir)?.to_pem())?;
                Ok(print_line(format_args!("Wrote {}.", output.display()))?)
            }
            Self::Issue(arguments) => print_certificate(&arguments.issue_certificate()?),
            Self::Install { file, dir } => {
                let bundle = CertificateBundle::from_pem(&read_text_file(&file)?)
                    .with_context(|| file.display().to_string())?;
                directory::install_certificates(&dir, &bundle)?;
                print_certificate(&bundle)
            }
            Self::Show { dir } => print_certificate(&directory::load_certificates(&dir)?),
        }
    }
}

impl IssueArguments {
    fn issue_certificate(self) -> Result<CertificateBundle> {
        let authority = Authority::load(&self.authority)?;
        let identity = self.build_identity(authority.get_subject())?;
        let validity = self.validity.unwrap_or(DEFAULT_LEAF_VALIDITY);
        if let Some(index) = self.index {
            MachineRegistry::new(&self.authority).reserve_index(index)?;
        }
        if let (Some(request), Some(output)) = (&self.request, &self.output) {
            let request = read_request(request)?;
            let bundle = authority.issue_certificate(&request, identity.into(), validity)?;
            OutputFile::check_path(output, OutputKind::Certificates)?
                .write_content(bundle.to_pem())?;
            return Ok(bundle);
        }
        let dir = self.dir.context("--dir or --request is required")?;
        issue_into_directory(&authority, identity, validity, &dir)?;
        Ok(directory::load_certificates(&dir)?)
    }

    fn build_identity(&self, issuer: Subject) -> Result<Identity> {
        Ok(match (self.kind, self.index, issuer) {
            (LeafKind::Admin, None, Subject::Root) => Identity::Admin,
            (LeafKind::Admin, Some(index), _) => bail!("admin takes no INDEX, got {index}"),
            (LeafKind::Node | LeafKind::Gateway | LeafKind::Catalog, None, _) => {
                bail!("INDEX is required for a node, gateway or catalog host")
            }
            (LeafKind::Catalog, Some(index), Subject::Root) => {
                Identity::Catalog(CatalogHostId(index))
            }
            (LeafKind::Node, Some(index), Subject::Operator(operator)) => {
                Identity::Node(NodeId { operator, index })
            }
            (LeafKind::Gateway, Some(index), Subject::Hospital(hospital)) => {
                Identity::Gateway(GatewayId { hospital, index })
            }
            _ => bail!(
                "--authority {} is {issuer}; an operator issues nodes, a hospital issues gateways, \
                 and the root issues catalog hosts and administrators",
                self.authority.display()
            ),
        })
    }
}

pub fn read_request(path: &Path) -> Result<SigningRequest> {
    SigningRequest::from_pem(&read_text_file(path)?).with_context(|| path.display().to_string())
}

fn print_certificate(bundle: &CertificateBundle) -> Result<()> {
    Ok(print_line(format_args!(
        "{} of cluster {}, key {}, expires {}",
        bundle.get_subject(),
        bundle.get_trust_anchor().get_cluster_id(),
        bundle.get_public_key()?,
        humantime::format_rfc3339_seconds(bundle.get_expiry()),
    ))?)
}
