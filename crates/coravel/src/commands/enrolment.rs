//! `coravel operator` and `coravel hospital`.

use super::admin::AdminArguments;
use super::certificate::read_request;
use super::erasure::ApprovalCommand;
use super::quota::QuotaArguments;
use crate::terminal::print_line;
use anyhow::Result;
use clap::{Args, Subcommand};
use coravel_admin::{Enrolment, OutputFile, OutputKind};
use coravel_pki::{CertificateBundle, SigningRequest};
use coravel_types::Slot;
use std::path::PathBuf;

#[derive(Subcommand)]
pub enum OperatorCommand {
    /// Certify an operator's signing request, or renew its certificate
    Enrol {
        #[command(flatten)]
        arguments: EnrolArguments,
        /// Bind the operator to this vacant slot, 0 to 5, for life. Omit it for a replacement
        #[arg(long, value_parser = parse_slot)]
        slot: Option<Slot>,
    },
    /// Sign an operator's slot over to another, which then rebuilds its data
    Replace {
        /// The operator that holds the slot
        old: String,
        /// An enrolled operator that has nodes and no slot
        #[arg(long = "with")]
        new: String,
        #[command(flatten)]
        admin: AdminArguments,
    },
}

#[derive(Subcommand)]
pub enum HospitalCommand {
    /// Certify a hospital's signing request, or renew its certificate
    Enrol(EnrolArguments),
    /// Limit the bytes that a hospital stores
    Quota(QuotaArguments),
    /// List or approve the hospitals' requests to erase data before its grace period ends
    #[command(subcommand)]
    Erasure(ApprovalCommand),
}

#[derive(Args)]
pub struct EnrolArguments {
    /// The party's name: an ASCII letter and up to 62 letters, digits, '-', '_' or '.'
    name: String,
    /// The output of `coravel certificate request`
    #[arg(long, value_name = "FILE")]
    request: PathBuf,
    /// Where to write the certificates for `coravel certificate install`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Accept a key that differs from the one that NAME enrolled with
    #[arg(long)]
    new_key: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

impl EnrolArguments {
    fn build_enrolment<'a>(&'a self, request: &'a SigningRequest) -> Enrolment<'a> {
        Enrolment {
            allow_new_key: self.new_key,
            ..Enrolment::new(&self.name, request)
        }
    }

    /// Checks `--output` too, so that a refusal precedes the enrolment.
    fn read_request(&self) -> Result<SigningRequest> {
        self.check_output()?;
        read_request(&self.request)
    }

    fn check_output(&self) -> Result<OutputFile> {
        Ok(OutputFile::check_path(
            &self.output,
            OutputKind::Certificates,
        )?)
    }

    fn write_certificates(&self, bundle: &CertificateBundle) -> Result<()> {
        self.check_output()?.write_content(bundle.to_pem())?;
        let (name, subject) = (&self.name, bundle.get_subject());
        Ok(print_line(format_args!("Enrolled {name} as {subject}."))?)
    }
}

impl OperatorCommand {
    pub async fn run_command(self) -> Result<()> {
        match self {
            Self::Enrol { arguments, slot } => {
                let request = arguments.read_request()?;
                let administrator = arguments.admin.create_administrator()?;
                let enrolment = arguments.build_enrolment(&request);
                arguments.write_certificates(&administrator.enrol_operator(&enrolment, slot).await?)
            }
            Self::Replace { old, new, admin } => {
                let slot = admin
                    .create_administrator()?
                    .replace_operator(&old, &new)
                    .await?;
                let hint = "Follow the rebuild with `coravel status --watch`.";
                Ok(print_line(format_args!(
                    "{new} now holds slot {slot}. {hint}"
                ))?)
            }
        }
    }
}

impl HospitalCommand {
    pub async fn run_command(self) -> Result<()> {
        let arguments = match self {
            Self::Enrol(arguments) => arguments,
            Self::Quota(arguments) => return arguments.run_command().await,
            Self::Erasure(command) => return command.run_command().await,
        };
        let request = arguments.read_request()?;
        let trust = arguments.admin.create_administrator()?.open_trust()?;
        arguments.write_certificates(&trust.enrol_hospital(&arguments.build_enrolment(&request))?)
    }
}

fn parse_slot(text: &str) -> Result<Slot> {
    Ok(Slot::try_from(text.parse::<u8>()?)?)
}
