//! Tests of real controllers among model peers, on a seeded network.

mod blocked_disks;
mod commands;
mod consensus;
mod disk_tracker;
mod fault_injector;
mod harness;
mod history;
mod membership;
mod model_peer;
mod operator;
mod pending_changes;
mod placement;
mod raft_monitor;
mod reconfiguration_faults;
mod recovery;
mod sole_voter;
