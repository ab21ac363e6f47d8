//! The JSON WebSocket, without a session or credit, as a program without a client library uses it.

use super::{Answer, Call, Item};
use crate::features::fixture::PIPELINE_DEPTH;
use anyhow::{Context, Result, bail};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures_util::{FutureExt, SinkExt, StreamExt};
use listcast_client::Credentials;
use listcast_group::Operation;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::{
    WebSocketStream, client_async,
    tungstenite::{Message, client::IntoClientRequest},
};

const BATCH_EVENT_COUNT: usize = 512;

pub struct JsonInterface {
    socket: WebSocketStream<TcpStream>,
    /// The messages that have been read and not yet taken.
    messages: Vec<Item>,
}

impl JsonInterface {
    pub async fn connect(credentials: &Credentials) -> Result<Self> {
        let mut request = format!("ws://{}/v1/stream", credentials.address).into_client_request()?;
        request.headers_mut().insert("authorization", format!("Bearer {}", credentials.token).parse()?);
        let stream = TcpStream::connect(&credentials.address).await?;
        stream.set_nodelay(true)?;
        Ok(Self { socket: client_async(request, stream).await?.0, messages: Vec::new() })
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

    pub async fn subscribe(&mut self, is_shared: bool) -> Result<()> {
        let command = json!({"op": "subscribe", "id": 0, "takeover": !is_shared, "shared": is_shared});
        self.socket.send(Message::text(command.to_string())).await?;
        self.read_answer().await.map(drop)
    }

    pub async fn unsubscribe(&mut self) -> Result<()> {
        self.socket.send(Message::text(r#"{"op":"unsubscribe","id":0}"#)).await?;
        self.read_answer().await?;
        self.messages.clear();
        Ok(())
    }

    pub async fn receive_messages(&mut self, messages: &mut Vec<Item>) -> Result<()> {
        while self.messages.is_empty() {
            self.read_frame().await?;
        }
        while self.messages.len() < BATCH_EVENT_COUNT && self.read_frame().now_or_never().transpose()?.is_some() {}
        messages.append(&mut self.messages);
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
        let message = self.socket.next().await.context("the node closed the connection")??;
        if message.is_pong() {
            return Ok(None);
        }
        let text = message.into_text()?;
        let frame: Item = serde_json::from_str(&text)?;
        let id = frame.id;
        self.messages.extend(frame.into_message().with_context(|| text.to_string())?);
        id.map(|id| Ok((id, serde_json::from_str(&text)?))).transpose()
    }
}

fn encode_call(id: usize, call: Call) -> Result<String> {
    // A `Value` per send would limit the pipeline.
    if let (group, Operation::Send { payload, idempotency_key }) = call {
        let (group, payload, key) = (json!(group), STANDARD.encode(payload), json!(idempotency_key));
        return Ok(format!(
            r#"{{"op":"send","id":{id},"group":{group},"payload":"{payload}","idempotency_key":{key}}}"#
        ));
    }
    let mut fields = convert_call(call)?;
    fields["id"] = json!(id);
    Ok(fields.to_string())
}

/// Returns the fields of the request, without an `id`.
pub(super) fn convert_call((group, operation): Call) -> Result<Value> {
    let mut fields = match &operation {
        Operation::Create { members, is_open } => json!({"op": "create", "members": members, "open": is_open}),
        Operation::Delete => json!({"op": "delete"}),
        Operation::Join { peer } => json!({"op": "join", "peer": peer}),
        Operation::Leave { peer } => json!({"op": "leave", "peer": peer}),
        Operation::Ack { sequence, .. } => json!({"op": "ack", "sequence": sequence}),
        Operation::ReplaceAdmins { admins, expected_admins } => {
            json!({"op": "replace_admins", "admins": admins, "expected_admins": expected_admins})
        }
        Operation::Describe => json!({"op": "show"}),
        Operation::ListMembers { after, limit } => json!({"op": "members", "after": after, "limit": limit}),
        Operation::ReadMessages { after, limit } => json!({"op": "messages", "after": after, "limit": limit}),
        Operation::ReadState { after, limit } => json!({"op": "state", "after": after, "limit": limit}),
        Operation::GetReceipts { sequence, after, limit, wait } => {
            json!({"op": "receipts", "sequence": sequence, "after": after, "limit": limit, "wait_ms": wait.as_millis()})
        }
        Operation::ListGroups(query) => json!({
            "op": "groups", "prefix": query.prefix, "member": query.member, "sort": query.order,
            "after": query.after, "limit": query.limit,
        }),
        _ if let Some(send) = operation.as_send() => json!({
            "op": "send", "payload": STANDARD.encode(send.payload), "idempotency_key": send.idempotency_key,
            "key": send.key, "expected_sequence": send.expected_sequence,
        }),
        other => bail!("{other:?} is not measured"),
    };
    fields["group"] = json!((!matches!(operation, Operation::ListGroups(_))).then_some(group));
    fields.as_object_mut().context("a request is an object")?.retain(|_, value| !value.is_null());
    Ok(fields)
}
