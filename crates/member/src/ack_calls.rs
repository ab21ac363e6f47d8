//! The acks that are calls, until their shards have answered. The inbox learns of such an ack only then, because it must
//! not take effect before the earlier calls of its group. So whatever follows an ack waits for it here.

use crate::calls::Calls;
use crate::inbox::{Inbox, Notice};
use listcast_directory::Context;
use listcast_group::{ErrorCode, EventId, GroupName, OperationError, Outcome, Sequence, SubscriberId};
use listcast_wire::{Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// The source of an ack whose caller already has its error.
const NO_SUBSCRIBER: SubscriberId = SubscriberId(u32::MAX);

struct AckCall {
    number: u64,
    group: GroupName,
    ack: (Sequence, EventId),
}

#[derive(Default)]
struct GroupCalls {
    call_count: usize,
    /// The number of the last call before the group's latest rewind, while that is unresolved.
    awaited_number: Option<u64>,
    last_number: u64,
}

#[derive(Default)]
pub(crate) struct AckCalls {
    last_number: u64,
    /// The unresolved calls by token, and their numbers.
    calls: FxHashMap<u64, AckCall>,
    numbers: BTreeSet<u64>,
    groups: FxHashMap<GroupName, GroupCalls>,
    /// The deadline of each flush that waits, by the number of the last call before it and by its token.
    flushes: BTreeMap<(u64, u64), Time>,
    /// The groups of those flushes that need not wait for the calls of other groups, and the numbers of their calls.
    flush_scopes: BTreeMap<(u64, u64), (Vec<GroupName>, BTreeSet<u64>)>,
    flush_deadlines: Timers<(u64, u64)>,
}

impl AckCalls {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn has_token(&self, token: u64) -> bool {
        self.calls.contains_key(&token)
    }

    pub fn iter_acks(&self) -> impl Iterator<Item = (GroupName, Sequence, EventId)> {
        self.calls.values().map(|call| (call.group.clone(), call.ack.0, call.ack.1))
    }

    pub fn add_call(&mut self, token: u64, group: GroupName, ack: (Sequence, EventId)) {
        self.last_number += 1;
        let calls = self.groups.entry(group.clone()).or_default();
        (calls.call_count, calls.last_number) = (calls.call_count + 1, self.last_number);
        self.numbers.insert(self.last_number);
        self.calls.insert(token, AckCall { number: self.last_number, group, ack });
    }

    /// Keeps a group that has been resumed from delivering, if it has been rewound behind an unresolved ack.
    pub fn hold_group(&mut self, inbox: &mut Inbox, group: &GroupName, is_rewound: bool) {
        let Some(calls) = self.groups.get_mut(group) else { return };
        if is_rewound {
            calls.awaited_number = Some(calls.last_number);
        }
        if calls.awaited_number.is_some() {
            inbox.pause_group(group);
        }
    }

    /// Does what [`Self::hold_group`] does, for a new subscription.
    pub fn hold_all_groups(&mut self, inbox: &mut Inbox) {
        for (group, calls) in &mut self.groups {
            calls.awaited_number = Some(calls.last_number);
            inbox.pause_group(group);
        }
    }

    /// Passes a flush to `inbox` once the earlier calls have ended.
    pub fn flush_acks(&mut self, inbox: &mut Inbox, token: u64, deadline: Time) {
        if self.is_empty() {
            return inbox.flush_acks(token, deadline);
        }
        self.flushes.insert((self.last_number, token), deadline);
        self.flush_deadlines.set((self.last_number, token), deadline);
    }

    /// Passes a flush of `groups` to `inbox` once their earlier calls have ended.
    pub fn flush_group_acks(&mut self, inbox: &mut Inbox, token: u64, deadline: Time, mut groups: Vec<GroupName>) {
        groups.sort_unstable();
        let calls = self.calls.values().filter(|call| groups.binary_search(&call.group).is_ok());
        let numbers = BTreeSet::from_iter(calls.map(|call| call.number));
        if numbers.is_empty() {
            return inbox.flush_group_acks(token, deadline, &groups);
        }
        self.flush_acks(inbox, token, deadline);
        self.flush_scopes.insert((self.last_number, token), (groups, numbers));
    }

    /// Notes the results among the completions of `calls`, and ends the flushes whose timeout has passed.
    pub fn take_results(&mut self, context: &Context, calls: &Calls, inbox: &mut Inbox) {
        if self.is_empty() {
            return;
        }
        for (token, result) in &calls.completions {
            if let Some(call) = self.calls.remove(token) {
                self.end_call(context, inbox, call, result.as_ref().err());
            }
        }
        for (key, (groups, _)) in self.flush_scopes.extract_if(.., |_, (_, numbers)| numbers.is_empty()) {
            self.flush_deadlines.cancel(&key);
            self.flushes.remove(&key).into_iter().for_each(|deadline| inbox.flush_group_acks(key.1, deadline, &groups));
        }
        let first_number = self.numbers.first().copied().unwrap_or(u64::MAX);
        while let Some(flush) = self.flushes.first_entry().filter(|flush| flush.key().0 < first_number) {
            let (key, deadline) = flush.remove_entry();
            self.flush_deadlines.cancel(&key);
            inbox.flush_acks(key.1, deadline);
        }
        while let Some(key) = self.flush_deadlines.pop_due(context.now) {
            self.fail_flush(inbox, key, "an earlier ack with an ID was not answered in time".into());
        }
    }

    fn end_call(&mut self, context: &Context, inbox: &mut Inbox, call: AckCall, error: Option<&OperationError>) {
        let AckCall { number, group, ack, .. } = call;
        self.numbers.remove(&number);
        match error {
            // It may have taken effect, so it goes on as an ack without an answer, which a flush covers.
            Some(error) if error.outcome == Outcome::Unknown => inbox.ack(context, NO_SUBSCRIBER, group.as_str(), ack),
            Some(error) if matches!(error.code, ErrorCode::Unavailable | ErrorCode::Overloaded) => {
                for key in self.flushes.range((number, 0)..).map(|(key, _)| *key).collect::<Vec<_>>() {
                    if self.flush_scopes.get(&key).is_none_or(|(_, numbers)| numbers.contains(&number)) {
                        self.fail_flush(inbox, key, format!("an earlier ack of group {group:?} has failed: {error}"));
                    }
                }
            }
            _ => {}
        }
        self.flush_scopes.values_mut().for_each(|(_, numbers)| _ = numbers.remove(&number));
        let calls = self.groups.get_mut(&group).expect("each unresolved call is counted");
        calls.call_count -= 1;
        // A group's calls take effect in order, so a saved ack follows the earlier ones.
        let has_ended = |awaited: &mut u64| calls.call_count == 0 || (number >= *awaited && error.is_none());
        if calls.awaited_number.take_if(has_ended).is_some() {
            inbox.resume_group(group.as_str(), false);
        }
        if calls.call_count == 0 {
            self.groups.remove(&group);
        }
    }

    fn fail_flush(&mut self, inbox: &mut Inbox, key: (u64, u64), message: String) {
        self.flushes.remove(&key);
        self.flush_scopes.remove(&key);
        self.flush_deadlines.cancel(&key);
        let result = Err(OperationError::unknown(ErrorCode::Unavailable, message));
        inbox.notices.push_back(Notice::AcksFlushed { token: key.1, result });
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.flush_deadlines.get_earliest()
    }
}
