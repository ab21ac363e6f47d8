//! Scripted histories, which `docs/testing.md` maps to the failures that they model.

mod absences;
mod backlog_copies;
mod catch_up;
mod disks;
mod drains;
mod dropped_rows;
mod failover;
mod histories;
mod leases;
mod load;
mod lost_blocks;
mod membership_events;
mod namespaces;
mod network;
mod partitions;
mod protocol_hazards;
mod public_failures;
mod replication;
mod rolling_upgrades;
mod segments;
mod skips;
mod slow_disks;
mod soak;
mod stale_directory;
mod successors;
mod support;
