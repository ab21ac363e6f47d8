//! The backups in one store, which share their chunks and segments.

use crate::format::{
    CHUNK_DIRECTORY, Chunk, DataFile, MANIFEST_DIRECTORY, ManifestName, SEGMENT_DIRECTORY, parse_backup_id,
};
use crate::{BackupError, BackupId, Manifest, Store};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

/// The files that are read at a time.
pub(crate) const CONCURRENT_READ_COUNT: usize = 4;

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
    /// The data files that were written through this value, or read and found intact.
    verified_names: RefCell<BTreeSet<String>>,
    written_bytes: Cell<u64>,
}

impl<'a, S: Store> Repository<'a, S> {
    /// Lists the files of `store`.
    pub async fn open(store: &'a S) -> Result<Self, BackupError> {
        let repository =
            Self { store, files: RefCell::default(), verified_names: RefCell::default(), written_bytes: Cell::new(0) };
        repository.refresh_files().await.map(|()| repository)
    }

    pub(crate) async fn refresh_files(&self) -> Result<(), BackupError> {
        // The manifests come first, so that all files of each are in the later lists.
        self.refresh_directories(&[MANIFEST_DIRECTORY, CHUNK_DIRECTORY, SEGMENT_DIRECTORY]).await
    }

    pub(crate) async fn refresh_directories(&self, directories: &[&str]) -> Result<(), BackupError> {
        for directory in directories {
            let (listed, mut files) = (self.list_directory(directory).await?, self.files.borrow_mut());
            files.retain(|name, _| !name.starts_with(directory));
            files.extend(listed);
        }
        Ok(())
    }

    pub(crate) async fn list_directory(&self, directory: &str) -> Result<Vec<(String, u64)>, BackupError> {
        self.store.list_files(directory).await.map_err(BackupError::for_store("list", directory))
    }

    /// Returns the names of the known files that `is_selected` accepts.
    pub(crate) fn list_names(&self, is_selected: impl Fn(&str) -> bool) -> Vec<String> {
        self.files.borrow().keys().filter(|name| is_selected(name)).cloned().collect()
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

    /// Returns `None` if the manifest is damaged, or if another command has deleted it since it was listed.
    pub(crate) async fn read_usable_manifest(&self, name: ManifestName) -> Result<Option<Manifest>, BackupError> {
        match self.read_manifest(name).await {
            Err(BackupError::Damaged { .. }) => Ok(None),
            Err(error) if error.is_not_found() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Writes `manifest`, and deletes the claims and the incomplete manifests that it replaces.
    pub(crate) async fn write_manifest(&self, name: ManifestName, manifest: &Manifest) -> Result<(), BackupError> {
        self.write_file(name.format_text(), manifest.encode_file()).await?;
        let is_replaced = |text: &str| match ManifestName::parse_text(text) {
            Some(other) => !other.is_complete && other < name,
            // A temporary file may be that of an earlier backup that still runs, unless that is superseded.
            None => parse_backup_id(text).is_some_and(|id| id <= name.id && (name.is_complete || !text.contains('#'))),
        };
        for name in self.list_names(is_replaced) {
            self.delete_file(&name).await?;
        }
        Ok(())
    }

    /// Describes what is wrong with `file`, if it is absent or has another size.
    fn find_listed_damage(&self, (name, expected_bytes): &(String, u64)) -> Option<String> {
        match self.files.borrow().get(name) {
            Some(byte_count) if byte_count == expected_bytes => None,
            Some(byte_count) => Some(format!("has {byte_count} bytes, expected {expected_bytes}")),
            None => Some("is missing".into()),
        }
    }

    /// Fails unless each file of the backup `id` exists, with its size.
    pub(crate) fn check_files(&self, id: BackupId, manifest: &Manifest) -> Result<(), BackupError> {
        let find_problem = |file| self.find_listed_damage(&file).map(|problem| (file.0, problem));
        BackupError::check_problems(id, manifest.iter_files().filter_map(find_problem).collect())
    }

    pub(crate) fn is_verified(&self, name: &str) -> bool {
        self.verified_names.borrow().contains(name)
    }

    /// Reads those of `files` that are not verified yet, and returns the problem of each that is not intact, by its name.
    pub(crate) async fn verify_files(&self, files: impl Iterator<Item = DataFile>) -> BTreeMap<String, String> {
        let verifications = stream::iter(files).map(|file| self.verify_file(file));
        verifications.buffer_unordered(CONCURRENT_READ_COUNT).filter_map(async |problem| problem).collect().await
    }

    async fn verify_file(&self, file: DataFile) -> Option<(String, String)> {
        let listed = file.get_name_and_size();
        if self.is_verified(&listed.0) {
            return None;
        }
        let problem = match self.find_listed_damage(&listed) {
            None => match self.store.read_file(&listed.0).await {
                Ok(contents) => file.find_damage(&contents).map(String::from),
                Err(error) => Some(format!("cannot be read: {error}")),
            },
            problem => problem,
        };
        self.verified_names.borrow_mut().extend(problem.is_none().then(|| listed.0.clone()));
        problem.map(|problem| (listed.0, problem))
    }

    pub(crate) async fn read_file(&self, name: &str) -> Result<Bytes, BackupError> {
        self.store.read_file(name).await.map_err(BackupError::for_store("read", name))
    }

    pub(crate) async fn write_file(&self, name: String, contents: Bytes) -> Result<(), BackupError> {
        let byte_count = contents.len() as u64;
        self.store.write_file(&name, contents).await.map_err(BackupError::for_store("write", &name))?;
        self.files.borrow_mut().insert(name, byte_count);
        Ok(())
    }

    /// Writes a chunk or a segment, or replaces a damaged one.
    pub(crate) async fn write_data_file(&self, name: String, contents: Bytes) -> Result<(), BackupError> {
        let added_bytes = contents.len() as u64;
        self.write_file(name.clone(), contents).await?;
        self.written_bytes.update(|byte_count| byte_count + added_bytes);
        self.verified_names.borrow_mut().insert(name);
        Ok(())
    }

    /// Writes a chunk, unless the store has it intact.
    pub(crate) async fn add_chunk(&self, contents: Bytes) -> Result<Chunk, BackupError> {
        let chunk = Chunk::from_contents(&contents);
        if let Some((name, _)) = self.verify_file(DataFile::Chunk(chunk)).await {
            self.write_data_file(name, contents).await?;
        }
        Ok(chunk)
    }

    pub(crate) async fn delete_file(&self, name: &str) -> Result<(), BackupError> {
        self.store.delete_file(name).await.map_err(BackupError::for_store("delete", name))?;
        self.files.borrow_mut().remove(name);
        Ok(())
    }
}
