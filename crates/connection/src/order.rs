//! Keeps a change whose client has gone from following a later one.
//!
//! Connections take turns, so their requests do not reach the peer in the order of their arrival. That is harmless while
//! their clients wait for the answers: the requests are concurrent. So a change follows another client's change of the
//! same group only if its own client has been found present since then. So does a `subscribe` beside another subscriber.
//!
//! An open stream shows that only for recent input. TCP retransmits the bytes of a closed socket before its end, so after a
//! gap in the input the client's machine has to acknowledge a probe, which a closed socket answers with a reset.

use crate::connection::Connection;
use crate::{ConnectionId, Stream};
use listcast_group::GroupName;
use listcast_wire::Time;
use std::time::Duration;

/// Groups share the slots by hash. A collision only causes a further check.
const SLOT_COUNT: usize = 4096;
/// A client's machine has to answer a probe if it has sent nothing for this time.
const MAX_SILENCE: Duration = Duration::from_millis(250);
/// Input that follows a longer gap may be a retransmission. It is half of TCP's shortest retransmission timeout in Linux.
pub const MAX_INPUT_GAP: Duration = Duration::from_millis(100);
/// No event reports an acknowledgment. The interval grows with the wait.
pub(crate) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Numbers the changes that reach the peer.
#[derive(Default)]
pub(crate) struct ChangeLog {
    change_count: u64,
    /// The number and the source of each slot's last change.
    slots: Vec<(u64, ConnectionId)>,
}

/// The checks of one connection's client.
#[derive(Default)]
pub(crate) struct PresenceCheck {
    /// The number of the last change before the client connected or was found present.
    change_number: u64,
    /// Whether it has been found present. It may have gone while its connection waited for the dispatcher.
    was_present: bool,
    /// When the probe was written that the client's machine has yet to answer.
    probe_time: Option<Time>,
    read_time: Time,
    /// Whether the input has had a gap since the client was found present.
    has_input_gap: bool,
    round_trip: Option<RoundTrip>,
    /// The last ordinary write, which is as good as a probe: the number of the last change before it, and its offset.
    last_write: (u64, u64),
}

/// The wait for the acknowledgment of a probe.
#[derive(Clone, Copy)]
struct RoundTrip {
    /// The number of bytes that were written before its start.
    output_offset: u64,
    start_time: Time,
    poll_time: Time,
}

impl PresenceCheck {
    pub fn new(now: Time, changes: &ChangeLog) -> Self {
        Self { read_time: now, change_number: changes.change_count, ..Self::default() }
    }

    pub fn record_read(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.read_time, now) >= MAX_INPUT_GAP {
            self.has_input_gap = true;
            // The acknowledgment for a command that no longer waits may be older than this input.
            self.round_trip.take_if(|round_trip| round_trip.poll_time < now);
        }
    }

    pub fn record_write(&mut self, changes: &ChangeLog, output_offset: u64) {
        self.last_write = (changes.change_count, output_offset);
    }

    /// Returns when to look for the acknowledgment again, if a command has waited for it at `now`.
    pub fn get_poll_time(&self, now: Time) -> Option<Time> {
        let round_trip = self.round_trip.filter(|round_trip| round_trip.poll_time == now)?;
        Some(now + MIN_POLL_INTERVAL.max((now - round_trip.start_time) / 8))
    }
}

/// Whether a client still waits for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It does.
    Present,
    /// Its machine has yet to answer a probe.
    Unknown,
    /// It has closed its connection.
    Gone,
}

impl ChangeLog {
    pub fn record_change(&mut self, source: ConnectionId, group: &GroupName) {
        self.change_count += 1;
        self.slots.resize(SLOT_COUNT, Default::default());
        self.slots[find_slot(group)] = (self.change_count, source);
    }

    /// Returns whether the client of connection `id` has been present since the last change of `group` by another.
    pub fn check_presence<S: Stream>(
        &self,
        now: Time,
        id: ConnectionId,
        connection: &mut Connection<S>,
        group: &GroupName,
    ) -> Presence {
        let (number, source) = self.slots.get(find_slot(group)).copied().unwrap_or_default();
        let is_contended = source != id && number > connection.presence.change_number;
        if !is_contended && connection.presence.was_present {
            return Presence::Present;
        }
        let is_contended = is_contended && !connection.has_acknowledged_write_after(number);
        let presence = connection.probe_client(now, is_contended);
        if is_contended && matches!(presence, Presence::Present) {
            connection.presence.change_number = self.change_count;
        }
        presence
    }
}

impl<S: Stream> Connection<S> {
    /// Returns whether the client is present now. Only a command that `is_contended` waits for a round trip.
    pub fn probe_client(&mut self, now: Time, is_contended: bool) -> Presence {
        // The end of a stream may be queued behind its backlog, but a closed socket answers any bytes with a reset.
        if self.has_input_backlog && self.presence.probe_time.is_none_or(|time| now - time > MAX_SILENCE) {
            self.presence.probe_time = Some(now);
            self.writer.push_pong(&[]);
            self.write_stream(now);
        }
        let awaits_round_trip = is_contended && self.presence.has_input_gap && !self.advance_round_trip(now);
        if self.is_client_gone || self.stream.poll_state().has_ended {
            self.handle_client_gone(now);
            return Presence::Gone;
        }
        if awaits_round_trip || (self.has_input_backlog && self.stream.is_silent(MAX_SILENCE)) {
            return Presence::Unknown;
        }
        (self.presence.probe_time, self.presence.round_trip, self.presence.was_present) = (None, None, true);
        self.presence.has_input_gap &= !is_contended;
        Presence::Present
    }

    fn has_acknowledged_write_after(&self, change_number: u64) -> bool {
        let (last_number, offset) = self.presence.last_write;
        self.presence.has_input_gap
            && change_number <= last_number
            && self.stream.count_unacknowledged_bytes().is_some_and(|count| self.written_byte_count > offset + count)
    }

    /// Returns whether the client's machine has acknowledged a byte that was written after the first call.
    fn advance_round_trip(&mut self, now: Time) -> bool {
        let Some(unacknowledged_count) = self.stream.count_unacknowledged_bytes() else { return true };
        if let Some(round_trip) = &mut self.presence.round_trip {
            round_trip.poll_time = now;
            return self.written_byte_count > round_trip.output_offset + unacknowledged_count;
        }
        self.presence.round_trip =
            Some(RoundTrip { output_offset: self.written_byte_count, start_time: now, poll_time: now });
        // Linux delays the acknowledgment of a single small segment by 40 ms.
        for _ in 0..2 {
            self.writer.push_pong(&[]);
            self.write_stream(now);
        }
        self.advance_round_trip(now)
    }
}

fn find_slot(group: &GroupName) -> usize {
    group.get_hash() as usize % SLOT_COUNT
}
