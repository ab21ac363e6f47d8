//! Takes one backup: all shards, then the controllers' state, and then the manifest.

use crate::format::{CHUNK_BYTES, Chunk, MANIFEST_DIRECTORY, ManifestName, ShardManifest, check_protocol_version};
use crate::source::{Reader, Retry, report_unavailable};
use crate::{BackupError, BackupId, BackupSummary, Manifest, Repository, Source, Store};
use bytes::Bytes;
use futures_util::lock::Mutex;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use listcast_controller::ControllerImage;
use listcast_directory::ShardId;
use listcast_peer::{ClusterDescription, ExportRequest, ExportResponse};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The shards that are copied at a time. Each may hold its records and a segment in memory.
pub(crate) const CONCURRENT_SHARD_COUNT: usize = 4;
/// An interrupted backup loses the rows that it has copied in this time.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const CONTROLLERS: &str = "the controllers' state";

/// How a backup is taken.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// The present Unix time.
    pub wall_time: Duration,
    /// The limit on what is read from the cluster.
    pub bytes_per_second: Option<u64>,
    /// The backup fails once one of its parts has been unavailable for this long.
    pub unavailable_timeout: Duration,
    /// A random number, which separates this command from others that write to the store.
    pub writer_id: u64,
}

/// How far a running backup is.
#[derive(Clone, Copy, Debug)]
pub struct BackupProgress<'a> {
    /// The number of the backup.
    pub id: BackupId,
    /// The shards that are copied.
    pub finished_shard_count: usize,
    /// The shards of the cluster. It grows with each split.
    pub shard_count: usize,
    /// The size of the new files.
    pub written_bytes: u64,
    /// A failure after which a shard is read again.
    pub retry_cause: Option<&'a BackupError>,
}

/// A running backup.
pub(crate) struct Job<'a, S, T> {
    pub reader: Reader<'a, S>,
    pub repository: &'a Repository<'a, T>,
    pub unavailable_timeout: Duration,
    /// Present from protocol version 6 on, whose sessions have a window and can resume.
    pub digest_seed: Option<u64>,
    id: BackupId,
    /// The manifest without its files.
    template: Manifest,
    /// What this backup or the previous one has of each shard.
    shards: RefCell<BTreeMap<ShardId, ShardManifest>>,
    finished_shards: RefCell<BTreeSet<ShardId>>,
    shard_count: Cell<usize>,
    /// When the incomplete manifest was last written. It is locked during a write.
    progress_time: Mutex<Duration>,
    report_progress: &'a dyn Fn(BackupProgress),
}

/// Adds a backup of the cluster of `source` to `repository`. It copies only what the previous backup lacks, whether that
/// has ended or not.
pub async fn create_backup<'a, S: Source, T: Store>(
    source: &'a S,
    repository: &'a Repository<'a, T>,
    options: BackupOptions,
    report_progress: &'a dyn Fn(BackupProgress),
) -> Result<BackupSummary, BackupError> {
    let (reader, unavailable_timeout) = (Reader::new(source, options.bytes_per_second), options.unavailable_timeout);
    let cluster =
        Retry::new(unavailable_timeout).repeat_attempts(source, async || reader.describe_cluster().await).await?;
    // A refusal must leave the store unchanged, and another command may write a manifest before the claim.
    load_previous_shards(repository, &cluster).await?;
    let id = repository.claim_id(source, options.writer_id).await?;
    let previous_shards = load_previous_shards(repository, &cluster).await?;
    let job = Job {
        reader,
        repository,
        unavailable_timeout,
        digest_seed: (cluster.protocol_version >= 6).then_some(options.writer_id),
        id,
        template: Manifest {
            cluster_id: cluster.cluster_id,
            start_time_ms: options.wall_time.as_millis() as u64,
            protocol_version: cluster.protocol_version,
            controllers: Vec::new(),
            shards: Vec::new(),
            restored_version: Some(cluster.restored_version),
        },
        shards: RefCell::new(previous_shards.into_iter().map(|shard| (shard.shard, shard)).collect()),
        finished_shards: RefCell::default(),
        shard_count: Cell::new(cluster.shards.len()),
        progress_time: Mutex::new(source.get_elapsed_time()),
        report_progress,
    };
    let result = job.write_incomplete_manifest().and_then(|()| job.copy_cluster(cluster)).await;
    if result.is_err() {
        drop(repository.refresh_directories(&[MANIFEST_DIRECTORY]).await);
        repository.check_not_superseded(id)?;
        // The first error is the cause. Without this write, the next backup only copies more.
        drop(job.write_incomplete_manifest().await);
    }
    // The store has changed, so a refused read is no refusal of the backup.
    result.map_err(|error| match error {
        BackupError::Refused(refusal) => report_unavailable("the cluster", refusal.message),
        error => error,
    })
}

/// Returns the shards of the newest manifest that is not damaged. Fails if the store has another history than `cluster`.
async fn load_previous_shards(
    repository: &Repository<'_, impl Store>,
    cluster: &ClusterDescription,
) -> Result<Vec<ShardManifest>, BackupError> {
    let mut newest_shards = None;
    for name in repository.list_manifests().into_iter().rev() {
        let Some(manifest) = repository.read_usable_manifest(name).await? else { continue };
        if manifest.cluster_id != cluster.cluster_id {
            return Err(BackupError::OtherCluster {
                stored: hex::encode(manifest.cluster_id),
                current: hex::encode(cluster.cluster_id),
            });
        }
        newest_shards.get_or_insert_with(|| manifest.shards.clone());
        match repository.read_restored_version(name, manifest).await? {
            Some(version) if version != cluster.restored_version => return Err(BackupError::OtherHistory(name.id)),
            Some(_) if name.is_complete => break,
            _ => {}
        }
    }
    Ok(newest_shards.unwrap_or_default())
}

fn iter_ancestors(shard: ShardId) -> impl Iterator<Item = ShardId> {
    std::iter::successors(Some(shard), |shard| shard.get_parent())
}

impl<S: Source> Reader<'_, S> {
    pub async fn describe_cluster(&self) -> Result<ClusterDescription, BackupError> {
        let select = |response| if let ExportResponse::Describe(cluster) = response { Some(cluster) } else { None };
        let cluster = self.read_export("the directory", ExportRequest::Describe, select).await?;
        check_protocol_version("the cluster".into(), cluster.protocol_version).map(|()| cluster)
    }

    async fn read_controllers(&self) -> Result<(Bytes, ControllerImage), BackupError> {
        let select = |response| if let ExportResponse::Controllers(chunk) = response { Some(chunk) } else { None };
        let (mut bytes, mut cursor) = (Vec::new(), None);
        loop {
            let chunk = self.read_export(CONTROLLERS, ExportRequest::Controllers(cursor), select).await?;
            bytes.extend_from_slice(&chunk.bytes);
            cursor = chunk.next_cursor;
            if cursor.is_none() {
                let image = ControllerImage::decode(&bytes).map_err(|error| report_unavailable(CONTROLLERS, error))?;
                return Ok((bytes.into(), image));
            }
        }
    }
}

impl<S: Source, T: Store> Job<'_, S, T> {
    /// Copies `leaves`, or the halves of those that split meanwhile, and then reads the controllers' state.
    async fn copy_shards(&self, mut leaves: Vec<ShardId>) -> Result<(Bytes, ControllerImage), BackupError> {
        let source = self.reader.source;
        let create_retry = || Retry::new(self.unavailable_timeout);
        loop {
            leaves.retain(|&leaf| iter_ancestors(leaf).all(|shard| !self.finished_shards.borrow().contains(&shard)));
            if leaves.is_empty() {
                break;
            }
            self.shard_count.set(self.finished_shards.borrow().len() + leaves.len());
            let copies = stream::iter(leaves).map(|shard| self.copy_shard(shard));
            copies.buffer_unordered(CONCURRENT_SHARD_COUNT).try_collect::<()>().await?;
            leaves =
                create_retry().repeat_attempts(source, async || self.reader.describe_cluster().await).await?.shards;
        }
        create_retry().repeat_attempts(source, async || self.reader.read_controllers().await).await
    }

    async fn copy_cluster(&self, first_description: ClusterDescription) -> Result<BackupSummary, BackupError> {
        let (mut leaves, mut move_count) = (first_description.shards, first_description.home_move_count);
        let (state, image) = loop {
            let (state, image) = self.copy_shards(leaves).await?;
            let directory = image.get_directory();
            if std::mem::replace(&mut move_count, directory.homes().move_count()) == move_count {
                break (state, image);
            }
            // A copy may have a group that was deleted before its name got another home, where nobody would find it.
            self.finished_shards.borrow_mut().clear();
            leaves = directory.iter_shards().map(|(shard, _)| shard).collect();
        };
        let directory = image.get_directory();
        check_protocol_version("the cluster".into(), directory.active_version())?;
        let mut shards =
            Vec::from_iter(self.finished_shards.borrow().iter().map(|shard| self.shards.borrow()[shard].clone()));
        shards.sort_by_key(|shard| *shard.shard.get_hash_range().start());
        let (protocol_version, controllers) = (directory.active_version(), self.add_state_chunks(state).await?);
        let manifest = Manifest { protocol_version, controllers, shards, ..self.template.clone() };
        let is_same_cluster = directory.cluster_id() == manifest.cluster_id
            && directory.restored_version() == first_description.restored_version
            && manifest.is_whole()
            && directory.iter_shards().all(|(leaf, _)| manifest.find_shard(leaf).is_some());
        if !is_same_cluster {
            return Err(BackupError::ClusterReplaced);
        }
        self.repository.commit_manifest(self.id, &manifest).await?;
        Ok(self.repository.summarize_backup(ManifestName { id: self.id, is_complete: true }, Some(&manifest)))
    }

    async fn add_state_chunks(&self, state: Bytes) -> Result<Vec<Chunk>, BackupError> {
        let pieces = stream::iter(state.chunks(CHUNK_BYTES.get()));
        pieces.then(|piece| self.repository.add_chunk(state.slice_ref(piece))).try_collect().await
    }

    /// Returns what the store has of `shard`, or of the shard from which it was split.
    pub fn find_stored_shard(&self, shard: ShardId) -> Option<ShardManifest> {
        iter_ancestors(shard).find_map(|next| self.shards.borrow().get(&next).cloned())
    }

    /// Records what the store has of a shard, so that a later attempt or backup continues from there.
    pub async fn record_shard(&self, shard: &ShardManifest) -> Result<(), BackupError> {
        self.shards.borrow_mut().insert(shard.shard, shard.clone());
        self.report_progress(None);
        let is_due = |time: &Duration| self.reader.source.get_elapsed_time() - *time >= PROGRESS_INTERVAL;
        if let Some(mut time) = self.progress_time.try_lock().filter(|time| is_due(time)) {
            self.write_incomplete_manifest().await?;
            *time = self.reader.source.get_elapsed_time();
        }
        Ok(())
    }

    /// Makes the last [recorded](Self::record_shard) state of `shard` part of the backup.
    pub fn finish_shard(&self, shard: ShardId) {
        self.finished_shards.borrow_mut().insert(shard);
        self.report_progress(None);
    }

    pub fn report_progress(&self, retry_cause: Option<&BackupError>) {
        (self.report_progress)(BackupProgress {
            id: self.id,
            finished_shard_count: self.finished_shards.borrow().len(),
            shard_count: self.shard_count.get(),
            written_bytes: self.repository.get_written_bytes(),
            retry_cause,
        });
    }

    /// Only the rows need a record, because the store's list shows which segments it has.
    async fn write_incomplete_manifest(&self) -> Result<(), BackupError> {
        let keep_rows = |shard: &ShardManifest| ShardManifest {
            header: Bytes::new(),
            records: Vec::new(),
            rows: shard.rows.clone(),
            missing_rows: shard.missing_rows.clone(),
            segments: Vec::new(),
            ..*shard
        };
        let manifest =
            Manifest { shards: self.shards.borrow().values().map(keep_rows).collect(), ..self.template.clone() };
        self.repository.write_manifest(ManifestName { id: self.id, is_complete: false }, &manifest).await
    }
}
