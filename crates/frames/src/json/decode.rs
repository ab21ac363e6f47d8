//! Decodes text frames into commands.

use super::{
    JsonId,
    fields::{Fields, OperationName, SessionFields, deserialize_id},
    payload::decode_payload,
};
use crate::{Command, MalformedCommand, Release, Subscribe, refuse_invalid, validate_timeout};
use listcast_group::{
    CreateOptions, DEFAULT_TIMEOUT, GroupName, GroupQuery, GroupSettings, GroupUpdate, Operation, OperationError,
    Request, SendOptions, Sequence, SessionId, SessionTag,
};
use listcast_wire::PeerId;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use std::time::Duration;

/// The size of a page of members if the request names none.
pub const DEFAULT_PAGE_MEMBERS: u32 = 1000;

/// The size of a page of messages if the request names none.
pub const DEFAULT_PAGE_MESSAGES: u32 = 100;
/// The size limit of an `id`, which the node keeps while its request is in flight.
const MAX_ID_BYTES: usize = 256;

/// What is read from a frame whose other fields are malformed.
#[derive(Default, Deserialize)]
struct HeaderFields<'a> {
    #[serde(borrow, default, deserialize_with = "deserialize_id")]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    op: Option<&'a RawValue>,
}

/// Decodes one text frame. `local_id` is the peer that `self` names.
pub fn decode_command(text: &str, local_id: PeerId) -> Result<(JsonId, Command), MalformedCommand<JsonId>> {
    let refuse_frame =
        |is_cursor_page, message: String| MalformedCommand { id: None, is_cursor_page, error: refuse_invalid(message) };
    // A frame without a readable `op` is taken for a page if it may be one.
    let mentions_cursors = || text.contains("cursors");
    // Serde would also accept an array as a struct.
    if !text.trim_start().starts_with('{') {
        return Err(refuse_frame(mentions_cursors(), "a text frame must hold one JSON object".into()));
    }
    let (id, is_cursor_page, command) = match serde_json::from_str::<Fields>(text) {
        Ok(fields) => (fields.id, matches!(fields.op, OperationName::Cursors), fields.into_command(local_id)),
        Err(error) => {
            let HeaderFields { id, op } = serde_json::from_str(text).unwrap_or_default();
            let is_cursor_page = match op.map(|op| serde_json::from_str(op.get())) {
                Some(Ok(op)) => matches!(op, OperationName::Cursors),
                // Nobody waits for the answer to this unknown `op`, and the next `subscribe` may depend on it.
                Some(Err(_)) if id.is_none() => true,
                _ => mentions_cursors(),
            };
            (id, is_cursor_page, Err(refuse_invalid(format!("malformed JSON request: {error}"))))
        }
    };
    if id.is_some_and(|id| id.get().len() > MAX_ID_BYTES) {
        return Err(refuse_frame(is_cursor_page, format!("the field \"id\" exceeds {MAX_ID_BYTES} bytes")));
    }
    let id = id.map(RawValue::to_owned);
    match command {
        Ok(command) => Ok((id, command)),
        Err(error) => Err(MalformedCommand { id, is_cursor_page, error }),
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

/// Returns the smallest operation that has these parameters. Fails if one needs a disk, and the send is not durable.
pub fn create_send(
    payload: bytes::Bytes,
    options: SendOptions,
    is_leased: bool,
    is_durable: bool,
) -> Result<Operation, OperationError> {
    if !is_durable {
        let parameters = [
            ("an idempotency key", options.idempotency_key.is_some()),
            ("key", options.key.is_some()),
            ("expected_sequence", options.expected_sequence.is_some()),
            ("leased", is_leased),
        ];
        return match parameters.into_iter().find(|(_, is_set)| *is_set) {
            Some((name, _)) => {
                Err(refuse_invalid(format!("a send with durable=false is not saved, so it cannot have {name}")))
            }
            None => Ok(Operation::SendTransient { payload }),
        };
    }
    Ok(match options {
        _ if is_leased => Operation::SendLeased { payload, options: options.into() },
        SendOptions { idempotency_key, key: None, expected_sequence: None } => {
            Operation::Send { payload, idempotency_key }
        }
        _ => Operation::SendWithOptions { payload, options: options.into() },
    })
}

/// Parses the `before` of a page: a sequence, or `latest`.
pub fn parse_before(text: &str) -> Result<Sequence, OperationError> {
    match text {
        "latest" => Ok(Sequence::MAX),
        _ => text.parse().map_err(|_| refuse_invalid(format!("before must be a sequence or `latest`, got {text:?}"))),
    }
}

/// Returns the read of a page of messages, which is backward if it has `before`.
pub fn create_read(after: Option<Sequence>, before: Option<Sequence>, limit: Option<u32>) -> Operation {
    let (after, limit) = (after.unwrap_or(0), limit.unwrap_or(DEFAULT_PAGE_MESSAGES));
    before.map_or(Operation::ReadMessages { after, limit }, |before| Operation::ReadMessagesBefore {
        after,
        before,
        limit,
    })
}

/// Returns the request for the unread counts after `cursors`, and after the peer's own acks in `groups`.
pub fn create_unread_request(
    cursors: impl IntoIterator<Item = (GroupName, Sequence)>,
    groups: Vec<GroupName>,
) -> Request {
    let cursors = cursors.into_iter().map(|(name, cursor)| (name, Some(cursor)));
    Request::count_unread(cursors.chain(groups.into_iter().map(|name| (name, None))).collect())
}

impl Fields<'_> {
    fn into_command(mut self, local_id: PeerId) -> Result<Command, OperationError> {
        let command = self.take_command(local_id)?;
        match self.find_unused_field() {
            Some(name) => Err(refuse_invalid(format!("the field {name:?} does not apply to this \"op\""))),
            None => Ok(command),
        }
    }

    /// Takes each field that it uses, so that the remaining ones can be refused.
    fn take_command(&mut self, local_id: PeerId) -> Result<Command, OperationError> {
        let operation = match self.op {
            OperationName::Subscribe => return self.take_subscribe(),
            OperationName::Unsubscribe => return Ok(Command::Unsubscribe),
            OperationName::Credit => {
                return Ok(Command::Credit { byte_count: take_field(&mut self.credit, "credit")? });
            }
            OperationName::Release => {
                return Ok(Command::Release(Release {
                    group: take_field(&mut self.group, "group")?,
                    sequence: self.sequence.take().unwrap_or(0),
                    event_id: self.event_id.take().unwrap_or(0),
                    subscriber_id: self.subscriber_id.take(),
                }));
            }
            OperationName::Hello => return Ok(Command::Hello),
            OperationName::Status => return Ok(Command::Status),
            OperationName::Cluster => return Ok(Command::Cluster),
            OperationName::Trace => return Ok(Command::Trace(take_field(&mut self.group, "group")?)),
            OperationName::Cursors => return Ok(Command::Cursors(take_field(&mut self.cursors, "cursors")?.0)),
            OperationName::FlushAcks => {
                return Ok(Command::FlushAcks { timeout: parse_timeout(self.timeout_ms)?, groups: self.groups.take() });
            }
            OperationName::Heartbeat => {
                let timeout = self.timeout_ms.map(Duration::from_millis).map(validate_timeout).transpose()?;
                return Ok(Command::Heartbeat { timeout });
            }
            OperationName::Ack => {
                let event_id = self.event_id.take();
                let sequence = take_field(&mut self.sequence.take().or(event_id.and(Some(0))), "sequence")?;
                let event_id = event_id.unwrap_or(0);
                if self.id.is_none() {
                    return Ok(Command::Ack { group: take_field(&mut self.group, "group")?, sequence, event_id });
                }
                Operation::Ack { sequence, event_id }
            }
            OperationName::Send => self.take_send()?,
            OperationName::Create => self.take_create(local_id),
            OperationName::Delete => Operation::Delete,
            OperationName::Join if self.create.take().unwrap_or(false) => Operation::JoinOrCreate {
                peer: self.take_peer()?,
                options: self.take_create_options(true, local_id).into(),
            },
            OperationName::Join => Operation::Join { peer: self.take_peer()? },
            OperationName::Leave => Operation::Leave { peer: self.take_peer()? },
            OperationName::SetAdmin => Operation::SetAdmin {
                peer: parse_peer(&take_field(&mut self.peer, "peer")?)?.unwrap_or(local_id),
                is_admin: take_field(&mut self.admin, "admin")?,
            },
            OperationName::Show => Operation::Describe,
            OperationName::Backlog => Operation::DescribeBacklog,
            OperationName::Members => Operation::ListMembers { after: self.take_after()?, limit: self.take_limit() },
            OperationName::Update => Operation::Update(self.take_update()),
            OperationName::DeleteMessage => Operation::DeleteMessage {
                sequence: take_field(&mut self.sequence, "sequence")?,
                requires_sender: false,
            },
            OperationName::Purge => Operation::Purge,
            OperationName::ReplaceAdmins => Operation::ReplaceAdmins {
                admins: take_field(&mut self.admins, "admins")?.resolve(local_id),
                expected_admins: self.expected_admins.take().map(|peers| peers.resolve(local_id)),
            },
            OperationName::Messages => {
                let before = self.before.take().map(|value| parse_before(value.get().trim_matches('"'))).transpose()?;
                create_read(self.take_after()?, before, self.limit.take())
            }
            OperationName::State => Operation::ReadState { after: self.take_after()?, limit: self.take_limit() },
            OperationName::Receipts => Operation::GetReceipts {
                sequence: take_field(&mut self.sequence, "sequence")?,
                after: self.take_after()?,
                limit: self.take_limit(),
                wait: Duration::from_millis(self.wait_ms.take().unwrap_or(0)),
            },
            OperationName::Groups | OperationName::UnreadCounts => {
                let request = match self.op {
                    OperationName::Groups => Request::list_groups(self.take_group_query(local_id)?),
                    _ => create_unread_request(
                        self.cursors.take().unwrap_or_default().0,
                        self.groups.take().unwrap_or_default(),
                    ),
                };
                let request = Request { timeout: parse_timeout(self.timeout_ms)?, ..request };
                return Ok(Command::Request { request, deadline_us: self.deadline_us.take() });
            }
        };
        let request = Request {
            is_operator: false,
            awaits_removals: false,
            token_id: None,
            source: Default::default(),
            group: take_field(&mut self.group, "group")?,
            operation,
            session: self.session.as_ref().map(parse_session).transpose()?,
            timeout: parse_timeout(self.timeout_ms)?,
        };
        Ok(Command::Request { request, deadline_us: self.deadline_us.take() })
    }

    fn take_subscribe(&mut self) -> Result<Command, OperationError> {
        Ok(Command::Subscribe(Box::new(Subscribe {
            prefix: self.prefix.take().unwrap_or_default(),
            cursors: self.cursors.take().unwrap_or_default().0,
            takeover: self.takeover.take().unwrap_or(false),
            is_shared: self.shared.take().unwrap_or(false),
            subscriber_id: self.subscriber_id.take(),
            start_id: self.start_id.take().map(|text| parse_session_id(&text, "start_id")).transpose()?,
            credit: self.credit.take(),
            cluster_id: self.cluster_id.take(),
        })))
    }

    fn take_send(&mut self) -> Result<Operation, OperationError> {
        let payload = decode_payload(&take_field(&mut self.payload, "payload")?)
            .map_err(|error| refuse_invalid(format!("the field \"payload\" must be standard base64: {error}")))?;
        let options = SendOptions {
            idempotency_key: self.idempotency_key.take(),
            key: self.key.take(),
            expected_sequence: self.expected_sequence.take(),
        };
        create_send(payload.into(), options, self.leased.take().unwrap_or(false), self.durable.take().unwrap_or(true))
    }

    fn take_create_options(&mut self, is_open_by_default: bool, local_id: PeerId) -> CreateOptions {
        CreateOptions {
            is_open: self.open.take().unwrap_or(is_open_by_default),
            is_compact: self.compact.take().unwrap_or(false),
            admins: self.admins.take().unwrap_or_default().resolve(local_id),
            settings: GroupSettings::default().apply_update(&self.take_update()),
        }
    }

    fn take_create(&mut self, local_id: PeerId) -> Operation {
        let members = self.members.take().unwrap_or_default().resolve(local_id);
        let options @ CreateOptions { is_open, .. } = self.take_create_options(false, local_id);
        if options == (CreateOptions { is_open, ..CreateOptions::default() }) {
            return Operation::Create { members, is_open };
        }
        Operation::CreateWithOptions { members, options: options.into() }
    }

    fn take_update(&mut self) -> GroupUpdate {
        GroupUpdate {
            retention_ms: self.retention_ms.take(),
            max_bytes: self.max_bytes.take(),
            history_ms: self.history_ms.take().map(Option::unwrap_or_default),
            is_public: self.public.take(),
        }
    }

    fn take_group_query(&mut self, local_id: PeerId) -> Result<GroupQuery, OperationError> {
        Ok(GroupQuery {
            prefix: self.prefix.take().unwrap_or_default(),
            member: self.member.take().as_deref().map(parse_peer).transpose()?.map(|peer| peer.unwrap_or(local_id)),
            order: self.sort.take().unwrap_or_default(),
            after: self.take_after()?,
            limit: self.take_limit(),
        })
    }

    fn take_after<T: DeserializeOwned>(&mut self) -> Result<Option<T>, OperationError> {
        let after = self.after.take().map(|value| serde_json::from_str(value.get()));
        after.transpose().map_err(|error| refuse_invalid(format!("invalid field \"after\": {error}")))
    }

    fn take_limit(&mut self) -> u32 {
        self.limit.take().unwrap_or(DEFAULT_PAGE_MEMBERS)
    }

    fn take_peer(&mut self) -> Result<Option<PeerId>, OperationError> {
        self.peer.take().as_deref().map_or(Ok(None), parse_peer)
    }
}

fn take_field<T>(field: &mut Option<T>, name: &str) -> Result<T, OperationError> {
    field.take().ok_or_else(|| refuse_invalid(format!("the field {name:?} is missing")))
}

fn parse_session_id(text: &str, field_name: &str) -> Result<SessionId, OperationError> {
    let parse_id = || {
        let (incarnation, number) = text.split_once('-')?;
        Some(SessionId { incarnation: incarnation.parse().ok()?, number: number.parse().ok()? })
    };
    parse_id().ok_or_else(|| refuse_invalid(format!("{field_name:?} must be an ID that the node has issued")))
}

fn parse_session(fields: &SessionFields) -> Result<SessionTag, OperationError> {
    let id = parse_session_id(&fields.id, "session.id")?;
    Ok(SessionTag { id, counter: fields.counter, floor: fields.floor, is_retry: fields.retry })
}
