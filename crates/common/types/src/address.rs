//! An address in a configuration file or on a command line.

use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::str::FromStr;

/// `HOST:PORT`, where the host is a name or an IP address. It is not resolved.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct HostAndPort(pub String);

impl HostAndPort {
    /// Returns the address on which a server listens to be reached at this one.
    pub fn to_wildcard_address(&self) -> SocketAddr {
        let port = self.0.rsplit(':').next().and_then(|port| port.parse().ok());
        if self.0.starts_with('[') {
            (Ipv6Addr::UNSPECIFIED, port.unwrap_or(0)).into()
        } else {
            (Ipv4Addr::UNSPECIFIED, port.unwrap_or(0)).into()
        }
    }
}

impl TryFrom<String> for HostAndPort {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<NonZeroU16>().is_ok()
        });
        is_valid.then_some(Self(text)).ok_or("expected HOST:PORT")
    }
}

impl FromStr for HostAndPort {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.to_owned().try_into()
    }
}
