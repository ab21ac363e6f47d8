//! Reads the disk for other processes and for the scrub, and finds damage.

use super::Holder;
use crate::{Address, Body, CopyId, Operation, OperationId, SegmentId};
use listcast_directory::Context;
use listcast_wire::Time;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::time::Duration;

/// Further requests are declined, and go to another holder.
const MAX_READ_COUNT: usize = 64;
/// The scrub reads one chunk per interval, which is 22 GB a day.
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);

struct DiskRead {
    copy: CopyId,
    blocks: Range<u32>,
    /// `None` for the scrub.
    requester: Option<Address>,
}

#[derive(Default)]
pub(super) struct Reads {
    running: BTreeMap<OperationId, DiskRead>,
    pub scrub_time: Time,
    /// The copy and the block at which the scrub continues.
    scrub_cursor: Option<(CopyId, u32)>,
}

impl Reads {
    pub fn count_running(&self) -> usize {
        self.running.len()
    }
}

impl Holder {
    pub(super) fn serve_read(&mut self, from: Address, segment: SegmentId, blocks: Range<u32>) {
        match self.find_best_copy(segment).filter(|_| self.reads.running.len() < MAX_READ_COUNT) {
            Some((copy, _)) => self.start_disk_read(copy, &blocks, Some(from)),
            None => {
                self.send_message(
                    from,
                    Body::Blocks { segment, first_block: blocks.start, sealed: Default::default() },
                );
            }
        }
    }

    /// Reads the first chunk of `blocks`.
    fn start_disk_read(&mut self, copy: CopyId, blocks: &Range<u32>, requester: Option<Address>) {
        let blocks = copy.segment.get_first_chunk(blocks);
        let (offset, byte_count) = (copy.segment.get_file_offset(blocks.start), copy.segment.count_file_bytes(&blocks));
        let id = self.start_operation(Operation::Read { copy, offset, byte_count, is_uncached: requester.is_none() });
        self.reads.running.insert(id, DiskRead { copy, blocks, requester });
    }

    pub(super) fn run_scrub(&mut self, context: &Context) {
        if context.now < self.reads.scrub_time || self.copies.is_empty() {
            return;
        }
        self.reads.scrub_time = context.now + SCRUB_INTERVAL;
        if self.reads.running.values().any(|read| read.requester.is_none()) {
            return;
        }
        let next_copy = match self.reads.scrub_cursor {
            Some((id, block)) if block < id.segment.get_blocks().end && self.copies.contains_key(&id) => {
                Some((id, block))
            }
            Some((id, _)) => self.copies.range((Bound::Excluded(id), Bound::Unbounded)).next().map(|(id, _)| (*id, 0)),
            // Each run starts at another copy, so frequent restarts leave none out.
            None => self.copies.keys().nth(context.local.incarnation as usize % self.copies.len()).map(|id| (*id, 0)),
        };
        let Some((copy, block)) = next_copy.or(self.copies.keys().next().map(|id| (*id, 0))) else { return };
        self.reads.scrub_cursor = Some((copy, copy.segment.get_first_chunk(&(block..u32::MAX)).end));
        self.start_disk_read(copy, &(block..u32::MAX), None);
    }

    /// Returns `result` unless `id` is a read.
    pub(super) fn handle_disk_read(
        &mut self,
        context: &Context,
        id: OperationId,
        result: io::Result<Vec<u8>>,
    ) -> Option<io::Result<Vec<u8>>> {
        let Some(DiskRead { copy, blocks, requester }) = self.reads.running.remove(&id) else { return Some(result) };
        let mut sealed =
            result.inspect_err(|error| tracing::debug!(%copy, %error, "cannot read a copy")).unwrap_or_default();
        let verified = copy.segment.verify_blocks(&blocks, &mut sealed);
        if verified.is_corrected || (verified.block_count as usize) < blocks.len() {
            self.record_damage(context, copy);
        }
        if let Some(requester) = requester {
            self.statistics.served_bytes += sealed.len() as u64;
            let body = Body::Blocks { segment: copy.segment, first_block: blocks.start, sealed: sealed.into() };
            self.send_message(requester, body);
        }
        None
    }

    /// A damaged copy stays until it has been replaced, so an error that says nothing about the data costs only a pull.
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
        }
        self.send_reports(context, ids);
    }
}
