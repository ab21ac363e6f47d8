//! Durable storage: a write-ahead log, and an ordered key-value store that changes only at checkpoints.
//!
//! The state machines use the [`Storage`] trait. `FileStorage` (feature `file`) implements it on real files, and
//! [`MemoryStorage`] in memory, with faults.
//!
//! Invariants:
//! - Nothing is reported as durable before a sync of it has succeeded.
//! - A reopened storage holds one checkpoint and a prefix of the log after it, or nothing at all. It never holds rows
//!   and records that did not exist together.
//! - No method waits for a write, and no byte on the disk causes a panic.

#[cfg(feature = "file")]
mod file;
mod interface;
mod memory;
pub mod next;

#[cfg(feature = "file")]
pub use file::{FileStorage, FileStorageOptions, OpenError, StorageMonitor};
pub use interface::{Row, Storage, StorageError, StorageHealth};
pub use memory::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage};
