//! The calling side of a simulated application, and the mapping between its numbers and the product's types.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use listcast_group::{GroupName, Operation, OperationError, Outcome, Request, Response, SessionId, SessionTag};
use listcast_wire::PeerId;
use listcast_wire::Time;

use crate::history::{Action, CallResult, GroupNumber, MessageNumber};
use crate::journal::{Entry, Journal};
use crate::machine::Process;

/// A session gives up on a call after this many unknown attempts.
const MAX_ATTEMPT_COUNT: usize = 4;

pub fn format_group_name(group: GroupNumber) -> GroupName {
    format!("group-{group}").parse().expect("the name has fewer than 255 bytes")
}

pub fn parse_group_name(name: &GroupName) -> GroupNumber {
    name.as_str().strip_prefix("group-").and_then(|number| number.parse().ok()).expect("no application used this name")
}

/// The sender and the length of every message. A payload repeats the number of its message.
#[derive(Default)]
pub struct MessageTable(Vec<(PeerId, usize)>);

impl MessageTable {
    /// Creates a unique payload of `byte_count` bytes, or of 4 if that is more.
    pub fn create_message(&mut self, sender: PeerId, byte_count: usize) -> MessageNumber {
        self.0.push((sender, byte_count.max(4)));
        self.0.len() - 1
    }

    pub fn get_payload(&self, message: MessageNumber) -> Bytes {
        let byte_count = self.0[message].1;
        Bytes::from((message as u32).to_le_bytes().repeat(byte_count.div_ceil(4))).slice(..byte_count)
    }

    /// Returns the message that has exactly this sender and payload.
    pub fn find_message(&self, sender: PeerId, payload: &[u8]) -> Option<MessageNumber> {
        let (number, rest) = payload.split_first_chunk()?;
        let message = u32::from_le_bytes(*number) as MessageNumber;
        (self.0.get(message) == Some(&(sender, payload.len())) && payload.starts_with(rest)).then_some(message)
    }
}

/// A call that is in flight, or that waits for its node's restart.
struct OpenCall {
    request: Request,
    is_in_flight: bool,
    attempt_count: usize,
}

/// A call that has yet to start.
pub struct NewCall {
    pub token: u64,
    pub group: GroupNumber,
    pub action: Action,
    pub operation: Operation,
    pub timeout: Duration,
}

/// Submits calls. With a session it retries unknown ones in order, also through a restarted node, like a library.
#[derive(Default)]
pub struct Client {
    pub uses_session: bool,
    session: Option<SessionId>,
    /// Keyed by the token, which also gives the session counter.
    open_calls: BTreeMap<u64, OpenCall>,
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

    /// Starts `call`, and returns false if it needs a session that the node cannot serve.
    pub fn start_call(&mut self, process: &mut Process, journal: &mut Journal, call: NewCall) -> bool {
        if self.uses_session {
            if process.peer.get_directory().is_none() {
                return false;
            }
            self.retry_calls(process, journal);
            let clock_time = process.read_clock(journal.now);
            self.session = self.session.or_else(|| process.peer.create_session(clock_time).ok());
            if self.session.is_none() {
                return false;
            }
        }
        let NewCall { token, group, action, operation, timeout } = call;
        let is_operator = action == Action::Purge { is_operator: true };
        tracing::debug!(token, group, ?action, "call");
        journal.record_entry(Entry::CallStarted { token, group, action });
        let session = self.session.map(|id| SessionTag { id, counter: token + 1, floor: 0, is_retry: false });
        let request = Request { session, timeout, is_operator, ..Request::new(format_group_name(group), operation) };
        self.open_calls.insert(token, OpenCall { request, is_in_flight: false, attempt_count: 0 });
        self.start_attempt(process, journal, token);
        true
    }

    pub fn find_request(&self, token: u64) -> Option<&Request> {
        self.open_calls.get(&token).map(|call| &call.request)
    }

    fn start_attempt(&mut self, process: &mut Process, journal: &mut Journal, token: u64) {
        let floor = self.open_calls.values().find_map(|call| call.request.session).map_or(0, |tag| tag.counter);
        let Some(call) = self.open_calls.get_mut(&token) else { return };
        if let Some(tag) = &mut call.request.session {
            (tag.floor, tag.is_retry) = (floor, call.attempt_count > 0);
            tracing::debug!(token, ?tag, "attempt");
        }
        (call.is_in_flight, call.attempt_count) = (true, call.attempt_count + 1);
        let wait = if let Operation::GetReceipts { wait, .. } = call.request.operation { wait } else { Duration::ZERO };
        journal.record_entry(Entry::AttemptStarted { token, deadline: journal.now + wait + call.request.timeout });
        process.submit_request(journal.now, token, call.request.clone());
    }

    /// Resubmits the unknown calls of the session in order, and returns whether there were any.
    pub fn retry_calls(&mut self, process: &mut Process, journal: &mut Journal) -> bool {
        if self.session.is_none() || process.peer.get_directory().is_none() {
            return false;
        }
        let tokens = self.list_tokens(false);
        tokens.iter().for_each(|token| self.start_attempt(process, journal, *token));
        !tokens.is_empty()
    }

    /// Records a completion.
    ///
    /// # Panics
    ///
    /// If no attempt with that token is in flight.
    pub fn handle_completion(&mut self, journal: &mut Journal, token: u64, result: Result<Response, OperationError>) {
        tracing::debug!(token, group = ?self.find_request(token).map(|request| &request.group), ?result, "result");
        let result = match result {
            Ok(response) => CallResult::Acknowledged(response),
            Err(error) if error.outcome == Outcome::Refused => CallResult::Refused(error.code),
            Err(_) => CallResult::Unknown,
        };
        self.end_attempt(journal, token, Some(result));
    }

    fn end_attempt(&mut self, journal: &mut Journal, token: u64, result: Option<CallResult>) {
        let call = self.open_calls.get_mut(&token).filter(|call| call.is_in_flight);
        let call = call.unwrap_or_else(|| panic!("token {token} completed, but is not in flight"));
        call.is_in_flight = false;
        let is_unknown = matches!(result, None | Some(CallResult::Unknown));
        if !is_unknown || call.request.session.is_none() || call.attempt_count >= MAX_ATTEMPT_COUNT {
            self.open_calls.remove(&token);
        }
        journal.record_entry(Entry::AttemptEnded { token, result });
    }

    fn list_tokens(&self, is_in_flight: bool) -> Vec<u64> {
        self.open_calls.iter().filter(|(_, call)| call.is_in_flight == is_in_flight).map(|(token, _)| *token).collect()
    }

    /// Ends every attempt in flight as unknown, because the node's process has ended.
    pub fn handle_disconnection(&mut self, journal: &mut Journal) {
        self.list_tokens(true).into_iter().for_each(|token| self.end_attempt(journal, token, None));
    }

    /// Extends the deadlines that passed while the node's process was paused.
    pub fn handle_pause_end(&self, journal: &mut Journal) {
        self.extend_deadlines(journal, Time(0));
    }

    /// Extends each deadline that has passed by the time that the process has waited since then and since `ready_time`.
    pub fn extend_deadlines(&self, journal: &mut Journal, ready_time: Time) {
        for token in self.list_tokens(true) {
            journal.record_entry(Entry::DeadlineExtended { token, ready_time });
        }
    }
}
