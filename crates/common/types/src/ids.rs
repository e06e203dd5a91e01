//! Identifiers.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

macro_rules! define_integer_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, Encode, Decode)]
        #[cbor(transparent)]
        pub struct $name(#[n(0)] pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

macro_rules! define_byte_id {
    ($(#[$documentation:meta])* $name:ident($size:literal)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(Encode, Decode)]
        #[cbor(transparent)]
        pub struct $name(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; $size]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

define_integer_id!(
    /// An operator, numbered by the Trust at enrolment.
    OperatorId(u32)
);
define_integer_id!(
    /// A hospital, numbered by the Trust at enrolment.
    HospitalId(u16)
);
define_integer_id!(
    /// A catalog host, numbered by the Trust. It outlives the Raft IDs of the host's disks.
    CatalogHostId(u32)
);
define_integer_id!(
    /// A placement group: an index into `ClusterMap::groups`.
    GroupId(u16)
);
define_integer_id!(
    /// The number of commands that the catalog state machine has applied.
    CommitIndex(u64)
);
define_integer_id!(
    /// A random value that changes when the catalog is restored from a backup. Commit indexes of
    /// different incarnations are not comparable.
    CatalogIncarnation(u64)
);
define_integer_id!(
    /// A random value that a node generates when it initializes an empty data directory.
    DiskIncarnation(u64)
);
define_byte_id!(
    /// A cluster, derived from the Trust's root public key.
    ClusterId(16)
);
define_byte_id!(
    /// A gateway's upload lease: 128 random bits.
    LeaseId(16)
);
define_byte_id!(
    /// One written version of an object or of a part: 128 random bits chosen by the gateway.
    VersionId(16)
);
define_byte_id!(
    /// A multipart upload: 128 bits chosen by the gateway.
    UploadId(16)
);
define_byte_id!(
    /// A request for an immediate erasure: a hash of its segments.
    ErasureId(16)
);
define_byte_id!(
    /// The key that seals the object keys of one bucket: a hash of its secret.
    NameKeyId(16)
);
define_byte_id!(
    /// A BLAKE3 hash.
    Digest(32)
);

/// A storage node. The operator numbers its own nodes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct NodeId {
    #[n(0)]
    pub operator: OperatorId,
    #[n(1)]
    pub index: u32,
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.operator, self.index)
    }
}

/// A gateway. The hospital numbers its own gateways.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct GatewayId {
    #[n(0)]
    pub hospital: HospitalId,
    #[n(1)]
    pub index: u32,
}

impl fmt::Display for GatewayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.hospital, self.index)
    }
}

/// An immutable segment. An ID is never reused. The order equals that of `to_bytes`.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct SegmentId {
    #[n(0)]
    pub group: GroupId,
    /// Reserved for a sharded catalog; always 0.
    #[n(1)]
    pub shard: u8,
    #[n(2)]
    pub hospital: HospitalId,
    #[n(3)]
    pub lease: LeaseId,
    #[n(4)]
    pub counter: u32,
}

impl SegmentId {
    pub const SIZE: usize = 25;

    /// Returns the fields in declaration order, big-endian.
    pub fn to_bytes(self) -> [u8; Self::SIZE] {
        let mut bytes = [0; Self::SIZE];
        bytes[..2].copy_from_slice(&self.group.0.to_be_bytes());
        bytes[2] = self.shard;
        bytes[3..5].copy_from_slice(&self.hospital.0.to_be_bytes());
        bytes[5..21].copy_from_slice(&self.lease.0);
        bytes[21..].copy_from_slice(&self.counter.to_be_bytes());
        bytes
    }

    pub fn from_bytes(bytes: [u8; Self::SIZE]) -> Self {
        let [g0, g1, shard, h0, h1, lease @ .., c0, c1, c2, c3] = bytes;
        Self {
            group: GroupId(u16::from_be_bytes([g0, g1])),
            shard,
            hospital: HospitalId(u16::from_be_bytes([h0, h1])),
            lease: LeaseId(lease),
            counter: u32::from_be_bytes([c0, c1, c2, c3]),
        }
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.to_bytes()))
    }
}

impl fmt::Debug for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for SegmentId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self::from_bytes)
    }
}
