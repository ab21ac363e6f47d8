//! Turns a connection's input into commands. Frames are unmasked and joined in the buffer that they were read into.

use crate::Protocol;
use crate::usage::measure_buffer;
use crate::writer::CommandId;
use listcast_frames::{Command, MAX_FRAME_BYTES, MalformedCommand, binary, json, refuse_invalid};
use listcast_wire::PeerId;
use std::{io::Cursor, ops::Range};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

/// The buffer doubles from the minimum to the maximum while reads fill it. Only a larger message makes it larger.
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 256 << 10;
const MAX_CONTROL_PAYLOAD_BYTES: u64 = 125;

pub(crate) enum Input<'a> {
    Command(CommandId, Command),
    Malformed(MalformedCommand<CommandId>),
    Ping(&'a [u8]),
    Close,
    /// A pong, an empty message or a fragment.
    Skipped,
}

/// A violation of RFC 6455 or of a size limit, after which the input cannot be parsed.
#[derive(Debug, PartialEq)]
pub(crate) struct FramingError(pub CloseCode, pub &'static str);

pub(crate) struct Reader {
    protocol: Protocol,
    buffer: Vec<u8>,
    /// The start of the first frame that has not been parsed.
    frame_offset: usize,
    /// The fragments of the current message or, once it is complete, its part that has not been decoded.
    message: Range<usize>,
    is_text: bool,
    is_fragment_expected: bool,
}

impl Reader {
    pub fn new(protocol: Protocol) -> Self {
        let (buffer, frame_offset, message, is_text, is_fragment_expected) = Default::default();
        Self { protocol, buffer, frame_offset, message, is_text, is_fragment_expected }
    }

    pub fn get_held_bytes(&self) -> usize {
        measure_buffer(&self.buffer)
    }

    /// Frees the parsed input and the spare capacity.
    pub fn release_capacity(&mut self) {
        self.drop_parsed_input();
        self.buffer.shrink_to_fit();
    }

    fn drop_parsed_input(&mut self) {
        self.buffer.drain(self.message.end..self.frame_offset);
        self.buffer.drain(..self.message.start);
        (self.frame_offset, self.message) = (self.message.len(), 0..self.message.len());
    }

    pub fn discard_input(&mut self) {
        *self = Self::new(self.protocol);
    }

    /// Drops the parsed input, and returns the buffer with spare capacity. [`Self::take_input`] must be exhausted.
    pub fn prepare_buffer(&mut self, max_read_bytes: usize) -> &mut Vec<u8> {
        let is_buffer_full = self.buffer.len() == self.buffer.capacity();
        self.drop_parsed_input();
        if self.buffer.capacity() > 4 * MAX_READ_BYTES && self.buffer.len() < MAX_READ_BYTES {
            self.buffer.shrink_to(MAX_READ_BYTES);
        }
        let target_bytes = if is_buffer_full { max_read_bytes.min(2 * self.buffer.capacity()) } else { 0 };
        self.buffer.reserve(target_bytes.saturating_sub(self.buffer.len()).max(MIN_READ_BYTES));
        &mut self.buffer
    }

    /// Returns the next input, or `None` if that needs more bytes. `local_id` is the peer that `self` names.
    pub fn take_input(&mut self, local_id: PeerId) -> Result<Option<Input<'_>>, FramingError> {
        if !self.is_fragment_expected && !self.message.is_empty() {
            return self.decode_command(local_id).map(Some);
        }
        let Some((header, payload)) = self.parse_frame()? else { return Ok(None) };
        match (header.opcode, self.is_fragment_expected) {
            (OpCode::Control(Control::Ping), _) => return Ok(Some(Input::Ping(&self.buffer[payload]))),
            (OpCode::Control(Control::Close), _) => return Ok(Some(Input::Close)),
            (OpCode::Control(_), _) => return Ok(Some(Input::Skipped)),
            (OpCode::Data(kind @ (Data::Text | Data::Binary)), false) => {
                (self.message, self.is_text) = (payload, kind == Data::Text);
            }
            (OpCode::Data(Data::Continue), true) => {
                self.buffer.copy_within(payload.clone(), self.message.end);
                self.message.end += payload.len();
            }
            (OpCode::Data(_), _) => return Err(FramingError(CloseCode::Protocol, "a fragment is out of order")),
        }
        self.is_fragment_expected = !header.is_final;
        if self.is_fragment_expected || (self.message.is_empty() && self.protocol != Protocol::Json) {
            return Ok(Some(Input::Skipped));
        }
        self.decode_command(local_id).map(Some)
    }

    /// Removes the next command and returns its ID, if it is a new send in a complete binary message, and `is_excess`.
    pub fn take_excess_send(&mut self, is_excess: impl FnOnce(&binary::SendSummary) -> bool) -> Option<u64> {
        if self.protocol != Protocol::Binary || self.is_fragment_expected || self.message.is_empty() {
            return None;
        }
        let send = binary::peek_new_send(&self.buffer[self.message.clone()]).filter(is_excess)?;
        self.message.start += send.item_bytes;
        Some(send.id)
    }

    /// Returns the header and the unmasked payload of the next frame, once it is complete.
    fn parse_frame(&mut self) -> Result<Option<(FrameHeader, Range<usize>)>, FramingError> {
        let create_error = || FramingError(CloseCode::Protocol, "a frame header is invalid");
        let mut cursor = Cursor::new(&self.buffer[self.frame_offset..]);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(|_| create_error())? else {
            return Ok(None);
        };
        let is_control = matches!(header.opcode, OpCode::Control(_));
        let is_invalid_control = is_control && (!header.is_final || length > MAX_CONTROL_PAYLOAD_BYTES);
        let is_invalid = is_invalid_control || header.rsv1 || header.rsv2 || header.rsv3;
        let mask = header.mask.filter(|_| !is_invalid).ok_or_else(create_error)?;
        if length > (MAX_FRAME_BYTES - self.message.len()) as u64 {
            return Err(FramingError(CloseCode::Size, "a message exceeds 64 MiB; send cursors in pages"));
        }
        let start = self.frame_offset + cursor.position() as usize;
        let range = start..start + length as usize;
        let Some(payload) = self.buffer.get_mut(range.clone()) else { return Ok(None) };
        let (words, rest) = payload.as_chunks_mut();
        words.iter_mut().for_each(|word| *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes());
        rest.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
        self.frame_offset = range.end;
        Ok(Some((header, range)))
    }

    fn decode_command(&mut self, local_id: PeerId) -> Result<Input<'static>, FramingError> {
        let mut bytes = &self.buffer[self.message.clone()];
        let input = match self.protocol {
            Protocol::Binary => create_input(binary::take_command(&mut bytes)),
            Protocol::Json if self.is_text => {
                let text = str::from_utf8(std::mem::take(&mut bytes));
                let text = text.map_err(|_| FramingError(CloseCode::Invalid, "a text message is not UTF-8"))?;
                create_input(json::decode_command(text, local_id))
            }
            Protocol::Json => {
                bytes = &[];
                let message = format!("binary frames need the subprotocol {}", binary::SUBPROTOCOL);
                Input::Malformed(refuse_invalid(message).into())
            }
        };
        self.message.start = self.message.end - bytes.len();
        Ok(input)
    }
}

fn create_input<Id: Into<CommandId>>(decoded: Result<(Id, Command), MalformedCommand<Id>>) -> Input<'static> {
    match decoded {
        Ok((id, command)) => Input::Command(id.into(), command),
        Err(MalformedCommand { id, error, is_cursor_page }) => {
            Input::Malformed(MalformedCommand { id: id.into(), error, is_cursor_page })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tungstenite::protocol::frame::Frame;

    fn encode_frames(frames: impl IntoIterator<Item = Frame>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for mut frame in frames {
            frame.header_mut().mask = Some([1, 2, 3, 4]);
            frame.format(&mut bytes).unwrap();
        }
        bytes
    }

    fn read_inputs(bytes: &[u8], chunk_bytes: usize) -> Result<Vec<String>, FramingError> {
        let (mut reader, mut inputs) = (Reader::new(Protocol::Json), Vec::new());
        for chunk in bytes.chunks(chunk_bytes) {
            reader.prepare_buffer(MAX_READ_BYTES).extend_from_slice(chunk);
            while let Some(input) = reader.take_input(PeerId([0; 16]))? {
                match input {
                    Input::Command(_, command) => inputs.push(format!("{command:?}")),
                    Input::Ping(payload) => inputs.push(format!("ping {payload:?}")),
                    Input::Malformed(malformed) => inputs.push(malformed.error.message),
                    Input::Close | Input::Skipped => {}
                }
            }
        }
        Ok(inputs)
    }

    fn create_frame(text: &'static str, kind: Data, is_final: bool) -> Frame {
        Frame::message(text, OpCode::Data(kind), is_final)
    }

    fn encode_fragmented_input() -> Vec<u8> {
        encode_frames([
            create_frame(r#"{"op":"status"}"#, Data::Text, true),
            create_frame(r#"{"op""#, Data::Text, false),
            Frame::ping(vec![7]),
            create_frame("", Data::Continue, false),
            create_frame(r#":"session"}"#, Data::Continue, true),
            create_frame(r#"{"op":"cluster"}"#, Data::Text, true),
        ])
    }

    #[test]
    fn fragments_around_a_ping_are_joined_at_every_read_size() {
        let bytes = encode_fragmented_input();
        for chunk_bytes in 1..=bytes.len() {
            assert_eq!(read_inputs(&bytes, chunk_bytes).unwrap(), ["Status", "ping [7]", "Hello", "Cluster"]);
        }
    }

    #[test]
    fn flipped_bit_has_the_same_result_at_every_read_size() {
        let bytes = encode_fragmented_input();
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read_inputs(&damaged, 1), read_inputs(&damaged, damaged.len()), "bit {bit}");
        }
    }

    #[test]
    fn violations_have_their_close_codes() {
        let oversized_header = [[0x81, 0xff].as_slice(), &[0xff; 12]].concat();
        for (bytes, expected) in [
            (oversized_header, CloseCode::Size),
            (vec![0x81, 0], CloseCode::Protocol),
            (encode_frames([create_frame("", Data::Continue, true)]), CloseCode::Protocol),
            (encode_frames([Frame::ping(vec![0; 126])]), CloseCode::Protocol),
            (encode_frames([Frame::message(vec![0xff], OpCode::Data(Data::Text), true)]), CloseCode::Invalid),
        ] {
            assert_eq!(read_inputs(&bytes, 64).unwrap_err().0, expected);
        }
    }
}
