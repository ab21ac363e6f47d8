//! One WebSocket connection: its stream, its two buffers and its closing handshake.

use crate::reader::{FramingError, Input, Reader};
use crate::window::RequestWindow;
use crate::writer::{CommandId, Writer};
use crate::{Protocol, Stream};
use listcast_auth::Role;
use listcast_frames::Command;
use listcast_group::{GroupName, OperationError, Sequence};
use listcast_wire::Time;
use std::{io::ErrorKind, time::Duration};
use tungstenite::protocol::frame::coding::CloseCode;

/// While this much output is unwritten, no command is read.
const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// The time that a client has to read the last output and to answer the close frame.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The result of one step through a connection's input.
pub(crate) enum Step {
    Command(CommandId, Command),
    /// The client has sent its close frame.
    Close,
    /// A frame was handled that needs nothing from the peer.
    Continue,
    /// The stream had more bytes.
    Read,
    /// The stream has no more bytes for now.
    Idle,
    /// The client must read its answers first.
    Paused,
    Ended,
}

pub(crate) struct Connection<S> {
    pub stream: S,
    pub writer: Writer,
    pub reader: Reader,
    pub window: RequestWindow,
    pub role: Role,
    /// The command that waits for room in `window`.
    pub waiting_command: Option<Box<(CommandId, Command)>>,
    /// The pages for the next subscription, or why one is missing.
    pub cursors: Result<Vec<(GroupName, Sequence)>, OperationError>,
    /// Whether requests are left unanswered, because the client retries them on its next connection.
    pub is_interrupted: bool,
    pub has_unflushed_acks: bool,
    pub heartbeat_timeout: Option<Duration>,
    /// The last time at which input was read, or was not asked for.
    pub input_time: Time,
    pub is_queued_for_input: bool,
    pub is_queued_for_output: bool,
    is_close_received: bool,
    is_input_invalid: bool,
    close_deadline: Option<Time>,
}

impl<S: Stream> Connection<S> {
    pub fn new(now: Time, stream: S, protocol: Protocol, role: Role) -> Self {
        Self {
            stream,
            writer: Writer::new(protocol),
            reader: Reader::new(protocol),
            window: RequestWindow::default(),
            role,
            waiting_command: None,
            cursors: Ok(Vec::new()),
            is_interrupted: false,
            has_unflushed_acks: false,
            heartbeat_timeout: None,
            input_time: now,
            is_queued_for_input: false,
            is_queued_for_output: false,
            is_close_received: false,
            is_input_invalid: false,
            close_deadline: None,
        }
    }

    pub fn advance_input(&mut self, now: Time) -> Step {
        if self.writer.get_pending_bytes() >= MAX_OUTPUT_BYTES && !self.writer.is_closed() {
            return Step::Paused;
        }
        if let Some(waiting) = self.waiting_command.take() {
            return Step::Command(waiting.0, waiting.1);
        }
        // Closing a socket with unread input would reset it, and the client might not get the close frame.
        if self.is_close_received || self.is_input_invalid {
            self.reader.discard_input();
        }
        match self.reader.take_input() {
            Ok(Some(Input::Command(id, command))) => return Step::Command(id, command),
            Ok(Some(Input::Malformed(malformed))) => {
                if malformed.is_cursor_page {
                    self.cursors = Err(malformed.error.clone());
                }
                self.writer.push_answer(malformed.id, Err(malformed.error));
            }
            Ok(Some(Input::Ping(payload))) => self.writer.push_pong(payload),
            Ok(Some(Input::Skipped)) => {}
            Ok(Some(Input::Close)) => {
                self.is_close_received = true;
                return Step::Close;
            }
            Ok(None) => return self.read_stream(now),
            Err(error) => self.reject_input(now, error),
        }
        Step::Continue
    }

    fn read_stream(&mut self, now: Time) -> Step {
        match self.stream.read_into(self.reader.prepare_buffer()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Step::Idle,
            Ok(0) | Err(_) => Step::Ended,
            Ok(_) => {
                self.input_time = now;
                Step::Read
            }
        }
    }

    /// Writes until the buffer is empty or the stream is full. Returns whether the buffer has become shorter.
    pub fn write_stream(&mut self, now: Time) -> bool {
        let mut has_progress = false;
        while self.writer.get_pending_bytes() > 0 {
            match self.stream.write_from(self.writer.seal_output()) {
                Ok(byte_count @ 1..) => self.writer.consume_output(byte_count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // The input may still hold the client's last acks.
                Ok(0) | Err(_) => {
                    self.writer.discard_output();
                    self.begin_close(now, CloseCode::Abnormal, "");
                }
            }
            has_progress = true;
        }
        has_progress
    }

    pub fn reject_input(&mut self, now: Time, FramingError(code, reason): FramingError) {
        self.is_input_invalid = true;
        self.begin_close(now, code, reason);
    }

    pub fn begin_close(&mut self, now: Time, code: CloseCode, reason: &str) {
        self.writer.push_close(code, reason);
        self.is_interrupted = true;
        self.close_deadline.get_or_insert(now + CLOSE_TIMEOUT);
    }

    /// Returns whether both close frames have passed.
    pub fn is_finished(&self) -> bool {
        self.writer.is_closed() && self.is_close_received && self.writer.get_pending_bytes() == 0
    }

    /// Returns when the connection ends, unless input arrives first.
    pub fn get_deadline(&self) -> Option<Time> {
        self.close_deadline.or(self.heartbeat_timeout.map(|timeout| self.input_time + timeout))
    }
}
