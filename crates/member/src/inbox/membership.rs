//! What this process knows of one group. The next event is a pure function of the intervals and the positions.

use super::events::BlockedQueue;
use listcast_group::delivery::{GroupStatus, ReportMode, SizeClass, classify_gap};
use listcast_group::protocol::{Interval, Intervals};
use listcast_group::{EventId, EventRef, GapReason, GroupName, Position, Sequence, SubscriberId, get_head_position};
use listcast_wire::Time;
use std::sync::Arc;

/// What follows a subscription's position in a group.
pub(super) enum Step<'a> {
    /// An event that the status alone determines, and the position after it.
    Event(EventRef<'a>, Position),
    /// The last sequence of a skipped range that is no gap.
    Skip(Sequence),
    /// The first and the last of the next owed messages.
    Messages(Sequence, Sequence),
    CaughtUp,
}

/// How the current subscription chose its start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CursorState {
    /// It resumes after the last ack.
    Absent,
    /// `delivered` is a cursor that has yet to be checked against a status.
    Unverified,
    /// Acknowledged messages after the cursor are a gap, and are not skipped silently.
    Verified,
}

/// The fields that are seldom set. They share one allocation, which keeps an idle membership small.
#[derive(Clone, Default, PartialEq)]
pub(super) struct RareFields {
    pub expired_through: Sequence,
    /// See [`GroupStatus::lost_through`].
    lost_through: Sequence,
    purged_ranges: Option<Arc<[(Sequence, Sequence)]>>,
    /// Those of the newest status.
    pub deletions: Option<Arc<listcast_group::deletions::Deletions>>,
    /// Set until the sink has got `deletions`. It must drop the messages up to this one, of which those may omit some.
    pub outdated_sequence: Option<Sequence>,
    /// The messages that no replica has, according to the last answer.
    pub lost_range: Option<(Sequence, Sequence)>,
    /// A membership event that the application has acknowledged ahead of the messages before it.
    early_event_id: EventId,
    /// The subscription's cursor, if it was beyond the last ack.
    cursor: Sequence,
    /// See [`GroupStatus::skipped_ranges`].
    skipped_ranges: Option<Arc<[(Sequence, Sequence)]>>,
    /// The application's highest position within those.
    pub undone_sequence: Sequence,
    /// The start of a membership whose join a restore may have undone, until the next answer shows that.
    pub unchecked_start: Option<Position>,
    /// Whether a restore has brought back a membership that this process has seen end, until the notice of that.
    pub is_leave_undone: bool,
    /// The highest read position that waits for a current status, and the shared subscriber that gave it.
    pub read_position: Option<(Sequence, SubscriberId)>,
    /// Without an interval, an upper bound of the group's last sequence.
    sequence_bound: Sequence,
    /// Whether the status may be out of date. Nothing is delivered until a later fetch is answered.
    pub is_outdated: bool,
    /// Whether a multicast has shown a membership that the status lacks.
    pub needs_status: bool,
    /// Whether the sink has refused an event of this group alone, which then neither delivers nor fetches messages.
    pub is_paused: bool,
    /// Whether the sink has been told during this pause that the group has a live message.
    pub is_expedited: bool,
    /// The shared subscriber for whose room it is paused.
    pub awaited_holder: Option<SubscriberId>,
    /// Whether the pause has ended since the last flush.
    pub is_resumed: bool,
    /// Whether the primary has repeated a multicast that asks for a report, since the last late ack was confirmed.
    pub is_polled: bool,
}

impl RareFields {
    /// Returns whether the application has read an undone message, and has not passed the gap after it.
    pub fn has_undone_position(&self) -> bool {
        self.skipped_ranges
            .as_deref()
            .into_iter()
            .flatten()
            .any(|range| (range.0..range.1).contains(&self.undone_sequence))
    }
}

/// An in-order delivery touches only the 64 bytes before `acknowledged`.
#[repr(C, align(32))]
pub(super) struct Membership {
    pub name: GroupName,
    /// The highest sequence that is known to exist.
    pub head: Sequence,
    /// The last event that the current subscription has passed.
    pub delivered: Position,
    /// While `is_awaiting_ack`, since when the application has had a message and acknowledged none, its waits for the
    /// system not counted. Otherwise its last ack, or the last time at which it was ready for a message.
    pub progress_time: Time,
    pub size_class: SizeClass,
    /// Whether the next event of the subscription is the message after `head`.
    pub is_streaming: bool,
    pub is_awaiting_ack: bool,
    /// Whether the group has unverified acks, or `acknowledged` is ahead of `saved`.
    pub is_unsaved: bool,
    /// Set while the group is in the queue of reports, of changed groups, and of those that wait for the sink.
    pub report_mode: Option<ReportMode>,
    pub is_changed: bool,
    pub blocked_queue: Option<BlockedQueue>,
    pub cursor_state: CursorState,
    /// The application's last ack, here or as replicated by the shard.
    pub acknowledged: Position,
    intervals: Intervals,
    rare_fields: Option<Box<RareFields>>,
    /// The part of `acknowledged` that is known to be replicated.
    pub saved: Position,
    /// No multicast is expected to bring the messages up to this one.
    pub announced_sequence: Sequence,
    /// The log index of the newest status, or 0 if there is none or it was inferred from a multicast.
    pub status_index: u64,
}

impl Membership {
    pub fn new(name: GroupName) -> Self {
        Self {
            name,
            head: 0,
            delivered: Position::default(),
            progress_time: Time::default(),
            size_class: SizeClass::default(),
            is_streaming: false,
            is_awaiting_ack: false,
            is_unsaved: false,
            report_mode: None,
            is_changed: false,
            blocked_queue: None,
            cursor_state: CursorState::Absent,
            acknowledged: Position::default(),
            intervals: Intervals::new(),
            rare_fields: None,
            saved: Position::default(),
            announced_sequence: 0,
            status_index: 0,
        }
    }

    pub fn get_rare_fields(&self) -> RareFields {
        self.rare_fields.as_deref().cloned().unwrap_or_default()
    }

    pub fn update_rare_fields(&mut self, update: impl FnOnce(&mut RareFields)) {
        let mut fields = self.get_rare_fields();
        update(&mut fields);
        if fields != self.get_rare_fields() {
            self.rare_fields = (fields != RareFields::default()).then(|| Box::new(fields));
        }
    }

    /// Returns whether the intervals and `acknowledged` are known.
    pub fn has_status(&self) -> bool {
        self.has_intervals() || self.status_index > 0
    }

    pub fn is_member(&self) -> bool {
        self.intervals.last().is_some_and(Interval::is_open)
    }

    /// Returns the position of the current membership's join, or of its first message if that was inferred.
    pub fn find_start_position(&self) -> Option<Position> {
        let interval = self.intervals.last().filter(|interval| interval.is_open())?;
        Some(if self.status_index > 0 {
            interval.get_join_position()
        } else {
            Position::from_sequence(interval.first_sequence)
        })
    }

    pub fn has_intervals(&self) -> bool {
        !self.intervals.is_empty()
    }

    /// Returns whether the subscription's position is known.
    pub fn can_deliver(&self) -> bool {
        self.has_status() && self.cursor_state != CursorState::Unverified && !self.is_outdated()
    }

    /// Returns whether deliveries and acks beyond `head` wait for the answer to a fetch.
    pub fn is_outdated(&self) -> bool {
        self.rare_fields.as_ref().is_some_and(|fields| fields.is_outdated)
    }

    /// Returns whether the status lists a deletion or a purge.
    pub fn has_removed_payloads(&self) -> bool {
        self.rare_fields.as_ref().is_some_and(|fields| fields.deletions.is_some() || fields.purged_ranges.is_some())
    }

    pub fn get_intervals(&self) -> &[Interval] {
        &self.intervals
    }

    #[inline]
    pub fn get_skipped_ranges(&self) -> &[(Sequence, Sequence)] {
        self.rare_fields.as_ref().and_then(|fields| fields.skipped_ranges.as_deref()).unwrap_or_default()
    }

    pub fn lacks_status(&self) -> bool {
        !self.has_status() || self.get_rare_fields().needs_status
    }

    /// Returns whether the shard has confirmed that nothing is owed, or will be without a new join.
    pub fn has_ended(&self) -> bool {
        self.intervals.is_empty() && self.can_deliver() && !self.lacks_status()
    }

    /// Returns the highest sequence that a cursor or an ack may have, as far as this process knows.
    pub fn get_sequence_bound(&self) -> Sequence {
        self.head.max(self.get_rare_fields().sequence_bound)
    }

    /// Returns the position of the last event that this process knows of.
    pub fn get_received(&self) -> Position {
        get_head_position(&self.intervals, self.head).max(self.acknowledged)
    }

    /// Asks for a new status if the present one shows no current membership.
    pub fn expect_membership(&mut self) {
        if self.has_status() && !self.is_member() {
            self.update_rare_fields(|fields| fields.needs_status = true);
        }
    }

    /// Records that this peer is a member at `sequence`.
    pub fn raise_head(&mut self, sequence: Sequence) {
        if sequence > self.head && self.find_skipped_range(sequence).is_none() {
            self.head = sequence;
            self.expect_membership();
        }
    }

    /// Adopts the status that a multicast implies: a member that has acknowledged everything before `sequence`.
    pub fn infer_status(&mut self, sequence: Sequence) {
        debug_assert!(!self.has_status());
        let interval = Interval::open(sequence, 0);
        (self.acknowledged, self.saved) = (interval.get_join_position(), interval.get_join_position());
        self.intervals = [interval].into();
    }

    /// Adopts `status`, unless a newer one is known.
    pub fn apply_status(&mut self, mut status: GroupStatus) {
        let inferred = self.intervals.first().filter(|_| self.status_index == 0);
        if status.log_index < self.status_index.max(1)
            || inferred.is_some_and(|interval| status.last_sequence.max(status.index_floor) < interval.first_sequence)
        {
            return;
        }
        let follows_skip = self.status_index < status.index_floor;
        if follows_skip {
            let mut leaves = self.intervals.iter().filter_map(Interval::get_leave_position);
            if leaves.any(|leave| super::skips::has_interval_across(&status.intervals, leave)) {
                self.update_rare_fields(|fields| fields.is_leave_undone = true);
            }
            self.rewind_skip_step();
        }
        (self.status_index, self.intervals) = (status.log_index, std::mem::take(&mut status.intervals));
        let ranges = std::mem::take(&mut status.skipped_ranges);
        self.update_rare_fields(|fields| fields.skipped_ranges = (!ranges.is_empty()).then(|| ranges.into()));
        if follows_skip {
            self.discard_undone_state(&status);
        }
        let sequence_bound = if self.has_intervals() { 0 } else { status.last_sequence };
        let needs_status = self.head > status.last_sequence && !self.is_member();
        self.update_rare_fields(|fields| {
            (fields.expired_through, fields.needs_status) = (status.expired_through, needs_status);
            fields.purged_ranges = (!status.purged_ranges.is_empty()).then(|| status.purged_ranges.into());
            fields.deletions = (!status.deletions.sequences.is_empty()).then(|| status.deletions.into());
            (fields.lost_through, fields.sequence_bound) = (status.lost_through, sequence_bound);
        });
        // Without an interval, `last_sequence` may be only an upper bound.
        if self.has_intervals() {
            self.head = self.head.max(status.last_sequence);
        }
        let event_id = self.get_rare_fields().early_event_id;
        self.acknowledged = self.acknowledged.max(status.acknowledged).advance(&self.intervals, 0, event_id);
        // Without an interval, the shard has nothing left that an ack could change.
        self.saved = self.saved.max(if self.intervals.is_empty() { self.acknowledged } else { status.acknowledged });
    }

    /// Starts a subscription after `cursor`, or else after the last ack.
    pub fn rewind(&mut self, cursor: Option<Sequence>) {
        self.delivered = Position::from_sequence(cursor.unwrap_or(0));
        self.cursor_state = cursor.map_or(CursorState::Absent, |_| CursorState::Unverified);
        self.announced_sequence = self.head;
        self.update_rare_fields(|fields| {
            (fields.is_paused, fields.is_expedited, fields.awaited_holder, fields.cursor) = (false, false, None, 0)
        });
        self.verify_cursor(false);
    }

    /// Accepts the subscriber's cursor if its message is known to exist. `is_status_current` says that the status was
    /// taken after the subscription started.
    pub fn verify_cursor(&mut self, is_status_current: bool) {
        if self.cursor_state != CursorState::Unverified || self.lacks_status() || self.is_outdated() {
            return;
        }
        let cursor = self.resolve_sequence(self.delivered.sequence);
        // An inferred status says nothing about the messages before it.
        let is_covered = cursor <= self.head && (self.status_index > 0 || cursor >= self.acknowledged.sequence);
        let is_obsolete = is_status_current && self.intervals.is_empty() && cursor <= self.get_sequence_bound();
        if is_covered || is_obsolete {
            self.delivered =
                Position::default().advance(&self.intervals, cursor, self.get_rare_fields().early_event_id);
            self.cursor_state = CursorState::Verified;
            let unacknowledged_cursor =
                Some(self.delivered.sequence).filter(|&cursor| cursor > self.acknowledged.sequence);
            self.update_rare_fields(|fields| fields.cursor = unacknowledged_cursor.unwrap_or(0));
        }
    }

    /// Returns the sequence that an ack with an ID covers. That of a `left` includes the messages before it that the cursor
    /// has skipped, or it could not be replicated. Any other ack must not: a client library acknowledges `left` when it is
    /// read, and its cursors after a reconnect include messages that are still being processed.
    pub fn extend_ack(&self, sequence: Sequence, event_id: EventId) -> Sequence {
        let cursor = self.get_rare_fields().cursor;
        let leaves = self
            .intervals
            .iter()
            .filter(|interval| interval.first_sequence <= cursor)
            .filter_map(Interval::get_leave_position);
        let skipped = leaves.filter(|leave| leave.event_id <= event_id && leave.sequence <= cursor);
        skipped.map(|leave| leave.sequence).fold(sequence, Sequence::max)
    }

    /// Applies an ack of a `sequence` up to `head`, and returns whether it has advanced `acknowledged`.
    pub fn apply_ack(&mut self, now: Time, sequence: Sequence, event_id: EventId) -> bool {
        debug_assert!(self.has_status() && sequence <= self.head);
        // An ack must not cover the events that have yet to happen.
        let last_event =
            self.intervals.last().map(|last| last.get_leave_position().unwrap_or(last.get_join_position()));
        let last_event = last_event.unwrap_or_default();
        let event_id = self.get_rare_fields().early_event_id.max(event_id.min(last_event.event_id));
        let position = self.acknowledged.advance(&self.intervals, sequence, event_id);
        self.update_rare_fields(|fields| {
            fields.early_event_id = if position < last_event { event_id } else { 0 };
            if fields.skipped_ranges.take_if(|ranges| ranges.iter().all(|range| range.1 < position.sequence)).is_some()
            {
                fields.undone_sequence = 0;
            }
        });
        let has_advanced = position > self.acknowledged;
        if has_advanced {
            (self.acknowledged, self.progress_time) = (position, now);
            self.is_awaiting_ack = position.sequence < self.delivered.sequence;
        }
        has_advanced
    }

    /// Returns whether an ack of `sequence` and `event_id` is known to add nothing to `acknowledged`.
    pub fn is_acknowledged(&self, sequence: Sequence, event_id: EventId) -> bool {
        !self.lacks_status()
            && !self.is_outdated()
            && sequence <= self.head
            && event_id <= self.status_index
            && self.acknowledged.advance(&self.intervals, sequence, event_id) == self.acknowledged
    }

    /// Returns whether a message up to `sequence` is owed and not acknowledged.
    #[inline]
    pub fn has_unacknowledged_message(&self, sequence: Sequence) -> bool {
        let after = self.acknowledged.sequence;
        after < sequence
            && self.intervals.iter().any(|interval| interval.get_overlap(after, sequence.min(self.head)).is_some())
    }

    /// Returns whether an ack is not known to be saved whose message came with a status or a fetch, or was asked for.
    /// So is that of a `Left` before a later membership, for which the primary never asks.
    pub fn has_late_ack(&self) -> bool {
        let mut earlier_leaves = self.intervals.iter().rev().skip(1).filter_map(Interval::get_leave_position);
        (self.saved.sequence < self.acknowledged.sequence
            && (self.acknowledged.sequence <= self.announced_sequence || self.get_rare_fields().is_polled))
            || earlier_leaves.any(|leave| self.saved < leave && leave <= self.acknowledged)
    }

    /// Records the delivery of a message or gap. Returns whether the application had acknowledged all earlier ones.
    pub fn await_ack(&mut self, now: Time) -> bool {
        let is_first = !std::mem::replace(&mut self.is_awaiting_ack, true);
        if is_first {
            self.progress_time = now;
        }
        is_first
    }

    /// Returns whether the subscription has yet to get a message that the shard has, or to learn whether there is one.
    pub fn is_incomplete(&self) -> bool {
        !self.can_deliver() || self.find_owed_range(0).is_some()
    }

    /// Takes a wait for the system from `start_time` to `now` out of the application's idle time.
    pub fn excuse_wait(&mut self, start_time: Time, now: Time) {
        self.progress_time = if self.is_awaiting_ack { now.min(self.progress_time + (now - start_time)) } else { now };
    }

    /// Counts the end of a pause as progress, because the group's holder has made room for it.
    pub fn record_resumption(&mut self, now: Time) {
        if self.get_rare_fields().is_resumed {
            self.update_rare_fields(|fields| fields.is_resumed = false);
            self.excuse_wait(now, now);
        }
    }

    pub fn find_next_step(&self) -> Step<'_> {
        let (group, position) = (self.name.as_str(), self.delivered.max(self.acknowledged));
        for interval in &self.intervals {
            let skipped = interval.get_overlap(self.delivered.sequence, self.acknowledged.sequence);
            if let Some((first_sequence, last_sequence)) =
                skipped.filter(|_| self.cursor_state == CursorState::Verified)
            {
                let gap = EventRef::Gap { group, first_sequence, last_sequence, reason: GapReason::Acknowledged };
                return Step::Event(gap, Position::from_sequence(last_sequence));
            }
            let (join, first_sequence) = (interval.get_join_position(), interval.first_sequence);
            if position < join {
                return Step::Event(EventRef::Joined { group, first_sequence, event_id: join.event_id }, join);
            }
            if let Some((first, last)) = interval.get_overlap(position.sequence, self.head) {
                return self.find_message_step(first, last);
            }
            if let Some(leave) = interval.get_leave_position().filter(|&leave| position < leave) {
                let left = EventRef::Left { group, last_sequence: leave.sequence, event_id: leave.event_id };
                return Step::Event(left, leave);
            }
        }
        Step::CaughtUp
    }

    /// Returns the end of the purged range that includes `sequence`, if that is beyond `expired_through`. Its purge has spared
    /// the messages of an earlier membership.
    fn find_later_purge_end(&self, sequence: Sequence) -> Option<Sequence> {
        let fields = self.rare_fields.as_ref().filter(|fields| fields.expired_through < sequence)?;
        let mut ranges = fields.purged_ranges.as_deref()?.iter();
        ranges.find(|&&(first, last)| (first..=last).contains(&sequence)).map(|&(_, last)| last)
    }

    /// Returns the step for the owed sequences `first..=last`, which passes either messages or a skipped range.
    fn find_message_step(&self, first: Sequence, last: Sequence) -> Step<'_> {
        let create_step = |last: Sequence| match self.find_later_purge_end(first) {
            None => Step::Messages(first, last),
            Some(last_purged) => {
                let (group, last_sequence) = (self.name.as_str(), last.min(last_purged));
                let gap = EventRef::Gap { group, first_sequence: first, last_sequence, reason: GapReason::Purged };
                Step::Event(gap, Position::from_sequence(last_sequence))
            }
        };
        match self.get_skipped_ranges().iter().find(|range| first <= range.1) {
            None => create_step(last),
            Some(&(first_skipped, _)) if first < first_skipped => create_step(last.min(first_skipped - 1)),
            Some(&(_, last_sequence)) => match self.get_rare_fields().undone_sequence {
                undone_sequence if (first..last_sequence).contains(&undone_sequence) => {
                    let (group, first_sequence) = (self.name.as_str(), undone_sequence + 1);
                    let gap = EventRef::Gap { group, first_sequence, last_sequence, reason: GapReason::Lost };
                    Step::Event(gap, Position::from_sequence(last_sequence))
                }
                _ => Step::Skip(last_sequence),
            },
        }
    }

    /// Returns the gap at the start of the owed messages `first_sequence..=last`, and the position after it.
    pub fn find_gap(&self, first_sequence: Sequence, last: Sequence) -> Option<(EventRef<'_>, Position)> {
        let RareFields { expired_through, lost_through, purged_ranges, lost_range, .. } = self.get_rare_fields();
        let mut purged_ranges = purged_ranges.as_deref().into_iter().flatten();
        let (last_sequence, reason) = if first_sequence > expired_through {
            (last.min(lost_range.filter(|&(first_lost, _)| first_lost <= first_sequence)?.1), GapReason::Lost)
        } else {
            let last = last.min(expired_through);
            let gap = match purged_ranges.find(|&&(_, last_purged)| first_sequence <= last_purged) {
                Some(&(first_purged, _)) if first_sequence < first_purged => {
                    (last.min(first_purged - 1), GapReason::Expired)
                }
                Some(&(_, last_purged)) => (last.min(last_purged), GapReason::Purged),
                None => (last, GapReason::Expired),
            };
            classify_gap(first_sequence, gap, lost_through)
        };
        let gap = EventRef::Gap { group: self.name.as_str(), first_sequence, last_sequence, reason };
        (first_sequence <= last_sequence).then_some((gap, Position::from_sequence(last_sequence)))
    }

    /// Returns the first range after `after` that the subscription needs and the shard still has.
    pub fn find_owed_range(&self, after: Sequence) -> Option<(Sequence, Sequence)> {
        let after =
            after.max(self.delivered.max(self.acknowledged).sequence).max(self.get_rare_fields().expired_through);
        let (first, last) = self.intervals.iter().find_map(|interval| interval.get_overlap(after, self.head))?;
        match self.find_message_step(first, last) {
            Step::Messages(first, last) => Some((first, last)),
            _ => self
                .find_owed_range(self.find_later_purge_end(first).or_else(|| Some(self.find_skipped_range(first)?.1))?),
        }
    }
}

const _: () = assert!(std::mem::offset_of!(Membership, acknowledged) <= 64 && size_of::<Membership>() <= 160);
