//! Has holders pull a new segment, and logs it. A shard has one such *draft* at a time, in memory. A process has one,
//! and one more for an [erasure](super::erasure).
//!
//! Whatever fails, the rows or the segments that it was built from stay, and it is built again later.

use super::Segments;
use super::orders::FillLimit;
use super::placement::Holder;
use super::rewrites::Rewrite;
use super::sealing::Scan;
use crate::service::Server;
use crate::state::extents::{PackedSegment, TRAILER_BYTES};
use crate::state::replacements::ReplacedExtent;
use crate::state::segments::{Placement, Segment, SegmentEntry, SegmentIndex};
use itertools::Itertools;
use listcast_holder::{Address, Body, CopyId, CopyState, MAX_SEGMENT_BYTES, Role, SegmentId};
use listcast_storage::Region;
use listcast_wire::{Backoff, Threshold, ThresholdKind, Time};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The holders pull a draft at the first rate. It doubles for each quarter of `seal_bytes` by which the rows exceed that.
/// The second applies at once while no shard of this primary's process has saved a send for `IDLE_DURATION`.
const MIN_BYTES_PER_SECOND: u64 = 2 << 20;
const MAX_BYTES_PER_SECOND: u64 = 64 << 20;
/// The lowest rate while a segment of the shard waits for its erasure. The holders then pull 32 MiB in 4 s.
const ERASURE_BYTES_PER_SECOND: u64 = 16 << 20;
const IDLE_DURATION: Duration = Duration::from_secs(2);
/// After this many failed orders, a draft gets no further holder.
const MAX_FAILED_ORDER_COUNT: usize = 32;
/// One log entry has the list of a segment, and must fit into a frame. Only a replacement without padding reaches this.
const MAX_LOGGED_LIST_BYTES: usize = 4 << 20;
/// The delay after a segment that could not be built or placed doubles from the first value to the second.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(60), Duration::from_secs(4));

/// Why a segment is built. Each purpose has its own retry delay, so a full disk that stops a run stops no rewrite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// It replaces a segment without a usable copy by its rows.
    Rebuild,
    /// It replaces a segment that an operator has given up by the extents that are still readable, also in unlisted segments.
    Salvage,
    /// It replaces a segment that may have a deleted message, by its rows or by its other messages.
    Erasure,
    /// It is the next segment of the run.
    Run,
    /// It replaces sparse or small segments.
    Rewrite,
}

/// The segment that is being built or placed.
pub(super) struct Draft {
    /// A clone of [`Environment::sealing_permit`](crate::outbox::Environment::sealing_permit), or the ticket of an erasure.
    _permit: Arc<()>,
    pub purpose: Purpose,
    pub region: Region,
    pub replaced: Vec<SegmentIndex>,
    /// What those have. It stays empty if an operator has accepted their loss.
    pub replaced_extents: Vec<ReplacedExtent>,
    /// Whether a message of `region` has been deleted since the start.
    needs_erasure: bool,
    pub phase: Phase,
}

pub(super) enum Phase {
    Scanning(Scan),
    Rewriting(Rewrite),
    Placing(Placing),
}

pub(super) struct Placing {
    id: SegmentId,
    packed: PackedSegment,
    copies: Vec<(Holder, Placement)>,
    /// The holders whose order has failed.
    failed_holders: Vec<Holder>,
}

#[derive(Default)]
pub(super) struct Drafts {
    pub current: Option<Box<Draft>>,
    /// The purposes whose last draft has failed, and when the next one may start.
    retries: BTreeMap<Purpose, (Time, Backoff)>,
    /// The process's count of sends, and the first review that has seen it.
    last_send: Option<(u64, Time)>,
    /// Present while the shard waits in the [`ErasureQueue`](crate::erasure_queue::ErasureQueue).
    pub erasure_ticket: Option<Arc<()>>,
    /// The segment of the last erasure, if that has failed. The later ones go next.
    pub failed_erasure_index: SegmentIndex,
    /// Whether the last draft was an erasure, so that a run or a rewrite goes next.
    follows_erasure: bool,
}

impl Drafts {
    fn find_placing(&mut self, segment: SegmentId) -> Option<&mut Placing> {
        match &mut self.current.as_mut()?.phase {
            Phase::Placing(placing) if placing.id == segment => Some(placing),
            _ => None,
        }
    }

    pub fn is_placing(&mut self, segment: SegmentId) -> bool {
        self.find_placing(segment).is_some()
    }

    pub fn has_failed(&self, purpose: Purpose) -> bool {
        self.retries.contains_key(&purpose)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let Phase::Rewriting(rewrite) = &self.current.as_ref()?.phase else { return None };
        rewrite.read_time
    }
}

impl Server<'_> {
    /// Continues the draft, or starts the most urgent one.
    pub(super) fn review_drafts(&mut self) {
        let (send_count, last_send) =
            (self.environment.statistics.send_count, &mut self.service.segments.drafts.last_send);
        last_send.take_if(|(count, _)| *count != send_count);
        last_send.get_or_insert((send_count, self.context.now));
        self.continue_scan();
        if let Some(Draft { phase: Phase::Placing(placing), .. }) = self.service.segments.drafts.current.as_deref() {
            let (id, is_awaited) = (placing.id, self.find_erased_segment().is_some());
            self.service.segments.orders.raise_rate(id, if is_awaited { ERASURE_BYTES_PER_SECOND } else { 0 });
        }
        let mut purposes = [Purpose::Rebuild, Purpose::Salvage, Purpose::Erasure, Purpose::Run, Purpose::Rewrite];
        purposes[2..].rotate_left(self.service.segments.drafts.follows_erasure.into());
        for purpose in purposes {
            match purpose {
                Purpose::Erasure if self.start_erasure() => return,
                Purpose::Erasure => {}
                _ if !self.can_start_draft(purpose) => {}
                Purpose::Rebuild => {
                    self.take_lost_segment().into_iter().for_each(|index| self.start_rebuild(purpose, index))
                }
                Purpose::Salvage => self.start_salvage(),
                Purpose::Run => self.continue_run(),
                Purpose::Rewrite => self.start_rewrite(),
            }
        }
    }

    pub(super) fn can_start_draft(&self, purpose: Purpose) -> bool {
        let Drafts { current, retries, .. } = &self.service.segments.drafts;
        current.is_none()
            && retries.get(&purpose).is_none_or(|&(retry_time, _)| retry_time <= self.context.now)
            && (purpose == Purpose::Erasure || Arc::strong_count(&self.environment.sealing_permit) == 1)
    }

    /// Returns whether enough hosts can take a draft. Otherwise `purpose` is postponed.
    pub(super) fn check_candidate_hosts(&mut self, purpose: Purpose) -> bool {
        let host_count =
            self.list_candidates(self.get_fill_limit(purpose)).iter().map(|holder| holder.host).unique().count();
        let is_sufficient = host_count >= self.get_required_copy_count(purpose);
        if !is_sufficient {
            self.postpone_purpose(purpose, "too few hosts can take a copy");
        }
        is_sufficient
    }

    pub(super) fn start_draft(&mut self, purpose: Purpose, region: Region, replaced: Vec<SegmentIndex>, phase: Phase) {
        let drafts = &mut self.service.segments.drafts;
        drafts.follows_erasure = purpose == Purpose::Erasure;
        let ticket = drafts.erasure_ticket.take().filter(|_| purpose == Purpose::Erasure);
        let (_permit, replaced_extents) =
            (ticket.unwrap_or_else(|| self.environment.sealing_permit.clone()), Vec::new());
        self.service.segments.drafts.current =
            Some(Draft { _permit, purpose, region, replaced, replaced_extents, needs_erasure: false, phase }.into());
    }

    /// Must accompany the deletion of the message whose row has `key` and `row_index`.
    pub(in crate::service) fn mark_draft_for_erasure(&mut self, key: &[u8], row_index: u64) {
        let drafts = self.service.segments.drafts.current.iter_mut();
        drafts.for_each(|draft| draft.needs_erasure |= draft.region.contains(key, row_index));
    }

    /// Returns the number of copies with which a draft is logged if no further host takes one.
    fn get_required_copy_count(&self, purpose: Purpose) -> usize {
        match purpose {
            Purpose::Rebuild | Purpose::Salvage => 1,
            Purpose::Run | Purpose::Rewrite => self.get_min_copy_count(),
            // That is what a new message gets while the most hosts are down. A replica's host may also refuse every copy.
            Purpose::Erasure => {
                let replica_count = self.log.get_assignment().get_members().len();
                let replica_count = replica_count.min(self.context.directory.get_replica_floor());
                self.get_min_copy_count().min(self.context.directory.settings().get_write_quorum(replica_count)).max(1)
            }
        }
    }

    fn get_fill_limit(&self, purpose: Purpose) -> FillLimit {
        match purpose {
            Purpose::Run => FillLimit::NewData,
            Purpose::Erasure | Purpose::Rewrite if !self.is_space_scarce() => FillLimit::Repair,
            Purpose::Rebuild | Purpose::Salvage | Purpose::Erasure | Purpose::Rewrite => FillLimit::Replacement,
        }
    }

    fn postpone_purpose(&mut self, purpose: Purpose, reason: &str) {
        tracing::debug!(shard = %self.state.shard, ?purpose, reason, "a segment is postponed");
        let (retry_time, backoff) = self.service.segments.drafts.retries.entry(purpose).or_default();
        *retry_time = self.context.now + backoff.next_delay(FIRST_RETRY_DELAY, MAX_RETRY_DELAY.get());
    }

    /// Drops the draft, and releases its copies.
    pub(super) fn postpone_draft(&mut self, reason: &str) {
        let Some(draft) = self.service.segments.drafts.current.take() else { return };
        self.postpone_purpose(draft.purpose, reason);
        if draft.purpose == Purpose::Erasure {
            self.service.segments.drafts.failed_erasure_index = draft.replaced[0];
        }
        if let Phase::Placing(Placing { id, copies, .. }) = draft.phase {
            self.service.segments.orders.cancel_orders(id);
            self.release_placements(id, copies.iter().map(|(_, placement)| placement));
        }
    }

    /// Starts placing the draft, whose data is `packed`. Without data, it ends the run or removes the replaced segments.
    pub(super) fn place_draft(&mut self, packed: Option<PackedSegment>) {
        if !self.is_draft_current() {
            return self.postpone_draft("a replaced segment has been repaired or removed");
        }
        let draft = self.service.segments.drafts.current.as_ref().expect("the draft is current");
        let extents = packed.as_ref().map_or(&[][..], |packed| &packed.extents);
        if let Err(error) = self.state.verify_replacement(&draft.replaced_extents, extents) {
            tracing::error!(shard = %self.state.shard, error, "keeping sealed segments whose replacement is incomplete");
            debug_assert!(false, "the replacement of the segments {:?} is incomplete: {error}", draft.replaced);
            return self.postpone_draft("the replacement is incomplete");
        }
        match packed {
            Some(packed)
                if packed.data.len() > (MAX_SEGMENT_BYTES - TRAILER_BYTES) as usize
                    || packed.data.len() - packed.list_offset as usize > MAX_LOGGED_LIST_BYTES =>
            {
                self.postpone_draft("the segment is too large")
            }
            Some(mut packed) => {
                let origin = self.issue_id();
                let draft = self.service.segments.drafts.current.as_mut().expect("the draft is current");
                if matches!(draft.phase, Phase::Rewriting(_)) {
                    packed.append_trailer(self.context.directory.cluster_id(), origin);
                }
                let id = SegmentId { origin, data_bytes: packed.data.len() as u32 };
                draft.phase = Phase::Placing(Placing { id, packed, copies: Vec::new(), failed_holders: Vec::new() });
                self.continue_placing(id);
            }
            None => match self.take_finished_draft() {
                Draft { purpose: Purpose::Run, .. } => self.append_segment_entry(SegmentEntry::FinishRun),
                draft => draft.replaced.into_iter().for_each(|index| self.remove_segment(index)),
            },
        }
    }

    /// Returns whether the segments that the draft replaces are still listed, and still need that.
    fn is_draft_current(&self) -> bool {
        self.service.segments.drafts.current.as_ref().is_some_and(|draft| {
            draft.replaced.iter().all(|&index| match draft.purpose {
                Purpose::Rebuild => self.is_replaceable(index),
                Purpose::Salvage => self.is_given_up(index),
                // The rows may have been dropped during the scan.
                Purpose::Erasure if matches!(draft.phase, Phase::Scanning(_)) => {
                    self.state.segments.get_segment(index).is_some_and(|segment| self.has_all_rows_of(segment))
                }
                Purpose::Erasure | Purpose::Run | Purpose::Rewrite => self.state.segments.get_segment(index).is_some(),
            })
        })
    }

    fn take_finished_draft(&mut self) -> Draft {
        let segments = &mut self.service.segments;
        let draft = segments.drafts.current.take().expect("the caller has a draft");
        segments.drafts.retries.remove(&draft.purpose);
        if draft.purpose == Purpose::Erasure {
            segments.drafts.failed_erasure_index = 0;
        }
        segments.has_finished_draft = true;
        self.request_review();
        *draft
    }

    /// Answers a holder that pulls the draft.
    pub(super) fn serve_new_segment(&mut self, from: Address, segment: SegmentId, blocks: Range<u32>) {
        let placing = self.service.segments.drafts.find_placing(segment);
        let sealed = placing.map(|placing| segment.seal_blocks(&placing.packed.data, &blocks)).unwrap_or_default();
        self.send_segment_message(from, Body::Blocks { segment, first_block: blocks.start, sealed: sealed.into() });
    }

    /// Handles the end of an order for a segment that is not listed. A failed one has no `placement`.
    pub(super) fn add_new_copy(&mut self, segment: SegmentId, holder: Holder, placement: Option<Placement>) {
        if let Some(placing) = self.service.segments.drafts.find_placing(segment) {
            match placement {
                Some(placement) => placing.copies.push((holder, placement)),
                None => placing.failed_holders.push(holder),
            }
            self.continue_placing(segment);
        }
    }

    /// Returns whether `copy` is one that `holder` has of the draft.
    pub(super) fn record_new_copy_state(&mut self, holder: &Holder, copy: CopyId, state: CopyState) -> bool {
        let Some(Placing { copies, .. }) = self.service.segments.drafts.find_placing(copy.segment) else {
            return false;
        };
        let is_reported = |next: &Placement| next.peer == holder.peer && next.id == copy.placement;
        copies.retain(|(_, placement)| state == CopyState::Intact || !is_reported(placement));
        copies.iter().any(|(_, placement)| is_reported(placement))
    }

    fn get_draft_rate(&self) -> u64 {
        let is_idle =
            |(count, time)| count == self.environment.statistics.send_count && self.context.now - time >= IDLE_DURATION;
        if self.service.segments.drafts.last_send.is_some_and(is_idle) {
            return MAX_BYTES_PER_SECOND;
        }
        let seal_bytes = self.context.directory.settings().get_seal_bytes();
        let quarter_count = (self.state.estimate_sealable_row_bytes() + self.state.estimate_key_row_bytes())
            .saturating_sub(seal_bytes)
            / (seal_bytes / 4).max(1);
        let min_rate = self.find_erased_segment().map_or(MIN_BYTES_PER_SECOND, |_| ERASURE_BYTES_PER_SECOND);
        (MIN_BYTES_PER_SECOND << quarter_count.min(16)).clamp(min_rate, MAX_BYTES_PER_SECOND)
    }

    /// Orders the missing copies of the draft `id`, and logs it once no order is left. Only the first holder pulls from
    /// the primary, whose link the sends need.
    fn continue_placing(&mut self, id: SegmentId) {
        let Some(purpose) = self.service.segments.drafts.current.as_ref().map(|draft| draft.purpose) else { return };
        let (directory, limit) = (self.context.directory, self.get_fill_limit(purpose));
        let mut candidates = self.list_candidates(limit);
        let Segments { drafts, removals, .. } = &mut self.service.segments;
        let Some(Placing { copies, failed_holders, .. }) = drafts.find_placing(id) else { return };
        let is_lasting =
            |holder: &Holder| directory.is_live(holder.endpoint) && !removals.is_leaving(self.context.now, holder);
        copies.retain(|(holder, _)| is_lasting(holder));
        candidates.retain(|holder| {
            failed_holders.len() < MAX_FAILED_ORDER_COUNT && !failed_holders.contains(holder) && is_lasting(holder)
        });
        let mut chosen = copies.iter().map(|(holder, _)| *holder).collect_vec();
        let mut sources = chosen.iter().map(|holder| Address::for_holder(holder.endpoint)).collect_vec();
        sources.push(Address { endpoint: self.context.local, role: Role::Primary(self.state.shard) });
        let placed_count = chosen.len();
        chosen.extend(self.service.segments.orders.iter_holders(id));
        while chosen.len() < if placed_count == 0 { 1 } else { self.get_copy_target() }
            && let Some(holder) = self.choose_holder(&candidates, &chosen)
        {
            chosen.push(holder);
            self.start_order(holder, id, sources.clone(), (self.get_draft_rate(), false), limit);
        }
        match chosen.len() {
            count if count > placed_count => {}
            count if count < self.get_required_copy_count(purpose) => {
                self.postpone_draft("too few hosts have taken a copy")
            }
            _ if self.is_draft_current() => self.log_draft(),
            _ => self.postpone_draft("a replaced segment has been repaired or removed"),
        }
    }

    fn log_draft(&mut self) {
        let Draft {
            purpose,
            region,
            replaced,
            needs_erasure,
            phase: Phase::Placing(Placing { id, packed, copies, .. }),
            ..
        } = self.take_finished_draft()
        else {
            unreachable!("the caller's draft is being placed")
        };
        let placements = copies.iter().map(|(_, placement)| *placement).collect();
        let segment = Segment { id, region, list_offset: packed.list_offset, placements, needs_erasure }.into();
        let old_segments = replaced.iter().filter_map(|&index| self.state.segments.get_segment(index));
        let old_segments = old_segments.cloned().collect_vec();
        self.append_segment_entry(SegmentEntry::AddSegment { segment, extents: packed.extents, replaced });
        old_segments.iter().for_each(|old| self.release_segment(old));
        for (holder, placement) in copies {
            self.record_listed_copy_state(&holder, placement.get_copy_id(id), CopyState::Intact);
        }
        match purpose {
            Purpose::Run | Purpose::Rebuild => self.environment.statistics.sealed_bytes += u64::from(id.data_bytes),
            Purpose::Erasure | Purpose::Rewrite | Purpose::Salvage => {
                self.environment.statistics.segment_rewrite_count += 1
            }
        }
    }
}
