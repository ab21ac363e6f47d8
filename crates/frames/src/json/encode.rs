//! Encodes server items as text frames.

use super::{EmptyBody, ErrorBody, JsonId, ResponseBody, payload::append_payload};
use crate::{MessageItem, Reply, ServerItem};
use listcast_group::{Event, EventId, GapReason, GroupName, Sequence, SessionId};
use listcast_wire::PeerId;
use serde::Serialize;
use serde_json::{Map, Value, json};

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum EventFrame<'a> {
    Message {
        group: &'a str,
        sequence: Sequence,
        sender: PeerId,
        #[serde(skip_serializing_if = "Option::is_none")]
        key: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        saved_at_ms: Option<u64>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        deleted: bool,
    },
    Gap {
        group: &'a GroupName,
        first_sequence: Sequence,
        last_sequence: Sequence,
        reason: GapReason,
    },
    Joined {
        group: &'a GroupName,
        first_sequence: Sequence,
        event_id: EventId,
    },
    Left {
        group: &'a GroupName,
        last_sequence: Sequence,
        event_id: EventId,
    },
    LongAbsence,
    Transient {
        group: &'a GroupName,
        sender: PeerId,
    },
}

#[derive(Serialize)]
struct AnswerFrame<Body> {
    r#type: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: JsonId,
    #[serde(flatten)]
    body: Body,
}

#[derive(Serialize)]
struct AckErrorBody {
    op: &'static str,
    group: GroupName,
    sequence: Sequence,
    #[serde(flatten)]
    error: ErrorBody,
}

/// Returns the text frame of `item`.
pub fn encode_server_item(item: ServerItem<JsonId>) -> String {
    match item {
        ServerItem::Event(event) => encode_event(&event),
        ServerItem::Error { id, error } => encode_answer("error", id, ErrorBody::from(error)),
        ServerItem::AckError { group, sequence, error } => {
            encode_answer("error", None, AckErrorBody { op: "ack", group, sequence, error: error.into() })
        }
        ServerItem::Release { group } => encode_answer("release", None, json!({ "group": group })),
        ServerItem::LeftConfirmed { group, event_id } => {
            encode_answer("left_confirmed", None, json!({ "group": group, "event_id": event_id }))
        }
        ServerItem::Result { id, reply } => match reply {
            Reply::Response(response) => encode_answer("result", id, ResponseBody::from(response)),
            Reply::Done => encode_answer("result", id, EmptyBody {}),
            Reply::Hello { session, cluster_id, clock_us } => {
                let body =
                    json!({ "session": format_session_id(session), "cluster_id": cluster_id, "clock_us": clock_us });
                encode_answer("result", id, body)
            }
            Reply::Subscribed { start_id } => {
                encode_answer("result", id, json!({ "start_id": format_session_id(start_id) }))
            }
            Reply::Document(text) => {
                encode_answer("result", id, serde_json::from_str::<Map<String, Value>>(&text).unwrap_or_default())
            }
        },
    }
}

/// Returns the text frame of `event`.
pub fn encode_event(event: &Event) -> String {
    encode_frame(&match *event {
        Event::Message { ref group, sequence, sender, ref key, ref payload, saved_at_ms, is_deleted } => {
            let mut text = Vec::new();
            write_message(
                &MessageItem {
                    group: group.as_str(),
                    sequence,
                    sender,
                    key: key.as_deref(),
                    payload,
                    saved_at_ms,
                    is_deleted,
                },
                &mut text,
            );
            return String::from_utf8(text).expect("JSON is UTF-8");
        }
        Event::Gap { ref group, first_sequence, last_sequence, reason } => {
            EventFrame::Gap { group, first_sequence, last_sequence, reason }
        }
        Event::Joined { ref group, first_sequence, event_id } => EventFrame::Joined { group, first_sequence, event_id },
        Event::Left { ref group, last_sequence, event_id } => EventFrame::Left { group, last_sequence, event_id },
        Event::Transient { ref group, sender, ref payload } => {
            let mut text = Vec::new();
            write_with_payload(&EventFrame::Transient { group, sender }, payload, &mut text);
            return String::from_utf8(text).expect("JSON is UTF-8");
        }
        Event::LongAbsence => EventFrame::LongAbsence,
    })
}

/// Appends the text frame of `message`.
pub fn write_message(message: &MessageItem, text: &mut Vec<u8>) {
    let MessageItem { group, sequence, sender, key, payload, saved_at_ms, is_deleted: deleted } = *message;
    write_with_payload(&EventFrame::Message { group, sequence, sender, key, saved_at_ms, deleted }, payload, text);
}

/// The payload bypasses the serializer, which would scan it for characters to escape.
fn write_with_payload(frame: &EventFrame, payload: &[u8], text: &mut Vec<u8>) {
    serde_json::to_writer(&mut *text, frame).expect("every frame is an object with string keys");
    text.pop();
    text.extend_from_slice(br#","payload":""#);
    append_payload(payload, text);
    text.extend_from_slice(br#""}"#);
}

/// A string, because JavaScript numbers cannot hold 64 bits.
fn format_session_id(SessionId { incarnation, number }: SessionId) -> String {
    format!("{incarnation}-{number}")
}

fn encode_answer(r#type: &'static str, id: JsonId, body: impl Serialize) -> String {
    encode_frame(&AnswerFrame { r#type, id, body })
}

fn encode_frame(frame: &impl Serialize) -> String {
    serde_json::to_string(frame).expect("every frame is an object with string keys")
}
