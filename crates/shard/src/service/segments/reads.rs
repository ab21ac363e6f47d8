//! Completes a read of message rows from the segments, before the part that has started it sees the result.
//!
//! A complete result without a retained message gives its reader a gap. So a result stays complete only if the locations
//! were read completely, the table did not change meanwhile, no accepted loss may have taken a location, and every
//! extent with a missing message has been read.

use super::ReadPurpose;
use crate::service::Server;
use crate::state::extents::{self, Location};
use crate::state::rows;
use crate::state::segments::SegmentIndex;
use bytes::Bytes;
use listcast_group::{GroupName, Sequence};
use listcast_holder::MAX_DATA_READ_BYTES;
use listcast_storage::{ReadId, ReadResult, Row};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// One read takes extents up to the one that reaches this size. Its result then covers fewer keys.
const MAX_READ_BYTES: usize = 256 << 10;
/// Further requests wait. Their callers limit the number of results.
const MAX_REQUEST_COUNT: usize = 256;

/// A result that lacks retained messages.
struct SealedRead {
    name: GroupName,
    result: ReadResult,
    /// In ascending order, and within one lookup prefix.
    missing_sequences: Vec<Sequence>,
    /// The table's change count when the read of the locations started.
    change_count: u64,
    request_count: usize,
}

/// The original read that waits for extents.
pub(super) enum Requester {
    Messages(ReadId),
    Key(ReadId),
}

/// The request for adjacent extents of one group and one segment.
pub(super) struct ExtentRead {
    requester: Requester,
    name: GroupName,
    index: SegmentIndex,
    range: Range<u32>,
    /// An index within the region of the segment, and so of each that replaces it. A deletion finds them by it.
    row_index: u64,
    locations: Vec<Location>,
}

#[derive(Default)]
pub(super) struct SealedReads {
    /// By the ID of the original read.
    running: BTreeMap<ReadId, SealedRead>,
    /// The original read of each read of locations.
    location_reads: BTreeMap<ReadId, ReadId>,
    waiting_requests: VecDeque<ExtentRead>,
    running_request_count: usize,
}

impl ExtentRead {
    pub fn new(requester: Requester, name: GroupName, index: SegmentIndex, location: Location) -> Self {
        Self { requester, name, index, row_index: 0, range: location.range.clone(), locations: vec![location] }
    }

    /// Returns the values in `data`, which is that of `self.range`.
    fn decode_values(&self, data: &[u8], is_verified: bool) -> Option<Vec<(Sequence, Bytes)>> {
        let decode = if is_verified { extents::decode_extent } else { extents::decode_unverified_extent };
        self.locations.iter().try_fold(Vec::new(), |mut values, location| {
            let offset = (location.range.start - self.range.start) as usize;
            values.extend(decode(&self.name, location, data.get(offset..offset + location.range.len())?)?);
            Some(values)
        })
    }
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
        let mut read = SealedRead { name, result, missing_sequences, change_count, request_count: 0 };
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
        let missing = ranges
            .flat_map(|(first, last)| first..=last)
            .filter(|sequence| !has_row(sequence) && group.find_deleted(*sequence).is_none());
        let mut key = result.covered.keys.start.to_vec();
        let is_covered = |sequence: &Sequence| {
            key.last_chunk_mut().into_iter().for_each(|suffix| *suffix = sequence.to_be_bytes());
            result.covered.keys.contains(&key)
        };
        let mut missing = missing.take_while(is_covered).peekable();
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
        read.result.is_complete &= !self.may_lack_locations(&read.name);
        let requests = self.plan_requests(read_id, &mut read, &locations.rows);
        read.request_count = requests.len();
        self.continue_sealed_read(read_id, read);
        self.queue_requests(requests);
        None
    }

    /// Returns the requests for those extents in `location_rows` that have a missing message of `read`.
    fn plan_requests(&self, read_id: ReadId, read: &mut SealedRead, location_rows: &[Row]) -> Vec<ExtentRead> {
        let (mut requests, mut byte_count) = (Vec::<ExtentRead>::new(), 0);
        // The row of a removed segment stays until a compaction.
        for row in location_rows.iter().filter(|row| self.state.segments.get_segment(row.index).is_some()) {
            let Some((location, last)) = extents::decode_location(row).filter(|(next, _)| !next.range.is_empty())
            else {
                read.result.is_complete = false;
                continue;
            };
            let is_in_extent = |sequence: &&Sequence| (location.first..=last).contains(sequence);
            let Some(&first_missing) = read.missing_sequences.iter().find(is_in_extent) else { continue };
            if byte_count >= MAX_READ_BYTES {
                read.truncate_result(first_missing);
                break;
            }
            byte_count += location.range.len();
            match requests.last_mut() {
                Some(request)
                    if (request.index, request.range.end) == (row.index, location.range.start)
                        && request.range.len() + location.range.len() <= MAX_DATA_READ_BYTES =>
                {
                    request.range.end = location.range.end;
                    request.locations.push(location);
                }
                _ => {
                    requests.push(ExtentRead::new(Requester::Messages(read_id), read.name.clone(), row.index, location))
                }
            }
        }
        requests
    }

    /// Adds `requests` to those that wait, and starts as many as may run.
    pub(super) fn queue_requests(&mut self, requests: Vec<ExtentRead>) {
        self.service.segments.reads.waiting_requests.extend(requests);
        while self.service.segments.reads.running_request_count < MAX_REQUEST_COUNT
            && let Some(mut request) = self.service.segments.reads.waiting_requests.pop_front()
        {
            let Some(segment) = self.state.segments.get_segment(request.index) else {
                self.finish_request(request, None);
                continue;
            };
            request.row_index = *segment.region.indexes.end();
            let (sources, range, segments) =
                (self.list_sources(segment), request.range.clone(), &mut self.service.segments);
            let id = segments.reader.start_data_read(self.context, segment.id, range.clone(), sources);
            segments.range_reads.insert(id, (ReadPurpose::Extents(request), segment.id, range));
            segments.reads.running_request_count += 1;
        }
    }

    /// Handles the end of `request`, which has at most one of the `verified` and the `unverified` data.
    pub(super) fn handle_extents(&mut self, request: ExtentRead, verified: Option<Vec<u8>>, unverified: Option<Bytes>) {
        let data = verified.as_deref().or(unverified.as_deref());
        let values = data.and_then(|data| request.decode_values(data, verified.is_some()));
        if values.is_none() && unverified.is_some() && self.state.segments.get_segment(request.index).is_some() {
            // The extents are damaged or have no checksums. Blocks are verified, and come from any holder that has them.
            return self.start_range_read(request.index, request.range.clone(), ReadPurpose::Extents(request));
        }
        self.service.segments.reads.running_request_count -= 1;
        self.finish_request(request, values);
        self.queue_requests(Vec::new());
    }

    fn finish_request(&mut self, request: ExtentRead, values: Option<Vec<(Sequence, Bytes)>>) {
        match request.requester {
            Requester::Messages(read_id) => self.add_sealed_messages(read_id, request.row_index, values),
            Requester::Key(read_id) => self.handle_bucket(read_id, values),
        }
    }

    fn add_sealed_messages(&mut self, read_id: ReadId, index: u64, messages: Option<Vec<(Sequence, Bytes)>>) {
        let mut read = self.service.segments.reads.running.remove(&read_id).expect("a result waits for each request");
        read.result.is_complete &= messages.is_some();
        let mut messages = messages.unwrap_or_default();
        messages.retain(|(sequence, _)| read.missing_sequences.binary_search(sequence).is_ok());
        self.environment.statistics.sealed_read_count += messages.len() as u64;
        let prefix = rows::get_message_key(&read.name, 0);
        let prefix = &prefix[..prefix.len() - size_of::<Sequence>()];
        let mut keys = Vec::with_capacity(messages.len() * (prefix.len() + size_of::<Sequence>()));
        for (sequence, _) in &messages {
            keys.extend_from_slice(prefix);
            keys.extend(sequence.to_be_bytes());
        }
        let mut keys = Bytes::from(keys);
        let create_row = |(_, value)| Row { key: keys.split_to(prefix.len() + size_of::<Sequence>()), index, value };
        read.result.rows.extend(messages.into_iter().map(create_row));
        read.request_count -= 1;
        self.continue_sealed_read(read_id, read);
    }

    fn continue_sealed_read(&mut self, id: ReadId, mut read: SealedRead) {
        if read.request_count > 0 {
            self.service.segments.reads.running.insert(id, read);
        } else {
            read.result.rows.sort_by(|first, second| first.key.cmp(&second.key));
            self.deliver_read(id, read.result);
        }
    }
}
