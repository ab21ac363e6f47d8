//! The disk format: an image of the promise and the whole log, followed by records. See
//! `docs/reference/disk-format.md`.

use crate::configuration::Configuration;
use crate::log::Log;
use crate::raft_message::LogEntry;
use crate::{ConsensusError, FinalId, Generation, StateMachine};
use bytes::Bytes;
use listcast_storage::{KeyRange, LogItem, StateItem, Storage, StorageError};
use listcast_wire::{PeerId, encode, take_decoded};
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A leader or a coordinator whose disk delays the group for longer than this leaves its role to another member.
pub const MAX_DISK_DELAY: Duration = Duration::from_secs(2);
const FORMAT_VERSION: u8 = 2;
/// The format that [`StateMachine::import_log`] reads.
const IMPORTED_FORMAT_VERSION: u8 = 1;
const CHUNK_BYTES: usize = 256 << 10;
/// A checkpoint starts when the records exceed both this size and that of the last image.
const MIN_CHECKPOINT_LOG_BYTES: u64 = 1 << 20;

type StoredLog<M> = Option<Box<Log<M>>>;

/// The start of an image. If it has a log, that log's snapshot follows.
#[derive(Serialize, Deserialize)]
struct ImageHeader {
    promise: Generation,
    log: Option<LogHeader>,
}

#[derive(Serialize, Deserialize)]
struct LogHeader {
    applied_index: u64,
    applied_term: u64,
    superseding_id: Option<FinalId>,
    tail: LogUpdate,
}

/// The commit index is synced with the entries (rule 3).
#[derive(Serialize, Deserialize)]
struct LogUpdate {
    commit_index: u64,
    entries: Vec<LogEntry>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Update(LogUpdate),
    Promise(Generation),
    /// Part of an image that replaces everything before it once it is complete.
    ImageChunk {
        is_first: bool,
        is_last: bool,
        bytes: Bytes,
    },
}

/// Writes the log of a group whose only member is `founder` to an empty `storage`. The group exists once the checkpoint
/// that this starts has completed. A successor cluster has its `final_id` from the start.
pub fn create_group<M: StateMachine>(storage: &mut dyn Storage, founder: PeerId, state: M, final_id: Option<FinalId>) {
    let (voters, is_final) = ([(founder, 1)].into(), final_id.is_some());
    let log = Log::new(state, Configuration { voters, log_id: final_id, is_final, ..Configuration::default() }, 1, 1);
    write_checkpoint(storage, &encode_image(Generation::default(), Some(&log)));
}

pub(crate) struct Disk {
    storage: Box<dyn Storage>,
    /// The highest generation at which this node was fenced, or whose log it has stored.
    promise: Generation,
    /// The number of records that the last sync makes durable.
    pub synced_count: u64,
    image_bytes: u64,
    /// The stored data is damaged, erased or of an older format, so the next checkpoint should not wait for more.
    needs_checkpoint: bool,
}

impl Disk {
    /// Reads the stored log. A damaged disk counts as an empty one, and so does an outdated release's image. Other data
    /// that passes the storage's checksums but cannot be decoded comes from a later version, so it is an error and is
    /// left as it is.
    pub fn open<M: StateMachine>(storage: Box<dyn Storage>) -> Result<(Self, StoredLog<M>), StorageError> {
        let mut disk =
            Self { storage, promise: Generation::default(), synced_count: 0, image_bytes: 0, needs_checkpoint: false };
        let Some(contents) = read_contents(&mut *disk.storage)? else {
            tracing::error!("the controller's log is damaged and is treated as empty");
            disk.needs_checkpoint = true;
            return Ok((disk, None));
        };
        match disk.decode_contents(contents) {
            Ok(log) => Ok((disk, log)),
            Err(error @ ConsensusError::OutdatedEncoder) => {
                tracing::warn!(%error, "the controller's log is treated as empty");
                (disk.promise, disk.needs_checkpoint) = (Generation::default(), true);
                Ok((disk, None))
            }
            Err(error) => Err(StorageError(format!("the controller's log is in an unknown format: {error}"))),
        }
    }

    fn decode_contents<M: StateMachine>(
        &mut self,
        Contents { mut image, records }: Contents,
    ) -> Result<StoredLog<M>, ConsensusError> {
        let is_imported = |bytes: &Vec<u8>| bytes.first() == Some(&IMPORTED_FORMAT_VERSION);
        let (imported_records, records) =
            records.split_at(records.iter().take_while(|record| is_imported(record)).count());
        let needs_import = is_imported(&image) || !imported_records.is_empty();
        let mut log = match image.is_empty() {
            _ if needs_import => M::import_log(&image, imported_records)?.map(Log::from_import),
            true => None,
            false => self.decode_image(&image)?,
        };
        for record in records {
            match (take_versioned(&mut &record[..])?, &mut log) {
                (Record::Update(update), Some(log)) => update.apply_to_log(log)?,
                (Record::Update(_), None) => return Err(ConsensusError::from_cause("entries precede the first image")),
                (Record::Promise(generation), _) => self.promise = self.promise.max(generation),
                (Record::ImageChunk { is_first, is_last, bytes }, _) => {
                    if is_first {
                        image.clear();
                    }
                    image.extend_from_slice(&bytes);
                    if is_last {
                        log = self.decode_image(&image)?;
                    }
                }
            }
        }
        if let Some(log) = &mut log {
            log.apply_entries_through(log.commit_index)?;
            log.outputs = Vec::new();
            log.compact_entries();
        }
        if needs_import {
            self.write_image(log.as_deref());
            self.needs_checkpoint = true;
        }
        Ok(log)
    }

    fn decode_image<M: StateMachine>(&mut self, mut bytes: &[u8]) -> Result<StoredLog<M>, ConsensusError> {
        let ImageHeader { promise, log } = take_versioned(&mut bytes)?;
        self.promise = self.promise.max(promise);
        let Some(header) = log else { return Ok(None) };
        let mut log = Log::decode_snapshot(bytes, header.applied_index, header.applied_term)?;
        log.superseding_id = header.superseding_id;
        header.tail.apply_to_log(&mut log)?;
        Ok(Some(log))
    }

    pub fn promise(&self) -> Generation {
        self.promise
    }

    pub fn get_durable_count(&self) -> u64 {
        self.storage.get_durable_count()
    }

    fn append_record(&mut self, record: &Record) -> u64 {
        self.storage.append_record(&encode(&(FORMAT_VERSION, record)))
    }

    fn sync_records(&mut self, record_count: u64) {
        self.synced_count = record_count;
        self.storage.start_sync();
    }

    pub fn write_promise(&mut self, generation: Generation) {
        self.promise = generation;
        let record_count = self.append_record(&Record::Promise(generation));
        self.sync_records(record_count);
    }

    pub fn write_update(&mut self, commit_index: u64, entries: &[Entry]) {
        let record_count = self.append_record(&Record::Update(LogUpdate::new(commit_index, entries)));
        if !entries.is_empty() {
            self.sync_records(record_count);
        }
    }

    /// Replaces the stored log atomically. The image goes through the records, so that it is ordered with later ones.
    pub fn write_image<M: StateMachine>(&mut self, log: Option<&Log<M>>) {
        self.promise = log.map_or(self.promise, |log| log.configuration.generation.max(self.promise));
        self.needs_checkpoint |= log.is_none();
        let (chunks, mut record_count) = (encode_image(self.promise, log), 0);
        let last_index = chunks.len() - 1;
        for (index, bytes) in chunks.into_iter().enumerate() {
            record_count =
                self.append_record(&Record::ImageChunk { is_first: index == 0, is_last: index == last_index, bytes });
        }
        self.sync_records(record_count);
    }

    /// Starts a checkpoint if one is due.
    pub fn compact_records<M: StateMachine>(&mut self, log: Option<&Log<M>>) {
        self.needs_checkpoint |= self.storage.poll_maintenance().is_some();
        let is_long = self.storage.get_log_bytes() > self.image_bytes.max(MIN_CHECKPOINT_LOG_BYTES);
        if (is_long || self.needs_checkpoint) && !self.storage.is_checkpoint_running() {
            let chunks = encode_image(self.promise, log);
            (self.image_bytes, self.needs_checkpoint) = (chunks.iter().map(|chunk| chunk.len() as u64).sum(), false);
            write_checkpoint(&mut *self.storage, &chunks);
        }
    }
}

impl LogUpdate {
    fn new(commit_index: u64, entries: &[Entry]) -> Self {
        Self { commit_index, entries: entries.iter().map(LogEntry::from).collect() }
    }

    fn apply_to_log<M: StateMachine>(self, log: &mut Log<M>) -> Result<(), ConsensusError> {
        log.commit_index = self.commit_index.max(log.applied_index);
        self.entries.into_iter().try_for_each(|entry| log.append_entry(entry.into()))
    }
}

/// Returns an image in chunks. A snapshot takes 12 MB at 150,000 peers, so they refer to it instead of copying it.
fn encode_image<M: StateMachine>(promise: Generation, log: Option<&Log<M>>) -> Vec<Bytes> {
    let log_header = log.map(|log| LogHeader {
        applied_index: log.applied_index,
        applied_term: log.get_applied_term(),
        superseding_id: log.superseding_id,
        tail: LogUpdate::new(log.commit_index, log.get_unapplied_entries()),
    });
    let header = encode(&(FORMAT_VERSION, ImageHeader { promise, log: log_header }));
    let parts = [header, log.map(Log::encode_snapshot).unwrap_or_default()];
    parts.iter().flat_map(|part| part.chunks(CHUNK_BYTES).map(|chunk| part.slice_ref(chunk))).collect()
}

fn take_versioned<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, ConsensusError> {
    match take_decoded(bytes)? {
        FORMAT_VERSION => Ok(take_decoded(bytes)?),
        version => Err(ConsensusError::Invalid(format!("expected format version {FORMAT_VERSION}, got {version}"))),
    }
}

/// What a storage holds.
#[derive(Default)]
struct Contents {
    image: Vec<u8>,
    records: Vec<Vec<u8>>,
}

/// Returns `None` if `storage` is damaged.
fn read_contents(storage: &mut dyn Storage) -> Result<Option<Contents>, StorageError> {
    let (mut contents, mut is_damaged) = (Contents::default(), false);
    storage.load_state(&mut |item| match item {
        StateItem::Record(_, chunk) => contents.image.extend_from_slice(chunk),
        StateItem::Lost(_) => is_damaged = true,
    })?;
    storage.replay_log(&mut |_, item| match item {
        LogItem::Record(record) => contents.records.push(record.to_vec()),
        LogItem::Lost => is_damaged = true,
    })?;
    Ok((!is_damaged).then_some(contents))
}

fn write_checkpoint(storage: &mut dyn Storage, chunks: &[Bytes]) {
    storage.delete_state(KeyRange::all());
    for (chunk_index, chunk) in (0u32..).zip(chunks) {
        storage.put_state(&chunk_index.to_be_bytes(), chunk);
    }
    storage.start_checkpoint();
}
