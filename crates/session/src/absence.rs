//! Gives subscribers `long_absence`. The shards say when it is due. A node adds one of its own if it cannot rule out a drop
//! of which they have no record, or an accepted loss has followed its mark.

use crate::{Adapter, CallerId, Output, Sessions};
use listcast_frames::get_event_cost;
use listcast_group::{Event, EventId, EventRef, Sequence};
use listcast_peer::Peer;
use listcast_wire::{DirectoryVersion, Time};
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};
use std::time::SystemTime;

/// Shards drop an ended membership after seven retention periods. The last one is a margin for an inexact mark.
const SAFE_PERIOD_COUNT: u32 = 6;

/// Further prefixes get the event at each subscription.
const MAX_CONFIRMED_PREFIX_COUNT: usize = 4096;

/// A subscriber that has more unacknowledged events, or a node whose subscribers have, gets the event again.
const MAX_DELIVERY_COUNT: usize = 4096;

/// What a node stores for its next process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CaughtUpMark {
    /// When the application was last caught up under an earlier release, whose shards kept no record of their drops.
    pub time: Option<SystemTime>,
    /// The node owes no notice of its own for anything up to this version, other than for the absence since `time`.
    pub directory_version: DirectoryVersion,
}

/// Decides whether a process owes a notice of its own. Its driver stores [`Self::get_mark`] for the next one.
pub struct AbsenceDetector {
    mark: Option<CaughtUpMark>,
    /// The directory's version when the notice was raised, until the application has acknowledged it.
    raised_version: Option<DirectoryVersion>,
}

impl AbsenceDetector {
    /// Creates a detector from the stored mark. Without one, the notice is due.
    pub fn new(mark: Option<CaughtUpMark>) -> Self {
        Self { mark, raised_version: None }
    }

    /// Returns the mark to store.
    pub fn get_mark(&self) -> Option<CaughtUpMark> {
        self.mark
    }

    /// Raises the notice if the mark leaves a doubt, and replaces the mark once that has ended.
    #[inline]
    pub fn update_mark(&mut self, peer: &mut Peer, now: Time, read_wall_clock: impl FnOnce() -> SystemTime) {
        let Some(directory) = peer.get_directory() else { return };
        let directory_version = match (self.raised_version, self.mark) {
            (Some(_), _) if peer.is_absence_notice_due() => return,
            (Some(version), _) => version,
            // A decommission ends the peer's memberships, and deletes the shards' record of what they owe it.
            (None, Some(CaughtUpMark { time: None, directory_version }))
                if peer.get_decommission_version() <= Some(directory_version)
                    && (directory.get_loss_version()..=directory.version()).contains(&directory_version) =>
            {
                return;
            }
            // An accepted loss may have undone any join, but none of a peer that was first admitted after it.
            (None, Some(CaughtUpMark { time: None, directory_version: 0 }))
                if peer.get_decommission_version().is_none() && peer.is_new_since(directory.get_loss_version()) =>
            {
                directory.get_loss_version()
            }
            (None, Some(CaughtUpMark { time: Some(time), directory_version }))
                if read_wall_clock().duration_since(time).is_ok_and(|age| {
                    age < directory.get_shortest_retention_since(directory_version).saturating_mul(SAFE_PERIOD_COUNT)
                }) =>
            {
                // An old directory may lack a shorter period.
                if !peer.is_ready() {
                    return;
                }
                directory_version
            }
            (None, _) => {
                self.raised_version = Some(directory.version());
                peer.get_absence_state().raise_notice(now);
                return;
            }
        };
        (self.mark, self.raised_version) = (Some(CaughtUpMark { time: None, directory_version }), None);
    }
}

/// The event that the subscribers have been given, until it is confirmed.
#[derive(Default)]
pub(crate) struct AbsenceNotice {
    /// The lowest acks of each group that prove that a later event was read: of a message, and of a membership event.
    later_acks: FxHashMap<Box<str>, (Option<Sequence>, Option<EventId>)>,
    /// The prefixes whose subscribers have been given it, and have not confirmed it.
    prefixes: BTreeSet<String>,
}

/// One event that was written to one subscriber.
struct Delivery {
    caller: CallerId,
    client_id: Option<u64>,
    prefix: String,
    notice_number: u64,
}

/// An ack names no event, so it covers the oldest unacknowledged one of its own subscriber.
#[derive(Default)]
pub(crate) struct AbsenceDeliveries {
    /// Counts the events that stood for further drops.
    notice_number: u64,
    unacknowledged: VecDeque<Delivery>,
    /// The callers whose acks have matched no event. They may resume the subscription of an earlier connection.
    early_acks: VecDeque<CallerId>,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    queue.drain(..usize::from(queue.len() == MAX_DELIVERY_COUNT));
    queue.push_back(item);
}

impl AbsenceNotice {
    /// The ack of an earlier event proves nothing.
    pub fn is_confirmed_by(&self, group: &str, sequence: Sequence, event_id: EventId) -> bool {
        self.later_acks.get(group).is_some_and(|&(first_sequence, first_event_id)| {
            first_sequence.is_some_and(|first| first <= sequence)
                || first_event_id.is_some_and(|first| first <= event_id)
        })
    }

    /// Takes an event of a subscriber that processes its events in order.
    #[cold]
    pub fn observe_event(&mut self, event: EventRef<'_>) {
        match event {
            EventRef::Message { group, sequence, .. } | EventRef::Gap { group, last_sequence: sequence, .. } => {
                self.later_acks.entry(group.into()).or_default().0.get_or_insert(sequence);
            }
            EventRef::Joined { group, event_id, .. } | EventRef::Left { group, event_id, .. } => {
                self.later_acks.entry(group.into()).or_default().1.get_or_insert(event_id);
            }
            _ => {}
        }
    }
}

impl Sessions {
    /// Gives the subscribers `long_absence` if it has become due since they last got it.
    #[inline]
    pub(crate) fn update_absence_notice(&mut self, peer: &mut Peer, now: Time, adapter: &mut impl Adapter) {
        if !peer.is_absence_notice_due() {
            self.absence_notice.take_if(|notice| notice.prefixes.is_empty());
        } else if let Some(retention) = peer.get_directory().map(|directory| directory.settings().retention)
            && !self.subscriptions.0.is_empty()
            && peer.get_absence_state().needs_event(now, retention)
        {
            self.start_absence_notice(peer, now, adapter);
        }
    }

    /// Gives the new subscriber `id` the event if it is due, or if only the services of other prefixes have confirmed it.
    pub(crate) fn write_initial_absence_notice(
        &mut self,
        peer: &mut Peer,
        now: Time,
        adapter: &mut impl Adapter,
        id: CallerId,
        client_id: Option<u64>,
    ) {
        let AbsenceDeliveries { unacknowledged, early_acks, .. } = &mut self.absence_deliveries;
        for delivery in unacknowledged.iter_mut().filter(|next| client_id.is_some() && next.client_id == client_id) {
            delivery.caller = id;
        }
        let early_ack_count = early_acks.iter().filter(|caller| **caller == id).count();
        (0..early_ack_count).for_each(|_| self.ack_absence_notice(peer, id));
        self.absence_deliveries.early_acks.retain(|caller| *caller != id);
        let prefix = self.find_prefix(id).unwrap_or_default();
        let lacks_prefix = |confirmed: &BTreeSet<String>| !confirmed.iter().any(|other| prefix.starts_with(other));
        if peer.is_absence_notice_due() && !self.has_other_subscriber(id) {
            self.start_absence_notice(peer, now, adapter);
        } else if peer.is_absence_notice_due() || self.confirmed_absence_prefixes.as_ref().is_some_and(lacks_prefix) {
            self.write_absence_notice(adapter, |other_id| other_id == id);
        }
    }

    /// Returns the prefixes that have confirmed the last `long_absence`, if they have changed. The driver must store them
    /// before it reads further commands, because the first ack ends the shards' notices.
    #[inline]
    pub fn take_absence_prefixes(&mut self) -> Option<&BTreeSet<String>> {
        self.confirmed_absence_prefixes.as_ref().filter(|_| std::mem::take(&mut self.are_absence_prefixes_unstored))
    }

    /// Takes what an earlier process has stored from [`Self::take_absence_prefixes`].
    pub fn restore_absence_prefixes(&mut self, prefixes: BTreeSet<String>) {
        self.confirmed_absence_prefixes = Some(prefixes);
    }

    /// Returns the prefix of the subscription of `id`.
    fn find_prefix(&self, id: CallerId) -> Option<String> {
        let mut subscriptions = self.subscriptions.0.iter();
        subscriptions.find(|next| next.workers.iter().any(|worker| worker.id == id)).map(|next| next.prefix.clone())
    }

    fn start_absence_notice(&mut self, peer: &mut Peer, now: Time, adapter: &mut impl Adapter) {
        self.absence_deliveries.notice_number += u64::from(peer.get_absence_state().record_event(now));
        (self.absence_notice, self.confirmed_absence_prefixes) = (None, Some(BTreeSet::new()));
        self.are_absence_prefixes_unstored = true;
        self.write_absence_notice(adapter, |_| true);
    }

    fn write_absence_notice(&mut self, adapter: &mut impl Adapter, is_selected: impl Fn(CallerId) -> bool) {
        for subscription in &mut self.subscriptions.0 {
            for worker in subscription.workers.iter_mut().filter(|worker| is_selected(worker.id)) {
                worker.credit -= get_event_cost(&Event::LongAbsence) as i64;
                adapter.write_output(worker.id, Output::LongAbsence);
                self.absence_notice.get_or_insert_default().prefixes.insert(subscription.prefix.clone());
                let AbsenceDeliveries { notice_number, ref mut unacknowledged, .. } = self.absence_deliveries;
                let (caller, client_id, prefix) = (worker.id, worker.client_id, subscription.prefix.clone());
                push_bounded(unacknowledged, Delivery { caller, client_id, prefix, notice_number });
            }
        }
    }

    /// Takes the ack of `long_absence` from `id`.
    #[cold]
    pub(crate) fn ack_absence_notice(&mut self, peer: &mut Peer, id: CallerId) {
        let AbsenceDeliveries { notice_number, unacknowledged, early_acks } = &mut self.absence_deliveries;
        let index = unacknowledged.iter().position(|next| next.caller == id);
        let Some(delivery) = index.and_then(|index| unacknowledged.remove(index)) else {
            return push_bounded(early_acks, id);
        };
        // The client may have discarded this event unread, and acknowledge that of its later subscription.
        let is_ambiguous = unacknowledged.iter().any(|next| next.caller == id && next.prefix != delivery.prefix);
        if delivery.notice_number == *notice_number && !is_ambiguous {
            self.confirm_prefix(peer, delivery.prefix);
        }
    }

    /// Confirms the event for the prefix of `group`, after an ack of a later event.
    #[cold]
    pub(crate) fn confirm_absence_notice(&mut self, peer: &mut Peer, group: &str) {
        let prefixes = self.absence_notice.iter().flat_map(|notice| &notice.prefixes);
        if let Some(prefix) = prefixes.filter(|prefix| group.starts_with(*prefix)).max().cloned() {
            self.confirm_prefix(peer, prefix);
        }
    }

    fn confirm_prefix(&mut self, peer: &mut Peer, prefix: String) {
        peer.get_absence_state().confirm_event();
        self.absence_notice.iter_mut().for_each(|notice| _ = notice.prefixes.remove(&prefix));
        if let Some(confirmed) = &mut self.confirmed_absence_prefixes
            && confirmed.len() < MAX_CONFIRMED_PREFIX_COUNT
        {
            self.are_absence_prefixes_unstored |= confirmed.insert(prefix);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_group::GapReason;

    #[test]
    fn ack_of_any_later_event_confirms_the_notice_and_that_of_an_earlier_one_does_not() {
        let (mut notice, groups) =
            (AbsenceNotice::default(), Vec::from_iter((0..100).map(|number| number.to_string())));
        groups
            .iter()
            .for_each(|group| notice.observe_event(EventRef::Joined { group, first_sequence: 5, event_id: 9 }));
        for group in &groups {
            notice.observe_event(EventRef::Gap {
                group,
                first_sequence: 5,
                last_sequence: 6,
                reason: GapReason::Expired,
            });
            let confirmations =
                [(6, 0), (0, 9), (5, 8)].map(|(sequence, event_id)| notice.is_confirmed_by(group, sequence, event_id));
            assert_eq!(confirmations, [true, true, false]);
        }
    }
}
