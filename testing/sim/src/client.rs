//! The calling side of a simulated application, and the mapping between its numbers and the product's types.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use listcast_group::{GroupName, Operation, OperationError, Outcome, Request, Response, SessionId, SessionTag};
use listcast_wire::{PeerId, Time};

use crate::history::{Action, Attempt, Call, CallResult, GroupNumber, History, MessageNumber, PeerNumber};
use crate::machine::Process;

/// A session gives up on a call after this many unknown attempts.
const MAX_ATTEMPT_COUNT: usize = 4;

pub fn format_group_name(group: GroupNumber) -> GroupName {
    format!("group-{group}").parse().expect("the name has fewer than 255 bytes")
}

pub fn parse_group_name(name: &GroupName) -> GroupNumber {
    name.as_str().strip_prefix("group-").and_then(|number| number.parse().ok()).expect("no application used this name")
}

/// The sender and the bytes of every message.
#[derive(Default)]
pub struct MessageTable(Vec<(PeerId, Bytes)>);

impl MessageTable {
    /// Creates a unique payload of `byte_count` bytes, or of 4 if that is more.
    pub fn create_message(&mut self, sender: PeerId, byte_count: usize) -> MessageNumber {
        let message = self.0.len();
        let payload = (message as u32).to_le_bytes().into_iter().cycle().take(byte_count.max(4)).collect();
        self.0.push((sender, payload));
        message
    }

    pub fn get_payload(&self, message: MessageNumber) -> Bytes {
        self.0[message].1.clone()
    }

    /// Returns the message that has exactly this sender and payload.
    pub fn find_message(&self, sender: PeerId, payload: &Bytes) -> Option<MessageNumber> {
        let message = u32::from_le_bytes(*payload.first_chunk()?) as MessageNumber;
        self.0.get(message).filter(|entry| entry.0 == sender && entry.1 == payload).map(|_| message)
    }
}

/// A call that is in flight, or that waits for its node's restart.
struct OpenCall {
    request: Request,
    is_in_flight: bool,
}

/// Submits calls. With a session it retries unknown ones in order, also through a restarted node, like a library.
#[derive(Default)]
pub struct Client {
    pub uses_session: bool,
    session: Option<SessionId>,
    /// Keyed by the index in [`History::calls`], which is also the token and the session counter.
    open_calls: BTreeMap<usize, OpenCall>,
}

impl Client {
    pub fn has_open_calls(&self) -> bool {
        !self.open_calls.is_empty()
    }

    /// Forgets the session, as a restart of the application does. Calls in flight are not retried.
    pub fn abandon_session(&mut self) {
        self.session = None;
        self.open_calls.retain(|_, call| call.is_in_flight);
        self.open_calls.values_mut().for_each(|call| call.request.session = None);
    }

    /// Starts a call and returns its index in the history, or `None` if it needs a session that the node cannot serve.
    pub fn start_call(
        &mut self,
        now: Time,
        process: &mut Process,
        history: &mut History,
        (peer, group, action): (PeerNumber, GroupNumber, Action),
        (operation, timeout): (Operation, Duration),
    ) -> Option<usize> {
        if self.uses_session {
            process.peer.get_directory()?;
            self.retry_calls(now, process, history);
            if self.session.is_none() {
                self.session = Some(process.peer.create_session(process.read_clock(now)).ok()?);
            }
        }
        let index = history.calls.len();
        let is_operator = action == Action::Purge { is_operator: true };
        history.calls.push(Call { peer, group, action, attempts: Vec::new() });
        let session = self.session.map(|id| SessionTag { id, counter: index as u64 + 1, floor: 0, is_retry: false });
        let request = Request { group: format_group_name(group), operation, session, timeout, is_operator };
        self.open_calls.insert(index, OpenCall { request, is_in_flight: false });
        self.start_attempt(now, process, history, index);
        Some(index)
    }

    fn start_attempt(&mut self, now: Time, process: &mut Process, history: &mut History, index: usize) {
        let floor = self.open_calls.values().find_map(|call| call.request.session).map_or(0, |tag| tag.counter);
        let Some(open_call) = self.open_calls.get_mut(&index) else { return };
        let start = history.create_stamp(now);
        let call = &mut history.calls[index];
        if let Some(tag) = &mut open_call.request.session {
            (tag.floor, tag.is_retry) = (floor, !call.attempts.is_empty());
        }
        open_call.is_in_flight = true;
        call.attempts.push(Attempt { start, deadline: now + open_call.request.timeout, end: None });
        tracing::debug!(index, group = call.group, action = ?call.action, session = ?open_call.request.session, "call");
        process.submit_request(now, index as u64, open_call.request.clone());
    }

    /// Resubmits the unknown calls of the session in order, and returns whether there were any.
    pub fn retry_calls(&mut self, now: Time, process: &mut Process, history: &mut History) -> bool {
        if self.open_calls.is_empty() || process.peer.get_directory().is_none() {
            return false;
        }
        let waiting_calls = self.open_calls.iter().filter(|(_, call)| !call.is_in_flight);
        let indexes: Vec<usize> = waiting_calls.map(|(index, _)| *index).collect();
        indexes.iter().for_each(|index| self.start_attempt(now, process, history, *index));
        !indexes.is_empty()
    }

    /// Records a completion.
    ///
    /// # Panics
    ///
    /// If no attempt with that token is in flight.
    pub fn handle_completion(
        &mut self,
        now: Time,
        history: &mut History,
        index: usize,
        result: Result<Response, OperationError>,
    ) {
        tracing::debug!(index, group = history.calls[index].group, ?result, "result");
        let result = match result {
            Ok(response) => CallResult::Acknowledged(response),
            Err(error) if error.outcome == Outcome::Refused => CallResult::Refused(error.code),
            Err(_) => CallResult::Unknown,
        };
        self.end_attempt(now, history, index, result);
    }

    fn end_attempt(&mut self, now: Time, history: &mut History, index: usize, result: CallResult) {
        let open_call = self.open_calls.get_mut(&index).filter(|call| call.is_in_flight);
        let open_call = open_call.unwrap_or_else(|| panic!("token {index} completed, but is not in flight"));
        open_call.is_in_flight = false;
        let end = history.create_stamp(now);
        let attempts = &mut history.calls[index].attempts;
        if result != CallResult::Unknown || open_call.request.session.is_none() || attempts.len() >= MAX_ATTEMPT_COUNT {
            self.open_calls.remove(&index);
        }
        attempts.last_mut().expect("a call has an attempt").end = Some((end, result));
    }

    fn list_calls_in_flight(&self) -> Vec<usize> {
        self.open_calls.iter().filter(|(_, call)| call.is_in_flight).map(|(index, _)| *index).collect()
    }

    /// Ends every attempt in flight as unknown, because the node's process has ended.
    pub fn handle_disconnection(&mut self, now: Time, history: &mut History) {
        for index in self.list_calls_in_flight() {
            self.end_attempt(now, history, index, CallResult::Unknown);
        }
    }

    /// Extends the deadlines that passed while the node's process was paused.
    pub fn handle_pause_end(&self, now: Time, history: &mut History) {
        for index in self.list_calls_in_flight() {
            let attempt = history.calls[index].attempts.last_mut().expect("a call has an attempt");
            attempt.deadline = attempt.deadline.max(now);
        }
    }
}
