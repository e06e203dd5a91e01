//! One module per group of subcommands.

pub mod access_key;
pub mod admin;
pub mod audit;
pub mod cache;
pub mod catalog;
pub mod certificate;
pub mod dev;
pub mod enrolment;
pub mod events;
pub mod gateway;
pub mod host;
pub mod issuer;
pub mod join;
pub mod keyring;
mod names;
pub mod node;
pub mod object;
mod object_restore;
mod quota;
mod revocation_check;
pub mod revoke;
pub mod salvage;
pub mod scrub;
pub mod status;
pub mod trust;
pub mod upgrade;
