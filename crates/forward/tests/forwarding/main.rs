//! Forwarders connected by an in-memory network. The tests assert counts of copies, bytes and hops.

mod cluster_wide;
mod failures;
mod late_hops;
mod multicast;
mod network;
