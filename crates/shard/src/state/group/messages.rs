//! Adds, finds and drops a group's messages.

use super::backlog::{SequenceRange, contains_sequence};
use super::{Group, Recipient};
use crate::state::Header;
use crate::state::sorted_set::{Chunk, SortedSet};
use itertools::Itertools;
use listcast_group::headers::strip_headers;
use listcast_group::protocol::Message;
use listcast_group::{MESSAGE_OVERHEAD_BYTES, SendRef, Sequence};
use listcast_wire::PeerId;
use smallvec::SmallVec;

/// A trim scans the recipients and the buckets of the held ranges, so after single acks it runs once per this many of them
/// for each ack.
const RECIPIENTS_PER_TRIM: u64 = 256;

type SequenceRanges = SmallVec<[SequenceRange; 2]>;

#[derive(Clone)]
pub(crate) struct StoredMessage {
    /// The index of the entry that saved it.
    pub log_index: u64,
    pub message: Message,
}

/// Returns what a message adds to its group's retained bytes.
pub(crate) fn get_retained_size(key: Option<&str>, payload: &[u8]) -> u64 {
    (key.map_or(0, str::len) + payload.len()) as u64 + MESSAGE_OVERHEAD_BYTES
}

pub(super) fn merge_ranges(sorted_ranges: impl Iterator<Item = SequenceRange>) -> impl Iterator<Item = SequenceRange> {
    sorted_ranges.coalesce(|earlier, later| match later.0 <= earlier.1.saturating_add(1) {
        true => Ok((earlier.0, earlier.1.max(later.1))),
        false => Err((earlier, later)),
    })
}

/// Returns the sequences from 1 on that are outside the disjoint ascending `ranges`.
pub(super) fn iter_complement(ranges: &[SequenceRange]) -> impl Iterator<Item = SequenceRange> {
    let bounds = [(0, 0)].into_iter().chain(ranges.iter().copied()).chain([(Sequence::MAX, Sequence::MAX)]);
    let gaps = bounds.tuple_windows().map(|(earlier, later)| (earlier.1.saturating_add(1), later.0.saturating_sub(1)));
    gaps.filter(|(first, last)| first <= last)
}

fn compute_union(mut ranges: SequenceRanges) -> SequenceRanges {
    ranges.sort_unstable();
    merge_ranges(ranges.into_iter().filter(|(first, last)| first <= last)).collect()
}

/// What some recipients are owed.
#[derive(Clone)]
pub(super) struct OwedRanges {
    /// The first sequence that a current membership is owed, or `Sequence::MAX`.
    first_open: Sequence,
    /// The ranges of ended memberships.
    ended: SequenceRanges,
}

/// Returns the cached ranges of `chunk`.
pub(super) fn get_owed_ranges(chunk: &Chunk<Recipient>) -> &OwedRanges {
    chunk.get_summary().owed_ranges.get_or_init(|| OwedRanges::from_recipients(chunk))
}

impl OwedRanges {
    /// Returns all ranges. The open one may overlap the others.
    pub fn iter_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        self.ended.iter().copied().chain([(self.first_open, Sequence::MAX)])
    }

    fn from_recipients(recipients: &[Recipient]) -> Self {
        let mut owed = Self { first_open: Sequence::MAX, ended: SequenceRanges::new() };
        owed.add_recipients(recipients);
        Self { ended: compute_union(owed.ended), ..owed }
    }

    fn add_recipients(&mut self, recipients: &[Recipient]) {
        for range in recipients.iter().flat_map(|next| next.iter_owed_ranges(0, Sequence::MAX)) {
            match range {
                (first, Sequence::MAX) => self.first_open = self.first_open.min(first),
                _ => self.ended.push(range),
            }
        }
    }

    /// Visits only the recipients of changed chunks. A set of one chunk caches nothing, which keeps small groups small.
    fn add_set(&mut self, recipients: &SortedSet<Recipient>) {
        if let [chunk] = recipients.get_chunks() {
            return self.add_recipients(chunk);
        }
        for chunk in recipients.get_chunks() {
            let owed = get_owed_ranges(chunk);
            self.first_open = self.first_open.min(owed.first_open);
            self.ended.extend_from_slice(&owed.ended);
        }
    }
}

impl Group {
    /// Appends the next message.
    pub(in crate::state) fn add_message(&mut self, stored: StoredMessage, header: &Header) {
        let Message { sequence, sender, ref key, ref payload, .. } = stored.message;
        self.review_dormancy(stored.log_index, header);
        self.advance_sequence(sequence, header);
        let mut size = get_retained_size(key.as_deref(), payload);
        let is_removal = || strip_headers(sender, payload).is_empty();
        if let Some(key) = key.as_ref().filter(|_| !self.has_compact_keys(header)) {
            self.set_retained_value(key, (!is_removal()).then_some((sequence, size as u32)));
        } else if let Some(key) = key {
            self.clear_key_lease(key);
            let compaction = self.extras.get_or_insert_default().compaction.get_or_insert_default();
            if !self.is_compact && sender.is_device() {
                // A replaced retained value stays while anybody is owed it.
                compaction.last_leave_sequence = sequence;
            }
            let needs_trim = compaction.find_latest(key).is_some_and(|(latest, _)| compaction.precedes_leave(latest));
            self.untrimmed_count = self.untrimmed_count.max((needs_trim && header.is_upgraded()).into());
            compaction.add_message(key, sequence, std::mem::take(&mut size) as u32, is_removal());
        }
        let follows_boundary =
            self.backlog.get_clock_after(sequence.saturating_sub(2)) < Some(header.span_boundaries.get_last_clock());
        let is_span_ended = self.extras.as_mut().is_some_and(|extras| std::mem::take(&mut extras.is_span_ended));
        if follows_boundary || is_span_ended || (sequence - 1 == self.get_inherited_sequence() && header.is_upgraded())
        {
            self.backlog.push_first_message(sequence, size, header.clock);
        } else {
            self.backlog.push_message(sequence, size, header.clock, self.get_max_span_millis(header));
        }
        self.unstored_bytes += stored.message.get_size() as u64;
        if self.unstored.capacity() == 0 {
            self.unstored.reserve_exact(1);
        }
        self.unstored.push_back(stored);
        if self.members.len() > 0 || self.is_held(sequence) {
            return;
        }
        // No ack will follow.
        if self.get_history_start().is_some() {
            self.record_unowed_message(header);
        } else {
            self.untrimmed_count = self.untrimmed_count.saturating_add(1);
            self.trim_if_due(header);
        }
    }

    /// Returns whether a new message with a key is counted by the compaction instead of a span, and is never sealed.
    pub fn has_compact_keys(&self, header: &Header) -> bool {
        self.is_compact || !header.has_version_6_rules()
    }

    /// Returns by how much the clocks within one span may differ.
    pub(super) fn get_max_span_millis(&self, header: &Header) -> u64 {
        self.get_shortest_period(header) / 16
    }

    /// Returns the part of [`Self::iter_retained`] that spans count. Only those messages are sealed.
    pub fn iter_spanned(&self, after: Sequence, through: Sequence) -> impl Iterator<Item = SequenceRange> {
        let first = after.saturating_add(1);
        let spans = self.backlog.get_spans_after(after).iter().filter(|span| span.byte_count > 0);
        let ranges = merge_ranges(spans.map(move |span| (span.first.max(first), span.last)));
        ranges.take_while(move |range| range.0 <= through).map(move |(first, last)| (first, last.min(through)))
    }

    /// Returns the ranges of the messages after `after` and up to `through` that exist, in memory or in rows.
    pub fn iter_retained(&self, after: Sequence, through: Sequence) -> impl Iterator<Item = SequenceRange> {
        let first = after.saturating_add(1);
        let keyed = self.get_compaction().into_iter().flat_map(move |compaction| compaction.sizes.range(first..));
        let keyed = keyed.map(|(&sequence, _)| (sequence, sequence)).take_while(move |range| range.0 <= through);
        self.iter_spanned(after, through).merge(keyed)
    }

    /// Returns the ranges of the messages after `after` that a member may read whose membership starts after
    /// `joined_after`. What is retained only for earlier members or for a predecessor is not among them.
    /// An admin, whose `joined_after` is `None`, also reads what is retained for earlier members.
    pub fn iter_readable(
        &self,
        after: Sequence,
        joined_after: Option<Sequence>,
    ) -> impl Iterator<Item = SequenceRange> {
        let readable_after = joined_after.map(|after| after.min(self.get_history_start().unwrap_or(Sequence::MAX)));
        let start = readable_after.filter(|_| !self.is_compact).unwrap_or(0);
        let ranges = self.iter_retained(after.max(start).max(self.get_inherited_sequence()), Sequence::MAX);
        merge_ranges(ranges.filter(move |&(first, _)| {
            self.get_compaction()
                .zip(readable_after)
                .filter(|_| self.is_compact)
                .is_none_or(|(next, after)| next.is_public(first, after))
        }))
    }

    /// Returns what counts toward `max_bytes`.
    pub fn get_own_bytes(&self) -> u64 {
        self.get_sizes().retained_bytes.saturating_sub(self.get_predecessor().map_or(0, |next| next.retained_bytes))
    }

    /// Returns by how much the group exceeds its `max_bytes`.
    pub fn compute_excess_bytes(&self) -> u64 {
        self.get_settings().max_bytes.map_or(0, |max_bytes| self.get_own_bytes().saturating_sub(max_bytes))
    }

    /// Returns what `send` counts toward a quota. The removal of a value counts as nothing, since it frees space. It may scan
    /// the recipients.
    pub fn compute_growth(&self, sender: PeerId, send: SendRef) -> u64 {
        let size = get_retained_size(send.key, send.payload);
        match self.get_compaction().zip(send.key) {
            Some((compaction, key)) if compaction.has_value(key) && strip_headers(sender, send.payload).is_empty() => 0,
            Some((_, key)) => size.saturating_sub(self.compute_replaced_bytes(key)),
            None => size,
        }
    }

    /// Returns whether a recipient is owed `sequence` for an ended membership. It scans the recipients.
    pub fn is_owed_after_leave(&self, sequence: Sequence) -> bool {
        contains_sequence(&self.compute_owed_ranges().1, sequence)
    }

    pub fn is_retained(&self, sequence: Sequence) -> bool {
        self.backlog.find_span(sequence).is_some_and(|span| span.byte_count > 0)
            || self.get_compaction().is_some_and(|compaction| compaction.sizes.contains_key(&sequence))
    }

    /// Returns the retained message `sequence`, unless it is in a row. A deleted one never is.
    pub fn find_unstored(&self, sequence: Sequence) -> Option<&Message> {
        self.find_deleted(sequence).or_else(|| Some(&self.find_stored_message(sequence)?.message))
    }

    /// Returns the index of the entry that has saved `sequence`, unless that message is in a row.
    pub fn find_unstored_index(&self, sequence: Sequence) -> Option<u64> {
        Some(self.find_stored_message(sequence)?.log_index)
    }

    fn find_stored_message(&self, sequence: Sequence) -> Option<&StoredMessage> {
        self.unstored.get(self.unstored.binary_search_by_key(&sequence, |stored| stored.message.sequence).ok()?)
    }

    /// Returns the sequence before which all retained messages are in rows.
    pub fn get_first_unstored_sequence(&self) -> Sequence {
        self.unstored.iter().map(|stored| stored.message.sequence).next().unwrap_or(self.last_sequence + 1)
    }

    /// Removes and returns the messages that have no row yet, trimmed ones included.
    pub(in crate::state) fn take_unstored(&mut self) -> impl Iterator<Item = StoredMessage> {
        self.unstored_bytes = 0;
        std::mem::take(&mut self.unstored).into_iter()
    }

    /// Returns the ranges that the recipients in memory and in the archive are owed, and the part of them that retains
    /// replaced values, because it belongs to ended memberships or filters.
    pub(super) fn compute_owed_ranges(&self) -> (SequenceRanges, SequenceRanges) {
        let mut owed = OwedRanges { first_open: Sequence::MAX, ended: self.iter_held_ended_ranges().collect() };
        owed.add_set(&self.members);
        owed.add_set(&self.get_extras().former_members);
        let OwedRanges { first_open, mut ended } = owed;
        ended.extend(self.iter_ended_filter_ranges().map(|(_, range)| range));
        if let Some((last_sequence, _)) = self.get_extras().deferred_deletion {
            ended.extend(self.iter_held_ranges().map(|(first, last)| (first, last.min(last_sequence))));
        }
        let ended = compute_union(ended);
        let held = self.iter_held_ranges();
        (compute_union(ended.iter().copied().chain(held).chain([(first_open, Sequence::MAX)]).collect()), ended)
    }

    /// Drops the messages that nobody is owed and that are outside the history.
    pub(in crate::state) fn trim_messages(&mut self, header: &Header) {
        self.untrimmed_count = 0;
        self.trim_ended_filters();
        let (mut retained, owed_after_leave) = self.compute_owed_ranges();
        let history = self.update_history(&retained, header);
        if !history.is_empty() {
            retained = merge_ranges(retained.into_iter().merge(history)).collect();
        }
        self.backlog.retain_ranges(&retained);
        self.keep_retained_values(&retained);
        let skips_replaced = self.has_compact_keys(header) && !self.has_retained_values();
        let kept_if_replaced = if skips_replaced { &owed_after_leave } else { &retained };
        if let Some(extras) = &mut self.extras {
            extras.compaction.take_if(|compaction| {
                compaction.retain_ranges(&retained, kept_if_replaced);
                compaction.sizes.is_empty() && extras.spanned_values.is_empty()
            });
            extras.held_ranges.take_if(|_| extras.hold.is_none());
            extras.held_ended_ranges.take_if(|_| extras.hold.is_none());
            self.update_predecessor();
            self.trim_tombstones(&retained, header);
        }
    }

    /// Passes the oldest messages in memory to `consume`, as far as they are no longer retained.
    pub(in crate::state) fn drain_trimmed(&mut self, mut consume: impl FnMut(StoredMessage)) {
        while let Some(first) = self.unstored.front().filter(|first| !self.is_retained(first.message.sequence)) {
            self.unstored_bytes -= first.message.get_size() as u64;
            self.unstored.pop_front().into_iter().for_each(&mut consume);
        }
        if self.unstored.capacity() > 4 * self.unstored.len() {
            self.unstored.shrink_to(2 * self.unstored.len());
        }
    }

    pub(in crate::state) fn trim_if_due(&mut self, header: &Header) {
        let bucket_count = if header.has_version_6_rules() { self.get_held_bucket_count() as u64 } else { 0 };
        if u64::from(self.untrimmed_count) * RECIPIENTS_PER_TRIM >= self.get_sizes().recipient_count + bucket_count {
            self.trim_messages(header);
        }
    }

    /// Returns whether a trim may free messages.
    pub fn needs_trim(&self) -> bool {
        self.untrimmed_count > 0
    }

    /// Drops the backlog and the history. The values of a compact group stay, because members that are not behind have them.
    /// The messages up to `kept_through` stay owed. Before protocol version 6, their recipients lost no later one either.
    /// The archived recipients must have been restored unless the purge can be deferred for them.
    pub(in crate::state) fn purge_messages(&mut self, kept_through: Sequence, index: u64, header: &Header) {
        let (last_sequence, extras) = (self.last_sequence, self.extras.get_or_insert_default());
        for recipient in self.members.iter_mut().chain(extras.former_members.iter_mut()) {
            let Some((first, _)) = recipient.iter_owed_ranges(kept_through, last_sequence).next() else { continue };
            if recipient.get_first_owed(kept_through).is_none() {
                recipient.expire_messages(last_sequence, header.clock, header);
            } else if !header.has_version_6_rules() || recipient.has_interval_across(kept_through) {
                continue;
            }
            if header.is_upgraded() {
                recipient.record_purge(first, last_sequence);
            }
        }
        extras.recent_after = None;
        if header.is_upgraded() {
            self.defer_purge(kept_through, index, header);
        } else {
            extras
                .hold
                .iter_mut()
                .filter(|hold| hold.after >= kept_through)
                .for_each(|hold| hold.after = last_sequence);
            extras.purged_through = last_sequence;
        }
        self.release_history(last_sequence, header);
    }
}
