//! The protocol state that a client's handles share with its driver task. It performs no I/O.

use crate::{
    ClientOptions,
    acks::AckTable,
    calls::{CallResult, CallTable},
    inbox::Inbox,
};
use bytes::Bytes;
use listcast_frames::{Command, Reply, ServerItem, binary};
use listcast_group::{ErrorCode, GroupName, OperationError, Sequence, SessionId, SubscribeOptions};
use std::time::Duration;
use tokio::{sync::oneshot, time::Instant};

/// A frame is closed once it has this size.
const TARGET_FRAME_BYTES: usize = 64 << 10;
/// The delay between admission probes of a node that is not admitted yet.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_ID: u64 = 1;

/// Each connection first waits until its node is admitted. Otherwise the node could refuse one call and accept the next.
enum Admission {
    ProbeAt(Instant),
    Probing,
    Admitted,
}

pub(crate) struct State {
    calls: CallTable,
    acks: AckTable,
    inbox: Option<Inbox>,
    is_unsubscribe_due: bool,
    last_id: u64,
    /// The first session that the node issued. It outlives connections and restarts of the node.
    session: Option<SessionId>,
    admission: Admission,
    /// Why calls are not answered, for the message of a timeout.
    outage_cause: Option<String>,
    ack_delay: Duration,
    ack_deadline: Option<Instant>,
    window_bytes: u64,
    is_closing: bool,
}

impl State {
    pub fn new(now: Instant, options: &ClientOptions) -> Self {
        Self {
            calls: CallTable::new(options.max_pending_operations, options.max_pending_bytes),
            acks: AckTable::default(),
            inbox: None,
            is_unsubscribe_due: false,
            last_id: PROBE_ID,
            session: None,
            admission: Admission::ProbeAt(now),
            outage_cause: None,
            ack_delay: options.ack_delay,
            ack_deadline: None,
            window_bytes: options.subscription_window_bytes,
            is_closing: false,
        }
    }

    pub fn start_call(
        &mut self,
        command: Command,
        deadline: Instant,
    ) -> Result<oneshot::Receiver<CallResult>, OperationError> {
        let id = self.allocate_id()?;
        self.calls.insert_call(id, command, deadline)
    }

    /// Records an ack, and returns whether it started the ack delay.
    pub fn record_ack(&mut self, group: &GroupName, sequence: Sequence) -> bool {
        self.acks.record_ack(group, sequence);
        let starts_delay = self.ack_deadline.is_none() && self.acks.has_unsent();
        if starts_delay {
            self.ack_deadline = Some(Instant::now() + self.ack_delay);
        }
        starts_delay
    }

    pub fn start_subscription(&mut self, options: SubscribeOptions) -> Result<u64, OperationError> {
        let id = self.allocate_id()?;
        if let Some(inbox) = self.inbox.as_mut().filter(|inbox| !inbox.has_ended()) {
            if !options.takeover {
                return Err(OperationError::refused(ErrorCode::SubscriberExists, "this client has a subscription"));
            }
            inbox.wake_application();
        }
        self.inbox = Some(Inbox::new(id, options, self.window_bytes));
        Ok(id)
    }

    pub fn end_subscription(&mut self, id: u64) {
        self.is_unsubscribe_due |= self.inbox.take_if(|inbox| inbox.id == id).is_some();
    }

    pub fn get_inbox(&mut self, id: u64) -> Option<&mut Inbox> {
        self.inbox.as_mut().filter(|inbox| inbox.id == id)
    }

    pub fn begin_close(&mut self) {
        self.is_closing = true;
        if let Some(inbox) = &mut self.inbox {
            inbox.handle_error(create_closed_error());
        }
    }

    /// Returns whether the client is closing and all of its calls are resolved.
    pub fn is_finished(&self) -> bool {
        self.is_closing && self.calls.is_empty()
    }

    pub fn get_outage_cause(&self) -> &str {
        self.outage_cause.as_deref().unwrap_or("the node did not answer")
    }

    pub fn get_call_deadline(&self) -> Option<Instant> {
        self.calls.get_next_deadline()
    }

    pub fn expire_calls(&mut self, now: Instant) {
        let cause = self.get_outage_cause().to_owned();
        self.calls.expire_calls(now, &cause);
    }

    pub fn handle_disconnect(&mut self, now: Instant, cause: String) {
        self.outage_cause = Some(cause);
        self.admission = Admission::ProbeAt(now);
        self.is_unsubscribe_due = false;
        self.calls.mark_all_unsent();
        self.acks.mark_all_unsent();
        self.ack_deadline = Some(now);
        if let Some(inbox) = &mut self.inbox {
            inbox.handle_disconnect();
        }
    }

    /// Returns the time at which [`Self::take_frame`] has output without further input.
    pub fn get_write_deadline(&self) -> Option<Instant> {
        match self.admission {
            Admission::ProbeAt(time) => Some(time),
            Admission::Probing => None,
            Admission::Admitted => self.ack_deadline,
        }
    }

    /// Returns the next frame to write.
    pub fn take_frame(&mut self, now: Instant) -> Option<Vec<u8>> {
        let mut frame = Vec::new();
        match self.admission {
            Admission::Admitted => self.write_commands(now, &mut frame),
            Admission::ProbeAt(time) if time <= now => {
                self.admission = Admission::Probing;
                binary::encode_command(PROBE_ID, &Command::Session, &mut frame);
            }
            Admission::ProbeAt(_) | Admission::Probing => {
                self.calls.write_calls(now, None, &mut frame, TARGET_FRAME_BYTES);
            }
        }
        (!frame.is_empty()).then_some(frame)
    }

    /// Handles a frame of the node, and returns whether the writer may have new work. An error ends the connection.
    pub fn handle_frame(&mut self, mut frame: Bytes) -> Result<bool, OperationError> {
        let mut has_probe_result = false;
        while !frame.is_empty() {
            let (id, result) = match binary::take_server_item(&mut frame)? {
                ServerItem::Event(event) => {
                    if let Some(inbox) = &mut self.inbox {
                        inbox.handle_event(event);
                    }
                    continue;
                }
                ServerItem::AckError { .. } | ServerItem::LeftConfirmed { .. } => continue,
                ServerItem::Result { id, reply } => (id, Ok(reply)),
                ServerItem::Error { id, error } => (id, Err(error)),
            };
            has_probe_result |= id == PROBE_ID;
            self.handle_result(id, result)?;
        }
        if let Some(inbox) = self.inbox.as_mut().filter(|inbox| inbox.has_events()) {
            inbox.wake_application();
        }
        Ok(has_probe_result || self.is_closing)
    }

    fn allocate_id(&mut self) -> Result<u64, OperationError> {
        if self.is_closing {
            return Err(create_closed_error());
        }
        self.last_id += 1;
        Ok(self.last_id)
    }

    fn write_commands(&mut self, now: Instant, frame: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_unsubscribe_due) {
            // The acks go first: the next subscription resumes after them.
            self.acks.write_acks(frame, usize::MAX);
            binary::encode_command(binary::NO_ID, &Command::Unsubscribe, frame);
        }
        if let Some(inbox) = &mut self.inbox {
            inbox.write_commands(frame);
        }
        self.calls.write_calls(now, self.session, frame, TARGET_FRAME_BYTES);
        if !frame.is_empty() || self.is_closing || self.ack_deadline.is_some_and(|deadline| deadline <= now) {
            self.acks.write_acks(frame, frame.len() + TARGET_FRAME_BYTES);
            self.ack_deadline = self.acks.has_unsent().then_some(now);
        }
    }

    fn handle_result(&mut self, id: u64, result: CallResult) -> Result<(), OperationError> {
        if id == PROBE_ID {
            self.handle_probe_result(result);
        } else if let Some(inbox) = self.get_inbox(id) {
            match result {
                Ok(_) => inbox.handle_started(),
                // The node is stopping. The subscription resumes on the next connection.
                Err(error) if error.code == ErrorCode::Unavailable => return Err(error),
                Err(error) => inbox.handle_error(error),
            }
        } else {
            self.calls.resolve_call(id, result);
        }
        Ok(())
    }

    fn handle_probe_result(&mut self, result: CallResult) {
        if let Ok(Reply::Session { id: session, .. }) = result {
            self.session.get_or_insert(session);
            self.admission = Admission::Admitted;
        } else {
            self.admission = Admission::ProbeAt(Instant::now() + PROBE_INTERVAL);
        }
        self.outage_cause = result.err().map(|error| error.message);
    }
}

fn create_closed_error() -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, "the client is closed")
}
