//! The interface of the storage on real files. It cannot be opened yet.
#![allow(missing_docs)]

use crate::{Row, Storage, StorageError, StorageHealth};

pub struct FileStorageOptions {
    pub quota_bytes: Option<u64>,
    pub on_progress: Box<dyn Fn() + Send + Sync>,
}
impl Default for FileStorageOptions {
    fn default() -> Self {
        Self { quota_bytes: None, on_progress: Box::new(|| {}) }
    }
}
pub struct StorageMonitor;
impl StorageMonitor {
    pub fn get_failure(&self) -> Option<&str> {
        None
    }
    pub fn get_counters(&self) -> Vec<(&'static str, u64)> {
        Vec::new()
    }
}
pub enum FileStorage {}
impl FileStorage {
    pub fn open(_: std::path::PathBuf, _: FileStorageOptions) -> Result<Self, StorageError> {
        Err(StorageError("file storage is not available yet".into()))
    }
    pub fn create_monitor(&self) -> StorageMonitor {
        match *self {}
    }
    pub fn close(self) -> Result<(), StorageError> {
        match self {}
    }
}
impl Storage for FileStorage {
    fn replay_log(&mut self, _: &mut dyn FnMut(&dyn Storage, &[u8])) -> Result<(), StorageError> {
        match *self {}
    }
    fn append_record(&mut self, _: &[u8]) -> u64 {
        match *self {}
    }
    fn start_sync(&mut self) {}
    fn get_durable_count(&self) -> u64 {
        match *self {}
    }
    fn get_log_bytes(&self) -> u64 {
        match *self {}
    }
    fn put_row(&mut self, _: &[u8], _: bytes::Bytes) {}
    fn delete_rows(&mut self, _: &[u8], _: &[u8]) {}
    fn get_staged_bytes(&self) -> u64 {
        match *self {}
    }
    fn scan_rows(&self, _: &[u8], _: &[u8], _: usize) -> Result<Vec<Row>, StorageError> {
        match *self {}
    }
    fn start_checkpoint(&mut self) {}
    fn is_checkpoint_running(&self) -> bool {
        match *self {}
    }
    fn get_health(&self) -> StorageHealth {
        match *self {}
    }
}
