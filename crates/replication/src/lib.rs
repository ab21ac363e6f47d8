//! Primary-backup replication of sharded state machines, in configurations that the controllers issue.
//!
//! Invariants:
//! - A replica applies an entry when it appends it, and never truncates. A replica that the primary's log cannot
//!   continue receives a snapshot, and keeps its old state until that is complete.
//! - An entry commits once it is durable on a write quorum, rows included. An acknowledgment counts only if it comes
//!   from the incarnation that the configuration names.
//! - A new primary appends only after it has fenced a recovery quorum and holds the best of their logs. It commits only
//!   after the controllers have activated its configuration.
//! - The committed rows that a replica lacks are *holes*. A read of a hole goes to another replica.
//! - No copy is deleted before the shard has its target number of copies without holes.

mod backup;
mod continuity;
mod copy;
mod copy_totals;
mod disk_watch;
mod environment;
mod evacuation;
mod export;
mod heartbeat;
mod holes;
mod host;
mod log;
mod message;
mod persistence;
mod primary;
mod replica;
mod replica_table;
mod restaging;
mod snapshot;
mod state_machine;

pub use continuity::Continuity;
pub use environment::{Event, Output, ReplicationStatistics};
pub use evacuation::EvacuationProgress;
pub use export::{
    ExportCursor, ExportRefusal, ExportStep, ExportedSnapshot, KnownRecords, ShardExportRequest, ShardExportResponse,
};
pub use host::ReplicaHost;
pub use log::SkipCause;
pub use message::ReplicaMessage;
pub use persistence::{import_copy, restore_copy};
pub use primary::LogHandle;
pub use snapshot::IMPORTED_ROW_INDEX;
pub use state_machine::StateMachine;
