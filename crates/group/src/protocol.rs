//! The messages between members and shard primaries. Each may be lost or reordered, and repeated by its sender.

use crate::credit::Credit;
use crate::delivery::{FanOut, Fetch, FetchAnswer, GroupStatus, Report};
use crate::edge::FromEdge;
use crate::{GroupName, Operation, Refusal, Response, Sequence, SessionTag};
use bytes::Bytes;
use listcast_wire::{DestinationSet, DirectoryVersion, Endpoint, HomeIndex, PeerId, implement_extended_serde};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An operation with the numbers that make it take effect once and in call order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// Counts the calls of the sender's incarnation, from 1.
    pub counter: u64,
    /// The sender's latest unresolved call for the same group, which must take effect first.
    pub previous: Option<u64>,
    /// The sender's lowest unresolved counter. Calls below it never take effect, and their results are forgotten.
    pub floor: u64,
    /// The client library's numbering.
    pub session: Option<SessionTag>,
    /// Whether the caller acts as an admin of any group.
    pub is_operator: bool,
    /// The team's token that has authorized the call. It is `None` before protocol version 6.
    pub token_id: Option<std::num::NonZeroU64>,
    /// If the operation can add a member or an admin, the version of the last removal of a peer that the caller's directory
    /// lists. Otherwise, and before protocol version 6, it is 0.
    pub removal_version: DirectoryVersion,
    /// The group.
    pub group: GroupName,
    /// What to do.
    pub operation: Operation,
}

listcast_wire::implement_extended_serde!(Call { counter, previous, floor, session, [is_operator + token_id, removal_version], group, operation });

/// A message to a group's primary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToShard {
    /// Answered by [`ToMember::Reply`].
    Call(Call),
    /// Not answered. The primary asks for a lost report with a status. The groups may be of several shards.
    Reports(Vec<Report>),
    /// Answered by [`ToMember::Answers`]. The groups may be of several shards.
    Fetches(Vec<Fetch>),
    /// Says that the caller has multicast a message to a large group. Not answered.
    ConfirmFanOut(GroupName, Sequence),
    /// Asks for the live members of the group. Answered by [`ToMember::Destinations`].
    GetDestinations {
        /// Returned in the answer.
        token: u64,
        /// The group.
        group: GroupName,
    },
    /// Asks whether the group's shard can commit. Answered by [`ToMember::Serving`] if it can.
    Probe(GroupName),
    /// Says that the application has read `long_absence` since the drop. Answered by [`ToMember::AbsenceAckSaved`].
    AckAbsence(NoticeId),
    /// A message of an edge to the shard that has this hash.
    Edge(u64, FromEdge),
    /// Answered by [`ToMember::Members`].
    QueryMembers(crate::transient::MemberQuery),
}

impl ToShard {
    /// Passes each name by which the message is routed to `keeps_name`, and removes the parts for which that returns
    /// false. Returns false if that is the whole message.
    pub fn retain_names(&mut self, mut keeps_name: impl FnMut(&mut GroupName) -> bool) -> bool {
        match self {
            Self::Call(Call { group, .. })
            | Self::ConfirmFanOut(group, _)
            | Self::GetDestinations { group, .. }
            | Self::QueryMembers(crate::transient::MemberQuery { group, .. })
            | Self::Edge(_, FromEdge::ActiveDevices(group, _) | FromEdge::ReportProgress(group, _))
            | Self::Probe(group) => return keeps_name(group),
            Self::Edge(_, FromEdge::Fetch(_, fetch)) => return keeps_name(&mut fetch.report.group),
            Self::Reports(reports) => reports.retain_mut(|report| keeps_name(&mut report.group)),
            Self::Fetches(fetches) => fetches.retain_mut(|fetch| keeps_name(&mut fetch.report.group)),
            Self::Edge(_, FromEdge::Attach(attaches)) => attaches.retain_mut(|attach| keeps_name(&mut attach.name)),
            Self::Edge(_, FromEdge::Detach { names, .. }) => names.retain_mut(keeps_name),
            Self::AckAbsence(_) | Self::Edge(_, FromEdge::Poll { .. } | FromEdge::VerifyMembership(_)) => {}
        }
        true
    }

    /// Gives each name by which the message is routed the home that `find_home` returns for it.
    #[inline]
    pub fn set_homes(&mut self, find_home: impl Fn(&GroupName) -> Option<HomeIndex>) {
        self.retain_names(|name| {
            name.set_home(find_home(name));
            true
        });
    }
}

/// Names the `long_absence` that a shard owes a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeId {
    /// The group hash whose shard has the record.
    pub hash: u64,
    /// The shard log index at which a membership was last dropped.
    pub log_index: u64,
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

    /// Returns the first and last owed sequence that is greater than `after` and at most `through`.
    pub fn get_overlap(&self, after: Sequence, through: Sequence) -> Option<(Sequence, Sequence)> {
        let (first, last) = (self.first_sequence.max(after.checked_add(1)?), self.get_last_sequence().min(through));
        (first <= last).then_some((first, last))
    }
}

/// A peer's intervals in one group, oldest first.
pub type Intervals = SmallVec<[Interval; 1]>;

/// A saved message.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    /// Its position in the group.
    pub sequence: Sequence,
    /// The peer that sent it.
    pub sender: PeerId,
    /// Its key in a compact group.
    pub key: Option<String>,
    /// The application's bytes.
    pub payload: Bytes,
    /// The Unix time of the primary that saved it. A message from before protocol version 5 has none.
    pub saved_at_ms: Option<u64>,
    /// Whether it has been deleted, so that its payload is empty.
    pub is_deleted: bool,
}

implement_extended_serde!(Message { sequence, sender, [key + saved_at_ms, is_deleted], payload });

impl Message {
    /// Returns the event that delivers the message.
    pub fn into_event(self, group: GroupName) -> crate::Event {
        let Self { sequence, sender, key, payload, saved_at_ms, is_deleted } = self;
        crate::Event::Message { group, sequence, sender, key, payload, saved_at_ms, is_deleted }
    }

    /// Returns the size that counts against queue bounds: the payload and the bookkeeping around it.
    pub fn get_size(&self) -> usize {
        self.payload.len() + self.key.as_ref().map_or(0, String::len) + 96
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
        result: Result<Response, Refusal>,
        /// The live members that the caller must multicast a newly saved message to.
        fan_out: Option<FanOut>,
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
    /// The primary has dropped a call for `group`. That is no refusal, because a delayed copy may still take effect.
    Busy {
        /// The group.
        group: GroupName,
        /// Says when to repeat the call.
        credit: Credit,
    },
    /// Sent after a join or a leave, and while the receiver has not reported an event.
    Statuses(Vec<GroupStatus>),
    /// The answers to fetches.
    Answers(Vec<FetchAnswer>),
    /// The answer to [`ToShard::GetDestinations`].
    Destinations {
        /// The request's token.
        token: u64,
        /// The live members.
        result: Result<DestinationSet, Refusal>,
    },
    /// The group's shard has committed an entry since it received [`ToShard::Probe`].
    Serving(GroupName),
    /// The primary cannot commit, and has dropped one transmission of a call. Any other may still take effect.
    NoQuorum {
        /// The call's counter.
        counter: u64,
    },
    /// The shard has dropped an ended membership that the receiver had not acknowledged. It is repeated until
    /// [`ToShard::AckAbsence`].
    AbsenceNotice {
        /// The record.
        id: NoticeId,
        /// A lower bound of the time since the drop.
        age_millis: u64,
    },
    /// The answer to [`ToShard::AckAbsence`].
    AbsenceAckSaved(NoticeId),
    /// A message for the receiver's edge.
    Edge(crate::edge::ToEdge),
    /// The answer to [`ToShard::QueryMembers`].
    Members(crate::transient::MemberQuery, crate::transient::MemberAnswer),
}
