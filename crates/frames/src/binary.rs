//! The binary subprotocol. A frame is a series of items; an item is a little-endian `u32` length and a postcard value.
//! The length lets a decoder skip an item that it cannot read.

use crate::{Command, MalformedCommand, ServerItem, refuse_invalid};
use bytes::{Buf, Bytes};
use listcast_group::OperationError;
use serde::{Serialize, de::DeserializeOwned};

/// The value of `Sec-WebSocket-Protocol` that selects this codec.
pub const SUBPROTOCOL: &str = "listcast.binary.v2";
/// The ID of a command that is not answered, and of an error whose command had no readable ID.
pub const NO_ID: u64 = 0;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Appends a command to `frame`.
pub fn encode_command(id: u64, command: &Command, frame: &mut Vec<u8>) {
    append_item(&(id, command), frame);
}

/// Appends a server item to `frame`.
pub fn encode_server_item(item: &ServerItem<u64>, frame: &mut Vec<u8>) {
    append_item(item, frame);
}

/// Removes the first command from `frame`, which always becomes shorter unless it is empty.
pub fn take_command(frame: &mut Bytes) -> Result<(u64, Command), MalformedCommand<u64>> {
    take_command_as(frame)
}

pub(crate) fn take_command_as<T: DeserializeOwned>(frame: &mut Bytes) -> Result<(u64, T), MalformedCommand<u64>> {
    let item = take_item(frame).map_err(|error| MalformedCommand { id: NO_ID, error })?;
    postcard::from_bytes(&item).map_err(|error| MalformedCommand {
        id: postcard::from_bytes(&item).unwrap_or(NO_ID),
        error: refuse_invalid(format!("malformed binary command: {error}")),
    })
}

/// Removes the first server item from `frame`, which always becomes shorter unless it is empty.
pub fn take_server_item(frame: &mut Bytes) -> Result<ServerItem<u64>, OperationError> {
    postcard::from_bytes(&take_item(frame)?).map_err(|error| refuse_invalid(format!("malformed binary item: {error}")))
}

pub(crate) fn append_item(value: &impl Serialize, frame: &mut Vec<u8>) {
    let start = frame.len();
    frame.extend_from_slice(&[0; LENGTH_BYTES]);
    listcast_wire::encode_into(value, frame);
    let length = u32::try_from(frame.len() - start - LENGTH_BYTES).unwrap_or(u32::MAX);
    frame[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

fn take_item(frame: &mut Bytes) -> Result<Bytes, OperationError> {
    match frame.try_get_u32_le() {
        Ok(length) if length as usize <= frame.len() => Ok(frame.split_to(length as usize)),
        _ => {
            frame.clear();
            Err(refuse_invalid("a binary item extends past the end of its frame"))
        }
    }
}
