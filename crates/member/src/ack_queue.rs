//! Paces the acks that only a shard can verify.
//!
//! After a restart of the node, its client repeats one ack per group, at about the time when the shards send their
//! statuses. As calls, those acks could exhaust the limit on unresolved operations. While they wait here, the statuses
//! verify most of them.

use crate::calls::Calls;
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use listcast_directory::Context;
use listcast_group::{DEFAULT_TIMEOUT, GroupName, Operation, Request, Sequence};
use listcast_wire::Time;
use std::collections::VecDeque;

const MAX_CALL_COUNT: usize = 256;
/// Further acks are dropped, which only causes redelivery to a subscription without cursors.
const MAX_WAITING_COUNT: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct AckQueue {
    /// Each ack has the deadline that its call would have had, so that it cannot cover messages that are sent later.
    waiting: VecDeque<(GroupName, Sequence, Time)>,
}

impl AckQueue {
    pub fn push_ack(&mut self, context: &Context, group: GroupName, sequence: Sequence) {
        if self.waiting.len() < MAX_WAITING_COUNT {
            self.waiting.push_back((group, sequence, context.now + DEFAULT_TIMEOUT));
        }
    }

    /// Records the acks that have been verified meanwhile, and submits the others while there is room for their calls.
    pub fn submit_acks(&mut self, context: &Context, inbox: &mut Inbox, calls: &mut Calls, outbox: &mut Outbox) {
        while calls.get_detached_count() < MAX_CALL_COUNT
            && let Some((group, sequence, deadline)) = self.waiting.pop_front()
        {
            if deadline <= context.now {
                continue;
            }
            if inbox.is_sequence_known(&group, sequence) {
                inbox.record_ack(context, &group, sequence);
            } else {
                let timeout = deadline - context.now;
                let request = Request { timeout, ..Request::new(group, Operation::Ack { sequence }) };
                calls.submit_request(context, outbox, None, request);
            }
        }
        if self.waiting.is_empty() {
            self.waiting = VecDeque::new();
        }
    }
}
