//! What the caller chooses when it creates or reopens a cluster.

use coravel_admin::ConfigOverride;
use std::num::NonZeroU16;
use std::path::PathBuf;

/// For an existing cluster, `None` and `false` keep what it has, and a greater count adds processes.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `coravel` executable.
    pub binary: PathBuf,
    /// Default: 1.
    pub nodes_per_operator: Option<NonZeroU16>,
    /// Default: 1.
    pub gateway_count: Option<NonZeroU16>,
    /// The first of consecutive ports. Default: free ports below the ephemeral range.
    pub base_port: Option<NonZeroU16>,
    pub s3_tls: bool,
    /// Adds a hospital with its own keyring and one gateway.
    pub second_hospital: bool,
    pub overrides: Vec<ConfigOverride>,
}

impl ClusterOptions {
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            nodes_per_operator: None,
            gateway_count: None,
            base_port: None,
            s3_tls: false,
            second_hospital: false,
            overrides: Vec::new(),
        }
    }
}
