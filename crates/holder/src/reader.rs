//! Reads ranges of segments from other processes, and takes each block from any source that has it intact.

use crate::{Address, Body, SegmentId};
use bytes::Bytes;
use listcast_directory::Context;
use listcast_wire::{Backoff, Time};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// The time for the source's disk and the transfer of a chunk, beyond two round trips. A late answer still counts.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(16);
/// After a timeout, new reads ask their other sources first for this long.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);
/// A read fails once each source has declined the next block, or been silent, this many times.
const ROUND_COUNT: usize = 3;

/// Identifies a read of one [`RangeReader`].
pub type RangeReadId = u64;

struct RangeRead {
    segment: SegmentId,
    /// While it is present, only this data is requested, and not its blocks.
    data_range: Option<Range<u32>>,
    missing_blocks: Range<u32>,
    sealed: Vec<u8>,
    /// The first one has the running request.
    sources: VecDeque<Address>,
    /// The requests for the first missing block that have failed.
    failure_count: usize,
    deadline: Time,
}

/// The result of [`RangeReader::start_read`].
pub struct FinishedRead {
    /// The read.
    pub id: RangeReadId,
    /// The verified blocks, or `None` if no source has supplied one of them.
    pub sealed: Option<Vec<u8>>,
    /// The data that [`RangeReader::start_data_read`] has received in place of the blocks.
    pub unverified: Option<Bytes>,
    /// The live sources, starting with the one that was asked last.
    pub sources: Vec<Address>,
}

/// The running reads of one role, whose number the caller limits. Drain [`Self::poll_request`] and [`Self::poll_result`]
/// after every input.
#[derive(Default)]
pub struct RangeReader {
    /// Whether the next requests for blocks are a [`Body::ReadInBackground`].
    pub(crate) is_background: bool,
    reads: BTreeMap<RangeReadId, RangeRead>,
    started_count: u64,
    /// Rises with each timeout and falls with each answer. On a slow link, repeated requests would otherwise fill it.
    timeout_count: u32,
    /// Until when each of these sources is asked last.
    avoided_sources: BTreeMap<Address, Time>,
    requests: VecDeque<(Address, Body)>,
    results: VecDeque<FinishedRead>,
}

impl RangeReader {
    /// Creates a reader whose blocks take only the bandwidth that other traffic leaves. It needs protocol version 5.
    pub fn for_background() -> Self {
        Self { is_background: true, ..Self::default() }
    }

    /// Starts reading `blocks` of `segment`, from the first of `sources` that has them.
    pub fn start_read(
        &mut self,
        context: &Context,
        segment: SegmentId,
        blocks: Range<u32>,
        sources: Vec<Address>,
    ) -> RangeReadId {
        self.add_read(context, RangeRead::new(segment, blocks, sources))
    }

    /// Starts reading `range` of the data of `segment`, for a caller that verifies it. If the first of `sources` does not
    /// supply it, the read goes on with its blocks.
    pub fn start_data_read(
        &mut self,
        context: &Context,
        segment: SegmentId,
        range: Range<u32>,
        sources: Vec<Address>,
    ) -> RangeReadId {
        let read = RangeRead::new(segment, segment.find_blocks(&range), sources);
        let is_possible = context.directory.is_version_5_active() && segment.find_file_range(&range).is_some();
        self.add_read(context, RangeRead { data_range: is_possible.then_some(range), ..read })
    }

    fn add_read(&mut self, context: &Context, mut read: RangeRead) -> RangeReadId {
        self.avoided_sources.retain(|_, end_time| context.now < *end_time);
        read.sources.make_contiguous().sort_by_key(|source| self.avoided_sources.contains_key(source));
        self.started_count += 1;
        self.continue_read(context, self.started_count, read);
        self.started_count
    }

    /// Handles a [`Body::Data`].
    pub fn handle_data(
        &mut self,
        context: &Context,
        from: Address,
        (segment, range): (SegmentId, Range<u32>),
        unverified: Bytes,
    ) {
        let is_waiting = |read: &RangeRead| {
            read.data_range.as_ref() == Some(&range) && read.segment == segment && read.sources[0] == from
        };
        let Some((id, mut read)) = self.reads.extract_if(.., |_, read| is_waiting(read)).next() else { return };
        if unverified.len() == range.len() {
            self.timeout_count = self.timeout_count.saturating_sub(1);
            let (unverified, sources) = (Some(unverified), read.sources.into());
            self.results.push_back(FinishedRead { id, sealed: None, unverified, sources });
        } else {
            read.record_failure();
            self.continue_read(context, id, read);
        }
    }

    /// Ends every read without a result.
    pub fn cancel_reads(&mut self) {
        *self = Self { started_count: self.started_count, ..Self::default() };
    }

    /// Handles a [`Body::Blocks`]. The checksums show what it answers, so it needs no request ID.
    pub fn handle_blocks(
        &mut self,
        context: &Context,
        from: Address,
        (segment, first_block): (SegmentId, u32),
        sealed: Bytes,
    ) {
        let is_waiting = |read: &RangeRead| {
            (read.segment, read.missing_blocks.start) == (segment, first_block)
                && read.data_range.is_none()
                && read.sources.contains(&from)
        };
        let reads: Vec<_> = self.reads.extract_if(.., |_, read| is_waiting(read)).collect();
        let payloads = std::iter::repeat_n(sealed, reads.len());
        for ((id, mut read), mut sealed) in reads.into_iter().zip(payloads.map(Vec::from)) {
            let block_count = segment.verify_blocks(&read.missing_blocks, &mut sealed).block_count;
            let is_from_asked_source = read.sources.front() == Some(&from);
            if block_count > 0 {
                self.timeout_count = self.timeout_count.saturating_sub((read.failure_count == 0).into());
                (read.missing_blocks.start, read.failure_count) = (first_block + block_count, 0);
                if read.sealed.is_empty() { read.sealed = sealed } else { read.sealed.extend(sealed) }
            } else if is_from_asked_source {
                read.record_failure();
            } else {
                self.reads.insert(id, read);
                continue;
            }
            self.continue_read(context, id, read);
        }
    }

    /// Asks another source wherever one is late or has gone down.
    pub fn run_timers(&mut self, context: &Context) {
        let is_late = |read: &RangeRead| read.deadline <= context.now;
        let is_failed = |read: &RangeRead| is_late(read) || !is_reachable(context, &read.sources[0]);
        let reads: Vec<_> = self.reads.extract_if(.., |_, read| is_failed(read)).collect();
        self.timeout_count = (self.timeout_count + u32::from(reads.iter().any(|(_, read)| is_late(read)))).min(4);
        for (id, mut read) in reads {
            // A read in the background is late whenever other traffic fills the link.
            self.avoided_sources
                .extend((!self.is_background).then(|| (read.sources[0], context.now + AVOIDANCE_DURATION)));
            read.record_failure();
            self.continue_read(context, id, read);
        }
    }

    fn continue_read(&mut self, context: &Context, id: RangeReadId, mut read: RangeRead) {
        read.sources.retain(|source| is_reachable(context, source));
        let is_complete = read.missing_blocks.is_empty();
        if is_complete || read.failure_count >= ROUND_COUNT * read.sources.len() {
            let sealed = is_complete.then_some(read.sealed);
            return self.results.push_back(FinishedRead { id, sealed, unverified: None, sources: read.sources.into() });
        }
        let (source, blocks) = (read.sources[0], read.segment.get_first_chunk(&read.missing_blocks));
        let request = match read.data_range.clone() {
            Some(range) => Body::ReadData { segment: read.segment, range },
            None if self.is_background => Body::ReadInBackground { segment: read.segment, blocks },
            None => Body::Read { segment: read.segment, blocks },
        };
        self.requests.push_back((source, request));
        let timeout = Backoff::compute_delay(READ_TIMEOUT, MAX_READ_TIMEOUT, self.timeout_count);
        read.deadline = context.now + timeout + 2 * context.get_round_trip(source.endpoint).get_timeout();
        self.reads.insert(id, read);
    }

    /// Returns the next message to send.
    pub fn poll_request(&mut self) -> Option<(Address, Body)> {
        self.requests.pop_front()
    }

    /// Returns the next read that has ended.
    pub fn poll_result(&mut self) -> Option<FinishedRead> {
        self.results.pop_front()
    }

    /// Returns when [`Self::run_timers`] must run next.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.reads.values().map(|read| read.deadline).min()
    }
}

impl RangeRead {
    fn new(segment: SegmentId, blocks: Range<u32>, sources: Vec<Address>) -> Self {
        let (missing_blocks, sources) = (blocks.start..blocks.end.min(segment.get_blocks().end), sources.into());
        let (sealed, deadline) = Default::default();
        Self { segment, data_range: None, missing_blocks, sealed, sources, failure_count: 0, deadline }
    }

    fn record_failure(&mut self) {
        self.data_range = None;
        self.failure_count += 1;
        self.sources.rotate_left(1);
    }
}

fn is_reachable(context: &Context, source: &Address) -> bool {
    source.endpoint == context.local || context.directory.is_live(source.endpoint)
}
