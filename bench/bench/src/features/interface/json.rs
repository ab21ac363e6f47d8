//! The JSON WebSocket, without a session or credit, as a program without a client library uses it.

use super::{Answer, Call};
use crate::features::fixture::PIPELINE_DEPTH;
use anyhow::{Context, Result, bail};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures_util::{FutureExt, SinkExt, StreamExt};
use listcast_group::{Event, GroupName, Operation, Sequence};
use listcast_local_cluster::NodeInfo;
use listcast_wire::PeerId;
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpStream;
use tokio_tungstenite::{
    WebSocketStream, client_async,
    tungstenite::{Message, client::IntoClientRequest},
};

const BATCH_EVENT_COUNT: usize = 512;

pub struct JsonInterface {
    socket: WebSocketStream<TcpStream>,
    /// The messages that have been read and not yet taken.
    events: Vec<Event>,
}

/// The fields of an event, and the `id` of a result.
#[derive(Deserialize)]
pub(super) struct Frame<'a> {
    r#type: &'a str,
    id: Option<usize>,
    group: Option<GroupName>,
    sequence: Option<Sequence>,
    sender: Option<PeerId>,
    payload: Option<&'a str>,
}

impl<'a> Frame<'a> {
    /// Fails on an error frame and on a gap.
    pub fn parse(text: &'a str) -> Result<Self> {
        let frame: Self = serde_json::from_str(text)?;
        if matches!(frame.r#type, "error" | "gap") {
            bail!("unexpected frame {text}");
        }
        Ok(frame)
    }

    /// Returns the event of a `message` frame.
    pub fn into_message(self) -> Result<Option<Event>> {
        let (Some(group), Some(sequence), Some(sender), Some(payload)) =
            (self.group, self.sequence, self.sender, self.payload)
        else {
            return Ok(None);
        };
        Ok(Some(Event::Message { group, sequence, sender, key: None, payload: STANDARD.decode(payload)?.into() }))
    }
}

impl JsonInterface {
    pub async fn connect(node: &NodeInfo) -> Result<Self> {
        let mut request = format!("ws://{}/v1/stream", node.api_address).into_client_request()?;
        request.headers_mut().insert("authorization", format!("Bearer {}", node.api_token).parse()?);
        let stream = TcpStream::connect(node.api_address).await?;
        stream.set_nodelay(true)?;
        Ok(Self { socket: client_async(request, stream).await?.0, events: Vec::new() })
    }

    pub async fn run_calls(&mut self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        let mut answers: Vec<Option<Answer>> = calls.iter().map(|_| None).collect();
        let (mut unsent, mut in_flight_count) = (calls.into_iter().enumerate(), 0);
        for _ in 0..answers.len() {
            if in_flight_count <= PIPELINE_DEPTH * 3 / 4 && unsent.len() > 0 {
                for (id, call) in unsent.by_ref().take(PIPELINE_DEPTH - in_flight_count) {
                    self.socket.feed(Message::text(encode_call(id, call)?)).await?;
                    in_flight_count += 1;
                }
                self.socket.flush().await?;
            }
            let (id, answer) = self.read_answer().await?;
            *answers.get_mut(id).context("a result has an unknown id")? = Some(answer);
            in_flight_count -= 1;
        }
        answers.into_iter().collect::<Option<_>>().context("a request was answered twice")
    }

    pub async fn subscribe(&mut self) -> Result<()> {
        self.socket.send(Message::text(r#"{"op":"subscribe","id":0,"takeover":true}"#)).await?;
        self.read_answer().await.map(drop)
    }

    pub async fn unsubscribe(&mut self) -> Result<()> {
        self.socket.send(Message::text(r#"{"op":"unsubscribe","id":0}"#)).await?;
        self.read_answer().await?;
        self.events.clear();
        Ok(())
    }

    pub async fn receive_events(&mut self, events: &mut Vec<Event>) -> Result<()> {
        while self.events.is_empty() {
            self.read_frame().await?;
        }
        while self.events.len() < BATCH_EVENT_COUNT && self.read_frame().now_or_never().transpose()?.is_some() {}
        events.append(&mut self.events);
        Ok(())
    }

    async fn read_answer(&mut self) -> Result<(usize, Answer)> {
        loop {
            if let Some(answer) = self.read_frame().await? {
                return Ok(answer);
            }
        }
    }

    /// Returns a result with its ID, or buffers an event.
    async fn read_frame(&mut self) -> Result<Option<(usize, Answer)>> {
        let text = self.socket.next().await.context("the node closed the connection")??.into_text()?;
        let frame = Frame::parse(&text)?;
        if let Some(id) = frame.id {
            return Ok(Some((id, serde_json::from_str(&text)?)));
        }
        self.events.extend(frame.into_message()?);
        Ok(None)
    }
}

fn encode_call(id: usize, (group, operation): Call) -> Result<String> {
    let mut fields = match operation {
        Operation::Send { payload, idempotency_key } => {
            let (group, payload, key) = (json!(group), STANDARD.encode(payload), json!(idempotency_key));
            return Ok(format!(
                r#"{{"op":"send","id":{id},"group":{group},"payload":"{payload}","idempotency_key":{key}}}"#
            ));
        }
        Operation::Create { members, is_open } => json!({"op": "create", "members": members, "open": is_open}),
        Operation::Delete => json!({"op": "delete"}),
        Operation::Join { peer } => json!({"op": "join", "peer": peer}),
        Operation::Leave { peer } => json!({"op": "leave", "peer": peer}),
        Operation::Ack { sequence, .. } => json!({"op": "ack", "sequence": sequence}),
        Operation::Describe => json!({"op": "show"}),
        Operation::ListMembers { after, limit } => json!({"op": "members", "after": after, "limit": limit}),
        other => bail!("{other:?} is not measured"),
    };
    (fields["id"], fields["group"]) = (json!(id), json!(group));
    Ok(fields.to_string())
}
