//! Durable storage: a write-ahead log, and an ordered key-value store that changes only at checkpoints.

mod interface;

pub use interface::{Row, Storage, StorageError, StorageHealth};
