//! The messages that bring a group's events to its members, and their positions back to the primary. Each may be lost,
//! repeated or reordered.

use crate::protocol::{Intervals, Message};
use crate::{GapReason, GroupName, Position, SendRef, Sequence};
use bytes::Bytes;
use listcast_wire::{
    DestinationSet, PeerId, PeerIndex, Threshold, ThresholdKind, encode_into, get_encoded_length,
    implement_extended_serde,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// In a smaller cluster, members report directly to each primary.
pub const MIN_RELAYED_PEER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Cluster, 32, 5);
/// The time for which a relay collects reports.
pub const REPORT_MERGE_DELAY: Duration = Duration::from_millis(250);
/// A client library holds an ack back for up to 500 ms by default, so an application may be less idle than its node reports.
pub const ACK_DELAY_MILLIS: u64 = 600;
/// The length limit of [`Fetch::missing_ranges`].
pub const MAX_MISSING_RANGE_COUNT: usize = 16;

/// The committed state of one peer in one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    /// The group.
    pub group: GroupName,
    /// The shard log index at which the status was taken.
    pub log_index: u64,
    /// The log index to which the shard has last skipped, or 0. No lost history has a higher sequence or event ID.
    pub index_floor: u64,
    /// The group's newest message at that index. If the group is deleted and has left memory, it is an upper bound
    /// without `intervals`, and with them the highest sequence that the peer can have heard of.
    pub last_sequence: Sequence,
    /// The peer's replicated position.
    pub acknowledged: Position,
    /// Owed messages up to this one have expired or were purged.
    pub expired_through: Sequence,
    /// The last sequence that an accepted loss has skipped, if that is among those and protocol version 6 is active. Otherwise 0.
    pub lost_through: Sequence,
    /// The first and last sequence of each purged part of those, in order. From protocol version 6 on, a part can also follow
    /// the messages of an earlier membership that its purge has spared.
    pub purged_ranges: Vec<(Sequence, Sequence)>,
    /// The first and last sequence of each range after `acknowledged` that the group has skipped, or will at its next
    /// send, in order. No message has these sequences.
    pub skipped_ranges: Vec<(Sequence, Sequence)>,
    /// The intervals that are open, or whose leave the peer has yet to acknowledge.
    pub intervals: Intervals,
    /// The deleted messages after `acknowledged`.
    pub deletions: crate::deletions::Deletions,
}

/// Returns the end and the reason of the first gap in `first..=last`, which the shard has dropped for `reason`. The
/// sequences that an accepted loss has skipped are dropped too, and the shard then knows only [`GroupStatus::lost_through`].
pub fn classify_gap(
    first: Sequence,
    (last, reason): (Sequence, GapReason),
    lost_through: Sequence,
) -> (Sequence, GapReason) {
    if (first..=last).contains(&lost_through) { (lost_through, GapReason::Lost) } else { (last, reason) }
}

/// A member's positions in one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The group.
    pub group: GroupName,
    /// What the application has processed. The shard replicates it, and drops what precedes it.
    pub acknowledged: Position,
    /// The last event that the process knows of, if that is not `acknowledged`. It fetches up to there by itself.
    pub received: Option<Position>,
    /// The time since the application last made progress in this group, or `None` if it has not in this process.
    pub idle_millis: Option<u64>,
    /// Whether the application has had a message throughout `idle_millis`, and has not acknowledged it: one of this
    /// group, or one that the group waits behind in a process without any ack.
    pub is_ignored: bool,
    /// For how long a subscriber with room has waited for the group's next message. `idle_millis` then proves nothing.
    pub wait_millis: Option<u64>,
    /// Whether the member has a backlog in this group, and either no room for live messages or a link that they nearly fill.
    pub declines_multicasts: bool,
    /// The log index of the member's status, if that lists a deletion or a purge and protocol version 6 is active. Otherwise 0.
    pub status_index: u64,
    /// The message that the subscriber waits for, if the group is large, the member has no long backlog in it, and protocol
    /// version 6 is active. Otherwise 0.
    pub awaited_sequence: Sequence,
}

implement_extended_serde!(Report {
    group, acknowledged, received, idle_millis, is_ignored, wait_millis,
    [declines_multicasts + status_index, awaited_sequence]
});

impl Report {
    /// Returns whether the member's old messages may expire, in a group with `retention_millis`.
    pub fn is_stalled(&self, retention_millis: u64) -> bool {
        self.wait_millis.is_none() && self.idle_millis.is_none_or(|idle_millis| idle_millis >= retention_millis)
    }
}

/// When and on which path a member reports. A later variant overrides an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReportMode {
    /// Through the relay, within [`SizeClass::get_report_stride`] periods.
    Regular,
    /// Directly, because the last report did not arrive.
    Direct,
    /// Through the relay, in the next period.
    Urgent,
}

/// Asks for a member's status, and for the messages that it is owed after `after` and up to `through`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Returned in the answer. A repetition has the same ID.
    pub id: u64,
    /// The group and the member's positions.
    pub report: Report,
    /// The last message that the member has.
    pub after: Sequence,
    /// The last message that it asks for.
    pub through: Sequence,
    /// The size at which the answer ends. With 0 it has no message.
    pub max_bytes: u32,
    /// Whether the answer must follow a commit, which saves the report and shows that the primary is not deposed.
    /// Otherwise a [`Broadcast::Repair`] may take the place of the answer.
    pub needs_commit: bool,
    /// Whether the answer is one of many, and yields to live traffic.
    pub is_backlog: bool,
    /// If the range is a part of a longer one, the first and last sequence of the next ranges that the member lacks, up to
    /// [`MAX_MISSING_RANGE_COUNT`]. The answers to other members of its site then bring it these too.
    pub missing_ranges: Vec<(Sequence, Sequence)>,
}

/// The answer to a [`Fetch`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchAnswer {
    /// The ID of the fetch.
    pub id: u64,
    /// The member's state.
    pub status: GroupStatus,
    /// The next messages that it is owed.
    pub batch: MessageBatch,
    /// The first and the last sequence of the messages after `batch` that no replica has.
    pub lost_range: Option<(Sequence, Sequence)>,
    /// The other members that lack `batch`, to which the receiver multicasts it as a [`Broadcast::Repair`].
    pub other_readers: Option<DestinationSet>,
    /// If the fetch needs a commit, the same as [`crate::transient::ConfirmedMembers::tenancy`].
    pub tenancy: Option<(u64, listcast_wire::DirectoryVersion)>,
}

listcast_wire::implement_extended_serde!(FetchAnswer { id, status, batch, lost_range, [other_readers + tenancy] });

/// All messages after `after` and up to `through`. Skipped sequences and replaced values are absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageBatch {
    /// The sequence before the range.
    pub after: Sequence,
    /// The last sequence of the range.
    pub through: Sequence,
    /// The messages in ascending order.
    pub messages: Vec<Message>,
}

/// A superset of the destinations of a message that had not acknowledged everything before it: one bit for each peer
/// index modulo 64. Every other destination can deliver the message without knowing its status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BehindMask(u64);

impl BehindMask {
    /// The mask that contains every peer.
    pub const ALL: Self = Self(u64::MAX);

    /// Adds the peer with `index`.
    pub fn insert(&mut self, index: PeerIndex) {
        self.0 |= 1 << (index.0 % u64::BITS);
    }

    /// Returns whether the peer with `index` may be behind.
    pub fn contains(self, index: PeerIndex) -> bool {
        self.0 & (1 << (index.0 % u64::BITS)) != 0
    }
}

/// What the sender of a saved message needs to multicast it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FanOut {
    /// The live members.
    pub destinations: DestinationSet,
    /// Those that may be behind.
    pub behind_mask: BehindMask,
    /// Whether the primary multicasts the message itself unless it gets [`crate::protocol::ToShard::ConfirmFanOut`].
    pub needs_confirmation: bool,
    /// See [`Message::saved_at_ms`].
    pub saved_at_ms: Option<u64>,
}

implement_extended_serde!(FanOut { destinations, behind_mask, [needs_confirmation + saved_at_ms] });

impl FanOut {
    /// Returns the body of the multicast of `send`, which `sender` has saved as `sequence`.
    pub fn encode_message(&self, group: &GroupName, sequence: Sequence, sender: PeerId, send: SendRef) -> Bytes {
        let (group, SendRef { key, payload, .. }) = (group.as_str(), send);
        let size_class = SizeClass::from_member_count(self.destinations.indexes().len());
        let Self { behind_mask, saved_at_ms, .. } = *self;
        let message = MulticastMessage { group, size_class, behind_mask, sequence, sender, key, payload, saved_at_ms };
        let mut body = Vec::with_capacity(get_encoded_length(&Broadcast::Message(message)));
        encode_into(&Broadcast::Message(message), &mut body);
        body.into()
    }
}

/// A saved message on its way to the members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MulticastMessage<'a> {
    /// The group's name.
    pub group: &'a str,
    /// The size of the group.
    pub size_class: SizeClass,
    /// The destinations that need their status.
    pub behind_mask: BehindMask,
    /// The message's position in the group.
    pub sequence: Sequence,
    /// The peer that sent it.
    pub sender: PeerId,
    /// Its key in a compact group.
    pub key: Option<&'a str>,
    /// The application's bytes.
    pub payload: &'a [u8],
    /// See [`Message::saved_at_ms`].
    pub saved_at_ms: Option<u64>,
}

implement_extended_serde!(MulticastMessage<'a> {
    group, size_class, behind_mask, sequence, sender, [key + saved_at_ms], payload: serde_bytes::Bytes::new
});

/// The body of a multicast. Every destination is a member at the sequences that it names, and knows of its earlier
/// leaves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Broadcast<'a> {
    /// A saved message.
    Message(#[serde(borrow)] MulticastMessage<'a>),
    /// Tells the members of a large group to fetch what they lack, and to report.
    Head {
        /// The group.
        group: GroupName,
        /// The size of the group.
        size_class: SizeClass,
        /// The group's newest message.
        sequence: Sequence,
        /// How to report.
        report_mode: ReportMode,
    },
    /// The status of every destination, after the creation or deletion of a large group.
    Status(Box<GroupStatus>, SizeClass),
    /// Saved messages that several members lack.
    Repair(GroupName, MessageBatch),
    /// A change of a name that the destinations have attached to as edges. They need not be members.
    ForEdges(Box<crate::edge::EdgeUpdate>),
    /// A message that is not saved.
    Transient(#[serde(borrow)] crate::transient::TransientMessage<'a>),
}

/// The binary logarithm of a group's size. Report and fetch timers scale with it, to protect the primary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeClass(u8);

impl SizeClass {
    /// Returns the class of a group of `member_count` members.
    pub fn from_member_count(member_count: usize) -> Self {
        Self(member_count.max(1).ilog2() as u8)
    }

    /// Returns the size of the smallest group of this class.
    pub fn get_member_count(self) -> u32 {
        1 << self.0.min(20)
    }

    /// Returns whether the group has at least 64 members, so that the primary reaches them by multicast.
    pub fn is_large(self) -> bool {
        self.0 >= 6
    }

    /// Returns the number of report periods between a member's reports. A primary gets under 8,192 in each.
    pub fn get_report_stride(self) -> u32 {
        self.get_member_count().div_ceil(4096)
    }
}

/// Returns the interval at which members report. A larger cluster waits longer, so that more reports share a datagram.
pub fn get_report_period(live_peer_count: usize, retention: Duration) -> Duration {
    let period = Duration::from_millis((3 * live_peer_count as u64).clamp(200, 800));
    period.min(retention / 16).max(Duration::from_millis(10))
}
