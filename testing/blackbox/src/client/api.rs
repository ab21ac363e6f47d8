//! Connections to a node, and the translation between history operations and the API's JSON.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{SinkExt, StreamExt};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::{Message, client::IntoClientRequest};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use super::{Client, OPERATION_TIMEOUT};
use crate::check::Promise;
use crate::history::{Entry, Event, GroupKind, Name, Operation, Outcome, get_message_key};

pub const MAXIMUM_PAYLOAD_LENGTH: usize = 4096;
/// Longer than the limit of the timeout check, so that a hanging HTTP call is a violation.
const HTTP_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const HISTORY_MILLISECONDS: u64 = 86_400_000;
/// The documented codes that a valid request can receive.
const EXPECTED_CODES: [&str; 12] = [
    "group_not_found",
    "group_exists",
    "not_member",
    "forbidden",
    "overloaded",
    "unavailable",
    "storage_full",
    "superseded",
    "session_expired",
    "sequence_conflict",
    "taken_over",
    "idempotency_conflict",
];

pub type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

/// The API of the node that runs in `data_directory`. Its address and token may change at each restart.
#[derive(Clone)]
pub struct Api {
    data_directory: PathBuf,
    token_file_name: &'static str,
    http: reqwest::Client,
}

impl Api {
    pub fn new(data_directory: PathBuf) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().timeout(HTTP_TIMEOUT).build()?;
        Ok(Self { data_directory, token_file_name: "api.token", http })
    }

    /// Returns the same API with the operator's token.
    pub fn to_operator(&self) -> Self {
        Self { token_file_name: "operator.token", ..self.clone() }
    }

    pub async fn get_json(&self, path: &str) -> Result<Value> {
        let response = self.build_request(Method::GET, path)?.timeout(STATUS_TIMEOUT).send().await?;
        let (status, body) = (response.status(), response.json().await?);
        if status.is_success() { Ok(body) } else { bail!("GET {path} returned {status}: {body}") }
    }

    pub async fn connect_stream(&self) -> Result<Socket> {
        let (address, token) = self.read_address_and_token()?;
        let mut request = format!("ws://{address}/v1/stream").into_client_request()?;
        request.headers_mut().insert("authorization", format!("Bearer {token}").parse()?);
        Ok(tokio_tungstenite::connect_async_with_config(request, None, true).await?.0)
    }

    pub(super) fn build_request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        let (address, token) = self.read_address_and_token()?;
        Ok(self.http.request(method, format!("http://{address}{path}")).bearer_auth(token))
    }

    fn read_address_and_token(&self) -> Result<(String, String)> {
        let addresses: Value = serde_json::from_slice(&std::fs::read(self.data_directory.join("addresses.json"))?)?;
        let token = std::fs::read_to_string(self.data_directory.join(self.token_file_name))?;
        Ok((addresses["api"].as_str().context("addresses.json has no \"api\"")?.into(), token.trim().into()))
    }
}

pub async fn write_frame(socket: &mut Socket, frame: &Value) -> Result<()> {
    Ok(socket.send(Message::text(frame.to_string())).await?)
}

/// Returns the next text frame, as `Null` if it is not JSON, or `None` once the connection has ended.
pub async fn read_frame(socket: &mut (impl StreamExt<Item = Result<Message, impl Sized>> + Unpin)) -> Option<Value> {
    loop {
        if let Message::Text(text) = socket.next().await?.ok()? {
            return Some(serde_json::from_str(&text).unwrap_or_default());
        }
    }
}

/// Returns the number of `message` followed by incompressible bytes: `length` bytes in all, and at least 8.
pub fn create_payload(message: u64, length: usize) -> Vec<u8> {
    let filler = (0u64..).map(|index| xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), message));
    std::iter::once(message).chain(filler).flat_map(u64::to_le_bytes).take(length.max(8)).collect()
}

pub fn compute_digest(payload: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(payload) as u32
}

pub fn format_group_path(group: &str, suffix: &str) -> String {
    let (group, timeout) = (utf8_percent_encode(group, NON_ALPHANUMERIC), OPERATION_TIMEOUT.as_millis());
    format!("/v1/groups/{group}{suffix}?timeout_ms={timeout}")
}

fn format_message_key(group: &str, message: u64) -> Option<String> {
    (GroupKind::from_name(group) == GroupKind::Compact).then(|| get_message_key(message).to_string())
}

/// Returns the fields of a send that are query parameters over HTTP.
fn list_send_options(group: &str, operation: &Operation) -> Vec<(&'static str, Value)> {
    let &Operation::Send { message, expected_sequence, .. } = operation else { return Vec::new() };
    let fields = [("key", json!(format_message_key(group, message))), ("expected_sequence", json!(expected_sequence))];
    fields.into_iter().filter(|(_, value)| !value.is_null()).collect()
}

impl Client {
    pub(super) fn encode_frame(&self, id: u64, group: &str, operation: &Operation) -> Value {
        let mut frame = match operation {
            Operation::Create { members, open } => {
                let mut frame = self.encode_creation(group, members, *open);
                frame["op"] = "create".into();
                frame
            }
            Operation::Delete => json!({"op": "delete"}),
            Operation::Purge => json!({"op": "purge"}),
            Operation::Join { peer } => json!({"op": "join", "peer": self.get_peer_id(peer)}),
            Operation::Leave { peer } => json!({"op": "leave", "peer": self.get_peer_id(peer)}),
            Operation::Send { message, length, .. } => {
                json!({"op": "send", "payload": BASE64_STANDARD.encode(create_payload(*message, *length))})
            }
            Operation::DeleteMessage { sequence } => json!({"op": "delete_message", "sequence": sequence}),
            Operation::Ack { sequence, has_id: false } => {
                return json!({"op": "ack", "group": group, "sequence": sequence});
            }
            Operation::Ack { sequence, .. } => json!({"op": "ack", "sequence": sequence}),
            Operation::Show => json!({"op": "show"}),
        };
        if let Some(key) = self.get_idempotency_key(operation) {
            frame["idempotency_key"] = key.into();
        }
        for (field, value) in list_send_options(group, operation) {
            frame[field] = value;
        }
        frame["id"] = id.into();
        frame["group"] = group.into();
        frame["timeout_ms"] = json!(OPERATION_TIMEOUT.as_millis());
        frame
    }

    /// Converts a result or an error of either protocol.
    pub(super) fn decode_outcome(&self, operation: &Operation, answer: &Value) -> Outcome {
        let field = match operation {
            Operation::Create { .. } | Operation::Join { .. } => "first_sequence",
            Operation::Delete | Operation::Purge | Operation::Leave { .. } | Operation::Show => "last_sequence",
            Operation::Send { .. } | Operation::DeleteMessage { .. } | Operation::Ack { .. } => "sequence",
        };
        // The group may no longer retain the message.
        let may_be_invalid = matches!(operation, Operation::DeleteMessage { .. });
        let is_expected = |code: &&str| EXPECTED_CODES.contains(code) || (may_be_invalid && *code == "invalid_request");
        let code = answer["code"].as_str().filter(is_expected);
        match (answer[field].as_u64(), code, answer["outcome"].as_str()) {
            (Some(sequence), None, None) => Outcome::Acknowledged(sequence),
            (_, Some(code), Some("refused")) => Outcome::Refused(code.into()),
            (_, Some(code), Some("unknown")) => Outcome::Unknown(code.into()),
            _ => {
                self.history.report_anomaly(&self.peer, Promise::Protocol, format!("{operation:?} returned {answer}"));
                Outcome::Abandoned
            }
        }
    }

    /// Performs and records one operation over HTTP. Returns `None` if the node has no address.
    pub(super) async fn call_http(&self, group: &Name, operation: &Operation) -> Option<Outcome> {
        let request = self.encode_http_request(group, operation).ok()?;
        let id = self.allocate_number();
        self.record(Entry::Call { id, connection: None, group: group.clone(), operation: operation.clone() });
        self.history.flush();
        let outcome = match async { request.send().await?.json::<Value>().await }.await {
            // A node that lost its disk has a new token.
            Ok(answer) if answer["code"] == "unauthorized" => Outcome::Refused("unauthorized".into()),
            Ok(answer) => self.decode_outcome(operation, &answer),
            Err(error) if error.is_connect() => Outcome::Refused("not_connected".into()),
            Err(error) if error.is_timeout() => Outcome::Abandoned,
            Err(_) => Outcome::Unknown("disconnected".into()),
        };
        self.record(Entry::Return { id, outcome: outcome.clone() });
        Some(outcome)
    }

    fn encode_http_request(&self, group: &str, operation: &Operation) -> Result<RequestBuilder> {
        let options = list_send_options(group, operation).into_iter();
        let query: String = options.map(|(field, value)| format!("&{field}={value}").replace('"', "")).collect();
        let build_request =
            |method, suffix: &str| self.api.build_request(method, &(format_group_path(group, suffix) + &query));
        let request = match operation {
            Operation::Create { members, open } => {
                build_request(Method::PUT, "")?.json(&self.encode_creation(group, members, *open))
            }
            Operation::Delete => build_request(Method::DELETE, "")?,
            Operation::Purge => build_request(Method::POST, "/purge")?,
            Operation::Join { peer } => build_request(Method::PUT, &format!("/members/{}", self.get_peer_id(peer)))?,
            Operation::Leave { peer } => {
                build_request(Method::DELETE, &format!("/members/{}", self.get_peer_id(peer)))?
            }
            Operation::Send { message, length, .. } => {
                build_request(Method::POST, "/messages")?.body(create_payload(*message, *length))
            }
            Operation::DeleteMessage { sequence } => build_request(Method::DELETE, &format!("/messages/{sequence}"))?,
            Operation::Show => build_request(Method::GET, "")?,
            Operation::Ack { .. } => bail!("ack has no HTTP route"),
        };
        Ok(match self.get_idempotency_key(operation) {
            Some(key) => request.header("idempotency-key", key),
            None => request,
        })
    }

    fn get_idempotency_key(&self, operation: &Operation) -> Option<String> {
        let Operation::Send { message, has_key: true, .. } = operation else { return None };
        Some(format!("{}-{message}", self.peer))
    }

    fn encode_creation(&self, group: &str, members: &[Name], open: bool) -> Value {
        let members: Vec<_> = members.iter().map(|peer| self.get_peer_id(peer)).collect();
        let mut fields = json!({"members": members, "open": open});
        match GroupKind::from_name(group) {
            GroupKind::Plain => {}
            GroupKind::History => fields["history_ms"] = HISTORY_MILLISECONDS.into(),
            GroupKind::Compact => fields["compact"] = true.into(),
        }
        fields
    }

    /// Decodes a message of a subscription or of a page. Returns `None` if it is malformed or has the wrong key.
    pub(super) fn decode_message(&self, group: &str, fields: &Value) -> Option<Event> {
        let payload = BASE64_STANDARD.decode(fields["payload"].as_str()?).ok()?;
        let (sequence, sender) = (fields["sequence"].as_u64()?, self.register_peer(fields["sender"].as_str()?));
        if fields["deleted"] == true {
            return payload.is_empty().then_some(Event::DeletedMessage { sequence, sender });
        }
        let message = u64::from_le_bytes(*payload.first_chunk()?);
        (fields["key"].as_str() == format_message_key(group, message).as_deref()).then_some(Event::Message {
            sequence,
            sender,
            message,
            digest: compute_digest(&payload),
        })
    }
}
