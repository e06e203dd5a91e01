//! The monitor's configuration section.

use serde::{Deserialize, Serialize};
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MonitorConfig {
    /// A node that has sent no report for this long is down.
    #[serde(with = "humantime_serde")]
    pub report_timeout: Duration,
    /// A node that has been down for this long is marked out.
    #[serde(with = "humantime_serde")]
    pub mark_out_timeout: Duration,
    /// A marked-out node that has been healthy for this long is marked in.
    #[serde(with = "humantime_serde")]
    pub mark_in_delay: Duration,
    /// While more than one node and more than this share of an operator's nodes are down or have
    /// failed disks, none is marked out. The nodes of one host that is wholly down do not count.
    pub max_down_percent: u8,
    /// A node is not marked out if that would fill the other nodes beyond this share.
    pub max_fill_percent: u8,
    /// A lease that has not been renewed for this long is closed.
    #[serde(with = "humantime_serde")]
    pub lease_timeout: Duration,
    /// Nodes keep a superseded or deleted segment for this long.
    #[serde(with = "humantime_serde")]
    pub grace_period: Duration,
    /// Dead index entries and delete markers are kept for at least this long.
    #[serde(with = "humantime_serde")]
    pub tombstone_retention: Duration,
    /// A multipart upload is aborted this long after its creation.
    #[serde(with = "humantime_serde")]
    pub upload_timeout: Duration,
}

impl Default for MonitorConfig {
    fn default() -> Self {
        Self {
            report_timeout: Duration::from_secs(4),
            mark_out_timeout: 10 * MINUTE,
            mark_in_delay: MINUTE,
            max_down_percent: 25,
            max_fill_percent: 90,
            lease_timeout: 2 * MINUTE,
            grace_period: DAY,
            tombstone_retention: DAY,
            upload_timeout: 7 * DAY,
        }
    }
}
