//! One group: its membership, what each peer is owed, and the messages that are not yet in rows.

use super::entry::{ClockMillis, MAX_COUNTER};
use super::recipients::Recipients;
use listcast_group::protocol::{Interval, Intervals, Message};
use listcast_group::{MAX_UNCONFIRMED_MEMBERSHIPS, Position, Sequence, get_head_position};
use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::VecDeque;

/// Disjoint inclusive ranges of sequences, in ascending order.
pub(crate) type SequenceRanges = SmallVec<[(Sequence, Sequence); 1]>;

/// Trimming scans the recipients, so it runs once per this many recipients for each cursor change.
const RECIPIENTS_PER_TRIM: usize = 32;

/// A peer that is a member, is still owed something, or left within the retention period.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recipient {
    pub peer: PeerId,
    #[serde(serialize_with = "serialize_sequence", deserialize_with = "deserialize_sequence")]
    pub acknowledged: Position,
    pub expired_through: Sequence,
    pub progress_clock: ClockMillis,
    /// Empty once the peer has left and confirmed everything. `cursor` is then its last sequence.
    pub intervals: Intervals,
}

fn serialize_sequence<S: serde::Serializer>(position: &Position, serializer: S) -> Result<S::Ok, S::Error> {
    position.sequence.serialize(serializer)
}

fn deserialize_sequence<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Position, D::Error> {
    Sequence::deserialize(deserializer).map(Position::from_sequence)
}

impl Recipient {
    pub fn get_open_interval(&self) -> Option<&Interval> {
        self.intervals.last().filter(|interval| interval.is_open())
    }

    /// Returns the ranges after `after` and up to `through` that the peer is owed, has not acknowledged and can get.
    pub fn iter_owed_ranges(&self, after: Sequence, through: Sequence) -> impl Iterator<Item = (Sequence, Sequence)> {
        let after = after.max(self.acknowledged.sequence).max(self.expired_through);
        self.intervals.iter().filter_map(move |interval| interval.get_overlap(after, through))
    }

    pub fn is_owed(&self, sequence: Sequence) -> bool {
        self.iter_owed_ranges(sequence.saturating_sub(1), sequence).next().is_some()
    }

    /// Returns whether another interval fits, after [`Recipient::compact_intervals`] if necessary.
    fn can_rejoin(&self) -> bool {
        self.intervals.len() < MAX_UNCONFIRMED_MEMBERSHIPS || {
            let mut compacted = self.clone();
            compacted.compact_intervals();
            compacted.intervals.len() < MAX_UNCONFIRMED_MEMBERSHIPS
        }
    }

    /// Drops the closed intervals whose messages are all acknowledged, and merges those that have expired into one.
    /// The peer misses their `Joined` and `Left` events, but no message or gap notice.
    fn compact_intervals(&mut self) {
        self.intervals.retain(|interval| interval.get_overlap(self.acknowledged.sequence, Sequence::MAX).is_some());
        self.intervals.dedup_by(|later, earlier| {
            let has_expired = later.get_last_sequence() <= self.expired_through;
            if has_expired {
                earlier.close(later.get_last_sequence(), later.leave_index);
            }
            has_expired
        });
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredMessage {
    /// The index of the entry that saved it. A row has it outside its value.
    #[serde(skip)]
    pub log_index: u64,
    pub clock: ClockMillis,
    pub message: Message,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Group {
    /// False after deletion, while something is still owed.
    pub exists: bool,
    pub is_open: bool,
    pub admins: SmallVec<[PeerId; 1]>,
    pub last_sequence: Sequence,
    pub member_count: usize,
    pub recipients: Recipients,
    /// The messages that this copy holds: all that are owed, and after [`Group::trim_messages`] no others.
    pub retained: SequenceRanges,
    /// The retained messages that have no row yet. They are newer than those that have one.
    #[serde(skip)]
    pub unstored: VecDeque<StoredMessage>,
    #[serde(skip)]
    untrimmed_change_count: u32,
    /// The tag of a member that the last trim found to be owed every message. No other peer's report can free one.
    #[serde(skip)]
    slowest_peer_tag: Option<u16>,
    /// Whether its stored record is out of date.
    #[serde(skip)]
    pub is_dirty: bool,
}

impl Group {
    /// Returns whether a decoded group has the invariants that the other methods rely on.
    pub fn is_valid(&self) -> bool {
        let is_recipient_valid = |recipient: &Recipient| {
            recipient.progress_clock < MAX_COUNTER
                && recipient.intervals.is_sorted_by(|first, second| first.get_last_sequence() < second.first_sequence)
        };
        self.last_sequence < MAX_COUNTER
            && self.member_count == self.recipients.iter().filter_map(Recipient::get_open_interval).count()
            && self.recipients.iter().all(is_recipient_valid)
            && self.retained.iter().all(|&(first, last)| first <= last && last <= self.last_sequence)
            && self.retained.is_sorted_by(|first, second| first.1 < second.0)
    }

    pub fn find_recipient(&self, peer: PeerId) -> Option<&Recipient> {
        self.recipients.get(peer)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Recipient> {
        self.recipients.iter().filter(|recipient| recipient.get_open_interval().is_some())
    }

    pub fn is_member(&self, peer: PeerId) -> bool {
        self.find_recipient(peer).is_some_and(|recipient| recipient.get_open_interval().is_some())
    }

    pub fn is_admin(&self, peer: PeerId) -> bool {
        self.admins.contains(&peer)
    }

    pub fn can_add_member(&self, peer: PeerId) -> bool {
        self.find_recipient(peer).is_none_or(Recipient::can_rejoin)
    }

    pub fn add_member(&mut self, peer: PeerId, log_index: u64, clock: ClockMillis) {
        let recipient = self.recipients.get_or_insert(peer);
        if recipient.intervals.is_empty() {
            (recipient.acknowledged, recipient.progress_clock) = (Position::from_sequence(self.last_sequence), clock);
        }
        if recipient.get_open_interval().is_none() {
            if recipient.intervals.len() >= MAX_UNCONFIRMED_MEMBERSHIPS {
                recipient.compact_intervals();
            }
            recipient.intervals.push(Interval::open(self.last_sequence + 1, log_index));
            self.member_count += 1;
        }
    }

    pub fn remove_member(&mut self, peer: PeerId, log_index: u64) {
        let interval = self.recipients.get_mut(peer).and_then(|recipient| recipient.intervals.last_mut());
        if let Some(interval) = interval.filter(|interval| interval.is_open()) {
            interval.close(self.last_sequence, log_index);
            self.member_count -= 1;
            self.slowest_peer_tag.take_if(|tag| *tag == get_peer_tag(peer));
        }
    }

    pub fn remove_all_members(&mut self, log_index: u64) {
        let intervals = self.recipients.iter_mut().filter_map(|recipient| recipient.intervals.last_mut());
        for interval in intervals.filter(|interval| interval.is_open()) {
            interval.close(self.last_sequence, log_index);
        }
        (self.member_count, self.slowest_peer_tag) = (0, None);
    }

    /// Appends the next message, and returns the memory that it takes.
    pub fn add_message(&mut self, stored: StoredMessage) -> usize {
        self.last_sequence = stored.message.sequence;
        if self.member_count == 0 {
            return 0;
        }
        add_range(&mut self.retained, (self.last_sequence, self.last_sequence));
        let size = stored.message.get_size();
        self.unstored.push_back(stored);
        size
    }

    /// Records that `peer` has acknowledged `position`, and returns whether the group is due to be trimmed.
    pub fn apply_progress(&mut self, peer: PeerId, position: Position, clock: ClockMillis) -> bool {
        let Some(recipient) = self.recipients.get_mut(peer) else { return false };
        let position =
            position.min(get_head_position(&recipient.intervals, self.last_sequence)).max(recipient.acknowledged);
        recipient.intervals.retain(|interval| interval.get_leave_position().is_none_or(|leave| leave > position));
        (recipient.acknowledged, recipient.progress_clock) = (position, clock);
        self.untrimmed_change_count = self.untrimmed_change_count.saturating_add(1);
        self.slowest_peer_tag.take_if(|tag| *tag == get_peer_tag(peer));
        self.slowest_peer_tag.is_none()
            && self.untrimmed_change_count as usize * RECIPIENTS_PER_TRIM >= self.recipients.len()
    }

    pub fn expire_messages(&mut self, through: Sequence, stalled_before: ClockMillis) {
        for recipient in self.recipients.iter_mut().filter(|recipient| recipient.progress_clock < stalled_before) {
            recipient.expired_through = recipient.expired_through.max(through);
        }
    }

    /// Drops the messages that nobody is owed. Returns the memory freed and the ranges whose rows are obsolete.
    pub fn trim_messages(&mut self) -> (usize, SequenceRanges) {
        self.untrimmed_change_count = 0;
        let owed = self.get_owed_ranges();
        let slowest = owed.first().and_then(|&(first, _)| {
            let is_member_since_first =
                |next: &Recipient| next.get_open_interval().is_some_and(|open| open.first_sequence <= first);
            self.recipients.iter().find(|next| next.is_owed(first) && is_member_since_first(next))
        });
        self.slowest_peer_tag = slowest.map(|recipient| get_peer_tag(recipient.peer));
        let first_unstored = self.unstored.front().map_or(Sequence::MAX, |stored| stored.message.sequence);
        let (mut freed_bytes, mut obsolete) = (0, SequenceRanges::new());
        for (first, last) in subtract_ranges(&self.retained, &owed) {
            if first < first_unstored {
                obsolete.push((first, last.min(first_unstored - 1)));
            }
            let indexes = self.search_unstored(first)..self.search_unstored(last + 1);
            freed_bytes += self.unstored.drain(indexes).map(|stored| stored.message.get_size()).sum::<usize>();
        }
        if self.unstored.is_empty() {
            self.unstored = VecDeque::new();
        }
        self.retained = owed;
        (freed_bytes, obsolete)
    }

    /// Returns the index in `unstored` of the first message with a sequence of at least `sequence`.
    pub fn search_unstored(&self, sequence: Sequence) -> usize {
        self.unstored.partition_point(|stored| stored.message.sequence < sequence)
    }

    fn get_owed_ranges(&self) -> SequenceRanges {
        // Most ranges end at the head, and only the longest of those matters.
        let (mut suffix_start, mut ranges) = (Sequence::MAX, Vec::new());
        for (first, last) in self.recipients.iter().flat_map(|next| next.iter_owed_ranges(0, self.last_sequence)) {
            if last == self.last_sequence {
                suffix_start = suffix_start.min(first);
            } else {
                ranges.push((first, last));
            }
        }
        ranges.sort_unstable();
        let suffix = (suffix_start <= self.last_sequence).then_some((suffix_start, self.last_sequence));
        let mut merged = SequenceRanges::new();
        for range in ranges.into_iter().filter(|(first, _)| *first < suffix_start).chain(suffix) {
            add_range(&mut merged, range);
        }
        merged
    }

    pub fn is_retained(&self, sequence: Sequence) -> bool {
        self.retained.iter().any(|&(first, last)| (first..=last).contains(&sequence))
    }

    pub fn get_retained_count(&self) -> u64 {
        self.retained.iter().map(|(first, last)| last - first + 1).sum()
    }

    /// Returns whether a tick will eventually remove a recipient or the group itself.
    pub fn has_tombstone(&self) -> bool {
        (!self.exists && self.recipients.is_empty())
            || (self.recipients.len() > self.member_count
                && self.recipients.iter().any(|next| next.intervals.is_empty()))
    }
}

/// A collision only causes a needless trim.
fn get_peer_tag(peer: PeerId) -> u16 {
    u16::from_le_bytes([peer.0[0], peer.0[15]])
}

/// Adds a range that starts at or after the start of the last one.
fn add_range(ranges: &mut SequenceRanges, (first, last): (Sequence, Sequence)) {
    match ranges.last_mut() {
        Some((_, previous_last)) if first <= *previous_last + 1 => *previous_last = last.max(*previous_last),
        _ => ranges.push((first, last)),
    }
}

fn subtract_ranges(ranges: &SequenceRanges, removed: &SequenceRanges) -> SequenceRanges {
    let mut difference = SequenceRanges::new();
    for &(mut first, last) in ranges {
        let later = &removed[removed.partition_point(|(_, removed_last)| *removed_last < first)..];
        for &(removed_first, removed_last) in later.iter().take_while(|(removed_first, _)| *removed_first <= last) {
            if first < removed_first {
                difference.push((first, removed_first - 1));
            }
            first = first.max(removed_last + 1);
        }
        if first <= last {
            difference.push((first, last));
        }
    }
    difference
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    fn apply_ack(group: &mut Group, peer: PeerId, sequence: Sequence, event_id: u64) -> bool {
        let position =
            group.find_recipient(peer).map(|next| next.acknowledged.advance(&next.intervals, sequence, event_id));
        group.apply_progress(peer, position.unwrap_or_default(), 0)
    }

    fn add_next_message(group: &mut Group) {
        let message =
            Message { sequence: group.last_sequence + 1, sender: PeerId::default(), key: None, payload: "x".into() };
        group.add_message(StoredMessage { log_index: 0, clock: 0, message });
    }

    #[test]
    fn interval_outlives_leave_until_messages_and_leave_are_confirmed() {
        let (mut group, peer) = (Group::default(), PeerId([1; 16]));
        group.add_member(peer, 1, 0);
        add_next_message(&mut group);
        group.remove_member(peer, 3);
        apply_ack(&mut group, peer, 0, 3);
        assert!(group.find_recipient(peer).unwrap().is_owed(1));
        apply_ack(&mut group, peer, 1, 0);
        assert_eq!(group.find_recipient(peer).unwrap().intervals.len(), 1);
        apply_ack(&mut group, peer, 1, 3);
        assert!(group.find_recipient(peer).unwrap().intervals.is_empty());
    }

    #[test]
    fn cursor_passes_a_settled_empty_interval() {
        let (mut group, peer) = (Group::default(), PeerId([1; 16]));
        for log_index in [1, 4] {
            group.add_member(peer, log_index, 0);
            group.remove_member(peer, log_index + 1);
            add_next_message(&mut group);
        }
        apply_ack(&mut group, peer, 0, 5);
        let recipient = group.find_recipient(peer).unwrap();
        assert_eq!((recipient.acknowledged.sequence, recipient.intervals.len()), (1, 0));
    }

    #[test]
    fn only_the_report_of_the_slowest_peer_causes_another_trim() {
        let mut group = Group::default();
        (0..10).for_each(|number| group.add_member(PeerId([number; 16]), 1, 0));
        add_next_message(&mut group);
        let mut retained_counts = Vec::new();
        for number in (0..10).rev() {
            if apply_ack(&mut group, PeerId([number; 16]), 1, 0) {
                group.trim_messages();
                retained_counts.push(group.get_retained_count());
            }
        }
        assert_eq!(retained_counts, [1, 0]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn retains_exactly_the_owed_messages(steps in prop::collection::vec((0..5u8, 0..4u8, 0..40u64), 0..120)) {
            let mut group = Group::default();
            let (mut members, mut owed) = (BTreeSet::new(), BTreeSet::new());
            for (log_index, (action, number, cursor)) in (1..).zip(steps) {
                let peer = PeerId([number; 16]);
                match action {
                    0 => {
                        group.add_member(peer, log_index, 0);
                        members.insert(peer);
                    }
                    1 if members.remove(&peer) => group.remove_member(peer, log_index),
                    2 => {
                        apply_ack(&mut group, peer, cursor, log_index);
                        owed.retain(|&(sequence, owner)| owner != peer || sequence > cursor);
                    }
                    _ => {
                        add_next_message(&mut group);
                        owed.extend(members.iter().map(|&member| (group.last_sequence, member)));
                    }
                }
                group.trim_messages();
                let expected: BTreeSet<Sequence> = owed.iter().map(|(sequence, _)| *sequence).collect();
                let retained = group.retained.iter().flat_map(|&(first, last)| first..=last);
                prop_assert!(retained.eq(expected.iter().copied()));
                prop_assert!(group.unstored.iter().map(|stored| stored.message.sequence).eq(expected));
            }
        }
    }
}
