//! Asks holders for copies, and repeats each order until it has ended. An ID that is neither ordered nor listed is an orphan.

use super::placement::Holder;
use crate::service::Server;
use crate::state::segments::Placement;
use listcast_holder::{Address, Body, CopyId, CopyState, ORDER_LIFETIME, Order, SegmentId};
use listcast_wire::{Endpoint, Threshold, ThresholdKind, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// After a failed order, its holder or, if no source was intact, its segment gets no other for this long.
pub(super) const REFUSAL_DURATION: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(30), Duration::from_secs(3));

/// How full the holder's disk may be with the ordered copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FillLimit {
    /// Three quarters. The rest is for rows, and for the copies of a host that fails.
    NewData,
    /// All but a sixteenth, which is left to new messages.
    Repair,
    /// All of it, because the segment has fewer copies than a write needs, or a drain waits.
    UrgentRepair,
    /// A little more, because the segment frees space, or has no other copy.
    Replacement,
}

#[derive(Clone)]
struct RunningOrder {
    holder: Holder,
    order: Order,
    limit: FillLimit,
    /// Whether its blocks yield to all other traffic.
    is_background: bool,
    answer_time: Time,
}

#[derive(Default)]
pub(super) struct Orders {
    running: Vec<RunningOrder>,
    /// Until when each of these processes gets no order with the limit of the one that has failed, or a lower one.
    refusals: BTreeMap<Endpoint, (Time, FillLimit)>,
}

impl Orders {
    pub fn iter_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.running.iter().map(|running| running.order.copy.segment)
    }

    /// Returns the holders that have an order for `segment`.
    pub fn iter_holders(&self, segment: SegmentId) -> impl Iterator<Item = Holder> {
        self.running.iter().filter(move |running| running.order.copy.segment == segment).map(|running| running.holder)
    }

    /// Gives the background orders `bytes_per_second` in the foreground, from their next repetition on.
    pub fn promote_orders(&mut self, bytes_per_second: u64) {
        for running in self.running.iter_mut().filter(|running| running.is_background) {
            (running.is_background, running.order.bytes_per_second) = (false, bytes_per_second);
        }
    }

    /// Gives the orders for `segment` at least `bytes_per_second`, from their next repetition on.
    pub fn raise_rate(&mut self, segment: SegmentId, bytes_per_second: u64) {
        for running in self.running.iter_mut().filter(|running| running.order.copy.segment == segment) {
            running.order.bytes_per_second = running.order.bytes_per_second.max(bytes_per_second);
        }
    }

    pub fn cancel_orders(&mut self, segment: SegmentId) {
        self.running.retain(|running| running.order.copy.segment != segment);
    }
}

impl Server<'_> {
    pub(super) fn can_order_from(&self, holder: &Holder, limit: FillLimit) -> bool {
        let refusal = self.service.segments.orders.refusals.get(&holder.endpoint);
        !holder.is_draining
            && refusal.is_none_or(|&(time, refused_limit)| time <= self.context.now || refused_limit < limit)
    }

    pub(super) fn start_order(
        &mut self,
        holder: Holder,
        segment: SegmentId,
        sources: Vec<Address>,
        (bytes_per_second, is_background): (u64, bool),
        limit: FillLimit,
    ) {
        let copy = CopyId { segment, placement: self.issue_id(), is_evictable: false };
        let order = Order { copy, sources, bytes_per_second };
        let running = RunningOrder { holder, order, limit, is_background, answer_time: self.context.now };
        self.send_order(running.clone());
        self.service.segments.orders.running.push(running);
    }

    fn send_order(&mut self, RunningOrder { holder, order, limit, is_background, .. }: RunningOrder) {
        let body = match limit {
            _ if !self.context.directory.is_version_5_active() => Body::Place(order.into()),
            FillLimit::NewData if !is_background => Body::Place(order.into()),
            FillLimit::NewData => Body::PlaceWithin { order: order.into(), max_percent: 75, is_background },
            FillLimit::Repair => Body::PlaceWithin { order: order.into(), max_percent: 94, is_background },
            FillLimit::UrgentRepair => Body::PlaceWithin { order: order.into(), max_percent: 100, is_background },
            FillLimit::Replacement => Body::PlaceWithin { order: order.into(), max_percent: 105, is_background },
        };
        self.send_segment_message(Address::for_holder(holder.endpoint), body);
    }

    pub(super) fn repeat_orders(&mut self) {
        let (context, orders) = (self.context, &mut self.service.segments.orders);
        orders.refusals.retain(|_, (time, _)| context.now < *time);
        let has_failed = |running: &mut RunningOrder| {
            context.now - running.answer_time >= ORDER_LIFETIME || !context.directory.is_live(running.holder.endpoint)
        };
        let failed: Vec<_> = orders.running.extract_if(.., has_failed).collect();
        orders.running.clone().into_iter().for_each(|running| self.send_order(running));
        failed.into_iter().for_each(|running| self.end_order(running, false));
    }

    /// Returns whether `holder` has an order for `copy`.
    pub(super) fn record_order_state(&mut self, holder: &Holder, copy: CopyId, state: CopyState) -> bool {
        let running = &mut self.service.segments.orders.running;
        let is_answered = |next: &RunningOrder| next.order.copy == copy && next.holder.endpoint == holder.endpoint;
        let Some(index) = running.iter().position(is_answered) else { return false };
        if state == CopyState::Pending {
            running[index].answer_time = self.context.now;
        } else {
            let ended = running.remove(index);
            self.end_order(ended, state == CopyState::Intact);
        }
        true
    }

    fn end_order(&mut self, RunningOrder { holder, order, limit, .. }: RunningOrder, is_placed: bool) {
        let CopyId { segment, placement: id, is_evictable } = order.copy;
        let placement = is_placed.then_some(Placement { peer: holder.peer, id, is_evictable });
        if !is_placed && !self.postpone_sourceless_repair(segment) {
            self.service
                .segments
                .orders
                .refusals
                .insert(holder.endpoint, (self.context.now + REFUSAL_DURATION.get(), limit));
        }
        match self.state.segments.find_segment(segment) {
            Some((index, _)) => placement.into_iter().for_each(|next| self.finish_repair(index, holder, next)),
            None => self.add_new_copy(segment, holder, placement),
        }
    }
}
