//! Limits what a peer sends to all primaries that are not known to serve. See `journal/recovery-traffic.md`.
//!
//! Each such message takes a slot, which an answer of its primary frees at once. A redirect or silence frees it only after
//! [`SLOT_LIFETIME`], and shrinks the window. So while nothing serves, the rate depends on no number of shards or groups.
//! Retries get their slots in the order of their first requests, so that no silent primary starves another.
//! Calls and fetches share those slots evenly, so that no send waits for the verification of all idle groups.

use listcast_wire::{Endpoint, Time};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

const SLOT_LIFETIME: Duration = Duration::from_secs(1);
/// The initial size too, because a new process may be one of a whole cluster that has restarted.
const MIN_SLOT_COUNT: usize = 4;
const MAX_SLOT_COUNT: usize = 64;
/// A caller repeats a refused request within [`SLOT_LIFETIME`] for as long as it has a message to send.
const REQUEST_LIFETIME: Duration = SLOT_LIFETIME.saturating_mul(2);

/// The kind of a message to a primary that is not known to serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Contact {
    /// The primary has not failed to answer.
    First,
    /// Both kinds of retry together get half of the window, so that unavailable shards do not delay the others.
    FetchRetry,
    CallRetry,
}

/// A retry that waits for a slot, or has yet to use it.
struct RetryRequest {
    /// Its position in the order of arrival.
    number: u64,
    expiry_time: Time,
    has_slot: bool,
}

struct Slot {
    primary: Endpoint,
    contact: Contact,
    expiry_time: Time,
}

#[derive(Default)]
pub(crate) struct ContactWindow {
    /// In the order of their `expiry_time`.
    slots: VecDeque<Slot>,
    /// The size of the window beyond [`MIN_SLOT_COUNT`].
    extra_slot_count: usize,
    has_new_slot: bool,
    retry_requests: FxHashMap<(Endpoint, Contact), RetryRequest>,
    last_request_number: u64,
}

impl ContactWindow {
    /// Returns whether `primary` may get a message of the kind `contact` now.
    pub fn has_room(&mut self, now: Time, primary: Endpoint, contact: Contact) -> bool {
        while self.slots.pop_front_if(|slot| slot.expiry_time <= now).is_some() {
            self.extra_slot_count = self.extra_slot_count.saturating_sub(1);
        }
        if contact == Contact::First {
            return self.slots.len() < MIN_SLOT_COUNT + self.extra_slot_count || self.has_slot(primary);
        }
        self.last_request_number += 1;
        let new_request = RetryRequest { number: self.last_request_number, expiry_time: now, has_slot: false };
        self.retry_requests.entry((primary, contact)).or_insert(new_request).expiry_time = now + REQUEST_LIFETIME;
        self.assign_retry_slots(now);
        self.retry_requests[&(primary, contact)].has_slot
    }

    fn assign_retry_slots(&mut self, now: Time) {
        let slot_count = MIN_SLOT_COUNT + self.extra_slot_count;
        let retry_count = self.slots.iter().filter(|slot| slot.contact != Contact::First).count();
        let free_count = slot_count.saturating_sub(self.slots.len()).min((slot_count / 2).saturating_sub(retry_count));
        for _ in 0..free_count {
            self.retry_requests.retain(|_, request| now < request.expiry_time);
            let count_slots = |contact| self.slots.iter().filter(|slot| slot.contact == contact).count();
            let has_more_calls = count_slots(Contact::CallRetry) > count_slots(Contact::FetchRetry);
            let deferred_contact = if has_more_calls { Contact::CallRetry } else { Contact::FetchRetry };
            let requests = self.retry_requests.iter_mut().filter(|(_, request)| !request.has_slot);
            let Some((&(primary, contact), request)) =
                requests.min_by_key(|((_, contact), request)| (*contact == deferred_contact, request.number))
            else {
                return;
            };
            request.has_slot = true;
            self.slots.push_back(Slot { primary, contact, expiry_time: now + SLOT_LIFETIME });
        }
    }

    fn has_slot(&self, primary: Endpoint) -> bool {
        self.slots.iter().any(|slot| slot.primary == primary)
    }

    /// Charges a message that [`Self::has_room`] has allowed. The first contacts with one primary share a slot.
    pub fn record_contact(&mut self, now: Time, primary: Endpoint, contact: Contact) {
        if contact != Contact::First {
            self.retry_requests.remove(&(primary, contact));
        } else if !self.has_slot(primary) {
            self.slots.push_back(Slot { primary, contact, expiry_time: now + SLOT_LIFETIME });
        }
    }

    /// Charges a message if there is room for it, and returns whether there was.
    pub fn try_record_contact(&mut self, now: Time, primary: Endpoint, contact: Contact) -> bool {
        self.has_room(now, primary, contact).then(|| self.record_contact(now, primary, contact)).is_some()
    }

    /// Records that `primary` serves.
    #[inline]
    pub fn record_answer(&mut self, primary: Endpoint) {
        if self.has_slot(primary) {
            self.slots.retain(|slot| slot.primary != primary);
            self.has_new_slot = true;
            self.extra_slot_count = (MAX_SLOT_COUNT - MIN_SLOT_COUNT).min(self.extra_slot_count + 1);
        }
    }

    /// Returns whether an answer has freed a slot since the last call.
    pub fn take_new_slot(&mut self) -> bool {
        std::mem::take(&mut self.has_new_slot)
    }

    /// Returns when the next slot becomes free without an answer.
    pub fn get_expiry_time(&self) -> Option<Time> {
        self.slots.front().map(|slot| slot.expiry_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::PeerIndex;

    fn create_endpoint(index: u32) -> Endpoint {
        Endpoint { index: PeerIndex(index), incarnation: 1 }
    }

    /// Contacts new primaries until the window is full, and returns them.
    fn fill_window(window: &mut ContactWindow, now: Time, first_index: u32, contact: Contact) -> Vec<Endpoint> {
        let try_contact = |&primary: &Endpoint| window.try_record_contact(now, primary, contact);
        (first_index..).map(create_endpoint).take_while(try_contact).collect()
    }

    #[test]
    fn answers_double_the_window_and_silence_shrinks_it() {
        let (mut window, mut counts) = (ContactWindow::default(), Vec::new());
        for round in 0..9 {
            let primaries = fill_window(&mut window, Time(0) + SLOT_LIFETIME * round, 0, Contact::First);
            counts.push(primaries.len());
            primaries.into_iter().filter(|_| round < 6).for_each(|primary| window.record_answer(primary));
        }
        assert_eq!(counts, [4, 8, 16, 32, 64, 64, 64, 4, 4]);
    }

    #[test]
    fn retries_leave_room_for_first_contacts() {
        let mut window = ContactWindow::default();
        assert_eq!(fill_window(&mut window, Time(0), 0, Contact::CallRetry).len(), 2);
        assert_eq!(fill_window(&mut window, Time(0), 10, Contact::First).len(), 2);
    }

    #[test]
    fn call_does_not_wait_for_all_earlier_fetches() {
        let mut window = ContactWindow::default();
        (0..20).for_each(|index| _ = window.try_record_contact(Time(0), create_endpoint(index), Contact::FetchRetry));
        assert!(window.has_room(Time(0) + SLOT_LIFETIME, create_endpoint(20), Contact::CallRetry));
    }

    #[test]
    fn retries_take_turns_and_abandoned_requests_take_no_slot() {
        let mut window = ContactWindow::default();
        let mut request_slots = |second: u32, indexes: std::ops::Range<u32>| {
            let now = Time(0) + SLOT_LIFETIME * second;
            Vec::from_iter(
                indexes.filter(|&index| window.try_record_contact(now, create_endpoint(index), Contact::CallRetry)),
            )
        };
        assert_eq!([0, 1, 2, 3].map(|second| request_slots(second, 0..6)), [[0, 1], [2, 3], [4, 5], [0, 1]]);
        assert_eq!(request_slots(5, 10..16), [10, 11]);
    }
}
