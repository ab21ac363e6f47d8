//! Which messages a group retains, and their age and size, in memory that does not grow with their number.

use crate::state::entry::{ClockMillis, MAX_COUNTER};
use listcast_group::Sequence;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A span ends at an eighth of the backlog or, if that is more, at this size. That bounds the error of an interpolation.
const MIN_SPAN_BYTES: u64 = 1024;

/// An inclusive range of sequences.
pub(crate) type SequenceRange = (Sequence, Sequence);

/// Returns whether the disjoint ascending `ranges` include `sequence`.
pub(super) fn contains_sequence(ranges: &[SequenceRange], sequence: Sequence) -> bool {
    ranges.get(ranges.partition_point(|range| range.1 < sequence)).is_some_and(|range| range.0 <= sequence)
}

/// Consecutive messages of about the same age.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "StoredSpan", into = "StoredSpan")]
pub(crate) struct Span {
    pub first: Sequence,
    pub last: Sequence,
    /// When the newest was saved.
    pub clock: ClockMillis,
    /// 0 for sends to a compact group, whose [`Compaction`](super::compaction::Compaction) knows which of them exist.
    pub byte_count: u64,
    /// Whether these sequences were skipped after an accepted loss. They have no bytes, but are owed and expire.
    is_skipped: bool,
    /// The number of spans before it in its backlog that it continues without a gap.
    adjacent_count: u32,
}

/// The first and the last sequence, the clock, and the byte count, which is `u64::MAX` for skipped sequences.
type StoredSpan = (Sequence, Sequence, ClockMillis, u64);

impl From<Span> for StoredSpan {
    fn from(span: Span) -> Self {
        (span.first, span.last, span.clock, if span.is_skipped { u64::MAX } else { span.byte_count })
    }
}

impl From<StoredSpan> for Span {
    fn from((first, last, clock, byte_count): StoredSpan) -> Self {
        let is_skipped = byte_count == u64::MAX;
        Self { first, last, clock, byte_count: if is_skipped { 0 } else { byte_count }, is_skipped, adjacent_count: 0 }
    }
}

impl Span {
    fn follow_span(&mut self, previous: Option<&Self>) {
        self.adjacent_count =
            previous.filter(|span| span.last + 1 == self.first).map_or(0, |span| span.adjacent_count + 1);
    }

    pub(super) fn count_messages(&self) -> u64 {
        if self.byte_count == 0 { 0 } else { self.last - self.first + 1 }
    }

    /// Returns the part within an overlapping range, with its share of the bytes.
    pub(super) fn intersect_range(&self, (first, last): SequenceRange) -> Self {
        let (first, last) = (first.max(self.first), last.min(self.last));
        let share = u128::from(self.byte_count) * u128::from(last - first + 1);
        let byte_count = share.div_ceil((self.last - self.first + 1).into()) as u64;
        Self { first, last, byte_count, ..*self }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(try_from = "SmallVec<[Span; 1]>")]
pub(crate) struct Backlog {
    spans: SmallVec<[Span; 1]>,
    #[serde(skip)]
    pub byte_count: u64,
    #[serde(skip)]
    pub message_count: u64,
}

impl TryFrom<SmallVec<[Span; 1]>> for Backlog {
    type Error = &'static str;

    fn try_from(spans: SmallVec<[Span; 1]>) -> Result<Self, Self::Error> {
        let is_valid = spans.is_sorted_by(|first, second| first.last < second.first)
            && spans
                .iter()
                .all(|span| (1..=span.last).contains(&span.first) && span.last.max(span.clock) < MAX_COUNTER)
            && spans.iter().map(|span| span.byte_count).fold(0, u64::saturating_add) < MAX_COUNTER;
        is_valid.then(|| Self::from_spans(spans)).ok_or("the spans of a backlog overlap or are out of range")
    }
}

impl Backlog {
    fn from_spans(mut spans: SmallVec<[Span; 1]>) -> Self {
        let (mut byte_count, mut message_count, mut previous) = (0, 0, None);
        for span in &mut spans {
            span.follow_span(previous);
            (byte_count, message_count) = (byte_count + span.byte_count, message_count + span.count_messages());
            previous = Some(&*span);
        }
        Self { spans, byte_count, message_count }
    }

    fn push_span(&mut self, mut span: Span) {
        span.follow_span(self.spans.last());
        self.byte_count += span.byte_count;
        self.message_count += span.count_messages();
        self.spans.push(span);
    }

    pub(super) fn get_spans(&self) -> &[Span] {
        &self.spans
    }

    /// Returns the spans that have a sequence greater than `after`.
    pub fn get_spans_after(&self, after: Sequence) -> &[Span] {
        // Each send asks for the last span and each trim for the first, and a search would load many others.
        match &self.spans[..] {
            [first, ..] if after < first.last => &self.spans,
            [.., previous, last] if previous.last <= after && after < last.last => std::slice::from_ref(last),
            spans => &spans[spans.partition_point(|span| span.last <= after)..],
        }
    }

    /// Returns the span that includes `sequence`.
    pub fn find_span(&self, sequence: Sequence) -> Option<&Span> {
        self.get_spans_after(sequence.saturating_sub(1)).first().filter(|span| span.first <= sequence)
    }

    /// Appends a message that shares no span with the earlier ones, so no interpolation mixes their sizes.
    pub(super) fn push_first_message(&mut self, sequence: Sequence, byte_count: u64, clock: ClockMillis) {
        self.push_span((sequence, sequence, clock, byte_count).into());
    }

    /// Appends a message. The clocks within a span differ by less than `max_span_millis`.
    pub fn push_message(&mut self, sequence: Sequence, byte_count: u64, clock: ClockMillis, max_span_millis: u64) {
        match self.spans.last_mut() {
            Some(span)
                if span.last + 1 == sequence
                    && !span.is_skipped
                    && (span.clock ^ clock) >> max_span_millis.max(1).ilog2() == 0
                    && (span.byte_count == 0) == (byte_count == 0)
                    && span.byte_count + byte_count <= MIN_SPAN_BYTES.max(self.byte_count / 8) =>
            {
                (span.last, span.clock, span.byte_count) = (sequence, clock, span.byte_count + byte_count);
                self.byte_count += byte_count;
                self.message_count += u64::from(byte_count > 0);
            }
            _ => self.push_first_message(sequence, byte_count, clock),
        }
    }

    /// Appends sequences that no message has.
    pub fn push_skipped(&mut self, (first, last): SequenceRange, clock: ClockMillis) {
        self.push_span(Span { first, last, clock, byte_count: 0, is_skipped: true, adjacent_count: 0 });
    }

    /// Returns the skipped parts of a `range` that somebody is owed, in ascending order.
    pub fn iter_skipped(&self, range: SequenceRange) -> impl Iterator<Item = SequenceRange> {
        self.iter_parts(range).filter(|part| part.is_skipped).map(|part| (part.first, part.last))
    }

    /// Returns the number of sends in a `range` that somebody is owed.
    pub fn count_sends(&self, range: SequenceRange) -> u64 {
        let get_length = |(first, last): SequenceRange| last - first + 1;
        get_length(range) - self.iter_skipped(range).map(get_length).sum::<u64>()
    }

    /// Returns whether each sequence of adjacent spans is within one of the disjoint ascending `ranges`.
    fn is_within_ranges(&self, ranges: &[SequenceRange]) -> bool {
        let (mut spans, mut ranges) = (&self.spans[..], ranges.iter().rev().peekable());
        while let Some(last_span) = spans.last() {
            let first_index = spans.len() - 1 - last_span.adjacent_count as usize;
            while ranges.next_if(|range| range.0 > spans[first_index].first).is_some() {}
            if ranges.peek().is_none_or(|range| range.1 < last_span.last) {
                return false;
            }
            spans = &spans[..first_index];
        }
        true
    }

    /// Drops the messages outside the disjoint ascending `ranges`.
    pub(super) fn retain_ranges(&mut self, ranges: &[SequenceRange]) {
        if self.spans.len() > 1 && self.is_within_ranges(ranges) {
            return;
        }
        *self = Self::from_spans(ranges.iter().flat_map(|&range| self.iter_parts(range)).collect());
    }

    /// Returns the parts of the spans that are within `range`.
    pub(super) fn iter_parts(&self, range: SequenceRange) -> impl Iterator<Item = Span> {
        let spans = self.get_spans_after(range.0 - 1).iter().take_while(move |span| span.first <= range.1);
        spans.map(move |span| span.intersect_range(range))
    }

    /// Returns the ranges of [`Self::iter_parts`].
    pub(super) fn iter_part_ranges(&self, (first, last): SequenceRange) -> impl Iterator<Item = SequenceRange> {
        let spans = self.get_spans_after(first - 1).iter().take_while(move |span| span.first <= last);
        spans.map(move |span| (span.first.max(first), span.last.min(last)))
    }

    /// Returns a clock at or after which the first retained message after `after` was saved.
    pub fn get_clock_after(&self, after: Sequence) -> Option<ClockMillis> {
        self.get_spans_after(after).first().map(|span| span.clock)
    }

    /// Returns the last retained message that is known to be older than `clock`, or 0.
    pub(super) fn find_last_before(&self, clock: ClockMillis) -> Sequence {
        self.spans[..self.spans.partition_point(|span| span.clock < clock)].last().map_or(0, |span| span.last)
    }

    /// Returns the first sequence of the first span whose newest message was saved at or after `clock`.
    pub fn find_first_since(&self, clock: ClockMillis) -> Option<Sequence> {
        self.spans.get(self.spans.partition_point(|span| span.clock < clock)).map(|span| span.first)
    }

    /// Returns the last sequence of a range that is not retained.
    pub(super) fn find_last_missing(&self, (first, last): SequenceRange) -> Option<Sequence> {
        let spans = &self.spans[..self.spans.partition_point(|span| span.first <= last)];
        let missing = match spans.last().filter(|span| last <= span.last) {
            Some(span) => spans[spans.len() - 1 - span.adjacent_count as usize].first - 1,
            None => last,
        };
        (first <= missing).then_some(missing)
    }
}
