//! Decodes text frames into commands.

use super::{JsonId, payload::decode_payload};
use crate::{Command, MalformedCommand, refuse_invalid, validate_timeout};
use listcast_group::{
    DEFAULT_TIMEOUT, GroupName, Operation, OperationError, Request, Sequence, SessionId, SessionTag, SubscribeOptions,
};
use listcast_wire::PeerId;
use serde::Deserialize;
use std::{collections::BTreeMap, time::Duration};

/// The size of a page of members if the request names none.
pub const DEFAULT_PAGE_MEMBERS: u32 = 1000;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperationName {
    Send,
    Ack,
    Create,
    Delete,
    Join,
    Leave,
    SetAdmin,
    Show,
    Members,
    Subscribe,
    Unsubscribe,
    Credit,
    Session,
    Status,
    Cluster,
    Trace,
}

/// The fields of all commands. A tagged enum would buffer each frame as a tree before it reads the fields.
#[derive(Deserialize)]
struct Fields {
    op: OperationName,
    id: JsonId,
    group: Option<GroupName>,
    payload: Option<String>,
    idempotency_key: Option<String>,
    sequence: Option<Sequence>,
    members: Option<Vec<PeerId>>,
    open: Option<bool>,
    peer: Option<String>,
    admin: Option<bool>,
    after: Option<PeerId>,
    limit: Option<u32>,
    cursors: Option<BTreeMap<GroupName, Sequence>>,
    takeover: Option<bool>,
    subscriber_id: Option<u64>,
    credit: Option<u64>,
    timeout_ms: Option<u64>,
    session: Option<SessionFields>,
}

#[derive(Deserialize)]
struct SessionFields {
    id: String,
    counter: u64,
    floor: u64,
    #[serde(default)]
    retry: bool,
}

#[derive(Deserialize)]
struct IdField {
    id: JsonId,
}

/// Decodes one text frame.
pub fn decode_command(text: &str) -> Result<(JsonId, Command), MalformedCommand<JsonId>> {
    // Serde would also accept an array as a struct.
    if !text.trim_start().starts_with('{') {
        return Err(MalformedCommand { id: None, error: refuse_invalid("a text frame must hold one JSON object") });
    }
    let mut fields: Fields = serde_json::from_str(text).map_err(|error| MalformedCommand {
        id: serde_json::from_str(text).ok().and_then(|field: IdField| field.id),
        error: refuse_invalid(format!("malformed JSON request: {error}")),
    })?;
    let command = fields.take_command();
    match command {
        Ok(command) => Ok((fields.id, command)),
        Err(error) => Err(MalformedCommand { id: fields.id, error }),
    }
}

/// Parses a peer ID, or `self` as `None`.
pub fn parse_peer(text: &str) -> Result<Option<PeerId>, OperationError> {
    match text {
        "self" => Ok(None),
        _ => text.parse().map(Some).map_err(|error| refuse_invalid(format!("{error}"))),
    }
}

/// Converts an optional `timeout_ms` parameter into a timeout.
pub fn parse_timeout(timeout_ms: Option<u64>) -> Result<Duration, OperationError> {
    validate_timeout(timeout_ms.map_or(DEFAULT_TIMEOUT, Duration::from_millis))
}

impl Fields {
    fn take_command(&mut self) -> Result<Command, OperationError> {
        let operation = match self.op {
            OperationName::Subscribe => return Ok(self.take_subscribe()),
            OperationName::Unsubscribe => return Ok(Command::Unsubscribe),
            OperationName::Credit => {
                return Ok(Command::Credit { byte_count: take_field(&mut self.credit, "credit")? });
            }
            OperationName::Session => return Ok(Command::Session),
            OperationName::Status => return Ok(Command::Status),
            OperationName::Cluster => return Ok(Command::Cluster),
            OperationName::Trace => return Ok(Command::Trace(take_field(&mut self.group, "group")?)),
            OperationName::Ack => {
                let sequence = take_field(&mut self.sequence, "sequence")?;
                if self.id.is_none() {
                    return Ok(Command::Ack { group: take_field(&mut self.group, "group")?, sequence });
                }
                Operation::Ack { sequence }
            }
            OperationName::Send => self.take_send()?,
            OperationName::Create => {
                let members = self.members.take().unwrap_or_default();
                Operation::Create { members, is_open: self.open.unwrap_or(false) }
            }
            OperationName::Delete => Operation::Delete,
            OperationName::Join => Operation::Join { peer: self.get_peer()? },
            OperationName::Leave => Operation::Leave { peer: self.get_peer()? },
            OperationName::SetAdmin => Operation::SetAdmin {
                peer: self.get_peer()?.ok_or_else(|| refuse_invalid("the field \"peer\" must be a peer ID"))?,
                is_admin: take_field(&mut self.admin, "admin")?,
            },
            OperationName::Show => Operation::Describe,
            OperationName::Members => {
                Operation::ListMembers { after: self.after, limit: self.limit.unwrap_or(DEFAULT_PAGE_MEMBERS) }
            }
        };
        Ok(Command::Request(Request {
            group: take_field(&mut self.group, "group")?,
            operation,
            session: self.session.as_ref().map(parse_session).transpose()?,
            timeout: parse_timeout(self.timeout_ms)?,
        }))
    }

    fn take_subscribe(&mut self) -> Command {
        let cursors = self.cursors.take().into_iter().flatten().collect();
        let options = SubscribeOptions { cursors, takeover: self.takeover.unwrap_or(false) };
        Command::Subscribe { options, subscriber_id: self.subscriber_id, credit: self.credit }
    }

    fn take_send(&mut self) -> Result<Operation, OperationError> {
        let payload = decode_payload(&take_field(&mut self.payload, "payload")?)
            .map_err(|error| refuse_invalid(format!("the field \"payload\" must be standard base64: {error}")))?;
        Ok(Operation::Send { payload: payload.into(), idempotency_key: self.idempotency_key.take() })
    }

    fn get_peer(&self) -> Result<Option<PeerId>, OperationError> {
        self.peer.as_deref().map_or(Ok(None), parse_peer)
    }
}

fn take_field<T>(field: &mut Option<T>, name: &str) -> Result<T, OperationError> {
    field.take().ok_or_else(|| refuse_invalid(format!("the field {name:?} is missing")))
}

fn parse_session(fields: &SessionFields) -> Result<SessionTag, OperationError> {
    let parse_id = || {
        let (incarnation, number) = fields.id.split_once('-')?;
        Some(SessionId { incarnation: incarnation.parse().ok()?, number: number.parse().ok()? })
    };
    let id = parse_id().ok_or_else(|| refuse_invalid("\"session.id\" must be the result of a \"session\" command"))?;
    Ok(SessionTag { id, counter: fields.counter, floor: fields.floor, is_retry: fields.retry })
}
