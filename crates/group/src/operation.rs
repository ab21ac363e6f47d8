//! Operations on a group.

use crate::{CreateOptions, EventId, GroupName, GroupQuery, GroupUpdate, SendOptions, Sequence, SubscriberId};
use bytes::Bytes;
use listcast_wire::{Incarnation, PeerId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The timeout of an operation whose caller sets none.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// An operation on one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates the group, with the caller as its admin.
    Create {
        /// The first members. The caller is a member only if it is listed.
        members: Vec<PeerId>,
        /// Whether any peer may join by itself.
        is_open: bool,
    },
    /// Deletes the group. Saved messages are still delivered.
    Delete,
    /// Adds a member.
    Join {
        /// The new member, or `None` for the caller.
        peer: Option<PeerId>,
    },
    /// Removes a member.
    Leave {
        /// The member, or `None` for the caller.
        peer: Option<PeerId>,
    },
    /// Grants or revokes the admin role. The last admin cannot be revoked.
    SetAdmin {
        /// The peer.
        peer: PeerId,
        /// Whether it becomes an admin.
        is_admin: bool,
    },
    /// Sends a message to every member.
    Send {
        /// The application's bytes.
        payload: Bytes,
        /// Within the retention period, the sends of one peer to one group with the same key take effect once.
        idempotency_key: Option<String>,
    },
    /// Advances the caller's cursor, and answers once that is replicated.
    Ack {
        /// The highest processed sequence.
        sequence: Sequence,
        /// The last processed membership event, or 0.
        event_id: EventId,
    },
    /// Reads the group's summary.
    Describe,
    /// Reads one page of members, in peer ID order.
    ListMembers {
        /// The last peer of the previous page.
        after: Option<PeerId>,
        /// The page size, 1 to [`MAX_PAGE_LENGTH`](crate::MAX_PAGE_LENGTH).
        limit: u32,
    },
    /// Like [`Self::Create`], with further options.
    CreateWithOptions {
        /// The first members.
        members: Vec<PeerId>,
        /// The options.
        options: Box<CreateOptions>,
    },
    /// Like [`Self::Send`], with further options.
    SendWithOptions {
        /// The application's bytes.
        payload: Bytes,
        /// The options.
        options: Box<SendOptions>,
    },
    /// Changes the group's settings.
    Update(GroupUpdate),
    /// Drops the backlog and the history, also of a deleted group. Each peer that was owed a message gets a gap.
    Purge,
    /// Replaces all admins in one step.
    ReplaceAdmins {
        /// The new admins, at least one.
        admins: Vec<PeerId>,
        /// If given, the operation is refused unless these are the current admins, in any order.
        expected_admins: Option<Vec<PeerId>>,
    },
    /// Reads one page of retained messages. It moves no cursor.
    ReadMessages {
        /// The page starts at the first retained message after this one.
        after: Sequence,
        /// The largest page size. A page also ends at [`MAX_PAGE_BYTES`](crate::MAX_PAGE_BYTES).
        limit: u32,
    },
    /// Reads one page of a compact group's latest values, in key order.
    ReadState {
        /// The last key of the previous page.
        after: Option<String>,
        /// The largest page size. A page also ends at [`MAX_PAGE_BYTES`](crate::MAX_PAGE_BYTES).
        limit: u32,
    },
    /// Reads who has yet to acknowledge a message.
    GetReceipts {
        /// The message.
        sequence: Sequence,
        /// The last peer of the previous page.
        after: Option<PeerId>,
        /// The page size.
        limit: u32,
        /// How long to wait until nobody is pending. The request's timeout does not include this time.
        wait: Duration,
    },
    /// Reads one page of the cluster's groups. See [`Request::list_groups`].
    ListGroups(Box<GroupQuery>),
    /// Like [`Self::Describe`], also for a deleted group that still stores something. The backlog's holders include the
    /// absent peers, which the shard has to read from its disk.
    DescribeBacklog,
    /// Like [`Self::SendWithOptions`] by a member of a compact group. The key is removed when that membership ends,
    /// unless a later send has replaced the value. It needs protocol version 5.
    SendLeased {
        /// The application's bytes.
        payload: Bytes,
        /// The options, with a key.
        options: Box<SendOptions>,
    },
    /// Acts for a device. Only an edge submits it.
    Device(Box<crate::device::DeviceCall>),
    /// Advances the cursors of devices. Only an edge submits it.
    DeviceAcks(Vec<crate::device::DeviceAck>),
    /// Multicasts a message to the live members at most once, without saving it. It needs protocol version 5.
    SendTransient {
        /// The application's bytes.
        payload: Bytes,
    },
    /// Like [`Self::Join`]. If the group does not exist, it is created with that member, and the caller as its admin.
    JoinOrCreate {
        /// The new member, or `None` for the caller.
        peer: Option<PeerId>,
        /// The options of a new group. They do not change one that exists.
        options: Box<CreateOptions>,
    },
    /// Like [`Self::ReadMessages`], for the newest messages of a range. They are in ascending order too.
    ReadMessagesBefore {
        /// No message of the page has this sequence or a lower one.
        after: Sequence,
        /// The page ends with the last retained message before this one.
        before: Sequence,
        /// The largest page size.
        limit: u32,
    },
    /// Counts each group's readable messages after a cursor, or after the caller's last ack for `None`. See
    /// [`Request::count_unread`].
    CountUnread(Vec<(GroupName, Option<Sequence>)>),
    /// Removes the payload of a retained message. The caller is its sender or an admin.
    DeleteMessage {
        /// The message.
        sequence: Sequence,
        /// Whether the caller's admin role does not count. The node sets it for a token without that right.
        requires_sender: bool,
    },
}

/// The fields of any kind of send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendRef<'a> {
    /// The application's bytes.
    pub payload: &'a Bytes,
    /// See [`SendOptions::idempotency_key`].
    pub idempotency_key: Option<&'a str>,
    /// See [`SendOptions::key`].
    pub key: Option<&'a str>,
    /// See [`SendOptions::expected_sequence`].
    pub expected_sequence: Option<Sequence>,
}

impl Operation {
    /// See [`listcast_wire::timing::record_stage`].
    #[inline]
    pub fn record_stage(&self, stage: listcast_wire::timing::Stage) {
        if let Some(send) = self.as_send() {
            listcast_wire::timing::record_stage(stage, send.payload);
        }
    }

    /// Returns the fields of a saved send, with or without options.
    pub fn as_send(&self) -> Option<SendRef<'_>> {
        let (payload, idempotency_key, key, expected_sequence) = match self {
            Self::Send { payload, idempotency_key } => (payload, idempotency_key, None, None),
            Self::SendWithOptions { payload, options } | Self::SendLeased { payload, options } => {
                (payload, &options.idempotency_key, options.key.as_deref(), options.expected_sequence)
            }
            Self::Device(call) if let crate::device::DeviceAction::Send(send, _) = &call.action => {
                return Some(send.as_send());
            }
            _ => return None,
        };
        Some(SendRef { payload, idempotency_key: idempotency_key.as_deref(), key, expected_sequence })
    }

    /// Returns the name of a feature of protocol version 5 that the operation uses.
    pub fn find_version_5_feature(&self) -> Option<&'static str> {
        Some(match self {
            Self::SendLeased { .. } => "a leased send",
            Self::SendTransient { .. } => "a transient send",
            Self::JoinOrCreate { .. } => "a join with create",
            Self::ReadMessagesBefore { .. } => "a page with before",
            Self::CountUnread(_) => "an unread count",
            Self::DeleteMessage { .. } => "the deletion of a message",
            Self::CreateWithOptions { options, .. } if options.settings.is_public => "the setting public",
            Self::Update(update) if update.is_public.is_some() => "the setting public",
            _ => return None,
        })
    }

    /// Returns whether the operation can create its group.
    pub fn may_create_group(&self) -> bool {
        matches!(self, Self::Create { .. } | Self::CreateWithOptions { .. } | Self::JoinOrCreate { .. })
    }

    /// Returns whether the operation can make a peer a member or an admin.
    pub fn may_add_peer(&self) -> bool {
        self.may_create_group()
            || matches!(self, Self::Join { .. } | Self::SetAdmin { .. } | Self::ReplaceAdmins { .. })
    }

    /// Returns whether the operation changes nothing.
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Self::Describe
                | Self::DescribeBacklog
                | Self::ListMembers { .. }
                | Self::ReadMessages { .. }
                | Self::ReadMessagesBefore { .. }
                | Self::CountUnread(_)
                | Self::ReadState { .. }
                | Self::GetReceipts { .. }
                | Self::ListGroups(_)
        )
    }

    /// Returns whether a repetition is harmless, so that the operation needs no [`SessionTag`].
    pub fn is_repeatable(&self) -> bool {
        self.is_read() || matches!(self, Self::Ack { .. })
    }

    /// Returns the size of the operation's payload, keys and peer lists, which counts against queue bounds.
    pub fn get_heap_bytes(&self) -> usize {
        if let Some(SendRef { payload, idempotency_key, key, .. }) = self.as_send() {
            return payload.len() + idempotency_key.map_or(0, str::len) + key.map_or(0, str::len);
        }
        let peer_count = match self {
            Self::Create { members, .. } => members.len(),
            Self::CreateWithOptions { members, options } => members.len() + options.admins.len(),
            Self::JoinOrCreate { options, .. } => options.admins.len(),
            Self::ReplaceAdmins { admins, expected_admins } => {
                admins.len() + expected_admins.as_ref().map_or(0, Vec::len)
            }
            Self::Device(call) => return call.get_heap_bytes(),
            Self::SendTransient { payload } => return payload.len(),
            Self::DeviceAcks(acks) => return size_of_val(&acks[..]),
            Self::ReadState { after, .. } => return after.as_ref().map_or(0, String::len),
            Self::CountUnread(cursors) => {
                return cursors.iter().map(|next| size_of_val(next) + next.0.as_str().len()).sum();
            }
            Self::ListGroups(query) => return query.prefix.len() + query.after.as_ref().map_or(0, String::len),
            _ => 0,
        };
        peer_count * size_of::<PeerId>()
    }
}

/// Names a client session of one peer. The node issues it, and a later session has a greater ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId {
    /// The incarnation of the node that issued the ID.
    pub incarnation: Incarnation,
    /// Distinguishes the sessions of that incarnation.
    pub number: u64,
}

impl SessionId {
    /// The bits of `number` from this one on are the `move_count` of the homes in the directory of the issuing node.
    const MOVE_COUNT_SHIFT: u32 = 36;

    /// Returns the lowest `number` of a session that is issued after `move_count` prefixes have got another home.
    pub fn get_first_number(move_count: u64) -> u64 {
        move_count << Self::MOVE_COUNT_SHIFT
    }
}

/// Numbers an operation within a client session, so that a retry is recognized even through a restarted node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTag {
    /// The session.
    pub id: SessionId,
    /// Grows with each new operation of the session. A retry keeps its number.
    pub counter: u64,
    /// The session's lowest counter that may still be retried. The shard forgets the results below it.
    pub floor: u64,
    /// Whether an earlier attempt may have taken effect. If so, only the shard's answer can be `refused`.
    pub is_retry: bool,
}

/// An operation as an application submits it. One peer's requests for one group take effect in submission order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The group.
    pub group: GroupName,
    /// What to do.
    pub operation: Operation,
    /// Set by client libraries.
    pub session: Option<SessionTag>,
    /// The time after which the request ends as refused or unknown.
    pub timeout: Duration,
    /// Whether the caller acts as an admin of any group. The node sets it from the client's token.
    #[serde(skip)]
    pub is_operator: bool,
    /// Whether only a primary that knows of the same decommissions as this peer may answer. That always holds for an
    /// operation that [may add a peer](Operation::may_add_peer).
    #[serde(skip)]
    pub awaits_removals: bool,
    /// The ID of the client's token, if that is a team's. The node sets it.
    #[serde(skip)]
    pub token_id: Option<std::num::NonZeroU64>,
    /// The connection that the request came from, or the default for any other source. The node sets it.
    #[serde(skip)]
    pub source: SubscriberId,
}

impl Request {
    /// Creates a request without a session and with [`DEFAULT_TIMEOUT`].
    pub fn new(group: GroupName, operation: Operation) -> Self {
        let (session, is_operator, awaits_removals, token_id, source) = Default::default();
        Self { group, operation, session, timeout: DEFAULT_TIMEOUT, is_operator, awaits_removals, token_id, source }
    }

    /// Creates a request for [`Operation::CountUnread`], which ignores [`Self::group`].
    pub fn count_unread(cursors: Vec<(GroupName, Option<Sequence>)>) -> Self {
        Self::new("*".parse().expect("the name has 1 byte"), Operation::CountUnread(cursors))
    }

    /// Creates a request for [`Operation::ListGroups`], which ignores [`Self::group`].
    pub fn list_groups(query: GroupQuery) -> Self {
        Self::new("*".parse().expect("the name has 1 byte"), Operation::ListGroups(Box::new(query)))
    }
}
