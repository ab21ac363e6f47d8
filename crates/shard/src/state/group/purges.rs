//! Purges that have left many former members in the archive. Each takes effect on one of them when that is restored.

use super::backlog::SequenceRange;
use super::{Group, Recipient};
use crate::state::Header;
use crate::state::entry::ClockMillis;
use serde::{Deserialize, Serialize};

const MAX_DEFERRED_PURGE_COUNT: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DeferredPurge {
    /// The hold that the purge has ended, and the messages that had not expired in it.
    pub hold_id: u64,
    pub range: SequenceRange,
    pub clock: ClockMillis,
}

impl Group {
    /// Returns whether one range can tell the purged messages of the archived recipients from the expired ones.
    pub fn can_defer_purge(&self) -> bool {
        self.get_extras().deferred_purges.len() < MAX_DEFERRED_PURGE_COUNT
            && self.iter_held_ranges().all(|(first, last)| {
                first > self.last_sequence
                    || self.backlog.find_last_missing((first, last.min(self.last_sequence))).is_none()
            })
    }

    pub fn has_deferred_purge(&self) -> bool {
        !self.get_extras().deferred_purges.is_empty()
    }

    /// Returns whether the gaps of a deferred purge are so old that their memberships are dropped.
    pub fn has_outdated_purge(&self, header: &Header) -> bool {
        let first_purge = self.get_extras().deferred_purges.first();
        first_purge.is_some_and(|purge| purge.clock < header.generations.get_first_notice_clock())
    }

    pub(super) fn forget_outdated_purges(&mut self, header: &Header) {
        while self.has_outdated_purge(header) {
            self.extras.get_or_insert_default().deferred_purges.remove(0);
        }
    }

    /// Applies the purge, if any, that has ended the hold `hold_id` of the restored `recipient`.
    pub(super) fn apply_deferred_purge(&self, recipient: &mut Recipient, hold_id: u64, header: &Header) {
        let purge = self.get_extras().deferred_purges.iter().find(|purge| purge.hold_id == hold_id);
        if let Some(&DeferredPurge { range: (first, last), clock, .. }) = purge
            && recipient.get_last_sequence() >= first
        {
            let last_expired = recipient.iter_owed_ranges(0, first.saturating_sub(1)).next_back();
            recipient.expired_through = last_expired.map_or(recipient.expired_through, |range| range.1);
            recipient.record_purge(last);
            recipient.progress_clock = recipient.progress_clock.max(clock.min(header.clock));
        }
    }
}
