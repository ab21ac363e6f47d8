//! Refuses the sends of overloading callers: a new one if enough others wait, and a waiting one once it is overdue.

use super::overload_log::OverloadRule;
use super::window::MAX_OVERLOAD_WAIT;
use super::{Calls, OVERLOAD_MESSAGE, is_new_send};
use listcast_directory::Context;
use listcast_group::credit::CALL_OVERHEAD_BYTES;
use listcast_group::{ErrorCode, GroupName, OperationError, Request, SubscriberId};
use listcast_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// A scan visits every unresolved call, so the callers whose overloads begin within this time share one.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(100);

/// The waiting sends of overloading callers.
#[derive(Default)]
pub(super) struct OverdueSends {
    /// When each is refused unless it has been transmitted, in order.
    deadlines: VecDeque<(Time, u64)>,
    /// When the sends that precede a caller's overload are added to `deadlines`.
    scan_time: Option<Time>,
    earliest_scan_time: Time,
}

impl OverdueSends {
    pub fn add_send(&mut self, submission_time: Time, id: u64) {
        self.deadlines.push_back((submission_time + MAX_OVERLOAD_WAIT, id));
    }

    pub fn request_scan(&mut self, now: Time) {
        self.scan_time.get_or_insert(now.max(self.earliest_scan_time));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadlines.front().map(|&(time, _)| time).into_iter().chain(self.scan_time).min()
    }
}

impl Calls {
    /// Fails if `request` is a send of an overloading caller, and enough others wait before it.
    pub fn check_admission(&mut self, context: &Context, request: &Request) -> Result<(), OperationError> {
        let Request { source, ref group, ref operation, .. } = *request;
        if is_new_send(request) && self.try_refuse_send(context, source, group, operation.get_heap_bytes()) {
            return Err(OperationError::refused(ErrorCode::Overloaded, OVERLOAD_MESSAGE));
        }
        Ok(())
    }

    /// Returns whether a new send with `heap_bytes` must be refused, and counts that refusal.
    pub fn try_refuse_send(
        &mut self,
        context: &Context,
        caller: SubscriberId,
        group: &GroupName,
        heap_bytes: usize,
    ) -> bool {
        if !self.backlogs.is_overloading(context.now, caller) {
            return false;
        }
        let (queue, call_bytes) = (self.queues.get(group), CALL_OVERHEAD_BYTES + heap_bytes);
        let shard = queue.map_or_else(|| context.directory.find_group_shard(&group), |queue| queue.shard);
        let is_excess = self.windows.get(&shard).is_some_and(|window| window.is_queue_full(queue, call_bytes));
        if is_excess {
            self.backlogs.record_refusal(context.now, caller);
            self.log_refusal(context, shard, OverloadRule::GrowingBacklog);
        }
        is_excess
    }

    pub(super) fn refuse_overdue_sends(&mut self, context: &Context) {
        let overdue = &mut self.overdue_sends;
        if overdue.scan_time.take_if(|time| *time <= context.now).is_some() {
            overdue.earliest_scan_time = context.now + MIN_SCAN_INTERVAL;
            overdue.deadlines.clear();
            for (id, call) in self.pending.iter_calls() {
                if call.transmit_time.is_none()
                    && is_new_send(&call.request)
                    && self.backlogs.is_overloading(context.now, call.request.source)
                {
                    overdue.add_send(call.submission_time, id);
                }
            }
            overdue.deadlines.make_contiguous().sort_unstable();
        }
        while let Some((_, id)) = self.overdue_sends.deadlines.pop_front_if(|(time, _)| *time <= context.now) {
            if self.pending.get(id).is_some_and(|call| call.transmit_time.is_none()) {
                self.refuse_excess(context, id);
            }
        }
    }

    /// Refuses a waiting send of an overloading caller.
    pub(super) fn refuse_excess(&mut self, context: &Context, id: u64) {
        let request = &self.pending[id].request;
        self.backlogs.record_refusal(context.now, request.source);
        self.log_refusal(context, self.queues[&request.group].shard, OverloadRule::GrowingBacklog);
        self.fail_call(id, ErrorCode::Overloaded, OVERLOAD_MESSAGE.into());
    }
}
