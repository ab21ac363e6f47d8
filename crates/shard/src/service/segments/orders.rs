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

struct RunningOrder {
    holder: Holder,
    order: Order,
    answer_time: Time,
}

#[derive(Default)]
pub(super) struct Orders {
    running: Vec<RunningOrder>,
    /// Until when each of these processes gets no order.
    refusals: BTreeMap<Endpoint, Time>,
}

impl Orders {
    pub fn iter_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.running.iter().map(|running| running.order.copy.segment)
    }

    /// Returns the holders that have an order for `segment`.
    pub fn iter_holders(&self, segment: SegmentId) -> impl Iterator<Item = Holder> {
        self.running.iter().filter(move |running| running.order.copy.segment == segment).map(|running| running.holder)
    }

    pub fn cancel_orders(&mut self, segment: SegmentId) {
        self.running.retain(|running| running.order.copy.segment != segment);
    }
}

impl Server<'_> {
    pub(super) fn can_order_from(&self, holder: &Holder) -> bool {
        let refusal_end = self.service.segments.orders.refusals.get(&holder.endpoint);
        !holder.is_draining && refusal_end.is_none_or(|&time| time <= self.context.now)
    }

    pub(super) fn start_order(
        &mut self,
        holder: Holder,
        segment: SegmentId,
        sources: Vec<Address>,
        bytes_per_second: u64,
    ) {
        // The replicas keep their rows, so no copy may cost a send.
        let copy = CopyId { segment, placement: self.issue_id(), is_evictable: true };
        let order = Order { copy, sources, bytes_per_second };
        self.send_segment_message(Address::for_holder(holder.endpoint), Body::Place(order.clone().into()));
        self.service.segments.orders.running.push(RunningOrder { holder, order, answer_time: self.context.now });
    }

    pub(super) fn repeat_orders(&mut self) {
        let (context, orders) = (self.context, &mut self.service.segments.orders);
        orders.refusals.retain(|_, time| context.now < *time);
        let has_failed = |running: &mut RunningOrder| {
            context.now - running.answer_time >= ORDER_LIFETIME || !context.directory.is_live(running.holder.endpoint)
        };
        let failed: Vec<_> = orders.running.extract_if(.., has_failed).collect();
        let repeated: Vec<_> = orders.running.iter().map(|next| (next.holder.endpoint, next.order.clone())).collect();
        for (endpoint, order) in repeated {
            self.send_segment_message(Address::for_holder(endpoint), Body::Place(order.into()));
        }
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

    fn end_order(&mut self, RunningOrder { holder, order, .. }: RunningOrder, is_placed: bool) {
        let CopyId { segment, placement: id, is_evictable } = order.copy;
        let placement = is_placed.then_some(Placement { peer: holder.peer, id, is_evictable });
        if !is_placed && !self.postpone_sourceless_repair(segment) {
            self.service.segments.orders.refusals.insert(holder.endpoint, self.context.now + REFUSAL_DURATION.get());
        }
        match self.state.segments.find_segment(segment) {
            Some((index, _)) => placement.into_iter().for_each(|next| self.finish_repair(index, holder, next)),
            None => self.add_new_copy(segment, holder, placement),
        }
    }
}
