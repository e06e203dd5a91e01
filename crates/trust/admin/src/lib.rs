//! Configuration files, the Trust's records and the administration of a Coravel cluster.
//!
//! The command line and development clusters both deploy through this crate.

mod administrator;
mod config;
mod config_file;
mod config_override;
mod error;
mod files;
mod output_file;
mod party;
mod record_file;
mod records;
mod trust;

pub use administrator::{Administrator, choose_group_count};
pub use config::{AdminConfig, CatalogAddresses, Role, RuntimeConfig, ServiceConfig};
pub use config_file::{ConfigFile, parse_duration, parse_size};
pub use config_override::ConfigOverride;
pub use coravel_types::AUTHORITY_INDEX;
pub use error::DeploymentError;
pub use files::{create_private_directory, lock_file, read_text_file, write_private_file};
pub use output_file::{OutputFile, OutputKind};
pub use record_file::{RecordFile, Records};
pub use records::{Enrolment, check_party_name};
pub use trust::{Trust, initialize_trust, issue_into_directory};
