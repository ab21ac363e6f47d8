//! Completes a read of message rows from the segments, before the part that has started it sees the result.
//!
//! A complete result without a retained message gives its reader a gap. So a result stays complete only if the locations
//! were read completely, the table did not change meanwhile, and every extent with a missing message has been read.

use super::ReadPurpose;
use crate::service::Server;
use crate::state::extents::{self, Location};
use crate::state::rows;
use listcast_group::{GroupName, Sequence};
use listcast_storage::{ReadId, ReadResult, Row};
use std::collections::BTreeMap;

/// One read takes extents up to the one that reaches this size. Its result then covers fewer keys.
const MAX_READ_BYTES: usize = 256 << 10;
/// Past this many running reads of extents, a result stays incomplete, and its caller tries again.
const MAX_EXTENT_READ_COUNT: usize = 512;

/// A result that lacks retained messages.
struct SealedRead {
    name: GroupName,
    result: ReadResult,
    /// In ascending order, and within one lookup prefix.
    missing_sequences: Vec<Sequence>,
    /// The table's change count when the read of the locations started.
    change_count: u64,
    running_extent_count: usize,
}

pub(super) struct ExtentRead {
    read_id: ReadId,
    location: Location,
}

#[derive(Default)]
pub(super) struct SealedReads {
    /// By the ID of the original read.
    running: BTreeMap<ReadId, SealedRead>,
    /// The original read of each read of locations.
    location_reads: BTreeMap<ReadId, ReadId>,
}

impl SealedRead {
    /// Makes the result say nothing about `sequence` and the later ones.
    fn truncate_result(&mut self, sequence: Sequence) {
        let (end, keys) = (rows::get_message_key(&self.name, sequence), &mut self.result.covered.keys);
        keys.end = keys.end.clone().min(end.into());
        self.result.rows.retain(|row| keys.contains(&row.key));
    }
}

impl Server<'_> {
    /// Returns `result` unless it is of one group's messages, and lacks some that a segment may have.
    pub(super) fn complete_from_segments(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let Some((name, missing_sequences)) = self.find_missing_sequences(&result) else { return Some(result) };
        let (first, change_count) = (missing_sequences[0], self.state.segments.change_count);
        let location_read_id = self.start_read(extents::get_location_read(&name, first), usize::MAX);
        let mut read = SealedRead { name, result, missing_sequences, change_count, running_extent_count: 0 };
        read.truncate_result(rows::get_last_readable(first).saturating_add(1));
        self.service.segments.reads.location_reads.insert(location_read_id, id);
        self.service.segments.reads.running.insert(id, read);
        None
    }

    fn find_missing_sequences(&self, result: &ReadResult) -> Option<(GroupName, Vec<Sequence>)> {
        let (name, first) =
            (self.state.segments.len() > 0).then(|| rows::parse_message_key(&result.covered.keys.start))??;
        let group = self.state.groups.get(&name)?;
        let ranges = group.iter_retained(first.saturating_sub(1), group.get_first_unstored_sequence() - 1);
        let has_row = |sequence: &Sequence| {
            result.rows.binary_search_by_key(&Some(&sequence.to_be_bytes()), |row| row.key.last_chunk()).is_ok()
        };
        let missing = ranges.flat_map(|(first, last)| first..=last).filter(|sequence| !has_row(sequence));
        let mut missing =
            missing.take_while(|&next| result.covered.keys.contains(&rows::get_message_key(&name, next))).peekable();
        let last = rows::get_last_readable(*missing.peek()?);
        let sequences = missing.take_while(|&sequence| sequence <= last).collect();
        Some((name, sequences))
    }

    /// Returns `locations` unless a result has waited for them.
    pub(super) fn handle_location_read(&mut self, id: ReadId, locations: ReadResult) -> Option<ReadResult> {
        let reads = &mut self.service.segments.reads;
        let Some(read_id) = reads.location_reads.remove(&id) else { return Some(locations) };
        let mut read = reads.running.remove(&read_id).expect("a result waits for each read of locations");
        // A read that has gone to other replicas may cover fewer keys than it was asked for.
        let region = extents::get_location_read(&read.name, read.missing_sequences[0]).get_region();
        read.result.is_complete &= locations.is_complete && locations.covered.keys == region.keys;
        read.result.is_complete &= read.change_count == self.state.segments.change_count;
        let mut byte_count = 0;
        for row in &locations.rows {
            // The row of a removed segment stays until a compaction.
            if self.state.segments.get_segment(row.index).is_none() {
                continue;
            }
            let Some((location, last)) = extents::decode_location(row) else {
                read.result.is_complete = false;
                continue;
            };
            let is_in_extent = |sequence: &&Sequence| (location.first..=last).contains(sequence);
            let Some(&first_missing) = read.missing_sequences.iter().find(is_in_extent) else { continue };
            if byte_count >= MAX_READ_BYTES || self.service.segments.range_reads.len() >= MAX_EXTENT_READ_COUNT {
                if byte_count > 0 {
                    read.truncate_result(first_missing)
                } else {
                    read.result.is_complete = false
                }
                break;
            }
            (byte_count, read.running_extent_count) =
                (byte_count + location.range.len(), read.running_extent_count + 1);
            self.start_range_read(
                row.index,
                location.range.clone(),
                ReadPurpose::Extent(ExtentRead { read_id, location }),
            );
        }
        self.continue_sealed_read(read_id, read);
        None
    }

    pub(super) fn handle_extent(&mut self, ExtentRead { read_id, location }: ExtentRead, data: Option<Vec<u8>>) {
        let mut read = self.service.segments.reads.running.remove(&read_id).expect("a result waits for each extent");
        let messages = data.and_then(|data| extents::decode_extent(&read.name, &location, &data));
        read.result.is_complete &= messages.is_some();
        for (sequence, value) in messages.into_iter().flatten() {
            if read.missing_sequences.binary_search(&sequence).is_ok() {
                // No reader of messages uses the index.
                read.result.rows.push(Row { key: rows::get_message_key(&read.name, sequence).into(), index: 0, value });
                self.environment.statistics.sealed_read_count += 1;
            }
        }
        read.running_extent_count -= 1;
        self.continue_sealed_read(read_id, read);
    }

    fn continue_sealed_read(&mut self, id: ReadId, mut read: SealedRead) {
        if read.running_extent_count > 0 {
            self.service.segments.reads.running.insert(id, read);
        } else {
            read.result.rows.sort_by(|first, second| first.key.cmp(&second.key));
            self.deliver_read(id, read.result);
        }
    }
}
