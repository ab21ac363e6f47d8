//! The record of what applications asked and were told. It is the only input of the checkers.

use std::collections::BTreeMap;
use std::time::Duration;

use listcast_group::{ErrorCode, EventId, GapReason, Response, Sequence};
use listcast_wire::{PeerId, Time};

use crate::features::FeatureHistory;

/// A peer's position in the order of creation.
pub type PeerNumber = usize;
/// Identifies a group name.
pub type GroupNumber = usize;
/// Identifies a payload. Only retries with an idempotency key share one.
pub type MessageNumber = usize;

/// A point in the history. Stamps are totally ordered, also within one microsecond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp {
    /// The simulated time.
    pub time: Time,
    /// The number of earlier stamps.
    pub order: u64,
}

/// An operation, with peers and payloads replaced by their numbers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the variants and fields mirror `listcast_group::Operation`")]
pub enum Action {
    Create {
        members: Vec<PeerNumber>,
        is_open: bool,
    },
    Delete,
    Join {
        peer: PeerNumber,
    },
    Leave {
        peer: PeerNumber,
    },
    Send {
        message: MessageNumber,
        is_keyed: bool,
    },
    Ack {
        sequence: Sequence,
    },
    Describe,
    ListMembers,
    GetReceipts {
        sequence: Sequence,
        wait: Duration,
    },
    Update {
        retention_ms: Option<Option<u64>>,
        max_bytes: Option<Option<u64>>,
    },
    Purge {
        is_operator: bool,
    },
    /// The effect on one group of an operator's decommission of [`Call::peer`]. Its result is always unknown.
    Decommission {
        /// Before protocol version 6, a group's last admin loses its role.
        ends_last_admin_role: bool,
    },
}

impl Action {
    /// Returns whether the action changes nothing.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Describe | Self::ListMembers | Self::GetReceipts { .. })
    }
}

/// How an attempt ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallResult {
    /// It took effect.
    Acknowledged(Response),
    /// It has had and will have no effect.
    Refused(ErrorCode),
    /// It may have taken effect. A crash of the node gives this result too.
    Unknown,
}

/// One submission of a call to a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// When it was submitted.
    pub start: Stamp,
    /// The end of its timeout, or of the pause of its process that covered that time.
    pub deadline: Time,
    /// When and how it ended.
    pub end: Option<(Stamp, CallResult)>,
}

/// An operation as the application sees it. The retries of a session are attempts of one call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// The caller.
    pub peer: PeerNumber,
    /// The group.
    pub group: GroupNumber,
    /// The operation.
    pub action: Action,
    /// At least one attempt. All but the last ended as unknown.
    pub attempts: Vec<Attempt>,
}

impl Call {
    /// Returns the start of the first attempt.
    pub fn get_start(&self) -> Stamp {
        self.attempts[0].start
    }

    /// Returns the result of the last attempt, which is unknown while that is in flight.
    pub fn get_result(&self) -> &CallResult {
        self.attempts.last().and_then(|attempt| attempt.end.as_ref()).map_or(&CallResult::Unknown, |(_, result)| result)
    }

    /// Returns when the call was acknowledged or refused.
    pub fn get_end(&self) -> Option<Stamp> {
        let (stamp, result) = self.attempts.last()?.end.as_ref()?;
        (*result != CallResult::Unknown).then_some(*stamp)
    }

    /// Returns the response if the call was acknowledged.
    pub fn get_response(&self) -> Option<&Response> {
        match self.get_result() {
            CallResult::Acknowledged(response) => Some(response),
            _ => None,
        }
    }

    /// Returns whether the call was refused.
    pub fn is_refused(&self) -> bool {
        matches!(self.get_result(), CallResult::Refused(_))
    }

    /// Returns the message if the call is a send.
    pub fn get_message(&self) -> Option<MessageNumber> {
        match self.action {
            Action::Send { message, .. } => Some(message),
            _ => None,
        }
    }
}

impl std::fmt::Display for Call {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { peer, group, action, attempts } = self;
        write!(formatter, "peer {peer} group {group} {action:?} -> {:?}", self.get_result())?;
        for attempt in attempts {
            let end = attempt.end.as_ref().map(|(stamp, _)| format_time(stamp.time)).unwrap_or_default();
            write!(formatter, " [{}..{end}]", format_time(attempt.start.time))?;
        }
        Ok(())
    }
}

/// Formats `time` as seconds, like the trace output.
pub fn format_time(time: Time) -> String {
    format!("{}.{:06}", time.0 / 1_000_000, time.0 % 1_000_000)
}

/// What a subscriber did or received.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields mirror `listcast_group::Event`")]
pub enum Observation {
    /// The node has created its data directory. An absence counts from here at the earliest.
    IdentityCreated,
    /// The node's process ended, which may lose the acks that were not confirmed.
    ProcessEnded,
    /// The node has lost its data directory, but for its identity.
    DiskErased,
    /// The notice arrived that ended memberships may have been dropped.
    LongAbsence,
    /// A new subscription replaced the previous one. It lasts across reconnects and restarts of the node.
    Subscribed { cursors: Vec<(GroupNumber, Sequence)> },
    /// The application has connected to a process that is ready.
    Connected,
    /// The application closed its client, which confirmed that these acks are saved.
    Closed { acks: Vec<(GroupNumber, Sequence)> },
    /// The application acknowledged without asking for a confirmation.
    Acked { group: GroupNumber, sequence: Sequence },
    /// A message arrived. `message` is `None` if no application sent these bytes as this sender.
    Message { group: GroupNumber, sequence: Sequence, message: Option<MessageNumber> },
    /// A gap notice arrived.
    Gap { group: GroupNumber, first_sequence: Sequence, last_sequence: Sequence, reason: GapReason },
    /// The start of a membership was announced.
    Joined { group: GroupNumber, first_sequence: Sequence, event_id: EventId },
    /// The end of a membership was announced.
    Left { group: GroupNumber, last_sequence: Sequence, event_id: EventId },
}

/// An [`Observation`] with its peer and stamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubscriberRecord {
    /// When it happened.
    pub stamp: Stamp,
    /// The subscriber's peer.
    pub peer: PeerNumber,
    /// What happened.
    pub observation: Observation,
}

/// A retention period, and the times between which a shard may have applied it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionSetting {
    /// The retention period.
    pub period: Duration,
    /// When it was requested.
    pub start: Time,
    /// When it had certainly been replaced.
    pub end: Time,
}

impl RetentionSetting {
    /// Returns a setting that has not been replaced.
    pub fn new(period: Duration, start: Time) -> Self {
        Self { period, start, end: Time(u64::MAX) }
    }
}

/// Everything that the applications of one run did and saw.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The cluster's retention periods, oldest first.
    pub retention_settings: Vec<RetentionSetting>,
    /// The index of the last of them that the controllers have confirmed.
    pub confirmed_retention_index: usize,
    /// The ID of each peer, by number.
    pub peer_ids: Vec<PeerId>,
    /// When the operator first tried to decommission each of these peers.
    pub decommissions: BTreeMap<PeerNumber, Stamp>,
    /// The calls, in the order of their start.
    pub calls: Vec<Call>,
    /// The subscribers' records, in stamp order.
    pub records: Vec<SubscriberRecord>,
    /// The calls and events of the groups that use further features.
    pub features: FeatureHistory,
    /// What devices did and saw.
    pub devices: crate::devices::DeviceHistory,
    /// What MQTT clients sent and received.
    pub mqtt: crate::mqtt::MqttHistory,
    /// The start and the end of each period in which some disk may have had no room for a call, in order.
    pub disk_shortages: Vec<(Time, Time)>,
    /// The prefixes of the namespaces whose quotas may refuse a send.
    pub quota_prefixes: Vec<String>,
    /// The prefixes that may have got a home site, whose names then continue after every group that was deleted before.
    pub home_prefixes: Vec<String>,
    /// The sequence after which every group starts, which is 0 unless an operator accepted a loss before the first call.
    pub sequence_floor: Sequence,
    /// Whether a storage peer has stopped before any call was acknowledged. The first groups may then start above a skip.
    pub has_interrupted_formation: bool,
    /// When a power loss or a disk fault first left a peer without the proof that its disk is current.
    pub marker_loss_time: Option<Time>,
    /// The operator's recoveries that may have lost data, in order.
    pub accepted_losses: Vec<crate::check::AcceptedLoss>,
    /// The newest stamp.
    pub last_stamp: Stamp,
}

impl History {
    /// Returns a stamp at `time` that is later than all others.
    pub fn create_stamp(&mut self, time: Time) -> Stamp {
        self.last_stamp = Stamp { time, order: self.last_stamp.order + 1 };
        self.last_stamp
    }

    /// Appends a subscriber's record.
    pub fn record_observation(&mut self, time: Time, peer: PeerNumber, observation: Observation) {
        let stamp = self.create_stamp(time);
        self.records.push(SubscriberRecord { stamp, peer, observation });
    }

    /// Returns the calls on `group`, in the order of their start.
    pub fn iter_group_calls(&self, group: GroupNumber) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(move |call| call.group == group)
    }
}
