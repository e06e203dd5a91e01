//! The service with which an operator certifies its nodes, and a hospital its gateways. It runs
//! where the party keeps its key. The Trust has none, because the root key stays offline.

mod config;
mod decisions;
mod error;
mod machines;
mod server;

pub use config::{IssuerConfig, IssuerSettings};
pub use error::IssuerError;
pub use machines::{MachineRecord, MachineRegistry, TokenOptions};
pub use server::run_issuer;
