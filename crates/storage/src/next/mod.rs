//! The segment store, which replaces the row store.

mod directory;
mod engine;
mod image;
mod integrity;
mod interface;
mod memory;
mod region;
mod scheduler;
mod segment;
mod store;

pub use engine::EngineStatistics;
pub use image::{DiskImage, FileFault};
pub use interface::{
    Liveness, LogItem, MaintenanceRequest, Read, ReadId, ReadResult, Row, Space, StateItem, Storage, StorageError,
    StorageHealth,
};
pub use memory::{CrashOutcome, MemoryDisk, MemoryStorage};
pub use region::{KeyRange, Region};
pub use scheduler::{Partition, Scheduler};
