//! The calls that an edge makes for a device. See `journal/device-sessions.md`.
//!
//! A device is a member whose ID [has a reserved prefix](PeerId::is_device). Its *session* is a record in the shard of the
//! session's name, and one connection at a time *owns* it. Each call carries the owner's [`Epoch`]. For every name and
//! device, a shard keeps the highest epoch as a *fence*, and refuses a lower one as `superseded`.

mod filter;
mod group_filters;

use crate::headers::{MAX_HEADER_BYTES, strip_headers};
use crate::limits::check_range;
use crate::{
    ErrorCode, GroupName, MAX_IDEMPOTENCY_KEY_BYTES, MAX_KEY_BYTES, Operation, OperationError, SendRef, Sequence,
};
use bytes::Bytes;
pub use filter::{Filter, FilterEnd};
pub use group_filters::GroupFilters;
use listcast_wire::{Endpoint, PeerId, implement_extended_serde};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::collections::BTreeMap;

/// The names of MQTT's sessions and of its own groups start with this, and no topic may.
pub const RESERVED_PREFIX: &str = "$listcast/";
/// The largest number of filters of one session that have not ended.
pub const MAX_SUBSCRIPTION_COUNT: usize = 256;
/// The largest number of groups in a record, and of filters in one of them. It includes those that have ended.
pub const MAX_STORED_FILTER_COUNT: usize = 2 * MAX_SUBSCRIPTION_COUNT;
/// The length limit of a subject, and of a filter's pattern.
pub const MAX_SUBJECT_BYTES: usize = MAX_KEY_BYTES;
/// The length limit of [`Operation::DeviceAcks`].
pub const MAX_ACK_COUNT: usize = 4096;
/// The size limit of [`SessionState::front_end_state`].
pub const MAX_STATE_BYTES: usize = 128 << 10;
/// The largest number of sessions that one shard stores for one [`SessionScope::account`].
pub const MAX_ACCOUNT_SESSION_COUNT: u32 = 1024;
/// The length limit of [`DeviceAction::FindDeleted`].
pub const MAX_CHECKED_MESSAGE_COUNT: usize = 1024;
/// The result of a claim whose session has the other device of its [`SessionScope`].
pub const OTHER_DEVICE: Epoch = Epoch::MAX;
/// An edge keeps its sessions for this long after it is marked down, so that its devices can resume before their wills.
pub const EVICTION_DELAY: std::time::Duration = std::time::Duration::from_secs(10);
/// A yielding claim must read its epoch within this time after the start of its connection.
pub const YIELD_PERIOD: std::time::Duration = std::time::Duration::from_secs(1);
/// The only admin of a group that a device has created. Such a group is deleted once it has no member and no value.
pub const AUTOMATIC_ADMIN: PeerId = PeerId::from_device_hash([0; 11]);

/// The index of the log entry that gave a session to its owner. It grows with every claim, also of an ended session.
pub type Epoch = u64;

/// One connection of one edge process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The edge.
    pub edge: Endpoint,
    /// The number of the connection.
    pub connection: u64,
}

/// A message of a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceSend {
    /// The result of [`crate::headers::Headers::prepend_to`].
    pub payload: Bytes,
    /// The key whose value it becomes. The group need not be compact.
    pub key: Option<String>,
    /// See [`crate::SendOptions::idempotency_key`]. It belongs to the device, whichever edge sends it.
    pub idempotency_key: Option<String>,
    /// Whether the edge creates the group if it is absent.
    pub creates_group: bool,
}

/// Makes a send depend on an earlier one of its connection to the same group. The primary keeps the IDs in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainLink {
    /// The send is refused as a sequence conflict unless the primary has given the one with this ID a final verdict.
    pub previous: Option<u64>,
    /// Present if a later send depends on this one.
    pub id: Option<u64>,
    /// Whether that one is refused after a refusal of this one, except for an absent group. Needs protocol version 6.
    pub ends_at_refusal: bool,
    /// Present if the group comes from a topic. The send is refused as a sequence conflict if a later change of the
    /// namespaces concerns that group. Needs protocol version 6.
    pub topic_version: Option<u32>,
    /// Present if the device repeats the send, with its idempotency key, until it has an answer. Needs protocol version 6.
    pub repeat_terms: Option<RepeatTerms>,
}

implement_extended_serde!(ChainLink { previous, [id + ends_at_refusal, topic_version, repeat_terms] });

/// Lets a shard repeat its refusal of a send. The repetition would otherwise be saved after the later sends, whose own
/// repetitions have no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepeatTerms {
    /// Whether an earlier attempt may have been decided.
    pub is_repetition: bool,
    /// Whether the device continues after every lasting refusal, and not only after that for an absent group.
    pub accepts_refusals: bool,
    /// Whether it only asks for an earlier attempt. It is refused as a sequence conflict unless the group has its key.
    pub is_probe: bool,
    /// The device may lack the answers of at most this many of its last sends, which include this one.
    pub max_unanswered_count: u16,
}

/// Returns whether a repetition of the call may have another result.
pub fn is_transient(error: &OperationError) -> bool {
    error.outcome == crate::Outcome::Unknown || matches!(error.code, ErrorCode::Unavailable | ErrorCode::Overloaded)
}

/// A message that is sent if its connection ends without discarding it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredWill {
    /// The group.
    pub group: GroupName,
    /// The message.
    pub send: DeviceSend,
    /// A connection that resumes the session within this time cancels the will.
    pub delay_millis: u64,
    /// Present if the will has a delay. A kick that refuses this token cancels the will.
    pub token: Option<Box<UserToken>>,
}

/// What a kick tests of the token with which a device has connected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserToken {
    /// Its subject.
    pub user: String,
    /// The Unix time of its issue.
    pub issued_at_ms: u64,
}

impl UserToken {
    /// Returns whether the token precedes a kick of its user. `kicks` has the Unix time of each user's last kick.
    pub fn is_kicked(&self, kicks: &BTreeMap<impl Borrow<str> + Ord, u64>) -> bool {
        kicks.get(self.user.as_str()).is_some_and(|&time_ms| self.issued_at_ms < time_ms)
    }
}

/// The part of a session that its owner acts on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SessionState {
    /// Every group in which the device may be a member. The owner leaves each that has no filter.
    pub groups: GroupFilters,
    /// The will that the owner must send before anything else, and the epoch of its connection.
    pub due_will: Option<(Epoch, StoredWill)>,
    /// What the protocol of the device needs in order to resume. It is empty in a new session.
    pub front_end_state: Bytes,
    /// Whether a restore or a forced recovery may have undone changes of the record since `front_end_state` was saved.
    pub is_restored: bool,
    /// Whether the owner's claim has displaced a delayed will, which only [`DeviceAction::ClearDueWill`] cancels.
    pub has_displaced_will: bool,
    /// Like `is_restored`, for a skip of the log. That follows a start from disk images, but also a power loss.
    pub may_be_restored: bool,
}

impl SessionState {
    /// The new state follows every restore so far.
    pub fn set_front_end_state(&mut self, state: Bytes) {
        (self.front_end_state, self.is_restored, self.may_be_restored) = (state, false, false);
    }
}

implement_extended_serde!(SessionState { groups, [due_will + is_restored, has_displaced_will, may_be_restored], front_end_state });

/// Separates the sessions of one name by their tenants. Each is the record of another device, in the same shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionScope {
    /// The tenant: what each of its groups and subjects starts with.
    pub prefix: String,
    /// The hash of the prefix and the user.
    pub account: u64,
    /// Whether [`MAX_ACCOUNT_SESSION_COUNT`] applies.
    pub is_limited: bool,
    /// The device of the name alone. Earlier releases have used it for every prefix.
    pub unscoped_device: PeerId,
    /// The device of the prefix and the name.
    pub scoped_device: PeerId,
}

impl SessionScope {
    /// Returns the device of a new session, unless another tenant has it.
    pub fn get_default_device(&self) -> PeerId {
        if self.prefix.is_empty() { self.unscoped_device } else { self.scoped_device }
    }

    /// Returns the one of both devices that is not `device`.
    pub fn get_other_device(&self, device: PeerId) -> PeerId {
        if device == self.scoped_device { self.unscoped_device } else { self.scoped_device }
    }
}

/// What a new connection asks of its session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTerms {
    /// Whether the session loses its filters.
    pub is_clean: bool,
    /// How long the session outlives the connection.
    pub expiry_millis: u64,
    /// The connection's will.
    pub will: Option<StoredWill>,
}

/// Describes the claim of a connection that has already ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct YieldTerms {
    /// The session's epoch before the first attempt. The claim is superseded once a connection has a higher one.
    pub first_epoch: Epoch,
    /// Whether the connection's requests may end a filter, or shorten the session's expiry.
    pub may_end_filters: bool,
    /// The connection has existed for at least this long. It is superseded by a younger claim of another edge.
    pub age_millis: u64,
    /// From the attach that has read the call's epoch. So a delay of the call does not make that epoch old.
    pub is_epoch_recent: bool,
}

/// What a [`DeviceCall`] does. Those that concern the record are calls to the session's name, and the others to a group. A
/// send is answered by [`crate::Response::Sent`], and any other by [`crate::Response::Acked`] with the number named here, or 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeviceAction {
    /// Takes the session over, whatever the call's epoch. Yields the new epoch.
    Claim(Owner, SessionTerms),
    /// Takes a session without an owner that still has the call's epoch, to do what is due. Yields the new epoch.
    Adopt(Owner),
    /// Gives the session up. It is refused as superseded if `owner` has lost the session.
    Release {
        /// The connection, which need not have learned its epoch.
        owner: Owner,
        /// Whether its will is dropped.
        discards_will: bool,
        /// Replaces [`SessionTerms::expiry_millis`].
        expiry_millis: Option<u64>,
    },
    /// Replaces or removes an entry of [`SessionState::groups`].
    SetFilters(GroupName, Option<Vec<Filter>>),
    /// Clears [`SessionState::due_will`], and cancels a displaced will.
    ClearDueWill,
    /// Creates the group if it is absent, with [`AUTOMATIC_ADMIN`].
    Create,
    /// Starts a membership, and drops any earlier one. Yields its first sequence.
    Join {
        /// Whether [`Self::Create`] comes first.
        creates_group: bool,
    },
    /// Only raises the fence. Yields the sequence after the group's newest message.
    Mark,
    /// Drops the membership with all that it is owed.
    Leave,
    /// Sends a message. The device need not be a member.
    Send(DeviceSend, ChainLink),
    /// Replaces [`SessionState::front_end_state`].
    SetState(Bytes),
    /// Like [`Self::Claim`], but yields 0 and has no effect unless the session still has the call's epoch. So it cannot
    /// follow the claim of a later connection. Needs protocol version 6.
    ConditionalClaim {
        /// The connection.
        owner: Owner,
        /// What it asks for.
        terms: SessionTerms,
        /// Whether it also yields 0 while a connection of a live edge owns the session. That edge then gets
        /// [`crate::edge::ToEdge::RequestRelease`].
        waits_for_release: bool,
        /// Present if the connection has ended, so that a claim of the last [`YIELD_PERIOD`] may be that of a later one. It
        /// then also yields 0 while it would displace that connection, or take anything from its session.
        yield_terms: Option<YieldTerms>,
        /// If it is present, the claim yields [`OTHER_DEVICE`] and has no effect unless the call has the tenant's device.
        scope: Option<Box<SessionScope>>,
    },
    /// Like [`Self::Release`], for a connection that was never established. Its will is dropped, and the delayed will that
    /// its claim has displaced is pending again. Needs protocol version 6.
    Withdraw(Owner),
    /// Drops the owner's will. Needs protocol version 6.
    DiscardWill,
    /// Ends the membership, which stays owed its messages until [`Self::Leave`]. Needs protocol version 6.
    Suspend,
    /// Like [`Self::Join`], and records where the session is. Yields the sequence after the group's newest message. Needs
    /// protocol version 6.
    JoinForSession {
        /// Whether [`Self::Create`] comes first.
        creates_group: bool,
        /// Whether it keeps what earlier memberships are owed, and a current one.
        is_rejoin: bool,
        /// See [`crate::edge::Membership::session_hash`].
        session_hash: u64,
    },
    /// Like [`Self::Mark`], for the end of a filter. A compact group keeps the present values that the device is owed, also
    /// if they are replaced. Needs protocol version 6.
    EndFilter,
    /// Like [`Self::Leave`], for a device that has acknowledged all that its filters were owed. So it misses no message
    /// that has followed their ends. Needs protocol version 6.
    LeaveAcknowledged,
    /// Yields the number, from 1, of the first of these messages that has been deleted. Needs protocol version 6.
    FindDeleted(Vec<DeliveredMessage>),
}

/// A message that a device has yet to acknowledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveredMessage {
    /// Its position in the group.
    pub sequence: Sequence,
    /// Whether it is a retained value from before the filter. One that was replaced may then count as deleted.
    pub is_value: bool,
}

/// An operation of an edge for one device. The edge has authorized it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceCall {
    /// The device.
    pub device: PeerId,
    /// The caller's epoch.
    pub epoch: Epoch,
    /// What to do.
    pub action: DeviceAction,
}

/// A device's cursor. It is fenced, because an earlier owner may have passed messages that a later one's filter matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceAck {
    /// The device.
    pub device: PeerId,
    /// The caller's epoch.
    pub epoch: Epoch,
    /// The highest processed sequence.
    pub sequence: Sequence,
}

impl DeviceSend {
    /// Returns the fields as those of any send.
    pub fn as_send(&self) -> SendRef<'_> {
        let (key, idempotency_key) = (self.key.as_deref(), self.idempotency_key.as_deref());
        SendRef { payload: &self.payload, idempotency_key, key, expected_sequence: None }
    }

    /// Returns an error that names the first field which is outside its limits.
    pub fn check_limits(&self, max_payload_bytes: u32) -> Result<(), OperationError> {
        let get_length = |text: &Option<String>| text.as_ref().map_or(1, String::len);
        check_range("the idempotency key length", get_length(&self.idempotency_key), 1..=MAX_IDEMPOTENCY_KEY_BYTES)?;
        check_range("the key length", get_length(&self.key), 1..=MAX_KEY_BYTES)?;
        let body_bytes = strip_headers(AUTOMATIC_ADMIN, &self.payload).len();
        check_range("the header length", self.payload.len() - body_bytes, 1..=MAX_HEADER_BYTES)
            .and(check_range("the payload length", body_bytes, 0..=max_payload_bytes as usize))
            .map_err(|error| OperationError { code: ErrorCode::PayloadTooLarge, ..error })
    }
}

fn check_device(device: PeerId) -> Result<(), OperationError> {
    let create_error = || OperationError::refused(ErrorCode::InvalidRequest, format!("{device} is no device ID"));
    (device.is_device() && device != AUTOMATIC_ADMIN).then_some(()).ok_or_else(create_error)
}

pub(crate) fn check_acks(acks: &[DeviceAck]) -> Result<(), OperationError> {
    check_range("the ack count", acks.len(), 1..=MAX_ACK_COUNT)?;
    acks.iter().try_for_each(|ack| check_device(ack.device))
}

impl DeviceCall {
    pub(crate) fn check_limits(&self, max_payload_bytes: u32) -> Result<(), OperationError> {
        check_device(self.device)?;
        match &self.action {
            DeviceAction::SetState(state) => check_range("the state length", state.len(), 0..=MAX_STATE_BYTES),
            DeviceAction::FindDeleted(messages) => {
                check_range("the message count", messages.len(), 0..=MAX_CHECKED_MESSAGE_COUNT)
            }
            DeviceAction::Send(send, _)
            | DeviceAction::Claim(_, SessionTerms { will: Some(StoredWill { send, .. }), .. })
            | DeviceAction::ConditionalClaim {
                terms: SessionTerms { will: Some(StoredWill { send, .. }), .. }, ..
            } => send.check_limits(max_payload_bytes),
            DeviceAction::SetFilters(_, Some(filters)) => {
                check_range("the filter count", filters.len(), 0..=MAX_STORED_FILTER_COUNT)?;
                let longest = filters.iter().map(|filter| filter.pattern.len()).max();
                check_range("the pattern length", longest.unwrap_or(0), 0..=MAX_SUBJECT_BYTES)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        match &self.action {
            DeviceAction::Claim(_, terms) | DeviceAction::ConditionalClaim { terms, .. } => {
                terms.will.as_ref().map_or(0, |will| will.send.payload.len())
            }
            DeviceAction::SetState(state) => state.len(),
            DeviceAction::FindDeleted(messages) => size_of_val(&messages[..]),
            DeviceAction::SetFilters(_, filters) => {
                filters.iter().flatten().map(|filter| size_of::<Filter>() + filter.pattern.len()).sum()
            }
            _ => 0,
        }
    }
}

impl Operation {
    /// Returns whether only an edge may submit the operation.
    pub fn is_for_devices(&self) -> bool {
        matches!(self, Self::Device(_) | Self::DeviceAcks(_))
    }

    /// Returns who acts when `caller` makes the call: a device, or the caller itself.
    #[inline]
    pub fn get_actor(&self, caller: PeerId) -> PeerId {
        if let Self::Device(call) = self { call.device } else { caller }
    }
}
