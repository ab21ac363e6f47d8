//! The sends that are not saved. Each waits for a list of the members that was asked for after its submission, and is then
//! multicast once. So its outcome is never unknown, and one query serves all waiting sends of a group.
//!
//! They use none of the credit and the queues of the calls. A send follows the earlier calls of its group, and holds back the
//! later ones that change the group. If an earlier call has ended as unknown, the send follows a *fence*: a logged read, after which
//! the shard drops that call.

use super::abandoned_calls::AbandonedCalls;
use super::errors::describe_timeout;
use super::{
    Calls, MAX_REPLY_TIMEOUT, MIN_REDIRECT_DELAY, MIN_REPLY_TIMEOUT, OVERLOAD_MESSAGE, PendingCall, get_request_size,
};
use crate::outbox::{MemberOutput, Outbox};
use listcast_directory::Context;
use listcast_group::delivery::Broadcast;
use listcast_group::protocol::ToShard;
use listcast_group::transient::{MemberAnswer, MemberQuery, TransientMessage};
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Refusal, RefusalReason, Request, Response};
use listcast_wire::{Backoff, Endpoint, Lane, Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A send is refused as `overloaded` if the sizes of the waiting sends of its group and of this peer add up to more.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// A flush multicasts about this much, which the buffer of a local subscriber takes.
const MAX_FLUSH_BYTES: usize = 48 << 10;
/// A query waits this long at most for the answer to the previous one of its group.
const MAX_ANSWER_WAIT: Duration = Duration::from_millis(5);

struct PendingSend {
    token: u64,
    counter: u64,
    /// The ID that is reserved for its fence. It separates the calls that were submitted before it from the later ones.
    previous_call: u64,
    deadline: Time,
    request: Request,
}

/// The waiting sends of one group.
#[derive(Default)]
struct SendQueue {
    sends: VecDeque<PendingSend>,
    pending_bytes: usize,
    /// The counter of the last query, its receiver and its time.
    query: Option<(u64, Option<Endpoint>, Time)>,
    /// The answer to the latest answered query, and its counter.
    answer: Option<(u64, MemberAnswer)>,
    /// The highest counter of the group that was logged while this queue existed.
    logged_counter: u64,
    retry_time: Time,
    backoff: Backoff,
}

#[derive(Default)]
pub(crate) struct TransientSends {
    queues: FxHashMap<GroupName, SendQueue>,
    pending_bytes: usize,
    last_counter: u64,
    multicast_count: u64,
    pub(super) abandoned_calls: AbandonedCalls,
    deadlines: BTreeMap<(Time, u64), GroupName>,
    /// When each group must be advanced.
    timers: Timers<GroupName>,
    /// The time of the last flush that multicast something, and the size of that.
    flush_usage: (Time, usize),
}

impl TransientSends {
    pub fn get_pending_count(&self) -> usize {
        self.deadlines.len()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let deadline = (!self.queues.is_empty()).then(|| self.deadlines.first_key_value())??.0.0;
        Some(self.timers.get_earliest().map_or(deadline, |time| time.min(deadline)))
    }

    /// Returns whether the call `id` must wait for an earlier send.
    pub fn holds_call(&self, id: u64, Request { group, operation, .. }: &Request) -> bool {
        !self.queues.is_empty()
            && operation.as_send().is_none()
            && !operation.is_read()
            && self.queues.get(group).is_some_and(|queue| queue.sends[0].previous_call < id)
    }

    pub fn record_logged_call(&mut self, group: &GroupName, counter: u64) {
        self.abandoned_calls.record_logged_call(group, counter);
        if let Some(queue) = (!self.queues.is_empty()).then(|| self.queues.get_mut(group)).flatten() {
            queue.logged_counter = queue.logged_counter.max(counter);
        }
    }

    /// Makes the next flush advance the sends of `group`.
    pub fn wake_group(&mut self, group: &GroupName) {
        if !self.queues.is_empty() && self.queues.contains_key(group) {
            self.timers.set(group.clone(), Time::default());
        }
    }

    /// Returns whether a team's token has authorized a waiting send of `group`.
    pub fn has_team_token(&self, group: &GroupName) -> bool {
        self.queues.get(group).is_some_and(|queue| queue.sends.iter().any(|send| send.request.token_id.is_some()))
    }

    pub fn handle_answer(&mut self, now: Time, MemberQuery { group, counter }: MemberQuery, answer: MemberAnswer) {
        if let Some(queue) = self.queues.get_mut(&group)
            && queue.sends[0].counter <= counter
            && queue.query.is_some_and(|query| counter <= query.0)
            && queue.answer.as_ref().is_none_or(|earlier| earlier.0 < counter)
        {
            queue.answer = Some((counter, answer));
            queue.backoff.reset();
            queue.retry_time = queue.retry_time.max(now + MIN_REPLY_TIMEOUT);
            self.timers.set(group, Time::default());
        }
    }

    pub fn handle_redirect(&mut self, now: Time, group: &GroupName) {
        if let Some(queue) = self.queues.get_mut(group) {
            queue.retry_time = now + queue.backoff.next_delay(MIN_REDIRECT_DELAY, MIN_REPLY_TIMEOUT);
            self.wake_group(group);
        }
    }

    /// Must follow each change of the directory, which may name other primaries.
    pub fn wake_all_groups(&mut self) {
        self.queues.keys().for_each(|group| self.timers.set(group.clone(), Time::default()));
    }

    fn check_request(&self, context: &Context, request: &Request) -> Result<(), OperationError> {
        if request.session.is_some_and(|tag| tag.is_retry) {
            let message =
                "a send with durable=false is not repeated, because an earlier attempt may have been multicast";
            return Err(OperationError::unknown(ErrorCode::Unavailable, message));
        }
        request.operation.check_limits(context.directory.settings().max_payload_bytes)?;
        let (group, total_bytes) = (&request.group, self.pending_bytes);
        let group_bytes = self.queues.get(group).map_or(0, |queue| queue.pending_bytes);
        if group_bytes + total_bytes > MAX_PENDING_BYTES {
            let message = format!(
                "this peer has {total_bytes} bytes of waiting transient sends, {group_bytes} for group {group:?}"
            );
            return Err(OperationError::refused(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}

impl Calls {
    pub fn submit_transient(&mut self, context: &Context, token: u64, request: Request) {
        let shard = context.directory.find_group_shard(&request.group);
        let result = self.transients.check_request(context, &request);
        if let Err(error) = result.and_then(|()| super::check_isolation(context, shard)) {
            return self.completions.push_back((token, Err(error)));
        }
        let (sends, size) = (&mut self.transients, get_request_size(&request));
        self.last_id += 1;
        sends.last_counter += 1;
        sends.pending_bytes += size;
        let (counter, deadline) = (sends.last_counter, context.now + request.timeout);
        sends.deadlines.insert((deadline, counter), request.group.clone());
        sends.timers.set(request.group.clone(), Time::default());
        let queue = sends.queues.entry(request.group.clone()).or_default();
        queue.pending_bytes += size;
        queue.sends.push_back(PendingSend { token, counter, previous_call: self.last_id, deadline, request });
    }

    pub(super) fn advance_transients(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.transients.queues.is_empty() {
            return;
        }
        while let Some(group) = self.transients.timers.pop_due(context.now) {
            self.multicast_transients(context, outbox, &group);
            self.query_members(context, outbox, &group);
            self.release_calls(context, outbox, &group);
        }
        while let Some((&(deadline, counter), group)) = self.transients.deadlines.first_key_value()
            && deadline <= context.now
        {
            let group = group.clone();
            let index = self.transients.queues[&group].sends.partition_point(|send| send.counter < counter);
            let request = &self.transients.queues[&group].sends[index].request;
            let message = format!("the members could not be confirmed: {}", describe_timeout(context, request));
            self.finish_transient(&group, index, Err(OperationError::refused(ErrorCode::Unavailable, message)));
            self.release_calls(context, outbox, &group);
        }
    }

    /// Transmits the calls of `group` that no send or ack holds back any more.
    pub(super) fn release_calls(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        if let Some(shard) = self.queues.get(group).map(|queue| queue.shard) {
            self.schedule_group(group);
            self.fill_window(context, outbox, shard);
        }
    }

    /// Ends the sends of `group` that have their answer, as far as this flush has room.
    fn multicast_transients(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        if self.transients.flush_usage.0 != context.now {
            self.transients.flush_usage = (context.now, 0);
        }
        while let Some(queue) = self.transients.queues.get_mut(group) {
            let PendingSend { counter, ref request, .. } = queue.sends[0];
            queue.answer.take_if(|answer| answer.0 < counter);
            let (Some((_, answer)), Operation::SendTransient { payload }) = (&queue.answer, &request.operation) else {
                return;
            };
            let result = match answer {
                _ if let Some(id) = request.token_id.map(u64::from)
                    && context.directory.tenancy().is_token_revoked(id) =>
                {
                    Err(Refusal { reason: RefusalReason::TokenRevoked, value: id }.into_error(group))
                }
                MemberAnswer::Refused(refusal) => Err(refusal.into_error(group)),
                MemberAnswer::Overloaded => Err(OperationError::refused(ErrorCode::Overloaded, OVERLOAD_MESSAGE)),
                MemberAnswer::Confirmed(members) if !members.may_send && !request.is_operator => {
                    Err(Refusal::from(RefusalReason::NotMember).into_error(group))
                }
                MemberAnswer::Confirmed(_) if self.fan_out_pauses.is_paused(context.now, group) => {
                    let message = format!("the saved messages of group {group:?} wait for their fan-out");
                    Err(OperationError::refused(ErrorCode::Overloaded, message))
                }
                MemberAnswer::Confirmed(_) if self.transients.flush_usage.1 >= MAX_FLUSH_BYTES => return,
                MemberAnswer::Confirmed(members) => {
                    self.transients.flush_usage.1 += get_request_size(request);
                    self.transients.multicast_count += 1;
                    let body = listcast_wire::encode(&Broadcast::Transient(TransientMessage {
                        group: group.as_str(),
                        log_index: members.log_index,
                        sender: context.local_id,
                        source: context.local,
                        number: self.transients.multicast_count,
                        payload,
                    }));
                    let destinations = members.destinations.clone();
                    outbox.outputs.push_back(MemberOutput::Multicast { destinations, lane: Lane::Unreliable, body });
                    Ok(Response::TransientSent)
                }
            };
            self.finish_transient(group, 0, result);
        }
    }

    /// Asks for the members if sends of `group` lack an answer, and sets the group's timer.
    fn query_members(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        let now = context.now;
        let reply_timeout = MIN_REPLY_TIMEOUT.max(2 * self.reply_latency.get_timeout());
        let first_call = self.queues.get(group).map_or(u64::MAX, |queue| queue.ids[0]);
        let Some(queue) = self.transients.queues.get_mut(group) else { return };
        if queue.answer.is_some() {
            // The next flush has room again.
            return self.transients.timers.set(group.clone(), now + Duration::from_micros(1));
        }
        // The end of the earlier call or ack wakes the group.
        let mut ready_count = queue.sends.partition_point(|send| send.previous_call < first_call);
        if self.ack_barriers.has_group(group) {
            let is_ready = |send: &&PendingSend| !self.ack_barriers.holds_call(send.previous_call, &send.request);
            ready_count = queue.sends.range(..ready_count).take_while(is_ready).count();
        }
        let Some(counter) = ready_count.checked_sub(1).map(|index| queue.sends[index].counter) else { return };
        if self.transients.abandoned_calls.get_highest_counter(group) > queue.logged_counter {
            let id = queue.sends[0].previous_call;
            return self.insert_fence(context, outbox, group, id);
        }
        let primary = outbox.find_primary(context, group);
        let unanswered = queue.query.filter(|query| query.0 >= queue.sends[0].counter && query.1 == primary);
        let mut due_time = match unanswered {
            Some((asked, _, time)) if asked < counter => queue.retry_time.min(time + MAX_ANSWER_WAIT),
            Some(_) => queue.retry_time,
            None => now,
        };
        if due_time <= now {
            let is_repetition = unanswered.is_some() && queue.retry_time <= now;
            if is_repetition {
                queue.retry_time = now + queue.backoff.next_delay(reply_timeout, MAX_REPLY_TIMEOUT);
                outbox.statistics.call_retry_count += 1;
            } else if unanswered.is_none() {
                queue.retry_time = now + reply_timeout;
            }
            // A reliable repetition makes the transport find a detour or report a dead primary.
            let lane = if is_repetition { Lane::Data } else { Lane::Recoverable };
            let create_message = || ToShard::QueryMembers(MemberQuery { group: group.clone(), counter });
            primary.into_iter().for_each(|primary| outbox.send_to_shard(primary, lane, create_message()));
            (queue.query, due_time) = (Some((counter, primary, now)), queue.retry_time);
        }
        self.transients.timers.set(group.clone(), due_time);
    }

    /// Queues a fence before the calls of `group`, unless one of those is transmitted and serves as one. Its end wakes the group.
    fn insert_fence(&mut self, context: &Context, outbox: &Outbox, group: &GroupName, id: u64) {
        let queue = self.queues.get(group);
        if queue.is_none_or(|queue| self.pending[queue.ids[0]].counter.is_none()) {
            let shard = queue.map_or_else(|| context.directory.find_group_shard(&group), |queue| queue.shard);
            let call = PendingCall::new(None, Request::new(group.clone(), Operation::Describe), 0, context.now);
            self.insert_call(context, outbox, (id, shard), call);
        }
    }

    fn finish_transient(&mut self, group: &GroupName, index: usize, result: Result<Response, OperationError>) {
        let sends = &mut self.transients;
        let queue = sends.queues.get_mut(group).expect("a pending send is queued");
        let send = queue.sends.remove(index).expect("index is that of a queued send");
        let size = get_request_size(&send.request);
        queue.pending_bytes -= size;
        sends.pending_bytes -= size;
        sends.deadlines.remove(&(send.deadline, send.counter));
        if queue.sends.is_empty() {
            sends.queues.remove(group);
            sends.timers.cancel(group);
        }
        self.completions.push_back((send.token, result));
    }
}
