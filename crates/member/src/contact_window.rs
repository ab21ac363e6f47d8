//! Limits what a peer sends to all primaries that are not known to serve. See `journal/recovery-traffic.md`.
//!
//! Each such message takes a slot, which an answer of its primary frees at once. A redirect or silence frees it only after
//! [`SLOT_LIFETIME`], and shrinks the window. So while nothing serves, the rate depends on no number of shards or groups.

use listcast_wire::{Endpoint, Time};
use std::collections::VecDeque;
use std::time::Duration;

const SLOT_LIFETIME: Duration = Duration::from_secs(1);
/// The initial size too, because a new process may be one of a whole cluster that has restarted.
const MIN_SLOT_COUNT: usize = 4;
const MAX_SLOT_COUNT: usize = 64;

/// The kind of a message to a primary that is not known to serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Contact {
    /// The primary has not failed to answer.
    First,
    /// These get half of the window, so that unavailable shards do not delay the others.
    Retry,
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
}

impl ContactWindow {
    /// Returns whether `primary` may get a message of the kind `contact` now.
    pub fn has_room(&mut self, now: Time, primary: Endpoint, contact: Contact) -> bool {
        while self.slots.pop_front_if(|slot| slot.expiry_time <= now).is_some() {
            self.extra_slot_count = self.extra_slot_count.saturating_sub(1);
        }
        let slot_count = MIN_SLOT_COUNT + self.extra_slot_count;
        let count_retries = || self.slots.iter().filter(|slot| slot.contact == Contact::Retry).count();
        match contact {
            Contact::First => self.slots.len() < slot_count || self.has_slot(primary),
            Contact::Retry => self.slots.len() < slot_count && count_retries() < slot_count / 2,
        }
    }

    fn has_slot(&self, primary: Endpoint) -> bool {
        self.slots.iter().any(|slot| slot.primary == primary)
    }

    /// Charges a message that [`Self::has_room`] has allowed. The first contacts with one primary share a slot.
    pub fn record_contact(&mut self, now: Time, primary: Endpoint, contact: Contact) {
        if contact == Contact::Retry || !self.has_slot(primary) {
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
        assert_eq!(fill_window(&mut window, Time(0), 0, Contact::Retry).len(), 2);
        assert_eq!(fill_window(&mut window, Time(0), 10, Contact::First).len(), 2);
    }
}
