//! WebSocket frames on a stream whose handshake is complete.
//!
//! tungstenite parses and formats the frames. Its own stream would zero the read buffer twice for each event.
//! See `journal/client-acks-and-cpu.md`.

use crate::connect::Stream;
use bytes::{Buf, Bytes};
use listcast_frames::MAX_FRAME_BYTES;
use std::{
    borrow::Cow,
    io::{self, Cursor},
    ops::Range,
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_tungstenite::tungstenite::protocol::frame::{
    CloseFrame, Frame, FrameHeader,
    coding::{CloseCode, Control, Data, OpCode},
};

/// Only the pages that a read has filled are resident.
const READ_BUFFER_BYTES: usize = 128 << 10;

pub(crate) struct Socket {
    stream: Stream,
    input: Vec<u8>,
    /// The part of `input` that has been read and not parsed.
    unparsed: Range<usize>,
    /// The fragments of the current message. A node does not fragment, but a proxy may.
    message: Vec<u8>,
    output: Bytes,
    /// A ping or a pong to write after `output`.
    control_frame: Option<Frame>,
    /// Set by each read.
    pub has_received: bool,
}

impl Socket {
    pub fn new(stream: Stream) -> Self {
        let (input, message, output) = (vec![0; READ_BUFFER_BYTES], Vec::new(), Bytes::new());
        Self { stream, input, unparsed: 0..0, message, output, control_frame: None, has_received: true }
    }

    /// Returns whether the connection can fail without the kernel reporting it.
    pub fn is_tcp(&self) -> bool {
        matches!(self.stream, Stream::Right(_))
    }

    /// Returns the next message. The end of the connection is an error.
    pub fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Cow<'_, [u8]>>> {
        loop {
            let mut cursor = Cursor::new(&self.input[self.unparsed.clone()]);
            let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)? else {
                ready!(self.poll_input(context, 0))?;
                continue;
            };
            if length > (MAX_FRAME_BYTES - self.message.len()) as u64 || header.mask.is_some() {
                return Poll::Ready(Err(io::Error::other(format!(
                    "a message is masked or exceeds {MAX_FRAME_BYTES} bytes"
                ))));
            }
            let (header_bytes, frame_bytes) = (cursor.position() as usize, (cursor.position() + length) as usize);
            let Some(payload) = cursor.into_inner().get(header_bytes..frame_bytes) else {
                ready!(self.poll_input(context, frame_bytes))?;
                continue;
            };
            self.unparsed.start += frame_bytes;
            match header.opcode {
                OpCode::Data(_) if header.is_final && self.message.is_empty() => {
                    return Poll::Ready(
                        Ok(self.input[self.unparsed.start - payload.len()..self.unparsed.start].into()),
                    );
                }
                OpCode::Data(_) => {
                    self.message.extend_from_slice(payload);
                    if header.is_final {
                        return Poll::Ready(Ok(std::mem::take(&mut self.message).into()));
                    }
                }
                OpCode::Control(Control::Ping) => self.control_frame = Some(Frame::pong(payload.to_vec())),
                OpCode::Control(Control::Pong) => {}
                OpCode::Control(_) => return Poll::Ready(Err(create_closed_error())),
            }
        }
    }

    /// Reads once, into a buffer that has room for a frame of `frame_bytes`.
    fn poll_input(&mut self, context: &mut Context<'_>, frame_bytes: usize) -> Poll<io::Result<()>> {
        if self.unparsed.start > 0 {
            self.input.copy_within(self.unparsed.clone(), 0);
            self.unparsed = 0..self.unparsed.len();
        }
        self.input.resize(frame_bytes.max(self.input.len()), 0);
        let mut buffer = ReadBuf::new(&mut self.input[self.unparsed.end..]);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        self.unparsed.end += buffer.filled().len();
        self.has_received = true;
        Poll::Ready(if buffer.filled().is_empty() { Err(create_closed_error()) } else { Ok(()) })
    }

    /// Queues a message. The previous one must have been flushed.
    pub fn push_message(&mut self, message: Vec<u8>) {
        self.push_frame(Frame::message(message, OpCode::Data(Data::Binary), true));
    }

    pub fn push_ping(&mut self) {
        self.control_frame.get_or_insert(Frame::ping(Bytes::new()));
    }

    pub fn push_close(&mut self) {
        self.control_frame = Some(Frame::close(Some(CloseFrame { code: CloseCode::Normal, reason: "".into() })));
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while !self.output.is_empty() {
                let byte_count = ready!(Pin::new(&mut self.stream).poll_write(context, &self.output))?;
                self.output.advance(byte_count);
            }
            // A TLS stream buffers the records that its socket has not accepted.
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            let Some(frame) = self.control_frame.take() else { return Poll::Ready(Ok(())) };
            self.push_frame(frame);
        }
    }

    fn push_frame(&mut self, mut frame: Frame) {
        assert!(self.output.is_empty(), "the previous frame has not been flushed");
        frame.header_mut().mask = Some(rand::random());
        let mut output = Vec::with_capacity(frame.len());
        frame.format(&mut output).expect("writing to a Vec cannot fail");
        self.output = output.into();
    }
}

fn create_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the node closed it")
}
