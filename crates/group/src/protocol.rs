//! The messages between members and shard primaries. Each may be lost, repeated or reordered.

use crate::credit::Credit;
use crate::{ErrorCode, GroupName, Operation, Response, Sequence, SessionTag};
use bytes::Bytes;
use listcast_wire::{DestinationSet, DirectoryVersion, Endpoint, PeerId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::RangeInclusive;
use std::time::Duration;

/// An operation with the numbers that make it take effect once and in call order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Counts the calls of the sender's incarnation, from 1.
    pub counter: u64,
    /// The sender's latest unresolved call for the same group, which must take effect first.
    pub previous: Option<u64>,
    /// The sender's lowest unresolved counter. Calls below it never take effect, and their results are forgotten.
    pub floor: u64,
    /// The client library's numbering.
    pub session: Option<SessionTag>,
    /// The group.
    pub group: GroupName,
    /// What to do.
    pub operation: Operation,
}

/// A member's position in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CursorReport {
    /// The group.
    pub group: GroupName,
    /// The application's last ack.
    pub cursor: Sequence,
    /// The [`Interval::leave_index`] of the last `Left` event that the application took.
    pub confirmed_leave_index: u64,
    /// Whether the application is working through a backlog, which postpones expiry.
    pub is_progressing: bool,
}

/// The messages that a member lacks, if they are all that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingRange {
    /// The highest missing sequence that the member knows of.
    pub last_sequence: Sequence,
    /// Whether the member is one of the few whose timers fire first. Each stands for many that lack the same messages.
    pub is_sample: bool,
}

/// A message to a group's primary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToShard {
    /// Answered by [`ToMember::Reply`].
    Call(Call),
    /// Not answered. The primary solicits a lost report with [`Broadcast::Head`].
    Report(Vec<CursorReport>),
    /// Answered by [`ToMember::Messages`] or, if `missing` is given, by [`Broadcast::Repair`].
    Fetch {
        /// The group.
        group: GroupName,
        /// The member's position, or `None` if it has yet to learn its cursor.
        after: Option<Sequence>,
        /// The size at which the answer ends.
        max_bytes: u32,
        /// The messages after `after` that a multicast may bring instead of an answer.
        missing: Option<MissingRange>,
    },
    /// Asks for the live members of the group. Answered by [`ToMember::Destinations`].
    GetDestinations {
        /// Returned in the answer.
        token: u64,
        /// The group.
        group: GroupName,
    },
    /// Confirms an [`Audit`]. Not answered.
    AuditAnswer {
        /// The group of one of its statuses.
        group: GroupName,
        /// The log index of that status.
        log_index: u64,
        /// Whether the member has the same digest, and so needs no further status.
        is_digest_equal: bool,
    },
}

/// One period of membership: the peer is owed `first_sequence..=last_sequence`, which may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    /// The first owed message.
    pub first_sequence: Sequence,
    /// The last owed message, valid once the interval is closed.
    last_sequence: Sequence,
    /// The shard log index of the join.
    pub join_index: u64,
    /// The shard log index of the leave, or 0 while the interval is open.
    pub leave_index: u64,
}

impl Interval {
    /// Creates the interval of a current member.
    pub fn open(first_sequence: Sequence, join_index: u64) -> Self {
        Self { first_sequence, last_sequence: 0, join_index, leave_index: 0 }
    }

    /// Ends the membership.
    pub fn close(&mut self, last_sequence: Sequence, leave_index: u64) {
        (self.last_sequence, self.leave_index) = (last_sequence, leave_index);
    }

    /// Returns whether the peer is still a member.
    pub fn is_open(&self) -> bool {
        self.leave_index == 0
    }

    /// Returns the last owed message, or `Sequence::MAX` while the interval is open.
    pub fn get_last_sequence(&self) -> Sequence {
        if self.is_open() { Sequence::MAX } else { self.last_sequence }
    }

    /// Returns whether the interval is closed, and the peer has confirmed its messages and its leave.
    pub fn is_settled(&self, cursor: Sequence, confirmed_leave_index: u64) -> bool {
        !self.has_sequence_after(cursor) && (1..=confirmed_leave_index).contains(&self.leave_index)
    }

    /// Returns whether the interval is open or includes a sequence above `cursor`. An empty one may lie above every ack.
    pub fn has_sequence_after(&self, cursor: Sequence) -> bool {
        self.get_overlap(cursor, Sequence::MAX).is_some()
    }

    /// Returns the first and last owed sequence that is greater than `after` and at most `through`.
    pub fn get_overlap(&self, after: Sequence, through: Sequence) -> Option<(Sequence, Sequence)> {
        let (first, last) = (self.first_sequence.max(after.checked_add(1)?), self.get_last_sequence().min(through));
        (first <= last).then_some((first, last))
    }
}

/// A peer's intervals in one group, oldest first.
pub type Intervals = SmallVec<[Interval; 1]>;

/// Returns the hash of the open interval of `intervals`, or 0 if there is none.
pub fn hash_membership(intervals: &[Interval]) -> u32 {
    let interval = intervals.last().filter(|interval| interval.is_open());
    interval.map_or(0, |interval| xxhash_rust::xxh3::xxh3_64(&interval.join_index.to_le_bytes()) as u32)
}

/// Repeats statuses that may have been lost. Answered by [`ToShard::AuditAnswer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// Memberships without a message. There is at least one, and all have the same log index.
    pub statuses: Vec<GroupStatus>,
    /// The hashes of the shard's groups.
    pub hash_range: RangeInclusive<u64>,
    /// The XOR of the receiver's [`hash_membership`] over those groups.
    pub digest: u32,
}

/// The committed state of one peer in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group.
    pub group: GroupName,
    /// The shard log index at which the status was taken.
    pub log_index: u64,
    /// The group's newest message at that index. `intervals` says nothing about later ones.
    pub last_sequence: Sequence,
    /// The peer's replicated cursor.
    pub cursor: Sequence,
    /// Owed messages up to this one have expired.
    pub expired_through: Sequence,
    /// The intervals that are open, or whose messages or leave the peer has yet to confirm.
    pub intervals: Intervals,
}

/// A saved message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Its position in the group.
    pub sequence: Sequence,
    /// The peer that sent it.
    pub sender: PeerId,
    /// The application's bytes.
    pub payload: Bytes,
}

impl Message {
    /// Returns the size that counts against queue bounds: the payload and the bookkeeping around it.
    pub fn get_size(&self) -> usize {
        self.payload.len() + 96
    }
}

/// A message from a primary to one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToMember {
    /// The committed result of a call.
    Reply {
        /// The call's counter.
        counter: u64,
        /// Its result.
        result: Result<Response, ErrorCode>,
        /// The live members that the caller must multicast a newly saved message to.
        destinations: Option<DestinationSet>,
        /// What the caller may have in flight to this shard.
        credit: Credit,
    },
    /// The receiver should repeat its unanswered calls and fetches for `group` after a backoff.
    Redirect {
        /// The group.
        group: GroupName,
        /// The process that leads the shard or is about to, as far as the sender knows.
        primary: Option<Endpoint>,
        /// The sender's directory version.
        directory_version: DirectoryVersion,
    },
    /// Sent on a join, on a leave, and to a peer that has come back.
    Statuses(Vec<GroupStatus>),
    /// The answer to a fetch.
    Messages {
        /// The receiver's state.
        status: GroupStatus,
        /// The next messages that it is owed.
        messages: Vec<Message>,
    },
    /// The answer to [`ToShard::GetDestinations`].
    Destinations {
        /// The request's token.
        token: u64,
        /// The live members.
        result: Result<DestinationSet, ErrorCode>,
    },
    /// Sent, until it is answered, after a change of the primary or the loss of a status.
    Audit(Audit),
}

/// The body of a multicast. Every destination is owed the sequence that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Broadcast {
    /// A saved message.
    Message {
        /// The group.
        group: GroupName,
        /// The size of the group.
        size_class: SizeClass,
        /// The message.
        message: Message,
    },
    /// Tells members whose cursor is behind to fetch what they lack and to report their cursor.
    Head {
        /// The group.
        group: GroupName,
        /// The size of the group.
        size_class: SizeClass,
        /// The group's newest message.
        sequence: Sequence,
    },
    /// The status of every destination, after the creation or deletion of a large group.
    Status(Box<GroupStatus>),
    /// Saved messages that many members of a large group lack.
    Repair {
        /// The group.
        group: GroupName,
        /// The size of the group.
        size_class: SizeClass,
        /// Consecutive messages.
        messages: Vec<Message>,
    },
    /// A member on the destinations' host has departed. Those that have a hole may fetch at once.
    RelayFailure {
        /// The group.
        group: GroupName,
        /// The size of the group.
        size_class: SizeClass,
        /// The group's newest message.
        sequence: Sequence,
    },
}

/// The binary logarithm of a group's size. Report and fetch timers scale with it, to protect the primary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeClass(u8);

impl SizeClass {
    /// Returns the class of a group of `member_count` members.
    pub fn from_member_count(member_count: usize) -> Self {
        Self(member_count.max(1).ilog2() as u8)
    }

    /// Returns the logarithm.
    pub fn get_bit_count(self) -> u32 {
        u32::from(self.0).min(20)
    }

    /// Returns whether the group has at least 64 members, so that its fetches may be answered by multicast.
    pub fn is_large(self) -> bool {
        self.0 >= 6
    }

    /// Returns the time over which the members spread their cursor reports: about 1 ms per member.
    pub fn get_report_spread(self, retention: Duration) -> Duration {
        Duration::from_millis(1 << self.get_bit_count()).min(retention / 16)
    }
}

/// Returns the interval at which members report cursors. A larger cluster has fewer reports per primary to share a
/// datagram, so it waits longer.
pub fn get_report_period(live_peer_count: usize, retention: Duration) -> Duration {
    let period = Duration::from_millis((16 * live_peer_count as u64).clamp(500, 5000));
    period.min(retention / 16).max(Duration::from_millis(10))
}
