//! The JSON objects of pages of messages, receipts and groups.

use super::payload::encode_payload;
use listcast_group::{GroupPage, GroupSummary, MessageInfo, MessagePage, Receipts, StatePage, UnreadCount};
use listcast_wire::PeerId;
use serde::Serialize;

/// A message of a group's history or state.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MessageBody {
    /// Its key, only in a compact group.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// Its position in the group.
    pub sequence: u64,
    /// The peer that sent it.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub sender: PeerId,
    /// The payload in standard base64.
    pub payload: String,
    /// The Unix time at which it was saved. A message from before protocol version 5 has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved_at_ms: Option<u64>,
    /// Present if it has been deleted. Its payload is then empty.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[cfg_attr(feature = "openapi", schema(required = false))]
    pub deleted: bool,
}

/// One page of a group's retained messages.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MessagePageBody {
    /// The messages in sequence order.
    pub messages: Vec<MessageBody>,
    /// The caller cannot read the messages between `after` and this one. Unless the group is compact, none is missing
    /// from this one to the end of the page.
    pub first_available_sequence: u64,
    /// The `after` of the next page, or null on the last page and with `before`.
    pub next_after: Option<u64>,
    /// The `before` of the next older page, or null on the last page and without `before`.
    pub next_before: Option<u64>,
    /// The number of messages in all further pages. It is null until protocol version 5 is active.
    pub remaining_count: Option<u64>,
}

/// What a reader has yet to read in one group.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UnreadCountBody {
    /// The group.
    pub name: String,
    /// The number of messages after the cursor that this peer can read, and that are not deleted.
    pub unread_count: u64,
    /// The sequence of the newest message, or 0.
    pub last_sequence: u64,
    /// `group_not_found` or `not_member`, with which both numbers are 0, or null.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub error: Option<listcast_group::ErrorCode>,
}

/// The unread counts of several groups.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UnreadCountsBody {
    /// One element per requested group, in name order.
    pub groups: Vec<UnreadCountBody>,
}

impl From<Vec<UnreadCount>> for UnreadCountsBody {
    fn from(counts: Vec<UnreadCount>) -> Self {
        let convert_count = |UnreadCount { name, unread_count, last_sequence, error }| UnreadCountBody {
            name: name.to_string(),
            unread_count,
            last_sequence,
            error,
        };
        Self { groups: counts.into_iter().map(convert_count).collect() }
    }
}

/// One page of a compact group's latest values.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StatePageBody {
    /// Each key's latest message, in key order.
    pub entries: Vec<MessageBody>,
    /// The page shows the state after this message.
    pub last_sequence: u64,
    /// The `after` of the next page, or null on the last page.
    pub next_after: Option<String>,
}

/// Who has acknowledged a message.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ReceiptsBody {
    /// The number of peers that were members when the message was saved.
    pub owed_count: u32,
    /// How many of them have acknowledged the message, or the gap in its place.
    pub acknowledged_count: u32,
    /// One page of the others, in peer ID order.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub pending: Vec<PeerId>,
    /// The `after` of the next page, or null on the last page.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub next_after: Option<PeerId>,
}

/// A group in a list.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupSummaryBody {
    /// Its name.
    pub name: String,
    /// The number of current members.
    pub member_count: u32,
    /// The sequence of the newest message, or 0.
    pub last_sequence: u64,
    /// The number of stored messages.
    pub retained_message_count: u64,
    /// Their size.
    pub retained_bytes: u64,
    /// The part of `retained_bytes` that only the history retains.
    pub history_bytes: u64,
    /// The size of the name's idempotency keys, which count toward its share of the disk.
    pub idempotency_key_bytes: u64,
    /// Whether the group is deleted, and retains messages or idempotency keys. Only `sort=backlog` and `sort=owed` list those.
    pub deleted: bool,
    /// The sends per second, rounded up, only with `sort=rate`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub send_rate: Option<u64>,
}

/// One page of groups.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupPageBody {
    /// The groups in the requested order.
    pub groups: Vec<GroupSummaryBody>,
    /// The `after` of the next page, or null on the last page.
    pub next_after: Option<String>,
}

fn convert_messages(messages: Vec<MessageInfo>) -> Vec<MessageBody> {
    let convert_message = |MessageInfo { sequence, sender, key, payload, saved_at_ms, is_deleted }| MessageBody {
        key,
        sequence,
        sender,
        payload: encode_payload(&payload),
        saved_at_ms,
        deleted: is_deleted,
    };
    messages.into_iter().map(convert_message).collect()
}

impl From<MessagePage> for MessagePageBody {
    fn from(
        MessagePage { messages, first_available_sequence, next_after, next_before, remaining_count, .. }: MessagePage,
    ) -> Self {
        Self {
            messages: convert_messages(messages),
            first_available_sequence,
            next_after,
            next_before,
            remaining_count,
        }
    }
}

impl From<StatePage> for StatePageBody {
    fn from(StatePage { entries, last_sequence, next_after }: StatePage) -> Self {
        Self { entries: convert_messages(entries), last_sequence, next_after }
    }
}

impl From<Receipts> for ReceiptsBody {
    fn from(Receipts { owed_count, acknowledged_count, pending, next_after }: Receipts) -> Self {
        Self { owed_count, acknowledged_count, pending, next_after }
    }
}

impl From<GroupPage> for GroupPageBody {
    fn from(page: GroupPage) -> Self {
        let convert_group = |group: GroupSummary| GroupSummaryBody {
            name: group.name.to_string(),
            member_count: group.member_count,
            last_sequence: group.last_sequence,
            retained_message_count: group.retained_message_count,
            retained_bytes: group.retained_bytes,
            history_bytes: group.history_bytes,
            idempotency_key_bytes: group.idempotency_key_bytes,
            deleted: group.is_deleted,
            send_rate: group.send_rate,
        };
        Self { groups: page.groups.into_iter().map(convert_group).collect(), next_after: page.next_after }
    }
}
