//! Feature levels: what a cluster may send, log and store, and what this process understands.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The cluster map holds the level in force. Only `coravel upgrade finalize` raises it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct FeatureLevel(#[n(0)] pub u32);

impl FeatureLevel {
    /// A catalog that release 0.1 wrote starts here.
    pub const INITIAL: Self = Self(1);
    /// Processes store their problems and their certificates' expiry in the catalog.
    pub const HEALTH_REPORTS: Self = Self(2);
    /// The level of release 0.3: repair in batches and by stripe ranges, and its other additions.
    pub const BATCHED_REPAIR: Self = Self(3);
    /// The level of release 0.4: stricter checks of logged commands (docs/reference/protocol.md).
    pub const STRICT_ORDERING: Self = Self(4);
    /// The level of release 0.5 (docs/reference/protocol.md).
    pub const STRICT_RECOVERY: Self = Self(5);
    /// The level of release 0.6 (docs/reference/protocol.md).
    pub const STRICT_RESTORE: Self = Self(6);
    /// The level of release 0.7 (docs/reference/protocol.md).
    pub const TICKETS_AND_LEASES: Self = Self(7);
    /// The level of release 0.8 (docs/reference/protocol.md).
    pub const VERSIONS_AND_NODE_MAPS: Self = Self(8);
    /// The level of release 0.9 (docs/reference/protocol.md).
    pub const LIFECYCLE_AND_ERASURE: Self = Self(9);
    /// The level of release 0.10 (docs/reference/protocol.md).
    pub const GUARDED_ERASURE: Self = Self(10);
}

impl Default for FeatureLevel {
    fn default() -> Self {
        Self::INITIAL
    }
}

impl fmt::Display for FeatureLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
pub struct FeatureRange {
    #[n(0)]
    pub min: FeatureLevel,
    #[n(1)]
    pub max: FeatureLevel,
}

impl FeatureRange {
    /// The levels whose state files, logs, backups and archives this release opens and replays.
    pub const READABLE: Self = Self {
        min: FeatureLevel::INITIAL,
        max: FeatureLevel::GUARDED_ERASURE,
    };
    /// The levels at which this release serves requests. Only code that reads stored data needs to
    /// know a lower one.
    pub const SERVED: Self = Self {
        min: FeatureLevel::LIFECYCLE_AND_ERASURE,
        max: Self::READABLE.max,
    };

    pub fn contains_level(self, level: FeatureLevel) -> bool {
        (self.min..=self.max).contains(&level)
    }

    pub fn check_level(self, level: FeatureLevel) -> Result<(), UnsupportedLevel> {
        let error = UnsupportedLevel { level, range: self };
        self.contains_level(level).then_some(()).ok_or(error)
    }
}

impl fmt::Display for FeatureRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "feature levels {} to {}", self.min, self.max)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct UnsupportedLevel {
    pub level: FeatureLevel,
    pub range: FeatureRange,
}

impl fmt::Display for UnsupportedLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { level, range } = *self;
        if level > range.max {
            return write!(
                formatter,
                "feature level {level} is required, and this process (release {RELEASE}) supports \
                 {range}: install a release that supports level {level}"
            );
        }
        write!(
            formatter,
            "a catalog replica of an older release serves feature level {level}, and this process \
             (release {RELEASE}) supports {range}: either run release 0.9.0 everywhere and then \
             its `coravel upgrade finalize`, or stop every process, start them with this release \
             and run `coravel upgrade finalize`"
        )
    }
}

const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// What one process runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct SoftwareVersion {
    #[n(0)]
    pub release: String,
    #[n(1)]
    pub feature_levels: FeatureRange,
}

impl SoftwareVersion {
    pub fn get_own() -> Self {
        Self {
            release: RELEASE.to_owned(),
            feature_levels: FeatureRange::SERVED,
        }
    }

    /// Returns the reason with which a process refuses a request that it cannot decode.
    pub fn describe_unknown_request(error: impl fmt::Display) -> String {
        let software = Self::get_own();
        format!("the receiver runs {software}, which does not know the request: {error}")
    }
}

impl fmt::Display for SoftwareVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let release = self.release.escape_debug();
        write!(formatter, "release {release} with {}", self.feature_levels)
    }
}
