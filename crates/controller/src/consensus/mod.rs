//! One member of the Raft group: raft-rs, driven by deadlines, with the rules that make a restart safe.

mod discovery;
mod election;
mod log_store;
mod message;
mod persistence;
mod quorum;
mod replica;
mod replication;
mod snapshot_transfer;

pub(crate) use log_store::LogStore;
pub use message::ConsensusMessage;
pub(crate) use message::{Announcement, Body, RaftMessage};
pub(crate) use persistence::Disk;
pub use persistence::create_cluster;
pub(crate) use replica::{MemberHealth, Replica, ReplicaOptions};
