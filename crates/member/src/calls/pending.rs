//! The unresolved calls by ID, with the lowest counter and the earliest deadline.
//!
//! IDs ascend in the order of submission, and stay in this process. The *counter*, by which a shard detects repetitions, is
//! assigned at the first transmission. A shard remembers a limited number, so a waiting call must not hold one.
//!
//! A call is looked up five times, and then nearly always ends before the others. So it is hashed, and the two orders drop
//! it only when it reaches their front. See `journal/io-threads.md`.

use super::PendingCall;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// The orders are compacted once they have this many more resolved calls than unresolved ones.
const MAX_EXCESS_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct PendingCalls {
    /// Boxed, because the allocator reuses memory that is in the cache.
    calls: FxHashMap<u64, Box<PendingCall>>,
    /// The ID of each of `calls` that has a counter.
    ids: FxHashMap<u64, u64>,
    last_counter: u64,
    /// It has all keys of `ids`, and begins with one of them.
    counters: VecDeque<u64>,
    /// The same for `calls`.
    deadlines: BinaryHeap<Reverse<(Time, u64)>>,
}

impl PendingCalls {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn get(&self, id: u64) -> Option<&PendingCall> {
        self.calls.get(&id).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: u64) -> Option<&mut PendingCall> {
        self.calls.get_mut(&id).map(Box::as_mut)
    }

    /// Iterates over the IDs and the calls, in no order.
    pub fn iter_calls(&self) -> impl Iterator<Item = (u64, &PendingCall)> {
        self.calls.iter().map(|(&id, call)| (id, call.as_ref()))
    }

    pub fn find_id(&self, counter: u64) -> Option<u64> {
        self.ids.get(&counter).copied()
    }

    /// Returns the call `id` for a transmission, with its counter assigned.
    pub fn assign_counter(&mut self, id: u64) -> &mut PendingCall {
        let call = self.calls.get_mut(&id).expect("a queued call is pending");
        if call.counter.is_none() {
            self.last_counter += 1;
            call.counter = Some(self.last_counter);
            self.ids.insert(self.last_counter, id);
            self.counters.push_back(self.last_counter);
        }
        call
    }

    pub fn get_lowest_counter(&self) -> Option<u64> {
        self.counters.front().copied()
    }

    /// Returns the earliest deadline, and the ID of its call.
    pub fn get_first_deadline(&self) -> Option<(Time, u64)> {
        self.deadlines.peek().map(|entry| entry.0)
    }

    pub fn insert_call(&mut self, id: u64, call: PendingCall) {
        self.deadlines.push(Reverse((call.submission_time + call.request.timeout, id)));
        self.calls.insert(id, Box::new(call));
    }

    pub fn remove_call(&mut self, id: u64) -> Option<Box<PendingCall>> {
        let Self { calls, ids, counters, deadlines, .. } = self;
        let call = calls.remove(&id)?;
        call.counter.into_iter().for_each(|counter| _ = ids.remove(&counter));
        while counters.pop_front_if(|counter| !ids.contains_key(counter)).is_some() {}
        while deadlines.peek().is_some_and(|Reverse((_, id))| !calls.contains_key(id)) {
            deadlines.pop();
        }
        let max_count = 2 * calls.len() + MAX_EXCESS_COUNT;
        if counters.len().max(deadlines.len()) > max_count || calls.capacity() > 4 * max_count {
            counters.retain(|counter| ids.contains_key(counter));
            deadlines.retain(|Reverse((_, id))| calls.contains_key(id));
            ids.shrink_to(max_count);
            counters.shrink_to(max_count);
            deadlines.shrink_to(max_count);
            calls.shrink_to(max_count);
        }
        Some(call)
    }
}

impl std::ops::Index<u64> for PendingCalls {
    type Output = PendingCall;

    fn index(&self, id: u64) -> &PendingCall {
        self.get(id).expect("a queued call is pending")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_group::{Operation, Request};
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeSet;

    #[test]
    fn orders_match_sorted_sets_and_stay_short_behind_a_lasting_call() {
        let (mut rng, mut pending) = (SmallRng::seed_from_u64(1), PendingCalls::default());
        let (mut live, mut expected_counters, mut expected_deadlines) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for counter in 1..40_000 {
            let request = Request::new("group".parse().unwrap(), Operation::Describe);
            let submission_time = Time(counter + rng.random_range(0..500));
            let entry = (submission_time + request.timeout, counter);
            pending.insert_call(counter, PendingCall::new(None, request, 0, submission_time));
            pending.assign_counter(counter);
            expected_counters.insert(counter);
            expected_deadlines.insert(entry);
            // This call is never resolved.
            live.extend((counter != 30_000).then_some(entry));
            while live.len() > if (10_000..20_000).contains(&counter) { 10_000 } else { 50 } {
                let entry = live.swap_remove(rng.random_range(0..live.len()));
                assert!(pending.remove_call(entry.1).is_some() && pending.remove_call(entry.1).is_none());
                assert!(expected_counters.remove(&entry.1) && expected_deadlines.remove(&entry));
                assert!(pending.counters.len().max(pending.deadlines.len()) <= 2 * pending.len() + MAX_EXCESS_COUNT);
            }
            assert_eq!(pending.get_lowest_counter(), expected_counters.first().copied());
            assert_eq!(pending.get_first_deadline(), expected_deadlines.first().copied());
        }
        assert!(pending.calls.capacity() < 5000);
    }
}
