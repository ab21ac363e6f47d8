//! The rules by which a group's messages and ended memberships expire, and by which recipients are archived.

use super::backlog::SequenceRange;
use super::compaction::Compaction;
use super::range_counts::RangeCounts;
use super::{DEFAULT_EXTRAS, Extras, Group, Lifecycle, Recipient};
use crate::state::Header;
use crate::state::archive::ArchivedRecipient;
use crate::state::entry::{ClockMillis, MAX_COUNTER};
use crate::state::generations::NOTICE_PERIOD_COUNT;
use listcast_group::protocol::Interval;
use listcast_group::{GroupName, Sequence};
use listcast_wire::{PeerId, Threshold, ThresholdKind, encode_tagged};
use minicbor::{Decode, Encode};

/// The clock is at most this much out of date when an entry is appended.
pub(crate) const CLOCK_PRECISION_MILLIS: u64 = 100;
/// A group with more former members archives them without waiting for their messages to expire.
const MAX_FORMER_MEMBER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 256, 1);
/// A review takes about as long for this many held buckets as for one recipient in memory.
const BUCKETS_PER_RECIPIENT: usize = 16;

/// Returns the largest step of the clock while something waits for `period_millis`.
pub(crate) fn get_tick_millis(period_millis: u64) -> u64 {
    (period_millis / 16).clamp(10, 60_000)
}

/// Adds four ticks: two by which a clock stamp can be early, and two in which the return of a peer reaches the primary.
fn add_slack(period_millis: u64) -> u64 {
    period_millis + CLOCK_PRECISION_MILLIS.max(4 * get_tick_millis(period_millis))
}

/// Returns for how long a message is retained for dormant members: the two ticks in which the return of one reaches the
/// primary.
fn get_return_millis(period_millis: u64) -> u64 {
    CLOCK_PRECISION_MILLIS.max(2 * get_tick_millis(period_millis))
}

/// Returns the age up to which the hold of a group with the cluster's period releases a message.
fn get_usual_hold_millis(header: &Header) -> u64 {
    add_slack(header.retention_millis) + header.retention_millis / 8
}

/// Stands in for the archived recipients that are still owed messages. A message leaves it by age alone, so only a
/// recipient whose own progress would not retain a message for longer may join it.
#[derive(Clone, Encode, Decode)]
pub(super) struct Hold {
    /// The index of the entry that started it.
    #[n(0)]
    pub id: u64,
    #[n(1)]
    recipient_count: u64,
    #[n(2)]
    pub after: Sequence,
    /// The last message of the former members.
    #[n(3)]
    last_sequence: Sequence,
    /// The latest clock at which a current member became absent. It is `None` once they are dormant.
    #[n(4)]
    pub progress_clock: Option<ClockMillis>,
}

impl Hold {
    pub fn get_range(&self) -> SequenceRange {
        (self.after.saturating_add(1), if self.progress_clock.is_some() { Sequence::MAX } else { self.last_sequence })
    }
}

impl Extras {
    /// Returns the hold, which `empty` starts if there is none, after making it retain `ranges`.
    fn extend_hold(&mut self, empty: Hold, ranges: impl Iterator<Item = SequenceRange>, header: &Header) -> &mut Hold {
        if self.hold.is_none() {
            (self.held_ranges, self.held_ended_ranges) = (header.is_upgraded().then(RangeCounts::default), None);
        }
        let hold = self.hold.get_or_insert(empty);
        if let Some(held_ranges) = &mut self.held_ranges {
            ranges.for_each(|range| held_ranges.insert_range(range, hold.after, header.has_version_6_rules()));
        }
        hold
    }

    /// Makes the hold, which `index` starts if there is none, retain the messages after `after` for the archived members, of
    /// which the last became absent at `progress_clock`.
    pub(super) fn resume_hold(
        &mut self,
        index: u64,
        after: Sequence,
        progress_clock: Option<ClockMillis>,
        header: &Header,
    ) {
        let empty = Hold { id: index, recipient_count: 0, after, last_sequence: 0, progress_clock };
        let member_count = self.archived_member_count;
        let hold = self.extend_hold(empty, std::iter::empty(), header);
        hold.progress_clock = hold.progress_clock.max(progress_clock);
        if header.is_upgraded() {
            self.resumed_after.get_or_insert(after);
        } else {
            hold.recipient_count = hold.recipient_count.saturating_add(member_count.into());
        }
    }

    /// Makes the hold retain no message after `through`. No held range may span that sequence.
    pub(super) fn truncate_hold(&mut self, through: Sequence) {
        self.resumed_after = None;
        self.held_ranges.iter_mut().for_each(|ranges| ranges.truncate_ranges(through));
        self.held_ended_ranges.iter_mut().for_each(|(_, ranges)| ranges.truncate_ranges(through));
        let last_held = self.held_ranges.iter().flat_map(RangeCounts::iter_union).last().map_or(0, |range| range.1);
        self.hold.take_if(|hold| {
            (hold.last_sequence, hold.progress_clock) = (last_held, None);
            hold.after >= last_held
        });
    }
}

impl Recipient {
    fn iter_ended_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        self.iter_owed_ranges(0, Sequence::MAX).filter(|&(_, last)| last < Sequence::MAX)
    }

    /// No message after `through` is older than `behind_clock`.
    pub(super) fn expire_messages(&mut self, through: Sequence, behind_clock: ClockMillis, header: &Header) {
        let affects_ended_interval = header.is_upgraded()
            && self
                .get_first_owed(through)
                .is_some_and(|first| self.get_open_interval().is_none_or(|open| first < open.first_sequence));
        if affects_ended_interval || !self.has_gap() {
            self.progress_clock = self.progress_clock.max(behind_clock);
        }
        self.expired_through = self.expired_through.max(through);
        self.extend_gap();
        if affects_ended_interval {
            self.record_expiry_clock(header.clock);
        }
        if affects_ended_interval && self.get_first_owed(Sequence::MAX).is_none() {
            self.progress_clock = header.clock;
        }
    }
}

impl Group {
    pub fn get_retention_millis(&self, header: &Header) -> u64 {
        let millis = self.get_settings().retention_ms.unwrap_or(header.retention_millis);
        millis.max(self.get_inherited_millis(header)).min(MAX_COUNTER)
    }

    /// Returns the retention period or, if that is shorter, the length of the history.
    pub fn get_shortest_period(&self, header: &Header) -> u64 {
        match (self.get_retention_millis(header), self.get_settings().history_ms) {
            (retention_millis, 0) => retention_millis,
            (retention_millis, history_millis) => retention_millis.min(history_millis),
        }
    }

    fn get_expiry_delay(&self, header: &Header) -> u64 {
        add_slack(self.get_retention_millis(header))
    }

    pub(super) fn get_history_delay(&self) -> u64 {
        add_slack(self.get_settings().history_ms.min(MAX_COUNTER))
    }

    fn get_dormancy_clock(&self, absent_clock: ClockMillis, header: &Header) -> ClockMillis {
        absent_clock.saturating_add(NOTICE_PERIOD_COUNT * self.get_retention_millis(header))
    }

    /// Returns whether a member is dormant whose node has been down since `absent_clock`.
    pub fn is_dormant(&self, absent_clock: ClockMillis, header: &Header) -> bool {
        self.get_dormancy_clock(absent_clock, header) < header.clock
    }

    /// Returns the ranges of the messages that are retained for archived recipients.
    pub(super) fn iter_held_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        let extras = self.get_extras();
        let recent_range = extras.recent_after.map(|after| (after.saturating_add(1), Sequence::MAX));
        let held_ranges = extras.hold.iter().map(Hold::get_range).flat_map(|(first, last)| {
            let owed = extras.held_ranges.iter().flat_map(RangeCounts::iter_union);
            let resumed_range = extras.resumed_after.map(|after| (after.saturating_add(1), Sequence::MAX));
            let ranges = owed.chain(resumed_range).chain(extras.held_ranges.is_none().then_some((first, last)));
            ranges.map(move |range| (range.0.max(first), range.1.min(last))).filter(|(first, last)| first <= last)
        });
        held_ranges.chain(recent_range)
    }

    /// Returns the part of [`Self::iter_held_ranges`] in which replaced values are retained.
    pub(super) fn iter_held_ended_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        let Extras { hold, held_ended_ranges, .. } = self.get_extras();
        hold.iter().zip(held_ended_ranges).flat_map(|(hold, (_, ranges))| {
            ranges.iter_union().map(|(first, last)| (first.max(hold.after.saturating_add(1)), last))
        })
    }

    /// Returns whether a held range reaches `last_sequence`, which is the group's last message.
    pub(super) fn is_held(&self, last_sequence: Sequence) -> bool {
        let extras = self.get_extras();
        let may_be_held = extras.hold.as_ref().is_some_and(|hold| hold.get_range().1 >= last_sequence);
        extras.recent_after.is_some() || (may_be_held && self.iter_held_ranges().any(|(_, last)| last >= last_sequence))
    }

    pub(super) fn get_held_bucket_count(&self) -> usize {
        self.get_extras().held_ranges.as_ref().map_or(0, RangeCounts::get_bucket_count)
    }

    /// Returns whether an archived recipient may be owed a retained message.
    pub fn has_held_recipients(&self) -> bool {
        self.get_extras().hold.is_some()
    }

    /// Like [`Self::has_held_recipients`], but includes dormant members, which are owed messages without retaining them.
    pub fn may_have_archived_holders(&self) -> bool {
        self.has_held_recipients() || self.get_archived_member_count() > 0
    }

    /// Returns whether format version 2 has started a hold of former members, which does not know what each is owed.
    pub fn has_inexact_hold(&self) -> bool {
        let extras = self.get_extras();
        extras.held_ranges.is_none() && extras.hold.as_ref().is_some_and(|hold| hold.after < hold.last_sequence)
    }

    /// Returns the delay after which a review must look at a new message.
    pub fn get_review_delay(&self, header: &Header) -> u64 {
        let recent_millis =
            self.get_extras().recent_after.map(|_| 2 * get_return_millis(self.get_retention_millis(header)));
        self.get_shortest_period(header).min(recent_millis.unwrap_or(u64::MAX))
    }

    /// Keeps only those messages for the dormant members that one may be owed which has just returned.
    fn release_recent_messages(&mut self, header: &Header) {
        let old_clock = header.clock.saturating_sub(get_return_millis(self.get_retention_millis(header)));
        let after = self.backlog.find_last_before(old_clock).max(self.get_extras().recent_after.unwrap_or(0));
        let has_recent = !self.backlog.get_spans_after(after).is_empty();
        if let Some(extras) = self.extras.as_mut().filter(|_| header.is_upgraded()) {
            extras.recent_after = (has_recent && extras.dormant_progress_clock.is_some()).then_some(after);
        }
    }

    /// Must precede each message. If the retention period has grown so that a dormant member no longer is, the hold
    /// retains the later messages until all archived members are dormant again.
    pub(super) fn review_dormancy(&mut self, index: u64, header: &Header) {
        let progress_clock = self.extras.as_ref().and_then(|extras| extras.dormant_progress_clock);
        if progress_clock.is_some_and(|clock| header.clock <= self.get_dormancy_clock(clock, header)) {
            let (after, extras) = (self.last_sequence, self.extras.get_or_insert_default());
            let progress_clock = extras.dormant_progress_clock.take();
            extras.resume_hold(index, after, progress_clock, header);
        } else if progress_clock.is_some() && header.is_upgraded() {
            self.extras.get_or_insert_default().recent_after.get_or_insert(self.last_sequence);
        }
    }

    /// Returns the clock after which the first owed message expires. The progress of most recipients shows that it is not theirs.
    pub fn find_first_expiry_clock(&self, header: &Header) -> Option<ClockMillis> {
        let mut first_clock = None;
        for recipient in self.iter_recipients() {
            if first_clock.is_none_or(|clock| recipient.progress_clock < clock) {
                first_clock = first_clock.into_iter().chain(self.find_idle_start_clock(recipient)).min();
            }
        }
        Some(first_clock? + self.get_expiry_delay(header))
    }

    /// Returns the recipients whose oldest owed message has expired.
    pub fn iter_stalled(&self, header: &Header) -> impl Iterator<Item = &Recipient> {
        let before = header.clock.saturating_sub(self.get_expiry_delay(header));
        self.iter_recipients().filter(move |next| {
            next.progress_clock < before && self.find_idle_start_clock(next).is_some_and(|clock| clock < before)
        })
    }

    /// Returns the clock after which the history, the held messages or the completed memberships shrink.
    pub fn get_release_clock(&self, header: &Header) -> Option<ClockMillis> {
        let (extras, expiry_delay) = (self.extras.as_ref()?, self.get_expiry_delay(header));
        let hold = extras.hold.as_ref();
        let recent_clock = extras.recent_after.and_then(|after| self.backlog.get_clock_after(after));
        let clocks = [
            self.find_history_clock().map(|clock| clock.saturating_add(self.get_history_delay())),
            hold.and_then(|hold| self.backlog.get_clock_after(hold.after)).map(|clock| clock + expiry_delay),
            hold.and_then(|hold| hold.progress_clock).map(|clock| self.get_dormancy_clock(clock, header)),
            recent_clock.map(|clock| clock + 2 * get_return_millis(self.get_retention_millis(header))),
            extras.completed_memberships.back().map(|(_, clock)| clock.saturating_add(expiry_delay)),
        ];
        clocks.into_iter().flatten().min()
    }

    /// Returns whether `recipient` has left and acknowledged everything, and a repeated leave may be answered with 0.
    pub fn is_forgotten(&self, recipient: &Recipient, header: &Header) -> bool {
        recipient.intervals.is_empty()
            && (self.lifecycle != Lifecycle::Live
                || recipient.progress_clock + self.get_expiry_delay(header) < header.clock)
    }

    /// Returns whether `recipient` has an ended membership to forget.
    pub fn is_outdated(&self, recipient: &Recipient, header: &Header) -> bool {
        let has_old_leave =
            |first: &Interval| !first.is_open() && first.leave_index < header.generations.get_first_notice_index();
        self.is_forgotten(recipient, header)
            || (recipient.intervals.first().is_some_and(has_old_leave)
                && self.count_outdated_intervals(recipient, header) > 0)
    }

    /// Returns whether a deferred deletion is so old that the memberships it ended are outdated once they are restored.
    pub fn has_outdated_deletion(&self, header: &Header) -> bool {
        let first_index = header.generations.get_first_notice_index();
        self.get_extras().deferred_deletion.is_some_and(|(_, index)| index < first_index)
            && self.backlog.get_spans_after(0).is_empty()
    }

    fn count_outdated_intervals(&self, recipient: &Recipient, header: &Header) -> usize {
        let delay_millis = recipient.get_first_owed(Sequence::MAX).map_or(0, |_| self.get_expiry_delay(header));
        let notice_clock = header.generations.get_first_notice_clock();
        let dated_through = recipient.get_expired_before(notice_clock);
        // A recorded clock overrides the estimate, because `delay_millis` may have been longer at the expiry.
        let is_gap_recent = delay_millis > 0 && dated_through < recipient.get_expired_before(ClockMillis::MAX);
        let is_gap_outdated =
            !header.is_upgraded() || (!is_gap_recent && recipient.progress_clock + delay_millis < notice_clock);
        let through = if is_gap_outdated { recipient.expired_through } else { dated_through };
        recipient.count_outdated_intervals(header.generations.get_first_notice_index(), through)
    }

    /// Applies [`Entry::Expire`](crate::state::entry::Entry::Expire). Returns the peers that have lost a membership event.
    pub(in crate::state) fn apply_expiry(
        &mut self,
        stalled: &[PeerId],
        outdated: &[PeerId],
        header: &Header,
    ) -> Vec<PeerId> {
        let stalled_before = header.clock.saturating_sub(self.get_expiry_delay(header));
        let through = self.backlog.find_last_before(stalled_before);
        for &peer in stalled {
            self.clear_idleness(peer);
            if let Some(recipient) = self.find_recipient_mut(peer) {
                recipient.expire_messages(through, stalled_before, header);
            }
        }
        let mut unaware_peers = Vec::new();
        for &peer in outdated {
            let count = self.find_recipient(peer).map_or(0, |next| self.count_outdated_intervals(next, header));
            let Some(recipient) = self.find_recipient_mut(peer) else { continue };
            let mut dropped = recipient.intervals[..count].iter().rev();
            let last_pending =
                dropped.find_map(|next| next.get_overlap(recipient.acknowledged.sequence, Sequence::MAX));
            recipient.drop_intervals(count);
            unaware_peers.extend((count > 0).then_some(peer));
            if recipient.intervals.is_empty() {
                self.remove_recipient(peer);
            }
            if let Some((_, last)) = last_pending.filter(|_| header.is_upgraded()) {
                self.last_dropped_sequence = self.last_dropped_sequence.max(last);
            }
        }
        let dormant_before = header.clock.saturating_sub(self.get_dormancy_clock(0, header));
        if let Some(extras) = &mut self.extras {
            extras.completed_memberships.retain(|(_, clock)| *clock >= stalled_before);
            extras.completed_memberships.shrink_to_fit();
            extras.hold.take_if(|hold| {
                hold.after = hold.after.max(through);
                let dormant_clock = hold.progress_clock.take_if(|clock| *clock < dormant_before);
                extras.dormant_progress_clock = extras.dormant_progress_clock.max(dormant_clock);
                extras.resumed_after.take_if(|_| hold.progress_clock.is_none());
                hold.progress_clock.is_none() && (hold.after >= hold.last_sequence || hold.recipient_count == 0)
            });
        }
        self.release_recent_messages(header);
        self.forget_outdated_purges(header);
        if self.get_history_start().is_some() && !header.has_version_6_rules() {
            let through = self.backlog.find_last_before(header.clock.saturating_sub(self.get_history_delay()));
            self.release_history(through, header);
        } else {
            self.trim_messages(header);
        }
        self.extras.take_if(|extras| {
            extras.former_members.len() == 0
                && extras.compaction.is_none()
                && encode_tagged(extras) == encode_tagged(&*DEFAULT_EXTRAS)
        });
        unaware_peers
    }

    /// Returns whether a former member has just made their number a multiple of [`MAX_FORMER_MEMBER_COUNT`] or, in a
    /// large group, of a sixteenth of its recipients and held buckets. A scan of those then takes constant time per leave.
    pub fn is_archiving_due(&self) -> bool {
        let item_count =
            self.get_sizes().recipient_count as usize + self.get_held_bucket_count() / BUCKETS_PER_RECIPIENT;
        let step = (item_count / 16).next_power_of_two().max(MAX_FORMER_MEMBER_COUNT.get());
        self.get_former_member_count() > 0 && self.get_former_member_count().is_multiple_of(step)
    }

    /// Returns whether `recipient` may leave memory while its peer is absent.
    pub fn can_archive(&self, recipient: &Recipient, header: &Header) -> bool {
        let is_crowded = self.get_former_member_count() >= MAX_FORMER_MEMBER_COUNT.get();
        let first_range = recipient.iter_owed_ranges(0, Sequence::MAX).next();
        let is_owed_keyed = |compaction: &Compaction| {
            let mut ranges = recipient.iter_owed_ranges(0, Sequence::MAX);
            self.is_compact || ranges.any(|(first, last)| compaction.sizes.range(first..=last).next().is_some())
        };
        if !header.has_version_6_rules()
            && first_range.is_some_and(|(_, last)| last < Sequence::MAX)
            && self.get_compaction().is_some_and(is_owed_keyed)
        {
            // An earlier release's hold does not retain the replaced values that an ended membership is owed.
            return false;
        }
        if recipient.get_open_interval().is_some() {
            return recipient.has_gap() && recipient.progress_clock + self.get_expiry_delay(header) <= header.clock;
        }
        match first_range {
            None => is_crowded || !recipient.intervals.is_empty(),
            Some((first, _)) => {
                is_crowded
                    && !self.spans_predecessor(recipient)
                    && Some(recipient.progress_clock) <= self.backlog.get_clock_after(first - 1)
            }
        }
    }

    /// Returns whether a page may be written that is not full. That happens once per retention period, and at once
    /// if the page has a dormant member, which retains messages while it is in memory.
    pub fn is_partial_page_due(&self, first_absent_clock: ClockMillis, header: &Header) -> bool {
        self.get_page_count() == 0
            || self.is_dormant(first_absent_clock, header)
            || self.get_extras().page_clock.saturating_add(self.get_retention_millis(header)) <= header.clock
    }

    /// Removes the recipient of `peer` from memory, and returns what its row holds. A trim must follow.
    pub(in crate::state) fn archive_recipient(
        &mut self,
        name: &GroupName,
        (peer, absent_clock): (PeerId, ClockMillis),
        page_number: Option<u32>,
        index: u64,
        header: &Header,
    ) -> Option<ArchivedRecipient> {
        let recipient = self.remove_recipient(peer)?;
        let is_member = recipient.get_open_interval().is_some();
        let is_dormant = is_member && self.is_dormant(absent_clock, header);
        let has_compact_keys = self.get_compaction().is_some_and(|compaction| !compaction.sizes.is_empty());
        let (extras, mut hold_id) = (self.extras.get_or_insert_default(), 0);
        let last_sequence = if is_member { 0 } else { recipient.get_last_sequence() };
        extras.archived_member_count = extras.archived_member_count.saturating_add(is_member.into());
        if let Some(number) = page_number {
            (extras.page_count, extras.page_clock) = (extras.page_count.max(number + 1), header.clock);
        }
        extras.dormant_progress_clock = extras.dormant_progress_clock.max(is_dormant.then_some(absent_clock));
        if recipient.intervals.iter().any(|interval| interval.get_overlap(0, last_sequence).is_some()) {
            extras.last_archived_sequence = extras.last_archived_sequence.max(last_sequence);
        }
        if let Some(first) = recipient.get_first_owed(Sequence::MAX).filter(|_| !is_dormant) {
            let empty = Hold { id: index, recipient_count: 0, after: first - 1, last_sequence, progress_clock: None };
            let hold = extras.extend_hold(empty, recipient.iter_owed_ranges(0, Sequence::MAX), header);
            (hold.after, hold.last_sequence) = (hold.after.min(first - 1), hold.last_sequence.max(last_sequence));
            hold.progress_clock = hold.progress_clock.max(is_member.then_some(absent_clock));
            hold.recipient_count = hold.recipient_count.saturating_add(1);
            hold_id = if header.is_upgraded() { index } else { hold.id };
            let obsolete_through = hold.after;
            for range in recipient.iter_ended_ranges().filter(|_| header.has_version_6_rules()) {
                if has_compact_keys || extras.held_ended_ranges.is_some() {
                    let (_, ranges) = extras.held_ended_ranges.get_or_insert_with(|| (index, RangeCounts::default()));
                    ranges.insert_range(range, obsolete_through, true);
                }
            }
        }
        let purged_through = extras.purged_through;
        if is_dormant {
            self.release_recent_messages(header);
        }
        Some(ArchivedRecipient {
            group: name.clone(),
            recipient,
            last_sequence: self.last_sequence,
            purged_through,
            hold_id,
            absent_clock: Some(absent_clock),
        })
    }

    /// Returns whether an expiry now releases a message of archived former members that is older than usual.
    pub(in crate::state) fn is_release_late(&self, header: &Header) -> bool {
        let hold = self.get_extras().hold.as_ref().filter(|hold| hold.after < hold.last_sequence);
        let age_millis = hold
            .and_then(|hold| self.backlog.get_clock_after(hold.after))
            .map(|clock| header.clock.saturating_sub(clock));
        age_millis > Some(self.get_expiry_delay(header).max(get_usual_hold_millis(header)))
    }

    /// Records by when the gap of an archived former member arose, if all its messages have expired since it was archived.
    /// The group's period cannot tell, because it may have changed, or have left memory with the group.
    pub fn record_archived_gap(&self, archived: &mut ArchivedRecipient, header: &Header) {
        let recipient = &mut archived.recipient;
        if let (Some(clock), Some((_, last))) =
            (archived.absent_clock, recipient.iter_owed_ranges(0, Sequence::MAX).last())
            && last < Sequence::MAX
            && self.find_last_missing((last, last)).is_some()
        {
            recipient.progress_clock = header.clock.min(
                (clock + get_usual_hold_millis(header) + header.retention_millis / 8).max(header.late_release_clock),
            );
        }
    }

    /// Extends the gap of an archived `recipient` to the last of its messages that is no longer retained.
    pub(super) fn expire_missing_messages(&self, recipient: &mut Recipient) {
        let last_missing =
            (recipient.iter_owed_ranges(0, self.last_sequence).rev()).find_map(|range| self.find_last_missing(range));
        recipient.expired_through = last_missing.unwrap_or(recipient.expired_through);
        recipient.extend_gap();
    }

    /// Brings a recipient back, with one gap for all that is no longer retained. A trim must follow.
    pub(in crate::state) fn restore_recipient(&mut self, archived: ArchivedRecipient, header: &Header) {
        let ArchivedRecipient { mut recipient, last_sequence, purged_through, hold_id, .. } = archived;
        let is_member = recipient.get_open_interval().is_some();
        if self.lifecycle == Lifecycle::Retired {
            self.last_sequence = self.last_sequence.max(last_sequence);
        }
        if !self.apply_deferred_purge(&mut recipient, hold_id, header)
            && let Some(Extras { hold: Some(hold), held_ranges, held_ended_ranges, .. }) = self.extras.as_deref_mut()
            && hold.id <= hold_id
        {
            if let Some(ranges) = held_ranges {
                recipient.iter_owed_ranges(0, Sequence::MAX).for_each(|range| ranges.remove_range(range));
            }
            if let Some((_, ranges)) = held_ended_ranges.as_mut().filter(|(first_index, _)| *first_index <= hold_id) {
                recipient.iter_ended_ranges().for_each(|range| ranges.remove_range(range));
            }
        }
        if let Some((last_sequence, index)) = self.get_extras().deferred_deletion
            && let Some(interval) = recipient.intervals.last_mut().filter(|_| is_member)
        {
            interval.close(last_sequence, index);
        }
        self.expire_missing_messages(&mut recipient);
        if header.is_upgraded() {
            recipient.record_expiry_clock(header.clock);
        }
        let extras = self.extras.get_or_insert_default();
        extras.purged_through = extras.purged_through.max(purged_through);
        self.record_archive_exit(is_member, hold_id);
        self.insert_recipient(recipient);
    }

    /// Stops counting an archived recipient, whose row has `hold_id`. A trim must follow.
    pub(in crate::state) fn record_archive_exit(&mut self, is_member: bool, hold_id: u64) {
        let extras = self.extras.get_or_insert_default();
        extras.archived_member_count = extras.archived_member_count.saturating_sub(is_member.into());
        let has_archived_member = extras.archived_member_count > 0;
        if !has_archived_member {
            (extras.page_count, extras.page_clock, extras.dormant_progress_clock) = (0, 0, None);
            (extras.recent_after, extras.resumed_after, extras.deferred_deletion) = (None, None, None);
        }
        extras.hold.take_if(|hold| {
            hold.recipient_count = hold.recipient_count.saturating_sub((hold.id <= hold_id).into());
            hold.progress_clock.take_if(|_| !has_archived_member);
            hold.recipient_count == 0 && extras.resumed_after.is_none()
        });
    }
}
