//! A store and a data directory in memory, whose operations complete at once.

use crate::{RestoreTarget, Store};
use bytes::Bytes;
use listcast_holder::{CopyId, SegmentImage};
use listcast_storage::{ImportTarget, MemoryStorage, Storage, StorageError};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

/// A [`Store`] in memory.
#[derive(Clone, Default)]
pub struct MemoryStore {
    /// The contents by name.
    pub files: RefCell<BTreeMap<String, Bytes>>,
}

impl Store for MemoryStore {
    async fn list_files(&self, directory: &str) -> io::Result<Vec<(String, u64)>> {
        let (files, prefix) = (self.files.borrow(), format!("{directory}/"));
        let listed = files.iter().filter(|(name, _)| name.starts_with(&prefix));
        Ok(listed.map(|(name, contents)| (name.clone(), contents.len() as u64)).collect())
    }

    async fn read_file(&self, name: &str) -> io::Result<Bytes> {
        self.files.borrow().get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    async fn write_file(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.files.borrow_mut().insert(name.into(), contents);
        Ok(())
    }

    async fn delete_file(&self, name: &str) -> io::Result<()> {
        self.files.borrow_mut().remove(name);
        Ok(())
    }
}

/// A [`RestoreTarget`] in memory.
#[derive(Default)]
pub struct MemoryTarget {
    /// The storage of the shards.
    pub shards: MemoryStorage,
    /// The storage of the controller.
    pub controller: MemoryStorage,
    /// The sealed segments.
    pub segments: SegmentImage,
}

impl RestoreTarget for MemoryTarget {
    fn get_shard_storage(&mut self) -> &mut dyn ImportTarget {
        self
    }

    fn get_controller_storage(&mut self) -> &mut dyn Storage {
        &mut self.controller
    }

    fn write_segment(&mut self, copy: CopyId, file: Vec<u8>) -> Result<(), StorageError> {
        self.segments.insert_copy(copy, file);
        Ok(())
    }
}

impl ImportTarget for MemoryTarget {
    fn get_storage(&mut self) -> Result<&mut dyn Storage, StorageError> {
        Ok(&mut self.shards)
    }

    fn run_checkpoint(&mut self) -> Result<(), StorageError> {
        self.shards.start_checkpoint();
        Ok(())
    }
}
