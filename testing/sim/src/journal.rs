//! What the applications of one worker did and saw, until it is merged into the [`crate::history::History`].

use listcast_group::{Event, OperationError, Response};
use listcast_peer::ClusterStatus;
use listcast_wire::Time;

use crate::Simulation;
use crate::history::{Action, Attempt, Call, CallResult, GroupNumber, Observation, PeerNumber};

/// A lower token is the index of its call in the history. A call that is scheduled ahead has no index yet.
pub const FIRST_SCHEDULED_TOKEN: u64 = 1 << 31;

pub enum Entry {
    CallStarted {
        token: u64,
        group: GroupNumber,
        action: Action,
    },
    AttemptStarted {
        token: u64,
        deadline: Time,
    },
    /// The process has been unable to run since `ready_time`, which does not count against a deadline that has passed.
    DeadlineExtended {
        ready_time: Time,
        token: u64,
    },
    /// `result` is `None` if the process has ended.
    AttemptEnded {
        token: u64,
        result: Option<CallResult>,
    },
    Observation(Observation),
    FeatureResult(usize, Result<Response, OperationError>),
    FeatureEvent(Box<Event>),
    Status(u64, Box<Result<ClusterStatus, String>>),
    OperatorResult(u64, Result<(), OperationError>),
}

pub type Entries = Vec<(Time, PeerNumber, Entry)>;

/// Appends the entries of one peer at one time.
pub struct Journal<'a> {
    pub now: Time,
    pub peer: PeerNumber,
    pub entries: &'a mut Entries,
}

impl Journal<'_> {
    pub fn record_entry(&mut self, entry: Entry) {
        self.entries.push((self.now, self.peer, entry));
    }

    pub fn record_observation(&mut self, observation: Observation) {
        self.record_entry(Entry::Observation(observation));
    }
}

impl Simulation {
    /// Adds `entries` to the history, in time order.
    pub(crate) fn merge_entries(&mut self, mut entries: Entries) {
        entries.sort_by_key(|(time, ..)| *time);
        entries.into_iter().for_each(|(time, peer, entry)| self.merge_entry(time, peer, entry));
    }

    fn merge_entry(&mut self, time: Time, peer: PeerNumber, entry: Entry) {
        let history = &mut self.history;
        let get_index = |token: u64| match token.checked_sub(FIRST_SCHEDULED_TOKEN) {
            Some(number) => self.scheduled_call_indexes[number as usize],
            None => token as usize,
        };
        match entry {
            Entry::CallStarted { token, group, action } => {
                if let Some(number) = token.checked_sub(FIRST_SCHEDULED_TOKEN) {
                    self.scheduled_call_indexes[number as usize] = history.calls.len();
                }
                history.calls.push(Call { peer, group, action, attempts: Vec::with_capacity(1) });
            }
            Entry::AttemptStarted { token, deadline } => {
                let start = history.create_stamp(time);
                history.calls[get_index(token)].attempts.push(Attempt { start, deadline, end: None });
            }
            Entry::DeadlineExtended { token, ready_time } => {
                let attempt = history.calls[get_index(token)].attempts.last_mut().expect("a call has an attempt");
                attempt.deadline = attempt.deadline + (time - attempt.deadline.max(ready_time).min(time));
            }
            Entry::AttemptEnded { token, result } => {
                let (index, is_answered) = (get_index(token), result.is_some());
                let end = (history.create_stamp(time), result.unwrap_or(CallResult::Unknown));
                history.calls[index].attempts.last_mut().expect("a call has an attempt").end = Some(end);
                if is_answered {
                    self.workload.observe_result(index, &history.calls[index]);
                }
            }
            Entry::Observation(observation) => history.record_observation(time, peer, observation),
            Entry::FeatureResult(index, result)
                if let Some(index) = index.checked_sub(crate::devices::FIRST_CALL_INDEX) =>
            {
                history.devices.calls[index].end = Some((history.create_stamp(time), result));
            }
            Entry::FeatureResult(index, result) => {
                history.features.calls[index].end = Some((history.create_stamp(time), result));
            }
            Entry::FeatureEvent(event) => {
                let stamp = history.create_stamp(time);
                history.features.events.push((stamp, peer, *event));
            }
            Entry::Status(token, result) if token == self.status_query.0 => self.status_query.1 = Some(*result),
            Entry::OperatorResult(token, result) if token == self.operator_command.0 => {
                self.operator_command.1 = Some(result)
            }
            Entry::Status(..) | Entry::OperatorResult(..) => {}
        }
    }
}
