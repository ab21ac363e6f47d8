//! One WebSocket connection: its stream, its two buffers and its closing handshake.

use crate::excess::ExcessRefusal;
use crate::order::PresenceCheck;
use crate::reader::{FramingError, Input, Reader};
use crate::usage::Usage;
use crate::waiting::{WaitingCommands, is_ack};
use crate::window::RequestWindow;
use crate::writer::{CommandId, Writer};
use crate::{Identity, Protocol, Stream};
use listcast_frames::Command;
use listcast_group::{GroupName, OperationError, Sequence};
use listcast_wire::{PeerId, Time};
use rustc_hash::FxHashSet;
use std::{io::ErrorKind, time::Duration};
use tungstenite::protocol::frame::coding::CloseCode;

/// While this much output is unwritten, no request starts.
const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// While this much is, nothing is read. The results of a full window fit below it.
const MAX_OUTPUT_BYTES_FOR_READS: usize = 32 << 20;
/// After a read of this size, the client's machine may have had more to send than the stream took.
const BACKLOG_READ_BYTES: usize = 16 << 10;
/// A connection that has more unread input at its end is assumed to have an ack in it.
const MAX_DISCARDED_READ_COUNT: usize = 64;
/// A client whose pings cannot be read gets some output at this interval. The libraries wait at least 1 s for it.
const LIVENESS_REPORT_INTERVAL: Duration = Duration::from_millis(250);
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
    Ended,
}

pub(crate) struct Connection<S> {
    pub stream: S,
    pub writer: Writer,
    pub reader: Reader,
    pub window: RequestWindow,
    pub identity: Identity,
    pub waiting_commands: WaitingCommands,
    /// The tokens of its waits for receipts, which end with it.
    pub wait_tokens: FxHashSet<u64>,
    /// Its part of the dispatcher's totals.
    pub usage: Usage,
    pub presence: PresenceCheck,
    pub written_byte_count: u64,
    /// Whether the next command may have been sent long ago.
    pub has_input_backlog: bool,
    pub is_client_gone: bool,
    /// Whether a change was dropped because the client has gone. No later request may then take effect.
    pub has_dropped_change: bool,
    /// Whether the node has lost an ack since the connection's last `flush_acks`.
    pub has_lost_acks: bool,
    /// The pages for the next subscription, or why one is missing.
    pub cursors: Result<Vec<(GroupName, Sequence)>, OperationError>,
    /// The ID of the `subscribe` of its subscription, and of the one that is being applied.
    pub subscription_id: CommandId,
    pub next_subscription_id: CommandId,
    /// Whether requests are left unanswered, because the client retries them on its next connection.
    pub is_interrupted: bool,
    /// Whether the client has said hello, and so repeats its unanswered reads too.
    pub has_session: bool,
    pub has_unflushed_acks: bool,
    pub excess_refusal: Option<Box<ExcessRefusal>>,
    pub heartbeat_timeout: Option<Duration>,
    /// The last time at which input was read, or was not asked for although the client was reading.
    pub input_time: Time,
    pub is_queued_for_input: bool,
    pub is_queued_for_output: bool,
    /// The last time at which the stream accepted output.
    output_time: Time,
    is_close_received: bool,
    is_input_invalid: bool,
    close_deadline: Option<Time>,
}

impl<S: Stream> Connection<S> {
    pub fn new(now: Time, stream: S, protocol: Protocol, identity: Identity, presence: PresenceCheck) -> Self {
        Self {
            stream,
            writer: Writer::new(protocol),
            reader: Reader::new(protocol),
            window: RequestWindow::default(),
            identity,
            waiting_commands: WaitingCommands::default(),
            wait_tokens: FxHashSet::default(),
            usage: Usage::default(),
            presence,
            written_byte_count: 0,
            has_input_backlog: false,
            is_client_gone: false,
            has_dropped_change: false,
            has_lost_acks: false,
            cursors: Ok(Vec::new()),
            subscription_id: CommandId::default(),
            next_subscription_id: CommandId::default(),
            is_interrupted: false,
            has_session: false,
            has_unflushed_acks: false,
            excess_refusal: None,
            heartbeat_timeout: None,
            input_time: now,
            is_queued_for_input: false,
            is_queued_for_output: false,
            output_time: now,
            is_close_received: false,
            is_input_invalid: false,
            close_deadline: None,
        }
    }

    /// Returns whether the client must read its answers before another request starts.
    pub fn is_output_full(&self) -> bool {
        self.writer.get_pending_bytes() >= MAX_OUTPUT_BYTES && !self.writer.is_closed()
    }

    /// Returns whether the next command of the input would start at once.
    pub fn can_start_command(&self) -> bool {
        self.waiting_commands.is_empty()
            && !(self.is_output_full() || self.writer.is_closed() || self.is_close_received || self.is_input_invalid)
            && !(self.is_interrupted || self.has_dropped_change)
    }

    pub fn can_read(&self, read_ahead_bytes: usize) -> bool {
        self.waiting_commands.has_room(read_ahead_bytes)
            && (self.writer.get_pending_bytes() < MAX_OUTPUT_BYTES_FOR_READS || self.writer.is_closed())
    }

    pub fn advance_input(&mut self, now: Time, local_id: PeerId, read_ahead_bytes: usize) -> Step {
        // Closing a socket with unread input would reset it, and the client might not get the close frame.
        if self.is_close_received || self.is_input_invalid {
            self.reader.discard_input();
        }
        match self.reader.take_input(local_id) {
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
            Ok(None) => return self.read_stream(now, read_ahead_bytes),
            Err(error) => self.reject_input(now, error),
        }
        Step::Continue
    }

    fn read_stream(&mut self, now: Time, read_ahead_bytes: usize) -> Step {
        let buffer = self.reader.prepare_buffer(read_ahead_bytes);
        let is_message_incomplete = !buffer.is_empty();
        match self.stream.read_into(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Step::Idle,
            Ok(0) | Err(_) => Step::Ended,
            Ok(byte_count) => {
                self.has_input_backlog = byte_count >= BACKLOG_READ_BYTES || buffer.len() == buffer.capacity();
                self.input_time = now;
                self.presence.record_read(now);
                if is_message_incomplete {
                    self.report_liveness(now);
                }
                Step::Read
            }
        }
    }

    /// Answers the ping that may be queued behind a pause of the input, or behind a message that arrives slowly.
    pub fn report_liveness(&mut self, now: Time) {
        if now - self.output_time >= LIVENESS_REPORT_INTERVAL && self.writer.get_pending_bytes() == 0 {
            self.writer.push_pong(&[]);
        }
    }

    /// Writes until the buffer is empty or the stream is full. Returns whether the buffer has become shorter.
    pub fn write_stream(&mut self, now: Time) -> bool {
        let mut has_progress = false;
        while self.writer.get_pending_bytes() > 0 {
            match self.stream.write_from(self.writer.seal_output()) {
                Ok(byte_count @ 1..) => {
                    self.writer.consume_output(byte_count);
                    self.written_byte_count += byte_count as u64;
                    self.output_time = now;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // The input may still hold the client's last acks.
                Ok(0) | Err(_) => self.handle_client_gone(now),
            }
            has_progress = true;
        }
        has_progress
    }

    /// Stops the output and the requests. The remaining input is still read for its acks.
    pub fn handle_client_gone(&mut self, now: Time) {
        self.is_client_gone = true;
        self.writer.discard_output();
        self.begin_close(now, CloseCode::Abnormal, "");
    }

    /// Makes the next check of the connections remove this one.
    pub fn drop_client(&mut self, now: Time) {
        self.handle_client_gone(now);
        self.close_deadline = Some(now);
    }

    pub fn reject_input(&mut self, now: Time, FramingError(code, reason): FramingError) {
        self.is_input_invalid = true;
        self.reader.discard_input();
        self.waiting_commands = WaitingCommands::default();
        self.begin_close(now, code, reason);
    }

    /// Drops the input that has arrived and has not been applied. Returns whether it may have had an ack.
    pub fn discard_commands(&mut self, now: Time, local_id: PeerId) -> bool {
        self.stream.poll_state();
        let (mut has_ack, mut read_count) = (std::mem::take(&mut self.waiting_commands).has_ack(), 0);
        while !has_ack && read_count < MAX_DISCARDED_READ_COUNT {
            match self.advance_input(now, local_id, BACKLOG_READ_BYTES << 4) {
                Step::Command(_, command) => has_ack = is_ack(&command),
                Step::Read => read_count += 1,
                Step::Idle | Step::Ended => return false,
                Step::Close | Step::Continue => {}
            }
        }
        true
    }

    /// Returns whether the deadline has passed. A sign of life that this node has yet to see postpones a heartbeat's: unread
    /// input, or room for output if nothing is read for the lack of that.
    pub fn has_expired(&mut self, now: Time, read_ahead_bytes: usize) -> bool {
        let is_due = |connection: &Self| connection.get_deadline().is_some_and(|deadline| deadline <= now);
        let is_alive = |connection: &mut Self| match connection.can_read(read_ahead_bytes) {
            true => connection.stream.poll_state().has_input,
            false => connection.is_output_full() && connection.write_stream(now),
        };
        if is_due(self) && is_alive(self) {
            self.input_time = now;
        }
        is_due(self)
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
