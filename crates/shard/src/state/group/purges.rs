//! Purges that have left many former members in the archive. Each takes effect on one of them when that is restored.

use super::backlog::SequenceRange;
use super::predecessor::Predecessor;
use super::{Extras, Group, Recipient};
use crate::state::Header;
use crate::state::entry::ClockMillis;
use listcast_group::Sequence;
use minicbor::{Decode, Encode};

const MAX_DEFERRED_PURGE_COUNT: usize = 1024;

#[derive(Clone, Copy, Encode, Decode)]
pub(super) struct DeferredPurge {
    /// The index of the purge's entry.
    #[n(0)]
    index: u64,
    /// The purge has spared the recipients that were owed a message up to this one.
    #[n(1)]
    kept_through: Sequence,
    /// The hold at the time of the purge, or `index` without one, and the purged messages that had not expired in it.
    #[n(2)]
    hold_id: u64,
    #[n(3)]
    range: SequenceRange,
    #[n(4)]
    clock: ClockMillis,
}

impl Group {
    /// Returns whether ranges can tell the purged messages of the archived recipients from the expired ones, and from those
    /// of the recipients that are owed a message up to `kept_through`.
    pub fn can_defer_purge(&self, kept_through: Sequence) -> bool {
        self.get_extras().deferred_purges.len() < MAX_DEFERRED_PURGE_COUNT
            && (kept_through == 0 || !self.has_inexact_hold())
            && self.iter_held_ranges().all(|(first, last)| {
                let range = (first.max(kept_through + 1), last.min(self.last_sequence));
                range.0 > range.1 || self.find_last_missing(range).is_none()
            })
    }

    /// Returns whether `recipient` is owed both a predecessor's message and a later one. A purge may spare both, which the
    /// ranges of a hold cannot express.
    pub(super) fn spans_predecessor(&self, recipient: &Recipient) -> bool {
        self.get_predecessor().is_some_and(|&Predecessor { last_sequence, .. }| {
            recipient.get_first_owed(last_sequence).is_some()
                && recipient.iter_owed_ranges(last_sequence, Sequence::MAX).next().is_some()
        })
    }

    /// Releases the held messages after `kept_through`, and records the purge at `index` for their archived recipients.
    pub(super) fn defer_purge(&mut self, kept_through: Sequence, index: u64, clock: ClockMillis) {
        let extras = self.extras.get_or_insert_default();
        let (hold_id, after) = extras.hold.as_ref().map_or((index, self.last_sequence), |hold| (hold.id, hold.after));
        let range = (after.max(kept_through).saturating_add(1), self.last_sequence);
        // A message that has left the hold may stay retained for a spared recipient.
        let may_affect_archive = extras.hold.as_ref().is_some_and(|hold| hold.get_range().1 > kept_through)
            || (1..extras.last_archived_sequence).contains(&kept_through);
        if may_affect_archive && extras.deferred_purges.len() < MAX_DEFERRED_PURGE_COUNT {
            extras.deferred_purges.push(DeferredPurge { index, kept_through, hold_id, range, clock });
        }
        extras.truncate_hold(kept_through);
    }

    pub fn has_deferred_purge(&self) -> bool {
        !self.get_extras().deferred_purges.is_empty()
    }

    /// Returns whether the gaps of a deferred purge are so old that their memberships are dropped. A purge stays while
    /// its hold does, because a restore must not subtract the purged ranges from that again.
    pub fn has_outdated_purge(&self, header: &Header) -> bool {
        let Extras { deferred_purges, hold, .. } = self.get_extras();
        let first_purge =
            deferred_purges.first().filter(|purge| hold.as_ref().is_none_or(|hold| hold.id != purge.hold_id));
        first_purge.is_some_and(|purge| purge.clock < header.generations.get_first_notice_clock())
    }

    pub(super) fn forget_outdated_purges(&mut self, header: &Header) {
        while self.has_outdated_purge(header) {
            self.extras.get_or_insert_default().deferred_purges.remove(0);
        }
    }

    /// Applies the first purge since the archiving at `hold_index` that has not spared the restored `recipient`. Returns
    /// whether there is one.
    pub(super) fn apply_deferred_purge(&self, recipient: &mut Recipient, hold_index: u64, header: &Header) -> bool {
        let is_applicable = |purge: &&DeferredPurge| {
            (1..purge.index).contains(&hold_index) && recipient.get_first_owed(purge.range.1) > Some(purge.kept_through)
        };
        let Some(purge) = self.get_extras().deferred_purges.iter().find(is_applicable) else { return false };
        let (first, last) = purge.range;
        let expired_through = if hold_index < purge.hold_id { last } else { first.saturating_sub(1) };
        let last_expired = recipient.iter_owed_ranges(0, expired_through).next_back();
        recipient.expired_through = last_expired.map_or(recipient.expired_through, |range| range.1);
        let last_purged = recipient.iter_owed_ranges(0, last).next_back();
        if let Some((_, last_purged)) = last_purged {
            recipient.record_purge(last);
            recipient.expired_through = last_purged;
            recipient.progress_clock = recipient.progress_clock.max(purge.clock.min(header.clock));
        }
        true
    }
}
