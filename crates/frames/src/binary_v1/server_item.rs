//! The frozen server items, and their conversion from the current ones.

#![allow(unreachable_patterns, reason = "the wildcard arms take the variants that were added later")]

use listcast_group::{self as current, ErrorCode, GapReason, Outcome};
use listcast_wire::PeerId;
use serde::Serialize;

#[derive(Serialize)]
pub(super) enum ServerItem<'a> {
    Event(Event<'a>),
    Result { id: u64, reply: Reply<'a> },
    Error { id: u64, code: u8, is_outcome_unknown: bool, message: &'a str },
}

#[derive(Serialize)]
pub(super) enum Event<'a> {
    Message { group: &'a str, sequence: u64, sender: PeerId, payload: &'a bytes::Bytes },
    Gap { group: &'a str, first_sequence: u64, last_sequence: u64, is_acknowledged: bool },
    Joined { group: &'a str, first_sequence: u64 },
    Left { group: &'a str, last_sequence: u64 },
}

#[derive(Serialize)]
pub(super) enum Reply<'a> {
    Response(Response<'a>),
    Done,
    Session { incarnation: u64, number: u64 },
    Document(&'a str),
}

#[derive(Serialize)]
pub(super) enum Response<'a> {
    Created(u64),
    Deleted(u64),
    Joined(u64),
    Left(u64),
    AdminSet,
    Sent(u64),
    Acked(u64),
    Group { member_count: u32, last_sequence: u64, retained_message_count: u64, is_open: bool, admins: &'a [PeerId] },
    Members { members: Vec<(PeerId, u64, u64)>, next_after: Option<PeerId> },
}

pub(super) fn convert_item(item: &crate::ServerItem<u64>) -> Option<ServerItem<'_>> {
    Some(match *item {
        crate::ServerItem::Event(ref event) => ServerItem::Event(convert_event(event)?),
        crate::ServerItem::Result { id, ref reply } => ServerItem::Result { id, reply: convert_reply(reply)? },
        crate::ServerItem::Error { id, ref error } => ServerItem::Error {
            id,
            code: convert_error_code(error.code),
            is_outcome_unknown: error.outcome == Outcome::Unknown,
            message: &error.message,
        },
        _ => return None,
    })
}

fn convert_event(event: &current::Event) -> Option<Event<'_>> {
    Some(match *event {
        current::Event::Message { ref group, sequence, sender, ref payload, .. } => {
            Event::Message { group: group.as_str(), sequence, sender, payload }
        }
        current::Event::Gap { ref group, first_sequence, last_sequence, reason, .. } => {
            let is_acknowledged = reason == GapReason::Acknowledged;
            Event::Gap { group: group.as_str(), first_sequence, last_sequence, is_acknowledged }
        }
        current::Event::Joined { ref group, first_sequence, .. } => {
            Event::Joined { group: group.as_str(), first_sequence }
        }
        current::Event::Left { ref group, last_sequence, .. } => Event::Left { group: group.as_str(), last_sequence },
        _ => return None,
    })
}

fn convert_reply(reply: &crate::Reply) -> Option<Reply<'_>> {
    Some(match reply {
        crate::Reply::Response(response) => Reply::Response(convert_response(response)?),
        crate::Reply::Done => Reply::Done,
        crate::Reply::Session { id, .. } => Reply::Session { incarnation: id.incarnation, number: id.number },
        crate::Reply::Document(text) => Reply::Document(text),
        _ => return None,
    })
}

/// Returns `None` for the response of an operation that this version cannot request.
fn convert_response(response: &current::Response) -> Option<Response<'_>> {
    Some(match *response {
        current::Response::Created { first_sequence, .. } => Response::Created(first_sequence),
        current::Response::Deleted { last_sequence, .. } => Response::Deleted(last_sequence),
        current::Response::Joined { first_sequence, .. } => Response::Joined(first_sequence),
        current::Response::Left { last_sequence, .. } => Response::Left(last_sequence),
        current::Response::AdminSet => Response::AdminSet,
        current::Response::Sent { sequence, .. } => Response::Sent(sequence),
        current::Response::Acked { sequence, .. } => Response::Acked(sequence),
        current::Response::Group(ref group) => Response::Group {
            member_count: group.member_count,
            last_sequence: group.last_sequence,
            retained_message_count: group.retained_message_count,
            is_open: group.is_open,
            admins: &group.admins,
        },
        current::Response::Members(ref page) => Response::Members {
            members: page.members.iter().map(|member| (member.peer_id, member.first_sequence, member.cursor)).collect(),
            next_after: page.next_after,
        },
        _ => return None,
    })
}

/// Returns the variant index of `code`. A code that was added later becomes `invalid_request`.
fn convert_error_code(code: ErrorCode) -> u8 {
    match code {
        ErrorCode::Unauthorized => 0,
        ErrorCode::GroupNotFound => 2,
        ErrorCode::GroupExists => 3,
        ErrorCode::NotMember => 4,
        ErrorCode::Forbidden => 5,
        ErrorCode::PayloadTooLarge => 6,
        ErrorCode::Overloaded => 7,
        ErrorCode::Unavailable => 8,
        ErrorCode::Superseded => 9,
        ErrorCode::StorageFull => 10,
        ErrorCode::SubscriberExists => 11,
        ErrorCode::TakenOver => 12,
        ErrorCode::SessionExpired => 13,
        _ => 1,
    }
}
