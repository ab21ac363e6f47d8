//! The checked fields of results and events, in one form for all interfaces.

use anyhow::{Result, bail};
use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use listcast_group::{Event, GroupName, MessageInfo, Response, Sequence};
use listcast_wire::PeerId;
use serde::{Deserialize, Deserializer, de::Error};
use serde_json::{Value, json};

/// A result.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Answer {
    #[serde(alias = "first_sequence", alias = "last_sequence")]
    pub sequence: Sequence,
    #[serde(alias = "owed_count")]
    pub member_count: usize,
    pub retained_message_count: usize,
    #[serde(alias = "admins", alias = "pending")]
    pub peers: Vec<PeerId>,
    #[serde(alias = "members", alias = "backlog_holders", alias = "messages", alias = "entries", alias = "groups")]
    pub items: Vec<Item>,
    /// Null on the last page.
    pub next_after: Value,
}

/// An event, or an element of a page: a member, a message or a group.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Item {
    pub r#type: FrameType,
    pub id: Option<usize>,
    #[serde(alias = "name")]
    pub group: Option<GroupName>,
    pub sequence: Sequence,
    #[serde(alias = "sender")]
    pub peer_id: Option<PeerId>,
    pub key: Option<String>,
    #[serde(deserialize_with = "deserialize_payload")]
    pub payload: Bytes,
}

#[derive(Debug, Default, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum FrameType {
    #[default]
    Message,
    #[serde(alias = "gap", alias = "long_absence")]
    Error,
    #[serde(other)]
    Other,
}

fn deserialize_payload<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    STANDARD.decode(<&str>::deserialize(deserializer)?).map(Bytes::from).map_err(D::Error::custom)
}

impl Item {
    /// Returns the item if it is a message. Fails on an error frame and on a gap.
    pub fn into_message(self) -> Result<Option<Self>> {
        match self.r#type {
            FrameType::Message => Ok(Some(self)),
            FrameType::Error => bail!("unexpected error or gap in {:?}", self.group),
            FrameType::Other => Ok(None),
        }
    }
}

impl From<MessageInfo> for Item {
    fn from(MessageInfo { sequence, sender, key, payload, .. }: MessageInfo) -> Self {
        Self { sequence, peer_id: Some(sender), key, payload, ..Self::default() }
    }
}

impl From<Event> for Item {
    fn from(event: Event) -> Self {
        match event {
            Event::Message { group, sequence, sender, key, payload, .. } => {
                Self { group: Some(group), sequence, peer_id: Some(sender), key, payload, ..Self::default() }
            }
            Event::Joined { .. } | Event::Left { .. } => Self { r#type: FrameType::Other, ..Self::default() },
            _ => Self { r#type: FrameType::Error, group: event.group().cloned(), ..Self::default() },
        }
    }
}

impl From<PeerId> for Item {
    fn from(peer_id: PeerId) -> Self {
        Self { peer_id: Some(peer_id), ..Self::default() }
    }
}

fn create_page(items: impl IntoIterator<Item: Into<Item>>, next_after: Value) -> Answer {
    Answer { items: items.into_iter().map(Into::into).collect(), next_after, ..Answer::default() }
}

impl From<Response> for Answer {
    fn from(response: Response) -> Self {
        match response {
            Response::Created { first_sequence: sequence }
            | Response::Joined { first_sequence: sequence }
            | Response::Deleted { last_sequence: sequence }
            | Response::Left { last_sequence: sequence }
            | Response::Sent { sequence }
            | Response::Acked { sequence } => Self { sequence, ..Self::default() },
            Response::Group(group) => Self {
                sequence: group.last_sequence,
                member_count: group.member_count as usize,
                retained_message_count: group.retained_message_count as usize,
                peers: group.admins,
                ..create_page(group.backlog_holders.iter().map(|holder| holder.peer_id), Value::Null)
            },
            Response::Members(page) => {
                create_page(page.members.iter().map(|member| member.peer_id), json!(page.next_after))
            }
            Response::Messages(page) => create_page(page.messages, json!(page.next_after)),
            Response::State(page) => create_page(page.entries, json!(page.next_after)),
            Response::Groups(page) => {
                let items = page.groups.into_iter().map(|group| Item { group: Some(group.name), ..Item::default() });
                create_page(items, json!(page.next_after))
            }
            Response::Receipts(receipts) => Self {
                member_count: receipts.owed_count as usize,
                peers: receipts.pending,
                next_after: json!(receipts.next_after),
                ..Self::default()
            },
            _ => Self::default(),
        }
    }
}
