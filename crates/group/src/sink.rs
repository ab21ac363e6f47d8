//! The borrowed form in which a member hands events to a subscriber's buffer.

use crate::{Event, EventId, GapReason, GroupName, Sequence};
use bytes::Bytes;
use listcast_wire::PeerId;

/// Names a subscriber among those of one peer. The driver chooses it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubscriberId(pub u32);

/// An [`Event`] of a group that borrows its data, or the confirmation of a leave. `group` is a valid group name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants and fields are those of `Event`")]
pub enum EventRef<'a> {
    Message {
        group: &'a str,
        sequence: Sequence,
        sender: PeerId,
        key: Option<&'a str>,
        payload: &'a [u8],
        saved_at_ms: Option<u64>,
        is_deleted: bool,
    },
    Gap {
        group: &'a str,
        first_sequence: Sequence,
        last_sequence: Sequence,
        reason: GapReason,
    },
    Joined {
        group: &'a str,
        first_sequence: Sequence,
        event_id: EventId,
    },
    Left {
        group: &'a str,
        last_sequence: Sequence,
        event_id: EventId,
    },
    /// No subscription will repeat anything of `group` up to `event_id`, so a client may forget the group.
    LeftConfirmed {
        group: &'a str,
        event_id: EventId,
    },
    /// A sink drops it if it has no room, and a refusal pauses nothing.
    Transient {
        group: &'a str,
        sender: PeerId,
        payload: &'a [u8],
    },
}

impl EventRef<'_> {
    /// Copies the event. Returns `None` for [`EventRef::LeftConfirmed`], which applications do not see.
    pub fn to_event(self) -> Option<Event> {
        Some(match self {
            Self::Message { group, sequence, sender, key, payload, saved_at_ms, is_deleted } => {
                let (key, payload) = (key.map(str::to_owned), Bytes::copy_from_slice(payload));
                Event::Message { group: group.parse().ok()?, sequence, sender, key, payload, saved_at_ms, is_deleted }
            }
            Self::Gap { group, first_sequence, last_sequence, reason } => {
                Event::Gap { group: group.parse().ok()?, first_sequence, last_sequence, reason }
            }
            Self::Joined { group, first_sequence, event_id } => {
                Event::Joined { group: group.parse().ok()?, first_sequence, event_id }
            }
            Self::Left { group, last_sequence, event_id } => {
                Event::Left { group: group.parse().ok()?, last_sequence, event_id }
            }
            Self::Transient { group, sender, payload } => {
                Event::Transient { group: group.parse().ok()?, sender, payload: Bytes::copy_from_slice(payload) }
            }
            Self::LeftConfirmed { .. } => return None,
        })
    }
}

/// The bounded buffers of a peer's subscribers.
pub trait EventSink {
    /// Writes `event` to the buffer of `subscriber`. Returns false, and writes nothing, if that buffer is full. The
    /// member then keeps the group's position, and writes no more until the driver resumes the subscriber.
    fn push_event(&mut self, subscriber: SubscriberId, event: EventRef<'_>) -> bool;

    /// Marks the messages of `group` with the ascending `sequences` as deleted, as far as their subscriber has yet to take
    /// them. If such a message up to `outdated_sequence` has a payload, drops it and the group's later events, and returns its
    /// sequence. The member then writes those again.
    fn erase_payloads(
        &mut self,
        _group: &GroupName,
        _sequences: &[Sequence],
        _outdated_sequence: Sequence,
    ) -> Option<Sequence> {
        None
    }

    /// Returns whether any subscriber reads quickly, and events still wait for it.
    fn is_falling_behind(&self) -> bool {
        false
    }

    /// Returns whether that holds for the subscriber that gets the events of `group`.
    fn is_group_falling_behind(&self, _group: &GroupName) -> bool {
        self.is_falling_behind()
    }

    /// Returns whether the last refusal holds only for that event's group. The member then pauses just that group.
    fn accepts_other_groups(&self) -> bool {
        false
    }

    /// Notes that a paused group has a live message, which must not wait for the backlog of other groups.
    fn expedite_group(&mut self, _group: &GroupName) {}

    /// Returns the shared subscriber that gets the events of `group`.
    fn find_holder(&self, _group: &GroupName) -> Option<SubscriberId> {
        None
    }

    /// Returns whether a result of [`Self::find_holder`] is still subscribed.
    fn is_subscribed(&self, _holder: SubscriberId) -> bool {
        false
    }
}

/// A sink without a bound, for a driver that empties it after every flush.
impl EventSink for Vec<Event> {
    fn push_event(&mut self, _: SubscriberId, event: EventRef<'_>) -> bool {
        self.extend(event.to_event());
        true
    }
}
