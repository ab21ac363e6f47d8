//! Writes the events that were not delivered on arrival to the sink. Groups take turns, so a backlog delays no other.

use super::Inbox;
use super::buffers::Lookup;
use super::membership::Step;
use super::table::Key;
use crate::outbox::Outbox;
use listcast_directory::Context;
use listcast_group::protocol::Message;
use listcast_group::{EventRef, EventSink, Position};
use std::collections::VecDeque;

/// The number of events in the turn of a group, and in that of a queue of [`BlockedGroups`].
const TURN_EVENT_COUNT: usize = 32;

/// Whether a group that waits for the sink has only live messages.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum BlockedQueue {
    Backlog,
    Live,
}

/// The groups that have an event and wait for the sink.
#[derive(Default)]
pub(super) struct BlockedGroups {
    /// By [`BlockedQueue`]. Each gets half of the events.
    queues: [VecDeque<Key>; 2],
    event_count: usize,
}

impl BlockedGroups {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    fn pop_group(&mut self) -> Option<Key> {
        let index = self.event_count / TURN_EVENT_COUNT % 2;
        self.queues[index].pop_front().or_else(|| self.queues[1 - index].pop_front())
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
        while self.subscriber.is_some_and(|subscriber| !subscriber.is_full)
            && let Some(key) = self.blocked.pop_group()
        {
            if self.table.entries.get_mut(key).is_some_and(|membership| membership.blocked_queue.take().is_some()) {
                self.advance_group(context, outbox, sink, key, TURN_EVENT_COUNT);
            }
        }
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
        let was_full = self.subscriber.is_some_and(|subscriber| subscriber.is_full);
        let has_event = self.write_events(context, outbox, sink, key, max_event_count)
            && (was_full || !self.pause_if_refused(sink, key));
        let membership = &mut self.table.entries[key];
        if membership.has_ended() && !has_event {
            self.buffers.discard_through(key, u64::MAX);
            self.fetches.cancel_fetch(key);
            return self.table.remove_membership(key);
        }
        if has_event {
            let sequence = membership.delivered.max(membership.acknowledged).sequence;
            let is_live = (membership.announced_sequence..membership.head).contains(&sequence);
            let queue = if is_live { BlockedQueue::Live } else { BlockedQueue::Backlog };
            // A group whose `Joined` waits among the backlogs moves on with its first message.
            if membership.blocked_queue < Some(queue) {
                membership.blocked_queue = Some(queue);
                self.blocked.queues[queue as usize].push_back(key);
            }
        }
        self.buffers.discard_through(key, membership.delivered.max(membership.acknowledged).sequence);
        self.schedule_fetch(context, key);
    }

    /// Pauses a group if the sink has just refused its event but accepts others. Returns whether it did.
    fn pause_if_refused(&mut self, sink: &dyn EventSink, key: Key) -> bool {
        let Some(subscriber) =
            self.subscriber.as_mut().filter(|subscriber| subscriber.is_full && sink.accepts_other_groups())
        else {
            return false;
        };
        subscriber.is_full = false;
        self.table.entries[key].update_rare_fields(|fields| fields.is_paused = true);
        if !self.can_buffer_multicast() {
            self.buffers.discard_through(key, u64::MAX);
        }
        true
    }

    /// Lets a paused group deliver again, after its last ack if `should_rewind`.
    pub fn resume_group(&mut self, group: &str, should_rewind: bool) {
        let Some(key) = self.table.find_key(group) else { return };
        self.table.entries[key].update_rare_fields(|fields| fields.is_paused = false);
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
                Step::Messages(first, last) => match self.buffers.find_message(key, first) {
                    Lookup::Found(&Message { sequence, sender, ref key, ref payload }) if sequence <= last => {
                        let event = EventRef::Message { group, sequence, sender, key: key.as_deref(), payload };
                        (event, Position::from_sequence(sequence))
                    }
                    Lookup::Found(&Message { sequence: through, .. }) | Lookup::Replaced(through) => {
                        membership.delivered = Position::from_sequence(through.min(last));
                        continue;
                    }
                    Lookup::Missing => match membership.find_gap(first, last) {
                        Some(gap) => gap,
                        None => return false,
                    },
                },
                Step::CaughtUp => {
                    let confirmation = EventRef::LeftConfirmed { group, event_id: membership.status_index };
                    let has_event = membership.has_ended() && !push_event(confirmation);
                    membership.is_streaming = membership.is_member();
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
