//! The records that replace the rows of the archive's pages. A snapshot has every record, but no committed row, and a page is
//! all that is stored of its memberships. See `journal/bugs/bug-1427-given-up-backlog-ends-memberships.md`.

use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// The size of a record without its page.
const RECORD_BYTES: u64 = 20;
const LISTED_KEY_COUNT: usize = 1024;

/// Each page is identified by the hash with which the key of its row starts.
#[derive(Default)]
pub(crate) struct PageRecords {
    pages: BTreeMap<u64, Box<[u8]>>,
    page_bytes: u64,
    pub(super) dirty_hashes: BTreeSet<u64>,
}

impl PageRecords {
    pub fn len(&self) -> usize {
        self.pages.len()
    }

    pub fn estimate_stored_bytes(&self) -> u64 {
        self.page_bytes + RECORD_BYTES * self.pages.len() as u64
    }

    pub fn find_page(&self, row_hash: u64) -> Option<&[u8]> {
        self.pages.get(&row_hash).map(AsRef::as_ref)
    }

    /// Inserts or replaces a record, or removes it if `page` is empty. Returns whether there was or is one.
    pub(super) fn restore_record(&mut self, row_hash: u64, page: &[u8]) -> bool {
        let old = if page.is_empty() { self.pages.remove(&row_hash) } else { self.pages.insert(row_hash, page.into()) };
        self.page_bytes = self.page_bytes + page.len() as u64 - old.as_ref().map_or(0, |old| old.len() as u64);
        old.is_some() || !page.is_empty()
    }

    /// Like [`Self::restore_record`], but the record is dirty afterwards.
    pub(super) fn set_record(&mut self, row_hash: u64, page: &[u8]) {
        if self.restore_record(row_hash, page) {
            self.dirty_hashes.insert(row_hash);
        }
    }

    pub(super) fn encode_record(&self, row_hash: u64) -> Option<Bytes> {
        self.find_page(row_hash).map(Bytes::copy_from_slice)
    }

    pub(super) fn iter_hashes(&self, first_hash: u64) -> impl Iterator<Item = u64> {
        self.pages.range(first_hash..).map(|(&row_hash, _)| row_hash)
    }

    /// Returns some hashes from `first_hash` on, and the one after them.
    pub(super) fn list_hashes(&self, first_hash: u64) -> (Vec<u64>, Option<u64>) {
        let mut hashes = self.iter_hashes(first_hash);
        (hashes.by_ref().take(LISTED_KEY_COUNT).collect(), hashes.next())
    }

    pub(super) fn mark_all_dirty(&mut self) {
        self.dirty_hashes.extend(self.pages.keys());
    }

    /// Removes and returns the records from `first_hash` on.
    pub(super) fn split_off(&mut self, first_hash: u64) -> Self {
        let pages = self.pages.split_off(&first_hash);
        let page_bytes = pages.values().map(|page| page.len() as u64).sum();
        self.page_bytes -= page_bytes;
        Self { pages, page_bytes, dirty_hashes: self.dirty_hashes.split_off(&first_hash) }
    }
}
