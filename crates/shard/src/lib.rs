//! The shard role: the state of groups as a replicated state machine, and the service that a primary gives members.
//!
//! Whatever a primary tells a member waits until the log, as it was at that moment, is committed. Refusals and reads
//! follow a log entry too, so a deposed primary cannot give them.

mod audit;
mod erasure_queue;
mod host;
mod import;
mod member_scan;
mod outbox;
mod service;
mod state;

pub use audit::{SegmentList, audit_restored_shards, audit_segments};
pub use host::{ShardActivity, ShardHost, ShardStatistics};
pub use import::import_shards;
pub use listcast_replication::{Continuity, EvacuationProgress, ReplicaMessage};
pub use listcast_replication::{
    ExportCursor, ExportRefusal, ExportStep, ExportedSnapshot, KnownRecords, ShardExportRequest, ShardExportResponse,
};
pub use outbox::{MulticastSource, ShardOutput};
pub use state::image::ShardImage;
