//! One peer as a sans-I/O state machine: it connects the roles to each other and to the transport. The node and the
//! simulator both drive a [`Peer`].
//!
//! Invariants:
//! - This crate makes no protocol decision. It encodes, routes and orders the roles' inputs and outputs.
//! - Every role hears of a directory change before its next input.
//! - The forwarder, the member and the shards run only once the process is admitted, and only take frames from admitted
//!   neighbors.
//! - A message to the local process is neither encoded nor encrypted.
//! - The member's roles, the [`PeerCore`] and the shards may each run on another thread. They then exchange only batches of
//!   messages, in order, and none reads a clock.
//! - Every submitted token is completed exactly once.

mod application;
mod counters;
mod export;
#[cfg(test)]
mod golden;
mod message;
mod network;
mod options;
mod peer;
mod queued_frames;
mod shards;
mod short_pages;
mod status;

pub use application::{CoreWorker, Peer};
pub use counters::{add_counters, get_counter_help};
pub use export::{ClusterDescription, ExportRequest, ExportResponse};
pub use listcast_cluster::FatalError;
pub use listcast_controller::create_cluster_from;
pub use listcast_directory::control::ClusterStatus;
pub use listcast_forward::{Trace, TraceHop};
pub use listcast_member::{AckSource, BlockId, MemorySpool, Notice, Spool, UnsavedAck};
pub use listcast_shard::{
    Continuity, MulticastSource, SegmentList, ShardActivity, audit_restored_shards, audit_segments, import_shards,
};
pub use listcast_transport::{ClusterSecret, Transmit, TransmitBatch};
pub use options::PeerOptions;
pub use peer::evacuation::DrainProgress;
pub use peer::{PeerCore, create_cluster};
pub use shards::{ShardWorker, WorkerProgress};
pub use status::{PeerRoles, PeerStatus};
