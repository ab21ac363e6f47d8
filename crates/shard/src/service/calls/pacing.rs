//! Makes the senders of a group take turns while its fan-out is behind, and refuses those that would wait too long.

use super::ReceivedCall;
use crate::service::Server;
use listcast_group::GroupName;
use listcast_wire::{PeerId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// A send that waits longer beside those of other peers is refused. A peer limits its own pipeline, so a send with
/// unanswered predecessors gets the second time.
const MAX_WAIT: Duration = Duration::from_millis(400);
const MAX_PIPELINED_WAIT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(in crate::service) struct PacedSends {
    /// The group, the turn and the sender of each send that is the first of its queue.
    sends: BTreeSet<(GroupName, u64, PeerId)>,
    turn_count: u64,
    pub poll_time: Option<Time>,
}

/// What a new call may do now.
#[derive(PartialEq, Eq)]
pub(super) enum Pacing {
    Proceed,
    Wait,
    Refuse,
}

impl Server<'_> {
    /// After [`Pacing::Wait`], the call must be queued.
    #[inline]
    pub(super) fn pace_call(&mut self, received: &mut ReceivedCall) -> Pacing {
        let is_paced = received.call.operation.as_send().is_some()
            && (self.service.calls.paced.poll_time.is_some() || self.is_fan_out_behind(&received.call.group))
            && self.context.directory.is_version_5_active();
        if is_paced { self.pace_send(received) } else { Pacing::Proceed }
    }

    fn pace_send(&mut self, received: &mut ReceivedCall) -> Pacing {
        let (now, name) = (self.context.now, &received.call.group);
        let (is_behind, paced) = (self.is_fan_out_behind(name), &mut self.service.calls.paced);
        paced.turn_count += 1;
        let (turn, start_time) = *received.prerequisites.pacing_turn.get_or_insert((paced.turn_count, now));
        let entry = (name.clone(), turn, received.caller);
        paced.sends.remove(&entry);
        let other_send = paced.sends.range((name.clone(), 0, PeerId::default())..).next();
        let other_turn = other_send.filter(|(group, ..)| group == name).map(|(_, turn, _)| *turn);
        let max_wait = if received.call.previous.is_some() { MAX_PIPELINED_WAIT } else { MAX_WAIT };
        if !is_behind && other_turn.is_none_or(|other| turn < other) {
            Pacing::Proceed
        } else if other_turn.is_some() && now - start_time >= max_wait {
            Pacing::Refuse
        } else {
            paced.sends.insert(entry);
            paced.poll_time.get_or_insert(now + POLL_INTERVAL);
            Pacing::Wait
        }
    }

    /// Tries the waiting sends again if that is due, the oldest of each group first.
    pub(in crate::service) fn resume_paced_sends(&mut self) {
        let now = self.context.now;
        if self.service.calls.paced.poll_time.is_none_or(|time| now < time) {
            return;
        }
        // Each round gives every sender one turn. It ends when the window is full again.
        let mut previous_index = None;
        while previous_index.replace(self.log.get_last_index()) != Some(self.log.get_last_index()) {
            for entry in self.service.calls.paced.sends.clone() {
                self.service.calls.paced.sends.remove(&entry);
                self.resume_queue((entry.2, entry.0));
            }
        }
        let paced = &mut self.service.calls.paced;
        paced.poll_time = (!paced.sends.is_empty()).then_some(now + POLL_INTERVAL);
    }
}
