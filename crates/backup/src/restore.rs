//! Verifies a backup, and writes it to the data directories of a successor cluster.
//!
//! Each *part* is one data directory with some of the shards and their segments, and the first also has the controllers'
//! state. Once its node runs, the cluster spreads the data as it does after the loss of all other copies.

use crate::format::{Chunk, DataFile, ManifestName, ShardManifest, WRONG_CHECKSUM, decode_rows, get_segment_name};
use crate::repository::CONCURRENT_READ_COUNT;
use crate::{BackupError, BackupId, BackupSummary, Manifest, Repository, Store, SuccessorOptions};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use listcast_controller::ControllerImage;
use listcast_directory::{LogPosition, ShardId, create_epoch_after};
use listcast_holder::{CopyId, SegmentId};
use listcast_shard::ShardImage;
use listcast_storage::{ImportTarget, Row, Storage, StorageError};
use listcast_wire::PeerId;
use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::str::FromStr;

/// One of the data directories among which a restore divides a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    number: u16,
    count: u16,
}

impl Part {
    /// The only part of a restore that has one.
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    /// Returns part `number` of `count`, if `number` is 1 to `count`.
    pub fn new(number: u16, count: u16) -> Option<Self> {
        (1..=count).contains(&number).then_some(Self { number, count })
    }

    /// Returns whether this part has the controllers' state.
    pub fn is_first(self) -> bool {
        self.number == 1
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_numbers = |(number, count): (&str, &str)| Self::new(number.parse().ok()?, count.parse().ok()?);
        text.split_once('/')
            .and_then(parse_numbers)
            .ok_or("expected NUMBER/COUNT, where NUMBER is 1 to COUNT, such as 2/5")
    }
}

/// The empty stores of a new data directory.
pub trait RestoreTarget {
    /// Returns the storage of the shards.
    fn get_shard_storage(&mut self) -> &mut dyn ImportTarget;

    /// Returns the storage of the controller. The caller waits for the checkpoint that the restore starts in it.
    fn get_controller_storage(&mut self) -> &mut dyn Storage;

    /// Durably stores a copy of a sealed segment, or replaces it.
    fn write_segment(&mut self, copy: CopyId, file: Vec<u8>) -> Result<(), StorageError>;
}

/// What a restore writes, and for whom.
#[derive(Clone, Copy, Debug)]
pub struct RestoreOptions {
    /// The part of the backup.
    pub part: Part,
    /// The identity of the data directory.
    pub peer_id: PeerId,
    /// The new cluster.
    pub successor: SuccessorOptions,
}

/// How far a restore or a verification is.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreProgress {
    /// The shards that it reads.
    pub shard_count: usize,
    /// The size of their files that it has read.
    pub read_bytes: u64,
    /// The size of all their files.
    pub byte_count: u64,
}

/// A complete backup that has all its files.
pub struct Backup<'a, S> {
    repository: &'a Repository<'a, S>,
    name: ManifestName,
    manifest: Manifest,
}

impl<S: Store> Repository<'_, S> {
    /// Returns the backup `id`, or else the newest that has ended. It fails if that lacks a file.
    pub async fn open_backup(&self, id: Option<BackupId>) -> Result<Backup<'_, S>, BackupError> {
        let backup = self.find_backup(id).await?;
        self.check_files(backup.name.id, &backup.manifest).map(|()| backup)
    }

    /// Reads and decodes all that a restore of the backup `id` would, or else of the newest that has ended, and writes
    /// nothing. The error names every file that is missing or damaged.
    pub async fn verify_backup(
        &self,
        id: Option<BackupId>,
        report_progress: &dyn Fn(RestoreProgress),
    ) -> Result<BackupSummary, BackupError> {
        let backup = self.find_backup(id).await?;
        let meter = Meter::new(&backup.select_shards(Part::WHOLE), report_progress);
        let mut problems = BTreeMap::new();
        for shard in &backup.manifest.shards {
            problems.extend(self.verify_files(shard.segments.iter().copied().map(DataFile::Segment)).await);
            meter.add_bytes(shard.segments.iter().map(SegmentId::get_file_bytes).sum());
        }
        let result = backup.decode_chunks(&meter).await;
        if result.is_err() {
            problems.extend(self.verify_files(backup.manifest.iter_data_files()).await);
        }
        BackupError::check_problems(backup.name.id, problems).and(result).map(|()| backup.summarize())
    }

    /// Returns the restored version of the cluster of a backup, unless release 0.5.0 has not ended it or it is damaged.
    pub(crate) async fn read_restored_version(
        &self,
        name: ManifestName,
        manifest: Manifest,
    ) -> Result<Option<u64>, BackupError> {
        if manifest.restored_version.is_some() || !name.is_complete {
            return Ok(manifest.restored_version);
        }
        match (Backup { repository: self, name, manifest }).read_controllers().await {
            Err(BackupError::Damaged { .. }) => Ok(None),
            Err(error) if error.is_not_found() => Ok(None),
            result => result.map(|image| Some(image.get_directory().restored_version())),
        }
    }

    async fn find_backup(&self, id: Option<BackupId>) -> Result<Backup<'_, S>, BackupError> {
        let names = self.list_manifests().into_iter().filter(|name| id.is_none_or(|id| id == name.id));
        let name = names.max_by_key(|name| (name.is_complete, name.id));
        let name = name.ok_or(id.map_or(BackupError::NoBackup, BackupError::UnknownBackup))?;
        if !name.is_complete {
            return Err(BackupError::Incomplete(name.id));
        }
        Ok(Backup { repository: self, name, manifest: self.read_manifest(name).await? })
    }
}

fn convert_target_error(StorageError(cause): StorageError) -> BackupError {
    BackupError::Target(cause)
}

fn count_shard_bytes(shard: &ShardManifest) -> u64 {
    shard.iter_files().map(|(_, byte_count)| byte_count).sum()
}

/// Counts the bytes that have been read.
struct Meter<'a> {
    progress: Cell<RestoreProgress>,
    report_progress: &'a dyn Fn(RestoreProgress),
}

impl<'a> Meter<'a> {
    fn new(shards: &[&ShardManifest], report_progress: &'a dyn Fn(RestoreProgress)) -> Self {
        let byte_count = shards.iter().map(|shard| count_shard_bytes(shard)).sum();
        Self {
            progress: Cell::new(RestoreProgress { shard_count: shards.len(), read_bytes: 0, byte_count }),
            report_progress,
        }
    }

    fn add_file(&self, contents: &[u8]) {
        self.add_bytes(contents.len() as u64);
    }

    fn add_bytes(&self, byte_count: u64) {
        self.progress.update(|progress| RestoreProgress { read_bytes: progress.read_bytes + byte_count, ..progress });
        (self.report_progress)(self.progress.get());
    }
}

impl<S: Store> Backup<'_, S> {
    /// Describes the backup.
    pub fn summarize(&self) -> BackupSummary {
        self.repository.summarize_backup(self.name, Some(&self.manifest))
    }

    /// Returns the ID of the cluster, which its successors keep.
    pub fn get_cluster_id(&self) -> [u8; 16] {
        self.manifest.cluster_id
    }

    /// Returns the final ID of the cluster, or zeros if it had none.
    pub async fn read_final_id(&self) -> Result<listcast_directory::FinalId, BackupError> {
        Ok(self.read_controllers().await?.get_directory().final_id().unwrap_or_default())
    }

    /// Returns a text that all parts of a restore of this backup share, and that differs if they would not fit together.
    pub fn get_restore_tag(&self, part: Part) -> String {
        format!("-backup-{}-{:08x}-parts-{}", self.name.id, self.manifest.compute_fingerprint(&[]), part.count)
    }

    async fn decode_chunks(&self, meter: &Meter<'_>) -> Result<(), BackupError> {
        self.read_controllers().await?;
        for shard in &self.manifest.shards {
            self.read_image(shard, meter).await?;
            self.stream_rows(&shard.rows, meter).try_for_each(async |_| Ok(())).await?;
        }
        Ok(())
    }

    /// Writes one part to `target`. After an error, `target` must be discarded.
    pub async fn restore(
        &self,
        target: &mut impl RestoreTarget,
        RestoreOptions { part, peer_id, successor }: RestoreOptions,
        report_progress: &dyn Fn(RestoreProgress),
    ) -> Result<RestoreProgress, BackupError> {
        let controllers = self.read_controllers().await?;
        // No other log has this era, so the controllers can tell the parts of this restore from any other disk.
        let era = self.manifest.compute_fingerprint(&successor.final_id);
        let get_position = |shard: &ShardManifest| LogPosition {
            epoch: create_epoch_after(shard.position.epoch, era),
            ..shard.position
        };
        let shards = self.select_shards(part);
        let meter = Meter::new(&shards, report_progress);
        for shard in shards {
            let image = self.read_image(shard, &meter).await?;
            self.restore_rows_and_segments(shard, &image, target, &meter).await?;
            let storage = target.get_shard_storage();
            image.stage_replica(storage.get_storage().map_err(convert_target_error)?, get_position(shard), peer_id);
            storage.run_checkpoint().map_err(convert_target_error)?;
        }
        if part.is_first() {
            let find_position = |(leaf, _)| Some((leaf, get_position(self.manifest.find_shard(leaf)?)));
            let positions: BTreeMap<ShardId, _> =
                controllers.get_directory().iter_shards().filter_map(find_position).collect();
            (controllers.create_successor(target.get_controller_storage(), peer_id, &positions, successor))
                .map_err(|error| self.report_malformed("the controllers' state", error))?;
        }
        Ok(meter.progress.get())
    }

    async fn restore_rows_and_segments(
        &self,
        shard: &ShardManifest,
        image: &ShardImage,
        target: &mut impl RestoreTarget,
        meter: &Meter<'_>,
    ) -> Result<(), BackupError> {
        let mut chunks = std::pin::pin!(self.stream_rows(&shard.rows, meter));
        while let Some(rows) = chunks.try_next().await? {
            let storage = target.get_shard_storage().get_storage().map_err(convert_target_error)?;
            for row in rows.iter().filter(|row| row.index <= shard.position.index && image.needs_row(row)) {
                storage.put_row(&row.key, row.index, &row.value);
            }
        }
        let mut segments = std::pin::pin!(self.stream_segments(shard, meter));
        while let Some((segment, file)) = segments.try_next().await? {
            target.write_segment(ShardImage::get_restored_copy(segment), file).map_err(convert_target_error)?;
        }
        Ok(())
    }

    /// Gives each shard, the largest first, to the part that has the fewest bytes, and returns those of `part`.
    fn select_shards(&self, part: Part) -> Vec<&ShardManifest> {
        let mut shards = Vec::from_iter(&self.manifest.shards);
        shards.sort_by_cached_key(|shard| Reverse(count_shard_bytes(shard)));
        let mut parts = BinaryHeap::from_iter((1..=part.count).map(|number| Reverse((0, number))));
        shards.retain(|shard| {
            let Reverse((byte_count, number)) = &mut *parts.peek_mut().expect("a restore has a part");
            *byte_count += count_shard_bytes(shard) + 1;
            *number == part.number
        });
        shards
    }

    fn report_malformed(&self, subject: &str, cause: impl std::fmt::Display) -> BackupError {
        BackupError::from_damage(self.name.id, &self.name.format_text(), format!("is invalid in {subject}: {cause}"))
    }

    async fn read_chunk(&self, chunk: Chunk) -> Result<Bytes, BackupError> {
        let contents = self.repository.read_file(&chunk.get_name()).await?;
        let is_intact = contents.len() == chunk.byte_count as usize && Chunk::from_contents(&contents) == chunk;
        is_intact.then_some(contents).ok_or_else(|| self.report_wrong_checksum(&chunk.get_name()))
    }

    fn report_wrong_checksum(&self, name: &str) -> BackupError {
        BackupError::from_damage(self.name.id, name, WRONG_CHECKSUM)
    }

    async fn read_controllers(&self) -> Result<ControllerImage, BackupError> {
        let chunks = stream::iter(&self.manifest.controllers).then(|&chunk| self.read_chunk(chunk));
        let image = ControllerImage::decode(&chunks.try_collect::<Vec<_>>().await?.concat());
        let image = image.map_err(|error| self.report_malformed("the controllers' state", error))?;
        let uncovered = image.get_directory().iter_shards().find(|(leaf, _)| self.manifest.find_shard(*leaf).is_none());
        match uncovered {
            Some((leaf, _)) => Err(self.report_malformed("its shards", format!("shard {leaf} is missing"))),
            None => Ok(image),
        }
    }

    async fn read_image(&self, shard: &ShardManifest, meter: &Meter<'_>) -> Result<ShardImage, BackupError> {
        let (subject, records) =
            (format!("shard {}", shard.shard), self.stream_rows(&shard.records, meter).try_concat().await?);
        let records = records.iter().map(|record| (&record.key[..], &record.value[..]));
        let image = ShardImage::decode(shard.shard, &shard.header, records)
            .map_err(|error| self.report_malformed(&subject, error))?;
        let has_segments = image.list_segments().iter().map(|(segment, _)| segment).eq(&shard.segments);
        has_segments.then_some(image).ok_or_else(|| self.report_malformed(&subject, "its records name other segments"))
    }

    fn stream_rows(&self, chunks: &[Chunk], meter: &Meter<'_>) -> impl Stream<Item = Result<Vec<Row>, BackupError>> {
        let read_rows = move |&chunk: &Chunk| async move {
            let contents = self.read_chunk(chunk).await?;
            meter.add_file(&contents);
            decode_rows(&contents)
                .ok_or_else(|| BackupError::from_damage(self.name.id, &chunk.get_name(), "is malformed"))
        };
        stream::iter(chunks).map(read_rows).buffered(CONCURRENT_READ_COUNT)
    }

    fn stream_segments(
        &self,
        shard: &ShardManifest,
        meter: &Meter<'_>,
    ) -> impl Stream<Item = Result<(SegmentId, Vec<u8>), BackupError>> {
        let read_segment = move |&segment: &SegmentId| async move {
            let name = get_segment_name(segment);
            let contents = self.repository.read_file(&name).await?;
            meter.add_file(&contents);
            Ok((segment, segment.verify_file(&contents).ok_or_else(|| self.report_wrong_checksum(&name))?))
        };
        stream::iter(&shard.segments).map(read_segment).buffered(CONCURRENT_READ_COUNT)
    }
}
