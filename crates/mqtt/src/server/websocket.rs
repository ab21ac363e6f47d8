//! The frames of a WebSocket, as a stream of bytes. The library would buffer each message, which may have any number of
//! packets.

use bytes::{Buf, BufMut, BytesMut};
use std::io::{self, Cursor};
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};

const MAX_CONTROL_BYTES: u64 = 125;

#[derive(Default)]
pub(super) struct Framer {
    /// The bytes from the client that are not decoded yet.
    pub input: BytesMut,
    /// The frames for the client that are not written yet.
    pub output: BytesMut,
    /// The length of the rest of the current data frame, and the mask for its next bytes.
    remaining_bytes: u64,
    mask: [u8; 4],
    /// The payload of the last ping, until its pong is encoded.
    ping: Option<BytesMut>,
    /// Whether the client has closed the WebSocket, or has sent an invalid frame.
    pub is_ended: bool,
}

fn remove_mask(bytes: &mut [u8], mask: &mut [u8; 4]) {
    bytes.iter_mut().enumerate().for_each(|(index, byte)| *byte ^= mask[index % 4]);
    mask.rotate_left(bytes.len() % 4);
}

impl Framer {
    /// Moves the payloads of the binary frames in `input` to `payloads`, also that of an incomplete one.
    pub fn decode_frames(&mut self, payloads: &mut BytesMut) {
        while !self.is_ended && !self.input.is_empty() {
            if self.remaining_bytes > 0 {
                let mut bytes = self.input.split_to(self.remaining_bytes.min(self.input.len() as u64) as usize);
                remove_mask(&mut bytes, &mut self.mask);
                self.remaining_bytes -= bytes.len() as u64;
                payloads.extend_from_slice(&bytes);
                continue;
            }
            match self.decode_header() {
                Ok(true) => {}
                Ok(false) => return,
                Err(_) => self.is_ended = true,
            }
        }
        self.input = BytesMut::new();
    }

    /// Decodes the header of a data frame, or a whole control frame. Returns false if that is incomplete.
    fn decode_header(&mut self) -> io::Result<bool> {
        let mut cursor = Cursor::new(&self.input[..]);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)? else {
            return Ok(false);
        };
        let header_bytes = cursor.position() as usize;
        let has_extension = header.rsv1 || header.rsv2 || header.rsv3;
        self.mask = header.mask.filter(|_| !has_extension).ok_or(io::ErrorKind::InvalidData)?;
        match header.opcode {
            OpCode::Data(Data::Binary | Data::Continue) => {
                self.input.advance(header_bytes);
                self.remaining_bytes = length;
            }
            OpCode::Control(kind @ (Control::Ping | Control::Pong))
                if header.is_final && length <= MAX_CONTROL_BYTES =>
            {
                let frame_bytes = header_bytes + length as usize;
                let Some(mut payload) = self.input.get(header_bytes..frame_bytes).map(BytesMut::from) else {
                    return Ok(false);
                };
                self.input.advance(frame_bytes);
                remove_mask(&mut payload, &mut self.mask);
                if kind == Control::Ping {
                    self.ping = Some(payload);
                }
            }
            _ => return Err(io::ErrorKind::UnexpectedEof.into()),
        }
        Ok(true)
    }

    fn encode_frame(&mut self, opcode: OpCode, payload: &[u8]) {
        let header = FrameHeader { opcode, ..FrameHeader::default() };
        header.format(payload.len() as u64, &mut (&mut self.output).writer()).expect("a buffer takes any bytes");
        self.output.extend_from_slice(payload);
    }

    /// Replaces the written `output` by the frames of a due pong and of `payload`, which it empties.
    pub fn encode_frames(&mut self, payload: &mut BytesMut) {
        assert!(self.output.is_empty(), "the earlier frames are not written");
        self.output = BytesMut::new();
        if let Some(ping) = self.ping.take() {
            self.encode_frame(OpCode::Control(Control::Pong), &ping);
        }
        if !payload.is_empty() {
            self.encode_frame(OpCode::Data(Data::Binary), &payload.split());
        }
    }

    pub fn encode_close(&mut self) {
        self.encode_frame(OpCode::Control(Control::Close), &[]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;

    fn encode_masked(mut frame: Frame) -> Vec<u8> {
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        let mut bytes = Vec::new();
        frame.format(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn frames_of_any_size_are_decoded_in_any_pieces() {
        let expected = Vec::from_iter((0..200_003u32).map(|index| index as u8));
        let frames = [
            Frame::message(expected[..200_000].to_vec(), OpCode::Data(Data::Binary), false),
            Frame::ping(&b"ping"[..]),
            Frame::message(expected[200_000..].to_vec(), OpCode::Data(Data::Continue), true),
            Frame::close(None),
        ];
        let bytes = frames.map(encode_masked).concat();
        for piece_bytes in [1, 3, 16 << 10, bytes.len()] {
            let (mut framer, mut payloads) = (Framer::default(), BytesMut::new());
            for piece in bytes.chunks(piece_bytes) {
                framer.input.extend_from_slice(piece);
                framer.decode_frames(&mut payloads);
                assert!(framer.input.len() < 14, "only a header or a control frame is buffered");
            }
            assert!(payloads == expected && framer.is_ended);
            framer.encode_frames(&mut BytesMut::from("ab"));
            assert_eq!(framer.output, b"\x8a\x04ping\x82\x02ab"[..]);
        }
    }

    #[test]
    fn text_and_unmasked_frames_end_the_stream() {
        for bytes in [encode_masked(Frame::message("a", OpCode::Data(Data::Text), true)), b"\x82\x01a".to_vec()] {
            let (mut framer, mut payloads) = (Framer { input: bytes[..].into(), ..Framer::default() }, BytesMut::new());
            framer.decode_frames(&mut payloads);
            assert!(payloads.is_empty() && framer.is_ended);
        }
    }
}
