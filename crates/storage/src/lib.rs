//! Durable storage: a write-ahead log, and immutable segments of state and rows that change only at checkpoints.
//!
//! The state machines use the [`Storage`] trait. `FileStorage` (feature `file`) and [`MemoryStorage`] run the same
//! engine, on real files and in memory. `docs/reference/disk-format.md` describes the files.
//!
//! Invariants:
//! - Nothing is reported as durable before a sync of it has succeeded, in a file that the directory still names.
//! - Every answer rests on verified bytes, and so does every absence. What cannot be verified is reported as lost.
//! - Damage costs the damaged block, not the storage. Its bytes stay until its rows are stored again.
//! - After the start no method waits for the disk, and no byte on the disk causes a panic.

mod directory;
mod engine;
#[cfg(feature = "file")]
mod file;
mod holes;
mod image;
mod import;
mod integrity;
mod interface;
mod memory;
mod region;
mod scheduler;
mod segment;
mod store;

pub use engine::EngineStatistics;
#[cfg(feature = "file")]
pub use file::{
    FileStorage, FileStorageOptions, OpenError, StorageMonitor, get_damaged_paths, import_version_1, is_panic_caught,
};
pub use image::{DiskImage, FileFault};
pub use import::{Conversion, ImportTarget, RowVisitor, Version1Storage, copy_unchanged};
pub use integrity::{Unsealed, get_sealed_bytes, seal, unseal};
pub use interface::{
    ErasedRows, Liveness, LogItem, MaintenanceRequest, Read, ReadId, ReadResult, Row, Space, StateItem, Storage,
    StorageError, StorageHealth,
};
pub use memory::{CrashOutcome, MemoryDisk, MemoryStorage};
pub use region::{KeyRange, Region};
pub use scheduler::{Partition, Scheduler};
