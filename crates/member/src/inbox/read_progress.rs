//! Estimates how far each subscriber has read. A delivered message may still wait in a socket, a library's window or a
//! queue, behind the messages of other groups. Only the ack of a later delivery shows that its holder has passed it.

use super::Inbox;
use super::membership::Membership;
use super::table::{Key, MembershipTable};
use listcast_group::delivery::ACK_DELAY_MILLIS;
use listcast_group::{EventSink, GroupName, Sequence, SubscriberId};
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
struct ReadPosition {
    /// The last ack of a delivered message.
    ack_time: Time,
    /// An acknowledged message was delivered at this time or later.
    delivery_time: Time,
}

#[derive(Default)]
pub(super) struct ReadProgress {
    /// By the result of [`EventSink::find_holder`].
    positions: FxHashMap<Option<SubscriberId>, ReadPosition>,
    /// The acks since the last flush, whose holders only the sink knows.
    new_positions: Vec<(Key, ReadPosition)>,
    /// For each partly acknowledged group, a sequence, and a time before which no later message was delivered.
    checkpoints: FxHashMap<Key, (Sequence, Time)>,
    /// When the first unacknowledged message of a rewound group was delivered again.
    pub redelivery_times: FxHashMap<Key, Time>,
}

impl ReadProgress {
    /// Must precede the change of `membership` by the ack of `sequence`.
    #[inline]
    pub fn record_ack(&mut self, now: Time, key: Key, membership: &Membership, sequence: Sequence) {
        let (acknowledged, delivered) = (membership.acknowledged.sequence, membership.delivered.sequence);
        if !membership.is_awaiting_ack || sequence.min(delivered) <= acknowledged {
            return;
        }
        let (checkpoint, time) = self.checkpoints.remove(&key).unwrap_or((acknowledged, membership.progress_time));
        let has_passed = checkpoint < sequence;
        if sequence < delivered {
            self.checkpoints.insert(key, if has_passed { (delivered, now) } else { (checkpoint, time) });
        }
        let delivery_time = if has_passed { time } else { Time::default() };
        self.new_positions.push((key, ReadPosition { ack_time: now, delivery_time }));
    }

    /// Attributes the acks since the last call to the holders of their groups.
    #[inline]
    pub fn update_positions(&mut self, table: &MembershipTable, sink: &dyn EventSink) {
        for (key, ReadPosition { ack_time, delivery_time }) in self.new_positions.drain(..) {
            let Some(membership) = table.entries.get(key) else { continue };
            let holder = sink.find_holder(&membership.name);
            if !self.positions.contains_key(&holder) {
                self.positions.retain(|other, _| other.is_none_or(|other| sink.is_subscribed(other)));
            }
            let position = self.positions.entry(holder).or_default();
            *position = ReadPosition { ack_time, delivery_time: position.delivery_time.max(delivery_time) };
        }
    }

    /// Returns when `holder` has reached the first unacknowledged message of `membership`, or else its last ack.
    pub fn estimate_read_time(&self, holder: Option<SubscriberId>, membership: &Membership) -> Time {
        let ReadPosition { ack_time, delivery_time } = self.positions.get(&holder).copied().unwrap_or_default();
        ack_time.min(membership.progress_time + (ack_time - delivery_time)).max(membership.progress_time)
    }

    /// Returns whether `holder` still works through the messages before the first unacknowledged one of `membership`: it
    /// has acknowledged only such, and has since paused for less time than it has worked.
    pub fn is_awaiting_turn(&self, now: Time, holder: Option<SubscriberId>, membership: &Membership) -> bool {
        self.positions.get(&holder).is_some_and(|&ReadPosition { ack_time, delivery_time }| {
            delivery_time <= membership.progress_time && now - ack_time < ack_time - membership.progress_time
        })
    }

    /// The estimate includes the time for which a library holds an ack back. That must not add up over the rewinds of a
    /// message that each holder has passed.
    fn keep_progress(&mut self, holder: SubscriberId, key: Key, membership: &mut Membership) {
        let delivery_time = self.redelivery_times.remove(&key).unwrap_or_default().max(membership.progress_time);
        if membership.acknowledged.sequence < membership.delivered.sequence {
            let has_passed = self.positions.get(&Some(holder)).is_some_and(|next| delivery_time < next.delivery_time);
            let ack_delay = Duration::from_millis(if has_passed { ACK_DELAY_MILLIS } else { 0 });
            let wait = self.estimate_read_time(Some(holder), membership) - membership.progress_time;
            membership.progress_time = membership.progress_time + wait.saturating_sub(ack_delay);
        }
    }
}

impl Inbox {
    pub fn keep_group_progress(&mut self, holder: SubscriberId, group: &GroupName) {
        if let Some(key) = self.table.find_key(group.as_str()) {
            self.read_progress.keep_progress(holder, key, &mut self.table.entries[key]);
        }
    }

    pub fn keep_prefix_progress(&mut self, holder: SubscriberId, prefix: &str) {
        let memberships = self.table.entries.iter_mut().filter(|(_, next)| next.name.as_str().starts_with(prefix));
        memberships.for_each(|(key, membership)| self.read_progress.keep_progress(holder, key, membership));
        self.read_progress.positions.remove(&Some(holder));
    }
}
