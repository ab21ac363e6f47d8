//! The messages of sends that are not saved. The sender asks the primary for the members, and multicasts the payload once.
//! Only that query is ever repeated. See `journal/transient-sends.md`.

use crate::{GroupName, Refusal};
use listcast_wire::{DestinationSet, DirectoryVersion, Endpoint, PeerId};
use serde::{Deserialize, Serialize};

/// Asks for the members of a group, at a time after the query was sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberQuery {
    /// The group.
    pub group: GroupName,
    /// Returned in the answer. It is the counter of the last send that the query covers.
    pub counter: u64,
}

/// The committed members of a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfirmedMembers {
    /// Those that are live.
    pub destinations: DestinationSet,
    /// The shard log index at which they were listed.
    pub log_index: u64,
    /// Whether the asking peer may send without being an operator.
    pub may_send: bool,
    /// The revision of the primary's tokens, and the version of its directory. It is `None` at revision 0, and before protocol
    /// version 6.
    pub tenancy: Option<(u64, DirectoryVersion)>,
}

listcast_wire::implement_extended_serde!(ConfirmedMembers { destinations, log_index, [may_send + tenancy] });

/// The answer to a [`MemberQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberAnswer {
    /// The members.
    Confirmed(ConfirmedMembers),
    /// The group takes no send.
    Refused(Refusal),
    /// The shard needs its capacity for saved messages.
    Overloaded,
}

/// A message that is not saved, on its way to the members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransientMessage<'a> {
    /// The group's name.
    pub group: &'a str,
    /// See [`ConfirmedMembers::log_index`].
    pub log_index: u64,
    /// The peer that sent it.
    pub sender: PeerId,
    /// The sender's process.
    pub source: Endpoint,
    /// Grows with each such multicast of that process.
    pub number: u64,
    /// The application's bytes.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}
