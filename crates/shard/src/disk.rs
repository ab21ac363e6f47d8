//! The host's storage.

use listcast_storage::{Read, ReadId, ReadResult, Storage};
use std::collections::VecDeque;

pub(crate) struct Disk {
    pub storage: Box<dyn Storage>,
    finished_reads: VecDeque<(ReadId, ReadResult)>,
}

impl Disk {
    pub fn new(storage: Box<dyn Storage>) -> Self {
        Self { storage, finished_reads: VecDeque::new() }
    }

    /// Waits for the storage thread. The results of other reads are kept for [`Disk::poll_read`].
    pub fn read_blocking(&mut self, read: Read, max_bytes: usize) -> ReadResult {
        let id = self.storage.start_read(read, max_bytes);
        loop {
            match self.storage.poll_read() {
                Some((finished_id, result)) if finished_id == id => return result,
                Some(finished) => self.finished_reads.push_back(finished),
                None => std::thread::yield_now(),
            }
        }
    }

    pub fn poll_read(&mut self) -> Option<(ReadId, ReadResult)> {
        self.finished_reads.pop_front().or_else(|| self.storage.poll_read())
    }
}
