//! Reads the disk for other processes and for the scrub, and finds damage.

use super::Holder;
use crate::blocks::CHUNK_BLOCK_COUNT;
use crate::{Address, Body, CopyId, Operation, OperationId, Output, Role, SegmentId};
use listcast_directory::Context;
use listcast_wire::{Backoff, Lane, Threshold, ThresholdKind, Time};
use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::time::Duration;

/// Further requests are declined, and go to another holder.
const MAX_READ_COUNT: usize = 1024;
const MAX_READING_BYTES: usize = 16 << 20;
/// The scrub reads the blocks of one chunk per interval, from as many copies as that takes. That is 22 GB a day.
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a pass doubles up to this, so that a holder with few copies does not read them over and over.
const MAX_SCRUB_PAUSE: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(3600), Duration::from_secs(8));

enum Purpose {
    /// The requester and the lane of its answer are `None` for the scrub.
    Blocks(Range<u32>, Option<(Address, Lane)>),
    Data(Range<u32>, Address),
    /// The first block, which shows that the disk is readable before this query is answered.
    Probe(Address, Vec<CopyId>),
}

struct DiskRead {
    copy: CopyId,
    byte_count: usize,
    purpose: Purpose,
}

#[derive(Default)]
pub(super) struct Reads {
    running: BTreeMap<OperationId, DiskRead>,
    running_bytes: usize,
    pub scrub_time: Time,
    /// The copy and the block at which the scrub continues.
    scrub_cursor: Option<(CopyId, u32)>,
    scrub_backoff: Backoff,
}

impl Reads {
    pub fn count_running(&self) -> usize {
        self.running.len()
    }
}

impl Purpose {
    fn is_scrub(&self) -> bool {
        matches!(self, Self::Blocks(_, None))
    }

    fn is_uncached(&self) -> bool {
        self.is_scrub() || matches!(self, Self::Probe(..))
    }
}

impl Holder {
    /// Returns the copy of `segment` to read, unless too many reads are running.
    fn find_readable_copy(&self, segment: SegmentId) -> Option<CopyId> {
        let has_room = self.reads.running.len() < MAX_READ_COUNT && self.reads.running_bytes < MAX_READING_BYTES;
        self.find_best_copy(segment).filter(|_| has_room).map(|(copy, _)| copy)
    }

    pub(super) fn serve_read(&mut self, (from, lane): (Address, Lane), segment: SegmentId, blocks: Range<u32>) {
        match self.find_readable_copy(segment) {
            Some(copy) => self.start_block_read(copy, &blocks, Some((from, lane))),
            None => {
                self.send_message(
                    from,
                    Body::Blocks { segment, first_block: blocks.start, sealed: Default::default() },
                );
            }
        }
    }

    pub(super) fn serve_data_read(&mut self, from: Address, segment: SegmentId, range: Range<u32>) {
        match self.find_readable_copy(segment).zip(segment.find_file_range(&range)) {
            Some((copy, offsets)) => self.start_disk_read(copy, offsets, Purpose::Data(range, from)),
            None => self.send_message(from, Body::Data { segment, range, unverified: Default::default() }),
        }
    }

    /// Answers a query once a read of one of its `copies` has ended, so that a disk that hangs confirms none.
    pub(super) fn serve_query(&mut self, from: Address, copies: Vec<CopyId>) {
        let Some(&copy) = copies.iter().find(|id| self.copies.get(id).is_some_and(|copy| !copy.is_damaged)) else {
            return self.answer_query(from, copies);
        };
        if self.find_readable_copy(copy.segment).is_some() {
            self.start_disk_read(copy, 0..copy.segment.get_file_offset(1), Purpose::Probe(from, copies));
        }
    }

    fn answer_query(&mut self, to: Address, copies: Vec<CopyId>) {
        self.send_message(to, self.create_report(&copies));
    }

    /// Reads the first chunk of `blocks`.
    fn start_block_read(&mut self, copy: CopyId, blocks: &Range<u32>, requester: Option<(Address, Lane)>) {
        let blocks = copy.segment.get_first_chunk(blocks);
        let offsets = copy.segment.get_file_offset(blocks.start)..copy.segment.get_file_offset(blocks.end);
        self.start_disk_read(copy, offsets, Purpose::Blocks(blocks, requester));
    }

    fn start_disk_read(&mut self, copy: CopyId, offsets: Range<u64>, purpose: Purpose) {
        let (offset, byte_count) = (offsets.start, (offsets.end - offsets.start) as usize);
        let id = self.start_operation(Operation::Read { copy, offset, byte_count, is_uncached: purpose.is_uncached() });
        self.reads.running_bytes += byte_count;
        self.reads.running.insert(id, DiskRead { copy, byte_count, purpose });
    }

    pub(super) fn run_scrub(&mut self, context: &Context) {
        if context.now < self.reads.scrub_time || self.copies.is_empty() {
            return;
        }
        self.reads.scrub_time = context.now + SCRUB_INTERVAL;
        if self.reads.running.values().any(|read| read.purpose.is_scrub()) {
            return;
        }
        let mut remaining_count = CHUNK_BLOCK_COUNT;
        while remaining_count > 0 {
            let Some((copy, block)) = self.find_scrub_position(context) else {
                let pause = self.reads.scrub_backoff.next_delay(SCRUB_INTERVAL, MAX_SCRUB_PAUSE.get());
                self.reads.scrub_time = context.now + if self.health.has_failures() { SCRUB_INTERVAL } else { pause };
                return self.reads.scrub_cursor = self.copies.keys().next().map(|id| (*id, 0));
            };
            let blocks = copy.segment.get_first_chunk(&(block..block + remaining_count));
            remaining_count -= (blocks.end - blocks.start).max(1);
            self.reads.scrub_cursor = Some((copy, blocks.end));
            self.start_block_read(copy, &blocks, None);
        }
    }

    /// Returns the copy and the block that the scrub reads next, or `None` at the end of a pass.
    fn find_scrub_position(&self, context: &Context) -> Option<(CopyId, u32)> {
        let next_copy = match self.reads.scrub_cursor {
            // The first blocks of a damaged copy only show whether the disk is readable.
            Some((id, block))
                if block < id.segment.get_blocks().end
                    && self.copies.get(&id).is_some_and(|copy| block == 0 || !copy.is_damaged) =>
            {
                return Some((id, block));
            }
            Some((id, _)) => self.copies.range((Bound::Excluded(id), Bound::Unbounded)).next().map(|(id, _)| id),
            // Each run starts at another copy, so frequent restarts leave none out.
            None => self.copies.keys().nth(context.local.incarnation as usize % self.copies.len()),
        };
        next_copy.map(|id| (*id, 0))
    }

    /// Returns `result` unless `id` is a read.
    pub(super) fn handle_disk_read(
        &mut self,
        context: &Context,
        id: OperationId,
        result: io::Result<Vec<u8>>,
    ) -> Option<io::Result<Vec<u8>>> {
        let Some(DiskRead { copy, byte_count, purpose }) = self.reads.running.remove(&id) else { return Some(result) };
        self.reads.running_bytes -= byte_count;
        let is_first_failure = result.is_err() && self.copies.get(&copy).is_some_and(|copy| !copy.is_damaged);
        self.health.record_read(result.is_ok(), is_first_failure);
        if is_first_failure {
            // The scrub shows whether the other copies are affected too.
            self.reads.scrub_time = self.reads.scrub_time.min(context.now + SCRUB_INTERVAL);
            self.record_damage(context, copy);
        }
        let mut sealed =
            result.inspect_err(|error| tracing::debug!(%copy, %error, "cannot read a copy")).unwrap_or_default();
        let (blocks, requester) = match purpose {
            Purpose::Blocks(blocks, requester) => (blocks, requester),
            Purpose::Probe(requester, copies) => {
                if is_first_failure {
                    self.health.record_failed_probe();
                }
                self.review_health(context);
                self.answer_query(requester, copies);
                return None;
            }
            // If the data is wrong, its reader asks for the blocks next, which shows the damage.
            Purpose::Data(range, requester) => {
                SegmentId::remove_block_trailers(&range, &mut sealed);
                self.statistics.served_bytes += sealed.len() as u64;
                self.send_message(requester, Body::Data { segment: copy.segment, range, unverified: sealed.into() });
                return None;
            }
        };
        let verified = copy.segment.verify_blocks(&blocks, &mut sealed);
        if verified.is_corrected || (verified.block_count as usize) < blocks.len() {
            self.record_damage(context, copy);
        }
        if let Some((requester, lane)) = requester {
            self.statistics.served_bytes += sealed.len() as u64;
            let body = Body::Blocks { segment: copy.segment, first_block: blocks.start, sealed: sealed.into() };
            self.outputs.push_back(Output { lane, ..Output::new(Role::Holder, requester, body) });
        }
        None
    }

    /// A damaged copy stays until it has been replaced, so an error that says nothing about the data costs only a pull.
    /// A restart forgets only the errors of a disk that is unreadable as a whole.
    fn record_damage(&mut self, context: &Context, id: CopyId) {
        if self.copies.get(&id).is_none_or(|copy| copy.is_damaged) {
            return;
        }
        tracing::warn!(copy = %id, "a copy of a sealed segment is damaged");
        self.statistics.damage_count += 1;
        // The intact copies of a segment are links to one file.
        let ids: Vec<_> = self.iter_segment_copies(id.segment).map(|(id, _)| *id).collect();
        for id in &ids {
            self.copies.entry(*id).and_modify(|copy| copy.is_damaged = true);
            if !self.health.is_unreadable {
                self.start_operation(Operation::MarkDamaged(*id));
            }
        }
        self.send_reports(context, ids);
    }
}
