//! Answers the requests of gateways, nodes and administrators.

mod admission;
mod commands;
mod dates;
mod disk_space;
mod dispatch;
mod events;
mod feed;
mod health;
mod internal_server;
mod leadership;
mod level_gate;
mod lost_writes;
mod map_changes;
mod party_status;
mod proposals;
mod reads;
mod registrations;
mod revocation_list;
mod status_metrics;
mod tickets;
mod tunnels;

pub use commands::run_internal_commands;
pub use dates::{ReplicaClocks, track_clocks};
pub use disk_space::{DiskSpace, watch_disk_space};
pub use dispatch::{send_reply, serve_listener};
pub use events::Caller;
pub use feed::{ClusterFeed, apply_map, follow_map};
pub use leadership::{Leadership, confirm_leadership, follow_role, get_leadership};
pub use level_gate::LevelGate;
pub use map_changes::adopt_placement;
pub use proposals::{ProposalQueue, run_proposer};
pub use reads::{ReadQueue, run_read_rounds, wait_for_commits};
pub use status_metrics::export_status;
