//! Tests of five catalog replicas on real sockets and disks.

mod abandoned_restores;
mod archive_chain;
mod archive_faults;
mod archive_identity;
mod backups;
mod clock;
mod cluster;
mod corruption;
mod cpu_starvation;
mod disk_limits;
mod failed_fsync;
mod failover;
mod first_scrub;
mod identity;
mod leaders;
mod limits;
mod lost_writes;
mod placement_restore;
mod proxy;
mod registrations;
mod requests;
mod restarts;
mod single_host;
mod snapshots;
mod storage_faults;
mod tickets;
