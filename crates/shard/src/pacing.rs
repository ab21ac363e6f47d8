//! Batches the outputs with which a primary reaches many members, so that those for one member share datagrams.
//!
//! After a batch, the next one waits in proportion to the members that it reached. A light load therefore waits for
//! nothing, and under a heavy one the wait grows until each member gets several outputs at once.

use crate::outbox::{Environment, MulticastSource, ShardOutput};
use listcast_directory::Context;
use listcast_group::protocol::{Broadcast, GroupStatus, ToMember};
use listcast_wire::{Endpoint, Lane, PeerIndex, Time};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

/// The wait after a batch: for each member that it reached, and at most.
struct Pace {
    member_delay: Duration,
    max_delay: Duration,
}

/// No call and no delivery waits for a status.
const STATUS_PACE: Pace = Pace { member_delay: Duration::from_micros(200), max_delay: Duration::from_millis(50) };
const MESSAGE_PACE: Pace = Pace { member_delay: Duration::from_micros(50), max_delay: Duration::from_millis(10) };
const MAX_STATUSES_PER_FRAME: usize = 64;

impl Pace {
    fn get_next_time(&self, context: &Context, member_count: usize) -> Time {
        let member_count = member_count.min(context.directory.live_peer_count());
        context.now + self.max_delay.min(self.member_delay * member_count as u32)
    }
}

/// Holds what the host commits within the longest wait.
#[derive(Default)]
pub(crate) struct OutputPacer {
    /// A member's statuses go before the next output that names it, so that a new group's first message needs no fetch.
    statuses: FxHashMap<PeerIndex, (Endpoint, Vec<GroupStatus>)>,
    next_status_time: Time,
    /// The multicasts and replies of a primary that is the multicast source.
    messages: Vec<ShardOutput>,
    next_message_time: Time,
}

impl OutputPacer {
    /// Takes the paced outputs out of `environment`, and puts them back once they are due.
    pub fn pace_outputs(&mut self, context: &Context, environment: &mut Environment) {
        let is_due = |time: Time| time <= context.now || environment.is_draining;
        if environment.multicast_source == MulticastSource::Primary {
            self.hold_messages(&mut environment.outputs);
        }
        if !self.messages.is_empty() && is_due(self.next_message_time) {
            let member_count = self.messages.iter().map(ShardOutput::count_destinations).sum();
            self.next_message_time = MESSAGE_PACE.get_next_time(context, member_count);
            environment.outputs.extend(take(&mut self.messages));
        }
        let is_status = |output: &_| matches!(output, &ShardOutput::ToMember { message: ToMember::Statuses(_), .. });
        if !self.statuses.is_empty() || environment.outputs.iter().any(is_status) {
            self.hold_statuses(&mut environment.outputs);
        }
        if !self.statuses.is_empty() && is_due(self.next_status_time) {
            self.next_status_time = STATUS_PACE.get_next_time(context, self.statuses.len());
            environment.outputs.extend(take(&mut self.statuses).into_values().map(create_status_output));
        }
    }

    fn hold_messages(&mut self, outputs: &mut VecDeque<ShardOutput>) {
        for output in take(outputs) {
            match output {
                ShardOutput::ToMember { message: ToMember::Reply { .. }, .. }
                | ShardOutput::Multicast { message: Broadcast::Message { .. }, .. } => self.messages.push(output),
                _ => outputs.push_back(output),
            }
        }
    }

    fn hold_statuses(&mut self, outputs: &mut VecDeque<ShardOutput>) {
        for output in take(outputs) {
            if let ShardOutput::ToMember { to, lane: Lane::Data, message: ToMember::Statuses(statuses) } = output {
                let held = self.statuses.entry(to.index).or_insert((to, Vec::new()));
                if held.0 != to || held.1.len() + statuses.len() > MAX_STATUSES_PER_FRAME {
                    let earlier = std::mem::replace(held, (to, Vec::new()));
                    outputs.extend((!earlier.1.is_empty()).then(|| create_status_output(earlier)));
                }
                held.1.extend(statuses);
                continue;
            }
            let receiver = if let ShardOutput::ToMember { to, .. } = &output { Some(&to.index) } else { None };
            let indexes = receiver.into_iter().chain(output.get_destinations());
            outputs.extend(indexes.filter_map(|index| self.statuses.remove(index)).map(create_status_output));
            outputs.push_back(output);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let status_time = (!self.statuses.is_empty()).then_some(self.next_status_time);
        status_time.into_iter().chain((!self.messages.is_empty()).then_some(self.next_message_time)).min()
    }
}

fn create_status_output((to, statuses): (Endpoint, Vec<GroupStatus>)) -> ShardOutput {
    ShardOutput::ToMember { to, lane: Lane::Data, message: ToMember::Statuses(statuses) }
}
