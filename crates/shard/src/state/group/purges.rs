//! Purges that have left recipients in the archive. Each takes effect on one of them when that is restored.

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

    /// Like [`Self::can_defer_purge`], for the archived members too. Their ranges are open, so they cannot be spared.
    pub fn can_defer_member_purge(&self, kept_through: Sequence, header: &Header) -> bool {
        header.has_version_6_rules() && kept_through == 0 && self.can_defer_purge(kept_through)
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
    pub(super) fn defer_purge(&mut self, kept_through: Sequence, index: u64, header: &Header) {
        let extras = self.extras.get_or_insert_default();
        let (hold_id, after) = extras.hold.as_ref().map_or((index, self.last_sequence), |hold| (hold.id, hold.after));
        let range = (after.max(kept_through).saturating_add(1), self.last_sequence);
        // A message that has left the hold may stay retained for a spared recipient.
        let may_affect_archive = extras.hold.as_ref().is_some_and(|hold| hold.get_range().1 > kept_through)
            || (1..extras.last_archived_sequence).contains(&kept_through);
        if may_affect_archive && extras.deferred_purges.len() < MAX_DEFERRED_PURGE_COUNT {
            extras.deferred_purges.push(DeferredPurge { index, kept_through, hold_id, range, clock: header.clock });
        }
        let absent_clock = extras.hold.as_ref().and_then(|hold| hold.progress_clock);
        extras.truncate_hold(kept_through);
        if absent_clock.is_some() && header.has_version_6_rules() {
            extras.resume_hold(index, self.last_sequence, absent_clock, header);
        }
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

    /// Applies the purges since the archiving at `hold_index` that have not spared the restored `recipient`. Returns
    /// whether there is one.
    pub(super) fn apply_deferred_purge(&self, recipient: &mut Recipient, hold_index: u64, header: &Header) -> bool {
        // Every hold retains the messages of the archived members, also one that has started after their archiving.
        let is_member = header.has_version_6_rules() && recipient.get_open_interval().is_some();
        let mut is_purged = false;
        for purge in &self.get_extras().deferred_purges {
            let (first, last) = purge.range;
            let follows_archiving = (u64::from(!is_member)..purge.index).contains(&hold_index);
            if !follows_archiving || recipient.get_first_owed(last) <= Some(purge.kept_through) {
                continue;
            }
            let expired_through = if hold_index < purge.hold_id && !is_member { last } else { first.saturating_sub(1) };
            let last_expired = recipient.iter_owed_ranges(0, expired_through).next_back();
            recipient.expired_through = last_expired.map_or(recipient.expired_through, |range| range.1);
            let last_purged = recipient.iter_owed_ranges(0, last).next_back();
            if let Some((first_purged, (_, last_purged))) = recipient.get_first_owed(last).zip(last_purged) {
                recipient.record_purge(first_purged, last);
                recipient.expired_through = last_purged;
                recipient.progress_clock = recipient.progress_clock.max(purge.clock.min(header.clock));
            }
            is_purged = true;
            if !is_member {
                break;
            }
        }
        is_purged
    }
}
