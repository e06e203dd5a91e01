//! Connects openraft to the other replicas, under the restart rule.

mod commit_notices;
mod compaction;
mod election;
mod eligibility;
mod identity;
mod log_reports;
mod membership;
mod network;
mod observer;
mod raft_server;
mod reachability;
mod read_index;
mod rejoin;
mod transfer;
mod unacknowledged_appends;

pub use compaction::{run_compaction, write_checkpoint};
pub use election::{
    run_election_timer, transfer_leadership, watch_apply_progress, watch_host_replacement,
};
pub use eligibility::{control_raft_requests, track_eligibility};
pub use identity::{detect_superseding_restore, probe_for_lost_commits, track_commit_time};
pub use log_reports::build_log_report;
pub use membership::{admit_replica, list_hosts, list_replicas, reconcile_membership};
pub use network::NetworkFactory;
pub use observer::{follow_raft_state, read_view, track_readiness};
pub use raft_server::serve_raft_message;
pub use reachability::{accepts_handover, check_leader_reachability};
pub use read_index::{ReadIndex, ReadIndexSource};
pub use rejoin::{handle_probe, run_activation, run_rejoin};
pub use transfer::{forward_export, receive_export, send_export};
pub use unacknowledged_appends::build_unacknowledged_append;
