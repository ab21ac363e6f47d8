//! The controllers: one self-replacing Raft group that owns the directory and the shard assignments.
//!
//! Every peer has a [`Controller`]. It is dormant, with no timer and no I/O, until the leader enrolls it. The protocol
//! with the other peers is [`listcast_directory::control`].
//!
//! Invariants:
//! - Only committed state leaves a controller.
//! - The loss or rollback of one disk neither forks nor rewinds the directory. A restarted process follows only a leader
//!   whose election began after the restart, and otherwise returns as a learner under a new Raft ID. An election needs
//!   a majority of voters that have caught up since they started, or one vote more than a majority (at most all).
//! - Only the leader decides. It plans a batch of changes on a draft and replicates the results, one entry at a time.
//! - The leader's work follows events, not the number of peers or shards.
//! - An index is not reused while an assignment names it.

mod consensus;
mod controller;
mod leader;
mod output;
mod state;

pub use consensus::{ConsensusMessage, create_cluster};
pub use controller::{Controller, ControllerOptions, ControllerStatistics};
pub use output::ControllerOutput;
