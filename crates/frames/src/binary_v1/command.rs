//! The frozen commands, and their conversion to the current ones.

use crate::cursors::Cursors;
use bytes::Bytes;
use listcast_group::{self as current, GroupName};
use listcast_wire::PeerId;
use serde::Deserialize;
use std::time::Duration;

#[derive(Deserialize)]
pub(super) enum Command {
    Request { group: GroupName, operation: Operation, session: Option<SessionTag>, timeout: Duration },
    Ack { group: GroupName, sequence: u64 },
    Credit { byte_count: u64 },
    Subscribe { cursors: Cursors, takeover: bool, subscriber_id: Option<u64>, credit: Option<u64> },
    Unsubscribe,
    Session,
    Status,
    Cluster,
    Trace(GroupName),
}

#[derive(Deserialize)]
pub(super) enum Operation {
    Create { members: Vec<PeerId>, is_open: bool },
    Delete,
    Join { peer: Option<PeerId> },
    Leave { peer: Option<PeerId> },
    SetAdmin { peer: PeerId, is_admin: bool },
    Send { payload: Bytes, idempotency_key: Option<String> },
    Ack { sequence: u64 },
    Describe,
    ListMembers { after: Option<PeerId>, limit: u32 },
}

#[derive(Deserialize)]
pub(super) struct SessionTag {
    incarnation: u64,
    number: u64,
    counter: u64,
    floor: u64,
    is_retry: bool,
}

impl From<Command> for crate::Command {
    #[allow(clippy::needless_update, reason = "options that were added later take their defaults")]
    fn from(command: Command) -> Self {
        match command {
            Command::Request { group, operation, session, timeout } => Self::Request(current::Request {
                session: session.map(Into::into),
                timeout,
                ..current::Request::new(group, operation.into())
            }),
            Command::Ack { group, sequence } => Self::Ack { group, sequence, event_id: 0 },
            Command::Credit { byte_count } => Self::Credit { byte_count },
            Command::Subscribe { cursors, takeover, subscriber_id, credit } => {
                let options = current::SubscribeOptions { cursors: cursors.0, takeover, ..Default::default() };
                Self::Subscribe { options, subscriber_id, credit, cluster_id: None, is_shared: false }
            }
            Command::Unsubscribe => Self::Unsubscribe,
            Command::Session => Self::Session,
            Command::Status => Self::Status,
            Command::Cluster => Self::Cluster,
            Command::Trace(group) => Self::Trace(group),
        }
    }
}

impl From<Operation> for current::Operation {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::Create { members, is_open } => Self::Create { members, is_open },
            Operation::Delete => Self::Delete,
            Operation::Join { peer } => Self::Join { peer },
            Operation::Leave { peer } => Self::Leave { peer },
            Operation::SetAdmin { peer, is_admin } => Self::SetAdmin { peer, is_admin },
            Operation::Send { payload, idempotency_key } => Self::Send { payload, idempotency_key },
            Operation::Ack { sequence } => Self::Ack { sequence, event_id: 0 },
            Operation::Describe => Self::Describe,
            Operation::ListMembers { after, limit } => Self::ListMembers { after, limit },
        }
    }
}

impl From<SessionTag> for current::SessionTag {
    fn from(SessionTag { incarnation, number, counter, floor, is_retry }: SessionTag) -> Self {
        Self { id: current::SessionId { incarnation, number }, counter, floor, is_retry }
    }
}
