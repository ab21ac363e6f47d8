//! The controllers: one self-replacing group that owns the directory and the shard assignments.
//!
//! Every peer has a [`Controller`]. It is dormant, with no timer and no I/O, until the leader enrolls it. The log is
//! [`listcast_consensus`], and the protocol with the other peers is [`listcast_directory::control`].
//!
//! Invariants:
//! - Only committed state leaves a controller, apart from the status during an outage.
//! - Only the leader decides. It plans a batch of changes on a draft and replicates the results, one entry at a time.
//! - The leader's work follows events, not the number of peers or shards.
//! - An index is not reused while an assignment names it.
//! - Failures lower neither the replica target nor the controller floor.

mod controller;
#[cfg(test)]
mod golden;
mod image;
mod import;
mod leader;
mod legacy;
mod lifecycle;
mod output;
mod state;

pub use controller::{Controller, ControllerOptions, ControllerStatistics, create_cluster, create_cluster_from};
pub use image::{ControllerImage, SuccessorOptions};
pub use listcast_consensus::ConsensusMessage;
pub use output::ControllerOutput;
