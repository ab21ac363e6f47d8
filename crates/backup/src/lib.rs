//! Takes backups of a running cluster, and restores them as successor clusters. `docs/guides/backup.md` describes the
//! commands and the files, and `journal/online-backup.md` the design.
//!
//! The crate does no I/O: it reads a cluster through a [`Source`], and keeps files in a [`Store`]. The command line and
//! the simulator implement both.
//!
//! Invariants:
//! - A backup has everything that was acknowledged before it started. Each shard is at one committed position.
//! - A manifest is written only after all files that it names, each of which the command has written or verified.
//! - A store takes the backups of one history. Its commands need no lock.
//! - No byte of a store is used before its checksum is verified, and none causes a panic.
//! - The cluster keeps nothing for a backup but the sessions at its primaries, which expire.

mod create;
mod error;
mod format;
mod memory;
mod repository;
mod restore;
mod session;
mod shard_copy;
mod source;
mod store;
mod writers;

pub use create::{BackupOptions, BackupProgress, create_backup};
pub use error::BackupError;
pub use format::{BackupId, Manifest};
pub use listcast_controller::SuccessorOptions;
pub use listcast_peer::{ExportRequest, ExportResponse};
pub use memory::{MemoryStore, MemoryTarget};
pub use repository::{BackupState, BackupSummary, Repository};
pub use restore::{Backup, Part, RestoreOptions, RestoreProgress, RestoreTarget};
pub use source::Source;
pub use store::Store;
