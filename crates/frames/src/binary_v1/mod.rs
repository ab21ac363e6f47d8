//! The node's side of `listcast.binary.v1`. The encoding is positional, so these types never change: they have the
//! layout of release 0.1.0, and convert to and from the current ones. Items are framed as in [`crate::binary`].

mod command;
mod server_item;

use crate::binary::{MESSAGE_TAGS, append_item, take_command_as};
use crate::{Command, MAX_FRAME_BYTES, MalformedCommand, MessageItem, ServerItem};
use bytes::Buf;

/// The value of `Sec-WebSocket-Protocol` that selects this codec.
pub const SUBPROTOCOL: &str = "listcast.binary.v1";

/// Removes the first command from `frame`, which always becomes shorter unless it is empty.
pub fn take_command(frame: &mut impl Buf) -> Result<(u64, Command), MalformedCommand<u64>> {
    take_command_as::<command::Command>(frame, MAX_FRAME_BYTES).map(|(id, command)| (id, command.into()))
}

/// Appends a server item to `frame`. An event that this version cannot express is omitted.
pub fn encode_server_item(item: &ServerItem<u64>, frame: &mut Vec<u8>) {
    if let Some(item) = server_item::convert_item(item) {
        append_item(&item, frame);
    }
}

/// Appends what [`encode_server_item`] does for a message event.
pub fn encode_message(message: &MessageItem, frame: &mut Vec<u8>) {
    let MessageItem { group, sequence, sender, payload, .. } = *message;
    append_item(&(MESSAGE_TAGS, group, sequence, sender, serde_bytes::Bytes::new(payload)), frame);
}
