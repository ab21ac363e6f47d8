//! The unresolved calls of a client: their order, retries, deadlines and outcomes.

use crate::clock::NodeClock;
use listcast_frames::{Command, MAX_FRAME_BYTES, MAX_TIMEOUT, Reply, binary};
use listcast_group::{
    ErrorCode, GroupName, Operation, OperationError, Outcome, Request, Sequence, SessionId, SessionTag,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};
use tokio::{sync::oneshot, time::Instant};

/// The delay before an admission probe or an ack that the node has refused is repeated.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The node's timeout ends this much before the client's, because the node knows more about the outcome.
const MAX_TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
/// The size that a node counts for a request without its payload, key and members.
const COMMAND_OVERHEAD_BYTES: usize = 1024;
/// A node refuses the operations of one group beyond 32 MiB, so a longer burst waits here. The limit only applies to the
/// latest run of calls to one group, because a call to any other group may be for a shard that answers.
const MAX_WRITTEN_BYTES: usize = 12 << 20;
/// A burst ends this long after it has reached that limit. Unresolved calls that then grow by half are an overload, and are
/// written for the node to refuse.
const BURST_DURATION: Duration = Duration::from_millis(150);

pub(crate) type CallResult = Result<Reply, OperationError>;

/// The calls by ID. IDs grow in call order, and are also the session's counters.
pub(crate) struct CallTable {
    pub clock: NodeClock,
    /// The acks that have ended with an unknown outcome, until the caller takes them.
    pub unresolved_acks: Vec<(GroupName, Sequence)>,
    calls: BTreeMap<u64, Call>,
    deadlines: BTreeSet<(Instant, u64)>,
    /// The calls below this ID have been written to the current connection.
    next_unsent_id: u64,
    /// When each ack that the node has refused on the current connection is written again, in order.
    retries: VecDeque<(Instant, u64)>,
    byte_count: usize,
    /// The group of the latest call, the first ID of the run of calls to it, and the written size of that run.
    run_group: Option<GroupName>,
    run_first_id: u64,
    written_byte_count: usize,
    /// While calls wait for `MAX_WRITTEN_BYTES`: the end of their burst, and the number of unresolved calls at that time.
    burst: Option<(Instant, usize)>,
    max_call_count: usize,
    max_byte_count: usize,
}

struct Call {
    command: Command,
    timeout: Duration,
    deadline: Instant,
    attempt_count: u32,
    result_sender: oneshot::Sender<CallResult>,
}

impl CallTable {
    pub fn new(max_call_count: usize, max_byte_count: usize) -> Self {
        let (calls, deadlines) = Default::default();
        Self {
            clock: NodeClock::default(),
            unresolved_acks: Vec::new(),
            calls,
            deadlines,
            next_unsent_id: 0,
            retries: VecDeque::new(),
            byte_count: 0,
            run_group: None,
            run_first_id: 0,
            written_byte_count: 0,
            burst: None,
            max_call_count,
            max_byte_count,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        // An emptied tree keeps its root node, which would be a cache miss for each event.
        if self.is_empty() { None } else { self.deadlines.first().map(|(deadline, _)| *deadline) }
    }

    pub fn list_timeouts(&self) -> impl Iterator<Item = Duration> {
        self.calls.values().map(|call| call.timeout)
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retries.front().map(|(time, _)| *time)
    }

    pub fn insert_call(
        &mut self,
        id: u64,
        command: Command,
        now: Instant,
        timeout: Duration,
    ) -> Result<oneshot::Receiver<CallResult>, OperationError> {
        let size = estimate_size(&command);
        if size > MAX_FRAME_BYTES / 2 {
            let message = format!("the request has {size} bytes, and the limit is {}", MAX_FRAME_BYTES / 2);
            return Err(OperationError::refused(ErrorCode::PayloadTooLarge, message));
        }
        if self.calls.len() >= self.max_call_count || self.byte_count + size > self.max_byte_count {
            let message =
                format!("the client has {} unresolved operations of {} bytes", self.calls.len(), self.byte_count);
            return Err(OperationError::refused(ErrorCode::Overloaded, message));
        }
        let group = if let Command::Request { request, .. } = &command { Some(&request.group) } else { None };
        if group != self.run_group.as_ref() {
            (self.run_group, self.run_first_id, self.written_byte_count) = (group.cloned(), id, 0);
        }
        let (result_sender, result_receiver) = oneshot::channel();
        let deadline = now + timeout + get_wait(&command);
        self.byte_count += size;
        self.deadlines.insert((deadline, id));
        self.calls.insert(id, Call { command, timeout, deadline, attempt_count: 0, result_sender });
        Ok(result_receiver)
    }

    /// Returns the group and the sequence of the call `id`, if it is an ack.
    pub fn get_ack(&self, id: u64) -> Option<(GroupName, Sequence)> {
        get_ack_position(&self.calls.get(&id)?.command)
    }

    /// Notes that the call `id` may take effect even if it is never written.
    pub fn record_attempt(&mut self, id: u64) {
        self.calls.entry(id).and_modify(|call| call.attempt_count += 1);
    }

    pub fn mark_all_unsent(&mut self) {
        self.clock = NodeClock::default();
        self.next_unsent_id = 0;
        self.retries.clear();
        self.written_byte_count = 0;
    }

    fn get_max_written_bytes(&self) -> usize {
        let is_overload = self.burst.is_some_and(|(_, call_count)| 2 * self.calls.len() > 3 * call_count);
        if is_overload { usize::MAX } else { MAX_WRITTEN_BYTES }
    }

    fn update_burst(&mut self, now: Instant) {
        if self.calls.last_key_value().is_some_and(|(&id, _)| id < self.next_unsent_id) {
            self.burst = None;
        } else if self.written_byte_count >= MAX_WRITTEN_BYTES {
            let (end_time, call_count) = self.burst.get_or_insert((now + BURST_DURATION, 0));
            if now < *end_time {
                *call_count = self.calls.len();
            }
        }
    }

    pub fn has_writable(&self) -> bool {
        !self.is_empty()
            && self.written_byte_count < self.get_max_written_bytes()
            && self.calls.last_key_value().is_some_and(|(&id, _)| id >= self.next_unsent_id)
    }

    /// Appends unsent calls to `frame`, in call order, until it has `max_frame_bytes`. Without a session, which means
    /// that the node is not admitted yet, it stops at the first call that needs one.
    pub fn write_calls(
        &mut self,
        now: Instant,
        session: Option<SessionId>,
        frame: &mut Vec<u8>,
        max_frame_bytes: usize,
    ) {
        while frame.len() < max_frame_bytes
            && let Some((_, id)) = self.retries.pop_front_if(|(time, _)| *time <= now)
        {
            if let Some(call) = self.calls.get_mut(&id).filter(|call| call.deadline > now)
                && let Command::Request { request, .. } = &mut call.command
            {
                request.timeout = subtract_margin(call.deadline - now);
                call.attempt_count = call.attempt_count.saturating_add(1);
                binary::encode_command(id, &call.command, frame);
            }
        }
        let Some(&floor) = self.calls.keys().next() else { return };
        self.update_burst(now);
        let max_written_bytes = self.get_max_written_bytes();
        for (&id, call) in self.calls.range_mut(self.next_unsent_id..) {
            if frame.len() >= max_frame_bytes
                || self.written_byte_count >= max_written_bytes
                || (session.is_none() && call.command != Command::Status)
            {
                return;
            }
            let is_change = call.command.get_request().is_some_and(|request| !request.operation.is_repeatable());
            if is_change
                && call.deadline > now
                && !self.clock.prepare_deadline(now, subtract_margin(call.deadline - now), frame)
            {
                return;
            }
            self.next_unsent_id = id + 1;
            if id >= self.run_first_id {
                self.written_byte_count += COMMAND_OVERHEAD_BYTES + estimate_size(&call.command);
            }
            if call.deadline <= now {
                continue;
            }
            if let (Command::Request { request, deadline_us }, Some(session)) = (&mut call.command, session) {
                let mut remaining = call.deadline - now;
                if let Operation::GetReceipts { wait, .. } = &mut request.operation {
                    // The time of earlier attempts counts against the wait first.
                    *wait = remaining.saturating_sub(request.timeout).min(*wait);
                    remaining -= *wait;
                }
                request.timeout = subtract_margin(remaining);
                let tag = SessionTag { id: session, counter: id, floor, is_retry: call.attempt_count > 0 };
                request.session = is_change.then_some(tag);
                *deadline_us = self.clock.compute_deadline(now, request.timeout).filter(|_| is_change);
            }
            call.attempt_count = call.attempt_count.saturating_add(1);
            binary::encode_command(id, &call.command, frame);
        }
    }

    pub fn resolve_call(&mut self, now: Instant, id: u64, mut result: CallResult) {
        // The node may be stopping, or checking the ack after a restore.
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) && self.get_ack(id).is_some() {
            return self.retries.push_back((now + RETRY_DELAY, id));
        }
        let Some(call) = self.remove_call(id) else { return };
        if let Err(error) = &mut result
            && call.attempt_count > 1
            && has_effect(&call.command)
            && matches!(error.code, ErrorCode::Unavailable | ErrorCode::Overloaded | ErrorCode::SessionExpired)
        {
            // These refusals describe the last attempt only. The others come from the shard, which checks for the
            // earlier attempts first, or would have been the same for every attempt.
            error.outcome = Outcome::Unknown;
        }
        self.finish_call(call, result);
    }

    fn finish_call(&mut self, call: Call, result: CallResult) {
        if result.as_ref().is_err_and(|error| error.outcome == Outcome::Unknown) {
            self.unresolved_acks.extend(get_ack_position(&call.command));
        }
        // The caller may have dropped its future.
        let _ = call.result_sender.send(result);
    }

    /// Fails the calls whose deadline is at most `max_deadline`, or all. The outcome is unknown for those written.
    pub fn abandon_calls(&mut self, max_deadline: Option<Instant>, refusal: &OperationError) {
        while let Some(&(deadline, id)) = self.deadlines.first()
            && max_deadline.is_none_or(|max_deadline| deadline <= max_deadline)
            && let Some(call) = self.remove_call(id)
        {
            let outcome =
                if call.attempt_count > 0 && has_effect(&call.command) { Outcome::Unknown } else { Outcome::Refused };
            self.finish_call(call, Err(OperationError { outcome, ..refusal.clone() }));
        }
    }

    fn remove_call(&mut self, id: u64) -> Option<Call> {
        let call = self.calls.remove(&id)?;
        self.deadlines.remove(&(call.deadline, id));
        self.byte_count -= estimate_size(&call.command);
        if (self.run_first_id..self.next_unsent_id).contains(&id) {
            self.written_byte_count -= COMMAND_OVERHEAD_BYTES + estimate_size(&call.command);
        }
        Some(call)
    }
}

pub(crate) fn get_ack_position(command: &Command) -> Option<(GroupName, Sequence)> {
    match command {
        Command::Request { request: Request { group, operation: Operation::Ack { sequence, .. }, .. }, .. } => {
            Some((group.clone(), *sequence))
        }
        _ => None,
    }
}

fn subtract_margin(remaining: Duration) -> Duration {
    remaining - MAX_TIMEOUT_MARGIN.min(remaining / 10)
}

fn has_effect(command: &Command) -> bool {
    matches!(command, Command::Request { request, .. } if !request.operation.is_read())
}

fn estimate_size(command: &Command) -> usize {
    if let Command::Request { request, .. } = command { request.operation.get_heap_bytes() } else { 0 }
}

/// Returns the time for which `command` may wait in addition to its timeout.
fn get_wait(command: &Command) -> Duration {
    match command {
        Command::Request { request: Request { operation: Operation::GetReceipts { wait, .. }, .. }, .. } => {
            MAX_TIMEOUT.min(*wait)
        }
        _ => Duration::ZERO,
    }
}
