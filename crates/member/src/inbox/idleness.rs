//! Tells an idle application from one that waits for the system. Only the former lets its messages expire.

use super::Inbox;
use super::table::Key;
use listcast_group::{EventSink, SubscriberId};
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// What the application has done while its subscriber had no room, so that groups waited for their turn.
#[derive(Default)]
pub(super) struct Backpressure {
    /// The last ack in that state during the present subscription.
    pub ack_time: Option<Time>,
    has_acknowledged: bool,
    /// The time in that state since the last ack: that of the ended intervals, and the start of the present one.
    ended_duration: Duration,
    start_time: Option<Time>,
}

impl Backpressure {
    #[inline]
    pub fn record_ack(&mut self, now: Time, is_full: bool) {
        let start_time = is_full.then_some(now);
        let ack_time = self.ack_time.max(start_time);
        *self = Self { ack_time, has_acknowledged: true, ended_duration: Duration::ZERO, start_time };
    }

    /// Must follow the deliveries of each flush.
    #[inline]
    pub fn update_state(&mut self, now: Time, is_full: bool) {
        if is_full != self.start_time.is_some() {
            (self.ended_duration, self.start_time) = (self.get_idle_duration(now), is_full.then_some(now));
        }
    }

    fn get_idle_duration(&self, now: Time) -> Duration {
        self.ended_duration + self.start_time.map_or(Duration::ZERO, |time| now - time)
    }
}

/// The progress of the shared subscribers that have had no room for a group.
#[derive(Default)]
pub(super) struct HolderActivity {
    ack_times: FxHashMap<SubscriberId, Option<Time>>,
    /// The groups whose acks have advanced since the last flush.
    acked_keys: Vec<Key>,
}

impl HolderActivity {
    #[inline]
    pub fn record_ack(&mut self, key: Key) {
        if !self.ack_times.is_empty() && self.acked_keys.last() != Some(&key) {
            self.acked_keys.push(key);
        }
    }
}

impl Inbox {
    /// Returns the holder of a group, whose acks are recorded from now on. Any earlier ack may have been its own.
    pub(super) fn watch_holder(&mut self, sink: &dyn EventSink, key: Key) -> Option<SubscriberId> {
        let holder = sink.find_holder(&self.table.entries[key].name)?;
        if !self.holders.ack_times.contains_key(&holder) {
            self.holders.ack_times.retain(|&other, _| sink.is_subscribed(other));
            self.holders.ack_times.insert(holder, self.activity_time);
        }
        Some(holder)
    }

    /// Attributes the acks since the last flush to the holders of their groups.
    pub(super) fn update_holder_activity(&mut self, now: Time, sink: &dyn EventSink) {
        for key in self.holders.acked_keys.drain(..) {
            if let Some(holder) = self.table.entries.get(key).and_then(|next| sink.find_holder(&next.name)) {
                self.holders.ack_times.entry(holder).and_modify(|time| *time = Some(now));
            }
        }
    }

    /// Must follow each attempt to deliver the events of a group. `has_delivered` says that it has delivered one.
    pub(super) fn update_wait(&mut self, now: Time, key: Key, has_delivered: bool) {
        let membership = &mut self.table.entries[key];
        let is_waiting = self.subscriber.is_some()
            && !membership.get_rare_fields().is_paused
            && membership.blocked_queue.is_none()
            && membership.is_incomplete();
        if (has_delivered || !is_waiting)
            && let Some(start_time) = self.wait_start_times.remove(&key)
        {
            membership.excuse_wait(start_time, now);
        }
        if is_waiting {
            self.wait_start_times.entry(key).or_insert(now);
        } else if self.wait_start_times.is_empty() {
            self.wait_start_times.shrink_to(64);
        }
    }

    /// Returns since when a subscriber that has room has waited for the next message of a group.
    pub(super) fn find_wait_start(&self, now: Time, key: Key) -> Option<Time> {
        let membership = &self.table.entries[key];
        self.subscriber.filter(|subscriber| !subscriber.is_full || self.acks.is_draining)?;
        (membership.is_incomplete() && !membership.get_rare_fields().is_paused)
            .then(|| self.wait_start_times.get(&key).copied().unwrap_or(now))
    }

    /// Returns whether the application has a message of a group, and has not acknowledged it.
    pub(super) fn is_ignored(&self, key: Key) -> bool {
        let membership = &self.table.entries[key];
        membership.is_awaiting_ack
            && (self.subscriber.is_none() || membership.acknowledged.sequence < membership.delivered.sequence)
    }

    /// Must precede the end of a pause, so that the group keeps the progress that its holder has made meanwhile.
    pub(super) fn keep_holder_progress(&mut self, key: Key) {
        if self.table.entries[key].get_rare_fields().awaited_holder.is_some() {
            self.table.entries[key].progress_time = self.find_progress_time(key).unwrap_or_default();
        }
    }

    /// Returns a group's idle time, and whether it continues that of earlier processes.
    pub(super) fn find_idleness(&self, now: Time, sink: &dyn EventSink, key: Key) -> (Option<Duration>, bool) {
        let (membership, is_ignored) = (&self.table.entries[key], self.is_ignored(key));
        if is_ignored {
            // The primary logs the progress of a group that is not ignored, which then outlasts an outage of this node.
            let holder = sink.find_holder(&membership.name);
            let read_time = self.read_progress.estimate_read_time(holder, membership);
            return (Some(now - read_time), !self.read_progress.is_awaiting_turn(now, holder, membership));
        }
        let idle_duration = self.find_progress_time(key).map(|time| now - time);
        let blocked_duration = self.backpressure.get_idle_duration(now);
        if blocked_duration.is_zero() || !self.is_blocked() || membership.get_rare_fields().is_paused {
            return (idle_duration, false);
        }
        // Each subscription starts with deliveries, which are no progress unless an ack follows.
        (idle_duration.map(|duration| duration.max(blocked_duration)), !self.backpressure.has_acknowledged)
    }

    fn is_blocked(&self) -> bool {
        self.subscriber.is_none_or(|subscriber| subscriber.is_full)
    }

    /// Returns when the application last made progress in a group, if it has in this process.
    fn find_progress_time(&self, key: Key) -> Option<Time> {
        let membership = &self.table.entries[key];
        let own_time = Some(membership.progress_time).filter(|&time| time != Time::default());
        if self.is_ignored(key) {
            Some(membership.progress_time)
        } else if let Some(holder) = membership.get_rare_fields().awaited_holder {
            own_time.max(self.holders.ack_times.get(&holder).copied().flatten())
        } else if self.is_blocked() && !membership.get_rare_fields().is_paused {
            // A group that waits for its turn makes progress for as long as the subscriber does.
            own_time.max(self.activity_time)
        } else {
            own_time
        }
    }
}
