//! The role that every peer plays toward the controllers: admission, following the directory, failure detection and
//! relaying shard reports. It is a sans-I/O state machine that knows no group type.
//!
//! Invariants:
//! - The directory's version never decreases, and it only holds state that the controllers of one cluster committed.
//! - A shard directive is released only when the directory has reached the version that it names.
//! - Only committed directory state ends an admitted process, never the answer of a possibly deposed leader.
//! - An idle peer sends nothing to the controllers, and a constant number of pings whatever the cluster's size.
//! - A timeout that elapsed while this process was not running is no evidence against another peer.

mod admission;
mod admission_pacer;
mod ancestors;
mod catch_up;
mod cluster;
mod condition;
mod early_deltas;
mod follower;
mod history;
mod leader;
mod obstacles;
mod outbox;
mod prober;
mod protocol;
mod queries;
mod reachability;
mod retry;
mod ring;
mod shard_relay;
mod snapshot_server;
mod spreader;
mod suspicions;

pub use admission::FatalError;
pub use cluster::{Cluster, ClusterOptions};
pub use obstacles::Obstacle;
pub use outbox::{ClusterOutput, ClusterStatistics};
pub use protocol::ClusterMessage;
pub use queries::QueryError;
