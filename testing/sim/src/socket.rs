//! The WebSocket between an application and its node, as two buffers.

use std::io::{Cursor, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use listcast_connection::{Stream, StreamState};
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameHeader};

/// Small, so that the node's writes are often partial.
const MAX_WRITE_BYTES: usize = 1000;

#[derive(Default)]
pub struct Socket {
    to_node: Vec<u8>,
    to_client: Vec<u8>,
    /// Whether the client has closed its end.
    pub is_closed: bool,
}

impl Socket {
    /// Sends a binary message from the client.
    pub fn write_message(&mut self, payload: Vec<u8>) {
        let mut frame = Frame::message(payload, OpCode::Data(Data::Binary), true);
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        frame.format(&mut self.to_node).expect("writing to a Vec cannot fail");
    }

    /// Returns the node's next binary message, and skips control frames.
    pub fn read_message(&mut self) -> Option<Bytes> {
        loop {
            let mut cursor = Cursor::new(&self.to_client);
            let (header, length) = FrameHeader::parse(&mut cursor).expect("the node writes valid frames")?;
            let range = cursor.position() as usize..(cursor.position() + length) as usize;
            let payload = Bytes::copy_from_slice(self.to_client.get(range.clone())?);
            self.to_client.drain(..range.end);
            if header.opcode == OpCode::Data(Data::Binary) {
                return Some(payload);
            }
        }
    }
}

impl Stream for Socket {
    fn read_into(&mut self, buffer: &mut Vec<u8>) -> std::io::Result<usize> {
        let byte_count = self.to_node.len().min(buffer.capacity() - buffer.len());
        buffer.extend(self.to_node.drain(..byte_count));
        if byte_count > 0 || self.is_closed { Ok(byte_count) } else { Err(ErrorKind::WouldBlock.into()) }
    }

    fn write_from(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let byte_count = bytes.len().min(MAX_WRITE_BYTES);
        self.to_client.extend_from_slice(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn is_dead(&mut self) -> bool {
        false
    }

    fn is_silent(&mut self, _: Duration) -> bool {
        false
    }

    fn poll_state(&mut self) -> StreamState {
        StreamState { has_input: self.is_closed || !self.to_node.is_empty(), has_ended: self.is_closed }
    }
}
