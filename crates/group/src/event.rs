//! What a subscriber receives.

use crate::{EventId, GroupName, Sequence};
use bytes::Bytes;
use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};

/// Where a subscription starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscribeOptions {
    /// Each listed group resumes after the given sequence. Other groups resume after their last ack.
    pub cursors: Vec<(GroupName, Sequence)>,
    /// Whether to end an existing subscription instead of being refused.
    pub takeover: bool,
}

/// Why messages cannot be delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapReason {
    /// The member made no progress for the whole retention period.
    Expired,
    /// The subscription's cursor is lower than an earlier ack, which released the messages.
    Acknowledged,
    /// An admin purged the group's backlog.
    Purged,
    /// No replica has the messages, and an operator has accepted their loss.
    Lost,
}

/// One item of a subscription. The events of one group arrive in the group's order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A message.
    Message {
        /// The group.
        group: GroupName,
        /// The message's position in the group.
        sequence: Sequence,
        /// The peer that sent it.
        sender: PeerId,
        /// The key whose value the message replaces, in a compact group.
        key: Option<String>,
        /// The application's bytes.
        payload: Bytes,
        /// The Unix time of the primary that saved it. A message from before protocol version 5 has none.
        saved_at_ms: Option<u64>,
        /// Whether it has been deleted, so that its payload is empty.
        is_deleted: bool,
    },
    /// Messages that this peer was owed and will not receive. Ack `last_sequence` to confirm the notice.
    Gap {
        /// The group.
        group: GroupName,
        /// The first missed message.
        first_sequence: Sequence,
        /// The last missed message.
        last_sequence: Sequence,
        /// The cause.
        reason: GapReason,
    },
    /// This peer became a member. Later subscriptions repeat the event until it, or a later message, is acknowledged.
    Joined {
        /// The group.
        group: GroupName,
        /// The first message that this peer receives.
        first_sequence: Sequence,
        /// Identifies the event in an ack. The libraries acknowledge it themselves.
        event_id: EventId,
    },
    /// This peer left or was removed, or the group was deleted. It is repeated like [`Event::Joined`].
    Left {
        /// The group.
        group: GroupName,
        /// The last message that this peer receives.
        last_sequence: Sequence,
        /// Identifies the event in an ack. The libraries acknowledge it themselves.
        event_id: EventId,
    },
    /// This peer was away for so long that memberships which ended meanwhile may have been dropped, with their
    /// messages and gap notices.
    LongAbsence,
    /// A message that was not saved. It arrives at most once, needs no ack, and has no order among the other events.
    Transient {
        /// The group.
        group: GroupName,
        /// The peer that sent it.
        sender: PeerId,
        /// The application's bytes.
        payload: Bytes,
    },
}

impl Event {
    /// Returns the group and the message, if the event is [`Event::Message`].
    pub fn into_message(self) -> Option<(GroupName, crate::MessageInfo)> {
        let Self::Message { group, sequence, sender, key, payload, saved_at_ms, is_deleted } = self else {
            return None;
        };
        Some((group, crate::MessageInfo { sequence, sender, key, payload, saved_at_ms, is_deleted }))
    }

    /// Returns the group, the sequence and the event ID of the ack that covers the event.
    pub fn get_ack(&self) -> Option<(&GroupName, Sequence, EventId)> {
        match *self {
            Self::Message { ref group, sequence, .. } | Self::Gap { ref group, last_sequence: sequence, .. } => {
                Some((group, sequence, 0))
            }
            Self::Joined { ref group, event_id, .. } | Self::Left { ref group, event_id, .. } => {
                Some((group, 0, event_id))
            }
            Self::LongAbsence | Self::Transient { .. } => None,
        }
    }

    /// Returns the group that the event belongs to, or `None` for [`Event::LongAbsence`].
    pub fn group(&self) -> Option<&GroupName> {
        match self {
            Self::Message { group, .. }
            | Self::Gap { group, .. }
            | Self::Joined { group, .. }
            | Self::Transient { group, .. }
            | Self::Left { group, .. } => Some(group),
            Self::LongAbsence => None,
        }
    }
}
