//! Duplicate detection: the verdicts of the calls that their senders may still repeat.

use super::entry::{CallEntry, ClockMillis, Verdict};
use listcast_group::protocol::Call;
use listcast_group::{ErrorCode, SessionId, SessionTag};
use listcast_wire::{Incarnation, PeerId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The sessions of one peer that a shard remembers. Past it, the one that has been idle longest is forgotten, and its
/// retries end as unknown.
const MAX_SESSION_COUNT: usize = 64;
/// The results that one window keeps, which is as many calls as a peer can have unresolved. Past it, the floor rises,
/// and a repetition of the oldest call ends as unknown.
const MAX_WINDOW_CALL_COUNT: usize = 1 << 17;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LoggedCall {
    counter: u64,
    group_hash: u64,
    verdict: Verdict,
}

/// The logged calls with a counter of at least `floor`, in counter order.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Window {
    floor: u64,
    calls: VecDeque<LoggedCall>,
}

enum Lookup {
    BelowFloor,
    Logged(Verdict),
    /// Not logged, but a later call for the same group is.
    Overtaken,
    New,
}

impl Window {
    fn look_up(&self, counter: u64, group_hash: u64) -> Lookup {
        if counter < self.floor {
            return Lookup::BelowFloor;
        }
        match self.calls.binary_search_by_key(&counter, |call| call.counter) {
            Ok(index) => Lookup::Logged(self.calls[index].verdict),
            Err(index) if self.calls.range(index..).any(|call| call.group_hash == group_hash) => Lookup::Overtaken,
            Err(_) => Lookup::New,
        }
    }

    fn insert_call(&mut self, floor: u64, call: LoggedCall) {
        let oldest = self.calls.front().filter(|_| self.calls.len() >= MAX_WINDOW_CALL_COUNT);
        self.floor = self.floor.max(floor).max(oldest.map_or(0, |oldest| oldest.counter.saturating_add(1)));
        while self.calls.pop_front_if(|first| first.counter < self.floor).is_some() {}
        self.calls.shrink_to(2 * self.calls.len() + 4);
        if call.counter >= self.floor
            && let Err(index) = self.calls.binary_search_by_key(&call.counter, |logged| logged.counter)
        {
            self.calls.insert(index, call);
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Caller {
    incarnation: Incarnation,
    last_call_clock: ClockMillis,
    window: Window,
    /// Least recently used first.
    sessions: Vec<(SessionId, Window)>,
    highest_forgotten_session: SessionId,
}

impl Caller {
    fn find_session_verdict(&self, tag: SessionTag, group_hash: u64) -> Option<Verdict> {
        let window = self.sessions.iter().rev().find(|(id, _)| *id == tag.id).map(|(_, window)| window);
        match window.map_or(Lookup::New, |window| window.look_up(tag.counter, group_hash)) {
            Lookup::Logged(verdict) => Some(verdict),
            Lookup::BelowFloor => Some(Err(ErrorCode::SessionExpired)),
            // A window that exists may have been created again after its predecessor was forgotten.
            _ if tag.is_retry && tag.id <= self.highest_forgotten_session && !was_complete(window, tag) => {
                Some(Err(ErrorCode::SessionExpired))
            }
            Lookup::Overtaken => Some(Err(ErrorCode::Superseded)),
            Lookup::New => None,
        }
    }

    fn use_session(&mut self, id: SessionId) -> &mut Window {
        match self.sessions.iter().rposition(|(known, _)| *known == id) {
            Some(index) => self.sessions[index..].rotate_left(1),
            None => {
                if self.sessions.len() == MAX_SESSION_COUNT {
                    self.highest_forgotten_session = self.highest_forgotten_session.max(self.sessions.remove(0).0);
                }
                self.sessions.reserve_exact(1);
                self.sessions.push((id, Window::default()));
            }
        }
        let last_index = self.sessions.len() - 1;
        &mut self.sessions[last_index].1
    }
}

/// Returns whether `window` has been kept since before the first attempt of `tag`.
fn was_complete(window: Option<&Window>, tag: SessionTag) -> bool {
    let is_earlier = |call: &LoggedCall| call.counter < tag.counter && call.verdict != Err(ErrorCode::SessionExpired);
    window.is_some_and(|window| window.calls.iter().any(is_earlier))
}

/// What the primary must do with a call.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    /// Its sender has abandoned it.
    Ignore,
    /// Its predecessor is missing.
    OutOfOrder,
    /// It is in the log.
    Duplicate(Verdict),
    /// It is new, but its session decides its verdict.
    Retry(Verdict),
    Execute,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CallHistory {
    callers: FxHashMap<PeerId, Caller>,
}

impl CallHistory {
    pub fn admit_call(&self, peer: PeerId, incarnation: Incarnation, call: &Call) -> Admission {
        let group_hash = call.group.get_hash();
        let caller = self.callers.get(&peer);
        if caller.is_some_and(|caller| caller.incarnation > incarnation) {
            return Admission::Ignore;
        }
        let window = caller.filter(|caller| caller.incarnation == incarnation).map(|caller| &caller.window);
        let look_up = |counter: u64| window.map_or(Lookup::New, |window| window.look_up(counter, group_hash));
        match look_up(call.counter) {
            Lookup::BelowFloor | Lookup::Overtaken => Admission::Ignore,
            Lookup::Logged(verdict) => Admission::Duplicate(verdict),
            Lookup::New if matches!(call.previous.map(look_up), Some(Lookup::New)) => Admission::OutOfOrder,
            Lookup::New => caller
                .zip(call.session)
                .and_then(|(caller, tag)| caller.find_session_verdict(tag, group_hash))
                .map_or(Admission::Execute, Admission::Retry),
        }
    }

    pub fn record_call(&mut self, entry: &CallEntry, group_hash: u64, clock: ClockMillis) {
        let caller = self.callers.entry(entry.caller).or_default();
        if caller.incarnation != entry.incarnation {
            (caller.incarnation, caller.window) = (entry.incarnation, Window::default());
        }
        caller.last_call_clock = clock;
        let call = LoggedCall { counter: entry.counter, group_hash, verdict: entry.verdict };
        caller.window.insert_call(entry.floor, call);
        if let Some(tag) = entry.session {
            caller.use_session(tag.id).insert_call(tag.floor, LoggedCall { counter: tag.counter, ..call });
        }
    }

    /// Returns the callers whose last call was before `clock`.
    pub fn iter_idle_callers(&self, clock: ClockMillis) -> impl Iterator<Item = PeerId> {
        self.callers.iter().filter(move |(_, caller)| caller.last_call_clock < clock).map(|(peer, _)| *peer)
    }

    pub fn forget_caller(&mut self, peer: &PeerId) {
        self.callers.remove(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_group::Operation;

    const PEER: PeerId = PeerId([7; 16]);

    fn create_call(counter: u64, previous: Option<u64>, session: Option<(u64, u64, bool)>) -> Call {
        let session = session.map(|(number, counter, is_retry)| SessionTag {
            id: SessionId { incarnation: 1, number },
            counter,
            floor: 1,
            is_retry,
        });
        Call { counter, previous, floor: 1, session, group: "room".parse().unwrap(), operation: Operation::Delete }
    }

    fn record_call(history: &mut CallHistory, incarnation: Incarnation, call: Call, verdict: Verdict) {
        let Call { counter, floor, session, group, .. } = call;
        let entry = CallEntry { caller: PEER, incarnation, counter, floor, session, group, verdict, effect: None };
        history.record_call(&entry, entry.group.get_hash(), 0);
    }

    #[test]
    fn calls_take_effect_once_and_in_order() {
        let mut history = CallHistory::default();
        assert_eq!(history.admit_call(PEER, 1, &create_call(2, Some(1), None)), Admission::OutOfOrder);
        record_call(&mut history, 1, create_call(2, None, None), Ok(5));
        assert_eq!(history.admit_call(PEER, 1, &create_call(2, None, None)), Admission::Duplicate(Ok(5)));
        assert_eq!(history.admit_call(PEER, 1, &create_call(1, None, None)), Admission::Ignore);
        assert_eq!(history.admit_call(PEER, 1, &create_call(3, Some(2), None)), Admission::Execute);
        record_call(&mut history, 2, create_call(1, None, None), Ok(6));
        assert_eq!(history.admit_call(PEER, 1, &create_call(3, None, None)), Admission::Ignore);
    }

    #[test]
    fn session_retry_is_recognized_through_a_restart() {
        let mut history = CallHistory::default();
        record_call(&mut history, 1, create_call(9, None, Some((1, 2, false))), Ok(5));
        let admit_retry = |counter| history.admit_call(PEER, 2, &create_call(1, None, Some((1, counter, true))));
        assert_eq!(admit_retry(1), Admission::Retry(Err(ErrorCode::Superseded)));
        assert_eq!(admit_retry(2), Admission::Retry(Ok(5)));
        assert_eq!(admit_retry(3), Admission::Execute);
    }

    #[test]
    fn session_whose_floor_never_rises_keeps_a_bounded_window() {
        let mut history = CallHistory::default();
        for counter in 1..=MAX_WINDOW_CALL_COUNT as u64 + 1 {
            record_call(&mut history, 1, create_call(counter, None, Some((1, counter, false))), Ok(counter));
        }
        let admit_retry = |counter| history.admit_call(PEER, 2, &create_call(1, None, Some((1, counter, true))));
        assert_eq!(admit_retry(1), Admission::Retry(Err(ErrorCode::SessionExpired)));
        assert_eq!(admit_retry(2), Admission::Retry(Ok(2)));
    }

    #[test]
    fn retry_of_a_forgotten_session_is_not_executed() {
        let mut history = CallHistory::default();
        for number in 1..=MAX_SESSION_COUNT as u64 + 1 {
            record_call(&mut history, 1, create_call(number, None, Some((number, 1, false))), Ok(number));
        }
        let retry = create_call(1, None, Some((1, 1, true)));
        assert_eq!(history.admit_call(PEER, 2, &retry), Admission::Retry(Err(ErrorCode::SessionExpired)));
        assert_eq!(history.admit_call(PEER, 2, &create_call(1, None, Some((1, 2, false)))), Admission::Execute);
    }
}
