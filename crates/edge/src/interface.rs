//! What a front end gives to an edge, and gets from it.

use crate::TopicOrigin;
use crate::subject::{check_subject, get_value_key};
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use listcast_group::device::{DeviceSend, Filter, RepeatTerms, SessionScope, UserToken};
use listcast_group::headers::{Headers, strip_headers};
use listcast_group::protocol::Message;
use listcast_group::{GapReason, GroupName, OperationError, Sequence};
use listcast_wire::PeerId;
use smallvec::SmallVec;
use std::sync::Arc;
use std::time::Duration;

/// The largest [`ConnectOptions::window`].
pub const MAX_WINDOW: u32 = listcast_group::device::MAX_CHECKED_MESSAGE_COUNT as u32;
/// A connection with more unanswered commands is closed as `overloaded`.
pub const MAX_PENDING_COMMANDS: usize = 512;

/// Names a connection among those of one edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Counts the deliveries of one connection, from 1.
pub type DeliveryId = u64;

fn hash_bytes<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    *digest(&SHA256, bytes).as_ref().first_chunk().expect("a SHA-256 hash has 32 bytes")
}

/// Hashes bytes that are no UTF-8, and so no name.
fn hash_pair<const LENGTH: usize>(first: &str, second: &str) -> [u8; LENGTH] {
    hash_bytes(&[first.as_bytes(), &[0xFF], second.as_bytes()].concat())
}

/// Returns the ID under which the session `name` is a member and a sender, unless it has an [`Account`].
pub fn get_device_id(name: &GroupName) -> PeerId {
    PeerId::from_device_hash(hash_bytes(name.as_str().as_bytes()))
}

/// Whom a session belongs to. Sessions with the same name and different prefixes are different devices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// What each group of the tenant starts with, together with its subject. It may be empty.
    pub prefix: String,
    /// A shard stores a limited number of sessions of each user, unless this is empty.
    pub user: String,
}

impl Account {
    pub(crate) fn into_scope(self, session: &GroupName) -> SessionScope {
        SessionScope {
            account: u64::from_le_bytes(hash_pair(&self.prefix, &self.user)),
            is_limited: !self.user.is_empty(),
            unscoped_device: get_device_id(session),
            scoped_device: PeerId::from_device_hash(hash_pair(&self.prefix, session.as_str())),
            prefix: self.prefix,
        }
    }
}

/// The parameters of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConnectOptions {
    /// The name of the session. An earlier connection with this name is closed, on any edge.
    pub session: GroupName,
    /// It takes effect with protocol version 6.
    pub account: Option<Account>,
    /// Whether the session's earlier subscriptions end.
    pub is_clean: bool,
    /// How long the session outlives the connection. The default is the cluster's retention period.
    pub expiry: Option<Duration>,
    /// The message for an end of the connection other than by [`DeviceCommand::Disconnect`].
    pub will: Option<Will>,
    /// The largest number of unacknowledged deliveries, 1 to [`MAX_WINDOW`].
    pub window: u32,
    /// Whether the deliveries wait for [`DeviceCommand::StartDeliveries`].
    pub is_paused: bool,
    /// How long an earlier connection may take to end by itself, after its [`DeviceEvent::ReleaseRequested`]. Unless it is
    /// zero, a connection that is disconnected before [`DeviceEvent::Connected`] also displaces no later one.
    pub takeover_timeout: Duration,
    /// Whether the connection starts as after a [`DeviceCommand::YieldClaim`] that may end filters.
    pub is_yielding: bool,
    /// The device has opened the connection at least this long ago. A yielding claim fails if a connection at another edge
    /// has claimed the session since.
    pub age: Duration,
    /// Whether each attempt to claim the session waits for [`DeviceCommand::ConfirmClaim`]. It needs a `takeover_timeout`.
    pub needs_claim_confirmation: bool,
}

impl ConnectOptions {
    /// Returns the options that resume `session`, with a window of 32 and no will.
    pub fn new(session: GroupName) -> Self {
        Self {
            session,
            account: None,
            is_clean: false,
            expiry: None,
            will: None,
            window: 32,
            is_paused: false,
            takeover_timeout: Duration::ZERO,
            is_yielding: false,
            age: Duration::ZERO,
            needs_claim_confirmation: false,
        }
    }
}

/// A message that the cluster sends for a device that is gone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Will {
    /// The message. It is saved once, whatever its idempotency key.
    pub publication: Publication,
    /// A connection that resumes the session within this time cancels the will. The session's end makes it due.
    pub delay: Duration,
    /// A kick that refuses this token cancels the will, unless `delay` is zero.
    pub token: Option<UserToken>,
}

/// A message from a device.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Publication {
    /// The group, of which the device need not be a member.
    pub group: GroupName,
    /// See [`Headers::subject`].
    pub subject: String,
    /// The application's bytes.
    pub payload: Bytes,
    /// See [`Headers::properties`].
    pub properties: Vec<(String, String)>,
    /// See [`Headers::binary_property`].
    pub binary_property: Option<Vec<u8>>,
    /// If it is present, the group and the subject are those of the topic when the message is saved.
    pub topic_origin: Option<TopicOrigin>,
    /// Whether it also becomes the value of its subject. An empty payload removes the value.
    pub is_retained: bool,
    /// Within the retention period, the session's publications to one group with the same key take effect once.
    pub idempotency_key: Option<String>,
    /// With these and a key, a refused publication is not saved at its repetition either.
    pub repeat_terms: Option<RepeatTerms>,
    /// Present if an earlier attempt may have gone to a group that the topic has had since this topic version. The
    /// publication then has no effect if one of those has its key. It needs `repeat_terms` and a `topic_origin`.
    pub first_topic_version: Option<u32>,
    /// Whether a retained value creates its group, if that is absent.
    pub creates_group: bool,
    /// Whether a refusal other than `group_not_found` cancels the connection's later publications, because the device
    /// will disconnect and repeat this one.
    pub is_refusal_fatal: bool,
}

impl Publication {
    /// Returns a publication without options.
    pub fn new(group: GroupName, subject: impl Into<String>, payload: impl Into<Bytes>) -> Self {
        let (subject, payload, properties) = (subject.into(), payload.into(), Vec::new());
        Self {
            group,
            subject,
            payload,
            properties,
            binary_property: None,
            topic_origin: None,
            is_retained: false,
            idempotency_key: None,
            repeat_terms: None,
            first_topic_version: None,
            creates_group: false,
            is_refusal_fatal: false,
        }
    }

    pub(crate) fn encode(self, session: &GroupName, is_will: bool) -> Result<(GroupName, DeviceSend), OperationError> {
        let is_namespace_topic = self.topic_origin.filter(|_| is_will).map(|origin| origin.is_namespace);
        let Self {
            group,
            subject,
            payload,
            properties,
            binary_property,
            is_retained,
            idempotency_key,
            creates_group,
            ..
        } = self;
        check_subject(&subject)?;
        let key = is_retained.then(|| get_value_key(&subject));
        let creates_group = creates_group && is_retained && !payload.is_empty();
        let payload =
            Headers { subject, session: Some(session.to_string()), properties, binary_property, is_namespace_topic }
                .prepend_to(&payload);
        Ok((group, DeviceSend { payload, key, idempotency_key, creates_group }))
    }
}

/// A group in which the device holds deliveries of an earlier connection, and waits for their repetition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OpenGroup {
    /// The hash of the group's name.
    pub hash: u64,
    /// The last of those messages.
    pub last_sequence: Sequence,
    /// Their number.
    pub delivery_count: u32,
}

/// Adds a filter, or replaces the options of the one with the same group and pattern. With protocol version 6, the earlier
/// messages keep the old options, so that a repeated delivery equals the first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subscribe {
    /// The group.
    pub group: GroupName,
    /// See [`Filter::pattern`].
    pub pattern: String,
    /// See [`Filter::options`].
    pub options: u64,
    /// Whether the matching retained values follow [`DeviceEvent::Subscribed`].
    pub needs_values: bool,
    /// Whether that also holds if the session has the filter already.
    pub repeats_values: bool,
    /// Whether the group is created if it is absent.
    pub creates_group: bool,
}

impl Subscribe {
    /// Returns a request that creates an absent group, and asks for its values.
    pub fn new(group: GroupName, pattern: impl Into<String>) -> Self {
        Self {
            group,
            pattern: pattern.into(),
            options: 0,
            needs_values: true,
            repeats_values: true,
            creates_group: true,
        }
    }
}

/// What a device does. A `u64` is a token, which its answer has. The publications to one group take effect in
/// order, and so do its subscribes and unsubscribes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeviceCommand {
    /// Answered by [`DeviceEvent::Subscribed`].
    Subscribe(u64, Subscribe),
    /// Ends the filter with this group and pattern. Answered by [`DeviceEvent::Unsubscribed`].
    Unsubscribe(u64, GroupName, String),
    /// Drops the group's filters with this pattern, or all of them, with what they are owed. Answered by
    /// [`DeviceEvent::Unsubscribed`] without a sequence.
    Revoke(u64, GroupName, Option<String>),
    /// Answered by [`DeviceEvent::Filters`].
    ListFilters(u64),
    /// Answered by [`DeviceEvent::Published`]. It must follow [`DeviceEvent::Connected`], because the claim of a connection
    /// that the device has given up before then may follow that of its next one.
    Publish(u64, Publication),
    /// Replaces the `state` that the session's next connection gets. Answered by [`DeviceEvent::StateSaved`].
    SaveState(u64, Bytes),
    /// Acknowledges the deliveries up to this one.
    Ack(DeliveryId),
    /// Ends [`ConnectOptions::is_paused`].
    StartDeliveries {
        /// Each is answered by [`DeviceEvent::RepetitionsEnded`].
        open_groups: Vec<OpenGroup>,
        /// Until then, any other delivery waits while theirs and the unacknowledged ones are this many.
        max_held_count: u32,
    },
    /// Drops the will at once. A disconnect does that only after the publications, which may outlast the connection.
    DiscardWill,
    /// Says that the device has gone before [`DeviceEvent::Connected`], and has left requests. The claim then waits while it
    /// would harm a connection of the last second, which may be a later one, and fails if another connection claims the
    /// session meanwhile. It needs a [`ConnectOptions::takeover_timeout`].
    YieldClaim {
        /// Whether those requests may end a filter, or shorten the session's expiry.
        may_end_filters: bool,
    },
    /// Answers [`DeviceEvent::ClaimPrepared`]. If the device had gone by then, a yield or a disconnect must precede it.
    ConfirmClaim,
    /// Ends the connection after its publications.
    Disconnect {
        /// False if the connection was lost, or the device asks for its will.
        discards_will: bool,
        /// Replaces [`ConnectOptions::expiry`].
        expiry: Option<Duration>,
    },
}

impl DeviceCommand {
    /// Returns whether it counts toward [`MAX_PENDING_COMMANDS`] until its answer.
    pub fn has_answer(&self) -> bool {
        !matches!(
            self,
            Self::Ack(_)
                | Self::StartDeliveries { .. }
                | Self::DiscardWill
                | Self::YieldClaim { .. }
                | Self::ConfirmClaim
                | Self::Disconnect { .. }
        )
    }
}

/// A message of a peer or a device. All connections of an edge share it.
#[derive(Debug, PartialEq, Eq)]
pub struct DeviceMessage {
    /// Its position in the group.
    pub sequence: Sequence,
    /// The peer or the device that sent it.
    pub sender: PeerId,
    /// The subject of a peer's message is its key, or empty.
    pub headers: Headers,
    /// Whether it has replaced the value of its subject.
    pub is_retained: bool,
    /// The application's bytes.
    pub payload: Bytes,
    /// See [`Message::saved_at_ms`].
    pub saved_at_ms: Option<u64>,
    /// Whether it has been deleted. No device gets such a message, because its subject is gone too.
    pub is_deleted: bool,
}

impl From<Message> for DeviceMessage {
    fn from(Message { sequence, sender, key, payload, saved_at_ms, is_deleted }: Message) -> Self {
        let is_retained = key.is_some();
        let headers = Headers::decode_prefix(sender, &payload)
            .unwrap_or_else(|| Headers { subject: key.unwrap_or_default(), ..Headers::default() });
        let payload = payload.slice_ref(strip_headers(sender, &payload));
        Self { sequence, sender, headers, is_retained, payload, saved_at_ms, is_deleted }
    }
}

/// What a device must acknowledge. The deliveries of one group are in its order, except for values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// A message, and the options of each filter that matches it.
    Message(Arc<DeviceMessage>, SmallVec<[u64; 2]>),
    /// A retained value from before a subscribe, and the options of that filter. A later connection repeats the values of
    /// a filter unless all of them were acknowledged.
    Value(Arc<DeviceMessage>, u64),
    /// Messages that the device will not receive. They need not have matched a filter.
    Gap {
        /// The first missed message.
        first_sequence: Sequence,
        /// The last missed message.
        last_sequence: Sequence,
        /// The cause.
        reason: GapReason,
    },
    /// An admin has removed the device or deleted the group, and so the group's filters have ended. It follows the acks
    /// of the group's earlier deliveries. A later connection repeats it until its ack, which ends no filter added since.
    Removed {
        /// The last message of the membership. It is `None` if the shard has forgotten that, with what was owed.
        last_sequence: Option<Sequence>,
    },
}

/// What happens to a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeviceEvent {
    /// The edge has read the session's epoch. If the device is still there afterwards, that is not the epoch of its next
    /// connection. See [`ConnectOptions::needs_claim_confirmation`].
    ClaimPrepared,
    /// The connection owns its session. Only [`Self::ClaimPrepared`] precedes it.
    Connected {
        /// The ID under which the session is a member and a sender.
        device: PeerId,
        /// The filters that the session has kept, also those with an [`Filter::end`]. A new or an expired session has none.
        subscriptions: Vec<(GroupName, Filter)>,
        /// The bytes of the session's last [`DeviceCommand::SaveState`]. A new or an expired session has none.
        state: Bytes,
        /// Whether a restore or a forced recovery may have undone changes of the filters and the state. It holds for each
        /// connection until the next [`DeviceCommand::SaveState`].
        is_restored: bool,
        /// The same, for a start of the shard that cannot rule out a restore. Usually nothing is undone.
        may_be_restored: bool,
    },
    /// The filter is saved, and gets every matching message from this sequence on.
    Subscribed(u64, Result<Sequence, OperationError>),
    /// The filter has ended. Its deliveries up to this sequence may still follow. It is `None` if there was no such filter.
    Unsubscribed(u64, Option<Sequence>),
    /// The message is saved with this sequence. After `unavailable`, `overloaded` or an unknown outcome, the connection
    /// closes, and its later publications to that group have no effect unless this one has.
    Published(u64, Result<Sequence, OperationError>),
    /// The session's filters, and those of its unanswered subscribes.
    Filters(u64, Vec<(GroupName, Filter)>),
    /// Another connection waits for the session, for its [`ConnectOptions::takeover_timeout`]. It may be repeated.
    ReleaseRequested,
    /// The state is saved.
    StateSaved(u64),
    /// An item of a group.
    Delivery(DeliveryId, GroupName, Delivery),
    /// The message of this unacknowledged delivery has been deleted. A front end that still has it must drop it, and
    /// acknowledge it as usual.
    Deleted(DeliveryId),
    /// No later delivery repeats a message of the [`OpenGroup`] with this hash.
    RepetitionsEnded(u64),
    /// The last event. It is `Ok` after [`DeviceCommand::Disconnect`], once the acks are saved. The outcome of each
    /// unanswered command is unknown.
    Closed(Result<(), OperationError>),
}

impl DeviceEvent {
    /// Returns whether it has the token of a command.
    pub fn is_answer(&self) -> bool {
        !matches!(
            self,
            Self::ClaimPrepared
                | Self::Connected { .. }
                | Self::Delivery(..)
                | Self::Deleted(_)
                | Self::RepetitionsEnded(_)
                | Self::ReleaseRequested
                | Self::Closed(_)
        )
    }
}
