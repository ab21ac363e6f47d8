//! Duplicate detection: the verdicts of the calls that their senders may still repeat.

mod request_digest;
mod version_2;

pub(crate) use request_digest::RequestDigest;

use super::entry::{CallEntry, ClockMillis, Verdict};
use super::hash_ordered_map::{HashOrderedMap, HashPrefix};
use bytes::Bytes;
use listcast_group::protocol::Call;
use listcast_group::{
    GroupName, MAX_SESSION_CALL_COUNT, MAX_SESSION_COUNT, Refusal, RefusalReason, SessionId, SessionTag,
};
use listcast_wire::{DecodeError, Incarnation, PeerId, decode, encode};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::ops::Range;

/// The results that one window keeps. Past it, the floor rises, and a repetition of the oldest call ends as unknown.
const MAX_WINDOW_CALL_COUNT: usize = MAX_SESSION_CALL_COUNT;
/// The results of all sessions of one peer, which take about 60 MB of its record. Past it, the sessions that have been
/// idle longest are forgotten. Only floors that do not rise can reach it.
pub(crate) const MAX_CALLER_CALL_COUNT: usize = 1 << 21;
/// The calls at the end of a window, which are probably in the cache.
const NEWEST_CALL_COUNT: usize = 16;
/// Fits a caller with one session and no pipeline.
const MAX_ENCODED_BYTES: usize = 78;
/// The first byte of a caller's record. One of format version 2 starts with an incarnation, which is never 0.
const RECORD_MARKER: u8 = 0;

/// Stands for a group's name, with 96 bits of two unrelated hashes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GroupDigest {
    /// The first bits of the name's hash are the same throughout a shard, so these are the last.
    short_hash: [u8; 4],
    /// Zeros, which match every name, if an earlier format version has stored the call.
    long_hash: [u8; 8],
}

impl GroupDigest {
    fn new(name: &GroupName) -> Self {
        let long_hash = SipHasher13::new().hash(name.as_str().as_bytes()).max(1).to_le_bytes();
        Self { long_hash, ..Self::from_hash(name.get_hash()) }
    }

    pub fn from_hash(group_hash: u64) -> Self {
        Self { short_hash: (group_hash as u32).to_le_bytes(), long_hash: [0; 8] }
    }

    fn matches_group(self, group: Self) -> bool {
        self.short_hash == group.short_hash && [group.long_hash, [0; 8]].contains(&self.long_hash)
    }
}

/// Takes 32 bytes, because a shard keeps two for every peer that has called it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LoggedCall {
    counter: u64,
    group: GroupDigest,
    digest: RequestDigest,
    refusal_reason: Option<RefusalReason>,
    /// The sequence, or the refusal's value.
    value: [u8; 7],
}

impl LoggedCall {
    pub fn new(counter: u64, group: GroupDigest, verdict: Verdict) -> Self {
        let [value @ .., _] = verdict.unwrap_or_else(|refusal| refusal.value).to_le_bytes();
        let refusal_reason = verdict.err().map(|refusal| refusal.reason);
        Self { counter, group, digest: RequestDigest::default(), refusal_reason, value }
    }

    /// Returns the verdict for a repetition of this call's counter, which is a refusal unless it is the same request.
    fn get_verdict(&self, group: GroupDigest, digest: RequestDigest) -> Verdict {
        if !self.group.matches_group(group) || ![digest, RequestDigest::default()].contains(&self.digest) {
            return Err(RefusalReason::CounterReused.into());
        }
        let value = self.value.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte));
        self.refusal_reason.map_or(Ok(value), |reason| Err(Refusal { reason, value }))
    }
}

/// The logged calls with a counter of at least `floor`, in counter order. Up to as many older ones precede them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Window {
    pub floor: u64,
    pub calls: SmallVec<[LoggedCall; 1]>,
}

enum Lookup<'a> {
    BelowFloor,
    Logged(&'a LoggedCall),
    /// Not logged, but a later call for the same group is. `is_superseded` unless all of those were refused.
    Overtaken {
        is_superseded: bool,
    },
    New,
}

impl Window {
    /// Like a binary search for `counter`, which is usually among the newest or beyond them.
    fn search_counter(&self, counter: u64) -> Result<usize, usize> {
        let start = self.calls.len().saturating_sub(NEWEST_CALL_COUNT);
        let start = match self.calls.last() {
            Some(last) if last.counter < counter => return Err(self.calls.len()),
            Some(_) if self.calls[start].counter <= counter => start,
            _ => 0,
        };
        let result = self.calls[start..].binary_search_by_key(&counter, |call| call.counter);
        result.map(|index| start + index).map_err(|index| start + index)
    }

    fn look_up(&self, counter: u64, group: GroupDigest) -> Lookup<'_> {
        if counter < self.floor {
            return Lookup::BelowFloor;
        }
        let is_same_group = |call: &LoggedCall| call.group.matches_group(group);
        match self.search_counter(counter) {
            Ok(index) => Lookup::Logged(&self.calls[index]),
            Err(index) if self.calls[index..].iter().any(is_same_group) => Lookup::Overtaken {
                is_superseded: self.calls[index..]
                    .iter()
                    .any(|call| is_same_group(call) && call.refusal_reason.is_none()),
            },
            Err(_) => Lookup::New,
        }
    }

    /// Unless `is_upgraded`, a retry evicts the oldest result of a full window, as it did under format version 2.
    fn insert_call(&mut self, floor: u64, call: LoggedCall, is_upgraded: bool) {
        let is_retry = || matches!(self.look_up(call.counter, call.group), Lookup::BelowFloor | Lookup::Logged(_));
        let excess_index = self.calls.len().checked_sub(MAX_WINDOW_CALL_COUNT).filter(|_| !(is_upgraded && is_retry()));
        let excess = excess_index.map(|index| self.calls[index].counter);
        self.floor = self.floor.max(floor.min(call.counter)).max(excess.map_or(0, |counter| counter.saturating_add(1)));
        if self.calls.get(self.calls.len() / 2).is_some_and(|middle| middle.counter < self.floor) {
            let obsolete_count = self.calls.partition_point(|logged| logged.counter < self.floor);
            self.calls.drain(..obsolete_count);
            // A busy window soon has its old length again.
            if self.calls.len() <= 1 || self.calls.capacity() > 8 * self.calls.len() {
                self.calls.shrink_to_fit();
            }
        }
        if call.counter >= self.floor
            && let Err(index) = self.search_counter(call.counter)
        {
            self.calls.insert(index, call);
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Session {
    pub id: SessionId,
    /// A call with a lower counter may have been in an earlier record of the session, which was forgotten.
    pub first_counter: u64,
    pub window: Window,
}

/// Needs no allocation while the peer has one session and no pipeline.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Caller {
    pub incarnation: Incarnation,
    pub last_call_seconds: u32,
    pub window: Window,
    /// Least recently used first.
    pub sessions: SmallVec<[Session; 1]>,
    pub forgotten_sessions: Option<Box<ForgottenSessions>>,
    /// The record has existed since a call of this incarnation.
    pub first_incarnation: Incarnation,
}

/// Upper bounds of the sessions that a caller's record has dropped.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ForgottenSessions {
    pub highest_id: SessionId,
    /// Greater than the counter of each of their calls, or 0 if an earlier format version has dropped them.
    pub end_counter: u64,
}

/// A [`Caller`] in half of its memory, because a shard keeps one for most peers of the cluster.
#[derive(Clone)]
pub(crate) enum StoredCaller {
    Encoded { is_dirty: bool, bytes: [u8; MAX_ENCODED_BYTES] },
    Decoded { is_dirty: bool, caller: Box<Caller> },
}

impl Default for StoredCaller {
    /// Zeros are the encoding of the default caller.
    fn default() -> Self {
        Self::Encoded { is_dirty: false, bytes: [0; MAX_ENCODED_BYTES] }
    }
}

impl From<Caller> for StoredCaller {
    fn from(caller: Caller) -> Self {
        let mut bytes = [0; MAX_ENCODED_BYTES];
        match postcard::to_slice(&caller, &mut bytes) {
            Ok(_) => Self::Encoded { is_dirty: false, bytes },
            Err(_) => Self::Decoded { is_dirty: false, caller: caller.into() },
        }
    }
}

impl StoredCaller {
    pub fn load_caller(&self) -> Cow<'_, Caller> {
        match self {
            Self::Encoded { bytes, .. } => Cow::Owned(postcard::from_bytes(bytes).expect("the bytes encode a caller")),
            Self::Decoded { caller, .. } => Cow::Borrowed(caller),
        }
    }

    /// Returns the number of results of each session, least recently used first. An encoded caller's few do not count.
    pub fn list_result_counts(&self) -> Vec<usize> {
        let Self::Decoded { caller, .. } = self else { return Vec::new() };
        caller.sessions.iter().map(|session| session.window.calls.len()).collect()
    }

    /// Returns the previous value.
    pub fn set_dirty(&mut self, value: bool) -> bool {
        let (Self::Encoded { is_dirty, .. } | Self::Decoded { is_dirty, .. }) = self;
        std::mem::replace(is_dirty, value)
    }

    /// Returns whether the record has become dirty.
    fn update_caller(&mut self, change: impl FnOnce(&mut Caller)) -> bool {
        let was_dirty = self.set_dirty(true);
        if let Self::Decoded { caller, .. } = self {
            change(caller);
            if !caller.window.calls.spilled() && !caller.sessions.spilled() {
                *self = std::mem::take(&mut **caller).into();
            }
        } else {
            let mut caller = self.load_caller().into_owned();
            change(&mut caller);
            *self = caller.into();
        }
        self.set_dirty(true);
        !was_dirty
    }
}

impl Caller {
    pub(super) fn encode_record(&self) -> Bytes {
        encode(&(RECORD_MARKER, self))
    }

    pub(super) fn decode_record(value: &[u8]) -> Result<Self, DecodeError> {
        match value {
            [RECORD_MARKER, rest @ ..] => decode(rest),
            _ => version_2::decode_caller(value),
        }
    }

    fn find_forgotten(&self, id: SessionId) -> Option<&ForgottenSessions> {
        self.forgotten_sessions.as_deref().filter(|forgotten| id <= forgotten.highest_id)
    }

    fn forget_oldest_session(&mut self) {
        let (Session { id, window, .. }, forgotten) =
            (self.sessions.remove(0), self.forgotten_sessions.get_or_insert_default());
        let end_counter = window.calls.last().map_or(0, |last| last.counter.saturating_add(1));
        forgotten.highest_id = forgotten.highest_id.max(id);
        forgotten.end_counter = forgotten.end_counter.max(end_counter).max(window.floor);
    }

    fn use_session(&mut self, tag: SessionTag) -> &mut Window {
        match self.sessions.iter().rposition(|session| session.id == tag.id) {
            Some(index) => self.sessions[index..].rotate_left(1),
            None => {
                // Calls for different groups arrive in any order, so a forgotten one may have a higher counter than this.
                let first_counter = tag.counter.max(self.find_forgotten(tag.id).map_or(0, |next| next.end_counter));
                self.sessions.reserve_exact(1);
                self.sessions.push(Session { id: tag.id, first_counter, window: Window::default() });
            }
        }
        let count_calls = |sessions: &[Session]| sessions.iter().map(|next| next.window.calls.len()).sum::<usize>();
        while self.sessions.len() > MAX_SESSION_COUNT
            || (self.sessions.len() > 1 && count_calls(&self.sessions) >= MAX_CALLER_CALL_COUNT)
        {
            self.forget_oldest_session();
        }
        let last_index = self.sessions.len() - 1;
        &mut self.sessions[last_index].window
    }
}

/// What the history says about a call.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CallStatus {
    /// Its sender has abandoned it.
    Abandoned,
    /// Its predecessor is missing.
    OutOfOrder,
    /// It is in the log.
    Duplicate(Verdict),
    /// It is new, but its session decides its verdict.
    Retry(Verdict),
    New,
}

#[derive(Clone, Default)]
pub(crate) struct CallHistory {
    pub callers: HashOrderedMap<PeerId, StoredCaller>,
}

impl CallHistory {
    /// `digest` matters only if the call has a session.
    pub fn classify_call(
        &self,
        peer: PeerId,
        incarnation: Incarnation,
        call: &Call,
        digest: RequestDigest,
        forgotten_incarnation: Incarnation,
    ) -> CallStatus {
        let caller = self.callers.get(&peer).map(StoredCaller::load_caller);
        let (group, caller) = (GroupDigest::new(&call.group), caller.as_deref());
        if caller.is_some_and(|caller| caller.incarnation > incarnation) {
            return CallStatus::Abandoned;
        }
        let window = caller.filter(|caller| caller.incarnation == incarnation).map(|caller| &caller.window);
        let look_up = |counter: u64| window.map_or(Lookup::New, |window| window.look_up(counter, group));
        match look_up(call.counter) {
            Lookup::BelowFloor | Lookup::Overtaken { .. } => CallStatus::Abandoned,
            Lookup::Logged(logged) => CallStatus::Duplicate(logged.get_verdict(group, digest)),
            Lookup::New if matches!(call.previous.map(look_up), Some(Lookup::New)) => CallStatus::OutOfOrder,
            Lookup::New => (call.session)
                .and_then(|tag| {
                    // A caller is forgotten only while it is not in the directory, so between two of its incarnations.
                    let first_incarnation = caller.map_or(incarnation, |caller| caller.first_incarnation);
                    let is_older_than_record = tag.id.incarnation < first_incarnation;
                    let may_be_forgotten = is_older_than_record && tag.id.incarnation <= forgotten_incarnation;
                    Self::find_session_verdict(caller, tag, group, digest, may_be_forgotten)
                })
                .map_or(CallStatus::New, CallStatus::Retry),
        }
    }

    fn find_session_verdict(
        caller: Option<&Caller>,
        tag: SessionTag,
        group: GroupDigest,
        digest: RequestDigest,
        may_have_forgotten_caller: bool,
    ) -> Option<Verdict> {
        let session = caller.and_then(|caller| caller.sessions.iter().rev().find(|session| session.id == tag.id));
        let may_be_forgotten = session.is_none_or(|session| tag.counter < session.first_counter)
            && (may_have_forgotten_caller || caller.is_some_and(|caller| caller.find_forgotten(tag.id).is_some()));
        match session.map_or(Lookup::New, |session| session.window.look_up(tag.counter, group)) {
            Lookup::Logged(logged) => Some(logged.get_verdict(group, digest)),
            Lookup::BelowFloor => Some(Err(RefusalReason::SessionExpired.into())),
            _ if tag.is_retry && may_be_forgotten => Some(Err(RefusalReason::SessionExpired.into())),
            Lookup::Overtaken { is_superseded: true } => Some(Err(RefusalReason::Superseded.into())),
            Lookup::Overtaken { is_superseded: false } | Lookup::New => None,
        }
    }

    /// Returns whether the caller's record has become dirty.
    pub(super) fn record_call(&mut self, entry: &CallEntry, clock: ClockMillis, is_upgraded: bool) -> bool {
        self.callers.get_or_insert_default(&entry.caller).update_caller(|caller| {
            if caller.first_incarnation == 0 {
                caller.first_incarnation = entry.incarnation;
            }
            if caller.incarnation != entry.incarnation {
                (caller.incarnation, caller.window) = (entry.incarnation, Window::default());
            }
            caller.last_call_seconds = u32::try_from(clock / 1000).unwrap_or(u32::MAX);
            let call = LoggedCall::new(entry.counter, GroupDigest::new(&entry.group), entry.verdict);
            caller.window.insert_call(entry.floor, call, is_upgraded);
            if let Some((tag, digest)) = entry.session {
                let call = LoggedCall { counter: tag.counter, digest, ..call };
                caller.use_session(tag).insert_call(tag.floor, call, is_upgraded);
            }
        })
    }

    /// Returns the callers of `range` whose last call was before `clock`.
    pub fn iter_idle_callers(&self, range: Range<HashPrefix>, clock: ClockMillis) -> impl Iterator<Item = PeerId> {
        let idle_callers = self
            .callers
            .iter_range(range)
            .filter(move |(_, next)| u64::from(next.load_caller().last_call_seconds) < clock / 1000);
        idle_callers.map(|(peer, _)| *peer)
    }

    /// Forgets the least recently used session of `peer`. Returns whether the caller's record has become dirty.
    pub(super) fn forget_session(&mut self, peer: PeerId) -> bool {
        let caller = self.callers.get_mut(&peer).filter(|caller| !caller.load_caller().sessions.is_empty());
        caller.is_some_and(|caller| caller.update_caller(Caller::forget_oldest_session))
    }

    /// Returns the caller's incarnation if it had a session.
    pub(super) fn forget_caller(&mut self, peer: PeerId) -> Option<Incarnation> {
        let caller = self.callers.remove(&peer)?.load_caller().into_owned();
        (!caller.sessions.is_empty() || caller.forgotten_sessions.is_some()).then_some(caller.incarnation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use RefusalReason::{CounterReused, SessionExpired, Superseded};
    use listcast_group::Operation;

    const PEER: PeerId = PeerId([7; 16]);

    fn create_call(counter: u64, previous: Option<u64>, session: Option<(u64, u64, bool)>) -> Call {
        let session = session.map(|(number, counter, is_retry)| SessionTag {
            id: SessionId { incarnation: 1, number },
            counter,
            floor: 1,
            is_retry,
        });
        let (group, operation) = ("room".parse().unwrap(), Operation::Delete);
        Call {
            counter,
            previous,
            floor: 1,
            session,
            is_operator: false,
            token_id: None,
            removal_version: 0,
            group,
            operation,
        }
    }

    fn record_call(history: &mut CallHistory, incarnation: Incarnation, call: Call, verdict: Verdict) {
        let Call { counter, floor, session, group, operation, .. } = call;
        let session = session.map(|tag| (tag, RequestDigest::new(&operation)));
        let entry = CallEntry {
            caller: PEER,
            incarnation,
            counter,
            floor,
            session,
            group,
            verdict,
            effect: None,
            saved_at_ms: None,
        };
        history.record_call(&entry, 0, true);
    }

    fn classify_call(history: &CallHistory, incarnation: Incarnation, call: Call) -> CallStatus {
        history.classify_call(PEER, incarnation, &call, RequestDigest::new(&call.operation), 0)
    }

    #[test]
    fn calls_take_effect_once_and_in_order() {
        let mut history = CallHistory::default();
        assert_eq!(classify_call(&history, 1, create_call(2, Some(1), None)), CallStatus::OutOfOrder);
        record_call(&mut history, 1, create_call(2, None, None), Ok(5 << 48));
        assert_eq!(classify_call(&history, 1, create_call(2, None, None)), CallStatus::Duplicate(Ok(5 << 48)));
        assert_eq!(classify_call(&history, 1, create_call(1, None, None)), CallStatus::Abandoned);
        assert_eq!(classify_call(&history, 1, create_call(3, Some(2), None)), CallStatus::New);
        record_call(&mut history, 2, create_call(1, None, None), Ok(6));
        assert_eq!(classify_call(&history, 1, create_call(3, None, None)), CallStatus::Abandoned);
    }

    #[test]
    fn session_retry_is_recognized_through_a_restart() {
        let mut history = CallHistory::default();
        record_call(&mut history, 1, create_call(9, None, Some((1, 2, false))), Ok(5));
        let classify_retry = |counter| classify_call(&history, 2, create_call(1, None, Some((1, counter, true))));
        assert_eq!(classify_retry(1), CallStatus::Retry(Err(Superseded.into())));
        assert_eq!(classify_retry(2), CallStatus::Retry(Ok(5)));
        assert_eq!(classify_retry(3), CallStatus::New);
    }

    #[test]
    fn session_whose_floor_never_rises_keeps_a_bounded_window() {
        let (mut history, call_count) = (CallHistory::default(), 3 * MAX_WINDOW_CALL_COUNT as u64);
        for counter in 1..=call_count {
            record_call(&mut history, 1, create_call(counter, None, Some((1, counter, false))), Ok(counter));
        }
        let classify_retry = |counter| classify_call(&history, 2, create_call(1, None, Some((1, counter, true))));
        let oldest_counter = call_count - MAX_WINDOW_CALL_COUNT as u64 + 1;
        assert_eq!(classify_retry(oldest_counter - 1), CallStatus::Retry(Err(SessionExpired.into())));
        assert_eq!(classify_retry(oldest_counter), CallStatus::Retry(Ok(oldest_counter)));
        assert!(history.callers[&PEER].load_caller().window.calls.len() <= 2 * MAX_WINDOW_CALL_COUNT + 1);
    }

    #[test]
    fn retry_evicts_no_result_of_a_full_window() {
        let mut history = CallHistory::default();
        for (counter, session_counter) in (1..).zip((1..=MAX_WINDOW_CALL_COUNT as u64 + 1).chain([9, 1])) {
            let call = create_call(counter, None, Some((1, session_counter, false)));
            record_call(&mut history, 1, call, Ok(session_counter));
        }
        let statuses = [1, 2].map(|next| classify_call(&history, 2, create_call(1, None, Some((1, next, true)))));
        assert_eq!(statuses, [CallStatus::Retry(Err(SessionExpired.into())), CallStatus::Retry(Ok(2))]);
    }

    #[test]
    fn many_sessions_whose_floors_never_rise_keep_a_bounded_record() {
        let (mut history, mut counter) = (CallHistory::default(), 0);
        for number in 1..=20 {
            for session_counter in 1..=MAX_WINDOW_CALL_COUNT as u64 {
                counter += 1;
                let call = create_call(counter, None, Some((number, session_counter, false)));
                record_call(&mut history, 1, Call { floor: counter, ..call }, Ok(counter));
            }
        }
        let classify_retry = |number| classify_call(&history, 2, create_call(1, None, Some((number, 1, true))));
        assert_eq!(classify_retry(4), CallStatus::Retry(Err(SessionExpired.into())));
        assert_eq!(classify_retry(5), CallStatus::Retry(Ok(4 * MAX_WINDOW_CALL_COUNT as u64 + 1)));
        assert!(history.callers[&PEER].load_caller().encode_record().len() < 64 << 20);
    }

    #[test]
    fn retry_of_a_forgotten_session_or_caller_is_not_executed() {
        let mut history = CallHistory::default();
        for number in 1..=MAX_SESSION_COUNT as u64 + 1 {
            record_call(&mut history, 1, create_call(number, None, Some((number, 1, false))), Ok(number));
        }
        let mut forgotten_incarnation = 0;
        for number in [1, 2] {
            let statuses = [(number, 1, true), (number, 2, false)].map(|session| {
                let call = create_call(1, None, Some(session));
                history.classify_call(PEER, 2, &call, RequestDigest::new(&call.operation), forgotten_incarnation)
            });
            assert_eq!(statuses, [CallStatus::Retry(Err(SessionExpired.into())), CallStatus::New]);
            forgotten_incarnation = history.forget_caller(PEER).unwrap_or(0);
        }
    }

    #[test]
    fn delayed_call_that_starts_a_new_record_of_its_session_does_not_hide_a_forgotten_one() {
        let mut history = CallHistory::default();
        record_call(&mut history, 1, create_call(1, None, Some((1, 2, false))), Ok(1));
        for number in 2..=MAX_SESSION_COUNT as u64 + 1 {
            record_call(&mut history, 1, create_call(number, None, Some((number, 1, false))), Ok(number));
        }
        record_call(&mut history, 1, create_call(100, None, Some((1, 1, false))), Ok(100));
        let statuses = [1, 2, 3].map(|next| classify_call(&history, 1, create_call(101, None, Some((1, next, true)))));
        assert_eq!(
            statuses,
            [CallStatus::Retry(Ok(100)), CallStatus::Retry(Err(SessionExpired.into())), CallStatus::New]
        );
    }

    #[test]
    fn session_does_not_expire_because_another_caller_was_forgotten() {
        let mut history = CallHistory::default();
        let retry = create_call(2, None, Some((1, 1, true)));
        let classify_retry = |history: &CallHistory, incarnation| {
            history.classify_call(PEER, incarnation, &retry, RequestDigest::new(&retry.operation), 5)
        };
        assert_eq!(classify_retry(&history, 1), CallStatus::New);
        assert_eq!(classify_retry(&history, 9), CallStatus::Retry(Err(SessionExpired.into())));
        record_call(&mut history, 1, create_call(1, None, None), Ok(1));
        assert_eq!(classify_retry(&history, 9), CallStatus::New);
    }

    #[test]
    fn search_from_the_end_equals_a_binary_search() {
        let mut window = Window::default();
        for length in 0..3 * NEWEST_CALL_COUNT as u64 {
            for counter in 0..2 * length + 3 {
                let expected = window.calls.binary_search_by_key(&counter, |call| call.counter);
                assert_eq!(window.search_counter(counter), expected, "counter {counter} among {length} calls");
            }
            window.calls.push(LoggedCall::new(2 * length + 1, GroupDigest::from_hash(0), Ok(0)));
        }
    }

    #[test]
    fn refused_call_supersedes_no_retry() {
        let mut history = CallHistory::default();
        let refusal = Err(RefusalReason::SequenceConflict.into());
        record_call(&mut history, 1, create_call(1, None, Some((1, 2, false))), refusal);
        assert_eq!(classify_call(&history, 1, create_call(2, None, Some((1, 1, true)))), CallStatus::New);
    }

    #[test]
    fn call_for_a_group_with_a_similar_hash_neither_overtakes_nor_answers_another() {
        let [first, second] = ["g79982", "g80301"].map(|name| name.parse::<GroupName>().unwrap());
        assert_eq!(first.get_hash() as u32, second.get_hash() as u32);
        let mut history = CallHistory::default();
        record_call(&mut history, 1, Call { group: second, ..create_call(2, None, Some((1, 2, false))) }, Ok(1));
        for (counter, session_counter, expected) in
            [(1, 1, CallStatus::New), (3, 1, CallStatus::New), (3, 2, CallStatus::Retry(Err(CounterReused.into())))]
        {
            let call = Call { group: first.clone(), ..create_call(counter, None, Some((1, session_counter, true))) };
            assert_eq!(classify_call(&history, 1, call), expected);
        }
    }

    #[test]
    fn record_of_format_version_2_still_answers_a_retry() {
        let retry = create_call(1, None, Some((1, 4, true)));
        let short_hash = (retry.group.get_hash() as u32).to_le_bytes();
        let call = [&[4][..], &short_hash, &RequestDigest::new(&retry.operation).0, &[0, 9, 0, 0, 0, 0, 0, 0]].concat();
        let value = [&[1, 0, 1, 0, 1, 1, 1, 4, 1, 1][..], &call, &[1, 1, 7]].concat();
        let caller = Caller::decode_record(&Caller::decode_record(&value).unwrap().encode_record()).unwrap();
        let mut history = CallHistory::default();
        *history.callers.get_or_insert_default(&PEER) = caller.into();
        assert_eq!(classify_call(&history, 2, retry), CallStatus::Retry(Ok(9)));
        let forgotten = create_call(1, None, Some((7, 1, true)));
        assert_eq!(classify_call(&history, 2, forgotten), CallStatus::Retry(Err(SessionExpired.into())));
    }

    #[test]
    fn caller_without_a_pipeline_has_a_small_record_and_no_allocation() {
        let mut history = CallHistory::default();
        for counter in 1..100 {
            let floor = if counter < 90 { 1 } else { counter };
            record_call(&mut history, 1, Call { floor, ..create_call(counter, None, None) }, Ok(counter));
        }
        record_call(&mut history, 1, Call { floor: 100, ..create_call(100, None, Some((1, 1, false))) }, Ok(100));
        assert!(matches!(history.callers[&PEER], StoredCaller::Encoded { is_dirty: true, .. }));
        let caller = &*history.callers[&PEER].load_caller();
        assert!(!caller.window.calls.spilled() && !caller.sessions.spilled());
        assert!(size_of::<StoredCaller>() <= 80 && encode(caller).len() <= 65);
    }
}
