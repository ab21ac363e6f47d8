//! The calls in flight: numbering, transmission within each shard's credit, retries, timeouts and the sender's fan-out.

mod abandoned_calls;
mod ack_barriers;
mod backlogs;
mod base_latency;
mod errors;
mod excess;
mod fan_out_pauses;
mod latency_window;
mod overload_log;
mod pending;
mod silence;
#[cfg(test)]
mod tests;
mod transients;
mod usual_rate;
mod window;

use crate::outbox::{MemberOutput, Outbox};
use errors::{create_local_error, describe_timeout};
use latency_window::LatencyWindow;
use listcast_directory::{Context, ShardId};
use listcast_group::credit::{CALL_OVERHEAD_BYTES, Credit};
use listcast_group::delivery::FanOut;
use listcast_group::protocol::{Call, ToShard};
use listcast_group::{
    ErrorCode, GroupName, MAX_PAGE_BYTES, Operation, OperationError, Refusal, RefusalReason, Request, Response,
};
use listcast_wire::timing::{self, Stage};
use listcast_wire::{Backoff, Endpoint, HomeIndex, Lane, RoundTripEstimator, Time, Timers};
use overload_log::{LineLimiter, OverloadRule};
use pending::PendingCalls;
use rustc_hash::FxHashMap;
use silence::{MAX_PROBE_INTERVAL, MIN_SILENCE_TIMEOUT, Silence};
use std::collections::VecDeque;
use std::time::Duration;
use window::{MAX_BURST_BYTES, ShardWindow};

/// A call is refused as `overloaded` if the sizes of the unresolved calls of its group, of its shard and of this peer add
/// up to more. One group gets a third of this and one shard half, so neither causes a refusal elsewhere.
const MAX_PENDING_BYTES: usize = 96 << 20;
/// A shorter reply timeout would repeat calls that a scheduler or a disk has merely delayed.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// Applies while packet loss is measured, when a late reply is more likely lost than queued.
const MIN_LOSSY_REPLY_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_REDIRECT_DELAY: Duration = Duration::from_millis(1);
const OVERLOAD_MESSAGE: &str = "the group's shard is offered more operations than it can take";

struct PendingCall {
    /// A fence has none.
    token: Option<u64>,
    /// Set from the first transmission on.
    counter: Option<u64>,
    request: Request,
    page_bytes: usize,
    submission_time: Time,
    /// The first transmission to the present primary.
    transmit_time: Option<Time>,
    /// Whether more than one of its transmissions may reach a primary.
    is_repeated: bool,
    /// The group's home at the first transmission. Only that range can have a record of an earlier execution.
    first_home: Option<HomeIndex>,
}

impl PendingCall {
    fn new(token: Option<u64>, request: Request, page_bytes: usize, submission_time: Time) -> Self {
        let (counter, transmit_time, is_repeated, first_home) = Default::default();
        Self { token, counter, request, page_bytes, submission_time, transmit_time, is_repeated, first_home }
    }
}

/// The unresolved calls of one group.
struct GroupQueue {
    ids: VecDeque<u64>,
    shard: ShardId,
    /// The primary that the calls are sent to, or `None` while they wait for a retry.
    primary: Option<Endpoint>,
    pending_bytes: usize,
    /// The size of the call that has created this queue.
    first_call_bytes: usize,
    /// The number and the size of the first calls, which were sent to `primary`.
    sent_count: usize,
    sent_bytes: usize,
    /// Limits `sent_bytes` while the shard has other callers, and once the group has waited for its fan-out.
    window: LatencyWindow,
    has_been_paused: bool,
    /// Their share of [`ShardWindow::page_bytes`].
    page_bytes: usize,
    /// Whether the group is in [`ShardWindow::waiting_groups`] or [`ShardWindow::reading_groups`].
    is_waiting: bool,
    /// The calls that the last reply timeout repeated. It starts at one, because most late replies are only queued.
    repeated_count: usize,
    backoff: Backoff,
}

impl GroupQueue {
    fn new(shard: ShardId, primary: Option<Endpoint>, first_call_bytes: usize) -> Self {
        let (ids, backoff) = Default::default();
        Self {
            ids,
            shard,
            primary,
            pending_bytes: 0,
            first_call_bytes,
            sent_count: 0,
            sent_bytes: 0,
            window: LatencyWindow::default(),
            has_been_paused: false,
            page_bytes: 0,
            is_waiting: false,
            repeated_count: 0,
            backoff,
        }
    }
}

#[derive(Default)]
pub(crate) struct Calls {
    last_id: u64,
    pending: PendingCalls,
    pending_bytes: usize,
    queues: FxHashMap<GroupName, GroupQueue>,
    /// The sum over `queues`. Unlike their calls in flight, it does not grow with a flood of a few groups.
    first_call_bytes: usize,
    windows: FxHashMap<ShardId, ShardWindow>,
    backlogs: backlogs::Backlogs,
    overdue_sends: excess::OverdueSends,
    retries: Timers<GroupName>,
    pauses: Timers<ShardId>,
    pub fan_out_pauses: fan_out_pauses::FanOutPauses,
    probes: Timers<ShardId>,
    reply_latency: RoundTripEstimator,
    sample_time: Time,
    /// Whether the last reply reported overload. A late reply is then queued, and repeating its call would add load.
    has_seen_overload: bool,
    refusal_lines: LineLimiter,
    slow_call_lines: LineLimiter,
    ack_barriers: ack_barriers::AckBarriers,
    pub transients: transients::TransientSends,
    pub completions: VecDeque<(u64, Result<Response, OperationError>)>,
}

impl Calls {
    pub fn submit_request(&mut self, context: &Context, outbox: &mut Outbox, token: u64, request: Request) {
        request.operation.record_stage(Stage::Submitted);
        let (group, size) = (request.group.clone(), get_request_size(&request));
        let find_shard = || context.directory.find_group_shard(&group);
        let shard = self.queues.get(&group).map_or_else(find_shard, |queue| queue.shard);
        if let Err(error) = self.check_request(context, shard, &request) {
            return self.completions.push_back((token, Err(error)));
        }
        if self.windows.len() == self.windows.capacity() {
            self.windows.retain(|_, window| !window.is_obsolete(context.now));
            self.windows.reserve(self.windows.len() + 1);
        }
        self.last_id += 1;
        if request.operation.as_send().is_some() {
            self.backlogs.add_send(context.now, request.source, size);
        }
        let window = self.windows.entry(shard).or_default();
        let page_bytes = estimate_page_size(context, &request, self.queues.contains_key(&group));
        let has_reserve = window.has_reserve(context.now, is_new_load(&request))
            && (window.has_room_for_page() || page_bytes == 0)
            && !self.fan_out_pauses.is_paused(context.now, &group);
        let (source, is_send) = (request.source, is_new_send(&request));
        let call = PendingCall::new(Some(token), request, page_bytes, context.now);
        if context.network.may_be_isolated && call.is_new_write() {
            window.silence.get_or_insert_with(|| Silence::new(context.now));
        }
        let is_held = call.is_held(context.now, window.silence.as_ref())
            || self.transients.holds_call(self.last_id, &call.request)
            || self.ack_barriers.holds_call(self.last_id, &call.request);
        if self.insert_call(context, outbox, (self.last_id, shard), call) == 1 && has_reserve && !is_held {
            return self.transmit_next_call(context, outbox, &group);
        }
        if self.backlogs.is_overloading(context.now, source) && is_send {
            self.overdue_sends.add_send(context.now, self.last_id);
        }
        self.schedule_group(&group);
        self.fill_window(context, outbox, shard);
    }

    /// Queues `call` in the order of its `id`, and returns the length of its group's queue.
    fn insert_call(
        &mut self,
        context: &Context,
        outbox: &Outbox,
        (id, shard): (u64, ShardId),
        call: PendingCall,
    ) -> usize {
        let (group, size) = (&call.request.group, get_request_size(&call.request));
        self.pending_bytes += size;
        self.windows.entry(shard).or_default().pending_bytes += size;
        let queue = self.queues.entry(group.clone()).or_insert_with(|| {
            self.first_call_bytes += size;
            GroupQueue::new(shard, outbox.find_primary(context, group), size)
        });
        match queue.ids.front() {
            Some(&first_id) if id < first_id => queue.ids.push_front(id),
            _ => queue.ids.push_back(id),
        }
        queue.pending_bytes += size;
        self.pending.insert_call(id, call);
        queue.ids.len()
    }

    fn check_request(&mut self, context: &Context, shard: ShardId, request: &Request) -> Result<(), OperationError> {
        request.operation.check_limits(context.directory.settings().max_payload_bytes)?;
        let (window, group) = (self.windows.get(&shard), &request.group);
        let group_bytes = self.queues.get(group).map_or(0, |queue| queue.pending_bytes);
        if group_bytes + window.map_or(0, |window| window.pending_bytes) + self.pending_bytes > MAX_PENDING_BYTES {
            let total_bytes = self.pending_bytes;
            let message = format!(
                "this peer has {total_bytes} bytes of unresolved operations, {group_bytes} for group {group:?}"
            );
            self.log_refusal(context, shard, OverloadRule::PendingLimit);
            return Err(create_local_error(request, false, ErrorCode::Overloaded, message));
        }
        if is_new_load(request) && window.is_some_and(|window| window.is_pause_too_long(context.now, context.now)) {
            self.log_refusal(context, shard, OverloadRule::PrimaryPause);
            return Err(OperationError::refused(ErrorCode::Overloaded, OVERLOAD_MESSAGE));
        }
        self.check_admission(context, request)?;
        if is_new_load(request) { check_isolation(context, shard) } else { Ok(()) }
    }

    /// Transmits the calls of the groups that no longer wait for their fan-out.
    pub fn resume_groups(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        has_backlog: impl Fn(&GroupName, Endpoint) -> bool,
    ) {
        if self.fan_out_pauses.poll_timeout().is_none() {
            return;
        }
        let were_all_paused = self.fan_out_pauses.are_all_paused();
        for group in self.fan_out_pauses.take_resumed_groups(context.now, has_backlog) {
            if let Some(shard) = self.queues.get(&group).map(|queue| queue.shard) {
                self.schedule_group(&group);
                self.fill_window(context, outbox, shard);
            }
        }
        if were_all_paused && !self.fan_out_pauses.are_all_paused() {
            let waiting = self.windows.iter().filter(|(_, window)| !window.paused_groups.is_empty());
            Vec::from_iter(waiting.map(|(&shard, _)| shard))
                .into_iter()
                .for_each(|shard| self.fill_window(context, outbox, shard));
        }
    }

    /// Lets `group` wait for credit if it has a call to transmit.
    fn schedule_group(&mut self, group: &GroupName) {
        if let Some(queue) = self.queues.get_mut(group)
            && queue.sent_count < queue.ids.len()
            && queue.primary.is_some()
            && !std::mem::replace(&mut queue.is_waiting, true)
        {
            let waiting_groups = &mut self.windows.entry(queue.shard).or_default().waiting_groups;
            // A repetition goes first, because its shard forgets its counter once enough later ones have passed it.
            match self.pending[queue.ids[queue.sent_count]].counter {
                Some(_) => waiting_groups.push_front(group.clone()),
                None => waiting_groups.push_back(group.clone()),
            }
        }
    }

    /// Transmits or refuses one call of each waiting group in turn, until one must wait for the credit of `shard`.
    fn fill_window(&mut self, context: &Context, outbox: &mut Outbox, shard: ShardId) {
        while let Some(window) = self.windows.get_mut(&shard) {
            let pause_end = window.get_pause_end(context.now);
            pause_end.into_iter().for_each(|time| self.pauses.set(shard, time));
            let Some(group) = window.pop_next_group(self.fan_out_pauses.are_all_paused()) else { return };
            let Some(queue) = self.queues.get_mut(&group).filter(|queue| queue.shard == shard) else { continue };
            queue.is_waiting = false;
            let Some(&id) = queue.ids.get(queue.sent_count) else { continue };
            let PendingCall { ref request, page_bytes, submission_time, transmit_time, .. } = self.pending[id];
            // A call that would time out in flight is refused while that is still true.
            let needed_time = (request.timeout / 2).min(2 * self.reply_latency.get_timeout());
            let is_too_late = context.now + needed_time > submission_time + request.timeout;
            let is_send = transmit_time.is_none() && is_new_send(request);
            if is_send
                && window.is_late(context.now, submission_time, queue)
                && self.backlogs.record_late_send(context.now, request.source, submission_time)
            {
                self.overdue_sends.request_scan(context.now);
            }
            let is_excess = is_send
                && window.is_overdue(context.now, submission_time)
                && self.backlogs.is_overloading(context.now, request.source);
            match transmit_time {
                None if is_excess => self.refuse_excess(context, id),
                None if is_new_load(request) && window.is_pause_too_long(context.now, submission_time) => {
                    self.log_refusal(context, shard, OverloadRule::PrimaryPause);
                    self.fail_call(id, ErrorCode::Overloaded, OVERLOAD_MESSAGE.into())
                }
                None if is_too_late => self.fail_call(id, ErrorCode::Unavailable, describe_timeout(context, request)),
                // The end of those sends or acks schedules the group again.
                _ if self.transients.holds_call(id, request) || self.ack_barriers.holds_call(id, request) => continue,
                _ if self.pending[id].is_held(context.now, window.silence.as_ref()) => {
                    self.hold_group(context, outbox, group);
                    continue;
                }
                _ if !window.has_room_for_page() && page_bytes > 0 => {
                    queue.is_waiting = true;
                    window.reading_groups.push_back(group.clone());
                }
                _ if is_send && self.fan_out_pauses.is_paused_with_all(context.now, &group) => {
                    (queue.is_waiting, queue.has_been_paused) = (true, true);
                    window.paused_groups.push_back(group);
                    continue;
                }
                // The end of the pause, or of one of its calls, schedules the group again.
                _ if is_send && self.fan_out_pauses.is_paused(context.now, &group) => {
                    queue.has_been_paused = true;
                    continue;
                }
                _ if window.is_group_full(queue, self.first_call_bytes) => continue,
                _ if pause_end.is_some() || window.is_full() => {
                    queue.is_waiting = true;
                    return window.waiting_groups.push_front(group);
                }
                _ => self.transmit_next_call(context, outbox, &group),
            }
            self.schedule_group(&group);
        }
    }

    fn transmit_next_call(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        let reply_timeout = self.get_reply_timeout(context);
        let Some(queue) = self.queues.get_mut(group).filter(|queue| queue.primary.is_some()) else { return };
        let window = self.windows.entry(queue.shard).or_default();
        let call = self.pending.assign_counter(queue.ids[queue.sent_count]);
        call.request.operation.record_stage(Stage::CallQueued);
        call.is_repeated = call.transmit_time.replace(context.now).is_some();
        if !call.is_repeated {
            call.first_home = context.directory.find_home_index(group);
        }
        outbox.statistics.call_retry_count += u64::from(call.is_repeated);
        // A read may wait at its shard for as long as its caller has asked.
        if !call.request.operation.is_read() {
            window.silence.get_or_insert_with(|| Silence::new(context.now + reply_timeout.max(MIN_SILENCE_TIMEOUT)));
        }
        let size = get_request_size(&call.request);
        window.prepare_transmission(context.now, queue.primary);
        window.in_flight_bytes += size;
        window.page_bytes += call.page_bytes;
        queue.page_bytes += call.page_bytes;
        window.is_pipeline |= window.in_flight_bytes > MAX_BURST_BYTES;
        if queue.sent_count == 0 {
            self.retries.set(group.clone(), context.now + reply_timeout);
        }
        let lane = if window.is_pipeline { Lane::Data } else { Lane::Recoverable };
        send_call(context, &self.pending, outbox, (queue, queue.sent_count), lane);
        queue.sent_count += 1;
        queue.sent_bytes += size;
    }

    fn get_reply_timeout(&self, context: &Context) -> Duration {
        if context.now < context.network.lossy_until && !self.has_seen_overload {
            return MIN_LOSSY_REPLY_TIMEOUT.max(self.reply_latency.get_timeout());
        }
        let min_timeout = if self.has_seen_overload { MAX_REPLY_TIMEOUT } else { MIN_REPLY_TIMEOUT };
        min_timeout.max(2 * self.reply_latency.get_timeout())
    }

    /// Resolves a call. Returns its group and operation if it was still pending.
    pub fn handle_reply(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        counter: u64,
        result: Result<Response, Refusal>,
        fan_out: Option<FanOut>,
        credit: Credit,
    ) -> Option<(GroupName, Operation)> {
        let id = self.pending.find_id(counter)?;
        let (PendingCall { token, request, submission_time, transmit_time, .. }, shard) = self.remove_call(id)?;
        // That refusal may answer a call that is not logged.
        if !result.as_ref().is_err_and(|refusal| refusal.reason == RefusalReason::SessionExpired) {
            self.transients.record_logged_call(&request.group, counter);
        }
        let (size, Request { group, operation, source, .. }) = (get_request_size(&request), request);
        // The replies that one stall has delayed are one sample.
        if let Some(time) = transmit_time.filter(|&time| context.now - self.sample_time >= (context.now - time) / 8) {
            self.reply_latency.add_sample(context.now - time);
            self.sample_time = context.now;
        }
        if operation.as_send().is_some() {
            self.backlogs.record_answer(context.now, source, size);
        }
        self.has_seen_overload = credit.overload_pause_millis.is_some();
        // After a redirect, the timer restarts the queue, which must not wait for a reply timeout.
        if let Some(queue) = self.queues.get_mut(&group).filter(|queue| queue.sent_count > 0 && queue.primary.is_some())
        {
            if queue.ids[0] > id {
                queue.backoff.reset();
                self.retries.set(group.clone(), context.now + self.get_reply_timeout(context));
            } else if operation.as_send().is_some() {
                repeat_overtaken_sends(context, &mut self.pending, outbox, queue, id);
            }
        }
        let window = self.windows.entry(shard).or_default();
        window.set_credit(context.now, credit);
        if let Some(time) = transmit_time {
            let is_light = self.pending_bytes <= backlogs::MAX_SMALL_BACKLOG_BYTES
                && !self.backlogs.is_overloading(context.now, source);
            let (queue, is_paused) = (self.queues.get_mut(&group), self.fan_out_pauses.is_paused(context.now, &group));
            window.record_answer(context.now, (size, context.now - time), queue, is_light, is_paused);
            if window.is_saturating() {
                outbox.record_saturation(context.now);
            }
        }
        if let Some(time) = transmit_time.filter(|_| !operation.is_read()) {
            self.log_slow_call(context, shard, submission_time, time);
        }
        self.end_silence(context, outbox, shard);
        self.fill_window(context, outbox, shard);
        let result = result.map_err(|refusal| refusal.into_error(&group));
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded) {
            self.log_refusal(context, shard, OverloadRule::PrimaryRefusal);
        }
        if let (&Ok(Response::Sent { sequence }), Some(send), Some(fan_out)) = (&result, operation.as_send(), fan_out) {
            if let Some(primary) = fan_out.needs_confirmation.then(|| outbox.find_primary(context, &group)).flatten() {
                outbox.send_to_shard(primary, Lane::Recoverable, ToShard::ConfirmFanOut(group.clone(), sequence));
            }
            timing::record_stage(Stage::ReplyRead, send.payload);
            self.fan_out_pauses.record_multicast(context.now, &group);
            let body = fan_out.encode_message(&group, sequence, operation.get_actor(context.local_id), send);
            outbox.outputs.push_back(MemberOutput::Multicast {
                destinations: fan_out.destinations,
                lane: Lane::Data,
                body,
            });
        }
        self.completions.extend(token.map(|token| (token, result)));
        Some((group, operation))
    }

    /// Repeats the calls of `group` after a backoff: its primary is another, is busy, or lacks an earlier call.
    pub fn handle_redirect(&mut self, context: &Context, group: &GroupName) {
        self.transients.handle_redirect(context.now, group);
        let max_delay = MIN_REPLY_TIMEOUT.max(self.reply_latency.get_timeout());
        if let Some(queue) = self.queues.get_mut(group).filter(|queue| queue.sent_count > 0)
            && queue.primary.take().is_some()
        {
            self.retries.set(group.clone(), context.now + queue.backoff.next_delay(MIN_REDIRECT_DELAY, max_delay));
        }
    }

    /// Repeats the calls of `group`, which its primary has shed, once `credit` allows it.
    pub fn handle_busy(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName, credit: Credit) {
        if let Some(queue) = self.queues.get(group) {
            let shard = queue.shard;
            let window = self.windows.entry(shard).or_default();
            window.set_credit(context.now, credit);
            window.is_short_overload = credit.is_short_overload();
            self.has_seen_overload = true;
            self.end_silence(context, outbox, shard);
            self.restart_queue(context, outbox, group);
        }
    }

    /// Repeats the calls of each group whose primary has changed.
    pub fn reroute_calls(&mut self, context: &Context, outbox: &mut Outbox) {
        self.transients.wake_all_groups();
        for (&shard, window) in &mut self.windows {
            window.forget_old_credit(context.directory.get_primary(shard));
        }
        let is_moved = |(group, queue): &(&GroupName, &GroupQueue)| {
            outbox.find_primary(context, group) != queue.primary
                || context.directory.find_group_shard(&group) != queue.shard
        };
        let groups: Vec<GroupName> = self.queues.iter().filter(is_moved).map(|(group, _)| group.clone()).collect();
        groups.iter().for_each(|group| self.restart_queue(context, outbox, group));
        // No answer ends the silence of a shard that has been split.
        self.windows.retain(|shard, _| context.directory.find_shard(*shard.get_hash_range().start()) == *shard);
    }

    /// Sends the unresolved calls of `group` to its current shard and primary, from the first one on.
    fn restart_queue(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        let Some(queue) = self.queues.get_mut(group) else { return };
        let (old_shard, shard) = (queue.shard, context.directory.find_group_shard(&group));
        let old_window = self.windows.entry(old_shard).or_default();
        old_window.in_flight_bytes -= queue.sent_bytes;
        old_window.page_bytes -= std::mem::take(&mut queue.page_bytes);
        old_window.pending_bytes -= queue.pending_bytes;
        self.windows.entry(shard).or_default().pending_bytes += queue.pending_bytes;
        queue.is_waiting &= shard == old_shard;
        (queue.shard, queue.primary) = (shard, outbox.find_primary(context, group));
        (queue.sent_count, queue.sent_bytes) = (0, 0);
        self.retries.cancel(group);
        self.schedule_group(group);
        [old_shard, shard].into_iter().for_each(|shard| self.fill_window(context, outbox, shard));
    }

    /// Repeats the oldest calls of `group`.
    fn repeat_oldest_calls(&mut self, context: &Context, outbox: &mut Outbox, group: &GroupName) {
        if !self.try_charge_repetition(context, outbox, group) {
            return self.retries.set(group.clone(), context.now + MAX_PROBE_INTERVAL);
        }
        let reply_timeout = self.get_reply_timeout(context);
        let Some(queue) = self.queues.get_mut(group) else { return };
        if queue.primary.is_none() || queue.primary != outbox.find_primary(context, group) {
            return self.restart_queue(context, outbox, group);
        }
        queue.repeated_count = queue.sent_count.min(2 * queue.repeated_count + 1);
        // A reliable repetition makes the transport find a detour or report a dead primary. A sample of the senders is
        // enough at first: the retransmissions of thousands would keep a slow primary overloaded.
        let sample_interval = (context.directory.live_peer_count() as u64 / 128).clamp(1, 16);
        let is_sampled = (self.last_id + u64::from(context.local.index.0)).is_multiple_of(sample_interval);
        let lane = if is_sampled || queue.backoff.attempt_count() >= 3 { Lane::Data } else { Lane::Recoverable };
        for index in 0..queue.repeated_count {
            self.pending.get_mut(queue.ids[index]).into_iter().for_each(|call| call.is_repeated = true);
            send_call(context, &self.pending, outbox, (queue, index), lane);
        }
        outbox.statistics.call_retry_count += queue.repeated_count as u64;
        if queue.repeated_count > 0 {
            let delay = queue.backoff.next_delay(4 * reply_timeout.min(MAX_REPLY_TIMEOUT / 4), MAX_REPLY_TIMEOUT);
            self.retries.set(group.clone(), context.now + delay);
        }
    }

    pub fn run_timers(&mut self, context: &Context, outbox: &mut Outbox) {
        outbox.saturated_until.take_if(|time| *time <= context.now);
        while let Some((deadline, id)) = self.pending.get_first_deadline()
            && deadline <= context.now
        {
            let PendingCall { ref request, transmit_time, .. } = self.pending[id];
            let shard = self.queues[&request.group].shard;
            transmit_time.into_iter().for_each(|time| self.windows.entry(shard).or_default().handle_timeout(time));
            self.fail_call(id, ErrorCode::Unavailable, describe_timeout(context, request));
            self.fill_window(context, outbox, shard);
        }
        self.refuse_overdue_sends(context);
        while let Some(group) = self.retries.pop_due(context.now) {
            self.repeat_oldest_calls(context, outbox, &group);
        }
        while let Some(shard) = self.pauses.pop_due(context.now) {
            self.fill_window(context, outbox, shard);
        }
        while let Some(shard) = self.probes.pop_due(context.now) {
            self.repeat_probe(context, outbox, shard);
        }
        self.advance_transients(context, outbox);
    }

    /// Ends a call that its shard has not answered.
    fn fail_call(&mut self, id: u64, code: ErrorCode, message: String) {
        if let Some((PendingCall { token: Some(token), counter, request, transmit_time, .. }, _)) = self.remove_call(id)
        {
            if let Some(counter) = counter.filter(|_| transmit_time.is_some() && !request.operation.is_read()) {
                self.transients.abandoned_calls.insert_call(&request.group, counter);
            }
            let error = create_local_error(&request, transmit_time.is_some(), code, message);
            self.completions.push_back((token, Err(error)));
        }
    }

    /// Returns the call and the shard whose window must be filled.
    fn remove_call(&mut self, id: u64) -> Option<(PendingCall, ShardId)> {
        let call = self.pending.remove_call(id)?;
        let (group, size) = (&call.request.group, get_request_size(&call.request));
        let queue = self.queues.get_mut(group).expect("a pending call is queued");
        let (shard, index) = (queue.shard, queue.ids.partition_point(|&earlier| earlier < id));
        let window = self.windows.entry(shard).or_default();
        queue.ids.remove(index);
        if index < queue.sent_count {
            queue.sent_count -= 1;
            queue.sent_bytes -= size;
            window.in_flight_bytes -= size;
            queue.page_bytes -= call.page_bytes;
            window.page_bytes -= call.page_bytes;
        }
        queue.pending_bytes -= size;
        window.pending_bytes -= size;
        self.pending_bytes -= size;
        if call.request.operation.as_send().is_some() {
            self.backlogs.remove_send(call.request.source, size);
        }
        self.transients.wake_group(group);
        if queue.ids.is_empty() {
            self.first_call_bytes -= queue.first_call_bytes;
            self.queues.remove(group);
            self.retries.cancel(group);
        } else {
            self.schedule_group(group);
        }
        Some((*call, shard))
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len() + self.transients.get_pending_count()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [
            self.pending.get_first_deadline().map(|(deadline, _)| deadline),
            self.retries.get_earliest(),
            self.pauses.get_earliest(),
            self.probes.get_earliest(),
            self.transients.poll_timeout(),
            self.fan_out_pauses.poll_timeout(),
            self.overdue_sends.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

/// Sends the call at `index` of `queue` to the queue's primary.
fn send_call(
    context: &Context,
    pending: &PendingCalls,
    outbox: &mut Outbox,
    (queue, index): (&GroupQueue, usize),
    lane: Lane,
) {
    let call = &pending[queue.ids[index]];
    let counter = call.counter.expect("a transmitted call has a counter");
    let previous = index.checked_sub(1).and_then(|index| pending[queue.ids[index]].counter);
    let floor = pending.get_lowest_counter().unwrap_or(counter);
    let Request { mut group, operation, session, is_operator, awaits_removals, token_id, .. } = call.request.clone();
    let token_id = token_id.filter(|_| context.directory.is_version_6_active());
    let has_removal_version = (awaits_removals || operation.may_add_peer()) && context.directory.is_version_6_active();
    let removal_version = if has_removal_version { context.directory.get_last_removal_version() } else { 0 };
    group.set_home(call.first_home);
    let message = ToShard::Call(Call {
        counter,
        previous,
        floor,
        session,
        is_operator,
        token_id,
        removal_version,
        group,
        operation,
    });
    outbox.send_to_shard(queue.primary.expect("only a queue with a primary transmits"), lane, message);
}

/// Repeats the sends of `queue` that precede the answered `id`. A primary answers them in order, so their replies are lost.
/// The queue's timer keeps running for a second loss.
fn repeat_overtaken_sends(
    context: &Context,
    pending: &mut PendingCalls,
    outbox: &mut Outbox,
    queue: &GroupQueue,
    id: u64,
) {
    for index in (0..queue.sent_count).take_while(|&index| queue.ids[index] < id) {
        let call = pending.get_mut(queue.ids[index]).expect("a queued call is pending");
        if call.request.operation.as_send().is_some() && !std::mem::replace(&mut call.is_repeated, true) {
            outbox.statistics.call_retry_count += 1;
            send_call(context, pending, outbox, (queue, index), Lane::Recoverable);
        }
    }
}

/// Fails if this peer cannot reach a quorum of `shard`.
fn check_isolation(context: &Context, shard: ShardId) -> Result<(), OperationError> {
    let may_commit_locally = || {
        context.directory.get_primary(shard) == Some(context.local)
            && (!context.network.is_alone || context.directory.settings().write_quorum == 1)
    };
    if context.network.is_isolated && !may_commit_locally() {
        let message = "this peer is cut off: no primary or controller with a quorum answers it";
        return Err(OperationError::refused(ErrorCode::Unavailable, message));
    }
    Ok(())
}

/// Returns whether overload may refuse `request`. Other operations are rare or reduce the load, and a retry could not be
/// reported as refused.
fn is_new_load(request: &Request) -> bool {
    let is_create = request.operation.may_create_group();
    (is_create || request.operation.as_send().is_some()) && request.session.is_none_or(|tag| !tag.is_retry)
}

fn is_new_send(request: &Request) -> bool {
    request.operation.as_send().is_some() && is_new_load(request)
}

/// Returns about the largest size of the page that `request` reads, or 0 if it reads none.
fn estimate_page_size(context: &Context, request: &Request, has_earlier_call: bool) -> usize {
    const ITEM_BYTES: usize = 32;
    match &request.operation {
        Operation::ReadMessages { limit, .. }
        | Operation::ReadMessagesBefore { limit, .. }
        | Operation::ReadState { limit, .. } => {
            let message_bytes = ITEM_BYTES + context.directory.settings().max_payload_bytes as usize;
            MAX_PAGE_BYTES.min(*limit as usize * message_bytes)
        }
        Operation::ListMembers { limit, .. } | Operation::GetReceipts { limit, .. } => *limit as usize * ITEM_BYTES,
        // It lists all admins. One copy is no larger than the group, but a pipeline would multiply that.
        Operation::Describe | Operation::DescribeBacklog if has_earlier_call => MAX_PAGE_BYTES / 2,
        Operation::ListGroups(query) => query.limit as usize * ITEM_BYTES,
        _ => 0,
    }
}

fn get_request_size(request: &Request) -> usize {
    CALL_OVERHEAD_BYTES + request.operation.get_heap_bytes()
}
