//! Durable storage: a write-ahead log, and an ordered key-value store that changes only at checkpoints.

mod interface;
mod memory;

pub use interface::{Row, Storage, StorageError, StorageHealth};
pub use memory::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage};
