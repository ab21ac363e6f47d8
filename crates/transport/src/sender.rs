//! The sending half of a link: segments in flight, loss detection and timeouts.
//!
//! All reliable lanes share one sequence of segments. A segment is the reliable content of one packet, and keeps its
//! sequence and content when it is retransmitted in a new packet.

use crate::backlog_window::BacklogWindow;
use crate::congestion::CongestionWindow;
use crate::delivery_rate::DeliveryRate;
use crate::payload::{Ack, MAX_SEGMENTS_IN_FLIGHT, SegmentHeader};
use crate::send_queue::{Fragment, SendQueue};
use bytes::Bytes;
use listcast_wire::{Backoff, Lane, RoundTripEstimator, Time};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;

/// A neighbor is reported after this time without progress, plus one retransmission timeout, or four under loss.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_millis(150);
/// Added to every retransmission timeout but the first, after which a slow neighbor is likelier than a second loss.
const REPEAT_MARGIN: Duration = Duration::from_millis(20);
/// The sender gives up after this time without progress, not counting pauses of this process.
pub(crate) const GIVE_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The same, counting pauses. It is shorter than the time after which a receiver discards incomplete frames.
const MAX_STALL_DURATION: Duration = Duration::from_secs(15);
const MAX_RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);
/// A timer that fires later than this indicates that this process was paused or starved.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(40);
/// From this number of consecutive timeouts on, a neighbor that has sent nothing meanwhile is probably dead. It gets a probe
/// instead of a larger segment, and its reply causes the retransmission.
const FIRST_PROBE_TIMEOUT_COUNT: u32 = 2;
/// This many consecutive timeouts restart slow start.
const COLLAPSE_TIMEOUT_COUNT: u32 = 3;
const MAX_PROBE_SIZE: usize = 128;
/// A segment is lost when one that was sent this many transmissions later is acknowledged.
const REORDERING_THRESHOLD: u64 = 3;
/// A backlog leaves this many of a link's segments to the other lanes.
const FOREGROUND_SEGMENT_COUNT: usize = 64;

/// Sizes the list of a segment's fragments, which would otherwise grow several times.
const USUAL_FRAME_SIZE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SegmentState {
    InFlight,
    /// Waits for transmission.
    Pending,
    SelectivelyAcked,
}

pub(crate) struct Segment {
    fragments: SmallVec<[Fragment; 1]>,
    /// The encoded size of `fragments`.
    pub size: usize,
    pub transmission_count: u32,
    state: SegmentState,
    /// Whether it counts against the backlog's window. A retransmission does not, because every lane waits for it.
    is_backlog: bool,
    /// The number and the time of the latest transmission.
    transmission_number: u64,
    sent_at: Time,
}

impl Segment {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        self.fragments.iter().for_each(|fragment| fragment.encode(buffer));
    }

    /// Returns whether it has a part of a copy or a backlog. The fragments are in the order of their lanes.
    pub fn has_transfer(&self) -> bool {
        self.fragments.last().is_some_and(|fragment| fragment.lane >= Lane::Bulk)
    }
}

/// The timers that run from the latest progress while segments are unacknowledged.
struct StallTimers {
    started_at: Time,
    retransmit_at: Time,
    report_at: Time,
    give_up_at: Time,
    timeout_count: u32,
    /// Whether no reply to a probe has caused a retransmission since the latest timeout.
    awaits_probe_reply: bool,
}

/// What the link must do after a timeout.
#[derive(Default)]
pub(crate) struct TimeoutOutcome {
    pub is_retransmitting: bool,
    /// Whether a probe must take the place of that retransmission.
    pub needs_probe: bool,
    pub is_unresponsive: bool,
    pub should_give_up: bool,
}

pub(crate) struct Sender {
    pub queue: SendQueue,
    pub delivery_rate: DeliveryRate,
    pub retransmission_timeout: Duration,
    pub is_lossy: bool,
    /// Whether the segment that empties the queue asks for an immediate acknowledgment.
    pub is_ack_urgent: bool,
    /// The segments from `base_sequence` on.
    segments: VecDeque<Segment>,
    base_sequence: u64,
    pending_count: usize,
    /// Without those of `backlog_bytes_in_flight`.
    bytes_in_flight: usize,
    window: CongestionWindow,
    backlog_bytes_in_flight: usize,
    backlog_window: BacklogWindow,
    last_transmission_number: u64,
    /// Losses up to this transmission have already reduced the window.
    recovery_transmission_number: u64,
    timers: Option<StallTimers>,
}

impl Sender {
    pub fn new(first_sequence: u64) -> Self {
        Self {
            queue: SendQueue::default(),
            delivery_rate: DeliveryRate::default(),
            retransmission_timeout: RoundTripEstimator::INITIAL.get_timeout(),
            is_lossy: false,
            is_ack_urgent: false,
            segments: VecDeque::new(),
            base_sequence: first_sequence,
            pending_count: 0,
            bytes_in_flight: 0,
            window: CongestionWindow::default(),
            backlog_bytes_in_flight: 0,
            backlog_window: BacklogWindow::default(),
            last_transmission_number: 0,
            recovery_transmission_number: 0,
            timers: None,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.queue.has_frames_in_lane(Lane::Data) || (self.is_window_limited() && self.window.is_path_limiting())
    }

    pub fn is_congested(&self) -> bool {
        self.has_data_backlog() || (self.window.has_long_queue() && !self.is_idle())
    }

    pub fn has_data_backlog(&self) -> bool {
        self.queue.get_bytes_ahead(Lane::Data) >= 2 * self.window.size()
            && self.window.is_path_limiting()
            && self.timeout_count() < FIRST_PROBE_TIMEOUT_COUNT
    }

    pub fn is_idle(&self) -> bool {
        self.segments.is_empty() && !self.queue.has_frames()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.as_ref().map(|timers| timers.retransmit_at.min(timers.report_at))
    }

    /// The number of retransmission timeouts since the latest progress.
    pub fn timeout_count(&self) -> u32 {
        self.timers.as_ref().map_or(0, |timers| timers.timeout_count)
    }

    pub fn can_send_segment(&self, now: Time) -> bool {
        // The oldest segment blocks delivery of all others, so it does not wait for the window.
        if self.segments.front().is_some_and(|segment| segment.state == SegmentState::Pending) {
            return true;
        }
        self.has_room_for_segment() && self.get_pacing_time().is_none_or(|time| time <= now)
    }

    /// Returns whether the next segment is a new one of [`Lane::Backlog`].
    fn is_backlog_next(&self) -> bool {
        self.pending_count == 0 && !self.queue.has_foreground_frames()
    }

    fn get_pacing_time(&self) -> Option<Time> {
        if self.is_backlog_next() { Some(self.backlog_window.get_pacing_time()) } else { self.window.get_pacing_time() }
    }

    /// Returns from when on pacing allows the next segment, if the window has room for it.
    pub fn get_pacing_deadline(&self) -> Option<Time> {
        self.has_room_for_segment().then(|| self.get_pacing_time())?
    }

    /// Returns whether a segment waits for transmission and fits the window.
    fn has_room_for_segment(&self) -> bool {
        if self.is_backlog_next() {
            return self.queue.has_frames_in_lane(Lane::Backlog)
                && self.backlog_bytes_in_flight < self.backlog_window.size()
                && self.segments.len() + FOREGROUND_SEGMENT_COUNT < MAX_SEGMENTS_IN_FLIGHT;
        }
        self.bytes_in_flight < self.window.size()
            && (self.pending_count > 0 || self.segments.len() < MAX_SEGMENTS_IN_FLIGHT)
    }

    /// Selects a lost segment or creates one of at most `capacity` bytes, and records its transmission.
    pub fn transmit_segment(&mut self, now: Time, capacity: usize) -> Option<(SegmentHeader, &Segment)> {
        if !self.can_send_segment(now) {
            return None;
        }
        let index = match self.pending_count {
            0 => self.create_segment(capacity),
            _ => self.segments.iter().position(|segment| segment.state == SegmentState::Pending)?,
        };
        self.set_state(index, SegmentState::InFlight);
        let Segment { size, is_backlog, .. } = self.segments[index];
        match is_backlog {
            true => self.backlog_window.record_transmission(now, size),
            false => self.window.record_transmission(now, size),
        }
        self.last_transmission_number += 1;
        if self.timers.is_none() {
            self.restart_timers(now);
        }
        let is_window_limited = if is_backlog { self.is_backlog_limited() } else { self.is_window_limited() };
        let is_ack_urgent = !self.queue.has_frames() && std::mem::take(&mut self.is_ack_urgent);
        let segment = &mut self.segments[index];
        segment.transmission_count += 1;
        (segment.transmission_number, segment.sent_at) = (self.last_transmission_number, now);
        let header = SegmentHeader {
            sequence: self.base_sequence + index as u64,
            base_sequence: self.base_sequence,
            is_urgent: is_ack_urgent || is_window_limited || segment.transmission_count > 1,
        };
        Some((header, segment))
    }

    fn create_segment(&mut self, capacity: usize) -> usize {
        let frame_count = self.queue.count_frames().min(capacity / USUAL_FRAME_SIZE);
        let (mut fragments, mut size) = (SmallVec::with_capacity(frame_count), 0);
        let is_backlog = self.is_backlog_next();
        let last_lane = if is_backlog { Lane::Backlog } else { Lane::Bulk };
        while let Some(fragment) = self.queue.take_fragment(capacity - size, last_lane) {
            size += fragment.encoded_size();
            fragments.push(fragment);
        }
        let state = SegmentState::Pending;
        let segment = Segment {
            fragments,
            size,
            transmission_count: 0,
            state,
            is_backlog,
            transmission_number: 0,
            sent_at: Time(0),
        };
        self.segments.push_back(segment);
        self.pending_count += 1;
        self.segments.len() - 1
    }

    fn is_window_limited(&self) -> bool {
        2 * self.bytes_in_flight >= self.window.size() || 2 * self.segments.len() >= MAX_SEGMENTS_IN_FLIGHT
    }

    fn is_backlog_limited(&self) -> bool {
        2 * self.backlog_bytes_in_flight >= self.backlog_window.size()
    }

    fn set_state(&mut self, index: usize, state: SegmentState) {
        let segment = &mut self.segments[index];
        let bytes_in_flight =
            if segment.is_backlog { &mut self.backlog_bytes_in_flight } else { &mut self.bytes_in_flight };
        segment.is_backlog &= state != SegmentState::Pending;
        match std::mem::replace(&mut segment.state, state) {
            SegmentState::InFlight => *bytes_in_flight -= segment.size,
            SegmentState::Pending => self.pending_count -= 1,
            SegmentState::SelectivelyAcked => {}
        }
        match state {
            SegmentState::InFlight => *bytes_in_flight += segment.size,
            SegmentState::Pending => self.pending_count += 1,
            SegmentState::SelectivelyAcked => {}
        }
    }

    /// Returns whether `ack` shows that the oldest segment arrived only because it was retransmitted.
    pub fn is_repair(&self, now: Time, ack: Ack<'_>, round_trip_time: Duration) -> bool {
        let is_repaired = |oldest: &Segment| oldest.transmission_count > 1 && round_trip_time <= now - oldest.sent_at;
        !ack.has_duplicate && ack.next_sequence > self.base_sequence && self.segments.front().is_some_and(is_repaired)
    }

    /// Applies `ack`, whose packet has shown `round_trip_time`. Returns whether it acknowledges anything new.
    pub fn handle_ack(&mut self, now: Time, ack: Ack<'_>, round_trip_time: Duration, total_bytes: &mut usize) -> bool {
        let acked_count = ack.next_sequence.checked_sub(self.base_sequence).and_then(|count| count.try_into().ok());
        let Some(acked_count) = acked_count.filter(|&count| count <= self.segments.len()) else { return false };
        let (was_window_limited, was_backlog_limited) = (self.is_window_limited(), self.is_backlog_limited());
        let backlog_bytes = self.backlog_bytes_in_flight;
        let echoed_time = Time(now.0.saturating_sub(round_trip_time.as_micros() as u64));
        let (acked_bytes, newest_transmission_number) = self.mark_acked(acked_count, ack.bitmap, echoed_time);
        self.remove_segments(acked_count, total_bytes);
        if acked_bytes == 0 && acked_count == 0 {
            return false;
        }
        self.window.record_delivery(now, acked_bytes, round_trip_time);
        let backlog_bytes = backlog_bytes - self.backlog_bytes_in_flight;
        self.backlog_window.handle_ack(now, round_trip_time, backlog_bytes, was_backlog_limited);
        let acked_bytes = acked_bytes - backlog_bytes;
        let is_saturated = was_window_limited && self.queue.has_foreground_frames() && self.window.is_path_limiting();
        if let Some(timers) = self.timers.as_ref().filter(|_| is_saturated) {
            self.delivery_rate.add_sample(now, acked_bytes, now - timers.started_at);
        }
        if was_window_limited && newest_transmission_number > self.recovery_transmission_number {
            self.window.handle_ack(acked_bytes);
        }
        if self.timeout_count() >= COLLAPSE_TIMEOUT_COUNT {
            // The transmissions since the collapse belong to the same stall.
            self.recovery_transmission_number = self.last_transmission_number;
        }
        if !ack.bitmap.is_empty() || self.recovery_transmission_number > 0 || self.timeout_count() > 0 {
            self.detect_losses(now, newest_transmission_number);
        }
        self.restart_timers(now);
        true
    }

    /// Returns the newly acknowledged bytes, and the highest transmission that is known to have arrived.
    fn mark_acked(&mut self, acked_count: usize, bitmap: &[u8], echoed_time: Time) -> (usize, u64) {
        let (mut acked_bytes, mut newest_transmission_number) = (0, 0);
        for index in 0..self.segments.len().min(acked_count + 8 * bitmap.len()) {
            let segment = &self.segments[index];
            let is_acked = index.checked_sub(acked_count).is_none_or(|bit| bitmap[bit / 8] >> (bit % 8) & 1 != 0);
            if is_acked && segment.state != SegmentState::SelectivelyAcked {
                acked_bytes += segment.size;
                // An echo from before the latest transmission acknowledges an earlier one.
                if segment.transmission_count == 1 || segment.sent_at <= echoed_time {
                    newest_transmission_number = newest_transmission_number.max(segment.transmission_number);
                }
                self.set_state(index, SegmentState::SelectivelyAcked);
            }
        }
        (acked_bytes, newest_transmission_number)
    }

    fn remove_segments(&mut self, count: usize, total_bytes: &mut usize) {
        for segment in self.segments.drain(..count) {
            for fragment in segment.fragments.iter().filter(|fragment| fragment.is_last()) {
                self.queue.release_frame(fragment.lane, &fragment.frame, total_bytes);
            }
        }
        self.base_sequence += count as u64;
    }

    fn detect_losses(&mut self, now: Time, newest_transmission_number: u64) {
        // At the tail of a flight, no later acknowledgment could reach the usual threshold.
        let is_tail = newest_transmission_number == self.last_transmission_number || self.timeout_count() > 0;
        let threshold = if is_tail { 1 } else { REORDERING_THRESHOLD };
        for index in 0..self.segments.len() {
            let Segment { state, transmission_number, transmission_count, size, is_backlog, .. } = self.segments[index];
            if transmission_number + threshold > newest_transmission_number {
                if transmission_count == 1 {
                    break; // All later segments were transmitted later.
                }
            } else if state == SegmentState::InFlight {
                self.set_state(index, SegmentState::Pending);
                if transmission_number > self.recovery_transmission_number && !self.window.try_tolerate_loss(size) {
                    self.backlog_window.handle_loss(now);
                    if !is_backlog {
                        self.recovery_transmission_number = self.last_transmission_number;
                        self.window.handle_loss();
                    }
                }
            }
        }
    }

    /// Returns for how long the link has waited, if it has retransmitted meanwhile.
    pub fn get_stall_duration(&self, now: Time) -> Option<Duration> {
        self.timers.as_ref().filter(|timers| timers.timeout_count > 0).map(|timers| now - timers.started_at)
    }

    fn restart_timers(&mut self, now: Time) {
        self.timers = (!self.segments.is_empty()).then(|| StallTimers {
            started_at: now,
            retransmit_at: now + self.retransmission_timeout,
            report_at: now + UNRESPONSIVE_TIMEOUT + self.retransmission_timeout * if self.is_lossy { 4 } else { 1 },
            give_up_at: now + GIVE_UP_TIMEOUT,
            timeout_count: 0,
            awaits_probe_reply: false,
        });
    }

    /// Retransmits at once and postpones the report, because the neighbor answered on a new path. Later replies
    /// cause no further copies, whose acknowledgments would look late.
    pub fn handle_path_change(&mut self, now: Time) {
        let Some(timers) = self.timers.as_mut().filter(|timers| timers.awaits_probe_reply) else { return };
        timers.awaits_probe_reply = false;
        timers.report_at = timers.report_at.max(now + UNRESPONSIVE_TIMEOUT);
        timers.retransmit_at = now + self.retransmission_timeout + REPEAT_MARGIN;
        self.set_state(0, SegmentState::Pending);
    }

    /// `is_silent` is true if the neighbor would answer a probe, and has sent nothing during the stall.
    pub fn handle_timeout(&mut self, now: Time, is_backoff_steep: bool, is_silent: bool) -> TimeoutOutcome {
        let (mut outcome, timeout) = (TimeoutOutcome::default(), self.retransmission_timeout);
        let deadline = self.deadline().filter(|&deadline| deadline <= now);
        let (Some(deadline), Some(timers)) = (deadline, &mut self.timers) else { return outcome };
        let lateness = now - deadline;
        if lateness > PAUSE_THRESHOLD {
            timers.report_at = (timers.report_at + lateness).max(now + timeout);
            timers.give_up_at = timers.give_up_at + lateness;
        }
        if now >= timers.report_at {
            outcome.is_unresponsive = true;
            timers.report_at = now + (now - timers.started_at).min(GIVE_UP_TIMEOUT / 4);
        }
        outcome.should_give_up = now >= timers.give_up_at || now - timers.started_at >= MAX_STALL_DURATION;
        if now >= timers.retransmit_at {
            outcome.is_retransmitting = true;
            timers.timeout_count += 1;
            timers.awaits_probe_reply = true;
            // Otherwise backoff starts late, so that random loss is rarely mistaken for a failure.
            let (doubling_count, max_interval) = match is_backoff_steep {
                true => (3 * (timers.timeout_count - 1), GIVE_UP_TIMEOUT / 2),
                false => (
                    timers.timeout_count.saturating_sub(2),
                    (4 * timeout).clamp(MAX_RETRANSMISSION_INTERVAL, GIVE_UP_TIMEOUT / 2),
                ),
            };
            timers.retransmit_at = now + Backoff::compute_delay(timeout + REPEAT_MARGIN, max_interval, doubling_count);
            if timers.timeout_count == COLLAPSE_TIMEOUT_COUNT {
                // A further reduction for the losses of this stall would end the new slow start at the smallest window.
                self.recovery_transmission_number = self.last_transmission_number;
                self.window.collapse(self.segments.iter().map(|segment| segment.size).sum());
                self.backlog_window.collapse();
            }
            outcome.needs_probe = is_silent
                && !self.is_lossy
                && timers.timeout_count >= FIRST_PROBE_TIMEOUT_COUNT
                && self.segments[0].size > MAX_PROBE_SIZE;
            if !outcome.needs_probe {
                self.set_state(0, SegmentState::Pending);
            }
        }
        outcome
    }

    /// Gives up on all unacknowledged frames and returns them. The next segment's base sequence resynchronizes the
    /// receiver.
    pub fn take_frames(&mut self, total_bytes: &mut usize) -> Vec<(Lane, Bytes)> {
        let successor = Self::new(self.base_sequence + self.segments.len() as u64);
        let Self { segments, mut queue, .. } = std::mem::replace(self, successor);
        let fragments = segments.into_iter().flat_map(|segment| segment.fragments).filter(Fragment::is_last);
        fragments.map(|fragment| (fragment.lane, fragment.frame)).chain(queue.take_frames(total_bytes)).collect()
    }

    /// Iterates over the frames that [`Self::take_frames`] would return.
    pub fn iter_frames(&self) -> impl Iterator<Item = (Lane, &Bytes)> {
        let fragments =
            self.segments.iter().flat_map(|segment| &segment.fragments).filter(|fragment| fragment.is_last());
        fragments.map(|fragment| (fragment.lane, &fragment.frame)).chain(self.queue.iter_frames())
    }
}
