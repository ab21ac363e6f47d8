//! The engine: keeps the state and the rows in segments. It has no thread and no clock.
//!
//! Its driver passes it commands, and runs the checkpoint and the compaction in steps, so that reads wait for one step
//! at most. A step that fails changes nothing that a repetition would not write again.

mod batch;
mod checkpoint;
mod compaction;
mod erasure;
mod losses;
mod manifest;
mod policy;
mod read;
mod scrub;

pub use batch::Batch;
pub(crate) use losses::LossId;
#[cfg(feature = "file")]
pub(crate) use manifest::{FORMAT_VERSION, MANIFEST_NAMES, READABLE_VERSIONS};
pub(crate) use manifest::{Header, ManifestError};

use crate::directory::Directory;
use crate::segment::{BlockCache, FILE_PREFIX, SegmentId, SegmentWriter, get_file_name};
use crate::{Liveness, MaintenanceRequest, Read, Region, Row, Space};
use bytes::Bytes;
use checkpoint::Checkpoint;
use compaction::Compaction;
use losses::LossCounters;
use manifest::{Manifest, ManifestFiles, TableSegment};
use scrub::ScrubPass;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

const BLOCK_BYTES: usize = 32 << 10;
/// The size of the rows that one step writes and syncs. The log's syncs would wait behind a larger write.
const STEP_BYTES: usize = 1 << 20;

/// The records of the state are rows with index 0, of which the newest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    State,
    Rows,
}

#[derive(Clone)]
pub enum Command {
    /// Only wakes the driver.
    Wake,
    Put(Batch),
    /// Puts those of the sorted rows of the region that the storage lacks.
    Merge(Region, Vec<Row>),
    Discard(Table, Region),
    /// See [`crate::Storage::erase_rows`].
    Erase(crate::ErasedRows),
    SetErasurePending(bool),
    Read(Read, usize),
    StartCheckpoint {
        holes: Vec<Region>,
        /// The lost blocks whose rows the checkpoint has, or has in `holes`.
        replaced_ids: Vec<LossId>,
        space: Space,
    },
    /// Lets the checkpoint run: the log is durable up to this frame, with which the log after the checkpoint starts.
    SetFirstFrame(u64),
    StartCompaction(Space),
    SubmitLiveness(Vec<Liveness>),
    FinishCompaction {
        is_confirmed: bool,
    },
}

#[derive(Clone)]
pub enum Event {
    /// Answers the oldest read with its rows, and the region that they cover.
    Rows(Vec<Row>, Region),
    /// A block with rows of these regions cannot be read. It precedes the answer to the read that found it.
    Loss(LossId, Vec<Region>),
    /// The storage has the block's rows again.
    LossEnded(LossId),
    /// The device has returned invalid bytes for the block for a long time.
    LossPersists(LossId),
    /// The device has begun or ceased to fail reads of intact blocks.
    ReadsFailing(bool),
    Maintenance(MaintenanceRequest),
}

/// Counts from the open.
#[derive(Clone, Copy, Debug, Default)]
pub struct EngineStatistics {
    /// Completed checkpoints.
    pub checkpoint_count: u64,
    /// The present size of the segments.
    pub segment_bytes: u64,
    /// The part of `segment_bytes` that is state.
    pub state_bytes: u64,
    /// The part of `state_bytes` that a checkpoint has replaced, and that the next compaction frees if space is scarce.
    pub replaced_state_bytes: u64,
    /// The size of the segments that compactions wrote.
    pub compacted_bytes: u64,
    /// The size of the blocks that the scrub verified.
    pub scrubbed_bytes: u64,
    /// Segments in which parity corrected a block or the index.
    pub corrected_segment_count: u64,
    /// Blocks and indexes that could not be corrected.
    pub lost_block_count: u64,
}

/// Orders rows by key, and then by descending index.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct SortKey {
    /// The first bytes of `key`, which decide most comparisons without a cache miss.
    prefix: u64,
    key: Bytes,
    index: Reverse<u64>,
}

impl SortKey {
    fn new(key: Bytes, index: u64) -> Self {
        Self {
            prefix: u64::from_be_bytes(std::array::from_fn(|offset| key.get(offset).copied().unwrap_or(0))),
            key,
            index: Reverse(index),
        }
    }
}

/// Changes in memory. `masks` discard rows of older layers and of the segments.
#[derive(Clone, Default)]
struct Layer {
    masks: Vec<Region>,
    rows: BTreeMap<SortKey, Bytes>,
}

#[derive(Clone, Default)]
pub(crate) struct Engine<D> {
    pub directory: D,
    pub commands: VecDeque<Command>,
    pub events: VecDeque<Event>,
    pub statistics: EngineStatistics,
    /// Divides the sizes of blocks and segments by `2^size_shift`.
    pub size_shift: u32,
    manifest: Manifest,
    manifest_files: ManifestFiles,
    next_segment_id: SegmentId,
    staged: [Layer; 2],
    checkpoint: Option<Box<Checkpoint>>,
    compaction: Compaction,
    erasure: erasure::Erasure,
    loss_counters: LossCounters,
    scrub_pass: Option<ScrubPass>,
}

impl<D: Directory> Engine<D> {
    /// Returns an empty engine that has written nothing. `random_number` must differ between the runs of a storage.
    pub fn new(directory: D, random_number: u64) -> Self {
        let mut engine = Self {
            directory,
            commands: VecDeque::new(),
            events: VecDeque::new(),
            statistics: EngineStatistics::default(),
            size_shift: 0,
            manifest: Manifest::default(),
            manifest_files: ManifestFiles::default(),
            next_segment_id: random_number,
            staged: Default::default(),
            checkpoint: None,
            compaction: Compaction::default(),
            erasure: Default::default(),
            loss_counters: LossCounters::default(),
            scrub_pass: None,
        };
        engine.manifest.header.storage_id = random_number;
        engine
    }

    /// Reads the manifest and the indexes. `events` then has the holes that damage to them has caused.
    pub fn load_manifest(&mut self) -> Result<(), ManifestError> {
        let findings;
        (self.manifest, findings) = self.manifest_files.read_manifest(&self.directory, &mut self.loss_counters)?;
        self.update_sizes();
        self.report_findings(&findings);
        self.resume_erasure();
        let used_names = self.get_segment_names();
        for name in self.directory.list_names()? {
            if name.starts_with(FILE_PREFIX) && !used_names.contains(&name) {
                self.directory.remove_file(&name);
            }
        }
        // The earlier release must refuse the storage before it has a record that only this one can decode.
        if self.manifest_files.has_earlier_version {
            self.rewrite_manifest()?;
        }
        Ok(())
    }

    /// Raises the format version to `version` for good. Returns whether [`Self::rewrite_manifest`] has yet to store that.
    #[cfg(feature = "file")]
    pub fn activate_format(&mut self, version: u64) -> bool {
        self.manifest_files.activate_format(version);
        self.manifest_files.has_earlier_version
    }

    pub fn get_header(&self) -> &Header {
        &self.manifest.header
    }

    /// Returns the file names of the segments in which no damage has been found.
    #[cfg(feature = "file")]
    pub fn iter_intact_names(&self) -> impl Iterator<Item = String> {
        self.iter_segments().filter(|next| !next.is_damaged).map(|next| get_file_name(next.get_id()))
    }

    fn update_sizes(&mut self) {
        let [state_bytes, row_bytes]: [u64; 2] =
            self.manifest.tables.each_ref().map(|table| table.iter().map(|next| next.segment.get_file_bytes()).sum());
        (self.statistics.state_bytes, self.statistics.segment_bytes) = (state_bytes, state_bytes + row_bytes);
        let live_bytes = policy::estimate_live_state_bytes(&self.manifest.tables[Table::State as usize]);
        self.statistics.replaced_state_bytes = state_bytes.saturating_sub(live_bytes + live_bytes / 8).min(live_bytes);
    }

    fn get_segment_names(&self) -> BTreeSet<String> {
        self.iter_segments().map(|next| get_file_name(next.get_id())).collect()
    }

    fn iter_segments(&self) -> impl Iterator<Item = &TableSegment> {
        self.manifest.tables.iter().flatten()
    }

    /// Executes `commands`. A read that fails stays at their front.
    pub fn run_commands(&mut self) -> io::Result<()> {
        let mut cache = BlockCache::new();
        while let Some(command) = self.commands.pop_front() {
            match command {
                Command::Wake => {}
                Command::Put(batch) => self.stage_batch(batch),
                Command::Merge(region, rows) => {
                    if let Err(error) = self.merge_rows(&region, &rows) {
                        self.commands.push_front(Command::Merge(region, rows));
                        return Err(error);
                    }
                }
                Command::Discard(table, region) => {
                    let layer = &mut self.staged[table as usize];
                    let [start, end] =
                        [&region.keys.start, &region.keys.end].map(|key| SortKey::new(key.clone(), u64::MAX));
                    let is_discarded = |key: &SortKey, _: &mut Bytes| region.indexes.contains(&key.index.0);
                    layer.rows.extract_if(start.min(end.clone())..end, is_discarded).for_each(drop);
                    layer.masks.push(region);
                }
                Command::Erase(rows) => self.erasure.staged_rows = Some(rows),
                Command::SetErasurePending(is_pending) => self.erasure.staged_is_pending = Some(is_pending),
                Command::Read(read, max_bytes) => {
                    if let Err(error) = self.execute_read(&read, max_bytes, &mut cache) {
                        self.commands.push_front(Command::Read(read, max_bytes));
                        return Err(error);
                    }
                }
                Command::StartCheckpoint { holes, replaced_ids, space } => {
                    let (layers, writer) = (std::mem::take(&mut self.staged), self.create_writer(space));
                    self.checkpoint = Some(Box::new(Checkpoint::new(layers, holes, replaced_ids, writer)));
                }
                Command::SetFirstFrame(frame) => {
                    self.checkpoint.iter_mut().for_each(|next| next.first_frame = Some(frame))
                }
                Command::StartCompaction(space) => self.start_compaction(space),
                Command::SubmitLiveness(liveness) => self.apply_liveness(liveness),
                Command::FinishCompaction { is_confirmed } => self.finish_compaction(is_confirmed),
            }
        }
        Ok(())
    }

    fn stage_batch(&mut self, batch: Batch) {
        batch
            .visit_rows(|table, key, index, value| _ = self.staged[table].rows.insert(SortKey::new(key, index), value));
    }

    fn get_segment_bytes(&self, space: Space) -> u64 {
        policy::get_segment_bytes(space) >> self.size_shift
    }

    fn create_writer(&self, space: Space) -> SegmentWriter {
        SegmentWriter::new((BLOCK_BYTES >> self.size_shift).max(256), self.get_segment_bytes(space))
    }

    /// Makes `manifest` durable, and removes the segments that it no longer names.
    fn install_manifest(&mut self, mut manifest: Manifest) -> io::Result<()> {
        manifest.has_unfinished_erasure = self.erasure.is_unfinished(&manifest);
        self.manifest_files.write_manifest(&mut self.directory, &manifest)?;
        let previous_names = self.get_segment_names();
        self.manifest = manifest;
        previous_names.difference(&self.get_segment_names()).for_each(|name| self.directory.remove_file(name));
        self.update_sizes();
        Ok(())
    }

    /// Writes the manifest as it is.
    pub fn rewrite_manifest(&mut self) -> io::Result<()> {
        self.manifest_files.write_manifest(&mut self.directory, &self.manifest)
    }
}
