//! Copies one shard: a snapshot, the rows that the store lacks, and the segments that it lacks.
//!
//! A row never changes, and a dead one stays dead. So the rows that were copied for one snapshot serve every later one of
//! the same history, and the next backup, a failover, a split and an interruption all continue in the same way. So does
//! the deletion of a segment before it was copied: the next snapshot no longer lists it.
//!
//! The records change, so a later attempt names those that it has, and the primary sends the others.
//!
//! A shard that erases deleted messages replaces its segments all the time. So once those of the first snapshot are copied
//! or gone, the copy *catches up*: it reads faster than the shard can rewrite, until it has all segments of one snapshot.

use crate::create::{CONCURRENT_SHARD_COUNT, Job};
use crate::format::{CHUNK_BYTES, Chunk, DataFile, ShardManifest, get_segment_name, sum_chunk_bytes};
use crate::session::{Session, report_shard_failure, report_wrong_response};
use crate::source::{Reader, Retry, report_unavailable};
use crate::{BackupError, Source, Store};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use listcast_directory::ShardId;
use listcast_holder::SegmentId;
use listcast_peer::{ExportRequest, ExportResponse};
use listcast_shard::{ExportStep, ExportedSnapshot, KnownRecords, ShardExportRequest, ShardExportResponse, ShardImage};
use listcast_storage::{KeyRange, Region};
use listcast_wire::{PeerId, encode_into};
use std::collections::{BTreeSet, VecDeque};

/// The reads of one segment that run at a time.
const CONCURRENT_READ_COUNT: usize = 4;
/// The digests in one request.
const PAGE_DIGEST_COUNT: usize = 8192;
/// The failed attempts that renew the timeout because they have copied something. Past it, the shard probably changes
/// faster than it is copied.
const MAX_RENEWAL_COUNT: usize = 64;
/// The least rate at which a copy catches up. It is four times the rate at which a shard rewrites segments.
const CATCH_UP_BYTES_PER_SECOND: u64 = 32 << 20;
/// An earlier backup's rows are reused until they exceed twice the shard's size by a chunk, or until they have this many
/// chunks more than their size needs.
const MAX_SMALL_CHUNK_COUNT: usize = 64;

/// The state of the attempts to copy one shard.
struct ShardCopy<'a, S, T> {
    job: &'a Job<'a, S, T>,
    shard: ShardId,
    /// Whether the stored rows are those of an earlier attempt.
    has_started: bool,
    /// Whether the present attempt has copied something that the next one would otherwise have had to.
    has_progress: bool,
    /// The segments of the first snapshot that are still listed, and not copied yet.
    first_segments: Option<BTreeSet<SegmentId>>,
    catch_up_reader: &'a Reader<'a, S>,
    /// Those of the last snapshot, and of the attempts that have failed since.
    known_records: KnownRecords,
}

impl<S: Source, T: Store> Job<'_, S, T> {
    /// Adds `shard` to the backup, unless it is split first.
    pub async fn copy_shard(&self, shard: ShardId) -> Result<(), BackupError> {
        let raise_rate = |rate: u64| CATCH_UP_BYTES_PER_SECOND.max(rate / CONCURRENT_SHARD_COUNT as u64);
        let catch_up_reader = Reader::new(self.reader.source, self.reader.bytes_per_second.map(raise_rate));
        let mut copy = ShardCopy {
            job: self,
            shard,
            has_started: false,
            has_progress: false,
            first_segments: None,
            catch_up_reader: &catch_up_reader,
            known_records: KnownRecords::default(),
        };
        let (mut retry, mut renewal_count) = (Retry::new(self.unavailable_timeout), 0);
        while let Err(error) = copy.run_attempt().await {
            if std::mem::take(&mut copy.has_progress) && renewal_count < MAX_RENEWAL_COUNT {
                retry = Retry::new(self.unavailable_timeout);
                // The first segments only get fewer, so their copy ends without the limit.
                renewal_count += usize::from(copy.first_segments.as_ref().is_none_or(BTreeSet::is_empty));
            }
            self.report_progress(Some(&error).filter(|error| matches!(error, BackupError::Unavailable { .. })));
            retry.wait_after(self.reader.source, error).await?;
            if self.reader.describe_cluster().await.is_ok_and(|cluster| !cluster.shards.contains(&shard)) {
                return Ok(());
            }
        }
        self.finish_shard(shard);
        Ok(())
    }
}

fn is_mostly_dead(rows: &[Chunk], image: &ShardImage) -> bool {
    let (byte_count, chunk_bytes) = (sum_chunk_bytes(rows), CHUNK_BYTES.get() as u64);
    byte_count > 2 * image.estimate_stored_bytes() + chunk_bytes
        || rows.len() > MAX_SMALL_CHUNK_COUNT + (byte_count / chunk_bytes) as usize
}

impl<'a, S: Source, T: Store> ShardCopy<'a, S, T> {
    async fn run_attempt(&mut self) -> Result<(), BackupError> {
        // The primary's session would expire during these reads.
        let stored_rows = self.job.find_stored_shard(self.shard).map(|stored| stored.rows).unwrap_or_default();
        self.job.repository.verify_files(stored_rows.into_iter().map(DataFile::Chunk)).await;
        let (snapshot, mut session) = self.read_snapshot().await?;
        let records = self.known_records.records.iter().map(|(key, value)| (&key[..], &value[..]));
        let image =
            ShardImage::decode(self.shard, &snapshot.header, records).map_err(|error| self.report_failure(error))?;
        let mut manifest = self.plan_rows(&snapshot, &image);
        self.copy_rows(&mut manifest, &image, &mut session).await?;
        session.close().await;
        let segments = image.list_segments();
        drop(image);
        manifest.segments = segments.iter().map(|(segment, _)| *segment).collect();
        self.copy_segments(segments).await?;
        manifest.records = self.add_records().await?;
        self.job.record_shard(&manifest).await
    }

    fn get_reader(&self) -> &'a Reader<'a, S> {
        let is_catching_up = self.first_segments.as_ref().is_some_and(BTreeSet::is_empty);
        if is_catching_up { self.catch_up_reader } else { &self.job.reader }
    }

    fn report_failure(&self, cause: impl std::fmt::Display) -> BackupError {
        report_shard_failure(self.shard, cause)
    }

    async fn read_snapshot(&mut self) -> Result<(ExportedSnapshot, Session<'a, S>), BackupError> {
        let (mut encoded, known_count) = (Vec::new(), self.known_records.records.len());
        let session = self.read_encoded_snapshot(&mut encoded).await;
        let snapshot = self.known_records.apply_snapshot(&encoded);
        self.has_progress |= session.is_err() && self.known_records.records.len() > known_count;
        let session = session?;
        Ok((snapshot.ok_or_else(|| self.report_failure("its snapshot is malformed"))?, session))
    }

    async fn read_encoded_snapshot(&self, encoded: &mut Vec<u8>) -> Result<Session<'a, S>, BackupError> {
        let seed = self.job.digest_seed.filter(|_| !self.known_records.records.is_empty());
        let digests = seed.map(|seed| self.known_records.list_digests(seed)).unwrap_or_default();
        let mut steps = (digests.chunks(PAGE_DIGEST_COUNT).map(|page| ExportStep::AddDigests(page.to_vec())))
            .chain(std::iter::repeat(ExportStep::ReadSnapshot));
        let request = seed.map_or(ShardExportRequest::Open, |seed| ShardExportRequest::Resume { seed });
        let (mut session, first_response) =
            Session::open(self.get_reader(), self.shard, request, self.job.digest_seed.is_some()).await?;
        let mut next_response = Some(first_response);
        while let Some(response) = next_response {
            let ShardExportResponse::Snapshot { bytes, is_last, .. } = response else {
                return Err(report_wrong_response(self.shard));
            };
            encoded.extend_from_slice(&bytes);
            let step_count = if is_last { 0 } else { session.count_free_slots() };
            steps.by_ref().take(step_count).for_each(|step| session.request_step(step));
            next_response = session.receive_response().await?;
        }
        Ok(session)
    }

    /// Returns the manifest of `snapshot` with the rows that the store has, and without records and segments.
    fn plan_rows(&mut self, snapshot: &ExportedSnapshot, image: &ShardImage) -> ShardManifest {
        let (position, has_started) = (snapshot.get_position(), std::mem::replace(&mut self.has_started, true));
        let stored = self.job.find_stored_shard(self.shard).filter(|stored| {
            snapshot.descends_from(stored.position)
                && stored.rows.iter().all(|chunk| self.job.repository.is_verified(&chunk.get_name()))
                && (has_started || !stored.missing_rows.is_empty() || !is_mostly_dead(&stored.rows, image))
        });
        let (rows, mut missing_rows, first_index) = stored
            .map_or_else(Default::default, |stored| (stored.rows, stored.missing_rows, stored.position.index + 1));
        let all_rows = Region { keys: KeyRange::from_hashes(self.shard.get_hash_range()), indexes: 0..=position.index };
        missing_rows.insert(0, Region { indexes: first_index..=position.index, ..all_rows.clone() });
        ShardManifest {
            shard: self.shard,
            position,
            header: snapshot.header.clone(),
            records: Vec::new(),
            rows,
            missing_rows: missing_rows.iter().filter_map(|region| region.intersect(&all_rows)).collect(),
            segments: Vec::new(),
        }
    }

    /// Copies the missing rows that `image` needs.
    async fn copy_rows(
        &mut self,
        manifest: &mut ShardManifest,
        image: &ShardImage,
        session: &mut Session<'a, S>,
    ) -> Result<(), BackupError> {
        let (mut regions, mut requested_regions) = (manifest.missing_rows.clone(), VecDeque::new());
        let (mut chunk, mut is_large) = (Vec::new(), false);
        while !regions.is_empty() || !requested_regions.is_empty() {
            while session.count_free_slots() > 0
                && let Some(mut region) = regions.pop()
            {
                let (first_index, last_index) = region.indexes.clone().into_inner();
                if std::mem::take(&mut is_large)
                    && regions.len() + 1 < session.count_free_slots()
                    && first_index < last_index
                {
                    region.indexes = first_index..=first_index.midpoint(last_index);
                    regions.push(Region { indexes: region.indexes.end() + 1..=last_index, ..region.clone() });
                }
                session.request_step(ExportStep::ReadRows(region.clone()));
                requested_regions.push_back(region);
            }
            let result = session.receive_response().await.and_then(|response| match response {
                Some(ShardExportResponse::Rows { covered, rows, .. })
                    if let Some(region) = requested_regions.pop_front_if(|region| region.overlaps(&covered)) =>
                {
                    rows.iter().filter(|row| image.needs_row(row)).for_each(|row| encode_into(row, &mut chunk));
                    // Only the rest of a region that exceeds a response is worth dividing.
                    is_large = !covered.covers(&region);
                    regions.extend(region.subtract(&covered).into_iter().rev());
                    Ok(())
                }
                _ => Err(report_wrong_response(self.shard)),
            });
            let is_finished = regions.is_empty() && requested_regions.is_empty();
            if result.is_err() || is_finished || chunk.len() >= CHUNK_BYTES.get() {
                let missing_rows = Vec::from_iter(regions.iter().chain(&requested_regions).cloned());
                self.has_progress |= result.is_err() && manifest.missing_rows != missing_rows;
                self.has_progress |= chunk.len() >= CHUNK_BYTES.get() && !is_finished;
                self.flush_chunk(&mut chunk, &mut manifest.rows).await?;
                manifest.missing_rows = missing_rows;
                self.job.record_shard(manifest).await?;
            }
            result?;
        }
        Ok(())
    }

    async fn flush_chunk(&self, contents: &mut Vec<u8>, chunks: &mut Vec<Chunk>) -> Result<(), BackupError> {
        if !contents.is_empty() {
            chunks.push(self.job.repository.add_chunk(std::mem::take(contents).into()).await?);
        }
        Ok(())
    }

    async fn add_records(&self) -> Result<Vec<Chunk>, BackupError> {
        let (mut chunks, mut chunk) = (Vec::new(), Vec::new());
        for (key, value) in self.known_records.records.iter().map(|(key, value)| (key.clone(), value.clone())) {
            encode_into(&listcast_storage::Row { key, index: 0, value }, &mut chunk);
            if chunk.len() >= CHUNK_BYTES.get() {
                self.flush_chunk(&mut chunk, &mut chunks).await?;
            }
        }
        self.flush_chunk(&mut chunk, &mut chunks).await.map(|()| chunks)
    }

    /// Copies the first snapshot's segments before the later ones. Of each, the newest go first, because the oldest are
    /// the first to be deleted.
    async fn copy_segments(&mut self, mut segments: Vec<(SegmentId, Vec<PeerId>)>) -> Result<(), BackupError> {
        self.job.repository.verify_files(segments.iter().map(|(segment, _)| DataFile::Segment(*segment))).await;
        segments.retain(|(segment, _)| !self.job.repository.is_verified(&get_segment_name(*segment)));
        let missing_segments = BTreeSet::from_iter(segments.iter().map(|(segment, _)| *segment));
        let first_segments = self.first_segments.get_or_insert_with(|| missing_segments.clone());
        first_segments.retain(|segment| missing_segments.contains(segment));
        segments.sort_by_key(|(segment, _)| first_segments.contains(segment));
        for (segment, holders) in segments.into_iter().rev() {
            let name = get_segment_name(segment);
            // The other half of a split shard may have copied it meanwhile.
            if !self.job.repository.is_verified(&name) {
                self.job.repository.write_data_file(name, self.read_segment(segment, holders).await?).await?;
                self.has_progress = true;
                self.job.report_progress(None);
            }
            self.first_segments.iter_mut().for_each(|first_segments| _ = first_segments.remove(&segment));
        }
        Ok(())
    }

    async fn read_segment(&self, segment: SegmentId, holders: Vec<PeerId>) -> Result<Bytes, BackupError> {
        let subject = format!("segment {segment} of shard {}", self.shard);
        let select = |response| if let ExportResponse::Segment(blocks) = response { Some(blocks) } else { None };
        let read_blocks = |first_block: u32| {
            let blocks = first_block..first_block + ExportRequest::MAX_BLOCK_COUNT;
            self.get_reader().read_export(
                &subject,
                ExportRequest::Segment { segment, holders: holders.clone(), blocks },
                select,
            )
        };
        let reads =
            stream::iter(segment.get_blocks().step_by(ExportRequest::MAX_BLOCK_COUNT as usize)).map(read_blocks);
        let pieces: Vec<Bytes> = reads.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        let file = segment.verify_file(&pieces.concat());
        file.map(Bytes::from).ok_or_else(|| report_unavailable(subject, "the node has sent damaged blocks"))
    }
}
