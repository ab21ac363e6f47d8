//! The shard replica role: a primary-backup log of group operations, whose configurations the controllers issue.
//!
//! Invariants:
//! - A replica applies an entry when it appends it, and never truncates. A replica whose log is not a prefix of its
//!   primary's receives a whole copy, and keeps its old one until the new one is complete.
//! - Whatever a primary tells a member waits until the log, as it was at that moment, is durable on a write quorum.
//!   Refusals and reads are log entries too, so a deposed primary cannot give them.
//! - An acknowledgment counts only if it comes from the incarnation that the configuration names.
//! - A new primary serves only after it has fenced a recovery quorum, has found no better log than its own, and has had
//!   its configuration activated by the controllers.
//! - A member of a configuration holds the whole shard, backlog included.

mod backup;
mod contention;
mod disk;
mod host;
mod message;
mod outbox;
mod primary;
mod replica;
mod replica_table;
mod service;
mod state;
mod transfer;

pub use host::{ShardActivity, ShardHost, ShardStatistics};
pub use message::ReplicaMessage;
pub use outbox::{MulticastSource, ShardOutput};
