//! A replicated log for the controllers: unmodified Raft among *processes*, and a recovery for when too few remain.
//!
//! Raft assumes that a voter never forgets. A disk may be lost or rolled back, but the memory of a running process is
//! not, so **a voter is one process**. A restarted process rejoins as a learner under a new Raft ID. When a majority
//! of the voters has ended, a recovery reads the members' logs and starts the next *generation* of Raft from the best.
//! "Rule N" refers to `testing/model/rules.md`, which is model-checked.
//!
//! Invariants:
//! - A Raft ID runs at most one Raft instance, once. Terms and votes are therefore never stored.
//! - A log is replaced only by a snapshot that names the process's current Raft ID, and so is newer than that ID.
//! - With any number of empty disks and one rolled-back disk, no committed entry is lost.
//! - A leader replaces or erases no log of its cluster whose committed state its own does not descend from.
//! - Only the start of a successor cluster may lose a committed entry, and nothing else starts from a predecessor's log.
//! - Nothing of a generation is published before its first entry commits.

mod configuration;
mod consensus;
mod contacts;
mod descent;
mod disk;
mod instance;
mod joining;
mod log;
mod message;
mod quorum;
mod raft_message;
mod recovery;
mod state_machine;
mod survey;
mod takeover;

pub use configuration::{FinalId, Generation};
pub use consensus::{Consensus, ConsensusOptions, LocalView, Output};
pub use contacts::Origin;
pub use disk::{MAX_DISK_DELAY, create_group};
pub use instance::{Member, MemberHealth};
pub use message::ConsensusMessage;
pub use quorum::count_required_logs;
pub use recovery::RecoveryMode;
pub use state_machine::{ConsensusError, HistoryPosition, ImportedLog, Loss, StateMachine};
pub use survey::{MemberSurvey, Outage};
