//! Durable storage: a write-ahead log, and an ordered key-value store that changes only at checkpoints.

mod file;
mod interface;
mod memory;

pub use file::{FileStorage, FileStorageOptions, StorageMonitor};
pub use interface::{Row, Storage, StorageError, StorageHealth};
pub use memory::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage};
