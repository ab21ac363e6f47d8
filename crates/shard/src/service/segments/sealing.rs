//! Builds one segment at a time from the rows, has holders pull it, and logs it.
//!
//! The header has the progress of a run, so a new primary repeats at most one segment. Whatever fails, the rows stay, and
//! the segment is built again later.

use super::placement::Holder;
use super::row_scan::RowScan;
use crate::service::Server;
use crate::state::extents::{PackedSegment, SegmentPacker};
use crate::state::rows;
use crate::state::segments::{Placement, Segment, SegmentEntry, SegmentIndex, get_shard_keys};
use itertools::Itertools;
use listcast_holder::{Address, Body, CopyId, CopyState, MAX_SEGMENT_BYTES, Role, SegmentId};
use listcast_storage::{Read, ReadId, ReadResult, Region};
use listcast_wire::{Backoff, Threshold, ThresholdKind, Time};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// A run of `seal_bytes` has this many segments, unless they would be larger than the limit.
const SEGMENTS_PER_RUN: u64 = 16;
const MAX_DATA_BYTES: u64 = 32 << 20;
const SCAN_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Segment, 256 << 10, 256);
/// The first holder pulls from the primary at the first rate. It doubles with each further run that waits.
const MIN_BYTES_PER_SECOND: u64 = 2 << 20;
const MAX_BYTES_PER_SECOND: u64 = 64 << 20;
/// After this many failed orders, a draft gets no further holder.
const MAX_FAILED_ORDER_COUNT: usize = 32;
/// The delay after a segment that could not be built or placed doubles from the first value to the second.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(300), Duration::from_secs(4));
/// While the replicas keep their rows, copies on their own hosts would only double the writes.
const NEEDS_HOST_WITHOUT_REPLICA: Threshold<bool> = Threshold::new(ThresholdKind::Segment, true, false);

/// The segment that is being built or placed.
struct Draft {
    /// A clone of [`Environment::sealing_permit`](crate::outbox::Environment::sealing_permit).
    _permit: Arc<()>,
    region: Region,
    /// The segment of the same rows that has no intact copy.
    replaced: Option<SegmentIndex>,
    /// The holders whose order has failed.
    failed_holders: Vec<Holder>,
    phase: Phase,
}

enum Phase {
    Scanning { scan: RowScan, read_id: Option<ReadId>, packer: SegmentPacker },
    Placing { id: SegmentId, packed: PackedSegment, copies: Vec<(Holder, Placement)> },
}

#[derive(Default)]
pub(super) struct Sealer {
    draft: Option<Box<Draft>>,
    retry_time: Time,
    backoff: Backoff,
}

impl Sealer {
    fn find_placing(&mut self, segment: SegmentId) -> Option<(&PackedSegment, &mut Vec<(Holder, Placement)>)> {
        match &mut self.draft.as_mut()?.phase {
            Phase::Placing { id, packed, copies } if *id == segment => Some((packed, copies)),
            _ => None,
        }
    }
}

impl Server<'_> {
    pub(super) fn is_sealing_due(&self) -> bool {
        let settings = self.context.directory.settings();
        self.state.header.sealing.run.is_some()
            || self.service.segments.sealer.draft.is_some()
            || (self.state.estimate_unsealed_bytes() >= settings.get_seal_bytes()
                && settings.get_segment_copy_count() > 0)
    }

    fn get_max_data_bytes(&self) -> usize {
        (self.context.directory.settings().get_seal_bytes() / SEGMENTS_PER_RUN).clamp(1, MAX_DATA_BYTES) as usize
    }

    /// Continues the draft or starts one. The segment at `lost_index`, which has no intact copy, goes first.
    pub(super) fn review_sealing(&mut self, lost_index: Option<SegmentIndex>) {
        let sealer = &self.service.segments.sealer;
        if sealer.draft.is_some() {
            return self.continue_scan();
        }
        if self.context.now < sealer.retry_time
            || Arc::strong_count(&self.environment.sealing_permit) > 1
            || (lost_index.is_none() && !self.is_sealing_due())
        {
            return;
        }
        let (candidates, replica_hosts) = (self.list_candidates(), self.list_replica_hosts());
        let is_useful =
            !NEEDS_HOST_WITHOUT_REPLICA.get() || candidates.iter().any(|holder| !replica_hosts.contains(&holder.host));
        if !is_useful || candidates.iter().map(|holder| holder.host).unique().count() < self.get_min_copy_count() {
            return self.postpone_sealing("too few hosts can take a copy");
        }
        let lost = lost_index.and_then(|index| self.state.segments.get_segment(index));
        let region = lost.and_then(|segment| segment.region.intersect(&get_shard_keys(self.state.shard).into()));
        match region.or_else(|| self.state.find_unsealed_region()) {
            None => {
                let unsealed_bytes = self.state.estimate_unsealed_bytes();
                tracing::info!(shard = %self.state.shard, unsealed_bytes, "sealing the retained messages");
                self.append_segment_entry(SegmentEntry::StartRun);
            }
            Some(region) if self.log.get_commit_index() < *region.indexes.end() => {}
            Some(region) if self.log.get_staged_index() < *region.indexes.end() => {
                self.environment.needs_checkpoint = true
            }
            Some(region) => {
                let (scan, packer) = (RowScan::new(region.clone()), SegmentPacker::new(self.get_max_data_bytes()));
                let (_permit, phase) =
                    (self.environment.sealing_permit.clone(), Phase::Scanning { scan, read_id: None, packer });
                let draft = Draft { _permit, region, replaced: lost_index, failed_holders: Vec::new(), phase };
                self.service.segments.sealer.draft = Some(draft.into());
                self.continue_scan();
            }
        }
    }

    /// Returns the number of copies with which a new segment is logged if no further host takes one.
    fn get_min_copy_count(&self) -> usize {
        let member_count = self.log.get_assignment().active.as_ref().map_or(1, |active| active.members.len());
        self.get_copy_target().min(self.context.directory.settings().get_write_quorum(member_count)).max(1)
    }

    fn postpone_sealing(&mut self, reason: &str) {
        tracing::debug!(shard = %self.state.shard, reason, "sealing is postponed");
        let sealer = &mut self.service.segments.sealer;
        sealer.retry_time = self.context.now + sealer.backoff.next_delay(FIRST_RETRY_DELAY, MAX_RETRY_DELAY.get());
        if let Some(Phase::Placing { id, copies, .. }) = sealer.draft.take().map(|draft| draft.phase) {
            self.service.segments.orders.cancel_orders(id);
            self.release_placements(id, copies.iter().map(|(_, placement)| placement));
        }
    }

    /// Returns `result` unless the draft has started that read.
    pub(super) fn handle_scan_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let Some(Phase::Scanning { scan, read_id, .. }) =
            self.service.segments.sealer.draft.as_mut().map(|draft| &mut draft.phase)
        else {
            return Some(result);
        };
        if read_id.take_if(|read_id| *read_id == id).is_none() {
            return Some(result);
        } else if result.is_complete {
            scan.add_result(result);
            self.continue_scan();
        } else {
            self.postpone_sealing("no replica has supplied the rows of a hole");
        }
        None
    }

    /// Packs the rows that have been read, and reads more unless sends need the disk.
    fn continue_scan(&mut self) {
        let (max_bytes, is_backlogged) = (self.get_max_data_bytes(), self.is_backlogged());
        let Some(draft) = &mut self.service.segments.sealer.draft else { return };
        let Phase::Scanning { scan, read_id: read_id @ None, packer } = &mut draft.phase else { return };
        while let Some((key, value)) = scan.pop_row() {
            let Some((name, sequence)) = rows::parse_message_key(&key) else { continue };
            if !self.state.groups.get(&name).is_some_and(|group| group.is_sealable(sequence)) {
                continue;
            }
            // A replacement has a part of what fitted before.
            if draft.replaced.is_none() && packer.is_full(max_bytes) {
                draft.region.keys.end = key.to_vec().into();
                return self.finish_scan();
            }
            packer.add_message(name, sequence, value);
        }
        match scan.get_next_read() {
            Some(_) if is_backlogged => {}
            Some(region) => {
                *read_id = Some(self.environment.storage.start_read(Read::Scan(region.clone()), SCAN_BYTES.get()))
            }
            None => self.finish_scan(),
        }
    }

    fn finish_scan(&mut self) {
        let draft = self.service.segments.sealer.draft.take().expect("the caller has a draft");
        let Phase::Scanning { packer, .. } = draft.phase else { unreachable!("the caller's draft is scanning") };
        match (packer.finish_segment(), draft.replaced) {
            (None, Some(index)) => self.remove_segment(index),
            (None, None) => self.append_segment_entry(SegmentEntry::FinishRun),
            (Some(packed), _) if packed.data.len() > MAX_SEGMENT_BYTES as usize => {
                self.postpone_sealing("the segment is too large");
            }
            (Some(packed), _) => {
                let id = SegmentId { origin: self.issue_id(), data_bytes: packed.data.len() as u32 };
                let phase = Phase::Placing { id, packed, copies: Vec::new() };
                self.service.segments.sealer.draft = Some(Draft { phase, ..*draft }.into());
                self.continue_placing(id);
            }
        }
    }

    /// Answers a holder that pulls the draft.
    pub(super) fn serve_new_segment(&mut self, from: Address, segment: SegmentId, blocks: Range<u32>) {
        let placing = self.service.segments.sealer.find_placing(segment);
        let sealed = placing.map(|(packed, _)| segment.seal_blocks(&packed.data, &blocks)).unwrap_or_default();
        self.send_segment_message(from, Body::Blocks { segment, first_block: blocks.start, sealed: sealed.into() });
    }

    /// Handles the end of an order for a segment that is not listed. A failed one has no `placement`.
    pub(super) fn add_new_copy(&mut self, segment: SegmentId, holder: Holder, placement: Option<Placement>) {
        if let Some((_, copies)) = self.service.segments.sealer.find_placing(segment) {
            match placement {
                Some(placement) => copies.push((holder, placement)),
                None => {
                    self.service.segments.sealer.draft.iter_mut().for_each(|draft| draft.failed_holders.push(holder))
                }
            }
            self.continue_placing(segment);
        }
    }

    /// Returns whether `copy` is one that `holder` has of the draft.
    pub(super) fn record_new_copy_state(&mut self, holder: &Holder, copy: CopyId, state: CopyState) -> bool {
        let Some((_, copies)) = self.service.segments.sealer.find_placing(copy.segment) else { return false };
        let is_reported = |next: &Placement| next.peer == holder.peer && next.id == copy.placement;
        copies.retain(|(_, placement)| state == CopyState::Intact || !is_reported(placement));
        copies.iter().any(|(_, placement)| is_reported(placement))
    }

    /// Orders the missing copies of the draft `id`, and logs it once no order is left. Only the first holder pulls from
    /// the primary, whose link the sends need.
    fn continue_placing(&mut self, id: SegmentId) {
        let directory = self.context.directory;
        let Some((_, copies)) = self.service.segments.sealer.find_placing(id) else { return };
        copies.retain(|(holder, _)| directory.is_live(holder.endpoint));
        let mut chosen = copies.iter().map(|(holder, _)| *holder).collect_vec();
        let mut sources = chosen.iter().map(|holder| Address::for_holder(holder.endpoint)).collect_vec();
        sources.push(Address { endpoint: self.context.local, role: Role::Primary(self.state.shard) });
        let placed_count = chosen.len();
        chosen.extend(self.service.segments.orders.iter_holders(id));
        let waiting_run_count = self.state.estimate_unsealed_bytes() / directory.settings().get_seal_bytes().max(1);
        let bytes_per_second = (MIN_BYTES_PER_SECOND << waiting_run_count.min(16)).min(MAX_BYTES_PER_SECOND);
        let mut candidates = self.list_candidates();
        let failed_holders = self.service.segments.sealer.draft.as_ref().map_or(&[][..], |draft| &draft.failed_holders);
        candidates.retain(|holder| failed_holders.len() < MAX_FAILED_ORDER_COUNT && !failed_holders.contains(holder));
        while chosen.len() < if placed_count == 0 { 1 } else { self.get_copy_target() }
            && let Some(holder) = self.choose_holder(&candidates, &chosen)
        {
            chosen.push(holder);
            self.start_order(holder, id, sources.clone(), bytes_per_second);
        }
        match chosen.len() {
            count if count > placed_count => {}
            count if count >= self.get_min_copy_count() => self.log_draft(),
            _ => self.postpone_sealing("too few hosts have taken a copy"),
        }
    }

    fn log_draft(&mut self) {
        let draft = self.service.segments.sealer.draft.as_ref().expect("the caller has a draft");
        if draft.replaced.is_some_and(|index| !self.is_replaceable(index)) {
            return self.postpone_sealing("the replaced segment has been repaired or removed");
        }
        let sealer = &mut self.service.segments.sealer;
        let Some(Draft { region, replaced, phase: Phase::Placing { id, packed, copies }, .. }) =
            sealer.draft.take().map(|draft| *draft)
        else {
            unreachable!("the caller's draft is being placed")
        };
        sealer.backoff.reset();
        let placements = copies.iter().map(|(_, placement)| *placement).collect();
        let segment = Segment { id, region, list_offset: packed.list_offset, placements }.into();
        let old_segment = replaced.and_then(|index| self.state.segments.get_segment(index)).cloned();
        let (extents, replaced) = (packed.extents, replaced.into_iter().collect());
        self.append_segment_entry(SegmentEntry::AddSegment { segment, extents, replaced });
        old_segment.iter().for_each(|old| self.release_segment(old));
        for (holder, placement) in copies {
            self.record_listed_copy_state(&holder, placement.get_copy_id(id), CopyState::Intact);
        }
        self.environment.statistics.sealed_bytes += u64::from(id.data_bytes);
        self.service.segments.review_time = Some(self.context.now);
    }
}
