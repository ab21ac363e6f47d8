//! Gives every page of archived members a record, so that giving up the rows of a backlog ends no membership.
//!
//! A page from before protocol version 6, or from a time without space, is read for that while the disk has no other read.

use super::Server;
use crate::state::archive::get_next_row_hash;
use crate::state::entry::Entry;
use crate::state::rows;
use listcast_storage::{Read, ReadId, ReadResult};
use listcast_wire::Time;
use std::time::Duration;

/// The delay while the disk or the log is busy.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The delay while the disk has no space, and between two passes over the pages.
const PASS_DELAY: Duration = Duration::from_secs(5);
/// The pause after a read is this many times as long as the read.
const PAUSE_FACTOR: u32 = 3;

#[derive(Default)]
pub(super) struct PageReader {
    next_hash: u64,
    /// The running read, the hash of its page, and its start.
    read: Option<(ReadId, u64, Time)>,
    pub retry_time: Option<Time>,
}

impl Server<'_> {
    /// Must follow [`Entry::ArchiveAbsent`].
    pub(super) fn record_new_pages(&mut self) {
        let pages = std::mem::take(&mut self.state.archive.new_pages);
        if !pages.is_empty() && self.state.header.has_version_6_rules() && self.has_archive_space() {
            self.append_untimed_entry(Entry::AddPageRecords(pages));
        }
    }

    pub(super) fn read_unrecorded_page(&mut self) {
        let (now, reader) = (self.context.now, &mut self.service.page_reader);
        reader.retry_time.take_if(|time| *time <= now);
        let is_idle = reader.read.is_none() && reader.retry_time.is_none();
        if !is_idle || !self.state.archive.lacks_page_records() || !self.state.header.has_version_6_rules() {
            return;
        }
        if !self.has_archive_space() {
            self.service.page_reader.retry_time = Some(now + PASS_DELAY);
        } else if self.is_backlogged() || !self.environment.storage.get_running_reads().is_empty() {
            self.service.page_reader.retry_time = Some(now + RETRY_DELAY);
        } else if let Some(locator) = self.state.archive.find_unrecorded_page(self.service.page_reader.next_hash) {
            let id = self.start_read(Read::from_key(rows::get_archive_key(locator)), 1);
            self.service.page_reader.read = Some((id, locator.get_row_hash(), now));
        } else {
            self.service.page_reader = PageReader { retry_time: Some(now + PASS_DELAY), ..PageReader::default() };
        }
    }

    /// Returns `result` unless [`Self::read_unrecorded_page`] has started that read.
    pub(super) fn handle_unrecorded_page_read(&mut self, id: ReadId, mut result: ReadResult) -> Option<ReadResult> {
        let (now, reader) = (self.context.now, &mut self.service.page_reader);
        let Some((_, row_hash, start_time)) = reader.read.take_if(|read| read.0 == id) else { return Some(result) };
        let next_hash = get_next_row_hash(row_hash);
        let delay = next_hash.map_or(PASS_DELAY, |_| PASS_DELAY.min((now - start_time) * PAUSE_FACTOR));
        (reader.next_hash, reader.retry_time) = (next_hash.unwrap_or(0), Some(now + delay));
        // The address may have got another page during the read.
        let row =
            result.rows.pop().filter(|row| result.is_complete && self.state.archive.is_page_live(row_hash, row.index));
        self.append_untimed_entry(Entry::AddPageRecords(vec![(row_hash, row?.value)]));
        None
    }
}
