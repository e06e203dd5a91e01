//! Tests of the state machine and the monitor through their public interface.

mod access;
mod adoption;
mod affected_objects;
mod dates;
mod fixture;
mod format1;
mod fuzzing;
mod gaps;
mod garbage;
mod guards;
mod harness;
mod integrity;
mod known_issues;
mod large_deletions;
mod map_changes;
mod model;
mod monitor;
mod objects;
mod ordering;
mod placement;
mod reachability;
mod simulation;
mod snapshots;
mod tickets;
mod upgrades;
mod uploads;
