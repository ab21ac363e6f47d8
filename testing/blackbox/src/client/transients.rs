//! Pipelines of sends with `durable: false`, each on a connection of its own.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::api::{create_payload, read_frame, write_frame};
use super::{Client, OPERATION_TIMEOUT};
use crate::history::{Entry, Name};

const PAYLOAD_LENGTH: usize = 64;

impl Client {
    pub(super) async fn send_transients(&self, group: &Name, count: usize) -> Option<()> {
        let mut socket = self.api.connect_stream().await.ok()?;
        let connection = self.allocate_number();
        for _ in 0..count {
            let message = self.allocate_number();
            self.record(Entry::TransientCall { message, connection, group: group.clone() });
            self.history.flush();
            let (payload, timeout) =
                (BASE64_STANDARD.encode(create_payload(message, PAYLOAD_LENGTH)), OPERATION_TIMEOUT.as_millis());
            let frame = json!({"op": "send", "id": message, "group": group, "payload": payload, "durable": false, "timeout_ms": timeout});
            write_frame(&mut socket, &frame).await.ok()?;
        }
        for _ in 0..count {
            let answer = read_frame(&mut socket).await?;
            if answer["outcome"] != "unknown" {
                self.record(Entry::TransientReturn {
                    message: answer["id"].as_u64()?,
                    is_refused: answer["type"] == "error",
                });
            }
        }
        Some(())
    }

    /// Returns `None` if the event is malformed, or no sender has created its payload.
    pub(super) fn decode_transient(&self, frame: &Value) -> Option<Entry> {
        let payload = BASE64_STANDARD.decode(frame["payload"].as_str()?).ok()?;
        let message = u64::from_le_bytes(*payload.first_chunk()?);
        let (group, sender) = (frame["group"].as_str()?.into(), self.register_peer(frame["sender"].as_str()?));
        (payload == create_payload(message, PAYLOAD_LENGTH) && frame["sequence"].is_null())
            .then_some(Entry::Transient { group, sender, message })
    }
}
