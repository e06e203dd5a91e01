//! The gateway's configuration section.

use crate::GatewayError;
use coravel_client::ClientConfig;
use coravel_pki::ClusterPurpose;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The S3 endpoint.
    pub listen_address: SocketAddr,
    /// The hospital's keyring. Reloaded when it changes.
    pub keyring_file: PathBuf,
    /// Receives one JSON line per request. Reopened when it is renamed or removed.
    pub audit_log_file: PathBuf,
    /// Holds the record of revocations and the name index. See `get_data_directory` for the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// Permits a non-loopback `listen_address` without `tls`.
    #[serde(default)]
    pub allow_plain_http: bool,
    /// Refuses a write that would undo one which its client signed later. Hosts that share an access
    /// key, an address and their software, but not a clock, need `false`.
    #[serde(default = "get_true", skip_serializing_if = "bool::clone")]
    pub check_signed_dates: bool,
    /// Whether a new bucket gets sealed names if its request selects no form. `None` seals from
    /// feature level 10, so that gateways of release 0.9 and of this one never disagree.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal_new_buckets: Option<bool>,
    /// The region that responses report. Signatures for any region are accepted.
    #[serde(default = "get_default_region")]
    pub region: String,
    /// A request for the host `BUCKET.DOMAIN` addresses `BUCKET`. Other hosts are path-style.
    #[serde(default = "get_default_domains")]
    pub virtual_host_domains: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
    #[serde(default)]
    pub limits: LimitsConfig,
    #[serde(default)]
    pub client: ClientConfig,
    /// Omitted by default, so that an earlier release still reads the file.
    #[serde(default, skip_serializing_if = "CacheConfig::is_default")]
    pub cache: CacheConfig,
    /// Likewise.
    #[serde(default, skip_serializing_if = "LifecycleConfig::is_default")]
    pub lifecycle: LifecycleConfig,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LifecycleConfig {
    /// Between the starts of two scans of a bucket. The default is one day of the rules.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub interval: Option<Duration>,
    /// Replaces the 24 hours of a rule's day, so that rules can be tried out in seconds. It applies
    /// to every bucket, so only a development cluster accepts it (journal/lifecycle.md).
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub test_day_duration: Option<Duration>,
}

impl LifecycleConfig {
    /// Any gateway can scan every bucket, so one with a short day would expire the hospital's data.
    pub(crate) fn check_day_duration(&self, purpose: ClusterPurpose) -> Result<(), GatewayError> {
        if self.test_day_duration.is_some() && purpose != ClusterPurpose::Development {
            return Err(GatewayError::TestDayDuration);
        }
        Ok(())
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The cache of sealed stripes. A hit needs no node. It is off by default, because it keeps data
/// on the gateway and needs a size; set one if objects are read repeatedly over a slow link
/// (journal/stripe-cache.md).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CacheConfig {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// The default is `cache` in the data directory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub directory: Option<PathBuf>,
}

impl CacheConfig {
    pub fn is_enabled(&self) -> bool {
        self.memory_bytes > 0 || self.disk_bytes > 0
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// PEM files for HTTPS. Reloaded when they change.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate chain, leaf first.
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitsConfig {
    /// Further connections are closed as soon as they are accepted.
    pub max_connection_count: NonZeroUsize,
    /// Ignored, so that a file of release 0.2.0 still loads.
    #[serde(rename = "max_request_count", skip_serializing)]
    pub removed_max_request_count: IgnoredAny,
    /// Limit on a TLS handshake, and on the wait for a connection's next complete request header.
    #[serde(with = "humantime_serde")]
    pub header_timeout: Duration,
    /// How long a body may wait for the client beyond what `min_bytes_per_second` allows.
    #[serde(with = "humantime_serde")]
    pub body_timeout: Duration,
    /// The lowest sustained rate at which a client may send or receive a body.
    pub min_bytes_per_second: NonZeroUsize,
    /// How long a shutdown waits for requests in flight.
    #[serde(with = "humantime_serde")]
    pub shutdown_timeout: Duration,
}

impl Default for LimitsConfig {
    fn default() -> Self {
        Self {
            max_connection_count: const { NonZeroUsize::new(8192).unwrap() },
            removed_max_request_count: IgnoredAny,
            header_timeout: Duration::from_secs(75),
            body_timeout: Duration::from_secs(60),
            min_bytes_per_second: const { NonZeroUsize::new(4096).unwrap() },
            shutdown_timeout: Duration::from_secs(60),
        }
    }
}

pub(crate) const DEFAULT_REGION: &str = "us-east-1";

fn get_true() -> bool {
    true
}

fn get_default_region() -> String {
    DEFAULT_REGION.to_owned()
}

fn get_default_domains() -> Vec<String> {
    vec!["localhost".to_owned()]
}

impl GatewayConfig {
    pub fn new(listen_address: SocketAddr, keyring_file: PathBuf, audit_log_file: PathBuf) -> Self {
        Self {
            listen_address,
            keyring_file,
            audit_log_file,
            data_dir: None,
            allow_plain_http: false,
            check_signed_dates: true,
            seal_new_buckets: None,
            region: get_default_region(),
            virtual_host_domains: get_default_domains(),
            tls: None,
            limits: LimitsConfig::default(),
            client: ClientConfig::default(),
            cache: CacheConfig::default(),
            lifecycle: LifecycleConfig::default(),
        }
    }

    /// Without `data_dir`, the audit log's directory is the only one that is known to be writable.
    /// If the audit log is a device, the keyring's directory is used.
    pub(crate) fn get_data_directory(&self) -> PathBuf {
        let file = if self.audit_log_file.starts_with("/dev")
            && !self.audit_log_file.starts_with("/dev/shm")
        {
            &self.keyring_file
        } else {
            &self.audit_log_file
        };
        self.data_dir
            .clone()
            .unwrap_or_else(|| file.with_file_name("."))
    }

    fn listens_on_loopback(&self) -> bool {
        self.listen_address.ip().to_canonical().is_loopback()
    }

    pub(crate) fn check_transport_security(&self) -> Result<(), GatewayError> {
        if self.tls.is_some() || self.listens_on_loopback() || self.allow_plain_http {
            return Ok(());
        }
        Err(GatewayError::PlainHttp {
            listen_address: self.listen_address,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_settings_are_ignored() {
        assert!(serde_json::from_str::<LimitsConfig>(r#"{"max_request_count": 4}"#).is_ok());
        let config = serde_json::from_str(
            r#"{"placement": "per_object", "memory_timeout": "10s",
                "hedge": {"min_delay": "12ms"}, "min_read_window_bytes": 1, "max_read_window_bytes": 1,
                "read_memory_bytes": 1048576, "write_memory_bytes": 1048576}"#,
        );
        assert_eq!(config.ok(), Some(ClientConfig::default()));
    }

    #[test]
    fn plain_http_needs_loopback_or_permission() {
        let create_config =
            |address: &str| GatewayConfig::new(address.parse().unwrap(), "k".into(), "a".into());
        for address in ["127.0.0.1:9000", "[::1]:9000"] {
            assert!(create_config(address).check_transport_security().is_ok());
        }
        let mut config = create_config("0.0.0.0:9000");
        assert!(config.check_transport_security().is_err());
        config.allow_plain_http = true;
        assert!(config.check_transport_security().is_ok());
    }
}
