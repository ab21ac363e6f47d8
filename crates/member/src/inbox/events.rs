//! Writes the events that were not delivered on arrival to the sink. Groups take turns, so a backlog delays no other.

use super::Inbox;
use super::buffers::Lookup;
use super::membership::Step;
use super::table::Key;
use crate::outbox::Outbox;
use listcast_directory::Context;
use listcast_group::protocol::Message;
use listcast_group::{EventRef, EventSink, Position};
use listcast_wire::timing::{self, Stage};
use listcast_wire::{RateBudget, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// The number of events in the turn of a group, and in that of a queue of [`BlockedGroups`].
const TURN_EVENT_COUNT: usize = 32;

/// While messages arrive, the groups that have only membership events from before the subscription take turns at this
/// interval. Each costs its shard a report, a log entry and a record, and no fetch window limits them.
const MEMBERSHIP_TURN_INTERVAL: Duration = Duration::from_millis(1);
/// Otherwise, all members together take one turn per shard at this interval, so that a later send finds no queue of acks.
const SHARD_TURN_INTERVAL: Duration = Duration::from_micros(25);
/// The interval is added again for each such queueing delay, up to a limit, so that those events use only spare capacity.
const QUEUEING_DELAY_UNIT: Duration = Duration::from_millis(4);
const MAX_SLOWDOWN: f32 = 16.0;
const MEMBERSHIP_BURST_DURATION: Duration = Duration::from_millis(200);

/// What a group that waits for the sink has: only membership events from before the subscription, only older
/// messages, or also live ones.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum BlockedQueue {
    Membership,
    Backlog,
    Live,
}

/// The groups that have an event and wait for the sink.
#[derive(Default)]
pub(super) struct BlockedGroups {
    /// By [`BlockedQueue`]. Live groups get half of the events.
    queues: [VecDeque<Key>; 3],
    membership_budget: RateBudget,
    /// Whether the groups that were known at the start of the subscription have had their first turn.
    has_initial_groups: bool,
    /// When the last multicast arrived.
    pub multicast_time: Option<Time>,
    /// Set while groups wait only for `membership_budget`.
    pub resume_time: Option<Time>,
    event_count: usize,
}

impl BlockedGroups {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    fn pop_group(&mut self, &Context { now, network, directory, .. }: &Context) -> Option<Key> {
        use BlockedQueue::{Backlog, Live, Membership};
        let is_limited = self.multicast_time.is_some_and(|time| now - time < MEMBERSHIP_BURST_DURATION);
        let idle_interval = SHARD_TURN_INTERVAL * directory.live_peer_count() as u32 / directory.shard_count() as u32;
        let slowdown = MAX_SLOWDOWN.min(1.0 + network.queueing_delay.div_duration_f32(QUEUEING_DELAY_UNIT));
        let interval =
            MEMBERSHIP_TURN_INTERVAL.min(if is_limited { Duration::MAX } else { idle_interval }).mul_f32(slowdown);
        let first = [Backlog, Live, Membership, Live][self.event_count / TURN_EVENT_COUNT % 4];
        [first, Backlog, Live, Membership].into_iter().find_map(|queue| {
            self.queues[queue as usize].pop_front_if(|_| {
                queue != Membership || self.membership_budget.try_charge_cost(now, interval, MEMBERSHIP_BURST_DURATION)
            })
        })
    }
}

impl Inbox {
    pub(super) fn deliver_events(&mut self, context: &Context, outbox: &mut Outbox, sink: &mut dyn EventSink) {
        while let Some(key) = self.changed.pop_front() {
            if self.table.entries.get_mut(key).is_some_and(|membership| std::mem::take(&mut membership.is_changed)) {
                // A changed group does not overtake those that wait.
                let max_event_count = if self.blocked.is_empty() { TURN_EVENT_COUNT } else { 0 };
                self.advance_group(context, outbox, sink, key, max_event_count);
            }
        }
        self.changed.shrink_to(TURN_EVENT_COUNT);
        if !std::mem::replace(&mut self.blocked.has_initial_groups, true) {
            // All members take this order, so their acks of a group share a log entry. It alternates between the shards.
            let get_rank = |&key: &Key| self.table.entries.get(key).map(|next| next.name.get_hash().reverse_bits());
            self.blocked.queues[BlockedQueue::Membership as usize].make_contiguous().sort_by_cached_key(get_rank);
        }
        while self.subscriber.is_some_and(|subscriber| !subscriber.is_full)
            && let Some(key) = self.blocked.pop_group(context)
        {
            if self.table.entries.get_mut(key).is_some_and(|membership| membership.blocked_queue.take().is_some()) {
                self.advance_group(context, outbox, sink, key, TURN_EVENT_COUNT);
            }
        }
        let is_paced = !self.blocked.is_empty() && self.subscriber.is_some_and(|subscriber| !subscriber.is_full);
        self.blocked.resume_time = is_paced.then(|| context.now + MEMBERSHIP_BURST_DURATION / 4);
    }

    /// Delivers up to `max_event_count` events of a group, and then queues, fetches for or removes it.
    fn advance_group(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sink: &mut dyn EventSink,
        key: Key,
        max_event_count: usize,
    ) {
        self.table.entries[key].record_resumption(context.now);
        self.check_join(context, key);
        self.erase_queued_payloads(sink, key);
        self.buffers.discard_through(key, self.table.entries[key].get_rare_fields().expired_through);
        let was_full = self.subscriber.is_some_and(|subscriber| subscriber.is_full);
        let (old_position, was_ignored) = (self.table.entries[key].delivered, self.is_ignored(key));
        let has_event = self.write_events(context, outbox, sink, key, max_event_count)
            && (was_full || !self.pause_if_refused(sink, key));
        let membership = &mut self.table.entries[key];
        if membership.has_ended() && !has_event {
            self.buffers.discard_through(key, u64::MAX);
            self.fetches.cancel_fetch(key);
            self.wait_start_times.remove(&key);
            return self.table.remove_membership(context.directory, key);
        }
        let sequence = membership.delivered.max(membership.acknowledged).sequence;
        let is_live = membership.announced_sequence.max(sequence) < membership.head;
        if is_live && membership.get_rare_fields().is_paused && !membership.get_rare_fields().is_expedited {
            membership.update_rare_fields(|fields| fields.is_expedited = true);
            sink.expedite_group(&membership.name);
        }
        if has_event {
            let queue = match is_live {
                true => BlockedQueue::Live,
                false if self.blocked.has_initial_groups || membership.find_owed_range(0).is_some() => {
                    BlockedQueue::Backlog
                }
                false => BlockedQueue::Membership,
            };
            // A group whose `Joined` waits in an earlier queue moves on with its first message.
            if membership.blocked_queue < Some(queue) {
                membership.blocked_queue = Some(queue);
                self.blocked.queues[queue as usize].push_back(key);
            }
        }
        self.buffers.discard_through(key, membership.delivered.max(membership.acknowledged).sequence);
        if self.buffers.get_spooled_bytes() > 0
            && self.subscriber.is_some()
            && membership.can_deliver()
            && !membership.get_rare_fields().is_paused
            && let Some((first, _)) = membership.find_owed_range(0)
        {
            self.buffers.request_reads(key, first);
        }
        let has_delivered = membership.delivered != old_position;
        if has_delivered && !was_ignored && membership.is_awaiting_ack && membership.progress_time < context.now {
            self.read_progress.redelivery_times.insert(key, context.now);
        }
        self.update_wait(context.now, key, has_delivered);
        if let Some(ack_time) = self.backpressure.ack_time.filter(|_| has_delivered && !was_ignored) {
            // A repeated delivery keeps the progress that the group has made while it waited for its turn.
            let membership = &mut self.table.entries[key];
            membership.progress_time = membership.progress_time.max(ack_time);
        }
        self.schedule_fetch(context, outbox, key);
    }

    /// Pauses a group if the sink has just refused its event but accepts others. Returns whether it did.
    fn pause_if_refused(&mut self, sink: &dyn EventSink, key: Key) -> bool {
        let Some(subscriber) =
            self.subscriber.as_mut().filter(|subscriber| subscriber.is_full && sink.accepts_other_groups())
        else {
            return false;
        };
        subscriber.is_full = false;
        let holder = self.watch_holder(sink, key);
        self.table.entries[key].update_rare_fields(|fields| (fields.is_paused, fields.awaited_holder) = (true, holder));
        // One stalled holder must not take the room of the others' groups.
        if self.buffers.is_full() {
            self.buffers.discard_through(key, u64::MAX);
        }
        true
    }

    /// Lets a paused group deliver again, after its last ack if `should_rewind`.
    pub fn resume_group(&mut self, group: &str, should_rewind: bool) {
        let Some(key) = self.table.find_key(group) else { return };
        self.keep_holder_progress(key);
        self.table.entries[key].update_rare_fields(|fields| {
            (fields.is_paused, fields.is_expedited, fields.awaited_holder, fields.is_resumed) =
                (false, false, None, true)
        });
        if should_rewind {
            self.table.entries[key].rewind(None);
        }
        self.mark_changed(key);
    }

    /// Returns whether the group has an event left that only the sink or `max_event_count` holds back.
    fn write_events(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sink: &mut dyn EventSink,
        key: Key,
        mut max_event_count: usize,
    ) -> bool {
        let membership = &mut self.table.entries[key];
        let Some(subscriber) =
            self.subscriber.as_mut().filter(|_| membership.can_deliver() && !membership.get_rare_fields().is_paused)
        else {
            return false;
        };
        let mut push_event = |event: EventRef| {
            if max_event_count == 0 || subscriber.is_full {
                return false;
            }
            max_event_count -= 1;
            subscriber.is_full = !sink.push_event(subscriber.id, event);
            self.blocked.event_count = self.blocked.event_count.wrapping_add(usize::from(!subscriber.is_full));
            !subscriber.is_full
        };
        loop {
            let group = membership.name.as_str();
            let (event, position) = match membership.find_next_step() {
                Step::Event(event, position) => (event, position),
                Step::Skip(last_sequence) => {
                    membership.delivered = Position::from_sequence(last_sequence);
                    continue;
                }
                Step::Messages(first, last) => match self.buffers.find_message(key, first) {
                    Lookup::Found(&Message { sequence, sender, ref key, ref payload, saved_at_ms, is_deleted })
                        if sequence <= last =>
                    {
                        let payload = listcast_group::headers::strip_headers(sender, payload);
                        timing::record_stage(Stage::Delivered, payload);
                        let event = EventRef::Message {
                            group,
                            sequence,
                            sender,
                            key: key.as_deref(),
                            payload,
                            saved_at_ms,
                            is_deleted,
                        };
                        (event, Position::from_sequence(sequence))
                    }
                    Lookup::Found(&Message { sequence: through, .. }) | Lookup::Replaced(through) => {
                        membership.delivered = Position::from_sequence(through.min(last));
                        continue;
                    }
                    Lookup::Spooled => return false,
                    Lookup::Missing => match membership.find_gap(first, last) {
                        Some(gap) => gap,
                        None => return false,
                    },
                },
                Step::CaughtUp => {
                    let confirmation = EventRef::LeftConfirmed { group, event_id: membership.status_index };
                    let has_event = membership.has_ended() && !push_event(confirmation);
                    let will_skip = membership.find_skipped_range(membership.head.saturating_add(1)).is_some();
                    membership.is_streaming = membership.is_member() && !will_skip;
                    return has_event;
                }
            };
            if !push_event(event) {
                return true;
            }
            let is_gap = matches!(event, EventRef::Gap { .. });
            membership.delivered = position;
            if position.event_id == 0 {
                outbox.statistics.delivery_count += u64::from(!is_gap);
                outbox.statistics.gap_count += u64::from(is_gap);
                if membership.await_ack(context.now) {
                    self.activity_time = Some(context.now);
                }
            }
        }
    }
}
