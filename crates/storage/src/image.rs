//! The contents of an in-memory disk, and damage to them.

use crate::directory::Directory;
use crate::store::StoredRecord;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

const SECTOR_BYTES: usize = 512;
const EIO: i32 = 5;

/// Silent damage to stored bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFault {
    /// One bit is inverted.
    FlippedBit,
    /// A sector was never written, and reads as zeros.
    LostWrite,
    /// A sector has the bytes that were meant for another one.
    MisdirectedWrite,
}

/// Cloning it copies no file.
#[derive(Clone, Debug, Default)]
pub(crate) struct MemoryDirectory {
    files: BTreeMap<String, Arc<Vec<u8>>>,
    pub are_reads_failing: bool,
}

impl MemoryDirectory {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    fn get_byte_count(&self) -> usize {
        self.files.values().map(|file| file.len()).sum()
    }

    /// Returns the sector of the byte that `random_number` selects.
    fn select_sector(&mut self, random_number: u64) -> Option<&mut [u8]> {
        let mut offset = (random_number as usize).checked_rem(self.get_byte_count())?;
        let file =
            self.files.values_mut().find(|file| offset.checked_sub(file.len()).map(|rest| offset = rest).is_none())?;
        Arc::make_mut(file).chunks_mut(SECTOR_BYTES).nth(offset / SECTOR_BYTES)
    }

    pub fn inject_fault(&mut self, fault: FileFault, random_number: u64) {
        let other_number = random_number.rotate_left(32);
        let source = self.select_sector(other_number).map(|sector| sector.to_vec()).unwrap_or_default();
        let Some(sector) = self.select_sector(random_number) else { return };
        match fault {
            FileFault::FlippedBit => sector[other_number as usize / 8 % sector.len()] ^= 1 << (other_number % 8),
            FileFault::LostWrite => sector.fill(0),
            FileFault::MisdirectedWrite => sector.iter_mut().zip(source).for_each(|(target, byte)| *target = byte),
        }
    }
}

impl Directory for MemoryDirectory {
    fn write_file(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = Arc::make_mut(self.files.entry(name.into()).or_default());
        file.resize(offset as usize, 0);
        file.extend_from_slice(bytes);
        Ok(())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn read_file(&self, name: &str, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        if self.are_reads_failing {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let rest = self.files.get(name).and_then(|file| file.get(offset as usize..)).unwrap_or_default();
        Ok(rest[..rest.len().min(max_bytes)].to_vec())
    }

    fn remove_file(&mut self, name: &str) {
        self.files.remove(name);
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        Ok(self.files.keys().cloned().collect())
    }
}

/// The contents of a disk: what a restarted process finds. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    pub(crate) directory: MemoryDirectory,
    pub(crate) records: Vec<StoredRecord>,
    pub(crate) run_count: u64,
}

impl DiskImage {
    /// Returns the number of log records.
    pub fn record_count(&self) -> usize {
        self.records.len()
    }

    /// Returns the total size of the files and log records.
    pub fn byte_count(&self) -> usize {
        self.directory.get_byte_count() + self.records.iter().flatten().map(|record| record.len()).sum::<usize>()
    }

    /// Returns whether a file or a log record has `bytes`.
    pub fn contains_bytes(&self, bytes: &[u8]) -> bool {
        let files = self.directory.files.values().map(|file| &file[..]);
        let mut contents = files.chain(self.records.iter().flatten().map(|record| &record[..]));
        contents.any(|content| content.windows(bytes.len()).any(|window| window == bytes))
    }

    /// Keeps only the first `record_count` log records, durable or not.
    pub fn truncate_log(&mut self, record_count: usize) {
        self.records.truncate(record_count);
    }

    /// Makes the log record at `record_index` unreadable, as damage to its frame does.
    pub fn damage_record(&mut self, record_index: usize) {
        self.records.get_mut(record_index).map(Option::take);
    }

    /// Damages a segment or a manifest. `random_number` selects the bytes.
    pub fn inject_fault(&mut self, fault: FileFault, random_number: u64) {
        self.directory.inject_fault(fault, random_number);
    }
}
