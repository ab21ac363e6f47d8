//! The newest entries of a shard's log, kept in memory until every follower has them.

use bytes::Bytes;
use listcast_directory::{Epoch, LogPosition};
use std::collections::VecDeque;

/// A follower that is further behind than this receives a whole copy.
const MAX_TAIL_BYTES: u64 = 16 << 20;

#[derive(Clone)]
struct TailEntry {
    epoch: Epoch,
    /// The size of all entries up to and including this one, from an arbitrary origin.
    end_offset: u64,
    bytes: Bytes,
}

#[derive(Clone, Default)]
pub(crate) struct LogTail {
    /// The entry before the first of `entries`.
    base: LogPosition,
    base_offset: u64,
    entries: VecDeque<TailEntry>,
}

impl LogTail {
    pub fn new(base: LogPosition) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn get_last_position(&self) -> LogPosition {
        let epoch = self.entries.back().map_or(self.base.epoch, |entry| entry.epoch);
        LogPosition { epoch, index: self.get_last_index() }
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    /// Returns the position of entry `index` if the entries after it are all in memory.
    pub fn get_position(&self, index: u64) -> Option<LogPosition> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            count => self.entries.get(count as usize - 1).map(|entry| LogPosition { epoch: entry.epoch, index }),
        }
    }

    pub fn push_entry(&mut self, epoch: Epoch, bytes: Bytes) {
        let end_offset = self.get_end_offset(self.get_last_index()) + bytes.len() as u64;
        self.entries.push_back(TailEntry { epoch, end_offset, bytes });
        while end_offset - self.base_offset > MAX_TAIL_BYTES && self.entries.len() > 1 {
            self.trim_through(self.base.index + 1);
        }
    }

    /// Returns the entries after `after` and up to `through`, ending with the one that reaches `max_bytes`.
    pub fn get_entries(&self, after: u64, through: u64, max_bytes: u64) -> Vec<Bytes> {
        let offset_limit = self.get_end_offset(after) + max_bytes;
        let entries = self.entries.range(self.count_through(after)..self.count_through(through));
        let entries = entries.take_while(|entry| entry.end_offset - (entry.bytes.len() as u64) < offset_limit);
        entries.map(|entry| entry.bytes.clone()).collect()
    }

    /// Returns the size of the entries in memory after `after` and up to `through`.
    pub fn get_bytes_between(&self, after: u64, through: u64) -> u64 {
        self.get_end_offset(through).saturating_sub(self.get_end_offset(after))
    }

    pub fn trim_through(&mut self, index: u64) {
        while self.base.index < index
            && let Some(entry) = self.entries.pop_front()
        {
            self.base = LogPosition { epoch: entry.epoch, index: self.base.index + 1 };
            self.base_offset = entry.end_offset;
        }
        if self.entries.capacity() > 8 * self.entries.len() + 256 {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    fn count_through(&self, index: u64) -> usize {
        (index.saturating_sub(self.base.index) as usize).min(self.entries.len())
    }

    fn get_end_offset(&self, index: u64) -> u64 {
        self.count_through(index).checked_sub(1).map_or(self.base_offset, |last| self.entries[last].end_offset)
    }
}
