//! A member's position in one group, and the rule that yields the group's next event.

use listcast_group::protocol::{GroupStatus, Interval, Intervals, Message, SizeClass, hash_membership};
use listcast_group::{Event, GapReason, GroupName, Sequence};
use listcast_wire::Time;

/// The fields that are seldom set. They share one allocation, which keeps an idle membership within 200 bytes.
#[derive(Default, PartialEq)]
struct RareFields {
    /// An ack above the head that the shard has been asked to verify, and the deadline of that call.
    unverified_ack: Option<(Sequence, Time)>,
    /// The last sequence of a membership that the shard has dropped between its repeated `Joined` and its `Left`.
    unannounced_leave: Option<Sequence>,
    /// The log index of a leave whose `Left` was taken, and that is confirmed once the next `Joined` is taken.
    deferred_leave_index: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Position {
    /// The last sequence that the current subscription has passed.
    pub delivered: Sequence,
    /// The application's last ack, here or as replicated by the shard.
    pub acked: Sequence,
    /// The highest sequence that is known to exist.
    pub head: Sequence,
    /// The log index of the join or leave that the current subscription announced last.
    announced_index: u64,
    /// The log index of the last leave whose event the application took.
    pub confirmed_leave_index: u64,
    rare_fields: Option<Box<RareFields>>,
    /// The fields of the newest [`GroupStatus`]. `status_index` is 0 before the first one.
    status_index: u64,
    status_sequence: Sequence,
    expired_through: Sequence,
    intervals: Intervals,
    /// Whether the subscriber gave a cursor. Then acknowledged messages after it are a gap, not skipped silently.
    has_given_cursor: bool,
    pub is_report_scheduled: bool,
    pub size_class: SizeClass,
}

impl Position {
    /// Returns whether a status has arrived. Without one, the cursor and the intervals are unknown.
    pub fn is_synchronized(&self) -> bool {
        self.status_index > 0
    }

    /// Returns whether the shard has confirmed that nothing is owed or will be without a new join.
    pub fn is_settled(&self) -> bool {
        self.is_synchronized() && self.intervals.is_empty() && self.head <= self.status_sequence
    }

    /// Returns whether only the shard can supply the next event.
    pub fn is_behind(&self) -> bool {
        self.delivered < self.head || (!self.is_synchronized() && self.head > 0)
    }

    /// Returns whether the status shows one current membership, so that messages alone bring the member up to date.
    pub fn needs_only_messages(&self) -> bool {
        matches!(self.intervals[..], [interval] if interval.is_open())
    }

    pub fn get_membership_hash(&self) -> u32 {
        hash_membership(&self.intervals)
    }

    /// Raises `head` to `sequence`, and accepts an unverified ack of a message that has thereby turned out to exist.
    pub fn raise_head(&mut self, now: Time, sequence: Sequence) {
        // A multicast may be of an old message, so only a status has shown that the acknowledged one did not exist.
        let was_informed = self.is_synchronized();
        self.head = self.head.max(sequence);
        // An ack that outlived its call must not cover the messages that are sent later.
        self.take_rare_field(|fields| fields.unverified_ack.take_if(|ack| was_informed && ack.1 < now));
        let head = self.head;
        if let Some(ack) = self.take_rare_field(|fields| fields.unverified_ack.take_if(|ack| ack.0 <= head)) {
            self.acked = self.acked.max(ack.0);
        }
    }

    pub fn has_unverified_ack(&self) -> bool {
        self.rare_fields.as_ref().is_some_and(|fields| fields.unverified_ack.is_some())
    }

    /// Records an ack above `head` that the shard must verify by `deadline`.
    pub fn set_unverified_ack(&mut self, sequence: Sequence, deadline: Time) {
        self.rare_fields.get_or_insert_default().unverified_ack = Some((sequence, deadline));
    }

    pub fn discard_unverified_ack(&mut self) {
        self.take_rare_field(|fields| fields.unverified_ack.take());
    }

    /// Applies `take` to the rare fields, and frees them if none is left.
    fn take_rare_field<T>(&mut self, take: impl FnOnce(&mut RareFields) -> Option<T>) -> Option<T> {
        let value = take(self.rare_fields.as_mut()?);
        self.rare_fields.take_if(|fields| **fields == RareFields::default());
        value
    }

    /// Returns the intervals that the next report lets the shard drop.
    fn iter_settled_intervals(&self) -> impl Iterator<Item = &Interval> {
        self.intervals.iter().take_while(|interval| interval.is_settled(self.acked, self.confirmed_leave_index))
    }

    /// Starts a subscription after `cursor`, or else after the last ack.
    pub fn rewind(&mut self, cursor: Option<Sequence>) {
        let settled_count = self.iter_settled_intervals().count();
        self.intervals.drain(..settled_count);
        self.take_rare_field(|fields| fields.deferred_leave_index.take());
        self.has_given_cursor = cursor.is_some();
        self.delivered = cursor.unwrap_or(self.acked);
        let started = self.intervals.iter().take_while(|interval| interval.first_sequence <= self.delivered);
        // Messages can overtake the status of a leave and rejoin, so a leave before `delivered` may still be unannounced.
        let unconfirmed = started.clone().find(|interval| interval.leave_index > self.confirmed_leave_index);
        self.announced_index = unconfirmed.or(started.last()).map_or(0, |interval| interval.join_index);
    }

    pub fn apply_status(&mut self, now: Time, status: GroupStatus) {
        if status.log_index < self.status_index {
            return;
        }
        let was_synchronized = self.is_synchronized();
        self.acked = self.acked.max(status.cursor);
        self.raise_head(now, status.last_sequence);
        self.status_index = status.log_index;
        self.status_sequence = status.last_sequence;
        self.expired_through = status.expired_through;
        // An earlier subscription has confirmed this leave, so the shard need not keep its interval.
        let is_dropped = |interval: &&Interval| {
            (interval.join_index..interval.leave_index).contains(&self.announced_index)
                && !interval.is_open()
                && status.intervals.iter().all(|kept| kept.join_index > self.announced_index)
        };
        if let Some(interval) = self.intervals.iter().find(is_dropped) {
            self.rare_fields.get_or_insert_default().unannounced_leave = Some(interval.get_last_sequence());
        }
        self.intervals = status.intervals;
        // The shard is about to drop these, so a repeated `Joined` might never get its `Left`.
        let settled_index = self.iter_settled_intervals().last().map_or(0, |interval| interval.leave_index);
        self.announced_index = self.announced_index.max(settled_index);
        if !was_synchronized {
            self.rewind(self.has_given_cursor.then_some(self.delivered));
        }
    }

    /// Handles a `Left` that was still queued when its subscription ended. If the shard drops its interval, nothing
    /// else would repeat it. The `Joined` of a later membership supersedes it.
    pub fn restore_leave(&mut self, last_sequence: Sequence) {
        if self.intervals.is_empty() {
            self.rare_fields.get_or_insert_default().unannounced_leave = Some(last_sequence);
        } else if let Some(index) = self.iter_leave_indexes(last_sequence).max() {
            self.announced_index = index.saturating_sub(1);
        }
    }

    /// Records that the application took `Left { last_sequence }`, and returns whether that confirms the leave. It does
    /// not if the cursor may be inside the next membership: only an unconfirmed leave makes a new process announce that.
    /// Around an empty membership, `Left` events are equal. `count_queued` returns the number of those not yet taken.
    pub fn handle_left_taken(&mut self, last_sequence: Sequence, count_queued: impl FnOnce() -> usize) -> bool {
        let queued_count = if self.iter_leave_indexes(last_sequence).count() > 1 { count_queued() } else { 0 };
        let leave_index = self.iter_leave_indexes(last_sequence).nth(queued_count).unwrap_or(0);
        let next = self.intervals.iter().find(|interval| interval.join_index > leave_index);
        if next.is_some_and(|next| next.first_sequence <= self.delivered) {
            self.rare_fields.get_or_insert_default().deferred_leave_index = Some(leave_index);
            return false;
        }
        self.confirmed_leave_index = self.confirmed_leave_index.max(leave_index);
        true
    }

    /// Records that the application took a `Joined`, and returns whether that confirms the previous leave.
    pub fn handle_joined_taken(&mut self) -> bool {
        let Some(leave_index) = self.take_rare_field(|fields| fields.deferred_leave_index.take()) else { return false };
        self.confirmed_leave_index = self.confirmed_leave_index.max(leave_index);
        true
    }

    /// Returns the log indexes of the leaves that were announced as `Left { last_sequence }`, the latest first.
    fn iter_leave_indexes(&self, last_sequence: Sequence) -> impl Iterator<Item = u64> {
        let announced = self.intervals.iter().filter(|interval| interval.leave_index <= self.announced_index);
        let matching = announced.filter(move |interval| interval.get_last_sequence() == last_sequence);
        matching.map(|interval| interval.leave_index).rev()
    }

    /// Advances to the next event. `take_message` returns the message with the given sequence if it has arrived.
    pub fn pop_event(
        &mut self,
        group: &GroupName,
        mut take_message: impl FnMut(Sequence) -> Option<Message>,
    ) -> Option<Event> {
        if !self.is_synchronized() {
            return None;
        }
        if let Some(last_sequence) = self.take_rare_field(|fields| fields.unannounced_leave.take()) {
            return Some(Event::Left { group: group.clone(), last_sequence, event_id: self.announced_index + 1 });
        }
        if !self.has_given_cursor {
            self.delivered = self.delivered.max(self.acked);
        }
        let owed =
            self.intervals.iter().find_map(|interval| interval.get_overlap(self.delivered, self.status_sequence));
        self.delivered = self.delivered.max(owed.map_or(self.status_sequence, |(first, _)| first - 1));
        if let Some(event) = self.pop_membership_event(group) {
            return Some(event);
        }
        let first_sequence = self.delivered.checked_add(1)?;
        // An ack can be ahead of the status, and the intervals hold for the messages that it covers.
        let last_owed = owed.map_or(self.acked, |(_, last)| last);
        let (through, reason) = if first_sequence <= self.acked {
            (self.acked, GapReason::Acknowledged)
        } else if owed.is_none() && !self.intervals.last().is_some_and(|interval| interval.is_open()) {
            // A later message belongs to a membership whose status has yet to arrive and be announced.
            return None;
        } else if let Some(Message { sequence, sender, payload }) = take_message(first_sequence) {
            self.delivered = sequence;
            return Some(Event::Message { group: group.clone(), sequence, sender, key: None, payload });
        } else if owed.is_some() && first_sequence <= self.expired_through {
            (self.expired_through, GapReason::Expired)
        } else {
            return None;
        };
        self.delivered = through.min(last_owed);
        Some(Event::Gap { group: group.clone(), first_sequence, last_sequence: self.delivered, reason })
    }

    fn pop_membership_event(&mut self, group: &GroupName) -> Option<Event> {
        let announced_index = self.announced_index;
        let interval = self.intervals.iter().find(|next| next.join_index.max(next.leave_index) > announced_index)?;
        let (first_sequence, last_sequence) = (interval.first_sequence, interval.get_last_sequence());
        if interval.join_index > announced_index {
            (first_sequence.saturating_sub(1) <= self.delivered).then(|| {
                self.announced_index = interval.join_index;
                // A repeated `Joined` needs its `Left` again, so the shard must keep the interval until then.
                self.confirmed_leave_index = self.confirmed_leave_index.min(interval.join_index);
                Event::Joined { group: group.clone(), first_sequence, event_id: interval.join_index }
            })
        } else {
            // If messages of a later membership have overtaken its status, the `Left` waits for that status.
            let is_overtaken =
                self.intervals.last() == Some(interval) && self.status_sequence < self.delivered.min(self.head);
            (last_sequence <= self.delivered && !is_overtaken).then(|| {
                self.announced_index = interval.leave_index;
                Event::Left { group: group.clone(), last_sequence, event_id: interval.leave_index }
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_join_is_followed_by_its_leave() {
        let group: GroupName = "room".parse().unwrap();
        let mut interval = Interval::open(1, 1);
        interval.close(1, 3);
        // An earlier subscription took the `Left` event, and acknowledged nothing.
        let (status_index, intervals) = (3, [interval].into());
        let mut position =
            Position { status_index, status_sequence: 1, intervals, confirmed_leave_index: 3, ..Position::default() };
        position.rewind(None);
        let joined = Event::Joined { group: group.clone(), first_sequence: 1, event_id: 1 };
        assert_eq!(position.pop_event(&group, |_| None), Some(joined));
        position.acked = 1;
        position.rewind(None);
        assert_eq!(position.pop_event(&group, |_| None), Some(Event::Left { group, last_sequence: 1, event_id: 3 }));
    }
}
