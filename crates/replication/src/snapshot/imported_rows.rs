//! Compares the rows that two replicas have converted from another format, so that a snapshot has only the difference.
//!
//! Those rows have no log index of their own, and the converted logs do not show where they diverge. So the sender lists
//! the digests of its rows, page by page, and the receiver answers with those that it lacks. The receiver keeps every row
//! that matches, and changes nothing before it installs the snapshot.

use super::{Item, compute_digest};
use crate::StateMachine;
use crate::message::RowDigests;
use bytes::Bytes;
use listcast_storage::{KeyRange, Read, ReadId, ReadResult, Region, Row, Storage};
use listcast_wire::encode_into;
use rustc_hash::FxHashSet;

/// The log index of all converted rows, on every replica.
pub const IMPORTED_ROW_INDEX: u64 = 1;

/// A page costs a round trip, and a read at each end.
const PAGE_BYTES: usize = 2 << 20;
/// The further rows that the receiver lacks become holes.
const MAX_INCLUDED_BYTES: usize = 48 << 20;
/// The limit on those holes, and on the ranges that the receiver discards. The last one covers all further keys.
const MAX_RANGE_COUNT: usize = 256;
const MAX_UNMATCHED_ROW_COUNT: usize = 1 << 20;

fn get_region(keys: KeyRange) -> Region {
    Region { keys, indexes: IMPORTED_ROW_INDEX..=IMPORTED_ROW_INDEX }
}

/// Returns the keys of `keys` that follow those which `result` covers, if there are any.
fn get_remaining_keys(keys: KeyRange, result: &ReadResult) -> Option<KeyRange> {
    Some(KeyRange { start: result.covered.keys.end.clone(), ..keys }).filter(|keys| keys.start < keys.end)
}

/// Adds `key` to the last of `ranges` or, with `starts_range`, as a new one.
fn add_key(ranges: &mut Vec<KeyRange>, key: &[u8], starts_range: bool) {
    let range = KeyRange::from_inclusive(key, key);
    match ranges.last_mut().filter(|_| !starts_range) {
        Some(last) => last.end = range.end,
        None => ranges.push(range),
    }
}

pub(super) struct RowDigestSender {
    seed: u64,
    remaining_keys: Option<KeyRange>,
    read_id: Option<ReadId>,
    /// The digests of `rows`, until they are sent.
    unsent_page: Option<RowDigests>,
    rows: Vec<Row>,
    included_bytes: usize,
    omitted_ranges: Vec<KeyRange>,
    /// Whether the receiver has a row that follows the last omitted one.
    follows_match: bool,
}

impl RowDigestSender {
    pub fn new(keys: KeyRange, seed: u64) -> Self {
        Self {
            seed,
            remaining_keys: Some(keys),
            read_id: None,
            unsent_page: None,
            rows: Vec::new(),
            included_bytes: 0,
            omitted_ranges: Vec::new(),
            follows_match: false,
        }
    }

    pub fn is_reading(&self, read_id: ReadId) -> bool {
        self.read_id == Some(read_id)
    }

    /// Returns the next page once it has been read. The previous one must have been answered.
    pub fn poll_page(&mut self, storage: &mut dyn Storage) -> Option<RowDigests> {
        if self.unsent_page.is_none() && self.read_id.is_none() {
            self.read_id = Some(storage.start_read(Read::Scan(get_region(self.remaining_keys.clone()?)), PAGE_BYTES));
        }
        self.unsent_page.take()
    }

    pub fn handle_read(&mut self, result: ReadResult) {
        self.remaining_keys = self.remaining_keys.take().and_then(|keys| get_remaining_keys(keys, &result));
        let digests = result.rows.iter().map(|row| compute_digest(self.seed, &row.key, &row.value)).collect();
        let holes = result.holes.iter().filter_map(|hole| Some(hole.intersect(&result.covered)?.keys)).collect();
        self.unsent_page = Some(RowDigests { keys: result.covered.keys, holes, digests });
        (self.read_id, self.rows) = (None, result.rows);
    }

    /// Encodes the rows of the last page that have `missing_digests`. Returns whether that page was the last of all.
    pub fn handle_answer(&mut self, missing_digests: Vec<[u8; 8]>, encoded_items: &mut Vec<u8>) -> bool {
        let missing_digests: FxHashSet<_> = missing_digests.into_iter().collect();
        for row in std::mem::take(&mut self.rows) {
            if !missing_digests.contains(&compute_digest(self.seed, &row.key, &row.value)) {
                self.follows_match = true;
            } else if self.included_bytes < MAX_INCLUDED_BYTES {
                self.included_bytes += size_of::<Row>() + row.key.len() + row.value.len();
                encode_into(&Item::Row(row), encoded_items);
            } else {
                let has_room = self.omitted_ranges.len() < MAX_RANGE_COUNT;
                add_key(&mut self.omitted_ranges, &row.key, std::mem::take(&mut self.follows_match) && has_room);
            }
        }
        if self.remaining_keys.is_none() {
            encode_into(&Item::OmittedRows(std::mem::take(&mut self.omitted_ranges)), encoded_items);
        }
        self.remaining_keys.is_none()
    }
}

#[derive(Default)]
pub(super) struct RowDigestReceiver {
    /// The running read, and the keys of the page from its start on.
    read: Option<(ReadId, KeyRange)>,
    /// The digests of the last page that no row has matched.
    pub missing_digests: FxHashSet<[u8; 8]>,
    /// The keys of which the snapshot may lack rows that this replica lacks too.
    pub holes: Vec<KeyRange>,
    /// This replica's holes, whose rows the sender includes.
    own_holes: Vec<Region>,
    /// The rows that the sender does not have, each with whether a row that stays precedes it.
    unmatched_keys: Vec<(Bytes, bool)>,
    follows_match: bool,
}

impl RowDigestReceiver {
    pub fn get_read_id(&self) -> Option<ReadId> {
        self.read.as_ref().map(|(read_id, _)| *read_id)
    }

    pub fn handle_page(&mut self, storage: &mut dyn Storage, RowDigests { keys, holes, digests }: RowDigests) {
        self.missing_digests = digests.into_iter().collect();
        self.holes.extend(holes);
        self.start_read(storage, keys);
    }

    fn start_read(&mut self, storage: &mut dyn Storage, keys: KeyRange) {
        self.read = Some((storage.start_read(Read::Scan(get_region(keys.clone())), PAGE_BYTES), keys));
    }

    pub fn handle_read(&mut self, storage: &mut dyn Storage, seed: u64, result: ReadResult) {
        for row in &result.rows {
            let is_match = self.missing_digests.remove(&compute_digest(seed, &row.key, &row.value));
            if is_match || self.holes.iter().any(|hole| hole.contains(&row.key)) {
                self.follows_match = true;
            } else if self.unmatched_keys.len() <= MAX_UNMATCHED_ROW_COUNT {
                self.unmatched_keys.push((Bytes::copy_from_slice(&row.key), std::mem::take(&mut self.follows_match)));
            }
        }
        self.own_holes.extend(result.holes.iter().filter_map(|hole| hole.intersect(&result.covered)));
        if let Some(keys) = self.read.take().and_then(|(_, keys)| get_remaining_keys(keys, &result)) {
            self.start_read(storage, keys);
        }
    }

    /// Makes the imported rows of `keys` those of the sender, whose snapshot has `state` and `rows`.
    pub fn install_rows(mut self, storage: &mut dyn Storage, keys: &KeyRange, state: &impl StateMachine, rows: &[Row]) {
        let (mut discarded_ranges, mut starts_range) = (Vec::new(), true);
        for (ordinal, (key, follows_match)) in self.unmatched_keys.iter().enumerate() {
            starts_range |= follows_match;
            if ordinal == MAX_UNMATCHED_ROW_COUNT || discarded_ranges.len() == MAX_RANGE_COUNT {
                let further_keys = KeyRange { start: key.clone(), end: keys.end.clone() };
                discarded_ranges.push(further_keys.clone());
                self.holes.push(further_keys);
                break;
            }
            // Most are messages that the sender has dropped since. A compaction removes those.
            if state.is_row_live(key, IMPORTED_ROW_INDEX) {
                add_key(&mut discarded_ranges, key, std::mem::take(&mut starts_range));
            }
        }
        self.own_holes.iter().for_each(|hole| storage.fill_hole(hole));
        discarded_ranges.into_iter().for_each(|range| storage.discard_rows(get_region(range)));
        let region = get_region(keys.clone());
        for row in rows.iter().filter(|row| region.contains(&row.key, row.index)) {
            storage.put_row(&row.key, row.index, &row.value);
        }
        for hole in self.holes.into_iter().filter_map(|hole| get_region(hole).intersect(&region)) {
            storage.add_hole(hole);
        }
    }
}
