//! The disk format: an image of the whole replica, followed by log records.

use super::log_store::LogStore;
use super::message::LogEntry;
use crate::state::{FOUNDER_ID, RaftId, State, StateError};
use bytes::Bytes;
use listcast_directory::ClusterSettings;
use listcast_storage::{KeyRange, LogItem, StateItem, Storage, StorageError};
use listcast_wire::{PeerId, decode, encode};
use raft::eraftpb::{Entry, HardState};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 1;
const CHUNK_BYTES: usize = 256 << 10;
/// A checkpoint starts when the log exceeds both this size and that of the last image.
const MIN_CHECKPOINT_LOG_BYTES: u64 = 1 << 20;
/// The index of the snapshot that [`create_cluster`] writes, which is also its term.
pub(super) const INITIAL_INDEX: u64 = 1;

#[derive(Default, Serialize, Deserialize)]
struct Image {
    /// Raft IDs up to this one have been removed from the group.
    removed_id: RaftId,
    raft_id: RaftId,
    applied_index: u64,
    applied_term: u64,
    state: Option<Bytes>,
    tail: LogUpdate,
}

#[derive(Default, Serialize, Deserialize)]
struct LogUpdate {
    term: u64,
    vote: RaftId,
    commit: u64,
    entries: Vec<LogEntry>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Update(LogUpdate),
    /// Part of an image that replaces everything before it once it is complete.
    ImageChunk {
        is_first: bool,
        is_last: bool,
        bytes: Bytes,
    },
}

/// What a controller finds on its disk.
#[derive(Default)]
pub(crate) struct StoredReplica {
    pub removed_id: RaftId,
    pub raft_id: RaftId,
    pub store: LogStore,
}

impl StoredReplica {
    fn is_sole_voter(&self) -> bool {
        self.store.is_sole_voter(self.raft_id)
    }

    /// Returns whether the next entry is committed. The commit index is not synced, but a sole voter commits what it stores.
    fn is_next_entry_committed(&self) -> bool {
        let commit_index =
            if self.is_sole_voter() { self.store.get_last_index() } else { self.store.hard_state.commit };
        self.store.applied_index < commit_index
    }
}

/// Writes the initial state of a cluster whose only controller is `founder` to an empty `storage`. The cluster exists
/// once the checkpoint that this starts has completed.
pub fn create_cluster(storage: &mut dyn Storage, founder: PeerId, cluster_id: [u8; 16], settings: ClusterSettings) {
    let mut store = LogStore::default();
    store.hard_state.term = INITIAL_INDEX;
    store.install_state(Some(State::new(founder, cluster_id, settings)), INITIAL_INDEX, INITIAL_INDEX);
    write_checkpoint(storage, encode_image(0, FOUNDER_ID, &store, encode_state(&store)));
}

/// The controller's storage.
pub(crate) struct Disk {
    storage: Box<dyn Storage>,
    /// The highest Raft ID of this peer that is known to have been removed from the group.
    pub removed_id: RaftId,
    /// The last Raft ID under which this peer was enrolled, or 0.
    pub raft_id: RaftId,
    /// The number of records that the last sync makes durable.
    pub synced_count: u64,
    image_bytes: u64,
    /// The stored data is unreadable or obsolete, so the next checkpoint should not wait for the log to grow.
    needs_checkpoint: bool,
    /// Whether a truncation of the log could leave a state in which this peer is the sole voter, and so elects itself.
    has_sole_voter_prefix: bool,
}

impl Disk {
    /// Reads the stored replica. A disk that cannot be read counts as an empty one. Data that passes the storage's
    /// checksums but cannot be decoded comes from another version, so it is an error and is left as it is.
    pub fn open(mut storage: Box<dyn Storage>) -> Result<(Self, StoredReplica), StorageError> {
        let ((stored, has_sole_voter_prefix), needs_checkpoint) = match load_replica(&mut *storage) {
            Ok(loaded) => (loaded, false),
            Err(StateError::Storage(error)) => {
                tracing::error!(%error, "the controller's log is damaged and is treated as empty");
                (Default::default(), true)
            }
            Err(error) => return Err(StorageError(format!("the controller's log is in an unknown format: {error}"))),
        };
        let StoredReplica { removed_id, raft_id, .. } = stored;
        Ok((
            Self {
                storage,
                removed_id,
                raft_id,
                synced_count: 0,
                image_bytes: 0,
                needs_checkpoint,
                has_sole_voter_prefix,
            },
            stored,
        ))
    }

    pub fn get_durable_count(&self) -> u64 {
        self.storage.get_durable_count()
    }

    pub fn write_update(&mut self, hard_state: &HardState, entries: &[Entry], must_sync: bool) {
        let record = Record::Update(LogUpdate::new(hard_state, entries));
        let record_count = self.storage.append_record(&encode(&(FORMAT_VERSION, record)));
        if must_sync {
            self.synced_count = record_count;
            self.storage.start_sync();
        }
    }

    /// Replaces the stored replica. The image goes through the log, so that it is ordered with later updates.
    /// `state` is the snapshot that `store` was installed from, if it has one.
    pub fn write_image(&mut self, raft_id: RaftId, store: &LogStore, state: Option<Bytes>) {
        let chunks = encode_image(self.removed_id, raft_id, store, state);
        self.raft_id = raft_id;
        let last_position = chunks.len() - 1;
        for (position, bytes) in chunks.into_iter().enumerate() {
            let record = Record::ImageChunk { is_first: position == 0, is_last: position == last_position, bytes };
            self.synced_count = self.storage.append_record(&encode(&(FORMAT_VERSION, record)));
        }
        self.storage.start_sync();
    }

    /// Erases the replica and records that `raft_id` must never vote again.
    pub fn write_removal(&mut self, raft_id: RaftId) {
        self.removed_id = self.removed_id.max(raft_id);
        self.write_image(raft_id, &LogStore::default(), None);
        self.needs_checkpoint = true;
        self.compact_log(raft_id, &LogStore::default());
    }

    /// Starts a checkpoint if one is due.
    pub fn compact_log(&mut self, raft_id: RaftId, store: &LogStore) {
        let had_sole_voter_prefix = std::mem::replace(&mut self.has_sole_voter_prefix, store.is_sole_voter(raft_id));
        self.needs_checkpoint |= had_sole_voter_prefix && !self.has_sole_voter_prefix;
        self.needs_checkpoint |= self.storage.poll_maintenance().is_some();
        let is_log_long = self.storage.get_log_bytes() > self.image_bytes.max(MIN_CHECKPOINT_LOG_BYTES);
        // An image does not record `catch_up_term`: only the log's preceding empty image shows it.
        let is_deferred = store.state.is_some() && store.is_incomplete();
        if (is_log_long || self.needs_checkpoint) && !is_deferred && !self.storage.is_checkpoint_running() {
            let chunks = encode_image(self.removed_id, raft_id, store, encode_state(store));
            (self.image_bytes, self.needs_checkpoint) = (chunks.iter().map(|chunk| chunk.len() as u64).sum(), false);
            write_checkpoint(&mut *self.storage, chunks);
        }
    }
}

impl LogUpdate {
    fn new(hard_state: &HardState, entries: &[Entry]) -> Self {
        let entries = entries.iter().map(LogEntry::from).collect();
        Self { term: hard_state.term, vote: hard_state.vote, commit: hard_state.commit, entries }
    }

    fn apply_to_store(self, store: &mut LogStore) -> Result<(), StateError> {
        store.hard_state = HardState { term: self.term, vote: self.vote, commit: self.commit, ..HardState::default() };
        self.entries.into_iter().try_for_each(|entry| store.append_entry(entry.into()))
    }
}

/// Returns the encoding of a versioned [`Image`] in chunks. `state` is the snapshot of `store`. It takes 12 MB at 150,000
/// peers, so the chunks refer to it instead of copying it.
fn encode_image(removed_id: RaftId, raft_id: RaftId, store: &LogStore, state: Option<Bytes>) -> Vec<Bytes> {
    let state_length = state.as_ref().map(Bytes::len);
    let head = (FORMAT_VERSION, removed_id, raft_id, store.applied_index, store.get_applied_term(), state_length);
    let tail = LogUpdate::new(&store.hard_state, store.get_unapplied_entries());
    let parts = [encode(&head), state.unwrap_or_default(), encode(&tail)];
    parts.iter().flat_map(|part| part.chunks(CHUNK_BYTES).map(|chunk| part.slice_ref(chunk))).collect()
}

fn encode_state(store: &LogStore) -> Option<Bytes> {
    store.state.as_ref().map(State::encode_snapshot)
}

fn decode_versioned<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, StateError> {
    match bytes {
        [FORMAT_VERSION, rest @ ..] => Ok(decode(rest)?),
        _ => Err(StateError::Inconsistent("the format version is not 1")),
    }
}

fn decode_image(bytes: &[u8]) -> Result<StoredReplica, StateError> {
    let image: Image = decode_versioned(bytes)?;
    let mut store = LogStore::default();
    let state = image.state.as_deref().map(State::decode_snapshot).transpose()?;
    store.install_state(state, image.applied_index, image.applied_term);
    image.tail.apply_to_store(&mut store)?;
    Ok(StoredReplica { removed_id: image.removed_id, raft_id: image.raft_id, store })
}

fn write_checkpoint(storage: &mut dyn Storage, chunks: Vec<Bytes>) {
    storage.delete_state(KeyRange::all());
    for (chunk_index, chunk) in (0u32..).zip(chunks) {
        storage.put_state(&chunk_index.to_be_bytes(), &chunk);
    }
    storage.start_checkpoint();
}

/// Returns the stored replica, and whether it is the sole voter in the checkpoint or at some point of the log.
fn load_replica(storage: &mut dyn Storage) -> Result<(StoredReplica, bool), StateError> {
    let (mut image, mut records, mut is_damaged) = (Vec::new(), Vec::new(), false);
    storage.load_state(&mut |item| match item {
        StateItem::Record(_, chunk) => image.extend_from_slice(chunk),
        StateItem::Lost(_) => is_damaged = true,
    })?;
    storage.replay_log(&mut |_, item| match item {
        LogItem::Record(record) => records.push(decode_versioned::<Record>(record)),
        LogItem::Lost => is_damaged = true,
    })?;
    if is_damaged {
        return Err(StorageError("a part of the image or the log is lost".into()).into());
    }
    let mut stored = if image.is_empty() { StoredReplica::default() } else { decode_image(&image)? };
    let mut was_sole_voter = stored.is_sole_voter();
    for record in records {
        match record? {
            Record::Update(update) => update.apply_to_store(&mut stored.store)?,
            Record::ImageChunk { is_first, is_last, bytes } => {
                if is_first {
                    image.clear();
                }
                image.extend_from_slice(&bytes);
                if is_last {
                    let previous = std::mem::replace(&mut stored, decode_image(&image)?);
                    if previous.store.is_incomplete() {
                        stored.store.catch_up_term = stored.store.hard_state.term;
                    }
                }
            }
        }
    }
    while stored.is_next_entry_committed() {
        stored.store.apply_next_entry()?;
        was_sole_voter |= stored.is_sole_voter();
    }
    stored.store.hard_state.commit = stored.store.applied_index;
    stored.store.compact_entries();
    Ok((stored, was_sole_voter))
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_storage::{DiskImage, MemoryStorage};

    #[test]
    fn data_of_a_newer_format_is_an_error_and_not_an_empty_disk() {
        let mut storage = MemoryStorage::open_automatic(DiskImage::default());
        write_checkpoint(&mut storage, vec![encode(&(FORMAT_VERSION + 1, Image::default()))]);
        let error = Disk::open(Box::new(storage)).err().unwrap();
        assert!(error.to_string().contains("unknown format"), "{error}");
    }
}
