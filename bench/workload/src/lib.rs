//! The reference workload: log-normal group sizes (median 6, sigma 1) plus a few large groups, Zipf(1.0) traffic over
//! groups, and log-normal payloads (median 200 bytes, sigma 1, at most 4,096).
//!
//! Invariants:
//! - No I/O, clock or OS randomness: everything follows from the seed.
//! - Peers and groups are numbers. A group's roster is computed from its number, so no process stores all rosters.

mod groups;
mod payload;
mod permutation;
mod sites;
mod traffic;

pub use groups::{Roster, Workload, WorkloadError, format_group_name, format_site_prefix, parse_group_name};
pub use payload::{MAX_PAYLOAD_BYTES, MIN_PAYLOAD_BYTES, PayloadHeader};
pub use traffic::{HOT_GROUP, Load, PlannedSend, Senders, Traffic};
