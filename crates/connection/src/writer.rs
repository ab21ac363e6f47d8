//! A connection's output buffer. Items are encoded directly into their WebSocket frames.

use crate::usage::measure_buffer;
use crate::{CommandResult, Protocol};
use listcast_frames::{MessageItem, ServerItem, binary, json};
use listcast_group::OperationError;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

/// The header of a frame with 126 to 65,535 bytes of payload. Any other payload is moved when its frame ends.
const RESERVED_HEADER_BYTES: usize = 4;
const MAX_HEADER_BYTES: usize = 10;
/// A binary frame ends once it has this size.
const TARGET_FRAME_BYTES: usize = 56 << 10;
const MAX_CLOSE_REASON_BYTES: usize = 123;
const MAX_IDLE_CAPACITY: usize = 512 << 10;

/// A command's ID in the protocol of its connection. The default stands for no ID.
#[derive(Clone, Default)]
pub(crate) struct CommandId {
    binary: u64,
    json: json::JsonId,
}

impl From<u64> for CommandId {
    fn from(binary: u64) -> Self {
        Self { binary, json: None }
    }
}

impl From<json::JsonId> for CommandId {
    fn from(json: json::JsonId) -> Self {
        Self { binary: binary::NO_ID, json }
    }
}

pub(crate) struct Writer {
    protocol: Protocol,
    buffer: Vec<u8>,
    /// The length of the prefix that the stream has accepted.
    written_bytes: usize,
    /// The start of the last frame, while it takes more items.
    open_frame_offset: Option<usize>,
    /// Whether further output is dropped, because it would follow a close frame or the stream has failed.
    is_closed: bool,
}

impl Writer {
    pub fn new(protocol: Protocol) -> Self {
        Self { protocol, buffer: Vec::new(), written_bytes: 0, open_frame_offset: None, is_closed: false }
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.buffer.len() - self.written_bytes
    }

    pub fn get_held_bytes(&self) -> usize {
        measure_buffer(&self.buffer)
    }

    pub fn release_capacity(&mut self) {
        self.buffer.shrink_to_fit();
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn push_message(&mut self, message: &MessageItem) {
        self.push_encoded(|protocol, buffer| match protocol {
            Protocol::Json => json::write_message(message, buffer),
            Protocol::Binary => binary::encode_message(message, buffer),
        });
    }

    pub fn push_answer(&mut self, id: CommandId, result: CommandResult) {
        self.push_item(match result {
            Ok(reply) => ServerItem::Result { id, reply },
            Err(error) => ServerItem::Error { id, error },
        });
    }

    /// Does what [`Self::push_answer`] does for the binary protocol, without taking `error`.
    pub fn push_binary_error(&mut self, id: u64, error: &OperationError) {
        debug_assert_eq!(self.protocol, Protocol::Binary);
        self.push_encoded(|_, buffer| binary::encode_error(id, error, buffer));
    }

    pub fn push_item(&mut self, item: ServerItem<CommandId>) {
        self.push_encoded(|protocol, buffer| match protocol {
            Protocol::Json => buffer.extend_from_slice(json::encode_server_item(item.map_id(|id| id.json)).as_bytes()),
            Protocol::Binary => binary::encode_server_item(&item.map_id(|id| id.binary), buffer),
        });
    }

    pub fn push_pong(&mut self, payload: &[u8]) {
        self.push_control_frame(Control::Pong, payload);
    }

    pub fn push_close(&mut self, code: CloseCode, reason: &str) {
        let reason = &reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)];
        self.push_control_frame(Control::Close, &[&u16::from(code).to_be_bytes(), reason.as_bytes()].concat());
        self.is_closed = true;
    }

    /// Ends the open frame, and returns the bytes that the stream has yet to accept.
    pub fn seal_output(&mut self) -> &[u8] {
        self.end_open_frame();
        &self.buffer[self.written_bytes..]
    }

    /// Drops a prefix of the result of [`Self::seal_output`].
    pub fn consume_output(&mut self, byte_count: usize) {
        self.written_bytes += byte_count;
        if self.written_bytes >= self.get_pending_bytes() {
            self.buffer.drain(..std::mem::take(&mut self.written_bytes));
            self.buffer.shrink_to(MAX_IDLE_CAPACITY);
        }
    }

    pub fn discard_output(&mut self) {
        *self = Self { is_closed: true, ..Self::new(self.protocol) };
    }

    fn push_encoded(&mut self, encode: impl FnOnce(Protocol, &mut Vec<u8>)) {
        if self.is_closed {
            return;
        }
        let frame_offset = self.open_frame_offset.unwrap_or_else(|| self.begin_frame());
        encode(self.protocol, &mut self.buffer);
        self.open_frame_offset = Some(frame_offset);
        if self.protocol == Protocol::Json || self.buffer.len() - frame_offset >= TARGET_FRAME_BYTES {
            self.end_open_frame();
        }
    }

    fn push_control_frame(&mut self, kind: Control, payload: &[u8]) {
        if !self.is_closed {
            self.end_open_frame();
            let frame_offset = self.begin_frame();
            self.buffer.extend_from_slice(payload);
            self.end_frame(frame_offset, OpCode::Control(kind));
        }
    }

    fn begin_frame(&mut self) -> usize {
        self.buffer.extend_from_slice(&[0; RESERVED_HEADER_BYTES]);
        self.buffer.len() - RESERVED_HEADER_BYTES
    }

    fn end_open_frame(&mut self) {
        if let Some(frame_offset) = self.open_frame_offset.take() {
            let kind = if self.protocol == Protocol::Json { Data::Text } else { Data::Binary };
            self.end_frame(frame_offset, OpCode::Data(kind));
        }
    }

    fn end_frame(&mut self, frame_offset: usize, opcode: OpCode) {
        let reserved = frame_offset..frame_offset + RESERVED_HEADER_BYTES;
        let payload_bytes = (self.buffer.len() - reserved.end) as u64;
        let (header, mut encoded) = (FrameHeader { opcode, ..FrameHeader::default() }, [0; MAX_HEADER_BYTES]);
        header.format(payload_bytes, &mut &mut encoded[..]).expect("an unmasked header fits MAX_HEADER_BYTES");
        match header.len(payload_bytes) {
            RESERVED_HEADER_BYTES => self.buffer[reserved].copy_from_slice(&encoded[..RESERVED_HEADER_BYTES]),
            header_bytes => drop(self.buffer.splice(reserved, encoded[..header_bytes].iter().copied())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_frames::Reply;
    use tungstenite::{WebSocket, protocol::Role};

    #[test]
    fn client_library_reads_frames_of_each_header_size_from_partial_writes() {
        let (mut writer, mut written) = (Writer::new(Protocol::Binary), Vec::new());
        let lengths = (110..130).chain(65_515..65_535);
        let replies: Vec<_> = lengths.map(|length| Reply::Document("x".repeat(length))).collect();
        let mut unsent = replies.iter().cloned();
        while unsent.next().map(|reply| writer.push_answer(7.into(), Ok(reply))).is_some()
            || writer.get_pending_bytes() > 0
        {
            let output = writer.seal_output();
            let byte_count = output.len().div_ceil(3);
            written.extend_from_slice(&output[..byte_count]);
            writer.consume_output(byte_count);
        }
        let mut client = WebSocket::from_raw_socket(std::io::Cursor::new(written), Role::Client, None);
        for reply in replies {
            let mut frame = client.read().unwrap().into_data();
            assert_eq!(binary::take_server_item(&mut frame), Ok(ServerItem::Result { id: 7, reply }));
        }
    }
}
