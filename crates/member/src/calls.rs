//! The calls in flight: numbering, retransmission across failover, timeouts and the sender's fan-out.

use crate::admission::AdmissionControl;
use crate::congestion::CongestionLimit;
use crate::outbox::{MemberOutput, Outbox};
use listcast_directory::{ClusterSettings, Context, DirectoryUpdate, ShardId};
use listcast_group::protocol::{Broadcast, Call, Message, SizeClass, ToShard};
use listcast_group::{
    ErrorCode, GroupName, MAX_GROUP_MEMBERS, MAX_IDEMPOTENCY_KEY_BYTES, MAX_PAGE_MEMBERS, MAX_UNCONFIRMED_MEMBERSHIPS,
    Operation, OperationError, Request, Response,
};
use listcast_wire::{DestinationSet, Endpoint, Lane, Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The bound on the size of unresolved calls. Past it, calls are refused as `overloaded`.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// A group's calls beyond this size wait for replies, so that a retry repeats a bounded part of a long pipeline.
const WINDOW_BYTES: usize = 1 << 20;
/// The transport is reliable, so this timer only covers a reply that was lost with its primary's role.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLINGS: u32 = 2;
const FIRST_REDIRECT_DELAY: Duration = Duration::from_millis(1);
/// The delay after a redirect doubles this many times.
const MAX_REDIRECT_DOUBLINGS: u32 = 7;

struct PendingCall {
    /// `None` if no caller waits for the result.
    token: Option<u64>,
    request: Request,
    submission_time: Time,
    deadline: Time,
    /// The call's gate in admission control.
    gate: ShardId,
    /// When the call passed its gate. `None` before that, and after a change of primary.
    release_time: Option<Time>,
    was_transmitted: bool,
}

/// The unresolved calls of one group.
#[derive(Default)]
struct GroupQueue {
    counters: VecDeque<u64>,
    /// The primary that the calls are sent to, or `None` while they wait for a retry.
    primary: Option<Endpoint>,
    /// The number and the size of the first calls, which were sent to `primary`.
    sent_count: usize,
    sent_bytes: usize,
    redirect_count: u32,
    /// The reply timeouts since the last reply.
    timeout_count: u32,
}

impl GroupQueue {
    /// Sends the next calls, in order, while the window has room.
    fn fill_window(&mut self, pending: &mut BTreeMap<u64, PendingCall>, outbox: &mut Outbox) {
        let Some(primary) = self.primary else { return };
        while self.sent_bytes < WINDOW_BYTES
            && let Some(&counter) = self.counters.get(self.sent_count)
        {
            let previous = self.sent_count.checked_sub(1).map(|index| self.counters[index]);
            self.sent_bytes += transmit_call(pending, outbox, primary, counter, previous);
            self.sent_count += 1;
        }
    }
}

#[derive(Default)]
pub(crate) struct Calls {
    last_counter: u64,
    pending: BTreeMap<u64, PendingCall>,
    pending_bytes: usize,
    detached_count: usize,
    queues: FxHashMap<GroupName, GroupQueue>,
    deadlines: BTreeSet<(Time, u64)>,
    retries: Timers<GroupName>,
    admission: AdmissionControl,
    congestion: CongestionLimit,
    pub completions: VecDeque<(u64, Result<Response, OperationError>)>,
}

impl Calls {
    pub fn submit_request(&mut self, context: &Context, outbox: &mut Outbox, token: Option<u64>, request: Request) {
        let gate = self.admission.find_gate(context.directory.find_shard(request.group.get_hash()));
        if let Err(error) = self.check_request(context, gate, &request) {
            self.completions.extend(token.map(|token| (token, Err(error))));
            return;
        }
        self.last_counter += 1;
        let (counter, deadline) = (self.last_counter, context.now + request.timeout);
        self.pending_bytes += get_request_size(&request);
        self.pending.insert(
            counter,
            PendingCall {
                token,
                request,
                submission_time: context.now,
                deadline,
                gate,
                release_time: None,
                was_transmitted: false,
            },
        );
        self.deadlines.insert((deadline, counter));
        self.detached_count += usize::from(token.is_none());
        if self.admission.add_call(gate, counter, context.directory.live_peer_count()) {
            self.enqueue_call(context, outbox, counter);
        }
    }

    /// Fills the window of `gate`. Calls that have too little time left end with `code` instead.
    fn release_calls(&mut self, context: &Context, outbox: &mut Outbox, gate: ShardId, code: ErrorCode) {
        while let Some(counter) = self.admission.release_call(gate) {
            let is_too_late = |call: &PendingCall| {
                self.admission.is_too_late(gate, call.request.timeout, call.deadline - context.now)
            };
            if !self.pending.get(&counter).is_some_and(is_too_late) {
                self.enqueue_call(context, outbox, counter);
            } else if let Some(PendingCall { token, request, .. }) = self.remove_call(context.now, counter) {
                let Request { group, timeout, .. } = &request;
                let message = format!("the shard of group {group:?} is too slow for a timeout of {timeout:.1?}");
                self.completions
                    .extend(token.map(|token| (token, Err(create_local_error(&request, false, code, message)))));
            }
        }
    }

    /// Appends a call that admission control has released to its group's queue.
    fn enqueue_call(&mut self, context: &Context, outbox: &mut Outbox, counter: u64) {
        let Some(call) = self.pending.get_mut(&counter) else { return };
        call.release_time = Some(context.now);
        let group = call.request.group.clone();
        let queue = self.queues.entry(group.clone()).or_default();
        queue.counters.push_back(counter);
        if queue.counters.len() == 1 {
            self.transmit_queue(context, outbox, &group);
        } else {
            queue.fill_window(&mut self.pending, outbox);
        }
    }

    fn check_request(&mut self, context: &Context, gate: ShardId, request: &Request) -> Result<(), OperationError> {
        check_limits(context.directory.settings(), &request.operation)?;
        if self.pending_bytes > MAX_PENDING_BYTES {
            let message = format!("this peer has more than {MAX_PENDING_BYTES} bytes of unresolved operations");
            return Err(create_local_error(request, false, ErrorCode::Overloaded, message));
        }
        if is_new_load(request) && self.admission.refuse_call(context.now, gate) {
            return Err(create_overload_error(&request.group));
        }
        let submission_times = self.pending.values().rev().map(|call| call.submission_time);
        if is_new_load(request) && self.congestion.refuse_call(context.now, submission_times) {
            let message = "the cluster receives more operations than its shards can answer";
            return Err(OperationError::refused(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    /// Sends the unresolved calls of `group` to its current primary, from the first one on.
    fn transmit_queue(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        let Some(queue) = self.queues.get_mut(group) else { return };
        queue.primary = outbox.find_primary(context, group);
        self.retries
            .set(group.clone(), context.now + REPLY_TIMEOUT * (1 << queue.timeout_count.min(MAX_TIMEOUT_DOUBLINGS)));
        (queue.sent_count, queue.sent_bytes) = (0, 0);
        queue.fill_window(&mut self.pending, outbox);
    }

    /// Resolves a call. Returns its group if it was still pending.
    pub fn handle_reply(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        counter: u64,
        result: Result<Response, ErrorCode>,
        destinations: Option<DestinationSet>,
    ) -> Option<GroupName> {
        let &PendingCall { gate, release_time, .. } = self.pending.get(&counter)?;
        if let Some(latency) = release_time.map(|time| context.now - time) {
            let peer_count = context.directory.live_peer_count();
            self.congestion.record_reply(context.now, gate, latency, self.pending.len(), peer_count);
            for excess_counter in self.admission.record_reply(context.now, gate, latency) {
                self.refuse_waiting_call(context.now, excess_counter);
            }
        }
        let PendingCall { token, request: Request { group, operation, .. }, .. } =
            self.remove_call(context.now, counter)?;
        if let Some(queue) = self.queues.get_mut(&group).filter(|queue| queue.primary.is_some()) {
            (queue.redirect_count, queue.timeout_count) = (0, 0);
            // An earlier call that is still unresolved has lost its reply, so its timer keeps running.
            if queue.counters.front().is_some_and(|&first| first > counter) {
                self.retries.set(group.clone(), context.now + REPLY_TIMEOUT);
            }
            queue.fill_window(&mut self.pending, outbox);
        }
        self.release_calls(context, outbox, gate, ErrorCode::Overloaded);
        let result = result.map_err(|code| describe_error(code, &group, &operation));
        if let (Ok(Response::Sent { sequence }), Operation::Send { payload, .. }, Some(destinations)) =
            (&result, operation, destinations)
        {
            let message = Broadcast::Message {
                group: group.clone(),
                size_class: SizeClass::from_member_count(destinations.indexes().len()),
                message: Message { sequence: *sequence, sender: context.local_id, payload },
            };
            outbox.outputs.push_back(MemberOutput::Multicast { destinations, lane: Lane::Data, message });
        }
        self.completions.extend(token.map(|token| (token, result)));
        Some(group)
    }

    fn refuse_waiting_call(&mut self, now: Time, counter: u64) {
        if self.pending.get(&counter).is_some_and(|call| is_new_load(&call.request))
            && let Some(PendingCall { token, request, .. }) = self.remove_call(now, counter)
        {
            self.completions.extend(token.map(|token| (token, Err(create_overload_error(&request.group)))));
        }
    }

    pub fn handle_redirect(&mut self, context: &Context, group: &GroupName) {
        if let Some(queue) = self.queues.get_mut(group)
            && queue.primary.take().is_some()
        {
            let delay = FIRST_REDIRECT_DELAY * (1 << queue.redirect_count.min(MAX_REDIRECT_DOUBLINGS));
            queue.redirect_count += 1;
            self.retries.set(group.clone(), context.now + delay);
        }
    }

    /// Sends the calls of each group whose primary has changed.
    pub fn reroute_calls(&mut self, context: &Context, outbox: &mut Outbox, update: &DirectoryUpdate) {
        update.shards.iter().for_each(|&shard| self.admission.handle_primary_change(shard));
        let is_moved =
            |(group, queue): &(&GroupName, &GroupQueue)| outbox.find_primary(context, group) != queue.primary;
        let groups: Vec<GroupName> = self.queues.iter().filter(is_moved).map(|(group, _)| group.clone()).collect();
        for group in groups {
            // The wait for a failover says nothing about the new primary's load.
            for counter in &self.queues[&group].counters {
                self.pending.get_mut(counter).into_iter().for_each(|call| call.release_time = None);
            }
            self.transmit_queue(context, outbox, &group);
        }
    }

    pub fn run_timers(&mut self, context: &Context, outbox: &mut Outbox) {
        let mut shortened_groups = Vec::new();
        while let Some(&(deadline, counter)) = self.deadlines.first()
            && deadline <= context.now
            && let Some(PendingCall { token, request, was_transmitted, gate, release_time, .. }) =
                self.remove_call(context.now, counter)
        {
            release_time.into_iter().for_each(|time| self.admission.record_timeout(gate, context.now - time));
            let message = describe_timeout(context, &request);
            let error = create_local_error(&request, was_transmitted, ErrorCode::Unavailable, message);
            self.completions.extend(token.map(|token| (token, Err(error))));
            shortened_groups.push((request.group, gate));
        }
        for (group, gate) in shortened_groups {
            self.queues.get_mut(&group).into_iter().for_each(|queue| queue.fill_window(&mut self.pending, outbox));
            self.release_calls(context, outbox, gate, ErrorCode::Unavailable);
        }
        while let Some(group) = self.retries.pop_due(context.now) {
            if let Some(queue) = self.queues.get_mut(&group).filter(|queue| queue.primary.is_some()) {
                queue.timeout_count += 1;
                if let Some(call) = queue.counters.front().and_then(|counter| self.pending.get(counter))
                    && self.congestion.explains_silence(context.now, call.gate)
                {
                    self.admission.block_gate(call.gate);
                }
            }
            self.transmit_queue(context, outbox, &group);
        }
    }

    fn remove_call(&mut self, now: Time, counter: u64) -> Option<PendingCall> {
        let call = self.pending.remove(&counter)?;
        self.pending_bytes -= get_request_size(&call.request);
        self.deadlines.remove(&(call.deadline, counter));
        self.detached_count -= usize::from(call.token.is_none());
        self.admission.remove_call(now, call.gate, counter);
        let group = &call.request.group;
        if let Some(queue) = self.queues.get_mut(group)
            && let Ok(index) = queue.counters.binary_search(&counter)
        {
            queue.counters.remove(index);
            if index < queue.sent_count {
                queue.sent_count -= 1;
                queue.sent_bytes -= get_request_size(&call.request);
            }
            if queue.counters.is_empty() {
                self.queues.remove(group);
                self.retries.cancel(group);
            }
        }
        Some(call)
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Returns the number of unresolved calls whose result no caller waits for.
    pub fn get_detached_count(&self) -> usize {
        self.detached_count
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadlines.first().map(|(deadline, _)| *deadline).into_iter().chain(self.retries.get_earliest()).min()
    }
}

/// Returns the size of the call.
fn transmit_call(
    pending: &mut BTreeMap<u64, PendingCall>,
    outbox: &mut Outbox,
    primary: Endpoint,
    counter: u64,
    previous: Option<u64>,
) -> usize {
    let floor = pending.first_key_value().map_or(counter, |(&first, _)| first);
    let Some(call) = pending.get_mut(&counter) else { return 0 };
    outbox.statistics.call_retry_count += u64::from(call.was_transmitted);
    call.was_transmitted = true;
    let Request { group, operation, session, .. } = call.request.clone();
    let message = ToShard::Call(Call { counter, previous, floor, session, group, operation });
    outbox.send_to_shard(primary, Lane::Data, message);
    get_request_size(&call.request)
}

/// Returns whether overload may refuse `request`. Other operations are rare or reduce the load, and a retry could not be
/// reported as refused.
fn is_new_load(request: &Request) -> bool {
    matches!(request.operation, Operation::Send { .. } | Operation::Create { .. })
        && request.session.is_none_or(|tag| !tag.is_retry)
}

fn create_overload_error(group: &GroupName) -> OperationError {
    let message = format!("the shard of group {group:?} receives more operations than it can answer");
    OperationError::refused(ErrorCode::Overloaded, message)
}

fn get_request_size(request: &Request) -> usize {
    256 + match &request.operation {
        Operation::Send { payload, .. } => payload.len(),
        Operation::Create { members, .. } => size_of_val(members.as_slice()),
        _ => 0,
    }
}

fn check_limits(settings: &ClusterSettings, operation: &Operation) -> Result<(), OperationError> {
    let (code, subject, value, limits) = match operation {
        Operation::Send { idempotency_key: Some(key), .. } if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
            (ErrorCode::InvalidRequest, "idempotency key length", key.len(), 1..=MAX_IDEMPOTENCY_KEY_BYTES)
        }
        Operation::Send { payload, .. } => {
            (ErrorCode::PayloadTooLarge, "payload length", payload.len(), 0..=settings.max_payload_bytes as usize)
        }
        Operation::Create { members, .. } => {
            (ErrorCode::InvalidRequest, "member count", members.len(), 0..=MAX_GROUP_MEMBERS)
        }
        Operation::ListMembers { limit, .. } => {
            (ErrorCode::InvalidRequest, "page limit", *limit as usize, 1..=MAX_PAGE_MEMBERS as usize)
        }
        _ => return Ok(()),
    };
    if limits.contains(&value) {
        return Ok(());
    }
    let (low, high) = limits.into_inner();
    Err(OperationError::refused(code, format!("the {subject} must be {low} to {high}, got {value}")))
}

fn describe_timeout(context: &Context, Request { group, timeout, .. }: &Request) -> String {
    let shard = context.directory.find_shard(group.get_hash());
    let has_primary = context.directory.get_primary(shard).is_some();
    let cause = if has_primary { "" } else { ": it has no primary; `listcast status` gives the reason" };
    format!("shard {shard} of group {group:?} did not answer within {timeout:.1?}{cause}")
}

/// Creates the error of a call that its shard has not answered.
fn create_local_error(request: &Request, was_transmitted: bool, code: ErrorCode, message: String) -> OperationError {
    let is_read = matches!(request.operation, Operation::Describe | Operation::ListMembers { .. });
    if !is_read && (was_transmitted || request.session.is_some_and(|tag| tag.is_retry)) {
        OperationError::unknown(code, message)
    } else {
        OperationError::refused(code, message)
    }
}

/// Turns a shard's error code into an error with a message.
pub(crate) fn describe_error(code: ErrorCode, group: &GroupName, operation: &Operation) -> OperationError {
    let message = match (code, operation) {
        (ErrorCode::GroupNotFound, _) => format!("group {group:?} does not exist"),
        (ErrorCode::GroupExists, _) => format!("group {group:?} exists already"),
        (ErrorCode::NotMember, _) => format!("this peer is not a member of group {group:?}"),
        (ErrorCode::Forbidden, _) => format!("this peer is not an admin of group {group:?}"),
        (ErrorCode::StorageFull, _) => format!("the disk of the shard of group {group:?} is full or at its quota"),
        (ErrorCode::Overloaded, _) => {
            format!(
                "a new member has {MAX_UNCONFIRMED_MEMBERSHIPS} past memberships of group {group:?} with unread messages"
            )
        }
        (ErrorCode::Superseded, _) => format!("a later operation of this session on group {group:?} took effect first"),
        (ErrorCode::SessionExpired, _) => {
            return OperationError::unknown(code, format!("the shard of group {group:?} has forgotten this session"));
        }
        (ErrorCode::InvalidRequest, Operation::Ack { sequence }) => {
            format!("group {group:?} has no message with sequence {sequence} yet")
        }
        (ErrorCode::InvalidRequest, Operation::SetAdmin { .. }) => {
            format!("group {group:?} needs 1 to {MAX_GROUP_MEMBERS} admins")
        }
        (ErrorCode::InvalidRequest, _) => format!("group {group:?} has reached {MAX_GROUP_MEMBERS} members"),
        _ => format!("the shard of group {group:?} refused the operation: {code:?}"),
    };
    OperationError::refused(code, message)
}
