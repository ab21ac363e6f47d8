//! The binary subprotocol. A frame is a series of items; an item is a little-endian `u32` length and a postcard value.
//! The length lets a decoder skip an item that it cannot read.

use crate::{Command, MalformedCommand, MessageItem, ServerItem, refuse_invalid};
use bytes::Buf;
use listcast_group::OperationError;
use serde::Serialize;

/// The value of `Sec-WebSocket-Protocol` that selects this codec.
pub const SUBPROTOCOL: &str = "listcast.binary.v3";
/// The ID of a command that is not answered, and of an error whose command had no readable ID.
pub const NO_ID: u64 = 0;

/// Room for the largest member list and as many admins. A decoded cursor is ten times as large as the shortest encoding.
const MAX_COMMAND_BYTES: usize = 8 << 20;
const CURSORS_VARIANT_INDEX: u32 = 4;
/// The variant indexes of `ServerItem::Event` and `Event::Message`.
const MESSAGE_TAGS: (u8, u8) = (0, 0);
const LENGTH_BYTES: usize = size_of::<u32>();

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
