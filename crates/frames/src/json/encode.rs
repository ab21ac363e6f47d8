//! Encodes server items as text frames.

use super::{EmptyBody, ErrorBody, JsonId, ResponseBody};
use crate::{Reply, ServerItem};
use base64::{Engine, engine::general_purpose::STANDARD};
use listcast_group::{Event, GapReason, GroupName, Sequence};
use listcast_wire::PeerId;
use serde::Serialize;
use serde_json::{Map, Value, json};

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum EventFrame<'a> {
    Message { group: &'a GroupName, sequence: Sequence, sender: PeerId, payload: String },
    Gap { group: &'a GroupName, first_sequence: Sequence, last_sequence: Sequence, reason: GapReason },
    Joined { group: &'a GroupName, first_sequence: Sequence },
    Left { group: &'a GroupName, last_sequence: Sequence },
}

#[derive(Serialize)]
struct AnswerFrame<Body> {
    r#type: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: JsonId,
    #[serde(flatten)]
    body: Body,
}

/// Returns the text frame of `item`.
pub fn encode_server_item(item: ServerItem<JsonId>) -> String {
    match item {
        ServerItem::Event(event) => encode_event(&event),
        ServerItem::Error { id, error } => encode_answer("error", id, ErrorBody::from(error)),
        ServerItem::Result { id, reply } => match reply {
            Reply::Response(response) => encode_answer("result", id, ResponseBody::from(response)),
            Reply::Done => encode_answer("result", id, EmptyBody {}),
            // A string, because JavaScript numbers cannot hold 64 bits.
            Reply::Session(session) => {
                encode_answer("result", id, json!({ "session": format!("{}-{}", session.incarnation, session.number) }))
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
        Event::Message { ref group, sequence, sender, ref payload } => {
            EventFrame::Message { group, sequence, sender, payload: STANDARD.encode(payload) }
        }
        Event::Gap { ref group, first_sequence, last_sequence, reason } => {
            EventFrame::Gap { group, first_sequence, last_sequence, reason }
        }
        Event::Joined { ref group, first_sequence } => EventFrame::Joined { group, first_sequence },
        Event::Left { ref group, last_sequence } => EventFrame::Left { group, last_sequence },
    })
}

fn encode_answer(r#type: &'static str, id: JsonId, body: impl Serialize) -> String {
    encode_frame(&AnswerFrame { r#type, id, body })
}

fn encode_frame(frame: &impl Serialize) -> String {
    serde_json::to_string(frame).expect("every frame is an object with string keys")
}
