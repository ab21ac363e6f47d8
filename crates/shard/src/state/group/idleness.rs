//! Adds up for how long the successive processes of a peer have left a message unacknowledged.

use super::{Group, Recipient};
use crate::state::entry::ClockMillis;
use listcast_group::delivery::ACK_DELAY_MILLIS;
use listcast_wire::{Incarnation, PeerId};
use minicbor::{Decode, Encode};

/// The idle times since a recipient's last progress or expiry.
#[derive(Clone, Copy, Default, Encode, Decode)]
pub(crate) struct Idleness {
    /// The last process that has reported, and its idle time.
    #[n(0)]
    pub incarnation: Incarnation,
    #[n(1)]
    pub idle_millis: u64,
    /// The sum over the earlier processes, without their ack delays.
    #[n(2)]
    earlier_millis: u64,
}

impl Idleness {
    /// Returns the value after a report of the process `incarnation`, which is not an earlier one.
    fn add_report(self, incarnation: Incarnation, idle_millis: u64) -> Self {
        let ended_millis =
            if incarnation == self.incarnation { 0 } else { self.idle_millis.saturating_sub(ACK_DELAY_MILLIS) };
        Self { incarnation, idle_millis, earlier_millis: self.earlier_millis.saturating_add(ended_millis) }
    }

    /// Returns whether the idle time that the process `incarnation` reports completes `period_millis`.
    pub fn is_stalled_after(self, incarnation: Incarnation, idle_millis: u64, period_millis: u64) -> bool {
        let total_millis = self.add_report(incarnation, idle_millis).earlier_millis.saturating_add(idle_millis);
        incarnation >= self.incarnation
            && idle_millis >= ACK_DELAY_MILLIS
            && total_millis >= period_millis + ACK_DELAY_MILLIS
    }
}

impl Group {
    /// Returns the clock since which `recipient` has been owed a message without making progress.
    pub fn find_idle_start_clock(&self, recipient: &Recipient) -> Option<ClockMillis> {
        let message_clock = self.backlog.get_clock_after(recipient.get_first_owed(self.last_sequence)? - 1)?;
        Some(message_clock.max(recipient.progress_clock))
    }

    pub fn find_idleness(&self, peer: PeerId) -> Option<Idleness> {
        self.get_extras().idle_peers.get(&peer).copied()
    }

    /// Applies [`Entry::RecordIdleness`](crate::state::entry::Entry::RecordIdleness). Only the start of the first idle time
    /// is progress.
    pub(in crate::state) fn record_idleness(
        &mut self,
        (peer, incarnation): (PeerId, Incarnation),
        idle_millis: u64,
        clock: ClockMillis,
    ) {
        let previous = self.find_idleness(peer);
        let Some(recipient) = self.find_recipient_mut(peer) else { return };
        if previous.is_none() {
            recipient.progress_clock = recipient.progress_clock.max(clock.saturating_sub(idle_millis));
        }
        let idleness = previous.unwrap_or_default().add_report(incarnation, idle_millis);
        self.extras.get_or_insert_default().idle_peers.insert(peer, idleness);
    }

    /// Must follow the progress, the expiry and the removal of a recipient.
    pub(super) fn clear_idleness(&mut self, peer: PeerId) {
        self.extras.iter_mut().for_each(|extras| _ = extras.idle_peers.remove(&peer));
    }
}
