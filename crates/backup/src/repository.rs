//! The backups in one store, which share their chunks and segments.

use crate::format::{CHUNK_DIRECTORY, Chunk, MANIFEST_DIRECTORY, ManifestName, SEGMENT_DIRECTORY};
use crate::{BackupError, BackupId, Manifest, Store};
use bytes::Bytes;
use serde::Serialize;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

/// Whether a backup can be restored, as far as its manifest and the sizes of its files show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupState {
    /// It has ended, and has all its files.
    Complete,
    /// It was interrupted, or is running.
    Incomplete,
    /// Its manifest is unusable, or one of its files is absent or has another size.
    Damaged,
}

/// One backup. The numbers are 0 if its manifest is unusable.
#[derive(Clone, Debug, Serialize)]
pub struct BackupSummary {
    /// Its number.
    pub id: BackupId,
    /// Whether it can be restored.
    pub state: BackupState,
    /// The Unix time in milliseconds at which it started. It has everything that was acknowledged by then.
    pub started_at_ms: u64,
    /// The number of its shards.
    pub shard_count: usize,
    /// The size of its files, including those that it shares with other backups.
    pub byte_count: u64,
}

/// A [`Store`], and the files that it is known to have.
pub struct Repository<'a, S> {
    store: &'a S,
    /// The size of each file by its name.
    files: RefCell<BTreeMap<String, u64>>,
    written_bytes: Cell<u64>,
}

impl<'a, S: Store> Repository<'a, S> {
    /// Lists the files of `store`.
    pub async fn open(store: &'a S) -> Result<Self, BackupError> {
        let repository = Self { store, files: RefCell::default(), written_bytes: Cell::new(0) };
        repository.refresh_files().await.map(|()| repository)
    }

    pub(crate) async fn refresh_files(&self) -> Result<(), BackupError> {
        let mut files = BTreeMap::new();
        // The manifests come first, so that all files of each are in the later lists.
        for directory in [MANIFEST_DIRECTORY, CHUNK_DIRECTORY, SEGMENT_DIRECTORY] {
            files.extend(self.store.list_files(directory).await.map_err(BackupError::for_store("list", directory))?);
        }
        self.files.replace(files);
        Ok(())
    }

    /// Returns the size of the chunks and segments that were written through this value.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.get()
    }

    /// Returns the manifest of each backup, oldest first.
    pub(crate) fn list_manifests(&self) -> Vec<ManifestName> {
        let names = BTreeSet::from_iter(self.files.borrow().keys().filter_map(|name| ManifestName::parse_text(name)));
        let is_finished = |name: &ManifestName| names.contains(&ManifestName { is_complete: true, ..*name });
        names.iter().copied().filter(|name| name.is_complete || !is_finished(name)).collect()
    }

    /// Describes each backup, oldest first.
    pub async fn list_backups(&self) -> Result<Vec<BackupSummary>, BackupError> {
        let mut summaries = Vec::new();
        for name in self.list_manifests() {
            summaries.push(self.summarize_backup(name, self.read_usable_manifest(name).await?.as_ref()));
        }
        Ok(summaries)
    }

    pub(crate) fn summarize_backup(&self, name: ManifestName, manifest: Option<&Manifest>) -> BackupSummary {
        let state = match manifest {
            _ if !name.is_complete => BackupState::Incomplete,
            Some(manifest) if self.check_files(name.id, manifest).is_ok() => BackupState::Complete,
            _ => BackupState::Damaged,
        };
        BackupSummary {
            id: name.id,
            state,
            started_at_ms: manifest.map_or(0, |manifest| manifest.start_time_ms),
            shard_count: manifest.map_or(0, |manifest| manifest.shards.len()),
            byte_count: BTreeMap::from_iter(manifest.into_iter().flat_map(Manifest::iter_files)).values().sum(),
        }
    }

    pub(crate) async fn read_manifest(&self, name: ManifestName) -> Result<Manifest, BackupError> {
        Manifest::decode_file(name, &self.read_file(&name.format_text()).await?)
    }

    /// Returns `None` if the manifest is damaged.
    pub(crate) async fn read_usable_manifest(&self, name: ManifestName) -> Result<Option<Manifest>, BackupError> {
        match self.read_manifest(name).await {
            Err(BackupError::Damaged { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Writes `manifest`, and deletes the incomplete ones that it replaces.
    pub(crate) async fn write_manifest(&self, name: ManifestName, manifest: &Manifest) -> Result<(), BackupError> {
        self.write_file(name.format_text(), manifest.encode_file()).await?;
        let is_replaced =
            |text: &str| ManifestName::parse_text(text).is_some_and(|other| !other.is_complete && other < name);
        self.delete_files(is_replaced).await
    }

    pub(crate) fn has_file(&self, (name, byte_count): &(String, u64)) -> bool {
        self.files.borrow().get(name) == Some(byte_count)
    }

    /// Fails unless each file of the backup `id` exists, with its size.
    pub(crate) fn check_files(&self, id: BackupId, manifest: &Manifest) -> Result<(), BackupError> {
        let Some((name, expected_bytes)) = manifest.iter_files().find(|file| !self.has_file(file)) else {
            return Ok(());
        };
        let describe_size = |byte_count| format!("has {byte_count} bytes, expected {expected_bytes}");
        Err(BackupError::from_damage(
            id,
            &name,
            self.files.borrow().get(&name).map_or("is missing".into(), describe_size),
        ))
    }

    pub(crate) async fn read_file(&self, name: &str) -> Result<Bytes, BackupError> {
        self.store.read_file(name).await.map_err(BackupError::for_store("read", name))
    }

    async fn write_file(&self, name: String, contents: Bytes) -> Result<(), BackupError> {
        let byte_count = contents.len() as u64;
        self.store.write_file(&name, contents).await.map_err(BackupError::for_store("write", &name))?;
        self.files.borrow_mut().insert(name, byte_count);
        Ok(())
    }

    /// Writes a chunk or a segment, unless the store has it. The name of either determines its contents.
    pub(crate) async fn add_file(&self, name: String, contents: Bytes) -> Result<(), BackupError> {
        let file = (name, contents.len() as u64);
        if !self.has_file(&file) {
            self.write_file(file.0, contents).await?;
            self.written_bytes.update(|byte_count| byte_count + file.1);
        }
        Ok(())
    }

    pub(crate) async fn add_chunk(&self, contents: Bytes) -> Result<Chunk, BackupError> {
        let chunk = Chunk::from_contents(&contents);
        self.add_file(chunk.get_name(), contents).await.map(|()| chunk)
    }

    async fn delete_files(&self, is_deleted: impl Fn(&str) -> bool) -> Result<(), BackupError> {
        let names = Vec::from_iter(self.files.borrow().keys().filter(|name| is_deleted(name)).cloned());
        for name in names {
            self.store.delete_file(&name).await.map_err(BackupError::for_store("delete", &name))?;
            self.files.borrow_mut().remove(&name);
        }
        Ok(())
    }

    /// Deletes the backups before the newest `kept_count` that have ended, and then the files that no other one names.
    /// Returns the numbers of those backups. It deletes nothing if a kept manifest is damaged.
    pub async fn prune_backups(&self, kept_count: NonZeroUsize) -> Result<Vec<BackupId>, BackupError> {
        let mut deleted = self.list_manifests();
        let first_kept = deleted.iter().filter(|name| name.is_complete).rev().nth(kept_count.get() - 1).copied();
        let kept = deleted.split_off(deleted.partition_point(|&name| Some(name) < first_kept));
        let mut needed_names = BTreeSet::new();
        for name in kept {
            needed_names.extend(self.read_manifest(name).await?.iter_files().map(|(name, _)| name));
        }
        self.delete_files(|text| ManifestName::parse_text(text).is_some_and(|name| deleted.contains(&name))).await?;
        self.delete_files(|name| is_data_file(name) && !needed_names.contains(name)).await?;
        Ok(deleted.iter().map(|name| name.id).collect())
    }
}

/// Returns whether a backup may have written the chunk or the segment `name`. The directories may hold a user's files too.
fn is_data_file(name: &str) -> bool {
    match name.split_once('/') {
        Some((CHUNK_DIRECTORY, digits)) => hex::decode_to_slice(digits, &mut [0; 32]).is_ok(),
        Some((SEGMENT_DIRECTORY, id)) => listcast_holder::SegmentId::parse_text(id).is_some(),
        _ => false,
    }
}
