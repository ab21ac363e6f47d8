//! Follows the copies of the listed segments, and repairs those with the fewest first.
//!
//! A copy counts only once its holder's current process has confirmed it, because a disk may be old or empty. The copy of
//! a holder that is down stays listed for some further repairs, so that it counts again if the holder returns.

use super::orders::{FillLimit, REFUSAL_DURATION};
use super::placement::Holder;
use crate::service::Server;
use crate::state::segments::{Placement, Segment, SegmentEntry, SegmentIndex};
use itertools::Itertools;
use listcast_holder::{Address, Body, CopyId, CopyState, SegmentId};
use listcast_wire::{Endpoint, Threshold, ThresholdKind, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A segment lists at most this many copies beyond its target.
const EXTRA_PLACEMENT_COUNT: usize = 3;
/// A copy whose holder has not answered within this time needs a repair. The query is then repeated.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A holder reports damage only once, so each copy is queried again at this interval.
const QUERY_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(3600), Duration::from_secs(10));
/// The holders that one review queries, each of which may need a key agreement, and the copies in one query.
const MAX_QUERY_COUNT: usize = 256;
const MAX_QUERY_LENGTH: usize = 2048;
const MAX_REPAIR_COUNT: usize = 4;
/// A repair yields to other traffic until a segment is down to this many copies. It then also takes the higher rate.
const URGENT_COPY_COUNT: usize = 2;
pub(super) const REPAIR_BYTES_PER_SECOND: u64 = 8 << 20;
const URGENT_BYTES_PER_SECOND: u64 = 64 << 20;

/// What one process has said of a listed copy.
struct Confirmation {
    endpoint: Endpoint,
    state: Option<CopyState>,
    /// Whether a query has timed out since its last answer.
    is_silent: bool,
    is_queried: bool,
    next_query_time: Time,
}

/// What is known of a listed copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Status {
    Intact,
    /// The holder is live, and has yet to answer.
    Expected,
    Damaged,
    Silent,
    Down,
    /// The holder has denied it, or is decommissioned.
    Gone,
}

/// A listed copy, and its holder if that is live.
#[derive(Clone, Copy)]
pub(super) struct ListedCopy {
    pub placement: Placement,
    pub holder: Option<Holder>,
    pub status: Status,
}

#[derive(Default)]
pub(super) struct Copies {
    confirmations: BTreeMap<CopyId, Confirmation>,
    /// The holders with an unlisted copy of a segment that lacks copies.
    spare_holders: BTreeMap<SegmentId, Vec<Holder>>,
    /// The segments whose last repair has failed without an intact source, and when the next one may start.
    failed_repairs: BTreeMap<SegmentId, Time>,
    /// The segments that lacked copies at the last review.
    pub under_replicated_count: usize,
    /// Those whose repair has not been considered since, the one with the fewest copies first.
    repair_queue: VecDeque<SegmentIndex>,
    /// Those of which no copy was usable, and that their rows should replace.
    lost_indexes: VecDeque<SegmentIndex>,
}

/// What a [survey](super::survey) has found so far.
#[derive(Default)]
pub(super) struct CopySurvey {
    copy_target: usize,
    queries: BTreeMap<Endpoint, Vec<CopyId>>,
    /// The segments that lack copies, each after the number that it has.
    repairs: Vec<(usize, SegmentIndex)>,
    lost_indexes: VecDeque<SegmentIndex>,
    moves: VecDeque<SegmentIndex>,
}

/// Returns one holder for each host that has a copy with one of `statuses` and is not draining.
pub(super) fn list_counted_holders(copies: &[ListedCopy], statuses: &[Status]) -> Vec<Holder> {
    let holders = copies.iter().filter(|copy| statuses.contains(&copy.status)).filter_map(|copy| copy.holder);
    holders.filter(|holder| !holder.is_draining).fold(Vec::new(), |mut counted, holder| {
        counted.extend(counted.iter().all(|other: &Holder| other.host != holder.host).then_some(holder));
        counted
    })
}

pub(super) fn has_usable_copy(copies: &[ListedCopy]) -> bool {
    copies.iter().any(|copy| matches!(copy.status, Status::Intact | Status::Expected))
}

impl Server<'_> {
    pub(super) fn list_copies(&self, segment: &Segment) -> Vec<ListedCopy> {
        let (directory, confirmations) = (self.context.directory, &self.service.segments.copies.confirmations);
        let describe_copy = |&placement: &Placement| {
            let holder = Holder::find_by_peer(directory, placement.peer);
            let confirmation = confirmations.get(&placement.get_copy_id(segment.id));
            let confirmation =
                confirmation.filter(|next| holder.is_some_and(|holder| holder.endpoint == next.endpoint));
            let status = match confirmation {
                None if holder.is_some() => Status::Expected,
                None if directory.is_decommissioned(&placement.peer) => Status::Gone,
                None => Status::Down,
                Some(Confirmation { is_silent: true, .. }) => Status::Silent,
                Some(Confirmation { state: None | Some(CopyState::Pending), .. }) => Status::Expected,
                Some(Confirmation { state: Some(CopyState::Intact), .. }) => Status::Intact,
                Some(Confirmation { state: Some(CopyState::Damaged), .. }) => Status::Damaged,
                Some(Confirmation { state: Some(CopyState::Absent), .. }) => Status::Gone,
            };
            ListedCopy { placement, holder, status }
        };
        segment.placements.iter().map(describe_copy).collect()
    }

    /// Returns whether a live holder has confirmed an intact copy of `segment`.
    pub(super) fn has_intact_copy(&self, segment: &Segment) -> bool {
        self.list_copies(segment).iter().any(|copy| copy.status == Status::Intact)
    }

    /// Returns whether a holder has an unlisted copy of the segment `id`, and no repair of that has failed.
    pub(super) fn has_untried_spare(&self, id: SegmentId) -> bool {
        let Copies { spare_holders, failed_repairs, .. } = &self.service.segments.copies;
        spare_holders.contains_key(&id) && !failed_repairs.contains_key(&id)
    }

    /// Returns the live holders that may have blocks of `segment`: the confirmed ones first, and then the nearest.
    pub(super) fn list_sources(&self, segment: &Segment) -> Vec<Address> {
        let copies = self.list_copies(segment).into_iter().filter(|copy| copy.status != Status::Gone);
        let spares = self.service.segments.copies.spare_holders.get(&segment.id).into_iter().flatten();
        let holders = copies.filter_map(|copy| Some((copy.status as u8, copy.holder?)));
        let holders = holders.chain(spares.map(|holder| (Status::Damaged as u8, *holder)));
        let get_distance = |holder: &Holder| {
            let round_trip = self.context.get_round_trip(holder.endpoint).get_timeout();
            (round_trip, self.draw_number(holder.endpoint.index.0.into()))
        };
        let holders = holders.sorted_by_cached_key(|(rank, holder)| (*rank, get_distance(holder)));
        holders.map(|(_, holder)| Address::for_holder(holder.endpoint)).collect()
    }

    /// Returns whether `holder` is listed with `copy`.
    pub(super) fn record_listed_copy_state(&mut self, holder: &Holder, copy: CopyId, state: CopyState) -> bool {
        let placement = Placement { peer: holder.peer, id: copy.placement, is_evictable: copy.is_evictable };
        let segment = self.state.segments.find_segment(copy.segment);
        let is_listed = segment.is_some_and(|(_, segment)| segment.placements.contains(&placement));
        if is_listed {
            let (endpoint, next_query_time) = (holder.endpoint, self.context.now + QUERY_INTERVAL.get());
            let confirmation =
                Confirmation { endpoint, state: Some(state), is_silent: false, is_queried: false, next_query_time };
            self.service.segments.copies.confirmations.insert(copy, confirmation);
        }
        is_listed
    }

    /// Returns whether `segment` is listed and lacks confirmed copies. The unlisted copy of `holder` then serves its repair.
    pub(super) fn record_spare_copy(&mut self, holder: &Holder, segment: SegmentId) -> bool {
        let Some((_, listed)) = self.state.segments.find_segment(segment) else { return false };
        let (copies, target) = (self.list_copies(listed), self.get_copy_target());
        let counted_holders = list_counted_holders(&copies, &[Status::Intact]);
        // A second copy on one host would never count.
        let has_listed_copy = counted_holders.iter().any(|other| other.host == holder.host);
        if has_listed_copy || counted_holders.len() >= target {
            return false;
        }
        let spares = self.service.segments.copies.spare_holders.entry(segment).or_default();
        spares.retain(|other| other.peer != holder.peer);
        spares.extend((spares.len() < target + EXTRA_PLACEMENT_COUNT).then_some(*holder));
        true
    }

    pub(super) fn start_copy_survey(&mut self) -> CopySurvey {
        let directory = self.context.directory;
        self.service.segments.copies.spare_holders.retain(|_, holders| {
            holders.retain(|holder| directory.is_live(holder.endpoint));
            !holders.is_empty()
        });
        self.refresh_move_candidates();
        CopySurvey { copy_target: self.get_copy_target(), ..Default::default() }
    }

    /// Unlists the needless `copies` of a segment, and adds its queries and its repair to `survey`.
    pub(super) fn survey_copies(
        &mut self,
        survey: &mut CopySurvey,
        (index, id): (SegmentIndex, SegmentId),
        copies: &[ListedCopy],
    ) {
        self.collect_queries(id, copies, &mut survey.queries);
        let intact_holders = list_counted_holders(copies, &[Status::Intact]);
        if intact_holders.len() >= survey.copy_target {
            let has_destination = self.service.segments.moves.has_destination(&intact_holders, survey.copy_target);
            survey.moves.extend(has_destination.then_some(index));
            // Until then a denied copy may come back, as with a volume that was not mounted, and a damaged one has most blocks.
            let is_needless = |copy: &ListedCopy| matches!(copy.status, Status::Gone | Status::Damaged);
            if copies.iter().any(is_needless) {
                self.set_holders(
                    index,
                    copies.iter().filter(|copy| !is_needless(copy)).map(|copy| copy.placement).collect(),
                );
            }
            self.service.segments.copies.spare_holders.remove(&id);
        } else if let holders = list_counted_holders(copies, &[Status::Intact, Status::Expected])
            && holders.len() < survey.copy_target
        {
            survey.repairs.push((holders.len(), index));
            survey.lost_indexes.extend((!has_usable_copy(copies) && self.is_replaceable(index)).then_some(index));
        }
    }

    /// Sends the queries of `survey`, and starts its repairs and moves.
    pub(super) fn finish_copy_survey(
        &mut self,
        CopySurvey { queries, mut repairs, lost_indexes, moves, .. }: CopySurvey,
    ) {
        for (holder, mut ids) in queries {
            // A query revokes a release, so it must not follow that of a copy which was unlisted during the survey.
            ids.retain(|id| self.service.segments.copies.confirmations.contains_key(id));
            self.send_segment_message(Address::for_holder(holder), Body::Query(ids));
        }
        repairs.sort_unstable();
        // The urgent repairs wait for the running ones.
        if repairs.first().is_some_and(|&(copy_count, _)| copy_count <= URGENT_COPY_COUNT) {
            self.service.segments.orders.promote_orders(URGENT_BYTES_PER_SECOND);
        }
        let copies = &mut self.service.segments.copies;
        (copies.under_replicated_count, copies.lost_indexes) = (repairs.len(), lost_indexes);
        copies.repair_queue = repairs.into_iter().map(|(_, index)| index).collect();
        self.service.segments.moves.queue = moves;
        self.start_repairs();
        self.start_moves();
    }

    /// Returns the next segment that its rows should replace.
    pub(super) fn take_lost_segment(&mut self) -> Option<SegmentIndex> {
        while let Some(index) = self.service.segments.copies.lost_indexes.pop_front() {
            if self.is_replaceable(index) {
                return Some(index);
            }
        }
        None
    }

    /// Adds those `copies` of `segment` to `queries` that are due for one.
    fn collect_queries(
        &mut self,
        segment: SegmentId,
        copies: &[ListedCopy],
        queries: &mut BTreeMap<Endpoint, Vec<CopyId>>,
    ) {
        let (now, confirmations) = (self.context.now, &mut self.service.segments.copies.confirmations);
        for (endpoint, id) in
            copies.iter().filter_map(|copy| Some((copy.holder?.endpoint, copy.placement.get_copy_id(segment))))
        {
            let previous = confirmations.get(&id).filter(|confirmation| confirmation.endpoint == endpoint);
            if previous.is_none_or(|previous| previous.next_query_time <= now)
                && queries.get(&endpoint).map_or(queries.len() < MAX_QUERY_COUNT, |ids| ids.len() < MAX_QUERY_LENGTH)
            {
                let (state, is_silent) =
                    previous.map_or((None, false), |previous| (previous.state, previous.is_queried));
                let next_query_time = now + QUERY_TIMEOUT;
                confirmations
                    .insert(id, Confirmation { endpoint, state, is_silent, is_queried: true, next_query_time });
                queries.entry(endpoint).or_default().push(id);
            }
        }
    }

    /// Returns the listed segments that have a running order.
    pub(super) fn list_repaired_ids(&self) -> Vec<SegmentId> {
        let ordered_ids = self.service.segments.orders.iter_segments();
        ordered_ids.filter(|&id| self.state.segments.find_segment(id).is_some()).collect()
    }

    /// Orders one further copy of each of the first segments in the queue.
    pub(super) fn start_repairs(&mut self) {
        if self.service.segments.copies.repair_queue.is_empty() {
            return;
        }
        let (mut candidates, min_count, target) = (BTreeMap::new(), self.get_min_copy_count(), self.get_copy_target());
        loop {
            let repaired_ids = self.list_repaired_ids();
            let queue = &mut self.service.segments.copies.repair_queue;
            let Some(index) = queue.pop_front_if(|_| repaired_ids.len() < MAX_REPAIR_COUNT) else { return };
            let Some(segment) = self.state.segments.get_segment(index) else { continue };
            let (id, segments, copies) = (segment.id, &self.service.segments, self.list_copies(segment));
            let holders = list_counted_holders(&copies, &[Status::Intact, Status::Expected]);
            if holders.len() >= target
                || segments.copies.failed_repairs.get(&id).is_some_and(|&retry_time| self.context.now < retry_time)
            {
                continue;
            }
            let spares = segments.copies.spare_holders.get(&id).into_iter().flatten().copied();
            let is_drained = |copy: &ListedCopy| copy.holder.is_some_and(|holder| holder.is_draining);
            let is_waited_for = holders.len() < min_count || copies.iter().any(is_drained);
            let limit = if is_waited_for { FillLimit::UrgentRepair } else { FillLimit::Repair };
            let spares = spares.filter(|holder| self.can_order_from(holder, limit)).collect_vec();
            let candidates = candidates.entry(limit).or_insert_with(|| self.list_candidates(limit));
            let holder = self.choose_holder(&spares, &holders).or_else(|| self.choose_holder(candidates, &holders));
            let Some(holder) = holder.filter(|_| !repaired_ids.contains(&id)) else { continue };
            let sources = self.list_sources(segment);
            if !sources.is_empty() {
                // The next repair gets other candidates first.
                candidates.sort_by_key(|candidate| *candidate == holder);
                let is_urgent = holders.len() <= URGENT_COPY_COUNT;
                self.start_order(
                    holder,
                    id,
                    sources,
                    if is_urgent {
                        (URGENT_BYTES_PER_SECOND, false)
                    } else {
                        (REPAIR_BYTES_PER_SECOND, !is_waited_for)
                    },
                    limit,
                );
            }
        }
    }

    /// Returns whether `id` is listed without an intact copy. A failed order then says nothing about its holder.
    pub(super) fn postpone_sourceless_repair(&mut self, id: SegmentId) -> bool {
        let is_sourceless =
            self.state.segments.find_segment(id).is_some_and(|(_, segment)| !self.has_intact_copy(segment));
        if is_sourceless {
            self.service.segments.copies.failed_repairs.insert(id, self.context.now + REFUSAL_DURATION.get());
        }
        is_sourceless
    }

    /// Lists the new copy that `holder` has of the segment at `index`.
    pub(super) fn finish_repair(&mut self, index: SegmentIndex, holder: Holder, placement: Placement) {
        let Some(segment) = self.state.segments.get_segment(index) else { return };
        let (id, mut copies) = (segment.id, self.list_copies(segment));
        let Copies { spare_holders, failed_repairs, .. } = &mut self.service.segments.copies;
        failed_repairs.remove(&id);
        spare_holders.entry(id).and_modify(|holders| holders.retain(|other| other.peer != holder.peer));
        copies.retain(|copy| copy.placement.peer != holder.peer);
        self.remove_moved_copy(&mut copies, holder);
        while copies.len() >= self.get_copy_target() + EXTRA_PLACEMENT_COUNT {
            let get_rank = |copy: &ListedCopy| std::cmp::Reverse(copy.status as u8);
            copies.remove(copies.iter().position_min_by_key(|copy| get_rank(copy)).unwrap_or(0));
        }
        self.set_holders(index, copies.iter().map(|copy| copy.placement).chain([placement]).collect());
        self.record_listed_copy_state(&holder, placement.get_copy_id(id), CopyState::Intact);
        self.environment.statistics.segment_repair_count += 1;
        self.service.segments.has_finished_repair = true;
        self.request_review();
    }

    /// Logs the copies of the segment at `index`, and releases its other ones.
    pub(super) fn set_holders(&mut self, index: SegmentIndex, placements: Vec<Placement>) {
        let Some(segment) = self.state.segments.get_segment(index) else { return };
        let (id, removed) =
            (segment.id, segment.placements.iter().filter(|old| !placements.contains(old)).copied().collect_vec());
        self.append_segment_entry(SegmentEntry::SetHolders { index, placements });
        self.release_unlisted_placements(id, &removed);
    }

    fn release_unlisted_placements(&mut self, segment: SegmentId, placements: &[Placement]) {
        for placement in placements {
            self.service.segments.copies.confirmations.remove(&placement.get_copy_id(segment));
        }
        self.release_placements(segment, placements.iter());
    }

    /// Releases the copies of `segment`, whose removal has been appended, and forgets it.
    pub(super) fn release_segment(&mut self, segment: &Segment) {
        let segments = &mut self.service.segments;
        segments.orders.cancel_orders(segment.id);
        segments.copies.spare_holders.remove(&segment.id);
        segments.copies.failed_repairs.remove(&segment.id);
        self.release_unlisted_placements(segment.id, &segment.placements);
    }
}
