//! Tests of transports that are connected by a simulated network.

mod backlogs;
mod delivery;
mod detours;
mod failures;
mod introduction;
mod network;
mod path_mtu;
mod redundancy;
mod rotation;
mod security;
mod unacknowledged;
