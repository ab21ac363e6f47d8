//! The binary subprotocol. A frame is a series of items; an item is a little-endian `u32` length and a postcard value.
//! The length lets a decoder skip an item that it cannot read.

use crate::{Command, MalformedCommand, MessageItem, ServerItem, refuse_invalid};
use bytes::Buf;
use listcast_group::{GroupName, OperationError, SessionTag};
use serde::Serialize;
use std::time::Duration;

/// The value of `Sec-WebSocket-Protocol` that selects this codec.
pub const SUBPROTOCOL: &str = "listcast.binary.v3";
/// The ID of a command that is not answered, and of an error whose command had no readable ID.
pub const NO_ID: u64 = 0;

/// Room for the largest member list and as many admins. A decoded cursor is ten times as large as the shortest encoding.
const MAX_COMMAND_BYTES: usize = 8 << 20;
const CURSORS_VARIANT_INDEX: u32 = 4;
/// The variant indexes of `ServerItem::Event` and `Event::Message`.
const MESSAGE_TAGS: (u8, u8) = (0, 0);
/// The variant indexes of `Command::Request`, `Operation::Send` and `ServerItem::Error`.
const REQUEST_TAG: u32 = 1;
const SEND_TAG: u32 = 5;
const ERROR_TAG: u32 = 2;
const LENGTH_BYTES: usize = size_of::<u32>();

/// What the admission of an encoded `Operation::Send` depends on.
#[derive(Debug, PartialEq)]
pub struct SendSummary {
    /// The command's ID.
    pub id: u64,
    /// The request's group.
    pub group: GroupName,
    /// The result of `Operation::get_heap_bytes`.
    pub heap_bytes: usize,
    /// The length of the item in its frame.
    pub item_bytes: usize,
}

/// Appends a command to `frame`.
pub fn encode_command(id: u64, command: &Command, frame: &mut Vec<u8>) {
    append_item(&(id, command), frame);
}

/// Appends a server item to `frame`.
pub fn encode_server_item(item: &ServerItem<u64>, frame: &mut Vec<u8>) {
    append_item(item, frame);
}

/// Appends what [`encode_server_item`] does for a message event.
pub fn encode_message(message: &MessageItem, frame: &mut Vec<u8>) {
    let MessageItem { group, sequence, sender, key, payload, saved_at_ms, is_deleted } = *message;
    append_item(
        &(MESSAGE_TAGS, group, sequence, sender, key, serde_bytes::Bytes::new(payload), saved_at_ms, is_deleted),
        frame,
    );
}

/// Appends what [`encode_server_item`] does for an error.
pub fn encode_error(id: u64, error: &OperationError, frame: &mut Vec<u8>) {
    append_item(&(ERROR_TAG, id, error), frame);
}

/// Returns the summary of the first command of `frame`, if that is the first attempt of a plain send. It copies no payload.
pub fn peek_new_send(mut frame: &[u8]) -> Option<SendSummary> {
    let decode_item = |item: &[u8]| {
        let ((id, REQUEST_TAG), rest) = postcard::take_from_bytes(item).ok()? else { return None };
        let ((group, SEND_TAG), rest) = postcard::take_from_bytes(rest).ok()? else { return None };
        let (payload, idempotency_key, session, _): (&[u8], Option<&str>, Option<SessionTag>, Duration) =
            postcard::from_bytes(rest).ok()?;
        let heap_bytes = payload.len() + idempotency_key.map_or(0, str::len);
        let item_bytes = LENGTH_BYTES + item.len();
        session.is_none_or(|tag| !tag.is_retry).then_some(SendSummary { id, group, heap_bytes, item_bytes })
    };
    take_item(&mut frame, decode_item).ok()?
}

/// Removes the first command from `frame`, which always becomes shorter unless it is empty.
pub fn take_command(frame: &mut impl Buf) -> Result<(u64, Command), MalformedCommand<u64>> {
    let decode_item = |item: &[u8]| {
        let result = match item.len() {
            length if length > MAX_COMMAND_BYTES => {
                Err(format!("a binary command has at most {MAX_COMMAND_BYTES} bytes, got {length}"))
            }
            _ => postcard::from_bytes(item).map_err(|error| format!("malformed binary command: {error}")),
        };
        result.map_err(|message| MalformedCommand {
            id: postcard::from_bytes(item).unwrap_or(NO_ID),
            is_cursor_page: matches!(postcard::from_bytes::<(u64, u32)>(item), Ok((_, CURSORS_VARIANT_INDEX))),
            error: refuse_invalid(message),
        })
    };
    take_item(frame, decode_item)?
}

/// Removes the first server item from `frame`, which always becomes shorter unless it is empty.
pub fn take_server_item(frame: &mut impl Buf) -> Result<ServerItem<u64>, OperationError> {
    take_item(frame, |item| postcard::from_bytes(item))?
        .map_err(|error| refuse_invalid(format!("malformed binary item: {error}")))
}

fn append_item(value: &impl Serialize, frame: &mut Vec<u8>) {
    let start = frame.len();
    frame.extend_from_slice(&[0; LENGTH_BYTES]);
    listcast_wire::encode_into(value, frame);
    let length = u32::try_from(frame.len() - start - LENGTH_BYTES).unwrap_or(u32::MAX);
    frame[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// `frame` is contiguous.
fn take_item<T>(frame: &mut impl Buf, decode: impl FnOnce(&[u8]) -> T) -> Result<T, OperationError> {
    let length = frame.try_get_u32_le().map_or(usize::MAX, |length| length as usize);
    let value = frame.chunk().get(..length).map(decode);
    frame.advance(length.min(frame.remaining()));
    value.ok_or_else(|| refuse_invalid("a binary item extends past the end of its frame"))
}
