//! A [`SegmentStore`] in memory with fault injection, for tests and the simulator.

use crate::{CopyId, Operation, OperationId, SegmentStore};
use listcast_storage::FileFault;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const SECTOR_BYTES: usize = 512;

/// The contents of a disk: what a restarted process finds. The default is an empty disk. Cloning it copies no file.
#[derive(Clone, Debug, Default)]
pub struct SegmentImage {
    /// Linked copies share their allocation.
    files: BTreeMap<CopyId, Arc<Vec<u8>>>,
    damaged_ids: BTreeSet<CopyId>,
}

impl SegmentImage {
    /// Adds or replaces the copy `id`.
    pub fn insert_copy(&mut self, id: CopyId, file: Vec<u8>) {
        self.files.insert(id, file.into());
    }

    /// Returns the copies.
    pub fn iter_copies(&self) -> impl Iterator<Item = CopyId> {
        self.files.keys().copied()
    }

    /// Returns the data in `range` of the copy `id`, unless it is absent or one of those blocks is beyond correction.
    pub fn read_data(&self, id: &CopyId, range: &Range<u32>) -> Option<Vec<u8>> {
        let (file, segment, mut sealed) = (self.files.get(id)?, id.segment, Vec::new());
        for blocks in segment.find_blocks(range).map(|block| block..block + 1) {
            let offset = segment.get_file_offset(blocks.start) as usize;
            let mut bytes = file.get(offset..offset + segment.count_file_bytes(&blocks))?.to_vec();
            (segment.verify_blocks(&blocks, &mut bytes).block_count == 1).then(|| sealed.extend(bytes))?;
        }
        Some(segment.extract_data(range, &sealed))
    }

    /// Damages one sector of one file, under all its IDs. `random_number` selects the bytes.
    pub fn inject_fault(&mut self, fault: FileFault, random_number: u64) {
        let select_index = |length: usize, shift: u32| random_number.rotate_right(shift) as usize % length.max(1);
        let Some(original) = self.files.values().nth(select_index(self.files.len(), 0)).cloned() else { return };
        let sector_count = original.len().div_ceil(SECTOR_BYTES);
        let mut file = original.to_vec();
        let Some(sector) = file.chunks_mut(SECTOR_BYTES).nth(select_index(sector_count, 16)) else { return };
        match fault {
            FileFault::FlippedBit => sector[select_index(sector.len(), 32)] ^= 1 << select_index(8, 48),
            FileFault::LostWrite => sector.fill(0),
            FileFault::MisdirectedWrite => {
                let source = &original[select_index(sector_count, 32) * SECTOR_BYTES..];
                sector.iter_mut().zip(source).for_each(|(target, byte)| *target = *byte);
            }
        }
        let file = Arc::new(file);
        self.files.values_mut().filter(|next| Arc::ptr_eq(next, &original)).for_each(|next| *next = file.clone());
    }
}

#[derive(Default)]
struct DiskState {
    image: SegmentImage,
    /// The copies whose removal is not durable yet.
    unsynced_removals: BTreeMap<CopyId, Arc<Vec<u8>>>,
    incoming: Vec<u8>,
    operations: VecDeque<(OperationId, Operation)>,
    completions: VecDeque<(OperationId, io::Result<Vec<u8>>)>,
    are_reads_failing: bool,
    are_writes_failing: bool,
    are_removals_failing: bool,
    are_reads_hanging: bool,
    are_syncs_hanging: bool,
}

impl DiskState {
    /// Returns the index of the first operation that does not hang. A sync that hangs also blocks the later writes.
    fn find_ready_operation(&self) -> Option<usize> {
        let mut are_writes_blocked = false;
        self.operations.iter().position(|(_, operation)| {
            let is_sync =
                matches!(operation, Operation::Commit(_) | Operation::Link { .. } | Operation::MarkDamaged(_));
            are_writes_blocked |= is_sync && self.are_syncs_hanging;
            !if matches!(operation, Operation::Read { .. }) { self.are_reads_hanging } else { are_writes_blocked }
        })
    }

    fn find_file(&self, id: &CopyId) -> io::Result<Arc<Vec<u8>>> {
        self.image.files.get(id).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn add_file(&mut self, id: CopyId, file: Arc<Vec<u8>>) {
        self.image.files.insert(id, file);
        self.unsynced_removals.clear();
    }

    fn execute_operation(&mut self, operation: Operation) -> io::Result<Vec<u8>> {
        match operation {
            Operation::Read { .. } if self.are_reads_failing => return Err(io::Error::other("injected read error")),
            Operation::Read { copy, offset, byte_count, .. } => {
                let file = self.find_file(&copy)?;
                let rest = file.get(offset as usize..).unwrap_or_default();
                return Ok(rest[..rest.len().min(byte_count)].to_vec());
            }
            Operation::Remove(_) if self.are_removals_failing => {
                return Err(io::Error::other("injected removal error"));
            }
            Operation::Remove(copy) => self.unsynced_removals.extend(self.image.files.remove_entry(&copy)),
            Operation::Discard => self.incoming = Vec::new(),
            _ if self.are_writes_failing => return Err(io::Error::other("injected write error")),
            Operation::MarkDamaged(copy) => _ = self.image.damaged_ids.insert(copy),
            Operation::Write { offset, bytes } => {
                let range = offset as usize..offset as usize + bytes.len();
                self.incoming.resize(self.incoming.len().max(range.end), 0);
                self.incoming[range].copy_from_slice(&bytes);
            }
            Operation::Commit(copy) => {
                let file = std::mem::take(&mut self.incoming);
                self.add_file(copy, file.into());
            }
            Operation::Link { source, target } => self.add_file(target, self.find_file(&source)?),
        }
        Ok(Vec::new())
    }
}

/// One run of a process on an in-memory disk. The driver keeps a clone, through which it completes the operations and
/// injects faults. To restart, pass [`Self::capture_image`] to a new one.
#[derive(Clone, Default)]
pub struct MemorySegmentStore(Arc<Mutex<DiskState>>);

impl MemorySegmentStore {
    /// Opens `image`.
    pub fn open(image: SegmentImage) -> Self {
        Self(Arc::new(Mutex::new(DiskState { image, ..DiskState::default() })))
    }

    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns whether [`Self::complete_operations`] has work.
    pub fn has_pending_operations(&self) -> bool {
        self.lock_state().find_ready_operation().is_some()
    }

    /// Executes the operations that have started. Returns each copy that they added or removed, and whether it was added.
    pub fn complete_operations(&self) -> Vec<(CopyId, bool)> {
        let (mut state, mut changes) = (self.lock_state(), Vec::new());
        while let Some((id, operation)) = state.find_ready_operation().and_then(|index| state.operations.remove(index))
        {
            let change = match operation {
                Operation::Commit(copy) | Operation::Link { target: copy, .. } => Some((copy, true)),
                Operation::Remove(copy) => Some((copy, false)),
                _ => None,
            };
            let result = state.execute_operation(operation);
            changes.extend(change.filter(|_| result.is_ok()));
            state.completions.push_back((id, result));
        }
        changes
    }

    /// Returns the files at this instant. With `is_power_lost`, the copies whose removal is not durable are back.
    pub fn capture_image(&self, is_power_lost: bool) -> SegmentImage {
        let state = self.lock_state();
        let mut image = state.image.clone();
        image.files.extend(state.unsynced_removals.clone().into_iter().filter(|_| is_power_lost));
        image
    }

    /// See [`SegmentImage::inject_fault`].
    pub fn inject_fault(&self, fault: FileFault, random_number: u64) {
        self.lock_state().image.inject_fault(fault, random_number);
    }

    /// Sets whether reads fail, which changes no byte.
    pub fn set_reads_failing(&self, are_reads_failing: bool) {
        self.lock_state().are_reads_failing = are_reads_failing;
    }

    /// Sets whether removals fail, as on a read-only volume.
    pub fn set_removals_failing(&self, are_removals_failing: bool) {
        self.lock_state().are_removals_failing = are_removals_failing;
    }

    /// Sets whether no read completes.
    pub fn set_reads_hanging(&self, are_reads_hanging: bool) {
        self.lock_state().are_reads_hanging = are_reads_hanging;
    }

    /// Sets whether no sync completes, while the writes before it do.
    pub fn set_syncs_hanging(&self, are_syncs_hanging: bool) {
        self.lock_state().are_syncs_hanging = are_syncs_hanging;
    }

    /// Sets whether the operations that add data fail.
    pub fn set_writes_failing(&self, are_writes_failing: bool) {
        self.lock_state().are_writes_failing = are_writes_failing;
    }
}

impl SegmentStore for MemorySegmentStore {
    fn take_initial_copies(&mut self) -> Vec<(CopyId, bool)> {
        let SegmentImage { files, damaged_ids } = &self.lock_state().image;
        let is_truncated = |id: &CopyId| (files[id].len() as u64) < id.segment.get_file_bytes();
        files.keys().map(|id| (*id, is_truncated(id) || damaged_ids.contains(id))).collect()
    }

    fn start_operation(&mut self, id: OperationId, operation: Operation) {
        self.lock_state().operations.push_back((id, operation));
    }

    fn poll_completion(&mut self) -> Option<(OperationId, io::Result<Vec<u8>>)> {
        self.lock_state().completions.pop_front()
    }

    /// Only the capacity of the shards' storage limits the copies.
    fn measure_free_bytes(&self) -> u64 {
        u64::MAX
    }
}
