//! The results of operations.

use crate::{GroupName, GroupOrder, GroupSortKey, Sequence};
use listcast_wire::{PeerId, implement_extended_serde};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// The result of an acknowledged operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The group exists.
    Created {
        /// The sequence of its first message.
        first_sequence: Sequence,
    },
    /// The group is deleted.
    Deleted {
        /// The sequence of its last message.
        last_sequence: Sequence,
    },
    /// The peer is a member.
    Joined {
        /// The first message that it receives.
        first_sequence: Sequence,
    },
    /// The peer is not a member.
    Left {
        /// The last message that it receives, or 0 if it has not been a member within the retention period. It may
        /// also be 0 if the membership ended before the group was created again.
        last_sequence: Sequence,
    },
    /// The admins are set.
    AdminSet,
    /// The message is saved.
    Sent {
        /// Its position in the group.
        sequence: Sequence,
    },
    /// The cursor is replicated.
    Acked {
        /// The acknowledged sequence.
        sequence: Sequence,
    },
    /// The group's summary.
    Group(Box<GroupInfo>),
    /// One page of members.
    Members(Box<MemberPage>),
    /// The settings are changed.
    Updated,
    /// The backlog is dropped.
    Purged {
        /// The sequence of the group's newest message.
        last_sequence: Sequence,
    },
    /// One page of messages.
    Messages(Box<MessagePage>),
    /// One page of a compact group's values.
    State(Box<StatePage>),
    /// Who has acknowledged a message.
    Receipts(Box<Receipts>),
    /// One page of groups.
    Groups(Box<GroupPage>),
    /// The transient message is multicast.
    TransientSent,
    /// The unread count of each requested group, in name order.
    UnreadCounts(Vec<UnreadCount>),
    /// The message is deleted.
    MessageDeleted {
        /// The message.
        sequence: Sequence,
    },
}

/// The summary of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupInfo {
    /// The number of current members.
    pub member_count: u32,
    /// The sequence of the newest message, or 0.
    pub last_sequence: Sequence,
    /// The number of stored messages: those that are owed, the history, and the values of a compact group.
    pub retained_message_count: u64,
    /// Whether any peer may join by itself.
    pub is_open: bool,
    /// The peers that may change the membership.
    pub admins: Vec<PeerId>,
    /// The size of the stored messages, each with [`MESSAGE_OVERHEAD_BYTES`](crate::MESSAGE_OVERHEAD_BYTES). Where
    /// only a part of a run of messages is left, its size is interpolated.
    pub retained_bytes: u64,
    /// The group's retention period, or else the cluster's.
    pub retention_ms: u64,
    /// See [`GroupSettings::max_bytes`](crate::GroupSettings::max_bytes).
    pub max_bytes: Option<u64>,
    /// See [`GroupSettings::history_ms`](crate::GroupSettings::history_ms).
    pub history_ms: u64,
    /// Whether each send has a key, and replaces that key's earlier value.
    pub is_compact: bool,
    /// The members that are offline and have missed messages.
    pub absent_member_count: u32,
    /// The current and former members that are owed the most messages, at most 16. Only
    /// [`Operation::DescribeBacklog`](crate::Operation::DescribeBacklog) is sure to consider those that are down.
    pub backlog_holders: Vec<BacklogHolder>,
    /// See [`GroupSettings::is_public`](crate::GroupSettings::is_public).
    pub is_public: bool,
}

implement_extended_serde!(GroupInfo {
    member_count, last_sequence, retained_message_count, is_open, admins, retained_bytes, retention_ms,
    [max_bytes + is_public], history_ms, is_compact, absent_member_count, backlog_holders
});

/// A peer for which a group retains messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogHolder {
    /// The peer.
    pub peer_id: PeerId,
    /// The number of retained messages that it has yet to acknowledge.
    pub owed_message_count: u64,
    /// False after it has left.
    pub is_member: bool,
    /// Whether its node is up. If so, its application is slow, or is not subscribed, or does not ack.
    pub is_live: bool,
}

/// A current member of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    /// The member.
    pub peer_id: PeerId,
    /// The first message of its current membership.
    pub first_sequence: Sequence,
    /// The highest sequence that it has acknowledged, as far as its shard has heard.
    pub cursor: Sequence,
    /// The number of retained messages that it has yet to acknowledge.
    pub owed_message_count: u64,
}

/// One page of a group's members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberPage {
    /// The members in peer ID order.
    pub members: Vec<MemberInfo>,
    /// The `after` of the next page, if there is one.
    pub next_after: Option<PeerId>,
}

/// A message that was read from a group's history or state.
pub type MessageInfo = crate::protocol::Message;

/// One page of a group's retained messages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MessagePage {
    /// The messages in sequence order.
    pub messages: Vec<MessageInfo>,
    /// The caller cannot read the messages between `after` and this one. Unless the group is compact, none is missing
    /// from this one to the end of the page.
    pub first_available_sequence: Sequence,
    /// The `after` of the next page, if there is one and the page is not backward.
    pub next_after: Option<Sequence>,
    /// The `before` of the next page, if there is one and the page is backward.
    pub next_before: Option<Sequence>,
    /// Whether the page answers [`Operation::ReadMessagesBefore`](crate::Operation::ReadMessagesBefore).
    pub is_backward: bool,
    /// The number of messages in all further pages. It needs protocol version 5.
    pub remaining_count: Option<u64>,
}

implement_extended_serde!(MessagePage {
    messages, first_available_sequence, [next_after + next_before, is_backward, remaining_count]
});

/// What a reader has yet to read in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadCount {
    /// The group.
    pub name: GroupName,
    /// The number of messages after the cursor that the caller can read, and that are not deleted.
    pub unread_count: u64,
    /// The sequence of the newest message, or 0.
    pub last_sequence: Sequence,
    /// Why the caller cannot read the group. Both numbers are then 0.
    pub error: Option<crate::ErrorCode>,
}

/// One page of a compact group's latest values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatePage {
    /// Each key's latest message, in key order.
    pub entries: Vec<MessageInfo>,
    /// The page shows the state after this message.
    pub last_sequence: Sequence,
    /// The `after` of the next page, if there is one.
    pub next_after: Option<String>,
}

/// Who has acknowledged a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts {
    /// The number of peers that were members when the message was saved.
    pub owed_count: u32,
    /// How many of them have acknowledged the message, or the gap in its place.
    pub acknowledged_count: u32,
    /// One page of the others, in peer ID order.
    pub pending: Vec<PeerId>,
    /// The `after` of the next page, if there is one.
    pub next_after: Option<PeerId>,
}

/// A group in a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupSummary {
    /// Its name.
    pub name: GroupName,
    /// The number of current members.
    pub member_count: u32,
    /// The sequence of the newest message, or 0.
    pub last_sequence: Sequence,
    /// See [`GroupInfo::retained_message_count`].
    pub retained_message_count: u64,
    /// See [`GroupInfo::retained_bytes`].
    pub retained_bytes: u64,
    /// The part of `retained_bytes` that only the history retains.
    pub history_bytes: u64,
    /// The size of the name's idempotency keys, which count toward its share of the disk.
    pub idempotency_key_bytes: u64,
    /// Whether the group is deleted, and retains messages or idempotency keys. Only the orders by backlog and by owed bytes list those.
    pub is_deleted: bool,
    /// The sends per second, rounded up. Only [`GroupOrder::Rate`] measures it.
    pub send_rate: Option<u64>,
    /// The part of `retained_bytes` that some member is owed. Only [`GroupOrder::Owed`] computes it.
    pub owed_bytes: Option<u64>,
}

listcast_wire::implement_extended_serde!(GroupSummary {
    name, member_count, last_sequence, retained_message_count, retained_bytes, history_bytes, idempotency_key_bytes,
    is_deleted, [send_rate + owed_bytes]
});

impl GroupSummary {
    /// Returns what counts toward the name's share of the disk: its messages and idempotency keys.
    pub fn get_stored_bytes(&self) -> u64 {
        self.retained_bytes.saturating_add(self.idempotency_key_bytes)
    }

    /// Returns the key that ascends in `order`.
    pub fn get_sort_key(&self, order: GroupOrder) -> GroupSortKey<'_> {
        let value = match order {
            GroupOrder::Name => 0,
            GroupOrder::Backlog => self.get_stored_bytes(),
            GroupOrder::Owed => self.owed_bytes.unwrap_or(0),
            GroupOrder::Rate => self.send_rate.unwrap_or(0),
        };
        (Reverse(value), self.name.as_str())
    }
}

/// One page of groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPage {
    /// The groups in the requested order.
    pub groups: Vec<GroupSummary>,
    /// The `after` of the next page, if there is one.
    pub next_after: Option<String>,
    /// The shard whose groups these are, or 0 in a page of the whole cluster.
    pub shard_id: u32,
}
